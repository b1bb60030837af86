use axum::body::Body;
use proofledger_types::api::*;
use proofledger_types::*;
use proofledger_validator::BatchOutcome;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::connection::build_request;
use crate::node::{TestNode, build_certified_outcome};

const JSON: &str = "application/json";

fn build_rejection(reason: Rejection) -> ItemResult {
    ItemResult::Rejected { reason }
}

fn build_submit_request(submissions: Vec<Submission>) -> SubmitRequest {
    SubmitRequest { submissions, wait_for_commit: false }
}

#[tokio::test]
async fn a_receipt_lists_only_the_valid_items_and_metrics_count_them() {
    let mut node = TestNode::start("").await;
    let submissions = vec![node.sign_proofs([0, 1, 3])];
    let response = node.submit_with_outcome(submissions, build_certified_outcome()).await;

    let wrong_provider = build_rejection(Rejection::WrongProvider);
    assert_eq!(response.results, [ItemResult::Receipted, wrong_provider, ItemResult::Receipted]);
    let receipt = response.receipt.unwrap();
    receipt.verify(&node.chain).unwrap();
    assert_eq!(
        receipt.obligations,
        [0, 3].map(|slot| Obligation::Proof { slot: SlotId(slot), period: 0 })
    );

    let metrics = node.connect().await.send_get("/metrics").await.read_text().await;
    for line in [
        "\nproofledger_submitted_items_total{result=\"receipted\"} 2\n",
        "\nproofledger_submitted_items_total{result=\"wrong_provider\"} 1\n",
        "\nproofledger_receipt_latency_seconds_count 1\n",
        "_duration_seconds_count{route=\"/v1/submissions\",status=\"200\"} 1\n",
        "\nproofledger_owed_proofs 3600\n",
        "\nproofledger_connected_stake 5\n",
        "\nprocess_cpu_seconds_total ",
        "\nprocess_resident_memory_bytes ",
    ] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
}

#[tokio::test]
async fn only_a_client_that_asks_gets_certified_receipts_and_the_queue_delay() {
    let mut node = TestNode::start("").await;
    node.set_queue_delay(QueueDelay(7));
    let (connection, request) =
        (node.connect().await, build_submit_request(vec![node.sign_proofs([0])]));
    for query in ["", "?certified=true&is_delayed=true&later_option=1"] {
        let head = build_request("POST", &format!("/v1/submissions{query}"));
        let reply = connection
            .send_request(head.header("content-type", JSON), serde_json::to_vec(&request).unwrap());
        let certify_batch = async {
            node.tickets.recv().await.unwrap().remove(0).send(build_certified_outcome()).unwrap();
        };
        let answer: serde_json::Value = tokio::join!(reply, certify_batch).0.read_json().await;
        assert_eq!(answer.as_object().unwrap().len(), if query.is_empty() { 2 } else { 5 });
        let answer: CertifiedResponse = serde_json::from_value(answer).unwrap();
        assert_eq!(answer.response.results, [ItemResult::Receipted]);
        let expected = if query.is_empty() { (QueueDelay(0), 0) } else { (QueueDelay(7), 1) };
        assert_eq!((answer.queue_delay, answer.certified_receipts.len()), expected);
    }
    let head =
        build_request("POST", "/v1/submissions?certified=maybe").header("content-type", JSON);
    connection
        .send_request(head, "{}")
        .await
        .assert_error(400, "invalid_parameter", "certified")
        .await;
}

#[tokio::test]
async fn a_saturated_validator_restarts_the_timeout_of_a_certified_request_six_times() {
    let node = TestNode::start("submit_timeout_ms = 50").await;
    node.set_queue_delay(QueueDelay::SATURATED);
    let body = serde_json::to_vec(&build_submit_request(vec![node.sign_proofs([0])])).unwrap();
    let head = build_request("POST", "/v1/submissions?certified=true").header("content-type", JSON);
    let (connection, start) = (node.connect().await, tokio::time::Instant::now());
    let answer: CertifiedResponse = connection.send_request(head, body).await.read_json().await;
    assert_eq!(answer.response.results, [build_rejection(Rejection::Undecided)]);
    // Only a lower bound, which a slow machine cannot break.
    assert!(start.elapsed().as_millis() >= 7 * 50);
}

#[tokio::test]
async fn a_request_that_is_open_at_shutdown_is_answered_within_one_timeout() {
    let mut node = TestNode::start("submit_timeout_ms = 3000").await;
    node.set_queue_delay(QueueDelay::SATURATED);
    let body = serde_json::to_vec(&build_submit_request(vec![node.sign_proofs([0])])).unwrap();
    let head = build_request("POST", "/v1/submissions?certified=true").header("content-type", JSON);
    let connection = node.connect().await;
    let (reply, _tickets) = tokio::join!(connection.send_request(head, body), async {
        let tickets = node.tickets.recv().await;
        node.shutdown.cancel();
        tickets
    });
    let answer: CertifiedResponse = reply.read_json().await;
    assert_eq!(answer.response.results, [build_rejection(Rejection::Undecided)]);
}

#[tokio::test]
async fn the_load_table_and_the_metrics_show_the_queue_delay() {
    let node = TestNode::start("").await;
    node.set_queue_delay(QueueDelay(35));
    let connection = node.connect().await;
    let table: LoadTable = connection.get_value("/v1/load").await;
    assert_eq!(table.queue_delays, [Some(QueueDelay(35))]);
    assert_eq!(table.receipt_delay, QueueDelay(35));
    let metrics = connection.send_get("/metrics").await.read_text().await;
    assert!(metrics.contains("\nproofledger_queue_delay_seconds 0.35\n"), "{metrics}");
}

#[tokio::test]
async fn a_response_waits_for_the_commit_that_seeds_its_challenge() {
    let (mut ahead, mut node) = (TestNode::start("").await, TestNode::start("").await);
    ahead.commit_seeded_challenges([0]);
    let request = build_submit_request(vec![ahead.sign_response(0), node.sign_proofs([0])]);
    let connection = node.connect().await;
    for expected in [build_rejection(Rejection::UnknownChallenge), ItemResult::Receipted] {
        let certify_batches = async {
            node.tickets.recv().await.unwrap().remove(0).send(build_certified_outcome()).unwrap();
            if expected == ItemResult::Receipted {
                node.commit_seeded_challenges([0]);
                node.tickets
                    .recv()
                    .await
                    .unwrap()
                    .remove(0)
                    .send(build_certified_outcome())
                    .unwrap();
            }
        };
        let response = tokio::join!(connection.submit_request(&request), certify_batches).0;
        assert_eq!(response.results, [expected, ItemResult::Receipted]);
    }
}

#[tokio::test]
async fn a_large_request_is_receipted_except_for_an_invalid_signature() {
    let mut node = TestNode::start("").await;
    let mut submissions: Vec<_> = (0..2000).map(|slot| node.sign_proofs([slot])).collect();
    submissions[1500].signature = submissions[0].signature;
    let response = node.submit_with_outcome(submissions, build_certified_outcome()).await;
    let mut expected = [ItemResult::Receipted; 2000];
    expected[1500] = build_rejection(Rejection::UnknownKey);
    assert_eq!(response.results, expected);
}

#[tokio::test]
async fn a_challenge_gets_its_identifier_at_commit() {
    let mut node = TestNode::start("").await;
    let submissions = vec![node.sign_challenge(4), node.sign_challenge(5)];
    let response = node.submit_with_outcome(submissions, BatchOutcome::Uncertified).await;
    assert_eq!(response.results, [0, 1].map(|id| ItemResult::Filed { challenge: ChallengeId(id) }));
}

#[tokio::test]
async fn a_counted_proof_is_receipted_again_in_json() {
    let mut node = TestNode::start("").await;
    let submissions = [node.sign_proofs([0])];
    node.commit_submissions(&submissions);
    let body = serde_json::json!({ "submissions": submissions }).to_string();
    let reply = node.connect().await.post_body("Application/JSON; charset=utf-8", body).await;
    assert_eq!(reply.read_json::<SubmitResponse>().await.results, [ItemResult::Receipted]);
}

#[tokio::test]
async fn a_refusal_a_timeout_and_a_catch_up_give_no_receipt() {
    let expect_rejection =
        |reason| SubmitResponse { results: vec![build_rejection(reason)], receipt: None };
    let mut node = TestNode::start("").await;
    let request = build_submit_request(vec![node.sign_proofs([0])]);
    let outcome = BatchOutcome::Refused(Rejection::Overloaded);
    let response = node.submit_with_outcome(request.submissions.clone(), outcome).await;
    assert_eq!(response, expect_rejection(Rejection::Overloaded));
    let status: serde_json::Value =
        node.connect().await.send_get("/v1/status").await.read_json().await;
    assert_eq!(status["overloaded_item_count"], 1);

    let node = TestNode::start("submit_timeout_ms = 20").await;
    let connection = node.connect().await;
    assert_eq!(connection.submit_request(&request).await, expect_rejection(Rejection::Undecided));
    node.set_phase(NodePhase::CatchingUp);
    assert_eq!(connection.submit_request(&request).await, expect_rejection(Rejection::NotReady));
}

#[tokio::test]
async fn shedding_refuses_only_new_challenges_beyond_the_allowance_and_does_not_verify_them() {
    let mut node = TestNode::start("").await;
    let filed = node.sign_challenge(0);
    node.commit_submissions(std::slice::from_ref(&filed));
    node.start_shedding();
    // A refusal by the sequencer shows that admission let the challenge pass.
    let refusal = BatchOutcome::Refused(Rejection::NotReady);
    let first = node
        .submit_with_outcome(vec![node.sign_challenge(2), node.sign_challenge(3)], refusal)
        .await;
    assert_eq!(first.results, [Rejection::NotReady, Rejection::Overloaded].map(build_rejection));
    // The customer's allowance has 15 more.
    for slot in 4..19 {
        let refusal = BatchOutcome::Refused(Rejection::NotReady);
        let allowed = node.submit_with_outcome(vec![node.sign_challenge(slot)], refusal).await;
        assert_eq!(allowed.results, [build_rejection(Rejection::NotReady)]);
    }
    let forge_signature = |submission| Submission { signature: Signature([1; 64]), ..submission };
    let submissions = vec![
        forge_signature(node.sign_challenge(1)),
        forge_signature(filed.clone()),
        filed,
        node.sign_proofs([0]),
    ];
    let expected = [
        build_rejection(Rejection::Overloaded),
        build_rejection(Rejection::UnknownKey),
        ItemResult::Filed { challenge: ChallengeId(0) },
        ItemResult::Receipted,
    ];
    assert_eq!(
        node.submit_with_outcome(submissions, build_certified_outcome()).await.results,
        expected
    );
}

#[tokio::test]
async fn a_malformed_body_is_refused_with_its_cause() {
    let node = TestNode::start("").await;
    let connection = node.connect().await;
    let bad_signature = br#"{"submissions": [{"signature": "zz"}]}"#;
    let cases: [(&str, &[u8], &str); 6] = [
        (JSON, b"", "EOF"),
        (JSON, br#"{"submissions": [], "wait": true}"#, "unknown field `wait`"),
        (JSON, bad_signature, "submissions[0].signature"),
        (BINARY_CONTENT_TYPE, b"", "malformed binary encoding"),
        (BINARY_CONTENT_TYPE, &[255; 4], "malformed binary encoding"),
        (BINARY_CONTENT_TYPE, &[0; 6], "malformed binary encoding"),
    ];
    for (content_type, body, cause) in cases {
        connection
            .post_body(content_type, body)
            .await
            .assert_error(400, "invalid_body", cause)
            .await;
    }
    let reply = connection.post_body("text/plain", "{}").await;
    reply.assert_error(415, "unsupported_media_type", "text/plain").await;
}

#[tokio::test]
async fn an_oversized_request_never_reaches_the_sequencer() {
    let node = TestNode::start("").await;
    let connection = node.connect().await;
    let many_items =
        build_submit_request(vec![node.sign_proofs([0; MAX_SUBMIT_ITEMS]), node.sign_proofs([0])]);
    let evidence = Evidence::Merkle(vec![ChunkOpening(vec![0; MAX_SUBMIT_BYTES])]);
    let body =
        SubmissionBody::Response { provider: ProviderId(0), challenge: ChallengeId(0), evidence };
    let large_item = build_submit_request(vec![Submission { body, signature: Signature([0; 64]) }]);
    let endless_chunks = futures::stream::repeat_with(|| std::io::Result::Ok(vec![0; 4096]));
    let cases: [(&str, Body, &str); 4] = [
        (
            BINARY_CONTENT_TYPE,
            vec![0; MAX_SUBMIT_BYTES + 1].into(),
            "524289 bytes, but the limit is 524288",
        ),
        (BINARY_CONTENT_TYPE, Body::from_stream(endless_chunks), "bytes or more"),
        (BINARY_CONTENT_TYPE, encode(&many_items).into(), "4097 items"),
        (JSON, serde_json::to_vec(&large_item).unwrap().into(), "in the binary encoding"),
    ];
    for (content_type, body, cause) in cases {
        connection
            .post_body(content_type, body)
            .await
            .assert_error(413, "body_too_large", cause)
            .await;
    }
    assert!(node.tickets.is_empty());
}

#[test]
fn a_corrupted_body_in_either_encoding_never_reaches_the_sequencer() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let node = runtime.block_on(TestNode::start(""));
    let connection = runtime.block_on(node.connect());
    let request = build_submit_request(vec![node.sign_proofs([0, 3])]);
    proptest!(ProptestConfig::with_cases(64), |(is_json: bool, position: Index, mask in 1_u8..)| {
        let (content_type, mut body) = match is_json {
            true => (JSON, serde_json::to_vec(&request).unwrap()),
            false => (BINARY_CONTENT_TYPE, encode(&request)),
        };
        *position.get_mut(&mut body) ^= mask;
        let decoded = serde_json::from_slice(&body).ok().or(decode::<SubmitRequest>(&body).ok());
        prop_assume!(decoded.as_ref().is_none_or(|other| other.submissions != request.submissions));
        let reply = runtime.block_on(connection.post_body(content_type, body));
        runtime.block_on(reply.read_body(if decoded.is_some() { 200 } else { 400 }));
        prop_assert!(node.tickets.is_empty());
    });
}
