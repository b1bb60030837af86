//! The operations that a provider signs for itself.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use proofledger_types::api::Rejection;
use proofledger_types::{
    Account, KeyOwner, MAX_PROVIDER_OPERATIONS_PER_PERIOD, MAX_RELEASED_SLOTS, Maintenance, Period,
    ProviderAction, ProviderId, ProviderLifecycle, ProviderOperation, Round, SignedOperation,
    SlotId, is_valid_provider_url,
};

use crate::checks::require;
use crate::operation_log::{OperationLog, OperationTerms};
use crate::{ItemCheck, Ledger};

/// The providers that have used a sequence number.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct ProviderOperations(BTreeMap<ProviderId, ProviderEntry>);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct ProviderEntry {
    log: OperationLog,
    /// The period of the last operation, and the number of operations in it.
    usage: (Period, u32),
    maintenance: Option<Maintenance>,
    url: Option<String>,
}

impl ProviderEntry {
    fn count_operations(&self, period: Period) -> u32 {
        if self.usage.0 == period { self.usage.1 } else { 0 }
    }
}

impl ProviderOperations {
    /// Calls `read` with the entry of `provider`, or with an empty one.
    fn read_entry<T>(&self, provider: ProviderId, read: impl FnOnce(&ProviderEntry) -> T) -> T {
        match self.0.get(&provider) {
            Some(entry) => read(entry),
            None => read(&ProviderEntry::default()),
        }
    }

    fn get_maintenance(&self, provider: ProviderId) -> Option<Maintenance> {
        self.0.get(&provider)?.maintenance
    }

    pub fn get_url(&self, provider: ProviderId) -> Option<&String> {
        self.0.get(&provider)?.url.as_ref()
    }

    fn record_result(
        &mut self,
        operation: &ProviderOperation,
        period: Period,
        rejection: Option<Rejection>,
    ) {
        let entry = self.0.entry(operation.provider).or_default();
        entry.log.record_result(get_terms(operation), rejection);
        entry.usage = (period, entry.count_operations(period) + 1);
    }

    fn set_maintenance(&mut self, provider: ProviderId, maintenance: Maintenance) {
        self.0.entry(provider).or_default().maintenance = Some(maintenance);
    }
}

fn get_terms(operation: &ProviderOperation) -> OperationTerms {
    let &ProviderOperation { sequence, expiry_period, .. } = operation;
    OperationTerms { sequence, expiry_period, digest: operation.compute_digest() }
}

impl Ledger {
    pub(crate) fn get_lifecycle(&self, provider: ProviderId) -> ProviderLifecycle {
        let version5 = &self.state.version5;
        let keys = version5.keys.get_keys(KeyOwner::Account(Account::Provider(provider)));
        ProviderLifecycle {
            rotated_key: keys.last().copied(),
            releases: version5.releases.get_summary(provider),
            withdrawal: version5.withdrawals.get_request(provider),
            withdrawn_total: version5.withdrawals.get_total(provider),
            maintenance: version5.provider_operations.get_maintenance(provider),
        }
    }

    /// Returns the next sequence number of `provider`, and how many it can still use in this period.
    pub(crate) fn get_operation_allowance(&self, provider: ProviderId) -> (u64, u32) {
        let version5 = &self.state.version5;
        version5.provider_operations.read_entry(provider, |entry| {
            let used_count = entry.count_operations(self.state.open_period.period);
            let next_sequence = entry.log.get_next_sequence(version5.min_sequence);
            (next_sequence, MAX_PROVIDER_OPERATIONS_PER_PERIOD - used_count)
        })
    }

    pub(crate) fn is_in_maintenance(&self, provider: ProviderId, leader_round: Round) -> bool {
        let maintenance = self.state.version5.provider_operations.get_maintenance(provider);
        maintenance.is_some_and(|interval| interval.contains(leader_round))
    }

    pub(crate) fn check_provider_operation(
        &self,
        operation: &ProviderOperation,
    ) -> Result<ItemCheck, Rejection> {
        let table = &self.state.version5.provider_operations;
        let find_result = |entry: &ProviderEntry| entry.log.find_result(get_terms(operation));
        if let Some(result) = table.read_entry(operation.provider, find_result) {
            return Ok(ItemCheck::Decided(result));
        }
        self.check_provider_terms(operation)?;
        // The commit checks the action, and a rejection then uses the sequence.
        Ok(ItemCheck::Admissible { deadline_round: self.get_period_deadline() })
    }

    /// Applies an `operation` with the signature of its provider's current key.
    pub(crate) fn apply_provider_operation(&mut self, operation: &ProviderOperation) {
        if self.check_provider_terms(operation).is_err() {
            return;
        }
        let &ProviderOperation { provider, operation: ref action, .. } = operation;
        let rejection = self.check_provider_action(provider, action).err();
        let period = self.state.open_period.period;
        self.state.version5.provider_operations.record_result(operation, period, rejection);
        let effective = self.reduce_to_effect(provider, action, rejection.is_none());
        if rejection.is_none() {
            self.apply_provider_action(provider, &effective);
            self.accounts.edit_account(provider);
        }
        let key_index = self.get_current_key_index(KeyOwner::Account(Account::Provider(provider)));
        let signed = SignedOperation::Provider { provider, key_index, operation: effective };
        self.emit_operation(operation.sequence, signed, rejection);
    }

    /// Returns `action` with only the listed slots that it changes, in ascending order. The event log
    /// is kept for ever, so a provider must not be able to fill it with slots that are not its own.
    fn reduce_to_effect(
        &self,
        provider: ProviderId,
        action: &ProviderAction,
        is_valid: bool,
    ) -> ProviderAction {
        let list_slots = |has_notice: bool| {
            let is_changed = |&slot: &SlotId| {
                is_valid
                    && self.state.version5.releases.get_period(provider, slot).is_some()
                        == has_notice
            };
            Some(action.get_slots()?.iter().copied().filter(is_changed).sorted().dedup().collect())
        };
        match action {
            ProviderAction::ScheduleRelease { .. } => {
                ProviderAction::ScheduleRelease { slots: list_slots(false) }
            }
            ProviderAction::CancelRelease { .. } => {
                ProviderAction::CancelRelease { slots: list_slots(true) }
            }
            other => other.clone(),
        }
    }

    fn check_provider_terms(&self, operation: &ProviderOperation) -> Result<(), Rejection> {
        self.accounts.get_account(operation.provider).ok_or(Rejection::UnknownSigner)?;
        if let Some(slots) = operation.operation.get_slots() {
            require((1..=MAX_RELEASED_SLOTS).contains(&slots.len()), Rejection::InvalidProofCount)?;
        }
        if let ProviderAction::SetUrl { url: Some(url) } = &operation.operation {
            require(is_valid_provider_url(url), Rejection::InvalidUrl)?;
        }
        let (version5, period) = (&self.state.version5, self.state.open_period.period);
        version5.provider_operations.read_entry(operation.provider, |entry| {
            entry.log.check_terms(get_terms(operation), version5.min_sequence, period)?;
            let has_allowance = entry.count_operations(period) < MAX_PROVIDER_OPERATIONS_PER_PERIOD;
            require(has_allowance, Rejection::TooManyOperations)
        })
    }

    fn check_provider_action(
        &self,
        provider: ProviderId,
        action: &ProviderAction,
    ) -> Result<(), Rejection> {
        match *action {
            ProviderAction::ScheduleRelease { slots: Some(ref slots) } => {
                let is_owed = |&slot: &SlotId| self.accounts.get_owner(slot) == Some(provider);
                require(slots.iter().all(is_owed), Rejection::WrongProvider)
            }
            ProviderAction::ScheduleMaintenance { round_count } => {
                let period_rounds = self.epoch.parameters().period_rounds;
                let previous = self.state.version5.provider_operations.get_maintenance(provider);
                let min_start_round = previous.map(|it| it.get_next_start_round(period_rounds));
                let is_valid = (1..=period_rounds).contains(&round_count)
                    && min_start_round <= Some(self.get_maintenance_start());
                require(is_valid, Rejection::InvalidMaintenance)
            }
            _ => Ok(()),
        }
    }

    fn apply_provider_action(&mut self, provider: ProviderId, action: &ProviderAction) {
        match *action {
            ProviderAction::ScheduleRelease { ref slots } => {
                self.schedule_releases(provider, slots.as_deref());
            }
            ProviderAction::CancelRelease { ref slots } => {
                self.state.version5.releases.remove_slots(provider, slots.as_deref());
            }
            ProviderAction::RequestWithdrawal { amount } => {
                self.request_withdrawal(provider, amount)
            }
            ProviderAction::ScheduleMaintenance { round_count } => {
                let start_round = self.get_maintenance_start();
                let maintenance = Maintenance { start_round, end_round: start_round + round_count };
                self.state.version5.provider_operations.set_maintenance(provider, maintenance);
            }
            ProviderAction::SetUrl { ref url } => {
                let entries = &mut self.state.version5.provider_operations.0;
                entries.entry(provider).or_default().url.clone_from(url);
            }
        }
    }

    /// Returns the first round after the expiry of every challenge that this commit could file.
    fn get_maintenance_start(&self) -> Round {
        self.state.commit.leader_round + self.epoch.parameters().challenge_lifetime_rounds + 1
    }

    /// Returns the period that opens when `period_count` whole periods have followed the open one.
    pub(crate) fn get_period_after(&self, period_count: u32) -> Period {
        self.state.open_period.period.saturating_add(period_count + 1)
    }
}
