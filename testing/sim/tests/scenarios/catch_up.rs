//! Catch-up by commits and by snapshot.

use std::time::Duration;

use proofledger_sim::*;
use proofledger_types::{Round, Stake};

use crate::*;

/// Stops validator 0 for longer than its peers keep blocks in memory. Odd seeds prune the logs,
/// which forces a snapshot.
fn add_long_absence(schedule: &mut Schedule) {
    schedule.retained_rounds = [u64::MAX, 0][schedule.seed as usize % 2];
    schedule.faults.push(Fault::new(POWER_CUT, [0], Round(10)).with_duration_ms(13_000));
}

#[test]
fn false_and_slow_answers_neither_corrupt_nor_stop_a_catch_up() {
    use AnswerDefect::*;
    for defect in
        [ForgedCommits, FalseIgnoredBlocks, OmittedSlashes, FlippedBit, InflatedClaims, Empty, Slow]
    {
        let seed_count = if defect == FlippedBit { 30 } else { 6 };
        let reports = run_variants(seed_count, |schedule| {
            add_long_absence(schedule);
            let attack = FaultKind::Byzantine(Attack::FalseAnswers(defect));
            schedule.faults.push(Fault::new(attack, [1], Round(1)));
            // The fastest peer is asked first.
            let slow_links = FaultKind::SlowLinks(Duration::from_millis(200));
            schedule.faults.push(Fault::new(slow_links, [2, 3], Round(130)).with_duration_ms(3000));
        });
        assert!(sum_counter(&reports, Counter::FetchedCommits) > 100, "{defect:?}");
        assert!(sum_counter(&reports, Counter::InstalledSnapshots) >= 3, "{defect:?}");
    }
}

#[test]
fn power_cut_during_a_catch_up_leaves_a_usable_disk() {
    let reports = run_variants(24, |schedule| {
        add_long_absence(schedule);
        let crash = Fault::new(POWER_CUT, [0], Round(135)).with_trigger(Trigger::CatchUp);
        let delay = Duration::from_millis(schedule.seed.pow(2));
        schedule.faults.push(Fault { delay, ..crash.with_duration_ms(50) });
    });
    assert!(sum_counter(&reports, Counter::FetchedCommits) > 500);
    assert!(sum_counter(&reports, Counter::InstalledSnapshots) >= 12);
}

/// The slow evaluator leaves a full window of attested commits, and no snapshot exists yet.
#[test]
fn catch_up_switches_to_a_new_snapshot_when_attested_commits_are_pruned() {
    let reports = run_variants(4, |schedule| {
        add_long_absence(schedule);
        (schedule.retained_rounds, schedule.parameters.snapshot_interval_checkpoints) = (0, 34);
        let limits = &mut schedule.limits;
        (limits.backfill_checkpoints, limits.catch_up_items, limits.catch_up_ranges) = (1, 30, 1);
        limits.blob_chunk_bytes = 2048;
        (limits.dirty_log_bytes, limits.catch_up_backlog_bytes) = (1, 1);
        let slow_evaluator = FaultKind::SlowEvaluator(Duration::from_secs(1));
        schedule.faults.push(Fault::new(slow_evaluator, [0], Round(10)).with_duration_ms(20_000));
    });
    assert!(sum_counter(&reports, Counter::InstalledSnapshots) >= 4);
}

/// Two small members put about 380 MiB into the fragments of the missed history.
#[test]
fn catch_up_through_large_fragments_stays_within_a_memory_limit() {
    let reports = run_variants(1, |schedule| {
        schedule.stakes = [4, 4, 4, 4, 4, 1, 1].map(Stake).into();
        schedule.max_heap_bytes = 128 << 20;
        (schedule.parameters.period_rounds, schedule.load.period_count) = (500, 1);
        schedule.parameters.snapshot_interval_checkpoints = 1000;
        // With short periods, the commit limit would bound the backlog too.
        (schedule.parameters.period_rounds, schedule.load.period_count) = (500, 1);
        let streams = StreamStrategy {
            audiences: vec![Audience::Everyone],
            defects: vec![FragmentDefect::Padding(500 << 10)],
            due_offsets: vec![0],
            listings: vec![Listing::Once],
            votings: vec![Voting::Everything],
            clearings: vec![Clearing::OnTime],
            ..Default::default()
        };
        let slow_evaluator = FaultKind::SlowEvaluator(Duration::from_millis(80));
        schedule.faults = vec![
            build_stream_attack(5..7, streams).with_duration_ms(40_000),
            Fault::new(POWER_CUT, [0], Round(10)).with_duration_ms(40_000),
            Fault::new(slow_evaluator, [0], Round(10)).with_duration_ms(50_000),
            Fault {
                delay: Duration::from_secs(50),
                ..Fault::new(POWER_CUT, [0], Round(10)).with_duration_ms(10)
            },
        ];
    });
    assert!(reports[0].counters.get(Counter::IgnoredBlocks) > 600);
    assert!(reports[0].counters.get(Counter::FetchedCommits) > 250);
}

#[test]
fn heap_does_not_grow_with_the_length_of_a_run() {
    let [short_run, long_run] = [10, 50].map(|period_count| {
        let reports = run_variants(1, |schedule| schedule.load.period_count = period_count);
        reports[0].max_heap_bytes
    });
    assert!(long_run < short_run + short_run / 10, "the heap grew from {short_run} to {long_run}");
}

/// A round trip takes three rounds, and every commit orders fragments that validator 0 lacks.
#[test]
fn catch_up_with_a_tiny_backlog_limit_fetches_many_commits_per_round_trip() {
    let reports = run_variants(2, |schedule| {
        schedule.delays.latency = 3 * schedule.parameters.min_round_interval() / 2;
        schedule.leader_timeout = 3 * schedule.delays.compute_block_delay();
        (schedule.limits.dirty_log_bytes, schedule.limits.catch_up_backlog_bytes) = (1, 1);
        (schedule.snapshot_threshold_commits, schedule.retained_rounds) = (u64::MAX, u64::MAX);
        schedule.faults.push(Fault::new(POWER_CUT, [0], Round(10)).with_duration_ms(40_000));
    });
    assert!(sum_counter(&reports, Counter::FetchedCommits) > 400);
    let round_count = sum_counter(&reports, Counter::Rounds);
    assert!(round_count < 2 * 600, "two catch-ups ended after {round_count} rounds in total");
}

/// All the missed blocks would occupy the downlink for several request timeouts.
#[test]
fn duplicate_history_responses_do_not_fill_a_slow_downlink() {
    let reports = run_variants(3, |schedule| {
        *schedule = Schedule::new(schedule.seed, 16);
        schedule.capacity.link_bytes_per_second = Some(300_000);
        (schedule.parameters.min_round_interval_ms, schedule.retained_rounds) = (200, 5);
        schedule.leader_timeout = Duration::from_millis(300);
        schedule.faults.push(Fault::new(POWER_CUT, [0], Round(5)).with_duration_ms(17_000));
    });
    let round_count = sum_counter(&reports, Counter::Rounds);
    assert!(round_count < 3 * 150, "three catch-ups ended after {round_count} rounds in total");
}

/// A snapshot waits for the slow evaluator, and the commits pass it meanwhile. The logs are pruned,
/// so the next lag needs another snapshot.
#[test]
fn snapshot_that_the_commits_have_passed_does_not_block_the_next_one() {
    let reports = run_variants(8, |schedule| {
        (schedule.snapshot_threshold_commits, schedule.retained_rounds) = (1, 0);
        schedule.parameters.snapshot_interval_checkpoints = 1;
        (schedule.limits.dirty_log_bytes, schedule.limits.catch_up_backlog_bytes) = (1, 1);
        let slow_evaluator = FaultKind::SlowEvaluator(Duration::from_millis(300));
        let partition = FaultKind::Partition { direction: Direction::Both, is_detected: true };
        schedule.faults = vec![
            Fault::new(slow_evaluator, [0], Round(5)).with_duration_ms(4000),
            Fault::new(partition.clone(), [0], Round(12)).with_duration_ms(1000),
            Fault::new(partition, [0], Round(70)).with_duration_ms(13_000),
        ];
    });
    assert!(sum_counter(&reports, Counter::InstalledSnapshots) >= 8);
}

/// A third of the validators is cut off for more than `gc_depth` rounds. The run ends only when each
/// is ready again and has the whole history.
#[test]
fn hundred_validators_catch_up_after_a_partition() {
    let mut schedule = Schedule::new(0, 100);
    (schedule.parameters.period_rounds, schedule.load.period_count) = (20, 1);
    let partition = FaultKind::Partition { direction: Direction::Both, is_detected: false };
    schedule.faults = vec![Fault::new(partition, 0..33, Round(2)).with_duration_ms(2500)];
    let report = run_checked(&schedule);
    assert!(report.counters.get(Counter::Slashes) > 0);
}

/// Each commit orders fragments, and the chain makes up to 240 commits in one round trip.
#[test]
fn validator_behind_a_delay_of_12_to_24_s_catches_up_under_load() {
    let mut schedule = Schedule::new(1, 4);
    (schedule.parameters.period_rounds, schedule.load.period_count) = (200, 7);
    (schedule.parameters.gc_depth, schedule.parameters.snapshot_interval_checkpoints) = (60, 1000);
    // It holds the fragments of several round trips.
    schedule.max_heap_bytes = 16 << 20;
    schedule.faults = vec![
        Fault::new(POWER_CUT, [3], Round(20)).with_duration_ms(30_000),
        Fault::new(FaultKind::SlowLinks(Duration::from_secs(24)), [3], Round(20)),
    ];
    assert!(run_checked(&schedule).counters.get(Counter::FragmentRequests) > 200);
}
