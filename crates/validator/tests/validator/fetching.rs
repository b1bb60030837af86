//! Commits whose fragments a validator lacks: fetching, restarts, snapshots and epoch boundaries.

use proofledger_types::api::{ItemResult, LedgerStatus, NodePhase};
use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

const LAGGARD: usize = 3;

fn build_parameters() -> Parameters {
    Parameters { period_rounds: 400, signatures: SignatureMode::Simulated, ..Parameters::default() }
}

/// Starts four validators. Provider 0 owns slots 0 to 3.
fn start_cluster(parameters: Parameters) -> Cluster {
    let registry = SEED.build_registry(1, 1, [ProviderId(0); 4]);
    let mut cluster =
        Cluster::new(SEED.build_genesis(parameters, &[Stake(1); 4], &registry), registry);
    cluster.max_protocol_version = TEST_PROTOCOL_VERSION;
    cluster.initialize_validators(4);
    cluster.run_until(|cluster| (0..4).all(|index| cluster.get_phase(index) == NodePhase::Ready));
    cluster
}

fn is_fragment(packet: &Packet) -> bool {
    matches!(packet.message, PeerMessage::Stream(StreamMessage::Fragment { .. }))
}

fn is_response(packet: &Packet) -> bool {
    matches!(packet.message, PeerMessage::CatchUpResponse(CatchUpResponse::Fragments(_)))
}

/// Delivers nothing that contains a fragment to the laggard. Its peers answer as if they had pruned.
fn withhold_fragments(packet: &mut Packet) -> bool {
    if let PeerMessage::CatchUpResponse(CatchUpResponse::Fragments(response)) = &mut packet.message
    {
        response.fragments.clear();
    }
    packet.to != LAGGARD || !is_fragment(packet)
}

fn read_ledger(cluster: &mut Cluster, index: usize) -> LedgerStatus {
    cluster.get_validator(index).evaluator.ledger().read().get_status()
}

fn count_waiting_commits(cluster: &mut Cluster, index: usize) -> u64 {
    let committed_index = cluster.get_consensus(index).commit_state().index();
    committed_index - cluster.get_validator(index).evaluator.commit_state().index()
}

/// Has validator `index` admit the proof for `slot` in the open period.
fn submit_proof(cluster: &mut Cluster, index: usize, slot: u32) {
    let LedgerStatus { period, period_seed, .. } = read_ledger(cluster, index);
    let (slot, provider) = (SlotId(slot), ProviderId(0));
    let (obligation, content) =
        (Obligation::Proof { slot, period }, SEED.derive_slot_content(slot));
    let token =
        Statement::new(obligation, period_seed, content, ProofScheme::Token).compute_token();
    let proofs = vec![SlotProof { slot, evidence: Evidence::Token(token) }];
    let key = SEED.derive_provider_seed(provider).to_signing_key();
    let submission = SubmissionBody::Proofs { provider, period, proofs }.sign(&cluster.chain, &key);
    let request = api::SubmitRequest { submissions: vec![submission], wait_for_commit: false };
    let (now, sequencer) = (cluster.now, &mut cluster.get_validator(index).sequencer);
    let batch = sequencer
        .admission()
        .unwrap()
        .admit_request(request, api::NodePhase::Ready, Default::default())
        .1
        .remove(0);
    sequencer.handle_batch(now, batch, ());
}

/// Runs until `condition` holds, and delivers only the packets that `filter` keeps.
#[track_caller]
fn run_filtered(
    cluster: &mut Cluster,
    mut filter: impl FnMut(&mut Packet) -> bool,
    mut condition: impl FnMut(&mut Cluster) -> bool,
) {
    cluster.run_until(|cluster| {
        cluster.packets.retain_mut(&mut filter);
        condition(cluster)
    });
}

/// Orders a proof whose fragment the laggard cannot obtain.
fn block_laggard(cluster: &mut Cluster) {
    submit_proof(cluster, 0, 0);
    run_filtered(cluster, withhold_fragments, |cluster| {
        count_waiting_commits(cluster, LAGGARD) > 0
    });
}

fn restart_validator(cluster: &mut Cluster, index: usize) {
    cluster.stop_validator(index);
    cluster.start_validator(index);
}

/// Runs until the laggard is ready and has evaluated a certificate for a later checkpoint. Its
/// evaluator fails if that certificate contradicts its own state.
#[track_caller]
fn assert_laggard_rejoins(cluster: &mut Cluster) {
    let checkpoint_index = read_ledger(cluster, 0).checkpoint_index;
    cluster.run_until(|cluster| {
        cluster.get_phase(LAGGARD) == NodePhase::Ready
            && read_ledger(cluster, LAGGARD).settled_checkpoint_index > checkpoint_index
    });
}

#[test]
fn missing_fragment_is_fetched_within_a_second_although_two_of_three_holders_are_silent() {
    for answering_peer in 0..3 {
        let mut cluster = start_cluster(build_parameters());
        submit_proof(&mut cluster, 0, 0);
        let filter = |packet: &mut Packet| {
            packet.to != LAGGARD
                || !(is_fragment(packet) || is_response(packet) && packet.from != answering_peer)
        };
        run_filtered(&mut cluster, filter, |cluster| read_ledger(cluster, 0).proved_count == 1);
        let ordered_at = cluster.now;
        run_filtered(&mut cluster, filter, |cluster| {
            read_ledger(cluster, LAGGARD).proved_count == 1
        });
        assert!((cluster.now - ordered_at).as_secs() < 1, "{:?}", cluster.now - ordered_at);
    }
}

#[test]
fn restart_replays_held_and_fetched_fragments_without_peers() {
    let mut cluster = start_cluster(build_parameters());
    (0..2).for_each(|index| submit_proof(&mut cluster, index, index as u32));
    let filter =
        |packet: &mut Packet| (packet.from, packet.to) != (0, LAGGARD) || !is_fragment(packet);
    run_filtered(&mut cluster, filter, |cluster| read_ledger(cluster, LAGGARD).proved_count == 2);
    cluster.get_validator(LAGGARD).writer.execute([LogCommand::Sync]).unwrap();
    let expected = read_ledger(&mut cluster, LAGGARD);
    (0..4).for_each(|index| cluster.stop_validator(index));
    cluster.start_validator(LAGGARD);
    assert_eq!(read_ledger(&mut cluster, LAGGARD), expected);
}

#[test]
fn evaluation_resumes_after_all_validators_restart_with_incomplete_commits() {
    let mut cluster = start_cluster(build_parameters());
    (0..4).for_each(|index| submit_proof(&mut cluster, index, index as u32));
    let filter = |packet: &mut Packet| {
        !(is_response(packet) || is_fragment(packet) && packet.to == (packet.from + 1) % 4)
    };
    let is_blocked =
        |cluster: &mut Cluster| (0..4).all(|index| count_waiting_commits(cluster, index) >= 12);
    run_filtered(&mut cluster, filter, is_blocked);
    let own_round = cluster.get_consensus(0).own_round();
    let end = cluster.now + std::time::Duration::from_secs(2);
    run_filtered(&mut cluster, filter, |cluster| cluster.now >= end);
    assert_eq!(cluster.get_consensus(0).own_round(), own_round, "waiting commits stop own blocks");

    let commit_index = cluster.get_consensus(0).commit_state().index();
    (0..4).for_each(|index| cluster.stop_validator(index));
    (0..4).for_each(|index| cluster.start_validator(index));
    assert_eq!(cluster.get_consensus(0).commit_state().index(), commit_index);
    assert!(is_blocked(&mut cluster));
    // No witness can forward, so only the fragments that were ordered can count.
    run_filtered(
        &mut cluster,
        |packet| !is_fragment(packet),
        |cluster| (0..4).all(|index| read_ledger(cluster, index).proved_count == 4),
    );
    assert_laggard_rejoins(&mut cluster);
}

#[test]
fn catch_up_fetches_fragments_from_the_logs_of_peers() {
    let mut cluster = start_cluster(build_parameters());
    cluster.stop_validator(LAGGARD);
    (0..3).for_each(|index| submit_proof(&mut cluster, index, index as u32));
    cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 150);
    cluster.start_validator(LAGGARD);
    assert_laggard_rejoins(&mut cluster);
    assert_eq!(read_ledger(&mut cluster, LAGGARD).proved_count, 3);
    assert!(cluster.get_validator(LAGGARD).storage.read_snapshot_checkpoint().unwrap().is_none());
}

#[test]
fn snapshot_replaces_a_commit_whose_fragments_peers_have_pruned() {
    for should_restart in [false, true] {
        let mut cluster =
            start_cluster(Parameters { snapshot_interval_checkpoints: 5, ..build_parameters() });
        block_laggard(&mut cluster);
        run_filtered(&mut cluster, withhold_fragments, |cluster| {
            read_ledger(cluster, LAGGARD).proved_count == 1
        });
        let snapshot = cluster.get_validator(LAGGARD).storage.read_snapshot_checkpoint().unwrap();
        let snapshot_index = snapshot.unwrap().checkpoint.commit_index;
        assert!(cluster.get_consensus(LAGGARD).commit_state().index() > snapshot_index);
        if should_restart {
            restart_validator(&mut cluster, LAGGARD);
        }
        assert_laggard_rejoins(&mut cluster);
    }
}

/// A wiped validator takes the lists that await votes, and the cleared rounds, from the snapshot.
#[test]
fn snapshot_carries_the_ordering_state() {
    let mut cluster =
        start_cluster(Parameters { snapshot_interval_checkpoints: 5, ..build_parameters() });
    cluster.stop_validator(LAGGARD);
    for (slot, round) in (0..4).zip(46..) {
        cluster.run_until(|cluster| cluster.get_consensus(0).own_round() >= round);
        submit_proof(&mut cluster, 0, slot);
    }
    cluster.run_until(|cluster| cluster.get_consensus(0).own_round() >= 70);
    cluster.erase_disk(LAGGARD);
    cluster.snapshot_threshold_commits = 1;
    cluster.start_validator(LAGGARD);
    cluster.run_until(|cluster| read_ledger(cluster, LAGGARD).checkpoint_index > 0);
    let snapshot = cluster.get_validator(LAGGARD).storage.read_snapshot_checkpoint().unwrap();
    let next_index = snapshot.unwrap().checkpoint.commit_index + 1;
    let payload = cluster.get_validator(0).storage.read_payload(next_index, |_| true).unwrap();
    assert!(!payload.unwrap().is_empty(), "a list must await votes at the snapshot");
    assert_laggard_rejoins(&mut cluster);
    assert_eq!(read_ledger(&mut cluster, LAGGARD).proved_count, 4);
}

/// Blocks the laggard shortly before epoch 0 closes, and runs until the others are in epoch 1. It
/// gets no snapshot meanwhile.
fn block_laggard_across_a_boundary() -> Cluster {
    let parameters = Parameters {
        period_rounds: 100,
        min_round_interval_ms: 40,
        snapshot_interval_checkpoints: 20,
        ..build_parameters()
    };
    let mut cluster = start_cluster(parameters);
    cluster.run_until(|cluster| cluster.get_consensus(0).commit_state().index() > 5);
    let operation = MarketOperation::ScheduleUpgrade {
        protocol_version: TEST_PROTOCOL_VERSION,
        first_period: 0,
    };
    let key = SEED.derive_market_seed().to_signing_key();
    let submission = SubmissionBody::Market { sequence: 0, operation }.sign(&cluster.chain, &key);
    assert_eq!(cluster.submit_and_wait(0, submission).results, [ItemResult::Applied]);
    cluster.run_until(|cluster| {
        let consensus = cluster.get_consensus(0);
        let ledger = cluster.validators[0].as_ref().unwrap().evaluator.ledger().read();
        consensus.own_round() + 25 >= ledger.get_earliest_epoch_end()
    });
    block_laggard(&mut cluster);
    let filter = |packet: &mut Packet| withhold_fragments(packet) && !is_snapshot_request(packet);
    run_filtered(&mut cluster, filter, |cluster| {
        let end = cluster.get_validator(0).sequencer.epoch().descriptor().first_round + 5;
        get_epoch_index(cluster, 0) == EpochIndex(1) && cluster.get_consensus(0).own_round() > end
    });
    assert_eq!(get_epoch_index(&mut cluster, LAGGARD), EpochIndex(0));
    assert!(count_waiting_commits(&mut cluster, LAGGARD) > 0);
    cluster
}

fn get_epoch_index(cluster: &mut Cluster, index: usize) -> EpochIndex {
    cluster.get_validator(index).sequencer.epoch().index()
}

fn is_snapshot_request(packet: &Packet) -> bool {
    use {BlobId::SnapshotCheckpoint, CatchUpRequest::Chunk};
    matches!(packet.message, PeerMessage::CatchUpRequest(Chunk { blob: SnapshotCheckpoint, .. }))
}

#[test]
fn late_validator_closes_its_epoch_with_fragments_from_the_next_one() {
    let mut cluster = block_laggard_across_a_boundary();
    run_filtered(
        &mut cluster,
        |packet| !is_snapshot_request(packet),
        |cluster| get_epoch_index(cluster, LAGGARD) == EpochIndex(1),
    );
    assert_laggard_rejoins(&mut cluster);
}

#[test]
fn waiting_commits_do_not_delay_a_snapshot_of_a_later_epoch() {
    let mut cluster = block_laggard_across_a_boundary();
    run_filtered(
        &mut cluster,
        |packet| withhold_fragments(packet) && !is_snapshot_request(packet),
        |cluster| {
            let snapshot = cluster.get_validator(0).storage.read_snapshot_checkpoint().unwrap();
            snapshot.is_some_and(|certified| certified.checkpoint.get_epoch() == EpochIndex(1))
        },
    );
    run_filtered(&mut cluster, withhold_fragments, |cluster| {
        get_epoch_index(cluster, LAGGARD) == EpochIndex(1)
    });
    assert_laggard_rejoins(&mut cluster);
    restart_validator(&mut cluster, LAGGARD);
    assert_laggard_rejoins(&mut cluster);
}
