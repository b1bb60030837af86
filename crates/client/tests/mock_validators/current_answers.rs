//! Queries beside a stale, a silent or a lying validator.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use proofledger_client::{ClientConfig, ClientError};
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;

const ACCOUNT: Account = Account::Customer(CustomerId(0));

fn answer_account(public_key: PublicKey) -> Response {
    encode_response(&CustomerAccount { public_key, ..decode(&[0; 52]).unwrap() })
}

fn derive_public_key(index: u32) -> PublicKey {
    SEED.derive_customer_seed(CustomerId(index)).to_signing_key().public_key()
}

/// Validator 0 lies, and validator 1 is cut off. The others answer only after both have been asked.
#[tokio::test]
async fn liar_and_stale_validator_do_not_confirm_a_replaced_key() {
    let asked = [false; 2].map(AtomicBool::new);
    let (replaced_key, current_key) = (derive_public_key(0), derive_public_key(1));
    let (_, client) = Network::start(move |request| {
        let index = request.validator.to_usize();
        asked.get(index).inspect(|is_asked| is_asked.store(true, Relaxed));
        match index {
            0 => answer_account(replaced_key),
            1 => Response::Stale(answer_account(replaced_key).into()),
            _ if asked.iter().all(|it| it.load(Relaxed)) => answer_account(current_key),
            _ => Response::Error(503, "not_ready"),
        }
    })
    .await;
    assert_eq!(client.get_account_key(ACCOUNT).await.unwrap(), current_key);
}

#[tokio::test]
async fn stale_answers_of_every_validator_confirm_nothing() {
    let script = |_: &Request| Response::Stale(answer_account(derive_public_key(0)).into());
    let request_timeout = Duration::from_secs(2);
    let config = ClientConfig { request_timeout, ..Default::default() };
    let client = Network::start_with_tls(None, script).await.create_client(config);
    client.get_account_key(ACCOUNT).await.unwrap_err();
}

#[tokio::test]
async fn refusal_of_one_validator_is_not_the_result() {
    let (_, client) = Network::start(|request| match request.validator {
        FIRST => Response::Error(404, "not_found"),
        _ => answer_account(derive_public_key(request.validator.0.into())),
    })
    .await;
    for validator in (0..4).map(ValidatorId) {
        let error = client.with_first_choice(validator).get_account_key(ACCOUNT).await.unwrap_err();
        assert!(matches!(error, ClientError::Timeout { .. }), "{error}");
    }
}

#[tokio::test]
async fn silent_validator_delays_only_the_first_query() {
    for needs_agreement in [true, false] {
        let (network, client) = Network::start(|request| match request.validator {
            FIRST => Response::Hang,
            _ => answer_account(derive_public_key(0)),
        })
        .await;
        for _ in 0..10 {
            match needs_agreement {
                true => drop(client.get_account_key(ACCOUNT).await.unwrap()),
                false => drop(client.get_customer(CustomerId(0)).await.unwrap()),
            }
        }
        let requests = network.list_requests("/v1/customers/0");
        let count = requests.iter().filter(|request| request.validator == FIRST).count();
        // A loaded machine can make the others miss a hedge delay too.
        assert!((1..5).contains(&count), "{count} of 10 queries asked the silent validator");
    }
}
