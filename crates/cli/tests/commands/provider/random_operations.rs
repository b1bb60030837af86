//! Random file operations that always leave an intact copy of every slot.
//!
//! `OPERATION_SEED` and `OPERATION_PERIODS` select another run.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;

use proofledger_types::*;
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use super::disks::{fetch_period, start_agent, start_network_of_files};
use super::fetch_metric;
use super::hints::{
    LARGE_BYTES, assert_index_is_true, assert_verdict_is_answered, format_offer, generate_file,
    wait_for_responses, write_archived_file,
};
use crate::harness::{Process, wait_until};
use crate::network::Network;

const GENESIS_SLOT_COUNT: u32 = 6;
/// The faults apply to all of them, so their files have one inode number.
const DIRECTORIES: [&str; 3] = ["slots-0/faulty-a", "slots-0/faulty-b", "intact/faulty-c"];
const SCRUB_COMMAND: &str = "provider scrub --provider 0 --slot-directory slots-0 \
                             --slot-directory intact --state-directory state-0";

fn generate_slot_file(seed: u32) -> Vec<u8> {
    generate_file(seed, if seed.is_multiple_of(3) { 20_000 } else { LARGE_BYTES })
}

struct Scenario {
    network: Network,
    scheme: ProofScheme,
    agent: Process,
    rng: ChaCha8Rng,
    /// The seed of the contents and the name of the intact file, for each owed or accepted slot.
    files: Vec<(u32, String)>,
}

impl Scenario {
    /// Most names are the identifier of some slot.
    fn choose_free_name(&mut self) -> String {
        loop {
            let directory = DIRECTORIES.choose(&mut self.rng).unwrap();
            let prefix = ["", "", "part-"].choose(&mut self.rng).unwrap();
            let name = format!("{directory}/{prefix}{}", self.rng.random_range(0..16));
            if self.network.directory.get_path(&name).symlink_metadata().is_err() {
                return name;
            }
        }
    }

    fn rename_file(&self, from: &str, to: &str) {
        let directory = &self.network.directory;
        fs::rename(directory.get_path(from), directory.get_path(to)).unwrap();
    }

    /// Returns the slot of the file that it chose, if that is a slot of genesis.
    fn apply_operation(&mut self) -> Option<u32> {
        let [index, other_index] = [(); 2].map(|()| self.rng.random_range(0..self.files.len()));
        let ((seed, name), free_name) = (self.files[index].clone(), self.choose_free_name());
        let (directory, contents) = (&self.network.directory, generate_slot_file(seed));
        let operation = self.rng.random_range(0..11);
        println!("operation {operation}: file {seed} at {name}, and {free_name}");
        match operation {
            0 => {
                self.rename_file(&name, &free_name);
                self.files[index].1 = free_name;
            }
            1 => {
                write_archived_file(directory, &free_name, &contents);
                fs::remove_file(directory.get_path(&name)).unwrap();
                self.files[index].1 = free_name;
            }
            2 if index != other_index => {
                let other_name = std::mem::replace(&mut self.files[other_index].1, name.clone());
                for (from, to) in
                    [(&name, &free_name), (&other_name, &name), (&free_name, &other_name)]
                {
                    self.rename_file(from, to);
                }
                self.files[index].1 = other_name;
            }
            3 => {
                write_archived_file(directory, &free_name, &contents);
                write_archived_file(directory, &name, &generate_file(u32::MAX, contents.len()));
                self.files[index].1 = free_name;
            }
            4 => {
                let target = format!("faulty-outside/{}", self.rng.random::<u32>());
                write_archived_file(directory, &target, &contents);
                symlink(format!("../../{target}"), directory.get_path(&free_name)).unwrap();
                fs::remove_file(directory.get_path(&name)).unwrap();
                self.files[index].1 = free_name;
            }
            5 => drop(directory.run_command(&format_offer(self.scheme, &contents, 1))),
            6 if self.files.len() < 12 => {
                let seed = self.files.len() as u32;
                write_archived_file(directory, &free_name, &generate_slot_file(seed));
                directory.run_command(&format_offer(self.scheme, &generate_slot_file(seed), 0));
                self.files.push((seed, free_name));
                let expected = format!("{0} of {0} slots are intact", self.files.len());
                wait_until(|| {
                    directory.try_command(SCRUB_COMMAND).is_ok_and(|it| it.contains(&expected))
                });
            }
            7 => directory.write_file(["wrong-read", "wrong-second-read"][index % 2], ""),
            8 => {
                let name = ["trees-v1", "summaries-v1", "files-v1.jsonl"][other_index % 3];
                let path = directory.get_path("state-0").join(name);
                let entries = fs::read_dir(&path).into_iter().flatten().flatten();
                for path in entries.map(|entry| entry.path()).chain([path.clone()]) {
                    // A directory cannot be written, and the daemon may be removing a file.
                    let _ = fs::write(path, "damaged\n");
                }
            }
            9 => {
                self.agent.stop_with_signal([Signal::TERM, Signal::KILL][index % 2]);
                self.agent = start_agent(&self.network);
            }
            _ => self.check_commands(),
        }
        (seed < GENESIS_SLOT_COUNT).then_some(seed)
    }

    fn check_commands(&self) {
        let directory = &self.network.directory;
        for fault in ["wrong-read", "wrong-second-read"] {
            let _ = fs::remove_file(directory.get_path(fault));
        }
        assert_index_is_true(directory, self.scheme);
        directory.assert_output(SCRUB_COMMAND, &format!("{0} of {0} slots are", self.files.len()));
    }
}

fn check_random_operations(scheme: ProofScheme, default_seed: u64) {
    let get_variable = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let rng = ChaCha8Rng::seed_from_u64(get_variable("OPERATION_SEED").unwrap_or(default_seed));
    let period_count = get_variable("OPERATION_PERIODS").unwrap_or(2) as Period;
    let files: Vec<_> = (0..GENESIS_SLOT_COUNT)
        .map(|slot| (slot, format!("{}/{}", DIRECTORIES[0], slot + 1)))
        .collect();
    let slot_files =
        files.iter().map(|(seed, name)| (ProviderId(0), name.clone(), generate_slot_file(*seed)));
    let network = start_network_of_files(slot_files, scheme, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (300, 300);
    });
    let directory = &network.directory;
    DIRECTORIES.iter().for_each(|name| fs::create_dir_all(directory.get_path(name)).unwrap());
    files
        .iter()
        .for_each(|(seed, name)| write_archived_file(directory, name, &generate_slot_file(*seed)));
    directory.write_file("equal-inodes", "");
    directory.run_command(
        "provider index slots-0 --provider 0 --state-directory state-0 --all --first-slot 0 \
         --proof-scheme merkle",
    );
    assert_index_is_true(directory, scheme);
    let agent = start_agent(&network);

    let mut scenario = Scenario { network, scheme, agent, rng, files };
    let mut challenges = Vec::new();
    while fetch_period(&scenario.agent) < period_count {
        let slots: BTreeSet<_> = (0..3).filter_map(|_| scenario.apply_operation()).collect();
        challenges.extend(wait_for_responses(&scenario.network, &Vec::from_iter(slots)));
    }
    scenario.check_commands();
    let Scenario { network, agent, .. } = &scenario;
    wait_until(|| fetch_metric(agent, "proved_slots") == fetch_metric(agent, "owed_slots"));
    assert_eq!(network.collect_slashes(period_count - 1), []);
    assert!(!challenges.is_empty());
    challenges.into_iter().for_each(|challenge| assert_verdict_is_answered(network, challenge));
}

#[test]
fn random_file_operations_cost_no_compact_slot() {
    check_random_operations(ProofScheme::Compact, 1);
}

#[test]
fn random_file_operations_cost_no_merkle_slot() {
    check_random_operations(ProofScheme::Merkle, 2);
}
