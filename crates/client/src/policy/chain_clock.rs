//! Dates certified checkpoints on the local monotonic clock.
//!
//! A checkpoint's date is the earlier of its arrival and the previous date plus the time that the
//! chain has advanced. So a validator that serves checkpoints late cannot make them look recent.
//! Only differences of commit times are used, so no wall clock needs to be right.
//!
//! A [synchronization](super::clock_sync) asks several validators for their newest certificate. It shows
//! that nothing newer is available, and moves no date.
//! Without a new certificate, only the rounds that a quorum reports show that the chain is slow.

use std::time::Duration;

use proofledger_types::{Checkpoint, CheckpointIndex, Round};

use super::Timing;

/// Rounds from a leader to the certificate of its checkpoint, and one for the next block.
const CERTIFICATE_LAG_ROUNDS: u64 = 4;
/// What was committed or streamed is in every checkpoint certified this many rounds later: one or
/// two rounds to its leader, three to the certificate, and slack.
const INCLUSION_ROUNDS: u32 = 7;
/// The local clock may run faster than the validators' by the inverse of this.
const DRIFT_DIVISOR: u32 = 512;

/// Orders checkpoints from old to new. The generation comes first, because after a restart the chain
/// can continue from a lower index, and with clocks that are behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointPosition {
    pub generation: u32,
    pub index: CheckpointIndex,
    pub commit_round: Round,
    pub commit_time_ms: u64,
}

impl CheckpointPosition {
    /// Returns whether no history has both. In one history, the commit time rises with the index.
    pub fn contradicts(&self, other: &Self) -> bool {
        let (earlier, later) = (self.min(other), self.max(other));
        earlier.generation == later.generation
            && (earlier.commit_time_ms > later.commit_time_ms
                || earlier.index == later.index && earlier != later)
    }
}

impl From<&Checkpoint> for CheckpointPosition {
    fn from(checkpoint: &Checkpoint) -> Self {
        let &Checkpoint { index, commit_round, commit_time_ms, .. } = checkpoint;
        let generation = checkpoint.get_incarnation().generation;
        Self { generation, index, commit_round, commit_time_ms }
    }
}

/// An upper bound on the chain's round, extrapolated as if every round took its minimum interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct RoundEstimate {
    round: Round,
    time: Duration,
}

impl RoundEstimate {
    /// Returns the earliest time at which `margin_rounds` or fewer remain to `deadline_round`.
    pub fn get_time_before(
        self,
        timing: &Timing,
        deadline_round: Round,
        margin_rounds: u64,
    ) -> Duration {
        let time = self.time + timing.get_min_duration(deadline_round.saturating_sub(self.round));
        time.saturating_sub(timing.get_min_duration(margin_rounds))
    }

    /// Returns the highest round that the chain can have reached.
    pub fn get_round(self, timing: &Timing, now: Duration) -> Round {
        let elapsed = now.saturating_sub(self.time);
        self.round.saturating_add((elapsed.as_nanos() / timing.round_interval.as_nanos()) as u64)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ChainClock {
    timing: Timing,
    /// The newest certified checkpoint seen.
    pub head: CheckpointPosition,
    /// When the certificate of `head` would have arrived without any delay.
    pub head_date: Duration,
    pub head_received_at: Duration,
    /// The recent duration of a round.
    pub round_duration: Duration,
    first_observed_at: Option<Duration>,
    /// When the last completed synchronization started, and the head that it found.
    synced: Option<(Duration, CheckpointPosition)>,
    pub needs_sync: bool,
    /// When differences of commit times last failed to date a checkpoint.
    pub doubted_at: Duration,
    /// From the last rounds that a quorum has reported.
    reported_rounds: Option<RoundEstimate>,
    /// The first such bound since `head` was received.
    first_report: Option<RoundEstimate>,
}

impl ChainClock {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            head: CheckpointPosition::default(),
            head_date: Duration::ZERO,
            head_received_at: Duration::ZERO,
            round_duration: timing.round_interval * 3 / 2,
            first_observed_at: None,
            synced: None,
            needs_sync: false,
            doubted_at: Duration::ZERO,
            reported_rounds: None,
            first_report: None,
        }
    }

    pub fn is_synced(&self) -> bool {
        self.synced.is_some()
    }

    /// Returns whether sessions can start: the first synchronization has completed, or has waited
    /// for `timeout` since its first answer. A stale status wastes work, but loses no proof.
    pub fn is_usable(&self, now: Duration, timeout: Duration) -> bool {
        self.is_synced() || self.first_observed_at.is_some_and(|time| now >= time + timeout)
    }

    /// Records the newest certified checkpoint of one validator.
    pub fn observe_checkpoint(&mut self, now: Duration, position: CheckpointPosition) {
        if position.generation > self.head.generation {
            // The times and rounds of an earlier incarnation say nothing about this one.
            *self = Self::new(self.timing);
        }
        if self.first_observed_at.is_none() {
            self.first_observed_at = Some(now);
            (self.head, self.head_date, self.head_received_at) = (position, now, now);
        } else if position > self.head {
            self.advance_head(now, position);
        }
    }

    fn advance_head(&mut self, now: Duration, position: CheckpointPosition) {
        let previous = std::mem::replace(&mut self.head, position);
        let elapsed = self.measure_elapsed(previous, position);
        let date = self.head_date.saturating_add(elapsed).saturating_add(elapsed / DRIFT_DIVISOR);
        // While the commit time stands still, it dates nothing.
        let is_stopped = position.commit_time_ms == previous.commit_time_ms;
        // The earlier date was too late, the commit time jumped, or the local clock was suspended.
        let has_jumped = date > now + self.timing.max_lag;
        if has_jumped || is_stopped && elapsed >= self.timing.checkpoint_interval {
            self.doubted_at = now;
        }
        self.head_date = if is_stopped { now } else { date.min(now) };
        self.head_received_at = now;

        let round_count = position.commit_round.saturating_sub(previous.commit_round);
        if round_count > 0 {
            self.record_rounds(elapsed, round_count);
        }
    }

    /// The duration rises gradually and falls at once, because too high a value delays the fallback.
    fn record_rounds(&mut self, elapsed: Duration, round_count: u64) {
        let sample = elapsed / round_count.try_into().unwrap_or(u32::MAX);
        let average = (self.round_duration + sample.min(self.round_duration * 4)) / 2;
        let interval = self.timing.round_interval;
        self.round_duration = average.min(sample).clamp(interval, interval * 64);
    }

    /// Records that a quorum, asked at `started_at`, has reported no round above `round`. The next
    /// round but one needs a block of an honest member of that quorum, so it had not begun.
    pub fn record_quorum_round(&mut self, started_at: Duration, round: Round) {
        let bound = RoundEstimate { round: round.saturating_add(1), time: started_at };
        if self.reported_rounds.is_some_and(|previous| previous.time >= started_at) {
            return;
        }
        let first = self.first_report.filter(|first| first.time >= self.head_received_at);
        let first = *self.first_report.insert(first.unwrap_or(bound));
        // These samples only raise the duration: a short interval can have a round or none.
        let round_count = bound.round.saturating_sub(first.round).saturating_add(1);
        let elapsed = started_at.saturating_sub(first.time);
        if elapsed.div_f64(round_count as f64) > self.round_duration {
            self.record_rounds(elapsed, round_count);
        }
        self.reported_rounds = Some(bound);
    }

    /// Returns the lower of `estimate` and the bound from a quorum's rounds.
    pub fn refine_estimate(&self, estimate: RoundEstimate) -> RoundEstimate {
        let reported = self.reported_rounds.filter(|reported| {
            reported.time > estimate.time
                && reported.round < estimate.get_round(&self.timing, reported.time)
        });
        reported.unwrap_or(estimate)
    }

    /// Records a synchronization whose requests were sent at `started_at` or later.
    pub fn complete_sync(&mut self, started_at: Duration) {
        self.synced = self.synced.max(Some((started_at, self.head)));
        self.needs_sync = false;
    }

    /// Paced rounds are a lower bound that also holds while the commit time stands still.
    fn measure_elapsed(&self, earlier: CheckpointPosition, later: CheckpointPosition) -> Duration {
        let round_count = later.commit_round.saturating_sub(earlier.commit_round);
        Duration::from_millis(later.commit_time_ms.saturating_sub(earlier.commit_time_ms))
            .max(self.timing.get_min_duration(round_count))
    }

    pub fn get_date(&self, position: CheckpointPosition) -> Duration {
        self.head_date.saturating_sub(self.measure_elapsed(position, self.head))
    }

    /// Returns the latest time at which `position` is known to have been the newest checkpoint.
    pub fn get_current_time(&self, position: CheckpointPosition) -> Duration {
        let synced = self.synced.filter(|&(_, head)| position >= head);
        self.get_date(position).max(synced.unwrap_or_default().0)
    }

    /// Returns the time until which `position` includes all that honest validators gave a plain
    /// receipt for, or streamed.
    pub fn get_inclusion_time(&self, position: CheckpointPosition) -> Duration {
        self.get_date(position).saturating_sub(self.round_duration * INCLUSION_ROUNDS)
    }

    /// Returns whether a validator that serves `position` as its newest checkpoint is behind. Its
    /// answer may have waited in the client for `local_delay`.
    pub fn is_stale(&self, position: CheckpointPosition, local_delay: Duration) -> bool {
        position.index + 1 != self.head.index
            && self.measure_elapsed(position, self.head) > self.timing.max_lag + local_delay
    }

    pub fn estimate_rounds(&self, position: CheckpointPosition) -> RoundEstimate {
        let round = position.commit_round + CERTIFICATE_LAG_ROUNDS;
        RoundEstimate { round, time: self.get_date(position) }
    }
}
