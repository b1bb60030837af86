//! Saving, retaining and reading snapshots.

use std::sync::Arc;

use proofledger_types::{CheckpointIndex, Limits, Round, ValidatorId};
use proofledger_validator::{
    ArchiveCommand, BlobId, CatchUpRequest, CatchUpResponse, PeerMessage, Segment, Snapshot,
    SnapshotBytes, Store, serve_request,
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
            let expected = is_kept.then(|| build_snapshot_at(Round(index), 100).bytes.to_vec());
            assert_eq!(storage.read_snapshot_segment(CheckpointIndex(index), 0).unwrap(), expected);
        }
    }
    assert_eq!(directory.list_files("snapshot").len(), 2);
}

#[test]
fn snapshot_is_kept_until_its_peers_download_another() {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    let save_snapshot = |index| {
        let snapshot = build_snapshot_at(Round(index), 100);
        storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot)]).unwrap();
    };
    let limits = Limits { blob_chunk_bytes: 60, ..Limits::default() };
    let count_served_bytes = |peer, index, offset| {
        let request =
            CatchUpRequest::Chunk { blob: BlobId::Segment(CheckpointIndex(index), 0), offset };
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
    assert_eq!([0, 1].map(|peer| count_served_bytes(peer, 50, 0)), [Some(60); 2]);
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
fn segment_is_written_once_and_kept_while_a_snapshot_lists_it() {
    let directory = DataDirectory::new();
    let build_snapshot = |index: u8, labels: [u8; 3]| {
        let bytes = SnapshotBytes(labels.map(|label| Segment::new(vec![label; 10_000])).into());
        Arc::new(Snapshot { bytes, ..Snapshot::clone(&build_snapshot_at(Round(index.into()), 1)) })
    };
    for (index, labels, written_count, file_count) in
        [(1, [1, 2, 2], 2, 2), (2, [1, 3, 2], 1, 3), (3, [4, 1, 5], 2, 5), (4, [1, 4, 6], 1, 4)]
    {
        let (storage, snapshot) =
            (directory.open_storage().unwrap().0, build_snapshot(index, labels));
        let orphan = directory.path().join("0000000099.state");
        std::fs::write(orphan, "left by a crash").unwrap();
        storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot.clone())]).unwrap();
        assert_eq!(storage.get_written_bytes() / 10_000, written_count, "snapshot {index}");
        assert_eq!(directory.list_files("state").len(), file_count, "snapshot {index}");
        assert!(storage.read_snapshot().unwrap().unwrap().bytes == snapshot.bytes);
        assert_eq!(storage.read_snapshot_segment(CheckpointIndex(index.into()), 3).unwrap(), None);
    }
}

#[test]
fn damage_at_any_offset_is_an_error() {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    storage.archive(vec![ArchiveCommand::SaveSnapshot(build_snapshot_at(Round(1), 500))]).unwrap();
    assert_damage_is_detected(&directory.list_files("state")[0], || {
        storage.read_snapshot().is_err_and(|error| error.to_string().contains("is corrupt"))
    });
    drop(storage);
    assert_damage_is_detected(&directory.list_files("snapshot")[0], || {
        directory.open_storage().is_err_and(|error| error.to_string().contains("is corrupt"))
    });
}
