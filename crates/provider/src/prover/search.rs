//! Finds the files of needed content in the slot directories.
//!
//! A scan runs only while some content is `missing`. It reads the catalog and lists the directories,
//! and `identify` examines the files. Each directory and file is a task of its own, so one that hangs
//! hides no other.
//!
//! A name, an inode, a catalog record or an earlier hash only orders the search. An ordinary scan
//! skips the files that such hints assign to other content, and a *full* scan skips none.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, FutureExt, join_all};
use parking_lot::Mutex;
use proofledger_types::{OwedSlot, ProofScheme, Round, SlotId};
use tokio::sync::watch;

use super::Prover;
use super::identify::{ExaminedFile, SearchPlan};
use super::missing::MissingSet;
use super::request::Request;
use crate::catalog::{Catalog, CatalogCursor, FileRecord};
use crate::content_key::ContentKey;
use crate::disk::Demand;
use crate::file_index::{FileIndex, hash_suffixes};
use crate::jobs::{FindSlotTrees, PathKind, ReadCatalog, ReadPath};
use crate::log_limit::LogLimit;
use crate::poll_timer::wait_for_poll;
use crate::summary::Summary;

const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// The files whose metadata one scan reads ahead of the proofs, for each of `urgent_file_counts`.
const MAX_URGENT_FILES: usize = 4096;
/// Proofs count as in progress for this long after one was built.
const PROOF_ACTIVITY_DURATION: Duration = Duration::from_secs(1);

/// Every set is bounded by the owed slots, the offers, the open challenges or the slot directories.
#[derive(Default)]
pub(super) struct SearchState {
    owed_slots: Arc<[OwedSlot]>,
    owed_keys: HashSet<ContentKey>,
    pub missing: MissingSet,
    pub plan: SearchPlan,
    /// Tells the requests of some content that a file was found, with its summary if it was hashed.
    watchers: HashMap<ContentKey, watch::Sender<Option<Arc<Summary>>>>,
    /// Without such trees, each file has to be hashed anyway, so its name is no reason to skip it.
    has_slot_named_trees: bool,
    /// The files that have had the size of missing content.
    pub examined_files: HashMap<Arc<Path>, ExaminedFile>,
    /// The files that had no such size when they were last examined. They are examined last.
    pub unlikely_paths: HashSet<Arc<Path>>,
    /// The hashes of unknown files that are queued or running.
    pub pending_hash_count: usize,
    /// The files that wait to be hashed again.
    pub pending_rehashes: HashSet<Arc<Path>>,
    /// The steps that are queued or running. A later scan does not repeat them.
    pending_steps: HashSet<(Arc<Path>, Step)>,
    catalog_cursor: CatalogCursor,
    pub last_proof_at: Option<Instant>,
    /// That of the newest request for a proof.
    pub proof_deadline: Option<Round>,
    log_limit: LogLimit,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Step {
    List,
    Identify,
    /// It ranks just before the proofs, and does not wait for a pending `Identify` of its file.
    IdentifyUrgently(Round),
}

#[derive(Default)]
pub(super) struct Scan {
    pub is_full: bool,
    /// Set if a challenge waits for it: the rank of the files that the catalog lacks.
    urgent_round: Option<Round>,
    /// By the number of trailing path components that a file shares with a challenged one, so that
    /// unrelated files do not use up the limit of a copy that has kept its name.
    urgent_file_counts: [AtomicUsize; 4],
    /// The results of `hash_suffixes` for the challenged files, with a size of 0.
    urgent_suffixes: HashSet<u64>,
    /// Those of the challenged files. An entry with one has that rank too, whatever its name.
    urgent_inodes: HashSet<u64>,
    pub urgent_read_count: AtomicUsize,
    /// The canonical directories that it has listed. Links can form cycles.
    visited: Mutex<HashSet<Arc<Path>>>,
}

/// A file or directory below a slot directory.
#[derive(Clone)]
pub(super) struct ListedPath {
    /// For a symbolic link, its target.
    pub path: Arc<Path>,
    /// The slot directory and the names below it that lead to `path`.
    pub name: Arc<Path>,
    /// The slot whose identifier is the last of these names.
    pub slot: Option<SlotId>,
}

impl SearchState {
    pub fn open_period(&mut self, owed_slots: Arc<[OwedSlot]>) {
        let commitments = owed_slots.iter().map(|owed| owed.content.commitment);
        self.owed_keys = commitments.flat_map(ContentKey::list_for_commitment).collect();
        self.owed_slots = owed_slots;
        self.remove_unused_watchers();
        self.missing.retain_entries(|request| {
            self.watchers.contains_key(&request.key)
                && (!request.is_proof() || self.owed_keys.contains(&request.key))
        });
        self.examined_files.retain(|_, file| {
            let is_owed = |key| self.owed_keys.contains(key);
            self.missing.contains_size(file.version.size_bytes)
                || file.matched_keys.iter().any(is_owed)
        });
    }

    fn remove_unused_watchers(&mut self) {
        self.watchers.retain(|_, sender| !sender.is_closed());
    }

    pub fn watch_content(&mut self, key: ContentKey) -> watch::Receiver<Option<Arc<Summary>>> {
        self.watchers.entry(key).or_default().subscribe()
    }

    /// Restarts the requests for `key`.
    pub fn announce_content(&mut self, key: ContentKey, summary: Option<Arc<Summary>>) {
        self.missing.remove_entries(key, |_| true);
        self.watchers.get(&key).map(|sender| sender.send(summary));
    }

    pub fn is_missing(&self, key: ContentKey) -> bool {
        self.missing.contains_key(key)
    }

    fn is_owed(&self, key: ContentKey) -> bool {
        self.owed_keys.contains(&key)
    }

    /// Returns whether the content is owed, offered or challenged.
    pub fn is_needed(&self, key: ContentKey) -> bool {
        self.is_owed(key) || self.is_missing(key) || self.watchers.contains_key(&key)
    }

    pub fn report_failure(&self, path: &Path, error: &io::Error) {
        let line = format!("cannot read {}: {error}", path.display());
        if self.log_limit.admit_line(&line) {
            tracing::warn!("{line}");
        }
    }

    /// Returns whether `path` is the file from which some owed content is being proved.
    pub fn is_serving(&self, index: &FileIndex, path: &Path, key: ContentKey) -> bool {
        self.is_owed(key)
            && !self.is_missing(key)
            && index.get_paths(key).first().is_some_and(|first| **first == *path)
    }

    /// Returns whether the name `slot` is the only hint to the file of that owed slot. Release 0.1
    /// stored trees by slot, and no catalog.
    pub fn is_serving_by_name(&self, index: &FileIndex, path: &Path, slot: Option<SlotId>) -> bool {
        let owed_index = slot
            .filter(|_| self.has_slot_named_trees && index.get_record(path).is_none())
            .and_then(|slot| self.owed_slots.binary_search_by_key(&slot, |owed| owed.slot).ok());
        owed_index.is_some_and(|owed_index| {
            let content = self.owed_slots[owed_index].content;
            // A slot that moves to `compact` is offered with the file that serves its predecessor.
            let successor_key = ContentKey::from_file(ProofScheme::Compact, content);
            let mut keys = ContentKey::list_for_commitment(content.commitment).into_iter();
            !self.is_missing(successor_key)
                && keys.all(|key| {
                    !self.is_missing(key) && index.get_paths(key).iter().all(|it| **it == *path)
                })
        })
    }

    /// Returns whether an ordinary scan skips the file.
    pub fn is_presumed_serving(
        &self,
        index: &FileIndex,
        path: &Path,
        slot: Option<SlotId>,
    ) -> bool {
        let is_located = |key| {
            self.is_owed(key)
                && index.get_located_paths(key).first().is_some_and(|it| **it == *path)
        };
        let record = index.get_record(path).or_else(|| index.get_location(path));
        record.map(FileRecord::list_keys).is_some_and(|keys| {
            !keys.iter().any(|&key| self.is_missing(key))
                && keys.iter().any(|&key| self.is_serving(index, path, key) || is_located(key))
        }) || self.is_serving_by_name(index, path, slot)
    }

    /// Returns whether the request of some missing content is trying the file.
    fn is_requested(&self, index: &FileIndex, path: &Arc<Path>, slot: Option<SlotId>) -> bool {
        let mut keys = index.get_record(path).into_iter().flat_map(FileRecord::list_keys);
        keys.any(|key| self.is_missing(key) && index.get_paths(key).contains(path))
            || slot.is_some_and(|slot| self.missing.get_slot_key(slot).is_some())
    }
}

impl Prover {
    pub(super) fn is_searching(&self) -> bool {
        let search = self.search.lock();
        search.pending_steps.len() + search.pending_hash_count > 0
    }

    /// Returns `None` unless a scan is due.
    fn start_scan(&self) -> Option<Arc<Scan>> {
        let mut search = self.search.lock();
        search.remove_unused_watchers();
        let owed = search.missing.iter_entries().filter(|entry| !entry.request.is_acceptance);
        self.metrics.unavailable_files.set(owed.count() as u64);
        if search.missing.is_empty() {
            search.unlikely_paths = HashSet::new();
            return None;
        }
        let (deadlines, now) = (self.get_deadlines(), Instant::now());
        let is_proving = self.scheduler.has_parked_leases()
            || search.last_proof_at.is_some_and(|time| now < time + PROOF_ACTIVITY_DURATION);
        let is_full = search.missing.start_scan(deadlines, is_proving, now)?;
        if is_full {
            self.reset_copy_listing();
        }
        let (urgent_keys, index) =
            (search.missing.take_urgent_keys(deadlines, now), self.index.lock());
        let paths = urgent_keys
            .iter()
            .flat_map(|&key| index.get_paths(key).iter().chain(index.get_located_paths(key)));
        let urgent_suffixes = paths.clone().flat_map(|path| hash_suffixes(path, 0)).collect();
        let records = paths.flat_map(|path| [index.get_record(path), index.get_location(path)]);
        let urgent_inodes = records.flatten().map(|record| record.version.inode).collect();
        let urgent_round = search.proof_deadline.filter(|_| !urgent_keys.is_empty());
        let urgent_round = urgent_round.map(|round| Round(round.0.saturating_sub(1)));
        Some(Arc::new(Scan {
            is_full,
            urgent_round,
            urgent_inodes,
            urgent_suffixes,
            ..Scan::default()
        }))
    }

    pub(super) async fn run_scans(self: Arc<Self>) {
        let mut has_listed_trees = false;
        let demand = Demand::new_short(Round(0));
        let catalog_step = (Catalog::new(&self.store.state_directory).path, Step::List);
        loop {
            wait_for_poll(MIN_SCAN_INTERVAL).await;
            let Some(scan) = self.start_scan() else { continue };
            self.search.lock().pending_steps.insert(catalog_step.clone());
            self.read_catalog().await;
            if !has_listed_trees && !self.search.lock().missing.is_empty() {
                let output = self.run_state_job(demand, &FindSlotTrees).await;
                has_listed_trees = output.is_some();
                self.search.lock().has_slot_named_trees = output == Some(true);
            }
            self.load_fingerprints().await;
            let is_missing = {
                let mut search = self.search.lock();
                let deadlines = self.get_deadlines();
                search.plan = SearchPlan::new(&search.missing, &self.index.lock(), deadlines);
                !search.missing.is_empty()
            };
            for root in self.slot_directories.iter().filter(|_| is_missing) {
                let path: Arc<Path> = root.as_path().into();
                let root = ListedPath { name: path.clone(), path, slot: None };
                self.start_step(root, Step::List, &scan);
            }
            self.search.lock().pending_steps.remove(&catalog_step);
        }
    }

    /// Adds the records that are new since the last call.
    pub(super) async fn read_catalog(&self) {
        let job = ReadCatalog(self.search.lock().catalog_cursor);
        let output = self.run_state_job(Demand::new_short(Round(0)), &job).await;
        let Some((records, next_cursor)) = output else { return };
        self.search.lock().catalog_cursor = next_cursor;
        let mut keys = Vec::new();
        for record in records {
            let mut index = self.index.lock();
            if index.get_record(&record.path) != Some(&record) {
                keys.extend(record.list_keys());
                index.extend([record]);
            }
        }
        for key in keys {
            self.search.lock().announce_content(key, None);
        }
    }

    async fn load_fingerprints(&self) {
        let requests: Vec<_> = {
            let search = self.search.lock();
            let unknown = search.missing.iter_entries().filter(|entry| entry.fingerprint.is_none());
            unknown.map(|entry| entry.request).collect()
        };
        let load = async |request: &Request| {
            let fingerprint = self.load_summary(request).await.map(|summary| summary.fingerprint);
            self.search.lock().missing.set_fingerprint(request, fingerprint);
        };
        join_all(requests.iter().map(load)).await;
    }

    pub(super) fn start_step(self: &Arc<Self>, listed: ListedPath, step: Step, scan: &Arc<Scan>) {
        if self.search.lock().pending_steps.insert((listed.path.clone(), step)) {
            tokio::spawn(self.clone().run_step(listed, step, scan.clone()));
        }
    }

    fn run_step(
        self: Arc<Self>,
        listed: ListedPath,
        step: Step,
        scan: Arc<Scan>,
    ) -> BoxFuture<'static, ()> {
        let run = async move {
            let result = match step {
                Step::List => self.scan_directory(&listed, &scan).await,
                Step::Identify => self.identify_file(&listed, &scan, None).await,
                Step::IdentifyUrgently(round) => {
                    self.identify_file(&listed, &scan, Some(round)).await
                }
            };
            let mut search = self.search.lock();
            if let Err(error) = result {
                search.report_failure(&listed.path, &error);
            }
            search.pending_steps.remove(&(listed.path, step));
        };
        run.boxed()
    }

    async fn scan_directory(
        self: &Arc<Self>,
        listed: &ListedPath,
        scan: &Arc<Scan>,
    ) -> io::Result<()> {
        let demand = Demand::new_short(Round(0));
        let PathKind::Directory(directory, entries) =
            self.scheduler.run_job(&listed.path, demand, &ReadPath).await?
        else {
            return Err(io::ErrorKind::NotADirectory.into());
        };
        if !scan.visited.lock().insert(directory.0) {
            return Ok(());
        }
        for entry in entries {
            let (path, slot) = (entry.path.0, entry.slot.filter(|_| !entry.is_directory));
            let (mut search, mut index) = (self.search.lock(), self.index.lock());
            if let Some(slot) = slot
                && index.insert_name(slot, &path)
                && let Some(key) = search.missing.get_slot_key(slot)
            {
                search.announce_content(key, None);
            }
            let is_retried = || {
                self.scheduler.get_hung_duration(&path).is_some()
                    && search.is_requested(&index, &path, slot)
            };
            let is_renamed = scan.urgent_inodes.contains(&entry.inode);
            let is_skipped = !entry.is_directory
                && ((!scan.is_full
                    && !is_renamed
                    && search.is_presumed_serving(&index, &path, slot))
                    || is_retried());
            search.missing.count_listed_entries(if is_skipped { 1 } else { 2 });
            let is_known = index.get_record(&path).or(index.get_location(&path)).is_some();
            drop((index, search));
            if !is_skipped {
                let has_room = || {
                    let suffixes = hash_suffixes(&path, 0);
                    let shared = suffixes.take_while(|it| scan.urgent_suffixes.contains(it));
                    scan.urgent_file_counts[shared.count()].fetch_add(1, Relaxed) < MAX_URGENT_FILES
                };
                let step = match scan.urgent_round {
                    _ if entry.is_directory => Step::List,
                    Some(round)
                        if self.scheduler.get_hung_duration(&path).is_none()
                            && (is_renamed || !is_known && has_room()) =>
                    {
                        Step::IdentifyUrgently(round)
                    }
                    _ => Step::Identify,
                };
                let name = listed.name.join(&**entry.name);
                let name = if *name == *path { path.clone() } else { name.into() };
                self.start_step(ListedPath { path, name, slot }, step, scan);
            }
        }
        Ok(())
    }
}
