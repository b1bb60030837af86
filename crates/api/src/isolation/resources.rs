//! Limits on each client and on all clients together. At a total limit, a client that is below its
//! share displaces a connection of the client that is furthest above its own.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use proofledger_types::api::Account;
use tokio_util::sync::CancellationToken;

use super::client::{Client, ClientId, POOL_COUNT};
use crate::ApiConfig;
use crate::error::{ApiResult, ErrorCode};

pub const RESOURCE_COUNT: usize = 4;

/// Something that a client holds for a while.
#[derive(Clone, Copy, PartialEq)]
pub enum Resource {
    Connections,
    Streams,
    SubmissionBytes,
    QueryBytes,
}

impl Resource {
    /// Returns the name of the setting, the total limit and the limit per client.
    fn get_limits(self, config: &ApiConfig) -> (&'static str, usize, usize) {
        match self {
            Self::Connections => (
                "max_connections",
                config.max_connections.get(),
                config.max_connections_per_client.get(),
            ),
            Self::Streams => ("max_streams", config.max_streams, config.max_streams_per_client),
            Self::SubmissionBytes | Self::QueryBytes => (
                "max_buffered_bytes",
                config.max_buffered_bytes,
                config.max_buffered_bytes_per_client,
            ),
        }
    }
}

type ConnectionId = u64;
type Usage = [usize; RESOURCE_COUNT];

struct ConnectionEntry {
    client: Arc<Client>,
    usage: Usage,
    closed: CancellationToken,
}

#[derive(Default)]
struct State {
    /// At most twice the clients that are connected or have used their request burst.
    clients: HashMap<ClientId, Arc<Client>>,
    length_after_pruning: usize,
    connections: HashMap<ConnectionId, ConnectionEntry>,
    connection_count: ConnectionId,
    pool_usages: [Usage; POOL_COUNT],
}

impl State {
    fn get_client(&mut self, id: ClientId) -> Arc<Client> {
        if self.clients.len() > 2 * self.length_after_pruning {
            // An entry outlives its connections, so that reconnecting does not reset the rate limit.
            let now = Instant::now();
            self.clients.retain(|_, client| {
                Arc::strong_count(client) > 1 || *client.replenished_at.lock() > now
            });
            self.length_after_pruning = self.clients.len();
        }
        self.clients.entry(id).or_insert_with(|| Client::new(id).into()).clone()
    }

    fn insert_connection(&mut self, id: ConnectionId, entry: ConnectionEntry) {
        for (index, amount) in entry.usage.into_iter().enumerate() {
            entry.client.usage[index].fetch_add(amount, Relaxed);
            self.pool_usages[entry.client.id.get_pool_index()][index] += amount;
        }
        self.connections.insert(id, entry);
    }

    fn remove_connection(&mut self, id: ConnectionId) -> Option<ConnectionEntry> {
        let entry = self.connections.remove(&id)?;
        for (index, amount) in entry.usage.into_iter().enumerate() {
            entry.client.usage[index].fetch_sub(amount, Relaxed);
            self.pool_usages[entry.client.id.get_pool_index()][index] -= amount;
        }
        Some(entry)
    }

    /// Does nothing if the connection was displaced.
    fn update_connection(&mut self, id: ConnectionId, update: impl FnOnce(&mut ConnectionEntry)) {
        if let Some(mut entry) = self.remove_connection(id) {
            update(&mut entry);
            self.insert_connection(id, entry);
        }
    }

    /// Returns the connection to close so that `client` can add `amount` of `resource`.
    fn find_victim(
        &self,
        client: &Client,
        resource: Resource,
        amount: usize,
    ) -> Option<ConnectionId> {
        let (index, own_pool) = (resource as usize, client.id.get_pool_index());
        let pool = (0..POOL_COUNT).max_by_key(|&pool| {
            (
                self.pool_usages[pool][index] + amount * usize::from(pool == own_pool),
                pool == own_pool,
            )
        })?;
        let get_share = |client: &Client, amount: usize| {
            client.divide_by_weight((client.usage[index].load(Relaxed) + amount) as u128)
        };
        let candidates = self.connections.iter().filter(|(_, entry)| {
            entry.usage[index] > 0 && entry.client.id.get_pool_index() == pool
        });
        let (share, _, Reverse(id)) = candidates
            .map(|(&id, entry)| (get_share(&entry.client, 0), entry.usage[index], Reverse(id)))
            .max()?;
        // A tie displaces the oldest, so that idle connections cannot keep out a new address.
        (pool != own_pool || share >= get_share(client, amount)).then_some(id)
    }
}

pub struct ResourceTable {
    config: ApiConfig,
    displaced_connections: Counter,
    state: Mutex<State>,
}

impl ResourceTable {
    pub fn new(config: ApiConfig, displaced_connections: Counter) -> Arc<Self> {
        Arc::new(Self { config, displaced_connections, state: Mutex::default() })
    }

    /// Registers a connection, which holds nothing until it reserves it.
    pub fn add_connection(self: &Arc<Self>, address: IpAddr) -> Arc<Connection> {
        let (mut state, closed) = (self.state.lock(), CancellationToken::new());
        state.connection_count += 1;
        let (id, client) =
            (state.connection_count, state.get_client(ClientId::from_address(address)));
        let usage = Usage::default();
        state.insert_connection(
            id,
            ConnectionEntry { client: client.clone(), usage, closed: closed.clone() },
        );
        Arc::new(Connection { table: self.clone(), id, client: client.into(), closed })
    }
}

pub struct Connection {
    table: Arc<ResourceTable>,
    id: ConnectionId,
    client: Mutex<Arc<Client>>,
    /// Cancelling it ends every task of the connection.
    pub closed: CancellationToken,
}

impl Connection {
    pub fn get_client(&self) -> Arc<Client> {
        self.client.lock().clone()
    }

    /// Moves the connection, with all that it holds, to `account`.
    pub(super) fn set_account(&self, account: Account, weight: u32) {
        let mut state = self.table.state.lock();
        let client = state.get_client(ClientId::Account(account));
        client.weight.store(weight.max(1), Relaxed);
        state.update_connection(self.id, |entry| entry.client = client.clone());
        *self.client.lock() = client;
    }

    /// Counts `amount` of `resource` against both limits until the reservation is dropped.
    pub fn reserve_resource(
        self: &Arc<Self>,
        resource: Resource,
        amount: usize,
    ) -> ApiResult<Reservation> {
        let mut reservation = Reservation { connection: self.clone(), resource, amount: 0 };
        reservation.raise_amount(amount).map(|()| reservation)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table.state.lock().remove_connection(self.id);
    }
}

pub struct Reservation {
    connection: Arc<Connection>,
    resource: Resource,
    amount: usize,
}

impl Reservation {
    /// Grows the reservation to `total_amount`, unless it has that much already.
    pub fn raise_amount(&mut self, total_amount: usize) -> ApiResult<()> {
        let amount @ 1.. = total_amount.saturating_sub(self.amount) else { return Ok(()) };
        let (Connection { table, id, .. }, index) = (&*self.connection, self.resource as usize);
        let (setting, total_limit, client_limit) = self.resource.get_limits(&table.config);
        let (mut state, client) = (table.state.lock(), self.connection.get_client());
        if client.usage[index].load(Relaxed) + amount > client_limit {
            return Err(ErrorCode::ClientLimit.with_message(format_args!(
                "client {} exceeds {setting}_per_client = {client_limit}",
                client.id
            )));
        }
        while state.pool_usages.iter().map(|usage| usage[index]).sum::<usize>() + amount
            > total_limit
        {
            let victim = state.find_victim(&client, self.resource, amount);
            let victim = victim.and_then(|id| state.remove_connection(id)).ok_or_else(|| {
                ErrorCode::Overloaded.with_message(format_args!(
                    "this validator has reached {setting} = {total_limit}, and client {} has its share",
                    client.id
                ))
            })?;
            victim.closed.cancel();
            table.displaced_connections.inc();
        }
        state.update_connection(*id, |entry| entry.usage[index] += amount);
        self.amount = total_amount;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let Connection { table, id, .. } = &*self.connection;
        let release =
            |entry: &mut ConnectionEntry| entry.usage[self.resource as usize] -= self.amount;
        table.state.lock().update_connection(*id, release);
    }
}

#[cfg(test)]
mod tests;
