//! A token bucket for requests to all validators together.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// The requests that a full [`RequestBudget`] admits at once.
const BURST_COUNT: u32 = 16;

/// When the bucket is full again. The lock serves the waiting requests in order.
#[derive(Default)]
pub(crate) struct RequestBudget(Mutex<Option<Instant>>);

impl RequestBudget {
    /// Waits for a token. The bucket gains one per `interval`.
    pub async fn take_token(&self, interval: Duration) {
        let (mut full_at, now) = (self.0.lock().await, Instant::now());
        let later = full_at.unwrap_or(now).max(now) + interval;
        if later > now + interval * BURST_COUNT {
            sleep_until(later - interval * BURST_COUNT).await;
        }
        *full_at = Some(later);
    }
}

#[tokio::test(start_paused = true)]
async fn budget_admits_a_burst_and_then_one_request_per_interval() {
    let (budget, interval) = (RequestBudget::default(), Duration::from_secs(3600));
    let started_at = Instant::now();
    for count in 1..=BURST_COUNT + 2 {
        budget.take_token(interval).await;
        assert_eq!(started_at.elapsed(), interval * count.saturating_sub(BURST_COUNT));
    }
}
