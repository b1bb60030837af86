//! The deposits that were credited from protocol version 5 on. None is ever evicted.

use std::io;

use borsh::BorshDeserialize;
use indexmap::IndexMap;
use proofledger_types::Digest;
use proofledger_types::api::{DepositQuery, DepositState};

use crate::Ledger;
use crate::deposit_references::{DepositReferences, ReferenceHash, hash_reference};
use crate::segment_writer::{PartCache, SegmentWriter, append_items, split_range};

/// A truncated hash of a deposit's provider and amount.
type TermsHash = [u8; 8];

/// In the order of their sequence numbers, which is also that of their encoding.
#[derive(Default)]
pub struct CreditedDeposits(IndexMap<ReferenceHash, TermsHash>, PartCache);

fn hash_terms(deposit: DepositQuery) -> TermsHash {
    let terms = (deposit.provider, deposit.amount);
    let digest = Digest::hash_value("proofledger/v5/deposit-terms", &terms);
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

impl CreditedDeposits {
    /// `earlier_references` are those of version 4, whose terms are unknown.
    pub fn find_deposit(
        &self,
        earlier_references: &DepositReferences,
        deposit: DepositQuery,
    ) -> DepositState {
        let hash = hash_reference(deposit.reference);
        match self.0.get(&hash) {
            Some(&terms) if terms == hash_terms(deposit) => DepositState::Credited,
            Some(_) => DepositState::Conflicting,
            None if earlier_references.contains(hash) => DepositState::Credited,
            None => DepositState::Unused,
        }
    }

    pub fn count_deposits(&self) -> usize {
        self.0.len()
    }

    /// The reference of `deposit` must be unused.
    pub fn insert(&mut self, deposit: DepositQuery) {
        self.0.insert(hash_reference(deposit.reference), hash_terms(deposit));
    }
}

impl CreditedDeposits {
    pub fn append_encoding(&self, writer: &mut SegmentWriter) {
        writer.pending.extend((self.0.len() as u32).to_le_bytes());
        let ranges = split_range(0..self.0.len() as u64, writer.get_span(1));
        writer.append_parts(&self.1, ranges, |range, bytes| {
            append_items(bytes, &self.0[range.start as usize..range.end as usize]);
        });
    }
}

impl BorshDeserialize for CreditedDeposits {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let entries = Vec::<(ReferenceHash, TermsHash)>::deserialize_reader(reader)?;
        Ok(Self(entries.into_iter().collect(), PartCache::default()))
    }
}

impl Ledger {
    pub fn find_deposit(&self, deposit: DepositQuery) -> DepositState {
        let earlier_references = &self.state.market.deposit_references;
        self.state.version5.deposits.find_deposit(earlier_references, deposit)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proofledger_types::api::Rejection;
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::*;

    use super::*;
    use crate::accounts::Accounts;
    use crate::market::Market;

    /// The market's part of a ledger, whose protocol version can change between two operations.
    struct Fixture {
        market: Market,
        accounts: Accounts,
        deposits: CreditedDeposits,
    }

    impl Fixture {
        fn new() -> Self {
            let mut accounts = Accounts::default();
            accounts.add_account(Amount(0));
            let market = Market::new(Arc::new(TestnetSeed(1).build_registry(1, 0, [])));
            Self { market, accounts, deposits: CreditedDeposits::default() }
        }

        /// The ledger retains two references in either version.
        fn apply_deposit(&mut self, version: u32, name: u8, amount: u64) -> Result<(), Rejection> {
            let mut config = ProtocolConfig::new(version, Parameters::default(), Limits::default());
            config.retained_deposit_count = 2;
            let (provider, reference) = (ProviderId(0), Digest([name; 32]));
            let deposit = MarketOperation::Deposit { provider, amount: Amount(amount), reference };
            let Self { market, accounts, deposits } = self;
            market.check_operation(
                &config,
                accounts,
                deposits,
                market.next_sequence(),
                &deposit,
            )?;
            market.apply_operation(&config, accounts, deposits, &deposit);
            Ok(())
        }
    }

    #[test]
    fn full_list_refuses_new_references_and_evicts_none() {
        let mut fixture = Fixture::new();
        let results = [1, 2, 3, 1, 2].map(|name| fixture.apply_deposit(5, name, 7).err());
        let [full, duplicate] = [Rejection::LimitExceeded, Rejection::DuplicateDeposit].map(Some);
        assert_eq!(results, [None, None, full, duplicate, duplicate]);
    }

    #[test]
    fn references_of_version_4_stay_duplicates_with_any_amount_in_version_5() {
        let mut fixture = Fixture::new();
        for (version, name) in [(4, 1), (4, 2), (5, 3), (5, 4)] {
            fixture.apply_deposit(version, name, 7).unwrap();
        }
        for (name, amount) in [(1, 7), (2, 8)] {
            assert_eq!(fixture.apply_deposit(5, name, amount), Err(Rejection::DuplicateDeposit));
        }
        assert_eq!(fixture.market.get_pending_deposit(ProviderId(0)), Amount(28));
    }
}
