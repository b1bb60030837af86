//! What the sequencer knows of the ledger's deadlines, without taking its lock.

use std::sync::Arc;

use proofledger_ledger::{HeartbeatSamples, Ledger, UpgradeObstacle};
use proofledger_types::Round;

use crate::Congestion;

/// The ledger's position relative to its deadlines after one commit.
#[derive(Clone, Debug, Default)]
pub struct DeadlineClock {
    pub commit_round: Round,
    pub period_deadline: Round,
    pub congestion: Congestion,
    pub heartbeat_samples: Arc<HeartbeatSamples>,
    /// While it is present, own blocks withhold their support for the next protocol version.
    pub upgrade_obstacle: Option<UpgradeObstacle>,
    /// Present support still counts when the scheduled version is due.
    pub is_upgrade_near: bool,
}

impl DeadlineClock {
    pub fn new(ledger: &Ledger) -> Self {
        let status = ledger.get_status();
        Self {
            commit_round: status.commit_round,
            period_deadline: status.deadline_round,
            congestion: match ledger.is_saturated() {
                true if ledger.is_pause_requested() => Congestion::Saturated,
                true => Congestion::Paused,
                false => Congestion::None,
            },
            heartbeat_samples: ledger.heartbeat_samples().clone(),
            upgrade_obstacle: ledger.find_upgrade_obstacle(),
            is_upgrade_near: ledger.is_upgrade_near(),
        }
    }

    /// Replaces the clock with that of a later commit.
    pub fn advance(&mut self, next: Self) {
        if let Some(obstacle) = next.upgrade_obstacle.filter(|_| self.upgrade_obstacle.is_none()) {
            tracing::warn!("withholding support for the scheduled upgrade: {obstacle}");
        }
        *self = next;
    }
}
