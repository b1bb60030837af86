//! Answers fetch requests from the blocks in memory. The host limits their rate.

use std::collections::BTreeSet;

use proofledger_protocol::Round;

use crate::dag::{Dag, Node, NodeId};
use crate::message::MAX_FETCHED_BLOCKS;
use crate::view::View;
use crate::{BlockQuery, BlockRef, Message, build_repetition_filter};

/// A history response has the blocks of at most this many full rounds. A requester repeats a late
/// request to other peers, so an answer must arrive in time on any link that can carry the rounds.
const MAX_HISTORY_ROUNDS: usize = 8;

/// Returns a response with a prefix of `nodes`. It ends with the block that reaches `max_bytes`, or
/// before the first that the requester would skip.
pub(crate) fn build_response<'a>(
    dag: &Dag,
    max_bytes: usize,
    mut nodes: impl Iterator<Item = &'a Node>,
) -> Message {
    let (mut envelopes, mut byte_count) = (Vec::new(), 0);
    let mut is_verified = build_repetition_filter();
    while byte_count < max_bytes
        && envelopes.len() < MAX_FETCHED_BLOCKS
        && let Some(envelope) = nodes.find_map(|node| dag.expand_node(node))
        && is_verified(&envelope)
    {
        byte_count += envelope.compute_size();
        envelopes.push(envelope);
    }
    Message::FetchResponse(envelopes)
}

/// The highest [`MAX_FETCHED_BLOCKS`] withheld blocks that one connection has been sent.
#[derive(Clone, Default)]
pub(crate) struct SentBlocks(BTreeSet<NodeId>);

impl SentBlocks {
    /// Returns whether `id` is new.
    fn insert(&mut self, id: NodeId) -> bool {
        let is_new = self.0.insert(id);
        if self.0.len() > MAX_FETCHED_BLOCKS {
            self.0.pop_first();
        }
        is_new
    }
}

/// Selects the queried blocks, and then the withheld ancestors of the withheld ones, highest first.
/// Such a history would otherwise cost the requester one round trip for each of its rounds.
///
/// The ancestors end at the blocks in `sent`. The credit has a long history cited a few rounds at a
/// time, and each answer would otherwise repeat all earlier ones. A query for one of those blocks shows
/// that the requester has dropped them, and clears `sent`.
///
/// An uncommitted block was probably withheld if a committed leader of a higher round did not order
/// it, or if its author equivocates and so can give each validator another history.
pub(crate) fn select_queried<'a>(
    view: &'a View,
    queries: Vec<BlockQuery>,
    sent: &mut SentBlocks,
) -> impl Iterator<Item = &'a Node> {
    let (dag, floor) = (&view.dag, view.get_shared_floor());
    let is_withheld = move |node: &Node| {
        let BlockRef { round, author, .. } = node.reference;
        !node.is_committed
            && round > floor
            && (round < view.state.leader_round() || view.is_equivocator(author))
    };
    let queried = Vec::from_iter(queries.into_iter().filter_map(|query| dag.find_node(query)));
    let roots: BTreeSet<_> =
        queried.iter().filter(|(_, node)| is_withheld(node)).map(|&(id, _)| id).collect();
    if !roots.is_disjoint(&sent.0) {
        sent.0.clear();
    }
    let mut frontier = roots.clone();
    let ancestors = std::iter::from_fn(move || {
        loop {
            let id = frontier.pop_last()?;
            if !sent.insert(id) {
                continue;
            }
            dag.visit_parents(dag.get_node(id), |parent_id, parent| {
                frontier.extend(is_withheld(parent).then_some(parent_id));
            });
            if !roots.contains(&id) {
                return Some(dag.get_node(id));
            }
        }
    });
    queried.into_iter().map(|(_, node)| node).chain(ancestors)
}

/// Selects nothing if the requester's gap starts below the retained rounds: it could accept none
/// of the blocks, and has to catch up instead.
///
/// Above `floor` it selects only blocks that are committed or in the own history. The others may be
/// gigabytes that a coalition revealed to this validator alone.
pub(crate) fn select_history(
    dag: &Dag,
    floor: Round,
    known_rounds: Vec<Round>,
) -> impl Iterator<Item = &Node> {
    let is_retained =
        known_rounds.iter().any(|round| (dag.lowest_round() - 1..Round::MAX).contains(round));
    let last_round = if is_retained { dag.highest_round() } else { Round(0) };
    let max_count = MAX_HISTORY_ROUNDS * known_rounds.len();
    Round::iter(dag.lowest_round()..=last_round)
        .flat_map(|round| dag.get_nodes(round))
        .filter(move |node| {
            let known_round = known_rounds.get(node.reference.author.to_usize());
            known_round.is_some_and(|&round| node.reference.round > round)
                && (node.reference.round <= floor || node.is_committed || node.is_in_own_history)
        })
        .take(max_count)
}
