//! The signed requests with which a slot's customer, or a provider that it permits, downloads extents.

use macro_rules_attribute::apply;

use crate::compact::ExtentRun;
use crate::{
    Account, ChainIdentity, CustomerId, Domain, Parameters, ProviderId, PublicKey, Round,
    Signature, SignedMessage, SigningKey, SlotId, decode, encode,
};

const AUTHORIZATION_PREFIX: &str = "Proofledger-Retrieval ";

/// A customer's consent that provider `grantee` downloads `slot` until `expiry_round`.
#[apply(wire_type)]
#[derive(Copy)]
pub struct RetrievalPermission {
    pub customer: CustomerId,
    pub slot: SlotId,
    pub grantee: ProviderId,
    pub expiry_round: Round,
    /// By the customer's current key.
    pub signature: Signature,
}

impl RetrievalPermission {
    pub fn sign(
        identity: &ChainIdentity,
        key: &SigningKey,
        (customer, slot): (CustomerId, SlotId),
        grantee: ProviderId,
        expiry_round: Round,
    ) -> Self {
        let message = encode(&(customer, slot, grantee, expiry_round));
        let signature = identity.sign_message(Domain::RetrievalPermission, key, &message);
        Self { customer, slot, grantee, expiry_round, signature }
    }

    #[must_use]
    pub fn verify_signature(&self, identity: &ChainIdentity, public_key: PublicKey) -> bool {
        let &Self { customer, slot, grantee, expiry_round, signature } = self;
        let message = &encode(&(customer, slot, grantee, expiry_round));
        let signed = SignedMessage { public_key, message, signature };
        identity.verify_signature(Domain::RetrievalPermission, &signed)
    }
}

/// Who signs a [`RetrievalRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Requester {
    Customer(CustomerId),
    /// The permission's `grantee`.
    Grantee(RetrievalPermission),
}

impl Requester {
    /// Returns the account that must be the slot's customer.
    pub fn get_customer(&self) -> CustomerId {
        match *self {
            Self::Customer(customer) | Self::Grantee(RetrievalPermission { customer, .. }) => {
                customer
            }
        }
    }

    pub fn get_signer(&self) -> Account {
        match *self {
            Self::Customer(customer) => Account::Customer(customer),
            Self::Grantee(permission) => Account::Provider(permission.grantee),
        }
    }
}

/// One request to `provider`, which serves it at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct RetrievalRequest {
    pub requester: Requester,
    pub provider: ProviderId,
    pub slot: SlotId,
    pub run: ExtentRun,
    /// A recent certified round plus [`Self::compute_lifetime_rounds`].
    pub expiry_round: Round,
    pub nonce: u64,
}

impl RetrievalRequest {
    /// It exceeds the age of the certified rounds that the signer and the provider use.
    pub fn compute_lifetime_rounds(parameters: &Parameters) -> u64 {
        let checkpoint_rounds = parameters.checkpoint_interval_rounds.saturating_mul(8);
        parameters.challenge_lifetime_rounds.saturating_mul(2).saturating_add(checkpoint_rounds)
    }

    /// Returns the path and the query, relative to the provider's URL.
    pub fn format_path(&self) -> String {
        let (slot, ExtentRun { first_extent, extent_count }) = (self.slot, self.run);
        format!("/v1/slots/{slot}/extents?first_extent={first_extent}&extent_count={extent_count}")
    }

    pub fn sign(self, identity: &ChainIdentity, key: &SigningKey) -> SignedRetrievalRequest {
        let signature = identity.sign_message(Domain::RetrievalRequest, key, &encode(&self));
        SignedRetrievalRequest { request: self, signature }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct SignedRetrievalRequest {
    pub request: RetrievalRequest,
    /// By the current key of [`Requester::get_signer`].
    pub signature: Signature,
}

impl SignedRetrievalRequest {
    /// Returns the value of the `Authorization` header.
    pub fn format_header(&self) -> String {
        format!("{AUTHORIZATION_PREFIX}{}", hex::encode(encode(self)))
    }

    pub fn parse_header(value: &[u8]) -> Option<Self> {
        decode(&hex::decode(value.strip_prefix(AUTHORIZATION_PREFIX.as_bytes())?).ok()?).ok()
    }

    /// Does not check the signature of a permission.
    #[must_use]
    pub fn verify_signature(&self, identity: &ChainIdentity, public_key: PublicKey) -> bool {
        let (message, signature) = (&encode(&self.request), self.signature);
        let signed = SignedMessage { public_key, message, signature };
        identity.verify_signature(Domain::RetrievalRequest, &signed)
    }
}

/// The `code` of a provider's error answers that a client acts on.
pub mod retrieval_codes {
    /// The provider may serve the run later.
    pub const BUSY: &str = "busy";
    /// The request must be signed again with a newer round.
    pub const EXPIRED: &str = "expired";
    /// The provider cannot build the proof of the run's first extent.
    pub const UNREADABLE: &str = "unreadable";
}
