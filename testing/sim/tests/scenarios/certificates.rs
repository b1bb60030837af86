//! Mass outages and the delay of their certificates.

use std::time::Duration;

use proofledger_consensus::CommitState;
use proofledger_sim::{Attack, Delays, Fault, FaultKind, Load, Report, Schedule};
use proofledger_types::{Round, SlotId, Stake};

use crate::{DEADLINE, POWER_CUT, get_first_close, run_checked, run_variants};

const DARK_SLOT_COUNT: u32 = 60_000;

fn build_outage_schedule(validator_count: usize, slot_count: u32) -> Schedule {
    let mut schedule = Schedule::new(0, validator_count);
    schedule.parameters.period_rounds = 30;
    schedule.max_heap_bytes = 128 << 20;
    schedule.load = Load {
        period_count: 1,
        provider_count: slot_count / 2000,
        slot_count,
        dark_slot_count: DARK_SLOT_COUNT,
        proofs_per_submission: 2000,
        cheating_probability: 0.0,
        ..schedule.load
    };
    schedule
}

fn assert_outage_is_certified_in_time(schedule: &Schedule, report: &Report) {
    assert_outage_is_certified_by(schedule.get_last_deadline(), report);
}

fn assert_outage_is_certified_by(deadline: Round, report: &Report) {
    let mut records = report.records.iter().filter(|record| !record.missing.slots.is_empty());
    let record = records.next().expect("a record lists the dark slots");
    assert_eq!(record.checkpoint.round, deadline);
    assert!(record.missing.slots.iter().copied().eq((0..DARK_SLOT_COUNT).map(SlotId)));
    let lag = report.certified_rounds[&deadline] - deadline;
    println!("certified {lag} rounds after the deadline");
    assert!(lag <= 10);
    let slashes = report.records.iter().flat_map(|record| &record.slashes);
    assert!(slashes.map(|slash| slash.slot.0).eq(0..DARK_SLOT_COUNT));
}

#[test]
fn dark_slots_among_two_million_give_one_certificate_within_ten_rounds() {
    let mut schedule = build_outage_schedule(4, 2_000_000);
    // A burst of 74 MB would be an overload, which postpones the deadline.
    schedule.parameters.period_rounds = 130;
    schedule.load =
        Load { late_probability: 1.0, late_rounds: 125, min_lead_rounds: 15, ..schedule.load };
    assert_outage_is_certified_in_time(&schedule, &run_checked(&schedule));
}

/// The burst of 74 MB is an overload, so the certificate is due ten rounds after a postponed close.
#[test]
fn dark_slots_beside_a_burst_of_two_million_proofs_are_certified_within_ten_rounds() {
    let mut schedule = build_outage_schedule(4, 2_000_000);
    schedule.parameters.period_rounds = 60;
    let report = run_checked(&schedule);
    assert_outage_is_certified_by(get_first_close(&report).round, &report);
}

/// Three validators forget the conflicting blocks in a restart, so only they cite the equivocator
/// again.
#[test]
fn former_equivocator_does_not_split_the_votes_of_honest_validators() {
    let reports = (0..8).map(|seed| {
        let mut schedule = Schedule::new(seed, 7);
        schedule.load.period_count = 3;
        schedule.parameters.reputation_interval_commits = 1000;
        schedule.faults = vec![
            Fault::new(FaultKind::Byzantine(Attack::Equivocate), [0], Round(2))
                .with_duration_ms(800),
            Fault::new(POWER_CUT, 1..4, Round(15)).with_duration_ms(100),
        ];
        run_checked(&schedule)
    });
    let certified_rounds =
        reports.flat_map(|mut report| report.certified_rounds.split_off(&Round(30)));
    let max_lag = certified_rounds.map(|(round, certified)| certified - round).max().unwrap();
    assert!(max_lag <= 4, "a certificate took {max_lag} rounds; a split vote adds 3");
}

fn check_outage_with_dead_leaders(slot_count: u32) {
    let mut schedule = build_outage_schedule(100, slot_count);
    let deadline = schedule.get_last_deadline();
    // A ranking that never changes is known before the run.
    schedule.parameters.reputation_interval_commits = 1000;
    let (chain, _) = schedule.build_chain();
    let state = CommitState::new(chain.genesis_epoch());
    let mut leaders = Vec::new();
    for rank in 0..100 {
        let ranked = Round::iter(deadline..=deadline + 10)
            .flat_map(|round| state.iter_ranking(chain.genesis_epoch(), round).nth(rank));
        for leader in ranked {
            if leaders.len() < 33 && !leaders.contains(&leader.0) {
                leaders.push(leader.0);
            }
        }
    }
    schedule.faults = vec![Fault::new(POWER_CUT, leaders, deadline)];
    assert_outage_is_certified_in_time(&schedule, &run_checked(&schedule));
}

#[test]
fn hundred_validators_certify_an_outage_with_the_next_leaders_dead() {
    check_outage_with_dead_leaders(80_000);
}

#[test]
#[ignore = "needs minutes and several GiB"]
fn hundred_validators_certify_an_outage_among_two_million_slots_with_the_next_leaders_dead() {
    check_outage_with_dead_leaders(2_000_000);
}

#[test]
fn slow_evaluation_delays_the_rounds_instead_of_the_certificate() {
    let reports = run_variants(4, |schedule| {
        let slow_evaluator =
            FaultKind::SlowEvaluator(10 * schedule.parameters.min_round_interval());
        schedule.faults =
            vec![Fault::new(slow_evaluator, 0..4, DEADLINE - 5).with_duration_ms(20_000)];
    });
    for report in reports {
        assert!((DEADLINE + 5..=DEADLINE + 10).contains(&report.certified_rounds[&DEADLINE]));
    }
}

/// The ranking changes with every commit, and uneven links split the votes of a leader for which
/// nobody has waited.
#[test]
fn changes_of_the_ranking_delay_no_certificate_without_a_fault() {
    let reports = run_variants(20, |schedule| {
        schedule.stakes = [4, 3, 2, 4, 2, 2, 3].map(Stake).into();
        let parameters = &mut schedule.parameters;
        (parameters.min_round_interval_ms, parameters.checkpoint_interval_rounds) = (50, 1);
        (parameters.gc_depth, parameters.reputation_interval_commits) = (3, 1);
        let [latency, jitter, disk_sync, evaluation, wake_up] =
            [75, 5, 20, 40, 0].map(Duration::from_millis);
        schedule.delays = Delays { latency, jitter, disk_sync, evaluation, wake_up };
        schedule.leader_timeout = Duration::from_millis(300);
        (schedule.max_heap_bytes, schedule.load.challenges_per_round) = (4 << 20, 0);
    });
    let certified_rounds = reports.iter().flat_map(|report| &report.certified_rounds);
    let max_lag = certified_rounds.map(|(&round, &certified)| certified - round).max().unwrap();
    assert!(max_lag <= 5, "a certificate took {max_lag} rounds; an indirect commit adds 3");
}
