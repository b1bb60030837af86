//! Finds the files of needed content in the slot directories.
//!
//! A scan runs only while some content is *missing*: it has no known file, or its files fail. The
//! scan reads the catalog and lists the directories. A large file of a missing size is recognized by
//! its fingerprint, and only a file that stays unknown is hashed. Each directory and file is a task
//! of its own, so one that hangs hides no other.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, FutureExt, join_all};
use parking_lot::Mutex;
use proofledger_types::{Digest, OwedSlot, ProofScheme, Round, SlotId};
use tokio::sync::watch;

use super::Prover;
use super::request::Request;
use crate::catalog::{Catalog, CatalogCursor, FileRecord, FileVersion};
use crate::content_key::ContentKey;
use crate::disk::{Demand, WirePath};
use crate::file_index::FileIndex;
use crate::jobs::{FindSlotTrees, PathKind, ReadCatalog, ReadFingerprint, ReadPath};
use crate::log_limit::LogLimit;
use crate::poll_timer::wait_for_poll;
use crate::summary::Summary;
use crate::trees::MAX_SMALL_FILE_BYTES;

const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds the share of time that scans take while a file stays lost.
const SCAN_INTERVAL_PER_ENTRY: Duration = Duration::from_micros(100);
/// For this long, content with a fingerprint is searched only by that.
const FINGERPRINT_SEARCH_DURATION: Duration = Duration::from_secs(1);

/// A file is tried for at most this many contents with its fingerprint, and is hashed otherwise.
const MAX_MATCHES_PER_FILE: usize = 4;

struct MissingContent {
    /// The last request that failed.
    request: Request,
    is_owed: bool,
    since: Instant,
    /// How long after `since` the files that serve other content are next examined. `None` until
    /// every known file has turned out absent or wrong.
    full_scan_delay: Option<Duration>,
    /// `None` until its summary was looked for.
    fingerprint: Option<Option<Digest>>,
}

struct FileFingerprint {
    version: FileVersion,
    fingerprint: Digest,
    /// The content of which the file has become a candidate.
    matched_keys: Vec<ContentKey>,
}

/// Every set is bounded by the owed slots, the offers, the open challenges or the slot directories.
#[derive(Default)]
pub(super) struct SearchState {
    owed_slots: Arc<[OwedSlot]>,
    owed_keys: HashSet<ContentKey>,
    missing: HashMap<ContentKey, MissingContent>,
    /// The number of entries of `missing` with each size.
    missing_sizes: HashMap<u64, usize>,
    /// The key of each slot that was missing in this period.
    missing_slots: HashMap<SlotId, ContentKey>,
    /// Tells the requests of some content that a file was found, with its summary if it was hashed.
    watchers: HashMap<ContentKey, watch::Sender<Option<Arc<Summary>>>>,
    /// Slots whose identifier is the name of something else.
    wrong_names: HashSet<SlotId>,
    /// Without such trees, each file has to be hashed anyway, so its name is no reason to skip it.
    has_slot_named_trees: bool,
    fingerprints: HashMap<Arc<Path>, FileFingerprint>,
    /// The hashes of unknown files that are queued or running.
    pending_hash_count: usize,
    /// The steps that are queued or running. A later scan does not repeat them.
    pending_steps: HashSet<(Arc<Path>, Step)>,
    /// The entries that were listed since the last scan began.
    entry_count: u32,
    log_limit: LogLimit,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Step {
    List,
    Identify,
}

/// What one scan looks for.
#[derive(Default)]
struct Scan {
    /// Each key is listed without a file name, and with the name of each file that it had.
    keys_by_fingerprint: HashMap<(Digest, Option<OsString>), Vec<ContentKey>>,
    /// The sizes of the unknown files to hash, and whether to do that under `compact`.
    hashed_sizes: HashMap<u64, bool>,
    /// Also examines the files that serve other content, because another file may have taken the name.
    is_full: bool,
    /// The canonical directories that it has listed. Links can form cycles.
    visited: Mutex<HashSet<Arc<Path>>>,
}

impl SearchState {
    pub fn open_period(&mut self, owed_slots: Arc<[OwedSlot]>) {
        let commitments = owed_slots.iter().map(|owed| owed.content.commitment);
        self.owed_keys = commitments.flat_map(ContentKey::list_for_commitment).collect();
        self.owed_slots = owed_slots;
        self.remove_unused_watchers();
        let ended = self.missing.keys().filter(|key| !self.watchers.contains_key(key));
        ended.copied().collect::<Vec<_>>().into_iter().for_each(|key| self.record_found(key));
        self.missing_slots.retain(|_, key| self.missing.contains_key(key));
        self.wrong_names.clear();
    }

    fn remove_unused_watchers(&mut self) {
        self.watchers.retain(|_, sender| !sender.is_closed());
    }

    pub fn watch_content(&mut self, key: ContentKey) -> watch::Receiver<Option<Arc<Summary>>> {
        self.watchers.entry(key).or_default().subscribe()
    }

    /// Restarts the requests for `key`.
    pub fn announce_content(&mut self, key: ContentKey, summary: Option<Arc<Summary>>) {
        self.record_found(key);
        self.watchers.get(&key).map(|sender| sender.send(summary));
    }

    pub fn is_missing(&self, key: ContentKey) -> bool {
        self.missing.contains_key(&key)
    }

    /// Returns whether the content is owed, offered or challenged.
    pub fn is_needed(&self, key: ContentKey) -> bool {
        self.owed_keys.contains(&key) || self.is_missing(key) || self.watchers.contains_key(&key)
    }

    pub fn record_found(&mut self, key: ContentKey) {
        if let Some(MissingContent { request, .. }) = self.missing.remove(&key) {
            let size_bytes = request.statement.content.size_bytes;
            if self.missing_sizes.get_mut(&size_bytes).is_some_and(|count| {
                *count -= 1;
                *count == 0
            }) {
                self.missing_sizes.remove(&size_bytes);
            }
        }
    }

    pub fn record_missing(&mut self, &request: &Request) {
        self.missing_slots.insert(request.slot, request.key);
        let entry = self.missing.entry(request.key).or_insert_with(|| {
            *self.missing_sizes.entry(request.statement.content.size_bytes).or_default() += 1;
            let fingerprint = (!request.is_large()).then_some(None);
            let (since, full_scan_delay) = (Instant::now(), None);
            MissingContent { request, is_owed: false, since, full_scan_delay, fingerprint }
        });
        entry.is_owed |= !request.is_acceptance;
    }

    pub fn request_full_scans(&mut self, key: ContentKey) {
        if let Some(missing) = self.missing.get_mut(&key) {
            missing.full_scan_delay.get_or_insert(FINGERPRINT_SEARCH_DURATION);
        }
    }

    pub fn report_failure(&self, path: &Path, error: &io::Error) {
        let line = format!("cannot read {}: {error}", path.display());
        if self.log_limit.admit_line(&line) {
            tracing::warn!("{line}");
        }
    }

    pub fn record_wrong_name(&mut self, slot: SlotId) {
        self.wrong_names.insert(slot);
    }

    /// Returns whether `path` is the file from which some owed content is being proved.
    fn is_serving(&self, index: &FileIndex, path: &Path, key: ContentKey) -> bool {
        self.owed_keys.contains(&key)
            && !self.is_missing(key)
            && index.get_paths(key).first().is_some_and(|first| **first == *path)
    }

    /// Returns false for a file that is presumed to serve only an owed slot.
    fn may_hold_missing_content(
        &self,
        index: &FileIndex,
        path: &Path,
        name: Option<SlotId>,
    ) -> bool {
        if let Some(keys) = index.get_record(path).map(FileRecord::list_keys) {
            return keys.iter().any(|&key| self.is_missing(key))
                || !keys.iter().any(|&key| self.is_serving(index, path, key));
        }
        let owed_index = name
            .filter(|_| self.has_slot_named_trees)
            .filter(|&slot| !self.wrong_names.contains(&slot) && index.is_name_unique(slot))
            .and_then(|slot| self.owed_slots.binary_search_by_key(&slot, |owed| owed.slot).ok());
        owed_index.is_none_or(|owed_index| {
            let content = self.owed_slots[owed_index].content;
            // A slot that moves to `compact` is offered with the file that serves its predecessor.
            self.is_missing(ContentKey::from_file(ProofScheme::Compact, content))
                || index
                    .get_paths(ContentKey(content.commitment))
                    .iter()
                    .any(|other| **other != *path)
        })
    }

    fn plan_scan(&mut self, index: &FileIndex) -> Scan {
        let mut scan = Scan::default();
        for (&key, missing) in &mut self.missing {
            let (statement, Some(fingerprint)) = (missing.request.statement, missing.fingerprint)
            else {
                continue;
            };
            if let Some(fingerprint) = fingerprint {
                let names = index.get_paths(key).iter().map(|path| path.file_name());
                for name in names.chain([None]) {
                    let entry = scan.keys_by_fingerprint.entry((fingerprint, name.map(Into::into)));
                    entry.or_default().push(key);
                }
            }
            if missing.full_scan_delay.is_some_and(|delay| missing.since.elapsed() > delay) {
                (missing.full_scan_delay, scan.is_full) = (Some(4 * missing.since.elapsed()), true);
            }
            if fingerprint.is_none() || missing.since.elapsed() > FINGERPRINT_SEARCH_DURATION {
                let is_compact =
                    scan.hashed_sizes.entry(statement.content.size_bytes).or_insert(true);
                *is_compact &= statement.scheme == ProofScheme::Compact;
            }
        }
        scan
    }
}

impl Prover {
    pub(super) fn is_searching(&self) -> bool {
        let search = self.search.lock();
        search.pending_steps.len() + search.pending_hash_count > 0
    }

    pub(super) async fn run_scans(self: Arc<Self>) {
        let (mut cursor, mut has_listed_trees) = (CatalogCursor::default(), false);
        let demand = Demand::new_short(Round(0));
        let catalog_step = (Catalog::new(&self.store.state_directory).path, Step::List);
        loop {
            wait_for_poll(MIN_SCAN_INTERVAL).await;
            let entry_count = std::mem::take(&mut self.search.lock().entry_count);
            if entry_count > 0 {
                tokio::time::sleep(SCAN_INTERVAL_PER_ENTRY * entry_count).await;
            }
            {
                let mut search = self.search.lock();
                search.remove_unused_watchers();
                let owed_count = search.missing.values().filter(|missing| missing.is_owed).count();
                self.metrics.unavailable_files.set(owed_count as u64);
                if search.missing.is_empty() {
                    continue;
                }
                search.pending_steps.insert(catalog_step.clone());
            }
            let job = ReadCatalog(cursor);
            if let Some((records, next_cursor)) = self.run_state_job(demand, &job).await {
                cursor = next_cursor;
                self.add_records(records);
            }
            if !has_listed_trees && !self.search.lock().missing.is_empty() {
                let output = self.run_state_job(demand, &FindSlotTrees).await;
                has_listed_trees = output.is_some();
                self.search.lock().has_slot_named_trees = output == Some(true);
            }
            self.load_fingerprints().await;
            let scan = Arc::new(self.search.lock().plan_scan(&self.index.lock()));
            if !self.search.lock().missing.is_empty() {
                for root in &self.slot_directories {
                    self.start_step(root.as_path().into(), Step::List, &scan);
                }
            }
            self.search.lock().pending_steps.remove(&catalog_step);
        }
    }

    fn add_records(&self, records: Vec<FileRecord>) {
        let mut keys = Vec::new();
        for record in records {
            let mut index = self.index.lock();
            if index.get_record(&record.path) != Some(&record) {
                keys.extend(record.list_keys());
                index.extend([record]);
            }
        }
        for key in keys {
            self.announce_missing(key);
        }
    }

    fn announce_missing(&self, key: ContentKey) {
        let mut search = self.search.lock();
        if search.is_missing(key) || search.watchers.contains_key(&key) {
            search.announce_content(key, None);
        }
    }

    async fn load_fingerprints(&self) {
        let requests: Vec<_> = {
            let search = self.search.lock();
            let unknown = search.missing.values().filter(|missing| missing.fingerprint.is_none());
            unknown.map(|missing| missing.request).collect()
        };
        let load = async |request: &Request| {
            let summary = self.load_summary(request).await;
            if let Some(missing) = self.search.lock().missing.get_mut(&request.key) {
                missing.fingerprint = Some(summary.map(|summary| summary.fingerprint));
            }
        };
        join_all(requests.iter().map(load)).await;
    }

    fn start_step(self: &Arc<Self>, path: Arc<Path>, step: Step, scan: &Arc<Scan>) {
        if self.search.lock().pending_steps.insert((path.clone(), step)) {
            tokio::spawn(self.clone().run_step(path, step, scan.clone()));
        }
    }

    fn run_step(
        self: Arc<Self>,
        path: Arc<Path>,
        step: Step,
        scan: Arc<Scan>,
    ) -> BoxFuture<'static, ()> {
        let run = async move {
            let result = match step {
                Step::List => self.scan_directory(&path, &scan).await,
                Step::Identify => self.identify_file(&path, &scan).await,
            };
            let mut search = self.search.lock();
            if let Err(error) = result {
                search.report_failure(&path, &error);
            }
            search.pending_steps.remove(&(path, step));
        };
        run.boxed()
    }

    async fn scan_directory(
        self: &Arc<Self>,
        path: &Arc<Path>,
        scan: &Arc<Scan>,
    ) -> io::Result<()> {
        let demand = Demand::new_short(Round(0));
        let PathKind::Directory(directory, entries) =
            self.scheduler.run_job(path, demand, &ReadPath).await?
        else {
            return Err(io::ErrorKind::NotADirectory.into());
        };
        if !scan.visited.lock().insert(directory.0) {
            return Ok(());
        }
        for entry in entries {
            let (mut search, mut index) = (self.search.lock(), self.index.lock());
            if let Some(slot) = entry.slot
                && index.insert_name(slot, &entry.path)
                && let Some(&key) = search.missing_slots.get(&slot)
            {
                search.announce_content(key, None);
            }
            let is_suspect = search.may_hold_missing_content(&index, &entry.path, entry.slot)
                || (scan.is_full && index.get_record(&entry.path).is_some());
            // A request or an earlier step is retrying a hung file.
            let is_skipped = !entry.is_directory
                && (!is_suspect || self.scheduler.get_hung_duration(&entry.path).is_some());
            search.entry_count += if is_skipped { 1 } else { 2 };
            drop((index, search));
            if !is_skipped {
                let step = if entry.is_directory { Step::List } else { Step::Identify };
                self.start_step(entry.path.0, step, scan);
            }
        }
        Ok(())
    }

    async fn identify_file(self: &Arc<Self>, path: &Arc<Path>, scan: &Arc<Scan>) -> io::Result<()> {
        // The proofs of known files go first.
        let demand = Demand::new_short(Round::MAX);
        let version = match self.scheduler.run_job(path, demand, &ReadPath).await? {
            PathKind::File(version) => version,
            PathKind::Directory(..) => {
                self.start_step(path.clone(), Step::List, scan);
                return Ok(());
            }
            PathKind::Other => return Ok(()),
        };
        let size_bytes = version.size_bytes;
        let is_size_missing = || self.search.lock().missing_sizes.contains_key(&size_bytes);
        if !is_size_missing() || self.reuse_digest(path, version) {
            return Ok(());
        }
        let is_large = size_bytes > MAX_SMALL_FILE_BYTES;
        if is_large && self.match_fingerprint(path, version, scan).await? {
            return Ok(());
        }
        let Some(&is_compact) = scan.hashed_sizes.get(&size_bytes) else { return Ok(()) };
        if self.hashes.lock().try_start(path, version, Instant::now()) {
            let scheme = if is_compact { ProofScheme::Compact } else { ProofScheme::Merkle };
            let demand = if is_large { Demand::new_long(Round::MAX) } else { demand };
            let (prover, path) = (self.clone(), path.clone());
            // Later scans still compare the fingerprint while the hash waits.
            self.search.lock().pending_hash_count += 1;
            tokio::spawn(async move {
                let is_needed = || {
                    let (search, index) = (prover.search.lock(), prover.index.lock());
                    let mut matched_keys = search
                        .fingerprints
                        .get(&path)
                        .into_iter()
                        .flat_map(|known| &known.matched_keys);
                    // A large file that has replaced a serving one is left to its fingerprint.
                    let is_replaced =
                        index.get_record(&path).is_some_and(|record| record.version != version);
                    search.missing_sizes.contains_key(&size_bytes)
                        && !matched_keys.any(|&key| search.is_serving(&index, &path, key))
                        && (search.may_hold_missing_content(&index, &path, None)
                            || (is_replaced && !is_large))
                };
                prover.hash_file(&path, scheme, demand, is_needed).await;
                prover.search.lock().pending_hash_count -= 1;
            });
        }
        Ok(())
    }

    /// Returns whether the digest of this version of the file is known and trusted.
    fn reuse_digest(self: &Arc<Self>, path: &Arc<Path>, version: FileVersion) -> bool {
        let Some(commitment) = self.index.lock().find_commitment(path, version) else {
            return false;
        };
        let record = FileRecord { path: WirePath(path.clone()), commitment, version };
        let keys = record.list_keys();
        // A disk can return wrong bytes once, and files on two disks can have equal metadata.
        let is_needed = keys.iter().any(|&key| self.search.lock().is_needed(key));
        if !is_needed && !self.hashes.lock().has_finished(path) {
            return false;
        }
        let is_new = |&key: &ContentKey| !self.index.lock().get_paths(key).contains(path);
        let new_keys: Vec<_> = keys.into_iter().filter(is_new).collect();
        if !new_keys.is_empty() || self.index.lock().get_record(path) != Some(&record) {
            self.store_record(record);
        }
        new_keys.into_iter().for_each(|key| self.announce_missing(key));
        true
    }

    /// Makes the file a candidate of the missing content that has its fingerprint. Returns whether
    /// it is a new one, whose stored tree is then tried.
    async fn match_fingerprint(
        &self,
        path: &Arc<Path>,
        version: FileVersion,
        scan: &Scan,
    ) -> io::Result<bool> {
        if self.search.lock().fingerprints.get(path).is_none_or(|known| known.version != version) {
            let demand = Demand::new_short(Round::MAX);
            let fingerprint = self.scheduler.run_job(path, demand, &ReadFingerprint).await?;
            let new = FileFingerprint { version, fingerprint, matched_keys: Vec::new() };
            self.search.lock().fingerprints.insert(path.clone(), new);
        }
        let mut search = self.search.lock();
        let Some(known) = search.fingerprints.get_mut(path) else { return Ok(false) };
        let mut lookups = [path.file_name().map(Into::into), None].into_iter();
        let keys =
            lookups.find_map(|name| scan.keys_by_fingerprint.get(&(known.fingerprint, name)));
        let mut new_keys: Vec<_> =
            keys.into_iter().flatten().take(MAX_MATCHES_PER_FILE).copied().collect();
        new_keys.retain(|key| !known.matched_keys.contains(key));
        known.matched_keys.extend(&new_keys);
        for &key in &new_keys {
            self.index.lock().insert_path(key, path);
            search.announce_content(key, None);
        }
        Ok(!new_keys.is_empty())
    }
}
