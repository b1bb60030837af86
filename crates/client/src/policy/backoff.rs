//! The one backoff of the SDK and the daemon: a delay that doubles up to a limit, with jitter.

use std::time::Duration;

/// Shortens `delay` by up to a quarter, which keeps the clients that one outage has hit from retrying
/// together. `entropy` is uniformly distributed.
pub fn apply_jitter(delay: Duration, entropy: u64) -> Duration {
    delay - delay / 1024 * (entropy % 256) as u32
}

/// Is [`apply_jitter`] with the thread's generator, for a host. The policy itself is deterministic.
pub fn add_jitter(delay: Duration) -> Duration {
    apply_jitter(delay, rand::random())
}

#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    delay_count: u32,
}

impl Backoff {
    pub fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, delay_count: 0 }
    }

    /// Returns a backoff whose delays are also at most `max_delay`.
    pub fn limit_delay(self, max_delay: Duration) -> Self {
        Self { max_delay: self.max_delay.min(max_delay), ..self }
    }

    /// Returns the delay after `delay_count` earlier ones. `entropy` is uniformly distributed.
    pub fn get_delay(&self, delay_count: u32, entropy: u64) -> Duration {
        let delay = self.min_delay.saturating_mul(1 << delay_count.min(31));
        apply_jitter(delay.min(self.max_delay), entropy)
    }

    /// Returns the next delay, with jitter from the thread's generator.
    pub fn take_delay(&mut self) -> Duration {
        let delay = self.get_delay(self.delay_count, rand::random());
        self.delay_count = self.delay_count.saturating_add(1);
        delay
    }

    pub fn reset_delay(&mut self) {
        self.delay_count = 0;
    }
}

#[test]
fn delays_double_up_to_the_limit_and_differ_between_clients() {
    let backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(6));
    let list_delays_ms =
        |entropy| [0, 1, 2, 3, 99].map(|count| backoff.get_delay(count, entropy).as_millis());
    assert_eq!(list_delays_ms(0), [1000, 2000, 4000, 6000, 6000]);
    assert_eq!(list_delays_ms(255), [750, 1501, 3003, 4505, 4505]);
}
