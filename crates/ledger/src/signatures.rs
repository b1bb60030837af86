//! Verification of the client signatures of one commit.

use proofledger_types::{Domain, Epoch, SignedMessage};

use crate::parallel::map_items;

/// Signatures of one key share work within a batch. Larger batches would limit parallelism.
const MAX_BATCH_SIZE: usize = 4096;

/// The client signatures of one block.
pub struct BlockSignatures<'a> {
    pub signatures: &'a [SignedMessage<'a>],
    /// The author has had a block ignored, so its signatures stay out of the shared batches.
    pub is_isolated: bool,
}

/// Returns, for each of `blocks`, whether all its signatures are valid.
pub fn verify_blocks(epoch: &Epoch, blocks: &[BlockSignatures]) -> Vec<bool> {
    let shared_blocks = blocks.iter().filter(|block| !block.is_isolated);
    let are_shared_valid =
        verify_batches(epoch, shared_blocks.flat_map(|block| block.signatures).collect());
    let verify_block = |block: &BlockSignatures| {
        are_shared_valid && !block.is_isolated
            || verify_batches(epoch, block.signatures.iter().collect())
    };
    blocks.iter().map(verify_block).collect()
}

fn verify_batches(epoch: &Epoch, mut signatures: Vec<&SignedMessage>) -> bool {
    if signatures.is_empty() {
        return true;
    }
    let batch_count = signatures.len().div_ceil(MAX_BATCH_SIZE);
    if batch_count > 1 {
        // This puts the signatures of one key in the same batch.
        let mut buckets = vec![Vec::new(); 256];
        for signed in signatures {
            buckets[usize::from(signed.public_key.0[0])].push(signed);
        }
        signatures = buckets.concat();
    }
    let batches: Vec<_> = signatures.chunks(signatures.len().div_ceil(batch_count)).collect();
    let verify_batch = |batch: &&[&SignedMessage]| {
        let batch: Vec<_> = batch.iter().map(|&&signed| signed).collect();
        epoch.identity().verify_signatures(Domain::Submission, &batch)
    };
    !map_items(&batches, batch_count > 1, verify_batch).contains(&false)
}
