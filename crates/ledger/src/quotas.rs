//! The quotas that the market has changed since a customer's registration.
//!
//! A quota changes only between periods, because `quota_exceeded` is final for its period.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::CustomerId;
use proofledger_types::api::Quota;

use crate::Ledger;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Quotas {
    current: BTreeMap<CustomerId, Quota>,
    next: BTreeMap<CustomerId, Quota>,
}

impl Quotas {
    pub fn schedule_quota(&mut self, customer: CustomerId, quota: Quota) {
        self.next.insert(customer, quota);
    }

    /// Makes the scheduled quotas effective, between two periods.
    pub fn apply_schedule(&mut self) {
        self.current.append(&mut self.next);
    }
}

impl Ledger {
    /// Returns the quota of `customer` in the open period, if it is registered.
    pub(crate) fn get_quota(&self, customer: CustomerId) -> Option<Quota> {
        let challenge_quota = self.state.market.get_customer(customer)?.challenge_quota;
        let changed = self.state.version5.quotas.current.get(&customer).copied();
        changed.or(Some(Quota { challenge_quota, extent_quota: 0 }))
    }

    pub(crate) fn get_next_quota(&self, customer: CustomerId) -> Option<Quota> {
        self.state.version5.quotas.next.get(&customer).copied().or_else(|| self.get_quota(customer))
    }
}
