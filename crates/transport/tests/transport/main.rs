//! Transports on loopback, driven from one thread.

mod connections;
mod duplicate_keys;
mod membership;
mod name_lookups;
mod network;
mod priorities;
mod slow_links;
