//! `recover`, and `init` after a disk loss.

use proofledger_types::{ProofScheme, Round, ValidatorId};
use serde_json::Value;

use crate::harness::wait_until;
use crate::network::Network;

const LOST_VALIDATORS: [u16; 3] = [0, 1, 2];

impl Network {
    fn get_config_option(&mut self, index: u16) -> String {
        let config_file = self.devnet.get_validator(ValidatorId(index)).get_config_file();
        format!("--config {}", config_file.display())
    }

    fn kill_all(&mut self) {
        self.devnet.validators_mut().iter_mut().for_each(|validator| validator.kill().unwrap());
    }

    /// Copies the data directory of validator 3, which must be stopped.
    fn copy_survivor_data(&mut self, name: &str) {
        let source = self.devnet.get_validator(ValidatorId(3)).get_data_directory();
        for entry in source.read_dir().unwrap().map(Result::unwrap) {
            let path = format!("{name}/{}", entry.file_name().display());
            self.directory.write_file(&path, std::fs::read(entry.path()).unwrap());
        }
    }

    /// Removes the files with `extension` beside the key of validator `index`.
    pub fn remove_key_records(&mut self, index: u16, extension: &str) {
        let config_file = self.devnet.get_validator(ValidatorId(index)).get_config_file();
        for entry in config_file.with_file_name(".").read_dir().unwrap().map(Result::unwrap) {
            if entry.path().extension() == Some(extension.as_ref()) {
                std::fs::remove_file(entry.path()).unwrap();
            }
        }
    }

    /// Prepares the bundle `{name}.bundle` from the directory `name`.
    fn prepare_recovery(&mut self, name: &str, options: &str) {
        let config_option = self.get_config_option(3);
        self.directory.run_command(&format!(
            "recover prepare {config_option} --from {name} --output {name}.bundle {options}"
        ));
    }

    /// Runs `command` as an operator does: first for its report, and then with the confirmation.
    fn run_with_confirmation(&self, command: &str) -> u64 {
        let report = self.directory.try_command(command).unwrap_err();
        let (_, index) = report.rsplit_once("confirm with --checkpoint ").expect(&report);
        self.directory.run_command(&format!("{command} --checkpoint {index}"));
        index.trim().parse().unwrap()
    }

    fn query_consensus_status(&self) -> Value {
        let status = self.directory.try_command("status --validator 0 --json");
        status.map_or(Value::Null, |text| {
            serde_json::from_str::<Value>(&text).unwrap()["consensus"].take()
        })
    }
}

#[test]
fn chain_continues_from_the_only_surviving_disk() {
    let mut network = Network::start(ProofScheme::Merkle);
    let _agents = [0, 1].map(|provider| network.start_agent(provider, ""));
    wait_until(|| {
        let status = network.directory.query_json("status --validator 3");
        status["ledger"]["settled_checkpoint_index"].as_u64() > Some(1)
    });
    network.devnet.get_validator(ValidatorId(3)).kill().unwrap();
    network.copy_survivor_data("outdated");
    network.devnet.get_validator(ValidatorId(3)).start().unwrap();
    network.wait_for_round(Round(175));
    let certificate = network.directory.query_json("certificate --period 0 --validator 0");
    network.directory.write_file("period-0.json", certificate.to_string());
    wait_until(|| network.directory.try_command("certificate --period 0 --validator 3").is_ok());

    let slash_proof = serde_json::json!({ "certified": certificate });
    let early = network.directory.query_json("certificate --checkpoint 1 --validator 0");
    let verdict =
        serde_json::json!({ "proof": { "certified": early }, "slash_proof": slash_proof });
    network.directory.write_file("verdict.json", verdict.to_string());

    network.kill_all();
    network.copy_survivor_data("newest");
    for index in LOST_VALIDATORS {
        network.devnet.get_validator(ValidatorId(index)).wipe_data().unwrap();
        let config_option = network.get_config_option(index);
        network.directory.run_command(&format!("init {config_option}"));
        network.devnet.get_validator(ValidatorId(index)).start().unwrap();
    }
    wait_until(|| network.query_consensus_status()["phase"] == "recovering");
    let validator = network.devnet.get_validator(ValidatorId(0));
    wait_until(|| validator.read_log_tail().contains("run `proofledger recover`"));
    wait_until(|| network.directory.run_command("status --validator 0").contains("3 of 4 stake"));
    assert_eq!(network.query_consensus_status()["round"], 0);

    let [option, survivor_option] = [0, 3].map(|index| network.get_config_option(index));
    let export = format!("recover export {option} --output 0.export");
    network.directory.assert_error(&export, "is in use by another process");
    network.kill_all();
    network.directory.assert_output(
        &format!("recover export {survivor_option} --output 3.export"),
        "validator  3",
    );
    network.prepare_recovery("outdated", "");
    network.prepare_recovery("newest", "3.export");
    let prepare = format!("prepare {survivor_option} --output");
    let command = format!("recover {prepare} probe --from outdated --certificate period-0.json");
    let report = network.directory.build_command(&command).output().unwrap().stderr;
    let report = String::from_utf8(report).unwrap();
    let next_command = report.rsplit('`').nth(1).unwrap().strip_prefix("proofledger ").unwrap();
    assert!(next_command.ends_with("--certificate period-0.json"), "{report}");
    assert!(report.contains("which the bundle lacks"), "{report}");
    network.directory.assert_error(&format!("{next_command} {option}"), "has been signed");
    for (arguments, expected) in [
        (format!("{option} --from newest --exclude 1 2"), "recover prepare --output bundle"),
        (format!("{option} {survivor_option}"), "have stake 2 of 4"),
        (format!("export {survivor_option} --output genesis.json"), "is not an export"),
        (format!("{prepare} newest.bundle"), "may have applied it"),
        (format!("{prepare} other --from slots-0"), "slots-0 holds no data"),
        (format!("{prepare} other genesis.json"), "genesis.json is not an export"),
        (format!("{prepare} other --from outdated 3.export"), "directory of validator 3"),
        (format!("apply 3.export {option}"), "3.export is not a bundle"),
        (format!("apply outdated.bundle {survivor_option}"), "has been signed"),
        (format!("apply outdated.bundle {option} --certificate period-0.json"), "has been signed"),
        (format!("apply outdated.bundle {option} --certificate verdict.json"), "has been signed"),
        (
            format!("apply newest.bundle {option} --certificate genesis.json"),
            "holds no certificate",
        ),
        (format!("apply newest.bundle {option} --checkpoint 1"), "confirm with --checkpoint"),
    ] {
        network.directory.assert_error(&format!("recover {arguments}"), expected);
    }
    let migrate = format!("migrate apply newest.bundle {option}");
    network.directory.assert_error(&migrate, "is the bundle of a recovery");
    network.directory.assert_error(&format!("migrate {prepare} other"), "needs no migration");

    for index in 0..4 {
        let config_option = network.get_config_option(index);
        network.run_with_confirmation(&format!(
            "recover apply newest.bundle {config_option} --certificate period-0.json"
        ));
    }
    let command = format!("recover apply outdated.bundle {option}");
    network.directory.assert_error(&command, "is not above generation 1");
    network.devnet.start_all().unwrap();
    wait_until(|| network.query_consensus_status()["phase"] == "ready");
    network.directory.run_command("market end-grace");
    assert_eq!(network.collect_slashes(1), []);
    let served = network.directory.query_json("certificate --period 0 --validator 0");
    assert_eq!(served["checkpoint"], certificate["checkpoint"]);
    let next = network.directory.query_json("certificate --period 1 --validator 0");
    assert_eq!(next["checkpoint"]["closed_period"]["is_void"], false);

    // If every directory and record of generation 1 is lost, only a certificate shows that it exists.
    network.directory.write_file("period-1.json", next.to_string());
    network.kill_all();
    for index in [0, 3] {
        network.devnet.get_validator(ValidatorId(index)).wipe_data().unwrap();
        network.remove_key_records(index, "restart");
    }
    let command = format!("recover apply newest.bundle {option} --certificate period-1.json");
    network.directory.assert_error(&command, "is not above generation 1");
    let command = format!("recover {prepare} second --from newest --certificate period-1.json");
    network.directory.assert_output(&command, "generation 2");
}

#[test]
fn a_certificate_that_the_chain_has_not_ordered_is_the_checkpoint_to_confirm() {
    let mut network = Network::start_with(ProofScheme::Token, |config| {
        config.parameters.min_round_interval_ms = 500;
    });
    let read_certified = || network.directory.query_json("certificate --validator 3");
    let previous = read_certified();
    wait_until(|| read_certified() != previous);
    let certified = read_certified();
    network.kill_all();
    network.directory.write_file("latest.json", certified.to_string());
    network.copy_survivor_data("newest");
    network.devnet.get_validator(ValidatorId(0)).wipe_data().unwrap();

    network.prepare_recovery("newest", "--certificate latest.json");
    let config_option = network.get_config_option(0);
    let command = format!("recover apply newest.bundle {config_option} --certificate latest.json");
    let index = network.run_with_confirmation(&command);
    assert!(index >= certified["checkpoint"]["index"].as_u64().unwrap());
}

#[test]
fn records_beside_the_keys_show_whether_a_recovery_loses_a_period() {
    let mut network = Network::start(ProofScheme::Merkle);
    let wait_for_period = |network: &Network, period: u32| {
        for index in 0..4 {
            let command = format!("certificate --validator {index} --period {period}");
            wait_until(|| network.directory.try_command(&command).is_ok());
        }
    };
    wait_until(|| network.directory.try_command("certificate --validator 3").is_ok());
    network.devnet.get_validator(ValidatorId(3)).kill().unwrap();
    network.copy_survivor_data("backup");
    network.devnet.get_validator(ValidatorId(3)).start().unwrap();
    wait_for_period(&network, 0);
    network.kill_all();
    network.devnet.get_validator(ValidatorId(1)).wipe_data().unwrap();
    for index in [1, 2, 3] {
        let option = network.get_config_option(index);
        network.directory.run_command(&format!("recover export {option} --output {index}.export"));
    }
    let option = network.get_config_option(3);
    for (index, (arguments, expected)) in [
        ("1.export 2.export", "validators 3, 1, 2 have voted in no later period"),
        ("2.export 3.export", "which may have closed"),
        ("1.export 2.export --lost-periods", "which may have closed"),
        ("1.export --from backup", "which may have closed"),
    ]
    .into_iter()
    .enumerate()
    {
        let command = format!("recover prepare {option} --output {index}.bundle {arguments}");
        let report = network.directory.run_command(&command);
        assert!(report.contains(expected), "{command}: {report}");
    }
}

/// The agents have seen periods that the recovered chain has yet to open, with other seeds.
#[test]
fn running_agents_follow_a_recovery_from_a_survivor_that_was_behind() {
    let mut network = Network::start(ProofScheme::Merkle);
    let mut agents = [0, 1].map(|provider| network.start_agent(provider, ""));
    for agent in &mut agents {
        agent.wait_for_output("confirms every proof period=0");
    }
    wait_until(|| network.directory.try_command("certificate --validator 3").is_ok());
    network.devnet.get_validator(ValidatorId(3)).kill().unwrap();
    for agent in &mut agents {
        agent.wait_for_output("confirms every proof period=2");
    }

    network.kill_all();
    for index in LOST_VALIDATORS {
        network.devnet.get_validator(ValidatorId(index)).wipe_data().unwrap();
    }
    let config_options = [0, 1, 2, 3].map(|index| network.get_config_option(index));
    network.run_with_confirmation(&format!("recover {}", config_options.join(" ")));
    network.devnet.start_all().unwrap();
    wait_until(|| network.query_consensus_status()["phase"] == "ready");
    network.directory.run_command("market end-grace");
    assert_eq!(network.collect_slashes(3), []);
    for period in 1..=3 {
        let certified = network.directory.query_json(&format!("certificate --period {period}"));
        assert_eq!(certified["checkpoint"]["closed_period"]["is_void"], false);
    }
}

#[test]
fn validator_that_started_on_an_empty_directory_cannot_be_initialized_again() {
    let mut network = Network::start(ProofScheme::Token);
    let validator = network.devnet.get_validator(ValidatorId(0));
    validator.kill().unwrap();
    validator.wipe_data().unwrap();
    network.remove_key_records(0, "initialized");
    let validator = network.devnet.get_validator(ValidatorId(0));
    validator.start().unwrap();
    wait_until(|| network.query_consensus_status()["phase"] == "ready");
    let validator = network.devnet.get_validator(ValidatorId(0));
    validator.kill().unwrap();
    validator.wipe_data().unwrap();
    let data_directory = validator.get_data_directory();
    let config_option = network.get_config_option(0);
    network.directory.run_command(&format!("init {config_option}"));
    assert!(!data_directory.join("identity").exists());
}

#[test]
fn new_key_under_the_name_of_a_used_one_is_initialized_once() {
    let mut network = Network::start(ProofScheme::Token);
    let directory = network.directory.get_path("validator-0");
    let find_record = |extension: &str| {
        let mut paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.extension() == Some(extension.as_ref()))
    };
    wait_until(|| find_record("period").is_some());
    network.kill_all();
    let (key_file, option) = (directory.join("validator.key"), network.get_config_option(0));
    let old_key = std::fs::read(&key_file).unwrap();
    let is_initialized = || {
        _ = std::fs::remove_dir_all(directory.join("data"));
        network.directory.run_command(&format!("init {option}"));
        directory.join("data/identity").exists()
    };
    // An earlier release leaves an empty marker.
    for has_empty_marker in [false, true] {
        if has_empty_marker {
            std::fs::write(find_record("initialized").unwrap(), "").unwrap();
        }
        std::fs::remove_file(&key_file).unwrap();
        network.directory.run_command("keygen validator-0/validator.key");
        assert_eq!([is_initialized(), is_initialized()], [true, false]);
    }
    std::fs::write(&key_file, old_key).unwrap();
    assert!(!is_initialized());
}
