//! The offers that wait for their acceptance, or for the next period.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Digest, Limits, Offer, OfferOrigin, ProviderId, SlotContent, SlotId, hash_offers,
};

use crate::accounts::Accounts;

/// At most one offer per slot. Each change marks the status of its provider as changed.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct OfferTable {
    by_provider: BTreeMap<ProviderId, ProviderOffers>,
    providers: BTreeMap<SlotId, ProviderId>,
    next_sequence: u64,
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
        let own = self.by_provider.entry(provider).or_default();
        own.hashed_list.take();
        own
    }
}
