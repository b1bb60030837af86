//! Connects recovery to the peers and the log.

use std::time::Duration;

use proofledger_consensus::Message;
use proofledger_types::{Round, ValidatorIndex};

use super::{Effect, Sequencer};
use crate::{LogCommand, PeerMessage, RecoveryAnswer};

impl<Ticket> Sequencer<Ticket> {
    pub(super) fn send_recovery_query(&mut self, peer: ValidatorIndex) {
        if self.core.is_connected[peer.to_usize()] && self.core.recovery.needs_answer(peer) {
            self.send_message(peer, PeerMessage::RecoveryQuery);
        }
    }

    pub(super) fn answer_recovery_query(&mut self, peer: ValidatorIndex) {
        let answer = RecoveryAnswer {
            disk_state: self.core.recovery.disk_state(),
            round: self.core.consensus.highest_round().max(self.core.consensus.own_round()),
            commit_index: self.core.consensus.commit_state().index(),
            latest_block: self.core.consensus.get_latest_block(peer).cloned(),
            fragments: Vec::new(),
        };
        self.send_message(peer, PeerMessage::RecoveryAnswer(answer));
    }

    pub(super) fn handle_recovery_answer(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        mut answer: RecoveryAnswer,
    ) {
        if !self.core.recovery.needs_answer(peer) {
            return;
        }
        if let Some(block) =
            answer.latest_block.take_if(|block| self.core.recovery.is_forgotten(block))
        {
            self.observe_own_round(now, block.round());
            self.core.consensus.handle_message(now, peer, Message::Block(block.into()));
        }
        self.core.recovery.record_answer(peer, answer);
    }

    /// Marks the disk as stale if consensus has received an own block that it lacked. The mark must
    /// precede that block in the log, or after another restart the disk would look current.
    pub(super) fn check_fetched_own_blocks(&mut self, now: Duration) {
        if self.core.recovery.is_active() {
            self.observe_own_round(now, self.core.consensus.own_round());
        }
    }

    fn observe_own_round(&mut self, now: Duration, round: Round) {
        if self.core.recovery.observe_own_round(round) {
            self.store_signing_floor(now, None);
        }
    }

    /// Returns whether recovery ended in this call.
    pub(super) fn advance_recovery(&mut self, now: Duration) -> bool {
        if self.is_superseded() {
            return false;
        }
        for peer in self.core.recovery.take_due_queries(now) {
            self.send_recovery_query(peer);
        }
        if !self.core.recovery.is_active() {
            return false;
        }
        let needs_stored_floor = self.core.recovery.is_disk_lost();
        let Some(floor) = self.core.recovery.poll_signing_floor(
            now,
            &self.core.consensus,
            self.core.witness.promises.settled_round(),
            &self.core.is_connected,
        ) else {
            return false;
        };
        self.core.consensus.set_signing_floor(floor);
        if needs_stored_floor {
            self.store_signing_floor(now, Some(floor));
        }
        true
    }

    /// A stalled network causes no other sync.
    fn store_signing_floor(&mut self, now: Duration, floor: Option<Round>) {
        self.effects.push_back(Effect::Log(LogCommand::SetSigningFloor(floor)));
        self.start_sync(now, false);
    }
}
