//! Computes the commitments of the files below some directories.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Error, Result, ensure};
use proofledger_types::{SlotContent, SlotId};

use crate::batch::{BatchRunner, DirectoryWalk, FoundFile};
use crate::catalog::{Catalog, CatalogCursor, FileRecord, FileVersion};
use crate::file_index::FileIndex;
use crate::scheduler::IoTimer;
use crate::slot_files::open_file;
use crate::trees::{TreeCache, TreeName};

/// A stalled task may resume, and then holds a tree of up to 128 MiB in memory.
const MAX_STALLED_TASKS: usize = 16;

pub struct IndexReport {
    /// In order of name.
    pub files: Vec<(FoundFile, SlotContent)>,
    pub failures: Vec<(PathBuf, Error)>,
}

pub fn compute_content(reader: impl io::Read) -> io::Result<SlotContent> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(reader)?;
    Ok(SlotContent { commitment: hasher.finalize().into(), size_bytes: hasher.count() })
}

struct StateDirectory {
    trees: TreeCache,
    catalog: Catalog,
    index: FileIndex,
}

impl StateDirectory {
    fn open(path: &Path) -> Result<Self> {
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
        let (catalog, mut index) = (Catalog::new(path), FileIndex::default());
        index.extend(catalog.read_records(&mut CatalogCursor::default())?);
        let trees = TreeCache::new(path);
        trees.create_directory();
        Ok(Self { trees, catalog, index })
    }
}

/// With `state_directory`, it stores trees and catalog records, and reads only the files that are
/// new or changed. A file that fails does not affect the others.
pub fn index_directories(
    directories: &[PathBuf],
    state_directory: Option<&Path>,
    timeout: Duration,
) -> Result<IndexReport> {
    let runner = BatchRunner { max_stalled_count: MAX_STALLED_TASKS, timeout };
    let DirectoryWalk { files, failures } = runner.walk_directories(directories);
    let state = state_directory.map(StateDirectory::open).transpose()?;
    let inputs = files.iter().map(|file| (file.path.clone(), file.version));
    let results = runner.run_tasks(inputs, move |path, version, timer| {
        index_file(path, version, state.as_ref(), timer)
    });
    let mut report = IndexReport { files: Vec::new(), failures };
    for (file, result) in files.into_iter().zip(results) {
        match result {
            Ok(content) => report.files.push((file, content)),
            Err(error) => report.failures.push((file.name, error)),
        }
    }
    remove_aliases(&mut report.files);
    Ok(report)
}

/// Gives the stored trees of `slots` the names under which version 0.1 reads them.
pub fn link_slot_trees(
    state_directory: &Path,
    mut slots: impl Iterator<Item = (SlotId, SlotContent)>,
) -> io::Result<()> {
    let trees = TreeCache::new(state_directory);
    slots.try_for_each(|(slot, content)| trees.link_tree(slot, content.commitment))
}

/// Keeps one name of each linked file, except that every name that is a slot identifier stays.
fn remove_aliases(files: &mut Vec<(FoundFile, SlotContent)>) {
    let get_key = |(file, content): &(FoundFile, SlotContent)| (file.version, content.commitment);
    let numbered = files.iter().filter(|(file, _)| file.slot.is_some());
    let mut seen: HashSet<_> = numbered.map(get_key).collect();
    files.retain(|entry| entry.0.slot.is_some() || seen.insert(get_key(entry)));
}

fn index_file(
    path: &Arc<Path>,
    listed_version: FileVersion,
    state: Option<&StateDirectory>,
    timer: &IoTimer,
) -> Result<SlotContent> {
    if let Some(state) = state
        && let Some(&FileRecord { commitment, version, .. }) = state.index.get_record(path)
        && version == listed_version
        && state.trees.get_path(TreeName::Commitment(commitment)).exists()
    {
        return Ok(SlotContent { commitment, size_bytes: version.size_bytes });
    }
    let (file, version) = open_file(path, timer)?;
    let check_version = || {
        let metadata = timer.time_call(|| file.metadata())?;
        ensure!(FileVersion::from(&metadata) == version, "the file changed while it was read");
        Ok(())
    };
    let Some(state) = state else {
        let content = compute_content(timer.wrap_reader(&file))?;
        return check_version().map(|()| content);
    };
    let mut tree = state.trees.build_tree(timer.wrap_reader(&file))?;
    check_version()?;
    let record = FileRecord { path: path.clone(), commitment: tree.content.commitment, version };
    state.catalog.append_record(&record)?;
    state.trees.store_tree(&mut tree)?;
    Ok(tree.content)
}
