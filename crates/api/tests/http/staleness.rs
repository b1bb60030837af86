use std::time::Duration;

use proofledger_api::Stall;
use proofledger_types::Round;
use proofledger_types::api::{ItemResult, NodePhase, Rejection, STALE_HEADER, SubmitRequest};
use serde_json::Value;

use crate::node::{PERIOD_ROUNDS, TestNode, build_certified_outcome};

#[tokio::test]
async fn an_isolated_validator_marks_each_answer_that_can_change() {
    let mut node = TestNode::start("").await;
    node.advance_to_round(Round(PERIOD_ROUNDS + 20));
    let connection = node.connect().await;
    for (path, can_change) in [
        ("status", true),
        ("validators", true),
        ("providers/0", true),
        ("providers/0/slots", true),
        ("slots/0", true),
        ("slots/999999", true),
        ("certified-status?providers=0", true),
        ("certificates/latest", true),
        ("periods/1/certificate", true),
        ("slashes?limit=10000", true),
        ("slashes/stream", true),
        ("slashes?limit=1&order=descending", true),
        ("slashes?limit=1", false),
        ("certificates/1", false),
        ("periods/0/certificate", false),
        ("periods/0/missing", false),
    ] {
        for (phase, is_stale) in [(NodePhase::Ready, false), (NodePhase::Isolated, can_change)] {
            node.set_phase(phase);
            let reply = connection.send_get(&format!("/v1/{path}")).await;
            assert_eq!(reply.0.headers().contains_key(STALE_HEADER), is_stale, "{phase:?} {path}");
        }
    }
}

#[tokio::test]
async fn the_idle_stream_of_an_isolated_validator_ends_with_the_cause() {
    let node = TestNode::start("").await;
    let mut events = node.connect().await.send_get("/v1/slashes/stream").await.into_events();
    node.set_phase(NodePhase::Isolated);
    let mut messages = String::new();
    for _ in 0..5 {
        messages.extend(events.read_message().await);
    }
    assert!(messages.contains("event: error") && messages.contains("is isolated"), "{messages}");
}

#[tokio::test]
async fn a_stall_refuses_submissions_only_if_it_blocks_them() {
    let mut node = TestNode::start("").await;
    let connection = node.connect().await;
    for blocks_submissions in [false, true] {
        node.feeds.publish_stall(Some(Stall { cause: "a test".into(), blocks_submissions }.into()));
        connection.send_get("/health/ready").await.assert_error(503, "not_ready", "a test").await;
        let status: Value = connection.send_get("/v1/status").await.read_json().await;
        assert!(status["stale_reason"].as_str().unwrap().contains("is stalled: a test"));
        let submissions = vec![node.sign_proofs([0])];
        if blocks_submissions {
            let request = SubmitRequest { submissions, wait_for_commit: false };
            let results = connection.submit_request(&request).await.results;
            assert_eq!(results, [ItemResult::Rejected { reason: Rejection::NotReady }]);
        } else {
            let response = node.submit_with_outcome(submissions, build_certified_outcome()).await;
            assert_eq!(response.results, [ItemResult::Receipted]);
        }
    }
}

/// A task occupies the only blocking thread beside the acceptor's, as a read of a hung disk does.
#[test]
fn a_history_query_that_hangs_fails_during_a_stall() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.max_blocking_threads(2).enable_all().build().unwrap().block_on(async {
        let mut node = TestNode::start("").await;
        node.advance_to_round(Round(PERIOD_ROUNDS + 20));
        let connection = node.connect().await;
        let stall = Stall { cause: "a test".into(), blocks_submissions: false };
        node.feeds.publish_stall(Some(stall.into()));
        assert_eq!(connection.send_get("/v1/certificates/1").await.0.status(), 200);

        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        let assert_errors = async {
            for path in ["/v1/slashes", "/v1/certificates/1", "/v1/slashes/stream"] {
                connection.send_get(path).await.assert_error(503, "not_ready", "a test").await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), assert_errors).await.expect("a query hangs");
    });
}
