//! The queries that sessions make besides their certified status.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use proofledger_types::api::{MAX_PAGE_ITEMS, SlotInfo};
use proofledger_types::{
    Digest, Obligation, OwedSlot, Period, ProviderId, Roster, SlotContent, SlotId,
    VERDICT_CHUNK_SPAN, Verdict, VerdictProof, hash_owed_slots,
};
use tokio::sync::OnceCell;

use crate::{Client, ClientError};

/// Covers 33 million slots in at most about 200 MiB.
const MAX_CACHED_CHUNKS: usize = 1 << 15;

/// Verified proofs without their hash chains, by period and chunk index.
/// After a missed deadline, all sessions together make one request per chunk, not one per slot.
pub(crate) type ChunkCache = Mutex<BTreeMap<(Period, u64), Arc<OnceCell<VerdictProof>>>>;

impl Client {
    /// Returns the slots that `provider` owes, verified against the `owed_count` and `owed_digest` of a
    /// certified status. It fails with `InvalidList` once the validators are in a period with others.
    pub async fn get_owed_slots(
        &self,
        provider: ProviderId,
        count: u32,
        digest: Digest,
    ) -> Result<Arc<[OwedSlot]>, ClientError> {
        let limit = (count as usize).clamp(1, MAX_PAGE_ITEMS);
        let pager = &self.list_owed_slots(provider, false).with_binary_encoding().with_limit(limit);
        self.fetch_from_any(|endpoint| async move {
            let infos = pager.collect_pages(endpoint, count as usize).await?;
            let slots: Arc<[_]> = infos
                .iter()
                .map(|&SlotInfo { slot, content, .. }| OwedSlot { slot, content })
                .collect();
            (hash_owed_slots(&slots) == digest).then_some(slots).ok_or_else(|| {
                ClientError::InvalidList(format!("its digest is not owed_digest {digest}"))
            })
        })
        .await
    }

    /// Returns the content of `slot`, as more than 1/3 of stake reports it.
    pub async fn fetch_content(self, slot: SlotId) -> Result<SlotContent, ClientError> {
        let path = &format!("/v1/slots/{slot}");
        self.fetch_agreed(Roster::exceeds_one_third, |endpoint| async move {
            Ok(endpoint.fetch_json::<SlotInfo>(path).await?.content)
        })
        .await
    }

    pub(super) async fn fetch_verdicts(
        self,
        obligations: Vec<Obligation>,
    ) -> Result<Vec<(Obligation, Verdict)>, ClientError> {
        let mut verdicts = Vec::with_capacity(obligations.len());
        for obligation in obligations {
            match self.fetch_cached_verdict(obligation).await {
                Ok(verdict) => verdicts.push((obligation, verdict)),
                Err(error) if error.is_refusal() => {}
                Err(error) => return Err(error),
            }
            tokio::task::consume_budget().await;
        }
        Ok(verdicts)
    }

    async fn fetch_cached_verdict(&self, obligation: Obligation) -> Result<Verdict, ClientError> {
        let Obligation::Proof { slot, period } = obligation else {
            return Ok(self.get_verdict(obligation).await?.verdict);
        };
        let cell = {
            let mut chunks = self.shared.verdict_chunks.lock();
            if chunks.len() >= MAX_CACHED_CHUNKS {
                chunks.pop_first();
            }
            chunks.entry((period, u64::from(slot.0) / VERDICT_CHUNK_SPAN)).or_default().clone()
        };
        let fetch = async || {
            let mut proof = self.get_verdict(obligation).await?.proof;
            proof.certified.successors = Vec::new();
            Ok::<_, ClientError>(proof)
        };
        Ok(cell.get_or_try_init(fetch).await?.get_verdict(obligation))
    }
}
