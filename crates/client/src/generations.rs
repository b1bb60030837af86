//! Finds out which history is current.
//!
//! A certificate stays authentic after a recovery has abandoned it, so only the validators can tell.
//! A ready validator has a connected quorum in its own generation, and two generations cannot both
//! have one. More than 1/3 of stake includes an honest validator, which serves the manifests.

use std::time::Duration;

use proofledger_types::{CertifiedCheckpoint, Chain, Checkpoint, EpochIndex, RestartKind, Roster};
use tokio::time::Instant;

use crate::endpoint::Endpoint;
use crate::{Client, ClientError};

/// Calls within this time share one confirmation. A recovery takes longer.
const CONFIRMATION_LIFETIME: Duration = Duration::from_millis(500);

/// When the last attempt to confirm the generation ended, and its result.
pub(crate) type GenerationCheck = tokio::sync::Mutex<Option<(Instant, Result<(), ClientError>)>>;

/// Iterates over the generation and the closing checkpoint of each recovery that `chain` knows.
pub fn iter_recoveries(chain: &Chain) -> impl Iterator<Item = (u32, &Checkpoint)> {
    chain.iter_handovers().filter_map(|handover| {
        let restart = handover.get_restart().filter(|it| it.kind == RestartKind::Recovery)?;
        Some((restart.incarnation.generation, &handover.certified.checkpoint))
    })
}

impl Endpoint {
    /// Returns the generation that this validator claims, after it has added its handovers to `chain`.
    async fn fetch_generation(&self, chain: &Chain) -> Result<u32, ClientError> {
        let latest: CertifiedCheckpoint = match self.fetch_binary("/v1/certificates/latest").await {
            Err(error) if error.is_not_found() => return Ok(0),
            result => result?,
        };
        let checkpoint = &latest.checkpoint;
        let restart = checkpoint.get_restart().map(|restart| restart.incarnation);
        let generation = restart.unwrap_or(checkpoint.get_incarnation()).generation;
        if generation >= chain.latest_epoch().epoch_identity().generation {
            self.fetch_checkpoint_epoch(chain, checkpoint).await?;
        }
        Ok(generation)
    }
}

impl Client {
    /// Returns the latest generation that the client knows. [`Self::confirm_generation`] updates it.
    pub fn get_generation(&self) -> u32 {
        self.chain().latest_epoch().epoch_identity().generation
    }

    /// Returns the generation that one validator claims. Its handovers up to `epoch` are added to
    /// [`Self::chain`], unless a known restart has ended that generation.
    pub async fn fetch_generation(&self, epoch: EpochIndex) -> Result<u32, ClientError> {
        let result = self.fetch_from_any(|endpoint| async move {
            let generation = endpoint.fetch_generation(self.chain()).await?;
            if generation == self.get_generation() {
                endpoint.fetch_handovers(self.chain(), epoch).await?;
            }
            Ok(generation)
        });
        result.await.inspect(|_| drop(self.shared.apply_committee()))
    }

    /// Returns the generation in which more than 1/3 of stake is ready. The client then refuses every
    /// certificate that a recovery up to it has abandoned.
    pub async fn confirm_generation(&self) -> Result<u32, ClientError> {
        let mut last_check = self.shared.generation_check.lock().await;
        last_check.take_if(|(ended_at, _)| ended_at.elapsed() > CONFIRMATION_LIFETIME);
        if last_check.is_none() {
            let result = self.with_all_validators().ask_for_generation().await;
            *last_check = Some((Instant::now(), result));
        }
        last_check.as_ref().expect("it is set above").1.clone().map(|()| self.get_generation())
    }

    async fn ask_for_generation(&self) -> Result<(), ClientError> {
        // Each further pass follows a certified handover.
        loop {
            let epoch = self.chain().latest_epoch();
            let result = self.fetch_agreed(Roster::exceeds_one_third, |endpoint| async move {
                let generation = endpoint.fetch_generation(self.chain()).await?;
                self.shared.check_generation(endpoint, generation)
            });
            let result = result.await;
            self.shared.apply_committee();
            if epoch.has_committee_of(self.chain().latest_epoch()) {
                return result;
            }
        }
    }
}
