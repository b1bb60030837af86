//! One established connection, until it is idle, its name has moved or the server closes it.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::client::conn::{http1, http2};
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::InspectReader;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::target::Target;
use super::{ConnectionError, ConnectionSettings, PoolSignals, create_error};
use crate::policy::add_jitter;

const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// A new connection is kept at least this long for the request that has opened it.
const FIRST_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Errors cause at most one lookup in this time.
const MIN_ADDRESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const LACKS_HTTP2: &str = "the server does not speak HTTP/2, which an http:// api_url requires; \
    enable HTTP/2 in the validator's proxy, or use https://";

enum Sender {
    Http1(tokio::sync::Mutex<http1::SendRequest<Full<Bytes>>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

/// Spawns the tasks of one connection, so that cancelling the token closes its socket.
#[derive(Clone)]
struct Executor(CancellationToken);

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, task: F) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(task));
    }
}

struct Usage {
    lease_count: usize,
    /// The connection is closed once it has no lease and this much time has passed since `opened_at`.
    min_lifetime: Duration,
    /// It gets no further lease.
    is_retired: bool,
}

/// What a connection shares with its tasks. They do not keep the connection open.
struct Lifecycle {
    target: Arc<Target>,
    address: SocketAddr,
    opened_at: Instant,
    usage: Mutex<Usage>,
    became_idle: Notify,
    error_reported: Notify,
    retired: CancellationToken,
}

pub(super) struct Connection {
    sender: Sender,
    lifecycle: Arc<Lifecycle>,
    /// Whether the first bytes from the server were those of HTTP/1.
    has_http1_answer: Arc<OnceLock<bool>>,
    signals: Arc<PoolSignals>,
    closed: CancellationToken,
    _close_on_drop: DropGuard,
}

pub(super) struct SendError {
    pub error: ConnectionError,
    /// The connection had closed before the request, so another one can take it.
    pub is_unsent: bool,
}

impl Connection {
    pub async fn start(
        settings: &ConnectionSettings,
        target: Arc<Target>,
        address: SocketAddr,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        is_http2: bool,
        signals: Arc<PoolSignals>,
    ) -> hyper::Result<Arc<Self>> {
        let (closed, has_http1_answer) = (CancellationToken::new(), Arc::new(OnceLock::new()));
        let (_close_on_drop, first_bytes) = (closed.clone().drop_guard(), has_http1_answer.clone());
        // An HTTP/2 server begins with the length of its settings, whose first byte is zero.
        let stream = TokioIo::new(InspectReader::new(stream, move |bytes: &[u8]| {
            bytes.first().map(|&byte| first_bytes.get_or_init(|| byte != 0));
        }));
        let lifecycle = Arc::new(Lifecycle {
            target,
            address,
            opened_at: Instant::now(),
            usage: Usage { lease_count: 0, min_lifetime: FIRST_IDLE_TIMEOUT, is_retired: false }
                .into(),
            became_idle: Notify::new(),
            error_reported: Notify::new(),
            retired: CancellationToken::new(),
        });
        let sender = if is_http2 {
            let (sender, task) = http2::Builder::new(Executor(closed.clone()))
                .timer(TokioTimer::new())
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .keep_alive_interval(settings.request_timeout)
                .keep_alive_timeout(settings.request_timeout)
                .handshake(stream)
                .await?;
            lifecycle.clone().spawn_supervisor(settings, task, closed.clone());
            Sender::Http2(sender)
        } else {
            let (sender, task) = http1::handshake(stream).await?;
            lifecycle.clone().spawn_supervisor(settings, task, closed.clone());
            Sender::Http1(sender.into())
        };
        Ok(Arc::new(Self { sender, lifecycle, has_http1_answer, signals, closed, _close_on_drop }))
    }

    pub fn is_multiplexed(&self) -> bool {
        matches!(self.sender, Sender::Http2(_))
    }

    pub fn is_usable(&self) -> bool {
        !self.lifecycle.usage.lock().is_retired
    }

    /// Lets the open requests finish, and takes no further ones.
    pub fn retire(&self) {
        self.lifecycle.retire();
    }

    /// Closes the socket at once.
    pub fn close(&self) {
        self.retire();
        self.closed.cancel();
    }

    /// Retires the connection if its name has another address.
    pub fn report_error(&self) {
        self.lifecycle.error_reported.notify_one();
    }

    pub fn try_lease(self: &Arc<Self>, idle_timeout: Duration) -> Option<Lease> {
        let mut usage = self.lifecycle.usage.lock();
        if usage.is_retired || usage.lease_count > 0 && !self.is_multiplexed() {
            return None;
        }
        usage.lease_count += 1;
        Some(Lease { connection: self.clone(), idle_timeout })
    }

    pub async fn send_request(
        &self,
        mut request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, SendError> {
        let Lifecycle { target, address, .. } = &*self.lifecycle;
        let to_failure = |error| SendError { error, is_unsent: false };
        target.address_request(&mut request, self.is_multiplexed()).map_err(to_failure)?;
        let result = match &self.sender {
            Sender::Http2(sender) => sender.clone().try_send_request(request).await,
            Sender::Http1(sender) => {
                let mut sender = sender.lock().await;
                // The send reports a closed connection too.
                _ = sender.ready().await;
                sender.try_send_request(request).await
            }
        };
        let mut error = match result {
            Ok(response) => {
                if response.status().is_success() {
                    target
                        .get_server()
                        .map_err(to_failure)?
                        .name
                        .host
                        .lock()
                        .move_to_front(*address);
                }
                return Ok(response);
            }
            Err(error) => error,
        };
        let is_unsent = error.take_message().is_some();
        if is_unsent || self.closed.is_cancelled() {
            self.retire();
        }
        if self.is_multiplexed() && self.has_http1_answer.get() == Some(&true) {
            return Err(to_failure(create_error(LACKS_HTTP2)));
        }
        Err(SendError { error: Arc::new(error.into_error()), is_unsent })
    }
}

/// Keeps a connection open for one request.
pub(super) struct Lease {
    pub connection: Arc<Connection>,
    idle_timeout: Duration,
}

impl Lease {
    /// Returns `body`, which holds the lease until it is dropped.
    pub fn attach_to(self, body: Incoming) -> impl Body<Data = Bytes, Error = hyper::Error> {
        body.map_frame(move |frame| {
            let _lease = &self;
            frame
        })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let lifecycle = &self.connection.lifecycle;
        let mut usage = lifecycle.usage.lock();
        let lifetime = lifecycle.opened_at.elapsed().saturating_add(self.idle_timeout);
        usage.min_lifetime = usage.min_lifetime.max(lifetime);
        usage.lease_count -= 1;
        if usage.lease_count == 0 {
            lifecycle.became_idle.notify_one();
        }
        if !self.connection.is_multiplexed() {
            self.connection.signals.changed.notify_waiters();
        }
    }
}

impl Lifecycle {
    fn retire(&self) {
        self.usage.lock().is_retired = true;
        self.retired.cancel();
    }

    /// Runs hyper's `task` for the connection, and cancels `closed` when the connection is to end.
    fn spawn_supervisor(
        self: Arc<Self>,
        settings: &ConnectionSettings,
        task: impl Future + Send + 'static,
        closed: CancellationToken,
    ) {
        let ConnectionSettings { request_timeout, address_check_interval, .. } = *settings;
        tokio::spawn(async move {
            // The streams of HTTP/2 outlive `task` after a GOAWAY. Their leases end the connection.
            let run_task = async {
                task.await;
                self.retire();
                std::future::pending().await
            };
            let leave_moved_address = async {
                self.retired.run_until_cancelled(self.wait_for_move(address_check_interval)).await;
                self.retire();
                sleep(request_timeout).await;
            };
            tokio::select! {
                () = run_task => {}
                () = leave_moved_address => {}
                () = self.wait_until_idle() => {}
                () = closed.cancelled() => {}
            }
            self.retire();
            closed.cancel();
        });
    }

    async fn wait_until_idle(&self) {
        loop {
            let remaining = {
                let mut usage = self.usage.lock();
                let remaining = usage.min_lifetime.saturating_sub(self.opened_at.elapsed());
                if usage.lease_count == 0 && remaining.is_zero() {
                    usage.is_retired = true;
                    return;
                }
                remaining
            };
            match remaining {
                Duration::ZERO => self.became_idle.notified().await,
                _ => sleep(remaining).await,
            }
        }
    }

    /// Completes once the name lacks the address, or has another one after an error.
    async fn wait_for_move(&self, check_interval: Duration) {
        let Ok(server) = self.target.get_server() else { return };
        if server.name.host.lock().is_literal() {
            return std::future::pending().await;
        }
        loop {
            let has_error =
                timeout(add_jitter(check_interval), self.error_reported.notified()).await.is_ok();
            let addresses = server.name.resolve_addresses().await.unwrap_or_default();
            if !addresses.contains(&self.address) || has_error && addresses.len() > 1 {
                return server.name.host.lock().move_to_back(self.address);
            }
            sleep(MIN_ADDRESS_CHECK_INTERVAL).await;
        }
    }
}
