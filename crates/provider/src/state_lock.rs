//! Keeps a second daemon out of a state directory, without depending on its disk.
//!
//! A worker holds the lock, because a process cannot exit while it has a hung file open.

use std::fs::{self, File};
use std::io::ErrorKind::*;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::directory::STATE_LOCK_NAME;
use crate::disk::{Job, Scheduler, Worker};
use crate::metrics::Metrics;
use crate::state_file::STATE_DEMAND;

/// The worker of a daemon that was killed releases the lock a little later.
const MAX_ATTEMPTS: u32 = 20;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
/// The delay after a full or faulty disk has refused the lock file.
const FAULT_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(BorshSerialize, BorshDeserialize)]
pub enum LockOutcome {
    /// The worker holds the lock until it exits.
    Locked,
    Contended,
    Misconfigured(String),
}

/// Its path is the lock file.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LockStateDirectory;

impl Job for LockStateDirectory {
    type Output = LockOutcome;

    fn run(self, path: &Arc<Path>) -> Result<LockOutcome> {
        let directory = path.parent().expect("the file is in a state directory");
        let file = fs::create_dir_all(directory).and_then(|()| File::create(path));
        match file.and_then(|file| Ok(file.try_lock().map(|()| file)?)) {
            Ok(file) => {
                std::mem::forget(file);
                Ok(LockOutcome::Locked)
            }
            Err(error) => match error.kind() {
                WouldBlock => Ok(LockOutcome::Contended),
                PermissionDenied | NotADirectory | AlreadyExists | NotFound => {
                    Ok(LockOutcome::Misconfigured(error.to_string()))
                }
                _ => Err(error.into()),
            },
        }
    }
}

pub struct StateLock<'a> {
    scheduler: &'a Arc<Scheduler>,
    directory: &'a Path,
    metrics: &'a Metrics,
    is_contended: AtomicBool,
}

impl<'a> StateLock<'a> {
    pub fn new(scheduler: &'a Arc<Scheduler>, directory: &'a Path, metrics: &'a Metrics) -> Self {
        Self { scheduler, directory, metrics, is_contended: AtomicBool::new(false) }
    }

    /// Returns whether an attempt since the previous call has found the lock taken.
    pub fn take_contention(&self) -> bool {
        self.is_contended.swap(false, Relaxed)
    }

    /// Returns the worker that holds the lock, or `None` if the disk is full or faulty. Fails if
    /// another daemon has the lock, or if the configuration is wrong and this `is_start`.
    pub async fn acquire_lock(&self, is_start: bool) -> Result<Option<Worker>> {
        let path = self.directory.join(STATE_LOCK_NAME).into();
        let message = format!("cannot use the state directory {}", self.directory.display());
        for _ in 0..MAX_ATTEMPTS {
            let (result, lease) =
                self.scheduler.run_and_keep_lease(&path, STATE_DEMAND, &LockStateDirectory).await;
            let cause = match result {
                Ok(LockOutcome::Locked) => return Ok(Some(lease.detach_worker())),
                Ok(LockOutcome::Contended) => {
                    drop(lease);
                    self.is_contended.store(true, Relaxed);
                    tokio::time::sleep(ATTEMPT_INTERVAL).await;
                    continue;
                }
                Ok(LockOutcome::Misconfigured(cause)) if is_start => bail!("{message}: {cause}"),
                Ok(LockOutcome::Misconfigured(cause)) => cause,
                Err(error) => error.to_string(),
            };
            self.metrics.report_state_result(Err(anyhow!("{message}: {cause}")));
            return Ok(None);
        }
        bail!("{message}: another `provider run` is using it")
    }

    /// Takes the lock again whenever `holder` is absent or has died. Completes only with an error.
    pub async fn hold_lock(&self, mut holder: Option<Worker>) -> Result<()> {
        loop {
            match holder {
                Some(worker) => worker.wait_for_exit().await,
                None => tokio::time::sleep(FAULT_RETRY_DELAY).await,
            }
            holder = self.acquire_lock(false).await?;
        }
    }
}
