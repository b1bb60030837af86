//! Decides whether the validator can give clients timely receipts, without comparing clocks.
//!
//! Behind a slow link, rounds and commits arrive at the usual rate, so nothing in them looks old.
//! But the peers receive the own blocks long after they have passed those rounds, and the commits
//! show that distance.
//!
//! After an absence, the messages that waited look like progress, so only the commit of a new own
//! block shows that the validator is back. If the network has continued meanwhile, the submissions
//! from before must be ordered too: witnesses promise nothing while one of their fragments is
//! overdue, and new clients would wait behind them. The suspensions for forwarding those fragments
//! must have ended as well.

use std::time::Duration;

use proofledger_types::Round;

/// Own blocks are late if they are committed this many rounds and this long after their round.
const MAX_LAG_ROUNDS: u64 = 16;
const MAX_LAG: Duration = Duration::from_secs(2);
/// A fragment is overdue after 16 rounds. An absence of more than this many leaves it too few, and so
/// can a pause of the process that lasts this long.
const MAX_HARMLESS_ROUNDS: u64 = 8;
const MAX_HARMLESS_PAUSE: Duration = Duration::from_secs(1);
/// An overload can keep old submissions queued, so they prolong the lag by at most this many rounds.
/// Every fragment from before the absence has expired by then.
const MAX_DRAINING_ROUNDS: u64 = 64;

#[derive(Clone, Copy, Default)]
pub(super) struct LagSample {
    pub own_round: Round,
    /// The highest committed own block, or 0 if the epoch has none.
    pub committed_round: Round,
    pub leader_round: Round,
    pub epoch_first_round: Round,
    pub round_duration: Duration,
    /// The own round at the admission of the oldest submission in the mempool.
    pub oldest_admitted_round: Option<Round>,
    /// Witnesses may refuse to promise a new own fragment.
    pub expects_refusal: bool,
    /// The validator is catching up, or no round has begun for a while.
    pub is_absent: bool,
}

impl LagSample {
    /// Returns how far the last leader is above the highest committed own block.
    pub fn count_lag_rounds(&self) -> u64 {
        self.leader_round.saturating_sub(self.committed_round.max(self.epoch_first_round))
    }
}

#[derive(Default)]
pub(super) struct LagDetector {
    sampled_at: Option<Duration>,
    /// The validator lags until an own block of this round or a later one is committed.
    required_round: Option<Round>,
    /// It has been absent, and no own block of this round or a later one is committed yet.
    return_round: Option<Round>,
    /// It also lags while it holds a submission from the first of these rounds or earlier, or
    /// `expects_refusal`, until a leader of the second is committed.
    draining: Option<(Round, Round)>,
}

impl LagDetector {
    /// Returns whether the validator lags. A gap between two calls counts as a pause of the process.
    pub fn observe_sample(&mut self, now: Duration, sample: LagSample) -> bool {
        let LagSample { own_round, committed_round, leader_round, .. } = sample;
        let round_count = sample.count_lag_rounds();
        let lag = sample.round_duration.saturating_mul(round_count.try_into().unwrap_or(u32::MAX));
        let pause = now.saturating_sub(self.sampled_at.replace(now).unwrap_or(now));
        if pause > MAX_LAG || sample.is_absent {
            self.required_round = Some(own_round + 1);
        } else if round_count > MAX_LAG_ROUNDS && lag > MAX_LAG {
            self.required_round = self.required_round.max(Some(committed_round + 1));
        }
        let pause_round = (pause > MAX_HARMLESS_PAUSE).then_some(own_round + 1);
        self.return_round = self.return_round.max(self.required_round).max(pause_round);
        if self.return_round.is_some() && round_count > MAX_HARMLESS_ROUNDS {
            self.draining = Some((own_round, leader_round + MAX_DRAINING_ROUNDS));
        }
        self.required_round.take_if(|required_round| committed_round >= *required_round);
        self.return_round.take_if(|return_round| committed_round >= *return_round);
        self.draining.take_if(|&mut (last_round, end_round)| {
            let is_drained = sample.oldest_admitted_round.is_none_or(|round| round > last_round);
            leader_round >= end_round || is_drained && !sample.expects_refusal
        });
        self.is_lagging()
    }

    pub fn is_lagging(&self) -> bool {
        self.required_round.is_some() || self.draining.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is the time in seconds, and the own, committed, leader and first round.
    fn observe_steps<const N: usize>(round_ms: u64, steps: [[u64; 5]; N]) -> [bool; N] {
        let mut detector = LagDetector::default();
        steps.map(|[seconds, own, committed, leader, first]| {
            let sample = LagSample {
                own_round: Round(own),
                committed_round: Round(committed),
                leader_round: Round(leader),
                epoch_first_round: Round(first),
                round_duration: Duration::from_millis(round_ms),
                ..LagSample::default()
            };
            detector.observe_sample(Duration::from_secs(seconds), sample)
        })
    }

    #[test]
    fn lag_needs_both_many_rounds_and_a_long_time() {
        assert_eq!(observe_steps(10, [[0, 202, 100, 200, 1]]), [false]);
        assert_eq!(observe_steps(1000, [[0, 202, 195, 200, 1]]), [false]);
        assert_eq!(
            observe_steps(50, [[0, 202, 100, 200, 1], [1, 222, 219, 220, 1]]),
            [true, false]
        );
    }

    #[test]
    fn only_a_lagging_validator_lags_at_the_start_of_an_epoch() {
        assert_eq!(observe_steps(50, [[0, 202, 199, 200, 1], [1, 203, 0, 200, 201]]), [false; 2]);
        assert_eq!(observe_steps(50, [[0, 202, 100, 200, 1], [1, 203, 0, 200, 201]]), [true; 2]);
    }

    #[test]
    fn pause_is_a_lag_until_a_later_own_block_is_committed() {
        let steps = [[0, 12, 9, 10, 1], [9, 13, 10, 11, 1], [9, 16, 13, 14, 1], [9, 17, 14, 15, 1]];
        assert_eq!(observe_steps(50, steps), [false, true, true, false]);
    }

    #[test]
    fn short_pause_is_a_lag_only_if_the_network_has_continued() {
        for (pause_ms, leader_round, expected) in
            [(1500, 20, true), (1500, 15, false), (900, 20, false)]
        {
            let [own_round, committed_round, leader_round] = [10, 8, leader_round].map(Round);
            let oldest_admitted_round = Some(own_round);
            let sample = LagSample {
                own_round,
                committed_round,
                oldest_admitted_round,
                ..LagSample::default()
            };
            let mut detector = LagDetector::default();
            assert!(!detector.observe_sample(Duration::ZERO, sample));
            let (now, sample) =
                (Duration::from_millis(pause_ms), LagSample { leader_round, ..sample });
            assert_eq!(detector.observe_sample(now, sample), expected, "{pause_ms} ms");
        }
    }

    #[test]
    fn old_submissions_prolong_the_lag_for_a_limited_time_if_the_network_has_continued() {
        for (leader_round, admitted_round, expects_refusal, round, expected) in [
            (50, 10, false, 53, true),
            (50, 11, false, 53, false),
            (50, 11, true, 53, true),
            (50, 10, true, 50 + MAX_DRAINING_ROUNDS, false),
            (8, 10, true, 53, false),
        ] {
            let mut detector = LagDetector::default();
            let oldest_admitted_round = Some(Round(admitted_round));
            let [own_round, leader_round, round] = [10, leader_round, round].map(Round);
            let sample = LagSample {
                own_round,
                leader_round,
                oldest_admitted_round,
                expects_refusal,
                ..LagSample::default()
            };
            assert!(
                detector.observe_sample(Duration::ZERO, LagSample { is_absent: true, ..sample })
            );
            let sample = LagSample {
                own_round: round,
                committed_round: round,
                leader_round: round,
                ..sample
            };
            assert_eq!(detector.observe_sample(Duration::ZERO, sample), expected, "round {round}");
        }
    }
}
