//! What certified receipts, plain receipts and statuses confirm.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::*;

use super::chain_model::{build_receipt_answer, build_streamed_opening};
use super::scripted::*;
use crate::policy::{Answer, Route, Session, SessionEvent};

const DEADLINE_ROUND: Round = Round(PERIOD_ROUNDS);

fn build_terms(seed_byte: u8) -> OpenChallenge {
    OpenChallenge {
        challenge: ChallengeId(0),
        slot: SlotId(0),
        seed: Digest([seed_byte; 32]),
        earliest_deadline_round: FIRST_ROUND + 300,
        opening: None,
        timing: Some(ChallengeTiming { seeded_round: Some(FIRST_ROUND - 1), announcement: None }),
        extent_index: None,
    }
}

fn stream_challenge(script: &mut Script, terms: OpenChallenge) {
    let streamed = build_streamed_opening(terms);
    script.update_session(|session, context| session.handle_streamed_opening(context, &streamed));
}

#[test]
fn certified_receipt_confirms_only_what_it_covers() {
    // The period was opened by the leader of round 10.
    for (round, due_round, is_valid, expected_count) in [
        (Round(11), DEADLINE_ROUND, true, 1),
        (Round(10), DEADLINE_ROUND, true, 0),
        (Round(11), DEADLINE_ROUND + 1, true, 0),
        (Round(11), Round(0), true, 0),
        (Round(11), DEADLINE_ROUND, false, 0),
    ] {
        let mut script = Script::new(0, 1);
        script.builds_invalid_evidence = !is_valid;
        let attempt = script.request_proofs(0..1).remove(0);
        script.answer(&attempt, Some((round, due_round)), 0);
        assert_eq!(script.count_confirmations(), expected_count, "{round} {due_round} {is_valid}");
        assert_eq!(script.attempts.len(), 1 - expected_count);
    }
}

#[test]
fn certified_receipt_of_an_earlier_epoch_confirms_nothing() {
    let mut script = Script::new(0, 1);
    let mut checkpoint = build_checkpoint(FIRST_ROUND + 10);
    checkpoint.extension.as_mut().unwrap().epoch = EpochIndex(1);
    script.serve_status(&checkpoint);
    let attempt = script.request_proofs(0..1).remove(0);
    script.certify_attempt(&attempt, 0);
    assert_eq!(script.count_confirmations(), 0);
}

#[test]
fn plain_receipt_that_a_later_status_contradicts_goes_to_a_third_of_stake() {
    // So close to the deadline, an honest validator gives only a plain receipt.
    let (mut script, start_round) = (Script::new(0, 1), DEADLINE_ROUND - 50);
    script.now += ROUND_INTERVAL * (start_round - FIRST_ROUND) as u32;
    script.serve_status(&build_checkpoint(start_round));
    let attempt = script.request_proofs(0..1).remove(0);
    script.answer(&attempt, None, 0);
    script.advance_time(Duration::from_millis(500));
    script.serve_status(&build_checkpoint(start_round + 10));
    assert_eq!(script.attempts.len(), 0, "the status may predate the commit");
    script.advance_time(Duration::from_millis(1500));
    script.serve_status(&build_checkpoint(script.get_round()));
    let mut recipients = collect_validators(&script.attempts);
    recipients.insert(attempt.validator);
    assert!(script.view.exceeds_one_third(recipients));
}

/// The censor serves one more old checkpoint every 15 s, and no status.
#[test]
fn late_certificates_do_not_postpone_the_fallback() {
    let find_fallback_round = |commit_time_step_ms: Option<u64>| {
        let mut script = Script::new(0, 1);
        let attempt = script.request_proofs(0..1).remove(0);
        script.answer(&attempt, None, 0);
        let mut late = build_checkpoint(FIRST_ROUND);
        // The fallback begins with a poll of every validator.
        while std::mem::take(&mut script.load_sources).len() < VALIDATOR_COUNT {
            script.advance_time(ROUND_INTERVAL);
            if let Some(step_ms) = commit_time_step_ms.filter(|_| script.get_round() % 150 == 0) {
                let commit_time_ms = late.commit_time_ms + step_ms;
                late = Checkpoint { commit_time_ms, ..build_checkpoint(late.round + 10) };
                script.view.clock.complete_sync(script.now);
                script.view.observe_checkpoint(script.now, &late);
            }
        }
        let fallback_round = script.get_round();
        // The next poll finds the deadline near.
        script.advance_time(ROUND_INTERVAL * 9);
        script.serve_load_tables(|_| 0);
        let mut recipients = collect_validators(&script.attempts);
        recipients.insert(attempt.validator);
        assert_eq!(recipients.len(), VALIDATOR_COUNT);
        fallback_round
    };
    assert_eq!([None, Some(1000), Some(0)].map(find_fallback_round), [DEADLINE_ROUND - 60; 3]);
}

#[test]
fn stream_reaches_an_honest_validator_without_certificates() {
    let mut script = Script::new(0, 1);
    script.advance_time(6 * script.view.timing.poll_interval);
    assert!(script.view.exceeds_one_third(BTreeSet::from_iter(script.stream_sources)));
}

#[test]
fn response_with_plain_receipts_reaches_an_honest_validator_without_certificates() {
    let mut script = Script::new(0, 1);
    stream_challenge(&mut script, build_terms(1));
    let mut recipients = BTreeSet::new();
    // Honest validators must admit it by this round.
    while script.get_round() < FIRST_ROUND + 300 - 21 {
        script.serve_load_tables(|_| 0);
        for attempt in script.take_attempts() {
            script.answer(&attempt, None, 0);
            recipients.insert(attempt.validator);
        }
        script.advance_time(ROUND_INTERVAL);
    }
    assert!(script.view.exceeds_one_third(recipients));
}

/// Slot 0 has counted, slot 1 has a certified receipt, and slot 2 has no answer. Then the chain
/// continues without any of them.
#[test]
fn session_proves_again_whatever_a_recovery_has_lost() {
    let lost = build_checkpoint(Round(2500));
    for mut recovered in [
        build_checkpoint(Round(500)),
        build_checkpoint(Round(2400)),
        build_checkpoint(Round(2600)),
        Checkpoint { period_seed: Digest([9; 32]), ..lost.clone() },
    ] {
        let session = Session::new(Route::new(None, 0), true);
        let mut script = Script::with_session(session, 3);
        script.take_attempts();
        script.serve_status(&lost);
        let attempts = script.take_attempts();
        for attempt in &attempts[..2] {
            script.answer(attempt, Some((lost.round, lost.round + 64)), 0);
        }
        script.status.proved.insert(0);
        script.serve_status(&build_checkpoint(lost.round + 10));

        script.now += Duration::from_secs(60);
        script.status.proved = Bitmap::new(3);
        recovered.extension.as_mut().unwrap().identity = Some(build_identity(1));
        script.serve_status(&recovered);
        script.advance_time(Duration::from_secs(1));
        script.serve_load_tables(|_| 0);
        // A validator that serves the abandoned history changes nothing.
        script.serve_status(&build_checkpoint(lost.round + 20));

        let statements = script.attempts.iter().map(|attempt| attempt.batch.jobs[0].statement);
        let sent = statements.map(|statement| (statement.obligation, statement.seed));
        let Checkpoint { period, period_seed, .. } = recovered;
        let expected =
            (0..3).map(|slot| (Obligation::Proof { slot: SlotId(slot), period }, period_seed));
        assert_eq!(sent.collect::<BTreeSet<_>>(), expected.collect(), "{}", recovered.round);
        let opened = script.events.iter().rev().find_map(|event| match event {
            SessionEvent::PeriodOpened { period, .. } => Some(*period),
            _ => None,
        });
        assert_eq!(opened, Some(period));

        // The promises of the abandoned incarnation confirm nothing, whatever their epoch.
        let confirmed_count = script.count_confirmations();
        for (generation, attempt) in [0, 2, 1].into_iter().zip(script.take_attempts()) {
            let mut answer =
                build_receipt_answer(&attempt.batch, Some((recovered.round, recovered.round + 64)));
            let certified = Arc::make_mut(answer.certified.as_mut().unwrap());
            let identity = build_identity(generation);
            certified.certified_receipt.header.epoch = FragmentEpoch::V5 { identity };
            script.update_session(|session, context| {
                session.handle_answer(context, &attempt, answer)
            });
            let expected = confirmed_count + usize::from(generation == 1);
            assert_eq!(script.count_confirmations(), expected, "generation {generation}");
        }
    }
}

/// The answer to the first send is lost, and validators prune the challenge before the next one.
#[test]
fn verdict_decides_a_response_that_validators_call_too_late() {
    let obligation = Obligation::Response { challenge: ChallengeId(0) };
    for (verdict, expected_counts) in [(Verdict::Answered, (1, 0)), (Verdict::Missing, (0, 1))] {
        let mut script = Script::new(0, 1);
        stream_challenge(&mut script, build_terms(1));
        reject_attempts_as_too_late(&mut script);
        script.update_session(|session, context| {
            session.handle_verdicts(context, vec![(obligation, verdict)]);
        });
        reject_attempts_as_too_late(&mut script);
        let is_too_late = |event: &&SessionEvent| matches!(event, SessionEvent::TooLate { .. });
        let too_late_count = script.events.iter().filter(is_too_late).count();
        assert_eq!((script.count_confirmations(), too_late_count), expected_counts, "{verdict:?}");
    }
}

fn reject_attempts_as_too_late(script: &mut Script) {
    for _ in 0..20 {
        for attempt in script.take_attempts() {
            let answer = Answer::from_rejection(api::Rejection::TooLate, 1);
            script.update_session(|session, context| {
                session.handle_answer(context, &attempt, answer);
            });
        }
        script.advance_time(ROUND_INTERVAL);
    }
}
