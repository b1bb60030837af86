//! Requests the blobs after the one that the backfill waits for, so that it takes no round trip for each.
//!
//! The indexes of later checkpoints are known before their digests. An answer is kept unverified until
//! the hash chain reaches it, and then counts as the first answer of its search.

use proofledger_types::{Chain, Committee, ValidatorIndex};

use super::{Backfill, BlobRequest, decode_items, get_max_batch_size};
use crate::BlobId;

/// The most batches of checkpoints, and the most blobs of records, that are fetched ahead. At a round
/// trip of 100 ms they sustain 40,000 checkpoints a second. Each is smaller than a chunk.
const MAX_PREFETCH_COUNT: usize = 8;

pub(super) struct Prefetched {
    peer: ValidatorIndex,
    bytes: Vec<u8>,
    /// It is authentic but omits certificates, so it waits for a search.
    is_incomplete: bool,
}

impl Backfill {
    /// Returns the blobs that follow if every answer is complete, including the awaited one.
    fn list_next_blobs(&self) -> Vec<BlobRequest> {
        let is_regular = self.batch_size == get_max_batch_size(&self.limits);
        let Some(gap) = self.gaps.first().filter(|_| is_regular) else { return Vec::new() };
        let records = self.batches.iter().flat_map(|headers| self.iter_record_blobs(headers));
        let mut blobs = Vec::from_iter(records.take(MAX_PREFETCH_COUNT));
        blobs.retain(|&(_, max_bytes)| max_bytes < self.limits.blob_chunk_bytes as u64);
        let (mut last_index, _) = self.get_header_cursor();
        for _ in self.batches.len()..MAX_PREFETCH_COUNT {
            if last_index < gap.first_index {
                break;
            }
            blobs.push(self.plan_checkpoints(last_index));
            last_index = last_index.saturating_sub(self.batch_size);
        }
        blobs
    }

    /// Returns the blobs to download, the awaited one first.
    pub fn plan_blobs(&self) -> Vec<BlobRequest> {
        let (awaited, mut blobs) = (self.plan_blob(), self.list_next_blobs());
        blobs.retain(|&request| {
            Some(request) != awaited && !self.prefetched.contains_key(&request.0)
        });
        blobs.splice(..0, awaited);
        blobs
    }

    pub(super) fn add_prefetched(&mut self, peer: ValidatorIndex, blob: BlobId, bytes: Vec<u8>) {
        self.prefetched.insert(blob, Prefetched { peer, bytes, is_incomplete: false });
    }

    /// Uses the prefetched blobs that the hash chain has reached. Returns the peers whose answers were
    /// false or incomplete.
    pub fn apply_prefetched(
        &mut self,
        chain: &Chain,
        committee: &Committee,
    ) -> Vec<ValidatorIndex> {
        let mut peers = Vec::new();
        while let Some((blob, _)) = self.plan_blob()
            && let Some(Prefetched { peer, bytes, .. }) = self.prefetched.remove(&blob)
        {
            self.search.record_answer(peer);
            if self.handle_blob(chain, (committee, peer), blob, bytes).is_none() {
                peers.push(peer);
            }
        }
        peers.extend(self.verify_later_batches(chain));
        let blobs = self.list_next_blobs();
        self.prefetched.retain(|blob, _| blobs.iter().any(|(next, _)| next == blob));
        peers
    }

    /// Verifies the batches below those that await their records, and returns the peer of an unusable one.
    fn verify_later_batches(&mut self, chain: &Chain) -> Option<ValidatorIndex> {
        while (1..MAX_PREFETCH_COUNT).contains(&self.batches.len()) {
            let (last_index, _) = self.get_header_cursor();
            (last_index >= self.gaps[0].first_index).then_some(())?;
            let (blob @ BlobId::Checkpoints { count, .. }, _) = self.plan_checkpoints(last_index)
            else {
                return None;
            };
            self.prefetched.get(&blob).filter(|answer| !answer.is_incomplete)?;
            let answer = self.prefetched.remove(&blob)?;
            let (peer, entries) = (answer.peer, decode_items(&answer.bytes, count as usize));
            let Some(headers) = entries.and_then(|entries| self.verify_headers(chain, entries))
            else {
                return Some(peer);
            };
            if self.count_successors(&headers) > self.limits.backfill_checkpoints as u64 {
                self.prefetched.insert(blob, Prefetched { is_incomplete: true, ..answer });
                return Some(peer);
            }
            self.push_batch(headers);
        }
        None
    }
}
