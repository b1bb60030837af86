//! Compares Ed25519 half-aggregation with batch verification.
//!
//! An aggregate keeps each signature's R and replaces the scalars by s = sum(z_i * s_i), where the
//! 128-bit coefficients z_i are hashed from all keys, messages and R values.

use std::time::{Duration, Instant};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use sha2::{Digest as _, Sha512};

/// The length of the body of a submission with one `token` proof.
const MESSAGE_BYTES: usize = 50;

/// Returns (z_i, k_i) for each signature, where k_i is its Ed25519 challenge. It reads no s_i.
fn derive_scalars(prefix: &[u8], batch: &[SignedMessage]) -> Vec<(Scalar, Scalar)> {
    let mut transcript = blake3::Hasher::new();
    let hash_challenge = |signed: &SignedMessage| {
        let parts = [&signed.signature.0[..32], &signed.public_key.0, prefix, signed.message];
        let digest = parts.iter().fold(Sha512::new(), Sha512::chain_update).finalize();
        transcript.update(&digest);
        Scalar::from_bytes_mod_order_wide(&digest.into())
    };
    let challenges: Vec<_> = batch.iter().map(hash_challenge).collect();
    let mut stream = transcript.finalize_xof();
    let add_coefficient = |challenge| {
        let mut bytes = [0; 16];
        stream.fill(&mut bytes);
        (u128::from_le_bytes(bytes).into(), challenge)
    };
    challenges.into_iter().map(add_coefficient).collect()
}

fn aggregate_signatures(prefix: &[u8], batch: &[SignedMessage]) -> Scalar {
    let scalars = batch.iter().map(|signed| *signed.signature.0.last_chunk().unwrap());
    let terms = scalars.map(Scalar::from_bytes_mod_order).zip(derive_scalars(prefix, batch));
    terms.map(|(scalar, (coefficient, _))| scalar * coefficient).sum()
}

fn verify_aggregate(prefix: &[u8], batch: &[SignedMessage], sum: Scalar) -> bool {
    let (mut scalars, mut points) = (vec![-sum], vec![Some(ED25519_BASEPOINT_POINT)]);
    for (signed, (coefficient, challenge)) in batch.iter().zip(derive_scalars(prefix, batch)) {
        scalars.extend([coefficient, coefficient * challenge]);
        let encodings = [*signed.signature.0.first_chunk().unwrap(), signed.public_key.0];
        points.extend(encodings.map(|bytes| CompressedEdwardsY(bytes).decompress()));
    }
    EdwardsPoint::optional_multiscalar_mul(scalars, points)
        .is_some_and(|point| point.mul_by_cofactor().is_identity())
}

fn measure_best_time(count: usize, call: impl Fn() -> bool) -> Duration {
    let time_call = |_| {
        let start = Instant::now();
        assert!(call());
        start.elapsed() / count as u32
    };
    (0..30).map(time_call).min().unwrap()
}

fn main() {
    let seed = TestnetSeed(1);
    let genesis = seed.build_genesis(Parameters::default(), &[1], &Registry::default());
    let chain = Chain::new(genesis).unwrap();
    let prefix = [&[25 + 32][..], b"proofledger/v1/submission", &chain.id().0].concat();
    let messages: Vec<[u8; MESSAGE_BYTES]> = (0..4096).map(|_| rand::random()).collect();
    let signatures = messages.iter().zip(0..).map(|(message, index)| {
        let key = seed.derive_provider_seed(ProviderId(index)).to_signing_key();
        let signature = chain.sign_message(Domain::Submission, &key, message);
        SignedMessage { public_key: key.public_key(), message, signature }
    });
    let signatures: Vec<_> = signatures.collect();
    for count in [11, 64, 1100, 4096] {
        let batch = &signatures[..count];
        let sum = aggregate_signatures(&prefix, batch);
        assert!(!verify_aggregate(&prefix, batch, sum + Scalar::ONE));
        println!(
            "{count} signatures, each: batch {:.1?}, aggregate {:.1?}, verify aggregate {:.1?}",
            measure_best_time(count, || chain.verify_signatures(Domain::Submission, batch)),
            measure_best_time(count, || aggregate_signatures(&prefix, batch) == sum),
            measure_best_time(count, || verify_aggregate(&prefix, batch, sum)),
        );
    }
}
