//! Key rotations, the market's authority, exits and maintenance.

use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::*;
use rustix::process::Signal;

use crate::harness::{WorkingDirectory, assert_contains, wait_until};
use crate::network::Network;

const DEPOSIT: &str = "market add-collateral --provider 0 --amount 5";
const PROVIDER_0: &str = "--provider 0 --key provider-0.key";

fn create_key(directory: &WorkingDirectory, name: &str) -> String {
    directory.run_command(&format!("keygen {name}")).trim().into()
}

fn get_round(network: &Network) -> u64 {
    network.directory.query_json("status")["ledger"]["commit_round"].as_u64().unwrap()
}

/// Periods take 3 s. A notice lasts one whole period, and a withdrawal takes two.
fn start_exit_network() -> Network {
    Network::start_with(ProofScheme::Token, |config| {
        config.parameters.period_rounds = 60;
        config.parameters.exit_notice_periods = Some(1);
        config.parameters.unbonding_periods = Some(2);
    })
}

#[test]
fn offline_authority_replaces_a_stolen_market_key() {
    let network = Network::start(ProofScheme::Token);
    let directory = &network.directory;
    let keys = ["a.key", "b.key", "c.key"]
        .map(|name| format!(" --public-key {}", create_key(directory, name)));
    let set_authority = format!("market set-authority --threshold 2{}", keys.concat());
    directory.assert_output("market authority", "a thief of the market key");
    directory
        .assert_error(&format!("{set_authority} --cosign-key a.key"), "each of these new keys");
    directory.assert_error(
        &set_authority.replace("threshold 2", "threshold 4"),
        "--threshold is 4 with 3 keys",
    );
    let command =
        format!("{set_authority} --cosign-key a.key --cosign-key b.key --cosign-key c.key");
    directory.assert_output(&command, "any 2 of these 3 keys");
    directory.assert_output(&command, "that is the authority already");
    directory.run_command(&format!("{DEPOSIT} --idempotency-key first"));

    let new_key = create_key(directory, "new.key");
    let rotate = "market rotate-market-key --new-key new.key";
    directory.assert_error(rotate, "2 more of these keys of the authority");
    directory.assert_output(&format!("{rotate} --unsigned first.json"), &new_key);
    directory.assert_error(&format!("{rotate} --unsigned a.key"), "cannot create a.key");
    directory.write_file("second.json", directory.read_file("first.json"));
    // The signers need no validator.
    let genesis = String::from_utf8(directory.read_file("genesis.json")).unwrap();
    directory.write_file("offline.json", genesis.replace("http://", "unreachable://"));
    for _ in 0..2 {
        directory.assert_output(
            "operation sign first.json --key a.key --genesis offline.json",
            &new_key,
        );
    }
    assert_eq!(directory.query_error("operation submit first.json")["reason"], "missing_approval");
    let text = String::from_utf8(directory.read_file("first.json")).unwrap();
    directory.write_file("edited.json", text.replace("\"sequence\": 1", "\"sequence\": 2"));
    directory.assert_error("operation sign edited.json --key b.key", "the file has changed since");
    directory.run_command("operation sign second.json --key c.key");

    // Routine operations do not invalidate the one that is being signed.
    directory.run_command(DEPOSIT);
    for _ in 0..2 {
        directory.assert_output("operation submit first.json second.json", &new_key);
    }
    directory.assert_error(DEPOSIT, "which a rotation has replaced");
    directory.assert_output(
        &format!("{DEPOSIT} --key new.key --idempotency-key first"),
        "applied earlier",
    );
    directory.assert_error(
        "market release --slot 0 --key new.key --idempotency-key first",
        "has been used",
    );
    directory.run_command(&format!("{DEPOSIT} --key new.key"));
    let status = directory.query_json("market authority");
    assert_eq!(
        (&status["next_sequence"], &status["market_keys"][1]["public_key"]),
        (&2.into(), &new_key.into())
    );
    // The named deposit has a marker.
    assert_eq!(directory.query_json("status")["ledger"]["market_sequence"], 4);
}

#[test]
fn daemon_and_customer_continue_under_rotated_keys() {
    let network = Network::start(ProofScheme::Token);
    let directory = &network.directory;
    let new_key = create_key(directory, "next-0.key");
    let _following = network.start_agent(0, "--next-key next-0.key");
    let mut outdated = network.start_agent(1, "");
    outdated.wait_for_output("confirms every proof period=0");
    let rotate = |account: &str, key: &str, new_key: &str| {
        let output = format!("{new_key}.json");
        directory.run_command(&format!(
            "key-rotation {account} --key {key} --new-key {new_key} --output {output}"
        ));
        directory.run_command(&format!("market rotate-key {output}"))
    };
    assert_contains(&rotate("--provider 0", "provider-0.key", "next-0.key"), &new_key);
    directory.assert_output("market rotate-key next-0.key.json", &new_key);
    directory.assert_output("provider status --provider 0", &new_key);
    let command =
        "key-rotation --provider 0 --key market.key --new-key next-0.key --output forged.json";
    directory.assert_error(command, "the current key of provider 0 is");
    directory.run_command(&format!("{command} --key-index 2"));
    directory.assert_error("market rotate-key forged.json", "with the signature of");
    directory
        .assert_error(&format!("provider exit {PROVIDER_0}"), "the current key of provider 0 is");

    for name in ["next-1.key", "next-customer.key"] {
        create_key(directory, name);
    }
    rotate("--provider 1", "provider-1.key", "next-1.key");
    rotate("--customer 0", "customer.key", "next-customer.key");
    let challenge = "challenge --customer 0 --slot 0";
    assert_eq!(
        directory.query_error(&format!("{challenge} --key customer.key"))["reason"],
        "unauthorized_key"
    );
    directory.run_command("challenge --customer 0 --slot 3 --key next-customer.key --no-wait");
    outdated.wait_for_output("has not been rotated");
    let command = "provider run --provider 1 --key next-1.key --slot-directory slots-1 --state-directory state-1";
    let _restarted = directory.spawn_command(command);
    assert_eq!(
        directory.query_json(&format!("{challenge} --key next-customer.key"))["verdict"],
        "answered"
    );

    let period = directory.query_json("status")["ledger"]["period"].as_u64().unwrap() as Period;
    assert_eq!(network.collect_slashes(period.max(1)), []);
    let logs = std::fs::read_dir(directory.get_path("state-0/certified-receipts-v1")).unwrap();
    let logs =
        String::from_iter(logs.map(|log| std::fs::read_to_string(log.unwrap().path()).unwrap()));
    let receipt = logs.lines().find(|line| line.contains(r#""key_index":1"#)).unwrap();
    directory.write_file("receipt.json", receipt);
    directory.run_command("verify --lenient receipt.json");
}

#[test]
fn provider_that_leaves_is_paid_once() {
    let network = start_exit_network();
    let directory = &network.directory;
    let _agents = [0, 1].map(|provider| network.start_agent(provider, "--prove-at-once"));
    let release = "provider release --provider 1 --key provider-1.key";
    directory.assert_error(&format!("{release} --slot 3 --slot 2"), "does not owe slot 2");
    directory.write_file("slots.csv", "\u{feff}note;slot\r\nold disk;4\r\n");
    directory.assert_output(&format!("{release} --from-csv slots.csv"), "1 slot, when period");
    let exit = directory.query_json(&format!("provider exit {PROVIDER_0}"));
    assert_eq!(exit["lifecycle"]["releases"]["slot_count"], 3);
    let withdrawal = &exit["lifecycle"]["withdrawal"];
    assert_eq!(
        &directory.query_json(&format!("provider exit {PROVIDER_0}"))["lifecycle"]["withdrawal"],
        withdrawal
    );
    directory.assert_output("provider status --provider 0", "all free collateral");

    let last_period = withdrawal["period"].as_u64().unwrap() as Period - 1;
    let slashes = network.collect_slashes(last_period);
    // A daemon can miss period 0, which opens before it starts.
    assert!(slashes.iter().all(|slash| slash.0 == 0), "{slashes:?}");
    let total =
        INITIAL_COLLATERAL.0 - 100 * slashes.iter().filter(|slash| slash.2 == 0).count() as u64;
    let counts = [0, 1].map(|id| {
        directory.query_json(&format!("provider status --provider {id}"))["owed_count"].clone()
    });
    assert_eq!(counts, [0, 2]);
    let list_due = |payments: &str| {
        directory.write_file("paid.csv", format!("provider,amount\n{payments}"));
        directory.try_command("withdrawals --paid paid.csv --csv")
    };
    assert_contains(&list_due("").unwrap(), &format!("\n0,{total},0,{total},,\n"));
    assert_contains(
        &list_due(&format!("0,7\n0,{}\n", total - 7)).unwrap(),
        &format!("\n0,{total},{total},0,,\n"),
    );
    assert_contains(&list_due("2,1\n").unwrap_err(), "provider 2 does not exist");
    assert_contains(
        &list_due("1,30\n").unwrap_err(),
        "provider 1 was paid 30, above its withdrawn_total of 0",
    );

    directory.assert_output("market set-withdrawn-total --paid paid.csv", "30 for provider 1");
    wait_until(|| list_due("1,30\n").is_ok());
    directory.assert_output("market set-withdrawn-total --paid paid.csv", "no total is above");
}

#[test]
fn announced_stop_causes_no_slash() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        config.parameters.challenge_lifetime_rounds = 20;
        config.parameters.response_window_rounds = 40;
    });
    let directory = &network.directory;
    let (mut agent, _other_agent) = (network.start_agent(0, ""), network.start_agent(1, ""));
    let maintenance = format!("provider maintenance {PROVIDER_0} --for");
    directory.assert_error(&format!("{maintenance} 9s"), "at most one period, which is 8s");
    // Challenges arrive all the time, and each would be missed while the daemon is stopped.
    let challenge = "challenge --customer 0 --key customer.key --slot 0 --no-wait";
    let _restarted = std::thread::scope(|scope| {
        let command = scope.spawn(|| {
            let result = directory.query_json(&format!("{maintenance} 7s"));
            directory.assert_error(&format!("{maintenance} 8s"), "cannot be extended");
            assert!(agent.stop_with_signal(Signal::TERM).success());
            directory.assert_error(challenge, "announced maintenance until round");
            let return_round = result["return_round"].as_u64().unwrap();
            wait_until(|| get_round(&network) + 10 >= return_round);
            network.start_agent(0, "")
        });
        while !command.is_finished() {
            _ = directory.try_command(challenge);
        }
        command.join().unwrap()
    });
    wait_until(|| directory.try_command(challenge).is_ok());
    directory.assert_error(&format!("{maintenance} 1s"), "so the next can be announced in");
    let period = directory.query_json("status")["ledger"]["period"].as_u64().unwrap() as Period;
    assert_eq!(network.collect_slashes(period), []);
    assert_eq!(directory.run_command("missing --challenges --json"), "");
}
