//! From each earlier release to this binary, and on to the latest protocol version and the `compact` scheme.

use std::collections::BTreeSet;
use std::fs;

use proofledger_types::{LATEST_PROTOCOL_VERSION, Period};
use rustix::process::Signal;

use super::stored_network::StoredNetwork;
use super::{run_under_load, wait_for_slash, wait_for_version};
use crate::harness::{BINARY, Process, assert_contains, wait_until};

const CHALLENGED_SLOTS: [u32; 3] = [0, 6, 9];

impl StoredNetwork {
    fn start_daemon(&self, binary: &str, provider: u32) -> Process {
        let arguments = format!(
            "provider run --provider {provider} --key provider-{provider}.key \
             --slot-directory slots-{provider} --state-directory state-{provider}"
        );
        self.directory.spawn_program(binary, &arguments, |_| {})
    }

    fn start_version(&self, version: u32) {
        let directory = &self.directory;
        let support =
            format!("version {version} is not scheduled, and stake 400 of 400 supports it");
        wait_until(|| directory.run_command("status").contains(&support));
        let schedule = format!("market schedule-upgrade --protocol-version {version}");
        if version == 2 {
            directory.run_command(&format!("{schedule} --first-period 9000"));
            let mut command = directory.build_command("market move --slot 0 --provider 0");
            let warning = String::from_utf8(command.output().unwrap().stderr).unwrap();
            assert_contains(&warning, "becomes an offer");
        }
        directory.run_command(&format!("{schedule} --first-period 0"));
        (0..4).for_each(|validator| _ = wait_for_version(directory, validator, version));
    }

    /// Has provider 0 accept the offer that the earlier release stored.
    fn accept_stored_offer(&self) {
        let directory = &self.directory;
        assert_eq!(directory.query_json("slot 10")["offer"]["provider"], 0);
        directory.write_file("slots-0/10", directory.read_file("offered/10"));
        wait_until(|| directory.query_json("slot 10")["provider"] == 0);
    }

    /// Replaces slot 1 with a `compact` slot of the same file, as docs/market.md describes.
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

    fn upgrade_under_load(&self) {
        let directory = &self.directory;
        let is_merkle = self.version < 3;
        let last_period = run_under_load(directory, &CHALLENGED_SLOTS, || {
            (self.version + 1..=LATEST_PROTOCOL_VERSION)
                .for_each(|version| self.start_version(version));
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
        let expected = if is_merkle { "merkle" } else { "compact" };
        assert_eq!(directory.query_json("slot 0")["proof_scheme"], expected);

        let history = directory.run_command("history --slot 0");
        assert_eq!(history.contains("not_missing"), self.version == 1, "{history}");
        let find_time = |line: &str| line.find("time").or_else(|| Some(line.find('-')? - 4));
        let time_offsets: BTreeSet<_> = history.lines().map(find_time).collect();
        assert_eq!(time_offsets.len(), 1, "the columns are misaligned:\n{history}");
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

fn upgrade_stored_network(version: u32) {
    let network = StoredNetwork::extract(version);
    for validator in 0..4 {
        let _process = network.start_validator(BINARY, validator);
        let proved_count = network.query_ledger(validator, "proved_count");
        assert_eq!(proved_count, 5, "the proofs of provider 2 must be uncommitted");
    }
    let _daemon = network.start_daemon(BINARY, 0);
    let _validators = network.start_validators(BINARY);
    // Before period 3, this daemon would send the receipted proofs again.
    network.wait_for_ledger("period", 3);
    let _late_daemon = network.start_daemon(BINARY, 2);
    network.assert_old_history_is_intact();
    network.upgrade_under_load();
    assert_eq!(network.directory.query_json("provider status --provider 3")["collateral"], 777);
}

/// Runs the stored network with the binary that wrote it, and replaces the validators first.
fn upgrade_running_network(version: u32) {
    let variable = format!("PROOFLEDGER_V{version}_BINARY");
    let old_binary = &std::env::var(&variable).expect(&variable);
    let network = StoredNetwork::extract(version);
    let directory = &network.directory;
    let old_daemon = network.start_daemon(old_binary, 0);
    let old_validators = network.start_validators(old_binary);
    network.wait_for_ledger("commit_round", 3 * 160 + 20);

    let old_daemons = [old_daemon, network.start_daemon(old_binary, 2)];
    let has_receipt = || {
        let files = fs::read_dir(directory.get_path("state-2/receipts-v1")).unwrap();
        let mut logs = files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap());
        logs.any(|log| log.contains(r#""period":3"#))
    };
    // A commit follows a receipt within three rounds, so this polls without a pause.
    while !has_receipt() {
        assert_eq!(network.query_ledger(0, "period"), 3);
    }
    old_validators.iter().for_each(|validator| validator.send_signal(Signal::KILL));
    drop(old_validators);

    let _validators = network.start_validators(BINARY);
    let [answered, proved] =
        if version == 1 { ["is not missing"; 2] } else { ["was answered", "was proved"] };
    run_under_load(directory, &CHALLENGED_SLOTS, || {
        for (command, expected) in [
            ("challenge --customer 0 --key customer.key --slot 7", answered),
            ("market add-collateral --provider 0 --amount 1", "Added 1"),
            ("explain --slot 3 --period 3 --wait", "is missing"),
            ("provider status --provider 0", "collateral"),
            ("explain --slot 6 --period 4 --wait", proved),
        ] {
            directory.spawn_program(old_binary, command, |_| {}).wait_for_output(expected);
        }
    });
    drop(old_daemons);
    let _daemons = [0, 2].map(|provider| network.start_daemon(BINARY, provider));
    network.upgrade_under_load();
}

#[test]
fn stored_network_of_version_1_reaches_the_latest_version() {
    upgrade_stored_network(1);
}

#[test]
fn stored_network_of_version_2_reaches_the_latest_version() {
    upgrade_stored_network(2);
}

#[test]
fn stored_network_of_version_3_reaches_the_latest_version() {
    upgrade_stored_network(3);
}

#[test]
#[ignore = "needs PROOFLEDGER_V1_BINARY, the absolute path of `proofledger` built from b134e3c"]
fn running_network_of_version_1_keeps_its_old_clients() {
    upgrade_running_network(1);
}

#[test]
#[ignore = "needs PROOFLEDGER_V2_BINARY, the absolute path of `proofledger` built from 3e8063d"]
fn running_network_of_version_2_keeps_its_old_clients() {
    upgrade_running_network(2);
}

#[test]
#[ignore = "needs PROOFLEDGER_V3_BINARY, the absolute path of `proofledger` built from 52d8e0b"]
fn running_network_of_version_3_keeps_its_old_clients() {
    upgrade_running_network(3);
}

/// The validators change their binary one at a time, and one of them returns to the old one once.
#[test]
#[ignore = "needs PROOFLEDGER_V3_BINARY, the absolute path of `proofledger` built from 52d8e0b"]
fn third_release_shares_a_network_and_its_directories_until_version_4() {
    let old_binary = &std::env::var("PROOFLEDGER_V3_BINARY").expect("PROOFLEDGER_V3_BINARY");
    let network = StoredNetwork::extract(3);
    let _daemon = network.start_daemon(BINARY, 0);
    let mut validators = network.start_validators(old_binary).map(Some);
    network.wait_for_ledger("period", 3);
    let _late_daemon = network.start_daemon(BINARY, 2);
    run_under_load(&network.directory, &CHALLENGED_SLOTS, || {
        for (index, binary) in
            [0, 1, 0, 2, 0, 3].into_iter().zip([BINARY, BINARY, old_binary, BINARY, BINARY, BINARY])
        {
            validators[index] = None;
            validators[index] = Some(network.start_validator(binary, index));
            network.wait_for_ledger("commit_round", network.query_ledger(3, "commit_round") + 100);
        }
    });
    network.upgrade_under_load();
    validators[0] = None;
    let arguments = "node --config validator-0/node.toml";
    network.directory.spawn_program(old_binary, arguments, |_| {}).wait_for_output("version 4");
}

#[test]
#[ignore = "needs PROOFLEDGER_V2_BINARY, the absolute path of `proofledger` built from 3e8063d"]
fn second_release_connects_and_reopens_a_directory_only_in_version_2() {
    let old_binary = &std::env::var("PROOFLEDGER_V2_BINARY").expect("PROOFLEDGER_V2_BINARY");
    for version in [1, 2] {
        let network = StoredNetwork::extract(version);
        let _old_validators = [0, 1, 2].map(|index| network.start_validator(old_binary, index));
        let mut upgraded = network.start_validator(BINARY, 3);
        if version == 1 {
            upgraded.wait_for_output("connects to no earlier release");
            drop(upgraded);
            let arguments = "node --config validator-3/node.toml";
            let mut restored = network.directory.spawn_program(old_binary, arguments, |_| {});
            restored.wait_for_output("format version 3");
        } else {
            network.wait_for_ledger("period", 3);
            drop(upgraded);
            let _restored = network.start_validator(old_binary, 3);
            network.wait_for_ledger("period", 4);
        }
    }
}
