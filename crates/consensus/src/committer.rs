//! The commit rule: direct and indirect decisions over ranked leaders, and the linearizer.

use std::collections::{BTreeMap, VecDeque};

use proofledger_protocol::{Committee, Epoch, Round, Stake, StakeTally, ValidatorIndex};

use crate::dag::{Dag, Node, NodeId};
use crate::ranking::Ranking;
use crate::{Commit, CommitState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Decision {
    Undecided,
    /// The first rank that is not skipped is committed.
    Commit(NodeId),
    /// Every rank is skipped.
    Skip,
}

/// Decides the rounds above the last committed leader. Each block is tallied once per rank tried.
#[derive(Default)]
pub(crate) struct Committer {
    /// Consecutive rounds, from the one after the last committed leader.
    rounds: VecDeque<RoundDecider>,
}

impl Committer {
    /// Returns the leader that follows the last commit of `state`, if it is decided.
    pub fn find_next_leader(
        &mut self,
        committee: &Committee,
        dag: &Dag,
        state: &CommitState,
    ) -> Option<NodeId> {
        let decided_count = self.rounds.partition_point(|next| next.round <= state.leader_round());
        self.rounds.drain(..decided_count);
        let first_new_round = state.leader_round() + 1 + self.rounds.len() as u64;
        for round in Round::iter(first_new_round..dag.quorum_round().saturating_sub(1)) {
            let ranking = state.build_ranking(committee, round);
            self.rounds.push_back(RoundDecider::new(committee, round, ranking));
        }
        for index in (0..self.rounds.len()).rev() {
            self.rounds[index].decide_directly(committee, dag);
            if self.rounds[index].decision == Decision::Undecided
                && let Some(anchor) = self.find_first_leader(index + 3)
            {
                self.rounds[index].decide_indirectly(committee, dag, anchor);
            }
        }
        self.find_first_leader(0)
    }

    /// Returns the highest round whose leader is decided but not output yet.
    pub fn find_last_decided_round(&self) -> Option<Round> {
        let is_decided = |next: &&RoundDecider| matches!(next.decision, Decision::Commit(_));
        self.rounds.iter().rfind(is_decided).map(|decided| decided.round)
    }

    /// Returns the leader of the first round from `start_index` that is not skipped, if decided.
    fn find_first_leader(&self, start_index: usize) -> Option<NodeId> {
        let mut decisions = self.rounds.iter().skip(start_index).map(|round| round.decision);
        match decisions.find(|&decision| decision != Decision::Skip)? {
            Decision::Commit(leader) => Some(leader),
            _ => None,
        }
    }
}

struct RoundDecider {
    round: Round,
    ranking: Ranking,
    /// The tally of the first rank that is not skipped.
    tally: PositionTally,
    decision: Decision,
}

impl RoundDecider {
    fn new(committee: &Committee, round: Round, mut ranking: Ranking) -> Self {
        let leader = ranking.draw_next(committee).expect("a committee is not empty");
        let tally = PositionTally::new(committee, round, leader);
        Self { round, ranking, tally, decision: Decision::Undecided }
    }

    fn skip_rank(&mut self, committee: &Committee) {
        match self.ranking.draw_next(committee) {
            Some(leader) => self.tally = PositionTally::new(committee, self.round, leader),
            None => self.decision = Decision::Skip,
        }
    }

    fn decide_directly(&mut self, committee: &Committee, dag: &Dag) {
        while self.decision == Decision::Undecided {
            self.tally.count_votes(committee, dag);
            if committee.is_quorum(self.tally.non_voters.stake()) {
                self.skip_rank(committee);
            } else if let Some(leader) = self.tally.count_precommits(committee, dag) {
                self.decision = Decision::Commit(leader);
            } else {
                return;
            }
        }
    }

    fn decide_indirectly(&mut self, committee: &Committee, dag: &Dag, anchor: NodeId) {
        let history = collect_ancestors(dag, anchor, self.round + 2);
        while self.decision == Decision::Undecided {
            self.tally.count_votes(committee, dag);
            match history.iter().find_map(|node| self.tally.find_precommitted(committee, dag, node))
            {
                Some(leader) => self.decision = Decision::Commit(leader),
                None => self.skip_rank(committee),
            }
        }
    }
}

/// The votes and precommits for the blocks of one (round, author).
struct PositionTally {
    round: Round,
    leader: ValidatorIndex,
    /// For each node of `round + 1`, the index of the block of `leader` that it cites.
    votes: Vec<Option<usize>>,
    non_voters: StakeTally,
    /// The number of nodes of `round + 2` that `precommitters` reflects.
    examined_count: usize,
    precommitters: BTreeMap<NodeId, StakeTally>,
}

impl PositionTally {
    fn new(committee: &Committee, round: Round, leader: ValidatorIndex) -> Self {
        Self {
            round,
            leader,
            votes: Vec::new(),
            non_voters: StakeTally::new(committee),
            examined_count: 0,
            precommitters: BTreeMap::new(),
        }
    }

    fn count_votes(&mut self, committee: &Committee, dag: &Dag) {
        for node in &dag.get_nodes(self.round + 1)[self.votes.len()..] {
            let parent = node.get_envelope().find_parent(self.round, self.leader);
            let vote = parent.and_then(|parent| dag.find_node(parent));
            if vote.is_none() {
                self.non_voters.insert(committee, node.reference.author);
            }
            self.votes.push(vote.map(|(id, _)| id.index));
        }
    }

    /// Returns the block for which a quorum of authors have a precommit.
    fn count_precommits(&mut self, committee: &Committee, dag: &Dag) -> Option<NodeId> {
        for node in &dag.get_nodes(self.round + 2)[self.examined_count..] {
            self.examined_count += 1;
            let Some(leader) = self.find_precommitted(committee, dag, node) else { continue };
            let precommitters =
                self.precommitters.entry(leader).or_insert_with(|| StakeTally::new(committee));
            precommitters.insert(committee, node.reference.author);
            if committee.is_quorum(precommitters.stake()) {
                return Some(leader);
            }
        }
        None
    }

    /// Returns the block for which the parents of `node`, of `round + 2`, hold a quorum of votes.
    fn find_precommitted(&self, committee: &Committee, dag: &Dag, node: &Node) -> Option<NodeId> {
        let mut vote_stakes: Vec<Stake> = vec![Stake(0); dag.get_nodes(self.round).len()];
        let mut precommitted = None;
        dag.visit_parents(node, |id, voter| {
            if id.round == self.round + 1
                && let Some(index) = self.votes[id.index]
            {
                vote_stakes[index] += committee.get_stake(voter.reference.author);
                if committee.is_quorum(vote_stakes[index]) {
                    precommitted = Some(NodeId { round: self.round, index });
                }
            }
        });
        precommitted
    }
}

/// Returns the nodes of `round`, which must be uncommitted, in the history of `anchor`.
fn collect_ancestors(dag: &Dag, anchor: NodeId, round: Round) -> Vec<&Node> {
    let mut visited: Vec<_> = Round::iter(round..anchor.round)
        .map(|round| vec![false; dag.get_nodes(round).len()])
        .collect();
    let (mut stack, mut ancestors) = (vec![dag.get_node(anchor)], Vec::new());
    while let Some(node) = stack.pop() {
        if node.reference.round == round {
            ancestors.push(node);
            continue;
        }
        dag.visit_parents(node, |id, parent| {
            if id.round >= round
                && !std::mem::replace(&mut visited[(id.round - round) as usize][id.index], true)
            {
                stack.push(parent);
            }
        });
    }
    ancestors
}

/// Orders the uncommitted history of `leader` above the floor of `state`, and marks it committed.
pub(crate) fn linearize_history(
    epoch: &Epoch,
    dag: &mut Dag,
    state: &CommitState,
    leader: NodeId,
) -> Commit {
    let floor = state.get_floor(epoch);
    let (mut stack, mut blocks) = (vec![leader], Vec::new());
    dag.mark_committed(leader);
    while let Some(id) = stack.pop() {
        let (node, marked_count) = (dag.get_node(id), stack.len());
        blocks.push(node.get_envelope().block.as_arc().clone());
        dag.visit_parents(node, |id, parent| {
            if id.round > floor && !parent.is_committed {
                stack.push(id);
            }
        });
        stack[marked_count..].iter().for_each(|&id| dag.mark_committed(id));
    }
    blocks.sort_unstable_by_key(|block| block.reference());
    Commit { index: state.index() + 1, previous_digest: state.digest(), blocks }
}
