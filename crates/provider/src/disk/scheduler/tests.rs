use std::ops::Range;

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tempfile::NamedTempFile;
use tokio::task::JoinSet;

use super::*;
use crate::test_support::{UseProcessor, WaitForRemoval, start_scheduler, wait_until};

const SHORT: Demand = Demand::new(Class::Proof, Round(1));
const LONG: Demand = Demand::new(Class::Hash, Round(1));

/// Its jobs hang until it is dropped.
struct Outage(NamedTempFile);

impl Outage {
    fn start() -> Self {
        Self(NamedTempFile::new().unwrap())
    }
}

/// Stands for a worker that was killed in a path, and exits when this is dropped.
pub struct KilledWorker(Arc<Scheduler>, Arc<Path>);

impl Drop for KilledWorker {
    fn drop(&mut self) {
        self.0.state.lock().slow_paths.get_mut(&self.1).map(|slow| slow.killed_worker.take());
    }
}

impl Scheduler {
    /// Delays the next probe of the volume of `path`, as a long outage does.
    pub fn delay_probes(&self, path: &Path) {
        let (id, time) = (self.find_volume(path), Instant::now() + Duration::from_secs(3600));
        self.state.lock().volumes.get_volume(id).next_probe_at = Some(time);
    }

    /// Makes the volume of `path` hold every worker that can start, except for `free_count`.
    pub fn simulate_dead_volume(&self, path: &Path, free_count: usize) {
        let (id, mut state) = (self.find_volume(path), self.state.lock());
        let count = MAX_WORKERS.min(crate::raise_descriptor_limit() / 2) - free_count;
        state.volumes.get_volume(id).killed_count = count;
        state.worker_count += count;
    }

    pub fn has_volume(&self, path: &Path) -> bool {
        let id = self.find_volume(path);
        self.state.lock().volumes.0.contains_key(&id)
    }

    pub fn count_queued_jobs(&self) -> u64 {
        self.state.lock().next_sequence
    }

    /// Records that a call on `path` has timed out.
    pub fn simulate_timeout(self: &Arc<Self>, path: &Arc<Path>) -> KilledWorker {
        let mut state = self.state.lock();
        let slow = state.slow_paths.entry(path.clone()).or_default();
        slow.hung_since.get_or_insert_with(Instant::now);
        (slow.timeout_count, slow.killed_worker) = (1, Some(Default::default()));
        KilledWorker(self.clone(), path.clone())
    }
}

fn start_jobs(
    scheduler: &Arc<Scheduler>,
    demand: Demand,
    paths: impl Iterator<Item = PathBuf>,
    outage: Option<&Outage>,
) -> JoinSet<u32> {
    let control_file = outage.map_or(String::new(), |outage| outage.0.path().display().to_string());
    let run_job = |path: PathBuf| {
        let (scheduler, job) = (scheduler.clone(), WaitForRemoval(control_file.clone()));
        async move { scheduler.run_job(&path.into(), demand, &job).await.unwrap() }
    };
    paths.map(run_job).collect()
}

pub(super) fn collect_metrics(scheduler: &Scheduler) -> Metrics {
    let metrics = Metrics::default();
    scheduler.update_metrics(&metrics, 0);
    metrics
}

fn list_paths(names: Range<u32>) -> impl Iterator<Item = PathBuf> {
    names.map(|name| format!("/srv/{name}").into())
}

#[tokio::test]
async fn hung_jobs_block_no_other_and_finish_after_the_outage() {
    let (scheduler, outage) = (start_scheduler(&[]), Outage::start());
    let hung = start_jobs(&scheduler, SHORT, list_paths(0..200), Some(&outage));
    let intact = start_jobs(&scheduler, SHORT, list_paths(200..300), None);
    assert_eq!(intact.join_all().await.len(), 100);
    wait_until(|| collect_metrics(&scheduler).failed_probes.get() == 200).await;
    drop(outage);
    assert_eq!(hung.join_all().await.len(), 200);
    assert_eq!(collect_metrics(&scheduler).failed_probes.get(), 0);
}

#[tokio::test]
async fn long_jobs_delay_no_short_one_and_cancelled_jobs_free_everything() {
    let (scheduler, outage) = (start_scheduler(&[]), Outage::start());
    let mut long = start_jobs(&scheduler, LONG, list_paths(0..100), Some(&outage));
    let short = start_jobs(&scheduler, SHORT, list_paths(0..100), None);
    assert_eq!(short.join_all().await.len(), 100);
    assert!(collect_metrics(&scheduler).queued_disk_tasks.get() >= 88);
    long.shutdown().await;
    wait_until(|| collect_metrics(&scheduler).stalled_disk_tasks.get() == 0).await;
    assert_eq!(collect_metrics(&scheduler).queued_disk_tasks.get(), 0);
    let state = scheduler.state.lock();
    let mut lanes = state.volumes.0.values().flat_map(|volume| volume.lanes.values());
    assert!(lanes.all(|lane| lane.running_count == 0));
}

#[tokio::test]
async fn hung_files_take_few_workers_in_every_layout_and_in_successive_outages() {
    let layouts: [fn(u32) -> String; 3] = [
        |index| format!("/srv/{index}"),
        |index| format!("/srv/{index}/data"),
        |index| format!("/srv/{}/{}/{index}", index % 3, index / 3 % 16),
    ];
    for format_name in layouts {
        let (scheduler, outage, mut hung) = (start_scheduler(&[]), Outage::start(), Vec::new());
        let start_files = |extension, count, outage| {
            let paths =
                (0..count).map(|index| Path::new(&format_name(index)).with_extension(extension));
            start_jobs(&scheduler, SHORT, paths, outage)
        };
        for extension in ["first", "second"] {
            hung.push(start_files(extension, 3000, Some(&outage)));
            let mut intact = start_files("intact", 100, None);
            while let Some(result) = intact.join_next().await {
                result.unwrap();
                assert!(scheduler.state.lock().worker_count <= 256);
            }
        }
        drop(outage);
        for jobs in hung {
            assert_eq!(jobs.join_all().await.len(), 3000);
        }
    }
}

#[tokio::test]
async fn duration_of_a_slow_call_is_remembered_until_its_path_has_no_job_in_a_period() {
    let (scheduler, path) = (start_scheduler(&[]), Arc::<Path>::from(Path::new("/slow")));
    scheduler.run_job(&path, SHORT, &UseProcessor(500)).await.unwrap();
    scheduler.refresh_paths();
    assert!(scheduler.get_job_duration(&path) >= Duration::from_millis(500));
    scheduler.refresh_paths();
    assert_eq!(scheduler.get_job_duration(&path), Duration::ZERO);
}

/// Hung files go last, so their requests can wait for a whole period behind first attempts.
#[tokio::test]
async fn hung_path_is_remembered_while_it_has_requests_without_a_job() {
    let (scheduler, path) = (start_scheduler(&[]), Arc::<Path>::from(Path::new("/hung")));
    drop(scheduler.simulate_timeout(&path));
    for _ in 0..3 {
        scheduler.record_request(&path);
        scheduler.refresh_paths();
        assert!(scheduler.is_hung(&path));
    }
    scheduler.refresh_paths();
    assert!(!scheduler.is_hung(&path));
}

#[tokio::test]
async fn runnable_worker_does_not_time_out() {
    let (scheduler, path) = (start_scheduler(&[]), Arc::<Path>::from(Path::new("/srv/0")));
    let mut lease = scheduler.acquire_worker(&path, SHORT).await;
    lease.call(&path, &UseProcessor(1000)).await.unwrap();
}

#[tokio::test]
async fn dead_launcher_is_replaced() {
    let scheduler = start_scheduler(&[]);
    let worker_id = start_jobs(&scheduler, SHORT, list_paths(0..1), None).join_all().await[0];
    let launcher_id = procfs::process::Process::new(worker_id as i32).unwrap().stat().unwrap().ppid;
    kill_process(Pid::from_raw(launcher_id).unwrap(), Signal::KILL).unwrap();
    let (path, job) = (Path::new("/srv/0").into(), WaitForRemoval(String::new()));
    let mut replaced_count = 0;
    while replaced_count < 100 {
        let result = scheduler.run_job(&path, SHORT, &job).await;
        let process = result.ok().and_then(|id| procfs::process::Process::new(id as i32).ok());
        let parent_id = process.and_then(|process| Some(process.stat().ok()?.ppid));
        replaced_count += usize::from(parent_id.is_some_and(|id| id != launcher_id));
    }
}

#[tokio::test]
async fn dead_idle_workers_fail_no_job() {
    let scheduler = start_scheduler(&[]);
    let worker_id = start_jobs(&scheduler, SHORT, list_paths(0..200), None).join_all().await[0];
    let launcher_id = procfs::process::Process::new(worker_id as i32).unwrap().stat().unwrap().ppid;
    // The launcher leads the group of its workers. A fork in progress can start another launcher.
    kill_process_group(Pid::from_raw(launcher_id).unwrap(), Signal::KILL).unwrap();
    wait_until(|| {
        let mut stats =
            procfs::process::all_processes().unwrap().flatten().flat_map(|it| it.stat());
        !stats.any(|stat| stat.pgrp == launcher_id && stat.state != 'Z')
    })
    .await;
    let path = Arc::from(Path::new("/srv/0"));
    scheduler.acquire_worker(&path, SHORT).await.call(&path, &UseProcessor(0)).await.unwrap();
    assert_jobs_finish(&scheduler, "/srv", SHORT).await;
}

async fn assert_jobs_finish(scheduler: &Arc<Scheduler>, directory: &str, demand: Demand) {
    let paths = (0..100).map(|name| format!("{directory}/{name}").into());
    let jobs = start_jobs(scheduler, demand, paths, None).join_all();
    assert_eq!(tokio::time::timeout(Duration::from_secs(120), jobs).await.unwrap().len(), 100);
}

#[tokio::test]
async fn late_exits_of_killed_workers_lengthen_the_timeout() {
    let (scheduler, mut remotes) = (Arc::new(Scheduler::default()), Vec::new());
    let paths = Vec::from_iter(list_paths(0..8).map(Arc::<Path>::from));
    for _ in 0..32 {
        let (worker, remote) = Worker::create_mock();
        remotes.push(remote);
        scheduler.update_state(|state| {
            state.idle_workers.push(worker);
            state.worker_count += 1;
        });
    }
    let call = async |path: &Arc<Path>| {
        scheduler.acquire_worker(path, SHORT).await.call(path, &UseProcessor(0)).await.unwrap_err()
    };
    join_all(paths.iter().map(call)).await;
    tokio::task::yield_now().await;
    tokio::time::sleep(3 * MIN_TIMEOUT).await;
    drop(remotes);
    wait_until(|| collect_metrics(&scheduler).stalled_disk_tasks.get() == 0).await;
    let id = scheduler.find_volume(&paths[0]);
    assert!(scheduler.state.lock().volumes.get_volume(id).latency.get_timeout() > 3 * MIN_TIMEOUT);
}

#[test]
fn new_mount_ends_the_hangs_of_its_paths_only() {
    let build_table = |mounts: &[(&str, i32)]| {
        MountTable(mounts.iter().map(|&(path, id)| (path.into(), id)).collect())
    };
    let scheduler = Arc::new(Scheduler::default());
    scheduler.state.lock().mounts = build_table(&[("/", 1), ("/a", 2), ("/b", 3), ("/c/d", 4)]);
    let paths = ["/a/0", "/b/../a/1", "/c/d/0", "/b/0"].map(|name| Arc::from(Path::new(name)));
    let _workers = paths.each_ref().map(|path| scheduler.simulate_timeout(path));
    let mut state = scheduler.state.lock();
    state.replace_mounts(build_table(&[("/", 1), ("/b", 3), ("/c/d", 4), ("/c", 5)]));
    let is_blocked = paths.map(|path| state.watch_killed_worker(&path).is_some());
    assert_eq!(is_blocked, [false, false, false, true]);
}

/// The job was queued for a volume that gets no further worker.
#[tokio::test]
async fn queued_job_moves_to_the_mount_that_replaces_a_dead_one() {
    let scheduler = start_scheduler(&[]);
    let table = MountTable::read_table().unwrap();
    scheduler.state.lock().mounts.0.insert("/srv".into(), -1);
    scheduler.simulate_dead_volume(Path::new("/srv"), 2);
    let jobs = start_jobs(&scheduler, SHORT, list_paths(0..1), None);
    scheduler.wait_until_blocked(Path::new("/srv/0")).await;
    assert_eq!(collect_metrics(&scheduler).queued_disk_tasks.get(), 1);
    scheduler.update_state(|state| state.replace_mounts(table));
    tokio::time::timeout(Duration::from_secs(120), jobs.join_all()).await.unwrap();
}

#[tokio::test]
async fn workers_start_on_demand() {
    let scheduler = start_scheduler(&[]);
    for path in list_paths(0..100) {
        scheduler.run_job(&path.into(), SHORT, &UseProcessor(1)).await.unwrap();
    }
    assert_eq!(collect_metrics(&scheduler).disk_workers.get(), 1);
}
