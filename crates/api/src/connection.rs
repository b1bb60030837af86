//! Charges a client for all the memory that its connection holds.
//!
//! Each poll of the connection's task reads a bounded input. In the same poll, every request and
//! every body frame leaves the HTTP library for reserved memory, or is dropped. What the library and
//! the kernel still hold is then charged. So no buffer can grow while a handler waits.

mod frame_tracker;
mod receive_buffer;
mod request;
mod response;
mod socket;

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::BoxError;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

pub use self::frame_tracker::TrackedStream;
use self::frame_tracker::{FrameCounts, FrameTracker};
use self::receive_buffer::ReceiveBuffer;
pub use self::receive_buffer::{limit_unaccepted_buffers, set_option};
pub use self::request::accept_request;
pub use self::response::{ResponseGuard, attach_guard};
pub use self::socket::Socket;
use self::socket::{KernelMemory, NEGLIGIBLE_KERNEL_BYTES};
use crate::isolation::{Authenticator, Connection};

/// Low, so that a handshake includes few requests after its first one.
const HANDSHAKE_READ_BYTES_PER_POLL: u64 = 512;
const CLIENT_HELLO_BYTES_PER_POLL: u64 = 2 << 10;
/// A handshake ends with the first request, or after this much traffic in both directions.
const MAX_HANDSHAKE_BYTES: usize = 12 << 10;
/// The task and the body reader of an open request, with a refusal as its response.
const OPEN_REQUEST_BYTES: usize = 4 << 10;
/// The HTTP/2 library's tables never shrink. These are their entries for a stream and for a frame.
const RETAINED_BYTES_PER_STREAM: usize = 1536;
const RETAINED_BYTES_PER_FRAME: usize = 512;
/// The decoded headers of an incomplete block, and a header that spans all its frames.
const HEADER_BLOCK_BYTES: usize = 224 << 10;
/// The fixed charge for a connection includes this much of the above.
const INCLUDED_BYTES: usize = 8 << 10;
/// The kernel's memory is measured after this much traffic, and at this interval while it can grow
/// or shrink without waking the connection's task.
const MEASUREMENT_TRAFFIC_BYTES: usize = 32 << 10;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A socket that is not being read can fill its receive buffer unnoticed, so that is charged in
/// advance, up to this size.
const MAX_PRECHARGED_BUFFER_BYTES: usize = 256 << 10;
/// The pages that one connection may have in production or unsent. Its further requests wait.
const MAX_ACTIVE_PAGES: usize = 32;

type RequestId = u64;

#[derive(Default)]
struct RequestTable {
    next_id: RequestId,
    open_count: usize,
    /// Also counts the finished or refused streams whose last frame may be waiting for the socket.
    held_count: usize,
    peak_held_count: usize,
    peak_frame_count: usize,
    /// The memory of the request bodies that are still arriving.
    body_bytes: usize,
    /// The number of unwritten chunks of each response that has any, and its last progress.
    unwritten: HashMap<RequestId, (usize, Instant)>,
    /// Since then, every poll has read all that it may.
    backlogged_since: Option<Instant>,
}

/// The request extension that tells since when a submission may have waited for the server.
#[derive(Clone, Copy)]
pub struct ReceivedAt(pub Instant);

impl RequestTable {
    /// Returns the memory of the requests, beside their reservations.
    fn finish_poll(&mut self, frames: FrameCounts, is_write_blocked: bool) -> usize {
        self.held_count = self.open_count.max(self.held_count + frames.headers);
        self.peak_held_count = self.peak_held_count.max(self.held_count);
        self.peak_frame_count = self.peak_frame_count.max(frames.data);
        if !is_write_blocked {
            self.held_count = self.open_count;
        }
        self.held_count * OPEN_REQUEST_BYTES
            + self.peak_held_count * RETAINED_BYTES_PER_STREAM
            + self.peak_frame_count * RETAINED_BYTES_PER_FRAME
    }
}

/// The request extension that tells a handler about its connection.
pub struct ConnectionContext {
    pub resources: Arc<Connection>,
    /// Not shared within a client, so that a stalled connection delays only itself.
    pub page_permits: Arc<Semaphore>,
    pub shutdown: CancellationToken,
    pub frames: Arc<Mutex<FrameTracker>>,
    pub authenticator: Mutex<Authenticator>,
    /// A request has shown that the client is a daemon of a release before protocol version 5.
    pub is_outdated: AtomicBool,
    requests: Arc<Mutex<RequestTable>>,
    body_readers: Mutex<FuturesUnordered<BoxFuture<'static, ()>>>,
}

impl ConnectionContext {
    pub fn new(resources: Arc<Connection>, shutdown: CancellationToken) -> Arc<Self> {
        let page_permits = Semaphore::new(MAX_ACTIVE_PAGES).into();
        let (frames, authenticator, requests, body_readers) = Default::default();
        Arc::new(Self {
            resources,
            page_permits,
            shutdown,
            frames,
            authenticator,
            is_outdated: AtomicBool::new(false),
            requests,
            body_readers,
        })
    }

    /// Runs `protocol`, which uses `socket` and calls [`accept_request`]. Fails if a response makes
    /// no progress for `write_timeout`.
    pub async fn drive_protocol(
        &self,
        socket: &Socket,
        write_timeout: Duration,
        protocol: impl Future<Output = Result<(), BoxError>>,
    ) -> Result<(), BoxError> {
        let (mut protocol, mut timer) = (pin!(protocol), pin!(sleep(write_timeout / 4)));
        let (mut handshake_bytes, mut unmeasured_bytes, mut charged_bytes) = (0, 0, 0);
        let (mut kernel, mut was_awaiting_input) = (KernelMemory::default(), true);
        let mut receive_buffer = ReceiveBuffer::new(socket);
        let poll_connection = |context: &mut Context| {
            let is_handshake = self.resources.get_handshake_client().is_some();
            let client = self.resources.get_client();
            // A handshake never waits for its address, because it may be about to show a credential.
            let permit = match is_handshake {
                true => None,
                false => Some(ready!(self.resources.poll_input_permit(&client, context.waker()))),
            };
            socket.start_poll(match &permit {
                Some(permit) => permit.max_input_bytes,
                None if self.resources.is_reading_client_hello() => CLIENT_HELLO_BYTES_PER_POLL,
                None => HANDSHAKE_READ_BYTES_PER_POLL,
            });
            if let Poll::Ready(result) = protocol.as_mut().poll(context) {
                return Poll::Ready(result);
            }
            while let Poll::Ready(Some(())) = self.body_readers.lock().poll_next_unpin(context) {}

            let (activity, now) = (socket.get_activity(), Instant::now());
            let is_due = timer.deadline() <= now;
            if is_due && self.has_stalled_response(now, write_timeout) {
                return Poll::Ready(Err("a response made no progress in write_timeout_ms".into()));
            }
            if !is_handshake {
                let (input_bytes, body_bytes) =
                    (activity.input_byte_count, self.requests.lock().body_bytes);
                receive_buffer.update_size(socket, &self.resources, input_bytes, body_bytes);
                if is_due && activity.is_awaiting_input && body_bytes == 0 {
                    receive_buffer.release_if_idle(socket, &self.resources, now);
                }
            }
            unmeasured_bytes += activity.byte_count;
            let has_input_changed = was_awaiting_input != activity.is_awaiting_input;
            was_awaiting_input = activity.is_awaiting_input;
            if is_due || has_input_changed || unmeasured_bytes >= MEASUREMENT_TRAFFIC_BYTES {
                (kernel, unmeasured_bytes) = (socket.measure_kernel_memory(), 0);
            }
            let is_reading =
                is_handshake || activity.is_awaiting_input || activity.has_reached_input_limit;
            let precharged_bytes = match is_reading {
                true => 0,
                false => kernel.receive_buffer_bytes.min(MAX_PRECHARGED_BUFFER_BYTES),
            };
            let kernel_bytes =
                kernel.received_bytes.max(precharged_bytes) + kernel.unacknowledged_bytes;
            let mut requests = self.requests.lock();
            if is_handshake {
                handshake_bytes += activity.byte_count;
                if requests.next_id > 0 || handshake_bytes >= MAX_HANDSHAKE_BYTES {
                    self.resources.end_handshake();
                    // The next poll does the work that the handshake has deferred.
                    context.waker().wake_by_ref();
                }
            }
            let request_bytes =
                requests.finish_poll(self.frames.lock().take_counts(), activity.is_write_blocked);
            let is_backlogged = activity.has_reached_input_limit && !activity.is_write_blocked;
            requests.backlogged_since =
                is_backlogged.then(|| requests.backlogged_since.unwrap_or(now));
            drop(requests);
            let header_bytes = HEADER_BLOCK_BYTES * usize::from(self.frames.lock().is_incomplete());
            let byte_count =
                (kernel_bytes + request_bytes + header_bytes).saturating_sub(INCLUDED_BYTES);
            if std::mem::replace(&mut charged_bytes, byte_count) != byte_count {
                self.resources.set_transport_bytes(byte_count);
            }

            let is_quiet = activity.is_awaiting_input && kernel_bytes <= NEGLIGIBLE_KERNEL_BYTES;
            let max_interval = if is_quiet { Duration::MAX } else { MEASUREMENT_INTERVAL };
            let deadline = now + max_interval.min(write_timeout / 4);
            let idle_at =
                receive_buffer.get_idle_time().filter(|&time| now < time && time < deadline);
            let deadline =
                idle_at.filter(|_| self.resources.has_many_siblings()).unwrap_or(deadline);
            if is_due || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            if timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        };
        poll_fn(poll_connection).await
    }

    /// Completes in a poll that is not part of the handshake, which ends with the current one.
    async fn wait_for_handshake_end(&self) {
        while self.resources.get_handshake_client().is_some() {
            tokio::task::yield_now().await;
        }
    }

    pub fn has_received_request(&self) -> bool {
        self.requests.lock().next_id > 0
    }

    fn has_stalled_response(&self, now: Instant, write_timeout: Duration) -> bool {
        let requests = self.requests.lock();
        requests.unwritten.values().any(|&(_, progress_at)| progress_at + write_timeout < now)
    }

    /// Keeps the connection charged until the client has acknowledged the last response.
    pub async fn wait_for_acknowledgement(&self, socket: &Socket) {
        while let kernel = socket.measure_kernel_memory()
            && kernel.unacknowledged_bytes > NEGLIGIBLE_KERNEL_BYTES
        {
            self.resources.set_transport_bytes(kernel.received_bytes + kernel.unacknowledged_bytes);
            sleep(MEASUREMENT_INTERVAL).await;
        }
    }
}

/// Counts a request as open until it is dropped.
struct OpenRequest {
    id: RequestId,
    table: Arc<Mutex<RequestTable>>,
}

impl OpenRequest {
    fn new(table: &Arc<Mutex<RequestTable>>) -> Self {
        let mut requests = table.lock();
        requests.next_id += 1;
        requests.open_count += 1;
        Self { id: requests.next_id, table: table.clone() }
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.table.lock().open_count -= 1;
    }
}
