//! Follows the chain of handovers to the epoch of a checkpoint.

use proofledger_types::api::Page;
use proofledger_types::{Chain, EpochIndex, Handover};

use crate::ClientError;
use crate::endpoint::Endpoint;

/// A page of handovers for the largest committee fits in a response.
const PAGE_ITEMS: usize = 16;

impl Endpoint {
    /// Adds to `chain` the handovers up to `epoch`, in which this validator claims to be. Each
    /// request adds a verified epoch or fails, so a false claim costs one request.
    pub async fn fetch_handovers(
        &self,
        chain: &Chain,
        epoch: EpochIndex,
    ) -> Result<(), ClientError> {
        while let known = chain.latest_epoch().index()
            && known < epoch
        {
            let path = format!("/v1/handovers?cursor={known}&limit={PAGE_ITEMS}");
            for handover in self.fetch_json::<Page<Handover>>(&path).await?.items {
                chain.add_handover(&handover).map_err(|error| self.to_invalid_response(error))?;
            }
            if chain.latest_epoch().index() == known {
                let message =
                    format!("a checkpoint of epoch {epoch}, but no handover from {known}");
                return Err(self.to_invalid_response(message));
            }
        }
        Ok(())
    }
}
