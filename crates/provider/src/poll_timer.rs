//! The timer of the daemon's periodic checks.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Sleeps until the next multiple of `interval`. Checks whose intervals are multiples of each other
/// then share one wakeup, which costs an idle daemon more than the checks do.
pub async fn wait_for_poll(interval: Duration) {
    let poll_count = START_TIME.elapsed().as_nanos() / interval.as_nanos() + 1;
    sleep_until(*START_TIME + Duration::from_nanos_u128(poll_count * interval.as_nanos())).await;
}
