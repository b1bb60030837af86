//! Detects threads that make no progress, as on a hung disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use proofledger_api::{Feeds, Stall};
use tracing::{error, info};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const BLOCKED_THREAD_TIMEOUT: Duration = Duration::from_secs(5);
/// One step of the archive can store a million slashes, or sync them.
const ARCHIVE_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Counts the starts and ends of one thread's tasks, so it is odd while a task runs.
#[derive(Default)]
pub(crate) struct Heartbeat(AtomicU64);

impl Heartbeat {
    /// The task ends when the result is dropped. Tasks must not nest.
    pub fn start_task(&self) -> TaskGuard<'_> {
        self.0.fetch_add(1, Relaxed);
        TaskGuard(&self.0)
    }

    fn get_running_task(&self) -> Option<u64> {
        Some(self.0.load(Relaxed)).filter(|count| count % 2 == 1)
    }
}

#[must_use]
pub(crate) struct TaskGuard<'a>(&'a AtomicU64);

impl Drop for TaskGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(1, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Heartbeats {
    pub sequencer: Heartbeat,
    pub log: Heartbeat,
    pub evaluator: Heartbeat,
    pub archive: Heartbeat,
}

/// Counts samples instead of reading a clock, so that a pause of the process blames no thread.
#[derive(Default)]
struct Watchdog {
    /// The last progress value of each busy thread, and for how long it has had that value.
    samples: [(Option<u64>, Duration); 4],
}

impl Watchdog {
    fn sample_threads(&mut self, heartbeats: &Heartbeats, archive_steps: u64) -> Option<Stall> {
        let Heartbeats { sequencer, log, evaluator, archive } = heartbeats;
        let archive_progress = archive.get_running_task().map(|task| task + archive_steps);
        let threads = [
            ("sequencer", sequencer.get_running_task(), BLOCKED_THREAD_TIMEOUT, ""),
            ("log", log.get_running_task(), BLOCKED_THREAD_TIMEOUT, " writing to the disk"),
            ("evaluator", evaluator.get_running_task(), BLOCKED_THREAD_TIMEOUT, ""),
            ("archive", archive_progress, ARCHIVE_STALL_TIMEOUT, " writing to the disk"),
        ];
        let (mut causes, mut blocks_submissions) = (Vec::new(), false);
        for ((name, progress, timeout, work), sample) in threads.into_iter().zip(&mut self.samples)
        {
            let is_unchanged = progress.is_some() && progress == sample.0;
            let elapsed = if is_unchanged { sample.1 + SAMPLE_INTERVAL } else { Duration::ZERO };
            *sample = (progress, elapsed);
            if elapsed >= timeout {
                causes.push(format!("its {name} thread made no progress{work} for {timeout:?}"));
                // A mass outage loads every validator's archive at once, and no receipt needs it.
                blocks_submissions |= name != "archive";
            }
        }
        (!causes.is_empty()).then(|| Stall { cause: causes.join(", and "), blocks_submissions })
    }
}

/// Publishes and logs each change of the set of stalled threads.
pub(crate) fn run_watchdog(heartbeats: &Heartbeats, feeds: &Feeds) -> ! {
    let (mut watchdog, mut previous_stall) = (Watchdog::default(), None);
    loop {
        std::thread::sleep(SAMPLE_INTERVAL);
        let stall = watchdog.sample_threads(heartbeats, proofledger_storage::count_archive_steps());
        if stall != previous_stall {
            // Publishing comes first, because standard error may be on the hung disk.
            feeds.publish_stall(stall.clone().map(Arc::new));
            match &stall {
                Some(Stall { cause, .. }) => error!(cause, "the node is stalled and not ready"),
                None => info!("the node is no longer stalled"),
            }
            previous_stall = stall;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE_COUNT: u64 = 100;

    #[test]
    fn each_stalled_thread_is_named_until_its_task_ends() {
        let (heartbeats, mut watchdog) = (Heartbeats::default(), Watchdog::default());
        let Heartbeats { sequencer, log, evaluator, archive } = &heartbeats;
        for (name, heartbeat, blocks_submissions) in [
            ("sequencer", sequencer, true),
            ("log", log, true),
            ("evaluator", evaluator, true),
            ("archive", archive, false),
        ] {
            let task = heartbeat.start_task();
            let mut stalls: Vec<_> =
                (0..SAMPLE_COUNT).map(|_| watchdog.sample_threads(&heartbeats, 0)).collect();
            assert_eq!(stalls[1], None);
            let stall = stalls.pop().flatten().expect(name);
            assert!(stall.cause.starts_with(&format!("its {name} thread")), "{stall:?}");
            assert_eq!(stall.blocks_submissions, blocks_submissions);
            drop(task);
            assert_eq!(watchdog.sample_threads(&heartbeats, 0), None);
        }
    }

    #[test]
    fn idle_and_progressing_threads_are_not_stalled() {
        let (heartbeats, mut watchdog) = (Heartbeats::default(), Watchdog::default());
        let _long_task = heartbeats.archive.start_task();
        for archive_steps in 0..SAMPLE_COUNT {
            let _short_task = heartbeats.log.start_task();
            assert_eq!(watchdog.sample_threads(&heartbeats, archive_steps), None);
        }
    }
}
