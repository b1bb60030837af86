//! Committee changes, and faults at their epoch boundaries.

use std::time::Duration;

use proofledger_sim::*;
use proofledger_types::{Round, Stake, ValidatorId};

use crate::{POWER_CUT, run_checked, run_in_parallel, sum_counter};

/// Runs schedules in which validator 4 replaces validator 0 and every other index changes. `build_faults`
/// gets the seed. Each fault starts at or after the close.
fn run_replacements(seed_count: u64, build_faults: impl Fn(u64) -> Vec<Fault>) -> Vec<Report> {
    let build_schedule = |seed| Schedule {
        candidate_count: 1,
        later_committees: vec![[3, 4, 1, 2].map(|id| (ValidatorId(id), Stake(1))).into()],
        faults: build_faults(seed),
        ..Schedule::new(seed, 5)
    };
    let reports = run_in_parallel(&Vec::from_iter((0..seed_count).map(build_schedule)));
    assert_eq!(sum_counter(&reports, Counter::CommitteeChanges), seed_count);
    reports
}

fn build_closing_fault(kind: FaultKind, validators: &[u16], lead_rounds: u64) -> Fault {
    Fault::new(kind, validators.iter().copied(), Round(1)).before_close(0, lead_rounds)
}

fn select_step(seed: u64) -> Trigger {
    HANDOVER_STEPS[seed as usize % HANDOVER_STEPS.len()]
}

#[test]
fn committee_changes_despite_a_power_cut_of_all_hosts_at_each_step() {
    let reports = run_replacements(12, |seed| {
        let crash = build_closing_fault(POWER_CUT, &[0, 1, 2, 3, 4], 0);
        vec![crash.with_trigger(select_step(seed)).with_duration_ms(200)]
    });
    assert_eq!(sum_counter(&reports, Counter::TriggerTimeouts), 0);
}

/// Validator 1 misses the close, and validator 2 stops in the next epoch. So the new quorum needs
/// validator 1, which cannot get the closing state from validator 0.
#[test]
fn handover_completes_when_leaving_validators_crash_after_voting() {
    let reports = run_replacements(6, |_| {
        vec![
            build_closing_fault(POWER_CUT, &[1], 4).with_duration_ms(8000),
            build_closing_fault(POWER_CUT, &[0], 0).with_trigger(Trigger::Handover),
            build_closing_fault(POWER_CUT, &[2], 0).with_trigger(Trigger::FirstBlock),
        ]
    });
    assert_eq!(sum_counter(&reports, Counter::TriggerTimeouts), 0);
}

#[test]
fn candidate_with_a_lost_disk_does_not_equivocate() {
    run_replacements(12, |seed| {
        let disk_faults = [DiskFault::Wipe, DiskFault::Rollback { age_rounds: 5 }];
        let crash = build_closing_fault(FaultKind::Crash(disk_faults[seed as usize % 2]), &[4], 0);
        let delay = Duration::from_millis(seed / 2 * 100);
        vec![Fault { delay, ..crash.with_trigger(Trigger::FirstBlock).with_duration_ms(10) }]
    });
}

#[test]
fn random_committee_changes_keep_every_promise() {
    let seeds = FIRST_COMMITTEE_SEED..FIRST_COMMITTEE_SEED + 30;
    let reports = run_in_parallel(&Vec::from_iter(seeds.map(generate_schedule)));
    use Counter::*;
    for counter in [CommitteeChanges, CertifiedBatches, LaterEpochSnapshots, Slashes] {
        assert!(sum_counter(&reports, counter) > 0, "no schedule had any {counter:?}");
    }
}

#[test]
fn random_parameter_changes_keep_every_promise() {
    let with_committees = FIRST_PARAMETER_SEED + FIRST_COMMITTEE_SEED;
    let seeds = (FIRST_PARAMETER_SEED..).take(12).chain((with_committees..).take(4));
    let reports = run_in_parallel(&Vec::from_iter(seeds.map(generate_schedule)));
    use Counter::*;
    for counter in
        [RaisedAmounts, LoweredAmounts, Withdrawals, Rotations, Recoveries, CommitteeChanges]
    {
        assert!(sum_counter(&reports, counter) > 0, "no schedule had any {counter:?}");
    }
}

/// The load lasts until the last 5 rounds of each period, so the candidate must be ready under it.
#[test]
fn candidate_joins_at_the_first_due_boundary_under_the_peak_load() {
    let mut schedule = crate::latency::build_schedule(0, 5, 1.0);
    (schedule.parameters.period_rounds, schedule.load.period_count) = (105, 2);
    schedule.load.slot_count = 8 * schedule.load.proofs_per_second.unwrap();
    schedule.candidate_count = 1;
    schedule.later_committees = vec![(0..).map(ValidatorId).zip(schedule.stakes.clone()).collect()];
    let report = run_checked(&schedule);
    let mut checkpoints = report.records.iter().map(|record| &record.checkpoint);
    assert_eq!(checkpoints.find(|it| it.get_next_epoch_digest().is_some()).unwrap().period, 2);
}
