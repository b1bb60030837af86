//! Verification of the client signatures of many blocks or fragments at once.

use std::iter::zip;
use std::sync::Arc;

use proofledger_types::{Domain, Epoch, Fragment, SignedMessage};

use crate::SharedLedger;
use crate::parallel::map_items;
use crate::payload::{find_signed_message, iter_fragment_submissions};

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

/// Returns, for each of `lists`, whether all signatures in its fragments are valid, or `None` if a
/// submission is malformed or `ledger` lacks its signer. A key never changes, so a result holds in
/// every state that knows the signers.
pub fn verify_fragment_signatures(
    ledger: &SharedLedger,
    lists: &[Vec<Arc<Fragment>>],
) -> Vec<Option<bool>> {
    let lists = Vec::from_iter(lists.iter().map(|list| collect_signatures(ledger, list)));
    let blocks = lists.iter().map(|signatures| BlockSignatures {
        signatures: signatures.as_deref().unwrap_or_default(),
        is_isolated: false,
    });
    let epoch = ledger.read().epoch.clone();
    let results = verify_blocks(&epoch, &Vec::from_iter(blocks));
    zip(&lists, results)
        .map(|(signatures, is_valid)| signatures.as_ref().map(|_| is_valid))
        .collect()
}

fn collect_signatures<'a>(
    ledger: &SharedLedger,
    fragments: &'a [Arc<Fragment>],
) -> Option<Vec<SignedMessage<'a>>> {
    let mut signatures = Vec::new();
    for submission in fragments.iter().flat_map(|fragment| iter_fragment_submissions(fragment)) {
        let submission = submission?;
        if submission.0.signature.is_some() {
            signatures.extend(find_signed_message(&ledger.read(), &submission).ok()?);
        }
    }
    Some(signatures)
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
