//! Large markets and the limits that only they reach.

use proofledger_types::api::Rejection;
use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::*;

use crate::harness::*;

#[test]
fn outage_of_60_000_slots_in_2_million_is_one_checkpoint_and_one_certificate() {
    let owners = (0..2_000_000).map(|slot| ProviderId(slot % 500));
    let mut harness = Harness::new(build_parameters(), SEED.build_registry(500, 1, owners));
    harness.announce_first_period();
    let payloads = (15..500).map(|provider| {
        let slots: Vec<_> = (provider..2_000_000).step_by(500).collect();
        harness.build_payload(None, &[harness.build_proofs(&slots)])
    });
    harness.commit_payloads(Round(100), &payloads.collect::<Vec<_>>());
    let dark_slots: Vec<_> = (0..2_000_000).filter(|slot| slot % 500 < 15).collect();
    assert_eq!(harness.find_closing_record(0).checkpoint.missing_proof_count, 60_000);
    assert!(harness.list_missing_slots(0) == dark_slots);

    harness.commit_certificate(Round(110), CheckpointIndex(10));
    let expected_slashes = dark_slots.iter().map(|&slot| (slot, 0, slot % 500));
    assert!(expected_slashes.eq(harness.list_slashes()));
    assert_eq!(harness.get_collateral(14), INITIAL_COLLATERAL - Amount(4000 * 100));
    assert_eq!(harness.get_collateral(15), INITIAL_COLLATERAL);
}

#[test]
fn slashes_beyond_the_limit_follow_in_the_next_checkpoint() {
    let limit = Limits::default().slashes_per_checkpoint;
    let record = build_registry().slots[0];
    let registry = Registry { slots: vec![record; limit + 5], ..build_registry() };
    let mut harness = Harness::new(build_parameters(), registry);
    harness.settle_period(&[]);
    assert_eq!(harness.records[10].slashes.len(), limit);
    assert_eq!(harness.get_status().settled_checkpoint_index, 9);
    assert_eq!(harness.commit_bodies(Round(120), &[]).records[0].slashes.len(), 5);
    assert_eq!(harness.get_status().settled_checkpoint_index, 10);
}

#[test]
fn open_challenges_of_one_provider_are_bounded_only_in_version_1() {
    let mut harness = Harness::with_version(1);
    let nonces = 0..=Limits::default().open_challenges_per_provider as u64;
    let bodies: Vec<_> = nonces.map(|nonce| build_challenge(0, nonce, Round(40))).collect();
    assert_eq!(harness.commit_bodies(Round(1), &bodies).new_challenges.len(), bodies.len() - 1);
    assert_eq!(Harness::default().file_challenges(Round(1), &bodies), bodies.len() as u64);
    let refused = bodies.last().unwrap();
    harness.assert_rejected(refused, Rejection::LimitExceeded);
    assert!(harness.check_item(&build_challenge(1, 0, Round(40))).is_admissible());
    harness.commit_bodies(Round(2), &[harness.build_response(7)]);
    assert!(harness.check_item(refused).is_admissible());
}

#[test]
fn every_status_view_stays_valid_while_the_tree_grows() {
    let mut harness = Harness::new(build_parameters(), Registry::default());
    let mut views = vec![harness.commit_bodies(Round(10), &[]).status_view.unwrap()];
    for provider in 0..200 {
        let bodies = harness.build_operations(&[build_provider_registration(provider)]);
        views.extend(
            harness.commit_bodies(Round(u64::from(provider) * 10 + 20), &bodies).status_view,
        );
    }
    for (view, CheckpointRecord { checkpoint, .. }) in views.iter().zip(&harness.records) {
        let proofs: Vec<_> = (0..).map_while(|id| view.prove_status(ProviderId(id))).collect();
        assert_eq!(proofs.len() as u64, checkpoint.index.0 - 1);
        proofs.iter().for_each(|proof| proof.verify(checkpoint).unwrap());
        let leaves = proofs.iter().map(|proof| merkle::hash_leaf(&proof.status)).collect();
        assert_eq!(merkle::MerkleTree::new(leaves).root(), checkpoint.provider_root);
    }
}
