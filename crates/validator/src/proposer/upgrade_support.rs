//! Whether an own block withholds its support for the next protocol version.
//!
//! The ledger notices a stopped supporter only after 10 rounds of commits. The newest blocks show
//! it sooner, while own blocks can still reach the commit that would close the epoch.

use std::collections::BTreeMap;

use proofledger_ledger::{UpgradeObstacle, split_payload};
use proofledger_types::{Round, StakeTally, ValidatorIndex};
use tracing::warn;

use super::Proposer;
use crate::follower::Follower;

/// A validator whose newest block is this many rounds below an own proposal may have stopped.
const STALE_BLOCK_ROUNDS: u64 = 3;
/// From this lag on, the ledger also takes a supporter for stopped.
const STOPPED_LAG_ROUNDS: u64 = 14;

/// An adaptive failure detector for supporters. With a fixed timeout, needed ones that often lag
/// would delay the upgrade at every deadline.
#[derive(Default)]
pub(super) struct StopDetector {
    /// The round of each supporter's newest block at the last own proposal, and its lag at that time.
    last_samples: BTreeMap<ValidatorIndex, (Round, u64)>,
    /// The greatest lag at which a supporter was taken for stopped, but then signed another block.
    false_positive_lag_rounds: u64,
    /// A stale supporter was needed at the last check.
    is_needed: bool,
}

impl StopDetector {
    /// Records that the newest block of `author` has `block_round` at the own proposal of `round`.
    /// Returns whether `author` may have stopped.
    fn detect_stop(&mut self, author: ValidatorIndex, block_round: Round, round: Round) -> bool {
        let lag_rounds = round.saturating_sub(block_round);
        if let Some((last_round, last_lag_rounds)) =
            self.last_samples.insert(author, (block_round, lag_rounds))
            && block_round > last_round
            && (self.get_timeout_rounds()..STOPPED_LAG_ROUNDS).contains(&last_lag_rounds)
        {
            self.false_positive_lag_rounds = last_lag_rounds;
        }
        lag_rounds >= self.get_timeout_rounds()
    }

    fn get_timeout_rounds(&self) -> u64 {
        (2 * self.false_positive_lag_rounds).clamp(STALE_BLOCK_ROUNDS, STOPPED_LAG_ROUNDS)
    }
}

impl<Ticket> Proposer<Ticket> {
    /// Returns whether the own block at `round` must withhold its support.
    pub(super) fn must_withhold_support(&mut self, follower: &Follower, round: Round) -> bool {
        follower.deadline_clock().is_upgrade_near && self.needs_stale_supporter(follower, round)
            || follower.deadline_clock().upgrade_obstacle.is_some()
    }

    /// A validator that withholds its support still counts as a supporter.
    fn needs_stale_supporter(&mut self, follower: &Follower, round: Round) -> bool {
        let (epoch, own_index) = (&self.epoch, self.own_index);
        let (committee, config) = (epoch.committee(), epoch.config());
        let supporting_blocks = committee
            .iter_validators()
            .filter_map(|author| follower.consensus().get_latest_block(author))
            .filter(|block| round < block.round() + config.support_lifetime_rounds)
            .filter(|block| {
                split_payload(block.payload(), config).is_some_and(|(header, _)| {
                    header.get_announced_version(config) > Some(config.version)
                })
            });
        let (stale, live): (Vec<_>, Vec<_>) = supporting_blocks.partition(|block| {
            block.author() != own_index
                && self.stop_detector.detect_stop(block.author(), block.round(), round)
        });
        let live_authors = live.iter().map(|block| block.author());
        let live_stake =
            StakeTally::from_validators(committee, live_authors.chain([own_index])).stake();
        let is_needed = !stale.is_empty() && !committee.is_quorum(live_stake);
        if !std::mem::replace(&mut self.stop_detector.is_needed, is_needed) && is_needed {
            let obstacle = UpgradeObstacle::StoppedSupporters;
            warn!("withholding support for the scheduled upgrade: {obstacle}");
        }
        is_needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: ValidatorIndex = ValidatorIndex(0);

    /// Returns the lag at which a stop is detected, after pauses of another supporter that reached
    /// each of `peak_lags`.
    fn measure_timeout(peak_lags: &[u64]) -> u64 {
        let (mut detector, mut block_round) = (StopDetector::default(), Round(10));
        for &peak_lag in peak_lags {
            (1..=peak_lag)
                .for_each(|lag| _ = detector.detect_stop(FIRST, block_round, block_round + lag));
            block_round += peak_lag;
        }
        detector.detect_stop(FIRST, block_round, block_round + 1);
        (1..)
            .find(|&lag| detector.detect_stop(ValidatorIndex(1), block_round, block_round + lag))
            .unwrap()
    }

    #[test]
    fn timeout_doubles_only_after_a_false_positive() {
        assert_eq!(measure_timeout(&[1, 2, 2]), 3);
        assert_eq!(measure_timeout(&[3]), 6);
        assert_eq!(measure_timeout(&[3, 5, 1]), 6);
        assert_eq!(measure_timeout(&[3, 6]), 12);
        assert_eq!(measure_timeout(&[3, 6, 12]), STOPPED_LAG_ROUNDS);
    }

    #[test]
    fn restart_leaves_the_timeout_unchanged() {
        assert_eq!(measure_timeout(&[STOPPED_LAG_ROUNDS, 50]), 3);
    }
}
