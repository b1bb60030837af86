//! Transports on loopback, driven from one thread.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use proofledger_transport::{Frame, LinkConditions, Transport, TransportConfig, TransportEvent};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Chain, Parameters, Registry, ValidatorIndex, ValidatorKeys};
use tokio::net::TcpSocket;

const MAX_MESSAGE_BYTES: usize = 4 << 20;
const SEED: TestnetSeed = TestnetSeed(1);

#[derive(Debug, PartialEq)]
enum Event {
    Connected,
    Disconnected,
    Message(Vec<u8>),
}

/// Validators 0 and 1 of a committee of three.
struct Pair {
    transports: [Transport; 2],
    events: [Vec<Event>; 2],
    addresses: [SocketAddr; 3],
    _port_reservations: [TcpSocket; 3],
}

impl Pair {
    fn start(edit_config: impl Fn(&mut TransportConfig)) -> Self {
        let reservations = [(); 3].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
            socket
        });
        let addresses = reservations.each_ref().map(|socket| socket.local_addr().unwrap());
        let mut genesis = SEED.build_genesis(Parameters::default(), &[1; 3], &Registry::default());
        for (entry, address) in genesis.validators.iter_mut().zip(addresses) {
            entry.peer_address = address.to_string();
        }
        let chain = Arc::new(Chain::new(genesis).unwrap());
        let transports = [0, 1].map(ValidatorIndex).map(|own_index| {
            let mut config = TransportConfig {
                chain: chain.clone(),
                own_index,
                transport_seed: derive_keys(own_index.0).transport_seed,
                listen_address: addresses[own_index.to_usize()],
                protocol_version: 1,
                max_message_bytes: MAX_MESSAGE_BYTES,
            };
            edit_config(&mut config);
            Transport::bind(config).unwrap()
        });
        Self { transports, events: Default::default(), addresses, _port_reservations: reservations }
    }

    fn connect() -> Self {
        let mut pair = Self::start(|_| {});
        assert_eq!(pair.take_events(0, 1), [Event::Connected]);
        assert_eq!(pair.take_events(1, 1), [Event::Connected]);
        pair
    }

    fn poll_transports(&mut self) {
        for (transport, events) in self.transports.iter_mut().zip(&mut self.events) {
            let record_event = |event: TransportEvent| {
                events.push(match event {
                    TransportEvent::Connected(_) => Event::Connected,
                    TransportEvent::Disconnected(_) => Event::Disconnected,
                    TransportEvent::Message(_, bytes) => Event::Message(bytes.to_vec()),
                })
            };
            transport.poll(Duration::from_millis(1), record_event).unwrap();
        }
    }

    fn take_events(&mut self, index: usize, count: usize) -> Vec<Event> {
        let started_at = Instant::now();
        while self.events[index].len() < count {
            assert!(started_at.elapsed().as_secs() < 60, "got {} events", self.events[index].len());
            self.poll_transports();
        }
        self.events[index].drain(..count).collect()
    }

    fn send_message(&mut self, message: &[u8]) {
        self.transports[0].send_frame(ValidatorIndex(1), Frame::new(message), Duration::ZERO);
    }
}

fn derive_keys(index: u16) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorIndex(index)))
}

#[test]
fn messages_of_any_size_arrive_in_order_with_and_without_jitter() {
    let mut pair = Pair::connect();
    let messages =
        [1, 4, 16_384, MAX_MESSAGE_BYTES, 70_001, 3].map(|length| vec![length as u8; length]);
    for jitter_us in [0, 20_000] {
        pair.transports[0].set_links(&[LinkConditions { jitter_us, ..Default::default() }; 3]);
        messages.iter().for_each(|message| pair.send_message(message));
        assert!(pair.take_events(1, messages.len()) == messages.clone().map(Event::Message));
    }
}

#[test]
fn oversized_message_closes_the_connection_which_is_then_reopened() {
    let mut pair = Pair::connect();
    pair.send_message(&vec![0; MAX_MESSAGE_BYTES + 1]);
    assert_eq!(pair.take_events(1, 2), [Event::Disconnected, Event::Connected]);
}

#[test]
fn cut_link_drops_messages_and_heals_with_a_reconnection() {
    let mut pair = Pair::connect();
    pair.transports[0].set_links(&[LinkConditions { is_cut: true, ..Default::default() }; 3]);
    pair.send_message(b"dropped");
    pair.poll_transports();
    pair.transports[0].set_links(&[]);
    assert_eq!(pair.take_events(1, 2), [Event::Disconnected, Event::Connected]);
}

#[test]
fn peer_that_does_not_read_is_disconnected_at_the_queue_limit() {
    let mut pair = Pair::connect();
    (0..20).for_each(|_| pair.send_message(&vec![0; MAX_MESSAGE_BYTES]));
    assert_eq!(pair.take_events(0, 1), [Event::Disconnected]);
}

#[test]
fn wrong_key_or_protocol_version_is_refused() {
    // Key 9 is not in genesis; key 2 is, but for another validator.
    for (impostor, key_index, protocol_version) in
        [(0, 9, 1), (1, 9, 1), (0, 2, 1), (1, 2, 1), (0, 0, 2)]
    {
        let mut pair = Pair::start(|config| {
            if config.own_index.to_usize() == impostor {
                config.transport_seed = derive_keys(key_index).transport_seed;
                config.protocol_version = protocol_version;
            }
        });
        (0..100).for_each(|_| pair.poll_transports());
        assert!(pair.transports[0].take_sent_bytes() > 0, "no handshake was attempted");
        assert_eq!(pair.events[1 - impostor], [], "validator {impostor} with key {key_index}");
    }
}

#[test]
fn plain_text_client_gets_an_alert_and_disturbs_nobody() {
    let mut pair = Pair::connect();
    let mut client = TcpStream::connect(pair.addresses[1]).unwrap();
    client.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    client.set_nonblocking(true).unwrap();
    let mut record_type = [0];
    while client.read(&mut record_type).is_err() {
        pair.poll_transports();
    }
    assert_eq!(record_type, [21], "expected a TLS alert record");
    pair.send_message(b"intact");
    assert_eq!(pair.take_events(1, 1), [Event::Message(b"intact".to_vec())]);
}
