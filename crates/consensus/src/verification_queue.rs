//! Collects received blocks, so that their signatures are verified in batches.

use std::sync::Arc;
use std::time::Duration;

use proofledger_protocol::{Epoch, Round, Stake};

use crate::verified_block::VerifiedBlock;
use crate::view::View;
use crate::waiting::ReceivedBlock;
use crate::{Block, BlockEnvelope};

/// How long a broadcast block that nothing waits for may stay queued.
const MAX_DELAY: Duration = Duration::from_millis(20);
/// A smaller committee cannot fill a batch that is cheaper than single verification.
const MIN_DELAYING_COMMITTEE_SIZE: usize = 16;

pub(crate) type UnverifiedBlock = ReceivedBlock<Arc<Block>>;

pub(crate) struct VerificationQueue {
    /// Blocks that are valid apart from their unchecked signatures.
    blocks: Vec<UnverifiedBlock>,
    byte_count: usize,
    deadline: Option<Duration>,
    /// For each author, the highest round that it has sent, verified or not.
    sent_rounds: Vec<Round>,
}

impl VerificationQueue {
    pub fn new(validator_count: usize) -> Self {
        let sent_rounds = vec![Round(0); validator_count];
        Self { blocks: Vec::new(), byte_count: 0, deadline: None, sent_rounds }
    }

    /// When the queue must be processed, or `None` if it is empty.
    pub fn deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn push_block(&mut self, received: UnverifiedBlock) {
        let (block, mut deadline) = (&received.envelope.block, received.received_at);
        if received.source == block.author() && !received.is_fetched {
            let sent_round = &mut self.sent_rounds[block.author().to_usize()];
            *sent_round = block.round().max(*sent_round);
            if self.sent_rounds.len() >= MIN_DELAYING_COMMITTEE_SIZE {
                deadline += MAX_DELAY;
            }
        }
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
        self.byte_count += received.envelope.compute_size();
        self.blocks.push(received);
    }

    /// Returns the stake that may have reached `round`, counting unverified and waiting blocks.
    pub fn estimate_stake(&self, view: &View, round: Round) -> Stake {
        let committee = view.epoch.committee();
        (committee.iter_validators().zip(&self.sent_rounds))
            .filter(|&(author, &sent)| sent.max(view.dag.get_accepted_round(author)) >= round)
            .map(|(author, _)| committee.get_stake(author))
            .sum()
    }

    /// Empties the queue, and returns the blocks with valid signatures from the lowest round.
    pub fn take_verified(&mut self, epoch: &Epoch) -> Vec<ReceivedBlock> {
        (self.byte_count, self.deadline) = (0, None);
        let blocks = self.blocks.iter().map(|received| &received.envelope.block);
        let mut batch = VerifiedBlock::verify_batch(epoch, blocks).into_iter().flatten();
        // A source with one invalid signature is faulty, so its other blocks are not checked.
        let mut faulty_sources = Vec::new();
        let verify_block = |ReceivedBlock { envelope, source, received_at, is_fetched }| {
            if faulty_sources.contains(&source) {
                return None;
            }
            let block = batch.next().or_else(|| VerifiedBlock::verify(epoch, &envelope.block).ok());
            faulty_sources.extend(block.is_none().then_some(source));
            let envelope = BlockEnvelope { block: block?, parent_digests: envelope.parent_digests };
            Some(ReceivedBlock { envelope, source, received_at, is_fetched })
        };
        let mut verified =
            Vec::from_iter(std::mem::take(&mut self.blocks).into_iter().filter_map(verify_block));
        verified.sort_by_key(|received| received.envelope.block.round());
        verified
    }
}
