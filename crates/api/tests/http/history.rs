use proofledger_types::api::*;
use proofledger_types::*;

use crate::node::{PERIOD_ROUNDS, PROVIDER_COUNT, SLOT_COUNT, TestNode};

/// Slots 5 and 8 send no proof. Challenges 0 (slot 4) and 1 (slot 5) are missed, and challenge 2
/// (slot 6) is answered.
async fn start_market() -> TestNode {
    let mut node = TestNode::start("").await;
    for provider in 0..PROVIDER_COUNT {
        let slots = (provider..SLOT_COUNT).step_by(3).filter(|slot| ![5, 8].contains(slot));
        node.commit_submissions(&[node.sign_proofs(slots)]);
    }
    node.commit_seeded_challenges([4, 5, 6]);
    node.commit_submissions(&[node.sign_response(2)]);
    node
}

#[tokio::test]
async fn a_closed_period_has_its_certificate_misses_and_slashes() {
    let mut node = start_market().await;
    let connection = node.connect().await;
    node.advance_to_round(Round(PERIOD_ROUNDS + 20));

    for (path, index) in
        [("certificates/3", 3), ("periods/0/certificate", 10), ("certificates/latest", 12)]
    {
        let certified: CertifiedCheckpoint = connection.get_value(&format!("/v1/{path}")).await;
        certified.verify(&node.chain).unwrap();
        assert_eq!(certified.checkpoint.index, index);
    }
    let checkpoints: Vec<CheckpointInfo> = connection.list_items("/v1/checkpoints?limit=5").await;
    assert!(checkpoints.iter().map(|info| info.checkpoint.index).eq(1..=12));
    assert_eq!(
        connection.list_items::<SlotId>("/v1/periods/0/missing?limit=1").await,
        [5, 8].map(SlotId)
    );
    let misses: Vec<MissedChallenge> = connection.list_items("/v1/missed-challenges?limit=1").await;
    assert_eq!(misses.iter().map(|miss| miss.challenge.0).collect::<Vec<_>>(), [0, 1]);
    for (query, expected_slots) in [("limit=2", &[4, 5, 8][..]), ("provider=2&limit=1", &[5, 8])] {
        let slashes: Vec<Slash> = connection.list_items(&format!("/v1/slashes?{query}")).await;
        assert_eq!(slashes.iter().map(|slash| slash.slot.0).collect::<Vec<_>>(), expected_slots);
    }
    for (query, expected) in [
        ("limit=2", (vec![2, 1], Some(0))),
        ("cursor=0", (vec![0], None)),
        ("provider=2", (vec![2, 1], None)),
    ] {
        let page: Page<Slash> =
            connection.get_value(&format!("/v1/slashes?order=descending&{query}")).await;
        assert_eq!(
            (page.items.iter().map(|slash| slash.sequence).collect(), page.next_cursor),
            expected
        );
    }

    for (path, code, cause) in [
        ("/v1/certificates/13", "not_certified", "checkpoint 13"),
        ("/v1/periods/1/certificate", "not_certified", "period 1"),
        ("/v1/periods/1/missing", "not_certified", "period 1"),
        ("/v1/periods/1/slots/0/verdict", "not_certified", "period 1"),
        ("/v1/challenges/3/verdict", "not_certified", "challenge 3"),
        ("/v1/periods/0/slots/3600/verdict", "not_found", "slot 3600 did not exist in period 0"),
    ] {
        connection.send_get(path).await.assert_error(404, code, cause).await;
    }
}

#[tokio::test]
async fn the_slash_for_a_missed_challenge_is_served_while_its_period_is_open() {
    let mut node = start_market().await;
    let connection = node.connect().await;
    node.advance_to_round(Round(50));

    let slash: Slash = connection.get_value("/v1/periods/0/slots/4/slash").await;
    assert_eq!((slash.slot, slash.challenge), (SlotId(4), Some(ChallengeId(0))));
    let response = connection.send_get("/v1/periods/0/slots/6/slash").await;
    response.assert_error(404, "not_certified", "slash of slot 6 in period 0").await;
}

#[tokio::test]
async fn each_verdict_verifies_and_is_explained() {
    let mut node = start_market().await;
    let connection = node.connect().await;
    node.advance_to_round(Round(PERIOD_ROUNDS));
    let before_slash: Explanation = connection.get_value("/v1/periods/0/slots/8/explanation").await;
    assert!(before_slash.sentences[2].contains("after the verdict"), "{before_slash:?}");
    node.advance_to_round(Round(PERIOD_ROUNDS + 20));

    for (path, verdict, outcome, penalty) in [
        (
            "periods/0/slots/8",
            Verdict::Missing,
            "no valid proof when deadline round 100",
            "Slash 2 burned 100",
        ),
        (
            "periods/0/slots/5",
            Verdict::Missing,
            "slot 5 in period 0 is missing",
            "No more collateral",
        ),
        ("periods/0/slots/4", Verdict::Proved, "was proved", "missing the response to challenge 0"),
        ("periods/0/slots/0", Verdict::Proved, "was proved", "for this obligation."),
        ("challenges/0", Verdict::Missing, "from provider 1 for slot 4", "Slash 0 burned 100"),
        ("challenges/2", Verdict::Answered, "was answered", "for this obligation."),
    ] {
        let Explanation { sentences, info } =
            connection.get_value(&format!("/v1/{path}/explanation")).await;
        assert_eq!(connection.get_value::<VerdictInfo>(&format!("/v1/{path}/verdict")).await, info);
        assert_eq!((info.verdict, info.proof.verify(&node.chain)), (verdict, Ok(verdict)));
        let expected_phrases = [outcome, "1 of 1 validators, with stake 5 of 5", penalty];
        for (sentence, phrase) in sentences.iter().zip(expected_phrases) {
            assert!(sentence.contains(phrase), "{sentence:?} lacks {phrase:?}");
        }
    }
    for order in ["ascending", "descending"] {
        let path = format!("/v1/slots/4/history?order={order}");
        let entry = connection.get_value::<Page<SlotHistoryEntry>>(&path).await.items[0];
        assert_eq!(
            (entry.period, entry.verdict, entry.slash.unwrap().sequence),
            (0, Verdict::Proved, 0)
        );
    }
}

#[tokio::test]
async fn a_gap_is_an_error_until_it_is_backfilled() {
    let mut node = start_market().await;
    let connection = node.connect().await;
    node.advance_to_round(Round(20));
    node.skipped_records = Some(Vec::new());
    node.advance_to_round(Round(PERIOD_ROUNDS));
    let skipped_records = node.skipped_records.take().unwrap();
    node.advance_to_round(Round(PERIOD_ROUNDS + 20));

    let before_gap: Page<CheckpointInfo> = connection.get_value("/v1/checkpoints").await;
    assert_eq!((before_gap.items.len(), before_gap.next_cursor), (2, Some(3)));
    let paths = [
        "/v1/checkpoints?cursor=3",
        "/v1/certificates/5",
        "/v1/periods/0/certificate",
        "/v1/periods/0/missing",
        "/v1/periods/0/slots/0/verdict",
        "/v1/challenges/0/verdict",
        "/v1/missed-challenges",
        "/v1/slashes",
        "/v1/slashes?provider=0",
        "/v1/slashes/stream",
    ];
    for path in paths {
        connection
            .send_get(path)
            .await
            .assert_error(503, "history_incomplete", "checkpoints 3 to 10")
            .await;
    }
    node.store_history(&skipped_records, None);
    for path in paths {
        assert_eq!(connection.send_get(path).await.0.status(), 200, "{path}");
    }
}

#[tokio::test]
async fn no_old_checkpoint_passes_for_the_latest_while_a_catch_up_is_being_stored() {
    let mut node = start_market().await;
    let connection = node.connect().await;
    node.advance_to_round(Round(20));
    node.skipped_records = Some(Vec::new());
    node.advance_to_round(Round(PERIOD_ROUNDS));
    let queued_records = node.skipped_records.take().unwrap();
    node.history.set_queued_checkpoint(queued_records.last().unwrap().checkpoint.clone());
    for path in ["/v1/certificates/latest", "/health/ready"] {
        connection.send_get(path).await.assert_error(503, "not_ready", "is storing the").await;
    }
    node.set_phase(NodePhase::Isolated);
    assert_eq!(connection.send_get("/v1/certificates/latest").await.0.status(), 200);

    node.set_phase(NodePhase::Ready);
    node.store_history(&queued_records, None);
    node.advance_to_round(Round(PERIOD_ROUNDS + 10));
    let wait_until_ready =
        async { while connection.send_get("/health/ready").await.0.status() != 200 {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_until_ready).await.unwrap();
    let latest: CertifiedCheckpoint = connection.get_value("/v1/certificates/latest").await;
    assert_eq!(latest.checkpoint.index, 11);
}

#[tokio::test]
async fn a_validator_that_is_behind_serves_certified_facts_but_not_the_end_of_a_list() {
    let mut node = start_market().await;
    let connection = node.connect().await;
    node.advance_to_round(Round(50));
    node.set_phase(NodePhase::CatchingUp);

    assert_eq!(
        connection.get_value::<VerdictInfo>("/v1/challenges/0/verdict").await.verdict,
        Verdict::Missing
    );
    assert_eq!(
        connection.get_value::<Page<Slash>>("/v1/slashes?limit=1").await.next_cursor,
        Some(1)
    );
    for path in [
        "slashes",
        "slashes?order=descending&limit=1",
        "periods/0/slots/0/slash",
        "missed-challenges",
        "checkpoints",
        "certificates/latest",
        "periods/0/missing",
    ] {
        connection
            .send_get(&format!("/v1/{path}"))
            .await
            .assert_error(503, "not_ready", "catching up")
            .await;
    }
}

#[tokio::test]
async fn a_validator_serves_nothing_certified_until_a_quorum_has_confirmed_its_history() {
    let mut node = start_market().await;
    let connection = node.connect().await;
    node.advance_to_round(Round(50));
    for path in [
        "slashes?limit=1",
        "checkpoints",
        "certificates/1",
        "challenges/0/verdict",
        "certified-status?providers=0",
    ] {
        let path = format!("/v1/{path}");
        node.set_history_confirmed(false);
        connection.send_get(&path).await.assert_error(503, "not_ready", "more than 2/3").await;
        connection.send_get("/v1/status").await.read_body(200).await;
        node.set_history_confirmed(true);
        connection.send_get(&path).await.read_body(200).await;
    }
}
