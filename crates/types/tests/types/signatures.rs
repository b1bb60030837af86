//! Ed25519 against ed25519-zebra as the ZIP-215 oracle, and receipts.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::scalar::Scalar;
use proofledger_types::SignatureMode::{Real, Simulated};
use proofledger_types::*;

use crate::fixtures::*;

const MESSAGE: &[u8] = b"message";

fn sign_message(chain: &Chain, seed: u8) -> SignedMessage<'static> {
    let key = SigningKey::from_seed(&[seed; 32]);
    let signature = chain.identity().sign_message(Domain::Submission, &key, MESSAGE);
    SignedMessage { public_key: key.public_key(), message: MESSAGE, signature }
}

fn build_signed_bytes(chain: &Chain) -> Vec<u8> {
    [&[25 + 32][..], b"proofledger/v1/submission", &chain.id().0, MESSAGE].concat()
}

/// Returns the oracle's result, after asserting that single and batch verification agree with it.
#[track_caller]
fn verify_with_oracle(chain: &Chain, signed: SignedMessage) -> bool {
    let expected = ed25519_zebra::VerificationKey::try_from(signed.public_key.0)
        .and_then(|key| key.verify(&signed.signature.0.into(), &build_signed_bytes(chain)))
        .is_ok();
    let mut batch: Vec<_> = (0..16).map(|seed| sign_message(chain, seed)).collect();
    batch[usize::from(signed.signature.0[0]) % 16] = signed;
    assert_eq!(
        chain.identity().verify_signature(Domain::Submission, &signed),
        expected,
        "{signed:?}"
    );
    assert_eq!(
        chain.identity().verify_signatures(Domain::Submission, &batch),
        expected,
        "{signed:?}"
    );
    for batch in [&[signed], &batch[..]] {
        let actual = chain.identity().verify_without_ifma(Domain::Submission, batch);
        assert_eq!(actual, expected, "{signed:?} in a batch of {}", batch.len());
    }
    expected
}

#[test]
fn signatures_are_rfc_8032_over_the_documented_bytes() {
    let chain = build_chain(Real, &[Stake(1)]);
    let expected = ed25519_zebra::SigningKey::from([5; 32]).sign(&build_signed_bytes(&chain));
    assert_eq!(sign_message(&chain, 5).signature.0, expected.to_bytes());
}

#[test]
fn small_order_and_non_canonical_points_agree_with_zip_215() {
    let chain = build_chain(Real, &[Stake(1)]);
    // The field elements 0 and 1, encoded as p and p + 1.
    let non_canonical = [0xed, 0xee].map(|low_byte| {
        let mut bytes = [0xff; 32];
        (bytes[0], bytes[31]) = (low_byte, 0x7f);
        bytes
    });
    let canonical = EIGHT_TORSION.map(|point| point.compress().0);
    let mut encodings = std::collections::BTreeSet::new();
    for mut bytes in canonical.into_iter().chain(non_canonical) {
        encodings.insert(bytes);
        bytes[31] ^= 0x80;
        encodings.insert(bytes);
    }
    assert_eq!(encodings.len(), 14);
    for &key in &encodings {
        assert!(!PublicKey(key).is_valid(), "registration must refuse a key that anyone can use");
        for commitment in &encodings {
            let signature = Signature([*commitment, [0; 32]].concat().try_into().unwrap());
            let signed = SignedMessage { public_key: PublicKey(key), message: MESSAGE, signature };
            assert!(verify_with_oracle(&chain, signed));
        }
    }
}

#[test]
fn corrupted_signatures_agree_with_zip_215() {
    let chain = build_chain(Real, &[Stake(1)]);
    let valid = sign_message(&chain, 99);
    assert!(verify_with_oracle(&chain, valid));
    for bit in 0..96 * 8 {
        let mut signed = valid;
        let mut bytes = signed.signature.0.iter_mut().chain(&mut signed.public_key.0);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(!verify_with_oracle(&chain, signed));
    }

    // Adding the group order, as (order - 1) with a carry of 1, gives an unreduced equal scalar.
    let (mut unreduced, mut carry) = (valid, true);
    for (byte, addend) in unreduced.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    assert!(!verify_with_oracle(&chain, unreduced));
}

#[test]
fn signature_is_bound_to_its_domain_chain_key_and_message() {
    for mode in [Real, Simulated] {
        let chain = build_chain(mode, &[Stake(1)]);
        let (signed, public_key) = (sign_message(&chain, 1), sign_message(&chain, 2).public_key);
        let verify_submission =
            |signed| chain.identity().verify_signature(Domain::Submission, &signed);
        assert!(verify_submission(signed));
        assert!(!verify_submission(SignedMessage { public_key, ..signed }));
        assert!(!verify_submission(SignedMessage { message: b"other", ..signed }));
        assert!(!chain.identity().verify_signature(Domain::Receipt, &signed));
        assert!(
            !build_sibling_chain(&chain).identity().verify_signature(Domain::Submission, &signed)
        );
        assert!(chain.identity().verify_signatures(Domain::Submission, &[]));
    }
}

#[test]
fn receipt_is_bound_to_its_validator_and_obligations() {
    use VerificationError::{InvalidReceiptSignature, UnknownReceiptSigner};
    let chain = build_chain(Real, &[Stake(1); 2]);
    let [signer, other, unknown] = [0, 1, 2].map(ValidatorId);
    let list_obligations = |period| vec![Obligation::Proof { slot: SlotId(1), period }];
    let receipt = Receipt::sign(
        chain.genesis_epoch(),
        ValidatorIndex(0),
        &derive_keys(0).signing_key,
        list_obligations(0),
    );
    let verify_as = |validator| Receipt { validator, ..receipt.clone() }.verify(&chain);
    assert_eq!(verify_as(signer), Ok(()));
    assert_eq!(verify_as(other), Err(InvalidReceiptSignature(other)));
    assert_eq!(verify_as(unknown), Err(UnknownReceiptSigner(unknown)));
    let forged = Receipt { obligations: list_obligations(1), ..receipt };
    assert_eq!(forged.verify(&chain), Err(InvalidReceiptSignature(signer)));
}
