//! Builds DAGs block by block.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_consensus::{BlockEnvelope, BlockQuery, BlockRef, CommitState};
use proofledger_types::{Digest, Round, Stake};

use crate::fixture::{Fixture, to_validator};

pub struct DagBuilder {
    pub fixture: Fixture,
    /// Every envelope has explicit parent digests.
    pub blocks: BTreeMap<BlockRef, BlockEnvelope>,
}

impl DagBuilder {
    pub fn new(fixture: Fixture) -> Self {
        Self { fixture, blocks: BTreeMap::new() }
    }

    /// Returns `round_count` fully connected rounds by `validator_count` equal validators.
    pub fn with_rounds(validator_count: usize, round_count: u64) -> Self {
        let mut dag = Self::new(Fixture::new(&vec![Stake(1); validator_count]));
        dag.add_full_rounds(round_count);
        dag
    }

    /// Returns an empty DAG of four equal validators.
    /// Returns an empty DAG of [`Fixture::with_large_blocks`].
    pub fn with_large_blocks(validator_count: usize) -> Self {
        Self::new(Fixture::with_large_blocks(&vec![Stake(1); validator_count]))
    }

    pub fn with_gc_depth(gc_depth: u64) -> Self {
        Self::new(Fixture::with_parameters(&[Stake(1); 4], |parameters| {
            parameters.gc_depth = gc_depth
        }))
    }

    pub fn get_highest_round(&self) -> Round {
        self.blocks.last_key_value().map_or(Round(0), |(reference, _)| reference.round)
    }

    /// Returns the validators by rank, as they are ranked before the first commit.
    pub fn get_ranking(&self, round: Round) -> Vec<usize> {
        let epoch = &self.fixture.epoch;
        CommitState::new(epoch).iter_ranking(epoch, round).map(|index| index.to_usize()).collect()
    }

    pub fn list_round(&self, round: Round) -> Vec<BlockRef> {
        let start = BlockRef { round, author: to_validator(0), digest: Digest::default() };
        let references = self.blocks.range(start..).map(|(reference, _)| *reference);
        references.take_while(|reference| reference.round == round).collect()
    }

    /// Returns the blocks of `round` whose author is one of `authors`.
    pub fn list_blocks(&self, round: Round, authors: &[usize]) -> Vec<BlockRef> {
        let mut references = self.list_round(round);
        references.retain(|reference| authors.contains(&reference.author.to_usize()));
        references
    }

    pub fn get_reference(&self, round: Round, author: usize) -> BlockRef {
        self.list_blocks(round, &[author])[0]
    }

    pub fn find_block(&self, query: BlockQuery) -> Option<BlockEnvelope> {
        let conflicting_blocks = self.list_blocks(query.round, &[query.author.to_usize()]);
        let found = conflicting_blocks
            .iter()
            .find(|conflicting| query.digest.is_none_or(|digest| digest == conflicting.digest));
        found.map(|reference| self.blocks[reference].clone())
    }

    pub fn list_parents(&self, child: BlockRef) -> Vec<BlockRef> {
        let BlockEnvelope { block, parent_digests } = &self.blocks[&child];
        let parents = block.iter_parent_positions().zip(parent_digests.as_ref().unwrap());
        parents.map(|((round, author), &digest)| BlockRef { round, author, digest }).collect()
    }

    /// Returns `root` and its ancestors, without traversing the blocks that `is_included` rejects.
    pub fn collect_history(
        &self,
        root: BlockRef,
        is_included: impl Fn(BlockRef) -> bool,
    ) -> BTreeSet<BlockRef> {
        let (mut history, mut stack) = (BTreeSet::new(), vec![root]);
        while let Some(reference) = stack.pop() {
            if is_included(reference) && history.insert(reference) {
                stack.extend(self.list_parents(reference));
            }
        }
        history
    }

    pub fn insert_block(&mut self, envelope: BlockEnvelope) -> BlockRef {
        let reference = envelope.block.reference();
        self.blocks.insert(reference, envelope);
        reference
    }

    /// Adds a block, which conflicts if the position is occupied.
    pub fn add_block(&mut self, author: usize, round: Round, parents: &[BlockRef]) -> BlockRef {
        self.insert_block(self.fixture.sign_block(author, round, self.blocks.len() as u64, parents))
    }

    /// Adds blocks that cite the blocks of `round - 1` for which `is_cited(author, parent_author)`.
    pub fn add_blocks(
        &mut self,
        round: Round,
        authors: &[usize],
        is_cited: impl Fn(usize, usize) -> bool,
    ) -> Vec<BlockRef> {
        let add_block = |&author| {
            let mut parents = self.list_round(round - 1);
            parents.retain(|parent| is_cited(author, parent.author.to_usize()));
            parents.dedup_by_key(|parent| parent.author);
            self.add_block(author, round, &parents)
        };
        authors.iter().map(add_block).collect()
    }

    /// Adds the next round for the whole committee, as [`Self::add_blocks`] does.
    pub fn add_round(&mut self, is_cited: impl Fn(usize, usize) -> bool) -> Vec<BlockRef> {
        let authors: Vec<_> = (0..self.fixture.keys.len()).collect();
        self.add_blocks(self.get_highest_round() + 1, &authors, is_cited)
    }

    /// Adds `round_count` rounds in which each of `authors` cites the whole previous round.
    pub fn add_rounds_by(&mut self, authors: &[usize], round_count: u64) {
        for _ in 0..round_count {
            self.add_blocks(self.get_highest_round() + 1, authors, |_, _| true);
        }
    }

    pub fn add_full_rounds(&mut self, round_count: u64) {
        self.add_rounds_by(&Vec::from_iter(0..self.fixture.keys.len()), round_count);
    }
}
