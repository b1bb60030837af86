//! Checks that postponement replaces void periods, and that a fault explains every postponement.

use proofledger_types::{Chain, Period, ProtocolConfig, Round};

use super::{Findings, record_violation};
use crate::history::{FaultRecord, LedgerHistory, RoundSpan};

/// Without a fault, a checkpoint's certificate is ordered within this many rounds.
const ANNOUNCEMENT_ROUNDS: u64 = 22;

pub(super) fn check_deadlines(
    chain: &Chain,
    period_count: Period,
    faults: &FaultRecord,
    ledger: &LedgerHistory,
    findings: &mut Findings,
) {
    let (parameters, limits) = (chain.latest_epoch().parameters(), *chain.latest_epoch().limits());
    let mut opening_round = Round(0);
    for checkpoint in &ledger.checkpoints {
        let closed_period = checkpoint.closed_period.filter(|closed| closed.period < period_count);
        let Some(closed) = closed_period else { continue };
        let (period, round) = (closed.period, checkpoint.round);
        let config =
            ProtocolConfig::new(checkpoint.get_protocol_version(), parameters.clone(), limits);
        if closed.is_void && config.postpones_deadlines {
            record_violation!(findings, cheater_escaped, "period {period} is void");
        }
        let last = round.saturating_sub(config.min_proof_window_rounds);
        let unannounced = RoundSpan { first: opening_round, last };
        let expected_round = opening_round + parameters.period_rounds;
        // Period 0 cannot be announced before the first checkpoint.
        let first_deadline = parameters.round_up_to_checkpoint(Round(1))
            + parameters.period_rounds.min(ANNOUNCEMENT_ROUNDS + config.min_proof_window_rounds);
        if round > expected_round.max(first_deadline)
            && !unannounced.overlaps_any(&faults.no_quorum_spans)
            && !unannounced.overlaps_any(&faults.disruption_spans)
        {
            record_violation!(
                findings,
                late_certificate,
                "no fault explains that period {period} closed in round {round} instead of \
                 {expected_round}"
            );
        }
        findings.postponed_rounds = round.saturating_sub(parameters.get_deadline_round(period));
        opening_round = round;
    }
}
