//! The acceptance of offers.

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{
    Offer, OfferOrigin, OfferSummary, Period, ProviderId, SlotAcceptance, SlotId, Statement,
};

use crate::checks::{AssumedCheck, require};
use crate::{ItemCheck, Ledger};

impl Ledger {
    pub fn get_offer(&self, slot: SlotId) -> Option<Offer> {
        self.state.market.offers.get_offer(slot).copied()
    }

    /// Iterates in ascending order of slot, starting at `from`, over the offers to `provider`, or
    /// over all offers.
    pub fn iter_offers(
        &self,
        provider: Option<ProviderId>,
        from: SlotId,
    ) -> impl Iterator<Item = Offer> {
        let table = &self.state.market.offers;
        let all = provider.is_none().then(|| table.iter_offers(from)).into_iter().flatten();
        let own = provider.and_then(|provider| table.get_provider_offers(provider));
        let own = own.into_iter().flat_map(move |own| own.offers.range(from..));
        all.chain(own.map(|(_, offer)| offer)).copied()
    }

    pub(crate) fn summarize_offers(&self, provider: ProviderId) -> Option<OfferSummary> {
        let market = &self.state.market;
        let own = market.offers.get_provider_offers(provider)?;
        Some(OfferSummary {
            count: own.offers.len() as u32,
            accepted_count: own.accepted_count,
            digest: own.get_hashed_list().0,
            pending_deposit: market.get_pending_deposit(provider),
        })
    }

    /// Returns the offer that the acceptance is valid for, if its evidence is.
    pub(crate) fn find_accepted_offer(
        &self,
        provider: ProviderId,
        period: Period,
        &SlotAcceptance { slot, sequence, .. }: &SlotAcceptance,
    ) -> Result<Offer, Rejection> {
        let open_period = self.state.open_period.period;
        require(period <= open_period, Rejection::FuturePeriod)?;
        require(period == open_period, Rejection::TooLate)?;
        // A ledger that lags must not give a final rejection for an offer that others have certified.
        require(sequence < self.state.market.offers.next_sequence(), Rejection::FutureSequence)?;
        let offer = self.find_offer(slot, sequence).ok_or(Rejection::UnknownOffer)?;
        require(offer.provider == provider, Rejection::UnknownOffer)?;
        Ok(offer)
    }

    pub(crate) fn build_offer_statement(&self, offer: &Offer, period: Period) -> Statement {
        let omits_tuple_leaf = self.omits_tuple_leaf(period);
        Statement { omits_tuple_leaf, ..offer.to_statement(&self.epoch, period) }
    }

    pub(crate) fn check_acceptance(
        &self,
        provider: ProviderId,
        period: Period,
        acceptance: &SlotAcceptance,
    ) -> Result<AssumedCheck, Rejection> {
        if period.checked_add(1) == Some(self.state.open_period.period) {
            return self.check_closed_acceptance(provider, period, acceptance);
        }
        let offer = self.find_accepted_offer(provider, period, acceptance)?;
        let check = if offer.is_accepted {
            ItemCheck::Decided(ItemResult::Applied)
        } else if self.covers_another_slot(provider) {
            ItemCheck::Admissible { deadline_round: self.get_status().deadline_round }
        } else {
            ItemCheck::Decided(ItemResult::Rejected { reason: Rejection::InsufficientCollateral })
        };
        Ok((check, Some(self.build_offer_statement(&offer, period))))
    }

    /// Checks an acceptance for the `period` that closed last. An offer ends when it takes effect, so
    /// the slot's owner shows the result. No owner may get `too_late`, or it would not prove the slot.
    fn check_closed_acceptance(
        &self,
        provider: ProviderId,
        period: Period,
        &SlotAcceptance { slot, sequence, .. }: &SlotAcceptance,
    ) -> Result<AssumedCheck, Rejection> {
        let market = &self.state.market;
        require(self.accounts.get_owner(slot) == Some(provider), Rejection::TooLate)?;
        // An owner that has accepted its slot again after a release leaves no trace.
        require(market.previous_owners().contains_key(&slot), Rejection::Undecided)?;
        let (content, origin) = (market.get_content(slot), OfferOrigin::Market);
        let offer = Offer { slot, content, provider, sequence, origin, is_accepted: true };
        Ok((
            ItemCheck::Decided(ItemResult::Applied),
            Some(self.build_offer_statement(&offer, period)),
        ))
    }

    /// Counts an acceptance that was valid before its commit, if its offer still exists and the
    /// collateral covers it.
    pub(crate) fn apply_acceptance(&mut self, slot: SlotId, sequence: u64) {
        let offer = self.find_offer(slot, sequence);
        if offer.is_some_and(|offer| self.covers_another_slot(offer.provider)) {
            self.state.market.offers.set_accepted(&mut self.accounts, slot, true);
        }
    }

    fn find_offer(&self, slot: SlotId, sequence: u64) -> Option<Offer> {
        self.get_offer(slot).filter(|offer| offer.sequence == sequence)
    }

    /// Runs after an epoch's closing checkpoint. The period that it has opened belongs to a version
    /// that requires acceptance and collateral, whether or not the closing epoch does.
    pub(crate) fn close_market_epoch(&mut self) {
        if !self.epoch.config().requires_acceptance {
            self.revert_unaccepted_assignments();
        }
        if !self.epoch.config().requires_collateral {
            self.release_uncovered_slots();
        }
    }

    /// Turns the assignments and moves that took effect when the open period opened into offers.
    fn revert_unaccepted_assignments(&mut self) {
        let (market, accounts) = (&mut self.state.market, &mut self.accounts);
        let mut owners = market.previous_owners().clone();
        owners.retain(|&slot, _| accounts.get_owner(slot).is_some());
        market
            .revoke_slots(accounts, self.epoch.limits(), owners, OfferOrigin::Market, |_, _| true);
    }
}
