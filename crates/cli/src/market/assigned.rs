//! The content for which a provider has slots, so that a file does not get a second one.

use std::collections::{BTreeSet, HashMap};
use std::future::ready;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::{Client, Pager};
use proofledger_types::api::SlotInfo;
use proofledger_types::{Digest, ProviderId, SlotId, SlotRecord};

use crate::listing::ListItem;

const CONCURRENT_QUERIES: usize = 32;

/// The number of a provider's offers and slots in the next period, by commitment and size.
type SlotCounts = HashMap<(Digest, u64), usize>;

pub struct AssignedContents<'a> {
    client: &'a Client,
    slot_count: u32,
    new_slots: Option<Vec<SlotInfo>>,
    providers: HashMap<ProviderId, SlotCounts>,
}

impl<'a> AssignedContents<'a> {
    pub fn new(client: &'a Client, slot_count: u32) -> Self {
        Self { client, slot_count, new_slots: None, providers: HashMap::new() }
    }

    /// Returns whether a slot has the provider and content of `record`. Each slot matches once.
    pub async fn match_slot(
        &mut self,
        &SlotRecord { provider, content }: &SlotRecord,
    ) -> Result<bool> {
        let count = self
            .get_slot_counts(provider)
            .await?
            .get_mut(&(content.commitment, content.size_bytes));
        Ok(count.filter(|count| **count > 0).map(|count| *count -= 1).is_some())
    }

    pub async fn list_commitments(&mut self, provider: ProviderId) -> Result<Vec<Digest>> {
        Ok(self
            .get_slot_counts(provider)
            .await?
            .keys()
            .map(|&(commitment, _)| commitment)
            .collect())
    }

    /// Fetches the slots of many providers concurrently, before they are needed one by one.
    pub async fn fetch_providers(&mut self, providers: BTreeSet<ProviderId>) -> Result<()> {
        // In this order, a period that opens meanwhile hides no slot.
        if self.new_slots.is_none() && !providers.is_empty() {
            self.new_slots = Some(self.fetch_new_slots().await?);
        }
        let fetch =
            async |provider| anyhow::Ok((provider, self.fetch_slot_counts(provider).await?));
        let fetches = stream::iter(providers).map(fetch).buffer_unordered(CONCURRENT_QUERIES);
        let counts: Vec<_> = fetches.try_collect().await?;
        self.providers.extend(counts);
        Ok(())
    }

    async fn get_slot_counts(&mut self, provider: ProviderId) -> Result<&mut SlotCounts> {
        if !self.providers.contains_key(&provider) {
            self.fetch_providers([provider].into()).await?;
        }
        Ok(self.providers.entry(provider).or_default())
    }

    async fn fetch_slot_counts(&self, provider: ProviderId) -> Result<SlotCounts> {
        // When a period opens, offers become slots, and slots without collateral become offers.
        let fetch_offers = || fetch_provider_list(self.client.list_offers(Some(provider)));
        let mut offers = fetch_offers().await?;
        let mut slots = fetch_provider_list(self.client.list_owed_slots(provider, false)).await?;
        offers.extend(fetch_offers().await?);
        slots.extend(self.new_slots.iter().flatten());
        slots.retain(|info| info.next_provider == Some(provider));
        let mut contents: HashMap<_, _> =
            slots.iter().map(|info| (info.slot, info.content)).collect();
        contents.extend(offers.iter().map(|offer| (offer.slot, offer.content)));
        let mut counts = SlotCounts::new();
        for content in contents.into_values() {
            *counts.entry((content.commitment, content.size_bytes)).or_default() += 1;
        }
        Ok(counts)
    }

    /// Returns at least the slots that protocol version 1 created in the open period. No list
    /// endpoint has them.
    pub async fn fetch_new_slots(&self) -> Result<Vec<SlotInfo>> {
        let queries = (0..self.slot_count).rev().map(|slot| self.client.get_slot(SlotId(slot)));
        let answers = stream::iter(queries).buffered(CONCURRENT_QUERIES);
        Ok(answers
            .try_take_while(|info| ready(Ok(info.provider.is_none() && info.offer.is_none())))
            .try_collect()
            .await?)
    }
}

/// The list of a provider whose registration has not taken effect is empty.
async fn fetch_provider_list<T: ListItem>(pager: Pager<T>) -> Result<Vec<T>> {
    match pager.fetch_all().await {
        Err(error) if error.is_not_found() => Ok(Vec::new()),
        result => Ok(result?),
    }
}
