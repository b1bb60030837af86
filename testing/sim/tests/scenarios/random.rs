//! A quick sample of the random schedules.

use proofledger_sim::{Counter, Report, Schedule, generate_schedule};
use proofledger_types::{Parameters, ProofScheme};

use crate::{run_checked, sum_counter};

#[test]
fn random_schedules_keep_every_promise() {
    let reports: Vec<_> = (0..200).map(|seed| run_checked(&generate_schedule(seed))).collect();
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
}

/// `compact` evidence is ordered and forwarded without its signature.
#[test]
fn random_schedules_keep_every_promise_with_compact_evidence() {
    let schedules = (200..).map(generate_schedule).filter(|schedule| schedule.genesis_version >= 3);
    let run_schedule = |mut schedule: Schedule| {
        schedule.parameters = Parameters { proof_sample_count: Some(1), ..schedule.parameters }
            .with_scheme(ProofScheme::Compact);
        run_checked(&schedule)
    };
    let reports: Vec<_> = schedules.take(60).map(run_schedule).collect();
    for counter in [Counter::ReceiptedObligations, Counter::CertifiedBatches, Counter::Slashes] {
        assert!(sum_counter(&reports, counter) > 0, "no schedule had any {counter:?}");
    }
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
