//! Who holds what, ordered so that the connection to displace is found in logarithmic time.
//!
//! A request changes the amounts several times, so the order is updated only when it is needed.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use proofledger_types::api::Account;
use tokio_util::sync::CancellationToken;

use super::Resource;
use super::client::{Client, ClientId, POOL_COUNT};
use super::credential_log::{CredentialLog, CredentialScope};
use super::handshakes::HandshakeTable;
use super::resources::ACCOUNT_ALLOWANCE_BYTES;

pub const RESOURCE_COUNT: usize = Resource::ALL.len();
/// Bounds the work of one update of the order.
const MAX_UNRANKED_CONNECTIONS: usize = 256;
/// Addresses with up to this many connections rank equally, so the oldest connection is displaced.
/// Otherwise a flood of addresses with one each would displace a client's second new connection
/// before its credential is read.
const MIN_RANKED_ADDRESS_CONNECTIONS: usize = 8;

pub type ConnectionId = u64;
/// A connection's usage of one resource. Of equal ones, the oldest is the largest.
type Holding = (usize, Reverse<ConnectionId>);
/// The usage per unit of weight above the unweighted amount, then the usage per account.
type Share = (u128, usize);

struct ConnectionEntry {
    client: Arc<Client>,
    /// The connection's own copy of `client`.
    client_cell: Arc<Mutex<Arc<Client>>>,
    /// Its client without a credential.
    address: ClientId,
    usage: [usize; RESOURCE_COUNT],
    /// The amounts that the rankings have.
    ranked_usage: [usize; RESOURCE_COUNT],
    is_unranked: bool,
    closed: CancellationToken,
}

impl ConnectionEntry {
    fn sum_memory_bytes(&self) -> usize {
        Resource::MEMORY.iter().map(|&resource| self.usage[resource as usize]).sum()
    }

    fn get_allowance_bytes(&self) -> usize {
        let is_first = self.usage[Resource::ExtraConnections as usize] == 0;
        if is_first && matches!(self.client.id, ClientId::Account(_)) {
            ACCOUNT_ALLOWANCE_BYTES
        } else {
            0
        }
    }
}

/// The usage of one resource.
#[derive(Default)]
struct Ranking {
    holdings: BTreeSet<(ClientId, Holding)>,
    /// Per pool, each client's share and largest holding.
    shares: [BTreeSet<(Share, Holding)>; POOL_COUNT],
    share_entries: HashMap<ClientId, (Share, Holding)>,
    pool_usages: [usize; POOL_COUNT],
}

pub struct UsageIndex {
    /// At most twice the clients that are connected or have used their request burst.
    clients: HashMap<ClientId, Arc<Client>>,
    length_after_pruning: usize,
    /// The one client that has each account's share, and that account's weight.
    holders: HashMap<Account, (ClientId, u32)>,
    pub credentials: CredentialLog,
    pub(super) handshakes: HandshakeTable,
    connections: HashMap<ConnectionId, ConnectionEntry>,
    /// The client and the former memory charges of each displaced connection, until it is dropped.
    unfreed: HashMap<ConnectionId, (Arc<Client>, usize)>,
    connection_count: ConnectionId,
    rankings: [Ranking; RESOURCE_COUNT],
    /// The connections whose usage has changed since it was ranked.
    unranked: Vec<ConnectionId>,
}

fn compute_share(client: &Client, resource: Resource, added_amount: usize) -> Share {
    let min_usage = match (client.id, resource) {
        (ClientId::Address(_), Resource::Connections | Resource::ExtraConnections) => {
            MIN_RANKED_ADDRESS_CONNECTIONS
        }
        _ => 0,
    };
    let usage = (client.get_usage(resource) + added_amount).max(min_usage);
    let account_count = client.count_accounts();
    let weighted_usage = usage.saturating_sub(resource.get_unweighted_amount() * account_count);
    (client.divide_by_weight(weighted_usage as u128), usage.div_ceil(account_count))
}

impl UsageIndex {
    pub(super) fn new(handshakes: HandshakeTable) -> Self {
        let (clients, length_after_pruning, holders, credentials, connections) = Default::default();
        let (unfreed, connection_count, rankings, unranked) = Default::default();
        Self {
            clients,
            length_after_pruning,
            holders,
            credentials,
            handshakes,
            connections,
            unfreed,
            connection_count,
            rankings,
            unranked,
        }
    }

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

    pub fn get_pool_usage(&self, client: ClientId, resource: Resource) -> usize {
        self.rankings[resource as usize].pool_usages[client.get_pool_index()]
    }

    pub fn get_holder(&self, account: Account) -> Option<ClientId> {
        self.holders.get(&account).map(|&(holder, _)| holder)
    }

    /// `client_cell` holds the client of the connection's address, and follows each move.
    pub fn add_connection(
        &mut self,
        client_cell: Arc<Mutex<Arc<Client>>>,
        closed: CancellationToken,
    ) -> ConnectionId {
        self.connection_count += 1;
        let id = self.connection_count;
        let (usage, ranked_usage, is_unranked) = Default::default();
        let client = client_cell.lock().clone();
        let address = client.id;
        let entry = ConnectionEntry {
            client,
            client_cell,
            address,
            usage,
            ranked_usage,
            is_unranked,
            closed,
        };
        self.connections.insert(id, entry);
        self.update_usage(id, Resource::Connections, |_| 1);
        self.update_usage(id, Resource::ExtraConnections, |_| 1);
        id
    }

    /// Releases all that the connection holds. Later updates of it do nothing.
    pub fn close_connection(&mut self, id: ConnectionId) {
        self.handshakes.remove_handshake(id);
        let Some(ConnectionEntry { client, usage, .. }) = self.connections.get(&id) else { return };
        let byte_count = usage[Resource::MemoryBytes as usize];
        if byte_count > 0 {
            client.input_gate.add_unfreed_bytes(byte_count);
            self.unfreed.insert(id, (client.clone(), byte_count));
        }
        self.release_resources(id);
        self.connections.remove(&id).inspect(|entry| entry.closed.cancel());
    }

    /// Forgets a connection whose tasks have all ended.
    pub fn remove_connection(&mut self, id: ConnectionId) {
        self.close_connection(id);
        if let Some((client, byte_count)) = self.unfreed.remove(&id) {
            client.input_gate.record_freed_bytes(byte_count);
        }
    }

    /// Makes a connection that the handshake table has an ordinary one.
    pub fn release_handshake(&mut self, id: ConnectionId) {
        if self.handshakes.remove_handshake(id) {
            self.update_usage(id, Resource::ExtraConnections, |_| 1);
        }
    }

    pub fn move_connection(&mut self, id: ConnectionId, client: &Arc<Client>) {
        let Some(usage) = self.connections.get(&id).map(|entry| entry.usage) else { return };
        self.release_resources(id);
        self.connections.entry(id).and_modify(|entry| {
            (entry.client, *entry.client_cell.lock()) = (client.clone(), client.clone());
        });
        for resource in Resource::ALL.into_iter().filter(|&kind| kind != Resource::MemoryBytes) {
            self.update_usage(id, resource, |_| usage[resource as usize]);
        }
    }

    /// Moves the connections of `account` that are outside `scope` back to their addresses, and
    /// returns those clients.
    pub fn restrict_account(
        &mut self,
        account: Account,
        scope: CredentialScope,
    ) -> Vec<Arc<Client>> {
        self.update_rankings();
        let (client, holdings) =
            (ClientId::Account(account), &self.rankings[Resource::Connections as usize].holdings);
        let range = (client, (1, Reverse(ConnectionId::MAX)))..=(client, (1, Reverse(0)));
        let ids = holdings.range(range).map(|&(_, (_, Reverse(id)))| id);
        let mut outside = Vec::from_iter(ids.map(|id| (id, self.connections[&id].address)));
        outside.retain(|&(id, address)| !scope.contains(id, address));
        let move_to_address = |(id, address)| {
            let client = self.get_client(address);
            self.update_usage(id, Resource::ExtraConnections, |_| 1);
            self.move_connection(id, &client);
            client
        };
        outside.into_iter().map(move_to_address).collect()
    }

    /// Forgets the credentials of `account`, and takes its share from its holder and its connections.
    /// Returns the clients whose usage has grown or whose limits have fallen.
    pub fn revoke_account(&mut self, account: Account) -> Vec<Arc<Client>> {
        self.credentials.remove_account(account);
        let mut clients = self.restrict_account(account, CredentialScope::Nobody);
        clients.extend(self.remove_holder(account));
        clients
    }

    fn remove_holder(&mut self, account: Account) -> Option<Arc<Client>> {
        let (holder, weight) = self.holders.remove(&account)?;
        let holder = self.clients[&holder].clone();
        holder.accounts.lock().remove(&account);
        holder.weight.fetch_sub(weight.into(), Relaxed);
        self.update_shares(&holder);
        Some(holder)
    }

    fn release_resources(&mut self, id: ConnectionId) {
        Resource::ALL.into_iter().for_each(|resource| self.update_usage(id, resource, |_| 0));
        self.update_rankings();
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
        let pool_usage = &mut ranking.pool_usages[client.id.get_pool_index()];
        *pool_usage = *pool_usage + new_amount - old_amount;
        let client_usage = client.get_usage(resource) + new_amount - old_amount;
        client.usage[resource as usize].store(client_usage, Relaxed);
        if !std::mem::replace(&mut entry.is_unranked, true) {
            self.unranked.push(id);
            if self.unranked.len() == MAX_UNRANKED_CONNECTIONS {
                self.update_rankings();
            }
        }
        if Resource::MEMORY.contains(&resource) || resource == Resource::ExtraConnections {
            self.derive_memory_bytes(id);
        }
    }

    /// It is not generic, which ends the recursion of [`Self::update_usage`].
    fn derive_memory_bytes(&mut self, id: ConnectionId) {
        let entry = &self.connections[&id];
        let byte_count = entry.sum_memory_bytes().saturating_sub(entry.get_allowance_bytes());
        self.update_usage(id, Resource::MemoryBytes, |_| byte_count);
    }

    /// Returns the memory that the connection can add before its [`Resource::MemoryBytes`] grow.
    pub fn get_unused_allowance(&self, id: ConnectionId) -> usize {
        let entry = self.connections.get(&id);
        entry
            .map_or(0, |entry| entry.get_allowance_bytes().saturating_sub(entry.sum_memory_bytes()))
    }

    fn update_rankings(&mut self) {
        for id in self.unranked.drain(..) {
            let entry = self.connections.get_mut(&id).expect("closing ranks a connection");
            for (resource, ranking) in Resource::ALL.into_iter().zip(&mut self.rankings) {
                let [old_holding, new_holding] = [entry.ranked_usage, entry.usage]
                    .map(|usage| (entry.client.id, (usage[resource as usize], Reverse(id))));
                if old_holding != new_holding {
                    ranking.holdings.remove(&old_holding);
                    ranking
                        .holdings
                        .extend((entry.usage[resource as usize] > 0).then_some(new_holding));
                    ranking.update_share(&entry.client, resource);
                }
            }
            (entry.ranked_usage, entry.is_unranked) = (entry.usage, false);
        }
    }

    /// Gives `client` the share of `account`, and returns the holder that loses it. An account with
    /// connections of its own keeps its share, so no set of credentials is worth more than their sum.
    pub fn assign_account(
        &mut self,
        account: Account,
        weight: u32,
        client: &Client,
    ) -> Option<Arc<Client>> {
        let owner = self.clients.get(&ClientId::Account(account));
        if owner.is_some_and(|owner| {
            owner.id != client.id && owner.get_usage(Resource::Connections) > 0
        }) {
            return None;
        }
        let previous = self.remove_holder(account);
        self.holders.insert(account, (client.id, weight));
        client.accounts.lock().insert(account);
        client.weight.fetch_add(weight.into(), Relaxed);
        self.update_shares(client);
        previous.filter(|holder| holder.id != client.id)
    }

    fn update_shares(&mut self, client: &Client) {
        // A share that is computed between two rankings could outlast a change that is undone.
        self.update_rankings();
        for (resource, ranking) in Resource::ALL.into_iter().zip(&mut self.rankings) {
            ranking.update_share(client, resource);
        }
    }

    /// Returns the connection of `client` that holds the most of `resource`.
    pub fn find_largest(&mut self, client: ClientId, resource: Resource) -> Option<Holding> {
        self.update_rankings();
        self.rankings[resource as usize].find_largest(client)
    }

    /// Returns the largest connection of the client that is furthest above its share, unless
    /// `client` would be further above its own with `amount` more of `resource`.
    pub fn find_victim(
        &mut self,
        client: &Client,
        resource: Resource,
        amount: usize,
    ) -> Option<ConnectionId> {
        self.update_rankings();
        let (ranking, own_pool) = (&self.rankings[resource as usize], client.id.get_pool_index());
        let pool = (0..POOL_COUNT).max_by_key(|&pool| {
            (ranking.pool_usages[pool] + amount * usize::from(pool == own_pool), pool == own_pool)
        })?;
        let &(share, (_, Reverse(id))) = ranking.shares[pool].last()?;
        if matches!(resource, Resource::Connections | Resource::ExtraConnections)
            && matches!(self.connections[&id].client.id, ClientId::Address(_))
        {
            // The newest quarter may be about to show credentials, however many an address has.
            let last_old_id = self.connection_count - ranking.pool_usages[pool] as u64 / 4;
            let mut oldest_ids = ranking.shares[pool].iter().rev().map(|&(_, (_, id))| id.0);
            return oldest_ids.find(|&id| id <= last_old_id).or(Some(id));
        }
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

    fn update_share(&mut self, client: &Client, resource: Resource) {
        let entry = self
            .find_largest(client.id)
            .map(|holding| (compute_share(client, resource, 0), holding));
        let shares = &mut self.shares[client.id.get_pool_index()];
        if let Some(old_entry) = self.share_entries.remove(&client.id) {
            shares.remove(&old_entry);
        }
        shares.extend(entry);
        self.share_entries.extend(entry.map(|entry| (client.id, entry)));
    }
}
