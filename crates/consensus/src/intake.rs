//! The path of a received block: deduplication, verification, then the DAG or the waiting set.

use std::time::Duration;

use proofledger_types::{Chain, Domain};

use crate::fetcher::Fetcher;
use crate::view::View;
use crate::waiting::{ReceivedBlock, WaitingBlock, WaitingSet, get_near_limit};
use crate::{BlockEnvelope, BlockQuery};

/// A queue that reaches this many bytes is processed without waiting for the end of the burst.
const MAX_QUEUED_BYTES: usize = 8 << 20;

pub(crate) struct Intake {
    /// Blocks that are valid apart from their unchecked signatures.
    queue: Vec<ReceivedBlock>,
    queued_bytes: usize,
    pub waiting: WaitingSet,
    pub fetcher: Fetcher,
}

impl Intake {
    pub fn new(validator_count: usize) -> Self {
        Self {
            queue: Vec::new(),
            queued_bytes: 0,
            waiting: WaitingSet::new(validator_count),
            fetcher: Fetcher::new(validator_count),
        }
    }

    pub fn queue_block(&mut self, view: &mut View, received: ReceivedBlock) {
        let BlockEnvelope { block, parent_digests } = &received.envelope;
        if block.check_structure(&view.chain).is_err()
            || block.round() <= view.get_floor().min(view.get_signed_round(block.author()))
            || (block.round() <= view.get_signed_round(block.author())
                && view.dag.contains(block.reference().into()))
            || parent_digests.as_ref().is_some_and(|digests| !block.has_parent_digests(digests))
        {
            return;
        }
        let now = received.received_at;
        self.queued_bytes += received.envelope.compute_size();
        self.queue.push(received);
        if self.queued_bytes >= MAX_QUEUED_BYTES {
            self.process_queue(now, view);
        }
    }

    pub fn process_queue(&mut self, now: Duration, view: &mut View) {
        let mut batch = std::mem::take(&mut self.queue);
        self.queued_bytes = 0;
        remove_forged_blocks(&view.chain, &mut batch);
        batch.sort_by_key(|received| received.envelope.block.round());
        for received in batch {
            view.record_signed_block(&received.envelope.block);
            self.admit_block(now, view, received);
        }
    }

    fn admit_block(&mut self, now: Duration, view: &mut View, mut received: ReceivedBlock) {
        let (reference, floor) = (received.envelope.block.reference(), view.get_floor());
        if reference.round <= floor || view.dag.contains(reference.into()) {
            return;
        }
        let position = BlockQuery { digest: None, ..reference.into() };
        if let Some(earlier) = self.waiting.remove_block(reference) {
            received = merge_copies(earlier, received);
        } else if view.dag.contains(position) || self.waiting.find_block(position).is_some() {
            view.record_equivocation(reference.author, reference.round);
            if !self.fetcher.admit_twin(now, reference, received.source, floor) {
                return;
            }
        }
        self.fetcher.complete_requests(&received.envelope);
        match view.dag.resolve_block(&received.envelope, floor) {
            Ok(resolved) => view.accept_block(now, resolved),
            Err(blocker) => {
                let block = WaitingBlock { received, blocker };
                self.fetcher.schedule_sweep(now, view, &block);
                self.waiting.insert_block(block, get_near_limit(view));
            }
        }
    }
}

fn remove_forged_blocks(chain: &Chain, batch: &mut Vec<ReceivedBlock>) {
    let messages: Vec<_> =
        batch.iter().map(|received| received.envelope.block.to_signed_message(chain)).collect();
    if !chain.verify_signatures(Domain::Block, &messages) {
        batch.retain(|received| received.envelope.block.verify(chain).is_ok());
    }
}

/// Combines two copies of one block. The author is the preferred source, because a peer that
/// forwarded the block first could refuse to serve its parents.
fn merge_copies(mut earlier: ReceivedBlock, later: ReceivedBlock) -> ReceivedBlock {
    if later.source == later.envelope.block.author() {
        earlier.source = later.source;
    }
    earlier.is_fetched |= later.is_fetched;
    earlier.envelope.parent_digests =
        earlier.envelope.parent_digests.or(later.envelope.parent_digests);
    earlier
}
