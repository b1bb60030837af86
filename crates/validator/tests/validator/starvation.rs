//! A sequencer that waits for a core sends fewer messages.

use std::time::Duration;

use proofledger_consensus::Message;
use proofledger_types::{
    CustomerId, Round, SlotId, Stake, SubmissionBody, ValidatorId, ValidatorIndex,
};
use proofledger_validator::{EpochTag, PeerMessage, StreamMessage};

use crate::cluster::{Cluster, Network};
use crate::submissions::FIRST;

/// Queues a challenge in each of 40 steps, which all start `lateness` late. Returns in how many
/// steps the first validator sent a fragment without a block, and with one.
fn count_fragment_steps(cluster: &mut Cluster, lateness: Duration) -> [usize; 2] {
    let mut counts = [0; 2];
    for _ in 0..40 {
        let (nonce, expiry_round) = (cluster.now.as_millis() as u64, cluster.get_round() + 60);
        let (customer, slot) = (CustomerId(0), SlotId(0));
        cluster
            .queue_body(SubmissionBody::Challenge { customer, slot, nonce, expiry_round })
            .unwrap();
        cluster.now += lateness;
        cluster.run_step();
        let packets = cluster.packets.iter().filter(|packet| packet.from == ValidatorId(FIRST.0));
        let mut messages = packets.map(|packet| &packet.message);
        let is_block = |message| matches!(message, &PeerMessage::Consensus(Message::Block(_)));
        let has_block = messages.clone().any(is_block);
        if messages
            .any(|message| matches!(message, PeerMessage::Stream(StreamMessage::Fragment { .. })))
        {
            counts[usize::from(has_block)] += 1;
        }
    }
    counts
}

#[test]
fn starved_sequencer_sends_fragments_only_with_its_blocks_until_it_recovers() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    for (lateness, is_starved) in [(Duration::from_millis(20), true), (Duration::ZERO, false)] {
        let settled_at = cluster.now + Duration::from_secs(5);
        while cluster.now < settled_at {
            cluster.now += lateness;
            cluster.run_step();
        }
        let counts @ [separate_count, joined_count] = count_fragment_steps(&mut cluster, lateness);
        assert!(
            joined_count > 0 && (separate_count == 0) == is_starved,
            "{lateness:?}: {counts:?}"
        );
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
