//! The `[api]` table of the node's configuration file.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Holds one connection with one submission of the SDK's size.
const MIN_BUFFERED_BYTES: usize = 1 << 20;

/// TLS and the limits of the client API.
///
/// A client is a provider or a customer that has shown its credential, or else one IPv4 address or
/// IPv6 /64 prefix. A gateway has the limits per client once for each account that it has shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub max_connections: NonZeroUsize,
    pub max_connections_per_client: NonZeroUsize,
    /// Open server-sent event streams.
    pub max_streams: usize,
    pub max_streams_per_client: usize,
    /// The resident memory of all submissions, queries and buffers of connections together, beyond
    /// 192 KiB per connected account. The fixed
    /// amounts of all connections but one of each account may take as much again.
    pub max_buffered_bytes: usize,
    /// All of one client's resident memory, including a fixed amount for each connection.
    pub max_buffered_bytes_per_client: usize,
    /// The sustained request rate. A client may send two seconds' worth at once.
    pub max_requests_per_second_per_client: NonZeroU32,
    /// The time for a TLS handshake and for HTTP/1.1 headers. It runs between requests too, so it
    /// closes idle HTTP/1.1 connections. An idle HTTP/2 connection gets a ping instead.
    pub header_timeout_ms: NonZeroU32,
    /// The time for a whole request body.
    pub body_timeout_ms: NonZeroU32,
    /// A connection with a response that makes no progress for this long is closed.
    pub write_timeout_ms: NonZeroU32,
    /// A submitted item without a result after this long is reported as `undecided`.
    pub submit_timeout_ms: NonZeroU32,
    /// Without it, the API is plain HTTP.
    pub tls: Option<TlsConfig>,
}

/// The PEM files of the server's certificate chain and private key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

impl Default for ApiConfig {
    fn default() -> Self {
        const {
            Self {
                max_connections: NonZeroUsize::new(65_536).unwrap(),
                max_connections_per_client: NonZeroUsize::new(16_384).unwrap(),
                max_streams: 65_536,
                max_streams_per_client: 16_384,
                max_buffered_bytes: 512 << 20,
                max_buffered_bytes_per_client: 96 << 20,
                max_requests_per_second_per_client: NonZeroU32::new(50_000).unwrap(),
                header_timeout_ms: NonZeroU32::new(60_000).unwrap(),
                body_timeout_ms: NonZeroU32::new(10_000).unwrap(),
                write_timeout_ms: NonZeroU32::new(60_000).unwrap(),
                submit_timeout_ms: NonZeroU32::new(8_000).unwrap(),
                tls: None,
            }
        }
    }
}

impl ApiConfig {
    /// Fails if a memory limit is too low to serve any client. The error names the key.
    pub fn validate(&self) -> Result<(), String> {
        let limits = [
            ("max_buffered_bytes", self.max_buffered_bytes),
            ("max_buffered_bytes_per_client", self.max_buffered_bytes_per_client),
        ];
        match limits.into_iter().find(|&(_, value)| value < MIN_BUFFERED_BYTES) {
            Some((key, value)) => {
                Err(format!("api.{key} is {value}, expected at least {MIN_BUFFERED_BYTES}"))
            }
            None => Ok(()),
        }
    }
}

pub fn to_duration(milliseconds: NonZeroU32) -> Duration {
    Duration::from_millis(milliseconds.get().into())
}

#[test]
fn a_memory_limit_that_serves_no_client_is_refused_by_name() {
    assert_eq!(ApiConfig::default().validate(), Ok(()));
    for key in ["max_buffered_bytes", "max_buffered_bytes_per_client"] {
        let config: ApiConfig = toml::from_str(&format!("{key} = 1")).unwrap();
        assert_eq!(config.validate(), Err(format!("api.{key} is 1, expected at least 1048576")));
    }
}
