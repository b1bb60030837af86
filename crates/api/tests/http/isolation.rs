//! Clients at many loopback addresses, which only Linux routes by default.
#![cfg(target_os = "linux")]

use std::time::{Duration, SystemTime};

use proofledger_types::api::*;
use proofledger_types::{CustomerId, ProviderId, ValidatorId};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};

use crate::connection::{Connection, build_request, wait_until};
use crate::node::{SEED, TestNode, build_certified_outcome};

const STRANGER_HOSTS: std::ops::Range<u8> = 2..202;

async fn connect_stranger(node: &TestNode, host: u8) -> TcpStream {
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
    let mut node = TestNode::start("max_buffered_bytes = 4_000_000").await;
    let mut unread = Vec::new();
    for host in STRANGER_HOSTS {
        let connection = Connection::open(connect_stranger(&node, host).await).await;
        unread.push((connection.send_get("/v1/providers/0/slots").await, connection));
    }
    let connection = node.connect().await;
    connection.send_get("/v1/providers/0/slots?limit=990").await.read_text().await;
    let metrics = connection.send_get("/metrics").await.read_text().await;
    assert!(!metrics.contains("proofledger_displaced_connections_total 0"), "{metrics}");
    assert_provider_is_served(&mut node).await;
}

#[tokio::test]
async fn incomplete_bodies_refuse_no_provider() {
    // Exactly 200 bodies of 20,000 bytes with the overhead of their requests.
    let mut node =
        TestNode::start("max_buffered_bytes = 4_409_600\nbody_timeout_ms = 600000").await;
    let request = format!(
        "POST /v1/submissions HTTP/1.1\r\ncontent-type: application/json\r\n\
         content-length: 20001\r\n\r\n{:20000}",
        ""
    );
    let mut streams = Vec::new();
    for host in STRANGER_HOSTS {
        let stream = streams.push_mut(connect_stranger(&node, host).await);
        stream.write_all(request.as_bytes()).await.unwrap();
    }
    let connection = node.connect().await;
    wait_until(async || {
        connection.post_body(BINARY_CONTENT_TYPE, vec![0; 5]).await.read_body(200).await;
        let metrics = connection.send_get("/metrics").await.read_text().await;
        metrics.contains("proofledger_displaced_connections_total 1")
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
