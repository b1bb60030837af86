//! The checker: a pure function from a recorded history to the promises that it violates.

mod certificates;
#[cfg(test)]
mod deadline_tests;
mod deadlines;
#[cfg(test)]
mod tests;
mod verdicts;

use proofledger_types::{Chain, Slash};
use serde::Serialize;

pub(crate) use certificates::CertificateLag;
pub use verdicts::SlashCause;

use crate::history::History;
use crate::measurements::Measurements;
use crate::scenario::Scenario;

/// The most examples that are kept for one counter.
const MAX_EXAMPLES_PER_COUNTER: u64 = 5;

/// The number of violations of each kind. docs/reference/benchmarking.md defines them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Violations {
    pub receipted_but_slashed: u64,
    pub honest_provider_slashed: u64,
    pub cheater_escaped: u64,
    pub double_slash: u64,
    pub conflicting_verdicts: u64,
    pub invalid_certificate: u64,
    pub late_certificate: u64,
    pub honest_equivocation: u64,
    pub balance_mismatch: u64,
    pub never_caught_up: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Findings {
    pub violations: Violations,
    pub examples: Vec<String>,
    /// Reasons why the history is not enough to judge the run.
    pub errors: Vec<String>,
    pub expected_slash_count: u64,
    /// The slashes of the judged periods.
    pub slashes: Vec<(Slash, SlashCause)>,
    pub late_start_count: u64,
    pub void_period_count: u64,
    pub postponed_rounds: u64,
    pub paused_rounds: u64,
    pub committee_change_count: u64,
    pub close_delay_rounds_max: u64,
    pub certificate_lags: Vec<CertificateLag>,
    /// Checkpoints whose timing every validator lost in a crash before it was sampled.
    pub unmeasured_lag_count: u64,
}

/// Increments a counter of [`Violations`] and keeps the first descriptions as examples.
macro_rules! record_violation {
    ($findings:expr, $counter:ident, $($description:tt)+) => {{
        $findings.violations.$counter += 1;
        if $findings.violations.$counter <= $crate::check::MAX_EXAMPLES_PER_COUNTER {
            let description = format!($($description)+);
            $findings.examples.push(format!("{}: {description}", stringify!($counter)));
        }
    }};
}
use record_violation;

pub(crate) fn check_history(scenario: &Scenario, chain: &Chain, history: &History) -> Findings {
    let mut findings = Findings::default();
    check_validators(history, &mut findings);
    let Some((ledger, _)) = history.ledger.versions.first() else {
        findings.errors.push("no validator served a history, so no verdict was checked".to_owned());
        return findings;
    };
    let successions = chain.iter_epochs().zip(chain.iter_epochs().skip(1));
    findings.committee_change_count =
        successions.filter(|(it, next)| !it.has_committee_of(next)).count() as u64;
    certificates::check_certificates(chain, history, ledger, &mut findings);
    certificates::check_certificate_lags(chain, history, ledger, &mut findings);
    let period_count = scenario.workload.get_end_period();
    let causes = deadlines::Causes::new(&scenario.workload, history);
    deadlines::check_deadlines(chain, period_count, &causes, ledger, &mut findings);
    verdicts::check_verdicts(scenario, chain, history, ledger, &mut findings);
    let Measurements { counts, extent, .. } = &history.measurements;
    if let lost_count @ 1.. = counts.filed_extents - counts.missed_extents - extent.count_samples()
    {
        let message = format!("{lost_count} extent challenges gave neither the extent nor a miss");
        findings.errors.push(message);
    }
    findings
}

fn check_validators(history: &History, findings: &mut Findings) {
    if let [(_, majority), others @ ..] = history.ledger.versions.as_slice() {
        for validator in others.iter().flat_map(|(_, validators)| validators) {
            let other = majority[0];
            record_violation!(
                findings,
                conflicting_verdicts,
                "validators {validator} and {other} served different histories"
            );
        }
    }
    for _ in 0..history.measurements.counts.replayed_challenges {
        record_violation!(findings, conflicting_verdicts, "one challenge got two identifiers");
    }
    for _ in 0..history.measurements.counts.invalid_receipted {
        record_violation!(findings, cheater_escaped, "an invalid submission got an honest receipt");
    }
    for validator in history.samples.equivocators.difference(&history.faults.byzantine_validators) {
        record_violation!(findings, honest_equivocation, "validator {validator}");
    }
    for validator in &history.ledger.lagging_validators {
        record_violation!(findings, never_caught_up, "validator {validator}");
    }
}
