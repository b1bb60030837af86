//! The state that `migrate` and `recover` hand over, from every protocol version.

use proofledger_ledger::{ItemCheck, RestartTerms, Shortfall};
use proofledger_types::RestartKind::{Migration, Recovery};
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::*;

use crate::harness::*;
use crate::market::{build_assignment, build_move, list_owners};
use crate::seeds::upgrade_from_version_1;

const APPLIED: ItemCheck = ItemCheck::Decided(ItemResult::Applied);

impl Harness {
    /// Closes the epoch for a restart, and continues from its snapshot as a validator does.
    pub fn restart(&mut self, kind: RestartKind, grace_rounds: u64) {
        self.restart_with_terms(kind, RestartTerms { grace_rounds, may_have_lost_period: false });
    }

    pub fn restart_with_terms(&mut self, kind: RestartKind, terms: RestartTerms) {
        let generation = self.chain.latest_epoch().epoch_identity().generation + 1;
        let incarnation =
            Incarnation { generation, incarnation_id: Digest([generation as u8; 32]) };
        let (record, bytes) =
            self.executor.close_for_restart(Restart { kind, incarnation }, terms, &[]);
        record.verify_contents().unwrap();
        let (checkpoint, status) = (&record.checkpoint, self.get_status());
        assert_eq!(checkpoint.closed_period, None);
        assert_eq!(checkpoint.closed_challenge_start, checkpoint.closed_challenge_end);
        self.install_snapshot(checkpoint, &bytes).unwrap();
        assert_eq!(self.get_status(), status);
        self.records.push(record);
        let expected_version = if self.get_config().version == 5 { 5 } else { 6 };
        self.start_next_epoch();
        assert_eq!(self.get_config().version, expected_version);
    }

    fn sign_unordered(&self, body: SubmissionBody, seed: SecretSeed) -> OrderedSubmission {
        body.sign(&self.chain, &seed.to_signing_key()).into()
    }

    fn apply_unordered(&self, submission: &OrderedSubmission) -> bool {
        self.executor.ledger().write().apply_unordered(submission)
    }

    /// Returns a chain 5 rounds before the deadline of period 1. Slot 0 is proved and its
    /// challenge 0 is answered. Challenge 1 of slot 1 is unanswered and about to close.
    fn start_near_deadlines(version: ProtocolVersion) -> Self {
        let mut harness = Self::with_version(version);
        harness.certify_each_round(Round(20));
        harness.commit_in_next_round(&[harness.build_proofs(&[0, 2]), harness.build_proofs(&[1])]);
        while harness.get_status().deadline_round - harness.get_status().commit_round != 30
            || harness.get_status().period == 0
        {
            harness.certify_each_round(harness.get_status().commit_round + 1);
        }
        let round = harness.get_status().commit_round;
        harness.commit_in_next_round(&[0, 1].map(|slot| build_challenge(slot, 0, round + 20)));
        harness.certify_each_round(round + 20);
        harness.commit_in_next_round(&[harness.build_proofs(&[0]), harness.build_response(0)]);
        harness.certify_each_round(round + 25);
        assert_eq!(harness.get_status().closed_challenge_count, 0);
        harness
    }
}

#[test]
fn open_obligations_keep_their_seeds_and_evidence_and_get_whole_windows() {
    for (version, kind) in (1..=LATEST_PROTOCOL_VERSION)
        .flat_map(|version| [(version, Migration), (version, Recovery)])
    {
        let mut harness = Harness::start_near_deadlines(version);
        let (before, late_proof) = (harness.get_status(), harness.build_proofs(&[2]));
        let late_response = harness.build_response(1);
        harness.restart(kind, 0);
        assert_eq!(harness.get_status().period_seed, before.period_seed);

        harness.certify_each_round(before.commit_round + 20);
        assert!(harness.check_item(&late_response).is_admissible(), "version {version}");
        harness.certify_each_round(before.commit_round + 67);
        harness.commit_in_next_round(&[late_proof]);
        harness.certify_each_round(before.commit_round + 100);
        assert_eq!(harness.list_missing_slots(1), [1], "version {version}");
        let missed = harness.list_missed_challenges().into_iter().map(|(id, _)| id);
        assert_eq!(Vec::from_iter(missed), [1], "version {version}");
        assert_eq!(harness.list_slashes(), [(1, 1, 1)], "version {version}");
        assert!(!harness.find_closing_record(1).checkpoint.closed_period.unwrap().is_void);
    }
}

#[test]
fn misses_before_a_restart_are_slashed_once_wherever_it_falls() {
    for (version, round) in (1..=LATEST_PROTOCOL_VERSION)
        .flat_map(|version| (95..135).map(move |round| (version, round)))
    {
        let mut harness = Harness::with_version(version);
        harness.certify_each_round(Round(20));
        harness.commit_in_next_round(&[harness.build_proofs(&[0, 2])]);
        harness.certify_each_round(Round(round));
        harness.restart(Migration, 0);
        harness.certify_each_round(Round(round + 90));
        let mut slashes = harness.list_slashes();
        slashes.retain(|&(_, period, _)| period == 0);
        assert_eq!(slashes, [(1, 0, 1)], "version {version}, round {round}");
    }
}

/// The closing commit of round 350 closes its epoch with the checkpoint of round 200.
#[test]
fn checkpoint_rounds_increase_after_a_restart_that_directly_follows_a_handover() {
    let mut harness = upgrade_from_version_1(Round(199), Round(350));
    let earlier_count = harness.records.len();
    harness.restart(Migration, 0);
    harness.certify_each_round(Round(370));
    let rounds = harness.records[earlier_count..].iter().map(|record| record.checkpoint.round.0);
    assert_eq!(Vec::from_iter(rounds), [350, 360, 370]);
}

#[test]
fn grace_passes_no_deadline_and_files_no_challenge() {
    for ends_early in [false, true] {
        let mut harness = Harness::start_near_deadlines(4);
        let start_round = harness.get_status().commit_round;
        harness.restart(Migration, 400);
        assert_eq!(harness.get_status().grace_end_round, Some(start_round + 400));
        harness.certify_each_round(start_round + 298);
        let challenge = build_challenge(2, 0, start_round + 320);
        harness.assert_rejected(&challenge, Rejection::InGrace);
        assert_eq!(harness.file_challenges(start_round + 299, &[challenge]), 0);
        let end_round = start_round + if ends_early { 300 } else { 400 };
        if ends_early {
            harness.apply_operations(&[MarketOperation::EndGrace]);
        }
        harness.certify_each_round(end_round + 19);
        let status = harness.get_status();
        assert_eq!((status.period, status.closed_challenge_count), (1, 0));
        assert_eq!((status.grace_end_round, status.deadline_round), (None, end_round + 68));
        assert_eq!(
            harness.file_challenges(end_round + 20, &[build_challenge(2, 1, end_round + 30)]),
            1
        );
        harness.certify_each_round(end_round + 90);
        assert_eq!(harness.list_missing_slots(1), [1, 2]);
        assert_eq!(harness.list_missed_challenges()[0].0, 1);
    }
}

#[test]
fn recovery_does_not_shorten_the_grace_of_a_migration() {
    let mut harness = Harness::start_near_deadlines(3);
    let round = harness.get_status().commit_round;
    harness.restart(Migration, 400);
    harness.certify_each_round(round + 50);
    harness.restart(Recovery, 20);
    assert_eq!(harness.get_status().grace_end_round, Some(round + 400));
}

/// Version 3 can publish the next seed early, and an abandoned history can have opened that period.
#[test]
fn seed_of_the_next_period_is_drawn_after_the_restart() {
    let find_next_seed = |has_restart| {
        let mut harness = Harness::with_version(5);
        harness.certify_each_round(Round(99));
        harness.streams.max_settled_round = Some(Round(99));
        harness.certify_each_round(Round(130));
        assert_eq!(harness.get_status().period, 0);
        if has_restart {
            harness.restart(Recovery, 0);
        }
        harness.streams.max_settled_round = None;
        harness.certify_each_round(Round(205));
        harness.find_closing_record(0).checkpoint.period_seed
    };
    assert_ne!(find_next_seed(false), find_next_seed(true));
}

#[test]
fn abandoned_operation_is_not_replayed() {
    let deposit = |amount| MarketOperation::AddCollateral { provider: ProviderId(1), amount };
    let mut harness = Harness::start_announced();
    let kept = harness.build_operations(&[deposit(Amount(1))]);
    harness.commit_in_next_round(&kept);
    let abandoned = harness.build_operations(&[deposit(Amount(20))]);
    let mut confirmed = kept;
    for generation in 1..=2 {
        harness.restart(Recovery, 0);
        assert_eq!(harness.get_status().market_sequence, generation << 32);
        harness.assert_rejected(&abandoned[0], Rejection::SequenceUsed);
        let later = harness.build_operations(&[deposit(Amount(300)), deposit(Amount(4000))]);
        harness.commit_in_next_round(&[&abandoned[..], &later].concat());
        confirmed.extend(later);
        confirmed.iter().for_each(|body| assert_eq!(harness.check_item(body), APPLIED));
    }
    let pending_deposit =
        harness.read_ledger().get_provider(ProviderId(1)).unwrap().pending_deposit;
    assert_eq!(pending_deposit, Amount(8601));
    // By its distance from the next sequence number alone, this would be the first operation.
    let skipped = SubmissionBody::Market { sequence: (2 << 32) - 3, operation: deposit(Amount(1)) };
    harness.assert_rejected(&skipped, Rejection::SequenceUsed);
}

/// The abandoned history may have reached the next period, in which the provider deleted the file.
#[test]
fn slot_that_is_released_before_or_after_a_recovery_is_not_slashed_in_the_reopened_period() {
    let release = [MarketOperation::ReleaseSlot { slot: SlotId(1) }];
    for (kind, is_repeated) in [(Recovery, false), (Recovery, true), (Migration, true)] {
        let mut harness = Harness::start_near_deadlines(5);
        if !is_repeated {
            harness.apply_operations(&release);
        }
        let round = harness.get_status().commit_round;
        let terms = RestartTerms { grace_rounds: 10, may_have_lost_period: kind == Recovery };
        harness.restart_with_terms(kind, terms);
        if is_repeated {
            harness.apply_operations(&release);
        }
        harness.certify_each_round(round + 15);
        let filed_count = harness.file_challenges(round + 16, &[build_challenge(1, 7, round + 20)]);
        assert_eq!(filed_count, u64::from(kind == Migration));
        harness.certify_each_round(round + 100);
        assert_eq!(harness.list_missed_challenges()[0].0, 1);
        let mut slashes = harness.list_slashes();
        slashes.sort_unstable();
        if kind == Migration {
            assert_eq!(slashes, [(1, 1, 1), (2, 1, 0)]);
            continue;
        }
        assert_eq!((slashes, harness.list_missing_slots(1)), (vec![(2, 1, 0)], vec![2]));

        // In the next period, a release waives nothing.
        harness.apply_operations(&[MarketOperation::ReleaseSlot { slot: SlotId(0) }]);
        harness.certify_each_round(round + 200);
        assert_eq!(harness.list_missing_slots(2), [0, 2]);
    }
}

/// The abandoned history may have closed the challenge as answered, and the provider then deleted the file.
#[test]
fn open_challenge_of_a_slot_that_has_left_its_provider_is_not_slashed_after_a_recovery() {
    // The release precedes the base's period, or it is repeated after the restart.
    for (kind, may_have_lost_period, is_repeated, is_waived) in [
        (Recovery, true, true, true),
        (Recovery, true, false, true),
        (Recovery, false, false, true),
        (Recovery, false, true, false),
        (Migration, false, false, false),
    ] {
        let case = format!("{kind:?}, lost: {may_have_lost_period}, repeated: {is_repeated}");
        // The challenges outlast the reopened period.
        let parameters = Parameters { response_window_rounds: 150, ..build_parameters() };
        let mut harness = Harness::new(parameters, build_registry());
        let release = [MarketOperation::ReleaseSlot { slot: SlotId(1) }];
        harness.certify_each_round(Round(80));
        harness.commit_in_next_round(&[harness.build_proofs(&[0, 2]), harness.build_proofs(&[1])]);
        harness.commit_in_next_round(&[0, 1].map(|slot| build_challenge(slot, 0, Round(100))));
        if !is_repeated {
            harness.apply_operations(&release);
        }
        harness.certify_each_round(Round(180));
        assert_eq!(harness.get_status().period, 1);
        harness.restart_with_terms(kind, RestartTerms { grace_rounds: 0, may_have_lost_period });
        if is_repeated {
            harness.apply_operations(&release);
        }
        harness.certify_each_round(Round(290));
        assert_eq!((harness.get_status().period, harness.list_missed_challenges()), (2, vec![]));
        harness.certify_each_round(Round(400));
        assert_eq!(harness.list_missed_challenges().len(), 2, "{case}");
        let slashes = harness.list_slashes();
        assert!(slashes.contains(&(0, 0, 0)), "{case}: the cheater escaped");
        assert_eq!(slashes.contains(&(1, 0, 1)), !is_waived, "{case}");
    }
}

#[test]
fn recovery_that_loses_no_period_slashes_the_miss_of_a_released_slot() {
    for (kind, is_pending) in [(Migration, true), (Recovery, true), (Recovery, false)] {
        let mut harness = Harness::start_near_deadlines(5);
        let release = [MarketOperation::ReleaseSlot { slot: SlotId(1) }];
        if is_pending {
            harness.apply_operations(&release);
        }
        let round = harness.get_status().commit_round;
        harness.restart(kind, 10);
        if !is_pending {
            harness.apply_operations(&release);
        }
        harness.certify_each_round(round + 100);
        assert_eq!(harness.list_missing_slots(1), [1, 2]);
        assert!(harness.list_slashes().contains(&(1, 1, 1)), "the cheater escaped");
    }
}

#[test]
fn waiver_outlasts_a_second_recovery_that_loses_no_period() {
    let mut harness = Harness::start_near_deadlines(5);
    let round = harness.get_status().commit_round;
    let terms = RestartTerms { grace_rounds: 0, may_have_lost_period: true };
    harness.restart_with_terms(Recovery, terms);
    harness.restart(Recovery, 0);
    harness.apply_operations(&[MarketOperation::ReleaseSlot { slot: SlotId(1) }]);
    harness.certify_each_round(round + 100);
    assert_eq!(harness.list_missing_slots(1), [2]);
}

#[test]
fn migration_keeps_the_sequence_numbers_and_their_results() {
    let mut harness = Harness::with_version(4);
    let bodies = harness.build_operations(&[build_move(0, 1), build_move(2, 1)]);
    harness.commit_in_next_round(&bodies[..1]);
    harness.restart(Migration, 0);
    assert_eq!(harness.check_item(&bodies[0]), APPLIED);
    assert!(harness.check_item(&bodies[1]).is_admissible());
}

#[test]
fn pending_assignments_of_version_1_become_offers_and_proofs_stay_counted() {
    let mut registry = SEED.build_registry(2, 1, [0, 1, 0, 0].map(ProviderId));
    registry.providers[0].collateral = Amount(250);
    let mut harness = Harness::start_version(1, build_parameters(), registry);
    let release = |slot| MarketOperation::ReleaseSlot { slot: SlotId(slot) };
    harness.apply_operations(&[
        build_assignment(4, 1),
        build_move(0, 1),
        release(1),
        build_move(1, 0),
        release(2),
        build_move(2, 0),
    ]);
    harness.commit_in_next_round(&[harness.build_proofs(&[0, 2, 3]), harness.build_proofs(&[1])]);
    harness.restart(Migration, 0);
    let shortfall = Shortfall { provider: ProviderId(0), uncovered_slot_count: 1 };
    assert_eq!(harness.read_ledger().list_shortfalls(), [shortfall]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0), Some(0), None]);
    let offers = (0..5).map(|slot| harness.get_offer(slot).map(|offer| offer.provider.0));
    assert_eq!(Vec::from_iter(offers), [Some(1), Some(0), None, None, Some(1)]);

    harness.certify_each_round(Round(120));
    assert_eq!(harness.list_missing_slots(0), [0; 0]);
    assert_eq!(list_owners(&harness), [Some(0), None, Some(0), None, None]);
}

#[test]
fn unordered_submission_counts_only_if_it_is_authentic_and_valid() {
    for version in 1..=LATEST_PROTOCOL_VERSION {
        let harness = Harness::start_near_deadlines(version);
        let [owner, other] = [1, 0].map(|provider| SEED.derive_provider_seed(ProviderId(provider)));
        let customer = SEED.derive_customer_seed(CustomerId(0));
        let challenge = build_challenge(2, 9, harness.get_status().commit_round + 9);
        assert!(!harness.apply_unordered(&harness.sign_unordered(challenge, customer)));
        for body in [harness.build_proofs(&[1]), harness.build_response(1)] {
            for invalid in [
                harness.sign_unordered(body.clone(), other.clone()),
                harness.sign_unordered(forge_evidence(body.clone()), owner.clone()),
                OrderedSubmission::without_signature(body.clone()),
            ] {
                assert!(!harness.apply_unordered(&invalid));
            }
            let valid = harness.sign_unordered(body.clone(), owner.clone());
            assert!(harness.apply_unordered(&valid) && !harness.apply_unordered(&valid));
            assert_eq!(harness.check_item(&body), COUNTED);
        }
    }
}
