//! Writes records, trees and summaries in the background, and replaces damaged trees. No proof waits
//! for that.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use proofledger_types::{ProofScheme, Round};

use super::Prover;
use crate::content_key::ContentKey;
use crate::disk::{Demand, Job, JobClass};
use crate::jobs::{IndexFile, RebuildTree, StoreSummary};
use crate::summary::{Summary, SummaryNodes};
use crate::trees::TreeName;
use crate::wire_path::WirePath;

impl Prover {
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
        if !matches!(summary.nodes, SummaryNodes::Tree(_)) {
            self.rebuild_tree(scheme, path, &summary);
            self.cache_summary(key, summary);
        } else if self.restored_keys.lock().insert(key) {
            self.store_summary(scheme, summary);
        }
    }

    /// Reads the file at `path` again if `summary` is only a part of its tree, once per period.
    pub(super) fn rebuild_tree(
        self: &Arc<Self>,
        scheme: ProofScheme,
        path: &Arc<Path>,
        summary: &Summary,
    ) {
        let (content, store) = (summary.content, self.store.clone());
        let key = ContentKey::from_commitment(scheme, content.commitment);
        if !self.restored_keys.lock().insert(key) || matches!(summary.nodes, SummaryNodes::Tree(_))
        {
            return;
        }
        let (prover, tree_path) = (self.clone(), store.get_tree_path(TreeName::Content(key)));
        let known = self.index.lock().get_record(path).cloned();
        let job = IndexFile { known, ..IndexFile::new(WirePath(path.clone()), scheme) };
        tokio::spawn(async move {
            let _permit = prover.restore_permits.acquire().await;
            if prover.state_disk.is_hung() {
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
