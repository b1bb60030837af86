//! Keeps three sources of openings for each large file: its stored tree, its stored summary, and
//! that summary in memory. Background jobs restore whichever is lost, and no proof waits for them.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use proofledger_types::{ProofScheme, Round};

use super::Prover;
use super::request::Request;
use crate::content_key::ContentKey;
use crate::disk::{Demand, Job, JobClass};
use crate::jobs::{IndexFile, LoadSummary, StoreSummary};
use crate::summary::{Summary, SummaryNodes};
use crate::trees::{MAX_SMALL_FILE_BYTES, TreeName};
use crate::wire_path::WirePath;

/// Further summaries stay only in the state directory.
const MAX_SUMMARY_BYTES: usize = 256 << 20;

#[derive(PartialEq, Eq, Hash)]
enum Repair {
    Load,
    Restore,
}

#[derive(Default)]
pub(super) struct SummaryCache {
    summaries: HashMap<ContentKey, Arc<Summary>>,
    byte_count: usize,
    /// Each starts at most once per period.
    repairs: HashSet<(ContentKey, Repair)>,
}

impl SummaryCache {
    /// Returns the number of summaries that stay.
    pub fn open_period(&mut self, is_needed: impl Fn(ContentKey) -> bool) -> usize {
        self.summaries.retain(|&key, _| is_needed(key));
        self.byte_count = self.summaries.values().map(|summary| summary.count_bytes()).sum();
        self.repairs.clear();
        self.summaries.len()
    }

    pub fn get_summary(&self, key: ContentKey) -> Option<Arc<Summary>> {
        self.summaries.get(&key).cloned()
    }
}

impl Prover {
    fn cache_summary(&self, key: ContentKey, summary: Arc<Summary>) {
        let cache = &mut *self.summaries.lock();
        if cache.byte_count < MAX_SUMMARY_BYTES && summary.content.size_bytes > MAX_SMALL_FILE_BYTES
        {
            cache.byte_count += summary.count_bytes();
            cache.byte_count -=
                cache.summaries.insert(key, summary).map_or(0, |old| old.count_bytes());
            self.metrics.tree_summaries.set(cache.summaries.len() as u64);
        }
    }

    pub(super) fn build_load_job(&self, request: &Request) -> (Arc<Path>, LoadSummary) {
        let (store, &Request { slot, statement, key, .. }) = (self.store.clone(), request);
        let (scheme, content) = (statement.scheme, statement.content);
        (store.get_summary_path(key), LoadSummary { store, slot, scheme, content })
    }

    pub(super) async fn load_summary(
        &self,
        request: &Request,
        deadline_round: Round,
    ) -> Option<Arc<Summary>> {
        if let Some(summary) = self.summaries.lock().get_summary(request.key) {
            return Some(summary);
        }
        let ((path, job), demand) =
            (self.build_load_job(request), Demand::new(JobClass::Short, deadline_round));
        let summary = Arc::new(self.state_disk.run_job(&path, demand, &job).await??);
        self.cache_summary(request.key, summary.clone());
        Some(summary)
    }

    pub(super) fn preload_summary(self: &Arc<Self>, request: Request) {
        if self.summaries.lock().repairs.insert((request.key, Repair::Load)) {
            let prover = self.clone();
            tokio::spawn(async move {
                let _permit = prover.preload_permits.acquire().await;
                if prover.summaries.lock().byte_count < MAX_SUMMARY_BYTES {
                    prover.load_summary(&request, Round::MAX).await;
                }
            });
        }
    }

    /// Keeps `summary`, and stores it with the tree that it contains, if any.
    pub(super) fn store_summary(self: &Arc<Self>, scheme: ProofScheme, summary: Arc<Summary>) {
        let key = ContentKey::from_commitment(scheme, summary.content.commitment);
        self.cache_summary(key, summary.clone());
        let (path, byte_count) =
            (self.store.get_tree_path(TreeName::Content(key)), summary.count_bytes());
        self.start_write(path, byte_count, StoreSummary(self.store.clone(), scheme, summary));
    }

    /// Replaces the tree that failed where `summary` gave evidence from the file at `path`.
    pub(super) fn restore_tree(
        self: &Arc<Self>,
        scheme: ProofScheme,
        path: &Arc<Path>,
        summary: Arc<Summary>,
    ) {
        let key = ContentKey::from_commitment(scheme, summary.content.commitment);
        self.restore_outboard(path, &summary);
        if matches!(summary.nodes, SummaryNodes::Groups(_)) {
            self.cache_summary(key, summary);
        } else if self.summaries.lock().repairs.insert((key, Repair::Restore)) {
            self.store_summary(scheme, summary);
        }
    }

    /// Reads the file at `path` again if `summary` is only a part of its tree.
    pub(super) fn restore_outboard(self: &Arc<Self>, path: &Arc<Path>, summary: &Summary) {
        let (content, key) = (summary.content, ContentKey(summary.content.commitment));
        if matches!(summary.nodes, SummaryNodes::Groups(_))
            && self.summaries.lock().repairs.insert((key, Repair::Restore))
        {
            let (known, store) = (self.index.lock().get_record(path).cloned(), self.store.clone());
            let (prover, path, job) = (
                self.clone(),
                store.get_tree_path(TreeName::Content(key)),
                IndexFile::new(WirePath(path.clone()), ProofScheme::Merkle),
            );
            let job = IndexFile { store: Some(store), known, expected: Some(content), ..job };
            tokio::spawn(async move {
                let _permit = prover.restore_permits.acquire().await;
                if !prover.state_disk.is_hung() {
                    let demand = Demand::new(JobClass::Long, Round::MAX);
                    match prover
                        .scheduler
                        .acquire_worker(&path, demand)
                        .await
                        .call(&path, &job)
                        .await
                    {
                        Ok(indexed) if indexed.was_stored => {}
                        Ok(_) => prover.count_hashed_bytes(job.scheme, content.size_bytes),
                        Err(error) => prover
                            .metrics
                            .report_state_result(Err(error).context("cannot rebuild a tree")),
                    }
                }
            });
        }
    }

    /// A failure is reported, and costs no proof.
    pub(super) fn start_write(
        self: &Arc<Self>,
        path: Arc<Path>,
        byte_count: usize,
        job: impl Job<Output = ()> + Send + Sync + 'static,
    ) {
        let permit_count = (byte_count + 1024).min(super::MAX_QUEUED_WRITE_BYTES) as u32;
        if let Ok(permit) = self.write_permits.clone().try_acquire_many_owned(permit_count) {
            let (prover, demand) = (self.clone(), Demand::new(JobClass::Short, Round::MAX));
            tokio::spawn(async move {
                (prover.state_disk.run_job(&path, demand, &job).await, drop(permit))
            });
        }
    }
}
