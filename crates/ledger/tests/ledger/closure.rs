//! From protocol version 3, a deadline passes only when a quorum has cleared it.

use proofledger_ledger::ItemCheck;
use proofledger_types::api::Rejection;
use proofledger_types::*;

use crate::harness::*;

/// Returns a chain at round 30 whose challenges 0 and 1 are announced with the deadline 50.
pub fn start_with_challenges(parameters: Parameters) -> Harness {
    announce_challenges(Harness::new(parameters, build_registry()))
}

/// Like [`start_with_challenges`], for a `harness` at genesis.
pub fn announce_challenges(mut harness: Harness) -> Harness {
    harness.certify_each_round(Round(4));
    harness.commit_bodies(Round(5), &[0, 1].map(|slot| build_challenge(slot, 0, Round(40))));
    harness.certify_each_round(Round(30));
    let challenge = harness.read_ledger().get_challenge(ChallengeId(1)).unwrap();
    assert_eq!(challenge.deadline_round, Some(Round(50)));
    harness
}

#[test]
fn evidence_counts_until_a_checkpoint_finds_its_deadline_settled() {
    let mut harness = start_with_challenges(build_parameters());
    harness.streams.max_settled_round = Some(Round(49));
    harness.certify_each_round(Round(420));
    let checkpoint = &harness.records.last().unwrap().checkpoint;
    assert_eq!((checkpoint.round, checkpoint.get_closed_round()), (Round(420), Round(49)));
    assert_eq!((checkpoint.period, checkpoint.get_postponed_rounds()), (0, 0));
    let [proof, response] = [harness.build_proofs(&[0]), harness.build_response(0)];
    assert_eq!(harness.check_item(&proof), ItemCheck::Admissible { deadline_round: Round(100) });
    assert_eq!(harness.check_item(&response), ItemCheck::Admissible { deadline_round: Round(50) });

    harness.streams.max_settled_round = None;
    harness.commit_each_round(Round(429));
    let late = [harness.build_proofs(&[2]), harness.build_response(1)];
    harness.commit_bodies(Round(430), &[proof, response]);
    assert_eq!(harness.list_missing_slots(0), [1, 2]);
    assert_eq!(harness.list_missed_challenges(), [(1, Round(430))]);
    late.iter().for_each(|body| harness.assert_rejected(body, Rejection::TooLate));

    let checkpoint = &harness.records.last().unwrap().checkpoint;
    let expected = CheckpointTiming {
        closed_round: Round(430),
        saturated_rounds: 0,
        period_opened_round: Round(430),
        closed_period_deadline: Some(Round(100)),
    };
    assert_eq!(checkpoint.get_timing(), Some(expected));
    assert_eq!(checkpoint.get_deadline_round(&build_parameters()), 530);
}

#[test]
fn challenge_is_retained_for_200_rounds_after_a_late_close() {
    let mut harness = start_with_challenges(build_parameters());
    harness.streams.max_settled_round = Some(Round(49));
    harness.certify_each_round(Round(369));
    harness.streams.max_settled_round = None;
    harness.certify_each_round(Round(570));
    let challenge = harness.read_ledger().get_challenge(ChallengeId(0));
    assert_eq!(challenge.unwrap().deadline_round, Some(Round(370)));
    harness.certify_each_round(Round(571));
    assert_eq!(harness.read_ledger().get_challenge(ChallengeId(0)), None);
}

#[test]
fn postponed_deadline_is_a_checkpoint_round_only_once() {
    let mut harness = Harness::default();
    harness.commit_each_round(Round(34));
    harness.streams.max_settled_round = Some(Round(102));
    harness.certify_each_round(Round(125));
    let rounds = harness.records[9..].iter().map(|record| record.checkpoint.round.0);
    assert_eq!(rounds.collect::<Vec<_>>(), [100, 103, 110, 120]);
    assert_eq!(harness.get_status().period, 0);
}

#[test]
fn commit_that_crosses_several_checkpoints_closes_only_what_is_settled() {
    let mut harness = start_with_challenges(build_parameters());
    harness.streams.max_settled_round = Some(Round(75));
    let output = harness.commit_bodies(Round(120), &[]);
    let closed = output.records.iter().map(|record| record.checkpoint.get_closed_round().0);
    assert_eq!(closed.collect::<Vec<_>>(), [40, 50, 60, 70, 75, 75, 75, 75, 75]);
    assert_eq!(harness.list_missed_challenges(), [(0, Round(50)), (1, Round(50))]);
}

#[test]
fn status_certifies_when_an_opening_was_seeded_and_announced() {
    let mut harness = start_with_challenges(build_parameters());
    let output = harness.commit_bodies(Round(40), &[]);
    let proof = output.status_view.unwrap().prove_status(ProviderId(1)).unwrap();
    proof.verify(&output.records[0].checkpoint).unwrap();
    let announcement = Some(Announcement { deadline_round: Round(50), saturated_rounds: 0 });
    let expected = ChallengeTiming { seeded_round: Some(Round(13)), announcement };
    assert_eq!(proof.status.open_challenges[0].timing, Some(expected));
}

#[test]
fn details_name_the_provider_of_each_missing_proof() {
    let registry = SEED.build_registry(3, 1, (0..1030).map(|slot| ProviderId(slot % 3)));
    let mut harness = Harness::new(build_parameters(), registry);
    let proved = (0..1030).filter(|slot| ![5, 1024, 1026].contains(slot));
    harness.settle_period(&proved.map(|slot| harness.build_proofs(&[slot])).collect::<Vec<_>>());
    let states = Vec::from_iter(harness.registry.slots.iter().map(|record| SlotState {
        provider: Some(record.provider),
        customer: None,
        commitment: record.content.commitment,
        size_bytes: record.content.size_bytes,
    }));
    let chunks = [(vec![2], &states[..1024]), (vec![1, 0], &states[1024..])];
    let expected = chunks.map(|(providers, states)| DetailChunk::Slots {
        unowed_slots: Bitmap::default(),
        missing_providers: providers.into_iter().map(ProviderId).collect(),
        states_root: Some(build_state_tree(states).root()),
    });
    assert_eq!(harness.find_closing_record(0).details.chunks, expected);
}

#[test]
fn every_snapshot_continues_like_the_uninterrupted_run() {
    (3..=LATEST_PROTOCOL_VERSION).for_each(compare_with_restored_replica);
}

/// The commits vary everything that version 3 adds, and a replica installs every snapshot.
fn compare_with_restored_replica(version: ProtocolVersion) {
    let parameters = Parameters { snapshot_interval_checkpoints: 1, ..build_parameters() };
    let mut harness = Harness::start_version(version, parameters, build_registry());
    let mut replica = harness.start_replica();
    for round in Round::iter(1..900) {
        let draws = Digest::hash_value("draws", &(round.0 / 13)).0;
        let mut bodies = vec![build_challenge(round.0 as u32 % 3, 0, round)];
        bodies.extend((round % 37 == 0).then(|| harness.build_proofs(&[round.0 as u32 % 3])));
        let last_open = harness.read_ledger().iter_seeded_challenges(ProviderId(0), 0).last();
        bodies.extend(
            last_open
                .filter(|_| round % 17 == 0)
                .map(|info| harness.build_response(info.terms.challenge.0)),
        );
        let index = harness.get_status().checkpoint_index;
        let payload =
            harness.build_payload((index > 0).then(|| harness.certify_checkpoint(index)), &bodies);
        let [expected, actual] = [&mut harness, &mut replica].map(|validator| {
            validator.is_revealing = draws[0] < 160;
            validator.streams = StreamState {
                is_witnessed: draws[2] < 10,
                max_settled_round: (draws[1] < 80).then(|| round - round % 13),
                is_saturated: draws[2] < 100,
                saturated_stake: Stake(0),
                is_outage: draws[2] < 50,
                is_delayed: draws[3] < 128,
            };
            validator.commit_payloads(round, std::slice::from_ref(&payload))
        });
        assert_eq!(actual.records, expected.records, "round {round}");
        if let Some(bytes) = &expected.snapshot {
            replica.install_snapshot(&expected.records.last().unwrap().checkpoint, bytes).unwrap();
        }
    }
    let status = harness.get_status();
    assert!(
        status.period >= 2 && status.saturated_rounds > 100 && status.closed_challenge_count > 100
    );
}
