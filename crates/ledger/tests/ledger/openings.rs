//! Challenges that share an opening, and the division of memory among customers.
//!
//! The intervals of slot `s` end at the rounds that equal `s` modulo 10.

use proofledger_ledger::ItemCheck;
use proofledger_types::api::Rejection;
use proofledger_types::*;

use crate::harness::*;

/// Commits one challenge for each of `slots`, by `customer`.
fn commit_challenges(
    harness: &mut Harness,
    round: u64,
    customer: u32,
    slots: impl IntoIterator<Item = u32>,
) -> u64 {
    let (customer, expiry_round) = (CustomerId(customer), Round(round + 1));
    let build_body = |(slot, nonce)| SubmissionBody::Challenge {
        customer,
        slot: SlotId(slot),
        nonce,
        expiry_round,
    };
    let bodies: Vec<_> = slots.into_iter().zip(0..).map(build_body).collect();
    harness.file_challenges(Round(round), &bodies)
}

/// Commits each round up to `last_round`. Returns (round, first challenge, challenge count) for the
/// openings that they seed.
fn commit_rounds(harness: &mut Harness, last_round: u64) -> Vec<(u64, u64, u32)> {
    let rounds = Round::iter(harness.get_status().commit_round + 1..=Round(last_round));
    let openings = rounds.flat_map(|round| {
        harness.commit_bodies(round, &[]).new_challenges.into_iter().map(move |info| {
            (round.0, info.terms.challenge.0, info.terms.get_opening().challenge_count)
        })
    });
    openings.collect()
}

fn get_terms(harness: &Harness, challenge: u64) -> OpenChallenge {
    harness.read_ledger().get_challenge(ChallengeId(challenge)).unwrap().terms
}

fn start_with_customers(customer_count: u32, retained_challenges: usize) -> Harness {
    let registry = SEED.build_registry(2, customer_count, [0, 1, 0].map(ProviderId));
    let chain =
        Chain::new(SEED.build_genesis(build_parameters(), &[7, 1, 1, 1].map(Stake), &registry));
    let (open_challenges_per_provider, open_challenges) = (1, 1);
    let limits = Limits {
        open_challenges_per_provider,
        open_challenges,
        retained_challenges,
        ..Limits::default()
    };
    Harness::from_genesis(chain.unwrap().with_limits(limits).unwrap().into(), registry.into())
}

#[test]
fn intervals_are_staggered_by_slot_and_seeded_two_reveals_after_their_end() {
    let mut harness = Harness::default();
    commit_challenges(&mut harness, 3, 0, [2, 0, 2]);
    commit_challenges(&mut harness, 9, 0, [0]);
    commit_challenges(&mut harness, 10, 0, []);
    // The interval of slot 0 has ended, and this commit has the first reveal after it.
    commit_challenges(&mut harness, 11, 0, [0, 2]);
    assert_eq!(commit_rounds(&mut harness, 30), [(12, 1, 2), (14, 0, 3), (22, 4, 1)]);
    let seeds = [0, 2, 5, 1, 4].map(|challenge| get_terms(&harness, challenge).seed);
    assert_eq!(seeds.map(|seed| seed == seeds[0]), [true, true, true, false, false]);

    let ledger = harness.read_ledger();
    let streamed = ledger.iter_seeded_challenges(ProviderId(0), 1);
    assert_eq!(streamed.map(|info| info.terms.challenge.0).collect::<Vec<_>>(), [0, 4]);
}

#[test]
fn opening_is_neither_answerable_nor_announced_without_fresh_reveals() {
    let mut harness = Harness::default();
    commit_challenges(&mut harness, 3, 0, [0]);
    let early = [harness.build_response(0)];
    harness.is_revealing = false;
    assert_eq!(commit_rounds(&mut harness, 30), []);
    harness.assert_rejected(&early[0], Rejection::UnknownChallenge);
    harness.commit_bodies(Round(31), &early);
    harness.is_revealing = true;
    assert_eq!(commit_rounds(&mut harness, 40), [(33, 0, 1)]);
    harness.commit_certificate(Round(41), CheckpointIndex(3));
    harness.commit_certificate(Round(55), CheckpointIndex(4));
    harness.commit_bodies(Round(90), &[]);
    assert_eq!(harness.list_missed_challenges(), [(0, Round(80))]);
}

#[test]
fn evidence_depends_on_no_identifier_customer_nonce_or_round_within_the_interval() {
    let (mut first, mut second) = (start_with_customers(2, 100), start_with_customers(2, 100));
    commit_challenges(&mut first, 1, 0, [0]);
    commit_rounds(&mut second, 8);
    commit_challenges(&mut second, 9, 1, [1, 2, 0, 0]);
    let [first, second] = [(first, 0), (second, 3)].map(|(mut harness, challenge)| {
        commit_rounds(&mut harness, 12);
        let content = SEED.derive_slot_content(SlotId(0));
        let terms = get_terms(&harness, challenge);
        terms
            .is_seeded()
            .then(|| terms.to_statement(content, ProofScheme::Token).compute_token())
            .unwrap()
    });
    assert_eq!(first, second);
}

#[test]
fn one_status_entry_and_one_response_stand_for_a_whole_opening() {
    let mut harness = Harness::default();
    commit_challenges(&mut harness, 3, 0, [0, 2].repeat(1000));
    commit_rounds(&mut harness, 19);
    let view = harness.commit_bodies(Round(20), &[]).status_view.unwrap();
    assert_eq!(view.prove_status(ProviderId(0)).unwrap().status.open_challenges.len(), 2);
    harness.commit_certificate(Round(21), CheckpointIndex(2));
    harness.commit_bodies(Round(50), &[harness.build_response(500)]);

    assert_eq!(harness.check_item(&harness.build_response(0)), COUNTED);
    let misses = &harness.records.last().unwrap().missing.challenges;
    assert!(misses.iter().map(|miss| miss.challenge.0).eq((1..2000).step_by(2)));
    assert!(misses[1..].iter().all(|miss| miss.first_challenge == Some(ChallengeId(1))));
    harness.commit_certificate(Round(60), CheckpointIndex(5));
    assert_eq!(harness.list_slashes(), [(2, 0, 0)]);
}

#[test]
fn response_counts_only_for_the_challenges_that_have_not_closed() {
    let mut harness = Harness::default();
    commit_challenges(&mut harness, 3, 0, [2]);
    commit_challenges(&mut harness, 10, 0, [2, 0]);
    commit_rounds(&mut harness, 22);
    harness.commit_certificate(Round(30), CheckpointIndex(2));
    harness.commit_certificate(Round(40), CheckpointIndex(3));
    let [first, second, other] = [0, 1, 2].map(|challenge| harness.build_response(challenge));
    assert_eq!(harness.check_item(&first), ItemCheck::Admissible { deadline_round: Round(50) });
    harness.commit_bodies(Round(50), &[other]);
    assert_eq!(harness.check_item(&second), ItemCheck::Admissible { deadline_round: Round(60) });
    harness.commit_bodies(Round(60), &[second]);
    assert_eq!(harness.list_missed_challenges(), [(0, Round(50))]);
    harness.assert_rejected(&first, Rejection::TooLate);
}

#[test]
fn period_close_splits_an_interval() {
    let mut harness = Harness::start_announced();
    commit_challenges(&mut harness, 100, 0, [2]);
    commit_challenges(&mut harness, 101, 0, [2, 2]);
    assert_eq!(commit_rounds(&mut harness, 110), [(104, 0, 1), (104, 1, 2)]);
    harness.commit_certificate(Round(111), CheckpointIndex(11));
    harness.commit_bodies(Round(140), &[harness.build_response(1)]);
    assert_eq!(harness.list_missed_challenges(), [(0, Round(140))]);
}

#[test]
fn challenges_of_version_1_keep_their_evidence_and_remaining_window_after_the_upgrade() {
    let mut harness = Harness::with_version(1);
    let support = [harness.build_support_payload(2, &[])];
    harness.commit_payloads(Round(1), &support);
    let schedule = MarketOperation::ScheduleUpgrade { protocol_version: 2, first_period: 2 };
    harness.commit_bodies(Round(2), &harness.build_operations(&[schedule]));
    harness.settle_period(&[]);
    commit_challenges(&mut harness, 180, 0, [0, 0]);
    harness.commit_certificate(Round(185), CheckpointIndex(18));
    commit_challenges(&mut harness, 195, 0, [0]);
    let response = harness.build_response(0);
    let descriptor = harness.commit_payloads(Round(200), &support).next_epoch.unwrap();
    let epoch = harness.read_ledger().epoch().build_successor(descriptor).unwrap();
    harness.executor.start_epoch(epoch.into());

    // Challenges 0 and 1 had 10 rounds left, and challenge 2 was unannounced.
    commit_challenges(&mut harness, 235, 0, [0, 0]);
    assert_eq!(get_terms(&harness, 4).get_opening().first_challenge, ChallengeId(3));
    harness.commit_bodies(Round(250), &[response]);
    harness.commit_bodies(Round(260), &[]);
    assert_eq!(harness.list_missed_challenges(), [(1, Round(250)), (2, Round(260))]);
}

#[test]
fn friendly_customer_keeps_no_other_challenge_out() {
    let mut harness = start_with_customers(10, 4000);
    assert_eq!(commit_challenges(&mut harness, 1, 0, [0, 2].repeat(5000)), 1500);
    harness.assert_rejected(&build_challenge(1, 0, Round(20)), Rejection::LimitExceeded);
    assert_eq!(commit_challenges(&mut harness, 2, 1, [0, 1, 2].repeat(250)), 750);

    commit_rounds(&mut harness, 20);
    harness.commit_certificate(Round(21), CheckpointIndex(2));
    harness.commit_bodies(Round(300), &[]);
    assert_eq!(commit_challenges(&mut harness, 301, 0, [0].repeat(2000)), 1500);
}

#[test]
fn every_customer_keeps_its_reserved_share_when_all_others_fill_the_memory() {
    let mut harness = start_with_customers(20, 4000);
    let counts = (0..20).map(|customer| {
        commit_challenges(&mut harness, u64::from(customer) + 1, customer, [0].repeat(2000))
    });
    assert_eq!(counts.min(), Some(50));
    assert!(harness.get_status().challenge_count <= 4000);
}

#[test]
fn status_lists_the_oldest_openings_and_covers_no_later_one() {
    let slot_count = MAX_STATUS_OPENINGS as u32 + 1;
    let mut registry = SEED.build_registry(1, 1, vec![ProviderId(0); slot_count as usize]);
    registry.providers[0].collateral = Amount(1 << 40);
    // The provider's limit on openings grows with the window.
    let parameters = Parameters { response_window_rounds: 2600, ..build_parameters() };
    let mut harness = Harness::new(parameters, registry);
    assert_eq!(commit_challenges(&mut harness, 9, 0, 0..slot_count), u64::from(slot_count));
    let view = harness.commit_bodies(Round(10), &[]).status_view.unwrap();
    let status = view.prove_status(ProviderId(0)).unwrap().status;
    assert_eq!(status.open_challenges.len(), MAX_STATUS_OPENINGS);
    let is_covered = [2, 1].map(|offset| {
        let challenge = ChallengeId((slot_count - offset).into());
        status.covers_challenge(&harness.records[0].checkpoint, challenge)
    });
    assert_eq!(is_covered, [true, false]);
}

#[test]
fn only_a_recent_certificate_announces_challenges() {
    for (version, age, is_announced) in [(2, 7, true), (2, 8, false), (1, 8, true)] {
        let mut harness = Harness::with_version(version);
        harness.file_challenges(Round(1), &[build_challenge(0, 0, Round(20))]);
        harness.commit_each_round(Round(20 + 10 * age));
        harness.commit_certificate(Round(21 + 10 * age), CheckpointIndex(2));
        harness.commit_bodies(Round(300), &[]);
        assert_eq!(harness.list_missed_challenges().len(), usize::from(is_announced));
        harness.commit_certificate(Round(301), harness.get_status().checkpoint_index);
        harness.commit_bodies(Round(500), &[]);
        assert_eq!(harness.list_missed_challenges().len(), 1);
    }
}
