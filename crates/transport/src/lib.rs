//! Prioritized messages between validators over mutually authenticated TLS 1.3.
//!
//! Each pair of validators shares one connection, which the lower identifier dials. A node whose
//! address the others may not know dials them too. All connections are
//! driven by [`Transport::poll`] on the caller's thread, so a message reaches the protocol without
//! a thread handoff.

mod config;
mod congestion;
mod connection;
mod emulation;
mod frame;
mod instance;
mod receive_buffer;
mod resolver;
mod send_queue;
mod tls;
mod transport;
mod waker;

pub use config::{TransportConfig, TransportOptions};
pub use emulation::LinkConditions;
pub use frame::{Frame, Priority};
pub use proofledger_resolver::NameService;
pub use transport::{PeerEntry, Transport, TransportEvent};
pub use waker::Waker;
