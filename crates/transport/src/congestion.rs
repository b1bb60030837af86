//! Keeps the BBR congestion control of a connection without a backlog in its startup phase.
//!
//! The rate of CUBIC collapses when a long link loses packets. BBR tolerates loss, but every 10 s it
//! cuts its window to four packets to measure the round trip, and after its startup it paces bursts
//! at the recent rate. A restart keeps the window, sets the pacing rate to 2.9 windows per round trip
//! and postpones that measurement. `journal/quic-and-loss.md` has the figures.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use socket2::SockRef;

/// Leaves 6 s in which to find the connection without a backlog, before BBR cuts its window.
const RESTART_INTERVAL: Duration = Duration::from_secs(4);
/// The `tcpi_ca_state` of a connection that is not recovering from a loss.
const TCP_CA_OPEN: u8 = 0;

pub(crate) fn select_bbr(socket: &SockRef) -> io::Result<()> {
    socket.set_tcp_congestion(b"bbr")
}

/// Schedules the restarts of BBR on one connection.
pub(crate) struct RestartTimer {
    next_restart_at: Instant,
}

impl RestartTimer {
    pub fn new(now: Instant) -> Self {
        Self { next_restart_at: now + RESTART_INTERVAL }
    }

    /// Restarts BBR on `socket` if that is due, and returns whether it did.
    pub fn try_restart(&mut self, now: Instant, socket: &SockRef) -> io::Result<bool> {
        if now < self.next_restart_at || !can_restart(&read_tcp_info(socket)?) {
            return Ok(false);
        }
        // The kernel ignores a selection of the current algorithm. Every process may select Reno.
        socket.set_tcp_congestion(b"reno")?;
        select_bbr(socket)?;
        self.next_restart_at = now + RESTART_INTERVAL;
        Ok(true)
    }
}

/// A connection with a backlog needs BBR's estimate of the link's rate. One that recovers from a
/// loss has a reduced window, which a restarted BBR would not restore.
fn can_restart(info: &libc::tcp_info) -> bool {
    info.tcpi_notsent_bytes == 0 && info.tcpi_ca_state == TCP_CA_OPEN
}

#[expect(unsafe_code, reason = "no library has a safe interface to TCP_INFO")]
fn read_tcp_info(socket: &SockRef) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: zeros are a valid `tcp_info`, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (level, name, value) = (libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast());
        match libc::getsockopt(socket.as_raw_fd(), level, name, value, &raw mut length) {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn connect_stream() -> (TcpListener, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.set_nonblocking(true).unwrap();
        (listener, stream)
    }

    #[test]
    fn backlog_or_loss_recovery_prevents_a_restart() {
        let (_listener, mut stream) = connect_stream();
        let mut info = read_tcp_info(&SockRef::from(&stream)).unwrap();
        assert!(can_restart(&info));
        info.tcpi_ca_state = 3; // TCP_CA_Recovery
        assert!(!can_restart(&info));

        while stream.write(&[0; 64 << 10]).is_ok() {}
        assert!(!can_restart(&read_tcp_info(&SockRef::from(&stream)).unwrap()));
    }

    #[test]
    fn idle_connection_restarts_bbr_once_per_interval() {
        let (_listener, stream) = connect_stream();
        let (socket, start) = (SockRef::from(&stream), Instant::now());
        let mut timer = RestartTimer::new(start);
        let mut restart_at =
            |second| timer.try_restart(start + Duration::from_secs(second), &socket);
        if let Err(error) = select_bbr(&socket) {
            // The host does not allow BBR.
            return assert_eq!(restart_at(4).unwrap_err().kind(), error.kind());
        }
        let restart_seconds = Vec::from_iter((0..14).filter(|&second| restart_at(second).unwrap()));
        assert_eq!(restart_seconds, [4, 8, 12]);
        assert!(socket.tcp_congestion().unwrap().starts_with(b"bbr"));
    }
}
