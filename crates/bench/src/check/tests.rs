//! Each test doctors a valid history, and expects exactly the violations that the change causes.

use proofledger_types::api::{CertificateTiming, CheckpointInfo};
use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::*;
use proptest::prelude::*;

use super::deadlines::Causes;
use super::{SlashCause, Violations};
use crate::faults::{conditions::Conditions, victims::Victims};
use crate::history::{ObligationFlags as Flags, *};
use crate::load::Shard;
use crate::report::{Outcome, evaluate_history};
use crate::scenario::Scenario;
use crate::workload::Workload;

const WORKLOAD: &str = "load.periods = 1\nmarket = { providers = 3, slots = 8 }";
const DEADLINE_ROUND: Round = Round(600);
const SILENT_SLOT: u32 = 0;
const FORGED_SLOT: u32 = 1;
const OFFLINE_SLOT: u32 = 2;
const LATE_SLOT: u32 = 3;
const LATE_RECEIPTED_SLOT: u32 = 4;
const UNRECEIPTED_SLOT: u32 = 5;
/// Challenge `i` is to slot `FIRST_CHALLENGED_SLOT + i`.
const FIRST_CHALLENGED_SLOT: u32 = 6;
const IGNORED_CHALLENGE: u64 = 0;
const ANSWERED_CHALLENGE: u64 = 1;

struct Fixture {
    scenario: Scenario,
    chain: Chain,
    history: History,
}

fn name_proof(slot: u32) -> Obligation {
    Obligation::Proof { slot: SlotId(slot), period: 0 }
}

fn name_response(challenge: u64) -> Obligation {
    Obligation::Response { challenge: ChallengeId(challenge) }
}

fn list_true_misses() -> Vec<Obligation> {
    let proofs = [SILENT_SLOT, FORGED_SLOT, OFFLINE_SLOT].map(name_proof);
    proofs.into_iter().chain([name_response(IGNORED_CHALLENGE)]).collect()
}

fn record_obligations() -> ObligationRecord {
    let receipted = Flags::ON_TIME | Flags::RECEIPTED;
    let mut record = ObligationRecord::default();
    for (obligation, flags) in [
        (name_proof(SILENT_SLOT), Flags::SILENT),
        (name_proof(FORGED_SLOT), Flags::FORGED),
        (name_proof(OFFLINE_SLOT), Flags::OFFLINE),
        (name_proof(LATE_SLOT), Flags::LATE),
        (name_proof(LATE_RECEIPTED_SLOT), Flags::LATE | Flags::RECEIPTED),
        (name_proof(UNRECEIPTED_SLOT), Flags::ON_TIME),
        (name_proof(FIRST_CHALLENGED_SLOT), receipted),
        (name_proof(FIRST_CHALLENGED_SLOT + 1), receipted),
        (name_response(IGNORED_CHALLENGE), Flags::SILENT),
        (name_response(ANSWERED_CHALLENGE), receipted),
    ] {
        record.add_flags(obligation, flags);
    }
    let (challenge, slot) = (ChallengeId(IGNORED_CHALLENGE), SlotId(FIRST_CHALLENGED_SLOT));
    record.ignored_challenges.push(IgnoredChallenge { challenge, slot });
    record
}

impl Fixture {
    fn build_valid() -> Self {
        Self::build(&list_true_misses(), &list_true_misses())
    }

    fn build_with_extra_miss(obligation: Obligation) -> Self {
        let misses = [list_true_misses(), vec![obligation]].concat();
        Self::build(&misses, &misses)
    }

    /// Builds the history of a network that certified `misses` and slashed for `slashed`.
    fn build(misses: &[Obligation], slashed: &[Obligation]) -> Self {
        let scenario = Scenario::new(Workload::parse(WORKLOAD).unwrap());
        let chain = Chain::new(scenario.build_genesis()).unwrap();
        let history = History {
            handovers: Vec::new(),
            workload_digest: scenario.compute_workload_digest(),
            shard: Shard::WHOLE,
            genesis: chain.genesis().clone(),
            errors: Vec::new(),
            obligations: record_obligations(),
            measurements: Default::default(),
            faults: FaultRecord::default(),
            ledger: LedgerRecord::default(),
            samples: Default::default(),
        };
        let mut fixture = Self { scenario, chain, history };
        fixture.history.ledger = fixture.certify_ledger(fixture.build_ledger(misses, slashed));
        fixture
    }

    fn build_slashes(&self, obligations: &[Obligation]) -> Vec<Slash> {
        let build_slash = |(&obligation, sequence)| {
            let (slot, challenge) = match obligation {
                Obligation::Proof { slot, .. } => (slot, None),
                Obligation::Response { challenge } => {
                    (SlotId(FIRST_CHALLENGED_SLOT + challenge.0 as u32), Some(challenge))
                }
            };
            let (provider, amount) = (
                self.scenario.market.get_provider(slot),
                self.chain.genesis_epoch().parameters().slash_amount,
            );
            Slash {
                time_ms: None,
                sequence,
                slot,
                period: 0,
                provider,
                amount,
                challenge,
                checkpoint: CheckpointIndex(1),
            }
        };
        obligations.iter().zip(0..).map(build_slash).collect()
    }

    fn build_ledger(&self, misses: &[Obligation], slashed: &[Obligation]) -> LedgerHistory {
        let mut missing = MissingSet::default();
        for Slash { slot, period, provider, challenge, .. } in self.build_slashes(misses) {
            match challenge {
                None => missing.slots.push(slot),
                Some(challenge) => missing.challenges.push(MissedChallenge {
                    challenge,
                    slot,
                    period,
                    provider,
                    first_challenge: None,
                }),
            }
        }
        let mut closing = Checkpoint {
            chain_id: self.chain.id(),
            index: CheckpointIndex(1),
            previous_digest: self.chain.id(),
            round: DEADLINE_ROUND,
            closed_period: Some(ClosedPeriod {
                period: 0,
                is_void: missing.slots.is_empty(),
                slot_count: 8,
            }),
            closed_challenge_end: ChallengeId(2),
            missing_proof_count: missing.slots.len() as u32,
            missed_challenge_count: missing.challenges.len() as u32,
            slashes_digest: hash_slashes(&[]),
            ..Checkpoint::default()
        };
        closing.missing_root = missing.build_tree(&closing).root();
        let slashes = self.build_slashes(slashed);
        let mut slashing = Checkpoint {
            chain_id: self.chain.id(),
            index: CheckpointIndex(2),
            previous_digest: closing.compute_digest(),
            round: DEADLINE_ROUND + 20,
            slash_count: slashes.len() as u64,
            slashes_digest: hash_slashes(&slashes),
            ..Checkpoint::default()
        };
        slashing.missing_root = MissingSet::default().build_tree(&slashing).root();
        LedgerHistory {
            checkpoints: vec![closing, slashing],
            missing_slots: vec![missing.slots],
            missed_challenges: missing.challenges,
            slashes,
        }
    }

    fn certify_ledger(&mut self, ledger: LedgerHistory) -> LedgerRecord {
        let slash_count = ledger.slashes.len() as u64;
        let mut balances = vec![Balance { collateral: INITIAL_COLLATERAL, slash_count }; 3];
        for slash in &ledger.slashes {
            balances[slash.provider.to_usize()].collateral -= slash.amount;
        }
        let certified: Vec<_> = ledger
            .checkpoints
            .iter()
            .rev()
            .map(|checkpoint| self.certify_checkpoint(checkpoint.clone()))
            .collect();
        for CertifiedCheckpoint { checkpoint, certificate, .. } in certified.clone() {
            let timing = CertificateTiming {
                closed_round: checkpoint.round + 2,
                certified_round: checkpoint.round + 10,
            };
            let info =
                CheckpointInfo { checkpoint, certificate: Some(certificate), timing: Some(timing) };
            self.history.samples.add_checkpoints(ValidatorId(0), vec![info]);
        }
        LedgerRecord {
            certified_checkpoints: certified,
            balances,
            lagging_validators: Vec::new(),
            versions: vec![(ledger, vec![ValidatorId(0), ValidatorId(1)])],
        }
    }

    fn certify_checkpoint(&self, checkpoint: Checkpoint) -> CertifiedCheckpoint {
        let (index, digest) = (checkpoint.index, checkpoint.compute_digest());
        let shares = [0, 1, 2].map(|signer| {
            let keys = ValidatorKeys::from_seed(
                &self.scenario.seed.derive_validator_seed(ValidatorId(signer)),
            );
            Vote::sign(self.chain.genesis_epoch(), &keys.bls_key, index, digest).share
        });
        let signature = self.chain.genesis_epoch().aggregate_shares(&shares).unwrap();
        let certificate = Certificate { index, digest, signers: Bitmap(vec![0b111]), signature };
        CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate }
    }

    fn set_closing_lag(&mut self, round_count: u64) {
        for timing in
            self.history.samples.timings.get_mut(&CheckpointIndex(1)).unwrap().values_mut()
        {
            timing.certified_round = DEADLINE_ROUND + round_count;
        }
    }

    fn evaluate_history(&self) -> Outcome {
        evaluate_history(&self.scenario, &self.history).unwrap()
    }
}

macro_rules! assert_violations {
    ($fixture:expr $(, $counter:ident: $count:expr)*) => {{
        let report = $fixture.evaluate_history().report;
        let expected = Violations { $($counter: $count,)* ..Violations::default() };
        assert_eq!(report.violations, expected, "{:#?}", report.violation_examples);
        assert_eq!(report.passed, expected == Violations::default(), "{:#?}", report.errors);
    }};
}

#[test]
fn valid_history_passes_and_explains_each_slash() {
    let fixture = Fixture::build_valid();
    assert_violations!(fixture);
    let Outcome { report, slashes, .. } = fixture.evaluate_history();
    assert_eq!((report.slashes.expected, report.slashes.observed, report.late_starts), (4, 4, 2));
    let causes: Vec<_> = slashes.into_iter().map(|(_, cause)| cause).collect();
    use SlashCause::{ForgedProof, IgnoredChallenge, ProviderOutage, SilentSlot};
    assert_eq!(causes, [SilentSlot, ForgedProof, ProviderOutage, IgnoredChallenge]);
}

#[test]
fn late_start_may_be_slashed_only_without_a_receipt() {
    assert_violations!(Fixture::build_with_extra_miss(name_proof(LATE_SLOT)));
    let fixture = Fixture::build_with_extra_miss(name_proof(LATE_RECEIPTED_SLOT));
    assert_violations!(fixture, receipted_but_slashed: 1);
}

#[test]
fn miss_of_a_willing_provider_is_honest_provider_slashed() {
    let fixture = Fixture::build_with_extra_miss(name_proof(UNRECEIPTED_SLOT));
    assert_violations!(fixture, honest_provider_slashed: 1);
    let fixture = Fixture::build_with_extra_miss(name_response(ANSWERED_CHALLENGE));
    assert_violations!(fixture, honest_provider_slashed: 1, receipted_but_slashed: 1);
}

#[test]
fn right_number_of_wrong_slashes_fails() {
    let mut slashed = list_true_misses();
    slashed[0] = name_proof(UNRECEIPTED_SLOT);
    let fixture = Fixture::build(&list_true_misses(), &slashed);
    assert_violations!(fixture, honest_provider_slashed: 1, cheater_escaped: 1);
}

#[test]
fn uncertified_miss_is_cheater_escaped() {
    for index in 0..list_true_misses().len() {
        let mut misses = list_true_misses();
        misses.remove(index);
        assert_violations!(Fixture::build(&misses, &misses), cheater_escaped: 1);
    }
}

#[test]
fn void_period_excuses_cheaters_only_after_a_fault_that_can_stall_commits() {
    let misses = [name_response(IGNORED_CHALLENGE)];
    let mut fixture = Fixture::build(&misses, &misses);
    assert_violations!(fixture, cheater_escaped: 4);
    fixture
        .history
        .faults
        .no_quorum_spans
        .push(RoundSpan { first: Round(451), last: DEADLINE_ROUND });
    assert_violations!(fixture, cheater_escaped: 4);
    fixture.history.faults.no_quorum_spans.push(RoundSpan { first: Round(5), last: Round(7) });
    assert_violations!(fixture);
}

#[test]
fn postponement_needs_a_fault_before_the_announcement() {
    let mut fixture = Fixture::build_valid();
    let mut ledger = fixture.build_ledger(&list_true_misses(), &[]);
    ledger.checkpoints[0].round += 50;
    for (fault_round, expected_count) in [(Round(40), 1), (Round(20), 0)] {
        fixture.history.faults.disruption_spans =
            vec![RoundSpan { first: fault_round, last: DEADLINE_ROUND }];
        let (causes, mut findings) =
            (Causes::new(&fixture.scenario.workload, &fixture.history), super::Findings::default());
        super::deadlines::check_deadlines(&fixture.chain, 1, &causes, &ledger, &mut findings);
        assert_eq!(findings.violations.late_certificate, expected_count);
        assert_eq!(findings.postponed_rounds, 50);
    }
}

#[test]
fn nothing_excuses_a_void_period_in_version_2() {
    let (fixture, mut findings) = (Fixture::build_valid(), super::Findings::default());
    let mut ledger = fixture.build_ledger(&[], &[]);
    ledger.checkpoints[0].extension =
        Some(CheckpointExtension { protocol_version: 2, ..Default::default() });
    super::deadlines::check_deadlines(
        &fixture.chain,
        1,
        &Causes::new(&fixture.scenario.workload, &fixture.history),
        &ledger,
        &mut findings,
    );
    assert_eq!(findings.violations.cheater_escaped, 1);
}

#[test]
fn censor_excuses_neither_a_void_period_nor_a_late_certificate() {
    let record_fault = |fixture: &mut Fixture, kind| {
        let text = format!("fault = [{{ kind = '{kind}', validators = [0] }}]");
        let workload = Workload::parse(&text).unwrap();
        let victims = Victims { validators: vec![ValidatorId(0)], providers: Vec::new() };
        let conditions = Conditions(vec![(&workload.faults[0], &victims)]);
        conditions.record_spans(
            &mut fixture.history.faults,
            fixture.chain.genesis_epoch().roster(),
            Round(1),
            |_| true,
        );
    };
    let misses = [name_response(IGNORED_CHALLENGE)];
    for (kind, escaped_count, late_count) in [("censor", 4, 1), ("withhold", 0, 0)] {
        let mut void = Fixture::build(&misses, &misses);
        record_fault(&mut void, kind);
        assert_violations!(void, cheater_escaped: escaped_count);

        let mut late = Fixture::build_valid();
        late.set_closing_lag(11);
        record_fault(&mut late, kind);
        assert_violations!(late, late_certificate: late_count);
    }
}

#[test]
fn replayed_slash_is_double_slash() {
    let slashed = [list_true_misses(), vec![name_proof(SILENT_SLOT)]].concat();
    assert_violations!(Fixture::build(&list_true_misses(), &slashed), double_slash: 1);
}

#[test]
fn second_history_or_certificate_is_conflicting_verdicts() {
    let mut fork = Fixture::build_with_extra_miss(name_proof(LATE_SLOT)).history;
    let mut fixture = Fixture::build_valid();
    fixture.history.ledger.versions.push((fork.ledger.versions.remove(0).0, vec![ValidatorId(2)]));
    assert_violations!(fixture, conflicting_verdicts: 1);
    fixture.history.samples.certificates.extend(fork.samples.certificates.pop_first());
    assert_violations!(fixture, conflicting_verdicts: 2);
}

#[test]
fn certificates_after_the_history_conflict_only_with_each_other() {
    let mut fixture = Fixture::build_valid();
    for (round, expected_count) in [(700, 0), (701, 1)] {
        let checkpoint =
            Checkpoint { index: CheckpointIndex(3), round: Round(round), ..Checkpoint::default() };
        let certificate = fixture.certify_checkpoint(checkpoint).certificate;
        fixture.history.samples.certificates.insert(certificate.digest, certificate);
        assert_violations!(fixture, conflicting_verdicts: expected_count);
    }
}

#[test]
fn counted_proof_that_was_called_too_late_is_conflicting_verdicts() {
    let mut fixture = Fixture::build_valid();
    fixture.history.obligations.add_flags(name_proof(LATE_SLOT), Flags::TOO_LATE);
    assert_violations!(fixture, conflicting_verdicts: 1);
}

#[test]
fn wrong_signer_or_uncommitted_slash_is_invalid_certificate() {
    let mut fixture = Fixture::build_valid();
    fixture.history.samples.certificates.values_mut().next().unwrap().signers =
        Bitmap(vec![0b1011]);
    assert_violations!(fixture, invalid_certificate: 1);
    fixture.history.ledger.versions[0].0.slashes[0].checkpoint = CheckpointIndex(2);
    assert_violations!(fixture, invalid_certificate: 2);
}

#[test]
fn lag_of_eleven_rounds_is_late_certificate_unless_a_fault_exempts_it() {
    let mut fixture = Fixture::build_valid();
    fixture.set_closing_lag(11);
    fixture
        .history
        .faults
        .no_quorum_spans
        .push(RoundSpan { first: Round(1), last: DEADLINE_ROUND - 1 });
    assert_violations!(fixture, late_certificate: 1);

    fixture.history.faults.disruption_spans.push(RoundSpan { first: Round(1), last: Round::MAX });
    assert_violations!(fixture);
    fixture.set_closing_lag(13);
    assert_violations!(fixture, late_certificate: 1);

    fixture.history.faults.no_quorum_spans[0].last = DEADLINE_ROUND;
    assert_violations!(fixture);
}

#[test]
fn fault_that_begins_after_ten_rounds_does_not_exempt_a_late_certificate() {
    let mut fixture = Fixture::build_valid();
    fixture.set_closing_lag(12);
    let span = RoundSpan { first: DEADLINE_ROUND + 11, last: Round::MAX };
    fixture.history.faults.no_quorum_spans.push(span);
    fixture.history.faults.disruption_spans.push(span);
    assert_violations!(fixture, late_certificate: 1);
}

#[test]
fn honest_receipt_for_an_invalid_submission_is_cheater_escaped() {
    let mut fixture = Fixture::build_valid();
    fixture.history.measurements.counts.invalid_receipted = 1;
    assert_violations!(fixture, cheater_escaped: 1);
}

#[test]
fn conflicting_blocks_are_honest_equivocation_unless_the_author_is_byzantine() {
    let mut fixture = Fixture::build_valid();
    fixture.history.samples.equivocators.extend([ValidatorId(2), ValidatorId(3)]);
    fixture.history.faults.byzantine_validators.insert(ValidatorId(3));
    assert_violations!(fixture, honest_equivocation: 1);
}

#[test]
fn wrong_collateral_is_balance_mismatch() {
    let mut fixture = Fixture::build_valid();
    fixture.history.ledger.balances[1].collateral += Amount(1);
    assert_violations!(fixture, balance_mismatch: 1);
}

#[test]
fn lagging_validator_is_never_caught_up() {
    let mut fixture = Fixture::build_valid();
    fixture.history.ledger.lagging_validators.push(ValidatorId(3));
    assert_violations!(fixture, never_caught_up: 1);
}

#[test]
fn incomplete_history_does_not_pass() {
    let removals: [fn(&mut History); 4] = [
        |history| history.ledger.versions.clear(),
        |history| history.ledger.balances.clear(),
        |history| history.samples.timings.clear(),
        |history| history.obligations.add_flags(name_response(2), Flags::ON_TIME),
    ];
    for remove_evidence in removals {
        let mut fixture = Fixture::build_valid();
        remove_evidence(&mut fixture.history);
        let report = fixture.evaluate_history().report;
        assert_eq!((report.passed, report.errors.len()), (false, 1));
    }
}

#[test]
fn history_files_merge_only_when_every_shard_is_present() {
    let mut fixture = Fixture::build_with_extra_miss(name_proof(LATE_SLOT));
    let directory = tempfile::tempdir().unwrap();
    let shards = [1, 0].map(|index| {
        let mut history =
            History { shard: Shard { region: None, index, count: 2 }, ..fixture.history.clone() };
        if index == 1 {
            history.obligations.add_flags(name_proof(LATE_SLOT), Flags::RECEIPTED);
        }
        history
            .measurements
            .commit
            .record_latency(Some(std::time::Duration::from_millis(index as u64)));
        let path = directory.path().join(index.to_string());
        history.write_file(&path).unwrap();
        History::read_file(&path).unwrap()
    });
    assert!(History::merge_shards(shards[1..].to_vec(), &fixture.scenario).is_err());
    assert!(History::merge_shards(shards.to_vec(), &Scenario::new(Workload::default())).is_err());
    fixture.history = History::merge_shards(shards.to_vec(), &fixture.scenario).unwrap();
    assert_violations!(fixture, receipted_but_slashed: 1);
    let commit_latency = fixture.evaluate_history().report.load.commit_latency_ms;
    assert_eq!((commit_latency.count, commit_latency.max), (2, 1.0));
}

#[test]
fn corrupt_history_file_is_refused_or_unchanged() {
    let (history, file) = (Fixture::build_valid().history, tempfile::NamedTempFile::new().unwrap());
    history.write_file(file.path()).unwrap();
    let bytes = std::fs::read(file.path()).unwrap();
    proptest!(|(index in 0..bytes.len(), mask in 1..=u8::MAX)| {
        let mut corrupt = bytes.clone();
        corrupt[index] ^= mask;
        std::fs::write(file.path(), corrupt).unwrap();
        if let Ok(decoded) = History::read_file(file.path()) {
            prop_assert!(encode(&decoded) == encode(&history));
        }
    });
}
