//! `demo` and `devnet`.

use rustix::process::{Pid, Signal, test_kill_process};

use crate::harness::{WorkingDirectory, assert_contains};

fn count_files(directory: &WorkingDirectory) -> usize {
    std::fs::read_dir(directory.get_path("")).unwrap().count()
}

#[test]
fn demo_slashes_the_cheaters_and_removes_its_files() {
    let directory = WorkingDirectory::new();
    let output = directory.run_command("demo");
    for expected in [
        "and 47 more",
        "closes period 0",
        "closes period 1",
        "Every cheater was slashed",
        "first/survey.enc",
        "extent 100 of slot 0 was MISSED",
        "Provider 0 was slashed",
    ] {
        assert_contains(&output, expected);
    }
    assert_eq!(count_files(&directory), 0);
}

#[test]
fn interrupted_devnet_leaves_no_process_and_no_file() {
    let directory = WorkingDirectory::new();
    let mut devnet = directory.spawn_command("devnet --validators 5");
    let output = devnet.wait_for_output("The network is ready");
    let pids = output.split(": process ").skip(1).map(|text| text.split(',').next().unwrap());
    let pids: Vec<_> = pids.map(|pid| Pid::from_raw(pid.parse().unwrap()).unwrap()).collect();
    let count_processes = || pids.iter().filter(|&&pid| test_kill_process(pid).is_ok()).count();
    assert_eq!((count_processes(), count_files(&directory)), (5, 1));

    assert!(devnet.stop_with_signal(Signal::INT).success());
    assert_eq!((count_processes(), count_files(&directory)), (0, 0));
}

#[test]
fn every_command_that_devnet_prints_succeeds() {
    let directory = WorkingDirectory::new();
    let mut devnet = directory.spawn_command("devnet --directory . --set period_rounds=120");
    let output = devnet.wait_for_output("The network is ready").replace("\\\n", "");
    let mut commands = output.lines().filter_map(|line| line.strip_prefix("  proofledger "));
    let _agent = directory.spawn_command(commands.next().unwrap());
    let outputs: String = commands.map(|command| directory.run_command(command)).collect();
    assert_contains(&outputs, "Challenge 0 for slot 0 was answered");
    assert_contains(&outputs, "Valid verdict: slot 0 was PROVED in period 0");
    directory.assert_error("devnet --directory .", "the directory is not empty");
    assert!(devnet.stop_with_signal(Signal::TERM).success());
}
