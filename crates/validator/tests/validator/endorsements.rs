//! The collection of endorsements.

use proofledger_types::api::ChallengeInfo;
use proofledger_types::*;
use proofledger_validator::EndorsementCollector;

use crate::cluster::*;

fn build_challenge(sequence: u64) -> ChallengeInfo {
    let terms = OpenChallenge {
        challenge: ChallengeId(sequence),
        slot: SlotId(0),
        seed: Digest([1; 32]),
        earliest_deadline_round: Round(600),
        opening: None,
        timing: None,
        extent_index: None,
    };
    let (content, provider) = (SEED.derive_slot_content(SlotId(0)), ProviderId(0));
    ChallengeInfo { terms, content, provider, period: 0, deadline_round: None, is_answered: false }
}

/// Validator 0 has 3 of 10 stake, and the others have 1.
#[test]
fn batch_is_published_once_with_the_fewest_valid_endorsements_above_a_third_of_stake() {
    let network = Network::new(&[3, 1, 1, 1, 1, 1, 1, 1].map(Stake));
    let (epoch, challenges) = (network.chain.genesis_epoch(), [5, 6, 7].map(build_challenge));
    let batch = EndorsementCollector::new(epoch.clone()).add_openings(&challenges).unwrap();
    let forged = OpeningBatch { openings_root: Digest::default(), ..batch };
    // Each step has the signers of the batch, and those of another with its `first_sequence`.
    for (steps, expected_signers) in [
        (vec![(vec![1, 2, 3], vec![]), (vec![0], vec![])], [0, 1].as_slice()),
        (vec![(vec![1, 2, 3], vec![0]), (vec![3], vec![4, 5]), (vec![7], vec![6])], &[1, 2, 3, 7]),
    ] {
        let (mut collector, mut published) = (EndorsementCollector::new(epoch.clone()), None);
        for (step_index, (honest, faulty)) in steps.into_iter().enumerate() {
            assert!(published.is_none(), "step {step_index} follows the publication");
            for (signers, batch) in [(honest, batch), (faulty, forged)] {
                for signer in signers {
                    let endorsement =
                        epoch.sign_endorsement(&network.keys[signer].signing_key, &batch);
                    collector.add_endorsement(ValidatorIndex(signer as u16), endorsement);
                }
            }
            // The first endorsements precede the own commit.
            if step_index == 0 {
                collector.add_openings(&challenges);
            }
            published = collector.poll_endorsed();
        }
        let openings = published.unwrap();
        openings.endorsed.verify(epoch).unwrap();
        assert_eq!(Vec::from_iter(openings.endorsed.signers.iter_ones()), expected_signers);
        let path = openings.find_path(6).unwrap();
        assert!(batch.contains_opening(&challenges[1].to_seeded_opening(), &path));
        assert_eq!([4, 8].map(|sequence| openings.find_path(sequence)), [None, None]);
        assert!(collector.poll_endorsed().is_none());
    }
}

#[test]
fn flood_of_one_validator_displaces_no_endorsement_of_another() {
    let network = Network::new(&[Stake(1); 4]);
    let epoch = network.chain.genesis_epoch();
    let mut collector = EndorsementCollector::new(epoch.clone());
    let batch = collector.add_openings(&[build_challenge(0)]).unwrap();
    let endorse = |signer: usize| epoch.sign_endorsement(&network.keys[signer].signing_key, &batch);
    collector.add_endorsement(ValidatorIndex(1), endorse(1));
    for first_sequence in 0..1000 {
        collector.add_endorsement(ValidatorIndex(0), Endorsement { first_sequence, ..endorse(1) });
        assert!(collector.poll_endorsed().is_none());
    }
    collector.add_endorsement(ValidatorIndex(2), endorse(2));
    assert!(collector.poll_endorsed().is_some());
}
