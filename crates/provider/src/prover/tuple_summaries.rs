//! Keeps the summaries of tuple slots [protected](crate::protection), and finds those that are stored
//! near their files.

use std::collections::HashSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use proofledger_client::EvidenceRequest;
use proofledger_types::compact::TUPLE_FILE_BYTES;
use proofledger_types::{ProofScheme, Round};

use super::request::Request;
use super::search::Scan;
use super::steps::StepPermit;
use super::summaries::WRITE_PART;
use super::{COPY_DIRECTORY, ListSummaryCopies, Prover};
use crate::content_key::ContentKey;
use crate::disk::{Class, Demand, Job, WirePath};
use crate::jobs::LoadSummary;
use crate::protection::{
    FindNearbyCopies, Location, Protection, ReadDevice, RemoveNearbySummary, StoreNearbySummary,
    StoreSyncedSummary, find_directory_index,
};
use crate::state_directory::{STATE_DEMAND, StateDirectory};
use crate::summary::Summary;
use crate::trees::SUMMARY_DIRECTORY;

const SYNC_DEMAND: Demand =
    Demand::new(Class::Background, Round::MAX).with_min_timeout(STATE_DEMAND.min_timeout);

/// The further copies of files whose summaries are being protected at a time. Their disks may hang.
pub(super) const MAX_SPARE_COPIES: usize = 256;

impl Request {
    /// A commitment does not show its kind.
    pub(super) fn may_have_tuples(&self) -> bool {
        self.statement.scheme == ProofScheme::Compact
            && TUPLE_FILE_BYTES.contains(&self.statement.content.size_bytes)
    }
}

impl Prover {
    /// Makes one attempt, because a disk that hangs must not hold up the summaries of other files.
    async fn attempt_job<J: Job>(
        &self,
        path: &Arc<Path>,
        demand: Demand,
        job: J,
    ) -> Result<J::Output> {
        let mut lease = tokio::select! {
            biased;
            lease = self.scheduler.acquire_worker(path, demand) => lease,
            () = async {
                self.scheduler.wait_until_blocked(path).await;
                tokio::time::sleep(SYNC_DEMAND.min_timeout).await;
            } => anyhow::bail!("{} hangs", path.display()),
        };
        Ok(lease.call(path, &job).await?)
    }

    /// Writes near `file`. All such jobs of a volume share one path and one worker, so a disk that blocks
    /// writes and serves reads keeps its workers for proofs. No file counts as hung for a slow sync.
    pub(super) async fn attempt_write<J: Job>(
        &self,
        file: &Arc<Path>,
        job: J,
    ) -> Result<J::Output> {
        let (volume_id, mut demand) = (self.scheduler.find_volume(file), SYNC_DEMAND);
        let create_path = || file.join(COPY_DIRECTORY).into();
        let path = self.write_paths.lock().entry(volume_id).or_insert_with(create_path).clone();
        demand.is_exclusive = true;
        self.attempt_job(&path, demand, job).await.context("cannot write to its disk")
    }

    async fn protect_summary(&self, file: &Arc<Path>, summary: &Arc<Summary>) -> Result<()> {
        let own_index = find_directory_index(&self.slot_directories, file);
        let device = self.attempt_job(file, SYNC_DEMAND, ReadDevice).await?;
        let mut protection = Protection::new(device, own_index, self.slot_directories.len());
        while let Some(location) = protection.take_location() {
            let job = StoreSyncedSummary(summary.clone());
            let result = match location {
                Location::SlotDirectory(index) => {
                    let directory = &self.summary_copies[index].directory;
                    directory.query_cache(WRITE_PART, SYNC_DEMAND, job).await
                }
                Location::Nearby => {
                    let root = self.slot_directories.get(own_index);
                    let job = StoreNearbySummary {
                        file: WirePath(file.clone()),
                        slot_directory: root.map(|root| WirePath(root.as_path().into())),
                        summary: job.0,
                    };
                    self.attempt_write(file, job).await
                }
                Location::State => {
                    self.state_directory.query_cache(WRITE_PART, SYNC_DEMAND, job).await
                }
            };
            protection.record_result(location, result);
        }
        protection.finish()
    }

    /// `file` has given the evidence for the offer of a tuple slot. Returns why it must be declined.
    pub async fn protect_offer(
        &self,
        request: &EvidenceRequest,
        file: &Arc<Path>,
    ) -> Result<(), String> {
        let protect = async {
            let summary =
                self.load_summary(&Request { is_acceptance: false, ..request.into() }).await;
            self.protect_summary(file, &summary.context("the summary is not stored yet")?).await
        };
        protect.await.map_err(|error| format!("{}: {error:#}", file.display()))
    }

    /// Returns false if `request` is for a tuple slot whose summary cannot be protected for `file`, which
    /// has given its evidence.
    pub(super) async fn restore_protection(
        self: &Arc<Self>,
        request: &Request,
        file: &Arc<Path>,
    ) -> bool {
        if !request.may_have_tuples() {
            return true;
        }
        let summary = match self.load_summary(request).await {
            None => self.load_nearby_summary(request, file).await,
            summary => summary,
        };
        let Some(summary) = summary.filter(|it| it.is_tuple_content(request.statement.content))
        else {
            return true;
        };
        let result = self.protect_summary(file, &summary).await;
        let other_paths = self.index.lock().list_hashed_paths(request.key);
        for path in other_paths.into_iter().filter(|path| path != file) {
            let Ok(permit) = self.spare_copy_permits.clone().try_acquire_owned() else { break };
            let (prover, summary) = (self.clone(), summary.clone());
            // The catalog also lists deleted files. A failure is reported once the copy gives evidence.
            tokio::spawn(async move { (prover.protect_summary(&path, &summary).await, permit) });
        }
        let mut unprotected = self.unprotected_contents.lock();
        match &result {
            Ok(()) => drop(unprotected.remove(&request.get_content_id())),
            // The offer is declined with this reason.
            Err(_) if request.is_acceptance => {}
            Err(error) => {
                unprotected.insert(request.get_content_id());
                let line =
                    format!("slot {} is unprotected: {}: {error:#}", request.slot, file.display());
                if self.protection_log_limit.admit_line(&line) {
                    tracing::error!("{line}");
                }
            }
        }
        result.is_ok()
    }

    /// Runs `job` on the `COPY_DIRECTORY` at `path`, and returns `None` if that is absent or hangs.
    async fn query_nearby_copies<J: Job>(
        &self,
        path: &Arc<Path>,
        deadline_round: Round,
        job: J,
    ) -> Option<J::Output> {
        let mut known = self.summary_copies.iter().map(|copies| &copies.directory);
        let directory = known.find(|it| it.location == *path).cloned().unwrap_or_else(|| {
            let create = || StateDirectory::new_for_copies(&self.scheduler, path);
            self.nearby_directories.lock().entry(path.clone()).or_insert_with(create).clone()
        });
        // A wait behind proofs would count as an outage, and cost a tuple tree.
        let demand =
            Demand::new(Class::Response, deadline_round).with_min_timeout(self.state_timeout);
        let result = directory.query_cache(SUMMARY_DIRECTORY, demand, job).await;
        drop(directory);
        let mut directories = self.nearby_directories.lock();
        if directories.get(path).is_some_and(|it| Arc::strong_count(it) == 1 && !it.has_outage()) {
            directories.remove(path);
        }
        result.ok()
    }

    /// Returns the summary that is stored on the file system of `file`.
    pub(super) async fn load_nearby_summary(
        &self,
        request: &Request,
        file: &Arc<Path>,
    ) -> Option<Arc<Summary>> {
        if !request.may_have_tuples() {
            return None;
        }
        let demand = request.build_demand();
        for directory in self.scheduler.run_job(file, demand, &FindNearbyCopies).await.ok()? {
            let job = LoadSummary(request.slot, request.statement);
            if let Some(Some(summary)) =
                self.query_nearby_copies(&directory, request.deadline_round, job).await
            {
                self.cache_summary(request.key, &summary);
                return Some(summary);
            }
        }
        None
    }

    /// Gives the search the fingerprints of the missing content whose summaries are near `file`, so that
    /// it need not hash every file of that size. Each scan reads a directory once.
    pub(super) async fn load_nearby_fingerprints(
        &self,
        file: &Arc<Path>,
        scan: &Scan,
        permit: &mut StepPermit,
    ) -> io::Result<()> {
        for WirePath(directory) in self.run_step_job(file, &FindNearbyCopies, permit).await? {
            let load_directory = async || {
                let Some(keys) =
                    self.query_nearby_copies(&directory, Round::MAX, ListSummaryCopies).await
                else {
                    return;
                };
                let requests = self.search.lock().missing.list_requests_without_summary(&keys);
                for request in &requests {
                    let job = LoadSummary(request.slot, request.statement);
                    if let Some(Some(summary)) =
                        self.query_nearby_copies(&directory, Round::MAX, job).await
                    {
                        self.cache_summary(request.key, &summary);
                        self.search
                            .lock()
                            .missing
                            .set_fingerprint(request, Some(summary.fingerprint));
                    }
                }
                if !requests.is_empty() {
                    self.update_plan(&mut self.search.lock());
                }
            };
            let cell = scan.copy_directories.lock().entry(directory.clone()).or_default().clone();
            cell.get_or_init(load_directory).await;
        }
        Ok(())
    }

    /// Call it while the index still has the paths of `obsolete`.
    pub(super) fn remove_nearby_summaries(self: &Arc<Self>, obsolete: &HashSet<ContentKey>) {
        let (index, mut jobs) = (self.index.lock(), Vec::new());
        for &key in obsolete.iter().filter(|key| key.is_compact()) {
            jobs.extend(index.get_paths(key).iter().map(|path| (path.clone(), key)));
        }
        let prover = self.clone();
        tokio::spawn(async move {
            for (path, key) in jobs {
                // A copy that stays costs only space.
                drop(
                    prover
                        .attempt_write(&path, RemoveNearbySummary(WirePath(path.clone()), key))
                        .await,
                );
            }
        });
    }
}
