//! Events, slot states, customers, quotas and refunds.

use proofledger_expected_failure::expect_failure;
use proofledger_types::MarketOperation::*;
use proofledger_types::SlotChangeReason::*;
use proofledger_types::*;

use crate::harness::*;
use crate::market::{build_assignment, build_move};

fn set_customer(customer: Option<u32>, slots: &[u32]) -> MarketOperation {
    SetSlotCustomer {
        customer: customer.map(CustomerId),
        slots: slots.iter().copied().map(SlotId).collect(),
    }
}

fn build_refund(slash_sequence: u64, provider: u32) -> MarketOperation {
    RefundSlash {
        slash_sequence,
        provider: ProviderId(provider),
        amount: Amount(100),
        reason: "appeal".into(),
    }
}

/// The period, the slot, the provider, the customer and the reason.
type Change = (Period, u32, Option<u32>, Option<u32>, SlotChangeReason);

fn list_changes(harness: &Harness) -> Vec<Change> {
    let events = harness.records.iter().flat_map(|record| &record.events);
    let changes = events.filter_map(|event| match event.body {
        EventBody::SlotChanged(SlotChange { slot, provider, customer, reason, .. }) => {
            Some((event.period, slot.0, provider.map(|id| id.0), customer.map(|id| id.0), reason))
        }
        _ => None,
    });
    changes.collect()
}

/// Returns the sequence, the operation and the rejection of every reported market operation.
fn list_operations(harness: &Harness) -> Vec<(u64, MarketOperation, Option<Rejection>)> {
    let events = harness.records.iter().flat_map(|record| record.events.clone());
    let operations = events.filter_map(|event| {
        let EventBody::Operation(event) = event.body else { return None };
        match *event {
            OperationEvent {
                sequence,
                signed: SignedOperation::Market { operation, .. },
                rejection,
            } => Some((sequence, operation, rejection)),
            _ => None,
        }
    });
    operations.collect()
}

fn list_states_roots(harness: &Harness, period: Period) -> Vec<Digest> {
    let chunks = &harness.find_closing_record(period).details.chunks;
    chunks.iter().map_while(DetailChunk::get_states_root).collect()
}

fn compute_states_roots(accounts: &[(Option<u32>, Option<u32>)]) -> Vec<Digest> {
    let leaves = Vec::from_iter((0..).zip(accounts).map(|(slot, accounts)| {
        merkle::hash_leaf(&(accounts, SEED.derive_slot_content(SlotId(slot))))
    }));
    leaves.chunks(1024).map(|leaves| merkle::MerkleTree::new(leaves.to_vec()).root()).collect()
}

#[test]
fn slash_is_refunded_once() {
    let mut harness = Harness::default();
    let initial = harness.get_collateral(1);
    harness.commit_rejected_operation(build_refund(0, 1), Rejection::UnknownSlash);
    harness.prove_and_settle(&[0, 2]);
    assert_eq!(harness.list_slashes(), [(1, 0, 1)]);

    harness.apply_operations(&[build_refund(0, 1), build_refund(0, 1)]);
    assert_eq!(harness.get_collateral(1), initial - Amount(100));
    harness.prove_and_settle(&[0, 1, 2]);
    assert_eq!(harness.get_collateral(1), initial);
    harness.restart(RestartKind::Recovery, 0);
    harness.commit_rejected_operation(build_refund(0, 0), Rejection::DuplicateRefund);
    harness.commit_rejected_operation(build_refund(1, 1), Rejection::UnknownSlash);
    harness.certify_each_round(harness.get_status().deadline_round + 30);
    let rejections = Vec::from_iter(list_operations(&harness).into_iter().map(|entry| entry.2));
    let [unknown, duplicate] = [Rejection::UnknownSlash, Rejection::DuplicateRefund].map(Some);
    assert_eq!(rejections, [unknown, None, duplicate, duplicate, unknown]);
}

#[test]
fn quota_changes_only_between_periods() {
    let mut harness = Harness::start_announced();
    let set_quota =
        |challenge_quota| SetQuota { customer: CustomerId(0), challenge_quota, extent_quota: 7 };
    let file_three = |harness: &mut Harness| {
        let round = harness.get_status().commit_round + 1;
        harness.file_challenges(round, &[0, 1, 2].map(|nonce| build_challenge(0, nonce, round + 5)))
    };
    let get_extent_quota =
        |harness: &Harness| harness.read_ledger().get_customer(CustomerId(0)).unwrap().extent_quota;
    harness.apply_operations(&[set_quota(0), set_quota(1)]);
    assert_eq!((file_three(&mut harness), get_extent_quota(&harness)), (3, 0));
    harness.prove_and_settle(&[0, 1, 2]);
    harness.apply_operations(&[set_quota(5)]);
    assert_eq!((file_three(&mut harness), get_extent_quota(&harness)), (1, 7));
    assert_eq!(file_three(&mut harness), 0);
    harness.prove_and_settle(&[0, 1, 2]);
    assert_eq!((file_three(&mut harness), file_three(&mut harness)), (3, 2));
}

#[test]
fn invalid_operations_use_no_sequence_and_emit_no_event() {
    let mut harness = Harness::start_announced();
    let (provider, amount) = (ProviderId(0), Amount(1));
    for (operation, reason) in [
        (set_customer(Some(0), &[]), Rejection::InvalidLength),
        (set_customer(Some(0), &[0; 257]), Rejection::InvalidLength),
        (set_customer(Some(1), &[0]), Rejection::UnknownCustomer),
        (set_customer(None, &[0, 3]), Rejection::UnknownSlot),
        (
            SetQuota { customer: CustomerId(1), challenge_quota: 1, extent_quota: 1 },
            Rejection::UnknownCustomer,
        ),
        (build_refund(0, 2), Rejection::UnknownProvider),
        (
            RefundSlash { slash_sequence: 0, provider, amount, reason: "é".repeat(129) },
            Rejection::InvalidLength,
        ),
    ] {
        let bodies = harness.build_operations(&[operation]);
        harness.assert_rejected(&bodies[0], reason);
        harness.commit_in_next_round(&bodies);
    }
    harness.prove_and_settle(&[0, 1, 2]);
    assert_eq!((harness.get_status().market_sequence, list_operations(&harness)), (0, Vec::new()));
    let body = &harness.build_operations(&[set_customer(None, &[0])])[0];
    assert_eq!(
        Harness::with_version(4).read_ledger().check_kind(body),
        Err(Rejection::InactiveKind)
    );
}

#[test]
fn opening_reports_each_changed_slot_with_its_reason() {
    let mut registry = SEED.build_registry(3, 1, [0, 0, 0, 0, 1, 2, 2].map(ProviderId));
    registry.providers[2].collateral = Amount(100);
    let mut harness =
        Harness::new(Parameters { eviction_miss_count: 1, ..build_parameters() }, registry);
    harness.announce_first_period();
    let operations = [
        build_move(0, 1),
        ReleaseSlot { slot: SlotId(1) },
        build_assignment(7, 1),
        build_assignment(8, 1),
        set_customer(Some(0), &[0, 3, 4, 8]),
        set_customer(None, &[4]),
    ];
    harness.apply_operations(&operations);
    harness.accept_offers(&[0, 7]);
    harness.prove_and_settle(&[0, 1, 3, 4, 5]);
    assert_eq!(
        list_changes(&harness),
        [
            (0, 6, None, None, InsufficientCollateral),
            (1, 0, Some(1), Some(0), Accepted),
            (1, 1, None, None, Released),
            (1, 2, None, None, Evicted),
            (1, 3, Some(0), Some(0), CustomerChanged),
            (1, 7, Some(1), None, Accepted),
            (1, 8, None, Some(0), CustomerChanged),
        ]
    );
    let expected = Vec::from_iter(
        (0..).zip(operations).map(|(sequence, operation)| (sequence, operation, None)),
    );
    assert_eq!(list_operations(&harness), expected);
    let events = Vec::from_iter(harness.records.iter().flat_map(|record| &record.events));
    assert!(events.iter().map(|event| event.sequence).eq(0..13));
    assert_eq!([0, 1].map(|index| events[index].time_ms), [None, Some(1200)]);
}

/// Returns the events of the checkpoint that closes period 0, in which each of `slot_count` slots is
/// evicted and gets a customer twice.
fn count_closing_events(slot_count: u32) -> usize {
    let mut registry = SEED.build_registry(1, 2, (0..slot_count).map(|_| ProviderId(0)));
    registry.providers[0].collateral = Amount(u64::from(slot_count) * 1000);
    let mut harness =
        Harness::new(Parameters { eviction_miss_count: 1, ..build_parameters() }, registry);
    harness.announce_first_period();
    let slots = Vec::from_iter(0..slot_count);
    for customer in [0, 1] {
        let chunks = slots.chunks(MAX_SLOTS_PER_OPERATION);
        harness
            .apply_operations(&Vec::from_iter(chunks.map(|it| set_customer(Some(customer), it))));
    }
    harness.settle_period(&[]);
    harness.find_closing_record(0).events.len()
}

#[test]
fn start_of_a_period_emits_one_event_for_a_slot_with_several_changes() {
    assert_eq!(count_closing_events(1000), 1000);
}

/// The known issue `slow-close`. The commit builds and hashes each event of its checkpoint.
#[test]
fn work_of_a_closing_commit_does_not_grow_with_the_changed_slots() {
    let slot_count = Limits::default().block_items as u32;
    let [smaller_count, larger_count] = [slot_count, 2 * slot_count].map(count_closing_events);
    expect_failure("one commit hashes", || {
        assert!(
            larger_count <= smaller_count,
            "one commit hashes {larger_count} events, and {smaller_count} with half of the changes"
        );
    });
}

/// The cached roots must follow every change, also at a validator that has started from a snapshot.
#[test]
fn closed_period_has_the_states_from_before_its_successor_opened() {
    let registry = SEED.build_registry(2, 1, (0..2048).map(|slot| ProviderId(slot % 2)));
    let mut harness =
        Harness::new(Parameters { slash_amount: Amount(1), ..build_parameters() }, registry);
    let mut accounts = Vec::from_iter((0..2048).map(|slot| (Some(slot % 2), None)));
    harness.announce_first_period();
    for period in 0..7 {
        let expected = compute_states_roots(&accounts);
        match period {
            0 => harness.apply_operations(&[set_customer(Some(0), &[5])]),
            1 => {
                harness.apply_operations(&[build_move(1500, 1)]);
                harness.accept_offers(&[1500]);
            }
            2 | 3 => harness.apply_operations(&[build_assignment(accounts.len() as u32, 0)]),
            4 => harness
                .apply_operations(&[set_customer(None, &[5]), ReleaseSlot { slot: SlotId(1024) }]),
            _ => {}
        }
        match period {
            0 => accounts[5].1 = Some(0),
            1 => accounts[1500].0 = Some(1),
            2 | 3 => accounts.push((None, None)),
            4 => {
                (accounts[5].1, accounts[1024].0) = (None, None);
                harness.restart(RestartKind::Migration, 0);
            }
            _ => {}
        }
        while harness.get_status().period == period {
            harness.certify_each_round(harness.get_status().commit_round + 1);
        }
        assert_eq!(list_states_roots(&harness, period), expected, "period {period}");
    }
    for [earlier, later] in harness.records.array_windows() {
        let logs = later.checkpoint.get_logs().unwrap();
        assert_eq!(logs.earlier, earlier.checkpoint.compute_running_digests());
        assert_eq!(logs.event_start, earlier.checkpoint.get_event_range().end);
    }
    let [first, second, third] =
        [3, 4, 5].map(|period| &harness.find_closing_record(period).checkpoint);
    assert!(first.is_period_before(second) && second.is_period_before(third));
    assert!(!first.is_period_before(third));
}

/// A checkpoint hashes only some chunks ahead, so the close must hash the others itself.
#[test]
fn closed_period_has_the_states_of_chunks_that_were_not_hashed_ahead() {
    const SLOT_COUNT: u32 = 140_000;
    let parameters = Parameters {
        checkpoint_interval_rounds: 100,
        slash_amount: Amount(1),
        ..build_parameters()
    };
    let registry = SEED.build_registry(2, 1, (0..SLOT_COUNT).map(|slot| ProviderId(slot % 2)));
    let mut harness = Harness::new(parameters, registry);
    harness.announce_first_period();
    let slot = SlotId(SLOT_COUNT - 1);
    harness.apply_operations(&[set_customer(Some(0), &[slot.0]), ReleaseSlot { slot }]);
    while harness.get_status().period == 0 {
        harness.certify_each_round(harness.get_status().commit_round + 1);
    }
    assert!(harness.records.len() <= 3);
    let accounts = Vec::from_iter((0..SLOT_COUNT).map(|slot| (Some(slot % 2), None)));
    assert_eq!(list_states_roots(&harness, 0), compute_states_roots(&accounts));
}

#[test]
fn migration_logs_the_retained_operations_and_the_changed_owners() {
    for version in 1..=4 {
        let mut harness = Harness::with_version(version);
        let operations = [
            ReleaseSlot { slot: SlotId(2) },
            AddCollateral { provider: ProviderId(1), amount: Amount(5) },
        ];
        harness.apply_operations(&operations);
        harness.prove_and_settle(&[0, 1, 2]);
        assert!(harness.records.iter().all(|record| record.events.is_empty()));
        harness.restart(RestartKind::Migration, 0);
        let expected = Vec::from_iter(
            (0..).zip(operations).map(|(sequence, operation)| (sequence, operation, None)),
        );
        assert_eq!(list_operations(&harness), expected, "version {version}");
        assert_eq!(list_changes(&harness), [(1, 2, None, None, Migrated)]);
        assert!(harness.records.last().unwrap().events.iter().all(|event| event.time_ms.is_none()));

        harness.restart(RestartKind::Recovery, 0);
        assert_eq!(harness.records.last().unwrap().checkpoint.get_event_range(), 3..3);
    }
}

#[test]
fn known_issue_refund_credits_a_provider_that_was_not_slashed() {
    let mut harness = Harness::start_announced();
    harness.prove_and_settle(&[0, 2]);
    harness.apply_operations(&[build_refund(0, 0)]);
    let collateral = harness.get_collateral(0);
    harness.prove_and_settle(&[0, 1, 2]);
    assert_eq!(harness.list_slashes(), [(1, 0, 1)]);
    expect_failure("the slash of provider 1", || {
        assert_eq!(harness.get_collateral(0), collateral, "it got the slash of provider 1");
    });
}
