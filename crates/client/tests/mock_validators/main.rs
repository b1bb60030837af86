//! The client against scripted validators on loopback sockets.

mod arbitrary_answers;
mod bounded_answers;
mod connections;
mod corruption;
mod current_answers;
mod customer;
mod extents;
mod heartbeats;
mod keys;
mod network;
mod openings;
mod queries;
mod restarts;
mod session;
mod slow_censor;
mod submit;
mod tls;
mod upgrades;
