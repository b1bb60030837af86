//! A response window runs while no validator serves a newer certified status.

use proofledger_types::{ChallengeId, OpenChallenge};

use super::chain_model::{build_batch, build_receipt_answer, list_owed_slots};
use super::*;
use crate::policy::{Action, Session};

#[test]
fn streams_and_responses_reach_an_honest_validator_without_certificates() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut view = NetworkView::new(LONG_WINDOW.build_chain(1, &mut rng), &mut rng);
    let model = LONG_WINDOW.build_model(view.config(), &mut rng);
    let (checkpoint, censor) = (model.build_checkpoint(Round(23)), ValidatorIndex(0));
    let status = model.build_status(&checkpoint);
    view.observe_checkpoint(START_TIME, &checkpoint);
    view.clock.complete_sync(START_TIME);
    assert!(!view.exceeds_one_third([censor]));

    let mut session = Session::new(Route::new(Some(censor), 0), false);
    let mut context = Context { now: START_TIME, view: &view };
    let owed_slots = list_owed_slots(0);
    let terms =
        OpenChallenge { slot: owed_slots[0].slot, ..model.get_terms(ChallengeId(0)).unwrap() };
    session.handle_status(context, censor, Some((&checkpoint, Some(&status))));
    session.handle_owed_slots(context, status.owed_digest, Some(owed_slots));
    session.handle_streamed_challenge(context, &terms);

    let (mut sources, mut recipients) = (BTreeSet::new(), BTreeSet::new());
    while context.now
        < START_TIME + view.timing.get_min_duration(LONG_WINDOW.response_window_rounds)
    {
        session.handle_timeout(context);
        for action in session.advance(context).0 {
            match action {
                Action::Subscribe(validator) => _ = sources.insert(validator),
                Action::Build(jobs) => session.handle_built(context, build_batch(jobs[0])),
                Action::Send(attempt) => {
                    let answer = build_receipt_answer(&attempt.batch, None);
                    session.handle_answer(context, &attempt, answer);
                    recipients.insert(attempt.validator);
                }
                _ => {}
            }
        }
        context.now += view.timing.round_interval;
    }
    assert_eq!([sources, recipients].map(|set| view.exceeds_one_third(set)), [true; 2]);
}
