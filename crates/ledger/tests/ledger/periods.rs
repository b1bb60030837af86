//! Proofs, deadlines, checkpoints and void periods.

use std::io::Cursor;

use proofledger_ledger::ItemCheck;
use proofledger_types::api::Rejection;
use proofledger_types::*;

use crate::harness::*;
use crate::version_1::start_in_version;

fn is_void(harness: &Harness, period: Period) -> bool {
    harness.find_closing_record(period).checkpoint.closed_period.unwrap().is_void
}

#[test]
fn closing_commit_counts_and_the_next_does_not() {
    for (closing_round, next_deadline) in [(100, 200), (101, 200), (150, 151 + 68)] {
        let mut harness = Harness::start_announced();
        let [early, last, late] = [0, 1, 2].map(|slot| [harness.build_proofs(&[slot])]);
        harness.commit_bodies(Round(99), &early);
        assert_eq!(
            harness.check_item(&last[0]),
            ItemCheck::Admissible { deadline_round: Round(100) }
        );
        harness.commit_bodies(Round(closing_round), &last);
        harness.commit_bodies(Round(closing_round + 1), &late);

        assert_eq!(harness.list_missing_slots(0), [2]);
        assert_eq!(harness.check_item(&last[0]), COUNTED);
        harness.assert_rejected(&late[0], Rejection::TooLate);
        let status = harness.get_status();
        assert_eq!(
            (status.period, status.deadline_round, status.proved_count),
            (1, Round(next_deadline), 0)
        );
    }
}

#[test]
fn invalid_proofs_are_rejected_with_their_cause_and_never_count() {
    let mut harness = Harness::default();
    let valid = harness.build_proofs(&[0]);
    let SubmissionBody::Proofs { provider, proofs, .. } = valid.clone() else { unreachable!() };
    let cases = [
        (forge_evidence(valid.clone()), Rejection::InvalidEvidence),
        (replace_provider(valid, 1), Rejection::WrongProvider),
        (harness.build_proofs(&[3]), Rejection::UnknownSlot),
        (harness.build_proofs(&[0; MAX_PROOFS_PER_SUBMISSION + 1]), Rejection::InvalidProofCount),
        (
            SubmissionBody::Proofs { provider, period: 0, proofs: vec![] },
            Rejection::InvalidProofCount,
        ),
        (SubmissionBody::Proofs { provider, period: 1, proofs }, Rejection::FuturePeriod),
    ];
    for (body, reason) in &cases {
        harness.assert_rejected(body, *reason);
    }
    harness.settle_period(&cases.map(|(body, _)| body));
    assert_eq!(harness.list_missing_slots(0), [0, 1, 2]);
}

#[test]
fn forged_token_does_not_void_its_batch_and_duplicates_count_once() {
    let mut harness = Harness::default();
    let batch = forge_evidence(harness.build_proofs(&[0, 2, 2]));
    harness.commit_bodies(Round(1), &[batch.clone(), batch]);
    assert_eq!(harness.get_status().proved_count, 1);
    harness
        .assert_rejected(&forge_evidence(harness.build_proofs(&[2])), Rejection::InvalidEvidence);
    harness.settle_period(&[]);
    assert_eq!(harness.list_missing_slots(0), [0, 1]);
}

#[test]
fn version_1_period_is_void_if_announced_with_less_than_a_quarter_left() {
    for (announcement_round, expected_void) in [(175, false), (176, true), (200, true)] {
        let mut harness = start_in_version(1, build_parameters(), [7, 1, 1, 1], build_registry());
        harness.commit_bodies(Round(100), &[]);
        // Checkpoint 9 precedes the opening of period 1, so it announces nothing.
        harness.commit_certificate(Round(101), CheckpointIndex(9));
        harness.commit_certificate(Round(announcement_round), CheckpointIndex(10));
        harness.commit_bodies(Round(201), &[]);
        assert_eq!(is_void(&harness, 1), expected_void);
        assert_eq!(harness.list_missing_slots(1).is_empty(), expected_void);
    }
}

#[test]
fn version_1_commit_emits_every_crossed_checkpoint_and_voids_the_unannounced_periods() {
    let parameters = Parameters { checkpoint_interval_rounds: 60, ..build_parameters() };
    let mut harness = start_in_version(1, parameters, [7, 1, 1, 1], build_registry());
    harness.commit_bodies(Round(310), &[harness.build_proofs(&[1])]);

    let rounds: Vec<_> = harness.records.iter().map(|record| record.checkpoint.round).collect();
    assert_eq!(rounds, [60, 100, 120, 180, 200, 240, 300]);
    let mut previous_digest = harness.chain.id();
    for (CheckpointRecord { checkpoint, .. }, index) in harness.records.iter().zip(1..) {
        assert_eq!(
            (checkpoint.index, checkpoint.previous_digest),
            (CheckpointIndex(index), previous_digest)
        );
        assert_eq!(
            (checkpoint.commit_index, checkpoint.commit_round),
            (CommitIndex(1), Round(310))
        );
        previous_digest = checkpoint.compute_digest();
    }
    assert_eq!([0, 1, 2].map(|period| is_void(&harness, period)), [false, true, true]);
    harness.commit_certificate(Round(360), CheckpointIndex(7));
    assert_eq!(harness.list_slashes(), [(0, 0, 0), (2, 0, 0)]);
}

#[test]
fn merkle_scheme_counts_only_openings_of_the_committed_file() {
    let (file, overwritten_file) = (vec![1; 50_000], vec![2; 50_000]);
    let (outboard, root) = bao::encode::outboard(&file);
    let content = SlotContent { commitment: root.into(), size_bytes: 50_000 };
    let provider = ProviderId(0);
    let registry =
        Registry { slots: vec![SlotRecord { provider, content }; 3], ..build_registry() };
    let parameters = Parameters { proof_scheme: ProofScheme::Merkle, ..build_parameters() };
    let mut harness = Harness::new(parameters.clone(), registry);
    let open_file = |statement: Statement, file: &[u8]| {
        statement.open_chunks(&parameters, Cursor::new(file), Cursor::new(&outboard)).unwrap()
    };
    let proofs = [0, 1, 2].map(SlotId).map(|slot| {
        let obligation = Obligation::Proof { slot, period: 0 };
        let statement =
            Statement::new(obligation, harness.chain.id(), content, ProofScheme::Merkle);
        let evidence = match slot.0 {
            0 => open_file(statement, &file),
            1 => open_file(statement, &overwritten_file),
            _ => Evidence::Token(statement.compute_token()),
        };
        SlotProof { slot, evidence }
    });
    harness.commit_bodies(Round(1), &[build_challenge(0, 0, Round(5))]);
    harness.commit_each_round(Round(12));
    let challenge = ChallengeId(0);
    let terms = harness.read_ledger().get_challenge(challenge).unwrap().terms;
    let evidence = open_file(terms.to_statement(content, ProofScheme::Merkle), &file);
    let response = SubmissionBody::Response { provider, challenge, evidence };
    let proofs = SubmissionBody::Proofs { provider, period: 0, proofs: proofs.into() };
    harness.settle_period(&[proofs, response.clone()]);
    assert_eq!(harness.list_missing_slots(0), [1, 2]);
    assert_eq!(harness.check_item(&response), COUNTED);
}
