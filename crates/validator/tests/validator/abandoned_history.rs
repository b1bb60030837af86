//! What survives of a history that `recover` has abandoned neither halts nor enters the continued chain.

use proofledger_consensus::{BlockEnvelope, Message};
use proofledger_storage::Storage;
use proofledger_types::*;
use proofledger_validator::*;
use tempfile::TempDir;

use crate::durable_cluster::*;
use crate::restarts::{Bundle, start_cluster};

const SURVIVOR: usize = 3;
const ONE_HOUR_MS: u64 = 3_600_000;

/// A history that has continued without the survivor.
struct Abandoned {
    /// A copy of the directory of validator 0.
    backup: TempDir,
    blocks: Vec<BlockEnvelope>,
    handovers: Vec<Handover>,
}

impl Cluster {
    /// Runs without the survivor, with clocks that are ahead, until `is_done`. Then all stop.
    fn run_abandoned_history(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) -> Abandoned {
        self.stop_validator(SURVIVOR);
        (0..SURVIVOR).for_each(|index| self.get_validator(index).clock_offset_ms = ONE_HOUR_MS);
        let mut blocks = Vec::new();
        self.run_until(|cluster| {
            for packet in cluster.packets.iter().filter(|packet| packet.to == SURVIVOR) {
                if let PeerMessage::Consensus(Message::Block(envelope)) = &packet.message {
                    let consensus = cluster.get_consensus(packet.from);
                    blocks.extend(consensus.find_block(envelope.block.reference()));
                }
            }
            is_done(cluster)
        });
        let handovers = self.get_validator(0).storage.read_handovers().unwrap();
        self.stop_all_validators();
        Abandoned { backup: self.take_backup(0), blocks, handovers }
    }

    fn abandon_history_through(&mut self, round: u64, generation: u32) -> (Abandoned, Bundle) {
        let abandoned =
            self.run_abandoned_history(|cluster| cluster.get_consensus(0).own_round() >= round);
        let bundle = self.lose_disks_except(&[SURVIVOR], generation);
        self.apply_bundle(&bundle, 0..4);
        (abandoned, bundle)
    }

    /// Until the commits pass `round`, the survivor sends the others all abandoned handovers, and the
    /// abandoned blocks near the current round. It labels them with the epoch of their receiver.
    #[track_caller]
    fn replay_until(&mut self, histories: &[&Abandoned], round: u64) {
        let mut step_count = 0;
        self.run_until(|cluster| {
            step_count += 1;
            let current = cluster.get_consensus(SURVIVOR).highest_round();
            let rounds = current.saturating_sub(25)..current + 5;
            for (to, history) in
                (0..SURVIVOR).flat_map(|to| histories.iter().map(move |&each| (to, each)))
            {
                let near =
                    history.blocks.iter().filter(|each| rounds.contains(&each.block.round()));
                let messages = [
                    PeerMessage::Consensus(Message::FetchResponse(near.cloned().collect())),
                    PeerMessage::Handovers(history.handovers.clone()),
                ];
                let epoch = EpochTag::new(cluster.get_validator(to).sequencer.epoch());
                let packets = messages.map(|message| Packet { from: SURVIVOR, to, epoch, message });
                cluster.packets.splice(..0, packets.into_iter().filter(|_| step_count % 20 == 1));
            }
            (0..4).all(|index| {
                assert!(
                    cluster.get_validator(index).error.is_none(),
                    "validator {index} has stopped"
                );
                cluster.is_ready(index)
                    && cluster.get_consensus(index).commit_state().leader_round() > round
            })
        });
        self.assert_no_equivocation();
        self.assert_one_history();
    }

    #[track_caller]
    fn assert_one_history(&mut self) {
        let latest =
            self.get_validator(0).storage.history().get_latest_checkpoint().unwrap().unwrap();
        let last_index = latest.checkpoint.index;
        self.run_until(|cluster| {
            cluster.validators.iter().flatten().all(|validator| {
                validator.sequencer.get_status().backfill_checkpoint_count == 0
                    && validator.storage.read_checkpoint(last_index).unwrap().is_some()
            })
        });
        for index in CheckpointIndex::iter(CheckpointIndex(1)..=last_index) {
            let validators = self.validators.iter().flatten();
            let records =
                Vec::from_iter(validators.map(|each| each.storage.read_record(index).unwrap()));
            assert!(
                records.iter().all(|record| record.is_some() && *record == records[0]),
                "{index}"
            );
        }
    }
}

#[test]
fn abandoned_blocks_are_refused_also_after_restarts_and_a_disk_replacement() {
    let mut cluster = start_cluster(4);
    let abandoned = cluster.abandon_history_through(200, 1).0;
    cluster.replay_until(&[&abandoned], 50);
    for index in 0..SURVIVOR {
        cluster.stop_validator(index);
        cluster.start_validator(index);
    }
    cluster.replay_until(&[&abandoned], 80);
    // The record beside the key of validator 1 has survived. Validator 2 has none, and gets abandoned
    // blocks before the manifest.
    cluster.restart_with_empty_disk(1);
    cluster.get_validator(1).sequencer.require_generation(1).unwrap();
    cluster.replay_until(&[&abandoned], 150);
    cluster.restart_with_empty_disk(2);
    let message = PeerMessage::Consensus(Message::FetchResponse(abandoned.blocks.clone()));
    cluster
        .packets
        .insert(0, Packet { from: SURVIVOR, to: 2, epoch: EpochTag::default(), message });
    cluster.expect_abandonment(2);
    cluster.replay_until(&[&abandoned], 210);
    let time_ms = cluster.get_consensus(0).commit_state().time_ms();
    assert!(time_ms <= cluster.now.as_millis() as u64, "the commit time is {time_ms}");
}

/// Both restarts start an epoch with the same index and first round, unless `has_same_base` is false.
#[test]
fn blocks_of_both_abandoned_histories_are_refused_after_a_second_recovery() {
    for has_same_base in [true, false] {
        let mut cluster = start_cluster(4);
        let copy = cluster.take_backup(SURVIVOR);
        let (first, bundle) = cluster.abandon_history_through(60, 1);
        cluster.run_until_resumed(&bundle, 0..4);
        let second =
            cluster.run_abandoned_history(|cluster| cluster.get_consensus(0).own_round() >= 100);
        if has_same_base {
            cluster.restore_backup(SURVIVOR, copy);
        }
        let bundle = cluster.lose_disks_except(&[SURVIVOR], 2);
        cluster.apply_bundle(&bundle, 0..4);
        cluster.replay_until(&[&first, &second], 110);
        cluster.restart_with_disk(0, second.backup);
        cluster.expect_abandonment(0);
        cluster.run_until_resumed(&bundle, 0..4);
    }
}

/// The abandoned history has crossed an upgrade, so the restart reuses the index of an epoch.
#[test]
fn abandoned_handover_is_refused_and_replaced() {
    let mut cluster = start_cluster(4);
    cluster.schedule_upgrade();
    let abandoned = cluster.run_abandoned_history(|cluster| {
        cluster.get_validator(0).sequencer.epoch().index() == EpochIndex(1)
    });
    let bundle = cluster.lose_disks_except(&[SURVIVOR], 1);
    cluster.apply_bundle(&bundle, 0..4);
    cluster.replay_until(&[&abandoned], 60);

    // An empty disk cannot know that the first handover which it gets is abandoned.
    cluster.restart_with_empty_disk(1);
    let message = PeerMessage::Handovers(abandoned.handovers.clone());
    cluster
        .packets
        .insert(0, Packet { from: SURVIVOR, to: 1, epoch: EpochTag::default(), message });
    cluster.expect_abandonment(1);
    cluster.replay_until(&[&abandoned], 80);

    cluster.restart_with_disk(0, copy_directory(abandoned.backup.path()));
    cluster.expect_abandonment(0);
    cluster.replay_until(&[&abandoned], 100);
}

/// The survivor answers the snapshot requests of an empty disk from the abandoned history, one step
/// before the others. The continued chain is shorter than that history, as long, or longer.
#[test]
fn abandoned_snapshot_is_refused() {
    let mut cluster = start_cluster(4);
    let (abandoned, bundle) = cluster.abandon_history_through(100, 1);
    let storage =
        Storage::open(abandoned.backup.path(), &cluster.chain, to_id(0), u64::MAX).unwrap().0;
    let mut served_count = 0;
    for round in [25, 95, 300] {
        cluster.run_until(|cluster| cluster.get_consensus(SURVIVOR).own_round() >= round);
        cluster.restart_with_empty_disk(1);
        let mut delayed = Vec::new();
        cluster.run_until(|cluster| {
            let is_delayed = |packet: &mut Packet| packet.to == 1 && packet.from != SURVIVOR;
            let later = cluster.packets.extract_if(.., is_delayed).collect();
            cluster.packets.extend(std::mem::replace(&mut delayed, later));
            for packet in cluster.packets.iter_mut().filter(|packet| packet.from == SURVIVOR) {
                if let PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { blob, offset, .. }) =
                    packet.message
                    && matches!(blob, BlobId::SnapshotCheckpoint | BlobId::Segment(..))
                {
                    let (request, limits) =
                        (CatchUpRequest::Chunk { blob, offset }, Limits::default());
                    packet.message =
                        serve_request(&*storage, to_validator(1), &request, &limits).unwrap();
                    served_count += 1;
                }
            }
            cluster.get_validator(1).storage.read_snapshot_checkpoint().unwrap().is_some()
        });
        let installed =
            cluster.get_validator(1).storage.read_snapshot_checkpoint().unwrap().unwrap();
        assert_eq!(installed.checkpoint.get_incarnation().generation, 1, "round is {round}");
        cluster.packets.extend(delayed);
        cluster.run_until_resumed(&bundle, 0..4);
    }
    assert!(served_count >= 3, "served_count is {served_count}");
    cluster.assert_one_history();
}

/// The continued chain is shorter or longer than the backup, and cannot advance without its validator.
#[test]
fn abandoned_backup_is_replaced_while_another_validator_is_down() {
    for round in [30, 90] {
        let mut cluster = start_cluster(4);
        let (abandoned, bundle) = cluster.abandon_history_through(60, 1);
        cluster.run_until(|cluster| cluster.get_consensus(0).own_round() >= round);
        cluster.stop_validator(SURVIVOR);
        cluster.restart_with_disk(0, abandoned.backup);
        cluster.expect_abandonment(0);
        cluster.start_validator(SURVIVOR);
        cluster.run_until_resumed(&bundle, 0..4);
        cluster.assert_one_history();
    }
}

/// No record beside the key names the generation. Validator 1 is restored from that history too.
#[test]
fn backup_of_an_abandoned_history_is_never_confirmed() {
    let is_confirmed = |cluster: &mut Cluster, index| {
        cluster.get_validator(index).sequencer.get_status().is_history_confirmed
    };
    let mut cluster = start_cluster(4);
    let earlier_backup = cluster.take_backup(1);
    let (abandoned, bundle) = cluster.abandon_history_through(120, 1);
    cluster.run_until_resumed(&bundle, 0..4);
    cluster.stop_all_validators();
    cluster.restart_with_disk(0, abandoned.backup);
    cluster.restart_with_disk(1, earlier_backup);
    assert!(!cluster.run_with_timeout(10, |cluster| is_confirmed(cluster, 0)));

    cluster.stop_validator(1);
    (2..4).for_each(|index| cluster.start_validator(index));
    cluster.run_until(|cluster| {
        assert!(!is_confirmed(cluster, 0));
        cluster.get_validator(0).error.is_some()
    });
    assert!(!is_confirmed(&mut cluster, 2), "half of the stake is in generation 1");
    cluster.stop_validator(0);
    cluster.start_validator(0);
    cluster.run_until(|cluster| is_confirmed(cluster, 2));
}

/// The record beside the key names the generation. No peer is running.
#[test]
fn backup_from_before_an_applied_manifest_is_refused_without_a_peer() {
    let mut cluster = start_cluster(4);
    let (abandoned, bundle) = cluster.abandon_history_through(120, 1);
    let require_generation = |cluster: &mut Cluster| {
        cluster.get_validator(0).sequencer.require_generation(bundle.generation)
    };
    assert!(require_generation(&mut cluster).is_ok(), "the manifest is pending");
    cluster.run_until_resumed(&bundle, 0..4);
    assert!(require_generation(&mut cluster).is_ok(), "the manifest is certified");
    cluster.stop_all_validators();
    cluster.restart_with_disk(0, copy_directory(abandoned.backup.path()));
    assert!(matches!(require_generation(&mut cluster), Err(FatalError::MissedRestart { .. })));

    // The empty directory then takes no block of the old generation.
    cluster.restart_with_empty_disk(0);
    require_generation(&mut cluster).unwrap();
    let stored =
        Storage::open(abandoned.backup.path(), &cluster.chain, to_id(0), u64::MAX).unwrap().0;
    for envelope in stored.read_blocks(Round(0)).unwrap() {
        let message = PeerMessage::Consensus(Message::Block(envelope));
        cluster.packets.push(Packet { from: 1, to: 0, epoch: EpochTag::default(), message });
    }
    cluster.run_with_timeout(2, |_| false);
    assert_eq!(cluster.get_consensus(0).highest_round(), 0);
    let wait = api::RecoveryWait::Generation { generation: bundle.generation };
    assert_eq!(cluster.get_validator(0).sequencer.get_status().recovery_wait, Some(wait));
    (1..4).for_each(|index| cluster.start_validator(index));
    cluster.run_until_resumed(&bundle, 0..4);
    assert_ne!(cluster.get_validator(0).sequencer.get_status().recovery_wait, Some(wait));
}

/// One validator has applied a bundle, and presents its vote as a certificate.
#[test]
fn one_validator_cannot_make_others_abandon_their_data() {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(SURVIVOR);
    let bundle = cluster.prepare_recovery(&[SURVIVOR], 7);
    cluster.apply_bundle(&bundle, [SURVIVOR]);
    let validator = cluster.get_validator(SURVIVOR);
    let checkpoint = validator.storage.read_pending_restart().unwrap().unwrap().record.checkpoint;
    let next_epoch = validator.evaluator.ledger().read().get_next_epoch().unwrap();
    let latest =
        cluster.get_validator(0).storage.history().get_latest_checkpoint().unwrap().unwrap();
    let (index, digest) = (checkpoint.index, checkpoint.compute_digest());
    let certificate = Certificate { index, digest, ..latest.certificate };
    let certified = CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate };
    let message = PeerMessage::Handovers(vec![Handover { certified, next_epoch }]);
    let epoch = EpochTag { generation: 7, index: EpochIndex(1) };
    cluster.run_until(|cluster| {
        let build_packet = |to| Packet { from: SURVIVOR, to, epoch, message: message.clone() };
        cluster.packets.extend((0..SURVIVOR).map(build_packet));
        (0..SURVIVOR).all(|index| cluster.get_consensus(index).commit_state().leader_round() > 60)
    });
    assert!(cluster.validators.iter().flatten().all(|validator| validator.error.is_none()));
}

/// The survivor has received the last blocks of the lost validators, but not all their ancestors.
#[test]
fn orphan_blocks_of_a_survivor_do_not_halt_a_recovery() {
    let mut cluster = start_cluster(4);
    let abandoned =
        cluster.run_abandoned_history(|cluster| cluster.get_consensus(0).own_round() >= 40);
    cluster.start_validator(SURVIVOR);
    for envelope in abandoned.blocks.iter().filter(|each| !(22..39).contains(&each.block.round().0))
    {
        let (from, message) = (0, PeerMessage::Consensus(Message::Block(envelope.clone())));
        cluster.packets.push(Packet { from, to: SURVIVOR, epoch: EpochTag::default(), message });
    }
    cluster.run_with_timeout(1, |_| false);
    let consensus = cluster.get_consensus(SURVIVOR);
    assert!(
        consensus.get_reached_round(ValidatorIndex(to_validator(0).0))
            > consensus.highest_round() + 10
    );
    let bundle = cluster.lose_disks_except(&[SURVIVOR], 1);
    cluster.apply_bundle(&bundle, 0..4);
    cluster.replay_until(&[&abandoned], 50);
}

/// Validator 2 restores a backup, from which the chain continues. Validator 3 does not apply the
/// bundle, and starts on an empty directory.
#[test]
fn recovery_from_a_restored_backup_refuses_the_later_blocks() {
    let mut cluster = start_cluster(4);
    let backup = cluster.take_backup(2);
    let abandoned =
        cluster.run_abandoned_history(|cluster| cluster.get_consensus(0).own_round() >= 60);
    cluster.restore_backup(2, backup);
    let bundle = cluster.lose_disks_except(&[2], 1);
    cluster.apply_bundle(&bundle, 0..3);
    cluster.start_validator(SURVIVOR);
    cluster.replay_until(&[&abandoned], 130);
}

/// Survivor 3 returns in epoch 0, and learns the handover without getting the commits before it.
/// Survivor 4 has stopped early in epoch 1.
#[test]
fn survivor_that_was_catching_up_from_an_earlier_epoch_takes_part_in_a_recovery() {
    let mut cluster = start_cluster(7);
    cluster.schedule_upgrade();
    cluster.stop_validator(3);
    cluster.run_until(|cluster| cluster.get_consensus(4).own_round() > 230);
    cluster.stop_validator(4);
    cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 260);
    cluster.start_validator(3);
    cluster.run_with_timeout(1, |cluster| {
        cluster.packets.retain(|packet| {
            !matches!(packet.message, PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { .. }))
        });
        false
    });
    let behind = cluster.get_validator(3);
    assert_eq!(
        (behind.sequencer.epoch().index().0, behind.storage.read_handovers().unwrap().len()),
        (0, 1)
    );
    let bundle = cluster.lose_disks_except(&[4, 3], 1);
    cluster.apply_bundle(&bundle, 0..7);
    cluster.run_until_resumed(&bundle, 0..7);
}
