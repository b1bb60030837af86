//! Who the node's peers are while the committee changes, and the exchange of their addresses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{
    AddressRecord, CheckpointIndex, CommitteeProposal, Member, PublicKey, Roster, ValidatorId,
};

use super::Follower;
use crate::PeerMessage;

/// The members that have left stay connected for this many rounds, so that they see a certificate.
const LEAVING_ROUNDS: u64 = 600;
/// Records are relayed at this interval, so a validator cannot flood the others with its own.
const ADDRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct AddressRelay {
    /// The `sequence` of the last record that was broadcast, by transport key.
    relayed: BTreeMap<PublicKey, u64>,
    next_step_at: Duration,
    request_count: usize,
}

impl Follower {
    /// Takes the committee proposal that is pending after the last evaluated commit.
    pub fn set_proposal(&mut self, proposal: Option<Arc<CommitteeProposal>>) {
        self.proposal = proposal;
    }

    /// Returns the pending proposal, unless a known handover has applied or outdated it.
    pub fn get_proposal(&self) -> Option<&CommitteeProposal> {
        let digest = self.chain().latest_epoch().epoch_identity().committee_digest;
        self.proposal.as_deref().filter(|proposal| proposal.committee_digest == digest)
    }

    pub fn iter_candidates(&self) -> impl Iterator<Item = &Member> {
        let epoch = self.chain().latest_epoch();
        self.get_proposal().into_iter().flat_map(|proposal| proposal.iter_candidates(epoch))
    }

    /// Iterates over the nodes that may connect: the members of the latest known committee, the
    /// candidates, and those that have just left. It includes this node if that is one of them.
    pub fn iter_peers(&self) -> impl Iterator<Item = &Member> {
        let (chain, leader_round) = (self.chain(), self.evaluation.leader_round());
        let change = chain.find_last_committee_change();
        let replaced = change
            .filter(|handover| leader_round < handover.next_epoch.first_round + LEAVING_ROUNDS)
            .and_then(|handover| chain.get_epoch(handover.certified.checkpoint.get_epoch()));
        let latest = chain.latest_epoch();
        let former = replaced.into_iter().flat_map(|epoch| epoch.members());
        let leaving = former.filter(|member| !latest.roster().contains(member.id));
        latest.members().iter().chain(self.iter_candidates()).chain(leaving)
    }

    /// Returns whether a known handover has replaced the committee of the DAG. Its keys may have been
    /// retired, so the node then takes commits only from the latest committee.
    pub fn is_committee_replaced(&self) -> bool {
        !self.chain().latest_epoch().has_committee_of(&self.core.epoch)
    }

    /// Returns whether so few members of the DAG's committee remain that its fragments may be gone.
    pub(super) fn is_committee_gone(&self) -> bool {
        let roster = self.core.epoch.roster();
        let remaining = self.chain().latest_epoch().roster().iter_validators();
        !roster.exceeds_one_third(remaining.map(|id| roster.get_stake(id)).sum())
    }

    /// See [`crate::Sequencer::report_certified_index`].
    pub fn report_certified_index(&mut self, index: CheckpointIndex) {
        self.reported_index = self.reported_index.max(index);
    }

    /// Returns whether the committee that has followed the last one with `id` has certified a checkpoint.
    pub fn has_successor_certified(&self, id: ValidatorId) -> bool {
        let mut later =
            self.chain().iter_epochs().rev().take_while(|epoch| !epoch.roster().contains(id));
        // A second later epoch shows that the first has certified its closing checkpoint.
        later.next().is_some_and(|latest| {
            self.certified_index.max(self.reported_index) >= latest.descriptor().first_checkpoint
                || later.next().is_some()
        })
    }

    /// Returns whether `own_id` and the connected peers are a quorum of the proposed committee.
    pub fn has_proposed_quorum(&self, own_id: ValidatorId) -> bool {
        self.get_proposal().is_some_and(|proposal| {
            let next =
                Roster::from_members(proposal.validators.iter().map(|it| (it.id, it.entry.stake)));
            let reached =
                self.core.connected.iter().copied().filter(|&id| id != own_id).chain([own_id]);
            next.is_quorum(reached.map(|id| next.get_stake(id)).sum())
        })
    }

    fn list_address_records(&self) -> Vec<AddressRecord> {
        let book = self.chain().address_book();
        self.iter_peers()
            .filter_map(|peer| book.get_record(&peer.entry.transport_public_key))
            .collect()
    }

    pub fn send_address_records(&mut self, peer: ValidatorId) {
        let records = self.list_address_records();
        if !records.is_empty() {
            self.send_to_peer(peer, PeerMessage::AddressRecords(records));
        }
    }

    /// Takes those of `records` that are of peers.
    pub fn handle_address_records(&self, records: &[AddressRecord]) {
        let (chain, peers) = (self.chain(), self.iter_peers());
        let keys = Vec::from_iter(peers.map(|peer| peer.entry.transport_public_key));
        for record in records.iter().take(keys.len()) {
            if keys.contains(&record.transport_public_key) {
                chain.address_book().add_record(chain.identity(), record);
            }
        }
    }

    /// Broadcasts the new records, and asks one peer if that of a joined validator is missing.
    pub(super) fn relay_addresses(&mut self, now: Duration) {
        if now < self.address_relay.next_step_at {
            return;
        }
        self.address_relay.next_step_at = now + ADDRESS_INTERVAL;
        let mut records = self.list_address_records();
        let sequences = records.iter().map(|record| (record.transport_public_key, record.sequence));
        let relayed = std::mem::replace(&mut self.address_relay.relayed, sequences.collect());
        records
            .retain(|record| relayed.get(&record.transport_public_key) != Some(&record.sequence));
        if !records.is_empty() {
            self.broadcast_message(PeerMessage::AddressRecords(records));
        }
        let founders = self.chain().genesis_epoch().roster();
        let is_missing = |peer: &Member| {
            !founders.contains(peer.id)
                && !self.address_relay.relayed.contains_key(&peer.entry.transport_public_key)
        };
        let connected = &self.core.connected;
        let peer = connected.iter().nth(self.address_relay.request_count % connected.len().max(1));
        if let Some(&peer) = peer.filter(|_| self.iter_peers().any(is_missing)) {
            self.address_relay.request_count += 1;
            self.send_to_peer(peer, PeerMessage::AddressRequest);
        }
    }
}
