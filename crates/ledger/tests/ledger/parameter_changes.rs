//! Obligations that outlast a change of the parameters. Each case also runs in protocol version 5,
//! whose frozen rules give another result, which shows that the case reaches the rule.

use proofledger_ledger::ItemCheck;
use proofledger_types::api::ItemResult;
use proofledger_types::*;

use crate::harness::*;
use crate::keys::derive_key;
use crate::overload::commit_and_restore;

const PROVIDER: ProviderId = ProviderId(0);

/// Returns a chain in period 0, in which a proposal takes effect two periods later. Provider 0 has
/// `collateral` for slots 0 and 2, and a challenge outlasts two periods.
fn start_chain(version: ProtocolVersion, collateral: u64, eviction_miss_count: u32) -> Harness {
    let parameters = Parameters {
        response_window_rounds: 250,
        snapshot_interval_checkpoints: 1,
        exit_notice_periods: Some(0),
        unbonding_periods: Some(1),
        eviction_miss_count,
        ..build_parameters()
    };
    let mut registry = build_registry();
    registry.providers[0].collateral = Amount(collateral);
    let mut harness = Harness::start_version(version, parameters, registry);
    harness.announce_first_period();
    harness
}

impl Harness {
    fn propose_parameters(&mut self, slash_amount: Option<u64>, eviction_miss_count: Option<u32>) {
        let proposal = ParameterProposal {
            committee_digest: self.read_ledger().epoch().epoch_identity().committee_digest,
            slash_amount: slash_amount.map(Amount),
            eviction_miss_count,
            provider_extent_limit: None,
        };
        let validator = ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorId(0)));
        let keys = [derive_key(KeyOwner::Market, 0), validator.signing_key];
        let result = self.commit_authority(AuthorityAction::ProposeParameters(proposal), &keys);
        assert_eq!(result, ItemCheck::Decided(ItemResult::Applied));
    }

    /// Closes `period_count` periods with proofs for `slots`. Each checkpoint's snapshot replaces the
    /// state within a period, and a quorum supports the latest version at its deadline.
    fn run_periods(&mut self, period_count: u32, slots: &[u32]) {
        let last_period = self.get_status().period + period_count;
        while self.get_status().period < last_period {
            let proofs = Vec::from_iter(slots.iter().map(|&slot| self.build_proofs(&[slot])));
            let round = self.get_status().commit_round + 1;
            if round == self.get_status().deadline_round {
                let support = self.build_support_payload(LATEST_PROTOCOL_VERSION, &[]);
                self.commit_payloads(round, &[support]);
            } else {
                commit_and_restore(self, round, &proofs);
            }
            if self.executor.get_next_epoch().is_some() {
                self.start_next_epoch();
            }
        }
    }

    fn challenge_slots(&mut self, slots: &[u32]) {
        let round = self.get_status().commit_round + 1;
        let bodies = Vec::from_iter(slots.iter().map(|&slot| build_challenge(slot, 0, round + 9)));
        assert_eq!(self.file_challenges(round, &bodies), slots.len() as u64);
    }

    fn request_all_collateral(&mut self) {
        let account = self.read_ledger().get_provider(PROVIDER).unwrap();
        self.commit_in_next_round(&[SubmissionBody::Provider(ProviderOperation {
            provider: PROVIDER,
            sequence: account.next_sequence,
            expiry_period: account.period,
            operation: ProviderAction::RequestWithdrawal { amount: Amount::MAX },
        })]);
    }

    /// Returns the period and the amount of each slash.
    fn list_slash_amounts(&self) -> Vec<(Period, u64)> {
        let slashes = self.records.iter().flat_map(|record| &record.slashes);
        slashes.map(|slash| (slash.period, slash.amount.0)).collect()
    }

    /// Returns the collateral, the withdrawn total and the debt of provider 0.
    fn get_amounts(&self) -> (u64, u64, u64) {
        let account = self.read_ledger().get_provider(PROVIDER).unwrap();
        (account.collateral.0, account.lifecycle.withdrawn_total.0, account.debt.0)
    }
}

/// The withdrawal is paid when period 2 opens, and `slash_amount` doubles with period 3.
#[test]
fn withdrawal_before_a_raised_slash_amount_causes_no_debt() {
    let run_chain = |version| {
        let mut harness = start_chain(version, 10_000, 0);
        harness.request_all_collateral();
        harness.run_periods(1, &[0, 1, 2]);
        harness.propose_parameters(Some(200), None);
        harness.run_periods(1, &[0, 1, 2]);
        assert_eq!(harness.get_amounts(), (200, 9800, 0));
        harness.challenge_slots(&[0, 2]);
        harness.run_periods(4, &[0, 1, 2]);
        assert_eq!(harness.get_config().parameters.slash_amount, 200);
        (harness.list_slash_amounts(), harness.get_amounts())
    };
    assert_eq!(run_chain(6), (vec![(2, 100); 2], (0, 9800, 0)));
    assert_ne!(run_chain(5), run_chain(6));
}

/// The challenges are of period 1, `slash_amount` falls with period 2, and the withdrawal is paid when
/// period 3 opens.
#[test]
fn withdrawal_after_a_lowered_slash_amount_keeps_back_that_of_each_open_challenge() {
    let run_chain = |version| {
        let mut harness = start_chain(version, 10_000, 0);
        harness.propose_parameters(Some(10), None);
        harness.run_periods(1, &[0, 1, 2]);
        harness.challenge_slots(&[0, 2]);
        harness.request_all_collateral();
        harness.run_periods(4, &[0, 1, 2]);
        (harness.list_slash_amounts(), harness.get_amounts())
    };
    assert_eq!(run_chain(6), (vec![(1, 100); 2], (20, 9780, 0)));
    assert_ne!(run_chain(5), run_chain(6));
}

#[test]
fn challenge_of_version_5_keeps_its_slash_amount_if_that_changes_with_the_upgrade() {
    let mut harness = start_chain(5, 10_000, 0);
    harness.propose_parameters(Some(200), None);
    harness.apply_operations(&[MarketOperation::ScheduleUpgrade {
        protocol_version: 6,
        first_period: 0,
    }]);
    harness.run_periods(1, &[0, 1, 2]);
    harness.challenge_slots(&[0]);
    harness.run_periods(1, &[0, 1]);
    let config = harness.get_config();
    assert_eq!((config.version, config.parameters.slash_amount), (6, Amount(200)));
    harness.run_periods(1, &[0, 2]);
    harness.run_periods(2, &[0, 1, 2]);
    assert_eq!(harness.list_slash_amounts(), [(1, 100), (2, 200), (1, 100)]);
}

/// `eviction_miss_count` is 0 in periods 2 and 3, and otherwise 2. Slot 0 misses periods 1 and 4.
#[test]
fn misses_before_periods_without_evictions_do_not_count_after_them() {
    let start_period_5 = |version| {
        let mut harness = start_chain(version, 10_000, 2);
        harness.propose_parameters(None, Some(0));
        harness.run_periods(1, &[0, 1, 2]);
        harness.run_periods(1, &[1, 2]);
        harness.propose_parameters(None, Some(2));
        harness.run_periods(2, &[0, 1, 2]);
        assert_eq!(harness.get_config().parameters.eviction_miss_count, 2);
        harness.run_periods(1, &[1, 2]);
        harness
    };
    let get_owner = |harness: &Harness| harness.read_ledger().get_slot(SlotId(0)).unwrap().provider;
    let mut harness = start_period_5(6);
    assert_eq!(get_owner(&harness), Some(PROVIDER));
    assert_ne!(get_owner(&start_period_5(5)), get_owner(&harness));
    harness.run_periods(1, &[1, 2]);
    assert_eq!(get_owner(&harness), None, "two consecutive misses must still evict");
}
