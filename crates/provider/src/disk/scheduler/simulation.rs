//! The scheduler with mock workers, under a paused clock.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use borsh::BorshDeserialize;
use proofledger_types::encode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::task::JoinSet;

use super::*;
use crate::disk::WirePath;
use crate::test_support::UseProcessor;

/// The daemon's threads, its launcher and the holder of its lock.
const OWN_TASK_COUNT: usize = 12;
const TASK_LIMITS: [usize; 3] = [30, 80, 160];
const CALL_DURATION: Duration = Duration::from_millis(20);
const CLASSES: [Class; 4] = [Class::Response, Class::Proof, Class::Background, Class::Hash];

/// A call on a path that contains `dead` never returns, and its worker cannot be killed. One on a path
/// that contains `hung` lasts until its worker is killed.
#[derive(Default)]
struct MockDisks {
    task_count: AtomicUsize,
    /// The path of every call, in the order of their start.
    calls: Mutex<Vec<Arc<Path>>>,
    /// No call that starts earlier returns before this.
    stall_end: Mutex<Option<Instant>>,
}

impl MockDisks {
    async fn serve_jobs(&self, mut socket: UnixStream) {
        let mut buffer = [0; 1024];
        while let Ok(length @ 1..) = socket.read(&mut buffer).await {
            let (_, path, _) =
                <(String, WirePath, Vec<u8>)>::try_from_slice(&buffer[..length]).unwrap();
            self.calls.lock().push(path.0.clone());
            let (text, stall_end) = (path.to_string_lossy(), *self.stall_end.lock());
            if text.contains("dead") {
                std::future::pending::<()>().await;
            }
            let end = stall_end.into_iter().chain([Instant::now() + CALL_DURATION]).max().unwrap();
            tokio::select! {
                () = tokio::time::sleep_until(end), if !text.contains("hung") => {}
                _ = socket.read(&mut buffer) => return,
            }
            drop(socket.write_all(&encode(&encode(&Ok::<(), String>(())))).await);
        }
    }

    fn count_calls(&self, prefix: &str) -> usize {
        self.calls.lock().iter().filter(|path| path.to_string_lossy().starts_with(prefix)).count()
    }
}

struct Simulation {
    scheduler: Arc<Scheduler>,
    disks: Arc<MockDisks>,
}

impl Simulation {
    /// Each of `roots` has had a job. The clock advances by at most `tick` before a socket is read.
    async fn start(task_limit: usize, roots: &[&str], tick: Duration) -> Self {
        tokio::spawn(async move {
            loop {
                sleep(tick).await;
            }
        });
        let (disks, directories) =
            (Arc::<MockDisks>::default(), Vec::from_iter(roots.iter().map(PathBuf::from)));
        let forking_disks = disks.clone();
        let fork_worker = move || {
            let disks = forking_disks.clone();
            async move {
                if disks.task_count.load(Relaxed) + OWN_TASK_COUNT >= task_limit {
                    return Err(ErrorKind::WouldBlock.into());
                }
                disks.task_count.fetch_add(1, Relaxed);
                let (worker, socket) = Worker::create_mock();
                tokio::spawn(async move {
                    disks.serve_jobs(socket).await;
                    disks.task_count.fetch_sub(1, Relaxed);
                });
                Ok(worker)
            }
        };
        let scheduler = Scheduler::start_with(&directories, MAX_WORKERS, fork_worker);
        scheduler.add_volume(Path::new("/state"), true);
        let simulation = Self { scheduler, disks };
        for root in roots {
            simulation.start_jobs(&format!("{root}/first"), 0..1, Class::Proof).join_all().await;
        }
        simulation
    }

    async fn start_limited(task_limit: usize, roots: &[&str]) -> Self {
        Self::start(task_limit, roots, Duration::from_millis(1)).await
    }

    /// Files that hang have the earliest deadline.
    fn start_jobs(&self, prefix: &str, names: Range<u32>, class: Class) -> JoinSet<()> {
        let is_faulty = prefix.contains("dead") || prefix.contains("hung");
        let demand = Demand::new(class, Round((!is_faulty).into()));
        let run_job = |name| {
            let scheduler = self.scheduler.clone();
            let path = PathBuf::from(format!("{prefix}-{name}")).into();
            async move { scheduler.run_job(&path, demand, &UseProcessor(0)).await.unwrap() }
        };
        names.map(run_job).collect()
    }

    /// Asserts that `job_count` jobs make one call each, on at least `worker_count` workers.
    async fn assert_jobs_run(&self, prefix: &str, class: Class, job_count: u32, worker_count: u32) {
        // Each call takes a few ticks more, and the first waits for a fork.
        let limit = (CALL_DURATION * 5 / 4) * (job_count.div_ceil(worker_count) + 1);
        let jobs = self.start_jobs(prefix, 0..job_count, class).join_all();
        let is_done = tokio::time::timeout(limit, jobs).await.is_ok();
        let call_count = self.disks.count_calls(prefix);
        assert!(is_done, "{prefix}: {call_count} of {job_count} calls within {limit:?}");
        assert_eq!(call_count, job_count as usize, "{prefix}");
    }
}

/// The dead volume has a backlog in every class for a minute before the other gets its jobs.
#[tokio::test(start_paused = true)]
async fn hung_volume_delays_no_other_volume() {
    // A share less the two workers that are left to the other classes.
    for (task_limit, worker_count) in TASK_LIMITS.into_iter().zip([5, 14, 14]) {
        let simulation = Simulation::start_limited(task_limit, &["/a", "/b"]).await;
        let _dead_jobs = CLASSES
            .map(|class| simulation.start_jobs(&format!("/a/dead/{class:?}"), 0..1000, class));
        sleep(Duration::from_secs(60)).await;
        let dead_count = simulation.disks.count_calls("/a/dead");
        assert!((3..task_limit).contains(&dead_count), "{dead_count} calls at {task_limit} tasks");

        simulation.assert_jobs_run("/b/proof", Class::Proof, 1000, worker_count).await;
        simulation.assert_jobs_run("/b/response", Class::Response, 200, worker_count).await;
        simulation.assert_jobs_run("/b/search", Class::Background, 200, worker_count).await;
        simulation.assert_jobs_run("/b/hash", Class::Hash, 40, worker_count.min(8)).await;
        let mut demand = Demand::new(Class::Proof, Round(1));
        demand.is_state = true;
        let path = Path::new("/state/trees").into();
        let job = simulation.scheduler.run_job(&path, demand, &UseProcessor(0));
        tokio::time::timeout(2 * CALL_DURATION, job).await.unwrap().unwrap();
        assert_eq!(simulation.disks.count_calls("/a/dead"), dead_count);
    }
}

/// Five volumes and the state directory have three workers each, and four of the volumes die in turn.
#[tokio::test(start_paused = true)]
async fn last_intact_volume_keeps_a_worker_for_each_class() {
    let roots = ["/a", "/b", "/c", "/d", "/e"];
    let (simulation, mut dead_jobs) = (Simulation::start_limited(30, &roots).await, Vec::new());
    for (root, class) in roots[..4].iter().flat_map(|root| CLASSES.map(|class| (root, class))) {
        dead_jobs.push(simulation.start_jobs(&format!("{root}/dead/{class:?}"), 0..100, class));
        sleep(Duration::from_secs(10)).await;
    }
    tokio::join!(
        simulation.assert_jobs_run("/e/response", Class::Response, 100, 1),
        simulation.assert_jobs_run("/e/proof", Class::Proof, 100, 1),
        simulation.assert_jobs_run("/e/hash", Class::Hash, 100, 1),
    );
}

/// Four files hang for good, and 24 other directories of their volume have a backlog of proofs.
#[tokio::test(start_paused = true)]
async fn burst_of_responses_beside_hung_files_overtakes_proofs_under_a_task_limit() {
    for (task_limit, worker_count) in TASK_LIMITS.into_iter().zip([3, 24, 32]) {
        let simulation = Simulation::start_limited(task_limit, &["/srv"]).await;
        let _dead_jobs = simulation.start_jobs("/srv/0/dead", 0..4, Class::Proof);
        sleep(Duration::from_secs(60)).await;
        let start_proofs =
            |name| simulation.start_jobs(&format!("/srv/{name}/p"), 0..400, Class::Proof);
        let _proofs = Vec::from_iter((1..=24).map(start_proofs));
        sleep(Duration::from_millis(100)).await;
        simulation.assert_jobs_run("/srv/0/intact", Class::Response, 200, worker_count).await;
        let queued_count = tests::collect_metrics(&simulation.scheduler).queued_disk_tasks.get();
        assert!(queued_count > 8000, "{queued_count} proofs are left at {task_limit} tasks");
    }
}

/// The slot directory `/` contains the mount `/proc`. The mock workers open neither.
async fn start_with_mount() -> Simulation {
    let simulation = Simulation::start_limited(30, &["/"]).await;
    simulation.scheduler.add_volume(Path::new("/proc/file"), false);
    simulation
}

/// 11 is the most dead files that a single slot volume survives under 30 tasks.
#[tokio::test(start_paused = true)]
async fn slot_directory_with_only_a_mount_leaves_its_workers_to_that_mount() {
    for dead_count in [4, 10, 11] {
        let simulation = start_with_mount().await;
        let _dead_jobs = simulation.start_jobs("/proc/dead", 0..dead_count, Class::Proof);
        sleep(Duration::from_secs(60)).await;
        simulation.assert_jobs_run("/proc/intact", Class::Proof, 10, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slot_directory_without_a_share_is_searched_and_responds_beside_its_dead_mount() {
    let simulation = start_with_mount().await;
    let _dead_jobs =
        CLASSES.map(|class| simulation.start_jobs(&format!("/proc/dead/{class:?}"), 0..100, class));
    sleep(Duration::from_secs(60)).await;
    simulation.assert_jobs_run("/search", Class::Background, 20, 1).await;
    simulation.assert_jobs_run("/proof", Class::Proof, 20, 1).await;
    let _hashes = simulation.start_jobs("/hash", 0..1000, Class::Hash);
    sleep(CALL_DURATION).await;
    simulation.assert_jobs_run("/response", Class::Response, 20, 1).await;
}

#[tokio::test(start_paused = true)]
async fn slot_directory_with_a_file_and_an_empty_mount_keep_their_shares() {
    for (dead, intact) in [("/proc/dead", "/intact"), ("/dead", "/proc/intact")] {
        let simulation = Simulation::start_limited(30, &["/"]).await;
        simulation.start_jobs("/proc/listing", 0..1, Class::Background).join_all().await;
        for path in ["/file", dead] {
            simulation.scheduler.add_volume(Path::new(path), false);
        }
        let _dead_jobs = simulation.start_jobs(dead, 0..100, Class::Proof);
        sleep(Duration::from_secs(60)).await;
        simulation.assert_jobs_run(intact, Class::Proof, 200, 5).await;
    }
}

/// The dead branch of a union file system has taken every worker that proofs can get.
#[tokio::test(start_paused = true)]
async fn response_that_times_out_once_is_repeated_beside_a_dead_disk_in_its_volume() {
    for task_limit in TASK_LIMITS {
        let simulation = Simulation::start_limited(task_limit, &["/union"]).await;
        let _dead_jobs = simulation.start_jobs("/union/dead", 0..1000, Class::Proof);
        sleep(Duration::from_secs(60)).await;
        *simulation.disks.stall_end.lock() = Some(Instant::now() + 2 * MIN_TIMEOUT);
        let response = simulation.start_jobs("/union/intact", 0..1, Class::Response).join_all();
        tokio::time::timeout(3 * MIN_TIMEOUT, response).await.expect("the retry has no worker");
        assert_eq!(simulation.disks.count_calls("/union/intact"), 2);
    }
}

/// Every path has timed out, so all jobs are retries. Their lanes alone have 16 workers or fewer.
#[tokio::test(start_paused = true)]
async fn volume_that_recovers_from_a_stall_gets_all_of_its_workers_back() {
    let simulation = Simulation::start_limited(160, &["/remote"]).await;
    *simulation.disks.stall_end.lock() = Some(Instant::now() + Duration::from_secs(10));
    let jobs = simulation.start_jobs("/remote/file", 0..3000, Class::Proof);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(tests::collect_metrics(&simulation.scheduler).failed_probes.get(), 3000);
    tokio::time::timeout(CALL_DURATION * 3000 / 40, jobs.join_all()).await.unwrap();
}

/// Each timeout costs the CPU time of a fork.
#[tokio::test(start_paused = true)]
async fn hung_files_have_one_short_timeout_each_and_then_few() {
    let simulation = Simulation::start_limited(160, &["/srv"]).await;
    let hung_jobs = simulation.start_jobs("/srv/hung", 0..2000, Class::Proof);
    sleep(Duration::from_secs(5)).await;
    // The next period replaces every job.
    drop(hung_jobs);
    simulation.scheduler.refresh_paths();
    let first_count = simulation.disks.count_calls("/srv/hung");
    let _hung_jobs = simulation.start_jobs("/srv/hung", 0..2000, Class::Proof);
    // They take 10 s.
    simulation.assert_jobs_run("/srv/intact", Class::Proof, 32_000, 64).await;
    let timeout_count = simulation.disks.count_calls("/srv/hung") - first_count;
    assert!(timeout_count < 10 * 25, "{timeout_count} timeouts in 10 s");
}

#[tokio::test(start_paused = true)]
async fn hung_volume_times_out_seldom_while_another_has_a_backlog() {
    let simulation = Simulation::start_limited(160, &["/a", "/b"]).await;
    let _hung_jobs = simulation.start_jobs("/a/hung", 0..10_000, Class::Proof);
    sleep(Duration::from_secs(1)).await;
    let first_count = simulation.disks.count_calls("/a/hung");
    // They take 10 s.
    simulation.assert_jobs_run("/b/intact", Class::Proof, 32_000, 64).await;
    let timeout_count = simulation.disks.count_calls("/a/hung") - first_count;
    assert!(timeout_count < 10 * 25, "{timeout_count} timeouts in 10 s");
}

#[tokio::test(start_paused = true)]
async fn dead_paths_get_few_probes_and_leave_their_volume_workers() {
    for (task_limit, expected_calls) in [(30, 4..=6), (1000, 20..=60)] {
        let simulation = Simulation::start(task_limit, &["/srv"], MIN_TIMEOUT / 4).await;
        let _dead_jobs = simulation.start_jobs("/srv/dead", 0..4, Class::Proof);
        sleep(Duration::from_secs(3600)).await;
        let call_count = simulation.disks.count_calls("/srv/dead");
        assert!(expected_calls.contains(&call_count), "{call_count} calls at {task_limit} tasks");
        let proofs = simulation.start_jobs("/srv/intact", 0..100, Class::Proof).join_all();
        tokio::time::timeout(Duration::from_secs(10), proofs).await.unwrap();
    }
}

/// The disk has lost one call on each path.
#[tokio::test(start_paused = true)]
async fn every_path_is_probed_at_once_after_a_probe_has_returned() {
    let simulation = Simulation::start_limited(1000, &["/srv"]).await;
    for name in 0..100 {
        let path = PathBuf::from(format!("/srv/file-{name}")).into();
        let mut lease =
            simulation.scheduler.acquire_worker(&path, Demand::new(Class::Proof, Round(0))).await;
        lease.call(&Path::new("/srv/dead").into(), &UseProcessor(0)).await.unwrap_err();
    }
    let jobs = simulation.start_jobs("/srv/file", 0..100, Class::Proof).join_all();
    tokio::time::timeout(MIN_PROBE_INTERVAL + 150 * CALL_DURATION, jobs).await.unwrap();
    assert_eq!(simulation.disks.count_calls("/srv/file"), 100);
}

/// A customer sends 8 requests for each file. 11 dead files are the most that the volume survives.
#[tokio::test(start_paused = true)]
async fn downloads_of_dead_files_cost_no_more_workers_than_their_proofs() {
    let (simulation, mut dead_jobs) = (Simulation::start_limited(30, &["/srv"]).await, Vec::new());
    for name in 0..11 {
        dead_jobs.extend(
            (0..8).map(|_| simulation.start_jobs("/srv/dead", name..name + 1, Class::Download)),
        );
        sleep(Duration::from_secs(1)).await;
    }
    dead_jobs.push(simulation.start_jobs("/srv/dead", 0..11, Class::Proof));
    sleep(Duration::from_secs(60)).await;
    assert_eq!(simulation.disks.count_calls("/srv/dead"), 11);
    simulation.assert_jobs_run("/srv/intact", Class::Proof, 10, 1).await;
}

/// Only some ranges of the file hang, or the disk has lost single reads.
#[tokio::test(start_paused = true)]
async fn stalled_download_blocks_the_next_until_a_proof_returns_and_three_block_it_for_good() {
    let simulation = Simulation::start_limited(1000, &["/srv"]).await;
    let (path, demand) =
        (Path::new("/srv/file-0").into(), Demand::new(Class::Download, Round::MAX));
    for killed_count in 1..=3 {
        let mut lease = simulation.scheduler.acquire_worker(&path, demand).await;
        lease.call(&Path::new("/srv/dead").into(), &UseProcessor(0)).await.unwrap_err();
        drop(lease);
        let mut download = simulation.start_jobs("/srv/file", 0..1, Class::Download);
        sleep(Duration::from_secs(10)).await;
        assert!(download.try_join_next().is_none());
        simulation.start_jobs("/srv/file", 0..1, Class::Proof).join_all().await;
        simulation.scheduler.refresh_paths();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(download.try_join_next().is_some(), killed_count < 3);
    }
    simulation.assert_jobs_run("/srv/other", Class::Download, 8, 4).await;
}

#[tokio::test(start_paused = true)]
async fn known_issue_dead_files_beyond_the_task_limit_stop_the_proofs_of_intact_ones() {
    let simulation = Simulation::start_limited(30, &["/srv"]).await;
    let _dead_jobs = simulation.start_jobs("/srv/dead", 0..100, Class::Proof);
    let _intact_jobs = simulation.start_jobs("/srv/intact", 0..10, Class::Proof);
    sleep(Duration::from_secs(600)).await;
    assert!(simulation.disks.count_calls("/srv/dead") >= 12);
    let call_count = simulation.disks.count_calls("/srv/intact");
    proofledger_expected_failure::expect_failure("intact files are read", || {
        assert!(call_count == 10, "{call_count} of 10 intact files are read");
    });
}
