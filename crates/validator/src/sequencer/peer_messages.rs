//! Routes the messages of other validators.

use std::time::Duration;

use proofledger_types::ValidatorIndex;

use super::{Effect, Sequencer};
use crate::{LogCommand, PeerMessage, RecoveryAnswer};

impl<Ticket> Sequencer<Ticket> {
    /// Handles a message from the authenticated validator `from`.
    pub fn handle_message(&mut self, now: Duration, from: ValidatorIndex, message: PeerMessage) {
        match message {
            PeerMessage::Consensus(_) if self.is_backlog_full() => {}
            PeerMessage::Consensus(message) => self.consensus.handle_message(now, from, message),
            PeerMessage::Replication(message) => self.handle_replication(now, from, message),
            PeerMessage::RecoveryQuery => {
                let round = self.consensus.highest_round().max(self.consensus.own_round());
                let latest_block = self.consensus.get_latest_block(from).cloned();
                self.send_message(
                    from,
                    PeerMessage::RecoveryAnswer(RecoveryAnswer { round, latest_block }),
                );
            }
            PeerMessage::RecoveryAnswer(answer) => {
                if self
                    .recovery
                    .as_mut()
                    .is_some_and(|recovery| recovery.handle_answer(from, answer))
                {
                    self.effects.push_back(Effect::Log(LogCommand::SetSigningFloor(None)));
                }
            }
            PeerMessage::SyncRequest(request) => {
                self.effects.push_back(Effect::Serve { peer: from, request });
            }
            PeerMessage::SyncResponse(response) => {
                self.synchronizer.handle_response(now, from, response);
            }
        }
    }
}
