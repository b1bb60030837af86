//! The choice of validator, the windows and the fallback.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use proofledger_types::api::Rejection;
use proofledger_types::{Round, SlotId, ValidatorId};

use super::scripted::*;
use crate::policy::{Answer, Attempt};
use crate::submit_queue::Outgoing;
use crate::{Client, ClientConfig};

/// The longest wait for the first timeout of a single submission.
const TIMEOUT: Duration = Duration::from_millis(370);
const NEARBY: [ValidatorId; 3] = [ValidatorId(0), ValidatorId(1), ValidatorId(2)];

#[test]
fn small_sessions_spread_over_the_nearby_validators_and_each_keeps_its_choice() {
    let choose_validator = |salt| {
        let mut script = Script::new(salt, 10);
        let attempts = (0..10).map(|slot| {
            let attempt = script.request_proofs(slot..slot + 1).remove(0);
            script.certify_attempt(&attempt, 0);
            attempt
        });
        let validators = collect_validators(&attempts.collect::<Vec<_>>());
        assert_eq!(validators, BTreeSet::from_iter(script.stream_sources));
        assert_eq!(validators.len(), 1);
        validators
    };
    assert_eq!((0..30).flat_map(choose_validator).collect::<BTreeSet<_>>(), NEARBY.into());
}

#[test]
fn burst_fills_the_nearby_windows_then_the_others_and_then_waits() {
    let mut script = Script::new(0, 200);
    script.session.assume_fast_uplink();
    assert_eq!(collect_validators(&script.request_proofs(0..20)), NEARBY.into());
    let attempts = script.request_proofs(20..200);
    // Eight submissions of 4,000 bytes fit in each window.
    assert_eq!(20 + attempts.len(), 8 * VALIDATOR_COUNT);
    script.advance_time(Duration::from_millis(310));
    script.certify_attempt(&attempts[0], 0);
    let released = script.take_attempts();
    assert_eq!(released.len(), 2, "the window grows by the bytes of the receipt");
    assert!(released.iter().all(|attempt| attempt.is_delayed) && !attempts[0].is_delayed);
}

#[test]
fn saturated_validators_shrink_their_windows_to_one_submission() {
    let mut script = Script::new(0, 1000);
    let mut attempts = script.request_proofs(0..1000);
    for _ in 0..10 {
        script.serve_load_tables(|_| 1000);
        attempts.iter().for_each(|attempt| script.certify_attempt(attempt, 1000));
        attempts = script.take_attempts();
    }
    assert_eq!(attempts.len(), 1);
}

#[test]
fn session_leaves_a_validator_with_a_queue_and_returns_later() {
    let mut script = Script::new(0, 3);
    let first = script.request_proofs(0..1).remove(0);
    script.certify_attempt(&first, 60);
    let second = script.request_proofs(1..2).remove(0);
    script.certify_attempt(&second, 0);
    assert_ne!(second.validator, first.validator);
    script.advance_time(Duration::from_secs(10));
    assert_eq!(script.request_proofs(2..3)[0].validator, first.validator);
}

#[test]
fn slow_link_limits_the_bytes_in_flight_and_causes_no_copies() {
    // Each 20,000 bytes take 200 ms, and the link serves the requests in order.
    let mut script = Script::new(0, 200);
    script.batch_bytes = 20_000;
    let mut in_flight = script.request_proofs(0..200);
    let (mut send_count, mut last_length) = (0, 0);
    while !in_flight.is_empty() {
        script.advance_time(Duration::from_millis(200));
        script.serve_load_tables(|_| 0);
        script.certify_attempt(&in_flight.remove(0), 0);
        in_flight.append(&mut script.attempts);
        send_count += 1;
        last_length = if send_count == 150 { in_flight.len() } else { last_length };
    }
    assert_eq!(script.count_confirmations(), 200);
    assert!(send_count <= 220 && last_length <= 8, "{send_count} sends, {last_length} in flight");
}

#[tokio::test]
async fn client_publishes_a_backlog_until_its_queue_is_empty() {
    let mut script = Script::new(0, 1);
    let attempt = script.request_proofs(0..1).remove(0);
    let (validator, now) = (attempt.validator, attempt.sent_at + TIMEOUT);
    let client = Client::new(script.view.chain.clone(), ClientConfig::default()).unwrap();
    let get_delay = || client.shared.view.load().get_backlog_delay(now, validator).to_duration();
    // Without a session, the attempt is dropped instead of sent.
    client.shared.enqueue_submission(validator, Outgoing::Evidence(Weak::new(), attempt));
    assert_eq!(get_delay(), TIMEOUT);
    // This runtime has one thread, and starts its tasks in order.
    tokio::spawn(async {}).await.unwrap();
    assert_eq!(get_delay(), Duration::ZERO);
}

#[test]
fn fallback_reaches_each_validator_that_reports_the_deadline_as_near() {
    let mut script = Script::new(0, 1);
    let mut attempts = script.request_proofs(0..1);
    let first_validator = attempts[0].validator;
    // Three validators report no postponement. All report an overload, so no timeout causes a copy.
    let is_early = |source: ValidatorId| source != first_validator && source.0 % 4 == 1;
    let get_deadline = |source| Round(PERIOD_ROUNDS + if is_early(source) { 0 } else { 200 });
    let mut count_recipients_at = |round| {
        while script.get_round() < Round(round) {
            script.advance_time(ROUND_INTERVAL);
            script.serve_reports(|_| 2000, get_deadline);
        }
        attempts.append(&mut script.attempts);
        attempts.len()
    };
    let counts = [57, 47].map(|margin| count_recipients_at(PERIOD_ROUNDS - margin));
    assert_eq!(counts, [1, 4]);
    let counts = [57, 47].map(|margin| count_recipients_at(PERIOD_ROUNDS + 200 - margin));
    assert_eq!(counts, [4, VALIDATOR_COUNT]);
}

#[test]
fn urgent_evidence_goes_to_a_third_of_the_stake_unless_half_is_busy() {
    for (busy_count, expected_count) in [(12, 0), (6, 0), (5, 20 * VALIDATOR_COUNT / 3)] {
        let mut script = Script::new(0, 20);
        // No validator is fast enough for an ordinary copy.
        (script.batch_bytes, script.promise_delay) = (100, Duration::from_secs(2));
        while script.get_round() < Round(PERIOD_ROUNDS - 16) {
            script.advance_time(ROUND_INTERVAL);
        }
        assert_eq!(script.request_proofs(0..20).len(), 20);
        script.serve_tables_for(TIMEOUT + ROUND_INTERVAL / 2, |validator| {
            Some(if validator.0 < busy_count { 300 } else { 0 })
        });
        assert_eq!(script.attempts.len(), expected_count);
    }
}

#[test]
fn old_status_causes_no_copies_of_evidence_whose_deadline_has_moved() {
    let mut script = Script::new(0, 40);
    script.batch_bytes = 100;
    script.request_proofs(0..40);
    let mut serve_until = |round, delay_ms| {
        while script.get_round() < Round(round) {
            script.advance_time(ROUND_INTERVAL);
            let deadline_round = script.get_round() + 96;
            script.serve_reports(|_| delay_ms, |_| deadline_round);
        }
        script.take_attempts().len()
    };
    assert_eq!(serve_until(PERIOD_ROUNDS, 2000), 0);
    // The overload ends after the deadline of the status. Only the budget's 2 batches are copied at first.
    let copy_count = serve_until(PERIOD_ROUNDS + 40, 0);
    assert!((4 * 3..4 * VALIDATOR_COUNT).contains(&copy_count), "{copy_count} copies");
}

#[test]
fn counted_evidence_that_lacks_a_receipt_is_sent_last() {
    let mut script = Script::new(0, 40);
    script.session.assume_fast_uplink();
    let mut attempts = script.request_proofs(0..40);
    let get_slot = |attempt: &Attempt| attempt.batch.jobs[0].slot;
    // Failing validators get one submission at a time, so most retries stay queued.
    for validator in script.view.committee().iter_validators().collect::<Vec<_>>() {
        script.view.set_failing(validator, true);
    }
    for attempt in std::mem::take(&mut attempts) {
        let answer = Answer::from_rejection(Rejection::NotReady, 1);
        script.update_session(|session, context| session.handle_answer(context, &attempt, answer));
    }
    script.advance_time(ROUND_INTERVAL);
    let attempts = script.take_attempts();
    let is_queued = |slot: &SlotId| attempts.iter().all(|attempt| get_slot(attempt) != *slot);
    let open_slot = (0..40).map(SlotId).rfind(is_queued).unwrap();
    (0..40)
        .filter(|&index| index != open_slot.0)
        .for_each(|index| _ = script.status.proved.insert(index as usize));
    script.serve_status(&build_checkpoint(script.get_round() + 10));
    script.answer(&attempts[0], None, 0);
    assert_eq!(get_slot(&script.attempts[0]), open_slot);
}

#[test]
fn attempt_that_waits_in_the_host_becomes_delayed() {
    let mut script = Script::new(0, 1);
    let attempt = script.request_proofs(0..1).remove(0);
    let is_delayed = |ms| attempt.is_delayed_at(script.now + Duration::from_millis(ms));
    assert_eq!([299, 300].map(is_delayed), [false, true]);
}

#[test]
fn refusals_of_the_whole_network_leave_one_batch_in_flight() {
    let mut script = Script::new(0, 50);
    let mut attempts = script.request_proofs(0..50);
    let mut late_send_count = 0;
    for step in 0..600 {
        late_send_count += if step >= 300 { attempts.len() } else { 0 };
        for attempt in attempts {
            let answer = Answer::from_rejection(Rejection::NotReady, 1);
            script.update_session(|session, context| {
                session.handle_answer(context, &attempt, answer)
            });
        }
        script.advance_time(ROUND_INTERVAL);
        attempts = script.take_attempts();
    }
    // With all 50 batches in flight, the longest backoff would give 200.
    assert!((1..=60).contains(&late_send_count), "{late_send_count} sends in 30 s");
}

/// Each validator that gets the proof is silent, or gives `rejection` just before the send's timeout.
/// Load tables report `false_delay_ms` for every validator, unless more than 1/3 of stake is asked.
fn check_time_of_wide_send(rejection: Option<Rejection>, false_delay_ms: u64) {
    const STEP: Duration = Duration::from_millis(10);
    for lead_time in (1..200).map(|step_count| STEP * step_count) {
        let mut script = Script::new(0, 1);
        script.now += ROUND_INTERVAL * 860;
        script.serve_status(&build_checkpoint(script.get_round()));
        // The session's estimate is 4 rounds ahead of the checkpoint.
        let urgent_at = script.now + ROUND_INTERVAL * 20;
        script.advance_time(urgent_at - lead_time - script.now);
        script.load_sources.push(NEARBY[0]);
        script.serve_load_tables(|_| false_delay_ms);
        let (mut attempts, mut answer_count) = (script.request_proofs(0..1), 0);
        while collect_validators(&attempts).len() <= VALIDATOR_COUNT / 3 {
            assert!(script.now < urgent_at + TIMEOUT, "{rejection:?}, lead_time={lead_time:?}");
            script.advance_time(STEP);
            while let Some((reason, attempt)) = rejection.zip(attempts.get(answer_count))
                && script.now >= attempt.sent_at + Duration::from_millis(340)
            {
                let answer = Answer::from_rejection(reason, 1);
                script.update_session(|session, context| {
                    session.handle_answer(context, attempt, answer)
                });
                answer_count += 1;
            }
            let is_wide = script.load_sources.len() > VALIDATOR_COUNT / 3;
            script.serve_load_tables(|_| if is_wide { 0 } else { false_delay_ms });
            attempts.extend(script.take_attempts());
        }
    }
}

#[test]
fn slow_rejections_delay_the_wide_send_by_at_most_one_timeout() {
    for reason in [Rejection::Overloaded, Rejection::FuturePeriod, Rejection::InvalidEvidence] {
        check_time_of_wide_send(Some(reason), 0);
    }
}

#[test]
fn false_table_and_slow_refusals_delay_the_wide_send_by_at_most_one_timeout() {
    check_time_of_wide_send(Some(Rejection::Overloaded), 100);
}

#[test]
fn false_table_and_silence_delay_the_wide_send_by_at_most_one_timeout() {
    check_time_of_wide_send(None, 100);
}

#[test]
fn no_fallback_starts_while_a_quorum_reports_that_rounds_stand_still() {
    let mut script = Script::new(0, 1);
    script.request_proofs(0..1);
    for _ in 0..200 {
        script.view.clock.record_quorum_round(script.now, FIRST_ROUND);
        script.advance_time(Duration::from_millis(500));
        script.serve_load_tables(|_| 2000);
    }
    assert_eq!(script.attempts.len(), 0);
}
