//! A provider's certified status.

use anyhow::{Context, Result};
use proofledger_client::Client;
use proofledger_types::api::CertifiedStatus;
use proofledger_types::{Checkpoint, ProviderId, ProviderStatus};

pub struct Account {
    pub checkpoint: Checkpoint,
    pub status: ProviderStatus,
}

impl Account {
    pub async fn fetch(client: &Client, provider: ProviderId) -> Result<Self> {
        let CertifiedStatus { certified, mut statuses } =
            client.get_certified_status(&[provider]).await?;
        let checkpoint = certified.checkpoint;
        let proof = statuses.pop().with_context(|| {
            let count = checkpoint.provider_count;
            format!("provider {provider} is not registered; the network has {count} providers")
        })?;
        Ok(Self { checkpoint, status: proof.status })
    }
}
