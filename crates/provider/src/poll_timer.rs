//! The timer of the daemon's periodic checks.

use std::sync::LazyLock;
use std::time::Duration;

use proofledger_client::Backoff;
use tokio::time::{Instant, sleep_until};

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

const MAX_RETRY_DELAY: Duration = Duration::from_secs(120);

/// Spaces the queries that only serve reports while they fail. After an outage, those of thousands of
/// daemons would otherwise take the uplinks that the validators need to resume.
pub fn create_report_backoff(first_delay: Duration) -> Backoff {
    Backoff::new(first_delay, MAX_RETRY_DELAY)
}

/// Sleeps until the next multiple of `interval`. Checks whose intervals are multiples of each other
/// then share one wakeup, which costs an idle daemon more than the checks do.
pub async fn wait_for_poll(interval: Duration) {
    let poll_count = START_TIME.elapsed().as_nanos() / interval.as_nanos() + 1;
    sleep_until(*START_TIME + Duration::from_nanos_u128(poll_count * interval.as_nanos())).await;
}

#[test]
fn outage_of_an_hour_gets_few_retries() {
    let (mut backoff, mut elapsed) =
        (create_report_backoff(Duration::from_millis(500)), Duration::ZERO);
    let mut retry_count = 0;
    while elapsed < Duration::from_secs(3600) {
        elapsed += backoff.take_delay();
        retry_count += 1;
    }
    assert!((30..=70).contains(&retry_count), "{retry_count} retries");
}
