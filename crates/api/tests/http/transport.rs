use std::sync::Arc;
use std::time::SystemTime;

use proofledger_types::api::{Account, CREDENTIAL_HEADER, Credential, Page, SlotInfo};
use proofledger_types::{ProviderId, ValidatorId};
use rcgen::{CertifiedKey, KeyPair};
use rustls::crypto::aws_lc_rs::default_provider;
use tempfile::NamedTempFile;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::connection::{Connection, exchange_text, wait_until};
use crate::node::{SEED, TestNode};

fn issue_certificate(pem_file: &NamedTempFile) -> CertifiedKey<KeyPair> {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    std::fs::write(pem_file, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    identity
}

async fn start_tls_node(settings: &str) -> (TestNode, NamedTempFile, CertifiedKey<KeyPair>) {
    let pem_file = NamedTempFile::new().unwrap();
    let identity = issue_certificate(&pem_file);
    let settings = format!(
        "{settings}\ntls = {{ certificate_file = {0:?}, key_file = {0:?} }}",
        pem_file.path()
    );
    (TestNode::start(&settings).await, pem_file, identity)
}

fn build_connector(trusted: &CertifiedKey<KeyPair>, protocols: Vec<Vec<u8>>) -> TlsConnector {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(trusted.cert.der().clone()).unwrap();
    let mut config = rustls::ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = protocols;
    Arc::new(config).into()
}

async fn connect_tls(
    node: &TestNode,
    trusted: &CertifiedKey<KeyPair>,
    protocol: &[u8],
) -> std::io::Result<TlsStream<TcpStream>> {
    let (connector, stream) = (
        build_connector(trusted, vec![protocol.to_vec()]),
        TcpStream::connect(node.address).await.unwrap(),
    );
    connector.connect("localhost".try_into().unwrap(), stream).await
}

/// Returns a connection whose handshake offers `credential`, and that has sent no request.
async fn offer_credential(
    node: &TestNode,
    trusted: &CertifiedKey<KeyPair>,
    credential: Credential,
) -> TlsStream<TcpStream> {
    let connector =
        build_connector(trusted, vec![b"http/1.1".to_vec(), credential.to_protocol_name()]);
    let stream = TcpStream::connect(node.address).await.unwrap();
    connector.connect("localhost".try_into().unwrap(), stream).await.unwrap()
}

/// Returns the credentials of provider 0 for a handshake and for a request.
fn sign_credentials(node: &TestNode) -> [Credential; 2] {
    let key = SEED.derive_provider_seed(ProviderId(0)).to_signing_key();
    let account = Account::Provider(ProviderId(0));
    [Credential::sign_for_handshake, Credential::sign]
        .map(|sign| sign(&node.chain, ValidatorId(0), account, &key, SystemTime::now()))
}

/// Returns the refusal of a stream, which names the client, or nothing if the connection is closed.
async fn request_stream(mut stream: TlsStream<TcpStream>, credential: Credential) -> String {
    let request = format!(
        "GET /v1/slashes/stream HTTP/1.1\r\nconnection: close\r\n{CREDENTIAL_HEADER}: {}\r\n\r\n",
        credential.to_header()
    );
    let mut response = String::new();
    _ = stream.write_all(request.as_bytes()).await;
    _ = stream.read_to_string(&mut response).await;
    response
}

#[tokio::test]
async fn a_handshake_credential_protects_a_few_handshakes_from_their_address_and_gives_no_share() {
    let settings = "max_connections_per_client = 20\nmax_streams_per_client = 0";
    let (node, _pem_file, identity) = start_tls_node(settings).await;
    let [for_handshake, for_request] = sign_credentials(&node);
    let replayed = offer_credential(&node, &identity, for_handshake).await;
    let response = request_stream(replayed, for_handshake).await;
    assert!(response.contains("client 127.0.0.1 exceeds"), "{response}");

    let (mut streams, mut strangers) = (Vec::new(), Vec::new());
    for credential in [for_request].into_iter().chain([for_handshake; 9]) {
        streams.push(offer_credential(&node, &identity, credential).await);
    }
    for _ in 0..20 {
        let stranger = Connection::open(connect_tls(&node, &identity, b"h2").await.unwrap()).await;
        stranger.send_get("/health/live").await.read_body(200).await;
        strangers.push(stranger);
    }
    // The first has the wrong signature domain, and the second is the oldest of nine.
    for stream in streams.drain(..2) {
        assert_eq!(request_stream(stream, for_request).await, "");
    }
    for stream in streams {
        let response = request_stream(stream, for_request).await;
        assert!(response.contains("client provider 0 exceeds"), "{response}");
    }
}

#[tokio::test]
async fn replays_of_a_handshake_credential_do_not_displace_its_first_use() {
    let (node, _pem_file, identity) = start_tls_node("max_streams_per_client = 0").await;
    let [for_handshake, for_request] = sign_credentials(&node);
    let mut streams = Vec::new();
    for _ in 0..20 {
        streams.push(offer_credential(&node, &identity, for_handshake).await);
    }
    let response = request_stream(streams.remove(0), for_request).await;
    assert!(response.contains("client provider 0 exceeds"), "{response}");
}

/// Each handshake waits for its first request while more arrive than the validator has room for.
#[tokio::test]
async fn every_handshake_with_a_key_exchange_can_finish_and_the_excess_gets_none() {
    // The memory is that of 64 connections.
    let (node, _pem_file, identity) = start_tls_node("max_buffered_bytes = 8388608").await;
    let connector = build_connector(&identity, vec![b"http/1.1".to_vec()]);
    let connect = async |index: u8| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 1, index], 0).into()).unwrap();
        let stream = socket.connect(node.address).await?;
        connector.connect("localhost".try_into().unwrap(), stream).await
    };
    let (mut streams, started_at) = (Vec::new(), std::time::Instant::now());
    for index in 1..=100 {
        streams.extend(connect(index).await);
    }
    let begun_count = streams.len();
    // The handshakes that have waited for a second count as stalled.
    let stalled_count = 16 * started_at.elapsed().as_secs() as usize;
    let request = "GET /metrics HTTP/1.1\r\nconnection: close\r\n\r\n";
    let mut responses = Vec::new();
    for mut stream in streams {
        let mut response = String::new();
        _ = stream.write_all(request.as_bytes()).await;
        _ = stream.read_to_string(&mut response).await;
        responses.extend(response.starts_with("HTTP/1.1 200").then_some(response));
    }
    let finished_count = responses.len();
    assert!(
        finished_count + stalled_count >= begun_count,
        "{finished_count} of {begun_count} finished"
    );
    for (name, count) in
        [("tls_key_exchanges", begun_count), ("refused_tls_handshakes", 100 - begun_count)]
    {
        assert!(responses[0].contains(&format!("_{name}_total {count}\n")), "{}", responses[0]);
    }
}

#[tokio::test]
async fn a_reload_serves_the_new_certificate_and_keeps_open_connections() {
    let (node, pem_file, initial) = start_tls_node("").await;
    let connection = Connection::open(connect_tls(&node, &initial, b"h2").await.unwrap()).await;
    let renewed = issue_certificate(&pem_file);
    node.tls_reload_requests.notify_one();
    wait_until(async || connect_tls(&node, &renewed, b"h2").await.is_ok()).await;
    assert_eq!(connection.send_get("/health/live").await.read_text().await, "live\n");
}

#[tokio::test]
async fn tls_serves_both_http_versions() {
    let (node, _pem_file, identity) = start_tls_node("").await;
    let connect = async |protocol: &[u8]| {
        let stream = connect_tls(&node, &identity, protocol).await.unwrap();
        assert_eq!(stream.get_ref().1.alpn_protocol(), Some(protocol));
        stream
    };

    let connection = Connection::open(connect(b"h2").await).await;
    assert_eq!(connection.send_get("/health/live").await.read_text().await, "live\n");
    // Both directions exceed the TLS buffer and the input of one poll.
    let page: Page<SlotInfo> = connection.get_value("/v1/providers/0/slots").await;
    assert_eq!(page.items.len(), 1000);
    let reply = connection
        .post_body("application/json", format!("{:1$}{{\"submissions\": []}}", "", 60_000))
        .await;
    reply.read_body(200).await;
    let request = "GET /health/live HTTP/1.1\r\nconnection: close\r\n\r\n";
    let response = exchange_text(connect(b"http/1.1").await, request).await;
    assert!(response.starts_with("HTTP/1.1 200") && response.ends_with("live\n"), "{response}");
}

#[tokio::test]
async fn a_missing_tls_file_is_named() {
    let node =
        TestNode::start("tls = { certificate_file = 'absent.pem', key_file = 'key.pem' }").await;
    let error = node.server.await.unwrap().unwrap_err().to_string();
    assert!(error.starts_with("cannot use api.tls.certificate_file absent.pem"), "{error}");
}

/// The HTTP library can skip empty lines, and would then serve frames that nobody counts.
#[tokio::test]
async fn http2_is_served_only_if_the_preface_is_the_first_input() {
    const SETTINGS_FRAME_TYPE: u8 = 4;
    let node = TestNode::start("").await;
    for prefix in ["", "\n", "\r\n", "\r\n\r\n\n"] {
        let mut stream = TcpStream::connect(node.address).await.unwrap();
        let input = format!("{prefix}PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0");
        stream.write_all(input.as_bytes()).await.unwrap();
        let mut header = [0; 9];
        let is_served =
            stream.read_exact(&mut header).await.is_ok() && header[3] == SETTINGS_FRAME_TYPE;
        assert_eq!(is_served, prefix.is_empty(), "the prefix is {prefix:?}");
    }
    let stream = TcpStream::connect(node.address).await.unwrap();
    let response = exchange_text(stream, "\r\nGET /health/live HTTP/1.0\r\n\r\n").await;
    assert!(response.contains(" 200 OK"), "{response}");
}

/// A timeout here is the expected result, so a slow machine cannot make the test fail.
#[tokio::test]
async fn an_emulated_outage_silences_old_and_new_connections_but_not_the_supervisor() {
    let (node, silence) = (TestNode::start("").await, std::time::Duration::from_millis(300));
    let connection = node.connect().await;
    connection.send_get("/health/live").await.read_body(200).await;
    node.emulated_outage.set_active(true);
    wait_until(async || timeout(silence, TcpStream::connect(node.address)).await.is_err()).await;
    wait_until(async || timeout(silence, connection.send_get("/health/live")).await.is_err()).await;

    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket2::SockRef::from(&socket).set_ttl_v4(proofledger_api::OUTAGE_BYPASS_TTL).unwrap();
    let supervisor = Connection::open(socket.connect(node.address).await.unwrap()).await;
    supervisor.send_get("/health/live").await.read_body(200).await;

    node.emulated_outage.set_active(false);
    for connection in [connection, node.connect().await] {
        connection.send_get("/health/live").await.read_body(200).await;
    }
}

#[tokio::test]
async fn the_largest_timeouts_leave_the_api_usable() {
    let settings = ["header", "body", "write", "submit"]
        .map(|name| format!("{name}_timeout_ms = {}\n", u32::MAX));
    let node = TestNode::start(&settings.concat()).await;
    node.connect().await.send_get("/health/live").await.read_body(200).await;
}

/// Each part is within the timeout of the one before it, but the headers as a whole are late.
#[tokio::test]
async fn the_header_timeout_of_the_first_request_runs_from_the_connection() {
    let node = TestNode::start("header_timeout_ms = 1500").await;
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    for part in ["GET /health/live", " HTTP/1.0\r\n\r\n"] {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        // The server may have closed the connection.
        _ = stream.write_all(part.as_bytes()).await;
    }
    let mut response = String::new();
    _ = stream.read_to_string(&mut response).await;
    assert!(!response.contains("200 OK"), "{response}");
}
