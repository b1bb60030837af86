//! Tells when a provider delivers so slowly that challenges would be faster.

use std::time::Duration;

use proofledger_types::Parameters;
use proofledger_types::compact::EXTENT_BYTES;
use tokio::time::Instant;

/// With the default parameters, a customer's own link of 256 kbit/s still has twice the least rate.
const ESCALATION_RATE_DIVISOR: f64 = 4.0;

/// Returns the bytes per second that a provider must deliver not to be challenged.
pub(super) fn compute_min_rate(parameters: &Parameters) -> f64 {
    let window = parameters.compute_min_duration(parameters.response_window_rounds);
    let window_bytes = u64::from(parameters.get_provider_extent_limit()) * EXTENT_BYTES;
    window_bytes as f64 / window.as_secs_f64() / ESCALATION_RATE_DIVISOR
}

/// Counts only the time in which a download has waited for the provider, and not for other downloads.
pub(super) struct SpeedMeter {
    interval: Duration,
    waited_duration: Duration,
    counted_until: Instant,
    /// The provider's delivered bytes at the start of the interval.
    initial_bytes: u64,
}

impl SpeedMeter {
    pub fn new(interval: Duration, initial_bytes: u64, now: Instant) -> Self {
        Self { interval, waited_duration: Duration::ZERO, counted_until: now, initial_bytes }
    }

    /// Records a wait from `started_at` until `now`. Returns the bytes per second of the interval that
    /// this completes, if any.
    pub fn record_wait(
        &mut self,
        started_at: Instant,
        now: Instant,
        delivered_bytes: u64,
    ) -> Option<f64> {
        self.waited_duration += now - started_at.max(self.counted_until);
        self.counted_until = now;
        (self.waited_duration >= self.interval).then(|| {
            let rate =
                (delivered_bytes - self.initial_bytes) as f64 / self.waited_duration.as_secs_f64();
            *self = Self::new(self.interval, delivered_bytes, now);
            rate
        })
    }
}

#[test]
fn rate_ignores_earlier_intervals_overlaps_and_the_wait_for_other_downloads() {
    let start = Instant::now();
    let get_time = |seconds| start + Duration::from_secs(seconds);
    let mut meter = SpeedMeter::new(Duration::from_secs(10), 5, start);
    assert_eq!(meter.record_wait(get_time(0), get_time(10), 1005), Some(100.0));
    assert_eq!(meter.record_wait(get_time(100), get_time(106), 1015), None);
    assert_eq!(meter.record_wait(get_time(100), get_time(108), 1025), None);
    assert_eq!(meter.record_wait(get_time(107), get_time(110), 1035), Some(3.0));
    assert_eq!(compute_min_rate(&Parameters::default()), 16_384.0);
}
