//! Host names, with a mock resolver.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use crate::network::*;

#[test]
fn blocked_lookup_delays_neither_another_peer_nor_a_reconnection() {
    let mut network = Network::new();
    network.peer_addresses =
        ["own.invalid:1", "blocked.invalid:1", "once.invalid:1"].map(Into::into);
    let lookup_counts = Arc::new([0; 3].map(AtomicUsize::new));
    let (names, address) = (network.peer_addresses.clone(), network.addresses[2]);
    let counts = lookup_counts.clone();
    network.options.resolve_name = Arc::new(move |name| {
        let index = names.iter().position(|other| other == name).unwrap();
        if (index, counts[index].fetch_add(1, SeqCst)) == (2, 0) {
            return Ok(vec![address]);
        }
        loop {
            std::thread::park();
        }
    });
    network.start_transport(0, |_| {});
    network.options.resolve_name = Arc::new(move |_| Ok(vec![address]));
    network.start_transport(2, |_| {});
    network.wait_for_pair();

    network.transports.pop();
    network.events.pop();
    network.start_transport(2, |_| {});
    assert_eq!(network.take_events(0, 2), [Event::Disconnected, Event::Connected]);
    assert!(lookup_counts[1].load(SeqCst) <= 1, "a blocked lookup must not be repeated");
}
