//! Quorums, certificates and their forgeries.

use proofledger_types::SignatureMode::{Real, Simulated};
use proofledger_types::VerificationError::*;
use proofledger_types::*;

use crate::fixtures::*;

#[test]
fn exactly_two_thirds_of_stake_is_no_quorum() {
    let chain = build_chain(Real, &[Stake(4), Stake(2), Stake(2), Stake(1)]);
    let checkpoint = build_record(&chain).checkpoint;
    let verify_signers = |signers| certify_checkpoint(&chain, &checkpoint, signers).verify(&chain);
    assert_eq!(verify_signers(&[0, 1]), Err(NoQuorum { signed: Stake(6), total: Stake(9) }));
    assert_eq!(verify_signers(&[1, 2, 3]), Err(NoQuorum { signed: Stake(5), total: Stake(9) }));
    assert_eq!(verify_signers(&[0, 1, 3]), Ok(()));
}

#[test]
fn thresholds_are_strict_at_the_largest_total_stake() {
    let third = u64::MAX / 3;
    let committee = Committee::new(vec![Stake(third); 3]);
    assert!(!committee.is_quorum(Stake(2 * third)) && committee.is_quorum(Stake(2 * third + 1)));
    assert!(
        !committee.exceeds_one_third(Stake(third)) && committee.exceeds_one_third(Stake(third + 1))
    );
}

#[test]
fn tally_counts_a_repeated_validator_once() {
    let committee = Committee::new(vec![Stake(5), Stake(3), Stake(1)]);
    let tally = StakeTally::from_validators(&committee, [1, 1, 2, 1].map(ValidatorIndex));
    assert_eq!(tally.stake(), 4);
}

#[test]
fn forged_certificates_are_rejected() {
    for mode in [Real, Simulated] {
        let chain = build_chain(mode, &[Stake(1); 4]);
        let checkpoint = build_record(&chain).checkpoint;
        let certify = |signers| certify_checkpoint(&chain, &checkpoint, signers).certificate;
        let valid = certify(&[0, 1, 2]);
        assert_eq!(valid.verify(&chain), Ok(()));
        assert_eq!(
            valid.verify(&build_sibling_chain(&chain)),
            Err(InvalidAggregateSignature(CheckpointIndex(120)))
        );

        let identity = BlsSignature(std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 }));
        let (partial, repeated) = (certify(&[0, 1]).signature, certify(&[0, 1, 1]).signature);
        for signature in [identity, BlsSignature([0xff; 48]), partial, repeated] {
            let forged = Certificate { signature, ..valid.clone() };
            assert_eq!(forged.verify(&chain), Err(InvalidAggregateSignature(CheckpointIndex(120))));
        }
        for (bytes, expected) in [
            (vec![0b1011], InvalidAggregateSignature(CheckpointIndex(120))),
            (vec![0b1111], InvalidAggregateSignature(CheckpointIndex(120))),
            (vec![0b1_0111], UnknownValidator(ValidatorIndex(4))),
            (vec![0], NoQuorum { signed: Stake(0), total: Stake(4) }),
            (vec![0b0111, 0], SignerBitmapLength { expected: 1, actual: 2 }),
            (vec![], SignerBitmapLength { expected: 1, actual: 0 }),
        ] {
            let forged = Certificate { signers: Bitmap(bytes), ..valid.clone() };
            assert_eq!(forged.verify(&chain), Err(expected));
        }
        let other_index = Certificate { index: CheckpointIndex(121), ..valid.clone() };
        assert_eq!(
            other_index.verify(&chain),
            Err(InvalidAggregateSignature(CheckpointIndex(121)))
        );
        let other_digest = Certificate { digest: Digest([9; 32]), ..valid };
        assert_eq!(
            other_digest.verify(&chain),
            Err(InvalidAggregateSignature(CheckpointIndex(120)))
        );
    }
}

#[test]
fn certificate_covers_only_the_checkpoints_of_its_hash_chain() {
    let chain = build_chain(Real, &[Stake(1); 4]);
    let checkpoint = build_record(&chain).checkpoint;
    let successor = Checkpoint {
        index: CheckpointIndex(121),
        previous_digest: checkpoint.compute_digest(),
        ..checkpoint.clone()
    };
    let certificate = certify_checkpoint(&chain, &successor, &[0, 1, 2]).certificate;
    let valid = CertifiedCheckpoint { checkpoint, successors: vec![successor], certificate };
    assert_eq!(valid.verify(&chain), Ok(()));
    assert!(matches!(valid.verify(&build_sibling_chain(&chain)), Err(WrongChain { .. })));

    let verify_edited = |edit: fn(&mut CertifiedCheckpoint)| {
        let mut forged = valid.clone();
        edit(&mut forged);
        forged.verify(&chain)
    };
    assert_eq!(
        verify_edited(|forged| forged.checkpoint.round += 1),
        Err(BrokenHashChain(CheckpointIndex(120)))
    );
    assert_eq!(
        verify_edited(|forged| forged.successors[0].round += 1),
        Err(BrokenHashChain(CheckpointIndex(121)))
    );
    assert_eq!(
        verify_edited(|forged| forged.successors.clear()),
        Err(BrokenHashChain(CheckpointIndex(120)))
    );
}
