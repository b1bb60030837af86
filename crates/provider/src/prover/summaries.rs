//! Keeps two sources of openings for each large file: its stored tree, and a summary that is also in
//! memory. Background jobs restore whichever is lost, and no proof waits for them.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use proofledger_types::{ProofScheme, Round};

use super::Prover;
use super::request::Request;
use crate::content_key::ContentKey;
use crate::disk::{Demand, Job, JobClass};
use crate::jobs::{IndexFile, LoadSummary, RebuildTree, StoreSummary};
use crate::summary::{Summary, SummaryNodes};
use crate::trees::{MAX_SMALL_FILE_BYTES, TreeName};
use crate::wire_path::WirePath;

/// Further summaries stay only in the state directory.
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

    pub(super) fn build_load_job(&self, request: &Request) -> (Arc<Path>, LoadSummary) {
        let (store, &Request { slot, statement, key, .. }) = (self.store.clone(), request);
        let (scheme, content) = (statement.scheme, statement.content);
        (store.get_summary_path(key), LoadSummary { store, slot, scheme, content })
    }

    pub(super) async fn load_summary(&self, request: &Request) -> Option<Arc<Summary>> {
        if let Some(summary) = self.get_summary(request.key) {
            return Some(summary);
        }
        let (path, job) = self.build_load_job(request);
        let demand = Demand::new(JobClass::Short, request.deadline_round);
        let summary = Arc::new(self.run_state_job(&path, demand, &job).await??);
        self.cache_summary(request.key, &summary);
        Some(summary)
    }

    /// Loads one summary at a time, while the largest one would fit.
    pub(super) async fn preload_summary(self: Arc<Self>, request: Request) {
        let _permit = self.preload_permits.acquire().await;
        if self.summary_permits.available_permits() > 64 << 10 {
            self.load_summary(&Request { deadline_round: Round::MAX, ..request }).await;
        }
    }

    /// Keeps and stores `summary`. If it is only a part of its tree and the stored tree is not intact,
    /// the file at `path` is read again, once per period.
    pub(super) fn store_tree(
        self: &Arc<Self>,
        scheme: ProofScheme,
        path: &Arc<Path>,
        summary: Arc<Summary>,
    ) {
        let (content, store) = (summary.content, self.store.clone());
        let key = ContentKey::from_commitment(scheme, content.commitment);
        let (prover, tree_path) = (self.clone(), store.get_tree_path(TreeName::Content(key)));
        self.cache_summary(key, &summary);
        let job = StoreSummary(store.clone(), scheme, summary.clone());
        self.start_write(tree_path.clone(), summary.count_bytes(), job);
        if matches!(summary.nodes, SummaryNodes::Tree(_)) || !self.rebuilt_keys.lock().insert(key) {
            return;
        }
        let known = self.index.lock().get_record(path).cloned();
        let job = IndexFile { known, ..IndexFile::new(WirePath(path.clone()), scheme) };
        tokio::spawn(async move {
            let _permit = prover.rebuild_permits.acquire().await;
            if prover.outage.borrow().is_some() {
                return;
            }
            let demand = Demand::new(JobClass::Long, Round::MAX);
            let mut lease = prover.scheduler.acquire_worker(&tree_path, demand).await;
            let result = lease.call(&tree_path, &RebuildTree { store, content, job }).await;
            if let Ok(true) = result {
                prover.count_hashed_bytes(scheme, content.size_bytes);
            }
            prover.metrics.report_state_result(result.map(drop).context("cannot rebuild a tree"));
        });
    }

    /// A failure is reported, and costs no proof.
    pub(super) fn start_write(
        self: &Arc<Self>,
        path: Arc<Path>,
        byte_count: u32,
        job: impl Job<Output = ()> + Send + Sync + 'static,
    ) {
        let permit_count = (byte_count + 1024).min(super::MAX_QUEUED_WRITE_BYTES as u32);
        if let Ok(permit) = self.write_permits.clone().try_acquire_many_owned(permit_count) {
            let (prover, demand) = (self.clone(), Demand::new(JobClass::Short, Round::MAX));
            tokio::spawn(async move { (prover.run_state_job(&path, demand, &job).await, permit) });
        }
    }
}
