//! Slashes follow the ordered certificate, once per (slot, period).

use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::*;

use crate::harness::*;

#[test]
fn slash_waits_for_the_covering_certificate_and_is_not_replayed() {
    let mut harness = Harness::start_announced();
    harness.commit_bodies(Round(100), &[harness.build_proofs(&[0, 2])]);
    harness.commit_certificate(Round(120), CheckpointIndex(9));
    assert_eq!(harness.get_collateral(1), INITIAL_COLLATERAL);

    assert_eq!(
        harness.commit_certificate(Round(121), CheckpointIndex(11)).ordered_certificates.len(),
        1
    );
    assert_eq!(harness.get_status().settled_checkpoint_index, 11);
    for (round, index) in [(130, 11), (140, 10)] {
        assert_eq!(
            harness.commit_certificate(Round(round), CheckpointIndex(index)).ordered_certificates,
            []
        );
    }
    harness.commit_certificate(Round(150), CheckpointIndex(14));

    assert_eq!(harness.get_collateral(1), INITIAL_COLLATERAL - Amount(100));
    assert_eq!(harness.list_slashes(), [(1, 0, 1)]);
    let slash = harness.records[12].slashes[0];
    assert_eq!(
        (slash.sequence, slash.amount, slash.challenge, slash.checkpoint),
        (0, Amount(100), None, CheckpointIndex(10))
    );
}

#[test]
fn proof_does_not_excuse_a_missed_challenge() {
    let mut harness = Harness::default();
    harness
        .commit_bodies(Round(10), &[harness.build_proofs(&[1]), build_challenge(1, 0, Round(20))]);
    harness.commit_each_round(Round(20));
    harness.commit_certificate(Round(23), CheckpointIndex(2));
    harness.settle_period(&[harness.build_proofs(&[0, 2])]);
    assert_eq!(harness.list_slashes(), [(1, 0, 1)]);
    assert_eq!(harness.records[10].slashes[0].challenge, Some(ChallengeId(0)));
}

#[test]
fn slot_is_slashed_once_even_if_its_challenges_close_periods_later() {
    for response_window_rounds in [10, 240, 275] {
        let parameters = Parameters { response_window_rounds, ..build_parameters() };
        let mut harness = Harness::new(parameters, build_registry());
        harness.commit_bodies(Round(10), &[0, 1].map(|nonce| build_challenge(1, nonce, Round(20))));
        harness.commit_each_round(Round(20));
        harness.commit_certificate(Round(23), CheckpointIndex(2));
        harness.settle_period(&[harness.build_proofs(&[0, 2])]);
        for _ in 1..5 {
            harness.settle_period(&[harness.build_proofs(&[0, 2]), harness.build_proofs(&[1])]);
        }
        assert_eq!(harness.list_missing_slots(0), [1]);
        assert_eq!(harness.list_missed_challenges().len(), 2);
        assert_eq!(harness.list_slashes(), [(1, 0, 1)]);
    }
}

#[test]
fn version_1_slash_takes_at_most_the_collateral_and_never_blocks_the_next_proof() {
    let mut registry = build_registry();
    registry.providers[1].collateral = Amount(130);
    let mut harness = Harness::from_version(1, build_parameters(), registry);
    for _ in 0..3 {
        harness.settle_period(&[harness.build_proofs(&[0, 2])]);
    }
    let slashes = harness.records.iter().flat_map(|record| &record.slashes);
    assert_eq!(slashes.map(|slash| slash.amount).collect::<Vec<_>>(), [100, 30, 0]);
    harness.settle_period(&[harness.build_proofs(&[1])]);
    assert_eq!(harness.list_missing_slots(3), [0, 2]);
}
