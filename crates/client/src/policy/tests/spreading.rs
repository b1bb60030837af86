//! When automatic proofs start. A period has 1,000 rounds of 100 ms, and period 1 opens at round 1,010.

use std::time::Duration;

use proofledger_types::*;

use super::scripted::*;
use crate::policy::*;

/// Its offset is 98% of the window.
const LATE_PROVIDER: ProviderId = ProviderId(21);
const OPENED_ROUND: Round = Round(PERIOD_ROUNDS + 10);

/// Returns a session with three proofs of period 0 in flight.
fn start_session(provider: ProviderId) -> (Script, Vec<Attempt>) {
    let mut session = Session::new(Route::new(None, 0), true);
    session.set_spreading(true);
    let mut script = Script::with_session(session, 3);
    script.status.provider = provider;
    let attempts = script.take_attempts();
    assert_eq!(attempts.len(), 3, "the first period starts at once");
    (script, attempts)
}

fn prove_first_period(provider: ProviderId, duration: Duration) -> Script {
    let (mut script, attempts) = start_session(provider);
    script.now += duration;
    attempts.iter().for_each(|attempt| script.certify_attempt(attempt, 0));
    assert_eq!(script.count_confirmations(), 3);
    script
}

fn open_next_period(script: &mut Script) {
    script.now = START_TIME + ROUND_INTERVAL * (OPENED_ROUND - FIRST_ROUND) as u32;
    script.build_count = 0;
    script.serve_status(&build_checkpoint(OPENED_ROUND));
}

/// No further status arrives, so the session has to start by its own clock.
fn find_start_round(script: &mut Script) -> Round {
    open_next_period(script);
    while script.build_count == 0 {
        assert!(script.get_round() < 2 * PERIOD_ROUNDS);
        script.advance_time(ROUND_INTERVAL);
    }
    assert_eq!(script.build_count, 3);
    script.get_round()
}

#[test]
fn providers_start_evenly_over_the_first_half() {
    let mut counts = [0; 5];
    for provider in (0..100).map(ProviderId) {
        let round = find_start_round(&mut prove_first_period(provider, ROUND_INTERVAL));
        counts[(round.0 - PERIOD_ROUNDS) as usize / 100] += 1;
    }
    assert!(counts.iter().all(|count| (17..=23).contains(count)), "{counts:?}");
}

#[test]
fn slow_provider_keeps_four_times_its_duration_in_reserve() {
    for (seconds, expected) in [(1, 1480..1500), (20, 1180..1200), (25, 1010..1011)] {
        let mut script = prove_first_period(LATE_PROVIDER, Duration::from_secs(seconds));
        let round = find_start_round(&mut script);
        assert!(expected.contains(&round.0), "{seconds} s: round {round}");
    }
}

#[test]
fn period_starts_at_once_after_one_with_an_unconfirmed_proof() {
    let (mut script, attempts) = start_session(LATE_PROVIDER);
    attempts[..2].iter().for_each(|attempt| script.certify_attempt(attempt, 0));
    assert_eq!(find_start_round(&mut script), OPENED_ROUND);
}

#[test]
fn failure_of_the_evidence_source_and_a_planned_stop_end_the_wait() {
    let job = start_session(LATE_PROVIDER).1[0].batch.jobs[0];
    for is_failure in [false, true] {
        let mut script = prove_first_period(LATE_PROVIDER, ROUND_INTERVAL);
        open_next_period(&mut script);
        script.advance_time(Duration::from_secs(1));
        assert!(script.build_count == 0 && script.session.has_deferred_proofs());
        script.update_session(|session, context| match is_failure {
            true => session.handle_not_built(context, &job, BuildOutcome::Failed),
            false => session.set_spreading(false),
        });
        script.advance_time(ROUND_INTERVAL);
        assert!(script.build_count == 3 && script.session.has_deferred_proofs());
        script.take_attempts().iter().for_each(|attempt| script.certify_attempt(attempt, 0));
        assert!(!script.session.has_deferred_proofs());
    }
}

/// Returns a session with 64 slots, which has just started its trial of period 1, and that trial.
fn start_trial() -> (Script, Vec<Attempt>) {
    let mut session = Session::new(Route::new(None, 0), true);
    session.set_spreading(true);
    let mut script = Script::with_session(session, 64);
    script.status.provider = LATE_PROVIDER;
    script.take_attempts().iter().for_each(|attempt| script.certify_attempt(attempt, 0));
    assert_eq!(script.count_confirmations(), 64);
    open_next_period(&mut script);
    let attempts = script.take_attempts();
    (script, attempts)
}

/// The wait leaves 50 s, so a sixteenth of the proofs may take 1.6 s.
#[test]
fn slow_trial_ends_the_wait() {
    let (mut script, _) = start_trial();
    script.advance_time(Duration::from_millis(1400));
    assert_eq!(script.build_count, 4);
    script.advance_time(Duration::from_millis(300));
    assert_eq!(script.build_count, 64);
}

#[test]
fn other_proofs_wait_after_a_quick_trial() {
    let (mut script, attempts) = start_trial();
    // A receipt covers a proof only if its round follows the opening.
    script.advance_time(ROUND_INTERVAL);
    attempts.iter().for_each(|attempt| script.certify_attempt(attempt, 0));
    while script.build_count == 4 {
        script.advance_time(ROUND_INTERVAL);
    }
    assert!((1480..1500).contains(&script.get_round().0), "{}", script.get_round());
    assert_eq!(script.build_count, 64);
    script.take_attempts().iter().for_each(|attempt| script.certify_attempt(attempt, 0));
    assert!(!script.session.has_deferred_proofs());
}
