//! Saving, retaining and reading snapshots.

use proofledger_types::{CheckpointIndex, Round};
use proofledger_validator::{ArchiveCommand, Store};

use super::fixtures::*;

#[test]
fn newest_two_snapshots_are_kept() {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    for index in [10, 20, 30, 30, 25] {
        storage
            .archive(vec![ArchiveCommand::SaveSnapshot(build_snapshot_at(Round(index), 100))])
            .unwrap();
    }
    let restarted = directory.copy_files();
    for storage in [storage, restarted.open_storage().unwrap().0] {
        assert_eq!(storage.read_snapshot_checkpoint().unwrap().unwrap().checkpoint.index, 30);
        for (index, is_kept) in [(10, false), (20, true), (25, false), (30, true)] {
            let expected = is_kept.then(|| build_snapshot_at(Round(index), 100).bytes.clone());
            assert_eq!(
                storage.read_snapshot_bytes(CheckpointIndex(index), 0, usize::MAX).unwrap(),
                expected
            );
        }
    }
    assert_eq!(directory.list_files("snapshot").len(), 2);
}

#[test]
fn snapshot_is_kept_until_its_download_ends() {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    let save_snapshot = |index| {
        let snapshot = build_snapshot_at(Round(index), 100);
        storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot)]).unwrap();
    };
    let read_chunk = |offset| storage.read_snapshot_bytes(CheckpointIndex(10), offset, 60).unwrap();
    save_snapshot(10);
    assert_eq!(read_chunk(0).unwrap().len(), 60);
    [20, 30, 40].into_iter().for_each(save_snapshot);
    assert_eq!(directory.list_files("snapshot").len(), 3);
    assert_eq!(read_chunk(60).unwrap().len(), 40);
    save_snapshot(50);
    assert_eq!((read_chunk(0), directory.list_files("snapshot").len()), (None, 2));
}

#[test]
fn any_range_of_a_snapshot_can_be_read() {
    let (directory, snapshot) = (DataDirectory::new(), build_snapshot_at(Round(1), 600_000));
    let storage = directory.open_storage().unwrap().0;
    storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot.clone())]).unwrap();
    let boundaries = [0, 1, 262_143, 262_144, 262_145, 599_999, 600_000, 600_001, usize::MAX];
    for offset in boundaries {
        for max_bytes in boundaries {
            let expected = snapshot.bytes.iter().copied().skip(offset).take(max_bytes).collect();
            let actual =
                storage.read_snapshot_bytes(CheckpointIndex(1), offset as u64, max_bytes).unwrap();
            assert!(actual == Some(expected), "offset {offset}, max_bytes {max_bytes}");
        }
    }
}

#[test]
fn damage_at_any_offset_is_an_error() {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    storage.archive(vec![ArchiveCommand::SaveSnapshot(build_snapshot_at(Round(1), 500))]).unwrap();
    assert_damage_is_detected(&directory.list_files("snapshot")[0], || {
        storage
            .read_snapshot_bytes(CheckpointIndex(1), 0, 1)
            .is_err_and(|error| error.to_string().contains("is corrupt"))
    });
}
