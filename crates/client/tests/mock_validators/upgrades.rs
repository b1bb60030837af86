//! Validators that run a later release, or a later epoch, than the client knows.

use proofledger_client::ClientError;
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
