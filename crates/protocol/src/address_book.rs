//! Where validators listen. No signature covers an address.

use std::collections::BTreeMap;

use crate::{Member, ValidatorId};

#[derive(Clone, Debug)]
pub struct Addresses {
    /// `host:port` for other validators.
    pub peer_address: String,
    /// The base URL of the client API.
    pub api_url: String,
}

#[derive(Debug)]
pub struct AddressBook(BTreeMap<ValidatorId, Addresses>);

impl AddressBook {
    pub(crate) fn new(members: &[Member]) -> Self {
        let entries = members.iter().map(|Member { id, entry }| {
            let (peer_address, api_url) = (entry.peer_address.clone(), entry.api_url.clone());
            (*id, Addresses { peer_address, api_url })
        });
        Self(entries.collect())
    }

    /// Returns the addresses of `validator`, which are empty if unknown.
    pub fn get_addresses(&self, validator: ValidatorId) -> &Addresses {
        static UNKNOWN: Addresses =
            Addresses { peer_address: String::new(), api_url: String::new() };
        self.0.get(&validator).unwrap_or(&UNKNOWN)
    }
}
