//! A peer that floods pays for it alone.

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Block, BlockEnvelope, BlockQuery, Message};
use proofledger_types::*;
use proofledger_validator::*;

use crate::cluster::*;

const TARGET: ValidatorId = ValidatorId(0);
/// It does not run, so the quorum needs every other validator.
const FLOODER: ValidatorId = ValidatorId(3);
const PING: PeerMessage = PeerMessage::Stream(StreamMessage::Ping);

fn sign_block(network: &Network, signer: ValidatorId, byte_count: usize) -> BlockEnvelope {
    let (key, payload) = (&network.keys[signer.to_usize()].signing_key, vec![0; byte_count]);
    Arc::new(Block::sign(
        network.chain.genesis_epoch(),
        key,
        ValidatorIndex(FLOODER.0),
        Round(1),
        0,
        &[],
        payload.into(),
    ))
    .into()
}

fn sign_largest_block(network: &Network) -> BlockEnvelope {
    sign_block(network, FLOODER, network.chain.genesis_epoch().config().max_payload_bytes)
}

/// Starts a cluster whose target holds a block of the largest size from the flooder.
fn start_cluster(network: &Network) -> Cluster<'_> {
    let mut cluster = Cluster::start(network, 3);
    let block = Message::Block(sign_largest_block(network));
    run_flood_step(&mut cluster, &PeerMessage::Consensus(block), 1);
    cluster
}

/// Delivers `count` copies of `message`, and returns what the target sends to the flooder.
fn run_flood_step(cluster: &mut Cluster, message: &PeerMessage, count: usize) -> Vec<PeerMessage> {
    let build_packet = |_| Packet { from: FLOODER, to: TARGET, message: message.clone() };
    cluster.packets.extend((0..count).map(build_packet));
    cluster.run_step();
    let replies =
        cluster.packets.iter().filter(|packet| (packet.from, packet.to) == (TARGET, FLOODER));
    replies.map(|packet| packet.message.clone()).collect()
}

fn get_usage(cluster: &Cluster, peer: ValidatorId) -> PeerUsage {
    cluster.validators[0]
        .sequencer
        .iter_peer_usages()
        .map(|(_, usage)| usage)
        .nth(peer.to_usize())
        .unwrap()
}

fn count_recovery_answers(replies: &[PeerMessage]) -> usize {
    replies.iter().filter(|reply| matches!(reply, PeerMessage::RecoveryAnswer(_))).count()
}

fn list_messages(network: &Network) -> Vec<PeerMessage> {
    let query = BlockQuery { round: Round(1), author: ValidatorIndex(FLOODER.0), digest: None };
    let forged = sign_block(network, TARGET, 0);
    let consensus = [
        Message::Block(sign_largest_block(network)),
        Message::Block(forged.clone()),
        Message::FetchResponse(vec![forged; 3]),
        Message::FetchRequest(vec![query]),
        Message::HistoryRequest { known_rounds: vec![Round(0); 4] },
    ];
    let blob = BlobId::SnapshotCheckpoint;
    let mut messages = run_flood_step(&mut start_cluster(network), &PeerMessage::RecoveryQuery, 1);
    messages.retain(|message| matches!(message, PeerMessage::RecoveryAnswer(_)));
    messages.extend(consensus.map(PeerMessage::Consensus));
    let epoch = FragmentEpoch::new(network.chain.genesis_epoch());
    let body = FragmentBody {
        epoch,
        author: ValidatorIndex(FLOODER.0),
        submissions: vec!["".into(); 100],
        ..Default::default()
    };
    let promises = vec![(Digest::default(), Signature([0; 64])); 10];
    let streams = [
        StreamMessage::Ping,
        StreamMessage::Fragment {
            offset: 0,
            promise_within_ms: 0,
            fragment: Arc::new(Fragment::new(body)),
        },
        StreamMessage::Acknowledgement(StreamAcknowledgement { promises, ..Default::default() }),
    ];
    messages.extend(streams.map(PeerMessage::Stream));
    messages.extend([
        PeerMessage::RecoveryQuery,
        PeerMessage::CatchUpRequest(CatchUpRequest::Summaries { start: CommitIndex(1) }),
        PeerMessage::CatchUpRequest(CatchUpRequest::Chunk { blob, offset: 0 }),
        PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { blob, offset: 0, bytes: None }),
    ]);
    messages
}

#[test]
fn flood_of_any_message_is_limited_and_throttles_only_its_sender() {
    // An honest author of four may also send 50 MB of fragments in a second.
    let max_cpu_time = Duration::from_millis(280 + 150);
    let network = Network::with_slot_count(&[Stake(1); 4], 1);
    for message in list_messages(&network) {
        let name = format!("{:.60}", format!("{message:?}"));
        let mut cluster = start_cluster(&network);
        let (start_round, end_time) = (cluster.get_round(), cluster.now + Duration::from_secs(1));
        while cluster.now < end_time {
            let replies = run_flood_step(&mut cluster, &message, 10_000);
            let byte_count = borsh::object_length(&replies).unwrap();
            assert!(byte_count < 9 << 20, "{name} queued {byte_count} bytes at once");
        }
        let usage = get_usage(&cluster, FLOODER);
        assert!(usage.cpu_time < max_cpu_time, "{name}: {usage:?}");
        assert!(usage.throttled_time.as_millis() > 500, "{name}: {usage:?}");
        for peer in [1, 2].map(ValidatorId) {
            assert_eq!(get_usage(&cluster, peer).throttled_time, Duration::ZERO, "{name}");
        }
        assert!(cluster.get_round() >= start_round + 10, "{name}");
    }
}

#[test]
fn burst_above_the_budget_is_delayed_and_not_lost() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = start_cluster(&network);
    cluster.validators[0].sequencer.handle_connected(cluster.now, FLOODER);
    let pong_counts = Vec::from_iter((0..30).map(|step| {
        let replies = run_flood_step(&mut cluster, &PING, if step == 0 { 30_000 } else { 0 });
        let is_pong = |reply: &_| matches!(reply, PeerMessage::Stream(StreamMessage::Pong));
        replies.into_iter().filter(is_pong).count()
    }));
    assert!(pong_counts[0] < 10_000, "{pong_counts:?}");
    assert_eq!(pong_counts.iter().sum::<usize>(), 30_000);
    assert!(cluster.validators[0].sequencer.get_throttled_peers().is_empty());
}

#[test]
fn request_waits_until_earlier_answers_are_sent() {
    let network = Network::with_slot_count(&[Stake(1); 4], 1);
    let mut cluster = start_cluster(&network);
    let query = PeerMessage::RecoveryQuery;
    // Each answer has the flooder's block, and this many of those fill the queue.
    let max_bytes = Limits::default().peer_unsent_bytes;
    let max_count = max_bytes.div_ceil(network.chain.genesis_epoch().config().max_payload_bytes);
    let first_count = count_recovery_answers(&run_flood_step(&mut cluster, &query, max_count + 1));
    assert!((1..=max_count).contains(&first_count), "first_count is {first_count}");
    for unsent_bytes in [max_bytes, 0] {
        let sequencer = &mut cluster.validators[0].sequencer;
        sequencer.update_unsent_bytes(|_| unsent_bytes);
        assert!(sequencer.get_throttled_peers().is_empty(), "its blocks must still be read");
        let count = count_recovery_answers(&run_flood_step(&mut cluster, &query, 0));
        assert_eq!(count > 0, unsent_bytes == 0, "unsent_bytes is {unsent_bytes}");
    }
}

#[test]
fn malformed_bytes_and_reads_are_charged_and_a_reconnection_keeps_the_debt() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = start_cluster(&network);
    let sequencer = &mut cluster.validators[0].sequencer;
    sequencer.handle_encoded_message(cluster.now, FLOODER, &vec![u8::MAX; 8 << 20]);
    (0..10_000).for_each(|_| sequencer.charge_read(ValidatorId(1), 1, 0));
    sequencer.handle_disconnected(cluster.now, FLOODER);
    sequencer.handle_connected(cluster.now, FLOODER);
    assert_eq!(sequencer.get_throttled_peers(), [ValidatorId(1), FLOODER].into());
}

#[test]
fn many_flooders_share_one_pool_and_do_not_throttle_the_quorum() {
    let stakes = [vec![100; 3], vec![1; 30]].concat();
    let network = Network::new(&Vec::from_iter(stakes.iter().copied().map(Stake)));
    let mut cluster = Cluster::start(&network, 3);
    let message = PeerMessage::Consensus(Message::Block(sign_block(&network, TARGET, 0)));
    for slot in 0..250 {
        let submission = cluster.sign_body(cluster.build_proofs([slot]));
        cluster.validators[1].start_request(cluster.now, vec![submission]);
        let flooders = (3..33).flat_map(|index| [ValidatorId(index); 20]);
        cluster.packets.extend(flooders.map(|from| Packet {
            from,
            to: TARGET,
            message: message.clone(),
        }));
        cluster.run_step();
    }
    let usages =
        Vec::from_iter(cluster.validators[0].sequencer.iter_peer_usages().map(|(_, usage)| usage));
    let cpu_time: Duration = usages.iter().map(|usage| usage.cpu_time).sum();
    assert!(cpu_time < cluster.now * 3 / 4, "{cpu_time:?} in {:?}", cluster.now);
    assert!(usages[..3].iter().all(|usage| usage.throttled_time.is_zero()), "{usages:?}");
}
