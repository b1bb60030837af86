use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::connection::{Connection, exchange_text};
use crate::node::TestNode;

#[tokio::test]
async fn tls_serves_both_http_versions() {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let pem_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&pem_file, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    let node = TestNode::start(&format!(
        "tls = {{ certificate_file = {0:?}, key_file = {0:?} }}",
        pem_file.path()
    ))
    .await;
    let connect = async |protocol: &[u8]| {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        let mut config = rustls::ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = vec![protocol.to_vec()];
        let stream = TcpStream::connect(node.address).await.unwrap();
        let connector = TlsConnector::from(Arc::new(config));
        let stream = connector.connect("localhost".try_into().unwrap(), stream).await.unwrap();
        assert_eq!(stream.get_ref().1.alpn_protocol(), Some(protocol));
        stream
    };

    let connection = Connection::open(connect(b"h2").await).await;
    assert_eq!(connection.send_get("/health/live").await.read_text().await, "live\n");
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
