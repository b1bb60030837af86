//! The parameters of a transport.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use proofledger_resolver::NameService;
use proofledger_types::{Chain, SecretSeed};

pub struct TransportConfig {
    pub chain: Arc<Chain>,
    pub transport_seed: SecretSeed,
    pub listen_address: SocketAddr,
    pub protocol_version: u32,
    pub max_message_bytes: usize,
}

/// What tests replace. A node uses the default.
#[derive(Clone)]
pub struct TransportOptions {
    /// A connection is closed after this long without received bytes, plus the duration of its
    /// handshake. The other timeouts are multiples of it.
    pub idle_timeout: Duration,
    pub name_service: NameService,
}

impl Default for TransportOptions {
    fn default() -> Self {
        Self { idle_timeout: Duration::from_secs(10), name_service: NameService::default() }
    }
}
