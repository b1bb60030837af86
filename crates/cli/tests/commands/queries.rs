//! Queries of stale validators, and with the genesis file of another chain.

use proofledger_devnet::{Control, LinkConditions};
use proofledger_types::api::NodeStatus;
use proofledger_types::{Amount, ProofScheme, ValidatorId, files};

use crate::harness::{assert_contains, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::{RewritingProxy, get_api_address};

const QUERIES: [&str; 8] = [
    "status",
    "validators",
    "slot 0",
    "certificate",
    "slashes",
    "slashes --no-verify",
    "missing --challenges",
    "explain --slot 0",
];

fn read_diagnostics(network: &Network, arguments: &str) -> String {
    String::from_utf8(network.directory.build_command(arguments).output().unwrap().stderr).unwrap()
}

pub fn isolate_validator(network: &mut Network, isolated: usize) {
    for (index, process) in network.devnet.validators_mut().iter_mut().enumerate() {
        let is_cut = |peer| (index == isolated) != (peer == isolated);
        let links =
            (0..4).map(|peer| LinkConditions { is_cut: is_cut(peer), ..Default::default() });
        process.set_control(Control { links: links.collect(), ..Default::default() }).unwrap();
    }
}

#[test]
fn queries_prefer_a_current_validator_and_otherwise_fail() {
    let mut network = Network::start(ProofScheme::Token);
    let mut follower = network.directory.spawn_command("slashes --follow --json --validator 3");
    network.wait_for_readiness(3, "200 OK");
    isolate_validator(&mut network, 3);
    network.wait_for_readiness(3, "is isolated");
    let period = network.directory.query_json("status --validator 3")["ledger"]["period"].clone();
    let period = period.as_u64().unwrap() as u32;
    network.collect_slashes(period);
    follower.wait_for_output(&format!("\"period\":{period}"));

    let directory = &network.directory;
    directory.assert_output("status --validator 3", "validator 3 is not ready (Isolated");
    directory.assert_output("status --validator 3", "the time is unknown");
    assert_ne!(directory.query_json("slot 0 --validator 3")["period"], period);
    assert_ne!(directory.query_json("certificate --validator 3")["checkpoint"]["period"], period);
    for option in ["", "--no-verify"] {
        let command = format!("slashes --json --validator 3 {option}");
        directory.assert_output(&command, &format!("\"period\":{period}"));
    }

    for validator in (0..3).map(ValidatorId) {
        network.devnet.get_validator(validator).kill().unwrap();
    }
    for query in QUERIES {
        let diagnostics = read_diagnostics(&network, &format!("{query} --allow-stale"));
        assert_contains(&diagnostics, "warning: the answer may be stale");
    }
    assert_contains(&read_diagnostics(&network, "validators"), "warning: the answer may be stale");
    assert_eq!(network.directory.query_error("slot 0")["code"], "unavailable");
    assert!(network.directory.query_json("slot 0 --allow-stale")["stale_reason"].is_string());
    wait_until(|| follower.read_output().lines().last().unwrap().contains("may be stale"));
}

#[test]
fn validator_that_hears_its_peers_late_is_not_ready() {
    let mut network = Network::start(ProofScheme::Token);
    network.wait_for_readiness(3, "200 OK");
    // Small steps keep its rounds from stalling.
    for delay_us in (1..=8).map(|step| step * 500_000) {
        for process in &mut network.devnet.validators_mut()[..3] {
            let mut links = vec![LinkConditions::default(); 4];
            links[3].delay_us = delay_us;
            process.set_control(Control { links, ..Default::default() }).unwrap();
        }
        std::thread::sleep(std::time::Duration::from_millis(600));
    }
    let query_ledger = |validator| {
        let status = network.directory.query_json(&format!("status --validator {validator}"));
        (status["ledger"]["commit_round"].as_u64().unwrap(), status["consensus"]["phase"].clone())
    };
    // Its commits show the delay once they are those from after the last step.
    let (start_round, _) = query_ledger(0);
    wait_until(|| query_ledger(3).0 > start_round + 60);
    assert_ne!(query_ledger(3).1, "ready");
    let command = "market add-collateral --provider 0 --amount 1 --validator 3";
    network.directory.run_command(command);
    assert_eq!(network.directory.query_json("status")["ledger"]["market_sequence"], 1);

    for process in network.devnet.validators_mut() {
        process
            .set_control(Control { links: vec![Default::default(); 4], ..Default::default() })
            .unwrap();
    }
    network.wait_for_readiness(3, "200 OK");
}

#[test]
fn every_command_names_a_genesis_of_another_chain() {
    let network = Network::start(ProofScheme::Token);
    network.wait_for_readiness(1, "200 OK");
    let mut genesis = network.devnet.chain().genesis().clone();
    genesis.parameters.slash_amount += Amount(1);
    files::write_json(&network.directory.get_path("other.json"), &genesis).unwrap();
    for command in QUERIES.into_iter().chain([
        "status --validator 1",
        "missing --period 0",
        "slashes --follow",
        "explain --challenge 0 --wait",
        "challenge --customer 0 --key customer.key --slot 0",
        "market move --slot 0 --provider 1 --key market.key",
    ]) {
        let command = format!("{command} --genesis other.json");
        network.directory.assert_error(&command, "the genesis file is of another chain");
    }
}

/// Each validator is seen at other commits than the rest, as over links with unequal round trips.
#[test]
fn status_is_confirmed_although_no_two_answers_are_of_one_commit() {
    let network = Network::start(ProofScheme::Token);
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    let genesis = network.devnet.chain().genesis();
    let addresses = [0, 1, 2, 3].map(|index| get_api_address(genesis, index));
    proxy.set_rewrite(move |request| {
        let index = addresses.iter().position(|&address| address == request.upstream).unwrap();
        loop {
            let response = request.forward();
            let status = serde_json::from_slice::<NodeStatus>(&response.1);
            if !status.is_ok_and(|status| status.ledger.commit_index.0 % 4 != index as u64) {
                return response;
            }
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    });
    network.directory.run_command("status --genesis proxied.json");
}
