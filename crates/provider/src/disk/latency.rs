//! The timeout of one volume, which follows its latency. So a disk that is only slow loses no work.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(5);
const LEVEL_COUNT: usize = compute_level(MAX_TIMEOUT) + 1;
/// The timeout covers a latency that this many recent calls have had, however many others were fast.
const MIN_SLOW_CALLS: u32 = 8;
const MAX_SLOW_CALLS: u32 = 4 * MIN_SLOW_CALLS;
/// The slow calls are forgotten once there has been none for this long.
const SLOW_CALL_MEMORY: Duration = Duration::from_secs(10);
/// A faster call shows no queue. The start of a call is also known only to within about this.
const MIN_QUEUED_LATENCY: Duration = Duration::from_millis(20);
const MAX_QUEUED_CALLS: usize = 128;

/// Returns how often `MIN_TIMEOUT` can be doubled within `timeout`.
const fn compute_level(timeout: Duration) -> usize {
    match (timeout.as_millis() / MIN_TIMEOUT.as_millis()).checked_ilog2() {
        Some(level) => level as usize,
        None => 0,
    }
}

/// The recent calls that needed the timeout of one level.
#[derive(Clone, Copy, Default)]
struct SlowCalls {
    /// Less one for each call that has timed out although it had that timeout.
    count: u32,
    expires_at: Option<Instant>,
}

impl SlowCalls {
    fn count_current(self, now: Instant) -> u32 {
        if self.expires_at.is_some_and(|time| now < time) { self.count } else { 0 }
    }
}

#[derive(Default)]
struct Estimate {
    /// Four times a moving average of the time between two frames of a worker.
    average: Duration,
    /// By level. The fast branch of a union file system keeps the slow one out of `average`.
    slow_calls: [SlowCalls; LEVEL_COUNT],
    /// The start and the end of the last calls that took `MIN_QUEUED_LATENCY`, newest first.
    queued_calls: VecDeque<(Instant, Instant)>,
}

impl Estimate {
    fn compute_timeout(&self, now: Instant) -> Duration {
        let is_needed = |calls: &SlowCalls| calls.count_current(now) >= MIN_SLOW_CALLS;
        let level = self.slow_calls.iter().rposition(is_needed).unwrap_or(0);
        self.average.clamp(MIN_TIMEOUT * (1 << level), MAX_TIMEOUT)
    }
}

#[derive(Default)]
pub struct MountLatency {
    estimate: Mutex<Estimate>,
}

impl MountLatency {
    pub fn get_timeout(&self) -> Duration {
        self.estimate.lock().compute_timeout(Instant::now())
    }

    pub fn record_latency(&self, latency: Duration) {
        let (mut estimate, now) = (self.estimate.lock(), Instant::now());
        let timeout = estimate.compute_timeout(now);
        if latency >= MIN_QUEUED_LATENCY {
            estimate.queued_calls.truncate(MAX_QUEUED_CALLS - 1);
            estimate.queued_calls.push_front((now - latency, now));
        }
        // One call that returns after a long hang must not hide the next hang.
        let latency = latency.min(2 * timeout);
        estimate.average = (estimate.average * 15 + latency * 4) / 16;
        if latency > MIN_TIMEOUT {
            for calls in estimate.slow_calls.iter_mut().take(compute_level(4 * latency) + 1) {
                let count = MAX_SLOW_CALLS.min(calls.count_current(now) + 1);
                *calls = SlowCalls { count, expires_at: Some(now + SLOW_CALL_MEMORY) };
            }
        }
    }

    /// Returns when a call last returned that may have been ahead of the one from `started_at` in the
    /// queue of the disk. Such calls are finitely many, so they cannot hide a hang for good.
    pub fn find_queue_progress(&self, started_at: Instant) -> Option<Instant> {
        let estimate = self.estimate.lock();
        let mut calls = estimate.queued_calls.iter();
        calls.find(|&&(start, _)| start < started_at + MIN_QUEUED_LATENCY).map(|&(_, end)| end)
    }

    /// Records that a call has not returned within `limit`. So many hung files get a short timeout,
    /// also beside a few slow ones.
    pub fn record_timeout(&self, limit: Duration) {
        for calls in self.estimate.lock().slow_calls.iter_mut().take(compute_level(limit) + 1) {
            calls.count = calls.count.saturating_sub(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW_LATENCY: Duration = Duration::from_millis(400);

    /// One call in `call_count` goes to the slow branch of a union file system.
    fn simulate_union_mount(call_count: u32) -> MountLatency {
        let mount = MountLatency::default();
        for index in 0..50 * call_count {
            let is_slow = index % call_count == 0;
            mount.record_latency(if is_slow { SLOW_LATENCY } else { Duration::from_millis(1) });
        }
        mount
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_covers_the_slow_branch_of_a_mount() {
        for call_count in [20, 1000] {
            let mount = simulate_union_mount(call_count);
            assert!(mount.get_timeout() > SLOW_LATENCY, "the slow branch times out");
            tokio::time::advance(SLOW_CALL_MEMORY).await;
            assert_eq!(mount.get_timeout(), MIN_TIMEOUT);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_lane_of_hung_calls_restores_the_short_timeout() {
        let mount = simulate_union_mount(1000);
        let limit = mount.get_timeout();
        (0..64).for_each(|_| mount.record_timeout(MIN_TIMEOUT));
        assert_eq!(mount.get_timeout(), limit);
        (0..64).for_each(|_| mount.record_timeout(limit));
        assert_eq!(mount.get_timeout(), MIN_TIMEOUT);
    }
}
