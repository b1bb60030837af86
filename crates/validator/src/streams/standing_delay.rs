//! Tells a queue from the stop of a process or a slow sync.
//!
//! A queue delays every sample. A stop does not delay what arrives just before its end, so the least
//! recent sample shows the queue alone.

use std::collections::VecDeque;
use std::time::Duration;

/// A delay is a queue once it has lasted this long.
const MIN_DURATION: Duration = Duration::from_millis(500);

/// The least of the samples of the last `MIN_DURATION` and of the one before them. So a single
/// sample never raises it, however long the stop that precedes it.
#[derive(Default)]
pub(super) struct StandingDelay {
    /// Each sample's time and delay. A fragment causes one at most.
    samples: VecDeque<(Duration, Duration)>,
}

impl StandingDelay {
    pub fn add_sample(&mut self, now: Duration, delay: Duration) {
        self.samples.push_back((now, delay));
        while self.samples.get(1).is_some_and(|&(time, _)| time + MIN_DURATION <= now) {
            self.samples.pop_front();
        }
    }

    pub fn get_delay(&self) -> Duration {
        self.samples.iter().map(|&(_, delay)| delay).min().unwrap_or_default()
    }

    /// Returns `None` if the last sample is over twice `MIN_DURATION` old.
    pub fn get_recent_delay(&self, now: Duration) -> Option<Duration> {
        let &(time, _) = self.samples.back()?;
        (now <= time + 2 * MIN_DURATION).then(|| self.get_delay())
    }
}
