//! Runs `proofledger bench` on real validator processes. `.config/nextest.toml` gives each run four cores.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const SHORT_WORKLOAD: &str = "
protocol = { min_round_interval_ms = 60, period_rounds = 80, response_window_rounds = 40 }
market = { providers = 20, slots = 400 }
load = { periods = 1, stampede_rounds = 30, challenges_per_second = 30 }
cheaters = { silent_slot_fraction = 0.05 }
";

/// The directory of one run.
struct Bench {
    directory: TempDir,
}

impl Bench {
    fn new(workload: &str) -> Self {
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("workload.toml"), workload).unwrap();
        Self { directory }
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_proofledger"));
        command.current_dir(&self.directory).args(["bench", "workload.toml", "--data-dir", "data"]);
        // A busy machine shares its cores among threads, and the validators have dozens of them.
        command.args(["--threads", "4"]);
        command.args(arguments.split_whitespace()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn run_for_report(&self, arguments: &str, expected_exit_code: i32) -> Value {
        let output = self.build_command(arguments).args(["--report", "report.json"]).output();
        assert_exit_code(&output.unwrap(), expected_exit_code);
        proofledger_types::files::read_json(&self.directory.path().join("report.json")).unwrap()
    }

    /// Returns the `/proc` directory of each process whose arguments name this run's directory.
    fn list_validator_processes(&self) -> Vec<PathBuf> {
        let directory = self.directory.path().to_str().unwrap();
        let processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
        let is_validator = |process: &PathBuf| {
            fs::read_to_string(process.join("cmdline")).is_ok_and(|line| line.contains(directory))
        };
        processes.filter(is_validator).collect()
    }
}

fn wait_for_progress(child: &mut Child, prefix: &str) {
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with(prefix)), "bench exited before {prefix:?}");
}

fn assert_exit_code(output: &Output, expected: i32) {
    let text = String::from_utf8_lossy(&output.stderr) + String::from_utf8_lossy(&output.stdout);
    assert_eq!(output.status.code(), Some(expected), "{text}");
}

/// Asserts what a passing report does not imply: that the run exercised something.
fn assert_exercised(report: &Value, fault_count: usize, validator_count: usize) {
    let get_count = |pointer| report.pointer(pointer).and_then(Value::as_u64).unwrap();
    assert!(get_count("/slashes/expected") > 0, "{report:#}");
    assert!(get_count("/receipt_latency_ms/count") > 0, "{report:#}");
    // On a loaded machine validators may shed challenges. Nothing else may go unanswered.
    assert_eq!(report["unanswered"], report["refused_challenges"], "{report:#}");
    assert_eq!(report["faults_fired"], fault_count, "{report:#}");
    assert_eq!(report["validators_compared"], validator_count, "{report:#}");
}

fn run_repository_workload(name: &str, honest_validator_count: usize) -> Value {
    let path = format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let workload = fs::read_to_string(path).unwrap();
    let report = Bench::new(&workload).run_for_report("", 0);
    assert_exercised(&report, workload.matches("[[fault]]").count(), honest_validator_count);
    report
}

#[test]
fn load_follows_the_periods_that_add_its_slots() {
    let workload = SHORT_WORKLOAD.replace("slots = 400", "slots = 400, added_slot_fraction = 0.9");
    let report = Bench::new(&workload).run_for_report("", 0);
    assert_exercised(&report, 0, 4);
    // Genesis has 40 slots, of which about 2 are silent.
    assert!(report["slashes"]["expected"].as_u64() > Some(10), "{report:#}");
}

#[test]
fn extents_are_retrieved_or_slashed_beside_a_censor() {
    let workload = r#"
        protocol = { proof_scheme = "compact", min_round_interval_ms = 50, period_rounds = 80, response_window_rounds = 120 }
        market = { providers = 20, slots = 200, slot_bytes = 200000, added_slot_fraction = 0.5, offers = 5 }
        load = { periods = 1, stampede_rounds = 10, deadline_margin_rounds = 50, challenges_per_second = 20, extent_challenges_per_second = 40 }
        cheaters = { silent_slot_fraction = 0.0, withheld_extent_fraction = 0.3 }
        fault = [{ at_round = 1, kind = "censor", validators = [0] }]
    "#;
    let report = Bench::new(workload).run_for_report("", 0);
    assert_exercised(&report, 1, 3);
    let [offered, filed, retrieved, missed] = ["offered", "filed", "retrieved", "missed"]
        .map(|key| report["extents"][key].as_u64().unwrap());
    assert!(offered > filed && retrieved > 0 && missed > 0, "{report:#}");
}

#[test]
fn validator_cut_off_before_the_deadline_breaks_no_receipt() {
    let slashes = &run_repository_workload("receipts", 4)["slashes"];
    assert!(slashes["observed"].as_u64() > slashes["expected"].as_u64(), "no proof was late");
}

#[test]
fn killing_every_validator_loses_no_receipted_proof() {
    run_repository_workload("crashes", 7);
}

#[test]
fn validators_agree_under_overlapping_faults_duplicates_and_junk() {
    let report = run_repository_workload("agreement", 6);
    assert!(report["duplicates_sent"] != 0 && report["invalid_refused"] != 0, "{report:#}");
}

#[test]
fn mass_outage_is_certified_in_time_while_the_next_leaders_are_dead() {
    let report = run_repository_workload("certificates", 10);
    assert!(report["slashes"]["expected"].as_u64() > Some(59_000), "{report:#}");
}

#[test]
fn censors_get_no_honest_provider_slashed() {
    assert_eq!(run_repository_workload("censorship", 5)["offers_accepted"], 100);
}

#[test]
fn every_validator_is_replaced_under_load() {
    assert_eq!(run_repository_workload("committee", 6)["committee_changes"], 5);
}

#[test]
fn validators_catch_up_from_empty_stale_and_old_disks() {
    run_repository_workload("catch-up", 7);
}

#[test]
fn every_challenge_of_a_burst_is_counted_and_has_the_verdict_of_its_opening() {
    let workload = SHORT_WORKLOAD.replace("0.05 }", "0.05, unanswered_challenge_fraction = 0.3 }")
        + "fault = [{ kind = 'challenge_burst', at_round = 30, challenges = 3000, provider = 1 }]";
    let report = Bench::new(&workload).run_for_report("", 0);
    assert_exercised(&report, 1, 4);
    assert!(report["challenge_latency_ms"]["count"].as_u64() >= Some(3000), "{report:#}");
}

#[test]
fn slow_disk_slow_cpu_and_api_outage_overlap_with_a_restart_and_a_pause() {
    let faults = "fault = [
        { kind = 'slow_disk', at_round = 10, duration_seconds = 3, validators = [0], delay_ms = 50 },
        { kind = 'slow_cpu', at_round = 10, duration_seconds = 3, validators = [0], cpu_fraction = 0.5 },
        { kind = 'api_outage', at_round = 10, validators = [0] },
        { kind = 'pause', at_round = 15, duration_seconds = 0.3, validators = [0] },
        { kind = 'kill', at_round = 25, duration_seconds = 0.3, validators = [0] },
    ]";
    let workload = SHORT_WORKLOAD
        .replace("80, response_window_rounds = 40", "160, response_window_rounds = 120");
    assert_exercised(&Bench::new(&(workload + faults)).run_for_report("", 0), 5, 4);
}

/// At this limit on open files, the generator needs three processes.
#[test]
fn separate_clients_with_tls_are_divided_among_processes_that_follow_the_faults() {
    let bench = Bench::new(
        "protocol = { min_round_interval_ms = 60, period_rounds = 200, response_window_rounds = 120 }
        market = { providers = 600, slots = 1200 }
        load = { periods = 1, stampede_rounds = 60, challenges_per_second = 30, separate_client_fraction = 0.9 }
        cheaters = { silent_slot_fraction = 0 }
        network.api_tls = true
        fault = [
            { kind = 'provider_outage', at_round = 1, slots = 100 },
            { kind = 'hostile_clients', at_round = 1, providers = 2, strangers = 5 },
        ]",
    );
    let command = bench.build_command("--report report.json");
    let mut limited = Command::new("prlimit");
    limited.current_dir(&bench.directory).arg("--nofile=1300").arg(command.get_program());
    let child =
        limited.args(command.get_args()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    assert_exit_code(&child.unwrap().wait_with_output().unwrap(), 0);
    let report: Value =
        proofledger_types::files::read_json(&bench.directory.path().join("report.json")).unwrap();
    assert_exercised(&report, 2, 4);
    // Each process has learned of the outage, and has offered its part of the other proofs.
    assert!(report["slashes"]["expected"].as_u64() >= Some(100), "{report:#}");
    assert!(report["receipt_latency_ms"]["count"].as_u64() > Some(1090), "{report:#}");
    assert!(report["validator"]["connections_max"].as_u64() > Some(500 / 4), "{report:#}");
}

#[test]
fn regional_clients_with_real_proofs_get_their_verdicts_beside_hostile_clients() {
    let report = run_repository_workload("regions", 4);
    let p99s = report["receipt_p99_by_client_region_ms"].as_array().unwrap();
    // Region 4 has clients and no validator, so its receipts take at least its round trip.
    assert!(p99s.len() == 5 && p99s[4].as_f64() > Some(80.0) && p99s[1] == 0.0, "{report:#}");
    assert!(report["slashes"]["expected"].as_u64() > Some(40), "{report:#}");
}

#[test]
fn late_announcement_postpones_the_deadline_and_no_cheater_escapes() {
    let report = run_repository_workload("postponement", 3);
    assert_ne!(report["postponed_rounds"], 0, "{report:#}");
}

#[test]
fn api_outage_with_validator_restarts_causes_no_slash() {
    let report = run_repository_workload("api-outage", 4);
    assert!(report["paused_rounds"].as_u64() > Some(96), "{report:#}");
}

/// Sessions build proofs without a leaf in periods 0 and 1, and must add one from period 3 on.
#[test]
fn upgrade_to_version_6_causes_no_slash_of_a_tuple_slot() {
    let workload = "
[protocol]
proof_scheme = 'compact'
min_round_interval_ms = 40
period_rounds = 160
response_window_rounds = 100
upgrade_period = 2
[market]
providers = 10
slots = 100
slot_bytes = 2000000
commitment_kind = 'tuple'
[load]
periods = 4
stampede_rounds = 30
deadline_margin_rounds = 100
challenges_per_second = 20
[cheaters]
silent_slot_fraction = 0.05
forged_proof_fraction = 0.05
";
    let report = Bench::new(workload).run_for_report("", 0);
    assert_eq!(report["protocol_version"], 6, "{report:#}");
    assert!(report["slashes"]["expected"].as_u64() > Some(0), "{report:#}");
}

#[test]
fn restart_of_all_validators_near_deadline_causes_no_slash() {
    let report = run_repository_workload("restart-all", 4);
    assert!(report["paused_rounds"].as_u64() > Some(96), "{report:#}");
}

/// How many challenges are refused depends on the speed of the validators' core.
#[test]
fn challenges_beyond_the_capacity_are_refused_and_slash_no_honest_provider() {
    let report = run_repository_workload("overload", 4);
    assert!(report["challenge_latency_ms"]["count"].as_u64() > Some(100_000), "{report:#}");
}

#[test]
fn unknown_key_exits_with_2_and_is_named() {
    let output = Bench::new("[load]\nperiodz = 1").build_command("").output().unwrap();
    assert_exit_code(&output, 2);
    assert!(String::from_utf8_lossy(&output.stderr).contains("periodz"));
}

#[test]
fn run_without_a_quorum_fails_after_its_timeout() {
    let workload = "load.timeout_seconds = 8\nfault = [{ kind = 'kill', validators = [0, 1] }]";
    let report = Bench::new(workload).run_for_report("", 1);
    assert_eq!(report["passed"], false);
    assert!(report["errors"][0].as_str().unwrap().starts_with("timeout"), "{report:#}");
}

#[test]
fn no_validator_outlives_a_killed_bench_even_if_paused() {
    let bench = Bench::new("fault = [{ kind = 'pause', validators = [0] }]");
    let mut child = bench.build_command("").spawn().unwrap();
    wait_for_progress(&mut child, "fired pause");
    let process_count = bench.list_validator_processes().len();
    child.kill().unwrap();
    child.wait().unwrap();
    assert_eq!(process_count, 4);
    let deadline = Instant::now() + Duration::from_secs(60);
    while !bench.list_validator_processes().is_empty() {
        assert!(Instant::now() < deadline, "{:?} still run", bench.list_validator_processes());
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn validator_that_exits_by_itself_fails_the_run_with_its_log() {
    let bench = Bench::new("");
    let mut child = bench.build_command("").spawn().unwrap();
    wait_for_progress(&mut child, "started the load");
    let process = bench.list_validator_processes().remove(0);
    let pid = process.file_name().unwrap().to_str().unwrap().parse().unwrap();
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
    let output = child.wait_with_output().unwrap();
    assert_exit_code(&output, 1);
    let summary = String::from_utf8_lossy(&output.stdout);
    assert!(summary.contains("exited (signal: 9") && summary.contains("phase=Ready"), "{summary}");
}

#[test]
fn separate_hosts_and_generators_give_one_checked_history() {
    let fault = "[[fault]]\nkind = 'kill'\nat_round = 50\nduration_seconds = 1\nstake_fraction = 0.3\nselect = 'next_leaders'";
    let bench = Bench::new(&format!(
        "{SHORT_WORKLOAD}network = {{ regions = 2, client_regions = [1, 1] }}\n{fault}"
    ));
    let are_ports_free =
        |base: &u16| (0..8).all(|offset| TcpListener::bind(("127.0.0.1", base + offset)).is_ok());
    let base_port =
        (20_000 + (std::process::id() % 1000) as u16 * 8..).find(are_ports_free).unwrap();
    let roles = [
        "validator --index 0 --listen-ip 127.0.0.1 --linger-seconds 8",
        "validator --index 1 --listen-ip 127.0.0.1 --linger-seconds 8",
        "generator --client-region 0 --history 0.bin",
        "generator --client-region 1 --shard 0/2 --history 1.bin",
        "generator --client-region 1 --shard 1/2 --history 2.bin",
    ];
    let children = roles.map(|role| {
        let arguments = format!(
            "--hosts 127.0.0.1,127.0.0.1 --base-port {base_port} --no-emulated-delay --role {role}"
        );
        bench.build_command(&arguments).spawn().unwrap()
    });
    for output in children.map(|child| child.wait_with_output().unwrap()) {
        assert_exit_code(&output, 0);
    }
    let incomplete = bench.build_command("--role check --history 1.bin 2.bin").output().unwrap();
    assert_exit_code(&incomplete, 1);
    assert_exercised(&bench.run_for_report("--role check --history 0.bin 1.bin 2.bin", 0), 1, 4);
}
