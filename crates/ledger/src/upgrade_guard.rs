//! When a validator withholds its support, so that an upgrade waits for the next period.
//!
//! A validator that withholds still announces the version, so the condition does not depend on who
//! withholds: it ends as soon as a quorum of supporters signs blocks, whatever the stale ones do.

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

    /// Returns why this validator's next blocks must withhold their support, if they must.
    pub fn find_upgrade_obstacle(&self) -> Option<UpgradeObstacle> {
        if !self.is_upgrade_near() {
            return None;
        }
        let live_stake = self.sum_recent_support(LIVE_SUPPORT_ROUNDS);
        (live_stake < self.sum_supporting_stake() && !self.epoch.committee().is_quorum(live_stake))
            .then_some(UpgradeObstacle::StoppedSupporters)
    }
}
