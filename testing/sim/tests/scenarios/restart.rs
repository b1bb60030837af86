//! Restarts with a current, a stale and an empty disk.

use proofledger_sim::{Counter, DiskFault, Fault, FaultKind, Trigger};
use proofledger_types::{Round, Stake};

use crate::{DEADLINE, POWER_CUT, assert_only_cheaters_missed, run_variants, sum_counter};

const WIPE: FaultKind = FaultKind::Crash(DiskFault::Wipe);
const ROLLBACK: FaultKind = FaultKind::Crash(DiskFault::Rollback { age_rounds: 15 });

#[test]
fn power_cut_right_after_a_broadcast_causes_no_second_block() {
    let reports = run_variants(12, |schedule| {
        let crash = Fault::new(POWER_CUT, 0..4, Round(10 + schedule.seed));
        schedule.faults = vec![crash.with_trigger(Trigger::Broadcast).with_duration_ms(10)];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
}

#[test]
fn rounds_resume_after_everyone_crashes_between_write_and_send() {
    let reports = run_variants(12, |schedule| {
        // The syncs of all four proposals overlap.
        schedule.delays.disk_sync *= 20;
        let crash = Fault::new(POWER_CUT, 0..4, Round(10)).with_trigger(Trigger::Proposal);
        schedule.faults = vec![Fault {
            delay: schedule.delays.disk_sync * schedule.seed as u32 / 12,
            ..crash.with_duration_ms(500)
        }];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
}

/// Twenty consecutive rounds hold four changes of the ranking and one snapshot.
#[test]
fn restart_works_before_on_and_after_each_ranking_and_snapshot_boundary() {
    let reports = run_variants(20, |schedule| {
        schedule.retained_rounds = 0;
        schedule.faults = vec![
            Fault::new(POWER_CUT, [3], Round(5)).with_duration_ms(1500),
            Fault::new(POWER_CUT, [0, 1], Round(18 + schedule.seed)).with_duration_ms(300),
        ];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
}

#[test]
fn bare_quorum_restarts_long_after_the_last_block_of_a_dead_author() {
    let reports = run_variants(3, |schedule| {
        schedule.retained_rounds = 0;
        schedule.faults = vec![
            Fault::new(POWER_CUT, [3], Round(2)),
            Fault::new(POWER_CUT, 0..3, Round(150)).with_duration_ms(300),
        ];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
}

#[test]
fn validator_with_a_quorum_of_stake_runs_and_restarts_alone() {
    let reports = run_variants(3, |schedule| {
        schedule.stakes = vec![Stake(7), Stake(1), Stake(1), Stake(1)];
        schedule.faults = vec![
            Fault::new(POWER_CUT, 1..4, Round(2)),
            Fault::new(POWER_CUT, [0], DEADLINE).with_duration_ms(300),
        ];
    });
    assert!(reports.iter().all(
        |report| report.certified_rounds[&crate::SECOND_DEADLINE] <= crate::SECOND_DEADLINE + 4
    ));
}

#[test]
fn validator_with_a_stale_or_empty_disk_signs_no_round_twice() {
    let reports = run_variants(16, |schedule| {
        let kind = [WIPE, ROLLBACK][schedule.seed as usize % 2].clone();
        let crash = Fault::new(kind, [0], DEADLINE - 3).with_trigger(Trigger::Broadcast);
        schedule.faults = vec![crash.with_duration_ms(schedule.seed.pow(2))];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
    assert_eq!(sum_counter(&reports, Counter::ExcusedEquivocations), 0);
}

#[test]
fn stale_disk_is_detected_after_every_peer_has_forgotten_its_blocks() {
    let reports = run_variants(8, |schedule| {
        schedule.parameters.gc_depth = 3;
        schedule.snapshot_threshold_commits = [1, u64::MAX][schedule.seed as usize % 2];
        schedule.faults = vec![
            Fault::new(ROLLBACK, [0], Round(20)).with_duration_ms(20_000),
            Fault::new(POWER_CUT, 1..4, Round(180)).with_duration_ms(100),
        ];
    });
    assert_eq!(sum_counter(&reports, Counter::ExcusedEquivocations), 0);
}

#[test]
fn wiped_validator_that_the_quorum_needs_waits_for_the_stopped_validator() {
    let reports = run_variants(6, |schedule| {
        schedule.faults = vec![
            Fault::new(POWER_CUT, [1], Round(5)).with_duration_ms(30_000),
            Fault::new(WIPE, [0], DEADLINE).with_trigger(Trigger::Broadcast).with_duration_ms(500),
        ];
    });
    assert!(
        reports.iter().all(|report| report.certified_rounds.contains_key(&crate::SECOND_DEADLINE))
    );
}

#[test]
fn history_survives_the_loss_of_every_disk_in_turn() {
    let reports = run_variants(4, |schedule| {
        (schedule.retained_rounds, schedule.snapshot_threshold_commits) = (0, 10);
        let wipe_validator = |index| {
            Fault::new(WIPE, [index], Round(120 + 30 * u64::from(index))).with_duration_ms(200)
        };
        schedule.faults = (0..4).map(wipe_validator).collect();
    });
    reports.iter().for_each(assert_only_cheaters_missed);
    assert!(reports.iter().all(|report| report.counters.get(Counter::InstalledSnapshots) >= 3));
}

#[test]
fn blocks_lost_with_their_connections_are_sent_again() {
    let reports = run_variants(8, |schedule| {
        let reconnect =
            |round| Fault::new(FaultKind::Reconnect, 0..4, round).with_trigger(Trigger::Broadcast);
        schedule.faults = Round::iter(Round(5)..DEADLINE).step_by(7).map(reconnect).collect();
    });
    reports.iter().for_each(assert_only_cheaters_missed);
}

#[test]
fn paused_validator_with_open_connections_delays_no_certificate() {
    let reports = run_variants(6, |schedule| {
        schedule.faults = vec![
            Fault::new(FaultKind::Pause, [0], DEADLINE - schedule.seed).with_duration_ms(5000),
        ];
    });
    assert!(reports.iter().all(|report| report.certified_rounds[&DEADLINE] <= DEADLINE + 6));
}
