//! The ordering rules, one commit at a time.

use std::ops::Range;
use std::sync::Arc;

use proofledger_types::{decode, encode};

use super::*;
use crate::streams::fixtures::*;

struct Harness {
    epoch: Arc<Epoch>,
    order: PayloadOrder,
}

fn build_list(labels: &[u64]) -> Vec<FragmentRef> {
    labels.iter().map(|&label| build_fragment(label, 1).reference()).collect()
}

impl Harness {
    fn new(stakes: &[u64]) -> Self {
        let epoch = build_epoch(stakes);
        Self { order: PayloadOrder::new(&epoch), epoch }
    }

    fn sign_header(&self, position: (u64, u16), header: StreamHeader) -> Arc<Block> {
        build_block(&self.epoch, position, &[], &encode(&header))
    }

    fn list_fragments(&self, position: (u64, u16), labels: &[u64]) -> Arc<Block> {
        self.sign_header(
            position,
            StreamHeader { fragments: build_list(labels), ..Default::default() },
        )
    }

    /// Returns a block of each of `voters` in `round` that cites `parents` and votes for them.
    fn vote_as_child(
        &self,
        round: u64,
        voters: Range<u16>,
        parents: &[&Arc<Block>],
    ) -> Vec<Arc<Block>> {
        let held_parents = build_bitmap(parents.iter().map(|parent| parent.author().0));
        let header = encode(&StreamHeader { held_parents, ..Default::default() });
        let parents: Vec<_> = parents.iter().map(|parent| parent.reference()).collect();
        voters.map(|voter| build_block(&self.epoch, (round, voter), &parents, &header)).collect()
    }

    /// Returns a successor of `block`, and blocks of `voters` that cite it and vote for `block`.
    fn vote_as_grandchild(&self, voters: Range<u16>, block: &Block) -> Vec<Arc<Block>> {
        let (round, author) = (block.round().0, block.author().0);
        let parent = build_block(&self.epoch, (round + 1, author), &[block.reference()], &[]);
        let held_predecessors = build_bitmap([author]);
        let header = encode(&StreamHeader { held_predecessors, ..Default::default() });
        let parents = [parent.reference()];
        let votes =
            voters.map(|voter| build_block(&self.epoch, (round + 2, voter), &parents, &header));
        [parent].into_iter().chain(votes).collect()
    }

    fn vote_by_position(&self, round: u64, voters: Range<u16>, block: &Block) -> Vec<Arc<Block>> {
        let held_committed = vec![(block.round(), build_bitmap([block.author().0]))];
        let header = StreamHeader { held_committed, ..Default::default() };
        voters.map(|voter| self.sign_header((round, voter), header.clone())).collect()
    }

    /// Also checks that a snapshot of the earlier state gives the same result.
    fn apply_blocks(&mut self, blocks: Vec<Arc<Block>>) -> OrderedPayload {
        let mut restored: PayloadOrder = decode(&encode(&self.order)).unwrap();
        let commit = build_commit(1, blocks);
        let payload = self.order.apply_commit(&self.epoch, &commit);
        assert_eq!(restored.apply_commit(&self.epoch, &commit).lists, payload.lists);
        assert_eq!(restored, self.order);
        payload
    }

    #[track_caller]
    fn assert_orders(&mut self, blocks: Vec<Arc<Block>>, expected_labels: &[u64]) {
        let ordered: Vec<_> = self.apply_blocks(blocks).iter_fragments().copied().collect();
        assert_eq!(ordered, build_list(expected_labels));
    }

    fn advance_leader(&mut self, round: u64) {
        self.assert_orders(vec![self.list_fragments((round, 3), &[])], &[]);
    }
}

#[test]
fn list_is_ordered_once_when_a_quorum_of_stake_has_voted() {
    let mut harness = Harness::new(&[1, 1, 2, 2]);
    let listing = harness.list_fragments((1, 0), &[7, 5]);
    harness.assert_orders(vec![listing.clone()], &[]);
    harness.assert_orders(harness.vote_as_child(2, 0..3, &[&listing]), &[]);
    harness.assert_orders(harness.vote_by_position(3, 0..3, &listing), &[]);
    let unordered: Vec<_> = harness.order.iter_unordered().collect();
    assert_eq!(unordered, [(Round(1), ValidatorIndex(0), &build_list(&[7, 5])[..])]);

    let payload = harness.apply_blocks(harness.vote_by_position(4, 3..4, &listing));
    let expected = OrderedList { fragments: build_list(&[7, 5]), voters: build_bitmap(0..4) };
    assert_eq!(payload.lists, [expected]);
    assert_eq!(harness.order.iter_unordered().count(), 0);
    harness.assert_orders(harness.vote_by_position(5, 0..4, &listing), &[]);
}

#[test]
fn lists_are_ordered_by_round_and_author() {
    let mut harness = Harness::new(&[1; 4]);
    let listings = [((2, 1), 3), ((2, 0), 2), ((1, 2), 1)]
        .map(|(position, label)| harness.list_fragments(position, &[label]));
    let votes = harness.vote_as_child(3, 0..3, &listings.each_ref());
    harness.assert_orders([listings.to_vec(), votes].concat(), &[1, 2, 3]);
}

#[test]
fn citation_without_a_vote_and_a_vote_without_a_citation_count_for_nothing() {
    let mut harness = Harness::new(&[1; 4]);
    let listing = harness.list_fragments((1, 0), &[1]);
    let header = StreamHeader { held_parents: build_bitmap(0..8), ..Default::default() };
    let silent = encode(&StreamHeader::default());
    let others = vec![
        build_block(&harness.epoch, (2, 2), &[listing.reference()], &silent),
        harness.sign_header((2, 3), header),
    ];
    let votes = harness.vote_as_child(2, 0..2, &[&listing]);
    harness.assert_orders([vec![listing], votes, others].concat(), &[]);
}

#[test]
fn votes_for_a_conflicting_block_do_not_order_the_first_list() {
    let mut harness = Harness::new(&[1; 4]);
    let [withheld, available] = [1, 2].map(|label| harness.list_fragments((1, 0), &[label]));
    harness.assert_orders(vec![withheld.clone()], &[]);
    let votes = harness.vote_as_child(2, 1..4, &[&available]);
    harness.assert_orders([vec![available], votes].concat(), &[]);
    // A vote by position names the first block.
    harness.assert_orders(harness.vote_by_position(3, 1..4, &withheld), &[1]);
}

#[test]
fn votes_for_a_predecessor_order_its_list_unless_it_is_conflicting() {
    for (labels, expected_labels) in [(&[1][..], &[1][..]), (&[1, 2], &[])] {
        let mut harness = Harness::new(&[1; 4]);
        let listings: Vec<_> =
            labels.iter().map(|&label| harness.list_fragments((1, 0), &[label])).collect();
        let votes = harness.vote_as_grandchild(1..4, listings.last().unwrap());
        harness.assert_orders([listings, votes].concat(), expected_labels);
    }
}

#[test]
fn votes_for_an_ancestor_at_the_floor_do_not_order_the_first_list() {
    let cases =
        [(0, &[1][..]), (1, &[])].into_iter().flat_map(|case| [(case, true), (case, false)]);
    for ((rounds_below_floor, expected_labels), is_parent) in cases {
        let mut harness = Harness::new(&[1; 4]);
        let gc_depth = harness.epoch.parameters().gc_depth;
        let listing = harness.list_fragments((2, 0), &[1]);
        harness.assert_orders(vec![listing.clone()], &[]);
        // At the floor, no commit would reveal that the voters cite another block.
        harness.advance_leader(1 + gc_depth + rounds_below_floor);
        let votes = match is_parent {
            true => harness.vote_as_child(3, 0..3, &[&listing]),
            false => harness.vote_as_grandchild(0..3, &listing),
        };
        let leader = harness.list_fragments((3 + gc_depth, 3), &[]);
        harness.assert_orders([votes, vec![leader]].concat(), expected_labels);
    }
}

#[test]
fn second_block_gets_no_entry_after_an_ordered_or_empty_list() {
    for labels in [&[1][..], &[]] {
        let mut harness = Harness::new(&[1; 4]);
        let first = harness.list_fragments((1, 0), labels);
        let votes = harness.vote_as_child(2, 0..3, &[&first]);
        harness.assert_orders([vec![first.clone()], votes].concat(), labels);
        let second = harness.list_fragments((1, 0), &[2]);
        let late_votes = harness.vote_by_position(3, 0..4, &first);
        harness.assert_orders([vec![second], late_votes].concat(), &[]);
    }
}

#[test]
fn list_collects_votes_until_a_leader_has_passed_its_lifetime() {
    for (leader_round, expected_labels) in [(33, &[1][..]), (34, &[])] {
        let mut harness = Harness::new(&[1; 4]);
        let listing = harness.list_fragments((1, 0), &[1]);
        harness.assert_orders(vec![listing.clone()], &[]);
        harness.advance_leader(leader_round);
        harness.assert_orders(harness.vote_by_position(90, 0..3, &listing), expected_labels);
    }
}

#[test]
fn removed_entry_is_not_created_again() {
    let mut harness = Harness::new(&[1; 4]);
    harness.advance_leader(34);
    let listing = harness.list_fragments((1, 0), &[1]);
    let votes = harness.vote_by_position(35, 0..3, &listing);
    harness.assert_orders([vec![listing], votes].concat(), &[]);
}

/// A fragment of round 1 can be listed in round 33, and that list can be ordered after leader 65.
#[test]
fn fragment_that_is_listed_twice_is_ordered_once() {
    let mut harness = Harness::new(&[1; 4]);
    let first = harness.list_fragments((1, 0), &[1, 2, 1]);
    let votes = harness.vote_as_child(2, 0..3, &[&first]);
    harness.assert_orders([vec![first], votes].concat(), &[1, 2]);
    let second = harness.list_fragments((33, 0), &[3, 1]);
    harness.assert_orders(vec![second.clone()], &[]);
    harness.advance_leader(65);
    let digest = build_list(&[1])[0].digest;
    assert_eq!(harness.order.get_ordering_round(&digest), Some(Round(2)));
    harness.assert_orders(harness.vote_by_position(67, 0..3, &second), &[3]);
    assert_eq!(harness.order.get_ordering_round(&digest), None);
}

#[test]
fn malformed_header_and_votes_for_unknown_positions_change_nothing() {
    let mut harness = Harness::new(&[1; 4]);
    let listing = harness.list_fragments((1, 0), &[1]);
    let oversized = harness.list_fragments((1, 1), &[2; 33]);
    let held_committed =
        vec![(Round::MAX, Bitmap(vec![255; 99])), (Round(1), Bitmap(vec![254; 99]))];
    let header = StreamHeader { held_committed, cleared_round: Round(9), ..Default::default() };
    let mut blocks = vec![listing, oversized, harness.sign_header((2, 0), header.clone())];
    let padded = [encode(&header), vec![0]].concat();
    blocks.extend((1..4).map(|author| build_block(&harness.epoch, (2, author), &[], &padded)));
    harness.assert_orders(blocks, &[]);
    assert_eq!(
        (harness.order.iter_unordered().count(), harness.order.settled_round()),
        (1, Round(0))
    );
}

#[test]
fn settled_round_is_what_a_quorum_has_cleared_and_never_decreases() {
    let mut harness = Harness::new(&[1, 1, 2, 2]);
    let steps = [(3, u64::MAX, 0), (2, 30, 0), (0, 10, 10), (1, 20, 20), (1, 0, 20), (0, 40, 30)];
    for ((author, cleared_round, expected), round) in steps.into_iter().zip(1..) {
        let header = StreamHeader { cleared_round: Round(cleared_round), ..Default::default() };
        harness.apply_blocks(vec![harness.sign_header((round, author), header)]);
        assert_eq!(harness.order.settled_round(), expected, "round {round}");
    }
}

/// A restarted validator clears nothing at first, which does not take back what it has cleared.
#[test]
fn highest_cleared_round_of_each_author_counts() {
    let mut harness = Harness::new(&[1; 4]);
    for (round, author, cleared_round) in [(1, 0, 5), (2, 0, 0), (3, 1, 5), (4, 2, 5)] {
        let header = StreamHeader { cleared_round: Round(cleared_round), ..Default::default() };
        harness.apply_blocks(vec![harness.sign_header((round, author), header)]);
    }
    assert_eq!(harness.order.settled_round(), 5);
}

#[test]
fn saturated_stake_of_version_4_is_that_of_the_recent_blocks_that_report_a_queue() {
    let epoch = build_epoch_of_version(4, &[1, 1, 2, 2]);
    let mut harness = Harness { order: PayloadOrder::new(&epoch), epoch };
    let steps = [
        ((1, 2), 30, 2),
        ((2, 0), 29, 2),
        ((3, 0), 30, 3),
        ((8, 3), 0, 3),
        ((9, 3), 0, 1),
        ((10, 2), 255, 3),
        ((10, 2), 0, 3),
        ((11, 2), 0, 0),
    ];
    for (position, delay, expected) in steps {
        let header = StreamHeader { queue_delay: QueueDelay(delay), ..Default::default() };
        let payload = harness.apply_blocks(vec![harness.sign_header(position, header)]);
        assert_eq!(payload.saturated_stake, Stake(expected), "{position:?}");
    }
}

#[test]
fn only_a_recent_pause_request_counts_from_version_5_on() {
    let epoch = build_epoch_of_version(5, &[1, 1, 2, 2]);
    let mut harness = Harness { order: PayloadOrder::new(&epoch), epoch };
    let steps = [
        ((1, 2), PauseRequest::Saturation, (2, 0)),
        ((2, 0), PauseRequest::None, (2, 0)),
        ((3, 0), PauseRequest::Outage, (3, 1)),
        ((9, 3), PauseRequest::None, (1, 1)),
        ((11, 3), PauseRequest::None, (0, 0)),
    ];
    for (position, pause_request, expected) in steps {
        let header = proofledger_ledger::PayloadHeader { pause_request, ..Default::default() };
        let queue_delay = QueueDelay(if pause_request == PauseRequest::None { u8::MAX } else { 0 });
        let rest = encode(&StreamHeader { queue_delay, ..Default::default() });
        let block = build_block_with_header(&harness.epoch, position, &[], (header, &rest));
        let payload = harness.apply_blocks(vec![block]);
        assert_eq!((payload.saturated_stake.0, payload.outage_stake.0), expected, "{position:?}");
    }
}

#[test]
fn repeated_and_oversized_votes_are_merged_into_one_bitmap_for_each_round() {
    let oversized = Bitmap([vec![0b100], vec![255; 5000]].concat());
    let votes = [(1, build_bitmap([0])), (2, Bitmap(Vec::new())), (1, oversized)]
        .map(|(round, authors)| (Round(round), authors));
    let merged = merge_votes(votes.iter(), build_epoch(&[1; 4]).committee());
    assert_eq!(merged, [(Round(1), Bitmap(vec![0b101])), (Round(2), Bitmap(vec![0]))].into());
}

#[test]
fn witnessed_outage_also_counts_as_an_outage() {
    let epoch = build_epoch_of_version(6, &[1, 2, 4, 8]);
    let mut harness = Harness { order: PayloadOrder::new(&epoch), epoch };
    let steps = [
        (PauseRequest::WitnessedOutage, [1, 1, 1]),
        (PauseRequest::Outage, [3, 3, 1]),
        (PauseRequest::Saturation, [7, 3, 1]),
    ];
    for (author, (pause_request, expected)) in (0..).zip(steps) {
        let header = proofledger_ledger::PayloadHeader { pause_request, ..Default::default() };
        let (position, rest) = ((u64::from(author) + 1, author), encode(&StreamHeader::default()));
        let block = build_block_with_header(&harness.epoch, position, &[], (header, &rest));
        let payload = harness.apply_blocks(vec![block]);
        let stakes = [payload.saturated_stake, payload.outage_stake, payload.witnessing_stake];
        assert_eq!(stakes, expected.map(Stake));
    }
}
