//! The signing keys of the market, the providers and the customers.
//!
//! A list only grows, so a signature that is valid once is valid in every later state, and no
//! rotation can void a fragment. Whether its key is still the current one is a result per item.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::api::Rejection;
use proofledger_types::{Account, KeyIndex, KeyOwner, KeyRotation, ListedKey, PublicKey, Round};

use crate::Ledger;
use crate::checks::require;

/// The keys that follow each owner's registered key. No list is empty.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct RotatedKeys(BTreeMap<KeyOwner, Vec<ListedKey>>);

impl RotatedKeys {
    pub fn get_keys(&self, owner: KeyOwner) -> &[ListedKey] {
        self.0.get(&owner).map_or(&[], Vec::as_slice)
    }

    pub fn get_current_index(&self, owner: KeyOwner) -> KeyIndex {
        self.get_keys(owner).len() as KeyIndex
    }

    /// Iterates over the keys that rotations have appended.
    pub fn iter_keys(&self) -> impl Iterator<Item = (KeyOwner, PublicKey)> {
        self.0.iter().flat_map(|(&owner, keys)| keys.iter().map(move |key| (owner, key.public_key)))
    }

    /// The list of `owner` must have capacity.
    fn append_key(&mut self, owner: KeyOwner, public_key: PublicKey, activated_round: Round) {
        let key_index = self.get_current_index(owner) + 1;
        self.0.entry(owner).or_default().push(ListedKey { public_key, key_index, activated_round });
    }
}

impl Ledger {
    /// Returns the key at `key_index` in the list of `owner`. Once it is `Some`, it never changes.
    pub fn get_key(&self, owner: KeyOwner, key_index: KeyIndex) -> Option<ListedKey> {
        if let Some(index) = key_index.checked_sub(1) {
            return self.state.version5.keys.get_keys(owner).get(usize::from(index)).copied();
        }
        let market = &self.state.market;
        let public_key = match owner {
            KeyOwner::Market => self.epoch.identity().market_public_key(),
            KeyOwner::Account(Account::Provider(id)) => market.get_provider(id)?.public_key,
            KeyOwner::Account(Account::Customer(id)) => market.get_customer(id)?.public_key,
        };
        Some(ListedKey::from_registered(public_key))
    }

    /// Returns the last key of `owner`, unless that is not registered.
    pub fn get_current_key(&self, owner: KeyOwner) -> Option<ListedKey> {
        self.get_key(owner, self.get_current_key_index(owner))
    }

    pub fn get_current_key_index(&self, owner: KeyOwner) -> KeyIndex {
        self.state.version5.keys.get_current_index(owner)
    }

    /// Lists the keys of `owner`, ending with the current one.
    pub fn list_keys(&self, owner: KeyOwner) -> Vec<ListedKey> {
        (0..=KeyIndex::MAX).map_while(|key_index| self.get_key(owner, key_index)).collect()
    }

    /// Returns the number of rotations of all keys.
    pub fn count_rotations(&self) -> usize {
        self.accounts.keys.rotation_count()
    }

    /// Iterates over the accounts that have rotated their key, with the index of the current one.
    pub fn iter_rotated_accounts(&self) -> impl Iterator<Item = (Account, KeyIndex)> {
        self.state.version5.keys.0.iter().filter_map(|(&owner, keys)| match owner {
            KeyOwner::Account(account) => Some((account, keys.len() as KeyIndex)),
            KeyOwner::Market => None,
        })
    }

    pub(crate) fn is_current_key(&self, owner: KeyOwner, key_index: KeyIndex) -> bool {
        self.get_current_key_index(owner) == key_index
    }

    /// Checks a rotation whose signatures are valid. The result depends only on the market's earlier
    /// operations, so a rejection is final.
    pub(crate) fn check_rotation(&self, rotation: &KeyRotation) -> Result<(), Rejection> {
        let registration = self.get_key_registration(rotation.public_key);
        let (unknown_reason, is_registered) = match rotation.account {
            Account::Provider(_) => (Rejection::UnknownProvider, registration.provider.is_some()),
            Account::Customer(_) => (Rejection::UnknownCustomer, registration.customer.is_some()),
        };
        let current = self.get_current_key(KeyOwner::Account(rotation.account));
        let current = current.ok_or(unknown_reason)?;
        let next_index = current.key_index.checked_add(1).ok_or(Rejection::LimitExceeded)?;
        require(rotation.key_index == next_index, Rejection::UnexpectedIdentifier)?;
        require(rotation.approval.public_key == current.public_key, Rejection::MissingApproval)?;
        require(!is_registered, Rejection::DuplicateKey)?;
        require(rotation.public_key.is_valid(), Rejection::InvalidPublicKey)
    }

    /// Makes `public_key` the current key of `owner`, whose list has capacity.
    pub(crate) fn append_key(&mut self, owner: KeyOwner, public_key: PublicKey) {
        self.state.version5.keys.append_key(owner, public_key, self.state.commit.leader_round);
        self.accounts.keys.insert_rotated(owner, public_key);
        if let KeyOwner::Account(Account::Provider(provider)) = owner {
            self.accounts.edit_account(provider);
        }
    }
}
