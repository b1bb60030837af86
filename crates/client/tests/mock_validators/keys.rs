//! A session across the rotation of its key. The provider owes one proof, whose signature is ordered.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use parking_lot::Mutex;
use proofledger_client::*;
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;
use crate::session::*;

fn derive_key(key_index: KeyIndex) -> SigningKey {
    SEED.derive_key_seed(KeyOwner::Account(Account::Provider(ProviderId(0))), key_index)
        .to_signing_key()
}

fn is_signed_by(request: &Request, key_index: KeyIndex) -> bool {
    let Submission { body, signature } = request.submissions[0].clone();
    body.sign(&request.chain, &derive_key(key_index)).signature == signature
}

#[derive(Default)]
struct ReceiptLog {
    has_receipt: AtomicBool,
    has_key_mismatch: AtomicBool,
    certified: Mutex<Vec<CertifiedSubmission>>,
}

impl ReceiptLog {
    /// The runtime has one thread, so the session has then handled the whole answer.
    fn has_receipt(&self) -> bool {
        self.has_receipt.load(Relaxed)
    }
}

impl SessionObserver for ReceiptLog {
    fn handle_event(&self, _: ProviderId, event: SessionEvent) {
        self.has_receipt.fetch_or(matches!(event, SessionEvent::Receipted { .. }), Relaxed);
        self.has_key_mismatch.fetch_or(matches!(event, SessionEvent::KeyMismatch { .. }), Relaxed);
    }

    fn handle_certified_receipt(&self, _: ProviderId, certified: &CertifiedSubmission) {
        self.certified.lock().push(certified.clone());
    }
}

/// Runs a session with the keys at `key_indexes` until `is_done`. If `activated_round` is given, its
/// status shows key 1. Fragments have round 100.
async fn run_session(
    key_indexes: &[KeyIndex],
    activated_round: Option<u64>,
    answer: impl Fn(&Request) -> Response + Send + Sync + 'static,
    is_done: impl Fn(&ReceiptLog) -> bool,
) -> (Vec<Request>, Vec<CertifiedSubmission>) {
    let counted = BTreeSet::from([list_obligations(0)[1]]);
    let mut statuses =
        Vec::from_iter((0..PROVIDER_COUNT).map(|index| build_status(index, &counted)));
    statuses[0].registered_key = Some(derive_key(0).public_key());
    statuses[0].lifecycle.rotated_key = activated_round.map(|round| ListedKey {
        public_key: derive_key(1).public_key(),
        key_index: 1,
        activated_round: Round(round),
    });
    let (network, client) = Network::start(move |request| match request.uri.path() {
        "/v1/openings/stream" => Response::IdleStream,
        "/v1/submissions" => answer(request),
        _ => answer_with_statuses(request, Round(1), &statuses),
    })
    .await;
    let (log, key) = (Arc::<ReceiptLog>::default(), derive_key(key_indexes[0]));
    let _session = client.start_session(SessionConfig {
        next_key: key_indexes.get(1).copied().map(derive_key),
        ..SessionConfig::new(ProviderId(0), key, Arc::new(TokenEvidence), log.clone())
    });
    wait_until(async || is_done(&log)).await;
    let receipts = log.certified.lock().clone();
    (network.list_requests("/v1/submissions"), receipts)
}

#[tokio::test]
async fn refusal_is_repeated_with_the_other_key_at_the_same_validator() {
    for (activated_round, refused_index) in [(None, 0), (Some(1), 1)] {
        let answer = move |request: &Request| match is_signed_by(request, refused_index) {
            true => request.reject_items(Rejection::UnknownKey),
            false => encode_response(&request.receipt_items()),
        };
        let (requests, _) =
            run_session(&[0, 1], activated_round, answer, ReceiptLog::has_receipt).await;
        let is_retry = |it: &Request| it.validator == FIRST && !is_signed_by(it, refused_index);
        assert!(requests.iter().any(is_retry));
        assert!(is_signed_by(&requests[0], refused_index), "the status selects the first key");
    }
}

#[tokio::test]
async fn validators_that_lack_a_certified_key_do_not_end_the_obligation() {
    let refused = Mutex::new(BTreeSet::new());
    let answer = move |request: &Request| match refused.lock().insert(request.validator) {
        true => request.reject_items(Rejection::UnknownKey),
        false => encode_response(&certify_submissions(request, 1)),
    };
    let (_, receipts) = run_session(&[1], Some(99), answer, ReceiptLog::has_receipt).await;
    assert_eq!(receipts[0].submission.key_index, 1);
}

/// The ledger or a witness would drop each of these fragments, so its promises guarantee nothing.
#[tokio::test]
async fn receipt_covers_only_the_certified_key_from_after_its_activation() {
    // Each validator certifies the key at `signing_index`, under `stated_index`.
    for (activated_round, signing_index, stated_index) in [
        (Some(100), 1, 1),
        (Some(99), 1, 0),
        (Some(99), 1, 2),
        (Some(99), 0, 1),
        (None, 1, 0),
        (None, 0, 1),
    ] {
        let answer = move |request: &Request| match is_signed_by(request, signing_index) {
            true => encode_response(&certify_submissions(request, stated_index)),
            false => request.reject_items(Rejection::UnknownKey),
        };
        let (_, receipts) =
            run_session(&[0, 1], activated_round, answer, ReceiptLog::has_receipt).await;
        assert_eq!(receipts, [], "{activated_round:?}, key {signing_index} as {stated_index}");
    }
}

/// The status predates the rotation, and a Byzantine author states index 0 for the signature of key 1.
#[tokio::test]
async fn session_with_only_the_new_key_accepts_no_receipt_under_index_0() {
    let answer = |request: &Request| encode_response(&certify_submissions(request, 0));
    let is_done = |log: &ReceiptLog| log.has_receipt() && log.has_key_mismatch.load(Relaxed);
    let (_, receipts) = run_session(&[1], None, answer, is_done).await;
    assert!(receipts.is_empty(), "a signature of key 1 is accepted under key_index 0");
}

/// Half of the validators have revoked key 0, which the session's status still shows.
#[tokio::test]
async fn heartbeats_show_each_validator_the_key_that_it_accepts() {
    let counted = BTreeSet::from(list_obligations(0));
    let mut statuses =
        Vec::from_iter((0..PROVIDER_COUNT).map(|index| build_status(index, &counted)));
    statuses[0].registered_key = Some(derive_key(0).public_key());
    statuses[0].is_heartbeat_required = true;
    let stopped = Arc::new(Mutex::new(BTreeSet::new()));
    let recorded = stopped.clone();
    let (_, client) = Network::start(move |request| {
        match request.uri.path() {
            HEARTBEAT_PATH => {}
            "/v1/openings/stream" => return Response::IdleStream,
            _ => return answer_with_statuses(request, Round(1), &statuses),
        }
        let HeartbeatRequest { mut providers, is_stopping } = decode(&request.body).unwrap();
        let credential = Credential::from_header(request.headers[CREDENTIAL_HEADER].as_bytes());
        let (validator, credential) = (request.validator, credential.unwrap());
        let key = derive_key(validator.0 as KeyIndex % 2).public_key();
        if credential.is_valid(
            Domain::Credential,
            &request.chain,
            validator,
            key,
            SystemTime::now(),
        ) {
            providers.clear();
            recorded.lock().extend(is_stopping.then_some(validator));
        }
        encode_response(&HeartbeatResponse { unauthenticated_providers: providers })
    })
    .await;
    let session = client.start_session(SessionConfig {
        next_key: Some(derive_key(1)),
        ..SessionConfig::new(
            ProviderId(0),
            derive_key(0),
            Arc::new(TokenEvidence),
            Arc::new(|_, _| ()),
        )
    });
    // The last heartbeat has a timeout, which a busy machine can exceed.
    wait_until(async || session.get_progress().is_some()).await;
    wait_until(async || session.close().await && stopped.lock().len() == 4).await;
}
