//! Routes the messages of other validators, within each one's budget.

use std::collections::BTreeSet;
use std::time::Duration;

use proofledger_consensus::Message;
use proofledger_types::{ValidatorId, ValidatorIndex, decode};
use tracing::debug;

use super::Sequencer;
use crate::peer_budget::cost;
use crate::{CatchUpRequest, PeerEnvelope, PeerMessage, PeerUsage};

impl<Ticket> Sequencer<Ticket> {
    /// Reports a new connection. It may replace one whose end was not reported.
    pub fn handle_connected(&mut self, now: Duration, peer: ValidatorId) {
        self.follower.budgets_mut().charge_input(peer, cost::CONNECTION_COST);
        self.set_connected(now, peer, true);
        self.send_initial_messages(now, peer);
        self.follower.send_address_records(peer);
    }

    pub fn handle_disconnected(&mut self, now: Duration, peer: ValidatorId) {
        self.set_connected(now, peer, false);
    }

    fn set_connected(&mut self, now: Duration, peer: ValidatorId, is_connected: bool) {
        self.follower.set_connected(now, peer, is_connected);
        if let Some(index) = self.epoch().find_index(peer)
            && let Some(proposer) = &mut self.proposer
        {
            proposer.set_connected(index, is_connected);
        }
    }

    fn send_initial_messages(&mut self, now: Duration, peer: ValidatorId) {
        if let Some(index) = self.epoch().find_index(peer)
            && let Some(proposer) = self.proposer.as_mut().filter(|_| self.follower.is_live())
        {
            proposer.send_initial_messages(&mut self.follower, index);
        }
        self.follower.send_initial_messages(now, peer);
    }

    /// Handles a message from the authenticated validator `from`. A request, and any message of a
    /// throttled peer, is queued for [`Self::advance`].
    pub fn handle_message(&mut self, now: Duration, from: ValidatorId, envelope: PeerEnvelope) {
        if let Some(envelope) = self.follower.budgets_mut().admit_message(from, envelope) {
            self.route_message(now, from, envelope);
        }
    }

    /// Like [`Self::handle_message`]. A malformed message is charged and ignored.
    pub fn handle_encoded_message(&mut self, now: Duration, from: ValidatorId, bytes: &[u8]) {
        match decode(bytes) {
            Ok(envelope) => self.handle_message(now, from, envelope),
            Err(error) => {
                debug!(peer = %from, %error, "ignoring a malformed message");
                self.follower
                    .budgets_mut()
                    .charge_input(from, cost::estimate_malformed(bytes.len()));
            }
        }
    }

    /// Charges `peer` for a socket read, of which `overhead_bytes` belong to no message.
    pub fn charge_read(&mut self, peer: ValidatorId, byte_count: usize, overhead_bytes: usize) {
        let read_cost = cost::estimate_read(byte_count, overhead_bytes);
        self.follower.budgets_mut().charge_input(peer, read_cost);
    }

    /// Charges `peer` for the measured `cpu_time` of an [`crate::Effect::Serve`] beyond its estimate,
    /// and for the `answer_bytes` of a chunk. The size of a stored item is not known in advance.
    pub fn charge_served(
        &mut self,
        peer: ValidatorId,
        request: &CatchUpRequest,
        answer_bytes: usize,
        cpu_time: Duration,
    ) {
        if let CatchUpRequest::Chunk { .. } = request {
            self.follower.budgets_mut().correct_chunk_size(peer, answer_bytes);
        }
        let byte_count = cost::estimate_answer_bytes(self.epoch().limits(), request);
        let excess = cpu_time.as_nanos() as cost::Cost - cost::estimate_answer(byte_count);
        self.follower.budgets_mut().charge_answer(peer, excess.max(0), 0);
    }

    /// Reports, before [`Self::advance`], the bytes that are queued or being served for each peer.
    /// A host without send queues need not call it.
    pub fn update_unsent_bytes(&mut self, count_bytes: impl Fn(ValidatorId) -> usize) {
        self.follower.budgets_mut().update_unsent_bytes(count_bytes);
    }

    /// Returns the peers from which the host should not read until the next [`Self::advance`].
    /// Otherwise their messages are dropped past `peer_deferred_bytes`.
    pub fn get_throttled_peers(&self) -> BTreeSet<ValidatorId> {
        let budgets = self.follower.budgets();
        budgets.iter_backlogged_peers().filter(|&peer| budgets.is_throttled(peer)).collect()
    }

    pub fn iter_peer_usages(&self) -> impl Iterator<Item = (ValidatorId, PeerUsage)> {
        self.follower.budgets().iter_usages()
    }

    /// Handles the queued messages that their senders can afford.
    pub(super) fn route_deferred_messages(&mut self, now: Duration) {
        let round = self.follower.consensus().highest_round();
        let commit_index = self.follower.consensus().commit_state().index();
        let is_starved = self.follower.is_starved();
        let get_queue_delay = || self.proposer.as_ref()?.get_uplink_queue_delay(now, is_starved);
        self.follower.budgets_mut().refill_balances(now, round, commit_index, get_queue_delay);
        for peer in Vec::from_iter(self.follower.budgets().iter_backlogged_peers()) {
            while let Some(message) = self.follower.budgets_mut().poll_message(now, peer) {
                self.route_message(now, peer, message);
            }
        }
    }

    /// Only the broadcast blocks and floors wait for [`Self::advance`]. The other messages are settled at once:
    /// an answer is charged before the next request, and accepted blocks are refunded.
    fn route_consensus_message(&mut self, now: Duration, from: ValidatorIndex, message: Message) {
        let fetched_count = match &message {
            Message::Block(_) | Message::Floor(_) => {
                return self.follower.handle_consensus_message(now, from, message);
            }
            Message::FetchResponse(envelopes) => envelopes.len(),
            _ => 0,
        };
        self.follower.handle_consensus_message(now, from, message);
        self.follower.accept_blocks(now);
        let mut block_sizes = Vec::new();
        self.log_consensus_events(now, |byte_count| block_sizes.push(byte_count));
        let costs = block_sizes.into_iter().take(fetched_count).map(cost::estimate_fetched_block);
        let peer = self.epoch().get_id(from);
        self.follower.budgets_mut().refund_cost(peer, costs.sum());
    }

    fn route_message(&mut self, now: Duration, from: ValidatorId, envelope: PeerEnvelope) {
        let PeerEnvelope { epoch, message } = envelope;
        let Self { follower, proposer, .. } = self;
        match message {
            _ if follower.is_foreign_message(epoch, &message) => {}
            PeerMessage::HandoverRequest(request) => {
                follower.answer_handover_request(from, &request)
            }
            PeerMessage::Handovers(handovers) => self.handle_handovers(now, Some(from), &handovers),
            PeerMessage::CatchUpRequest(request) => {
                follower.answer_request(from, request, proposer)
            }
            PeerMessage::CatchUpResponse(response) => {
                follower.handle_catch_up_response(now, from, response)
            }
            PeerMessage::AddressRequest => follower.send_address_records(from),
            PeerMessage::AddressRecords(records) => follower.handle_address_records(&records),
            _ if let Some(index) = follower.epoch().find_index(from) => {
                self.route_member_message(now, index, message)
            }
            PeerMessage::Consensus(message) => follower.answer_consensus_request(from, message),
            PeerMessage::Readiness(commit_index) if let Some(proposer) = proposer => {
                proposer.handle_readiness(follower, now, from, commit_index);
            }
            _ => {}
        }
        if self.follower.observe_peer_epoch(now, from, epoch) {
            // The peer may have dropped everything that it got in this epoch.
            self.send_initial_messages(now, from);
        }
    }

    /// Routes the messages that only a member of the epoch may send.
    fn route_member_message(&mut self, now: Duration, from: ValidatorIndex, message: PeerMessage) {
        let Self { follower, proposer, .. } = self;
        match message {
            PeerMessage::ClosingVote(vote) => follower.handle_direct_votes(from, &[vote]),
            PeerMessage::OverdueVotes(votes) => follower.handle_direct_votes(from, &votes),
            PeerMessage::RestartVote { generation, vote } => {
                follower.handle_restart_vote(from, generation, vote)
            }
            PeerMessage::Consensus(_) if follower.is_backlog_full() => {}
            PeerMessage::Consensus(message) => self.route_consensus_message(now, from, message),
            PeerMessage::Stream(message) if let Some(proposer) = proposer => {
                proposer.handle_stream_message(follower, now, from, message);
            }
            PeerMessage::RecoveryQuery if let Some(proposer) = proposer => {
                proposer.answer_recovery_query(follower, from);
            }
            PeerMessage::RecoveryAnswer(answer) if let Some(proposer) = proposer => {
                proposer.handle_recovery_answer(follower, now, from, answer);
            }
            _ => {}
        }
    }
}
