//! Deadlines wait for admitted evidence, and pass whatever a coalition does.

use std::time::Duration;

use std::ops::Range;

use proofledger_expected_failure::expect_failure;
use proofledger_sim::*;
use proofledger_types::{Parameters, Round, Stake};

use crate::*;

/// Returns a witness that promises and votes for everything, and clears nothing.
fn build_idle_witness() -> StreamStrategy {
    StreamStrategy {
        audiences: vec![Audience::Everyone],
        votings: vec![Voting::Everything],
        promisings: vec![Promising::Everything],
        ..Default::default()
    }
}

fn assert_deadline_passed_within(report: &Report, round_count: u64) {
    let delay = get_first_close(report).round - LONG_DEADLINE;
    assert!(
        delay <= round_count,
        "the close is {delay} rounds late, expected at most {round_count}"
    );
}

/// One validator is down, and the Byzantine one clears everything and votes only for its own lists.
/// The others get no quorum of promises or votes, so their fragments expire and are retried. In half
/// of the runs they also restart, before or after the deadline.
#[test]
fn provider_that_keeps_submitting_is_not_missed_while_nothing_is_ordered() {
    let reports = run_variants(4, |schedule| {
        use_long_deadlines(schedule, 45, 35);
        schedule.load =
            Load { slot_count: 16, late_attempt_count: 60, target_count: Some(2), ..schedule.load };
        let streams = StreamStrategy {
            audiences: vec![Audience::Everyone],
            defects: vec![FragmentDefect::UnknownObligation],
            listings: vec![Listing::Once],
            votings: vec![Voting::MembersOnly],
            clearings: vec![Clearing::Everything],
            ..Default::default()
        };
        schedule.max_heap_bytes = 4 << 20;
        schedule.faults = vec![
            build_stream_attack([3], streams),
            Fault::new(POWER_CUT, [2], Round(25)).with_duration_ms(45_000),
        ];
        let restart = Fault::new(POWER_CUT, 0..2, Round(30 + 40 * (schedule.seed % 2 + 1)));
        schedule.faults.extend((schedule.seed >= 2).then_some(restart.with_duration_ms(100)));
    });
    for report in &reports {
        assert_only_cheaters_missed_until(report, 1);
        assert_close_is_late(report);
    }
}

#[test]
fn late_evidence_in_every_round_does_not_hold_its_own_deadline_back() {
    for report in run_variants(3, |schedule| {
        use_long_deadlines(schedule, 20, -60);
        schedule.load.slot_count = 800;
        schedule.faults = vec![build_stream_attack([3], build_idle_witness())];
    }) {
        assert_deadline_passed_within(&report, 0);
    }
}

/// The coalition's fragments are promised and never listed. They hold evidence that must be
/// forwarded through the same small windows, or proofs for a period that never opens.
fn run_with_filled_windows(seed_count: u64) -> Vec<Report> {
    run_variants(seed_count, |schedule| {
        use_long_deadlines(schedule, 70, 45);
        (schedule.stakes, schedule.max_heap_bytes) = (vec![Stake(1); 7], 4 << 20);
        let limits = &mut schedule.limits;
        (limits.submit_bytes, limits.submit_items, limits.receive_window_bytes) = (1024, 16, 1);
        schedule.load.slot_count = 200;
        let defect = [FragmentDefect::None, FragmentDefect::UnknownObligation];
        let defects = vec![defect[schedule.seed as usize % 2]];
        let streams =
            StreamStrategy { defects, votings: vec![Voting::Nothing], ..build_idle_witness() };
        schedule.faults = vec![build_stream_attack([0, 1], streams)];
    })
}

/// A delayed proof can count late enough to move the deadline.
#[test]
fn deadline_passes_although_overdue_promises_fill_the_windows() {
    let reports = run_with_filled_windows(16);
    assert!(sum_counter(&reports, Counter::HostilePromises) > 0);
    for report in &reports {
        let checkpoints = report.records.iter().map(|record| &record.checkpoint);
        let last_open = checkpoints.take_while(|checkpoint| checkpoint.period == 0).last().unwrap();
        let parameters = Parameters { period_rounds: LONG_DEADLINE.0, ..Parameters::default() };
        let moved_rounds = last_open.get_deadline_round(&parameters) - LONG_DEADLINE;
        assert!(moved_rounds <= 96, "the deadline moved by {moved_rounds} rounds");
        assert_deadline_passed_within(report, moved_rounds + 10);
    }
    // The known issue `late-close`: the rules allow that move, but a coalition causes it.
    expect_failure("rounds late", || {
        reports.iter().for_each(|report| assert_deadline_passed_within(report, 10));
    });
}

/// Returns the most rounds by which a deadline would have passed late. Nothing is cleared in the
/// first 20 blocks, so the first checkpoints are left out.
fn find_max_closing_lag(reports: &[Report]) -> u64 {
    let records = reports.iter().flat_map(|report| &report.records);
    let checkpoints = records.map(|record| &record.checkpoint).filter(|each| each.round > 30);
    checkpoints.map(|checkpoint| checkpoint.round - checkpoint.get_closed_round()).max().unwrap()
}

/// The Byzantine validators have valid proofs promised, never list them, and clear nothing. So the
/// close needs every witness, and none can forward all of those proofs in time.
#[test]
fn witnesses_divide_the_forwarding_of_unlisted_evidence() {
    let reports = run_variants(1, |schedule| {
        use_long_deadlines(schedule, 45, 45);
        (schedule.stakes, schedule.max_heap_bytes) = (vec![Stake(1); 16], 32 << 20);
        let limits = &mut schedule.limits;
        (limits.submit_bytes, limits.submit_items) = (32 << 10, 800);
        limits.receive_window_bytes = 16 * 400_000;
        schedule.load = Load {
            provider_count: 1,
            slot_count: 56_000,
            proofs_per_submission: 200,
            target_count: Some(1),
            ..schedule.load
        };
        schedule.faults = vec![build_stream_attack(0..5, build_idle_witness())];
    });
    assert!(sum_counter(&reports, Counter::HostilePromises) > 40_000);
    let max_lag = find_max_closing_lag(&reports);
    assert!(max_lag <= 10, "a deadline would pass {max_lag} rounds late");
}

const FORWARDING_LINK_RATES: [u64; 4] = [35_000, 40_000, 45_000, 50_000];
/// The size of the 12,000 proofs of [`assert_forwarding_lags`].
const FORWARDED_BYTES: u64 = 430_000;

/// The Byzantine validator has valid proofs promised by `audience`, never lists them, and clears
/// nothing. So the close needs every witness, and they must first forward those proofs over their
/// limited links. That may take as long as one witness needs to upload `max_bytes`.
fn assert_forwarding_lags(seeds: Range<u64>, audience: Audience, max_bytes: u64) {
    let reports = run_variants(seeds.end - seeds.start, |schedule| {
        schedule.seed += seeds.start;
        use_long_deadlines(schedule, 45, 45);
        schedule.max_heap_bytes = 16 << 20;
        schedule.load = Load {
            provider_count: 1,
            slot_count: 12_000,
            proofs_per_submission: 200,
            target_count: Some(1),
            ..schedule.load
        };
        let rate = FORWARDING_LINK_RATES[schedule.seed as usize % 4];
        let links = Fault::new(FaultKind::LimitedLinks(rate), 1..4, Round(10));
        let streams = StreamStrategy { audiences: vec![audience], ..build_idle_witness() };
        schedule.faults = vec![build_stream_attack([0], streams), links.with_duration_ms(100_000)];
    });
    for (seed, report) in seeds.zip(reports.chunks(1)) {
        let bytes_per_round = FORWARDING_LINK_RATES[seed as usize % 4] / 10;
        let (lag, max_lag) = (find_max_closing_lag(report), max_bytes / bytes_per_round);
        assert!(lag <= max_lag, "a deadline is {lag} rounds late, expected at most {max_lag}");
    }
    // The known issue `late-close`. In some runs the forwarding slows the rounds instead.
    let lag = find_max_closing_lag(&reports);
    expect_failure("rounds late", || assert!(lag <= 10, "a deadline is {lag} rounds late"));
}

#[test]
fn evidence_that_all_witnesses_hold_delays_the_close_by_at_most_half_an_upload() {
    assert_forwarding_lags(0..4, Audience::Everyone, FORWARDED_BYTES / 2);
}

#[test]
fn evidence_of_a_sole_witness_delays_the_close_by_at_most_one_and_a_half_uploads() {
    assert_forwarding_lags(4..6, Audience::Minority, FORWARDED_BYTES * 3 / 2);
}

/// The first submission takes 11 s on the author's link. The second takes over 25 s, so its fragments
/// expire until a retry has enough lead.
#[test]
fn submission_that_takes_ten_seconds_to_upload_counts_and_the_deadline_passes() {
    const FAULT_SECONDS: u64 = 240;
    for report in run_variants(2, |schedule| {
        use_long_deadlines(schedule, 65, 65);
        let slot_count = [1700, 3500][schedule.seed as usize];
        schedule.max_heap_bytes = 8 << 20;
        schedule.load = Load {
            provider_count: 1,
            slot_count,
            proofs_per_submission: slot_count as usize,
            target_count: Some(1),
            ..schedule.load
        };
        let link = Fault::new(FaultKind::LimitedLinks(12_000), [0], Round(10));
        schedule.faults = vec![
            build_stream_attack([3], build_idle_witness()),
            link.with_duration_ms(1000 * FAULT_SECONDS),
        ];
    }) {
        assert_only_cheaters_missed_until(&report, 1);
        let (counted_at, _) = report.counted_proofs.iter().find(|&&(_, count)| count > 0).unwrap();
        assert!((10..FAULT_SECONDS).contains(&counted_at.as_secs()), "counted at {counted_at:?}");
    }
}

/// Three honest validators and the coalition are a quorum for rounds, and the other two are more than
/// `gc_depth` rounds away. Only slow rounds let their blocks be ordered.
fn add_distant_validators(schedule: &mut Schedule) {
    use_long_deadlines(schedule, 70, 60);
    (schedule.stakes, schedule.max_heap_bytes) = (vec![Stake(1); 7], 4 << 20);
    schedule.parameters.gc_depth = 3;
    let slow = FaultKind::SlowLinks(Duration::from_millis(2000));
    schedule.faults = vec![
        build_stream_attack([0, 1], build_idle_witness()),
        Fault::new(slow, [5, 6], Round(30)),
    ];
}

#[test]
fn rounds_slow_down_until_distant_validators_can_clear_the_deadline() {
    let reports = run_variants(12, add_distant_validators);
    assert!(reports.iter().any(|report| get_first_close(report).round > LONG_DEADLINE + 16));
    reports.iter().for_each(|report| assert_deadline_passed_within(report, 64));
}

/// The reference ledger checks the seed of the next period, and that every challenge gets a verdict.
#[test]
fn close_that_is_320_rounds_late_prunes_no_open_challenge() {
    for report in run_variants(1, |schedule| {
        (schedule.parameters.period_rounds, schedule.load.period_count) = (LONG_DEADLINE.0, 1);
        (schedule.max_heap_bytes, schedule.load.target_count) = (8 << 20, Some(2));
        schedule.faults = vec![
            build_stream_attack([3], build_idle_witness()),
            Fault::new(POWER_CUT, [2], Round(70)).with_duration_ms(400_000),
        ];
    }) {
        assert!(get_first_close(&report).round >= LONG_DEADLINE + 320);
        assert!(get_first_close(&report).closed_challenge_end.0 > 0);
        assert_only_cheaters_missed_until(&report, 1);
    }
}
