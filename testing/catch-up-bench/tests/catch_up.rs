//! Runs the benchmark on a tiny history.

use std::process::{Command, Output};

fn run_benchmark(max_memory_mib: u32) -> Output {
    Command::new(env!("CARGO_BIN_EXE_proofledger-catch-up-bench"))
        .args(["--validators=7", "--providers=100", "--slots=2000", "--period-rounds=600"])
        .args([
            "--challenges-per-round=5",
            "--snapshot-interval-checkpoints=10",
            "--slot-bytes=100000",
        ])
        .args(["--timeout-seconds=120", &format!("--max-memory-mib={max_memory_mib}")])
        .output()
        .unwrap()
}

#[test]
fn node_reaches_the_generated_state_in_each_way() {
    let output = run_benchmark(512);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report = String::from_utf8(output.stdout).unwrap();
    let names: Vec<_> = report.lines().filter_map(|line| line.split(':').next()).collect();
    assert_eq!(names, ["history", "replay", "snapshot", "restart"]);
}

#[test]
fn exceeding_the_memory_limit_fails() {
    let output = run_benchmark(1);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("--max-memory-mib is 1"), "{message}");
}
