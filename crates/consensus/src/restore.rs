//! Rebuilds the DAG from the block log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::BlockEnvelope;
use crate::dag::Node;
use crate::verified_block::{VerifiedBlock, VerifiedEnvelope};
use crate::view::View;

/// Inserts the committed blocks of `view.state` and the blocks of `logged` into an empty DAG.
pub(crate) fn restore_dag(now: Duration, view: &mut View, logged: Vec<BlockEnvelope>) {
    let mut logged: Vec<_> =
        logged.into_iter().map(|entry| entry.map_block(VerifiedBlock::from_trusted)).collect();
    let floor = view.state.get_floor(&view.epoch);
    // An entry without parent digests cites the first logged block at each position.
    let mut first_digests = BTreeMap::new();
    for BlockEnvelope { block, .. } in &logged {
        first_digests.entry((block.round(), block.author())).or_insert(block.digest());
        view.record_signed_block(block);
    }

    let committed: BTreeSet<_> = view.state.iter_committed().collect();
    let is_final = |envelope: &mut VerifiedEnvelope| {
        envelope.block.round() <= floor || committed.contains(&envelope.block.reference())
    };
    for envelope in logged.extract_if(.., is_final) {
        view.dag.insert_node(now, Node::new(envelope));
    }
    for reference in committed {
        view.dag.insert_committed(now, reference, None);
    }

    for envelope in logged {
        let envelope =
            envelope.expand_parents(|round, author| first_digests.get(&(round, author)).copied());
        // Only a block from catch-up whose commit record was lost can fail. It is fetched again.
        match view.dag.resolve_block(&envelope, floor) {
            Ok(resolved) => view.dag.insert_node(now, Node::new(resolved.envelope)),
            Err(_) => view.dag.mark_ambiguous(envelope.block.round()),
        }
    }
}
