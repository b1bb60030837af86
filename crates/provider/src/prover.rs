//! Turns the session's evidence requests into disk jobs.

mod admission;
mod coarse_summaries;
mod download;
mod hashing;
mod identify;
mod missing;
mod preparation;
mod request;
mod search;
mod steps;
mod summaries;
mod summary_copies;
mod tuple_summaries;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_client::{EvidenceError, EvidenceRequest, EvidenceScheduler};
use proofledger_types::{Digest, Evidence, OwedSlot, Parameters};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore, mpsc};

use self::admission::{Admission, WindowPermit};
use self::coarse_summaries::CoarseSummaries;
pub use self::download::{DownloadFailure, DownloadReader};
use self::hashing::HashHistory;
use self::missing::Deadlines;
use self::request::Request;
use self::search::SearchState;
use self::steps::{MAX_HUNG_STEPS, StepQueues};
use self::summaries::{CachedSummary, MAX_SUMMARY_BYTES};
pub use self::summary_copies::{
    COPY_DIRECTORY, ListSummaryCopies, RemoveSummaryCopies, StoreSummaryCopy,
};
use self::summary_copies::{CopyListing, SummaryCopies};
use crate::TASK_LIMIT_HINT;
use crate::content_key::ContentKey;
use crate::disk::{Demand, Job, Scheduler, VolumeId};
use crate::file_index::FileIndex;
use crate::log_limit::LogLimit;
use crate::metrics::Metrics;
use crate::poll_timer::wait_for_poll;
use crate::state_directory::StateDirectory;
use crate::tuple_budget::{TupleBudget, read_cache_budget_bytes};
use crate::walk::{DirectoryWalk, walk_directories};

const OUTSIDE_PATH_INTERVAL: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A path is logged once its calls have timed out for this long.
const HUNG_PATH_DURATION: Duration = Duration::from_secs(3);
/// The proofs that wait for room in the session. A further one keeps its worker.
const MAX_QUEUED_EVIDENCE: usize = 64;
/// The records and trees that wait for the state directory. Further ones are not stored.
const MAX_QUEUED_WRITE_BYTES: usize = 128 << 20;

/// Returns the parameters of the newest known epoch.
pub type ParameterSource = Box<dyn Fn() -> Parameters + Send + Sync>;

/// The other half of a volume's workers for hashes stays free for the trees that take less time.
const MAX_TUPLE_BUILDS: u64 = 4;

pub struct Prover {
    slot_directories: Vec<PathBuf>,
    scheduler: Arc<Scheduler>,
    /// The least timeout of a job on the state directory.
    state_timeout: Duration,
    state_directory: Arc<StateDirectory>,
    /// One for each of `slot_directories`.
    summary_copies: Vec<Arc<SummaryCopies>>,
    copy_listing: Mutex<CopyListing>,
    /// The directories of copies near files that are being read, or that have hung in this period.
    nearby_directories: Mutex<HashMap<Arc<Path>, Arc<StateDirectory>>>,
    /// The path under which the scheduler knows the writes near the files of each volume.
    write_paths: Mutex<HashMap<VolumeId, Arc<Path>>>,
    /// The owed contents whose tuple summary could not be protected at the last attempt.
    unprotected_contents: Mutex<HashSet<(ContentKey, Digest)>>,
    protection_log_limit: LogLimit,
    spare_copy_permits: Arc<Semaphore>,
    get_parameters: ParameterSource,
    metrics: Metrics,
    /// Locked before `index`.
    search: Mutex<SearchState>,
    index: Mutex<FileIndex>,
    steps: Mutex<StepQueues>,
    hung_step_permits: Arc<Semaphore>,
    hashes: Mutex<HashHistory>,
    tuple_budget: TupleBudget,
    summaries: Mutex<HashMap<ContentKey, Vec<CachedSummary>>>,
    summary_permits: Arc<Semaphore>,
    coarse_summaries: Mutex<CoarseSummaries>,
    write_permits: Arc<Semaphore>,
    /// The trees whose replacement has started in this period.
    rebuilt_commitments: Mutex<HashSet<Digest>>,
    /// These limit the background jobs that load summaries and rebuild trees.
    preload_permits: Semaphore,
    rebuild_permits: Semaphore,
    /// The files outside the slot directories that gave evidence: the new and the checked ones.
    outside_paths: Mutex<[HashSet<Arc<Path>>; 2]>,
    evidence_sender: mpsc::Sender<(EvidenceRequest, Evidence)>,
    first_catalog_read: OnceCell<()>,
    runtime: Handle,
    admission: Admission,
    weak_self: Weak<Self>,
}

impl EvidenceScheduler for Prover {
    fn schedule_requests(&self, requests: Vec<EvidenceRequest>) {
        let Some(prover) = self.weak_self.upgrade() else { return };
        self.runtime.spawn(async move {
            // Without the catalog, every request would report a lost file and start a search.
            prover.first_catalog_read.get_or_init(|| prover.read_catalog()).await;
            prover.queue_requests(requests).await;
        });
    }
}

impl Prover {
    /// `slot_directories` are absolute.
    pub fn start(
        scheduler: Arc<Scheduler>,
        slot_directories: Vec<PathBuf>,
        state_directory: Arc<StateDirectory>,
        get_parameters: ParameterSource,
        metrics: Metrics,
    ) -> std::io::Result<Arc<Self>> {
        let (evidence_sender, mut receiver) =
            mpsc::channel::<(EvidenceRequest, _)>(MAX_QUEUED_EVIDENCE);
        std::thread::Builder::new().name("evidence".into()).spawn(move || {
            while let Some((request, evidence)) = receiver.blocking_recv() {
                request.complete(Ok(evidence));
            }
        })?;
        let state_timeout = Deadlines::new(&get_parameters()).shortest_window / 8;
        let (admission, events) = Admission::new();
        let prover = Arc::new_cyclic(|weak_self| Self {
            summary_copies: slot_directories
                .iter()
                .map(|root| SummaryCopies::new(&scheduler, root))
                .collect(),
            slot_directories,
            copy_listing: Mutex::default(),
            nearby_directories: Mutex::default(),
            write_paths: Mutex::default(),
            unprotected_contents: Mutex::default(),
            protection_log_limit: LogLimit::default(),
            spare_copy_permits: Semaphore::new(tuple_summaries::MAX_SPARE_COPIES).into(),
            state_timeout,
            state_directory,
            scheduler,
            get_parameters,
            metrics,
            search: Mutex::default(),
            index: Mutex::default(),
            hashes: Mutex::default(),
            tuple_budget: TupleBudget::new(read_cache_budget_bytes(), MAX_TUPLE_BUILDS),
            summaries: Mutex::default(),
            summary_permits: Semaphore::new(MAX_SUMMARY_BYTES).into(),
            coarse_summaries: Mutex::default(),
            write_permits: Semaphore::new(MAX_QUEUED_WRITE_BYTES).into(),
            preload_permits: Semaphore::new(1),
            rebuild_permits: Semaphore::new(2),
            steps: Mutex::default(),
            hung_step_permits: Semaphore::new(MAX_HUNG_STEPS).into(),
            rebuilt_commitments: Mutex::default(),
            outside_paths: Mutex::default(),
            evidence_sender,
            first_catalog_read: OnceCell::new(),
            runtime: Handle::current(),
            admission,
            weak_self: weak_self.clone(),
        });
        tokio::spawn(prover.clone().admit_requests(events));
        tokio::spawn(prover.clone().run_scans());
        tokio::spawn(prover.clone().report_outside_paths());
        Ok(prover)
    }

    pub fn get_parameters(&self) -> Parameters {
        (self.get_parameters)()
    }

    /// Also returns the file that gave the evidence.
    pub async fn build_acceptance(
        self: &Arc<Self>,
        request: &EvidenceRequest,
    ) -> Result<(Evidence, Arc<Path>), EvidenceError> {
        self.first_catalog_read.get_or_init(|| self.read_catalog()).await;
        let permit = Mutex::default();
        let build = self.build_evidence(request.into(), &permit);
        let result = self.admission.run_until_cancelled(build, || request.is_cancelled()).await;
        let result = result.ok_or(EvidenceError::Declined)?;
        result
            .map(|(evidence, lease)| (evidence, lease.get_path().clone()))
            .map_err(EvidenceError::Failed)
    }

    /// Runs `job` unless the part `name` of the state directory hangs. Reports a failure, and then
    /// returns `None`.
    async fn run_state_job<J: Job>(
        &self,
        name: &'static str,
        demand: Demand,
        job: J,
    ) -> Option<J::Output> {
        let demand = demand.with_min_timeout(self.state_timeout);
        let result = self.state_directory.query_cache(name, demand, job).await;
        result.map_err(|error| self.metrics.report_state_result(Err(error))).ok()
    }

    fn get_deadlines(&self) -> Deadlines {
        Deadlines::new(&(self.get_parameters)())
    }

    async fn serve_request(self: Arc<Self>, request: EvidenceRequest, permit: WindowPermit) {
        let (parsed, permit) = (Request::from(&request), Mutex::new(Some(permit)));
        let build = self.build_evidence(parsed, &permit);
        match self.admission.run_until_cancelled(build, || request.is_cancelled()).await {
            // Only the completion of a proof blocks.
            Some(Ok((evidence, _lease))) if parsed.is_proof() => {
                drop(self.evidence_sender.send((request, evidence)).await);
            }
            Some(Ok((evidence, _))) => request.complete(Ok(evidence)),
            Some(Err(message)) => request.complete(Err(EvidenceError::Failed(message))),
            None => {}
        }
    }

    pub fn open_period(&self, owed_slots: Arc<[OwedSlot]>) {
        let mut search = self.search.lock();
        search.open_period(owed_slots);
        self.summaries.lock().retain(|&key, _| search.is_needed(key));
        self.coarse_summaries.lock().retain_keys(|key| search.is_needed(key));
        self.unprotected_contents.lock().retain(|&(key, _)| search.is_needed(key));
        drop(search);
        self.admission.open_period();
        self.rebuilt_commitments.lock().clear();
        self.summary_copies.iter().for_each(|copies| copies.open_period());
        self.reset_copy_listing();
        self.nearby_directories.lock().clear();
        self.scheduler.refresh_paths();
    }

    /// Returns whether the content is owed, or has a request.
    pub fn is_needed(&self, key: ContentKey) -> bool {
        self.search.lock().is_needed(key)
    }

    /// Forgets the files of content that was removed from the catalog.
    pub fn remove_keys(self: &Arc<Self>, obsolete: &HashSet<ContentKey>) {
        self.remove_nearby_summaries(obsolete);
        self.index.lock().remove_keys(obsolete);
        self.remove_summary_copies(obsolete);
    }

    /// Updates the gauges of the disks, and logs hung files.
    pub async fn monitor_disks(&self) -> Infallible {
        let (metrics, log_limit) = (&self.metrics, LogLimit::default());
        let mut served_at = Instant::now();
        loop {
            wait_for_poll(REPORT_INTERVAL).await;
            metrics.tree_summaries.set(self.summaries.lock().len() as u64);
            metrics.unprotected_summaries.set(self.unprotected_contents.lock().len() as u64);
            let withheld_count = self.admission.count_withheld() + self.steps.lock().count_queued();
            let (duration, path) = self.scheduler.update_metrics(metrics, withheld_count).unzip();
            let duration = duration.unwrap_or_default();
            metrics.longest_disk_call_seconds.set(duration.as_secs());
            if metrics.disk_workers.get() > 0 || metrics.queued_disk_tasks.get() == 0 {
                served_at = Instant::now();
            } else if served_at.elapsed() > HUNG_PATH_DURATION && log_limit.admit_line("") {
                tracing::error!("cannot start a disk worker; {TASK_LIMIT_HINT}");
            }
            if let Some(path) = path.filter(|_| duration > HUNG_PATH_DURATION)
                && log_limit.admit_line(&path.to_string_lossy())
            {
                tracing::warn!(
                    hung_count = metrics.failed_probes.get(),
                    "{} hangs: a read has not returned for {duration:.0?}; check its disk",
                    path.display(),
                );
            }
        }
    }

    /// Warns of files that only the catalog leads to, because their disk may be about to be erased.
    async fn report_outside_paths(self: Arc<Self>) {
        loop {
            wait_for_poll(OUTSIDE_PATH_INTERVAL).await;
            let mut paths = {
                let [unchecked, checked] = &mut *self.outside_paths.lock();
                unchecked
                    .drain()
                    .filter(|path| checked.insert(path.clone()))
                    .collect::<HashSet<_>>()
            };
            if paths.is_empty() {
                continue;
            }
            let DirectoryWalk { files, .. } =
                walk_directories(&self.scheduler, &self.slot_directories, HUNG_PATH_DURATION).await;
            files.iter().for_each(|(file, _)| _ = paths.remove(&*file.path));
            if let Some(path) = paths.iter().min() {
                tracing::warn!(
                    "{} files are proved from outside the slot directories, such as {}; keep them \
                     until `proofledger provider scrub` finds intact copies inside",
                    paths.len(),
                    path.display()
                );
            }
        }
    }
}

#[cfg(test)]
mod tests;
