//! Lists every file below some directories.

use std::collections::HashSet;
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use proofledger_types::Round;

use crate::catalog::FileVersion;
use crate::directory::DirectoryEntry;
use crate::disk::{Class, Demand, Scheduler};
use crate::jobs::{PathKind, ReadPath};

#[derive(Default)]
pub struct DirectoryWalk {
    /// The regular files, in order of name.
    pub files: Vec<(DirectoryEntry, FileVersion)>,
    /// The canonical path of each directory that was listed.
    pub directories: HashSet<Arc<Path>>,
    pub failures: Vec<(DirectoryEntry, anyhow::Error)>,
}

/// Follows links, and lists each directory once. The name of each entry starts with its root.
pub async fn walk_directories(
    scheduler: &Arc<Scheduler>,
    roots: &[PathBuf],
    timeout: Duration,
) -> DirectoryWalk {
    // The final slash makes a root fail unless it is a directory.
    let to_absolute = |root: &PathBuf| absolute(root).unwrap_or(root.clone()).join("");
    let roots = roots.iter().map(|root| DirectoryEntry::new(root, &to_absolute(root)));
    let (mut walk, mut entries) = (DirectoryWalk::default(), Vec::from_iter(roots));
    while !entries.is_empty() {
        entries.sort_unstable_by(|left, right| left.name.as_os_str().cmp(right.name.as_os_str()));
        let demand = Demand::new(Class::Proof, Round::MAX);
        let jobs = entries.iter().map(|entry| scheduler.run_job(&entry.path, demand, &ReadPath));
        let kinds = join_all(jobs.map(|job| scheduler.run_until_stall(timeout, job))).await;
        for (entry, kind) in std::mem::take(&mut entries).into_iter().zip(kinds) {
            match kind.flatten() {
                Ok(PathKind::File(version)) => walk.files.push((entry, version)),
                Ok(PathKind::Directory(path, list)) if walk.directories.insert(path.0.clone()) => {
                    for DirectoryEntry { name, path, .. } in list {
                        entries.push(DirectoryEntry::new(&entry.name.join(&**name), &path));
                    }
                }
                Ok(_) => {}
                Err(error) => walk.failures.push((entry, error.into())),
            }
        }
    }
    walk.files.sort_by_cached_key(|(entry, _)| entry.name.as_os_str().to_owned());
    walk
}
