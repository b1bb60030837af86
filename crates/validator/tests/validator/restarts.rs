//! Nodes certify a restart manifest, or follow one that they have missed.

use std::path::PathBuf;
use std::sync::Arc;

use proofledger_migrate::commands::*;
use proofledger_migrate::{Confirmation, Network, RestartRequest};
use proofledger_types::api::{NodePhase, RecoveryWait};
use proofledger_types::*;
use proofledger_validator::*;
use tempfile::TempDir;

use crate::durable_cluster::*;

/// A bundle of `recover`, beside the records of the validators that have applied it.
pub struct Bundle {
    directory: TempDir,
    pub generation: u32,
    pub manifest_digest: Digest,
}

impl Bundle {
    fn get_path(&self) -> PathBuf {
        self.directory.path().join("bundle")
    }
}

pub fn start_cluster(validator_count: usize) -> Cluster {
    let parameters = Parameters {
        period_rounds: 100,
        snapshot_interval_checkpoints: 3,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    let genesis = SEED.build_genesis(parameters, &vec![Stake(1); validator_count], &registry);
    let mut cluster = Cluster::new(genesis, registry);
    cluster.max_protocol_version = TEST_PROTOCOL_VERSION;
    cluster.initialize_validators(validator_count);
    cluster.run_until_round(Round(20));
    cluster
}

impl Cluster {
    fn get_network(&self) -> Network {
        Network { chain: Arc::new(self.chain.clone_at_genesis()), registry: self.registry.clone() }
    }

    pub fn stop_all_validators(&mut self) {
        (0..self.validators.len()).for_each(|index| self.stop_validator(index));
    }

    /// Prepares a recovery from the first of the stopped `survivors`, with the exports of all.
    pub fn prepare_recovery(&self, survivors: &[usize], generation: u32) -> Bundle {
        let (network, directory) = (self.get_network(), TempDir::new().unwrap());
        let export_files = Vec::from_iter(survivors.iter().filter_map(|&index| {
            let path = directory.path().join(format!("{index}.export"));
            export_directory(&network, self.get_directory(index), None, &path)
                .unwrap()
                .map(|_| path)
        }));
        let data_directory = self.get_directory(survivors[0]);
        let sources = BundleSources {
            data_directory,
            export_files: &export_files,
            held: &Default::default(),
            validators: &[],
        };
        let request = RestartRequest {
            kind: RestartKind::Recovery,
            requires_upgrade: false,
            incarnation_id: Digest::hash_bytes(directory.path().as_os_str().as_encoded_bytes()),
            generation: Some(generation),
            known_generation: 0,
            grace_rounds: self.grace_rounds,
            selected_operations: Vec::new(),
            periods: Default::default(),
        };
        let path = directory.path().join("bundle");
        let manifest_digest =
            prepare_bundle(&network, &sources, request, &path).unwrap().manifest_digest;
        Bundle { directory, generation, manifest_digest }
    }

    /// Applies `bundle` to the directory of each of the validators `indexes`, and starts them.
    pub fn apply_bundle(&mut self, bundle: &Bundle, indexes: impl IntoIterator<Item = usize>) {
        let network = self.get_network();
        for index in indexes {
            self.stop_validator(index);
            let files = ValidatorFiles {
                id: to_id(index),
                data_directory: self.get_directory(index).to_owned(),
                record_file: bundle.directory.path().join(format!("{index}.json")),
            };
            let opened =
                OpenBundle::new(&network, &files, RestartKind::Recovery, &bundle.get_path())
                    .unwrap();
            let confirmation = Confirmation {
                checkpoint: Some(opened.summarize_base().status.checkpoint_index),
                abandoned_checkpoint: Some(CheckpointIndex::MAX),
                ..Confirmation::default()
            };
            opened.apply(&confirmation).unwrap();
            self.start_validator(index);
        }
    }

    /// Stops all validators, erases the disks of all but `survivors`, and prepares their recovery.
    pub fn lose_disks_except(&mut self, survivors: &[usize], generation: u32) -> Bundle {
        self.stop_all_validators();
        let lost = (0..self.validators.len()).filter(|index| !survivors.contains(index));
        lost.for_each(|index| self.erase_disk(index));
        self.prepare_recovery(survivors, generation)
    }

    pub fn get_generation(&mut self, index: usize) -> u32 {
        self.get_validator(index).sequencer.epoch().epoch_identity().generation
    }

    /// Returns whether the validators `indexes` are ready with the whole history, and have settled a
    /// checkpoint after the manifest of `bundle`.
    pub fn has_resumed(
        &mut self,
        bundle: &Bundle,
        indexes: impl IntoIterator<Item = usize>,
    ) -> bool {
        indexes.into_iter().all(|index| {
            let validator = self.get_validator(index);
            assert!(validator.error.is_none(), "validator {index}: {:?}", validator.error);
            let (status, epoch) = (validator.sequencer.get_status(), validator.sequencer.epoch());
            let settled_index =
                validator.evaluator.ledger().read().get_status().settled_checkpoint_index;
            let mut handovers = validator.storage.read_handovers().unwrap().into_iter();
            (status.phase, status.backfill_checkpoint_count) == (NodePhase::Ready, 0)
                && epoch.epoch_identity().generation == bundle.generation
                && settled_index >= epoch.descriptor().first_checkpoint
                && handovers
                    .any(|entry| entry.certified.certificate.digest == bundle.manifest_digest)
        })
    }

    #[track_caller]
    pub fn run_until_resumed(
        &mut self,
        bundle: &Bundle,
        indexes: impl IntoIterator<Item = usize> + Clone,
    ) {
        self.run_until(|cluster| cluster.has_resumed(bundle, indexes.clone()));
        self.assert_no_equivocation();
    }

    /// Runs until validator `index` stops for a missed manifest, without having been ready, and
    /// starts it again. Its data must then be in `abandoned-1`.
    #[track_caller]
    pub fn expect_abandonment(&mut self, index: usize) {
        self.run_until(|cluster| {
            assert!(!cluster.is_ready(index));
            cluster.get_validator(index).error.is_some()
        });
        let error = &self.get_validator(index).error;
        assert!(matches!(error, Some(FatalError::MissedRestart { .. })), "{error:?}");
        self.stop_validator(index);
        self.start_validator(index);
        assert!(self.get_directory(index).join("abandoned-1/history.redb").exists());
        assert_eq!(self.get_validator(index).storage.read_signing_floor().unwrap(), None);
    }

    fn list_votes(&mut self, index: usize) -> Vec<Option<Digest>> {
        let peers = self.get_validator(index).sequencer.get_peer_statuses();
        peers.iter().map(|peer| peer.restart_vote.map(|vote| vote.checkpoint_digest)).collect()
    }
}

#[test]
fn validators_sign_only_their_votes_until_a_quorum_has_applied_the_manifest() {
    let mut cluster = start_cluster(4);
    let bundle = cluster.lose_disks_except(&[0, 3], 1);
    cluster.apply_bundle(&bundle, 0..2);
    cluster.start_validator(3);
    cluster.run_with_timeout(10, |cluster| {
        for Packet { from, message, .. } in cluster.packets.iter().filter(|packet| packet.from < 2)
        {
            let is_allowed = matches!(
                message,
                PeerMessage::RestartVote { .. } | PeerMessage::CatchUpResponse(_)
            );
            assert!(is_allowed, "validator {from} sent {message:?}");
        }
        false
    });
    let (voted_stake, total_stake) = (Stake(2), Stake(4));
    let expected = RecoveryWait::RestartVotes { generation: 1, voted_stake, total_stake };
    assert_eq!((cluster.get_phase(0), cluster.get_wait(0)), (NodePhase::Starting, Some(expected)));
    let vote = Some(bundle.manifest_digest);
    assert_eq!(cluster.list_votes(0), [vote, vote, None, None]);

    cluster.apply_bundle(&bundle, [2, 3]);
    cluster.run_until_resumed(&bundle, 0..4);
    assert_eq!((cluster.list_votes(0), cluster.get_wait(0)), (vec![None; 4], None));
}

/// The second receipt is a plain one, because its proof has counted already.
#[test]
fn receipts_after_a_restart_name_the_new_incarnation() {
    let mut cluster = start_cluster(4);
    let bundle = cluster.lose_disks_except(&[0], 1);
    cluster.apply_bundle(&bundle, 0..4);
    cluster.run_until_resumed(&bundle, 0..4);
    let submission = cluster.sign_valid_proof(0);
    cluster.submit_and_wait(0, submission.clone());
    cluster.run_until(|cluster| {
        cluster.get_validator(0).evaluator.ledger().read().get_status().proved_count == 1
    });
    let receipt = cluster.submit_and_wait(0, submission).receipt.unwrap();
    assert_eq!(receipt.identity, Some(cluster.get_validator(0).sequencer.epoch().epoch_identity()));
}

#[test]
fn power_loss_of_all_validators_after_any_write_of_a_restart_is_harmless() {
    let mut cluster = start_cluster(4);
    let bundle = cluster.lose_disks_except(&[0], 1);
    cluster.apply_bundle(&bundle, 0..4);
    cluster.stop_all_validators();
    let applied = [0, 1, 2, 3].map(|index| cluster.take_backup(index));
    for write_count in 0.. {
        for (index, directory) in applied.iter().enumerate() {
            cluster.restart_with_disk(index, copy_directory(directory.path()));
        }
        cluster.remaining_durable_writes = Some(write_count);
        cluster.run_until(|cluster| cluster.remaining_durable_writes == Some(0));
        let has_proposed = (0..4).all(|index| cluster.get_consensus(index).own_round() > 0);
        cluster.remaining_durable_writes = None;
        cluster.stop_all_validators();
        (0..4).for_each(|index| cluster.start_validator(index));
        cluster.run_until_resumed(&bundle, 0..4);
        cluster.stop_all_validators();
        if has_proposed {
            break;
        }
    }
}

#[test]
fn validator_that_applies_late_gets_the_certificate_and_keeps_its_data() {
    let mut cluster = start_cluster(4);
    let bundle = cluster.lose_disks_except(&[0, 3], 1);
    cluster.apply_bundle(&bundle, 0..3);
    cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 150);
    cluster.apply_bundle(&bundle, [3]);
    cluster.run_until_resumed(&bundle, 0..4);
}

#[test]
fn validator_that_has_missed_the_manifest_continues_as_with_a_lost_disk() {
    let mut cluster = start_cluster(4);
    let bundle = cluster.lose_disks_except(&[0, 3], 1);
    cluster.start_validator(3);
    cluster.apply_bundle(&bundle, 0..3);
    cluster.expect_abandonment(3);
    assert_eq!(cluster.get_validator(3).storage.read_handovers().unwrap().len(), 1);
    cluster.run_until_resumed(&bundle, 0..4);
}

#[test]
fn empty_directory_needs_only_genesis_after_an_upgrade_and_two_restarts() {
    let mut cluster = start_cluster(4);
    let first = cluster.lose_disks_except(&[0], 1);
    cluster.apply_bundle(&first, 0..4);
    cluster.run_until_resumed(&first, 0..4);
    let second = cluster.lose_disks_except(&[1], 2);
    cluster.apply_bundle(&second, 0..3);
    // Only the snapshot of the manifest exists at first.
    cluster.start_validator(3);
    cluster.run_until_resumed(&second, 0..4);
    cluster.schedule_upgrade();
    cluster
        .run_until(|cluster| cluster.get_validator(0).sequencer.epoch().index() == EpochIndex(3));
    cluster.restart_with_empty_disk(2);
    cluster
        .run_until(|cluster| cluster.get_validator(2).sequencer.epoch().index() == EpochIndex(3));
    cluster.run_until_resumed(&second, 0..4);
}

#[test]
fn bundle_that_is_applied_again_after_a_disk_loss_starts_as_a_lost_disk() {
    let mut cluster = start_cluster(4);
    let bundle = cluster.lose_disks_except(&[0], 1);
    cluster.apply_bundle(&bundle, 0..4);
    cluster.run_until_resumed(&bundle, 0..4);
    cluster.stop_validator(2);
    cluster.stop_validator(3);
    cluster.erase_disk(3);
    cluster.apply_bundle(&bundle, [3]);
    cluster.run_until(|cluster| cluster.get_generation(3) == 1 && cluster.get_wait(3).is_some());
    let expected = RecoveryWait::Quorum { answered_stake: Stake(2), total_stake: Stake(4) };
    assert_eq!(cluster.expect_wait(3), expected);
    cluster.start_validator(2);
    cluster.run_until_resumed(&bundle, 0..4);
}

#[test]
fn split_votes_are_listed_and_a_higher_generation_ends_them() {
    let mut cluster = start_cluster(4);
    let bundles = [cluster.lose_disks_except(&[0, 2], 1), cluster.prepare_recovery(&[2, 0], 1)];
    let higher = cluster.prepare_recovery(&[0, 2], 2);
    cluster.apply_bundle(&bundles[0], 0..2);
    cluster.apply_bundle(&bundles[1], 2..4);
    cluster.run_with_timeout(5, |_| false);
    let [first, second] = bundles.map(|bundle| Some(bundle.manifest_digest));
    assert_eq!(cluster.list_votes(0), [first, first, second, second]);
    assert!((0..4).all(|index| cluster.get_generation(index) == 0));

    // Validator 0 keeps running, and so holds earlier votes for the same checkpoint index.
    cluster.apply_bundle(&higher, [0]);
    cluster.run_with_timeout(2, |_| false);
    cluster.apply_bundle(&higher, 1..3);
    cluster.expect_abandonment(3);
    cluster.run_until_resumed(&higher, 0..4);
}

#[test]
fn validator_whose_manifest_has_lost_follows_the_certified_one_of_its_generation() {
    let mut cluster = start_cluster(4);
    let [certified, other] =
        [cluster.lose_disks_except(&[0], 1), cluster.prepare_recovery(&[0], 1)];
    cluster.apply_bundle(&other, [3]);
    cluster.apply_bundle(&certified, 0..3);
    cluster.expect_abandonment(3);
    cluster.run_until_resumed(&certified, 0..4);
}

/// Its vote could still certify the higher generation, which would abandon what it signs in the lower.
#[test]
fn validator_that_has_voted_for_a_higher_generation_takes_no_part_in_a_lower_one() {
    let mut cluster = start_cluster(4);
    let [lower, higher] = [cluster.lose_disks_except(&[0], 1), cluster.prepare_recovery(&[0], 2)];
    cluster.apply_bundle(&higher, [3]);
    cluster.apply_bundle(&lower, 0..3);
    cluster.run_until_resumed(&lower, 0..3);
    let message =
        PeerMessage::Handovers(cluster.get_validator(0).storage.read_handovers().unwrap());
    cluster.packets.push(Packet { from: 0, to: 3, epoch: EpochTag::default(), message });
    cluster.run_with_timeout(5, |_| false);
    assert!(matches!(cluster.get_wait(3), Some(RecoveryWait::RestartVotes { generation: 2, .. })));
    assert!(cluster.get_validator(3).error.is_none());

    let highest = cluster.lose_disks_except(&[0, 1, 2, 3], 3);
    cluster.apply_bundle(&highest, 0..3);
    cluster.start_validator(3);
    cluster.expect_abandonment(3);
    cluster.run_until_resumed(&highest, 0..4);
}

/// The only survivor has installed a snapshot, and has not backfilled the records before it.
#[test]
fn lost_history_ranges_do_not_count_as_missing() {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(3);
    cluster.run_until_round(Round(150));
    cluster.snapshot_threshold_commits = 1;
    cluster.start_validator(3);
    cluster.get_validator(3).is_archive_paused = true;
    cluster.run_until_ready(3);
    let bundle = cluster.lose_disks_except(&[3], 1);
    cluster.apply_bundle(&bundle, 0..4);
    let gap = cluster.get_validator(0).storage.read_history_gaps().unwrap()[0];
    cluster.run_until(|cluster| (0..4).all(|index| cluster.is_ready(index)));
    cluster.run_with_timeout(5, |_| false);
    let sequencer = &mut cluster.get_validator(0).sequencer;
    for (ranges, expected) in [
        (vec![], gap.last_index + 1 - gap.first_index),
        (vec![CheckpointIndex(1)..=gap.first_index, gap.first_index + 2..=gap.last_index + 9], 1),
        (vec![gap.first_index..=gap.last_index], 0),
    ] {
        sequencer.set_lost_history_ranges(ranges);
        assert_eq!(sequencer.get_status().backfill_checkpoint_count, expected);
    }
}

/// Only the survivor holds the receipted proof. It has promised it, or was starting and only stored it.
#[test]
fn recovery_keeps_a_receipt_that_only_a_survivor_holds() {
    for survivor in [2, 3] {
        let mut cluster = start_cluster(4);
        cluster.run_bare_quorum();
        cluster.drops_blocks = true;
        cluster.start_validator(3);
        cluster.obtain_receipt(0);
        assert!(cluster.get_wait(3).is_some());
        let bundle = cluster.lose_disks_except(&[survivor], 1);
        cluster.drops_blocks = false;
        cluster.apply_bundle(&bundle, 0..4);
        cluster.run_until(|cluster| get_period(cluster) == 2);
        assert_eq!(cluster.get_validator(3).slashes.iter().find(|slash| slash.period == 0), None);
    }
}

fn get_period(cluster: &mut Cluster) -> Period {
    cluster.get_validator(3).evaluator.ledger().read().get_status().period
}

/// The loss is 10 rounds before the deadline, and every validator restarts just after resuming. The
/// SDK's poll interval is an eighth of the period, and it asks wide after 1.5 of them.
#[test]
fn deadline_waits_for_the_next_status_poll_after_a_recovery() {
    let signatures = SignatureMode::Simulated;
    let parameters = Parameters { period_rounds: 640, signatures, ..Parameters::default() };
    let mut cluster = Cluster::start(parameters, &[Stake(1); 4], 4);
    cluster.grace_rounds = Some(cluster.chain.genesis().parameters.response_window_rounds);
    cluster.run_until_round(Round(630));
    let bundle = cluster.lose_disks_except(&[3], 1);
    cluster.apply_bundle(&bundle, 0..4);
    cluster.run_until(|cluster| (0..4).all(|index| cluster.is_ready(index)));
    cluster.stop_all_validators();
    (0..4).for_each(|index| cluster.start_validator(index));
    let is_closed = |cluster: &mut Cluster| get_period(cluster) > 0;
    assert!(!cluster.run_with_timeout(12, is_closed), "the period has closed before the poll");
    cluster.obtain_receipt(0);
    assert!(cluster.run_with_timeout(200, is_closed), "the period stays open");
    cluster.run_with_timeout(2, |_| false);
    assert_eq!(cluster.get_validator(3).slashes, []);
}

/// A genesis file or the search over HTTP gives all handovers at once.
#[test]
fn late_validator_keeps_its_applied_manifest_beside_a_later_handover() {
    let mut cluster = start_cluster(4);
    cluster.schedule_upgrade();
    cluster.stop_all_validators();
    let bundle = cluster.prepare_recovery(&[0, 1, 2, 3], 1);
    cluster.apply_bundle(&bundle, [3]);
    cluster.stop_validator(3);
    cluster.apply_bundle(&bundle, 0..3);
    cluster
        .run_until(|cluster| cluster.get_validator(0).sequencer.epoch().index() == EpochIndex(2));
    let handovers = cluster.get_validator(0).storage.read_handovers().unwrap();
    cluster.stop_validator(0);
    cluster.start_validator(3);
    let now = cluster.now;
    cluster.get_validator(3).sequencer.add_handovers(now, &handovers);
    cluster.run_until_resumed(&bundle, 1..4);
}
