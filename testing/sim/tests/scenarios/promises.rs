//! Promised evidence that only its witnesses can get ordered.

use std::time::Duration;

use proofledger_sim::*;
use proofledger_types::{EpochIndex, Round, Stake};

use crate::*;

/// Sends a few proofs once, around round 20 and only to validator 0.
fn trust_first_validator(schedule: &mut Schedule) {
    use_long_deadlines(schedule, 62, 58);
    schedule.load = Load {
        slot_count: 12,
        dark_slot_count: 0,
        cheating_probability: 0.0,
        target_count: Some(1),
        ..schedule.load
    };
}

/// Returns an author that gets its fragments promised, never lists them and clears everything.
fn withhold_fragments(audience: Audience) -> StreamStrategy {
    let clearings = vec![Clearing::Everything];
    StreamStrategy {
        audiences: vec![audience],
        due_offsets: vec![50],
        clearings,
        ..Default::default()
    }
}

/// Asserts that every proof was promised and counted.
fn assert_promises_were_kept(report: &Report) {
    assert!(report.counters.get(Counter::HostilePromises) >= 12);
    assert!(
        report
            .records
            .iter()
            .all(|record| record.missing.slots.is_empty() || record.checkpoint.period > 1)
    );
}

#[test]
fn witnesses_forward_the_evidence_of_an_author_that_never_lists_it() {
    for report in run_variants(4, |schedule| {
        trust_first_validator(schedule);
        let audience = [Audience::Everyone, Audience::BareQuorum][schedule.seed as usize % 2];
        schedule.faults = vec![build_stream_attack([0], withhold_fragments(audience))];
    }) {
        assert_promises_were_kept(&report);
        assert_eq!(get_first_close(&report).round, LONG_DEADLINE);
    }
}

#[test]
fn witnesses_forward_the_evidence_of_an_author_that_crashes_or_loses_its_blocks() {
    let reports = run_variants(8, |schedule| {
        trust_first_validator(schedule);
        let lost_blocks = Fault::new(FaultKind::LostBlocks, [0], Round(17));
        let crash = Fault::new(POWER_CUT, [0], Round(20)).with_trigger(Trigger::Receipt);
        schedule.faults = vec![lost_blocks.with_duration_ms(12_000)];
        schedule.faults.extend((schedule.seed % 2 == 0).then_some(crash));
    });
    assert!(sum_counter(&reports, Counter::CertifiedWithoutBlock) > 8);
    assert!(reports.iter().all(|report| get_first_close(report).round == LONG_DEADLINE));
}

/// Cuts one honest validator off after the promises. The coalition does not vote, so rounds continue
/// but no fragment is ordered until round 170 or so.
fn stall_ordering(schedule: &mut Schedule, audience: Audience) {
    trust_first_validator(schedule);
    let partition = FaultKind::Partition { direction: Direction::Both, is_detected: true };
    let isolated = 1 + schedule.seed as u16 % 3;
    schedule.faults = vec![
        build_stream_attack([0], withhold_fragments(audience)),
        Fault::new(partition, [isolated], Round(26)).with_duration_ms(36_000),
    ];
}

#[test]
fn deadline_waits_while_promised_evidence_cannot_be_ordered() {
    for report in run_variants(6, |schedule| stall_ordering(schedule, Audience::BareQuorum)) {
        assert_promises_were_kept(&report);
        assert_close_is_late(&report);
    }
}

/// The restarts precede the forwarding, follow it, and follow the expiry of the fragments.
#[test]
fn promises_survive_restarts_while_nothing_is_ordered() {
    let reports = run_variants(9, |schedule| {
        stall_ordering(schedule, Audience::Everyone);
        schedule.retained_rounds = 0;
        let round = Round([28, 65, 120][schedule.seed as usize / 3]);
        schedule.faults.push(Fault::new(POWER_CUT, 1..4, round).with_duration_ms(100));
    });
    reports.iter().for_each(assert_promises_were_kept);
    reports.iter().for_each(assert_close_is_late);
}

#[test]
fn power_cut_right_after_a_promise_breaks_none() {
    let reports = run_variants(8, |schedule| {
        trust_first_validator(schedule);
        schedule.delays.disk_sync *= 10;
        let crash = Fault::new(POWER_CUT, 1..4, Round(20)).with_trigger(Trigger::Replication);
        let delay = Duration::from_millis(10 * schedule.seed);
        schedule.faults = vec![
            build_stream_attack([0], withhold_fragments(Audience::Everyone)),
            Fault { delay, ..crash.with_duration_ms(100) },
        ];
    });
    assert!(sum_counter(&reports, Counter::HostilePromises) > 8);
}

/// The ledger ignores the whole fragment. Half of the runs restart before the forwarding.
#[test]
fn evidence_beside_an_invalid_or_nested_submission_is_forwarded_alone() {
    let reports = run_variants(8, |schedule| {
        trust_first_validator(schedule);
        let defects = [FragmentDefect::InvalidSignature, FragmentDefect::Nested];
        let streams = StreamStrategy {
            defects: vec![defects[schedule.seed as usize % 2]],
            listings: vec![Listing::Once],
            ..withhold_fragments(Audience::Everyone)
        };
        let crash = Fault::new(POWER_CUT, 1..4, Round(33)).with_duration_ms(100);
        schedule.faults = vec![build_stream_attack([0], streams)];
        schedule.faults.extend((schedule.seed >= 4).then_some(crash));
    });
    reports.iter().for_each(assert_promises_were_kept);
    assert!(reports.iter().all(|report| report.counters.get(Counter::IgnoredBlocks) > 0));
}

#[test]
fn due_round_that_is_cleared_too_near_or_far_ahead_gets_no_promise() {
    let cases = [(-10, 10), (1, 3), (1, 30), (1, 65), (20, 40), (1, 500)];
    let reports = run_variants(cases.len() as u64, |schedule| {
        trust_first_validator(schedule);
        let (round_offset, due_offset) = cases[schedule.seed as usize];
        let streams = StreamStrategy {
            round_offsets: vec![round_offset],
            due_offsets: vec![due_offset],
            ..withhold_fragments(Audience::Everyone)
        };
        schedule.faults = vec![build_stream_attack([0], streams)];
    });
    assert_eq!(sum_counter(&reports, Counter::HostilePromises), 0);
}

/// The author asks for a promise in every round, and the checker allows none beyond the close.
#[test]
fn due_round_past_the_end_of_the_epoch_gets_no_promise() {
    let reports = run_variants(2, |schedule| {
        use_long_deadlines(schedule, 70, 0);
        schedule.load.last_epoch = EpochIndex(1);
        let defects = vec![FragmentDefect::UnknownObligation];
        let streams = StreamStrategy { defects, ..withhold_fragments(Audience::Everyone) };
        schedule.faults = vec![build_stream_attack([0], streams)];
        schedule.max_heap_bytes = 4 << 20;
    });
    assert_eq!(sum_counter(&reports, Counter::Handovers), 2);
    assert!(sum_counter(&reports, Counter::HostilePromises) > 0);
}

/// Validator 2 and the coalition are a quorum for rounds, and validator 1 gets the blocks of
/// validator 2 several rounds late. Only validator 1 gets the coalition's fragments, without delay,
/// so it promises responses before it has committed their challenges. The checker requires it to get
/// those counted.
#[test]
fn witness_that_lags_behind_the_obligation_keeps_its_promise() {
    let reports = run_variants(8, |schedule| {
        schedule.stakes = [3, 1, 7].map(Stake).into();
        (schedule.parameters.response_window_rounds, schedule.max_heap_bytes) = (60, 4 << 20);
        (schedule.load.late_probability, schedule.load.late_rounds) = (1.0, 80);
        (schedule.load.min_lead_rounds, schedule.load.period_count) = (70, 4);
        // A promise for a proof would become overdue, and so prevent those for responses.
        (schedule.load.slot_count, schedule.load.dark_slot_count) = (4, 4);
        (schedule.load.target_count, schedule.load.cheating_probability) = (Some(1), 0.0);
        let streams = StreamStrategy {
            round_offsets: vec![-3, -2],
            votings: vec![Voting::Everything],
            promisings: vec![Promising::Everything],
            clearings: vec![Clearing::Nothing],
            ..withhold_fragments(Audience::Minority)
        };
        let strategy = Strategy { streams, ..build_strategy(&[], &[]) };
        let delay = Duration::from_millis(500 + 50 * schedule.seed);
        schedule.faults = vec![
            Fault::new(FaultKind::Byzantine(Attack::Coalition(strategy)), [0], Round(1)),
            Fault::new(FaultKind::SlowLinks(delay), [2], Round(5)).with_duration_ms(15_000),
        ];
    });
    assert!(sum_counter(&reports, Counter::OrderedFragments) > 0);
}

/// Of ten validators, two are Byzantine and two are down, so the others order nothing. One that signed
/// before the settlement would clear the promises that it has lost.
#[test]
fn witnesses_that_lose_their_disks_in_turn_wait_for_settlement() {
    let reports = run_variants(2, |schedule| {
        trust_first_validator(schedule);
        (schedule.stakes, schedule.max_heap_bytes) = (vec![Stake(1); 10], 4 << 20);
        let wipe = |index| Fault::new(FaultKind::Crash(DiskFault::Wipe), [index], Round(28));
        schedule.faults = vec![
            build_stream_attack([0, 1], withhold_fragments(Audience::Everyone)),
            Fault::new(POWER_CUT, [8, 9], Round(26)).with_duration_ms(30_000),
        ];
        schedule.faults.extend((2..5).map(|index| wipe(index).with_duration_ms(10)));
    });
    reports.iter().for_each(assert_promises_were_kept);
}

/// Each session tries the censor first. In half of the runs one honest validator is down across the
/// deadline, so the close is later than the `due_round` of those receipts.
#[test]
fn receipt_that_is_due_after_the_deadline_or_precedes_its_obligation_confirms_nothing() {
    let reports = run_variants(4, |schedule| {
        (schedule.parameters.period_rounds, schedule.max_heap_bytes) = (120, 8 << 20);
        let first_choice = Some(proofledger_types::ValidatorId(0));
        let sdk = Some(SdkLoad { provider_count: 4, first_choice, lead_rounds: None });
        schedule.load = Load { sdk, period_count: 1, challenges_per_round: 0, ..schedule.load };
        let defects = [ReceiptDefect::LateDueRound, ReceiptDefect::EarlyRound];
        let attack = Attack::NonCoveringReceipts(defects[schedule.seed as usize % 2]);
        schedule.faults = vec![Fault::new(FaultKind::Byzantine(attack), [0], Round(1))];
        if schedule.seed >= 2 {
            let streams =
                StreamStrategy { votings: vec![Voting::Everything], ..Default::default() };
            schedule.faults.push(build_stream_attack([0], streams));
            schedule.faults.push(Fault::new(POWER_CUT, [1], Round(100)).with_duration_ms(15_000));
        }
    });
    for report in &reports {
        assert!(report.counters.get(Counter::NonCoveringReceipts) > 0);
        assert_eq!(report.counters.get(Counter::Slashes), 0);
    }
    assert!(reports[2..].iter().all(|report| get_first_close(report).round > Round(130)));
}
