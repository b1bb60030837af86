//! From a host name to an established connection.

use std::io;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use proofledger_resolver::NEXT_ADDRESS_DELAY;
use rustls::CertificateError::UnknownIssuer;
use rustls::pki_types::ServerName;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;
use tokio_util::io::InspectReader;

use super::dial_budget::DialBudget;
use super::established::Connection;
use super::target::{Server, Target};
use super::{ConnectionError, PoolSignals, create_error};
use crate::local_delay::await_answer;
use crate::network_time::NetworkTime;
use crate::policy::{Backoff, Timing, add_jitter};
use crate::resolver::Resolver;
use crate::tls::{ValidityCheck, build_tls_config};
use crate::{ClientConfig, ClientError};

const HTTP2_PROTOCOL: &[u8] = b"h2";
const ROOT_CERTIFICATE_ADVICE: &str = " (for a private authority, set PROOFLEDGER_ROOT_CERTIFICATE to the \
    path of its certificate, or root_certificate_pem in the Rust SDK)";
const HTTP1_PROTOCOL: &[u8] = b"http/1.1";
const MIN_DIAL_DELAY: Duration = Duration::from_millis(50);
/// Leaves evidence in its fallback, which begins 56 rounds before a deadline, three dials.
const MAX_DIAL_DELAY_ROUNDS: u64 = 16;
/// Background requests dial the validators that refuse handshakes this often per poll interval, in all.
const BUSY_DIALS_PER_POLL: u32 = 4;
/// An open connection compares its address with its name once per this many poll intervals.
const ADDRESS_CHECK_POLLS: u32 = 2;

/// What the connections to all validators share.
#[derive(Clone)]
pub(crate) struct ConnectionSettings {
    pub(super) resolver: Resolver,
    pub(super) dial_backoff: Backoff,
    pub dial_budget: Arc<DialBudget>,
    pub(super) request_timeout: Duration,
    pub(super) address_check_interval: Duration,
    busy_dial_interval: Duration,
    next_busy_dial_at: Arc<Mutex<Instant>>,
    source_address: Option<IpAddr>,
    pub(super) tls: Arc<rustls::ClientConfig>,
    validator_hosts: Arc<[ServerName<'static>]>,
}

impl ConnectionSettings {
    pub fn new(
        config: &ClientConfig,
        validator_hosts: Arc<[ServerName<'static>]>,
        timing: &Timing,
        network_time: Arc<NetworkTime>,
    ) -> Result<Self, ClientError> {
        let max_dial_delay = timing.get_min_duration(MAX_DIAL_DELAY_ROUNDS);
        Ok(Self {
            resolver: Resolver::new(config.name_service.clone()),
            dial_backoff: Backoff::new(MIN_DIAL_DELAY, max_dial_delay),
            dial_budget: DialBudget::new(max_dial_delay).into(),
            request_timeout: config.request_timeout,
            address_check_interval: timing.poll_interval * ADDRESS_CHECK_POLLS,
            busy_dial_interval: timing.poll_interval / BUSY_DIALS_PER_POLL,
            next_busy_dial_at: Mutex::new(Instant::now()).into(),
            source_address: config.source_address,
            tls: build_tls(
                config,
                &validator_hosts,
                ValidityCheck::LocalOrNetworkTime(network_time),
            )?,
            validator_hosts,
        })
    }

    pub fn ignore_validity_periods(&self, config: &ClientConfig) -> Result<Self, ClientError> {
        // These connections say nothing about those that check the periods.
        let dial_budget = DialBudget::new(Duration::ZERO).into();
        let tls = build_tls(config, &self.validator_hosts, ValidityCheck::Skipped)?;
        Ok(Self { tls, dial_budget, ..self.clone() })
    }

    pub(super) fn ignore_certificates(&self, config: &ClientConfig) -> Result<Self, ClientError> {
        Ok(Self { tls: build_tls(config, &[], ValidityCheck::AnyCertificate)?, ..self.clone() })
    }

    /// Returns whether a background request may dial a validator that has refused its last handshake.
    /// Other validators are exempt, so faulty ones cannot keep the client from them.
    pub(super) fn admit_busy_dial(&self) -> bool {
        let (mut next_dial_at, now) = (self.next_busy_dial_at.lock(), Instant::now());
        let is_due = now >= *next_dial_at;
        if is_due {
            *next_dial_at = now + add_jitter(self.busy_dial_interval);
        }
        is_due
    }

    /// `get_credential` is called once the server has accepted.
    pub(super) async fn dial_target(
        &self,
        target: &Arc<Target>,
        get_credential: impl FnOnce() -> Option<Vec<u8>>,
        signals: Arc<PoolSignals>,
    ) -> Result<Arc<Connection>, ConnectionError> {
        let Server { name, tls_name, .. } = target.get_server()?;
        let addresses = name.resolve_addresses().await.map_err(|error| error as ConnectionError)?;
        let (address, socket) = self.limit_step("TCP", self.race_addresses(addresses)).await?;
        // A server that accepts and then fails must not hide the other addresses.
        name.host.lock().move_to_back(address);
        let credential = get_credential();
        let counter = signals.clone();
        let socket = InspectReader::new(socket, move |bytes: &[u8]| {
            counter.received_bytes.fetch_add(bytes.len() as u64, Relaxed);
        });
        let (stream, is_http2) = match tls_name {
            None => (Either::Left(socket), true),
            Some(tls_name) => {
                let mut tls = rustls::ClientConfig::clone(&self.tls);
                tls.alpn_protocols = vec![HTTP2_PROTOCOL.into(), HTTP1_PROTOCOL.into()];
                tls.alpn_protocols.extend(credential);
                let handshake = TlsConnector::from(Arc::new(tls)).connect(tls_name.clone(), socket);
                let handshake = handshake.inspect(|result| {
                    let is_reset = |error: &io::Error| {
                        matches!(error.kind(), ConnectionReset | UnexpectedEof | BrokenPipe)
                    };
                    signals.is_busy.store(result.as_ref().is_err_and(is_reset), Relaxed);
                });
                let stream = self.limit_step("TLS", handshake).await?;
                let is_http2 = stream.get_ref().1.alpn_protocol() == Some(HTTP2_PROTOCOL);
                (Either::Right(Box::new(stream)), is_http2)
            }
        };
        let start = Connection::start(self, target.clone(), address, stream, is_http2, signals);
        self.limit_step("HTTP", async { start.await.map_err(io::Error::other) }).await
    }

    async fn limit_step<T>(
        &self,
        protocol: &str,
        handshake: impl Future<Output = io::Result<T>>,
    ) -> Result<T, ConnectionError> {
        let timeout = self.request_timeout;
        match await_answer(timeout, handshake).await {
            Some(Ok(output)) => Ok(output),
            Some(Err(error)) => {
                let advice = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                    Some(rustls::Error::InvalidCertificate(UnknownIssuer)) => {
                        ROOT_CERTIFICATE_ADVICE
                    }
                    _ => "",
                };
                Err(create_error(format!("{protocol} connect error: {error}{advice}")))
            }
            None => Err(create_error(format!("no {protocol} handshake within {timeout:?}"))),
        }
    }

    /// Returns the first connection that succeeds. A failure, or [`NEXT_ADDRESS_DELAY`] without a
    /// result, starts the attempt at the next of `addresses`.
    pub(super) async fn race_addresses(
        &self,
        addresses: Vec<SocketAddr>,
    ) -> io::Result<(SocketAddr, TcpStream)> {
        let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        loop {
            attempts.extend(untried.next().map(|address| self.connect_socket(address)));
            match timeout(NEXT_ADDRESS_DELAY, attempts.next()).await {
                Ok(Some(Ok(connected))) => return Ok(connected),
                Ok(Some(Err(error))) => last_error = error,
                Ok(None) => return Err(last_error),
                Err(_) => {}
            }
        }
    }

    async fn connect_socket(&self, address: SocketAddr) -> io::Result<(SocketAddr, TcpStream)> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_nodelay(true)?;
        self.source_address.map(|source| socket.bind((source, 0).into())).transpose()?;
        Ok((address, socket.connect(address).await?))
    }
}

fn build_tls(
    config: &ClientConfig,
    validator_hosts: &[ServerName],
    validity_check: ValidityCheck,
) -> Result<Arc<rustls::ClientConfig>, ClientError> {
    let tls =
        build_tls_config(config.root_certificate_pem.as_deref(), validator_hosts, validity_check);
    tls.map(Arc::new).map_err(|error| {
        ClientError::InvalidArgument(format!("root_certificate_pem is not valid: {error}"))
    })
}
