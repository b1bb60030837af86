//! Decides which TLS handshakes get a key exchange (journal/tls-handshake-admission.md).
//!
//! A handshake is *queued* from its `ClientHello`, and *begun* from its key exchange until its first
//! request. The excess is refused on arrival, when it has cost no key exchange. A begun handshake gives
//! way only if it has stalled, or if its client has more of them than the newcomer's. So the work of
//! a key exchange is not lost, however many connections arrive.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use super::client::ClientId;
use super::usage::ConnectionId;

/// Well below the timeouts of clients, so that they still wait when their turn comes.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(2);
/// A begun handshake has stalled after this time, by class. Addresses are cheap, so stalling must
/// cost them about as many key exchanges as a thread can do. An account needs collateral.
const STALL_TIMEOUTS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];
/// Each class may queue this fraction of the connection limit, and begin twice as many.
const QUEUE_DIVISOR: usize = 8;

/// The validator has no room for a handshake.
#[derive(Debug, PartialEq, derive_more::Display)]
#[display("too many TLS handshakes are in progress")]
pub struct HandshakeRefusal;

impl std::error::Error for HandshakeRefusal {}

/// The time at which a handshake entered its stage, and its connection.
type Entry = (Instant, ConnectionId);
/// The connection that must be closed to make room, if any.
type Admission = Result<Option<ConnectionId>, HandshakeRefusal>;

/// The queued or the begun handshakes of one class.
struct Stage {
    capacity: usize,
    /// A handshake gives way to any other after this time.
    timeout: Duration,
    by_age: BTreeSet<Entry>,
    by_client: HashMap<ClientId, BTreeSet<Entry>>,
    clients_by_count: BTreeSet<(usize, ClientId)>,
}

impl Stage {
    fn new(capacity: usize, timeout: Duration) -> Self {
        let (by_age, by_client, clients_by_count) = Default::default();
        Self { capacity, timeout, by_age, by_client, clients_by_count }
    }

    fn count_entries(&self, client: ClientId) -> usize {
        self.by_client.get(&client).map_or(0, BTreeSet::len)
    }

    fn find_expired(&self, entries: &BTreeSet<Entry>, now: Instant) -> Option<ConnectionId> {
        entries.first().filter(|(since, _)| *since + self.timeout <= now).map(|&(_, id)| id)
    }

    fn find_room(&self, client: ClientId, now: Instant) -> Admission {
        if self.by_age.len() < self.capacity {
            return Ok(None);
        }
        let find_excess = || {
            let (count, largest) = self.clients_by_count.last()?;
            let &(_, oldest) = self.by_client[largest].first()?;
            (*count > self.count_entries(client) + 1).then_some(oldest)
        };
        self.find_expired(&self.by_age, now).or_else(find_excess).map(Some).ok_or(HandshakeRefusal)
    }

    fn set_presence(&mut self, client: ClientId, entry: Entry, is_present: bool) {
        let entries = self.by_client.entry(client).or_default();
        self.clients_by_count.remove(&(entries.len(), client));
        for set in [&mut self.by_age, &mut *entries] {
            _ = if is_present { set.insert(entry) } else { set.remove(&entry) };
        }
        match entries.len() {
            0 => drop(self.by_client.remove(&client)),
            count => drop(self.clients_by_count.insert((count, client))),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum StageId {
    Queued,
    Begun,
}

/// The handshakes with the first use of a credential are a class of their own, so that neither
/// strangers nor replays take their room.
fn get_class_index(client: ClientId) -> usize {
    matches!(client, ClientId::AccountHandshakes { is_repeated: false, .. }).into()
}

pub(super) struct HandshakeTable {
    /// By class and stage.
    stages: [[Stage; 2]; 2],
    connections: HashMap<ConnectionId, (ClientId, StageId, Instant)>,
    max_per_client: usize,
}

impl HandshakeTable {
    /// Handshakes take at most three quarters of `connection_limit`, and those of one client as much
    /// of `client_limit`. The rest is for connections whose `ClientHello` is unread, which so
    /// displace no handshake.
    pub fn new(connection_limit: usize, client_limit: usize) -> Self {
        let queue_capacity = (connection_limit / QUEUE_DIVISOR).max(1);
        let stages = STALL_TIMEOUTS.map(|stall_timeout| {
            [
                Stage::new(queue_capacity, MAX_QUEUE_WAIT),
                Stage::new(2 * queue_capacity, stall_timeout),
            ]
        });
        let max_per_client = client_limit - client_limit / 4;
        Self { stages, connections: HashMap::new(), max_per_client }
    }

    pub fn count_handshakes(&self) -> usize {
        self.connections.len()
    }

    pub fn get_client(&self, id: ConnectionId) -> Option<ClientId> {
        self.connections.get(&id).map(|&(client, ..)| client)
    }

    /// Returns a handshake that has been queued for too long to be worth a key exchange.
    pub fn find_outdated(&self, now: Instant) -> Option<ConnectionId> {
        self.stages.iter().find_map(|[queued, _]| queued.find_expired(&queued.by_age, now))
    }

    pub fn find_room(&self, client: ClientId, stage: StageId, now: Instant) -> Admission {
        let stages @ [queued, begun] = &self.stages[get_class_index(client)];
        let admission = stages[stage as usize].find_room(client, now)?;
        let own_count = queued.count_entries(client) + begun.count_entries(client);
        if stage == StageId::Begun || own_count < self.max_per_client {
            return Ok(admission);
        }
        let own_entries = begun.by_client.get(&client).filter(|_| admission.is_none());
        let stalled = own_entries.and_then(|entries| begun.find_expired(entries, now));
        stalled.map(Some).ok_or(HandshakeRefusal)
    }

    /// Puts the handshake of connection `id` into `stage`, which must have room.
    pub fn set_stage(&mut self, id: ConnectionId, client: ClientId, stage: StageId, now: Instant) {
        self.remove_handshake(id);
        self.connections.insert(id, (client, stage, now));
        self.stages[get_class_index(client)][stage as usize].set_presence(client, (now, id), true);
    }

    /// Returns whether connection `id` had a handshake.
    pub fn remove_handshake(&mut self, id: ConnectionId) -> bool {
        let Some((client, stage, since)) = self.connections.remove(&id) else { return false };
        let stage = &mut self.stages[get_class_index(client)][stage as usize];
        stage.set_presence(client, (since, id), false);
        true
    }
}

#[cfg(test)]
mod tests;
