//! Carries messages between hosts, and opens and closes their connections.

use std::hash::Hash;
use std::rc::Rc;
use std::time::Duration;

use proofledger_consensus::{BlockEnvelope, Message};
use proofledger_types::{Digest, Epoch, ValidatorId, encode};
use proofledger_validator::{
    CatchUpRequest, MAX_PEER_MESSAGE_BYTES, PeerEnvelope, PeerMessage, SendClass, StreamMessage,
};
use rand::RngExt;
use tracing::debug;

use super::process::{Input, Process};
use super::{Event, Simulation};
use crate::network::{ConnectionId, HostId, Packet};
use crate::violation::Checked;
use crate::{Attack, Counter, FaultKind, Trigger};

/// The longest time for a validator to notice that its peer is gone without closing the socket.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(2);

impl Simulation<'_> {
    /// Sends `message` to `recipient`, or to every peer, after applying the sender's attacks.
    pub(super) fn send_message(
        &mut self,
        process: &Process,
        recipient: Option<ValidatorId>,
        PeerEnvelope { epoch, mut message }: PeerEnvelope,
    ) -> Checked {
        let from = process.id;
        self.observe_message(from.validator, &process.epoch, &message)?;
        if self.get_host(from).impairments.loses_blocks
            && matches!(message, PeerMessage::Consensus(_))
        {
            return Ok(());
        }
        self.show_message_to_coalition(from, recipient, epoch.index, &message);
        let kind = (
            message.get_send_class(),
            matches!(message, PeerMessage::Consensus(Message::Block(_))),
        );
        let peers = self.schedule.iter_hosts();
        let peers =
            peers.filter(|&peer| peer != from.validator && recipient.is_none_or(|to| to == peer));
        let host = &mut self.hosts[from.to_usize()];
        if host.attacker.attacks().is_empty() {
            let bytes = self.encode_message(&message.into_envelope(epoch))?;
            peers.for_each(|to| self.send_bytes(from, to, bytes.clone(), kind, Duration::ZERO));
            return Ok(());
        }
        // Replacing a block takes its parent digests, which a broadcast omits.
        if host.attacker.attacks().iter().any(|attack| matches!(attack, Attack::InvalidPayload(_)))
            && let PeerMessage::Consensus(Message::Block(envelope)) = &mut message
            && let Some(expanded) =
                process.sequencer.consensus().find_block(envelope.block.reference())
        {
            *envelope = expanded;
        }
        let proof = self.clients.unauthorized_proof.as_ref();
        let (messages, delay) = host.attacker.rewrite_message(
            epoch.index,
            message,
            &host.disk,
            proof,
            &mut self.random,
        );
        for (to, message) in peers.flat_map(|to| messages.iter().map(move |message| (to, message)))
        {
            if let Some((message, peer_delay)) =
                self.get_host(from).attacker.adversary.rewrite_message(to, message)
            {
                let kind = (message.get_send_class(), kind.1);
                let bytes = self.encode_message(&message.into_envelope(epoch))?;
                self.send_bytes(from, to, bytes, kind, delay + peer_delay);
            }
        }
        Ok(())
    }

    /// Checks the own blocks in `message`, and triggers the faults that wait for it.
    fn observe_message(
        &mut self,
        sender: ValidatorId,
        epoch: &Epoch,
        message: &PeerMessage,
    ) -> Checked {
        let envelopes = match message {
            PeerMessage::Consensus(Message::Block(envelope)) => std::slice::from_ref(envelope),
            PeerMessage::Consensus(Message::FetchResponse(envelopes)) => envelopes,
            PeerMessage::Stream(StreamMessage::Fragment { .. }) => {
                self.trigger_faults(sender, Trigger::Replication);
                return Ok(());
            }
            PeerMessage::Stream(StreamMessage::Acknowledgement(acknowledgement)) => {
                let mut digests = acknowledgement.promises.iter().map(|&(digest, _)| digest);
                return digests.try_for_each(|digest| self.observe_promise(sender, digest));
            }
            PeerMessage::CatchUpRequest(CatchUpRequest::Fragments(_)) => {
                self.increment_counter(Counter::FragmentRequests);
                self.trigger_faults(sender, Trigger::CatchUp);
                return Ok(());
            }
            PeerMessage::ClosingVote(_) | PeerMessage::RestartVote { .. } => {
                self.trigger_faults(sender, Trigger::ClosingVote);
                return Ok(());
            }
            _ => return Ok(()),
        };
        for envelope in
            envelopes.iter().filter(|envelope| epoch.get_id(envelope.block.author()) == sender)
        {
            let counters = &mut self.checker.report.counters;
            self.checker.blocks.check_sent_block(
                self.schedule,
                epoch,
                &envelope.block,
                counters,
            )?;
            self.trigger_faults(sender, Trigger::Broadcast);
            if epoch.index().0 > 0 && envelope.block.iter_parent_positions().next().is_none() {
                self.trigger_faults(sender, Trigger::FirstBlock);
            }
        }
        Ok(())
    }

    fn observe_promise(&mut self, witness: ValidatorId, digest: Digest) -> Checked {
        ensure!(
            Coverage,
            !self.schedule.is_honest(witness) || self.get_host(witness).disk.has_fragment(digest),
            "validator {witness} promises fragment {digest}, which is not durable"
        );
        self.trigger_faults(witness, Trigger::Replication);
        self.checker.check_promise(witness, digest)
    }

    pub(super) fn encode_message(&mut self, envelope: &PeerEnvelope) -> Checked<Rc<[u8]>> {
        let bytes = encode(envelope);
        let byte_count = bytes.len();
        ensure!(
            Memory,
            byte_count <= MAX_PEER_MESSAGE_BYTES,
            "a message has {byte_count} bytes, but the limit is {MAX_PEER_MESSAGE_BYTES}"
        );
        (self.now, &bytes).hash(&mut self.trace_hasher);
        Ok(bytes.into())
    }

    /// A Byzantine sender's `attack_delay` does not hold back its later messages.
    fn send_bytes(
        &mut self,
        from: HostId,
        to: ValidatorId,
        bytes: Rc<[u8]>,
        (class, is_proposal): (SendClass, bool),
        attack_delay: Duration,
    ) {
        let Some(connection) = self.network.get_link(from.validator, to).connection else { return };
        self.get_host(from).cpu.written_peers.insert(to);
        if let Some(recording) = &mut self.restarts.recording {
            recording.add_message(from.validator, to, &bytes);
        }
        let packet =
            Packet { from, to, connection, bytes, class, is_proposal, queued_at: self.now };
        match attack_delay.is_zero() {
            true => self.transmit_packet(packet),
            false => self.events.push(self.now + attack_delay, Event::Deliver(packet)),
        }
    }

    pub(super) fn deliver_packet(&mut self, packet: Packet) {
        if self.network.get_link(packet.to, packet.from.validator).connection
            != Some(packet.connection)
        {
            return;
        }
        for id in HostId::list_instances(packet.to) {
            if self.get_host(id).process.is_some() && !self.is_hidden_by_fork(&packet, id) {
                self.push_input(id, Input::Message(packet.from.validator, packet.bytes.clone()));
            }
        }
    }

    /// A fork has two sides: the second instances with their audience, and everyone else. Each
    /// instance proposes only to its own side, and a first instance hears only its own side.
    fn is_hidden_by_fork(&self, packet: &Packet, to: HostId) -> bool {
        self.iter_active_faults().any(|fault| {
            let FaultKind::Byzantine(Attack::Fork { audience, is_isolated }) = &fault.kind else {
                return false;
            };
            let is_forked = |id: HostId| fault.validators.contains(&id.validator);
            let is_second_side = |id: HostId| {
                if is_forked(id) { id.is_fork } else { audience.contains(&id.validator) }
            };
            let is_conflicting = packet.is_proposal && is_forked(packet.from);
            match (is_second_side(packet.from), is_second_side(to)) {
                (true, false) => is_conflicting || is_forked(to) || *is_isolated,
                (false, true) => is_conflicting,
                _ => false,
            }
        })
    }

    /// Under `FaultKind::SplitVotes`, removes the leader blocks that `process` must not vote for.
    pub(super) fn filter_leader_blocks(
        &self,
        process: &Process,
        mut message: PeerMessage,
    ) -> Option<PeerMessage> {
        if !self.iter_active_faults().any(|fault| fault.kind == FaultKind::SplitVotes) {
            return Some(message);
        }
        let (committee, consensus) =
            (process.sequencer.epoch().roster(), process.sequencer.consensus());
        let is_hidden = |BlockEnvelope { block, .. }: &BlockEnvelope| {
            if !committee.contains(process.id.validator)
                || block.author().to_usize() >= committee.size()
            {
                return false;
            }
            let after_author =
                committee.iter_validators().cycle().skip(block.author().to_usize() + 1);
            let earlier_non_voters =
                after_author.take_while(|&validator| validator != process.id.validator);
            consensus.own_round() <= block.round()
                && consensus
                    .commit_state()
                    .get_first_leader(process.sequencer.epoch(), block.round())
                    == block.author()
                && !committee.exceeds_one_third(
                    earlier_non_voters.map(|validator| committee.get_stake(validator)).sum(),
                )
        };
        match &mut message {
            PeerMessage::Consensus(Message::Block(envelope)) if is_hidden(envelope) => return None,
            PeerMessage::Consensus(Message::FetchResponse(envelopes)) => {
                envelopes.retain(|envelope| !is_hidden(envelope))
            }
            _ => {}
        }
        Some(message)
    }

    pub(super) fn connect_pair(&mut self, first: ValidatorId, second: ValidatorId) {
        let are_running = [first, second].into_iter().all(|validator| {
            let host = self.get_host(validator);
            host.process.is_some() && !host.impairments.is_paused
        });
        if are_running && self.network.connect_pair(first, second) {
            debug!(%first, %second, "connected");
            self.notify_instances(first, Input::Connected(second));
            self.notify_instances(second, Input::Connected(first));
        }
    }

    /// Makes `validator` notice, at once or after a timeout, that its connection to `peer` is dead.
    pub(super) fn schedule_disconnection(&mut self, validator: ValidatorId, peer: ValidatorId) {
        if let Some(connection) = self.network.get_link(validator, peer).connection {
            let max_delay = if self.random.random() {
                self.schedule.delays.latency
            } else {
                KEEP_ALIVE_TIMEOUT
            };
            self.schedule_within(max_delay, Event::Disconnect { validator, peer, connection });
        }
    }

    pub(super) fn report_disconnection(
        &mut self,
        validator: ValidatorId,
        peer: ValidatorId,
        connection: ConnectionId,
    ) {
        if self
            .network
            .get_link(validator, peer)
            .connection
            .take_if(|open| *open == connection)
            .is_some()
        {
            debug!(%validator, %peer, "disconnected");
            self.notify_instances(validator, Input::Disconnected(peer));
            self.schedule_connection(validator, peer);
        }
    }

    pub(super) fn schedule_connection(&mut self, first: ValidatorId, second: ValidatorId) {
        self.schedule_within(4 * self.schedule.delays.latency, Event::Connect(first, second));
    }

    fn notify_instances(&mut self, validator: ValidatorId, input: Input) {
        for id in HostId::list_instances(validator) {
            self.push_input(id, input.clone());
        }
    }
}
