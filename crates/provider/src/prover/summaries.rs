//! Keeps the summaries of large files in memory, so that they are proved without the state directory.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use proofledger_types::Round;

use super::Prover;
use super::request::Request;
use crate::content_key::ContentKey;
use crate::disk::{Demand, JobClass};
use crate::jobs::LoadSummary;
use crate::summary::Summary;
use crate::trees::MAX_SMALL_FILE_BYTES;

/// Further summaries stay only in the state directory.
const MAX_SUMMARY_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(super) struct SummaryCache {
    summaries: HashMap<ContentKey, Arc<Summary>>,
    byte_count: usize,
    /// The summaries whose loading has started in this period.
    preloaded_keys: HashSet<ContentKey>,
}

impl SummaryCache {
    /// Returns the number of summaries that stay.
    pub fn open_period(&mut self, is_needed: impl Fn(ContentKey) -> bool) -> usize {
        self.summaries.retain(|&key, _| is_needed(key));
        self.byte_count = self.summaries.values().map(|summary| summary.count_bytes()).sum();
        self.preloaded_keys.clear();
        self.summaries.len()
    }

    pub fn get_summary(&self, key: ContentKey) -> Option<Arc<Summary>> {
        self.summaries.get(&key).cloned()
    }
}

impl Prover {
    pub(super) fn cache_summary(&self, key: ContentKey, summary: Arc<Summary>) {
        let summary = summary.shrink_nodes().map_or(summary, Arc::new);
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
        if self.summaries.lock().preloaded_keys.insert(request.key) {
            let prover = self.clone();
            tokio::spawn(async move {
                let _permit = prover.preload_permits.acquire().await;
                if prover.summaries.lock().byte_count < MAX_SUMMARY_BYTES {
                    prover.load_summary(&request, Round::MAX).await;
                }
            });
        }
    }
}
