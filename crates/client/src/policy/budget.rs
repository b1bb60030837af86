//! A token bucket that keeps speculative sends from amplifying an overload.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// A speculative send costs this many tokens, and an accepted item earns one.
const TOKENS_PER_SEND: usize = 5;
const TOKENS_PER_MILLISECOND: usize = 2;
const CAPACITY: usize = 20_000 * TOKENS_PER_SEND;

/// Limits speculative sends to a fifth of the goodput plus 400 a second, after a burst of 20,000.
#[derive(Debug)]
pub(crate) struct HedgeBudget(AtomicUsize);

impl HedgeBudget {
    pub fn new() -> Self {
        Self(AtomicUsize::new(CAPACITY))
    }

    pub fn deposit_results(&self, result_count: usize) {
        self.0.update(Relaxed, Relaxed, |tokens| (tokens + result_count).min(CAPACITY));
    }

    pub fn deposit_time(&self, elapsed: Duration) {
        self.deposit_results(elapsed.as_millis() as usize * TOKENS_PER_MILLISECOND);
    }

    /// Returns whether the budget covered `send_count` sends.
    pub fn try_withdraw(&self, send_count: usize) -> bool {
        let cost = send_count * TOKENS_PER_SEND;
        self.0.try_update(Relaxed, Relaxed, |tokens| tokens.checked_sub(cost)).is_ok()
    }
}
