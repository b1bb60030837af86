//! When automatic proofs are sent. A period has 1,000 rounds of 100 ms, and period 1 opens at round 1,010.

use std::time::Duration;

use proofledger_types::*;

use super::scripted::*;
use crate::policy::*;

/// Its offset is 98% of the window.
const LATE_PROVIDER: ProviderId = ProviderId(21);
const OPENED_ROUND: Round = Round(PERIOD_ROUNDS + 10);
const LARGE_MARKET: u32 = 40_000;

/// Returns a session that has seen period 1 at `round`, in a market of `provider_count` providers.
fn open_period(provider: ProviderId, provider_count: u32, slot_count: u32, round: Round) -> Script {
    let mut session = Session::new(Route::new(None, 0), true);
    session.set_spreading(true);
    let mut script = Script::with_session(session, slot_count);
    script.status.provider = provider;
    while let attempts @ [_, ..] = &script.take_attempts()[..] {
        attempts.iter().for_each(|attempt| script.certify_attempt(attempt, 0));
    }
    script.now = START_TIME + ROUND_INTERVAL * (round - FIRST_ROUND) as u32;
    script.build_count = 0;
    script.serve_status(&Checkpoint { provider_count, ..build_checkpoint(round) });
    script
}

/// No further status arrives, so the session has to send by its own clock.
fn find_sending_round(mut script: Script) -> Round {
    while script.take_attempts().is_empty() {
        assert!(script.get_round() < 2 * PERIOD_ROUNDS);
        script.advance_time(ROUND_INTERVAL);
    }
    script.get_round()
}

/// So a disk that slows or fails during the wait costs no proof.
#[test]
fn every_proof_is_built_at_the_opening_and_only_its_sending_waits() {
    let mut script = open_period(LATE_PROVIDER, LARGE_MARKET, 64, OPENED_ROUND);
    assert_eq!((script.build_count, script.take_attempts().len()), (64, 0));
    script.advance_time(Duration::from_secs(9));
    assert_eq!((script.build_count, script.take_attempts().len()), (64, 64));
}

#[test]
fn providers_send_evenly_over_the_first_twelfth() {
    let mut counts = [0; 4];
    for provider in (0..100).map(ProviderId) {
        let round = find_sending_round(open_period(provider, LARGE_MARKET, 3, OPENED_ROUND));
        // The bound on the round is 4 ahead.
        counts[(round - OPENED_ROUND + 4) as usize / 21] += 1;
    }
    assert!(counts.iter().all(|count| (22..=28).contains(count)), "{counts:?}");
}

/// The peak rate is 133 providers a second.
#[test]
fn small_market_waits_only_as_long_as_it_needs() {
    for (provider_count, expected) in [(10, 0..1), (400, 25..30)] {
        let round = find_sending_round(open_period(LATE_PROVIDER, provider_count, 3, OPENED_ROUND));
        assert!(expected.contains(&(round - OPENED_ROUND)), "{provider_count}: round {round}");
    }
}

#[test]
fn session_that_sees_the_period_after_its_offset_does_not_wait() {
    let mut script = open_period(LATE_PROVIDER, LARGE_MARKET, 3, OPENED_ROUND + 90);
    assert!(!script.session.has_deferred_proofs());
    assert_eq!(script.take_attempts().len(), 3);
}

/// Each proof has 4,000 bytes.
#[test]
fn proofs_that_exceed_their_memory_end_the_wait() {
    for (slot_count, is_sent) in [(2000, false), (2200, true)] {
        let mut script = open_period(LATE_PROVIDER, LARGE_MARKET, slot_count, OPENED_ROUND);
        assert_eq!(!script.take_attempts().is_empty(), is_sent, "{slot_count} slots");
    }
}

#[test]
fn planned_stop_ends_the_wait() {
    let mut script = open_period(LATE_PROVIDER, LARGE_MARKET, 3, OPENED_ROUND);
    script.advance_time(Duration::from_secs(1));
    assert!(script.take_attempts().is_empty() && script.session.has_deferred_proofs());
    script.update_session(|session, _| session.set_spreading(false));
    let attempts = script.take_attempts();
    assert!(attempts.len() == 3 && script.session.has_deferred_proofs());
    attempts.iter().for_each(|attempt| script.certify_attempt(attempt, 0));
    assert!(!script.session.has_deferred_proofs());
}
