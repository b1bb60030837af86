//! One validator's knowledge of the DAG, the commits and its peers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{Chain, Round, StakeTally, ValidatorIndex};

use crate::committer::{Committer, linearize_history};
use crate::dag::{Dag, Node, ResolvedBlock};
use crate::secured::SecuredTracker;
use crate::{Block, Commit, CommitState, Event};

/// The rounds below the last committed leader that serve fetches, if `gc_depth` is smaller.
const MIN_RETAINED_ROUNDS: Round = 100;
/// The length of an equivocator's exclusion, in units of `gc_depth` rounds. It is finite because
/// an honest validator that lost its disk may equivocate once.
const EXCLUSION_DEPTHS: Round = 10;
/// The rounds that peers get to discover twins, and again for their next blocks to arrive.
const EXCLUSION_DELAY_ROUNDS: Round = 3;

pub(crate) fn get_lowest_retained_round(chain: &Chain, state: &CommitState) -> Round {
    state.leader_round().saturating_sub(chain.parameters().gc_depth.max(MIN_RETAINED_ROUNDS)) + 1
}

#[derive(Clone, Default)]
pub(crate) struct Peer {
    pub is_connected: bool,
    /// The highest block with a valid signature, accepted or not.
    pub latest_block: Option<Arc<Block>>,
    /// The highest round with known twins.
    pub equivocation_round: Option<Round>,
    excluded_until_round: Round,
}

pub(crate) struct View {
    pub chain: Arc<Chain>,
    pub own_index: ValidatorIndex,
    pub state: CommitState,
    pub dag: Dag,
    pub peers: Vec<Peer>,
    pub events: VecDeque<Event>,
    pub secured: SecuredTracker,
    committer: Committer,
}

impl View {
    pub fn new(chain: Arc<Chain>, own_index: ValidatorIndex, state: CommitState) -> Self {
        let mut view = Self {
            own_index,
            state,
            dag: Dag::new(chain.committee()),
            peers: vec![Peer::default(); chain.committee().size()],
            events: VecDeque::new(),
            committer: Committer::default(),
            secured: SecuredTracker::default(),
            chain,
        };
        view.evict_old_rounds();
        view
    }

    pub fn get_floor(&self) -> Round {
        self.state.get_floor(&self.chain)
    }

    pub fn get_peer(&self, validator: ValidatorIndex) -> &Peer {
        &self.peers[validator.to_usize()]
    }

    /// Returns the round of the `latest_block` of `author`.
    pub fn get_signed_round(&self, author: ValidatorIndex) -> Round {
        self.get_peer(author).latest_block.as_ref().map_or(0, |block| block.round())
    }

    /// Returns the round of the latest own block, which may be known only from a snapshot.
    pub fn get_own_round(&self) -> Round {
        self.get_signed_round(self.own_index).max(self.dag.get_accepted_round(self.own_index))
    }

    /// Returns whether `author` is another validator that equivocated recently.
    pub fn is_excluded(&self, author: ValidatorIndex) -> bool {
        author != self.own_index
            && self.dag.quorum_round() < self.get_peer(author).excluded_until_round
    }

    pub fn record_signed_block(&mut self, block: &Arc<Block>) {
        if block.round() > self.get_signed_round(block.author()) {
            self.peers[block.author().to_usize()].latest_block = Some(block.clone());
        }
    }

    pub fn record_equivocation(&mut self, author: ValidatorIndex, round: Round) {
        let peer = &mut self.peers[author.to_usize()];
        peer.excluded_until_round =
            self.dag.quorum_round() + EXCLUSION_DEPTHS * self.chain.parameters().gc_depth;
        if peer.equivocation_round < Some(round) {
            peer.equivocation_round = Some(round);
            self.events.push_back(Event::Equivocation { author, round });
        }
    }

    /// Ends each exclusion that no quorum shares. Validators that missed the twins, or forgot them
    /// in a restart, cite the author, so every round that it leads would have a split vote.
    pub fn end_unshared_exclusions(&mut self) {
        let committee = self.chain.committee();
        let round = self.dag.quorum_round().saturating_sub(EXCLUSION_DELAY_ROUNDS);
        for author in committee.iter_validators() {
            let twin_round = self.get_peer(author).equivocation_round.unwrap_or(0);
            if !self.is_excluded(author)
                || round <= twin_round.saturating_add(EXCLUSION_DELAY_ROUNDS)
            {
                continue;
            }
            let nodes = self.dag.get_nodes(round).iter();
            let excluding = nodes.filter(|node| !node.has_strong_parent(author));
            let tally =
                StakeTally::from_validators(committee, excluding.map(|node| node.reference.author));
            if !committee.is_quorum(tally.stake()) {
                self.peers[author.to_usize()].excluded_until_round = 0;
            }
        }
    }

    /// Adds a received block to the DAG.
    pub fn accept_block(&mut self, now: Duration, resolved: ResolvedBlock) {
        self.events.push_back(Event::Accepted(resolved.envelope.clone()));
        self.secured.count_block(&self.chain, &resolved, &mut self.events);
        self.dag.insert_node(now, Node::new(resolved.envelope, resolved.own_ancestor_round));
    }

    /// Adds a synced own block to the DAG.
    pub fn accept_proposal(&mut self, now: Duration, resolved: ResolvedBlock) {
        let round = resolved.envelope.block.round();
        self.record_signed_block(&resolved.envelope.block);
        self.secured.count_block(&self.chain, &resolved, &mut self.events);
        self.secured.add_proposal(&self.chain, &resolved);
        self.dag.insert_node(now, Node::new(resolved.envelope, round));
    }

    /// Commits every decided leader, and returns whether there was one.
    pub fn commit_leaders(&mut self) -> bool {
        let start_index = self.state.index();
        while let Some(leader) =
            self.committer.find_next_leader(self.chain.committee(), &self.dag, &self.state)
        {
            let commit = linearize_history(&self.chain, &mut self.dag, &self.state, leader);
            self.apply_commit(&commit);
            self.events.push_back(Event::Committed(Arc::new(commit)));
        }
        self.state.index() > start_index
    }

    /// Advances the state by `commit`, whose blocks must be marked as committed in the DAG.
    pub fn apply_commit(&mut self, commit: &Commit) {
        self.state.apply_commit(&self.chain, commit);
        if self.state.is_ranking_boundary(&self.chain) {
            self.committer = Committer::default();
        }
        self.evict_old_rounds();
    }

    pub fn replace_state(&mut self, state: CommitState) {
        (self.state, self.committer) = (state, Committer::default());
        self.evict_old_rounds();
    }

    fn evict_old_rounds(&mut self) {
        let min_round = get_lowest_retained_round(&self.chain, &self.state);
        self.dag.evict_rounds(min_round, self.get_floor());
    }
}
