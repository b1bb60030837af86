//! Every row of a command has a visible result, and every error a code.

use proofledger_types::{Digest, ProofScheme};
use serde_json::json;

use super::resume::start_network;
use crate::harness::{WorkingDirectory, assert_contains};
use crate::network::generate_contents;

const ASSIGN_COMMAND: &str = "market assign --from-csv slots.csv";

#[test]
fn assign_prints_the_slot_of_each_row() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    let write_rows = |rows: &[(u32, u8, &str)]| {
        let rows = rows.iter().map(|&(provider, byte, copy_number)| {
            format!("{provider},{},9,{copy_number}\n", Digest([byte; 32]))
        });
        let header = "provider,commitment,size_bytes,copy_number";
        directory.write_file("slots.csv", format!("{header}\n{}", String::from_iter(rows)));
    };
    write_rows(&[(0, 1, ""), (1, 2, "")]);
    directory
        .assert_output(ASSIGN_COMMAND, "3         applied          7         1         true\n");
    write_rows(&[(1, 3, ""), (1, 2, ""), (0, 1, "3"), (0, 1, "2")]);
    let header = "row,result,slot,provider,needs_acceptance";
    assert_eq!(
        directory.run_command(&format!("{ASSIGN_COMMAND} --csv")),
        format!(
            "{header}\n2,applied,8,1,true\n3,existing_slot,7,1,false\n4,applied,9,0,true\n\
             5,applied,10,0,true\n"
        )
    );
    let result = directory.query_json(ASSIGN_COMMAND);
    assert_eq!(result["applied_count"], 0);
    let expected = json!({
        "row": 2, "result": "existing_slot", "slot": 8, "provider": 1, "needs_acceptance": false
    });
    assert_eq!(result["rows"][0], expected);
    write_rows(&[(0, 1, "5")]);
    directory.assert_error(ASSIGN_COMMAND, "copy_number is 5, but the next copy");

    // The journal has the slots of a command whose output was lost, even if they are released.
    write_rows(&[(0, 4, ""), (1, 2, ""), (0, 5, ""), (0, 6, "")]);
    let named_command = format!("{ASSIGN_COMMAND} --csv --idempotency-key june");
    let table = directory.run_command(&named_command);
    directory.run_command("market release --slot 11");
    assert_eq!(directory.run_command(&named_command), table.replace("applied", "applied_earlier"));
}

#[test]
fn second_copy_of_a_stored_file_gets_its_own_slot_once() {
    let network = start_network(ProofScheme::Compact);
    let directory = &network.directory;
    directory.write_file("slots-0/second-customer", generate_contents(1));
    let index_command = "provider index slots-0 --provider 0";
    directory.write_file("slots.csv", directory.run_command(index_command));
    directory.assert_output(ASSIGN_COMMAND, "Assigned slot 6");
    directory.assert_output(ASSIGN_COMMAND, "existing_slot    6");
    assert_eq!(directory.run_command(index_command).lines().count(), 1);
}

#[test]
fn move_to_the_owner_reports_no_offer() {
    let network = start_network(ProofScheme::Token);
    let (directory, command) = (&network.directory, "market move --from-csv moves.csv");
    directory.write_file("moves.csv", "slot,provider\n0,0\n3,1\n");
    assert_eq!(directory.query_json(command)["needs_acceptance"], false);
    let text = directory.run_command(command);
    assert!(text.contains("2 rows make no offer") && !text.contains("pending"), "{text}");
    assert_eq!(
        directory.query_json("market move --slot 0 --provider 0")["needs_acceptance"],
        false
    );
    directory.write_file("moves.csv", "slot,provider\n0,0\n3,0\n");
    directory.assert_output(&format!("{command} --csv"), "2,applied,0,0,false\n3,applied,3,0,true");
}

#[test]
fn move_to_the_owner_needs_no_further_collateral() {
    let network = crate::network::Network::start_with(ProofScheme::Token, |config| {
        config.parameters.period_rounds = 72_000;
        config.parameters.slash_amount = proofledger_types::testnet::INITIAL_COLLATERAL / 3;
    });
    for (slot, has_warning) in [(0, false), (3, true)] {
        let command = format!("market move --slot {slot} --provider 0");
        let output = network.directory.build_command(&command).output().unwrap();
        let diagnostics = String::from_utf8(output.stderr).unwrap();
        assert_eq!(diagnostics.contains("to accept all its offers"), has_warning, "{diagnostics}");
    }
}

#[test]
fn errors_have_a_code_under_json() {
    let network = start_network(ProofScheme::Token);
    let (directory, commitment) = (&network.directory, Digest::default());
    let table = format!("provider,commitment,size_bytes\n0,{commitment},{}\n", u64::MAX);
    directory.write_file("slots.csv", table);
    let single = format!("market assign --provider 0 --commitment {commitment} --size-bytes");
    for (command, code, expected) in [
        (ASSIGN_COMMAND, "invalid_input", "row 2: size_bytes is 18446744073709551615"),
        (&format!("{single} {}", u64::MAX), "invalid_arguments", "a slot has at most"),
        ("market release --slot 6", "invalid_input", "slot 6 does not exist"),
        ("market release --from-csv absent.csv", "io_error", "absent.csv"),
        ("market cancel-upgrade", "rejected", "no upgrade is scheduled"),
        ("slot 6", "not_found", "slot 6 does not exist"),
        ("provider slots --provider 2", "not_found", "provider 2 is not registered"),
        ("status --genesis slots.csv", "invalid_input", "cannot read the genesis file"),
        ("status --unknown", "invalid_arguments", "--unknown"),
    ] {
        let error = directory.query_error(command);
        assert_eq!(error["code"], code, "{command}: {error}");
        assert_contains(error["message"].as_str().unwrap(), expected);
    }
    assert_eq!(directory.query_error("market cancel-upgrade")["reason"], "no_scheduled_upgrade");

    let other_directory = WorkingDirectory::new();
    other_directory.write_file("genesis.json", directory.read_file("genesis.json"));
    drop(network);
    assert_eq!(other_directory.query_error("slot 0")["code"], "unavailable");
}
