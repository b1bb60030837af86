//! Sizes the kernel's receive buffers, which a client can fill without waking any task.
//!
//! A socket starts with a small buffer. It gets a larger one, and the kernel's automatic tuning,
//! only as far as its client has reserved the memory.

use std::os::fd::AsFd;
use std::time::Duration;

use rustix::net::sockopt::{set_socket_recv_buffer_size, socket_recv_buffer_size};
use tokio::time::Instant;

use super::Socket;
use crate::isolation::Connection;

/// The buffer in the listen backlog. Its window holds a TLS `ClientHello` or a first request.
const UNACCEPTED_BYTES: usize = 8 << 10;
/// The buffer that the fixed charge for a connection includes.
const INCLUDED_BYTES: usize = 16 << 10;
/// Linux's default, from which automatic tuning starts.
const DEFAULT_BYTES: usize = 128 << 10;
/// The most that arriving request bodies add to a buffer.
const MAX_BODY_BUFFER_BYTES: usize = 1 << 20;
/// A connection without a credential keeps its small buffer until it has sent this much.
const MIN_INPUT_BYTES: usize = 2 << 10;
/// A connection is idle once it has taken this long for [`MIN_INPUT_BYTES`].
const IDLE_DURATION: Duration = Duration::from_secs(1);

/// Gives a small buffer to the sockets that `listener` has yet to accept.
pub fn limit_unaccepted_buffers(listener: impl AsFd) {
    // A locked size would also fix the window scale, and so limit every connection to 64 KiB per
    // round trip. Linux can unlock it since 5.14.
    if set_size_lock(&listener, false) {
        _ = set_socket_recv_buffer_size(&listener, UNACCEPTED_BYTES / 2);
        set_size_lock(&listener, false);
    }
}

pub struct ReceiveBuffer {
    /// Without the option to unlock a size, the kernel alone sizes the buffer.
    is_managed: bool,
    is_locked: bool,
    is_sized_for_bodies: bool,
    size: usize,
    input_bytes: usize,
    /// When the size was last reviewed after input.
    reviewed_at: Instant,
    /// The size before the last release. The kernel's tuning would not reach it a second time.
    released_size: usize,
}

impl ReceiveBuffer {
    pub fn new(socket: &Socket) -> Self {
        let stream = socket.lock_stream();
        let is_managed = stream.as_deref().is_some_and(|stream| set_size_lock(stream, true));
        stream.filter(|_| is_managed).inspect(|stream| set_locked_size(&**stream, INCLUDED_BYTES));
        Self {
            is_managed,
            is_locked: true,
            is_sized_for_bodies: false,
            size: INCLUDED_BYTES,
            input_bytes: 0,
            reviewed_at: Instant::now(),
            released_size: 0,
        }
    }

    /// Returns when [`Self::release_if_idle`] can succeed, if the buffer has grown.
    pub fn get_idle_time(&self) -> Option<Instant> {
        (self.size > INCLUDED_BYTES && !self.is_sized_for_bodies)
            .then(|| self.reviewed_at + IDLE_DURATION)
    }

    /// Gives back the growth of an idle buffer, if others need the capacity. Otherwise it stays,
    /// because a smaller buffer can drop packets that the advertised window allows.
    pub fn release_if_idle(&mut self, socket: &Socket, connection: &Connection, now: Instant) {
        if self.get_idle_time().is_some_and(|time| time <= now)
            && connection.is_buffer_capacity_scarce()
            && let Some(stream) = socket.lock_stream()
        {
            set_locked_size(&*stream, INCLUDED_BYTES);
            connection.reserve_receive_buffer(0);
            (self.released_size, self.size, self.is_locked) = (self.size, INCLUDED_BYTES, true);
        }
    }

    /// Reserves or undoes the growth of the buffer, after a poll that has read `input_bytes`.
    ///
    /// Idle connections may have used up the client's capacity. So the buffer also has room for
    /// `body_bytes`, the memory of the bodies that are arriving, which counts three times.
    pub fn update_size(
        &mut self,
        socket: &Socket,
        connection: &Connection,
        input_bytes: usize,
        body_bytes: usize,
    ) {
        self.input_bytes = self.input_bytes.saturating_add(input_bytes);
        let min_size = INCLUDED_BYTES + body_bytes.min(MAX_BODY_BUFFER_BYTES).next_multiple_of(2);
        let is_due = self.input_bytes >= MIN_INPUT_BYTES
            || input_bytes > 0
                && self.size == INCLUDED_BYTES
                && self.released_size == 0
                && connection.is_authenticated()
            || self.is_sized_for_bodies && min_size < self.size;
        if !self.is_managed || !is_due {
            return;
        }
        let Some(stream) = socket.lock_stream() else { return };
        let current_size = socket_recv_buffer_size(&*stream).unwrap_or(self.size);
        (self.input_bytes, self.reviewed_at) = (0, Instant::now());
        if current_size == self.size && !self.is_locked {
            return;
        }
        let requested_size = current_size.max(DEFAULT_BYTES).max(self.released_size);
        let max_size =
            INCLUDED_BYTES + connection.reserve_receive_buffer(requested_size - INCLUDED_BYTES);
        // Tuning ends early, because undoing a step can drop packets that the window had allowed.
        let needs_lock = 2 * requested_size > max_size;
        let reserved_size = requested_size.min(max_size);
        self.is_sized_for_bodies = needs_lock && min_size > reserved_size;
        self.size = if self.is_sized_for_bodies { min_size } else { reserved_size };
        if self.size != current_size {
            set_locked_size(&*stream, self.size);
            self.is_locked = true;
        }
        if std::mem::replace(&mut self.is_locked, needs_lock) != needs_lock {
            set_size_lock(&*stream, needs_lock);
        }
    }
}

fn set_locked_size(socket: impl AsFd, size: usize) {
    // The kernel doubles the value.
    _ = set_socket_recv_buffer_size(&socket, size / 2);
    // The limit on the window would otherwise remain that of the first buffer.
    #[cfg(target_os = "linux")]
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, size as libc::c_int);
}

/// Stops or resumes automatic tuning. Returns whether the kernel supports that.
#[cfg(target_os = "linux")]
fn set_size_lock(socket: impl AsFd, is_locked: bool) -> bool {
    const SOCK_RCVBUF_LOCK: libc::c_int = 2;
    let flags = if is_locked { SOCK_RCVBUF_LOCK } else { 0 };
    set_option(socket, libc::SOL_SOCKET, libc::SO_BUF_LOCK, flags)
}

#[cfg(not(target_os = "linux"))]
fn set_size_lock(_: impl AsFd, _: bool) -> bool {
    false
}

/// Returns whether the kernel has accepted the option.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library has a safe interface to these options")]
pub fn set_option(
    socket: impl AsFd,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> bool {
    use std::os::fd::AsRawFd;

    let (descriptor, length) = (socket.as_fd().as_raw_fd(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: `socket` is open, and the kernel reads `length` bytes from `value`.
    unsafe { libc::setsockopt(descriptor, level, name, (&raw const value).cast(), length) == 0 }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_buffer_grows_only_with_input_and_within_its_reservation() {
    use tokio::net::{TcpListener, TcpStream};

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    limit_unaccepted_buffers(&listener);
    let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (stream, address) = listener.accept().await.unwrap();
    let socket = Socket::new(stream);
    let get_size = || socket_recv_buffer_size(&*socket.lock_stream().unwrap()).unwrap();
    assert_eq!(get_size(), UNACCEPTED_BYTES);

    // One connection may reserve a sixteenth of this.
    let config = toml::from_str("max_buffered_bytes_per_client = 2097152").unwrap();
    let table = crate::isolation::ResourceTable::new(config, Default::default());
    let (connection, mut buffer) =
        (table.add_connection(address.ip()), ReceiveBuffer::new(&socket));
    let mut update_size = |input_bytes, body_bytes| {
        buffer.update_size(&socket, &connection, input_bytes, body_bytes);
        get_size()
    };
    assert_eq!(update_size(MIN_INPUT_BYTES - 1, 0), INCLUDED_BYTES);
    assert_eq!(update_size(1, 0), DEFAULT_BYTES);
    // This has the effect of a step of automatic tuning.
    set_locked_size(&*socket.lock_stream().unwrap(), 400 << 10);
    let max_size = INCLUDED_BYTES + (128 << 10);
    assert_eq!(update_size(MIN_INPUT_BYTES, 0), max_size);
    assert_eq!(update_size(MIN_INPUT_BYTES, 300 << 10), INCLUDED_BYTES + (300 << 10));
    assert_eq!(update_size(0, 0), max_size);
}

/// With a round trip of 150 ms, a buffer of [`INCLUDED_BYTES`] carries about 55 KB/s.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn idle_connections_leave_their_capacity_to_the_next_one() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    limit_unaccepted_buffers(&listener);
    let table = crate::isolation::ResourceTable::new(Default::default(), Default::default());
    let mut connections = Vec::new();
    for index in 0..128 {
        let client = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, address) = listener.accept().await.unwrap();
        let (socket, connection) = (Socket::new(stream), table.add_connection(address.ip()));
        let mut buffer = ReceiveBuffer::new(&socket);
        buffer.update_size(&socket, &connection, MIN_INPUT_BYTES, 0);
        if index == 0 {
            buffer.release_if_idle(&socket, &connection, Instant::now() + IDLE_DURATION);
            assert_eq!(buffer.size, DEFAULT_BYTES, "a single connection keeps its buffer");
        }
        connections.push((buffer, socket, connection, client));
    }
    for (idle_duration, is_grown) in [(None, false), (Some(IDLE_DURATION), true)] {
        for (buffer, socket, connection, _) in &mut connections {
            let now = buffer.reviewed_at + idle_duration.unwrap_or_default();
            buffer.release_if_idle(socket, connection, now);
        }
        let (buffer, socket, connection, _) = connections.last_mut().unwrap();
        buffer.update_size(socket, connection, MIN_INPUT_BYTES, 0);
        let size = socket_recv_buffer_size(&*socket.lock_stream().unwrap()).unwrap();
        assert_eq!(size >= DEFAULT_BYTES, is_grown, "{size} bytes");
    }
}
