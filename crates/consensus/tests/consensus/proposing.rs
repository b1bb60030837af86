//! The pacemaker and parent selection.

use proofledger_consensus::{DEFAULT_LEADER_TIMEOUT, Message, get_securing_distance};
use proofledger_protocol::Round;

use crate::builder::DagBuilder;
use crate::fixture::{ROUND_INTERVAL, to_validator};
use crate::observer::Observer;

/// Returns a DAG of four validators with a complete round 1, the ranking of that round, and its
/// last-ranked validator, which has proposed but has received nothing.
fn start_first_round() -> (DagBuilder, Vec<usize>, Observer) {
    start_first_round_of(DagBuilder::with_gc_depth(3))
}

fn start_first_round_of(mut dag: DagBuilder) -> (DagBuilder, Vec<usize>, Observer) {
    let ranking = dag.get_ranking(Round(1));
    let mut observer = Observer::new(&dag, ranking[3]);
    dag.add_rounds_by(&ranking[..3], 1);
    observer.propose_block(&mut dag);
    (dag, ranking, observer)
}

#[test]
fn proposal_waits_for_the_interval_unless_more_than_one_third_has_proposed() {
    let mut dag = DagBuilder::with_rounds(6, 0);
    let mut observer = Observer::new(&dag, 0);
    dag.add_rounds_by(&[1, 2, 3, 4, 5], 2);
    observer.propose_block(&mut dag);
    observer.receive_blocks(
        &dag,
        &[dag.list_round(Round(1)), dag.list_blocks(Round(2), &[1, 2])].concat(),
    );
    assert_eq!(observer.get_proposal_round(), None);
    assert_eq!(observer.consensus.get_next_timeout(observer.now), Some(ROUND_INTERVAL));
    assert_eq!(observer.consensus.get_proposal_round(ROUND_INTERVAL), Some(Round(2)));
    observer.receive_blocks(&dag, &[dag.get_reference(Round(2), 3)]);
    assert_eq!(observer.get_proposal_round(), Some(Round(2)));
}

#[test]
fn leader_wait_ends_with_its_block_its_disconnection_or_the_timeout() {
    for is_delivered in [true, false] {
        let (dag, ranking, mut observer) = start_first_round();
        observer.receive_blocks(&dag, &dag.list_blocks(Round(1), &ranking[1..]));
        observer.advance_ms(100);
        assert_eq!(observer.get_proposal_round(), None);
        assert_eq!(observer.consensus.get_next_timeout(observer.now), Some(DEFAULT_LEADER_TIMEOUT));
        assert_eq!(observer.consensus.get_proposal_round(DEFAULT_LEADER_TIMEOUT), Some(Round(2)));
        if is_delivered {
            observer.receive_blocks(&dag, &dag.list_round(Round(1)));
        } else {
            observer.consensus.handle_disconnected(observer.now, to_validator(ranking[0]));
        }
        assert_eq!(observer.get_proposal_round(), Some(Round(2)));
    }
}

#[test]
fn leader_whose_blocks_lag_is_not_waited_for() {
    const LAG_ROUNDS: u64 = 10;
    let mut dag = DagBuilder::with_rounds(4, 0);
    let mut observer = Observer::new(&dag, 0);
    for round in 1..60 {
        assert_eq!(observer.propose_block(&mut dag).round, round);
        dag.add_blocks(Round(round), &[1, 2, 3], |_, parent| parent != 3);
        observer.receive_blocks(&dag, &dag.list_blocks(Round(round), &[1, 2]));
        observer
            .receive_blocks(&dag, &dag.list_blocks(Round(round.saturating_sub(LAG_ROUNDS)), &[3]));
        observer.advance_ms(if round == 1 { 250 } else { 50 });
    }
    assert_eq!(observer.consensus.get_accepted_round(to_validator(3)), 59 - LAG_ROUNDS);
}

#[test]
fn proposal_waits_for_a_vote_that_completes_a_precommit() {
    let (mut dag, ranking, mut observer) = start_first_round();
    observer.deliver_all(&dag);
    observer.propose_block(&mut dag);
    let mut others = dag.get_ranking(Round(2));
    others.retain(|&index| index != ranking[3]);
    dag.add_blocks(Round(2), &others, |author, parent| (author, parent) != (others[0], ranking[0]));
    observer.receive_blocks(&dag, &dag.list_blocks(Round(2), &others[..2]));
    observer.advance_ms(100);
    assert_eq!(observer.get_proposal_round(), None);
    observer.receive_blocks(&dag, &dag.list_round(Round(2)));
    assert_eq!(observer.get_proposal_round(), Some(Round(3)));
}

#[test]
fn two_rounds_delivered_at_once_each_get_an_own_block() {
    let mut dag = DagBuilder::with_rounds(4, 0);
    dag.add_rounds_by(&[1, 2, 3], 2);
    dag.add_rounds_by(&[1, 2], 1);
    let mut observer = Observer::new(&dag, 0);
    observer.propose_block(&mut dag);
    observer.deliver_all(&dag);
    let proposals = [(); 2].map(|()| observer.propose_block(&mut dag));
    assert_eq!(proposals.map(|proposal| proposal.round), [2, 3]);
    assert!(dag.list_parents(proposals[1]).contains(&proposals[0]));
}

#[test]
fn returning_validator_jumps_over_decided_rounds_and_waits_one_interval() {
    let mut dag = DagBuilder::with_rounds(4, 0);
    let mut observer = Observer::new(&dag, 0);
    let first = observer.propose_block(&mut dag);
    observer.advance_ms(10_000);
    for round in Round::iter(1..=10) {
        let blocks = dag.add_blocks(round, &[1, 2, 3], |_, _| true);
        observer.receive_blocks(&dag, &blocks);
    }
    let second = observer.propose_block(&mut dag);
    assert_eq!(dag.list_parents(second), [vec![first], dag.list_round(Round(9))].concat());
    assert_eq!(observer.get_proposal_round(), None);
    observer.advance_ms(50);
    assert_eq!(observer.get_proposal_round(), Some(Round(11)));
}

#[test]
fn nothing_is_signed_at_the_signing_floor_or_at_an_own_round_learned_from_a_peer() {
    let mut dag = DagBuilder::with_rounds(4, 4);
    let mut observers = [(); 2].map(|()| Observer::observe(&dag));
    dag.add_rounds_by(&[1, 2, 3], 1);
    let own_block = dag.fixture.sign_block(0, Round(6), 0, &dag.list_round(Round(5)));
    observers[0].consensus.set_signing_floor(Round(6));
    observers[1].receive_message(1, Message::Block(own_block));
    assert_eq!(observers[1].consensus.own_round(), 6);
    dag.add_rounds_by(&[1, 2, 3], 1);
    for mut observer in observers {
        for (round, expected) in [(4, None), (5, None), (6, Some(7))] {
            observer.receive_blocks(&dag, &dag.list_round(Round(round)));
            observer.advance_ms(1000);
            assert_eq!(observer.get_proposal_round(), expected.map(Round));
        }
    }
}

#[test]
fn unsynced_proposal_is_neither_sent_nor_counted() {
    let mut dag = DagBuilder::with_rounds(4, 2);
    dag.add_rounds_by(&[1, 2], 1);
    let mut observer = Observer::observe(&dag);
    observer.consensus.propose(observer.now, &dag.fixture.keys[0], 0, "".into());
    assert_eq!((observer.consensus.own_round(), observer.get_proposal_round()), (Round(3), None));
    assert_eq!(observer.reconnect_peer().unwrap().block.round(), 2);
    assert_eq!((observer.commits.len(), observer.broadcasts.len()), (0, 0));
    observer.consensus.handle_proposal_synced(observer.now);
    let block = observer.reconnect_peer().unwrap().block;
    assert_eq!((block.round(), observer.commits.len()), (Round(3), 1));
    assert_eq!(observer.broadcasts, [Message::Block(block.into())]);
}

#[test]
fn equivocator_is_cited_only_when_the_quorum_needs_it() {
    for (is_needed, leader_timeout_ms, wait_ms) in
        [(false, 250, 1000), (true, 250, 1000), (true, 10, 1000), (true, 500, 2000)]
    {
        let mut dag = DagBuilder::with_gc_depth(3);
        dag.fixture.leader_timeout = std::time::Duration::from_millis(leader_timeout_ms);
        let (mut dag, ranking, mut observer) = start_first_round_of(dag);
        let equivocator = dag.add_block(ranking[0], Round(1), &[]).author;
        let senders = if is_needed { &ranking[..2] } else { &ranking[..3] };
        observer.receive_blocks(&dag, &dag.list_blocks(Round(1), senders));
        observer.advance_ms(wait_ms - 1);
        assert_eq!(observer.get_proposal_round().is_none(), is_needed);
        observer.advance_ms(1);
        let proposal = observer.propose_block(&mut dag);
        let is_cited = dag.list_parents(proposal).iter().any(|parent| parent.author == equivocator);
        assert_eq!(is_cited, is_needed);
    }
}

/// A vote for a predecessor must mean a block in the voter's history.
#[test]
fn predecessor_of_a_parent_is_the_block_that_it_cites() {
    let mut dag = DagBuilder::with_rounds(4, 0);
    let [own, first, second, other] =
        [0, 1, 1, 2].map(|author| dag.add_block(author, Round(1), &[]));
    let parents = [(0, first), (1, second), (2, first)]
        .map(|(author, cited)| dag.add_block(author, Round(2), &[own, cited, other]));
    let mut observer = Observer::new(&dag, 3);
    observer.receive_blocks(&dag, &[own, first, other]);
    parents.into_iter().for_each(|parent| observer.deliver_history(&dag, parent));
    let listed = observer.consensus.list_parents(Round(3)).into_iter();
    let predecessors = listed.map(|(_, predecessor)| predecessor.map(|block| block.reference()));
    assert_eq!(Vec::from_iter(predecessors), [own, second, other].map(Some));
}

#[test]
fn nothing_is_proposed_until_the_latest_own_block_is_accepted() {
    let mut dag = DagBuilder::with_rounds(4, 1);
    let withheld = dag.add_round(|_, _| true)[3];
    dag.add_round(|author, parent| parent != 3 || author == 0);
    dag.add_blocks(Round(4), &[1, 2, 3], |_, parent| parent != 0);
    let mut observer = Observer::new(&dag, 0);
    let delivered = Vec::from_iter(dag.blocks.keys().copied().filter(|&block| block != withheld));
    observer.receive_blocks(&dag, &delivered);
    observer.advance_ms(1000);
    assert_eq!(
        (observer.consensus.highest_round(), observer.get_proposal_round()),
        (Round(4), None)
    );
    observer.receive_blocks(&dag, &[withheld]);
    let proposal = observer.propose_block(&mut dag);
    assert!(dag.list_parents(proposal).contains(&dag.get_reference(Round(3), 0)));
}

#[test]
fn round_interval_doubles_while_every_vote_splits() {
    let mut dag = DagBuilder::with_rounds(4, 1);
    let mut observer = Observer::observe(&dag);
    for round in 2..120 {
        let leader = dag.get_ranking(Round(round - 1))[0];
        let blocks = dag.add_round(|author, parent| parent != leader || author % 2 == leader % 2);
        observer.receive_blocks(&dag, &blocks);
        let due_at = observer.now + ROUND_INTERVAL * (1 << round.saturating_sub(31).div_ceil(8));
        let times = [due_at - ROUND_INTERVAL / 2, due_at];
        assert_eq!(
            times.map(|time| observer.consensus.get_proposal_round(time)),
            [None, Some(Round(round + 1))]
        );
    }
    assert!(observer.commits.is_empty());
}

/// Faulty leaders three rounds apart are each other's anchors, so nothing is output although the
/// other rounds commit directly. A longer timeout would only let the next one delay its block more.
#[test]
fn timeout_grows_slowly_while_later_rounds_commit_directly() {
    for (last_round, factor) in [(30, 1), (56, 8)] {
        let mut dag = DagBuilder::with_rounds(4, 1);
        for round in 2..last_round {
            let leader = dag.get_ranking(Round(round - 1))[0];
            dag.add_round(|author, parent| {
                round % 3 != 2 || parent != leader || author % 2 == leader % 2
            });
        }
        let ranking = dag.get_ranking(Round(last_round));
        dag.add_rounds_by(&ranking[1..], 1);
        let mut observer = Observer::new(&dag, ranking[1]);
        observer.receive_blocks(&dag, &Vec::from_iter(dag.blocks.keys().copied()));
        assert!(observer.commits.is_empty());
        let timeout = factor * DEFAULT_LEADER_TIMEOUT;
        let times = [timeout - ROUND_INTERVAL, timeout];
        assert_eq!(
            times.map(|time| observer.consensus.get_proposal_round(time)),
            [None, Some(Round(last_round + 1))]
        );
    }
}

/// The parents of an own block can be lost with the disk. The wait for it must end with the
/// recovery, after which the operators may replace the next disk.
#[test]
fn unacceptable_own_block_delays_proposals_only_while_it_can_secure_a_block() {
    let mut dag = DagBuilder::with_rounds(4, 1);
    let mut observer = Observer::observe(&dag);
    let mut parents = dag.list_round(Round(1));
    parents[3].digest = Default::default();
    observer.receive_message(1, Message::Block(dag.fixture.sign_block(0, Round(2), 0, &parents)));
    let distance = get_securing_distance(&dag.fixture.epoch);
    for round in 2..=2 + distance {
        assert_eq!(observer.get_proposal_round(), None);
        let blocks = dag.add_blocks(Round(round), &[1, 2, 3], |_, _| true);
        observer.receive_blocks(&dag, &blocks);
        observer.advance_ms(1000);
    }
    assert_eq!(observer.get_proposal_round(), Some(Round(3) + distance));
}
