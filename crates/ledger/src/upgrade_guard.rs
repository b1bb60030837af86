//! When a validator withholds its support, so that an upgrade waits for the next period.
//!
//! The rules for closing an epoch are released and cannot change: a validator with an older binary
//! evaluates the closing commit too. But under those rules a block without an announcement withdraws
//! its author's support, so validators can avoid a harmful close without a new rule.

use crate::Ledger;

/// A supporter without a committed block in this many rounds may have stopped.
const LIVE_SUPPORT_ROUNDS: u64 = 10;

/// The reason why the scheduled version must not start when the open period closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpgradeObstacle {
    #[error("the supporters that still sign blocks are no quorum")]
    StoppedSupporters,
}

impl Ledger {
    /// Returns whether present support would still count when the scheduled version is due.
    pub fn is_upgrade_near(&self) -> bool {
        let expiry_round =
            self.state.commit.leader_round + self.epoch.config().support_lifetime_rounds;
        self.get_imminent_version().is_some() && expiry_round >= self.get_period_deadline()
    }

    /// Returns why this validator's next blocks must not announce the next version, if they must not.
    pub fn find_upgrade_obstacle(&self) -> Option<UpgradeObstacle> {
        if !self.is_upgrade_near() {
            return None;
        }
        // A withdrawal leaves no entry, so this holds until the stopped supporters expire or return.
        let live_stake = self.sum_recent_support(LIVE_SUPPORT_ROUNDS);
        (live_stake < self.sum_supporting_stake() && !self.epoch.committee().is_quorum(live_stake))
            .then_some(UpgradeObstacle::StoppedSupporters)
    }
}
