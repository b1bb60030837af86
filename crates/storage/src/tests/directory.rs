//! Which directories can be initialized and opened.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use procfs::FromRead;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{CommitIndex, Round, ValidatorId};
use proofledger_validator::{ArchiveCommand, LogCommand, Store};
use rustix::fs::{Advice, fadvise};

use super::fixtures::*;
use crate::directory::Directory;
use crate::record_file::RecordWriter;
use crate::{StoppedDirectory, Storage, StorageError};

#[test]
fn only_an_initialized_directory_may_sign_from_the_start() {
    let (directory, missing) = (DataDirectory::new(), DataDirectory::new());
    let read_floor = |directory: &DataDirectory| {
        directory.open_storage().unwrap().0.read_signing_floor().unwrap()
    };
    fs::remove_dir(missing.path()).unwrap();
    Storage::initialize(directory.path(), &CHAIN, OWNER).unwrap();
    assert_eq!((read_floor(&directory), read_floor(&missing)), (Some(Round(0)), None));

    for used in [&directory, &missing] {
        let outcome = Storage::initialize(used.path(), &CHAIN, OWNER);
        assert!(matches!(outcome, Err(StorageError::AlreadyInitialized(_))));
    }
    fs::remove_file(&directory.list_files("segment")[0]).unwrap();
    assert_eq!(read_floor(&directory), None);
}

/// The lock belongs to an open file, so a second opener in this process acts as a second process.
#[test]
fn directory_in_use_is_refused() {
    let directory = DataDirectory::new();
    let opened = directory.open_storage().unwrap();
    assert!(matches!(directory.open_storage(), Err(StorageError::InUse(_))));
    assert!(matches!(
        Storage::initialize(directory.path(), &CHAIN, OWNER),
        Err(StorageError::InUse(_))
    ));
    drop(opened);
    assert!(directory.open_storage().is_ok());
}

/// To the process, this is the same as a volume that is mounted over the directory.
#[test]
fn replaced_directory_stops_all_writes_and_stays_unchanged() {
    let (directory, volume) = (DataDirectory::new(), DataDirectory::new());
    for each in [&directory, &volume] {
        let mut writer = each.open_storage().unwrap().1;
        writer.execute(build_log_commands(Round(2)..=Round(4), 100)).unwrap();
    }
    let read_files = |path: &Path| -> BTreeMap<_, _> {
        let entries = fs::read_dir(path).unwrap().map(Result::unwrap);
        entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
    };
    let expected_files = read_files(volume.path());
    let (storage, mut writer) = directory.open_storage().unwrap();
    let hidden = DataDirectory::new();
    fs::rename(directory.path(), hidden.path()).unwrap();
    fs::rename(volume.path(), directory.path()).unwrap();

    let results = [
        writer.execute(build_log_commands(Round(5)..=Round(200), 10_000)),
        storage.archive(vec![ArchiveCommand::Sync]),
    ];
    // Reads, and the writes of a step that has already begun, reach the directory that was locked.
    assert!(storage.read_commit(CommitIndex(4)).unwrap().is_some());
    let path = storage.directory.get_file_path(9, "handover");
    storage.directory.create_file(&path, |_| Ok(())).unwrap();
    drop((storage, writer));
    assert!(read_files(directory.path()) == expected_files);
    assert!(hidden.path().join("0000000009.handover").exists());
    for result in results {
        let message = result.unwrap_err().to_string();
        assert!(message.starts_with(directory.path().to_str().unwrap()), "{message}");
        assert!(message.contains("a volume was mounted over it"), "{message}");
    }
}

#[test]
fn another_chain_validator_or_version_is_refused() {
    let directory = DataDirectory::new();
    Storage::initialize(directory.path(), &CHAIN, ValidatorId(1)).unwrap();
    assert!(matches!(directory.open_storage(), Err(StorageError::WrongValidator { .. })));
    let outcome = Storage::open(directory.path(), &build_chain(TestnetSeed(2)), ValidatorId(1), 0);
    assert!(matches!(outcome, Err(StorageError::WrongChain { .. })));

    let mut writer = RecordWriter::open(directory.path().join("identity"), 0, 0).unwrap();
    writer.append_record(&6_u32).and_then(|()| writer.flush_buffer()).unwrap();
    assert!(matches!(
        directory.open_storage(),
        Err(StorageError::UnsupportedVersion { actual: 6, .. })
    ));
}

#[test]
fn damaged_or_missing_identity_is_an_error() {
    let directory = DataDirectory::new();
    Storage::initialize(directory.path(), &CHAIN, OWNER).unwrap();
    let is_corrupt = || matches!(directory.open_storage(), Err(StorageError::Corrupt { .. }));
    let path = directory.path().join("identity");
    assert_damage_is_detected(&path, is_corrupt);
    fs::remove_file(path).unwrap();
    assert!(is_corrupt());
}

/// Returns whether this thread causes disk input by reading the file at `path`.
fn is_read_from_disk(path: &Path) -> bool {
    let count_bytes = || procfs::process::Io::from_file("/proc/thread-self/io").unwrap().read_bytes;
    let initial_count = count_bytes();
    fs::read(path).unwrap();
    count_bytes() > initial_count
}

/// After a failed sync, the page cache holds bytes that no later sync writes. After a copy, it holds
/// bytes that are not synced yet.
#[test]
fn every_file_is_read_from_the_disk_after_a_restart() {
    let directory = DataDirectory::new();
    drop(directory.open_storage().unwrap());
    let file = fs::File::open(&directory.list_files("segment")[0]).unwrap();
    fadvise(&file, 0, None, Advice::DontNeed).unwrap();
    // It is false on a file system in memory.
    let has_disk = is_read_from_disk(&directory.list_files("segment")[0]);
    let copy = directory.copy_files();
    fs::write(copy.path().join("0000000001.snapshot"), [1]).unwrap();
    drop(Directory::open(copy.path(), CHAIN.id(), OWNER).unwrap());
    let paths = Vec::from_iter(fs::read_dir(copy.path()).unwrap().map(|it| it.unwrap().path()));
    assert_eq!(paths.len(), 6, "{paths:?}");
    for path in paths {
        assert_eq!(is_read_from_disk(&path), has_disk, "{}", path.display());
    }
}

#[test]
fn source_that_awaits_the_move_of_its_abandoned_data_is_refused() {
    let source = DataDirectory::new();
    source.open_storage().unwrap().0.mark_abandoned(&[]).unwrap();
    let outcome = StoppedDirectory::open(source.path(), &CHAIN);
    assert!(matches!(outcome, Err(StorageError::AbandonedSource(_))));
}

/// `recover` of release 0.4.0 was interrupted before or after it had removed the old files.
#[test]
fn interrupted_import_of_an_earlier_release_is_completed() {
    for name in ["import.accepted", "import.moving"] {
        let (directory, imported) = (DataDirectory::new(), DataDirectory::new());
        let mut writer = imported.open_storage().unwrap().1;
        writer.execute(build_log_commands(Round(2)..=Round(4), 100)).unwrap();
        drop(writer);
        if name == "import.accepted" {
            drop(directory.open_storage().unwrap());
        }
        fs::rename(imported.path(), directory.path().join(name)).unwrap();
        let storage = directory.open_storage().unwrap().0;
        assert!(storage.read_commit(CommitIndex(4)).unwrap().is_some(), "{name}");
        assert!(!directory.path().join(name).exists());
    }
}

#[test]
fn used_bytes_include_the_data_of_an_abandoned_history() {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    let snapshot = build_snapshot_at(Round(1), 8 << 20);
    storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot)]).unwrap();
    storage.mark_abandoned(&[]).unwrap();
    drop(storage);
    let storage = directory.open_storage().unwrap().0;
    assert!(storage.measure_used_bytes().unwrap() > 8 << 20);
    fs::remove_dir_all(directory.path().join("abandoned-1")).unwrap();
    assert!(storage.measure_used_bytes().unwrap() < 8 << 20);
}

#[test]
fn outage_history_survives_a_restart_and_its_damage_prevents_no_start() {
    use proofledger_validator::{Coverage, OutageHistory, ProbeScope};

    let directory = DataDirectory::new();
    let read_history = || directory.open_storage().unwrap().0.read_outage_history().unwrap();
    assert_eq!(read_history(), OutageHistory::default());
    for provider_count in [128, 7] {
        let providers = (0..provider_count).map(|id| (proofledger_types::ProviderId(id), id == 1));
        let history = OutageHistory {
            providers: providers.collect(),
            probe_scope: ProbeScope::AllProviders,
            coverage: Coverage::Inherited { is_witnessed: true },
        };
        let command = LogCommand::SaveOutageHistory(history.clone());
        directory.open_storage().unwrap().1.execute([command, LogCommand::Sync]).unwrap();
        assert_eq!(read_history(), history);
    }
    // The second record has 10 bytes, and the file of release 0.5.0 ends before it.
    let (history, path) = (read_history(), directory.path().join("outage-history"));
    let contents = fs::read(&path).unwrap();
    let released_coverage = Coverage::Complete(proofledger_types::Round::MAX);
    for (cut_bytes, coverage) in [(1, Coverage::Partial), (10, released_coverage)] {
        fs::write(&path, &contents[..contents.len() - cut_bytes]).unwrap();
        assert_eq!(read_history(), OutageHistory { coverage, ..history.clone() });
    }
    for contents in [&[][..], &[7; 40]] {
        fs::write(&path, contents).unwrap();
        assert_eq!(read_history(), OutageHistory::default());
    }
}
