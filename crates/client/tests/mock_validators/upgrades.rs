//! Validators that run a later release, or a later epoch, than the client knows.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use proofledger_client::ClientError;
use proofledger_expected_failure::expect_failure;
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;

/// Returns checkpoint `epoch + 1`, the only one of `epoch`.
fn certify_epoch(request: &Request, epoch: u32, next_epoch: Option<Digest>) -> CertifiedCheckpoint {
    let extension =
        CheckpointExtension { epoch: EpochIndex(epoch), next_epoch, ..Default::default() };
    let (index, extension) = (CheckpointIndex(u64::from(epoch) + 1), Some(extension));
    request.certify_checkpoint(Checkpoint { index, extension, ..Checkpoint::default() })
}

fn build_handover(request: &Request, epoch: u32) -> Handover {
    let next_epoch = EpochDescriptor {
        index: EpochIndex(epoch + 1),
        first_checkpoint: CheckpointIndex(u64::from(epoch) + 2),
        ..request.chain.genesis_epoch().descriptor().clone()
    };
    let certified = certify_epoch(request, epoch, Some(next_epoch.compute_digest()));
    Handover { certified, next_epoch }
}

#[tokio::test]
async fn client_follows_only_certified_handovers() {
    let forgeries: [fn(&Request, &mut Vec<Handover>); 5] = [
        |_, items| items.clear(),
        |_, items| items[0].next_epoch.validators.truncate(1),
        |_, items| items[0].certified.certificate.signers = Bitmap(vec![0b0111]),
        |request, items| items[0].certified = certify_epoch(request, 0, None),
        |request, items| items[0] = build_handover(request, 1),
    ];
    for forge in forgeries {
        let (_, client) = Network::start(move |request| match request.uri.path() {
            "/v1/handovers" => {
                let epoch = request.get_parameter("cursor").parse().unwrap();
                let mut items = vec![build_handover(request, epoch)];
                if request.validator == FIRST {
                    forge(request, &mut items);
                }
                encode_response(&Page { items, next_cursor: None })
            }
            _ => encode_response(&certify_epoch(request, 2, None)),
        })
        .await;
        let result = client.with_validator(FIRST).get_latest_certificate().await;
        assert!(matches!(result, Err(ClientError::InvalidResponse { .. })), "{result:?}");
        assert_eq!(client.chain().latest_epoch().index(), EpochIndex(0));
        client.get_latest_certificate().await.unwrap();
        assert_eq!(client.chain().latest_epoch().index(), EpochIndex(2));
    }
}

#[tokio::test]
async fn answers_can_gain_fields() {
    let (_, client) = Network::start(|request| {
        let mut response = match request.uri.path() {
            "/v1/status" => request.answer_status(7),
            "/v1/certified-status" => {
                let certified = certify_epoch(request, 0, None);
                encode_response(&CertifiedStatus { certified, statuses: Vec::new() })
            }
            _ => encode_response(&Page {
                items: vec![build_slot_info(SlotId(3))],
                next_cursor: None,
            }),
        };
        let Response::Document { binary, json } = &mut response else { unreachable!() };
        binary.extend(b"new field");
        for pointer in ["", "/ledger", "/items/0"] {
            if let Some(object) = json.pointer_mut(pointer) {
                object["new_field"] = 1.into();
            }
        }
        response
    })
    .await;
    assert_eq!(client.get_status().await.unwrap().ledger.market_sequence, 7);
    assert!(client.get_certified_status(&[ProviderId(0)]).await.unwrap().statuses.is_empty());
    let slots = client.list_owed_slots(ProviderId(0), false).fetch_all().await.unwrap();
    assert_eq!(slots, [build_slot_info(SlotId(3))]);
}

#[test]
fn rejection_of_a_later_release_is_retried() {
    let expected = ItemResult::Rejected { reason: Rejection::Unknown };
    let answer = SubmitResponse::decode_answer(&[2, 0, 0, 0, 3, 200, 0, 0, 99]).unwrap();
    assert_eq!(answer.results, [expected, ItemResult::Receipted]);
    let text = r#"{"status": "rejected", "reason": "new_reason", "new_field": 1}"#;
    assert_eq!(serde_json::from_str::<ItemResult>(text).unwrap(), expected);
    assert!(Rejection::Unknown.is_retryable());
}

/// The chain enters epoch 1, and a recovery then continues it from epoch 0.
#[test]
fn client_leaves_an_epoch_that_a_recovery_has_undone() {
    let follow_recovery = async {
        let is_recovered = Arc::new(AtomicBool::new(false));
        let script_flag = is_recovered.clone();
        let (_, client) = Network::start(move |request| {
            let is_recovered = script_flag.load(Relaxed);
            if request.uri.path() == "/v1/handovers" {
                let items = Vec::from_iter((!is_recovered).then(|| build_handover(request, 0)));
                return encode_response(&Page { items, next_cursor: None });
            }
            let checkpoint = certify_epoch(request, u32::from(!is_recovered), None).checkpoint;
            let commit_time_ms = 60_000 * u64::from(is_recovered);
            encode_response(
                &request.certify_checkpoint(Checkpoint { commit_time_ms, ..checkpoint }),
            )
        })
        .await;
        client.get_latest_certificate().await.unwrap();
        assert_eq!(client.chain().latest_epoch().index(), EpochIndex(1));
        is_recovered.store(true, Relaxed);
        client.get_latest_certificate().await.unwrap();
        assert_eq!(client.chain().latest_epoch().index(), EpochIndex(0), "it keeps the lost epoch");
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    expect_failure("it keeps the lost epoch", || runtime.block_on(follow_recovery));
}
