//! Bounds the memory and the bandwidth that one author's fragments take at a witness.

use std::time::Duration;

use proofledger_types::{Epoch, ValidatorIndex};

/// A window that is completely spent reopens in this many minimum round intervals. With the default
/// limits, all windows together reopen at the rate of a gigabit link.
const REOPENING_INTERVALS: f64 = 22.0;

/// An author's part of all windows is at most this many times its share of the stake. Clients choose
/// validators by distance and load, so the parts are otherwise equal.
const MAX_STAKE_MULTIPLE: u128 = 6;

/// Returns the size of the window of `author`.
pub(crate) fn get_window_bytes(epoch: &Epoch, author: ValidatorIndex) -> usize {
    let (limits, committee) = (epoch.limits(), epoch.committee());
    let stake_bytes = (MAX_STAKE_MULTIPLE * limits.receive_window_bytes as u128)
        .saturating_mul(committee.get_stake(author).0.into())
        / u128::from(committee.total_stake().0);
    let equal_bytes = limits.receive_window_bytes / committee.size();
    (stake_bytes.min(equal_bytes as u128) as usize).max(2 * limits.get_max_fragment_bytes())
}

/// Returns the bytes per second by which the window of `author` reopens, which bound its rate.
pub(crate) fn get_reopening_rate(epoch: &Epoch, author: ValidatorIndex) -> f64 {
    let interval = epoch.parameters().min_round_interval().as_secs_f64();
    get_window_bytes(epoch, author) as f64 / (REOPENING_INTERVALS * interval)
}

/// The bytes of a fragment are *held* until it is evaluated or expires, and then *spent* until
/// time has reopened the window. A new connection resets neither.
pub(super) struct ReceiveWindow {
    capacity_bytes: usize,
    bytes_per_second: f64,
    held_bytes: usize,
    spent_bytes: usize,
}

impl ReceiveWindow {
    pub fn new(epoch: &Epoch, author: ValidatorIndex) -> Self {
        Self {
            capacity_bytes: get_window_bytes(epoch, author),
            bytes_per_second: get_reopening_rate(epoch, author),
            held_bytes: 0,
            spent_bytes: 0,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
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

    pub fn reopen_bytes(&mut self, elapsed: Duration) {
        let byte_count = (elapsed.as_secs_f64() * self.bytes_per_second) as usize;
        self.spent_bytes = self.spent_bytes.saturating_sub(byte_count);
    }
}
