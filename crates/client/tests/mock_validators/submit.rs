use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::future::try_join_all;
use proofledger_client::{Client, ClientConfig, ClientError, ItemOutcome};
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;

const PATH: &str = "/v1/submissions";

fn sign_proofs(client: &Client, slots: std::ops::Range<u32>, evidence: &Evidence) -> Submission {
    let proofs = slots.map(|slot| SlotProof { slot: SlotId(slot), evidence: evidence.clone() });
    SubmissionBody::Proofs { provider: ProviderId(0), period: 0, proofs: proofs.collect() }
        .sign(client.chain(), &derive_client_key())
}

async fn submit_proof(client: &Client, slot: u32) -> Result<ItemOutcome, ClientError> {
    let submission = sign_proofs(client, slot..slot + 1, &Evidence::Token(Digest::default()));
    Ok(client.submit(vec![submission]).await?.remove(0))
}

fn assert_receipted_in_order(outcomes: &[ItemOutcome]) {
    for (outcome, slot) in outcomes.iter().zip((0..).map(SlotId)) {
        let receipt = outcome.receipt.as_ref().unwrap();
        assert!(
            receipt.obligations.contains(&Obligation::Proof { slot, period: 0 }),
            "slot {slot}"
        );
    }
}

#[tokio::test]
async fn concurrent_proofs_share_a_request_that_has_no_challenge() {
    let (network, client) = Network::start(|request| match request.receipt_items() {
        body if body.results.is_empty() => {
            request.answer_items(ItemResult::Filed { challenge: ChallengeId(0) })
        }
        body => encode_response(&body),
    })
    .await;
    let client = client.with_validator(FIRST);
    let challenge = SubmissionBody::Challenge {
        customer: CustomerId(0),
        slot: SlotId(0),
        nonce: 0,
        expiry_round: Round(1),
    };
    let (outcomes, _) = tokio::try_join!(
        try_join_all((0..20).map(|slot| submit_proof(&client, slot))),
        client.submit(vec![challenge.sign(client.chain(), &derive_client_key())]),
    )
    .unwrap();
    assert_receipted_in_order(&outcomes);
    let mut sizes: Vec<_> =
        network.list_requests(PATH).iter().map(|request| request.submissions.len()).collect();
    sizes.sort_unstable();
    assert_eq!(sizes, [1, 20]);
}

#[tokio::test]
async fn large_batch_is_split_by_items_and_by_bytes() {
    let (_, client) = Network::start(|request| match request.receipt_items() {
        body if body.results.len() > MAX_SUBMIT_ITEMS => Response::Error(413, "too_large"),
        body => encode_response(&body),
    })
    .await;
    let (token, merkle) =
        (Evidence::Token(Digest::default()), Evidence::Merkle(vec![ChunkOpening(vec![0; 2000])]));
    for (evidence, count) in [(&token, 1000), (&merkle, 100)] {
        let batch =
            (0..9).map(|index| sign_proofs(&client, index * count..(index + 1) * count, evidence));
        let outcomes = client.submit(batch.collect()).await.unwrap();
        assert_eq!(outcomes.len(), 9 * count as usize);
        assert_receipted_in_order(&outcomes);
    }
    let result = client.submit(vec![sign_proofs(&client, 0..300, &merkle)]).await;
    assert!(matches!(result, Err(ClientError::InvalidArgument(_))), "{result:?}");
}

fn edit_response(request: &Request, edit: fn(&mut SubmitResponse)) -> Response {
    let mut body = request.receipt_items();
    edit(&mut body);
    encode_response(&body)
}

#[tokio::test]
async fn each_faulty_answer_leads_to_a_receipt_from_another_validator() {
    let faults: [fn(&Request) -> Response; 14] = [
        |request| request.reject_items(Rejection::UnknownSigner),
        |request| request.reject_items(Rejection::InvalidEvidence),
        |request| request.reject_items(Rejection::TooLate),
        |_| Response::Hang,
        |_| Response::Error(503, "not_ready"),
        |_| Response::Error(429, "rate_limited"),
        |_| Response::Body(vec![0xff; 64]),
        |request| request.reject_items(Rejection::NotReady),
        |request| request.answer_items(ItemResult::Receipted),
        |request| request.answer_items(ItemResult::Applied),
        |request| edit_response(request, |body| body.results.clear()),
        |request| edit_response(request, |body| body.receipt.as_mut().unwrap().signature.0[0] ^= 1),
        |request| {
            encode_response(
                &Request { validator: ValidatorId(1), ..request.clone() }.receipt_items(),
            )
        },
        |request| {
            let empty = Request { submissions: Vec::new(), ..request.clone() }.receipt_items();
            encode_response(&SubmitResponse { results: vec![ItemResult::Receipted], ..empty })
        },
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        let (_, client) = Network::start(move |request| match request.validator {
            FIRST => fault(request),
            _ => encode_response(&request.receipt_items()),
        })
        .await;
        let outcome = submit_proof(&client, 0).await.unwrap();
        assert_ne!(outcome.validator, FIRST, "fault {index}");
        assert_receipted_in_order(&[outcome]);
    }
}

#[tokio::test]
async fn failing_validator_is_avoided_until_a_probe_succeeds() {
    let is_ready = Arc::new(AtomicBool::new(false));
    let script_is_ready = is_ready.clone();
    let (network, client) = Network::start(move |request| match request.uri.path() {
        _ if request.validator == FIRST && !script_is_ready.load(SeqCst) => {
            Response::Error(503, "not_ready")
        }
        PATH => encode_response(&request.receipt_items()),
        _ => request.answer_status(0),
    })
    .await;
    submit_proof(&client.with_validator(FIRST), 0).await.unwrap_err();
    for slot in 0..20 {
        submit_proof(&client, slot).await.unwrap();
    }
    // On a stalled machine, a hedge can still reach the last choice.
    assert!(
        network.list_requests(PATH).iter().filter(|request| request.validator == FIRST).count()
            < 10
    );
    is_ready.store(true, SeqCst);
    wait_until(async || submit_proof(&client, 0).await.unwrap().validator == FIRST).await;
}

#[tokio::test]
async fn only_retryable_rejections_are_retried() {
    let request_count = AtomicUsize::new(0);
    let (_, client) = Network::start(move |request| {
        let is_early = request_count.fetch_add(1, SeqCst) < 6;
        let reason = if is_early { Rejection::FuturePeriod } else { Rejection::InvalidEvidence };
        request.reject_items(reason)
    })
    .await;
    let outcome = submit_proof(&client, 0).await.unwrap();
    assert_eq!(outcome.result, ItemResult::Rejected { reason: Rejection::InvalidEvidence });
}

#[tokio::test]
async fn unknown_signer_is_final_only_from_a_quorum() {
    let rejection = ItemResult::Rejected { reason: Rejection::UnknownSigner };
    for (rejecting_count, expected) in [(2, ItemResult::Receipted), (4, rejection)] {
        let (_, client) = Network::start(move |request| match request.validator.0 {
            index if index < rejecting_count => request.answer_items(rejection),
            _ => Response::Delayed(Duration::from_millis(20), encode(&request.receipt_items())),
        })
        .await;
        let outcomes = try_join_all((0..20).map(|slot| submit_proof(&client, slot))).await.unwrap();
        assert!(outcomes.iter().all(|outcome| outcome.result == expected), "{outcomes:?}");
    }
}

/// Validators that lag behind a rotation do not end the call, and a wrong key gets no final result.
#[tokio::test]
async fn unknown_key_ends_a_call_only_from_a_quorum_and_is_not_final() {
    let rejection = ItemResult::Rejected { reason: Rejection::UnknownKey };
    for (rejecting_count, expected) in [(2, ItemResult::Receipted), (4, rejection)] {
        let (network, client) = Network::start(move |request| match request.validator.0 {
            index if index < rejecting_count => request.answer_items(rejection),
            _ => encode_response(&request.receipt_items()),
        })
        .await;
        assert_eq!(submit_proof(&client, 0).await.unwrap().result, expected);
        assert!(network.list_requests("/v1/submissions").len() <= 4, "no validator is asked twice");
    }
    assert!(Rejection::UnknownKey.is_retryable());
}

#[tokio::test]
async fn each_item_needs_its_own_agreement_or_stays_undecided() {
    let build_results = |reasons: [_; 2]| reasons.map(|reason| ItemResult::Rejected { reason });
    let (network, _) = Network::start(move |request| {
        let reason = match request.validator.0 {
            0 => Rejection::TooLate,
            1 => Rejection::WrongProvider,
            _ => return Response::Error(503, "not_ready"),
        };
        let results = build_results([Rejection::InvalidEvidence, reason]).into();
        encode_response(&SubmitResponse { results, receipt: None })
    })
    .await;
    let retry_timeout = Duration::from_secs(5);
    let client = network.create_client(ClientConfig { retry_timeout, ..Default::default() });
    let submission = sign_proofs(&client, 0..2, &Evidence::Token(Digest::default()));
    let outcomes = client.submit(vec![submission]).await.unwrap();
    assert_eq!(
        [outcomes[0].result, outcomes[1].result],
        build_results([Rejection::InvalidEvidence, Rejection::Undecided])
    );
}

/// The original is answered 50 ms after its copy, on the thread that also runs the client's timers.
#[tokio::test]
async fn validator_that_answers_just_after_a_copy_is_not_avoided() {
    let has_copy = tokio::sync::watch::Sender::new(false);
    let (_, client) = Network::start(move |request| match request.validator {
        _ if request.submissions.is_empty() => Response::Hang,
        FIRST if request.submissions[0].body.count_items() == 2 => {
            encode_response(&request.receipt_items())
        }
        FIRST => Response::Gated(has_copy.subscribe(), encode(&request.receipt_items())),
        _ => {
            has_copy.send_replace(true);
            encode_response(&request.receipt_items())
        }
    })
    .await;
    let earlier = sign_proofs(&client, 1..3, &Evidence::Token(Digest::default()));
    client.with_validator(FIRST).submit(vec![earlier]).await.unwrap();
    submit_proof(&client, 0).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(client.list_failures().is_empty(), "{:?}", client.list_failures());
}
