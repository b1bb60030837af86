//! A node without keys follows a live chain.

use proofledger_consensus::Message;
use proofledger_types::api::{NodePhase, Rejection};
use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

const FOLLOWER: usize = 3;

/// Starts three of four validators, which are a quorum.
fn start_cluster() -> Cluster {
    let parameters = Parameters {
        period_rounds: 160,
        min_round_interval_ms: 20,
        snapshot_interval_checkpoints: 5,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    let mut cluster =
        Cluster::new(SEED.build_genesis(parameters, &[Stake(1); 4], &registry), registry);
    cluster.max_protocol_version = TEST_PROTOCOL_VERSION;
    cluster.keyless_index = Some(FOLLOWER);
    cluster.initialize_validators(3);
    cluster.run_until(|cluster| cluster.get_phase(0) == NodePhase::Ready);
    cluster
}

/// Runs until the follower is ready and has the history of validator 0 through checkpoint `index`.
/// Meanwhile it may only send requests and serve stored data.
#[track_caller]
fn follow_through(cluster: &mut Cluster, index: CheckpointIndex) {
    cluster.run_until(|cluster| {
        for packet in cluster.packets.iter().filter(|packet| packet.from == FOLLOWER) {
            let is_signed_or_counted = matches!(
                packet.message,
                PeerMessage::Consensus(Message::Block(_) | Message::Floor(_))
                    | PeerMessage::ClosingVote(_)
                    | PeerMessage::Stream(_)
                    | PeerMessage::RecoveryAnswer(_)
            );
            assert!(!is_signed_or_counted, "the follower sent {:?}", packet.message);
        }
        let status = cluster.get_validator(FOLLOWER).sequencer.get_status();
        (status.phase, status.backfill_checkpoint_count) == (NodePhase::Ready, 0)
            && [0, FOLLOWER].into_iter().all(|node| get_settled_index(cluster, node) >= index)
    });
    for index in CheckpointIndex::iter(CheckpointIndex(1)..=index) {
        let [expected, actual] = [0, FOLLOWER]
            .map(|node| cluster.get_validator(node).storage.read_record(index).unwrap());
        assert_eq!(actual, Some(expected.unwrap()));
    }
    assert!(cluster.get_validator(FOLLOWER).error.is_none());
}

fn get_settled_index(cluster: &mut Cluster, node: usize) -> CheckpointIndex {
    cluster.get_validator(node).evaluator.ledger().read().get_status().settled_checkpoint_index
}

#[test]
fn keyless_follower_evaluates_proofs_and_slashes_across_a_handover_and_a_restart() {
    let mut cluster = start_cluster();
    cluster.start_validator(FOLLOWER);
    assert!(cluster.get_validator(FOLLOWER).sequencer.admission().is_none());
    cluster.schedule_upgrade();
    let submission = cluster.sign_valid_proof(0);
    cluster.submit_and_wait(0, submission);
    follow_through(&mut cluster, CheckpointIndex(5));
    let ledger = cluster.get_validator(FOLLOWER).evaluator.ledger().clone();
    assert_eq!(ledger.read().get_status().proved_count, 1);

    follow_through(&mut cluster, CheckpointIndex(40));
    assert_eq!(cluster.get_validator(FOLLOWER).sequencer.epoch().index(), EpochIndex(1));
    let slashes = cluster.get_validator(0).slashes.clone();
    assert_eq!(slashes.len(), 1);
    assert_eq!(cluster.get_validator(FOLLOWER).slashes, slashes);

    cluster.stop_validator(FOLLOWER);
    cluster.start_validator(FOLLOWER);
    follow_through(&mut cluster, CheckpointIndex(50));
}

#[test]
fn keyless_follower_starts_from_a_snapshot_of_a_later_epoch_and_refuses_submissions() {
    let mut cluster = start_cluster();
    cluster.schedule_upgrade();
    cluster.run_until(|cluster| get_settled_index(cluster, 0) >= 45);
    cluster.snapshot_threshold_commits = 1;
    cluster.start_validator(FOLLOWER);
    follow_through(&mut cluster, CheckpointIndex(55));
    assert_eq!(cluster.get_validator(FOLLOWER).storage.read_commit(CommitIndex(1)).unwrap(), None);

    let (submissions, now) = (vec![cluster.sign_valid_proof(0)], cluster.now);
    let request = api::SubmitRequest { submissions, wait_for_commit: false };
    let admission = cluster.get_validator(0).sequencer.admission().unwrap();
    let batch = admission.admit_request(request, NodePhase::Ready, Default::default()).1.remove(0);
    let sequencer = &mut cluster.get_validator(FOLLOWER).sequencer;
    sequencer.handle_batch(now, batch, ());
    assert!(matches!(
        sequencer.poll_effect(),
        Some(Effect::Resolve((), BatchOutcome::Refused(Rejection::NotReady)))
    ));
}
