//! A quick sample of the random schedules.

use std::collections::BTreeSet;

use proofledger_expected_failure::expect_failure;
use proofledger_sim::*;
use proofledger_types::{Limits, ProofScheme};

use crate::{run_checked, sum_counter};

#[test]
fn random_schedules_keep_every_promise() {
    let schedules = Vec::from_iter((0..200).map(generate_schedule));
    let reports = Vec::from_iter(schedules.iter().map(run_checked));
    use Counter::*;
    for counter in [
        CoalitionMoves,
        CensoredSdkRequests,
        ReceiptedObligations,
        CertifiedBatches,
        HonestPromises,
        HostilePromises,
        FragmentRequests,
        SaturatedCommits,
        Slashes,
        IgnoredBlocks,
        OrderedEquivocations,
        FetchedCommits,
        InstalledSnapshots,
        LaterEpochSnapshots,
        Handovers,
        OutdatedStops,
        LagChecksFromDeadline,
        LagChecksFromClose,
    ] {
        assert!(sum_counter(&reports, counter) > 0, "no schedule had any {counter:?}");
    }
    // `compact` evidence is ordered and forwarded without its signature.
    let is_compact = |schedule: &Schedule| schedule.parameters.proof_scheme == ProofScheme::Compact;
    let runs = schedules.iter().zip(reports);
    let reports =
        Vec::from_iter(runs.filter_map(|(each, report)| is_compact(each).then_some(report)));
    for counter in [ReceiptedObligations, CertifiedBatches, Slashes] {
        assert!(sum_counter(&reports, counter) > 0, "no `compact` schedule had any {counter:?}");
    }
    let has_keyed_slots = |each: &Schedule| is_compact(each) && each.genesis_version >= 4;
    assert!(schedules.iter().any(has_keyed_slots), "no schedule had a keyed commitment");
    let has_small_backlog = |each: &Schedule| each.limits.backlog_bytes < 100;
    assert!(schedules.iter().any(has_small_backlog), "no schedule had `backlog_bytes` below 100");
}

/// Returns whether a strategy has authors that fork, poison, reorder, withhold and forge.
fn classify_authors(
    Strategy { streams, may_equivocate, .. }: &Strategy,
) -> [(&'static str, bool); 5] {
    let has_listing = |listing| streams.listings.contains(&listing);
    let has_defect = |defect| streams.defects.contains(&defect);
    [
        ("fork", *may_equivocate && streams.listings.iter().any(|&each| each != Listing::Nothing)),
        (
            "poison",
            has_defect(FragmentDefect::InvalidSignature) || has_defect(FragmentDefect::Nested),
        ),
        ("reorder", has_listing(Listing::Newest) || has_listing(Listing::Random)),
        ("withhold", streams.listings.iter().all(|&each| each == Listing::Nothing)),
        ("forge", has_listing(Listing::Forged)),
    ]
}

/// The checker allows no miss of evidence that a quorum has promised to such an author.
#[test]
fn random_schedules_certify_the_evidence_of_each_kind_of_hostile_author() {
    let mut remaining = BTreeSet::from(["fork", "poison", "reorder", "withhold", "forge"]);
    for schedule in (200..2000).map(generate_schedule) {
        let mut kinds = Vec::new();
        for fault in &schedule.faults {
            if let FaultKind::Byzantine(Attack::Coalition(strategy)) = &fault.kind {
                let classes = classify_authors(strategy).into_iter();
                kinds.extend(classes.filter_map(|(kind, is_used)| is_used.then_some(kind)));
            }
        }
        if kinds.iter().any(|kind| remaining.contains(kind))
            && run_checked(&schedule).counters.get(Counter::HostilePromises) > 0
        {
            remaining.retain(|kind| !kinds.contains(kind));
        }
    }
    assert!(remaining.is_empty(), "no quorum promised the evidence of authors that {remaining:?}");
}

#[test]
fn seed_determines_the_trace() {
    let run_seeds =
        || (1..=20).map(|seed| run_checked(&generate_schedule(seed))).collect::<Vec<_>>();
    let reports = run_seeds();
    for (first, second) in reports.iter().zip(run_seeds()) {
        // Hash tables have random keys, so deletions make them grow at different times.
        let max_heap_bytes = first.max_heap_bytes;
        assert!(second.max_heap_bytes.abs_diff(max_heap_bytes) <= max_heap_bytes / 10);
        assert!(*first == Report { max_heap_bytes, ..second });
    }
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
}

/// Returns the schedule of `seed` with the minimum `backlog_bytes` under which it showed its bug.
fn generate_regression_schedule(seed: u64) -> Schedule {
    let mut schedule = generate_schedule(seed);
    schedule.limits.backlog_bytes = schedule.limits.backlog_bytes.max(32 << 10);
    schedule
}

/// A coalition announces no version at times, and an honest supporter often lags by 3 to 7 rounds.
#[test]
fn lagging_supporter_does_not_delay_an_upgrade_repeatedly() {
    for seed in [7_001_262, 7_002_831, 7_006_472, 9_300_784] {
        run_checked(&generate_regression_schedule(seed));
    }
}

/// Too few peers hold the customers of hundreds of checkpoints.
#[test]
fn backfill_without_attested_customers_ends_in_time() {
    for seed in [7_001_711, 7_003_280, 7_014_453, 8_045_851] {
        run_checked(&generate_regression_schedule(seed));
    }
}

/// Blocks hold one item each, and 8 of 11 validators are down, so the load exceeds the capacity.
#[test]
fn known_issue_schedule_that_overloads_version_2_causes_a_miss_only_there() {
    let schedule = generate_schedule(5_001_470);
    expect_failure("the SDK missed", || _ = run_checked(&schedule));
    let limits = Limits { block_items: Limits::default().block_items, ..schedule.limits };
    run_checked(&Schedule { limits, ..schedule.clone() });
    run_checked(&Schedule { genesis_version: 4, ..schedule });
}

/// Blocks hold one item each here too.
#[test]
fn known_issue_schedule_with_small_blocks_causes_a_miss_only_before_version_4() {
    let schedule = generate_schedule(12_083_042);
    expect_failure("the SDK missed", || _ = run_checked(&schedule));
    let limits = Limits { block_items: Limits::default().block_items, ..schedule.limits };
    run_checked(&Schedule { limits, ..schedule.clone() });
    run_checked(&Schedule { genesis_version: 4, ..schedule });
}

/// Seven restarts, each shorter than the interval of the progress check, hold a deadline back.
#[test]
fn short_restarts_count_as_faults_for_the_progress_of_a_period() {
    run_checked(&generate_regression_schedule(8_044_191));
}

/// A validator crashes with about 750 fetched commits that are not evaluated yet. The default limits
/// permit 64 MiB of those, which `max_heap_bytes` does not include. With lower limits it is enough.
#[test]
fn known_issue_long_catch_up_exceeds_the_memory_allowance() {
    let schedule = generate_schedule(8_101_208);
    expect_failure("but max_heap_bytes is", || _ = run_checked(&schedule));
    let mut limits = Limits { catch_up_items: 64, catch_up_ranges: 2, ..schedule.limits };
    (limits.dirty_log_bytes, limits.catch_up_backlog_bytes) = (512 << 10, 512 << 10);
    let report = run_checked(&Schedule { limits, ..schedule });
    assert!(report.counters.get(Counter::FetchedCommits) > 512);
}

/// In a window of 2 s, small validators refuse just before each timeout, or report a busy network.
#[test]
fn slow_refusals_and_false_tables_cause_no_miss_in_a_short_window() {
    for seed in [10_016_097, 312, 1167] {
        run_checked(&Schedule { seed, ..generate_regression_schedule(10_016_097) });
    }
}

/// A validator with an empty disk is connected, and a needed one evaluates slowly.
#[test]
fn known_issue_wait_for_a_late_signer_outlasts_its_fault() {
    expect_failure("no commit followed", || _ = run_checked(&generate_schedule(12_014_650)));
}

/// No node can have that limit, with which each sync drops the blocks that arrive meanwhile.
#[test]
fn known_issue_backlog_limit_of_one_byte_delays_commits() {
    let schedule = generate_schedule(12_018_708);
    assert_eq!(schedule.limits.backlog_bytes, 1);
    expect_failure("no commit followed", || _ = run_checked(&schedule));
    run_checked(&generate_regression_schedule(12_018_708));
}

#[test]
fn known_issue_catch_up_on_an_empty_disk_is_late() {
    expect_failure("did not catch up", || _ = run_checked(&generate_schedule(12_023_931)));
}
