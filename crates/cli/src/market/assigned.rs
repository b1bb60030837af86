//! The content for which a provider has slots, so that a file does not get a second one.

use std::collections::HashMap;
use std::future::ready;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::SlotInfo;
use proofledger_types::{Digest, ProviderId, SlotId, SlotRecord};

const CONCURRENT_SLOT_QUERIES: usize = 32;

/// The number of a provider's slots in the next period, by commitment and size.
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
        if !self.providers.contains_key(&provider) {
            let counts = self.fetch_slot_counts(provider).await?;
            self.providers.insert(provider, counts);
        }
        let counts = self.providers.entry(provider).or_default();
        let count = counts.get_mut(&(content.commitment, content.size_bytes));
        Ok(count.filter(|count| **count > 0).map(|count| *count -= 1).is_some())
    }

    async fn fetch_slot_counts(&mut self, provider: ProviderId) -> Result<SlotCounts> {
        // In this order, a period that opens meanwhile hides no slot.
        if self.new_slots.is_none() {
            self.new_slots = Some(self.fetch_new_slots().await?);
        }
        let mut slots = match self.client.list_owed_slots(provider, false).fetch_all().await {
            // The provider's registration has not taken effect.
            Err(error) if error.is_not_found() => Vec::new(),
            result => result?,
        };
        slots.extend(self.new_slots.iter().flatten());
        slots.retain(|info| info.next_provider == Some(provider));
        slots.sort_unstable_by_key(|info| info.slot);
        slots.dedup_by_key(|info| info.slot);
        let mut counts = SlotCounts::new();
        for SlotInfo { content, .. } in slots {
            *counts.entry((content.commitment, content.size_bytes)).or_default() += 1;
        }
        Ok(counts)
    }

    /// Returns at least the slots that were created in the open period. No list endpoint has them.
    async fn fetch_new_slots(&self) -> Result<Vec<SlotInfo>> {
        let queries = (0..self.slot_count).rev().map(|slot| self.client.get_slot(SlotId(slot)));
        let answers = stream::iter(queries).buffered(CONCURRENT_SLOT_QUERIES);
        Ok(answers.try_take_while(|info| ready(Ok(info.provider.is_none()))).try_collect().await?)
    }
}
