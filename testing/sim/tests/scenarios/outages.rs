//! Faults between the providers and the validators, while rounds advance. The checker allows the SDK's
//! providers no miss.

use proofledger_expected_failure::expect_failure;
use proofledger_sim::*;
use proofledger_types::{Round, Stake, ValidatorId};

use crate::*;

const PERIOD_ROUNDS: u64 = 300;
const WINDOW_ROUNDS: u64 = 80;
const HOLD_ROUNDS: u64 = 96;
/// It begins 105 rounds before the deadline, and half of the proofs start 100 rounds before it.
const OUTAGE_ROUND: Round = Round(PERIOD_ROUNDS - 105);
const OUTAGE_MS: u64 = 25_000;

/// Of ten providers with equal slots, the first `sdk_count` run the SDK and so send heartbeats.
fn start_market(schedule: &mut Schedule, sdk_count: u32) {
    let parameters = &mut schedule.parameters;
    (parameters.period_rounds, parameters.response_window_rounds) = (PERIOD_ROUNDS, WINDOW_ROUNDS);
    schedule.max_heap_bytes = 16 << 20;
    let sdk = SdkLoad { provider_count: sdk_count, first_choice: None, lead_rounds: None };
    let sdk = Some(sdk).filter(|_| sdk_count > 0);
    schedule.load =
        Load { period_count: 1, provider_count: 10, slot_count: 100, sdk, ..schedule.load };
}

fn build_outage(
    direction: Direction,
    loss_percent: u32,
    validators: std::ops::Range<u16>,
) -> Fault {
    let kind = FaultKind::ApiOutage { direction, loss_percent };
    Fault::new(kind, validators, OUTAGE_ROUND).with_duration_ms(OUTAGE_MS)
}

fn count_paused_rounds(report: &Report) -> u64 {
    report.records.last().unwrap().checkpoint.get_saturated_rounds()
}

fn run_outage_with_restarts(
    direction: Direction,
    loss_percent: u32,
    has_censor: bool,
) -> Vec<Report> {
    run_variants(2, |schedule| {
        start_market(schedule, 9);
        let first_honest = u16::from(has_censor);
        schedule.faults = vec![
            build_outage(direction, loss_percent, first_honest..4),
            Fault::new(POWER_CUT, [1, 2], OUTAGE_ROUND + 120).with_duration_ms(500),
        ];
        let censor = Fault::new(FaultKind::Byzantine(Attack::Censor), [0], Round(1));
        schedule.faults.extend(Some(censor).filter(|_| has_censor));
    })
}

#[test]
fn api_outage_with_validator_restarts_causes_no_slash() {
    for (direction, loss_percent, has_censor) in [
        (Direction::Both, 100, false),
        (Direction::Inbound, 100, false),
        (Direction::Outbound, 100, false),
        (Direction::Both, 80, false),
        (Direction::Both, 100, true),
    ] {
        for report in run_outage_with_restarts(direction, loss_percent, has_censor) {
            assert!(count_paused_rounds(&report) > HOLD_ROUNDS);
            assert_ne!(report.counters.get(Counter::Slashes), 0, "the cheater escaped");
        }
    }
}

/// Three of the four disks are replaced in turn, so in the end no witness of the outage's start has
/// more than 1/3 of stake.
#[test]
fn api_outage_of_five_times_max_pause_rounds_causes_no_slash() {
    for has_wipes in [false, true] {
        for report in run_variants(2, |schedule| {
            start_market(schedule, 9);
            schedule.parameters.max_pause_rounds = Some(200);
            let outage = build_outage(Direction::Both, 100, 0..4).with_duration_ms(120_000);
            let build_wipe = |id: u16| {
                let round = OUTAGE_ROUND + 100 + 200 * u64::from(id);
                Fault::new(FaultKind::Crash(DiskFault::Wipe), [id], round).with_duration_ms(500)
            };
            schedule.faults = (0..3).filter(|_| has_wipes).map(build_wipe).collect();
            schedule.faults.push(outage);
        }) {
            assert!(count_paused_rounds(&report) > 1000);
            assert_ne!(report.counters.get(Counter::Slashes), 0, "the cheater escaped");
        }
    }
}

/// The proofs start 25 rounds before the deadline, and the outage 5 rounds earlier.
#[test]
fn known_issue_outage_just_before_a_deadline_causes_a_miss() {
    let mut schedule = Schedule::new(0, 4);
    start_market(&mut schedule, 9);
    schedule.load.sdk.as_mut().unwrap().lead_rounds = Some(25);
    run_checked(&schedule);
    let round = Round(PERIOD_ROUNDS - 30);
    schedule.faults = vec![Fault { round, ..build_outage(Direction::Both, 100, 0..4) }];
    proofledger_expected_failure::expect_failure("the SDK missed", || _ = run_checked(&schedule));
}

/// This shows that the outage is long enough to matter.
#[test]
fn api_outage_causes_a_miss_without_heartbeats() {
    let mut schedule = Schedule::new(0, 4);
    start_market(&mut schedule, 9);
    schedule.parameters.heartbeat_sample_size = Some(0);
    schedule.faults = vec![build_outage(Direction::Both, 100, 0..4)];
    let violation = run_schedule(&schedule).err().unwrap().to_string();
    assert!(violation.contains("the SDK missed"), "{violation}");
}

/// No heartbeat precedes the outage, so only the probes tell it from providers that never start.
#[test]
fn api_outage_from_genesis_causes_no_slash() {
    let mut schedule = Schedule::new(0, 4);
    start_market(&mut schedule, 9);
    let outage = build_outage(Direction::Both, 100, 0..4).with_duration_ms(40_000);
    schedule.faults = vec![Fault { round: Round(1), ..outage }];
    assert_ne!(run_checked(&schedule).counters.get(Counter::Slashes), 0, "the cheater escaped");
}

/// The APIs return 12 s after the peer connections, and so after the original deadline.
#[test]
fn restart_of_all_validators_near_deadline_causes_no_slash() {
    for report in run_variants(3, |schedule| {
        start_market(schedule, 9);
        schedule.faults = vec![
            Fault::new(POWER_CUT, 0..4, OUTAGE_ROUND).with_duration_ms(2000),
            build_outage(Direction::Both, 100, 0..4).with_duration_ms(14_000),
        ];
    }) {
        assert!(count_paused_rounds(&report) > HOLD_ROUNDS);
    }
}

/// Every session prefers a validator that is stopped, until after the original deadline. The links of
/// the others carry the stampede in about 6 s.
#[test]
fn paused_third_at_peak_causes_no_slash() {
    for lead_rounds in [105, 200] {
        let mut schedule = Schedule::new(lead_rounds, 4);
        start_market(&mut schedule, 9);
        (schedule.stakes, schedule.max_heap_bytes) = ([32, 23, 23, 22].map(Stake).into(), 64 << 20);
        schedule.parameters.response_window_rounds = 300;
        schedule.capacity.link_bytes_per_second = Some(100_000);
        schedule.load.slot_count = 10_000;
        schedule.load.sdk.as_mut().unwrap().first_choice = Some(ValidatorId(0));
        let fault = Fault::new(FaultKind::Pause, [0], Round(PERIOD_ROUNDS - lead_rounds));
        schedule.faults = vec![fault.with_duration_ms(30_000)];
        assert_ne!(run_checked(&schedule).counters.get(Counter::Slashes), 0, "the cheater escaped");
    }
}

/// The pause ends soon after the outage, so a cheater gains little more than its length.
#[test]
fn deadline_gets_its_unpaused_rounds() {
    for report in run_variants(2, |schedule| {
        start_market(schedule, 9);
        schedule.faults = vec![build_outage(Direction::Both, 100, 0..4)];
    }) {
        let (outage_rounds, delay) =
            (OUTAGE_MS / 100, get_first_close(&report).round.0 - PERIOD_ROUNDS);
        let max_rounds = outage_rounds + 2 * HOLD_ROUNDS;
        assert!((outage_rounds..=max_rounds).contains(&delay), "the close is {delay} rounds late");
    }
}

/// Providers with 30% of the slots send no heartbeat, and one validator of four hears from none.
#[test]
fn silent_minority_moves_no_deadline() {
    for report in run_variants(2, |schedule| {
        start_market(schedule, 7);
        schedule.load.sdk.as_mut().unwrap().first_choice = Some(ValidatorId(0));
        schedule.faults = vec![build_outage(Direction::Both, 100, 3..4)];
    }) {
        assert_eq!(report.counters.get(Counter::SaturatedCommits), 0);
        assert_eq!(get_first_close(&report).round, PERIOD_ROUNDS);
    }
}

#[test]
fn clients_without_heartbeats_cause_no_pause() {
    for report in run_variants(1, |schedule| {
        start_market(schedule, 0);
        schedule.faults = vec![Fault::new(POWER_CUT, 0..4, Round(100)).with_duration_ms(500)];
    }) {
        assert_eq!(count_paused_rounds(&report), 0);
    }
}

/// Each sample has 4 of 40 providers, so most of its members are new.
#[test]
fn sample_rotation_causes_no_pause() {
    for report in run_variants(2, |schedule| {
        start_market(schedule, 40);
        (schedule.load.provider_count, schedule.load.period_count) = (40, 4);
        schedule.parameters.period_rounds = 120;
        schedule.parameters.heartbeat_sample_size = Some(4);
    }) {
        assert_eq!(count_paused_rounds(&report), 0);
    }
}

/// Returns an outage of 60 s that spares the probes, so that only known providers show it.
fn build_unwitnessed_outage(validators: std::ops::Range<u16>) -> Fault {
    build_outage(Direction::Both, 99, validators).with_duration_ms(60_000)
}

/// All proofs have counted, so the period closes during the outage. One that begins 10 rounds before the close
/// is first reported in the new epoch, by less than 1/3 of its stake.
#[test]
fn outage_across_a_handover_causes_no_slash() {
    for (lead_rounds, do_founders_stop) in [(70, false), (10, false), (70, true)] {
        let report = run_checked(&build_handover_in_an_outage(lead_rounds, do_founders_stop));
        assert_eq!(report.counters.get(Counter::CommitteeChanges), 1);
        assert!(count_paused_rounds(&report) > 500, "{lead_rounds}, {do_founders_stop}");
    }
}

/// Validators 4 to 7 join with 3/4 of stake.
fn build_handover_in_an_outage(lead_rounds: u64, do_founders_stop: bool) -> Schedule {
    let mut schedule = Schedule::new(0, 8);
    start_market(&mut schedule, 10);
    (schedule.load.dark_slot_count, schedule.load.challenges_per_round) = (0, 0);
    (schedule.load.period_count, schedule.candidate_count) = (3, 4);
    let build_member = |id| (ValidatorId(id), Stake(if id < 4 { 1 } else { 3 }));
    schedule.later_committees = vec![(0..8).map(build_member).collect()];
    let outage = Fault { round: Round(1), ..build_unwitnessed_outage(0..8) };
    schedule.faults = vec![outage.before_close(0, lead_rounds)];
    let stop_founder = |id| {
        let crash = Fault::new(POWER_CUT, [id], Round(1)).before_close(0, 0);
        crash.with_trigger(Trigger::EpochStart).with_duration_ms(70_000)
    };
    schedule.faults.extend((0..4).filter(|_| do_founders_stop).map(stop_founder));
    schedule
}

/// No founder has detected the outage before the close, and none runs after it.
#[test]
fn known_issue_outage_that_begins_as_all_informed_validators_stop_causes_a_slash() {
    let schedule = build_handover_in_an_outage(10, true);
    expect_failure("the SDK missed", || _ = run_checked(&schedule));
}

#[test]
fn outage_during_successive_disk_losses_causes_no_slash() {
    let mut schedule = Schedule::new(0, 4);
    start_market(&mut schedule, 9);
    let wipe_disk = |id: u16| {
        let round = OUTAGE_ROUND + 120 * u64::from(id) - 60;
        Fault::new(FaultKind::Crash(DiskFault::Wipe), [id], round).with_duration_ms(500)
    };
    schedule.faults = (1..4).map(wipe_disk).chain([build_unwitnessed_outage(0..4)]).collect();
    assert!(count_paused_rounds(&run_checked(&schedule)) > 500);
}

/// It has 1/4 of the old stake, 1/6 of the new one and half of the founders', and always reports an outage. No
/// provider sends heartbeats, so joiners that believed it would miss them all.
#[test]
fn byzantine_founder_starts_no_pause_beside_joiners() {
    let mut schedule = build_handover_in_an_outage(0, false);
    schedule.load.sdk = None;
    schedule.later_committees[0][3].1 = Stake(3);
    schedule.faults = vec![build_false_claims([3])];
    let report = run_checked(&schedule);
    assert_eq!(report.counters.get(Counter::CommitteeChanges), 1);
    assert_eq!(report.counters.get(Counter::SaturatedCommits), 0);
}
