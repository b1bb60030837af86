//! Finds the files of owed content in the slot directories.
//!
//! A scan runs only while some content is *missing*: it has no known file, or its files fail. The
//! scan reads the catalog, lists the directories, and hashes unknown files of a missing size. Each
//! directory and file is a task of its own, so one that hangs hides no other.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_client::{EvidenceError, EvidenceRequest, EvidenceScheduler};
use proofledger_types::{Digest, OwedSlot, Round, SlotContent, SlotId};

use super::Prover;
use crate::catalog::{FileRecord, FileVersion};
use crate::directory::list_directory;
use crate::file_index::FileIndex;
use crate::log_limit::LogLimit;
use crate::scheduler::{IoTimer, TaskClass};
use crate::slot_files::{SampleError, may_hash_file, open_file, read_first_byte};

const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the share of time that scans take while a file stays lost.
const SCAN_INTERVAL_PER_ENTRY: Duration = Duration::from_micros(50);
/// How long a request waits for its file before the failure is reported, without and with a scan
/// in progress. The session then repeats the request.
const IDLE_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
const SCAN_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Every set is bounded by the owed slots, the offers, the open challenges or the slot directories.
#[derive(Default)]
pub(super) struct SearchState {
    owed_slots: Arc<[OwedSlot]>,
    owed_commitments: HashSet<Digest>,
    /// The size and commitment of missing content, and whether an obligation needs it.
    missing: BTreeMap<(u64, Digest), bool>,
    /// Slots whose identifier is the name of something else.
    wrong_names: HashSet<SlotId>,
    /// Without such trees, each file has to be hashed anyway, so its name is no reason to skip it.
    has_slot_named_trees: bool,
    /// Files whose recorded content is not owed, and that were hashed again to check the record.
    rechecked_paths: HashSet<Arc<Path>>,
    /// Requests without a candidate file, and since when they wait.
    waiting: HashMap<Digest, (Instant, Vec<EvidenceRequest>)>,
    /// The commitment of each slot in `waiting`. Other entries are removed once a period.
    waiting_slots: HashMap<SlotId, Digest>,
    /// The steps that are queued or running. A later scan does not repeat them.
    pending_steps: HashSet<(Arc<Path>, ScanStep)>,
    next_scan_at: Option<Instant>,
    next_expiry_at: Option<Instant>,
    log_limit: LogLimit,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ScanStep {
    ReadCatalog,
    ListDirectory,
    IdentifyFile(TaskClass),
}

/// The canonical directories that one scan has listed. Links can form cycles.
type VisitedDirectories = Arc<Mutex<HashSet<PathBuf>>>;

impl SearchState {
    pub fn open_period(&mut self, owed_slots: Arc<[OwedSlot]>) {
        self.owed_commitments = owed_slots.iter().map(|owed| owed.content.commitment).collect();
        self.owed_slots = owed_slots;
        self.missing.retain(|(_, commitment), _| self.waiting.contains_key(commitment));
        self.waiting_slots.retain(|_, commitment| self.waiting.contains_key(commitment));
        self.wrong_names.clear();
    }

    pub fn record_success(&mut self, content: SlotContent) {
        self.missing.remove(&(content.size_bytes, content.commitment));
    }

    pub fn record_failure(&mut self, content: SlotContent, is_acceptance: bool) {
        *self.missing.entry((content.size_bytes, content.commitment)).or_default() |=
            !is_acceptance;
    }

    pub fn record_wrong_name(&mut self, slot: SlotId) {
        self.wrong_names.insert(slot);
    }

    pub fn add_waiting_request(&mut self, request: EvidenceRequest) {
        let content = request.statement().content;
        self.record_failure(content, request.is_acceptance());
        self.waiting_slots.insert(request.slot(), content.commitment);
        let entry = self.waiting.entry(content.commitment);
        entry.or_insert_with(|| (Instant::now(), Vec::with_capacity(1))).1.push(request);
    }

    fn is_size_missing(&self, size_bytes: u64) -> bool {
        let first = self.missing.range((size_bytes, Digest::default())..).next();
        first.is_some_and(|(key, _)| key.0 == size_bytes)
    }

    /// Returns false for a file that is presumed to serve an owed slot.
    fn may_hold_missing_content(
        &self,
        index: &FileIndex,
        path: &Path,
        name: Option<SlotId>,
    ) -> bool {
        if let Some(&FileRecord { commitment, version, .. }) = index.get_record(path) {
            return !self.owed_commitments.contains(&commitment)
                || self.missing.contains_key(&(version.size_bytes, commitment))
                || index.get_paths(commitment).first().is_none_or(|first| **first != *path);
        }
        let owed_index = name
            .filter(|_| self.has_slot_named_trees)
            .filter(|&slot| !self.wrong_names.contains(&slot) && index.is_name_unique(slot))
            .and_then(|slot| self.owed_slots.binary_search_by_key(&slot, |owed| owed.slot).ok());
        owed_index.is_none_or(|owed_index| {
            !index.get_paths(self.owed_slots[owed_index].content.commitment).is_empty()
        })
    }
}

impl Prover {
    /// Starts a scan if one is due, and fails the requests that have waited too long.
    pub(super) fn advance_search(self: &Arc<Self>) {
        let (now, mut search) = (Instant::now(), self.search.lock());
        let mut expired = Vec::new();
        let is_scanning = !search.pending_steps.is_empty();
        if Some(now) >= search.next_expiry_at {
            search.next_expiry_at = Some(now + MIN_SCAN_INTERVAL);
            let timeout = if is_scanning { SCAN_WAIT_TIMEOUT } else { IDLE_WAIT_TIMEOUT };
            let entries = search.waiting.extract_if(|_, (since, _)| now > *since + timeout);
            expired.extend(entries.flat_map(|(_, (_, requests))| requests));
            let owed_count = search.missing.values().filter(|&&is_owed| is_owed).count();
            self.files.metrics.unavailable_files.set(owed_count as u64);
        }
        let is_scan_due = !search.missing.is_empty() && Some(now) >= search.next_scan_at;
        if is_scan_due {
            search.next_scan_at = Some(now + MIN_SCAN_INTERVAL);
        }
        drop(search);
        if is_scan_due {
            let step = (Path::new("").into(), ScanStep::ReadCatalog);
            self.push_steps(TaskClass::Short, vec![step], &VisitedDirectories::default());
        }
        for request in expired {
            let SlotContent { commitment, size_bytes } = request.statement().content;
            let progress = if is_scanning { " so far; the search continues" } else { "" };
            request.complete(Err(EvidenceError::Failed(format!(
                "found no file of {size_bytes} bytes with digest {commitment} in {:?}{progress}",
                self.slot_directories
            ))));
        }
    }

    fn push_steps(
        self: &Arc<Self>,
        class: TaskClass,
        mut steps: Vec<(Arc<Path>, ScanStep)>,
        visited: &VisitedDirectories,
    ) {
        steps.retain(|step| self.search.lock().pending_steps.insert(step.clone()));
        let tasks = steps.into_iter().map(|(path, step)| {
            let (prover, visited) = (self.clone(), visited.clone());
            // Hashing yields to the proofs of files that are known.
            let is_hashing = matches!(step, ScanStep::IdentifyFile(..));
            (
                path.clone(),
                if is_hashing { Round::MAX } else { Round(0) },
                move |timer: &IoTimer| {
                    prover.run_step(path, step, &visited, timer);
                },
            )
        });
        self.scheduler.push_tasks(class, tasks.collect());
    }

    fn run_step(
        self: &Arc<Self>,
        path: Arc<Path>,
        step: ScanStep,
        visited: &VisitedDirectories,
        timer: &IoTimer,
    ) {
        let result = match step {
            ScanStep::ReadCatalog => {
                self.read_catalog(visited);
                Ok(())
            }
            ScanStep::ListDirectory => self.scan_directory(&path, visited, timer),
            ScanStep::IdentifyFile(class) => self.identify_file(&path, class, visited, timer),
        };
        let mut search = self.search.lock();
        if let Err(error) = result {
            let line = format!("cannot search {}: {error}", path.display());
            if search.log_limit.admit_line(&line) {
                tracing::warn!("{line}");
            }
        }
        search.pending_steps.remove(&(path, step));
    }

    fn read_catalog(self: &Arc<Self>, visited: &VisitedDirectories) {
        let (catalog, mut cursor) = (self.files.catalog.clone(), *self.catalog_cursor.lock());
        let read = move || Ok((catalog.read_records(&mut cursor)?, cursor));
        let result = self.files.state_disk.run_task(
            &self.files.catalog.path,
            self.files.state_timeout,
            read,
        );
        self.files.metrics.report_state_result(result.map(|(records, cursor)| {
            *self.catalog_cursor.lock() = cursor;
            let commitments = records.iter().map(|record| record.commitment).collect();
            self.files.index.lock().extend(records);
            self.resume_requests(commitments);
        }));
        if !self.search.lock().missing.is_empty() {
            let has_slot_named_trees = self.files.has_slot_named_trees();
            self.search.lock().has_slot_named_trees = has_slot_named_trees;
            let roots = self.slot_directories.iter();
            let steps = roots.map(|root| (root.as_path().into(), ScanStep::ListDirectory));
            self.push_steps(TaskClass::Short, steps.collect(), visited);
        }
    }

    fn scan_directory(
        self: &Arc<Self>,
        path: &Path,
        visited: &VisitedDirectories,
        timer: &IoTimer,
    ) -> Result<(), SampleError> {
        let directory = timer.time_call(|| fs::canonicalize(path))?;
        if !visited.lock().insert(directory.clone()) {
            return Ok(());
        }
        let entries = list_directory(&directory, timer)?;
        let (mut steps, mut commitments) = (Vec::new(), Vec::new());
        for entry in &entries {
            let (mut search, mut index) = (self.search.lock(), self.files.index.lock());
            if entry.file_type.is_dir() {
                steps.push((entry.path.clone(), ScanStep::ListDirectory));
                continue;
            }
            if let Some(slot) = entry.slot {
                index.insert_name(slot, &entry.path);
                commitments.extend(search.waiting_slots.remove(&slot));
            }
            if search.may_hold_missing_content(&index, &entry.path, entry.slot) {
                steps.push((entry.path.clone(), ScanStep::IdentifyFile(TaskClass::Short)));
            }
        }
        if let Some(time) = &mut self.search.lock().next_scan_at {
            *time += SCAN_INTERVAL_PER_ENTRY * (entries.len() + steps.len()) as u32;
        }
        self.resume_requests(commitments);
        self.push_steps(TaskClass::Short, steps, visited);
        Ok(())
    }

    fn identify_file(
        self: &Arc<Self>,
        path: &Arc<Path>,
        class: TaskClass,
        visited: &VisitedDirectories,
        timer: &IoTimer,
    ) -> Result<(), SampleError> {
        if self.search.lock().missing.is_empty() {
            return Ok(());
        }
        let metadata = timer.time_call(|| fs::metadata(path))?;
        if metadata.is_dir() {
            self.push_steps(
                TaskClass::Short,
                vec![(path.clone(), ScanStep::ListDirectory)],
                visited,
            );
        }
        if !metadata.is_file() || !self.search.lock().is_size_missing(metadata.len()) {
            return Ok(());
        }
        let version = FileVersion::from(&metadata);
        let known_commitment = self.files.index.lock().find_commitment(path, version);
        // A disk can return wrong bytes once, and files on two disks can have equal metadata.
        let is_trusted = |commitment: &Digest| {
            let search = self.search.lock();
            search.owed_commitments.contains(commitment)
                || search.missing.contains_key(&(version.size_bytes, *commitment))
                || search.rechecked_paths.contains(path)
        };
        let commitment = if let Some(commitment) = known_commitment.filter(is_trusted) {
            self.files.store_record(FileRecord { path: path.clone(), commitment, version }, None);
            commitment
        } else if may_hash_file(class, version.size_bytes) {
            let (file, version) = open_file(path, timer)?;
            let (commitment, _) = self.files.hash_file(path, &file, version, timer)?;
            self.search.lock().rechecked_paths.extend(known_commitment.map(|_| path.clone()));
            commitment
        } else {
            read_first_byte(&open_file(path, timer)?.0, timer)?;
            let step = (path.clone(), ScanStep::IdentifyFile(TaskClass::Long));
            self.push_steps(TaskClass::Long, vec![step], visited);
            return Ok(());
        };
        self.resume_requests(vec![commitment]);
        Ok(())
    }

    /// Schedules the requests that wait for one of `commitments`.
    fn resume_requests(&self, commitments: Vec<Digest>) {
        let (mut search, mut requests) = (self.search.lock(), Vec::new());
        for commitment in commitments {
            if let Some((_, waiting)) = search.waiting.remove(&commitment) {
                search.record_success(waiting[0].statement().content);
                requests.extend(waiting);
            }
        }
        drop(search);
        self.schedule_requests(requests);
    }
}
