use axum::body::Body;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use proofledger_api::ApiConfig;
use proofledger_types::api::{BINARY_CONTENT_TYPE, CREDENTIAL_HEADER, SubmitRequest};
use proofledger_types::*;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::connection::{build_request, exchange_text, wait_until};
use crate::node::{SEED, TestNode};

const LIMIT_SCOPES: [(&str, u16, &str); 2] =
    [("", 503, "overloaded"), ("_per_client", 429, "client_limit")];
const LARGE_PAGE: &str = "/v1/providers/0/slots";

async fn wait_for_success(node: &TestNode, path: &str) {
    wait_until(async || node.connect().await.send_get(path).await.0.status() == 200).await;
}

#[tokio::test]
async fn a_connection_over_the_limit_displaces_the_oldest() {
    for setting in [
        "max_connections = 2",
        "max_connections_per_client = 2",
        "max_buffered_bytes_per_client = 375_000",
    ] {
        let node = TestNode::start(setting).await;
        let oldest = TcpStream::connect(node.address).await.unwrap();
        let newer = [node.connect().await, node.connect().await];
        for connection in newer.iter().rev() {
            connection.send_get("/health/live").await.read_text().await;
        }
        assert_eq!(exchange_text(oldest, "").await, "");
    }
}

#[tokio::test]
async fn a_stream_or_large_response_over_the_limit_is_refused_until_another_ends() {
    for (suffix, status, code) in LIMIT_SCOPES {
        for (setting, path) in [
            (format!("max_streams{suffix} = 1"), "/v1/slashes/stream"),
            (format!("max_buffered_bytes{suffix} = 1080000"), LARGE_PAGE),
        ] {
            let node = TestNode::start(&setting).await;
            let connection = node.connect().await;
            let unread_reply = connection.send_get(path).await;
            connection.send_get(path).await.assert_error(status, code, &setting).await;
            connection.send_get("/v1/status").await.read_text().await;
            drop(unread_reply);
            wait_for_success(&node, path).await;
        }
    }
}

#[tokio::test]
async fn concurrent_pages_wait_instead_of_exceeding_the_buffer_limit() {
    // The 200 pages have 38 MB, which count as 114 MB.
    let node = TestNode::start("max_buffered_bytes_per_client = 48_000_000").await;
    let connection = node.connect().await;
    let read_page = async |_| connection.send_get(LARGE_PAGE).await.read_body(200).await;
    let pages = join_all((0..200).map(read_page)).await;
    assert!(pages.iter().all(|page| *page == pages[0]));
}

#[tokio::test]
async fn a_request_body_counts_as_buffered_bytes() {
    let setting = "max_buffered_bytes_per_client = 100";
    let node = TestNode::start(setting).await;
    let reply = node.connect().await.post_body(BINARY_CONTENT_TYPE, vec![0; 101]).await;
    reply.assert_error(429, "client_limit", setting).await;
}

#[tokio::test]
async fn the_spare_capacity_of_a_body_counts_as_buffered_bytes() {
    // The connection, the request and the 270,000 bytes of its body would fit.
    let setting = "max_buffered_bytes = 900000";
    let node = TestNode::start(setting).await;
    let chunks = stream::repeat(vec![0; 1000]).take(270).map(Ok::<_, std::io::Error>);
    let connection = node.connect().await;
    let reply = connection.post_body(BINARY_CONTENT_TYPE, Body::from_stream(chunks)).await;
    reply.assert_error(503, "overloaded", setting).await;
    let reply = connection.post_body(BINARY_CONTENT_TYPE, vec![0; 270_000]).await;
    reply.assert_error(400, "invalid_body", "malformed").await;
}

#[tokio::test]
async fn decoded_evidence_and_submissions_count_as_buffered_bytes() {
    let setting = "max_buffered_bytes_per_client = 6000000";
    let node = TestNode::start(setting).await;
    let build_body = |opening_count, opening_bytes| {
        let evidence = Evidence::Merkle(vec![ChunkOpening(vec![0; opening_bytes]); opening_count]);
        let (provider, challenge) = (ProviderId(0), ChallengeId(0));
        let key = SEED.derive_provider_seed(provider).to_signing_key();
        let body = SubmissionBody::Response { provider, challenge, evidence };
        SubmitRequest { submissions: vec![body.sign(&node.chain, &key)], wait_for_commit: false }
    };
    let connection = node.connect().await;
    connection.submit_request(&build_body(400, 1000)).await;
    let reply = connection.post_body(BINARY_CONTENT_TYPE, encode(&build_body(100_000, 0))).await;
    reply.assert_error(429, "client_limit", setting).await;
    let submissions = vec![node.sign_challenge(0); 2000];
    let copies = encode(&SubmitRequest { submissions, wait_for_commit: false });
    let reply = connection.post_body(BINARY_CONTENT_TYPE, copies).await;
    reply.assert_error(429, "client_limit", setting).await;
    let json = serde_json::to_vec(&build_body(200_000, 0)).unwrap();
    let reply = connection.post_body("application/json", json).await;
    reply.assert_error(413, "body_too_large", "JSON values").await;
}

#[tokio::test]
async fn a_client_that_reads_a_burst_of_refusals_keeps_its_connection() {
    let setting = "max_buffered_bytes_per_client = 100";
    let node = TestNode::start(setting).await;
    let connection = node.connect().await;
    let read_refusal = async |_| {
        connection.send_get("/v1/status").await.assert_error(429, "client_limit", setting).await;
    };
    join_all((0..4000).map(read_refusal)).await;
}

#[tokio::test]
async fn a_client_that_leaves_responses_unread_is_disconnected() {
    for (settings, path, request_count) in [
        ("max_buffered_bytes_per_client = 100\nwrite_timeout_ms = 600_000", "/v1/status", 4000),
        ("max_buffered_bytes_per_client = 100\nwrite_timeout_ms = 100", "/v1/status", 1),
        ("write_timeout_ms = 100", "/v1/status", 1),
        ("write_timeout_ms = 100", "/v1/slashes/stream", 1),
    ] {
        let node = TestNode::start(settings).await;
        let stream = TokioIo::new(TcpStream::connect(node.address).await.unwrap());
        let mut builder = http2::Builder::new(TokioExecutor::new());
        let (mut sender, connection) =
            builder.initial_stream_window_size(0).handshake(stream).await.unwrap();
        let send_request =
            |_| sender.send_request(build_request("GET", path).body(String::new()).unwrap());
        let _replies: Vec<_> = (0..request_count).map(send_request).collect();
        let task = tokio::spawn(connection);
        wait_until(async || task.is_finished()).await;
    }
}

#[tokio::test]
async fn requests_over_the_rate_are_refused() {
    let setting = "max_requests_per_second_per_client = 1";
    let node = TestNode::start(setting).await;
    let connection = node.connect().await;
    let replies = join_all((0..200).map(|_| connection.send_get("/health/live"))).await;
    let (served, mut refused): (Vec<_>, _) =
        replies.into_iter().partition(|reply| reply.0.status() == 200);
    assert!(served.len() >= 2);
    let refusal = refused.pop().unwrap();
    assert_eq!(refusal.0.headers()["retry-after"], "1");
    refusal.assert_error(429, "client_limit", setting).await;
}

#[tokio::test]
async fn incomplete_headers_and_bodies_time_out() {
    let node = TestNode::start("header_timeout_ms = 50").await;
    for request in ["", "GET /v1/status HTTP/1.1\r\nHost:"] {
        assert_eq!(
            exchange_text(TcpStream::connect(node.address).await.unwrap(), request).await,
            ""
        );
    }

    let node = TestNode::start("body_timeout_ms = 50").await;
    let request = "POST /v1/submissions HTTP/1.1\r\ncontent-type: application/json\r\n\
        content-length: 9\r\n\r\n{";
    let response = exchange_text(TcpStream::connect(node.address).await.unwrap(), request).await;
    assert!(
        response.starts_with("HTTP/1.1 408") && response.contains("body_timeout_ms = 50"),
        "{response}"
    );
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_client_that_reads_nothing_is_disconnected() {
    let node = TestNode::start("write_timeout_ms = 100").await;
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    let request = format!("GET {LARGE_PAGE} HTTP/1.1\r\n\r\n");
    wait_until(async || stream.write_all(request.as_bytes()).await.is_err()).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_socket_that_is_not_being_read_is_charged_its_receive_buffer_before_that_fills() {
    let node = TestNode::start("max_buffered_bytes = 18_000_000").await;
    // The padding makes the buffer grow, and the server stops reading at the start of a third request.
    let requests = format!(
        "GET /health/live HTTP/1.1\r\n{CREDENTIAL_HEADER}: {}\r\n\r\n\
         GET /v1/slashes/stream HTTP/1.1\r\npadding: {:01000}\r\n\r\nGET",
        crate::isolation::sign_credential(&node, 0, 0),
        0
    );
    let mut closures = FuturesUnordered::new();
    for _ in 0..200 {
        let stream = TcpStream::connect(node.address).await.unwrap();
        closures.push(exchange_text(stream, &requests));
    }
    let closure = tokio::time::timeout(std::time::Duration::from_secs(30), closures.next());
    closure.await.expect("no connection was displaced");
}

#[test]
fn an_unknown_or_zero_setting_is_refused() {
    for (setting, cause) in
        [("max_conections = 1", "unknown field"), ("body_timeout_ms = 0", "nonzero")]
    {
        let error = toml::from_str::<ApiConfig>(setting).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[tokio::test]
async fn a_certified_status_is_reserved_by_its_size_before_it_is_built() {
    // The status has 102 KB. Its JSON would fit, but the estimate of four times that does not.
    let setting = "max_buffered_bytes_per_client = 1_250_000";
    for rules in crate::node::UNLIMITED_OPENING_RULES {
        check_status_reservation(TestNode::start_with_rules(setting, rules).await).await;
    }
}

async fn check_status_reservation(mut node: TestNode) {
    node.commit_seeded_challenges((0..3000).step_by(3));
    node.advance_to_round(Round(20));
    let (connection, path) = (node.connect().await, "/v1/certified-status?providers=0");
    let request = build_request("GET", path).header("accept", BINARY_CONTENT_TYPE);
    let bytes = connection.send_request(request, ()).await.read_body(200).await;
    assert!(bytes.len() > 100_000, "{} bytes", bytes.len());
    connection.send_get(path).await.assert_error(429, "client_limit", "1250000").await;
}
