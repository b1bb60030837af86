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
    Request { slot, statement, key, deadline_round: Round(1), is_acceptance, is_download: false }
}

#[test]
fn pause_after_a_large_scan_ends_when_owed_content_is_lost() {
    let (mut missing, start) = (MissingSet::default(), Instant::now());
    missing.insert_request(&build_request(0, true), false, start);
    assert_eq!(missing.start_scan(DEADLINES, false, start), Some(false));
    missing.count_listed_entries(ENTRY_COUNT);
    let now = start + Duration::from_secs(1);
    assert_eq!(missing.start_scan(DEADLINES, false, now), None);
    missing.insert_request(&build_request(1, false), false, now);
    assert_eq!(missing.start_scan(DEADLINES, false, now), Some(false));
}

#[test]
fn every_response_window_has_a_scan_while_owed_content_is_missing() {
    for is_hung in [false, true] {
        let (mut missing, start) = (MissingSet::default(), Instant::now());
        missing.insert_request(&build_request(0, false), is_hung, start);
        for window in 0..200 {
            let mut scans = Vec::new();
            for second in 60 * window..60 * (window + 1) {
                let scan =
                    missing.start_scan(DEADLINES, false, start + Duration::from_secs(second));
                scans.extend(scan.inspect(|_| missing.count_listed_entries(ENTRY_COUNT)));
            }
            assert!((3..=8).contains(&scans.len()), "window {window}: {scans:?}");
            assert!(is_hung || scans.contains(&true), "window {window} has no full scan");
        }
    }
}

/// Returns the second of each scan in three periods, and whether it is a full one.
fn list_scans_during_proofs(is_hung: bool, entry_count: u32) -> Vec<(u64, bool)> {
    let (mut missing, start) = (MissingSet::default(), Instant::now());
    missing.insert_request(&build_request(0, false), is_hung, start);
    let try_scan = |second| {
        let is_full = missing.start_scan(DEADLINES, true, start + Duration::from_secs(second))?;
        missing.count_listed_entries(entry_count);
        Some((second, is_full))
    };
    (0..3 * DEADLINES.period.as_secs()).filter_map(try_scan).collect()
}

#[test]
fn only_the_scan_for_hung_files_waits_for_proofs_and_never_for_a_whole_window() {
    let measure_pause = |is_hung, entry_count| {
        let scans = list_scans_during_proofs(is_hung, entry_count);
        scans.windows(2).map(|pair| pair[1].0 - pair[0].0).max().unwrap()
    };
    assert_eq!(measure_pause(true, ENTRY_COUNT), 30);
    assert_eq!(measure_pause(false, ENTRY_COUNT), 15);
    assert_eq!(measure_pause(true, 100), 1);
}

/// A full scan has a job for every file, and would take the CPU from the proofs.
#[test]
fn hung_file_causes_no_full_scan_while_proofs_are_being_built() {
    let first_full_scan = list_scans_during_proofs(true, ENTRY_COUNT).into_iter().find(|it| it.1);
    assert_eq!(first_full_scan, Some((2 * DEADLINES.period.as_secs(), true)));

    let (mut missing, start) = (MissingSet::default(), Instant::now());
    missing.insert_request(&build_request(0, false), true, start);
    missing.start_scan(DEADLINES, true, start).unwrap();
    assert_eq!(missing.start_scan(DEADLINES, true, start + DEADLINES.period), Some(false));
    assert_eq!(missing.start_scan(DEADLINES, false, start + DEADLINES.period), Some(true));
}
