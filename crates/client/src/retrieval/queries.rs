//! What both ends of a download need to know. More than 1/3 of stake confirms each answer.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use proofledger_types::api::{CustomerAccount, ProviderAccount, SlotInfo};
use proofledger_types::{
    Account, CustomerId, EventBody, EventSubject, ProofScheme, ProviderId, PublicKey, Roster,
    Round, SlotContent, SlotId,
};
use tokio::time::Instant;

use crate::{Client, ClientError};

const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// A slot in the open period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotTerms {
    pub slot: SlotId,
    pub content: SlotContent,
    pub scheme: ProofScheme,
    pub provider: Option<ProviderId>,
    pub customer: Option<CustomerId>,
}

impl Client {
    pub async fn get_slot_terms(&self, slot: SlotId) -> Result<SlotTerms, ClientError> {
        let path = &format!("/v1/slots/{slot}");
        self.fetch_agreed(Roster::exceeds_one_third, |endpoint| async move {
            let SlotInfo { content, provider, customer, proof_scheme, .. } =
                endpoint.fetch_json(path).await?;
            let scheme = proof_scheme.ok_or_else(|| endpoint.to_invalid_response("no scheme"))?;
            Ok(SlotTerms { slot, content, scheme, provider, customer })
        })
        .await
    }

    /// Returns the slots that are stored for `customer`, in ascending order. A slot is listed shortly
    /// after the opening of the first period in which it has that customer.
    pub async fn list_customer_slots(
        &self,
        customer: CustomerId,
    ) -> Result<Vec<SlotTerms>, ClientError> {
        let events = &self.list_events(Some(EventSubject::Customer(customer)));
        let slots = self.fetch_agreed(Roster::exceeds_one_third, |endpoint| async move {
            let mut slots = BTreeSet::new();
            for event in events.collect_pages(endpoint, usize::MAX).await? {
                match event.body {
                    EventBody::SlotChanged(it) if it.customer == Some(customer) => {
                        slots.insert(it.slot)
                    }
                    EventBody::SlotChanged(it) => slots.remove(&it.slot),
                    _ => false,
                };
            }
            Ok(slots)
        });
        let lookups = stream::iter(slots.await?).map(|slot| self.get_slot_terms(slot));
        lookups.buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await
    }

    /// Returns the URL at which `provider` serves downloads. It is foreign text.
    pub async fn get_provider_url(
        &self,
        provider: ProviderId,
    ) -> Result<Option<String>, ClientError> {
        let path = &format!("/v1/providers/{provider}");
        self.fetch_agreed(Roster::exceeds_one_third, |endpoint| async move {
            Ok(endpoint.fetch_json::<ProviderAccount>(path).await?.url)
        })
        .await
    }

    /// Returns the current key of `account`.
    pub async fn get_account_key(&self, account: Account) -> Result<PublicKey, ClientError> {
        let path = &match account {
            Account::Provider(provider) => return self.get_provider_key(provider).await,
            Account::Customer(customer) => format!("/v1/customers/{customer}"),
        };
        self.fetch_agreed(Roster::exceeds_one_third, |endpoint| async move {
            Ok(endpoint.fetch_json::<CustomerAccount>(path).await?.public_key)
        })
        .await
    }

    /// Returns a certified round of at least `min_round`, which is at most half of
    /// `challenge_lifetime_rounds` old.
    pub async fn get_recent_round(&self, min_round: Round) -> Result<Round, ClientError> {
        self.wait_for_recent_round(min_round, Instant::now() + self.shared.config.retry_timeout)
            .await
    }
}
