//! Computes the commitments of the files below some directories.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Error, Result};
use proofledger_types::{Digest, ProofScheme, Round, SlotContent, SlotId};

use crate::catalog::{Catalog, CatalogCursor};
use crate::content_key::{ContentKey, TREE_SCHEMES};
use crate::disk::{Demand, JobClass, Scheduler, run_batch};
use crate::file_index::FileIndex;
use crate::jobs::{IndexFile, IndexedFile, ReadFingerprint};
use crate::trees::{MAX_SMALL_FILE_BYTES, TreeStore};
use crate::walk::{DirectoryWalk, FoundFile, walk_directories};
use crate::wire_path::WirePath;

/// The files that a command reads.
pub struct FileSource<'a> {
    pub directories: &'a [PathBuf],
    pub state_directory: Option<&'a Path>,
    /// The command gives up on the remaining files when no read has returned for this long.
    pub timeout: Duration,
    /// Returns the command of a process that calls [`crate::serve_workers`].
    pub build_launcher_command: fn() -> Command,
}

impl FileSource<'_> {
    pub(crate) fn read_catalog(&self) -> Result<FileIndex> {
        let mut index = FileIndex::default();
        if let Some(directory) = self.state_directory {
            index.extend(Catalog::new(directory).read_records(&mut CatalogCursor::default())?);
        }
        Ok(index)
    }
}

pub struct IndexReport {
    /// In order of name.
    pub files: Vec<(FoundFile, SlotContent)>,
    pub failures: Vec<(PathBuf, Error)>,
    /// The unchanged files whose stored tree was lost or damaged.
    pub repaired_count: usize,
}

/// Runs `job`, whose file has `size_bytes`.
pub(crate) async fn run_index_job(
    scheduler: &Arc<Scheduler>,
    size_bytes: u64,
    job: &IndexFile,
) -> Result<IndexedFile> {
    let mut demand = Demand::new(JobClass::Short, Round::MAX);
    if size_bytes > MAX_SMALL_FILE_BYTES {
        // A hung file must not hold one of the few workers for long jobs.
        scheduler.run_job(&job.file, demand, &ReadFingerprint).await?;
        demand = Demand::new(JobClass::Long, Round::MAX);
    }
    Ok(scheduler.run_job(&job.file, demand, job).await?)
}

/// A file gets its content under `default_scheme`, unless it has one of the commitments `assigned`
/// under another scheme. With a state directory, it stores trees and catalog records, verifies the
/// stored trees, and reads only the files that are new, changed or without an intact tree. A file
/// that fails does not affect the others.
pub async fn index_directories(
    source: FileSource<'_>,
    default_scheme: ProofScheme,
    assigned: impl Iterator<Item = Digest>,
) -> Result<IndexReport> {
    let scheduler = Scheduler::start(source.build_launcher_command)?;
    let DirectoryWalk { files, failures, .. } =
        walk_directories(&scheduler, source.directories, source.timeout).await;
    if let Some(path) = source.state_directory {
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
    }
    let (catalog, store) = (source.read_catalog()?, source.state_directory.map(TreeStore::new));
    let assigned: HashSet<_> = assigned.flat_map(ContentKey::list_for_commitment).collect();
    let list_schemes = |plain| {
        let mut schemes = TREE_SCHEMES.to_vec();
        schemes.retain(|&scheme| assigned.contains(&ContentKey::from_file(scheme, plain)));
        schemes
    };
    let index_file = async |file: &FoundFile| {
        let known = catalog.get_record(&file.path).filter(|record| record.version == file.version);
        let schemes = known.map(|record| list_schemes(record.get_content())).unwrap_or_default();
        let scheme = schemes.first().copied().unwrap_or(default_scheme);
        let mut job = IndexFile {
            store: store.clone(),
            known: known.cloned(),
            ..IndexFile::new(WirePath(file.path.clone()), scheme)
        };
        let mut indexed = run_index_job(&scheduler, file.version.size_bytes, &job).await?;
        let mut is_repaired = known.is_some() && !indexed.was_stored;
        for other in list_schemes(indexed.plain) {
            if (other == ProofScheme::Compact) != (scheme == ProofScheme::Compact) {
                job.scheme = other;
                indexed = run_index_job(&scheduler, file.version.size_bytes, &job).await?;
                is_repaired |= known.is_some() && !indexed.was_stored;
            }
        }
        Ok((indexed.content, is_repaired))
    };
    let results = run_batch(&scheduler, source.timeout, files.iter().map(index_file)).await;
    let mut report = IndexReport { files: Vec::new(), failures, repaired_count: 0 };
    for (file, result) in files.into_iter().zip(results) {
        match result {
            Ok((content, is_repaired)) => {
                report.files.push((file, content));
                report.repaired_count += usize::from(is_repaired);
            }
            Err(error) => report.failures.push((file.name, error)),
        }
    }
    remove_aliases(&mut report.files);
    Ok(report)
}

/// Gives the stored Bao trees of `slots` the names under which version 0.1 reads them.
pub fn link_slot_trees(
    state_directory: &Path,
    mut slots: impl Iterator<Item = (SlotId, SlotContent)>,
) -> io::Result<()> {
    let store = TreeStore::new(state_directory);
    slots.try_for_each(|(slot, content)| store.link_tree(slot, content.commitment))
}

/// Keeps one name of each linked file, except that every name that is a slot identifier stays.
fn remove_aliases(files: &mut Vec<(FoundFile, SlotContent)>) {
    let get_key = |(file, content): &(FoundFile, SlotContent)| (file.version, content.commitment);
    let numbered = files.iter().filter(|(file, _)| file.slot.is_some());
    let mut seen: HashSet<_> = numbered.map(get_key).collect();
    files.retain(|entry| entry.0.slot.is_some() || seen.insert(get_key(entry)));
}
