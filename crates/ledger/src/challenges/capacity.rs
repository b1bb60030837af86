//! Divides the memory for challenges, and the openings of each provider, among the customers.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use foldhash::HashMap;
use proofledger_types::CustomerId;

/// The fraction of the limit, as a divisor, that is reserved in equal shares.
const RESERVE_DIVISOR: usize = 4;

/// A count of challenges for each key that has any.
#[derive(Default)]
pub struct Usage<K>(HashMap<K, usize>);

pub type CustomerUsage = Usage<CustomerId>;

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
}

impl<K: Eq + Hash> Usage<K> {
    pub fn get_count(&self, key: K) -> usize {
        self.0.get(&key).copied().unwrap_or(0)
    }

    pub fn add_challenge(&mut self, key: K) {
        *self.0.entry(key).or_default() += 1;
    }

    pub fn remove_challenge(&mut self, key: K) {
        if let Entry::Occupied(entry) = self.0.entry(key).and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
    }
}

/// One of the customers that share a limit.
#[derive(Clone, Copy)]
pub struct Filer {
    pub customer: CustomerId,
    /// Its index among those customers, in ascending order.
    pub index: u32,
    pub customer_count: u32,
}

/// The openings of each scope, such as a provider, whose first challenge has not closed, answered or
/// not. Those of protocol version 1 are left out.
#[derive(Default)]
pub struct UnclosedOpenings<S> {
    by_scope: Usage<S>,
    /// By the customer of the first challenge.
    by_creator: Usage<(S, CustomerId)>,
}

impl<S: Copy + Eq + Hash> UnclosedOpenings<S> {
    pub fn count_openings(&self, scope: S) -> usize {
        self.by_scope.get_count(scope)
    }

    /// Returns whether `customer` may start another opening of `scope`, of which `total_count` count.
    ///
    /// A reserve above `limit` goes to the customers that have started few, so that a provider
    /// cannot have one customer fill the limit and so exclude the others. Many customers can fill
    /// that too, so a second reserve goes to one group of customers in each response window.
    pub fn has_capacity(
        &self,
        scope: S,
        Filer { customer, index, customer_count }: Filer,
        (total_count, limit): (usize, usize),
        window_index: u64,
    ) -> bool {
        let reserved_count = limit / RESERVE_DIVISOR;
        if total_count < limit {
            return true;
        }
        let own_count = self.by_creator.get_count((scope, customer));
        if total_count < limit + reserved_count {
            return own_count < (reserved_count / customer_count as usize).max(1);
        }
        // The openings of the previous group are still unclosed, so a group gets half of the reserve.
        let group_count = u64::from(customer_count).div_ceil((reserved_count as u64 / 2).max(1));
        total_count < limit + 2 * reserved_count
            && own_count == 0
            && u64::from(index) % group_count == window_index % group_count
    }

    pub fn add_opening(&mut self, scope: S, creator: CustomerId) {
        self.by_scope.add_challenge(scope);
        self.by_creator.add_challenge((scope, creator));
    }

    pub fn remove_opening(&mut self, scope: S, creator: CustomerId) {
        self.by_scope.remove_challenge(scope);
        self.by_creator.remove_challenge((scope, creator));
    }
}
