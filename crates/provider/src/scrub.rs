//! Reads whole files and compares them with the commitments of their slots.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use proofledger_types::compact::{CommitmentKind, IndexHeader, TUPLE_FILE_BYTES};
use proofledger_types::{Digest, Epoch, OwedSlot, ProofScheme, SlotContent, SlotId};
use serde::Serialize;

use crate::catalog::FileRecord;
use crate::content_key::ContentKey;
use crate::directory::DirectoryEntry;
use crate::disk::Scheduler;
use crate::drain::exclude_directory;
use crate::file_index::FileIndex;
use crate::indexer::{FileSource, run_index_jobs};
use crate::jobs::{AppendRecord, IndexFile, IndexedFile, ReadHeaders};
use crate::walk::walk_directories;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum FaultKind {
    Damaged,
    Unreadable,
    Missing,
    /// The file is intact, but its tuple summary would not outlast the drained directory and one loss.
    Unprotected,
}

/// A slot for which no intact file was found.
#[derive(Debug, Serialize)]
pub struct SlotFault {
    pub slot: SlotId,
    pub kind: FaultKind,
    pub file: Option<String>,
    pub cause: String,
}

pub struct ScrubReport {
    pub read_bytes: u64,
    pub faults: Vec<SlotFault>,
    /// The paths that could not be searched.
    pub failures: Vec<(DirectoryEntry, Error)>,
}

type FileContents = HashMap<Arc<Path>, Result<IndexedFile>>;

/// Reads only the files below the directories of `source`, and the targets of the links there. It
/// may run beside the daemon. `epoch` gives the scheme of each slot. With a `drained_directory`, only
/// the files that would outlast it count, the catalog gets their records, and their tuple summaries are
/// protected. Otherwise it writes nothing.
pub async fn scrub_slots(
    source: FileSource<'_>,
    epoch: &Epoch,
    slots: &[OwedSlot],
    drained_directory: Option<&Path>,
) -> Result<ScrubReport> {
    let scheduler = source.start_scheduler()?;
    let mut walk = walk_directories(&scheduler, source.directories, source.timeout).await;
    let mut remaining_roots = None;
    if let Some(directory) = drained_directory {
        remaining_roots =
            Some(exclude_directory((&source, &scheduler), directory, &mut walk).await?);
    }
    let mut index = source.read_catalog(&scheduler).await?;
    let mut paths_by_name: HashMap<_, Vec<_>> = HashMap::new();
    for (file, _) in &walk.files {
        file.slot.map(|slot| index.insert_name(slot, &file.path));
        paths_by_name.entry(file.path.file_name()).or_default().push(&file.path.0);
    }
    let sizes: HashMap<_, _> =
        walk.files.iter().map(|(file, version)| (&file.path.0, version.size_bytes)).collect();
    let failures = walk.failures.iter().filter(|_| drained_directory.is_none());
    let failed_paths: HashSet<&Path> = failures.map(|(it, _)| &**it.path).collect();
    let is_inside = |path: &Arc<Path>| {
        sizes.contains_key(path)
            || path.parent().is_some_and(|parent| walk.directories.contains(parent))
            || path.ancestors().any(|ancestor| failed_paths.contains(ancestor))
    };
    // A copy of a file that the catalog knows elsewhere is recognized by its name.
    let find_inside =
        |path: Arc<Path>| match paths_by_name.get(&path.file_name()).map(Vec::as_slice) {
            _ if is_inside(&path) => Some(path),
            Some(&[copy]) => Some(copy.clone()),
            _ => None,
        };
    let list_candidates = |owed: &OwedSlot| -> Vec<_> {
        let key =
            ContentKey::from_commitment(epoch.get_slot_scheme(owed.slot), owed.content.commitment);
        index.list_candidates(owed.slot, key).into_iter().filter_map(find_inside).collect()
    };
    let is_compact = |owed: &OwedSlot| epoch.get_slot_scheme(owed.slot) == ProofScheme::Compact;
    let contents = slots.iter().filter(|owed| is_compact(owed)).map(|owed| owed.content);
    let contents = contents.filter(|content| TUPLE_FILE_BYTES.contains(&content.size_bytes));
    let headers = source.run_state_job(&scheduler, ReadHeaders(contents.collect())).await?;
    let headers = headers.into_iter().flatten().filter(IndexHeader::has_tuple_tree);
    let mut reader = FileReader {
        scheduler,
        timeout: source.timeout,
        tuple_headers: headers.map(|header| (header.get_content(), header)).collect(),
        contents: HashMap::new(),
        read_bytes: 0,
    };
    let mut faulty = slots.to_vec();

    let mut likely_files = HashMap::new();
    for (owed, path) in slots
        .iter()
        .flat_map(|owed| list_candidates(owed).into_iter().map(move |path| (owed, path)))
    {
        let size_bytes = sizes.get(&path).copied().unwrap_or(owed.content.size_bytes);
        likely_files.entry(path).or_insert((size_bytes, false)).1 |= is_compact(owed);
    }
    reader.read_files(likely_files, &mut faulty, is_compact).await;

    let mut faulty_sizes = HashMap::new();
    for owed in &faulty {
        *faulty_sizes.entry(owed.content.size_bytes).or_default() |= is_compact(owed);
    }
    let faulty_keys: HashSet<_> = faulty
        .iter()
        .flat_map(|owed| ContentKey::list_for_commitment(owed.content.commitment))
        .collect();
    // A file that was read for a `merkle` slot may hold a `compact` one too.
    let may_match = |result: &Result<IndexedFile>| {
        let get_key = |file: &IndexedFile| ContentKey::from_file(ProofScheme::Compact, file.plain);
        result
            .as_ref()
            .is_ok_and(|file| file.plain == file.content && faulty_keys.contains(&get_key(file)))
    };
    let other_files =
        sizes.iter().filter(|&(&path, _)| reader.contents.get(path).is_none_or(may_match));
    let other_files = other_files.filter_map(|(&path, &size_bytes)| {
        Some((path.clone(), (size_bytes, *faulty_sizes.get(&size_bytes)?)))
    });
    reader.read_files(other_files.collect(), &mut faulty, is_compact).await;

    for (file, version) in walk.files.iter().filter(|_| drained_directory.is_some()) {
        let Some(Ok(indexed)) = reader.contents.get(&file.path.0) else { continue };
        let record = FileRecord::new(file.path.clone(), indexed.plain.commitment, *version);
        if index.get_record(&file.path) != Some(&record) {
            source.run_state_job(&reader.scheduler, AppendRecord(record)).await?;
        }
    }

    let plain_paths = reader.contents.iter();
    let plain_paths = plain_paths
        .filter_map(|(path, result)| Some((result.as_ref().ok()?.plain.commitment, path)))
        .collect();
    let describe = |owed| {
        let candidates = list_candidates(owed);
        describe_fault(owed, is_compact(owed), &candidates, &reader.contents, &plain_paths)
    };
    let mut faults = Vec::from_iter(faulty.iter().map(describe));
    if let Some(roots) = remaining_roots {
        let catalog = source.read_catalog(&reader.scheduler).await?;
        faults.extend(reader.protect_summaries((&source, &catalog, &roots), slots).await);
    }
    Ok(ScrubReport { read_bytes: reader.read_bytes, faults, failures: walk.failures })
}

struct FileReader {
    scheduler: Arc<Scheduler>,
    timeout: Duration,
    /// The stored headers with a tuple root, by unkeyed content. They save building that tree again.
    tuple_headers: HashMap<SlotContent, IndexHeader>,
    contents: FileContents,
    read_bytes: u64,
}

impl FileReader {
    /// Protects the summary of each file that has the tuple commitment of one of `slots`.
    async fn protect_summaries(
        &self,
        (source, catalog, roots): (&FileSource<'_>, &FileIndex, &[PathBuf]),
        slots: &[OwedSlot],
    ) -> Vec<SlotFault> {
        let needed = HashSet::<_>::from_iter(slots.iter().map(|owed| owed.content));
        let build_job = |(path, result): (&Arc<Path>, &Result<IndexedFile>)| {
            let content = result.as_ref().ok()?.header?.compute_tuple_content()?;
            let job = source.build_tuple_job(path, catalog, roots);
            needed.contains(&content).then_some((content, (content.size_bytes, job)))
        };
        let (contents, jobs): (Vec<_>, Vec<_>) = self.contents.iter().filter_map(build_job).unzip();
        let results = run_index_jobs(&self.scheduler, self.timeout, &jobs).await;
        let outcomes = contents.into_iter().zip(&jobs).zip(results);
        let failures = HashMap::<_, _>::from_iter(
            outcomes
                .filter_map(|((content, (_, job)), result)| Some((content, (job, result.err()?)))),
        );
        let build_fault = |owed: &OwedSlot| {
            let (job, error) = failures.get(&owed.content)?;
            let (file, cause) = (Some(job.file.display().to_string()), error.to_string());
            Some(SlotFault { slot: owed.slot, kind: FaultKind::Unprotected, file, cause })
        };
        slots.iter().filter_map(build_fault).collect()
    }

    /// Reads each of `files`, given with its size and whether a `compact` commitment is needed, and
    /// removes the slots that they hold from `faulty`.
    async fn read_files(
        &mut self,
        files: HashMap<Arc<Path>, (u64, bool)>,
        faulty: &mut Vec<OwedSlot>,
        is_compact: impl Fn(&OwedSlot) -> bool,
    ) {
        let build_job = |(path, &(size_bytes, is_compact)): (&Arc<Path>, &(u64, bool))| {
            let scheme = if is_compact { ProofScheme::Compact } else { ProofScheme::Merkle };
            let job = IndexFile { bypasses_cache: true, ..IndexFile::new(path, scheme) };
            (size_bytes, job)
        };
        let files: BTreeMap<_, _> = files.into_iter().collect();
        let jobs: Vec<_> = files.iter().map(build_job).collect();
        let mut results = run_index_jobs(&self.scheduler, self.timeout, &jobs).await;
        for file in results.iter_mut().flatten() {
            file.header =
                file.header.map(|it| *self.tuple_headers.get(&file.content).unwrap_or(&it));
        }
        remove_intact_slots(&results, faulty, &is_compact);

        // A slot that has the salt of a file, and none of its known commitments, may have its tuple one.
        let get_key = |it: SlotContent| {
            (ContentKey::from_commitment(ProofScheme::Compact, it.commitment), it.size_bytes)
        };
        let compact_slots = faulty.iter().filter(|owed| is_compact(owed));
        let faulty_keys = HashSet::<_>::from_iter(compact_slots.map(|owed| get_key(owed.content)));
        let build_tuple_job = |(index, (size_bytes, job)): (usize, (u64, IndexFile))| {
            let header = results[index].as_ref().ok()?.header.filter(|it| !it.has_tuple_tree())?;
            let job = IndexFile { kind: CommitmentKind::Tuple, bypasses_cache: false, ..job };
            (job.needs_tuple_tree(size_bytes)
                && faulty_keys.contains(&get_key(header.get_content())))
            .then_some((index, (size_bytes, job)))
        };
        let (indexes, jobs): (Vec<_>, Vec<_>) =
            jobs.into_iter().enumerate().filter_map(build_tuple_job).unzip();
        let tuple_results = run_index_jobs(&self.scheduler, self.timeout, &jobs).await;
        remove_intact_slots(&tuple_results, faulty, &is_compact);
        indexes.into_iter().zip(tuple_results).for_each(|(index, result)| results[index] = result);
        self.read_bytes += results.iter().flatten().map(|file| file.plain.size_bytes).sum::<u64>();
        self.contents.extend(files.into_keys().zip(results));
    }
}

fn remove_intact_slots(
    results: &[Result<IndexedFile>],
    faulty: &mut Vec<OwedSlot>,
    is_compact: impl Fn(&OwedSlot) -> bool,
) {
    // A digest is no `compact` commitment, even if a slot has it as one.
    let mut intact = HashSet::new();
    for file in results.iter().flatten() {
        intact.insert((false, file.plain));
        let contents = file.header.iter().flat_map(IndexHeader::list_contents);
        intact.extend(contents.map(|content| (true, content)));
    }
    faulty.retain(|owed| !intact.contains(&(is_compact(owed), owed.content)));
}

/// A worker sends only the text of an error.
fn is_not_found(error: &Error) -> bool {
    error.to_string() == io::Error::from(rustix::io::Errno::NOENT).to_string()
}

fn describe_fault(
    owed: &OwedSlot,
    is_compact: bool,
    candidates: &[Arc<Path>],
    contents: &FileContents,
    plain_paths: &HashMap<Digest, &Arc<Path>>,
) -> SlotFault {
    let describe = |content: &SlotContent| {
        let name = if is_compact { "commitment" } else { "digest" };
        format!("{} bytes with {name} {}", content.size_bytes, content.commitment)
    };
    let expected = describe(&owed.content);
    let existing =
        candidates.iter().find(|&path| !contents[path].as_ref().is_err_and(is_not_found));
    if is_compact && let Some(path) = plain_paths.get(&owed.content.commitment) {
        let cause = "the slot is `compact`, but its commitment is this file's `merkle` one".into();
        let file = Some(path.display().to_string());
        return SlotFault { slot: owed.slot, kind: FaultKind::Missing, file, cause };
    }
    let (kind, cause) = match existing.map(|path| &contents[path]) {
        Some(Ok(file)) => {
            let header = file.header.filter(|_| is_compact);
            let actual = describe(&header.map_or(file.plain, |it| it.compute_newest_content()));
            (FaultKind::Damaged, format!("it has {actual}, expected {expected}"))
        }
        Some(Err(error)) => (FaultKind::Unreadable, error.to_string()),
        None => (FaultKind::Missing, format!("no readable file has {expected}")),
    };
    let file = existing.or(candidates.first()).map(|path| path.display().to_string());
    SlotFault { slot: owed.slot, kind, file, cause }
}
