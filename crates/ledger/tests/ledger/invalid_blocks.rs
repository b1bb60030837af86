//! Payloads that no honest validator builds.

use proofledger_ledger::*;
use proofledger_types::*;
use proptest::prelude::*;

use crate::harness::*;

/// In a commit of two payloads, it follows their blocks, the leader's and the first fragment.
const SECOND_FRAGMENT_INDEX: u32 = 4;

fn corrupt_last_signature(mut payload: Vec<u8>) -> Vec<u8> {
    payload.last_chunk_mut::<32>().unwrap()[0] ^= 1;
    payload
}

#[test]
fn invalid_block_of_version_2_is_ignored_whole_and_affects_no_other_block() {
    for signatures in [SignatureMode::Real, SignatureMode::Simulated] {
        let mut harness = Harness::start_version(
            2,
            Parameters { signatures, ..build_parameters() },
            build_registry(),
        );
        harness.announce_first_period();
        let proof = harness.build_proofs(&[0]);
        let valid = harness.build_payload(None, &vec![proof.clone(); 6]);
        let votes = vec![
            sign_vote(&harness.chain, 0, CheckpointIndex(1), Digest::default());
            Limits::default().block_votes + 1
        ];
        let oversized_header =
            harness.encode_header(&PayloadHeader { votes, ..Default::default() });
        let payloads = [
            harness.build_payload(None, &[harness.build_proofs(&[1])]),
            corrupt_last_signature(valid.clone()),
            valid[..valid.len() - 1].to_vec(),
            [&valid[..], &[0]].concat(),
            harness.build_payload(None, &[proof.clone(), replace_provider(proof, 2)]),
            [&oversized_header, harness.skip_header(&valid)].concat(),
            Vec::new(),
            harness.build_payload(None, &[harness.build_proofs(&[2])]),
        ];
        let output = harness.commit_payloads(Round(100), &payloads);
        assert_eq!(output.ignored_blocks, [1, 2, 3, 4, 5, 6]);
        assert_eq!(harness.list_missing_slots(0), [0]);

        let mut replica = harness.start_replica();
        replica.announce_first_period();
        let replayed = replica.execute_commit(Round(100), &payloads, Some(&output.ignored_blocks));
        assert_eq!(replayed.unwrap().records, output.records);
    }
}

#[test]
fn invalid_signature_is_found_in_a_commit_of_several_batches() {
    let parameters = Parameters { signatures: SignatureMode::Real, ..build_parameters() };
    let mut harness = Harness::new(parameters, build_registry());
    let [first, second] = [0, 1].map(|slot| {
        let bodies: Vec<_> =
            (0..2500).map(|nonce| build_challenge(slot, nonce, Round(10))).collect();
        harness.build_payload(None, &bodies)
    });
    let payloads = [first, corrupt_last_signature(second.clone())];
    let output = harness.commit_payloads(Round(1), &payloads);
    assert_eq!(output.ignored_blocks, [SECOND_FRAGMENT_INDEX]);
    assert_eq!(harness.get_status().challenge_count, 2500);

    // The offender's blocks are now verified apart, with the same results.
    assert_eq!(
        harness.commit_payloads(Round(2), &payloads).ignored_blocks,
        [SECOND_FRAGMENT_INDEX]
    );
    harness.commit_payloads(Round(3), &[payloads[0].clone(), second]);
    assert_eq!(harness.get_status().challenge_count, 5000);
}

#[test]
fn item_limit_is_exact() {
    let mut harness = Harness::start_announced();
    let fill_block = |slot| {
        let batch = harness.build_proofs(&[slot; MAX_PROOFS_PER_SUBMISSION]);
        vec![batch; Limits::default().block_items / MAX_PROOFS_PER_SUBMISSION]
    };
    let blocks = [fill_block(0), [fill_block(1), vec![harness.build_proofs(&[2])]].concat()];
    let payloads = blocks.map(|bodies| harness.build_payload(None, &bodies));
    assert_eq!(
        harness.commit_payloads(Round(100), &payloads).ignored_blocks,
        [SECOND_FRAGMENT_INDEX]
    );
    assert_eq!(harness.list_missing_slots(0), [1, 2]);
}

#[test]
fn invalid_certificate_slashes_nothing_and_suspends_only_its_author() {
    let mut harness = Harness::default();
    harness.commit_bodies(Round(120), &[]);
    let [first, second] = [10, 11].map(|index| {
        harness.build_payload(Some(harness.certify_checkpoint(CheckpointIndex(index))), &[])
    });
    let forged =
        Certificate { signers: Bitmap(vec![3]), ..harness.certify_checkpoint(CheckpointIndex(10)) };
    let output = harness.commit_payloads(Round(121), &[harness.build_payload(Some(forged), &[])]);
    assert_eq!((output.ignored_blocks, harness.get_status().slash_count), (vec![0], 0));

    let payloads = [second, first];
    harness.commit_payloads(Round(120 + ProtocolConfig::default().offender_rounds), &payloads);
    assert_eq!(harness.get_status().settled_checkpoint_index, 10);
    harness.commit_payloads(Round(121 + ProtocolConfig::default().offender_rounds), &payloads);
    assert_eq!(harness.get_status().settled_checkpoint_index, 11);
}

#[test]
fn certificate_of_another_checkpoint_is_a_divergence_only_if_it_is_valid_and_attested() {
    let certified_digest = Digest([9; 32]);
    for index in [CheckpointIndex(1), CheckpointIndex(2), CheckpointIndex::MAX] {
        let mut harness = Harness::default();
        harness.commit_bodies(Round(10), &[]);
        let valid = harness.certify_digest(index, certified_digest);
        let forged = Certificate { signature: BlsSignature([1; 48]), ..valid.clone() };
        let payloads =
            [forged, valid].map(|certificate| harness.build_payload(Some(certificate), &[]));
        assert_eq!(harness.commit_payloads(Round(11), &payloads[..1]).ignored_blocks, [0]);

        // The ledger skips the certificates of the first offender, so another author sends this one.
        let output = harness.commit_payloads(Round(12), &[vec![], vec![], payloads[1].clone()]);
        assert!(output.ignored_blocks.contains(&2) && output.ordered_certificates.is_empty());

        let mut harness = Harness::default();
        harness.commit_bodies(Round(10), &[]);
        let own_digest = (index == 1).then(|| harness.records[0].checkpoint.compute_digest());
        let error = harness.execute_commit(Round(12), &payloads, Some(&[0])).unwrap_err();
        assert_eq!(error, Divergence { index, own_digest, certified_digest });
    }
}

/// A replay skips signatures, so here the corrupted fields also reach the rules.
#[test]
fn corrupted_payload_never_keeps_another_block_from_counting() {
    let mut harness = Harness::default();
    let first_commit = [harness.build_payload(None, &[build_challenge(0, 0, Round(20))])];
    harness.commit_payloads(Round(20), &first_commit);
    let (slot, provider) = (SlotId(1), ProviderId(2));
    let mut bodies = harness.build_operations(&[
        build_provider_registration(2),
        MarketOperation::MoveSlot { slot, provider },
        MarketOperation::AddCollateral { provider, amount: Amount(1) },
    ]);
    bodies.extend([
        harness.build_proofs(&[0, 2]),
        harness.build_response(0),
        build_challenge(1, 1, Round(120)),
    ]);
    let valid =
        harness.build_payload(Some(harness.certify_checkpoint(CheckpointIndex(2))), &bodies);
    let honest = harness.build_payload(None, &[harness.build_proofs(&[1])]);
    let edits =
        prop::collection::vec((0..valid.len(), 1..9_usize, prop_oneof![0..4_u8, 254_u8..]), 1..4);
    proptest!(ProptestConfig::with_cases(5000), |(edits in edits, noise: Vec<u8>, is_replay: bool)| {
        let mut corrupted = valid.clone();
        for (start, length, value) in edits {
            corrupted[start..valid.len().min(start + length)].fill(value);
        }
        let mut replica = harness.start_replica();
        replica.commit_payloads(Round(20), &first_commit);
        replica.announce_first_period();
        let payloads = [corrupted, noise, honest.clone()];
        replica.execute_commit(Round(100), &payloads, is_replay.then_some(&[])).unwrap();
        assert!(!replica.list_missing_slots(0).contains(&1));
    });
}
