//! Market operations.

mod contention;
mod identity;
mod model;
mod payments;
mod results;
mod resume;

use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::{Digest, Period, ProofScheme, ValidatorId};
use serde_json::Value;

use crate::harness::{assert_contains, wait_until};
use crate::network::{Network, generate_contents};

/// Returns the first and last period in which the operation of `command` can have been committed.
fn apply_operation(network: &Network, command: &str, expected: &str) -> (Period, Period) {
    let get_periods = || {
        let statuses = (0..4).map(|index| format!("status --validator {index}"));
        statuses.map(|command| network.directory.query_json(&command)["ledger"]["period"].as_u64())
    };
    let first_period = get_periods().min().flatten().unwrap();
    network.directory.assert_output(&format!("market {command}"), expected);
    (first_period as Period, get_periods().max().flatten().unwrap() as Period)
}

/// No agent runs, so the slashes show who owed each slot in each period, and no offer is accepted.
#[test]
fn operations_take_effect_at_the_next_period() {
    let network = Network::start(ProofScheme::Merkle);
    let directory = &network.directory;
    let public_key = directory.run_command("keygen provider-2.key");
    let command = format!("register-provider --public-key {public_key} --collateral 5000");
    apply_operation(&network, &command, "Registered provider 2");
    directory.write_file("new/archive.tar", generate_contents(6));
    let index_command = "provider index new --provider 2 --first-slot 6 --link-directory slots-2";
    directory.write_file("new.csv", directory.run_command(index_command));
    directory.write_file("slots-2/0", generate_contents(0));
    let changes = [
        (6, None, None, apply_operation(&network, "assign --from-csv new.csv", "slot 6")),
        (0, Some(0), Some(0), apply_operation(&network, "move --slot 0 --provider 2", "Moved")),
        (3, Some(1), None, apply_operation(&network, "release --slot 3", "Released slot 3")),
    ];
    let (_, last_period) =
        apply_operation(&network, "add-collateral --provider 1 --amount 7", "Added 7");

    let slashes = network.collect_slashes(last_period + 1);
    for (slot, old_provider, new_provider, (first_period, last_period)) in changes {
        let find_provider = |period| {
            slashes.iter().find(|slash| (slash.0, slash.1) == (period, slot)).map(|slash| slash.2)
        };
        assert_eq!(find_provider(first_period), old_provider, "slot {slot}");
        assert_eq!(find_provider(last_period + 1), new_provider, "slot {slot}");
    }
    assert_eq!(directory.query_json("slot 3")["provider"], Value::Null);
    let collateral = directory.query_json("provider status --provider 1")["collateral"].as_u64();
    assert_eq!((INITIAL_COLLATERAL.0 + 7 - collateral.unwrap()) % 100, 0);
    network.start_agent(2, "").wait_for_output("proved_count=2");
}

#[test]
fn registered_key_is_refused_with_its_identifier() {
    let network = Network::start(ProofScheme::Token);
    let directory = &network.directory;
    let [first_key, second_key] =
        ["first", "second"].map(|name| directory.run_command(&format!("keygen {name}.key")));
    for (options, expected) in
        [("provider --collateral 5", "provider 2"), ("customer --challenge-quota 5", "customer 1")]
    {
        let command = format!("market register-{options} --public-key {first_key}");
        directory.assert_output(&command, expected);
        directory.assert_error(&command, &format!("is already registered as {expected}"));
    }
    let rows = format!("provider,collateral,public_key\n3,5,{second_key}4,5,{second_key}");
    directory.write_file("providers.csv", rows);
    let command = "market register-provider --from-csv providers.csv";
    directory.assert_error(command, "is already in the row of provider 3");
    assert_eq!(directory.query_json("status")["ledger"]["provider_count"], 3);
}

#[test]
fn csv_file_is_checked_whole_then_applied_in_batches() {
    let network = Network::start(ProofScheme::Token);
    let directory = &network.directory;
    let rows = (6..5006).map(|slot| format!("{slot},1,{},1024\n", Digest::default()));
    let table = format!("slot,provider,commitment,size_bytes\n{}", rows.collect::<String>());
    directory.write_file("slots.csv", table.replace("\n5000,1,", "\n5000,2,"));
    let command = "market assign --from-csv slots.csv";
    directory.assert_error(command, "slots.csv: row 4996: provider 2 does not exist");
    directory.write_file("slots.csv", table);
    directory.assert_error(&format!("{command} --key customer.key"), "but the market's is");
    directory.assert_output(command, "Applied 5000 operations");
    directory.assert_error(command, "row 2: slot is 6, but the next unused one is 5006");
    let released = directory.query_json("market release --from-csv slots.csv --first-row 4000");
    assert_eq!([&released["applied_count"], &released["first_sequence"]], [1002, 5000]);

    for expected_sequence in 6002..6005 {
        let command = "market add-collateral --provider 0 --amount 1 --json";
        let output = directory.try_command(command).unwrap();
        let deposit: Value = output.parse().unwrap();
        assert_eq!(deposit["first_sequence"], expected_sequence, "equal deposits are distinct");
    }
}

#[test]
fn registered_customer_challenges_with_its_own_key_only() {
    let network = Network::start(ProofScheme::Token);
    let directory = &network.directory;
    let public_key = directory.run_command("keygen new.key");
    let command = format!("register-customer --public-key {public_key} --challenge-quota 5");
    let (_, last_period) = apply_operation(&network, &command, "Registered customer 1");
    network.wait_for_deadline(last_period);
    let command = "challenge --customer 1 --key";
    directory.assert_error(&format!("{command} customer.key --slot 0"), "signature is not valid");
    directory.assert_error(&format!("{command} new.key --slot 6"), "the slot does not exist");
    let result = directory.query_json(&format!("{command} new.key --slot 0 --output missed.json"));
    assert_eq!(result["verdict"], "missing");
    directory.assert_output("verify missed.json", "the response to challenge 0 is MISSING");
}

#[test]
fn new_customer_is_told_when_its_quota_starts() {
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 72_000);
    let directory = &network.directory;
    for (customer, quota, expected) in
        [(1, 5, "challenge_quota of 5 starts with the next period"), (2, 0, "is exhausted")]
    {
        let public_key = directory.run_command(&format!("keygen {customer}.key"));
        let options = format!("--challenge-quota {quota} --public-key {public_key}");
        directory.run_command(&format!("market register-customer {options}"));
        for validator in 0..4 {
            let command = format!("quota --customer {customer} --validator {validator}");
            wait_until(|| directory.try_command(&command).is_ok());
        }
        let command = format!("challenge --customer {customer} --key {customer}.key --slot 0");
        directory.assert_error(&command, expected);
    }
}

#[test]
fn holders_that_sign_one_file_at_once_lose_no_signature() {
    let network = Network::start(ProofScheme::Token);
    let directory = &network.directory;
    let keys =
        Vec::from_iter((0..16).map(|index| directory.run_command(&format!("keygen {index}.key"))));
    let options = String::from_iter(keys.iter().map(|key| format!(" --public-key {key}")));
    directory
        .run_command(&format!("market set-authority --threshold 2 {options} --unsigned a.json"));
    std::thread::scope(|scope| {
        for index in 0..keys.len() {
            scope.spawn(move || {
                directory.run_command(&format!("operation sign a.json --key {index}.key"))
            });
        }
    });
    let document = directory.query_json("operation show a.json");
    assert_eq!(document["operation"]["signatures"].as_array().unwrap().len(), keys.len());
}

#[test]
fn resubmitted_proposal_is_not_reported_as_pending_after_its_cancellation() {
    let network = resume::start_network(ProofScheme::Token);
    let directory = &network.directory;
    let keys = String::from_iter(
        (0..4).map(|index| format!(" --cosign-key validator-{index}/validator.key")),
    );
    directory.run_command(&format!(
        "market propose-parameters --set slash_amount=150 --cosign-key market.key {keys} --unsigned a.json"
    ));
    let submit_file = || {
        let output = directory.build_command("operation submit a.json").output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    assert_contains(&submit_file(), "The operation is applied.");
    assert_eq!(submit_file(), "The operation was applied earlier, and not again.\n");
    directory.run_command("market cancel-proposal parameters");
    assert_contains(&submit_file(), "Its proposal is no longer pending");
}

#[test]
fn deposits_without_a_quorum_of_answers_are_reported_as_not_applied() {
    let mut network = Network::start(ProofScheme::Token);
    for index in [2, 3].map(ValidatorId) {
        network.devnet.get_validator(index).kill().unwrap();
    }
    network.directory.write_file("deposits.csv", "provider,amount\n0,1000\n");
    network.directory.assert_error(
        "market add-collateral --from-csv deposits.csv --idempotency-key first",
        "nothing was applied: validators with more than 2/3 of stake",
    );
}

#[test]
fn validator_without_its_data_does_not_complete_a_quorum_for_a_deposit() {
    let mut network = Network::start(ProofScheme::Token);
    for index in [2, 3].map(ValidatorId) {
        network.devnet.get_validator(index).kill().unwrap();
    }
    // Without its data, validator 2 reports the market sequence, but orders nothing.
    let validator = network.devnet.get_validator(ValidatorId(2));
    validator.wipe_data().unwrap();
    validator.start().unwrap();
    wait_until(|| network.directory.try_command("status --validator 2").is_ok());
    let command = "market add-collateral --provider 0 --amount 1000 --validator 0";
    let error = network.directory.try_command(command).unwrap_err();
    assert!(!error.contains("rejected"), "{error}");
    assert_contains(&error, "nothing was applied");
    network.devnet.get_validator(ValidatorId(3)).start().unwrap();
    network.wait_for_readiness(3, "200 OK");
    assert_eq!(network.directory.query_json(command)["first_sequence"], 0);
}

/// Follows "Moving to compact" in docs/reference/market.md, while both providers' daemons run.
#[test]
fn file_moves_to_a_compact_slot_without_a_slash() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 120);
    let directory = &network.directory;
    let _agents = [0, 1].map(|provider| network.start_agent(provider, ""));
    directory.assert_output("market adopt-compact --proof-sample-count 3", "need `compact` commit");
    directory.assert_output("status", "new slots are merkle, and compact from period");
    wait_until(|| directory.run_command("status").contains("new slots are compact"));
    directory.assert_error("market adopt-compact", "new slots are compact already");

    let rows = directory.run_command("provider index slots-0 --provider 0 --proof-scheme compact");
    let owner_table = directory.run_command("commitment slots-0/1");
    assert_contains(&rows, owner_table.lines().nth(1).unwrap().split_once("slots-0/1,").unwrap().0);
    directory.write_file("rows.csv", rows);
    directory.run_command("market assign --from-csv rows.csv");
    wait_until(|| directory.query_json("slot 7")["provider"] == 0);
    let (_, period) = apply_operation(&network, "release --slot 1", "Released slot 1");

    let schemes =
        [0, 7].map(|slot| directory.query_json(&format!("slot {slot}"))["proof_scheme"].take());
    assert_eq!(schemes, ["merkle", "compact"]);
    let verdict = directory.query_json("challenge --customer 0 --key customer.key --slot 7");
    assert_eq!(verdict["verdict"], "answered");
    // The daemons start during period 0.
    let slashes = network.collect_slashes(period + 1);
    assert!(slashes.iter().all(|slash| slash.0 == 0), "{slashes:?}");
}
