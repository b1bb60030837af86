//! The frozen overload rules of protocol versions 3 and 4, and the response backlog of a minority.

use proofledger_expected_failure::expect_failure;
use proofledger_types::api::Rejection;
use proofledger_types::*;

use crate::closure::{announce_challenges, start_with_challenges};
use crate::harness::*;

/// Returns a chain of version 4 at round 11 whose period has the deadline 200, and whose one provider owes
/// `slot_count` slots.
fn start_period(slot_count: u32) -> Harness {
    start_period_with_parameters(4, slot_count, build_parameters())
}

pub fn start_period_with_parameters(
    version: ProtocolVersion,
    slot_count: u32,
    parameters: Parameters,
) -> Harness {
    let mut registry = SEED.build_registry(1, 2, (0..slot_count).map(|_| ProviderId(0)));
    registry.providers[0].collateral = Amount(1 << 40);
    registry.customers.iter_mut().for_each(|customer| customer.challenge_quota = 1000);
    let parameters = Parameters { period_rounds: 200, ..parameters };
    let mut harness = Harness::start_version(version, parameters, registry);
    harness.announce_first_period();
    harness
}

/// Counts `proof_count` new proofs in each round from `first_round` on, and returns the closing round.
pub fn prove_until_close(harness: &mut Harness, first_round: u64, proof_count: usize) -> u64 {
    let slots: Vec<_> = (0..harness.get_status().slot_count).collect();
    let mut chunks = slots.chunks(proof_count);
    let mut is_closed_at = |&round: &u64| {
        let proofs = chunks.next().map(|slots| harness.build_proofs(slots));
        harness.commit_bodies(Round(round), proofs.as_slice());
        harness.get_status().period == 1
    };
    (first_round..).find(&mut is_closed_at).unwrap()
}

#[test]
fn saturation_without_proofs_postpones_each_period_by_at_most_96_rounds() {
    let mut harness = start_period(10);
    harness.streams.is_saturated = true;
    harness.certify_each_round(Round(104));
    assert_eq!(harness.get_status().deadline_round, 200);
    harness.certify_each_round(Round(105));
    assert_eq!(harness.get_status().deadline_round, 201);
    harness.certify_each_round(Round(600));
    let closing_rounds =
        [0, 1].map(|period| harness.find_closing_record(period).checkpoint.round.0);
    assert_eq!(closing_rounds, [296, 592]);
}

/// Like [`start_period`], with a snapshot at each checkpoint.
fn start_period_with_window(version: ProtocolVersion, slot_count: u32, window: u64) -> Harness {
    let parameters = Parameters {
        response_window_rounds: window,
        snapshot_interval_checkpoints: 1,
        ..build_parameters()
    };
    start_period_with_parameters(version, slot_count, parameters)
}

/// Commits `bodies` and the newest certificate at `round`. A snapshot then replaces the state.
pub fn commit_and_restore(harness: &mut Harness, round: Round, bodies: &[SubmissionBody]) {
    let certificate = harness.certify_checkpoint(harness.get_status().checkpoint_index);
    let output =
        harness.commit_payloads(round, &[harness.build_payload(Some(certificate), bodies)]);
    if let Some(bytes) = &output.snapshot {
        harness.install_snapshot(&output.records.last().unwrap().checkpoint, bytes).unwrap();
    }
}

/// Returns the round that closes period 0 if `stake` of 10 reports saturation, and no proof arrives.
fn close_during_outage(version: ProtocolVersion, stake: u64, window_rounds: u64) -> Round {
    let mut harness = start_period_with_window(version, 10, window_rounds);
    harness.streams.saturated_stake = Stake(stake);
    let is_closed_at = |&round: &Round| {
        commit_and_restore(&mut harness, round, &[]);
        harness.get_status().period == 1
    };
    Round::iter(12..10_000).find(is_closed_at).unwrap()
}

/// No proof arrives while the validators' uplinks deliver nothing, until round 400.
#[test]
fn full_uplinks_through_the_end_of_a_period_cost_no_proof() {
    let mut harness = start_period(10);
    harness.streams.saturated_stake = Stake(7);
    harness.certify_each_round(Round(400));
    assert_eq!(harness.get_status().period, 0, "the period has closed");
    harness.streams.saturated_stake = Stake(0);
    assert_eq!(prove_until_close(&mut harness, 480, 1), 400 + 96);
    assert_eq!(harness.list_missing_slots(0), [0; 0]);
}

/// Returns the round that closes period 0 if a quorum reports saturation in `quorum_rounds` of every
/// 100 rounds, 5 of 10 stake do in the others, and no proof arrives.
fn close_during_intermittent_outage(quorum_rounds: u64) -> Round {
    let mut harness = start_period_with_window(4, 10, 40);
    let is_closed_at = |&round: &Round| {
        harness.streams.saturated_stake = Stake(if round.0 % 100 < quorum_rounds { 7 } else { 5 });
        commit_and_restore(&mut harness, round, &[]);
        harness.get_status().period == 1
    };
    Round::iter(12..10_000).find(is_closed_at).unwrap()
}

/// A validator that the quorum needs reports no saturation for about 21 rounds after each start.
#[test]
fn restarts_during_an_outage_do_not_shorten_its_postponement() {
    for quorum_rounds in [79, 50] {
        assert_eq!(close_during_intermittent_outage(quorum_rounds), 200 + 96 + 32 * 40);
    }
}

/// The balance is spent at round 200. The next 9 rounds keep the deadline 96 rounds away, and rounds
/// 300 to 309 add two each.
#[test]
fn short_outages_postpone_a_period_by_at_most_twice_their_rounds() {
    assert_eq!(close_during_intermittent_outage(10), 200 + 96 + 9 + 2 * 10);
}

#[test]
fn outage_of_a_quorum_postpones_a_period_by_at_most_32_windows_or_periods() {
    assert_eq!(close_during_outage(4, 7, 20), 200 + 96 + 32 * 20);
    assert_eq!(close_during_outage(4, 7, 300), 200 + 96 + 32 * 200);
    assert_eq!(close_during_outage(4, 6, 20), 200 + 96);
    assert_eq!(close_during_outage(3, 7, 20), 200 + 96);
}

#[test]
fn saturated_quorum_is_no_outage_if_all_proofs_have_counted_or_responses_arrive() {
    let mut harness = start_period(1);
    harness.commit_bodies(Round(12), &[harness.build_proofs(&[0])]);
    harness.streams.saturated_stake = Stake(7);
    harness.certify_each_round(Round(300));
    assert_eq!(harness.find_closing_record(0).checkpoint.round, 296);

    assert_eq!(run_backlog(4, 7, 1).find_closing_record(0).checkpoint.round, 296);
}

#[test]
fn saturated_commits_keep_the_deadline_96_rounds_away_while_proofs_count() {
    let mut harness = start_period(1000);
    harness.streams.is_saturated = true;
    let closing_round = prove_until_close(&mut harness, 105, 1);
    assert_eq!(harness.list_missing_slots(0), [0; 0]);
    // The last proof counts at round 1104, and leaves a balance of 95 rounds.
    assert_eq!(closing_round, 1104 + 96 + 95);
}

#[test]
fn saturation_postpones_by_at_most_32_periods_and_96_rounds() {
    // Two proofs pay for a round.
    let mut harness = start_period(2 * 32 * 200);
    harness.streams.is_saturated = true;
    assert_eq!(prove_until_close(&mut harness, 105, 2), 200 + 32 * 200 + 95);
    let mut harness = start_period(2 * 32 * 200);
    harness.streams.is_saturated = true;
    assert!(prove_until_close(&mut harness, 105, 1) < 600);
}

#[test]
fn delayed_proofs_postpone_only_from_10_rounds_before_the_deadline() {
    for (round, is_delayed, expected) in [(190, true, 200), (191, false, 200), (191, true, 287)] {
        let mut harness = start_period(10);
        harness.streams.is_delayed = is_delayed;
        harness.commit_bodies(Round(round), &[harness.build_proofs(&[0])]);
        assert_eq!(harness.get_status().deadline_round, expected);
    }
}

#[test]
fn delayed_duplicates_postpone_nothing() {
    let mut harness = start_period(10);
    harness.commit_bodies(Round(190), &[harness.build_proofs(&[0])]);
    harness.streams.is_delayed = true;
    harness.commit_bodies(Round(195), &[harness.build_proofs(&[0])]);
    assert_eq!(harness.get_status().deadline_round, 200);
}

#[test]
fn delayed_proofs_postpone_by_at_most_one_period_and_96_rounds() {
    let mut harness = start_period(32 * 200);
    harness.streams.is_delayed = true;
    assert_eq!(prove_until_close(&mut harness, 191, 32), 390 + 96);
    assert_eq!(harness.list_missing_slots(0), [0; 0]);
    // One proof a round pays for 1/32 of a round.
    let mut harness = start_period(32 * 200);
    harness.streams.is_delayed = true;
    assert_eq!(prove_until_close(&mut harness, 191, 1), 200 + 96 + 3);
}

#[test]
fn saturated_rounds_postpone_announced_challenges() {
    let mut harness = announce_challenges(Harness::with_version(3));
    harness.streams.is_saturated = true;
    harness.commit_bodies(Round(45), &[]);
    harness.streams.is_saturated = false;
    let output = harness.commit_bodies(Round(60), &[]);
    let status = output.status_view.unwrap().prove_status(ProviderId(1)).unwrap().status;
    let checkpoint = &output.records.last().unwrap().checkpoint;
    assert_eq!(status.open_challenges[0].get_deadline_round(checkpoint, &build_parameters()), 65);
    harness.commit_bodies(Round(70), &[harness.build_response(0)]);
    assert_eq!(harness.list_missed_challenges(), [(1, Round(70))]);
}

#[test]
fn saturation_postpones_a_challenge_by_at_most_32_windows() {
    let mut harness = announce_challenges(Harness::with_version(3));
    harness.streams.is_saturated = true;
    harness.certify_each_round(Round(800));
    assert_eq!(harness.list_missed_challenges(), [0, 1].map(|id| (id, Round(50 + 32 * 20))));
}

#[test]
fn saturation_before_the_announcement_adds_nothing() {
    let mut harness = Harness::with_version(3);
    harness.streams.is_saturated = true;
    harness.commit_bodies(Round(5), &[build_challenge(0, 0, Round(40))]);
    harness.certify_each_round(Round(21));
    harness.streams.is_saturated = false;
    harness.certify_each_round(Round(90));
    assert_eq!(harness.list_missed_challenges(), [(0, Round(50))]);
}

/// Returns `saturated_rounds` after validators report saturation in round 41 only, and the commit of
/// each of the next 150 rounds has the bodies that `build_bodies` returns for its index.
fn count_saturated_rounds(
    version: ProtocolVersion,
    is_delayed: bool,
    build_bodies: impl Fn(&Harness, u32) -> Option<SubmissionBody>,
) -> u64 {
    let parameters = Parameters { response_window_rounds: 200, ..build_parameters() };
    let mut harness = start_period_with_parameters(version, 200, parameters);
    let challenges = Vec::from_iter((0..150).map(|slot| build_challenge(slot, 0, Round(40))));
    assert_eq!(harness.file_challenges(Round(12), &challenges), 150);
    harness.certify_each_round(Round(40));
    harness.streams.is_delayed = is_delayed;
    for index in 0..150 {
        harness.streams.is_saturated = index == 0;
        let body = build_bodies(&harness, index);
        harness.commit_bodies(Round(41 + u64::from(index)), body.as_slice());
    }
    harness.get_status().saturated_rounds
}

#[test]
fn delayed_evidence_extends_saturation_by_at_most_96_rounds() {
    let build_response = |harness: &Harness, index: u32| Some(harness.build_response(index.into()));
    let build_proof = |harness: &Harness, index| Some(harness.build_proofs(&[index]));
    assert_eq!(count_saturated_rounds(3, true, build_response), 1 + 96);
    assert_eq!(count_saturated_rounds(3, true, build_proof), 1 + 96);
    assert_eq!(count_saturated_rounds(3, false, build_response), 1);
}

#[test]
fn extended_saturation_ends_10_rounds_after_the_last_new_evidence() {
    let build_response = |harness: &Harness, index: u32| {
        // From index 21 on, each response is a duplicate.
        Some(harness.build_response(index.min(20).into()))
    };
    assert_eq!(count_saturated_rounds(3, true, build_response), 20 + 10);
}

/// Returns `saturated_rounds` after validators report saturation in round 12 only, and `get_count`
/// delayed proofs count in each round from there on. A snapshot replaces the state every 10 rounds.
fn count_drain_rounds(version: ProtocolVersion, get_count: impl Fn(u32) -> usize) -> u64 {
    let parameters = Parameters { snapshot_interval_checkpoints: 1, ..build_parameters() };
    let mut harness = start_period_with_parameters(version, 20_000, parameters);
    harness.streams.is_delayed = true;
    let mut slots = 0..;
    for index in 0..150 {
        harness.streams.is_saturated = index == 0;
        let slots = Vec::from_iter(slots.by_ref().take(get_count(index)));
        let body = (!slots.is_empty()).then(|| harness.build_proofs(&slots));
        let output = harness.commit_bodies(Round(12 + u64::from(index)), body.as_slice());
        if let Some(bytes) = &output.snapshot {
            harness.install_snapshot(&output.records.last().unwrap().checkpoint, bytes).unwrap();
        }
    }
    harness.get_status().saturated_rounds
}

#[test]
fn low_rate_of_delayed_proofs_sustains_no_saturation() {
    assert_eq!(count_drain_rounds(4, |index| usize::from(index % 3 == 0)), 10);
    let get_count = |index| if index < 3 { 4000 } else { usize::from(index % 3 == 0) };
    assert_eq!(count_drain_rounds(4, get_count), 12, "an earlier burst adds no credit");
    assert_eq!(count_drain_rounds(4, |_| 10), 35);
}

#[test]
fn backlog_whose_rate_doubles_extends_saturation_by_96_rounds() {
    assert_eq!(count_drain_rounds(4, |index| 1 << (index / 5).min(7)), 1 + 96);
}

#[test]
fn migration_ends_the_saturation_that_a_trickle_sustains_in_version_3() {
    assert_eq!(count_drain_rounds(3, |index| usize::from(index % 3 == 0)), 1 + 96);
    let mut harness = start_period_with_parameters(3, 20_000, build_parameters());
    harness.restart(RestartKind::Migration, 0);
    harness.streams.is_delayed = true;
    for slot in 0..50 {
        harness.commit_bodies(Round(12 + 3 * u64::from(slot)), &[harness.build_proofs(&[slot])]);
    }
    assert_eq!(harness.get_status().saturated_rounds, 0);
}

#[test]
fn slow_backlog_of_proofs_postpones_the_period_for_96_rounds_after_a_saturation() {
    let mut harness = start_period(1000);
    harness.streams =
        StreamState { is_saturated: true, is_delayed: true, ..StreamState::default() };
    harness.commit_each_round(Round(110));
    harness.streams.is_saturated = false;
    for slot in 0..96 {
        harness.commit_bodies(Round(111 + u64::from(slot)), &[harness.build_proofs(&[900 + slot])]);
    }
    // The balance still has 90 rounds, and the remaining proofs earn 5 more.
    assert_eq!(prove_until_close(&mut harness, 207, 1), 206 + 96 + 90 + 5);
}

#[test]
fn delayed_responses_start_no_saturation() {
    let mut harness = start_with_challenges(build_parameters());
    harness.streams.is_delayed = true;
    harness.commit_bodies(Round(45), &[harness.build_response(0)]);
    harness.certify_each_round(Round(60));
    assert_eq!(harness.list_missed_challenges(), [(1, Round(50))]);
}

/// Returns a chain whose provider owes 400 responses, with a window of 20 rounds.
fn start_with_backlog(version: ProtocolVersion) -> Harness {
    let mut harness = start_period_with_window(version, 400, 20);
    let (customer, slots) = (CustomerId(0), (0..400).map(SlotId).collect());
    let expiry_round = Round(12);
    let challenges = SubmissionBody::Challenges { customer, slots, first_nonce: 0, expiry_round };
    assert_eq!(harness.file_challenges(Round(12), &[challenges]), 400);
    harness.streams.is_delayed = true;
    harness
}

/// Counts `response_count` owed responses in each of `rounds`.
fn drain_backlog(harness: &mut Harness, rounds: std::ops::Range<u64>, response_count: usize) {
    for round in rounds.map(Round) {
        let ledger = harness.read_ledger();
        let owed = ledger.iter_seeded_challenges(ProviderId(0), 0).take(response_count);
        let challenges = Vec::from_iter(owed.map(|info| info.terms.challenge.0));
        drop(ledger);
        let bodies = Vec::from_iter(challenges.into_iter().map(|id| harness.build_response(id)));
        commit_and_restore(harness, round, &bodies);
    }
}

/// Returns the chain after a backlog that drains by `response_count` a round, while `stake` of 10
/// reports saturation.
fn run_backlog(version: ProtocolVersion, stake: u64, response_count: usize) -> Harness {
    let mut harness = start_with_backlog(version);
    harness.streams.saturated_stake = Stake(stake);
    drain_backlog(&mut harness, 13..300, response_count);
    harness
}

/// The provider reaches only saturated validators with 30% of stake.
#[test]
fn response_backlog_at_a_minority_of_stake_moves_deadlines() {
    let harness = run_backlog(LATEST_PROTOCOL_VERSION, 3, 8);
    assert_eq!(harness.list_missed_challenges(), []);
    assert_ne!(run_backlog(3, 3, 8).list_missed_challenges(), []);
}

/// Beside a censor and a crash, more than 1/3 of stake reports saturation only part of the time.
#[test]
fn intermittent_saturation_causes_no_miss_in_a_backlog_of_ten_windows() {
    let mut harness = start_with_backlog(LATEST_PROTOCOL_VERSION);
    for round in 13..300 {
        harness.streams.saturated_stake = Stake(if round % 100 < 55 { 4 } else { 3 });
        drain_backlog(&mut harness, round..round + 1, 2);
    }
    assert_eq!(harness.list_missed_challenges(), []);
}

/// The backlog drains at a validator with 10% of stake, which could be Byzantine. It may take
/// `1 + 16 * 0.1` windows of 20 rounds.
#[test]
fn known_issue_long_response_backlog_at_little_stake_causes_misses() {
    let count_misses =
        |rate| run_backlog(LATEST_PROTOCOL_VERSION, 1, rate).list_missed_challenges().len();
    assert_eq!(count_misses(8), 0, "a backlog within the bound causes misses");
    let miss_count = count_misses(2);
    expect_failure("challenges are missed", || assert_eq!(miss_count, 0, "challenges are missed"));
}

/// Validators that claim saturation mark one response a round as delayed. Without a postponement the
/// challenges close at round 60, and are urgent from round 50. The bound is `16 * stake` windows of 20 rounds.
#[test]
fn known_issue_byzantine_validator_moves_challenge_deadlines() {
    for version in [4, LATEST_PROTOCOL_VERSION] {
        let closing_rounds = [0, 1, 2, 3]
            .map(|stake| run_backlog(version, stake, 1).list_missed_challenges()[0].1.0);
        assert_eq!(closing_rounds, [60, 90, 120, 150]);
        expect_failure("the claim moves the deadline", || {
            assert_eq!(closing_rounds[1], closing_rounds[0], "the claim moves the deadline");
        });
    }
}

#[test]
fn minority_postpones_nothing_without_urgent_delayed_responses() {
    for (response_count, is_delayed) in [(0, true), (100, true), (8, false)] {
        let mut harness = start_with_backlog(LATEST_PROTOCOL_VERSION);
        (harness.streams.saturated_stake, harness.streams.is_delayed) = (Stake(3), is_delayed);
        drain_backlog(&mut harness, 13..100, response_count);
        assert_eq!(harness.get_status().saturated_rounds, 0, "{response_count}, {is_delayed}");
    }
}

#[test]
fn report_of_a_minority_counts_for_32_rounds_and_saturates_no_commit() {
    let mut harness = start_with_backlog(LATEST_PROTOCOL_VERSION);
    harness.streams.saturated_stake = Stake(3);
    drain_backlog(&mut harness, 13..61, 1);
    let round_count = harness.get_status().saturated_rounds;
    assert!(round_count > 0 && !harness.read_ledger().is_saturated());
    harness.streams.saturated_stake = Stake(0);
    drain_backlog(&mut harness, 61..150, 1);
    assert_eq!(harness.get_status().saturated_rounds - round_count, 29);
}

/// Each burst of one provider's proofs makes validators report saturation for 25 of 80 rounds.
#[test]
fn known_issue_bursts_of_one_provider_keep_moving_challenge_deadlines() {
    let mut harness = start_period(4000);
    for round in 12..172 {
        let (burst_index, offset) = ((round - 12) / 80, (round - 12) % 80);
        harness.streams.is_saturated = offset < 25;
        let first_slot = 80 * (25 * burst_index + offset);
        let slots = Vec::from_iter(first_slot..first_slot + 80);
        let body = harness.streams.is_saturated.then(|| harness.build_proofs(&slots));
        harness.commit_bodies(Round(round.into()), body.as_slice());
    }
    let round_count = harness.get_status().saturated_rounds;
    assert!(round_count <= 2 * 2 * 25, "two bursts have paused {round_count} rounds");
    expect_failure("rounds move deadlines", || {
        assert!(round_count <= 25, "{round_count} rounds move deadlines");
    });
}

/// The saturation is one provider's burst, and the customer's challenges are for another provider.
#[test]
fn known_issue_burst_of_one_provider_sheds_the_challenges_of_others() {
    let mut registry = SEED.build_registry(2, 1, (0..200).map(|slot| ProviderId(slot / 100)));
    registry.customers[0].challenge_quota = 1000;
    let filed_counts = [false, true].map(|is_saturated| {
        let parameters = Parameters { period_rounds: 200, ..build_parameters() };
        let mut harness = Harness::new(parameters, registry.clone());
        harness.announce_first_period();
        harness.streams.is_saturated = is_saturated;
        harness.commit_bodies(Round(12), &[harness.build_proofs(&Vec::from_iter(0..100))]);
        let (customer, expiry_round) = (CustomerId(0), Round(50));
        let build = |slot| SubmissionBody::Challenge { customer, slot, nonce: 0, expiry_round };
        harness.file_challenges(Round(13), &Vec::from_iter((100..120).map(SlotId).map(build)))
    });
    assert!(filed_counts[0] == 20 && filed_counts[1] > 0, "{filed_counts:?} are filed");
    expect_failure("challenges are shed", || {
        assert_eq!(filed_counts[1], 20, "challenges are shed")
    });
}

#[test]
fn saturation_limits_new_openings_except_for_customers_with_few() {
    let build_challenges = |customer, slots: std::ops::Range<u32>, nonce| -> Vec<_> {
        let (customer, expiry_round) = (CustomerId(customer), Round(50));
        let build = |slot| SubmissionBody::Challenge { customer, slot, nonce, expiry_round };
        slots.map(SlotId).map(build).collect()
    };
    let mut harness = start_period(200);
    assert_eq!(harness.file_challenges(Round(12), &build_challenges(0, 0..15, 0)), 15);
    harness.streams.is_saturated = true;
    // The limit is 2 * 15 + 2, and each customer's share is 4.
    assert_eq!(harness.file_challenges(Round(14), &build_challenges(0, 15..100, 0)), 17);
    harness.assert_rejected(&build_challenges(0, 99..100, 0)[0], Rejection::LimitExceeded);
    assert_eq!(harness.file_challenges(Round(15), &build_challenges(1, 100..200, 0)), 4);
    assert_eq!(harness.file_challenges(Round(16), &build_challenges(0, 9..10, 1)), 1, "it joins");
    harness.streams.is_saturated = false;
    assert_eq!(harness.file_challenges(Round(17), &build_challenges(0, 32..100, 0)), 68);
}

#[test]
fn delayed_responses_extend_saturation_while_they_meet_the_drain_rate() {
    let build_response = |harness: &Harness, index: u32| Some(harness.build_response(index.into()));
    assert_eq!(count_saturated_rounds(4, true, build_response), 20);
    let build_duplicate = |harness: &Harness, _| Some(harness.build_response(0));
    assert_eq!(count_saturated_rounds(4, true, build_duplicate), 5);
}

/// Customers keep the provider at its limit. It gives no response during a saturation, and otherwise
/// only the stated rate.
#[test]
fn provider_that_answers_at_the_rate_of_its_limit_misses_nothing_after_a_saturation() {
    let parameters = Parameters { response_window_rounds: 100, ..build_parameters() };
    let mut registry = SEED.build_registry(1, 1, [ProviderId(0); 1000]);
    registry.providers[0].collateral = Amount(1 << 40);
    registry.customers[0].challenge_quota = 1 << 20;
    let mut harness = Harness::new(Parameters { period_rounds: 1000, ..parameters }, registry);
    harness.announce_first_period();
    let limit = harness.chain.latest_epoch().config().compute_opening_limit(1000);
    harness.streams.is_delayed = true;
    for round in Round::iter(12..500) {
        harness.streams.is_saturated = (30..130).contains(&round.0);
        let response_count = if harness.streams.is_saturated { 0 } else { limit.div_ceil(100) };
        let ledger = harness.read_ledger();
        let owed = ledger.iter_seeded_challenges(ProviderId(0), 0).take(response_count);
        let challenges = Vec::from_iter(owed.map(|info| info.terms.challenge.0));
        drop(ledger);
        let mut bodies =
            Vec::from_iter(challenges.into_iter().map(|id| harness.build_response(id)));
        let (customer, slots) = (CustomerId(0), (0..1000).map(SlotId).collect());
        let flood =
            SubmissionBody::Challenges { customer, slots, first_nonce: 0, expiry_round: round };
        bodies.extend((round % 12 == 0).then_some(flood));
        let certificate = harness.certify_checkpoint(harness.get_status().checkpoint_index);
        harness.commit_payloads(round, &[harness.build_payload(Some(certificate), &bodies)]);
    }
    let status = harness.get_status();
    assert!(
        status.closed_challenge_count >= 2 * limit as u64 && status.saturated_rounds == 100 + 96,
        "{status:?}"
    );
    assert_eq!(harness.list_missed_challenges(), []);
}
