//! Divides the memory for challenges among the customers.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use proofledger_types::CustomerId;

/// The fraction of the limit, as a divisor, that is reserved in equal shares.
const RESERVE_DIVISOR: usize = 4;

/// A count of challenges for each customer that has any.
#[derive(Default)]
pub struct CustomerUsage(HashMap<CustomerId, usize>);

impl CustomerUsage {
    /// Returns whether `customer` may add to `total_count` retained challenges.
    ///
    /// A customer always gets its reserved share. Beyond it, a customer may hold as many challenges
    /// as the unreserved part still has room for. So the largest holder is refused first, and leaves
    /// half of the room that it found.
    pub fn has_capacity(
        &self,
        customer: CustomerId,
        customer_count: u32,
        total_count: usize,
        limit: usize,
    ) -> bool {
        let reserved_count = limit / RESERVE_DIVISOR;
        let reserved_share = (reserved_count / customer_count as usize).max(1);
        let free_count = (limit - reserved_count).saturating_sub(total_count);
        total_count < limit && self.get_count(customer) < reserved_share.max(free_count)
    }

    pub fn get_count(&self, customer: CustomerId) -> usize {
        self.0.get(&customer).copied().unwrap_or(0)
    }

    pub fn add_challenge(&mut self, customer: CustomerId) {
        *self.0.entry(customer).or_default() += 1;
    }

    pub fn remove_challenge(&mut self, customer: CustomerId) {
        if let Entry::Occupied(entry) = self.0.entry(customer).and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
    }
}
