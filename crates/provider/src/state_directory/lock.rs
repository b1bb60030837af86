//! Keeps a second daemon out of a state directory, and this one out of every other directory.
//!
//! A worker holds the lock, because a process cannot exit while it has a hung file open. The other
//! workers open the directory through that worker's descriptor.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind::*};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_directory::LockedDirectory;

use super::{Access, STATE_DEMAND, StateDirectory};
use crate::directory::STATE_LOCK_NAME;
use crate::disk::{Job, WirePath, Worker};
use crate::metrics::Metrics;
use crate::poll_timer::wait_for_poll;

/// The worker of a daemon that was killed releases the lock a little later.
const MAX_ATTEMPTS: u32 = 20;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
/// How often the daemon checks where its directory is, or tries again to lock one.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const REPLACED_MESSAGE: &str = "another directory is at this path now, and the daemon writes \
                                nothing to it; restart the daemon to use it";

/// Leads any worker to the locked directory.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct DirectoryHandle {
    location: WirePath,
    /// The entry in `/proc` for the descriptor of the worker that holds the lock.
    descriptor_link: WirePath,
    device_and_inode: (u64, u64),
}

impl DirectoryHandle {
    fn is_same_directory(&self, metadata: &fs::Metadata) -> bool {
        (metadata.dev(), metadata.ino()) == self.device_and_inode
    }

    /// The location serves from the death of the lock's worker until another has the lock.
    fn open_directory(&self) -> Option<File> {
        [&self.descriptor_link, &self.location].into_iter().find_map(|path| {
            let directory = File::options().read(true).custom_flags(libc::O_PATH).open(&***path);
            directory.ok().filter(|it| it.metadata().is_ok_and(|it| self.is_same_directory(&it)))
        })
    }
}

/// Runs a job in the directory of the handle, if there is one, wherever that is by now.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct InDirectory<J>(pub(super) Option<DirectoryHandle>, pub(super) J);

impl<J: Job> Job for InDirectory<J> {
    type Output = J::Output;

    fn run(self, path: &Arc<Path>) -> Result<J::Output> {
        let Some(handle) = self.0 else { return self.1.run(path) };
        let directory = handle.open_directory().context("the locked directory is unreachable")?;
        let link = format!("/proc/self/fd/{}", directory.as_raw_fd());
        let names = path.strip_prefix(&**handle.location)?;
        let path = PathBuf::from_iter(Path::new(&link).iter().chain(names));
        let location = handle.location.display().to_string();
        let name_location = |error| anyhow!(format!("{error:#}").replace(&link, &location));
        self.1.run(&path.into()).map_err(name_location)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum LockOutcome {
    /// The worker holds the lock until it exits.
    Locked(DirectoryHandle),
    /// The previous worker still holds it.
    Held {
        is_at_location: bool,
    },
    Contended,
    Misconfigured(String),
}

/// Its path is the lock file. Once a directory was locked, it locks no other unless it creates that.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LockStateDirectory {
    previous: Option<DirectoryHandle>,
    has_holder: bool,
}

impl LockStateDirectory {
    fn lock_directory(&self, location: &Path) -> io::Result<LockOutcome> {
        if let Some(previous) = self.previous.as_ref().filter(|_| self.has_holder)
            && let Some(directory) = previous.open_directory()
        {
            let is_at_location =
                fs::metadata(location).is_ok_and(|it| previous.is_same_directory(&it));
            if is_at_location || directory.metadata()?.nlink() > 0 {
                return Ok(LockOutcome::Held { is_at_location });
            }
        }
        fs::create_dir_all(location.parent().unwrap_or(location))?;
        let is_new = !location.is_dir() && fs::create_dir(location).map(|()| true)?;
        let directory = LockedDirectory::try_lock(location)?;
        let metadata = directory.file().metadata()?;
        if !is_new && self.previous.as_ref().is_some_and(|it| !it.is_same_directory(&metadata)) {
            return Ok(LockOutcome::Misconfigured(REPLACED_MESSAGE.into()));
        }
        // Earlier releases lock only this file, and NFS shares only its lock between machines. A
        // full or read-only disk cannot create it, and its trees are still of use.
        match File::create(directory.path().join(STATE_LOCK_NAME)) {
            Ok(file) => match file.try_lock() {
                Err(TryLockError::WouldBlock) => return Ok(LockOutcome::Contended),
                _ => std::mem::forget(file),
            },
            Err(error) if error.kind() == PermissionDenied => return Err(error),
            Err(_) => {}
        }
        let descriptor = directory.file().as_raw_fd().to_string();
        let link =
            Path::new("/proc").join(fs::read_link("/proc/self")?).join("fd").join(descriptor);
        std::mem::forget(directory);
        Ok(LockOutcome::Locked(DirectoryHandle {
            location: WirePath(location.into()),
            descriptor_link: WirePath(link.into()),
            device_and_inode: (metadata.dev(), metadata.ino()),
        }))
    }
}

impl Job for LockStateDirectory {
    type Output = LockOutcome;

    fn run(self, path: &Arc<Path>) -> Result<LockOutcome> {
        let location = path.parent().expect("the file is in a state directory");
        self.lock_directory(location).or_else(|error| match error.kind() {
            WouldBlock => Ok(LockOutcome::Contended),
            PermissionDenied | NotADirectory | AlreadyExists | NotFound => {
                Ok(LockOutcome::Misconfigured(error.to_string()))
            }
            _ => Err(error.into()),
        })
    }
}

/// The worker that holds the lock, and the last directory that was locked.
#[derive(Default)]
pub struct LockHolder {
    worker: Option<Worker>,
    handle: Option<DirectoryHandle>,
    has_moved: bool,
}

pub struct StateLock<'a> {
    directory: &'a StateDirectory,
    metrics: &'a Metrics,
    is_contended: AtomicBool,
}

impl<'a> StateLock<'a> {
    pub fn new(directory: &'a StateDirectory, metrics: &'a Metrics) -> Self {
        Self { directory, metrics, is_contended: AtomicBool::new(false) }
    }

    /// Returns whether an attempt since the previous call has found the lock taken.
    pub fn take_contention(&self) -> bool {
        self.is_contended.swap(false, Relaxed)
    }

    /// Fails if another daemon has the lock, or if the configuration is wrong. A faulty disk is only
    /// reported.
    pub async fn acquire_lock(&self) -> Result<LockHolder> {
        let mut holder = LockHolder::default();
        self.renew_lock(&mut holder).await.map(|()| holder)
    }

    /// Never completes, because a daemon that has started must keep proving.
    pub async fn hold_lock(&self, mut holder: LockHolder) -> Result<()> {
        loop {
            let mut poll = std::pin::pin!(wait_for_poll(CHECK_INTERVAL));
            match &mut holder.worker {
                Some(worker) => tokio::select! {
                    () = worker.wait_for_exit() => holder.worker = None,
                    () = &mut poll => {}
                },
                None => poll.await,
            }
            self.metrics.report_state_result(self.renew_lock(&mut holder).await);
        }
    }

    async fn renew_lock(&self, holder: &mut LockHolder) -> Result<()> {
        let StateDirectory { scheduler, location, access, .. } = self.directory;
        let message = format!("cannot use the state directory {}", location.display());
        let fail = |cause: &str| {
            access.send_replace(Access::Unavailable(cause.into()));
            anyhow!("{message}: {cause}")
        };
        let (path, mut demand) = (location.join(STATE_LOCK_NAME).into(), STATE_DEMAND);
        demand.is_state = true;
        let has_holder = holder.worker.is_some();
        let job = LockStateDirectory { previous: holder.handle.clone(), has_holder };
        for _ in 0..MAX_ATTEMPTS {
            let (result, lease) = scheduler.run_and_keep_lease(&path, demand, &job).await;
            let handle = match result {
                Ok(LockOutcome::Locked(handle)) => {
                    holder.worker = Some(lease.detach_worker());
                    holder.handle.insert(handle).clone()
                }
                Ok(LockOutcome::Held { is_at_location }) => {
                    if !std::mem::replace(&mut holder.has_moved, !is_at_location) && !is_at_location
                    {
                        tracing::warn!(
                            "the state directory {} was renamed, replaced or mounted over; the \
                             daemon keeps using the directory that it locked, and after a restart \
                             it uses the one at this path",
                            location.display()
                        );
                    }
                    holder.handle.clone().expect("a holder has a handle")
                }
                Ok(LockOutcome::Contended) => {
                    drop(lease);
                    self.is_contended.store(true, Relaxed);
                    tokio::time::sleep(ATTEMPT_INTERVAL).await;
                    continue;
                }
                Ok(LockOutcome::Misconfigured(cause)) => bail!(fail(&cause)),
                Err(error) => {
                    self.metrics.report_state_result(Err(fail(&error.to_string())));
                    return Ok(());
                }
            };
            access.send_replace(Access::Locked(handle));
            return Ok(());
        }
        Err(fail("another `provider run` is using it"))
    }
}
