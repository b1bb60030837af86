//! Peers that join, leave and move.

use std::net::SocketAddr;

use proofledger_transport::PeerEntry;
use proofledger_types::{Addresses, ValidatorId};

use crate::network::{Event, Network, derive_keys};

fn build_entry(id: u16, key_index: u16, address: Option<SocketAddr>) -> PeerEntry {
    let peer_address = address.map(|address| address.to_string()).unwrap_or_default();
    PeerEntry {
        id: ValidatorId(id),
        transport_public_key: derive_keys(key_index).transport_seed.to_signing_key().public_key(),
        addresses: Addresses { peer_address, ..Addresses::default() },
        has_address_record: false,
    }
}

#[test]
fn candidate_is_connected_only_while_its_key_is_listed() {
    let mut network = Network::new();
    network.start_transport(0, |_| {});
    network.start_transport(1, |config| config.transport_seed = derive_keys(9).transport_seed);
    let own = build_entry(0, 0, Some(network.addresses[0]));
    network.transports[1].set_peers(vec![own.clone()]);
    network.transports[0].set_peers(vec![own.clone(), build_entry(700, 9, None)]);
    network.wait_for_pair();
    assert_eq!(network.transports[0].list_connected_peers(), [ValidatorId(700)]);

    // Another proposal gives the identifier to another key.
    network.transports[0].set_peers(vec![own, build_entry(700, 8, None)]);
    assert_eq!(network.take_events(0, 1), [Event::Disconnected]);
    network.transports[1].take_sent_bytes();
    while network.transports[1].take_sent_bytes() == 0 {
        network.poll_transports();
    }
    (0..100).for_each(|_| network.poll_transports());
    assert_eq!(network.events[0], []);
}

#[test]
fn moved_validator_dials_a_lower_one_that_has_its_former_address() {
    let mut network = Network::new();
    let new_address = network.addresses[3];
    network.start_transport(0, |_| {});
    network.start_transport(1, |config| config.listen_address = new_address);
    let moved = PeerEntry { has_address_record: true, ..build_entry(1, 1, Some(new_address)) };
    network.transports[1].set_peers(vec![build_entry(0, 0, Some(network.addresses[0])), moved]);
    network.wait_for_pair();
}

#[test]
fn validators_that_dial_each_other_keep_one_connection() {
    let mut network = Network::start_pair(|_| {});
    let entries = [0, 1].map(|id| PeerEntry {
        has_address_record: true,
        ..build_entry(id, id, Some(network.addresses[usize::from(id)]))
    });
    network.transports.iter_mut().for_each(|transport| transport.set_peers(entries.to_vec()));
    network.wait_until(|network| {
        network.events.iter().all(|events| events.last() == Some(&Event::Connected))
    });
    while network.events[1].last() != Some(&Event::Message(b"stable".to_vec())) {
        network.send_message(b"stable");
        network.poll_transports();
    }
}

#[test]
fn published_private_address_is_not_dialed() {
    for host in ["127.0.0.1", "localhost"] {
        let mut network = Network::start_pair(|_| {});
        let mut entry = build_entry(1, 1, None);
        entry.addresses.peer_address = format!("{host}:{}", network.addresses[1].port());
        entry.addresses.peer_must_be_public = true;
        network.transports[0].set_peers(vec![entry.clone()]);
        let started_at = std::time::Instant::now();
        network.wait_until(|_| started_at.elapsed().as_secs() >= 1);
        assert_eq!(network.transports[0].take_sent_bytes(), 0, "{host}");

        entry.addresses.peer_must_be_public = false;
        network.transports[0].set_peers(vec![entry]);
        network.wait_for_pair();
    }
}

#[test]
fn candidate_that_gets_its_identifier_back_is_no_duplicate() {
    let mut network = Network::new();
    network.start_transport(0, |_| {});
    let own = build_entry(0, 0, Some(network.addresses[0]));
    for (index, key_index) in [(1, 8), (2, 9)] {
        let seed = derive_keys(key_index).transport_seed;
        network.start_transport(index, |config| config.transport_seed = seed.clone());
        network.transports[usize::from(index)].set_peers(vec![own.clone()]);
    }
    for key_index in [8, 9, 8] {
        network.transports[0].set_peers(vec![own.clone(), build_entry(700, key_index, None)]);
        network.wait_until(|network| !network.transports[0].list_connected_peers().is_empty());
    }
    assert!(!network.transports[0].has_duplicate_key(ValidatorId(700)));
}
