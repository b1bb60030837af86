//! The accounts that sign submissions, and the rotation of their keys.

use macro_rules_attribute::apply;

use crate::{
    Approval, ChainIdentity, CustomerId, Digest, ProviderId, PublicKey, Round, Signature,
    SigningKey,
};

/// The position of a key in its signer's list. The registered key has index 0, so a list has at
/// most 256 keys.
pub type KeyIndex = u8;

/// A provider or a customer.
#[apply(wire_type)]
#[derive(Copy, PartialOrd, Ord, Hash)]
#[serde(rename_all = "snake_case")]
pub enum Account {
    Provider(ProviderId),
    Customer(CustomerId),
}

impl std::fmt::Display for Account {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Provider(provider) => write!(formatter, "provider {provider}"),
            Self::Customer(customer) => write!(formatter, "customer {customer}"),
        }
    }
}

/// The owner of a list of signing keys.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub enum KeyOwner {
    Market,
    Account(Account),
}

/// One entry of a list of signing keys.
#[apply(wire_type)]
#[derive(Copy)]
pub struct ListedKey {
    pub public_key: PublicKey,
    pub key_index: KeyIndex,
    /// The leader round of the commit that appended the key, or 0 for the registered key.
    pub activated_round: Round,
}

impl ListedKey {
    pub fn from_registered(public_key: PublicKey) -> Self {
        Self { public_key, key_index: 0, activated_round: Round(0) }
    }
}

/// An account's request to append `public_key` to its keys. The market submits it.
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct KeyRotation {
    pub account: Account,
    /// The index of the new key, which must be the next unused one.
    pub key_index: KeyIndex,
    pub public_key: PublicKey,
    /// By `public_key`.
    pub signature: Signature,
    /// By the account's current key.
    pub approval: Approval,
}

impl KeyRotation {
    /// Returns the digest that both keys sign.
    pub fn hash_terms(account: Account, key_index: KeyIndex, public_key: PublicKey) -> Digest {
        Digest::hash_value("proofledger/v5/key-rotation", &(account, key_index, public_key))
    }

    pub fn sign(
        identity: &ChainIdentity,
        account: Account,
        key_index: KeyIndex,
        current_key: &SigningKey,
        new_key: &SigningKey,
    ) -> Self {
        let digest = Self::hash_terms(account, key_index, new_key.public_key());
        let Approval { public_key, signature } = identity.sign_approval(new_key, &digest);
        let approval = identity.sign_approval(current_key, &digest);
        Self { account, key_index, public_key, signature, approval }
    }

    /// Returns whether both signatures are valid. Only the ledger knows whether the key is current.
    #[must_use]
    pub fn verify_approvals(&self, identity: &ChainIdentity) -> bool {
        let (digest, approvals) = self.list_approvals();
        identity.verify_approvals(&digest, &approvals)
    }

    /// Returns both signatures, and the digest that they must sign.
    pub fn list_approvals(&self) -> (Digest, Vec<Approval>) {
        let &Self { account, key_index, public_key, signature, approval } = self;
        let digest = Self::hash_terms(account, key_index, public_key);
        (digest, vec![approval, Approval { public_key, signature }])
    }
}
