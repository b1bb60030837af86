//! More evidence than the links can carry before the deadline.

use proofledger_sim::*;
use proofledger_types::{Round, Stake};

use crate::*;

const PERIOD_ROUNDS: u64 = 120;
const LEAD_ROUNDS: u64 = 20;
/// About what a proof takes in a fragment.
const PROOF_BYTES: u64 = 55;
const LINK_BYTES_PER_SECOND: u64 = 100_000;

/// Starts ten times as many proofs as every link carries in the last 20 rounds of the period. The
/// checker allows the SDK no miss.
fn start_stampede(schedule: &mut Schedule, provider_count: u32) {
    (schedule.parameters.period_rounds, schedule.max_heap_bytes) = (PERIOD_ROUNDS, 64 << 20);
    schedule.capacity.link_bytes_per_second = Some(LINK_BYTES_PER_SECOND);
    let capacity_bytes = LINK_BYTES_PER_SECOND * LEAD_ROUNDS / 10;
    schedule.load = Load {
        period_count: 1,
        provider_count,
        slot_count: (10 * capacity_bytes / PROOF_BYTES) as u32,
        challenges_per_round: 0,
        sdk: Some(SdkLoad { provider_count, first_choice: None, lead_rounds: Some(LEAD_ROUNDS) }),
        ..schedule.load
    };
}

fn assert_deadline_moved(report: &Report, max_sends_per_proof: u64) {
    let postponed_rounds = get_first_close(report).round.0 - PERIOD_ROUNDS;
    let proof_count = 10 * LINK_BYTES_PER_SECOND * LEAD_ROUNDS / 10 / PROOF_BYTES;
    let send_count = report.counters.get(Counter::SdkProofs);
    println!("{postponed_rounds} rounds later, {send_count} sends of {proof_count} proofs");
    assert!((LEAD_ROUNDS..=5 * PERIOD_ROUNDS).contains(&postponed_rounds));
    assert!(send_count <= max_sends_per_proof * proof_count);
    assert_eq!(report.counters.get(Counter::Slashes), 0);
}

#[test]
fn one_provider_at_ten_times_the_capacity_misses_nothing() {
    assert_deadline_moved(&run_variants(1, |schedule| start_stampede(schedule, 1))[0], 2);
}

#[test]
fn eight_gateways_at_ten_times_the_capacity_miss_nothing() {
    assert_deadline_moved(&run_variants(1, |schedule| start_stampede(schedule, 8))[0], 2);
}

/// Returns three of ten validators, which report the longest queue and mark their fragments as delayed.
fn claim_overload(schedule: &mut Schedule) -> Fault {
    (schedule.stakes, schedule.max_heap_bytes) = (vec![Stake(1); 10], 64 << 20);
    let streams = StreamStrategy {
        audiences: vec![Audience::Everyone],
        listings: vec![Listing::Once],
        votings: vec![Voting::Everything],
        promisings: vec![Promising::Everything],
        clearings: vec![Clearing::OnTime],
        claims_overload: true,
        ..Default::default()
    };
    build_stream_attack(7..10, streams)
}

/// With the claims of 30% of stake, one validator whose link is full saturates the commits. The
/// reference ledger checks each postponed round against its balance.
#[test]
fn false_claims_and_one_flooded_validator_postpone_within_the_limit() {
    let report = &run_variants(1, |schedule| {
        use_long_deadlines(schedule, 60, 40);
        schedule.load = Load {
            slot_count: 8000,
            proofs_per_submission: 50,
            target_count: Some(1),
            ..schedule.load
        };
        let link = Fault::new(FaultKind::LimitedLinks(150_000), [0], Round(10));
        schedule.faults = vec![claim_overload(schedule), link.with_duration_ms(30_000)];
    })[0];
    assert!(report.counters.get(Counter::SaturatedCommits) > 0);
    assert!(get_first_close(report).round <= LONG_DEADLINE + 32 * LONG_DEADLINE.0 + 96);
    assert_only_cheaters_missed_until(report, 1);
}

#[test]
fn customer_that_fills_the_limit_on_openings_displaces_no_other() {
    let report = &run_variants(1, |schedule| {
        use_long_deadlines(schedule, 75, 70);
        schedule.parameters.response_window_rounds = 60;
        schedule.load = Load {
            slot_count: 12_000,
            proofs_per_submission: 50,
            target_count: Some(1),
            challenges_per_round: 20,
            customer_count: 2,
            cheating_probability: 0.5,
            ..schedule.load
        };
        let link = Fault::new(FaultKind::LimitedLinks(150_000), [0], Round(3));
        schedule.faults = vec![claim_overload(schedule), link.with_duration_ms(15_000)];
    })[0];
    assert!(report.counters.get(Counter::LimitedChallenges) > 0);
    assert_eq!(report.counters.get(Counter::LimitedOtherChallenges), 0);
}
