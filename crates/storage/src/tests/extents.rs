//! The extents of recent challenges.

use proofledger_types::api::PublishedExtent;
use proofledger_types::compact::ExtentProof;
use proofledger_types::*;
use proofledger_validator::{ArchiveCommand, LogCommand};

use super::fixtures::*;
use crate::Storage;

fn build_extent(challenge: u64, byte_count: usize) -> PublishedExtent {
    let content = SlotContent { commitment: Digest::default(), size_bytes: 1 << 20 };
    let proof = ExtentProof((0..byte_count).map(|index| (index % 251) as u8).collect());
    PublishedExtent {
        challenge: ChallengeId(challenge),
        slot: SlotId(1),
        content,
        extent_index: 2,
        proof,
    }
}

/// Record `i` is at `rounds[i]`, closes challenge `i`, and covers the challenges up to `i + 1`.
fn build_records(rounds: &[u64]) -> Vec<CheckpointRecord> {
    let mut previous_digest = CHAIN.id();
    let build_record = |(&round, index): (&u64, u64)| {
        let checkpoint = Checkpoint {
            index: CheckpointIndex(index + 1),
            previous_digest,
            round: Round(round),
            challenge_count: index + 2,
            closed_challenge_start: ChallengeId(index),
            closed_challenge_end: ChallengeId(index + 1),
            ..Checkpoint::default()
        };
        previous_digest = checkpoint.compute_digest();
        CheckpointRecord { checkpoint, ..Default::default() }
    };
    rounds.iter().zip(0..).map(build_record).collect()
}

fn archive_extents(storage: &Storage, challenges: impl Iterator<Item = u64>) {
    let commands = challenges.map(|it| ArchiveCommand::AddExtent(build_extent(it, 65_800).into()));
    storage.archive(commands.collect()).unwrap();
}

fn list_stored(storage: &Storage) -> Vec<u64> {
    let read_extent = |id| storage.history().read_extent(ChallengeId(id)).unwrap();
    let extents = (0..10).filter_map(read_extent);
    let extents = extents.inspect(|it| assert!(*it == build_extent(it.challenge.0, 65_800)));
    extents.map(|extent| extent.challenge.0).collect()
}

#[test]
fn extent_is_kept_for_ten_windows_after_the_close_of_its_challenge() {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    archive_extents(&storage, [0, 1, 9].into_iter());
    let expected: [&[u64]; _] = [&[0, 1, 9], &[0, 1, 9], &[0, 1, 9], &[1, 9], &[9]];
    for (record, expected) in build_records(&[100, 200, 6100, 6110, 90_000]).iter().zip(expected) {
        storage.archive(vec![build_record_command(record)]).unwrap();
        assert_eq!(list_stored(&storage), expected, "round {}", record.checkpoint.round);
    }
}

#[test]
fn extent_of_an_abandoned_challenge_is_removed_or_replaced() {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    storage
        .archive(build_records(&[10, 20, 30]).iter().map(build_record_command).collect())
        .unwrap();
    archive_extents(&storage, 0..5);
    storage.archive(vec![build_record_command(&build_records(&[10, 25])[1])]).unwrap();
    assert_eq!(list_stored(&storage), [0, 1]);

    let shorter = build_extent(1, 40);
    storage.archive(vec![ArchiveCommand::AddExtent(shorter.clone().into())]).unwrap();
    assert_eq!(storage.history().read_extent(ChallengeId(1)).unwrap(), Some(shorter));
}

/// No start replays the commits before an installed snapshot. The evaluator can still be at them.
#[test]
fn extents_survive_a_crash_after_a_snapshot_is_installed() {
    let directory = DataDirectory::new();
    let (storage, mut writer) = directory.open_storage().unwrap();
    let list_after_crash = || list_stored(&directory.copy_files().open_storage().unwrap().0);
    archive_extents(&storage, 0..1);
    assert_eq!(list_after_crash(), [0; 0], "the replay restores it");
    let snapshot = build_snapshot(build_records(&[10, 20, 30]).remove(2).checkpoint, 10);
    writer.execute([LogCommand::InstallSnapshot(snapshot), LogCommand::Sync]).unwrap();
    assert_eq!(list_after_crash(), [0]);
    archive_extents(&storage, 1..2);
    assert_eq!(list_after_crash(), [0, 1]);
}
