//! Late announcements. The harness's period has 100 rounds, so its proof window has 68.

use proofledger_ledger::ItemCheck;
use proofledger_types::*;

use crate::harness::*;
use crate::seeds::upgrade_from_version_1;

#[test]
fn announcement_leaves_a_whole_proof_window_and_later_deadlines_move_with_it() {
    for (announcement_round, deadline_round) in [(132, 200), (133, 201), (200, 268), (999, 1067)] {
        let (mut harness, deadline_round) = (Harness::start_announced(), Round(deadline_round));
        harness.commit_bodies(Round(100), &[]);
        // Checkpoint 9 precedes the opening of period 1, so it announces nothing.
        harness.commit_certificate(Round(101), CheckpointIndex(9));
        harness.commit_certificate(Round(announcement_round), CheckpointIndex(10));
        harness.commit_bodies(deadline_round - 1, &[]);
        let proof = harness.build_proofs(&[1]);
        assert_eq!(harness.check_item(&proof), ItemCheck::Admissible { deadline_round });
        harness.settle_period(&[proof]);

        let closing = &harness.find_closing_record(1).checkpoint;
        assert_eq!(closing.round, deadline_round);
        assert_eq!(closing.get_deadline_round(&build_parameters()), deadline_round + 100);
        assert_eq!(harness.get_status().postponed_rounds, deadline_round - Round(200));
        assert_eq!(harness.list_missing_slots(1), [0, 2]);
    }
}

#[test]
fn unannounced_period_stays_open_and_accepts_proofs() {
    let mut harness = Harness::start_announced();
    for round in [310, 311, 900].map(Round) {
        harness.commit_bodies(round, &[]);
        let checkpoint = &harness.records.last().unwrap().checkpoint;
        assert_eq!(checkpoint.period, 1);
        let certified_deadline = checkpoint.get_deadline_round(&build_parameters());
        assert_eq!(certified_deadline, checkpoint.commit_round + 68);
        let expected = ItemCheck::Admissible { deadline_round: round + 68 };
        assert_eq!(harness.check_item(&harness.build_proofs(&[1])), expected);
    }
}

#[test]
fn period_0_waits_for_the_first_certificate() {
    let mut harness = Harness::default();
    harness.commit_each_round(Round(150));
    harness.commit_certificate(Round(151), CheckpointIndex(1));
    let status = harness.get_status();
    assert_eq!((status.period, status.deadline_round), (0, Round(151 + 68)));
    harness.settle_period(&[harness.build_proofs(&[1])]);
    assert_eq!(harness.list_missing_slots(0), [0, 2]);
}

#[test]
fn first_period_after_an_upgrade_is_owed_even_if_version_1_closes_after_its_deadline() {
    let mut harness = upgrade_from_version_1(Round(199), Round(350));
    harness.commit_bodies(Round(351), &[harness.build_proofs(&[1])]);
    assert_eq!(harness.get_status().deadline_round, 351 + 68);
    harness.commit_bodies(Round(351 + 68), &[]);
    assert_eq!(harness.list_missing_slots(2), [0, 2]);
}
