//! Late closes, pauses and postponements, with four validators and periods of 600 rounds.

use proofledger_types::*;

use super::Findings;
use super::deadlines::{Causes, check_deadlines};
use crate::history::{FaultRecord, History, LedgerHistory, RoundSpan, get_or_extend};
use crate::load::Shard;
use crate::measurements::EvidenceWait;
use crate::samples::ProofCount;
use crate::scenario::Scenario;
use crate::workload::Workload;

#[derive(Clone, Default)]
struct Run {
    /// By how many rounds the deadline of period 0 moved.
    postponed_rounds: u64,
    /// The first and the last checkpoint round at which deadlines waited.
    waiting_rounds: Option<(u64, u64)>,
    closes_challenges: bool,
    load_start_round: u64,
    /// The rounds above the first and up to the second are paused.
    paused_rounds: (u64, u64),
    /// The start round, the round of the answer and the latency in ms of the slowest evidence.
    waits: Vec<(u64, u64, u64)>,
    /// Commit rounds, each with how many of 600 owed proofs were unproved. None is missing at the close.
    unproved_counts: Vec<(u64, u32)>,
    workload: &'static str,
    faults: FaultRecord,
}

fn build_span(first: u64, last: u64) -> RoundSpan {
    RoundSpan { first: Round(first), last: Round(last) }
}

impl Run {
    fn with_outage(mut self, validator: u16, first: u64, last: u64) -> Self {
        self.faults.outage_spans.insert(ValidatorId(validator), vec![build_span(first, last)]);
        self
    }

    fn with_saturation(mut self, first_round: u64, last_round: u64) -> Self {
        self.paused_rounds = (first_round, last_round);
        self.waits.extend((first_round..last_round).map(|round| (round, round + 2, 200)));
        self
    }

    /// Asserts that period 0 may move by `max_rounds`, and not to the following checkpoint.
    #[track_caller]
    fn assert_max_postponement(&self, max_rounds: u64) {
        for (postponed_rounds, violation_count) in [(max_rounds, 0), (max_rounds + 10, 1)] {
            let run = Self { postponed_rounds, ..self.clone() };
            assert_eq!(run.check_run(), (violation_count, postponed_rounds, 0));
        }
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
                saturated_rounds: round
                    .min(self.paused_rounds.1)
                    .saturating_sub(self.paused_rounds.0),
                closed_period_deadline: closes_period.then_some(Round(deadline)),
                ..Default::default()
            };
            let extension = CheckpointExtension {
                protocol_version: LATEST_PROTOCOL_VERSION,
                timing: Some(timing),
                ..Default::default()
            };
            Checkpoint {
                round: Round(round),
                commit_round: Round(round),
                period: is_closed.into(),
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
        let scenario = Scenario::new(Workload::parse(self.workload).unwrap());
        let chain = Chain::new(scenario.build_genesis()).unwrap();
        let ledger = LedgerHistory { checkpoints: self.build_checkpoints(), ..Default::default() };
        let mut history = History {
            handovers: Vec::new(),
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
        history.measurements.timeline.start_round = Round(self.load_start_round);
        for (start_round, answered_round, latency_ms) in self.waits {
            *get_or_extend(&mut history.measurements.evidence_waits, start_round as usize) =
                EvidenceWait { latency_ms, answered_round: Round(answered_round) };
        }
        let counts = self.unproved_counts.iter().map(|&(round, unproved_count)| ProofCount {
            commit_round: Round(round),
            owed_count: 600,
            unproved_count,
        });
        history.samples.proof_counts.insert(0, counts.collect());
        let (causes, mut findings) =
            (Causes::new(&scenario.workload, &history), Findings::default());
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
        assert_eq!(late.clone().with_saturation(0, 600).check_run().0, violation_count);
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
fn late_close_is_explained_by_recent_evidence_that_waited_many_rounds() {
    for (wait, violation_count) in
        [((570, 582, 1200), 0), ((570, 581, 1200), 1), ((400, 500, 9000), 1)]
    {
        let late = Run { waiting_rounds: Some((600, 610)), waits: vec![wait], ..Run::default() };
        assert_eq!(late.check_run().0, violation_count, "{wait:?}");
    }
}

#[test]
fn postponement_needs_a_delayed_proof_that_counts_in_the_last_rounds() {
    let build_run = |wait, last_proof_round| Run {
        waits: vec![wait],
        unproved_counts: vec![(580, 300), (last_proof_round, 0)],
        ..Run::default()
    };
    let (slow, fast, old) = ((585, 589, 300), (585, 588, 299), (400, 480, 8000));
    build_run(slow, 595).assert_max_postponement(90);
    build_run(slow, 650).assert_max_postponement(140);
    build_run(slow, 590).assert_max_postponement(0);
    build_run(fast, 595).assert_max_postponement(0);
    build_run(old, 595).assert_max_postponement(0);

    build_run(fast, 595).with_outage(0, 550, 560).assert_max_postponement(90);
    build_run(fast, 590).with_outage(0, 550, 560).assert_max_postponement(0);
    build_run(fast, 595).with_outage(0, 100, 400).assert_max_postponement(0);
}

#[test]
fn hostile_providers_postpone_by_at_most_their_share_of_a_period() {
    let workload = "fault = [{ kind = 'hostile_clients', providers = 1 }]";
    let run = Run { workload, unproved_counts: vec![(580, 60), (2000, 0)], ..Run::default() };
    run.assert_max_postponement(150);
    let workload = "fault = [{ kind = 'hostile_clients', strangers = 1 }]";
    Run { workload, ..run }.assert_max_postponement(0);
}

#[test]
fn pause_needs_slow_evidence_or_a_fault() {
    let run = Run { paused_rounds: (400, 410), ..Run::default() };
    assert_eq!(run.clone().check_run().0, 1);
    assert_eq!(run.clone().with_saturation(400, 410).check_run().0, 0);
    for (validator_count, last_round, violation_count) in [(2, 104, 0), (2, 103, 1), (1, 410, 1)] {
        let mut run = run.clone();
        let spans = (0..validator_count)
            .map(|index| (ValidatorId(index), vec![build_span(100, last_round)]));
        run.faults.api_outage_spans.extend(spans);
        assert_eq!(run.check_run().0, violation_count, "{validator_count} until {last_round}");
    }
}

#[test]
fn pause_that_begins_before_the_load_may_last_for_its_hold() {
    for (paused_rounds, violation_count) in [((90, 210), 0), ((90, 220), 1), ((100, 110), 1)] {
        let run = Run { paused_rounds, load_start_round: 100, ..Run::default() };
        assert_eq!(run.check_run().0, violation_count, "{paused_rounds:?}");
    }
}

#[test]
fn pause_postpones_by_its_rounds_its_hold_and_the_drain_within_its_limit() {
    let build_run = |last_proof_round, workload| {
        let run = Run { unproved_counts: vec![(last_proof_round, 0)], workload, ..Run::default() };
        run.with_saturation(500, 700)
    };
    build_run(400, "").assert_max_postponement(290);
    build_run(400, "").with_saturation(590, 600).assert_max_postponement(100);
    build_run(704, "").assert_max_postponement(340);
    build_run(904, "").assert_max_postponement(304 + 96);
    build_run(704, "protocol.max_pause_rounds = 150").assert_max_postponement(150);
    build_run(400, "").with_saturation(0, 20_000).assert_max_postponement(32 * 300);
}

#[test]
fn stall_postpones_only_a_period_whose_announcement_it_delays() {
    for (stall, max_rounds) in [(build_span(20, 200), 210), (build_span(30, 200), 0)] {
        let faults = FaultRecord { no_quorum_spans: vec![stall], ..Default::default() };
        Run { faults, ..Run::default() }.assert_max_postponement(max_rounds);
    }
}

#[test]
fn byzantine_fault_excuses_a_limited_postponement_even_if_it_is_never_undone() {
    for (first, last, max_rounds) in [(20, 100, 110), (20, u64::MAX, 140), (30, u64::MAX, 0)] {
        let disruption_spans = vec![build_span(first, last)];
        let faults = FaultRecord { disruption_spans, ..Default::default() };
        Run { faults, ..Run::default() }.assert_max_postponement(max_rounds);
    }
}

#[test]
fn pause_after_the_last_verdict_needs_no_cause() {
    for (paused_rounds, violation_count) in [((590, 600), 1), ((600, 610), 0)] {
        let run = Run { paused_rounds, ..Run::default() };
        assert_eq!(run.check_run().0, violation_count, "{paused_rounds:?}");
    }
}
