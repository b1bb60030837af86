//! Equivocation proofs, and the budget for the blocks of equivocators.

use std::sync::Arc;

use proofledger_consensus::{
    Block, BlockHeader, BlockRef, EquivocationProof, MAX_PAYLOAD_BYTES, Message,
};
use proofledger_expected_failure::expect_failure;
use proofledger_types::{Round, Stake};

use crate::acceptance::fill_payload;
use crate::builder::DagBuilder;
use crate::fixture::{Fixture, to_validator};
use crate::observer::Observer;

const HONEST: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
/// The empty blocks that fit in the default budget.
const BUDGET_BLOCK_COUNT: usize = 1024;

/// Each block cites new conflicting blocks by validators 7 to 9, down to `depth` rounds below it.
fn add_conflicting_tree(dag: &mut DagBuilder, author: usize, round: Round, depth: u64) -> BlockRef {
    let mut parents = dag.list_blocks(round - 1, &HONEST);
    if depth > 0 {
        parents.extend(
            [7, 8, 9].map(|parent| add_conflicting_tree(dag, parent, round - 1, depth - 1)),
        );
    }
    dag.add_block(author, round, &parents)
}

fn build_honest_rounds() -> DagBuilder {
    let mut dag = DagBuilder::new(Fixture::with_large_blocks(
        &[3, 3, 3, 3, 3, 3, 3, 1, 1, 1, 1, 1, 1, 1].map(Stake),
    ));
    dag.add_rounds_by(&HONEST, 8);
    dag
}

/// Returns whether `root` is accepted after its fetches have been served for `duration_seconds`.
fn deliver_root(
    observer: &mut Observer,
    dag: &DagBuilder,
    root: BlockRef,
    duration_seconds: u64,
) -> bool {
    observer.receive_message(root.author.to_usize(), Message::Block(dag.blocks[&root].clone()));
    let start_time = observer.now;
    while (observer.now - start_time).as_secs() < duration_seconds {
        observer.serve_fetches(dag);
    }
    observer.accepted.contains(&root)
}

#[test]
fn conflicting_blocks_that_cite_each_other_are_retained_only_within_the_budget() {
    let mut dag = build_honest_rounds();
    let mut observer = Observer::observe(&dag);
    let root = add_conflicting_tree(&mut dag, 10, Round(8), 7);
    let counts = [5, 60].map(|duration_seconds| {
        assert!(!deliver_root(&mut observer, &dag, root, duration_seconds));
        let conflicting_blocks =
            dag.blocks.values().filter(|envelope| envelope.block.author().0 >= 7);
        conflicting_blocks.filter(|conflicting| Arc::strong_count(&conflicting.block) > 1).count()
    });
    assert!(
        (21..=BUDGET_BLOCK_COUNT).contains(&counts[0]),
        "{counts:?} conflicting blocks are retained"
    );
    assert_eq!(counts[0], counts[1]);
}

/// Otherwise a validator could be fed, in parts, a history that its peers refuse as a whole.
#[test]
fn accepted_conflicting_blocks_count_toward_the_budget_of_a_later_block() {
    let mut dag = build_honest_rounds();
    let mut observer = Observer::observe(&dag);
    let subtrees = [7, 8, 9].map(|author| add_conflicting_tree(&mut dag, author, Round(7), 5));
    let honest_parents = dag.list_blocks(Round(7), &HONEST);
    for (author, subtree) in (10..).zip(subtrees) {
        let part = dag.add_block(author, Round(8), &[&honest_parents[..], &[subtree]].concat());
        assert!(deliver_root(&mut observer, &dag, part, 1));
    }
    let whole = dag.add_block(13, Round(8), &[&honest_parents[..], &subtrees].concat());
    assert!(!deliver_root(&mut observer, &dag, whole, 5));
}

#[test]
fn budget_grows_only_while_a_quorum_needs_the_block() {
    let mut dag = DagBuilder::with_large_blocks(4);
    for _ in 0..10 {
        dag.add_round(|author, parent| parent != 3 || author == 3);
    }
    let mut observer = Observer::observe(&dag);
    let mut parents = Vec::new();
    for round in Round::iter(1..=10) {
        let conflicting = fill_payload(&dag, dag.fixture.sign_block(3, round, 0, &parents));
        parents =
            [dag.list_blocks(round, &[0, 1, 2]), vec![dag.insert_block(conflicting)]].concat();
    }
    let root = dag.add_block(1, Round(11), &parents);
    assert!(!deliver_root(&mut observer, &dag, root, 10));
    let other = dag.add_block(2, Round(11), &parents[..3]);
    observer.receive_blocks(&dag, &[other]);
    assert!(deliver_root(&mut observer, &dag, root, 5));
}

#[test]
fn only_a_valid_proof_is_adopted_and_it_is_relayed_once() {
    let dag = DagBuilder::with_rounds(4, 0);
    let mut observer = Observer::new(&dag, 0);
    let sign_block = |author, variant| dag.fixture.sign_block(author, Round(1), variant, &[]).block;
    let (Fixture { epoch, keys, .. }, first) = (&dag.fixture, sign_block(3, 0));
    let sign_header = |signer: usize, header| {
        Arc::new(Block::sign_header(epoch, &keys[signer], header, "".into()))
    };
    let forged = sign_header(1, sign_block(3, 1).header().clone());
    let later = sign_header(3, BlockHeader { round: Round(2), ..first.header().clone() });
    let build_message =
        |second: Arc<Block>| Message::Equivocation(EquivocationProof::new(&first, &second).into());
    for second in [first.clone(), sign_block(2, 1), forged, later] {
        observer.receive_message(1, build_message(second));
    }
    assert!(!observer.consensus.has_equivocated(to_validator(3)));
    let message = build_message(sign_block(3, 1));
    (1..3).for_each(|peer| observer.receive_message(peer, message.clone()));
    assert!(observer.consensus.has_equivocated(to_validator(3)));
    observer.consensus.handle_connected(observer.now, to_validator(2));
    observer.advance_ms(0);
    assert_eq!((observer.sent, observer.broadcasts), (vec![(2, message.clone())], vec![message]));
}

/// No quorum is connected, so no round begins and the floor stands still.
#[test]
fn one_validator_cannot_grow_the_dag_while_rounds_stall() {
    let mut dag = DagBuilder::new(Fixture::with_large_blocks(&[
        Stake(1000),
        Stake(1000),
        Stake(1000),
        Stake(1),
    ]));
    dag.add_full_rounds(5);
    let mut observer = Observer::observe(&dag);
    let (attacker, epoch) = (3, dag.fixture.epoch.clone());
    let header = dag.blocks[&dag.get_reference(Round(5), attacker)].block.header().clone();
    let sign_conflicting = |timestamp_ms| {
        let header = BlockHeader { timestamp_ms, ..header.clone() };
        let payload = vec![0; MAX_PAYLOAD_BYTES].into();
        let key = &dag.fixture.keys[attacker];
        Arc::new(Block::sign_header(&epoch, key, header, payload))
    };
    // A child whose `parents_hash` never matches keeps a query for the attacker's position open.
    let mut parents = dag.list_round(Round(5));
    parents[attacker].digest = Default::default();
    let child = dag.fixture.sign_block(attacker, Round(6), 0, &parents).block;
    observer.receive_message(attacker, Message::Block(sign_conflicting(1000).into()));
    observer.receive_message(attacker, Message::Block(child.into()));
    let mut conflicting_blocks = Vec::new();
    for step in 0..1200 {
        observer.advance_ms(50);
        let conflicting = sign_conflicting(2000 + step);
        conflicting_blocks.push(conflicting.reference());
        observer.receive_message(attacker, Message::FetchResponse(vec![conflicting.into()]));
    }
    let retained = conflicting_blocks
        .into_iter()
        .filter_map(|conflicting| observer.consensus.find_block(conflicting));
    let retained_bytes: usize = retained.map(|envelope| envelope.block.payload().len()).sum();
    assert_eq!(observer.consensus.highest_round(), 5);
    assert!(retained_bytes < 64 << 20, "the DAG holds {} MiB after 60 s", retained_bytes >> 20);
}

#[test]
fn block_that_exceeded_the_budget_is_completed_after_the_exclusion_ends() {
    let mut dag = DagBuilder::with_gc_depth(3);
    dag.add_rounds_by(&[0, 1, 2], 34);
    let mut observer = Observer::observe(&dag);
    (1..4).for_each(|peer| observer.receive_message(peer, Message::Floor(Round(100))));
    // The exclusion ends at floor 30, one commit from now.
    let [first, second] =
        [0, 1].map(|variant| dag.fixture.sign_block(3, Round(1), variant, &[]).block);
    let proof = EquivocationProof::new(&first, &second);
    observer.receive_message(1, Message::Equivocation(proof.into()));
    dag.add_blocks(Round(34), &[3], |_, _| true);
    let blocks =
        dag.add_blocks(Round(35), &[3, 0, 1, 2], |author, parent| author == 3 || parent != 3);
    for block in blocks {
        observer.receive_message(3, Message::Block(dag.blocks[&block].clone()));
    }
    let root = dag.add_blocks(Round(36), &[1], |_, _| true)[0];
    assert!(deliver_root(&mut observer, &dag, root, 2));
}

/// Faulty leaders can cause a short stall in every `gc_depth` rounds, indefinitely.
#[test]
fn short_stalls_do_not_add_up_to_a_large_budget() {
    let mut dag = build_honest_rounds();
    let mut observer = Observer::observe(&dag);
    for stall_index in 0..10 {
        dag.add_rounds_by(&HONEST, 12);
        observer.deliver_all(&dag);
        let round = dag.get_highest_round() + 1;
        let mut parents = dag.list_blocks(round - 11, &HONEST);
        for round in Round::iter(round - 10..round) {
            let first = dag.fixture.sign_block(7, round, 0, &dag.list_blocks(round - 1, &HONEST));
            observer.receive_message(7, Message::Block(first));
            let conflicting = fill_payload(&dag, dag.fixture.sign_block(7, round, 0, &parents));
            parents =
                [dag.list_blocks(round, &HONEST), vec![dag.insert_block(conflicting)]].concat();
        }
        // With the observer and the author of `root`, a quorum is proposing.
        let blocks = dag.add_blocks(round, &HONEST, |_, parent| parent < 7);
        observer.receive_blocks(&dag, &blocks[1..6]);
        let root = dag.add_block(10, round, &parents);
        assert!(!deliver_root(&mut observer, &dag, root, 1), "stall {stall_index} admits 20 MiB");
        dag.blocks.retain(|reference, _| reference.author.0 < 7);
    }
}

/// Requests are truncated, and a conflicting parent that no root approves is requested indefinitely.
#[test]
fn parents_of_a_root_are_requested_before_those_of_an_equivocator() {
    let mut dag = build_honest_rounds();
    let mut observer = Observer::observe(&dag);
    let [first, second] =
        [0, 1].map(|variant| dag.fixture.sign_block(7, Round(1), variant, &[]).block);
    let proof = EquivocationProof::new(&first, &second);
    observer.receive_message(1, Message::Equivocation(proof.into()));
    let blocks = [(7, Round(4)), (10, Round(8))].map(|(author, round)| {
        let reference = add_conflicting_tree(&mut dag, author, round, 1);
        dag.blocks[&reference].clone()
    });
    observer.receive_message(1, Message::FetchResponse(blocks.into()));
    observer.advance_ms(100);
    let rounds = observer.take_queries().into_iter().map(|(_, query)| query.round.0);
    assert_eq!(Vec::from_iter(rounds), [7, 7, 7, 3, 3, 3]);
}

/// The forged block would make the validator discard the rest of the response, if it were verified.
#[test]
fn copies_past_the_limit_of_a_response_are_not_verified() {
    let mut dag = DagBuilder::with_rounds(4, 1);
    let mut observer = Observer::observe(&dag);
    let [first, last] = [1, 2].map(|author| dag.add_blocks(Round(2), &[author], |_, _| true)[0]);
    let (Fixture { epoch, keys, .. }, header) = (&dag.fixture, dag.blocks[&first].block.header());
    let forged = Arc::new(Block::sign_header(epoch, &keys[3], header.clone(), "".into()));
    let mut envelopes = vec![dag.blocks[&first].clone(); 1 + 256];
    envelopes.extend([forged.into(), dag.blocks[&last].clone()]);
    observer.receive_message(3, Message::FetchResponse(envelopes));
    assert!(observer.accepted.contains(&first) && observer.accepted.contains(&last));
}

/// Validators 7 to 13 have 0.1% of stake together.
fn build_rounds_with_small_keys() -> DagBuilder {
    let stakes = [[Stake(1000); 7], [Stake(1); 7]].concat();
    let mut dag = DagBuilder::new(Fixture::new(&stakes));
    dag.add_rounds_by(&HONEST, 8);
    dag
}

fn assert_small_keys_add_few_blocks(dag: &mut DagBuilder) -> Observer {
    let mut observer = Observer::observe(dag);
    for author in 10..14 {
        let root = add_conflicting_tree(dag, author, Round(8), 5);
        deliver_root(&mut observer, dag, root, 1);
    }
    let count = observer.accepted.iter().filter(|reference| reference.author.0 >= 7).count();
    assert!(count <= BUDGET_BLOCK_COUNT / 8, "0.1% of stake has added {count} blocks");
    observer
}

#[test]
fn small_keys_do_not_multiply_the_equivocation_budget() {
    let mut dag = build_rounds_with_small_keys();
    let mut observer = assert_small_keys_add_few_blocks(&mut dag);
    // A small key can still cite a few conflicting blocks, and a large one many.
    for (author, depth) in [(10, 2), (1, 5)] {
        let root = add_conflicting_tree(&mut dag, author, Round(9), depth);
        assert!(deliver_root(&mut observer, &dag, root, 1), "author {author} is refused");
    }
}

/// Validator 10 may have cited the tree before its authors were exposed, and 1 to 4 before they knew.
#[test]
fn small_key_exceeds_its_budget_while_a_quorum_needs_its_block() {
    let mut dag = build_rounds_with_small_keys();
    let mut observer = Observer::observe(&dag);
    let root = add_conflicting_tree(&mut dag, 10, Round(8), 5);
    assert!(!deliver_root(&mut observer, &dag, root, 1));
    let parents = [dag.list_blocks(Round(8), &HONEST), vec![root]].concat();
    let children = [1, 2, 3, 4].map(|author| dag.add_block(author, Round(9), &parents));
    observer.receive_blocks(&dag, &children);
    assert!(deliver_root(&mut observer, &dag, children[0], 2));
}

/// Validator 1 has a block in each of ten rounds, and each cites another 20 MiB of conflicting blocks.
#[test]
fn waiting_blocks_of_one_author_share_the_growth_of_the_budget() {
    let mut dag = DagBuilder::with_large_blocks(7);
    dag.add_rounds_by(&[0, 2, 3, 4, 5], 50);
    let mut observer = Observer::observe(&dag);
    let signers = dag.add_blocks(Round(51), &[2, 3, 4, 5], |_, _| true);
    observer.receive_blocks(&dag, &signers);
    let (mut conflicting_blocks, honest) = (Vec::new(), [0, 2, 3, 4, 5]);
    for root_round in Round::iter(41..=50) {
        let mut parents = dag.list_blocks(root_round - 11, &honest);
        for round in Round::iter(root_round - 10..root_round) {
            let empty = dag.fixture.sign_block(6, round, root_round.0, &parents);
            let reference = dag.insert_block(fill_payload(&dag, empty));
            conflicting_blocks.push(reference);
            parents = [dag.list_blocks(round, &honest), vec![reference]].concat();
        }
        let root = dag.add_block(1, root_round, &parents);
        observer.receive_message(1, Message::Block(dag.blocks[&root].clone()));
    }
    let start_time = observer.now;
    while (observer.now - start_time).as_secs() < 4 {
        observer.serve_fetches(&dag);
    }
    conflicting_blocks.retain(|reference| observer.accepted.contains(reference));
    let mebibytes = (conflicting_blocks.len() * MAX_PAYLOAD_BYTES) >> 20;
    assert!((20..=100).contains(&mebibytes), "4 s of stall admit {mebibytes} MiB");
}

/// The stalled quorum needs validator 1, which cites 100 MiB of conflicting blocks by a quarter of
/// stake. It can be honest, so its block must be accepted.
#[test]
fn stall_behind_conflicting_blocks_of_a_large_key_ends_within_30_seconds() {
    let mut dag = DagBuilder::with_large_blocks(4);
    for _ in 0..50 {
        dag.add_round(|author, parent| parent != 3 || author == 3);
    }
    let (mut observer, mut parents) = (Observer::observe(&dag), Vec::new());
    for round in Round::iter(1..=50) {
        let conflicting = fill_payload(&dag, dag.fixture.sign_block(3, round, 0, &parents));
        let reference = dag.insert_block(conflicting);
        parents = [dag.list_blocks(round, &[0, 1, 2]), vec![reference]].concat();
    }
    let root = dag.add_block(1, Round(51), &parents);
    let other = dag.add_block(2, Round(51), &parents[..3]);
    observer.receive_blocks(&dag, &[other]);
    assert!(deliver_root(&mut observer, &dag, root, 30), "the stall does not end");
}

/// The stalled quorum needs validator 1, which cites 100 MiB of conflicting blocks. It can be honest,
/// so its block must be accepted in the end. Its linear growth ends at 16 MiB.
#[test]
fn known_issue_stall_raises_the_equivocation_budget_without_a_limit() {
    let honest = Vec::from_iter(0..43);
    let mut dag = DagBuilder::with_large_blocks(64);
    dag.add_rounds_by(&honest, 50);
    let mut observer = Observer::observe(&dag);
    let (mut parents, mut conflicting_blocks) = (Vec::new(), Vec::new());
    for round in Round::iter(1..=50) {
        let [first, second] =
            [0, 1].map(|variant| dag.fixture.sign_block(63, round, variant, &parents));
        let proof = EquivocationProof::new(&first.block, &second.block);
        observer.receive_message(1, Message::Equivocation(proof.into()));
        let reference = *conflicting_blocks.push_mut(dag.insert_block(fill_payload(&dag, first)));
        parents = [dag.list_blocks(round, &honest), vec![reference]].concat();
    }
    let root = dag.add_block(1, Round(51), &parents);
    let others = dag.add_blocks(Round(51), &honest[2..], |_, parent| parent < 43);
    observer.receive_blocks(&dag, &others);
    assert!(!deliver_root(&mut observer, &dag, root, 60), "a minute of stall admits 100 MiB");
    assert!(deliver_root(&mut observer, &dag, root, 400), "the stall does not end");
    conflicting_blocks.retain(|&reference| observer.consensus.find_block(reference).is_some());
    let mebibyte_count = (conflicting_blocks.len() * MAX_PAYLOAD_BYTES) >> 20;
    expect_failure("MiB of conflicting blocks", || {
        assert!(mebibyte_count < 64, "the DAG holds {mebibyte_count} MiB of conflicting blocks");
    });
}
