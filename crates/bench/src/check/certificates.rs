//! Checks that the served history is certified, and that the certificates came in time.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_types::api::CertificateTiming;
use proofledger_types::{
    Chain, Checkpoint, CheckpointIndex, CheckpointRecord, MissingSet, Roster, Round, Stake,
    ValidatorId,
};
use rayon::prelude::*;

use super::{Findings, record_violation};
use crate::history::{History, LedgerHistory, RoundSpan};

const MAX_CERTIFICATE_LAG_ROUNDS: u64 = 10;

/// The rounds that one checkpoint waited for its certificate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CertificateLag {
    pub from_deadline: u64,
    pub from_close: u64,
    pub closes_period: bool,
}

pub(super) fn check_certificates(
    chain: &Chain,
    history: &History,
    ledger: &LedgerHistory,
    findings: &mut Findings,
) {
    let (record, certificates) = (&history.ledger, &history.samples.certificates);
    let mut digests = vec![chain.id()];
    digests.extend(ledger.checkpoints.iter().map(Checkpoint::compute_digest));
    let mut errors = find_record_errors(ledger);
    for ((checkpoint, previous_digest), index) in
        ledger.checkpoints.iter().zip(&digests).zip(CheckpointIndex::iter(1..))
    {
        if (checkpoint.index, checkpoint.previous_digest) != (index, *previous_digest) {
            errors.push(format!("the hash chain is broken at checkpoint {index}"));
        }
    }
    let last_certified = record.certified_checkpoints.first();
    if last_certified.map(|certified| &certified.checkpoint) != ledger.checkpoints.last() {
        errors.push("no certificate covers the last checkpoint".to_owned());
    }
    let results = (certificates.par_iter().map(|(_, certificate)| certificate.verify(chain)))
        .chain(record.certified_checkpoints.par_iter().map(|certified| certified.verify(chain)));
    errors.par_extend(results.filter_map(Result::err).map(|error| error.to_string()));
    for error in errors {
        record_violation!(findings, invalid_certificate, "{error}");
    }

    let certified = record.certified_checkpoints.iter().map(|certified| &certified.checkpoint);
    let certified_digests = certified
        .map(|checkpoint| (checkpoint.index, checkpoint.compute_digest()))
        .chain(certificates.values().map(|certificate| (certificate.index, certificate.digest)));
    // Sampling continues past the end of the history. Those certificates must agree with each other.
    let mut known_digests: BTreeMap<_, _> = CheckpointIndex::iter(0..).zip(digests).collect();
    for (index, digest) in certified_digests {
        if *known_digests.entry(index).or_insert(digest) != digest {
            record_violation!(findings, conflicting_verdicts, "checkpoint {index} has two digests");
        }
    }
}

/// Checks that the served misses and slashes are exactly those to which the checkpoints commit.
fn find_record_errors(ledger: &LedgerHistory) -> Vec<String> {
    let mut periods = ledger.missing_slots.iter().cloned();
    let mut challenges = ledger.missed_challenges.iter().copied();
    let mut slashes = ledger.slashes.iter().copied();
    let mut previous_slash_count = 0;
    let mut errors = Vec::new();
    for checkpoint in &ledger.checkpoints {
        let missed_count = checkpoint.missed_challenge_count as usize;
        let slash_count = checkpoint.slash_count.saturating_sub(previous_slash_count) as usize;
        previous_slash_count = checkpoint.slash_count;
        let record = CheckpointRecord {
            checkpoint: checkpoint.clone(),
            missing: MissingSet {
                slots: checkpoint.closed_period.and_then(|_| periods.next()).unwrap_or_default(),
                challenges: challenges.by_ref().take(missed_count).collect(),
            },
            slashes: slashes.by_ref().take(slash_count).collect(),
            ..Default::default()
        };
        errors.extend(record.verify_misses_and_slashes().err().map(|error| error.to_string()));
    }
    let surplus_count = periods.count() + challenges.count() + slashes.count();
    if surplus_count > 0 {
        errors.push(format!("{surplus_count} served misses or slashes are in no checkpoint"));
    }
    errors
}

pub(super) fn check_certificate_lags(
    chain: &Chain,
    history: &History,
    ledger: &LedgerHistory,
    findings: &mut Findings,
) {
    let directly_certified: BTreeSet<_> =
        history.samples.certificates.values().map(|certificate| certificate.index).collect();
    // A certificate also covers every earlier checkpoint, hence the descending order.
    let mut earliest_round: Option<Round> = None;
    for checkpoint in ledger.checkpoints.iter().rev() {
        let Checkpoint { index, round, commit_round, .. } = *checkpoint;
        let timings = history.samples.timings.get(&index);
        if timings.is_none() && directly_certified.contains(&index) {
            findings.unmeasured_lag_count += 1;
            continue;
        }
        let certified_rounds =
            timings.into_iter().flatten().map(|(_, timing)| timing.certified_round);
        earliest_round = certified_rounds.chain(earliest_round).min();
        let Some(certified_round) = earliest_round else { continue };
        let closed_round = timings
            .and_then(|timings| {
                find_closed_round(chain.find_certifying_epoch(index).roster(), timings)
            })
            .unwrap_or(commit_round);
        let lag = CertificateLag {
            from_deadline: certified_round.saturating_sub(round),
            from_close: certified_round.saturating_sub(closed_round),
            closes_period: checkpoint.closed_period.is_some(),
        };
        findings.certificate_lags.push(lag);

        // A fault that begins when the certificate is already late exempts nothing.
        let mut allowed = RoundSpan { first: round, last: round + MAX_CERTIFICATE_LAG_ROUNDS };
        if allowed.overlaps_any(&history.faults.disruption_spans) {
            allowed.last = closed_round + MAX_CERTIFICATE_LAG_ROUNDS;
        }
        if certified_round > allowed.last && !allowed.overlaps_any(&history.faults.no_quorum_spans)
        {
            record_violation!(
                findings,
                late_certificate,
                "checkpoint {index} of round {round} closed in round {closed_round} and was \
                 certified in round {certified_round}"
            );
        }
    }
    if findings.certificate_lags.is_empty() {
        findings.errors.push("no validator reported when a certificate completed".to_owned());
    }
}

/// Returns the round by which more than 2/3 of the reporting stake had committed the close.
fn find_closed_round(
    committee: &Roster,
    timings: &BTreeMap<ValidatorId, CertificateTiming>,
) -> Option<Round> {
    let mut reports: Vec<_> = timings
        .iter()
        .map(|(&validator, timing)| (timing.closed_round, committee.get_stake(validator)))
        .collect();
    reports.sort_unstable();
    let reporters = Roster::from_stakes(reports.iter().map(|&(_, stake)| stake).collect());
    let mut closed_stake = Stake(0);
    reports.into_iter().find_map(|(closed_round, stake)| {
        closed_stake += stake;
        reporters.is_quorum(closed_stake).then_some(closed_round)
    })
}
