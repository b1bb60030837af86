//! A quick sample of the random schedules.

use std::collections::BTreeSet;

use proofledger_sim::*;
use proofledger_types::ProofScheme;

use crate::{run_checked, run_in_parallel, sum_counter};

#[test]
fn random_schedules_keep_every_promise() {
    let schedules = Vec::from_iter((0..200).map(generate_schedule));
    let reports = run_in_parallel(&schedules);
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
        Refunds,
        ClosedExtents,
        MissedExtents,
        Rotations,
        MarketRotations,
        EndedNotices,
        Withdrawals,
        IgnoredBlocks,
        OrderedEquivocations,
        FetchedCommits,
        InstalledSnapshots,
        LaterEpochSnapshots,
        Handovers,
        Migrations,
        Recoveries,
        FailedBundles,
        RefusedBundles,
        ForgedExports,
        MigratedReceipts,
        AbandonedCheckpoints,
        MissedRestarts,
        ReplayedMessages,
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
    let has_small_backlog = |each: &Schedule| each.limits.backlog_bytes < 100;
    assert!(schedules.iter().any(has_small_backlog), "no schedule had `backlog_bytes` below 100");
}

/// An upgrade waits for most old binaries, so a fixed sample of schedules can lack such a stop.
#[test]
fn random_schedules_stop_an_outdated_binary() {
    let has_old_binary = |schedule: &Schedule| {
        schedule.faults.iter().any(|fault| matches!(fault.kind, FaultKind::OldBinary(_)))
    };
    let schedules = Vec::from_iter((0..3000).map(generate_schedule).filter(has_old_binary));
    let has_stop = |chunk| sum_counter(&run_in_parallel(chunk), Counter::OutdatedStops) > 0;
    assert!(schedules.chunks(8).any(has_stop), "no schedule had any OutdatedStops");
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
    let schedules = Vec::from_iter((1..=20).map(generate_schedule));
    let run_seeds = || run_in_parallel(&schedules);
    let reports = run_seeds();
    for (first, second) in reports.iter().zip(run_seeds()) {
        // Hash tables have random keys, so deletions make them grow at different times.
        let max_heap_bytes = first.max_heap_bytes;
        assert!(second.max_heap_bytes.abs_diff(max_heap_bytes) <= max_heap_bytes / 10);
        assert!(*first == Report { max_heap_bytes, ..second });
    }
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
}
