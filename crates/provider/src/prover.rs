//! Turns the session's evidence requests into disk jobs.

mod admission;
mod coarse_summaries;
mod dispatch;
mod hashing;
mod identify;
mod missing;
mod preparation;
mod request;
mod search;
mod state_disk;
mod summaries;
mod summary_copies;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_client::{EvidenceError, EvidenceRequest, EvidenceScheduler};
use proofledger_types::{Evidence, OwedSlot, Parameters};
use tokio::runtime::Handle;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore, mpsc};

use self::admission::WindowPermit;
use self::coarse_summaries::CoarseSummaries;
use self::dispatch::Dispatcher;
use self::hashing::HashHistory;
use self::missing::Deadlines;
use self::request::Request;
use self::search::SearchState;
use self::state_disk::CacheDisk;
use self::summaries::MAX_SUMMARY_BYTES;
pub use self::summary_copies::{
    COPY_DIRECTORY, ListSummaryCopies, RemoveSummaryCopies, StoreSummaryCopy,
};
use self::summary_copies::{CopyListing, SummaryCopies};
use crate::TASK_LIMIT_HINT;
use crate::content_key::ContentKey;
use crate::disk::Scheduler;
use crate::file_index::FileIndex;
use crate::log_limit::LogLimit;
use crate::metrics::Metrics;
use crate::poll_timer::wait_for_poll;
use crate::summary::Summary;
use crate::trees::TreeStore;
use crate::walk::{DirectoryWalk, walk_directories};

const OUTSIDE_PATH_INTERVAL: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A path is logged once its calls have timed out for this long.
const HUNG_PATH_DURATION: Duration = Duration::from_secs(3);
/// The proofs that wait for room in the session. A further one parks its lease.
const MAX_QUEUED_EVIDENCE: usize = 64;
/// The requests of a smaller batch all start at once.
const MIN_WINDOWED_REQUESTS: usize = 1024;
/// The records and trees that wait for the state directory. Further ones are not stored.
const MAX_QUEUED_WRITE_BYTES: usize = 128 << 20;

/// Returns the parameters of the newest known epoch.
pub type ParameterSource = Box<dyn Fn() -> Parameters + Send + Sync>;

pub struct Prover {
    slot_directories: Vec<PathBuf>,
    scheduler: Arc<Scheduler>,
    /// The least timeout of a job on the state directory.
    state_timeout: Duration,
    state_disk: CacheDisk,
    /// One for each of `slot_directories`.
    summary_copies: Vec<Arc<SummaryCopies>>,
    copy_listing: Mutex<CopyListing>,
    store: TreeStore,
    get_parameters: ParameterSource,
    metrics: Metrics,
    /// Locked before `index`.
    search: Mutex<SearchState>,
    index: Mutex<FileIndex>,
    hashes: Mutex<HashHistory>,
    /// Each summary holds a permit for each of its bytes.
    summaries: Mutex<HashMap<ContentKey, (Arc<Summary>, OwnedSemaphorePermit)>>,
    summary_permits: Arc<Semaphore>,
    coarse_summaries: Mutex<CoarseSummaries>,
    write_permits: Arc<Semaphore>,
    /// The trees whose replacement has started in this period.
    rebuilt_keys: Mutex<HashSet<ContentKey>>,
    /// These limit the background jobs that load summaries and rebuild trees.
    preload_permits: Semaphore,
    rebuild_permits: Semaphore,
    /// Each limits one kind of the hashes with which the search checks its hints.
    rehash_permits: [Semaphore; 2],
    /// The files outside the slot directories that gave evidence: the new and the checked ones.
    outside_paths: Mutex<[HashSet<Arc<Path>>; 2]>,
    evidence_sender: mpsc::Sender<(EvidenceRequest, Evidence)>,
    first_catalog_read: OnceCell<()>,
    runtime: Handle,
    dispatcher: Arc<Dispatcher>,
    weak_self: Weak<Self>,
}

impl EvidenceScheduler for Prover {
    fn schedule_requests(&self, requests: Vec<EvidenceRequest>) {
        let Some(prover) = self.weak_self.upgrade() else { return };
        self.runtime.spawn(async move {
            // Without the catalog, every request would report a lost file and start a search.
            prover.first_catalog_read.get_or_init(|| prover.read_catalog()).await;
            if let Some(proof) = requests.iter().map(Request::from).find(Request::is_proof) {
                prover.search.lock().proof_deadline = Some(proof.deadline_round);
            }
            if requests.len() >= MIN_WINDOWED_REQUESTS {
                return prover.admit_requests(requests).await;
            }
            let serve = |request| prover.clone().serve_request(request, None);
            prover.dispatcher.spawn_requests(requests, serve).await;
        });
    }
}

impl Prover {
    /// `slot_directories` are absolute.
    pub fn start(
        scheduler: Arc<Scheduler>,
        slot_directories: Vec<PathBuf>,
        state_directory: &Path,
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
        let prover = Arc::new_cyclic(|weak_self| Self {
            summary_copies: slot_directories.iter().map(|root| SummaryCopies::new(root)).collect(),
            slot_directories,
            copy_listing: Mutex::default(),
            state_timeout,
            state_disk: CacheDisk::new(state_directory),
            scheduler,
            store: TreeStore::new(state_directory),
            get_parameters,
            metrics,
            search: Mutex::default(),
            index: Mutex::default(),
            hashes: Mutex::default(),
            summaries: Mutex::default(),
            summary_permits: Semaphore::new(MAX_SUMMARY_BYTES).into(),
            coarse_summaries: Mutex::default(),
            write_permits: Semaphore::new(MAX_QUEUED_WRITE_BYTES).into(),
            preload_permits: Semaphore::new(1),
            rebuild_permits: Semaphore::new(2),
            rehash_permits: [1; 2].map(Semaphore::new),
            rebuilt_keys: Mutex::default(),
            outside_paths: Mutex::default(),
            evidence_sender,
            first_catalog_read: OnceCell::new(),
            runtime: Handle::current(),
            dispatcher: Arc::default(),
            weak_self: weak_self.clone(),
        });
        tokio::spawn(prover.clone().run_scans());
        tokio::spawn(prover.clone().report_outside_paths());
        Ok(prover)
    }

    pub fn get_parameters(&self) -> Parameters {
        (self.get_parameters)()
    }

    pub async fn build_acceptance(
        self: &Arc<Self>,
        request: &EvidenceRequest,
    ) -> Result<Evidence, EvidenceError> {
        self.first_catalog_read.get_or_init(|| self.read_catalog()).await;
        tokio::select! {
            result = self.build_evidence(request.into(), None) => {
                result.map(|(evidence, _)| evidence).map_err(EvidenceError::Failed)
            }
            () = self.dispatcher.wait_for_cancellation(|| request.is_cancelled()) => {
                Err(EvidenceError::Declined)
            }
        }
    }

    fn get_deadlines(&self) -> Deadlines {
        Deadlines::new(&(self.get_parameters)())
    }

    async fn serve_request(
        self: Arc<Self>,
        request: EvidenceRequest,
        permit: Option<WindowPermit>,
    ) {
        let wait_for_cancellation =
            self.dispatcher.wait_for_cancellation(|| request.is_cancelled());
        let result = tokio::select! {
            result = self.build_evidence(Request::from(&request), permit) => result,
            () = wait_for_cancellation => return,
        };
        match result {
            // Only the completion of a proof blocks.
            Ok((evidence, _)) if !Request::from(&request).is_proof() => {
                request.complete(Ok(evidence))
            }
            Ok((evidence, lease)) => {
                if let Err(TrySendError::Full(item)) =
                    self.evidence_sender.try_send((request, evidence))
                {
                    let _parked = lease.park_lease();
                    drop(self.evidence_sender.send(item).await);
                }
            }
            Err(message) => request.complete(Err(EvidenceError::Failed(message))),
        }
    }

    pub fn open_period(&self, owed_slots: Arc<[OwedSlot]>) {
        let mut search = self.search.lock();
        search.open_period(owed_slots);
        self.summaries.lock().retain(|&key, _| search.is_needed(key));
        self.coarse_summaries.lock().retain_keys(|key| search.is_needed(key));
        drop(search);
        self.dispatcher.notify_new_period();
        self.rebuilt_keys.lock().clear();
        self.summary_copies.iter().for_each(|copies| copies.open_period());
        self.reset_copy_listing();
        self.scheduler.refresh_paths();
    }

    /// Returns whether the content is owed, or has a request.
    pub fn is_needed(&self, key: ContentKey) -> bool {
        self.search.lock().is_needed(key)
    }

    /// Forgets the files of content that was removed from the catalog.
    pub fn remove_keys(self: &Arc<Self>, obsolete: &HashSet<ContentKey>) {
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
            let withheld_count = self.dispatcher.count_withheld();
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
