//! Receipts around deadlines, partitions and crashes.

use std::time::Duration;

use proofledger_sim::{
    Attack, Counter, Direction, Fault, FaultKind, Load, Report, Schedule, SdkLoad, Trigger,
};
use proofledger_types::{Round, ValidatorId};

use crate::{DEADLINE, POWER_CUT, assert_only_cheaters_missed, run_variants, sum_counter};

/// Makes every block near a deadline carry proofs that are sent only once.
fn use_late_clients(schedule: &mut Schedule) {
    schedule.load = Load { slot_count: 200, late_probability: 1.0, ..schedule.load };
}

/// Asserts that the deadline divided the valid proofs into receipted and missing ones.
fn assert_deadline_was_contested(report: &Report) {
    let missing_count: usize = report.records.iter().map(|record| record.missing.slots.len()).sum();
    assert!(missing_count > report.cheated_obligations.len());
    assert!(report.counters.get(Counter::ReceiptedObligations) > 0);
}

#[test]
fn healthy_network_slashes_exactly_the_cheaters() {
    let reports = run_variants(4, |schedule| schedule.load.has_market_operations = true);
    reports.iter().for_each(assert_only_cheaters_missed);
    assert_eq!(sum_counter(&reports, Counter::LagExemptions), 0);
}

#[test]
fn challenges_are_shed_for_slow_evaluation_but_not_for_slow_links() {
    let count_shed_batches = |kind: fn(Duration) -> FaultKind| {
        let fault =
            Fault::new(kind(Duration::from_millis(1400)), 0..4, Round(5)).with_duration_ms(10_000);
        let reports = run_variants(4, |schedule| {
            // The customer exceeds the allowance that it keeps while challenges are shed.
            (schedule.load.challenges_per_round, schedule.max_heap_bytes) = (12, 4 << 20);
            schedule.faults = vec![fault.clone()];
        });
        sum_counter(&reports, Counter::ShedBatches)
    };
    assert_eq!(count_shed_batches(FaultKind::SlowLinks), 0);
    assert!(count_shed_batches(FaultKind::SlowEvaluator) > 0);
}

#[test]
fn validator_cut_off_before_the_deadline_breaks_no_receipt() {
    let reports = run_variants(36, |schedule| {
        use_late_clients(schedule);
        let direction =
            [Direction::Both, Direction::Outbound, Direction::Inbound][schedule.seed as usize % 3];
        let partition = FaultKind::Partition { direction, is_detected: false };
        let round = DEADLINE - schedule.seed / 6;
        schedule.faults = vec![Fault::new(partition, [0], round).with_duration_ms(3000)];
    });
    reports.iter().for_each(assert_deadline_was_contested);
}

#[test]
fn receipted_proof_survives_the_permanent_loss_of_its_validator() {
    let reports = run_variants(16, |schedule| {
        use_late_clients(schedule);
        let round = DEADLINE - schedule.seed % 4;
        schedule.faults = vec![Fault::new(POWER_CUT, [0], round).with_trigger(Trigger::Receipt)];
    });
    reports.iter().for_each(assert_deadline_was_contested);
}

/// The power cuts cover the receipts, the close, the votes, the certificate and the slashes.
#[test]
fn killing_every_validator_loses_no_receipted_proof_and_slashes_nothing_twice() {
    let reports = run_variants(32, |schedule| {
        use_late_clients(schedule);
        let trigger = [Trigger::RoundStart, Trigger::Receipt][schedule.seed as usize % 2];
        let crash = Fault::new(POWER_CUT, 0..4, DEADLINE - 4 + schedule.seed / 2);
        schedule.faults = vec![crash.with_trigger(trigger).with_duration_ms(1000)];
    });
    reports.iter().for_each(assert_deadline_was_contested);
}

/// Validator 0 and a second instance of validator 1 hold half of the stake, and both cite blocks
/// that the others never see.
#[test]
fn conflicting_block_that_cites_an_isolated_validator_secures_no_receipt() {
    let reports = run_variants(24, |schedule| {
        use_late_clients(schedule);
        let fork = Attack::Fork { audience: vec![ValidatorId(0)], is_isolated: true };
        let round = DEADLINE - 2 - schedule.seed % 4;
        schedule.faults =
            vec![Fault::new(FaultKind::Byzantine(fork), [1], round).with_duration_ms(3000)];
    });
    reports.iter().for_each(assert_deadline_was_contested);
}

#[test]
fn blocks_that_arrive_at_the_gc_floor_break_no_receipt() {
    let reports = run_variants(40, |schedule| {
        use_late_clients(schedule);
        (schedule.parameters.gc_depth, schedule.parameters.period_rounds) = (3, 20);
        // Proofs that wait at the slow validator could otherwise move the deadline past all others.
        schedule.parameters.max_pause_rounds = Some(0);
        schedule.leader_timeout = Duration::from_millis(20);
        let delay = Duration::from_millis(200 + 3 * schedule.seed);
        let kind = [FaultKind::SlowLinks, FaultKind::SlowDisk][schedule.seed as usize % 2](delay);
        schedule.faults = vec![Fault::new(kind, [0], Round(1)).with_duration_ms(4500)];
    });
    reports.iter().for_each(assert_deadline_was_contested);
}

/// The validator hears the others, so it keeps admitting proofs into blocks that get collected.
#[test]
fn proofs_in_collected_blocks_are_proposed_again() {
    let reports = run_variants(8, |schedule| {
        schedule.parameters.gc_depth = 3;
        let partition = FaultKind::Partition { direction: Direction::Outbound, is_detected: false };
        schedule.faults = vec![Fault::new(partition, [0], Round(3)).with_duration_ms(1500)];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
}

/// The blocks of validator 1 always arrive below the floor, and its responses stay admissible for
/// 2,000 rounds. The simulator requires every request to be resolved.
#[test]
fn validator_whose_blocks_are_never_ordered_refuses_its_clients() {
    let mut schedule = Schedule::new(0, 4);
    schedule.parameters.gc_depth = 3;
    (schedule.parameters.response_window_rounds, schedule.max_heap_bytes) = (2000, 8 << 20);
    schedule.load =
        Load { late_probability: 1.0, late_rounds: 2100, min_lead_rounds: 2100, ..schedule.load };
    let slow_links = FaultKind::SlowLinks(Duration::from_secs(2));
    schedule.faults = vec![Fault::new(slow_links, [1], Round(5))];
    assert_eq!(crate::run_checked(&schedule).counters.get(Counter::TimedOutRequests), 0);
}

/// The response window is too short for certified receipts, so each refusal would cost the SDK the
/// time of a commit.
#[test]
fn sdk_answers_every_challenge_with_the_lowest_queue_limit() {
    let reports = run_variants(2, |schedule| {
        *schedule = Schedule::new(schedule.seed, 1);
        (schedule.parameters.period_rounds, schedule.parameters.response_window_rounds) = (170, 40);
        schedule.limits.signer_queue_bytes = 1;
        let sdk = Some(SdkLoad { provider_count: 1, first_choice: None, lead_rounds: None });
        schedule.load = Load {
            period_count: 1,
            provider_count: 1,
            dark_slot_count: 0,
            challenges_per_round: 2,
            sdk,
            ..schedule.load
        };
    });
    assert!(sum_counter(&reports, Counter::ReceiptedObligations) > 300);
}
