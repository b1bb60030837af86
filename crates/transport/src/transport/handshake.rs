//! From a dial or an accept to an established connection.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Token};
use proofledger_resolver::{NEXT_ADDRESS_DELAY, build_private_address_error};
use proofledger_types::{MAX_VALIDATORS, ValidatorId};
use socket2::SockRef;
use tracing::{debug, error};

use super::{
    LogTopic, MAX_ATTEMPTS_PER_PEER, MAX_HANDSHAKES_PER_POLL, OWN_ID, Transport, TransportEvent,
};
use crate::congestion::select_bbr;
use crate::connection::Connection;
use crate::instance::{Hello, KeyStatus};

/// The delay before a process that was refused as a duplicate dials that peer again.
const REFUSAL_DELAY: Duration = Duration::from_secs(2);
/// The delay before a node dials a lower peer again. It is random, so that two dials do not keep crossing.
const LOWER_PEER_DELAYS: Range<Duration> = Duration::from_millis(300)..Duration::from_millis(900);
/// The kernel accepts no more bytes while this many are unsent, so that a backlog stays in the send
/// queue, where urgent frames overtake it.
const MAX_KERNEL_UNSENT_BYTES: u32 = 16 << 10;

impl Transport {
    /// Dials the peers that are not connected, and probes the own address.
    ///
    /// A pending attempt may be slow or lost. So it stays open, and another one starts beside it: soon
    /// at the name's next address, and after each idle timeout at the same one.
    pub(super) fn dial_peers(&mut self, now: Instant) {
        for peer in self.list_dialed_peers() {
            let state = &mut self.peers[peer];
            if state.token.is_none() && now >= state.next_dial_at && !self.paused.contains(&peer) {
                state.next_dial_at = now + self.idle_timeout;
                if self.iter_attempts(peer).any(|attempt| self.is_overdue(attempt, now)) {
                    self.record_failure(peer, &ErrorKind::TimedOut.into());
                }
                if let Err(error) = self.dial_peer(peer, now) {
                    self.schedule_redial(peer);
                    self.record_failure(peer, &error);
                }
            }
            self.next_maintenance_at = match self.peers[peer].next_dial_at {
                time if time > now => self.next_maintenance_at.min(time),
                _ => self.next_maintenance_at,
            };
        }
    }

    fn iter_attempts(&self, peer: ValidatorId) -> impl Iterator<Item = &Connection> {
        self.connections.values().map(|it| &**it).filter(move |it| it.peer == Some(peer))
    }

    /// The margin covers the time between a dial and the creation of its connection.
    fn is_overdue(&self, attempt: &Connection, now: Instant) -> bool {
        now >= attempt.last_received_at + self.idle_timeout * 9 / 10
    }

    /// Returns whether a connection to `peer` is established or being dialed.
    fn has_connection(&self, peer: ValidatorId) -> bool {
        self.iter_attempts(peer).next().is_some()
    }

    /// The own address is probed only once per idle timeout. A lower peer gets time to dial first.
    pub(super) fn schedule_redial(&mut self, peer: ValidatorId) {
        if peer != OWN_ID {
            let is_lower = peer < self.get_own_id();
            let delay =
                if is_lower { rand::random_range(LOWER_PEER_DELAYS) } else { Duration::ZERO };
            self.peers[peer].next_dial_at = Instant::now() + delay;
        }
    }

    fn dial_peer(&mut self, peer: ValidatorId, now: Instant) -> io::Result<()> {
        self.resolver.start_lookup(peer)?;
        let host = self.resolver.get_host(peer);
        if host.is_literal() && host.addresses().is_empty() {
            return Err(build_private_address_error(host.name()));
        }
        let mut addresses = host.addresses().to_vec();
        if peer == OWN_ID {
            // The first dials wait for this probe, so it tries all addresses at once.
            let results = addresses.into_iter().map(|address| self.dial_address(peer, address));
            return results.reduce(Result::or).unwrap_or(Ok(()));
        }
        addresses.retain(|&address| {
            self.iter_attempts(peer).all(|it| it.address != address || self.is_overdue(it, now))
        });
        if addresses.len() > 1 {
            self.peers[peer].next_dial_at = now + NEXT_ADDRESS_DELAY;
        }
        addresses.first().map_or(Ok(()), |&address| self.dial_address(peer, address))
    }

    fn dial_address(&mut self, peer: ValidatorId, address: SocketAddr) -> io::Result<()> {
        self.resolver.get_host(peer).move_to_back(address);
        self.add_connection(TcpStream::connect(address)?, address, Some(peer))
    }

    pub(super) fn handle_lookups(&mut self) {
        while let Some((peer, result)) = self.resolver.poll_lookup() {
            match result {
                Ok(false) => {}
                Ok(true) => {
                    self.next_maintenance_at = Instant::now();
                    self.peers[peer].next_dial_at = self.next_maintenance_at;
                }
                Err(_) if self.peers[peer].token.is_some() => {}
                Err(error) => {
                    if !self.has_connection(peer) {
                        self.schedule_redial(peer);
                    }
                    self.record_failure(peer, &error);
                }
            }
        }
    }

    /// Ends the wait of the first dials for the probe of the own address.
    pub(super) fn finish_probe(&mut self, now: Instant) {
        for peer in self.peers.0.values_mut().filter(|peer| peer.next_dial_at == self.first_dial_at)
        {
            (peer.next_dial_at, self.next_maintenance_at) = (now, now);
        }
    }

    pub(super) fn accept_connections(&mut self) {
        for _ in 0..MAX_HANDSHAKES_PER_POLL {
            let Ok((socket, address)) = self.listener.accept() else { return };
            self.evict_handshake();
            if let Err(error) = self.add_connection(socket, address, None) {
                debug!(%address, %error, "cannot accept a connection");
            }
        }
        // The listener raises no event for the rest of its queue.
        self.next_maintenance_at = Instant::now();
    }

    /// At the limit of unauthenticated connections, closes the oldest one of the IP address that
    /// has the most. A flood from elsewhere then cannot displace a slow handshake.
    fn evict_handshake(&mut self) {
        let max_count = MAX_VALIDATORS.max(self.peers.0.len() * MAX_ATTEMPTS_PER_PEER as usize / 2);
        let anonymous = self.connections.iter().filter(|(_, connection)| connection.peer.is_none());
        if self.connections.len() < max_count || anonymous.clone().count() < max_count {
            return;
        }
        let mut counts_and_oldest = BTreeMap::new();
        for (&token, connection) in anonymous {
            counts_and_oldest.entry(connection.address.ip()).or_insert((0, token)).0 += 1;
        }
        if let Some((_, token)) = counts_and_oldest.into_values().max() {
            self.connections.remove(&token);
        }
    }

    fn add_connection(
        &mut self,
        mut socket: TcpStream,
        address: SocketAddr,
        dialed: Option<ValidatorId>,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_notsent_lowat(MAX_KERNEL_UNSENT_BYTES)?;
        if self.has_bbr {
            select_bbr(&SockRef::from(&socket))?;
        }
        self.last_token.0 += 1;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut socket, self.last_token, interest)?;
        let session = self.tls.start_session(dialed.is_some()).map_err(io::Error::other)?;
        let mut connection = Box::new(Connection::new(socket, address, session, dialed));
        if let Some(peer) = dialed {
            let recipient_status = self.peers[peer].instances.get_status(Instant::now());
            connection.queue_hello(Hello { instance_id: self.instance_id, recipient_status })?;
        }
        self.connections.insert(self.last_token, connection);
        Ok(())
    }

    /// Establishes or closes the connection if its [`Hello`] has arrived.
    pub(super) fn advance_handshake(
        &mut self,
        token: Token,
        handle_event: &mut impl FnMut(TransportEvent),
    ) -> io::Result<()> {
        let (now, own_id) = (Instant::now(), self.get_own_id());
        let connection = self.connections.get_mut(&token).expect("the caller read from it");
        if connection.session.is_handshaking() {
            return Ok(());
        }
        let (dialed, address) = (connection.peer, connection.address);
        let peer = (self.tls.identify_peer(&connection.session))
            .filter(|&peer| dialed.is_none_or(|dialed| dialed == peer))
            .ok_or_else(|| io::Error::other("the key belongs to an unexpected validator"))?;
        let Some(hello) = connection.received.take_hello()? else {
            // Another attempt that completed before the reply would replace this one at the peer.
            if dialed.is_some() {
                let reply_timeout = self.idle_timeout + (now - connection.last_received_at);
                self.peers[peer].next_dial_at = now + reply_timeout;
                self.cancel_other_attempts(token, peer);
            }
            return Ok(());
        };
        if self.paused.contains(&peer) {
            return Err(io::Error::new(ErrorKind::QuotaExceeded, "the peer is over its budget"));
        }
        // Of two dials that cross, both sides keep that of the lower node once its hello can have arrived.
        let has_sent_hello = |attempt: &Connection| {
            attempt.handshake_duration.is_none() && !attempt.session.is_handshaking()
        };
        if dialed.is_none()
            && (own_id..OWN_ID).contains(&peer)
            && self.iter_attempts(peer).any(has_sent_hello)
        {
            return Err(io::Error::new(ErrorKind::AlreadyExists, "the own dial takes precedence"));
        }

        let connection = self.connections.get_mut(&token).expect("the caller read from it");
        let state = &mut self.peers[peer];
        let status = match peer == OWN_ID {
            true => KeyStatus::Unique,
            false => {
                state.instances.observe_instance(now, hello.instance_id, state.token.is_some())
            }
        };
        if dialed.is_none() {
            connection
                .queue_hello(Hello { instance_id: self.instance_id, recipient_status: status })?;
            self.sent_bytes += connection.write_socket(&mut self.write_buffer)? as u64;
        }
        if peer == OWN_ID {
            self.connections.remove(&token);
            self.handle_probe(now, hello, address, dialed.is_some());
            return Ok(());
        }
        self.log_duplicates(now, peer, address, status, hello.recipient_status);
        if status == KeyStatus::Refused || hello.recipient_status == KeyStatus::Refused {
            self.connections.remove(&token);
            self.peers[peer].next_dial_at = now + REFUSAL_DELAY;
        } else {
            self.establish_connection(now, token, peer);
            self.report_disconnects(handle_event);
            handle_event(TransportEvent::Connected(peer));
        }
        Ok(())
    }

    fn cancel_other_attempts(&mut self, token: Token, peer: ValidatorId) {
        self.connections.retain(|&other, attempt| other == token || attempt.peer != Some(peer));
    }

    fn establish_connection(&mut self, now: Instant, token: Token, peer: ValidatorId) {
        if let Some(replaced) = self.peers[peer].token {
            let cause = "the peer opened another connection";
            self.close_connection(replaced, io::Error::new(ErrorKind::ConnectionReset, cause));
        }
        self.cancel_other_attempts(token, peer);
        let connection = self.connections.get_mut(&token).expect("only others were closed");
        self.resolver.get_host(peer).move_to_front(connection.address);
        connection.peer = Some(peer);
        connection.handshake_duration = Some(now - connection.last_received_at);
        let state = &mut self.peers[peer];
        (state.token, state.last_failure) = (Some(token), None);
    }

    /// Handles a connection whose other end has proved that it holds the own key. Of two such
    /// processes, the one that is not at its `peer_address` stops.
    fn handle_probe(&mut self, now: Instant, hello: Hello, address: SocketAddr, is_dialer: bool) {
        let state = &mut self.peers[OWN_ID];
        if hello.instance_id == self.instance_id {
            self.finish_probe(now);
        } else if is_dialer {
            self.original_address = Some(address);
        } else {
            state.instances.record_duplicate(now);
            if state.try_log(now, LogTopic::OwnDuplicate) {
                error!(%address, "another process uses this validator's key; it will stop itself");
            }
        }
    }

    fn log_duplicates(
        &mut self,
        now: Instant,
        peer: ValidatorId,
        address: SocketAddr,
        peer_status: KeyStatus,
        own_status: KeyStatus,
    ) {
        let state = &mut self.peers[peer];
        if peer_status != KeyStatus::Unique && state.try_log(now, LogTopic::PeerDuplicate) {
            let other_address = state.token.map(|token| self.connections[&token].address);
            let other_address = other_address.map(tracing::field::display);
            error!(%peer, %address, other_address, "two processes connect with the same key");
        }
        // A faulty peer can make this up, so it is no reason to stop.
        if own_status != KeyStatus::Unique && state.try_log(now, LogTopic::OwnDuplicate) {
            error!(%peer, "a peer reports that another process uses this validator's key");
        }
    }
}
