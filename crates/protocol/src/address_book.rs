//! Where validators listen: the addresses in the genesis file, and the records that validators have
//! published. For each address, the later change applies.

use std::collections::BTreeMap;

use macro_rules_attribute::apply;
use parking_lot::RwLock;

use crate::address_record::has_private_host;
use crate::{AddressRecord, ChainIdentity, EpochDescriptor, Genesis, Member, PublicKey};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Addresses {
    /// `host:port` for other validators.
    pub peer_address: String,
    /// The base URL of the client API.
    pub api_url: String,
    /// A record has chosen `api_url`, so its host may be dialed only where [`crate::is_public_ip`]
    /// holds. A validator could otherwise direct requests into the network of each client.
    pub must_be_public: bool,
    /// The same for `peer_address`.
    pub peer_must_be_public: bool,
}

/// A record, with the addresses that the genesis file had when the record arrived. One that differs
/// from the file's present address shows an edit since then.
#[apply(wire_type)]
pub struct StoredAddressRecord {
    pub record: AddressRecord,
    pub replaced_peer_address: String,
    pub replaced_api_url: String,
}

/// Both maps are by transport key.
#[derive(Clone, Debug, Default)]
struct Entries {
    file_addresses: BTreeMap<PublicKey, Addresses>,
    allows_private_addresses: bool,
    records: BTreeMap<PublicKey, StoredAddressRecord>,
    revision: u64,
}

#[derive(Debug, Default)]
pub struct AddressBook(RwLock<Entries>);

impl Clone for AddressBook {
    fn clone(&self) -> Self {
        Self(RwLock::new(self.0.read().clone()))
    }
}

impl AddressBook {
    /// Takes the addresses and the records of `genesis`, which is the same document as before or a later
    /// copy of it.
    pub(crate) fn load_genesis(&self, identity: &ChainIdentity, genesis: &Genesis) {
        let founders = EpochDescriptor::from_genesis(genesis);
        let epochs = genesis.handovers.iter().map(|handover| &handover.next_epoch);
        let members = std::iter::once(&founders).chain(epochs).flat_map(|epoch| &epoch.validators);
        let mut file_addresses = BTreeMap::<_, Addresses>::new();
        for Member { entry, .. } in members {
            let known = file_addresses.entry(entry.transport_public_key).or_default();
            let fields = [
                (&mut known.peer_address, &entry.peer_address),
                (&mut known.api_url, &entry.api_url),
            ];
            for (known, listed) in fields.into_iter().filter(|(_, listed)| !listed.is_empty()) {
                known.clone_from(listed);
            }
        }
        let is_private =
            |it: &Addresses| has_private_host(&it.peer_address) || has_private_host(&it.api_url);
        {
            let mut entries = self.0.write();
            entries.allows_private_addresses =
                genesis.allow_private_addresses || file_addresses.values().any(is_private);
            entries.file_addresses = file_addresses;
            entries.revision += 1;
        }
        genesis.addresses.iter().for_each(|record| _ = self.add_record(identity, record));
    }

    /// Returns a number that grows with every change.
    pub fn get_revision(&self) -> u64 {
        self.0.read().revision
    }

    /// Returns whether an address that a validator or a provider has published may be a private one.
    pub fn allows_private_addresses(&self) -> bool {
        self.0.read().allows_private_addresses
    }

    /// Returns the addresses of the validator with `transport_key`, which are empty if unknown.
    pub fn get_addresses(&self, transport_key: &PublicKey) -> Addresses {
        let entries = self.0.read();
        let mut addresses = entries.file_addresses.get(transport_key).cloned().unwrap_or_default();
        let Some(stored) = entries.records.get(transport_key) else { return addresses };
        let Addresses { peer_address, api_url, must_be_public, peer_must_be_public } =
            &mut addresses;
        for (address, must_be_public, replaced, published) in [
            (
                peer_address,
                peer_must_be_public,
                &stored.replaced_peer_address,
                &stored.record.peer_address,
            ),
            (api_url, must_be_public, &stored.replaced_api_url, &stored.record.api_url),
        ] {
            if (address == replaced || address.is_empty()) && address != published {
                address.clone_from(published);
                *must_be_public = !entries.allows_private_addresses;
            }
        }
        addresses
    }

    pub fn get_record(&self, transport_key: &PublicKey) -> Option<AddressRecord> {
        self.0.read().records.get(transport_key).map(|stored| stored.record.clone())
    }

    /// Adds `record` if it is valid and follows the known one of its key, and returns whether it did.
    /// The caller limits the keys, and with them the size of the book.
    pub fn add_record(&self, identity: &ChainIdentity, record: &AddressRecord) -> bool {
        let Addresses { peer_address: replaced_peer_address, api_url: replaced_api_url, .. } = self
            .0
            .read()
            .file_addresses
            .get(&record.transport_public_key)
            .cloned()
            .unwrap_or_default();
        let record = record.clone();
        self.insert_record(
            identity,
            StoredAddressRecord { record, replaced_peer_address, replaced_api_url },
            false,
        )
    }

    /// Returns the records, for [`Self::import_records`] in a later process.
    pub fn export_records(&self) -> Vec<StoredAddressRecord> {
        self.0.read().records.values().cloned().collect()
    }

    pub fn import_records(&self, identity: &ChainIdentity, records: Vec<StoredAddressRecord>) {
        records.into_iter().for_each(|stored| _ = self.insert_record(identity, stored, true));
    }

    fn insert_record(
        &self,
        identity: &ChainIdentity,
        stored: StoredAddressRecord,
        replaces_equal: bool,
    ) -> bool {
        let (key, sequence) = (stored.record.transport_public_key, stored.record.sequence);
        let is_newer = |entries: &Entries| {
            entries.records.get(&key).is_none_or(|known| {
                known.record.sequence < sequence || replaces_equal && known.record == stored.record
            })
        };
        if !is_newer(&self.0.read()) || !stored.record.is_valid(identity) {
            return false;
        }
        let mut entries = self.0.write();
        let is_added = is_newer(&entries);
        if is_added {
            entries.records.insert(key, stored);
            entries.revision += 1;
        }
        is_added
    }
}
