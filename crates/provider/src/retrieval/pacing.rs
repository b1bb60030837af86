//! Keeps everything that the server writes below one rate, and closes connections that read slowly.
//!
//! It works below TLS and HTTP, so handshakes and refusals count too.

use std::io;
use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use super::connections::ConnectionHandle;
use crate::metrics::Metrics;

/// Connections without an authorized request share one such part of the rate, and the others the rest.
const ANONYMOUS_DIVISOR: f64 = 8.0;
/// An idle server may send the bytes of this long at once.
const MAX_BURST: Duration = Duration::from_millis(100);
/// Connections take turns in quanta of 10 ms, within these bounds.
const QUANTA_PER_SECOND: u64 = 100;
const MIN_QUANTUM_BYTES: u64 = 4 << 10;
const MAX_QUANTUM_BYTES: u64 = 1 << 20;
/// A client may leave the socket full for this long. It earns the time back at the following rate.
const MAX_STALL: Duration = Duration::from_secs(10);
const MIN_CLIENT_BYTES_PER_SECOND: u32 = 4 << 10;

/// A token bucket. Waiters are served in order, and one that is cancelled takes nothing.
struct Pacer {
    bytes_per_second: f64,
    /// When the bytes so far have been paid for.
    paid_at: Mutex<Instant>,
}

impl Pacer {
    fn new(bytes_per_second: f64) -> Self {
        Self { bytes_per_second, paid_at: Instant::now().into() }
    }

    async fn acquire_bytes(&self, byte_count: usize) {
        let mut paid_at = self.paid_at.lock().await;
        let now = Instant::now();
        let start = now.checked_sub(MAX_BURST).unwrap_or(now).max(*paid_at);
        let end = start + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        if end > now {
            sleep_until(end).await;
        }
        *paid_at = end;
    }
}

/// The server's share of the provider's uplink.
pub(super) struct Uplink {
    anonymous: Pacer,
    authorized: Pacer,
    quantum_bytes: usize,
    metrics: Metrics,
}

impl Uplink {
    pub fn new(bytes_per_second: NonZeroU64, metrics: &Metrics) -> Arc<Self> {
        let (total, quantum_bytes) =
            (bytes_per_second.get(), bytes_per_second.get() / QUANTA_PER_SECOND);
        let anonymous = total as f64 / ANONYMOUS_DIVISOR;
        Arc::new(Self {
            anonymous: Pacer::new(anonymous),
            authorized: Pacer::new(total as f64 - anonymous),
            quantum_bytes: quantum_bytes.clamp(MIN_QUANTUM_BYTES, MAX_QUANTUM_BYTES) as usize,
            metrics: metrics.clone(),
        })
    }

    /// Waits until `byte_count` may be sent on behalf of `connection`.
    pub async fn acquire_bytes(&self, connection: &ConnectionHandle, byte_count: usize) {
        let pacer = if connection.is_authorized() { &self.authorized } else { &self.anonymous };
        pacer.acquire_bytes(byte_count).await;
    }
}

pub(super) struct PacedSocket<S = TcpStream> {
    socket: S,
    uplink: Arc<Uplink>,
    connection: Arc<ConnectionHandle>,
    /// The bytes that are acquired and not yet written.
    credit_bytes: usize,
    acquisition: Option<BoxFuture<'static, usize>>,
    /// For how much longer the socket may stay full, as of the last write.
    stall_allowance: Duration,
    stall_timer: Option<Pin<Box<Sleep>>>,
}

impl PacedSocket {
    pub fn new(
        socket: TcpStream,
        uplink: Arc<Uplink>,
        connection: Arc<ConnectionHandle>,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        // A client that pauses could otherwise collect megabytes in the kernel, and take them at once.
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(uplink.quantum_bytes as u32)?;
        Ok(Self::wrap(socket, uplink, connection))
    }
}

impl<S> PacedSocket<S> {
    fn wrap(socket: S, uplink: Arc<Uplink>, connection: Arc<ConnectionHandle>) -> Self {
        let (acquisition, stall_allowance, stall_timer) = (None, MAX_STALL, None);
        Self {
            socket,
            uplink,
            connection,
            credit_bytes: 0,
            acquisition,
            stall_allowance,
            stall_timer,
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for PacedSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if this.credit_bytes == 0 {
            let acquisition = this.acquisition.get_or_insert_with(|| {
                let (uplink, connection) = (this.uplink.clone(), this.connection.clone());
                let count = bytes.len().min(uplink.quantum_bytes);
                async move { uplink.acquire_bytes(&connection, count).map(|()| count).await }
                    .boxed()
            });
            this.credit_bytes = ready!(acquisition.poll_unpin(context));
            this.acquisition = None;
        }
        let bytes = &bytes[..bytes.len().min(this.credit_bytes)];
        let Poll::Ready(count) = Pin::new(&mut this.socket).poll_write(context, bytes)? else {
            let timer =
                this.stall_timer.get_or_insert_with(|| Box::pin(sleep(this.stall_allowance)));
            return timer.poll_unpin(context).map(|()| Err(io::ErrorKind::TimedOut.into()));
        };
        if let Some(timer) = this.stall_timer.take() {
            this.stall_allowance = timer.deadline().saturating_duration_since(Instant::now());
        }
        let earned = Duration::from_secs(count as u64) / MIN_CLIENT_BYTES_PER_SECOND;
        this.stall_allowance = MAX_STALL.min(this.stall_allowance + earned);
        this.credit_bytes -= count;
        this.uplink.metrics.retrieval_bytes.inc_by(count as u64);
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for PacedSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::{Account, CustomerId};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::super::connections::ConnectionTable;
    use super::*;

    const BYTES_PER_SECOND: u64 = 800_000;

    fn create_uplink() -> Arc<Uplink> {
        Uplink::new(BYTES_PER_SECOND.try_into().unwrap(), &Metrics::default())
    }

    /// Writes without end, and returns the error that stops it.
    async fn fill_socket(
        uplink: Arc<Uplink>,
        socket: DuplexStream,
        is_authorized: bool,
    ) -> io::Error {
        let table = ConnectionTable::new(1, &Metrics::default());
        let connection = table.insert_connection([127, 0, 0, 1].into());
        assert!(
            !is_authorized || connection.authorize_connection(Account::Customer(CustomerId(0)))
        );
        let mut socket = PacedSocket::wrap(socket, uplink, connection.into());
        loop {
            if let Err(error) = socket.write_all(&[0; 100_000]).await {
                return error;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_get_an_eighth_of_the_rate_and_downloads_the_rest() {
        for (is_authorized, eighths) in [(false, 1), (true, 7)] {
            let uplink = create_uplink();
            for _ in 0..50 {
                let (socket, mut client) = duplex(1 << 16);
                tokio::spawn(fill_socket(uplink.clone(), socket, is_authorized));
                tokio::spawn(
                    async move { tokio::io::copy(&mut client, &mut tokio::io::sink()).await },
                );
            }
            sleep(Duration::from_secs(20)).await;
            let (actual, expected) =
                (uplink.metrics.retrieval_bytes.get(), 20 * BYTES_PER_SECOND * eighths / 8);
            assert!((expected * 99 / 100..=expected).contains(&actual), "{actual} of {expected}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_client_below_the_least_rate_is_closed() {
        for (bytes_per_second, is_closed) in [(0, true), (100, true), (3000, true), (5000, false)] {
            let (socket, mut client) = duplex(1 << 14);
            let server = tokio::spawn(fill_socket(create_uplink(), socket, true));
            for _ in 0..60 {
                sleep(Duration::from_secs(1)).await;
                let _ = client.read(&mut vec![0; bytes_per_second]).await;
            }
            assert_eq!(server.is_finished(), is_closed, "{bytes_per_second} bytes per second");
        }
    }
}
