//! The requests and bodies of direct downloads.

use std::io::{self, Cursor, Read};

use proofledger_types::compact::*;
use proofledger_types::*;
use proptest::prelude::*;

use crate::fixtures::*;

const EXTENT: usize = EXTENT_BYTES as usize;

fn read_from(bytes: &[u8]) -> impl Fn(u64, &mut [u8]) -> io::Result<()> {
    |offset, buffer| (&bytes[offset as usize..]).read_exact(buffer)
}

fn build_body(file: &[u8], run: ExtentRun) -> (SlotContent, Vec<u8>) {
    let mut index = Cursor::new(Vec::new());
    let (_, header) = index_file(Cursor::new(file), &mut index).unwrap();
    let (content, first_extent) = (header.compute_keyed_content(), run.first_extent);
    let proof = header.build_extent_proof(
        content,
        first_extent,
        read_from(file),
        read_from(index.get_ref()),
    );
    let mut body = encode(&proof.unwrap());
    for extent_index in run.get_extents().skip(1) {
        body.extend(
            header
                .keys()
                .read_leaves(extent_index << 11, 2048, read_from(file))
                .unwrap()
                .as_flattened(),
        );
    }
    (content, body)
}

fn list_verified_extents(run: ExtentRun, content: SlotContent, body: &[u8]) -> Vec<u64> {
    let parts = run.verify_body(content, body).into_iter().flat_map(|verified| verified.parts);
    parts.flat_map(|(part, _)| part.get_extents()).collect()
}

#[test]
fn every_valid_run_yields_the_bytes_of_the_file() {
    for size_bytes in [0, 1, EXTENT, EXTENT + 1, 3 * EXTENT - 31, 37 * EXTENT + 5] {
        let (file, extent_count) = (build_file(size_bytes), count_extents(size_bytes as u64));
        let mask_key = FileKeys::derive(&file[..]).unwrap().0.mask_key();
        let starts = (0..extent_count).filter(|index| index % 8 == 0 || index + 6 > extent_count);
        for run in
            starts.map(|first| ExtentRun::find_longest(size_bytes as u64, first..extent_count, 32))
        {
            let (content, body) = build_body(&file, run);
            assert!(body.len() <= run.compute_max_body_bytes(content.size_bytes));
            assert_eq!(
                list_verified_extents(run, content, &body),
                Vec::from_iter(run.get_extents())
            );
            for (part, offset) in run.verify_body(content, &body).unwrap().parts {
                let range = part.get_byte_range(content.size_bytes);
                let mut bytes = body[offset..][..(range.end - range.start) as usize].to_vec();
                apply_mask(mask_key, range.start, &mut bytes);
                assert!(bytes == file[range.start as usize..range.end as usize], "{part:?}");
            }
        }
    }
}

#[test]
fn damaged_or_truncated_body_yields_exactly_its_intact_parts() {
    let run = ExtentRun { first_extent: 8, extent_count: 7 };
    let (content, body) = build_body(&build_file(14 * EXTENT + 100), run);
    let proof_end = body.len() - 5 * EXTENT - 128;
    let verify_damaged = |offset: usize| {
        let mut damaged = body.clone();
        damaged[offset] ^= 1;
        list_verified_extents(run, content, &damaged)
    };
    for offset in [0, 4, EXTENT, proof_end - 40, proof_end - 1] {
        assert_eq!(verify_damaged(offset), [0; 0], "offset {offset}");
    }
    assert_eq!(verify_damaged(proof_end), [8, 10, 11, 12, 13, 14]);
    assert_eq!(verify_damaged(proof_end + 3 * EXTENT - 1), [8, 9, 12, 13, 14]);
    assert_eq!(verify_damaged(body.len() - 1), [8, 9, 10, 11]);
    assert_eq!(list_verified_extents(run, content, &body[..body.len() - 1]), [8, 9, 10, 11]);
    assert_eq!(list_verified_extents(run, content, &body[..proof_end]), [8]);
    let other_run = ExtentRun { first_extent: 0, extent_count: 8 };
    assert!(other_run.verify_body(content, &body).is_none());
}

#[test]
fn only_a_whole_subtree_of_at_most_32_extents_is_a_valid_run() {
    let is_valid = |(first_extent, extent_count)| {
        ExtentRun { first_extent, extent_count }.is_valid(100 * EXTENT_BYTES - 1)
    };
    assert!([(0, 1), (0, 32), (64, 32), (6, 2), (96, 4), (99, 1)].into_iter().all(is_valid));
    let max = u64::MAX;
    let invalid = [
        (0, 0),
        (0, 3),
        (0, 64),
        (1, 2),
        (96, 8),
        (96, 3),
        (100, 1),
        (100, 0),
        (max, 1),
        (0, max),
        (max, max),
    ];
    assert!(!invalid.into_iter().any(is_valid));
}

/// Returns a request of provider 3, with the permission of customer 0.
pub fn sign_request(chain: &Chain) -> SignedRetrievalRequest {
    let (identity, customer, slot, grantee) =
        (chain.identity(), CustomerId(0), SlotId(8), ProviderId(3));
    let key = SEED.derive_customer_seed(customer).to_signing_key();
    let permission =
        RetrievalPermission::sign(identity, &key, (customer, slot), grantee, Round(90_000));
    let request = RetrievalRequest {
        requester: Requester::Grantee(permission),
        provider: ProviderId(2),
        slot,
        run: ExtentRun { first_extent: 64, extent_count: 32 },
        expiry_round: Round(1680),
        nonce: 7,
    };
    request.sign(identity, &SEED.derive_provider_seed(grantee).to_signing_key())
}

#[test]
fn signatures_cover_every_byte_of_the_header_and_the_chain() {
    let chain = build_chain(SignatureMode::Real, &[Stake(1)]);
    let customer_key = SEED.derive_customer_seed(CustomerId(0)).to_signing_key().public_key();
    let provider_key = SEED.derive_provider_seed(ProviderId(3)).to_signing_key().public_key();
    let signed = sign_request(&chain);
    let Requester::Grantee(permission) = signed.request.requester else { unreachable!() };
    assert_eq!(
        SignedRetrievalRequest::parse_header(signed.format_header().as_bytes()),
        Some(signed)
    );
    for (chain, expected) in [(&chain, true), (&build_sibling_chain(&chain), false)] {
        assert_eq!(signed.verify_signature(chain.identity(), provider_key), expected);
        assert_eq!(permission.verify_signature(chain.identity(), customer_key), expected);
    }
    let iter_changes = |bytes: Vec<u8>| {
        (0..bytes.len())
            .map(move |index| [&bytes[..index], &[bytes[index] ^ 1], &bytes[index + 1..]].concat())
    };
    for changed in
        iter_changes(encode(&signed)).flat_map(|it| decode::<SignedRetrievalRequest>(&it))
    {
        assert!(!changed.verify_signature(chain.identity(), provider_key), "{changed:?}");
    }
    for changed in
        iter_changes(encode(&permission)).flat_map(|it| decode::<RetrievalPermission>(&it))
    {
        assert!(!changed.verify_signature(chain.identity(), customer_key), "{changed:?}");
    }
}

proptest! {
    #[test]
    fn arbitrary_run_and_body_are_refused_without_a_panic(
        size_bytes in prop_oneof![0..300_000u64, any::<u64>()],
        first_extent in prop_oneof![0..4u64, any::<u64>()],
        extent_count in prop_oneof![0..5u64, any::<u64>()],
        proof in prop::collection::vec(any::<u8>(), 0..200),
    ) {
        let (run, content) = (ExtentRun { first_extent, extent_count }, SlotContent { commitment: Digest([1; 32]), size_bytes });
        assert!(run.verify_body(content, &proof).or(run.verify_body(content, &encode(&proof))).is_none());
        let header = format!("Proofledger-Retrieval {}", hex::encode(&proof));
        let parsed = SignedRetrievalRequest::parse_header(header.as_bytes());
        assert!(parsed.is_none_or(|parsed| parsed.format_header() == header));
    }
}
