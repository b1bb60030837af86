//! Decisions, linearization and commit time on constructed DAGs.

use proofledger_consensus::BlockRef;
use proofledger_protocol::{Round, Stake};

use crate::builder::DagBuilder;
use crate::fixture::Fixture;
use crate::observer::Observer;

fn is_ordered(observer: &Observer, reference: BlockRef) -> bool {
    let mut blocks = observer.commits.iter().flat_map(|commit| &commit.blocks);
    blocks.any(|block| block.reference() == reference)
}

#[test]
fn direct_commit_needs_precommits_from_more_than_two_thirds() {
    for (precommit_count, is_committed) in [(4, false), (5, true)] {
        let mut dag = DagBuilder::with_rounds(6, 1);
        let leader = dag.get_ranking(Round(1))[0];
        dag.add_round(|author, parent| parent != leader || author < 5);
        dag.add_round(|author, parent| parent != 0 || author < precommit_count);
        let expected = Vec::from_iter(is_committed.then(|| dag.get_reference(Round(1), leader)));
        assert_eq!(Observer::observe(&dag).list_leaders(), expected);
    }
}

#[test]
fn votes_from_exactly_two_thirds_make_no_precommit() {
    let mut dag = DagBuilder::with_rounds(6, 1);
    let leader = dag.get_ranking(Round(1))[0];
    dag.add_round(|author, parent| parent != leader || author < 4);
    dag.add_full_rounds(1);
    assert_eq!(Observer::observe(&dag).list_leaders(), []);
}

#[test]
fn next_rank_commits_in_the_same_round_when_better_ranks_are_absent() {
    let mut dag = DagBuilder::with_rounds(7, 0);
    let ranking = dag.get_ranking(Round(1));
    dag.add_rounds_by(&ranking[2..], 3);
    assert_eq!(Observer::observe(&dag).list_leaders(), [dag.get_reference(Round(1), ranking[2])]);
}

#[test]
fn anchor_commits_an_undecided_rank_only_if_it_reaches_a_precommit() {
    for (is_reached, expected_rank) in [(true, 0), (false, 1)] {
        let mut dag = DagBuilder::with_rounds(4, 1);
        let ranking = dag.get_ranking(Round(1));
        dag.add_round(|author, parent| parent != ranking[0] || author != 3);
        // Only validator 0 cites all three votes.
        dag.add_round(|author, parent| parent != 0 || author == 0);
        dag.add_round(|_, parent| parent != 0 || is_reached);
        dag.add_full_rounds(1);
        // Rounds 2 and 3 are decided, but neither may anchor round 1 or overtake it.
        assert_eq!(Observer::observe(&dag).list_leaders(), []);
        dag.add_full_rounds(1);
        let leaders = Observer::observe(&dag).list_leaders();
        assert_eq!(
            (leaders.len(), leaders[0]),
            (4, dag.get_reference(Round(1), ranking[expected_rank]))
        );
    }
}

#[test]
fn leader_that_splits_the_vote_between_conflicting_blocks_is_skipped_and_both_are_ordered() {
    let mut dag = DagBuilder::with_rounds(4, 1);
    let ranking = dag.get_ranking(Round(1));
    let conflicting_blocks =
        [dag.get_reference(Round(1), ranking[0]), dag.add_block(ranking[0], Round(1), &[])];
    for author in 0..4 {
        let parents =
            [dag.list_blocks(Round(1), &ranking[1..]), vec![conflicting_blocks[author % 2]]]
                .concat();
        dag.add_block(author, Round(2), &parents);
    }
    dag.add_full_rounds(4);
    let observer = Observer::observe(&dag);
    assert_eq!(observer.list_leaders()[0], dag.get_reference(Round(1), ranking[1]));
    assert!(conflicting_blocks.iter().all(|&conflicting| is_ordered(&observer, conflicting)));
    assert!(observer.consensus.has_equivocated(conflicting_blocks[0].author));
    assert!(
        observer
            .commits
            .iter()
            .all(|commit| commit.blocks.is_sorted_by_key(|block| block.reference()))
    );
}

#[test]
fn block_that_its_author_bypassed_is_ordered_after_the_authors_later_blocks() {
    let mut dag = DagBuilder::with_rounds(4, 1);
    let bypassed = dag.get_reference(Round(1), 3);
    dag.add_round(|_, parent| parent != 3);
    dag.add_full_rounds(5);
    let observer = Observer::observe(&dag);
    assert!(
        is_ordered(&observer, dag.get_reference(Round(3), 3)) && !is_ordered(&observer, bypassed)
    );
    dag.add_block(0, Round(8), &[dag.list_blocks(Round(7), &[0, 1, 2]), vec![bypassed]].concat());
    dag.add_blocks(Round(8), &[1, 2, 3], |_, _| true);
    dag.add_full_rounds(3);
    assert!(is_ordered(&Observer::observe(&dag), bypassed));
}

#[test]
fn commit_orders_exactly_the_blocks_above_the_floor_of_the_previous_commit() {
    let mut dag = DagBuilder::with_gc_depth(3);
    let ranking = dag.get_ranking(Round(6));
    // Nobody cites the leader's blocks of rounds 1 to 3, and it returns in round 6.
    for _ in 1..=3 {
        dag.add_round(|author, parent| parent != ranking[0] || author == parent);
    }
    dag.add_blocks(Round(4), &ranking[1..], |_, parent| parent != ranking[0]);
    let mut parents = dag.add_blocks(Round(5), &ranking[1..], |_, _| true);
    dag.add_rounds_by(&ranking[1..], 1);
    parents.push(dag.get_reference(Round(3), ranking[0]));
    let leader = dag.add_block(ranking[0], Round(6), &parents);
    dag.add_full_rounds(2);
    let observer = Observer::observe(&dag);
    assert_eq!((observer.list_leaders()[5], observer.get_floor()), (leader, Round(3)));
    assert!(is_ordered(&observer, dag.get_reference(Round(3), ranking[0])));
    assert!(!is_ordered(&observer, dag.get_reference(Round(2), ranking[0])));
}

#[test]
fn commit_time_is_the_stake_weighted_median_and_never_decreases() {
    let mut dag =
        DagBuilder::new(Fixture::new(&[Stake(1), Stake(1), Stake(1), Stake(3), Stake(2)]));
    let clocks = [[10, 20, 30, 40, u64::MAX], [1; 5], [70; 5], [0; 5], [0; 5], [0; 5]];
    let mut times = Vec::new();
    for (timestamps, round) in clocks.into_iter().zip(1..) {
        let parents = dag.list_round(Round(round - 1));
        for (author, timestamp_ms) in timestamps.into_iter().enumerate() {
            dag.insert_block(dag.fixture.sign_block(author, Round(round), timestamp_ms, &parents));
        }
        times.push(Observer::observe(&dag).consensus.commit_state().time_ms());
    }
    assert_eq!(times, [0, 0, 0, 40, 40, 70]);
}
