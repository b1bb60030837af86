use proofledger_expected_failure::expect_failure;
use proofledger_types::{ChallengeId, Signature, ValidatorId};
use proptest::prelude::*;
use tempfile::TempDir;

use super::*;

impl ReceiptLog {
    fn new(directory: PathBuf, max_bytes: u64) -> Self {
        Self { directory, max_bytes, segment_number: None }
    }
}

fn append_receipt(log: &mut ReceiptLog, challenge: u64) {
    let obligations = vec![Obligation::Response { challenge: ChallengeId(challenge) }];
    let receipt = Receipt { validator: ValidatorId(0), obligations, signature: Signature([0; 64]) };
    log.append_receipts(vec![serde_json::to_string(&receipt).unwrap()]).unwrap();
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

#[test]
fn queue_is_limited_in_bytes_until_the_writer_takes_a_receipt() {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let queue = ReceiptQueue { sender, byte_permits: Semaphore::new(MAX_QUEUED_BYTES).into() };
    let push_receipt = || queue.try_push(vec![0u8; 1 << 20]);
    assert_eq!((0..100).filter(|_| push_receipt()).count(), 63);
    drop(receiver.try_recv().unwrap());
    assert_eq!([push_receipt(), push_receipt()], [true, false]);
}

/// A known issue. The writer of this queue waits for a hung disk.
#[test]
fn no_receipt_is_lost_while_the_state_disk_hangs() {
    expect_failure("a receipt is lost", || {
        let (sender, _receiver) = mpsc::unbounded_channel();
        let queue = ReceiptQueue { sender, byte_permits: Semaphore::new(MAX_QUEUED_BYTES).into() };
        assert!((0..100).all(|_| queue.try_push(vec![0u8; 1 << 20])), "a receipt is lost");
    });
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
