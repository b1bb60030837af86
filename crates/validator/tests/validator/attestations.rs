//! Attestations spare validators the verification of client signatures, and let nobody forge one.

use std::sync::Arc;

use proofledger_types::*;
use proofledger_validator::*;

use crate::submissions::build_challenge;
use crate::{cluster, durable_cluster};

#[test]
fn smallest_validator_relies_on_attestations_and_gives_none() {
    let network = cluster::Network::new(&[Stake(1); 4]);
    let mut cluster = cluster::Cluster::start(&network, 4);
    let mut verified_fragments = Vec::new();
    let mut attestation_counts = [0; 4];
    for index in 0..3 {
        cluster.queue_body(build_challenge(Round(90 + index))).unwrap();
        attestation_counts = [0; 4];
        cluster.run_until(|cluster| {
            for input in &cluster.validators[3].unevaluated {
                if let EvaluatorInput::Commit(commit, _, source) = input {
                    let CommitSource::Decided { verified_fragments: flags, .. } = source else {
                        panic!("commit {} is replayed", commit.index);
                    };
                    verified_fragments.extend_from_slice(flags);
                    for block in &commit.blocks {
                        let header = decode_stream_header(block, &ProtocolConfig::default());
                        attestation_counts[block.author().to_usize()] += header.attestations.len();
                    }
                }
            }
            verified_fragments.len() > index as usize && attestation_counts[..2] == [1, 1]
        });
    }
    assert_eq!((verified_fragments, attestation_counts), (vec![true; 3], [1, 1, 0, 0]));
}

/// Has an author with just under 1/3 of stake list and attest a challenge that `key` has signed.
/// Returns, for each honest validator, the ignored fragments and whether the challenge is filed.
fn order_attested_challenge(key: SecretSeed) -> Vec<(usize, bool)> {
    const AUTHOR: usize = 4;
    let stakes = [1000, 1000, 1000, 1000, 1999].map(Stake);
    let mut cluster = durable_cluster::Cluster::start(Parameters::default(), &stakes, AUTHOR);
    let (now, author, round) = (cluster.now, ValidatorIndex(AUTHOR as u16), Round(10));
    (0..AUTHOR).for_each(|index| {
        cluster.get_validator(index).sequencer.handle_connected(now, ValidatorId(author.0))
    });
    let parents = cluster.run_until_round(round - 1);

    let body = build_challenge(Round(90));
    let submission =
        OrderedSubmission::from(body.clone().sign(&cluster.chain, &key.to_signing_key()));
    let submissions = vec![encode(&submission).into()];
    let epoch = FragmentEpoch::new(cluster.chain.genesis_epoch());
    let fragment = Arc::new(Fragment::new(FragmentBody {
        epoch,
        author,
        round,
        submissions,
        ..Default::default()
    }));
    let header = StreamHeader { fragments: vec![fragment.reference()], ..Default::default() };
    let message =
        PeerMessage::Stream(StreamMessage::Fragment { offset: 0, promise_within_ms: 0, fragment });
    for to in 0..AUTHOR {
        let (epoch, message) = (Default::default(), message.clone());
        cluster.packets.push(durable_cluster::Packet { epoch, from: AUTHOR, to, message });
    }
    let listing = cluster.sign_block(AUTHOR, round, 0, &parents, &encode(&header));
    cluster.send_block(&listing, 0..AUTHOR);

    let parents = cluster.run_until_round(round);
    let blocks_digest = Attestation::hash_blocks([listing.block.digest()].into_iter());
    let attestation = Attestation { round, authors: Bitmap(vec![1 << AUTHOR]), blocks_digest };
    let attestations = vec![attestation; Attestation::MAX_PER_BLOCK];
    let header = encode(&StreamHeader { attestations, ..Default::default() });
    cluster.send_block(&cluster.sign_block(AUTHOR, round + 1, 0, &parents, &header), 0..AUTHOR);
    cluster.run_until_round(round + 20);
    let read_result = |index| {
        let validator = cluster.get_validator(index);
        let check = validator.evaluator.ledger().read().check_item(&body, 0);
        (validator.ignored_block_count, !check.is_admissible())
    };
    (0..AUTHOR).map(read_result).collect()
}

#[test]
fn byzantine_attester_cannot_forge_a_challenge() {
    let [customer_key, other_key] =
        [0, 1].map(|id| durable_cluster::SEED.derive_customer_seed(CustomerId(id)));
    assert_eq!(order_attested_challenge(customer_key), [(0, true); 4]);
    assert_eq!(order_attested_challenge(other_key), [(1, false); 4]);
}
