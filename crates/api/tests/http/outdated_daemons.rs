//! What a daemon of a release before protocol version 5 is told.
#![cfg(target_os = "linux")]

use proofledger_types::api::*;

use crate::connection::build_request;
use crate::isolation::sign_credential;
use crate::node::TestNode;

#[tokio::test]
async fn only_a_binary_client_with_a_credential_and_no_version_is_told_to_upgrade() {
    let node = TestNode::start("").await;
    let (connection, credential) = (node.connect().await, sign_credential(&node, 0, 0));
    let fetch_status = async |headers: &[(&str, &str)]| {
        let request = build_request("GET", "/v1/status");
        let request = headers.iter().fold(request, |request, it| request.header(it.0, it.1));
        connection.send_request(request, "").await
    };
    let (binary, credential) = (("accept", BINARY_CONTENT_TYPE), (CREDENTIAL_HEADER, &*credential));
    for headers in
        [&[binary][..], &[credential], &[binary, credential, (PROTOCOL_VERSION_HEADER, "5")]]
    {
        fetch_status(headers).await.read_body(200).await;
    }
    // The second is the probe of release 0.3.0.
    for headers in [&[binary, credential][..], &[credential]] {
        let reply = fetch_status(headers).await;
        reply.assert_error(503, "not_ready", "upgrade it to proofledger 0.6").await;
    }
}
