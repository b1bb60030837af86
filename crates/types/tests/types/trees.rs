//! Merkle trees, and the verdict and status proofs over them.

use proofledger_types::VerificationError::{InvalidMerklePath, NotDecided, RecordMismatch};
use proofledger_types::merkle::{MerkleTree, compute_root, hash_leaf, hash_node};
use proofledger_types::*;

use crate::fixtures::*;

fn build_certified_record() -> (Chain, CheckpointRecord, CertifiedCheckpoint) {
    let chain = build_chain(SignatureMode::Simulated, &[Stake(1)]);
    let record = build_record(&chain);
    let certified = certify_checkpoint(&chain, &record.checkpoint, &[0]);
    (chain, record, certified)
}

fn name_proof(slot: u32) -> Obligation {
    Obligation::Proof { slot: SlotId(slot), period: 1 }
}

fn name_response(challenge: u64) -> Obligation {
    Obligation::Response { challenge: ChallengeId(challenge) }
}

#[test]
fn every_path_leads_to_the_root_from_its_own_index_only() {
    assert_eq!(MerkleTree::new(Vec::new()).root(), Digest::default());
    for leaf_count in 1..=130_u32 {
        let leaves: Vec<_> = (0..leaf_count).map(|value| hash_leaf(&value)).collect();
        let tree = MerkleTree::new(leaves.clone());
        for (index, &leaf) in leaves.iter().enumerate() {
            let path = tree.get_path(index);
            assert_eq!(compute_root(leaf, index, &path), Some(tree.root()));
            assert_ne!(compute_root(leaf, index ^ 1, &path), Some(tree.root()));
            assert_eq!(compute_root(leaf, index + (1 << path.len()), &path), None);
        }
    }
}

#[test]
fn inner_node_cannot_pass_for_a_leaf() {
    let (left, right) = (Digest([1; 32]), Digest([2; 32]));
    assert_ne!(hash_node(&left, &right), hash_leaf(&(left, right)));
}

#[test]
fn verdict_proofs_give_exactly_the_missing_set() {
    let (chain, record, certified) = build_certified_record();
    let obligations = (0..2500).map(name_proof).chain((100..1200).map(name_response));
    let missing = obligations.filter(|&obligation| {
        prove_verdict(&record, &certified, obligation).verify(&chain).unwrap() == Verdict::Missing
    });
    let expected = [0, 1023, 1024, 2499].map(name_proof).into_iter();
    assert!(missing.eq(expected.chain([100, 1123, 1124].map(name_response))));
}

#[test]
fn forged_verdict_proofs_are_rejected() {
    let (chain, record, certified) = build_certified_record();
    let valid = prove_verdict(&record, &certified, name_proof(1024));
    let verify_for = |obligation| VerdictProof { obligation, ..valid.clone() }.verify(&chain);
    assert_eq!(verify_for(name_proof(1023)), Err(InvalidMerklePath(CheckpointIndex(120))));
    assert_eq!(verify_for(name_response(1124)), Err(InvalidMerklePath(CheckpointIndex(120))));
    let other_period = Obligation::Proof { slot: SlotId(1024), period: 0 };
    for obligation in [other_period, name_proof(2500), name_response(99), name_response(1200)] {
        assert_eq!(
            verify_for(obligation),
            Err(NotDecided { index: CheckpointIndex(120), obligation })
        );
    }

    let mut forged = VerdictProof { chunk: VerdictChunk::Slots(Vec::new()), ..valid };
    assert_eq!(forged.verify(&chain), Err(InvalidMerklePath(CheckpointIndex(120))));
    forged.certified.checkpoint.missing_root =
        compute_root(hash_leaf(&forged.chunk), 1, &forged.path).unwrap();
    assert_eq!(
        forged.verify(&chain),
        Err(VerificationError::BrokenHashChain(CheckpointIndex(120)))
    );
}

#[test]
fn edited_records_do_not_match_their_checkpoint() {
    let (_, record, _) = build_certified_record();
    assert_eq!(record.verify_contents(), Ok(()));
    let edits: [fn(&mut CheckpointRecord); 7] = [
        |record| record.missing.slots[0] = SlotId(1),
        |record| record.missing.slots.swap(1, 2),
        |record| record.missing.slots.push(SlotId(1 << 20)),
        |record| record.missing.slots.truncate(3),
        |record| record.missing.challenges[0].provider = ProviderId(0),
        |record| record.missing.challenges[0].challenge = ChallengeId(0),
        |record| record.slashes[0].amount = Amount(0),
    ];
    for edit in edits {
        let mut edited = record.clone();
        edit(&mut edited);
        assert_eq!(edited.verify_contents(), Err(RecordMismatch(CheckpointIndex(120))));
    }
}

#[test]
fn edited_statuses_do_not_match_their_checkpoint() {
    let (_, CheckpointRecord { checkpoint, .. }, _) = build_certified_record();
    assert_eq!(prove_status(ProviderId(2)).verify(&checkpoint), Ok(()));
    let edits: [fn(&mut StatusProof); 4] = [
        |proof| proof.status.open_challenges.clear(),
        |proof| proof.status.proved = Bitmap(vec![3]),
        |proof| proof.status.provider = ProviderId(0),
        |proof| proof.path.truncate(1),
    ];
    for edit in edits {
        let mut edited = prove_status(ProviderId(2));
        edit(&mut edited);
        assert_eq!(edited.verify(&checkpoint), Err(InvalidMerklePath(CheckpointIndex(120))));
    }
}
