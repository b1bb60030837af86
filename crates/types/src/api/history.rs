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

use crate::merkle::{compute_root, hash_leaf};
use crate::{
    Certificate, CertifiedCheckpoint, Chain, ChallengeId, Checkpoint, CheckpointIndex, CustomerId,
    Digest, Period, ProviderId, Round, Slash, SlotId, Verdict, VerdictProof, VerificationError,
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

/// `GET /v1/slots/{slot}/history` gives a page of these, by period.
#[apply(wire_type)]
#[derive(Copy)]
pub struct SlotHistoryEntry {
    pub period: Period,
    /// The verdict on the slot's proof.
    pub verdict: Verdict,
    /// Unix time of the commit that closed the period.
    pub time_ms: u64,
    /// For a missing proof or a missed challenge.
    pub slash: Option<Slash>,
    /// Who held the slot. Before protocol version 5 it is known only for a miss. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub provider: Option<ProviderId>,
    /// For whom the slot was stored. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub customer: Option<CustomerId>,
}

impl SlotHistoryEntry {
    /// `proof` is that of a slot in `period`.
    pub fn new(period: Period, proof: &VerdictProof, slash: Option<Slash>) -> Self {
        let state = proof.find_slot_state();
        let provider = state
            .and_then(|state| state.provider)
            .or(proof.find_missing_provider(proof.obligation));
        Self {
            period,
            verdict: proof.get_verdict(proof.obligation),
            time_ms: proof.certified.checkpoint.commit_time_ms,
            slash,
            provider: provider.or(slash.map(|slash| slash.provider)),
            customer: state.and_then(|state| state.customer),
        }
    }
}

/// `GET /v1/challenges?slot=&customer=` gives a page of these, by identifier.
#[apply(wire_type)]
#[derive(Copy)]
pub struct ClosedChallenge {
    pub challenge: ChallengeId,
    pub slot: SlotId,
    /// Null if this validator did not evaluate the commit that closed the challenge.
    pub customer: Option<CustomerId>,
    pub verdict: Verdict,
    /// The checkpoint that certifies the verdict.
    pub checkpoint: CheckpointIndex,
    /// Unix time of that checkpoint's commit.
    pub time_ms: u64,
}

/// `GET /v1/periods/{period}`: the counts of a certified period.
#[apply(wire_type)]
#[derive(Copy)]
pub struct PeriodSummary {
    pub period: Period,
    /// Includes the slots without a provider.
    pub slot_count: u32,
    /// The slots whose proof was owed. Protocol version 1 does not record it.
    pub owed_count: Option<u32>,
    pub missing_count: u32,
}

/// Shows offline that a checkpoint lists `slashes`.
#[apply(wire_type)]
pub struct SlashProof {
    pub certified: CertifiedCheckpoint,
    /// One leaf of the slash tree, or in protocol version 1 all slashes of the checkpoint.
    pub slashes: Vec<Slash>,
    /// Absent in protocol version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaf: Option<SlashLeaf>,
}

/// The position of a leaf in a slash tree.
#[apply(wire_type)]
pub struct SlashLeaf {
    pub index: u32,
    pub path: Vec<Digest>,
}

impl SlashProof {
    pub fn verify(&self, chain: &Chain) -> Result<(), VerificationError> {
        self.certified.verify(chain)?;
        self.verify_path()
    }

    /// Checks `slashes` against `certified`, which the caller has authenticated.
    pub fn verify_path(&self) -> Result<(), VerificationError> {
        let checkpoint = &self.certified.checkpoint;
        let digest = match &self.leaf {
            Some(leaf) => compute_root(hash_leaf(&self.slashes), leaf.index as usize, &leaf.path),
            None => Some(checkpoint.hash_slashes(&self.slashes)),
        };
        let is_listed = digest == Some(checkpoint.slashes_digest);
        is_listed.then_some(()).ok_or(VerificationError::RecordMismatch(checkpoint.index))
    }
}
