//! Routes the messages of other validators.

use std::time::Duration;

use proofledger_types::ValidatorIndex;

use super::{Effect, Sequencer};
use crate::PeerMessage;

impl<Ticket> Sequencer<Ticket> {
    /// Handles a message from the authenticated validator `from`.
    pub fn handle_message(&mut self, now: Duration, from: ValidatorIndex, message: PeerMessage) {
        match message {
            PeerMessage::Consensus(_) if self.is_backlog_full() => {}
            PeerMessage::Consensus(message) => self.consensus.handle_message(now, from, message),
            PeerMessage::Replication(message) => self.handle_replication(now, from, message),
            PeerMessage::RecoveryQuery => self.answer_recovery_query(from),
            PeerMessage::RecoveryAnswer(answer) => self.handle_recovery_answer(now, from, answer),
            PeerMessage::SyncRequest(request) => {
                self.effects.push_back(Effect::Serve { peer: from, request });
            }
            PeerMessage::SyncResponse(response) => {
                self.synchronizer.handle_response(now, from, response);
            }
        }
    }
}
