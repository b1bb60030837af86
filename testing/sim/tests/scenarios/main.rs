//! Named schedules. Every run is subject to all checkers; the assertions here add what is specific
//! to a scenario, and that the scenario really occurred.

mod byzantine;
mod catch_up;
mod certificates;
mod committees;
mod epochs;
mod extents;
mod latency;
mod lifecycle;
mod manifests;
mod outages;
mod overload;
mod postponement;
mod promises;
mod random;
mod receipts;
mod regressions;
mod restart;
mod returning;
mod rollback;
mod seeds;
mod settlement;
mod streams;

use std::collections::BTreeSet;

use proofledger_sim::*;
use proofledger_types::{Checkpoint, CheckpointRecord, Obligation, Period, Round};
use rayon::prelude::*;

/// The first deadline of `Schedule::new`.
const DEADLINE: Round = Round(40);
const SECOND_DEADLINE: Round = Round(2 * DEADLINE.0);
const POWER_CUT: FaultKind = FaultKind::Crash(DiskFault::PowerCut);

/// `SIM_LOG` selects a trace, as `--level` does for a replay.
fn run_checked(schedule: &Schedule) -> Report {
    if let Ok(level) = std::env::var("SIM_LOG") {
        let level: tracing::Level = level.parse().expect("SIM_LOG is info, debug or trace");
        let subscriber = tracing_subscriber::fmt().with_max_level(level).without_time();
        _ = subscriber.with_target(false).with_ansi(false).try_init();
    }
    run_schedule(schedule).unwrap_or_else(|violation| panic!("seed {}: {violation}", schedule.seed))
}

/// Returns `SIM_SEED_COUNT` if it is set.
fn read_seed_count(default_count: u64) -> u64 {
    std::env::var("SIM_SEED_COUNT")
        .map_or(default_count, |count| count.parse().expect("SIM_SEED_COUNT is an integer"))
}

/// Runs `schedules` on one thread per core. The ledger uses the global pool, so that one must stay free.
fn run_in_parallel(schedules: &[Schedule]) -> Vec<Report> {
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    pool.install(|| schedules.par_iter().with_max_len(1).map(run_checked).collect())
}

/// Runs `seed_count` schedules of four validators, each edited by `edit_schedule`.
fn run_variants(seed_count: u64, edit_schedule: impl Fn(&mut Schedule)) -> Vec<Report> {
    let run_seed = |seed| {
        let mut schedule = Schedule::new(seed, 4);
        edit_schedule(&mut schedule);
        run_checked(&schedule)
    };
    (0..seed_count).map(run_seed).collect()
}

/// The first deadline of [`use_long_deadlines`].
const LONG_DEADLINE: Round = Round(80);

/// Sends each proof of one period once, from `max_lead_rounds` to `min_lead_rounds` before a
/// deadline that leaves the time for promises.
fn use_long_deadlines(schedule: &mut Schedule, max_lead_rounds: u64, min_lead_rounds: i64) {
    schedule.parameters.period_rounds = LONG_DEADLINE.0;
    schedule.load = Load {
        period_count: 1,
        challenges_per_round: 0,
        late_probability: 1.0,
        late_rounds: max_lead_rounds,
        min_lead_rounds,
        ..schedule.load
    };
}

/// Returns the strategy of a coalition that sends its blocks to everyone and votes for nothing.
fn build_strategy(occasions: &[Occasion], moves: &[Move]) -> Strategy {
    Strategy {
        audiences: [(); 4].map(|()| vec![Audience::Everyone]),
        parent_selections: vec![ParentSelection::All],
        occasions: occasions.to_vec(),
        moves: moves.to_vec(),
        move_percent: 100,
        answer_percent: 0,
        may_equivocate: false,
        is_disconnecting: false,
        streams: StreamStrategy::default(),
    }
}

/// Returns a permanent coalition that attacks only the streams.
fn build_stream_attack(members: impl IntoIterator<Item = u16>, streams: StreamStrategy) -> Fault {
    let strategy = Strategy {
        streams,
        parent_selections: vec![ParentSelection::Timely],
        answer_percent: 100,
        ..build_strategy(&[], &[])
    };
    Fault::new(FaultKind::Byzantine(Attack::Coalition(strategy)), members, Round(1))
}

/// Returns a coalition whose only attack is to report an outage and mark its fragments as delayed.
fn build_false_claims(members: impl IntoIterator<Item = u16>) -> Fault {
    let streams = StreamStrategy {
        audiences: vec![Audience::Everyone],
        listings: vec![Listing::Once],
        votings: vec![Voting::Everything],
        promisings: vec![Promising::Everything],
        clearings: vec![Clearing::OnTime],
        claims_overload: true,
        ..Default::default()
    };
    build_stream_attack(members, streams)
}

/// Returns the checkpoint that closes period 0.
fn get_first_close(report: &Report) -> &Checkpoint {
    &report.records.iter().find(|record| record.checkpoint.period > 0).unwrap().checkpoint
}

fn assert_close_is_late(report: &Report) {
    let round = get_first_close(report).round;
    assert!(round > LONG_DEADLINE + 50, "the period closed in round {round}");
}

fn sum_counter(reports: &[Report], counter: Counter) -> u64 {
    reports.iter().map(|report| report.counters.get(counter)).sum()
}

/// Asserts that in the first two periods the cheaters, and nobody else, were certified as missing.
fn assert_only_cheaters_missed(report: &Report) {
    assert_only_cheaters_missed_until(report, 2);
}

fn assert_only_cheaters_missed_until(report: &Report, end_period: Period) {
    let open_count = report.records.partition_point(|record| record.checkpoint.period < end_period);
    let records = report.records.iter().take(open_count + 1);
    for CheckpointRecord { checkpoint, missing, .. } in records.map(|record| &**record) {
        let proofs = missing
            .slots
            .iter()
            .map(|&slot| Obligation::Proof { slot, period: checkpoint.period - 1 });
        let name_response = |challenge| Obligation::Response { challenge };
        let mut shared = missing.challenges.iter().filter_map(|miss| miss.first_challenge);
        assert!(shared.all(|first| report.cheated_obligations.contains(&name_response(first))));
        let firsts = missing.challenges.iter().filter(|miss| miss.first_challenge.is_none());
        let responses = firsts.map(|miss| name_response(miss.challenge));
        let cheated = report.cheated_obligations.iter().copied();
        let expected =
            cheated.filter(|&obligation| checkpoint.find_chunk_index(obligation).is_some());
        assert_eq!(proofs.chain(responses).collect::<BTreeSet<_>>(), expected.collect());
    }
    assert!(report.counters.get(Counter::Slashes) > 0);
}
