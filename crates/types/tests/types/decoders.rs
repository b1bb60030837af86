//! Corrupted input must not panic a decoder or a verifier, and what decodes must be canonical.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::api::*;
use proofledger_types::*;
use proptest::prelude::*;
use proptest::sample::Index;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::fixtures::*;
use crate::{histories, restarts};

/// The position of a corruption, the count of bytes removed there, and the bytes inserted.
type Splice = (Index, usize, Vec<u8>);

fn generate_splices() -> impl Strategy<Value = Vec<Splice>> {
    let byte = prop_oneof![0..4_u8, b'0'..=b'9', any::<u8>()];
    let splice = (any::<Index>(), 0..3_usize, prop::collection::vec(byte, 0..3));
    prop::collection::vec(splice, 1..3)
}

fn corrupt_bytes(mut bytes: Vec<u8>, splices: &[Splice]) -> Vec<u8> {
    for (position, removed_count, inserted) in splices {
        let start = position.index(bytes.len());
        bytes.splice(start..bytes.len().min(start + removed_count), inserted.iter().copied());
    }
    bytes
}

/// Corrupts both encodings of `value`, and calls `check_changed` with each other value that decodes.
fn check_decoders<T>(value: T, check_changed: impl Fn(T))
where
    T: BorshSerialize + BorshDeserialize + Serialize + DeserializeOwned + PartialEq + Debug,
{
    let (binary, json) = (encode(&value), serde_json::to_vec(&value).unwrap());
    assert_eq!(decode::<T>(&binary).unwrap(), value);
    assert_eq!(serde_json::from_slice::<T>(&json).unwrap(), value);
    assert!((0..binary.len()).all(|length| decode::<T>(&binary[..length]).is_err()));
    proptest!(ProptestConfig::with_cases(2000), |(splices in generate_splices(), noise: Vec<u8>)| {
        let from_binary = [corrupt_bytes(binary.clone(), &splices), noise].map(|bytes| {
            decode::<T>(&bytes).ok().inspect(|decoded| assert_eq!(encode(decoded), bytes))
        });
        let from_json = serde_json::from_slice(&corrupt_bytes(json.clone(), &splices)).ok();
        let decoded = from_binary.into_iter().flatten().chain(from_json);
        decoded.filter(|decoded| *decoded != value).for_each(&check_changed);
    });
}

#[test]
fn corrupted_submit_requests_decode_canonically_or_not_at_all() {
    let chain = build_chain(SignatureMode::Simulated, &[Stake(1)]);
    let bodies = build_bodies().into_iter();
    let submissions =
        bodies.map(|(body, seed)| body.sign(&chain, &seed.to_signing_key())).collect();
    check_decoders(SubmitRequest { submissions, wait_for_commit: true }, drop);
}

#[test]
fn challenge_extensions_have_one_encoding_even_for_the_marker_identifier() {
    let (terms, miss) = build_shared_challenge();
    let marker =
        MissedChallenge { challenge: ChallengeId(u64::MAX), first_challenge: None, ..miss };
    check_decoders((terms, miss, marker), drop);
}

#[test]
fn corrupted_receipts_never_verify() {
    let chain = build_chain(SignatureMode::Real, &[Stake(1); 4]);
    let challenge = ChallengeId(7);
    let obligations = vec![Obligation::Response { challenge }];
    let receipt = Receipt::sign(
        chain.genesis_epoch(),
        ValidatorIndex(0),
        &derive_keys(0).signing_key,
        obligations,
    );
    let rejected = ItemResult::Rejected { reason: Rejection::TooLate };
    let results = vec![ItemResult::Receipted, ItemResult::Filed { challenge }, rejected];
    check_decoders(SubmitResponse { results, receipt: Some(receipt.clone()) }, drop);
    check_decoders(receipt, |receipt| assert!(receipt.verify(&chain).is_err()));
}

#[test]
fn corrupted_history_never_verifies() {
    let chain = build_chain(SignatureMode::Real, &[Stake(1); 4]);
    let record = build_record(&chain);
    let certified = certify_checkpoint(&chain, &record.checkpoint, &[0, 1, 2]);
    let obligation = Obligation::Response { challenge: ChallengeId(100) };
    check_decoders(prove_verdict(&record, &certified, obligation), |proof| {
        assert!(proof.verify(&chain).is_err() || proof.obligation != obligation);
    });
    check_decoders(prove_status(ProviderId(2)), |proof| {
        assert!(proof.verify(&certified.checkpoint).is_err());
    });
    check_decoders(record, |record| {
        assert!(record.checkpoint != certified.checkpoint || record.verify_contents().is_err());
    });
    check_decoders(certified.certificate, |certificate| {
        assert!(certificate.verify(&chain).is_err())
    });
}

#[test]
fn corrupted_formats_of_version_5_never_verify() {
    let parameters = Parameters {
        signatures: SignatureMode::Simulated,
        max_pause_rounds: Some(7),
        ..Parameters::default()
    };
    let chain =
        Chain::new(Genesis { parameters, ..histories::build_chain(5).genesis().clone() }).unwrap();
    let (manifest, epoch) = histories::restart_epoch(chain.genesis_epoch(), 10, 1);
    check_decoders(manifest.clone(), |changed| {
        // Only the addresses are not encoded.
        let has_same_encoding = encode(&changed) == encode(&manifest);
        assert!(has_same_encoding || chain.verify_handovers(&[changed]).is_err());
    });
    check_decoders(restarts::sign_receipt(&epoch), |receipt| {
        assert!(receipt.verify(&chain).is_err())
    });
    check_decoders(restarts::promise_fragment(&epoch), |receipt| {
        assert!(receipt.verify(&chain).is_err() || !receipt.submission_paths.is_empty());
    });
    check_decoders(
        ProviderStatus {
            registered_key: Some(build_registry().providers[2].public_key),
            is_heartbeat_required: true,
            ..prove_status(ProviderId(2)).status
        },
        drop,
    );
    let lifecycle = ProviderLifecycle { withdrawn_total: Amount(1), ..Default::default() };
    check_decoders(ProviderStatus { lifecycle, ..prove_status(ProviderId(2)).status }, drop);
    let (body, seed) = build_bodies().remove(0);
    check_decoders(OrderedSubmission::new(body.sign(&chain, &seed.to_signing_key()), 1), drop);
}

#[test]
fn corrupted_formats_of_extents_never_verify() {
    let indexed = crate::compact::IndexedFile::new(build_file(65_536 + 40));
    let (content, extent_index) = (indexed.build_keyed_statement().content, 1);
    let proof = indexed.open_extent(content, extent_index).unwrap();
    let (terms @ OpenChallenge { challenge, slot, .. }, _) = build_shared_challenge();
    let extent = PublishedExtent { challenge, slot, content, extent_index, proof: proof.clone() };
    check_decoders(extent, |changed| {
        // A size that differs only within the last leaf gives the same tree, so it comes from the slot.
        let is_valid = changed.proof.verify(changed.content, changed.extent_index).is_some();
        assert!(
            !is_valid || (changed.proof, changed.extent_index) == (proof.clone(), extent_index)
        );
    });
    check_decoders(OpenChallenge { extent_index: Some(extent_index), ..terms }, drop);
    let extents = vec![ChallengedExtent { challenge, slot, extent_index }];
    check_decoders(DetailChunk::ChallengedExtents { slots_digest: Digest([1; 32]), extents }, drop);
}

#[test]
fn corrupted_query_responses_and_events_decode_canonically_or_not_at_all() {
    /// Zeros encode a value of each of these types.
    fn build_zero_value<T: BorshDeserialize>() -> T {
        T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }
    check_decoders::<NodeStatus>(build_zero_value(), drop);
    check_decoders::<PeerStatus>(build_zero_value(), drop);
    check_decoders::<ProviderAccount>(build_zero_value(), drop);
    check_decoders::<CertifiedStatus>(build_zero_value(), drop);
    check_decoders::<CheckpointInfo>(build_zero_value(), drop);
    check_decoders::<VerdictInfo>(build_zero_value(), drop);
    check_decoders::<Explanation>(build_zero_value(), drop);
    check_decoders::<ChallengeInfo>(build_zero_value(), drop);
    check_decoders::<Slash>(build_zero_value(), drop);
    check_decoders(
        Page::<SlotInfo> { items: vec![build_zero_value()], next_cursor: Some(1) },
        drop,
    );
    check_decoders(ErrorBody { code: "not_found".into(), message: "no slot 7".into() }, drop);
}

#[test]
fn corrupted_genesis_and_registry_change_their_digests() {
    let chain = build_chain(SignatureMode::Simulated, &[Stake(1); 2]);
    check_decoders(chain.genesis().clone(), |genesis| {
        let has_same_encoding = encode(&genesis) == encode(chain.genesis());
        assert_eq!(
            Chain::new(genesis).is_ok_and(|other| other.id() == chain.id()),
            has_same_encoding
        );
    });
    check_decoders(build_registry(), |registry| {
        assert_ne!(registry.compute_digest(), chain.genesis().registry_digest);
    });
}

proptest! {
    #[test]
    fn bitmap_iterators_partition_the_bits(bytes: Vec<u8>) {
        let bitmap = Bitmap(bytes);
        let (ones, zeros): (Vec<_>, Vec<_>) =
            (0..bitmap.0.len() * 8).partition(|&index| bitmap.contains(index));
        assert!(bitmap.iter_ones().eq(ones) && bitmap.iter_zeros().eq(zeros));
    }
}
