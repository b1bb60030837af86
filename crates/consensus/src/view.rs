//! One validator's knowledge of the DAG, the commits and its peers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_protocol::{Epoch, Round, ValidatorIndex};

use crate::committer::{Committer, linearize_history};
use crate::dag::{Dag, Node, ResolvedBlock};
use crate::equivocation::Equivocators;
use crate::shared_floor::{SharedFloor, compute_announced_floor};
use crate::verified_block::VerifiedBlock;
use crate::{Commit, CommitState, EquivocationProof, Event};

/// The rounds below the last committed leader that serve fetches, if `gc_depth` is smaller.
const MIN_RETAINED_ROUNDS: u64 = 100;

pub(crate) fn get_lowest_retained_round(epoch: &Epoch, state: &CommitState) -> Round {
    state.leader_round().saturating_sub(epoch.parameters().gc_depth.max(MIN_RETAINED_ROUNDS)) + 1
}

#[derive(Clone, Default)]
pub(crate) struct Peer {
    pub is_connected: bool,
    /// The highest block with a valid signature, accepted or not.
    pub latest_block: Option<VerifiedBlock>,
}

pub(crate) struct View {
    pub epoch: Arc<Epoch>,
    pub own_index: Option<ValidatorIndex>,
    pub state: CommitState,
    pub dag: Dag,
    pub peers: Vec<Peer>,
    pub events: VecDeque<Event>,
    pub shared_floor: SharedFloor,
    pub equivocators: Equivocators,
    /// No commit follows one whose leader round is at least this.
    pub commit_limit: Round,
    committer: Committer,
}

impl View {
    pub fn new(epoch: Arc<Epoch>, own_index: Option<ValidatorIndex>, state: CommitState) -> Self {
        let mut view = Self {
            own_index,
            state,
            dag: Dag::new(epoch.committee(), epoch.descriptor().first_round),
            peers: vec![Peer::default(); epoch.committee().size()],
            events: VecDeque::new(),
            commit_limit: Round::MAX,
            committer: Committer::default(),
            shared_floor: SharedFloor::new(epoch.committee()),
            equivocators: Equivocators::new(&epoch),
            epoch,
        };
        view.evict_old_rounds();
        view
    }

    /// Returns the round at or below which no block is accepted or required as a parent.
    pub fn get_shared_floor(&self) -> Round {
        self.shared_floor.get_floor(self.state.get_floor(&self.epoch))
    }

    pub fn get_peer(&self, validator: ValidatorIndex) -> &Peer {
        &self.peers[validator.to_usize()]
    }

    /// Returns the round of the `latest_block` of `author`.
    pub fn get_signed_round(&self, author: ValidatorIndex) -> Round {
        self.get_peer(author).latest_block.as_ref().map_or(Round(0), |block| block.round())
    }

    /// Returns the round of the latest block of `author`, which may be known only from a snapshot.
    pub fn get_reached_round(&self, author: ValidatorIndex) -> Round {
        self.get_signed_round(author).max(self.dag.get_accepted_round(author))
    }

    pub fn get_own_round(&self) -> Round {
        self.own_index.map_or(Round(0), |own_index| self.get_reached_round(own_index))
    }

    pub fn is_own(&self, author: ValidatorIndex) -> bool {
        self.own_index == Some(author)
    }

    /// Returns the highest round whose leader is decided, even if earlier rounds are not.
    pub fn get_decided_round(&self) -> Round {
        self.committer.find_last_decided_round().unwrap_or(Round(0)).max(self.state.leader_round())
    }

    pub fn has_equivocators(&self) -> bool {
        !self.equivocators.is_empty(self.get_shared_floor())
    }

    pub fn is_equivocator(&self, author: ValidatorIndex) -> bool {
        self.equivocators.contains(author, self.get_shared_floor())
    }

    /// Returns whether `author` is another validator that equivocated recently.
    pub fn is_excluded(&self, author: ValidatorIndex) -> bool {
        !self.is_own(author) && self.equivocators.is_excluded(author, self.get_shared_floor())
    }

    pub fn record_signed_block(&mut self, block: &VerifiedBlock) {
        if block.round() > self.get_signed_round(block.author()) {
            self.peers[block.author().to_usize()].latest_block = Some(block.clone());
        }
    }

    /// Records two blocks at one position. `build_proof` runs only if the proof is needed, which
    /// one against this validator never is.
    pub fn record_equivocation(
        &mut self,
        author: ValidatorIndex,
        round: Round,
        build_proof: impl FnOnce() -> Option<EquivocationProof>,
    ) {
        if self.equivocators.record_round(author, round) {
            self.events.push_back(Event::Equivocation { author, round });
        }
        if !self.is_own(author)
            && self.equivocators.needs_proof(author, round)
            && let Some(proof) = build_proof()
        {
            self.equivocators.add_proof(proof);
        }
    }

    /// Adds a received block to the DAG.
    pub fn accept_block(&mut self, now: Duration, resolved: ResolvedBlock) {
        self.events.push_back(Event::Accepted(resolved.envelope.to_unverified()));
        self.dag.insert_node(now, Node::new(resolved.envelope));
    }

    /// Adds a synced own block to the DAG.
    pub fn accept_proposal(&mut self, now: Duration, resolved: ResolvedBlock) {
        self.record_signed_block(&resolved.envelope.block);
        self.dag.insert_node(now, Node::new(resolved.envelope));
    }

    /// Commits every decided leader, and returns whether there was one.
    pub fn commit_leaders(&mut self) -> bool {
        let start_index = self.state.index();
        while self.state.leader_round() < self.commit_limit
            && let Some(leader) =
                self.committer.find_next_leader(self.epoch.committee(), &self.dag, &self.state)
        {
            let commit = linearize_history(&self.epoch, &mut self.dag, &self.state, leader);
            self.apply_commit(&commit);
            self.events.push_back(Event::Committed(Arc::new(commit)));
        }
        self.state.index() > start_index
    }

    /// Advances the state by `commit`, whose blocks must be marked as committed in the DAG.
    pub fn apply_commit(&mut self, commit: &Commit) {
        self.state.apply_commit(&self.epoch, commit);
        if self.state.is_ranking_boundary(&self.epoch) {
            self.committer = Committer::default();
        }
        self.evict_old_rounds();
    }

    /// Jumps to `state`, which a quorum has certified.
    pub fn replace_state(&mut self, state: CommitState) {
        self.shared_floor.raise_floor(compute_announced_floor(&self.epoch, state.leader_round()));
        (self.state, self.committer) = (state, Committer::default());
        self.evict_old_rounds();
    }

    /// Returns whether `floor` is above the earlier announcements of `validator`.
    pub fn record_floor(&mut self, validator: ValidatorIndex, floor: Round) -> bool {
        let previous_floor = self.get_shared_floor();
        let is_new =
            self.shared_floor.record_announcement(self.epoch.committee(), validator, floor);
        if self.get_shared_floor() > previous_floor {
            self.evict_old_rounds();
        }
        is_new
    }

    fn evict_old_rounds(&mut self) {
        let floor = self.get_shared_floor();
        let min_round = get_lowest_retained_round(&self.epoch, &self.state).min(floor + 1);
        self.dag.evict_blocks(min_round, floor, self.epoch.limits().retained_bytes);
        // A peer can accept a block above the floor only with the digests of all its parents.
        self.dag.evict_references((floor + 1).saturating_sub(self.epoch.parameters().gc_depth));
    }
}
