//! Accepts connections and applies their limits and timeouts.

use std::io;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::BoxError;
use axum::serve::Listener;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use crate::config::to_duration;
use crate::connection::{ConnectionContext, Socket, TrackedStream, accept_request};
use crate::isolation::{Connection, CpuScheduler, ResourceTable, read_handshake_credential};
use crate::tls::{ServerCertificate, serve_reloads};
use crate::{Api, ApiConfig};

/// Connections that wait to be accepted. Linux lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// Fewer than one time slice can start, so that new connections do not displace each other unread.
const MAX_ACCEPTS_PER_TURN: u64 = 32;
/// The encrypted bytes that wait for a connection's socket.
const MAX_TLS_BUFFER_BYTES: usize = 16 << 10;
/// File descriptors that clients can never take, because storage and peers need them.
const RESERVED_FILE_COUNT: u64 = 640;
/// The time that requests in progress get after the shutdown signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HTTP1_HEADER_BYTES: usize = 32 << 10;
/// Lower, because a connection can hold one incomplete block of headers, in four times this memory.
const MAX_HTTP2_HEADER_BYTES: u32 = 16 << 10;
const MAX_HTTP2_STREAMS: u32 = 8192;
/// The largest binary request fits in one stream window, so it never waits for a window update.
/// Windows take no memory, because each poll of a connection empties the library's buffers.
const HTTP2_STREAM_WINDOW_BYTES: u32 = 1 << 20;
const HTTP2_CONNECTION_WINDOW_BYTES: u32 = 8 << 20;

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
    rustix::net::listen(&listener, LISTEN_BACKLOG)?;
    let _dispatcher = JoinSet::from_iter([server.scheduler.clone().run_dispatcher()]);
    let connections = GracefulShutdown::new();
    let mut shutdown = pin!(shutdown);
    for accepted_count in 1u64.. {
        pace_accepts(accepted_count).await?;
        let (stream, address) = tokio::select! {
            accepted = Listener::accept(&mut listener) => accepted,
            () = &mut shutdown => break,
        };
        let resources = table.add_connection(address.ip());
        let (server, watcher) = (server.clone(), connections.watcher());
        tokio::spawn(async move {
            let _end_requests = resources.closed.clone().drop_guard();
            let task = pin!(server.serve_connection(stream, &resources, watcher));
            if let Some(Err(error)) = server.scheduler.run_task(&resources, task).await {
                tracing::debug!(%address, error, "a client connection failed");
            }
        });
    }
    drop(listener);
    server.shutdown.cancel();
    if timeout(SHUTDOWN_TIMEOUT, connections.shutdown()).await.is_err() {
        tracing::debug!("client connections were still open at shutdown");
    }
    Ok(())
}

/// Lets the tasks of new connections start, after every [`MAX_ACCEPTS_PER_TURN`] connections.
async fn pace_accepts(accepted_count: u64) -> io::Result<()> {
    if accepted_count.is_multiple_of(MAX_ACCEPTS_PER_TURN) {
        // An empty task waits behind all runnable ones. After `yield_now`, the runtime would poll
        // its main future, which may be the caller, ahead of them.
        tokio::spawn(async {}).await?;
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
    tls: Option<Arc<rustls::ServerConfig>>,
    config: ApiConfig,
    shutdown: CancellationToken,
}

impl Server {
    fn new(api: Api, config: &ApiConfig) -> io::Result<Self> {
        let certificate = config.tls.as_ref().map(ServerCertificate::load).transpose()?;
        let reloads = serve_reloads(certificate.clone(), api.tls_reload_requests.clone());
        let shutdown = CancellationToken::new();
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(reloads));
        let tls = certificate.map(ServerCertificate::build_config);
        let scheduler = Arc::new(CpuScheduler::new());
        let (api, config) = (Arc::new(api), config.clone());
        Ok(Self { api, scheduler, tls, config, shutdown })
    }

    fn build_http(&self, resources: &Arc<Connection>) -> Builder<RequestExecutor> {
        let header_timeout = to_duration(self.config.header_timeout_ms);
        let mut http = Builder::new(RequestExecutor(self.scheduler.clone(), resources.clone()));
        http.http1()
            .timer(TokioTimer::new())
            .header_read_timeout(header_timeout)
            .max_buf_size(MAX_HTTP1_HEADER_BYTES);
        http.http2()
            .timer(TokioTimer::new())
            // No response is cached, so the header would only cost CPU time at both ends.
            .auto_date_header(false)
            .keep_alive_interval(header_timeout)
            .keep_alive_timeout(header_timeout)
            .max_header_list_size(MAX_HTTP2_HEADER_BYTES)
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
        watcher: Watcher,
    ) -> Result<(), BoxError> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_user_timeout(&stream, self.config.write_timeout_ms.get())?;
        let (socket, write_timeout) =
            (Socket::new(stream), to_duration(self.config.write_timeout_ms));
        let context = ConnectionContext::new(resources.clone(), self.shutdown.clone());
        let protocol = pin!(self.serve_http(socket.clone(), context.clone(), watcher));
        context.drive_protocol(&socket, write_timeout, protocol).await?;
        Ok(timeout(write_timeout, context.wait_for_acknowledgement(&socket)).await?)
    }

    async fn accept_tls(
        &self,
        socket: Socket,
        config: &Arc<rustls::ServerConfig>,
        resources: &Connection,
    ) -> io::Result<TlsStream<Socket>> {
        let handshake = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let context = &self.api.state.context;
        read_handshake_credential(
            context,
            resources,
            handshake.client_hello().alpn().into_iter().flatten(),
        );
        // The key exchange must wait for its turn.
        tokio::task::yield_now().await;
        let limit_buffer =
            |tls: &mut rustls::ServerConnection| tls.set_buffer_limit(Some(MAX_TLS_BUFFER_BYTES));
        handshake.into_stream_with(config.clone(), limit_buffer).await
    }

    async fn serve_http(
        &self,
        socket: Socket,
        context: Arc<ConnectionContext>,
        watcher: Watcher,
    ) -> Result<(), BoxError> {
        let stream = match &self.tls {
            None => Either::Left(socket),
            Some(config) => {
                // Boxed, so that the task of a plain connection does not carry the TLS state.
                let handshake = Box::pin(self.accept_tls(socket, config, &context.resources));
                let handshake_timeout = to_duration(self.config.header_timeout_ms);
                Either::Right(Box::new(timeout(handshake_timeout, handshake).await??))
            }
        };
        let (api, http) = (self.api.clone(), self.build_http(&context.resources));
        let stream = TrackedStream { stream, tracker: context.frames.clone() };
        let service = service_fn(move |request| accept_request(&api, &context, request));
        watcher.watch(http.serve_connection(TokioIo::new(stream), service)).await
    }
}

#[tokio::test]
async fn accepted_connections_start_before_more_are_accepted() {
    let unstarted = Arc::new(());
    for accepted_count in 1..1000 {
        pace_accepts(accepted_count).await.unwrap();
        assert!(Arc::strong_count(&unstarted) as u64 <= 1 + MAX_ACCEPTS_PER_TURN);
        // Other tasks keep the run queue longer than the runtime polls between two main polls.
        (0..10).for_each(|_| drop(tokio::spawn(async {})));
        let guard = unstarted.clone();
        tokio::spawn(async move { drop(guard) });
    }
}
