use std::sync::Arc;

use proofledger_types::api::{Page, SlotInfo};
use rcgen::{CertifiedKey, KeyPair};
use rustls::crypto::aws_lc_rs::default_provider;
use tempfile::NamedTempFile;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::connection::{Connection, exchange_text, wait_until};
use crate::node::TestNode;

fn issue_certificate(pem_file: &NamedTempFile) -> CertifiedKey<KeyPair> {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    std::fs::write(pem_file, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    identity
}

async fn start_tls_node() -> (TestNode, NamedTempFile, CertifiedKey<KeyPair>) {
    let pem_file = NamedTempFile::new().unwrap();
    let identity = issue_certificate(&pem_file);
    let settings =
        format!("tls = {{ certificate_file = {0:?}, key_file = {0:?} }}", pem_file.path());
    (TestNode::start(&settings).await, pem_file, identity)
}

async fn connect_tls(
    node: &TestNode,
    trusted: &CertifiedKey<KeyPair>,
    protocol: &[u8],
) -> std::io::Result<TlsStream<TcpStream>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(trusted.cert.der().clone()).unwrap();
    let mut config = rustls::ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![protocol.to_vec()];
    let stream = TcpStream::connect(node.address).await.unwrap();
    TlsConnector::from(Arc::new(config)).connect("localhost".try_into().unwrap(), stream).await
}

#[tokio::test]
async fn a_reload_serves_the_new_certificate_and_keeps_open_connections() {
    let (node, pem_file, initial) = start_tls_node().await;
    let connection = Connection::open(connect_tls(&node, &initial, b"h2").await.unwrap()).await;
    let renewed = issue_certificate(&pem_file);
    node.tls_reload_requests.notify_one();
    wait_until(async || connect_tls(&node, &renewed, b"h2").await.is_ok()).await;
    assert_eq!(connection.send_get("/health/live").await.read_text().await, "live\n");
}

#[tokio::test]
async fn tls_serves_both_http_versions() {
    let (node, _pem_file, identity) = start_tls_node().await;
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
