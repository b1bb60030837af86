use proofledger_expected_failure::expect_failure;
use proofledger_types::{Obligation, ProofScheme, Round, SlotContent, Statement};

use super::*;

const DEADLINES: Deadlines =
    Deadlines { period: Duration::from_secs(3600), shortest_window: Duration::from_secs(60) };
/// Scanning these is followed by a pause of 1,000 s.
const ENTRY_COUNT: u32 = 10_000_000;

fn build_request(slot: u8, is_acceptance: bool) -> Request {
    let (commitment, slot) = (Digest([slot; 32]), SlotId(slot.into()));
    let (obligation, content) =
        (Obligation::Proof { slot, period: 0 }, SlotContent { commitment, size_bytes: 1 });
    let statement = Statement::new(obligation, Digest::default(), content, ProofScheme::Merkle);
    let key = ContentKey(commitment);
    Request { slot, statement, key, deadline_round: Round(1), is_acceptance }
}

#[test]
fn pause_after_a_large_scan_ends_when_owed_content_is_lost() {
    let (mut missing, start) = (MissingSet::default(), Instant::now());
    missing.insert_request(&build_request(0, true), false, start);
    assert_eq!(missing.start_scan(DEADLINES, start), Some(false));
    missing.count_listed_entries(ENTRY_COUNT);
    let now = start + Duration::from_secs(1);
    assert_eq!(missing.start_scan(DEADLINES, now), None);
    missing.insert_request(&build_request(1, false), false, now);
    assert_eq!(missing.start_scan(DEADLINES, now), Some(false));
}

#[test]
fn every_response_window_has_a_scan_while_owed_content_is_missing() {
    for is_hung in [false, true] {
        let (mut missing, start) = (MissingSet::default(), Instant::now());
        missing.insert_request(&build_request(0, false), is_hung, start);
        for window in 0..200 {
            let mut scans = Vec::new();
            for second in 60 * window..60 * (window + 1) {
                let scan = missing.start_scan(DEADLINES, start + Duration::from_secs(second));
                scans.extend(scan.inspect(|_| missing.count_listed_entries(ENTRY_COUNT)));
            }
            assert!((3..=8).contains(&scans.len()), "window {window}: {scans:?}");
            assert!(is_hung || scans.contains(&true), "window {window} has no full scan");
        }
    }
}

#[test]
fn only_the_scan_for_hung_files_waits_for_proofs_and_never_for_a_whole_window() {
    let (mut missing, start) = (MissingSet::default(), Instant::now());
    let count_deferred_seconds = |missing: &MissingSet| {
        let times = (0..10_000).map(|second| start + Duration::from_secs(second));
        times.take_while(|&now| missing.can_defer_scan(DEADLINES, now)).count()
    };
    let mut request = build_request(0, false);
    missing.insert_request(&request, true, start);
    assert_eq!(count_deferred_seconds(&missing), 0);
    missing.start_scan(DEADLINES, start).unwrap();
    assert_eq!(count_deferred_seconds(&missing), 3600);
    request.statement.obligation = Obligation::Response { challenge: Default::default() };
    missing.insert_request(&request, true, start);
    assert_eq!(count_deferred_seconds(&missing), 30);
    missing.insert_request(&build_request(1, false), false, start);
    assert_eq!(count_deferred_seconds(&missing), 0);
}

/// A known issue. A full scan has a job for every file, and takes the CPU from the proofs.
#[test]
fn hung_file_causes_no_full_scan_while_proofs_are_being_built() {
    let (mut missing, start) = (MissingSet::default(), Instant::now());
    missing.insert_request(&build_request(0, false), true, start);
    missing.start_scan(DEADLINES, start).unwrap();
    let now = start + DEADLINES.period;
    let is_full =
        !missing.can_defer_scan(DEADLINES, now) && missing.start_scan(DEADLINES, now) == Some(true);
    expect_failure("a full scan starts", || assert!(!is_full, "a full scan starts"));
}
