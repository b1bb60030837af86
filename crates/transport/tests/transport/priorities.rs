//! Bulk frames, and frames with keys.

use std::collections::BTreeSet;

use proofledger_transport::{Frame, Priority};
use proofledger_types::{Digest, ValidatorId};

use crate::network::*;

const FRAGMENT_BYTES: usize = 516 << 10;

fn build_frame(priority: Priority, label: u8, byte_count: usize) -> Frame {
    Frame::new(&vec![label; byte_count]).with_priority(priority).with_key(Digest([label; 32]))
}

/// Returns the labels of the next `count` messages, which must be intact.
fn receive_labels(network: &mut Network, count: usize) -> Vec<u8> {
    let get_label = |event| match event {
        Event::Message(bytes) if bytes.iter().all(|&byte| byte == bytes[0]) => bytes[0],
        _ => panic!("expected a message of equal bytes"),
    };
    network.take_events(1, count).into_iter().map(get_label).collect()
}

/// Sends `frames` until the socket is full, while the receiver does not read.
fn fill_socket(network: &mut Network, frames: impl IntoIterator<Item = Frame>) {
    network.transports[1].set_paused_peers([ValidatorId(0)].into());
    frames.into_iter().for_each(|frame| network.send_frame(frame));
    (0..20).for_each(|_| network.poll_transports());
    network.transports[1].set_paused_peers(BTreeSet::new());
}

#[test]
fn bulk_messages_of_any_size_arrive_in_order() {
    let mut network = Network::connect_pair();
    let messages = [1, 16_375, 16_376, 16_377, 32_756, 1 << 20, 3]
        .map(|length: usize| (0..length).map(|index| (index % 251) as u8).collect::<Vec<_>>());
    for priority in [Priority::Fragment, Priority::Response] {
        for message in &messages {
            network.send_frame(Frame::new(message).with_priority(priority));
        }
        assert!(network.take_events(1, messages.len()) == messages.clone().map(Event::Message));
    }
    assert!(network.overhead_bytes < (2 << 20) / 200, "{} bytes", network.overhead_bytes);
}

#[test]
fn urgent_frame_overtakes_a_partly_sent_bulk_frame() {
    let mut network = Network::connect_pair();
    fill_socket(&mut network, [build_frame(Priority::Response, 1, MAX_MESSAGE_BYTES)]);
    let unsent_bytes = network.transports[0].count_unsent_bytes(ValidatorId(1));
    assert!((3 << 20..MAX_MESSAGE_BYTES).contains(&unsent_bytes), "{unsent_bytes} are unsent");
    network.send_frame(build_frame(Priority::Urgent, 2, 200_000));
    assert_eq!(receive_labels(&mut network, 2), [2, 1]);
}

#[test]
fn fragments_and_responses_share_the_link() {
    for (first, second) in
        [(Priority::Fragment, Priority::Response), (Priority::Response, Priority::Fragment)]
    {
        let mut network = Network::connect_pair();
        network.send_frame(build_frame(first, 1, FRAGMENT_BYTES));
        (2..5).for_each(|label| network.send_frame(build_frame(second, label, 200 << 10)));
        assert_eq!(receive_labels(&mut network, 4), [2, 3, 1, 4]);
    }
}

#[test]
fn frame_is_repeated_only_after_it_has_left_the_queue() {
    let mut network = Network::connect_pair();
    let block = build_frame(Priority::Urgent, 1, MAX_MESSAGE_BYTES);
    fill_socket(&mut network, [block.clone(), block.clone()]);
    network.send_frame(block.clone());
    network.send_message(&[2]);
    assert_eq!(receive_labels(&mut network, 2), [1, 2]);
    network.send_frame(block);
    assert_eq!(receive_labels(&mut network, 1), [1]);
}

#[test]
fn oversized_bulk_message_closes_the_connection() {
    for (priority, max_bytes) in
        [(Priority::Fragment, 1 << 20), (Priority::Response, MAX_MESSAGE_BYTES)]
    {
        let mut network = Network::connect_pair();
        network.send_frame(build_frame(priority, 1, max_bytes + 1));
        assert_eq!(network.take_events(1, 2), [Event::Disconnected, Event::Connected]);
    }
}

#[test]
fn fragments_have_their_own_send_limit() {
    let mut network = Network::connect_pair();
    let fragment = Frame::new(&vec![1; FRAGMENT_BYTES]).with_priority(Priority::Fragment);
    (0..60).for_each(|_| network.send_frame(fragment.clone()));
    assert_eq!(network.transports[0].count_unsent_bytes(ValidatorId(1)), 0);
    (0..10).for_each(|_| network.send_frame(fragment.clone()));
    assert_eq!(network.take_events(0, 1), [Event::Disconnected]);
}
