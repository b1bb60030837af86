//! Answers fetch requests from the blocks in memory.

use std::time::Duration;

use proofledger_types::{Round, ValidatorIndex};

use crate::dag::{Dag, Node};
use crate::{BlockQuery, Event, Message};

/// What one peer may fetch per second. Further requests in that second are ignored.
const MAX_BYTES_PER_SECOND: usize = 32 << 20;
/// The charge for looking up the blocks of one request.
const REQUEST_COST_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
struct Usage {
    second: u64,
    byte_count: usize,
}

pub(crate) struct FetchServer {
    usages: Vec<Usage>,
}

impl FetchServer {
    pub fn new(validator_count: usize) -> Self {
        Self { usages: vec![Usage::default(); validator_count] }
    }

    /// Returns a response with a prefix of `nodes`, unless `peer` has exceeded its rate limit.
    pub fn build_response<'a>(
        &mut self,
        now: Duration,
        dag: &Dag,
        peer: ValidatorIndex,
        max_bytes: usize,
        mut nodes: impl Iterator<Item = &'a Node>,
    ) -> Option<Event> {
        let usage = &mut self.usages[peer.to_usize()];
        if usage.second != now.as_secs() {
            *usage = Usage { second: now.as_secs(), byte_count: 0 };
        }
        if usage.byte_count >= MAX_BYTES_PER_SECOND {
            return None;
        }
        let (mut envelopes, mut byte_count) = (Vec::new(), 0);
        while byte_count < max_bytes
            && let Some(envelope) = nodes.find_map(|node| dag.expand_node(node))
        {
            byte_count += envelope.compute_size();
            envelopes.push(envelope);
        }
        usage.byte_count += REQUEST_COST_BYTES + byte_count;
        Some(Event::Send { to: peer, message: Message::FetchResponse(envelopes) })
    }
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
