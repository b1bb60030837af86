//! Limits the connections, and shares them fairly.
//!
//! A connection belongs to its source address until it has sent an authorized request, and then to
//! that request's signer. Each kind has its own limit, so strangers take nothing from a running download.
//! Above a limit, the owner with the most connections loses its oldest one.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use proofledger_types::Account;
use tokio_util::sync::CancellationToken;

use crate::metrics::Metrics;

const MAX_ANONYMOUS_CONNECTIONS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Owner {
    Source(IpAddr),
    Signer(Account),
}

/// The connections of one kind, by their order of arrival.
#[derive(Default)]
struct Pool(BTreeMap<u64, (Owner, CancellationToken)>);

impl Pool {
    fn count_connections(&self) -> HashMap<Owner, usize> {
        let mut counts = HashMap::new();
        self.0.values().for_each(|&(owner, _)| *counts.entry(owner).or_default() += 1);
        counts
    }

    /// Closes the oldest connection of an owner with the most, if that has at least `min_count`.
    fn evict_connection(&mut self, min_count: usize) -> bool {
        let counts = self.count_connections();
        let max_count = counts.values().copied().fold(min_count, usize::max);
        let mut evicted = self.0.extract_if(.., |_, (owner, _)| counts[owner] == max_count);
        evicted.next().map(|(_, (_, token))| token.cancel()).is_some()
    }
}

#[derive(Default)]
struct Pools {
    anonymous: Pool,
    authorized: Pool,
    next_id: u64,
}

pub(super) struct ConnectionTable {
    pools: Mutex<Pools>,
    max_authorized_count: usize,
    metrics: Metrics,
}

/// Dropping it removes the connection from the table.
pub(super) struct ConnectionHandle {
    table: Arc<ConnectionTable>,
    id: u64,
    eviction: CancellationToken,
    is_authorized: AtomicBool,
}

impl ConnectionTable {
    pub fn new(max_authorized_count: usize, metrics: &Metrics) -> Arc<Self> {
        Arc::new(Self { pools: Mutex::default(), max_authorized_count, metrics: metrics.clone() })
    }

    /// Always succeeds, so that idle connections cannot lock a customer out.
    pub fn insert_connection(self: &Arc<Self>, source: IpAddr) -> ConnectionHandle {
        let source = match source.to_canonical() {
            // One subscriber can have a whole /48.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 80 << 80).into(),
            address => address,
        };
        let (mut pools, eviction) = (self.pools.lock(), CancellationToken::new());
        let id = pools.next_id;
        pools.next_id += 1;
        pools.anonymous.0.insert(id, (Owner::Source(source), eviction.clone()));
        if pools.anonymous.0.len() > MAX_ANONYMOUS_CONNECTIONS {
            pools.anonymous.evict_connection(1);
        }
        ConnectionHandle { table: self.clone(), id, eviction, is_authorized: false.into() }
    }
}

impl ConnectionHandle {
    pub async fn run_until_evicted<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        self.eviction.run_until_cancelled(future).await
    }

    pub fn is_authorized(&self) -> bool {
        self.is_authorized.load(Relaxed)
    }

    /// Gives the connection to `signer`. Fails at the limit, unless another signer would still have
    /// as many connections after losing one, because two signers would otherwise evict each other.
    #[must_use]
    pub fn authorize_connection(&self, signer: Account) -> bool {
        if self.is_authorized() {
            return true;
        }
        let (Pools { anonymous, authorized, .. }, owner) =
            (&mut *self.table.pools.lock(), Owner::Signer(signer));
        if authorized.0.len() >= self.table.max_authorized_count {
            let own_count = authorized.count_connections().get(&owner).copied().unwrap_or(0);
            if !authorized.evict_connection(own_count + 2) {
                return false;
            }
        }
        anonymous.0.remove(&self.id);
        authorized.0.insert(self.id, (owner, self.eviction.clone()));
        self.table.metrics.retrieval_connections.set(authorized.0.len() as u64);
        self.is_authorized.store(true, Relaxed);
        true
    }
}

impl Drop for ConnectionHandle {
    fn drop(&mut self) {
        let Pools { anonymous, authorized, .. } = &mut *self.table.pools.lock();
        anonymous.0.remove(&self.id);
        authorized.0.remove(&self.id);
        self.table.metrics.retrieval_connections.set(authorized.0.len() as u64);
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::CustomerId;

    use super::*;

    fn connect(table: &Arc<ConnectionTable>, host: u8) -> ConnectionHandle {
        table.insert_connection([127, 0, 0, host].into())
    }

    fn count_open(handles: &[ConnectionHandle]) -> usize {
        handles.iter().filter(|handle| !handle.eviction.is_cancelled()).count()
    }

    #[test]
    fn flood_from_one_address_evicts_only_its_own_connections() {
        let table = ConnectionTable::new(4, &Metrics::default());
        let others = [connect(&table, 1), connect(&table, 2)];
        assert!(others[1].authorize_connection(Account::Customer(CustomerId(0))));
        let flood = Vec::from_iter((0..1000).map(|_| connect(&table, 2)));
        assert_eq!((count_open(&others), count_open(&flood)), (2, MAX_ANONYMOUS_CONNECTIONS - 1));
    }

    #[test]
    fn signers_converge_to_equal_shares() {
        let table = ConnectionTable::new(7, &Metrics::default());
        let connect_signer = |customer| {
            let handles = (0..20).map(|_| connect(&table, 1));
            let signer = Account::Customer(CustomerId(customer));
            Vec::from_iter(handles.filter(|handle| handle.authorize_connection(signer)))
        };
        let [first, second] = [0, 1].map(connect_signer);
        assert_eq!([count_open(&first), count_open(&second)], [4, 3]);
        assert!(connect_signer(0).is_empty() && connect_signer(1).is_empty());
        drop(second);
        assert_eq!(connect_signer(0).len(), 3);
    }
}
