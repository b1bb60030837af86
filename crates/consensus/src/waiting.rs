//! Valid blocks that cannot be accepted yet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proofledger_protocol::{Digest, Round, ValidatorIndex};

use crate::dag::Blocker;
use crate::equivocation_budget::needs_approval;
use crate::verified_block::VerifiedBlock;
use crate::view::View;
use crate::{Block, BlockEnvelope, BlockQuery, BlockRef};

/// Covers the parent digests and the bookkeeping of a block.
pub(crate) const MIN_BLOCK_COST: usize = 4 << 10;
/// How far above the highest accepted round a block's parents are fetched individually.
const NEAR_ROUNDS: u64 = 6;

/// Returns the bytes that `block` counts as in a quota or budget.
pub(crate) fn compute_cost(block: &Block) -> usize {
    MIN_BLOCK_COST + block.payload().len()
}

/// Returns the highest round whose blocks a few fetches can make acceptable.
pub(crate) fn get_near_limit(view: &View) -> Round {
    view.dag.highest_round() + NEAR_ROUNDS
}

/// To join the head after a catch-up, a validator must hold one round trip of each author's blocks.
/// So while an honest validator is far ahead, twelve quotas are divided by stake, as traffic is.
fn compute_catch_up_quota(view: &View, source: ValidatorIndex) -> usize {
    let (committee, near_limit) = (view.epoch.committee(), get_near_limit(view));
    let far_authors =
        committee.iter_validators().filter(|&author| view.get_signed_round(author) > near_limit);
    if !committee.exceeds_one_third(far_authors.map(|author| committee.get_stake(author)).sum()) {
        return 0;
    }
    let factor =
        12 * u128::from(committee.get_stake(source).0) / u128::from(committee.total_stake().0);
    factor as usize * view.epoch.limits().waiting_bytes
}

pub(crate) struct ReceivedBlock<B = VerifiedBlock> {
    pub envelope: BlockEnvelope<B>,
    /// The peer that sent the block. If it is honest, it holds the block's history.
    pub source: ValidatorIndex,
    pub received_at: Duration,
    pub is_fetched: bool,
}

/// What the equivocation budget says about a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Approval {
    Pending,
    Approved,
    OverBudget,
}

pub(crate) struct WaitingBlock {
    pub received: ReceivedBlock,
    /// `None` if the block lacks only its approval.
    pub blocker: Option<Blocker>,
    /// Whether the position was occupied when the block arrived.
    pub is_conflicting: bool,
    pub approval: Approval,
}

impl WaitingBlock {
    pub fn lacks_approval(&self, view: &View) -> bool {
        self.approval != Approval::Approved
            && (self.is_conflicting || needs_approval(view, &self.received.envelope.block))
    }
}

#[derive(Clone, Default)]
struct SourceUsage {
    references: BTreeSet<BlockRef>,
    cost: usize,
}

/// Up to the near limit it holds what the DAG could: one block per position, and approved
/// conflicting blocks. Above that each source has its own quota, so a faulty peer cannot evict the
/// blocks of another.
pub(crate) struct WaitingSet {
    blocks: BTreeMap<BlockRef, WaitingBlock>,
    sources: Vec<SourceUsage>,
    /// The blocks whose parents may have become known since the last approvals.
    pub arrivals: BTreeSet<BlockRef>,
}

impl WaitingSet {
    pub fn new(validator_count: usize) -> Self {
        let sources = vec![SourceUsage::default(); validator_count];
        Self { blocks: BTreeMap::new(), sources, arrivals: BTreeSet::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn find_block(
        &self,
        BlockQuery { round, author, digest }: BlockQuery,
    ) -> Option<&WaitingBlock> {
        let start = BlockRef { round, author, digest: digest.unwrap_or_default() };
        let (found, block) = self.blocks.range(start..).next()?;
        let expected = BlockRef { round, author, digest: digest.unwrap_or(found.digest) };
        (*found == expected).then_some(block)
    }

    /// Iterates over all blocks, from the lowest round.
    pub fn iter_blocks(&self) -> impl Iterator<Item = (BlockRef, &WaitingBlock)> {
        self.blocks.iter().map(|(&reference, block)| (reference, block))
    }

    /// Iterates over the blocks that `source` sent, from the lowest round.
    pub fn iter_source(&self, source: ValidatorIndex) -> impl Iterator<Item = &WaitingBlock> {
        self.sources[source.to_usize()].references.iter().map(|reference| &self.blocks[reference])
    }

    pub fn set_approval(&mut self, reference: BlockRef, approval: Approval) {
        self.blocks.entry(reference).and_modify(|block| block.approval = approval);
    }

    /// Inserts an absent block. Over the quota, the source keeps its newest blocks, which are
    /// needed after a catch-up.
    pub fn insert_block(&mut self, view: &View, block: WaitingBlock) {
        let ReceivedBlock { envelope, source, .. } = &block.received;
        let (reference, peer, source) = (envelope.block.reference(), *source, source.to_usize());
        self.sources[source].references.insert(reference);
        self.sources[source].cost += compute_cost(&envelope.block);
        self.blocks.insert(reference, block);
        let (round, author, digest) =
            (get_near_limit(view) + 1, ValidatorIndex(0), Digest([0; 32]));
        while let SourceUsage { references, cost } = &self.sources[source]
            && *cost > view.epoch.limits().waiting_bytes
            && *cost > compute_catch_up_quota(view, peer)
            && let Some(&lowest_far) = references.range(BlockRef { round, author, digest }..).next()
            && Some(&lowest_far) != references.last()
        {
            self.remove_block(lowest_far);
        }
    }

    pub fn remove_block(&mut self, reference: BlockRef) -> Option<WaitingBlock> {
        let block = self.blocks.remove(&reference)?;
        let usage = &mut self.sources[block.received.source.to_usize()];
        usage.references.remove(&reference);
        usage.cost -= compute_cost(&block.received.envelope.block);
        Some(block)
    }

    /// Accepts every block that has become acceptable, and drops the obsolete ones and the
    /// conflicting blocks that are not approved. Parents have lower rounds than their children, so
    /// one ascending pass is enough, unless it adds to `arrivals`.
    pub fn release_blocks(&mut self, now: Duration, view: &mut View) {
        let floor = view.get_shared_floor();
        let mut released = Vec::new();
        for (&reference, block) in &mut self.blocks {
            if reference.round > get_near_limit(view) {
                break;
            }
            if reference.round <= floor
                || view.dag.contains(reference.into())
                || (block.is_conflicting && block.lacks_approval(view))
            {
                released.push(reference);
                continue;
            }
            let is_unblocked = match block.blocker {
                Some(Blocker::MissingParent(parent)) => {
                    parent.round <= floor || view.dag.contains(parent)
                }
                Some(Blocker::UnknownDigests) => false,
                None => !block.lacks_approval(view),
            };
            if !is_unblocked {
                continue;
            }
            let resolution = view.dag.resolve_block(&block.received.envelope, floor);
            block.blocker = resolution.as_ref().err().copied();
            if let Ok(resolved) = resolution {
                self.arrivals.extend(view.has_equivocators().then_some(reference));
                if !block.lacks_approval(view) {
                    view.accept_block(now, resolved);
                    released.push(reference);
                }
            }
        }
        for reference in released {
            self.remove_block(reference);
        }
    }
}
