//! The waiting set, fetches, garbage collection, catch-up and their limits.

use std::sync::{Arc, Weak};
use std::time::Duration;

use proofledger_consensus::{
    Block, BlockEnvelope, BlockQuery, BlockRef, Commit, Consensus, Event, MAX_PAYLOAD_BYTES,
    Message,
};
use proofledger_types::{CommitIndex, Digest, Round, Stake, encode};

use crate::builder::DagBuilder;
use crate::fixture::{Fixture, to_validator};
use crate::model::build_snapshot;
use crate::observer::Observer;

/// Signs a block of validator 3 whose parents do not exist.
fn sign_orphan(dag: &DagBuilder, round: Round, variant: u64) -> BlockEnvelope {
    let digest = Digest::hash_value("invented", &variant);
    let parents =
        [1, 2, 3].map(|index| BlockRef { round: round - 1, author: to_validator(index), digest });
    dag.fixture.sign_block(3, round, variant, &parents)
}

pub fn fill_payload(dag: &DagBuilder, envelope: BlockEnvelope) -> BlockEnvelope {
    static PAYLOAD: [u8; MAX_PAYLOAD_BYTES] = [0; MAX_PAYLOAD_BYTES];
    let (Fixture { epoch, keys, .. }, header) = (&dag.fixture, envelope.block.header().clone());
    let key = &keys[header.author.to_usize()];
    let block = Arc::new(Block::sign_header(
        epoch,
        key,
        header,
        PAYLOAD[..epoch.config().max_payload_bytes].into(),
    ));
    BlockEnvelope { block, ..envelope }
}

/// Delivers `envelopes` from validator 3, and returns how many of them stay in memory.
fn count_retained(
    observer: &mut Observer,
    envelopes: impl Iterator<Item = BlockEnvelope>,
) -> usize {
    let mut blocks: Vec<Weak<Block>> = Vec::new();
    for envelope in envelopes {
        blocks.push(Arc::downgrade(&envelope.block));
        observer.receive_message(3, Message::Block(envelope));
    }
    blocks.iter().filter(|block| block.strong_count() > 0).count()
}

#[test]
fn large_committee_delays_verification_until_a_threshold_or_the_deadline() {
    let mut dag = DagBuilder::with_rounds(30, 0);
    let mut observer = Observer::new(&dag, 0);
    dag.add_rounds_by(&Vec::from_iter(1..30), 1);
    observer.propose_block(&mut dag);
    for author in 1..30 {
        observer.peer = author;
        observer.receive_blocks(&dag, &[dag.get_reference(Round(1), author)]);
        assert_eq!(observer.accepted.len(), if author < 20 { 1 } else { 21 });
    }
    observer.now = observer.consensus.get_next_timeout(observer.now).unwrap();
    observer.advance_ms(0);
    assert_eq!((observer.now.as_millis(), observer.accepted.len()), (20, 30));
}

#[test]
fn missing_parent_is_fetched_once_after_a_delay_and_then_from_another_peer() {
    let dag = DagBuilder::with_rounds(4, 2);
    let mut observer = Observer::new(&dag, 0);
    observer.receive_blocks(&dag, &dag.list_blocks(Round(1), &[0, 1, 2]));
    for author in [1, 2] {
        observer.peer = author;
        observer.receive_blocks(&dag, &[dag.get_reference(Round(2), author)]);
    }
    observer.advance_ms(10);
    assert_eq!((observer.accepted.len(), observer.take_queries()), (3, vec![]));
    let query = BlockQuery { round: Round(1), author: to_validator(3), digest: None };
    for (duration_ms, expected_peer) in [(20, 1), (400, 2)] {
        observer.advance_ms(duration_ms);
        assert_eq!(observer.take_queries(), [(expected_peer, query)]);
    }
    observer.receive_message(2, Message::FetchResponse(vec![dag.find_block(query).unwrap()]));
    assert_eq!(observer.accepted.len(), 6);
}

#[test]
fn response_without_parent_digests_is_retried_only_after_the_timeout() {
    let dag = DagBuilder::with_rounds(4, 1);
    let mut observer = Observer::observe(&dag);
    let envelope = BlockEnvelope::from(sign_orphan(&dag, Round(2), 0).block);
    for (duration_ms, expected_count) in [(20, 1), (200, 0), (200, 1)] {
        observer.receive_message(3, Message::FetchResponse(vec![envelope.clone()]));
        observer.advance_ms(duration_ms);
        assert_eq!(observer.take_queries().len(), expected_count);
    }
}

#[test]
fn restarted_validator_serves_the_retained_rounds() {
    let mut dag = DagBuilder::with_gc_depth(3);
    dag.add_full_rounds(100);
    let mut observer = Observer::observe(&dag);
    observer.restart();
    let mut served = Vec::new();
    for known_round in (0..100).step_by(8).map(Round) {
        observer.receive_message(1, Message::HistoryRequest { known_rounds: vec![known_round; 4] });
        let Some((1, Message::FetchResponse(envelopes))) = observer.sent.pop() else {
            panic!("no response was sent");
        };
        served.extend(envelopes);
    }
    assert!(served.is_sorted_by_key(|envelope| envelope.block.round()));
    let history = dag.collect_history(dag.get_reference(dag.get_highest_round(), 0), |_| true);
    assert!(history.iter().all(|reference| served.contains(&dag.blocks[reference])));
}

#[test]
fn conflicting_block_of_a_known_equivocator_is_fetched_in_one_round_trip() {
    let mut dag = DagBuilder::with_rounds(4, 1);
    let mut observer = Observer::observe(&dag);
    let conflicting = dag.add_block(3, Round(1), &[]);
    let child = dag.add_block(
        1,
        Round(2),
        &[dag.list_blocks(Round(1), &[1, 2]), vec![conflicting]].concat(),
    );
    observer.receive_blocks(&dag, &[conflicting, child]);
    observer.advance_ms(10);
    let position = BlockQuery { digest: None, ..conflicting.into() };
    assert_eq!(observer.take_queries(), [(1, child.into()), (1, position)]);
    let envelopes = [conflicting, child].map(|reference| dag.blocks[&reference].clone());
    observer.receive_message(1, Message::FetchResponse(envelopes.to_vec()));
    assert!(observer.accepted.contains(&child));
}

#[test]
fn unacceptable_conflicting_block_does_not_hide_the_cited_block() {
    let dag = DagBuilder::with_rounds(4, 3);
    let mut observer = Observer::new(&dag, 0);
    observer.receive_message(3, Message::Block(sign_orphan(&dag, Round(2), 0)));
    observer.deliver_all(&dag);
    observer.advance_ms(1000);
    observer.serve_fetches(&dag);
    assert!(observer.accepted.iter().eq(dag.blocks.keys()));
}

#[test]
fn rising_floor_releases_a_waiting_block_and_ends_its_fetches() {
    let mut dag = DagBuilder::with_gc_depth(3);
    dag.add_rounds_by(&[0, 1, 2], 3);
    let lost = dag.fixture.sign_block(3, Round(1), 0, &[]).block.reference();
    let child = dag.add_block(3, Round(4), &[dag.list_round(Round(3)), vec![lost]].concat());
    dag.add_blocks(Round(4), &[0, 1, 2], |_, _| true);
    let grandchild = dag.add_round(|author, parent| parent != 3 || author == 3)[3];
    dag.add_blocks(Round(6), &[0, 1, 2], |_, parent| parent != 3);
    let mut observer = Observer::new(&dag, 0);
    (1..=4).for_each(|round| observer.receive_blocks(&dag, &dag.list_round(Round(round))));
    observer.advance_ms(400);
    assert!(observer.take_queries().iter().any(|(_, query)| query.round == lost.round));
    assert!(!observer.accepted.contains(&child));

    // One burst raises the floor over the lost block and brings the grandchild.
    observer.receive_blocks(&dag, &[5, 6].map(|round| dag.list_round(Round(round))).concat());
    observer.advance_ms(1000);
    observer.serve_fetches(&dag);
    assert!(observer.accepted.contains(&child) && observer.accepted.contains(&grandchild));
    observer.advance_ms(5000);
    assert_eq!(observer.sent, []);
    observer.restart();
    assert_eq!(observer.consensus.get_accepted_round(to_validator(3)), 5);
}

#[test]
fn far_future_blocks_and_invented_parents_take_bounded_memory() {
    let dag = DagBuilder::with_large_blocks(4);
    let mut observer = Observer::new(&dag, 0);
    let conflicting_blocks = (0..2000).map(|variant| sign_orphan(&dag, Round(2), variant));
    assert_eq!(count_retained(&mut observer, conflicting_blocks), 1);
    let small_blocks = (3..5000).map(|round| sign_orphan(&dag, Round(round), 0));
    assert!(count_retained(&mut observer, small_blocks) <= (8 << 20) / (4 << 10));
    let large_blocks =
        (5000..5020).map(|round| fill_payload(&dag, sign_orphan(&dag, Round(round), 0)));
    assert!(count_retained(&mut observer, large_blocks) <= 4);
    assert_eq!(observer.consensus.get_latest_block(to_validator(3)).unwrap().round(), 5019);
    assert_eq!(
        (observer.consensus.highest_round(), observer.get_proposal_round()),
        (Round(0), Some(Round(1)))
    );
}

#[test]
fn responses_and_retained_payloads_are_limited_in_bytes() {
    let mut dag =
        DagBuilder::new(Fixture::with_version(2, &[Stake(1); 4], |edited| edited.gc_depth = 3));
    for round in Round::iter(1..=30) {
        let envelope = dag.fixture.sign_block(3, round, 0, &dag.list_round(Round((round - 1).0)));
        dag.insert_block(fill_payload(&dag, envelope));
        dag.add_blocks(round, &[0, 1, 2], |_, _| true);
    }
    let mut observer = Observer::observe(&dag);
    let queries = [8, 12].map(|round| dag.get_reference(Round(round), 3).into());
    observer.receive_message(2, Message::FetchRequest(queries.to_vec()));
    let expected = Message::FetchResponse(vec![dag.find_block(queries[1]).unwrap()]);
    assert!(observer.sent.pop() == Some((2, expected)));
    observer.receive_message(1, Message::HistoryRequest { known_rounds: vec![Round(15); 4] });
    assert!((4 << 20..8 << 20).contains(&encode(&observer.sent[0].1).len()));
}

#[test]
fn retained_blocks_without_a_payload_are_limited_in_bytes() {
    let mut dag = DagBuilder::with_gc_depth(3);
    let mut blocks: Vec<Weak<Block>> = Vec::new();
    let mut log = Vec::new();
    for round in Round::iter(1..=100) {
        let parents = dag.list_round(Round((round - 1).0));
        dag.add_full_rounds(1);
        for variant in 1_000_000..1_002_000 {
            let envelope = dag.fixture.sign_block(3, round, variant, &parents);
            blocks.push(Arc::downgrade(&envelope.block));
            log.push(Event::Accepted(envelope));
        }
    }
    log.splice(..0, Observer::observe(&dag).log);
    let mut consensus = dag.fixture.restore_consensus(0, &log, Duration::ZERO);
    drop(log);
    for peer in 1..4 {
        consensus.handle_message(Duration::ZERO, to_validator(peer), Message::Floor(Round(90)));
    }
    let retained_count = blocks.iter().filter(|block| block.strong_count() > 0).count();
    assert!((20_000..100_000).contains(&retained_count), "{retained_count} blocks are retained");
}

#[test]
fn response_with_too_many_blocks_does_not_decode() {
    let envelope = DagBuilder::with_gc_depth(3).fixture.sign_block(3, Round(1), 0, &[]);
    for (block_count, is_valid) in [(2048, true), (2049, false)] {
        let bytes = encode(&Message::FetchResponse(vec![envelope.clone(); block_count]));
        assert_eq!(proofledger_types::decode::<Message>(&bytes).is_ok(), is_valid);
    }
}

#[test]
fn blocks_of_an_author_that_is_never_committed_are_evicted() {
    let mut dag = DagBuilder::with_rounds(4, 0);
    for _ in 0..300 {
        dag.add_round(|author, parent| parent != 3 || author == 3);
    }
    let mut observer = Observer::observe(&dag);
    let mut restored = Observer::new(&dag, 0);
    restored.log = observer.log.clone();
    restored.restart();
    assert_eq!(restored.consensus.get_accepted_round(to_validator(3)), 300);
    (restored.log, restored.sent) = Default::default();
    (observer.log, observer.commits, observer.broadcasts) = Default::default();
    let retained = dag.blocks.values().find(|envelope| Arc::strong_count(&envelope.block) > 1);
    assert_eq!(retained.unwrap().block.round(), 199);
}

#[test]
fn validator_joins_the_head_after_fetched_commits_or_a_snapshot() {
    let dag = DagBuilder::with_rounds(4, 400);
    let commits = Observer::observe(&dag).commits;
    for uses_snapshot in [false, true] {
        let mut observer = Observer::new(&dag, 0);
        (200..=400).for_each(|round| observer.receive_blocks(&dag, &dag.list_round(Round(round))));
        observer.advance_ms(1000);
        assert_eq!((observer.accepted.len(), observer.take_queries()), (0, vec![]));
        if uses_snapshot {
            observer.consensus.install_state(observer.now, build_snapshot(&dag, &commits[..380]));
        } else {
            commits[..380].iter().for_each(|commit| observer.apply_fetched_commit(commit));
        }
        observer.advance_ms(0);
        assert!(observer.commits.ends_with(&commits[380..]));

        let logged = observer.log.iter().filter_map(|event| match event {
            Event::Accepted(envelope) => Some(envelope.clone()),
            _ => None,
        });
        let (config, state) = (dag.fixture.build_config(0), build_snapshot(&dag, &commits));
        assert_eq!(
            Consensus::new(config, state, logged.collect(), observer.now).highest_round(),
            400
        );
    }
}

#[test]
fn missing_parent_is_excused_only_below_the_floor_of_a_quorum() {
    let mut dag = DagBuilder::with_gc_depth(3);
    dag.add_rounds_by(&[0, 1, 2], 6);
    let mut observer = Observer::observe(&dag);
    observer.peer_floor = Round(0);
    observer.restart();
    let invented = BlockRef { round: Round(1), author: to_validator(3), digest: Digest::default() };
    let child = dag.add_block(3, Round(4), &[dag.list_round(Round(3)), vec![invented]].concat());
    observer.receive_message(3, Message::Block(dag.blocks[&child].clone()));
    assert_eq!(observer.get_floor(), 1);
    for peer in [3, 1] {
        assert!(!observer.accepted.contains(&child));
        observer.receive_message(peer, Message::Floor(Round(1)));
    }
    assert!(observer.accepted.contains(&child));
}

/// A newer block of the author keeps the chain out of every answer to a `HistoryRequest`.
#[test]
fn withheld_chain_above_the_quota_is_fetched_in_one_pass() {
    let mut dag = DagBuilder::with_large_blocks(4);
    for round in Round::iter(1..=30) {
        let envelope = dag.fixture.sign_block(3, round, 0, &dag.list_round(Round((round - 1).0)));
        dag.insert_block(fill_payload(&dag, envelope));
        dag.add_blocks(round, &[0, 1, 2], |_, parent| parent != 3);
    }
    let mut observer = Observer::new(&dag, 0);
    (1..=30).for_each(|round| {
        observer.receive_blocks(&dag, &dag.list_blocks(Round(round), &[0, 1, 2]))
    });
    let child = dag.add_block(1, Round(31), &dag.list_round(Round(30)));
    observer.receive_blocks(&dag, &[child]);
    observer.serve_fetches(&dag);
    assert!(observer.accepted.contains(&child));
}

#[test]
fn sources_that_never_answer_cost_a_logarithmic_delay() {
    let mut dag = DagBuilder::with_rounds(100, 1);
    let (honest_source, mut observer) = (34, Observer::new(&dag, 0));
    observer.receive_blocks(&dag, &dag.list_round(Round(1))[..99]);
    for source in 1..=honest_source {
        observer.peer = source;
        let blocks = dag.add_blocks(Round(2), &[source], |_, _| true);
        observer.receive_blocks(&dag, &blocks);
    }
    let mut peers = Vec::new();
    // The first two answers are incomplete.
    while peers.iter().filter(|&&peer| peer == honest_source).count() < 3 {
        observer.receive_message(honest_source, Message::FetchResponse(Vec::new()));
        observer.advance_ms(10);
        peers.extend(
            observer
                .take_queries()
                .into_iter()
                .filter(|(_, query)| query.round == 1)
                .map(|(peer, _)| peer),
        );
        assert!(observer.now.as_millis() >= 300 || peers.len() <= 1);
        assert!(observer.now.as_secs() < 4, "the honest source is asked after {:?}", observer.now);
    }
}

#[test]
fn block_above_the_floor_is_served_with_the_digests_of_evicted_parents() {
    let mut dag =
        DagBuilder::new(Fixture::with_version(2, &[Stake(1); 4], |edited| edited.gc_depth = 100));
    dag.add_full_rounds(400);
    let consensus = Observer::observe(&dag).consensus;
    let floor = consensus.get_shared_floor();
    assert_eq!(consensus.find_block(dag.get_reference(floor, 1)), None);
    let child = dag.get_reference(floor + 1, 1);
    assert_eq!(consensus.find_block(child).as_ref(), Some(&dag.blocks[&child]));
}

/// A power cut keeps a block from catch-up but loses its commit, so the restore drops the block.
/// A conflicting block then takes the position, and an own block cites it without digests.
#[test]
fn own_block_is_restored_if_the_first_logged_conflicting_block_of_its_parent_was_dropped() {
    let mut dag = DagBuilder::with_rounds(4, 0);
    let mut observer = Observer::new(&dag, 0);
    let run_round = |dag: &mut DagBuilder, observer: &mut Observer| {
        let round = observer.propose_block(dag).round;
        let blocks = dag.add_blocks(round, &[1, 2, 3], |_, _| true);
        observer.receive_blocks(dag, &blocks);
        observer.advance_ms(1000);
    };
    run_round(&mut dag, &mut observer);
    let first_block = dag.fixture.sign_block(3, Round(1), 100, &[]).block;
    let parents = [dag.list_blocks(Round(1), &[0, 1, 2]), vec![first_block.reference()]].concat();
    let second_block = dag.fixture.sign_block(3, Round(2), 100, &parents).block;
    let mut blocks =
        Vec::from_iter(parents[..3].iter().map(|parent| dag.blocks[parent].block.clone()));
    blocks.extend([first_block, second_block]);
    observer.log.extend(blocks[3..].iter().map(|block| Event::Accepted(block.clone().into())));
    observer.restart();
    observer.advance_ms(1000);
    run_round(&mut dag, &mut observer);
    let own_block = observer.propose_block(&mut dag);
    let previous_digest = dag.fixture.epoch.chain_id();
    observer.apply_fetched_commit(&Arc::new(Commit {
        index: CommitIndex(1),
        previous_digest,
        blocks,
    }));
    observer.restart();
    assert_eq!(observer.consensus.find_block(own_block).as_ref(), Some(&dag.blocks[&own_block]));
}

#[test]
fn sources_that_never_answer_delay_a_withheld_chain_only_once() {
    let mut dag = DagBuilder::with_rounds(31, 0);
    let (honest_source, mut observer) = (11, Observer::new(&dag, 0));
    for _ in 0..6 {
        let blocks = dag.add_round(|author, parent| parent != 30 || author == 30);
        observer.receive_blocks(&dag, &blocks[..30]);
    }
    let heads = dag.add_blocks(Round(7), &Vec::from_iter(1..=honest_source), |_, _| true);
    for head in &heads {
        observer.receive_message(head.author.to_usize(), Message::Block(dag.blocks[head].clone()));
    }
    while !observer.accepted.contains(&heads[0]) {
        observer.advance_ms(10);
        for (peer, query) in observer.take_queries() {
            if peer == honest_source {
                // The answer is late, so the honest source ranks last.
                observer.advance_ms(400);
                let envelopes = dag.find_block(query).into_iter().collect();
                observer.receive_message(peer, Message::FetchResponse(envelopes));
            }
        }
        assert!(observer.now.as_secs() < 7, "the chain is incomplete after {:?}", observer.now);
    }
}

#[test]
fn peer_that_is_far_ahead_is_asked_for_what_a_silent_source_withholds() {
    let dag = DagBuilder::with_rounds(4, 20);
    let mut observer = Observer::new(&dag, 0);
    observer.receive_blocks(
        &dag,
        &[dag.list_blocks(Round(1), &[0, 1, 2]), dag.list_blocks(Round(20), &[1])].concat(),
    );
    observer.peer = 3;
    observer.receive_blocks(&dag, &[dag.get_reference(Round(2), 3)]);
    (0..10).for_each(|_| observer.advance_ms(100));
    let query = BlockQuery { round: Round(1), author: to_validator(3), digest: None };
    assert!(observer.take_queries().contains(&(1, query)));
}

#[test]
fn history_is_requested_from_twice_as_many_peers_after_silence() {
    let dag = DagBuilder::with_rounds(40, 10);
    let mut observer = Observer::new(&dag, 0);
    for source in 1..40 {
        observer.peer = source;
        observer.receive_blocks(&dag, &[dag.get_reference(Round(10), source)]);
    }
    let request_counts = [(); 6].map(|()| {
        observer.advance_ms(1000);
        let messages = observer.sent.drain(..);
        messages.filter(|(_, message)| matches!(message, Message::HistoryRequest { .. })).count()
    });
    assert_eq!(request_counts, [1, 2, 4, 8, 16, 1]);
}

/// Returns the history requests of each second, none of which is answered. After the first, other
/// blocks advance the DAG by `advance_rounds`.
fn count_history_requests(round_trip_seconds: u64, advance_rounds: u64) -> [usize; 6] {
    let dag = DagBuilder::with_rounds(4, 20);
    let mut observer = Observer::new(&dag, 0);
    observer.consensus.set_round_trip(std::time::Duration::from_secs(round_trip_seconds));
    for source in 1..4 {
        observer.peer = source;
        observer.receive_blocks(&dag, &[dag.get_reference(Round(20), source)]);
    }
    [0, 1, 2, 3, 4, 5].map(|second| {
        for round in (1..=advance_rounds).filter(|_| second == 1) {
            observer.receive_blocks(&dag, &dag.list_round(Round(round)));
        }
        observer.advance_ms(1000);
        let messages = observer.sent.drain(..);
        messages.filter(|(_, message)| matches!(message, Message::HistoryRequest { .. })).count()
    })
}

#[test]
fn history_request_is_repeated_later_while_the_dag_advances() {
    assert_eq!(count_history_requests(0, 4), [1, 0, 0, 0, 0, 2]);
}

#[test]
fn history_request_is_repeated_two_round_trips_later() {
    assert_eq!(count_history_requests(2, 0), [1, 0, 0, 0, 0, 2]);
}

#[test]
fn parent_query_goes_to_another_peer_two_round_trips_later() {
    let dag = DagBuilder::with_rounds(4, 3);
    let mut observer = Observer::new(&dag, 0);
    observer.consensus.set_round_trip(std::time::Duration::from_secs(2));
    for source in 1..4 {
        observer.peer = source;
        observer.receive_blocks(&dag, &[dag.get_reference(Round(3), source)]);
    }
    let has_queries = [100, 1000, 3100, 200].map(|duration_ms| {
        observer.advance_ms(duration_ms);
        observer.take_queries().iter().any(|(_, query)| query.round == 2 && query.author.0 == 1)
    });
    assert_eq!(has_queries, [true, false, false, true]);
}

#[test]
fn missing_blocks_are_requested_only_after_fetching_resumes() {
    let dag = DagBuilder::with_rounds(4, 3);
    let mut observer = Observer::new(&dag, 0);
    observer.consensus.set_fetching_suspended(true);
    observer.receive_blocks(&dag, &[dag.get_reference(Round(3), 1)]);
    observer.advance_ms(500);
    assert_eq!(observer.take_queries(), []);
    observer.consensus.set_fetching_suspended(false);
    observer.advance_ms(100);
    assert_ne!(observer.take_queries(), []);
}

#[test]
fn rounds_larger_than_a_response_are_fetched_in_parallel() {
    let mut dag = DagBuilder::with_large_blocks(10);
    for round in Round::iter(1..=12) {
        for author in 1..10 {
            let envelope =
                dag.fixture.sign_block(author, round, 0, &dag.list_round(Round((round - 1).0)));
            dag.insert_block(fill_payload(&dag, envelope));
        }
    }
    dag.add_rounds_by(&[0], 1);
    let (mut server, mut observer) = (Observer::observe(&dag), Observer::new(&dag, 0));
    let parents = Vec::from_iter(
        dag.list_round(Round(12)).into_iter().map(|parent| BlockRef { round: Round(99), ..parent }),
    );
    observer.receive_message(3, Message::Block(dag.fixture.sign_block(3, Round(100), 0, &parents)));
    for _ in 0..9 {
        observer.advance_ms(100);
        for (_, request) in std::mem::take(&mut observer.sent) {
            server.receive_message(1, request);
            observer.receive_message(3, server.sent.pop().unwrap().1);
        }
    }
    assert_eq!(observer.accepted.len(), dag.blocks.len());
}

#[test]
fn history_request_omits_the_waiting_blocks() {
    let dag = DagBuilder::with_rounds(4, 3);
    let mut observer = Observer::new(&dag, 0);
    (1..=3)
        .for_each(|round| observer.receive_blocks(&dag, &dag.list_blocks(Round(round), &[1, 2])));
    observer.advance_ms(600);
    assert!(observer.sent.contains(&(
        1,
        Message::HistoryRequest { known_rounds: vec![Round(0), Round(3), Round(3), Round(0)] }
    )));
}
