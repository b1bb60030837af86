//! The model's rules from docs/reference/lifecycle.md.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_types::*;

use super::Model;

struct ModelWithdrawal {
    provider: ProviderId,
    amount: Amount,
    added_debt: Amount,
}

#[derive(Default)]
pub struct ModelLifecycle {
    /// Every key that any signer has had.
    keys: Vec<(KeyOwner, ListedKey)>,
    authority_keys: Vec<PublicKey>,
    threshold: usize,
    pub authority_sequence: u64,
    /// The signer and the period of every provider operation that has used a sequence number.
    operations: Vec<(ProviderId, Period)>,
    notices: BTreeMap<usize, (ProviderId, Period)>,
    requests: BTreeMap<ProviderId, PendingWithdrawal>,
    pending_totals: Vec<WithdrawnTotal>,
    withdrawals: Vec<ModelWithdrawal>,
    intervals: BTreeMap<ProviderId, Maintenance>,
    /// How often each rule has had an effect.
    pub effect_counts: BTreeMap<&'static str, u32>,
}

impl ModelLifecycle {
    pub fn new(market_key: PublicKey, registry: &Registry) -> Self {
        let mut lifecycle =
            Self { authority_keys: vec![market_key], threshold: 1, ..Self::default() };
        lifecycle.append_key(KeyOwner::Market, market_key, Round(0));
        for (provider, record) in (0..).map(ProviderId).zip(&registry.providers) {
            lifecycle.register_key(Account::Provider(provider), record.public_key);
        }
        for (customer, record) in (0..).map(CustomerId).zip(&registry.customers) {
            lifecycle.register_key(Account::Customer(customer), record.public_key);
        }
        lifecycle
    }

    pub fn count_effect(&mut self, rule: &'static str) {
        *self.effect_counts.entry(rule).or_default() += 1;
    }

    pub fn get_current_key(&self, owner: KeyOwner) -> Option<ListedKey> {
        self.keys.iter().rfind(|entry| entry.0 == owner).map(|entry| entry.1)
    }

    pub fn get_registered_key(&self, provider: ProviderId) -> Option<PublicKey> {
        let owner = KeyOwner::Account(Account::Provider(provider));
        self.keys.iter().find(|entry| entry.0 == owner).map(|entry| entry.1.public_key)
    }

    pub fn register_key(&mut self, account: Account, public_key: PublicKey) {
        self.append_key(KeyOwner::Account(account), public_key, Round(0));
    }

    fn append_key(&mut self, owner: KeyOwner, public_key: PublicKey, activated_round: Round) {
        let key_index = self.get_current_key(owner).map_or(0, |key| key.key_index + 1);
        self.keys.push((owner, ListedKey { public_key, key_index, activated_round }));
    }

    /// The histories derive every key from its owner, so only one role can have it.
    pub fn has_key(&self, public_key: PublicKey) -> bool {
        self.keys.iter().any(|entry| entry.1.public_key == public_key)
    }

    pub fn has_notice(&self, provider: ProviderId, slot: usize) -> bool {
        self.notices.get(&slot).is_some_and(|notice| notice.0 == provider)
    }

    pub fn get_requested_amount(&self, provider: ProviderId) -> Amount {
        self.requests.get(&provider).map_or(Amount(0), |request| request.amount)
    }

    fn iter_withdrawals(&self, provider: ProviderId) -> impl Iterator<Item = &ModelWithdrawal> {
        self.withdrawals.iter().filter(move |withdrawal| withdrawal.provider == provider)
    }

    fn sum_withdrawals(&self, provider: ProviderId) -> Amount {
        self.iter_withdrawals(provider).map(|withdrawal| withdrawal.amount).sum()
    }

    pub fn sum_added_debts(&self, provider: ProviderId) -> Amount {
        self.iter_withdrawals(provider).map(|withdrawal| withdrawal.added_debt).sum()
    }

    pub fn is_in_maintenance(&self, provider: ProviderId, round: Round) -> bool {
        let interval = self.intervals.get(&provider);
        interval.is_some_and(|it| it.start_round <= round && round < it.end_round)
    }

    pub fn summarize_provider(&self, provider: ProviderId) -> ProviderLifecycle {
        let own = self.notices.values().filter(|notice| notice.0 == provider);
        let mut periods = Vec::from_iter(own.map(|notice| notice.1));
        periods.sort();
        let key = self.get_current_key(KeyOwner::Account(Account::Provider(provider)));
        ProviderLifecycle {
            rotated_key: key.filter(|key| key.key_index > 0),
            releases: periods.first().map(|&first_period| ReleaseSummary {
                slot_count: periods.len() as u32,
                first_period,
                last_period: periods[periods.len() - 1],
            }),
            withdrawal: self.requests.get(&provider).copied(),
            withdrawn_total: self.sum_withdrawals(provider),
            maintenance: self.intervals.get(&provider).copied(),
        }
    }
}

impl Model {
    fn get_open_period(&self) -> Period {
        self.periods.len() as Period - 1
    }

    pub(super) fn is_authorized(&self, body: &SubmissionBody, key_index: KeyIndex) -> bool {
        let current = body.get_key_owner().and_then(|owner| self.lifecycle.get_current_key(owner));
        matches!(body, SubmissionBody::Proofs { .. } | SubmissionBody::Response { .. })
            || current.is_none_or(|key| key.key_index == key_index)
    }

    pub(super) fn rotate_key(&mut self, rotation: &KeyRotation) -> bool {
        let owner = KeyOwner::Account(rotation.account);
        let is_valid = self.lifecycle.get_current_key(owner).is_some_and(|current| {
            rotation.key_index == current.key_index + 1
                && rotation.approval.public_key == current.public_key
                && !self.lifecycle.has_key(rotation.public_key)
        });
        if is_valid {
            self.lifecycle.append_key(owner, rotation.public_key, self.round);
            self.lifecycle.count_effect("rotation");
        }
        is_valid
    }

    pub(super) fn apply_authority_operation(&mut self, signed: &AuthorityOperation) {
        let (period, state) = (self.get_open_period(), &mut self.lifecycle);
        let signers = BTreeSet::from_iter(signed.signatures.iter().map(|it| it.public_key));
        let added_keys = match &signed.operation {
            AuthorityAction::SetAuthority(Authority { public_keys, .. }) => {
                let keys = public_keys.iter().copied();
                keys.filter(|key| !state.authority_keys.contains(key)).collect()
            }
            &AuthorityAction::RotateMarketKey { public_key } => vec![public_key],
            _ => Vec::new(),
        };
        if signed.sequence != state.authority_sequence || period > signed.expiry_period {
            return;
        }
        if signers.iter().filter(|key| state.authority_keys.contains(key)).count() < state.threshold
            || added_keys.iter().any(|key| !signers.contains(key))
        {
            return state.count_effect("missing approval");
        }
        state.authority_sequence += 1;
        match &signed.operation {
            AuthorityAction::SetAuthority(Authority { threshold, public_keys })
                if BTreeSet::from_iter(public_keys).len() == public_keys.len()
                    && (1..=public_keys.len()).contains(&usize::from(*threshold)) =>
            {
                (state.threshold, state.authority_keys) =
                    ((*threshold).into(), public_keys.clone());
                state.count_effect("new authority");
            }
            &AuthorityAction::RotateMarketKey { public_key }
                if !state.has_key(public_key) && !state.authority_keys.contains(&public_key) =>
            {
                let replaced_key = state.get_current_key(KeyOwner::Market).unwrap().public_key;
                for key in state.authority_keys.iter_mut().filter(|key| **key == replaced_key) {
                    *key = public_key;
                }
                state.append_key(KeyOwner::Market, public_key, self.round);
                state.count_effect("new market key");
            }
            AuthorityAction::SetWithdrawnTotal { totals }
                if totals.iter().all(|it| it.provider.to_usize() < self.collateral.len()) =>
            {
                state.pending_totals.extend(totals);
            }
            &AuthorityAction::ProposeParameters(proposal) => self.propose_parameters(proposal),
            _ => {}
        }
    }

    pub(super) fn apply_provider_operation(&mut self, signed: &ProviderOperation) {
        let &ProviderOperation { provider, sequence, expiry_period, ref operation } = signed;
        let (period, owed_slots) = (self.get_open_period(), self.list_owed_slots(provider));
        let (parameters, state) = (&self.parameters, &mut self.lifecycle);
        let earlier = state.operations.iter().filter(|entry| entry.0 == provider);
        if operation.get_slots() == Some(&[])
            || sequence != earlier.clone().count() as u64
            || period > expiry_period
        {
            return;
        }
        if earlier.filter(|entry| entry.1 == period).count() == 16 {
            return state.count_effect("operation limit");
        }
        state.operations.push((provider, period));
        let slots = (operation.get_slots())
            .map_or(owed_slots.clone(), |slots| slots.iter().map(|slot| slot.to_usize()).collect());
        match *operation {
            ProviderAction::ScheduleRelease { .. } => {
                let release_period = period + 1 + parameters.exit_notice_periods.unwrap();
                if slots.iter().all(|slot| owed_slots.contains(slot)) {
                    for slot in slots {
                        state.notices.entry(slot).or_insert((provider, release_period));
                    }
                }
            }
            ProviderAction::CancelRelease { .. } => {
                state.notices.retain(|slot, notice| notice.0 != provider || !slots.contains(slot));
            }
            ProviderAction::RequestWithdrawal { amount } => {
                let period = period + 1 + parameters.unbonding_periods.unwrap();
                state.requests.insert(provider, PendingWithdrawal { amount, period });
                state.requests.retain(|_, request| request.amount > 0);
            }
            ProviderAction::SetUrl { .. } => {}
            ProviderAction::ScheduleMaintenance { round_count } => {
                let start_round = self.round + parameters.challenge_lifetime_rounds + 1;
                let is_early = |previous: &Maintenance| {
                    start_round < previous.start_round + 24 * parameters.period_rounds
                };
                if (1..=parameters.period_rounds).contains(&round_count)
                    && !state.intervals.get(&provider).is_some_and(is_early)
                {
                    let end_round = start_round + round_count;
                    state.intervals.insert(provider, Maintenance { start_round, end_round });
                }
            }
        }
    }

    pub(super) fn schedule_due_releases(&mut self) {
        let notices = self.lifecycle.notices.clone().into_iter();
        for (slot, _) in notices.filter(|(_, notice)| notice.1 as usize == self.periods.len()) {
            self.pending_owners.entry(slot).or_insert(None);
            self.lifecycle.count_effect("release");
        }
    }

    pub(super) fn raise_withdrawn_totals(&mut self) {
        for WithdrawnTotal { provider, withdrawn_total } in
            std::mem::take(&mut self.lifecycle.pending_totals)
        {
            let amount = withdrawn_total.saturating_sub(self.lifecycle.sum_withdrawals(provider));
            if amount > 0 {
                self.lifecycle.requests.remove(&provider);
                self.add_withdrawal(provider, amount);
                self.lifecycle.count_effect("raised total");
            }
        }
    }

    pub(super) fn remove_ended_notices(&mut self) {
        let (period, owners) = (self.get_open_period(), &self.periods.last().unwrap().owners);
        let notices = &mut self.lifecycle.notices;
        notices.retain(|&slot, notice| owners[slot] == Some(notice.0) && notice.1 > period);
    }

    pub(super) fn pay_withdrawals(&mut self) {
        let period = self.get_open_period();
        let matured = self.lifecycle.requests.extract_if(.., |_, it| it.period == period);
        for (provider, request) in Vec::from_iter(matured) {
            let owed = self.list_owed_slots(provider).into_iter();
            let mut pairs = BTreeSet::from_iter(owed.map(|slot| (SlotId(slot as u32), period)));
            let challenges = self.challenges[self.closed_challenge_count..].iter();
            let open = challenges.filter(|entry| entry.is_open && entry.miss.provider == provider);
            pairs.extend(open.map(|entry| (entry.miss.slot, entry.miss.period)));
            let misses = self.misses.iter().filter(|miss| miss.provider == provider);
            pairs.extend(misses.map(|miss| (miss.slot, miss.period)));
            for slash in &self.slashes {
                pairs.remove(&(slash.slot, slash.period));
            }
            let get_amount = |&(_, owed_period): &(SlotId, Period)| match owed_period == period {
                true => self.covering_amount,
                false => self.periods[owed_period as usize].parameters.slash_amount,
            };
            let retained_amount = pairs.iter().map(get_amount).sum::<Amount>()
                + self.sum_debts(provider, &self.slashes);
            let free_amount = self.collateral[provider.to_usize()].saturating_sub(retained_amount);
            self.add_withdrawal(provider, request.amount.min(free_amount));
            self.lifecycle.count_effect("withdrawal");
        }
    }

    fn add_withdrawal(&mut self, provider: ProviderId, amount: Amount) {
        let collateral = &mut self.collateral[provider.to_usize()];
        let added_debt = amount.saturating_sub(*collateral);
        *collateral -= amount - added_debt;
        self.lifecycle.withdrawals.push(ModelWithdrawal { provider, amount, added_debt });
    }
}
