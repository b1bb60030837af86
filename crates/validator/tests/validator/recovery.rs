//! Lost and rolled-back disks cause no second block for a round and break no receipt.

use std::time::Duration;

use proofledger_consensus::{BlockEnvelope, Cutoff, MAX_SECURING_ROUNDS, Message};
use proofledger_expected_failure::expect_failure;
use proofledger_storage::Storage;
use proofledger_types::api::{NodePhase, RecoveryWait};
use proofledger_types::*;
use proofledger_validator::{
    BlobId, CatchUpRequest, CatchUpResponse, CutoffReport, DiskState, EpochTag, FatalError,
    LogCommand, PeerMessage, RecoveryPlan, Store, serve_request,
};
use tempfile::TempDir;

use crate::durable_cluster::*;

fn start_cluster(validator_count: usize) -> Cluster {
    start_cluster_with_parameters(validator_count, Parameters::default())
}

fn start_cluster_with_parameters(validator_count: usize, parameters: Parameters) -> Cluster {
    start_cluster_in_version(LATEST_PROTOCOL_VERSION, validator_count, parameters)
}

/// Only protocol version 4 has the agreement on a cutoff.
fn start_cluster_with_cutoffs(parameters: Parameters) -> Cluster {
    start_cluster_in_version(4, 4, parameters)
}

fn start_cluster_in_version(
    version: ProtocolVersion,
    validator_count: usize,
    parameters: Parameters,
) -> Cluster {
    let parameters =
        Parameters { period_rounds: 100, signatures: SignatureMode::Simulated, ..parameters };
    let mut cluster = Cluster::start_in_version(
        version,
        parameters,
        &vec![Stake(1); validator_count],
        validator_count,
    );
    cluster.run_until_round(Round(20));
    cluster
}

impl Cluster {
    pub fn restart_with_disk(&mut self, index: usize, disk: TempDir) {
        self.stop_validator(index);
        self.restore_backup(index, disk);
        self.start_validator(index);
    }

    pub fn restart_with_empty_disk(&mut self, index: usize) {
        self.restart_with_disk(index, TempDir::new().unwrap());
    }

    fn initialize_disk(&self, index: usize) -> TempDir {
        let disk = TempDir::new().unwrap();
        Storage::initialize(disk.path(), &self.chain, to_id(index)).unwrap();
        disk
    }

    pub fn get_wait(&mut self, index: usize) -> Option<RecoveryWait> {
        self.get_validator(index).sequencer.get_status().recovery_wait
    }

    pub fn is_ready(&self, index: usize) -> bool {
        self.get_phase(index) == NodePhase::Ready
    }

    /// Runs for a minute, in which `index` must keep waiting, and returns its last reason.
    #[track_caller]
    pub fn expect_wait(&mut self, index: usize) -> RecoveryWait {
        self.run_step();
        assert!(!self.run_with_timeout(60, |cluster| cluster.get_wait(index).is_none()));
        assert!(matches!(self.get_phase(index), NodePhase::Recovering | NodePhase::CatchingUp));
        self.get_wait(index).unwrap()
    }

    /// Stops validator 3, and runs until the others have proposed round 30.
    pub fn run_bare_quorum(&mut self) {
        self.stop_validator(3);
        self.run_until_round(Round(30));
    }

    /// Leaves a receipted proof that only the promises of validators 1 and 2 protect.
    pub fn stop_author_after_receipt(&mut self) {
        self.obtain_receipt(0);
        assert_eq!(self.get_consensus(0).own_round(), 30, "the receipt is from acknowledgements");
        self.stop_validator(0);
    }

    #[track_caller]
    pub fn run_until_ready(&mut self, index: usize) {
        self.run_until(|cluster| cluster.is_ready(index));
    }

    #[track_caller]
    fn assert_receipt_holds(&mut self) {
        self.run_until(|cluster| cluster.get_consensus(3).own_round() >= 130);
        assert_eq!(self.get_validator(3).slashes.iter().find(|slash| slash.period == 0), None);
        self.assert_no_equivocation();
    }

    #[track_caller]
    pub fn assert_no_equivocation(&self) {
        for validator in self.validators.iter().flatten() {
            let peers = validator.sequencer.get_peer_statuses();
            assert!(peers.iter().all(|peer| !peer.has_equivocated), "{peers:?}");
        }
    }
}

#[test]
fn receipt_survives_successive_disk_losses() {
    let mut cluster = start_cluster(4);
    cluster.run_bare_quorum();
    let author_disk = cluster.take_backup(0);
    cluster.stop_author_after_receipt();
    cluster.start_validator(3);
    cluster.run_until_ready(3);

    // Validator 0 may hold a block of validator 1 for the very round that the others need.
    cluster.restart_with_empty_disk(1);
    assert_eq!(
        cluster.expect_wait(1),
        RecoveryWait::Quorum { answered_stake: Stake(2), total_stake: Stake(4) }
    );
    // The author returns without the proof, so the receipt still rests on the witnesses alone.
    cluster.restart_with_disk(0, author_disk);
    cluster.run_until_ready(1);
    cluster.restart_with_empty_disk(2);
    cluster.run_until_ready(2);
    cluster.assert_receipt_holds();
}

#[test]
fn receipt_survives_the_loss_of_its_author_and_then_of_every_disk_in_turn() {
    let mut cluster = start_cluster(7);
    cluster.run_until_round(Round(30));
    cluster.stop_author_after_receipt();
    for index in [1, 2, 4, 5, 6, 3] {
        cluster.restart_with_empty_disk(index);
        cluster.run_until_ready(index);
    }
    cluster.assert_receipt_holds();
}

/// Such a validator counts as Byzantine, so two of seven are the most that the fault model allows.
#[test]
fn receipt_survives_successive_rollbacks_that_no_block_reveals() {
    let mut cluster = start_cluster(7);
    cluster.stop_validator(4);
    cluster.run_bare_quorum();
    let backups = [1, 2].map(|index| (index, cluster.take_backup(index)));
    cluster.stop_author_after_receipt();
    [3, 4].into_iter().for_each(|index| cluster.start_validator(index));
    for (index, backup) in backups {
        cluster.restart_with_disk(index, backup);
        cluster.run_step();
        cluster.run_until(|cluster| {
            cluster.packets.retain(|packet| !matches!(packet.message, PeerMessage::Consensus(_)));
            cluster.get_wait(index).is_none()
        });
    }
    cluster.assert_receipt_holds();
}

#[test]
fn backup_that_lacks_only_a_promise_is_found_stale() {
    let mut cluster = start_cluster(4);
    cluster.run_bare_quorum();
    let backup = cluster.take_backup(1);
    cluster.stop_author_after_receipt();
    cluster.start_validator(3);
    cluster.restart_with_disk(1, backup);
    cluster.run_step();
    let is_trusted = cluster.run_with_timeout(10, |cluster| {
        cluster.packets.retain(|packet| !matches!(packet.message, PeerMessage::Consensus(_)));
        cluster.get_wait(1).is_none()
    });
    expect_failure("is trusted", || assert!(!is_trusted, "the backup is trusted"));
}

#[test]
fn validators_with_empty_disks_do_not_restart_the_chain() {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(3);
    (0..3).for_each(|index| cluster.restart_with_empty_disk(index));
    let expected = RecoveryWait::Operator { lost_stake: Stake(3), total_stake: Stake(4) };
    assert_eq!(cluster.expect_wait(0), expected);
    assert_eq!(cluster.get_consensus(0).highest_round(), 0);
    cluster.start_validator(3);
    assert_eq!(cluster.expect_wait(1), expected);
    assert_eq!(cluster.get_wait(3), Some(expected));
}

/// A block of the lost disk can help to secure another validator's block for some rounds, in
/// which a block that does not descend from it would void that validator's receipts.
#[test]
fn first_block_after_a_disk_loss_need_not_descend_from_the_last() {
    for is_initialized in [false, true] {
        let mut cluster = start_cluster(4);
        match is_initialized {
            true => cluster.restart_with_disk(0, cluster.initialize_disk(0)),
            false => cluster.restart_with_empty_disk(0),
        }
        cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 20);
        assert!(cluster.get_consensus(0).own_round() > 20 + MAX_SECURING_ROUNDS);
        cluster.assert_no_equivocation();
    }
}

/// Initializes a quorum again, and starts the validator that can contradict it after a delay.
fn repeat_initialization(delay_seconds: u64) -> Cluster {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(3);
    (0..3).for_each(|index| cluster.restart_with_disk(index, cluster.initialize_disk(index)));
    cluster.run_with_timeout(delay_seconds, |_| false);
    cluster.start_validator(3);
    cluster
}

#[test]
fn quorum_with_stale_disks_waits_for_a_peer_that_connects_later() {
    let mut cluster = repeat_initialization(2);
    assert_eq!(cluster.get_consensus(0).own_round(), 0);
    assert!(matches!(cluster.expect_wait(0), RecoveryWait::Operator { .. }));
}

#[test]
fn late_answer_stops_a_validator_that_has_trusted_a_stale_disk() {
    let mut cluster = repeat_initialization(8);
    assert!(cluster.get_consensus(0).own_round() > 20);
    // The chain has forked, so any other message could stop a validator with a divergence first.
    cluster.run_until(|cluster| {
        cluster.packets.retain(|Packet { from, to, message, .. }| {
            matches!(message, PeerMessage::RecoveryQuery | PeerMessage::RecoveryAnswer(_))
                || (*from != 3 && *to != 3)
        });
        (0..3).all(|index| cluster.get_wait(index).is_some())
    });
    cluster.stop_validator(3);
    cluster.stop_validator(0);
    cluster.start_validator(0);
    assert_eq!(
        cluster.expect_wait(0),
        RecoveryWait::Operator { lost_stake: Stake(3), total_stake: Stake(4) }
    );
}

impl Cluster {
    /// Does what `proofledger recover` does on an empty disk, and starts the validator.
    pub fn recover_from(&mut self, index: usize, source: &TempDir, excluded: &[usize]) {
        let disk = TempDir::new().unwrap();
        let own = Storage::open_unshared(disk.path(), &self.chain, to_id(index)).unwrap();
        let source = own.stage_source(source.path(), &self.chain).unwrap().0;
        let excluded_validators = excluded.iter().copied().map(to_id).collect();
        own.prepare_recovery(Some(source), &RecoveryPlan { excluded_validators, check: None })
            .unwrap();
        self.restart_with_disk(index, disk);
    }
}

#[test]
fn planned_recovery_keeps_the_promises_of_the_survivor_and_ends_once() {
    let mut cluster = start_cluster(4);
    cluster.run_bare_quorum();
    cluster.stop_author_after_receipt();
    let source = cluster.take_backup(2);
    [0, 1, 3].into_iter().for_each(|index| cluster.recover_from(index, &source, &[]));
    cluster.run_until(|cluster| (0..4).all(|index| cluster.is_ready(index)));
    cluster.stop_validator(2);
    cluster.stop_validator(1);
    cluster.start_validator(1);
    cluster.assert_receipt_holds();
}

/// Validator 3 is starting, so it stores the proof's fragment without a promise.
#[test]
fn planned_recovery_keeps_a_receipt_whose_fragment_no_survivor_has_promised() {
    for is_in_source in [true, false] {
        let mut cluster = start_cluster_with_cutoffs(Parameters::default());
        cluster.run_bare_quorum();
        let early_copy = cluster.take_backup(2);
        cluster.drops_blocks = true;
        cluster.start_validator(3);
        cluster.obtain_receipt(0);
        assert!(cluster.get_wait(3).is_some());
        (0..3).for_each(|index| cluster.stop_validator(index));
        let source = if is_in_source { cluster.take_backup(3) } else { early_copy };
        (0..3).for_each(|index| cluster.recover_from(index, &source, &[]));
        cluster.drops_blocks = false;
        cluster.assert_receipt_holds();
    }
}

#[test]
fn planned_recovery_does_not_continue_from_an_outdated_survivor() {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(3);
    cluster.run_until_round(Round(200));
    (0..3).for_each(|index| cluster.stop_validator(index));
    let [newest, outdated] = [2, 3].map(|index| cluster.take_backup(index));
    cluster.start_validator(3);
    (0..2).for_each(|index| cluster.recover_from(index, &outdated, &[]));
    let validator = to_validator(2);
    assert_eq!(cluster.expect_wait(0), RecoveryWait::Answer { validator });
    cluster.start_validator(2);
    let commit_index = cluster.get_consensus(2).commit_state().index();
    assert_eq!(cluster.expect_wait(0), RecoveryWait::NewerState { validator, commit_index });

    (0..2).for_each(|index| cluster.recover_from(index, &newest, &[]));
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() > 220);
    cluster.assert_no_equivocation();
}

#[test]
fn outdated_recovery_names_the_survivor_with_the_newest_state() {
    // With the survivors' snapshot, the outdated validators would reach the newest state by themselves.
    let parameters = Parameters { snapshot_interval_checkpoints: 120, ..Parameters::default() };
    let mut cluster = start_cluster_with_parameters(7, parameters);
    cluster.stop_validator(3);
    cluster.run_until_round(Round(400));
    cluster.stop_validator(1);
    cluster.run_until_round(Round(450));
    [0, 2, 4, 5, 6].into_iter().for_each(|index| cluster.stop_validator(index));
    let outdated = cluster.take_backup(3);
    (1..4).for_each(|index| cluster.start_validator(index));
    [0, 4, 5, 6].into_iter().for_each(|index| cluster.recover_from(index, &outdated, &[]));
    let (validator, commit_index) =
        (to_validator(2), cluster.get_consensus(2).commit_state().index());
    assert_eq!(cluster.expect_wait(0), RecoveryWait::NewerState { validator, commit_index });
}

#[test]
fn planned_recovery_continues_without_an_excluded_validator() {
    let mut cluster = start_cluster(4);
    cluster.run_bare_quorum();
    cluster.stop_author_after_receipt();
    cluster.start_validator(3);
    cluster.recover_from(1, &cluster.take_backup(3), &[0]);
    cluster.assert_receipt_holds();
}

#[test]
fn plan_does_not_shorten_a_recovery_in_a_running_network() {
    let mut cluster = start_cluster(4);
    cluster.recover_from(0, &cluster.take_backup(3), &[]);
    cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 20);
    assert!(cluster.get_consensus(0).own_round() > 20 + MAX_SECURING_ROUNDS);
}

impl Cluster {
    /// Stops validator 0 after its peers have received its round 22 block, but not its round 21
    /// block. Once its disk is lost, no validator can accept the round 22 block.
    fn stop_after_orphan_block(&mut self) {
        self.run_step();
        self.run_until(|cluster| {
            let has_proposed = cluster.get_consensus(0).own_round() == 22;
            cluster.packets.retain(|packet| has_proposed || packet.from != 0);
            has_proposed
        });
        self.run_step();
        self.stop_validator(0);
    }
}

#[test]
fn orphan_block_of_a_lost_disk_does_not_halt_the_next_recovery() {
    let mut cluster = start_cluster(4);
    cluster.stop_after_orphan_block();
    for index in 0..2 {
        cluster.restart_with_empty_disk(index);
        cluster.run_until(|cluster| cluster.is_ready(index));
    }
    cluster.assert_no_equivocation();
}

#[test]
fn planned_recovery_reports_an_orphan_block_that_prevents_signing() {
    let mut cluster = start_cluster(4);
    cluster.stop_after_orphan_block();
    cluster.run_until_round(Round(30));
    cluster.stop_validator(1);
    cluster.recover_from(0, &cluster.take_backup(3), &[1]);
    assert_eq!(cluster.expect_wait(0), RecoveryWait::History { round: Round(22) });
    for index in [2, 3, 0] {
        cluster.stop_validator(index);
        cluster.start_validator(index);
    }
    cluster.run_until(|cluster| cluster.get_consensus(0).commit_state().leader_round() > 40);
}

/// Each answer holds a block, and competes with catch-up for the link.
#[test]
fn running_peer_is_not_queried_every_second() {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(3);
    cluster.restart_with_empty_disk(0);
    let mut query_count = 0;
    cluster.run_with_timeout(20, |cluster| {
        let packets = cluster.packets.iter().filter(|packet| packet.to == 1);
        query_count +=
            packets.filter(|packet| matches!(packet.message, PeerMessage::RecoveryQuery)).count();
        false
    });
    assert!((1..=2).contains(&query_count), "query_count is {query_count}");
}

impl Cluster {
    /// Continues from round 20 of validator 3 after the others have reached round 300. Returns a
    /// copy of the abandoned disk of validator 0, and the last abandoned block of each of the others.
    fn abandon_history(&mut self) -> (TempDir, Vec<BlockEnvelope>) {
        self.abandon_history_through(Round(300))
    }

    fn abandon_history_through(&mut self, last_round: Round) -> (TempDir, Vec<BlockEnvelope>) {
        self.stop_validator(3);
        let references = self.run_until_round(last_round);
        let find_block = |(index, reference)| self.get_consensus(index).find_block(reference);
        let blocks =
            references.into_iter().enumerate().map(find_block).map(Option::unwrap).collect();
        (0..3).for_each(|index| self.stop_validator(index));
        let [abandoned, survivor] = [0, 3].map(|index| self.take_backup(index));
        self.start_validator(3);
        (0..3).for_each(|index| self.recover_from(index, &survivor, &[]));
        self.run_until(|cluster| (0..4).all(|index| cluster.is_ready(index)));
        (abandoned, blocks)
    }

    fn restart_recovered_validators(&mut self) {
        for index in 0..3 {
            self.stop_validator(index);
            self.start_validator(index);
            self.run_until_ready(index);
        }
    }

    /// Validator 3 sends each of `blocks` to its author. Returns whether commits continue.
    fn replay_abandoned_blocks(&mut self, blocks: Vec<BlockEnvelope>) -> bool {
        for envelope in blocks {
            let (to, epoch) = (envelope.block.author().to_usize(), EpochTag::default());
            let message = PeerMessage::Consensus(Message::Block(envelope));
            self.packets.push(Packet { from: 3, to, epoch, message });
        }
        let round = self.get_consensus(3).commit_state().leader_round() + 20;
        self.run_with_timeout(10, |cluster| {
            cluster.get_consensus(3).commit_state().leader_round() > round
        })
    }
}

#[test]
fn abandoned_own_blocks_do_not_halt_the_recovered_chain() {
    let mut cluster = start_cluster(4);
    let blocks = cluster.abandon_history().1;
    assert!(cluster.replay_abandoned_blocks(blocks));
}

#[test]
fn abandoned_own_blocks_do_not_halt_the_recovered_chain_after_a_restart() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    let blocks = cluster.abandon_history().1;
    cluster.restart_recovered_validators();
    assert!(cluster.replay_abandoned_blocks(blocks));
}

impl Cluster {
    /// Validator 1 replaces its disk once the recovered chain has reached `round`. Validator 3
    /// answers its snapshot requests, one step before the others, from the abandoned history.
    /// Returns whether it installs an abandoned snapshot.
    fn offer_abandoned_snapshot(&mut self, round: Round) -> bool {
        let directory = self.abandon_history().0;
        self.offer_snapshot(&directory, round)
    }

    /// Like [`Self::offer_abandoned_snapshot`], with `directory` as the abandoned disk of validator 0.
    fn offer_snapshot(&mut self, directory: &TempDir, round: Round) -> bool {
        let abandoned = Storage::open_unshared(directory.path(), &self.chain, to_id(0)).unwrap();
        self.run_until(|cluster| cluster.get_consensus(3).own_round() >= round);
        self.snapshot_threshold_commits = 1;
        self.restart_with_empty_disk(1);
        let (mut delayed, mut has_served) = (Vec::new(), false);
        self.run_until(|cluster| {
            let is_delayed = |packet: &mut Packet| packet.to == 1 && packet.from != 3;
            let later = cluster.packets.extract_if(.., is_delayed).collect();
            cluster.packets.extend(std::mem::replace(&mut delayed, later));
            for packet in cluster.packets.iter_mut().filter(|packet| packet.from == 3) {
                if let PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { blob, offset, .. }) =
                    packet.message
                    && matches!(blob, BlobId::SnapshotCheckpoint | BlobId::Snapshot(_))
                {
                    let (request, limits) =
                        (CatchUpRequest::Chunk { blob, offset }, Limits::default());
                    packet.message =
                        serve_request(&abandoned, to_validator(1), &request, &limits).unwrap();
                    has_served = true;
                }
            }
            cluster.get_validator(1).storage.read_snapshot_checkpoint().unwrap().is_some()
        });
        assert!(has_served);
        let installed = self.get_validator(1).storage.read_snapshot_checkpoint().unwrap();
        installed == abandoned.read_snapshot_checkpoint().unwrap()
    }
}

#[test]
fn snapshot_of_an_abandoned_history_that_the_chain_has_passed_is_refused() {
    assert!(!start_cluster(4).offer_abandoned_snapshot(Round(420)));
}

#[test]
fn snapshot_of_an_abandoned_history_that_the_chain_has_not_reached_is_refused() {
    let parameters = Parameters { snapshot_interval_checkpoints: 5, ..Parameters::default() };
    assert!(!start_cluster_with_parameters(4, parameters).offer_abandoned_snapshot(Round(120)));
}

#[test]
fn snapshot_of_an_abandoned_history_at_the_current_height_is_refused() {
    assert!(
        !start_cluster_with_cutoffs(Parameters::default()).offer_abandoned_snapshot(Round(260))
    );
}

#[test]
fn backup_of_a_longer_abandoned_history_does_not_disturb_the_other_validators() {
    let mut cluster = start_cluster(4);
    let backup = cluster.abandon_history().0;
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() >= 50);
    cluster.restart_with_disk(0, backup);
    // A stall makes a validator ask for a snapshot.
    cluster.run_with_timeout(6, |cluster| {
        cluster.packets.retain(|packet| {
            packet.from == 0
                || packet.to == 0
                || !matches!(packet.message, PeerMessage::Consensus(_))
        });
        false
    });
    cluster.run_until(|cluster| (1..4).all(|index| cluster.is_ready(index)));
    cluster.run_until(|cluster| {
        for index in 1..4 {
            assert_ne!(cluster.get_phase(index), NodePhase::CatchingUp);
            let storage = &cluster.get_validator(index).storage;
            assert_eq!(storage.read_snapshot_checkpoint().unwrap(), None);
        }
        cluster.get_consensus(3).own_round() >= 150
    });
}

#[test]
fn chain_passes_the_rounds_of_a_restored_backup_of_an_abandoned_history() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    let backup = cluster.abandon_history().0;
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() >= 50);
    cluster.restart_with_disk(0, backup);
    cluster.get_validator(0).allows_fork = true;
    let has_passed = cluster.run_with_timeout(60, |cluster| {
        cluster.get_consensus(3).commit_state().leader_round() > 310
    });
    assert!(has_passed, "the recovered chain has halted");
    let error = &cluster.get_validator(0).error;
    assert!(matches!(error, Some(FatalError::AbandonedHistory { .. })), "{error:?}");
    cluster.stop_validator(0);
    cluster.start_validator(0);
    cluster.run_until_ready(0);
    cluster.assert_no_equivocation();
}

/// The API serves this history in every phase. No peer is running to report the cutoff.
#[test]
fn backup_of_an_abandoned_history_serves_no_verdict_before_it_hears_from_a_peer() {
    let mut cluster = start_cluster(4);
    let backup = cluster.abandon_history_through(Round(120)).0;
    let find_checkpoint = |cluster: &mut Cluster| {
        let certified = cluster.get_validator(0).storage.history().get_period_checkpoint(0);
        certified.ok().flatten().map(|certified| certified.checkpoint)
    };
    cluster.run_until(|cluster| find_checkpoint(cluster).is_some());
    let expected = find_checkpoint(&mut cluster).unwrap();
    (1..4).for_each(|index| cluster.stop_validator(index));
    cluster.restart_with_disk(0, backup);
    cluster.run_with_timeout(5, |_| false);
    let is_consistent = find_checkpoint(&mut cluster).is_none_or(|actual| actual == expected);
    expect_failure("is served", || assert!(is_consistent, "an abandoned verdict is served"));
}

/// Returns every block of validator 0 before a recovery from validator 3, which misses the rounds until `last_round`.
fn recover_and_list_abandoned_blocks(
    cluster: &mut Cluster,
    last_round: Round,
) -> Vec<BlockEnvelope> {
    cluster.stop_validator(3);
    cluster.run_until_round(last_round);
    let blocks = cluster.get_validator(0).storage.read_blocks(Round(0)).unwrap();
    let survivor = cluster.take_backup(3);
    (0..3).for_each(|index| cluster.stop_validator(index));
    cluster.start_validator(3);
    (0..3).for_each(|index| cluster.recover_from(index, &survivor, &[]));
    cluster.run_until(|cluster| (0..4).all(|index| cluster.is_ready(index)));
    blocks
}

impl Cluster {
    /// Until `round`, validator 3 sends every peer those of `blocks` that are near the current round.
    fn replay_near_blocks(&mut self, blocks: &[BlockEnvelope], round: Round) {
        let mut last_round = Round(0);
        self.run_until(|cluster| {
            let current = cluster.get_consensus(3).highest_round();
            let rounds = current.saturating_sub(25)..current + 5;
            if current >= last_round + 3 {
                last_round = current;
                let near =
                    blocks.iter().filter(|envelope| rounds.contains(&envelope.block.round()));
                let message =
                    PeerMessage::Consensus(Message::FetchResponse(near.cloned().collect()));
                let build_packet = |to| Packet {
                    from: 3,
                    to,
                    epoch: EpochTag::default(),
                    message: message.clone(),
                };
                cluster.packets.extend((0..3).map(build_packet));
            }
            (0..4).all(|index| cluster.get_consensus(index).commit_state().leader_round() > round)
        });
        self.assert_no_equivocation();
    }
}

#[test]
fn blocks_of_both_abandoned_histories_are_refused_after_a_second_recovery() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    let mut blocks = recover_and_list_abandoned_blocks(&mut cluster, Round(120));
    cluster.replay_near_blocks(&blocks, Round(60));
    blocks.extend(recover_and_list_abandoned_blocks(&mut cluster, Round(100)));
    cluster.replay_near_blocks(&blocks, Round(130));
}

#[test]
fn replaced_disk_learns_the_cutoff_from_its_peers() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    let blocks = recover_and_list_abandoned_blocks(&mut cluster, Round(150));
    cluster.restart_with_empty_disk(1);
    cluster.run_step();
    cluster.replay_near_blocks(&blocks, Round(140));
    assert!(cluster.is_ready(1));
    let [expected, actual] =
        [0, 1].map(|index| cluster.get_validator(index).storage.read_cutoffs().unwrap());
    assert!(expected.len() == 1 && actual == expected, "{actual:?} and {expected:?}");
}

#[test]
fn empty_disk_in_a_second_recovery_keeps_the_first_cutoff() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    recover_and_list_abandoned_blocks(&mut cluster, Round(40));
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() >= 60);
    (0..3).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(3);
    (0..2).for_each(|index| cluster.recover_from(index, &source, &[]));
    cluster.restart_with_empty_disk(2);
    cluster.run_until(|cluster| {
        let is_commit = |packet: &Packet| matches!(packet.message, PeerMessage::CatchUpResponse(_));
        cluster.packets.retain(|packet| {
            !is_commit(packet)
                && (packet.to != 2 || !matches!(packet.message, PeerMessage::Consensus(_)))
        });
        cluster.get_consensus(3).own_round() >= 80
    });
    cluster.run_until_ready(2);
    for validator in cluster.validators.iter().flatten() {
        assert_eq!(validator.storage.read_cutoffs().unwrap().len(), 2);
    }
}

/// Validator 3 stops at `stop_round`, long before the halt, so a snapshot does not show its last block.
#[test]
fn cutoff_keeps_the_blocks_of_a_validator_that_stopped_early() {
    for stop_round in [Round(20), Round(140)] {
        let mut cluster = start_cluster(4);
        cluster.run_until_round(stop_round);
        cluster.run_step();
        let block = cluster.get_consensus(0).get_latest_block(to_validator(3)).unwrap().clone();
        cluster.stop_validator(3);
        cluster.run_until_round(Round(212));
        cluster.snapshot_threshold_commits = 1;
        (2..4).for_each(|index| cluster.stop_validator(index));
        (2..4).for_each(|index| cluster.restart_with_empty_disk(index));
        cluster.run_with_timeout(5, |_| false);
        for index in 2..4 {
            let source = cluster.take_backup(index);
            cluster.recover_from(index, &source, &[]);
        }
        cluster.run_until(|cluster| cluster.get_consensus(3).own_round() > 230);
        assert!(!cluster.get_consensus(0).is_abandoned(&block), "stop_round is {stop_round}");
    }
}

/// Validator 0 has completed the first recovery's plan, and survives the second without a restart.
#[test]
fn plan_of_an_earlier_recovery_does_not_count_as_completed_in_the_next() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    cluster.abandon_history_through(Round(40));
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() >= 40);
    (1..4).for_each(|index| cluster.stop_validator(index));
    cluster.run_with_timeout(1, |_| false);
    let source = cluster.take_backup(0);
    (1..4).for_each(|index| cluster.recover_from(index, &source, &[]));
    let mut report_count = 0;
    cluster.run_until(|cluster| {
        for Packet { from, message, .. } in &cluster.packets {
            if let (0, PeerMessage::Cutoffs(report)) = (from, message)
                && report.adopted.len() == 2
            {
                assert!(!report.has_completed_plan);
                report_count += 1;
            }
        }
        cluster.get_consensus(0).own_round() >= 60
    });
    assert_ne!(report_count, 0);
}

#[test]
fn abandoned_backup_is_marked_during_a_second_recovery() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    let backup = cluster.abandon_history_through(Round(40)).0;
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() >= 70);
    (0..3).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(3);
    (1..3).for_each(|index| cluster.recover_from(index, &source, &[]));
    cluster.restart_with_disk(0, backup);
    cluster.run_until(|cluster| cluster.get_validator(0).error.is_some());
    let error = &cluster.get_validator(0).error;
    assert!(matches!(error, Some(FatalError::AbandonedHistory { .. })), "{error:?}");
}

#[test]
fn one_validator_cannot_impose_a_cutoff() {
    let mut cluster = start_cluster(4);
    let cutoff = Cutoff {
        start_ms: u64::MAX,
        generation: 1,
        epoch: EpochIndex(0),
        last_rounds: vec![Round(25); 4],
    };
    let (adopted, proposal) = (vec![cutoff.clone()], Some(cutoff));
    let report = CutoffReport {
        has_plan: true,
        adopted,
        proposal,
        commit_time_ms: u64::MAX,
        ..CutoffReport::default()
    };
    cluster.restart_with_empty_disk(1);
    cluster.run_until(|cluster| {
        let message = PeerMessage::Cutoffs(Box::new(report.clone()));
        cluster.packets.extend((0..3).map(|to| Packet {
            from: 3,
            to,
            epoch: EpochTag::default(),
            message: message.clone(),
        }));
        cluster.is_ready(1)
    });
    for validator in cluster.validators.iter().flatten() {
        assert!(validator.error.is_none() && validator.storage.read_cutoffs().unwrap().is_empty());
    }
}

#[test]
fn checkpoints_after_a_recovery_contradict_only_the_abandoned_ones() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    let directory = cluster.abandon_history().0;
    let abandoned = Storage::open_unshared(directory.path(), &cluster.chain, to_id(0)).unwrap();
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() >= 220);
    // The points are part of a snapshot, or this validator would diverge.
    cluster.snapshot_threshold_commits = 1;
    cluster.restart_with_empty_disk(1);
    cluster.run_until_ready(1);
    let storage = &cluster.get_validator(1).storage;
    let latest = storage.history().get_latest_checkpoint().unwrap().unwrap().checkpoint;
    let [point] = latest.get_recovery_points() else { panic!("{latest:?}") };
    for index in (1..=25).map(CheckpointIndex) {
        let [continued, other] = [&**storage, &abandoned]
            .map(|storage| storage.read_checkpoint(index).unwrap().unwrap().0);
        assert!(!point.contradicts(&continued), "checkpoint {index}");
        assert_eq!(point.contradicts(&other), other.commit_round > 25, "checkpoint {index}");
    }
}

#[test]
fn nodes_that_run_on_empty_disks_and_recover_in_turn_agree_on_a_cutoff() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    cluster.stop_validator(3);
    cluster.run_until_round(Round(60));
    (0..3).for_each(|index| cluster.restart_with_empty_disk(index));
    let survivor = cluster.take_backup(3);
    cluster.start_validator(3);
    for index in 0..2 {
        cluster.run_with_timeout(2, |_| false);
        cluster.recover_from(index, &survivor, &[]);
        // The answers of the new process arrive long before its reports.
        cluster.run_with_timeout(1, |cluster| {
            cluster.packets.retain(|packet| !matches!(packet.message, PeerMessage::Cutoffs(_)));
            false
        });
    }
    cluster.run_until(|cluster| (0..4).all(|index| cluster.is_ready(index)));
    for validator in cluster.validators.iter().flatten() {
        assert_eq!(validator.storage.read_cutoffs().unwrap().len(), 1);
    }
}

/// Validators 2 and 3 recover, and the others resume before validator 3 knows that validator 0 has
/// adopted the cutoff. It receives nothing from then on.
fn resume_before_last_participant(cluster: &mut Cluster) {
    (2..4).for_each(|index| cluster.stop_validator(index));
    cluster.run_with_timeout(1, |_| false);
    let source = cluster.take_backup(1);
    (2..4).for_each(|index| cluster.recover_from(index, &source, &[]));
    cluster.run_until(|cluster| {
        drop_adoption_reports(cluster);
        let has_resumed = cluster.is_ready(2);
        cluster.packets.retain(|packet| !has_resumed || packet.to != 3);
        cluster.get_consensus(2).own_round() > 25
    });
    assert_eq!(cluster.get_wait(3), Some(RecoveryWait::Answer { validator: to_validator(0) }));
}

fn drop_adoption_reports(cluster: &mut Cluster) {
    cluster.packets.retain(|Packet { from, to, message, .. }| match message {
        PeerMessage::Cutoffs(report) => (*from, *to) != (0, 3) || report.adopted.is_empty(),
        _ => true,
    });
}

#[test]
fn participant_that_the_quorum_overtakes_is_available_after_the_next_crash() {
    for has_restart in [false, true] {
        let mut cluster = start_cluster_with_cutoffs(Parameters::default());
        resume_before_last_participant(&mut cluster);
        if has_restart {
            cluster.stop_validator(3);
            cluster.start_validator(3);
        }
        cluster.run_with_timeout(1, |cluster| {
            drop_adoption_reports(cluster);
            false
        });
        cluster.stop_validator(1);
        assert!(cluster.get_consensus(0).own_round() < 80);
        cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 100);
        assert_eq!(cluster.get_validator(3).storage.read_recovery_plan().unwrap(), None);
        cluster.assert_no_equivocation();
    }
}

#[test]
fn backup_of_a_participant_that_awaited_the_cutoff_is_found_stale() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    resume_before_last_participant(&mut cluster);
    let backup = cluster.take_backup(3);
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() > 50);
    cluster.restart_with_disk(3, backup);
    cluster.run_until_ready(3);
    assert!(cluster.get_consensus(0).own_round() > 110);
    cluster.assert_no_equivocation();
}

/// Runs for 3 s, in which validator 3 withholds its blocks and claims one more round of every validator.
/// If it `deceives` validator 0, it denies its adoption to that one, and claims only once the others sign.
fn inflate_held_rounds(cluster: &mut Cluster, deceives: bool) {
    cluster.run_with_timeout(3, |cluster| {
        let is_inflating = !deceives || cluster.get_consensus(1).own_round() > 20;
        cluster.packets.retain_mut(|Packet { from, to, message, .. }| {
            match message {
                _ if *from != 3 => {}
                PeerMessage::Consensus(_) => return false,
                PeerMessage::RecoveryAnswer(answer) => answer.disk_state = DiskState::Unconfirmed,
                PeerMessage::Cutoffs(report) => {
                    report
                        .held_rounds
                        .iter_mut()
                        .for_each(|round| *round += u64::from(is_inflating));
                    report.adopted.retain(|_| !deceives || *to != 0);
                }
                _ => {}
            }
            true
        });
        false
    });
}

#[test]
fn faulty_participant_cannot_keep_abandoned_blocks_valid_by_claiming_them() {
    // In the later runs, validator 0 waits while the others resume. In the last it also restarts.
    for (deceives, has_restart) in [(false, false), (true, false), (true, true)] {
        let mut cluster = start_cluster_with_cutoffs(Parameters::default());
        cluster.stop_validator(3);
        cluster.run_until_round(Round(40));
        let abandoned = cluster.get_validator(0).storage.read_blocks(Round(0)).unwrap();
        (0..3).for_each(|index| cluster.stop_validator(index));
        let source = cluster.take_backup(3);
        cluster.start_validator(3);
        let surviving_rounds = cluster.get_consensus(3).list_held_rounds();
        (0..3).for_each(|index| cluster.recover_from(index, &source, &[]));
        inflate_held_rounds(&mut cluster, deceives);
        assert_eq!([0, 1].map(|index| cluster.get_wait(index).is_some()), [deceives, false]);
        if has_restart {
            cluster.stop_validator(0);
            cluster.start_validator(0);
            inflate_held_rounds(&mut cluster, deceives);
        }
        for block in abandoned.iter().map(|envelope| &envelope.block) {
            let is_lost = block.round() > surviving_rounds[block.author().to_usize()];
            for index in (0..3).filter(|_| is_lost) {
                assert!(
                    cluster.get_consensus(index).is_abandoned(block),
                    "{:?}",
                    block.reference()
                );
            }
        }
        cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 50);
        cluster.assert_no_equivocation();
    }
}

/// Validators 1 and 2 resume and restart. Before any commit, validator 0 runs `recover` again, and the
/// faulty validator 3 tells it of a lost disk.
#[test]
fn repeated_recover_keeps_the_cutoff_under_which_restarted_validators_have_signed() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    cluster.stop_validator(3);
    cluster.run_until_round(Round(21));
    let abandoned = cluster.get_consensus(1).get_latest_block(to_validator(1)).unwrap().clone();
    (0..3).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(3);
    cluster.start_validator(3);
    (0..3).for_each(|index| cluster.recover_from(index, &source, &[]));
    inflate_held_rounds(&mut cluster, true);
    assert!(cluster.get_consensus(2).is_abandoned(&abandoned));
    for index in 1..3 {
        cluster.stop_validator(index);
        cluster.start_validator(index);
    }
    cluster.recover_from(0, &source, &[]);
    let mut proposal = None;
    cluster.run_with_timeout(5, |cluster| {
        cluster.packets.retain_mut(|Packet { from, message, .. }| {
            match (*from, message) {
                (0, PeerMessage::Cutoffs(report)) => proposal.clone_from(&report.proposal),
                (3, PeerMessage::Cutoffs(report)) => {
                    (report.is_disk_lost, report.proposal) = (true, proposal.clone())
                }
                (3, PeerMessage::RecoveryAnswer(answer)) => {
                    (answer.disk_state, answer.round, answer.commit_index) =
                        (DiskState::Unconfirmed, Round(0), CommitIndex(0))
                }
                (3, PeerMessage::Consensus(_)) => return false,
                _ => {}
            }
            true
        });
        let mut reports =
            cluster.packets.iter().filter(|packet| (packet.from, packet.to) == (3, 0));
        if let Some(Packet { epoch, message, .. }) =
            reports.find(|packet| matches!(packet.message, PeerMessage::Cutoffs(_)))
        {
            let packet = Packet { from: 3, to: 2, epoch: *epoch, message: message.clone() };
            cluster.packets.push(packet);
        }
        false
    });
    let is_abandoned = cluster.get_consensus(2).is_abandoned(&abandoned);
    expect_failure("valid again", || assert!(is_abandoned, "the block is valid again"));
}

/// Validators 2 and 3 recover. Validator 0 denies its adoption to validator 3, and once validator 2 has
/// resumed, proposes a later time to it and supports the result. Validator 3 gets no block if it `is_cut`.
#[test]
fn faulty_participant_cannot_add_a_cutoff_against_the_continued_chain() {
    for is_cut in [false, true] {
        let mut cluster = start_cluster_with_cutoffs(Parameters::default());
        (2..4).for_each(|index| cluster.stop_validator(index));
        cluster.run_with_timeout(1, |_| false);
        let source = cluster.take_backup(1);
        (2..4).for_each(|index| cluster.recover_from(index, &source, &[]));
        let (mut echoed, mut resumed_ms) = (None, None);
        cluster.run_with_timeout(8, |cluster| {
            let has_resumed = cluster.get_consensus(2).own_round() > 30;
            resumed_ms = resumed_ms.or(has_resumed.then_some(cluster.now.as_millis() as u64));
            let is_cut = is_cut && cluster.get_wait(2).is_none();
            cluster.packets.retain_mut(|Packet { from, to, message, .. }| {
                match (*from, *to, message) {
                    (3, 0, PeerMessage::Cutoffs(report)) => echoed.clone_from(&report.proposal),
                    (0, 3, PeerMessage::Cutoffs(report)) => {
                        let proposal = resumed_ms.zip(echoed.clone());
                        **report = CutoffReport {
                            has_plan: true,
                            is_disk_lost: true,
                            is_plan_checked: true,
                            proposal: proposal.map(|(start_ms, last)| Cutoff { start_ms, ..last }),
                            held_rounds: report.held_rounds.clone(),
                            ..CutoffReport::default()
                        };
                    }
                    (0, 3, PeerMessage::RecoveryAnswer(answer)) => {
                        answer.disk_state = DiskState::Unconfirmed
                    }
                    (_, 3, _) => return !is_cut,
                    _ => {}
                }
                true
            });
            false
        });
        assert!(resumed_ms.is_some());
        cluster.run_until_ready(3);
        for validator in cluster.validators.iter().flatten() {
            assert_eq!(validator.storage.read_cutoffs().unwrap().len(), 1);
        }
        let cutoffs =
            [2, 3].map(|index| cluster.get_validator(index).storage.read_cutoffs().unwrap());
        assert_eq!(cutoffs[0], cutoffs[1]);
    }
}

/// The continued chain is shorter than the backup, longer, or has passed a second recovery.
#[test]
fn abandoned_backup_is_marked_while_another_validator_is_down() {
    for (round, has_second_recovery) in [(30, false), (70, false), (70, true)] {
        let mut cluster = start_cluster_with_cutoffs(Parameters::default());
        let backup = cluster.abandon_history_through(Round(40)).0;
        cluster.run_until(|cluster| cluster.get_consensus(3).own_round() >= round);
        if has_second_recovery {
            recover_and_list_abandoned_blocks(&mut cluster, Round(80));
            cluster.run_until(|cluster| cluster.get_consensus(3).own_round() >= 90);
        }
        cluster.stop_validator(3);
        cluster.restart_with_disk(0, backup);
        cluster.run_until(|cluster| {
            assert!(!cluster.is_ready(0));
            cluster.get_validator(0).error.is_some()
        });
        let error = &cluster.get_validator(0).error;
        assert!(matches!(error, Some(FatalError::AbandonedHistory { .. })), "{error:?}");
    }
}

/// No report names a proposal, as when the survivors' reports arrive before those of the plans.
#[test]
fn later_cutoff_of_the_same_recovery_replaces_the_earlier_one() {
    // The first pair has the same time, and a commit has followed it.
    for (start_times, commit_time_ms) in [([5000, 5000], 6000), ([5000, 5001], 0)] {
        let mut cluster = start_cluster(4);
        let [earlier, later] = [0, 1].map(|index| Cutoff {
            start_ms: start_times[index],
            generation: 1,
            epoch: EpochIndex(0),
            last_rounds: vec![Round(30 + index as u64); 4],
        });
        for cutoff in [&earlier, &later, &earlier] {
            let adopted = vec![cutoff.clone()];
            let report = CutoffReport { adopted, commit_time_ms, ..CutoffReport::default() };
            let message = PeerMessage::Cutoffs(Box::new(report));
            let build_packet =
                |from| Packet { from, to: 0, epoch: EpochTag::default(), message: message.clone() };
            cluster.packets = (1..3).map(build_packet).collect();
            cluster.run_step();
        }
        assert_eq!(cluster.get_validator(0).storage.read_cutoffs().unwrap(), [later]);
    }
}

#[test]
fn quorum_with_lost_disks_makes_a_validator_discard_its_data() {
    let mut cluster = start_cluster(4);
    let (start_ms, last_rounds) = (cluster.now.as_millis() as u64, vec![Round(10); 4]);
    let adopted = vec![Cutoff { start_ms, generation: 1, epoch: EpochIndex(0), last_rounds }];
    let report = CutoffReport { adopted, commit_time_ms: start_ms, ..CutoffReport::default() };
    for from in 1..4 {
        assert!(cluster.get_validator(0).error.is_none(), "{} reports suffice", from - 1);
        let message =
            PeerMessage::Cutoffs(Box::new(CutoffReport { is_disk_lost: true, ..report.clone() }));
        cluster.packets.push(Packet { from, to: 0, epoch: EpochTag::default(), message });
        cluster.run_step();
    }
    let error = &cluster.get_validator(0).error;
    assert!(matches!(error, Some(FatalError::AbandonedHistory { .. })), "{error:?}");
}

#[test]
fn only_intact_disks_make_a_validator_discard_its_data() {
    let mut cluster = start_cluster(4);
    let (start_ms, last_rounds) = (cluster.now.as_millis() as u64, vec![Round(10); 4]);
    let adopted = vec![Cutoff { start_ms, generation: 1, epoch: EpochIndex(0), last_rounds }];
    let report = CutoffReport { adopted, commit_time_ms: start_ms, ..CutoffReport::default() };
    for is_disk_lost in [true, false] {
        for from in 1..3 {
            let report = CutoffReport { is_disk_lost: is_disk_lost && from == 1, ..report.clone() };
            let message = PeerMessage::Cutoffs(Box::new(report));
            cluster.packets.push(Packet { from, to: 0, epoch: EpochTag::default(), message });
        }
        cluster.run_step();
        assert_eq!(cluster.get_validator(0).error.is_none(), is_disk_lost);
    }
}

/// Two correct clocks exceed 1/3 of stake, so with three plans the wrong one causes no wait.
#[test]
fn recovery_ends_once_a_clock_that_was_ahead_is_corrected() {
    for plan_count in [2, 3] {
        let mut cluster = start_cluster_with_cutoffs(Parameters::default());
        (0..plan_count).for_each(|index| cluster.stop_validator(index));
        let survivor = cluster.take_backup(3);
        (0..plan_count).for_each(|index| cluster.recover_from(index, &survivor, &[]));
        cluster.get_validator(0).clock_offset_ms = 3_600_000;
        let is_resumed = |cluster: &mut Cluster| cluster.get_consensus(3).own_round() > 30;
        assert_eq!(cluster.run_with_timeout(3, is_resumed), plan_count == 3);
        cluster.get_validator(0).clock_offset_ms = 0;
        assert!(cluster.run_with_timeout(10, is_resumed));
    }
}

/// Validators 1 to 3 lose their disks after round 60. Validator 2 restores a backup of round 25, from
/// which validator 1 recovers. Validator 3 runs on an empty disk, unless it `is_excluded`.
/// Returns the abandoned blocks.
fn recover_from_restored_backup(cluster: &mut Cluster, is_excluded: bool) -> Vec<BlockEnvelope> {
    cluster.stop_validator(0);
    cluster.run_until_round(Round(25));
    cluster.run_step();
    let [backup, source] = [(); 2].map(|()| cluster.take_backup(2));
    cluster.run_until_round(Round(60));
    let blocks = cluster.get_validator(3).storage.read_blocks(Round(27)).unwrap();
    (1..4).for_each(|index| cluster.stop_validator(index));
    cluster.start_validator(0);
    cluster.restart_with_disk(2, backup);
    if !is_excluded {
        cluster.restart_with_empty_disk(3);
    }
    cluster.recover_from(1, &source, if is_excluded { &[3] } else { &[] });
    cluster.run_until_ready(1);
    blocks
}

#[test]
fn recovery_from_a_restored_backup_agrees_on_a_cutoff() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    let blocks = recover_from_restored_backup(&mut cluster, false);
    for validator in cluster.validators.iter().flatten() {
        assert_eq!(validator.storage.read_cutoffs().unwrap().len(), 1);
    }
    cluster.replay_near_blocks(&blocks, Round(130));
}

#[test]
fn recovery_from_a_restored_backup_with_an_excluded_validator_agrees_on_a_cutoff() {
    let mut cluster = start_cluster(4);
    recover_from_restored_backup(&mut cluster, true);
    let cutoffs = cluster.get_validator(1).storage.read_cutoffs().unwrap();
    expect_failure("without a cutoff", || {
        assert!(!cutoffs.is_empty(), "it signs without a cutoff")
    });
}

/// Together with the lost disk, the faulty validator holds 2 of 7 stake.
#[test]
fn lost_disk_and_faulty_validator_cannot_impose_a_cutoff_within_the_fault_model() {
    let mut cluster = start_cluster(7);
    cluster.restart_with_empty_disk(1);
    let mut has_supported = false;
    cluster.run_until(|cluster| {
        has_supported |= cluster.packets.iter().any(|Packet { from, message, .. }| {
            matches!(message, PeerMessage::Cutoffs(report) if *from == 1 && report.proposal.is_some())
        });
        let (start_ms, last_rounds) = (cluster.now.as_millis() as u64, vec![Round(1000); 7]);
        let proposal = Some(Cutoff { start_ms, generation: 1, epoch: EpochIndex(0), last_rounds });
        let report = CutoffReport { has_plan: true, proposal, ..CutoffReport::default() };
        let message = PeerMessage::Cutoffs(Box::new(report));
        let build_packet = |to| Packet { from: 6, to, epoch: EpochTag::default(), message: message.clone() };
        cluster.packets.extend((0..6).map(build_packet));
        cluster.is_ready(1)
    });
    assert!(has_supported);
    for validator in cluster.validators.iter().flatten() {
        assert!(validator.error.is_none() && validator.storage.read_cutoffs().unwrap().is_empty());
    }
}

/// Version 3 has no cutoff.
#[test]
fn abandoned_own_blocks_do_not_halt_a_chain_of_version_3_after_a_restart() {
    let parameters = Parameters {
        period_rounds: 100,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    let genesis =
        Genesis { version: 3, ..SEED.build_genesis(parameters, &[Stake(1); 4], &registry) };
    let mut cluster = Cluster::new(genesis, registry);
    cluster.initialize_validators(4);
    cluster.run_until_round(Round(20));
    let blocks = cluster.abandon_history().1;
    assert!(cluster.replay_abandoned_blocks(blocks.clone()));
    cluster.restart_recovered_validators();
    let has_continued = cluster.replay_abandoned_blocks(blocks);
    expect_failure("commits have stopped", || assert!(has_continued, "commits have stopped"));
}

#[test]
fn abandoned_blocks_from_clocks_that_were_ahead_do_not_halt_the_recovered_chain() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    (0..3).for_each(|index| cluster.get_validator(index).clock_offset_ms = 3_600_000);
    let blocks = cluster.abandon_history().1;
    cluster.restart_recovered_validators();
    assert!(cluster.replay_abandoned_blocks(blocks));
    let time_ms = cluster.get_consensus(3).commit_state().time_ms();
    assert!(time_ms <= cluster.now.as_millis() as u64, "the commit time is {time_ms}");
}

#[test]
fn second_recovery_from_the_same_copy_refuses_blocks_from_clocks_that_were_ahead() {
    let mut cluster = start_cluster(4);
    (0..4).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(3);
    let mut recover_with_clock = |clock_offset_ms| {
        (0..4).for_each(|index| cluster.stop_validator(index));
        for index in 0..4 {
            cluster.recover_from(index, &source, &[]);
            cluster.get_validator(index).clock_offset_ms = clock_offset_ms;
        }
        cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 30);
        cluster.get_consensus(0).get_latest_block(to_validator(0)).unwrap().clone()
    };
    let abandoned = recover_with_clock(3_600_000);
    recover_with_clock(0);
    let is_abandoned = cluster.get_consensus(1).is_abandoned(&abandoned);
    expect_failure("stays valid", || assert!(is_abandoned, "the block stays valid"));
}

#[test]
fn abandoned_snapshot_from_clocks_that_were_ahead_is_refused() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    (0..3).for_each(|index| cluster.get_validator(index).clock_offset_ms = 3_600_000);
    assert!(!cluster.offer_abandoned_snapshot(Round(260)));
}

#[test]
fn abandoned_snapshot_within_two_rounds_of_the_cutoff_is_refused() {
    let parameters = Parameters { snapshot_interval_checkpoints: 3, ..Parameters::default() };
    let mut cluster = start_cluster_with_cutoffs(parameters);
    cluster.run_until_round(Round(28));
    let directory = cluster.abandon_history_through(Round(45)).0;
    let read_checkpoint = |storage: &Storage| storage.read_snapshot_checkpoint().unwrap();
    let abandoned = Storage::open_unshared(directory.path(), &cluster.chain, to_id(0)).unwrap();
    let other = read_checkpoint(&abandoned).unwrap().checkpoint;
    drop(abandoned);
    cluster.run_until(|cluster| read_checkpoint(&cluster.get_validator(3).storage).is_some());
    let storage = &cluster.get_validator(3).storage;
    let continued = read_checkpoint(storage).unwrap().checkpoint;
    assert!(continued.index == other.index && continued != other);
    assert!(!storage.read_cutoffs().unwrap()[0].abandons_checkpoint(&other));
    assert!(!cluster.offer_snapshot(&directory, Round(0)));
    assert_eq!(read_checkpoint(&cluster.get_validator(1).storage).unwrap().checkpoint, continued);
}

/// The epoch closes at round 200, and the survivor stops at `stop_round`. From the recovery on, it
/// sends the abandoned handover to the others in every step. Validator 1 then replaces its disk.
#[test]
fn abandoned_handover_is_refused() {
    // Only in the first case does the checkpoint's time and round prove that it is abandoned.
    for (stop_round, clock_offset_ms) in [(150, 0), (150, 3_600_000), (199, 0)] {
        let mut cluster = start_cluster_with_cutoffs(Parameters::default());
        cluster.max_protocol_version = TEST_PROTOCOL_VERSION;
        cluster.stop_validator(3);
        cluster.start_validator(3);
        cluster.restart_recovered_validators();
        cluster.schedule_upgrade();
        cluster.run_until_round(Round(stop_round));
        cluster.stop_validator(3);
        (0..3).for_each(|index| cluster.get_validator(index).clock_offset_ms = clock_offset_ms);
        let find_handover = |cluster: &mut Cluster, index| {
            cluster.get_validator(index).storage.read_handovers().unwrap().pop()
        };
        cluster.run_until(|cluster| find_handover(cluster, 0).is_some());
        let abandoned = find_handover(&mut cluster, 0).unwrap();
        (0..3).for_each(|index| cluster.stop_validator(index));
        let source = cluster.take_backup(3);
        cluster.start_validator(3);
        (0..3).for_each(|index| cluster.recover_from(index, &source, &[]));
        cluster.run_until(|cluster| (0..4).all(|index| cluster.is_ready(index)));
        let cutoff = cluster.get_validator(0).storage.read_cutoffs().unwrap().remove(0);
        assert_eq!(
            cutoff.abandons_checkpoint(&abandoned.certified.checkpoint),
            (stop_round, clock_offset_ms) == (150, 0)
        );
        assert_eq!(find_handover(&mut cluster, 0), None);

        let message = PeerMessage::Handovers(vec![abandoned.clone()]);
        let offer_handover = |cluster: &mut Cluster| {
            let build_packet =
                |to| Packet { from: 3, to, epoch: EpochTag::default(), message: message.clone() };
            cluster.packets.splice(..0, (0..3).map(build_packet));
            let handovers = [0, 1, 2, 3].map(|index| find_handover(cluster, index));
            assert!(!handovers.contains(&Some(abandoned.clone())), "stop_round is {stop_round}");
            handovers.iter().all(Option::is_some) && (0..4).all(|index| cluster.is_ready(index))
        };
        cluster.run_until(offer_handover);
        cluster.restart_with_empty_disk(1);
        cluster.run_until(offer_handover);
        assert!(cluster.validators.iter().flatten().all(|validator| validator.error.is_none()));
    }
}

/// Runs for 5 s or until `planner` is ready. Meanwhile validator 3 tells validator 1 that it has a plan
/// until validator 0 has adopted a cutoff, and tells validator 0 that it supports the proposal of validator 1.
/// The reports of adopted cutoffs are delayed until the end.
fn split_agreement(cluster: &mut Cluster, planner: usize) {
    let mut delayed = Vec::new();
    cluster.run_with_timeout(5, |cluster| {
        let is_claiming = cluster.get_validator(0).storage.read_cutoffs().unwrap().is_empty();
        let mut copies = Vec::new();
        delayed.extend(cluster.packets.extract_if(.., |Packet { from, to, epoch, message }| {
            let PeerMessage::Cutoffs(report) = message else { return false };
            if (*from, *to) == (3, 1) && is_claiming {
                (report.has_plan, report.is_disk_lost, report.is_plan_checked) = (true, true, true);
            }
            let is_delayed = !report.adopted.is_empty();
            if (*from, *to) == (1, 0) {
                copies.push(Packet { from: 3, to: 0, epoch: *epoch, message: message.clone() });
            }
            is_delayed
        }));
        cluster.packets.extend(copies);
        cluster.is_ready(planner) && !is_claiming
    });
    cluster.packets.extend(delayed);
    assert!(!cluster.get_validator(0).storage.read_cutoffs().unwrap().is_empty());
}

/// Only validator 1 has a plan. In the second run it restarts, and so forgets its proposal.
#[test]
fn faulty_participant_cannot_split_the_agreement_on_a_cutoff() {
    for has_restart in [false, true] {
        let mut cluster = start_cluster_with_cutoffs(Parameters::default());
        (1..3).for_each(|index| cluster.stop_validator(index));
        cluster.recover_from(1, &cluster.take_backup(0), &[2]);
        split_agreement(&mut cluster, 1);
        if has_restart {
            cluster.stop_validator(1);
            cluster.start_validator(1);
        }
        let is_ready = cluster.run_with_timeout(5, |cluster| cluster.is_ready(1));
        let [first, second] =
            [0, 1].map(|index| cluster.get_validator(index).storage.read_cutoffs().unwrap());
        assert_eq!((is_ready, first == second), (!has_restart, !has_restart));
        if has_restart {
            let validator = to_validator(0);
            assert_eq!(cluster.get_wait(1), Some(RecoveryWait::Answer { validator }));
            cluster.recover_from(0, &cluster.take_backup(0), &[2]);
            cluster.run_until(|cluster| cluster.get_consensus(3).own_round() > 40);
        }
    }
}

/// Validators 1 and 2 have a plan and hold 1/3 of stake, which validators 1 and 3 exceed.
#[test]
fn faulty_participant_cannot_split_two_validators_with_a_plan() {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let mut cluster = Cluster::start_in_version(4, parameters, &[1, 4, 1, 4, 4, 1].map(Stake), 6);
    cluster.run_until_round(Round(20));
    [1, 2, 5].into_iter().for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(0);
    (1..3).for_each(|index| cluster.recover_from(index, &source, &[5]));
    split_agreement(&mut cluster, 2);
    let cutoffs = [0, 2].map(|index| cluster.get_validator(index).storage.read_cutoffs().unwrap());
    let is_split = cluster.is_ready(2) && cutoffs[0] != cutoffs[1];
    expect_failure("disagree", || assert!(!is_split, "the validators disagree"));
}

/// Validator 3 signs under the first cutoff, and stops before any commit follows it. The others continue
/// without it, and lose their disks again.
#[test]
fn second_loss_gets_a_cutoff_although_the_survivor_has_no_commit_after_the_first() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    (0..3).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(3);
    (0..3).for_each(|index| cluster.recover_from(index, &source, &[]));
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() > 21);
    let start_ms = cluster.get_validator(3).storage.read_cutoffs().unwrap()[0].start_ms;
    assert!(cluster.get_consensus(3).commit_state().time_ms() < start_ms);
    let blocks = recover_and_list_abandoned_blocks(&mut cluster, Round(60));
    let block = &blocks.last().unwrap().block;
    assert!((0..4).all(|index| cluster.get_consensus(index).is_abandoned(block)), "it stays valid");
    cluster.replay_near_blocks(&blocks, Round(80));
}

#[test]
fn second_recovery_from_the_same_copy_refuses_a_snapshot_from_clocks_that_were_ahead() {
    let mut cluster = start_cluster(4);
    (0..4).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(3);
    let mut recover_with_clock = |clock_offset_ms, round| {
        for index in 0..4 {
            cluster.recover_from(index, &source, &[]);
            cluster.get_validator(index).clock_offset_ms = clock_offset_ms;
        }
        cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > round);
        (0..4).for_each(|index| cluster.stop_validator(index));
        cluster.take_backup(0)
    };
    let abandoned = recover_with_clock(3_600_000, 300);
    recover_with_clock(0, 30);
    (0..4).for_each(|index| cluster.start_validator(index));
    let is_installed = cluster.offer_snapshot(&abandoned, Round(260));
    expect_failure("is installed", || assert!(!is_installed, "the snapshot is installed"));
}

/// Honest validators recover over links with random delays, and with clocks that differ by up to 0.2 s.
fn assert_agreement_with_random_delays(seed: u64) {
    let draw_below = |label: (u64, usize, usize), bound: u64| {
        let digest = Digest::hash_bytes(&encode(&(seed, label)));
        u64::from_le_bytes(*digest.0.first_chunk().unwrap()) % bound
    };
    let count = [4, 4, 5, 7][seed as usize % 4];
    let plan_count = count / 3 + 1 + draw_below((0, 0, 0), (count - count / 3 - 1) as u64) as usize;
    let max_skew_ms = [1, 20, 200][draw_below((5, 0, 0), 3) as usize];
    let max_delay_steps = [3, 10, 30][draw_below((6, 0, 0), 3) as usize];
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let mut cluster = Cluster::start_in_version(4, parameters, &vec![Stake(1); count], count);
    cluster.run_until_round(Round(6));
    (1..draw_below((4, 0, 0), 8)).for_each(|_| cluster.run_step());
    (0..count).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(count - 1);
    for index in 0..count {
        match index < plan_count {
            true => cluster.recover_from(index, &source, &[]),
            false => cluster.start_validator(index),
        }
        cluster.get_validator(index).clock_offset_ms = draw_below((1, index, 0), max_skew_ms);
    }
    let (mut step, mut in_flight) = (0, Vec::<(u64, Packet)>::new());
    let has_resumed = cluster.run_with_timeout(30, |cluster| {
        step += 1;
        for packet @ Packet { from, to, .. } in cluster.packets.drain(..) {
            let delay_steps = draw_below((2, from, to), max_delay_steps)
                + draw_below((step + 10, from, to), max_delay_steps / 2 + 1);
            // A link keeps the order of its packets.
            let earlier =
                in_flight.iter().filter(|(_, other)| (other.from, other.to) == (from, to));
            let due_step = earlier.map(|&(due, _)| due).fold(step + delay_steps, u64::max);
            in_flight.push((due_step, packet));
        }
        let due_packets = in_flight.extract_if(.., |(due_step, _)| *due_step <= step);
        cluster.packets.extend(due_packets.map(|(_, packet)| packet));
        (0..count).all(|index| {
            cluster.is_ready(index)
                && cluster.get_consensus(index).commit_state().leader_round() > 14
        })
    });
    let read_cutoffs = |validator: &Validator| validator.storage.read_cutoffs().unwrap();
    let cutoffs = Vec::from_iter(cluster.validators.iter().flatten().map(read_cutoffs));
    let is_agreed = cutoffs.iter().all(|other| other.len() == 1 && *other == cutoffs[0]);
    assert!(has_resumed && is_agreed, "seed {seed}, has_resumed is {has_resumed}: {cutoffs:?}");
    assert!(cluster.validators.iter().flatten().all(|validator| validator.error.is_none()));
}

/// The proposers of a later time adopt an earlier one, after a minority has adopted the later.
#[test]
fn validator_gives_up_a_cutoff_whose_proposers_have_adopted_an_earlier_one() {
    [157, 352, 563].into_iter().for_each(assert_agreement_with_random_delays);
}

/// If validators gave up the later cutoff at once, they would alternate, and resume with different rounds.
#[test]
fn validator_keeps_a_cutoff_while_the_reports_change() {
    assert_agreement_with_random_delays(3191);
}

/// Two of four plans adopt a time, and the other two have already proposed a later one.
#[test]
fn proposal_without_support_yields_to_an_earlier_adopted_time() {
    assert_agreement_with_random_delays(971);
}

/// Validators 1 and 2 report the later cutoff, and keep it unless `is_withdrawn`.
#[test]
fn earlier_cutoff_replaces_only_one_that_has_lost_its_support() {
    for is_withdrawn in [false, true] {
        let mut cluster = start_cluster(7);
        let [earlier, later] = [60_000, 60_001].map(|start_ms| Cutoff {
            start_ms,
            generation: 1,
            epoch: EpochIndex(0),
            last_rounds: vec![Round(30); 7],
        });
        let first_index = if is_withdrawn { 2 } else { 3 };
        for (cutoff, senders) in [(&later, 1..4), (&earlier, first_index..7), (&earlier, 6..7)] {
            // The last report repeats one, after the stall's timeout.
            cluster.now += Duration::from_secs(if senders.len() == 1 { 6 } else { 0 });
            let report = CutoffReport { adopted: vec![cutoff.clone()], ..CutoffReport::default() };
            let message = PeerMessage::Cutoffs(Box::new(report));
            let build_packet =
                |from| Packet { from, to: 0, epoch: EpochTag::default(), message: message.clone() };
            cluster.packets = senders.map(build_packet).collect();
            cluster.run_step();
        }
        let expected = if is_withdrawn { earlier } else { later };
        assert_eq!(cluster.get_validator(0).storage.read_cutoffs().unwrap(), [expected]);
    }
}

/// The survivor signs one more block, which the adopted cutoff abandons. The others restart before they
/// learn of it, so their next cutoff has a new generation.
#[test]
fn unused_cutoff_of_an_interrupted_agreement_is_replaced() {
    let parameters = Parameters { min_round_interval_ms: 100, ..Parameters::default() };
    let mut cluster = start_cluster_with_cutoffs(parameters);
    cluster.run_until(|cluster| cluster.get_consensus(3).list_held_rounds() == [Round(20); 4]);
    cluster.get_validator(3).writer.execute([LogCommand::Sync]).unwrap();
    (0..4).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(3);
    cluster.start_validator(3);
    (0..3).for_each(|index| cluster.recover_from(index, &source, &[]));
    let read_cutoffs =
        |cluster: &mut Cluster, index| cluster.get_validator(index).storage.read_cutoffs().unwrap();
    cluster.run_until(|cluster| {
        let is_adopted = (0..3).all(|index| !read_cutoffs(cluster, index).is_empty());
        cluster.packets.retain(|Packet { from, to, message, .. }| match message {
            PeerMessage::Cutoffs(report) if *to == 3 => report.proposal.is_none(),
            PeerMessage::RecoveryAnswer(_) if *to == 3 => is_adopted,
            PeerMessage::Cutoffs(_) | PeerMessage::Consensus(_) => *from != 3 || !is_adopted,
            _ => true,
        });
        cluster.get_consensus(3).own_round() > 20
    });
    let block = cluster.get_consensus(3).get_latest_block(to_validator(3)).unwrap().clone();
    assert!(cluster.get_consensus(0).is_abandoned(&block));
    (0..3).for_each(|index| cluster.stop_validator(index));
    (0..3).for_each(|index| cluster.start_validator(index));
    cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 40);
    assert!(
        (0..4).all(|index| !cluster.get_consensus(index).is_abandoned(&block)),
        "it is refused"
    );
    assert!(cluster.is_ready(3));
}

/// Validator 1 restarts after validator 0 has adopted their proposal, and before it has done so itself.
#[test]
fn agreement_continues_after_the_restart_of_a_proposer() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    (0..2).for_each(|index| cluster.stop_validator(index));
    cluster.run_with_timeout(1, |_| false);
    let source = cluster.take_backup(3);
    (0..2).for_each(|index| cluster.recover_from(index, &source, &[]));
    cluster.run_until(|cluster| {
        cluster.packets.retain(|Packet { from, to, message, .. }| match message {
            PeerMessage::Cutoffs(report) => (*from, *to) == (1, 0) || report.proposal.is_none(),
            _ => true,
        });
        !cluster.get_validator(0).storage.read_cutoffs().unwrap().is_empty()
    });
    let mut restart_and_wait = |index| {
        cluster.stop_validator(index);
        cluster.start_validator(index);
        cluster.run_with_timeout(20, |cluster| cluster.get_consensus(3).own_round() > 30)
    };
    let has_resumed = restart_and_wait(1);
    expect_failure("both wait", || assert!(has_resumed, "both wait"));
    assert!(restart_and_wait(0));
}

/// Validator 0 tells each importer that it has adopted that importer's proposal, before the other's arrives.
#[test]
fn excluded_validator_cannot_split_the_agreement_on_a_cutoff() {
    let mut cluster = start_cluster_with_cutoffs(Parameters::default());
    [0, 2, 3].into_iter().for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(1);
    (2..4).for_each(|index| cluster.recover_from(index, &source, &[0]));
    cluster.get_validator(3).clock_offset_ms = 5;
    let (mut proposers, mut echo_count) = (std::collections::BTreeSet::new(), 0);
    let has_resumed = cluster.run_with_timeout(20, |cluster| {
        let mut echoes = Vec::new();
        let is_delayed = proposers.len() < 2;
        cluster.packets.retain(|Packet { from, epoch, message, .. }| {
            let PeerMessage::Cutoffs(report) = message else { return true };
            let Some(proposal) = &report.proposal else { return true };
            if proposers.insert(*from) {
                let report = CutoffReport { adopted: vec![proposal.clone()], ..Default::default() };
                let message = PeerMessage::Cutoffs(Box::new(report));
                echoes.push(Packet { from: 0, to: *from, epoch: *epoch, message });
            }
            !is_delayed
        });
        echo_count += echoes.len();
        cluster.packets.extend(echoes);
        cluster.get_consensus(1).own_round() > 30
    });
    assert!(has_resumed && echo_count == 2, "has_resumed is {has_resumed}");
}

/// Survivor 3 returns in epoch 0, and learns of the lost validators' snapshot without getting it.
/// Survivor 4 has stopped early in epoch 1.
#[test]
fn survivor_that_was_catching_up_from_an_earlier_epoch_takes_part_in_a_recovery() {
    let parameters = Parameters {
        period_rounds: 50,
        snapshot_interval_checkpoints: 2,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    let genesis = SEED.build_genesis(parameters, &[10, 10, 10, 1, 1].map(Stake), &registry);
    let mut cluster = Cluster::new(genesis, registry);
    (cluster.max_protocol_version, cluster.snapshot_threshold_commits) =
        (TEST_PROTOCOL_VERSION, 20);
    cluster.initialize_validators(5);
    cluster.run_until_round(Round(10));
    cluster.schedule_upgrade();
    cluster.stop_validator(3);
    cluster.run_until(|cluster| cluster.get_consensus(4).own_round() > 130);
    cluster.stop_validator(4);
    cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 200);
    cluster.start_validator(3);
    cluster.run_with_timeout(1, |cluster| {
        cluster.packets.retain(|packet| {
            !matches!(packet.message, PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { .. }))
        });
        false
    });
    (0..3).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(4);
    cluster.start_validator(4);
    (0..3).for_each(|index| cluster.recover_from(index, &source, &[]));
    let is_resumed = |cluster: &mut Cluster| cluster.get_consensus(4).own_round() > 150;
    let has_resumed = cluster.run_with_timeout(30, is_resumed);
    expect_failure("is halted", || assert!(has_resumed, "the chain is halted"));
    assert_eq!(cluster.get_wait(0), Some(RecoveryWait::Answer { validator: to_validator(3) }));
    cluster.stop_validator(3);
    cluster.start_validator(3);
    cluster.run_until(is_resumed);
}
