//! Provider operations: releases, withdrawals and maintenance.

use proofledger_ledger::{ItemCheck, RestartTerms};
use proofledger_types::ProviderAction::*;
use proofledger_types::api::{ProviderAccount, Rejection};
use proofledger_types::*;

use crate::harness::*;
use crate::keys::{APPLIED, PROVIDER, derive_key, reject};
use crate::market::{build_move, list_owners};

const EVERYTHING: ProviderAction = RequestWithdrawal { amount: Amount::MAX };
const ALL_SLOTS: ProviderAction = ScheduleRelease { slots: None };

fn list_slots(slots: &[u32]) -> Option<Vec<SlotId>> {
    Some(slots.iter().copied().map(SlotId).collect())
}

impl Harness {
    /// Provider 0 has `collateral` for slots 0 and 2, and a slash takes 100. What it requests in
    /// period 0 is released when period 2 opens, and paid when period 3 opens.
    fn start_exit(collateral: u64) -> Self {
        let (exit_notice_periods, unbonding_periods) = (Some(1), Some(2));
        let parameters =
            Parameters { exit_notice_periods, unbonding_periods, ..build_parameters() };
        let mut registry = build_registry();
        registry.providers[0].collateral = Amount(collateral);
        let mut harness = Self::new(parameters, registry);
        harness.announce_first_period();
        harness
    }

    fn get_account(&self) -> ProviderAccount {
        self.read_ledger().get_provider(ProviderId(0)).unwrap()
    }

    /// Returns the collateral and the `withdrawn_total` of provider 0.
    fn get_balances(&self) -> (u64, u64) {
        let account = self.get_account();
        (account.collateral.0, account.lifecycle.withdrawn_total.0)
    }

    /// Returns the next operation of provider 0.
    fn build_action(&self, operation: ProviderAction) -> SubmissionBody {
        let ProviderAccount { provider, next_sequence: sequence, period, .. } = self.get_account();
        let expiry_period = period + 1;
        SubmissionBody::Provider(ProviderOperation { provider, sequence, expiry_period, operation })
    }

    fn commit_action(&mut self, operation: ProviderAction) -> ItemCheck {
        let body = self.build_action(operation);
        self.commit_in_next_round(std::slice::from_ref(&body));
        self.check_item(&body)
    }

    #[track_caller]
    fn apply_actions(&mut self, operations: impl IntoIterator<Item = ProviderAction>) {
        for operation in operations {
            assert_eq!(self.commit_action(operation), APPLIED);
        }
    }

    /// Closes `period_count` periods with a proof for every owed slot.
    fn prove_periods(&mut self, period_count: u32) {
        for _ in 0..period_count {
            let owners = (0..).zip(list_owners(self));
            let slots = Vec::from_iter(owners.filter_map(|(slot, owner)| owner.and(Some(slot))));
            self.prove_and_settle(&slots);
        }
    }

    fn set_withdrawn_total(&mut self, total: u64) {
        let totals =
            vec![WithdrawnTotal { provider: ProviderId(0), withdrawn_total: Amount(total) }];
        let keys = [derive_key(KeyOwner::Market, 0)];
        let result = self.commit_authority(AuthorityAction::SetWithdrawnTotal { totals }, &keys);
        assert_eq!(result, APPLIED);
    }
}

#[test]
fn honest_exit_returns_all_collateral() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions([EVERYTHING, ALL_SLOTS]);
    let lifecycle = harness.get_account().lifecycle;
    let summary = ReleaseSummary { slot_count: 2, first_period: 2, last_period: 2 };
    assert_eq!((lifecycle.releases, lifecycle.withdrawal.unwrap().period), (Some(summary), 3));

    harness.prove_periods(1);
    let info = harness.read_ledger().get_slot(SlotId(0)).unwrap();
    let expected = (Some(ProviderId(0)), None, Some(2));
    assert_eq!((info.provider, info.next_provider, info.release_period), expected);
    harness.prove_periods(1);
    assert_eq!(list_owners(&harness), [None, Some(1), None]);
    assert_eq!((harness.get_offer(0), harness.get_balances()), (None, (1050, 0)));
    harness.prove_periods(1);
    assert_eq!(harness.get_balances(), (0, 1050));
    let expected = ProviderLifecycle { withdrawn_total: Amount(1050), ..Default::default() };
    assert_eq!((harness.get_account().lifecycle, harness.list_slashes()), (expected, vec![]));
}

#[test]
fn partial_withdrawal_releases_no_slot() {
    for (amount, expected) in [(300, (750, 300)), (u64::MAX, (200, 850))] {
        let mut harness = Harness::start_exit(1050);
        harness.apply_actions([RequestWithdrawal { amount: Amount(amount) }]);
        harness.prove_periods(5);
        assert_eq!(harness.get_balances(), expected);
        assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0)]);
    }
}

#[test]
fn slots_owe_everything_until_their_notice_ends() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions([EVERYTHING, ALL_SLOTS]);
    (0..3).for_each(|_| harness.prove_and_settle(&[1]));
    assert_eq!(harness.list_slashes(), [(0, 0, 0), (2, 0, 0), (0, 1, 0), (2, 1, 0)]);
    assert_eq!(harness.get_balances(), (0, 650));
}

#[test]
fn withdrawal_reserves_for_the_last_miss_and_for_an_open_challenge() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions([EVERYTHING]);
    harness.prove_periods(1);
    harness.apply_actions([ALL_SLOTS]);
    harness.prove_periods(1);
    // Both slots are challenged, slot 0 twice, in the commit that closes period 2. Slot 2 has no proof.
    let round = harness.get_status().deadline_round;
    let challenges =
        [(0, 0), (0, 1), (2, 0)].map(|(slot, nonce)| build_challenge(slot, nonce, round));
    let proofs = [harness.build_proofs(&[0]), harness.build_proofs(&[1])];
    harness.commit_bodies(round, &[&challenges[..], &proofs].concat());
    assert_eq!((harness.get_account().owed_count, harness.get_balances()), (0, (200, 850)));

    harness.certify_each_round(round + 70);
    assert_eq!(harness.list_slashes(), [(2, 2, 0), (0, 2, 0)]);
    assert_eq!((harness.get_balances(), harness.get_account().debt), ((0, 850), Amount(0)));
}

#[test]
fn requested_amount_covers_no_acceptance() {
    let mut harness = Harness::start_exit(300);
    harness.apply_operations(&[build_move(1, 0)]);
    harness.accept_offers(&[1]);
    harness.apply_actions([RequestWithdrawal { amount: Amount(1) }]);
    harness.prove_periods(1);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0)]);
    harness.assert_rejected(&harness.build_acceptance(1), Rejection::InsufficientCollateral);

    harness.apply_actions([RequestWithdrawal { amount: Amount(0) }]);
    harness.accept_offers(&[1]);
    harness.prove_periods(3);
    assert_eq!((list_owners(&harness), harness.get_balances()), (vec![Some(0); 3], (300, 0)));
}

#[test]
fn new_request_starts_the_delay_again_but_a_repeated_notice_does_not() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions([EVERYTHING, ScheduleRelease { slots: list_slots(&[2]) }]);
    harness.prove_periods(1);
    harness.apply_actions([EVERYTHING, ALL_SLOTS]);
    let lifecycle = harness.get_account().lifecycle;
    let summary = ReleaseSummary { slot_count: 2, first_period: 2, last_period: 3 };
    assert_eq!((lifecycle.releases, lifecycle.withdrawal.unwrap().period), (Some(summary), 4));
}

#[test]
fn cancellation_or_a_change_of_owner_ends_a_notice() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions([ALL_SLOTS, CancelRelease { slots: list_slots(&[2, 1]) }]);
    harness.apply_operations(&[build_move(0, 1)]);
    harness.accept_offers(&[0]);
    harness.prove_periods(1);
    assert_eq!(harness.get_account().lifecycle.releases, None);
    harness.prove_periods(2);
    assert_eq!(list_owners(&harness), [Some(1), Some(1), Some(0)]);
}

#[test]
fn uncovered_slot_with_a_notice_is_not_offered_again() {
    let mut harness = Harness::start_exit(200);
    harness.apply_actions([ScheduleRelease { slots: list_slots(&[2]) }]);
    harness.prove_and_settle(&[1]);
    assert_eq!(list_owners(&harness), [None, Some(1), None]);
    assert_eq!([0, 2].map(|slot| harness.get_offer(slot).is_some()), [true, false]);
}

#[test]
fn provider_cannot_release_the_slot_of_another() {
    let mut harness = Harness::start_exit(1050);
    for (slots, reason, sequence) in [
        (vec![], Rejection::InvalidProofCount, 0),
        (vec![0; MAX_RELEASED_SLOTS + 1], Rejection::InvalidProofCount, 0),
        (vec![0, 1], Rejection::WrongProvider, 1),
        (vec![u32::MAX], Rejection::WrongProvider, 2),
    ] {
        let result = harness.commit_action(ScheduleRelease { slots: list_slots(&slots) });
        assert_eq!((result, harness.get_account().next_sequence), (reject(reason), sequence));
    }
    assert_eq!(harness.get_account().lifecycle.releases, None);
}

#[test]
fn provider_has_16_operations_per_period_under_its_current_key() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions(vec![CancelRelease { slots: None }; 16]);
    let body = harness.build_action(EVERYTHING);
    assert_eq!(harness.commit_action(EVERYTHING), reject(Rejection::TooManyOperations));
    harness.prove_periods(1);

    let rotation = harness.build_operations(&[harness.build_rotation(PROVIDER, 1)]);
    harness.commit_in_next_round(&[rotation[0].clone(), body.clone()]);
    assert_eq!(harness.get_account().next_sequence, 16);
    harness.commit_in_next_round(&[body.clone(), body.clone()]);
    assert_eq!((harness.check_item(&body), harness.get_account().next_sequence), (APPLIED, 17));
}

#[test]
fn paid_withdrawal_is_restored_after_recover() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions([RequestWithdrawal { amount: Amount(800) }]);
    harness.prove_periods(2);
    // The abandoned history paid 800 when period 3 opened.
    let abandoned = harness.build_action(ALL_SLOTS);
    harness.restart(RestartKind::Recovery, 0);
    harness.assert_rejected(&abandoned, Rejection::SequenceUsed);
    assert_eq!(harness.read_ledger().get_authority_status().next_sequence, 1 << 32);
    harness.certify_each_round(harness.get_status().commit_round + 2);
    harness.apply_actions([RequestWithdrawal { amount: Amount(0) }]);

    for total in [800, 700] {
        harness.set_withdrawn_total(total);
    }
    harness.prove_periods(1);
    assert_eq!(harness.get_balances(), (250, 800));
    harness.apply_actions([EVERYTHING]);
    harness.set_withdrawn_total(800);
    harness.prove_periods(3);
    assert_eq!(harness.get_balances(), (200, 850), "a repetition cancels no later request");
}

#[test]
fn total_beyond_the_collateral_becomes_debt_and_never_overflows() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions([EVERYTHING]);
    harness.set_withdrawn_total(1100);
    harness.prove_periods(1);
    let account = harness.get_account();
    assert_eq!((harness.get_balances(), account.debt), ((0, 1100), Amount(50)));
    assert_eq!((account.owed_count, account.lifecycle.withdrawal), (0, None));

    let amount = Amount::MAX;
    harness.apply_operations(&[MarketOperation::AddCollateral { provider: ProviderId(0), amount }]);
    harness.apply_actions([EVERYTHING]);
    harness.prove_periods(3);
    assert_eq!(harness.get_balances(), (1100, u64::MAX));
}

/// The abandoned history may have reached the next period, in which the provider deleted the file.
#[test]
fn recovery_waives_a_slot_whose_notice_is_about_to_end() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions([ScheduleRelease { slots: list_slots(&[2]) }]);
    harness.prove_periods(1);
    let terms = RestartTerms { grace_rounds: 0, may_have_lost_period: true };
    harness.restart_with_terms(RestartKind::Recovery, terms);
    harness.certify_each_round(harness.get_status().commit_round + 2);
    harness.prove_and_settle(&[1]);
    assert_eq!(harness.list_slashes(), [(0, 1, 0)]);
}

#[test]
fn maintenance_prevents_only_the_challenges_of_its_interval() {
    let mut harness = Harness::start_exit(1050);
    harness.apply_actions([ScheduleMaintenance { round_count: 10 }]);
    let expected = Maintenance { start_round: Round(63), end_round: Round(73) };
    assert_eq!(harness.get_account().lifecycle.maintenance, Some(expected));
    for (round, slot, filed_count) in [(62, 0, 1), (63, 0, 0), (64, 1, 1), (72, 2, 0), (73, 0, 1)] {
        let challenge = build_challenge(slot, round, Round(80));
        assert_eq!(harness.file_challenges(Round(round), &[challenge]), filed_count, "{round}");
        if round == 63 {
            let challenge = build_challenge(0, 0, Round(80));
            harness.assert_rejected(&challenge, Rejection::ProviderInMaintenance);
        }
    }
    assert_eq!(harness.read_ledger().get_customer(CustomerId(0)).unwrap().filed_count, 3);
}

#[test]
fn maintenance_excuses_no_proof_or_filed_challenge() {
    let mut harness = Harness::start_exit(1050);
    // A customer signs this before the provider's operation, and it is ordered as late as possible.
    let challenge = build_challenge(0, 0, Round(62));
    harness.apply_actions([ScheduleMaintenance { round_count: 100 }]);
    harness.commit_in_next_round(&[harness.build_proofs(&[0]), harness.build_proofs(&[1])]);
    assert_eq!(harness.file_challenges(Round(62), &[challenge]), 1);
    harness.certify_each_round(Round(150));
    assert_eq!(
        (harness.list_missed_challenges().len(), harness.list_missing_slots(0)),
        (1, vec![2])
    );
    assert_eq!(harness.get_balances(), (850, 0));
}

#[test]
fn maintenance_is_limited_to_one_period_in_24() {
    let mut harness = Harness::start_exit(1050);
    let invalid = reject(Rejection::InvalidMaintenance);
    for round_count in [0, 101, u64::MAX] {
        assert_eq!(harness.commit_action(ScheduleMaintenance { round_count }), invalid);
    }
    harness.apply_actions([ScheduleMaintenance { round_count: 100 }]);
    harness.commit_bodies(harness.get_status().commit_round + 2398, &[]);
    assert_eq!(harness.commit_action(ScheduleMaintenance { round_count: 1 }), invalid);
    harness.apply_actions([ScheduleMaintenance { round_count: 1 }]);
}

#[test]
fn events_record_each_operation_release_and_withdrawal() {
    let mut harness = Harness::start_exit(1050);
    harness.commit_action(ScheduleRelease { slots: list_slots(&[2, 1]) });
    harness.apply_actions([ScheduleRelease { slots: list_slots(&[2, 0, 2]) }]);
    harness.apply_actions([CancelRelease { slots: list_slots(&[0, 1, 7]) }, EVERYTHING]);
    harness.prove_periods(3);
    harness.set_withdrawn_total(1100);
    harness.prove_periods(1);

    let provider = ProviderId(0);
    let log_operation = |sequence, signed, rejection| {
        EventBody::Operation(Box::new(OperationEvent { sequence, signed, rejection }))
    };
    let log_action = |sequence, operation, rejection| {
        log_operation(
            sequence,
            SignedOperation::Provider { provider, key_index: 0, operation },
            rejection,
        )
    };
    let log_release = |slot, reason| {
        let (slot, previous_provider) = (SlotId(slot), Some(provider));
        let (customer, previous_customer) = (None, None);
        EventBody::SlotChanged(SlotChange {
            slot,
            provider: None,
            customer,
            previous_provider,
            previous_customer,
            reason,
        })
    };
    let log_withdrawal = |amounts: [u64; 3]| {
        let [amount, withdrawn_total, added_debt] = amounts.map(Amount);
        EventBody::Withdrawal { provider, amount, withdrawn_total, added_debt }
    };
    let totals = vec![WithdrawnTotal { provider, withdrawn_total: Amount(1100) }];
    let (signers, operation) = (
        vec![harness.chain.genesis().market_public_key],
        AuthorityAction::SetWithdrawnTotal { totals },
    );
    let expected = [
        (
            0,
            log_action(
                0,
                ScheduleRelease { slots: list_slots(&[]) },
                Some(Rejection::WrongProvider),
            ),
        ),
        (0, log_action(1, ScheduleRelease { slots: list_slots(&[0, 2]) }, None)),
        (0, log_action(2, CancelRelease { slots: list_slots(&[0]) }, None)),
        (0, log_action(3, EVERYTHING, None)),
        (2, log_release(2, SlotChangeReason::NoticeEnded)),
        (3, log_withdrawal([950, 950, 0])),
        (3, log_operation(0, SignedOperation::Authority { signers, operation }, None)),
        (4, log_withdrawal([150, 1100, 50])),
        (4, log_release(0, SlotChangeReason::InsufficientCollateral)),
    ];
    let events = harness.records.iter().flat_map(|record| &record.events);
    assert_eq!(Vec::from_iter(events.map(|event| (event.period, event.body.clone()))), expected);
}

#[test]
fn set_url_replaces_the_url_and_an_invalid_one_uses_no_sequence() {
    let mut harness = Harness::new(build_parameters(), build_registry());
    let longest = format!("https://{}", "a".repeat(292));
    for url in [Some("http://192.0.2.1:8080/files"), None, Some(&longest)] {
        let url = url.map(String::from);
        harness.apply_actions([SetUrl { url: url.clone() }]);
        assert_eq!(harness.get_account().url, url);
    }
    let too_long = format!("{longest}a");
    for url in ["", "http://", "ftp://a", "a:80", "http://a b", "http://\u{1b}[2J", &too_long] {
        let check = harness.commit_action(SetUrl { url: Some(url.into()) });
        assert_eq!(check, ItemCheck::from_rejection(Rejection::InvalidUrl), "{url:?}");
    }
    let account = harness.get_account();
    assert_eq!((account.url, account.next_sequence), (Some(longest), 3));
}
