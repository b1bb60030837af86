//! The client's intervals, derived from the protocol parameters.

use std::time::Duration;

use proofledger_types::Parameters;

use super::Backoff;

/// Bounds every derived duration, so that sums and small multiples cannot overflow.
const MAX_DURATION: Duration = Duration::from_secs(1 << 30);

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub round_interval: Duration,
    /// The shortest time between two periodic checkpoints.
    pub checkpoint_interval: Duration,
    /// The age at which a certified status is refreshed: at most a quarter of the response window.
    pub poll_interval: Duration,
    /// The shortest time between two status checks of one session.
    pub query_interval: Duration,
    /// The shortest time between two status requests of one client to one validator.
    pub status_batch_interval: Duration,
    /// A validator whose newest checkpoint is further behind than this is stale.
    pub max_lag: Duration,
}

impl Timing {
    pub fn new(parameters: &Parameters) -> Self {
        let round_interval = parameters.min_round_interval();
        let checkpoint_interval = multiply(round_interval, parameters.checkpoint_interval_rounds);
        let window = multiply(round_interval, parameters.response_window_rounds);
        let period = multiply(round_interval, parameters.period_rounds);
        // A period can be announced with a quarter of its rounds left.
        let poll_interval = (window / 4).min(period / 8);
        Self {
            round_interval,
            checkpoint_interval,
            poll_interval,
            query_interval: checkpoint_interval.min(poll_interval) / 4,
            status_batch_interval: (poll_interval / 16).min(Duration::from_millis(200)),
            max_lag: (3 * checkpoint_interval + 10 * round_interval).min(poll_interval * 3 / 4),
        }
    }

    /// Returns the shortest time that `round_count` rounds can take.
    pub fn get_min_duration(&self, round_count: u64) -> Duration {
        multiply(self.round_interval, round_count)
    }

    /// Returns the pauses between queries that fail.
    pub fn get_query_backoff(&self) -> Backoff {
        Backoff::new(self.query_interval, self.poll_interval / 2)
    }

    /// Returns the delays between attempts to build or send evidence.
    pub fn get_retry_backoff(&self) -> Backoff {
        Backoff::new(self.round_interval / 4, self.poll_interval)
    }
}

fn multiply(duration: Duration, factor: u64) -> Duration {
    duration.saturating_mul(factor.try_into().unwrap_or(u32::MAX)).min(MAX_DURATION)
}
