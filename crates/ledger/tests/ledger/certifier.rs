//! Aggregation of honest and Byzantine votes.

use std::sync::Arc;

use proofledger_ledger::{Certifier, Divergence};
use proofledger_types::SignatureMode::{Real, Simulated};
use proofledger_types::*;

use crate::harness::{SEED, sign_vote};

const DIGEST: Digest = Digest([1; 32]);
const OTHER_DIGEST: Digest = Digest([2; 32]);

struct Fixture {
    chain: Arc<Chain>,
    certifier: Certifier,
}

impl Fixture {
    fn new(signatures: SignatureMode, stakes: &[Stake]) -> Self {
        let parameters = Parameters { signatures, ..Parameters::default() };
        let genesis = SEED.build_genesis(parameters, stakes, &Registry::default());
        let chain = Arc::new(Chain::new(genesis).unwrap());
        Self { certifier: Certifier::new(chain.genesis_epoch().clone()), chain }
    }

    /// Adds `vote` in a block at round `100 + author`, and polls.
    fn add_vote(&mut self, author: u16, vote: Vote) -> Option<(Certificate, Round)> {
        self.certifier.add_vote(ValidatorIndex(author), Round(100 + u64::from(author)), vote);
        let certified = self.certifier.poll_certificate().unwrap();
        certified.inspect(|(certificate, _)| certificate.verify(&self.chain).unwrap())
    }

    /// Returns whether the valid votes of `authors` complete a certificate.
    fn add_valid_votes(
        &mut self,
        authors: impl IntoIterator<Item = u16>,
        index: CheckpointIndex,
    ) -> bool {
        let add_vote =
            |author| self.add_vote(author, sign_vote(&self.chain, author, index, DIGEST));
        authors.into_iter().filter_map(add_vote).count() == 1
    }

    /// Adds a vote whose share is a valid signature of another message.
    fn add_invalid_vote(&mut self, author: u16, index: CheckpointIndex) {
        let vote = Vote { digest: DIGEST, ..sign_vote(&self.chain, author, index, OTHER_DIGEST) };
        assert_eq!(self.add_vote(author, vote), None);
    }
}

#[test]
fn quorum_of_distinct_stake_gives_one_certificate_for_one_pairing() {
    let mut fixture = Fixture::new(Real, &[Stake(1), Stake(4), Stake(2), Stake(2)]);
    fixture.certifier.add_checkpoint(CheckpointIndex(1), DIGEST);
    assert!(!fixture.add_valid_votes([1, 2, 2, 1], CheckpointIndex(1)), "6 of 9 is no quorum");
    let repeated_vote = sign_vote(&fixture.chain, 2, CheckpointIndex(1), DIGEST);
    fixture.certifier.add_vote(ValidatorIndex(2), Round(200), repeated_vote);
    let (certificate, round) =
        fixture.add_vote(0, sign_vote(&fixture.chain, 0, CheckpointIndex(1), DIGEST)).unwrap();
    assert_eq!((certificate.signers, round), (Bitmap(vec![0b0111]), Round(102)));
    assert!(!fixture.add_valid_votes(0..4, CheckpointIndex(1)));
    assert_eq!(fixture.certifier.pairing_count(), 1);
}

#[test]
fn early_votes_wait_for_the_own_checkpoint_and_give_the_lowest_round() {
    let mut fixture = Fixture::new(Simulated, &[Stake(1); 4]);
    for index in CheckpointIndex::iter(7..=9) {
        assert!(!fixture.add_valid_votes([3, 2, 1, 0], index));
    }
    fixture.certifier.discard_through(CheckpointIndex(7));
    (7..=9).for_each(|index| fixture.certifier.add_checkpoint(CheckpointIndex(index), DIGEST));
    let certified = std::iter::from_fn(|| fixture.certifier.poll_certificate().unwrap());
    assert!(
        certified
            .map(|(certificate, round)| (certificate.index.0, round.0))
            .eq([(8, 102), (9, 102)])
    );
}

#[test]
fn invalid_shares_and_other_digests_are_left_out() {
    let mut fixture = Fixture::new(Real, &[Stake(1); 10]);
    fixture.certifier.add_checkpoint(CheckpointIndex(1), DIGEST);
    fixture.add_invalid_vote(0, CheckpointIndex(1));
    fixture.add_vote(
        1,
        Vote { index: CheckpointIndex(1), digest: DIGEST, share: BlsSignature([0xff; 48]) },
    );
    fixture.add_vote(2, sign_vote(&fixture.chain, 2, CheckpointIndex(1), OTHER_DIGEST));
    assert!(!fixture.add_valid_votes(3..9, CheckpointIndex(1)));
    assert!(fixture.add_valid_votes([9], CheckpointIndex(1)));
    assert!(fixture.certifier.pairing_count() <= 10, "no share is verified twice");
}

#[test]
fn known_offenders_cost_a_constant_number_of_pairings() {
    let mut fixture = Fixture::new(Simulated, &[Stake(1); 31]);
    for index in CheckpointIndex::iter(1..=12) {
        let previous_count = fixture.certifier.pairing_count();
        fixture.certifier.add_checkpoint(index, DIGEST);
        // All ten offend at first. Then they mix valid and invalid shares, which they resend.
        let invalid_count = 10 - (index.0 as u16 - 1) % 10;
        fixture.add_valid_votes(invalid_count..10, index);
        let is_certified = (10..31).any(|honest_author| {
            (0..invalid_count).for_each(|author| fixture.add_invalid_vote(author, index));
            fixture.add_valid_votes([honest_author], index)
        });
        assert!(is_certified);
        assert!(index == 1 || fixture.certifier.pairing_count() - previous_count <= 4);
    }
}

#[test]
fn repaired_offenders_complete_a_quorum() {
    let mut fixture = Fixture::new(Simulated, &[Stake(1); 19]);
    (1..=4).for_each(|index| fixture.certifier.add_checkpoint(CheckpointIndex(index), DIGEST));
    (0..6).for_each(|author| fixture.add_invalid_vote(author, CheckpointIndex(1)));
    assert!(fixture.add_valid_votes(6..19, CheckpointIndex(1)));
    assert!(fixture.add_valid_votes(0..13, CheckpointIndex(2)));

    // With one offender left among them, the budget delays certification by one checkpoint.
    fixture.add_invalid_vote(0, CheckpointIndex(3));
    assert!(!fixture.add_valid_votes(1..14, CheckpointIndex(3)));
    fixture.add_invalid_vote(0, CheckpointIndex(4));
    assert!(fixture.add_valid_votes(1..14, CheckpointIndex(4)));
}

/// Validators 1 to 5 offend once, and validator 0 always. The quorum needs the five.
#[test]
fn distrust_of_an_offender_expires() {
    let mut fixture = Fixture::new(Simulated, &[Stake(1); 19]);
    fixture.certifier.add_checkpoint(CheckpointIndex(1), DIGEST);
    (0..6).for_each(|author| fixture.add_invalid_vote(author, CheckpointIndex(1)));
    assert!(fixture.add_valid_votes(6..19, CheckpointIndex(1)));
    let expensive_indexes = (33..=300).filter(|&index| {
        let (index, previous_count) = (CheckpointIndex(index), fixture.certifier.pairing_count());
        fixture.certifier.add_checkpoint(index, DIGEST);
        fixture.add_invalid_vote(0, index);
        assert!(fixture.add_valid_votes(1..14, index), "checkpoint {index} is not certified");
        fixture.certifier.pairing_count() - previous_count > 4
    });
    assert_eq!(Vec::from_iter(expensive_indexes), [33]);
}

#[test]
fn flood_of_future_votes_displaces_no_other_author() {
    let mut fixture = Fixture::new(Simulated, &[Stake(1); 4]);
    fixture.certifier.add_checkpoint(CheckpointIndex(1), DIGEST);
    fixture.add_valid_votes([1, 2], CheckpointIndex(1));
    for index in CheckpointIndex::iter(0..10_000).chain([CheckpointIndex::MAX]) {
        fixture.add_vote(0, Vote { index, digest: OTHER_DIGEST, share: BlsSignature([0; 48]) });
    }
    assert!(fixture.add_valid_votes([3], CheckpointIndex(1)));
}

#[test]
fn only_a_valid_quorum_for_another_digest_is_a_divergence() {
    let mut fixture = Fixture::new(Real, &[Stake(1); 4]);
    fixture.certifier.add_checkpoint(CheckpointIndex(1), OTHER_DIGEST);
    fixture.add_valid_votes([0, 1], CheckpointIndex(1));
    fixture.add_invalid_vote(2, CheckpointIndex(1));
    fixture.certifier.add_vote(
        ValidatorIndex(3),
        Round(1),
        sign_vote(&fixture.chain, 3, CheckpointIndex(1), DIGEST),
    );
    let expected = Divergence {
        index: CheckpointIndex(1),
        own_digest: Some(OTHER_DIGEST),
        certified_digest: DIGEST,
    };
    assert_eq!(fixture.certifier.poll_certificate(), Err(expected));
}
