//! Late closes and postponements of protocol version 3, with four validators and periods of 600 rounds.

use std::time::Duration;

use proofledger_types::*;

use super::Findings;
use super::deadlines::{Causes, check_deadlines};
use crate::history::{FaultRecord, History, LedgerHistory, RoundSpan};
use crate::latency::LatencyHistogram;
use crate::load::Shard;
use crate::scenario::Scenario;
use crate::workload::Workload;

#[derive(Clone, Default)]
struct Run {
    /// By how many rounds the deadline of period 0 moved.
    postponed_rounds: u64,
    /// The first and the last checkpoint round at which deadlines waited.
    waiting_rounds: Option<(u64, u64)>,
    closes_challenges: bool,
    saturated_until: u64,
    max_latency_ms: u64,
    margin_rounds: i32,
    faults: FaultRecord,
}

fn build_span(first: u64, last: u64) -> RoundSpan {
    RoundSpan { first: Round(first), last: Round(last) }
}

impl Run {
    fn with_outage(mut self, validator: u16, first: u64, last: u64) -> Self {
        self.faults.outage_spans.insert(ValidatorIndex(validator), vec![build_span(first, last)]);
        self
    }

    fn build_checkpoints(&self) -> Vec<Checkpoint> {
        let (deadline, mut is_closed) = (600 + self.postponed_rounds, false);
        let build_checkpoint = |round: u64| {
            let waiting =
                self.waiting_rounds.filter(|&(first, last)| (first..=last).contains(&round));
            let closed_round = waiting.map_or(round, |(first, _)| first - 1);
            let closes_period =
                closed_round >= deadline && !std::mem::replace(&mut is_closed, true);
            let timing = CheckpointTiming {
                closed_round: Round(closed_round),
                saturated_rounds: round.min(self.saturated_until),
                closed_period_deadline: closes_period.then_some(Round(deadline)),
                ..Default::default()
            };
            let extension = CheckpointExtension {
                protocol_version: 3,
                timing: Some(timing),
                ..Default::default()
            };
            Checkpoint {
                round: Round(round),
                commit_round: Round(round),
                closed_period: closes_period.then_some(ClosedPeriod {
                    period: 0,
                    is_void: false,
                    slot_count: 1,
                }),
                closed_challenge_end: ChallengeId(
                    (self.closes_challenges && waiting.is_none()).into(),
                ),
                extension: Some(extension),
                ..Checkpoint::default()
            }
        };
        (10..deadline + 500).step_by(10).map(build_checkpoint).collect()
    }

    /// Returns the violations, `postponed_rounds` and `close_delay_rounds_max`.
    fn check_run(self) -> (u64, u64, u64) {
        let text = format!("load.deadline_margin_rounds = {}", self.margin_rounds);
        let scenario = Scenario::new(Workload::parse(&text).unwrap());
        let chain = Chain::new(scenario.build_genesis()).unwrap();
        let ledger = LedgerHistory { checkpoints: self.build_checkpoints(), ..Default::default() };
        let mut history = History {
            workload_digest: scenario.compute_workload_digest(),
            shard: Shard::WHOLE,
            genesis: chain.genesis().clone(),
            errors: Vec::new(),
            obligations: Default::default(),
            measurements: Default::default(),
            faults: self.faults,
            ledger: Default::default(),
            samples: Default::default(),
        };
        let mut latencies = LatencyHistogram::default();
        latencies.record_latency(Some(Duration::from_millis(self.max_latency_ms)));
        history.measurements.receipt_by_window.push(latencies);
        let (causes, mut findings) =
            (Causes::new(&scenario.workload, &chain, &history), Findings::default());
        check_deadlines(&chain, 1, &causes, &ledger, &mut findings);
        let Findings { violations, postponed_rounds, close_delay_rounds_max, .. } = findings;
        (violations.late_certificate, postponed_rounds, close_delay_rounds_max)
    }
}

#[test]
fn late_close_needs_the_restart_of_a_validator_that_the_quorum_needs() {
    assert_eq!(Run::default().check_run(), (0, 0, 0));
    let late = Run { waiting_rounds: Some((600, 610)), ..Run::default() };
    assert_eq!(late.clone().check_run(), (1, 20, 20));
    let crashed = late.with_outage(0, 590, u64::MAX);
    assert_eq!(crashed.clone().check_run(), (1, 20, 20));
    assert_eq!(crashed.clone().with_outage(1, 500, 570).check_run(), (0, 20, 20));
    assert_eq!(crashed.with_outage(1, 500, 569).check_run(), (1, 20, 20));
}

#[test]
fn late_close_ends_soon_after_a_stall_or_saturation() {
    for (last_round, violation_count) in [(700, 0), (710, 1)] {
        let late = Run { waiting_rounds: Some((600, last_round)), ..Run::default() };
        assert_eq!(Run { saturated_until: 600, ..late.clone() }.check_run().0, violation_count);
        let faults =
            FaultRecord { no_quorum_spans: vec![build_span(590, 600)], ..Default::default() };
        assert_eq!(Run { faults, ..late }.check_run().0, violation_count);
    }
}

#[test]
fn wait_counts_only_if_it_delays_an_obligation() {
    let waiting = Run { waiting_rounds: Some((300, 320)), ..Run::default() };
    assert_eq!(waiting.clone().check_run(), (0, 0, 0));
    assert_eq!(Run { closes_challenges: true, ..waiting }.check_run(), (1, 0, 30));
}

#[test]
fn postponement_needs_overload_and_stays_within_its_limit() {
    // Each case has the latency, the margin, the end of saturation and the largest postponement.
    for (max_latency_ms, margin_rounds, saturated_until, max_rounds) in [
        (290, 20, 0, 0),
        (310, 20, 0, 690),
        (8000, 100, 0, 0),
        (8300, 100, 0, 690),
        (0, 20, 700, 190),
        (310, 20, 700, 32 * 600 + 90),
    ] {
        for (postponed_rounds, violation_count) in [(max_rounds, 0), (max_rounds + 10, 1)] {
            let run = Run {
                postponed_rounds,
                saturated_until,
                max_latency_ms,
                margin_rounds,
                ..Run::default()
            };
            assert_eq!(
                run.check_run(),
                (violation_count, postponed_rounds, 0),
                "{max_latency_ms} ms"
            );
        }
    }
}
