//! Pauses and heartbeat samples, from protocol version 5 on.

use proofledger_types::api::Rejection;
use proofledger_types::*;

use crate::closure::start_with_challenges;
use crate::harness::*;
use crate::overload::{commit_and_restore, prove_until_close, start_period_with_parameters};

/// Returns a chain at round 11 whose period has the deadline 200, and whose one provider owes
/// `slot_count` slots.
fn start_period(slot_count: u32, max_pause_rounds: u64) -> Harness {
    let parameters = Parameters {
        max_pause_rounds: Some(max_pause_rounds),
        snapshot_interval_checkpoints: 1,
        ..build_parameters()
    };
    start_period_with_parameters(LATEST_PROTOCOL_VERSION, slot_count, parameters)
}

/// Returns the round that closes the open period if `get_stake` of 10 requests a pause in each round,
/// and no proof arrives. A snapshot replaces the state at each checkpoint.
fn request_until_close(harness: &mut Harness, get_stake: impl Fn(u64) -> u64) -> u64 {
    let status = harness.get_status();
    let mut is_closed_at = |&round: &u64| {
        harness.streams.saturated_stake = Stake(get_stake(round));
        commit_and_restore(harness, Round(round), &[]);
        harness.get_status().period > status.period
    };
    (status.commit_round.0 + 1..).find(&mut is_closed_at).unwrap()
}

#[test]
fn outage_needs_more_than_a_third_of_stake_and_pauses_96_rounds_longer() {
    for (stake, paused_rounds) in [(3, 0), (4, 10 + 96)] {
        let mut harness = start_period(10, 1000);
        harness.streams.is_outage = true;
        let get_stake = |round| if (180..190).contains(&round) { stake } else { 0 };
        assert_eq!(request_until_close(&mut harness, get_stake), 200 + paused_rounds);
        assert_eq!(harness.get_status().saturated_rounds, paused_rounds);
    }
}

#[test]
fn saturation_earns_a_hold_of_its_own_length_up_to_96_rounds_and_the_period_gets_96() {
    for (stake, round_count, paused_rounds, added_rounds) in
        [(3, 10, 0, 0), (4, 1, 2, 97), (4, 10, 20, 106), (4, 96, 192, 192), (4, 150, 246, 246)]
    {
        let mut harness = start_period(10, 1000);
        let get_stake = |round| if (180..180 + round_count).contains(&round) { stake } else { 0 };
        assert_eq!(request_until_close(&mut harness, get_stake), 200 + added_rounds);
        assert_eq!(harness.get_status().saturated_rounds, paused_rounds);
    }
}

/// The period's mean rate is 5 proofs a round, and one commit reports saturation.
#[test]
fn delayed_evidence_at_the_mean_rate_extends_the_hold_to_96_rounds() {
    for (is_delayed, proof_count, interval, paused_rounds) in [
        (true, 5, 1, 97),
        (true, 40, 8, 97),
        (true, 4, 1, 2),
        (false, 5, 1, 2),
        (true, 700, 200, 11),
    ] {
        let mut harness = start_period(1000, 1000);
        let mut slots = 0..1000;
        for index in 0..120 {
            harness.streams =
                StreamState { is_saturated: index == 0, is_delayed, ..StreamState::default() };
            let proofs = (index % interval == 0)
                .then(|| harness.build_proofs(&Vec::from_iter(slots.by_ref().take(proof_count))));
            commit_and_restore(&mut harness, Round(12 + index), proofs.as_slice());
        }
        assert_eq!(harness.get_status().saturated_rounds, paused_rounds, "{proof_count}");
    }
}

#[test]
fn period_stops_only_in_its_last_quarter() {
    for (request_round, closing_round) in [(54, 200), (55, 201), (160, 297)] {
        let get_stake = |round| 4 * u64::from(round == request_round);
        assert_eq!(request_until_close(&mut start_period(10, 1000), get_stake), closing_round);
    }
}

#[test]
fn first_request_publishes_the_whole_hold_in_the_deadline() {
    let mut harness = start_period(10, 1000);
    harness.certify_each_round(Round(189));
    harness.streams.is_saturated = true;
    harness.certify_each_round(Round(190));
    assert_eq!(harness.get_status().deadline_round, 200 + 1 + 96);
}

#[test]
fn commit_that_spans_the_end_of_a_pause_counts_only_its_paused_rounds() {
    let mut harness = start_period(10, 1000);
    harness.certify_each_round(Round(169));
    (harness.streams.is_saturated, harness.streams.is_outage) = (true, true);
    harness.commit_bodies(Round(170), &[]);
    harness.streams.is_saturated = false;
    harness.commit_bodies(Round(290), &[]);
    let status = harness.get_status();
    assert_eq!((status.saturated_rounds, status.deadline_round), (97, Round(297)));
    assert!(!harness.read_ledger().is_saturated());
}

#[test]
fn lasting_pause_moves_each_period_by_max_pause_rounds() {
    for max_rounds in [0, 130] {
        let mut harness = start_period(10, max_rounds);
        let closing_rounds = [(); 2].map(|()| request_until_close(&mut harness, |_| 10));
        assert_eq!(closing_rounds, [200 + max_rounds, 2 * (200 + max_rounds)]);
        assert_eq!(harness.list_missing_slots(0).len(), 10);
    }
}

#[test]
fn lasting_pause_moves_a_challenge_by_max_pause_rounds() {
    for (max_pause_rounds, closing_round) in [(Some(0), 50), (Some(70), 120), (None, 50 + 32 * 20)]
    {
        let mut harness =
            start_with_challenges(Parameters { max_pause_rounds, ..build_parameters() });
        harness.streams.is_saturated = true;
        harness.certify_each_round(Round(800));
        assert_eq!(harness.list_missed_challenges(), [0, 1].map(|id| (id, Round(closing_round))));
    }
}

/// Returns a chain at round 1,030, after 1,000 rounds in which all stake has reported an outage.
/// `max_pause_rounds` is 200, and two challenges had 20 rounds left.
fn run_long_outage(is_witnessed: bool) -> Harness {
    let mut harness = start_with_challenges(Parameters {
        max_pause_rounds: Some(200),
        snapshot_interval_checkpoints: 1,
        ..build_parameters()
    });
    harness.streams = StreamState {
        saturated_stake: Stake(10),
        is_outage: true,
        is_witnessed,
        ..StreamState::default()
    };
    (31..=1030).for_each(|round| commit_and_restore(&mut harness, Round(round), &[]));
    harness
}

#[test]
fn witnessed_outage_moves_deadlines_beyond_max_pause_rounds() {
    assert_ne!(run_long_outage(false).list_slashes(), []);
    let mut harness = run_long_outage(true);
    harness.streams = StreamState::default();
    // The hold of 96 rounds is exempt too.
    harness.certify_each_round(Round(1030 + 96 + 19));
    assert_eq!((harness.get_status().period, harness.list_missed_challenges()), (0, vec![]));
    harness.commit_in_next_round(&[harness.build_proofs(&[0, 2]), harness.build_response(0)]);
    harness.certify_each_round(Round(1200));
    assert_eq!(harness.list_missed_challenges(), [(1, Round(1150))]);
    assert_eq!(harness.list_missing_slots(0), [1]);
}

#[test]
fn pause_after_a_witnessed_outage_gets_from_half_of_the_limit_to_all_of_it() {
    let mut harness = run_long_outage(true);
    harness.streams.is_witnessed = false;
    let get_deadlines = |harness: &Harness| {
        let challenge = harness.read_ledger().get_challenge(ChallengeId(0)).unwrap();
        [harness.get_status().deadline_round, challenge.deadline_round.unwrap()]
    };
    harness.certify_each_round(Round(1030 + 96));
    let deadlines = get_deadlines(&harness);
    harness.certify_each_round(Round(1500));
    let closing_rounds =
        [harness.find_closing_record(0).checkpoint.round, harness.list_missed_challenges()[0].1];
    for (closing_round, deadline_round) in closing_rounds.into_iter().zip(deadlines) {
        // A deadline passes at the next checkpoint.
        assert!((100..210).contains(&(closing_round - deadline_round)), "{closing_round}");
    }
}

#[test]
fn block_of_version_5_with_a_witnessed_outage_is_ignored() {
    use proofledger_ledger::{PauseRequest, PayloadHeader};
    let header =
        PayloadHeader { pause_request: PauseRequest::WitnessedOutage, ..Default::default() };
    for (version, ignored_count) in [(5, 1), (6, 0)] {
        let mut harness = Harness::with_version(version);
        let output = harness.commit_payloads(Round(1), &[harness.encode_header(&header)]);
        assert_eq!(output.ignored_blocks.len(), ignored_count);
    }
}

/// A provider's bursts saturate the validators in 10 of every 80 rounds, and no client has a backlog.
#[test]
fn short_bursts_pause_less_than_half_of_the_rounds() {
    let mut harness = start_period(10, 1000);
    for round in 12..812 {
        harness.streams.is_saturated = round % 80 < 10;
        harness.certify_each_round(Round(round));
    }
    let paused_rounds = harness.get_status().saturated_rounds;
    assert!(paused_rounds < 400, "{paused_rounds} of 800 rounds were paused");
}

#[test]
fn pause_moves_no_period_whose_proofs_have_all_counted() {
    let mut harness = start_period(1, 1000);
    harness.commit_bodies(Round(12), &[harness.build_proofs(&[0])]);
    assert_eq!(request_until_close(&mut harness, |_| 10), 200);
}

/// The requests stop at round 400, and the proofs arrive from 80 rounds later.
#[test]
fn outage_through_the_end_of_a_period_costs_no_proof() {
    let mut harness = start_period(10, 1000);
    harness.streams.is_saturated = true;
    harness.certify_each_round(Round(400));
    harness.streams.is_saturated = false;
    prove_until_close(&mut harness, 480, 1);
    assert_eq!(harness.list_missing_slots(0), [0; 0]);
}

/// The mean rate is 5 proofs a round, and the pause ends at round 286 with 10 rounds left.
#[test]
fn period_stays_open_after_a_pause_while_proofs_count_at_its_mean_rate() {
    for (proof_count, closing_round, missing_count) in [(5, 286 + 199 + 11, 0), (4, 286 + 51, 796)]
    {
        let mut harness = start_period(1000, 1000);
        harness.certify_each_round(Round(189));
        harness.streams.is_saturated = true;
        harness.certify_each_round(Round(190));
        harness.streams.is_saturated = false;
        harness.certify_each_round(Round(286));
        assert_eq!(prove_until_close(&mut harness, 287, proof_count), closing_round);
        assert_eq!(harness.list_missing_slots(0).len(), missing_count);
    }
}

/// The pause ends at round 286, and the proofs are far slower than the period's mean rate.
#[test]
fn delayed_proofs_keep_the_deadline_96_rounds_away_during_a_pause() {
    let mut harness = start_period(100_000, 1000);
    harness.certify_each_round(Round(189));
    harness.streams.is_saturated = true;
    harness.certify_each_round(Round(190));
    harness.streams = StreamState { is_delayed: true, ..StreamState::default() };
    for round in 191..300 {
        harness.commit_bodies(Round(round.into()), &[harness.build_proofs(&[round])]);
    }
    assert_eq!(harness.get_status().deadline_round, 286 + 96);
}

#[test]
fn proofs_move_no_deadline_that_overload_has_not_moved() {
    assert_eq!(prove_until_close(&mut start_period(1000, 1000), 150, 10), 200);
}

/// The provider reaches only validators with at most 1/3 of stake.
#[test]
fn delayed_proof_in_the_last_10_rounds_adds_96_rounds_once() {
    for (rounds, expected) in [([180, 190], 200), ([180, 191], 287), ([191, 280], 287)] {
        let mut harness = start_period(1000, 1000);
        harness.streams.is_delayed = true;
        for (round, slot) in rounds.into_iter().zip(0..) {
            harness.certify_each_round(Round(round - 1));
            let proof = harness.build_proofs(&[slot]);
            commit_and_restore(&mut harness, Round(round), &[proof]);
        }
        assert_eq!(harness.get_status().deadline_round, expected, "{rounds:?}");
    }
}

#[test]
fn delayed_proofs_alone_add_at_most_their_share_of_a_period_and_96_rounds() {
    let mut harness = start_period(1000, 1000);
    harness.streams.is_delayed = true;
    assert_eq!(prove_until_close(&mut harness, 191, 5), 191 + 198 + 96);
    assert_eq!(harness.list_missing_slots(0), [0; 0]);
    let mut harness = start_period(1000, 50);
    harness.streams.is_delayed = true;
    assert_eq!(prove_until_close(&mut harness, 191, 5), 200 + 50);
}

/// One provider's bursts make validators request a pause in 25 of every `interval` rounds.
#[test]
fn bursts_move_a_challenge_by_twice_their_rounds_and_cannot_exceed_the_limit() {
    for (interval, closing_round) in [(400, 50 + 2 * 25), (80, 50 + 2 * 25), (50, 50 + 32 * 20)] {
        let mut harness = start_with_challenges(build_parameters());
        harness.certify_each_round(Round(40));
        for round in 41..800 {
            harness.streams.is_saturated = (round - 41) % interval < 25;
            harness.certify_each_round(Round(round));
        }
        let actual = harness.list_missed_challenges()[0].1.0;
        assert!((closing_round..closing_round + 20).contains(&actual), "closed at {actual}");
    }
}

#[test]
fn pause_limits_new_openings_except_for_customers_with_few() {
    let build_challenges = |customer, slots: std::ops::Range<u32>, nonce| -> Vec<_> {
        let (customer, expiry_round) = (CustomerId(customer), Round(50));
        let build = |slot| SubmissionBody::Challenge { customer, slot, nonce, expiry_round };
        slots.map(SlotId).map(build).collect()
    };
    let mut harness = start_period(200, 1000);
    assert_eq!(harness.file_challenges(Round(12), &build_challenges(0, 0..15, 0)), 15);
    (harness.streams.is_saturated, harness.streams.is_outage) = (true, true);
    // The limit is 2 * 15 + 2, and each customer's share is 4.
    assert_eq!(harness.file_challenges(Round(14), &build_challenges(0, 15..100, 0)), 17);
    harness.assert_rejected(&build_challenges(0, 99..100, 0)[0], Rejection::LimitExceeded);
    assert_eq!(harness.file_challenges(Round(15), &build_challenges(1, 100..200, 0)), 4);
    assert_eq!(harness.file_challenges(Round(16), &build_challenges(0, 9..10, 1)), 1, "it joins");
    harness.streams.is_saturated = false;
    assert_eq!(harness.file_challenges(Round(17), &build_challenges(0, 32..100, 0)), 0);
    harness.commit_bodies(Round(16 + 96), &[]);
    let challenges = Vec::from_iter((0..200).map(|slot| build_challenge(slot, 2, Round(120))));
    assert_eq!(harness.file_challenges(Round(16 + 97), &challenges), 200);
}

/// Returns the providers whose status requires heartbeats at the next checkpoint.
fn list_heartbeat_providers(harness: &mut Harness) -> Vec<ProviderId> {
    let status = harness.get_status();
    let view = harness.commit_bodies(status.commit_round + 10, &[]).status_view.unwrap();
    let is_required = |&id: &_| view.prove_status(id).unwrap().status.is_heartbeat_required;
    (0..status.provider_count).map(ProviderId).filter(is_required).collect()
}

/// Provider 0 owes a quarter of the slots, provider 1 none, and 3,000 others one each.
fn start_market(version: ProtocolVersion, heartbeat_sample_size: Option<u32>) -> Harness {
    let owners = std::iter::repeat_n(0, 1000).chain(2..3002).map(ProviderId);
    let mut registry = SEED.build_registry(3002, 1, owners);
    registry.providers.iter_mut().for_each(|record| record.collateral = Amount(1 << 40));
    let parameters = Parameters { heartbeat_sample_size, ..build_parameters() };
    Harness::start_version(version, parameters, registry)
}

#[test]
fn sample_follows_owed_slots_and_its_members_stay_for_two_periods() {
    let mut harness = start_market(LATEST_PROTOCOL_VERSION, None);
    let mut previous = harness.read_ledger().heartbeat_samples().current.clone();
    for period in 0..4 {
        let samples = harness.read_ledger().heartbeat_samples().clone();
        let get_weight = |id| samples.current.iter().filter(|provider| provider.0 == id).count();
        assert_eq!((samples.current.len(), get_weight(0), get_weight(1)), (128, 32, 0));
        assert!(samples.previous == previous && (samples.current == previous) == (period == 0));
        let mut members = [&samples.current[..], &samples.previous].concat();
        members.sort();
        members.dedup();
        assert_eq!(list_heartbeat_providers(&mut harness), members);
        previous = samples.current.clone();
        harness.settle_period(&[]);
    }
}

#[test]
fn no_heartbeat_is_required_with_a_sample_size_of_0_or_in_version_4() {
    for (version, size) in [(LATEST_PROTOCOL_VERSION, Some(0)), (4, None)] {
        assert_eq!(list_heartbeat_providers(&mut start_market(version, size)), []);
    }
}
