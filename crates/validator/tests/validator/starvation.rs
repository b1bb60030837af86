//! A sequencer that waits for a core.

use std::time::Duration;

use proofledger_consensus::Message;
use proofledger_types::{
    CustomerId, Round, SlotId, Stake, SubmissionBody, ValidatorId, ValidatorIndex,
};
use proofledger_validator::{EpochTag, PeerMessage, StreamMessage};

use crate::cluster::{Cluster, Network};
use crate::submissions::FIRST;

/// Queues a challenge in each of 40 steps, which all start `lateness` late. Returns in how many
/// steps the first validator sent a fragment.
fn count_fragment_steps(cluster: &mut Cluster, lateness: Duration) -> usize {
    let mut step_count = 0;
    for _ in 0..40 {
        let (nonce, expiry_round) = (cluster.now.as_millis() as u64, cluster.get_round() + 60);
        let (customer, slot) = (CustomerId(0), SlotId(0));
        cluster
            .queue_body(SubmissionBody::Challenge { customer, slot, nonce, expiry_round })
            .unwrap();
        cluster.now += lateness;
        cluster.run_step();
        step_count += usize::from(cluster.packets.iter().any(|packet| {
            matches!(packet.message, PeerMessage::Stream(StreamMessage::Fragment { .. }))
                && packet.from == ValidatorId(0)
        }));
    }
    step_count
}

#[test]
fn starved_sequencer_sends_fragments_without_waiting_for_its_blocks() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    for (lateness, is_starved) in [(Duration::from_millis(20), true), (Duration::ZERO, false)] {
        let settled_at = cluster.now + Duration::from_secs(5);
        while cluster.now < settled_at {
            cluster.now += lateness;
            cluster.run_step();
        }
        assert_eq!(cluster.validators[0].sequencer.is_starved(), is_starved);
        let input_interval = cluster.validators[0].sequencer.get_input_interval();
        assert_eq!(input_interval > Duration::from_millis(1), is_starved, "{input_interval:?}");
        assert_eq!(count_fragment_steps(&mut cluster, lateness), 40, "{lateness:?}");
    }
}

/// A sweep after each message would make the next one due, so a slow host would never end its poll.
#[test]
fn burst_of_messages_causes_one_sweep_however_long_it_takes() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    let (peer, gap_round) = (ValidatorIndex(1), cluster.get_round() + 2);
    let mut orphan = None;
    while orphan.is_none() {
        cluster.run_step();
        for packet in cluster.packets.extract_if(.., |packet| packet.to == ValidatorId(FIRST.0)) {
            if let PeerMessage::Consensus(Message::Block(envelope)) = packet.message
                && packet.from == ValidatorId(peer.0)
                && envelope.block.round() > gap_round
            {
                orphan = Some(Message::Block(envelope));
            }
        }
    }
    let has_requested_parents = |cluster: &mut Cluster| {
        cluster.packets.clear();
        cluster.apply_effects(ValidatorId(FIRST.0));
        let mut messages = cluster.packets.iter().map(|packet| &packet.message);
        messages.any(|message| matches!(message, PeerMessage::Consensus(Message::FetchRequest(_))))
    };

    for message in orphan.into_iter().chain((0..5).map(|_| Message::Floor(Round(0)))) {
        cluster.now += Duration::from_millis(200);
        let envelope = PeerMessage::Consensus(message).into_envelope(EpochTag::default());
        cluster.validators[0].sequencer.handle_message(cluster.now, ValidatorId(peer.0), envelope);
    }
    assert!(!has_requested_parents(&mut cluster));
    cluster.validators[0].sequencer.advance(cluster.now, 0);
    assert!(has_requested_parents(&mut cluster));
}
