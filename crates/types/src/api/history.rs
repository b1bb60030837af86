//! Certified history. Only checkpoints that a certificate covers are served.
//!
//! | Endpoint | Body |
//! | --- | --- |
//! | `GET /v1/certificates/{index}`, `/v1/certificates/latest` | `CertifiedCheckpoint` |
//! | `GET /v1/periods/{period}/certificate` | `CertifiedCheckpoint` that closes the period |
//! | `GET /v1/periods/{period}/missing` | page of `SlotId` |
//! | `GET /v1/missed-challenges` | page of `MissedChallenge`, by identifier |
//! | `GET /v1/slashes?provider=` | page of `Slash`, by `sequence` |
//! | `GET /v1/slashes/stream?cursor=` | server-sent events of `Slash` |

use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use crate::{
    Certificate, CertifiedCheckpoint, Chain, Checkpoint, Round, Slash, Verdict, VerdictProof,
    VerificationError, hash_slashes,
};

/// When one validator saw a checkpoint close and become certified.
#[apply(wire_type)]
#[derive(Copy)]
pub struct CertificateTiming {
    /// The validator's highest accepted round when it committed the closing leader.
    pub closed_round: Round,
    /// The lowest round by which blocks carried the votes of a quorum.
    pub certified_round: Round,
}

/// `GET /v1/checkpoints` gives a page of these, by index.
#[apply(wire_type)]
pub struct CheckpointInfo {
    pub checkpoint: Checkpoint,
    /// `None` if only the certificate of a later checkpoint covers it.
    pub certificate: Option<Certificate>,
    /// `None` if this validator did not see the votes arrive.
    pub timing: Option<CertificateTiming>,
}

/// `GET /v1/periods/{period}/slots/{slot}/verdict` and `GET /v1/challenges/{challenge}/verdict`.
#[apply(wire_type)]
pub struct VerdictInfo {
    pub verdict: Verdict,
    pub proof: VerdictProof,
    /// The slash of the same (slot, period), which may name another miss. It appears one or two
    /// checkpoints after the verdict.
    pub slash: Option<Slash>,
}

/// All slashes of one checkpoint. It holds their digest, and no Merkle root, so one needs the rest.
#[apply(wire_type)]
pub struct SlashProof {
    pub certified: CertifiedCheckpoint,
    pub slashes: Vec<Slash>,
}

impl SlashProof {
    pub fn verify(&self, chain: &Chain) -> Result<(), VerificationError> {
        self.certified.verify(chain)?;
        let checkpoint = &self.certified.checkpoint;
        let is_listed = hash_slashes(&self.slashes) == checkpoint.slashes_digest;
        is_listed.then_some(()).ok_or(VerificationError::RecordMismatch(checkpoint.index))
    }
}
