//! Start-time fair queueing: first among the pools, then among the clients of a pool.
//!
//! A pool alternates between two orders, one by time per unit of weight and one by time per account.
//! So a large provider gets half of its proportional share, and a small one half of an equal share.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{MappedMutexGuard, MutexGuard};

use super::client::{ACCOUNT_POOL_COUNT, Client, ClientId, POOL_COUNT};

/// The time of handshakes counts once more for each this many waiting accounts, up to the maximum.
const ACCOUNTS_PER_COST_STEP: usize = 64;
const MAX_COST_FACTOR: usize = 16;

/// Orders the waiters of one client.
pub type Ticket = u64;

#[derive(Default)]
struct Order {
    /// The virtual time at which the last work started. An idle client saves nothing beyond it.
    clock: u128,
    /// Each key of `waiters` in this pool, with a lower bound on its virtual time.
    clients: BTreeSet<(u128, Ticket, ClientId)>,
    total_weight: u128,
}

#[derive(Default)]
struct Pool {
    /// The position of the pool among the pools.
    virtual_time: u128,
    orders: [Order; 2],
    next_order_index: usize,
}

struct WaitingClient<T> {
    client: Arc<Client>,
    /// Its entry in each order of its pool.
    entries: [(u128, Ticket, ClientId); 2],
    weights: [u128; 2],
    waiters: BTreeMap<Ticket, T>,
}

/// Every waiter holds a reservation, so the resource limits bound the queue.
pub struct FairQueue<T> {
    pub(super) name: &'static str,
    pools: [Pool; POOL_COUNT],
    /// By pool, the waiters that precede all its clients.
    preferred: [BTreeMap<Ticket, T>; POOL_COUNT],
    clock: u128,
    waiters: HashMap<ClientId, WaitingClient<T>>,
    next_ticket: Ticket,
}

fn lock_virtual_times<'a>(
    client: &'a Client,
    name: &'static str,
) -> MappedMutexGuard<'a, [u128; 2]> {
    MutexGuard::map(client.virtual_times.lock(), |times| {
        let index = times.iter().position(|entry| entry.0 == name).unwrap_or_else(|| {
            times.push((name, [0; 2]));
            times.len() - 1
        });
        &mut times[index].1
    })
}

/// Returns the weight of `client` in each order.
fn get_weights(client: &Client) -> [u128; 2] {
    [client.weight.load(Relaxed).max(1).into(), client.count_accounts() as u128]
}

impl Order {
    fn charge_time(&mut self, virtual_time: &mut u128, weight: u128, duration: Duration) {
        let earliest_time = self.clients.first().map_or(u128::MAX, |entry| entry.0);
        self.clock = self.clock.max(earliest_time.min(*virtual_time));
        let work = duration.as_nanos() << 32;
        *virtual_time = self.clock.max(*virtual_time) + work / weight;
        // The clock also moves at the rate of an exact fair share. Otherwise clients that keep
        // arriving at the clock would hold it, and starve all earlier ones.
        self.clock += work / (self.total_weight + weight);
    }
}

impl<T> FairQueue<T> {
    pub fn new(name: &'static str) -> Self {
        Self {
            name,
            pools: Default::default(),
            preferred: Default::default(),
            clock: 0,
            waiters: HashMap::new(),
            next_ticket: 0,
        }
    }

    pub fn create_ticket(&mut self) -> Ticket {
        self.next_ticket += 1;
        self.next_ticket
    }

    /// Each new connection adds requests. If those wait until their clients time out and connect again,
    /// the validator does nothing but handshakes. So handshakes get less time the more accounts wait.
    fn get_cost_factor(&self, client: &Client) -> u128 {
        if !client.id.is_handshake() {
            return 1;
        }
        let pools = self.pools[..ACCOUNT_POOL_COUNT].iter();
        let account_count: usize = pools.map(|pool| pool.orders[0].clients.len()).sum();
        (1 + account_count / ACCOUNTS_PER_COST_STEP).min(MAX_COST_FACTOR) as u128
    }

    /// Returns the index of the pool with waiters that is furthest below its share.
    fn find_next_pool(&self) -> Option<usize> {
        let has_waiters = |&index: &usize| {
            !self.pools[index].orders[0].clients.is_empty() || !self.preferred[index].is_empty()
        };
        (0..POOL_COUNT).filter(has_waiters).min_by_key(|&index| self.pools[index].virtual_time)
    }

    pub fn charge_time(&mut self, client: &Client, duration: Duration) {
        let (pool_index, cost_factor) = (client.id.get_pool_index(), self.get_cost_factor(client));
        let earliest_index = self.find_next_pool().unwrap_or(pool_index);
        let [earliest_time, own_time] =
            [earliest_index, pool_index].map(|index| self.pools[index].virtual_time);
        self.clock = self.clock.max(earliest_time.min(own_time));
        let pool = &mut self.pools[pool_index];
        pool.virtual_time = self.clock.max(own_time) + duration.as_nanos() * cost_factor;
        let weights = get_weights(client);
        let mut virtual_times = lock_virtual_times(client, self.name);
        for (index, order) in pool.orders.iter_mut().enumerate() {
            order.charge_time(&mut virtual_times[index], weights[index], duration);
        }
    }

    pub fn insert_waiter(&mut self, client: &Arc<Client>, ticket: Ticket, waiter: T) {
        let waiting = self.waiters.entry(client.id).or_insert_with(|| {
            let (pool, weights) =
                (&mut self.pools[client.id.get_pool_index()], get_weights(client));
            let entries = std::array::from_fn(|index| {
                let order = &mut pool.orders[index];
                order.total_weight += weights[index];
                order.clients.insert((order.clock, ticket, client.id));
                (order.clock, ticket, client.id)
            });
            WaitingClient { client: client.clone(), entries, weights, waiters: BTreeMap::new() }
        });
        waiting.waiters.insert(ticket, waiter);
    }

    /// Puts `waiter` before the ordinary ones of its pool, in which `ticket` must be unique.
    pub fn insert_preferred_waiter(&mut self, client: &Client, ticket: Ticket, waiter: T) {
        self.preferred[client.id.get_pool_index()].insert(ticket, waiter);
    }

    pub fn remove_waiter(&mut self, client: &Client, ticket: Ticket) -> Option<T> {
        let preferred = self.preferred[client.id.get_pool_index()].remove(&ticket);
        preferred.or_else(|| self.waiters.get_mut(&client.id)?.waiters.remove(&ticket))
    }

    /// Removes the oldest waiter of the client that is furthest below its share.
    pub fn pop_waiter(&mut self) -> Option<T> {
        loop {
            let pool_index = self.find_next_pool()?;
            if let Some((_, waiter)) = self.preferred[pool_index].pop_first() {
                return Some(waiter);
            }
            let pool = &mut self.pools[pool_index];
            let index = pool.next_order_index;
            let &(lower_bound, ticket, id) = pool.orders[index].clients.first()?;
            let WaitingClient { client, entries, weights, waiters } = self.waiters.get_mut(&id)?;
            let virtual_time = lock_virtual_times(client, self.name)[index];
            if waiters.is_empty() {
                for (index, order) in pool.orders.iter_mut().enumerate() {
                    order.clients.remove(&entries[index]);
                    order.total_weight -= weights[index];
                }
                self.waiters.remove(&id);
            } else if virtual_time > lower_bound {
                entries[index] = (virtual_time, ticket, id);
                pool.orders[index].clients.pop_first();
                pool.orders[index].clients.insert(entries[index]);
            } else {
                pool.next_order_index = 1 - index;
                return waiters.pop_first().map(|(_, waiter)| waiter);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use proofledger_types::ProviderId;
    use proofledger_types::api::Account;

    use super::*;

    fn create_stranger(bits: u32) -> Arc<Client> {
        Client::new(ClientId::Address(Ipv4Addr::from_bits(bits).into())).into()
    }

    #[test]
    fn time_is_shared_equally_by_pool_then_half_by_weight_and_half_equally() {
        let providers = [100_000, 1, 1, 1, 1].into_iter().zip(0..).map(|(weight, index)| {
            let client = Client::new(ClientId::Account(Account::Provider(ProviderId(index))));
            client.weight.store(weight, Relaxed);
            (Arc::new(client), 1)
        });
        let strangers = (0..200).map(|bits| (create_stranger(bits), 5));
        let clients: Vec<_> = providers.chain(strangers).collect();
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
        let expected_ms = [5000, 1250, 1250, 1250, 1250].into_iter().chain([50; 200]);
        assert!(expected_ms.zip(&used_ms).all(|(ms, &used)| used.abs_diff(ms) <= 5), "{used_ms:?}");
    }

    /// The server's threads run several waiters of one pool in a row.
    #[test]
    fn handshakes_get_less_time_the_more_accounts_wait() {
        for (account_count, expected_ratio) in [(1, 1), (200, 4), (5000, 16)] {
            let accounts = (0..account_count)
                .map(|index| ClientId::Account(Account::Provider(ProviderId(index))));
            let handshakes =
                (0..10).map(|bits| ClientId::Handshakes(Ipv4Addr::from_bits(bits).into()));
            let mut queue = FairQueue::new("test");
            for client in accounts.chain(handshakes).map(|id| Arc::new(Client::new(id))) {
                (0..4).for_each(|ticket| queue.insert_waiter(&client, ticket, client.clone()));
            }
            let mut handshake_count: u32 = 0;
            for ticket in (4..).step_by(4).take(1700) {
                for (client, offset) in
                    [(); 4].map(|()| queue.pop_waiter().unwrap()).iter().zip(0..)
                {
                    handshake_count += u32::from(client.id.is_handshake());
                    queue.charge_time(client, Duration::from_millis(1));
                    queue.insert_waiter(client, ticket + offset, client.clone());
                }
            }
            let expected_count = 6800 / (1 + expected_ratio);
            assert!(
                handshake_count.abs_diff(expected_count) <= 8,
                "{handshake_count}, expected {expected_count}"
            );
        }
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

    #[test]
    fn new_addresses_whose_first_poll_is_cheap_do_not_starve_a_known_one() {
        let (mut queue, known) = (FairQueue::new("test"), create_stranger(0));
        queue.charge_time(&known, Duration::from_millis(2));
        queue.insert_waiter(&known, 0, known.clone());
        let is_served = (1..100).any(|bits| {
            let stranger = create_stranger(bits);
            queue.charge_time(&stranger, Duration::from_micros(1));
            queue.insert_waiter(&stranger, 0, stranger.clone());
            let client = queue.pop_waiter().unwrap();
            queue.charge_time(&client, Duration::from_millis(2));
            client.id == known.id
        });
        assert!(is_served);
    }
}
