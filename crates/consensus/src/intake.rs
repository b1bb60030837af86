//! The path of a received block: deduplication, verification, then the DAG or the waiting set.

use std::time::Duration;

use crate::fetcher::Fetcher;
use crate::verification_queue::VerificationQueue;
use crate::view::View;
use crate::waiting::{ReceivedBlock, WaitingBlock, WaitingSet, get_near_limit};
use crate::{BlockEnvelope, BlockQuery};

pub(crate) struct Intake {
    pub queue: VerificationQueue,
    pub waiting: WaitingSet,
    pub fetcher: Fetcher,
}

impl Intake {
    pub fn new(validator_count: usize) -> Self {
        Self {
            queue: VerificationQueue::new(validator_count),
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
        self.queue.push_block(received);
        if self.queue.is_full() {
            self.process_queue(now, view);
        }
    }

    pub fn process_queue(&mut self, now: Duration, view: &mut View) {
        for received in self.queue.take_verified(&view.chain) {
            view.record_signed_block(&received.envelope.block);
            self.admit_block(now, view, received);
        }
    }

    fn admit_block(&mut self, now: Duration, view: &mut View, mut received: ReceivedBlock) {
        let (reference, floor) = (received.envelope.block.reference(), view.get_floor());
        if reference.round <= floor || view.dag.contains(reference.into()) {
            return;
        }
        let position = BlockQuery::for_position(reference);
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
