//! The size of a validator's answers, and the time that it can take.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_client::*;
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;

#[tokio::test]
async fn text_of_a_validator_is_short_and_escaped_in_errors_and_failures() {
    let (_, client) = Network::start(|request| {
        let Response::Document { mut json, .. } = request.answer_status(0) else { unreachable!() };
        json["consensus"]["phase"] = "x\nERROR forged\x1b[2J".repeat(1000).into();
        Response::Body(json.to_string().into())
    })
    .await;
    let error = client.get_status().await.unwrap_err().to_string();
    let causes = client.list_failures().into_iter().map(|failure| failure.cause);
    let texts = Vec::from_iter(causes.chain([error]));
    assert_eq!(texts.len(), 5);
    for text in texts {
        assert!(text.len() < 2048 && !text.contains(char::is_control), "{} bytes", text.len());
    }
}

fn build_slot_page(slots: std::ops::Range<u32>, next_cursor: Option<u64>) -> Vec<u8> {
    encode(&Page { items: Vec::from_iter(slots.map(SlotId)), next_cursor })
}

fn serve_endless_page(request: &Request) -> Response {
    let cursor: u32 = request.get_parameter("cursor").parse().unwrap();
    let page = build_slot_page(cursor..cursor + 1, Some(u64::from(cursor) + 1));
    Response::Delayed(Duration::from_millis(50), page)
}

async fn fetch_missing_slots(client: &Client) -> Result<Vec<SlotId>, ClientError> {
    let pager = client.list_missing_slots(0);
    tokio::time::timeout(Duration::from_secs(60), pager.fetch_all()).await.expect("the call ends")
}

#[tokio::test]
async fn endless_list_is_replaced_even_by_validators_that_failed_at_first() {
    let failed = Mutex::new(BTreeSet::new());
    let (_, client) = Network::start(move |request| match request.uri.path() {
        "/v1/status" => request.answer_status(0),
        _ if request.validator == FIRST => serve_endless_page(request),
        _ if failed.lock().insert(request.validator) => Response::Error(503, "not_ready"),
        _ => Response::Body(build_slot_page(7..9, None)),
    })
    .await;
    assert_eq!(fetch_missing_slots(&client).await.unwrap(), [7, 8].map(SlotId));
}

#[tokio::test]
async fn endless_lists_of_all_validators_end_in_an_error() {
    let network = Network::start_with_tls(None, |request| match request.uri.path() {
        "/v1/status" => request.answer_status(0),
        _ => serve_endless_page(request),
    })
    .await;
    let request_timeout = Duration::from_millis(300);
    let client = network.create_client(ClientConfig { request_timeout, ..Default::default() });
    let error = fetch_missing_slots(&client).await.unwrap_err();
    assert!(matches!(error, ClientError::Transport { .. }), "{error:?}");
}

/// The answer takes longer than `request_timeout`, and than five hedge delays.
#[tokio::test]
async fn answer_that_is_arriving_gets_few_copies_and_no_timeout() {
    let network =
        Network::start_with_parameters(Parameters::default(), None, |_| Response::Chunks {
            body: build_slot_page(0..10_000, None),
            chunk_bytes: 1000,
            interval: Duration::from_millis(100),
        })
        .await;
    let request_timeout = Duration::from_secs(3);
    let client = network.create_client(ClientConfig { request_timeout, ..Default::default() });
    assert_eq!(fetch_missing_slots(&client).await.unwrap().len(), 10_000);
    assert!(network.list_requests("/v1/periods/0/missing").len() <= 3);
}

#[tokio::test]
async fn each_kind_of_answer_has_a_limit_that_fits_it() {
    let (_, client) = Network::start(|request| match request.uri.path() {
        "/v1/certified-status" => {
            let certified = request.certify_checkpoint(Checkpoint::default());
            let mut body = encode(&CertifiedStatus { certified, statuses: Vec::new() });
            body.resize(32 << 20, 0);
            Response::Body(body)
        }
        _ => Response::Body(vec![0; 1 << 20]),
    })
    .await;
    let client = client.with_validator(FIRST);
    client.get_certified_status(&[ProviderId(0)]).await.unwrap();
    let body = SubmissionBody::Response {
        provider: ProviderId(0),
        challenge: ChallengeId(0),
        evidence: Evidence::Token(Digest::default()),
    };
    let submission = body.sign(client.chain(), &derive_client_key());
    for error in [
        client.submit(vec![submission]).await.unwrap_err(),
        client.get_status().await.unwrap_err(),
        client.get_slot(SlotId(0)).await.unwrap_err(),
    ] {
        assert!(error.to_string().contains("the response has more than"), "{error}");
    }
}

#[tokio::test]
async fn stream_that_floods_comments_is_replaced() {
    let (_, client) = Network::start(|request| match request.uri.path() {
        "/v1/status" => request.answer_status(0),
        _ if request.validator == FIRST => Response::Endless(":\n".repeat(100).into()),
        _ => Response::Body(format_slash_event(0).into()),
    })
    .await;
    let mut stream = client.stream_slashes(0);
    let event = tokio::time::timeout(Duration::from_secs(60), stream.receive_event()).await;
    assert_eq!(event.expect("the call ends").unwrap().sequence, 0);
}

/// The honest validators count as failing, so all 20 others precede them.
#[tokio::test]
async fn many_validators_with_little_stake_cannot_hold_a_list_by_dripping_it() {
    let stakes = [[Stake(1); 20].as_slice(), &[Stake(1000); 3]].concat();
    let parameters = Parameters { min_round_interval_ms: 10, ..Parameters::default() };
    let network = Network::start_with_stakes(&stakes, parameters, None, |request| {
        let is_list = request.uri.path() == "/v1/periods/0/missing";
        match (request.validator.0 < 20, is_list) {
            (_, false) => Response::Error(503, "not_ready"),
            (false, true) => Response::Body(build_slot_page(7..9, None)),
            (true, true) => {
                let interval = Duration::from_millis(100);
                Response::Chunks { body: vec![0; 1 << 20], chunk_bytes: 1024, interval }
            }
        }
    })
    .await;
    let client = network.create_client(ClientConfig::default());
    for validator in (20..23).map(ValidatorId) {
        client.with_validator(validator).get_status().await.unwrap_err();
    }
    assert_eq!(fetch_missing_slots(&client).await.unwrap(), [7, 8].map(SlotId));
}

#[tokio::test]
async fn list_of_owed_slots_may_not_exceed_its_certified_size() {
    let (_, client) = Network::start(|_| Response::Endless(vec![0; 1024])).await;
    let client = client.with_validator(FIRST);
    let error = client.get_owed_slots(ProviderId(0), 20, Digest::default()).await.unwrap_err();
    assert!(error.to_string().contains("more than 3584 bytes"), "{error}");
}
