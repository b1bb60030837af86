//! Migrations and recoveries.

use std::time::Duration;

use proofledger_sim::*;
use proofledger_types::{EpochIndex, RestartKind, Round, ValidatorId};

use crate::*;

const STEP_MS: u64 = 500;

fn build_restart(plan: RestartPlan, round: Round) -> Fault {
    Fault::new(FaultKind::Restart(plan), 0..4, round).with_duration_ms(STEP_MS)
}

fn to_validators(indexes: impl IntoIterator<Item = u16>) -> Vec<ValidatorId> {
    indexes.into_iter().map(ValidatorId).collect()
}

/// Returns a recovery in which validator 0 alone has a disk, from `age_rounds` before the stop.
fn plan_recovery(age_rounds: u64) -> RestartPlan {
    RestartPlan {
        lost_disks: to_validators(1..4),
        restored_backups: to_validators([0]),
        backup_age_rounds: age_rounds,
        ..RestartPlan::new(RestartKind::Recovery, [0])
    }
}

/// Returns the faults of a migration whose first bundle has only the export of validator 0, which has
/// been cut off for 2 s.
fn migrate_from_isolated_validator() -> Vec<Fault> {
    let partition = FaultKind::Partition { direction: Direction::Both, is_detected: false };
    let plan = RestartPlan::new(RestartKind::Migration, [0]);
    vec![
        Fault::new(partition, [0], Round(18)).with_duration_ms(6000),
        Fault { delay: Duration::from_secs(2), ..build_restart(plan, Round(18)) },
    ]
}

fn assert_first_bundle_is_refused(report: &Report) {
    let counts = [Counter::RefusedBundles, Counter::Migrations].map(|it| report.counters.get(it));
    assert_eq!(counts, [3, 1]);
}

/// Each proof is sent once, so only the manifest can make it count. All validators have the same
/// commits, because the votes are split.
#[test]
fn migration_counts_receipted_proofs_that_no_commit_has_ordered() {
    let reports = run_variants(6, |schedule| {
        use_long_deadlines(schedule, 70, 55);
        schedule.load.slot_count = 256;
        schedule.faults = migrate_from_isolated_validator();
        schedule
            .faults
            .push(Fault::new(FaultKind::SplitVotes, [], Round(12)).with_duration_ms(8000));
    });
    reports.iter().for_each(assert_first_bundle_is_refused);
    assert!(reports.iter().all(|report| report.counters.get(Counter::MigratedReceipts) > 0));
}

/// There is no submission whose omission could cause the refusal instead.
#[test]
fn migration_keeps_the_checkpoints_that_its_source_has_missed() {
    let reports = run_variants(4, |schedule| {
        schedule.load.dark_slot_count = schedule.load.slot_count;
        schedule.load.challenges_per_round = 0;
        schedule.faults = migrate_from_isolated_validator();
    });
    reports.iter().for_each(assert_first_bundle_is_refused);
}

#[test]
fn migration_just_before_a_deadline_lets_no_cheater_escape() {
    let reports = run_variants(12, |schedule| {
        let plan = RestartPlan::new(RestartKind::Migration, 0..4);
        schedule.faults = vec![build_restart(plan, DEADLINE + 4 - schedule.seed)];
    });
    for report in &reports {
        let mut closes = report.records.iter().filter(|it| it.checkpoint.closed_period.is_some());
        assert!(closes.all(|record| record.missing.slots.iter().any(|slot| slot.0 == 0)));
        assert_eq!(report.counters.get(Counter::Migrations), 1);
    }
}

#[test]
fn power_loss_at_each_step_of_a_restart_is_harmless() {
    for plan in [RestartPlan::new(RestartKind::Migration, 0..4), plan_recovery(10)] {
        for trigger in RESTART_STEPS {
            let reports = run_variants(2, |schedule| {
                let crash = Fault::new(POWER_CUT, 0..4, Round(0)).with_duration_ms(200);
                let crash = Fault { follows_restart: true, ..crash.with_trigger(trigger) };
                schedule.faults = vec![build_restart(plan.clone(), Round(35)), crash];
            });
            assert_eq!(sum_counter(&reports, Counter::TriggerTimeouts), 0, "{trigger:?}");
        }
    }
}

/// The log is slow, so the archive has the manifest's snapshot before the log has its handover.
#[test]
fn power_loss_between_the_snapshot_and_the_handover_abandons_no_data() {
    let reports = run_variants(4, |schedule| {
        let slow_disk = FaultKind::SlowDisk(Duration::from_millis(300));
        let crash = Fault::new(POWER_CUT, 0..4, Round(0)).with_trigger(Trigger::Handover);
        let delay = Duration::from_millis(100);
        schedule.faults = vec![
            Fault::new(slow_disk, 0..4, Round(35)).with_duration_ms(4000),
            build_restart(plan_recovery(3), Round(35)),
            Fault { follows_restart: true, delay, ..crash.with_duration_ms(200) },
        ];
    });
    assert_eq!(sum_counter(&reports, Counter::MissedRestarts), 0);
}

/// Only the manifest can apply what was admitted while the votes were split.
#[test]
fn restarts_carry_keys_and_exits() {
    let reports = run_variants(read_seed_count(12), |schedule| {
        schedule.add_lifecycle_operations();
        schedule.load.has_market_operations = true;
        schedule.load.period_count = 4;
        let plan = match schedule.seed % 3 {
            0 => plan_recovery(20),
            _ => RestartPlan::new(RestartKind::Migration, 0..4),
        };
        let stall = Fault::new(FaultKind::SplitVotes, 0..4, Round(50)).with_duration_ms(4000);
        schedule.faults = vec![stall, build_restart(plan, Round(70))];
    });
    use Counter::*;
    for counter in [Migrations, Recoveries, Rotations, MarketRotations, Withdrawals] {
        assert!(sum_counter(&reports, counter) > 0, "no run had any {counter:?}");
    }
}

/// The absent validator holds certified checkpoints beyond the base, and with odd seeds a later epoch.
#[test]
fn validator_that_misses_a_recovery_abandons_its_history() {
    let reports = run_variants(8, |schedule| {
        schedule.load.last_epoch = EpochIndex(schedule.seed as u32 % 2);
        schedule.load.has_market_operations = true;
        let plan = RestartPlan {
            lost_disks: to_validators(1..3),
            absent: to_validators([3]),
            ..plan_recovery(60)
        };
        schedule.faults = vec![build_restart(plan, Round(140))];
    });
    for counter in
        [Counter::AbandonedCheckpoints, Counter::MissedRestarts, Counter::ReplayedMessages]
    {
        assert!(reports.iter().all(|it| it.counters.get(counter) > 0), "a run had no {counter:?}");
    }
}

#[test]
fn second_recovery_can_return_to_a_backup_from_before_the_first() {
    let reports = run_variants(8, |schedule| {
        let first = RestartPlan { has_split_votes: true, ..plan_recovery(3) };
        schedule.faults =
            vec![build_restart(first, Round(50)), build_restart(plan_recovery(60), Round(90))];
    });
    for report in &reports {
        let manifests = report.records.iter().filter_map(|it| it.checkpoint.get_restart());
        assert_eq!((report.counters.get(Counter::Recoveries), manifests.count()), (2, 1));
    }
}
