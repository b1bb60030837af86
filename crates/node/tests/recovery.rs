//! `recover` from a survivor in any state, on validators that run in lockstep on real directories.

#[path = "../../validator/tests/validator/durable_cluster.rs"]
mod durable_cluster;

use std::collections::BTreeMap;
use std::path::Path;

use durable_cluster::*;
use proofledger_node::{RecoveryRequest, recover_directory};
use proofledger_storage::Storage;
use proofledger_types::api::NodePhase;
use proofledger_types::*;
use proofledger_validator::{ArchiveCommand, CatchUpRequest, PeerMessage, Store};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

const SURVIVOR: usize = 0;

fn start_cluster(version: ProtocolVersion) -> Cluster {
    let parameters = Parameters {
        period_rounds: 80,
        min_round_interval_ms: 20,
        snapshot_interval_checkpoints: 5,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    let genesis = Genesis { version, ..SEED.build_genesis(parameters, &[Stake(1); 4], &registry) };
    let mut cluster = Cluster::new(genesis, registry);
    cluster.initialize_validators(4);
    cluster.run_until(|cluster| cluster.get_ledger_status(SURVIVOR).settled_checkpoint_index > 0);
    cluster
}

fn read_files(directory: &Path) -> BTreeMap<std::path::PathBuf, Vec<u8>> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

impl Cluster {
    fn get_ledger_status(&mut self, index: usize) -> api::LedgerStatus {
        self.get_validator(index).evaluator.ledger().read().get_status()
    }

    /// Files challenges at validator 1, so that commits order fragments, until `round`.
    fn run_with_load(&mut self, round: Round) {
        let (customer, key) =
            (CustomerId(0), SEED.derive_customer_seed(CustomerId(0)).to_signing_key());
        while self.get_consensus(1).own_round() < round {
            let current = self.get_consensus(1).own_round();
            let (slots, first_nonce, expiry_round) = (vec![SlotId(0)], current.0, current + 40);
            let body = SubmissionBody::Challenges { customer, slots, first_nonce, expiry_round };
            self.submit_and_wait(1, body.sign(&self.chain, &key));
            self.run_step();
        }
    }

    /// Kills every validator, erases every disk but the survivor's, and returns a copy of that.
    fn lose_other_disks(&mut self) -> TempDir {
        let [crashed, copy] = [(); 2].map(|()| self.take_backup(SURVIVOR));
        for index in 0..4 {
            self.stop_validator(index);
            self.erase_disk(index);
        }
        self.restore_backup(SURVIVOR, crashed);
        copy
    }

    /// Runs both steps of the command, and returns the description or the refusal.
    fn run_recover(&self, index: usize, request: &RecoveryRequest) -> Result<String, String> {
        let (config, directory) = (self.build_config(index), self.get_directory(index));
        let run = |checkpoint_index| {
            let request = RecoveryRequest { checkpoint_index, ..request.clone() };
            recover_directory(&config, &self.registry, directory, request)
                .map_err(|error| format!("{error:#}"))
        };
        let report = run(None).unwrap_err();
        let (_, index) = report.rsplit_once("confirm with --checkpoint ").ok_or(report.clone())?;
        run(Some(CheckpointIndex(index.parse().unwrap())))
    }

    /// Starts every validator, and asserts that all certify and serve the same further checkpoints.
    fn assert_chain_continues(&mut self, description: &str) {
        (0..4).for_each(|index| self.start_validator(index));
        let target = self.get_ledger_status(SURVIVOR).checkpoint_index + 10;
        let has_lost_verdicts = description.contains("are lost");
        let has_continued = self.run_with_timeout(120, |cluster| {
            (0..4).all(|index| {
                let status = cluster.get_validator(index).sequencer.get_status();
                status.phase == NodePhase::Ready
                    && (status.backfill_checkpoint_count == 0 || has_lost_verdicts)
                    && cluster.get_ledger_status(index).settled_checkpoint_index >= target
            })
        });
        let statuses = self.validators.iter().flatten().map(|other| other.sequencer.get_status());
        assert!(has_continued, "{description}: {:#?}", Vec::from_iter(statuses));
        let chain = self.chain.clone_at_genesis();
        for handover in self.get_validator(SURVIVOR).storage.read_handovers().unwrap() {
            chain.add_handover(&handover).unwrap();
        }
        let mut previous_digest = Some(chain.id());
        for index in CheckpointIndex::iter(CheckpointIndex(1)..=target) {
            let mut served = self.validators.iter().flatten().map(|validator| {
                let certified = validator.storage.history().get_certified_checkpoint(index).ok()?;
                certified.as_ref().unwrap().verify(&chain).unwrap();
                validator.storage.read_record(index).unwrap()
            });
            let record = served.next().unwrap();
            assert!(served.all(|other| other == record), "checkpoint {index} differs");
            assert!(record.is_some() || has_lost_verdicts, "checkpoint {index} is not served");
            if let (Some(record), Some(digest)) = (&record, previous_digest) {
                assert_eq!(record.checkpoint.previous_digest, digest, "checkpoint {index}");
            }
            previous_digest = record.map(|record| record.checkpoint.compute_digest());
        }
        for validator in self.validators.iter().flatten() {
            assert!(validator.error.is_none(), "{:?}", validator.error);
            assert!(
                validator.sequencer.get_peer_statuses().iter().all(|peer| !peer.has_equivocated)
            );
        }
    }
}

fn build_request(source: &TempDir) -> RecoveryRequest {
    RecoveryRequest { source_directory: Some(source.path().to_owned()), ..Default::default() }
}

/// The survivor returns from an outage, and the other disks are lost at a random step of its
/// catch-up. Returns how the operators' recovery ended.
fn recover_during_catch_up(seed: u64) -> &'static str {
    let mut random = StdRng::seed_from_u64(seed);
    let has_upgrade = random.random_ratio(1, 3);
    let mut cluster = start_cluster(if has_upgrade { 2 } else { 4 });
    if has_upgrade {
        let operation = MarketOperation::ScheduleUpgrade { protocol_version: 3, first_period: 0 };
        let body = SubmissionBody::Market { sequence: 0, operation };
        let key = SEED.derive_market_seed().to_signing_key();
        cluster.submit_and_wait(1, body.sign(&cluster.chain, &key));
    }
    let stop_round = Round(random.random_range(if has_upgrade { 140..170 } else { 30..70 }));
    cluster.run_with_load(stop_round);
    cluster.stop_validator(SURVIVOR);
    let run_rounds = stop_round + random.random_range(0..150);
    match random.random_ratio(2, 3) {
        true => cluster.run_with_load(run_rounds),
        false => cluster.run_until(|cluster| cluster.get_consensus(1).own_round() >= run_rounds),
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
    let source = cluster.lose_other_disks();

    let files = read_files(source.path());
    let mut request = build_request(&source);
    let mut outcome = "continued";
    if let Err(refusal) = cluster.run_recover(1, &request) {
        assert!(refusal.contains("--discard-unevaluated"), "{refusal}");
        let own =
            Storage::open_unshared(cluster.get_directory(1), &cluster.chain, to_id(1)).unwrap();
        assert_eq!((own.read_recovery_plan().unwrap(), own.get_last_commit_index().0), (None, 0));
        (request.discards_unevaluated, outcome) = (true, "discarded");
    }
    // A crash can lose the commits of a served certificate, which is then refused.
    let certificates = Vec::from_iter(served.map(|certified| certified.certificate));
    match cluster
        .run_recover(1, &RecoveryRequest { certificates: certificates.clone(), ..request.clone() })
    {
        Ok(_) => request.certificates = certificates,
        Err(refusal) => assert!(refusal.contains("which has been certified"), "{refusal}"),
    }
    let mut description = String::new();
    for index in (0..4).filter(|&index| index != SURVIVOR || request.discards_unevaluated) {
        description = cluster.run_recover(index, &request).unwrap();
    }
    assert!(read_files(source.path()) == files, "the source has changed");
    cluster.assert_chain_continues(&description);
    for Certificate { index, digest, .. } in request.certificates {
        let stored = cluster.get_validator(1).storage.read_checkpoint(index).unwrap();
        assert_eq!(stored.unwrap().0.compute_digest(), digest);
    }
    if description.contains("are lost") { "continued with a gap" } else { outcome }
}

/// `RECOVERY_SEED_COUNT` runs more seeds.
#[test]
fn chain_continues_from_a_survivor_at_any_point_of_its_catch_up() {
    use rayon::prelude::*;
    let seed_count = std::env::var("RECOVERY_SEED_COUNT").map_or(24, |text| text.parse().unwrap());
    let run_seed =
        |seed| std::panic::catch_unwind(|| recover_during_catch_up(seed)).unwrap_or("FAILED");
    let outcomes: Vec<_> =
        (0..seed_count).into_par_iter().map(|seed| (run_seed(seed), seed)).collect();
    let mut seeds = BTreeMap::<_, Vec<u64>>::new();
    outcomes.into_iter().for_each(|(outcome, seed)| seeds.entry(outcome).or_default().push(seed));
    println!("{seeds:?}");
    assert_eq!(seeds.get("FAILED"), None);
    assert!(seeds.contains_key("continued") && seeds.contains_key("discarded"));
}

/// Returns a cluster whose only disk has three snapshots behind it, and a copy of that disk.
fn lose_disks_of_running_cluster() -> (Cluster, TempDir) {
    let mut cluster = start_cluster(4);
    cluster.run_until(|cluster| cluster.get_ledger_status(SURVIVOR).settled_checkpoint_index > 16);
    let source = cluster.lose_other_disks();
    (cluster, source)
}

#[test]
fn damaged_or_incomplete_copy_is_refused_and_left_unchanged() {
    let (cluster, source) = lose_disks_of_running_cluster();
    let storage = Storage::open_unshared(cluster.get_directory(SURVIVOR), &cluster.chain, to_id(0));
    let (checkpoint, _) = storage.unwrap().read_checkpoint(CheckpointIndex(2)).unwrap().unwrap();
    for (path, bytes) in read_files(source.path()) {
        let (name, mut damaged) = (path.file_name().unwrap().to_str().unwrap(), bytes.clone());
        match name {
            "history.checksums" | "0000000000.synced" => continue,
            "history.redb" => {
                let windows = bytes.windows(32).enumerate();
                let matches = windows.filter(|(_, window)| *window == checkpoint.previous_digest.0);
                matches.for_each(|(offset, _)| damaged[offset] ^= 1);
            }
            _ if name.ends_with(".segment") => damaged[20] ^= 1,
            _ => *damaged.last_mut().unwrap() ^= 1,
        }
        std::fs::write(&path, damaged).unwrap();
        let files = read_files(source.path());
        let refusal = cluster.run_recover(1, &build_request(&source)).unwrap_err();
        assert!(
            refusal.contains(path.to_str().unwrap()) && refusal.contains("damaged"),
            "{refusal}"
        );
        assert!(read_files(source.path()) == files, "{name} has changed");
        std::fs::write(&path, bytes).unwrap();
    }
    cluster.run_recover(1, &build_request(&source)).unwrap();
    std::fs::remove_file(source.path().join("history.redb")).unwrap();
    let refusal = cluster.run_recover(2, &build_request(&source)).unwrap_err();
    assert!(refusal.contains("the file is missing"), "{refusal}");
}

#[test]
fn checkpoint_that_the_log_does_not_reach_is_not_confirmed_or_served() {
    let mut cluster = start_cluster(4);
    let early = cluster.take_backup(SURVIVOR);
    cluster.run_with_load(Round(120));
    let storage = &cluster.get_validator(SURVIVOR).storage;
    storage.archive(vec![ArchiveCommand::Sync]).unwrap();
    let certificate = storage.history().get_latest_checkpoint().unwrap().unwrap().certificate;
    let late = cluster.lose_other_disks();
    for name in ["history.redb", "history.checksums"] {
        std::fs::copy(late.path().join(name), early.path().join(name)).unwrap();
    }
    cluster.restore_backup(SURVIVOR, early);
    let source = cluster.take_backup(SURVIVOR);

    let request = RecoveryRequest { certificates: vec![certificate], ..build_request(&source) };
    assert!(cluster.run_recover(1, &request).unwrap_err().contains("it lacks checkpoint"));
    for index in 1..4 {
        let description = cluster.run_recover(index, &build_request(&source)).unwrap();
        assert!(description.starts_with("checkpoint 1 "), "{description}");
        assert!(description.contains("the log does not reach it"), "{description}");
    }
    cluster.assert_chain_continues("");
}

#[test]
fn import_keeps_the_verdicts_that_only_the_own_directory_holds() {
    let (mut cluster, source) = lose_disks_of_running_cluster();
    cluster.run_recover(1, &build_request(&source)).unwrap();
    std::fs::remove_file(cluster.get_directory(SURVIVOR).join("history.redb")).unwrap();
    cluster.start_validator(SURVIVOR);
    cluster.stop_validator(SURVIVOR);
    let source = cluster.take_backup(SURVIVOR);
    for index in 1..4 {
        let description = cluster.run_recover(index, &build_request(&source)).unwrap();
        assert_eq!(
            description.contains("checkpoints 1 to 15 are lost"),
            index > 1,
            "{description}"
        );
    }
    cluster.assert_chain_continues("");
}

#[test]
fn second_recovery_joins_no_verdict_of_the_history_that_the_first_abandoned() {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(SURVIVOR);
    cluster.run_until(|cluster| cluster.get_ledger_status(1).settled_checkpoint_index > 6);
    cluster.stop_validator(1);
    let abandoned = cluster.take_backup(1);
    let source = cluster.lose_other_disks();
    (1..4).for_each(|index| _ = cluster.run_recover(index, &build_request(&source)).unwrap());
    cluster.assert_chain_continues("");
    cluster.run_until(|cluster| cluster.get_ledger_status(SURVIVOR).settled_checkpoint_index > 16);
    cluster.lose_other_disks();
    std::fs::remove_file(cluster.get_directory(SURVIVOR).join("history.redb")).unwrap();
    cluster.start_validator(SURVIVOR);
    cluster.stop_validator(SURVIVOR);
    let source = cluster.take_backup(SURVIVOR);

    cluster.run_recover(2, &build_request(&source)).unwrap();
    let refusal = cluster.run_recover(2, &build_request(&abandoned)).unwrap_err();
    assert!(refusal.contains("an earlier recovery abandoned"), "{refusal}");
    cluster.restore_backup(1, abandoned);
    let request = RecoveryRequest { discards_unevaluated: true, ..build_request(&source) };
    let refusal = cluster.run_recover(1, &request).unwrap_err();
    assert!(refusal.contains("an earlier recovery abandoned; move it away"), "{refusal}");
}

#[test]
fn late_import_is_refused_with_the_advice_to_start_the_node() {
    let mut cluster = start_cluster(4);
    cluster.run_until(|cluster| cluster.get_ledger_status(SURVIVOR).settled_checkpoint_index > 1);
    let source = cluster.lose_other_disks();
    (1..3).for_each(|index| _ = cluster.run_recover(index, &build_request(&source)).unwrap());
    (0..4).for_each(|index| cluster.start_validator(index));
    cluster.run_until(|cluster| cluster.get_ledger_status(3).settled_checkpoint_index > 4);
    cluster.stop_validator(3);
    let refusal = cluster.run_recover(3, &build_request(&source)).unwrap_err();
    assert!(refusal.contains("the chain has resumed since"), "{refusal}");
}

#[test]
fn survivor_that_discards_its_commits_keeps_its_own_promises() {
    let mut cluster = start_cluster(4);
    cluster.run_until(|cluster| cluster.get_ledger_status(SURVIVOR).period == 1);
    cluster.run_until_round(Round(100));
    cluster.stop_validator(SURVIVOR);
    let source = cluster.take_backup(SURVIVOR);
    // No block is delivered, so both survivors have evaluated the same commits.
    cluster.drops_blocks = true;
    cluster.obtain_receipt(1);
    for index in 1..4 {
        cluster.stop_validator(index);
    }
    (1..3).for_each(|index| cluster.erase_disk(index));
    cluster.drops_blocks = false;

    let request = RecoveryRequest { discards_unevaluated: true, ..build_request(&source) };
    (0..4).for_each(|index| _ = cluster.run_recover(index, &request).unwrap());
    cluster.assert_chain_continues("");
    cluster.run_until(|cluster| cluster.get_ledger_status(SURVIVOR).period == 3);
    let slashes = &cluster.get_validator(SURVIVOR).slashes;
    assert_eq!(slashes.iter().find(|slash| slash.period == 1), None);
}

/// Two disks are lost `step_count` steps after the last challenge or, if `has_receipt`, after a receipt.
/// Returns whether a new disk has requested a fragment that has a quorum of votes and no commit.
fn recover_without_copy(has_receipt: bool, step_count: usize) -> bool {
    let mut cluster = start_cluster(4);
    cluster.run_with_load(Round(if has_receipt { 100 } else { 40 }));
    if has_receipt {
        // The receipt precedes the list and the votes, so some runs end before the commit.
        cluster.obtain_receipt(2);
    }
    (0..step_count).for_each(|_| cluster.run_step());
    for index in 2..4 {
        cluster.stop_validator(index);
        cluster.erase_disk(index);
    }
    (2..4).for_each(|index| cluster.start_validator(index));
    let mut last_requested_index = CommitIndex(0);
    cluster.run_with_timeout(10, |cluster| {
        for packet in &cluster.packets {
            if let PeerMessage::CatchUpRequest(CatchUpRequest::Fragments(request)) = &packet.message
            {
                last_requested_index = last_requested_index.max(request.commit);
            }
        }
        false
    });
    let last_index = cluster.get_consensus(SURVIVOR).commit_state().index();
    (0..4).for_each(|index| cluster.stop_validator(index));
    (2..4).for_each(|index| _ = cluster.run_recover(index, &RecoveryRequest::default()).unwrap());
    cluster.assert_chain_continues("");
    last_requested_index > last_index
}

#[test]
fn node_that_has_caught_up_with_two_survivors_needs_no_copy() {
    use rayon::prelude::*;
    let run_case = |case: usize| recover_without_copy(case >= 8, case % 8);
    let uncommitted_count = (0..16).into_par_iter().filter(|&case| run_case(case)).count();
    assert!(uncommitted_count > 0, "no run has a fragment with votes and no commit");
}

#[test]
fn backups_of_a_closed_epoch_ask_for_the_operators_and_are_recovered() {
    let mut cluster = start_cluster(3);
    let backups = [1, 2, 3].map(|index| (index, cluster.take_backup(index)));
    let operation = MarketOperation::ScheduleUpgrade { protocol_version: 4, first_period: 0 };
    let key = SEED.derive_market_seed().to_signing_key();
    cluster.submit_and_wait(
        1,
        SubmissionBody::Market { sequence: 0, operation }.sign(&cluster.chain, &key),
    );
    cluster.run_until(|cluster| cluster.get_ledger_status(SURVIVOR).period == 3);
    assert_eq!(cluster.get_validator(SURVIVOR).sequencer.epoch().index(), EpochIndex(1));
    let source = cluster.lose_other_disks();
    cluster.start_validator(SURVIVOR);
    for (index, backup) in backups {
        cluster.restore_backup(index, backup);
        cluster.start_validator(index);
        cluster.run_with_timeout(2, |_| false);
    }
    let wait = cluster.get_validator(1).sequencer.get_status().recovery_wait;
    assert_eq!(
        wait,
        Some(api::RecoveryWait::Operator { lost_stake: Stake(3), total_stake: Stake(4) })
    );
    (0..4).for_each(|index| cluster.stop_validator(index));
    (1..4).for_each(|index| _ = cluster.run_recover(index, &build_request(&source)).unwrap());
    cluster.assert_chain_continues("");
}
