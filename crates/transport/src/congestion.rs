//! Chooses the TCP congestion control of each connection by its packet loss.
//!
//! BBR paces a connection at its recent rate and pauses it every 10 s, which delays the bursts of a
//! mostly idle connection by hundreds of milliseconds. CUBIC sends a burst at once, but its rate
//! collapses when a long link loses packets. `journal/congestion-control.md` has the figures.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use socket2::SockRef;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection is lossy once this many samples show retransmissions, with gaps of at most
/// `LOSS_MEMORY`. A single burst of losses, as in a partition, takes fewer.
const LOSSY_SAMPLE_COUNT: u32 = 4;
const LOSS_MEMORY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Algorithm {
    Cubic,
    Bbr,
}

impl Algorithm {
    pub fn select(self, socket: SockRef) -> io::Result<()> {
        socket.set_tcp_congestion(if self == Self::Cubic { b"cubic" } else { b"bbr" })
    }
}

/// The recent retransmissions of one connection, which starts with [`Algorithm::Cubic`].
pub(crate) struct LossMonitor {
    next_sample_at: Instant,
    retransmission_count: u32,
    lossy_sample_count: u32,
    last_loss_at: Instant,
}

impl LossMonitor {
    pub fn new(now: Instant) -> Self {
        Self {
            next_sample_at: now,
            retransmission_count: 0,
            lossy_sample_count: 0,
            last_loss_at: now,
        }
    }

    /// Samples `socket` if that is due, and changes its algorithm if its loss has changed.
    pub fn update_socket(&mut self, now: Instant, socket: &TcpStream) -> io::Result<()> {
        if now < self.next_sample_at {
            return Ok(());
        }
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let change = self.record_sample(now, &read_tcp_info(socket)?);
        change.map_or(Ok(()), |algorithm| algorithm.select(socket.into()))
    }

    fn get_algorithm(&self) -> Algorithm {
        if self.lossy_sample_count >= LOSSY_SAMPLE_COUNT {
            Algorithm::Bbr
        } else {
            Algorithm::Cubic
        }
    }

    /// Returns the algorithm if it changes. Retransmissions after timeouts show an outage, not loss.
    fn record_sample(&mut self, now: Instant, info: &libc::tcp_info) -> Option<Algorithm> {
        let previous = self.get_algorithm();
        let previous_count =
            std::mem::replace(&mut self.retransmission_count, info.tcpi_total_retrans);
        if info.tcpi_total_retrans != previous_count && info.tcpi_retransmits == 0 {
            self.lossy_sample_count = self.lossy_sample_count.saturating_add(1);
            self.last_loss_at = now;
        } else if now >= self.last_loss_at + LOSS_MEMORY {
            self.lossy_sample_count = 0;
        }
        Some(self.get_algorithm()).filter(|&algorithm| algorithm != previous)
    }
}

#[expect(unsafe_code, reason = "no library has a safe interface to TCP_INFO")]
fn read_tcp_info(socket: &TcpStream) -> io::Result<libc::tcp_info> {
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

#[test]
fn only_repeated_loss_selects_bbr_and_only_while_it_lasts() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (start, mut info) = (Instant::now(), read_tcp_info(&socket).unwrap());
    let (mut monitor, mut changes) = (LossMonitor::new(start), Vec::new());
    for second in 0..300 {
        let is_outage = (10..20).contains(&second);
        let is_lossy = (100..150).contains(&second) && second % 5 == 0;
        info.tcpi_retransmits = is_outage.into();
        info.tcpi_total_retrans += u32::from(is_outage || is_lossy || second == 21);
        let change = monitor.record_sample(start + Duration::from_secs(second), &info);
        changes.extend(change.map(|algorithm| (second, algorithm)));
    }
    assert_eq!(changes, [(115, Algorithm::Bbr), (175, Algorithm::Cubic)]);
}
