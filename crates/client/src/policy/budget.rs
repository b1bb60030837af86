//! A token bucket that keeps speculative sends from amplifying an overload.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use super::Targets;

/// A speculative send costs this many tokens, and an accepted item earns one.
const TOKENS_PER_SEND: usize = 12;
const TOKENS_PER_MILLISECOND: usize = 1;
const CAPACITY: usize = 4000 * TOKENS_PER_SEND;

/// Limits speculative sends to a twelfth of the goodput plus 83 a second, after a burst of 4,000.
/// Half of the burst is reserved for urgent sends.
#[derive(Debug)]
pub struct HedgeBudget(AtomicUsize);

impl Default for HedgeBudget {
    fn default() -> Self {
        Self(AtomicUsize::new(CAPACITY))
    }
}

impl HedgeBudget {
    pub fn deposit_results(&self, result_count: usize) {
        self.0.update(Relaxed, Relaxed, |tokens| (tokens + result_count).min(CAPACITY));
    }

    pub fn deposit_time(&self, elapsed: Duration) {
        self.deposit_results(elapsed.as_millis() as usize * TOKENS_PER_MILLISECOND);
    }

    /// Returns how many of `send_count` sends the budget covered.
    pub fn withdraw_sends(&self, send_count: usize, is_urgent: bool) -> usize {
        let reserve = if is_urgent { 0 } else { CAPACITY / 2 };
        let count_covered =
            |tokens: usize| send_count.min(tokens.saturating_sub(reserve) / TOKENS_PER_SEND);
        let withdraw = |tokens| tokens - count_covered(tokens) * TOKENS_PER_SEND;
        count_covered(self.0.update(Relaxed, Relaxed, withdraw))
    }

    /// Keeps the first of `targets`, and as many others as the budget and its reserve cover.
    pub fn limit_targets(&self, targets: &mut Targets) {
        if targets.len() > 1 {
            targets.truncate(1 + self.withdraw_sends(targets.len() - 1, true));
        }
    }
}
