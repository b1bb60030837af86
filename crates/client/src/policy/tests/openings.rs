//! What a session takes from an opening stream.

use std::time::Duration;

use proofledger_types::api::OpeningEvent;
use proofledger_types::merkle::{MerkleTree, hash_leaf};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

use super::chain_model::build_streamed_opening;
use super::scripted::*;
use crate::policy::{OpeningVerifier, SessionEvent, StreamedOpening};

fn build_terms(challenge: u64) -> OpenChallenge {
    OpenChallenge {
        challenge: ChallengeId(challenge),
        slot: SlotId(0),
        seed: Digest([1; 32]),
        earliest_deadline_round: FIRST_ROUND + 300,
        opening: None,
        timing: Some(ChallengeTiming { seeded_round: Some(FIRST_ROUND - 1), announcement: None }),
        extent_index: None,
    }
}

fn stream_openings(script: &mut Script, openings: impl IntoIterator<Item = StreamedOpening>) {
    for streamed in openings {
        script
            .update_session(|session, context| session.handle_streamed_opening(context, &streamed));
    }
}

/// Returns the event for the second opening of a batch that the first `signer_count` validators endorse.
/// The process remembers verified batches, so each case needs a `first_sequence` of its own.
fn build_event(epoch: &Epoch, first_sequence: u64, signer_count: u16) -> OpeningEvent {
    let openings =
        [0, 1, 2].map(|index| build_streamed_opening(build_terms(first_sequence + index)).opening);
    let tree = MerkleTree::new(openings.iter().map(hash_leaf).collect());
    let (identity, openings_root) = (epoch.epoch_identity(), tree.root());
    let batch = OpeningBatch { identity, first_sequence, openings_root };
    let endorse = |signer| {
        let keys =
            ValidatorKeys::from_seed(&TestnetSeed(0).derive_validator_seed(ValidatorId(signer)));
        epoch.sign_endorsement(&keys.signing_key, &batch).signature
    };
    let signers =
        StakeTally::from_validators(epoch.committee(), (0..signer_count).map(ValidatorIndex));
    let signatures = (0..signer_count).map(endorse).collect();
    let endorsed = EndorsedBatch { batch, signers: signers.into_bitmap(), signatures };
    OpeningEvent { opening: openings[1], path: Some(tree.get_path(1)), endorsed: Some(endorsed) }
}

#[test]
fn only_the_terms_that_more_than_a_third_of_stake_has_signed_are_endorsed() {
    let (chain, signer_count) = (Script::new(0, 1).view.chain, VALIDATOR_COUNT as u16 / 3 + 1);
    let epoch = chain.genesis_epoch();
    let verify = |event| {
        OpeningVerifier::default()
            .verify_event(epoch, event, 0)
            .map(|it| it.endorsed_generation)
            .ok()
    };
    assert_eq!(verify(build_event(epoch, 100, signer_count)), Some(Some(0)));
    assert_eq!(verify(build_event(epoch, 200, signer_count - 1)), None);

    fn edit_batch(event: &mut OpeningEvent) -> &mut EndorsedBatch {
        event.endorsed.as_mut().unwrap()
    }
    let forgeries: [fn(&mut OpeningEvent); 11] = [
        |event| event.opening.terms.seed.0[0] ^= 1,
        |event| event.opening.terms.slot.0 += 1,
        |event| event.opening.terms.challenge.0 += 1,
        |event| event.opening.terms.earliest_deadline_round += 1,
        |event| event.opening.terms.extent_index = Some(0),
        |event| event.opening.terms.timing = None,
        |event| event.opening.provider.0 += 1,
        |event| event.opening.content.size_bytes += 1,
        |event| edit_batch(event).signatures[1].0[0] ^= 1,
        |event| _ = edit_batch(event).signatures.pop(),
        |event| edit_batch(event).batch.identity.epoch.0 += 1,
    ];
    let claims: [fn(&mut OpeningEvent); 4] = [
        |event| event.path = None,
        |event| event.endorsed = None,
        |event| edit_batch(event).batch.identity.generation += 1,
        |event| edit_batch(event).batch.identity.committee_digest.0[0] ^= 1,
    ];
    let cases =
        forgeries.map(|edit| (edit, None)).into_iter().chain(claims.map(|edit| (edit, Some(None))));
    for (index, (edit, expected)) in (0..).zip(cases) {
        let mut event = build_event(epoch, 300 + 10 * index, signer_count);
        edit(&mut event);
        assert_eq!(verify(event), expected, "case {index}");
    }
}

#[test]
fn first_covering_receipt_of_an_endorsed_response_is_final_and_needs_no_status() {
    let mut script = Script::new(0, 1);
    script.advance_time(ROUND_INTERVAL);
    script.status_sources.clear();
    // The slot has left the provider, so only the opening gives its content.
    let terms = OpenChallenge { slot: SlotId(9), ..build_terms(0) };
    stream_openings(&mut script, [build_streamed_opening(terms); 2]);
    let attempt = script.take_attempts().remove(0);
    script.certify_attempt(&attempt, 0);
    assert!(matches!(script.events.last(), Some(SessionEvent::Confirmed { .. })));
    script.advance_time(Duration::from_secs(4));
    assert_eq!((script.build_count, script.content_fetch_count), (1, 0));
    assert_eq!(script.status_sources, []);
}

#[test]
fn receipt_confirms_an_endorsed_response_only_if_it_covers_the_terms() {
    let late_seed = ChallengeTiming { seeded_round: Some(FIRST_ROUND + 5), announcement: None };
    for terms in [
        OpenChallenge { earliest_deadline_round: FIRST_ROUND + 60, ..build_terms(0) },
        OpenChallenge { timing: Some(late_seed), ..build_terms(0) },
    ] {
        let mut script = Script::new(0, 1);
        stream_openings(&mut script, [build_streamed_opening(terms)]);
        let attempt = script.take_attempts().remove(0);
        script.certify_attempt(&attempt, 0);
        assert_eq!(script.count_confirmations(), 0, "{terms:?}");
    }
}

#[test]
fn opening_that_is_not_endorsed_in_this_generation_causes_a_status_query_and_no_work() {
    for endorsed_generation in [None, Some(1)] {
        let mut script = Script::new(0, 1);
        script.advance_time(ROUND_INTERVAL);
        let (event_count, _) = (script.events.len(), script.status_sources.clear());
        let claim =
            |id| StreamedOpening { endorsed_generation, ..build_streamed_opening(build_terms(id)) };
        stream_openings(&mut script, (0..2000).map(claim));
        script.advance_time(Duration::from_millis(1200));
        assert_eq!((script.build_count, script.events.len()), (0, event_count));
        assert_eq!(script.status_sources.len(), 1);
        script.status.open_challenges = vec![build_terms(0)];
        script.serve_status(&Checkpoint {
            challenge_count: 1,
            ..build_checkpoint(script.get_round())
        });
        assert_eq!(script.build_count, 1);
    }
}

#[test]
fn stream_of_replays_loses_its_turn_and_a_burst_of_openings_does_not() {
    for (opening_count, expected_counts) in [(2000, (0, 2)), (0, (2000, 1))] {
        let mut script = Script::new(0, 1);
        let serve_status = |script: &mut Script| {
            script.now += Duration::from_secs(1);
            let mut checkpoint = build_checkpoint(script.get_round());
            checkpoint.extension.as_mut().unwrap().opening_count = opening_count;
            script.serve_status(&checkpoint);
        };
        serve_status(&mut script);
        stream_openings(&mut script, (0..2000).map(|id| build_streamed_opening(build_terms(id))));
        let is_open = script.session.is_subscribed(script.stream_sources[0]);
        assert_eq!(is_open, opening_count == 0);
        serve_status(&mut script);
        script.stream_sources.dedup();
        assert_eq!((script.build_count, script.stream_sources.len()), expected_counts);
    }
}

#[test]
fn stream_of_unendorsed_openings_is_closed_and_loses_its_turn() {
    for (event_count, expected_count) in [(16, 1), (17, 2), (300, 2)] {
        let mut script = Script::new(0, 1);
        let source = script.stream_sources[0];
        let claim = |id| StreamedOpening {
            endorsed_generation: None,
            ..build_streamed_opening(build_terms(id))
        };
        stream_openings(&mut script, (0..event_count).map(claim));
        assert_eq!(script.session.is_subscribed(source), expected_count == 1);
        script.now += Duration::from_secs(1);
        script.serve_status(&build_checkpoint(script.get_round()));
        script.stream_sources.dedup();
        assert_eq!(script.stream_sources.len(), expected_count, "{event_count} events");
    }
}

#[test]
fn padding_gives_a_stream_no_larger_share_of_the_link() {
    // The longest line with 100 validators.
    const LINE_BYTES: usize = 17_296;
    // Replays, invented openings before and after the status, and true ones beside a late status.
    for (opening_count, is_endorsed, is_status_late) in
        [(2000, true, false), (2000, false, false), (0, false, false), (0, true, true)]
    {
        let mut script = Script::new(0, 1);
        let serve_status = |script: &mut Script| {
            script.now += Duration::from_secs(1);
            let mut checkpoint = build_checkpoint(script.get_round());
            checkpoint.extension.as_mut().unwrap().opening_count = opening_count;
            script.serve_status(&checkpoint);
        };
        serve_status(&mut script);
        script.status_sources.clear();
        while is_status_late && script.status_sources.len() < 2 {
            script.advance_time(ROUND_INTERVAL);
        }
        let (source, mut byte_count) = (script.stream_sources[0], 0);
        for challenge in 0..2000 {
            if script.session.is_subscribed(source) {
                let streamed = StreamedOpening {
                    endorsed_generation: is_endorsed.then_some(0),
                    byte_count: LINE_BYTES,
                    ..build_streamed_opening(build_terms(challenge))
                };
                stream_openings(&mut script, [streamed]);
                byte_count += LINE_BYTES;
            }
        }
        let case = format!("opening_count {opening_count}, is_endorsed {is_endorsed}");
        assert!(byte_count <= (128 << 10) + LINE_BYTES, "{case}: {byte_count} bytes were read");
        assert_eq!(script.session.has_useless_stream(), !is_status_late, "{case}");
        // A link of 256 kbit/s carries 32,000 bytes a second.
        proofledger_expected_failure::expect_failure("fill a slow link for seconds", || {
            assert!(
                byte_count <= 32_000,
                "{case}: {byte_count} bytes fill a slow link for seconds"
            );
        });
    }
}

#[test]
fn stream_is_blamed_for_an_opening_only_if_it_has_had_the_time_to_send_it() {
    for (age_rounds, expected_count) in [(3, 1), (4, 2)] {
        let mut script = Script::new(0, 1);
        for has_challenge in [false, true] {
            script.now += Duration::from_secs(3);
            let checkpoint = build_checkpoint(script.get_round());
            let seeded_round = Some(checkpoint.commit_round - age_rounds);
            let timing = Some(ChallengeTiming { seeded_round, announcement: None });
            let terms = has_challenge.then_some(OpenChallenge { timing, ..build_terms(0) });
            script.status.open_challenges = Vec::from_iter(terms);
            script
                .serve_status(&Checkpoint { challenge_count: has_challenge.into(), ..checkpoint });
        }
        assert_eq!(script.stream_sources.len(), expected_count, "age_rounds {age_rounds}");
    }
}

#[test]
fn stream_yields_the_link_to_a_late_status() {
    let mut script = Script::new(0, 1);
    while script.status_sources.len() < 2 {
        script.advance_time(ROUND_INTERVAL);
    }
    let source = script.stream_sources[0];
    stream_openings(&mut script, (0..257).map(|id| build_streamed_opening(build_terms(id))));
    assert!(!script.session.is_subscribed(source));
    script.serve_status(&build_checkpoint(script.get_round()));
    assert_eq!(script.stream_sources, [source; 2]);
}

#[test]
fn session_that_keeps_leaving_working_streams_closes_its_stream_for_a_time() {
    for (has_events, expected_count) in [(true, 3), (false, 7)] {
        let mut script = Script::new(0, 1);
        for challenge in 0..6 {
            let source = *script.stream_sources.last().unwrap();
            let streamed = build_streamed_opening(OpenChallenge {
                challenge: ChallengeId(challenge),
                slot: SlotId(0),
                seed: Digest([1; 32]),
                earliest_deadline_round: FIRST_ROUND + 300,
                opening: None,
                timing: None,
                extent_index: None,
            });
            script.update_session(|session, context| {
                if has_events && session.is_subscribed(source) {
                    session.handle_streamed_opening(context, &streamed);
                }
            });
            script.view.set_failing(source, true);
            script.advance_time(ROUND_INTERVAL);
        }
        assert_eq!(script.stream_sources.len(), expected_count);
        for _ in 0..4 * script.view.timing.poll_interval.as_millis() / 1000 {
            script.advance_time(10 * ROUND_INTERVAL);
            script.serve_status(&build_checkpoint(script.get_round()));
        }
        assert_eq!(script.stream_sources.len(), expected_count + usize::from(has_events));
    }
}
