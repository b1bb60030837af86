//! When a sampled provider sends heartbeats. The timeout is 4 s.

use std::time::Duration;

use proofledger_types::*;

use super::chain_model::build_streamed_opening;
use super::scripted::*;
use crate::policy::*;

const TIMEOUT: Duration = Duration::from_secs(4);

fn start_sampled_session() -> Script {
    let mut script = Script::new(0, 3);
    assert!(!needs_heartbeat(&script));
    script.status.is_heartbeat_required = true;
    advance_with_statuses(&mut script, Duration::from_secs(1));
    script.status_sources.clear();
    assert!(needs_heartbeat(&script));
    script
}

fn needs_heartbeat(script: &Script) -> bool {
    script.session.needs_heartbeat(Context { now: script.now, view: &script.view })
}

fn advance_with_statuses(script: &mut Script, duration: Duration) {
    for _ in 0..duration.as_secs() {
        script.advance_time(Duration::from_secs(1));
        script.serve_status(&build_checkpoint(script.get_round()));
    }
}

fn stream_challenge(script: &mut Script) -> Attempt {
    let terms = OpenChallenge {
        challenge: ChallengeId(0),
        slot: SlotId(0),
        seed: Digest([1; 32]),
        earliest_deadline_round: script.get_round() + 300,
        opening: None,
        timing: None,
        extent_index: None,
    };
    let streamed = build_streamed_opening(terms);
    script.update_session(|session, context| session.handle_streamed_opening(context, &streamed));
    script.take_attempts().remove(0)
}

#[test]
fn heartbeats_stop_while_polls_find_no_newer_status() {
    for is_answered in [false, true] {
        let mut script = start_sampled_session();
        let last_checkpoint = build_checkpoint(script.get_round());
        while script.status_sources.is_empty() {
            assert!(needs_heartbeat(&script));
            script.advance_time(ROUND_INTERVAL);
        }
        for expected in [true, false] {
            script.advance_time(TIMEOUT * 3 / 4);
            if is_answered {
                script.view.clock.complete_sync(script.now);
                script.serve_status(&last_checkpoint);
            }
            assert_eq!(needs_heartbeat(&script), expected, "is_answered: {is_answered}");
        }
        advance_with_statuses(&mut script, Duration::from_secs(1));
        assert!(needs_heartbeat(&script));
    }
}

/// The answer is current, so the next regular poll would come after the timeout.
#[test]
fn poll_that_finds_the_same_current_status_is_repeated_within_the_timeout() {
    let mut script = start_sampled_session();
    while script.status_sources.is_empty() {
        script.advance_time(ROUND_INTERVAL);
    }
    script.view.clock.complete_sync(script.now);
    script.serve_status(&build_checkpoint(FIRST_ROUND + 10));
    script.status_sources.clear();
    script.advance_time(TIMEOUT * 3 / 4);
    assert!(!script.status_sources.is_empty());
}

#[test]
fn heartbeats_stop_while_a_response_has_no_receipt() {
    let mut script = start_sampled_session();
    let attempt = stream_challenge(&mut script);
    script.advance_time(TIMEOUT - Duration::from_secs(1));
    assert!(needs_heartbeat(&script));
    script.advance_time(Duration::from_secs(1));
    assert!(!needs_heartbeat(&script));
    script.answer(&attempt, None, 0);
    assert!(needs_heartbeat(&script));
}

#[test]
fn proof_without_a_receipt_stops_heartbeats_only_in_the_last_quarter() {
    let mut script = start_sampled_session();
    script.request_proofs(0..1);
    while script.get_round() < PERIOD_ROUNDS * 3 / 4 + 20 {
        advance_with_statuses(&mut script, Duration::from_secs(1));
        assert!(needs_heartbeat(&script), "round {}", script.get_round());
    }
    advance_with_statuses(&mut script, TIMEOUT);
    assert!(!needs_heartbeat(&script));
    script.status.proved.insert(0);
    advance_with_statuses(&mut script, Duration::from_secs(1));
    assert!(needs_heartbeat(&script), "the proof has counted");
}

#[test]
fn every_validator_gets_heartbeats_with_one_open_request() {
    let (mut script, mut schedule) = (start_sampled_session(), HeartbeatSchedule::default());
    script.view.set_failing(ValidatorId(3), true);
    let context = Context { now: script.now, view: &script.view };
    assert_eq!(schedule.start_round(context, 0), []);
    assert_eq!(schedule.start_round(context, 1).len(), VALIDATOR_COUNT);
    assert_eq!(schedule.due_at(), script.now + TIMEOUT / 2);
    schedule.handle_answer(ValidatorId(3));
    assert_eq!(schedule.start_round(context, 1), [ValidatorId(3)]);
}
