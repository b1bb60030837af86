//! Limits the blocks by equivocators that one block can bring into the DAG.
//!
//! A block that is the first at its position is a *root*. Its cost is the size of the uncommitted
//! blocks by equivocators that it reaches through such blocks alone. A root is accepted only within
//! the budget, and a conflicting block only as part of a root's cost. The cost does not depend on
//! who sent a block or on what is already accepted, so what one validator accepts, its peers accept
//! too. The budget follows the stake of the root's author, so a coalition gains little from many keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proofledger_protocol::{Epoch, Round, StakeTally, ValidatorIndex};

use crate::fetcher::ESCALATION_DELAY;
use crate::view::View;
use crate::waiting::{Approval, MIN_BLOCK_COST, WaitingSet, compute_cost, get_near_limit};
use crate::{Block, BlockRef};

/// The budget grows at 10 MiB a second, about the rate at which one peer can supply the blocks.
const INCREASE_BYTES: usize = 1 << 20;
const INCREASE_INTERVAL: Duration = Duration::from_millis(100);
/// The fractions of all authors add up to this, apart from their minimum and maximum.
const FRACTION_SUM: f64 = 6.0;
/// Every author can cite the uncommitted blocks of one equivocator, even if they are the largest.
const MIN_BUDGET_BLOCKS: usize = 8;
/// A stall doubles the fractions with each such growth, because a quorum can need a small author.
const FRACTION_DOUBLING_BYTES: usize = 5 * INCREASE_BYTES;

/// The growth of all authors that is linear in a stall's duration. Half is divided by stake, and half
/// equally.
const LINEAR_GROWTH_BYTES: f64 = (1 << 30) as f64;

/// Returns the budget of `author` in place of `linear_bytes`. Beyond its part of
/// [`LINEAR_GROWTH_BYTES`] it grows only logarithmically: a hard limit could halt the chain for good,
/// and a linear growth lets a coalition that stalls the commits exhaust the memory.
fn damp_growth(epoch: &Epoch, author: ValidatorIndex, linear_bytes: usize) -> usize {
    let equal_share = 1.0 / epoch.committee().size() as f64;
    let limit = LINEAR_GROWTH_BYTES * (get_stake_share(epoch, author) + equal_share) / 2.0;
    linear_bytes.min((limit * (1.0 + (linear_bytes as f64 / limit).max(1.0).ln())) as usize)
}

fn get_stake_share(epoch: &Epoch, author: ValidatorIndex) -> f64 {
    epoch.committee().get_stake(author).0 as f64 / epoch.committee().total_stake().0 as f64
}

/// Returns the part of `equivocation_bytes` and of its growth that `author` gets. It can exceed 1.
fn compute_fraction(epoch: &Epoch, author: ValidatorIndex) -> f64 {
    let share = get_stake_share(epoch, author);
    let min_bytes = MIN_BUDGET_BLOCKS * (MIN_BLOCK_COST + epoch.config().max_payload_bytes);
    (FRACTION_SUM * share).max(min_bytes as f64 / epoch.limits().equivocation_bytes as f64)
}

fn scale_bytes(byte_count: usize, fraction: f64) -> usize {
    (byte_count as f64 * fraction.min(1.0)) as usize
}

/// Returns the budget of a root by `author` without any growth.
fn compute_base_budget(view: &View, author: ValidatorIndex) -> usize {
    let fraction = compute_fraction(&view.epoch, author);
    let byte_count = scale_bytes(view.epoch.limits().equivocation_bytes, fraction);
    if view.is_equivocator(author) { 0 } else { byte_count }
}

fn cites_equivocator(view: &View, block: &Block) -> bool {
    block.iter_parent_positions().any(|(_, author)| view.is_equivocator(author))
}

/// Returns whether `block`, the first at its position, must be within the budget. An equivocator's
/// block need not be, because it is part of the cost of any block that cites it.
pub(crate) fn needs_approval(view: &View, block: &Block) -> bool {
    view.has_equivocators()
        && !view.is_equivocator(block.author())
        && cites_equivocator(view, block)
}

/// Returns whether `root` can approve conflicting blocks. An equivocator's block can only if a quorum
/// may need it.
pub(crate) fn has_budget(view: &View, root: BlockRef) -> bool {
    !view.is_equivocator(root.author) || root.round == view.dag.quorum_round() + 1
}

/// The incremental computation of one root's cost.
struct Traversal {
    /// The last committed leader round at the start.
    leader_round: Round,
    visited: BTreeSet<BlockRef>,
    /// The visited blocks whose parents are not known yet.
    frontier: BTreeSet<BlockRef>,
    cost: usize,
}

impl Traversal {
    fn new(view: &View, root: BlockRef) -> Self {
        let leader_round = view.state.leader_round();
        Self { leader_round, visited: BTreeSet::new(), frontier: [root].into(), cost: 0 }
    }

    /// Follows the parents that have become known until the cost exceeds `budget`.
    fn extend_frontier(&mut self, view: &View, waiting: &WaitingSet, budget: usize) {
        let floor = view.get_shared_floor();
        let mut stack = Vec::from_iter(std::mem::take(&mut self.frontier));
        let is_free = |reference: BlockRef| {
            reference.round <= floor
                || view.dag.find_node(reference.into()).is_some_and(|(_, node)| node.is_committed)
        };
        while self.cost <= budget
            && let Some(reference) = stack.pop()
        {
            if is_free(reference) {
                continue;
            }
            let Some((block, parents)) = find_parents(view, waiting, reference) else {
                self.frontier.insert(reference);
                continue;
            };
            if self.visited.contains(&reference) {
                self.cost += compute_cost(block) - MIN_BLOCK_COST;
            }
            for parent in parents {
                if view.is_equivocator(parent.author)
                    && !is_free(parent)
                    && self.visited.insert(parent)
                {
                    self.cost += MIN_BLOCK_COST;
                    stack.push(parent);
                }
            }
        }
        self.frontier.extend(stack);
    }
}

/// Returns an accepted or waiting block with its parents, if their digests are known.
fn find_parents<'a>(
    view: &'a View,
    waiting: &'a WaitingSet,
    reference: BlockRef,
) -> Option<(&'a Block, impl Iterator<Item = BlockRef>)> {
    let envelope = match view.dag.find_node(reference.into()) {
        Some((_, node)) => node.get_envelope(),
        None => {
            let block = waiting.find_block(reference.into())?;
            Some(&block.received.envelope)
                .filter(|envelope| envelope.parent_digests.is_some() || block.blocker.is_none())?
        }
    };
    let parents = envelope.iter_parents().filter_map(|parent| match parent.digest {
        Some(digest) => Some(BlockRef { round: parent.round, author: parent.author, digest }),
        None => Some(view.dag.find_node(parent)?.1.reference),
    });
    Some((&envelope.block, parents))
}

/// An honest validator exceeds the budget if it cited many blocks before their author was exposed.
/// The budget therefore grows while commits stall for want of such a block.
#[derive(Default)]
struct Growth {
    /// The largest recent `stall_bytes`. A sum would let repeated short stalls raise it without limit.
    extra_bytes: usize,
    /// The growth since the last commit.
    stall_bytes: usize,
    next_increase_at: Duration,
    /// The quorum round at the last increase.
    increased_round: Round,
    /// The last leader round and the quorum round when the delay began.
    progress: (Round, Round),
    /// The conflicting blocks that each author's roots have approved beyond their base budget, since
    /// the last stall began. All roots of an author share one growth.
    approved_bytes: BTreeMap<ValidatorIndex, usize>,
}

impl Growth {
    fn update_extra_bytes(&mut self, now: Duration, view: &View, is_exceeded: bool) {
        if view.get_shared_floor() > self.increased_round {
            self.extra_bytes = 0;
        }
        let (committee, round) = (view.epoch.committee(), view.dag.quorum_round());
        let signers = (committee.iter_validators())
            .filter(|&author| view.is_own(author) || view.get_signed_round(author) > round);
        let has_live_quorum = round > self.progress.1
            || committee.is_quorum(StakeTally::from_validators(committee, signers).stake());
        if view.state.leader_round() > self.progress.0 {
            (self.progress, self.stall_bytes) = ((view.state.leader_round(), round), 0);
            let timeout = ESCALATION_DELAY + view.epoch.parameters().min_round_interval();
            self.next_increase_at = self.next_increase_at.max(now + timeout);
        } else if is_exceeded && has_live_quorum && now >= self.next_increase_at {
            if self.stall_bytes == 0 {
                self.approved_bytes.clear();
            }
            self.stall_bytes += INCREASE_BYTES;
            (self.next_increase_at, self.progress.1) = (now + INCREASE_INTERVAL, round);
            if self.stall_bytes >= self.extra_bytes {
                (self.extra_bytes, self.increased_round) = (self.stall_bytes, round);
            }
        }
    }

    fn get_budget(&self, view: &View, author: ValidatorIndex) -> usize {
        let is_equivocator = view.is_equivocator(author);
        let base_bytes = if is_equivocator { 0 } else { view.epoch.limits().equivocation_bytes };
        let factor = (self.stall_bytes as f64 / FRACTION_DOUBLING_BYTES as f64).exp2();
        let fraction = factor * compute_fraction(&view.epoch, author);
        let linear_bytes = scale_bytes(base_bytes + self.extra_bytes, fraction);
        let budget =
            damp_growth(&view.epoch, author, linear_bytes).max(compute_base_budget(view, author));
        let is_spent = self.approved_bytes.get(&author).is_some_and(|&bytes| bytes > budget);
        if is_spent { compute_base_budget(view, author) } else { budget }
    }
}

#[derive(Default)]
pub(crate) struct EquivocationBudget {
    /// One per waiting root that cites an equivocator.
    traversals: BTreeMap<BlockRef, Traversal>,
    /// For each validator, whether `traversals` treat it as an equivocator.
    is_equivocator: Vec<bool>,
    growth: Growth,
}

impl EquivocationBudget {
    /// Sets the approval of the waiting blocks. Only a sweep examines the roots for which no block
    /// has arrived.
    pub fn approve_blocks(
        &mut self,
        now: Duration,
        view: &View,
        waiting: &mut WaitingSet,
        is_sweep: bool,
    ) {
        let arrivals = std::mem::take(&mut waiting.arrivals);
        if is_sweep {
            self.sweep_traversals(now, view, waiting);
            // A block that is no longer a root is not judged again, and must still be fetched.
            let exceeding =
                waiting.iter_blocks().filter(|(_, block)| block.approval == Approval::OverBudget);
            for reference in Vec::from_iter(exceeding.map(|(reference, _)| reference)) {
                waiting.set_approval(reference, Approval::Pending);
            }
        } else if arrivals.is_empty() {
            return;
        }
        let mut traversals = std::mem::take(&mut self.traversals);
        if !view.has_equivocators() {
            return;
        }
        let validators = view.epoch.committee().iter_validators();
        let is_equivocator: Vec<_> = validators.map(|author| view.is_equivocator(author)).collect();
        if self.is_equivocator != is_equivocator {
            self.is_equivocator = is_equivocator;
            traversals.clear();
        }
        let roots: Vec<_> = (waiting.iter_blocks())
            .take_while(|(reference, _)| reference.round <= get_near_limit(view))
            .filter(|&(root, block)| !block.is_conflicting && has_budget(view, root))
            .filter(|(root, block)| {
                traversals.contains_key(root)
                    || cites_equivocator(view, &block.received.envelope.block)
            })
            .map(|(root, _)| root)
            .collect();
        // Only conflicting blocks need the approval of a root, and most have it from an earlier call.
        let mut conflicting_blocks: BTreeMap<_, _> = (waiting.iter_blocks())
            .filter(|(_, block)| block.is_conflicting && block.approval != Approval::Approved)
            .take_while(|(reference, _)| reference.round <= get_near_limit(view))
            .map(|(reference, block)| (reference, compute_cost(&block.received.envelope.block)))
            .collect();
        for root in roots {
            let budget = self.growth.get_budget(view, root.author);
            let earlier = traversals.remove(&root);
            let is_new = earlier.is_none();
            let mut traversal = earlier.unwrap_or_else(|| Traversal::new(view, root));
            if is_new || is_sweep || !traversal.frontier.is_disjoint(&arrivals) {
                traversal.extend_frontier(view, waiting, budget);
            } else if traversal.visited.is_disjoint(&arrivals) {
                self.traversals.insert(root, traversal);
                continue;
            }
            if traversal.cost > budget {
                waiting.set_approval(root, Approval::OverBudget);
            } else {
                let is_complete = traversal.frontier.is_empty();
                let approval = if is_complete { Approval::Approved } else { Approval::Pending };
                waiting.set_approval(root, approval);
                let members = conflicting_blocks.extract_if(.., |member, _| {
                    traversal.visited.contains(member) && !traversal.frontier.contains(member)
                });
                let mut approved_bytes = 0;
                for (member, cost) in members {
                    waiting.set_approval(member, Approval::Approved);
                    approved_bytes += cost;
                }
                if traversal.cost > compute_base_budget(view, root.author) {
                    *self.growth.approved_bytes.entry(root.author).or_default() += approved_bytes;
                }
            }
            self.traversals.insert(root, traversal);
        }
    }

    /// Grows the budget, and restarts the oldest traversals that exceed it, because commits may
    /// have lowered their costs. Those add up to about `equivocation_bytes`, which limits the work.
    fn sweep_traversals(&mut self, now: Duration, view: &View, waiting: &WaitingSet) {
        let exceeding = self.traversals.iter().filter(|&(&root, _)| {
            let block = waiting.find_block(root.into());
            block.is_some_and(|block| block.approval == Approval::OverBudget)
        });
        let exceeding: BTreeSet<_> = exceeding
            .map(|(&root, traversal)| (traversal.leader_round, root, traversal.cost))
            .collect();
        self.growth.update_extra_bytes(now, view, !exceeding.is_empty());
        let mut total_cost = 0;
        for (leader_round, root, cost) in exceeding {
            if leader_round >= view.state.leader_round()
                || total_cost > view.epoch.limits().equivocation_bytes
            {
                break;
            }
            total_cost += cost;
            self.traversals.insert(root, Traversal::new(view, root));
        }
    }
}
