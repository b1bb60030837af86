//! Checks that every postponement and every late close has a cause, and stays within its limit.

use proofledger_types::{Chain, Checkpoint, Committee, Period, ProtocolConfig, Round, StakeTally};

use super::{Findings, record_violation};
use crate::history::{FaultRecord, History, LedgerHistory, RoundSpan};
use crate::workload::{FaultKind, Workload};

/// Without a fault, a checkpoint's certificate is ordered within this many rounds.
const ANNOUNCEMENT_ROUNDS: u64 = 22;
/// Evidence is delayed if it has waited this long.
const DELAY_MS: f64 = 300.0;
/// A delayed proof postpones its period if it counts in the last 10 rounds, and ordering takes 8.
const DELAY_MARGIN_ROUNDS: f64 = 18.0;
/// Saturation postpones a period by at most this many periods, beside `postponement_rounds`.
const MAX_SATURATED_PERIODS: u64 = 32;
/// Deadlines wait at most this long for a validator that has restarted.
const RESTART_ROUNDS: u64 = 40;
/// After a stall or saturation, a restart and the expiry of a fragment can precede the close.
const DRAIN_ROUNDS: u64 = RESTART_ROUNDS + 64;

/// What a run shows, apart from its checkpoints, that may move or delay a deadline.
pub(super) struct Causes<'a> {
    pub faults: &'a FaultRecord,
    /// A delayed proof can have counted in the last rounds of a period.
    pub has_delayed_proofs: bool,
}

impl<'a> Causes<'a> {
    pub fn new(workload: &Workload, chain: &Chain, history: &'a History) -> Self {
        let windows = history.measurements.receipt_by_window.iter();
        let max_latency_ms = windows.map(|window| window.get_quantile_ms(1.0)).fold(0.0, f64::max);
        let round_ms = chain.genesis_epoch().parameters().min_round_interval_ms as f64;
        let slack_rounds = f64::from(workload.load.deadline_margin_rounds) - DELAY_MARGIN_ROUNDS;
        let has_delayed_proofs = max_latency_ms >= DELAY_MS.max(slack_rounds * round_ms)
            || workload.faults.iter().any(|fault| fault.kind == FaultKind::HostileClients);
        Self { faults: &history.faults, has_delayed_proofs }
    }

    /// Returns whether deadlines may still wait at the checkpoint of `round`.
    fn explains_wait(&self, committee: &Committee, round: Round, saturated: &[RoundSpan]) -> bool {
        let [restart, drain] = [RESTART_ROUNDS, DRAIN_ROUNDS]
            .map(|round_count| RoundSpan { first: round.saturating_sub(round_count), last: round });
        let steady = committee.iter_validators().filter(|validator| {
            !self
                .faults
                .outage_spans
                .get(validator)
                .is_some_and(|spans| restart.overlaps_any(spans))
        });
        // Every validator starts at genesis.
        round <= RESTART_ROUNDS
            || !committee.is_quorum(StakeTally::from_validators(committee, steady).stake())
            || drain.overlaps_any(&self.faults.no_quorum_spans)
            || drain.overlaps_any(saturated)
    }
}

pub(super) fn check_deadlines(
    chain: &Chain,
    period_count: Period,
    causes: &Causes,
    ledger: &LedgerHistory,
    findings: &mut Findings,
) {
    let saturated = list_saturated_spans(&ledger.checkpoints);
    check_postponements(chain, period_count, causes, &saturated, &ledger.checkpoints, findings);
    let committee = chain.latest_epoch().committee();
    for (index, checkpoint) in ledger.checkpoints.iter().enumerate() {
        let earlier = &ledger.checkpoints[..index];
        let Some(deadline_round) = find_earliest_deadline(earlier.last(), checkpoint) else {
            continue;
        };
        let waiting = &earlier[earlier.partition_point(|each| each.round < deadline_round)..];
        let delay_rounds = waiting.first().map_or(0, |first| checkpoint.round - first.round);
        findings.close_delay_rounds_max = findings.close_delay_rounds_max.max(delay_rounds);
        if let Some(unexplained) =
            waiting.iter().find(|each| !causes.explains_wait(committee, each.round, &saturated))
        {
            record_violation!(
                findings,
                late_certificate,
                "nothing explains that a deadline waited at round {} and passed in round {}",
                unexplained.round,
                checkpoint.round
            );
        }
    }
}

/// Returns the rounds between checkpoints in which a commit was saturated.
fn list_saturated_spans(checkpoints: &[Checkpoint]) -> Vec<RoundSpan> {
    let (mut previous, mut spans) = ((Round(0), 0), Vec::new());
    for checkpoint in checkpoints {
        let current = (checkpoint.commit_round, checkpoint.get_saturated_rounds());
        if current.1 > previous.1 {
            spans.push(RoundSpan { first: previous.0, last: current.0 });
        }
        previous = current;
    }
    spans
}

/// Returns the earliest deadline that passes at `checkpoint`, if one does. For challenges it is a
/// lower bound: the first round that `previous` had not closed.
fn find_earliest_deadline(previous: Option<&Checkpoint>, checkpoint: &Checkpoint) -> Option<Round> {
    let closes_challenges = checkpoint.closed_challenge_start < checkpoint.closed_challenge_end;
    let challenge_deadline =
        previous.filter(|_| closes_challenges).map(|previous| previous.get_closed_round() + 1);
    challenge_deadline.into_iter().chain(checkpoint.get_timing()?.closed_period_deadline).min()
}

fn check_postponements(
    chain: &Chain,
    period_count: Period,
    causes: &Causes,
    saturated: &[RoundSpan],
    checkpoints: &[Checkpoint],
    findings: &mut Findings,
) {
    let (parameters, limits) = (chain.latest_epoch().parameters(), *chain.latest_epoch().limits());
    let mut opening_round = Round(0);
    for checkpoint in checkpoints {
        let closed_period = checkpoint.closed_period.filter(|closed| closed.period < period_count);
        let Some(closed) = closed_period else { continue };
        let (period, round) = (closed.period, checkpoint.round);
        let config =
            ProtocolConfig::new(checkpoint.get_protocol_version(), parameters.clone(), limits);
        if closed.is_void && config.postpones_deadlines {
            record_violation!(findings, cheater_escaped, "period {period} is void");
        }
        let timing = checkpoint.get_timing();
        let deadline = timing.and_then(|timing| timing.closed_period_deadline).unwrap_or(round);
        let open = RoundSpan { first: opening_round, last: deadline };
        let latest_deadline = compute_latest_deadline(&config, causes, saturated, open);
        if deadline > latest_deadline {
            record_violation!(
                findings,
                late_certificate,
                "nothing explains that period {period} had the deadline {deadline}, expected at \
                 most {latest_deadline}"
            );
        }
        findings.postponed_rounds = round.saturating_sub(parameters.get_deadline_round(period));
        opening_round = round;
    }
}

/// Returns the latest deadline that `causes` allow for a period that was `open` in these rounds.
fn compute_latest_deadline(
    config: &ProtocolConfig,
    causes: &Causes,
    saturated: &[RoundSpan],
    open: RoundSpan,
) -> Round {
    let (period_rounds, window_rounds) =
        (config.parameters.period_rounds, config.min_proof_window_rounds);
    let unannounced = RoundSpan { last: open.last.saturating_sub(window_rounds), ..open };
    if unannounced.overlaps_any(&causes.faults.no_quorum_spans)
        || unannounced.overlaps_any(&causes.faults.disruption_spans)
    {
        return Round::MAX;
    }
    // Period 0 cannot be announced before the first checkpoint.
    let first_deadline = config.parameters.round_up_to_checkpoint(Round(1))
        + period_rounds.min(ANNOUNCEMENT_ROUNDS + window_rounds);
    let announced = first_deadline.max(open.first + period_rounds);
    if !config.uses_streams {
        return announced;
    }
    // The evidence that a failed validator has receipted can count long after its receipt.
    let has_outage = causes.faults.outage_spans.values().any(|spans| open.overlaps_any(spans));
    let last_saturated = saturated.iter().rfind(|&&span| open.overlaps_any(&[span]));
    let period_count = if last_saturated.is_some() { MAX_SATURATED_PERIODS } else { 1 };
    let limit = announced + period_count * period_rounds + config.postponement_rounds;
    match last_saturated {
        _ if causes.has_delayed_proofs || has_outage => limit,
        Some(span) => (span.last + config.postponement_rounds).clamp(announced, limit),
        None => announced,
    }
}
