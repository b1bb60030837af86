//! A committee of three, of which a test starts any instances.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use proofledger_transport::{Frame, Transport, TransportConfig, TransportEvent, TransportOptions};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Chain, Parameters, Registry, Stake, ValidatorId, ValidatorKeys};
use tokio::net::TcpSocket;

pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
const SEED: TestnetSeed = TestnetSeed(1);

#[derive(Debug, PartialEq)]
pub enum Event {
    Connected,
    Disconnected,
    Message(Vec<u8>),
    /// The transport is not polled again while this is its last event.
    Failed(ErrorKind),
}

pub struct Network {
    pub transports: Vec<Transport>,
    pub events: Vec<Vec<Event>>,
    /// The listen address of each validator, and a spare one.
    pub addresses: [SocketAddr; 4],
    /// The `peer_address` values in the genesis of the transports that start next.
    pub peer_addresses: [String; 3],
    pub options: TransportOptions,
    pub overhead_bytes: usize,
    _port_reservations: [TcpSocket; 4],
}

impl Network {
    pub fn new() -> Self {
        let reservations = [(); 4].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
            socket
        });
        let addresses = reservations.each_ref().map(|socket| socket.local_addr().unwrap());
        Self {
            transports: Vec::new(),
            events: Vec::new(),
            addresses,
            peer_addresses: [0, 1, 2].map(|index| addresses[index].to_string()),
            options: TransportOptions::default(),
            overhead_bytes: 0,
            _port_reservations: reservations,
        }
    }

    /// Starts validators 0 and 1.
    pub fn start_pair(edit_config: impl Fn(&mut TransportConfig)) -> Self {
        let mut network = Self::new();
        (0..2).for_each(|index| network.start_transport(index, &edit_config));
        network
    }

    pub fn connect_pair() -> Self {
        let mut network = Self::start_pair(|_| {});
        network.wait_for_pair();
        network
    }

    /// Waits until the first two transports report a connection.
    pub fn wait_for_pair(&mut self) {
        assert_eq!(self.take_events(0, 1), [Event::Connected]);
        assert_eq!(self.take_events(1, 1), [Event::Connected]);
    }

    pub fn start_transport(&mut self, index: u16, edit_config: impl Fn(&mut TransportConfig)) {
        let mut genesis =
            SEED.build_genesis(Parameters::default(), &[Stake(1); 3], &Registry::default());
        for (entry, address) in genesis.validators.iter_mut().zip(&self.peer_addresses) {
            entry.peer_address = address.clone();
        }
        let mut config = TransportConfig {
            chain: Arc::new(Chain::new(genesis).unwrap()),
            transport_seed: derive_keys(index).transport_seed,
            listen_address: self.addresses[usize::from(index)],
            protocol_version: 1,
            max_message_bytes: MAX_MESSAGE_BYTES,
        };
        edit_config(&mut config);
        self.transports.push(Transport::bind_with_options(config, self.options.clone()).unwrap());
        self.events.push(Vec::new());
    }

    pub fn poll_transports(&mut self) {
        for (transport, events) in self.transports.iter_mut().zip(&mut self.events) {
            if let Some(Event::Failed(_)) = events.last() {
                continue;
            }
            let result = transport.poll(Duration::from_millis(1), |event| match event {
                TransportEvent::Connected(_) => events.push(Event::Connected),
                TransportEvent::Disconnected(_) => events.push(Event::Disconnected),
                TransportEvent::Message(_, bytes) => events.push(Event::Message(bytes.to_vec())),
                TransportEvent::Read { overhead_bytes, .. } => {
                    self.overhead_bytes += overhead_bytes
                }
            });
            events.extend(result.err().map(|error| Event::Failed(error.kind())));
        }
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let started_at = Instant::now();
        while !condition(self) {
            assert!(started_at.elapsed().as_secs() < 60, "the condition is false after 60 s");
            self.poll_transports();
        }
    }

    #[track_caller]
    pub fn take_events(&mut self, index: usize, count: usize) -> Vec<Event> {
        self.wait_until(|network| network.events[index].len() >= count);
        self.events[index].drain(..count).collect()
    }

    /// Sends from the first transport to validator 1.
    pub fn send_message(&mut self, message: &[u8]) {
        self.send_frame(Frame::new(message));
    }

    pub fn send_frame(&mut self, frame: Frame) {
        self.transports[0].send_frame(ValidatorId(1), frame, Duration::ZERO);
    }
}

pub fn derive_keys(index: u16) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorId(index)))
}
