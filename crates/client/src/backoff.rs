//! Pauses that make a client send less while validators fail or are late.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// The requests that a full [`RequestBudget`] admits at once.
const BURST_COUNT: u32 = 16;

/// Keeps the clients that one outage has hit from retrying together.
pub(crate) fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(0.75..1.25))
}

/// A delay that doubles.
pub(crate) struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    next_delay: Duration,
}

impl Backoff {
    pub fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay: max_delay.max(min_delay), next_delay: min_delay }
    }

    pub fn take_delay(&mut self) -> Duration {
        let delay = self.next_delay;
        self.next_delay = (2 * delay).min(self.max_delay);
        add_jitter(delay)
    }

    pub fn reset_delay(&mut self) {
        self.next_delay = self.min_delay;
    }
}

/// A token bucket for requests to all validators together.
#[derive(Default)]
pub(crate) struct RequestBudget {
    /// When the bucket is full again.
    full_at: Mutex<Option<Instant>>,
    /// Serves the waiting requests in order.
    queue: tokio::sync::Mutex<()>,
    refunded: Notify,
}

impl RequestBudget {
    /// Waits for a token. The bucket gains one per `interval`.
    pub async fn take_token(&self, interval: Duration) {
        let _first = self.queue.lock().await;
        while !self.try_take_token(interval) {
            _ = timeout(interval, self.refunded.notified()).await;
        }
    }

    fn try_take_token(&self, interval: Duration) -> bool {
        let (mut full_at, now) = (self.full_at.lock(), Instant::now());
        let later = full_at.unwrap_or(now).max(now) + interval;
        let has_token = later <= now + interval * BURST_COUNT;
        if has_token {
            *full_at = Some(later);
        }
        has_token
    }

    pub fn refund_token(&self, interval: Duration) {
        let mut full_at = self.full_at.lock();
        *full_at = full_at.and_then(|time| time.checked_sub(interval));
        self.refunded.notify_one();
    }
}

#[test]
fn budget_admits_a_burst_and_then_only_refunds() {
    let (budget, interval) = (RequestBudget::default(), Duration::from_secs(3600));
    let count_tokens =
        || std::iter::from_fn(|| budget.try_take_token(interval).then_some(())).count();
    assert_eq!(count_tokens(), BURST_COUNT as usize);
    budget.refund_token(interval);
    assert_eq!(count_tokens(), 1);
}
