//! A daemon accepts only the offers that its operator's limits allow.

use std::fs;
use std::os::unix::fs::symlink;

use proofledger_types::*;
use rustix::process::Signal;

use super::disks::{fetch_period, list_missing_slots};
use super::fetch_metric;
use super::hints::{LARGE_BYTES, generate_file};
use crate::harness::{Process, wait_until};
use crate::network::Network;

pub const METRICS_OPTION: &str = "--metrics-address 127.0.0.1:0";

/// Provider 0 owes one slot for each of `files`, which are named by their index.
fn start_network(scheme: ProofScheme, files: &[Vec<u8>]) -> Network {
    let files = files.iter().enumerate();
    let files =
        files.map(|(slot, bytes)| (ProviderId(0), format!("slots-0/{slot}"), bytes.clone()));
    Network::start_with_files(scheme, files, |config| config.parameters.period_rounds = 100)
}

fn compute_content(scheme: ProofScheme, contents: &[u8]) -> SlotContent {
    scheme.compute_content(std::io::Cursor::new(contents)).unwrap()
}

pub fn offer_slots(network: &Network, first_slot: u32, contents: &[SlotContent]) {
    let mut table = String::from("slot,provider,commitment,size_bytes\n");
    for (slot, SlotContent { commitment, size_bytes }) in (first_slot..).zip(contents) {
        table += &format!("{slot},0,{commitment},{size_bytes}\n");
    }
    let name = format!("offers-{first_slot}.csv");
    network.directory.write_file(&name, table);
    network.directory.run_command(&format!("market assign --from-csv {name}"));
}

/// Waits until `agent` owes `owed_count` slots and declines `declined_count` offers, and asserts that
/// the next period changes neither.
pub fn assert_slot_counts(
    network: &Network,
    agent: &Process,
    owed_count: u64,
    declined_count: u64,
) {
    let fetch_counts = || ["owed_slots", "pending_offers"].map(|name| fetch_metric(agent, name));
    wait_until(|| {
        assert!(fetch_metric(agent, "owed_slots") <= owed_count, "too many slots are owed");
        fetch_counts() == [owed_count, declined_count]
            && fetch_metric(agent, "declined_offers") == declined_count
    });
    network.wait_for_deadline(fetch_period(agent));
    assert_eq!(fetch_counts(), [owed_count, declined_count]);
    assert_eq!(fetch_metric(agent, "accepted_offers"), 0);
}

#[test]
fn each_stored_copy_gets_one_slot_and_links_get_none() {
    let scheme = ProofScheme::Compact;
    let [owed, new] = [generate_file(0, LARGE_BYTES), generate_file(1, 1000)];
    let network = start_network(scheme, std::slice::from_ref(&owed));
    let directory = &network.directory;
    directory.write_file("slots-0/new", &new);
    fs::hard_link(directory.get_path("slots-0/new"), directory.get_path("slots-0/hard")).unwrap();
    symlink("0", directory.get_path("slots-0/symbolic")).unwrap();
    let mut agent = network.start_agent(0, METRICS_OPTION);
    agent.wait_for_output("confirms every proof");
    let contents = [&owed, &new].map(|contents| compute_content(scheme, contents));
    offer_slots(&network, 1, &contents.repeat(10));
    assert_slot_counts(&network, &agent, 2, 19);
    let reason = "slot number 2 with this content, but stored copies: 1";
    agent.wait_for_output(reason);
    let command = "provider status --provider 0 --state-directory state-0";
    wait_until(|| directory.run_command(command).contains(reason));

    directory.write_file("slots-0/second-copy", &owed);
    (0..5).for_each(|index| directory.write_file(&format!("slots-0/copy-{index}"), &new));
    assert_slot_counts(&network, &agent, 8, 13);

    agent.stop_with_signal(Signal::TERM);
    let mut agent = network.start_agent(0, &format!("{METRICS_OPTION} --max-slots-per-file 2"));
    agent.wait_for_output("period opened");
    assert_slot_counts(&network, &agent, 14, 7);
}

#[test]
fn unkeyed_commitment_gives_a_file_with_a_keyed_slot_no_second_one() {
    let network = start_network(ProofScheme::Compact, &[generate_file(0, 1000)]);
    let table = network.directory.run_command("commitment slots-0/0");
    let commitment = table.trim().rsplit(',').next().unwrap().parse().unwrap();
    let mut agent = network.start_agent(0, METRICS_OPTION);
    agent.wait_for_output("confirms every proof");
    offer_slots(&network, 1, &[SlotContent { commitment, size_bytes: 1000 }]);
    assert_slot_counts(&network, &agent, 1, 1);
}

#[test]
fn max_slots_limits_offers_and_no_limit_stops_the_proofs_of_owed_slots() {
    let scheme = ProofScheme::Merkle;
    let network = start_network(scheme, &[0, 0, 0].map(|seed| generate_file(seed, 1000)));
    let directory = &network.directory;
    for name in ["slots-0/1", "slots-0/2"] {
        fs::remove_file(directory.get_path(name)).unwrap();
    }
    let files = Vec::from_iter((1..=20).map(|seed| generate_file(seed, 1000)));
    for (index, contents) in files.iter().enumerate() {
        directory.write_file(&format!("slots-0/new-{index}"), contents);
    }
    // The first offer has no file, and takes none of the limit.
    let mut contents = vec![compute_content(scheme, b"absent")];
    contents.extend(files.iter().map(|contents| compute_content(scheme, contents)));
    offer_slots(&network, 3, &contents);

    let mut agent = network.start_agent(0, &format!("{METRICS_OPTION} --max-slots 0"));
    agent.wait_for_output("it owes or has accepted 3 slots, and --max-slots is 0");
    assert_slot_counts(&network, &agent, 3, 21);
    assert!(list_missing_slots(&network, fetch_period(&agent)).is_empty());

    agent.stop_with_signal(Signal::TERM);
    let mut agent = network.start_agent(0, &format!("{METRICS_OPTION} --max-slots 8"));
    agent.wait_for_output("period opened");
    assert_slot_counts(&network, &agent, 8, 16);
}
