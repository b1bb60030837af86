//! Tells which files would remain if a directory were deleted.

use std::collections::{HashSet, VecDeque};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf, absolute};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use proofledger_types::Round;

use crate::cleanup::CheckExistence;
use crate::disk::{Class, Demand, Job, Scheduler, WirePath, report_progress};
use crate::indexer::FileSource;
use crate::jobs::{PathKind, ReadPath};
use crate::prover::COPY_DIRECTORY;
use crate::receipts::{CERTIFIED_RECEIPT_DIRECTORY, RECEIPT_DIRECTORY};
use crate::walk::{DirectoryWalk, walk_directories};

/// The limit of Linux.
const MAX_LINK_COUNT: usize = 40;

/// Returns whether resolving its path passes through this directory, also by way of a link.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CheckAncestry(WirePath);

impl Job for CheckAncestry {
    type Output = bool;

    fn run(self, path: &Arc<Path>) -> Result<bool> {
        let directory = fs::metadata(&**self.0)?;
        let mut names = VecDeque::from_iter(path.iter().map(ToOwned::to_owned));
        let (mut resolved, mut link_count) = (PathBuf::new(), 0);
        while let Some(name) = names.pop_front() {
            let next = resolved.join(name);
            let metadata = fs::symlink_metadata(&next).inspect(|_| report_progress())?;
            if metadata.is_symlink() {
                link_count += 1;
                ensure!(link_count <= MAX_LINK_COUNT, "too many levels of symbolic links");
                fs::read_link(next)?.iter().rev().for_each(|name| names.push_front(name.into()));
            } else if (metadata.dev(), metadata.ino()) == (directory.dev(), directory.ino()) {
                return Ok(true);
            } else {
                resolved = next;
            }
        }
        Ok(false)
    }
}

/// Removes from `walk` the files that are below `directory`, are reached through it, or share their
/// inode with one of its files. Fails if it holds receipts.
pub async fn exclude_directory(
    (source, scheduler): (&FileSource<'_>, &Arc<Scheduler>),
    directory: &Path,
    walk: &mut DirectoryWalk,
) -> Result<()> {
    async fn run_job<J: Job>(
        (source, scheduler): (&FileSource<'_>, &Arc<Scheduler>),
        path: &Path,
        job: &J,
    ) -> Result<J::Output> {
        let path = absolute(path)?.into();
        let run = scheduler.run_job(&path, Demand::new(Class::Proof, Round::MAX), job);
        Ok(scheduler.run_until_stall(source.timeout, run).await??)
    }
    let (context, name) = ((source, scheduler), directory.display());
    let kind = run_job(context, directory, &ReadPath).await;
    let PathKind::Directory(canonical, _) = kind.with_context(|| format!("cannot read {name}"))?
    else {
        anyhow::bail!("{name} is not a directory");
    };
    let check_ancestry = CheckAncestry(canonical.clone());
    if let Some(state_directory) = source.state_directory {
        let state_name = state_directory.display();
        let is_inside = run_job(context, state_directory, &check_ancestry).await;
        ensure!(
            !is_inside.with_context(|| format!("cannot use the state directory {state_name}"))?,
            "the state directory {state_name} is inside {name}; stop the daemon and move it first"
        );
    }
    for log_name in [RECEIPT_DIRECTORY, CERTIFIED_RECEIPT_DIRECTORY] {
        let path = directory.join(COPY_DIRECTORY).join(log_name);
        ensure!(
            !run_job(context, &path, &CheckExistence).await?,
            "{} holds receipts that the state directory could not take; move it elsewhere first",
            path.display()
        );
    }

    // A bind mount of a subdirectory shows only in the inodes.
    let inner = walk_directories(scheduler, &[canonical.to_path_buf()], source.timeout).await;
    let is_inner = |path: &Path| {
        path.starts_with(&**canonical) && path.components().all(|it| it != Component::ParentDir)
    };
    let inner_files = inner.files.iter().filter(|(file, _)| is_inner(&file.path));
    let inner_versions: HashSet<_> = inner_files.map(|&(_, version)| version).collect();
    walk.files.retain(|(_, version)| !inner_versions.contains(version));

    let checks = walk.files.iter().map(|(file, _)| run_job(context, &file.name, &check_ancestry));
    let mut results = join_all(checks).await.into_iter();
    walk.files.retain(|_| matches!(results.next(), Some(Ok(false))));
    // Only the remaining files count, and not what the catalog lists beside them.
    walk.directories.clear();
    Ok(())
}
