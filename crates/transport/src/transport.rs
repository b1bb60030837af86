//! The set of connections: the event loop, reading, writing and timeouts.

mod handshake;
mod peers;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};
use proofledger_types::{MAX_VALIDATORS, Member, ValidatorId};
use socket2::SockRef;
use tracing::{debug, warn};

pub(crate) use self::peers::OWN_ID;
pub use self::peers::PeerEntry;
use self::peers::{Peer, Peers};
use crate::congestion::select_bbr;
use crate::connection::Connection;
use crate::emulation::DelayQueue;
use crate::instance::{InstanceId, KeyStatus};
use crate::resolver::Resolver;
use crate::tls::TlsContext;
use crate::{Frame, LinkConditions, TransportConfig, TransportOptions, Waker};

const LISTENER: Token = Token(0);
const WAKER: Token = Token(1);
/// Lost peers are dialed at this interval.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
/// The first dials wait at most this long for the probe of the own address, so that a second
/// process with the key stops before it takes the connections of the first.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const HEARTBEATS_PER_IDLE_TIMEOUT: u32 = 5;
/// A handshake may take this many idle timeouts, and a dial starts after each of them.
const MAX_ATTEMPTS_PER_PEER: u32 = 20;
/// A slow handshake extends a connection's idle timeout to at most this multiple.
const MAX_IDLE_TIMEOUT_FACTOR: u32 = 7;
/// A log line about one peer and topic is not repeated within this time.
const LOG_INTERVAL: Duration = Duration::from_secs(60);
/// The most accepts, and the most handshake steps, per poll. Anyone can cause them, so they must not
/// hold up established connections.
const MAX_HANDSHAKES_PER_POLL: usize = 16;
/// The most bytes read from one connection per poll, so that no peer can starve the others.
const READ_BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug, PartialEq, Eq)]
pub enum TransportEvent<'a> {
    Connected(ValidatorId),
    /// Messages sent before this event may have been lost.
    Disconnected(ValidatorId),
    Message(ValidatorId, &'a [u8]),
    /// One read from the socket, whether or not it completed a message.
    Read {
        peer: ValidatorId,
        byte_count: usize,
        /// The part that is TLS framing, length prefixes and heartbeats.
        overhead_bytes: usize,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LogTopic {
    Failure(ErrorKind),
    PeerDuplicate,
    OwnDuplicate,
}

/// The connections of one validator.
pub struct Transport {
    instance_id: InstanceId,
    /// Where the probe of the own address found another process with the own key.
    original_address: Option<SocketAddr>,
    max_message_bytes: usize,
    idle_timeout: Duration,
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    listener: TcpListener,
    tls: TlsContext,
    resolver: Resolver,
    /// Tokens are never reused, so the first entry is the oldest connection.
    connections: BTreeMap<Token, Box<Connection>>,
    last_token: Token,
    peers: Peers,
    /// The peers whose connections are not read.
    paused: BTreeSet<ValidatorId>,
    delayed: DelayQueue,
    /// Connections with bytes to read, each with whether the peer has closed it.
    readable: Vec<(Token, bool)>,
    writable: Vec<Token>,
    unreported_disconnects: Vec<ValidatorId>,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    /// The kernel allows BBR.
    has_bbr: bool,
    first_dial_at: Instant,
    next_maintenance_at: Instant,
    next_heartbeat_at: Instant,
    min_poll_interval: Duration,
    last_wake_at: Instant,
    sent_bytes: u64,
}

impl Transport {
    /// The peers are the members of the latest epoch of the chain, until [`Self::set_peers`].
    pub fn bind(config: TransportConfig) -> io::Result<Self> {
        Self::bind_with_options(config, TransportOptions::default())
    }

    pub fn bind_with_options(
        config: TransportConfig,
        options: TransportOptions,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let mut listener = TcpListener::bind(config.listen_address)?;
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let selection = select_bbr(&SockRef::from(&listener));
        if let Err(error) = &selection {
            warn!(
                %error,
                "cannot select BBR, so packet loss will delay receipts; load the module tcp_bbr \
                 and add bbr to net.ipv4.tcp_allowed_congestion_control"
            );
        }
        let first_dial_at = Instant::now() + FIRST_PROBE_TIMEOUT;
        let mut transport = Self {
            instance_id: rand::random(),
            original_address: None,
            idle_timeout: options.idle_timeout,
            max_message_bytes: config.max_message_bytes,
            events: Events::with_capacity(2 * MAX_VALIDATORS),
            tls: TlsContext::new(
                config.chain.id(),
                &config.transport_seed,
                config.protocol_version,
            )
            .map_err(io::Error::other)?,
            resolver: Resolver::new(options.name_service, waker.clone()),
            connections: BTreeMap::new(),
            last_token: WAKER,
            peers: Peers::new(),
            paused: BTreeSet::new(),
            delayed: DelayQueue::default(),
            readable: Vec::new(),
            writable: Vec::new(),
            unreported_disconnects: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            write_buffer: Vec::new(),
            has_bbr: selection.is_ok(),
            next_maintenance_at: Instant::now(),
            next_heartbeat_at: Instant::now(),
            min_poll_interval: Duration::ZERO,
            last_wake_at: Instant::now(),
            sent_bytes: 0,
            first_dial_at,
            poll,
            waker,
            listener,
        };
        let members = config.chain.latest_epoch().members().iter();
        let build_entry = |member: &Member| {
            PeerEntry::new(&config.chain, member.id, member.entry.transport_public_key)
        };
        transport.set_peers(members.map(build_entry).collect());
        Ok(transport)
    }

    /// Returns a handle with which another thread can end the wait in [`Self::poll`].
    pub fn get_waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    pub fn list_connected_peers(&self) -> Vec<ValidatorId> {
        self.peers.0.iter().filter_map(|(&id, peer)| peer.token.map(|_| id)).collect()
    }

    /// Returns the bytes written to sockets, TLS overhead included, since the last call.
    pub fn take_sent_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.sent_bytes)
    }

    /// Returns the memory that the send queue of `peer` takes, without fragments.
    pub fn count_unsent_bytes(&self, peer: ValidatorId) -> usize {
        let token = self.peers.get_token(peer);
        token.map_or(0, |token| self.connections[&token].queue.count_unsent_bytes())
    }

    /// Returns whether two processes have recently connected with the key of `validator`.
    pub fn has_duplicate_key(&self, validator: ValidatorId) -> bool {
        let peer =
            self.peers.0.get(if validator == self.get_own_id() { &OWN_ID } else { &validator });
        peer.is_some_and(|peer| peer.instances.get_status(Instant::now()) != KeyStatus::Unique)
    }

    /// Stops reading from exactly `peers`, so that TCP slows them and no message is lost. A paused
    /// peer does not time out, and gets no new connection.
    pub fn set_paused_peers(&mut self, peers: BTreeSet<ValidatorId>) {
        let resumed = self.paused.difference(&peers);
        for token in resumed.filter_map(|&peer| self.peers.get_token(peer)) {
            if self.readable.iter().all(|&(other, _)| other != token) {
                self.readable.push((token, false));
            }
        }
        self.paused = peers;
    }

    /// Makes [`Self::poll`] sleep, within its timeout, until `interval` after the previous poll.
    /// Messages then cause no wake-up each, and are handled together while caches are warm. The
    /// [`Waker`] ends that sleep.
    pub fn set_min_poll_interval(&mut self, interval: Duration) {
        self.min_poll_interval = interval;
    }

    /// Sets the emulated conditions of each peer's link. Peers past the end of `links` get none.
    pub fn set_links(&mut self, links: &[LinkConditions]) {
        for peer in (0..).map(ValidatorId).take(links.len()) {
            self.peers.insert_peer(peer, self.first_dial_at);
        }
        for peer in Vec::from_iter(self.peers.0.keys().copied()) {
            let link = links.get(peer.to_usize()).copied().unwrap_or_default();
            let was_cut = std::mem::replace(&mut self.peers[peer].link, link).is_cut;
            // Messages may be lost only together with their connection.
            if let Some(token) = self.peers[peer].token.filter(|_| was_cut && !link.is_cut) {
                self.close_connection(token, ErrorKind::ConnectionReset.into());
            }
        }
    }

    /// Queues `frame` for the next [`Self::poll`], or drops it if `peer` is not connected.
    pub fn send_frame(&mut self, peer: ValidatorId, frame: Frame, extra_delay: Duration) {
        let Some(&Peer { token: Some(token), link, .. }) = self.peers.0.get(&peer) else { return };
        if link == LinkConditions::default()
            && extra_delay.is_zero()
            && self.delayed.get_next_due_time().is_none()
        {
            self.queue_frame(token, frame);
        } else if !link.is_cut {
            self.delayed.push_frame(peer, frame, link, extra_delay);
        }
    }

    /// Writes queued frames, waits up to `timeout` for activity, and reports what happened.
    ///
    /// Fails with [`ErrorKind::AlreadyExists`] if another process with the own key answers at the
    /// own `peer_address`.
    pub fn poll(
        &mut self,
        timeout: Duration,
        mut handle_event: impl FnMut(TransportEvent),
    ) -> io::Result<()> {
        let now = Instant::now();
        if now >= self.next_maintenance_at {
            self.maintain_connections(now);
        }
        self.write_connections(now);
        let has_input = !self.readable.is_empty() || !self.unreported_disconnects.is_empty();
        let wake_at = self.next_maintenance_at.min(if has_input { now } else { now + timeout });
        self.waker.sleep_until(wake_at.min(self.last_wake_at + self.min_poll_interval));
        self.wait_for_events(
            self.delayed.get_next_due_time().map_or(wake_at, |due_at| due_at.min(wake_at)),
        )?;

        self.handle_lookups();
        let mut handshake_count = 0;
        for (token, is_closed) in std::mem::take(&mut self.readable) {
            if self
                .connections
                .get(&token)
                .is_some_and(|connection| connection.handshake_duration.is_none())
            {
                handshake_count += 1;
                if handshake_count > MAX_HANDSHAKES_PER_POLL {
                    self.readable.push((token, is_closed));
                    continue;
                }
            }
            match self.read_connection(token, &mut handle_event) {
                Ok(true) => self.readable.push((token, is_closed)),
                Ok(false) if is_closed => {
                    self.close_connection(token, ErrorKind::UnexpectedEof.into())
                }
                Ok(false) => {}
                Err(error) => self.close_connection(token, error),
            }
        }
        self.report_disconnects(&mut handle_event);
        let Some(address) = self.original_address else { return Ok(()) };
        let cause = format!(
            "another process with the key of validator {} answers at its peer_address {address}; \
             two nodes with the same key would sign conflicting blocks",
            self.get_own_id()
        );
        Err(io::Error::new(ErrorKind::AlreadyExists, cause))
    }

    fn wait_for_events(&mut self, wake_at: Instant) -> io::Result<()> {
        let timeout = wake_at.saturating_duration_since(Instant::now());
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        self.last_wake_at = Instant::now();
        self.waker.reset();
        for event in self.events.iter().filter(|event| event.token() > WAKER) {
            let is_closed = event.is_read_closed() || event.is_error();
            if event.is_readable() || is_closed {
                self.readable.retain(|&(token, _)| token != event.token());
                self.readable.push((event.token(), is_closed));
            }
            if event.is_writable() {
                self.writable.push(event.token());
            }
        }
        if self.events.iter().any(|event| event.token() == LISTENER) {
            self.accept_connections();
        }
        Ok(())
    }

    /// Returns whether the socket may hold more bytes.
    fn read_connection(
        &mut self,
        token: Token,
        handle_event: &mut impl FnMut(TransportEvent),
    ) -> io::Result<bool> {
        let Some(connection) = self.connections.get_mut(&token) else { return Ok(false) };
        let established_peer = connection.get_established_peer();
        if established_peer.is_some_and(|peer| self.paused.contains(&peer)) {
            return Ok(false);
        }
        let byte_count = connection.read_socket(&mut self.read_buffer)?;
        if established_peer.is_none() {
            self.writable.push(token);
            self.advance_handshake(token, handle_event)?;
        }
        if byte_count > 0
            && let Some(connection) = self.connections.get_mut(&token)
            && let Some(peer) = connection.get_established_peer()
        {
            connection.last_received_at = Instant::now();
            let result = connection.drain_messages(self.max_message_bytes, |message| {
                handle_event(TransportEvent::Message(peer, message));
            });
            let overhead_bytes = connection.take_overhead();
            handle_event(TransportEvent::Read { peer, byte_count, overhead_bytes });
            result?;
        }
        Ok(byte_count == READ_BUFFER_BYTES)
    }

    fn queue_frame(&mut self, token: Token, frame: Frame) {
        let connection = self.connections.get_mut(&token).expect("a peer's token is open");
        // A connection with queued frames is in `writable`, or waits for its socket's event.
        if connection.queue.is_empty() {
            self.writable.push(token);
        }
        if let Err(error) = connection.queue_frame(frame) {
            self.close_connection(token, error);
        }
    }

    fn write_connections(&mut self, now: Instant) {
        while let Some((peer, frame)) = self.delayed.pop_due_frame(now) {
            let token = self.peers[peer].token.expect("a disconnect discards delayed frames");
            self.queue_frame(token, frame);
        }
        for token in std::mem::take(&mut self.writable) {
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            match connection.write_socket(&mut self.write_buffer) {
                Ok(written_bytes) => self.sent_bytes += written_bytes as u64,
                Err(error) => self.close_connection(token, error),
            }
        }
    }

    fn maintain_connections(&mut self, now: Instant) {
        self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
        // A failed accept, as when descriptors run out, raises no further event.
        self.accept_connections();
        self.close_expired_connections(now);
        self.dial_peers(now);
        for connection in self.connections.values_mut().filter(|_| self.has_bbr) {
            // An error is that of a broken socket, which its next read reports.
            let _ = connection.update_congestion_control(now);
        }
        if now >= self.next_heartbeat_at {
            self.next_heartbeat_at = now + self.idle_timeout / HEARTBEATS_PER_IDLE_TIMEOUT;
            for token in Vec::from_iter(self.peers.0.values().filter_map(|peer| peer.token)) {
                let connection = self.connections.get_mut(&token).expect("a peer's token is open");
                if !std::mem::take(&mut connection.has_sent) {
                    self.queue_frame(token, Frame::new(&[]));
                }
            }
        }
    }

    fn close_expired_connections(&mut self, now: Instant) {
        let mut expired = Vec::new();
        for (&token, connection) in &mut self.connections {
            // The handshake measures the link: the first message follows it by a round trip.
            let timeout = match connection.handshake_duration {
                Some(duration) => {
                    (self.idle_timeout + duration).min(MAX_IDLE_TIMEOUT_FACTOR * self.idle_timeout)
                }
                None => MAX_ATTEMPTS_PER_PEER * self.idle_timeout,
            };
            if connection.get_established_peer().is_some_and(|peer| self.paused.contains(&peer)) {
                connection.last_received_at = now;
            } else if now >= connection.last_received_at + timeout {
                expired.push(token);
            }
        }
        for token in expired {
            self.close_connection(token, ErrorKind::TimedOut.into());
        }
    }

    fn close_connection(&mut self, token: Token, error: io::Error) {
        let Some(connection) = self.connections.remove(&token) else { return };
        let Some(peer) = connection.peer else {
            return self.record_inbound_failure(connection.address, &error);
        };
        if connection.handshake_duration.is_some() {
            self.peers[peer].token = None;
            self.delayed.discard_frames(peer);
            self.unreported_disconnects.push(peer);
        }
        let is_same_target =
            |later: &Connection| (later.peer, later.address) == (Some(peer), connection.address);
        if !self.connections.range(token..).any(|(_, later)| is_same_target(later)) {
            self.schedule_redial(peer);
        }
        self.record_failure(peer, &error);
    }

    /// Anyone can fail a handshake, so all addresses share one log interval.
    fn record_inbound_failure(&mut self, address: SocketAddr, error: &io::Error) {
        let state = &mut self.peers[OWN_ID];
        if error.kind() == ErrorKind::Unsupported
            && state.try_log(Instant::now(), LogTopic::Failure(error.kind()))
        {
            warn!(%address, %error, "refused an inbound connection");
        } else {
            debug!(%address, %error, "an inbound handshake failed");
        }
    }

    fn record_failure(&mut self, peer: ValidatorId, error: &io::Error) {
        let now = Instant::now();
        if peer == OWN_ID {
            // Many networks do not route a host's public address back to it.
            debug!(%error, "cannot probe the own peer_address");
            return self.finish_probe(now);
        }
        let state = &mut self.peers[peer];
        if state.entry.is_some()
            && state.last_failure != Some(error.kind())
            && state.try_log(now, LogTopic::Failure(error.kind()))
        {
            state.last_failure = Some(error.kind());
            warn!(%peer, %error, "no connection to a validator");
        }
    }

    fn report_disconnects(&mut self, handle_event: &mut impl FnMut(TransportEvent)) {
        self.unreported_disconnects
            .drain(..)
            .map(TransportEvent::Disconnected)
            .for_each(handle_event);
    }
}
