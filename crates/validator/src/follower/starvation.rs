//! Detects that the sequencer waits for a core, by the lateness of its periodic timer.

use std::time::Duration;

use tracing::info;

/// A mean lateness above this starts starvation. With a free core, a timer is about 1 ms late.
const STARVATION_LATENESS: Duration = Duration::from_millis(10);
/// Starvation ends once the mean lateness has not exceeded this for `RECOVERY_DURATION`. With one
/// threshold, validators that share cores would keep them saturated.
const RECOVERY_LATENESS: Duration = Duration::from_millis(5);
const RECOVERY_DURATION: Duration = Duration::from_secs(3);
/// A later timer counts as this late, so that one pause does not count as starvation.
const MAX_LATENESS_SAMPLE: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct StarvationDetector {
    next_tick_at: Option<Duration>,
    /// A moving average of the time from the timer's expiry until the sequencer runs.
    mean_lateness: Duration,
    starved_until: Option<Duration>,
}

impl StarvationDetector {
    pub fn is_starved(&self) -> bool {
        self.starved_until.is_some()
    }

    /// Records a tick that sets the timer to `next_tick_at`. An early tick, which a new connection
    /// causes, is no sample.
    pub fn record_tick(&mut self, now: Duration, next_tick_at: Duration) {
        let expired_at = self.next_tick_at.replace(next_tick_at);
        let Some(lateness) = expired_at.and_then(|time| now.checked_sub(time)) else { return };
        self.mean_lateness = (7 * self.mean_lateness + lateness.min(MAX_LATENESS_SAMPLE)) / 8;
        let was_starved = self.is_starved();
        let threshold = if was_starved { RECOVERY_LATENESS } else { STARVATION_LATENESS };
        if self.mean_lateness > threshold {
            self.starved_until = Some(now + RECOVERY_DURATION);
            if !was_starved {
                info!(mean_lateness = ?self.mean_lateness, "CPU starvation delays receipts");
            }
        } else if self.starved_until.take_if(|until| now >= *until).is_some() {
            info!("CPU starvation has ended");
        }
    }
}

#[test]
fn starvation_starts_with_repeated_lateness_and_ends_after_the_recovery_duration() {
    let (mut detector, mut now) = (StarvationDetector::default(), Duration::ZERO);
    // Each step has a number of ticks, the milliseconds before each, and the expected state.
    let steps = [
        (50, 101, false),
        (1, 5_000, false),
        (50, 108, false),
        (50, 20, false),
        (3, 140, true),
        (100, 108, true),
        (25, 101, true),
        (15, 101, false),
    ];
    for step @ (tick_count, interval_ms, expected) in steps {
        for _ in 0..tick_count {
            now += Duration::from_millis(interval_ms);
            detector.record_tick(now, now + Duration::from_millis(100));
        }
        assert_eq!(detector.is_starved(), expected, "{step:?}");
    }
}
