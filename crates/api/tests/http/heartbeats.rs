//! Which heartbeats reach the sequencer.
#![cfg(target_os = "linux")]

use std::time::{Duration, SystemTime};

use proofledger_types::api::*;
use proofledger_types::*;

use crate::connection::{Connection, Reply, build_request};
use crate::isolation::{connect_stranger, sign_credential};
use crate::node::{SEED, TestNode};

async fn post_heartbeat(connection: &Connection, credentials: &[String], body: &str) -> Reply {
    let request = build_request("POST", HEARTBEAT_PATH).header("content-type", "application/json");
    let request =
        credentials.iter().fold(request, |request, value| request.header(CREDENTIAL_HEADER, value));
    connection.send_request(request, body.to_owned()).await
}

async fn list_unauthenticated(reply: Reply) -> Vec<u32> {
    let answer: HeartbeatResponse = reply.read_json().await;
    answer.unauthenticated_providers.iter().map(|provider| provider.0).collect()
}

#[tokio::test]
async fn heartbeat_counts_only_for_the_providers_whose_credentials_the_connection_has_shown() {
    let node = TestNode::start("").await;
    let (connection, body) = (node.connect().await, r#"{"providers": [0, 1, 2, 99]}"#);
    assert_eq!(list_unauthenticated(post_heartbeat(&connection, &[], body).await).await.len(), 4);
    assert_eq!(node.take_heartbeats(), []);

    // The credential of provider 2 has another's signature.
    let credentials =
        [(0, 0), (1, 1), (2, 0)].map(|(id, signer)| sign_credential(&node, id, signer));
    for shown_count in [3, 1] {
        let reply = post_heartbeat(&connection, &credentials[..shown_count], body).await;
        assert_eq!(list_unauthenticated(reply).await, [2, 99]);
        assert_eq!(node.take_heartbeats(), [(0, false), (1, false)]);
    }

    let stranger = Connection::open(connect_stranger(&node, 2).await).await;
    let reply = post_heartbeat(&stranger, &credentials, body).await;
    assert_eq!(list_unauthenticated(reply).await.len(), 4, "a replayed credential counts");
    assert_eq!(node.take_heartbeats(), []);

    let request = HeartbeatRequest { providers: vec![ProviderId(1)], is_stopping: true };
    let head = build_request("POST", HEARTBEAT_PATH).header("content-type", BINARY_CONTENT_TYPE);
    connection.send_request(head, encode(&request)).await.read_body(200).await;
    assert_eq!(node.take_heartbeats(), [(1, true)]);
}

#[tokio::test]
async fn malformed_or_oversized_heartbeat_is_refused_with_its_cause() {
    let node = TestNode::start("").await;
    let (connection, credentials) = (node.connect().await, [sign_credential(&node, 0, 0)]);
    let list_providers = |count| format!(r#"{{"providers": {:?}}}"#, vec![0; count]);
    for (body, status, code, cause) in [
        ("{}".to_owned(), 400, "invalid_body", "providers"),
        (list_providers(MAX_HEARTBEAT_PROVIDERS + 1), 413, "body_too_large", "2049 providers"),
        (list_providers(30_000), 413, "body_too_large", "bytes"),
    ] {
        post_heartbeat(&connection, &credentials, &body)
            .await
            .assert_error(status, code, cause)
            .await;
    }
    assert_eq!(node.take_heartbeats(), []);
}

#[tokio::test]
async fn replaced_key_cannot_use_the_api_share() {
    let mut node = TestNode::start("").await;
    let (account, chain) = (Account::Provider(ProviderId(0)), node.chain.clone());
    let [old_key, new_key] = [0, 1]
        .map(|index| SEED.derive_key_seed(KeyOwner::Account(account), index).to_signing_key());
    let sign =
        |key, time| [Credential::sign(&chain, ValidatorId(0), account, key, time).to_header()];
    // The thief dates its credential ahead, so that the owner's would not be the latest.
    let stolen = sign(&old_key, SystemTime::now() + CREDENTIAL_LIFETIME / 2);
    let is_authenticated = async |connection: &Connection, credentials: &[String]| {
        let reply = post_heartbeat(connection, credentials, r#"{"providers": [0]}"#).await;
        list_unauthenticated(reply).await.is_empty()
    };
    let thief = Connection::open(connect_stranger(&node, 2).await).await;
    assert!(is_authenticated(&thief, &stolen).await);

    let rotation = KeyRotation::sign(chain.identity(), account, 1, &old_key, &new_key);
    let body = SubmissionBody::Market {
        sequence: 0,
        operation: MarketOperation::RotateKey(rotation.into()),
    };
    node.commit_submissions(&[body.sign(&chain, &SEED.derive_market_seed().to_signing_key())]);
    let wait_for_revocation = async {
        while is_authenticated(&thief, &stolen).await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), wait_for_revocation).await.unwrap();
    assert!(is_authenticated(&node.connect().await, &sign(&new_key, SystemTime::now())).await);
    assert!(
        !is_authenticated(&thief, &sign(&old_key, SystemTime::now() + CREDENTIAL_LIFETIME / 2))
            .await
    );
}
