//! The daemon and its commands with tuple commitments.

use std::collections::HashMap;
use std::fs;

use proofledger_types::*;

use super::disks::assert_challenge_is_answered;
use super::fetch_metric;
use super::hints::generate_file;
use super::limits::{METRICS_OPTION, assert_slot_counts, offer_slots};
use crate::harness::{WorkingDirectory, assert_contains, wait_until};
use crate::network::Network;

const FILE_BYTES: usize = 1_100_000;
const INDEX_COMMAND: &str = "provider index slots-0 --provider 0";
const TUPLE_OPTION: &str = "--commitment-kind tuple";
const UNPROTECTED_MESSAGE: &str = "cannot store the summary of the tuple tree";
const SCRUB_COMMAND: &str = "provider scrub --provider 0 --slot-directory slots-0";

fn read_rows(directory: &WorkingDirectory, command: &str) -> Vec<HashMap<String, String>> {
    let table = directory.run_command(command);
    directory.write_file("rows.csv", &table);
    csv::Reader::from_reader(table.as_bytes()).deserialize().map(Result::unwrap).collect()
}

fn compute_tuple_content(bytes: &[u8]) -> SlotContent {
    let (kind, file) = (compact::CommitmentKind::Tuple, std::io::Cursor::new(bytes));
    ProofScheme::Compact.compute_content_and_header(kind, file).unwrap().0
}

/// Slot 0 of genesis has the tuple commitment of `slots-0/0`.
fn start_network() -> Network {
    let files = [(ProviderId(0), "slots-0/0".into(), generate_file(0, FILE_BYTES))].into_iter();
    let compute_content = |_, bytes: &[u8]| compute_tuple_content(bytes);
    Network::start_with_contents(ProofScheme::Compact, files, compute_content, |config| {
        config.parameters.period_rounds = 100
    })
}

/// Returns the bytes that a daemon with an empty state directory hashes for its first proof.
fn prove_without_state(network: &Network) -> u64 {
    drop(fs::remove_dir_all(network.directory.get_path("state-0")));
    let mut agent = network.start_agent(0, METRICS_OPTION);
    agent.wait_for_output("confirms every proof");
    fetch_metric(&agent, "hashed_bytes_total")
}

/// The daemon rebuilds the lost tree in the background, after the proof.
#[track_caller]
fn assert_no_tuple_tree_precedes_the_proof(network: &Network) {
    let hashed_bytes = prove_without_state(network);
    assert!([0, 23 * FILE_BYTES as u64].contains(&hashed_bytes), "{hashed_bytes} bytes");
}

#[test]
fn indexed_genesis_slot_survives_the_loss_of_the_state_directory() {
    for options in ["", "--state-directory state-0"] {
        let network = start_network();
        network.directory.run_command(&format!("{INDEX_COMMAND} --all {TUPLE_OPTION} {options}"));
        assert_no_tuple_tree_precedes_the_proof(&network);
    }
}

#[test]
fn index_and_drain_fail_for_a_summary_that_they_cannot_protect() {
    let network = start_network();
    let directory = &network.directory;
    let index_command = format!("{INDEX_COMMAND} --all {TUPLE_OPTION} --state-directory state-0");
    directory.write_file("slots-0/.proofledger", "not a directory");
    directory.assert_error(&index_command, UNPROTECTED_MESSAGE);

    fs::rename(directory.get_path("slots-0"), directory.get_path("old")).unwrap();
    directory.write_file("slots-0/copy", generate_file(0, FILE_BYTES));
    directory.write_file("slots-0/.proofledger", "not a directory");
    fs::remove_file(directory.get_path("old/.proofledger")).unwrap();
    // The drained directory would accept the summary.
    let drain_command = "provider drain old --provider 0 --slot-directory old \
                         --slot-directory slots-0 --state-directory state-0";
    let output = directory.build_command(drain_command).output().unwrap();
    assert_contains(str::from_utf8(&output.stdout).unwrap(), "slot 0 is unprotected");
    assert_eq!(output.status.code(), Some(1));

    fs::remove_file(directory.get_path("slots-0/.proofledger")).unwrap();
    directory.run_command(drain_command);
    fs::remove_dir_all(directory.get_path("old")).unwrap();
    assert_no_tuple_tree_precedes_the_proof(&network);
}

#[test]
fn tuple_offer_is_declined_until_its_summary_can_be_protected() {
    let network = start_network();
    let directory = &network.directory;
    directory.write_file("slots-0/.proofledger", "not a directory");
    let mut agent = network.start_agent(0, METRICS_OPTION);
    agent.wait_for_output("confirms every proof");
    directory.write_file("slots-0/offered", generate_file(1, FILE_BYTES));
    offer_slots(&network, 1, &[compute_tuple_content(&generate_file(1, FILE_BYTES))]);
    assert_slot_counts(&network, &agent, 1, 1);
    let command = "provider status --provider 0 --state-directory state-0";
    wait_until(|| directory.run_command(command).contains(UNPROTECTED_MESSAGE));
    assert_eq!(fetch_metric(&agent, "unprotected_summaries"), 1, "only slot 0 is owed");

    fs::remove_file(directory.get_path("slots-0/.proofledger")).unwrap();
    assert_slot_counts(&network, &agent, 2, 0);
    wait_until(|| fetch_metric(&agent, "unprotected_summaries") == 0);
}

#[test]
fn commands_print_the_tuple_commitment_only_on_request() {
    let directory = WorkingDirectory::new();
    directory.write_file("slots-0/large", generate_file(0, FILE_BYTES));
    directory.write_file("slots-0/small", "small");
    let owner =
        read_rows(&directory, "commitment slots-0/large slots-0/small --commitment-kind tuple");
    assert_eq!(owner[0]["commitment"], owner[0]["tuple_commitment"]);
    assert_ne!(owner[0]["commitment"], owner[0]["keyed_commitment"]);
    assert_eq!(owner[1]["commitment"], owner[1]["keyed_commitment"]);
    assert_eq!(owner[1]["tuple_commitment"], "");
    let keyed = read_rows(&directory, "commitment slots-0/large");
    assert_eq!((keyed[0].len(), &keyed[0]["commitment"]), (5, &owner[0]["keyed_commitment"]));

    // The second run with a state directory takes the stored trees.
    for options in ["", "--state-directory state", "--state-directory state"] {
        let rows = read_rows(&directory, &format!("{INDEX_COMMAND} {TUPLE_OPTION} {options}"));
        for column in ["keyed_commitment", "tuple_commitment"] {
            assert_eq!(
                [&rows[0][column], &rows[1][column]],
                [&owner[0][column], &owner[1][column]]
            );
        }
    }
    let rows = read_rows(&directory, INDEX_COMMAND);
    assert!(!rows[0].contains_key("tuple_commitment"));
}

#[test]
fn tuple_slot_replaces_a_keyed_one_and_no_file_gets_a_further_slot() {
    let network = start_network();
    let directory = &network.directory;
    let mut agent = network.start_agent(0, METRICS_OPTION);
    agent.wait_for_output("confirms every proof");
    directory.write_file("slots-0/earlier", generate_file(1, FILE_BYTES));
    let owner =
        read_rows(directory, &format!("commitment slots-0/0 slots-0/earlier {TUPLE_OPTION}"));
    let get_content = |row: &HashMap<String, String>| SlotContent {
        commitment: row["keyed_commitment"].parse().unwrap(),
        size_bytes: FILE_BYTES as u64,
    };
    // Slot 0 has the tuple commitment of the first file, so its keyed one replaces nothing.
    offer_slots(&network, 1, &[get_content(&owner[0]), get_content(&owner[1])]);
    assert_slot_counts(&network, &agent, 2, 1);
    assert!(read_rows(directory, INDEX_COMMAND).is_empty());
    read_rows(directory, &format!("{INDEX_COMMAND} --all {TUPLE_OPTION}"));
    directory.assert_output("market assign --from-csv rows.csv", "Applied 0 operations");

    let options = "--all --proof-scheme compact --commitment-kind tuple";
    read_rows(directory, &format!("{INDEX_COMMAND} {options}"));
    directory.assert_output("market assign --from-csv rows.csv", "Assigned slot 3");
    assert_eq!(directory.query_json("slot 3")["content"]["commitment"], owner[1]["commitment"]);
    assert_slot_counts(&network, &agent, 3, 1);
    [2, 3].into_iter().for_each(|slot| assert_challenge_is_answered(&network, slot));
    assert_eq!(network.collect_slashes(fetch_metric(&agent, "period") as Period), []);

    // With the stored trees, and without them.
    let scrub_commands =
        [format!("{SCRUB_COMMAND} --state-directory state-0"), SCRUB_COMMAND.into()];
    scrub_commands.iter().for_each(|it| directory.assert_output(it, "3 of 3 slots are intact"));

    directory.write_file("slots-0/second-copy", generate_file(1, FILE_BYTES));
    directory.write_file("slots-0/third-copy", generate_file(1, FILE_BYTES));
    assert_eq!(read_rows(directory, &format!("{INDEX_COMMAND} {TUPLE_OPTION}")).len(), 1);
    directory.assert_output("market assign --from-csv rows.csv", "Assigned slot 4");

    let mut contents = generate_file(0, FILE_BYTES);
    contents[..FILE_BYTES / 2].fill(0);
    directory.write_file("slots-0/0", contents);
    for command in &scrub_commands {
        let output = directory.build_command(command).output().unwrap();
        assert_contains(str::from_utf8(&output.stdout).unwrap(), "slot 0 is damaged");
    }
    agent.wait_for_output("is certified as missing");
}
