use std::sync::Arc;

use proofledger_client::{Client, ClientError};
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;

async fn start_network(
    first_result: ItemResult,
    honest_result: ItemResult,
) -> (Arc<Network>, Client) {
    Network::start(move |request| match request.uri.path() {
        "/v1/submissions" if request.validator == FIRST => request.answer_items(first_result),
        "/v1/submissions" => request.answer_items(honest_result),
        _ => encode_response(&request.certify_checkpoint(Checkpoint {
            index: 1,
            commit_round: 50,
            ..Default::default()
        })),
    })
    .await
}

async fn file_challenge(
    first_result: ItemResult,
    honest_result: ItemResult,
) -> Result<ChallengeId, ClientError> {
    let (network, client) = start_network(first_result, honest_result).await;
    let result = client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(0)).await;
    let requests = network.list_requests("/v1/submissions");
    assert!(requests.iter().all(|request| request.submissions == requests[0].submissions));
    assert!(matches!(
        requests[0].submissions[0].body,
        SubmissionBody::Challenge { expiry_round: 350, .. }
    ));
    result
}

#[tokio::test]
async fn challenge_is_filed_past_a_false_identifier_or_rejection() {
    let [filed, invented] =
        [7, 99].map(|index| ItemResult::Filed { challenge: ChallengeId(index) });
    for first_result in [invented, ItemResult::Rejected { reason: Rejection::QuotaExceeded }] {
        assert_eq!(file_challenge(first_result, filed).await.unwrap(), ChallengeId(7));
    }
}

#[tokio::test]
async fn challenge_reports_the_rejection_of_honest_validators() {
    for reason in [Rejection::QuotaExceeded, Rejection::Overloaded] {
        let result =
            file_challenge(ItemResult::Rejected { reason }, ItemResult::Rejected { reason }).await;
        assert!(
            matches!(result, Err(ClientError::Rejected(actual)) if actual == reason),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn challenge_is_sent_once_while_the_network_is_overloaded() {
    let overloaded = ItemResult::Rejected { reason: Rejection::Overloaded };
    let (network, client) = start_network(overloaded, overloaded).await;
    let count_sends = async || {
        let previous_count = network.list_requests("/v1/submissions").len();
        let result = client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(0)).await;
        assert!(matches!(result, Err(ClientError::Rejected(Rejection::Overloaded))), "{result:?}");
        network.list_requests("/v1/submissions").len() - previous_count
    };
    assert!(count_sends().await > 1);
    // The client reviews the refusals periodically.
    for _ in 0..20 {
        if count_sends().await == 1 {
            return;
        }
    }
    panic!("each of 20 challenges was resent after `overloaded`");
}

#[tokio::test]
async fn market_operation_skips_a_used_sequence_and_never_signs_an_inflated_one() {
    let get_sequence = |request: &Request| match request.submissions.first()?.body {
        SubmissionBody::Market { sequence, .. } => Some(sequence),
        _ => None,
    };
    let (network, client) =
        Network::start(move |request| match (get_sequence(request), request.validator) {
            (None, FIRST) => request.answer_status(100),
            (None, _) => request.answer_status(3),
            (Some(3), _) | (_, FIRST) => {
                request.answer_items(ItemResult::Rejected { reason: Rejection::SequenceUsed })
            }
            _ => request.answer_items(ItemResult::Applied),
        })
        .await;
    let operation = MarketOperation::ReleaseSlot { slot: SlotId(0) };
    assert_eq!(client.apply_market_operation(&derive_client_key(), operation).await.unwrap(), 4);
    assert_eq!(
        network.list_requests("/v1/submissions").iter().filter_map(get_sequence).max(),
        Some(4)
    );
}
