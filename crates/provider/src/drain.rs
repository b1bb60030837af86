//! Tells which files would remain if a directory were deleted.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use proofledger_types::Round;
use rustix::fs::FsWord;

use crate::catalog::FileVersion;
use crate::cleanup::CheckExistence;
use crate::disk::{Class, Demand, Job, Scheduler, WirePath, report_progress};
use crate::indexer::FileSource;
use crate::jobs::{PathKind, ReadPath};
use crate::prover::COPY_DIRECTORY;
use crate::receipts::{CERTIFIED_RECEIPT_DIRECTORY, RECEIPT_DIRECTORY};
use crate::walk::DirectoryWalk;

/// The limit of Linux.
const MAX_LINK_COUNT: usize = 40;
const FUSE_MAGIC: FsWord = 0x6573_5546;
const OVERLAY_MAGIC: FsWord = 0x794c_7630;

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

/// Returns the device and the version of its path, and the entries of a directory. It follows no link
/// and skips no name, like `rm -r`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ListEntry;

impl Job for ListEntry {
    type Output = (u64, FileVersion, Vec<WirePath>);

    fn run(self, path: &Arc<Path>) -> Result<Self::Output> {
        let (metadata, mut children) = (fs::symlink_metadata(path)?, Vec::new());
        if metadata.is_dir() {
            for entry in fs::read_dir(path)? {
                report_progress();
                children.push(WirePath(entry?.path().into()));
            }
        }
        Ok((metadata.dev(), FileVersion::from(&metadata), children))
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FileIdentity {
    device: u64,
    version: FileVersion,
    /// Whether its file system may serve the files of another one.
    is_stacked: bool,
}

/// Follows links.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadIdentity;

impl Job for ReadIdentity {
    type Output = FileIdentity;

    fn run(self, path: &Arc<Path>) -> Result<FileIdentity> {
        let metadata = fs::metadata(path).inspect(|_| report_progress())?;
        // Not every FUSE server answers `statfs`.
        let is_stacked = rustix::fs::statfs(&**path)
            .map_or(true, |status| [FUSE_MAGIC, OVERLAY_MAGIC].contains(&status.f_type));
        Ok(FileIdentity { device: metadata.dev(), version: (&metadata).into(), is_stacked })
    }
}

/// The files and directories that deleting a directory would remove.
#[derive(Default)]
struct InnerEntries {
    /// Each has its device.
    inodes: HashSet<(u64, u64)>,
    /// The devices of the entries, by their versions without the inode.
    devices: HashMap<FileVersion, HashSet<u64>>,
}

impl InnerEntries {
    fn add_entry(&mut self, device: u64, version: FileVersion) {
        self.inodes.insert((device, version.inode));
        self.devices.entry(version.without_inode()).or_default().insert(device);
    }

    /// A hard link and a bind mount keep the device and the inode. A union file system changes both,
    /// but keeps the ctime, which a copy cannot have.
    fn has_file(&self, FileIdentity { device, version, is_stacked }: FileIdentity) -> bool {
        let devices = self.devices.get(&version.without_inode()).filter(|_| is_stacked);
        self.inodes.contains(&(device, version.inode))
            || devices.into_iter().flatten().any(|&other| other != device)
    }
}

type JobContext<'a> = (&'a FileSource<'a>, &'a Arc<Scheduler>);

async fn run_job<J: Job>(
    (source, scheduler): JobContext<'_>,
    path: &Path,
    job: &J,
) -> Result<J::Output> {
    let path = absolute(path)?.into();
    let run = scheduler.run_job(&path, Demand::new(Class::Proof, Round::MAX), job);
    Ok(scheduler.run_until_stall(source.timeout, run).await??)
}

/// Skips the entries that cannot be read, because a failing disk is what is usually drained.
async fn list_inner_entries(context: JobContext<'_>, directory: WirePath) -> InnerEntries {
    let (mut entries, mut paths) = (InnerEntries::default(), vec![directory]);
    while !paths.is_empty() {
        let results = join_all(paths.iter().map(|path| run_job(context, path, &ListEntry))).await;
        paths.clear();
        for (device, version, children) in results.into_iter().flatten() {
            entries.add_entry(device, version);
            paths.extend(children);
        }
    }
    entries
}

/// Removes from `walk` the files that are below `directory`, are reached through it, or are one of its
/// files under another path. Returns the slot directories that remain. Fails if it holds the state
/// directory or receipts.
pub async fn exclude_directory(
    context: JobContext<'_>,
    directory: &Path,
    walk: &mut DirectoryWalk,
) -> Result<Vec<PathBuf>> {
    let name = directory.display();
    let kind = run_job(context, directory, &ReadPath).await;
    let PathKind::Directory(canonical, _) = kind.with_context(|| format!("cannot read {name}"))?
    else {
        anyhow::bail!("{name} is not a directory");
    };
    let check_ancestry = CheckAncestry(canonical.clone());
    let inner_entries = list_inner_entries(context, canonical).await;
    let is_inside = async |path: &Path| {
        anyhow::Ok(
            run_job(context, path, &check_ancestry).await?
                || inner_entries.has_file(run_job(context, path, &ReadIdentity).await?),
        )
    };
    if let Some(state_directory) = context.0.state_directory {
        let (state_name, result) = (state_directory.display(), is_inside(state_directory).await);
        ensure!(
            !result.with_context(|| format!("cannot use the state directory {state_name}"))?,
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

    let checks = walk.files.iter().map(|(file, _)| is_inside(&file.name));
    let mut results = join_all(checks).await.into_iter();
    walk.files.retain(|_| matches!(results.next(), Some(Ok(false))));
    // Only the remaining files count, and not what the catalog lists beside them.
    walk.directories.clear();
    let mut remaining_roots = Vec::new();
    for root in context.0.list_roots()? {
        if matches!(is_inside(&root).await, Ok(false)) {
            remaining_roots.push(root);
        }
    }
    Ok(remaining_roots)
}

#[test]
fn file_that_a_union_mount_serves_from_the_directory_is_no_copy() {
    let directory = tempfile::TempDir::new().unwrap();
    let version = FileVersion::from(&directory.path().metadata().unwrap());
    let mut entries = InnerEntries::default();
    entries.add_entry(1, version);
    let has_file = |device, inode, is_stacked, mut version: FileVersion| {
        version.inode = inode;
        entries.has_file(FileIdentity { device, version, is_stacked })
    };
    let other_inode = version.inode + 1;
    assert!(has_file(1, version.inode, false, version), "a bind mount");
    assert!(has_file(2, other_inode, true, version), "a union mount");
    assert!(!has_file(2, other_inode, true, version.without_ctime()), "a copy on another branch");
    assert!(!has_file(1, other_inode, true, version), "a file of the same clock tick");
    assert!(!has_file(2, version.inode, false, version), "a copy on a disk without a ctime");
}
