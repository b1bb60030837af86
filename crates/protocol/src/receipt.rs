//! Inclusion receipts.

use macro_rules_attribute::apply;

use crate::{
    Chain, ChallengeId, Domain, Epoch, Period, Signature, SignedMessage, SigningKey, SlotId,
    ValidatorId, ValidatorIndex, VerificationError, encode,
};

/// One proof for a (slot, period), or one response to a challenge.
#[apply(wire_type)]
#[derive(Copy, PartialOrd, Ord, Hash)]
#[serde(rename_all = "snake_case")]
pub enum Obligation {
    Proof { slot: SlotId, period: Period },
    Response { challenge: ChallengeId },
}

impl std::fmt::Display for Obligation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Proof { slot, period } => {
                write!(formatter, "the proof for slot {slot} in period {period}")
            }
            Self::Response { challenge } => {
                write!(formatter, "the response to challenge {challenge}")
            }
        }
    }
}

/// A validator's statement that each of `obligations` is, or is certain to be, counted before its
/// deadline. A certificate that lists one of them as missing is proof against the validator.
#[apply(wire_type)]
pub struct Receipt {
    pub validator: ValidatorId,
    pub obligations: Vec<Obligation>,
    /// Covers the encoding of `(validator, obligations)`.
    pub signature: Signature,
}

impl Receipt {
    pub fn sign(
        epoch: &Epoch,
        validator: ValidatorIndex,
        key: &SigningKey,
        obligations: Vec<Obligation>,
    ) -> Self {
        let validator = epoch.get_member(validator).id;
        let signature = epoch.identity().sign_message(
            Domain::Receipt,
            key,
            &encode(&(validator, &obligations)),
        );
        Self { validator, obligations, signature }
    }

    /// Accepts every key that the validator has had in a known epoch.
    pub fn verify(&self, chain: &Chain) -> Result<(), VerificationError> {
        let (message, signature) = (&encode(&(self.validator, &self.obligations)), self.signature);
        let find_key = |epoch: &Epoch| {
            let index = epoch.find_member(|member| member.id == self.validator)?;
            Some(epoch.get_member(index).entry.public_key)
        };
        let mut keys: Vec<_> =
            chain.iter_epochs().rev().filter_map(|epoch| find_key(epoch)).collect();
        keys.dedup();
        if keys.is_empty() {
            return Err(VerificationError::UnknownReceiptSigner(self.validator));
        }
        let is_signer = |public_key| {
            chain.identity().verify_signature(
                Domain::Receipt,
                &SignedMessage { public_key, message, signature },
            )
        };
        match keys.into_iter().any(is_signer) {
            true => Ok(()),
            false => Err(VerificationError::InvalidReceiptSignature(self.validator)),
        }
    }
}
