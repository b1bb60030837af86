//! The report of a run. docs/reference/benchmarking.md defines every field.

mod resources;
mod summary;

use std::sync::Arc;

use anyhow::Result;
use proofledger_types::{
    CertifiedCheckpoint, Chain, ProofScheme, ProtocolVersion, Round, SignatureMode, Slash,
};
use serde::Serialize;

use crate::check::{Findings, SlashCause, Violations, check_history};
use crate::history::History;
use crate::latency::{INFINITE_MS, LatencyHistogram};
use crate::measurements::Measurements;
use crate::scenario::Scenario;
use resources::ValidatorResources;

/// The result of a run.
pub struct Outcome {
    pub report: Report,
    pub chain: Arc<Chain>,
    /// The slashes of the periods of the load.
    pub slashes: Vec<(Slash, SlashCause)>,
    /// The checkpoint that closes each period of the load.
    pub certificates: Vec<CertifiedCheckpoint>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub passed: bool,
    pub name: String,
    pub signatures: SignatureMode,
    pub proof_scheme: ProofScheme,
    /// The version of the last checkpoint.
    pub protocol_version: ProtocolVersion,
    #[serde(flatten)]
    pub load: LoadFigures,
    pub certificate_lag_rounds: CertificateLagSummary,
    pub slashes: SlashCounts,
    pub late_starts: u64,
    pub void_periods: u64,
    /// How far the deadline of the load's last period moved.
    pub postponed_rounds: u64,
    pub paused_rounds: u64,
    /// The handovers that changed the committee.
    pub committee_changes: u64,
    /// The most rounds by which a period or a challenge closed after its deadline's checkpoint.
    pub close_delay_rounds_max: u64,
    pub faults_fired: u64,
    pub fault_events: Vec<String>,
    pub catch_up_seconds_max: f64,
    pub validator: ValidatorResources,
    pub validators_compared: usize,
    pub certificates_verified: usize,
    pub violations: Violations,
    pub violation_examples: Vec<String>,
    pub errors: Vec<String>,
}

/// The fields that the load generators measure.
#[derive(Clone, Debug, Serialize)]
pub struct LoadFigures {
    pub offered_per_second: f64,
    pub receipted_per_second: f64,
    pub receipt_latency_ms: LatencySummary,
    pub receipt_p99_worst_5s_ms: f64,
    pub receipt_p99_by_5s_ms: Vec<f64>,
    pub receipt_p99_by_region_ms: Vec<f64>,
    pub receipt_p99_by_client_region_ms: Vec<f64>,
    pub recovery_seconds_max: f64,
    pub status_wait_seconds: Vec<f64>,
    pub confirmation_latency_ms: LatencySummary,
    pub challenge_latency_ms: LatencySummary,
    pub commit_latency_ms: LatencySummary,
    pub rounds_per_second: f64,
    pub load_start_round: Round,
    pub unanswered: u64,
    pub unanswered_challenges: u64,
    pub confirmed_without_receipt: u64,
    pub refused_challenges: u64,
    pub refused_challenge_fraction: f64,
    pub extents: ExtentCounts,
    pub extent_latency_ms: LatencySummary,
    pub offers_accepted: u64,
    pub duplicates_sent: u64,
    pub invalid_sent: u64,
    pub invalid_refused: u64,
    pub sends_per_submission: f64,
    pub generator_lag_p99_ms: f64,
    pub generator_cpu_cores: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct LatencySummary {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    pub count: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct CertificateLagSummary {
    pub p50: u64,
    pub max: u64,
    pub max_from_close: u64,
    /// The maximum over the checkpoints that close a period.
    pub max_at_period_deadline: u64,
    pub unmeasured_checkpoints: u64,
}

/// The extent challenges, as their customers saw them.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ExtentCounts {
    pub offered: u64,
    pub filed: u64,
    pub retrieved: u64,
    pub missed: u64,
}

impl ExtentCounts {
    fn new(Measurements { counts, extent, .. }: &Measurements) -> Self {
        Self {
            offered: counts.offered_extents,
            filed: counts.filed_extents,
            retrieved: extent.count_samples(),
            missed: counts.missed_extents,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct SlashCounts {
    pub expected: u64,
    pub observed: u64,
}

pub(crate) fn evaluate_history(scenario: &Scenario, history: &History) -> Result<Outcome> {
    let chain = Arc::new(Chain::new(history.genesis.clone())?);
    chain.add_handovers(&history.handovers)?;
    let findings = check_history(scenario, &chain, history);
    Ok(Outcome {
        report: build_report(scenario, history, &findings),
        chain,
        slashes: findings.slashes,
        certificates: history.ledger.certified_checkpoints.iter().skip(1).cloned().collect(),
    })
}

fn build_report(scenario: &Scenario, history: &History, findings: &Findings) -> Report {
    let errors = [history.errors.as_slice(), &findings.errors].concat();
    Report {
        passed: errors.is_empty() && findings.violations == Violations::default(),
        name: scenario.workload.name.clone(),
        signatures: history.genesis.parameters.signatures,
        proof_scheme: history.genesis.parameters.proof_scheme,
        protocol_version: history
            .ledger
            .certified_checkpoints
            .first()
            .map_or(history.genesis.version, |last| last.checkpoint.get_protocol_version()),
        load: summarize_load(scenario, &history.measurements),
        certificate_lag_rounds: summarize_lags(findings),
        slashes: SlashCounts {
            expected: findings.expected_slash_count,
            observed: findings.slashes.len() as u64,
        },
        late_starts: findings.late_start_count,
        void_periods: findings.void_period_count,
        postponed_rounds: findings.postponed_rounds,
        paused_rounds: findings.paused_rounds,
        committee_changes: findings.committee_change_count,
        close_delay_rounds_max: findings.close_delay_rounds_max,
        faults_fired: history.faults.fired_count,
        fault_events: history.faults.events.clone(),
        catch_up_seconds_max: compute_ratio(history.faults.catch_up_seconds_max, 1.0),
        validator: resources::summarize_resources(
            &history.samples.resources,
            &history.measurements.timeline.stampedes,
        ),
        validators_compared: history.ledger.versions.iter().map(|(_, holders)| holders.len()).sum(),
        certificates_verified: history.samples.certificates.len(),
        violations: findings.violations.clone(),
        violation_examples: findings.examples.clone(),
        errors,
    }
}

fn summarize_load(scenario: &Scenario, measurements: &Measurements) -> LoadFigures {
    let Measurements { counts, timeline, receipt_by_window, receipt_by_region, .. } = measurements;
    let stampede_seconds = timeline.stampedes.iter().map(|(start, end)| end - start).sum();
    let list_p99s = |histograms: &[LatencyHistogram]| -> Vec<_> {
        histograms.iter().map(|histogram| histogram.get_quantile_ms(0.99)).collect()
    };
    let mut receipt = LatencyHistogram::default();
    receipt_by_region.iter().for_each(|histogram| receipt.merge(histogram));
    let mut receipt_by_client_region = measurements.receipt_by_client_region.clone();
    receipt_by_client_region
        .resize_with(scenario.workload.network.client_regions.len(), Default::default);
    let round_count = timeline.end_round.saturating_sub(timeline.start_round);
    LoadFigures {
        offered_per_second: compute_ratio(counts.offered_in_stampede as f64, stampede_seconds),
        receipted_per_second: compute_ratio(counts.receipted_in_stampede as f64, stampede_seconds),
        receipt_latency_ms: summarize_latency(&receipt),
        receipt_p99_worst_5s_ms: list_p99s(receipt_by_window).into_iter().fold(0.0, f64::max),
        receipt_p99_by_5s_ms: list_p99s(receipt_by_window),
        receipt_p99_by_region_ms: list_p99s(receipt_by_region),
        receipt_p99_by_client_region_ms: list_p99s(&receipt_by_client_region),
        recovery_seconds_max: compute_ratio(measurements.recovery_seconds_max, 1.0)
            .min(INFINITE_MS),
        status_wait_seconds: (measurements.status_wait_seconds.iter())
            .map(|&seconds| compute_ratio(seconds, 1.0))
            .collect(),
        confirmation_latency_ms: summarize_latency(&measurements.confirmation),
        challenge_latency_ms: summarize_latency(&measurements.challenge),
        commit_latency_ms: summarize_latency(&measurements.commit),
        rounds_per_second: compute_ratio(round_count as f64, timeline.end_seconds),
        load_start_round: timeline.start_round,
        unanswered: counts.unanswered_obligations + counts.unanswered_challenges,
        unanswered_challenges: counts.unanswered_challenges,
        confirmed_without_receipt: counts.confirmed_without_receipt,
        refused_challenges: counts.refused_challenges,
        // Not rounded, so that it is 0 only without a refusal.
        refused_challenge_fraction: counts.refused_challenges as f64
            / counts.offered_challenges.max(1) as f64,
        extents: ExtentCounts::new(measurements),
        extent_latency_ms: summarize_latency(&measurements.extent),
        offers_accepted: counts.offers_accepted,
        duplicates_sent: counts.duplicates_sent,
        invalid_sent: counts.invalid_sent,
        invalid_refused: counts.invalid_refused,
        sends_per_submission: compute_ratio(counts.sends as f64, counts.submissions as f64),
        generator_lag_p99_ms: measurements.generator_lag.get_quantile_ms(0.99),
        generator_cpu_cores: compute_ratio(counts.generator_cpu_seconds, stampede_seconds),
    }
}

fn summarize_latency(histogram: &LatencyHistogram) -> LatencySummary {
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.get_quantile_ms(quantile));
    LatencySummary { p50, p99, p999, max, count: histogram.count_samples() }
}

fn summarize_lags(findings: &Findings) -> CertificateLagSummary {
    let lags = &findings.certificate_lags;
    let mut sorted: Vec<_> = lags.iter().map(|lag| lag.from_deadline).collect();
    sorted.sort_unstable();
    let period_lags = lags.iter().filter(|lag| lag.closes_period).map(|lag| lag.from_deadline);
    CertificateLagSummary {
        p50: sorted.get(sorted.len() / 2).copied().unwrap_or(0),
        max: sorted.last().copied().unwrap_or(0),
        max_from_close: lags.iter().map(|lag| lag.from_close).max().unwrap_or(0),
        max_at_period_deadline: period_lags.max().unwrap_or(0),
        unmeasured_checkpoints: findings.unmeasured_lag_count,
    }
}

/// Divides, and rounds to three decimal places. Returns 0 for a `denominator` of 0.
fn compute_ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator == 0.0 { 0.0 } else { (numerator / denominator * 1e3).round() / 1e3 }
}
