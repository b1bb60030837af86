//! A coalition reveals many rounds of full blocks to validators that the quorum needs.

use std::time::Duration;

use proofledger_consensus::{BlockRef, Message};
use proofledger_types::{LATEST_PROTOCOL_VERSION, Round, Stake};

use crate::acceptance::fill_payload;
use crate::builder::DagBuilder;
use crate::fixture::{Fixture, to_validator};
use crate::network::{Network, build_uniform_links};

const HONEST: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
const COALITION: [usize; 3] = [7, 8, 9];
const WITHHELD_ROUNDS: u64 = 50;
const GIGABIT_BYTES_PER_SECOND: f64 = 125e6;
/// In protocol version 2, a victim needs 15 s to send the whole history to its six peers.
const MAX_COMMIT_GAP: Duration = Duration::from_secs(2);
/// The equivocation budget needs this long to grow to two shared credits of protocol version 2.
const BUDGET_GROWTH_TIME: Duration = Duration::from_millis(2500);
const VERSIONS: [u32; 2] = [2, LATEST_PROTOCOL_VERSION];

#[derive(Clone, Copy, PartialEq)]
enum Shape {
    /// Each member's blocks cite its previous one.
    SeparateChains,
    /// Each block cites those of the other members, but not its author's previous one.
    NoOwnParent,
    /// Each block cites all members, and the last three rounds are empty.
    EmptyHeads,
}

/// The honest validators, each of which the quorum needs, and the blocks that they have sent.
struct Attack {
    network: Network,
    honest_blocks: DagBuilder,
    last_commit: (u64, Duration),
    longest_commit_gap: Duration,
}

impl Attack {
    fn start(version: u32) -> Self {
        let fixture = Fixture::with_version(version, &[Stake(1); 10], |parameters| {
            parameters.reputation_interval_commits = 1000;
        });
        let mut network = Network::start(fixture.clone(), build_uniform_links(60));
        network.uplink_bytes_per_second = GIGABIT_BYTES_PER_SECOND;
        COALITION.iter().for_each(|&member| network.stop_validator(member, true));
        let mut attack = Self {
            network,
            honest_blocks: DagBuilder::new(fixture),
            last_commit: Default::default(),
            longest_commit_gap: Duration::ZERO,
        };
        attack.run_until(|attack| attack.get_round() > WITHHELD_ROUNDS);
        attack
    }

    fn get_round(&self) -> Round {
        self.network.get_consensus(0).own_round()
    }

    fn is_led_by_member(&self) -> bool {
        let state = self.network.get_consensus(0).commit_state();
        let leader = state.get_first_leader(&self.network.fixture.epoch, self.get_round());
        COALITION.contains(&leader.to_usize())
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            self.network.run_for_ms(1);
            let states = HONEST.map(|index| self.network.get_consensus(index));
            for (index, state) in states.iter().enumerate() {
                let block = state.get_latest_block(to_validator(index)).cloned();
                block.map(|block| self.honest_blocks.insert_block(block.into()));
            }
            let index = states.iter().map(|state| state.commit_state().index()).min().unwrap();
            let gap = self.network.now - self.last_commit.1;
            assert!(gap < 100 * MAX_COMMIT_GAP, "no commit follows commit {index}");
            self.longest_commit_gap = self.longest_commit_gap.max(gap);
            if index > self.last_commit.0 {
                self.last_commit = (index.0, self.network.now);
            }
        }
    }

    /// Signs blocks up to the current round, and delivers them to `victim` alone.
    fn reveal_history(&mut self, victim: usize, shape: Shape, round_count: u64) {
        let head_round = self.get_round();
        let mut previous: Vec<BlockRef> = Vec::new();
        for round in Round::iter(head_round + 1 - round_count..=head_round) {
            let sign_block = |author| {
                let mut parents = previous.clone();
                parents.retain(|parent| match shape {
                    Shape::SeparateChains => parent.author == to_validator(author),
                    Shape::NoOwnParent => parent.author != to_validator(author),
                    Shape::EmptyHeads => true,
                });
                parents.extend(self.honest_blocks.list_round(round - 1));
                let empty = self.network.fixture.sign_block(author, round, victim as u64, &parents);
                let is_empty = shape == Shape::EmptyHeads && round + 3 > head_round;
                if is_empty { empty } else { fill_payload(&self.honest_blocks, empty) }
            };
            let envelopes = COALITION.map(sign_block);
            previous = envelopes.iter().map(|envelope| envelope.block.reference()).collect();
            for (author, envelope) in COALITION.into_iter().zip(envelopes) {
                self.network.inject_message(author, victim, Message::Block(envelope));
            }
        }
    }

    fn assert_commits_continue(mut self, max_gap: Duration) {
        let end_round = self.get_round() + 80;
        self.run_until(|attack| attack.get_round() >= end_round);
        let gap = self.longest_commit_gap;
        assert!(gap < max_gap, "commits stalled for {gap:?}");
    }
}

fn reveal_to_one_validator(shape: Shape, is_led_by_member: bool) {
    for mut attack in VERSIONS.map(Attack::start) {
        attack.run_until(|attack| attack.is_led_by_member() == is_led_by_member);
        attack.reveal_history(0, shape, WITHHELD_ROUNDS);
        attack.assert_commits_continue(MAX_COMMIT_GAP);
    }
}

#[test]
fn withheld_chains_do_not_stall_commits() {
    reveal_to_one_validator(Shape::SeparateChains, false);
}

#[test]
fn withheld_history_of_a_leader_does_not_stall_commits() {
    reveal_to_one_validator(Shape::EmptyHeads, true);
}

#[test]
fn withheld_history_below_empty_blocks_does_not_stall_commits() {
    reveal_to_one_validator(Shape::EmptyHeads, false);
}

#[test]
fn withheld_blocks_without_an_own_parent_do_not_stall_commits() {
    reveal_to_one_validator(Shape::NoOwnParent, false);
}

#[test]
fn different_withheld_history_for_each_validator_does_not_stall_commits() {
    for (version, growth_time) in VERSIONS.into_iter().zip([BUDGET_GROWTH_TIME, Duration::ZERO]) {
        let mut attack = Attack::start(version);
        for victim in HONEST {
            attack.reveal_history(victim, Shape::SeparateChains, WITHHELD_ROUNDS);
        }
        attack.assert_commits_continue(MAX_COMMIT_GAP + growth_time);
    }
}

#[test]
fn full_blocks_for_one_validator_in_every_round_do_not_stall_commits() {
    for mut attack in VERSIONS.map(Attack::start) {
        for round in Round::iter(attack.get_round()..).take(100) {
            attack.run_until(|attack| attack.get_round() > round);
            attack.reveal_history(0, Shape::SeparateChains, 1);
        }
        attack.assert_commits_continue(MAX_COMMIT_GAP);
    }
}
