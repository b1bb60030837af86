//! The check of a data directory against the records beside the key, and against its own stamp.

use std::path::{Path, PathBuf};
use std::time::Duration;

use proofledger_devnet::ValidatorProcess;
use proofledger_expected_failure::expect_failure;
use proofledger_types::{ProofScheme, Round, ValidatorId};
use serde_json::Value;

use crate::harness::{poll_condition, wait_until};
use crate::network::Network;

const STALE_WARNING: &str = "the data directory is stale";
const SIGNING_MESSAGE: &str = "signs on a backup";

fn start_network(round_interval_ms: u64) -> Network {
    Network::start_with(ProofScheme::Token, |config| {
        config.parameters.min_round_interval_ms = round_interval_ms;
        config.parameters.period_rounds = 40;
        config.parameters.response_window_rounds = 20;
    })
}

fn find_period_file(network: &mut Network, index: u16) -> PathBuf {
    find_key_record(network, index, "period")
}

fn find_key_record(network: &mut Network, index: u16, extension: &str) -> PathBuf {
    let config_file = network.devnet.get_validator(ValidatorId(index)).get_config_file();
    let find_file = || {
        let entries = config_file.with_file_name(".").read_dir().unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path());
        paths.find(|path| path.extension() == Some(extension.as_ref()))
    };
    wait_until(|| find_file().is_some());
    find_file().unwrap()
}

fn read_recorded_position(period_file: &Path) -> Value {
    let mut record: Value = serde_json::from_slice(&std::fs::read(period_file).unwrap()).unwrap();
    record["statement"]["position"].take()
}

fn read_recorded_period(period_file: &Path) -> u64 {
    read_recorded_position(period_file)["period"].as_u64().unwrap()
}

fn query_consensus_status(network: &Network, index: u16) -> Value {
    let status = network.directory.try_command(&format!("status --validator {index} --json"));
    status.map_or(Value::Null, |text| {
        serde_json::from_str::<Value>(&text).unwrap()["consensus"].take()
    })
}

/// Backs up every stopped validator as `cold`, with its record as `cold-N.record`, and runs them until
/// each has voted in a later period.
fn start_network_with_cold_backups() -> Network {
    let mut network = start_network(50);
    let period_files = [0, 1, 2, 3].map(|index| find_period_file(&mut network, index));
    kill_validators(&mut network);
    for (index, path) in period_files.iter().enumerate() {
        std::fs::copy(path, network.directory.get_path(&format!("cold-{index}.record"))).unwrap();
    }
    network.restart_all(|validator| validator.back_up_data("cold"));
    // The log can be one period ahead of the record.
    let period = period_files.iter().map(|path| read_recorded_period(path)).max().unwrap() + 1;
    wait_until(|| period_files.iter().all(|path| read_recorded_period(path) > period));
    network
}

fn kill_validators(network: &mut Network) {
    network.devnet.validators_mut().iter_mut().for_each(|validator| validator.kill().unwrap());
}

/// Leaves only the records with `extension` to reveal the backups. A snapshot of the data's volume keeps
/// the stamp valid, and an earlier release writes neither a stamp nor a `.position` record.
fn start_quorum_on_backups(network: &mut Network, extension: &str) {
    for index in 0..3 {
        let others = ["period", "position"].into_iter().filter(|&other| other != extension);
        others.for_each(|other| network.remove_key_records(index, other));
        let validator = network.devnet.get_validator(ValidatorId(index));
        validator.roll_back_data("cold").unwrap();
        std::fs::remove_file(validator.get_data_directory().join("creation.stamp")).unwrap();
        validator.start().unwrap();
    }
}

fn wait_for_operator(network: &Network) {
    for index in 0..3 {
        wait_until(|| {
            let status = query_consensus_status(network, index);
            assert_ne!(status["phase"], "ready", "validator {index} {SIGNING_MESSAGE}");
            status["phase"] == "recovering" && status["recovery_wait"]["reason"] == "operator"
        });
    }
}

#[test]
fn quorum_on_simultaneous_backups_waits_for_recover() {
    let mut network = start_network_with_cold_backups();
    kill_validators(&mut network);
    // A copy has another inode.
    let period_file = find_period_file(&mut network, 0);
    std::fs::copy(&period_file, period_file.with_extension("copy")).unwrap();
    std::fs::rename(period_file.with_extension("copy"), period_file).unwrap();
    start_quorum_on_backups(&mut network, "period");
    wait_for_operator(&network);

    // The directory keeps the result, because a catch-up can pass the record before recovery ends.
    for index in 0..3 {
        network.devnet.get_validator(ValidatorId(index)).kill().unwrap();
        network.remove_key_records(index, "period");
    }
    network.devnet.validators_mut()[..3].iter_mut().for_each(|it| it.start().unwrap());
    wait_for_operator(&network);
    network.recover_with(|validator| validator.kill());
}

/// A validator that has joined a recovery without its bundle has no `.restart` record.
#[test]
fn period_record_alone_reveals_backups_of_an_earlier_generation() {
    let mut network = start_network_with_cold_backups();
    network.recover_with(|validator| validator.kill());
    for index in 0..3 {
        let period_file = find_period_file(&mut network, index);
        wait_until(|| read_recorded_position(&period_file)["generation"] == 1);
    }
    kill_validators(&mut network);
    (0..3).for_each(|index| network.remove_key_records(index, "restart"));
    start_quorum_on_backups(&mut network, "period");
    wait_for_operator(&network);
}

/// Backs up every validator as `cold`, with its records, runs them further in the same period, and kills them.
fn start_network_with_recent_backups() -> Network {
    let mut network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 36_000);
    (0..4).for_each(|index| drop(find_period_file(&mut network, index)));
    kill_validators(&mut network);
    for index in 0..4 {
        let path = find_key_record(&mut network, index, "position");
        std::fs::copy(&path, path.with_extension("cold")).unwrap();
    }
    network.restart_all(|validator| validator.back_up_data("cold"));
    let round = network.directory.query_json("certificate")["checkpoint"]["round"].as_u64();
    network.wait_for_round(Round(round.unwrap() + 30));
    kill_validators(&mut network);
    network
}

fn restore_position_record(network: &mut Network, index: u16) {
    let path = find_key_record(network, index, "position");
    std::fs::copy(path.with_extension("cold"), path).unwrap();
}

#[test]
fn quorum_on_backups_of_the_recorded_period_waits_for_recover() {
    let mut network = start_network_with_recent_backups();
    start_quorum_on_backups(&mut network, "position");
    wait_for_operator(&network);
    network.recover_with(|validator| validator.kill());
}

#[test]
fn quorum_that_is_restored_with_its_records_or_without_any_waits_for_recover() {
    let mut network = start_network_with_recent_backups();
    (0..2).for_each(|index| restore_position_record(&mut network, index));
    ["period", "position"].iter().for_each(|extension| network.remove_key_records(2, extension));
    for index in 0..3 {
        let validator = network.devnet.get_validator(ValidatorId(index));
        let directory = validator.get_data_directory();
        let replaced = directory.with_extension("replaced");
        std::fs::hard_link(directory.join("creation.stamp"), &replaced).unwrap();
        validator.roll_back_data("cold").unwrap();
        // `cp` over the existing files keeps their creation times.
        if index == 0 {
            std::fs::copy(directory.join("creation.stamp"), &replaced).unwrap();
            std::fs::rename(replaced, directory.join("creation.stamp")).unwrap();
        }
        validator.start().unwrap();
    }
    wait_for_operator(&network);
    // A start does not make a copy the original.
    kill_validators(&mut network);
    network.devnet.validators_mut()[..3].iter_mut().for_each(|it| it.start().unwrap());
    wait_for_operator(&network);
    network.recover_with(|validator| validator.kill());
}

/// An image of a whole machine keeps every creation time, for which the missing stamp stands.
#[test]
fn known_issue_quorum_on_images_of_whole_machines_signs_again() {
    let mut network = start_network_with_recent_backups();
    (0..3).for_each(|index| restore_position_record(&mut network, index));
    start_quorum_on_backups(&mut network, "position");
    expect_failure(SIGNING_MESSAGE, || wait_for_operator(&network));
}

#[test]
fn daemon_reports_a_second_history() {
    let mut network = Network::start(ProofScheme::Token);
    network.restart_all(|validator| validator.back_up_data("early"));
    let period = network.directory.query_json("status")["ledger"]["period"].as_u64().unwrap();
    let mut agent = network.start_agent(0, "");
    let output = agent.wait_for_output(&format!("confirms every proof period={}", period + 1));
    assert!(!output.contains("FORK"), "{output}");
    network.fork_from_backup("early");
    agent.wait_for_output("FORK: the validators have certified two histories");
}

#[test]
fn moved_directories_continue_once_their_stamps_are_deleted() {
    let mut network = start_network(50);
    kill_validators(&mut network);
    for validator in network.devnet.validators_mut() {
        validator.back_up_data("moved").and_then(|()| validator.roll_back_data("moved")).unwrap();
        validator.start().unwrap();
    }
    wait_for_operator(&network);
    // The last one recovers from the others instead.
    network.restart_all(|validator| match validator.index() {
        ValidatorId(3) => Ok(()),
        _ => Ok(std::fs::remove_file(validator.get_data_directory().join("creation.stamp"))?),
    });
    // Its own block shows that the end of its recovery is synced.
    let round = network.directory.query_json("status")["consensus"]["round"].as_u64();
    wait_until(|| {
        let response = network.fetch_response(0, "/v1/validators");
        let peers = response.split_once("\r\n\r\n").unwrap().1;
        serde_json::from_str::<Value>(peers).unwrap()[3]["round"].as_u64() > round
    });
    kill_validators(&mut network);
    network.devnet.validators_mut()[1..].iter_mut().for_each(|it| it.start().unwrap());
    network.wait_for_readiness(3, "200 OK");
}

/// The volumes are mounted late, and the records are then lost, torn or old, as after a power loss.
#[test]
fn start_of_all_on_empty_mount_points_leaves_their_directories_current() {
    let mut network = start_network_with_recent_backups();
    for validator in network.devnet.validators_mut() {
        let directory = validator.get_data_directory();
        std::fs::rename(&directory, directory.with_extension("volume")).unwrap();
        validator.start().unwrap();
    }
    wait_for_operator(&network);
    kill_validators(&mut network);
    let mount_volume = |validator: &mut ValidatorProcess| {
        let directory = validator.get_data_directory();
        validator.wipe_data()?;
        Ok(std::fs::rename(directory.with_extension("volume"), directory)?)
    };
    network.restart_all(mount_volume);

    kill_validators(&mut network);
    restore_position_record(&mut network, 0);
    network.remove_key_records(1, "position");
    for (index, byte) in [(2, 0), (3, 0xff)] {
        let path = find_key_record(&mut network, index, "position");
        std::fs::write(&path, vec![byte; path.metadata().unwrap().len() as usize]).unwrap();
    }
    network.restart_all(|_| Ok(()));
}

/// A crash after the log's sync and before the record's leaves that state. A link keeps the inode.
#[test]
fn record_covers_the_votes_that_a_start_replays() {
    let mut network = start_network(50);
    let period_file = find_period_file(&mut network, 0);
    let link = period_file.with_extension("link");
    wait_until(|| std::fs::hard_link(&period_file, &link).is_ok());
    let period = read_recorded_period(&link);
    wait_until(|| read_recorded_period(&period_file) > period);
    kill_validators(&mut network);
    std::fs::rename(link, &period_file).unwrap();
    // Alone, it decides no further commit.
    network.devnet.get_validator(ValidatorId(0)).start().unwrap();
    wait_until(|| !query_consensus_status(&network, 0).is_null());
    assert!(read_recorded_period(&period_file) > period, "the record omits a replayed period");
}

#[test]
fn one_backup_rejoins_a_running_quorum() {
    let mut network = start_network_with_cold_backups();
    let validator = network.devnet.get_validator(ValidatorId(0));
    validator.roll_back_data("cold").and_then(|()| validator.start()).unwrap();
    wait_until(|| query_consensus_status(&network, 0)["phase"] == "ready");
    network.restart_all(|_| Ok(()));
}

/// A kill loses the log commands after the last sync, as a power loss does.
#[test]
fn crash_directly_after_a_period_record_leaves_the_directory_current() {
    let mut network = start_network(100);
    for index in 0..3 {
        let period_file = find_period_file(&mut network, index);
        let period = read_recorded_period(&period_file);
        poll_condition(Duration::from_millis(1), || read_recorded_period(&period_file) > period);
        network.devnet.get_validator(ValidatorId(index)).kill().unwrap();
        network.restart_all(|_| Ok(()));
    }
    for validator in network.devnet.validators_mut() {
        let log = std::fs::read_to_string(validator.get_log_file()).unwrap();
        assert!(!log.contains(STALE_WARNING), "{log}");
    }
}
