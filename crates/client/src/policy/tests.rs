//! One session against randomized adversaries. `SESSION_SEED_COUNT` sets the number of runs.

mod adversary;
mod balance;
mod bounded_work;
mod chain_model;
mod confirmation;
mod copies;
mod extents;
mod heartbeats;
mod hidden_checkpoints;
mod openings;
mod sampling;
mod scenario;
mod scripted;
mod sending;
mod simulation;
mod slow_uplink;
mod spreading;

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_types::{Obligation, Round};

pub(super) use self::chain_model::build_proof_batch;
use self::scenario::{BYZANTINE_FAULTS, Fault, Scenario};
use self::simulation::Simulation;
use super::SessionEvent;

const SHORT_WINDOW: Scenario = Scenario {
    response_window_rounds: 40,
    checkpoint_interval_rounds: 5,
    postponed_rounds: 0,
    overload_rounds: 0,
    proof_margins: 20..=100,
    faults: BYZANTINE_FAULTS,
    faulty_thirds: 1,
    is_irregular: true,
    slow_round_ms: 0,
    loses_answers: false,
    evaluation_backlog: Duration::ZERO,
    avoids_failing: false,
    queue_delay: Duration::ZERO,
    local_delay: Duration::ZERO,
    registration_round: Round(0),
    has_one_reachable_validator: false,
};
const LONG_WINDOW: Scenario = Scenario {
    response_window_rounds: 300,
    checkpoint_interval_rounds: 20,
    proof_margins: 100..=1000,
    is_irregular: false,
    ..SHORT_WINDOW
};

/// Totals over all seeds. Times are virtual.
#[derive(Debug, Default)]
struct Summary {
    obligation_count: usize,
    send_count: usize,
    query_count: usize,
    missed_count: usize,
    /// The seed that replays it, and the obligation.
    first_missed: Option<(u64, Obligation)>,
    proof_receipt_p99: Duration,
    confirmation_p90: Duration,
    confirmation_p99: Duration,
}

fn compute_percentile(latencies: &mut [Duration], percent: usize) -> Duration {
    latencies.sort_unstable();
    latencies[latencies.len() * percent / 100]
}

/// Returns the time of each final event and whether it is `Confirmed`.
fn collect_outcomes(simulation: &Simulation, seed: u64) -> BTreeMap<Obligation, (Duration, bool)> {
    let mut outcomes = BTreeMap::new();
    for (time, event) in &simulation.events {
        let previous = match *event {
            SessionEvent::Confirmed { obligation } => outcomes.insert(obligation, (*time, true)),
            SessionEvent::TooLate { obligation } => outcomes.insert(obligation, (*time, false)),
            SessionEvent::Rejected { .. } => panic!("seed {seed}: valid evidence got {event:?}"),
            _ => None,
        };
        assert_eq!(previous, None, "seed {seed}: {event:?} is a second final event");
    }
    outcomes
}

fn run_seeds(scenario: &Scenario) -> Summary {
    let seed_count = std::env::var("SESSION_SEED_COUNT").map_or(400, |text| text.parse().unwrap());
    run_listed_seeds(scenario, 0..seed_count)
}

/// Checks that each obligation ends with one event, which is true within the fault model.
fn run_listed_seeds(scenario: &Scenario, seeds: impl IntoIterator<Item = u64>) -> Summary {
    let mut summary = Summary::default();
    let (mut receipt_latencies, mut confirmation_latencies) = (Vec::new(), Vec::new());
    for seed in seeds {
        let mut simulation = Simulation::run_scenario(scenario, seed);
        // Beyond the fault model, a certificate can contradict a confirmation.
        let is_within_model = scenario.faulty_thirds <= 1;
        let outcomes =
            if is_within_model { collect_outcomes(&simulation, seed) } else { BTreeMap::new() };
        for (&obligation, &started_at) in &simulation.start_times {
            let is_counted = simulation.model.counted_rounds.contains_key(&obligation);
            if !is_counted {
                summary.missed_count += 1;
                summary.first_missed.get_or_insert((seed, obligation));
            }
            let (finished_at, is_confirmed) = outcomes.get(&obligation).copied().unzip();
            if is_within_model && (is_counted || matches!(obligation, Obligation::Proof { .. })) {
                assert_eq!(is_confirmed, Some(is_counted), "seed {seed}: {obligation}");
            }
            confirmation_latencies
                .push(finished_at.map_or(Duration::MAX, |time| time - started_at));
            if let Obligation::Proof { .. } = obligation {
                let receipted_at = simulation.honest_receipt_times.get(&obligation);
                receipt_latencies
                    .push(receipted_at.map_or(Duration::MAX, |&time| time - started_at));
            }
        }
        assert_eq!(simulation.get_progress().pending_count, 0, "seed {seed}");
        summary.obligation_count += simulation.start_times.len();
        summary.send_count += simulation.send_count;
        summary.query_count += simulation.query_count;
    }
    summary.proof_receipt_p99 = compute_percentile(&mut receipt_latencies, 99);
    summary.confirmation_p90 = compute_percentile(&mut confirmation_latencies, 90);
    summary.confirmation_p99 = compute_percentile(&mut confirmation_latencies, 99);
    println!("{summary:?}");
    summary
}

#[test]
fn byzantine_third_causes_no_miss_in_a_short_window() {
    assert_eq!(run_seeds(&SHORT_WINDOW).first_missed, None);
}

#[test]
fn byzantine_third_causes_no_miss_with_two_checkpoints_per_window() {
    let scenario = Scenario { checkpoint_interval_rounds: 20, ..SHORT_WINDOW };
    assert_eq!(run_seeds(&scenario).first_missed, None);
}

/// `journal/client-policy.md` gives the cause of each seed's miss.
#[test]
fn regression_seeds_cause_no_miss() {
    assert_eq!(run_listed_seeds(&SHORT_WINDOW, [208, 7650]).first_missed, None);
    let scenario = Scenario { checkpoint_interval_rounds: 20, ..SHORT_WINDOW };
    let seeds = [680, 2349, 3496, 3806, 3926, 7650, 10213];
    assert_eq!(run_listed_seeds(&scenario, seeds).first_missed, None);
}

#[test]
fn byzantine_third_causes_no_miss_in_a_long_window() {
    assert_eq!(run_seeds(&Scenario { is_irregular: true, ..LONG_WINDOW }).first_missed, None);
}

#[test]
fn adaptive_third_causes_no_miss() {
    let rare_checkpoints = Scenario { checkpoint_interval_rounds: 20, ..SHORT_WINDOW };
    for base in
        [SHORT_WINDOW, rare_checkpoints, Scenario { proof_margins: 20..=300, ..LONG_WINDOW }]
    {
        let scenario = Scenario {
            faults: &[Fault::Adaptive],
            avoids_failing: true,
            is_irregular: false,
            ..base
        };
        assert_eq!(run_seeds(&scenario).first_missed, None);
    }
}

const OVERLOAD_WITH_BYZANTINE_THIRD: Scenario = Scenario {
    faults: &[Fault::Adaptive, Fault::Mislead],
    avoids_failing: true,
    queue_delay: Duration::from_millis(1200),
    ..LONG_WINDOW
};

#[test]
fn byzantine_third_causes_no_miss_in_an_overloaded_network() {
    assert_eq!(run_seeds(&OVERLOAD_WITH_BYZANTINE_THIRD).first_missed, None);
}

/// A saturated ledger moves the deadline by at least its initial balance of 96 rounds.
#[test]
fn byzantine_third_causes_no_miss_of_late_proofs_in_an_overloaded_network() {
    let scenario =
        Scenario { overload_rounds: 96, proof_margins: 20..=300, ..OVERLOAD_WITH_BYZANTINE_THIRD };
    assert_eq!(run_seeds(&scenario).first_missed, None);
}

#[test]
fn overload_causes_no_copies() {
    let queue_delay = Duration::from_millis(1200);
    let summary = run_seeds(&Scenario { faulty_thirds: 0, queue_delay, ..LONG_WINDOW });
    assert_eq!(summary.first_missed, None);
    assert!(summary.send_count * 100 <= summary.obligation_count * 101, "{summary:?}");
}

#[test]
fn client_without_enough_cpu_sends_no_copies_and_no_more_queries() {
    let healthy = Scenario { faulty_thirds: 0, ..LONG_WINDOW };
    let summary = run_seeds(&Scenario { local_delay: Duration::from_secs(4), ..healthy.clone() });
    assert_eq!(summary.first_missed, None);
    assert!(summary.send_count * 100 <= summary.obligation_count * 101, "{summary:?}");
    assert!(summary.query_count <= run_seeds(&healthy).query_count, "{summary:?}");
}

#[test]
fn byzantine_third_causes_no_miss_for_a_client_without_enough_cpu() {
    let scenario = Scenario { local_delay: Duration::from_secs(1), ..LONG_WINDOW };
    assert_eq!(run_seeds(&scenario).first_missed, None);
}

#[test]
fn certified_receipts_confirm_without_a_status() {
    let summary = run_seeds(&Scenario { faulty_thirds: 0, ..LONG_WINDOW });
    assert!(summary.confirmation_p90 <= Duration::from_millis(400), "{summary:?}");
}

#[test]
fn proofs_become_urgent_at_the_postponed_deadline_and_not_before() {
    let postponed = Scenario { postponed_rounds: 150, ..SHORT_WINDOW };
    assert_eq!(run_seeds(&postponed).first_missed, None);
    let summary = run_seeds(&Scenario {
        faulty_thirds: 0,
        is_irregular: false,
        proof_margins: 100..=120,
        response_window_rounds: 100,
        ..postponed
    });
    assert!(summary.send_count <= summary.obligation_count * 101 / 100, "{summary:?}");
}

#[test]
fn unknown_signer_does_not_end_a_certified_obligation() {
    let scenario =
        Scenario { registration_round: Round(100), proof_margins: 1100..=1170, ..LONG_WINDOW };
    assert_eq!(run_seeds(&scenario).first_missed, None);
}

#[test]
fn one_reachable_validator_suffices() {
    let scenario = Scenario {
        faults: &[Fault::Refuse, Fault::Hang],
        avoids_failing: true,
        has_one_reachable_validator: true,
        ..LONG_WINDOW
    };
    assert_eq!(run_seeds(&scenario).first_missed, None);
}

#[test]
fn censors_delay_an_honest_receipt_by_less_than_three_virtual_seconds() {
    let summary = run_seeds(&Scenario { faults: &[Fault::Censor], ..LONG_WINDOW });
    assert_eq!(summary.first_missed, None);
    assert!(summary.proof_receipt_p99 <= Duration::from_secs(3), "{summary:?}");
}

#[test]
fn healthy_network_confirms_with_one_send_per_obligation() {
    let summary = run_seeds(&Scenario { faulty_thirds: 0, ..LONG_WINDOW });
    assert_eq!(summary.first_missed, None);
    assert!(summary.send_count * 100 <= summary.obligation_count * 101, "{summary:?}");
    assert!(summary.confirmation_p99 <= Duration::from_millis(2500), "{summary:?}");
}

#[test]
fn late_certificates_are_not_mistaken_for_censorship() {
    let evaluation_backlog = Duration::from_secs(5);
    let summary = run_seeds(&Scenario { faulty_thirds: 0, evaluation_backlog, ..LONG_WINDOW });
    assert_eq!(summary.first_missed, None);
    assert!(summary.send_count * 100 <= summary.obligation_count * 110, "{summary:?}");
}

#[test]
fn every_response_is_confirmed_when_rounds_suddenly_take_seconds() {
    let evaluation_backlog = Duration::from_secs(5);
    let scenario =
        Scenario { faulty_thirds: 0, slow_round_ms: 2500, evaluation_backlog, ..SHORT_WINDOW };
    assert_eq!(run_seeds(&scenario).first_missed, None);
}

#[test]
fn counted_proof_gets_its_receipt_after_the_verdict() {
    let scenario =
        Scenario { faulty_thirds: 0, loses_answers: true, proof_margins: 6..=10, ..SHORT_WINDOW };
    assert_ne!(run_seeds(&scenario).proof_receipt_p99, Duration::MAX);
}

#[test]
fn proofs_across_the_deadline_end_with_their_true_outcome() {
    let summary = run_seeds(&Scenario { proof_margins: -30..=10, ..SHORT_WINDOW });
    assert!(summary.missed_count > 0, "{summary:?}");
}

#[test]
fn censors_with_more_than_a_third_of_stake_cause_misses() {
    let scenario = Scenario { faults: &[Fault::Censor], faulty_thirds: 2, ..SHORT_WINDOW };
    assert!(run_seeds(&scenario).missed_count > 0);
}
