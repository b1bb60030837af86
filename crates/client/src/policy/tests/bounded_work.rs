//! What a slow link or a halted chain can make a session request.

use std::time::Duration;

use proofledger_types::*;

use super::scripted::*;
use crate::policy::status_poller::StatusPoller;
use crate::policy::{Context, Route, START_TIME, Session, SessionEvent};

fn build_terms(challenge: u64, slot: u32) -> OpenChallenge {
    OpenChallenge {
        challenge: ChallengeId(challenge),
        slot: SlotId(slot),
        seed: Digest([1; 32]),
        earliest_deadline_round: FIRST_ROUND + 310,
        opening: None,
        timing: Some(ChallengeTiming { seeded_round: Some(FIRST_ROUND), announcement: None }),
        extent_index: None,
    }
}

fn serve_open_challenges(script: &mut Script, challenges: Vec<OpenChallenge>) {
    let challenge_count = challenges.len() as u64;
    script.status.open_challenges = challenges;
    script.serve_status(&Checkpoint { challenge_count, ..build_checkpoint(script.get_round()) });
}

#[test]
fn certified_response_goes_before_proofs_whose_deadline_keeps_moving() {
    for (postponed_rounds, is_response_first) in [(0, false), (50, true)] {
        let mut script = Script::new(0, 100);
        script.now += ROUND_INTERVAL * 790;
        script.serve_status(&build_checkpoint(script.get_round()));
        script.batch_bytes = 600 << 10;
        let in_flight = script.request_proofs(0..100);
        script.now += ROUND_INTERVAL * 10;
        let mut checkpoint =
            Checkpoint { challenge_count: 1, ..build_checkpoint(script.get_round()) };
        checkpoint.extension.as_mut().unwrap().postponed_rounds = postponed_rounds;
        let earliest_deadline_round = Round(PERIOD_ROUNDS + 100);
        script.status.open_challenges =
            vec![OpenChallenge { earliest_deadline_round, ..build_terms(0, 0) }];
        script.serve_status(&checkpoint);
        assert_eq!(script.attempts.len(), usize::from(is_response_first));
        in_flight.iter().for_each(|attempt| script.certify_attempt(attempt, 0));
        let first = script.attempts[0].batch.jobs[0].statement.obligation;
        assert_eq!(matches!(first, Obligation::Response { .. }), is_response_first);
    }
}

#[test]
fn large_status_that_is_arriving_cancels_large_copies_for_a_bounded_time_and_delays_no_query() {
    let mut script = Script::new(0, 1);
    while script.status_sources.is_empty() {
        script.advance_time(ROUND_INTERVAL);
    }
    let (first, started_at) = (script.status_sources.remove(0), script.now);
    let (mut query_times, mut received) = (Vec::new(), Vec::new());
    while received.is_empty() {
        script.view.download_rates.record_bytes(script.now, first, 16 << 10);
        script.advance_time(ROUND_INTERVAL);
        for copy in std::mem::take(&mut script.status_sources) {
            query_times.push(script.now - started_at);
            script.update_session(|session, context| {
                assert!(session.needs_large_status(context, first));
                match session.needs_large_status(context, copy) {
                    true => received.push(copy),
                    false => session.handle_cancelled_status(copy),
                }
            });
        }
    }
    assert!(query_times[0] < Duration::from_secs(2), "{query_times:?}");
    let interval = script.view.timing.poll_interval;
    assert!((interval / 2..interval).contains(&(script.now - started_at)), "{query_times:?}");
}

#[test]
fn session_without_a_status_keeps_asking_validators_that_refuse() {
    let (view, route) = (Script::new(0, 1).view, &mut Route::new(None, 0));
    let (mut poller, mut now) = (StatusPoller::default(), START_TIME);
    while now < START_TIME + 8 * view.timing.poll_interval {
        let context = Context { now, view: &view };
        for validator in poller.poll_query(context, route, None).0 {
            poller.record_answer(context, route, validator, None);
        }
        let next_at = poller.poll_query(context, route, None).1;
        assert!(next_at - now <= view.timing.checkpoint_interval);
        now = next_at;
    }
}

#[test]
fn challenges_wait_for_the_owed_slots_instead_of_one_query_each() {
    let mut script = Script::with_session(Session::new(Route::new(None, 0), false), 200);
    script.withholds_owed_slots = true;
    script.status.owed_digest = Digest([7; 32]);
    script.now += Duration::from_secs(1);
    let slots = 1000..1200;
    serve_open_challenges(
        &mut script,
        (0..).zip(slots.clone()).map(|(id, slot)| build_terms(id, slot)).collect(),
    );
    script.advance_time(Duration::from_secs(3));
    assert_eq!((script.content_fetch_count, script.build_count), (4, 0));

    let content = testnet::TestnetSeed(0).derive_slot_content(SlotId(0));
    let owed_slots = slots.map(|slot| OwedSlot { slot: SlotId(slot), content }).collect();
    script.update_session(|session, context| {
        session.handle_owed_slots(context, Digest([7; 32]), Some(owed_slots));
    });
    assert_eq!((script.content_fetch_count, script.build_count), (4, 196));
}

/// Every validator answers at once with the last certificate, and no synchronization completes.
#[test]
fn status_queries_back_off_during_a_halt() {
    let mut script = Script::new(0, 1);
    let (checkpoint, status) = (build_checkpoint(FIRST_ROUND), script.status.clone());
    let mut query_counts = [0; 2];
    for query_count in &mut query_counts {
        let end = script.now + 4 * script.view.timing.poll_interval;
        while script.now < end {
            script.advance_time(ROUND_INTERVAL);
            for source in std::mem::take(&mut script.status_sources) {
                *query_count += 1;
                script.update_session(|session, context| {
                    session.handle_status(context, source, Some((&checkpoint, Some(&status))));
                });
            }
        }
    }
    // Two wide queries per poll interval.
    assert!(query_counts[1] <= 4 * 2 * (VALIDATOR_COUNT / 3 + 1), "{query_counts:?}");
}

#[test]
fn proofs_for_a_later_period_are_refused_past_64_mib() {
    let mut script = Script::new(0, 1);
    let slots = vec![SlotId(0); 16 << 20];
    for slots in [&slots[..], &slots[..3]] {
        script.update_session(|session, context| session.handle_proof_request(context, 1, slots));
    }
    let is_refusal = |event: &&_| {
        matches!(event, SessionEvent::Rejected { reason: api::Rejection::Overloaded, .. })
    };
    assert_eq!(script.events.iter().filter(is_refusal).count(), 3);
}

/// Every validator sends a large status that never completes.
#[test]
fn large_statuses_on_a_slow_link_gain_one_copy_per_transfer_interval() {
    let mut script = Script::new(0, 1);
    while script.status_sources.is_empty() {
        script.advance_time(ROUND_INTERVAL);
    }
    let (mut arriving, mut request_count) = (Vec::new(), 0);
    let end = script.now + script.view.timing.poll_interval * 5 / 4;
    while script.now < end {
        for source in std::mem::take(&mut script.status_sources) {
            request_count += 1;
            script.view.download_rates.record_bytes(script.now, source, 64 << 10);
            script.update_session(|session, context| {
                match session.needs_large_status(context, source) {
                    true => arriving.push(source),
                    false => session.handle_cancelled_status(source),
                }
            });
        }
        for &source in &arriving {
            script.view.download_rates.record_bytes(script.now, source, 16 << 10);
        }
        script.advance_time(ROUND_INTERVAL);
    }
    assert_eq!(arriving.len(), 2);
    assert!(request_count <= VALIDATOR_COUNT / 3 + 2, "{request_count} requests");
}

/// Returns the requests of a session within 2 s, in which a proof and a status check get no answer.
fn count_requests_of_slow_validators(slow_count: u16, sample_age: Duration) -> usize {
    let mut script = Script::new(0, 1);
    for validator in (0..slow_count).map(ValidatorId) {
        script.view.record_query_latency(
            script.now - sample_age,
            validator,
            Duration::from_secs(2),
        );
    }
    script.view.record_query_latency(script.now, ValidatorId(11), Duration::ZERO);
    script.request_proofs(0..1);
    script
        .update_session(|session, context| session.handle_proof_request(context, 1, &[SlotId(0)]));
    script.advance_time(Duration::from_secs(2));
    script.load_sources.len() + script.status_sources.len()
}

#[test]
fn session_slows_down_only_while_more_than_a_third_of_stake_answers_slowly() {
    let healthy_count = count_requests_of_slow_validators(0, Duration::ZERO);
    assert!(healthy_count >= 8, "{healthy_count} requests");
    assert_eq!(count_requests_of_slow_validators(4, Duration::ZERO), healthy_count);
    assert_eq!(count_requests_of_slow_validators(5, Duration::ZERO), 1);
    assert_eq!(count_requests_of_slow_validators(5, Duration::from_secs(15)), healthy_count);
}

/// Each new stream repeats the open challenges, on uplinks that are already full.
#[test]
fn known_issue_session_opens_new_streams_while_all_validators_answer_slowly() {
    let mut script = Script::new(0, 1);
    for validator in script.view.committee().iter_validators() {
        script.view.record_query_latency(script.now, validator, Duration::from_secs(3));
    }
    let source = script.stream_sources.remove(0);
    script.view.set_failing(source, true);
    script.advance_time(ROUND_INTERVAL);
    proofledger_expected_failure::expect_failure("opens a stream", || {
        assert!(script.stream_sources.is_empty(), "the session opens a stream");
    });
}
