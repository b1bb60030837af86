//! Why an item was not accepted. Events certify these tags, so variants are only appended.

use macro_rules_attribute::apply;

/// Why an item was not accepted.
#[apply(wire_type)]
#[derive(Copy, Hash, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    #[error("the validator's queue is full")]
    Overloaded,
    #[error("the validator is catching up or has no connected quorum")]
    NotReady,
    #[error("the item has no result yet and may still be counted")]
    Undecided,
    #[error("the provider or customer is not registered")]
    UnknownSigner,
    #[error("the signature is not valid for this signer and chain")]
    InvalidSignature,
    #[error("the submission has no proofs, or more than the limit")]
    InvalidProofCount,
    #[error("the slot does not exist or has no provider in this period")]
    UnknownSlot,
    #[error("the obligation belongs to another provider")]
    WrongProvider,
    #[error("the evidence does not match the slot's commitment and the seed")]
    InvalidEvidence,
    #[error("the period has not opened at this validator")]
    FuturePeriod,
    #[error("the challenge has not been committed and seeded at this validator")]
    UnknownChallenge,
    #[error("the deadline or expiry_round has passed")]
    TooLate,
    #[error("expiry_round is more than challenge_lifetime_rounds ahead")]
    ExpiryTooFar,
    #[error("the customer's challenge_quota or extent_quota for this period is exhausted")]
    QuotaExceeded,
    #[error("this validator has not reached the sequence of the market operation or offer")]
    FutureSequence,
    #[error("another market operation has used this sequence number")]
    SequenceUsed,
    #[error("the operation names an unknown provider")]
    UnknownProvider,
    #[error("the new identifier is not the next unused one")]
    UnexpectedIdentifier,
    #[error("public_key is not a valid Ed25519 key")]
    InvalidPublicKey,
    #[error("the operation would exceed a ledger limit")]
    LimitExceeded,
    #[error("the active protocol version does not have this kind of submission")]
    InactiveKind,
    #[error("protocol_version is not the successor of the active version")]
    UnexpectedVersion,
    #[error("no upgrade is scheduled")]
    NoScheduledUpgrade,
    #[error("public_key is already registered for this role")]
    DuplicateKey,
    #[error("the slot has no offer to this provider with this sequence")]
    UnknownOffer,
    #[error("the provider's collateral covers no further slot")]
    InsufficientCollateral,
    #[error("the provider or the ledger has reached its limit of pending offers")]
    TooManyOffers,
    #[error("new slots are compact already, or a sample count is not from 1 to 64")]
    InvalidAdoption,
    #[error("an earlier deposit has this reference")]
    DuplicateDeposit,
    #[error("an earlier deposit has this reference, but another provider or amount")]
    ConflictingDeposit,
    #[error("no challenge is filed during the grace that follows a restart")]
    InGrace,
    #[error("a rotation has given the signer another key")]
    UnauthorizedKey,
    #[error("a signature of the authority, of the current key or of a new key is missing")]
    MissingApproval,
    #[error(
        "an authority needs 1 to 16 distinct valid keys, and a threshold from 1 to their number"
    )]
    InvalidAuthority,
    #[error("the provider has used its 16 operations of this period")]
    TooManyOperations,
    #[error(
        "round_count is not from 1 to period_rounds, or the last maintenance began less than 24 periods earlier"
    )]
    InvalidMaintenance,
    #[error("the slot's provider is in an announced maintenance")]
    ProviderInMaintenance,
    #[error("the operation names an unknown customer")]
    UnknownCustomer,
    #[error("no slash has slash_sequence yet")]
    UnknownSlash,
    #[error("an earlier refund has this slash_sequence")]
    DuplicateRefund,
    #[error("a list or text of the operation is empty or longer than its limit")]
    InvalidLength,
    #[error("the proposal is invalid for the current committee or parameters")]
    InvalidProposal,
    #[error("no proposal of that kind is pending")]
    NoPendingProposal,
    #[error(
        "url must start with http:// or https://, and have at most 300 visible ASCII characters"
    )]
    InvalidUrl,
    /// The validator cannot tell a wrong key from one that a later commit registers or rotates in.
    #[error("the signature is not valid for the signer's current key and this chain")]
    UnknownKey,
    #[error("the slot's scheme is not compact, or its file has no extent with this extent_index")]
    InvalidExtent,
    #[error("the signer is not the slot's customer in this period")]
    WrongCustomer,
    #[error("the network admits no extent challenges, because provider_extent_limit is 0")]
    ExtentsDisabled,

    /// Never sent. It must be the last variant.
    #[error("the validator gave a reason that this release does not know")]
    #[serde(other)]
    Unknown,
}

impl Rejection {
    /// Returns whether the same submission can succeed later or at another honest validator.
    pub fn is_retryable(self) -> bool {
        use Rejection::*;
        matches!(
            self,
            Overloaded
                | NotReady
                | Undecided
                | FuturePeriod
                | UnknownChallenge
                | ExpiryTooFar
                | FutureSequence
                | InGrace
                | TooManyOperations
                | ProviderInMaintenance
                | UnknownKey
                | Unknown
        )
    }

    /// Returns whether a market operation with this rejection has used its sequence number, from
    /// protocol version 4 on. Otherwise it could become valid later.
    pub fn uses_sequence(self) -> bool {
        use Rejection::*;
        matches!(
            self,
            TooManyOffers
                | LimitExceeded
                | UnexpectedVersion
                | DuplicateDeposit
                | ConflictingDeposit
                | UnknownSlash
                | DuplicateRefund
        )
    }
}
