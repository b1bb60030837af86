//! Whether answers that do not arrive make the API report saturation.
#![cfg(target_os = "linux")]

use std::time::Duration;

use proofledger_types::api::{CREDENTIAL_HEADER, NodeStatus, TIMED_OUT_HEADER};
use proofledger_types::{LATEST_PROTOCOL_VERSION, QueueDelay};
use socket2::{SockFilter, SockRef};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::connection::{build_request, wait_until};
use crate::isolation::{connect_stranger, sign_credential};
use crate::node::{PROVIDER_COUNT, TestNode};

/// The BPF instruction `ret #0`.
const DROP_PACKET: SockFilter = SockFilter::new(6, 0, 0, 0);

/// Requests more than the socket buffers hold, and reads nothing.
async fn request_pages(
    node: &TestNode,
    host: u8,
    provider: Option<u32>,
    drops_packets: bool,
) -> TcpStream {
    let mut stream = connect_stranger(node, host).await;
    if drops_packets {
        SockRef::from(&stream).attach_filter(&[DROP_PACKET]).unwrap();
    }
    let credential = provider.map(|provider| sign_credential(node, provider, provider));
    let header = credential.map(|value| format!("{CREDENTIAL_HEADER}: {value}\r\n"));
    let request =
        format!("GET /v1/providers/0/slots HTTP/1.1\r\n{}\r\n", header.unwrap_or_default());
    stream.write_all(request.repeat(8).as_bytes()).await.unwrap();
    stream
}

async fn is_saturated(node: &TestNode) -> bool {
    let status: NodeStatus = node.connect().await.send_get("/v1/status").await.read_json().await;
    status.consensus.queue_delay >= QueueDelay::SATURATED
}

#[tokio::test]
async fn only_lost_answers_to_several_providers_saturate_the_api() {
    let (node, mut streams) = (TestNode::start("").await, Vec::new());
    for host in 2..22 {
        streams.push(request_pages(&node, host, None, host % 2 == 0).await);
    }
    streams.push(request_pages(&node, 1, Some(0), true).await);
    for provider in 1..PROVIDER_COUNT {
        streams.push(request_pages(&node, 1, Some(provider), false).await);
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!is_saturated(&node).await);

    streams.push(request_pages(&node, 1, Some(1), true).await);
    wait_until(async || is_saturated(&node).await).await;
}

#[tokio::test]
async fn providers_that_report_timeouts_saturate_the_api() {
    let (node, mut connections) = (TestNode::start("").await, Vec::new());
    for provider in 0..2 {
        connections.push((node.connect().await, sign_credential(&node, provider, provider)));
    }
    wait_until(async || {
        for (connection, credential) in &connections {
            let request = build_request("GET", "/health/live").header(TIMED_OUT_HEADER, "true");
            connection.send_request(request.header(CREDENTIAL_HEADER, credential), ()).await;
        }
        is_saturated(&node).await
    })
    .await;
}

/// The kernel accepts the probes for `peer`, which never answers them. No provider can reach a
/// validator that starts during an outage.
#[tokio::test]
async fn silent_apis_saturate_a_validator_that_has_no_provider_or_one_that_is_late() {
    let peer = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_api_url = Some(format!("http://{}", peer.local_addr().unwrap()));
    let node = TestNode::start_with_peer("", (LATEST_PROTOCOL_VERSION, 10), peer_api_url).await;
    wait_until(async || is_saturated(&node).await).await;

    let connection = node.connect().await;
    let request = build_request("GET", "/health/live");
    connection
        .send_request(request.header(CREDENTIAL_HEADER, sign_credential(&node, 1, 1)), ())
        .await;
    wait_until(async || !is_saturated(&node).await).await;

    let _stream = request_pages(&node, 1, Some(0), true).await;
    wait_until(async || is_saturated(&node).await).await;
}
