//! `provider drain`.

use std::fs;
use std::os::unix::fs::symlink;

use proofledger_types::*;

use super::disks::{index_files, start_agent, start_network_of_files};
use super::fetch_metric;
use super::hints::{LARGE_BYTES, format_offer, generate_file, wait_for_responses};
use crate::harness::assert_contains;
use crate::network::Network;

const DRAIN_COMMAND: &str = "provider drain slots-0/old --provider 0 --slot-directory slots-0 \
                             --slot-directory intact --state-directory state-0";

/// The files are indexed in `slots-0/old`, and the first period does not end.
fn start_network(file_count: u32, size_bytes: usize) -> Network {
    let files = (0..file_count).map(|slot| {
        (ProviderId(0), format!("slots-0/old/{slot}.tar"), generate_file(slot, size_bytes))
    });
    let network = start_network_of_files(files, ProofScheme::Compact, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (36_000, 400);
    });
    fs::create_dir(network.directory.get_path("intact")).unwrap();
    index_files(&network);
    network
}

/// Runs `DRAIN_COMMAND`, and asserts that it names exactly `expected_slots`, with its exit code.
#[track_caller]
fn assert_remaining_slots(network: &Network, expected_slots: &[u64]) {
    let mut command = network.directory.build_command(&format!("{DRAIN_COMMAND} --json"));
    let output = command.output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let faults = report["faults"].as_array().unwrap();
    let slots = Vec::from_iter(faults.iter().map(|fault| fault["slot"].as_u64().unwrap()));
    assert_eq!(slots, expected_slots, "{report}");
    assert_eq!(output.status.code(), Some((!slots.is_empty()).into()));
}

/// No file of the slots' size can be listed afterwards, so a search would find nothing.
#[test]
fn copies_with_new_names_need_no_search_after_a_drain() {
    const FILE_COUNT: u32 = 40;
    let network = start_network(FILE_COUNT, LARGE_BYTES);
    let directory = &network.directory;
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    let write_copy = |slot, contents| {
        directory.write_file(&format!("intact/unlisted/copy-{}", 1000 - slot), contents);
    };
    (1..FILE_COUNT).for_each(|slot| write_copy(slot, generate_file(slot, LARGE_BYTES)));
    // Neither a fingerprint nor most proofs would show this damage.
    let mut damaged = generate_file(7, LARGE_BYTES);
    damaged[5000] ^= 1;
    write_copy(7, damaged);
    assert_remaining_slots(&network, &[0, 7]);
    directory.assert_error(DRAIN_COMMAND, "keep slots-0/old: 2 slots have no intact file outside");

    [0, 7].into_iter().for_each(|slot| write_copy(slot, generate_file(slot, LARGE_BYTES)));
    assert_remaining_slots(&network, &[]);
    directory.write_file("hang-listing", "");
    fs::remove_dir_all(directory.get_path("slots-0/old")).unwrap();
    wait_for_responses(&network, &[0, 7, 20, 39]);
    assert_eq!(fetch_metric(&agent, "hashed_bytes_total"), 0);
}

#[test]
fn links_into_the_drained_directory_are_no_copies() {
    let network = start_network(6, 1000);
    let directory = &network.directory;
    let get_path = |name: &str| directory.get_path(name);
    symlink("../slots-0/old/0.tar", get_path("intact/relative")).unwrap();
    fs::hard_link(get_path("slots-0/old/1.tar"), get_path("intact/hard")).unwrap();
    // A name that the search skips.
    fs::rename(get_path("slots-0/old/2.tar"), get_path("slots-0/old/.hidden")).unwrap();
    symlink(get_path("slots-0/old/.hidden"), get_path("intact/hidden")).unwrap();
    // The file is elsewhere, but a link in the directory leads to it.
    for slot in [3, 4] {
        let name = format!("slots-0/old/{slot}.tar");
        let target = if slot == 3 { "outside" } else { "intact/moved" };
        fs::rename(get_path(&name), get_path(target)).unwrap();
        symlink(get_path(target), get_path(&name)).unwrap();
    }
    symlink(get_path("slots-0/old/3.tar"), get_path("intact/chain")).unwrap();
    symlink("old", get_path("slots-0/alias")).unwrap();
    assert_remaining_slots(&network, &[0, 1, 2, 3, 5]);
}

/// A hard link has the inode of the original, as a bind mount has.
#[test]
fn files_below_names_that_the_daemon_skips_are_part_of_the_drained_directory() {
    let network = start_network(2, 1000);
    let get_path = |name: &str| network.directory.get_path(name);
    for (slot, name) in [".data", "lost+found"].into_iter().enumerate() {
        let moved_path = get_path(&format!("slots-0/old/{name}/{slot}.tar"));
        fs::create_dir(moved_path.parent().unwrap()).unwrap();
        fs::rename(get_path(&format!("slots-0/old/{slot}.tar")), &moved_path).unwrap();
        fs::hard_link(moved_path, get_path(&format!("intact/{slot}.tar"))).unwrap();
    }
    assert_remaining_slots(&network, &[0, 1]);
}

/// The daemon can accept an offer at any time, and would then owe a deleted file.
#[test]
fn pending_offer_needs_a_copy_only_if_the_directory_has_its_file() {
    let network = start_network(1, 1000);
    let directory = &network.directory;
    directory.write_file("intact/0", generate_file(0, 1000));
    directory.write_file("slots-0/old/offered", generate_file(1, 1000));
    for seed in [1, 2] {
        directory.run_command(&format_offer(ProofScheme::Compact, &generate_file(seed, 1000), 0));
    }
    assert_remaining_slots(&network, &[1]);
    directory.write_file("intact/offered", generate_file(1, 1000));
    assert_remaining_slots(&network, &[]);
}

#[test]
fn drain_refuses_an_absent_directory_and_one_with_receipts() {
    let network = start_network(1, 1000);
    let directory = &network.directory;
    directory.write_file("intact/0", generate_file(0, 1000));
    directory.assert_error(&DRAIN_COMMAND.replace("/old", "/odl"), "cannot read slots-0/odl");
    directory.assert_error(&DRAIN_COMMAND.replace("slots-0/old", "."), "state-0 is inside .");
    directory.write_file("slots-0/old/.proofledger/receipts-v1/0000000000.jsonl", "");
    directory.assert_error(DRAIN_COMMAND, "holds receipts");
    let command = DRAIN_COMMAND.replace("--state-directory state-0", "");
    let output = directory.build_command(&command).output().unwrap();
    assert_contains(str::from_utf8(&output.stderr).unwrap(), "--state-directory");
}
