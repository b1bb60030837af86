//! Validators that return at the peak load are no second fault.

use std::time::Duration;

use proofledger_expected_failure::expect_failure;
use proofledger_sim::*;
use proofledger_types::{Round, ValidatorId};

use crate::latency::{FAULT_ROUND, build_schedule};
use crate::*;

const PARTITION: FaultKind =
    FaultKind::Partition { direction: Direction::Both, is_detected: false };
/// The load continues for this long after the return.
const RECOVERY_SECONDS: u64 = 11;

/// What the clients see after the last fault.
#[derive(Debug)]
struct Recovery {
    /// The highest receipt p99 of the requests of any one second.
    max_p99_ms: u128,
    /// The time until each returning validator has got a request.
    ready_seconds: u64,
    uncertified_count: usize,
    saturated_commit_count: u64,
}

/// Returns `load_factor` times the peak load, with the receive window per author of 100 validators. At
/// [`FAULT_ROUND`], `kind` hits every third validator for `absence_ms`, up to 32% of stake.
fn build_absence(seed: u64, load_factor: f64, kind: FaultKind, absence_ms: u64) -> Schedule {
    let validator_count = std::env::var("SIM_VALIDATOR_COUNT")
        .map_or(10, |count| count.parse().expect("SIM_VALIDATOR_COUNT is an integer"));
    let mut schedule = build_schedule(seed, validator_count, load_factor);
    let load_seconds = 1 + absence_ms.div_ceil(1000) + RECOVERY_SECONDS;
    schedule.load.slot_count = schedule.load.proofs_per_second.unwrap() * load_seconds as u32;
    schedule.parameters.period_rounds = 10 * load_seconds + 80;
    schedule.parameters.snapshot_interval_checkpoints = 1000;
    schedule.limits.receive_window_bytes = (256 << 20) / 100 * validator_count as usize;
    let mut free_stake = schedule.stakes.iter().map(|stake| stake.0).sum::<u64>() * 32 / 100;
    let victims = (1..validator_count as u16).step_by(2).filter(|&index| {
        let remainder = free_stake.checked_sub(schedule.stakes[usize::from(index)].0);
        free_stake = remainder.unwrap_or(free_stake);
        remainder.is_some()
    });
    schedule.faults = vec![Fault::new(kind, victims, FAULT_ROUND).with_duration_ms(absence_ms)];
    schedule
}

fn measure_recovery(schedule: &Schedule) -> Recovery {
    let (report, fault) = (run_checked(schedule), schedule.faults.last().unwrap());
    let returned_at = *report.fault_end_times.last().unwrap();
    let mut requests = report.timed_requests.clone();
    requests.retain(|request| request.sent_at >= returned_at);
    requests.sort_by_key(|request| request.sent_at);
    let get_second = |request: &TimedRequest| (request.sent_at - returned_at).as_secs();
    let seconds = requests.chunk_by(|first, second| get_second(first) == get_second(second));
    let p99s_ms = Vec::from_iter(seconds.map(|requests| {
        let mut latencies = Vec::from_iter(requests.iter().flat_map(|each| each.receipt_latency));
        latencies.sort_unstable();
        latencies[latencies.len() * 99 / 100].as_millis()
    }));
    let find_ready_second = |victim: &ValidatorId| {
        requests
            .iter()
            .find(|each| each.validator == *victim)
            .map_or(u64::MAX, |first| get_second(first) + 1)
    };
    let recovery = Recovery {
        max_p99_ms: *p99s_ms.iter().max().unwrap(),
        ready_seconds: fault.validators.iter().map(find_ready_second).max().unwrap(),
        uncertified_count: requests.iter().filter(|each| each.receipt_latency.is_none()).count(),
        saturated_commit_count: report.counters.get(Counter::SaturatedCommits),
    };
    println!(
        "{:?} for {:?}, seed {}: {recovery:?}, {} MB of answers, p99 by second {p99s_ms:?}",
        fault.kind,
        fault.duration.unwrap(),
        schedule.seed,
        report.counters.get(Counter::AnswerBytes) / 1_000_000,
    );
    recovery
}

fn check_absences(kind: FaultKind, absences_ms: &[u64]) {
    let seeds = 0..read_seed_count(1);
    let cases =
        seeds.flat_map(|seed| absences_ms.iter().map(move |&absence_ms| (seed, absence_ms)));
    check_schedules(cases.map(|(seed, ms)| build_absence(seed, 1.0, kind.clone(), ms)));
}

fn check_schedules(schedules: impl Iterator<Item = Schedule>) {
    for recovery in Vec::from_iter(schedules.map(|schedule| measure_recovery(&schedule))) {
        assert!(recovery.max_p99_ms <= 450, "{recovery:?}");
        assert!(recovery.ready_seconds <= 10, "{recovery:?}");
        assert_eq!((recovery.uncertified_count, recovery.saturated_commit_count), (0, 0));
    }
}

#[test]
fn return_after_a_long_pause_disturbs_no_client() {
    check_absences(FaultKind::Pause, &[15_000]);
}

#[test]
fn return_after_a_short_pause_disturbs_no_client() {
    check_absences(FaultKind::Pause, &[2500, 4000]);
}

/// With these seeds, most witnesses forward old fragments just before their author has them ordered.
#[test]
fn returning_validator_is_not_ready_while_its_witnesses_suspend_it() {
    let cases = [(9, FaultKind::Pause, 2500), (2, FaultKind::Pause, 1800), (0, PARTITION, 2000)];
    check_schedules(cases.into_iter().map(|(seed, kind, ms)| build_absence(seed, 1.0, kind, ms)));
}

#[test]
fn return_after_a_crash_disturbs_no_client() {
    check_absences(POWER_CUT, &[15_000]);
}

#[test]
fn return_after_a_partition_disturbs_no_client() {
    check_absences(PARTITION, &[3000, 15_000]);
}

/// Asserts `max_p99_ms` for each second after the return, and expects that some miss `target_p99_ms`.
fn expect_slow_receipts(schedule: &Schedule, target_p99_ms: u128, max_p99_ms: u128) {
    let p99_ms = measure_recovery(schedule).max_p99_ms;
    assert!(p99_ms <= max_p99_ms, "the receipt p99 is {p99_ms} ms, expected at most {max_p99_ms}");
    expect_failure("the receipt p99 is", || {
        assert!(p99_ms <= target_p99_ms, "the receipt p99 is {p99_ms} ms");
    });
}

/// Every quorum needs three validators that lose 70% of their time, in stops of up to 400 ms.
#[test]
fn known_issue_starved_validators_in_a_bare_quorum_delay_receipts() {
    let mut schedule = build_absence(0, 1.0, FaultKind::Pause, 4000);
    let [mean_stop, mean_run] = [100, 40].map(Duration::from_millis);
    let steal = FaultKind::CpuSteal(Steal { mean_stop, mean_run });
    schedule.faults.insert(0, Fault::new(steal, [6, 8, 9], Round(1)));
    expect_slow_receipts(&schedule, 600, 1200);
}

/// Three times the peak has about the bytes of ten times the peak with short proofs. The survivors
/// keep all clients while they also send to the returning validators, which fills their uplinks.
#[test]
fn known_issue_return_at_three_quarters_of_the_link_capacity_delays_receipts() {
    let schedule = build_absence(0, 3.0, FaultKind::Pause, 4000);
    expect_slow_receipts(&Schedule { max_heap_bytes: 512 << 20, ..schedule }, 800, 3000);
}
