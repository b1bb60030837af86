//! The leader ranking.

use crate::builder::DagBuilder;
use crate::fixture::Fixture;
use proofledger_protocol::{Round, Stake};

#[test]
fn ranking_matches_the_golden_vectors() {
    let dag = DagBuilder::new(Fixture::new(&[
        Stake(50),
        Stake(20),
        Stake(10),
        Stake(10),
        Stake(5),
        Stake(3),
        Stake(2),
    ]));
    let rankings = [1, 2, 3, 1 << 40].map(|round| dag.get_ranking(Round(round)));
    assert_eq!(
        rankings,
        [
            [0, 5, 4, 3, 2, 1, 6],
            [0, 3, 1, 4, 2, 5, 6],
            [0, 4, 5, 1, 2, 3, 6],
            [1, 0, 3, 4, 2, 5, 6]
        ]
    );
}

#[test]
fn first_rank_is_proportional_to_stake() {
    let stakes = [6, 3, 1];
    let dag = DagBuilder::new(Fixture::new(&stakes.map(Stake)));
    let mut counts = [0_u64; 3];
    (1..=10_000).for_each(|round| counts[dag.get_ranking(Round(round))[0]] += 1);
    assert!((0..3).all(|index| counts[index].abs_diff(stakes[index] * 1000) < 200), "{counts:?}");
}
