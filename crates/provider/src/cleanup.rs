//! Removes the trees and catalog records of content that is neither needed nor stored.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_client::{Client, ProviderSession};
use proofledger_types::{OwedSlot, ProviderId, Round, SlotId};
use tokio::sync::watch;

use crate::catalog::{CATALOG_NAME, Catalog, CatalogCursor, FileRecord};
use crate::content_key::ContentKey;
use crate::disk::{Class, Demand, Job, Scheduler, WirePath, report_progress};
use crate::get_slot_path;
use crate::metrics::Metrics;
use crate::needs::ProviderNeeds;
use crate::observer::OpenPeriod;
use crate::prover::Prover;
use crate::state_directory::StateDirectory;
use crate::trees::{SECRET_FILE_MODE, TreeName, TreeStore};

/// Returns the stored trees and summaries, and then the catalog. The path of this job and of
/// [`RemoveState`] is the catalog, so that their timeouts keep no proof from the state directory.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ListState;

impl Job for ListState {
    type Output = (Vec<(TreeName, WirePath)>, Vec<FileRecord>);

    fn run(self, catalog_path: &Arc<Path>) -> Result<Self::Output> {
        let directory = catalog_path.parent().expect("the file is in a state directory");
        // A record is written before its tree, so every tree in this list has its record below.
        let files = TreeStore::new(directory).list_files()?;
        for (name, path) in &files {
            // Earlier releases left these files readable for every user.
            if matches!(name, TreeName::Content(key) if key.is_compact())
                && fs::metadata(path).is_ok_and(|data| data.permissions().mode() & 0o007 != 0)
            {
                // Only the owner may change the mode.
                let _ = fs::set_permissions(path, Permissions::from_mode(SECRET_FILE_MODE));
            }
            report_progress();
        }
        let catalog = Catalog::new(directory);
        let to_relative =
            |path: &Path| WirePath(path.strip_prefix(directory).unwrap_or(path).into());
        let files = files.iter().map(|(name, path)| (*name, to_relative(path)));
        Ok((files.collect(), catalog.read_records(&mut CatalogCursor::default())?))
    }
}

/// Returns false only if the path is known to be absent. A file that cannot be examined may return.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CheckExistence;

impl Job for CheckExistence {
    type Output = bool;

    fn run(self, path: &Arc<Path>) -> Result<bool> {
        Ok(path.try_exists().unwrap_or(true))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct RemoveState {
    /// Relative to the state directory.
    files: Vec<WirePath>,
    obsolete_keys: HashSet<ContentKey>,
}

impl Job for RemoveState {
    type Output = ();

    fn run(self, catalog_path: &Arc<Path>) -> Result<()> {
        let directory = catalog_path.parent().expect("the file is in a state directory");
        for path in &self.files {
            // An earlier attempt may have removed it.
            fs::remove_file(directory.join(&**path)).or_else(|error| match error.kind() {
                std::io::ErrorKind::NotFound => Ok(()),
                _ => Err(error),
            })?;
            report_progress();
        }
        Catalog::new(directory).compact_records(&self.obsolete_keys)
    }
}

/// The trees, summaries and records that no check so far has found a use for.
struct UnusedState {
    files: Vec<(TreeName, WirePath)>,
    /// The keys of each content in the catalog.
    record_keys: HashSet<[ContentKey; 2]>,
}

impl UnusedState {
    /// Keeps each content that has a key in `keys`, under every scheme.
    fn keep_contents(&mut self, mut keys: HashSet<ContentKey>, slots: &HashSet<SlotId>) {
        let kept = self.record_keys.extract_if(|pair| pair.iter().any(|key| keys.contains(key)));
        let kept: Vec<_> = kept.flatten().collect();
        keys.extend(kept);
        self.files.retain(|(name, _)| match name {
            TreeName::Content(key) => {
                !ContentKey::list_for_commitment(key.0).iter().any(|key| keys.contains(key))
            }
            TreeName::Slot(slot) => !slots.contains(slot),
        });
    }

    fn keep_slots(&mut self, slots: &[OwedSlot]) {
        let keys =
            slots.iter().flat_map(|it| ContentKey::list_for_commitment(it.content.commitment));
        self.keep_contents(keys.collect(), &slots.iter().map(|owed| owed.slot).collect());
    }

    fn is_empty(&self) -> bool {
        self.files.is_empty() && self.record_keys.is_empty()
    }
}

pub struct Cleanup<'a> {
    pub scheduler: &'a Arc<Scheduler>,
    pub state_directory: &'a StateDirectory,
    pub slot_directories: &'a [PathBuf],
}

impl Cleanup<'_> {
    /// Runs once for each value of `periods`.
    pub async fn run_each_period(
        &self,
        mut periods: watch::Receiver<Option<OpenPeriod>>,
        (client, provider, session): (&Client, ProviderId, &ProviderSession),
        prover: &Arc<Prover>,
        metrics: &Metrics,
    ) -> Infallible {
        loop {
            if periods.changed().await.is_err() {
                return std::future::pending().await;
            }
            let Some((_, owed_slots)) = periods.borrow_and_update().clone() else { continue };
            let fetch_kept_slots = async || {
                let min_round = session.get_progress()?.certified_round;
                let needs = ProviderNeeds::fetch_since(client, provider, min_round).await.ok()?;
                // A pending offer can be accepted at any time.
                let offered =
                    needs.offers.iter().map(|it| OwedSlot { slot: it.slot, content: it.content });
                Some(needs.list_needed_slots().into_iter().chain(offered).collect())
            };
            let is_needed = |key| prover.is_needed(key);
            let result = self.remove_obsolete_state(&owed_slots, fetch_kept_slots, is_needed).await;
            let result = result.map(|obsolete_keys| prover.remove_keys(&obsolete_keys));
            metrics.report_state_result(result.context("cannot remove obsolete trees"));
        }
    }

    /// Returns the keys of the removed records. It waits for as long as a file that is not owed hangs,
    /// so it asks `fetch_kept_slots` and `is_needed` last. Without an answer it removes nothing.
    pub async fn remove_obsolete_state(
        &self,
        owed_slots: &[OwedSlot],
        fetch_kept_slots: impl AsyncFnOnce() -> Option<Vec<OwedSlot>>,
        is_needed: impl Fn(ContentKey) -> bool,
    ) -> Result<HashSet<ContentKey>> {
        let (files, records) = self.state_directory.run_job(CATALOG_NAME, ListState).await?;
        let latest: HashMap<_, _> = records.iter().map(|record| (&record.path.0, record)).collect();
        let record_keys = records.iter().map(FileRecord::list_keys).collect();
        let mut unused = UnusedState { files, record_keys };
        unused.keep_slots(owed_slots);
        self.keep_stored_files(&mut unused, &latest).await;
        if !unused.is_empty() {
            let Some(slots) = fetch_kept_slots().await else { return Ok(HashSet::new()) };
            unused.keep_slots(&slots);
            let keys = unused.record_keys.iter().flatten().copied();
            unused.keep_contents(keys.filter(|&key| is_needed(key)).collect(), &HashSet::new());
        }
        if unused.is_empty() && records.len() <= 2 * latest.len() {
            return Ok(HashSet::new());
        }
        let files = unused.files.into_iter().map(|(_, path)| path).collect();
        let obsolete_keys: HashSet<_> = unused.record_keys.into_iter().flatten().collect();
        let job = RemoveState { files, obsolete_keys: obsolete_keys.clone() };
        self.state_directory.run_job(CATALOG_NAME, job).await?;
        Ok(obsolete_keys)
    }

    /// Examines one file at a time, so that a dead mount takes one worker.
    async fn keep_stored_files(
        &self,
        unused: &mut UnusedState,
        latest: &HashMap<&Arc<Path>, &FileRecord>,
    ) {
        let may_exist = async |path: &Arc<Path>| {
            let demand = Demand::new(Class::Background, Round::MAX);
            self.scheduler.run_job(path, demand, &CheckExistence).await.unwrap_or(true)
        };
        let (mut keys, mut slots) = (HashSet::new(), HashSet::new());
        for (path, record) in latest {
            if unused.record_keys.contains(&record.list_keys()) && may_exist(path).await {
                keys.extend(record.list_keys());
            }
        }
        for (name, _) in &unused.files {
            let &TreeName::Slot(slot) = name else { continue };
            for root in self.slot_directories {
                if may_exist(&get_slot_path(root, slot).into()).await {
                    slots.insert(slot);
                }
            }
        }
        unused.keep_contents(keys, &slots);
    }
}
