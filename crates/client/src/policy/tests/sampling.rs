//! A client with one account, in a committee of 100 whose first 33 validators are faulty.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Chain, Parameters, Registry, Round, SignatureMode, Stake, ValidatorId};
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;

use super::scripted::build_checkpoint;
use crate::policy::status_poller::StatusPoller;
use crate::policy::{ClockSync, Context, NetworkView, Route, START_TIME};

const SAMPLE_SIZE: usize = 4;
const FAULTY_COUNT: u16 = 33;

pub(super) fn iter_views() -> impl Iterator<Item = NetworkView> {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let genesis = TestnetSeed(0).build_genesis(parameters, &[Stake(1); 100], &Registry::default());
    let chain = Arc::new(Chain::new(genesis).unwrap());
    (0..500).map(move |seed| NetworkView::new(chain.clone(), &mut ChaCha8Rng::seed_from_u64(seed)))
}

fn has_honest(validators: &BTreeSet<ValidatorId>) -> bool {
    validators.iter().any(|validator| validator.0 >= FAULTY_COUNT)
}

#[test]
fn unanswered_status_check_asks_a_sample_at_a_time_and_reaches_every_validator() {
    for mut view in iter_views() {
        view.clock.complete_sync(START_TIME);
        let (route, poll_interval) =
            (Route::new(Some(ValidatorId(0)), 0), view.timing.poll_interval);
        let (mut poller, mut asked, mut now) =
            (StatusPoller::default(), BTreeSet::new(), START_TIME);
        while asked.len() < 100 {
            let targets;
            (targets, now) = poller.poll_query(Context { now, view: &view }, &route, None);
            assert!(targets.len() <= SAMPLE_SIZE, "{targets:?}");
            asked.extend(targets);
            assert!(now <= START_TIME + poll_interval || has_honest(&asked), "{asked:?}");
            assert!(now <= START_TIME + 2 * poll_interval, "{} were asked", asked.len());
        }
        let (swept_at, mut query_count) = (now, 0);
        while now < swept_at + 10 * poll_interval {
            let targets;
            (targets, now) = poller.poll_query(Context { now, view: &view }, &route, None);
            query_count += targets.len();
        }
        assert!(query_count <= 10 * 5 * SAMPLE_SIZE, "{query_count} queries after the sweep");
    }
}

#[test]
fn unanswered_status_check_of_a_gateway_reaches_a_third_of_stake_after_one_poll_interval() {
    let mut view = iter_views().next().unwrap();
    view.clock.complete_sync(START_TIME);
    view.account_count = 10;
    let route = Route::new(Some(ValidatorId(0)), 0);
    let (mut poller, mut asked, mut now) = (StatusPoller::default(), BTreeSet::new(), START_TIME);
    while now <= START_TIME + view.timing.poll_interval {
        let targets;
        (targets, now) = poller.poll_query(Context { now, view: &view }, &route, None);
        asked.extend(targets);
    }
    assert!(view.exceeds_one_third(asked));
}

#[test]
fn synchronizations_without_a_newer_checkpoint_walk_through_the_committee() {
    for view in iter_views() {
        let (mut sync, mut asked, mut now) = (ClockSync::default(), BTreeSet::new(), START_TIME);
        for _ in 0..100 / SAMPLE_SIZE {
            let (targets, pause) = sync.start_round(&view);
            let results = targets.iter().map(|&target| sync.record_answer(&view, target, now));
            assert_eq!(Vec::from_iter(results), [None, None, None, Some(now)]);
            asked.extend(targets);
            assert_eq!(sync.has_proof(&view), asked.len() > FAULTY_COUNT.into());
            assert!(pause <= view.timing.poll_interval / 2);
            now += pause;
            assert!(now <= START_TIME + view.timing.poll_interval || has_honest(&asked));
        }
        assert_eq!(asked.len(), 100);
    }
}

#[test]
fn repeated_answers_of_a_few_validators_complete_no_synchronization() {
    let (view, mut sync) = (iter_views().next().unwrap(), ClockSync::default());
    for index in 0..100 {
        assert_eq!(sync.record_answer(&view, ValidatorId(index % 3), START_TIME), None);
    }
}

#[test]
fn rounds_keep_their_pace_while_one_validator_serves_an_advancing_chain() {
    let (mut view, mut sync, mut now) =
        (iter_views().next().unwrap(), ClockSync::default(), START_TIME);
    let mut pause = Duration::ZERO;
    for round in (1..10).map(|index| Round(100 * index)) {
        pause = sync.start_round(&view).1;
        view.observe_checkpoint(now, &build_checkpoint(round));
        sync.record_answer(&view, ValidatorId(0), now);
        now += pause;
    }
    // A cycle takes three poll intervals, less jitter.
    assert!(pause * 100 / SAMPLE_SIZE as u32 >= view.timing.poll_interval * 9 / 4, "{pause:?}");
}

#[test]
fn late_certificate_needs_a_third_of_stake_which_is_asked_within_a_poll_interval() {
    let (mut view, mut sync) = (iter_views().next().unwrap(), ClockSync::default());
    let started_at = START_TIME + view.timing.poll_interval;
    for time in [START_TIME, started_at] {
        view.observe_checkpoint(time, &build_checkpoint(Round(100)));
    }
    let (mut now, mut answer_count) = (started_at, 0);
    while answer_count <= FAULTY_COUNT {
        assert!(now < started_at + view.timing.poll_interval, "{answer_count} have answered");
        let (targets, pause) = sync.start_round(&view);
        for validator in targets {
            answer_count += 1;
            let expected = (answer_count == FAULTY_COUNT + 1).then_some(started_at);
            assert_eq!(sync.record_answer(&view, validator, now), expected);
        }
        now += pause;
    }
}

#[test]
fn status_check_sweeps_again_after_a_synchronization() {
    let mut view = iter_views().next().unwrap();
    let (mut route, poll_interval) = (Route::new(None, 0), view.timing.poll_interval);
    let (mut poller, mut now) = (StatusPoller::default(), START_TIME);
    let checkpoint = build_checkpoint(Round(100));
    view.observe_checkpoint(now, &checkpoint);
    let (context, position) = (Context { now, view: &view }, Some((&checkpoint).into()));
    poller.record_answer(context, &mut route, ValidatorId(0), position);
    let mut count_asked = |view: &NetworkView, end| {
        let mut asked = BTreeSet::new();
        while now < end {
            let targets;
            (targets, now) = poller.poll_query(Context { now, view }, &route, None);
            asked.extend(targets);
        }
        asked.len()
    };
    let time = START_TIME + 3 * poll_interval;
    assert_eq!(count_asked(&view, time), 100);
    // The status stays due, so the check goes on, but it is no longer overdue.
    view.clock.complete_sync(time - poll_interval);
    let asked_count = count_asked(&view, time + 2 * poll_interval);
    assert!(asked_count > 2 * usize::from(FAULTY_COUNT), "{asked_count} were asked");
}
