//! Whether the node is ready, and what it reports about itself.

use std::ops::RangeInclusive;
use std::time::Duration;

use proofledger_consensus::Consensus;
use proofledger_types::api::{ConsensusStatus, Membership, NodePhase, PeerStatus};
use proofledger_types::{CheckpointIndex, QueueDelay, ValidatorIndex};
use tracing::info;

use super::Sequencer;
use crate::decode_stream_header;
use crate::proposer::Proposer;

/// A block this many rounds below the DAG still tells the load of its author.
const RECENT_ROUNDS: u64 = 8;

impl<Ticket> Sequencer<Ticket> {
    pub fn consensus(&self) -> &Consensus {
        self.follower.consensus()
    }

    pub fn get_status(&self) -> ConsensusStatus {
        let (follower, proposer) = (&self.follower, self.proposer.as_ref());
        let commit_index = self.consensus().commit_state().index();
        let queue_delay = proposer.map(Proposer::get_queue_delay).unwrap_or_default();
        ConsensusStatus {
            phase: self.phase,
            round: self.consensus().highest_round(),
            commit_index,
            network_commit_index: follower.get_network_commit_index().max(commit_index),
            backfill_checkpoint_count: follower.count_missing_records(),
            queue_delay: queue_delay.max(self.uplink_delay),
            stall_delay: self.stall_delay,
            promise_delay: self.promise_delay,
            heartbeats: proposer.map(Proposer::get_heartbeat_status).unwrap_or_default(),
            membership: self.membership,
            period_deadline_round: follower.deadline_clock().period_deadline,
            is_history_confirmed: follower.is_history_confirmed(),
            recovery_wait: follower
                .get_restart_wait()
                .or(proposer.and_then(Proposer::get_recovery_wait)),
        }
    }

    /// Leaves the records of `ranges`, which must be disjoint, out of `backfill_checkpoint_count`.
    /// They are still fetched if a peer holds them.
    pub fn set_lost_history_ranges(&mut self, ranges: Vec<RangeInclusive<CheckpointIndex>>) {
        self.follower.set_lost_history_ranges(ranges);
    }

    /// Returns how far admission must limit new challenges and acceptances.
    pub fn get_congestion(&self, now: Duration) -> crate::Congestion {
        let proposer = self.proposer.as_ref();
        proposer.map(|proposer| proposer.get_congestion(&self.follower, now)).unwrap_or_default()
    }

    /// Returns the status for clients. A validator that keeps up with the rounds, but sees them
    /// seconds after its peers, is isolated to them.
    pub fn get_serving_status(&self) -> ConsensusStatus {
        let is_late = self.phase == NodePhase::Ready
            && self.proposer.as_ref().is_some_and(Proposer::is_lagging);
        ConsensusStatus {
            phase: if is_late { NodePhase::Isolated } else { self.phase },
            ..self.get_status()
        }
    }

    pub fn get_peer_statuses(&self) -> Vec<PeerStatus> {
        let get_status = |validator: ValidatorIndex| PeerStatus {
            validator: self.epoch().get_id(validator),
            is_connected: self.follower.is_connected(validator),
            round: self.consensus().get_accepted_round(validator),
            has_equivocated: self.consensus().has_equivocated(validator),
            queue_delay: self.find_queue_delay(validator),
            restart_vote: self.follower.get_restart_vote(validator),
        };
        self.epoch().committee().iter_validators().map(get_status).collect()
    }

    /// Returns the `queue_delay` in the newest block of `validator`, if that block is recent. During a
    /// stall that block is old, so the result is at least `stall_delay`.
    fn find_queue_delay(&self, validator: ValidatorIndex) -> Option<QueueDelay> {
        let (epoch, consensus) = (self.epoch(), self.consensus());
        let block = consensus.get_latest_block(validator)?;
        (block.round() + RECENT_ROUNDS >= consensus.highest_round())
            .then(|| decode_stream_header(block, epoch.config()).queue_delay.max(self.stall_delay))
    }

    pub(super) fn update_status(&mut self, now: Duration) {
        let is_current = |phase| matches!(phase, NodePhase::Ready | NodePhase::Standby);
        let was_current = is_current(self.phase);
        self.update_phase(now);
        if is_current(self.phase) {
            self.follower.sync_replayed_history(was_current);
        }
        let membership = self.find_membership();
        if std::mem::replace(&mut self.membership, membership) != membership {
            info!("this node is {membership}");
        }
        self.update_stall_delay(now);
        self.update_uplink_delay(now);
        let proposer = self.proposer.as_ref();
        self.promise_delay = proposer.map(|it| it.get_promise_delay(now)).unwrap_or_default();
    }

    /// An uplink fills before the mempool has a queue. Clients would take that for a slow validator, avoid
    /// it for long, and fill the uplinks of its neighbors. Only the mempool saturates, because only that
    /// moves deadlines for the clients that then send less.
    fn update_uplink_delay(&mut self, now: Duration) {
        let delay = self.proposer.as_ref().map(|proposer| proposer.get_uplink_delay(now));
        let max_delay = QueueDelay(QueueDelay::SATURATED.0 - 1);
        self.uplink_delay = QueueDelay::from_duration(delay.unwrap_or_default()).min(max_delay);
    }

    /// A slow disk or evaluator stops the blocks while the mempools are empty. Clients would take
    /// that for an idle network with a censor, and add copies to the overload.
    fn update_stall_delay(&mut self, now: Duration) {
        let (log, evaluation) = (self.follower.log(), self.follower.evaluation());
        let delay = log.get_delay(now).max(evaluation.get_evaluator_delay(now));
        let delay = QueueDelay::from_duration(delay);
        self.stall_delay = if delay >= QueueDelay::SATURATED { delay } else { QueueDelay(0) };
    }

    pub(super) fn update_phase(&mut self, now: Duration) {
        let is_catching_up =
            self.follower.update_catch_up_target(self.membership == Membership::Observer);
        let phase_without_proposer = self.get_follower_phase(now);
        let proposer_phase = self.proposer.as_mut().map(|proposer| {
            proposer.update_lag(&self.follower, now);
            proposer.get_phase(now)
        });
        let phase = match proposer_phase.unwrap_or(phase_without_proposer) {
            _ if self.follower.has_applied_manifest() => NodePhase::Starting,
            _ if is_catching_up || self.follower.is_stopping() || !self.follower.is_live() => {
                NodePhase::CatchingUp
            }
            NodePhase::Ready if !self.follower.has_connected_quorum() => NodePhase::Isolated,
            NodePhase::Ready if !self.follower.is_history_confirmed() => NodePhase::Starting,
            phase => phase,
        };
        if phase != self.phase {
            info!(?phase, round = self.consensus().highest_round().0, "the phase changed");
            self.phase = phase;
        }
    }
}
