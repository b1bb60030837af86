use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use proofledger_client::{Client, ClientConfig, ClientError};
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;

/// Answers with the customer's account, or else with a certificate.
fn answer_query(request: &Request) -> Response {
    if request.uri.path() == "/v1/customers/0" {
        let public_key = derive_client_key().public_key();
        return encode_response(&CustomerAccount { public_key, ..decode(&[0; 52]).unwrap() });
    }
    let (index, commit_round) = (CheckpointIndex(1), Round(50));
    encode_response(&request.certify_checkpoint(Checkpoint {
        index,
        commit_round,
        ..Default::default()
    }))
}

async fn start_network(
    first_result: ItemResult,
    honest_result: ItemResult,
) -> (Arc<Network>, Client) {
    Network::start(move |request| match request.uri.path() {
        "/v1/submissions" if request.validator == FIRST => request.answer_items(first_result),
        "/v1/submissions" => request.answer_items(honest_result),
        _ => answer_query(request),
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
        SubmissionBody::Challenge { expiry_round: Round(350), .. }
    ));
    result
}

#[tokio::test]
async fn honest_first_identifier_earns_no_trust_for_the_next() {
    let (_, client) = Network::start(|request| match request.submissions.first() {
        Some(submission) => {
            let slot = submission.body.get_challenge(0).unwrap().slot;
            let challenge = ChallengeId(if request.validator == FIRST { 0 } else { slot.0.into() });
            request.answer_items(ItemResult::Filed { challenge })
        }
        None => answer_query(request),
    })
    .await;
    for slot in 0..3 {
        let result = client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(slot)).await;
        assert_eq!(result.unwrap(), ChallengeId(slot.into()));
    }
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
    let rejected = ItemResult::Rejected { reason: Rejection::QuotaExceeded };
    let result = file_challenge(rejected, rejected).await;
    assert!(matches!(result, Err(ClientError::Rejected(Rejection::QuotaExceeded))), "{result:?}");
}

#[track_caller]
fn assert_unknown_result(result: Result<ChallengeId, ClientError>, reason: Rejection) {
    let Err(ClientError::UnknownResult { cause, .. }) = &result else { panic!("{result:?}") };
    assert_eq!(*cause, reason.to_string());
}

#[tokio::test]
async fn challenge_that_every_validator_sheds_or_limits_has_an_unknown_result() {
    for reason in [Rejection::Overloaded, Rejection::LimitExceeded] {
        let rejected = ItemResult::Rejected { reason };
        assert_unknown_result(file_challenge(rejected, rejected).await, reason);
    }
}

#[tokio::test]
async fn extent_challenge_is_retried_after_the_retry_timeout() {
    let retry_timeout = Duration::from_secs(1);
    for reason in [Rejection::Overloaded, Rejection::NotReady] {
        let start_time = std::sync::OnceLock::new();
        let (network, _) = Network::start(move |request| match request.uri.path() {
            "/v1/submissions"
                if start_time.get_or_init(Instant::now).elapsed() < 2 * retry_timeout =>
            {
                request.reject_items(reason)
            }
            "/v1/submissions" => {
                request.answer_items(ItemResult::Filed { challenge: ChallengeId(7) })
            }
            _ => answer_query(request),
        })
        .await;
        let client = network.create_client(ClientConfig { retry_timeout, ..Default::default() });
        let result =
            client.file_extent_challenge(CustomerId(0), &derive_client_key(), SlotId(0), 0).await;
        assert_eq!(result.unwrap(), ChallengeId(7), "{reason:?}");
    }
}

#[tokio::test]
async fn challenge_is_sent_once_while_the_network_is_overloaded() {
    let overloaded = ItemResult::Rejected { reason: Rejection::Overloaded };
    let (network, client) = start_network(overloaded, overloaded).await;
    let count_sends = async || {
        let previous_count = network.list_requests("/v1/submissions").len();
        let result = client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(0)).await;
        assert_unknown_result(result, Rejection::Overloaded);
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
async fn undecided_challenge_is_not_resent_while_the_network_sheds_others() {
    let (network, _) = Network::start(|request| match request.submissions.first() {
        Some(_) => {
            let to_result = |submission: &Submission| ItemResult::Rejected {
                reason: match submission.body.get_customer() {
                    Some(CustomerId(0)) => Rejection::Overloaded,
                    _ => Rejection::Undecided,
                },
            };
            let results = request.submissions.iter().map(to_result).collect();
            encode_response(&SubmitResponse { results, receipt: None })
        }
        None => answer_query(request),
    })
    .await;
    let (retry_timeout, key) = (Duration::from_secs(600), derive_client_key());
    let client = network.create_client(ClientConfig { retry_timeout, ..Default::default() });
    let shed_challenges = async {
        loop {
            _ = client.file_challenge(CustomerId(0), &key, SlotId(0)).await;
        }
    };
    let filing = client.file_challenge(CustomerId(1), &key, SlotId(0));
    let result = tokio::select! {
        result = tokio::time::timeout(retry_timeout / 10, filing) => result,
        () = shed_challenges => unreachable!(),
    };
    assert_unknown_result(result.expect("the challenge is given up"), Rejection::Undecided);
}

#[tokio::test]
async fn challenge_that_the_ledger_may_have_forgotten_is_not_signed_again() {
    // The ledger retains a challenge for 200 rounds of 10 ms.
    const OUTAGE: Duration = Duration::from_millis(2100);
    let first_send = std::sync::OnceLock::new();
    let (network, client) = Network::start(move |request| match request.submissions.first() {
        Some(submission) => {
            let (first, sent_at) = first_send.get_or_init(|| (submission.clone(), Instant::now()));
            match sent_at.elapsed() {
                _ if submission != first => {
                    request.answer_items(ItemResult::Filed { challenge: ChallengeId(8) })
                }
                elapsed if elapsed < OUTAGE => request.reject_items(Rejection::Undecided),
                _ => request.reject_items(Rejection::TooLate),
            }
        }
        None => {
            let index = CheckpointIndex(1 + u64::from(first_send.get().is_some()));
            let commit_round = Round(50 * index.0);
            let checkpoint = Checkpoint { index, commit_round, ..Default::default() };
            encode_response(&request.certify_checkpoint(checkpoint))
        }
    })
    .await;
    let result = client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(0)).await;
    assert_unknown_result(result, Rejection::TooLate);
    let requests = network.list_requests("/v1/submissions");
    assert!(requests.iter().all(|request| request.submissions == requests[0].submissions));
}

#[tokio::test]
async fn shed_challenge_is_not_retried_to_confirm_a_rejection() {
    let [limited, overloaded] = [Rejection::LimitExceeded, Rejection::Overloaded]
        .map(|reason| ItemResult::Rejected { reason });
    let (network, _) = start_network(limited, overloaded).await;
    let (retry_timeout, key) = (Duration::from_secs(600), derive_client_key());
    let client = network.create_client(ClientConfig { retry_timeout, ..Default::default() });
    let filing = client.file_challenge(CustomerId(0), &key, SlotId(0));
    let result = tokio::time::timeout(retry_timeout / 10, filing).await;
    assert!(matches!(result, Ok(Err(_))), "{result:?}");
}

#[tokio::test]
async fn partly_filed_batch_is_not_retried_until_the_timeout() {
    let filed = ItemResult::Filed { challenge: ChallengeId(7) };
    let undecided = ItemResult::Rejected { reason: Rejection::Undecided };
    let (network, _) = Network::start(move |request| match request.uri.path() {
        "/v1/submissions" => {
            let counts = request.submissions.iter().map(|entry| entry.body.count_items());
            let to_results =
                |count| (0..count).map(|index| if index == 0 { filed } else { undecided });
            let results = counts.flat_map(to_results).collect();
            encode_response(&SubmitResponse { results, receipt: None })
        }
        _ => answer_query(request),
    })
    .await;
    let (retry_timeout, key) = (Duration::from_secs(600), derive_client_key());
    let client = network.create_client(ClientConfig { retry_timeout, ..Default::default() });
    let filings = (0..16).map(|slot| client.file_challenge(CustomerId(0), &key, SlotId(slot)));
    let results = tokio::time::timeout(retry_timeout / 10, futures::future::join_all(filings));
    let results = results.await.expect("the batch is given up");
    assert!(results.iter().any(Result::is_ok), "{results:?}");
    let unknown_result = results.into_iter().find(Result::is_err).expect("challenges are batched");
    assert_unknown_result(unknown_result, Rejection::Undecided);
}

#[tokio::test]
async fn shed_challenge_is_retried_to_confirm_its_identifier() {
    const REFUSAL_COUNT: usize = 6;
    let request_count = AtomicUsize::new(0);
    let (_network, client) = Network::start(move |request| match request.uri.path() {
        "/v1/submissions"
            if request.validator != FIRST
                && request_count.fetch_add(1, Relaxed) < REFUSAL_COUNT =>
        {
            request.reject_items(Rejection::Overloaded)
        }
        "/v1/submissions" => request.answer_items(ItemResult::Filed { challenge: ChallengeId(7) }),
        _ => answer_query(request),
    })
    .await;
    let result = client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(0)).await;
    assert_eq!(result.unwrap(), ChallengeId(7));
}

#[tokio::test]
async fn validator_is_not_avoided_for_a_limit_that_has_since_ended() {
    let limited = ItemResult::Rejected { reason: Rejection::LimitExceeded };
    let (_network, client) =
        start_network(limited, ItemResult::Filed { challenge: ChallengeId(7) }).await;
    client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(0)).await.unwrap();
    let failures = client.list_failures();
    assert!(failures.iter().all(|failure| !failure.cause.contains("contradicts")), "{failures:?}");
}

/// `FIRST` answers the first challenge late, and fails every later request meanwhile.
#[tokio::test]
async fn shed_challenge_awaits_its_copy_at_a_failing_validator() {
    let has_received = AtomicBool::new(false);
    let (network, client) = Network::start(move |request| match request.uri.path() {
        _ if request.validator == FIRST && has_received.load(Relaxed) => {
            Response::Error(503, "not_ready")
        }
        "/v1/submissions" if request.validator == FIRST => {
            has_received.store(true, Relaxed);
            let results = vec![ItemResult::Rejected { reason: Rejection::Overloaded }];
            let body = encode(&SubmitResponse { results, receipt: None });
            Response::Delayed(Duration::from_secs(3), body)
        }
        "/v1/submissions" => request.reject_items(Rejection::Overloaded),
        _ => answer_query(request),
    })
    .await;
    let key = derive_client_key();
    let file_second_challenge = async {
        wait_until(async || !network.list_requests("/v1/submissions").is_empty()).await;
        client.file_challenge(CustomerId(0), &key, SlotId(1)).await
    };
    let (result, _) =
        tokio::join!(client.file_challenge(CustomerId(0), &key, SlotId(0)), file_second_challenge);
    assert_unknown_result(result, Rejection::Overloaded);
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

/// An equivocator is `ready` and accepts challenges, but its blocks are not ordered.
#[tokio::test]
async fn validator_that_orders_nothing_is_avoided_until_it_recovers() {
    let is_excluded = Arc::new(AtomicBool::new(true));
    let is_holding = is_excluded.clone();
    let (network, _) = Network::start(move |request| match request.uri.path() {
        "/v1/submissions" if request.validator == FIRST && is_holding.load(Relaxed) => {
            Response::Hang
        }
        "/v1/submissions" => request.answer_items(ItemResult::Filed { challenge: ChallengeId(7) }),
        _ => request.answer_status(0),
    })
    .await;
    let request_timeout = Duration::from_secs(3600);
    let client = network.create_client(ClientConfig { request_timeout, ..Default::default() });
    let submit_challenge = async || {
        let (customer, slot, nonce) = (CustomerId(0), SlotId(0), rand::random());
        let body = SubmissionBody::Challenge { customer, slot, nonce, expiry_round: Round(300) };
        let submission = body.sign(&network.chain, &derive_client_key());
        client.submit(vec![submission]).await.unwrap()[0].validator
    };
    assert_ne!(submit_challenge().await, FIRST);
    // Each probe that it passes costs one timeout, after which it is avoided four times as long.
    for _ in 0..100 {
        assert_ne!(submit_challenge().await, FIRST);
    }
    let requests = network.list_requests("/v1/submissions");
    let held_count = requests.iter().filter(|request| request.validator == FIRST).count();
    assert!(held_count <= 5, "{held_count} challenges went to the validator");

    is_excluded.store(false, Relaxed);
    wait_until(async || submit_challenge().await == FIRST).await;
}

fn create_client_with_short_timeout(network: &Network) -> Client {
    let retry_timeout = Duration::from_secs(2);
    network.create_client(ClientConfig { retry_timeout, ..Default::default() })
}

#[tokio::test]
async fn challenge_that_one_validator_may_commit_is_not_reported_as_rejected() {
    let [undecided, overloaded, not_ready] =
        [Rejection::Undecided, Rejection::Overloaded, Rejection::NotReady]
            .map(|reason| ItemResult::Rejected { reason });
    for later_result in [overloaded, not_ready] {
        let (network, _) = start_network(undecided, later_result).await;
        let client = create_client_with_short_timeout(&network);
        let result = client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(0)).await;
        let error = result.unwrap_err();
        assert!(matches!(error, ClientError::UnknownResult { .. }), "{error:?}");
        assert!(error.to_string().contains("until round 350"), "{error}");
    }
}

/// The validators stay at sequence 3, as after a recovery that has abandoned the first operation.
#[tokio::test]
async fn market_sequence_follows_the_validators_again_after_a_recovery() {
    let (network, _) =
        Network::start(|request| match request.submissions.first().map(|first| &first.body) {
            None => request.answer_status(3),
            Some(SubmissionBody::Market { sequence: 3, .. }) => {
                request.answer_items(ItemResult::Applied)
            }
            Some(_) => {
                request.answer_items(ItemResult::Rejected { reason: Rejection::FutureSequence })
            }
        })
        .await;
    let (client, key) = (create_client_with_short_timeout(&network), derive_client_key());
    let release_slot =
        |slot| client.apply_market_operation(&key, MarketOperation::ReleaseSlot { slot });
    assert_eq!(release_slot(SlotId(0)).await.unwrap(), 3);
    let message = release_slot(SlotId(1)).await.unwrap_err().to_string();
    assert!(message.contains("another one uses sequence 4"), "{message}");
    assert_eq!(release_slot(SlotId(2)).await.unwrap(), 3);
}

#[tokio::test]
async fn market_operation_is_rejected_only_if_it_cannot_be_applied() {
    for (reason, later_sequence, is_final) in [
        (Rejection::UnknownProvider, 3, true),
        (Rejection::NotReady, 3, false),
        (Rejection::Undecided, 3, false),
        (Rejection::Overloaded, 3, false),
        (Rejection::FutureSequence, 3, false),
        // These validators run a version before 4, in which the sequence stays unused.
        (Rejection::TooManyOffers, 3, false),
        (Rejection::InactiveKind, 3, false),
        // The validators no longer know which operation has used sequence 3.
        (Rejection::SequenceUsed, 1_000_000, false),
    ] {
        let is_submitted = AtomicBool::new(false);
        let (network, _) = Network::start(move |request| match request.uri.path() {
            "/v1/submissions" => {
                is_submitted.store(true, Relaxed);
                request.answer_items(ItemResult::Rejected { reason })
            }
            _ => request.answer_status(if is_submitted.load(Relaxed) { later_sequence } else { 3 }),
        })
        .await;
        let client = create_client_with_short_timeout(&network);
        let operation = MarketOperation::ReleaseSlot { slot: SlotId(0) };
        let result = client.apply_market_operation(&derive_client_key(), operation).await;
        let message = result.unwrap_err().to_string();
        assert_eq!(message.contains("was rejected"), is_final, "{message}");
        assert_eq!(message.contains("another one uses sequence 3"), !is_final, "{message}");
    }
}

/// Files challenges to slots 0 to 39 at once. An honest validator refuses slot 5 if `has_rejection`,
/// and gives any other the identifier of its slot. The first choice lies about the last item of a batch.
async fn file_concurrent_challenges(has_rejection: bool) {
    let (network, client) = Network::start(move |request| {
        if request.uri.path() != "/v1/submissions" {
            return answer_query(request);
        }
        let results = request.submissions.iter().flat_map(|Submission { body, .. }| {
            (0..body.count_items()).map(|index| match body.get_challenge(index).unwrap().slot.0 {
                5 if has_rejection => ItemResult::Rejected { reason: Rejection::UnknownSlot },
                _ if request.validator == FIRST && index > 0 && index == body.count_items() - 1 => {
                    ItemResult::Filed { challenge: ChallengeId(999) }
                }
                slot => ItemResult::Filed { challenge: ChallengeId(slot.into()) },
            })
        });
        encode_response(&SubmitResponse { results: results.collect(), receipt: None })
    })
    .await;
    let key = derive_client_key();
    // The second pass would believe the first choice if the first pass had counted as its audit.
    for _ in 0..2 {
        let calls = (0..40).map(|slot| client.file_challenge(CustomerId(0), &key, SlotId(slot)));
        for (result, slot) in futures::future::join_all(calls).await.into_iter().zip(0..) {
            match result {
                Err(ClientError::Rejected(Rejection::UnknownSlot)) => assert_eq!(slot, 5),
                result => assert_eq!(result.unwrap(), ChallengeId(slot)),
            }
        }
    }
    let requests = network.list_requests("/v1/submissions");
    let submissions = requests.iter().flat_map(|request| &request.submissions);
    assert_eq!(submissions.map(|submission| submission.body.count_items()).max(), Some(16));
}

#[tokio::test]
async fn batched_challenges_get_their_own_results_past_a_false_identifier() {
    file_concurrent_challenges(false).await;
    file_concurrent_challenges(true).await;
}

#[tokio::test]
async fn version_4_gets_distinct_deposits_and_its_rejections_use_their_sequence() {
    let bodies = Arc::new(std::sync::Mutex::new(Vec::new()));
    let received = bodies.clone();
    let (_network, client) = Network::start(move |request| match request.submissions.first() {
        Some(submission) => {
            received.lock().unwrap().push(submission.body.clone());
            request.reject_items(Rejection::LimitExceeded)
        }
        None => request.answer_versioned_status(3, Some(4)),
    })
    .await;
    for _ in 0..2 {
        let deposit = MarketOperation::AddCollateral { provider: ProviderId(0), amount: Amount(5) };
        let result = client.apply_market_operation(&derive_client_key(), deposit).await;
        assert!(
            matches!(result, Err(ClientError::Rejected(Rejection::LimitExceeded))),
            "{result:?}"
        );
    }
    let get_terms = |body: &SubmissionBody| match *body {
        SubmissionBody::Market {
            sequence,
            operation: MarketOperation::Deposit { reference, .. },
        } => (sequence, reference),
        _ => panic!("expected a deposit, got {body:?}"),
    };
    let terms = std::collections::BTreeSet::from_iter(bodies.lock().unwrap().iter().map(get_terms));
    let [(3, first), (4, second)] = Vec::from_iter(terms)[..] else { panic!("wrong sequences") };
    assert_ne!(first, second);
}

#[tokio::test]
async fn challenge_expires_with_its_period_unless_that_has_been_too_early() {
    let parameters = Parameters { challenge_lifetime_rounds: 3000, ..Parameters::default() };
    let deadline_round = parameters.get_deadline_round(0);
    let is_expired = Arc::new(AtomicBool::new(false));
    let network = Network::start_with_parameters(parameters, None, move |request| {
        match request.submissions.first() {
            Some(submission)
                if submission.body.get_challenge(0).unwrap().expiry_round == deadline_round =>
            {
                is_expired.store(true, Relaxed);
                request.reject_items(Rejection::TooLate)
            }
            Some(_) => request.answer_items(ItemResult::Filed { challenge: ChallengeId(7) }),
            None => {
                let index = CheckpointIndex(1 + u64::from(is_expired.load(Relaxed)));
                let commit_round = deadline_round - 2990 + index.0;
                let checkpoint = Checkpoint { index, commit_round, ..Default::default() };
                encode_response(&request.certify_checkpoint(checkpoint))
            }
        }
    })
    .await;
    let client = network.create_client(ClientConfig::default());
    client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(0)).await.unwrap();
    let requests = network.list_requests("/v1/submissions");
    let get_expiry =
        |request: &Request| request.submissions[0].body.get_challenge(0).unwrap().expiry_round;
    let actual = [&requests[0], &requests[requests.len() - 1]].map(get_expiry);
    assert_eq!(actual, [deadline_round, deadline_round + 12]);
}

/// The first `lagging_count` validators report another key than the client's.
#[tokio::test]
async fn key_that_a_quorum_contradicts_is_rejected_before_anything_is_sent() {
    for (lagging_count, key_index, expected) in [
        (4, 0, Err(Rejection::InvalidSignature)),
        (4, 1, Err(Rejection::UnauthorizedKey)),
        (2, 0, Ok(ChallengeId(7))),
    ] {
        let (network, client) = Network::start(move |request| match request.uri.path() {
            "/v1/submissions" => {
                request.answer_items(ItemResult::Filed { challenge: ChallengeId(7) })
            }
            "/v1/customers/0" => {
                let is_lagging = request.validator.0 < lagging_count;
                let key =
                    if is_lagging { derive_keys(FIRST).signing_key } else { derive_client_key() };
                let account: CustomerAccount = decode(&[0; 52]).unwrap();
                encode_response(&CustomerAccount {
                    public_key: key.public_key(),
                    key_index,
                    ..account
                })
            }
            _ => answer_query(request),
        })
        .await;
        let result = client.file_challenge(CustomerId(0), &derive_client_key(), SlotId(0)).await;
        let result = result.map_err(|error| match error {
            ClientError::Rejected(reason) => reason,
            other => panic!("{other}"),
        });
        assert_eq!(result, expected);
        assert_eq!(network.list_requests("/v1/submissions").is_empty(), expected.is_err());
    }
}

#[tokio::test]
async fn wrong_key_is_rejected_beside_a_silent_validator_and_after_a_failed_check() {
    let is_serving = Arc::new(AtomicBool::new(false));
    let (network, client) = Network::start({
        let is_serving = is_serving.clone();
        move |request| match request.uri.path() {
            "/v1/submissions" => {
                request.answer_items(ItemResult::Filed { challenge: ChallengeId(7) })
            }
            "/v1/customers/0" if request.validator == FIRST || !is_serving.load(Relaxed) => {
                Response::Hang
            }
            "/v1/customers/0" => {
                let public_key = derive_keys(FIRST).signing_key.public_key();
                encode_response(&CustomerAccount { public_key, ..decode(&[0; 52]).unwrap() })
            }
            _ => answer_query(request),
        }
    })
    .await;
    let key = derive_client_key();
    client.file_challenge(CustomerId(0), &key, SlotId(0)).await.unwrap();
    is_serving.store(true, Relaxed);
    for client in [client, network.create_client(ClientConfig::default())] {
        let result = client.file_challenge(CustomerId(0), &key, SlotId(0)).await;
        let is_rejected = matches!(result, Err(ClientError::Rejected(Rejection::InvalidSignature)));
        assert!(is_rejected, "{result:?}");
    }
}

/// Until the next period opens, an unknown slot can still be assigned before the challenge expires.
#[tokio::test]
async fn partly_filed_batch_at_the_end_of_a_period_awaits_its_final_rejection() {
    const UNKNOWN_SLOT: u32 = 7;
    let answer_count = AtomicUsize::new(0);
    let (_, client) = Network::start(move |request| {
        if request.uri.path() == "/v1/certificates/latest" {
            let round = Round(request.chain.genesis().parameters.period_rounds - 5);
            let (index, commit_round) = (CheckpointIndex(1), round);
            let checkpoint = Checkpoint { index, round, commit_round, ..Default::default() };
            return encode_response(&request.certify_checkpoint(checkpoint));
        } else if request.submissions.is_empty() {
            return answer_query(request);
        }
        let bodies = request.submissions.iter().map(|submission| &submission.body);
        let items = bodies.flat_map(|body| (0..body.count_items()).map(move |index| (body, index)));
        let results = items.map(|(body, index)| match body.get_challenge(index).unwrap().slot.0 {
            UNKNOWN_SLOT if answer_count.fetch_add(1, Relaxed) < 8 => {
                ItemResult::Rejected { reason: Rejection::Undecided }
            }
            UNKNOWN_SLOT => ItemResult::Rejected { reason: Rejection::UnknownSlot },
            slot => ItemResult::Filed { challenge: ChallengeId(slot.into()) },
        });
        encode_response(&SubmitResponse { results: results.collect(), receipt: None })
    })
    .await;
    let key = derive_client_key();
    let calls =
        (0..=UNKNOWN_SLOT).map(|slot| client.file_challenge(CustomerId(0), &key, SlotId(slot)));
    let result = futures::future::join_all(calls).await.pop().unwrap();
    assert!(matches!(result, Err(ClientError::Rejected(Rejection::UnknownSlot))), "{result:?}");
}
