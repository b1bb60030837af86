//! Compares the certified misses, slashes and balances with the load generator's own record.

use foldhash::{HashMap, HashSet};
use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::{Chain, ChallengeId, MissedChallenge, Obligation, Period, Slash, SlotId};

use super::{Findings, record_violation};
use crate::history::{
    History, IgnoredChallenge, LedgerHistory, ObligationFlags as Flags, RoundSpan,
};
use crate::scenario::Scenario;

/// Why the load generator's record says that a slash happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
pub enum SlashCause {
    #[display("sent no proof")]
    SilentSlot,
    #[display("sent a forged proof")]
    ForgedProof,
    #[display("ignored a challenge")]
    IgnoredChallenge,
    #[display("was offline")]
    ProviderOutage,
    #[display("sent its proof too late")]
    LateProof,
    /// Always a violation.
    #[display("unexplained")]
    Unexplained,
}

/// The certified verdicts, indexed by obligation.
struct Verdicts<'a> {
    /// By period of the load, as far as periods have closed. `None` for a period that a fault made
    /// void, in which nothing was owed.
    missing_slots: Vec<Option<HashSet<SlotId>>>,
    missed_challenges: HashMap<ChallengeId, &'a MissedChallenge>,
    closed_challenge_end: ChallengeId,
}

enum Decision {
    Open,
    NotOwed,
    Counted,
    Missing,
}

impl<'a> Verdicts<'a> {
    fn new(scenario: &Scenario, history: &History, ledger: &'a LedgerHistory) -> Self {
        let (workload, faults) = (&scenario.workload, &history.faults);
        let closed_periods =
            ledger.checkpoints.iter().filter_map(|checkpoint| checkpoint.closed_period);
        let missing_slots = (0..workload.get_end_period())
            .zip(closed_periods.zip(&ledger.missing_slots))
            .map(|(period, (closed, slots))| {
                // Validators must not be able to excuse cheaters by declaring a healthy period void.
                // A fault in its last quarter comes too late to be the cause.
                let [first, deadline] =
                    [period, period + 1].map(|period| workload.get_opening_round(period));
                let span = RoundSpan { first, last: deadline - (deadline - first) / 4 };
                let could_stall = span.overlaps_any(&faults.no_quorum_spans)
                    || span.overlaps_any(&faults.disruption_spans);
                let is_excused = closed.is_void && could_stall && slots.is_empty();
                (!is_excused).then(|| slots.iter().copied().collect())
            });
        let closed_ends =
            ledger.checkpoints.iter().map(|checkpoint| checkpoint.closed_challenge_end);
        Self {
            missing_slots: missing_slots.collect(),
            missed_challenges: ledger
                .missed_challenges
                .iter()
                .map(|miss| (miss.challenge, miss))
                .collect(),
            closed_challenge_end: closed_ends.max().unwrap_or_default(),
        }
    }

    fn get_decision(&self, obligation: Obligation) -> Decision {
        let is_missing = match obligation {
            Obligation::Proof { slot, period } => match self.missing_slots.get(period as usize) {
                None => return Decision::Open,
                Some(None) => return Decision::NotOwed,
                Some(Some(slots)) => slots.contains(&slot),
            },
            Obligation::Response { challenge } if challenge >= self.closed_challenge_end => {
                return Decision::Open;
            }
            Obligation::Response { challenge } => self.missed_challenges.contains_key(&challenge),
        };
        if is_missing { Decision::Missing } else { Decision::Counted }
    }

    /// Iterates over every miss, with the (slot, period) that it must get slashed.
    fn iter_misses(&self) -> impl Iterator<Item = (Obligation, (SlotId, Period))> {
        let proofs = self.missing_slots.iter().zip(0..).flat_map(|(slots, period)| {
            slots
                .iter()
                .flatten()
                .map(move |&slot| (Obligation::Proof { slot, period }, (slot, period)))
        });
        proofs.chain(self.missed_challenges.iter().map(|(&challenge, miss)| {
            (Obligation::Response { challenge }, (miss.slot, miss.period))
        }))
    }
}

pub(super) fn check_verdicts(
    scenario: &Scenario,
    chain: &Chain,
    history: &History,
    ledger: &LedgerHistory,
    findings: &mut Findings,
) {
    let verdicts = Verdicts::new(scenario, history, ledger);
    findings.void_period_count =
        verdicts.missing_slots.iter().filter(|slots| slots.is_none()).count() as u64;
    let closed_periods =
        ledger.checkpoints.iter().filter_map(|checkpoint| checkpoint.closed_period);
    for (closed, slots) in closed_periods.zip(&verdicts.missing_slots) {
        if closed.is_void && slots.is_some() {
            let period = closed.period;
            record_violation!(findings, cheater_escaped, "no fault explains void period {period}");
        }
    }
    check_misses(history, &verdicts, findings);
    check_recorded_obligations(history, &verdicts, findings);
    check_slashes(scenario.workload.get_end_period(), history, &verdicts, ledger, findings);
    check_balances(scenario, chain, history, ledger, findings);
}

/// Checks that the provider's record justifies every certified miss.
fn check_misses(history: &History, verdicts: &Verdicts, findings: &mut Findings) {
    for (obligation, _) in verdicts.iter_misses() {
        let flags = get_miss_flags(history, verdicts, obligation);
        if flags.intersects(Flags::RECEIPTED | Flags::CONFIRMED) {
            record_violation!(findings, receipted_but_slashed, "{obligation} is missing");
        }
        if !flags.intersects(Flags::UNFULFILLED | Flags::LATE) {
            record_violation!(findings, honest_provider_slashed, "{obligation} is missing");
        }
    }
}

/// A challenge whose customer never got its identifier has no record. It takes that of the first
/// challenge of its opening, which must be missed for the same slot.
fn get_miss_flags(history: &History, verdicts: &Verdicts, obligation: Obligation) -> Flags {
    let (flags, misses) = (history.obligations.get_flags(obligation), &verdicts.missed_challenges);
    if flags.is_empty()
        && let Obligation::Response { challenge } = obligation
        && let Some(first) = misses[&challenge].first_challenge.and_then(|id| misses.get(&id))
        && (first.slot, first.period) == (misses[&challenge].slot, misses[&challenge].period)
    {
        return history.obligations.get_flags(Obligation::Response { challenge: first.challenge });
    }
    flags
}

/// Checks that every recorded obligation has a verdict, and that none counted without evidence.
fn check_recorded_obligations(history: &History, verdicts: &Verdicts, findings: &mut Findings) {
    let mut open_count = 0;
    for (obligation, flags) in history.obligations.iter_obligations() {
        findings.late_start_count += u64::from(flags.contains(Flags::LATE));
        match verdicts.get_decision(obligation) {
            Decision::Open => open_count += 1,
            Decision::Counted if flags.intersects(Flags::UNFULFILLED) => {
                record_violation!(findings, cheater_escaped, "{obligation} is not missing");
            }
            Decision::Counted if flags.contains(Flags::TOO_LATE) => {
                record_violation!(
                    findings,
                    conflicting_verdicts,
                    "{obligation} was too late, but counted"
                );
            }
            _ => {}
        }
    }
    if open_count > 0 {
        findings.errors.push(format!("{open_count} obligations have no certified verdict"));
    }
}

/// Returns the (slot, period) pairs for which the generator sent no valid evidence. Only the
/// period of a challenge comes from the ledger, because the commit order decides it.
fn find_expected_slashes(history: &History, verdicts: &Verdicts) -> HashSet<(SlotId, Period)> {
    let proofs = history.obligations.iter_obligations().filter_map(|(obligation, flags)| {
        let Obligation::Proof { slot, period } = obligation else { return None };
        let is_expected = flags.intersects(Flags::UNFULFILLED)
            && matches!(verdicts.get_decision(obligation), Decision::Counted | Decision::Missing);
        is_expected.then_some((slot, period))
    });
    let challenges = history.obligations.ignored_challenges.iter().filter_map(|ignored| {
        verdicts.missed_challenges.get(&ignored.challenge).map(|miss| (ignored.slot, miss.period))
    });
    proofs.chain(challenges).collect()
}

fn check_slashes(
    period_count: Period,
    history: &History,
    verdicts: &Verdicts,
    ledger: &LedgerHistory,
    findings: &mut Findings,
) {
    let mut expected = find_expected_slashes(history, verdicts);
    expected.retain(|&(_, period)| period < period_count);
    findings.expected_slash_count = expected.len() as u64;

    // The misses have been compared with the generator's record one by one, so it remains to show
    // that they name the challenged slots, and that the slashes equal the misses.
    for &IgnoredChallenge { challenge, slot } in &history.obligations.ignored_challenges {
        if verdicts.missed_challenges.get(&challenge).is_some_and(|miss| miss.slot != slot) {
            record_violation!(
                findings,
                cheater_escaped,
                "the miss of challenge {challenge} does not name slot {slot}"
            );
        }
    }
    let required: HashSet<_> = verdicts
        .iter_misses()
        .map(|(_, key)| key)
        .filter(|&(_, period)| period < period_count)
        .collect();

    let mut slashed = HashSet::default();
    for slash @ &Slash { slot, period, .. } in &ledger.slashes {
        if !slashed.insert((slot, period)) {
            record_violation!(findings, double_slash, "slot {slot} in period {period}");
        }
        if period < period_count {
            findings.slashes.push((*slash, find_slash_cause(history, slash)));
            if !required.contains(&(slot, period)) {
                record_violation!(
                    findings,
                    honest_provider_slashed,
                    "slot {slot} has no miss in period {period}"
                );
            }
        }
    }
    for (slot, period) in required.difference(&slashed) {
        record_violation!(findings, cheater_escaped, "slot {slot} has no slash in period {period}");
    }
}

fn find_slash_cause(history: &History, slash: &Slash) -> SlashCause {
    let (obligation, silent_cause) = match slash.challenge {
        Some(challenge) => (Obligation::Response { challenge }, SlashCause::IgnoredChallenge),
        None => {
            (Obligation::Proof { slot: slash.slot, period: slash.period }, SlashCause::SilentSlot)
        }
    };
    let flags = history.obligations.get_flags(obligation);
    [
        (Flags::SILENT, silent_cause),
        (Flags::FORGED, SlashCause::ForgedProof),
        (Flags::OFFLINE, SlashCause::ProviderOutage),
        (Flags::LATE, SlashCause::LateProof),
    ]
    .into_iter()
    .find_map(|(flag, cause)| flags.contains(flag).then_some(cause))
    .unwrap_or(SlashCause::Unexplained)
}

/// Recomputes every balance from the generator's placement of slots and the genesis slash amount.
fn check_balances(
    scenario: &Scenario,
    chain: &Chain,
    history: &History,
    ledger: &LedgerHistory,
    findings: &mut Findings,
) {
    let (balances, amount) =
        (&history.ledger.balances, chain.latest_epoch().parameters().slash_amount);
    if balances.len() != scenario.workload.market.providers as usize {
        return findings.errors.push("the balances were not fetched".to_owned());
    }
    let mut expected_collateral = vec![INITIAL_COLLATERAL; balances.len()];
    for (slash, sequence) in ledger.slashes.iter().zip(0..) {
        let section = &scenario.workload.market;
        let is_known = slash.slot.0 < section.slots + section.offers;
        let owner = is_known.then(|| scenario.market.get_provider(slash.slot));
        if (Some(slash.provider), slash.amount) != (owner, amount) {
            record_violation!(findings, balance_mismatch, "wrong provider or amount in {slash:?}");
        } else if sequence < balances[slash.provider.to_usize()].slash_count {
            expected_collateral[slash.provider.to_usize()] -= amount;
        }
    }
    for (provider, (balance, expected)) in balances.iter().zip(expected_collateral).enumerate() {
        let actual = balance.collateral;
        if actual != expected {
            record_violation!(
                findings,
                balance_mismatch,
                "provider {provider} has {actual}, expected {expected}"
            );
        }
    }
}
