//! More evidence than the links can carry before the deadline.

use std::ops::Range;
use std::time::Duration;

use proofledger_expected_failure::expect_failure;
use proofledger_sim::*;
use proofledger_types::{Checkpoint, Round, Stake, ValidatorId};

use crate::*;

const PERIOD_ROUNDS: u64 = 120;
const LEAD_ROUNDS: u64 = 20;
/// About what a proof takes in a fragment.
const PROOF_BYTES: u64 = 55;
/// The rate of the bottleneck. Each validator receives, logs and evaluates every proof.
const BYTES_PER_SECOND: u64 = 100_000;
/// Ten times what the bottleneck carries in `LEAD_ROUNDS` of 100 ms.
const PROOF_COUNT: u64 = 10 * (BYTES_PER_SECOND * LEAD_ROUNDS / 10) / PROOF_BYTES;
/// Among ten validators, this allows one send to more than 1/3 of stake, but not the fallback to all.
const MAX_WIDE_SENDS: f64 = 6.0;

const UNLIMITED: Capacity = Capacity {
    link_bytes_per_second: None,
    disk_bytes_per_second: None,
    cpu_bytes_per_second: None,
};
const LIMITED_LINKS: Capacity =
    Capacity { link_bytes_per_second: Some(BYTES_PER_SECOND), ..UNLIMITED };
const LIMITED_CPU: Capacity =
    Capacity { cpu_bytes_per_second: Some(BYTES_PER_SECOND), ..UNLIMITED };
const LIMITED_DISKS: Capacity =
    Capacity { disk_bytes_per_second: Some(BYTES_PER_SECOND), ..UNLIMITED };

/// The SDK's sessions start `PROOF_COUNT` proofs `LEAD_ROUNDS` before the deadline, and the checker
/// allows them no miss. With several sessions, one more provider omits half of its proofs and sends
/// invalid evidence for the others during the same rounds.
fn start_stampede(schedule: &mut Schedule, capacity: Capacity, session_count: u32) {
    (schedule.parameters.period_rounds, schedule.max_heap_bytes) = (PERIOD_ROUNDS, 64 << 20);
    schedule.capacity = capacity;
    let provider_count = session_count + u32::from(session_count > 1);
    let lead_rounds = Some(LEAD_ROUNDS);
    schedule.load = Load {
        period_count: 1,
        provider_count,
        slot_count: PROOF_COUNT as u32 / session_count * provider_count,
        proofs_per_submission: 20,
        challenges_per_round: 0,
        cheating_probability: 1.0,
        late_probability: 1.0,
        late_rounds: LEAD_ROUNDS,
        sdk: Some(SdkLoad { provider_count: session_count, first_choice: None, lead_rounds }),
        ..schedule.load
    };
}

/// Returns the rate at which the proofs of period 0 counted, and their number. It measures between
/// checkpoints, from the last without a proof.
fn compute_goodput(report: &Report) -> (f64, u64) {
    let open_count = report.records.partition_point(|record| record.checkpoint.period == 0);
    let samples = &report.counted_proofs[..=open_count];
    let proof_count = samples[open_count].1;
    let (start, _) = samples[samples.partition_point(|&(_, count)| count == 0) - 1];
    let (end, _) = samples[samples.partition_point(|&(_, count)| count < proof_count)];
    (proof_count as f64 / (end - start).as_secs_f64(), proof_count)
}

fn check_stampede(capacity: Capacity, validator_count: usize, session_count: u32, max_sends: f64) {
    check_stampede_seeds(capacity, validator_count, session_count, max_sends, 1);
}

/// Runs one stampede for each of `SIM_SEED_COUNT` seeds, or of `default_seed_count`.
fn check_stampede_seeds(
    capacity: Capacity,
    validator_count: usize,
    session_count: u32,
    max_sends_per_proof: f64,
    default_seed_count: u64,
) {
    for seed in 0..read_seed_count(default_seed_count) {
        let mut schedule = Schedule::new(seed, validator_count);
        start_stampede(&mut schedule, capacity, session_count);
        let report = run_checked(&schedule);
        let postponed_rounds = get_first_close(&report).round.0 - PERIOD_ROUNDS;
        let (goodput, proof_count) = compute_goodput(&report);
        let utilization = goodput * PROOF_BYTES as f64 / BYTES_PER_SECOND as f64;
        let sends_per_proof = report.counters.get(Counter::SdkProofs) as f64 / proof_count as f64;
        println!(
            "{}, seed {seed}: closed {postponed_rounds} rounds late, {goodput:.0} proofs/s \
             ({:.0}% of capacity), {sends_per_proof:.2} sends per submission, heap of {} KiB",
            std::thread::current().name().unwrap_or_default(),
            100.0 * utilization,
            report.max_heap_bytes >> 10
        );
        assert!((LEAD_ROUNDS..=5 * PERIOD_ROUNDS).contains(&postponed_rounds));
        assert!(sends_per_proof <= max_sends_per_proof);
        let cheated_count = u64::from(schedule.load.slot_count) - proof_count;
        assert_eq!(u64::from(get_first_close(&report).missing_proof_count), cheated_count);
        assert_eq!(report.cheated_obligations.len() as u64, cheated_count);
        let slashes = report.records.iter().flat_map(|record| &record.slashes);
        assert_eq!(slashes.filter(|slash| slash.period == 0).count() as u64, cheated_count);
    }
}

#[test]
fn one_provider_at_ten_times_the_link_capacity_misses_nothing() {
    check_stampede(LIMITED_LINKS, 4, 1, 2.0);
}

#[test]
fn eight_gateways_at_ten_times_the_link_capacity_miss_nothing() {
    check_stampede(LIMITED_LINKS, 4, 8, 2.0);
}

#[test]
fn eight_gateways_at_ten_times_the_cpu_capacity_miss_nothing() {
    check_stampede(LIMITED_CPU, 4, 8, 1.2);
}

#[test]
fn eight_gateways_at_ten_times_the_disk_capacity_miss_nothing() {
    check_stampede(LIMITED_DISKS, 4, 8, 2.0);
}

#[test]
fn many_sessions_at_ten_times_the_cpu_capacity_miss_nothing() {
    check_stampede(LIMITED_CPU, 10, 16, 2.0);
}

/// The ten authors together admit ten times what an evaluator takes, and copies multiply that. Without
/// the evaluation window, one commit then takes longer than the checker allows.
#[test]
fn evaluators_at_ten_times_their_capacity_stall_no_commit() {
    for session_count in [64, 256] {
        check_stampede_seeds(LIMITED_CPU, 10, session_count, MAX_WIDE_SENDS, 2);
    }
}

/// A validator falls behind with a full downlink, which abandoned downloads would keep full.
#[test]
fn many_sessions_at_ten_times_the_link_capacity_miss_nothing() {
    for session_count in [16, 64] {
        check_stampede_seeds(LIMITED_LINKS, 10, session_count, MAX_WIDE_SENDS, 2);
    }
}

/// One sync takes so long that rounds stop 18 before the deadline, for longer than 40 rounds usually take.
#[test]
fn many_sessions_at_ten_times_the_disk_capacity_miss_nothing() {
    check_stampede(LIMITED_DISKS, 10, 16, MAX_WIDE_SENDS);
}

/// The stampede's proofs arrive over 80 rounds, beside 200 challenges a second.
#[test]
fn stampede_within_the_capacity_postpones_nothing() {
    let mut schedule = Schedule::new(0, 10);
    use_long_deadlines(&mut schedule, 100, LEAD_ROUNDS as i64);
    (schedule.parameters.period_rounds, schedule.max_heap_bytes) = (PERIOD_ROUNDS, 64 << 20);
    schedule.load = Load {
        provider_count: 64,
        slot_count: PROOF_COUNT as u32,
        proofs_per_submission: 20,
        challenges_per_round: 20,
        ..schedule.load
    };
    let report = run_checked(&schedule);
    assert_eq!(get_first_close(&report).round, PERIOD_ROUNDS);
    assert_eq!(report.counters.get(Counter::PostponedRounds), 0);
    assert_eq!(report.counters.get(Counter::SaturatedCommits), 0);
}

/// Proofs arrive at 60 KB/s for 28 s, and blocks add 15. The checker requires that every validator has
/// the whole history within 60 s after the limit ends.
#[test]
fn quarter_of_the_validators_on_links_too_slow_for_the_load_does_not_slow_the_others() {
    let [fast, slow] = [10_000_000, 40_000].map(|link_bytes_per_second| {
        let mut schedule = Schedule::new(0, 8);
        use_long_deadlines(&mut schedule, 290, 20);
        (schedule.parameters.period_rounds, schedule.max_heap_bytes) = (300, 16 << 20);
        schedule.load = Load {
            slot_count: 30_000,
            proofs_per_submission: 20,
            target_count: Some(6),
            ..schedule.load
        };
        let links = Fault::new(FaultKind::LimitedLinks(link_bytes_per_second), [6, 7], Round(1));
        schedule.faults = vec![links.with_duration_ms(40_000)];
        run_checked(&schedule)
    });
    let get_close_time = |report: &Report| {
        let index = report.records.partition_point(|record| record.checkpoint.period == 0);
        report.counted_proofs[index].0
    };
    let times = [&fast, &slow].map(get_close_time);
    assert!(times[1] <= times[0].mul_f64(1.05), "the period closed after {times:?}");
    assert!(slow.counters.get(Counter::FragmentRequests) > 50, "the slow validators kept up");
    assert_eq!(slow.counters.get(Counter::PostponedRounds), 0);
    assert_only_cheaters_missed_until(&slow, 1);
}

/// An answer names no retry time, so the most that a validator can do is to refuse until after the
/// deadline. Three of ten do, including every session's first choice. The checker allows the SDK no miss.
#[test]
fn refusals_that_last_past_the_deadline_cause_no_miss() {
    for report in run_variants(4, |schedule| {
        (schedule.stakes, schedule.max_heap_bytes) = (vec![Stake(1); 10], 8 << 20);
        let parameters = &mut schedule.parameters;
        (parameters.period_rounds, parameters.response_window_rounds) = (PERIOD_ROUNDS, 80);
        let first_choice = Some(ValidatorId(0));
        let lead_rounds = (schedule.seed % 2 == 1).then_some(LEAD_ROUNDS);
        schedule.load.sdk = Some(SdkLoad { provider_count: 4, first_choice, lead_rounds });
        schedule.load.period_count = 1;
        let attack = FaultKind::Byzantine(Attack::RefuseSubmissions);
        schedule.faults = vec![Fault::new(attack, 0..3, Round(1))];
    }) {
        assert!(report.counters.get(Counter::CensoredSdkRequests) > 0);
        assert_eq!(report.counters.get(Counter::Slashes), 0);
    }
}

/// Returns `members` of ten validators, which report the longest queue and mark their fragments as
/// delayed.
fn claim_overload(schedule: &mut Schedule, members: Range<u16>) -> Fault {
    (schedule.stakes, schedule.max_heap_bytes) = (vec![Stake(1); 10], 64 << 20);
    build_false_claims(members)
}

/// With the claims of 30% of stake, one validator whose link is full saturates the commits. The
/// reference ledger checks each postponed round.
#[test]
fn false_claims_and_one_flooded_validator_postpone_within_the_limit() {
    let report = &run_variants(1, |schedule| {
        use_long_deadlines(schedule, 60, 40);
        schedule.load = Load {
            slot_count: 8000,
            proofs_per_submission: 50,
            target_count: Some(1),
            ..schedule.load
        };
        let link = Fault::new(FaultKind::LimitedLinks(150_000), [0], Round(10));
        schedule.faults = vec![claim_overload(schedule, 7..10), link.with_duration_ms(30_000)];
    })[0];
    assert!(report.counters.get(Counter::SaturatedCommits) > 0);
    assert!(
        get_first_close(report).round
            <= LONG_DEADLINE + 32 * Schedule::new(0, 4).parameters.response_window_rounds + 10
    );
    assert_only_cheaters_missed_until(report, 1);
}

/// The saturation starts while few openings exist, so the challenges in flight exceed the limit.
#[test]
fn customer_that_fills_the_limit_on_openings_displaces_no_other() {
    let report = &run_variants(1, |schedule| {
        use_long_deadlines(schedule, 80, 76);
        schedule.parameters.response_window_rounds = 60;
        schedule.load = Load {
            slot_count: 12_000,
            proofs_per_submission: 50,
            target_count: Some(1),
            challenges_per_round: 20,
            customer_count: 8,
            cheating_probability: 0.5,
            ..schedule.load
        };
        let link = Fault::new(FaultKind::LimitedLinks(150_000), [0], Round(1));
        schedule.faults = vec![claim_overload(schedule, 7..10), link.with_duration_ms(15_000)];
    })[0];
    assert!(report.counters.get(Counter::LimitedChallenges) > 0);
    // The others offer more than their exempt shares, which alone would file about 110.
    let [filed_count, limited_count] =
        [Counter::FiledOtherChallenges, Counter::LimitedOtherChallenges]
            .map(|counter| report.counters.get(counter));
    assert!(
        filed_count >= 140 && 8 * limited_count < filed_count,
        "{filed_count}, {limited_count}"
    );
}

/// Returns the number of missed challenges if the providers reach only one of four validators, which
/// has `fault` for 15 s.
fn count_misses_at_one_validator(max_pause_rounds: Option<u64>, fault: FaultKind) -> usize {
    let mut schedule = Schedule::new(0, 4);
    (schedule.parameters.max_pause_rounds, schedule.max_heap_bytes) = (max_pause_rounds, 64 << 20);
    let parameters = &mut schedule.parameters;
    (parameters.period_rounds, parameters.response_window_rounds) = (250, 60);
    schedule.load = Load {
        period_count: 1,
        slot_count: 3000,
        dark_slot_count: 0,
        cheating_probability: 0.0,
        late_probability: 0.0,
        proofs_per_submission: 50,
        challenges_per_round: 60,
        provider_count: 20,
        target_count: Some(1),
        ..schedule.load
    };
    schedule.faults = vec![Fault::new(fault, [0], Round(60)).with_duration_ms(15_000)];
    let report = run_checked(&schedule);
    assert_eq!(report.counters.get(Counter::SaturatedCommits), 0);
    report.records.iter().map(|record| record.missing.challenges.len()).sum()
}

/// The validator's link is slower than the responses.
#[test]
fn response_backlog_at_a_quarter_of_stake_causes_no_miss() {
    let [moved, unmoved] = [None, Some(0)]
        .map(|limit| count_misses_at_one_validator(limit, FaultKind::LimitedLinks(100_000)));
    assert!(moved == 0 && unmoved > 0, "{moved} are missed, and {unmoved} with fixed deadlines");
}

/// A validator whose blocks are ordered too late equals a crashed one, so it moves no deadline for the
/// providers that reach only it. Syncs of 100 ms are within the bound, and those of 1 s are not.
#[test]
fn known_issue_slow_disk_at_a_quarter_of_stake_causes_misses() {
    let [within, beyond] = [100, 1000].map(|sync_ms| {
        let fault = FaultKind::SlowDisk(Duration::from_millis(sync_ms));
        count_misses_at_one_validator(None, fault)
    });
    assert_eq!(within, 0, "syncs of 100 ms cause misses");
    expect_failure("challenges are missed", || assert_eq!(beyond, 0, "challenges are missed"));
}

/// A smaller window cannot shorten a sync, so the sessions keep sending. The checker allows them no miss.
#[test]
fn slow_disks_at_all_validators_cause_no_miss_beside_many_challenges() {
    for (seed, sync_ms) in [(0, 800), (1, 450)] {
        let mut schedule = Schedule::new(seed, 4);
        start_stampede(&mut schedule, UNLIMITED, 2);
        schedule.parameters.response_window_rounds = 100;
        (schedule.load.slot_count, schedule.load.challenges_per_round) = (30_000, 180);
        let slow_disks = FaultKind::SlowDisk(Duration::from_millis(sync_ms));
        schedule.faults = vec![Fault::new(slow_disks, 0..4, Round(1))];
        run_checked(&schedule);
    }
}

/// What the first delayed proof adds to a deadline.
const HOLD_ROUNDS: u64 = 96;
/// The rounds that seeding and announcing a challenge, and rounding its deadline, may take.
const MAX_ANNOUNCEMENT_ROUNDS: u64 = 50;

/// The providers hold their proofs back, and release them through the coalition at the rate that
/// earns the most rounds. A customer files challenges throughout.
#[test]
fn false_claims_alone_postpone_by_at_most_one_period_and_the_hold() {
    let report = &run_variants(1, |schedule| {
        use_long_deadlines(schedule, 10, -150);
        schedule.load = Load {
            slot_count: 32 * LONG_DEADLINE.0 as u32,
            dark_slot_count: 0,
            cheating_probability: 0.0,
            proofs_per_submission: 8,
            challenges_per_round: 2,
            target_count: Some(3),
            ..schedule.load
        };
        schedule.faults = vec![claim_overload(schedule, 0..3)];
    })[0];
    let (delay, limit) =
        (get_first_close(report).round - LONG_DEADLINE, LONG_DEADLINE.0 + HOLD_ROUNDS);
    assert!((limit - 20..=limit).contains(&delay), "the close is {delay} rounds late");
    assert_eq!(report.counters.get(Counter::SaturatedCommits), 0);
}

/// The providers send everything to one honest validator, whose link carries about 20 proofs
/// per round. With the coalition's claims, commits are saturated for longer than 32
/// response windows, and the responses wait behind the proofs.
#[test]
fn pause_never_exceeds_limit() {
    let (period_rounds, window_rounds) = (20, 8);
    let report = &run_variants(1, |schedule| {
        let parameters = &mut schedule.parameters;
        (parameters.period_rounds, parameters.response_window_rounds) =
            (period_rounds, window_rounds);
        schedule.load = Load {
            period_count: 1,
            slot_count: 32 * period_rounds as u32 * 20,
            dark_slot_count: 0,
            cheating_probability: 0.0,
            proofs_per_submission: 20,
            late_probability: 1.0,
            late_rounds: 15,
            min_lead_rounds: 10,
            target_count: Some(1),
            ..schedule.load
        };
        let link = Fault::new(FaultKind::LimitedLinks(80_000), [0], Round(3));
        schedule.faults = vec![claim_overload(schedule, 7..10), link.with_duration_ms(90_000)];
    })[0];
    let delay = get_first_close(report).round.0 - period_rounds;
    let limit = 32 * window_rounds;
    assert!((limit..=limit + 10).contains(&delay), "the close is {delay} rounds late");

    let checkpoints = Vec::from_iter(report.records.iter().map(|record| &record.checkpoint));
    let find_close = |filed: &&Checkpoint| {
        let close =
            checkpoints.iter().find(|close| close.closed_challenge_end.0 >= filed.challenge_count);
        Some(close?.round.saturating_sub(filed.round))
    };
    let max_open_rounds = checkpoints.iter().filter_map(find_close).max().unwrap();
    let limit = 33 * window_rounds;
    assert!(
        (limit..=limit + MAX_ANNOUNCEMENT_ROUNDS).contains(&max_open_rounds),
        "a challenge was open for {max_open_rounds} rounds"
    );
}
