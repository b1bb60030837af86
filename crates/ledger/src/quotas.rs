//! The quotas that the market has changed since a customer's registration.
//!
//! A quota changes only between periods, because `quota_exceeded` is final for its period.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::CustomerId;
use proofledger_types::api::Quota;

use crate::Ledger;
use crate::challenges::Filer;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Quotas {
    current: BTreeMap<CustomerId, Quota>,
    next: BTreeMap<CustomerId, Quota>,
    /// The customers with an `extent_quota` in `current`, in ascending order, and the extents that each
    /// has challenged in the open period.
    extent_counts: Vec<(CustomerId, u32)>,
}

impl Quotas {
    pub fn schedule_quota(&mut self, customer: CustomerId, quota: Quota) {
        self.next.insert(customer, quota);
    }

    /// Makes the scheduled quotas effective, between two periods.
    pub fn apply_schedule(&mut self) {
        self.current.append(&mut self.next);
        let holders = self.current.iter().filter(|(_, quota)| quota.extent_quota > 0);
        self.extent_counts = holders.map(|(&customer, _)| (customer, 0)).collect();
    }

    fn find_holder_index(&self, customer: CustomerId) -> Option<usize> {
        self.extent_counts.binary_search_by_key(&customer, |entry| entry.0).ok()
    }

    /// Returns `customer` as one of those with an `extent_quota`, if it has one.
    pub fn find_extent_filer(&self, customer: CustomerId) -> Option<Filer> {
        let index = self.find_holder_index(customer)? as u32;
        Some(Filer { customer, index, customer_count: self.extent_counts.len() as u32 })
    }

    /// `customer` must have an `extent_quota`.
    pub fn add_filed_extent(&mut self, customer: CustomerId) {
        let index = self.find_holder_index(customer).expect("the customer has an extent_quota");
        self.extent_counts[index].1 += 1;
    }
}

impl Ledger {
    /// Returns the quota of `customer` in the open period, if it is registered.
    pub(crate) fn get_quota(&self, customer: CustomerId) -> Option<Quota> {
        let challenge_quota = self.state.market.get_customer(customer)?.challenge_quota;
        let changed = self.state.version5.quotas.current.get(&customer).copied();
        changed.or(Some(Quota { challenge_quota, extent_quota: 0 }))
    }

    /// Returns the extents that `customer` can still challenge in the open period.
    pub(crate) fn count_remaining_extents(&self, customer: CustomerId) -> u32 {
        let quotas = &self.state.version5.quotas;
        quotas.find_holder_index(customer).map_or(0, |index| {
            quotas.current[&customer].extent_quota - quotas.extent_counts[index].1
        })
    }

    pub(crate) fn get_next_quota(&self, customer: CustomerId) -> Option<Quota> {
        self.state.version5.quotas.next.get(&customer).copied().or_else(|| self.get_quota(customer))
    }
}
