//! Limits the bytes that an own block references and that peers may lack.
//!
//! Peers accept a block only with its whole history. Without a limit, a coalition could reveal
//! gigabytes to one validator that the quorum needs, and commits would stall while it relays them.
//!
//! A parent *costs* the size of its history, without the blocks that are committed or that this
//! validator or more than 1/3 of stake already references. The cost is charged to the parent's
//! author until a quorum references those blocks. What exceeds the author's credit is taken from a
//! shared credit. This is a local policy: it affects neither validity nor the commit rule.

mod graph;

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofledger_protocol::{CommitIndex, Committee, Round, Stake, ValidatorIndex};

use crate::dag::{Node, NodeId};
use crate::ranking::Ranking;
use crate::view::View;
use graph::{CostGraph, compute_header_bytes, compute_transfer_bytes};

/// The shared credit in fetch responses. The authors' credits add up to as much.
const SHARED_CREDIT_RESPONSES: usize = 3;
/// The shared credit is also at most one round of the largest blocks, or this many if that is more.
const MIN_SHARED_CREDIT_BLOCKS: usize = 6;
/// Each author's credit also covers this many blocks of the stake-weighted median size.
/// That is more than a distant author has uncommitted, so load alone defers no block.
const AUTHOR_CREDIT_BLOCKS: usize = 6;
/// Below the average stake that number is proportional to stake, down to this minimum. Otherwise a
/// coalition of many small authors would hold most of the credit.
const MIN_AUTHOR_CREDIT_BLOCKS: usize = 2;

/// Which blocks one proposal may cite.
#[derive(Default)]
pub(crate) struct CreditPlan {
    deferred: BTreeSet<NodeId>,
    /// The author that is charged for each block, if that is not the block's own author.
    payers: BTreeMap<NodeId, ValidatorIndex>,
    /// What the cheapest quorums of votes and parents cost beyond their authors' credits, as a
    /// multiple of the shared credit.
    pub overdraft_ratio: f64,
}

impl CreditPlan {
    /// Returns the first block of `author` in `round`, if the credit covers it.
    pub fn find_covered<'a>(
        &self,
        view: &'a View,
        round: Round,
        author: ValidatorIndex,
    ) -> Option<&'a Node> {
        let id = view.dag.find_first_id(round, author)?;
        (!self.deferred.contains(&id)).then(|| view.dag.get_node(id))
    }
}

/// The inputs of a plan. An exclusion that begins or ends later only makes it suboptimal.
#[derive(Clone, Copy, PartialEq, Eq)]
struct PlanKey {
    round: Round,
    timeout_factor: u32,
    inserted_count: u64,
    commit_index: CommitIndex,
    floor: Round,
}

#[derive(Default)]
pub(crate) struct Credit {
    /// As in the plan of the last proposal.
    payers: BTreeMap<NodeId, ValidatorIndex>,
    /// The host asks for the proposal time after every input.
    cached_plan: RefCell<Option<(PlanKey, Arc<CreditPlan>)>>,
}

impl Credit {
    /// Returns the plan for a proposal of `round`. Round `round - 1` must have a quorum.
    /// `timeout_factor` is the growth of the leader timeout.
    pub fn get_plan(&self, view: &View, round: Round, timeout_factor: u32) -> Arc<CreditPlan> {
        let key = PlanKey {
            round,
            timeout_factor,
            inserted_count: view.dag.inserted_count(),
            commit_index: view.state.index(),
            floor: view.get_shared_floor(),
        };
        let mut cached = self.cached_plan.borrow_mut();
        cached.take_if(|(cached_key, _)| *cached_key != key);
        cached.get_or_insert_with(|| (key, Arc::new(self.compute_plan(view, key)))).1.clone()
    }

    pub fn record_proposal(&mut self, plan: &CreditPlan) {
        self.payers.clone_from(&plan.payers);
    }

    fn compute_plan(&self, view: &View, key: PlanKey) -> CreditPlan {
        let Some(limits) = compute_exceeded_limits(view)
            .filter(|_| key.round > view.epoch.descriptor().first_round)
        else {
            return CreditPlan::default();
        };
        let graph = CostGraph::build(view, &self.payers);
        let mut planner = Planner { view, round: key.round, limits: &limits, graph };
        planner.spend_author_credits();
        // An honest leader or voter may have spent its own shared credit on other blocks.
        let max_excess = limits.shared_bytes * (1 + key.timeout_factor as usize);
        planner.pay_for_leader(max_excess);
        let granted_bytes = planner.compute_excess();
        planner.pay_for_votes(max_excess.max(granted_bytes));
        planner.pay_for_cheapest_quorum(planner.list_parents(|_| true));
        let overdraft_bytes = match planner.compute_excess() {
            excess if excess > granted_bytes => excess - granted_bytes.min(limits.shared_bytes),
            _ => 0,
        };
        // Every leader holds an honest author's backlog, but few hold a withheld one.
        if view.is_own(view.state.get_first_leader(&view.epoch, key.round)) {
            planner.spend_shared_credit();
        }
        // The blocks that were paid for meanwhile make their descendants cheaper.
        planner.spend_author_credits();
        CreditPlan {
            deferred: planner.graph.iter_unpaid().map(|(id, _)| id).collect(),
            payers: planner.graph.iter_foreign_payers().collect(),
            overdraft_ratio: overdraft_bytes as f64 / limits.shared_bytes as f64,
        }
    }
}

struct CreditLimits {
    /// The credit of each author.
    author_bytes: Vec<usize>,
    shared_bytes: usize,
}

impl CreditLimits {
    /// Returns the shared credit that `debts`, one per author, take.
    fn compute_excess(&self, debts: &[usize]) -> usize {
        debts.iter().zip(&self.author_bytes).map(|(debt, &limit)| debt.saturating_sub(limit)).sum()
    }
}

/// Returns the limits, or `None` in the usual case that they cover all uncommitted blocks.
fn compute_exceeded_limits(view: &View) -> Option<CreditLimits> {
    let committee = view.epoch.committee();
    let mut total_bytes = vec![0; committee.size()];
    let mut largest_bytes: Vec<_> =
        committee.iter_validators().map(|author| (Reverse(0), author)).collect();
    for (_, node) in view.dag.iter_uncommitted(view.get_shared_floor()) {
        let (index, byte_count) = (node.reference.author.to_usize(), compute_transfer_bytes(node));
        total_bytes[index] += byte_count;
        largest_bytes[index].0 = largest_bytes[index].0.min(Reverse(byte_count));
    }
    let is_majority = |committee: &Committee, stake| stake > committee.total_stake() / 2;
    let Reverse(median_bytes) = committee.find_threshold(&mut largest_bytes, is_majority)?;
    // `largest_bytes` is sorted now. A response holds at least one block.
    let (Reverse(max_block_bytes), _) = largest_bytes[0];
    let response_bytes = view.epoch.limits().fetch_response_bytes.max(max_block_bytes);
    let round_bytes = committee.size().max(MIN_SHARED_CREDIT_BLOCKS)
        * (compute_header_bytes(committee.size()) + view.epoch.config().max_payload_bytes);
    let shared_bytes = round_bytes.min(SHARED_CREDIT_RESPONSES * response_bytes);
    let author_bytes = committee.iter_validators().map(|author| {
        shared_bytes / committee.size() + count_credit_blocks(committee, author) * median_bytes
    });
    let limits = CreditLimits { author_bytes: author_bytes.collect(), shared_bytes };
    (limits.compute_excess(&total_bytes) > shared_bytes).then_some(limits)
}

fn count_credit_blocks(committee: &Committee, author: ValidatorIndex) -> usize {
    let total_count = (AUTHOR_CREDIT_BLOCKS * committee.size()) as u128;
    let count = total_count * u128::from(committee.get_stake(author).0)
        / u128::from(committee.total_stake().0);
    (count as usize).clamp(MIN_AUTHOR_CREDIT_BLOCKS, AUTHOR_CREDIT_BLOCKS)
}

/// Pays for the parents of the own block of `round`.
struct Planner<'a> {
    view: &'a View,
    round: Round,
    limits: &'a CreditLimits,
    graph: CostGraph,
}

impl Planner<'_> {
    fn compute_excess(&self) -> usize {
        self.limits.compute_excess(&self.graph.debts)
    }

    /// Pays for the history of `id`, unless that raises the excess above `max_excess`.
    fn pay_within(&mut self, id: NodeId, max_excess: usize) -> bool {
        let author = self.view.dag.get_node(id).reference.author.to_usize();
        let max_bytes = self.limits.author_bytes[author].saturating_sub(self.graph.debts[author])
            + max_excess.saturating_sub(self.compute_excess());
        self.graph.pay_for_history(id, max_bytes)
    }

    /// Iterates over the unpaid blocks that could become parents, from the lowest round.
    fn iter_candidates(&self) -> impl Iterator<Item = (NodeId, ValidatorIndex)> {
        let lowest_round = self.round.saturating_sub(self.view.epoch.parameters().gc_depth);
        self.graph.iter_unpaid().filter(move |&(id, author)| {
            (lowest_round..self.round).contains(&id.round)
                && !self.view.is_excluded(author)
                && self.view.dag.find_first_id(id.round, author) == Some(id)
        })
    }

    /// Lower rounds come first, so that each block is charged to its own author if possible.
    fn spend_author_credits(&mut self) {
        let mut is_exhausted = vec![false; self.graph.debts.len()];
        for (id, author) in Vec::from_iter(self.iter_candidates()) {
            let is_exhausted = &mut is_exhausted[author.to_usize()];
            *is_exhausted = *is_exhausted || !self.pay_within(id, 0);
        }
    }

    /// Pays for the best-ranked block of the previous round that keeps within `max_excess`.
    fn pay_for_leader(&mut self, max_excess: usize) {
        let (view, parent_round) = (self.view, self.round - 1);
        (view.state.iter_ranking(&view.epoch, parent_round))
            .filter(|&leader| !view.is_excluded(leader))
            .filter_map(|leader| view.dag.find_first_id(parent_round, leader))
            .find(|&id| self.pay_within(id, max_excess));
    }

    /// Pays for a quorum of votes for the best rank that has one, if that keeps within `max_excess`.
    fn pay_for_votes(&mut self, max_excess: usize) {
        let view = self.view;
        let votes = view.state.iter_ranking(&view.epoch, self.round - 2).find_map(|leader| {
            let votes = self.list_parents(|node| {
                node.has_strong_parent(leader) && !view.is_excluded(node.reference.author)
            });
            self.is_quorum(votes.iter().copied()).then_some(votes)
        });
        let savepoint = self.graph.create_savepoint();
        self.pay_for_cheapest_quorum(votes.unwrap_or_default());
        if self.compute_excess() > max_excess {
            self.graph.roll_back(savepoint);
        }
    }

    /// Returns each author's first block of the previous round, if it `is_included`.
    fn list_parents(&self, is_included: impl Fn(&Node) -> bool) -> Vec<NodeId> {
        let View { epoch, dag, .. } = self.view;
        (epoch.committee().iter_validators())
            .filter_map(|author| dag.find_first_id(self.round - 1, author))
            .filter(|&id| is_included(dag.get_node(id)))
            .collect()
    }

    fn is_quorum(&self, ids: impl Iterator<Item = NodeId>) -> bool {
        let (committee, dag) = (self.view.epoch.committee(), &self.view.dag);
        let stakes = ids.map(|id| committee.get_stake(dag.get_node(id).reference.author));
        committee.is_quorum(stakes.sum::<Stake>())
    }

    fn pay_for_cheapest_quorum(&mut self, parents: Vec<NodeId>) {
        let has_quorum = |planner: &Self| {
            planner.is_quorum(parents.iter().copied().filter(|&id| planner.graph.is_paid(id)))
        };
        if has_quorum(self) {
            return;
        }
        let mut ordered = parents.clone();
        ordered.sort_by_cached_key(|&id| {
            let author = self.view.dag.get_node(id).reference.author;
            (self.view.is_excluded(author), self.graph.compute_debt_with(id))
        });
        for id in ordered {
            if !has_quorum(self) {
                self.graph.pay_for_history(id, usize::MAX);
            }
        }
    }

    /// Pays for each author's backlog from its oldest block. The authors are drawn by stake.
    fn spend_shared_credit(&mut self) {
        let (committee, max_excess) = (self.view.epoch.committee(), self.limits.shared_bytes);
        let mut backlogs = vec![Vec::new(); committee.size()];
        self.iter_candidates().for_each(|(id, author)| backlogs[author.to_usize()].push(id));
        let mut authors = Ranking::new(committee, self.round, &[]);
        while let Some(author) = authors.draw_next(committee) {
            let backlog = &backlogs[author.to_usize()];
            // After a disk loss, an honest block need not descend from its author's earlier ones.
            if backlog.last().is_some_and(|&newest| !self.pay_within(newest, max_excess)) {
                backlog.iter().all(|&id| self.pay_within(id, max_excess));
            }
        }
    }
}
