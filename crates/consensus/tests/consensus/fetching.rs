//! Fetches between two real validators, of histories that are built to be slow to fetch.

use std::time::Duration;

use proofledger_consensus::{BlockRef, MAX_PAYLOAD_BYTES, Message};
use proofledger_types::{Digest, Round};

use crate::acceptance::fill_payload;
use crate::builder::DagBuilder;
use crate::fixture::to_validator;
use crate::observer::Observer;

const MAX_ROUND_TRIPS: usize = 200;

fn serve_request(server: &mut Observer, request: Message) -> Message {
    server.sent.clear();
    server.receive_message(0, request);
    server.sent.remove(0).1
}

/// Lets `server` answer for every peer of `client`, which is validator 0, and returns the number
/// of round trips of 100 ms until `client` accepts `root`.
fn count_round_trips(client: &mut Observer, server: &mut Observer, root: BlockRef) -> usize {
    for round_trip_count in 1..=MAX_ROUND_TRIPS {
        client.advance_ms(100);
        for (peer, request) in std::mem::take(&mut client.sent) {
            client.receive_message(peer, serve_request(server, request));
        }
        if client.accepted.contains(&root) {
            return round_trip_count;
        }
    }
    panic!("{root:?} is not accepted after {MAX_ROUND_TRIPS} round trips");
}

/// Adds a chain of blocks by `author` through `last_round`, on top of the blocks of `others`.
fn add_chain(
    dag: &mut DagBuilder,
    author: usize,
    others: &[usize],
    last_round: Round,
) -> Vec<BlockRef> {
    let mut epoch = Vec::new();
    for round in Round::iter(Round(1)..=last_round) {
        let mut parents = dag.list_blocks(round - 1, others);
        parents.extend(epoch.last());
        epoch.push(dag.add_block(author, round, &parents));
    }
    epoch
}

/// Validator 6 reveals its chain to the server alone, through a block of validator 5. With
/// conflicting blocks the two can repeat that in every round. A newer block hides the chain from a
/// `HistoryRequest`.
#[test]
fn withheld_chain_is_fetched_in_few_round_trips() {
    const HONEST: [usize; 5] = [0, 1, 2, 3, 4];
    for has_conflicts in [false, true] {
        let mut dag = DagBuilder::with_rounds(7, 0);
        dag.add_rounds_by(&HONEST, 56);
        dag.add_blocks(Round(56), &[6], |_, _| true);
        if has_conflicts {
            add_chain(&mut dag, 6, &HONEST, Round(55));
        }
        let (mut client, mut server) = (Observer::observe(&dag), Observer::new(&dag, 1));
        server.deliver_all(&dag);
        let chain = add_chain(&mut dag, 6, &HONEST, Round(55));
        dag.add_block(
            5,
            Round(56),
            &[&dag.list_blocks(Round(55), &HONEST)[..], &chain[54..]].concat(),
        );
        let root = dag.add_blocks(Round(57), &[1], |_, parent| parent != 6)[0];
        server.deliver_all(&dag);
        client.receive_blocks(&dag, &[root]);
        let count = count_round_trips(&mut client, &mut server, root);
        assert!(
            count <= 4,
            "the fetch took {count} round trips, and has_conflicts is {has_conflicts}"
        );
    }
}

/// The requester asks for ever higher blocks of one chain, as it does while a peer cites that chain
/// within its credit.
#[test]
fn withheld_ancestors_are_sent_again_only_after_a_repeated_query_or_a_new_connection() {
    const HONEST: [usize; 5] = [0, 1, 2, 3, 4];
    let mut dag = DagBuilder::with_rounds(7, 0);
    dag.add_rounds_by(&HONEST, 16);
    let chain = add_chain(&mut dag, 6, &HONEST, Round(12));
    let mut server = Observer::new(&dag, 1);
    server.deliver_all(&dag);
    let fetch_rounds = |server: &mut Observer, round: usize| {
        let answer = serve_request(server, Message::FetchRequest(vec![chain[round - 1].into()]));
        let Message::FetchResponse(envelopes) = answer else { panic!("{answer:?}") };
        Vec::from_iter(envelopes.iter().map(|envelope| envelope.block.round().0))
    };
    assert_eq!(fetch_rounds(&mut server, 2), [2, 1]);
    assert_eq!(fetch_rounds(&mut server, 5), [5, 4, 3]);
    assert_eq!(fetch_rounds(&mut server, 3), [3, 2, 1]);
    server.consensus.handle_connected(server.now, to_validator(0));
    server.advance_ms(0);
    assert_eq!(fetch_rounds(&mut server, 4), [4, 3, 2, 1]);
}

/// No leader is committed above the chain, as in the stall that such chains cause.
#[test]
fn conflicting_chain_above_the_last_leader_is_fetched_in_few_round_trips() {
    const HONEST: [usize; 5] = [0, 1, 2, 3, 4];
    let mut dag = DagBuilder::with_rounds(7, 0);
    dag.add_rounds_by(&HONEST, 12);
    add_chain(&mut dag, 6, &HONEST, Round(12));
    let [mut client, mut server] = [0, 1].map(|index| {
        let mut observer = Observer::new(&dag, index);
        observer.consensus.set_commit_limit(Round(0));
        observer.deliver_all(&dag);
        observer
    });
    let chain = add_chain(&mut dag, 6, &HONEST, Round(12));
    let parents = [&dag.list_blocks(Round(12), &HONEST)[..], &chain[11..]].concat();
    let root = dag.add_block(2, Round(13), &parents);
    server.deliver_all(&dag);
    client.receive_blocks(&dag, &[root]);
    let count = count_round_trips(&mut client, &mut server, root);
    assert!(count <= 3, "the fetch took {count} round trips");
}

/// The client holds an unacceptable chain of validator 9, and its peers cite a block that conflicts
/// with the chain's last block. Two large conflicting blocks fill every answer to a
/// `HistoryRequest`.
#[test]
fn invented_parents_do_not_displace_the_query_for_parent_digests() {
    let (mut dag, honest) = (DagBuilder::with_large_blocks(10), Vec::from_iter(0..9));
    dag.add_rounds_by(&honest, 40);
    let (mut client, mut server) = (Observer::observe(&dag), Observer::new(&dag, 1));
    let mut previous = None;
    for round in Round::iter(2..=40) {
        let mut parents = dag.list_round(round - 1);
        parents.iter_mut().for_each(|parent| parent.digest = Digest::default());
        parents.extend(previous);
        let orphan = dag.fixture.sign_block(9, round, 0, &parents);
        previous = Some(orphan.block.reference());
        client.receive_message(9, Message::Block(orphan));
    }
    for round in [38, 39] {
        let conflicting =
            dag.fixture.sign_block(9, Round(round), 0, &dag.list_blocks(Round(round - 1), &honest));
        dag.insert_block(fill_payload(&dag, conflicting));
    }
    dag.add_blocks(Round(40), &[9], |_, parent| parent != 9);
    dag.add_rounds_by(&honest[1..], 2);
    server.deliver_all(&dag);
    for &peer in &honest[1..] {
        client.peer = peer;
        client.receive_blocks(&dag, &dag.list_blocks(Round(41), &[peer]));
        let repeated = dag.blocks[&dag.get_reference(Round(42), peer)].clone();
        client.receive_message(peer, Message::Block(repeated));
    }
    client.advance_ms(3000);
    assert!(count_round_trips(&mut client, &mut server, dag.get_reference(Round(42), 1)) <= 3);
}

/// The one honest source answers with one block at a time, as it does if blocks are large.
#[test]
fn sources_that_never_answer_delay_only_the_first_block_of_a_chain() {
    let (mut dag, others) = (DagBuilder::with_rounds(100, 0), Vec::from_iter(0..99));
    dag.add_rounds_by(&others, 8);
    let (honest_source, mut client) = (34, Observer::new(&dag, 0));
    client.receive_blocks(&dag, &Vec::from_iter(dag.blocks.keys().copied()));
    let chain = add_chain(&mut dag, 99, &others, Round(8));
    for source in 1..=honest_source {
        let child = dag.add_blocks(Round(9), &[source], |_, _| true)[0];
        client.receive_message(source, Message::Block(dag.blocks[&child].clone()));
    }
    while !client.accepted.contains(&chain[7]) {
        client.advance_ms(10);
        for (_, query) in client.take_queries().iter().filter(|(peer, _)| *peer == honest_source) {
            let envelopes = Vec::from_iter(dag.find_block(*query));
            client.receive_message(honest_source, Message::FetchResponse(envelopes));
        }
        assert!(client.now.as_secs() < 4, "the chain is incomplete after {:?}", client.now);
    }
}

#[test]
fn source_that_delivers_a_parent_keeps_its_rank() {
    let (mut dag, others) = (DagBuilder::with_rounds(7, 0), Vec::from_iter(0..6));
    dag.add_rounds_by(&others, 4);
    let mut client = Observer::new(&dag, 0);
    client.receive_blocks(&dag, &Vec::from_iter(dag.blocks.keys().copied()));
    let chain = add_chain(&mut dag, 6, &others, Round(4));
    for source in [1, 2] {
        let child = dag.add_blocks(Round(5), &[source], |_, _| true)[0];
        client.receive_message(source, Message::Block(dag.blocks[&child].clone()));
        client.advance_ms(1);
    }
    while !client.accepted.contains(&chain[3]) {
        client.advance_ms(10);
        for (peer, query) in client.take_queries() {
            assert_eq!(peer, 1, "{query:?} was not sent to the first source");
            let envelopes = Vec::from_iter(dag.find_block(query));
            client.receive_message(peer, Message::FetchResponse(envelopes));
        }
        assert!(client.now.as_millis() < 300, "the chain is incomplete after {:?}", client.now);
    }
}

#[test]
fn equivocator_is_asked_after_other_sources_in_a_stall() {
    let mut dag = DagBuilder::with_rounds(7, 1);
    let mut client = Observer::new(&dag, 0);
    dag.add_block(6, Round(1), &[]);
    client.receive_blocks(&dag, &dag.list_blocks(Round(1), &[0, 1, 2, 3, 6]));
    client.advance_ms(1000);
    for source in [6, 1] {
        let child = dag.add_blocks(Round(2), &[source], |_, parent| parent != 6)[0];
        client.receive_message(source, Message::Block(dag.blocks[&child].clone()));
        client.advance_ms(1);
    }
    client.advance_ms(100);
    assert_eq!(Vec::from_iter(client.take_queries().iter().map(|(peer, _)| *peer)), [1, 1]);
}

/// Returns a DAG of `validator_count` validators in which validator 0 has only round 1, and all
/// others are in round 12. Validator 1 has all of it.
fn build_gap(validator_count: usize) -> (DagBuilder, Observer, Observer) {
    let mut dag = DagBuilder::with_rounds(validator_count, 1);
    let (client, mut server) = (Observer::observe(&dag), Observer::new(&dag, 1));
    dag.add_rounds_by(&Vec::from_iter(1..validator_count), 11);
    server.receive_blocks(&dag, &Vec::from_iter(dag.blocks.keys().copied()));
    (dag, client, server)
}

fn deliver_heads(client: &mut Observer, dag: &DagBuilder) {
    for head in dag.list_round(dag.get_highest_round()) {
        client.receive_message(head.author.to_usize(), Message::Block(dag.blocks[&head].clone()));
    }
}

/// Validator 3 forwards the honest blocks first, so that it is their only source. It also occupies
/// its own positions with blocks that have invented parents, which history requests then omit.
#[test]
fn forwarded_blocks_and_invented_parents_do_not_stop_a_catch_up() {
    for (has_digests, stall_ms) in [(false, 0), (true, 0), (false, 10_000), (true, 10_000)] {
        let (dag, mut client, mut server) = build_gap(100);
        for reference in dag.blocks.keys().filter(|block| (2..12).contains(&block.round.0)) {
            let mut envelope = dag.blocks[reference].clone();
            if (3..7).contains(&reference.author.0) && reference.round == 2 {
                let mut parents = dag.list_round(Round(1));
                parents.iter_mut().for_each(|parent| parent.digest = reference.digest);
                envelope =
                    dag.fixture.sign_block(reference.author.to_usize(), Round(2), 0, &parents);
            } else if !has_digests {
                envelope.parent_digests = None;
            }
            client.receive_message(3, Message::Block(envelope));
        }
        client.consensus.handle_disconnected(client.now, to_validator(3));
        deliver_heads(&mut client, &dag);
        // In a long stall, every source is asked about every block.
        client.advance_ms(stall_ms);
        assert!(count_round_trips(&mut client, &mut server, dag.get_reference(Round(12), 1)) <= 20);
    }
}

#[test]
fn empty_history_answers_do_not_cost_a_timeout_per_faulty_peer() {
    let (dag, mut client, mut server) = build_gap(100);
    deliver_heads(&mut client, &dag);
    let start_time = client.now;
    while !client.accepted.contains(&dag.get_reference(Round(12), 1)) {
        client.advance_ms(100);
        for (peer, request) in std::mem::take(&mut client.sent) {
            let request = if peer <= 33 { Message::FetchRequest(Vec::new()) } else { request };
            client.receive_message(peer, serve_request(&mut server, request));
        }
        assert!((client.now - start_time).as_secs() < 5, "the gap is open after 5 s");
    }
}

/// The server has accepted full blocks that no validator cites.
#[test]
fn history_answer_omits_blocks_that_commits_have_passed_over() {
    let mut dag = DagBuilder::with_large_blocks(4);
    dag.add_rounds_by(&[0, 1, 2], 30);
    let (mut client, mut server) = (Observer::new(&dag, 0), Observer::new(&dag, 1));
    for round in Round::iter(1..25) {
        let uncited = dag.fixture.sign_block(3, round, 0, &dag.list_blocks(round - 1, &[0, 1, 2]));
        dag.insert_block(fill_payload(&dag, uncited));
    }
    server.deliver_all(&dag);
    client.receive_blocks(&dag, &[dag.get_reference(Round(30), 1)]);
    // The 90 cited blocks take three responses of at most 32. The uncited ones would add twelve.
    assert_eq!(count_round_trips(&mut client, &mut server, dag.get_reference(Round(30), 1)), 3);
}

fn withhold_ten_full_parents() -> (Observer, Observer, BlockRef) {
    let mut dag = DagBuilder::with_large_blocks(31);
    dag.add_rounds_by(&Vec::from_iter(0..21), 1);
    let (mut client, mut server) = (Observer::observe(&dag), Observer::new(&dag, 1));
    for author in 21..31 {
        dag.insert_block(fill_payload(&dag, dag.fixture.sign_block(author, Round(1), 0, &[])));
    }
    let root = dag.add_blocks(Round(2), &[1], |_, _| true)[0];
    server.deliver_all(&dag);
    client.receive_blocks(&dag, &[root]);
    (client, server, root)
}

#[test]
fn rest_of_a_full_response_is_requested_without_a_timeout() {
    let (mut client, mut server, root) = withhold_ten_full_parents();
    assert_eq!(count_round_trips(&mut client, &mut server, root), 5);
}

/// A response with blocks takes 3 s, as it does if the source serves a whole committee. Each
/// repeated request would delay the next one by a duplicate.
#[test]
fn slow_source_is_not_asked_again_before_it_answers() {
    let (mut client, mut server, root) = withhold_ten_full_parents();
    let mut transfer_count = 0;
    while !client.accepted.contains(&root) {
        while client.sent.is_empty() {
            client.advance_ms(100);
        }
        let response = serve_request(&mut server, client.sent.remove(0).1);
        if borsh::object_length(&response).unwrap() > MAX_PAYLOAD_BYTES {
            (0..30).for_each(|_| client.advance_ms(100));
            transfer_count += 1;
        }
        client.receive_message(1, response);
        assert!(
            transfer_count <= 10,
            "5 responses hold all blocks, but {transfer_count} were sent"
        );
    }
}

/// Validator 3 answers every request at once, but only with the next block of its own chain.
#[test]
fn source_that_delivers_other_blocks_does_not_keep_a_query() {
    let mut dag = DagBuilder::with_rounds(7, 0);
    let others = [0, 1, 2, 4, 5];
    dag.add_rounds_by(&others, 50);
    let mut client = Observer::observe(&dag);
    add_chain(&mut dag, 3, &others, Round(50));
    let withheld = dag.add_blocks(Round(50), &[6], |_, parent| parent != 3)[0];
    for source in [3, 1] {
        let child = dag.add_blocks(Round(51), &[source], |_, parent| parent != 3 || source == 3)[0];
        client.receive_message(source, Message::Block(dag.blocks[&child].clone()));
        client.advance_ms(1);
    }
    let start_time = client.now;
    loop {
        client.advance_ms(10);
        assert!(
            (client.now - start_time).as_millis() < 400,
            "the query outlasts its timeout of 300 ms"
        );
        let queries = client.take_queries();
        if queries.contains(&(1, withheld.into())) {
            return;
        }
        for (peer, query) in queries.into_iter().filter(|(_, query)| query.author.0 == 3) {
            let envelopes = Vec::from_iter(dag.find_block(query));
            client.receive_message(peer, Message::FetchResponse(envelopes));
        }
    }
}

/// Each round brings a new query for validator 1, and every request is lost.
#[test]
fn lost_requests_are_detected_while_new_ones_are_sent() {
    let mut dag = DagBuilder::with_rounds(4, 0);
    let mut client = Observer::new(&dag, 0);
    let is_probe = |(_, message): &(usize, Message)| matches!(message, Message::ProbeRequest(_));
    dag.add_rounds_by(&[0, 2, 3], 10);
    client.deliver_all(&dag);
    for round in Round::iter(2..=10) {
        let mut parents = dag.list_round(round - 1);
        parents[2].digest = Digest::default();
        client.receive_message(1, Message::Block(dag.fixture.sign_block(1, round, 0, &parents)));
        client.advance_ms(100);
    }
    assert!(client.sent.iter().any(is_probe));
}

/// Validators 67 to 99 withhold their blocks of round 1 and send all later ones. So a sweep looks up
/// 41,000 parents for each of them that it asks. Returns the observer after 5 s without a commit.
fn observe_expensive_histories(dag: &mut DagBuilder) -> Observer {
    let (honest, faulty) = (Vec::from_iter(0..67), Vec::from_iter(67..100));
    let mut observer = Observer::new(dag, 0);
    observer.peer_floor = Round(0);
    observer.restart();
    for round in Round::iter(1..=40) {
        let blocks = dag.add_blocks(round, &honest, |_, parent| parent < 67);
        observer.receive_blocks(dag, &blocks);
        let blocks = dag.add_blocks(round, &faulty, |_, _| true);
        for reference in blocks.into_iter().filter(|_| round > 1) {
            let message = Message::Block(dag.blocks[&reference].block.clone().into());
            observer.consensus.handle_message(observer.now, reference.author, message);
        }
    }
    observer.advance_ms(5000);
    observer
}

#[test]
fn sources_with_expensive_histories_do_not_keep_the_sweeps_from_an_honest_one() {
    let mut dag = DagBuilder::with_rounds(100, 0);
    let mut observer = observe_expensive_histories(&mut dag);
    let parents = dag.add_blocks(Round(41), &Vec::from_iter(0..67), |_, parent| parent < 67);
    let child = dag.add_block(1, Round(42), &parents);
    observer.receive_message(1, Message::Block(dag.blocks[&child].block.clone().into()));
    let start_time = observer.now;
    while !observer.take_queries().iter().any(|&(peer, _)| peer == 1) {
        let elapsed = observer.now - start_time;
        assert!(elapsed.as_secs() < 1, "the honest source is not asked for {elapsed:?}");
        observer.advance_ms(50);
    }
}

/// The estimated pause is about 100 ms, so the next sweep would be due at once.
#[test]
fn sweep_that_takes_400_ms_is_followed_by_as_long_a_pause() {
    let mut observer = observe_expensive_histories(&mut DagBuilder::with_rounds(100, 0));
    assert!(!observer.take_queries().is_empty());
    observer.now += Duration::from_millis(400);
    observer.consensus.record_advance_end(observer.now);
    observer.advance_ms(399);
    assert!(observer.take_queries().is_empty(), "a sweep has run during the pause");
    observer.advance_ms(1);
    assert!(!observer.take_queries().is_empty());
}
