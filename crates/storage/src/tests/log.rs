//! The block log against a model, under restarts, power loss, corruption and pruning.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use proofledger_consensus::BlockEnvelope;
use proofledger_types::{CommitIndex, EpochIndex, Round, encode};
use proofledger_validator::{ArchiveCommand, CommitSummary, LogCommand, Store};
use proptest::prelude::*;

use super::fixtures::*;
use crate::directory::Directory;
use crate::error::Result;
use crate::log::Log;
use crate::{Storage, StorageError};

const MAX_COMMIT_INDEX: CommitIndex = CommitIndex(60);

/// Everything that can be read from a log.
#[derive(Debug, Default, PartialEq)]
struct Contents {
    epoch: EpochIndex,
    signing_floor: Option<Round>,
    blocks: Vec<BlockEnvelope>,
    commits: BTreeMap<CommitIndex, Vec<u8>>,
    summaries: Vec<CommitSummary>,
}

fn compute_contents(commands: &[LogCommand]) -> Contents {
    let mut contents = Contents::default();
    for command in commands.iter().cloned() {
        match command {
            LogCommand::AppendBlock(envelope) => contents.blocks.push(envelope),
            LogCommand::AppendCommit(commit) => {
                for block in commit.blocks.iter().cloned() {
                    if contents.blocks.iter().all(|logged| logged.block != block) {
                        contents.blocks.push(BlockEnvelope { block, parent_digests: None });
                    }
                }
                contents.commits.insert(commit.index, encode(&commit));
            }
            LogCommand::AppendSummary(summary) => contents.summaries.push(summary),
            LogCommand::SetSigningFloor(floor) => contents.signing_floor = floor,
            LogCommand::StartEpoch(epoch) => {
                contents.epoch = epoch;
                contents.blocks.clear();
                contents.signing_floor = contents.signing_floor.map(|_| Round(0));
            }
            LogCommand::AppendStreamFragment { .. }
            | LogCommand::AppendPayload(..)
            | LogCommand::SetPromiseFloor(_)
            | LogCommand::SaveHandover(_)
            | LogCommand::SaveOutageHistory(_)
            | LogCommand::InstallSnapshot(_)
            | LogCommand::Sync => {}
        }
    }
    contents
}

fn lock_directory(directory: &DataDirectory) -> Arc<Directory> {
    Arc::new(Directory::open(directory.path(), CHAIN.id(), OWNER).unwrap().0)
}

fn read_contents(directory: &Arc<Directory>) -> Result<Contents> {
    let log = Log::open(directory.clone(), MAX_LOG_BYTES)?;
    let (signing_floor, blocks) = (log.get_signing_floor(), log.read_blocks(Round(0))?);
    let mut contents =
        Contents { epoch: log.get_epoch(), signing_floor, blocks, ..Contents::default() };
    for index in CommitIndex::iter(CommitIndex(0)..=MAX_COMMIT_INDEX) {
        contents.commits.extend(log.read_commit(index)?.map(|bytes| (index, bytes)));
        contents.summaries.extend(log.read_summaries(index, 1)?);
    }
    Ok(contents)
}

fn execute_commands(directory: &DataDirectory, commands: &[LogCommand]) {
    directory.open_storage().unwrap().1.execute(commands.to_vec()).unwrap();
}

fn read_segments(directory: &DataDirectory) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = directory.list_files("segment").into_iter();
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Returns the length of the longest prefix of `commands` that results in `contents`.
fn find_prefix(commands: &[LogCommand], contents: &Contents) -> Option<usize> {
    (0..=commands.len()).rev().find(|&length| {
        let mut expected = compute_contents(&commands[..length]);
        // A torn commit can leave some of the blocks that it logged first.
        if let Some(LogCommand::AppendCommit(_)) = commands.get(length) {
            let block_count = contents.blocks.len().max(expected.blocks.len());
            expected.blocks = compute_contents(&commands[..=length]).blocks;
            expected.blocks.truncate(block_count);
        }
        expected == *contents
    })
}

#[test]
fn restart_after_any_command_continues_the_log() {
    let directory = DataDirectory::new();
    let mut commands = build_log_commands(Round(1)..=Round(12), 3000);
    commands.insert(3, LogCommand::SetSigningFloor(Some(Round(7))));
    for (position, command) in commands.iter().enumerate() {
        execute_commands(&directory, &[command.clone(), LogCommand::Sync]);
        let contents = read_contents(&lock_directory(&directory)).unwrap();
        assert!(contents == compute_contents(&commands[..=position]), "command {position}");
    }
    assert!(directory.list_files("segment").len() > 3);
}

#[test]
fn new_epoch_hides_the_blocks_of_the_old_one_but_keeps_its_commits() {
    for signing_floor in [None, Some(Round(9))] {
        let directory = DataDirectory::new();
        let mut commands = build_log_commands(Round(1)..=Round(4), 3000);
        commands.extend([
            LogCommand::SetSigningFloor(signing_floor),
            LogCommand::AppendBlock(build_block(Round(7), 0, 10).into()),
            LogCommand::StartEpoch(EpochIndex(1)),
        ]);
        commands.extend(build_log_commands(Round(5)..=Round(12), 3000));
        let mut executed_count = 0;
        for group in commands.split_inclusive(|command| matches!(command, LogCommand::Sync)) {
            execute_commands(&directory, group);
            executed_count += group.len();
            let contents = read_contents(&lock_directory(&directory)).unwrap();
            assert!(contents == compute_contents(&commands[..executed_count]), "{executed_count}");
        }
    }
}

#[test]
fn each_block_is_stored_once() {
    let directory = DataDirectory::new();
    let (storage, mut writer) = directory.open_storage().unwrap();
    writer.execute(build_log_commands(Round(1)..=Round(10), 500_000)).unwrap();
    assert_eq!(storage.get_written_bytes() / 500_000, 31);
    let rounds =
        storage.read_blocks(Round(9)).unwrap().into_iter().map(|logged| logged.block.round());
    assert_eq!(rounds.collect::<Vec<_>>(), [9, 9, 10, 10, 9]);
}

#[test]
fn summaries_are_synced_and_consecutive() {
    let directory = DataDirectory::new();
    let (storage, mut writer) = directory.open_storage().unwrap();
    let read_indexes = |start, max_count| -> Vec<_> {
        storage
            .read_summaries(start, max_count)
            .unwrap()
            .iter()
            .map(|summary| summary.index)
            .collect()
    };
    writer.execute(build_log_commands(Round(1)..=Round(30), 3000)).unwrap();
    writer.execute([LogCommand::InstallSnapshot(build_snapshot_at(Round(40), 10))]).unwrap();
    let mut commands = build_log_commands(Round(41)..=Round(43), 10);
    let sync = commands.pop();
    writer.execute(commands).unwrap();

    assert_eq!(read_indexes(CommitIndex(2), 100), Vec::from_iter(2..=30));
    assert_eq!(read_indexes(CommitIndex(2), 11), Vec::from_iter(2..=12));
    assert_eq!(
        (read_indexes(CommitIndex(41), 100), storage.get_last_summary_index()),
        (vec![CommitIndex(41), CommitIndex(42)], CommitIndex(42))
    );
    for absent_index in
        [CommitIndex(0), CommitIndex(31), CommitIndex(40), CommitIndex(43), CommitIndex::MAX]
    {
        assert_eq!(read_indexes(absent_index, 100), [0; 0]);
        assert_eq!(storage.read_commit(absent_index).unwrap(), None);
    }
    writer.execute(sync).unwrap();
    assert_eq!(
        (read_indexes(CommitIndex(43), 100), storage.get_last_summary_index()),
        (vec![CommitIndex(43)], CommitIndex(43))
    );
}

#[test]
fn corruption_at_any_offset_is_an_error_or_harmless() {
    let directory = DataDirectory::new();
    let commands = build_log_commands(Round(1)..=Round(9), 10);
    execute_commands(&directory, &commands);
    let (locked, expected) = (lock_directory(&directory), compute_contents(&commands));
    let segments = read_segments(&directory);
    assert_eq!(segments.len(), 2);
    for (path, bytes) in segments {
        let file = File::options().write(true).open(path).unwrap();
        let mut error_count = 0;
        for (byte, offset) in bytes.into_iter().zip(0..) {
            file.write_all_at(&[byte ^ 1 << (offset % 8)], offset).unwrap();
            match read_contents(&locked) {
                Ok(contents) => assert!(contents == expected, "offset {offset}"),
                Err(StorageError::Corrupt { .. }) => error_count += 1,
                Err(error) => panic!("offset {offset}: {error}"),
            }
            file.write_all_at(&[byte], offset).unwrap();
        }
        assert!(error_count > 1000, "only {error_count} offsets were checked by a checksum");
    }
}

#[test]
fn truncation_at_any_offset_leaves_a_prefix_of_the_commands() {
    let directory = DataDirectory::new();
    let commands = build_log_commands(Round(1)..=Round(2), 10);
    execute_commands(&directory, &commands);
    let locked = lock_directory(&directory);
    let file = File::options().write(true).open(&directory.list_files("segment")[0]).unwrap();
    // Without this file, as after an earlier release, nothing shows how much was synced.
    fs::remove_file(&directory.list_files("synced")[0]).unwrap();
    let mut prefixes = Vec::new();
    for length in (132..file.metadata().unwrap().len()).rev() {
        file.set_len(length).unwrap();
        prefixes.push(find_prefix(&commands, &read_contents(&locked).unwrap()).unwrap());
    }
    prefixes.dedup();
    assert_eq!(prefixes, [10, 8, 7, 6, 5, 3, 2, 1, 0]);
}

#[test]
fn truncated_or_missing_sealed_segment_is_an_error() {
    let directory = DataDirectory::new();
    execute_commands(&directory, &build_log_commands(Round(1)..=Round(12), 3000));
    let (locked, (path, bytes)) = (lock_directory(&directory), &read_segments(&directory)[1]);
    fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
    let message = read_contents(&locked).unwrap_err().to_string();
    assert!(message.contains("0000000002.segment is corrupt"), "{message}");
    fs::remove_file(path).unwrap();
    let message = read_contents(&locked).unwrap_err().to_string();
    assert!(message.contains("log segment 2 is missing"), "{message}");
}

/// What a power loss leaves of one unsynced sector.
#[derive(Clone, Copy, Debug)]
enum SectorOutcome {
    Written,
    Dropped,
    Garbled,
}

/// Applies `outcomes` to the writes of the sync that turned `old_segments` into the current ones.
fn cut_power(
    directory: &DataDirectory,
    old_segments: &[(PathBuf, Vec<u8>)],
    outcomes: &[SectorOutcome],
) {
    let mut segments = read_segments(directory).into_iter().enumerate();
    let (position, (path, mut bytes)) =
        segments.find(|(position, segment)| old_segments.get(*position) != Some(segment)).unwrap();
    segments.for_each(|(_, (later_path, _))| fs::remove_file(later_path).unwrap());
    // The last page with data holds the marker that follows the last sync.
    let find_marker = |bytes: &[u8]| {
        bytes.chunks(4096).rposition(|page| page.iter().any(|&byte| byte != 0)).unwrap_or(0) * 4096
    };
    bytes.truncate(find_marker(&bytes));
    let unsynced = &mut bytes[find_marker(&old_segments[position].1)..];
    for (sector, outcome) in unsynced.chunks_mut(512).zip(outcomes) {
        match outcome {
            SectorOutcome::Written => {}
            SectorOutcome::Dropped => sector.fill(0),
            SectorOutcome::Garbled => sector.reverse(),
        }
    }
    fs::write(path, bytes).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn power_loss_during_a_sync_keeps_the_synced_commands(
        synced_rounds in 0..8_usize,
        outcomes in prop::collection::vec(prop_oneof![
            8 => Just(SectorOutcome::Written),
            1 => Just(SectorOutcome::Dropped),
            1 => Just(SectorOutcome::Garbled),
        ], 24),
    ) {
        let (directory, commands) = (DataDirectory::new(), build_log_commands(Round(1)..=Round(9), 3000));
        let synced_count = synced_rounds * 5;
        let mut writer = directory.open_storage().unwrap().1;
        writer.execute(commands[..synced_count].to_vec()).unwrap();
        let old_segments = read_segments(&directory);
        let synced_end_path = &directory.list_files("synced")[0];
        let old_synced_end = fs::read(synced_end_path).unwrap();
        writer.execute(commands[synced_count..][..5].to_vec()).unwrap();
        drop(writer);
        cut_power(&directory, &old_segments, &outcomes);
        // It is written only after the sync of the segment has returned.
        fs::write(synced_end_path, old_synced_end).unwrap();

        execute_commands(&directory, &[]);
        let prefix = find_prefix(&commands, &read_contents(&lock_directory(&directory)).unwrap());
        prop_assert!(prefix >= Some(synced_count), "{prefix:?} commands remain");
        execute_commands(&directory, &commands[prefix.unwrap()..]);
        let contents = read_contents(&lock_directory(&directory)).unwrap();
        prop_assert!(contents == compute_contents(&commands));
    }
}

#[test]
fn pruning_keeps_the_limit_and_what_a_restart_needs() {
    let directory = DataDirectory::new();
    Storage::initialize(directory.path(), &CHAIN, OWNER).unwrap();
    let (storage, mut writer) = directory.open_storage().unwrap();
    let commands = build_log_commands(Round(1)..=Round(300), 500);
    writer.execute(commands.clone()).unwrap();
    storage.archive(Vec::new()).unwrap();
    assert!(
        storage.read_commit(CommitIndex(1)).unwrap().is_some(),
        "without a snapshot everything is needed"
    );

    storage.archive(vec![ArchiveCommand::SaveSnapshot(build_snapshot_at(Round(250), 10))]).unwrap();
    let restarted = directory.copy_files();
    let mut expected = compute_contents(&commands);
    expected.blocks.retain(|logged| logged.block.round() >= 140);
    for storage in [&storage, &restarted.open_storage().unwrap().0] {
        assert_eq!(storage.read_signing_floor().unwrap(), Some(Round(0)));
        assert!(storage.read_blocks(Round(140)).unwrap() == expected.blocks);
        assert_eq!(storage.read_summaries(CommitIndex(100), 1).unwrap(), []);
        for (&index, bytes) in &expected.commits {
            match storage.read_commit(index).unwrap() {
                Some(actual) => assert!(index > 130 && actual == *bytes, "commit {index}"),
                None => assert!(index <= 140, "commit {index} was pruned"),
            }
        }
    }

    storage.archive(vec![ArchiveCommand::SaveSnapshot(build_snapshot_at(Round(500), 10))]).unwrap();
    let file_counts = ["segment", "partial"].map(|extension| directory.list_files(extension).len());
    assert_eq!(file_counts, [(MAX_LOG_BYTES / (32 << 10)) as usize - 1, 1]);
}

#[test]
fn log_shrinks_to_a_lowered_limit() {
    let directory = DataDirectory::new();
    let (_, mut writer) = Storage::open(directory.path(), &CHAIN, OWNER, 8 << 20).unwrap();
    writer.execute(build_log_commands(Round(1)..=Round(10), 500)).unwrap();
    drop(writer);
    let (storage, mut writer) = directory.open_storage().unwrap();
    for round in (20..=200).step_by(10) {
        writer.execute(build_log_commands(Round(round - 9)..=Round(round), 500)).unwrap();
        let snapshot = build_snapshot_at(Round(round + 200), 10);
        storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot)]).unwrap();
    }
    let paths = ["segment", "partial"].map(|extension| directory.list_files(extension)).concat();
    let byte_count: u64 = paths.iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(byte_count <= MAX_LOG_BYTES * 9 / 8, "the log has {byte_count} bytes");
}

#[test]
fn old_records_of_a_reused_file_stay_invisible() {
    let directory = DataDirectory::new();
    let (storage, mut writer) = directory.open_storage().unwrap();
    // Equal blocks put the old records of a file at the offsets that the new ones will have.
    let build_append = |round| LogCommand::AppendBlock(build_block(Round(round), 0, 3000).into());
    let mut reused_count = 0;
    for round in 1..=200 {
        let spare_count = directory.list_files("partial").len();
        writer.execute([build_append(round), LogCommand::Sync]).unwrap();
        reused_count += spare_count - directory.list_files("partial").len();
        let restarted = directory.copy_files();
        let blocks = restarted.open_storage().unwrap().0.read_blocks(Round(0)).unwrap();
        let rounds = blocks.iter().rev().map(|logged| logged.block.round().0);
        assert!(rounds.eq((1..=round).rev().take(blocks.len().max(1))), "round {round}");
        storage
            .archive(vec![ArchiveCommand::SaveSnapshot(build_snapshot_at(Round(900), 10))])
            .unwrap();
    }
    assert!(reused_count > 10, "only {reused_count} files were reused");
}

#[test]
fn commit_below_the_last_is_refused() {
    let directory = DataDirectory::new();
    execute_commands(&directory, &build_log_commands(Round(5)..=Round(6), 10));
    let error = directory
        .open_storage()
        .unwrap()
        .1
        .execute(build_log_commands(Round(1)..=Round(1), 10))
        .unwrap_err();
    assert!(error.to_string().contains("commit 1 cannot follow commit 6"), "{error}");
}

/// A limit on the file size stands in for a full disk. It applies to a whole process, so this test
/// runs its writing half in a child.
#[test]
fn full_disk_stops_the_writer_and_keeps_the_synced_commands() {
    const DIRECTORY_VARIABLE: &str = "PROOFLEDGER_TEST_FULL_DIRECTORY";
    let commands = build_log_commands(Round(1)..=Round(3), 10);
    if let Some(path) = std::env::var_os(DIRECTORY_VARIABLE) {
        let (storage, mut writer) =
            Storage::open(path.as_ref(), &CHAIN, OWNER, MAX_LOG_BYTES).unwrap();
        writer.execute(commands).unwrap();
        let error = writer.execute(build_log_commands(Round(4)..=Round(4), 3 << 20)).unwrap_err();
        assert!(error.to_string().contains("0000000001.segment: File too large"), "{error}");
        assert!(matches!(writer.execute([LogCommand::Sync]), Err(StorageError::PreviousFailure)));
        let error = storage
            .archive(vec![ArchiveCommand::SaveSnapshot(build_snapshot_at(Round(3), 3 << 20))])
            .unwrap_err();
        assert!(error.to_string().contains("0000000000.state: File too large"), "{error}");
        return assert_eq!(storage.get_last_summary_index(), 3);
    }
    let directory = DataDirectory::new();
    let output = Command::new("sh")
        .args(["-c", r#"trap '' XFSZ; ulimit -f 2048; exec "$0" full_disk_stops"#])
        .arg(std::env::current_exe().unwrap())
        .env(DIRECTORY_VARIABLE, directory.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    assert_eq!(directory.open_storage().unwrap().0.read_snapshot_checkpoint().unwrap(), None);
    assert!(directory.list_files("partial").is_empty());
    assert!(read_contents(&lock_directory(&directory)).unwrap() == compute_contents(&commands));
}

#[test]
fn damage_to_the_last_synced_batch_is_reported_after_a_power_loss() {
    let directory = DataDirectory::new();
    let (_, mut writer) = directory.open_storage().unwrap();
    let block = build_block(Round(1), 0, 100);
    writer.execute([LogCommand::AppendBlock(block.clone().into()), LogCommand::Sync]).unwrap();
    drop(writer);
    let (path, encoding) = (&directory.list_files("segment")[0], encode(&block));
    let mut bytes = std::fs::read(path).unwrap();
    let offset = bytes.windows(encoding.len()).position(|window| window == encoding).unwrap();
    bytes[offset] ^= 1;
    // The power loss drops the marker, which no sync has covered yet.
    bytes[offset + encoding.len()..].fill(0);
    std::fs::write(path, bytes).unwrap();
    assert!(matches!(directory.open_storage(), Err(StorageError::Corrupt { .. })));
}

#[test]
fn truncated_or_missing_last_segment_is_an_error() {
    let directory = DataDirectory::new();
    execute_commands(&directory, &build_log_commands(Round(1)..=Round(9), 10));
    let (locked, (path, bytes)) = (lock_directory(&directory), &read_segments(&directory)[1]);
    for length in [Some(4096), Some(10), None] {
        length
            .map_or_else(|| fs::remove_file(path), |length| fs::write(path, &bytes[..length]))
            .unwrap();
        let message = read_contents(&locked).unwrap_err().to_string();
        assert!(message.contains("0000000002.segment is corrupt"), "{message}");
    }
}
