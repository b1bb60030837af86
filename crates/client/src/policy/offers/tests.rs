use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{ChunkOpening, OfferOrigin, Parameters, ProviderId};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(100);

fn build_offer(slot: u32) -> Offer {
    let (sequence, slot) = (slot.into(), SlotId(slot));
    let (content, origin) = (TestnetSeed(0).derive_slot_content(slot), OfferOrigin::Market);
    Offer { slot, content, provider: ProviderId(0), sequence, origin, is_accepted: false }
}

fn start_tracker(offer_count: u32) -> OfferTracker {
    let mut tracker = OfferTracker::default();
    tracker.handle_status(0, u64::MAX);
    tracker.handle_offers(&(0..offer_count).map(build_offer).collect::<Vec<_>>());
    tracker
}

/// Completes the build for `offer` in period 0, with a quarter of `MAX_UNSENT_BYTES`.
fn complete_build(tracker: &mut OfferTracker, offer: &Offer) {
    let evidence = Evidence::Merkle(vec![ChunkOpening(vec![0; MAX_UNSENT_BYTES / 4])]);
    let timing = Timing::new(&Parameters::default());
    tracker.handle_evidence((Duration::ZERO, &timing), offer, 0, Ok(evidence));
}

#[test]
fn unsent_evidence_is_limited_and_the_rest_is_built_again() {
    let mut tracker = start_tracker(10);
    let counts = [(); 4].map(|()| {
        let offers = tracker.start_builds(Duration::ZERO);
        offers.iter().for_each(|offer| complete_build(&mut tracker, offer));
        let batches = std::iter::repeat_with(|| tracker.take_unsent().len());
        (offers.len(), batches.take_while(|&count| count > 0).sum::<usize>())
    });
    assert_eq!(counts, [(10, 4), (4, 4), (2, 2), (0, 0)]);
}

#[test]
fn acceptance_is_sent_again_until_a_certificate_shows_it() {
    let (mut tracker, timing) = (start_tracker(2), Timing::new(&Parameters::default()));
    for offer in tracker.start_builds(Duration::ZERO) {
        complete_build(&mut tracker, &offer);
        tracker.handle_result((Duration::ZERO, &timing), offer.slot, ItemResult::Applied, TIMEOUT);
    }
    tracker.handle_offers(&[Offer { is_accepted: true, ..build_offer(0) }, build_offer(1)]);
    assert_eq!((tracker.start_builds(TIMEOUT / 2), tracker.take_overdue_flag()), (vec![], false));
    assert_eq!(tracker.start_builds(TIMEOUT), [build_offer(1)]);
    assert!(tracker.take_overdue_flag());
}

#[test]
fn evidence_for_a_replaced_offer_or_a_closed_period_is_dropped() {
    let mut tracker = start_tracker(2);
    let offers = tracker.start_builds(Duration::ZERO);
    tracker.handle_offers(&[Offer { sequence: 7, ..offers[0] }, offers[1]]);
    tracker.start_builds(Duration::ZERO);
    complete_build(&mut tracker, &offers[0]);
    assert_eq!(tracker.take_unsent(), []);
    tracker.handle_status(1, u64::MAX);
    assert_eq!(tracker.start_builds(Duration::ZERO).len(), 2);
    complete_build(&mut tracker, &offers[1]);
    assert_eq!(tracker.take_unsent(), []);
}

#[test]
fn nothing_is_built_without_collateral() {
    let mut tracker = start_tracker(1);
    tracker.handle_status(0, 0);
    assert_eq!(tracker.start_builds(Duration::ZERO), []);
    assert_eq!(tracker.list_offers()[0].state, OfferState::InsufficientCollateral);
}

#[test]
fn only_covered_acceptances_are_sent_and_the_others_are_built_again_after_a_deposit() {
    let (mut tracker, timing) = (start_tracker(4), Timing::new(&Parameters::default()));
    tracker.handle_status(0, 2);
    for offer in tracker.start_builds(Duration::ZERO) {
        tracker.handle_evidence((Duration::ZERO, &timing), &offer, 0, Ok(Evidence::Merkle(vec![])));
    }
    let batch = tracker.take_unsent();
    assert_eq!(batch.len(), 2);
    for SlotAcceptance { slot, .. } in batch {
        tracker.handle_result((Duration::ZERO, &timing), slot, ItemResult::Applied, TIMEOUT);
    }
    assert_eq!(tracker.take_unsent(), []);
    tracker.handle_status(0, 0);
    tracker.handle_status(0, 10);
    assert_eq!(tracker.take_unsent(), []);
    assert_eq!(tracker.start_builds(Duration::ZERO), [2, 3].map(build_offer));
}

#[test]
fn batch_is_what_the_uplink_delivers_in_about_two_seconds() {
    for (bytes_per_second, max_batch_count) in [(32_000.0, 30), (1e8, 5)] {
        let (mut tracker, timing) = (start_tracker(250), Timing::new(&Parameters::default()));
        for offer in tracker.start_builds(Duration::ZERO) {
            let evidence = Evidence::Merkle(vec![ChunkOpening(vec![0; 4000])]);
            tracker.handle_evidence((Duration::ZERO, &timing), &offer, 0, Ok(evidence));
        }
        let mut batch_count = 0;
        while let count @ 1.. = tracker.take_unsent().len() {
            let duration = Duration::from_secs_f64(0.4 + 4000.0 * count as f64 / bytes_per_second);
            assert!(duration < Duration::from_secs(3), "a batch takes {duration:?}");
            tracker.record_batch_duration(duration, timing.round_interval);
            batch_count += 1;
        }
        assert!(batch_count <= max_batch_count, "{batch_count} batches");
    }
}
