//! Clients at many loopback addresses, which only Linux routes by default.
#![cfg(target_os = "linux")]

use std::time::{Duration, Instant, SystemTime};

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use proofledger_types::api::*;
use proofledger_types::{CustomerId, ProviderId, Submission, ValidatorId, encode};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};

use crate::connection::{Connection, Reply, build_request, wait_until};
use crate::node::{SEED, TestNode, build_certified_outcome};

const STRANGER_HOSTS: std::ops::Range<u8> = 2..202;

pub async fn connect_stranger(node: &TestNode, host: u8) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    socket.connect(node.address).await.unwrap()
}

async fn assert_provider_is_served(node: &mut TestNode) {
    node.connect().await.send_get("/v1/providers/0/slots?limit=200").await.read_text().await;
    let submissions = vec![node.sign_proofs((0..300).step_by(3))];
    let response = node.submit_with_outcome(submissions, build_certified_outcome()).await;
    assert_eq!(response.results, [ItemResult::Receipted; 100]);
}

#[tokio::test]
async fn unread_responses_refuse_no_provider() {
    let mut node = TestNode::start("max_buffered_bytes = 18_000_000").await;
    let mut unread = Vec::new();
    for host in STRANGER_HOSTS {
        let connection = Connection::open(connect_stranger(&node, host).await).await;
        unread.push((connection.send_get("/v1/providers/0/slots").await, connection));
    }
    let connection = node.connect().await;
    connection.send_get("/v1/providers/0/slots?limit=900").await.read_text().await;
    let metrics = connection.send_get("/metrics").await.read_text().await;
    assert!(!metrics.contains("proofledger_displaced_connections_total 0"), "{metrics}");
    assert_provider_is_served(&mut node).await;
}

#[tokio::test]
async fn incomplete_bodies_refuse_no_provider() {
    // 200 bodies of 40,000 bytes do not fit.
    let mut node =
        TestNode::start("max_buffered_bytes = 18_000_000\nbody_timeout_ms = 600000").await;
    let request = format!(
        "POST /v1/submissions HTTP/1.1\r\ncontent-type: application/json\r\n\
         content-length: 40001\r\n\r\n{:40000}",
        ""
    );
    let mut streams = Vec::new();
    for host in STRANGER_HOSTS {
        let stream = streams.push_mut(connect_stranger(&node, host).await);
        stream.write_all(request.as_bytes()).await.unwrap();
    }
    // While no body has been read whole, the provider's request is the largest, and is rightly refused.
    wait_until(async || {
        procfs::net::tcp().unwrap().iter().all(|socket| {
            (socket.local_address != node.address || socket.rx_queue == 0)
                && (socket.remote_address != node.address || socket.tx_queue == 0)
        })
    })
    .await;
    let connection = node.connect().await;
    wait_until(async || {
        connection.post_body(BINARY_CONTENT_TYPE, vec![0; 5]).await.read_body(200).await;
        let metrics = connection.send_get("/metrics").await.read_text().await;
        !metrics.contains("proofledger_displaced_connections_total 0")
    })
    .await;
    assert_provider_is_served(&mut node).await;
}

#[tokio::test]
async fn idle_connections_refuse_no_provider() {
    let mut node = TestNode::start("max_connections = 50").await;
    let mut streams = Vec::new();
    for host in STRANGER_HOSTS {
        streams.push(connect_stranger(&node, 2 + host % 10).await);
    }
    assert_provider_is_served(&mut node).await;
}

#[tokio::test]
async fn only_a_fresh_credential_for_this_validator_authenticates() {
    let node = TestNode::start("max_streams_per_client = 0").await;
    let (provider, customer) = (Account::Provider(ProviderId(1)), Account::Customer(CustomerId(0)));
    let provider_key = &SEED.derive_provider_seed(ProviderId(1)).to_signing_key();
    let customer_key = &SEED.derive_customer_seed(CustomerId(0)).to_signing_key();
    let (now, excess) = (SystemTime::now(), CREDENTIAL_LIFETIME + Duration::from_secs(3600));
    for (validator, account, key, time, expected_client) in [
        (0, provider, provider_key, now, "provider 1"),
        (0, customer, customer_key, now, "customer 0"),
        (1, provider, provider_key, now, "127.0.0.1"),
        (0, provider, customer_key, now, "127.0.0.1"),
        (0, provider, provider_key, now - excess, "127.0.0.1"),
        (0, provider, provider_key, now + excess, "127.0.0.1"),
        (0, Account::Provider(ProviderId(99)), provider_key, now, "127.0.0.1"),
    ] {
        let credential = Credential::sign(&node.chain, ValidatorId(validator), account, key, time);
        let request = build_request("GET", "/v1/slashes/stream")
            .header(CREDENTIAL_HEADER, credential.to_header());
        let reply = node.connect().await.send_request(request, ()).await;
        reply.assert_error(429, "client_limit", &format!("client {expected_client} exceeds")).await;
    }
}

pub fn sign_credential(node: &TestNode, provider: u32, signer: u32) -> String {
    let key = SEED.derive_provider_seed(ProviderId(signer)).to_signing_key();
    let account = Account::Provider(ProviderId(provider));
    Credential::sign(&node.chain, ValidatorId(0), account, &key, SystemTime::now()).to_header()
}

#[tokio::test]
async fn idle_connections_from_its_address_neither_refuse_nor_displace_a_provider() {
    let node = TestNode::start("max_connections_per_client = 20").await;
    let open_idle = async || join_all((0..100).map(|_| connect_stranger(&node, 1))).await;
    let _idle = open_idle().await;
    let connection = node.connect().await;
    let request =
        build_request("GET", "/v1/status").header(CREDENTIAL_HEADER, sign_credential(&node, 0, 0));
    connection.send_request(request, ()).await.read_text().await;
    let _idle = open_idle().await;
    wait_until(async || {
        let metrics = connection.send_get("/metrics").await.read_text().await;
        metrics.contains("proofledger_displaced_connections_total 180")
    })
    .await;
}

#[tokio::test]
async fn each_valid_credential_of_a_gateway_adds_to_its_limits() {
    let node = TestNode::start("max_streams_per_client = 1").await;
    let (connection, mut streams) = (node.connect().await, Vec::new());
    for (provider, signer, expected_status) in
        [(0, 0, 200), (0, 0, 429), (1, 2, 429), (1, 1, 200), (1, 1, 429), (2, 2, 200)]
    {
        let request = build_request("GET", "/v1/slashes/stream")
            .header(CREDENTIAL_HEADER, sign_credential(&node, 0, 0))
            .header(CREDENTIAL_HEADER, sign_credential(&node, provider, signer));
        let reply = streams.push_mut(connection.send_request(request, ()).await);
        assert_eq!(reply.0.status(), expected_status, "provider {provider}, signer {signer}");
    }
}

#[tokio::test]
async fn every_credential_of_a_first_request_counts_before_its_handler_runs() {
    let node = TestNode::start("max_streams_per_client = 1").await;
    let mut streams = Vec::new();
    for (providers, expected_status) in [(0..1, 200), (0..1, 429), (0..2, 200)] {
        let request =
            providers.fold(build_request("GET", "/v1/slashes/stream"), |request, provider| {
                request.header(CREDENTIAL_HEADER, sign_credential(&node, provider, provider))
            });
        let reply = streams.push_mut(node.connect().await.send_request(request, ()).await);
        assert_eq!(reply.0.status(), expected_status);
    }
}

fn encode_invalid_request(node: &TestNode) -> Vec<u8> {
    let invalid =
        Submission { signature: node.sign_challenge(1).signature, ..node.sign_challenge(0) };
    encode(&SubmitRequest { submissions: vec![invalid; 2048], wait_for_commit: false })
}

#[tokio::test]
async fn a_wait_behind_own_invalid_requests_does_not_count_as_queue_delay() {
    let mut node = TestNode::start("max_buffered_bytes_per_client = 1_000_000_000").await;
    let submissions = (0..600).map(|slot| node.sign_proofs([slot])).collect();
    let proofs = encode(&SubmitRequest { submissions, wait_for_commit: false });
    let (connection, body) = (node.connect().await, encode_invalid_request(&node));
    let mut flood: FuturesUnordered<_> =
        (0..40).map(|_| connection.post_body(BINARY_CONTENT_TYPE, body.clone())).collect();
    flood.next().await.unwrap().read_body(200).await;
    let started_at = Instant::now();
    tokio::select! {
        biased;
        _ = node.tickets.recv() => {}
        reply = connection.post_body(BINARY_CONTENT_TYPE, proofs) => panic!("{:?}", reply.0),
    }
    let (counted_wait, wait) = (node.get_last_counted_wait(), started_at.elapsed());
    assert!(!counted_wait.is_zero() && counted_wait < wait / 3, "{counted_wait:?} of {wait:?}");
}

#[tokio::test]
async fn requests_with_many_invalid_signatures_delay_no_request_with_few() {
    let node = TestNode::start("max_buffered_bytes_per_client = 1_000_000_000").await;
    let body = encode_invalid_request(&node);
    let connection = node.connect().await;
    let mut flood: FuturesUnordered<_> =
        (0..60).map(|_| connection.post_body(BINARY_CONTENT_TYPE, body.clone())).collect();
    flood.next().await.unwrap().read_body(200).await;
    // It is too large for the server's thread. One client's jobs in one queue run in order.
    let padded_json = format!("{:1$}{{\"submissions\": []}}", "", 30_000);
    connection.post_body("application/json", padded_json).await.read_body(200).await;
    while let Some(Some(_)) = flood.next().now_or_never() {}
    assert!(flood.len() > 16, "only {} requests remain", flood.len());
}

#[tokio::test]
async fn a_burst_of_connections_waits_in_the_listen_backlog() {
    let node = TestNode::start("").await;
    node.connect().await.send_get("/health/live").await.read_text().await;
    let kernel_limit = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap();
    // The server shares this thread, so its acceptor stops after at most 160 of these.
    let connect = |_| std::net::TcpStream::connect_timeout(&node.address, Duration::from_secs(30));
    let count = kernel_limit.trim().parse::<usize>().unwrap().min(160 + 200);
    (0..count).map(connect).collect::<Result<Vec<_>, _>>().unwrap();
}

/// Opens a stream from `host` with the credential of provider 1 for `time`, and returns its status.
async fn open_stream(
    node: &TestNode,
    (host, time, is_exclusive): (u8, SystemTime, bool),
    held: &mut Vec<(Connection, Reply)>,
) -> u16 {
    let key = SEED.derive_provider_seed(ProviderId(1)).to_signing_key();
    let account = Account::Provider(ProviderId(1));
    let credential = Credential::sign(&node.chain, ValidatorId(0), account, &key, time);
    let request = build_request("GET", "/v1/slashes/stream")
        .header(CREDENTIAL_HEADER, credential.to_header())
        .header(CREDENTIAL_SCOPE_HEADER, if is_exclusive { CONNECTION_SCOPE } else { "address" });
    let connection = Connection::open(connect_stranger(node, host).await).await;
    let reply = connection.send_request(request, ()).await;
    held.push_mut((connection, reply)).1.0.status().as_u16()
}

/// Each client may have one stream, so a refusal shows that two connections are one client.
#[tokio::test]
async fn replayed_credential_does_not_use_its_owners_share() {
    let (first, later) = (SystemTime::now(), SystemTime::now() + Duration::from_secs(1));
    for (uses, expected_statuses) in [
        // The owner opens two connections.
        (&[(1, first, false), (1, first, false)][..], &[200, 429][..]),
        // A stranger at another address shows the credential before or after its owner.
        (&[(2, first, false), (1, first, false)], &[200, 200]),
        // A stranger at the owner's address gets only the share of that address.
        (&[(1, first, true), (1, first, false), (1, first, true)], &[200, 200, 429]),
        // A stranger was first, as after a restart. Its stream then counts for its address.
        (&[(2, first, true), (1, later, true), (2, later, true)], &[200, 200, 429]),
        (&[(1, first, false), (1, later, true), (1, first, false)], &[200, 200, 429]),
    ] {
        let (node, mut held) = (TestNode::start("max_streams_per_client = 1").await, Vec::new());
        for (&credential_use, &expected) in uses.iter().zip(expected_statuses) {
            assert_eq!(open_stream(&node, credential_use, &mut held).await, expected, "{uses:?}");
        }
    }
}

#[tokio::test]
async fn replayed_credential_takes_no_share_from_a_gateway() {
    let node = TestNode::start("max_streams_per_client = 1").await;
    let credentials = [0, 1].map(|provider| sign_credential(&node, provider, provider));
    let build_stream_request = || build_request("GET", "/v1/slashes/stream");
    let request = (credentials.iter())
        .fold(build_stream_request(), |request, value| request.header(CREDENTIAL_HEADER, value));
    let (gateway, stranger) = (node.connect().await, connect_stranger(&node, 2).await);
    let _first = gateway.send_request(request, ()).await;
    let replay = build_stream_request().header(CREDENTIAL_HEADER, &credentials[1]);
    let stranger = Connection::open(stranger).await;
    let _replayed = stranger.send_request(replay, ()).await;
    assert_eq!(gateway.send_request(build_stream_request(), ()).await.0.status(), 200);
}
