//! Bounds the memory that a client holds outside its charges.
//!
//! A poll's input is charged after the poll, and can expand several hundred times until then. A
//! displaced connection loses its charges at once, but frees its memory only when its tasks have run.
//! Without this gate, the first would grow with the number of threads, and the second with their delay.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};

use parking_lot::Mutex;

use super::usage::ConnectionId;

/// The HTTP/2 library decodes all available input before it hands over one request. This limit
/// bounds the memory and the CPU time that it takes before either is charged.
const READ_BYTES_PER_POLL: u64 = 16 << 10;
/// The limit of a poll that runs while each account of its client has one on another thread.
const READ_BYTES_PER_CONCURRENT_POLL: u64 = 1 << 10;

#[derive(Default)]
pub(super) struct InputGate {
    running_poll_count: AtomicUsize,
    /// The former charges of the displaced connections that are not dropped yet.
    unfreed_bytes: AtomicUsize,
    /// The connections that wait for `unfreed_bytes` to fall.
    waiters: Mutex<HashMap<ConnectionId, Waker>>,
}

/// Counts a poll as running until it is dropped.
pub struct InputPermit<'a> {
    gate: &'a InputGate,
    pub max_input_bytes: u64,
}

impl InputGate {
    pub fn get_unfreed_bytes(&self) -> usize {
        self.unfreed_bytes.load(Relaxed)
    }

    pub fn add_unfreed_bytes(&self, byte_count: usize) {
        self.unfreed_bytes.fetch_add(byte_count, Relaxed);
    }

    pub fn record_freed_bytes(&self, byte_count: usize) {
        let mut waiters = self.waiters.lock();
        self.unfreed_bytes.fetch_sub(byte_count, Relaxed);
        std::mem::take(&mut *waiters).into_values().for_each(Waker::wake);
    }

    /// Is pending while the client has unfreed bytes and `exceeds_limit` returns true for them.
    pub fn poll_permit(
        &self,
        (id, waker): (ConnectionId, &Waker),
        account_count: usize,
        exceeds_limit: impl FnOnce(usize) -> bool,
    ) -> Poll<InputPermit<'_>> {
        let mut waiters = self.waiters.lock();
        if let unfreed_bytes @ 1.. = self.get_unfreed_bytes()
            && exceeds_limit(unfreed_bytes)
        {
            waiters.insert(id, waker.clone());
            return Poll::Pending;
        }
        let max_input_bytes = match self.running_poll_count.fetch_add(1, Relaxed) < account_count {
            true => READ_BYTES_PER_POLL,
            false => READ_BYTES_PER_CONCURRENT_POLL,
        };
        Poll::Ready(InputPermit { gate: self, max_input_bytes })
    }
}

impl Drop for InputPermit<'_> {
    fn drop(&mut self) {
        self.gate.running_poll_count.fetch_sub(1, Relaxed);
    }
}
