//! Records where the chain continued after `recover`. No verdict depends on it.

use proofledger_types::{MAX_RECOVERY_POINTS, RecoveryPoint, StakeTally, ValidatorIndex};

use crate::{Ledger, OrderedCommit};

impl Ledger {
    /// Makes `commit` a point if its authors with more than 1/3 of stake announce a recovery whose time
    /// is after that of the last point, and not after that of `commit`.
    pub(crate) fn record_recovery(
        &mut self,
        commit: &OrderedCommit,
        announcements: impl Iterator<Item = (ValidatorIndex, u64)>,
    ) {
        let (committee, points) = (self.epoch.committee(), &mut self.state.recovery_points);
        let last_ms = points.last().map_or(0, |point| point.commit_time_ms);
        let mut announcements = announcements
            .filter(|&(_, start_ms)| last_ms < start_ms && start_ms <= commit.time_ms)
            .peekable();
        if !self.epoch.config().has_recovery_cutoffs || announcements.peek().is_none() {
            return;
        }
        let tally = StakeTally::from_validators(committee, announcements.map(|(author, _)| author));
        if committee.exceeds_one_third(tally.stake()) {
            points.push(RecoveryPoint {
                commit_round: commit.leader_round,
                commit_time_ms: commit.time_ms,
            });
            points.drain(..points.len().saturating_sub(MAX_RECOVERY_POINTS));
        }
    }
}
