//! Saving, retaining and reading snapshots.

use proofledger_types::{CheckpointIndex, Limits, Round, ValidatorId};
use proofledger_validator::{
    ArchiveCommand, BlobId, CatchUpRequest, CatchUpResponse, PeerMessage, Store, serve_request,
};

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
    let limits = Limits { blob_chunk_bytes: 60, ..Limits::default() };
    let count_served_bytes = |peer, index, offset| {
        let request =
            CatchUpRequest::Chunk { blob: BlobId::Snapshot(CheckpointIndex(index)), offset };
        match serve_request(&*storage, ValidatorId(peer), &request, &limits).unwrap() {
            PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { bytes, .. }) => {
                Some(bytes?.len())
            }
            message => panic!("expected a chunk, got {message:?}"),
        }
    };
    save_snapshot(10);
    assert_eq!(count_served_bytes(0, 10, 0), Some(60));
    // Another peer completes the same snapshot, and starts the next.
    assert_eq!(count_served_bytes(1, 10, 60), Some(40));
    save_snapshot(20);
    assert_eq!(count_served_bytes(1, 20, 0), Some(60));
    [30, 40, 50].into_iter().for_each(save_snapshot);
    assert_eq!(directory.list_files("snapshot").len(), 4);
    assert_eq!(count_served_bytes(0, 10, 60), Some(40));
    assert_eq!(count_served_bytes(1, 50, 0), Some(60));
    save_snapshot(60);
    assert_eq!((count_served_bytes(0, 10, 0), directory.list_files("snapshot").len()), (None, 2));
    // Peer 1 still pins one. Each further one is pinned by another peer, within the byte limit.
    for peer in 7..20 {
        save_snapshot(10 * u64::from(peer));
        assert_eq!(count_served_bytes(peer, 10 * u64::from(peer), 0), Some(60));
    }
    assert_eq!(directory.list_files("snapshot").len(), 1 + 13);
}

#[test]
fn snapshots_whose_pins_are_released_at_once_are_removed_over_several_saves() {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    let save_snapshot = |index| {
        let snapshot = build_snapshot_at(Round(index), 100);
        storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot)]).unwrap();
        directory.list_files("snapshot").len()
    };
    for peer in 1..=12 {
        assert_eq!(save_snapshot(peer.into()), usize::from(peer));
        storage.set_snapshot_pin(ValidatorId(peer), Some(CheckpointIndex(peer.into())));
    }
    (1..=12).for_each(|peer| storage.set_snapshot_pin(ValidatorId(peer), None));
    assert_eq!([13, 14, 15, 16].map(save_snapshot), [8, 4, 2, 2]);
    assert_eq!(storage.read_snapshot_checkpoint().unwrap().unwrap().checkpoint.index, 16);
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
