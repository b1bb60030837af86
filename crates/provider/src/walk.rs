//! Lists every file below some directories.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Error;
use proofledger_types::{Round, SlotId};

use crate::catalog::FileVersion;
use crate::disk::{Demand, JobClass, Scheduler, run_batch};
use crate::job_group::run_short_jobs;
use crate::jobs::{ListDirectory, PathKind, ReadMetadata};

/// A regular file below a directory that was walked.
pub struct FoundFile {
    /// The path that the user knows.
    pub name: PathBuf,
    /// The slot whose identifier is the last component of `name`.
    pub slot: Option<SlotId>,
    /// The absolute path of the file, or of the target of its link.
    pub path: Arc<Path>,
    pub(crate) version: FileVersion,
}

#[derive(Default)]
pub struct DirectoryWalk {
    /// In order of name.
    pub files: Vec<FoundFile>,
    /// The canonical path of each directory that was listed.
    pub directories: HashSet<Arc<Path>>,
    pub failures: Vec<(PathBuf, Error)>,
    /// The absolute paths of the entries among `failures`, or of the targets of their links.
    pub failed_paths: HashSet<Arc<Path>>,
}

/// Follows links, and lists each directory once. Pipes, sockets and devices are skipped.
pub async fn walk_directories(
    scheduler: &Arc<Scheduler>,
    roots: &[PathBuf],
    timeout: Duration,
) -> DirectoryWalk {
    let (mut walk, demand) = (DirectoryWalk::default(), Demand::new(JobClass::Short, Round::MAX));
    let to_absolute = |root: &PathBuf| std::path::absolute(root).unwrap_or(root.clone()).into();
    let mut directories: Vec<(PathBuf, Arc<Path>)> =
        roots.iter().map(|root| (root.clone(), to_absolute(root))).collect();
    while !directories.is_empty() {
        directories.sort_unstable();
        let list = async |path| Ok(scheduler.run_job(path, demand, &ListDirectory).await?);
        let listings =
            run_batch(scheduler, timeout, directories.iter().map(|(_, path)| list(path))).await;
        let mut entries = Vec::new();
        for ((name, path), listing) in directories.drain(..).zip(listings) {
            match listing {
                Ok((directory, listed)) if walk.directories.insert(directory.0.clone()) => {
                    entries
                        .extend(listed.into_iter().map(|entry| (name.join(&**entry.name), entry)));
                }
                Ok(_) => {}
                Err(error) => walk.add_failure(name, path, error),
            }
        }
        let jobs: Vec<_> =
            entries.iter().map(|(_, entry)| (entry.path.clone(), ReadMetadata)).collect();
        let kinds = run_short_jobs(scheduler, timeout, &jobs).await;
        for ((name, entry), kind) in entries.into_iter().zip(kinds) {
            let (slot, path) = (entry.slot, entry.path.0);
            match kind {
                Ok(PathKind::File(version)) => {
                    walk.files.push(FoundFile { name, slot, path, version })
                }
                Ok(PathKind::Directory) => directories.push((name, path)),
                Ok(PathKind::Other) => {}
                Err(error) => walk.add_failure(name, path, error),
            }
        }
    }
    walk.files.sort_unstable_by(|left, right| left.name.as_os_str().cmp(right.name.as_os_str()));
    walk
}

impl DirectoryWalk {
    fn add_failure(&mut self, name: PathBuf, path: Arc<Path>, error: Error) {
        self.failures.push((name, error));
        self.failed_paths.insert(path);
    }
}
