//! Upgrades, and faults at their epoch boundaries.

use std::time::Duration;

use proofledger_sim::*;
use proofledger_types::{Checkpoint, EpochIndex, LATEST_PROTOCOL_VERSION, Round, ValidatorId};

use crate::{
    POWER_CUT, assert_only_cheaters_missed_until, build_strategy, run_variants, sum_counter,
};

/// The last deadline of epoch 0, if nothing delays the upgrade.
const CLOSE: Round = Round(80);
const SECOND_CLOSE: Round = Round(160);
const PERIOD_ROUNDS: u64 = 40;

/// Runs schedules that upgrade once.
fn run_upgrades(seed_count: u64, edit_schedule: impl Fn(&mut Schedule)) -> Vec<Report> {
    run_variants(seed_count, |schedule| {
        schedule.load.last_epoch = EpochIndex(1);
        edit_schedule(schedule);
    })
}

fn upgrade_twice(schedule: &mut Schedule) {
    schedule.load.last_epoch = EpochIndex(2);
}

/// Selects one of `values` for each pair of seeds.
fn select_variant<T: Clone>(schedule: &Schedule, values: &[T]) -> T {
    values[schedule.seed as usize / 2 % values.len()].clone()
}

fn iter_closes(report: &Report) -> impl Iterator<Item = &Checkpoint> {
    let checkpoints = report.records.iter().map(|record| &record.checkpoint);
    checkpoints.filter(|checkpoint| checkpoint.get_next_epoch_digest().is_some())
}

fn get_last_close(report: &Report) -> &Checkpoint {
    iter_closes(report).last().unwrap()
}

/// Covers the first period of the last epoch too.
fn assert_only_cheaters_missed(report: &Report) {
    assert_only_cheaters_missed_until(report, get_last_close(report).period + 1);
}

/// Makes every block near the close carry responses that are sent once and are due after it.
fn use_single_attempt_responses(schedule: &mut Schedule) {
    let late_rounds = schedule.parameters.response_window_rounds;
    schedule.load =
        Load { challenges_per_round: 6, late_probability: 1.0, late_rounds, ..schedule.load };
}

fn build_coalition(strategy: Strategy, member: u16, round: Round) -> Fault {
    Fault::new(FaultKind::Byzantine(Attack::Coalition(strategy)), [member], round)
}

#[test]
fn healthy_network_upgrades_twice_at_the_earliest_deadlines() {
    let reports = run_upgrades(3, upgrade_twice);
    for report in &reports {
        assert!(iter_closes(report).map(|close| close.round).eq([CLOSE, SECOND_CLOSE]));
        assert_only_cheaters_missed(report);
    }
    assert_eq!(sum_counter(&reports, Counter::LagExemptions), 0);
}

/// The power cut empties the mempools, which would otherwise propose a lost response again.
#[test]
fn response_receipted_just_before_the_close_is_counted() {
    let reports = run_upgrades(8, |schedule| {
        use_single_attempt_responses(schedule);
        let crash = Fault::new(POWER_CUT, 0..4, CLOSE).with_trigger(Trigger::Handover);
        schedule.faults = vec![crash.with_duration_ms(100)];
    });
    assert!(sum_counter(&reports, Counter::ReceiptedObligations) > 0);
}

/// The certificate needs the slow validator's vote, so the old DAG grows well beyond the close.
#[test]
fn validator_that_has_not_evaluated_the_last_opening_stays_within_the_epoch() {
    let use_short_periods = |schedule: &mut Schedule| {
        (schedule.parameters.period_rounds, schedule.parameters.response_window_rounds) = (16, 60);
        use_single_attempt_responses(schedule);
    };
    // The first period is longer, because a validator clears nothing in its first 20 blocks.
    let close = get_last_close(&run_upgrades(1, use_short_periods)[0]).round;
    let reports = run_upgrades(8, |schedule| {
        use_short_periods(schedule);
        let slow = FaultKind::SlowEvaluator(Duration::from_secs(4));
        schedule.faults = vec![
            Fault::new(slow, [0], close - 17).with_duration_ms(4000),
            Fault::new(FaultKind::Byzantine(Attack::BadVotes), [3], close),
        ];
    });
    reports.iter().for_each(|report| assert_eq!(get_last_close(report).round, close));
}

/// If the coalition leads the closing round, it sends the deciding precommit to one validator and
/// then nothing. The others need that validator's later blocks to decide the leader.
#[test]
fn minority_that_alone_commits_the_closing_leader_keeps_the_old_dag_running() {
    let reports = run_upgrades(16, |schedule| {
        use Audience::*;
        (schedule.load.slot_count, schedule.load.challenges_per_round) = (4, 0);
        let audiences = [BareQuorum, BareQuorum, Minority, Nobody].map(|audience| vec![audience]);
        let strategy = Strategy { audiences, is_disconnecting: true, ..build_strategy(&[], &[]) };
        // A validator that waited for the leader would fetch it and vote.
        schedule.leader_timeout = Duration::from_millis(1);
        let member = select_variant(schedule, &[0, 1, 2, 3]);
        schedule.faults = vec![build_coalition(strategy, member, CLOSE - 1)];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
}

/// Validator 2 is down when the votes are sent, so only validator 0 gets a quorum of them. It leaves
/// the epoch, and never repeats its vote.
#[test]
fn closing_certificate_that_one_validator_completes_reaches_the_others() {
    let reports = run_upgrades(8, |schedule| {
        let moves = [Move::CompleteCertificate];
        let strategy = build_strategy(&[Occasion::ClosingVote], &moves);
        let crash = Fault::new(POWER_CUT, [0, 1], CLOSE).with_trigger(Trigger::EpochStart);
        schedule.faults = vec![
            build_coalition(strategy, 3, CLOSE - 3),
            Fault::new(POWER_CUT, [2], CLOSE).with_duration_ms(4000),
            crash.with_duration_ms(select_variant(schedule, &[100, 6000])),
        ];
    });
    assert!(sum_counter(&reports, Counter::CoalitionMoves) > 0);
    reports.iter().for_each(assert_only_cheaters_missed);
}

#[test]
fn returning_validator_ignores_forged_handovers() {
    let reports = run_upgrades(8, |schedule| {
        let occasions = [Occasion::Start, Occasion::Commit];
        let strategy = build_strategy(&occasions, &[Move::ForgeHandover]);
        let crash = Fault::new(POWER_CUT, [0], CLOSE).with_duration_ms(3000);
        schedule.stakes.extend_from_within(..3);
        schedule.faults = vec![build_coalition(strategy, 6, CLOSE - 10), crash];
    });
    assert!(sum_counter(&reports, Counter::CoalitionMoves) > 0);
}

#[test]
fn power_cut_of_every_validator_at_each_step_of_the_handover_loses_nothing() {
    let reports = run_upgrades(36, |schedule| {
        // Long syncs keep several validators within one step.
        schedule.delays.disk_sync *= 10;
        (schedule.retained_rounds, schedule.load.late_probability) = (0, 0.5);
        let delay = schedule.delays.disk_sync * (schedule.seed as u32 / 12) / 2;
        let crash = Fault { delay, ..Fault::new(POWER_CUT, 0..4, CLOSE).with_duration_ms(200) };
        schedule.faults = vec![crash.with_trigger(select_variant(schedule, &HANDOVER_STEPS))];
    });
    assert_eq!(sum_counter(&reports, Counter::TriggerTimeouts), 0);
}

/// The slow validator's honest messages of the old epoch also arrive in the new one.
#[test]
fn blocks_fragments_and_equivocation_proofs_of_the_old_epoch_have_no_effect_in_the_new_one() {
    let reports = run_upgrades(8, |schedule| {
        upgrade_twice(schedule);
        let slow = FaultKind::SlowLinks(Duration::from_millis(600));
        schedule.faults = vec![
            Fault::new(FaultKind::Byzantine(Attack::ReplayOldEpoch), [3], Round(1)),
            Fault::new(FaultKind::Byzantine(Attack::Equivocate), [3], CLOSE).with_duration_ms(300),
            Fault::new(slow, [0], SECOND_CLOSE).with_duration_ms(1000),
        ];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
}

/// A slow evaluator delays the closing certificate while the old DAG passes open deadlines.
#[test]
fn open_challenge_keeps_its_window_across_a_slow_handover() {
    let reports = run_upgrades(4, |schedule| {
        let slow = FaultKind::SlowEvaluator(Duration::from_secs(8));
        let fault = Fault::new(slow, [0], CLOSE);
        schedule.faults = vec![
            fault.with_duration_ms(8000),
            Fault::new(FaultKind::Byzantine(Attack::BadVotes), [3], CLOSE),
        ];
    });
    for report in &reports {
        let close = get_last_close(report);
        assert!(report.max_uncommitted_rounds > 10);
        assert!(close.closed_challenge_end.0 < close.challenge_count);
        assert_only_cheaters_missed(report);
    }
}

#[test]
fn validator_that_is_absent_for_two_epochs_returns_by_commits_or_by_snapshot() {
    let reports = run_upgrades(4, |schedule| {
        upgrade_twice(schedule);
        (schedule.retained_rounds, schedule.snapshot_threshold_commits) =
            [(0, 10), (u64::MAX, u64::MAX)][schedule.seed as usize % 2];
        let cut = FaultKind::Partition { direction: Direction::Both, is_detected: true };
        let kind = select_variant(schedule, &[POWER_CUT, cut]);
        schedule.faults = vec![Fault::new(kind, [0], CLOSE - 10).with_duration_ms(25_000)];
    });
    let has_skipped = |report: &Report| report.counters.get(Counter::LaterEpochSnapshots) > 0;
    // After a partition the commits are already overdue, and a snapshot arrives before their fragments.
    assert_eq!(Vec::from_iter(reports.iter().map(has_skipped)), [true, false, true, true]);
    reports.iter().for_each(assert_only_cheaters_missed);
}

#[test]
fn disk_that_is_wiped_or_rolled_back_at_the_boundary_signs_no_round_twice() {
    let reports = run_upgrades(24, |schedule| {
        let disk_faults = [DiskFault::Wipe, DiskFault::Rollback { age_rounds: 5 }];
        let crash =
            Fault::new(FaultKind::Crash(disk_faults[schedule.seed as usize / 12]), [0], CLOSE);
        let crash = crash.with_trigger(select_variant(schedule, &HANDOVER_STEPS));
        schedule.faults = vec![crash.with_duration_ms(10)];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
}

#[test]
fn validator_that_lacks_the_version_stops_and_rejoins_with_a_new_binary() {
    let reports = run_upgrades(4, |schedule| {
        let old = Fault::new(FaultKind::OldBinary(LATEST_PROTOCOL_VERSION), [0], Round(1));
        let duration = select_variant(schedule, &[None, Some(Duration::from_secs(30))]);
        schedule.faults = vec![Fault { duration, ..old }];
        // A restart within the delay before the stop fails at once.
        if schedule.seed % 2 == 1 {
            schedule.faults.push(Fault::new(POWER_CUT, [0], CLOSE + 10).with_duration_ms(10));
        }
    });
    assert!(reports.iter().all(|report| report.counters.get(Counter::OutdatedStops) == 1));
    reports.iter().for_each(assert_only_cheaters_missed);
}

#[test]
fn rolling_upgrade_takes_effect_once_a_quorum_has_the_new_binary() {
    let reports = run_upgrades(2, |schedule| {
        let kind = FaultKind::OldBinary(LATEST_PROTOCOL_VERSION);
        let build_fault = |(index, duration_ms)| {
            Fault::new(kind.clone(), [index], Round(1)).with_duration_ms(duration_ms)
        };
        // The third validator completes the quorum about five rounds after `CLOSE`.
        schedule.faults = (0..4).zip([300, 600, 9800, 10_500]).map(build_fault).collect();
    });
    for report in &reports {
        assert_eq!(get_last_close(report).round, CLOSE + PERIOD_ROUNDS);
    }
    assert_eq!(sum_counter(&reports, Counter::OutdatedStops), 0);
    reports.iter().for_each(assert_only_cheaters_missed);
}

/// The links need longer than a period to carry its proofs.
#[test]
fn network_that_proofs_saturate_still_upgrades() {
    let reports = run_upgrades(2, |schedule| {
        (schedule.load.slot_count, schedule.load.proofs_per_submission) = (8000, 50);
        schedule.max_heap_bytes = 64 << 20;
        let link = Fault::new(FaultKind::LimitedLinks(150_000), 0..4, Round(1));
        schedule.faults = vec![link.with_duration_ms(60_000)];
    });
    assert!(sum_counter(&reports, Counter::SaturatedCommits) > 0);
}

#[test]
fn upgrade_that_is_cancelled_just_before_the_close_does_not_end_the_epoch() {
    let reports = run_upgrades(2, |schedule| schedule.load.cancellation_lead_rounds = Some(5));
    assert!(reports.iter().all(|report| get_last_close(report).round == SECOND_CLOSE));
}

#[test]
fn sdk_misses_nothing_across_two_upgrades_when_its_first_choice_censors() {
    let reports = run_upgrades(4, |schedule| {
        upgrade_twice(schedule);
        (schedule.parameters.period_rounds, schedule.parameters.response_window_rounds) = (110, 40);
        let first_choice = Some(ValidatorId(3));
        schedule.load.sdk = Some(SdkLoad { provider_count: 4, first_choice, lead_rounds: None });
        schedule.faults = vec![Fault::new(FaultKind::Byzantine(Attack::Censor), [3], Round(1))];
    });
    assert!(sum_counter(&reports, Counter::CensoredSdkRequests) > 0);
}
