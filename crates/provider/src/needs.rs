//! The slots whose files a provider must keep, according to one certificate.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use proofledger_client::{Client, ClientError};
use proofledger_types::api::CertifiedOffers;
use proofledger_types::{Offer, OwedSlot, ProviderId, Round};

/// The list and the status differ for a few rounds after a period opens with other slots.
const MAX_LIST_ATTEMPTS: usize = 8;
const RETRY_DELAY_ROUNDS: u64 = 4;
/// How much longer than two checkpoint intervals a certificate may take.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ProviderNeeds {
    /// That of the certificate. The lists are in ascending order of slot.
    commit_round: Round,
    pub owed_slots: Vec<OwedSlot>,
    pub offers: Vec<Offer>,
    /// The slots that are no longer owed, but have an open challenge.
    challenged_slots: Vec<OwedSlot>,
}

impl ProviderNeeds {
    /// The contents of `challenged_slots` need more than 1/3 of stake, and the rest is verified.
    pub async fn fetch(client: &Client, provider: ProviderId) -> Result<Self> {
        let epoch = client.chain().latest_epoch();
        let mut client = client.clone();
        for _ in 0..MAX_LIST_ATTEMPTS {
            let CertifiedOffers { certified, proof, offers } =
                client.get_certified_offers(provider).await?;
            let (count, digest) = (proof.status.owed_count, proof.status.owed_digest);
            let result = client.get_owed_slots(provider, count, digest).await;
            if !matches!(result, Err(ClientError::InvalidList(_))) {
                let owed_slots = result?.to_vec();
                let mut slots: Vec<_> =
                    proof.status.open_challenges.iter().map(|open| open.slot).collect();
                slots.retain(|slot| owed_slots.binary_search_by_key(slot, |it| it.slot).is_err());
                slots.sort_unstable();
                slots.dedup();
                let mut challenged_slots = Vec::new();
                for slot in slots {
                    challenged_slots.push(OwedSlot {
                        slot,
                        content: client.clone().fetch_content(slot).await?,
                    });
                }
                let commit_round = certified.checkpoint.commit_round;
                return Ok(Self { commit_round, owed_slots, offers, challenged_slots });
            }
            tokio::time::sleep(epoch.parameters().compute_min_duration(RETRY_DELAY_ROUNDS)).await;
            let members = client.chain().latest_epoch().roster().members();
            let validator = members[rand::random_range(0..members.len())];
            client = client.with_first_choice(validator);
        }
        bail!(
            "{MAX_LIST_ATTEMPTS} lists of the slots of provider {provider} did not match its certified status"
        )
    }

    /// Waits for a certificate that includes the commits up to `min_round`, because an older one can
    /// lack an accepted offer. A lagging validator serves such certificates, so it asks each in turn.
    pub async fn fetch_since(
        client: &Client,
        provider: ProviderId,
        min_round: Round,
    ) -> Result<Self> {
        let epoch = client.chain().latest_epoch();
        let parameters = epoch.parameters();
        let interval = parameters.compute_min_duration(parameters.checkpoint_interval_rounds);
        let (size, started_at) = (epoch.roster().size(), Instant::now());
        let (mut client, mut index) = (client.clone(), rand::random_range(0..size));
        loop {
            let error = match Self::fetch(&client, provider).await {
                Ok(needs) if needs.commit_round >= min_round => return Ok(needs),
                Ok(_) => anyhow!("no certificate includes round {min_round}"),
                Err(error) => error,
            };
            if started_at.elapsed() > CERTIFICATE_TIMEOUT + 2 * interval {
                return Err(error);
            }
            tokio::time::sleep(interval / 2).await;
            let members = client.chain().latest_epoch().roster().members();
            index = (index + 1) % members.len();
            client = client.with_first_choice(members[index]);
        }
    }

    /// Returns the slots that are slashed without their file: the owed, the accepted and the
    /// challenged ones.
    pub fn list_needed_slots(&self) -> Vec<OwedSlot> {
        let accepted = self.offers.iter().filter(|offer| offer.is_accepted);
        let accepted = accepted.map(|&Offer { slot, content, .. }| OwedSlot { slot, content });
        let slots = self.owed_slots.iter().chain(&self.challenged_slots).copied().chain(accepted);
        BTreeMap::from_iter(slots.map(|owed| (owed.slot, owed))).into_values().collect()
    }
}
