//! From protocol version 3, submissions count only in fragments.

use std::sync::Arc;

use proofledger_ledger::{OrderedCommit, verify_fragment_signatures};
use proofledger_types::*;

use crate::harness::*;
use crate::keys::derive_key;

fn sign_proofs(harness: &Harness, slots: &[u32]) -> OrderedSubmission {
    let payload = harness.build_payload(None, &[harness.build_proofs(slots)]);
    decode::<Submission>(harness.skip_header(&payload)).unwrap().into()
}

/// Commits a block with an inline proof for slot 2, a fragment with a proof for slot 0 followed by
/// `submission`, and a fragment with a proof for slot 1. Returns the ignored indexes and the misses.
fn commit_beside_valid_proofs(
    submission: Vec<u8>,
    known_ignored_blocks: Option<&[u32]>,
) -> (Vec<u32>, Vec<u32>) {
    let mut harness = Harness::with_version(3);
    let payload = harness.build_payload(None, &[harness.build_proofs(&[2])]);
    let [first, second] = [0, 1].map(|slot| encode(&sign_proofs(&harness, &[slot])));
    let fragments = [vec![first, submission], vec![second]].map(|submissions| {
        let submissions = submissions.into_iter().map(Into::into).collect();
        Arc::new(Fragment::new(FragmentBody {
            author: LEADER,
            submissions,
            ..FragmentBody::default()
        }))
    });
    let commit = OrderedCommit {
        blocks: vec![(LEADER, &payload)],
        fragments: &fragments,
        settled_round: Round(0),
        ..OrderedCommit::default()
    };
    let output = harness.executor.execute_commit(&commit, known_ignored_blocks, Vec::new).unwrap();
    harness.settle_period(&[]);
    (output.ignored_blocks, harness.list_missing_slots(0))
}

#[test]
fn fragments_replace_the_submissions_of_blocks() {
    let duplicate = encode(&sign_proofs(&Harness::with_version(3), &[0]));
    assert_eq!(commit_beside_valid_proofs(duplicate, None), (vec![], vec![2]));
}

#[test]
fn invalid_submission_voids_only_its_own_fragment() {
    let harness = Harness::with_version(3);
    let valid = sign_proofs(&harness, &[0]);
    let bytes = encode(&valid);
    let other_signature = sign_proofs(&harness, &[2]).signature;
    let unknown_signer = replace_provider(valid.body.clone(), 9);
    let too_many_items = vec![0; harness.chain.latest_epoch().limits().block_items];
    let submissions = [
        Vec::new(),
        bytes[..bytes.len() - 1].to_vec(),
        [&bytes[..], &[0]].concat(),
        bytes.repeat(2),
        encode(&OrderedSubmission { signature: None, ..valid.clone() }),
        encode(&OrderedSubmission { signature: other_signature, ..valid.clone() }),
        encode(&OrderedSubmission { body: unknown_signer, ..valid }),
        encode(&sign_proofs(&harness, &too_many_items)),
    ];
    for (index, submission) in submissions.into_iter().enumerate() {
        for known_ignored_blocks in [None, Some(&[1][..])] {
            let actual = commit_beside_valid_proofs(submission.clone(), known_ignored_blocks);
            assert_eq!(actual, (vec![1], vec![0, 2]), "submission {index}");
        }
    }
}

/// Returns a fragment with an authority operation that has `count` approvals, the last of which may be forged.
fn build_approved_fragment(harness: &Harness, count: usize, is_forged: bool) -> Arc<Fragment> {
    let action = AuthorityAction::SetWithdrawnTotal { totals: Vec::new() };
    let keys = vec![derive_key(KeyOwner::Market, 0); count];
    let mut body = harness.build_authority_operation(action, &keys);
    if let SubmissionBody::Authority(operation) = &mut body {
        operation.signatures[count - 1].signature.0[0] ^= u8::from(is_forged);
    }
    let submissions = vec![encode(&OrderedSubmission::without_signature(body)).into()];
    Arc::new(Fragment::new(FragmentBody { author: LEADER, submissions, ..FragmentBody::default() }))
}

/// An attester of release 0.5.0 does not verify approvals.
#[test]
fn attestation_covers_approvals_from_version_6_on() {
    for (version, count, is_forged, is_attested, is_ignored) in [
        (6, 4, false, false, false),
        (6, 4, true, false, true),
        (6, MAX_APPROVALS, false, false, false),
        (6, MAX_APPROVALS + 1, false, true, true),
        // No honest validator attests these, so they show whether evaluation verifies them again.
        (6, 4, true, true, false),
        (5, 4, true, true, true),
    ] {
        let mut harness = Harness::with_version(version);
        let fragments = [build_approved_fragment(&harness, count, is_forged)];
        let results = verify_fragment_signatures(harness.executor.ledger(), &[fragments.to_vec()]);
        assert_eq!(results == [Some(true)], !is_forged && count <= MAX_APPROVALS);
        let commit = OrderedCommit {
            fragments: &fragments,
            verified_fragments: &[is_attested],
            settled_round: Round(0),
            ..OrderedCommit::default()
        };
        let output = harness.executor.execute_commit(&commit, None, Vec::new).unwrap();
        assert_eq!(output.ignored_blocks == [0], is_ignored, "{version}, {count}, {is_forged}");
    }
}
