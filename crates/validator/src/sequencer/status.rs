//! Whether the validator is ready, and what it reports about itself.

use std::time::Duration;

use proofledger_consensus::Consensus;
use proofledger_types::api::{ConsensusStatus, NodePhase, PeerStatus};
use proofledger_types::{QueueDelay, ValidatorIndex};
use tracing::info;

use super::Sequencer;
use super::lag::LagSample;
use crate::{DiskState, decode_stream_header};

/// The DAG is behind when an honest validator has proposed this many rounds above it.
const BEHIND_ROUNDS: u64 = 5;
/// The ledger is behind when this many commits await evaluation.
const BEHIND_COMMITS: usize = 20;
/// A block this many rounds below the DAG still tells the load of its author.
const RECENT_ROUNDS: u64 = 8;

impl<Ticket> Sequencer<Ticket> {
    pub fn consensus(&self) -> &Consensus {
        &self.core.consensus
    }

    pub fn get_status(&self) -> ConsensusStatus {
        let commit_index = self.core.consensus.commit_state().index();
        ConsensusStatus {
            phase: self.phase,
            round: self.core.consensus.highest_round(),
            commit_index,
            network_commit_index: self.core.catch_up.network_commit_index().max(commit_index),
            backfill_checkpoint_count: self.core.catch_up.count_missing_records(),
            queue_delay: self.get_queue_delay(),
            stall_delay: self.stall_delay,
            period_deadline_round: self.deadline_clock.period_deadline,
            recovery_wait: self.core.recovery.wait(),
        }
    }

    /// Sets whether the API's answers fail to reach the providers in time.
    pub fn set_api_saturated(&mut self, is_saturated: bool) {
        self.is_api_saturated = is_saturated;
    }

    /// Returns the `queue_delay` for the next own block.
    pub(super) fn get_queue_delay(&self) -> QueueDelay {
        let api_delay = if self.is_api_saturated { QueueDelay::SATURATED } else { QueueDelay(0) };
        self.mempool.queue_delay().max(api_delay)
    }

    /// Returns the status for clients. A validator that keeps up with the rounds, but sees them
    /// seconds after its peers, is isolated to them.
    pub fn get_serving_status(&self) -> ConsensusStatus {
        let is_late = self.phase == NodePhase::Ready && self.lag.is_lagging();
        ConsensusStatus {
            phase: if is_late { NodePhase::Isolated } else { self.phase },
            ..self.get_status()
        }
    }

    pub fn get_peer_statuses(&self) -> Vec<PeerStatus> {
        let get_status = |validator: ValidatorIndex| PeerStatus {
            validator,
            is_connected: self.core.is_connected[validator.to_usize()],
            round: self.core.consensus.get_accepted_round(validator),
            has_equivocated: self.core.consensus.has_equivocated(validator),
            queue_delay: self.find_queue_delay(validator),
        };
        self.core.epoch.committee().iter_validators().map(get_status).collect()
    }

    /// Returns the `queue_delay` in the newest block of `validator`, if that block is recent. During a
    /// stall that block is old, so the result is at least `stall_delay`.
    fn find_queue_delay(&self, validator: ValidatorIndex) -> Option<QueueDelay> {
        let (epoch, consensus) = (&self.core.epoch, &self.core.consensus);
        let block = consensus.get_latest_block(validator)?;
        (epoch.config().uses_streams && block.round() + RECENT_ROUNDS >= consensus.highest_round())
            .then(|| decode_stream_header(block, epoch.config()).queue_delay.max(self.stall_delay))
    }

    /// A slow disk or evaluator stops the blocks while the mempools are empty. Clients would take
    /// that for an idle network with a censor, and add copies to the overload.
    pub(super) fn update_stall_delay(&mut self, now: Duration) {
        let delay = self.log.get_delay(now).max(self.evaluation.get_evaluator_delay(now));
        let delay = QueueDelay::from_duration(delay);
        self.stall_delay = if delay >= QueueDelay::SATURATED { delay } else { QueueDelay(0) };
    }

    pub(super) fn update_phase(&mut self, now: Duration) {
        let is_behind = self.is_dag_behind() || self.evaluation.len() >= BEHIND_COMMITS;
        let commit_index = self.core.consensus.commit_state().index();
        self.catch_up_target = (!is_behind).then(|| self.catch_up_target.unwrap_or(commit_index));
        let is_catching_up =
            self.catch_up_target.is_none_or(|index| !self.evaluation.is_evaluated(index));
        let was_lagging = self.lag.is_lagging();
        let sample = self.build_lag_sample();
        let is_lagging = self.lag.observe_sample(now, sample);
        if is_lagging != was_lagging {
            info!(is_lagging, "the lag behind the peers changed");
        }
        let is_unordered =
            is_lagging && sample.count_lag_rounds() > self.core.epoch.parameters().gc_depth;
        if is_unordered && !self.is_unordered {
            self.mempool.refuse_evidence_clients();
        }
        self.is_unordered = is_unordered;
        let phase = match self.core.recovery.disk_state() {
            _ if is_catching_up || self.core.boundary.is_stopping() => NodePhase::CatchingUp,
            _ if self.core.recovery.is_disk_lost() => NodePhase::Recovering,
            DiskState::Unconfirmed | DiskState::Lost => NodePhase::Starting,
            _ if !self.core.has_connected_quorum() => NodePhase::Isolated,
            _ if self.pacing.is_stalled(now, self.core.epoch.parameters()) => NodePhase::Isolated,
            DiskState::Confirmed => NodePhase::Ready,
        };
        if phase != self.phase {
            info!(?phase, round = self.core.consensus.highest_round().0, "the phase changed");
            self.phase = phase;
        }
    }

    fn build_lag_sample(&self) -> LagSample {
        let state = self.core.consensus.commit_state();
        LagSample {
            own_round: self.core.consensus.own_round(),
            committed_round: state.get_committed_round(self.core.own_index),
            leader_round: state.leader_round(),
            epoch_first_round: self.core.epoch.descriptor().first_round,
            round_duration: self.pacing.round_duration(),
        }
    }

    pub(super) fn is_dag_behind(&self) -> bool {
        let round = self.core.consensus.highest_round() + BEHIND_ROUNDS;
        self.core.has_network_reached(round)
            || self.config.chain.latest_epoch().descriptor().first_round > round
    }
}
