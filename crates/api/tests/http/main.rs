//! Drives the server over loopback sockets, with a real ledger, history and admission.

mod connection;
mod heartbeats;
mod history;
mod isolation;
mod limits;
mod node;
mod outdated_daemons;
mod queries;
mod staleness;
mod streams;
mod submissions;
mod transport;
