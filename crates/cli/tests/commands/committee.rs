//! Validators that join, move and leave, with real processes and the documented commands.

use std::io::Write;
use std::net::TcpStream;
use std::path::Path;

use proofledger_devnet::Control;
use proofledger_types::{
    Obligation, ProofScheme, Receipt, SlotId, ValidatorEntry, ValidatorId, ValidatorKeys, files,
};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::*;
use crate::network::Network;

const CANDIDATE: ValidatorId = ValidatorId(4);

impl Network {
    fn start_with_candidate() -> Self {
        Self::start_with(ProofScheme::Token, |config| {
            (config.candidate_count, config.parameters.period_rounds) = (1, 120);
        })
    }

    fn sign_proposal(&self, key_files: &[&str]) -> String {
        let sign =
            |key| self.directory.run_command(&format!("operation sign proposal.json --key {key}"));
        Vec::from_iter(key_files.iter().map(sign)).pop().unwrap()
    }

    fn get_period(&self) -> u32 {
        self.directory.query_json("status")["ledger"]["period"].as_u64().unwrap() as u32
    }

    fn list_members(&self) -> Vec<Value> {
        let lines = self.directory.try_command("validators --json").unwrap_or_default();
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn wait_for_log(&mut self, validator: ValidatorId, expected: &str) {
        let log_file = self.devnet.get_validator(validator).get_log_file();
        wait_until(|| std::fs::read_to_string(&log_file).unwrap().contains(expected));
    }

    /// Waits until `validator` is a ready member, whatever addresses the genesis file has.
    fn wait_until_ready(&mut self, validator: ValidatorId) {
        wait_until(|| {
            self.devnet.check_processes().unwrap();
            _ = self.directory.try_command("update-genesis --output updated.json");
            let command = format!("status --json --genesis updated.json --validator {validator}");
            let status = self
                .directory
                .try_command(&command)
                .map(|text| serde_json::from_str::<Value>(&text).unwrap());
            status.is_ok_and(|status| status["consensus"]["phase"] == "ready")
        });
    }

    /// Checks that only provider 1, which runs no daemon, is slashed through `period`.
    fn assert_only_provider_1_is_slashed(&self, period: u32) {
        wait_until(|| self.get_period() > period + 1);
        let lines = self.directory.run_command("slashes --json");
        let slashes =
            Vec::from_iter(lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        assert!(slashes.iter().any(|slash| slash["period"] == period));
        assert!(slashes.iter().all(|slash| slash["provider"] == 1), "{slashes:?}");
    }
}

#[test]
fn empty_directory_needs_only_the_original_genesis_after_a_replacement() {
    let mut network = Network::start_with_candidate();
    let _agent = network.start_agent(0, "");
    let directory = &network.directory;
    directory
        .assert_error("market propose-committee --remove 0 --remove 1", "must be less than 1/3");
    directory.assert_error(
        "market propose-committee --remove 9",
        "validator 9 is not in the current committee",
    );
    let propose = "market propose-committee --add validator-4/validator.public.json --remove 0";
    directory.assert_error(propose, "more than 2/3 of the validators' stake; 0 of 4 has signed");
    directory.run_command(&format!("{propose} --unsigned proposal.json"));
    let signed = network.sign_proposal(&[
        "market.key",
        "validator-1/validator.key",
        "validator-2/validator.key",
    ]);
    assert_contains(&signed, "validator 4 (\"validator-4\"), stake 1");
    directory.assert_error(
        "operation submit proposal.json",
        "2 of 4 has signed, and not validators 0, 3",
    );
    network.sign_proposal(&["validator-3/validator.key"]);
    directory.run_command("operation submit proposal.json");
    directory.assert_output("proposals", "candidate 4 is not ready");

    network.devnet.get_validator(CANDIDATE).start().unwrap();
    network.wait_for_log(ValidatorId(0), "stop it and destroy its key");
    network.devnet.get_validator(ValidatorId(0)).kill().unwrap();
    network.wait_until_ready(CANDIDATE);
    let ids =
        Vec::from_iter(network.list_members().iter().map(|member| member["validator"].clone()));
    assert_eq!(ids, [1, 2, 3, 4]);

    // The network now needs the new validator, and so does the daemon.
    let period = network.get_period();
    network.devnet.get_validator(ValidatorId(1)).kill().unwrap();
    network.assert_only_provider_1_is_slashed(period);
    let directory = &network.directory;
    directory.run_command(&format!("explain --slot 0 --period {period} --output evidence.json"));
    directory.assert_output("verify evidence.json", "Valid");
    let chain = files::read_chain(&directory.get_path("updated.json")).unwrap();
    let (epoch, key) = (chain.latest_epoch(), network.seed.derive_validator_seed(CANDIDATE));
    let obligations = vec![Obligation::Proof { slot: SlotId(0), period }];
    let index = epoch.find_index(CANDIDATE).unwrap();
    let receipt = Receipt::sign(epoch, index, &key.to_signing_key(), obligations);
    files::write_json(&directory.get_path("receipt.json"), &receipt).unwrap();
    directory
        .run_command(&format!("explain --slot 0 --period {period} --wait --receipt receipt.json"));
    directory.assert_output("verify evidence.json --strict --genesis updated.json", "Valid");
    let mut evidence: Value = files::read_json(&directory.get_path("evidence.json")).unwrap();
    evidence.as_object_mut().unwrap().remove("handovers").unwrap();
    directory.write_file("partial.json", evidence.to_string());
    assert_eq!(
        directory.build_command("verify partial.json").output().unwrap().status.code(),
        Some(3)
    );

    network.devnet.get_validator(ValidatorId(1)).start().unwrap();
    network.wait_until_ready(ValidatorId(1));
    let joined = network.devnet.get_validator(CANDIDATE);
    joined.wipe_data().and_then(|()| joined.start()).unwrap();
    network.wait_for_log(CANDIDATE, "the data directory is empty or stale");
    network.wait_until_ready(CANDIDATE);
    assert!(network.list_members().iter().all(|member| member["has_equivocated"] == false));
}

#[test]
fn changed_committee_recovers_from_the_disk_of_a_joined_validator() {
    let mut network = Network::start_with_candidate();
    let _agent = network.start_agent(0, "");
    wait_until(|| network.directory.try_command("certificate --validator 1").is_ok());
    let founder = network.devnet.get_validator(ValidatorId(1));
    founder.kill().unwrap();
    for entry in founder.get_data_directory().read_dir().unwrap().map(Result::unwrap) {
        let path = format!("outdated/{}", entry.file_name().display());
        network.directory.write_file(&path, std::fs::read(entry.path()).unwrap());
    }
    founder.start().unwrap();
    network.devnet.get_validator(CANDIDATE).start().unwrap();
    let keys =
        String::from_iter((1..4).map(|id| format!(" --cosign-key validator-{id}/validator.key")));
    network.directory.run_command(&format!(
        "market propose-committee --add validator-4/validator.public.json --remove 0{keys}"
    ));
    network.wait_for_log(ValidatorId(0), "stop it and destroy its key");
    network.wait_until_ready(CANDIDATE);
    let period = network.get_period();
    wait_until(|| network.get_period() > period);

    network.devnet.validators_mut().iter_mut().for_each(|validator| validator.kill().unwrap());
    network.devnet.get_validator(CANDIDATE).back_up_data("backup").unwrap();
    let option = "--config validator-2/node.toml";
    let directory = &network.directory;
    directory.run_command(&format!("recover prepare {option} --from outdated --output bundle"));
    let apply = format!("recover apply bundle {option}");
    directory.assert_error(&apply, "epoch 1 has another committee");
    directory.assert_error(&format!("{apply} --abandon-committee"), "--abandon-checkpoint");
    for id in 1..4 {
        network.devnet.get_validator(ValidatorId(id)).wipe_data().unwrap();
    }
    let configs = String::from_iter((1..=4).map(|id| format!(" validator-{id}/node.toml")));
    let command = format!("recover --config{configs}");
    let report = network.directory.try_command(&command).unwrap_err();
    let (_, index) = report.rsplit_once("confirm with --checkpoint ").expect(&report);
    network.directory.run_command(&format!("{command} --checkpoint {index}"));
    for id in 2..=4 {
        network.devnet.get_validator(ValidatorId(id)).start().unwrap();
    }
    network.wait_until_ready(ValidatorId(2));
    network.directory.run_command("market end-grace");
    network.assert_only_provider_1_is_slashed(network.get_period() + 1);

    // The joined validator moves a backup of the abandoned generation aside, and returns.
    network.devnet.get_validator(ValidatorId(1)).start().unwrap();
    network.wait_until_ready(ValidatorId(1));
    let joined = network.devnet.get_validator(CANDIDATE);
    joined.kill().unwrap();
    joined.roll_back_data("backup").unwrap();
    joined.start().unwrap();
    // The process that replaces this one would wait for a first control line.
    wait_until(|| joined.get_data_directory().join("abandoned.pending").exists());
    joined.kill().unwrap();
    joined.start().unwrap();
    network.wait_for_log(CANDIDATE, "moved the data of an abandoned history");
    network.wait_until_ready(CANDIDATE);
}

/// The node stores its identifier and the handover that names it in separate steps.
#[test]
fn candidate_that_crashed_before_its_handover_was_stored_joins() {
    let mut network = Network::start_with_candidate();
    let chain = files::read_chain(&network.directory.get_path("genesis.json")).unwrap();
    let candidate = network.devnet.get_validator(CANDIDATE);
    let directory = candidate.get_data_directory();
    let storage =
        proofledger_storage::Storage::open(&directory, &chain, ValidatorId::NONE, 1 << 20);
    storage.unwrap().0.assign_owner(CANDIDATE).unwrap();
    candidate.start().unwrap();
    network.propose_committee("--add validator-4/validator.public.json");
    network.wait_until_ready(CANDIDATE);
}

impl Network {
    fn propose_committee(&self, options: &str) {
        let keys = (1..4).map(|id| format!(" --cosign-key validator-{id}/validator.key"));
        self.directory
            .run_command(&format!("market propose-committee {options}{}", String::from_iter(keys)));
    }
}

#[test]
fn candidate_joins_after_a_recovery_and_its_key_runs_no_observer() {
    let mut network = Network::start_with_candidate();
    // The proposal takes effect in a later period, and only while the candidate is ready.
    network.propose_committee("--add validator-4/validator.public.json");
    let config = "--config validator-4/node.toml";
    let mut candidate = network.directory.spawn_command(&format!("node {config}"));
    candidate.wait_for_output("ready to join");
    drop(candidate);
    network.devnet.validators_mut().iter_mut().for_each(|validator| validator.kill().unwrap());
    let command = format!("{} --abandon-checkpoint 1000000", crate::network::RECOVER_COMMAND);
    let report = network.directory.try_command(&command).unwrap_err();
    let (_, index) = report.rsplit_once("confirm with --checkpoint ").expect(&report);
    network.directory.run_command(&format!("{command} --checkpoint {index}"));
    network.devnet.validators_mut()[..4].iter_mut().for_each(|it| it.start().unwrap());
    let mut candidate = network.directory.spawn_command(&format!("node {config}"));
    candidate.wait_for_output("moved the data of an abandoned history");
    wait_until(|| network.directory.try_command("market end-grace").is_ok());
    network.wait_until_ready(CANDIDATE);

    drop(candidate);
    network.devnet.get_validator(CANDIDATE).wipe_data().unwrap();
    let mut observer = network.directory.spawn_command(&format!("node {config} --observer"));
    observer.wait_for_output("key_file is that of validator 4");
}

#[test]
fn candidate_on_a_copied_directory_joins_without_a_recovery() {
    let mut network = Network::start_with_candidate();
    let candidate = network.devnet.get_validator(CANDIDATE);
    candidate.back_up_data("moved").and_then(|()| candidate.roll_back_data("moved")).unwrap();
    candidate.start().unwrap();
    network.wait_for_log(CANDIDATE, "the data directory is a copy");
    network.propose_committee("--add validator-4/validator.public.json");
    network.wait_until_ready(CANDIDATE);
    let log = std::fs::read_to_string(network.devnet.get_validator(CANDIDATE).get_log_file());
    assert!(!log.unwrap().contains("empty or stale"));
}

#[test]
fn validator_that_was_absent_at_its_removal_learns_that_it_has_left() {
    let mut network = Network::start_with(ProofScheme::Token, |config| {
        config.parameters.min_round_interval_ms = 10;
    });
    network.devnet.get_validator(ValidatorId(0)).kill().unwrap();
    network.propose_committee("--remove 0");
    wait_until(|| network.list_members().len() == 3);
    // The others accept a validator that has left for 600 rounds.
    let get_round = || network.directory.query_json("status")["ledger"]["commit_round"].as_u64();
    let round = get_round().unwrap();
    wait_until(|| get_round() > Some(round + 620));
    network.devnet.get_validator(ValidatorId(0)).start().unwrap();
    network.wait_for_log(ValidatorId(0), "stop it and destroy its key");
}

#[test]
fn daemon_follows_a_move_of_all_validators() {
    let mut network = Network::start_with_candidate();
    let mut agent = network.start_agent(0, "");
    // Only the test's commands take the updated file. The nodes and the daemon read the original.
    network.directory.write_file("updated.json", network.directory.read_file("genesis.json"));
    let (updated_file, state_file) = ["updated.json", "state-0/committee-v1.json"]
        .map(|name| network.directory.get_path(name))
        .into();
    for validator in (0..4).map(ValidatorId) {
        let process = network.devnet.get_validator(validator);
        // A validator that moves must know the current address of at least one other. The address of one
        // that has yet to move does not suffice, because that may stop before it has relayed anything.
        let stored_file = process.get_data_directory().join("addresses");
        wait_until(|| validator.0 == 0 || stored_file.exists());
        process
            .kill()
            .and_then(|()| process.move_to_new_ports())
            .and_then(|()| process.start())
            .unwrap();
        wait_until(|| {
            _ = network.directory.try_command("update-genesis --genesis updated.json");
            count_stored_addresses(&updated_file) > validator.to_usize()
        });
        wait_until(|| count_stored_addresses(&state_file) > validator.to_usize());
    }
    agent.stop_with_signal(Signal::TERM);
    let mut agent = network.start_agent(0, "");
    agent.wait_for_output("started");
    network.directory.write_file("genesis.json", network.directory.read_file("updated.json"));
    network.assert_only_provider_1_is_slashed(network.get_period() + 1);
}

fn count_stored_addresses(path: &Path) -> usize {
    let contents = files::read_json::<Value>(path).unwrap_or_default();
    contents["addresses"].as_array().map_or(0, Vec::len)
}

#[test]
fn equivocation_proof_survives_a_restart() {
    let mut network = Network::start(ProofScheme::Token);
    network
        .directory
        .assert_error("validators --evidence 3", "no validator that answers holds a proof");
    let accused = network.devnet.get_validator(ValidatorId(3));
    accused.kill().unwrap();
    accused.set_binary(Path::new(BINARY).with_file_name("proofledger-byzantine"));
    accused
        .set_control(Control { behaviors: vec!["equivocate".into()], ..Control::default() })
        .unwrap();
    accused.start().unwrap();
    let stored =
        network.devnet.get_validator(ValidatorId(0)).get_data_directory().join("equivocations");
    wait_until(|| stored.exists());
    network.devnet.validators_mut().iter_mut().for_each(|process| process.kill().unwrap());
    // Without its blocks, a validator cannot find the equivocation again.
    let witness = network.devnet.get_validator(ValidatorId(0));
    let contents = std::fs::read(&stored).unwrap();
    witness.wipe_data().and_then(|()| witness.start()).unwrap();
    wait_until(|| stored.with_file_name("identity").exists());
    witness.kill().unwrap();
    std::fs::write(&stored, contents).unwrap();
    witness.start().unwrap();

    let directory = &network.directory;
    wait_until(|| directory.try_command("validators --evidence 3 --validator 0").is_ok());
    let proof = directory.run_command("validators --evidence 3 --validator 0");
    directory.write_file("proof.json", &proof);
    directory.assert_output("verify proof.json", "PROOF AGAINST validator 3");
    let proof: Value = serde_json::from_str(&proof).unwrap();
    let headers = proof["equivocation"]["signed_headers"].as_str().unwrap();
    let first_header = &headers[..headers.len() / 2];
    for (field, value) in [
        ("validator", 2.into()),
        ("round", 0.into()),
        ("signed_headers", Value::from(first_header.repeat(2))),
    ] {
        let mut forged = proof.clone();
        forged["equivocation"][field] = value;
        directory.write_file("forged.json", forged.to_string());
        directory.assert_error("verify forged.json", "NOT valid");
    }
}

#[test]
fn observer_matches_validators_across_handovers() {
    let observer = ValidatorId(5);
    let mut network = Network::start_with(ProofScheme::Token, |config| {
        (config.candidate_count, config.parameters.period_rounds) = (2, 80);
        let keys = ValidatorKeys::from_seed(&config.seed.derive_validator_seed(observer));
        let key = keys.transport_seed.to_signing_key().public_key().to_string();
        config.node_settings.insert("observer_keys".into(), vec![key].into());
    });
    let directory = &network.directory;
    directory.assert_error("node --observer --config validator-0/node.toml", "no validator's");
    let mut process = directory.spawn_command("node --observer --config validator-5/node.toml");
    network.devnet.get_validator(CANDIDATE).start().unwrap();
    let keys =
        String::from_iter((0..3).map(|id| format!(" --cosign-key validator-{id}/validator.key")));
    directory.run_command(&format!(
        "market propose-committee --add validator-4/validator.public.json --remove 3{keys}"
    ));
    process.wait_for_output("entered an epoch");

    let public_file = network.devnet.get_validator(observer).get_public_file();
    let observer_url = files::read_json::<ValidatorEntry>(&public_file).unwrap().api_url;
    let validator_url = network.devnet.chain().get_addresses(ValidatorId(0)).api_url;
    let period_path = format!("GET /v1/periods/{}/certificate", network.get_period());
    wait_until(|| send_request(&observer_url, &period_path).starts_with("HTTP/1.1 200"));
    wait_until(|| send_request(&validator_url, &period_path).starts_with("HTTP/1.1 200"));
    let [observed, expected] = [&observer_url, &validator_url].map(|url| {
        let answer = send_request(url, &period_path);
        serde_json::from_str::<Value>(answer.split_once("\r\n\r\n").unwrap().1).unwrap()["checkpoint"].take()
    });
    assert!(observed == expected && observed["extension"]["epoch"] == 1, "{observed} {expected}");
    wait_until(|| send_request(&observer_url, "GET /health/ready").starts_with("HTTP/1.1 200"));
    assert_contains(&send_request(&observer_url, "POST /v1/submissions"), "not_a_validator");

    // Without certificates it is stale, although the validators' connections stay open.
    for id in [0, 1] {
        network.devnet.get_validator(ValidatorId(id)).pause().unwrap();
    }
    wait_until(|| send_request(&observer_url, "GET /v1/status").contains("proofledger-stale"));
}

/// Returns the whole answer to the method and path in `request_line`, or nothing without a connection.
fn send_request(api_url: &str, request_line: &str) -> String {
    let body = if request_line.starts_with("POST") { r#"{"submissions":[]}"# } else { "" };
    let Ok(mut stream) = TcpStream::connect(api_url.trim_start_matches("http://")) else {
        return String::new();
    };
    let headers = format!(
        "Host: node\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: {}",
        body.len()
    );
    write!(stream, "{request_line} HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
    std::io::read_to_string(stream).unwrap_or_default()
}

/// Its genesis file lists only addresses at which no validator listens any more.
#[test]
fn known_issue_daemon_that_knows_no_current_address_is_slashed() {
    let network = Network::start(ProofScheme::Token);
    let mut genesis: proofledger_types::Genesis =
        files::read_json(&network.directory.get_path("genesis.json")).unwrap();
    let socket = crate::founding::reserve_port();
    for entry in &mut genesis.validators {
        entry.api_url = format!("http://{}", socket.local_addr().unwrap());
    }
    files::write_json(&network.directory.get_path("outdated.json"), &genesis).unwrap();
    let _agent = network.start_agent(0, "--genesis outdated.json");
    let slashes = network.collect_slashes(0);
    proofledger_expected_failure::expect_failure("is slashed", || {
        assert!(slashes.iter().all(|slash| slash.2 != 0), "the running provider is slashed");
    });
}
