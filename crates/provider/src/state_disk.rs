//! Runs the state directory's I/O on threads of its own, so that a proof can give up on it.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use proofledger_types::Round;

use crate::scheduler::{DiskScheduler, IoTimer, TaskClass, TaskCounts};

const TASK_LIMITS: TaskCounts = TaskCounts { running: 256, active: 64 };
/// After this many timeouts without a finished task, the whole disk counts as hung.
const MAX_CONSECUTIVE_TIMEOUTS: usize = 8;

/// The timeouts since a task last finished.
#[derive(Default)]
struct Outage {
    timeout_count: usize,
    /// When the first task that timed out was queued.
    started_at: Option<Instant>,
}

impl Outage {
    /// The tasks of one outage share `timeout`. The first ones get a part of it anyway, because the
    /// cause may be a single file.
    fn shorten_timeout(&self, timeout: Duration) -> Duration {
        let elapsed = self.started_at.map_or(Duration::ZERO, |time| time.elapsed());
        let is_disk_hung = self.timeout_count >= MAX_CONSECUTIVE_TIMEOUTS;
        timeout.saturating_sub(elapsed).max(if is_disk_hung { Duration::ZERO } else { timeout / 8 })
    }
}

pub struct StateDisk {
    pub scheduler: Arc<DiskScheduler>,
    outage: Arc<Mutex<Outage>>,
    /// Per path, the last task that timed out. While it exists, the path gets no other.
    overdue_tasks: Mutex<HashMap<Arc<Path>, Weak<()>>>,
}

impl StateDisk {
    pub fn new() -> Self {
        let scheduler = DiskScheduler::new(TASK_LIMITS, TaskCounts::default());
        Self { scheduler, outage: Arc::default(), overdue_tasks: Mutex::default() }
    }

    /// On a hung disk, it queues `task` as a probe and fails without waiting.
    pub fn run_task<T: Send + 'static>(
        &self,
        path: &Path,
        timeout: Duration,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let fail = || Err(anyhow!("{}", path.display()).context("the state directory hangs"));
        if self.overdue_tasks.lock().get(path).is_some_and(|task| task.strong_count() > 0) {
            return fail();
        }
        let (timeout, queued_at) = (self.outage.lock().shorten_timeout(timeout), Instant::now());
        let ((sender, receiver), token) = (mpsc::sync_channel(1), Arc::new(()));
        let (weak_token, outage) = (Arc::downgrade(&token), self.outage.clone());
        let run = move |timer: &IoTimer| {
            let result = timer.time_call(task);
            *outage.lock() = Outage::default();
            drop((sender.send(result), token));
        };
        self.scheduler.push_tasks(TaskClass::Short, vec![(path.into(), Round(0), run)]);
        receiver.recv_timeout(timeout).unwrap_or_else(|_| {
            let mut outage = self.outage.lock();
            outage.timeout_count += 1;
            outage.started_at.get_or_insert(queued_at);
            self.overdue_tasks.lock().insert(path.into(), weak_token);
            fail()
        })
    }
}
