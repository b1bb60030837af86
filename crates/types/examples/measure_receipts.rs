//! Compares Ed25519 and BLS as the signatures of a certified receipt, on one core.
//!
//! The BLS figures use the functions of certificates, which sign and verify one digest too.
//! Run `cargo run --release --example measure_receipts`.

use std::hint::black_box;
use std::time::Instant;

use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

const SAMPLE_COUNT: usize = 301;

/// Returns the median duration of `task`.
fn measure_microseconds<T>(task: impl Fn() -> T) -> f64 {
    let measure_once = |_| {
        let started_at = Instant::now();
        black_box(task());
        started_at.elapsed()
    };
    let mut durations: Vec<_> = (0..SAMPLE_COUNT).map(measure_once).collect();
    durations.sort();
    durations[SAMPLE_COUNT / 2].as_secs_f64() * 1e6
}

fn measure_committee(validator_count: u16) {
    let (seed, stakes) = (TestnetSeed(0), vec![Stake(1); validator_count.into()]);
    let registry = seed.build_registry(1, 1, [ProviderId(0)]);
    let chain = Chain::new(seed.build_genesis(Parameters::default(), &stakes, &registry)).unwrap();
    let (epoch, digest) = (chain.latest_epoch(), Digest([7; 32]));
    let signers: Vec<_> = (0..=validator_count * 2 / 3).map(ValidatorIndex).collect();
    let derive_keys = |&signer| ValidatorKeys::from_seed(&seed.derive_validator_seed(signer));
    let keys: Vec<_> = signers.iter().map(derive_keys).collect();

    let sign_promise =
        |keys: &ValidatorKeys| chain.identity().sign_promise(&keys.signing_key, &digest);
    let promises: Vec<_> = signers.iter().copied().zip(keys.iter().map(sign_promise)).collect();
    let verify_promises =
        |count| assert!(epoch.verify_promises(&digest, promises[..count].iter().copied()));
    let quorum_microseconds = measure_microseconds(|| verify_promises(signers.len()));
    println!(
        "{validator_count} Ed25519 {} {:.0} {quorum_microseconds:.0} {quorum_microseconds:.0} {:.0}",
        signers.len() * size_of::<Signature>(),
        measure_microseconds(|| sign_promise(&keys[0])),
        measure_microseconds(|| verify_promises(1)),
    );

    let sign_share = |keys: &ValidatorKeys| epoch.sign_share(&keys.bls_key, &digest);
    let shares: Vec<_> = keys.iter().map(sign_share).collect();
    let aggregate_shares = || epoch.aggregate_shares(&shares).unwrap();
    let verify_aggregate =
        |count, signature| assert!(epoch.verify_aggregate(&signers[..count], &digest, &signature));
    let aggregate = aggregate_shares();
    println!(
        "{validator_count} BLS {} {:.0} {:.0} {:.0} {:.0}",
        size_of::<BlsSignature>(),
        measure_microseconds(|| sign_share(&keys[0])),
        measure_microseconds(|| verify_aggregate(signers.len(), aggregate_shares())),
        measure_microseconds(|| verify_aggregate(signers.len(), aggregate)),
        measure_microseconds(|| verify_aggregate(1, shares[0])),
    );
}

fn main() {
    println!("validators scheme signature_bytes sign_us author_us provider_us one_promise_us");
    for validator_count in [4, 40, 100, 200] {
        measure_committee(validator_count);
    }
}
