//! The UDP socket, and the routing of its datagrams to connections.

use std::collections::BTreeMap;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use parking_lot::Mutex;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, ConnectionEvent, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent,
    ServerConfig, Transmit, TransportConfig,
};
use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::SockRef;

use super::{QuicChannel, QuicCongestionControl};
use crate::tls::TlsContext;

/// All peers share the socket's buffers. The kernel caps them at `rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
/// The most unread bytes of one stream.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;

#[expect(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub(crate) enum Received {
    Connection(Box<QuicChannel>),
    Event(Token, ConnectionEvent),
}

struct Router {
    endpoint: Endpoint,
    tokens: BTreeMap<ConnectionHandle, Token>,
}

pub(crate) struct QuicEndpoint {
    socket: UdpSocket,
    socket_state: UdpSocketState,
    client_config: ClientConfig,
    router: Mutex<Router>,
}

impl QuicEndpoint {
    pub fn bind(
        address: SocketAddr,
        tls: &TlsContext,
        congestion_control: QuicCongestionControl,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Arc<Self>> {
        let mut socket = UdpSocket::bind(address)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        let socket_state = UdpSocketState::new((&socket).into())?;

        let mut transport = TransportConfig::default();
        transport
            .max_idle_timeout(None)
            .initial_rtt(Duration::from_millis(100))
            .max_concurrent_bidi_streams(0u32.into())
            .max_concurrent_uni_streams(2u32.into())
            .datagram_receive_buffer_size(None)
            .stream_receive_window(STREAM_WINDOW_BYTES.into())
            .congestion_controller_factory(congestion_control.create_factory());
        let transport = Arc::new(transport);
        let client = QuicClientConfig::try_from(tls.client.clone()).map_err(io::Error::other)?;
        let mut client_config = ClientConfig::new(Arc::new(client));
        client_config.transport_config(transport.clone());
        let server = QuicServerConfig::try_from(tls.server.clone()).map_err(io::Error::other)?;
        let mut server_config = ServerConfig::with_crypto(Arc::new(server));
        server_config.transport_config(transport).migration(false);
        let endpoint = Endpoint::new(Arc::default(), Some(Arc::new(server_config)), true, None);
        let router = Mutex::new(Router { endpoint, tokens: BTreeMap::new() });
        Ok(Arc::new(Self { socket, socket_state, client_config, router }))
    }

    pub fn dial_address(
        self: &Arc<Self>,
        address: SocketAddr,
        token: Token,
    ) -> io::Result<Box<QuicChannel>> {
        let mut router = self.router.lock();
        let (handle, connection) = (router.endpoint)
            .connect(Instant::now(), self.client_config.clone(), address, "validator")
            .map_err(io::Error::other)?;
        router.tokens.insert(handle, token);
        Ok(Box::new(QuicChannel::new(self.clone(), handle, connection)))
    }

    pub fn read_socket(
        &self,
        buffers: &mut [IoSliceMut],
        headers: &mut [RecvMeta],
    ) -> io::Result<usize> {
        self.socket_state.recv((&self.socket).into(), buffers, headers)
    }

    /// A new connection gets `next_token`. Without one it is ignored, and its dialer retransmits.
    pub fn route_datagram(
        self: &Arc<Self>,
        now: Instant,
        header: &RecvMeta,
        datagram: BytesMut,
        next_token: Option<Token>,
    ) -> Option<Received> {
        let (mut router, mut reply) = (self.router.lock(), Vec::new());
        let event =
            router.endpoint.handle(now, header.addr, header.dst_ip, None, datagram, &mut reply)?;
        match (event, next_token) {
            (DatagramEvent::ConnectionEvent(handle, event), _) => {
                return Some(Received::Event(*router.tokens.get(&handle)?, event));
            }
            (DatagramEvent::Response(transmit), _) => self.send_datagrams(&transmit, &reply),
            (DatagramEvent::NewConnection(incoming), None) => router.endpoint.ignore(incoming),
            (DatagramEvent::NewConnection(incoming), Some(token)) => {
                match router.endpoint.accept(incoming, now, &mut reply, None) {
                    Ok((handle, connection)) => {
                        router.tokens.insert(handle, token);
                        let channel = QuicChannel::new(self.clone(), handle, connection);
                        return Some(Received::Connection(Box::new(channel)));
                    }
                    Err(error) => self.send_datagrams(&error.response?, &reply),
                }
            }
        }
        None
    }

    pub(super) fn handle_event(
        &self,
        handle: ConnectionHandle,
        event: EndpointEvent,
    ) -> Option<ConnectionEvent> {
        let mut router = self.router.lock();
        if event.is_drained() {
            router.tokens.remove(&handle);
        }
        router.endpoint.handle_event(handle, event)
    }

    pub(super) fn get_max_datagrams_per_send(&self) -> usize {
        self.socket_state.max_gso_segments().min(40)
    }

    pub(super) fn send_datagrams(&self, transmit: &Transmit, buffer: &[u8]) {
        let transmit = quinn_udp::Transmit {
            destination: transmit.destination,
            ecn: None,
            contents: &buffer[..transmit.size],
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        };
        // QUIC retransmits a datagram that the socket refuses, like any lost one.
        let _ = self.socket_state.try_send((&self.socket).into(), &transmit);
    }
}
