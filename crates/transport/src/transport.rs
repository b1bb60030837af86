//! The set of connections: accepting, dialing, timeouts and the event loop.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use proofledger_types::{Chain, MAX_VALIDATORS, SecretSeed, ValidatorIndex};
use tracing::{debug, warn};

use crate::connection::Connection;
use crate::dialer::Dialer;
use crate::emulation::DelayQueue;
use crate::tls::TlsContext;
use crate::{Frame, LinkConditions};

const LISTENER: Token = Token(0);
const WAKER: Token = Token(1);
/// Lost peers are dialed at this interval.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A connection is closed after this long without received bytes or a completed handshake.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Past this many unauthenticated connections, the oldest is closed.
const MAX_HANDSHAKES: usize = MAX_VALIDATORS;
/// The most bytes read from one connection per poll, so that no peer can starve the others.
const READ_BUFFER_BYTES: usize = 256 << 10;

pub struct TransportConfig {
    pub chain: Arc<Chain>,
    pub own_index: ValidatorIndex,
    pub transport_seed: SecretSeed,
    pub listen_address: SocketAddr,
    pub protocol_version: u32,
    pub max_message_bytes: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub enum TransportEvent<'a> {
    Connected(ValidatorIndex),
    /// Messages sent before this event may have been lost.
    Disconnected(ValidatorIndex),
    Message(ValidatorIndex, &'a [u8]),
}

#[derive(Clone, Default)]
struct Peer {
    /// The established connection.
    token: Option<Token>,
    is_dialing: bool,
    /// Why the last connection or attempt failed. A repeated cause is not logged again.
    last_failure: Option<ErrorKind>,
    link: LinkConditions,
}

/// The connections of one validator.
pub struct Transport {
    own_index: ValidatorIndex,
    max_message_bytes: usize,
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    listener: TcpListener,
    tls: TlsContext,
    dialer: Dialer,
    /// Tokens are never reused, so the first entry is the oldest connection.
    connections: BTreeMap<Token, Box<Connection>>,
    last_token: Token,
    peers: Vec<Peer>,
    delayed: DelayQueue,
    /// Connections with bytes to read, each with whether the peer has closed it.
    readable: Vec<(Token, bool)>,
    writable: Vec<Token>,
    unreported_disconnects: Vec<ValidatorIndex>,
    read_buffer: Vec<u8>,
    next_maintenance_at: Instant,
    next_heartbeat_at: Instant,
    min_poll_interval: Duration,
    last_wake_at: Instant,
    sent_bytes: u64,
}

impl Transport {
    pub fn bind(config: TransportConfig) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let mut listener = TcpListener::bind(config.listen_address)?;
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let validator_count = config.chain.committee().size();
        Ok(Self {
            own_index: config.own_index,
            max_message_bytes: config.max_message_bytes,
            events: Events::with_capacity(2 * MAX_VALIDATORS),
            tls: TlsContext::new(
                config.chain.clone(),
                &config.transport_seed,
                config.protocol_version,
            )
            .map_err(io::Error::other)?,
            dialer: Dialer::spawn(config.chain, waker.clone())?,
            connections: BTreeMap::new(),
            last_token: WAKER,
            peers: vec![Peer::default(); validator_count],
            delayed: DelayQueue::new(validator_count),
            readable: Vec::new(),
            writable: Vec::new(),
            unreported_disconnects: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            next_maintenance_at: Instant::now(),
            next_heartbeat_at: Instant::now(),
            min_poll_interval: Duration::ZERO,
            last_wake_at: Instant::now(),
            sent_bytes: 0,
            poll,
            waker,
            listener,
        })
    }

    /// Returns a handle with which another thread can end the wait in [`Self::poll`].
    pub fn get_waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    /// Returns the bytes written to sockets, TLS overhead included, since the last call.
    pub fn take_sent_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.sent_bytes)
    }

    /// Makes [`Self::poll`] sleep, within its timeout, until `interval` after the previous poll.
    /// Messages then cause no wake-up each, and are handled together while caches are warm.
    pub fn set_min_poll_interval(&mut self, interval: Duration) {
        self.min_poll_interval = interval;
    }

    /// Sets the emulated conditions of each peer's link. Peers past the end of `links` get none.
    pub fn set_links(&mut self, links: &[LinkConditions]) {
        for index in 0..self.peers.len() {
            let link = links.get(index).copied().unwrap_or_default();
            let was_cut = std::mem::replace(&mut self.peers[index].link, link).is_cut;
            // Messages may be lost only together with their connection.
            if let Some(token) = self.peers[index].token.filter(|_| was_cut && !link.is_cut) {
                self.close_connection(token, ErrorKind::ConnectionReset.into());
            }
        }
    }

    /// Queues `frame` for the next [`Self::poll`], or drops it if `peer` is not connected.
    pub fn send_frame(&mut self, peer: ValidatorIndex, frame: Frame, extra_delay: Duration) {
        let Peer { token: Some(token), link, .. } = self.peers[peer.to_usize()] else { return };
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
        std::thread::sleep(
            wake_at.min(self.last_wake_at + self.min_poll_interval) - Instant::now(),
        );
        self.wait_for_events(
            self.delayed.get_next_due_time().map_or(wake_at, |due_at| due_at.min(wake_at)),
        )?;

        while let Some((peer, socket)) = self.dialer.poll_socket() {
            if let Err(error) = socket.and_then(|socket| self.add_connection(socket, Some(peer))) {
                self.record_failure(peer, &error);
            }
        }
        for (token, is_closed) in std::mem::take(&mut self.readable) {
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
        Ok(())
    }

    fn wait_for_events(&mut self, wake_at: Instant) -> io::Result<()> {
        let timeout = wake_at.saturating_duration_since(Instant::now());
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        self.last_wake_at = Instant::now();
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

    fn accept_connections(&mut self) {
        while let Ok((socket, address)) = self.listener.accept() {
            let mut anonymous =
                self.connections.iter().filter(|(_, connection)| connection.peer.is_none());
            if let Some((&oldest, _)) =
                anonymous.next().filter(|_| anonymous.count() + 1 >= MAX_HANDSHAKES)
            {
                self.connections.remove(&oldest);
            }
            if let Err(error) = self.add_connection(socket, None) {
                debug!(%address, %error, "cannot accept a connection");
            }
        }
    }

    fn add_connection(
        &mut self,
        mut socket: TcpStream,
        dialed: Option<ValidatorIndex>,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        self.last_token.0 += 1;
        self.poll.registry().register(
            &mut socket,
            self.last_token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let session = self.tls.start_session(dialed.is_some()).map_err(io::Error::other)?;
        self.connections
            .insert(self.last_token, Box::new(Connection::new(socket, session, dialed)));
        Ok(())
    }

    /// Returns whether the socket may hold more bytes.
    fn read_connection(
        &mut self,
        token: Token,
        handle_event: &mut impl FnMut(TransportEvent),
    ) -> io::Result<bool> {
        let Some(connection) = self.connections.get_mut(&token) else { return Ok(false) };
        let has_more = connection.read_socket(&mut self.read_buffer)?;
        if !connection.is_established && !connection.session.is_handshaking() {
            let is_expected =
                |peer: &_| connection.peer.map_or(*peer < self.own_index, |dialed| dialed == *peer);
            let peer = self.tls.identify_peer(&connection.session).filter(is_expected);
            let peer =
                peer.ok_or_else(|| io::Error::other("the key belongs to an unexpected validator"))?;
            (connection.peer, connection.is_established) = (Some(peer), true);
            if let Some(replaced) = self.peers[peer.to_usize()].token {
                self.close_connection(replaced, ErrorKind::ConnectionReset.into());
            }
            let state = &mut self.peers[peer.to_usize()];
            *state = Peer { token: Some(token), link: state.link, ..Peer::default() };
            self.report_disconnects(handle_event);
            handle_event(TransportEvent::Connected(peer));
        }
        let connection =
            self.connections.get_mut(&token).expect("only another connection was closed");
        if let Some(peer) = connection.peer.filter(|_| connection.is_established) {
            connection.last_received_at = Instant::now();
            connection.drain_messages(self.max_message_bytes, |message| {
                handle_event(TransportEvent::Message(peer, message));
            })?;
        }
        Ok(has_more)
    }

    fn queue_frame(&mut self, token: Token, frame: Frame) {
        self.connections.get_mut(&token).expect("a peer's token is open").queue_frame(frame);
        self.writable.push(token);
    }

    fn write_connections(&mut self, now: Instant) {
        while let Some((peer, frame)) = self.delayed.pop_due_frame(now) {
            let token =
                self.peers[peer.to_usize()].token.expect("a disconnect discards delayed frames");
            self.queue_frame(token, frame);
        }
        for token in std::mem::take(&mut self.writable) {
            match self.connections.get_mut(&token).map(|connection| connection.write_socket()) {
                Some(Ok(written_bytes)) => self.sent_bytes += written_bytes as u64,
                Some(Err(error)) => self.close_connection(token, error),
                None => {}
            }
        }
    }

    fn maintain_connections(&mut self, now: Instant) {
        self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
        // A failed accept, as when descriptors run out, raises no further event.
        self.accept_connections();
        let is_idle = |connection: &Connection| now >= connection.last_received_at + IDLE_TIMEOUT;
        while let Some((&token, _)) =
            self.connections.iter().find(|(_, connection)| is_idle(connection))
        {
            self.close_connection(token, ErrorKind::TimedOut.into());
        }
        for (peer, index) in self.peers.iter_mut().zip(0..).skip(self.own_index.to_usize() + 1) {
            if peer.token.is_none() && !std::mem::replace(&mut peer.is_dialing, true) {
                self.dialer.dial_peer(ValidatorIndex(index));
            }
        }
        if now >= self.next_heartbeat_at {
            self.next_heartbeat_at = now + HEARTBEAT_INTERVAL;
            for (&token, connection) in &mut self.connections {
                if connection.is_established && !std::mem::take(&mut connection.has_sent) {
                    connection.queue_frame(Frame::new(&[]));
                    self.writable.push(token);
                }
            }
        }
    }

    fn close_connection(&mut self, token: Token, error: io::Error) {
        let Some(connection) = self.connections.remove(&token) else { return };
        let Some(peer) = connection.peer else {
            return debug!(%error, "an inbound handshake failed");
        };
        if connection.is_established {
            self.peers[peer.to_usize()].token = None;
            self.delayed.discard_frames(peer);
            self.unreported_disconnects.push(peer);
        }
        self.record_failure(peer, &error);
    }

    fn record_failure(&mut self, peer: ValidatorIndex, error: &io::Error) {
        let state = &mut self.peers[peer.to_usize()];
        state.is_dialing = false;
        if state.last_failure.replace(error.kind()) != Some(error.kind()) {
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
