//! The credit for bytes that an own block references and that peers may lack.

use std::time::Duration;

use proofledger_consensus::{BlockRef, DEFAULT_LEADER_TIMEOUT, MAX_PAYLOAD_BYTES};
use proofledger_types::{Round, Stake};

use crate::acceptance::fill_payload;
use crate::builder::DagBuilder;
use crate::fixture::Fixture;
use crate::network::{Network, build_uniform_links, build_wide_area_links};
use crate::observer::Observer;

static FULL_PAYLOAD: [u8; MAX_PAYLOAD_BYTES] = [0; MAX_PAYLOAD_BYTES];
/// The full blocks that fit in the default shared credit.
const SHARED_CREDIT_BLOCKS: u32 = 6;

/// Adds a full block by `author` in each round of `dag`, and returns the last one.
fn add_full_chain(dag: &mut DagBuilder, author: usize) -> BlockRef {
    let last_round = dag.get_highest_round();
    for round in Round::iter(Round(1)..=last_round) {
        let empty = dag.fixture.sign_block(author, round, 0, &dag.list_round(round - 1));
        dag.insert_block(fill_payload(dag, empty));
    }
    dag.get_reference(last_round, author)
}

/// Delivers `dag` to validator `index` in one burst, without `absent`.
fn observe_without(dag: &DagBuilder, index: usize, absent: Option<BlockRef>) -> Observer {
    let mut observer = Observer::new(dag, index);
    let references = dag.blocks.keys().copied().filter(|&block| Some(block) != absent);
    observer.receive_blocks(dag, &Vec::from_iter(references));
    observer
}

#[test]
fn leader_over_the_credit_gets_no_vote_and_causes_no_wait() {
    let mut dag = DagBuilder::with_large_blocks(4);
    let ranking = dag.get_ranking(Round(30));
    dag.add_rounds_by(&ranking[1..], 30);
    let leader = add_full_chain(&mut dag, ranking[0]);
    let mut observer = observe_without(&dag, ranking[3], None);
    observer.advance_ms(50);
    let proposal = observer.propose_block(&mut dag);
    assert!(!dag.list_parents(proposal).contains(&leader));
}

/// An honest leader's history can hold a whole shared credit that only it has spent.
#[test]
fn leader_and_votes_may_exceed_the_shared_credit() {
    let round = Round(SHARED_CREDIT_BLOCKS.into()) + 4;
    for is_leader in [true, false] {
        let mut dag = DagBuilder::with_large_blocks(7);
        let (ranking, voted) = (dag.get_ranking(round), dag.get_ranking(round - 1)[0]);
        let followers =
            Vec::from_iter(ranking[1..].iter().copied().filter(|&index| index != voted));
        let author = if is_leader { ranking[0] } else { followers[0] };
        let others = Vec::from_iter((0..7).filter(|&index| index != author));
        dag.add_rounds_by(&others, round.0);
        let head = add_full_chain(&mut dag, author);
        if !is_leader {
            // These blocks are no votes, so the quorum of votes needs `head`.
            for block in dag.list_blocks(round, &followers[1..3]) {
                dag.blocks.remove(&block);
            }
            dag.add_blocks(round, &followers[1..3], |_, parent| {
                parent != voted && parent != author
            });
        }
        let mut observer = observe_without(&dag, followers[3], None);
        observer.advance_ms(1750);
        let proposal = observer.propose_block(&mut dag);
        assert!(dag.list_parents(proposal).contains(&head));
    }
}

#[test]
fn parent_over_the_credit_completes_a_quorum_only_after_a_proportional_wait() {
    for credit_count in [3, 6] {
        let (mut dag, round) =
            (DagBuilder::with_large_blocks(4), credit_count * SHARED_CREDIT_BLOCKS);
        dag.add_rounds_by(&[0, 1, 2], round.into());
        let (head, late) = (add_full_chain(&mut dag, 3), dag.get_reference(Round(round.into()), 2));
        for is_late_block_delivered in [false, true] {
            let mut observer = observe_without(&dag, 0, Some(late));
            let rounds = [credit_count + 2, credit_count + 3]
                .map(|count| observer.consensus.get_proposal_round(count * DEFAULT_LEADER_TIMEOUT));
            assert_eq!(rounds, [None, Some(head.round + 1)]);
            observer.advance_ms(10_000);
            observer.receive_blocks(&dag, is_late_block_delivered.then_some(late).as_slice());
            let proposal = observer.propose_block(&mut dag);
            assert_eq!(dag.list_parents(proposal).contains(&head), !is_late_block_delivered);
            dag.blocks.remove(&proposal);
        }
    }
}

/// Validators 3 and 4 supply the observer alone, whose blocks its peers therefore do not cite. Each
/// empty block of 3 cites a new full block of 4, and neither cites its author's previous one.
#[test]
fn credit_is_not_restored_until_a_quorum_references_the_blocks() {
    const PEERS: [usize; 2] = [1, 2];
    let mut dag = DagBuilder::new(Fixture::with_large_blocks(&[1, 4, 4, 1, 1].map(Stake)));
    let mut observer = Observer::new(&dag, 0);
    for round in Round::iter(1..=50) {
        observer.advance_ms(1000);
        observer.propose_block(&mut dag);
        let parents = dag.list_blocks(round - 1, &PEERS);
        dag.insert_block(fill_payload(&dag, dag.fixture.sign_block(4, round, 0, &parents)));
        dag.add_blocks(round, &[3], |_, parent| parent != 0 && parent != 3);
        dag.add_blocks(round, &PEERS, |_, parent| PEERS.contains(&parent));
        observer.receive_blocks(&dag, &dag.list_round(round));
    }
    let history = dag.collect_history(dag.get_reference(Round(50), 0), |_| true);
    let full_count = history.iter().filter(|block| block.author.to_usize() == 4).count() as u32;
    assert!(
        (1..=2 * SHARED_CREDIT_BLOCKS + 2).contains(&full_count),
        "{full_count} are referenced"
    );
}

#[test]
fn full_blocks_change_no_parent_and_no_proposal_time() {
    let [empty_headers, full_headers] = [0, MAX_PAYLOAD_BYTES].map(|byte_count| {
        let mut network =
            Network::start(Fixture::with_large_blocks(&[Stake(1); 10]), build_wide_area_links(1));
        for validator in &mut network.validators {
            validator.payload = FULL_PAYLOAD[..byte_count].into();
        }
        network.run_for_ms(2000);
        let headers =
            network.commits.iter().flat_map(|commit| &commit.blocks).map(|block| block.header());
        Vec::from_iter(headers.map(|header| (header.timestamp_ms, header.parent_ages.clone())))
    });
    assert!(empty_headers.len() > 200 && empty_headers == full_headers);
}

/// The first validators fill every block, and reach only each other for `outage_ms`. After more than
/// `gc_depth` rounds, their oldest citable block fits only because they stopped citing each other.
#[test]
fn backlog_of_an_honest_validator_is_committed() {
    for (lagging_count, byte_count, outage_ms) in
        [(1, 2 << 20, 2000), (1, 2 << 20, 6000), (3, 2 << 20, 6000)]
    {
        let mut network =
            Network::start(Fixture::with_large_blocks(&[1; 10].map(Stake)), build_uniform_links(5));
        for validator in &mut network.validators[..lagging_count] {
            validator.payload = FULL_PAYLOAD[..byte_count].into();
        }
        network.links = Box::new(move |from, to, _| {
            (from >= lagging_count || to < lagging_count).then_some(Duration::from_millis(5))
        });
        network.run_for_ms(outage_ms);
        network.links = build_uniform_links(5);
        network.run_for_ms(4000);
        let proposals = network.validators[0].proposals.values().rev().skip(6);
        let committed_count =
            proposals.take_while(|proposal| proposal.committed_at.is_some()).count();
        assert!(committed_count >= 74, "only the last {committed_count} blocks are committed");
    }
}

/// With the coalition, validator 4 makes more than 1/3 of stake.
#[test]
fn full_block_of_one_honest_validator_does_not_raise_the_credit() {
    let mut dag = DagBuilder::with_large_blocks(7);
    dag.add_rounds_by(&[0, 1, 2, 3, 4], 30);
    let empty = dag.blocks.remove(&dag.get_reference(Round(30), 4)).unwrap();
    dag.insert_block(fill_payload(&dag, empty));
    let coalition = [5, 6].map(|author| add_full_chain(&mut dag, author).author);
    let index = dag.get_ranking(Round(31)).into_iter().rfind(|&index| index < 4).unwrap();
    let mut observer = observe_without(&dag, index, None);
    observer.advance_ms(1000);
    let proposal = observer.propose_block(&mut dag);
    assert!(dag.list_parents(proposal).iter().all(|parent| !coalition.contains(&parent.author)));
}

/// Every block is full. Each of the 13 members reveals four, which an average stake would cover.
#[test]
fn coalition_of_many_small_authors_gets_credit_by_stake() {
    let stakes = Vec::from_iter((0..16).map(|index| Stake(if index < 3 { 9 } else { 1 })));
    let mut dag = DagBuilder::new(Fixture::with_large_blocks(&stakes));
    for round in Round::iter(1..=4) {
        for author in 0..16 {
            let parents = dag.list_blocks(round - 1, &[0, 1, 2, author]);
            dag.insert_block(fill_payload(
                &dag,
                dag.fixture.sign_block(author, round, 0, &parents),
            ));
        }
    }
    let index = dag.get_ranking(Round(5)).into_iter().rfind(|&index| index < 3).unwrap();
    let mut observer = observe_without(&dag, index, None);
    observer.advance_ms(1000);
    let proposal = observer.propose_block(&mut dag);
    let history = dag.collect_history(proposal, |_| true);
    let block_count = history.iter().filter(|block| block.author.0 >= 3).count();
    assert!((26..=28).contains(&block_count), "{block_count} revealed blocks are referenced");
}
