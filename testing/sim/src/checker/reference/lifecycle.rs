//! The reference ledger's rules for keys, the authority and provider operations.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_types::*;

use super::{ItemKey, ReferenceLedger};

#[derive(Clone)]
pub struct Lifecycle {
    rotated_keys: BTreeMap<KeyOwner, Vec<ListedKey>>,
    pub authority: Authority,
    pub authority_sequence: u64,
    /// The sequence and the period of each provider's operations.
    operations: BTreeMap<ProviderId, Vec<(u64, Period)>>,
    /// The digests of the operations that have used a sequence, by provider. `None` is the authority.
    used_digests: BTreeMap<Option<ProviderId>, Vec<Digest>>,
    /// The least sequence of any operation, which a recovery raises.
    min_sequence: u64,
    /// The provider and the release period of each slot with a notice.
    notices: BTreeMap<SlotId, (ProviderId, Period)>,
    requests: BTreeMap<ProviderId, PendingWithdrawal>,
    pending_totals: Vec<WithdrawnTotal>,
    intervals: BTreeMap<ProviderId, Maintenance>,
}

impl Lifecycle {
    pub fn new(market_key: PublicKey) -> Self {
        Self {
            rotated_keys: BTreeMap::new(),
            authority: Authority { threshold: 1, public_keys: vec![market_key] },
            authority_sequence: 0,
            operations: BTreeMap::new(),
            used_digests: BTreeMap::new(),
            min_sequence: 0,
            notices: BTreeMap::new(),
            requests: BTreeMap::new(),
            pending_totals: Vec::new(),
            intervals: BTreeMap::new(),
        }
    }

    fn get_rotated_keys(&self, owner: KeyOwner) -> &[ListedKey] {
        self.rotated_keys.get(&owner).map_or(&[], Vec::as_slice)
    }

    pub fn get_key_index(&self, owner: KeyOwner) -> KeyIndex {
        self.get_rotated_keys(owner).len() as KeyIndex
    }

    pub fn get_next_sequence(&self, provider: ProviderId) -> u64 {
        let last = self.operations.get(&provider).and_then(|operations| operations.last());
        last.map_or(0, |&(sequence, _)| sequence + 1).max(self.min_sequence)
    }

    /// Returns whether the operation with `digest` is one of its signer's latest 16.
    pub fn is_result_retained(&self, digest: Digest) -> bool {
        let mut latest = self.used_digests.values().flat_map(|all| all.iter().rev().take(16));
        latest.any(|&retained| retained == digest)
    }

    pub(super) fn raise_sequences(&mut self, min_sequence: u64) {
        (self.min_sequence, self.authority_sequence) = (min_sequence, min_sequence);
    }

    pub(super) fn has_notice(&self, provider: ProviderId, slot: SlotId) -> bool {
        self.notices.get(&slot).is_some_and(|notice| notice.0 == provider)
    }

    pub(super) fn get_requested_amount(&self, provider: ProviderId) -> Amount {
        self.requests.get(&provider).map_or(Amount(0), |request| request.amount)
    }

    pub(super) fn is_in_maintenance(&self, provider: ProviderId, round: Round) -> bool {
        let interval = self.intervals.get(&provider);
        interval.is_some_and(|it| it.start_round <= round && round < it.end_round)
    }
}

impl ReferenceLedger {
    pub(super) fn find_key(&self, owner: KeyOwner, key_index: KeyIndex) -> Option<PublicKey> {
        if let Some(index) = usize::from(key_index).checked_sub(1) {
            return Some(self.lifecycle.get_rotated_keys(owner).get(index)?.public_key);
        }
        match owner {
            KeyOwner::Market => Some(self.chain.genesis().market_public_key),
            KeyOwner::Account(Account::Provider(provider)) => {
                self.provider_keys.get(provider.to_usize()).copied()
            }
            KeyOwner::Account(Account::Customer(customer)) => {
                self.customer_keys.get(customer.to_usize()).copied()
            }
        }
    }

    pub(super) fn append_key(&mut self, owner: KeyOwner, public_key: PublicKey) {
        let (key_index, activated_round) =
            (self.lifecycle.get_key_index(owner) + 1, self.last_commit.2);
        let keys = self.lifecycle.rotated_keys.entry(owner).or_default();
        keys.push(ListedKey { public_key, key_index, activated_round });
    }

    /// The clients' actions are valid, but a copy may lack a signature.
    pub(super) fn apply_authority_operation(&mut self, signed: &AuthorityOperation) {
        let signers = BTreeSet::from_iter(signed.signatures.iter().map(|it| it.public_key));
        let Authority { threshold, ref public_keys } = self.lifecycle.authority;
        let named_keys = match signed.operation {
            AuthorityAction::SetAuthority(ref authority) => authority.public_keys.clone(),
            AuthorityAction::RotateMarketKey { public_key } => vec![public_key],
            _ => Vec::new(),
        };
        if signed.sequence != self.lifecycle.authority_sequence
            || signed.expiry_period < self.period
            || (signed.operation.get_approving_committee())
                .is_some_and(|digest| digest != self.epoch.epoch_identity().committee_digest)
            || public_keys.iter().filter(|key| signers.contains(key)).count() < threshold.into()
            || !named_keys.iter().all(|key| public_keys.contains(key) || signers.contains(key))
        {
            return;
        }
        self.lifecycle.authority_sequence += 1;
        self.lifecycle.used_digests.entry(None).or_default().push(signed.compute_digest());
        self.effective_items.insert(ItemKey::SignedOperation(signed.compute_digest()));
        match signed.operation {
            AuthorityAction::SetAuthority(ref authority) => {
                self.lifecycle.authority = authority.clone();
            }
            AuthorityAction::RotateMarketKey { public_key } => {
                let key_index = self.lifecycle.get_key_index(KeyOwner::Market);
                let replaced_key = self.find_key(KeyOwner::Market, key_index);
                let keys = self.lifecycle.authority.public_keys.iter_mut();
                keys.filter(|key| Some(**key) == replaced_key).for_each(|key| *key = public_key);
                self.append_key(KeyOwner::Market, public_key);
            }
            AuthorityAction::SetWithdrawnTotal { ref totals } => {
                self.lifecycle.pending_totals.extend(totals);
            }
            AuthorityAction::ProposeCommittee(ref proposal) => {
                self.propose_committee(proposal.validators.clone());
            }
            AuthorityAction::ProposeParameters(proposal) => self.propose_parameters(proposal),
            AuthorityAction::CancelProposal { .. } => {
                unreachable!("no client sends {:?}", signed.operation)
            }
        }
    }

    pub(super) fn apply_provider_operation(&mut self, signed: &ProviderOperation) {
        let &ProviderOperation { provider, sequence, expiry_period, ref operation } = signed;
        let next_sequence = self.lifecycle.get_next_sequence(provider);
        let operations = self.lifecycle.operations.entry(provider).or_default();
        let used_count = operations.iter().filter(|entry| entry.1 == self.period).count();
        if sequence == next_sequence && self.period <= expiry_period && used_count < 16 {
            operations.push((sequence, self.period));
            let digests = self.lifecycle.used_digests.entry(Some(provider)).or_default();
            digests.push(signed.compute_digest());
            if self.apply_provider_action(provider, operation) {
                self.effective_items.insert(ItemKey::SignedOperation(signed.compute_digest()));
            }
        }
    }

    /// Returns false if `action` is rejected.
    fn apply_provider_action(&mut self, provider: ProviderId, action: &ProviderAction) -> bool {
        let owed_slots = self.list_owed_slots(provider);
        let slots = action.get_slots().unwrap_or(&owed_slots);
        let (parameters, state) = (self.epoch.parameters(), &mut self.lifecycle);
        match *action {
            ProviderAction::ScheduleRelease { .. } => {
                if !slots.iter().all(|slot| owed_slots.contains(slot)) {
                    return false;
                }
                let period = self.period + 1 + parameters.get_exit_notice_periods();
                slots
                    .iter()
                    .for_each(|&slot| _ = state.notices.entry(slot).or_insert((provider, period)));
            }
            ProviderAction::CancelRelease { .. } => {
                state.notices.retain(|slot, notice| notice.0 != provider || !slots.contains(slot));
            }
            ProviderAction::RequestWithdrawal { amount } => {
                let period = self.period + 1 + parameters.get_unbonding_periods();
                state.requests.insert(provider, PendingWithdrawal { amount, period });
                state.requests.retain(|_, request| request.amount > 0);
            }
            ProviderAction::SetUrl { .. } => {}
            ProviderAction::ScheduleMaintenance { round_count } => {
                let start_round = self.last_commit.2 + parameters.challenge_lifetime_rounds + 1;
                let is_early = |previous: &Maintenance| {
                    start_round < previous.start_round + 24 * parameters.period_rounds
                };
                if round_count > parameters.period_rounds
                    || state.intervals.get(&provider).is_some_and(is_early)
                {
                    return false;
                }
                let end_round = start_round + round_count;
                state.intervals.insert(provider, Maintenance { start_round, end_round });
            }
        }
        true
    }

    /// Lists the slots whose release period is the next one.
    pub(super) fn list_due_releases(&self) -> Vec<SlotId> {
        let notices = self.lifecycle.notices.iter();
        notices
            .filter_map(|(&slot, notice)| (notice.1 == self.period + 1).then_some(slot))
            .collect()
    }

    /// Runs at a period's close, after the deposits.
    pub(super) fn raise_withdrawn_totals(&mut self) {
        for WithdrawnTotal { provider, withdrawn_total } in
            std::mem::take(&mut self.lifecycle.pending_totals)
        {
            let amount = withdrawn_total.saturating_sub(self.market.get_withdrawn_total(provider));
            if amount > 0 {
                self.lifecycle.requests.remove(&provider);
                self.market.add_withdrawal(provider, amount);
            }
        }
    }

    /// Ends the notices and pays the withdrawals, once `period` and its owners are final.
    pub(super) fn settle_exits(&mut self) {
        self.lifecycle.notices.retain(|slot, &mut (provider, period)| {
            self.slots[slot.to_usize()].owner == Some(provider) && period > self.period
        });
        let matured = self.lifecycle.requests.extract_if(.., |_, it| it.period == self.period);
        for (provider, request) in Vec::from_iter(matured) {
            let owed = self.list_owed_slots(provider).into_iter().map(|slot| (slot, self.period));
            let challenges = self.challenges[self.closed_challenge_count..].iter();
            let open = challenges.filter(|it| !it.is_answered && it.miss.provider == provider);
            let pairs = owed.chain(open.map(|it| (it.miss.slot, it.miss.period))).collect();
            let amount = request.amount.min(self.compute_free_amount(provider, pairs));
            self.market.add_withdrawal(provider, amount);
        }
    }

    /// Returns the collateral and the lifecycle that the status of each provider must have.
    pub fn list_balances(&self) -> Vec<(Amount, ProviderLifecycle)> {
        let (state, providers) = (&self.lifecycle, (0..self.count_providers()).map(ProviderId));
        let build_balance = |provider| {
            let own = state.notices.values().filter(|notice| notice.0 == provider);
            let periods = own.map(|notice| notice.1);
            let releases = periods.clone().min().zip(periods.clone().max());
            let keys = state.get_rotated_keys(KeyOwner::Account(Account::Provider(provider)));
            let lifecycle = ProviderLifecycle {
                rotated_key: keys.last().copied(),
                releases: releases.map(|(first_period, last_period)| ReleaseSummary {
                    slot_count: periods.count() as u32,
                    first_period,
                    last_period,
                }),
                withdrawal: state.requests.get(&provider).copied(),
                withdrawn_total: self.market.get_withdrawn_total(provider),
                maintenance: state.intervals.get(&provider).copied(),
            };
            (self.market.get_collateral(provider), lifecycle)
        };
        providers.map(build_balance).collect()
    }
}
