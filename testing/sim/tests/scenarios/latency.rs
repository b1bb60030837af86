//! Receipt latency in five regions, on uneven machines. Ten validators have a tenth of the peak load
//! on 91 Mbit/s, so each connection carries as much as with 100 validators on 1 Gbit/s.

use std::time::Duration;

use proofledger_sim::*;
use proofledger_types::{ProofScheme, Round, Stake};

use crate::*;

/// Frankfurt, London, Washington, Dallas and Tokyo.
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 13, 91, 123, 233],
    [13, 0, 75, 113, 243],
    [91, 75, 0, 31, 164],
    [123, 113, 31, 0, 143],
    [233, 243, 164, 143, 0],
];
/// With 25 samples, a proof has 3.6 KB, and these are 2.8 MB/s.
const PEAK_PROOFS_PER_SECOND: u32 = 770;
const LOAD_SECONDS: u32 = 12;
/// The load has run for a second by then.
pub const FAULT_ROUND: Round = Round(30);
/// These hold 30% of stake, so every quorum without them needs all others.
const PAUSED: [u16; 3] = [1, 3, 8];

/// Returns a healthy network with Zipf stake and `load_factor` times the peak load.
pub fn build_schedule(seed: u64, validator_count: u32, load_factor: f64) -> Schedule {
    let mut schedule = Schedule::new(seed, validator_count as usize);
    let compute_stake = |rank| Stake((1000.0 * f64::from(rank).powf(-0.7)) as u64);
    schedule.stakes = (1..=validator_count).map(compute_stake).collect();
    schedule.round_trips_ms = ROUND_TRIPS_MS.map(Vec::from).into();
    let [latency, jitter, disk_sync, wake_up] = [122, 4, 6, 1].map(Duration::from_millis);
    schedule.delays = Delays { latency, jitter, disk_sync, wake_up, ..schedule.delays };
    schedule.capacity.link_bytes_per_second = Some(1_140_000 * u64::from(validator_count));
    schedule.max_heap_bytes = 256 << 20;
    let parameters = &mut schedule.parameters;
    (parameters.proof_sample_count, parameters.gc_depth) = (Some(25), 20);
    parameters.period_rounds = u64::from(10 * LOAD_SECONDS + 80);
    *parameters = parameters.clone().with_scheme(ProofScheme::Compact);
    let rate = (load_factor * f64::from(PEAK_PROOFS_PER_SECOND * validator_count / 10)) as u32;
    schedule.load = Load {
        period_count: 1,
        provider_count: 200,
        slot_count: rate * LOAD_SECONDS,
        dark_slot_count: 0,
        proofs_per_second: Some(rate),
        challenges_per_round: 0,
        cheating_probability: 0.0,
        ..schedule.load
    };
    schedule
}

/// The processes lose 55% of their time, in stops of up to 200 ms. Each of their writes stands for
/// ten, which take 100 µs each.
fn build_starvation(validators: &[u16]) -> Vec<Fault> {
    let [mean_stop, mean_run, write_time] = [50, 40, 1].map(Duration::from_millis);
    let kinds =
        [FaultKind::CpuSteal(Steal { mean_stop, mean_run }), FaultKind::SlowSockets(write_time)];
    kinds.map(|kind| Fault::new(kind, validators.iter().copied(), Round(1))).into()
}

fn build_pause() -> Fault {
    Fault::new(FaultKind::Pause, PAUSED, FAULT_ROUND).with_duration_ms(12_000)
}

/// Returns the p50 and the p99 of certified receipts. The requests that a pause has caught are left
/// out, because their clients would go elsewhere.
fn compute_percentiles_ms(schedule: &Schedule, report: &Report) -> [u128; 2] {
    let pauses = schedule.faults.iter().filter(|fault| fault.kind == FaultKind::Pause);
    let paused = Vec::from_iter(pauses.flat_map(|fault| &fault.validators));
    let requests = report.timed_requests.iter().filter(|each| !paused.contains(&&each.validator));
    let mut latencies =
        Vec::from_iter(requests.map(|each| each.receipt_latency.unwrap_or(Duration::MAX)));
    latencies.sort_unstable();
    [50, 99].map(|rank| latencies[latencies.len() * rank / 100].as_millis())
}

/// Asserts that every proof counts, and the limits on [`compute_percentiles_ms`].
fn check_latency(schedule: &Schedule, [max_p50_ms, max_p99_ms]: [u128; 2]) -> Report {
    let report = run_checked(schedule);
    let [p50, p99] = compute_percentiles_ms(schedule, &report);
    println!(
        "{}, seed {}: p50 {p50} ms, p99 {p99} ms, {} socket writes, {} fragment requests, {} saturated commits",
        std::thread::current().name().unwrap_or_default(),
        schedule.seed,
        report.counters.get(Counter::SocketWrites),
        report.counters.get(Counter::FragmentRequests),
        report.counters.get(Counter::SaturatedCommits),
    );
    assert_eq!(report.timed_requests.len(), schedule.load.slot_count as usize);
    assert_eq!(get_first_close(&report).missing_proof_count, 0);
    assert!(p50 <= max_p50_ms, "the receipt p50 is {p50} ms, expected at most {max_p50_ms}");
    assert!(p99 <= max_p99_ms, "the receipt p99 is {p99} ms, expected at most {max_p99_ms}");
    report
}

/// Checks ten validators with `faults`, for each of `SIM_SEED_COUNT` seeds or for one.
fn check_faults(load_factor: f64, faults: &[Fault], limits_ms: [u128; 2]) {
    for seed in 0..read_seed_count(1) {
        let schedule = Schedule { faults: faults.into(), ..build_schedule(seed, 10, load_factor) };
        check_latency(&schedule, limits_ms);
    }
}

#[test]
fn healthy_peak_takes_one_round_trip() {
    check_faults(1.0, &[], [150, 300]);
}

#[test]
fn pause_among_even_machines_takes_one_round_trip() {
    check_faults(1.0, &[build_pause()], [290, 335]);
}

/// Stops of the author and of a witness can add 400 ms.
#[test]
fn starved_validators_in_a_bare_quorum_add_only_their_stops() {
    check_faults(1.0, &[build_starvation(&[6, 7, 9]), vec![build_pause()]].concat(), [320, 700]);
}

#[test]
fn starved_third_at_twice_the_peak_adds_only_its_stops() {
    check_faults(2.0, &build_starvation(&[1, 3, 7, 8]), [230, 650]);
}

/// A promise waits for up to two syncs. The chain id alone moves one run's p50 by 15 ms, so the tight
/// limit is on the mean of four.
#[test]
fn uneven_disks_in_a_bare_quorum_add_only_their_syncs() {
    let disks = Fault::new(FaultKind::UnevenDisk(Duration::from_millis(300)), [6, 7, 9], Round(1));
    let faults = vec![disks, build_pause()];
    let measure_p50_ms = |seed| {
        let schedule = Schedule { faults: faults.clone(), ..build_schedule(seed, 10, 1.0) };
        compute_percentiles_ms(&schedule, &check_latency(&schedule, [315, 750]))[0]
    };
    let seed_count = read_seed_count(4);
    let mean_ms = (0..seed_count).map(measure_p50_ms).sum::<u128>().div_ceil(seed_count.into());
    assert!(mean_ms <= 297, "the mean receipt p50 is {mean_ms} ms, expected at most 297");
}

#[test]
fn disk_that_slows_down_in_a_bare_quorum_adds_only_its_syncs() {
    let disk = Fault::new(FaultKind::SlowDisk(Duration::from_millis(200)), [9], FAULT_ROUND + 10);
    check_faults(1.0, &[disk, build_pause()], [460, 750]);
}

/// Each author sends at three quarters of the rate at which its receive window reopens, as at ten times
/// the peak. Rounds are so slow that a window of full speed cannot hold that until the evaluation.
#[test]
fn known_issue_slow_rounds_lower_the_rate_of_receive_windows() {
    let mut schedule = build_schedule(0, 10, 0.32);
    let limits = &mut schedule.limits;
    (limits.receive_window_bytes, limits.submit_bytes, limits.submit_items) =
        (2600 << 10, 48 << 10, 256);
    let disks = FaultKind::SlowDisk(Duration::from_millis(250));
    schedule.faults = vec![Fault::new(disks, 0..10, Round(1)).with_duration_ms(30_000)];
    let [p50, p99] = compute_percentiles_ms(&schedule, &check_latency(&schedule, [1400, 7500]));
    proofledger_expected_failure::expect_failure("receipts take", || {
        assert!(p50 <= 580 && p99 <= 2000, "receipts take {p50} ms at p50, and {p99} ms at p99");
    });
}

/// Returns the peak load, with the waits for a shared write that a large committee has.
fn build_batched_schedule(faults: Vec<Fault>) -> Schedule {
    Schedule { faults, has_long_batching: true, ..build_schedule(0, 10, 1.0) }
}

/// With a write at every tick, the run has 73,000, of which the blocks take 19,000.
#[test]
fn batching_halves_the_writes_and_meets_the_receipt_target() {
    let report = check_latency(&build_batched_schedule(Vec::new()), [210, 300]);
    let write_count = report.counters.get(Counter::SocketWrites);
    assert!(write_count < 42_000, "{write_count} socket writes");
    assert_eq!(report.counters.get(Counter::FragmentRequests), 0);
}

/// The distant witnesses are not hurried in the first second of the pause.
#[test]
fn batching_follows_a_pause_of_the_needed_witnesses() {
    check_latency(&build_batched_schedule(vec![build_pause()]), [290, 420]);
}

#[test]
fn batching_does_not_count_on_witnesses_that_forge_their_promises() {
    let (audiences, promisings) = (vec![Audience::Everyone], vec![Promising::Forged]);
    let streams = StreamStrategy { audiences, promisings, ..Default::default() };
    check_latency(&build_batched_schedule(vec![build_stream_attack(PAUSED, streams)]), [290, 335]);
}

/// They answer pings at once, and promise often enough not to count as silent.
#[test]
fn batching_costs_at_most_300_ms_if_the_needed_witnesses_promise_late() {
    let disks = Fault::new(FaultKind::SlowDisk(Duration::from_millis(450)), PAUSED, Round(1));
    let mut p50s_ms = [0, 1, 2, 3, 4].map(|seed| {
        let faults = vec![disks.clone()];
        let schedule =
            Schedule { faults, has_long_batching: true, ..build_schedule(seed, 10, 1.0) };
        let report = check_latency(&schedule, [321, 243 + 300]);
        compute_percentiles_ms(&schedule, &report)[0]
    });
    p50s_ms.sort_unstable();
    assert!(p50s_ms[2] <= 320, "the receipt p50s are {p50s_ms:?} ms");
}
