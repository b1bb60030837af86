//! Files that are moved, copied and downloaded while they are owed or offered.

use std::fs;
use std::io::Write;
use std::time::Duration;

use proofledger_types::*;

use super::disks::{
    assert_challenge_is_answered, fetch_period, index_files, list_missing_slots, start_agent,
    start_network_of_files,
};
use super::fetch_metric;
use crate::harness::{assert_contains, wait_until};
use crate::network::{Network, generate_contents};

const SCHEMES: [ProofScheme; 2] = [ProofScheme::Merkle, ProofScheme::Compact];
const FILE_COUNT: u32 = 8;

fn generate_large_contents(slot: u32) -> Vec<u8> {
    generate_contents(slot)[..20_000].repeat(200)
}

/// Its files have one size, and are indexed. From then on, none can be read in full.
fn start_network_without_long_reads(scheme: ProofScheme) -> Network {
    let files = (0..FILE_COUNT).map(|slot| {
        (ProviderId(0), format!("slots-0/faulty-old/{slot}.tar"), generate_large_contents(slot))
    });
    let network =
        start_network_of_files(files, scheme, |parameters| parameters.period_rounds = 100);
    fs::create_dir(network.directory.get_path("intact")).unwrap();
    index_files(&network);
    network.directory.write_file("stop-long-reads", "");
    network
}

#[test]
fn files_that_move_to_another_disk_cost_no_deadline() {
    for scheme in SCHEMES {
        let network = start_network_without_long_reads(scheme);
        let mut agent = start_agent(&network);
        agent.wait_for_output("confirms every proof");
        for slot in 0..FILE_COUNT {
            let name = if slot % 2 == 0 { format!("{slot}.tar") } else { format!("copy-{slot}") };
            network
                .directory
                .write_file(&format!("intact/faulty-new/{name}"), generate_large_contents(slot));
        }
        fs::remove_dir_all(network.directory.get_path("slots-0/faulty-old")).unwrap();
        assert_challenge_is_answered(&network, 1);
        assert!(list_missing_slots(&network, fetch_period(&agent) + 1).is_empty());
        assert_eq!(fetch_metric(&agent, "hashed_bytes_total"), 0);
    }
}

/// The other slot has its proof, so no request shows that its file has been replaced.
#[test]
fn file_that_takes_the_name_of_a_proved_file_answers_its_challenge() {
    for (scheme, size_bytes) in
        SCHEMES.into_iter().flat_map(|scheme| [(scheme, 20_000), (scheme, 4_000_000)])
    {
        let files = (0..2).map(|slot| {
            let contents = generate_large_contents(slot)[slot as usize..size_bytes].to_vec();
            (ProviderId(0), format!("slots-0/faulty/{slot}.tar"), contents)
        });
        let network = start_network_of_files(files, scheme, |parameters| {
            (parameters.period_rounds, parameters.response_window_rounds) = (36_000, 300);
        });
        let get_path = |name| network.directory.get_path(&format!("slots-0/faulty/{name}.tar"));
        fs::create_dir(network.directory.get_path("intact")).unwrap();
        index_files(&network);
        network.directory.write_file("stop-long-reads", "");
        let mut agent = start_agent(&network);
        agent.wait_for_output("confirms every proof");
        for (from, to) in [(1, 2), (0, 1), (2, 0)] {
            fs::rename(get_path(from), get_path(to)).unwrap();
        }
        assert_challenge_is_answered(&network, 0);
    }
}

/// The first certificate is late, which moves the deadline from round 160 to about round 280.
#[test]
fn file_that_returns_while_the_deadline_is_postponed_is_proved() {
    let network = Network::start_with(ProofScheme::Compact, |config| {
        config.parameters.checkpoint_interval_rounds = 140;
    });
    let directory = &network.directory;
    fs::remove_file(directory.get_path("slots-0/1")).unwrap();
    let mut agent = network.start_agent(0, "");
    agent.wait_for_output("found no file");
    wait_until(|| {
        directory.query_json("status --validator 0")["ledger"]["commit_round"].as_u64() > Some(180)
    });
    directory.write_file("slots-0/restored", generate_contents(1));
    assert_eq!(list_missing_slots(&network, 0), [3, 4, 5]);
}

#[test]
fn damaged_copies_and_trees_cost_no_deadline() {
    for scheme in SCHEMES {
        let network = start_network_without_long_reads(scheme);
        let directory = &network.directory;
        for slot in 0..FILE_COUNT / 2 {
            let mut contents = generate_large_contents(slot);
            directory.write_file(&format!("intact/faulty-new/{slot}.tar"), &contents);
            contents[1024..3_900_000].fill(0);
            directory.write_file(&format!("slots-0/faulty-old/{slot}.tar"), contents);
        }
        for entry in fs::read_dir(directory.get_path("state-0/trees-v1")).unwrap() {
            fs::write(entry.unwrap().path(), "damaged").unwrap();
        }
        let agent = start_agent(&network);
        assert!(list_missing_slots(&network, fetch_period(&agent) + 1).is_empty());
        assert_challenge_is_answered(&network, 0);

        fs::remove_file(directory.get_path("stop-long-reads")).unwrap();
        wait_until(|| {
            let mut entries =
                fs::read_dir(directory.get_path("state-0/trees-v1")).unwrap().flatten();
            entries.all(|entry| entry.metadata().is_ok_and(|metadata| metadata.len() > 1000))
        });
    }
}

#[test]
fn preallocated_download_is_hashed_a_few_times_and_leaves_one_tree() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 36_000);
    let (directory, contents) = (&network.directory, generate_large_contents(6));
    directory.write_file("source/archive.tar", &contents);
    directory.write_file("offer.csv", directory.run_command("provider index source --provider 0"));
    let mut agent = network.start_agent(0, "--metrics-address 127.0.0.1:0");
    agent.wait_for_output("confirms every proof");
    directory.run_command("market assign --from-csv offer.csv");
    agent.wait_for_output("offered: slots 6");

    let mut file = fs::File::create(directory.get_path("slots-0/archive.tar")).unwrap();
    file.set_len(contents.len() as u64).unwrap();
    // The longer pauses let a hash finish.
    for (index, block) in contents.chunks(contents.len() / 100).enumerate() {
        file.write_all(block).unwrap();
        std::thread::sleep(Duration::from_millis(if index % 20 == 0 { 1500 } else { 30 }));
    }
    agent.wait_for_output("accepted, and owed");
    let count_files = |name| fs::read_dir(directory.get_path(name)).unwrap().count();
    wait_until(|| {
        directory.get_path(&format!("state-0/trees-v1/{}", Digest::hash_bytes(&contents))).exists()
    });
    assert_eq!(["state-0/trees-v1", "state-0/summaries-v1"].map(count_files), [3 + 1, 1]);
    assert!(fetch_metric(&agent, "hashed_bytes_total") < 5 * contents.len() as u64);
}

#[test]
fn scrub_judges_only_its_directories_and_the_daemon_names_a_file_outside() {
    let network = Network::start(ProofScheme::Merkle);
    let directory = &network.directory;
    for slot in 0..3 {
        directory.write_file(&format!("old-disk/{slot}.tar"), generate_contents(slot));
    }
    directory.run_command("provider index old-disk --provider 0 --state-directory state --all");
    directory.write_file("new-disk/0.tar", generate_contents(0));
    directory.write_file("new-disk/1.tar", &generate_contents(1)[..100]);
    let options = "--provider 0 --slot-directory new-disk --state-directory state";
    let output = directory.build_command(&format!("provider scrub {options}")).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    for expected in [
        "slot 1 is damaged",
        "new-disk/1.tar: it has 100 bytes",
        "slot 2 is missing",
        "1 of 3 slots",
    ] {
        assert_contains(str::from_utf8(&output.stdout).unwrap(), expected);
    }

    let mut agent =
        directory.spawn_command(&format!("provider run --key provider-0.key {options}"));
    agent.wait_for_output("confirms every proof");
    assert_contains(
        &agent.wait_for_output("proved from outside the slot directories"),
        "old-disk/",
    );
}
