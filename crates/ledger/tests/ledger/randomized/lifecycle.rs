//! The rotations, authority operations and provider operations of the random histories.

use proofledger_types::*;
use rand::prelude::*;

use super::{COMMIT_COUNT, History, SEED_COUNT};
use crate::harness::SEED;
use crate::keys::{build_authority, derive_key, derive_offline_key};

impl History {
    pub(super) fn generate_lifecycle_bodies(&mut self) -> Vec<SubmissionBody> {
        let status = self.harness.get_status();
        let provider = ProviderId(self.rng.random_range(0..status.provider_count));
        let bodies = match self.rng.random_range(0..60) {
            0..4 => {
                let rotation = self.generate_rotation();
                self.harness.build_operations(&[rotation])
            }
            4..9 => vec![self.generate_authority_operation()],
            9 => (0..20).map(|offset| self.generate_provider_operation(provider, offset)).collect(),
            10..30 => {
                let offset = self.rng.random_ratio(1, 8).into();
                vec![self.generate_provider_operation(provider, offset)]
            }
            _ => Vec::new(),
        };
        self.earlier_bodies.extend(bodies.last().cloned());
        bodies
    }

    /// Returns the index of the current key of the signer of `body`, or sometimes of a replaced one.
    pub(super) fn generate_key_index(&mut self, body: &SubmissionBody) -> KeyIndex {
        let current_index = self.harness.get_key_index(body);
        match self.rng.random_ratio(1, 8) {
            true => self.rng.random_range(0..=current_index),
            false => current_index,
        }
    }

    fn generate_rotation(&mut self) -> MarketOperation {
        let (rng, status) = (&mut self.rng, self.harness.get_status());
        let account = match rng.random_range(0..3) {
            0 => Account::Customer(CustomerId(rng.random_range(0..=status.customer_count))),
            _ => Account::Provider(ProviderId(rng.random_range(0..=status.provider_count))),
        };
        let owner = KeyOwner::Account(account);
        let current_index = self.harness.read_ledger().get_current_key_index(owner);
        let mut indexes = [current_index, current_index + 1, current_index + 1];
        if let Some(index) = indexes.get_mut(rng.random_range(0..9)) {
            *index = rng.random_range(0..=current_index);
        }
        let [approver_index, new_key_index, key_index] = indexes;
        let [approver, new_key] = [approver_index, new_key_index].map(|it| derive_key(owner, it));
        let identity = self.harness.chain.identity();
        let rotation = KeyRotation::sign(identity, account, key_index, &approver, &new_key);
        MarketOperation::RotateKey(Box::new(rotation))
    }

    fn generate_authority_operation(&mut self) -> SubmissionBody {
        let (rng, status) = (&mut self.rng, self.harness.get_status());
        let current_index = self.harness.read_ledger().get_current_key_index(KeyOwner::Market);
        let market_keys = [0, 1].map(|offset| derive_key(KeyOwner::Market, current_index + offset));
        let ledger = self.harness.read_ledger();
        let is_proposal =
            self.changes_parameters && ledger.get_proposal_status().parameters.is_none();
        let action = match rng.random_range(0..if self.sets_totals { 4 } else { 2 }) {
            _ if is_proposal => AuthorityAction::ProposeParameters(ParameterProposal {
                committee_digest: ledger.epoch().epoch_identity().committee_digest,
                slash_amount: Some(Amount(rng.random_range(30..220))),
                eviction_miss_count: Some(rng.random_range(0..4)),
                provider_extent_limit: Some(rng.random_range(0..3)),
            }),
            0 => build_authority(rng.random_range(0..4), &[1, 2, rng.random_range(2..5)]),
            1 => {
                let key = &market_keys[usize::from(rng.random_ratio(3, 4))];
                AuthorityAction::RotateMarketKey { public_key: key.public_key() }
            }
            _ => {
                let totals = [(); 2].map(|()| WithdrawnTotal {
                    provider: ProviderId(rng.random_range(0..=status.provider_count)),
                    withdrawn_total: Amount(rng.random_range(0..900)),
                });
                AuthorityAction::SetWithdrawnTotal { totals: totals.into() }
            }
        };
        let keys = [1, 1, 2, 3, 4].map(derive_offline_key).into_iter().chain(market_keys);
        let mut keys = Vec::from_iter(keys.filter(|_| rng.random_ratio(4, 5)));
        let validator_seed = SEED.derive_validator_seed(ValidatorId(0));
        keys.extend(is_proposal.then(|| validator_seed.to_signing_key()));
        drop(ledger);
        self.harness.build_authority_operation(action, &keys)
    }

    fn generate_provider_operation(&mut self, provider: ProviderId, offset: u64) -> SubmissionBody {
        let (rng, ledger) = (&mut self.rng, self.harness.read_ledger());
        let owed = ledger.iter_owed_slots(provider, SlotId(0)).map(|info| info.slot);
        let mut slots = Vec::from_iter(owed.filter(|_| rng.random_ratio(1, 3)));
        if rng.random_ratio(1, 8) {
            slots.push(SlotId(rng.random_range(0..22)));
        }
        let slots = rng.random_ratio(5, 6).then_some(slots);
        let operation = match rng.random_range(0..10) {
            0..2 => ProviderAction::ScheduleRelease { slots },
            2..4 => ProviderAction::CancelRelease { slots },
            4..8 => {
                let amounts = [0, rng.random_range(1..400), u64::MAX, u64::MAX];
                ProviderAction::RequestWithdrawal { amount: Amount(*amounts.choose(rng).unwrap()) }
            }
            _ => ProviderAction::ScheduleMaintenance { round_count: rng.random_range(0..40) },
        };
        let account = ledger.get_provider(provider).unwrap();
        let expiry_period = account.period.saturating_sub(rng.random_ratio(1, 20).into());
        let sequence = account.next_sequence + offset;
        SubmissionBody::Provider(ProviderOperation { provider, sequence, expiry_period, operation })
    }
}

/// What a payment leaves covers every later slash for that period and the earlier ones, however
/// long certificates and deadlines are delayed.
#[test]
fn withdrawal_never_causes_a_shortfall() {
    let (mut missed_proof_count, mut missed_challenge_count) = (0, 0);
    for seed in 0..3 * SEED_COUNT {
        let mut history = History { sets_totals: false, ..History::new(seed) };
        let (mut totals, mut payments) = (std::collections::BTreeMap::new(), Vec::new());
        for _ in 0..COMMIT_COUNT {
            history.commit_next_round();
            let status = history.harness.get_status();
            for provider in (0..status.provider_count).map(ProviderId) {
                let account = history.harness.read_ledger().get_provider(provider).unwrap();
                let total = account.lifecycle.withdrawn_total;
                if totals.insert(provider, total).unwrap_or_default() < total {
                    payments.push((account, status.slash_count));
                }
            }
        }
        let slash_amount = history.harness.chain.genesis_epoch().parameters().slash_amount;
        for (account, first_sequence) in payments {
            let mut slashes =
                Vec::from_iter(history.harness.records.iter().flat_map(|it| &it.slashes));
            slashes.retain(|slash| {
                slash.provider == account.provider
                    && slash.sequence >= first_sequence
                    && slash.period <= account.period
            });
            let due_amount = slash_amount * slashes.len() as u64;
            assert!(account.collateral >= due_amount, "seed {seed}: {account:?}, {slashes:?}");
            if account.collateral == due_amount {
                for slash in slashes.iter().filter(|slash| slash.period < account.period) {
                    missed_proof_count += u32::from(slash.challenge.is_none());
                    missed_challenge_count += u32::from(slash.challenge.is_some());
                }
            }
        }
    }
    assert!(
        missed_proof_count > 5 && missed_challenge_count > 5,
        "reservations were used up by {missed_proof_count} proofs and {missed_challenge_count} challenges"
    );
}
