//! The daemon's access to its state directory, and to the copies of its summaries.
//!
//! A path can name another directory at any time, so each job on the state directory reaches it through
//! the descriptor that holds its lock. Proofs continue without a directory that hangs or is lost.

mod lock;

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use proofledger_types::Round;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use self::lock::DirectoryHandle;
pub use self::lock::{InDirectory, LockStateDirectory, StateLock};
use crate::disk::{Class, Demand, Job, Lease, Scheduler};

/// For a job for which no proof waits. A sync can take seconds.
pub const STATE_DEMAND: Demand =
    Demand::new(Class::Background, Round(0)).with_min_timeout(Duration::from_secs(10));

#[derive(Clone)]
enum Access {
    /// The first attempt to lock the directory has not returned.
    Pending,
    Locked(DirectoryHandle),
    Unavailable(String),
    ByPath,
}

pub struct StateDirectory {
    scheduler: Arc<Scheduler>,
    pub location: Arc<Path>,
    /// Whether it has the volume of the state directory, and not that of a slot directory.
    is_state: bool,
    access: watch::Sender<Access>,
    /// The parts that hang, each with whether a job is testing if that has ended.
    outages: Mutex<HashMap<&'static str, bool>>,
    last_return_at: Mutex<Instant>,
}

impl StateDirectory {
    /// Its jobs wait for a [`StateLock`].
    pub fn new(scheduler: &Arc<Scheduler>, location: &Path) -> Arc<Self> {
        scheduler.add_volume(location, true);
        Self::create(scheduler, location, true, Access::Pending)
    }

    /// Returns a directory of copies inside a slot directory. It has no lock.
    pub fn new_for_copies(scheduler: &Arc<Scheduler>, location: &Path) -> Arc<Self> {
        Self::create(scheduler, location, false, Access::ByPath)
    }

    #[cfg(test)]
    pub fn new_unlocked(scheduler: &Arc<Scheduler>, location: &Path) -> Arc<Self> {
        Self::create(scheduler, location, true, Access::ByPath)
    }

    fn create(
        scheduler: &Arc<Scheduler>,
        path: &Path,
        is_state: bool,
        access: Access,
    ) -> Arc<Self> {
        Arc::new(Self {
            scheduler: scheduler.clone(),
            location: path.into(),
            is_state,
            access: watch::Sender::new(access),
            outages: Mutex::default(),
            last_return_at: Instant::now().into(),
        })
    }

    async fn wait_for_handle(&self) -> io::Result<Option<DirectoryHandle>> {
        let mut receiver = self.access.subscribe();
        let access = receiver.wait_for(|access| !matches!(access, Access::Pending)).await;
        match &*access.expect("`self` has the sender") {
            Access::Locked(handle) => Ok(Some(handle.clone())),
            Access::Unavailable(cause) => Err(io::Error::other(cause.clone())),
            Access::Pending | Access::ByPath => Ok(None),
        }
    }

    /// Runs `job` on the entry `name`, and repeats it until it does not time out.
    pub async fn run_job<J: Job>(&self, name: &str, job: J) -> io::Result<J::Output> {
        let job = InDirectory(self.wait_for_handle().await?, job);
        let mut demand = STATE_DEMAND;
        demand.is_state = self.is_state;
        self.scheduler.run_job(&self.location.join(name).into(), demand, &job).await
    }

    /// Runs `job` on the directory, and fails at once while the part `name` hangs. A part hangs after a
    /// call on it has timed out, or if no job has returned for the `min_timeout` of a waiting one. One of
    /// the skipped jobs at a time then runs in the background, and ends the outage if it returns.
    pub async fn query_cache<J: Job>(
        self: &Arc<Self>,
        name: &'static str,
        demand: Demand,
        job: J,
    ) -> Result<J::Output> {
        let describe_outage = || anyhow!("the state directory hangs: {}", self.location.display());
        let is_hung = || self.outages.lock().contains_key(name);
        let start_outage = || _ = self.outages.lock().entry(name).or_default();
        let mut acquisition = Box::pin(self.acquire_worker(name, demand));
        while !is_hung() {
            let Ok(result) = timeout(demand.min_timeout, &mut acquisition).await else {
                if self.last_return_at.lock().elapsed() >= demand.min_timeout {
                    start_outage();
                }
                continue;
            };
            let (lease, handle) = result?;
            if is_hung() {
                break;
            }
            return match self.call_worker(lease, InDirectory(handle, job)).await {
                Err(error) if error.kind() == ErrorKind::TimedOut => {
                    start_outage();
                    Err(describe_outage())
                }
                result => Ok(result?),
            };
        }
        if self.outages.lock().insert(name, true) != Some(true) {
            tokio::spawn(self.clone().test_outage(name, demand, job));
        }
        Err(describe_outage())
    }

    async fn test_outage(self: Arc<Self>, name: &'static str, demand: Demand, job: impl Job) {
        let result = match self.acquire_worker(name, demand).await {
            Ok((lease, handle)) => self.call_worker(lease, InDirectory(handle, job)).await,
            Err(error) => Err(error),
        };
        match result {
            Err(error) if error.kind() == ErrorKind::TimedOut => {
                self.outages.lock().insert(name, false)
            }
            _ => self.outages.lock().remove(name),
        };
    }

    async fn acquire_worker(
        &self,
        name: &str,
        mut demand: Demand,
    ) -> io::Result<(Lease, Option<DirectoryHandle>)> {
        let handle = self.wait_for_handle().await?;
        demand.is_state = self.is_state;
        Ok((self.scheduler.acquire_worker(&self.location.join(name).into(), demand).await, handle))
    }

    async fn call_worker<J: Job>(&self, mut lease: Lease, job: J) -> io::Result<J::Output> {
        let result = lease.call(&self.location, &job).await;
        if !result.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut) {
            *self.last_return_at.lock() = Instant::now();
        }
        result
    }

    pub fn has_outage(&self) -> bool {
        !self.outages.lock().is_empty()
    }
}
