//! A provider's certified status.

use anyhow::{Context, Result, bail};
use proofledger_client::Client;
use proofledger_types::api::{CertifiedStatus, SlotInfo};
use proofledger_types::{
    Checkpoint, OwedSlot, ProviderId, ProviderStatus, ValidatorIndex, hash_owed_slots,
};

/// The list and the status differ for a few rounds after a period opens with other slots.
const MAX_LIST_ATTEMPTS: usize = 8;
const RETRY_DELAY_ROUNDS: u64 = 4;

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

/// Returns the slots that `provider` owes, verified against a certificate.
pub async fn fetch_owed_slots(client: &Client, provider: ProviderId) -> Result<Vec<OwedSlot>> {
    let size = client.chain().latest_epoch().committee().size() as u16;
    let mut client = client.clone();
    for _ in 0..MAX_LIST_ATTEMPTS {
        let expected_digest = Account::fetch(&client, provider).await?.status.owed_digest;
        let infos = client.list_owed_slots(provider, false).fetch_all().await?;
        let slots: Vec<_> = infos
            .iter()
            .map(|&SlotInfo { slot, content, .. }| OwedSlot { slot, content })
            .collect();
        if hash_owed_slots(&slots) == expected_digest {
            return Ok(slots);
        }
        tokio::time::sleep(
            client.chain().latest_epoch().parameters().compute_min_duration(RETRY_DELAY_ROUNDS),
        )
        .await;
        client = client.with_first_choice(ValidatorIndex(rand::random_range(0..size)));
    }
    bail!(
        "{MAX_LIST_ATTEMPTS} lists of the slots of provider {provider} did not match its certified status"
    )
}
