//! Follows the chain of handovers to the epoch of a checkpoint.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use proofledger_types::api::Page;
use proofledger_types::{Chain, Committee, Epoch, EpochIndex, Handover};

use crate::client::Shared;
use crate::endpoint::Endpoint;
use crate::{Client, ClientError};

/// A page of handovers for the largest committee fits in a response.
const PAGE_ITEMS: usize = 16;

impl Endpoint {
    async fn list_handovers(
        &self,
        closed_epoch: EpochIndex,
        limit: usize,
    ) -> Result<Vec<Handover>, ClientError> {
        let path = format!("/v1/handovers?cursor={closed_epoch}&limit={limit}");
        Ok(self.fetch_json::<Page<Handover>>(&path).await?.items)
    }

    fn add_handover(&self, chain: &Chain, handover: &Handover) -> Result<(), ClientError> {
        chain.add_handover(handover).map(drop).map_err(|error| self.to_invalid_response(error))
    }

    /// Adds to `chain` the handovers up to `epoch`. Each request adds a verified epoch or is the last,
    /// so a false claim costs one request.
    async fn fetch_handovers(&self, chain: &Chain, epoch: EpochIndex) -> Result<(), ClientError> {
        while let known = chain.latest_epoch().index()
            && known < epoch
        {
            let handovers = self.list_handovers(known, PAGE_ITEMS).await?;
            handovers.iter().try_for_each(|handover| self.add_handover(chain, handover))?;
            if chain.latest_epoch().index() <= known {
                break;
            }
        }
        Ok(())
    }
}

impl Shared {
    /// Returns `epoch`, in which `source` claims to be, after it has added the handovers up to it.
    pub async fn fetch_epoch(
        self: &Arc<Self>,
        source: &Endpoint,
        epoch: EpochIndex,
    ) -> Result<&Arc<Epoch>, ClientError> {
        if let Some(known) = self.chain.get_epoch(epoch) {
            return Ok(known);
        }
        // After a recovery, a faulty validator could bring back an abandoned handover.
        let needs_agreement = self.recovery_state.lock().is_some();
        let result = if needs_agreement {
            let client = Client::from_shared(self.clone());
            Box::pin(client.fetch_agreed_handovers(&self.chain, epoch)).await
        } else {
            source.fetch_handovers(&self.chain, epoch).await
        };
        // The handovers of one validator, or the known ones, can be those of an abandoned history.
        if self.session_count.load(Relaxed) > 0 {
            self.request_history_check();
        }
        result?;
        self.chain.get_epoch(epoch).ok_or_else(|| {
            let known = self.chain.latest_epoch().index();
            source.to_invalid_response(format!(
                "a checkpoint of epoch {epoch}, but no handover from {known}"
            ))
        })
    }
}

impl Client {
    /// Adds to `chain` the handovers up to `epoch` that more than 1/3 of stake serves.
    pub(crate) async fn fetch_agreed_handovers(
        &self,
        chain: &Chain,
        epoch: EpochIndex,
    ) -> Result<(), ClientError> {
        while let known = chain.latest_epoch().index()
            && known < epoch
        {
            let compute_digest = |handover: &Handover| handover.next_epoch.compute_digest();
            let digest = self.fetch_agreed(Committee::exceeds_one_third, |endpoint| async move {
                Ok(endpoint.list_handovers(known, 1).await?.first().map(compute_digest))
            });
            let Some(digest) = digest.await? else { break };
            self.fetch_from_any(|endpoint| async move {
                let handovers = endpoint.list_handovers(known, 1).await?;
                let handover = handovers.iter().find(|handover| compute_digest(handover) == digest);
                let missing = || endpoint.to_invalid_response(format!("no handover to {digest}"));
                endpoint.add_handover(chain, handover.ok_or_else(missing)?)
            })
            .await?;
            if chain.latest_epoch().index() <= known {
                break;
            }
        }
        Ok(())
    }
}
