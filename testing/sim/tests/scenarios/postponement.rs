//! Periods that are announced late.

use std::time::Duration;

use proofledger_sim::{Attack, Counter, Fault, FaultKind, Report, SdkLoad};
use proofledger_types::{Obligation, Parameters, Round, Stake, ValidatorId};

use crate::{POWER_CUT, run_variants, sum_counter};

fn assert_no_cheater_escaped(report: &Report) {
    for &obligation in &report.cheated_obligations {
        let Obligation::Proof { slot, period } = obligation else { continue };
        let closing = report.records.iter().find(|record| record.checkpoint.period > period);
        assert!(closing.unwrap().missing.slots.contains(&slot), "{obligation} is not missing");
    }
}

/// Six of seven validators stay connected and commit every round.
#[test]
fn withheld_votes_during_one_crash_only_delay_the_verdicts() {
    let reports = run_variants(3, |schedule| {
        schedule.stakes = vec![Stake(1); 7];
        schedule.max_heap_bytes = 16 << 20;
        schedule.faults = vec![
            Fault::new(FaultKind::Byzantine(Attack::BadVotes), [0, 1], Round(1)),
            Fault::new(POWER_CUT, [2], Round(38)).with_duration_ms(9000),
        ];
    });
    for report in &reports {
        assert!(report.counters.get(Counter::PostponedRounds) > 0);
        crate::assert_only_cheaters_missed(report);
    }
}

#[test]
fn sessions_prove_a_postponed_period_through_a_censor() {
    run_sessions_without_certificates(Round(108));
}

#[test]
fn sessions_prove_period_0_after_a_late_first_certificate() {
    run_sessions_without_certificates(Round(3));
}

/// No certificate shows a period until after its original deadline. The checker allows the SDK no miss.
fn run_sessions_without_certificates(outage_round: Round) {
    let reports = run_variants(3, |schedule| {
        (schedule.parameters.period_rounds, schedule.parameters.response_window_rounds) = (110, 80);
        schedule.max_heap_bytes = 16 << 20;
        let first_choice = Some(ValidatorId(0));
        schedule.load.sdk = Some(SdkLoad { provider_count: 2, first_choice, lead_rounds: None });
        schedule.faults = vec![
            Fault::new(FaultKind::Byzantine(Attack::BadVotes), [0], Round(1)),
            Fault::new(FaultKind::Byzantine(Attack::Censor), [0], Round(1)),
            Fault::new(POWER_CUT, [1], outage_round).with_duration_ms(40_000),
        ];
    });
    for report in &reports {
        assert!(report.counters.get(Counter::PostponedRounds) > 78);
        assert_no_cheater_escaped(report);
    }
}

#[test]
fn sessions_resend_proofs_without_certificates() {
    run_sessions_with_late_certificates(Duration::MAX);
}

#[test]
fn sessions_resend_proofs_despite_late_certificates() {
    run_sessions_with_late_certificates(Duration::from_secs(15));
}

/// Validator 1 is down, so every certificate needs the vote of validator 0. The round interval, the
/// response window and the checkpoint interval are the defaults. The checker allows the SDK no miss.
fn run_sessions_with_late_certificates(interval: Duration) {
    run_variants(4, |schedule| {
        schedule.parameters = Parameters {
            signatures: schedule.parameters.signatures,
            period_rounds: 1200,
            ..Parameters::default()
        };
        (schedule.load.period_count, schedule.load.challenges_per_round) = (1, 0);
        schedule.max_heap_bytes = 64 << 20;
        let first_choice = Some(ValidatorId(0));
        schedule.load.sdk = Some(SdkLoad { provider_count: 2, first_choice, lead_rounds: None });
        // The checkpoint of this round is the last that honest validators see certified.
        let last_round = Round(700);
        let attack = Attack::LateCertificates { interval };
        schedule.faults = vec![
            Fault::new(FaultKind::Byzantine(attack), [0], last_round - 5),
            Fault::new(FaultKind::Byzantine(Attack::BadVotes), [0], last_round + 5),
            Fault::new(POWER_CUT, [1], last_round + 5).with_duration_ms(200_000),
        ];
    });
}

fn run_commit_stall() -> Vec<Report> {
    let reports = run_variants(6, |schedule| {
        schedule.parameters.period_rounds = 12;
        schedule.leader_timeout /= 100;
        schedule.load.period_count = 6;
        let stall = Fault::new(FaultKind::SplitVotes, [], Round(20));
        schedule.faults = vec![stall.with_duration_ms(15_000)];
    });
    let longest_stall = reports.iter().map(|report| report.max_uncommitted_rounds).max();
    assert!(longest_stall > Some(24), "commits stalled for only {longest_stall:?} rounds");
    reports
}

#[test]
fn commits_that_stall_across_deadlines_postpone_them() {
    let reports = run_commit_stall();
    assert!(sum_counter(&reports, Counter::PostponedRounds) > 0);
    reports.iter().for_each(assert_no_cheater_escaped);
}

#[test]
fn healthy_run_postpones_only_for_the_first_checkpoint_even_with_the_shortest_periods() {
    for period_rounds in [8, 9, 12, 45] {
        let reports = run_variants(6, |schedule| {
            (schedule.parameters.period_rounds, schedule.load.period_count) = (period_rounds, 4);
        });
        for report in &reports {
            let first_delay = crate::get_first_close(report).round.0 - period_rounds;
            // A validator clears nothing in its first 20 blocks.
            let max_delay = 25_u64.saturating_sub(period_rounds);
            assert!(first_delay <= max_delay, "{period_rounds} rounds: {first_delay} later");
            let postponed_rounds = report.counters.get(Counter::PostponedRounds);
            assert_eq!(postponed_rounds, first_delay, "{period_rounds} rounds");
        }
    }
}
