//! The content for which a provider has slots, so that a file does not get a second one.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::{Client, Pager};
use proofledger_types::{Offer, ProofScheme, ProviderId, SlotId, SlotRecord};

use crate::listing::PageItem;

const CONCURRENT_QUERIES: usize = 32;

/// Offers, and slots in the next period, by provider and content.
#[derive(Default, PartialEq)]
pub struct AssignedContents(HashMap<SlotRecord, BTreeSet<SlotId>>);

impl AssignedContents {
    /// Fetches those slots of `providers` for which `is_needed` holds, from one validator.
    pub async fn fetch_slots(
        client: &Client,
        providers: &BTreeSet<ProviderId>,
        is_needed: impl Fn(SlotId, &SlotRecord) -> bool,
    ) -> Result<Self> {
        let mut contents = Self::default();
        let mut insert_slot = |slot, provider, content| {
            let record = SlotRecord { provider, content };
            if providers.contains(&provider) && is_needed(slot, &record) {
                contents.0.entry(record).or_default().insert(slot);
            }
        };
        // When a period opens, offers become slots, and slots without collateral become offers.
        for offer in fetch_offers(client, providers).await? {
            insert_slot(offer.slot, offer.provider, offer.content);
        }
        let fetch_list = async |&provider| {
            anyhow::Ok((provider, fetch_list(client.list_owed_slots(provider, false)).await?))
        };
        let mut lists =
            stream::iter(providers).map(fetch_list).buffer_unordered(CONCURRENT_QUERIES);
        while let Some((provider, slots)) = lists.try_next().await? {
            for info in slots.into_iter().filter(|info| info.next_provider == Some(provider)) {
                insert_slot(info.slot, provider, info.content);
            }
        }
        for offer in fetch_offers(client, providers).await? {
            insert_slot(offer.slot, offer.provider, offer.content);
        }
        Ok(contents)
    }

    /// Iterates in ascending order over the slots with the provider and content of `record`.
    pub fn iter_slots(&self, record: &SlotRecord) -> impl Iterator<Item = SlotId> + use<'_> {
        self.0.get(record).into_iter().flatten().copied()
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &SlotRecord> {
        self.0.keys()
    }
}

/// Returns at least the offers to `providers`. One list of all offers replaces many short ones.
pub async fn fetch_offers(client: &Client, providers: &BTreeSet<ProviderId>) -> Result<Vec<Offer>> {
    let only_provider = providers.first().copied().filter(|_| providers.len() == 1);
    fetch_list(client.list_offers(only_provider)).await
}

/// All later slots are `compact` too. Returns `slot_count` if none is.
pub async fn find_first_compact_slot(client: &Client, slot_count: u32) -> Result<SlotId> {
    let mut range = 0..slot_count;
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        match client.get_slot(SlotId(middle)).await?.proof_scheme {
            Some(ProofScheme::Compact) => range.end = middle,
            _ => range.start = middle + 1,
        }
    }
    Ok(SlotId(range.start))
}

/// The list of a provider whose registration has not taken effect is empty.
async fn fetch_list<T: PageItem>(pager: Pager<T>) -> Result<Vec<T>> {
    match pager.fetch_all().await {
        Err(error) if error.is_not_found() => Ok(Vec::new()),
        result => Ok(result?),
    }
}
