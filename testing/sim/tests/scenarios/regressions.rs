//! Random schedules that once failed. They are stored as data, so that a change of the generator
//! cannot replace them. `proofledger-sim export SEED` writes such a file.

use proofledger_expected_failure::expect_failure;
use proofledger_sim::*;
use proofledger_types::Limits;

use crate::run_checked;

/// Reads the schedule that the generator once derived from `seed`.
fn load_schedule(seed: u64) -> Schedule {
    let path = format!("{}/tests/schedules/{seed}.json", env!("CARGO_MANIFEST_DIR"));
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// Returns the schedule of `seed` with the minimum `backlog_bytes` under which it showed its bug.
fn load_with_usual_backlog(seed: u64) -> Schedule {
    let mut schedule = load_schedule(seed);
    schedule.limits.backlog_bytes = schedule.limits.backlog_bytes.max(32 << 10);
    schedule
}

/// A coalition announces no version at times, and an honest supporter often lags by 3 to 7 rounds.
#[test]
fn lagging_supporter_does_not_delay_an_upgrade_repeatedly() {
    for seed in [7_001_262, 7_002_831, 7_006_472, 9_300_784] {
        run_checked(&load_with_usual_backlog(seed));
    }
}

/// Byzantine validators keep a stale announcement, and an honest one has withheld its support once.
/// About one timing in 50 shows it.
#[test]
fn stale_byzantine_supporters_do_not_keep_support_withheld() {
    for seed in [20_001_222, 20_001_427, 20_001_482] {
        run_checked(&Schedule { seed, ..load_schedule(20_001_222) });
    }
}

/// Too few peers hold the customers of hundreds of checkpoints.
#[test]
fn backfill_without_attested_customers_ends_in_time() {
    for seed in [7_001_711, 7_003_280, 7_014_453, 8_045_851] {
        run_checked(&load_with_usual_backlog(seed));
    }
}

/// Blocks hold one item each, so the load exceeds the capacity. In the first, 8 of 11 validators are down.
#[test]
fn small_blocks_cause_no_miss() {
    for seed in [5_001_470, 12_083_042] {
        run_checked(&load_schedule(seed));
    }
}

/// Seven restarts, each shorter than the interval of the progress check, hold a deadline back.
#[test]
fn short_restarts_count_as_faults_for_the_progress_of_a_period() {
    run_checked(&load_with_usual_backlog(8_044_191));
}

/// With most seeds, a validator crashes with about 750 fetched commits that are not evaluated. The default limits
/// permit 64 MiB of those. With lower limits, `max_heap_bytes` alone is enough.
#[test]
fn long_catch_up_holds_no_more_than_the_commits_that_it_lacks() {
    let schedule = load_schedule(8_101_208);
    let mut limits = Limits { catch_up_items: 64, catch_up_ranges: 2, ..schedule.limits };
    (limits.dirty_log_bytes, limits.catch_up_backlog_bytes) = (512 << 10, 512 << 10);
    let default_heap_bytes = [schedule.seed, 0, 1].map(|seed| {
        let report = run_checked(&Schedule { limits, seed, ..schedule.clone() });
        assert!(report.counters.get(Counter::FetchedCommits) > 512);
        assert!(report.max_heap_bytes <= schedule.max_heap_bytes);
        run_checked(&Schedule { seed, ..schedule.clone() }).max_heap_bytes
    });
    // The heap is measured only when a process stops, so timing decides whether that includes those commits.
    assert!(default_heap_bytes.iter().any(|&bytes| bytes > schedule.max_heap_bytes));
}

/// In a window of 2 s, small validators refuse just before each timeout, or report a busy network.
#[test]
fn slow_refusals_and_false_tables_cause_no_miss_in_a_short_window() {
    for seed in [10_016_097, 312, 1167] {
        run_checked(&Schedule { seed, ..load_with_usual_backlog(10_016_097) });
    }
}

/// A validator with an empty disk is connected, and a needed one evaluates slowly.
#[test]
fn wait_for_a_late_signer_ends_with_its_fault() {
    run_checked(&load_schedule(12_014_650));
}

/// With a `backlog_bytes` of 1, each sync must not drop the blocks that arrive meanwhile.
#[test]
fn backlog_limit_of_one_byte_stops_no_commit() {
    let schedule = load_schedule(12_018_708);
    assert_eq!(schedule.limits.backlog_bytes, 1);
    for seed in [12_018_708, 12_018_761, 12_019_416] {
        let report = run_checked(&Schedule { seed, ..schedule.clone() });
        assert!(report.limit_usage.0[&CheckedLimit::CommitTimeout] < 30, "seed {seed}");
    }
    run_checked(&load_with_usual_backlog(12_018_708));
}

/// A peer's request queue holds only one fragment request of the largest size, and each commit needs one.
#[test]
fn catch_up_on_an_empty_disk_outruns_the_chain_with_small_request_queues() {
    for seed in [12_023_931, 12_023_932, 12_024_000, 12_024_004] {
        run_checked(&Schedule { seed, ..load_schedule(12_023_931) });
    }
}

/// The fragments that three candidates have yet to fetch exceed `backlog_bytes` after most commits.
#[test]
fn candidate_keeps_up_although_its_missing_fragments_exceed_the_backlog() {
    for seed in 4..8 {
        let report = run_checked(&Schedule { seed, ..load_schedule(1_000_000_154) });
        let mut checkpoints = report.records.iter().map(|record| &record.checkpoint);
        let period = checkpoints.find(|it| it.get_next_epoch_digest().is_some()).unwrap().period;
        // The proposal is due with period 3, and a power cut can cost one more.
        assert!(period <= 4, "seed {seed}: the candidates joined in period {period}");
    }
}

/// `backlog_bytes` is 1, and the candidates' evaluators are busy for 40% of the time.
#[test]
fn candidate_keeps_up_although_each_commit_exceeds_the_backlog() {
    for seed in [1_000_001_464, 1, 2] {
        run_checked(&Schedule { seed, ..load_schedule(1_000_001_464) });
    }
}

/// An acceptance is ordered without effect, gets `unauthorized_key` after a rotation, and then
/// takes effect under the new key.
#[test]
fn acceptance_that_is_rejected_under_a_replaced_key_counts_under_the_new_one() {
    run_checked(&load_schedule(1_400_000_126));
}

/// Blocks hold one item each, and the quorum needs a validator whose backlog takes 60 rounds.
#[test]
fn close_waits_for_the_backlog_of_a_needed_validator() {
    let mut schedule = load_schedule(400_000_216);
    run_checked(&schedule);
    // With all evidence at one validator, most timings have such a backlog.
    schedule.load.target_count = Some(1);
    let records =
        (0..8).flat_map(|seed| run_checked(&Schedule { seed, ..schedule.clone() }).records);
    let records = Vec::from_iter(records);
    let mut checkpoints = records.iter().map(|record| &record.checkpoint);
    assert!(checkpoints.any(|it| it.round > it.get_closed_round() + 40));
}

/// After a recovery, the collateral covers one slot, and a lower one is waived but not proved.
#[test]
fn waived_slot_has_no_priority_for_the_collateral() {
    run_checked(&load_schedule(400_001_474));
}

/// A snapshot has about 200 segments of a few hundred bytes, and three peers serve them.
#[test]
fn snapshot_of_many_small_segments_downloads_faster_than_the_chain_advances() {
    run_checked(&load_schedule(402_002_556));
}

/// Two Byzantine candidates run two instances each on one slow link, which keep falling behind.
#[test]
fn committee_changes_once_its_byzantine_candidates_behave() {
    run_checked(&load_schedule(1_402_000_083));
}

/// The links carry 180 kB/s, of which the steady traffic takes about 60%. Most timings fail.
#[test]
fn known_issue_catch_up_on_a_nearly_full_link_is_late() {
    let mut schedule = load_schedule(1_403_000_447);
    expect_failure("did not catch up", || {
        for seed in schedule.seed..schedule.seed + 6 {
            run_checked(&Schedule { seed, ..schedule.clone() });
        }
    });
    schedule.capacity.link_bytes_per_second = Some(585_000);
    run_checked(&schedule);
}

/// An extent counts and its challenge closes in commits that no validator has evaluated before a recovery.
#[test]
fn extent_that_only_a_restart_evaluates_is_stored() {
    let report = run_checked(&load_schedule(500_004_682));
    assert!(report.counters.get(Counter::OfflineCommits) > 0);
}

/// The first `prepare` of the second recovery reads a backup that the first recovery has abandoned.
#[test]
fn recovery_continues_the_later_history_instead_of_an_abandoned_backup() {
    let report = run_checked(&load_schedule(500_016_341));
    assert_eq!(report.counters.get(Counter::Recoveries), 2);
}

/// The committees grow from 1 to 5 or 7 members, from 5 to 17, and from 4 to 14, of which four send far-future blocks.
#[test]
fn grown_committee_keeps_the_heap_limit_of_its_largest_size() {
    for (seed, max_size) in
        [(1_500_002_557, 5), (1_500_004_655, 7), (1_500_003_766, 14), (1_730_001_383, 17)]
    {
        let schedule = load_schedule(seed);
        assert_eq!(schedule.max_heap_bytes, Schedule::new(seed, max_size).max_heap_bytes);
        run_checked(&schedule);
    }
}

/// The committee has one other member, with a latency of up to 150 or 300 ms, and a segment has 16 items.
#[test]
fn known_issue_snapshot_of_small_segments_from_one_peer_is_slower_than_the_chain() {
    let cases = [(1_500_001_076, "epoch 4 has not ended"), (1_500_005_189, "did not catch up")];
    for (seed, expected_message) in cases {
        let mut schedule = load_schedule(seed);
        expect_failure(expected_message, || drop(run_checked(&schedule)));
        schedule.limits.segment_items = Limits::default().segment_items;
        run_checked(&schedule);
    }
}

/// The quorum needs all three honest validators. They process 200 kB/s, and a fetch returns 4 KiB.
#[test]
fn known_issue_revealed_history_pauses_the_commits_of_a_slow_bare_quorum() {
    let mut schedule = load_schedule(500_017_812);
    // About one timing in eight fails, and any change of the protocol draws them again.
    expect_failure("no commit followed", || {
        for seed in schedule.seed..schedule.seed + 64 {
            schedule.seed = seed;
            run_checked(&schedule);
        }
    });
    schedule.capacity.cpu_bytes_per_second = None;
    run_checked(&schedule);
}

/// An acceptance is ordered without collateral, gets `unauthorized_key` after a rotation, and then
/// counts under the new key.
#[test]
fn acceptance_that_is_rejected_for_its_key_counts_only_under_another() {
    for seed in [730_001_624, 730_002_923, 1_730_001_872] {
        run_checked(&load_schedule(seed));
    }
}

/// The peers keep no log, and a segment has 16 items. About one timing in seven showed it.
#[test]
fn partitioned_validator_catches_up_from_snapshots_of_small_segments() {
    let schedule = load_schedule(730_010_877);
    for seed in schedule.seed..schedule.seed + 20 {
        run_checked(&Schedule { seed, ..schedule.clone() });
    }
}

/// The links of 22.5 kB/s and the heap limit were sized for the one founder, whose committee grows to 8.
#[test]
fn known_issue_candidate_on_a_nearly_full_link_never_becomes_ready() {
    let mut schedule = load_schedule(1_730_001_855);
    expect_failure("epoch 0 has not ended", || drop(run_checked(&schedule)));
    schedule.capacity.link_bytes_per_second = Some(8 * 22_500);
    schedule.max_heap_bytes = Schedule::new(0, 8).max_heap_bytes;
    run_checked(&schedule);
}
