//! The commit rule over a fixed set of blocks, for a network that has stopped.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_protocol::Epoch;

use crate::committer::{Committer, linearize_history};
use crate::dag::{Dag, Node};
use crate::verified_block::{VerifiedBlock, VerifiedEnvelope};
use crate::{BlockEnvelope, Commit, CommitState};

/// Adds the parent digests that a log omits, because each parent is the first block that `logged`
/// has at its position. A block keeps none if one of its parents precedes `logged`.
pub fn add_parent_digests(logged: Vec<BlockEnvelope>) -> Vec<BlockEnvelope> {
    let mut first_digests = BTreeMap::new();
    for BlockEnvelope { block, .. } in &logged {
        first_digests.entry((block.round(), block.author())).or_insert(block.digest());
    }
    let get_digest = |round, author| first_digests.get(&(round, author)).copied();
    logged.into_iter().map(|envelope| envelope.expand_parents(get_digest)).collect()
}

/// Iterates over the commits that some blocks decide. Any validator that accepts those blocks would
/// commit the same, whichever others it has.
pub struct DecidedCommits<'a> {
    epoch: &'a Epoch,
    state: CommitState,
    dag: Dag,
    /// The blocks that lack a parent above the floor, in ascending order of round.
    waiting: Vec<VerifiedEnvelope>,
}

impl<'a> DecidedCommits<'a> {
    /// Starts after the last commit of `state`. Those of `blocks` that are invalid in `epoch` are ignored.
    pub fn new(epoch: &'a Epoch, state: CommitState, blocks: &[BlockEnvelope]) -> Self {
        let floor = state.get_floor(epoch);
        let mut dag = Dag::new(epoch.committee(), epoch.descriptor().first_round.max(floor + 1));
        for reference in state.iter_committed() {
            dag.insert_committed(Duration::ZERO, reference, None);
        }
        let verify_envelope = |BlockEnvelope { block, parent_digests }: &BlockEnvelope| {
            let block = VerifiedBlock::verify(epoch, block).ok()?;
            let parent_digests = parent_digests.clone();
            let parent_digests = parent_digests.filter(|digests| block.has_parent_digests(digests));
            Some(BlockEnvelope { block, parent_digests })
        };
        let uncommitted = blocks.iter().filter(|BlockEnvelope { block, .. }| {
            block.round() > floor && !dag.contains(block.reference().into())
        });
        let mut waiting = Vec::from_iter(uncommitted.filter_map(verify_envelope));
        waiting.sort_by_key(|envelope| envelope.block.reference());
        Self { epoch, state, dag, waiting }
    }
}

impl Iterator for DecidedCommits<'_> {
    type Item = Commit;

    fn next(&mut self) -> Option<Commit> {
        let Self { epoch, state, dag, waiting } = self;
        // Each commit raises the floor, which can make a missing parent unnecessary.
        let floor = state.get_floor(epoch);
        waiting.retain(|envelope| {
            let resolved = dag.resolve_block(envelope, floor);
            resolved
                .map(|block| dag.insert_node(Duration::ZERO, Node::new(block.envelope)))
                .is_err()
        });
        let leader = Committer::default().find_next_leader(epoch.committee(), dag, state)?;
        let commit = linearize_history(epoch, dag, state, leader);
        state.apply_commit(epoch, &commit);
        Some(commit)
    }
}
