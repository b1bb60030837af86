//! Whether the validator is ready, and what it reports about itself.

use std::time::Duration;

use proofledger_consensus::Consensus;
use proofledger_types::api::{ConsensusStatus, NodePhase, PeerStatus};
use proofledger_types::{Round, Stake, ValidatorIndex};
use tracing::info;

use super::Sequencer;
use crate::DiskState;

/// The DAG is behind when an honest validator has proposed this many rounds above it.
const BEHIND_ROUNDS: u64 = 5;
/// The ledger is behind when this many commits await evaluation.
const BEHIND_COMMITS: usize = 20;

impl<Ticket> Sequencer<Ticket> {
    pub fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    pub fn get_status(&self) -> ConsensusStatus {
        let commit_index = self.consensus.commit_state().index();
        ConsensusStatus {
            phase: self.phase,
            round: self.consensus.highest_round(),
            commit_index,
            network_commit_index: self.catch_up.network_commit_index().max(commit_index),
            backfill_checkpoint_count: self.catch_up.count_missing_records(),
            recovery_wait: self.recovery.wait(),
        }
    }

    pub fn get_peer_statuses(&self) -> Vec<PeerStatus> {
        let get_status = |validator: ValidatorIndex| PeerStatus {
            validator,
            is_connected: self.is_connected[validator.to_usize()],
            round: self.consensus.get_accepted_round(validator),
            has_equivocated: self.consensus.has_equivocated(validator),
        };
        self.epoch.committee().iter_validators().map(get_status).collect()
    }

    pub(super) fn update_phase(&mut self, now: Duration) {
        let connected_stake = self.sum_stake(|validator| self.is_connected[validator.to_usize()]);
        let phase = match self.recovery.disk_state() {
            _ if self.is_dag_behind() || self.evaluation.len() >= BEHIND_COMMITS => {
                NodePhase::CatchingUp
            }
            _ if self.recovery.is_disk_lost() => NodePhase::Recovering,
            DiskState::Unconfirmed | DiskState::Lost => NodePhase::Starting,
            _ if !self.epoch.committee().is_quorum(connected_stake) => NodePhase::Isolated,
            _ if self.pacing.is_stalled(now, self.epoch.parameters()) => NodePhase::Isolated,
            DiskState::Confirmed => NodePhase::Ready,
        };
        if phase != self.phase {
            info!(?phase, round = self.consensus.highest_round().0, "the phase changed");
            self.phase = phase;
        }
    }

    pub(super) fn is_dag_behind(&self) -> bool {
        self.has_network_reached(self.consensus.highest_round() + BEHIND_ROUNDS)
    }

    /// Returns whether more than 1/3 of stake has signed a block at or above `round`.
    pub(super) fn has_network_reached(&self, round: Round) -> bool {
        self.epoch.committee().exceeds_one_third(self.sum_stake(|validator| {
            self.consensus.get_latest_block(validator).is_some_and(|block| block.round() >= round)
        }))
    }

    fn sum_stake(&self, is_included: impl Fn(ValidatorIndex) -> bool) -> Stake {
        let committee = self.epoch.committee();
        let included = committee.iter_validators().filter(|&validator| is_included(validator));
        included.map(|validator| committee.get_stake(validator)).sum()
    }
}
