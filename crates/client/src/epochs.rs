//! Follows the chain of handovers and restart manifests to the epoch of a checkpoint or receipt.

use std::sync::Arc;

use proofledger_types::api::Page;
use proofledger_types::{Chain, Checkpoint, Epoch, EpochIdentity, EpochIndex, Handover};

use crate::ClientError;
use crate::endpoint::Endpoint;

/// A page of handovers for the largest committee fits in a response.
const PAGE_ITEMS: usize = 16;

impl Endpoint {
    /// Adds to `chain` the handovers up to `epoch`. Each request adds a verified epoch or is the last,
    /// so a false claim costs one request.
    pub async fn fetch_handovers(
        &self,
        chain: &Chain,
        epoch: EpochIndex,
    ) -> Result<(), ClientError> {
        while let known = chain.latest_epoch().index()
            && known < epoch
        {
            let path = format!("/v1/handovers?cursor={known}&limit={PAGE_ITEMS}");
            let handovers = self.fetch_json::<Page<Handover>>(&path).await?.items;
            chain.add_handovers(&handovers).map_err(|error| self.to_invalid_response(error))?;
            if chain.latest_epoch().index() <= known {
                break;
            }
        }
        Ok(())
    }

    /// Adds to `chain` this validator's history up to `epoch` of `generation`.
    async fn fetch_history(
        &self,
        chain: &Chain,
        epoch: EpochIndex,
        generation: u32,
    ) -> Result<(), ClientError> {
        let known_generation = chain.latest_epoch().epoch_identity().generation;
        if generation == known_generation {
            self.fetch_handovers(chain, epoch).await?;
        } else if generation > known_generation {
            self.fetch_whole_history(chain, epoch).await?;
        }
        Ok(())
    }

    /// Adds to `chain` this validator's handovers from genesis up to `epoch`. A restart can have
    /// abandoned any of the known epochs, and `chain` decides whether it may.
    async fn fetch_whole_history(
        &self,
        chain: &Chain,
        epoch: EpochIndex,
    ) -> Result<(), ClientError> {
        let history = chain.clone_at_genesis();
        self.fetch_handovers(&history, epoch).await?;
        let handovers = Vec::from_iter(history.iter_handovers().cloned());
        chain.add_handovers(&handovers).map_err(|error| self.to_invalid_response(error))
    }

    /// Adds to `chain` all handovers of this validator. It asks for the last known one too, because
    /// only that shows whether a restart has replaced it.
    pub async fn fetch_all_handovers(&self, chain: &Chain) -> Result<(), ClientError> {
        let end = EpochIndex(u32::MAX);
        let Some(known) = chain.iter_handovers().last() else {
            return self.fetch_handovers(chain, end).await;
        };
        let checkpoint = &known.certified.checkpoint;
        let path = format!("/v1/handovers?cursor={}&limit=1", checkpoint.get_epoch());
        let served = self.fetch_json::<Page<Handover>>(&path).await?.items;
        match served.first().is_some_and(|served| served.certified.checkpoint == *checkpoint) {
            true => self.fetch_handovers(chain, end).await,
            false => self.fetch_whole_history(chain, end).await,
        }
    }

    /// Returns the epoch with `identity`, in which this validator claims to be, after it has added the
    /// handovers up to it to `chain`.
    pub async fn fetch_epoch<'a>(
        &self,
        chain: &'a Chain,
        identity: &EpochIdentity,
    ) -> Result<&'a Arc<Epoch>, ClientError> {
        let EpochIdentity { epoch, generation, .. } = *identity;
        if chain.find_epoch(identity).is_none() {
            self.fetch_history(chain, epoch, generation).await?;
        }
        chain.find_epoch(identity).ok_or_else(|| {
            let known = chain.latest_epoch().epoch_identity();
            self.to_invalid_response(format!(
                "it is in epoch {epoch} of generation {generation}, to which no handover leads from \
                 epoch {} of generation {}",
                known.epoch, known.generation
            ))
        })
    }

    /// Adds to `chain` the epoch of `checkpoint`. For a restart manifest it also adds the next one.
    pub async fn fetch_checkpoint_epoch(
        &self,
        chain: &Chain,
        checkpoint: &Checkpoint,
    ) -> Result<(), ClientError> {
        if let Some(restart) = checkpoint.get_restart() {
            let next_epoch = EpochIndex(checkpoint.get_epoch().0.saturating_add(1));
            self.fetch_history(chain, next_epoch, restart.incarnation.generation).await?;
        }
        let identity = chain.genesis_epoch().identify_checkpoint(checkpoint);
        self.fetch_epoch(chain, &identity).await.map(drop)
    }
}
