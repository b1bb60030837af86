//! Inclusion receipts.

use macro_rules_attribute::apply;

use crate::{
    Chain, ChallengeId, Domain, Epoch, EpochIdentity, Period, Signature, SignedMessage, SigningKey,
    SlotId, ValidatorId, ValidatorIndex, VerificationError, encode,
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
/// deadline. A certificate that lists one of them as missing is proof against the validator,
/// if both are of one incarnation.
#[apply(json_type)]
pub struct Receipt {
    pub validator: ValidatorId,
    pub obligations: Vec<Obligation>,
    /// Covers the encoding of `identity`, if it is present, `validator` and `obligations`.
    pub signature: Signature,
    /// The epoch in which it was signed, from protocol version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity: Option<EpochIdentity>,
}

impl_prefixed_encoding! {
    Receipt, marker: ValidatorId(u16::MAX), prefix: identity,
    fields: validator, obligations, signature
}

impl Receipt {
    pub fn sign(
        epoch: &Epoch,
        validator: ValidatorIndex,
        key: &SigningKey,
        obligations: Vec<Obligation>,
    ) -> Self {
        let (validator, identity) = (epoch.get_member(validator).id, epoch.get_stated_identity());
        let unsigned = Self { validator, obligations, signature: Signature([0; 64]), identity };
        let (domain, message) = unsigned.build_message();
        Self { signature: epoch.identity().sign_message(domain, key, &message), ..unsigned }
    }

    fn build_message(&self) -> (Domain, Vec<u8>) {
        let Self { validator, obligations, .. } = self;
        match self.identity {
            Some(identity) => (Domain::EpochReceipt, encode(&(identity, validator, obligations))),
            None => (Domain::Receipt, encode(&(validator, obligations))),
        }
    }

    /// Checks the signature against [`Chain::find_signing_epoch`]. A receipt of an earlier incarnation
    /// passes too, although a recovery may have voided it.
    pub fn verify(&self, chain: &Chain) -> Result<(), VerificationError> {
        let epoch = match &self.identity {
            Some(identity) => chain.find_signing_epoch(identity)?,
            None => chain.genesis_epoch(),
        };
        let signer = (epoch.find_member(|member| member.id == self.validator))
            .ok_or(VerificationError::UnknownReceiptSigner(self.validator))?;
        let (domain, message) = self.build_message();
        let public_key = epoch.get_member(signer).entry.public_key;
        let signed = SignedMessage { public_key, message: &message, signature: self.signature };
        (chain.identity().verify_signature(domain, &signed).then_some(()))
            .ok_or(VerificationError::InvalidReceiptSignature(self.validator))
    }
}
