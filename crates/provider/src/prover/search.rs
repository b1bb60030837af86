//! Finds the files of needed content in the slot directories.
//!
//! A scan runs only while some content is `missing`. It reads the catalog and lists the directories,
//! and `identify` examines the files, in the order of `steps`: first those with the inode or the name of
//! a missing file, and then the unknown ones.
//!
//! A name, an inode, a catalog record or an earlier hash only orders the search. An ordinary scan
//! skips the files that such hints assign to other content, and a *full* scan skips none.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use proofledger_types::{OwedSlot, ProofScheme, Round, SlotId};
use tokio::sync::{OnceCell, watch};

use super::Prover;
use super::identify::{ExaminedFile, SearchPlan};
use super::missing::MissingSet;
use super::request::Request;
use super::steps::{Action, Rank, Step};
use crate::catalog::{CATALOG_NAME, CatalogCursor, FileRecord};
use crate::content_key::ContentKey;
use crate::directory::DirectoryEntry;
use crate::disk::{Class, Demand};
use crate::file_index::FileIndex;
use crate::jobs::{FindSlotTrees, ReadCatalog};
use crate::log_limit::LogLimit;
use crate::poll_timer::wait_for_poll;
use crate::summary::Summary;

const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// Leaves the state directory's other workers to the proofs of intact files.
const MAX_CONCURRENT_LOADS: usize = 16;
/// Every request may be waiting for the catalog.
const CATALOG_DEMAND: Demand = Demand::new(Class::Response, Round::MAX);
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
    /// Whether a scan is reading the catalog and the fingerprints.
    is_planning: bool,
    catalog_cursor: CatalogCursor,
    pub last_proof_at: Option<Instant>,
    log_limit: LogLimit,
}

#[derive(Default)]
pub(super) struct Scan {
    pub is_full: bool,
    /// The canonical directories that it has listed. Links can form cycles.
    visited: Mutex<HashSet<Arc<Path>>>,
    /// The possible directories of summaries near its files, each with whether it has been read.
    pub copy_directories: Mutex<HashMap<Arc<Path>, Arc<OnceCell<()>>>>,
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
        self.search.lock().is_planning || !self.steps.lock().is_empty()
    }

    /// Returns `None` unless a scan is due.
    fn start_scan(&self) -> Option<Arc<Scan>> {
        let mut search = self.search.lock();
        search.remove_unused_watchers();
        let owed = search.missing.iter_entries().filter(|entry| !entry.request.is_acceptance);
        self.metrics.unavailable_files.set(owed.count() as u64);
        if search.missing.is_empty() {
            search.unlikely_paths = HashSet::new();
            self.steps.lock().shrink_queues();
            return None;
        }
        let (deadlines, now) = (self.get_deadlines(), Instant::now());
        let is_proving = self.admission.count_withheld() > 0
            || search.last_proof_at.is_some_and(|time| now < time + PROOF_ACTIVITY_DURATION);
        let is_full = search.missing.start_scan(deadlines, is_proving, now)?;
        if is_full {
            self.reset_copy_listing();
        }
        search.is_planning = true;
        Some(Arc::new(Scan { is_full, ..Scan::default() }))
    }

    pub(super) async fn run_scans(self: Arc<Self>) {
        let mut has_listed_trees = false;
        loop {
            wait_for_poll(MIN_SCAN_INTERVAL).await;
            let Some(scan) = self.start_scan() else { continue };
            self.read_catalog().await;
            if !has_listed_trees && !self.search.lock().missing.is_empty() {
                let output = self.run_state_job(CATALOG_NAME, CATALOG_DEMAND, FindSlotTrees).await;
                has_listed_trees = output.is_some();
                self.search.lock().has_slot_named_trees = output == Some(true);
            }
            self.load_fingerprints().await;
            let mut search = self.search.lock();
            self.update_plan(&mut search);
            for root in self.slot_directories.iter().filter(|_| !search.missing.is_empty()) {
                let path: Arc<Path> = root.as_path().into();
                let listed = ListedPath { name: path.clone(), path, slot: None };
                let step = Step { listed, action: Action::Inspect, scan: scan.clone() };
                self.queue_step(step, Rank::Directory);
            }
            search.is_planning = false;
        }
    }

    pub(super) fn update_plan(&self, search: &mut SearchState) {
        search.plan = SearchPlan::new(&search.missing, &self.index.lock(), self.get_deadlines());
    }

    /// Adds the records that are new since the last call.
    pub(super) async fn read_catalog(&self) {
        let job = ReadCatalog(self.search.lock().catalog_cursor);
        let output = self.run_state_job(CATALOG_NAME, CATALOG_DEMAND, job).await;
        let Some((records, next_cursor)) = output else { return };
        self.search.lock().catalog_cursor = next_cursor;
        let mut keys = Vec::new();
        for record in records {
            // After a restart, the slots of a disk may be proved already while another one hangs.
            self.scheduler.add_volume(&record.path, false);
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
        let load = |request: Request| async move {
            let request = &request;
            let fingerprint = self.load_summary(request).await.map(|summary| summary.fingerprint);
            self.search.lock().missing.set_fingerprint(request, fingerprint);
        };
        stream::iter(requests).for_each_concurrent(MAX_CONCURRENT_LOADS, load).await;
    }

    /// Queues the `entries` of the canonical `directory`, which `listed` leads to.
    pub(super) fn queue_entries(
        self: &Arc<Self>,
        (listed, directory): (&ListedPath, Arc<Path>),
        entries: Vec<DirectoryEntry>,
        scan: &Arc<Scan>,
    ) {
        if !scan.visited.lock().insert(directory) {
            return;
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
            let is_retried =
                self.scheduler.is_hung(&path) && search.is_requested(&index, &path, slot);
            let is_serving = search.is_presumed_serving(&index, &path, slot);
            let rank = match search.plan.rank_entry(&path, entry.inode) {
                _ if entry.is_directory => Some(Rank::Directory),
                _ if is_retried => None,
                rank @ Some(Rank::Hinted { distance: 0, .. }) => rank,
                _ if is_serving => scan.is_full.then_some(Rank::Unlikely),
                _ if search.unlikely_paths.contains(&path) => Some(Rank::Unlikely),
                rank => rank.or(Some(Rank::UnknownEntry)),
            };
            search.missing.count_listed_entries(1 + u32::from(rank.is_some()));
            drop((index, search));
            let Some(rank) = rank else { continue };
            let name = listed.name.join(&**entry.name);
            let name = if *name == *path { path.clone() } else { name.into() };
            let listed = ListedPath { path, name, slot };
            self.queue_step(Step { listed, action: Action::Inspect, scan: scan.clone() }, rank);
        }
    }
}
