//! Block validity and decoding.

use std::sync::Arc;

use proofledger_consensus::{
    Block, BlockEnvelope, BlockError, BlockHeader, BlockQuery, Commit, CommitState, Message,
};
use proofledger_types::{CommitIndex, Digest, Round, SignatureMode, Stake, decode, encode};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::builder::DagBuilder;
use crate::fixture::{Fixture, to_validator};
use crate::observer::Observer;

#[test]
fn each_validity_rule_rejects_a_block_that_breaks_it() {
    let mut dag = DagBuilder::with_gc_depth(3);
    dag.add_full_rounds(5);
    let Fixture { epoch, keys, .. } = &dag.fixture;
    let valid = &dag.blocks[&dag.get_reference(Round(5), 0)].block;
    let verify = |payload_bytes, edit: fn(&mut BlockHeader)| {
        let mut header = valid.header().clone();
        edit(&mut header);
        Block::sign_header(epoch, &keys[0], header, vec![0; payload_bytes].into())
            .verify(epoch)
            .err()
    };
    let max_bytes = epoch.config().max_payload_bytes;
    use BlockError::*;
    assert_eq!(verify(max_bytes, |header| header.parent_ages[3] = 3), None);
    assert_eq!(verify(0, |header| header.parent_ages[0] = 0), None);
    assert_eq!(verify(max_bytes + 1, |_| {}), Some(PayloadTooLarge(max_bytes + 1)));
    let check = |edit, expected| assert_eq!(verify(0, edit), Some(expected));
    check(|header| header.author.0 = 4, UnknownAuthor(to_validator(4)));
    check(|header| header.author.0 = 1, InvalidSignature(to_validator(1)));
    check(|header| header.round = Round(0), RoundOutOfRange(Round(0)));
    check(|header| header.round = Round::MAX, RoundOutOfRange(Round::MAX));
    check(|header| header.round = Round(1), ParentTooOld { age: 1, max_age: 0 });
    check(|header| header.parent_ages[3] = 4, ParentTooOld { age: 4, max_age: 3 });
    check(|header| header.parent_ages.push(1), WrongAgeCount { expected: 4, actual: 5 });
    check(|header| header.parent_ages = vec![1, 1, 2, 2], NoParentQuorum(Stake(2)));
}

#[test]
fn corrupted_copies_do_not_affect_the_genuine_blocks_of_a_batch() {
    let fixture =
        Fixture::with_parameters(&[Stake(1); 7], |edited| edited.signatures = SignatureMode::Real);
    let mut dag = DagBuilder::new(fixture);
    dag.add_full_rounds(2);
    let genuine = &dag.blocks[&dag.get_reference(Round(2), 3)].block;
    let mut bytes = encode(genuine);
    *bytes.last_mut().unwrap() ^= 1;
    let mut observer = Observer::new(&dag, 0);
    for (block, parent_digests) in [
        (decode::<Arc<Block>>(&bytes).unwrap(), None),
        (genuine.clone(), Some(vec![Digest::default(); 7])),
        (genuine.clone(), Some(Vec::new())),
    ] {
        let message = Message::Block(BlockEnvelope { block, parent_digests });
        observer.consensus.handle_message(observer.now, to_validator(6), message);
    }
    observer.receive_blocks(&dag, &[dag.list_round(Round(1)), dag.list_round(Round(2))].concat());
    assert!(observer.accepted.iter().eq(dag.blocks.keys()));
    assert!(!observer.consensus.has_equivocated(to_validator(3)));
}

#[test]
fn commit_without_blocks_does_not_decode() {
    let commit =
        Commit { index: CommitIndex(1), previous_digest: Digest::default(), blocks: Vec::new() };
    assert!(decode::<Commit>(&encode(&commit)).is_err());
}

/// Overwrites bytes of the encoding of `value`, and checks that decoding is canonical.
fn decode_edited<T>(value: &T, edits: &[(Index, u8)]) -> Option<T>
where
    T: borsh::BorshSerialize + borsh::BorshDeserialize,
{
    let mut bytes = encode(value);
    for (index, byte) in edits {
        *index.get_mut(&mut bytes) = *byte;
    }
    let decoded = decode(&bytes).ok();
    assert!(decoded.as_ref().map_or(!edits.is_empty(), |decoded| encode(decoded) == bytes));
    decoded
}

fn generate_edits() -> impl Strategy<Value = Vec<(Index, u8)>> {
    prop::collection::vec((any::<Index>(), prop_oneof![0..4_u8, Just(255), any::<u8>()]), 0..4)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn edited_message_is_harmless(kind in 0..4_usize, edits in generate_edits()) {
        let mut dag = DagBuilder::with_rounds(4, 2);
        let mut observer = Observer::observe(&dag);
        let next = dag.add_round(|_, _| true)[1];
        let query = BlockQuery::from(dag.get_reference(Round(1), 2));
        let message = &[
            Message::Block(dag.blocks[&next].clone()),
            Message::FetchRequest(vec![query, BlockQuery { digest: None, ..query }]),
            Message::HistoryRequest { known_rounds: vec![Round(0), Round(1), Round::MAX] },
            Message::FetchResponse(vec![dag.blocks[&next].block.clone().into()]),
        ][kind];
        if let Some(message) = decode_edited(message, &edits) {
            observer.receive_message(1, message);
            observer.serve_fetches(&dag);
            prop_assert!(observer.accepted.iter().all(|block| dag.blocks.contains_key(block)));
        }
    }

    #[test]
    fn signed_edited_header_is_accepted_only_if_valid(edits in generate_edits()) {
        let mut dag = DagBuilder::with_rounds(4, 3);
        let mut observer = Observer::observe(&dag);
        let next = dag.add_round(|_, _| true)[1];
        if let Some(header) = decode_edited(dag.blocks[&next].block.header(), &edits) {
            let Fixture { epoch, keys, .. } = &dag.fixture;
            let block = Arc::new(Block::sign_header(epoch, &keys[1], header, "".into()));
            prop_assert_eq!(block.encoded_len(), encode(&block).len());
            observer.receive_message(1, Message::Block(block.clone().into()));
            observer.serve_fetches(&dag);
            prop_assert!(block.verify(epoch).is_ok() || !observer.accepted.contains(&block.reference()));
        }
    }

    #[test]
    fn commit_digest_covers_every_byte(edits in generate_edits()) {
        let dag = DagBuilder::with_rounds(4, 4);
        let (observer, epoch) = (Observer::observe(&dag), &dag.fixture.epoch);
        let commit = &*observer.commits[1];
        if let Some(edited) = decode_edited(commit, &edits) {
            prop_assert_eq!(edited.compute_digest() == commit.compute_digest(), edited == *commit);
        }
        let mut bytes = observer.consensus.commit_state().encode(epoch);
        edits.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
        let decoded = CommitState::decode(epoch, &bytes);
        prop_assert!(decoded.map_or(!edits.is_empty(), |state| state.encode(epoch) == bytes));
    }
}
