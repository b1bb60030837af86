//! The last source of openings before a full hash, for a file whose summary fits neither in memory nor
//! in a slot directory. A *coarse* summary is a higher level of the tree, and stays in memory only.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use proofledger_types::Evidence;

use super::Prover;
use super::request::Request;
use crate::content_key::ContentKey;
use crate::disk::{Demand, Lease};
use crate::jobs::{SampleFile, TreeSource};
use crate::summary::Summary;

/// A coarse summary has an eighth of the size, and its samples read eight times as much.
const RAISED_LEVEL_COUNT: u32 = 3;
const MAX_TOTAL_BYTES: usize = 256 << 20;
/// A sample of a larger file would take over 64 MiB of a worker's memory.
const MAX_FILE_BYTES: u64 = 8 << 30;

#[derive(Default)]
pub(super) struct CoarseSummaries {
    summaries: HashMap<ContentKey, Arc<Summary>>,
    byte_count: usize,
}

impl CoarseSummaries {
    pub fn retain_keys(&mut self, is_needed: impl Fn(ContentKey) -> bool) {
        for (_, summary) in self.summaries.extract_if(|&key, _| !is_needed(key)) {
            self.byte_count -= summary.count_bytes() as usize;
        }
    }

    fn has_room_for(&self, key: ContentKey) -> bool {
        self.byte_count < MAX_TOTAL_BYTES && !self.summaries.contains_key(&key)
    }
}

impl Prover {
    /// Does nothing if the summary is in memory.
    pub(super) async fn keep_coarse_summary(&self, request: &Request) {
        if request.statement.content.size_bytes > MAX_FILE_BYTES
            || !self.coarse_summaries.lock().has_room_for(request.key)
        {
            return;
        }
        let summary = self.load_summary(request).await;
        let summary = summary.filter(|_| self.get_summary(request.key).is_none());
        let Some(summary) = summary.and_then(|it| it.raise_level(RAISED_LEVEL_COUNT)) else {
            return;
        };
        let mut coarse = self.coarse_summaries.lock();
        if coarse.has_room_for(request.key) {
            coarse.byte_count += summary.count_bytes() as usize;
            coarse.summaries.insert(request.key, summary.into());
        }
    }

    /// It is a long job, which bounds the memory of such samples. An acceptance needs a full hash.
    pub(super) async fn sample_coarsely(
        self: &Arc<Self>,
        request: &Request,
        path: &Arc<Path>,
    ) -> Option<(Evidence, Lease)> {
        let summary = self.coarse_summaries.lock().summaries.get(&request.key).cloned();
        let summary = summary.filter(|_| !request.is_acceptance)?;
        let (statement, parameters) = (request.statement, (self.get_parameters)());
        let job = SampleFile { statement, parameters, tree: TreeSource::Summary(summary.clone()) };
        let mut lease =
            self.scheduler.acquire_worker(path, Demand::new_long(request.deadline_round)).await;
        let evidence = lease.call(path, &job).await.ok()??;
        self.record_success(request, path);
        self.rebuild_tree(statement.scheme, path, summary.content);
        Some((evidence, lease))
    }
}
