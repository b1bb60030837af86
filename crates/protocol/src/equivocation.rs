//! Evidence that a validator has signed two blocks for one round.

use macro_rules_attribute::apply;

use crate::{EpochIdentity, Round, ValidatorId};

/// The signatures cover `identity`, so the blocks that a restart has abandoned incriminate nobody.
/// `proofledger_consensus::verify_evidence` checks it.
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct EquivocationEvidence {
    pub identity: EpochIdentity,
    pub validator: ValidatorId,
    pub round: Round,
    /// The encoding of the two signed headers.
    #[serde(with = "hex::serde::no_prefix")]
    #[schema(value_type = String)]
    pub signed_headers: Vec<u8>,
}
