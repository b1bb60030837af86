//! Start-time fair queueing: first among the pools, then among the clients of a pool.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{MappedMutexGuard, MutexGuard};

use super::client::{Client, ClientId, POOL_COUNT};

/// Orders the waiters of one client.
pub type Ticket = u64;

#[derive(Default)]
struct Pool {
    /// The position of the pool among the pools.
    virtual_time: u128,
    /// The virtual time at which its last work started. An idle client saves nothing beyond it.
    clock: u128,
    /// Each key of `waiters` in this pool, with a lower bound on its virtual time.
    order: BTreeSet<(u128, Ticket, ClientId)>,
}

/// Every waiter holds a reservation, so the resource limits bound the queue.
pub struct FairQueue<T> {
    name: &'static str,
    pools: [Pool; POOL_COUNT],
    clock: u128,
    waiters: HashMap<ClientId, (Arc<Client>, BTreeMap<Ticket, T>)>,
    next_ticket: Ticket,
}

fn lock_virtual_time<'a>(client: &'a Client, name: &'static str) -> MappedMutexGuard<'a, u128> {
    MutexGuard::map(client.virtual_times.lock(), |times| {
        let index = times.iter().position(|entry| entry.0 == name).unwrap_or_else(|| {
            times.push((name, 0));
            times.len() - 1
        });
        &mut times[index].1
    })
}

impl<T> FairQueue<T> {
    pub fn new(name: &'static str) -> Self {
        Self { name, pools: Default::default(), clock: 0, waiters: HashMap::new(), next_ticket: 0 }
    }

    pub fn create_ticket(&mut self) -> Ticket {
        self.next_ticket += 1;
        self.next_ticket
    }

    pub fn charge_time(&mut self, client: &Client, duration: Duration) {
        let pool = &mut self.pools[client.id.get_pool_index()];
        self.clock = self.clock.max(pool.virtual_time);
        pool.virtual_time = self.clock + duration.as_nanos();
        let mut virtual_time = lock_virtual_time(client, self.name);
        let earliest_time = pool.order.first().map_or(u128::MAX, |entry| entry.0);
        pool.clock = pool.clock.max(earliest_time.min(*virtual_time));
        let (cost, is_new) = (client.divide_by_weight(duration.as_nanos()), *virtual_time == 0);
        *virtual_time = pool.clock.max(*virtual_time) + cost;
        // Otherwise a stream of new addresses would hold the clock, and starve all earlier clients.
        if is_new {
            pool.clock += cost / (pool.order.len() as u128 + 1);
        }
    }

    pub fn insert_waiter(&mut self, client: &Arc<Client>, ticket: Ticket, waiter: T) {
        let (_, waiters) = self.waiters.entry(client.id).or_insert_with(|| {
            let pool = &mut self.pools[client.id.get_pool_index()];
            pool.order.insert((pool.clock, ticket, client.id));
            (client.clone(), BTreeMap::new())
        });
        waiters.insert(ticket, waiter);
    }

    pub fn remove_waiter(&mut self, client: &Client, ticket: Ticket) -> Option<T> {
        self.waiters.get_mut(&client.id)?.1.remove(&ticket)
    }

    /// Removes the oldest waiter of the client that is furthest below its share.
    pub fn pop_waiter(&mut self) -> Option<T> {
        loop {
            let pools = self.pools.iter_mut().filter(|pool| !pool.order.is_empty());
            let pool = pools.min_by_key(|pool| pool.virtual_time)?;
            let &(lower_bound, ticket, id) = pool.order.first()?;
            let (client, waiters) = self.waiters.get_mut(&id)?;
            let virtual_time = *lock_virtual_time(client, self.name);
            if waiters.is_empty() {
                pool.order.pop_first();
                self.waiters.remove(&id);
            } else if virtual_time > lower_bound {
                pool.order.pop_first();
                pool.order.insert((virtual_time, ticket, id));
            } else {
                return waiters.pop_first().map(|(_, waiter)| waiter);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::atomic::Ordering::Relaxed;

    use proofledger_types::ProviderId;
    use proofledger_types::api::Account;

    use super::*;

    fn create_stranger(bits: u32) -> Arc<Client> {
        Client::new(ClientId::Address(Ipv4Addr::from_bits(bits).into())).into()
    }

    #[test]
    fn time_is_shared_equally_by_pool_and_then_by_weight() {
        let providers = [1, 9].map(|weight| {
            let client = Client::new(ClientId::Account(Account::Provider(ProviderId(weight))));
            client.weight.store(weight, Relaxed);
            (Arc::new(client), 1)
        });
        let strangers = (0..200).map(|bits| (create_stranger(bits), 5));
        let clients: Vec<_> = providers.into_iter().chain(strangers).collect();
        let (mut queue, mut used_ms) = (FairQueue::new("test"), vec![0; clients.len()]);
        for (index, (client, _)) in clients.iter().enumerate() {
            queue.insert_waiter(client, 0, index);
        }
        while used_ms.iter().sum::<u64>() < 20_000 {
            let index = queue.pop_waiter().unwrap();
            let (client, cost_ms) = &clients[index];
            used_ms[index] += cost_ms;
            queue.charge_time(client, Duration::from_millis(*cost_ms));
            queue.insert_waiter(client, 0, index);
        }
        let expected_ms = [1000, 9000].into_iter().chain([50; 200]);
        assert!(expected_ms.zip(&used_ms).all(|(ms, &used)| used.abs_diff(ms) <= 5), "{used_ms:?}");
    }

    #[test]
    fn a_light_client_precedes_those_that_use_whole_slices() {
        let mut queue = FairQueue::new("test");
        let clients: Vec<_> = (0..200).map(create_stranger).collect();
        for (index, ticket) in itertools::iproduct!(1..200, 0..100) {
            queue.insert_waiter(&clients[index], ticket, index);
        }
        for _ in 0..300 {
            for index in [(); 10].map(|()| queue.pop_waiter().unwrap()) {
                queue.charge_time(&clients[index], Duration::from_micros(200 + index as u64));
            }
        }
        queue.insert_waiter(&clients[0], 100, 0);
        assert!((0..3).any(|_| {
            let index = queue.pop_waiter().unwrap();
            queue.charge_time(&clients[index], Duration::from_millis(2));
            index == 0
        }));
    }

    #[test]
    fn a_stream_of_new_addresses_does_not_starve_a_known_one() {
        let (mut queue, known) = (FairQueue::new("test"), create_stranger(0));
        queue.insert_waiter(&known, 0, known.clone());
        for bits in 1..10 {
            let stranger = create_stranger(bits);
            queue.insert_waiter(&stranger, 0, stranger.clone());
        }
        let served = (10..1010).filter(|&bits| {
            let client = queue.pop_waiter().unwrap();
            queue.charge_time(&client, Duration::from_millis(1));
            let next = if client.id == known.id { client } else { create_stranger(bits) };
            queue.insert_waiter(&next, bits.into(), next.clone());
            next.id == known.id
        });
        assert!(served.count() >= 40);
    }
}
