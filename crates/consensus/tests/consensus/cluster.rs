//! Whole committees in virtual time. [`Network`] itself checks agreement and double signing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Block, Message};
use proofledger_types::Stake;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Fixture, ROUND_INTERVAL, to_validator};
use crate::network::{Network, build_uniform_links, build_wide_area_links, build_zipf_stakes};

pub fn start_local_network(stakes: &[Stake]) -> Network {
    Network::start(Fixture::new(stakes), build_uniform_links(5))
}

/// Runs for `duration_ms`, and returns how far the slowest running validator gets beyond the
/// commits that existed before.
fn count_new_commits(network: &mut Network, duration_ms: u64) -> u64 {
    let start_index = network.commits.len() as u64;
    network.run_for_ms(duration_ms);
    let running = network.validators.iter().flat_map(|validator| &validator.consensus);
    let indexes = running.map(|consensus| consensus.commit_state().index());
    indexes.min().unwrap().saturating_sub(start_index).0
}

#[test]
fn committees_of_any_size_and_stake_commit_every_round() {
    for stakes in [vec![1], vec![1; 2], vec![1; 4], vec![100, 1, 1], vec![1 << 53; 256]] {
        let mut network = start_local_network(&Vec::from_iter(stakes.iter().copied().map(Stake)));
        assert_eq!(count_new_commits(&mut network, 190), 2, "stakes {stakes:?}");
        assert_eq!(network.statistics.fetch_request_count, 0);
    }
}

#[test]
fn bare_quorum_commits_every_round_and_exactly_two_thirds_commits_nothing() {
    let mut network = start_local_network(&[Stake(1), Stake(1), Stake(1), Stake(6)]);
    network.run_for_ms(1025);
    (0..2).for_each(|index| network.stop_validator(index, false));
    assert_eq!(count_new_commits(&mut network, 5000), 100);
    network.stop_validator(2, false);
    assert_eq!(count_new_commits(&mut network, 5000), 0);
}

#[test]
fn validator_with_a_quorum_of_stake_commits_alone() {
    let mut network = start_local_network(&[Stake(7), Stake(3)]);
    network.stop_validator(1, false);
    assert_eq!(count_new_commits(&mut network, 1025), 19);
}

#[test]
fn paused_validators_cost_one_timeout_in_total() {
    let mut network = start_local_network(&[Stake(1); 10]);
    network.run_for_ms(1025);
    (7..10).for_each(|index| network.pause_validator(index, 4000));
    let start_count = network.commits.len();
    network.run_for_ms(3999);
    assert!(network.commits.len() - start_count >= (4000 - 300) / 50);
    assert!(count_new_commits(&mut network, 1000) >= 19);
}

#[test]
fn coalition_with_fast_clocks_cannot_hurry_rounds_even_after_a_stall() {
    // The coalition has exactly 1/3 of stake, then more, which shows that the check can fail.
    for (coalition_size, is_paced) in [(2, true), (3, false)] {
        let mut network = start_local_network(&[Stake(1); 6]);
        network.validators[..coalition_size].iter_mut().for_each(|member| member.clock_gain = 20);
        network.run_for_ms(1000);
        (3..6).for_each(|index| network.stop_validator(index, true));
        network.run_for_ms(1000);
        (3..6).for_each(|index| network.start_validator(index));
        network.run_for_ms(1000);
        let mut first_times = BTreeMap::new();
        for (round, proposal) in
            network.validators[coalition_size..].iter().flat_map(|honest| &honest.proposals)
        {
            let time = first_times.entry(round).or_insert(Duration::MAX);
            *time = proposal.proposed_at.min(*time);
        }
        assert!(first_times.len() >= 35);
        let times = first_times.into_values();
        assert_eq!(
            times.is_sorted_by(|&earlier, &later| later >= earlier + ROUND_INTERVAL),
            is_paced
        );
    }
}

#[test]
fn restart_of_everyone_between_write_and_send_resumes() {
    for is_power_loss in [false, true] {
        let mut network = start_local_network(&[Stake(1); 4]);
        network.run_for_ms(1001);
        assert!(network.get_consensus(0).own_round() > network.get_consensus(0).highest_round());
        (0..4).for_each(|index| network.stop_validator(index, is_power_loss));
        (0..4).for_each(|index| network.start_validator(index));
        assert!(count_new_commits(&mut network, 1000) >= 19);
    }
}

#[test]
fn isolated_validator_fetches_a_long_gap_in_few_round_trips() {
    let mut network = start_local_network(&[Stake(1); 4]);
    network.links = Box::new(|from, to, _| (from != 0 && to != 0).then_some(Duration::ZERO));
    network.run_for_ms(4000);
    network.links = build_uniform_links(50);
    network.stop_validator(3, false);
    // One round per round trip would take 7.5 s.
    assert!(count_new_commits(&mut network, 2500) >= 10);
}

#[test]
fn timeout_grows_until_a_slow_network_commits() {
    // Each validator has a different set of slow senders, so every vote splits without a wait.
    let get_delay = |from, to| Duration::from_millis(if (from + to) % 10 < 3 { 3000 } else { 5 });
    let links = Box::new(move |from, to, message: &mut Message| {
        Some(if matches!(message, Message::Block(_)) {
            get_delay(from, to)
        } else {
            get_delay(0, 0)
        })
    });
    let mut network = Network::start(Fixture::new(&[Stake(1); 10]), links);
    assert!(count_new_commits(&mut network, 120_000) >= 20);
}

#[test]
fn equivocators_are_detected_and_then_cost_no_rounds() {
    let mut network = start_local_network(&[Stake(1); 7]);
    let Fixture { epoch, keys, .. } = network.fixture.clone();
    network.links = Box::new(move |from, to, message| {
        if let Message::Block(envelope) = message
            && from >= 5
            && to % 2 == 0
        {
            let header = envelope.block.header().clone();
            envelope.block =
                Arc::new(Block::sign_header(&epoch, &keys[from], header, "conflicting".into()));
        }
        Some(Duration::from_millis(5))
    });
    network.run_for_ms(1025);
    assert!((0..5).all(|index| network.get_consensus(index).has_equivocated(to_validator(6))));
    assert!(!network.get_consensus(0).has_equivocated(to_validator(1)));
    assert_eq!(count_new_commits(&mut network, 5000), 100);
}

#[test]
fn committee_recovers_from_random_losses_pauses_and_power_cuts() {
    for seed in 0..150 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let stakes = build_zipf_stakes(rng.random_range(4..=10));
        let fixture = Fixture::with_parameters(&stakes, |parameters| {
            parameters.gc_depth = rng.random_range(3..=12);
            parameters.reputation_interval_commits = rng.random_range(1..=4);
        });
        let mut link_rng = ChaCha8Rng::from_rng(&mut rng);
        let links = Box::new(move |_, _, _: &mut Message| {
            link_rng.random_bool(0.85).then(|| Duration::from_millis(link_rng.random_range(0..120)))
        });
        let mut network = Network::start(fixture, links);
        for _ in 0..30 {
            network.run_for_ms(rng.random_range(0..500));
            let index = rng.random_range(0..stakes.len());
            network.stop_validator(index, rng.random());
            network.run_for_ms(rng.random_range(0..100));
            network.start_validator(index);
            network.pause_validator(rng.random_range(0..stakes.len()), rng.random_range(0..300));
        }
        network.links = build_wide_area_links(seed);
        network.run_for_ms(4000);
        assert!(count_new_commits(&mut network, 2000) >= 12, "seed {seed}");
    }
}
