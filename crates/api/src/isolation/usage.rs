//! Who holds what, ordered so that the connection to displace is found in logarithmic time.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use proofledger_types::api::Account;
use tokio_util::sync::CancellationToken;

use super::Resource;
use super::client::{Client, ClientId, POOL_COUNT};

pub const RESOURCE_COUNT: usize = Resource::ALL.len();

pub type ConnectionId = u64;
/// A connection's usage of one resource. Of equal ones, the oldest is the largest.
type Holding = (usize, Reverse<ConnectionId>);
/// The usage per unit of weight above the unweighted amount, then the usage per account.
type Share = (u128, usize);

struct ConnectionEntry {
    client: Arc<Client>,
    usage: [usize; RESOURCE_COUNT],
    closed: CancellationToken,
}

/// The usage of one resource.
#[derive(Default)]
struct Ranking {
    holdings: BTreeSet<(ClientId, Holding)>,
    /// Per pool, each client's share and largest holding.
    shares: [BTreeSet<(Share, Holding)>; POOL_COUNT],
    pool_usages: [usize; POOL_COUNT],
}

#[derive(Default)]
pub struct UsageIndex {
    /// At most twice the clients that are connected or have used their request burst.
    clients: HashMap<ClientId, Arc<Client>>,
    length_after_pruning: usize,
    /// The one client that has each account's share, and that account's weight.
    holders: HashMap<Account, (ClientId, u32)>,
    connections: HashMap<ConnectionId, ConnectionEntry>,
    connection_count: ConnectionId,
    rankings: [Ranking; RESOURCE_COUNT],
}

fn compute_share(client: &Client, resource: Resource, added_amount: usize) -> Share {
    let (usage, account_count) =
        (client.get_usage(resource) + added_amount, client.count_accounts());
    let weighted_usage = usage.saturating_sub(resource.get_unweighted_amount() * account_count);
    (client.divide_by_weight(weighted_usage as u128), usage.div_ceil(account_count))
}

impl UsageIndex {
    pub fn get_client(&mut self, id: ClientId) -> Arc<Client> {
        if self.clients.len() > 2 * self.length_after_pruning {
            // An entry outlives its connections, so that reconnecting does not reset the rate limit.
            let now = Instant::now();
            self.clients.retain(|_, client| {
                let is_used = Arc::strong_count(client) > 1 || *client.replenished_at.lock() > now;
                if !is_used {
                    for account in client.accounts.lock().iter() {
                        self.holders.remove(account);
                    }
                }
                is_used
            });
            self.length_after_pruning = self.clients.len();
        }
        self.clients.entry(id).or_insert_with(|| Client::new(id).into()).clone()
    }

    #[cfg(test)]
    pub fn count_clients(&self) -> usize {
        self.clients.len()
    }

    pub fn get_total(&self, resource: Resource) -> usize {
        self.rankings[resource as usize].pool_usages.iter().sum()
    }

    pub fn get_holder(&self, account: Account) -> Option<ClientId> {
        self.holders.get(&account).map(|&(holder, _)| holder)
    }

    pub fn add_connection(
        &mut self,
        client: Arc<Client>,
        closed: CancellationToken,
    ) -> ConnectionId {
        self.connection_count += 1;
        let id = self.connection_count;
        self.connections.insert(id, ConnectionEntry { client, usage: Default::default(), closed });
        self.update_usage(id, Resource::Connections, |_| 1);
        id
    }

    /// Releases all that the connection holds. Later updates of it do nothing.
    pub fn close_connection(&mut self, id: ConnectionId) {
        Resource::ALL.into_iter().for_each(|resource| self.update_usage(id, resource, |_| 0));
        self.connections.remove(&id).inspect(|entry| entry.closed.cancel());
    }

    pub fn move_connection(&mut self, id: ConnectionId, client: &Arc<Client>) {
        let Some(usage) = self.connections.get(&id).map(|entry| entry.usage) else { return };
        Resource::ALL.into_iter().for_each(|resource| self.update_usage(id, resource, |_| 0));
        self.connections.entry(id).and_modify(|entry| entry.client = client.clone());
        for resource in Resource::ALL {
            self.update_usage(id, resource, |_| usage[resource as usize]);
        }
    }

    pub fn update_usage(
        &mut self,
        id: ConnectionId,
        resource: Resource,
        update: impl FnOnce(usize) -> usize,
    ) {
        let Some(entry) = self.connections.get_mut(&id) else { return };
        let old_amount = entry.usage[resource as usize];
        let new_amount = update(old_amount);
        if new_amount == old_amount {
            return;
        }
        entry.usage[resource as usize] = new_amount;
        let (client, ranking) = (&entry.client, &mut self.rankings[resource as usize]);
        ranking.remove_share(client, resource);
        ranking.holdings.remove(&(client.id, (old_amount, Reverse(id))));
        ranking.holdings.extend((new_amount > 0).then_some((client.id, (new_amount, Reverse(id)))));
        let pool_usage = &mut ranking.pool_usages[client.id.get_pool_index()];
        *pool_usage = *pool_usage + new_amount - old_amount;
        let client_usage = client.get_usage(resource) + new_amount - old_amount;
        client.usage[resource as usize].store(client_usage, Relaxed);
        ranking.insert_share(client, resource);
    }

    /// Gives `client` the share of `account`, and takes it from its previous holder. So no set of
    /// credentials is worth more than the sum of its accounts.
    pub fn assign_account(&mut self, account: Account, weight: u32, client: &Client) {
        if let Some((holder, old_weight)) = self.holders.insert(account, (client.id, weight)) {
            let holder = self.clients[&holder].clone();
            self.change_share(&holder, || {
                holder.accounts.lock().remove(&account);
                holder.weight.fetch_sub(old_weight.into(), Relaxed);
            });
        }
        self.change_share(client, || {
            client.accounts.lock().insert(account);
            client.weight.fetch_add(weight.into(), Relaxed);
        });
    }

    fn change_share(&mut self, client: &Client, change: impl FnOnce()) {
        for resource in Resource::ALL {
            self.rankings[resource as usize].remove_share(client, resource);
        }
        change();
        for resource in Resource::ALL {
            self.rankings[resource as usize].insert_share(client, resource);
        }
    }

    /// Returns the connection of `client` that holds the most of `resource`.
    pub fn find_largest(&self, client: ClientId, resource: Resource) -> Option<Holding> {
        self.rankings[resource as usize].find_largest(client)
    }

    /// Returns the largest connection of the client that is furthest above its share, unless
    /// `client` would be further above its own with `amount` more of `resource`.
    pub fn find_victim(
        &self,
        client: &Client,
        resource: Resource,
        amount: usize,
    ) -> Option<ConnectionId> {
        let (ranking, own_pool) = (&self.rankings[resource as usize], client.id.get_pool_index());
        let pool = (0..POOL_COUNT).max_by_key(|&pool| {
            (ranking.pool_usages[pool] + amount * usize::from(pool == own_pool), pool == own_pool)
        })?;
        let &(share, (_, Reverse(id))) = ranking.shares[pool].last()?;
        // A tie displaces the oldest, so that idle connections cannot keep out a new address.
        (pool != own_pool || share >= compute_share(client, resource, amount)).then_some(id)
    }
}

impl Ranking {
    fn find_largest(&self, client: ClientId) -> Option<Holding> {
        let &(holder, holding) =
            self.holdings.range(..=(client, (usize::MAX, Reverse(0)))).next_back()?;
        (holder == client).then_some(holding)
    }

    fn remove_share(&mut self, client: &Client, resource: Resource) {
        if let Some(holding) = self.find_largest(client.id) {
            let entry = (compute_share(client, resource, 0), holding);
            self.shares[client.id.get_pool_index()].remove(&entry);
        }
    }

    fn insert_share(&mut self, client: &Client, resource: Resource) {
        if let Some(holding) = self.find_largest(client.id) {
            let entry = (compute_share(client, resource, 0), holding);
            self.shares[client.id.get_pool_index()].insert(entry);
        }
    }
}
