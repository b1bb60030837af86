//! The content for which a provider has slots, so that a file does not get a second one.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::future::ready;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::{Client, Pager};
use proofledger_types::api::SlotInfo;
use proofledger_types::{Digest, ProofScheme, ProviderId, SlotId, SlotRecord};

use crate::listing::ListItem;

const CONCURRENT_QUERIES: usize = 32;

/// A provider's offers and slots in the next period, by commitment and size, in descending order.
type SlotsByContent = HashMap<(Digest, u64), Vec<SlotId>>;

pub struct AssignedContents<'a> {
    client: &'a Client,
    slot_count: u32,
    new_slots: Option<Vec<SlotInfo>>,
    providers: HashMap<ProviderId, SlotsByContent>,
    first_compact_slot: Option<SlotId>,
}

impl<'a> AssignedContents<'a> {
    pub fn new(client: &'a Client, slot_count: u32) -> Self {
        Self {
            client,
            slot_count,
            new_slots: None,
            providers: HashMap::new(),
            first_compact_slot: None,
        }
    }

    /// Returns whether a slot has the provider and content of `record`. Each slot matches once.
    pub async fn match_slot(&mut self, record: &SlotRecord) -> Result<bool> {
        self.match_slot_below(record, SlotId(u32::MAX)).await
    }

    /// The same for a commitment that is not `compact`. Nobody can accept a `compact` offer with it.
    pub async fn match_earlier_slot(&mut self, record: &SlotRecord) -> Result<bool> {
        let end = self.find_first_compact_slot().await?;
        self.match_slot_below(record, end).await
    }

    async fn match_slot_below(
        &mut self,
        &SlotRecord { provider, content }: &SlotRecord,
        end: SlotId,
    ) -> Result<bool> {
        let slots =
            self.get_slots(provider).await?.get_mut(&(content.commitment, content.size_bytes));
        Ok(slots.and_then(|slots| slots.pop_if(|slot| *slot < end)).is_some())
    }

    /// Returns the commitments of the provider's slots that are not `compact`.
    pub async fn list_earlier_commitments(&mut self, provider: ProviderId) -> Result<Vec<Digest>> {
        let end = self.find_first_compact_slot().await?;
        let contents = self.get_slots(provider).await?.iter();
        let earlier = contents.filter(|(_, slots)| slots.iter().any(|&slot| slot < end));
        Ok(earlier.map(|(&(commitment, _), _)| commitment).collect())
    }

    /// All later slots are `compact` too. Returns `slot_count` if none is.
    async fn find_first_compact_slot(&mut self) -> Result<SlotId> {
        if let Some(slot) = self.first_compact_slot {
            return Ok(slot);
        }
        let mut range = 0..self.slot_count;
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            match self.client.get_slot(SlotId(middle)).await?.proof_scheme {
                Some(ProofScheme::Compact) => range.end = middle,
                _ => range.start = middle + 1,
            }
        }
        Ok(*self.first_compact_slot.insert(SlotId(range.start)))
    }

    /// Fetches the slots of many providers concurrently, before they are needed one by one.
    pub async fn fetch_providers(&mut self, providers: BTreeSet<ProviderId>) -> Result<()> {
        // In this order, a period that opens meanwhile hides no slot.
        if self.new_slots.is_none() && !providers.is_empty() {
            self.new_slots = Some(self.fetch_new_slots().await?);
        }
        let fetch = async |provider| anyhow::Ok((provider, self.fetch_slots(provider).await?));
        let fetches = stream::iter(providers).map(fetch).buffer_unordered(CONCURRENT_QUERIES);
        let slots: Vec<_> = fetches.try_collect().await?;
        self.providers.extend(slots);
        Ok(())
    }

    async fn get_slots(&mut self, provider: ProviderId) -> Result<&mut SlotsByContent> {
        if !self.providers.contains_key(&provider) {
            self.fetch_providers([provider].into()).await?;
        }
        Ok(self.providers.entry(provider).or_default())
    }

    async fn fetch_slots(&self, provider: ProviderId) -> Result<SlotsByContent> {
        // When a period opens, offers become slots, and slots without collateral become offers.
        let fetch_offers = || fetch_provider_list(self.client.list_offers(Some(provider)));
        let mut offers = fetch_offers().await?;
        let mut slots = fetch_provider_list(self.client.list_owed_slots(provider, false)).await?;
        offers.extend(fetch_offers().await?);
        slots.extend(self.new_slots.iter().flatten());
        slots.retain(|info| info.next_provider == Some(provider));
        let mut contents: BTreeMap<_, _> =
            slots.iter().map(|info| (info.slot, info.content)).collect();
        contents.extend(offers.iter().map(|offer| (offer.slot, offer.content)));
        let mut by_content = SlotsByContent::new();
        for (slot, content) in contents.into_iter().rev() {
            by_content.entry((content.commitment, content.size_bytes)).or_default().push(slot);
        }
        Ok(by_content)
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
