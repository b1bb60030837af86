//! No message of a Byzantine peer may crash, stall or split the honest validators.

use std::sync::Arc;

use proofledger_consensus::{Block, BlockHeader, BlockQuery, Message};
use proofledger_types::*;
use proofledger_validator::*;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

use crate::cluster::*;
use crate::corruption::*;
use crate::durable_cluster;

/// Generates plausible values, and values next to the limits of each integer width.
fn generate_integer() -> impl Strategy<Value = u64> + Clone {
    let limits = prop::sample::select(vec![u64::MAX, u64::MAX / 2, 1 << 32, 1 << 16]);
    prop_oneof![0..8_u64, 0..140_u64, (limits, 0..3_u64).prop_map(|(limit, gap)| limit - gap)]
}

fn generate_edits() -> impl Strategy<Value = Vec<Option<Edit>>> {
    let start = prop_oneof![0..32_u16, any::<u16>()];
    let value = prop_oneof![0..3_u8, Just(u8::MAX), any::<u8>()];
    vec(option::weighted(0.3, (start, any::<u8>(), value)), 0..200)
}

fn generate_blob() -> impl Strategy<Value = BlobId> {
    (0..5_usize, generate_integer(), generate_integer()).prop_map(|(kind, start, count)| {
        let count = count as u32;
        [
            BlobId::Commits { start: CommitIndex(start), count },
            BlobId::SnapshotCheckpoint,
            BlobId::Segment(CheckpointIndex(start.wrapping_mul(10)), count),
            BlobId::Checkpoints { start: CheckpointIndex(start), count },
            BlobId::Records { start: CheckpointIndex(start), count },
        ][kind]
    })
}

fn generate_customer_request() -> impl Strategy<Value = CustomerRequest> {
    (generate_integer(), generate_integer(), any::<bool>()).prop_map(
        |(first, count, needs_values)| CustomerRequest {
            first: ChallengeId(first),
            count: count as u32,
            needs_values,
        },
    )
}

fn generate_catch_up_request() -> impl Strategy<Value = CatchUpRequest> {
    let reference = generate_integer()
        .prop_map(|size| FragmentRef { digest: Digest::default(), byte_count: size as u32 });
    let fragments = (generate_integer(), generate_integer(), vec(reference, 0..4)).prop_map(
        |(id, commit, fragments)| FragmentRequest { id, commit: CommitIndex(commit), fragments },
    );
    prop_oneof![
        fragments.prop_map(CatchUpRequest::Fragments),
        generate_customer_request().prop_map(CatchUpRequest::Customers),
        generate_integer()
            .prop_map(|start| CatchUpRequest::Summaries { start: CommitIndex(start) }),
        (generate_blob(), generate_integer())
            .prop_map(|(blob, offset)| CatchUpRequest::Chunk { blob, offset }),
    ]
}

fn generate_catch_up_response(epoch: FragmentEpoch) -> impl Strategy<Value = CatchUpResponse> {
    let summary = (generate_integer(), generate_integer(), vec(any::<u32>(), 0..3)).prop_map(
        |(index, byte_count, ignored_blocks)| CommitSummary {
            index: CommitIndex(index),
            digest: Digest::default(),
            byte_count,
            ignored_blocks,
        },
    );
    let page = (generate_integer(), generate_integer(), vec(summary, 0..4)).prop_map(
        |(last_commit_index, snapshot_commit_index, summaries)| SummaryPage {
            last_commit_index: CommitIndex(last_commit_index),
            snapshot_commit_index: CommitIndex(snapshot_commit_index),
            summaries,
        },
    );
    let chunk = (generate_blob(), generate_integer(), any::<Option<Vec<u8>>>())
        .prop_map(|(blob, offset, bytes)| CatchUpResponse::Chunk { blob, offset, bytes });
    let customers = (generate_customer_request(), option::of(Just(Digest::default())), 0..3_usize)
        .prop_map(|(request, digest, count)| CustomerResponse {
            request,
            digest,
            customers: vec![CustomerId(u32::MAX); count],
        });
    let fragments = (generate_integer(), vec(generate_fragment(epoch), 0..3))
        .prop_map(|(request_id, fragments)| FragmentResponse { request_id, fragments });
    prop_oneof![
        page.prop_map(CatchUpResponse::Summaries),
        chunk,
        customers.prop_map(CatchUpResponse::Customers),
        fragments.prop_map(CatchUpResponse::Fragments),
    ]
}

fn generate_fragment(epoch: FragmentEpoch) -> impl Strategy<Value = Arc<Fragment>> {
    let author = prop_oneof![3 => Just(BYZANTINE), 1 => any::<u16>().prop_map(ValidatorIndex)];
    let submissions = vec(any::<Vec<u8>>().prop_map_into(), 0..3);
    (author, generate_integer(), generate_integer(), submissions).prop_map(
        move |(author, round, distance, submissions)| {
            let (round, due_round) = (Round(round), Round(round.wrapping_add(distance)));
            let body =
                FragmentBody { epoch, author, round, due_round, submissions, ..Default::default() };
            Arc::new(Fragment::new(body))
        },
    )
}

fn generate_stream_message(epoch: FragmentEpoch) -> impl Strategy<Value = StreamMessage> {
    let offsets = (generate_integer(), generate_integer(), generate_integer());
    prop_oneof![
        Just(StreamMessage::Ping),
        Just(StreamMessage::Pong),
        (generate_integer(), generate_fragment(epoch)).prop_map(|(offset, fragment)| {
            StreamMessage::Fragment { offset, promise_within_ms: offset as u16, fragment }
        }),
        offsets.prop_map(|(synced_offset, limit_offset, hold_us)| {
            let promises = Vec::new();
            StreamMessage::Acknowledgement(StreamAcknowledgement {
                synced_offset,
                limit_offset,
                hold_us: hold_us as u32,
                promises,
            })
        }),
    ]
}

fn generate_restart_message(network: &Network) -> impl Strategy<Value = PeerMessage> + use<> {
    let tag = (generate_integer(), generate_integer()).prop_map(|(generation, index)| EpochTag {
        generation: generation as u32,
        index: EpochIndex(index as u32),
    });
    let (epoch, key) = (network.chain.genesis_epoch().clone(), network.keys[0].bls_key.clone());
    prop_oneof![
        (vec(tag, 0..3), generate_integer()).prop_map(|(last_epochs, generation)| {
            PeerMessage::HandoverRequest(HandoverRequest {
                last_epochs,
                min_generation: generation as u32,
            })
        }),
        (generate_integer(), generate_integer(), any::<[u8; 32]>()).prop_map(
            move |(generation, index, digest)| {
                let vote = Vote::sign(&epoch, &key, CheckpointIndex(index), Digest(digest));
                PeerMessage::RestartVote { generation: generation as u32, vote }
            }
        ),
        Just(PeerMessage::Handovers(Vec::new())),
    ]
}

/// Generates blocks that [`BYZANTINE`] signed, under its own index or one outside the committee.
fn generate_block(network: &Network) -> impl Strategy<Value = Arc<Block>> + use<> {
    let (chain, key) =
        (network.chain.clone(), network.keys[BYZANTINE.to_usize()].signing_key.clone());
    let author = prop_oneof![3 => Just(BYZANTINE), 1 => (4_u16..).prop_map(ValidatorIndex)];
    let ages = prop_oneof![Just(vec![1; 4]), Just(vec![0; 4]), vec(any::<u8>(), 0..6)];
    (generate_integer(), author, generate_integer(), ages, any::<Vec<u8>>()).prop_map(
        move |(round, author, timestamp_ms, parent_ages, payload)| {
            let parents_hash = Digest::hash_bytes(&[]);
            let header = BlockHeader {
                round: Round(round),
                author,
                timestamp_ms,
                parent_ages,
                parents_hash,
            };
            Arc::new(Block::sign_header(chain.genesis_epoch(), &key, header, payload.into()))
        },
    )
}

fn generate_message(network: &Network) -> impl Strategy<Value = PeerMessage> + use<> {
    let epoch = FragmentEpoch::new(network.chain.genesis_epoch());
    let query = (generate_integer(), generate_integer(), option::of(Just(Digest::default())))
        .prop_map(|(round, author, digest)| BlockQuery {
            round: Round(round),
            author: ValidatorIndex(author as u16),
            digest,
        });
    let consensus = prop_oneof![
        generate_block(network).prop_map_into().prop_map(Message::Block),
        vec(generate_block(network).prop_map_into(), 0..4).prop_map(Message::FetchResponse),
        vec(query, 0..4).prop_map(Message::FetchRequest),
        vec(generate_integer(), 0..6).prop_map(|known_rounds| Message::HistoryRequest {
            known_rounds: known_rounds.into_iter().map(Round).collect()
        }),
    ];
    let disk_state =
        prop::sample::select(vec![DiskState::Confirmed, DiskState::Unconfirmed, DiskState::Lost]);
    let answer =
        (disk_state, generate_integer(), generate_integer(), option::of(generate_block(network)))
            .prop_map(|(disk_state, round, commit_index, latest_block)| RecoveryAnswer {
                disk_state,
                round: Round(round),
                commit_index: CommitIndex(commit_index),
                latest_block,
            });
    prop_oneof![
        3 => consensus.prop_map(PeerMessage::Consensus),
        1 => Just(PeerMessage::RecoveryQuery),
        1 => answer.prop_map(PeerMessage::RecoveryAnswer),
        1 => generate_catch_up_request().prop_map(PeerMessage::CatchUpRequest),
        2 => generate_catch_up_response(epoch).prop_map(PeerMessage::CatchUpResponse),
        3 => generate_stream_message(epoch).prop_map(PeerMessage::Stream),
        2 => generate_restart_message(network),
    ]
}

#[test]
fn corrupted_message_decodes_canonically_or_not_at_all() {
    let network = Network::new(&[Stake(1); 4]);
    let config = ProptestConfig::with_cases(5000);
    proptest!(config, |(message in generate_message(&network), index: usize, value: u8)| {
        let mut bytes = encode(&message);
        let index = index % bytes.len();
        prop_assert!(decode_message(&network, &bytes).is_some());
        prop_assert!(decode_message(&network, &bytes[..index]).is_none());
        bytes[index] = value;
        decode_message(&network, &bytes);
    });
}

#[test]
fn extreme_catch_up_request_gets_a_bounded_answer() {
    let history = Network::record_history(&Network::new(&[Stake(1); 4]));
    assert!(history.storage.read_snapshot_segment(CheckpointIndex(30), 0).unwrap().is_some());
    proptest!(ProptestConfig::with_cases(5000), |(request in generate_catch_up_request())| {
        check_catch_up_request(&history, request);
    });
}

#[test]
fn extreme_messages_stop_neither_a_ready_nor_a_starting_validator() {
    let empty = Network::new(&[Stake(1); 4]);
    let history = Network::record_history(&empty);
    proptest!(ProptestConfig::with_cases(64), |(messages in vec(generate_message(&empty), 100))| {
        let mut cluster = Cluster::start_with_lagging_validator(&empty, 1);
        cluster.network = &history;
        for message in messages {
            for to in [1, 3].map(ValidatorIndex) {
                cluster.packets.push(Packet { from: ValidatorId(BYZANTINE.0), to: ValidatorId(to.0), message: message.clone() });
            }
            cluster.run_step();
        }
        assert_progress(&mut cluster);
    });
}

/// Validator 3 survives, and all apply its bundle. Validator 0 adds the messages to its
/// own, and is honest afterwards.
#[test]
fn extreme_messages_during_a_recovery_do_not_keep_the_chain_from_resuming() {
    let network = Network::new(&[Stake(1); 4]);
    let message = prop_oneof![generate_restart_message(&network), generate_message(&network)];
    proptest!(ProptestConfig::with_cases(8), |(messages in vec(message, 40))| {
        let signatures = SignatureMode::Simulated;
        let parameters = Parameters { signatures, ..Parameters::default() };
        let mut cluster = durable_cluster::Cluster::start(parameters, &[Stake(1); 4], 4);
        cluster.run_until_round(Round(20));
        let bundle = cluster.lose_disks_except(&[3], 1);
        cluster.apply_bundle(&bundle, 0..4);
        for message in messages {
            let epoch = EpochTag::new(cluster.get_validator(0).sequencer.epoch());
            cluster.packets.extend((1..4).map(|to| durable_cluster::Packet {
                from: 0,
                to,
                epoch,
                message: message.clone(),
            }));
            cluster.run_step();
        }
        cluster.run_until(|cluster| {
            (1..4).all(|index| cluster.get_consensus(index).commit_state().leader_round() > 40)
        });
        assert!(cluster.validators[1..].iter().flatten().all(|each| each.error.is_none()));
    });
}

#[test]
fn corrupted_live_traffic_is_harmless() {
    let empty = Network::new(&[Stake(1); 4]);
    proptest!(|(edits in generate_edits())| check_live_traffic(&empty, &edits));
}

#[test]
fn corrupted_catch_up_responses_do_not_stop_a_catch_up() {
    let empty = Network::new(&[Stake(1); 4]);
    let history = Network::record_history(&empty);
    proptest!(ProptestConfig::with_cases(128), |(edits in generate_edits(), uses_snapshot: bool)| {
        check_catch_up(&empty, &history, uses_snapshot, &edits);
    });
}

#[test]
fn unacceptable_conflicting_block_does_not_block_a_lagging_validator() {
    let mut edits = [None; 49];
    (edits[22], edits[35], edits[48]) = (Some((24, 0, 255)), Some((64, 0, 0)), Some((8218, 0, 0)));
    check_live_traffic(&Network::new(&[Stake(1); 4]), &edits);
}
