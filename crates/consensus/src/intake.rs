//! The path of a received block: deduplication, verification, then the DAG or the waiting set.

use std::time::Duration;

use crate::equivocation_budget::EquivocationBudget;
use crate::fetcher::Fetcher;
use crate::verification_queue::{UnverifiedBlock, VerificationQueue};
use crate::view::View;
use crate::waiting::{Approval, ReceivedBlock, WaitingBlock, WaitingSet};
use crate::{Block, BlockEnvelope, BlockQuery, EquivocationProof};

pub(crate) struct Intake {
    pub queue: VerificationQueue,
    pub waiting: WaitingSet,
    pub fetcher: Fetcher,
    budget: EquivocationBudget,
}

impl Intake {
    pub fn new(validator_count: usize) -> Self {
        Self {
            queue: VerificationQueue::new(validator_count),
            waiting: WaitingSet::new(validator_count),
            fetcher: Fetcher::new(validator_count),
            budget: EquivocationBudget::default(),
        }
    }

    pub fn queue_block(&mut self, view: &mut View, received: UnverifiedBlock) {
        let BlockEnvelope { block, parent_digests } = &received.envelope;
        if block.check_structure(&view.epoch).is_err()
            || block.round() <= view.get_shared_floor().min(view.get_signed_round(block.author()))
            || (block.round() <= view.get_signed_round(block.author())
                && view.dag.contains(block.reference().into()))
            || parent_digests.as_ref().is_some_and(|digests| !block.has_parent_digests(digests))
        {
            return;
        }
        let now = received.received_at;
        self.queue.push_block(received);
        if self.queue.byte_count() >= view.epoch.limits().unverified_bytes {
            self.process_queue(now, view);
        }
    }

    pub fn process_queue(&mut self, now: Duration, view: &mut View) {
        for received in self.queue.take_verified(&view.epoch) {
            view.record_signed_block(&received.envelope.block);
            self.admit_block(now, view, received);
        }
    }

    fn admit_block(&mut self, now: Duration, view: &mut View, received: ReceivedBlock) {
        let (reference, floor) = (received.envelope.block.reference(), view.get_shared_floor());
        if reference.round <= floor || view.dag.contains(reference.into()) {
            return;
        }
        let mut block = match self.waiting.remove_block(reference) {
            Some(earlier) => {
                WaitingBlock { received: merge_copies(earlier.received, received), ..earlier }
            }
            None => {
                let is_conflicting = self.detect_equivocation(view, &received.envelope.block);
                if is_conflicting && !received.is_fetched {
                    return;
                }
                if !is_conflicting {
                    self.fetcher.record_delivery(received.source, reference);
                }
                WaitingBlock {
                    received,
                    blocker: None,
                    is_conflicting,
                    approval: Approval::Pending,
                }
            }
        };
        // A conflicting block is dropped unless it is approved, and must not be requested again at
        // once.
        if !block.is_conflicting {
            self.fetcher.complete_requests(&block.received.envelope);
        }
        self.waiting.arrivals.extend(view.has_equivocators().then_some(reference));
        match view.dag.resolve_block(&block.received.envelope, floor) {
            Ok(resolved) if !block.lacks_approval(view) => view.accept_block(now, resolved),
            resolution => {
                block.blocker = resolution.err();
                self.fetcher.schedule_sweep(now, view, &block);
                self.waiting.insert_block(view, block);
            }
        }
    }

    /// Returns whether another block occupies the position of the new `block`.
    fn detect_equivocation(&self, view: &mut View, block: &Block) -> bool {
        let position = BlockQuery::for_position(block.reference());
        let occupant = match (view.dag.find_node(position), self.waiting.find_block(position)) {
            (Some((_, node)), _) => node.envelope.as_ref(),
            (None, Some(waiting)) => Some(&waiting.received.envelope),
            (None, None) => return false,
        };
        let occupant = occupant.map(|envelope| envelope.block.clone());
        view.record_equivocation(block.author(), block.round(), || {
            Some(EquivocationProof::new(&*occupant?, block))
        });
        true
    }

    /// Accepts the waiting blocks that have become acceptable.
    pub fn release_blocks(&mut self, now: Duration, view: &mut View, may_sweep: bool) {
        let mut is_sweep =
            may_sweep && self.fetcher.next_sweep_at().is_some_and(|time| time <= now);
        loop {
            self.budget.approve_blocks(now, view, &mut self.waiting, is_sweep);
            self.waiting.release_blocks(now, view);
            if self.waiting.arrivals.is_empty() {
                return;
            }
            is_sweep = false;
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
