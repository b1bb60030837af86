//! Bounds the memory and the bandwidth that one author's fragments take at a witness.

use proofledger_types::Epoch;

/// A window that is completely spent reopens in this many minimum round intervals. With the default
/// limits, all windows together reopen at the rate of a gigabit link.
const REOPENING_INTERVALS: f64 = 22.0;

/// Returns the size of each author's window.
pub(crate) fn get_window_bytes(epoch: &Epoch) -> usize {
    let limits = epoch.limits();
    (limits.receive_window_bytes / epoch.committee().size())
        .max(2 * limits.get_max_fragment_bytes())
}

/// Returns the bytes per second by which a window reopens, which bound an author's rate.
pub(crate) fn get_reopening_rate(epoch: &Epoch) -> f64 {
    let interval = epoch.parameters().min_round_interval().as_secs_f64();
    get_window_bytes(epoch) as f64 / (REOPENING_INTERVALS * interval)
}

/// The bytes of a fragment are *held* until it is evaluated or expires, and then *spent* until
/// time has reopened the window. A new connection resets neither.
#[derive(Clone)]
pub(super) struct ReceiveWindow {
    capacity_bytes: usize,
    held_bytes: usize,
    spent_bytes: usize,
}

impl ReceiveWindow {
    pub fn new(epoch: &Epoch) -> Self {
        Self { capacity_bytes: get_window_bytes(epoch), held_bytes: 0, spent_bytes: 0 }
    }

    pub fn count_free_bytes(&self) -> usize {
        self.capacity_bytes.saturating_sub(self.held_bytes + self.spent_bytes)
    }

    pub fn hold_bytes(&mut self, byte_count: usize) {
        self.held_bytes += byte_count;
    }

    pub fn release_bytes(&mut self, byte_count: usize) {
        self.held_bytes -= byte_count;
        self.spent_bytes += byte_count;
    }

    pub fn reopen_bytes(&mut self, byte_count: usize) {
        self.spent_bytes = self.spent_bytes.saturating_sub(byte_count);
    }
}
