use proofledger_types::{FragmentBody, encode};

use super::*;
use crate::streams::fixtures::{build_bitmap, build_block, build_epoch};

/// Validators 0 and 1 have exactly 1/3 of stake, and the first three have 1/2.
const STAKES: [u64; 6] = [1; 6];
const AUTHOR: u16 = 4;
const OWN_INDEX: u16 = 3;

fn create_attestations() -> Attestations {
    Attestations::new(build_epoch(&STAKES), ValidatorIndex(OWN_INDEX))
}

fn build_fragment(label: u64) -> Arc<Fragment> {
    let (author, round) = (ValidatorIndex(AUTHOR), Round(label));
    Arc::new(Fragment::new(FragmentBody { author, round, ..Default::default() }))
}

impl Attestations {
    fn build_list(&self, round: u64, labels: &[u64]) -> Arc<Block> {
        let fragments = labels.iter().map(|&label| build_fragment(label).reference()).collect();
        let header = encode(&StreamHeader { fragments, ..Default::default() });
        build_block(&self.epoch, (round, AUTHOR), &[], &header)
    }

    fn accept_list(&mut self, round: u64, labels: &[u64]) -> BlockRef {
        let block = self.build_list(round, labels);
        self.handle_block(&block);
        block.reference()
    }

    fn accept_attestation(&mut self, position: (u64, u16), attested: BlockRef) {
        let attestations = vec![build_attestation(attested)];
        let header = encode(&StreamHeader { attestations, ..Default::default() });
        self.handle_block(&build_block(&self.epoch, position, &[], &header));
    }

    /// Votes for `blocks` at `round`, and returns those that are then checked with `is_valid`.
    fn check_lists(&mut self, round: u64, blocks: &[BlockRef], is_valid: bool) -> Vec<BlockRef> {
        blocks.iter().for_each(|&block| self.handle_vote(block));
        let check = self.take_check(Round(round), |_| false, |_, _| Some(Vec::new()));
        let blocks = check.map(|check| check.blocks).unwrap_or_default();
        self.handle_checked(blocks.iter().map(|&block| (block, Some(is_valid))).collect());
        blocks
    }
}

fn build_attestation(block: BlockRef) -> Attestation {
    let blocks_digest = Attestation::hash_blocks([block.digest].into_iter());
    Attestation { round: block.round, authors: build_bitmap([block.author.0]), blocks_digest }
}

#[test]
fn list_is_verified_once_more_than_one_third_of_stake_has_attested_it() {
    let mut attestations = create_attestations();
    attestations.accept_list(2, &[2]);
    // Blocks of one author need not arrive by round.
    let block = attestations.accept_list(1, &[1]);
    for position in [(3, 0), (4, 0), (3, 1)] {
        attestations.accept_attestation(position, block);
    }
    assert!(!attestations.is_verified(&build_fragment(1)));
    attestations.accept_attestation((3, 2), block);
    assert!(attestations.is_verified(&build_fragment(1)));
    assert!(!attestations.is_verified(&build_fragment(2)));
}

#[test]
fn attestation_of_a_conflicting_block_does_not_count() {
    let mut attestations = create_attestations();
    attestations.accept_list(1, &[1]);
    let conflicting = attestations.accept_list(1, &[2]);
    (0..3).for_each(|attester| attestations.accept_attestation((3, attester), conflicting));
    assert!(!attestations.is_verified(&build_fragment(1)));
}

#[test]
fn only_a_cited_list_with_valid_signatures_is_attested() {
    let mut attestations = create_attestations();
    let valid = attestations.accept_list(1, &[1]);
    assert_eq!(attestations.check_lists(2, &[], true), []);
    assert_eq!(attestations.take_attestations(Round(2)), []);
    assert_eq!(attestations.check_lists(2, &[valid], true), [valid]);
    let invalid = attestations.accept_list(2, &[2]);
    assert_eq!(attestations.check_lists(3, &[valid, invalid], false), [invalid]);
    assert_eq!(attestations.take_attestations(Round(4)), [build_attestation(valid)]);
    assert_eq!([1, 2].map(|label| attestations.is_verified(&build_fragment(label))), [true, false]);

    let later = attestations.accept_list(4, &[4]);
    assert_eq!(attestations.check_lists(5, &[later], true), [], "the author is an offender");
}

#[test]
fn fragment_is_checked_at_most_once() {
    let mut attestations = create_attestations();
    let lists: [&[u64]; 4] = [&[1, 1], &[2], &[3, 2], &[4]];
    let blocks: Vec<_> =
        (1..).zip(lists).map(|(round, labels)| attestations.accept_list(round, labels)).collect();
    assert_eq!(attestations.check_lists(4, &blocks[..3], true), [blocks[1]]);
    assert_eq!(attestations.check_lists(5, &blocks, true), [blocks[3]]);
}

#[test]
fn validator_attests_only_while_the_larger_attesters_lack_stake() {
    for (attesters, is_attester) in [([0, 1, 5], true), ([0, 1, 2], false)] {
        let mut attestations = create_attestations();
        let block = attestations.accept_list(1, &[1]);
        attesters.into_iter().for_each(|it| attestations.accept_attestation((3, it), block));
        attestations.score_lists(Round(5));
        let block = attestations.accept_list(4, &[4]);
        assert_eq!(attestations.check_lists(5, &[block], true).len(), usize::from(is_attester));
    }
}

/// Validator 2 attests `round_count` rounds after a list, and only one list in `interval`.
#[test]
fn larger_attester_that_is_late_or_skips_lists_is_replaced() {
    for (round_count, interval, expected) in
        [(3, 1, false), (4, 1, true), (2, 2, true), (2, 99, true)]
    {
        let (mut attestations, mut blocks) = (create_attestations(), Vec::new());
        for round in 0..32_u64 {
            attestations.score_lists(Round(round));
            blocks.push(attestations.accept_list(round, &[round]));
            for (attester, round_count, interval) in
                [(0, 2, 1), (1, 2, 1), (2, round_count, interval)]
            {
                if let Some(listed) = round.checked_sub(round_count).filter(|it| it % interval == 0)
                {
                    attestations.accept_attestation((round, attester), blocks[listed as usize]);
                }
            }
        }
        assert_eq!(attestations.is_attester(), expected, "{round_count}, {interval}");
    }
}
