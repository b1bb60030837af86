//! The connections to the validators, and how far those have come.

use std::time::Duration;

use proofledger_consensus::Message;
use proofledger_types::{Round, Stake, ValidatorId, ValidatorIndex};

use super::Follower;
use crate::peer_budget::{PeerBudgets, cost};
use crate::{Effect, EpochTag, PeerMessage};

impl Follower {
    pub fn budgets(&self) -> &PeerBudgets {
        &self.core.budgets
    }

    pub fn budgets_mut(&mut self) -> &mut PeerBudgets {
        &mut self.core.budgets
    }

    pub fn set_connected(&mut self, now: Duration, peer: ValidatorId, is_connected: bool) {
        self.core.set_connected(peer, is_connected);
        if !is_connected && let Some(index) = self.core.epoch.find_index(peer) {
            self.core.consensus.handle_disconnected(now, index);
        }
        self.next_tick_at = now;
    }

    /// Sends `peer` what it may have missed.
    pub fn send_initial_messages(&mut self, now: Duration, peer: ValidatorId) {
        if let Some(index) = self.core.epoch.find_index(peer) {
            self.core.consensus.handle_connected(now, index);
        }
    }

    /// A member counts as connected to itself.
    pub fn is_connected(&self, validator: ValidatorIndex) -> bool {
        Some(validator) == self.core.own_index
            || self.core.connected.contains(&self.core.epoch.get_id(validator))
    }

    pub fn is_peer_connected(&self, peer: ValidatorId) -> bool {
        self.core.connected.contains(&peer)
    }

    pub fn has_connected_quorum(&self) -> bool {
        self.epoch().committee().is_quorum(self.sum_stake(|validator| self.is_connected(validator)))
    }

    /// Returns whether more than 1/3 of stake has signed a block at or above `round`.
    pub fn has_network_reached(&self, round: Round) -> bool {
        self.epoch().committee().exceeds_one_third(
            self.sum_stake(|validator| self.consensus().get_reached_round(validator) >= round),
        )
    }

    fn sum_stake(&self, is_included: impl Fn(ValidatorIndex) -> bool) -> Stake {
        let committee = self.epoch().committee();
        let included = committee.iter_validators().filter(|&validator| is_included(validator));
        included.map(|validator| committee.get_stake(validator)).sum()
    }

    pub fn get_epoch_tag(&self) -> EpochTag {
        EpochTag::new(&self.core.epoch)
    }

    /// Sends `message` to a member of [`Self::epoch`].
    pub fn send_message(&mut self, to: ValidatorIndex, message: PeerMessage) {
        self.send_to_peer(self.core.epoch.get_id(to), message);
    }

    pub fn send_to_peer(&mut self, to: ValidatorId, message: PeerMessage) {
        match message {
            PeerMessage::Consensus(Message::FetchResponse(_))
            | PeerMessage::RecoveryAnswer(_)
            | PeerMessage::AddressRecords(_)
            | PeerMessage::Handovers(_) => {
                self.charge_answer(to, cost::count_bytes(&message));
            }
            // Catch-up chooses its peers and paces itself, so their chunks are prepaid.
            PeerMessage::CatchUpRequest(ref request) => {
                let byte_count = cost::estimate_answer_bytes(self.core.epoch.limits(), request);
                self.core.budgets.refund_cost(to, cost::estimate_answer(byte_count));
            }
            _ => {}
        }
        let envelope = message.into_envelope(self.get_epoch_tag());
        self.effects.push_back(Effect::Send { to, envelope });
    }

    pub fn broadcast_message(&mut self, message: PeerMessage) {
        self.effects.push_back(Effect::Broadcast(message.into_envelope(self.get_epoch_tag())));
    }

    pub(super) fn charge_answer(&mut self, peer: ValidatorId, byte_count: usize) {
        self.core.budgets.charge_answer(peer, cost::estimate_answer(byte_count), byte_count);
    }
}
