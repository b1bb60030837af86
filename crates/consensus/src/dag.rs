//! The accepted blocks, indexed by round and author.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofledger_protocol::{Committee, Digest, Round, Stake, ValidatorIndex};

use crate::verified_block::{VerifiedBlock, VerifiedEnvelope};
use crate::{Block, BlockEnvelope, BlockQuery, BlockRef};

/// The location of a node: its round and its index in that round's order of acceptance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeId {
    pub round: Round,
    pub index: usize,
}

pub(crate) struct Node {
    pub reference: BlockRef,
    /// `None` for a committed block that is known only from a snapshot, and for an evicted one.
    /// `parent_digests` is omitted when each parent is the first block at its position.
    pub envelope: Option<VerifiedEnvelope>,
    pub is_committed: bool,
    /// As of the last call of [`Dag::mark_own_history`].
    pub is_in_own_history: bool,
    has_conflict: bool,
}

impl Node {
    pub fn new(envelope: VerifiedEnvelope) -> Self {
        let (reference, envelope) = (envelope.block.reference(), Some(envelope));
        Self {
            reference,
            envelope,
            is_committed: false,
            is_in_own_history: false,
            has_conflict: false,
        }
    }

    /// The node must be uncommitted.
    pub fn get_envelope(&self) -> &VerifiedEnvelope {
        self.envelope.as_ref().expect("only a committed node can lack its block")
    }

    pub fn get_block(&self) -> Option<&Block> {
        Some(&self.envelope.as_ref()?.block)
    }

    /// Returns whether this block has a parent by `author` in the previous round.
    pub fn has_strong_parent(&self, author: ValidatorIndex) -> bool {
        let block = self.envelope.as_ref().map(|envelope| &envelope.block);
        block.is_some_and(|block| block.header().parent_ages[author.to_usize()] == 1)
    }
}

/// Returns the bytes that a block takes in memory, even if its payload is empty.
fn estimate_memory(envelope: &VerifiedEnvelope) -> usize {
    size_of::<Block>() + envelope.compute_size()
}

/// The nodes of one round.
struct Layer {
    nodes: Vec<Node>,
    /// For each author, the index of its first node.
    first_indexes: Vec<Option<u32>>,
    conflicting_indexes: BTreeMap<(ValidatorIndex, Digest), usize>,
    author_stake: Stake,
    quorum_time: Option<Duration>,
    /// The memory that evicting the blocks would free.
    block_bytes: usize,
    uncommitted_count: usize,
}

impl Layer {
    #[cold]
    fn find_conflicting(&self, author: ValidatorIndex, digest: Digest) -> Option<usize> {
        self.conflicting_indexes.get(&(author, digest)).copied()
    }
}

/// Why a block cannot be accepted yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Blocker {
    MissingParent(BlockQuery),
    /// The first blocks at the parents' positions do not give the header's `parents_hash`.
    UnknownDigests,
}

/// A block whose parents above the floor are all accepted.
pub(crate) struct ResolvedBlock {
    /// Has `parent_digests` only if a parent's position does not hold exactly that one block.
    pub envelope: VerifiedEnvelope,
}

pub(crate) struct Dag {
    committee: Committee,
    first_layer_round: Round,
    /// The nodes of lower rounds are only references.
    lowest_round: Round,
    layers: VecDeque<Layer>,
    accepted_rounds: Vec<Round>,
    quorum_round: Round,
    /// Up to this round, the first block at a position may differ between the log and the DAG.
    ambiguous_round: Round,
    inserted_count: u64,
}

impl Dag {
    pub fn new(committee: &Committee, first_round: Round) -> Self {
        Self {
            committee: committee.clone(),
            first_layer_round: first_round,
            lowest_round: first_round,
            layers: VecDeque::new(),
            accepted_rounds: vec![first_round - 1; committee.size()],
            quorum_round: first_round - 1,
            ambiguous_round: Round(0),
            inserted_count: 0,
        }
    }

    /// Records that the log holds a block of `round` that the DAG lacks.
    pub fn mark_ambiguous(&mut self, round: Round) {
        self.ambiguous_round = self.ambiguous_round.max(round);
    }

    /// The lowest round whose blocks are not evicted.
    pub fn lowest_round(&self) -> Round {
        self.lowest_round
    }

    pub fn highest_round(&self) -> Round {
        self.first_layer_round + self.layers.len() as u64 - 1
    }

    /// The highest round that has blocks from a quorum.
    pub fn quorum_round(&self) -> Round {
        self.quorum_round
    }

    /// The number of nodes that were ever inserted.
    pub fn inserted_count(&self) -> u64 {
        self.inserted_count
    }

    pub fn get_accepted_round(&self, author: ValidatorIndex) -> Round {
        self.accepted_rounds[author.to_usize()]
    }

    fn get_layer(&self, round: Round) -> Option<&Layer> {
        self.layers.get(round.checked_sub(self.first_layer_round)?.try_into().ok()?)
    }

    /// Returns the nodes of `round` in their order of acceptance.
    pub fn get_nodes(&self, round: Round) -> &[Node] {
        self.get_layer(round).map_or(&[], |layer| &layer.nodes)
    }

    /// Iterates over the uncommitted nodes above `floor`, in the order of their ids.
    pub fn iter_uncommitted(&self, floor: Round) -> impl Iterator<Item = (NodeId, &Node)> {
        Round::iter(floor + 1..=self.highest_round())
            .filter(|&round| self.get_layer(round).is_some_and(|layer| layer.uncommitted_count > 0))
            .flat_map(|round| {
                let nodes = self.get_nodes(round).iter().enumerate();
                nodes.map(move |(index, node)| (NodeId { round, index }, node))
            })
            .filter(|(_, node)| !node.is_committed)
    }

    /// Returns the stake of the authors that have a block in `round`.
    pub fn get_author_stake(&self, round: Round) -> Stake {
        self.get_layer(round).map_or(Stake(0), |layer| layer.author_stake)
    }

    /// Returns when `round` first had blocks from a quorum.
    pub fn get_quorum_time(&self, round: Round) -> Option<Duration> {
        self.get_layer(round)?.quorum_time
    }

    pub fn get_node(&self, id: NodeId) -> &Node {
        &self.get_nodes(id.round)[id.index]
    }

    /// Runs about 300 times per block, where a call costs more than the lookup.
    #[inline(always)]
    pub fn find_node(&self, query: BlockQuery) -> Option<(NodeId, &Node)> {
        let layer = self.get_layer(query.round)?;
        let mut index = (*layer.first_indexes.get(query.author.to_usize())?)? as usize;
        if let Some(digest) = query.digest
            && digest != layer.nodes[index].reference.digest
        {
            index = layer.find_conflicting(query.author, digest)?;
        }
        Some((NodeId { round: query.round, index }, &layer.nodes[index]))
    }

    pub fn contains(&self, query: BlockQuery) -> bool {
        self.find_node(query).is_some()
    }

    /// Returns the first accepted block of `author` in `round`.
    pub fn find_first(&self, round: Round, author: ValidatorIndex) -> Option<&Node> {
        self.find_node(BlockQuery { round, author, digest: None }).map(|(_, node)| node)
    }

    pub fn find_first_id(&self, round: Round, author: ValidatorIndex) -> Option<NodeId> {
        self.find_node(BlockQuery { round, author, digest: None }).map(|(id, _)| id)
    }

    /// Returns the block of its own author that `node` cites in the previous round, unless `node` is
    /// committed.
    pub fn find_predecessor(&self, node: &Node) -> Option<&Node> {
        let BlockRef { round, author, .. } = node.reference;
        let envelope = node.envelope.as_ref().filter(|_| !node.is_committed)?;
        Some(self.find_node(envelope.find_parent(round - 1, author)?)?.1)
    }

    /// Calls `visit` for each retained parent of an uncommitted node.
    pub fn visit_parents<'a>(&'a self, node: &Node, mut visit: impl FnMut(NodeId, &'a Node)) {
        for parent in node.get_envelope().iter_parents() {
            if let Some((id, parent)) = self.find_node(parent) {
                visit(id, parent);
            }
        }
    }

    /// Finds the parents of a valid block. Any `parent_digests` must match the block's header.
    pub fn resolve_block(
        &self,
        envelope: &VerifiedEnvelope,
        floor: Round,
    ) -> Result<ResolvedBlock, Blocker> {
        let mut digests = Vec::with_capacity(self.committee.size());
        let mut is_ambiguous = false;
        for parent in envelope.iter_parents() {
            match self.find_node(parent) {
                Some((_, node)) => {
                    digests.push(node.reference.digest.0);
                    is_ambiguous |= node.has_conflict || node.envelope.is_none();
                    is_ambiguous |= parent.round <= self.ambiguous_round;
                }
                None if parent.round > floor => return Err(Blocker::MissingParent(parent)),
                None => {
                    digests.extend(parent.digest.map(|digest| digest.0));
                    is_ambiguous = true;
                }
            }
        }
        if envelope.parent_digests.is_none() && !envelope.block.has_parent_bytes(&digests) {
            return Err(Blocker::UnknownDigests);
        }
        let parent_digests = is_ambiguous.then(|| digests.into_iter().map(Digest).collect());
        let envelope = BlockEnvelope { block: envelope.block.clone(), parent_digests };
        Ok(ResolvedBlock { envelope })
    }

    /// Returns the block of `node` with explicit parent digests, if they are still known.
    pub fn expand_node(&self, node: &Node) -> Option<BlockEnvelope> {
        let get_digest = |round, author| Some(self.find_first(round, author)?.reference.digest);
        Some(node.envelope.as_ref()?.to_unverified().expand_parents(get_digest))
    }

    /// Inserts `node`, unless it is present or its round has been evicted.
    pub fn insert_node(&mut self, now: Duration, mut node: Node) {
        let BlockRef { round, author, digest } = node.reference;
        if round < self.first_layer_round || self.contains(node.reference.into()) {
            return;
        }
        node.envelope.take_if(|_| round < self.lowest_round);
        while self.highest_round() < round {
            self.layers.push_back(Layer {
                nodes: Vec::with_capacity(self.committee.size()),
                first_indexes: vec![None; self.committee.size()],
                conflicting_indexes: BTreeMap::new(),
                author_stake: Stake(0),
                quorum_time: None,
                block_bytes: 0,
                uncommitted_count: 0,
            });
        }
        let layer = &mut self.layers[(round - self.first_layer_round) as usize];
        let first_index = &mut layer.first_indexes[author.to_usize()];
        if let Some(first_index) = *first_index {
            layer.nodes[first_index as usize].has_conflict = true;
            node.has_conflict = true;
            layer.conflicting_indexes.insert((author, digest), layer.nodes.len());
        } else {
            *first_index = Some(layer.nodes.len() as u32);
            layer.author_stake += self.committee.get_stake(author);
        }
        layer.block_bytes += node.envelope.as_ref().map_or(0, estimate_memory);
        layer.uncommitted_count += usize::from(!node.is_committed);
        layer.nodes.push(node);
        self.inserted_count += 1;
        if self.committee.is_quorum(layer.author_stake) {
            layer.quorum_time.get_or_insert(now);
            self.quorum_round = self.quorum_round.max(round);
        }
        let accepted_round = &mut self.accepted_rounds[author.to_usize()];
        *accepted_round = round.max(*accepted_round);
    }

    /// Records a block that a commit has ordered. Its parents are never traversed again, so they
    /// need not be resolved.
    pub fn insert_committed(
        &mut self,
        now: Duration,
        reference: BlockRef,
        block: Option<VerifiedBlock>,
    ) {
        let envelope = block.map(|block| BlockEnvelope { block, parent_digests: None });
        let node = Node {
            reference,
            envelope,
            is_committed: true,
            is_in_own_history: false,
            has_conflict: false,
        };
        self.insert_node(now, node);
        let (id, _) =
            self.find_node(reference.into()).expect("rounds above the floor are retained");
        self.mark_committed(id);
    }

    pub fn mark_committed(&mut self, id: NodeId) {
        let layer = &mut self.layers[(id.round - self.first_layer_round) as usize];
        let was_committed = std::mem::replace(&mut layer.nodes[id.index].is_committed, true);
        layer.uncommitted_count -= usize::from(!was_committed);
    }

    /// Marks the latest block of `own_index` and its uncommitted ancestors.
    pub fn mark_own_history(&mut self, own_index: ValidatorIndex) {
        let mut stack =
            Vec::from_iter(self.find_first_id(self.get_accepted_round(own_index), own_index));
        while let Some(id) = stack.pop() {
            let node =
                &mut self.layers[(id.round - self.first_layer_round) as usize].nodes[id.index];
            if !node.is_committed && !node.is_in_own_history && node.envelope.is_some() {
                node.is_in_own_history = true;
                self.visit_parents(self.get_node(id), |parent_id, _| stack.push(parent_id));
            }
        }
    }

    /// Evicts the blocks below `min_round`, and as many more rounds as needed to leave at most
    /// `max_bytes` of blocks at or below `floor`. Their references stay.
    pub fn evict_blocks(&mut self, min_round: Round, floor: Round, max_bytes: usize) {
        let mut byte_count = 0;
        let last_evicted = Round::iter(min_round..=floor).rev().find(|&round| {
            byte_count += self.get_layer(round).map_or(0, |layer| layer.block_bytes);
            byte_count > max_bytes
        });
        let round = last_evicted.map_or(min_round, |round| round + 1);
        for evicted_round in Round::iter(self.lowest_round..round.min(self.highest_round() + 1)) {
            let layer = &mut self.layers[(evicted_round - self.first_layer_round) as usize];
            layer.nodes.iter_mut().for_each(|node| node.envelope = None);
            layer.block_bytes = 0;
        }
        self.lowest_round = self.lowest_round.max(round);
    }

    /// Forgets the evicted rounds below `round`.
    pub fn evict_references(&mut self, round: Round) {
        let round = round.min(self.lowest_round);
        let count = round.saturating_sub(self.first_layer_round).min(self.layers.len() as u64);
        self.layers.drain(..count as usize);
        self.first_layer_round = self.first_layer_round.max(round);
    }
}
