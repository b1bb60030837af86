//! When a validator withholds its support, so that an upgrade waits for the next period.
//!
//! The rules for closing an epoch are released and cannot change: a validator with an older binary
//! evaluates the closing commit too. But under those rules a block without an announcement withdraws
//! its author's support, so validators can avoid a harmful close without a new rule.

use proofledger_types::MarketOperation;
use proofledger_types::api::Rejection;

use crate::Ledger;
use crate::checks::require;

/// A supporter without a committed block in this many rounds may have stopped.
const LIVE_SUPPORT_ROUNDS: u64 = 10;
/// The time to order an operation, and then the withdrawals that it causes.
const WITHDRAWAL_ROUNDS: u64 = 20;

/// The reason why the scheduled version must not start when the open period closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpgradeObstacle {
    #[error("the supporters that still sign blocks are no quorum")]
    StoppedSupporters,
    #[error(
        "the market may have released and then moved a slot in this period, and the end of \
         protocol version 1 would return that slot to its previous provider"
    )]
    MovedRelease,
}

impl Ledger {
    /// Returns why this validator's next blocks must not announce the next version, if they must not.
    pub fn find_upgrade_obstacle(&self) -> Option<UpgradeObstacle> {
        let config = self.epoch.config();
        self.get_imminent_version()
            .filter(|_| self.is_deadline_within(config.support_lifetime_rounds))?;
        // A withdrawal leaves no entry, so this holds until the stopped supporters expire or return.
        let live_stake = self.sum_recent_support(LIVE_SUPPORT_ROUNDS);
        if live_stake < self.sum_supporting_stake() && !self.epoch.committee().is_quorum(live_stake)
        {
            return Some(UpgradeObstacle::StoppedSupporters);
        }
        let market = &self.state.market;
        (!config.requires_acceptance && market.may_have_moved_release(config, &self.accounts))
            .then_some(UpgradeObstacle::MovedRelease)
    }

    /// Refuses a move that could be ordered too late for validators to withdraw their support.
    /// Only admission applies this.
    pub(crate) fn check_late_move(&self, operation: &MarketOperation) -> Result<(), Rejection> {
        let is_late_move = matches!(operation, MarketOperation::MoveSlot { .. })
            && !self.epoch.config().requires_acceptance
            && self.get_due_version().is_some()
            && self.is_deadline_within(WITHDRAWAL_ROUNDS);
        require(!is_late_move, Rejection::NotReady)
    }

    fn is_deadline_within(&self, round_count: u64) -> bool {
        self.state.commit.leader_round + round_count >= self.get_period_deadline()
    }
}
