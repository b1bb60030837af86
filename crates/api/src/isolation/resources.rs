//! Limits on each client and on all clients together.
//!
//! A resource is *reserved* before the work that needs it, and a refusal fails only that request.
//! What a client has caused already, such as a connection or a filled buffer, is *charged*. A charge
//! above a limit closes a connection instead.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Instant;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use proofledger_types::api::{Account, Credential, MAX_SUBMIT_BYTES};
use tokio_util::sync::CancellationToken;

use super::client::{Client, ClientId, POOL_COUNT};
use super::credential_log::CredentialScope;
use super::handshakes::{HandshakeRefusal, HandshakeTable, StageId};
use super::input_gate::InputPermit;
use super::purge_policy::PurgePolicy;
use super::usage::{ConnectionId, UsageIndex};
use crate::ApiConfig;
use crate::error::{ApiError, ApiResult, ErrorCode};

/// The memory of a connection's socket, task and HTTP buffers, once all of these have been full.
const CONNECTION_BYTES: usize = 80 << 10;
const TLS_BYTES: usize = 48 << 10;
/// Charges may exceed a memory limit by this much, so that a client at its limit can read refusals.
const CHARGE_HEADROOM_BYTES: usize = RESIDENT_BYTES_PER_BYTE * (6 << 20);
/// The limits are on resident memory. Size classes, the heaps of other threads and partly used huge
/// pages take more than the allocated bytes again (journal/client-isolation.md).
const RESIDENT_BYTES_PER_BYTE: usize = 3;
/// The memory of one connection of each account that is outside the limits. It holds a daemon's stream and
/// four requests, so the number of daemons is limited by `max_connections` alone.
pub(super) const ACCOUNT_ALLOWANCE_BYTES: usize = RESIDENT_BYTES_PER_BYTE * (64 << 10);
/// The granularity of the limit on one receive buffer.
const BUFFER_STEP_BYTES: usize = 16 << 10;
/// An address may have this fraction of the receive buffer capacity that all addresses have left.
const ADDRESS_BUFFER_DIVISOR: usize = 64;
/// The same for each connection of an account, among the providers or the customers.
const ACCOUNT_BUFFER_DIVISOR: usize = 8;
/// The receive buffer capacity that each connection of an account gets beyond that, within its limit.
const MIN_ACCOUNT_BUFFER_BYTES: usize = 112 << 10;
/// Each connection may take half of its client's remaining capacity, so more can exhaust that.
const MAX_FEW_CONNECTIONS: usize = 4;
/// The connections that one account's handshake credential can protect at once.
const MAX_ACCOUNT_HANDSHAKES: usize = 8;
/// Enough for a TLS `ClientHello` in three packets.
const MAX_CLIENT_HELLO_POLLS: u8 = 4;
/// Enough for an HTTP/2 preface and a first request with 16 credentials, without TLS.
const MAX_FIRST_REQUEST_POLLS: u8 = 10;
/// Enough for the key exchange, the client's `Finished` message and the first request.
const MAX_PREFERRED_POLLS: u8 = 2 + MAX_FIRST_REQUEST_POLLS;

/// Something that a client holds for a while.
#[derive(Clone, Copy, PartialEq)]
pub enum Resource {
    Connections,
    /// All connections but one of each account. Their [`CONNECTION_BYTES`] have a total limit.
    /// Those in the [`HandshakeTable`] count toward that limit only, so it does not displace them.
    ExtraConnections,
    Streams,
    SubmissionBytes,
    QueryBytes,
    /// What the kernel and the HTTP library hold beyond [`CONNECTION_BYTES`].
    TransportBytes,
    /// The capacity of receive buffers beyond [`CONNECTION_BYTES`]. Most of it is empty, so it only
    /// stops growing at a limit. The content also counts as [`Self::TransportBytes`].
    ReceiveBufferBytes,
    /// The sum of [`Self::MEMORY`] beyond [`ACCOUNT_ALLOWANCE_BYTES`], which has the total limit. The
    /// usage index derives it.
    MemoryBytes,
}

impl Resource {
    pub(super) const ALL: [Self; 8] = [
        Self::Connections,
        Self::ExtraConnections,
        Self::Streams,
        Self::SubmissionBytes,
        Self::QueryBytes,
        Self::TransportBytes,
        Self::ReceiveBufferBytes,
        Self::MemoryBytes,
    ];
    pub(super) const MEMORY: [Self; 3] =
        [Self::SubmissionBytes, Self::QueryBytes, Self::TransportBytes];

    /// Returns the resource whose total limits this one.
    pub(super) fn get_total_resource(self) -> Self {
        if Self::MEMORY.contains(&self) { Self::MemoryBytes } else { self }
    }

    /// Returns what `amount` counts against the limits.
    fn compute_cost(self, amount: usize) -> usize {
        match self {
            Self::Connections | Self::ExtraConnections | Self::Streams => amount,
            _ => RESIDENT_BYTES_PER_BYTE * amount,
        }
    }

    /// Returns what each account can hold before weights matter. That is enough for the largest
    /// submission with its results, so large providers cannot keep out a small one.
    pub(super) fn get_unweighted_amount(self) -> usize {
        self.compute_cost(match self {
            Self::Connections | Self::ExtraConnections | Self::Streams => 2,
            _ => 4 * MAX_SUBMIT_BYTES,
        })
    }

    /// Returns the name of the setting, the total limit and the limit per client.
    fn get_limits(self, config: &ApiConfig) -> (&'static str, usize, usize) {
        match self {
            Self::Connections => (
                "max_connections",
                config.max_connections.get(),
                config.max_connections_per_client.get(),
            ),
            Self::ExtraConnections => (
                "max_buffered_bytes",
                (config.max_buffered_bytes / get_connection_bytes(config)).max(1),
                usize::MAX,
            ),
            Self::Streams => ("max_streams", config.max_streams, config.max_streams_per_client),
            Self::ReceiveBufferBytes => {
                ("max_buffered_bytes", usize::MAX, config.max_buffered_bytes_per_client / 8)
            }
            _ => (
                "max_buffered_bytes",
                config.max_buffered_bytes,
                config.max_buffered_bytes_per_client,
            ),
        }
    }
}

fn get_connection_bytes(config: &ApiConfig) -> usize {
    CONNECTION_BYTES + TLS_BYTES * usize::from(config.tls.is_some())
}

/// Clones share their values.
#[derive(Clone, Default)]
pub struct ConnectionMetrics {
    pub open_connections: Gauge,
    pub displaced_connections: Counter,
    pub key_exchanges: Counter,
    pub refused_handshakes: Counter,
    pub refused_provider_handshakes: Counter,
}

pub struct ResourceTable {
    config: ApiConfig,
    metrics: ConnectionMetrics,
    index: Mutex<UsageIndex>,
    purge_policy: Mutex<PurgePolicy>,
}

impl ResourceTable {
    pub fn new(mut config: ApiConfig, metrics: ConnectionMetrics) -> Arc<Self> {
        // Idle connections leave half of their client's memory for requests, receive buffers and
        // the sockets in the listen backlog.
        let connection_count =
            config.max_buffered_bytes_per_client / 2 / get_connection_bytes(&config);
        config.max_connections_per_client = (config.max_connections_per_client)
            .min(connection_count.try_into().unwrap_or(std::num::NonZeroUsize::MIN));
        // Handshakes are then never the pool with the most connections, which `max_connections` displaces.
        let connection_limit = (Resource::ExtraConnections.get_limits(&config).1)
            .min(config.max_connections.get() / POOL_COUNT);
        let handshakes =
            HandshakeTable::new(connection_limit, config.max_connections_per_client.get());
        let index = UsageIndex::new(handshakes).into();
        Arc::new(Self { config, metrics, index, purge_policy: Default::default() })
    }

    /// Registers a connection. It is never refused, because it may be about to show a credential:
    /// at a limit it displaces another.
    pub fn add_connection(self: &Arc<Self>, address: IpAddr) -> Arc<Connection> {
        let (mut index, closed) = (self.index.lock(), CancellationToken::new());
        let client = index.get_client(ClientId::from_address(address));
        let client_cell = Arc::new(Mutex::new(client.clone()));
        let id = index.add_connection(client_cell.clone(), closed.clone());
        self.enforce_all_limits(&mut index, &client);
        let handshakes = Some(index.get_client(ClientId::from_handshake_address(address))).into();
        let unqueued_poll_count = AtomicU8::new(match self.config.tls {
            Some(_) => MAX_CLIENT_HELLO_POLLS,
            None => MAX_FIRST_REQUEST_POLLS,
        });
        let (table, client) = (self.clone(), client_cell);
        self.metrics.open_connections.inc();
        Arc::new(Connection {
            table,
            id,
            address,
            client,
            handshakes,
            unqueued_poll_count,
            preferred_poll_count: 0.into(),
            closed,
        })
    }

    /// Takes the share of `account` from every connection, until one shows a valid credential.
    pub(super) fn revoke_account(&self, account: Account) {
        let mut index = self.index.lock();
        for client in index.revoke_account(account) {
            self.enforce_all_limits(&mut index, &client);
        }
    }

    /// Returns whether `amount` more of `resource` exceeds the limit of `client` plus `headroom`.
    /// All kinds of memory share one limit, and a gateway has the limits of all its accounts.
    fn exceeds_client_limit(
        &self,
        client: &Client,
        resource: Resource,
        amount: usize,
        headroom: usize,
    ) -> bool {
        let usage = match Resource::MEMORY.contains(&resource) {
            true => {
                client.get_usage(Resource::MemoryBytes)
                    + client.get_usage(Resource::Connections) * get_connection_bytes(&self.config)
                    + client.get_usage(Resource::ReceiveBufferBytes)
            }
            false => client.get_usage(resource),
        };
        let limit = match (client.id, resource) {
            (ClientId::AccountHandshakes { .. }, Resource::Connections) => MAX_ACCOUNT_HANDSHAKES,
            _ => resource.get_limits(&self.config).2,
        };
        usage + amount > limit.saturating_mul(client.count_accounts()).saturating_add(headroom)
    }

    /// Returns the [`Resource::ReceiveBufferBytes`] that the pool of `client` has left.
    fn count_free_buffer_bytes(&self, index: &UsageIndex, client: ClientId) -> usize {
        let min_bytes =
            if matches!(client, ClientId::Account(_)) { MIN_ACCOUNT_BUFFER_BYTES } else { 0 };
        let capacity = self.config.max_buffered_bytes / 2
            + min_bytes * index.get_pool_usage(client, Resource::Connections);
        capacity.saturating_sub(index.get_pool_usage(client, Resource::ReceiveBufferBytes))
    }

    /// A client's usage is high from half of its limit.
    fn update_purge_policy(&self, client: &Client) {
        let half_limit =
            (self.config.max_buffered_bytes_per_client / 2).saturating_mul(client.count_accounts());
        let usage = client.get_usage(Resource::MemoryBytes);
        self.purge_policy.lock().record_usage(usage >= half_limit, Instant::now);
    }

    /// Closes connections until a charge of `resource` to `client` is within both limits.
    fn enforce_limits(&self, index: &mut UsageIndex, client: &Client, resource: Resource) {
        let is_memory = Resource::MEMORY.contains(&resource);
        let headroom = if is_memory { CHARGE_HEADROOM_BYTES } else { 0 };
        while self.exceeds_client_limit(client, resource, 0, headroom) {
            let kinds = if is_memory { &Resource::MEMORY[..] } else { &[resource] };
            let largest = kinds.iter().filter_map(|&kind| index.find_largest(client.id, kind));
            let Some((_, victim)) = largest.max() else { break };
            self.displace_connection(index, victim.0);
        }
        let mut total_limit = resource.get_limits(&self.config).1.saturating_add(headroom);
        if resource == Resource::ExtraConnections {
            total_limit = total_limit.saturating_sub(index.handshakes.count_handshakes());
        }
        let resource = resource.get_total_resource();
        while index.get_total(resource) > total_limit
            && let Some(victim) = index.find_victim(client, resource, 0)
        {
            self.displace_connection(index, victim);
        }
    }

    fn enforce_all_limits(&self, index: &mut UsageIndex, client: &Client) {
        use Resource::{
            Connections, ExtraConnections, ReceiveBufferBytes, Streams, TransportBytes,
        };
        for resource in [Connections, ExtraConnections, Streams, ReceiveBufferBytes, TransportBytes]
        {
            self.enforce_limits(index, client, resource);
        }
    }

    fn displace_connection(&self, index: &mut UsageIndex, id: ConnectionId) {
        index.close_connection(id);
        self.metrics.displaced_connections.inc();
    }

    /// Returns the connection that must give way to a handshake of `client` in `stage`, if any.
    fn find_handshake_room(
        &self,
        index: &mut UsageIndex,
        client: ClientId,
        stage: StageId,
        now: Instant,
    ) -> Result<Option<ConnectionId>, HandshakeRefusal> {
        while stage == StageId::Queued
            && let Some(outdated) = index.handshakes.find_outdated(now)
        {
            self.count_refusal(index.handshakes.get_client(outdated));
            index.close_connection(outdated);
        }
        let admission = index.handshakes.find_room(client, stage, now);
        admission.inspect_err(|_| self.count_refusal(Some(client)))
    }

    /// Only the first use of a provider's credential counts as its handshake. Those have their own
    /// room, so neither strangers nor replays cause such a refusal.
    fn count_refusal(&self, client: Option<ClientId>) {
        self.metrics.refused_handshakes.inc();
        if let Some(ClientId::AccountHandshakes {
            account: Account::Provider(_),
            is_repeated: false,
        }) = client
        {
            self.metrics.refused_provider_handshakes.inc();
        }
    }
}

pub struct Connection {
    table: Arc<ResourceTable>,
    pub(super) id: ConnectionId,
    address: IpAddr,
    /// Changes only under the lock of the resource table.
    client: Arc<Mutex<Arc<Client>>>,
    /// Pays for the CPU time until the first request, so that no request delays a credential.
    handshakes: Mutex<Option<Arc<Client>>>,
    /// The remaining polls that may read a TLS `ClientHello`, or the first request of a plain
    /// connection, without waiting for a turn. In the queue of its address, the connection could be
    /// displaced before its credential is read. These polls run on the acceptor's threads.
    unqueued_poll_count: AtomicU8,
    /// The remaining polls of a begun handshake that precede the key exchanges of queued ones. Their
    /// number is limited, so that a client that sends one byte at a time cannot delay those.
    preferred_poll_count: AtomicU8,
    /// Cancelling it ends every task of the connection.
    pub closed: CancellationToken,
}

impl Connection {
    pub fn get_client(&self) -> Arc<Client> {
        self.client.lock().clone()
    }

    /// Returns the client that pays for the connection's CPU time, unless the handshake has ended.
    pub fn get_handshake_client(&self) -> Option<Arc<Client>> {
        self.handshakes.lock().clone()
    }

    pub fn is_authenticated(&self) -> bool {
        matches!(self.client.lock().id, ClientId::Account(_))
    }

    pub fn is_reading_client_hello(&self) -> bool {
        self.table.config.tls.is_some() && self.has_unqueued_polls()
    }

    pub fn has_unqueued_polls(&self) -> bool {
        self.unqueued_poll_count.load(Relaxed) > 0
    }

    pub fn count_unqueued_poll(&self) {
        _ = self.unqueued_poll_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
    }

    pub(super) fn has_preferred_polls(&self) -> bool {
        self.preferred_poll_count.load(Relaxed) > 0
    }

    pub(super) fn count_preferred_poll(&self) {
        _ = self.preferred_poll_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
    }

    /// Fails if a valid handshake credential of `account` would be refused.
    pub(super) fn check_handshake_room(
        &self,
        account: Account,
        now: Instant,
    ) -> Result<(), HandshakeRefusal> {
        let client = ClientId::AccountHandshakes { account, is_repeated: false };
        let mut index = self.table.index.lock();
        self.table.find_handshake_room(&mut index, client, StageId::Queued, now).map(drop)
    }

    /// Queues the handshake for its key exchange. With a valid handshake `credential`, the connection
    /// leaves its address's limits.
    pub(super) fn end_client_hello(
        &self,
        credential: Option<Credential>,
        now: Instant,
    ) -> Result<(), HandshakeRefusal> {
        // After an oversized `ClientHello`, the address pays for the key exchange.
        let Some(address_client) = self.get_handshake_client() else { return Ok(()) };
        let mut index = self.table.index.lock();
        let account_client = credential.map(|credential| ClientId::AccountHandshakes {
            account: credential.account,
            is_repeated: !index.credentials.record_handshake(&credential),
        });
        self.enter_stage(
            &mut index,
            account_client.unwrap_or(address_client.id),
            StageId::Queued,
            now,
        )?;
        drop(index);
        self.unqueued_poll_count.store(0, Relaxed);
        if let Some(client) = account_client {
            self.move_to_client(client);
            *self.handshakes.lock() = Some(self.get_client());
        }
        Ok(())
    }

    /// Call it directly before the key exchange, which an error forbids.
    pub fn begin_key_exchange(&self, now: Instant) -> Result<(), HandshakeRefusal> {
        let mut index = self.table.index.lock();
        if let Some(client) = index.handshakes.get_client(self.id) {
            self.enter_stage(&mut index, client, StageId::Begun, now)?;
            self.preferred_poll_count.store(MAX_PREFERRED_POLLS, Relaxed);
        }
        self.table.metrics.key_exchanges.inc();
        Ok(())
    }

    fn enter_stage(
        &self,
        index: &mut UsageIndex,
        client: ClientId,
        stage: StageId,
        now: Instant,
    ) -> Result<(), HandshakeRefusal> {
        if self.closed.is_cancelled() {
            return Err(HandshakeRefusal);
        }
        if let Some(victim) = self.table.find_handshake_room(index, client, stage, now)? {
            self.table.displace_connection(index, victim);
        }
        index.handshakes.set_stage(self.id, client, stage, now);
        index.update_usage(self.id, Resource::ExtraConnections, |_| 0);
        Ok(())
    }

    pub fn end_handshake(&self) {
        self.unqueued_poll_count.store(0, Relaxed);
        self.preferred_poll_count.store(0, Relaxed);
        self.handshakes.lock().take();
        self.table.index.lock().release_handshake(self.id);
        if matches!(self.get_client().id, ClientId::AccountHandshakes { .. }) {
            self.move_to_client(ClientId::from_address(self.address));
        }
    }

    fn move_to_client(&self, id: ClientId) {
        let mut index = self.table.index.lock();
        let client = index.get_client(id);
        index.move_connection(self.id, &client);
        self.table.enforce_all_limits(&mut index, &client);
        *self.client.lock() = client;
    }

    /// Returns whether the connection is in the scope of the account's latest credential, or `None`
    /// if `credential` is later.
    pub(super) fn is_in_scope(&self, credential: &Credential) -> Option<bool> {
        let scope = self.table.index.lock().credentials.find_scope(credential)?;
        Some(scope.contains(self.id, ClientId::from_address(self.address)))
    }

    /// Records a valid `credential`. If it is the latest, the account's credentials then count only for
    /// this connection, or without `is_exclusive` for its address. If it also `names_client`, the
    /// account loses all other connections.
    pub(super) fn claim_account(
        &self,
        credential: &Credential,
        is_exclusive: bool,
        names_client: bool,
    ) {
        let scope = match is_exclusive {
            true => CredentialScope::Connection(self.id),
            false => CredentialScope::Address(ClientId::from_address(self.address)),
        };
        let mut index = self.table.index.lock();
        if index.credentials.record_credential(credential, scope) && names_client {
            for client in index.restrict_account(credential.account, scope) {
                self.table.enforce_all_limits(&mut index, &client);
            }
        }
    }

    /// Moves the connection, with all that it holds, to `account`.
    pub(super) fn set_account(&self, account: Account, weight: u32) {
        let mut index = self.table.index.lock();
        let client = index.get_client(ClientId::Account(account));
        let previous_holder = index.assign_account(account, weight, &client);
        index.release_handshake(self.id);
        index.update_usage(self.id, Resource::ExtraConnections, |_| 1);
        index.move_connection(self.id, &client);
        if client.get_usage(Resource::ExtraConnections) == client.get_usage(Resource::Connections) {
            index.update_usage(self.id, Resource::ExtraConnections, |_| 0);
        }
        for changed_client in previous_holder.iter().chain([&client]) {
            self.table.enforce_all_limits(&mut index, changed_client);
        }
        *self.client.lock() = client;
    }

    /// Moves the share of `account` to the connection's client, which must be in the same pool.
    pub(super) fn add_account(&self, account: Account, weight: u32) {
        let mut index = self.table.index.lock();
        if let Some(previous_holder) = index.assign_account(account, weight, &self.get_client()) {
            self.table.enforce_all_limits(&mut index, &previous_holder);
        }
    }

    pub(super) fn has_account(&self, account: Account) -> bool {
        self.table.index.lock().get_holder(account) == Some(self.get_client().id)
    }

    /// Counts `amount` of `resource` against both limits until the reservation is dropped.
    pub fn reserve_resource(
        self: &Arc<Self>,
        resource: Resource,
        amount: usize,
    ) -> ApiResult<Reservation> {
        let mut reservation = Reservation { connection: self.clone(), resource, amount: 0 };
        reservation.set_amount(amount).map(|()| reservation)
    }

    /// Lets the connection read, unless `client`, which must be its own, is above its memory limit
    /// because of displaced connections that are not freed yet.
    pub fn poll_input_permit<'a>(
        &self,
        client: &'a Client,
        waker: &Waker,
    ) -> Poll<InputPermit<'a>> {
        let exceeds_limit = |unfreed_bytes| {
            self.table.exceeds_client_limit(client, Resource::TransportBytes, unfreed_bytes, 0)
        };
        client.input_gate.poll_permit((self.id, waker), client.count_accounts(), exceeds_limit)
    }

    /// Replaces the connection's charge of [`Resource::TransportBytes`]. That may close it.
    pub fn set_transport_bytes(&self, byte_count: usize) {
        let cost = Resource::TransportBytes.compute_cost(byte_count);
        let mut index = self.table.index.lock();
        index.update_usage(self.id, Resource::TransportBytes, |_| cost);
        let client = self.get_client();
        self.table.update_purge_policy(&client);
        self.table.enforce_limits(&mut index, &client, Resource::TransportBytes);
    }

    /// Sets the connection's [`Resource::ReceiveBufferBytes`] to `byte_count`, or to the result if that
    /// is lower. The result is half of what its client's other connections leave, or what it has.
    pub fn reserve_receive_buffer(&self, byte_count: usize) -> usize {
        let config = &self.table.config;
        let (resource, mut max_bytes) = (Resource::ReceiveBufferBytes, 0);
        let (mut index, client) = (self.table.index.lock(), self.get_client());
        let client_limit = resource.get_limits(config).2.saturating_mul(client.count_accounts());
        let pool_bytes = self.table.count_free_buffer_bytes(&index, client.id);
        let get_free_bytes = |limit: usize| limit.saturating_sub(client.get_usage(resource));
        let free_bytes = get_free_bytes(client_limit).min(match client.id {
            ClientId::Account(_) => {
                pool_bytes / ACCOUNT_BUFFER_DIVISOR + 2 * MIN_ACCOUNT_BUFFER_BYTES
            }
            _ => get_free_bytes(pool_bytes / ADDRESS_BUFFER_DIVISOR),
        });
        index.update_usage(self.id, resource, |usage| {
            max_bytes =
                usage.max(usage.midpoint(free_bytes) / BUFFER_STEP_BYTES * BUFFER_STEP_BYTES);
            byte_count.min(max_bytes)
        });
        max_bytes
    }

    /// Returns whether the client has so many connections that they can use up its receive buffers.
    pub fn has_many_siblings(&self) -> bool {
        let client = self.client.lock();
        client.get_usage(Resource::Connections) > MAX_FEW_CONNECTIONS
    }

    /// Returns whether other connections may lack the [`Resource::ReceiveBufferBytes`] of this one.
    pub fn is_buffer_capacity_scarce(&self) -> bool {
        let (index, client) = (self.table.index.lock(), self.get_client());
        self.has_many_siblings()
            || self.table.count_free_buffer_bytes(&index, client.id)
                < self.table.config.max_buffered_bytes / 4
    }

    fn reserve_more(&self, resource: Resource, amount: usize) -> ApiResult<()> {
        let table = &self.table;
        let (setting, total_limit, client_limit) = resource.get_limits(&table.config);
        let (mut index, client) = (table.index.lock(), self.get_client());
        let is_memory = Resource::MEMORY.contains(&resource);
        let counted_amount =
            amount.saturating_sub(if is_memory { index.get_unused_allowance(self.id) } else { 0 });
        let unfreed_bytes = if is_memory { client.input_gate.get_unfreed_bytes() } else { 0 };
        if table.exceeds_client_limit(&client, resource, counted_amount + unfreed_bytes, 0) {
            return Err(ErrorCode::ClientLimit.with_message(format_args!(
                "client {} exceeds {setting}_per_client = {client_limit}",
                client.id
            )));
        }
        let report_overload = || -> ApiError {
            ErrorCode::Overloaded.with_message(format_args!(
                "this validator has reached {setting} = {total_limit}, and client {} has its share",
                client.id
            ))
        };
        let total_resource = resource.get_total_resource();
        let exceeds_total = |index: &UsageIndex| {
            let charged_bytes =
                if is_memory { index.get_total(Resource::TransportBytes) } else { 0 };
            index.get_total(total_resource) + counted_amount
                > total_limit.saturating_add(charged_bytes.min(CHARGE_HEADROOM_BYTES))
        };
        while !self.closed.is_cancelled() && exceeds_total(&index) {
            let victim = index.find_victim(&client, total_resource, counted_amount);
            table.displace_connection(&mut index, victim.ok_or_else(report_overload)?);
        }
        index.update_usage(self.id, resource, |usage| usage + amount);
        table.update_purge_policy(&client);
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table.index.lock().remove_connection(self.id);
        self.table.metrics.open_connections.dec();
    }
}

pub struct Reservation {
    connection: Arc<Connection>,
    resource: Resource,
    amount: usize,
}

impl Reservation {
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Grows or shrinks the reservation. After an error it is unchanged.
    pub fn set_amount(&mut self, amount: usize) -> ApiResult<()> {
        let cost = self.resource.compute_cost(amount.abs_diff(self.amount));
        if amount > self.amount {
            self.connection.reserve_more(self.resource, cost)?;
        } else if amount < self.amount {
            let Connection { table, id, .. } = &*self.connection;
            table.index.lock().update_usage(*id, self.resource, |usage| usage - cost);
        }
        self.amount = amount;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_amount(0).expect("only growth is refused");
    }
}

impl Client {
    pub(super) fn get_usage(&self, resource: Resource) -> usize {
        self.usage[resource as usize].load(Relaxed)
    }
}

#[cfg(test)]
mod tests;
