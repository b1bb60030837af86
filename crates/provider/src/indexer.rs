//! Computes the commitments of the files below some directories.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf, absolute};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result};
use futures::future::join_all;
use proofledger_types::compact::CommitmentKind;
use proofledger_types::{Digest, ProofScheme, Round, SlotContent, SlotId};

use crate::catalog::{CatalogCursor, FileVersion};
use crate::content_key::{ContentKey, TREE_SCHEMES};
use crate::directory::DirectoryEntry;
use crate::disk::{Class, Demand, Job, Scheduler, WirePath};
use crate::file_index::FileIndex;
use crate::jobs::{
    CreateDirectory, IndexFile, IndexedFile, LinkTrees, ReadCatalog, ReadFingerprint,
};
use crate::trees::{MAX_SMALL_FILE_BYTES, TreeStore};
use crate::tuple_budget::{TupleBudget, read_cache_budget_bytes};
use crate::walk::{DirectoryWalk, walk_directories};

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
    pub(crate) fn start_scheduler(&self) -> Result<Arc<Scheduler>> {
        Ok(Scheduler::start(self.build_launcher_command, &self.list_roots()?)?)
    }

    pub(crate) fn list_roots(&self) -> std::io::Result<Vec<PathBuf>> {
        self.directories.iter().map(absolute).collect()
    }

    /// Returns a job that gives `file` its tuple tree, and protects the summary with `roots`.
    pub(crate) fn build_tuple_job(
        &self,
        file: &Path,
        catalog: &FileIndex,
        roots: &[PathBuf],
    ) -> IndexFile {
        let roots = roots.iter().map(|root| WirePath(root.as_path().into()));
        IndexFile {
            kind: CommitmentKind::Tuple,
            store: self.state_directory.map(TreeStore::new),
            known: catalog.get_record(file).filter(|it| !catalog.shares_salt(it)).cloned(),
            protecting_directories: Some(roots.collect()),
            ..IndexFile::new(file, ProofScheme::Compact)
        }
    }

    /// Returns `None` without a state directory.
    pub(crate) async fn run_state_job<J: Job>(
        &self,
        scheduler: &Arc<Scheduler>,
        job: J,
    ) -> Result<Option<J::Output>> {
        let Some(directory) = self.state_directory else { return Ok(None) };
        let path = absolute(directory)?.into();
        let mut demand = Demand::new(Class::Background, Round::MAX);
        demand.is_state = true;
        let run = scheduler.run_job(&path, demand, &job);
        let result = scheduler.run_until_stall(self.timeout, run).await.flatten();
        let describe_failure = || format!("cannot use the state directory {}", directory.display());
        result.map(Some).with_context(describe_failure)
    }

    pub(crate) async fn read_catalog(&self, scheduler: &Arc<Scheduler>) -> Result<FileIndex> {
        let mut index = FileIndex::default();
        let output = self.run_state_job(scheduler, ReadCatalog(CatalogCursor::default())).await?;
        index.extend(output.into_iter().flat_map(|(records, _)| records));
        Ok(index)
    }
}

/// As many as a volume has workers for hashes.
const MAX_TUPLE_BUILDS: u64 = 8;

pub struct IndexReport {
    /// In order of name. A `compact` content has the keyed commitment.
    pub files: Vec<(DirectoryEntry, SlotContent)>,
    /// The unkeyed commitment for each keyed one.
    pub unkeyed_commitments: HashMap<Digest, Digest>,
    pub failures: Vec<(DirectoryEntry, Error)>,
    /// The unchanged files whose stored tree was lost or damaged.
    pub repaired_count: usize,
}

/// Runs `jobs`, each given with the size of its file. Returns the results in their order.
pub(crate) async fn run_index_jobs(
    scheduler: &Arc<Scheduler>,
    timeout: Duration,
    jobs: &[(u64, IndexFile)],
) -> Vec<Result<IndexedFile>> {
    let run_job = async |(size_bytes, job): &(u64, IndexFile)| {
        let mut demand = Demand::new(Class::Proof, Round::MAX);
        if *size_bytes > MAX_SMALL_FILE_BYTES {
            // A hung file must not hold one of the few workers for long jobs.
            scheduler.run_job(&job.file, demand, &ReadFingerprint).await?;
            demand = Demand::new(Class::Hash, Round::MAX);
        }
        scheduler.run_job(&job.file, demand, job).await
    };
    let budget = TupleBudget::new(read_cache_budget_bytes(), MAX_TUPLE_BUILDS);
    let finish_job = async |item @ (size_bytes, job): &(u64, IndexFile)| {
        let _permit = match job.needs_tuple_tree(*size_bytes) {
            true => budget.acquire_permit(scheduler, &job.file, *size_bytes).await,
            false => None,
        };
        Ok(scheduler.run_until_stall(timeout, run_job(item)).await??)
    };
    join_all(jobs.iter().map(finish_job)).await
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
    let scheduler = source.start_scheduler()?;
    let DirectoryWalk { files, mut failures, .. } =
        walk_directories(&scheduler, source.directories, source.timeout).await;
    let catalog = source.read_catalog(&scheduler).await?;
    source.run_state_job(&scheduler, CreateDirectory).await?;
    let store = source.state_directory.map(TreeStore::new);
    let assigned: HashSet<_> = assigned.flat_map(ContentKey::list_for_commitment).collect();
    let list_schemes = |plain| {
        let mut schemes = TREE_SCHEMES.to_vec();
        schemes.retain(|&scheme| assigned.contains(&ContentKey::from_file(scheme, plain)));
        schemes
    };
    let build_job = |(file, version): &(DirectoryEntry, FileVersion)| {
        // The tree that is named by a shared salt may be the other file's.
        let known = catalog.find_hash(&file.path, *version).filter(|it| !catalog.shares_salt(it));
        let schemes = known.map(|record| list_schemes(record.get_content())).unwrap_or_default();
        let job = IndexFile::new(&file.path, schemes.first().copied().unwrap_or(default_scheme));
        (version.size_bytes, IndexFile { store: store.clone(), known: known.cloned(), ..job })
    };
    let jobs: Vec<_> = files.iter().map(build_job).collect();
    let mut results = run_index_jobs(&scheduler, source.timeout, &jobs).await;
    let is_repaired = |((_, job), result): &(&(u64, IndexFile), &Result<IndexedFile>)| {
        job.known.is_some() && result.as_ref().is_ok_and(|indexed| !indexed.was_stored)
    };
    let mut repaired_count = jobs.iter().zip(&results).filter(is_repaired).count();

    // The digest of a file may show that it has a slot under the other scheme.
    let find_other_job = |(index, (size_bytes, job)): (usize, (u64, IndexFile))| {
        let is_other =
            |&scheme: &_| (scheme == ProofScheme::Compact) != (job.scheme == ProofScheme::Compact);
        let scheme =
            list_schemes(results[index].as_ref().ok()?.plain).into_iter().find(is_other)?;
        Some((index, (size_bytes, IndexFile { scheme, ..job })))
    };
    let (indexes, jobs): (Vec<_>, Vec<_>) =
        jobs.into_iter().enumerate().filter_map(find_other_job).unzip();
    let other_results = run_index_jobs(&scheduler, source.timeout, &jobs).await;
    repaired_count += jobs.iter().zip(&other_results).filter(is_repaired).count();
    for (index, result) in indexes.into_iter().zip(other_results) {
        results[index] = result;
    }

    let (mut indexed_files, mut unkeyed_commitments) = (Vec::new(), HashMap::new());
    for ((file, version), result) in files.into_iter().zip(results) {
        match result {
            Ok(indexed) => {
                let content = indexed.compute_keyed_content();
                if content != indexed.content {
                    unkeyed_commitments.insert(content.commitment, indexed.content.commitment);
                }
                indexed_files.push((file, version, content));
            }
            Err(error) => failures.push((file, error)),
        }
    }
    Ok(IndexReport {
        files: remove_aliases(indexed_files),
        unkeyed_commitments,
        failures,
        repaired_count,
    })
}

/// Returns the tuple content of each of `files`, which [`index_directories`] has given that keyed content.
/// Each must have a size with a tuple commitment. With a state directory, it stores their trees, and
/// reads only the files without an intact one. A file whose summary cannot be protected fails, because a
/// slot of genesis is owed without an acceptance.
pub async fn compute_tuple_contents(
    source: FileSource<'_>,
    files: &[(&DirectoryEntry, SlotContent)],
) -> Result<Vec<Result<SlotContent>>> {
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let scheduler = source.start_scheduler()?;
    let catalog = source.read_catalog(&scheduler).await?;
    let roots = source.list_roots()?;
    let build_job = |&(file, keyed): &(&DirectoryEntry, SlotContent)| {
        (keyed.size_bytes, source.build_tuple_job(&file.path, &catalog, &roots))
    };
    let jobs = Vec::from_iter(files.iter().map(build_job));
    let results = run_index_jobs(&scheduler, source.timeout, &jobs).await;
    let get_content = |(result, &(_, keyed)): (Result<IndexedFile>, &(_, SlotContent))| {
        let header = result?.header.filter(|header| header.has_content(keyed));
        header
            .and_then(|it| it.compute_tuple_content())
            .context("the file changed while it was read")
    };
    Ok(results.into_iter().zip(files).map(get_content).collect())
}

/// Gives the stored Bao trees of `slots` the names under which version 0.1 reads them.
pub async fn link_slot_trees(source: FileSource<'_>, slots: Vec<(SlotId, Digest)>) -> Result<()> {
    if source.state_directory.is_some() && !slots.is_empty() {
        let scheduler = source.start_scheduler()?;
        source.run_state_job(&scheduler, LinkTrees(slots)).await?;
    }
    Ok(())
}

/// Keeps one name of each linked file, except that every name that is a slot identifier stays.
fn remove_aliases(
    files: Vec<(DirectoryEntry, FileVersion, SlotContent)>,
) -> Vec<(DirectoryEntry, SlotContent)> {
    let numbered = files.iter().filter(|(file, ..)| file.slot.is_some());
    let mut seen: HashSet<_> = numbered.map(|(_, version, it)| (*version, it.commitment)).collect();
    let is_kept = |(file, version, content): &(DirectoryEntry, FileVersion, SlotContent)| {
        file.slot.is_some() || seen.insert((*version, content.commitment))
    };
    files.into_iter().filter(is_kept).map(|(file, _, content)| (file, content)).collect()
}
