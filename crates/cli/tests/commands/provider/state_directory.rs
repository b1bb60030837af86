//! A state directory that is renamed, replaced or deleted while the daemon runs.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use proofledger_types::*;
use rustix::process::{Pid, Signal, kill_process};

use super::disks::{
    fetch_period, index_files, list_missing_slots, start_agent, start_network_of_files,
};
use super::fetch_metric;
use super::hints::{LARGE_BYTES, generate_file, wait_for_responses};
use crate::harness::{Process, wait_until};
use crate::network::Network;

fn start_daemon() -> (Network, Process) {
    let files = [1000, LARGE_BYTES]
        .map(|size| (ProviderId(0), format!("slots-0/{size}.tar"), generate_file(0, size)));
    let network = start_network_of_files(files.into_iter(), ProofScheme::Compact, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (100, 200);
    });
    fs::create_dir(network.directory.get_path("intact")).unwrap();
    index_files(&network);
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    wait_until(|| fetch_metric(&agent, "tree_summaries") == 1);
    (network, agent)
}

/// Returns the contents of each file, and `None` for each directory.
fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let mut entries = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            entries.extend(read_tree(&path));
        }
        entries.insert(path.clone(), fs::read(path).ok());
    }
    entries
}

/// Writes the state of another daemon. A cleanup would delete its tree, and rewrite its catalog.
fn write_other_state(network: &Network) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let tree_name = format!("trees-v1/{}", Digest([1; 32]));
    for name in [&tree_name, "files-v1.jsonl", "offers-v1.json", "receipts-v1/0000000000.jsonl"] {
        network.directory.write_file(&format!("state-0/{name}"), "of another daemon\n");
    }
    read_tree(&network.directory.get_path("state-0"))
}

/// The daemon builds a response and a whole period's proofs.
fn assert_daemon_proves(network: &Network, agent: &Process) {
    let period = fetch_period(agent) + 1;
    wait_for_responses(network, &[1]);
    assert_eq!(list_missing_slots(network, period), [0; 0]);
}

fn count_receipt_bytes(state_directory: &Path) -> u64 {
    let entries = fs::read_dir(state_directory.join("certified-receipts-v1")).into_iter().flatten();
    entries.map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

#[test]
fn daemon_keeps_using_the_directory_that_it_locked() {
    let (network, mut agent) = start_daemon();
    let [location, renamed] = ["state-0", "renamed"].map(|name| network.directory.get_path(name));
    fs::rename(&location, &renamed).unwrap();
    let other_state = write_other_state(&network);
    let receipt_bytes = count_receipt_bytes(&renamed);
    assert_daemon_proves(&network, &agent);
    assert!(read_tree(&location) == other_state, "the daemon has written to the other directory");
    wait_until(|| count_receipt_bytes(&renamed) > receipt_bytes);
    agent.wait_for_output("keeps using the directory that it locked");
    let names = ["state_errors_total", "hashed_bytes_total"];
    assert_eq!(names.map(|name| fetch_metric(&agent, name)), [0, 0]);

    // Without the worker that holds the lock, nothing leads to the renamed directory.
    let processes = procfs::process::all_processes().unwrap().flatten();
    let mut stats = processes.filter_map(|process| process.stat().ok());
    let launcher = stats.find(|stat| stat.ppid == agent.get_pid().as_raw_pid()).unwrap();
    kill_process(Pid::from_raw(launcher.pid).unwrap(), Signal::KILL).unwrap();
    agent.wait_for_output("another directory is at this path now");
    assert_daemon_proves(&network, &agent);
    assert!(read_tree(&location) == other_state, "the daemon has written to the other directory");

    fs::remove_dir_all(&location).unwrap();
    let receipt_bytes = count_receipt_bytes(&renamed);
    wait_until(|| count_receipt_bytes(&location) > 0);
    assert_eq!(count_receipt_bytes(&renamed), receipt_bytes);
    assert_eq!(fetch_metric(&agent, "lost_receipts_total"), 0);
}

#[test]
fn deleted_directory_is_created_again_unless_another_has_its_path() {
    let (network, mut agent) = start_daemon();
    let [location, renamed] = ["state-0", "renamed"].map(|name| network.directory.get_path(name));
    fs::rename(&location, &renamed).unwrap();
    let other_state = write_other_state(&network);
    wait_until(|| fs::remove_dir_all(&renamed).is_ok());
    agent.wait_for_output("another directory is at this path now");
    assert_daemon_proves(&network, &agent);
    assert!(read_tree(&location) == other_state, "the daemon has written to the other directory");

    fs::rename(&location, &renamed).unwrap();
    wait_until(|| count_receipt_bytes(&location) > 0);
    network.start_agent(0, "").wait_for_output("another `provider run` is using it");
    assert_eq!(fetch_metric(&agent, "lost_receipts_total"), 0);
}
