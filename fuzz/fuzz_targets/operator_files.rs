//! Edits the files that operators exchange: an export, a bundle, and the database of a history archive.

#![no_main]

#[allow(dead_code, reason = "the fuzz target needs only a recorded history")]
#[path = "../../crates/validator/tests/validator/cluster.rs"]
mod cluster;
mod edits;

use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;

use proofledger_migrate::*;
use proofledger_storage::{History, StoppedDirectory};
use proofledger_types::*;
use tempfile::TempDir;

use edits::{Edit, apply_edits};

const ARCHIVE_FILE: &str = "archive.redb";

struct Files {
    network: Network,
    /// A stopped data directory.
    directory: TempDir,
    export: Vec<u8>,
    bundle: Vec<u8>,
    records: Vec<CheckpointRecord>,
    /// The name and the contents of each file of an archive of `records`.
    archive: Vec<(PathBuf, Vec<u8>)>,
}

static FILES: LazyLock<Files> = LazyLock::new(|| {
    let recorded = cluster::Network::record_history(&cluster::Network::new(&[Stake(1); 4]));
    let history = recorded.storage.history();
    let read_record = |index| history.read_record(CheckpointIndex(index)).unwrap();
    let records = Vec::from_iter((1..).map_while(read_record));
    let cluster::Network { chain, registry, directory, storage, writer, .. } = recorded;
    drop((storage, writer));
    let network = Network { chain, registry };
    let log = replay_directory(&network, &directory);
    let export = encode(&log.export);
    let (bundle, _) = BundleBuilder::new(network.clone(), log).and_then(finish_bundle).unwrap();
    let archive = write_archive(&records);
    Files { network, directory, export, bundle: encode(&bundle), records, archive }
});

fn replay_directory(network: &Network, directory: &TempDir) -> ReplayedLog {
    let stopped = StoppedDirectory::open(directory.path(), &network.chain).unwrap();
    ReplayedLog::new(network, stopped.read_contents(&network.chain).unwrap(), &[]).unwrap()
}

fn finish_bundle(builder: BundleBuilder) -> Result<(Bundle, Base), RestartError> {
    builder.finish(RestartRequest {
        kind: RestartKind::Recovery,
        requires_upgrade: false,
        incarnation_id: Digest::default(),
        generation: None,
        known_generation: 0,
        grace_rounds: None,
        selected_operations: Vec::new(),
        periods: PeriodEvidence::default(),
    })
}

fn write_archive(records: &[CheckpointRecord]) -> Vec<(PathBuf, Vec<u8>)> {
    let directory = TempDir::new().unwrap();
    let history = History::open(&directory.path().join(ARCHIVE_FILE)).unwrap();
    let mut writer = history.begin_write().unwrap();
    records.iter().for_each(|record| writer.insert_record(record).unwrap());
    writer.commit_durably().unwrap();
    drop(history);
    let entries = fs::read_dir(&directory).unwrap().map(Result::unwrap);
    let mut files =
        Vec::from_iter(entries.map(|it| (it.file_name().into(), fs::read(it.path()).unwrap())));
    files.sort();
    files
}

/// Does what `prepare` does with the export of another validator.
fn add_export(export: Export) -> Result<Manifest, RestartError> {
    let log = replay_directory(&FILES.network, &FILES.directory);
    let mut builder = BundleBuilder::new(FILES.network.clone(), log)?;
    builder.add_export(export)?;
    Ok(finish_bundle(builder)?.1.close_epoch())
}

/// Asserts that an archive in which one file has `edits` yields no record but the stored ones.
fn check_archive(file_index: usize, edits: &[Edit]) {
    let directory = TempDir::new().unwrap();
    for (index, (name, bytes)) in FILES.archive.iter().enumerate() {
        let edits = if index == file_index % FILES.archive.len() { edits } else { &[] };
        fs::write(directory.path().join(name), apply_edits(bytes, edits)).unwrap();
    }
    let Ok(history) = History::open(&directory.path().join(ARCHIVE_FILE)) else { return };
    for expected in &FILES.records {
        if let Ok(Some(record)) = history.read_record(expected.checkpoint.index) {
            assert_eq!(record, *expected);
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let (kind, edits) = input;
    match kind % 3 {
        0 => _ = decode(&apply_edits(&FILES.export, &edits)).map(add_export),
        1 => {
            _ = decode(&apply_edits(&FILES.bundle, &edits))
                .map(|bundle| Base::new(&FILES.network, &bundle).map(Base::close_epoch))
        }
        _ => check_archive(usize::from(kind / 3), &edits),
    }
});
