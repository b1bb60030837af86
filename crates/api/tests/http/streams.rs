use proofledger_types::api::ChallengeInfo;
use proofledger_types::{Round, Slash, SlotId};

use crate::connection::{EventReader, build_request, wait_until};
use crate::node::{PERIOD_ROUNDS, SLOT_COUNT, TestNode};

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
    node.commit_submissions(&[0, 1, 2, 3, 4, 5].map(|slot| node.sign_challenge(slot)));
    node.commit_submissions(&[node.sign_response(4)]);

    let path = "/v1/challenges/stream?providers=2,1&cursor=2";
    let mut events = connection.send_get(path).await.into_events();
    assert_challenges(&mut events, [2, 5]).await;
    node.commit_submissions(&[6, 7, 8].map(|slot| node.sign_challenge(slot)));
    assert_challenges(&mut events, [7, 8]).await;

    let resume = async |id| {
        connection.send_request(build_request("GET", path).header("last-event-id", id), ()).await
    };
    assert_challenges(&mut resume("5").await.into_events(), [7, 8]).await;
    resume("five").await.assert_error(400, "invalid_parameter", "Last-Event-ID \"five\"").await;
}

#[tokio::test]
async fn a_stalled_consumer_loses_nothing_and_delays_no_other() {
    let mut node = TestNode::start("").await;
    let path = "/v1/challenges/stream?providers=0,1,2";
    let mut stalled = node.connect().await.send_get(path).await.into_events();
    let mut active = node.connect().await.send_get(path).await.into_events();
    for first_slot in (0..3000).step_by(600) {
        let slots = first_slot..first_slot + 600;
        node.commit_submissions(
            &slots.clone().map(|slot| node.sign_challenge(slot)).collect::<Vec<_>>(),
        );
        assert_challenges(&mut active, slots.map(u64::from)).await;
    }
    assert_challenges(&mut stalled, 0..3000).await;
}

#[tokio::test]
async fn a_stream_sends_the_challenges_that_a_snapshot_skipped() {
    let mut node = TestNode::start("").await;
    let mut events =
        node.connect().await.send_get("/v1/challenges/stream?providers=0").await.into_events();
    node.skipped_records = Some(Vec::new());
    node.commit_submissions(&[node.sign_challenge(0)]);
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
    wait_until(async || events.read_message().await.is_none()).await;
}
