//! Measures what one provider delivers, over all of its files.
//!
//! Time counts only while this process runs and waits for that provider. So neither a suspended command
//! nor the wait for another provider's requests makes a provider look slow.

use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::Parameters;
use proofledger_types::compact::EXTENT_BYTES;
use tokio::time::Instant;

/// With the default parameters, a customer's own link of 256 kbit/s still has twice the least rate.
const ESCALATION_RATE_DIVISOR: f64 = 4.0;
const TICKS_PER_TIMEOUT: u32 = 16;

/// Returns the bytes per second that a provider must deliver not to be challenged.
pub(super) fn compute_min_rate(parameters: &Parameters) -> f64 {
    let window = parameters.compute_min_duration(parameters.response_window_rounds);
    let window_bytes = u64::from(parameters.get_provider_extent_limit()) * EXTENT_BYTES;
    window_bytes as f64 / window.as_secs_f64() / ESCALATION_RATE_DIVISOR
}

pub(super) struct ProgressMeter {
    timeout: Duration,
    waited_duration: Duration,
    counted_until: Instant,
    byte_count: u64,
    has_received: bool,
    /// `waited_duration` and `byte_count` at most once per tick. Only the first is older than `timeout`.
    samples: VecDeque<(Duration, u64)>,
}

impl ProgressMeter {
    pub fn new(timeout: Duration, now: Instant) -> Self {
        let (waited_duration, samples) = (Duration::ZERO, [(Duration::ZERO, 0)].into());
        Self {
            timeout,
            waited_duration,
            counted_until: now,
            byte_count: 0,
            has_received: false,
            samples,
        }
    }

    /// Returns how often a waiting request calls [`Self::record_wait`].
    pub fn get_tick(&self) -> Duration {
        self.timeout / TICKS_PER_TIMEOUT
    }

    pub fn get_waited_duration(&self) -> Duration {
        self.waited_duration
    }

    pub fn record_bytes(&mut self, byte_count: u64) {
        self.byte_count += byte_count;
        self.has_received |= byte_count > 0;
    }

    /// Replaces the `recorded_bytes` of a request that has ended by what it was worth.
    pub fn correct_bytes(&mut self, recorded_bytes: u64, useful_bytes: u64) {
        self.byte_count = self.byte_count - recorded_bytes + useful_bytes;
    }

    /// Records a wait from `started_at` until `now`. One of more than two ticks included a suspension.
    /// A provider that has sent a byte answers only for its `link_share`, because the others may fill the link.
    pub fn record_wait(&mut self, started_at: Instant, now: Instant, link_share: f64) {
        self.expire_samples(now);
        let duration = now.saturating_duration_since(started_at.max(self.counted_until));
        let share = if self.has_received { link_share } else { 1.0 };
        self.waited_duration += duration.min(2 * self.get_tick()).mul_f64(share);
        self.counted_until = now;
        if self
            .samples
            .back()
            .is_none_or(|&(time, _)| self.waited_duration >= time + self.get_tick())
        {
            self.samples.push_back((self.waited_duration, self.byte_count));
        }
        while self
            .samples
            .get(1)
            .is_some_and(|&(time, _)| self.waited_duration >= time + self.timeout)
        {
            self.samples.pop_front();
        }
    }

    /// A provider for which nobody has waited for a whole timeout gets a new chance.
    fn expire_samples(&mut self, now: Instant) {
        if now > self.counted_until + self.timeout {
            self.samples = [(self.waited_duration, self.byte_count)].into();
        }
    }

    /// Returns the bytes per second of the last timeout of waiting, once there has been one.
    pub fn measure_rate(&mut self, now: Instant) -> Option<f64> {
        self.expire_samples(now);
        let (time, byte_count) = self.samples[0];
        let duration = self.waited_duration - time;
        (duration >= self.timeout)
            .then(|| self.byte_count.saturating_sub(byte_count) as f64 / duration.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(16);

    /// `request_count` requests wait for `seconds`, and get `rate` bytes a second in all.
    fn run_requests(
        meter: &mut ProgressMeter,
        now: &mut Instant,
        request_count: u32,
        seconds: u32,
        rate: u64,
    ) {
        for _ in 0..seconds {
            let started_at = std::mem::replace(now, *now + Duration::from_secs(1));
            meter.record_bytes(rate);
            (0..request_count).for_each(|_| meter.record_wait(started_at, *now, 1.0));
        }
    }

    #[test]
    fn rate_is_that_of_the_last_timeout_whatever_the_number_of_requests() {
        for request_count in [1, 32] {
            let mut now = Instant::now();
            let mut meter = ProgressMeter::new(TIMEOUT, now);
            run_requests(&mut meter, &mut now, request_count, 15, 1000);
            assert_eq!(meter.measure_rate(now), None);
            run_requests(&mut meter, &mut now, request_count, 100, 1000);
            assert_eq!(meter.measure_rate(now), Some(1000.0));
            run_requests(&mut meter, &mut now, request_count, 16, 0);
            assert_eq!(meter.measure_rate(now + TIMEOUT), Some(0.0));
            assert_eq!(meter.measure_rate(now + 2 * TIMEOUT), None);
        }
        assert_eq!(compute_min_rate(&Parameters::default()), 16_384.0);
    }

    #[test]
    fn provider_answers_for_its_share_of_the_link_unless_it_is_silent() {
        for (rate, seconds, expected) in [(1000, 200, 8000.0), (0, 16, 0.0)] {
            let mut now = Instant::now();
            let mut meter = ProgressMeter::new(TIMEOUT, now);
            for _ in 0..seconds {
                now += Duration::from_secs(1);
                meter.record_bytes(rate);
                meter.record_wait(now - Duration::from_secs(1), now, 0.125);
            }
            assert_eq!(meter.measure_rate(now), Some(expected));
        }
    }

    #[test]
    fn suspension_is_no_silence_of_the_provider() {
        for (seconds, expected) in [(15, Some(875.0)), (3600, None)] {
            let mut now = Instant::now();
            let mut meter = ProgressMeter::new(TIMEOUT, now);
            run_requests(&mut meter, &mut now, 1, 100, 1000);
            let resumed_at = now + Duration::from_secs(seconds);
            meter.record_wait(now, resumed_at, 1.0);
            assert_eq!(meter.measure_rate(resumed_at), expected);
        }
    }
}
