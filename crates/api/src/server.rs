//! Accepts connections and applies their limits and timeouts.

use std::convert::Infallible;
use std::io;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::BoxError;
use axum::body::Body;
use axum::http::{HeaderValue, Request, Version, header};
use axum::response::{IntoResponse, Response};
use axum::serve::Listener;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use crate::config::to_duration;
use crate::error::ApiResult;
use crate::isolation::{Connection, CpuScheduler, Reservation, Resource, ResourceTable};
use crate::tls::{ServerCertificate, serve_reloads};
use crate::{Api, ApiConfig};

/// Connections over a limit that may wait for their JSON refusal. Further ones are closed at once.
const MAX_REFUSED_CONNECTIONS: usize = 64;
pub const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// File descriptors that clients can never take, because storage and peers need them.
const RESERVED_FILE_COUNT: u64 = 640;
/// The time that requests in progress get after the shutdown signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HEADER_BYTES: u32 = 32 << 10;
const MAX_HTTP2_STREAMS: u32 = 8192;
/// The largest binary request fits in one stream window, so it never waits for a window update.
const HTTP2_STREAM_WINDOW_BYTES: u32 = 1 << 20;
const HTTP2_CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// The pages that one connection may have in production or unsent. Its further requests wait.
const MAX_ACTIVE_PAGES: usize = 32;
/// One connection's unsent refusals for lack of memory. A further one waits for at most
/// `REFUSAL_TIMEOUT`, and then closes the connection.
const MAX_UNSENT_REFUSALS: usize = 256;
/// The waiting refusals of all connections. A further one closes its connection at once.
const MAX_QUEUED_REFUSALS: usize = 2 * MAX_HTTP2_STREAMS as usize;

/// The request extension that tells a handler about its connection.
pub struct ConnectionContext {
    pub resources: Arc<Connection>,
    /// The last valid credential.
    pub credential: Mutex<Vec<u8>>,
    pub refusal_permits: Arc<Semaphore>,
    /// Shared by all connections.
    pub refusal_queue_permits: Arc<Semaphore>,
    /// Not shared within a client, so that a stalled connection delays only itself.
    pub page_permits: Arc<Semaphore>,
    pub shutdown: CancellationToken,
}

/// Serves `api` over HTTP/1.1 and HTTP/2 until `shutdown` completes, then ends the event streams
/// and waits briefly for other requests.
///
/// # Errors
///
/// Fails at once if the TLS files cannot be used.
pub async fn serve(
    mut listener: TcpListener,
    api: Api,
    config: &ApiConfig,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let displaced_connections = api.state.metrics.displaced_connections.clone();
    let table = ResourceTable::new(fit_to_file_limit(config.clone()), displaced_connections);
    let server = Arc::new(Server::new(api, config)?);
    let refusal_permits = Arc::new(Semaphore::new(MAX_REFUSED_CONNECTIONS));
    let _dispatcher = JoinSet::from_iter([server.scheduler.clone().run_dispatcher()]);
    let connections = GracefulShutdown::new();
    let mut shutdown = pin!(shutdown);
    loop {
        let (stream, address) = tokio::select! {
            accepted = Listener::accept(&mut listener) => accepted,
            () = &mut shutdown => break,
        };
        let resources = table.add_connection(address.ip());
        let reservation = resources.reserve_resource(Resource::Connections, 1);
        let is_admitted = reservation.is_ok();
        let (server, watcher) = (server.clone(), connections.watcher());
        let connection = async move {
            let task = pin!(server.serve_connection(stream, &resources, reservation, watcher));
            if let Some(Err(error)) = server.scheduler.run_task(&resources, task).await {
                tracing::debug!(%address, error, "a client connection failed");
            }
        };
        if is_admitted {
            tokio::spawn(connection);
        } else if let Ok(permit) = refusal_permits.clone().try_acquire_owned() {
            tokio::spawn(async move { (timeout(REFUSAL_TIMEOUT, connection).await, permit) });
        }
    }
    drop(listener);
    server.shutdown.cancel();
    if timeout(SHUTDOWN_TIMEOUT, connections.shutdown()).await.is_err() {
        tracing::debug!("client connections were still open at shutdown");
    }
    Ok(())
}

/// Lowers `max_connections` to what the limit on open files leaves for clients.
fn fit_to_file_limit(mut config: ApiConfig) -> ApiConfig {
    let file_limit =
        rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    let available_count = file_limit.saturating_sub(RESERVED_FILE_COUNT).max(file_limit / 4);
    let max_connections = NonZeroUsize::new(available_count as usize).unwrap_or(NonZeroUsize::MIN);
    if max_connections < config.max_connections {
        tracing::info!(file_limit, max_connections, "the open file limit lowers max_connections");
        config.max_connections = max_connections;
    }
    config
}

/// Runs the tasks of HTTP/2 requests within the share of their connection's client.
#[derive(Clone)]
struct RequestExecutor(Arc<CpuScheduler>, Arc<Connection>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for RequestExecutor {
    fn execute(&self, task: F) {
        // Boxed, because each enclosing future would hold a copy.
        let (Self(scheduler, connection), task) = (self.clone(), Box::pin(task));
        tokio::spawn(async move { scheduler.run_task(&connection, task).await });
    }
}

struct Server {
    api: Arc<Api>,
    scheduler: Arc<CpuScheduler>,
    refusal_queue_permits: Arc<Semaphore>,
    tls: Option<TlsAcceptor>,
    config: ApiConfig,
    shutdown: CancellationToken,
}

impl Server {
    fn new(api: Api, config: &ApiConfig) -> io::Result<Self> {
        let certificate = config.tls.as_ref().map(ServerCertificate::load).transpose()?;
        let reloads = serve_reloads(certificate.clone(), api.tls_reload_requests.clone());
        let shutdown = CancellationToken::new();
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(reloads));
        let tls = certificate.map(ServerCertificate::build_acceptor);
        let scheduler = Arc::new(CpuScheduler::new());
        let refusal_queue_permits = Arc::new(Semaphore::new(MAX_QUEUED_REFUSALS));
        let (api, config) = (Arc::new(api), config.clone());
        Ok(Self { api, scheduler, refusal_queue_permits, tls, config, shutdown })
    }

    fn build_http(&self, resources: &Arc<Connection>) -> Builder<RequestExecutor> {
        let header_timeout = to_duration(self.config.header_timeout_ms);
        let mut http = Builder::new(RequestExecutor(self.scheduler.clone(), resources.clone()));
        http.http1()
            .timer(TokioTimer::new())
            .header_read_timeout(header_timeout)
            .max_buf_size(MAX_HEADER_BYTES as usize);
        http.http2()
            .timer(TokioTimer::new())
            // No response is cached, so the header would only cost CPU time at both ends.
            .auto_date_header(false)
            .keep_alive_interval(header_timeout)
            .keep_alive_timeout(header_timeout)
            .max_header_list_size(MAX_HEADER_BYTES)
            .max_concurrent_streams(MAX_HTTP2_STREAMS)
            // After a pause of this process, a gateway has cancelled all its requests at once.
            .max_pending_accept_reset_streams(MAX_HTTP2_STREAMS as usize)
            .initial_stream_window_size(HTTP2_STREAM_WINDOW_BYTES)
            .initial_connection_window_size(HTTP2_CONNECTION_WINDOW_BYTES);
        http
    }

    async fn serve_connection(
        &self,
        stream: TcpStream,
        resources: &Arc<Connection>,
        reservation: ApiResult<Reservation>,
        watcher: Watcher,
    ) -> Result<(), BoxError> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_user_timeout(&stream, self.config.write_timeout_ms.get())?;
        let stream = match &self.tls {
            None => Either::Left(stream),
            Some(acceptor) => {
                // Boxed, so that the task of a plain connection does not carry the TLS state.
                let handshake = Box::pin(acceptor.accept(stream));
                let handshake_timeout = to_duration(self.config.header_timeout_ms);
                Either::Right(Box::new(timeout(handshake_timeout, handshake).await??))
            }
        };
        let context = reservation.as_ref().map_err(Clone::clone).map(|_| {
            Arc::new(ConnectionContext {
                resources: resources.clone(),
                credential: Mutex::default(),
                refusal_permits: Semaphore::new(MAX_UNSENT_REFUSALS).into(),
                refusal_queue_permits: self.refusal_queue_permits.clone(),
                page_permits: Semaphore::new(MAX_ACTIVE_PAGES).into(),
                shutdown: self.shutdown.clone(),
            })
        });
        let api = self.api.clone();
        let service =
            service_fn(move |request| answer_request(api.clone(), context.clone(), request));
        let http = self.build_http(resources);
        watcher.watch(http.serve_connection(TokioIo::new(stream), service)).await
    }
}

async fn answer_request(
    api: Arc<Api>,
    context: ApiResult<Arc<ConnectionContext>>,
    request: Request<Incoming>,
) -> Result<Response, Infallible> {
    Ok(match context {
        Ok(context) => api.answer_request(context, request.map(Body::new)).await,
        Err(refusal) => {
            let close = [(header::CONNECTION, HeaderValue::from_static("close"))];
            ((request.version() < Version::HTTP_2).then_some(close), refusal).into_response()
        }
    })
}
