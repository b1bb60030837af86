//! When a batch without an answer is copied.

use std::time::Duration;

use proofledger_types::ValidatorId;

use super::scripted::*;

/// The longest wait for a copy from a silent nearby validator.
const TIMEOUT: Duration = Duration::from_millis(390);
const NEARBY: [ValidatorId; 4] = [ValidatorId(0), ValidatorId(1), ValidatorId(2), ValidatorId(3)];

#[test]
fn silent_validator_costs_one_timeout_and_one_copy_however_slow_the_network_is() {
    for (salt, promise_delay_ms) in (0..10).zip([100, 2000].into_iter().cycle()) {
        let mut script = Script::new(salt, 1);
        script.promise_delay = Duration::from_millis(promise_delay_ms);
        let own = script.request_proofs(0..1)[0].validator;
        script.serve_tables_for(TIMEOUT, |other| (other != own).then_some(0));
        let copies = script.take_attempts();
        assert!(copies.len() == 1 && NEARBY.contains(&copies[0].validator), "{copies:?}");
        assert!(script.view.is_failing(own));
    }
}

/// It answers pings and reports no queue, and another session has had its slow receipts.
#[test]
fn first_send_avoids_a_validator_whose_receipts_are_slow() {
    let mut script = Script::new(0, 2);
    let attempt = script.request_proofs(0..1).remove(0);
    script.certify_attempt(&attempt, 0);
    for validator in NEARBY.repeat(60) {
        script.advance_time(Duration::from_millis(5));
        let latency = Duration::from_millis(if validator == attempt.validator { 400 } else { 200 });
        script.view.slow_validators.record_receipt(script.now, validator, latency, false);
    }
    let validator = script.request_proofs(1..2)[0].validator;
    assert!(validator != attempt.validator && NEARBY.contains(&validator), "{validator}");
}

#[test]
fn silent_region_costs_no_second_timeout() {
    let mut script = Script::new(0, 1);
    script.request_proofs(0..1);
    script.serve_tables_for(TIMEOUT, |other| (other.0 > 2).then_some(0));
    assert_eq!(script.attempts.len(), 1);
}

/// Its validators answer, and report their delay.
#[test]
fn slow_region_costs_no_second_timeout() {
    for salt in 0..10 {
        let mut script = Script::new(salt, 1);
        script.request_proofs(0..1);
        script.serve_tables_for(TIMEOUT, |other| Some(if other.0 > 2 { 0 } else { 500 }));
        assert!(script.attempts.len() == 1 && script.attempts[0].validator.0 > 2, "salt={salt}");
    }
}

#[test]
fn client_without_a_link_sends_no_copy_and_avoids_nobody() {
    let mut script = Script::new(0, 1);
    let own = script.request_proofs(0..1)[0].validator;
    script.serve_tables_for(Duration::from_secs(10), |_| None);
    assert!(script.attempts.is_empty() && !script.view.is_failing(own));
}

#[test]
fn validator_that_answers_other_sessions_is_not_silent() {
    let mut script = Script::new(0, 1);
    script.promise_delay = Duration::from_secs(2);
    let own = script.request_proofs(0..1)[0].validator;
    for _ in 0..10 {
        script.view.download_rates.record_answer(script.now, own);
        script.serve_tables_for(Duration::from_millis(200), |other| (other != own).then_some(0));
    }
    assert!(script.attempts.is_empty() && !script.view.is_failing(own));
}

/// The mempools are empty, as while the quorum needs a slow validator.
#[test]
fn slow_network_causes_no_copy() {
    let mut script = Script::new(0, 20);
    (script.batch_bytes, script.promise_delay) = (100, Duration::from_millis(800));
    script.request_proofs(0..20);
    script.serve_tables_for(Duration::from_millis(1190), |_| Some(0));
    assert!(script.attempts.is_empty());
}

#[test]
fn no_copy_goes_to_a_saturated_validator_or_behind_a_backlog_in_the_host() {
    for (delay_ms, has_backlog) in [(300, false), (0, true)] {
        let mut script = Script::new(0, 1);
        let attempt = script.request_proofs(0..1).remove(0);
        for validator in script.view.committee().iter_validators() {
            script.view.record_backlog(validator, true, has_backlog.then_some(&attempt));
        }
        let get_delay = |other| (other != attempt.validator).then_some(delay_ms);
        script.serve_tables_for(Duration::from_secs(10), get_delay);
        assert!(script.attempts.is_empty(), "delay_ms={delay_ms}");
    }
}

/// It reports an overload of the whole network.
#[test]
fn session_replaces_a_validator_that_answers_after_the_timeout_but_before_the_copy() {
    for salt in 0..10 {
        let mut script = Script::new(salt, 2);
        let original = script.request_proofs(0..1).remove(0);
        script.advance_time(Duration::from_millis(300));
        assert_eq!(script.load_sources, [original.validator]);
        script.serve_load_tables(|_| 2000);
        script.serve_tables_for(Duration::from_millis(90), |_| Some(0));
        let copies = script.take_attempts();
        assert!(copies.len() == 1 && NEARBY.contains(&copies[0].validator), "{copies:?}");
        script.certify_attempt(&original, 0);
        script.advance_time(Duration::from_secs(11));
        assert_ne!(script.request_proofs(1..2)[0].validator, original.validator);
    }
}

/// The session's validator censors, and every source of the first check reports the same overload.
#[test]
fn second_check_exposes_a_false_overload_of_the_whole_network() {
    for (salt, is_censor_silent) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut script = Script::new(salt, 1);
        let censor = script.request_proofs(0..1)[0].validator;
        while script.load_sources.iter().all(|&source| source == censor) {
            script.load_sources.retain(|_| !is_censor_silent);
            script.serve_load_tables(|_| 500);
            script.advance_time(Duration::from_millis(10));
        }
        script.load_sources.retain(|&source| source != censor || !is_censor_silent);
        let liars = script.load_sources.clone();
        script.serve_load_tables(|_| 500);
        assert!(script.attempts.is_empty());
        for _ in 0..20 {
            script.advance_time(Duration::from_millis(10));
            script.load_sources.retain(|&source| source != censor);
            script.serve_load_tables(|source| if liars.contains(&source) { 500 } else { 0 });
        }
        assert_eq!(script.attempts.len(), 1, "salt={salt}, liars={liars:?}");
    }
}

#[test]
fn copies_exceed_the_budget_only_once_one_has_won() {
    for (is_censored, expected_count) in [(true, 38), (false, 0)] {
        let mut script = Script::new(0, 40);
        script.batch_bytes = 40;
        let originals = script.request_proofs(0..40);
        script.serve_tables_for(TIMEOUT, |_| Some(0));
        let copies = script.take_attempts();
        assert_eq!(copies.len(), 2);
        let winners = if is_censored { &copies[..] } else { &originals[..2] };
        winners.iter().for_each(|winner| script.certify_attempt(winner, 0));
        script.serve_tables_for(Duration::from_millis(10), |_| Some(0));
        assert_eq!(script.attempts.len(), expected_count);
    }
}

/// Every table promises a fast receipt, but the original always wins.
#[test]
fn false_tables_cause_copies_of_a_tenth_of_the_sends() {
    let (mut script, mut copy_count) = (Script::new(0, 200), 0);
    script.batch_bytes = 100;
    for first_slot in (0..200).step_by(20) {
        let originals = script.request_proofs(first_slot..first_slot + 20);
        script.serve_tables_for(Duration::from_secs(2), |_| Some(0));
        let copies = script.take_attempts();
        let slots = copies.iter().map(|copy| copy.batch.jobs[0].slot);
        copy_count += std::collections::BTreeSet::from_iter(slots).len();
        originals.iter().for_each(|original| script.certify_attempt(original, 0));
    }
    assert!((1..=20).contains(&copy_count), "{copy_count} batches were copied");
}

#[test]
fn plain_receipts_of_three_censors_cost_no_timeout() {
    let mut script = Script::new(0, 2);
    let mut attempt = script.request_proofs(0..1).remove(0);
    let mut censors = Vec::new();
    for _ in 0..3 {
        censors.push(attempt.validator);
        script.answer(&attempt, None, 0);
        [attempt] = script.take_attempts().try_into().unwrap();
    }
    script.certify_attempt(&attempt, 0);
    assert_eq!(script.count_confirmations(), 1);
    assert!(!censors.contains(&script.request_proofs(1..2)[0].validator));
}

/// Every API lacks CPU time, and the session's own validator answers last.
#[test]
fn validator_is_not_silent_while_the_tables_of_others_are_slow_too() {
    let mut script = Script::new(0, 1);
    script.promise_delay = Duration::from_secs(2);
    let own = script.request_proofs(0..1)[0].validator;
    script.advance_time(TIMEOUT);
    let sources = std::mem::take(&mut script.load_sources);
    script.advance_time(Duration::from_millis(300));
    script.load_sources = sources;
    script.serve_tables_for(Duration::from_millis(10), |other| (other != own).then_some(0));
    assert!(script.attempts.is_empty() && !script.view.is_failing(own));
}
