//! Provider agents on real files, and the commands that report on them.

mod addresses;
mod disks;
mod drain;
mod files;
mod hints;
mod limits;
mod moves;
mod offers;
mod random_operations;
mod reports;
mod schemes;
mod spreading;
mod state_directory;
mod tuples;

use std::io::{Read, Write};
use std::net::TcpStream;

use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::*;
use rustix::process::Signal;

use crate::harness::{Process, WAIT_TIMEOUT, WorkingDirectory, wait_until};
use crate::network::{Network, generate_contents};

const CHALLENGE_COMMAND: &str = "challenge --customer 0 --key customer.key";

#[test]
fn exactly_the_deleted_and_the_overwritten_file_are_slashed_and_explained() {
    let network = Network::start(ProofScheme::Merkle);
    let directory = &network.directory;
    let mut follower = directory.spawn_command("slashes --follow --csv");
    let mut agents = [0, 1].map(|id| network.start_agent(id, "--metrics-address 127.0.0.1:0"));
    for agent in &mut agents {
        agent.wait_for_output("confirms every proof period=0");
    }
    std::fs::remove_file(directory.get_path("slots-0/1")).unwrap();
    directory.write_file("slots-1/4", vec![0; generate_contents(4).len()]);

    agents[0].wait_for_output("slots-0/1: No such file");
    agents[1].wait_for_output("slots-1/4: the file has digest");
    directory.assert_output(&format!("{CHALLENGE_COMMAND} --slot 4 --no-wait"), "0\n");
    let answered = directory.query_json(&format!("{CHALLENGE_COMMAND} --slot 3"));
    assert_eq!(answered["verdict"], "answered");
    agents[0].wait_for_output("deadline at risk: 1 of 3 proofs for period 1");
    assert_eq!(fetch_metric(&agents[0], "owed_slots"), 3);

    network.wait_for_deadline(1);
    directory.write_file("slots-0/1", generate_contents(1));
    directory.write_file("slots-1/4", generate_contents(4));
    assert_eq!(network.collect_slashes(1), [(1, 1, 0), (1, 4, 1)]);
    agents[0].wait_for_output("slot 1 in period 1 is certified as missing");
    check_explanations(&network);
    check_lists(directory, &mut follower);

    assert_eq!(network.collect_slashes(2).len(), 2, "restored files are proved");
    let status = directory.query_json("provider status --provider 1");
    assert_eq!(status["collateral"], INITIAL_COLLATERAL.0 - 100);
    agents[0].send_signal(Signal::HUP);
    assert!(agents[0].stop_with_signal(Signal::TERM).success());
}

fn get_metrics_address(agent: &Process) -> String {
    let output = agent.read_output();
    output.split("metrics at http://").nth(1).unwrap().split('/').next().unwrap().into()
}

pub fn fetch_metric(agent: &Process, name: &str) -> u64 {
    let mut stream = TcpStream::connect(get_metrics_address(agent)).unwrap();
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let prefix = format!("proofledger_provider_{name} ");
    response.lines().find_map(|line| line.strip_prefix(&prefix)).expect(name).parse().unwrap()
}

fn check_explanations(network: &Network) {
    let directory = &network.directory;
    for slot in 0..6 {
        let (provider, is_lost) = (slot / 3, [1, 4].contains(&slot));
        let explanation = directory.query_json(&format!(
            "explain --slot {slot} --period 1 --state-directory state-{provider}"
        ));
        assert_eq!(explanation["verdict"], if is_lost { "missing" } else { "proved" });
        assert_eq!(explanation["slash"]["provider"].as_i64(), is_lost.then_some(provider));
        assert_eq!(explanation["receipt_count"] == 0, is_lost);
        let verdict = if is_lost { "is MISSING" } else { "was PROVED" };
        directory.assert_output(&format!("verify evidence-slot-{slot}-period-1.json"), verdict);
    }
    directory.assert_output("explain --challenge 0 --wait", "response to challenge 0 is missing");
    directory.assert_error("explain --slot 0 --period 900", "add --wait");
    directory.assert_error("explain --slot 6 --period 1", "the slot did not exist");
    directory.assert_error("explain --slot 6 --period 1 --wait", "the slot did not exist");

    let key = network.seed.derive_validator_seed(ValidatorId(2)).to_signing_key();
    let obligations = vec![Obligation::Proof { slot: SlotId(1), period: 1 }];
    let receipt =
        Receipt::sign(network.devnet.chain().genesis_epoch(), ValidatorIndex(2), &key, obligations);
    let receipt_file = "censored/receipts-v1/0.jsonl";
    directory.write_file(receipt_file, serde_json::to_vec(&receipt).unwrap());
    for source in [&format!("--receipt {receipt_file}"), "--state-directory censored"] {
        let command = format!("explain --slot 1 --period 1 {source} --output broken.json");
        directory.assert_output(&command, "PROOF AGAINST validator 2");
        directory.assert_output("verify broken.json", "PROOF AGAINST validator 2");
    }
}

fn check_lists(directory: &WorkingDirectory, follower: &mut Process) {
    assert_eq!(directory.run_command("missing --period 1 --csv"), "slot\n1\n4\n");
    assert_eq!(directory.run_command("missing --period 1 --json --limit 1"), "1\n");
    assert_eq!(directory.run_command("missing --period 1 --json --cursor 2"), "4\n");
    directory.assert_output("missing --challenges --csv", "provider\n0,1,4,1\n");
    assert_eq!(directory.run_command("provider list --json").lines().count(), 2);
    assert_eq!(directory.run_command("provider slots --provider 1").lines().count(), 4);

    let export = directory.run_command("slashes --csv");
    let lines: Vec<_> = export.lines().collect();
    assert_eq!(lines.len(), 3, "{export}");
    assert_eq!(follower.wait_for_output(&export), export);
    let expected = format!("{}\n{}\n", lines[0], lines[2]);
    let mut resumed = directory.spawn_command("slashes --follow --csv --cursor 1");
    assert_eq!(resumed.wait_for_output(&expected), expected);

    directory.write_file("period.json", directory.run_command("certificate --period 1 --json"));
    directory.assert_output("verify period.json", "closes period 1. Missing proofs: 2.");
}

#[test]
fn agent_recovers_from_a_missed_period_a_late_restart_and_a_dead_validator() {
    let mut network = Network::start(ProofScheme::Token);
    let _steady_agent = network.start_agent(1, "--validator 3");
    let mut agent = network.start_agent(0, "--validator 3");
    agent.wait_for_output("confirms every proof period=0");
    network.start_agent(0, "").wait_for_output("another `provider run` is using it");
    drop(agent);
    network.devnet.get_validator(ValidatorId(3)).kill().unwrap();

    let directory = &network.directory;
    let command = "provider run --provider 0 --slot-directory slots-0 --state-directory other";
    let mut misconfigured = directory.spawn_command(&format!("{command} --key provider-1.key"));
    misconfigured.wait_for_output("check that the key file belongs to provider 0");
    wait_until(|| directory.run_command("validators --validator 0").contains("disconnected"));
    directory.assert_error("status --validator 3", "validator 3");
    directory.assert_error("provider status --provider 2", "provider 2 is not registered");

    // Period 2 lasts from round 320 to round 480.
    network.wait_for_round(Round(400));
    let _restarted_agent = network.start_agent(0, "--validator 3");
    assert_eq!(network.collect_slashes(2), [(1, 0, 0), (1, 1, 0), (1, 2, 0)]);
}

#[test]
fn final_confirmation_of_a_response_is_counted_in_the_metrics() {
    let network = Network::start(ProofScheme::Compact);
    let mut agent = network.start_agent(0, "--metrics-address 127.0.0.1:0");
    agent.wait_for_output("a certificate confirms every proof");
    assert_eq!(fetch_metric(&agent, "confirmed_responses_total"), 0);
    // Each command waits for its verdict, which comes after the final confirmation.
    wait_until(|| {
        network.directory.run_command(&format!("{CHALLENGE_COMMAND} --slot 0"));
        fetch_metric(&agent, "confirmed_responses_total") > 0
    });
}
