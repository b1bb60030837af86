use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};

use parking_lot::RwLock;

use super::*;

const LIMITS: TaskCounts = TaskCounts { running: 16, active: 2 };

/// Its read blocks while `disk` is locked for writing.
#[derive(Clone)]
struct ReadTask {
    disk: Arc<RwLock<()>>,
    is_cancelled: Arc<AtomicBool>,
    finished: Sender<()>,
}

impl Task for ReadTask {
    fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Relaxed)
    }

    fn run(self: Box<Self>, timer: &IoTimer) {
        timer.time_call(|| drop(self.disk.read()));
        self.finished.send(()).unwrap();
    }
}

fn push_tasks(
    scheduler: &Arc<DiskScheduler>,
    class: TaskClass,
    names: std::ops::Range<u32>,
    task: ReadTask,
) {
    let entries = names.map(|name| (Path::new(&name.to_string()).into(), Round(0), task.clone()));
    scheduler.push_tasks(class, entries.collect());
}

fn create_task() -> (ReadTask, std::sync::mpsc::Receiver<()>) {
    let (finished, receiver) = channel();
    (ReadTask { disk: Arc::default(), is_cancelled: Arc::default(), finished }, receiver)
}

#[test]
fn other_threads_take_over_from_stalled_ones() {
    let scheduler = DiskScheduler::new(LIMITS, LIMITS);
    let ((hung, hung_results), (intact, intact_results)) = (create_task(), create_task());
    let disk = hung.disk.clone();
    let outage = disk.write();
    push_tasks(&scheduler, TaskClass::Short, 0..4, hung);
    push_tasks(&scheduler, TaskClass::Short, 4..100, intact);
    assert!((0..2000).any(|_| {
        scheduler.detect_stalls();
        intact_results.recv_timeout(STALL_CHECK_INTERVAL).is_ok()
    }));
    assert_eq!(intact_results.iter().count(), 95);
    drop(outage);
    assert_eq!(hung_results.iter().count(), 4);
}

#[test]
fn cancelled_tasks_do_not_run_and_long_tasks_delay_no_short_one() {
    let scheduler = DiskScheduler::new(LIMITS, LIMITS);
    let ((long, long_results), (short, short_results)) = (create_task(), create_task());
    let (disk, is_cancelled) = (long.disk.clone(), long.is_cancelled.clone());
    let outage = disk.write();
    push_tasks(&scheduler, TaskClass::Long, 0..100, long);
    push_tasks(&scheduler, TaskClass::Short, 0..100, short);
    assert_eq!(short_results.iter().count(), 100);
    is_cancelled.store(true, Relaxed);
    drop(outage);
    assert!(long_results.iter().count() <= LIMITS.active);
}
