//! Market operations and eviction.

use proofledger_ledger::ItemCheck;
use proofledger_types::MarketOperation::*;
use proofledger_types::api::{DepositQuery, DepositState, ItemResult, Rejection};
use proofledger_types::*;

use crate::harness::*;
use crate::version_1::start_in_version;

const VERSION_4_REFERENCE_COUNT: u32 = 1 << 19;

pub fn build_move(slot: u32, provider: u32) -> MarketOperation {
    MoveSlot { slot: SlotId(slot), provider: ProviderId(provider) }
}

pub fn build_assignment(slot: u32, provider: u32) -> MarketOperation {
    let (slot, provider) = (SlotId(slot), ProviderId(provider));
    AssignSlot { slot, record: SlotRecord { provider, content: SEED.derive_slot_content(slot) } }
}

pub fn list_owners(harness: &Harness) -> Vec<Option<u32>> {
    let ledger = harness.read_ledger();
    let slots = (0..).map_while(|slot| ledger.get_slot(SlotId(slot)));
    slots.map(|info| info.provider.map(|provider| provider.0)).collect()
}

/// A move takes effect without acceptance.
fn start_evicting_harness() -> Harness {
    Harness::from_version(
        1,
        Parameters { eviction_miss_count: 2, ..build_parameters() },
        build_registry(),
    )
}

#[test]
fn nobody_pays_for_a_period_in_which_they_did_not_hold_the_slot() {
    let mut harness = Harness::default();
    let operations = [
        build_provider_registration(2),
        build_move(0, 2),
        ReleaseSlot { slot: SlotId(1) },
        build_assignment(3, 2),
        AddCollateral { provider: ProviderId(2), amount: Amount(50) },
    ];
    harness.commit_bodies(Round(1), &harness.build_operations(&operations));
    harness.accept_offers(&[0, 3]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0), None]);
    assert_eq!(
        harness.read_ledger().get_slot(SlotId(3)).unwrap().next_provider,
        Some(ProviderId(2))
    );
    assert_eq!(harness.get_collateral(2), 250);
    harness.assert_rejected(
        &replace_provider(harness.build_proofs(&[0]), 2),
        Rejection::WrongProvider,
    );

    harness.settle_period(&[harness.build_proofs(&[2])]);
    assert_eq!(list_owners(&harness), [Some(2), None, Some(0), Some(2)]);
    assert_eq!(harness.get_collateral(2), 300);
    harness.assert_rejected(&build_challenge(1, 0, Round(120)), Rejection::UnknownSlot);
    harness.settle_period(&[harness.build_proofs(&[2])]);
    assert_eq!(harness.list_slashes(), [(0, 0, 0), (1, 0, 1), (0, 1, 2), (3, 1, 2)]);
}

#[test]
fn obligations_stay_with_the_previous_owner_of_a_moved_slot() {
    let mut harness = Harness::default();
    harness.commit_bodies(Round(1), &harness.build_operations(&[build_move(0, 1)]));
    harness.accept_offers(&[0]);
    let proof = harness.build_proofs(&[0]);
    harness.settle_period(&[proof.clone(), build_challenge(0, 0, Round(100))]);
    harness.commit_each_round(Round(120));
    assert_eq!(harness.check_item(&proof), COUNTED);
    assert!(harness.check_item(&replace_provider(harness.build_response(0), 0)).is_admissible());
    harness
        .assert_rejected(&replace_provider(harness.build_response(0), 1), Rejection::WrongProvider);
}

#[test]
fn new_customer_has_its_quota_from_the_next_period() {
    let mut harness = Harness::start_announced();
    let (customer, slot) = (CustomerId(1), SlotId(0));
    let challenge =
        [SubmissionBody::Challenge { customer, slot, nonce: 0, expiry_round: Round(130) }];
    harness.assert_rejected(&challenge[0], Rejection::UnknownSigner);
    harness.commit_bodies(Round(90), &harness.build_operations(&[build_customer_registration(1)]));
    harness.assert_rejected(&challenge[0], Rejection::QuotaExceeded);
    harness.commit_bodies(Round(100), &[]);
    assert_eq!(harness.file_challenges(Round(101), &challenge), 1);
}

#[test]
fn operation_applies_once_and_only_in_sequence() {
    let mut harness = Harness::start_announced();
    let deposits =
        [1, 10].map(|amount| AddCollateral { provider: ProviderId(1), amount: Amount(amount) });
    let (bodies, rival) =
        (harness.build_operations(&deposits), harness.build_operations(&deposits[1..]));
    harness.assert_rejected(&bodies[1], Rejection::FutureSequence);
    harness.commit_bodies(Round(12), &[&bodies[1..], &bodies[..1], &bodies[..1], &rival].concat());
    assert_eq!(harness.check_item(&bodies[0]), ItemCheck::Decided(ItemResult::Applied));
    harness.assert_rejected(&rival[0], Rejection::SequenceUsed);
    harness.commit_bodies(Round(100), &bodies[..1]);
    assert_eq!(harness.get_collateral(1), testnet::INITIAL_COLLATERAL + Amount(1));
}

#[test]
fn invalid_operations_are_rejected_with_their_cause_and_use_a_sequence_only_if_recorded() {
    (2..=LATEST_PROTOCOL_VERSION).for_each(check_invalid_operations);
}

fn check_invalid_operations(version: ProtocolVersion) {
    let mut harness = Harness::with_version(version);
    let large_deposit = AddCollateral { provider: ProviderId(0), amount: Amount::MAX / 2 };
    harness
        .commit_bodies(Round(1), &harness.build_operations(std::slice::from_ref(&large_deposit)));
    let (public_key, provider, customer) = (PublicKey([0; 32]), ProviderId(2), CustomerId(1));
    let provider_record = ProviderRecord { public_key, collateral: Amount(1) };
    let customer_record = CustomerRecord { public_key, challenge_quota: 1 };
    let cases = [
        (build_provider_registration(1), Rejection::UnexpectedIdentifier),
        (build_customer_registration(2), Rejection::UnexpectedIdentifier),
        (build_assignment(2, 0), Rejection::UnexpectedIdentifier),
        (RegisterProvider { provider, record: provider_record }, Rejection::InvalidPublicKey),
        (RegisterCustomer { customer, record: customer_record }, Rejection::InvalidPublicKey),
        (AddCollateral { provider, amount: Amount(1) }, Rejection::UnknownProvider),
        (build_assignment(3, 2), Rejection::UnknownProvider),
        (build_move(0, 2), Rejection::UnknownProvider),
        (build_move(3, 0), Rejection::UnknownSlot),
        (ReleaseSlot { slot: SlotId(3) }, Rejection::UnknownSlot),
    ];
    for ((operation, reason), round) in cases.into_iter().zip(2..) {
        let bodies = harness.build_operations(&[operation]);
        harness.assert_rejected(&bodies[0], reason);
        harness.commit_bodies(Round(round), &bodies);
    }
    assert_eq!(harness.get_status().market_sequence, 1);
    harness.commit_rejected_operation(large_deposit, Rejection::LimitExceeded);
    let upgrade =
        ScheduleUpgrade { protocol_version: LATEST_PROTOCOL_VERSION + 2, first_period: 9 };
    harness.commit_rejected_operation(upgrade, Rejection::UnexpectedVersion);
    assert_eq!(harness.read_ledger().get_scheduled_upgrade(), None);
}

fn build_deposit(reference: u32) -> MarketOperation {
    let reference = Digest::hash_value("reference", &reference);
    Deposit { provider: ProviderId(0), amount: Amount(5), reference }
}

fn get_pending_deposit(harness: &Harness) -> Amount {
    harness.read_ledger().get_provider(ProviderId(0)).unwrap().pending_deposit
}

/// Two holders of the market key deposit the same amount at once.
#[test]
fn only_one_of_two_equal_concurrent_deposits_is_reported_as_applied() {
    let mut harness = Harness::with_version(LATEST_PROTOCOL_VERSION);
    let bodies =
        [0, 1].map(|reference| harness.build_operations(&[build_deposit(reference)])).concat();
    harness.commit_in_next_round(&bodies);
    assert_eq!(harness.check_item(&bodies[0]), ItemCheck::Decided(ItemResult::Applied));
    harness.assert_rejected(&bodies[1], Rejection::SequenceUsed);
    assert_eq!(get_pending_deposit(&harness), Amount(5));
    let old_ledger = Harness::with_version(3);
    assert_eq!(old_ledger.read_ledger().check_kind(&bodies[0]), Err(Rejection::InactiveKind));
}

#[test]
fn reference_outlasts_the_retained_operations_also_after_a_snapshot() {
    let parameters = Parameters { snapshot_interval_checkpoints: 1, ..build_parameters() };
    let mut harness = Harness::start_version(LATEST_PROTOCOL_VERSION, parameters, build_registry());
    let bodies = harness.build_operations(&[0, 0, 1].map(build_deposit));
    let output = harness.commit_bodies(Round(10), &bodies);
    let mut replica = harness.start_replica();
    replica.install_snapshot(&output.records[0].checkpoint, &output.snapshot.unwrap()).unwrap();
    for validator in [&mut harness, &mut replica] {
        validator.assert_rejected(&bodies[1], Rejection::DuplicateDeposit);
        validator.commit_rejected_operation(build_deposit(1), Rejection::DuplicateDeposit);
        let count = ProtocolConfig::default().retained_operation_count;
        for operations in vec![MarketOperation::CANCELLATION; count].chunks(1 << 14) {
            validator.apply_operations(operations);
        }
        validator.commit_rejected_operation(build_deposit(0), Rejection::DuplicateDeposit);
        assert_eq!(get_pending_deposit(validator), Amount(10));
    }
}

/// Returns a ledger that is full by the rules of version 4, and a replica from its snapshot.
fn credit_many_deposits(version: ProtocolVersion) -> [Harness; 2] {
    let parameters = Parameters { snapshot_interval_checkpoints: 1, ..build_parameters() };
    let mut harness = Harness::start_version(version, parameters, build_registry());
    let deposits = Vec::from_iter((0..VERSION_4_REFERENCE_COUNT).map(build_deposit));
    let output = harness.commit_bodies(Round(10), &harness.build_operations(&deposits));
    let mut replica = harness.start_replica();
    replica.install_snapshot(&output.records[0].checkpoint, &output.snapshot.unwrap()).unwrap();
    [harness, replica]
}

#[test]
fn reference_is_never_evicted() {
    for mut validator in credit_many_deposits(LATEST_PROTOCOL_VERSION) {
        validator.apply_operations(&[build_deposit(VERSION_4_REFERENCE_COUNT)]);
        for reference in [0, 1, VERSION_4_REFERENCE_COUNT] {
            validator
                .commit_rejected_operation(build_deposit(reference), Rejection::DuplicateDeposit);
        }
        let expected = Amount(5 * u64::from(VERSION_4_REFERENCE_COUNT + 1));
        assert_eq!(get_pending_deposit(&validator), expected);
    }
}

/// A released rule, which replay needs. The replica takes the order of eviction from the snapshot.
#[test]
fn version_4_evicts_the_oldest_reference() {
    for mut validator in credit_many_deposits(4) {
        validator.commit_rejected_operation(build_deposit(0), Rejection::DuplicateDeposit);
        validator.apply_operations(&[build_deposit(VERSION_4_REFERENCE_COUNT)]);
        validator.commit_rejected_operation(build_deposit(1), Rejection::DuplicateDeposit);
        validator.apply_operations(&[build_deposit(0)]);
        let expected = Amount(5 * u64::from(VERSION_4_REFERENCE_COUNT + 2));
        assert_eq!(get_pending_deposit(&validator), expected);
    }
}

#[test]
fn reference_with_another_provider_or_amount_is_a_conflict_that_uses_its_sequence() {
    let mut harness = Harness::with_version(LATEST_PROTOCOL_VERSION);
    let build_query = |provider, amount| DepositQuery {
        reference: Digest::hash_value("reference", &0u32),
        provider: ProviderId(provider),
        amount: Amount(amount),
    };
    assert_eq!(harness.read_ledger().find_deposit(build_query(0, 5)), DepositState::Unused);
    harness.apply_operations(&[build_deposit(0)]);
    assert_eq!(harness.read_ledger().find_deposit(build_query(0, 5)), DepositState::Credited);
    for query @ DepositQuery { reference, provider, amount } in
        [build_query(1, 5), build_query(0, 6)]
    {
        assert_eq!(harness.read_ledger().find_deposit(query), DepositState::Conflicting);
        let deposit = Deposit { provider, amount, reference };
        harness.commit_rejected_operation(deposit, Rejection::ConflictingDeposit);
    }
    assert_eq!(
        (get_pending_deposit(&harness), harness.get_status().market_sequence),
        (Amount(5), 3)
    );
}

/// In version 3 two equal deposits with one sequence number are one submission, and both look applied.
#[test]
fn equal_concurrent_deposits_are_told_apart_after_a_migration() {
    let mut harness = Harness::with_version(3);
    harness.restart(RestartKind::Migration, 0);
    let bodies = [0, 1].map(|reference| harness.build_operations(&[build_deposit(reference)]));
    harness.commit_in_next_round(&bodies.concat());
    assert_eq!(harness.check_item(&bodies[0][0]), ItemCheck::Decided(ItemResult::Applied));
    harness.assert_rejected(&bodies[1][0], Rejection::SequenceUsed);
    assert_eq!(get_pending_deposit(&harness), Amount(5));
}

#[test]
fn only_consecutive_misses_of_one_owner_evict_a_slot() {
    let mut harness = start_evicting_harness();
    harness.settle_period(&harness.build_operations(&[build_move(2, 1)]));
    harness.settle_period(&[harness.build_proofs(&[0])]);
    assert_eq!(list_owners(&harness), [Some(0), None, Some(1)]);
    harness.settle_period(&[]);
    assert_eq!(harness.list_missing_slots(2), [0, 2]);
    assert_eq!(list_owners(&harness), [Some(0), None, None]);
}

#[test]
fn void_period_keeps_the_miss_count_and_a_move_overrides_eviction() {
    let parameters = Parameters { eviction_miss_count: 2, ..build_parameters() };
    let mut harness = start_in_version(1, parameters, [7, 1, 1, 1], build_registry());
    harness.commit_bodies(Round(200), &[]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0)]);
    harness.commit_certificate(Round(201), CheckpointIndex(20));
    harness.settle_period(&harness.build_operations(&[build_move(0, 1)]));
    assert_eq!(list_owners(&harness), [Some(1), None, None]);
}

#[test]
fn move_to_the_same_owner_postpones_eviction_until_the_next_miss() {
    let mut harness = start_evicting_harness();
    harness.settle_period(&[]);
    harness.commit_bodies(Round(300), &harness.build_operations(&[build_move(0, 0)]));
    assert_eq!(list_owners(&harness), [Some(0), None, None]);
    harness.commit_certificate(Round(301), CheckpointIndex(30));
    harness.settle_period(&[]);
    assert_eq!(list_owners(&harness), [None; 3]);
}
