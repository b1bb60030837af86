//! Each owed slot is covered by one `slash_amount` of its provider's collateral.

use std::cmp::Reverse;

use proofledger_types::{Amount, OfferOrigin, ProviderId, SlotChangeReason, SlotId};

use crate::Ledger;
use crate::market::SlotOwners;

impl Ledger {
    /// Returns how many slots `provider` covers with its collateral and its pending deposit, less its
    /// debt, and the slots that it owes.
    pub(crate) fn get_coverage(&self, provider: ProviderId) -> (u64, &[SlotId]) {
        self.get_adjusted_coverage(provider, Amount(0), Amount(0))
    }

    /// Is [`Self::get_coverage`] with `extra_amount`, and without a requested withdrawal.
    fn get_acceptance_coverage(
        &self,
        provider: ProviderId,
        extra_amount: Amount,
    ) -> (u64, &[SlotId]) {
        let requested_amount = self.state.version5.withdrawals.get_requested_amount(provider);
        self.get_adjusted_coverage(provider, extra_amount, requested_amount)
    }

    fn get_adjusted_coverage(
        &self,
        provider: ProviderId,
        added_amount: Amount,
        removed_amount: Amount,
    ) -> (u64, &[SlotId]) {
        let account = self.accounts.get_account(provider).expect("the provider is registered");
        let collateral = account.collateral + self.state.market.get_pending_deposit(provider);
        let claims = self.state.slasher.get_debt(provider).saturating_add(removed_amount);
        let net_amount = collateral.saturating_add(added_amount).saturating_sub(claims);
        (net_amount.0 / self.get_covering_slash_amount().0, &account.owed_slots)
    }

    /// Returns whether `provider` covers one slot more than those that it owes or has accepted. Like
    /// its status, the result reflects a slash from the next checkpoint on.
    pub(crate) fn covers_another_slot(&self, provider: ProviderId) -> bool {
        let unreported_amount = self.state.slasher.get_unreported_amount(provider);
        let (covered_count, owed_slots) = self.get_acceptance_coverage(provider, unreported_amount);
        let own = self.state.market.offers.get_provider_offers(provider);
        covered_count > owed_slots.len() as u64 + own.map_or(0, |own| u64::from(own.accepted_count))
    }

    /// Schedules the accepted offers for the period that is about to open. An acceptance lapses if
    /// misses or a withdrawal have claimed the collateral that covered it.
    pub(crate) fn schedule_accepted_offers(&mut self) {
        let provider_count = self.state.market.count_providers();
        let providers = self.state.market.offers.iter_providers(0..provider_count);
        let (mut miss_counts, mut lapsed_slots) = (None, Vec::new());
        for (&provider, own) in providers.filter(|(_, own)| own.accepted_count > 0) {
            let miss_counts = miss_counts
                .get_or_insert_with(|| self.state.slasher.count_unslashed_misses(provider_count));
            let (covered_count, owed_slots) = self.get_acceptance_coverage(provider, Amount(0));
            let used_count = owed_slots.len() as u64 + miss_counts[provider.to_usize()];
            let accepted = own.offers.values().filter(|offer| offer.is_accepted).zip(used_count..);
            let lapsed = accepted.filter(|&(_, index)| index >= covered_count);
            lapsed_slots.extend(lapsed.map(|(offer, _)| offer.slot));
        }
        let (market, accounts) = (&mut self.state.market, &mut self.accounts);
        for slot in lapsed_slots {
            market.offers.set_accepted(accounts, slot, false);
        }
        market.schedule_accepted_owners(accounts);
    }

    pub(crate) fn enforce_collateral(&mut self) {
        if self.epoch.config().requires_collateral {
            self.release_uncovered_slots();
        }
    }

    /// Releases the slots that are not covered in the period that has just opened,
    /// and offers each to the same provider, unless that has given notice for it.
    ///
    /// Misses that wait for their slash claim collateral first. Open challenges claim none: a
    /// customer could otherwise release the slots of a provider that answers every challenge.
    pub(crate) fn release_uncovered_slots(&mut self) {
        let state = &self.state;
        let miss_counts = state.slasher.count_unslashed_misses(state.market.count_providers());
        let was_proved = |slot: SlotId| {
            let previous = state.previous_period.as_ref();
            previous.is_some_and(|previous| previous.proved.contains(slot.to_usize()))
        };
        let mut released = SlotOwners::new();
        for (provider, miss_count) in (0..).map(ProviderId).zip(miss_counts) {
            let (covered_count, owed_slots) = self.get_coverage(provider);
            let kept_count = covered_count.saturating_sub(miss_count);
            if kept_count < owed_slots.len() as u64 {
                let mut slots = owed_slots.to_vec();
                slots.sort_by_key(|&slot| Reverse(was_proved(slot)));
                released.extend(slots[kept_count as usize..].iter().map(|&slot| (slot, None)));
            }
        }
        self.set_release_reason(released.keys().copied(), SlotChangeReason::InsufficientCollateral);
        let origin = OfferOrigin::InsufficientCollateral;
        let (releases, limits) = (&self.state.version5.releases, self.epoch.limits());
        let is_offered = |provider, slot| releases.get_period(provider, slot).is_none();
        self.state.market.revoke_slots(&mut self.accounts, limits, released, origin, is_offered);
    }
}
