//! Dates certified checkpoints on the local monotonic clock.
//!
//! A *survey* asks every validator for its newest certificate, and completes when more than 1/3 of
//! stake has answered. It anchors the clock. Later checkpoints are dated by how far the chain has
//! advanced since, so a validator that serves every checkpoint late is recognized as stale. Only
//! differences of commit times are used, so no wall clock needs to be right.
//!
//! A client that reaches at most 1/3 of stake keeps surveying, and dates checkpoints by arrival.

use std::time::Duration;

use proofledger_types::{Checkpoint, CheckpointIndex, Round};

use super::Timing;

/// Rounds from a leader to the certificate of its checkpoint, and one for the next block.
const CERTIFICATE_LAG_ROUNDS: u64 = 4;
/// What was receipted or streamed is in every checkpoint certified this many rounds later: one or
/// two rounds to its leader, three to the certificate, and slack.
const INCLUSION_ROUNDS: u32 = 7;
/// A survey after this many poll intervals bounds the error that clock drift accumulates.
const SURVEY_INTERVAL_POLLS: u32 = 64;

/// The position of a checkpoint in the chain and in time.
#[derive(Clone, Copy, Debug, Default)]
pub struct CheckpointPosition {
    pub index: CheckpointIndex,
    pub commit_round: Round,
    pub commit_time_ms: u64,
}

impl From<&Checkpoint> for CheckpointPosition {
    fn from(&Checkpoint { index, commit_round, commit_time_ms, .. }: &Checkpoint) -> Self {
        Self { index, commit_round, commit_time_ms }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ChainClock {
    timing: Timing,
    /// The newest certified checkpoint seen.
    pub head: CheckpointPosition,
    /// When the certificate of `head` was first available from any validator.
    pub head_created_at: Duration,
    /// How much longer than usual the certificate of `head` took after its commit.
    certificate_delay: Duration,
    /// The recent duration of a round.
    round_duration: Duration,
    first_observed_at: Option<Duration>,
    /// When the last completed survey started.
    surveyed_at: Option<Duration>,
    pub is_survey_needed: bool,
}

impl ChainClock {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            head: CheckpointPosition::default(),
            head_created_at: Duration::ZERO,
            certificate_delay: Duration::ZERO,
            round_duration: timing.round_interval * 2,
            first_observed_at: None,
            surveyed_at: None,
            is_survey_needed: false,
        }
    }

    pub fn is_anchored(&self) -> bool {
        self.surveyed_at.is_some()
    }

    /// Returns whether sessions can start: the first survey has completed, or has waited for
    /// `survey_timeout` since its first answer. A stale status wastes work, but loses no proof.
    pub fn is_usable(&self, now: Duration, survey_timeout: Duration) -> bool {
        self.is_anchored()
            || self.first_observed_at.is_some_and(|time| now >= time + survey_timeout)
    }

    /// Records the newest certified checkpoint of one validator.
    pub fn observe_checkpoint(&mut self, now: Duration, position: CheckpointPosition) {
        self.first_observed_at.get_or_insert(now);
        if position.index > self.head.index {
            self.advance_head(now, position);
        }
        let survey_age = now.saturating_sub(self.surveyed_at.unwrap_or_default());
        self.is_survey_needed |= now > self.get_current_time(self.head) + self.timing.max_lag
            || survey_age > self.timing.poll_interval * SURVEY_INTERVAL_POLLS;
    }

    fn advance_head(&mut self, now: Duration, position: CheckpointPosition) {
        let previous = std::mem::replace(&mut self.head, position);
        let Some(surveyed_at) = self.surveyed_at else {
            self.head_created_at = now;
            return;
        };
        let elapsed = self.measure_elapsed(previous, position);
        let created_at = self.head_created_at.saturating_add(elapsed);
        // The commit time jumped, or the local clock was suspended.
        self.is_survey_needed |= created_at > now + self.timing.max_lag;
        self.head_created_at = created_at.max(surveyed_at).min(now);
        // The delay decays by 1/128 of the elapsed time, which is faster than any clock drifts.
        self.certificate_delay = (self.certificate_delay + self.head_created_at)
            .saturating_sub(created_at.saturating_add(elapsed / 128));
        if position.commit_time_ms == previous.commit_time_ms {
            self.certificate_delay = Duration::ZERO;
        }

        let round_count = position.commit_round.saturating_sub(previous.commit_round);
        if let Some(sample) = elapsed.checked_div(round_count.try_into().unwrap_or(u32::MAX)) {
            self.round_duration = (self.round_duration + sample.min(self.round_duration * 4)) / 2;
            self.round_duration = self.round_duration.min(self.timing.round_interval * 64);
        }
    }

    /// Records that more than 1/3 of stake has answered the survey that began at `started_at`.
    pub fn complete_survey(&mut self, started_at: Duration) {
        self.surveyed_at = self.surveyed_at.max(Some(started_at));
        self.is_survey_needed = false;
    }

    /// Paced rounds are a lower bound that also holds while the commit time stands still.
    fn measure_elapsed(&self, earlier: CheckpointPosition, later: CheckpointPosition) -> Duration {
        let round_count = later.commit_round.saturating_sub(earlier.commit_round);
        Duration::from_millis(later.commit_time_ms.saturating_sub(earlier.commit_time_ms))
            .max(self.timing.get_min_duration(round_count))
    }

    /// Returns when the certificate of `position` was first available.
    pub fn get_creation_time(&self, position: CheckpointPosition) -> Duration {
        self.head_created_at.saturating_sub(self.measure_elapsed(position, self.head))
    }

    /// Returns the latest time at which `position` is known to have been the newest checkpoint.
    pub fn get_current_time(&self, position: CheckpointPosition) -> Duration {
        let surveyed_at = self.surveyed_at.filter(|_| position.index >= self.head.index);
        self.get_creation_time(position).max(surveyed_at.unwrap_or_default())
    }

    /// Returns the time until which `position` includes all that honest validators receipted or
    /// streamed.
    pub fn get_inclusion_time(&self, position: CheckpointPosition) -> Duration {
        let delay = self.certificate_delay.min(2 * self.timing.poll_interval);
        self.get_creation_time(position)
            .saturating_sub(delay + self.round_duration * INCLUSION_ROUNDS)
    }

    /// Returns whether a validator that serves `position` as its newest checkpoint is behind.
    pub fn is_stale(&self, position: CheckpointPosition) -> bool {
        position.index + 1 < self.head.index
            && self.measure_elapsed(position, self.head) > self.timing.max_lag
    }

    /// Returns the earliest time at which a new submission can miss `deadline_round`.
    pub fn get_earliest_time(&self, deadline_round: Round) -> Duration {
        let next_round = self.head.commit_round + CERTIFICATE_LAG_ROUNDS;
        self.head_created_at
            + self.timing.get_min_duration(deadline_round.saturating_sub(next_round))
    }
}
