//! Host names, with a mock resolver.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use proofledger_transport::NameService;

use crate::network::*;

#[test]
fn blocked_lookup_delays_neither_another_peer_nor_a_reconnection() {
    let mut network = Network::new();
    network.peer_addresses =
        ["own.invalid:1", "blocked.invalid:1", "once.invalid:1"].map(Into::into);
    let lookup_counts = Arc::new([0; 3].map(AtomicUsize::new));
    let (names, address) = (network.peer_addresses.clone(), network.addresses[2]);
    let counts = lookup_counts.clone();
    network.options.name_service = NameService::new(move |name| {
        let index = names.iter().position(|other| other == name).unwrap();
        if (index, counts[index].fetch_add(1, SeqCst)) == (2, 0) {
            return Ok(vec![address]);
        }
        loop {
            std::thread::park();
        }
    });
    network.start_transport(0, |_| {});
    network.options.name_service = NameService::new(move |_| Ok(vec![address]));
    network.start_transport(2, |_| {});
    network.wait_for_pair();

    network.transports.pop();
    network.events.pop();
    network.start_transport(2, |_| {});
    assert_eq!(network.take_events(0, 2), [Event::Disconnected, Event::Connected]);
    assert!(lookup_counts[1].load(SeqCst) <= 1, "a blocked lookup must not be repeated");
}

/// The idle timeout exceeds the test's, so only a dial beside the silent attempts can connect.
#[test]
fn silent_addresses_do_not_delay_the_next_one_by_a_timeout() {
    let mut network = Network::new();
    network.options.idle_timeout = Duration::from_secs(3600);
    network.peer_addresses[1] = "multihomed.invalid:1".into();
    let listeners = [(); 7].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut addresses = Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap()));
    addresses.push(network.addresses[1]);
    network.options.name_service = NameService::new(move |_| Ok(addresses.clone()));
    for index in [1, 0] {
        network.start_transport(index, |_| {});
    }
    network.wait_for_pair();
}
