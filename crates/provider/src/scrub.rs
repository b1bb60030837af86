//! Reads whole files and compares them with the commitments of their slots.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use proofledger_types::{OwedSlot, SlotContent, SlotId};
use rustix::fs::{Advice, fadvise};
use serde::Serialize;

use crate::batch::{BatchRunner, DirectoryWalk};
use crate::catalog::{Catalog, CatalogCursor};
use crate::file_index::FileIndex;
use crate::indexer::compute_content;
use crate::slot_files::{SampleError, open_file};

const MAX_STALLED_TASKS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum FaultKind {
    Damaged,
    Unreadable,
    Missing,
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
    pub failures: Vec<(PathBuf, Error)>,
}

type FileContents = HashMap<Arc<Path>, Result<SlotContent>>;

/// Finds files as the daemon does. It writes nothing, so the daemon may be running.
pub fn scrub_slots(
    slots: &[OwedSlot],
    directories: &[PathBuf],
    state_directory: Option<&Path>,
    timeout: Duration,
) -> Result<ScrubReport> {
    let runner = BatchRunner { max_stalled_count: MAX_STALLED_TASKS, timeout };
    let DirectoryWalk { files, failures } = runner.walk_directories(directories);
    let mut index = FileIndex::default();
    if let Some(state_directory) = state_directory {
        index.extend(Catalog::new(state_directory).read_records(&mut CatalogCursor::default())?);
    }
    for (slot, path) in files.iter().filter_map(|file| Some((file.slot?, &file.path))) {
        index.insert_name(slot, path);
    }
    let list_candidates =
        |owed: &OwedSlot| index.list_candidates(owed.slot, owed.content.commitment);
    let (mut contents, mut faulty) = (FileContents::new(), slots.to_vec());
    read_files(&runner, slots.iter().flat_map(list_candidates), &mut contents, &mut faulty);

    let sizes: HashSet<_> = faulty.iter().map(|owed| owed.content.size_bytes).collect();
    let others = files.into_iter().filter(|file| sizes.contains(&file.version.size_bytes));
    read_files(&runner, others.map(|file| file.path), &mut contents, &mut faulty);

    let faults = faulty.iter().map(|owed| describe_fault(owed, &list_candidates(owed), &contents));
    let read_bytes = contents.values().flatten().map(|content| content.size_bytes).sum();
    Ok(ScrubReport { read_bytes, faults: faults.collect(), failures })
}

/// Adds `paths` to `contents`, and removes the slots that they hold from `faulty`.
fn read_files(
    runner: &BatchRunner,
    paths: impl Iterator<Item = Arc<Path>>,
    contents: &mut FileContents,
    faulty: &mut Vec<OwedSlot>,
) {
    let mut seen = HashSet::new();
    let paths: Vec<_> =
        paths.filter(|path| !contents.contains_key(path) && seen.insert(path.clone())).collect();
    let results =
        runner.run_tasks(paths.iter().map(|path| (path.clone(), ())), |path, (), timer| {
            let (file, _) = open_file(path, timer)?;
            // The page cache would hide damage on the disk. Not every file system takes the advice.
            let _ = timer.time_call(|| fadvise(&file, 0, None, Advice::DontNeed));
            Ok(compute_content(timer.wrap_reader(file))?)
        });
    let get_key = |content: &SlotContent| (content.commitment, content.size_bytes);
    let intact: HashSet<_> = results.iter().flatten().map(get_key).collect();
    faulty.retain(|owed| !intact.contains(&get_key(&owed.content)));
    contents.extend(paths.into_iter().zip(results));
}

fn is_not_found(error: &Error) -> bool {
    matches!(error.downcast_ref(), Some(SampleError::Io(cause)) if cause.kind() == std::io::ErrorKind::NotFound)
}

fn describe_fault(owed: &OwedSlot, candidates: &[Arc<Path>], contents: &FileContents) -> SlotFault {
    let describe = |content: &SlotContent| {
        format!("{} bytes with digest {}", content.size_bytes, content.commitment)
    };
    let expected = describe(&owed.content);
    let existing =
        candidates.iter().find(|&path| !contents[path].as_ref().is_err_and(is_not_found));
    let (kind, cause) = match existing.map(|path| &contents[path]) {
        Some(Ok(actual)) => {
            (FaultKind::Damaged, format!("it has {}, expected {expected}", describe(actual)))
        }
        Some(Err(error)) => (FaultKind::Unreadable, error.to_string()),
        None => (FaultKind::Missing, format!("no readable file has {expected}")),
    };
    let file = existing.or(candidates.first()).map(|path| path.display().to_string());
    SlotFault { slot: owed.slot, kind, file, cause }
}
