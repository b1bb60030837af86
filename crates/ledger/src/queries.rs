//! Read-only views of the ledger.

use proofledger_types::api::{
    ChallengeInfo, CustomerAccount, LedgerStatus, ProviderAccount, Quota, SlotInfo,
};
use proofledger_types::{Account, ChallengeId, CustomerId, KeyOwner, ProviderId, SlotId};

use crate::Ledger;

impl Ledger {
    pub fn get_status(&self) -> LedgerStatus {
        let state = &self.state;
        LedgerStatus {
            commit_index: state.commit.index,
            commit_digest: state.commit.digest,
            commit_round: state.commit.leader_round,
            commit_time_ms: state.commit.time_ms,
            checkpoint_index: state.checkpoint_index,
            settled_checkpoint_index: state.slasher.settled_index(),
            period: state.open_period.period,
            period_seed: state.open_period.seed,
            deadline_round: self.get_period_deadline(),
            postponed_rounds: state.postponed_rounds,
            closed_round: self.get_closed_round(),
            saturated_rounds: state.overload.saturated_rounds,
            grace_end_round: self.get_grace_end_round(),
            is_paused: self.is_saturated(),
            owed_count: self.accounts.owed_count(),
            proved_count: self.accounts.proved_count(),
            provider_count: state.market.count_providers(),
            customer_count: state.market.count_customers(),
            slot_count: state.market.count_slots(),
            challenge_count: state.challenges.get_next_id().0,
            closed_challenge_count: state.challenges.closed_end().0,
            slash_count: state.slasher.slash_count(),
            market_sequence: state.market.next_sequence(),
        }
    }

    pub fn get_provider(&self, provider: ProviderId) -> Option<ProviderAccount> {
        let account = self.accounts.get_account(provider)?;
        let offers = self.state.market.offers.get_provider_offers(provider);
        let (next_sequence, remaining_operation_count) = self.get_operation_allowance(provider);
        Some(ProviderAccount {
            provider,
            public_key: self
                .get_current_key(KeyOwner::Account(Account::Provider(provider)))?
                .public_key,
            collateral: account.collateral,
            period: self.state.open_period.period,
            owed_count: account.owed_slots.len() as u32,
            proved_count: account.proved_count,
            open_challenge_count: account.open_challenge_count,
            offer_count: offers.map_or(0, |own| own.offers.len() as u32),
            pending_deposit: self.state.market.get_pending_deposit(provider),
            debt: self.state.slasher.get_debt(provider),
            lifecycle: self.get_lifecycle(provider),
            next_sequence,
            remaining_operation_count,
            url: self.state.version5.provider_operations.get_url(provider).cloned(),
        })
    }

    pub fn get_customer(&self, customer: CustomerId) -> Option<CustomerAccount> {
        let open_period = &self.state.open_period;
        let filed_count = open_period.challenge_counts.get(customer.to_usize()).copied();
        let key = self.get_current_key(KeyOwner::Account(Account::Customer(customer)))?;
        let Quota { challenge_quota, extent_quota } = self.get_quota(customer)?;
        Some(CustomerAccount {
            customer,
            public_key: key.public_key,
            key_index: key.key_index,
            challenge_quota,
            extent_quota,
            remaining_extent_count: self.count_remaining_extents(customer),
            next_quota: self.get_next_quota(customer),
            period: open_period.period,
            filed_count: filed_count.unwrap_or(0),
            remaining_count: filed_count.map_or(0, |count| challenge_quota.saturating_sub(count)),
        })
    }

    pub fn get_slot(&self, slot: SlotId) -> Option<SlotInfo> {
        let (market, open_period) = (&self.state.market, &self.state.open_period);
        let provider = self.accounts.get_owner(slot);
        let offer = self.get_offer(slot);
        let accepted_provider = offer.filter(|offer| offer.is_accepted).map(|offer| offer.provider);
        let release_period = self.get_release_period(slot);
        let kept_provider = provider.filter(|_| release_period != Some(open_period.period + 1));
        (slot.0 < market.count_slots()).then(|| SlotInfo {
            slot,
            content: market.get_content(slot),
            period: open_period.period,
            provider,
            next_provider: accepted_provider.or(market
                .pending_owners()
                .get(&slot)
                .copied()
                .unwrap_or(kept_provider)),
            offer,
            release_period,
            customer: self.state.version5.slot_customers.get_customer(slot),
            next_customer: self.state.version5.slot_customers.get_next_customer(slot),
            proof_scheme: Some(self.epoch.get_slot_scheme(slot)),
            is_proved: open_period.proved.contains(slot.to_usize()),
        })
    }

    /// Returns a challenge until at least `challenge_retention_rounds` after its close.
    pub fn get_challenge(&self, id: ChallengeId) -> Option<ChallengeInfo> {
        let challenge = self.state.challenges.get_challenge(id)?;
        Some(ChallengeInfo {
            terms: challenge.terms,
            content: self.state.market.get_content(challenge.terms.slot),
            provider: challenge.provider,
            period: challenge.period,
            deadline_round: challenge
                .get_deadline(self.epoch.parameters(), &self.get_challenge_clock()),
            is_answered: challenge.is_answered,
        })
    }

    /// Iterates in ascending order, starting at `from`, over the slots that `provider` owes in the
    /// open period, proved or not.
    pub fn iter_owed_slots(
        &self,
        provider: ProviderId,
        from: SlotId,
    ) -> impl Iterator<Item = SlotInfo> {
        let account = self.accounts.get_account(provider);
        let slots = account.map_or(&[][..], |account| &account.owed_slots);
        let start = slots.partition_point(|&slot| slot < from);
        slots[start..].iter().filter_map(|&slot| self.get_slot(slot))
    }

    /// Iterates in ascending order, starting at `from`, over the first challenge of each opening
    /// that `provider` has yet to answer.
    pub fn iter_open_challenges(
        &self,
        provider: ProviderId,
        from: ChallengeId,
    ) -> impl Iterator<Item = ChallengeInfo> {
        self.state.challenges.iter_open(provider, from).filter_map(|id| self.get_challenge(id))
    }

    /// Iterates from `from` over the slot and customer of each challenge whose deadline has not passed.
    pub fn iter_unclosed_challenges(
        &self,
        from: ChallengeId,
    ) -> impl Iterator<Item = (ChallengeId, SlotId, Option<CustomerId>)> {
        self.state.challenges.iter_unclosed(from)
    }

    /// Iterates by `sequence` over those of [`Self::iter_open_challenges`] that have their seed.
    pub fn iter_seeded_challenges(
        &self,
        provider: ProviderId,
        from_sequence: u64,
    ) -> impl Iterator<Item = ChallengeInfo> {
        let identifiers = self.state.challenges.iter_seeded(provider, from_sequence);
        identifiers.filter_map(|id| self.get_challenge(id))
    }
}
