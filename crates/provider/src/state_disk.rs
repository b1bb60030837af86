//! Runs the state directory's I/O on threads of its own, so that a proof can give up on it.

use std::collections::HashMap;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use proofledger_types::Round;

use crate::scheduler::{DiskScheduler, IoTimer, TaskClass, TaskCounts};

const TASK_LIMITS: TaskCounts = TaskCounts { running: 256, active: 64 };
/// After this many timeouts without a finished task, the whole disk counts as hung.
const MAX_CONSECUTIVE_TIMEOUTS: usize = 8;

pub struct StateDisk {
    pub scheduler: Arc<DiskScheduler>,
    timeout: Duration,
    consecutive_timeouts: Arc<AtomicUsize>,
    /// Per path, the last task that timed out. While it exists, the path gets no other.
    overdue_tasks: Mutex<HashMap<Arc<Path>, Weak<()>>>,
}

impl StateDisk {
    pub fn new(timeout: Duration) -> Self {
        let (consecutive_timeouts, overdue_tasks) = Default::default();
        let scheduler = DiskScheduler::new(TASK_LIMITS, TaskCounts::default());
        Self { scheduler, timeout, consecutive_timeouts, overdue_tasks }
    }

    pub fn is_hung(&self) -> bool {
        self.consecutive_timeouts.load(Relaxed) >= MAX_CONSECUTIVE_TIMEOUTS
    }

    /// On a hung disk, it queues `task` as a probe and fails without waiting.
    pub fn run_task<T: Send + 'static>(
        &self,
        path: &Path,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let fail = || Err(anyhow!("{}", path.display()).context("the state directory hangs"));
        if self.overdue_tasks.lock().get(path).is_some_and(|task| task.strong_count() > 0) {
            return fail();
        }
        let timeout = if self.is_hung() { Duration::ZERO } else { self.timeout };
        let ((sender, receiver), token) = (mpsc::sync_channel(1), Arc::new(()));
        let (weak_token, timeouts) = (Arc::downgrade(&token), self.consecutive_timeouts.clone());
        let run = move |timer: &IoTimer| {
            let result = timer.time_call(task);
            timeouts.store(0, Relaxed);
            drop((sender.send(result), token));
        };
        self.scheduler.push_tasks(TaskClass::Short, vec![(path.into(), Round(0), run)]);
        receiver.recv_timeout(timeout).unwrap_or_else(|_| {
            self.consecutive_timeouts.fetch_add(1, Relaxed);
            self.overdue_tasks.lock().insert(path.into(), weak_token);
            fail()
        })
    }
}
