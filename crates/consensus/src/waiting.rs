//! Valid blocks that cannot be accepted yet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proofledger_types::{Round, ValidatorIndex};

use crate::dag::Blocker;
use crate::view::View;
use crate::{BlockEnvelope, BlockQuery, BlockRef};

pub(crate) const MAX_BLOCKS_PER_SOURCE: usize = 128;
pub(crate) const MAX_BYTES_PER_SOURCE: usize = 8 << 20;
/// How far above the highest accepted round a block's parents are fetched individually.
const NEAR_ROUNDS: Round = 6;

/// Returns the highest round whose blocks a few fetches can make acceptable.
pub(crate) fn get_near_limit(view: &View) -> Round {
    view.dag.highest_round() + NEAR_ROUNDS
}

pub(crate) struct ReceivedBlock {
    pub envelope: BlockEnvelope,
    /// The peer that sent the block. If it is honest, it holds the block's history.
    pub source: ValidatorIndex,
    pub received_at: Duration,
    pub is_fetched: bool,
}

pub(crate) struct WaitingBlock {
    pub received: ReceivedBlock,
    pub blocker: Blocker,
}

#[derive(Clone, Default)]
struct SourceUsage {
    references: BTreeSet<BlockRef>,
    byte_count: usize,
}

/// Each source has its own quota, so a faulty peer cannot evict the blocks of another.
pub(crate) struct WaitingSet {
    blocks: BTreeMap<BlockRef, WaitingBlock>,
    sources: Vec<SourceUsage>,
}

impl WaitingSet {
    pub fn new(validator_count: usize) -> Self {
        Self { blocks: BTreeMap::new(), sources: vec![SourceUsage::default(); validator_count] }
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

    /// Iterates over the blocks that `source` sent, from the lowest round.
    pub fn iter_source(&self, source: ValidatorIndex) -> impl Iterator<Item = &WaitingBlock> {
        self.sources[source.to_usize()].references.iter().map(|reference| &self.blocks[reference])
    }

    /// Inserts an absent block. Over the quota, the source keeps its blocks up to `near_limit`,
    /// which are needed next, and its newest ones, which are needed after a catch-up.
    pub fn insert_block(&mut self, block: WaitingBlock, near_limit: Round) {
        let ReceivedBlock { envelope, source, .. } = &block.received;
        let (reference, source) = (envelope.block.reference(), source.to_usize());
        self.sources[source].references.insert(reference);
        self.sources[source].byte_count += envelope.compute_size();
        self.blocks.insert(reference, block);
        while let SourceUsage { references, byte_count } = &self.sources[source]
            && (references.len() > MAX_BLOCKS_PER_SOURCE || *byte_count > MAX_BYTES_PER_SOURCE)
        {
            let lowest_far = references.iter().find(|reference| reference.round > near_limit);
            let evicted = *lowest_far.or(references.last()).expect("the source is over its quota");
            self.remove_block(evicted);
        }
    }

    pub fn remove_block(&mut self, reference: BlockRef) -> Option<ReceivedBlock> {
        let received = self.blocks.remove(&reference)?.received;
        let usage = &mut self.sources[received.source.to_usize()];
        usage.references.remove(&reference);
        usage.byte_count -= received.envelope.compute_size();
        Some(received)
    }

    /// Accepts every block that has become acceptable, and drops the obsolete ones. Parents have
    /// lower rounds than their children, so one ascending pass is enough.
    pub fn release_blocks(&mut self, now: Duration, view: &mut View) {
        let floor = view.get_floor();
        let mut released = Vec::new();
        for (&reference, WaitingBlock { received, blocker }) in &mut self.blocks {
            if reference.round > view.dag.highest_round() + 1 {
                break;
            }
            if reference.round <= floor || view.dag.contains(reference.into()) {
                released.push(reference);
            } else if let Blocker::MissingParent(parent) = *blocker
                && (parent.round <= floor || view.dag.contains(parent))
            {
                match view.dag.resolve_block(&received.envelope, floor) {
                    Ok(resolved) => {
                        view.accept_block(now, resolved);
                        released.push(reference);
                    }
                    Err(next_blocker) => *blocker = next_blocker,
                }
            }
        }
        for reference in released {
            self.remove_block(reference);
        }
    }
}
