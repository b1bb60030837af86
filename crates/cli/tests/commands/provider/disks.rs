//! A daemon whose disks fail. `disk_faults.c` injects the faults.

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::time::{Duration, Instant};

use proofledger_client::Client;
use proofledger_types::*;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process};

use super::hints::wait_for_responses;
use super::{fetch_metric, get_metrics_address};
use crate::harness::{BINARY, Process, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::RewritingProxy;

/// Slots below `faulty_count` are in `slots-0/faulty`, and the others in `intact`.
fn start_network(
    file_count: u32,
    faulty_count: u32,
    proof_scheme: ProofScheme,
    period_rounds: u64,
) -> Network {
    start_network_with(file_count, faulty_count, proof_scheme, |parameters| {
        parameters.period_rounds = period_rounds;
        parameters.response_window_rounds = period_rounds.min(600);
    })
}

fn start_network_with(
    file_count: u32,
    faulty_count: u32,
    proof_scheme: ProofScheme,
    configure: impl FnOnce(&mut Parameters),
) -> Network {
    let files = (0..file_count).map(|slot| {
        let directory = if slot < faulty_count { "slots-0/faulty" } else { "intact" };
        (ProviderId(0), format!("{directory}/{slot}.dat"), slot.to_le_bytes().repeat(1024))
    });
    start_network_of_files(files, proof_scheme, configure)
}

pub fn start_network_of_files(
    files: impl Iterator<Item = (ProviderId, String, Vec<u8>)>,
    proof_scheme: ProofScheme,
    configure: impl FnOnce(&mut Parameters),
) -> Network {
    Network::start_with_files(proof_scheme, files, |config| {
        configure(&mut config.parameters);
        config.node_settings.insert("max_log_bytes".into(), (256 << 20).into());
        let mut compiler = Command::new("cc");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/provider/disk_faults.c");
        compiler.args(["-shared", "-fPIC", source, "-o"]).arg(config.directory.join("faults.so"));
        assert!(compiler.status().unwrap().success());
    })
}

pub fn index_files(network: &Network) {
    let command = "provider index slots-0 intact --provider 0 --state-directory state-0 --all";
    network.directory.run_command(command);
}

pub fn start_agent(network: &Network) -> Process {
    start_agent_with(network, "env")
}

/// `wrapper` is a command that runs its last arguments.
fn start_agent_with(network: &Network, wrapper: &str) -> Process {
    let arguments = "provider run --provider 0 --key provider-0.key --state-directory state-0 \
                     --slot-directory slots-0 --slot-directory intact --metrics-address 127.0.0.1:0";
    let (program, options) = wrapper.split_once(' ').unwrap_or((wrapper, ""));
    let arguments = format!("{options} {BINARY} {arguments}");
    let mut agent = network.directory.spawn_program(program, &arguments, |command| {
        command.env("LD_PRELOAD", network.directory.get_path("faults.so"));
    });
    agent.wait_for_output("period opened");
    agent
}

pub fn fetch_period(agent: &Process) -> Period {
    agent
        .read_output()
        .rsplit("period opened period=")
        .next()
        .unwrap()
        .split(' ')
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

pub fn list_missing_slots(network: &Network, period: Period) -> Vec<u32> {
    network.wait_for_deadline(period);
    let lines =
        network.directory.run_command(&format!("missing --period {period} --json --validator 0"));
    lines.lines().map(|line| line.parse().unwrap()).collect()
}

/// The fault is active before the daemon starts. Both directories get challenges.
fn check_isolation(
    network: &Network,
    fault: &str,
    faulty_count: u32,
    period_count: Period,
) -> Process {
    let directory = &network.directory;
    index_files(network);
    directory.write_file(fault, "");
    let agent = start_agent(network);
    let first_period = fetch_period(&agent) + 1;
    network.wait_for_deadline(first_period - 1);
    for period in first_period..first_period + period_count {
        for slot in [0, 0, 0, faulty_count - period, faulty_count, 2 * faulty_count - period] {
            directory.run_command(&format!("{} --slot {slot} --no-wait", super::CHALLENGE_COMMAND));
        }
        let (faulty, intact): (Vec<_>, Vec<_>) =
            list_missing_slots(network, period).into_iter().partition(|&slot| slot < faulty_count);
        let [queued_count, stalled_count] =
            ["queued_disk_tasks", "stalled_disk_tasks"].map(|name| fetch_metric(&agent, name));
        println!(
            "period {period}: {} faulty and {} intact slots missing, {queued_count} tasks queued, {stalled_count} stalled",
            faulty.len(),
            intact.len()
        );
        assert!(intact.is_empty() && !faulty.is_empty());
        assert!(queued_count <= 3 * u64::from(faulty_count) + 20, "closed periods are cancelled");
    }
    for line in directory.run_command("missing --challenges --json --validator 0").lines() {
        assert!(serde_json::from_str::<MissedChallenge>(line).unwrap().slot.0 < faulty_count);
    }
    agent
}

#[test]
fn hung_directory_costs_no_other_slot_and_is_reported() {
    let network = start_network(1200, 600, ProofScheme::Token, 80);
    let mut agent = check_isolation(&network, "hang", 600, 2);
    agent.wait_for_output(".dat hangs: a read has not returned");

    let directory = &network.directory;
    let mut scrub = directory.build_command(
        "provider scrub --provider 0 --slot-directory slots-0 --slot-directory intact \
         --state-directory state-0 --read-timeout-seconds 1",
    );
    let output = scrub.env("LD_PRELOAD", directory.get_path("faults.so")).output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert_eq!(report.matches("is unreadable").count(), 600);
    assert!(report.contains("600 of 1200 slots are intact"));

    fs::remove_file(directory.get_path("hang")).unwrap();
    agent.wait_for_output("confirms every proof");
}

/// Every ninth file is intact. The files are first indexed, and then unknown to the daemon.
#[test]
fn thousands_of_hung_files_cost_no_slot_in_their_directory() {
    for is_indexed in [true, false] {
        let files = (0..2700u32).map(|slot| {
            let suffix = if slot % 9 == 8 { "" } else { "-faulty" };
            (ProviderId(0), format!("slots-0/{slot}{suffix}.dat"), slot.to_le_bytes().repeat(16))
        });
        let network = start_network_of_files(files, ProofScheme::Merkle, |parameters| {
            parameters.period_rounds = 36_000;
        });
        let directory = &network.directory;
        fs::create_dir(directory.get_path("intact")).unwrap();
        if is_indexed {
            index_files(&network);
        }
        directory.write_file("hang", "");
        let agent = start_agent(&network);
        wait_until(|| fetch_metric(&agent, "proved_slots") == 300);
        assert_challenge_is_answered(&network, 8);
        assert!(fetch_metric(&agent, "stalled_disk_tasks") <= 128);
        fs::remove_file(directory.get_path("hang")).unwrap();
        wait_until(|| fetch_metric(&agent, "proved_slots") == 2700);
    }
}

pub fn assert_challenge_is_answered(network: &Network, slot: u32) {
    let command = format!("{} --slot {slot}", super::CHALLENGE_COMMAND);
    assert_eq!(network.directory.query_json(&command)["verdict"], "answered");
}

/// Forks fail as they do at a container's task limit, because the daemon lacks the descriptors.
#[test]
fn hung_directory_costs_no_other_slot_when_few_workers_can_start() {
    let network = start_network(600, 300, ProofScheme::Merkle, 120);
    index_files(&network);
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    drop(agent);
    network.directory.write_file("hang", "");
    let agent = start_agent_with(&network, "prlimit --nofile=64");
    let first_period = fetch_period(&agent) + 1;
    for period in first_period..first_period + 2 {
        assert_eq!(list_missing_slots(&network, period), Vec::from_iter(0..300));
    }
    assert!(fetch_metric(&agent, "stalled_disk_tasks") <= 32);
}

/// The workers may take all of a task limit, so every thread must start before them.
#[test]
fn daemon_proves_and_exits_cleanly_if_no_thread_can_start_after_a_worker() {
    let network = start_network(10, 0, ProofScheme::Merkle, 36_000);
    network.directory.write_file("task-limit", "");
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    assert!(network.directory.get_path("task-limit-reached").exists());
    assert!(agent.stop_with_signal(Signal::TERM).success());
}

#[test]
fn daemon_that_cannot_start_any_worker_names_the_task_limit() {
    let network = start_network(10, 0, ProofScheme::Merkle, 36_000);
    network.directory.write_file("no-forks", "");
    let mut agent = start_agent(&network);
    agent.wait_for_output("cannot start a disk worker; check the task limit");
    fs::remove_file(network.directory.get_path("no-forks")).unwrap();
    agent.wait_for_output("confirms every proof");
}

/// A process that starts inherits the open files of its parent and closes them, and on FUSE closing
/// a hung file hangs too.
#[test]
fn no_process_that_starts_workers_has_a_slot_file_open() {
    let network = start_network(200, 100, ProofScheme::Merkle, 36_000);
    index_files(&network);
    network.directory.write_file("hang-reads", "");
    let agent = start_agent(&network);
    wait_until(|| {
        fetch_metric(&agent, "proved_slots") == 100 && fetch_metric(&agent, "failed_probes") >= 100
    });
    let processes: Vec<_> = procfs::process::all_processes().unwrap().flatten().collect();
    let list_children = |pid| {
        processes.iter().filter(move |process| process.stat().is_ok_and(|stat| stat.ppid == pid))
    };
    let has_slot_file = |process: &procfs::process::Process| {
        let mut descriptors = process.fd().into_iter().flatten().flatten();
        descriptors.any(|descriptor| format!("{:?}", descriptor.target).contains("faulty"))
    };
    let daemon = procfs::process::Process::new(agent.get_pid().as_raw_pid()).unwrap();
    let launchers: Vec<_> = list_children(daemon.pid).collect();
    assert_eq!(launchers.len(), 1);
    assert!(!has_slot_file(&daemon) && !has_slot_file(launchers[0]));
    let workers: Vec<_> = list_children(launchers[0].pid).collect();
    assert!(workers.iter().any(|worker| has_slot_file(worker)));

    drop(agent);
    wait_until(|| !workers.iter().any(|worker| worker.is_alive()));
}

/// A process cannot exit while one of its threads waits for a FUSE server or a dead device.
#[test]
fn only_workers_use_the_slot_and_state_disks() {
    let network = start_network(2, 1, ProofScheme::Merkle, 36_000);
    let directory = &network.directory;
    for name in ["unassigned", "removed"] {
        directory.write_file(&format!("slots-0/faulty/{name}"), name);
    }
    index_files(&network);
    fs::remove_file(directory.get_path("slots-0/faulty/removed")).unwrap();
    fs::rename(directory.get_path("intact"), directory.get_path("faulty-root")).unwrap();
    directory.write_file("trace", "");
    let arguments = "provider run --provider 0 --key provider-0.key --state-directory state-0 \
                     --slot-directory faulty-root --slot-directory slots-0";
    let spawn_agent = || {
        directory.spawn_configured(arguments, |command| {
            command.env("LD_PRELOAD", directory.get_path("faults.so"));
        })
    };
    let mut agent = spawn_agent();
    agent.wait_for_output("confirms every proof");
    wait_until(|| {
        let catalog = String::from_utf8(directory.read_file("state-0/files-v1.jsonl")).unwrap();
        !catalog.contains("removed") && directory.get_path("state-0/account-v1.json").exists()
    });
    let get_trace_path = |pid| directory.get_path(&format!("traced-{pid}"));
    let daemon_pid = agent.get_pid().as_raw_pid();
    let mut processes = procfs::process::all_processes().unwrap().flatten();
    assert!(processes.any(|process| get_trace_path(process.pid).exists()));
    agent.stop_with_signal(Signal::KILL);
    assert!(!get_trace_path(daemon_pid).exists(), "the daemon itself has used a disk");
    spawn_agent().wait_for_output("period opened");
}

#[test]
fn unindexed_copy_replaces_a_hung_file_in_the_same_period() {
    let network = start_network(2, 1, ProofScheme::Merkle, 36_000);
    index_files(&network);
    network.directory.write_file("hang", "");
    let mut agent = start_agent(&network);
    wait_until(|| fetch_metric(&agent, "stalled_disk_tasks") > 0);
    network
        .directory
        .write_file("intact/copy", network.directory.read_file("slots-0/faulty/0.dat"));
    agent.wait_for_output("confirms every proof period=0");
}

#[test]
fn files_that_share_the_name_of_a_slot_are_all_found() {
    let files = (0..300u32)
        .map(|slot| (ProviderId(0), format!("slots-0/part-{slot}/0"), slot.to_le_bytes().to_vec()));
    let network = start_network_of_files(files, ProofScheme::Merkle, |parameters| {
        parameters.period_rounds = 36_000;
    });
    start_agent(&network).wait_for_output("confirms every proof period=0");
}

#[test]
fn wrong_catalog_record_hides_no_file() {
    let network = start_network(2, 1, ProofScheme::Merkle, 36_000);
    index_files(&network);
    let (directory, catalog) = (&network.directory, "state-0/files-v1.jsonl");
    let commitment = Digest::hash_bytes(&directory.read_file("intact/1.dat")).to_string();
    let records = String::from_utf8(directory.read_file(catalog)).unwrap();
    directory.write_file(catalog, records.replace(&commitment, &Digest([1; 32]).to_string()));
    start_agent(&network).wait_for_output("confirms every proof period=0");
}

/// No request makes the restarted daemon read the file that is named by the proved slot 1.
#[test]
fn file_that_is_named_by_a_proved_slot_is_found_without_a_catalog() {
    let files =
        [0, 1].map(|slot| (ProviderId(0), format!("slots-0/{}", slot + 1), vec![0; slot + 1]));
    let network = start_network_of_files(files.into_iter(), ProofScheme::Merkle, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (36_000, 160);
    });
    start_agent(&network).wait_for_output("confirms every proof period=0");
    fs::remove_dir_all(network.directory.get_path("state-0")).unwrap();
    let _agent = start_agent(&network);
    assert_challenge_is_answered(&network, 0);
}

/// With all 64 workers, the slow files take more than two periods.
#[test]
fn slow_directory_costs_no_other_slot_and_keeps_proving() {
    let network = start_network(3000, 1500, ProofScheme::Token, 80);
    let agent = check_isolation(&network, "slow", 1500, 3);
    assert!(list_missing_slots(&network, fetch_period(&agent) - 1).len() < 1500);
}

/// With 64 samples, the hung proofs outnumber what a session admits for a blocking source, and the
/// intact ones overflow the send window.
#[test]
fn hung_proofs_do_not_fill_the_send_window() {
    let network = start_network_with(750, 600, ProofScheme::Merkle, |parameters| {
        parameters.merkle_sample_count = 64;
    });
    index_files(&network);
    network.directory.write_file("hang", "");
    let agent = start_agent(&network);
    wait_until(|| fetch_metric(&agent, "proved_slots") == 150);
}

/// No submission reaches a validator, and the 600 proofs of 70 KB exceed the send window.
#[test]
fn response_does_not_wait_behind_blocked_proofs() {
    let network = start_network_with(600, 1, ProofScheme::Merkle, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (36_000, 240);
        parameters.merkle_sample_count = 64;
    });
    index_files(&network);
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    let (sender, responses) = std::sync::mpsc::channel();
    proxy.set_rewrite(move |request| {
        let Ok(api::SubmitRequest { submissions, .. }) = borsh::from_slice(&request.body) else {
            let is_stream = request.path.contains("stream");
            return if is_stream { (404, Vec::new()) } else { request.forward() };
        };
        if submissions.iter().any(|it| matches!(it.body, SubmissionBody::Response { .. })) {
            let _ = sender.send(());
        }
        (503, Vec::new())
    });
    let options = "--slot-directory intact --genesis proxied.json --metrics-address 127.0.0.1:0";
    let mut agent = network.start_agent(0, options);
    agent.wait_for_output("period opened");
    wait_until(|| (1..300).contains(&fetch_metric(&agent, "queued_disk_tasks")));
    wait_until(|| {
        network.directory.run_command(&format!("{} --slot 1 --no-wait", super::CHALLENGE_COMMAND));
        responses.recv_timeout(Duration::from_secs(5)).is_ok()
    });
    assert_eq!(fetch_metric(&agent, "proved_slots"), 0);
}

/// Each response takes 0.4 s, so the backlog outlasts three periods.
#[test]
fn backlog_of_responses_delays_no_earlier_proof() {
    let network = start_network_with(2, 1, ProofScheme::Token, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (80, 2400);
    });
    index_files(&network);
    let command = format!("{} --slot 0 --no-wait", super::CHALLENGE_COMMAND);
    let _customers: Vec<_> = (0..40).map(|_| network.directory.spawn_command(&command)).collect();
    wait_until(|| {
        network.directory.query_json("certificate")["checkpoint"]["challenge_count"] == 40
    });
    network.directory.write_file("slow", "");
    let agent = start_agent(&network);
    assert!(list_missing_slots(&network, fetch_period(&agent) + 1).is_empty());
}

/// Each proof takes 1.6 s, so 64 workers need 75 s for the backlog. Without deadlines, the response
/// would get its worker when no other job is queued.
#[test]
fn response_overtakes_a_backlog_of_proofs_with_a_later_deadline() {
    let network = start_network_with(3001, 3000, ProofScheme::Token, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (36_000, 2400);
        parameters.merkle_sample_count = 32;
    });
    index_files(&network);
    network.directory.write_file("slow", "");
    let agent = start_agent(&network);
    wait_until(|| fetch_metric(&agent, "queued_disk_tasks") > 2000);
    network.directory.run_command(&format!("{} --slot 2999 --no-wait", super::CHALLENGE_COMMAND));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let chain = files::read_chain(&network.directory.get_path("genesis.json")).unwrap();
    let client = runtime.block_on(async { Client::new(chain.into(), Default::default()) }).unwrap();
    wait_until(|| {
        runtime.block_on(client.get_challenge(ChallengeId(0))).is_ok_and(|info| info.is_answered)
    });
    assert!(fetch_metric(&agent, "queued_disk_tasks") > 500);
}

/// The backlog takes 75 s, as above. One file keeps nothing, and two keep their inodes: under a new
/// name, and under that of another file.
#[test]
fn search_for_a_challenged_file_overtakes_a_backlog_of_proofs() {
    let network = start_network_with(3001, 3000, ProofScheme::Token, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (36_000, 2400);
        parameters.merkle_sample_count = 32;
    });
    index_files(&network);
    let directory = &network.directory;
    directory.write_file("slow", "");
    let agent = start_agent(&network);
    wait_until(|| fetch_metric(&agent, "queued_disk_tasks") > 2000);
    let get_path = |name| directory.get_path(&format!("slots-0/faulty/{name}"));
    fs::copy(get_path("2998.dat"), get_path("copied")).unwrap();
    fs::remove_file(get_path("2998.dat")).unwrap();
    fs::rename(get_path("2999.dat"), get_path("renamed")).unwrap();
    fs::rename(get_path("2997.dat"), get_path("2996.dat")).unwrap();
    wait_for_responses(&network, &[2997, 2998, 2999]);
    assert!(fetch_metric(&agent, "proved_slots") < 2500);
}

/// The backlog takes 75 s, as above. The copy is listed after more uncataloged files than a scan examines
/// ahead of the proofs.
#[test]
fn challenged_copy_with_its_old_name_is_found_among_many_uncataloged_files() {
    let network = start_network_with(3001, 3000, ProofScheme::Token, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (36_000, 2400);
        parameters.merkle_sample_count = 32;
    });
    index_files(&network);
    let directory = &network.directory;
    (0..4200).for_each(|index| directory.write_file(&format!("slots-0/faulty/{index}.log"), ""));
    directory.write_file("slow", "");
    let agent = start_agent(&network);
    wait_until(|| fetch_metric(&agent, "queued_disk_tasks") > 2000);
    let name = "slots-0/faulty/2999.dat";
    directory.write_file("slots-0/faulty/a/b/2999.dat", directory.read_file(name));
    fs::remove_file(directory.get_path(name)).unwrap();
    wait_for_responses(&network, &[2999]);
    assert!(fetch_metric(&agent, "proved_slots") < 2500);
}

/// A provider needs the CPU time for its own proofs. Hung files may add one fork each, and then only
/// those of the few workers that repeat jobs, whatever the number of files and periods.
#[test]
fn hung_files_cost_one_fork_each_and_then_at_most_50_a_second() {
    let network = start_network(1200, 600, ProofScheme::Merkle, 60);
    index_files(&network);
    network.directory.write_file("hang", "");
    let (started_at, agent) = (Instant::now(), start_agent(&network));
    wait_until(|| fetch_metric(&agent, "failed_probes") >= 600);
    network.wait_for_deadline(fetch_period(&agent) + 3);
    let timeout_count = fetch_metric(&agent, "disk_timeouts_total");
    let max_count = 600 + 50 * (started_at.elapsed().as_secs() + 1);
    assert!((600..=max_count).contains(&timeout_count), "{timeout_count} of {max_count} timeouts");
}

/// Set `FAULT` to `hang` or `slow`, `PROOF_SCHEME` to `merkle` or `token`, and `PERIOD_ROUNDS`.
#[test]
#[ignore = "takes 20 periods with 60,000 files"]
fn faulty_directory_costs_none_of_30_000_other_slots_in_20_periods() {
    let get_variable = |name| std::env::var(name).expect(name);
    let proof_scheme = serde_json::from_value(get_variable("PROOF_SCHEME").into()).unwrap();
    let period_rounds = get_variable("PERIOD_ROUNDS").parse().unwrap();
    let network = start_network(60_000, 30_000, proof_scheme, period_rounds);
    check_isolation(&network, &get_variable("FAULT"), 30_000, 20);
}

#[test]
fn read_error_full_state_disk_and_idle_connections_cost_no_slot() {
    let network = start_network(100, 1, ProofScheme::Merkle, 160);
    let directory = &network.directory;
    directory.write_file("error", "");
    directory.write_file("full", "");
    let mut agent = start_agent(&network);
    agent.wait_for_output("Input/output error");
    fs::remove_file(directory.get_path("error")).unwrap();
    agent.wait_for_output("confirms every proof");

    let limit = Rlimit { current: Some(256), maximum: Some(256) };
    rustix::process::prlimit(Some(agent.get_pid()), Resource::Nofile, limit).unwrap();
    let address = get_metrics_address(&agent);
    let _connections: Vec<_> = (0..300).map(|_| TcpStream::connect(&address).unwrap()).collect();
    directory.write_file("error", "");
    let failure_count = fetch_metric(&agent, "evidence_failures_total");
    wait_until(|| fetch_metric(&agent, "evidence_failures_total") > failure_count);
    fs::remove_file(directory.get_path("error")).unwrap();
    assert!(list_missing_slots(&network, fetch_period(&agent)).is_empty());

    assert!(fetch_metric(&agent, "state_errors_total") >= 200);
    let line_count = agent.read_output().matches("No space left on device").count();
    assert!((1..=20).contains(&line_count), "{line_count} lines");
    assert!(fs::read_dir(directory.get_path("state-0/receipts-v1")).unwrap().count() <= 2);
}

#[test]
fn hung_state_disk_costs_no_slot() {
    let network = start_network(300, 1, ProofScheme::Merkle, 80);
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    network.directory.write_file("hang-state", "");
    let first_period = fetch_period(&agent) + 1;
    for period in first_period..first_period + 2 {
        assert!(list_missing_slots(&network, period).is_empty());
    }
    agent.wait_for_output("the state directory hangs");
}

#[test]
fn index_and_scrub_report_a_hung_state_disk() {
    let network = start_network(1, 1, ProofScheme::Merkle, 36_000);
    let directory = &network.directory;
    directory.write_file("hang-state", "");
    for command in ["index slots-0", "scrub --slot-directory slots-0"] {
        let options = "--provider 0 --state-directory state-0 --read-timeout-seconds 1";
        let mut process =
            directory.spawn_configured(&format!("provider {command} {options}"), |it| {
                it.env("LD_PRELOAD", directory.get_path("faults.so"));
            });
        process
            .wait_for_output("cannot use the state directory state-0: the file or its disk hangs");
    }
}

#[test]
fn index_reports_a_state_disk_that_hangs_after_the_catalog_was_read() {
    let network = start_network(1, 1, ProofScheme::Merkle, 36_000);
    let directory = &network.directory;
    let command = "provider index slots-0 --provider 0 --state-directory state-0 --all \
                   --first-slot 0 --read-timeout-seconds 1";
    for fault in ["hang-state-creation", "hang-state-links"] {
        directory.write_file(fault, "");
        let mut process = directory.spawn_configured(command, |it| {
            it.env("LD_PRELOAD", directory.get_path("faults.so"));
        });
        process
            .wait_for_output("cannot use the state directory state-0: the file or its disk hangs");
        fs::remove_file(directory.get_path(fault)).unwrap();
    }
}

/// A retry of a timed-out job needs seven idle workers, and only six can start.
#[test]
fn hung_state_disk_costs_no_proof_when_few_workers_can_start() {
    let network = start_network_with(40, 1, ProofScheme::Merkle, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (36_000, 160);
    });
    index_files(&network);
    network.directory.write_file("hang-trees", "");
    network.directory.write_file("few-forks", "");
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    // Some of these responses test whether the outage has ended.
    (0..8).for_each(|_| drop(wait_for_responses(&network, &[1])));
}

#[test]
fn lock_is_taken_again_after_every_worker_has_died() {
    let network = start_network(100, 1, ProofScheme::Merkle, 36_000);
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    let list_children = |pid| {
        let processes = procfs::process::all_processes().unwrap().flatten();
        let stats = processes.filter_map(|process| process.stat().ok());
        Vec::from_iter(stats.filter(|stat| stat.ppid == pid && stat.state != 'Z').map(|it| it.pid))
    };
    let launcher_pid = list_children(agent.get_pid().as_raw_pid())[0];
    let worker_pids = list_children(launcher_pid);
    kill_process(Pid::from_raw(launcher_pid).unwrap(), Signal::HUP).unwrap();
    let inode = network.directory.get_path("state-0/lock").metadata().unwrap().ino();
    wait_until(|| {
        let locks = procfs::locks().unwrap_or_default();
        let mut holders = locks.iter().filter(|lock| lock.inode == inode).filter_map(|it| it.pid);
        holders.any(|pid| !worker_pids.contains(&pid))
    });
    assert_eq!(fetch_metric(&agent, "state_errors_total"), 0);
}

/// One of the files is above 1 MiB.
fn start_network_with_large_file() -> Network {
    let files =
        [100, 3 << 20].map(|size| (ProviderId(0), format!("slots-0/{size}.dat"), vec![1; size]));
    start_network_of_files(files.into_iter(), ProofScheme::Merkle, |parameters| {
        parameters.response_window_rounds = 160;
    })
}

#[test]
fn state_disk_that_is_hung_or_full_at_the_start_costs_one_read_of_each_file() {
    for fault in ["hang-state", "full"] {
        let network = start_network_with_large_file();
        network.directory.write_file(fault, "");
        let mut agent = start_agent(&network);
        agent.wait_for_output("confirms every proof");
        (0..2).for_each(|slot| assert_challenge_is_answered(&network, slot));
        assert!(fetch_metric(&agent, "hashed_bytes_total") < 4 << 20);
        agent.wait_for_output("check the disk of the state directory");
    }
}

#[test]
fn state_disk_that_hangs_later_costs_no_read_of_a_large_file() {
    let network = start_network_with_large_file();
    fs::create_dir(network.directory.get_path("intact")).unwrap();
    index_files(&network);
    let agent = start_agent(&network);
    wait_until(|| fetch_metric(&agent, "tree_summaries") == 1);
    network.directory.write_file("hang-state", "");
    assert_challenge_is_answered(&network, 1);
    assert!(fetch_metric(&agent, "hashed_bytes_total") < 1 << 20);
}

#[test]
fn trees_that_hang_at_the_start_cost_no_read_of_a_large_file() {
    check_hung_trees(&start_network_with_large_file());
}

/// With one file, its own request makes the probe that hangs on a tree.
#[test]
fn probe_that_hangs_on_a_tree_does_not_prevent_loading_a_summary() {
    let files = std::iter::once((ProviderId(0), "slots-0/large.dat".into(), vec![1; 3 << 20]));
    check_hung_trees(&start_network_of_files(files, ProofScheme::Merkle, |parameters| {
        parameters.response_window_rounds = 160;
    }));
}

fn check_hung_trees(network: &Network) {
    fs::create_dir(network.directory.get_path("intact")).unwrap();
    index_files(network);
    network.directory.write_file("hang-trees", "");
    let mut agent = start_agent(network);
    agent.wait_for_output("confirms every proof");
    assert!(fetch_metric(&agent, "hashed_bytes_total") < 1 << 20);
}
