//! Each owed slot is covered by collateral.

use proofledger_types::api::Rejection;
use proofledger_types::*;

use crate::harness::*;
use crate::market::{build_assignment, build_move, list_owners};

/// Provider 0 has `collateral` for slots 0 and 2. A slash takes 100.
fn start_harness(collateral: u64) -> Harness {
    let mut registry = build_registry();
    registry.providers[0].collateral = collateral.into();
    Harness::new(build_parameters(), registry)
}

fn build_deposit(amount: u64) -> MarketOperation {
    MarketOperation::AddCollateral { provider: ProviderId(0), amount: amount.into() }
}

fn list_slash_amounts(harness: &Harness) -> Vec<Amount> {
    harness.records.iter().flat_map(|record| &record.slashes).map(|slash| slash.amount).collect()
}

#[test]
fn every_missing_proof_costs_a_whole_slash() {
    let mut harness = start_harness(350);
    harness.prove_and_settle(&[1]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), None]);
    for _ in 0..3 {
        harness.prove_and_settle(&[1]);
        assert_eq!(list_owners(&harness), [None, Some(1), None]);
    }
    assert_eq!(list_slash_amounts(&harness), [100; 3]);
}

#[test]
fn unproved_slot_is_released_first_and_returns_after_a_deposit_and_an_acceptance() {
    let mut harness = start_harness(200);
    harness.prove_and_settle(&[1, 2]);
    assert_eq!(list_owners(&harness), [None, Some(1), Some(0)]);
    assert_eq!(harness.get_offer(0).unwrap().origin, OfferOrigin::InsufficientCollateral);
    harness.assert_rejected(&harness.build_acceptance(0), Rejection::InsufficientCollateral);
    let (body, deadline_round) = (harness.build_acceptance(0), harness.get_status().deadline_round);
    assert!(proofledger_ledger::may_take_effect(
        &body,
        Rejection::InsufficientCollateral,
        deadline_round
    ));
    harness.apply_operations(&[build_deposit(100)]);
    harness.prove_and_settle(&[1, 2]);
    assert_eq!(list_owners(&harness)[0], None);
    harness.accept_offers(&[0]);
    harness.prove_and_settle(&[1, 2]);
    assert_eq!(list_owners(&harness)[0], Some(0));
}

#[test]
fn deposit_before_the_close_prevents_a_release() {
    let mut harness = start_harness(200);
    harness.apply_operations(&[build_deposit(100)]);
    harness.prove_and_settle(&[1, 2]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0)]);
}

#[test]
fn uncovered_genesis_slots_start_as_offers() {
    for (collateral, owner) in [(0, None), (199, Some(0))] {
        let harness = start_harness(collateral);
        assert_eq!(list_owners(&harness), [owner, Some(1), None]);
        assert_eq!(harness.get_offer(2).unwrap().provider, ProviderId(0));
    }
}

#[test]
fn release_keeps_the_offer_of_a_move() {
    let mut harness = start_harness(200);
    harness.apply_operations(&[build_move(0, 1)]);
    harness.prove_and_settle(&[1]);
    assert_eq!(list_owners(&harness), [None, Some(1), None]);
    assert_eq!(harness.get_offer(0).unwrap().provider, ProviderId(1));
}

#[test]
fn acceptances_share_no_collateral_with_each_other_or_with_a_miss() {
    let mut harness = start_harness(300);
    harness.apply_operations(&[build_move(1, 0), build_assignment(3, 0)]);
    harness.accept_offers(&[1, 3]);
    assert_eq!([1, 3].map(|slot| harness.get_offer(slot).unwrap().is_accepted), [true, false]);
    harness.prove_and_settle(&[1, 2]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0), None]);
    assert!(!harness.get_offer(1).unwrap().is_accepted);
}

#[test]
fn challenge_claims_collateral_only_once_it_is_missed() {
    let mut harness = start_harness(200);
    let challenge = build_challenge(0, 0, harness.get_status().deadline_round);
    harness.settle_period(&[harness.build_proofs(&[0, 2]), harness.build_proofs(&[1]), challenge]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0)]);
    while harness.list_slashes().is_empty() {
        let status = harness.get_status();
        harness.commit_certificate(status.commit_round + 1, status.checkpoint_index);
    }
    harness.prove_and_settle(&[0, 1, 2]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), None]);
    assert_eq!(list_slash_amounts(&harness), [100]);
}

#[test]
fn slash_that_finds_no_collateral_claims_a_later_deposit() {
    let mut registry = build_registry();
    registry.providers[0].collateral = Amount(250);
    let parameters =
        Parameters { period_rounds: 200, snapshot_interval_checkpoints: 1, ..build_parameters() };
    let mut harness = Harness::new(parameters, registry);
    let build_challenges = |expiry_round| [0, 2].map(|slot| build_challenge(slot, 0, expiry_round));
    let wait_for_slashes = |harness: &mut Harness, slash_count| {
        while harness.list_slashes().len() < slash_count {
            let status = harness.get_status();
            harness.commit_certificate(status.commit_round + 1, status.checkpoint_index);
        }
    };
    harness.commit_in_next_round(&[harness.build_proofs(&[0, 2]), harness.build_proofs(&[1])]);
    harness.settle_period(&build_challenges(Round(200)));
    wait_for_slashes(&mut harness, 2);
    // These misses use up the only slashes of period 1, so its missing proofs cause none.
    harness.commit_in_next_round(&build_challenges(Round(290)));
    wait_for_slashes(&mut harness, 4);
    assert_eq!(list_slash_amounts(&harness), [100, 100, 50, 0]);
    let account = harness.read_ledger().get_provider(ProviderId(0)).unwrap();
    assert_eq!((account.period, account.debt), (1, Amount(150)));

    let output = harness.commit_bodies(Round(390), &[]);
    let (mut replica, checkpoint) =
        (harness.start_replica(), &output.records.last().unwrap().checkpoint);
    replica.install_snapshot(checkpoint, &output.snapshot.unwrap()).unwrap();
    assert_eq!(replica.read_ledger().get_provider(ProviderId(0)), Some(account));

    harness.apply_operations(&[build_deposit(250)]);
    harness.prove_and_settle(&[1]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), None]);
    harness.assert_rejected(&harness.build_acceptance(2), Rejection::InsufficientCollateral);
    harness.apply_operations(&[build_deposit(100)]);
    harness.accept_offers(&[2]);
    harness.prove_and_settle(&[0, 1]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0)]);
}

#[test]
fn version_2_starts_without_unaccepted_or_uncovered_slots() {
    let mut registry = build_registry();
    registry.providers[0].collateral = Amount(100);
    let mut harness = Harness::from_version(1, build_parameters(), registry);
    harness.is_revealing = false;
    let support = [harness.build_support_payload(2, &[])];
    harness.commit_payloads(Round(1), &support);
    harness.apply_operations(&[MarketOperation::ScheduleUpgrade {
        protocol_version: 2,
        first_period: 2,
    }]);
    harness.prove_and_settle(&[0, 1, 2]);
    harness.apply_operations(&[build_move(0, 1), build_assignment(3, 1)]);
    harness.commit_in_next_round(&[harness.build_proofs(&[0, 2]), harness.build_proofs(&[1])]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0), None]);
    let acceptances =
        SubmissionBody::Acceptances { provider: ProviderId(1), period: 1, acceptances: vec![] };
    let output =
        harness.commit_payloads(Round(199), &[harness.build_payload(None, &[acceptances])]);
    assert_eq!(output.ignored_blocks, [0], "release 0.1.0 cannot decode an acceptance");

    let output = harness.commit_payloads(Round(200), &support);
    let (mut replica, epoch) = (harness.start_replica(), harness.chain.genesis_epoch());
    let closing = &output.records.last().unwrap().checkpoint;
    replica.executor.install_snapshot(epoch.clone(), closing, &output.snapshot.unwrap()).unwrap();
    replica.executor.start_epoch(epoch.build_successor(output.next_epoch.unwrap()).unwrap().into());
    replica.is_revealing = false;
    assert_eq!(list_owners(&replica), [Some(0), Some(1), None, None]);
    replica.accept_offers(&[0, 2, 3]);
    let offers = [0, 2, 3].map(|slot| replica.get_offer(slot).unwrap());
    assert_eq!(
        offers.map(|offer| (offer.provider.0, offer.is_accepted)),
        [(1, true), (0, false), (1, true)]
    );
}

/// The provider signs while it is covered, and may delete the file once the slash has uncovered it.
#[test]
fn known_issue_refused_acceptance_counts_after_a_deposit() {
    let mut harness = start_harness(300);
    harness.announce_first_period();
    harness.apply_operations(&[build_move(1, 0)]);
    harness.file_challenges(Round(15), &[build_challenge(0, 0, Round(20))]);
    let acceptance = [harness.build_acceptance(1)];
    assert!(harness.check_item(&acceptance[0]).is_admissible());
    harness.certify_each_round(Round(80));
    harness.commit_in_next_round(&acceptance);
    harness.assert_rejected(&acceptance[0], Rejection::InsufficientCollateral);
    harness.apply_operations(&[build_deposit(100)]);
    harness.commit_in_next_round(&acceptance);
    proofledger_expected_failure::expect_failure("a replay has accepted", || {
        assert!(!harness.get_offer(1).unwrap().is_accepted, "a replay has accepted the offer");
    });
}
