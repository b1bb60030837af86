//! Keeps two sources of openings for each large file: its stored tree, and a summary that is also in
//! memory. Background jobs restore whichever is lost, and no proof waits for them.

use std::path::Path;
use std::sync::Arc;

use proofledger_types::{ProofScheme, Round, SlotContent};

use super::Prover;
use super::request::Request;
use crate::content_key::ContentKey;
use crate::disk::{Demand, Job};
use crate::jobs::{IndexFile, LoadSummary, RebuildTree, StoreSummary};
use crate::summary::{Summary, SummaryNodes};
use crate::trees::MAX_SMALL_FILE_BYTES;

/// Further summaries stay only on the disks.
pub(super) const MAX_SUMMARY_BYTES: usize = 256 << 20;

impl Prover {
    pub(super) fn get_summary(&self, key: ContentKey) -> Option<Arc<Summary>> {
        self.summaries.lock().get(&key).map(|(summary, _)| summary.clone())
    }

    fn cache_summary(&self, key: ContentKey, summary: &Arc<Summary>) {
        let summary = summary.shrink_nodes().map_or(summary.clone(), Arc::new);
        let permit = self.summary_permits.clone().try_acquire_many_owned(summary.count_bytes());
        if let (Ok(permit), true) = (permit, summary.content.size_bytes > MAX_SMALL_FILE_BYTES) {
            self.summaries.lock().insert(key, (summary, permit));
        }
    }

    pub(super) async fn load_summary(&self, request: &Request) -> Option<Arc<Summary>> {
        if let Some(summary) = self.get_summary(request.key) {
            return Some(summary);
        }
        let job = LoadSummary(request.slot, request.statement);
        let stored = self.run_state_job(Demand::new_short(request.deadline_round), &job).await;
        let summary = match stored.flatten() {
            None => self.load_summary_copy(request).await,
            summary => summary,
        };
        summary.inspect(|summary| self.cache_summary(request.key, summary))
    }

    /// Loads one summary at a time, while the largest one would fit.
    pub(super) async fn preload_summary(self: Arc<Self>, request: Request) {
        let _permit = self.preload_permits.acquire().await;
        if self.summary_permits.available_permits() > 64 << 10 {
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
            self.rebuild_tree(scheme, file, content);
        }
    }

    /// Reads `file` in the background, once per period, unless the stored tree is intact.
    pub(super) fn rebuild_tree(
        self: &Arc<Self>,
        scheme: ProofScheme,
        file: &Path,
        content: SlotContent,
    ) {
        let (prover, key) = (self.clone(), ContentKey::from_commitment(scheme, content.commitment));
        if !self.rebuilt_keys.lock().insert(key) {
            return;
        }
        let known = self.index.lock().get_record(file).cloned();
        let job = RebuildTree(content, IndexFile { known, ..IndexFile::new(file, scheme) });
        tokio::spawn(async move {
            let _permit = prover.rebuild_permits.acquire().await;
            if prover.run_state_job(Demand::new_long(Round::MAX), &job).await == Some(true) {
                prover.count_hashed_bytes(scheme, content.size_bytes);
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
        let (prover, demand) = (self.clone(), Demand::new_short(Round::MAX));
        tokio::spawn(async move { (prover.run_state_job(demand, &job).await, permit) });
        true
    }
}
