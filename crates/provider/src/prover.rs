//! Turns the session's evidence requests into disk tasks.

mod hedging;
mod search;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use proofledger_client::{EvidenceError, EvidenceRequest, EvidenceScheduler};
use proofledger_types::{OwedSlot, Round};

use self::hedging::{OpenRequests, SharedRequest};
use self::search::SearchState;
use crate::catalog::CatalogCursor;
use crate::cleanup::remove_obsolete_state;
use crate::log_limit::LogLimit;
use crate::probe::ProbeLauncher;
use crate::scheduler::{DiskScheduler, IoTimer, STALL_CHECK_INTERVAL, Task, TaskClass, TaskCounts};
use crate::slot_files::{SampleError, SlotFiles};

const SHORT_TASK_LIMITS: TaskCounts = TaskCounts { running: 1024, active: 32 };
const LONG_TASK_LIMITS: TaskCounts = TaskCounts { running: 256, active: 8 };
/// A hung task holds two descriptors, and sockets need the rest.
const DESCRIPTORS_PER_THREAD: u64 = 4;
const CANCELLATION_INTERVAL: Duration = Duration::from_secs(2);
const HUNG_CALL_DURATION: Duration = Duration::from_secs(3);

pub struct Prover {
    files: SlotFiles,
    slot_directories: Vec<PathBuf>,
    scheduler: Arc<DiskScheduler>,
    /// Locked before `files.index`. No request is completed or dropped under either lock.
    search: Mutex<SearchState>,
    open_requests: Mutex<OpenRequests>,
    catalog_cursor: Mutex<CatalogCursor>,
    is_cleaning_up: AtomicBool,
    weak_self: Weak<Self>,
}

/// One attempt to build evidence from the first of `candidates`.
struct SampleTask {
    prover: Arc<Prover>,
    request: Arc<SharedRequest>,
    candidates: Vec<Arc<Path>>,
    class: TaskClass,
    /// Why the earlier candidates failed.
    failures: Vec<String>,
}

impl SampleTask {
    fn new(prover: Arc<Prover>, request: Arc<SharedRequest>, candidates: Vec<Arc<Path>>) -> Self {
        request.replace_path(None, candidates.first());
        Self { prover, request, candidates, class: TaskClass::Short, failures: Vec::new() }
    }

    fn into_entry(self) -> (Arc<Path>, Round, Self) {
        (self.candidates[0].clone(), self.request.deadline_round, self)
    }

    fn requeue_as(self, class: TaskClass) {
        let scheduler = self.prover.scheduler.clone();
        scheduler.push_tasks(class, vec![Self { class, ..self }.into_entry()]);
    }
}

impl Task for SampleTask {
    fn is_cancelled(&self) -> bool {
        self.request.is_cancelled()
    }

    fn list_read_offsets(&self) -> Vec<u64> {
        self.prover.files.list_sample_offsets(&self.request.statement)
    }

    fn run(mut self: Box<Self>, timer: &IoTimer) {
        let (slot, statement) = (self.request.slot, self.request.statement);
        let (prover, path) = (&self.prover, &self.candidates[0]);
        let sample_file = match self.request.is_acceptance {
            true => SlotFiles::sample_intact_file,
            false => SlotFiles::sample_file,
        };
        let error = match sample_file(&prover.files, path, slot, &statement, self.class, timer) {
            Ok(Some(evidence)) => {
                prover.search.lock().record_success(statement.content);
                return self.request.complete(Ok(evidence));
            }
            Ok(None) => return self.requeue_as(TaskClass::Long),
            Err(error) => error,
        };
        if matches!(error, SampleError::NotRegular | SampleError::WrongSize { .. }) {
            prover.search.lock().record_wrong_name(slot);
        }
        let path = self.candidates.remove(0);
        self.failures.push(format!("{}: {error}", path.display()));
        let attempt_count = self.request.replace_path(Some(&path), self.candidates.first());
        if !self.candidates.is_empty() {
            return self.requeue_as(TaskClass::Short);
        }
        prover.search.lock().record_failure(statement.content, self.request.is_acceptance);
        // Another attempt may be only slow.
        if attempt_count == 0 {
            self.request.complete(Err(EvidenceError::Failed(self.failures.join("; "))));
        }
    }
}

impl EvidenceScheduler for Prover {
    fn schedule_requests(&self, requests: Vec<EvidenceRequest>) {
        let Some(prover) = self.weak_self.upgrade().filter(|_| !requests.is_empty()) else {
            return;
        };
        let mut tasks = Vec::with_capacity(requests.len());
        for request in requests {
            let (content, mut search) = (request.statement().content, self.search.lock());
            let mut candidates =
                self.files.index.lock().list_candidates(request.slot(), content.commitment);
            candidates.sort_by_cached_key(|path| self.scheduler.is_hung(path));
            if candidates.is_empty() {
                search.add_waiting_request(request);
                continue;
            }
            let request = self.open_requests.lock().share_request(request);
            tasks.push(SampleTask::new(prover.clone(), request, candidates).into_entry());
        }
        self.scheduler.push_tasks(TaskClass::Short, tasks);
    }
}

impl Prover {
    pub fn new(
        files: SlotFiles,
        slot_directories: Vec<PathBuf>,
        descriptor_limit: u64,
        launcher: ProbeLauncher,
    ) -> std::io::Result<Arc<Self>> {
        let mut short_limits = SHORT_TASK_LIMITS;
        let max_thread_count = (descriptor_limit / DESCRIPTORS_PER_THREAD) as usize;
        short_limits.running = short_limits.running.min(max_thread_count);
        let long_limits = TaskCounts {
            running: LONG_TASK_LIMITS.running.min(max_thread_count),
            ..LONG_TASK_LIMITS
        };
        let (scheduler, log_limit) =
            (DiskScheduler::new(short_limits, long_limits), LogLimit::default());
        scheduler.enable_quarantine(move |targets, timeout| {
            launcher.probe_targets(targets, timeout).unwrap_or_else(|error| {
                if log_limit.admit_line("") {
                    tracing::warn!("reading files of a hung directory without a probe: {error:#}");
                }
                vec![true; targets.len()]
            })
        })?;
        Ok(Arc::new_cyclic(|weak_self| Self {
            files,
            slot_directories,
            scheduler,
            open_requests: Mutex::default(),
            search: Mutex::default(),
            catalog_cursor: Mutex::default(),
            is_cleaning_up: AtomicBool::new(false),
            weak_self: weak_self.clone(),
        }))
    }

    pub fn open_period(self: &Arc<Self>, owed_slots: Arc<[OwedSlot]>) {
        self.search.lock().open_period(owed_slots.clone());
        self.files.summaries.open_period(&owed_slots);
        self.scheduler.remove_unused_paths(&self.slot_directories);
        if self.is_cleaning_up.swap(true, Relaxed) {
            return;
        }
        let prover = self.clone();
        tokio::task::spawn_blocking(move || {
            let result =
                remove_obsolete_state(&prover.files, &prover.slot_directories, &owed_slots);
            prover
                .files
                .metrics
                .report_state_result(result.context("cannot remove obsolete trees"));
            prover.is_cleaning_up.store(false, Relaxed);
        });
    }

    /// Drives the timeouts of the scheduler and the search, and reports hung files.
    pub async fn run_timers(self: &Arc<Self>) -> Infallible {
        let (metrics, log_limit) = (&self.files.metrics, LogLimit::default());
        let mut cancelled_at = Instant::now();
        loop {
            tokio::time::sleep(STALL_CHECK_INTERVAL).await;
            self.hedge_requests();
            self.advance_search();
            if cancelled_at.elapsed() > CANCELLATION_INTERVAL {
                self.scheduler.remove_cancelled_tasks();
                cancelled_at = Instant::now();
            }
            self.files.state_disk.scheduler.detect_stalls();
            self.files.summaries.scheduler.detect_stalls();
            let statistics = self.scheduler.detect_stalls();
            metrics.queued_disk_tasks.set(statistics.queued_count as u64);
            metrics.stalled_disk_tasks.set(statistics.stalled_count as u64);
            metrics.failed_probes.set(statistics.failed_probe_count as u64);
            let (duration, path) = statistics.longest_call.unzip();
            metrics.longest_disk_call_seconds.set(duration.unwrap_or_default().as_secs());
            if let Some(path) = path.filter(|_| duration > Some(HUNG_CALL_DURATION))
                && log_limit.admit_line(&path.to_string_lossy())
            {
                tracing::warn!(
                    stalled_count = statistics.stalled_count,
                    failed_probe_count = statistics.failed_probe_count,
                    "{} hangs: a read has not returned for {:.0?}; check its disk",
                    path.display(),
                    duration.unwrap_or_default()
                );
            }
        }
    }
}
