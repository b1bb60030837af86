//! Reproducible keys and genesis for test networks. Anyone who knows the seed has every secret.

use crate::{
    Account, Amount, CustomerId, CustomerRecord, Digest, Genesis, KeyIndex, KeyOwner,
    LATEST_PROTOCOL_VERSION, MemberKey, Parameters, ProviderId, ProviderRecord, Registry,
    SecretSeed, SlotContent, SlotId, SlotRecord, Stake, ValidatorId, ValidatorKeys,
};

/// The collateral that each provider of a test network starts with.
pub const INITIAL_COLLATERAL: Amount = Amount(1_000_000_000_000);

/// The seed from which a test network is derived.
#[derive(Clone, Copy, Debug)]
pub struct TestnetSeed(pub u64);

impl TestnetSeed {
    fn derive_bytes(self, role: &str, index: u32) -> [u8; 32] {
        Digest::hash_value("proofledger/v1/testnet", &(self.0, role, index)).0
    }

    pub fn derive_validator_seed(self, validator: impl MemberKey) -> SecretSeed {
        SecretSeed(self.derive_bytes("validator", validator.to_offset() as u32))
    }

    pub fn derive_provider_seed(self, provider: ProviderId) -> SecretSeed {
        SecretSeed(self.derive_bytes("provider", provider.0))
    }

    pub fn derive_customer_seed(self, customer: CustomerId) -> SecretSeed {
        SecretSeed(self.derive_bytes("customer", customer.0))
    }

    pub fn derive_market_seed(self) -> SecretSeed {
        SecretSeed(self.derive_bytes("market", 0))
    }

    /// Returns the seed of the key at `key_index` in the list of `owner`.
    pub fn derive_key_seed(self, owner: KeyOwner, key_index: KeyIndex) -> SecretSeed {
        let registered = match owner {
            KeyOwner::Account(Account::Provider(provider)) => self.derive_provider_seed(provider),
            KeyOwner::Account(Account::Customer(customer)) => self.derive_customer_seed(customer),
            KeyOwner::Market => self.derive_market_seed(),
        };
        match key_index {
            0 => registered,
            _ => SecretSeed(
                Digest::hash_value("proofledger/v5/testnet", &(registered.0, key_index)).0,
            ),
        }
    }

    /// Returns a commitment that belongs to no real file, for the `token` scheme.
    pub fn derive_slot_content(self, slot: SlotId) -> SlotContent {
        SlotContent { commitment: Digest(self.derive_bytes("slot", slot.0)), size_bytes: 1 << 30 }
    }

    /// Builds a registry in which slot `i` belongs to the `i`-th of `slot_providers`.
    pub fn build_registry(
        self,
        provider_count: u32,
        customer_count: u32,
        slot_providers: impl IntoIterator<Item = ProviderId>,
    ) -> Registry {
        let providers = (0..provider_count).map(|index| ProviderRecord {
            public_key: self.derive_provider_seed(ProviderId(index)).to_signing_key().public_key(),
            collateral: INITIAL_COLLATERAL,
        });
        let customers = (0..customer_count).map(|index| CustomerRecord {
            public_key: self.derive_customer_seed(CustomerId(index)).to_signing_key().public_key(),
            challenge_quota: u32::MAX,
        });
        let slots = slot_providers.into_iter().zip(0..).map(|(provider, index)| SlotRecord {
            provider,
            content: self.derive_slot_content(SlotId(index)),
        });
        Registry {
            providers: providers.collect(),
            customers: customers.collect(),
            slots: slots.collect(),
        }
    }

    /// Builds a genesis with one validator per entry of `stakes`. Their addresses are empty.
    pub fn build_genesis(
        self,
        parameters: Parameters,
        stakes: &[Stake],
        registry: &Registry,
    ) -> Genesis {
        let validators = stakes.iter().zip(0..).map(|(&stake, index)| {
            ValidatorKeys::from_seed(&self.derive_validator_seed(ValidatorId(index)))
                .build_entry(format!("validator-{index}"), stake)
        });
        Genesis {
            version: LATEST_PROTOCOL_VERSION,
            name: format!("testnet-{}", self.0),
            parameters,
            validators: validators.collect(),
            market_public_key: self.derive_market_seed().to_signing_key().public_key(),
            registry_digest: registry.compute_digest(),
            handovers: Vec::new(),
            addresses: Vec::new(),
            allow_private_addresses: false,
        }
    }
}
