use std::collections::BTreeSet;

use proofledger_types::{ChallengeId, Signature, ValidatorId};
use proptest::prelude::*;
use tempfile::TempDir;

use super::backlog::MAX_RECEIPTS_PER_SYNC;
use super::*;
use crate::test_support::{start_scheduler, wait_until};

impl ReceiptLog {
    fn new(directory: PathBuf, max_bytes: u64) -> Self {
        Self { directory, max_bytes, segment_number: None }
    }
}

fn build_receipt(challenge: u64) -> Receipt {
    let obligations = vec![Obligation::Response { challenge: ChallengeId(challenge) }];
    Receipt {
        validator: ValidatorId(0),
        obligations,
        signature: Signature([0; 64]),
        identity: None,
    }
}

fn append_receipt(log: &mut ReceiptLog, challenge: u64) {
    log.append_receipts(vec![serde_json::to_string(&build_receipt(challenge)).unwrap()]).unwrap();
}

fn count_receipts(directory: &TempDir, challenge: u64) -> usize {
    let obligation = Obligation::Response { challenge: ChallengeId(challenge) };
    find_receipts(directory.path(), obligation).unwrap().len()
}

#[test]
fn oldest_receipts_are_deleted_at_the_size_limit() {
    let directory = TempDir::new().unwrap();
    let mut log = ReceiptLog::new(directory.path().join(RECEIPT_DIRECTORY), 16_000);
    for challenge in 0..200 {
        append_receipt(&mut log, challenge);
        let segments = list_segments(&log.directory).unwrap();
        let sizes = segments.iter().map(|(_, path)| path.metadata().unwrap().len());
        assert!(sizes.sum::<u64>() <= 16_000);
    }
    assert!((0..100).all(|challenge| count_receipts(&directory, challenge) == 0));
    assert!((140..200).all(|challenge| count_receipts(&directory, challenge) == 1));
}

#[test]
fn burst_of_receipts_stays_within_the_size_limit() {
    let directory = TempDir::new().unwrap();
    let mut log = ReceiptLog::new(directory.path().into(), 16_000);
    log.append_receipts(vec!["x".repeat(500); MAX_RECEIPTS_PER_SYNC]).unwrap();
    let segments = list_segments(&log.directory).unwrap();
    let total_bytes: u64 = segments.iter().map(|(_, path)| path.metadata().unwrap().len()).sum();
    assert!((8000..=16_000).contains(&total_bytes), "{total_bytes}");
}

#[test]
fn receipt_above_the_size_limit_is_skipped_and_deletes_no_other() {
    let directory = TempDir::new().unwrap();
    let mut log = ReceiptLog::new(directory.path().join(RECEIPT_DIRECTORY), 16_000);
    append_receipt(&mut log, 1);
    assert_eq!(log.append_receipts(vec!["x".repeat(16_000)]).unwrap(), 1);
    assert_eq!(count_receipts(&directory, 1), 1);
}

#[tokio::test]
async fn receipts_are_stored_once_the_disk_accepts_writes_again() {
    for is_repaired in [true, false] {
        let (directory, metrics) = (TempDir::new().unwrap(), Metrics::default());
        let path = directory.path().join(RECEIPT_DIRECTORY);
        fs::write(&path, "not a directory").unwrap();
        let scheduler = start_scheduler(&[]);
        let log = (&StateDirectory::new_unlocked(&scheduler, directory.path()), RECEIPT_DIRECTORY);
        let (queue, writer) = start_receipt_writer(&scheduler, log, &[], 1 << 20, &metrics);
        for receipt in (0..300).map(build_receipt) {
            assert_eq!(queue.push_receipt(receipt.clone().into(), receipt.obligations), 0);
        }
        wait_until(|| metrics.state_errors.get() >= 2).await;
        if is_repaired {
            fs::remove_file(&path).unwrap();
        }
        drop(queue);
        writer.await.unwrap();
        assert_eq!(metrics.lost_receipts.get(), if is_repaired { 0 } else { 300 });
        assert!(
            !is_repaired || (0..300).all(|challenge| count_receipts(&directory, challenge) == 1)
        );
    }
}

/// Each receipt takes 1 MiB of the backlog, and no certificate confirms its obligations.
#[tokio::test]
async fn unconfirmed_receipts_overflow_into_a_slot_directory_while_the_state_disk_fails() {
    let (directory, metrics) = (TempDir::new().unwrap(), Metrics::default());
    let [path, removed, slots] = ["log", "removed", "slots"].map(|it| directory.path().join(it));
    fs::write(&path, "not a directory").unwrap();
    fs::create_dir(&slots).unwrap();
    let roots = [removed.clone(), slots.clone()];
    let scheduler = start_scheduler(&roots);
    let log = (&StateDirectory::new_unlocked(&scheduler, directory.path()), "log");
    let (queue, writer) = start_receipt_writer(&scheduler, log, &roots, 1 << 30, &metrics);
    for challenge in 0..100 {
        let obligations = vec![build_receipt(challenge).obligations[0]; 1 << 14];
        assert_eq!(queue.push_receipt(Arc::new(challenge), obligations), 0, "a receipt is lost");
        wait_until(|| !queue.backlog.lock().is_overflowing()).await;
    }
    fs::remove_file(&path).unwrap();
    drop(queue);
    writer.await.unwrap();
    let logs = [path, slots.join(crate::prover::COPY_DIRECTORY).join("log")];
    let segments = logs.iter().flat_map(|log| list_segments(log).unwrap());
    let text: String = segments.map(|(_, path)| fs::read_to_string(path).unwrap()).collect();
    let stored: BTreeSet<u64> = text.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(stored, (0..100).collect());
    assert!(!removed.exists());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn torn_tail_hides_no_receipt_before_or_after_it(tail: Vec<u8>, is_restart: bool) {
        let directory = TempDir::new().unwrap();
        let mut log = ReceiptLog::new(directory.path().join(RECEIPT_DIRECTORY), 1 << 20);
        append_receipt(&mut log, 1);
        log.open_segment(u64::MAX).unwrap().write_all(&tail).unwrap();
        log.segment_number.take_if(|_| is_restart);
        append_receipt(&mut log, 10);
        prop_assert_eq!([1, 10, 2].map(|challenge| count_receipts(&directory, challenge)), [1, 1, 0]);
    }
}
