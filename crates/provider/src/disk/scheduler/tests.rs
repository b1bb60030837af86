use std::ops::Range;
use std::path::PathBuf;

use proofledger_expected_failure::expect_failure;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tempfile::NamedTempFile;
use tokio::task::JoinSet;

use super::*;
use crate::test_support::{UseProcessor, WaitForRemoval, start_scheduler, wait_until};

const SHORT: Demand = Demand::new_short(Round(1));
const LONG: Demand = Demand { lane: FIRST_LANES[1], ..SHORT };

/// Its jobs hang until it is dropped.
struct Outage(NamedTempFile);

impl Outage {
    fn start() -> Self {
        Self(NamedTempFile::new().unwrap())
    }
}

impl Scheduler {
    /// Delays the next probe of the mount of `path`, as a long outage does.
    pub fn delay_probes(&self, path: &Path) {
        let (mut state, next_probe_at) =
            (self.state.lock(), Instant::now() + Duration::from_secs(3600));
        let mount_id = state.mounts.find_mount(path);
        state.probe_budgets.insert(mount_id, ProbeBudget { next_probe_at, credit_count: 0 });
    }

    /// Makes `mount_point` a mount that holds every worker that can start, except for `free_count`.
    pub fn simulate_dead_mount(&self, mount_point: &Path, free_count: usize) {
        let mut state = self.state.lock();
        let count = MAX_WORKERS.min(crate::raise_descriptor_limit() / 2) - free_count;
        state.mounts.0.insert(mount_point.into(), -1);
        // Otherwise a wait for a killed worker would read the real table again.
        state.mounts_read_at = Some(Instant::now() + Duration::from_secs(3600));
        state.killed_counts.insert(-1, count);
        state.worker_count += count;
        let rank = Rank { deadline_round: Round(0), duration: Duration::ZERO, sequence: u64::MAX };
        let key = state.build_key(mount_point);
        state
            .queues
            .iter_mut()
            .for_each(|queue| queue.update_task(&key, rank, false, count as isize));
    }

    pub fn count_queued_jobs(&self) -> u64 {
        self.state.lock().next_sequence
    }

    /// Records that a call on `path` has timed out. Its worker exits when the result is dropped.
    pub fn simulate_timeout(&self, path: &Arc<Path>) -> impl Sized + use<> {
        let mut state = self.state.lock();
        let slow = state.slow_paths.entry(path.clone()).or_default();
        slow.hung_since.get_or_insert_with(Instant::now);
        slow.killed_workers.subscribe()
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

fn collect_metrics(scheduler: &Scheduler) -> Metrics {
    let metrics = Metrics::default();
    scheduler.update_metrics(&metrics, 0);
    metrics
}

fn list_paths(names: Range<u32>) -> impl Iterator<Item = PathBuf> {
    names.map(|name| format!("/srv/{name}").into())
}

#[tokio::test]
async fn hung_jobs_block_no_other_and_finish_after_the_outage() {
    let (scheduler, outage) = (start_scheduler(), Outage::start());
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
    let (scheduler, outage) = (start_scheduler(), Outage::start());
    let mut long = start_jobs(&scheduler, LONG, list_paths(0..100), Some(&outage));
    let short = start_jobs(&scheduler, SHORT, list_paths(0..100), None);
    assert_eq!(short.join_all().await.len(), 100);
    assert!(collect_metrics(&scheduler).queued_disk_tasks.get() >= 88);
    long.shutdown().await;
    wait_until(|| collect_metrics(&scheduler).stalled_disk_tasks.get() == 0).await;
    assert_eq!(collect_metrics(&scheduler).queued_disk_tasks.get(), 0);
    assert!(scheduler.state.lock().running_counts == [0; SPARE_LANE + 1]);
}

#[tokio::test]
async fn hung_files_take_few_workers_in_every_layout_and_in_successive_outages() {
    let layouts: [fn(u32) -> String; 3] = [
        |index| format!("/srv/{index}"),
        |index| format!("/srv/{index}/data"),
        |index| format!("/srv/{}/{}/{index}", index % 3, index / 3 % 16),
    ];
    for format_name in layouts {
        let (scheduler, outage, mut hung) = (start_scheduler(), Outage::start(), Vec::new());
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
async fn file_that_was_slow_gets_its_worker_after_the_others() {
    let (scheduler, demand) = (start_scheduler(), Demand::new_long(Round(0)));
    let [slow, fast, other]: [Arc<Path>; 3] =
        ["/slow", "/fast", "/other"].map(|name| Path::new(name).into());
    let mut leases = Vec::new();
    for _ in 0..LANES[demand.lane].0 {
        leases.push(scheduler.acquire_worker(&other, demand).await);
    }
    leases[0].call(&slow, &UseProcessor(500)).await.unwrap();
    let mut waiting = [&slow, &fast].map(|path| Box::pin(scheduler.acquire_worker(path, demand)));
    assert!(futures::poll!(futures::future::select_all(&mut waiting)).is_pending());
    leases.pop();
    assert_eq!(futures::future::select_all(waiting).await.1, 1);
}

#[tokio::test]
async fn runnable_worker_does_not_time_out() {
    let (scheduler, path) = (start_scheduler(), Arc::<Path>::from(Path::new("/srv/0")));
    let mut lease = scheduler.acquire_worker(&path, Demand::new_short(Round(0))).await;
    lease.call(&path, &UseProcessor(1000)).await.unwrap();
}

#[tokio::test]
async fn dead_launcher_is_replaced() {
    let scheduler = start_scheduler();
    let worker_id = start_jobs(&scheduler, SHORT, list_paths(0..1), None).join_all().await[0];
    let launcher_id = procfs::process::Process::new(worker_id as i32).unwrap().stat().unwrap().ppid;
    kill_process(Pid::from_raw(launcher_id).unwrap(), Signal::KILL).unwrap();
    let (path, job) = (Path::new("/srv/0").into(), WaitForRemoval(String::new()));
    let mut replaced_count = 0;
    while replaced_count < 100 {
        let result = scheduler.run_job(&path, Demand::new_short(Round(0)), &job).await;
        let process = result.ok().and_then(|id| procfs::process::Process::new(id as i32).ok());
        let parent_id = process.and_then(|process| Some(process.stat().ok()?.ppid));
        replaced_count += usize::from(parent_id.is_some_and(|id| id != launcher_id));
    }
}

#[tokio::test]
async fn dead_idle_workers_fail_no_job() {
    let scheduler = start_scheduler();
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

/// Returns a scheduler that can start `worker_count` workers, and whose mounts are `mount_points`.
fn start_limited_scheduler(worker_count: usize, mount_points: &[&str]) -> Arc<Scheduler> {
    let scheduler = start_scheduler();
    let mut state = scheduler.state.lock();
    state.worker_count = MAX_WORKERS.min(crate::raise_descriptor_limit() / 2) - worker_count;
    state.mounts = MountTable(mount_points.iter().map(PathBuf::from).zip(1..).collect());
    drop(state);
    scheduler
}

/// Takes every worker that `demands` can get below `directory`, as calls that cannot be killed do,
/// and leaves a backlog.
async fn hold_workers(
    scheduler: &Arc<Scheduler>,
    directory: &str,
    demands: &[Demand],
) -> JoinSet<()> {
    let queued_count = scheduler.state.lock().next_sequence + 100 * demands.len() as u64;
    let mut tasks = JoinSet::new();
    for (&demand, name) in demands.iter().flat_map(|demand| std::iter::repeat(demand).zip(0..100)) {
        let (scheduler, path) = (scheduler.clone(), PathBuf::from(format!("{directory}/{name}")));
        tasks.spawn(async move {
            let _lease = scheduler.acquire_worker(&path, demand).await;
            std::future::pending().await
        });
    }
    let max_count = MAX_WORKERS.min(crate::raise_descriptor_limit() / 2);
    wait_until(|| {
        let state = scheduler.state.lock();
        state.next_sequence >= queued_count && state.worker_count == max_count
    })
    .await;
    tasks
}

async fn assert_jobs_finish(scheduler: &Arc<Scheduler>, directory: &str, demand: Demand) {
    let paths = (0..100).map(|name| format!("{directory}/{name}").into());
    let jobs = start_jobs(scheduler, demand, paths, None).join_all();
    assert_eq!(tokio::time::timeout(Duration::from_secs(120), jobs).await.unwrap().len(), 100);
}

/// The backlogs of the dead mounts have earlier deadlines, and many directories without a worker.
#[tokio::test]
async fn dead_mounts_neither_take_nor_block_the_last_workers() {
    for intact in ["/mnt", "/srv/intact", "/srv/dead/intact"] {
        let scheduler = start_limited_scheduler(32, &["/srv", "/srv/dead", intact]);
        let demands = [Demand::new_short(Round(0))];
        let _first = hold_workers(&scheduler, "/srv", &demands).await;
        let _second = hold_workers(&scheduler, "/srv/dead", &demands).await;
        assert_jobs_finish(&scheduler, intact, SHORT).await;
        assert_jobs_finish(&scheduler, intact, LONG).await;
        assert!(collect_metrics(&scheduler).queued_disk_tasks.get() > 200 - 32);
    }
}

#[tokio::test]
async fn retries_leave_workers_for_first_attempts() {
    let scheduler = start_limited_scheduler(16, &["/srv"]);
    let lanes = (0..LANES.len()).filter(|lane| !FIRST_LANES.contains(lane));
    let demands: Vec<_> = lanes.map(|lane| Demand { lane, ..SHORT }).collect();
    let _retries = hold_workers(&scheduler, "/srv", &demands).await;
    assert_jobs_finish(&scheduler, "/srv", SHORT).await;
}

/// The probes of the dead mount have left only the workers that are reserved for first attempts.
#[tokio::test]
async fn retries_of_an_intact_mount_run_beside_a_dead_one_and_take_few_workers() {
    let scheduler = start_scheduler();
    scheduler.simulate_dead_mount(Path::new("/dead"), RETRY_RESERVE);
    let lanes = (0..LANES.len()).filter(|lane| !FIRST_LANES.contains(lane));
    let demands: Vec<_> = lanes.map(|lane| Demand { lane, ..SHORT }).collect();
    let _probes = hold_workers(&scheduler, "/dead", &demands).await;
    for &demand in &demands {
        assert_jobs_finish(&scheduler, "/srv", demand).await;
    }
    let _retries = hold_workers(&scheduler, "/srv", &demands).await;
    wait_until(|| scheduler.state.lock().running_counts.iter().sum::<usize>() == 3).await;
    assert_jobs_finish(&scheduler, "/srv", SHORT).await;
    assert_eq!(scheduler.state.lock().running_counts.iter().sum::<usize>(), 3);
}

/// Four workers cannot exit in `/srv/0`, and each of 24 other directories or mounts holds fewer.
#[tokio::test]
async fn response_beside_hung_files_overtakes_the_backlogs_of_other_directories() {
    let directories = Vec::from_iter((0..25).map(|index| format!("/srv/{index}")));
    let directories = Vec::from_iter(directories.iter().map(String::as_str));
    for mount_points in [&[][..], &directories] {
        let scheduler = start_limited_scheduler(200, mount_points);
        scheduler.update_state(|state| {
            let rank = Rank { deadline_round: Round(0), duration: Duration::ZERO, sequence: 0 };
            let key = state.build_key(Path::new("/srv/0/hung"));
            state.queues[0].update_task(&key, rank, false, 4);
        });
        let paths = (0..200).map(|index| PathBuf::from(format!("/srv/{}/{index}", 1 + index % 24)));
        let paths = Vec::from_iter(paths);
        let acquire_worker = |path| scheduler.acquire_worker(path, Demand::new_short(Round(2)));
        let (running, queued) = paths.split_at(LANES[0].0);
        let mut leases = join_all(running.iter().map(|path| acquire_worker(path))).await;
        let mut backlog = Box::pin(join_all(queued.iter().map(|path| acquire_worker(path))));
        let demand = Demand { is_response: true, ..SHORT };
        let mut response = Box::pin(scheduler.acquire_worker(Path::new("/srv/0/intact"), demand));
        tokio::select! {
            _ = &mut backlog => panic!("the lane is not full"),
            _ = &mut response => panic!("the lane is not full"),
            () = wait_until(|| scheduler.state.lock().waiters.len() == queued.len() + 2) => {}
        }
        leases.pop();
        let lease = tokio::time::timeout(Duration::from_secs(120), response).await.unwrap();
        assert!(lease.key.ends_with("srv/0/intact"));
    }
}

/// A known issue. At a task limit, four workers that cannot exit make a whole mount count as dead.
#[test]
fn response_beside_hung_files_overtakes_under_a_task_limit() {
    let mut state = State { is_at_limit: true, ..State::default() };
    state.killed_counts.insert(0, MIN_STARVED_WORKERS);
    state.running_counts[FIRST_LANES[0]] = LANES[FIRST_LANES[0]].0 - 1;
    let key = state.build_response_key(Path::new("/srv/0/intact"));
    expect_failure("the response cannot overtake", || {
        assert!(key.is_some(), "the response cannot overtake");
    });
}

#[tokio::test]
async fn parked_proofs_stop_further_proofs_and_no_other_job() {
    let (scheduler, proof) = (start_limited_scheduler(3, &[]), Demand { is_proof: true, ..SHORT });
    let mut parked = Vec::new();
    for path in list_paths(0..LANES[0].0 as u32) {
        parked.push(scheduler.acquire_worker(&path, proof).await.park_lease());
    }
    let proofs = start_jobs(&scheduler, proof, list_paths(0..10), None);
    assert_jobs_finish(&scheduler, "/srv", SHORT).await;
    assert_eq!(collect_metrics(&scheduler).queued_disk_tasks.get(), 10);
    parked.pop();
    assert_eq!(proofs.join_all().await.len(), 10);
}

#[tokio::test]
async fn pause_stops_proofs_and_no_other_job() {
    let (scheduler, proof) = (start_scheduler(), Demand { is_proof: true, ..SHORT });
    let _parked = scheduler.acquire_worker(Path::new("/srv/0"), proof).await.park_lease();
    let pause = scheduler.pause_proofs();
    let proofs = start_jobs(&scheduler, proof, list_paths(0..10), None);
    assert_jobs_finish(&scheduler, "/srv", SHORT).await;
    assert_eq!(collect_metrics(&scheduler).queued_disk_tasks.get(), 10);
    drop(pause);
    assert_eq!(proofs.join_all().await.len(), 10);
}

/// The lane for retries has no free worker, and the other mount stays fast.
#[tokio::test]
async fn retry_becomes_a_first_attempt_once_its_own_mount_is_slow() {
    let (scheduler, outage) = (start_limited_scheduler(64, &["/slow", "/fast"]), Outage::start());
    let [slow, fast]: [Arc<Path>; 2] = ["/slow/0", "/fast/0"].map(|name| Path::new(name).into());
    let (retry, job) =
        (Demand { lane: 1, ..SHORT }, WaitForRemoval(outage.0.path().display().to_string()));
    for path in [&slow, &fast] {
        scheduler.acquire_worker(path, SHORT).await.call(path, &job).await.unwrap_err();
        wait_until(|| scheduler.state.lock().find_killed_workers(path).is_none()).await;
    }
    let retries = (0..LANES[1].0).map(|_| scheduler.acquire_worker(Path::new("/fast/1"), retry));
    let _retries = join_all(retries).await;
    let mut waiting = [&fast, &slow].map(|path| Box::pin(scheduler.acquire_worker(path, retry)));
    assert!(futures::poll!(futures::future::select_all(&mut waiting)).is_pending());
    let other = Path::new("/slow/1").into();
    for _ in 0..5 {
        scheduler.run_job(&other, SHORT, &UseProcessor(200)).await.unwrap();
    }
    let promotion = futures::future::select_all(waiting);
    let (lease, index, _) =
        tokio::time::timeout(Duration::from_secs(120), promotion).await.unwrap();
    assert_eq!((lease.lane, index), (0, 1));
    assert_eq!(scheduler.state.lock().find_latency(&fast).get_timeout(), MIN_TIMEOUT);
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
    wait_until(|| !paths.iter().any(|path| scheduler.has_killed_workers(path))).await;
    assert!(scheduler.state.lock().find_latency(&paths[0]).get_timeout() > 3 * MIN_TIMEOUT);
}

#[test]
fn new_mount_ends_the_hangs_of_its_paths_only() {
    let build_table = |mounts: &[(&str, i32)]| {
        MountTable(mounts.iter().map(|&(path, id)| (path.into(), id)).collect())
    };
    let scheduler = Scheduler::default();
    scheduler.state.lock().mounts = build_table(&[("/", 1), ("/a", 2), ("/b", 3), ("/c/d", 4)]);
    let paths = ["/a/0", "/b/../a/1", "/c/d/0", "/b/0"].map(|name| Arc::from(Path::new(name)));
    let _workers = paths.each_ref().map(|path| scheduler.simulate_timeout(path));
    let mut state = scheduler.state.lock();
    state.replace_mounts(build_table(&[("/", 1), ("/b", 3), ("/c/d", 4), ("/c", 5)]));
    let is_blocked = paths.map(|path| state.find_killed_workers(&path).is_some());
    assert_eq!(is_blocked, [false, false, false, true]);
}

#[test]
fn dead_mount_gets_few_probes_and_a_repaired_one_many() {
    let scheduler = Scheduler::default();
    let paths: Vec<Arc<Path>> = list_paths(0..100).map(Arc::from).collect();
    let _workers: Vec<_> = paths.iter().map(|path| scheduler.simulate_timeout(path)).collect();
    let (mut state, start) = (scheduler.state.lock(), Instant::now());
    let mut try_probe = |second: u64| {
        state.try_start_probe(&paths[second as usize % 100], start + Duration::from_secs(second))
    };
    let probe_count = (0..86_400).filter(|&second| try_probe(second)).count();
    assert!((20..=60).contains(&probe_count), "{probe_count} probes in a day");

    state.record_call(&paths[0], Some(Duration::ZERO));
    for path in &paths[1..] {
        assert!(state.try_start_probe(path, Instant::now()));
        state.record_call(path, Some(Duration::ZERO));
    }
    assert!(paths.iter().all(|path| state.find_killed_workers(path).is_none()));
}

#[tokio::test]
async fn workers_start_on_demand() {
    let scheduler = start_scheduler();
    for path in list_paths(0..100) {
        scheduler.run_job(&path.into(), SHORT, &UseProcessor(1)).await.unwrap();
    }
    assert_eq!(collect_metrics(&scheduler).disk_workers.get(), 1);
}

/// Each timeout costs a fork. The proofs of `/intact` always have a backlog, and hold their workers.
#[tokio::test]
async fn hung_directory_times_out_seldom_while_another_has_a_backlog() {
    let (scheduler, outage) = (start_scheduler(), Outage::start());
    let _hung = start_jobs(&scheduler, SHORT, list_paths(0..10_000), Some(&outage));
    let count_timeouts =
        || scheduler.state.lock().queues[..2].iter().map(FairQueue::count_timeouts).min();
    wait_until(|| count_timeouts() >= Some(16)).await;
    let mut intact = JoinSet::new();
    for name in 0..200 {
        let (scheduler, path) = (scheduler.clone(), PathBuf::from(format!("/intact/{name}")));
        intact.spawn(async move {
            loop {
                let _lease = scheduler.acquire_worker(&path, SHORT).await;
                tokio::time::sleep(MIN_TIMEOUT / 10).await;
            }
        });
    }
    tokio::time::sleep(TIMEOUT_COOLDOWN).await;
    let sum_timeouts = || {
        let state = scheduler.state.lock();
        state.queues.iter().map(FairQueue::count_timeouts).sum::<usize>()
    };
    let (first_count, started_at) = (sum_timeouts(), Instant::now());
    tokio::time::sleep(3 * TIMEOUT_COOLDOWN).await;
    let rate =
        sum_timeouts().saturating_sub(first_count) as f64 / started_at.elapsed().as_secs_f64();
    assert!(rate < 25.0, "{rate} timeouts per second");
}
