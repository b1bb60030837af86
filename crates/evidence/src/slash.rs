//! What a verdict's certificate implies about the slash that is stated beside it.

use anyhow::{Context, Result, ensure};
use proofledger_types::{Chain, Obligation, Slash, VerdictChunk, VerdictProof};

/// Fails if `slash` contradicts genesis or `proof`, which must have been verified. Success does not
/// show that the slash was executed.
pub fn check_slash(chain: &Chain, proof: &VerdictProof, slash: &Slash) -> Result<()> {
    let &Slash { slot, period, provider, amount, challenge, checkpoint: miss_index, .. } = slash;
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
    // A later epoch may have another `slash_amount`. Its slashes need their proof anyway.
    if chain.get_epoch(checkpoint.get_epoch()).is_some() {
        let max_amount = chain.find_certifying_epoch(miss_index).parameters().slash_amount;
        ensure!(amount <= max_amount, "slash.amount is {amount}, but slash_amount is {max_amount}");
    }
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
