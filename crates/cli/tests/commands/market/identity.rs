//! A row takes effect once, whatever happens to its slot, its journal, its key or the chain.

use std::fs::File;

use proofledger_expected_failure::expect_failure;
use proofledger_types::{Digest, ProofScheme};
use serde_json::{Value, json};

use super::resume::{
    displace_results, get_deposit, get_sequence, interrupt_after_commit, interrupt_after_signing,
    start_network, write_earlier_journal,
};
use crate::harness::assert_contains;
use crate::network::Network;

pub const ASSIGN_COMMAND: &str = "market assign --from-csv orders.csv";

/// Each row has the byte of its commitment, its `slot_customer` and its `copy_number`.
pub fn write_orders(network: &Network, name: &str, rows: &[(u8, &str, &str)]) {
    let rows = rows.iter().map(|&(byte, customer, copy_number)| {
        format!("0,{},9,{customer},{copy_number}\n", Digest([byte; 32]))
    });
    let header = "provider,commitment,size_bytes,slot_customer,copy_number";
    network.directory.write_file(name, format!("{header}\n{}", String::from_iter(rows)));
}

/// Returns the slot that `command` prints for each row.
pub fn assign_slots(network: &Network, command: &str) -> Vec<u64> {
    let summary = network.directory.query_json(command);
    summary["rows"].as_array().unwrap().iter().map(|row| row["slot"].as_u64().unwrap()).collect()
}

/// Returns the customer of each slot after those of genesis.
pub fn list_customers(network: &Network) -> Value {
    let slot_count = network.directory.query_json("status")["ledger"]["slot_count"].as_u64();
    let slots = (6..slot_count.unwrap()).map(|slot| format!("slot {slot}"));
    slots.map(|command| network.directory.query_json(&command)["next_customer"].take()).collect()
}

pub fn start_with_two_customers() -> Network {
    let network = start_network(ProofScheme::Token);
    let public_key = network.directory.run_command("keygen second.key");
    let command = format!("market register-customer --challenge-quota 1 --public-key {public_key}");
    network.directory.run_command(&command);
    network
}

#[test]
fn repeated_row_keeps_its_slot_whatever_has_happened_to_that() {
    let network = start_with_two_customers();
    let named_command = &format!("{ASSIGN_COMMAND} --idempotency-key january");
    write_orders(&network, "orders.csv", &[(1, "0", "")]);
    assert_eq!(assign_slots(&network, &format!("{ASSIGN_COMMAND} --journal-directory other")), [6]);
    write_orders(
        &network,
        "orders.csv",
        &[(1, "0", ""), (2, "0", ""), (2, "0", "2"), (3, "0", "")],
    );
    assert_eq!(assign_slots(&network, ASSIGN_COMMAND), [6, 7, 8, 9]);
    assert_eq!(assign_slots(&network, named_command), [6, 7, 8, 9]);
    for change in
        ["move --slot 6 --provider 1", "release --slot 7", "set-customer --slot 9 --customer 1"]
    {
        network.directory.run_command(&format!("market {change}"));
    }
    let sequence = get_sequence(&network);
    network.directory.write_file("copy.csv", network.directory.read_file("orders.csv"));
    for command in [named_command, ASSIGN_COMMAND, "market assign --from-csv copy.csv"] {
        assert_eq!(assign_slots(&network, command), [6, 7, 8, 9], "{command}");
    }
    write_orders(
        &network,
        "sorted.csv",
        &[(3, "0", ""), (2, "0", "2"), (2, "0", ""), (1, "0", "")],
    );
    assert_eq!(assign_slots(&network, "market assign --from-csv sorted.csv"), [9, 8, 7, 6]);
    assert_eq!(get_sequence(&network), sequence);

    write_orders(
        &network,
        "orders.csv",
        &[(4, "1", ""), (3, "0", ""), (2, "0", "2"), (1, "0", "")],
    );
    assert_eq!(assign_slots(&network, ASSIGN_COMMAND), [10, 9, 8, 6]);
    let error =
        network.directory.query_error(&format!("{ASSIGN_COMMAND} --journal-directory lost"));
    assert_eq!(error["code"], "ambiguous_repetition");
    write_orders(&network, "again.csv", &[(1, "0", ""), (4, "1", "")]);
    assert_eq!(
        assign_slots(&network, "market assign --from-csv again.csv"),
        [11, 10],
        "a new order"
    );
    assert_eq!(list_customers(&network), json!([0, 0, 0, 1, 1, 0]));
}

#[test]
fn named_assignment_is_refused_without_its_journal() {
    let network = start_network(ProofScheme::Token);
    let content = format!("--commitment {} --size-bytes 1", Digest::default());
    let command = format!("market assign --provider 0 {content} --idempotency-key a");
    network.directory.run_command(&command);
    let error = network.directory.query_error(&format!("{command} --journal-directory lost"));
    assert_eq!(error["code"], "ambiguous_repetition");
}

#[test]
fn known_issue_edited_file_without_its_journal_orders_a_released_slot_again() {
    let network = start_network(ProofScheme::Token);
    write_orders(&network, "orders.csv", &[(1, "", "")]);
    network.directory.run_command(ASSIGN_COMMAND);
    network.directory.run_command("market release --slot 6");
    write_orders(&network, "orders.csv", &[(1, "", ""), (2, "", "")]);
    let result =
        network.directory.try_command(&format!("{ASSIGN_COMMAND} --csv --journal-directory lost"));
    expect_failure("the row has a second slot", || {
        assert!(
            !result.is_ok_and(|table| table.contains("2,applied,")),
            "the row has a second slot"
        );
    });
}

#[test]
fn second_copy_keeps_its_number_once_it_has_a_customer() {
    let network = start_with_two_customers();
    write_orders(&network, "orders.csv", &[(1, "", "")]);
    network.directory.run_command(ASSIGN_COMMAND);
    write_orders(&network, "orders.csv", &[(1, "1", "2")]);
    for journal in ["first", "first", "second"] {
        let command = format!("{ASSIGN_COMMAND} --journal-directory {journal}");
        assert_eq!(assign_slots(&network, &command), [7], "{journal}");
    }
    write_orders(&network, "orders.csv", &[(1, "1", "")]);
    assert_eq!(assign_slots(&network, ASSIGN_COMMAND), [7], "the customer has a copy");
    assert_eq!(list_customers(&network), json!([null, 1]));
}

#[test]
fn resumed_row_gets_a_new_slot_if_another_customer_has_taken_its_own() {
    let network = start_with_two_customers();
    write_orders(&network, "orders.csv", &[(1, "0", ""), (2, "0", "")]);
    write_orders(&network, "other.csv", &[(1, "1", "")]);
    interrupt_after_commit(&network, ASSIGN_COMMAND);
    assert_eq!(assign_slots(&network, "market assign --from-csv other.csv"), [6]);
    assert_eq!(assign_slots(&network, ASSIGN_COMMAND), [8, 7]);
    assert_eq!(list_customers(&network), json!([1, 0, 0]));
}

#[test]
fn corrected_file_ends_its_interrupted_predecessor() {
    let network = start_with_two_customers();
    let (directory, command) = (&network.directory, "market set-quota --from-csv quotas.csv --csv");
    let write_rows =
        |rows| directory.write_file("quotas.csv", format!("customer,challenge_quota\n{rows}"));
    write_rows("0,50\n");
    interrupt_after_commit(&network, command);
    for rows in ["0,70\n", "0,50\n1,5\n", "0,70\n", "0,50\n"] {
        write_rows(rows);
        directory.assert_output(command, "2,applied,0");
    }
}

#[test]
fn row_that_is_added_to_an_interrupted_customer_file_repeats_no_other() {
    let network = start_with_two_customers();
    let (directory, command) =
        (&network.directory, "market set-customer --from-csv slots.csv --csv");
    directory.write_file("slots.csv", "slot,customer\n0,0\n1,0\n");
    interrupt_after_commit(&network, command);
    directory.run_command("market set-customer --slot 0 --customer 1");
    directory.write_file("slots.csv", "slot,customer\n2,0\n1,0\n0,0\n");
    directory.assert_output(command, "2,applied,2,0\n3,applied_earlier,1,0\n4,applied_earlier,0,0");
    assert_eq!(directory.query_json("slot 0")["next_customer"], 1);

    // Release 0.5.0 recorded one row for all slots of a customer.
    let named_command = &format!("{command} --idempotency-key a");
    directory.run_command(named_command);
    let row = (json!({"set_slot_customer": {"customer": 0, "slots": [2, 1, 0]}}), true);
    write_earlier_journal(&network, &[row], |_| {});
    assert_eq!(directory.run_command(named_command).matches("applied_earlier").count(), 3);
}

#[test]
fn repeated_move_names_the_present_provider() {
    let network = start_network(ProofScheme::Token);
    let (directory, command) =
        (&network.directory, "market move --slot 0 --provider 1 --idempotency-key a");
    directory.assert_output(command, "until then provider 0 owes it");
    directory.assert_output("market move --slot 0 --provider 0", "which owes it already");
    directory.assert_output(command, "It has no offer any more, and provider 0 owes it");
    directory.write_file("moves.csv", "slot,provider\n0,1\n0,0\n");
    directory
        .assert_error("market move --from-csv moves.csv", "rows 2 and 3 give slot 0 different");
}

#[test]
fn command_whose_outputs_have_both_failed_is_resumed() {
    let network = start_network(ProofScheme::Token);
    let command = "market add-collateral --provider 0 --amount 5";
    let open_device = || File::create("/dev/full").unwrap();
    let mut process = network.directory.build_command(command);
    let status = process.stdout(open_device()).stderr(open_device()).status().unwrap();
    network.directory.assert_output(command, "It was applied earlier");
    assert_eq!((status.code(), get_deposit(&network, 0)), (Some(1), 5));
}

#[test]
fn new_market_key_has_the_journal_of_the_old_one_or_is_refused() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    let content = format!("--commitment {} --size-bytes 1", Digest::default());
    let assign_with = |key: &str, has_registry: bool| {
        let arguments =
            format!("market assign --provider 0 {content} --idempotency-key a --key {key}");
        let mut command = directory.build_command(&arguments);
        command.envs(has_registry.then(|| ("XDG_STATE_HOME", directory.get_path("state"))));
        let output = command.output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    assert_contains(&assign_with("market.key", false), "Assigned slot 6");
    // A refused command leaves an empty directory.
    directory.run_command("keygen second.key");
    assert_contains(&assign_with("second.key", false), "but the market's is");
    directory.run_command("market rotate-market-key --new-key second.key");
    assert_contains(&assign_with("second.key", true), "It was applied earlier");

    // This rotation names no key file with a journal.
    directory.run_command("keygen third.key");
    directory.run_command(
        "market rotate-market-key --key absent.key --new-key third.key --unsigned a.json",
    );
    directory.run_command("operation sign a.json --key second.key");
    directory.run_command("operation submit a.json");
    assert_contains(&assign_with("third.key", false), "does not have the journal of that key");
    assert_contains(&assign_with("third.key", true), "It was applied earlier");
    assert_eq!(directory.query_json("status")["ledger"]["slot_count"], 7);
}

#[test]
fn key_that_replaces_one_without_a_journal_is_not_refused() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    directory.run_command("market release --slot 0 --journal-directory other");
    directory.run_command("keygen second.key");
    directory.run_command("market rotate-market-key --new-key second.key");
    directory.run_command("market release --slot 1 --key second.key");
}

/// The backups have the first commands, whose results validators have forgotten, and one creation
/// without its customer.
#[test]
fn repetition_after_a_recovery_applies_exactly_what_was_discarded() {
    let mut network = start_with_two_customers();
    let kept = "market set-customer --slot 0 --customer 0 --idempotency-key kept";
    let lost = "market set-customer --slot 1 --customer 1 --idempotency-key lost";
    let named_command = &format!("{ASSIGN_COMMAND} --idempotency-key orders");
    network.directory.run_command(kept);
    network.directory.run_command("market set-customer --slot 0 --customer 1");
    displace_results(&network.directory, "market.key");
    // The first batch has 31 creations.
    write_orders(&network, "orders.csv", &Vec::from_iter((0..33).map(|byte| (byte, "0", ""))));
    interrupt_after_commit(&network, named_command);
    let index = network.directory.query_json("status")["ledger"]["commit_round"].as_u64().unwrap();
    network.wait_for_round(proofledger_types::Round(index + 10));
    network.restart_all(|validator| validator.back_up_data("early"));
    let slots = assign_slots(&network, named_command);
    network.directory.run_command(lost);

    network.recover_from_backup("early");
    assert_eq!(list_customers(&network), json!(vec![Value::Null; 31]));
    network.directory.assert_output(kept, "It was applied earlier");
    displace_results(&network.directory, "market.key");
    network.directory.assert_output(lost, "with effect from the next period");
    assert_eq!(assign_slots(&network, named_command), slots);
    assert_eq!(list_customers(&network), json!(vec![0; 33]));
    for slot in [0, 1] {
        assert_eq!(network.directory.query_json(&format!("slot {slot}"))["next_customer"], 1);
    }
}

#[test]
fn interrupted_operations_are_settled_after_validators_have_forgotten_them() {
    let network = start_with_two_customers();
    let build_command = |slot| {
        format!("market set-customer --slot {slot} --customer 0 --journal-directory journal-{slot}")
    };
    interrupt_after_commit(&network, &build_command(0));
    interrupt_after_signing(&network, &build_command(1));
    network.directory.run_command("market set-customer --slot 0 --customer 1");
    displace_results(&network.directory, "market.key");
    network.directory.assert_output(&build_command(0), "It was applied earlier");
    network.directory.assert_output(&build_command(1), "with effect from the next period");
    let get_customer =
        |slot| network.directory.query_json(&format!("slot {slot}"))["next_customer"].take();
    assert_eq!([0, 1].map(get_customer), [1, 0]);
}

/// Releases before 0.6.0 recorded positions, and no row that had an existing slot.
#[test]
fn named_file_in_the_journal_of_an_earlier_release_is_resumed() {
    let network = start_network(ProofScheme::Token);
    let (directory, command) =
        (&network.directory, format!("{ASSIGN_COMMAND} --idempotency-key june --csv"));
    write_orders(&network, "orders.csv", &[(1, "", "")]);
    directory.run_command(ASSIGN_COMMAND);
    write_orders(&network, "orders.csv", &[(2, "", ""), (3, "", ""), (1, "", "")]);
    directory.run_command(&command);
    let rows = [2, 3].map(|byte| {
        let content = json!({"commitment": Digest([byte; 32]), "size_bytes": 9});
        (json!({"assign_slot": {"slot": 0, "record": {"provider": 0, "content": content}}}), false)
    });
    // Releases before 0.5.0 have only the last identifier.
    for (identifiers, expected) in [(json!([]), ""), (json!([{"start": 7, "end": 9}]), "7")] {
        write_earlier_journal(&network, &rows, |run| run["identifier_ranges"] = identifiers);
        let table = format!(
            "2,applied_earlier,{expected},0,true\n3,applied_earlier,8,0,true\n4,existing_slot,6"
        );
        directory.assert_output(&command, &table);
    }
    directory.run_command("market release --slot 6 --journal-directory other");
    write_earlier_journal(&network, &rows, |_| {});
    assert_eq!(
        directory.query_error(&command.replace("--csv", ""))["code"],
        "ambiguous_repetition"
    );
    assert_eq!(directory.query_json("status")["ledger"]["slot_count"], 9);
}
