//! Keeps a copy of each summary in the slot directory of its file. So a state directory that is lost
//! or hangs makes no proof wait for a full hash. If that directory is read-only, another one gets the copy.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use parking_lot::Mutex;
use proofledger_types::{Digest, ProofScheme, Round};
use tokio::sync::{OnceCell, Semaphore};

use super::Prover;
use super::request::Request;
use super::summaries::WRITE_PART;
use crate::content_key::ContentKey;
use crate::disk::{Class, Demand, Job, Scheduler, report_progress};
use crate::jobs::LoadSummary;
use crate::protection::{create_copy_directory, find_directory_index};
use crate::state_directory::StateDirectory;
use crate::summary::Summary;
use crate::trees::{SUMMARY_DIRECTORY, TreeStore};

/// Like every name that starts with a dot, it is neither searched nor indexed.
pub const COPY_DIRECTORY: &str = ".proofledger";
const WRITE_DEMAND: Demand = Demand::new(Class::Background, Round::MAX);

/// The contents with a copy in each slot directory. The first lookup lists the directories.
pub(super) type CopyListing = Arc<OnceCell<Vec<Mutex<HashSet<ContentKey>>>>>;

/// A content, and the file that has given its evidence.
type CheckedCopy = ((ContentKey, Digest), Arc<Path>);

/// The copies in one slot directory.
pub(super) struct SummaryCopies {
    pub directory: Arc<StateDirectory>,
    /// The copies that were checked in this period, and whether that is still in progress.
    checked_keys: Mutex<HashMap<CheckedCopy, bool>>,
    /// Allows one check at a time.
    permits: Semaphore,
    /// Whether a write has failed in this period. Then no other is tried.
    is_unwritable: AtomicBool,
    has_warned: AtomicBool,
}

impl SummaryCopies {
    pub fn new(scheduler: &Arc<Scheduler>, slot_directory: &Path) -> Arc<Self> {
        Arc::new(Self {
            directory: StateDirectory::new_for_copies(
                scheduler,
                &slot_directory.join(COPY_DIRECTORY),
            ),
            checked_keys: Mutex::default(),
            permits: Semaphore::new(1),
            is_unwritable: AtomicBool::new(false),
            has_warned: AtomicBool::new(false),
        })
    }

    pub fn open_period(&self) {
        self.checked_keys.lock().retain(|_, is_running| *is_running);
        self.is_unwritable.store(false, Relaxed);
    }

    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        !self.checked_keys.lock().values().any(|&is_running| is_running)
    }
}

/// The path of this and the following jobs is a `COPY_DIRECTORY`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ListSummaryCopies;

impl Job for ListSummaryCopies {
    type Output = Vec<ContentKey>;

    fn run(self, directory: &Arc<Path>) -> Result<Self::Output> {
        let entries =
            fs::read_dir(directory.join(SUMMARY_DIRECTORY))?.inspect(|_| report_progress());
        let names = entries.flatten().filter_map(|entry| entry.file_name().into_string().ok());
        Ok(names.filter_map(|name| name.parse().ok().map(ContentKey)).collect())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoreSummaryCopy(ProofScheme, Arc<Summary>);

impl Job for StoreSummaryCopy {
    type Output = ();

    fn run(self, directory: &Arc<Path>) -> Result<()> {
        create_copy_directory(directory)?;
        TreeStore::new(directory).write_summary(self.0, &self.1)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct RemoveSummaryCopies(HashSet<ContentKey>);

impl Job for RemoveSummaryCopies {
    type Output = ();

    fn run(self, directory: &Arc<Path>) -> Result<()> {
        for key in self.0 {
            // Few of the slot directories have a copy, and only of a large file.
            let _ = fs::remove_file(TreeStore::new(directory).get_summary_path(key));
            report_progress();
        }
        Ok(())
    }
}

impl Prover {
    async fn query_copies<J: Job>(
        &self,
        copies: &SummaryCopies,
        (name, demand): (&'static str, Demand),
        job: J,
    ) -> Result<J::Output> {
        copies.directory.query_cache(name, demand.with_min_timeout(self.state_timeout), job).await
    }

    /// Returns an intact copy in any slot directory. An acceptance needs a full hash anyway, and gets none.
    pub(super) async fn load_summary_copy(&self, request: &Request) -> Option<Arc<Summary>> {
        if request.is_acceptance {
            return None;
        }
        let listing = self.copy_listing.lock().clone();
        let key_sets = listing.get_or_init(|| self.list_summary_copies()).await;
        for (copies, keys) in self.summary_copies.iter().zip(key_sets) {
            if keys.lock().contains(&request.key)
                && let Some(summary) = self.read_summary_copy(copies, request).await
            {
                return Some(summary);
            }
        }
        None
    }

    /// Makes the next lookup list the slot directories again.
    pub(super) fn reset_copy_listing(&self) {
        *self.copy_listing.lock() = CopyListing::default();
    }

    async fn list_summary_copies(&self) -> Vec<Mutex<HashSet<ContentKey>>> {
        let list_keys = async |copies: &Arc<SummaryCopies>| {
            let part = (SUMMARY_DIRECTORY, Demand::new(Class::Response, Round::MAX));
            let result = self.query_copies(copies, part, ListSummaryCopies).await;
            Mutex::new(result.into_iter().flatten().collect())
        };
        join_all(self.summary_copies.iter().map(list_keys)).await
    }

    async fn read_summary_copy(
        &self,
        copies: &SummaryCopies,
        request: &Request,
    ) -> Option<Arc<Summary>> {
        let job = LoadSummary(request.slot, request.statement);
        self.query_copies(copies, (SUMMARY_DIRECTORY, request.build_demand()), job).await.ok()?
    }

    /// Checks the copy for `file` in the background, once per period, and writes it unless it is intact.
    /// A tuple summary that cannot be protected is tried again after the next evidence.
    pub(super) fn ensure_summary_copy(self: &Arc<Self>, request: &Request, file: &Arc<Path>) {
        let own_index = find_directory_index(&self.slot_directories, file);
        let checked = (request.get_content_id(), file.clone());
        let Some(copies) = self.summary_copies.get(own_index).cloned() else { return };
        match copies.checked_keys.lock() {
            keys if keys.contains_key(&checked) => return,
            mut keys => keys.insert(checked.clone(), true),
        };
        let (prover, request) = (self.clone(), Request { deadline_round: Round::MAX, ..*request });
        tokio::spawn(async move {
            let _permit = copies.permits.acquire().await;
            // Boxing keeps the many tasks that wait for the permit small.
            if let Err(error) = Box::pin(prover.restore_summary_copy(own_index, &request)).await
                && !copies.has_warned.swap(true, Relaxed)
            {
                tracing::warn!(
                    "cannot copy a summary into any slot directory: {error:#}; if the state directory \
                     is lost, such files are read in full before their next proof"
                );
            }
            match Box::pin(prover.restore_protection(&request, &checked.1)).await {
                true => copies.checked_keys.lock().insert(checked, false),
                false => copies.checked_keys.lock().remove(&checked),
            };
        });
    }

    /// Uses the first directory from `own_index` on that has an intact copy, or accepts one.
    async fn restore_summary_copy(&self, own_index: usize, request: &Request) -> Result<()> {
        let mut result = Ok(());
        for index in (own_index..self.summary_copies.len()).chain(0..own_index) {
            let copies = &self.summary_copies[index];
            if copies.is_unwritable.load(Relaxed) {
                continue;
            }
            if self.read_summary_copy(copies, request).await.is_some() {
                return Ok(());
            }
            let Some(summary) = self.load_summary(request).await else { return Ok(()) };
            let job = StoreSummaryCopy(request.statement.scheme, summary);
            result = self.query_copies(copies, (WRITE_PART, WRITE_DEMAND), job).await;
            if result.is_ok() {
                let listing = self.copy_listing.lock();
                listing.get().map(|key_sets| key_sets[index].lock().insert(request.key));
                return result;
            }
            copies.is_unwritable.store(true, Relaxed);
        }
        self.keep_coarse_summary(request).await;
        result
    }

    pub(super) fn remove_summary_copies(self: &Arc<Self>, keys: &HashSet<ContentKey>) {
        for copies in self.summary_copies.iter().filter(|_| !keys.is_empty()) {
            let (prover, copies) = (self.clone(), copies.clone());
            let job = RemoveSummaryCopies(keys.clone());
            tokio::spawn(async move {
                // A copy that stays costs only space.
                drop(prover.query_copies(&copies, (WRITE_PART, WRITE_DEMAND), job).await);
            });
        }
    }
}
