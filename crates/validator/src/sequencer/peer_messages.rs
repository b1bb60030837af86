//! Routes the messages of other validators, within each one's budget.

use std::collections::BTreeSet;
use std::time::Duration;

use proofledger_consensus::Message;
use proofledger_types::{ValidatorIndex, decode};
use tracing::debug;

use super::{Effect, EpochCore, Sequencer};
use crate::peer_budget::cost;
use crate::{CatchUpRequest, CatchUpResponse, LogCommand, PeerEnvelope, PeerMessage, PeerUsage};

impl<Ticket> Sequencer<Ticket> {
    /// Handles a message from the authenticated validator `from`. A request, and any message of a
    /// throttled peer, is queued for [`Self::advance`].
    pub fn handle_message(&mut self, now: Duration, from: ValidatorIndex, envelope: PeerEnvelope) {
        if let Some(envelope) = self.core.budgets.admit_message(from, envelope) {
            self.route_message(now, from, envelope);
        }
    }

    /// Like [`Self::handle_message`]. A malformed message is charged and ignored.
    pub fn handle_encoded_message(&mut self, now: Duration, from: ValidatorIndex, bytes: &[u8]) {
        match decode(bytes) {
            Ok(envelope) => self.handle_message(now, from, envelope),
            Err(error) => {
                debug!(peer = %from, %error, "ignoring a malformed message");
                self.core.budgets.charge_input(from, cost::estimate_malformed(bytes.len()));
            }
        }
    }

    /// Charges `peer` for a socket read, of which `overhead_bytes` belong to no message.
    pub fn charge_read(&mut self, peer: ValidatorIndex, byte_count: usize, overhead_bytes: usize) {
        self.core.budgets.charge_input(peer, cost::estimate_read(byte_count, overhead_bytes));
    }

    /// Charges `peer` for the measured `cpu_time` of an [`Effect::Serve`] beyond its estimate. The
    /// size of a stored item, which is read whole, is not known in advance.
    pub fn charge_served(
        &mut self,
        peer: ValidatorIndex,
        request: &CatchUpRequest,
        cpu_time: Duration,
    ) {
        let byte_count = cost::estimate_answer_bytes(self.core.epoch.limits(), request);
        let excess = cpu_time.as_nanos() as cost::Cost - cost::estimate_answer(byte_count);
        self.core.budgets.charge_answer(peer, excess.max(0), 0);
    }

    /// Reports, before [`Self::advance`], the bytes that are queued or being served for each peer.
    /// A host without send queues need not call it.
    pub fn update_unsent_bytes(&mut self, count_bytes: impl Fn(ValidatorIndex) -> usize) {
        self.core.budgets.update_unsent_bytes(count_bytes);
    }

    /// Returns the peers from which the host should not read until the next [`Self::advance`].
    /// Otherwise their messages are dropped past `peer_deferred_bytes`.
    pub fn get_throttled_peers(&self) -> BTreeSet<ValidatorIndex> {
        let peers = self.core.budgets.iter_backlogged_peers();
        peers.filter(|&peer| self.core.budgets.is_throttled(peer)).collect()
    }

    /// Iterates in the order of the committee.
    pub fn iter_peer_usages(&self) -> impl Iterator<Item = PeerUsage> {
        self.core.budgets.iter_usages()
    }

    /// Handles the queued messages that their senders can afford.
    pub(super) fn advance_budgets(&mut self, now: Duration) {
        self.core.budgets.refill_balances(now, self.core.consensus.highest_round());
        for peer in Vec::from_iter(self.core.budgets.iter_backlogged_peers()) {
            while let Some(message) = self.core.budgets.poll_message(peer) {
                self.route_message(now, peer, message);
            }
        }
    }

    pub(super) fn send_message(&mut self, to: ValidatorIndex, message: PeerMessage) {
        match message {
            PeerMessage::Consensus(Message::FetchResponse(_))
            | PeerMessage::RecoveryAnswer(_)
            | PeerMessage::Cutoffs(_)
            | PeerMessage::Handover(_) => {
                self.charge_answer(to, cost::count_bytes(&message));
            }
            // Catch-up chooses its peers and paces itself, so their chunks are prepaid.
            PeerMessage::CatchUpRequest(ref request) => {
                let byte_count = cost::estimate_answer_bytes(self.core.epoch.limits(), request);
                self.core.budgets.refund_cost(to, cost::estimate_answer(byte_count));
            }
            _ => {}
        }
        let envelope = message.into_envelope(self.core.epoch.index());
        self.effects.push_back(Effect::Send { to, envelope });
    }

    pub(super) fn broadcast_message(&mut self, message: PeerMessage) {
        self.effects.push_back(Effect::Broadcast(message.into_envelope(self.core.epoch.index())));
    }

    fn charge_answer(&mut self, peer: ValidatorIndex, byte_count: usize) {
        self.core.budgets.charge_answer(peer, cost::estimate_answer(byte_count), byte_count);
    }

    /// Only a broadcast block waits for [`Self::advance`]. The other messages are settled at once:
    /// an answer is charged before the next request, and accepted blocks are refunded.
    fn route_consensus_message(&mut self, now: Duration, from: ValidatorIndex, message: Message) {
        let fetched_count = match &message {
            Message::Block(_) => return self.core.consensus.handle_message(now, from, message),
            Message::FetchResponse(envelopes) => envelopes.len(),
            _ => 0,
        };
        let first_effect_index = self.effects.len();
        self.core.consensus.handle_message(now, from, message);
        self.core.consensus.accept_blocks(now);
        self.handle_consensus_events(now);
        let costs = self.effects.range(first_effect_index..).filter_map(|effect| match effect {
            Effect::Log(LogCommand::AppendBlock(envelope)) => {
                Some(cost::estimate_fetched_block(envelope.block.encoded_len()))
            }
            _ => None,
        });
        self.core.budgets.refund_cost(from, costs.take(fetched_count).sum());
    }

    fn route_message(&mut self, now: Duration, from: ValidatorIndex, envelope: PeerEnvelope) {
        let PeerEnvelope { epoch, message } = envelope;
        self.core.cutoffs.record_contact(from);
        match message {
            _ if epoch != self.core.epoch.index() && message.is_bound_to_epoch() => {}
            PeerMessage::ClosingVote(vote) => self.handle_closing_vote(from, vote),
            PeerMessage::HandoverRequest(epoch) => self.answer_handover_request(from, epoch),
            PeerMessage::Cutoffs(report) => self.handle_cutoff_report(now, from, *report),
            PeerMessage::Handover(handover) => {
                let EpochCore { consensus, cutoffs, recovery, .. } = &mut self.core;
                let checkpoint = &handover.certified.checkpoint;
                if cutoffs.accept_checkpoint(from, checkpoint, consensus, recovery.is_disk_lost()) {
                    self.handle_handover(now, from, handover);
                }
            }
            PeerMessage::Consensus(_) if self.is_backlog_full() => {}
            // The operators have given up whatever only an excluded validator holds.
            PeerMessage::Consensus(Message::Block(_) | Message::FetchResponse(_))
                if self.core.recovery.is_excluded(from) => {}
            PeerMessage::Consensus(message) => self.route_consensus_message(now, from, message),
            PeerMessage::Replication(_) => {}
            PeerMessage::Stream(message) => self.handle_stream_message(now, from, message),
            PeerMessage::RecoveryQuery => self.answer_recovery_query(from),
            PeerMessage::RecoveryAnswer(answer) => self.handle_recovery_answer(now, from, answer),
            PeerMessage::CatchUpRequest(request) => {
                self.charge_answer(
                    from,
                    cost::estimate_answer_bytes(self.core.epoch.limits(), &request),
                );
                self.answer_request(from, request);
            }
            PeerMessage::CatchUpResponse(CatchUpResponse::Fragments(response)) => {
                self.handle_fragment_response(now, from, response);
            }
            PeerMessage::CatchUpResponse(response) => {
                let EpochCore { catch_up, consensus, cutoffs, recovery, .. } = &mut self.core;
                catch_up.handle_response(now, from, response, |checkpoint| {
                    !cutoffs.accept_checkpoint(from, checkpoint, consensus, recovery.is_disk_lost())
                });
            }
        }
        self.observe_peer_epoch(now, from, epoch);
    }
}
