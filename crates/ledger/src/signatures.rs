//! Verification of the client signatures, key proofs and approvals of many blocks or fragments at once.

use std::iter::zip;
use std::sync::Arc;

use itertools::Itertools;
use proofledger_types::compact::KeySignature;
use proofledger_types::{
    Approval, Digest, Domain, Epoch, Fragment, MAX_APPROVALS, SignedMessage, Statement,
    SubmissionBody, open_claims,
};

use crate::parallel::map_items;
use crate::payload::{find_signed_message, iter_fragment_submissions};
use crate::prefetch::PREFETCH_GROUP_SIZE;
use crate::{SharedLedger, forbids_forged_evidence};

/// Signatures of one key share work within a batch. Larger batches would limit parallelism.
const MAX_BATCH_SIZE: usize = 4096;

/// The signatures of one block.
#[derive(Default)]
pub struct BlockSignatures<'a> {
    pub signatures: &'a [SignedMessage<'a>],
    pub key_signatures: &'a [KeySignature],
    /// Each with the digest that it must sign.
    pub approvals: &'a [(Digest, Approval)],
    /// The author has had a block ignored, so its signatures stay out of the shared batches.
    pub is_isolated: bool,
}

/// The signatures, the key signatures and the approvals of one list of fragments.
type ListSignatures<'a> = (Vec<SignedMessage<'a>>, Vec<KeySignature>, Vec<(Digest, Approval)>);

/// Appends the approvals inside `body`. Returns `None` if they exceed [`MAX_APPROVALS`].
pub fn append_approvals(body: &SubmissionBody, output: &mut Vec<(Digest, Approval)>) -> Option<()> {
    if let Some((digest, approvals)) = body.list_approvals() {
        (approvals.len() <= MAX_APPROVALS).then_some(())?;
        output.extend(approvals.into_iter().map(|approval| (digest, approval)));
    }
    Some(())
}

/// Returns, for each of `blocks`, whether all its signatures are valid.
pub fn verify_blocks(epoch: &Epoch, blocks: &[BlockSignatures]) -> Vec<bool> {
    verify_with(blocks, |blocks| {
        let approvals = Vec::from_iter(blocks.iter().flat_map(|block| block.approvals).map(
            |&(ref digest, Approval { public_key, signature })| SignedMessage {
                public_key,
                message: &digest.0,
                signature,
            },
        ));
        let signatures = blocks.iter().flat_map(|block| block.signatures).collect();
        verify_client_signatures(epoch, Domain::Submission, signatures)
            && verify_client_signatures(epoch, Domain::Approval, approvals.iter().collect())
            && verify_in_batches(
                &Vec::from_iter(blocks.iter().flat_map(|block| block.key_signatures)),
                |batch| KeySignature::verify_batch(batch.iter().copied()),
            )
    })
}

/// Calls `are_valid` once for the blocks that are not isolated, and at most once more for each block.
fn verify_with(
    blocks: &[BlockSignatures],
    mut are_valid: impl FnMut(&[&BlockSignatures]) -> bool,
) -> Vec<bool> {
    let are_shared_valid =
        are_valid(&Vec::from_iter(blocks.iter().filter(|block| !block.is_isolated)));
    let results =
        blocks.iter().map(|block| are_shared_valid && !block.is_isolated || are_valid(&[block]));
    results.collect()
}

/// Returns, for each of `lists`, whether all signatures in its fragments are valid, or `None` if a
/// submission is malformed or `ledger` lacks its signer or a statement. Neither a key nor a statement
/// ever changes, so a valid list is so in every state. A list that no honest author sends can be called
/// invalid although evaluation accepts it.
pub fn verify_fragment_signatures(
    ledger: &SharedLedger,
    lists: &[Vec<Arc<Fragment>>],
) -> Vec<Option<bool>> {
    let epoch = ledger.read().epoch.clone();
    // An attestation that misses the commit makes every validator verify the lists.
    let count: usize = lists.iter().flatten().map(|fragment| fragment.submissions.len()).sum();
    let lists =
        map_items(lists, count > MAX_BATCH_SIZE, |list| collect_signatures(&epoch, ledger, list));
    let blocks = lists.iter().map(|list| {
        list.as_ref().map_or_else(
            BlockSignatures::default,
            |(signatures, key_signatures, approvals)| BlockSignatures {
                signatures,
                key_signatures,
                approvals,
                is_isolated: false,
            },
        )
    });
    let results = verify_blocks(&epoch, &Vec::from_iter(blocks));
    zip(&lists, results).map(|(list, is_valid)| list.as_ref().map(|_| is_valid)).collect()
}

fn collect_signatures<'a>(
    epoch: &Epoch,
    ledger: &SharedLedger,
    fragments: &'a [Arc<Fragment>],
) -> Option<ListSignatures<'a>> {
    // The ledger of a manifest can be in a version whose rules open no keyed commitment.
    epoch.config().forbids_forged_evidence.then_some(())?;
    let (mut signatures, mut key_signatures, mut approvals) = ListSignatures::default();
    let submissions = fragments.iter().flat_map(|fragment| iter_fragment_submissions(fragment));
    for group in &submissions.chunks(PREFETCH_GROUP_SIZE) {
        let group = group.collect::<Option<Vec<_>>>()?;
        let (mut single_claims, mut shared_claims) = (Vec::new(), Vec::new());
        let ledger = ledger.read();
        group.iter().for_each(|(submission, _)| ledger.prefetch_checks(&submission.body));
        for encoded @ (submission, _) in &group {
            if submission.signature.is_some() {
                signatures.extend(find_signed_message(&ledger, encoded).ok()?);
            }
            append_approvals(&submission.body, &mut approvals)?;
            if forbids_forged_evidence(epoch, &submission.body) {
                let is_single = submission.body.count_items() == 1;
                let claims = if is_single { &mut single_claims } else { &mut shared_claims };
                ledger.append_claims(&submission.body, claims)?;
            }
        }
        drop(ledger);
        // An honest author lists invalid evidence only beside valid evidence. So only there must an
        // invalid signature be told from a forged one, which takes the inclusion proofs.
        let find_signature = |&(statement, evidence): &(Statement, _)| {
            statement.find_key_signature(epoch.config(), evidence)
        };
        key_signatures.extend(single_claims.iter().filter_map(find_signature));
        shared_claims.retain(|claim| find_signature(claim).is_some());
        let opened = open_claims(epoch.config(), shared_claims);
        key_signatures.extend(opened.key_signatures.into_iter().map(|(_, signature)| signature));
    }
    Some((signatures, key_signatures, approvals))
}

fn verify_client_signatures(
    epoch: &Epoch,
    domain: Domain,
    mut signatures: Vec<&SignedMessage>,
) -> bool {
    if signatures.len() > MAX_BATCH_SIZE {
        // This puts the signatures of one key in the same batch.
        let mut buckets = vec![Vec::new(); 256];
        for signed in signatures {
            buckets[usize::from(signed.public_key.0[0])].push(signed);
        }
        signatures = buckets.concat();
    }
    verify_in_batches(&signatures, |batch| {
        let batch: Vec<_> = batch.iter().map(|&&signed| signed).collect();
        epoch.identity().verify_signatures(domain, &batch)
    })
}

fn verify_in_batches<T: Sync>(
    signatures: &[T],
    verify_batch: impl Fn(&[T]) -> bool + Sync,
) -> bool {
    if signatures.is_empty() {
        return true;
    }
    let batch_count = signatures.len().div_ceil(MAX_BATCH_SIZE);
    let batches: Vec<_> = signatures.chunks(signatures.len().div_ceil(batch_count)).collect();
    !map_items(&batches, batch_count > 1, |batch| verify_batch(batch)).contains(&false)
}

/// A failed batch never splits below one block, however many of its signatures are invalid.
#[test]
fn invalid_block_of_an_offender_takes_one_verification_and_spares_the_others() {
    for (is_isolated, expected_sizes) in
        [(true, vec![9, 1]), (false, [&[10][..], &[1; 10]].concat())]
    {
        let blocks = Vec::from_iter((0..10).map(|index| BlockSignatures {
            is_isolated: is_isolated && index == 3,
            ..BlockSignatures::default()
        }));
        let mut sizes = Vec::new();
        let results = verify_with(&blocks, |batch| {
            sizes.push(batch.len());
            !batch.iter().any(|&block| std::ptr::eq(block, &blocks[3]))
        });
        assert_eq!(results, Vec::from_iter((0..10).map(|index| index != 3)));
        assert_eq!(sizes, expected_sizes);
    }
}
