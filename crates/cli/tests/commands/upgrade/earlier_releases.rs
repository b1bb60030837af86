//! From each earlier release to the latest protocol version by `migrate`, and on to the `compact` scheme.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use crate::slashes::start_altering_proxy;
use proofledger_types::api::{CheckpointInfo, Page};
use proofledger_types::{LATEST_PROTOCOL_VERSION, Period, encode};
use rustix::process::Signal;
use serde_json::json;

use super::stored_network::{StoredNetwork, fetch_body};
use super::{run_under_load, wait_for_slash, wait_for_version};
use crate::harness::{BINARY, assert_contains, wait_until};

const CHALLENGED_SLOTS: [u32; 3] = [0, 6, 9];

impl StoredNetwork {
    fn read_data_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let directories =
            (0..4).map(|index| self.directory.get_path(&format!("validator-{index}/data")));
        let entries = directories.flat_map(|directory| fs::read_dir(directory).unwrap());
        let paths = entries.map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Runs the steps of docs/guides/upgrading.md. The validators must be stopped.
    pub fn migrate(&self) {
        let (directory, files) = (&self.directory, self.read_data_files());
        for index in 0..4 {
            let config = format!("--config validator-{index}/node.toml");
            directory.assert_error(&format!("node {config}"), "proofledger migrate");
            directory.assert_error(&format!("init {config}"), "which this release does not run");
            directory.run_command(&format!("migrate export {config} --output {index}.export"));
        }
        let report = directory.run_command(
            "migrate prepare --config validator-0/node.toml --output bundle 1.export 2.export 3.export",
        );
        assert_contains(&report, &format!("migration from protocol version {} to", self.version));
        assert!(self.read_data_files() == files, "a data directory has changed before `apply`");
        for index in 0..4 {
            let command = format!("migrate apply bundle --config validator-{index}/node.toml");
            directory.assert_output(&command, "Installed the manifest");
            directory.assert_output(&command, "has this manifest already");
        }
        for (path, bytes) in files {
            let kept_path = path.with_file_name("before-restart-1").join(path.file_name().unwrap());
            assert!(fs::read(&kept_path).unwrap() == bytes, "{} has changed", kept_path.display());
        }
    }

    /// Checks that nothing closes for longer than a period, although no daemon runs.
    fn assert_grace_holds_deadlines(&self, period: Period) {
        for validator in 0..4 {
            assert_eq!(
                wait_for_version(&self.directory, validator, LATEST_PROTOCOL_VERSION),
                period
            );
        }
        let closed_count = self.query_ledger(0, "closed_challenge_count");
        self.wait_for_ledger("commit_round", self.query_ledger(0, "commit_round") + 170);
        assert_eq!(self.query_ledger(0, "period"), u64::from(period));
        assert_eq!(self.query_ledger(0, "closed_challenge_count"), closed_count);
        self.directory.assert_output("status", "after the grace");
        let challenge = "challenge --customer 0 --key customer.key --slot 0";
        self.directory.assert_error(challenge, "the network is in the grace after a restart");
    }

    /// Has provider 0 accept the offer that the earlier release stored.
    fn accept_stored_offer(&self) {
        let directory = &self.directory;
        assert_eq!(directory.query_json("slot 10")["offer"]["provider"], 0);
        directory.write_file("slots-0/10", directory.read_file("offered/10"));
        wait_until(|| directory.query_json("slot 10")["provider"] == 0);
    }

    /// Replaces slot 1 with a `compact` slot of the same file, as docs/reference/market.md describes.
    fn move_slot_to_compact(&self) {
        let directory = &self.directory;
        wait_until(|| directory.run_command("status").contains("new slots are compact"));
        let table = directory.run_command("commitment slots-0/1");
        let row: Vec<_> = table.lines().nth(1).unwrap().split(',').collect();
        let slot = format!("slot {}", self.query_ledger(0, "slot_count"));
        let content = format!("--commitment {} --size-bytes {}", row[0], row[1]);
        directory.run_command(&format!("market assign --provider 0 {content}"));
        wait_until(|| directory.query_json(&slot)["provider"] == 0);
        directory.run_command("market release --slot 1");
        assert_eq!(directory.query_json(&slot)["proof_scheme"], "compact");
    }

    /// `migrated_period` was open at the migration.
    fn continue_under_load(&self, migrated_period: Period) {
        let directory = &self.directory;
        let is_merkle = self.version < 3;
        let last_period = run_under_load(directory, &CHALLENGED_SLOTS, || {
            if is_merkle {
                directory.run_command("market adopt-compact");
            }
            if self.version >= 2 {
                self.accept_stored_offer();
            }
            if is_merkle {
                self.move_slot_to_compact();
            }
            let period = wait_for_version(directory, 0, LATEST_PROTOCOL_VERSION);
            wait_for_slash(directory, 4, period);
            period
        });
        self.assert_only_provider_1_is_slashed(last_period);
        self.assert_old_receipts_hold();
        self.assert_old_history_is_intact();
        // The new file has the manifest that joins it with the old one.
        directory
            .run_command(&format!("explain --period {migrated_period} --slot 3 --output new.json"));
        directory.assert_output("verify --strict new.json", "the migration to generation 1");
        directory.run_command(
            "verify --lenient evidence/slot-3.json evidence/certificate.json new.json",
        );
        let expected = if is_merkle { "merkle" } else { "compact" };
        assert_eq!(directory.query_json("slot 0")["proof_scheme"], expected);

        let history = directory.run_command("history --slot 0");
        assert_eq!(history.contains("not_missing"), self.version == 1, "{history}");
        let find_time = |line: &str| line.find("time").or_else(|| Some(line.find('-')? - 4));
        let time_offsets: BTreeSet<_> = history.lines().map(find_time).collect();
        assert_eq!(time_offsets.len(), 1, "the columns are misaligned:\n{history}");
        self.assert_records_start_at(migrated_period);
        self.assert_altered_checkpoints_are_refused();
    }

    fn assert_records_start_at(&self, migrated_period: Period) {
        let directory = &self.directory;
        assert_contains(
            &directory.run_command("market log --csv"),
            &format!("\n0,{migrated_period},,"),
        );
        directory.assert_error("market statement --period 0", "closed before protocol version 5");
        let statement =
            directory.run_command(&format!("market statement --period {migrated_period} --csv"));
        // Provider 1 owes slots 3 and 4, and proves neither.
        assert_contains(&statement, "\n1,2,0,2,0,2,");
        let get_provider = |period| {
            directory.query_json(&format!("history --slot 0 --period {period}"))["provider"].take()
        };
        assert_eq!([get_provider(0), get_provider(migrated_period)], [json!(null), json!(0)]);
        let content = directory.query_json("slot 0")["content"].take();
        directory.write_file("manifest.csv", "slot\n0\n");
        directory.run_command("report --manifest manifest.csv --output report.jsonl");
        directory.run_command("explain --period 0 --slot 0 --output old.json");
        for name in ["report.jsonl", "old.json"] {
            directory.run_command(&format!(
                "verify {name} --lenient --commitment {} --size-bytes {}",
                content["commitment"].as_str().unwrap(),
                content["size_bytes"]
            ));
        }
    }

    /// The slashes of earlier versions are authenticated by a page of checkpoints.
    fn assert_altered_checkpoints_are_refused(&self) {
        let body = fetch_body(self.get_api_address(0), "/v1/checkpoints", "application/json");
        let page: Page<CheckpointInfo> = serde_json::from_slice(&body).unwrap();
        let index = page.items.iter().position(|info| info.checkpoint.slash_count > 0).unwrap();
        // Only a page holds two checkpoints in a row. The pattern ends with the second one's round.
        let pattern = [&encode(&page.items[index]), &encode(&page.items[index + 1])[..80]].concat();
        start_altering_proxy(&self.directory, "altered.json", pattern);
        self.directory.assert_error("slashes --verify --genesis altered.json", "false checkpoints");
    }

    fn assert_only_provider_1_is_slashed(&self, last_period: Period) {
        let slashes = wait_for_slash(&self.directory, 4, last_period);
        // From some cursor, a page of checkpoints spans two epochs.
        for cursor in 0..slashes.len() {
            self.directory.run_command(&format!("slashes --cursor {cursor}"));
        }
        let slashes = slashes.iter().filter(|slash| slash.period <= last_period);
        let actual: BTreeSet<_> = slashes.map(|slash| (slash.period, slash.slot.0)).collect();
        let expected = (0..=last_period).flat_map(|period| [(period, 3), (period, 4)]);
        assert_eq!(actual, expected.chain([(0, 5)]).collect());
    }
}

fn migrate_stored_network(version: u32) {
    let network = StoredNetwork::extract(version);
    network.migrate();
    let _validators = network.start_validators(BINARY);
    network.assert_grace_holds_deadlines(2);
    assert_eq!(network.query_ledger(0, "proved_count"), 7, "the receipted proofs must count");
    network.assert_old_history_is_intact();
    let _daemon = network.start_daemon(BINARY, 0);
    network.directory.run_command("market end-grace");
    // Before period 3, this daemon would send the receipted proofs again.
    network.wait_for_ledger("period", 3);
    let _late_daemon = network.start_daemon(BINARY, 2);
    network.continue_under_load(2);
    assert_eq!(network.directory.query_json("provider status --provider 3")["collateral"], 777);
}

/// Runs the stored network under load with the binary that wrote it, and kills it after a receipt.
fn migrate_running_network(version: u32) {
    let variable = format!("PROOFLEDGER_V{version}_BINARY");
    let old_binary = &std::env::var(&variable).expect(&variable);
    let network = StoredNetwork::extract(version);
    let directory = &network.directory;
    let old_daemon = network.start_daemon(old_binary, 0);
    let old_validators = network.start_validators(old_binary);
    network.wait_for_ledger("commit_round", 3 * 160 + 20);

    let has_receipt = || {
        let files = fs::read_dir(directory.get_path("state-2/receipts-v1")).unwrap();
        let mut logs = files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap());
        logs.any(|log| log.contains(r#""period":3"#))
    };
    let start_customer = |slot| {
        let arguments =
            format!("challenge --customer 0 --key customer.key --no-wait --slot {slot}");
        directory.spawn_program(old_binary, &arguments, |_| {})
    };
    let mut old_clients = Vec::new();
    let challenge_count = network.query_ledger(0, "challenge_count");
    wait_until(|| {
        old_clients.extend([0, 2, 9].map(start_customer));
        network.query_ledger(0, "challenge_count") > challenge_count + 10
    });
    old_clients.push(network.start_daemon(old_binary, 2));
    // A commit follows a receipt within three rounds, so this polls without a pause.
    while !has_receipt() {
        assert_eq!(network.query_ledger(0, "period"), 3);
    }
    old_validators.iter().for_each(|validator| validator.send_signal(Signal::KILL));
    drop((old_validators, old_daemon, old_clients));

    network.migrate();
    let mut locked_out =
        directory.spawn_program(old_binary, "node --config validator-0/node.toml", |_| {});
    locked_out.wait_for_output("format version 5");
    let _validators = network.start_validators(BINARY);
    network.assert_grace_holds_deadlines(3);
    assert!(network.query_ledger(0, "proved_count") > 0, "the receipted proof must count");
    let _daemons = [0, 2].map(|provider| network.start_daemon(BINARY, provider));
    directory.run_command("market end-grace");
    network.continue_under_load(3);
}

#[test]
fn stored_network_of_version_1_reaches_the_latest_version() {
    migrate_stored_network(1);
}

#[test]
fn stored_network_of_version_2_reaches_the_latest_version() {
    migrate_stored_network(2);
}

#[test]
fn stored_network_of_version_3_reaches_the_latest_version() {
    migrate_stored_network(3);
}

#[test]
fn stored_network_of_version_4_reaches_the_latest_version() {
    migrate_stored_network(4);
}

#[test]
#[ignore = "needs PROOFLEDGER_V1_BINARY, the absolute path of `proofledger` built from b134e3c"]
fn running_network_of_version_1_continues_after_a_migration() {
    migrate_running_network(1);
}

#[test]
#[ignore = "needs PROOFLEDGER_V2_BINARY, the absolute path of `proofledger` built from 3e8063d"]
fn running_network_of_version_2_continues_after_a_migration() {
    migrate_running_network(2);
}

#[test]
#[ignore = "needs PROOFLEDGER_V3_BINARY, the absolute path of `proofledger` built from 52d8e0b"]
fn running_network_of_version_3_continues_after_a_migration() {
    migrate_running_network(3);
}

#[test]
#[ignore = "needs PROOFLEDGER_V4_BINARY, the absolute path of `proofledger` built from ad9a83b"]
fn running_network_of_version_4_continues_after_a_migration() {
    migrate_running_network(4);
}

/// Each of the three files alone shows that the chain has continued.
#[test]
fn migration_refuses_backups_from_before_an_earlier_one() {
    let network = StoredNetwork::extract(4);
    let (directory, backup) = (&network.directory, network.read_data_files());
    network.migrate();
    let validators = network.start_validators(BINARY);
    let list_records = |extension: &str| {
        let entries = fs::read_dir(directory.get_path("validator-0")).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension() == Some(extension.as_ref())))
    };
    wait_until(|| !list_records("period").is_empty());
    directory.run_command("update-genesis --output updated.json");
    drop(validators);
    fs::remove_dir_all(directory.get_path("validator-0/data")).unwrap();
    for (path, bytes) in
        backup.iter().filter(|it| it.0.starts_with(directory.get_path("validator-0")))
    {
        fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::write(path, bytes)).unwrap();
    }
    let read_record = |extension| {
        let path = list_records(extension).remove(0);
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(&path).map(|()| (path, bytes)).unwrap()
    };
    let updated = (directory.get_path("genesis.json"), directory.read_file("updated.json"));
    let files = [read_record("restart"), read_record("period"), updated];
    read_record("position");
    let config = "--config validator-0/node.toml";
    directory.run_command(&format!("migrate prepare {config} --output second --generation 2"));
    for (path, bytes) in files {
        fs::write(&path, bytes).unwrap();
        directory.assert_error(&format!("node {config}"), "has since restarted in generation 1");
        directory.assert_error(&format!("migrate apply second {config}"), "is from a backup");
        fs::remove_file(path).unwrap();
    }
}
