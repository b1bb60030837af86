//! The offers that wait for their acceptance, or for the next period.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::mem::take;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Digest, Limits, Offer, OfferOrigin, ProviderId, SlotContent, SlotId, hash_offers,
};

use crate::accounts::Accounts;
use crate::market::SlotOwners;
use crate::packing::{append_records, read_records};
use crate::segment_writer::{PartCache, SegmentWriter, split_range};

/// At most one offer per slot. Each change marks the status of its provider as changed.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct OfferTable {
    by_provider: BTreeMap<ProviderId, ProviderOffers>,
    by_slot: BTreeMap<SlotId, SlotEntry>,
    next_sequence: u64,
    /// By slot.
    #[borsh(skip)]
    parts: PartCache,
}

/// It repeats the fields of an [`Offer`] that a snapshot needs, which then reads no provider's tree.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct SlotEntry {
    provider: ProviderId,
    #[borsh(skip)]
    sequence: u64,
    #[borsh(skip)]
    flags: u8,
}

impl From<&Offer> for SlotEntry {
    fn from(offer: &Offer) -> Self {
        let is_released = offer.origin == OfferOrigin::InsufficientCollateral;
        let flags = u8::from(offer.is_accepted) | u8::from(is_released) << 1;
        Self { provider: offer.provider, sequence: offer.sequence, flags }
    }
}

/// The offers of one provider. It is never empty.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct ProviderOffers {
    pub offers: BTreeMap<SlotId, Offer>,
    pub accepted_count: u32,
    /// Computed on first use, which keeps the hashing outside the write lock.
    #[borsh(skip)]
    hashed_list: OnceLock<(Digest, Arc<[Offer]>)>,
}

impl ProviderOffers {
    pub fn get_hashed_list(&self) -> &(Digest, Arc<[Offer]>) {
        self.hashed_list.get_or_init(|| {
            let offers: Arc<[_]> = self.offers.values().copied().collect();
            (hash_offers(&offers), offers)
        })
    }
}

impl OfferTable {
    /// Appends the encoding of snapshot format 5, which omits the contents and the index by provider.
    pub fn append_packed(&self, writer: &mut SegmentWriter, slot_count: u32) {
        let (slot_count, span) = (u64::from(slot_count), writer.get_span(1));
        writer.pending.extend(self.next_sequence.to_le_bytes());
        writer.pending.extend((slot_count.div_ceil(span) as u32).to_le_bytes());
        writer.append_parts(&self.parts, split_range(0..slot_count, span), |slots, bytes| {
            let entries = self.by_slot.range(SlotId(slots.start as u32)..SlotId(slots.end as u32));
            let records = Vec::from_iter(entries.map(|(slot, entry)| {
                [slot.0.into(), entry.provider.0.into(), entry.sequence, entry.flags.into()]
            }));
            append_records(bytes, records.len(), |index| records[index]);
        });
    }

    pub fn read_packed(
        reader: &mut impl Read,
        get_content: impl Fn(SlotId) -> SlotContent,
    ) -> io::Result<Self> {
        let (next_sequence, part_count) = <(u64, u32)>::deserialize_reader(reader)?;
        let build_offer = |[slot, provider, sequence, flags]: [u64; 4]| {
            let (slot, provider) = (SlotId(slot as u32), ProviderId(provider as u32));
            let origin =
                [OfferOrigin::Market, OfferOrigin::InsufficientCollateral][flags as usize >> 1];
            Offer {
                slot,
                content: get_content(slot),
                provider,
                sequence,
                origin,
                is_accepted: flags & 1 == 1,
            }
        };
        let mut table = Self { next_sequence, ..Self::default() };
        for _ in 0..part_count {
            for offer in read_records(reader, build_offer)? {
                let own = table.by_provider.entry(offer.provider).or_default();
                own.offers.insert(offer.slot, offer);
                own.accepted_count += u32::from(offer.is_accepted);
            }
        }
        table.restore_entries();
        Ok(table)
    }

    /// Rebuilds the index by slot, of which the derived encoding holds only the providers.
    pub fn restore_entries(&mut self) {
        let offers = self.by_provider.values().flat_map(|own| own.offers.values());
        self.by_slot = offers.map(|offer| (offer.slot, offer.into())).collect();
    }

    fn get_provider(&self, slot: SlotId) -> Option<ProviderId> {
        Some(self.by_slot.get(&slot)?.provider)
    }

    pub fn get_offer(&self, slot: SlotId) -> Option<&Offer> {
        self.by_provider[&self.get_provider(slot)?].offers.get(&slot)
    }

    /// Returns the `sequence` of the next offer.
    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn get_provider_offers(&self, provider: ProviderId) -> Option<&ProviderOffers> {
        self.by_provider.get(&provider)
    }

    /// Iterates over those of `providers` that have an offer.
    pub fn iter_providers(
        &self,
        providers: Range<u32>,
    ) -> impl Iterator<Item = (&ProviderId, &ProviderOffers)> {
        self.by_provider.range(ProviderId(providers.start)..ProviderId(providers.end))
    }

    /// Iterates in ascending order of slot, starting at `from`.
    pub fn iter_offers(&self, from: SlotId) -> impl Iterator<Item = &Offer> {
        self.by_slot
            .range(from..)
            .map(|(slot, entry)| &self.by_provider[&entry.provider].offers[slot])
    }

    /// Returns whether `limits` allow an offer of `slot` to `provider`.
    pub fn has_capacity(&self, limits: &Limits, slot: SlotId, provider: ProviderId) -> bool {
        let replaced = self.get_provider(slot);
        let own_count = self.by_provider.get(&provider).map_or(0, |own| own.offers.len());
        replaced == Some(provider)
            || (own_count < limits.offers_per_provider
                && (replaced.is_some() || self.by_slot.len() < limits.offers))
    }

    /// Replaces an offer of `slot` to another provider. One to `provider` stays as it is.
    pub fn insert_offer(
        &mut self,
        accounts: &mut Accounts,
        (slot, content): (SlotId, SlotContent),
        provider: ProviderId,
        origin: OfferOrigin,
    ) {
        if self.get_provider(slot) == Some(provider) {
            return;
        }
        self.remove_offer(accounts, slot);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let offer = Offer { slot, content, provider, sequence, origin, is_accepted: false };
        self.by_slot.insert(slot, (&offer).into());
        self.edit_offers(accounts, provider, slot).offers.insert(slot, offer);
    }

    pub fn remove_offer(&mut self, accounts: &mut Accounts, slot: SlotId) {
        let Some(SlotEntry { provider, .. }) = self.by_slot.remove(&slot) else { return };
        let own = self.edit_offers(accounts, provider, slot);
        let offer = own.offers.remove(&slot).expect("both indexes have the offer");
        own.accepted_count -= u32::from(offer.is_accepted);
        if own.offers.is_empty() {
            self.by_provider.remove(&provider);
        }
    }

    /// Removes the accepted offers, and returns their providers. It traverses each index in its own order,
    /// because a search per offer would miss the cache at every level.
    pub fn take_accepted(&mut self, accounts: &mut Accounts) -> SlotOwners {
        let mut owners = Vec::new();
        self.by_provider.retain(|&provider, own| {
            if take(&mut own.accepted_count) > 0 {
                accounts.edit_account(provider);
                own.hashed_list.take();
                let accepted = own.offers.values().filter(|offer| offer.is_accepted);
                owners.extend(accepted.map(|offer| (offer.slot, Some(provider))));
                own.offers =
                    take(&mut own.offers).into_iter().filter(|(_, it)| !it.is_accepted).collect();
            }
            !own.offers.is_empty()
        });
        owners.sort_unstable_by_key(|&(slot, _)| slot);
        for (slot, _) in &owners {
            self.by_slot.remove(slot);
            self.parts.invalidate(slot.0);
        }
        SlotOwners::from_iter(owners)
    }

    /// `slot` must have an offer.
    pub fn set_accepted(&mut self, accounts: &mut Accounts, slot: SlotId, is_accepted: bool) {
        let own = self.edit_offers(accounts, self.by_slot[&slot].provider, slot);
        let offer = own.offers.get_mut(&slot).expect("both indexes have the offer");
        own.accepted_count -= u32::from(offer.is_accepted);
        own.accepted_count += u32::from(is_accepted);
        offer.is_accepted = is_accepted;
        let entry = SlotEntry::from(&*offer);
        self.by_slot.insert(slot, entry);
    }

    fn edit_offers(
        &mut self,
        accounts: &mut Accounts,
        provider: ProviderId,
        slot: SlotId,
    ) -> &mut ProviderOffers {
        accounts.edit_account(provider);
        self.parts.invalidate(slot.0);
        let own = self.by_provider.entry(provider).or_default();
        own.hashed_list.take();
        own
    }
}
