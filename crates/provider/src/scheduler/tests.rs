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

#[test]
fn hung_files_take_few_threads_in_every_layout_and_in_successive_outages() {
    let layouts: [fn(u32) -> String; 3] = [
        |index| format!("/srv/{index}"),
        |index| format!("/srv/{index}/data"),
        |index| format!("/srv/{}/{}/{index}", index % 3, index / 3 % 16),
    ];
    for format_name in layouts {
        let scheduler = DiskScheduler::new(TaskCounts { running: 1024, active: 64 }, LIMITS);
        let hung_extensions = Arc::new(Mutex::new(Vec::new()));
        let extensions = hung_extensions.clone();
        let is_intact = move |path: &Path| {
            !extensions.lock().iter().any(|hung| path.extension().unwrap() == *hung)
        };
        scheduler
            .enable_quarantine(move |targets, _| {
                std::thread::sleep(Duration::from_millis(5));
                targets.iter().map(|(path, _)| is_intact(path)).collect()
            })
            .unwrap();
        let push_files = |extension, count, task: ReadTask| {
            let paths =
                (0..count).map(|index| Path::new(&format_name(index)).with_extension(extension));
            let tasks = paths.map(|path| (path.into(), Round::default(), task.clone()));
            scheduler.push_tasks(TaskClass::Short, tasks.collect());
        };
        let wait_for_results = |results: &std::sync::mpsc::Receiver<()>, mut count| {
            assert!((0..2000).any(|_| {
                std::thread::sleep(STALL_CHECK_INTERVAL);
                assert!(scheduler.detect_stalls().stalled_count <= 256);
                count -= results.try_iter().count();
                count == 0
            }));
        };
        let (hung, hung_results) = create_task();
        let outage = hung.disk.write();
        for extension in ["first", "second"] {
            hung_extensions.lock().push(extension);
            let (intact, intact_results) = create_task();
            push_files(extension, 3000, hung.clone());
            push_files("intact", 100, intact);
            wait_for_results(&intact_results, 100);
        }
        drop(outage);
        wait_for_results(&hung_results, 6000);
    }
}
