//! Keeps two sources of openings for each large file: its stored tree, and a summary that is also in
//! memory. Background jobs restore whichever is lost, and no proof waits for them.

use std::path::Path;
use std::sync::Arc;

use proofledger_types::{ProofScheme, Round};
use tokio::sync::OwnedSemaphorePermit;

use super::Prover;
use super::request::Request;
use crate::content_key::ContentKey;
use crate::disk::{Class, Demand, Job};
use crate::jobs::{IndexFile, LoadSummary, RebuildTree, StoreSummary};
use crate::summary::{Summary, SummaryNodes};
use crate::trees::{MAX_SMALL_FILE_BYTES, SUMMARY_DIRECTORY};

/// Further summaries stay only on the disks.
pub(super) const MAX_SUMMARY_BYTES: usize = 256 << 20;
/// These parts of the state directory have outages of their own, so that neither a slow write nor a
/// slot file that hangs in a rebuild keeps proofs from the trees.
pub(super) const WRITE_PART: &str = "";
const REBUILD_PART: &str = "trees-v1/*.partial";

/// It holds a permit for each of its bytes.
pub(super) type CachedSummary = (Arc<Summary>, OwnedSemaphorePermit);

impl Prover {
    pub(super) fn get_summary(&self, request: &Request) -> Option<Arc<Summary>> {
        let summaries = self.summaries.lock();
        let cached = Vec::from_iter(summaries.get(&request.key)?.iter().map(|it| it.0.clone()));
        drop(summaries);
        cached.into_iter().find(|summary| request.matches_summary(summary))
    }

    pub(super) fn cache_summary(&self, key: ContentKey, summary: &Arc<Summary>) {
        let summary = summary.shrink_nodes().map_or(summary.clone(), Arc::new);
        let permit = self.summary_permits.clone().try_acquire_many_owned(summary.count_bytes());
        if let (Ok(permit), true) = (permit, summary.content.size_bytes > MAX_SMALL_FILE_BYTES) {
            let mut summaries = self.summaries.lock();
            let cached = summaries.entry(key).or_insert(Vec::with_capacity(1));
            if !cached.iter().any(|(other, _)| summary.is_outdated_by(other.find_header())) {
                cached.retain(|(other, _)| other.content != summary.content);
                cached.push((summary, permit));
            }
        }
    }

    /// Tries memory, the state directory and the copies. A state directory that hangs is last.
    pub(super) async fn load_summary(&self, request: &Request) -> Option<Arc<Summary>> {
        if let Some(summary) = self.get_summary(request) {
            return Some(summary);
        }
        let (is_hung, mut summary) = (self.state_directory.has_outage(), None);
        if is_hung {
            summary = self.load_summary_copy(request).await;
        }
        if summary.is_none() {
            let job = LoadSummary(request.slot, request.statement);
            summary =
                self.run_state_job(SUMMARY_DIRECTORY, request.build_demand(), job).await.flatten();
        }
        if summary.is_none() && !is_hung {
            summary = self.load_summary_copy(request).await;
        }
        summary.inspect(|summary| self.cache_summary(request.key, summary))
    }

    /// Loads one summary at a time, while the largest one would fit.
    pub(super) async fn preload_summary(self: Arc<Self>, request: Request) {
        let _permit = self.preload_permits.acquire().await;
        if self.summary_permits.available_permits() > 128 << 10 {
            self.load_summary(&Request { deadline_round: Round::MAX, ..request }).await;
        }
    }

    /// Keeps and stores `summary`. If it is only a part of its tree and the stored tree is not intact,
    /// `file` is read again, once per period.
    pub fn store_tree(self: &Arc<Self>, scheme: ProofScheme, file: &Path, summary: Arc<Summary>) {
        let content = summary.content;
        let key = ContentKey::from_commitment(scheme, content.commitment);
        self.cache_summary(key, &summary);
        let is_queued =
            self.start_write(summary.count_bytes(), StoreSummary(scheme, summary.clone()));
        // The index of a `compact` file above 128 GB exceeds the queue.
        let is_complete = matches!(summary.nodes, SummaryNodes::Tree(_))
            && (is_queued || content.size_bytes <= MAX_SMALL_FILE_BYTES);
        if !is_complete {
            self.rebuild_tree(scheme, file, &summary);
        }
    }

    /// Reads `file` in the background, once per period, unless the stored tree is intact.
    pub(super) fn rebuild_tree(
        self: &Arc<Self>,
        scheme: ProofScheme,
        file: &Path,
        summary: &Summary,
    ) {
        let (prover, content, kind) =
            (self.clone(), summary.content, summary.get_commitment_kind());
        if !self.rebuilt_commitments.lock().insert(content.commitment) {
            return;
        }
        let known = self.index.lock().get_record(file).cloned();
        let job = RebuildTree(content, IndexFile { known, kind, ..IndexFile::new(file, scheme) });
        tokio::spawn(async move {
            let _permit = prover.rebuild_permits.acquire().await;
            let demand = Demand::new(Class::Hash, Round::MAX);
            if prover.run_state_job(REBUILD_PART, demand, job).await == Some(true) {
                prover.count_hashed_bytes((scheme, kind), content.size_bytes);
            }
        });
    }

    /// Returns false if the queue is full. A failure of `job` is reported, and costs no proof.
    pub(super) fn start_write(
        self: &Arc<Self>,
        byte_count: u32,
        job: impl Job<Output = ()>,
    ) -> bool {
        let permits = self.write_permits.clone();
        let Ok(permit) = permits.try_acquire_many_owned(byte_count + 1024) else { return false };
        let (prover, demand) = (self.clone(), Demand::new(Class::Background, Round::MAX));
        tokio::spawn(async move { (prover.run_state_job(WRITE_PART, demand, job).await, permit) });
        true
    }
}
