//! The last source of openings before a full hash, for a file whose summary fits neither in memory nor
//! in a slot directory. A *coarse* summary is a higher level of the tree, and stays in memory only.

use std::collections::HashMap;
use std::sync::Arc;

use proofledger_types::Digest;

use super::Prover;
use super::request::Request;
use crate::content_key::ContentKey;
use crate::summary::Summary;

/// A coarse summary has an eighth of the size, and its samples read eight times as much.
const RAISED_LEVEL_COUNT: u32 = 3;
const MAX_TOTAL_BYTES: usize = 256 << 20;
/// A sample of a larger file would take over 64 MiB of a worker's memory.
const MAX_FILE_BYTES: u64 = 8 << 30;

#[derive(Default)]
pub(super) struct CoarseSummaries {
    /// By the key and the commitment of a slot.
    summaries: HashMap<(ContentKey, Digest), Arc<Summary>>,
    byte_count: usize,
}

impl CoarseSummaries {
    pub fn retain_keys(&mut self, is_needed: impl Fn(ContentKey) -> bool) {
        for (_, summary) in self.summaries.extract_if(|&(key, _), _| !is_needed(key)) {
            self.byte_count -= summary.count_bytes() as usize;
        }
    }

    fn has_room_for(&self, request: &Request) -> bool {
        self.byte_count < MAX_TOTAL_BYTES && !self.summaries.contains_key(&request.get_content_id())
    }
}

impl Prover {
    /// Does nothing if the summary is in memory.
    pub(super) async fn keep_coarse_summary(&self, request: &Request) {
        if request.statement.content.size_bytes > MAX_FILE_BYTES
            || !self.coarse_summaries.lock().has_room_for(request)
        {
            return;
        }
        let summary = self.load_summary(request).await;
        let summary = summary.filter(|_| self.get_summary(request).is_none());
        let Some(summary) = summary.and_then(|it| it.raise_level(RAISED_LEVEL_COUNT)) else {
            return;
        };
        let mut coarse = self.coarse_summaries.lock();
        if coarse.has_room_for(request) {
            coarse.byte_count += summary.count_bytes() as usize;
            coarse.summaries.insert(request.get_content_id(), summary.into());
        }
    }

    /// An acceptance needs a full hash anyway, and gets none.
    pub(super) fn get_coarse_summary(&self, request: &Request) -> Option<Arc<Summary>> {
        let summary =
            self.coarse_summaries.lock().summaries.get(&request.get_content_id()).cloned();
        summary.filter(|_| !request.is_acceptance)
    }
}
