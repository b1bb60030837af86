//! Filing, announcement, answers and retention of challenges.

use proofledger_ledger::ItemCheck;
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::*;

use crate::harness::*;

const FIRST_FILED: ItemCheck = ItemCheck::Decided(ItemResult::Filed { challenge: ChallengeId(0) });

fn get_deadline(harness: &Harness, challenge: u64) -> Option<Round> {
    harness.read_ledger().get_challenge(ChallengeId(challenge)).unwrap().deadline_round
}

/// Returns a chain of each version whose checkpoint 2 covers `challenge_count` seeded openings.
fn start_each_version(challenge_count: u64) -> [Harness; 2] {
    [1, 2].map(|version| {
        let mut harness = Harness::with_version(version);
        let bodies =
            (0..challenge_count).map(|nonce| build_challenge(2 * nonce as u32, nonce, Round(20)));
        harness.commit_bodies(Round(1), &bodies.collect::<Vec<_>>());
        harness.commit_each_round(Round(20));
        harness
    })
}

#[test]
fn response_window_starts_at_the_covering_certificate_in_version_1() {
    let mut harness = Harness::with_version(1);
    harness.commit_bodies(Round(10), &[build_challenge(0, 0, Round(20))]);
    let output = harness.commit_bodies(Round(11), &[build_challenge(1, 1, Round(20))]);
    assert_eq!(output.new_challenges[0].terms.earliest_deadline_round, 40);

    harness.commit_bodies(Round(60), &[]);
    assert_eq!(get_deadline(&harness, 0), None);
    harness.commit_certificate(Round(61), CheckpointIndex(1));
    assert_eq!([0, 1].map(|id| get_deadline(&harness, id)), [Some(Round(90)), None]);
    harness.commit_certificate(Round(80), CheckpointIndex(4));
    assert_eq!([0, 1].map(|id| get_deadline(&harness, id)), [Some(Round(90)), Some(Round(100))]);
    harness.commit_bodies(Round(150), &[]);
    assert_eq!(harness.list_missed_challenges(), [(0, Round(90)), (1, Round(100))]);
}

#[test]
fn response_counts_up_to_the_closing_commit() {
    for mut harness in start_each_version(2) {
        harness.commit_certificate(Round(23), CheckpointIndex(2));
        let [last, late] = [0, 1].map(|challenge| [harness.build_response(challenge)]);
        assert_eq!(
            harness.check_item(&last[0]),
            ItemCheck::Admissible { deadline_round: Round(50) }
        );
        harness.commit_bodies(Round(50), &last);
        harness.commit_bodies(Round(51), &late);

        assert_eq!(harness.list_missed_challenges(), [(1, Round(50))]);
        assert_eq!(harness.check_item(&last[0]), COUNTED);
        harness.assert_rejected(&late[0], Rejection::TooLate);
    }
}

#[test]
fn closing_commit_counts_after_a_stall_longer_than_the_retention() {
    for mut harness in start_each_version(2) {
        harness.commit_certificate(Round(23), CheckpointIndex(2));
        harness.commit_bodies(Round(1000), &[harness.build_response(0)]);
        assert_eq!(harness.list_missed_challenges(), [(1, Round(50))]);
    }
}

#[test]
fn invalid_responses_are_rejected_with_their_cause_and_never_count() {
    for mut harness in start_each_version(1) {
        let valid = harness.build_response(0);
        harness.start_replica().assert_rejected(&valid, Rejection::UnknownChallenge);
        let invalid = [forge_evidence(valid.clone()), replace_provider(valid, 1)];
        harness.assert_rejected(&invalid[0], Rejection::InvalidEvidence);
        harness.assert_rejected(&invalid[1], Rejection::WrongProvider);
        harness.commit_certificate(Round(23), CheckpointIndex(2));
        harness.commit_bodies(Round(50), &invalid);
        assert_eq!(harness.list_missed_challenges(), [(0, Round(50))]);
    }
}

#[test]
fn challenge_is_filed_only_within_its_lifetime() {
    let mut harness = Harness::default();
    harness.commit_bodies(Round(29), &[]);
    let bodies = [Round(29), Round(30), Round(80), Round(81), Round::MAX]
        .map(|expiry_round| build_challenge(0, 0, expiry_round));
    harness.assert_rejected(&bodies[0], Rejection::TooLate);
    assert_eq!(harness.check_item(&bodies[1]), ItemCheck::Admissible { deadline_round: Round(30) });
    harness.assert_rejected(&bodies[3], Rejection::ExpiryTooFar);
    harness.assert_rejected(&build_challenge(3, 0, Round(40)), Rejection::UnknownSlot);
    assert_eq!(harness.file_challenges(Round(30), &bodies), 2);
    assert_eq!(harness.check_item(&bodies[1]), FIRST_FILED);
}

#[test]
fn replayed_challenge_is_never_filed_again_even_after_it_is_forgotten() {
    let mut harness = Harness::default();
    let duplicates = [build_challenge(2, 0, Round(60)), build_challenge(2, 0, Round(60))];
    harness.commit_bodies(Round(10), &duplicates);
    harness.commit_each_round(Round(20));
    harness.commit_certificate(Round(23), CheckpointIndex(2));
    for round in 24..=61 + ProtocolConfig::default().challenge_retention_rounds {
        assert_eq!(harness.check_item(&duplicates[0]), FIRST_FILED, "round {round}");
        harness.commit_bodies(Round(round), &duplicates);
    }
    harness.assert_rejected(&duplicates[0], Rejection::TooLate);
    assert_eq!(harness.read_ledger().get_challenge(ChallengeId(0)), None);
    assert_eq!(harness.get_status().challenge_count, 1);
}

#[test]
fn quota_is_per_period() {
    let mut registry = build_registry();
    registry.customers[0].challenge_quota = 2;
    let mut harness = Harness::new(build_parameters(), registry);
    harness.announce_first_period();
    let bodies = [0, 0, 1, 2].map(|nonce| build_challenge(0, nonce, Round(120)));
    assert_eq!(harness.file_challenges(Round(90), &bodies), 2);
    harness.assert_rejected(&bodies[3], Rejection::QuotaExceeded);
    assert_eq!(harness.file_challenges(Round(100), &bodies), 0);
    assert_eq!(harness.file_challenges(Round(101), &bodies), 1);
}
