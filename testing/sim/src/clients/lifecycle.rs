//! Key rotations, refunds, and the operations of the authority and of the providers.

use proofledger_types::*;
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Clients;
use crate::checker::ReferenceLedger;

/// No run lasts this many periods, so a planned operation never expires.
const LIFETIME_PERIODS: Period = 1000;
/// A signer stops rotating at this index, before its list is full.
const MAX_KEY_INDEX: KeyIndex = 20;

fn derive_offline_keys() -> [SigningKey; 3] {
    [1, 2, 3].map(|byte| SigningKey::from_seed(&[byte; 32]))
}

impl Clients {
    fn derive_key(&self, owner: KeyOwner, key_index: KeyIndex) -> SigningKey {
        self.seed.derive_key_seed(owner, key_index).to_signing_key()
    }

    /// Returns every key that may belong to the authority in `ledger`.
    pub(super) fn derive_authority_keys(&self, ledger: &ReferenceLedger) -> Vec<SigningKey> {
        let key_index = ledger.lifecycle.get_key_index(KeyOwner::Market);
        derive_offline_keys()
            .into_iter()
            .chain([self.derive_key(KeyOwner::Market, key_index)])
            .collect()
    }

    /// Signs `submission` again if its key is replaced in `ledger`, which lags behind the validators.
    pub(super) fn renew_signature(&self, submission: &mut Submission, ledger: &ReferenceLedger) {
        if let Some(owner) = submission.body.get_key_owner()
            && let key_index @ 1.. = ledger.lifecycle.get_key_index(owner)
        {
            let key = self.derive_key(owner, key_index);
            *submission = submission.body.clone().sign(&self.chain, &key);
        }
    }

    pub(super) fn plan_lifecycle_operations(&mut self, ledger: &ReferenceLedger) {
        let providers = (0..ledger.count_providers()).map(ProviderId);
        let provider = providers.filter(|&it| !self.load.uses_sdk(it)).choose(&mut self.random);
        let sequence = ledger.market_sequence;
        let build_body = |operation| SubmissionBody::Market { sequence, operation };
        let body = match self.random.random_range(0..16) {
            0..2 => self.draw_rotation(ledger, provider).map(build_body),
            2 => self.draw_refund(ledger).map(build_body),
            3..5 => Some(self.draw_authority_operation(ledger, provider)),
            5..11 => provider.map(|provider| self.draw_provider_operation(ledger, provider)),
            _ => None,
        };
        if let Some(body) = body {
            self.add_task(self.round, body, 2, Vec::new());
        }
    }

    fn draw_rotation(
        &mut self,
        ledger: &ReferenceLedger,
        provider: Option<ProviderId>,
    ) -> Option<MarketOperation> {
        let customer = CustomerId(self.random.random_range(0..self.load.customer_count));
        let provider = provider.filter(|_| self.random.random_bool(0.7));
        let account = provider.map_or(Account::Customer(customer), Account::Provider);
        let key_index = ledger.lifecycle.get_key_index(KeyOwner::Account(account)) + 1;
        let [current_key, new_key] = [key_index - 1, key_index]
            .map(|index| self.derive_key(KeyOwner::Account(account), index));
        let rotation =
            KeyRotation::sign(self.chain.identity(), account, key_index, &current_key, &new_key);
        (key_index <= MAX_KEY_INDEX).then(|| MarketOperation::RotateKey(Box::new(rotation)))
    }

    fn draw_refund(&mut self, ledger: &ReferenceLedger) -> Option<MarketOperation> {
        let &Slash { sequence: slash_sequence, provider, amount, .. } =
            ledger.iter_unrefunded_slashes().choose(&mut self.random)?;
        Some(MarketOperation::RefundSlash { slash_sequence, provider, amount, reason: "x".into() })
    }

    /// Like a provider, the authority repeats an operation until its sequence is used. A restart
    /// would otherwise have to select among them.
    fn draw_authority_operation(
        &mut self,
        ledger: &ReferenceLedger,
        provider: Option<ProviderId>,
    ) -> SubmissionBody {
        let key_index = ledger.lifecycle.get_key_index(KeyOwner::Market);
        let market_keys =
            [0, 1].map(|offset| self.derive_key(KeyOwner::Market, key_index + offset));
        let operation = match (self.random.random_range(0..4), provider) {
            _ if self.load.changes_parameters && ledger.accepts_parameters() => {
                AuthorityAction::ProposeParameters(self.draw_parameters(ledger))
            }
            (0, _) if key_index < MAX_KEY_INDEX => {
                AuthorityAction::RotateMarketKey { public_key: market_keys[1].public_key() }
            }
            (1 | 2, Some(provider)) => {
                let (collateral, lifecycle) = ledger.list_balances()[provider.to_usize()];
                let withdrawn_total =
                    lifecycle.withdrawn_total + collateral / 2 * self.random.random_range(0..4);
                let totals = vec![WithdrawnTotal { provider, withdrawn_total }];
                AuthorityAction::SetWithdrawnTotal { totals }
            }
            _ => AuthorityAction::SetAuthority(Authority {
                threshold: self.random.random_range(1..=3),
                public_keys: derive_offline_keys().map(|key| key.public_key()).into(),
            }),
        };
        let (sequence, expiry_period) =
            (ledger.lifecycle.authority_sequence, ledger.period + LIFETIME_PERIODS);
        let committee_digest = ledger.epoch.epoch_identity().committee_digest;
        self.authority_actions.retain(|_, (planned, _)| {
            planned.get_approving_committee().is_none_or(|digest| digest == committee_digest)
        });
        let operation =
            self.authority_actions.entry(sequence).or_insert((operation, expiry_period));
        let (operation, expiry_period) = operation.clone();
        let mut signed =
            AuthorityOperation { sequence, expiry_period, operation, signatures: Vec::new() };
        for key in market_keys.into_iter().chain(derive_offline_keys()) {
            if self.random.random_bool(0.9) {
                signed.add_signature(self.chain.identity(), &key);
            }
        }
        if signed.operation.get_approving_committee().is_some() {
            for id in ledger.epoch.roster().iter_validators() {
                let key = self.seed.derive_validator_seed(id).to_signing_key();
                signed.add_signature(self.chain.identity(), &key);
            }
        }
        SubmissionBody::Authority(Box::new(signed))
    }

    /// Draws a valid proposal, which raises or lowers each parameter that can change.
    fn draw_parameters(&mut self, ledger: &ReferenceLedger) -> ParameterProposal {
        let (random, current) = (&mut self.random, &ledger.epoch.descriptor().parameters);
        let amounts = [current.slash_amount / 2 + Amount(1), current.slash_amount * 2];
        ParameterProposal {
            committee_digest: ledger.epoch.epoch_identity().committee_digest,
            slash_amount: amounts.into_iter().choose(random),
            eviction_miss_count: (0..4)
                .filter(|&it| it != current.eviction_miss_count)
                .choose(random),
            provider_extent_limit: current
                .provider_extent_limit
                .and([0, 1, 4, 9].into_iter().choose(random)),
        }
    }

    fn draw_provider_operation(
        &mut self,
        ledger: &ReferenceLedger,
        provider: ProviderId,
    ) -> SubmissionBody {
        let (random, parameters) = (&mut self.random, ledger.epoch.parameters());
        let owed = ledger.iter_owed_slots().filter(|owed| owed.1 == provider);
        let slots = owed.map(|owed| owed.0).sample(random, 3);
        let slots = (!slots.is_empty() && random.random_bool(0.9)).then_some(slots);
        let has_request = ledger.list_balances()[provider.to_usize()].1.withdrawal.is_some();
        let operation = match random.random_range(0..8) {
            // A new request would postpone the pending one.
            kind @ 0..4 if !has_request || kind == 0 && random.random_bool(0.2) => {
                let amounts = [Amount(0), parameters.slash_amount, Amount::MAX, Amount::MAX];
                ProviderAction::RequestWithdrawal { amount: amounts[random.random_range(0..4)] }
            }
            0..2 => ProviderAction::CancelRelease { slots },
            2..7 => ProviderAction::ScheduleRelease { slots },
            _ => ProviderAction::ScheduleMaintenance {
                round_count: random.random_range(1..2 * parameters.period_rounds),
            },
        };
        let (sequence, expiry_period) =
            (ledger.lifecycle.get_next_sequence(provider), ledger.period + LIFETIME_PERIODS);
        let signed = ProviderOperation { provider, sequence, expiry_period, operation };
        let planned = self.provider_operations.entry((provider, sequence)).or_insert(signed);
        SubmissionBody::Provider(planned.clone())
    }
}
