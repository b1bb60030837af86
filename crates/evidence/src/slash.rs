//! What a verdict's certificate implies about the slash that is stated beside it.

use anyhow::{Context, Result, ensure};
use proofledger_types::{Chain, Obligation, Slash, VerdictChunk, VerdictProof};

/// Fails if `slash` contradicts `proof`, which must have been verified. Success does not
/// show that the slash was executed.
pub fn check_slash(proof: &VerdictProof, slash: &Slash) -> Result<()> {
    let &Slash { slot, period, provider, challenge, checkpoint: miss_index, .. } = slash;
    let (obligation, checkpoint) = (proof.obligation, &proof.certified.checkpoint);
    let is_related = match (obligation, &proof.chunk) {
        (Obligation::Response { challenge }, VerdictChunk::Challenges(misses)) => {
            let miss = misses.iter().find(|miss| miss.challenge == challenge);
            let miss =
                miss.with_context(|| format!("slash is set, but {obligation} is not missing"))?;
            (miss.slot, miss.period, miss.provider) == (slot, period, provider)
        }
        _ => obligation == Obligation::Proof { slot, period },
    };
    ensure!(
        is_related,
        "slash has slot {slot}, period {period} and provider {provider}, which do not match \
         {obligation}"
    );
    if let (Obligation::Proof { .. }, Some(challenge)) = (obligation, challenge) {
        let count = checkpoint.challenge_count;
        ensure!(
            challenge.0 < count,
            "slash.challenge is {challenge}, but only {count} were filed by the end of period {period}"
        );
    }
    let cause = challenge
        .map_or(Obligation::Proof { slot, period }, |challenge| Obligation::Response { challenge });
    if cause == obligation {
        ensure!(proof.chunk.contains(cause), "slash punishes {cause}, which is not missing");
        let index = checkpoint.index;
        ensure!(miss_index == index, "slash.checkpoint is {miss_index}, expected {index}");
        let (sequence, count) = (slash.sequence, checkpoint.slash_count);
        ensure!(
            sequence >= count,
            "slash.sequence is {sequence}, but {count} slashes precede the miss"
        );
    }
    Ok(())
}

/// Fails if `slash` exceeds every `slash_amount` that can apply to it. Only a slash without its proof
/// needs this. It passes if the epoch of its miss may be unknown.
pub fn check_slash_amount(chain: &Chain, proof: &VerdictProof, slash: &Slash) -> Result<()> {
    let checkpoint = &proof.certified.checkpoint;
    if slash.checkpoint <= checkpoint.index && chain.get_epoch(checkpoint.get_epoch()).is_some() {
        let amounts = chain.iter_epochs().map(|epoch| epoch.parameters().slash_amount);
        let (amount, max_amount) = (slash.amount, amounts.max().unwrap_or_default());
        ensure!(amount <= max_amount, "slash.amount is {amount}, but slash_amount is {max_amount}");
    }
    Ok(())
}

/// A later epoch, which `chain` lacks, can have raised `slash_amount`.
#[test]
fn amount_is_limited_only_for_a_miss_in_a_known_epoch() {
    use proofledger_types::*;
    let seed = testnet::TestnetSeed(1);
    let genesis = seed.build_genesis(Default::default(), &[1.into()], &Default::default());
    let chain = Chain::new(genesis).unwrap();
    let (index, (slot, provider)) = (CheckpointIndex(5), Default::default());
    let checkpoint = Checkpoint { index, challenge_count: 1, ..Default::default() };
    let certificate = borsh::BorshDeserialize::deserialize(&mut &[0; 200][..]).unwrap();
    let proof = VerdictProof {
        obligation: Obligation::Proof { slot, period: 0 },
        certified: CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate },
        chunk: VerdictChunk::Slots(Vec::new()),
        path: Vec::new(),
        details: None,
    };
    let (amount, challenge, time_ms) = (Amount::MAX, Some(ChallengeId(0)), None);
    let slash = Slash {
        sequence: 0,
        slot,
        period: 0,
        provider,
        amount,
        challenge,
        checkpoint: index,
        time_ms,
    };
    check_slash(&proof, &slash).unwrap();
    check_slash_amount(&chain, &proof, &slash).unwrap_err();
    check_slash_amount(&chain, &proof, &Slash { checkpoint: index + 1, ..slash }).unwrap();
}
