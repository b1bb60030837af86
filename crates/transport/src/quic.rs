//! QUIC connections on one UDP socket, driven on the transport's thread.

mod channel;
mod congestion;
mod endpoint;

pub(crate) use channel::QuicChannel;
pub use congestion::QuicCongestionControl;
pub(crate) use endpoint::{QuicEndpoint, Received};
