//! A TCP stream that limits each poll's input, and reports what the kernel holds for it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

/// Kernel memory up to this size is not worth a measurement each second, or a connection reset.
pub const NEGLIGIBLE_KERNEL_BYTES: usize = 8 << 10;

struct State {
    /// `None` if [`Socket::move_to_runtime`] has failed.
    stream: Option<TcpStream>,
    remaining_input_bytes: u64,
    activity: Activity,
}

impl State {
    fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

/// What happened on a socket since [`Socket::start_poll`].
#[derive(Clone, Copy, Default)]
pub struct Activity {
    pub byte_count: usize,
    pub input_byte_count: usize,
    /// The kernel has no input, and will wake the task when some arrives.
    pub is_awaiting_input: bool,
    pub has_reached_input_limit: bool,
    pub is_write_blocked: bool,
}

/// The kernel's memory for a socket.
#[derive(Clone, Copy, Default)]
pub struct KernelMemory {
    pub received_bytes: usize,
    pub unacknowledged_bytes: usize,
    /// The most `received_bytes` at the current size of the receive buffer.
    pub receive_buffer_bytes: usize,
}

/// Clones share the stream.
#[derive(Clone)]
pub struct Socket(Arc<Mutex<State>>);

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        let (remaining_input_bytes, activity) = Default::default();
        Self(Arc::new(State { stream: Some(stream), remaining_input_bytes, activity }.into()))
    }

    pub fn lock_stream(&self) -> Option<MappedMutexGuard<'_, TcpStream>> {
        MutexGuard::try_map(self.0.lock(), |state| state.stream.as_mut()).ok()
    }

    /// Makes `runtime` wait for the socket's events. A task that waits for one must be polled again.
    pub fn move_to_runtime(self, runtime: &Handle) -> io::Result<()> {
        let (mut state, _runtime) = (self.0.lock(), runtime.enter());
        if let Some(stream) = state.stream.take() {
            state.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        Ok(())
    }

    pub fn start_poll(&self, max_input_bytes: u64) {
        let mut state = self.0.lock();
        state.remaining_input_bytes = max_input_bytes;
        state.activity = Activity::default();
    }

    pub fn get_activity(&self) -> Activity {
        self.0.lock().activity
    }

    /// Returns whether the next read would find the end of the input, or an error.
    pub fn has_peer_closed(&self) -> bool {
        let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT;
        let result = self.lock_stream().map(|stream| recv(&*stream, &mut [0u8; 1], flags));
        !matches!(result, Some(Ok((1.., _)) | Err(Errno::AGAIN)))
    }

    /// A reset leaves no state in the kernel, unlike an ordinary close.
    pub fn reset_at_close(&self) {
        _ = self.lock_stream().map(|stream| stream.set_zero_linger());
    }

    pub fn measure_kernel_memory(&self) -> KernelMemory {
        self.lock_stream().as_deref().map(measure_kernel_memory).unwrap_or_default()
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library has a safe interface to SO_MEMINFO")]
fn measure_kernel_memory(stream: &TcpStream) -> KernelMemory {
    use std::os::fd::AsRawFd;

    let mut values = [0u32; 8];
    let mut length = size_of_val(&values) as libc::socklen_t;
    // SAFETY: `stream` is open, and the kernel writes at most `length` bytes to `values`.
    unsafe {
        let (descriptor, buffer) = (stream.as_raw_fd(), values.as_mut_ptr().cast());
        libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, buffer, &mut length);
    }
    let get_value = |index| values[index as usize] as usize;
    KernelMemory {
        received_bytes: get_value(libc::SK_MEMINFO_RMEM_ALLOC),
        unacknowledged_bytes: get_value(libc::SK_MEMINFO_WMEM_QUEUED),
        receive_buffer_bytes: get_value(libc::SK_MEMINFO_RCVBUF),
    }
}

#[cfg(not(target_os = "linux"))]
fn measure_kernel_memory(_: &TcpStream) -> KernelMemory {
    KernelMemory::default()
}

impl Drop for State {
    /// After an ordinary close, the kernel would keep unsent bytes that nobody is charged for.
    fn drop(&mut self) {
        if let Some(stream) = &self.stream
            && measure_kernel_memory(stream).unacknowledged_bytes > NEGLIGIBLE_KERNEL_BYTES
        {
            _ = stream.set_zero_linger();
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        if state.remaining_input_bytes == 0 {
            state.activity.has_reached_input_limit = true;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let (initial_length, limit) = (buffer.filled().len(), state.remaining_input_bytes);
        let result = Pin::new(&mut state.get_stream()?.take(limit)).poll_read(context, buffer);
        let byte_count = buffer.filled().len() - initial_length;
        state.remaining_input_bytes -= byte_count as u64;
        state.activity.input_byte_count += byte_count;
        state.activity.byte_count += byte_count;
        state.activity.is_awaiting_input = result.is_pending();
        result
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        let result = state.get_stream()?.poll_write_vectored(context, slices);
        if let Poll::Ready(Ok(byte_count)) = result {
            state.activity.byte_count += byte_count;
        }
        state.activity.is_write_blocked = result.is_pending();
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.0.lock().get_stream()?.poll_shutdown(context)
    }
}
