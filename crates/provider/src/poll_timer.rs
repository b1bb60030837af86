//! The timer of the daemon's periodic checks.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

const MAX_RETRY_DELAY: Duration = Duration::from_secs(120);

/// Spaces the queries that only serve reports while they fail. After an outage, those of thousands of
/// daemons would otherwise take the uplinks that the validators need to resume.
pub struct RetryBackoff {
    first_delay: Duration,
    next_delay: Duration,
}

impl RetryBackoff {
    pub fn new(first_delay: Duration) -> Self {
        Self { first_delay, next_delay: first_delay }
    }

    pub fn reset_delay(&mut self) {
        self.next_delay = self.first_delay;
    }

    /// Sleeps for about twice as long as the previous time.
    pub async fn wait_for_retry(&mut self) {
        tokio::time::sleep(self.next_delay.mul_f64(rand::random_range(0.5..1.0))).await;
        self.next_delay = (2 * self.next_delay).min(MAX_RETRY_DELAY);
    }
}

/// Sleeps until the next multiple of `interval`. Checks whose intervals are multiples of each other
/// then share one wakeup, which costs an idle daemon more than the checks do.
pub async fn wait_for_poll(interval: Duration) {
    let poll_count = START_TIME.elapsed().as_nanos() / interval.as_nanos() + 1;
    sleep_until(*START_TIME + Duration::from_nanos_u128(poll_count * interval.as_nanos())).await;
}

#[tokio::test(start_paused = true)]
async fn outage_of_an_hour_gets_few_retries() {
    let (mut backoff, start) = (RetryBackoff::new(Duration::from_millis(500)), Instant::now());
    let mut retry_count = 0;
    while start.elapsed() < Duration::from_secs(3600) {
        backoff.wait_for_retry().await;
        retry_count += 1;
    }
    assert!((30..=70).contains(&retry_count), "{retry_count} retries");
}
