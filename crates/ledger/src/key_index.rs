//! The identifiers of the registered public keys.

use std::collections::HashMap;

use proofledger_types::api::KeyRegistration;
use proofledger_types::{Account, CustomerId, KeyOwner, ProviderId, PublicKey};

use crate::Ledger;
use crate::market::Market;

/// A key that protocol version 1 registered twice maps to its lowest identifier.
#[derive(Default)]
pub struct KeyRegistrations {
    registrations: HashMap<PublicKey, KeyRegistration>,
    rotation_count: usize,
}

impl KeyRegistrations {
    pub fn new(market: &Market) -> Self {
        let mut index = Self::default();
        for provider in (0..market.count_providers()).map(ProviderId) {
            let record = market.get_provider(provider).expect("the provider is below the count");
            index.insert_provider(record.public_key, provider);
        }
        for customer in (0..market.count_customers()).map(CustomerId) {
            let record = market.get_customer(customer).expect("the customer is below the count");
            index.insert_customer(record.public_key, customer);
        }
        index
    }

    pub fn get_registration(&self, public_key: PublicKey) -> KeyRegistration {
        self.registrations.get(&public_key).copied().unwrap_or_default()
    }

    pub fn rotation_count(&self) -> usize {
        self.rotation_count
    }

    /// The replaced key stays registered, so that nobody can make it current again.
    pub fn insert_rotated(&mut self, owner: KeyOwner, public_key: PublicKey) {
        self.rotation_count += 1;
        match owner {
            KeyOwner::Account(Account::Provider(id)) => self.insert_provider(public_key, id),
            KeyOwner::Account(Account::Customer(id)) => self.insert_customer(public_key, id),
            KeyOwner::Market => {}
        }
    }

    pub fn insert_provider(&mut self, public_key: PublicKey, provider: ProviderId) {
        self.registrations.entry(public_key).or_default().provider.get_or_insert(provider);
    }

    pub fn insert_customer(&mut self, public_key: PublicKey, customer: CustomerId) {
        self.registrations.entry(public_key).or_default().customer.get_or_insert(customer);
    }
}

impl Ledger {
    pub fn get_key_registration(&self, public_key: PublicKey) -> KeyRegistration {
        self.accounts.keys.get_registration(public_key)
    }
}
