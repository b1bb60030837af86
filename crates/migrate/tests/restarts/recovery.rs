//! A recovery from survivors in any state.

use std::collections::BTreeMap;

use proofledger_migrate::commands::Installation;
use proofledger_migrate::{Confirmation, RestartRequest};
use proofledger_types::RestartKind::Recovery;
use proofledger_types::*;
use proofledger_validator::{ArchiveCommand, Store};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::harness::*;

const SURVIVOR: usize = 0;
const ALL: &[usize] = &[0, 1, 2, 3];

impl Cluster {
    /// Kills every validator, and erases every disk but the survivor's.
    pub fn lose_other_disks(&mut self) {
        let crashed = self.take_backup(SURVIVOR);
        self.stop_all();
        (0..4).for_each(|index| self.erase_disk(index));
        self.restore_backup(SURVIVOR, crashed);
    }

    fn run_until_checkpoint(&mut self, index: usize, checkpoint_index: u64) {
        self.run_until(|cluster| {
            cluster.get_ledger_status(index).settled_checkpoint_index >= checkpoint_index
        });
    }

    /// Leaves the survivor with a history that starts at its snapshot.
    fn lose_old_records(&mut self) {
        std::fs::remove_file(self.get_directory(SURVIVOR).join("history.redb")).unwrap();
        self.start_validator(SURVIVOR);
        self.stop_validator(SURVIVOR);
    }
}

/// The survivor returns from an outage, and the other disks are lost at a random step of its
/// catch-up. Returns how the operators' recovery ended.
fn recover_during_catch_up(seed: u64) -> &'static str {
    let mut random = StdRng::seed_from_u64(seed);
    let has_upgrade = random.random_ratio(1, 3);
    let mut cluster = start_cluster();
    if has_upgrade {
        let protocol_version = TEST_PROTOCOL_VERSION;
        let operation = MarketOperation::ScheduleUpgrade { protocol_version, first_period: 0 };
        cluster.submit_and_wait(1, cluster.sign_operation(0, operation));
    }
    let stop_round = Round(random.random_range(if has_upgrade { 140..170 } else { 30..70 }));
    cluster.run_with_load(stop_round);
    cluster.stop_validator(SURVIVOR);
    let run_rounds = stop_round + random.random_range(0..150);
    if random.random_ratio(2, 3) {
        cluster.run_with_load(run_rounds);
    } else {
        cluster.run_until(|cluster| cluster.get_consensus(1).own_round() >= run_rounds);
    }
    cluster.snapshot_threshold_commits = if random.random() { 1 } else { u64::MAX };
    cluster.start_validator(SURVIVOR);
    let start_index = cluster.get_consensus(SURVIVOR).commit_state().index();
    if random.random_ratio(7, 8) {
        cluster.run_until(|cluster| {
            cluster.get_consensus(SURVIVOR).commit_state().index() > start_index
        });
    }
    let max_step_count = 1 << random.random_range(0..7);
    (0..random.random_range(0..max_step_count)).for_each(|_| cluster.run_step());
    let served = cluster.get_validator(SURVIVOR).storage.history().get_latest_checkpoint().unwrap();
    cluster.lose_other_disks();

    let files = read_files(cluster.get_directory(SURVIVOR));
    let bundle = cluster.prepare(Recovery, &[SURVIVOR]).unwrap();
    assert!(read_files(cluster.get_directory(SURVIVOR)) == files, "the source has changed");
    let certificates = Vec::from_iter(served.map(|certified| certified.certificate));
    let mut confirmation = bundle.confirm_with_certificates(certificates);
    let mut outcome = "continued";
    // A crash can lose the commits of a served certificate, and a handover can precede its commits.
    while let Err(refusal) = cluster.apply_with(&bundle, SURVIVOR, &confirmation) {
        let refusal = refusal.to_string();
        let (_, index) = refusal.rsplit_once("--abandon-checkpoint ").expect(&refusal);
        confirmation.abandoned_checkpoint = Some(CheckpointIndex(index.parse().unwrap()));
        outcome = "abandoned";
    }
    (1..4).for_each(|index| _ = cluster.apply_with(&bundle, index, &confirmation).unwrap());
    cluster.assert_chain_continues(&bundle, ALL);
    for Certificate { index, digest, .. } in confirmation.held.certificates {
        let stored = cluster.get_validator(1).storage.read_checkpoint(index).unwrap();
        let is_kept = stored.is_some_and(|(checkpoint, _)| checkpoint.compute_digest() == digest);
        assert!(is_kept || confirmation.abandoned_checkpoint >= Some(index));
    }
    if bundle.prepared.lost_ranges.is_empty() { outcome } else { "continued with a gap" }
}

/// `RECOVERY_SEED_COUNT` runs more seeds.
#[test]
fn chain_continues_from_a_survivor_at_any_point_of_its_catch_up() {
    let seed_count = std::env::var("RECOVERY_SEED_COUNT").map_or(24, |text| text.parse().unwrap());
    let run_seed =
        |seed| std::panic::catch_unwind(|| recover_during_catch_up(seed)).unwrap_or("FAILED");
    let outcomes: Vec<_> =
        (0..seed_count).into_par_iter().map(|seed| (run_seed(seed), seed)).collect();
    let mut seeds = BTreeMap::<_, Vec<u64>>::new();
    outcomes.into_iter().for_each(|(outcome, seed)| seeds.entry(outcome).or_default().push(seed));
    println!("{seeds:?}");
    assert_eq!(seeds.get("FAILED"), None);
    assert!(seeds.contains_key("continued") && seeds.contains_key("abandoned"));
}

#[test]
fn base_and_every_abandoned_checkpoint_need_a_confirmation() {
    let mut cluster = start_cluster();
    let early = cluster.take_backup(SURVIVOR);
    cluster.run_with_load(Round(120));
    let storage = &cluster.get_validator(SURVIVOR).storage;
    storage.archive(vec![ArchiveCommand::Sync]).unwrap();
    let certificate = storage.history().get_latest_checkpoint().unwrap().unwrap().certificate;
    let last_index = cluster.get_ledger_status(3).checkpoint_index;
    cluster.stop_all();
    // The survivor's history has reached the disk, but not its log.
    for name in ["history.redb", "history.checksums"] {
        std::fs::copy(cluster.get_directory(SURVIVOR).join(name), early.path().join(name)).unwrap();
    }
    cluster.restore_backup(SURVIVOR, early);
    (1..3).for_each(|index| cluster.erase_disk(index));
    let bundle = cluster.prepare(Recovery, &[SURVIVOR]).unwrap();
    assert_eq!(bundle.get_base().checkpoint_index, 1);

    for checkpoint in [None, Some(CheckpointIndex(2))] {
        let confirmation = Confirmation { checkpoint, ..Confirmation::default() };
        assert_refusal(
            cluster.apply_with(&bundle, 1, &confirmation),
            "confirm with --checkpoint 1",
        );
    }
    let expected = format!("--abandon-checkpoint {}", certificate.index);
    assert_refusal(cluster.apply(&bundle, SURVIVOR), &expected);
    assert_refusal(cluster.apply(&bundle, 3), &format!("--abandon-checkpoint {last_index}"));
    let mut confirmation = Confirmation {
        abandoned_checkpoint: Some(certificate.index - 1),
        ..bundle.confirm_with_certificates(vec![certificate])
    };
    assert_refusal(cluster.apply_with(&bundle, 1, &confirmation), &expected);
    confirmation.abandoned_checkpoint = Some(last_index);
    let mut forged = confirmation.clone();
    forged.held.certificates[0].index += 1;
    assert_refusal(cluster.apply_with(&bundle, 1, &forged), "is invalid");
    ALL.iter().for_each(|&index| _ = cluster.apply_with(&bundle, index, &confirmation).unwrap());
    cluster.assert_chain_continues(&bundle, ALL);
}

#[test]
fn import_keeps_the_verdicts_that_only_the_own_directory_holds() {
    let mut cluster = start_cluster();
    cluster.run_with_load(Round(175));
    cluster.stop_all();
    (2..4).for_each(|index| cluster.erase_disk(index));
    cluster.lose_old_records();
    let bundle = cluster.prepare(Recovery, &[SURVIVOR, 1]).unwrap();
    let lost_ranges = vec![CheckpointIndex(1)..=CheckpointIndex(15)];
    assert_eq!(bundle.prepared.lost_ranges, lost_ranges);
    for index in 0..4 {
        let lost_ranges = if index == 1 { Vec::new() } else { lost_ranges.clone() };
        let expected = Installation::Replaced { is_disk_lost: false, lost_ranges };
        assert_eq!(cluster.apply(&bundle, index).unwrap(), expected);
    }
    cluster.assert_chain_continues(&bundle, ALL);
    let history = cluster.get_validator(1).storage.history();
    assert!(history.get_certified_checkpoint(CheckpointIndex(1)).unwrap().is_some());
}

#[test]
fn lost_disks_get_the_whole_history_with_the_customers_of_its_challenges() {
    let mut cluster = start_cluster();
    cluster.run_with_load(Round(175));
    let closed_count = cluster.get_ledger_status(SURVIVOR).closed_challenge_count;
    assert!(closed_count > 10);
    cluster.lose_other_disks();
    cluster.restart_with(&cluster.prepare(Recovery, &[SURVIVOR]).unwrap(), &[1, 2, 3]);
    let customers = cluster.get_validator(1).storage.read_customers(0..closed_count).unwrap();
    assert_eq!(customers, Some(vec![CustomerId(0); closed_count as usize]));
}

#[test]
fn second_recovery_joins_no_verdict_of_the_history_that_the_first_abandoned() {
    let mut cluster = start_cluster();
    cluster.stop_validator(SURVIVOR);
    cluster.run_until_checkpoint(1, 7);
    let history = cluster.get_validator(1).storage.history();
    let certificate = history.get_latest_checkpoint().unwrap().unwrap().certificate;
    cluster.stop_validator(1);
    let abandoned = cluster.take_backup(1);
    cluster.lose_other_disks();
    cluster.restart_with(&cluster.prepare(Recovery, &[SURVIVOR]).unwrap(), ALL);
    cluster.run_until_checkpoint(SURVIVOR, 17);
    cluster.stop_all();
    cluster.erase_disk(2);
    cluster.lose_old_records();

    let directories = [cluster.get_directory(SURVIVOR), abandoned.path()];
    let refusal = cluster.prepare_from(&directories, build_request(Recovery));
    assert_refusal(refusal, "is not of this directory's history");
    let of_abandoned = cluster.prepare_from(&[abandoned.path()], build_request(Recovery)).unwrap();
    assert_refusal(cluster.apply(&of_abandoned, 3), "is not above generation 1");
    let bundle = cluster.prepare(Recovery, &[SURVIVOR]).unwrap();
    cluster.restore_backup(1, abandoned);
    assert_refusal(cluster.apply(&bundle, 1), "move the directory away");
    let confirmation = bundle.confirm_with_certificates(vec![certificate]);
    assert_refusal(cluster.apply_with(&bundle, 3, &confirmation), "--abandon-checkpoint");
}

/// The second recovery returns to the history that the first has abandoned, which is longer.
#[test]
fn directory_of_a_later_incarnation_is_not_abandoned_silently() {
    let mut cluster = start_cluster();
    cluster.stop_validator(SURVIVOR);
    cluster.run_until_checkpoint(1, 22);
    cluster.stop_validator(1);
    let longer = cluster.take_backup(1);
    cluster.lose_other_disks();
    cluster.restart_with(&cluster.prepare(Recovery, &[SURVIVOR]).unwrap(), ALL);
    cluster.stop_all();
    let request = RestartRequest { generation: Some(2), ..build_request(Recovery) };
    let bundle = cluster.prepare_from(&[longer.path()], request).unwrap();
    assert_refusal(cluster.apply(&bundle, 2), "different histories");
}

#[test]
fn late_apply_leaves_a_directory_that_has_followed_the_restart() {
    let mut cluster = start_cluster();
    cluster.lose_other_disks();
    let bundle = cluster.prepare(Recovery, &[SURVIVOR]).unwrap();
    (0..3).for_each(|index| _ = cluster.apply(&bundle, index).unwrap());
    cluster.assert_chain_continues(&bundle, ALL);
    cluster.stop_validator(3);
    let files = read_files(cluster.get_directory(3));
    assert_eq!(cluster.apply(&bundle, 3).unwrap(), Installation::Unchanged);
    assert!(read_files(cluster.get_directory(3)) == files);
}

/// Two disks are lost `step_count` steps after a receipt, which only one survivor has promised.
#[test]
fn recovery_keeps_the_promises_of_every_survivor() {
    (0..8).into_par_iter().for_each(|step_count| {
        let mut cluster = start_cluster();
        cluster.stop_validator(SURVIVOR);
        cluster.obtain_receipt(1);
        (0..step_count).for_each(|_| cluster.run_step());
        cluster.stop_all();
        (1..3).for_each(|index| cluster.erase_disk(index));
        let outdated = cluster.prepare(Recovery, &[SURVIVOR]).unwrap();
        let abandoned_checkpoint = Some(CheckpointIndex::MAX);
        let confirmation = Confirmation { abandoned_checkpoint, ..outdated.confirm_base() };
        assert_refusal(cluster.apply_with(&outdated, 3, &confirmation), "such as the evidence for");
        cluster.restart_with(&cluster.prepare(Recovery, &[SURVIVOR, 3]).unwrap(), ALL);
        assert!(!cluster.is_proof_missing(0, 0));
    });
}

#[test]
fn backups_of_a_closed_epoch_follow_a_recovery_from_the_next() {
    let mut cluster = start_cluster();
    let backups = [1, 2, 3].map(|index| (index, cluster.take_backup(index)));
    let protocol_version = TEST_PROTOCOL_VERSION;
    let operation = MarketOperation::ScheduleUpgrade { protocol_version, first_period: 0 };
    cluster.submit_and_wait(1, cluster.sign_operation(0, operation));
    cluster.run_until(|cluster| cluster.get_ledger_status(SURVIVOR).period == 3);
    assert_eq!(cluster.get_validator(SURVIVOR).sequencer.epoch().index(), EpochIndex(1));
    cluster.lose_other_disks();
    backups.into_iter().for_each(|(index, backup)| cluster.restore_backup(index, backup));
    cluster.restart_with(&cluster.prepare(Recovery, ALL).unwrap(), ALL);
}

/// The only survivor holds the certified manifest, and nothing after it.
#[test]
fn recovery_can_follow_a_restart_at_any_of_its_steps() {
    (0..6).into_par_iter().for_each(|step_count| {
        let mut cluster = start_cluster();
        cluster.lose_other_disks();
        let first = cluster.prepare(Recovery, &[SURVIVOR]).unwrap();
        ALL.iter().for_each(|&index| _ = cluster.apply(&first, index).unwrap());
        ALL.iter().for_each(|&index| cluster.start_validator(index));
        (0..step_count).for_each(|_| cluster.run_step());
        cluster.stop_all();
        (1..4).for_each(|index| cluster.erase_disk(index));
        cluster.restart_with(&cluster.prepare(Recovery, &[SURVIVOR]).unwrap(), ALL);
    });
}

/// A node stores such a handover before it finds the fork.
#[test]
fn handover_of_a_second_history_is_left_out() {
    let mut cluster = start_cluster();
    cluster.stop_all();
    let images = [1, 2, 3].map(|index| cluster.take_backup(index));
    ALL.iter().for_each(|&index| cluster.start_validator(index));
    cluster.run_until(|cluster| cluster.get_ledger_status(SURVIVOR).period > 4);
    cluster.stop_all();
    for (index, image) in (1..).zip(images) {
        cluster.restore_backup(index, image);
        cluster.start_validator(index);
    }
    cluster.run_until(|cluster| cluster.get_phase(1) == api::NodePhase::Ready);
    let (protocol_version, first_period) = (TEST_PROTOCOL_VERSION, 0);
    let upgrade = MarketOperation::ScheduleUpgrade { protocol_version, first_period };
    cluster.submit_and_wait(1, cluster.sign_operation(0, upgrade));
    cluster.run_until(|cluster| {
        !cluster.get_validator(1).storage.read_handovers().unwrap().is_empty()
    });
    let handover = cluster.get_validator(1).storage.read_handovers().unwrap().remove(0);
    cluster.stop_all();
    cluster.start_validator(SURVIVOR);
    let command = proofledger_validator::LogCommand::SaveHandover(handover.into());
    cluster.get_validator(SURVIVOR).writer.execute([command]).unwrap();
    cluster.lose_other_disks();

    let bundle = cluster.prepare(Recovery, &[SURVIVOR]).unwrap();
    assert!(bundle.prepared.damage[0].contains("second history"));
    assert!(bundle.get_base().period > 3);
    cluster.restart_with(&bundle, ALL);
}
