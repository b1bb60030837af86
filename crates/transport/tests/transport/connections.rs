//! Delivery, limits and authentication.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;

use proofledger_transport::LinkConditions;
use proofledger_types::ValidatorId;

use crate::network::*;

#[test]
fn messages_of_any_size_arrive_in_order_with_and_without_jitter() {
    let mut network = Network::connect_pair();
    let messages =
        [1, 4, 16_384, MAX_MESSAGE_BYTES, 70_001, 3].map(|length| vec![length as u8; length]);
    for jitter_us in [0, 20_000] {
        network.transports[0].set_links(&[LinkConditions { jitter_us, ..Default::default() }; 3]);
        messages.iter().for_each(|message| network.send_message(message));
        assert!(network.take_events(1, messages.len()) == messages.clone().map(Event::Message));
    }
}

#[test]
fn oversized_message_closes_the_connection_which_is_then_reopened() {
    let mut network = Network::connect_pair();
    network.send_message(&vec![0; MAX_MESSAGE_BYTES + 1]);
    assert_eq!(network.take_events(1, 2), [Event::Disconnected, Event::Connected]);
}

#[test]
fn message_that_fits_in_no_segment_closes_the_connection_without_a_panic() {
    let mut network = Network::connect_pair();
    network.send_message(&vec![0; 16 << 20]);
    assert_eq!(network.take_events(1, 2), [Event::Disconnected, Event::Connected]);
}

#[test]
fn cut_link_drops_messages_and_heals_with_a_reconnection() {
    let mut network = Network::connect_pair();
    network.transports[0].set_links(&[LinkConditions { is_cut: true, ..Default::default() }; 3]);
    network.send_message(b"dropped");
    network.poll_transports();
    network.transports[0].set_links(&[]);
    assert_eq!(network.take_events(1, 2), [Event::Disconnected, Event::Connected]);
}

#[test]
fn peer_that_does_not_read_is_disconnected_at_the_queue_limit() {
    let mut network = Network::connect_pair();
    (0..20).for_each(|_| network.send_message(&vec![0; MAX_MESSAGE_BYTES]));
    assert_eq!(network.take_events(0, 1), [Event::Disconnected]);
}

#[test]
fn wrong_key_or_protocol_version_is_refused() {
    // Key 9 is not in genesis; key 2 is, but not for the address that is dialed.
    for (impostor, key_index, protocol_version) in [(0, 9, 1), (1, 9, 1), (1, 2, 1), (0, 0, 2)] {
        let mut network = Network::start_pair(|config| {
            if config.transport_seed.0 == derive_keys(impostor as u16).transport_seed.0 {
                config.transport_seed = derive_keys(key_index).transport_seed;
                config.protocol_version = protocol_version;
            }
        });
        (0..100).for_each(|_| network.poll_transports());
        assert!(network.transports[0].take_sent_bytes() > 0, "no handshake was attempted");
        assert_eq!(network.events[1 - impostor], [], "validator {impostor} with key {key_index}");
    }
}

#[test]
fn plain_text_client_gets_an_alert_and_disturbs_nobody() {
    let mut network = Network::connect_pair();
    let mut client = TcpStream::connect(network.addresses[1]).unwrap();
    client.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    client.set_nonblocking(true).unwrap();
    let mut record_type = [0];
    while client.read(&mut record_type).is_err() {
        network.poll_transports();
    }
    assert_eq!(record_type, [21], "expected a TLS alert record");
    network.send_message(b"intact");
    assert_eq!(network.take_events(1, 1), [Event::Message(b"intact".to_vec())]);
}

#[test]
fn send_limit_holds_between_two_polls_for_frames_of_any_size() {
    for (byte_count, frame_count) in [(MAX_MESSAGE_BYTES, 20), (1, 1 << 20)] {
        let mut network = Network::connect_pair();
        for _ in 0..frame_count {
            network.send_message(&vec![0; byte_count]);
            assert!(network.transports[0].count_unsent_bytes(ValidatorId(1)) < 33 << 20);
        }
        assert_eq!(network.take_events(0, 1), [Event::Disconnected]);
    }
}

#[test]
fn paused_peer_is_not_read_and_loses_no_message() {
    let mut network = Network::connect_pair();
    network.transports[1].set_paused_peers([ValidatorId(0)].into());
    let messages = [vec![1; MAX_MESSAGE_BYTES], vec![2]];
    for message in &messages {
        network.send_message(message);
        (0..50).for_each(|_| network.poll_transports());
    }
    assert!(network.events[1].is_empty());
    network.transports[1].set_paused_peers(BTreeSet::new());
    assert!(network.take_events(1, 2) == messages.map(Event::Message));
}

#[test]
fn heartbeats_count_as_overhead_and_messages_do_not() {
    let mut network = Network::connect_pair();
    network.send_message(&vec![0; MAX_MESSAGE_BYTES]);
    network.take_events(1, 1);
    assert!(network.overhead_bytes < MAX_MESSAGE_BYTES / 200, "{} bytes", network.overhead_bytes);
    (0..10_000).for_each(|_| network.send_message(&[]));
    network.send_message(b"last");
    network.take_events(1, 1);
    assert!(network.overhead_bytes >= 40_000);
}

#[test]
fn burst_of_handshakes_is_spread_over_polls() {
    let mut network = Network::connect_pair();
    let clients = [(); 100].map(|()| TcpStream::connect(network.addresses[1]).unwrap());
    (0..20).for_each(|_| network.poll_transports());
    for mut client in &clients {
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        client.set_nonblocking(true).unwrap();
    }
    let count_alerts = || clients.iter().filter(|client| client.peek(&mut [0]).is_ok()).count();
    network.poll_transports();
    assert!(count_alerts() <= 16);
    network.wait_until(|_| count_alerts() == clients.len());
}
