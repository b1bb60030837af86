//! Two processes with one validator key.

use std::io::ErrorKind;

use proofledger_types::ValidatorId;

use crate::network::*;

#[test]
fn second_instance_stops_whether_or_not_it_dials_a_peer() {
    for index in [0, 2] {
        let mut network = Network::new();
        let spare_address = network.addresses[3];
        network.start_transport(index, |_| {});
        network.start_transport(index, |config| config.listen_address = spare_address);
        assert_eq!(network.take_events(1, 1), [Event::Failed(ErrorKind::AlreadyExists)]);
        assert!(network.transports[0].has_duplicate_key(ValidatorId(index)));
        assert_eq!(network.events[0], []);
    }
}

#[test]
fn peer_detects_instances_that_cannot_reach_each_other_and_keeps_the_first() {
    let mut network = Network::new();
    let spare_address = network.addresses[3];
    network.peer_addresses[0] = "first.invalid:1".into();
    network.options.name_service =
        proofledger_transport::NameService::new(|_| Err(ErrorKind::NotFound.into()));
    (0..2).for_each(|index| network.start_transport(index, |_| {}));
    network.wait_for_pair();

    network.start_transport(0, |config| config.listen_address = spare_address);
    assert_eq!(network.take_events(2, 2), [Event::Connected, Event::Disconnected]);
    assert_eq!(network.take_events(0, 2), [Event::Disconnected, Event::Connected]);
    assert!(network.transports[1].has_duplicate_key(ValidatorId(0)));
    (0..300).for_each(|_| network.poll_transports());
    assert_eq!(network.events[0], []);
    assert_eq!(network.events[2], []);
}

#[test]
fn restarts_are_not_duplicates() {
    let mut network = Network::connect_pair();
    for _ in 0..3 {
        network.transports.pop();
        network.events.pop();
        network.start_transport(1, |_| {});
        assert_eq!(network.take_events(0, 2), [Event::Disconnected, Event::Connected]);
    }
    let mut transports = network.transports.iter();
    assert!(!transports.any(|transport| transport.has_duplicate_key(ValidatorId(1))));
}
