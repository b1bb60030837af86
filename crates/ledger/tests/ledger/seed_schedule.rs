//! From protocol version 3, nothing advances on a seed chain that has stopped.

use proofledger_ledger::OrderedCommit;
use proofledger_types::*;

use crate::harness::*;

#[test]
fn period_waits_for_a_reveal_after_its_announcement() {
    let mut harness = Harness::with_version(3);
    harness.certify_each_round(Round(101));
    harness.is_revealing = false;
    harness.certify_each_round(Round(1000));
    let status = harness.get_status();
    assert_eq!((status.period, status.closed_round), (1, Round(199)));
    harness.is_revealing = true;
    harness.certify_each_round(Round(1010));
    assert_eq!(harness.get_status().period, 2);
    assert_ne!(harness.get_status().period_seed, status.period_seed);
}

#[test]
fn delaying_a_close_selects_no_seed() {
    let seeds =
        [(100, false), (150, false), (333, false), (100, true)].map(|(round, is_saturated)| {
            let mut harness = Harness::with_version(3);
            harness.certify_each_round(Round(11));
            harness.streams = StreamState {
                max_settled_round: Some(Round(99)),
                is_saturated,
                ..StreamState::default()
            };
            harness.certify_each_round(Round(round - 1));
            harness.streams.max_settled_round = None;
            harness.certify_each_round(Round(400));
            let checkpoint = &harness.find_closing_record(0).checkpoint;
            (checkpoint.round.0, checkpoint.period_seed)
        });
    assert_eq!(seeds, [100, 150, 340, 196].map(|round| (round, seeds[0].1)));
}

#[test]
fn seed_is_taken_at_the_aligned_round_below_the_announced_deadline() {
    let compute_seed = |withheld_round| {
        let mut harness = Harness::with_version(3);
        // The announcement at round 45 gives the deadline 113, and the alignment is 25 rounds.
        harness.commit_each_round(Round(44));
        for round in Round::iter(45..=113) {
            harness.is_revealing = round != withheld_round;
            harness.certify_each_round(round);
        }
        harness.find_closing_record(0).checkpoint.period_seed
    };
    assert_ne!(compute_seed(100), compute_seed(0));
    assert_eq!(compute_seed(101), compute_seed(0));
}

#[test]
fn seeds_depend_on_every_64th_commit_digest_only_64_commits_later() {
    let compute_seeds = |varied_round| {
        let mut harness = Harness::with_version(3);
        harness.certify_each_round(Round(varied_round - 1));
        let payload = harness.build_reveal_payload(Round(varied_round));
        let commit = OrderedCommit {
            index: CommitIndex(varied_round),
            leader_round: Round(varied_round),
            blocks: vec![(LEADER, &payload)],
            settled_round: Round(varied_round),
            ..OrderedCommit::default()
        };
        harness.executor.execute_commit(&commit, None, Vec::new).unwrap();
        harness.certify_each_round(Round(200));
        [0, 1].map(|period| harness.find_closing_record(period).checkpoint.period_seed)
    };
    let [expected, unchanged, changed] = [62, 63, 64].map(compute_seeds);
    assert_eq!(unchanged, expected);
    assert!(changed[0] == expected[0] && changed[1] != expected[1]);
}

#[test]
fn slot_owes_one_response_for_all_challenges_while_the_chain_was_stopped() {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let mut harness = Harness::start_version(3, parameters, build_registry());
    harness.announce_first_period();
    harness.is_revealing = false;
    for round in Round::iter(20..6020).step_by(10) {
        assert_eq!(harness.file_challenges(round, &[build_challenge(0, round.0, round)]), 1);
    }
    harness.is_revealing = true;
    harness.certify_each_round(Round(6031));
    let ledger = harness.read_ledger();
    let owed = ledger.iter_seeded_challenges(ProviderId(0), 0);
    let member_counts = owed.map(|info| info.terms.get_opening().challenge_count);
    assert_eq!(member_counts.collect::<Vec<_>>(), [600]);
}

#[test]
fn challenge_joins_no_opening_whose_interval_a_reveal_has_followed() {
    let mut harness = Harness::with_version(3);
    for round in Round::iter(9..=12) {
        harness.commit_bodies(round, &[build_challenge(0, 0, round)]);
    }
    let get_first = |id| {
        let info = harness.read_ledger().get_challenge(ChallengeId(id)).unwrap();
        info.terms.get_opening().first_challenge.0
    };
    assert_eq!([0, 1, 2, 3].map(get_first), [0, 0, 2, 2]);
}

/// Returns how many of three periods get a seed that an opening has published.
fn count_published_period_seeds(version: ProtocolVersion, migration_round: Option<Round>) -> usize {
    let mut registry = SEED.build_registry(1, 1, [ProviderId(0); 10]);
    registry.providers[0].collateral = Amount(1 << 40);
    registry.customers[0].challenge_quota = 10_000;
    let mut harness = Harness::start_version(version, build_parameters(), registry);
    harness.announce_first_period();
    let mut published_seeds = Vec::new();
    for round in Round::iter(12..=400) {
        // Each round ends the interval of one slot, so each commit seeds an opening.
        let bodies = Vec::from_iter((0..10).map(|slot| build_challenge(slot, 0, round)));
        let certificate = harness.certify_checkpoint(harness.get_status().checkpoint_index);
        let output =
            harness.commit_payloads(round, &[harness.build_payload(Some(certificate), &bodies)]);
        published_seeds.extend(output.new_challenges.iter().map(|info| info.terms.seed));
        if migration_round == Some(round) {
            harness.restart(RestartKind::Migration, 0);
        }
    }
    let seeds = (0..3).map(|period| harness.find_closing_record(period).checkpoint.period_seed);
    seeds.filter(|seed| published_seeds.contains(seed)).count()
}

#[test]
fn no_opening_publishes_the_seed_of_a_period() {
    for version in [4, 5] {
        assert_eq!(count_published_period_seeds(version, None), 0);
    }
}

#[test]
fn migration_ends_the_early_publication_of_period_seeds_in_version_3() {
    assert_eq!(count_published_period_seeds(3, None), 3);
    assert_eq!(count_published_period_seeds(3, Some(Round(99))), 0);
}
