//! The limit on the openings of one provider.

use std::ops::Range;

use proofledger_ledger::ItemCheck;
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::*;

use crate::harness::*;

/// Provider 0 owes this many slots, and provider 1 the next 10.
const SLOT_COUNT: u32 = 3200;
/// 512, and 50 a second in a window of 2 s.
const LIMIT: u64 = 612;

/// Returns a chain at round 11 that takes a snapshot at every checkpoint.
fn start_market(version: ProtocolVersion, customer_count: u32) -> Harness {
    let owners = (0..SLOT_COUNT + 10).map(|slot| ProviderId(slot / SLOT_COUNT));
    let mut registry = SEED.build_registry(2, customer_count, owners);
    registry.providers[0].collateral = Amount(1 << 40);
    registry.customers.iter_mut().for_each(|customer| customer.challenge_quota = 1 << 20);
    let parameters =
        Parameters { period_rounds: 1000, snapshot_interval_checkpoints: 1, ..build_parameters() };
    let mut harness = Harness::start_version(version, parameters, registry);
    harness.announce_first_period();
    harness
}

fn build_challenges(customer: u32, slots: Range<u32>, expiry_round: u64) -> [SubmissionBody; 1] {
    let (customer, slots) = (CustomerId(customer), slots.map(SlotId).collect());
    [SubmissionBody::Challenges {
        customer,
        slots,
        first_nonce: 0,
        expiry_round: Round(expiry_round),
    }]
}

#[test]
fn limit_is_one_opening_per_slot_in_64_seconds_and_grows_more_slowly_from_512_a_second() {
    let limits = [0, 50, 20_000, 32_768, 131_072, 1 << 20]
        .map(|owed_count| ProtocolConfig::default().compute_opening_limit(owed_count) - 512);
    assert_eq!(limits, [0, 46, 18_750, 60 * 512, 60 * 512, 60 * 4096]);
}

#[test]
fn customer_starts_no_opening_beyond_the_limit_until_earlier_ones_close() {
    let mut harness = start_market(4, 1);
    assert_eq!(harness.file_challenges(Round(12), &build_challenges(0, 0..SLOT_COUNT, 12)), LIMIT);
    harness.assert_rejected(&build_challenge(2000, 0, Round(50)), Rejection::LimitExceeded);
    let joining_count = harness.file_challenges(Round(13), &build_challenges(0, 0..SLOT_COUNT, 13));
    assert_eq!(joining_count, LIMIT);
    let other_provider = build_challenges(0, SLOT_COUNT..SLOT_COUNT + 10, 14);
    assert_eq!(harness.file_challenges(Round(14), &other_provider), 10);

    harness.certify_each_round(Round(39));
    let responses = Vec::from_iter((0..LIMIT).map(|id| harness.build_response(id)));
    let output = harness.commit_bodies(Round(40), &responses);
    let file_all = |harness: &mut Harness, round| {
        harness.file_challenges(Round(round), &build_challenges(0, 0..SLOT_COUNT, round))
    };
    let mut replica = harness.start_replica();
    replica.install_snapshot(&output.records[0].checkpoint, &output.snapshot.unwrap()).unwrap();
    for validator in [&mut harness, &mut replica] {
        assert_eq!(file_all(validator, 41), 0, "an answered opening counts until it closes");
        validator.commit_each_round(Round(60));
        assert_eq!(file_all(validator, 61), LIMIT);
    }
}

#[test]
fn customer_that_fills_the_limit_leaves_each_other_its_share() {
    for (customer_count, share) in [(3, 51), (1000, 1)] {
        let mut harness = start_market(4, customer_count);
        let counts = [0, 1, 2].map(|customer| {
            let bodies = build_challenges(customer, 1000 * customer..1000 * (customer + 1), 50);
            harness.file_challenges(Round(12 + u64::from(customer)), &bodies)
        });
        assert_eq!(counts, [LIMIT, share, share]);
    }
}

#[test]
fn any_number_of_customers_starts_at_most_a_quarter_and_one_group_more_than_the_limit() {
    let mut harness = start_market(4, 1000);
    let build_own = |customer| build_challenges(customer, 3 * customer..3 * customer + 3, 12);
    let bodies = Vec::from_iter((0..1000).flat_map(build_own));
    // The first 357 customers fill the limit and its reserve. Every 14th of the others is in the group.
    assert_eq!(harness.file_challenges(Round(12), &bodies), LIMIT + LIMIT / 4 + 46);
}

/// All customers but the last collude, and challenge the provider before it in every second round.
#[test]
fn colluding_customers_cannot_keep_another_from_challenging_a_provider() {
    const COLLUDER_COUNT: u32 = 300;
    let mut harness = start_market(4, COLLUDER_COUNT + 1);
    let mut filed_count = 0;
    for round in (12..212).step_by(2) {
        let first_slot = 1000 * (round as u32 % 3);
        let mut bodies = Vec::from(build_challenges(0, first_slot..first_slot + 700, round));
        bodies.extend((1..COLLUDER_COUNT).flat_map(|customer| {
            let slot = first_slot + 700 + customer;
            build_challenges(customer, slot..slot + 1, round)
        }));
        let request = build_challenges(COLLUDER_COUNT, SLOT_COUNT - 1..SLOT_COUNT, round);
        bodies.extend(request.clone());
        let certificate = harness.certify_checkpoint(harness.get_status().checkpoint_index);
        harness.commit_bodies(Round(round), &bodies);
        harness.commit_payloads(Round(round + 1), &[harness.build_payload(Some(certificate), &[])]);
        let result = harness.check_item(&request[0]);
        filed_count += u32::from(matches!(result, ItemCheck::Decided(ItemResult::Filed { .. })));
    }
    assert!(filed_count > 0, "no challenge of the honest customer is filed");
}

#[test]
fn migration_limits_the_openings_that_version_3_files_without_a_limit() {
    let count_filed = |is_migrated| {
        let mut harness = start_market(3, 1);
        if is_migrated {
            harness.restart(RestartKind::Migration, 0);
        }
        harness.file_challenges(Round(12), &build_challenges(0, 0..SLOT_COUNT, 12))
    };
    assert_eq!([false, true].map(count_filed), [SLOT_COUNT.into(), LIMIT]);
}

/// Fills the limit, and returns the challenges that three later commits with slow rounds file.
fn file_in_slow_windows(version: ProtocolVersion, is_answered: bool) -> [u64; 3] {
    let mut harness = start_market(version, 1);
    assert_eq!(harness.file_challenges(Round(12), &build_challenges(0, 0..SLOT_COUNT, 12)), LIMIT);
    harness.certify_each_round(Round(28));
    let responses = (0..LIMIT).filter(|_| is_answered).map(|id| harness.build_response(id));
    harness.commit_bodies(Round(29), &Vec::from_iter(responses));
    // From here on, a round takes 1.1 s instead of 0.1 s.
    [(30, 1000), (31, 1700), (35, 2400)].map(|(round, first_slot)| {
        harness.extra_time_ms = 1000 * (round - 29);
        let challenges = build_challenges(0, first_slot..first_slot + 700, round);
        harness.file_challenges(Round(round), &challenges)
    })
}

#[test]
fn slow_rounds_lower_no_rate_of_answered_openings_until_a_window_has_doubled() {
    // The openings span 2.8 s, 3.9 s and over 4 s, in a window of 2 s.
    assert_eq!(file_in_slow_windows(5, true), [245, 337, 30]);
    assert_eq!(file_in_slow_windows(4, true), [0; 3]);
}

#[test]
fn slow_rounds_raise_no_backlog_of_unanswered_openings() {
    assert_eq!(file_in_slow_windows(5, false), [0; 3]);
}
