//! The table of peers, which changes with the committee and with their addresses.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::{Index, IndexMut};
use std::time::Instant;

use mio::Token;
use proofledger_types::{Addresses, Chain, PublicKey, ValidatorId};

use super::{LOG_INTERVAL, LogTopic, Transport};
use crate::LinkConditions;
use crate::instance::InstanceHistory;

/// Names the node itself in the table, whether or not it has an identifier yet.
pub(crate) const OWN_ID: ValidatorId = ValidatorId::NONE;

/// A node that may connect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerEntry {
    pub id: ValidatorId,
    pub transport_public_key: PublicKey,
    /// Without a `peer_address` it is not dialed.
    pub addresses: Addresses,
    /// It has published its address, which lower validators may not know. So it dials them too.
    pub has_address_record: bool,
}

impl PeerEntry {
    /// Looks up the addresses in `chain`.
    pub fn new(chain: &Chain, id: ValidatorId, transport_public_key: PublicKey) -> Self {
        let book = chain.address_book();
        let has_address_record = book.get_record(&transport_public_key).is_some();
        let addresses = book.get_addresses(&transport_public_key);
        Self { id, transport_public_key, addresses, has_address_record }
    }
}

pub(super) struct Peer {
    /// `None` if the peer may not connect.
    pub entry: Option<PeerEntry>,
    /// The established connection.
    pub token: Option<Token>,
    pub next_dial_at: Instant,
    /// Why the last connection or attempt failed. A repeated cause is not logged again.
    pub last_failure: Option<ErrorKind>,
    next_log_times: BTreeMap<LogTopic, Instant>,
    pub instances: InstanceHistory,
    pub link: LinkConditions,
}

impl Peer {
    fn new(next_dial_at: Instant) -> Self {
        let (entry, token, last_failure, next_log_times, instances, link) = Default::default();
        Self { entry, token, next_dial_at, last_failure, next_log_times, instances, link }
    }

    /// Returns whether a line on `topic` is due, and if so starts a new interval.
    pub fn try_log(&mut self, now: Instant, topic: LogTopic) -> bool {
        let next_log_at = self.next_log_times.entry(topic).or_insert(now);
        let is_due = now >= *next_log_at;
        if is_due {
            *next_log_at = now + LOG_INTERVAL;
        }
        is_due
    }
}

/// It keeps the entry of a former peer, so that a queued event never names an unknown one.
pub(super) struct Peers(pub BTreeMap<ValidatorId, Peer>);

impl Peers {
    pub fn new() -> Self {
        Self([(OWN_ID, Peer::new(Instant::now()))].into())
    }

    pub fn get_token(&self, peer: ValidatorId) -> Option<Token> {
        self.0.get(&peer)?.token
    }

    pub fn insert_peer(&mut self, peer: ValidatorId, first_dial_at: Instant) -> &mut Peer {
        self.0.entry(peer).or_insert_with(|| Peer::new(first_dial_at))
    }
}

impl Index<ValidatorId> for Peers {
    type Output = Peer;

    fn index(&self, peer: ValidatorId) -> &Peer {
        &self.0[&peer]
    }
}

impl IndexMut<ValidatorId> for Peers {
    fn index_mut(&mut self, peer: ValidatorId) -> &mut Peer {
        self.0.get_mut(&peer).expect("a peer stays in the table")
    }
}

impl Transport {
    /// Makes `entries` the nodes that may connect, and closes the connections of all others. An entry
    /// with the own key gives this node its identifier and its address.
    pub fn set_peers(&mut self, entries: Vec<PeerEntry>) {
        let own_key = self.tls.own_key();
        let get_table_id = |entry: &PeerEntry| {
            if entry.transport_public_key == own_key { OWN_ID } else { entry.id }
        };
        let mut entries =
            BTreeMap::from_iter(entries.into_iter().map(|it| (get_table_id(&it), it)));
        self.tls.set_peers(entries.iter().map(|(&id, entry)| (entry.transport_public_key, id)));
        for &peer in entries.keys() {
            self.peers.insert_peer(peer, self.first_dial_at);
        }
        for peer in Vec::from_iter(self.peers.0.keys().copied()) {
            let entry = entries.remove(&peer);
            if self.peers[peer].entry != entry {
                self.replace_entry(peer, entry);
            }
        }
        self.next_maintenance_at = Instant::now();
        if !self.list_dialed_peers().contains(&OWN_ID) {
            self.finish_probe(self.next_maintenance_at);
        }
    }

    pub fn own_key(&self) -> PublicKey {
        self.tls.own_key()
    }

    fn replace_entry(&mut self, peer: ValidatorId, entry: Option<PeerEntry>) {
        let get_key = |entry: &Option<PeerEntry>| entry.as_ref().map(|it| it.transport_public_key);
        let state = &mut self.peers[peer];
        let (keeps_key, token) = (get_key(&state.entry) == get_key(&entry), state.token);
        self.resolver.set_addresses(
            peer,
            &entry.as_ref().map(|it| it.addresses.clone()).unwrap_or_default(),
        );
        state.entry = entry;
        if !keeps_key {
            state.instances = InstanceHistory::default();
        }
        if state.next_dial_at != self.first_dial_at {
            state.next_dial_at = Instant::now();
        }
        // The attempts at the former address end. A connection outlasts a move, but not its key.
        self.connections
            .retain(|&other, attempt| Some(other) == token || attempt.peer != Some(peer));
        if let Some(token) = token.filter(|_| !keeps_key) {
            let cause = "it is no longer a member or a candidate";
            self.close_connection(token, io::Error::new(ErrorKind::PermissionDenied, cause));
        }
    }

    /// Returns the identifier that orders this node among its peers. One without an entry is the highest.
    pub(super) fn get_own_id(&self) -> ValidatorId {
        self.peers[OWN_ID].entry.as_ref().map_or(OWN_ID, |entry| entry.id)
    }

    /// Returns the peers that this node dials, and itself if it has an address to probe.
    pub(super) fn list_dialed_peers(&self) -> Vec<ValidatorId> {
        let dials_all = self.peers[OWN_ID].entry.as_ref().is_none_or(|own| own.has_address_record);
        let first_id = if dials_all { ValidatorId(0) } else { self.get_own_id() };
        let has_address = |peer: &Peer| {
            peer.entry.as_ref().is_some_and(|entry| !entry.addresses.peer_address.is_empty())
        };
        let dialed = self.peers.0.range(first_id..).filter(|(_, peer)| has_address(peer));
        dialed.map(|(&id, _)| id).collect()
    }
}
