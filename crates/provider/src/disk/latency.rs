//! The timeout of one mount, which follows its latency. So a disk that is only slow loses no work.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

pub const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(5);
const LEVEL_COUNT: usize = compute_level(MAX_TIMEOUT) + 1;

/// Returns how often `MIN_TIMEOUT` can be doubled within `timeout`.
const fn compute_level(timeout: Duration) -> usize {
    match (timeout.as_millis() / MIN_TIMEOUT.as_millis()).checked_ilog2() {
        Some(level) => level as usize,
        None => 0,
    }
}

#[derive(Default)]
pub struct MountLatency {
    /// Four times a moving average of the time between two frames of a worker.
    estimate: Mutex<Duration>,
    /// Each is notified when the timeout rises to its level. A shared one would wake every waiting job
    /// whenever the latency varies.
    level_reached: [Notify; LEVEL_COUNT],
}

impl MountLatency {
    pub fn get_timeout(&self) -> Duration {
        (*self.estimate.lock()).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    pub fn record_latency(&self, latency: Duration) {
        let mut estimate = self.estimate.lock();
        let timeout = (*estimate).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        // One call that returns after a long hang must not hide the next hang.
        *estimate = (*estimate * 15 + latency.min(2 * timeout) * 4) / 16;
        for level in compute_level(timeout)..compute_level((*estimate).min(MAX_TIMEOUT)) {
            self.level_reached[level + 1].notify_waiters();
        }
    }

    /// Completes once the timeout has a higher level than `failed_timeout`.
    pub async fn wait_for_longer_timeout(&self, failed_timeout: Duration) {
        let level = compute_level(failed_timeout) + 1;
        let Some(notify) = self.level_reached.get(level) else {
            return std::future::pending().await;
        };
        let level_reached = notify.notified();
        if compute_level(self.get_timeout()) < level {
            level_reached.await;
        }
    }
}

/// A known issue. One call in 20 goes to the slow branch of a union file system.
#[test]
fn timeout_covers_the_slow_branch_of_a_mount() {
    let (mount, slow_latency) = (MountLatency::default(), Duration::from_millis(400));
    for index in 0..1000 {
        mount.record_latency(if index % 20 == 0 { slow_latency } else { Duration::from_millis(1) });
    }
    proofledger_expected_failure::expect_failure("the slow branch times out", || {
        assert!(mount.get_timeout() > slow_latency, "the slow branch times out");
    });
}
