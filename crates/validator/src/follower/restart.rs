//! What a restart manifest means for a running node. `docs/design/epochs.md` has the argument.
//!
//! A node that has applied the manifest holds its state, and only lacks the certificate. Any other
//! node may hold commits that the manifest has abandoned, so it keeps only the handovers.

use std::collections::BTreeMap;

use proofledger_types::api::{RecoveryWait, RestartVoteInfo};
use proofledger_types::{
    Chain, Checkpoint, CommitIndex, Digest, Handover, MIN_LIVE_PROTOCOL_VERSION, Round, StakeTally,
    ValidatorId, ValidatorIndex, Vote,
};

use super::Follower;
use crate::{EpochTag, FatalError, HandoverRequest, PeerMessage};

/// The most handovers in one message. They fit in it with the largest committee.
pub(crate) const MAX_HANDOVER_COUNT: usize = 64;

/// The manifest that this node has applied, and the votes for any, in the epoch that they close.
#[derive(Default)]
pub(super) struct RestartVotes {
    applied: Option<RestartVoteInfo>,
    /// The last vote of each validator. Only its connection authenticates it.
    received: BTreeMap<ValidatorIndex, RestartVoteInfo>,
}

impl RestartVotes {
    /// `checkpoint` is the last evaluated one.
    pub fn new(checkpoint: Option<&Checkpoint>) -> Self {
        let applied = checkpoint.and_then(|checkpoint| {
            let generation = checkpoint.get_restart()?.incarnation.generation;
            Some(RestartVoteInfo { generation, checkpoint_digest: checkpoint.compute_digest() })
        });
        Self { applied, received: BTreeMap::new() }
    }

    fn is_applied(&self, checkpoint_digest: Digest) -> bool {
        self.applied.is_some_and(|applied| applied.checkpoint_digest == checkpoint_digest)
    }
}

impl Follower {
    /// Returns the generation of the applied manifest, or else of the latest known epoch.
    pub fn get_own_generation(&self) -> u32 {
        let known = self.config.chain.latest_epoch().epoch_identity().generation;
        self.core.restart_votes.applied.map_or(known, |applied| applied.generation.max(known))
    }

    /// Returns the lowest generation that the node may take part in.
    pub(super) fn get_min_generation(&self) -> u32 {
        self.get_own_generation().max(self.required_generation)
    }

    /// See [`crate::Sequencer::require_generation`].
    pub fn require_generation(&mut self, generation: u32) -> Result<(), FatalError> {
        self.required_generation = generation;
        if generation > self.get_own_generation() && self.holds_data() {
            return Err(FatalError::MissedRestart { generation, handovers: Vec::new() });
        }
        Ok(())
    }

    pub(super) fn record_peer_generation(&mut self, peer: ValidatorId, generation: u32) {
        if generation == self.core.epoch.epoch_identity().generation
            && let Some(index) = self.core.epoch.find_index(peer)
        {
            self.core.generation_tally.insert(self.core.epoch.committee(), index);
        }
    }

    /// Returns whether a quorum has been in the node's generation since the start. A recovery that
    /// had abandoned the stored history before then would have moved one of them to a later one.
    pub fn is_history_confirmed(&self) -> bool {
        self.was_history_confirmed
            || self.core.epoch.committee().is_quorum(self.core.generation_tally.stake())
    }

    /// Returns whether the node holds more than handovers.
    fn holds_data(&self) -> bool {
        let consensus = &self.core.consensus;
        consensus.commit_state().index() > CommitIndex(0)
            || consensus.highest_round().max(consensus.own_round()) > Round(0)
            || self.has_applied_manifest()
    }

    /// Returns whether this release runs the epoch's version, and no restart has ended the epoch.
    /// Otherwise the node accepts no block or commit of it, and must sign nothing in it but the vote for its own manifest.
    pub fn is_live(&self) -> bool {
        self.get_min_generation() == self.core.epoch.epoch_identity().generation
            && self.core.epoch.config().version >= MIN_LIVE_PROTOCOL_VERSION
    }

    /// Returns whether the node has applied a manifest, and thus needs nothing but its certificate.
    pub fn has_applied_manifest(&self) -> bool {
        self.core.restart_votes.applied.is_some()
    }

    /// Returns whether to drop a `message` that a peer has sent in `epoch`.
    pub fn is_foreign_message(&self, epoch: EpochTag, message: &PeerMessage) -> bool {
        match message {
            PeerMessage::HandoverRequest(_)
            | PeerMessage::Handovers(_)
            | PeerMessage::RestartVote { .. }
            | PeerMessage::AddressRequest
            | PeerMessage::AddressRecords(_)
            | PeerMessage::CatchUpRequest(_) => false,
            // Stored data is valid in any epoch, but another generation has another history.
            PeerMessage::CatchUpResponse(_) => epoch.generation != self.get_min_generation(),
            _ => epoch != self.get_epoch_tag() || !self.is_live() || self.is_committee_replaced(),
        }
    }

    pub fn handle_restart_vote(&mut self, author: ValidatorIndex, generation: u32, vote: Vote) {
        let info = RestartVoteInfo { generation, checkpoint_digest: vote.digest };
        self.core.restart_votes.received.insert(author, info);
        if self.core.restart_votes.is_applied(vote.digest) {
            self.handle_direct_votes(author, &[vote]);
        }
    }

    /// Broadcasts and counts the own vote for the last checkpoint of the epoch.
    pub(super) fn send_closing_vote(&mut self, own_index: ValidatorIndex, vote: Vote) {
        if let Some(RestartVoteInfo { generation, .. }) = self.core.restart_votes.applied {
            self.broadcast_message(PeerMessage::RestartVote { generation, vote });
            self.handle_restart_vote(own_index, generation, vote);
        } else {
            self.broadcast_message(PeerMessage::ClosingVote(vote));
            self.handle_direct_votes(own_index, &[vote]);
        }
    }

    pub fn get_restart_vote(&self, validator: ValidatorIndex) -> Option<RestartVoteInfo> {
        self.core.restart_votes.received.get(&validator).copied()
    }

    /// Returns how much stake has voted for the applied manifest, or which manifest the node lacks.
    pub fn get_restart_wait(&self) -> Option<RecoveryWait> {
        let (RestartVotes { applied, received }, committee) =
            (&self.core.restart_votes, self.core.epoch.committee());
        let Some(applied) = *applied else {
            if self.required_generation > self.get_own_generation() {
                return Some(RecoveryWait::Generation { generation: self.required_generation });
            }
            let protocol_version = self.config.chain.latest_epoch().config().version;
            let wait = RecoveryWait::Migration { protocol_version };
            return (protocol_version < MIN_LIVE_PROTOCOL_VERSION).then_some(wait);
        };
        let voters = received.iter().filter(|&(_, &vote)| vote == applied);
        Some(RecoveryWait::RestartVotes {
            generation: applied.generation,
            voted_stake: StakeTally::from_validators(committee, voters.map(|(&voter, _)| voter))
                .stake(),
            total_stake: committee.total_stake(),
        })
    }

    /// Returns whether the node may add `unknown`, which are verified and not empty, to its chain.
    ///
    /// # Errors
    /// If they may abandon some of its data.
    pub(super) fn check_restarts(&self, unknown: &[Handover]) -> Result<bool, FatalError> {
        let (first, chain) = (&unknown[0], &self.config.chain);
        let generation = get_generation(&unknown[unknown.len() - 1]);
        // The own vote can still certify the applied manifest, which would abandon a lower generation.
        if generation < self.get_own_generation() {
            return Ok(false);
        }
        let votes = &self.core.restart_votes;
        let is_appended = first.next_epoch.index > chain.latest_epoch().index();
        let keeps_data = match votes.applied {
            Some(_) if !self.is_superseded() => {
                generation == get_generation(first)
                    && votes.is_applied(first.certified.checkpoint.compute_digest())
            }
            _ => !self.holds_data() || generation == self.get_own_generation(),
        };
        if is_appended && keeps_data {
            return Ok(true);
        }
        let known = chain.iter_handovers().take(first.next_epoch.index.to_usize() - 1);
        let handovers = known.chain(unknown).cloned().collect();
        Err(FatalError::MissedRestart { generation, handovers })
    }

    pub(super) fn build_handover_request(&self) -> HandoverRequest {
        let mut last_epochs =
            Vec::from_iter(self.config.chain.iter_epochs().rev().map(|epoch| EpochTag::new(epoch)));
        last_epochs.dedup_by_key(|epoch| epoch.generation);
        HandoverRequest { last_epochs, min_generation: self.get_own_generation() }
    }
}

fn get_generation(handover: &Handover) -> u32 {
    handover.next_epoch.incarnation.map_or(0, |incarnation| incarnation.generation)
}

/// Returns the fewest handovers of `chain` that the sender of `request` lacks and can accept. That
/// is one, unless it has applied a manifest or knows epochs that a restart has abandoned.
pub(super) fn select_handovers(chain: &Chain, request: &HandoverRequest) -> Option<Vec<Handover>> {
    let is_known = |handover: &&Handover| {
        request.last_epochs.iter().any(|last| {
            last.generation == get_generation(handover) && last.index >= handover.next_epoch.index
        })
    };
    let unknown = chain.iter_handovers().skip_while(is_known).take(MAX_HANDOVER_COUNT);
    let unknown = Vec::from_iter(unknown);
    let latest = request.last_epochs.first()?;
    let is_replacement = unknown.first()?.next_epoch.index <= latest.index;
    let min_generation =
        latest.generation.saturating_add(is_replacement.into()).max(request.min_generation);
    let end = unknown.iter().position(|handover| get_generation(handover) >= min_generation)?;
    Some(unknown[..=end].iter().copied().cloned().collect())
}
