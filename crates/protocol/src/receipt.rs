//! Inclusion receipts.

use macro_rules_attribute::apply;

use crate::{
    Chain, ChallengeId, Domain, Epoch, Period, Signature, SignedMessage, SigningKey, SlotId,
    ValidatorIndex, VerificationError, encode,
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
    pub validator: ValidatorIndex,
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
        let signature = epoch.identity().sign_message(
            Domain::Receipt,
            key,
            &encode(&(validator, &obligations)),
        );
        Self { validator, obligations, signature }
    }

    pub fn verify(&self, chain: &Chain) -> Result<(), VerificationError> {
        let entry = chain
            .latest_epoch()
            .get_validator(self.validator)
            .ok_or(VerificationError::UnknownValidator(self.validator))?;
        let message = &encode(&(self.validator, &self.obligations));
        let signed =
            SignedMessage { public_key: entry.public_key, message, signature: self.signature };
        if !chain.identity().verify_signature(Domain::Receipt, &signed) {
            return Err(VerificationError::InvalidReceiptSignature(self.validator));
        }
        Ok(())
    }
}
