use proofledger_types::api::*;
use proofledger_types::*;

use crate::connection::{build_request, wait_until};
use crate::node::{SLOT_COUNT, TestNode};

#[tokio::test]
async fn the_status_gives_the_round_and_the_time_to_the_deadline() {
    let mut node = TestNode::start("").await;
    let connection = node.connect().await;
    node.commit_submissions(&[node.sign_proofs([0, 3])]);
    node.advance_to_round(Round(25));
    wait_until(async || {
        let status: NodeStatus = connection.send_get("/v1/status").await.read_json().await;
        let samples: Page<ProgressSample> =
            connection.send_get("/v1/progress").await.read_json().await;
        status.certified_checkpoint_index == 2
            && samples.items.iter().any(|sample| sample.proved_count == 2)
    })
    .await;

    let status: NodeStatus = connection.get_value("/v1/status").await;
    assert_eq!((status.chain_id, status.consensus.round), (node.chain.id(), Round(25)));
    assert_eq!((status.deadline_earliest_in_ms, status.deadline_estimated_in_ms), (7500, 7500));
    assert_eq!(connection.get_value::<Vec<PeerStatus>>("/v1/validators").await[0].round, 25);
    assert_eq!(connection.get_value::<Vec<ValidatorId>>("/v1/leaders").await.len(), 256);
    assert_eq!(
        &connection.send_get("/v1/genesis").await.read_json::<Genesis>().await,
        node.chain.genesis()
    );

    node.set_phase(NodePhase::Isolated);
    assert_eq!(connection.get_value::<NodeStatus>("/v1/status").await.deadline_earliest_in_ms, 0);
}

#[tokio::test]
async fn a_validator_that_is_behind_is_live_but_serves_no_ledger_state() {
    let node = TestNode::start("").await;
    let connection = node.connect().await;
    assert_eq!(connection.send_get("/health/ready").await.read_text().await, "ready\n");
    node.set_backfill_count(3);
    connection
        .send_get("/health/ready")
        .await
        .assert_error(503, "not_ready", "3 checkpoints")
        .await;
    for phase in [NodePhase::Starting, NodePhase::CatchingUp, NodePhase::Recovering] {
        node.set_phase(phase);
        assert_eq!(connection.send_get("/health/live").await.read_text().await, "live\n");
        for path in [
            "/health/ready",
            "/v1/providers",
            "/v1/providers/0",
            "/v1/providers/0/slots",
            "/v1/providers/0/challenges",
            "/v1/open-challenges",
            "/v1/slots/0",
            "/v1/challenges/0",
            "/v1/challenges/stream?providers=0",
        ] {
            connection.send_get(path).await.assert_error(503, "not_ready", "validator 0 is").await;
        }
    }
}

#[tokio::test]
async fn pages_of_any_size_give_each_slot_once() {
    let mut node = TestNode::start("").await;
    let connection = node.connect().await;
    let owed: Vec<u32> = (0..SLOT_COUNT).step_by(3).collect();
    let unproved = [3, 1533, 1536, SLOT_COUNT - 3];
    node.commit_submissions(&[
        node.sign_proofs(owed.iter().copied().filter(|slot| !unproved.contains(slot)))
    ]);

    for (query, expected) in [
        ("limit=511", &owed[..]),
        ("limit=512", &owed),
        ("limit=10000", &owed),
        ("unproved=true&limit=1", &unproved),
        ("unproved=true", &unproved),
    ] {
        let slots: Vec<SlotInfo> =
            connection.list_items(&format!("/v1/providers/0/slots?{query}")).await;
        assert_eq!(slots.iter().map(|info| info.slot.0).collect::<Vec<_>>(), expected, "{query}");
    }
    let past_end: Page<SlotInfo> =
        connection.get_value("/v1/providers/0/slots?cursor=4294967296").await;
    assert_eq!(past_end, Page { items: Vec::new(), next_cursor: None });
    assert!(connection.get_value::<SlotInfo>("/v1/slots/0").await.is_proved);

    let accounts: Vec<ProviderAccount> = connection.list_items("/v1/providers?limit=2").await;
    assert_eq!(
        accounts.iter().map(|account| account.proved_count).collect::<Vec<_>>(),
        [1196, 0, 0]
    );
    assert_eq!(connection.get_value::<ProviderAccount>("/v1/providers/2").await, accounts[2]);
}

#[tokio::test]
async fn open_challenges_are_listed_and_certified() {
    let mut node = TestNode::start("").await;
    let connection = node.connect().await;
    let path = "/v1/certified-status?providers=1,99,0";
    connection.send_get(path).await.assert_error(503, "not_ready", "no certified").await;
    node.commit_seeded_challenges([1, 4, 7]);
    node.commit_submissions(&[node.sign_response(1)]);
    node.advance_to_round(Round(20));

    let open: Vec<ChallengeInfo> =
        connection.list_items("/v1/providers/1/challenges?limit=1").await;
    assert_eq!(open.iter().map(|info| info.terms.slot.0).collect::<Vec<_>>(), [1, 7]);
    assert!(connection.get_value::<ChallengeInfo>("/v1/challenges/1").await.is_answered);
    for (filter, expected) in [
        ("", &[(1, false), (4, true), (7, false)][..]),
        ("&customer=0", &[(1, false), (4, true), (7, false)]),
        ("&slot=4&customer=0", &[(4, true)]),
        ("&slot=5", &[]),
        ("&customer=1", &[]),
    ] {
        let unclosed: Vec<ChallengeInfo> =
            connection.list_items(&format!("/v1/open-challenges?limit=1{filter}")).await;
        let states = unclosed.iter().map(|info| (info.terms.slot.0, info.is_answered));
        assert_eq!(states.collect::<Vec<_>>(), expected, "{filter}");
    }

    let CertifiedStatus { certified, statuses } = connection.get_value(path).await;
    certified.verify(&node.chain).unwrap();
    statuses.iter().for_each(|proof| proof.verify(&certified.checkpoint).unwrap());
    assert_eq!(statuses.iter().map(|proof| proof.status.provider.0).collect::<Vec<_>>(), [1, 0]);
    assert_eq!(statuses[0].status.open_challenges, [open[0].terms, open[1].terms]);

    node.advance_to_round(Round(400));
    assert_eq!(connection.list_items::<ChallengeInfo>("/v1/open-challenges?limit=9").await, []);
}

#[tokio::test]
async fn a_bad_request_gets_an_error_that_names_the_cause() {
    let node = TestNode::start("").await;
    let connection = node.connect().await;
    let many_providers = format!("/v1/certified-status?providers=0{}", ",4000000000".repeat(1024));
    let many_deposits = format!("/v1/deposits?deposits={}", ",".repeat(64));
    for (path, cause) in [
        ("/v1/slots/seven", "`seven`"),
        ("/v1/slots/4294967296", "`4294967296`"),
        ("/v1/slots/%ff", "UTF-8"),
        ("/v1/periods/-1/slots/0/verdict", "`-1`"),
        ("/v1/providers?limit=0", "limit: 0 is not from 1 to 10000"),
        ("/v1/checkpoints?limit=10001", "limit: 10001"),
        ("/v1/checkpoints?cursor=x", "cursor: "),
        ("/v1/slashes?provder=1", "unknown field `provder`"),
        ("/v1/providers/0/slots?unproved=1", "unproved: "),
        ("/v1/certified-status", "missing field `providers`"),
        ("/v1/certified-status?providers=1,,2", "\"\" is not a provider identifier"),
        ("/v1/challenges/stream?providers=1,2,1", "provider 1 is listed twice"),
        (&many_providers, "1025 providers"),
        ("/v1/deposits?deposits=ab:1:2", "is not reference:provider:amount"),
        (&many_deposits, "65 deposits exceed the limit of 64"),
    ] {
        connection.send_get(path).await.assert_error(400, "invalid_parameter", cause).await;
    }
    for (path, cause) in [
        ("/v2/status", "/v2/status is not an endpoint"),
        ("/v1/slots/3600", "slot 3600 does not exist"),
        ("/v1/providers/3", "provider 3 is not registered"),
        ("/v1/providers/3/slots", "provider 3 is not registered"),
        ("/v1/challenges/0", "challenge 0 has not been committed"),
        ("/v1/certificates/0", "index 1"),
    ] {
        connection.send_get(path).await.assert_error(404, "not_found", cause).await;
    }
    let reply = connection.send_request(build_request("DELETE", "/v1/status"), ()).await;
    reply.assert_error(405, "method_not_allowed", "DELETE").await;
}

#[tokio::test]
async fn the_committed_openapi_document_is_current() {
    let node = TestNode::start("").await;
    let document = node.connect().await.send_get("/v1/openapi.json").await.read_text().await;
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(path, &document).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == document;
    assert!(is_current, "run UPDATE_OPENAPI=1 cargo test -p proofledger-api openapi");

    let root: serde_json::Value = serde_json::from_str(&document).unwrap();
    for text in document.split("\"$ref\": \"#").skip(1) {
        let (pointer, _) = text.split_once('"').unwrap();
        assert!(root.pointer(pointer).is_some(), "{pointer} is not defined");
    }
}
