//! Random DAGs with conflicting blocks, each seen through many partial views and delivery orders.
//!
//! `MODEL_DAG_COUNT` sets the number of DAGs.

use std::sync::Arc;

use proofledger_consensus::{BlockRef, Commit, CommitState};
use proofledger_types::{Committee, Round, Stake};
use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::builder::DagBuilder;
use crate::fixture::{Fixture, to_validator};
use crate::observer::Observer;

const ROUND_COUNT: u64 = 30;
const VIEW_COUNT: usize = 6;
/// The validator whose blocks come from a real `Consensus`.
const PROPOSER: usize = 0;

struct Model {
    rng: ChaCha8Rng,
    committee: Committee,
    byzantine: Vec<usize>,
    dag: DagBuilder,
    proposer: Observer,
    /// For each author, the probability that a block of the next round prefers it as a parent.
    visibilities: Vec<f64>,
    /// Whether the proposer's blocks are first cited at the edge of garbage collection.
    hides_proposer: bool,
}

impl Model {
    fn generate(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let validator_count = *[4, 4, 4, 5, 6, 7, 7, 8, 9, 10].choose(&mut rng).unwrap();
        let max_stake = *[1, 1, 3, 10].choose(&mut rng).unwrap();
        let stakes: Vec<_> =
            (0..validator_count).map(|_| Stake(rng.random_range(1..=max_stake))).collect();
        let dag =
            DagBuilder::new(Fixture::with_version(2 + seed as u32 % 2, &stakes, |parameters| {
                parameters.gc_depth = *[3, 3, 4, 6, 60].choose(&mut rng).unwrap();
                parameters.reputation_interval_commits = rng.random_range(1..=5);
            }));
        let mut model = Self {
            hides_proposer: rng.random_bool(0.2),
            rng,
            committee: Committee::new(stakes),
            byzantine: Vec::new(),
            proposer: Observer::new(&dag, PROPOSER),
            dag,
            visibilities: vec![1.0; validator_count],
        };
        model.byzantine = model.draw_minority(1.0);
        (1..=ROUND_COUNT).for_each(|round| model.add_round(Round(round)));
        model
    }

    fn sum_stake(&self, authors: &[usize]) -> Stake {
        authors.iter().map(|&author| self.committee.get_stake(to_validator(author))).sum()
    }

    /// Draws each validator but the proposer with `probability`, while the rest is a quorum.
    fn draw_minority(&mut self, probability: f64) -> Vec<usize> {
        let mut candidates: Vec<_> = (PROPOSER + 1..self.committee.size()).collect();
        candidates.shuffle(&mut self.rng);
        let mut minority = Vec::new();
        for candidate in candidates {
            minority.push(candidate);
            let remaining_stake = self.committee.total_stake() - self.sum_stake(&minority);
            if !self.committee.is_quorum(remaining_stake) || !self.rng.random_bool(probability) {
                minority.pop();
            }
        }
        minority
    }

    fn add_round(&mut self, round: Round) {
        for visibility in &mut self.visibilities {
            if self.rng.random_bool(0.4) {
                *visibility = *[0.0, 0.3, 0.6, 0.9, 1.0].choose(&mut self.rng).unwrap();
            }
        }
        if self.hides_proposer {
            let gc_depth = self.dag.fixture.epoch.parameters().gc_depth;
            self.visibilities.fill(1.0);
            self.visibilities[PROPOSER] = if round.is_multiple_of(gc_depth) { 0.7 } else { 0.0 };
        }
        while self.proposer.get_proposal_round() != Some(round) {
            for parent in self.draw_parents(PROPOSER, round) {
                self.proposer.deliver_history(&self.dag, parent);
            }
            self.proposer.advance_ms(60_000);
            assert!(self.proposer.now.as_secs() < 60_000, "no proposal for round {round}");
        }
        let absent = self.draw_minority(0.1);
        for author in (PROPOSER + 1..self.committee.size()).filter(|index| !absent.contains(index))
        {
            let max_count = if self.byzantine.contains(&author) { 3 } else { 1 };
            for _ in 0..self.rng.random_range(1..=max_count) {
                let parents = self.draw_parents(author, round);
                self.dag.add_block(author, round, &parents);
            }
        }
        // A validator that is late in round 1 passes over that round.
        let is_proposer_late = round > 1 && (self.hides_proposer || self.rng.random_bool(0.3));
        for block in self.dag.list_round(round).into_iter().filter(|_| is_proposer_late) {
            self.proposer.deliver_history(&self.dag, block);
        }
        self.proposer.advance_ms(60_000);
        self.proposer.propose_block(&mut self.dag);
    }

    fn draw_parents(&mut self, author: usize, round: Round) -> Vec<BlockRef> {
        let gc_depth = self.dag.fixture.epoch.parameters().gc_depth;
        let mut candidates: Vec<_> = (0..self.committee.size())
            .map(|parent| {
                let is_required = parent == author && !self.byzantine.contains(&author);
                let is_visible = self.rng.random_bool(self.visibilities[parent]);
                let priority = self.rng.random_range(0..=(self.visibilities[parent] * 1e3) as u32);
                (is_required, is_visible, priority, parent)
            })
            .collect();
        candidates.sort_unstable();
        let (mut parents, mut strong_authors) = (Vec::new(), Vec::new());
        for (is_required, is_visible, _, parent) in candidates.into_iter().rev() {
            let has_quorum = self.committee.is_quorum(self.sum_stake(&strong_authors));
            let min_age = match is_required || is_visible || !has_quorum {
                true => 1,
                false if self.rng.random_bool(self.visibilities[parent] / 3.0) => {
                    self.rng.random_range(2..=4)
                }
                false => continue,
            };
            let found = (min_age..=gc_depth.min((round - 1).0)).find_map(|age| {
                self.dag.list_blocks(round - age, &[parent]).choose(&mut self.rng).copied()
            });
            strong_authors.extend(found.filter(|block| block.round + 1 == round).map(|_| parent));
            parents.extend(found);
        }
        parents
    }

    /// Delivers a random subset of the DAG in a random order, with restarts and with catch-up
    /// from `expected`, and checks that the commits agree with `expected`, which it extends.
    fn check_view(&mut self, expected: &mut Vec<Arc<Commit>>, peer_floor: Round) {
        let rng = &mut self.rng;
        let (fraction, max_skew) = (rng.random_range(0.1..1.0), rng.random_range(1..600));
        let mut roots: Vec<_> = self.dag.blocks.keys().copied().collect();
        roots.retain(|_| rng.random_bool(fraction));
        roots.sort_by_cached_key(|root| root.round.0 * 100 + rng.random_range(0..max_skew));
        let mut observer = Observer::new(&self.dag, rng.random_range(0..self.committee.size()));
        observer.peer_floor = peer_floor;
        observer.restart();
        let disturbance = rng.random_range(0..4);
        for root in roots {
            observer.deliver_history(&self.dag, root);
            let index = observer.consensus.commit_state().index().0 as usize;
            match (disturbance, rng.random_range(0..20)) {
                (0, 0) => observer.restart(),
                (0, 1) if index < expected.len() => observer.apply_fetched_commit(&expected[index]),
                (1, 0) if index + 2 <= expected.len() => {
                    let state = build_snapshot(&self.dag, &expected[..index + 2]);
                    observer.consensus.install_state(observer.now, state);
                }
                _ => {}
            }
        }
        for commit in observer.commits {
            match expected.get(commit.index.0 as usize - 1) {
                Some(other) => assert!(commit == *other, "views differ at commit {}", commit.index),
                None => expected.push(commit),
            }
        }
    }
}

pub fn build_snapshot(dag: &DagBuilder, commits: &[Arc<Commit>]) -> CommitState {
    let mut state = CommitState::new(&dag.fixture.epoch);
    commits.iter().for_each(|commit| state.apply_commit(&dag.fixture.epoch, commit));
    CommitState::decode(&dag.fixture.epoch, &state.encode(&dag.fixture.epoch)).unwrap()
}

fn check_sequence(commits: &[Arc<Commit>]) {
    assert!(commits.is_sorted_by(|left, right| left.leader().round() < right.leader().round()));
    let blocks = commits.iter().flat_map(|commit| &commit.blocks);
    let mut references: Vec<_> = blocks.map(|block| block.reference()).collect();
    references.sort_unstable();
    assert!(references.is_sorted_by(|left, right| left < right), "a block is ordered twice");
}

#[test]
fn all_views_agree() {
    let dag_count = std::env::var("MODEL_DAG_COUNT").map_or(600, |count| count.parse().unwrap());
    let mut commit_count = 0;
    for seed in 0..dag_count {
        let result = std::panic::catch_unwind(|| {
            let mut model = Model::generate(seed);
            let mut commits = model.proposer.commits.clone();
            (0..VIEW_COUNT).for_each(|_| model.check_view(&mut commits, Round::MAX));
            // In this view the shared floor stays below the own floor.
            model.check_view(&mut commits, Round(seed % ROUND_COUNT / 2));
            check_sequence(&commits);
            commits.len() as u64
        });
        commit_count += result.unwrap_or_else(|_| panic!("the DAG of seed {seed} fails"));
    }
    println!("{dag_count} DAGs, {commit_count} commits");
    assert!(commit_count > dag_count * ROUND_COUNT / 2);
}
