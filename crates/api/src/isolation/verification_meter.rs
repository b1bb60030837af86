//! Measures how much of a client's wait is due to its own invalid submissions.

use std::time::{Duration, Instant};

/// The weight of a verification falls to 1/e in this time.
const MEMORY: Duration = Duration::from_secs(4);

/// Decayed sums of the time that decoding and verifying one client's requests took.
#[derive(Default)]
pub struct VerificationMeter {
    total_seconds: f64,
    invalid_seconds: f64,
    updated_at: Option<Instant>,
}

impl VerificationMeter {
    pub fn record_work(&mut self, now: Instant, duration: Duration, invalid_fraction: f64) {
        let interval = now - self.updated_at.replace(now).unwrap_or(now);
        let (decay, seconds) = ((-interval.div_duration_f64(MEMORY)).exp(), duration.as_secs_f64());
        self.total_seconds = decay * self.total_seconds + seconds;
        self.invalid_seconds = decay * self.invalid_seconds + invalid_fraction * seconds;
    }

    /// Returns the fraction of the client's waits that would remain without its invalid submissions.
    pub fn get_valid_fraction(&self) -> f64 {
        match self.invalid_seconds > 0.0 {
            true => (1.0 - self.invalid_seconds / self.total_seconds).max(0.0),
            false => 1.0,
        }
    }
}

#[test]
fn only_recent_invalid_work_lowers_the_valid_fraction() {
    let (mut meter, start, second) =
        (VerificationMeter::default(), Instant::now(), Duration::from_secs(1));
    assert_eq!(meter.get_valid_fraction(), 1.0);
    let percentages =
        [(0, 1, 0.0), (0, 3, 1.0), (0, 4, 0.25), (60, 1, 0.0)].map(|(time, duration, fraction)| {
            meter.record_work(start + time * second, duration * second, fraction);
            (100.0 * meter.get_valid_fraction()).round()
        });
    assert_eq!(percentages, [100.0, 25.0, 50.0, 100.0]);
}
