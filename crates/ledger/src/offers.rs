//! The offers that wait for their acceptance, or for the next period.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Digest, Limits, Offer, OfferOrigin, ProviderId, SlotContent, SlotId, hash_offers,
};

use crate::accounts::Accounts;
use crate::packing::{append_records, read_records};
use crate::segment_writer::{PartCache, SegmentWriter, split_range};

/// The offers that a provider counts for, where a snapshot divides the providers into parts.
const TYPICAL_OFFER_COUNT: usize = 32;

/// At most one offer per slot. Each change marks the status of its provider as changed.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct OfferTable {
    by_provider: BTreeMap<ProviderId, ProviderOffers>,
    providers: BTreeMap<SlotId, ProviderId>,
    next_sequence: u64,
    /// By provider.
    #[borsh(skip)]
    parts: PartCache,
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
    /// Appends the encoding of snapshot format 5, which omits the contents and the index by slot.
    pub fn append_packed(&self, writer: &mut SegmentWriter, provider_count: u32) {
        let (provider_count, span) =
            (u64::from(provider_count), writer.get_span(TYPICAL_OFFER_COUNT));
        writer.pending.extend(self.next_sequence.to_le_bytes());
        writer.pending.extend((provider_count.div_ceil(span) as u32).to_le_bytes());
        writer.append_parts(&self.parts, split_range(0..provider_count, span), |range, bytes| {
            let providers = self.iter_providers(range.start as u32..range.end as u32);
            let records =
                Vec::from_iter(providers.flat_map(|(_, own)| own.offers.values()).map(|offer| {
                    let is_released = offer.origin == OfferOrigin::InsufficientCollateral;
                    let flags = u64::from(offer.is_accepted) | u64::from(is_released) << 1;
                    [offer.provider.0.into(), offer.slot.0.into(), offer.sequence, flags]
                }));
            append_records(bytes, records.len(), |index| records[index]);
        });
    }

    pub fn read_packed(
        reader: &mut impl Read,
        get_content: impl Fn(SlotId) -> SlotContent,
    ) -> io::Result<Self> {
        let (next_sequence, part_count) = <(u64, u32)>::deserialize_reader(reader)?;
        let build_offer = |[provider, slot, sequence, flags]: [u64; 4]| {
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
        let (mut table, mut providers) = (Self { next_sequence, ..Self::default() }, Vec::new());
        for _ in 0..part_count {
            let offers = read_records(reader, build_offer)?;
            providers.extend(offers.iter().map(|offer| (offer.slot, offer.provider)));
            for own in offers.chunk_by(|first, second| first.provider == second.provider) {
                let accepted_count = own.iter().filter(|offer| offer.is_accepted).count() as u32;
                let offers = own.iter().map(|offer| (offer.slot, *offer)).collect();
                let entry = ProviderOffers { offers, accepted_count, ..Default::default() };
                table.by_provider.insert(own[0].provider, entry);
            }
        }
        Ok(Self { providers: providers.into_iter().collect(), ..table })
    }

    pub fn get_offer(&self, slot: SlotId) -> Option<&Offer> {
        self.by_provider[self.providers.get(&slot)?].offers.get(&slot)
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
        self.providers
            .range(from..)
            .map(|(slot, provider)| &self.by_provider[provider].offers[slot])
    }

    /// Returns whether `limits` allow an offer of `slot` to `provider`.
    pub fn has_capacity(&self, limits: &Limits, slot: SlotId, provider: ProviderId) -> bool {
        let replaced = self.providers.get(&slot);
        let own_count = self.by_provider.get(&provider).map_or(0, |own| own.offers.len());
        replaced == Some(&provider)
            || (own_count < limits.offers_per_provider
                && (replaced.is_some() || self.providers.len() < limits.offers))
    }

    /// Replaces an offer of `slot` to another provider. One to `provider` stays as it is.
    pub fn insert_offer(
        &mut self,
        accounts: &mut Accounts,
        (slot, content): (SlotId, SlotContent),
        provider: ProviderId,
        origin: OfferOrigin,
    ) {
        if self.providers.get(&slot) == Some(&provider) {
            return;
        }
        self.remove_offer(accounts, slot);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.providers.insert(slot, provider);
        let offer = Offer { slot, content, provider, sequence, origin, is_accepted: false };
        self.edit_offers(accounts, provider).offers.insert(slot, offer);
    }

    pub fn remove_offer(&mut self, accounts: &mut Accounts, slot: SlotId) {
        let Some(provider) = self.providers.remove(&slot) else { return };
        let own = self.edit_offers(accounts, provider);
        let offer = own.offers.remove(&slot).expect("both indexes have the offer");
        own.accepted_count -= u32::from(offer.is_accepted);
        if own.offers.is_empty() {
            self.by_provider.remove(&provider);
        }
    }

    /// `slot` must have an offer.
    pub fn set_accepted(&mut self, accounts: &mut Accounts, slot: SlotId, is_accepted: bool) {
        let own = self.edit_offers(accounts, self.providers[&slot]);
        let offer = own.offers.get_mut(&slot).expect("both indexes have the offer");
        own.accepted_count -= u32::from(offer.is_accepted);
        own.accepted_count += u32::from(is_accepted);
        offer.is_accepted = is_accepted;
    }

    fn edit_offers(
        &mut self,
        accounts: &mut Accounts,
        provider: ProviderId,
    ) -> &mut ProviderOffers {
        accounts.edit_account(provider);
        self.parts.invalidate(provider.0);
        let own = self.by_provider.entry(provider).or_default();
        own.hashed_list.take();
        own
    }
}
