use std::time::Duration;

use proofledger_types::api::{BINARY_EVENTS_CONTENT_TYPE, ChallengeInfo, OpeningEvent};
use proofledger_types::{Round, Slash, SlotId};

use crate::connection::{EventReader, build_request};
use crate::node::{PERIOD_ROUNDS, SLOT_COUNT, TestNode, UNLIMITED_OPENING_RULES};

async fn assert_challenges(events: &mut EventReader, expected_ids: impl IntoIterator<Item = u64>) {
    for expected_id in expected_ids {
        let (id, info) = events.read_event::<ChallengeInfo>().await;
        assert_eq!((id, info.terms.challenge.0), (expected_id, expected_id));
    }
}

#[tokio::test]
async fn a_stream_sends_the_open_challenges_of_its_providers_then_the_new_ones() {
    let mut node = TestNode::start("").await;
    let connection = node.connect().await;
    // These slots have the same intervals, so they are seeded in order of their challenges.
    node.commit_seeded_challenges([0, 10, 20, 30, 40, 50]);
    node.commit_submissions(&[node.sign_response(4)]);

    let path = "/v1/challenges/stream?providers=2,1&cursor=2";
    let mut events = connection.send_get(path).await.into_events();
    assert_challenges(&mut events, [2, 5]).await;
    node.commit_seeded_challenges([60, 70, 80]);
    assert_challenges(&mut events, [7, 8]).await;

    let resume = async |id| {
        connection.send_request(build_request("GET", path).header("last-event-id", id), ()).await
    };
    assert_challenges(&mut resume("5").await.into_events(), [7, 8]).await;
    resume("five").await.assert_error(400, "invalid_parameter", "Last-Event-ID \"five\"").await;
}

#[tokio::test]
async fn a_stream_sends_one_event_per_opening_in_order_of_the_seeds() {
    let mut node = TestNode::start("").await;
    let path = "/v1/challenges/stream?providers=0";
    let mut events = node.connect().await.send_get(path).await.into_events();
    node.commit_submissions(&[node.sign_challenge(9)]);
    node.commit_seeded_challenges([9, 3]);
    node.commit_seeded_challenges([9]);
    for expected in [(0, 2, 1), (1, 0, 2), (2, 3, 1)] {
        let (id, ChallengeInfo { terms, .. }) = events.read_event().await;
        assert_eq!((id, terms.challenge.0, terms.get_opening().challenge_count), expected);
    }
}

#[tokio::test]
async fn the_opening_stream_proves_each_opening_and_sends_each_batch_once() {
    let mut node = TestNode::start("").await;
    let path = "/v1/openings/stream?providers=0,1";
    let live = node.connect().await.send_get(path).await.into_events();
    node.commit_seeded_challenges([0, 10, 20, 30, 1]);
    // The announcement must not change what was endorsed.
    node.advance_to_round(Round(22));
    for mut events in [live, node.connect().await.send_get(path).await.into_events()] {
        let mut batch = None;
        for expected in [(0, true), (1, false), (3, false), (4, true)] {
            let (id, OpeningEvent { opening, path, endorsed }) = events.read_event().await;
            assert_eq!((id, endorsed.is_some()), expected);
            if let Some(endorsed) = endorsed {
                endorsed.verify(node.chain.latest_epoch()).unwrap();
                batch = Some(endorsed.batch);
            }
            assert!(batch.unwrap().contains_opening(&opening, &path.unwrap()));
        }
    }
}

#[tokio::test]
async fn binary_opening_events_equal_the_json_ones_in_half_the_bytes() {
    let mut node = TestNode::start("").await;
    node.commit_seeded_challenges([0]);
    let mut events = Vec::new();
    for accept in ["text/event-stream", BINARY_EVENTS_CONTENT_TYPE] {
        let request =
            build_request("GET", "/v1/openings/stream?providers=0").header("accept", accept);
        let mut stream = node.connect().await.send_request(request, ()).await.into_events();
        assert_eq!(stream.read_message().await.unwrap(), ":");
        let message = stream.read_message().await.unwrap();
        let data = message.split_once("\ndata:").unwrap().1;
        events.push((OpeningEvent::from_data(data).unwrap(), data.len()));
    }
    assert!(events[0].0.endorsed.is_some());
    assert_eq!(events[0].0, events[1].0);
    assert!(2 * events[1].1 < events[0].1, "{} and {} bytes", events[0].1, events[1].1);
}

#[tokio::test]
async fn an_opening_without_endorsements_is_sent_only_once_a_status_shows_it() {
    let mut node = TestNode::start("").await;
    node.is_endorsing = false;
    node.commit_seeded_challenges([0]);
    node.is_endorsing = true;
    let connection = node.connect().await;
    let mut events = connection.send_get("/v1/openings/stream?providers=0").await.into_events();
    let early =
        tokio::time::timeout(Duration::from_millis(100), events.read_event::<OpeningEvent>());
    assert!(early.await.is_err(), "the client could not verify the opening");
    node.advance_to_round(Round(20));
    let (id, event) = events.read_event::<OpeningEvent>().await;
    assert_eq!((id, event.path, event.endorsed), (0, None, None));
    node.commit_seeded_challenges([0]);
    assert!(events.read_event::<OpeningEvent>().await.1.path.is_some());
}

#[tokio::test]
async fn a_stalled_consumer_loses_nothing_and_delays_no_other() {
    for rules in UNLIMITED_OPENING_RULES {
        check_stalled_consumer(TestNode::start_with_rules("", rules).await).await;
    }
}

async fn check_stalled_consumer(mut node: TestNode) {
    let path = "/v1/challenges/stream?providers=0,1,2";
    let mut stalled = node.connect().await.send_get(path).await.into_events();
    let mut active = node.connect().await.send_get(path).await.into_events();
    // Each round from 4 to 13 seeds 300 of these slots, in order of their challenges.
    let slots = (2..12).flat_map(|first_slot| (first_slot..).step_by(10).take(300));
    node.commit_submissions(&slots.map(|slot| node.sign_challenge(slot)).collect::<Vec<_>>());
    for index in 0..10 {
        node.advance_to_round(Round(4 + index));
        assert_challenges(&mut active, 300 * index..300 * (index + 1)).await;
    }
    assert_challenges(&mut stalled, 0..3000).await;
    let mut late = node.connect().await.send_get(path).await.into_events();
    assert_challenges(&mut late, 0..3000).await;
}

#[tokio::test]
async fn a_stream_sends_the_challenges_that_a_snapshot_skipped() {
    let mut node = TestNode::start("").await;
    let mut events =
        node.connect().await.send_get("/v1/challenges/stream?providers=0").await.into_events();
    node.skipped_records = Some(Vec::new());
    node.commit_seeded_challenges([0]);
    node.feeds.reset_streams();
    assert_challenges(&mut events, [0]).await;
}

#[tokio::test]
async fn the_slash_stream_sends_each_slash_and_stops_at_a_gap() {
    let mut node = TestNode::start("").await;
    let mut events =
        node.connect().await.send_get("/v1/slashes/stream?cursor=10").await.into_events();
    node.advance_to_round(Round(PERIOD_ROUNDS + 20));
    for slot in 10..SLOT_COUNT {
        let (id, slash) = events.read_event::<Slash>().await;
        assert_eq!((id, slash.slot), (slot.into(), SlotId(slot)));
    }

    node.skipped_records = Some(Vec::new());
    node.advance_to_round(Round(2 * PERIOD_ROUNDS + 20));
    node.skipped_records = None;
    node.advance_to_round(Round(3 * PERIOD_ROUNDS + 20));
    let mut remainder = String::new();
    while let Some(message) = events.read_message().await {
        remainder += message.trim_start_matches(':');
        assert!(!remainder.contains("id: "), "the stream skipped the gap");
    }
    assert!(
        remainder.starts_with("event: error\ndata: {\"code\":\"history_incomplete\""),
        "{remainder}"
    );
}

#[tokio::test]
async fn an_idle_stream_gets_keep_alives_and_ends_at_shutdown() {
    let node = TestNode::start("").await;
    let mut events = node.connect().await.send_get("/v1/slashes/stream").await.into_events();
    for _ in 0..2 {
        assert_eq!(events.read_message().await.unwrap(), ":");
    }
    node.shutdown.cancel();
    node.server.await.unwrap().unwrap();
    let mut last_message = String::new();
    while let Some(message) = events.read_message().await {
        last_message = message;
    }
    let is_error = last_message.starts_with("event: error") && last_message.contains("not_ready");
    assert!(is_error, "the stream ended with {last_message:?}");
}
