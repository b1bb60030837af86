//! The offers and the collateral of the reference ledger.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_types::*;

use super::ReferenceLedger;
use crate::violation::Checked;

#[derive(Clone, Default)]
struct Account {
    collateral: Amount,
    deposit: Amount,
    debt: Amount,
    misses: BTreeSet<(SlotId, Period)>,
    slashed: BTreeSet<(SlotId, Period)>,
    withdrawn_total: Amount,
}

#[derive(Clone, Default)]
pub struct Market {
    accounts: Vec<Account>,
    offers: BTreeMap<SlotId, Offer>,
    offer_count: u64,
    slashes: Vec<Slash>,
    pub refunded_slashes: BTreeSet<u64>,
    /// The `slash_amount` of each period that has had a commit.
    pub period_amounts: BTreeMap<Period, Amount>,
    /// While a period opens, the `slash_amount` that a proposal gives it, and otherwise 0.
    pub proposed_amount: Amount,
}

impl Market {
    pub fn new(registry: &Registry) -> Self {
        let mut market = Self::default();
        registry.providers.iter().for_each(|record| market.add_account(record.collateral));
        market
    }

    pub fn add_account(&mut self, collateral: Amount) {
        self.accounts.push(Account { collateral, ..Account::default() });
    }

    pub fn add_deposit(&mut self, provider: ProviderId, amount: Amount) {
        self.accounts[provider.to_usize()].deposit += amount;
    }

    pub fn get_collateral(&self, provider: ProviderId) -> Amount {
        self.accounts[provider.to_usize()].collateral
    }

    pub fn get_withdrawn_total(&self, provider: ProviderId) -> Amount {
        self.accounts[provider.to_usize()].withdrawn_total
    }

    pub fn add_withdrawal(&mut self, provider: ProviderId, amount: Amount) {
        let account = &mut self.accounts[provider.to_usize()];
        account.withdrawn_total += amount;
        account.debt += amount.saturating_sub(account.collateral);
        account.collateral = account.collateral.saturating_sub(amount);
    }

    pub fn add_miss(&mut self, (slot, period, provider): (SlotId, Period, ProviderId)) {
        self.accounts[provider.to_usize()].misses.insert((slot, period));
    }
}

impl ReferenceLedger {
    pub fn iter_offers(&self) -> impl Iterator<Item = &Offer> + Clone {
        self.market.offers.values()
    }

    pub fn iter_unrefunded_slashes(&self) -> impl Iterator<Item = &Slash> {
        let Market { slashes, refunded_slashes, .. } = &self.market;
        slashes.iter().filter(|slash| !refunded_slashes.contains(&slash.sequence))
    }

    pub fn build_acceptance(
        &self,
        &Offer { slot, provider, sequence, .. }: &Offer,
    ) -> SlotAcceptance {
        let terms = (self.chain.id(), provider, sequence);
        let seed = Digest::hash_value("proofledger/v2/offer-seed", &terms);
        let obligation = Obligation::Proof { slot, period: self.period };
        SlotAcceptance { slot, sequence, evidence: self.build_evidence(obligation, slot, seed) }
    }

    pub(super) fn list_owed_slots(&self, provider: ProviderId) -> Vec<SlotId> {
        self.iter_owed_slots().filter(|owed| owed.1 == provider).map(|owed| owed.0).collect()
    }

    /// Returns the collateral that is left after the debt, the misses and a slash for each of `pairs`.
    pub(super) fn compute_free_amount(
        &self,
        provider: ProviderId,
        pairs: BTreeSet<(SlotId, Period)>,
    ) -> Amount {
        let account = &self.market.accounts[provider.to_usize()];
        let exposed = pairs.union(&account.misses).filter(|pair| !account.slashed.contains(pair));
        let reserved_amount: Amount =
            exposed.map(|&(_, period)| self.get_slash_amount(period)).sum();
        account.collateral.saturating_sub(reserved_amount + account.debt)
    }

    /// Returns what a miss of `period` costs, or for the period that is opening, what must cover a slot.
    fn get_slash_amount(&self, period: Period) -> Amount {
        let amount = self.market.period_amounts.get(&period).copied();
        amount.unwrap_or(self.get_covering_amount())
    }

    fn get_covering_amount(&self) -> Amount {
        self.epoch.parameters().slash_amount.max(self.market.proposed_amount)
    }

    /// A requested withdrawal covers no further slot.
    fn can_gain_slot(&self, provider: ProviderId, slash_count: usize) -> bool {
        self.can_pay_slashes(provider, slash_count, self.lifecycle.get_requested_amount(provider))
    }

    fn can_pay_slashes(
        &self,
        provider: ProviderId,
        slash_count: usize,
        excluded_amount: Amount,
    ) -> bool {
        let account = &self.market.accounts[provider.to_usize()];
        (account.collateral + account.deposit).saturating_sub(excluded_amount)
            >= self.get_covering_amount() * slash_count as u64 + account.debt
    }

    /// Returns the slots that `provider` owes, plus the slashes that it has yet to pay.
    fn count_liabilities(&self, provider: ProviderId) -> usize {
        self.list_owed_slots(provider).len() + self.count_unslashed_misses(provider)
    }

    fn count_unslashed_misses(&self, provider: ProviderId) -> usize {
        let account = &self.market.accounts[provider.to_usize()];
        account.misses.difference(&account.slashed).count()
    }

    /// Checks the amounts of `slashes`, and takes them. `PenaltyChecker` checks the other fields.
    pub(super) fn apply_slashes(&mut self, slashes: &[Slash]) -> Checked {
        for slash in slashes {
            let full_amount = self.get_slash_amount(slash.period);
            let account = &mut self.market.accounts[slash.provider.to_usize()];
            let expected = full_amount.min(account.collateral);
            ensure!(Slash, slash.amount == expected, "{slash:?} must have amount {expected:?}");
            account.collateral -= slash.amount;
            account.debt += full_amount - slash.amount;
            account.slashed.insert((slash.slot, slash.period));
            self.market.slashes.push(*slash);
        }
        Ok(())
    }

    /// Returns false if the offer would exceed a limit.
    fn add_offer(&mut self, slot: SlotId, provider: ProviderId, origin: OfferOrigin) -> bool {
        let others = self.iter_offers().filter(|offer| offer.slot != slot);
        let limits = self.epoch.config().limits;
        if others.clone().count() >= limits.offers
            || others.filter(|offer| offer.provider == provider).count()
                >= limits.offers_per_provider
        {
            return false;
        }
        let (content, sequence) = (self.slots[slot.to_usize()].content, self.market.offer_count);
        self.market.offer_count += 1;
        let offer = Offer { slot, content, provider, sequence, origin, is_accepted: false };
        self.market.offers.insert(slot, offer);
        true
    }

    /// Applies a market operation that names `next_owner`. Returns false if it is rejected.
    pub(super) fn assign_slot(&mut self, slot: SlotId, next_owner: Option<ProviderId>) -> bool {
        let state = &mut self.slots[slot.to_usize()];
        match next_owner {
            None => state.next_owner = Some(next_owner),
            Some(_) if (state.owner, state.next_owner) == (next_owner, None) => {}
            Some(provider) => {
                return self
                    .market
                    .offers
                    .get(&slot)
                    .is_some_and(|offer| offer.provider == provider)
                    || self.add_offer(slot, provider, OfferOrigin::Market);
            }
        }
        self.market.offers.remove(&slot);
        true
    }

    pub(super) fn apply_acceptance(&mut self, acceptance: &SlotAcceptance) {
        let Some(&offer) = self.market.offers.get(&acceptance.slot) else { return };
        let is_accepted = |other: &&Offer| other.provider == offer.provider && other.is_accepted;
        let slot_count = self.list_owed_slots(offer.provider).len()
            + self.iter_offers().filter(is_accepted).count();
        if *acceptance == self.build_acceptance(&offer)
            && self.can_gain_slot(offer.provider, slot_count + 1)
        {
            self.market.offers.insert(offer.slot, Offer { is_accepted: true, ..offer });
        }
    }

    /// Runs at a period's close, before the owners change. Returns the acceptances that move a slot.
    pub(super) fn schedule_accepted_offers(&mut self) -> Vec<SlotAcceptance> {
        let mut moves = Vec::new();
        let mut gained_counts = BTreeMap::<_, usize>::new();
        for (slot, offer @ Offer { provider, .. }) in std::mem::take(&mut self.market.offers) {
            let gained_count = gained_counts.entry(provider).or_default();
            let slash_count = self.count_liabilities(provider) + *gained_count + 1;
            if offer.is_accepted && self.can_gain_slot(provider, slash_count) {
                *gained_count += 1;
                if self.slots[slot.to_usize()].owner != Some(provider) {
                    moves.push(self.build_acceptance(&offer));
                }
                self.slots[slot.to_usize()].next_owner = Some(Some(provider));
            } else {
                self.market.offers.insert(slot, Offer { is_accepted: false, ..offer });
            }
        }
        for account in &mut self.market.accounts {
            account.collateral += std::mem::take(&mut account.deposit);
        }
        moves
    }

    /// Runs at a period's close, after the owners have changed.
    pub(super) fn release_uncovered_slots(&mut self, proved: &BTreeSet<SlotId>) {
        let mut released = BTreeMap::new();
        let mut owed_slots = BTreeMap::<_, Vec<_>>::new();
        for (slot, provider) in self.iter_owed_slots() {
            owed_slots.entry(provider).or_default().push(slot);
        }
        for (provider, mut slots) in owed_slots {
            slots.sort_by_key(|slot| !proved.contains(slot));
            let unslashed_count = self.count_unslashed_misses(provider);
            while !self.can_pay_slashes(provider, slots.len() + unslashed_count, Amount(0))
                && let Some(slot) = slots.pop()
            {
                let state = &mut self.slots[slot.to_usize()];
                *state = state.transfer(None);
                released.insert(slot, provider);
            }
        }
        for (slot, provider) in released {
            if !self.market.offers.contains_key(&slot) && !self.lifecycle.has_notice(provider, slot)
            {
                self.add_offer(slot, provider, OfferOrigin::InsufficientCollateral);
            }
        }
    }
}
