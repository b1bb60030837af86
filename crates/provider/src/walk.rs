//! Lists every file below some directories.

use std::collections::HashSet;
use std::mem::take;
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Error;
use proofledger_types::SlotId;

use crate::catalog::FileVersion;
use crate::disk::Scheduler;
use crate::job_group::run_short_jobs;
use crate::jobs::{PathKind, ReadPath};
use crate::wire_path::WirePath;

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
    // The final slash makes a root fail unless it is a directory.
    let to_absolute = |root: &PathBuf| absolute(root).unwrap_or(root.clone()).join("").into();
    let mut entries: Vec<_> =
        roots.iter().map(|root| (root.clone(), None, WirePath(to_absolute(root)))).collect();
    let mut walk = DirectoryWalk::default();
    while !entries.is_empty() {
        entries.sort_unstable_by(|left, right| left.0.as_os_str().cmp(right.0.as_os_str()));
        let jobs: Vec<_> = entries.iter().map(|(.., path)| (path.clone(), ReadPath)).collect();
        let kinds = run_short_jobs(scheduler, timeout, &jobs).await;
        for ((name, slot, WirePath(path)), kind) in take(&mut entries).into_iter().zip(kinds) {
            match kind {
                Ok(PathKind::File(version)) => {
                    walk.files.push(FoundFile { name, slot, path, version })
                }
                Ok(PathKind::Directory(path, listed))
                    if walk.directories.insert(path.0.clone()) =>
                {
                    let listed = listed.into_iter();
                    entries.extend(listed.map(|it| (name.join(&**it.name), it.slot, it.path)));
                }
                Ok(_) => {}
                Err(error) => {
                    walk.failures.push((name, error));
                    walk.failed_paths.insert(path);
                }
            }
        }
    }
    walk.files.sort_unstable_by(|left, right| left.name.as_os_str().cmp(right.name.as_os_str()));
    walk
}
