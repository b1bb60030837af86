//! The model's offers and collateral rules.

use proofledger_types::*;

use super::Model;
use crate::harness::SEED;

pub struct ModelOffer {
    offer: Offer,
    /// The leader round of the commit that created it.
    round: Round,
    is_removed: bool,
}

impl Model {
    fn find_offer(&mut self, slot: SlotId) -> Option<&mut ModelOffer> {
        self.offers.iter_mut().find(|entry| !entry.is_removed && entry.offer.slot == slot)
    }

    pub fn list_offers(&self, provider: ProviderId) -> Vec<Offer> {
        let offers = self.offers.iter().filter(|entry| !entry.is_removed).map(|entry| entry.offer);
        let mut offers: Vec<_> = offers.filter(|offer| offer.provider == provider).collect();
        offers.sort_by_key(|offer| offer.slot);
        offers
    }

    fn list_accepted_slots(&self, provider: ProviderId) -> Vec<SlotId> {
        let offers = self.list_offers(provider).into_iter();
        offers.filter_map(|offer| offer.is_accepted.then_some(offer.slot)).collect()
    }

    pub(super) fn list_owed_slots(&self, provider: ProviderId) -> Vec<usize> {
        let owners = self.periods.last().map_or(&[][..], |open| &open.owners);
        (0..owners.len()).filter(|&slot| owners[slot] == Some(provider)).collect()
    }

    fn sum_deposits(&self, provider: ProviderId) -> Amount {
        self.pending_deposits.iter().filter(|entry| entry.0 == provider).map(|entry| entry.1).sum()
    }

    pub(super) fn sum_debts(&self, provider: ProviderId, slashes: &[Slash]) -> Amount {
        let own = slashes.iter().filter(|slash| slash.provider == provider);
        let shortfalls = own.map(|slash| {
            self.periods[slash.period as usize].parameters.slash_amount - slash.amount
        });
        self.lifecycle.sum_added_debts(provider) + shortfalls.sum()
    }

    /// Returns whether `provider` can pay `slash_count` slashes without `excluded_amount`.
    fn can_pay_slashes(
        &self,
        provider: ProviderId,
        slash_count: usize,
        excluded_amount: Amount,
    ) -> bool {
        (self.collateral[provider.to_usize()] + self.sum_deposits(provider))
            .saturating_sub(excluded_amount)
            >= self.covering_amount * slash_count as u64 + self.sum_debts(provider, &self.slashes)
    }

    fn count_due_slashes(&self, provider: ProviderId) -> usize {
        let collect_keys = |slashes: &[Slash]| -> std::collections::BTreeSet<_> {
            let own = slashes.iter().filter(|slash| slash.provider == provider);
            own.map(|slash| (slash.slot, slash.period)).collect()
        };
        collect_keys(&self.misses).difference(&collect_keys(&self.slashes)).count()
    }

    pub(super) fn summarize_offers(&self, provider: ProviderId) -> Option<OfferSummary> {
        let offers = self.list_offers(provider);
        (!offers.is_empty()).then(|| OfferSummary {
            count: offers.len() as u32,
            accepted_count: self.list_accepted_slots(provider).len() as u32,
            digest: hash_offers(&offers),
            pending_deposit: self.sum_deposits(provider),
        })
    }

    pub(super) fn remove_offer(&mut self, slot: SlotId) {
        self.find_offer(slot).into_iter().for_each(|entry| entry.is_removed = true);
    }

    fn add_offer(&mut self, slot: SlotId, provider: ProviderId, origin: OfferOrigin) {
        self.remove_offer(slot);
        let (content, sequence) = (SEED.derive_slot_content(slot), self.offers.len() as u64);
        let offer = Offer { slot, content, provider, sequence, origin, is_accepted: false };
        self.offers.push(ModelOffer { offer, round: self.round, is_removed: false });
    }

    pub(super) fn assign_slot(&mut self, slot: SlotId, provider: ProviderId) {
        let index = slot.to_usize();
        if self.list_owed_slots(provider).contains(&index)
            && !self.pending_owners.contains_key(&index)
        {
            self.remove_offer(slot);
        } else if self.find_offer(slot).is_none_or(|entry| entry.offer.provider != provider) {
            self.add_offer(slot, provider, OfferOrigin::Market);
        }
    }

    pub(super) fn apply_acceptance(
        &mut self,
        provider: ProviderId,
        period: Period,
        &SlotAcceptance { slot, sequence, ref evidence }: &SlotAcceptance,
    ) {
        let seed =
            Digest::hash_value("proofledger/v2/offer-seed", &(self.chain_id, provider, sequence));
        let slot_count =
            self.list_owed_slots(provider).len() + self.list_accepted_slots(provider).len();
        let round = self.round;
        let reported_count = self.records.iter().map(|record| record.slashes.len()).sum();
        let unreported =
            self.slashes.iter().skip(reported_count).filter(|slash| slash.provider == provider);
        let collateral =
            self.collateral[provider.to_usize()] + unreported.map(|slash| slash.amount).sum();
        if period as usize == self.periods.len() - 1
            && super::is_valid_token(Obligation::Proof { slot, period }, seed, slot, evidence)
            && (collateral + self.sum_deposits(provider))
                .saturating_sub(self.lifecycle.get_requested_amount(provider))
                >= self.covering_amount * (slot_count as u64 + 1)
                    + self.sum_debts(provider, &self.slashes[..reported_count])
            && let Some(entry) = self.find_offer(slot)
            && (entry.offer.provider, entry.offer.sequence) == (provider, sequence)
            && entry.round < round
        {
            entry.offer.is_accepted = true;
        }
    }

    pub(super) fn schedule_accepted_offers(&mut self) {
        for provider in (0..self.collateral.len() as u32).map(ProviderId) {
            let used_count =
                self.list_owed_slots(provider).len() + self.count_due_slashes(provider);
            for (slot, count) in self.list_accepted_slots(provider).into_iter().zip(1..) {
                self.find_offer(slot).unwrap().offer.is_accepted = false;
                let requested_amount = self.lifecycle.get_requested_amount(provider);
                if self.can_pay_slashes(provider, used_count + count, requested_amount) {
                    self.remove_offer(slot);
                    self.pending_owners.insert(slot.to_usize(), Some(provider));
                    self.acceptance_count += 1;
                }
            }
        }
    }

    pub(super) fn release_uncovered_slots(&mut self) {
        let mut released = Vec::new();
        let previous = self.periods.iter().nth_back(1);
        for provider in (0..self.collateral.len() as u32).map(ProviderId) {
            let mut slots = self.list_owed_slots(provider);
            slots.sort_by_key(|slot| !previous.is_some_and(|period| period.proved.contains(slot)));
            while !self.can_pay_slashes(
                provider,
                slots.len() + self.count_due_slashes(provider),
                Amount(0),
            ) && let Some(slot) = slots.pop()
            {
                released.push((slot, provider));
            }
        }
        released.sort();
        for (index, provider) in released {
            let slot = SlotId(index as u32);
            self.periods.last_mut().unwrap().owners[index] = None;
            self.release_count += 1;
            if self.find_offer(slot).is_none() && !self.lifecycle.has_notice(provider, index) {
                self.add_offer(slot, provider, OfferOrigin::InsufficientCollateral);
            }
        }
    }
}
