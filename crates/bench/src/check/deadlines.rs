//! Checks that every postponement and every late close has a cause, and stays within its limit.

use std::collections::BTreeMap;

use proofledger_types::{Chain, Checkpoint, Period, ProtocolConfig, Roster, Round, StakeTally};

use super::{Findings, record_violation};
use crate::history::{FaultRecord, History, LedgerHistory, RoundSpan};
use crate::measurements::EvidenceWait;
use crate::samples::ProofCount;
use crate::workload::{FaultKind, Workload};

/// Without a fault, a checkpoint's certificate is ordered within this many rounds.
const ANNOUNCEMENT_ROUNDS: u64 = 22;
/// Evidence is delayed if it has waited this long.
const DELAY_MS: u64 = 300;
/// Validators only estimate that their queues reach `DELAY_MS`, so half of it confirms saturation.
const SATURATION_DELAY_MS: u64 = DELAY_MS / 2;
/// A delayed proof postpones its period if it counts in this many last rounds.
const DELAY_MARGIN_ROUNDS: u64 = 10;
/// Queued evidence holds a deadline back after 20 rounds, of which its receipt may precede 8.
const HOLDING_ROUNDS: u64 = 12;
/// A pause, or a delayed proof, holds deadlines for this many further rounds.
const HOLD_ROUNDS: u64 = 96;
/// After a fault, a client's keep-alive ping may take this long to find that its connection is dead.
const RECONNECTION_MS: u64 = 20_000;
/// Deadlines wait at most this long for a validator that has restarted.
const RESTART_ROUNDS: u64 = 40;
/// After a stall or saturation, a restart and the expiry of a fragment can precede the close.
const DRAIN_ROUNDS: u64 = RESTART_ROUNDS + 64;

/// What the load generator has observed that may move or delay a deadline.
pub(super) struct Causes<'a> {
    faults: &'a FaultRecord,
    evidence_waits: &'a [EvidenceWait],
    proof_counts: &'a BTreeMap<Period, Vec<ProofCount>>,
    /// The waits of their evidence are not measured.
    has_hostile_providers: bool,
    reconnection_rounds: u64,
    load_start_round: Round,
}

impl<'a> Causes<'a> {
    pub fn new(workload: &Workload, history: &'a History) -> Self {
        Self {
            faults: &history.faults,
            load_start_round: history.measurements.timeline.start_round,
            reconnection_rounds: RECONNECTION_MS / history.genesis.parameters.min_round_interval_ms,
            evidence_waits: &history.measurements.evidence_waits,
            proof_counts: &history.samples.proof_counts,
            has_hostile_providers: workload
                .faults
                .iter()
                .any(|fault| fault.kind == FaultKind::HostileClients && fault.providers > Some(0)),
        }
    }

    /// Iterates over the rounds and the latency of each wait that overlaps `span`.
    fn iter_waits(&self, span: RoundSpan) -> impl Iterator<Item = (RoundSpan, u64)> {
        let waits = Round::iter(0..).zip(self.evidence_waits);
        waits
            .map(|(first, wait)| (RoundSpan { first, last: wait.answered_round }, wait.latency_ms))
            .filter(move |&(rounds, _)| span.overlaps_any(&[rounds]))
    }

    /// Returns whether evidence that waited `min_latency_ms` can be queued or counted in `span`.
    fn explains_delay(&self, span: RoundSpan, min_latency_ms: u64) -> bool {
        let span = RoundSpan { first: span.first.saturating_sub(DRAIN_ROUNDS), ..span };
        // The evidence that a failed validator has receipted can wait long after its receipt.
        self.has_hostile_providers
            || self.faults.outage_spans.values().any(|spans| span.overlaps_any(spans))
            || self.iter_waits(span).any(|(_, latency_ms)| latency_ms >= min_latency_ms)
    }

    /// Returns whether a pause can last into `span`.
    fn explains_pause(&self, committee: &Roster, span: RoundSpan) -> bool {
        let first = span.first.saturating_sub(HOLD_ROUNDS + self.reconnection_rounds);
        let FaultRecord { outage_spans, api_outage_spans, .. } = self.faults;
        let unreachable = (outage_spans.iter().chain(api_outage_spans))
            .filter(|(_, spans)| RoundSpan { first, ..span }.overlaps_any(spans))
            .map(|(&validator, _)| validator);
        committee.exceeds_one_third(StakeTally::from_validators(committee, unreachable).stake())
            || self.explains_delay(span, SATURATION_DELAY_MS)
    }

    /// Returns whether deadlines may still wait at the checkpoint of `round`.
    fn explains_wait(&self, committee: &Roster, round: Round, saturated: &[RoundSpan]) -> bool {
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
            || self
                .iter_waits(drain)
                .any(|(rounds, _)| rounds.first + HOLDING_ROUNDS <= rounds.last)
    }
}

pub(super) fn check_deadlines(
    chain: &Chain,
    period_count: Period,
    causes: &Causes,
    ledger: &LedgerHistory,
    findings: &mut Findings,
) {
    let load_checkpoints = list_load_checkpoints(&ledger.checkpoints, period_count);
    let saturated = list_saturated_spans(&ledger.checkpoints);
    let get_committee = |round: Round| {
        let epoch = chain.iter_epochs().rfind(|epoch| epoch.descriptor().first_round <= round);
        epoch.unwrap_or(chain.genesis_epoch()).roster()
    };
    findings.paused_rounds = load_checkpoints.last().map_or(0, Checkpoint::get_saturated_rounds);
    // While sessions still connect, no evidence measures their waits.
    let has_early_pause =
        saturated.first().is_some_and(|span| span.first < causes.load_start_round);
    let is_early =
        |span: RoundSpan| has_early_pause && span.first <= causes.load_start_round + DRAIN_ROUNDS;
    for span in list_saturated_spans(load_checkpoints)
        .iter()
        .filter(|&&span| !is_early(span) && !causes.explains_pause(get_committee(span.first), span))
    {
        record_violation!(
            findings,
            late_certificate,
            "nothing explains the pause between rounds {} and {}",
            span.first,
            span.last
        );
    }
    check_postponements(chain, period_count, causes, &saturated, &ledger.checkpoints, findings);
    for (index, checkpoint) in ledger.checkpoints.iter().enumerate() {
        let earlier = &ledger.checkpoints[..index];
        let Some(deadline_round) = find_earliest_deadline(earlier.last(), checkpoint) else {
            continue;
        };
        let waiting = &earlier[earlier.partition_point(|each| each.round < deadline_round)..];
        let delay_rounds = waiting.first().map_or(0, |first| checkpoint.round - first.round);
        findings.close_delay_rounds_max = findings.close_delay_rounds_max.max(delay_rounds);
        if let Some(unexplained) = waiting
            .iter()
            .find(|each| !causes.explains_wait(get_committee(each.round), each.round, &saturated))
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

/// Returns the checkpoints through the last verdict of the load. The generators then end their
/// sessions, which validators rightly take for an outage.
fn list_load_checkpoints(checkpoints: &[Checkpoint], period_count: Period) -> &[Checkpoint] {
    let Some(last) = checkpoints.last() else { return checkpoints };
    let is_final = |checkpoint: &Checkpoint| {
        checkpoint.period >= period_count
            && checkpoint.closed_challenge_end == last.closed_challenge_end
    };
    checkpoints.iter().position(is_final).map_or(checkpoints, |index| &checkpoints[..=index])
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

/// Returns the most rounds of `open` that were not paused, but were in the hold of a request. They
/// move a period's deadline too.
fn count_unpaused_hold_rounds(checkpoints: &[Checkpoint], open: RoundSpan) -> u64 {
    let (mut hold_end_round, mut round_count) = (Round(0), 0);
    for [previous, next] in checkpoints.array_windows() {
        let paused_count = next.get_saturated_rounds() - previous.get_saturated_rounds();
        if paused_count > 0 {
            hold_end_round = next.commit_round + HOLD_ROUNDS;
        }
        let last_round = next.commit_round.min(hold_end_round).min(open.last);
        let held_count = last_round.saturating_sub(previous.commit_round.max(open.first));
        round_count += held_count.saturating_sub(paused_count);
    }
    round_count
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
    let (mut opening_round, mut earlier_paused_rounds) = (Round(0), 0);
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
        let paused_rounds = checkpoint.get_saturated_rounds() - earlier_paused_rounds;
        let latest_deadline = compute_latest_deadline(
            &config,
            causes,
            (saturated, paused_rounds + count_unpaused_hold_rounds(checkpoints, open)),
            open,
            (period, checkpoint),
        );
        if deadline > latest_deadline {
            record_violation!(
                findings,
                late_certificate,
                "nothing explains that period {period} had the deadline {deadline}, expected at \
                 most {latest_deadline}"
            );
        }
        findings.postponed_rounds = round.saturating_sub(parameters.get_deadline_round(period));
        (opening_round, earlier_paused_rounds) = (round, checkpoint.get_saturated_rounds());
    }
}

/// Returns the latest deadline that the announcement can give a period that was open in these rounds.
fn compute_announced_deadline(
    config: &ProtocolConfig,
    faults: &FaultRecord,
    RoundSpan { first: opening_round, last: closing_round }: RoundSpan,
) -> Round {
    let (parameters, window_rounds) = (&config.parameters, config.min_proof_window_rounds);
    // Period 0 cannot be announced before the first checkpoint.
    let start_round = opening_round.max(parameters.round_up_to_checkpoint(Round(1)));
    let undelayed = start_round + parameters.period_rounds.min(ANNOUNCEMENT_ROUNDS + window_rounds);
    // A fault may never be undone. Beside an honest quorum, a Byzantine one causes only a limited delay.
    let clip_span =
        |span: &RoundSpan, last: Round| RoundSpan { last: span.last.min(last), ..*span };
    let disruption_end = start_round + ANNOUNCEMENT_ROUNDS + DRAIN_ROUNDS;
    let disruptions = faults.disruption_spans.iter().map(|span| clip_span(span, disruption_end));
    let halts = faults.no_quorum_spans.iter().map(|span| clip_span(span, closing_round));
    let mut stalls = Vec::from_iter(halts.chain(disruptions));
    stalls.sort_by_key(|span| span.first);
    let recovery_rounds = parameters.checkpoint_interval_rounds + RESTART_ROUNDS;
    // A stall that has just ended delays the announcement too.
    let (mut announcement_round, mut deadline) = (start_round + ANNOUNCEMENT_ROUNDS, undelayed);
    for stall in stalls {
        let recovered_round = stall.last.saturating_add(recovery_rounds);
        if stall.first <= announcement_round && opening_round <= recovered_round {
            announcement_round = announcement_round.max(recovered_round);
            deadline = announcement_round.saturating_add(window_rounds);
        }
    }
    deadline.max(opening_round + parameters.period_rounds)
}

/// Returns the latest deadline that `causes` allow for `period`, which was `open` in these rounds
/// until the checkpoint `closing`. At most `paused_rounds` of them were paused or in a hold.
fn compute_latest_deadline(
    config: &ProtocolConfig,
    causes: &Causes,
    (saturated, paused_rounds): (&[RoundSpan], u64),
    open: RoundSpan,
    (period, closing): (Period, &Checkpoint),
) -> Round {
    let announced = compute_announced_deadline(config, causes.faults, open);
    if !config.uses_streams {
        return announced;
    }
    let period_rounds = config.parameters.period_rounds;
    let counts = causes.proof_counts.get(&period).map_or(&[][..], Vec::as_slice);
    let complete = counts.iter().find(|count| count.unproved_count == closing.missing_proof_count);
    let last_proof_round = complete.map_or(closing.commit_round, |count| count.commit_round);
    let (drain_end_round, max_rounds) =
        (last_proof_round + HOLD_ROUNDS, config.parameters.max_pause_rounds);
    let limit = announced + max_rounds.unwrap_or(32 * config.parameters.response_window_rounds);
    if let Some(pause) = saturated.iter().rfind(|&&span| open.overlaps_any(&[span])) {
        // Once a pause has moved the deadline, every proof can extend it.
        let drained = drain_end_round
            .clamp(announced, announced + period_rounds + HOLD_ROUNDS + paused_rounds);
        // The hold of a short request outlasts its pause.
        let hold_end_round = pause.last + HOLD_ROUNDS;
        let last_cause_round = drain_end_round.max(hold_end_round + period_rounds.div_ceil(4));
        return (drained + paused_rounds).min(last_cause_round).clamp(announced, limit);
    }
    let near_round = (open.first + period_rounds).saturating_sub(DELAY_MARGIN_ROUNDS);
    let late_span = RoundSpan { first: near_round + 1, last: last_proof_round };
    if last_proof_round <= near_round || !causes.explains_delay(late_span, DELAY_MS) {
        return announced;
    }
    // The share of the proofs that count from here on pays for that share of a period.
    let earlier = counts.iter().rfind(|count| count.commit_round <= near_round);
    let credit_rounds = earlier.map_or(period_rounds, |count| {
        let late_count = count.unproved_count.saturating_sub(closing.missing_proof_count);
        period_rounds * u64::from(late_count) / u64::from(count.owed_count.max(1))
    });
    drain_end_round.clamp(announced, limit.min(announced + credit_rounds + HOLD_ROUNDS))
}
