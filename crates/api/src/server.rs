//! Accepts connections and applies their limits and timeouts.

use std::future::poll_fn;
use std::io;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use axum::BoxError;
use axum::serve::Listener;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use crate::acceptor::Acceptor;
use crate::config::to_duration;
use crate::connection::{
    ConnectionContext, Socket, TrackedStream, accept_request, limit_unaccepted_buffers,
};
use crate::emulated_outage::set_packet_dropping;
use crate::isolation::{
    Connection, CpuScheduler, ResourceTable, queue_handshake, revoke_replaced_keys,
};
use crate::tls::{ServerCertificate, serve_reloads};
use crate::{Api, ApiConfig};

/// Connections that wait to be accepted. Linux lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// The encrypted bytes that wait for a connection's socket.
const MAX_TLS_BUFFER_BYTES: usize = 16 << 10;
/// File descriptors that clients can never take, because storage and peers need them.
const RESERVED_FILE_COUNT: u64 = 640;
/// After the shutdown signal, requests in progress get `submit_timeout_ms` and this time for their answers.
const SHUTDOWN_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HTTP1_HEADER_BYTES: usize = 32 << 10;
/// Lower, because a connection can hold one incomplete block of headers, in four times this memory.
const MAX_HTTP2_HEADER_BYTES: u32 = 16 << 10;
const MAX_HTTP2_STREAMS: u32 = 8192;
/// The largest binary request fits in one stream window, so it never waits for a window update.
/// Windows take no memory, because each poll of a connection empties the library's buffers.
const HTTP2_STREAM_WINDOW_BYTES: u32 = 1 << 20;
const HTTP2_CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// Bytes that the kernel has accepted can be neither overtaken nor cancelled. On a client's slow link,
/// more would delay its other answers, even after it has dropped the request.
#[cfg(target_os = "linux")]
const MAX_KERNEL_UNSENT_BYTES: u32 = 16 << 10;

/// Serves `api` over HTTP/1.1 and HTTP/2 until `shutdown` completes, then ends the event streams
/// and waits briefly for other requests.
///
/// # Errors
///
/// Fails at once if the TLS files cannot be used.
pub async fn serve(
    listener: TcpListener,
    api: Api,
    config: &ApiConfig,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let server = Arc::new(Server::new(api, config)?);
    let stop_server = server.shutdown.drop_guard_ref();
    limit_unaccepted_buffers(&listener);
    rustix::net::listen(&listener, LISTEN_BACKLOG)?;
    let _dispatcher = JoinSet::from_iter([server.scheduler.clone().run_dispatcher()]);
    let mut acceptor =
        server.acceptor.spawn_runtime(server.clone().accept_connections(listener.into_std()?));
    tokio::select! {
        result = &mut acceptor => return result?,
        () = shutdown => drop(stop_server),
    }
    acceptor.await?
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
struct RequestExecutor {
    scheduler: Arc<CpuScheduler>,
    connection: Arc<Connection>,
    /// The requests in the last poll of the handshake. They start with the connection's next turn.
    deferred_tasks: Weak<Mutex<Vec<BoxFuture<'static, ()>>>>,
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for RequestExecutor {
    fn execute(&self, task: F) {
        let (scheduler, connection) = (self.scheduler.clone(), self.connection.clone());
        // Boxed, because each enclosing future would hold a copy.
        let task = Box::pin(task);
        let task = async move { _ = scheduler.run_task(&connection, task).await };
        match self.connection.get_handshake_client().and_then(|_| self.deferred_tasks.upgrade()) {
            Some(deferred_tasks) => deferred_tasks.lock().push(task.boxed()),
            None => drop(tokio::spawn(task)),
        }
    }
}

struct Server {
    api: Arc<Api>,
    acceptor: Acceptor,
    scheduler: Arc<CpuScheduler>,
    tls: Option<Arc<rustls::ServerConfig>>,
    config: ApiConfig,
    shutdown: CancellationToken,
}

impl Server {
    fn new(api: Api, config: &ApiConfig) -> io::Result<Self> {
        let certificate = config.tls.as_ref().map(ServerCertificate::load).transpose()?;
        if let Some(certificate) = &certificate {
            api.state.metrics.certificate.get_or_init(|| certificate.clone());
        }
        let reloads = serve_reloads(certificate.clone(), api.tls_reload_requests.clone());
        let shutdown = CancellationToken::new();
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(reloads));
        let tls = certificate.map(ServerCertificate::build_config);
        let scheduler = Arc::new(CpuScheduler::new());
        let (api, config) = (Arc::new(api), config.clone());
        let acceptor = Acceptor::new(scheduler.clone());
        Ok(Self { api, acceptor, scheduler, tls, config, shutdown })
    }

    /// Runs in the acceptor's runtime, until the shutdown has ended.
    async fn accept_connections(
        self: Arc<Self>,
        listener: std::net::TcpListener,
    ) -> io::Result<()> {
        let metrics = self.api.state.metrics.connections.clone();
        let table = ResourceTable::new(fit_to_file_limit(self.config.clone()), metrics);
        let revocation = revoke_replaced_keys(table.clone(), self.api.state.context.ledger.clone());
        tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(revocation));
        let (outage, listener_copy) = (self.api.emulated_outage.clone(), listener.try_clone()?);
        tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(async move {
            outage.follow_changes(|is_active| set_packet_dropping(&listener_copy, is_active)).await
        }));
        let (mut listener, connections) =
            (TcpListener::from_std(listener)?, GracefulShutdown::new());
        for accepted_count in 1u64.. {
            self.acceptor.pace_accepts(accepted_count).await?;
            let accepted = self.shutdown.run_until_cancelled(Listener::accept(&mut listener)).await;
            let Some((stream, address)) = accepted else { break };
            let resources = table.add_connection(address.ip());
            let (server, watcher) = (self.clone(), connections.watcher());
            tokio::spawn(async move {
                let log_failure = move |error: BoxError| {
                    tracing::debug!(%address, error, "a client connection failed");
                };
                let socket = Socket::new(stream);
                let task =
                    server.clone().serve_connection(socket.clone(), resources.clone(), watcher);
                let task = task.map(move |result| result.unwrap_or_else(log_failure)).boxed();
                let apply_outage = |is_active| {
                    socket
                        .lock_stream()
                        .inspect(|stream| set_packet_dropping(&**stream, is_active));
                };
                let result = tokio::select! {
                    biased;
                    never = server.api.emulated_outage.follow_changes(apply_outage) => match never {},
                    result = server.acceptor.run_connection(&resources, socket.clone(), task) => result,
                };
                result.unwrap_or_else(|error| log_failure(error.into()));
            });
        }
        drop(listener);
        let shutdown_timeout = to_duration(self.config.submit_timeout_ms) + SHUTDOWN_WRITE_TIMEOUT;
        if timeout(shutdown_timeout, connections.shutdown()).await.is_err() {
            tracing::debug!("client connections were still open at shutdown");
        }
        Ok(())
    }

    fn build_http(&self, executor: RequestExecutor) -> Builder<RequestExecutor> {
        let header_timeout = to_duration(self.config.header_timeout_ms);
        let mut http = Builder::new(executor);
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
        self: Arc<Self>,
        socket: Socket,
        resources: Arc<Connection>,
        watcher: Watcher,
    ) -> Result<(), BoxError> {
        if let Some(stream) = socket.lock_stream().as_deref() {
            stream.set_nodelay(true)?;
            #[cfg(target_os = "linux")]
            socket2::SockRef::from(stream).set_tcp_notsent_lowat(MAX_KERNEL_UNSENT_BYTES)?;
            // The kernel reads the value as a signed integer.
            #[cfg(target_os = "linux")]
            rustix::net::sockopt::set_tcp_user_timeout(
                stream,
                self.config.write_timeout_ms.get().min(i32::MAX as u32),
            )?;
        }
        let write_timeout = to_duration(self.config.write_timeout_ms);
        let context = ConnectionContext::new(resources, self.shutdown.clone());
        let protocol = pin!(self.serve_http(socket.clone(), context.clone(), watcher));
        context.drive_protocol(&socket, write_timeout, protocol).await?;
        Ok(timeout(write_timeout, context.wait_for_acknowledgement(&socket)).await?)
    }

    async fn accept_tls(
        &self,
        socket: Socket,
        config: &Arc<rustls::ServerConfig>,
        resources: &Connection,
    ) -> Result<TlsStream<Socket>, BoxError> {
        let handshake = LazyConfigAcceptor::new(Default::default(), socket.clone()).await?;
        let (context, client_hello) = (&self.api.state.context, handshake.client_hello());
        queue_handshake(context, resources, client_hello.alpn().into_iter().flatten())
            .inspect_err(|_| socket.reset_at_close())?;
        // The key exchange must wait for its turn.
        tokio::task::yield_now().await;
        if socket.has_peer_closed() {
            return Err("the client left before the key exchange".into());
        }
        resources
            .begin_key_exchange(Instant::now().into())
            .inspect_err(|_| socket.reset_at_close())?;
        let limit_buffer =
            |tls: &mut rustls::ServerConnection| tls.set_buffer_limit(Some(MAX_TLS_BUFFER_BYTES));
        Ok(handshake.into_stream_with(config.clone(), limit_buffer).await?)
    }

    async fn serve_http(
        &self,
        socket: Socket,
        context: Arc<ConnectionContext>,
        watcher: Watcher,
    ) -> Result<(), BoxError> {
        let header_timeout = to_duration(self.config.header_timeout_ms);
        let stream = match &self.tls {
            None => Either::Left(socket),
            Some(config) => {
                // Boxed, so that the task of a plain connection does not carry the TLS state.
                let handshake = Box::pin(self.accept_tls(socket, config, &context.resources));
                Either::Right(Box::new(timeout(header_timeout, handshake).await??))
            }
        };
        let first_header_deadline = Instant::now() + header_timeout;
        let detection = TrackedStream::detect_protocol(stream, context.frames.clone());
        // Boxed, so that the task does not keep a second copy of the stream.
        let detection =
            self.shutdown.run_until_cancelled(timeout_at(first_header_deadline, detection));
        let Some(stream) = Box::pin(detection).await else { return Ok(()) };
        let (stream, deferred_tasks) = (stream??, Arc::default());
        let http = self.build_http(RequestExecutor {
            scheduler: self.scheduler.clone(),
            connection: context.resources.clone(),
            deferred_tasks: Arc::downgrade(&deferred_tasks),
        });
        // The library's timer for the first HTTP/1 headers starts only after the detection.
        let mut header_timer =
            (!stream.is_http2()).then(|| Box::pin(sleep_until(first_header_deadline)));
        let http = if stream.is_http2() { http.http2_only() } else { http.http1_only() };
        let (api, service_context) = (self.api.clone(), context.clone());
        let service = service_fn(move |request| accept_request(&api, &service_context, request));
        let mut protocol =
            pin!(watcher.watch(http.serve_connection(TokioIo::new(stream), service)));
        poll_fn(|task_context| {
            context.authenticator.lock().start_poll(&self.api.state.context, &context.resources);
            for task in std::mem::take(&mut *deferred_tasks.lock()) {
                tokio::spawn(task);
            }
            let result = protocol.as_mut().poll(task_context);
            header_timer.take_if(|_| result.is_ready() || context.has_received_request());
            match header_timer.as_mut().map(|timer| timer.as_mut().poll(task_context)) {
                Some(Poll::Ready(())) => Poll::Ready(Err("no request in header_timeout_ms".into())),
                _ => result,
            }
        })
        .await
    }
}
