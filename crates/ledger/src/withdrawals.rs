//! The collateral that providers take out.
//!
//! A requested amount stays in the collateral, where slashes reach it. At maturity the ledger keeps
//! back one slash for everything that can still be slashed, so no delay of a certificate or a deadline
//! lets a miss escape.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Amount, EventBody, PendingWithdrawal, Period, ProviderId, SlotId, WithdrawnTotal,
};

use crate::Ledger;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Withdrawals {
    requests: BTreeMap<ProviderId, PendingWithdrawal>,
    /// The totals that are not 0.
    totals: BTreeMap<ProviderId, Amount>,
    /// The greatest total that the authority has set for each provider in the open period.
    pending_totals: BTreeMap<ProviderId, Amount>,
}

impl Withdrawals {
    pub fn get_request(&self, provider: ProviderId) -> Option<PendingWithdrawal> {
        self.requests.get(&provider).copied()
    }

    pub fn get_requested_amount(&self, provider: ProviderId) -> Amount {
        self.get_request(provider).map_or(Amount(0), |request| request.amount)
    }

    pub fn get_total(&self, provider: ProviderId) -> Amount {
        self.totals.get(&provider).copied().unwrap_or_default()
    }
}

impl Ledger {
    /// Replaces the request of `provider`. An `amount` of 0 only cancels it.
    pub(crate) fn request_withdrawal(&mut self, provider: ProviderId, amount: Amount) {
        let period = self.get_period_after(self.epoch.parameters().get_unbonding_periods());
        let requests = &mut self.state.version5.withdrawals.requests;
        match amount {
            Amount(0) => requests.remove(&provider),
            _ => requests.insert(provider, PendingWithdrawal { amount, period }),
        };
    }

    pub(crate) fn schedule_withdrawn_total(&mut self, total: WithdrawnTotal) {
        let pending_totals = &mut self.state.version5.withdrawals.pending_totals;
        let pending = pending_totals.entry(total.provider).or_default();
        *pending = total.withdrawn_total.max(*pending);
    }

    /// Raises the totals that the authority has set, after the deposits of the period that opens.
    pub(crate) fn raise_withdrawn_totals(&mut self) {
        for (provider, total) in take(&mut self.state.version5.withdrawals.pending_totals) {
            let withdrawals = &mut self.state.version5.withdrawals;
            let amount = total.saturating_sub(withdrawals.get_total(provider));
            if amount > 0 {
                withdrawals.requests.remove(&provider);
                self.add_withdrawal(provider, amount);
            }
        }
    }

    /// Pays the requests that mature with the period that has just opened.
    pub(crate) fn pay_withdrawals(&mut self) {
        let period = self.state.open_period.period;
        let requests = &mut self.state.version5.withdrawals.requests;
        let matured = BTreeMap::from_iter(requests.extract_if(.., |_, it| it.period <= period));
        if matured.is_empty() {
            return;
        }
        let mut exposures = self.list_earlier_exposures(|provider| matured.contains_key(&provider));
        for (provider, request) in matured {
            let owed_count = self.accounts.edit_account(provider).owed_slots.len() as u64;
            let owed_amount = self.get_reserved_amount(period).saturating_mul(owed_count);
            let reserved_amount = (exposures.remove(&provider).into_iter().flatten())
                .map(|(_, period)| self.get_reserved_amount(period))
                .fold(owed_amount, Amount::saturating_add);
            let account = self.accounts.edit_account(provider);
            let free_amount = (account.collateral)
                .saturating_sub(self.state.slasher.get_debt(provider))
                .saturating_sub(reserved_amount);
            let max_amount = Amount::MAX - self.state.version5.withdrawals.get_total(provider);
            let payment = request.amount.min(free_amount).min(max_amount);
            if payment > 0 {
                self.add_withdrawal(provider, payment);
            }
        }
    }

    /// Returns what a withdrawal keeps back for one slot in `period`.
    fn get_reserved_amount(&self, period: Period) -> Amount {
        let (config, slasher) = (self.epoch.config(), &self.state.slasher);
        let amount = match config.judges_by_period && period < self.state.open_period.period {
            true => slasher.get_period_amount(config, period),
            false => self.get_covering_slash_amount(),
        };
        slasher.iter_unsettled_amounts().fold(amount, Amount::max)
    }

    /// Returns the (slot, period) pairs of closed periods for which each included provider can still
    /// be slashed: those with a miss that waits for its slash, or with an unanswered challenge.
    fn list_earlier_exposures(
        &self,
        is_included: impl Fn(ProviderId) -> bool,
    ) -> BTreeMap<ProviderId, BTreeSet<(SlotId, Period)>> {
        let (slasher, challenges) = (&self.state.slasher, &self.state.challenges);
        let mut exposures = BTreeMap::<_, BTreeSet<_>>::new();
        for (slot, period, provider) in
            slasher.iter_pending_misses().chain(challenges.iter_unanswered())
        {
            if is_included(provider) && !slasher.is_slashed(slot, period) {
                exposures.entry(provider).or_default().insert((slot, period));
            }
        }
        exposures
    }

    /// Adds `amount` to the total of `provider`. What its collateral lacks becomes debt.
    fn add_withdrawal(&mut self, provider: ProviderId, amount: Amount) {
        let account = self.accounts.edit_account(provider);
        let taken_amount = amount.min(account.collateral);
        account.collateral -= taken_amount;
        let added_debt = amount - taken_amount;
        self.state.slasher.add_debt(provider, added_debt);
        let withdrawn_total = self.state.version5.withdrawals.get_total(provider) + amount;
        self.state.version5.withdrawals.totals.insert(provider, withdrawn_total);
        self.emit_event(EventBody::Withdrawal { provider, amount, withdrawn_total, added_debt });
    }
}
