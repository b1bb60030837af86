//! Serves the extents of owed slots to their customers.
//!
//! Downloads must not delay evidence. So their reads go last on each disk, every byte that the server
//! writes counts toward one rate, and their connections have a limit of their own.

mod access;
mod connections;
mod handler;
mod pacing;
mod publication;
mod replays;

use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use proofledger_client::Client;
use proofledger_types::{ProviderId, SigningKey};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use self::access::AccessControl;
use self::connections::{ConnectionHandle, ConnectionTable};
use self::pacing::{PacedSocket, Uplink};
use crate::metrics::Metrics;
use crate::observer::OpenPeriod;
use crate::prover::{DownloadReader, Prover};

/// Leaves more than half of a 10 Mbit/s uplink to evidence.
pub const DEFAULT_RETRIEVAL_BYTES_PER_SECOND: u64 = 500_000;
/// For a TLS handshake, and for the headers of each request. It also ends idle connections.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The least that `hyper` allows.
const MAX_HEADER_BYTES: usize = 8192;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct RetrievalConfig {
    pub address: SocketAddr,
    /// The URL to publish. Without one, the daemon publishes `address` unless the ledger has a URL.
    pub url: Option<String>,
    pub tls: Option<Arc<rustls::ServerConfig>>,
    pub max_bytes_per_second: NonZeroU64,
    /// The connections that have sent an authorized request.
    pub max_connections: NonZeroUsize,
}

/// What all connections share.
struct Server {
    access: AccessControl,
    reader: DownloadReader,
    connections: Arc<ConnectionTable>,
    uplink: Arc<Uplink>,
    tls: Option<TlsAcceptor>,
    metrics: Metrics,
}

/// Listens as `config` says, if there is one. Completes only with an error.
pub async fn serve_retrievals(
    config: Option<RetrievalConfig>,
    (client, provider, keys): (&Client, ProviderId, Vec<SigningKey>),
    prover: &Arc<Prover>,
    periods: watch::Receiver<Option<OpenPeriod>>,
    metrics: &Metrics,
) -> Result<()> {
    let Some(config) = config else { return std::future::pending().await };
    let listener = TcpListener::bind(config.address)
        .await
        .with_context(|| format!("cannot listen on the retrieval address {}", config.address))?;
    let (address, scheme) =
        (listener.local_addr()?, if config.tls.is_some() { "https" } else { "http" });
    tracing::info!(
        max_bytes_per_second = config.max_bytes_per_second,
        "serving downloads at {scheme}://{address}/"
    );
    let server = Arc::new(Server {
        access: AccessControl::new(client, provider, periods),
        reader: DownloadReader::new(prover, config.max_connections.get()),
        connections: ConnectionTable::new(config.max_connections.get(), metrics),
        uplink: Uplink::new(config.max_bytes_per_second, metrics),
        tls: config.tls.map(|mut tls| {
            Arc::make_mut(&mut tls).alpn_protocols = vec![b"http/1.1".to_vec()];
            tls.into()
        }),
        metrics: metrics.clone(),
    });
    let accept_connections = async {
        loop {
            match listener.accept().await {
                Ok((socket, peer)) => {
                    let handle = Arc::new(server.connections.insert_connection(peer.ip()));
                    let serve = serve_connection(server.clone(), socket, handle.clone());
                    tokio::spawn(async move { handle.run_until_evicted(serve).await });
                    // An evicted connection keeps its descriptor until its task has run.
                    tokio::task::yield_now().await;
                }
                Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
            }
        }
    };
    let publish =
        publication::publish_url((client, provider, &keys), config.url, (scheme, address));
    tokio::join!(accept_connections, publish, server.access.record_start_round()).0
}

async fn serve_connection(
    server: Arc<Server>,
    socket: TcpStream,
    handle: Arc<ConnectionHandle>,
) -> Result<()> {
    let socket = PacedSocket::new(socket, server.uplink.clone(), handle.clone())?;
    let stream = match &server.tls {
        Some(tls) => Either::Right(Box::new(timeout(REQUEST_TIMEOUT, tls.accept(socket)).await??)),
        None => Either::Left(socket),
    };
    let service = service_fn(|request| handler::answer_request(&server, &handle, request));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(REQUEST_TIMEOUT);
    builder.max_buf_size(MAX_HEADER_BYTES).writev(true);
    Ok(builder.serve_connection(TokioIo::new(stream), service).await?)
}
