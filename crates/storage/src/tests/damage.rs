//! Damage to the pages of the history database.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use proofledger_types::*;
use proofledger_validator::{ArchiveCommand, Store};

use super::fixtures::*;
use crate::Storage;
use crate::directory::HISTORY_FILE;

const PAGE_BYTES: usize = 4096;
const MARKET: Market =
    Market { slot_count: 900, provider_count: 3, challenges_per_checkpoint: 90, miss_interval: 13 };
static RECORDS: LazyLock<Vec<CheckpointRecord>> = LazyLock::new(|| MARKET.build_records(24));

fn archive_records(storage: &Storage, records: &[CheckpointRecord]) {
    let build_commands = |record| [build_record_command(record), build_certificate_command(record)];
    storage.archive(records.iter().flat_map(build_commands).collect()).unwrap();
}

/// Returns what a killed process leaves after a snapshot of all `RECORDS`, and its answers.
fn create_directory() -> (DataDirectory, Vec<Answer>) {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    archive_records(&storage, &RECORDS);
    let snapshot = build_snapshot(RECORDS.last().unwrap().checkpoint.clone(), 10);
    storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot)]).unwrap();
    (directory.copy_files(), collect_answers(&storage))
}

/// What a query has returned before its end or its error.
#[derive(Default)]
struct Answer {
    bytes: Vec<u8>,
    is_complete: bool,
}

/// Queries every table.
fn collect_answers(storage: &Storage) -> Vec<Answer> {
    fn encode_answer<E>(result: Result<impl borsh::BorshSerialize, E>) -> Answer {
        result
            .map_or(Answer::default(), |value| Answer { bytes: encode(&value), is_complete: true })
    }
    /// Each list fits in one page, so a second one must be the error of a gap.
    fn encode_list<T: borsh::BorshSerialize, E>(
        get_page: impl Fn(u64) -> Result<api::Page<T>, E>,
    ) -> Answer {
        let Ok(page) = get_page(0) else { return Answer::default() };
        assert!(page.next_cursor.is_none_or(|cursor| get_page(cursor).is_err()), "a second page");
        Answer {
            bytes: page.items.iter().flat_map(encode).collect(),
            is_complete: page.next_cursor.is_none(),
        }
    }
    let history = storage.history();
    let mut answers = vec![
        encode_list(|cursor| history.list_checkpoints(cursor, 10_000)),
        encode_list(|cursor| history.list_missed_challenges(cursor, 10_000)),
    ];
    for provider in [None, Some(0), Some(1), Some(2)] {
        answers.push(encode_list(|cursor| {
            history.list_slashes(provider.map(ProviderId), cursor, 10_000)
        }));
    }
    for period in 0..8 {
        let challenge = ChallengeId(180 * u64::from(period));
        answers.extend([
            encode_answer(history.list_missing_slots(period, 0, 10_000)),
            encode_answer(history.get_verdict(Obligation::Proof { slot: SlotId(period), period })),
            encode_answer(history.get_verdict(Obligation::Response { challenge })),
        ]);
    }
    answers
}

/// Returns the offset and the bytes of several faulty writes to each page that is in use.
fn list_faults(directory: &DataDirectory) -> Vec<(usize, Vec<u8>)> {
    let bytes = fs::read(directory.path().join(HISTORY_FILE)).unwrap();
    let pages = bytes.chunks(PAGE_BYTES).enumerate();
    let flip_bit = |offset: usize| (offset, vec![bytes[offset] ^ 1 << (offset % 7)]);
    let used_pages = pages.filter(|(_, page)| page.iter().any(|&byte| byte != 0));
    let faults = used_pages.flat_map(|(index, _)| {
        let start = index * PAGE_BYTES;
        let other_page = &bytes[(index ^ 1) * PAGE_BYTES % bytes.len()..][..PAGE_BYTES];
        [
            (start, vec![0; PAGE_BYTES]),
            (start, other_page.to_vec()),
            // The entry count of a page.
            flip_bit(start + 2),
            flip_bit(start + index * 37 % 400),
        ]
    });
    faults.chain((0..320).map(flip_bit)).collect()
}

fn write_fault(directory: &DataDirectory, (offset, bytes): &(usize, Vec<u8>)) {
    let file = fs::File::options().write(true).open(directory.path().join(HISTORY_FILE));
    file.unwrap().write_all_at(bytes, *offset as u64).unwrap();
}

/// Returns the number of errors among the answers, and asserts that all returned items are right.
#[track_caller]
fn count_errors(storage: &Storage, expected: &[Answer]) -> usize {
    let answers = collect_answers(storage);
    for (answer, expected) in answers.iter().zip(expected) {
        assert!(expected.is_complete && expected.bytes.starts_with(&answer.bytes), "wrong answer");
        assert!(!answer.is_complete || answer.bytes == expected.bytes, "short answer");
    }
    answers.iter().filter(|answer| !answer.is_complete).count()
}

/// Opens `directory`, backfills its gaps, and returns whether this start has replaced its database.
fn repair_history(directory: &DataDirectory, expected: &[Answer]) -> bool {
    let count_kept_files = || {
        (1..)
            .take_while(|number| !directory.list_files(&format!("damaged-{number}")).is_empty())
            .count()
    };
    let kept_count = count_kept_files();
    let storage = directory.open_storage().unwrap().0;
    let gaps = storage.read_history_gaps().unwrap();
    assert_eq!(count_errors(&storage, expected) == 0, gaps.is_empty());
    for gap in &gaps {
        archive_records(
            &storage,
            &RECORDS[gap.first_index.0 as usize - 1..gap.last_index.0 as usize],
        );
    }
    assert_eq!(count_errors(&storage, expected), 0);
    let is_replaced = count_kept_files() > kept_count;
    assert!(is_replaced || gaps.is_empty(), "records are lost without a kept file");
    is_replaced
}

#[test]
fn damage_before_a_start_becomes_a_gap() {
    let (original, expected) = create_directory();
    let repaired = list_faults(&original).into_iter().filter(|fault| {
        let directory = original.copy_files();
        write_fault(&directory, fault);
        repair_history(&directory, &expected)
    });
    assert!(repaired.count() > 50);
}

#[test]
fn damage_to_an_open_database_is_an_error_and_the_next_start_repairs_it() {
    let (original, expected) = create_directory();
    let page_faults = list_faults(&original).into_iter().filter(|fault| fault.0 >= PAGE_BYTES);
    let detected = page_faults.filter(|fault| {
        let directory = original.copy_files();
        let storage = directory.open_storage().unwrap().0;
        write_fault(&directory, fault);
        let is_detected = count_errors(&storage, &expected) > 0;
        if is_detected {
            let error = storage.archive(Vec::new()).unwrap_err().to_string();
            assert!(error.contains("restart the node"), "{error}");
            drop(storage);
            assert!(directory.list_files("checksums").is_empty());
            repair_history(&directory, &expected);
        }
        is_detected
    });
    assert!(detected.count() > 50);
}

#[test]
fn damaged_page_costs_only_the_records_that_need_it() {
    let (original, expected) = create_directory();
    let faults = list_faults(&original).into_iter().filter(|fault| fault.1.len() == PAGE_BYTES);
    let (mut damaged_count, mut lost_count) = (0, 0);
    for fault in faults.step_by(2) {
        let directory = original.copy_files();
        write_fault(&directory, &fault);
        let storage = directory.open_storage().unwrap().0;
        count_errors(&storage, &expected);
        damaged_count += directory.list_files("damaged-1").len();
        let gaps = storage.read_history_gaps().unwrap();
        lost_count += gaps.iter().map(|gap| gap.last_index + 1 - gap.first_index).sum::<u64>();
    }
    let record_count = damaged_count * RECORDS.len();
    assert!(2 * (lost_count as usize) < record_count, "{lost_count} of {record_count} are lost");
}

/// A directory at the path of the copy makes the first start fail during the salvage.
#[test]
fn interrupted_salvage_is_repeated() {
    let (original, expected) = create_directory();
    let count_lost = |directory: &DataDirectory| {
        let storage = directory.open_storage().unwrap().0;
        count_errors(&storage, &expected);
        let gaps = storage.read_history_gaps().unwrap();
        gaps.iter().map(|gap| gap.last_index + 1 - gap.first_index).sum::<u64>()
    };
    let copy_with_fault = |fault| {
        let directory = original.copy_files();
        write_fault(&directory, fault);
        directory
    };
    let faults = list_faults(&original);
    let mut results = faults.iter().map(|fault| (fault, count_lost(&copy_with_fault(fault))));
    let (fault, lost_count) =
        results.find(|(_, count)| (1..RECORDS.len() as u64).contains(count)).unwrap();

    let directory = copy_with_fault(fault);
    let path = directory.path().join(HISTORY_FILE);
    let partial_path = path.with_added_extension("partial");
    fs::create_dir(&partial_path).unwrap();
    assert!(crate::History::open(&path).is_err());
    fs::remove_dir(&partial_path).unwrap();
    fs::write(&partial_path, [1; 5000]).unwrap();
    assert_eq!(count_lost(&directory), lost_count);

    // A source that cannot be opened is no reason to give up its records.
    let directory = copy_with_fault(fault);
    let checksum_path = directory.list_files("checksums").remove(0);
    let [moved_path, suspect_path] =
        ["moved", "suspect"].map(|extension| checksum_path.with_added_extension(extension));
    fs::rename(checksum_path, &moved_path).unwrap();
    fs::create_dir(&suspect_path).unwrap();
    assert!(directory.open_storage().is_err());
    fs::remove_dir(&suspect_path).unwrap();
    fs::rename(moved_path, suspect_path).unwrap();
    assert_eq!(count_lost(&directory), lost_count);
}

#[test]
fn every_truncated_database_is_kept() {
    let (directory, expected) = create_directory();
    for (length, number) in [1, 100, 4096, 50_000].into_iter().zip(1..) {
        let file = fs::File::options().write(true).open(directory.path().join(HISTORY_FILE));
        file.unwrap().set_len(length).unwrap();
        assert!(repair_history(&directory, &expected));
        let kept_path = &directory.list_files(&format!("damaged-{number}"))[0];
        assert_eq!(kept_path.metadata().unwrap().len(), length);
    }
}

#[test]
fn truncation_at_any_page_is_repaired() {
    let (crashed, expected) = create_directory();
    let closed = crashed.copy_files();
    drop(closed.open_storage().unwrap());
    for original in [crashed, closed] {
        let byte_count = original.path().join(HISTORY_FILE).metadata().unwrap().len();
        let step_bytes = (byte_count as usize / 40).next_multiple_of(PAGE_BYTES);
        for length in (PAGE_BYTES as u64..byte_count).step_by(step_bytes) {
            let directory = original.copy_files();
            let file = fs::File::options().write(true).open(directory.path().join(HISTORY_FILE));
            file.unwrap().set_len(length).unwrap();
            repair_history(&directory, &expected);
        }
    }
}

#[test]
fn missing_or_damaged_checksums_cost_no_history() {
    let (directory, expected) = create_directory();
    let path = &directory.list_files("checksums")[0];
    fs::remove_file(path).unwrap();
    assert!(!repair_history(&directory, &expected));
    fs::write(path, [1; 100]).unwrap();
    assert!(!repair_history(&directory, &expected));
}
