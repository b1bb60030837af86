//! Answers fetch requests from the blocks in memory. The host limits their rate.

use proofledger_types::Round;

use crate::dag::{Dag, Node};
use crate::message::MAX_FETCHED_BLOCKS;
use crate::{BlockQuery, Message};

/// Returns a response with a prefix of `nodes`. It ends with the block that reaches `max_bytes`.
pub(crate) fn build_response<'a>(
    dag: &Dag,
    max_bytes: usize,
    mut nodes: impl Iterator<Item = &'a Node>,
) -> Message {
    let (mut envelopes, mut byte_count) = (Vec::new(), 0);
    while byte_count < max_bytes
        && envelopes.len() < MAX_FETCHED_BLOCKS
        && let Some(envelope) = nodes.find_map(|node| dag.expand_node(node))
    {
        byte_count += envelope.compute_size();
        envelopes.push(envelope);
    }
    Message::FetchResponse(envelopes)
}

pub(crate) fn select_queried(dag: &Dag, queries: Vec<BlockQuery>) -> impl Iterator<Item = &Node> {
    queries.into_iter().filter_map(|query| Some(dag.find_node(query)?.1))
}

/// Selects nothing if the requester's gap starts below the retained rounds: it could accept none
/// of the blocks, and has to sync commits instead.
pub(crate) fn select_history(dag: &Dag, known_rounds: Vec<Round>) -> impl Iterator<Item = &Node> {
    let is_retained = known_rounds.iter().any(|&round| round >= dag.lowest_round() - 1);
    let last_round = if is_retained { dag.highest_round() } else { 0 };
    (dag.lowest_round()..=last_round).flat_map(|round| dag.get_nodes(round)).filter(move |node| {
        let known_round = known_rounds.get(node.reference.author.to_usize());
        known_round.is_some_and(|&round| node.reference.round > round)
    })
}
