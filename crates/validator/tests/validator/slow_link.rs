//! A validator whose every message, in both directions, takes many seconds.

use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::api::NodePhase;
use proofledger_types::*;
use proofledger_validator::{
    BlobId, CatchUpRequest, CatchUpResponse, PeerMessage, StreamMessage, serve_request,
};

use crate::durable_cluster::{Cluster, Packet, to_validator};

const SLOW_INDEX: usize = 3;
const DELAY_SECONDS: u64 = 12;

/// Restarts a validator behind the link after it has missed `missed_rounds`.
fn check_restart(missed_rounds: u64, is_disk_erased: bool, max_round_trips: u64) {
    let parameters = Parameters {
        signatures: SignatureMode::Simulated,
        min_round_interval_ms: 40,
        checkpoint_interval_rounds: 100,
        snapshot_interval_checkpoints: if is_disk_erased { 20 } else { 1000 },
        ..Parameters::default()
    };
    let mut cluster = Cluster::start(parameters, &[Stake(1); 4], 4);
    cluster.run_until_round(Round(10));
    cluster.stop_validator(SLOW_INDEX);
    cluster.run_until_round(Round(10 + missed_rounds));
    if is_disk_erased {
        cluster.erase_disk(SLOW_INDEX);
    }
    cluster.start_validator(SLOW_INDEX);

    let mut delayed = VecDeque::new();
    let mut last_unready_at = cluster.now;
    let stays_ready = cluster.run_with_timeout(max_round_trips * 2 * DELAY_SECONDS, |cluster| {
        let (now, due_at) = (cluster.now, cluster.now + Duration::from_secs(DELAY_SECONDS));
        let is_slow = |packet: &mut Packet| [packet.from, packet.to].contains(&SLOW_INDEX);
        delayed.extend(cluster.packets.extract_if(.., is_slow).map(|packet| (due_at, packet)));
        while let Some((_, packet)) = delayed.pop_front_if(|(due_at, _)| *due_at <= now) {
            cluster.packets.push(packet);
        }
        let status = cluster.get_validator(SLOW_INDEX).sequencer.get_status();
        if status.phase != NodePhase::Ready || status.backfill_checkpoint_count > 0 {
            last_unready_at = now;
        }
        now >= last_unready_at + Duration::from_secs(5)
    });
    assert!(stays_ready, "{:?}", cluster.get_validator(SLOW_INDEX).sequencer.get_status());
    let phases = [0, SLOW_INDEX]
        .map(|index| cluster.get_validator(index).sequencer.get_serving_status().phase);
    assert_eq!(
        phases,
        [NodePhase::Ready, NodePhase::Isolated],
        "only the late one tells its clients"
    );
}

/// Pings overtake fragments, so a delay of the fragments alone is a queue of their author's uplink.
#[test]
fn queue_of_the_uplink_is_reported_to_clients_but_never_saturates() {
    for (delay_ms, expected) in [(0, 0..5), (150, 12..20), (1000, 29..30)] {
        let parameters = Parameters { signatures: SignatureMode::Simulated, ..Default::default() };
        let mut cluster = Cluster::start(parameters, &[Stake(1); 4], 4);
        cluster.run_until_round(Round(30));
        let (submissions, now) = (vec![cluster.sign_valid_proof(0)], cluster.now);
        let request = api::SubmitRequest { submissions, wait_for_commit: false };
        let sequencer = &mut cluster.get_validator(0).sequencer;
        let admission = sequencer.admission().unwrap();
        let (_, mut batches) =
            admission.admit_request(request, NodePhase::Ready, Default::default());
        sequencer.handle_batch(now, batches.remove(0), ());

        let (mut delayed, mut max_delay) = (VecDeque::new(), QueueDelay(0));
        cluster.run_with_timeout(2, |cluster| {
            let (now, due_at) = (cluster.now, cluster.now + Duration::from_millis(delay_ms));
            let is_fragment = |packet: &mut Packet| {
                matches!(packet.message, PeerMessage::Stream(StreamMessage::Fragment { .. }))
            };
            delayed.extend(cluster.packets.extract_if(.., is_fragment).map(|it| (due_at, it)));
            while let Some((_, packet)) = delayed.pop_front_if(|(due_at, _)| *due_at <= now) {
                cluster.packets.push(packet);
            }
            let sequencer = &cluster.get_validator(0).sequencer;
            max_delay = max_delay.max(sequencer.get_status().queue_delay);
            assert_eq!(sequencer.get_peer_statuses()[0].queue_delay, Some(QueueDelay(0)));
            false
        });
        assert!(expected.contains(&max_delay.0), "{max_delay:?} with a queue of {delay_ms} ms");
    }
}

#[test]
fn validator_behind_a_12_s_link_catches_up_by_commits() {
    // One round trip measures the link, one brings all summary pages and one all commits.
    check_restart(1600, false, 4);
}

#[test]
fn validator_behind_a_12_s_link_installs_a_snapshot_and_backfills() {
    check_restart(2100, true, 10);
}

/// A peer saves several snapshots between its answer with the checkpoint and the request for the state.
#[test]
fn snapshot_stays_available_for_the_peer_that_was_sent_its_checkpoint() {
    let parameters = Parameters {
        signatures: SignatureMode::Simulated,
        snapshot_interval_checkpoints: 1,
        ..Parameters::default()
    };
    let mut cluster = Cluster::start(parameters, &[Stake(1); 4], 3);
    let request_blob = |cluster: &mut Cluster, blob| {
        let (storage, limits) = (&*cluster.get_validator(0).storage, Limits::default());
        let request = CatchUpRequest::Chunk { blob, offset: 0 };
        match serve_request(storage, to_validator(SLOW_INDEX), &request, &limits).unwrap() {
            PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { bytes, .. }) => bytes,
            message => panic!("the answer is {message:?}"),
        }
    };
    cluster.run_until_round(Round(30));
    let bytes = request_blob(&mut cluster, BlobId::SnapshotCheckpoint).unwrap();
    let (CertifiedCheckpoint { checkpoint, .. }, _): (_, Vec<proofledger_validator::SegmentRef>) =
        decode(&bytes).unwrap();
    cluster.run_until_round(Round(130));
    assert!(request_blob(&mut cluster, BlobId::Segment(checkpoint.index, 0)).is_some());
}
