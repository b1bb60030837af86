//! Connects the recovery of the signing floor to the peers and the log.

use std::time::Duration;

use proofledger_consensus::Message;
use proofledger_types::{Round, ValidatorIndex};

use super::Proposer;
use crate::follower::Follower;
use crate::{PeerMessage, RecoveryAnswer};

impl<Ticket> Proposer<Ticket> {
    pub(super) fn send_recovery_query(&mut self, follower: &mut Follower, peer: ValidatorIndex) {
        if follower.is_connected(peer) && self.recovery.needs_answer(peer) {
            follower.send_message(peer, PeerMessage::RecoveryQuery);
        }
    }

    pub fn answer_recovery_query(&mut self, follower: &mut Follower, peer: ValidatorIndex) {
        let consensus = follower.consensus();
        // A lost disk knows its own round only from a peer, and the parents of that block may be lost.
        let own_round = if self.recovery.is_disk_lost() { Round(0) } else { consensus.own_round() };
        let answer = RecoveryAnswer {
            disk_state: self.recovery.disk_state(),
            round: consensus.highest_round().max(own_round),
            commit_index: consensus.commit_state().index(),
            latest_block: consensus.get_latest_block(peer).cloned(),
        };
        follower.send_message(peer, PeerMessage::RecoveryAnswer(answer));
    }

    pub fn handle_recovery_answer(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        peer: ValidatorIndex,
        mut answer: RecoveryAnswer,
    ) {
        if !self.recovery.needs_answer(peer) {
            return;
        }
        if let Some(block) = answer.latest_block.take_if(|block| self.recovery.is_forgotten(block))
        {
            self.observe_own_round(follower, now, block.round());
            follower.handle_consensus_message(now, peer, Message::Block(block.into()));
        }
        self.recovery.record_answer(peer, answer);
    }

    /// Marks the disk as stale if consensus has received an own block that it lacked. The mark must
    /// precede that block in the log, or after another restart the disk would look current.
    pub fn check_own_blocks(&mut self, follower: &mut Follower, now: Duration) {
        if self.recovery.is_active() {
            self.observe_own_round(follower, now, follower.consensus().own_round());
        }
    }

    /// The caller stores the mark.
    pub fn mark_disk_as_lost(&mut self) {
        self.recovery.mark_disk_as_lost();
    }

    fn observe_own_round(&mut self, follower: &mut Follower, now: Duration, round: Round) {
        if self.recovery.observe_own_round(round) {
            follower.store_signing_floor(now, None);
        }
    }

    /// Returns whether recovery ended in this call.
    pub(super) fn advance_recovery(&mut self, follower: &mut Follower, now: Duration) -> bool {
        let handover = follower.chain().iter_handovers().nth(self.epoch.index().to_usize());
        let closing_index = handover.map(|handover| handover.certified.checkpoint.commit_index);
        if closing_index.is_some() && !self.recovery.is_active() {
            return false;
        }
        for peer in self.recovery.take_due_queries(now) {
            self.send_recovery_query(follower, peer);
        }
        if let Some(index) = closing_index {
            self.recovery.check_closing_commit(now, follower.consensus(), index);
            return false;
        }
        if !self.recovery.is_active() {
            return false;
        }
        let was_disk_lost = self.recovery.is_disk_lost();
        let Some(floor) = self.recovery.poll_signing_floor(
            now,
            follower.consensus(),
            self.witness.promises.settled_round(),
            follower.count_missing_records(),
            |peer| follower.is_connected(peer),
        ) else {
            return false;
        };
        follower.skip_proposal_rounds(floor);
        if was_disk_lost {
            follower.store_signing_floor(now, Some(floor));
        }
        true
    }
}
