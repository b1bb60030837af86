//! Provider `i` owes slot `i` and the response to challenge `i`. The first validator censors.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_client::*;
use proofledger_types::api::*;
use proofledger_types::merkle::{MerkleTree, hash_leaf};
use proofledger_types::*;

use crate::network::*;

pub const PROVIDER_COUNT: u32 = 50;

pub fn list_obligations(index: u32) -> [Obligation; 2] {
    [
        Obligation::Proof { slot: SlotId(index), period: 0 },
        Obligation::Response { challenge: ChallengeId(index.into()) },
    ]
}

pub fn build_status(index: u32, counted: &BTreeSet<Obligation>) -> ProviderStatus {
    let (slot, challenge) = (SlotId(index), ChallengeId(index.into()));
    let [is_proved, is_answered] =
        list_obligations(index).map(|obligation| counted.contains(&obligation));
    let terms = OpenChallenge {
        challenge,
        slot,
        seed: Digest::default(),
        earliest_deadline_round: Round(36_000),
        opening: None,
        timing: None,
        extent_index: None,
    };
    ProviderStatus {
        offers: None,
        registered_key: Some(derive_client_key().public_key()),
        is_heartbeat_required: false,
        lifecycle: Default::default(),
        provider: ProviderId(index),
        collateral: Amount(0),
        owed_count: 1,
        owed_digest: hash_owed_slots(&[OwedSlot { slot, content: SEED.derive_slot_content(slot) }]),
        proved: Bitmap(vec![is_proved.into()]),
        open_challenges: if is_answered { Vec::new() } else { vec![terms] },
    }
}

pub fn answer_query(request: &Request, round: Round, counted: &BTreeSet<Obligation>) -> Response {
    let statuses: Vec<_> = (0..PROVIDER_COUNT).map(|index| build_status(index, counted)).collect();
    answer_with_statuses(request, round, &statuses)
}

pub fn answer_with_statuses(
    request: &Request,
    round: Round,
    statuses: &[ProviderStatus],
) -> Response {
    answer_with_commit_time(request, (round, 0), statuses)
}

pub fn answer_with_commit_time(
    request: &Request,
    (round, commit_time_ms): (Round, u64),
    statuses: &[ProviderStatus],
) -> Response {
    let tree = MerkleTree::new(statuses.iter().map(hash_leaf).collect());
    let checkpoint = Checkpoint {
        index: CheckpointIndex(round.0 + 1),
        commit_round: round,
        commit_time_ms,
        provider_count: PROVIDER_COUNT,
        challenge_count: PROVIDER_COUNT.into(),
        provider_root: tree.root(),
        ..Checkpoint::default()
    };
    match request.uri.path().split('/').collect::<Vec<_>>()[2..] {
        ["certificates", "latest"] => encode_response(&request.certify_checkpoint(checkpoint)),
        ["certified-status"] => {
            let indexes =
                request.get_parameter("providers").split(',').map(|text| text.parse().unwrap());
            let prove =
                |index| StatusProof { path: tree.get_path(index), status: statuses[index].clone() };
            let certified = request.certify_checkpoint(checkpoint);
            encode_response(&CertifiedStatus { certified, statuses: indexes.map(prove).collect() })
        }
        ["providers", index, "slots"] => {
            let info = build_slot_info(index.parse().unwrap());
            let items = if request.validator == FIRST { Vec::new() } else { vec![info] };
            encode_response(&Page { items, next_cursor: None })
        }
        ["status"] => request.answer_status(0),
        _ => Response::Hang,
    }
}

/// Fails the first attempt for each obligation, for some with a panic.
#[derive(Default)]
struct UnreliableEvidence(Mutex<BTreeSet<Obligation>>);

impl EvidenceSource for UnreliableEvidence {
    fn build_evidence(
        &self,
        provider: ProviderId,
        slot: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        if self.0.lock().insert(statement.obligation) {
            if slot.0.is_multiple_of(10) {
                std::panic::resume_unwind(Box::new("scripted panic"));
            }
            return Err(EvidenceError::Failed("scripted read error".into()));
        }
        TokenEvidence.build_evidence(provider, slot, statement)
    }
}

#[tokio::test]
async fn sessions_confirm_past_a_censor_and_share_their_requests() {
    let (counted, started_at) = (Arc::new(Mutex::new(BTreeSet::new())), Instant::now());
    let script_counted = counted.clone();
    let (network, client) = Network::start(move |request| {
        if request.submissions.is_empty() {
            return answer_query(
                request,
                Round(started_at.elapsed().as_millis() as u64 / 10),
                &script_counted.lock(),
            );
        }
        let body = request.receipt_items();
        if request.validator != FIRST {
            script_counted.lock().extend(&body.receipt.as_ref().unwrap().obligations);
        }
        encode_response(&body)
    })
    .await;
    let (confirmed, evidence) =
        (Arc::new(Mutex::new(Vec::new())), Arc::<UnreliableEvidence>::default());
    let observer_confirmed = confirmed.clone();
    let observer = Arc::new(move |_, event| {
        if let SessionEvent::Confirmed { obligation } = event {
            observer_confirmed.lock().push((obligation, counted.lock().contains(&obligation)));
        }
    });
    let start_session = |index| {
        client.start_session(SessionConfig::new(
            ProviderId(index),
            derive_client_key(),
            evidence.clone(),
            observer.clone(),
        ))
    };
    let sessions: Vec<_> = (0..PROVIDER_COUNT).map(start_session).collect();

    let expected: BTreeSet<_> = (0..PROVIDER_COUNT)
        .flat_map(list_obligations)
        .map(|obligation| (obligation, true))
        .collect();
    wait_until(async || confirmed.lock().len() >= expected.len()).await;
    confirmed.lock().sort_unstable();
    assert_eq!(*confirmed.lock(), Vec::from_iter(expected));
    assert!(sessions.iter().all(|session| session.get_progress().unwrap().pending_count == 0));
    for path in ["/v1/certified-status", "/v1/openings/stream"] {
        let requests = network.list_requests(path);
        assert!(
            requests.iter().any(|request| request.get_parameter("providers").contains(',')),
            "{path}"
        );
    }

    drop(sessions);
    wait_until(async || Arc::strong_count(&evidence) == 1).await;
}

/// Returns an answer in which validators 0 to 2 promise one fragment with all submissions.
pub fn certify_submissions(request: &Request, key_index: KeyIndex) -> CertifiedResponse {
    let ordered =
        request.submissions.iter().map(|signed| OrderedSubmission::new(signed.clone(), key_index));
    let body = FragmentBody {
        author: ValidatorIndex(request.validator.0),
        round: Round(100),
        due_round: Round(164),
        submissions: ordered.map(|submission| encode(&submission).into()).collect(),
        ..FragmentBody::default()
    };
    let tree = body.build_tree();
    let header = body.build_header(&tree);
    let build_path = |index| SubmissionPath {
        request_index: index,
        leaf_index: index,
        siblings: tree.get_path(index as usize),
    };
    let sign_promise = |signer| {
        let key = derive_keys(ValidatorId(signer)).signing_key;
        request.chain.identity().sign_promise(&key, &header.compute_digest())
    };
    let receipt = CertifiedReceipt {
        header,
        submission_paths: (0..header.submission_count).map(build_path).collect(),
        signers: Bitmap(vec![0b111]),
        signatures: (0..3).map(sign_promise).collect(),
    };
    let (response, queue_delay) = (request.receipt_items(), QueueDelay(0));
    CertifiedResponse {
        response,
        queue_delay,
        certified_receipts: vec![receipt],
        stall_delay: QueueDelay(0),
    }
}

#[derive(Default)]
struct CertifiedReceiptLog(Mutex<Vec<CertifiedSubmission>>);

impl SessionObserver for CertifiedReceiptLog {
    fn handle_event(&self, _: ProviderId, _: SessionEvent) {}

    fn handle_certified_receipt(&self, _: ProviderId, certified: &CertifiedSubmission) {
        self.0.lock().push(certified.clone());
    }
}

#[tokio::test]
async fn forged_certified_receipt_is_replaced_by_another_validators() {
    let forgeries: [fn(&mut CertifiedReceipt); 5] = [
        |receipt| receipt.signatures[1].0[0] ^= 1,
        |receipt| (receipt.signers, _) = (Bitmap(vec![0b11]), receipt.signatures.pop()),
        |receipt| receipt.header.due_round = Round(150),
        |receipt| receipt.submission_paths[0].siblings.push(Digest::default()),
        |receipt| receipt.submission_paths[0].request_index = 9,
    ];
    for (index, forge) in forgeries.into_iter().enumerate() {
        // The challenge has counted, so the proof is the only submission.
        let counted = BTreeSet::from([list_obligations(0)[1]]);
        let (network, client) = Network::start(move |request| {
            if request.uri.path() == "/v1/openings/stream" {
                return Response::IdleStream;
            } else if request.submissions.is_empty() {
                return answer_query(request, Round(1), &counted);
            }
            let mut answer = certify_submissions(request, 0);
            if request.validator == FIRST {
                forge(&mut answer.certified_receipts[0]);
            }
            encode_response(&answer)
        })
        .await;
        let (log, key) = (Arc::<CertifiedReceiptLog>::default(), derive_client_key());
        let config = SessionConfig::new(ProviderId(0), key, Arc::new(TokenEvidence), log.clone());
        let _session = client.start_session(config);
        wait_until(async || !log.0.lock().is_empty()).await;
        let certified = log.0.lock().remove(0);
        certified.verify(&network.chain).unwrap();
        assert_eq!(network.list_requests("/v1/submissions")[0].validator, FIRST);
        assert_ne!(certified.certified_receipt.header.author.0, FIRST.0, "forgery {index}");
    }
}

/// Each pass of the runtime's only thread through its queue takes 500 ms, and an answer needs three.
#[tokio::test]
async fn client_does_not_take_its_own_queue_for_a_slow_validator() {
    let (network, client) = Network::start(|request| {
        let response = match request.submissions.is_empty() {
            true => answer_query(request, Round(1), &BTreeSet::new()),
            false => encode_response(&request.receipt_items()),
        };
        match (response, request.uri.path()) {
            (Response::Document { binary, .. }, "/v1/certified-status" | "/v1/submissions") => {
                Response::Delayed(Duration::from_millis(1), binary)
            }
            (response, _) => response,
        }
    })
    .await;
    tokio::spawn(async {
        loop {
            std::thread::sleep(Duration::from_millis(500));
            tokio::task::yield_now().await;
        }
    });
    let (key, observer) = (derive_client_key(), Arc::new(|_, _| {}));
    let body = SubmissionBody::Response {
        provider: ProviderId(0),
        challenge: ChallengeId(0),
        evidence: Evidence::Token(Digest::default()),
    };
    client.submit(vec![body.sign(client.chain(), &key)]).await.unwrap();
    assert_eq!(client.get_statistics().send_count, 1);

    let config = SessionConfig::new(ProviderId(0), key, Arc::new(TokenEvidence), observer);
    let session = client.start_session(config);
    wait_until(async || session.get_progress().is_some()).await;
    assert_eq!(client.get_statistics().status_query_count, 1);
    assert_eq!(network.list_requests("/v1/certified-status")[0].validator, FIRST);
}

pub fn start_idle_session(client: &Client, index: u32) -> ProviderSession {
    let (key, observer) = (derive_client_key(), Arc::new(|_, _| ()));
    client.start_session(SessionConfig::new(
        ProviderId(index),
        key,
        Arc::new(TokenEvidence),
        observer,
    ))
}

#[tokio::test]
async fn validator_that_answers_no_status_gets_two_requests_at_a_time() {
    let network = Network::start_with_tls(None, |request| match request.uri.path() {
        "/v1/certified-status" => Response::Hang,
        _ => answer_query(request, Round(1), &BTreeSet::new()),
    })
    .await;
    let request_timeout = Duration::from_secs(600);
    let client = network.create_client(ClientConfig { request_timeout, ..ClientConfig::default() });
    let count_requests = || {
        let requests = network.list_requests("/v1/certified-status");
        requests.iter().filter(|request| request.validator == FIRST).count()
    };
    let mut sessions = Vec::new();
    for index in 0..10 {
        sessions.push(start_idle_session(&client, index));
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    wait_until(async || count_requests() >= 2).await;
    assert_eq!(count_requests(), 2);
}

#[tokio::test]
async fn new_session_does_not_reopen_the_challenge_stream_of_the_others() {
    let counted = BTreeSet::from_iter((0..PROVIDER_COUNT).flat_map(list_obligations));
    // With short rounds, a slow test would make all sessions rotate their streams together.
    let parameters = Parameters { min_round_interval_ms: 1000, ..Parameters::default() };
    let network =
        Network::start_with_parameters(parameters, None, move |request| match request.uri.path() {
            "/v1/openings/stream" => Response::IdleStream,
            _ => answer_query(request, Round(1), &counted),
        })
        .await;
    let client = network.create_client(ClientConfig::default());
    let count_providers_in_stream = |provider: u32| {
        network.list_requests("/v1/openings/stream").iter().find_map(|request| {
            let providers = Vec::from_iter(request.get_parameter("providers").split(','));
            providers.contains(&&*provider.to_string()).then_some(providers.len())
        })
    };
    let last = PROVIDER_COUNT - 1;
    let _sessions = Vec::from_iter((0..last).map(|index| start_idle_session(&client, index)));
    wait_until(async || (0..last).all(|index| count_providers_in_stream(index).is_some())).await;
    let _session = start_idle_session(&client, last);
    wait_until(async || count_providers_in_stream(last).is_some()).await;
    assert!(count_providers_in_stream(last) < Some(PROVIDER_COUNT as usize / 2));
}

const LARGE_EVIDENCE_BYTES: usize = 16 << 10;

struct LargeEvidence;

impl EvidenceSource for LargeEvidence {
    fn build_evidence(
        &self,
        _: ProviderId,
        _: SlotId,
        _: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        Ok(Evidence::Merkle(vec![ChunkOpening(vec![0; LARGE_EVIDENCE_BYTES])]))
    }
}

/// Each assertion is an upper bound, which a slow machine cannot break.
#[tokio::test]
async fn unanswered_proofs_and_load_queries_of_many_sessions_wait_in_the_client() {
    let network = Network::start_with_parameters(Parameters::default(), None, |request| {
        match request.uri.path().split('/').collect::<Vec<_>>()[2..] {
            ["challenges", "stream"] => Response::IdleStream,
            ["providers", index, "slots"] => {
                let items = vec![build_slot_info(index.parse().unwrap())];
                encode_response(&Page { items, next_cursor: None })
            }
            _ => answer_query(request, Round(1), &BTreeSet::new()),
        }
    })
    .await;
    let request_timeout = Duration::from_secs(3600);
    let client = network.create_client(ClientConfig { request_timeout, ..Default::default() });
    let start_session = |index| {
        let (provider, observer) = (ProviderId(index), Arc::new(|_, _| {}));
        let evidence = Arc::new(LargeEvidence);
        client.start_session(SessionConfig::new(provider, derive_client_key(), evidence, observer))
    };
    let _sessions: Vec<_> = (0..PROVIDER_COUNT).map(start_session).collect();
    let count_submissions = |is_proof: bool, validator: Option<ValidatorId>| {
        let requests = network.list_requests("/v1/submissions").into_iter();
        (requests.filter(|request| validator.is_none_or(|only| request.validator == only)))
            .flat_map(|request| request.submissions)
            .filter(|entry| matches!(entry.body, SubmissionBody::Proofs { .. }) == is_proof)
            .count()
    };
    // The responses do not wait for the proofs.
    wait_until(async || count_submissions(false, None) >= PROVIDER_COUNT as usize).await;
    wait_until(async || count_submissions(true, None) >= 8).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(count_submissions(true, Some(FIRST)) <= (128 << 10) / LARGE_EVIDENCE_BYTES);
    for validator in network.chain.genesis_epoch().roster().iter_validators() {
        let requests = network.list_requests("/v1/load");
        // One of them is the ping.
        assert!(requests.iter().filter(|request| request.validator == validator).count() <= 9);
    }
}

/// The bound grows with the elapsed time, so a slow machine cannot break it.
#[tokio::test]
async fn idle_session_sends_few_requests_during_a_halt() {
    let counted = BTreeSet::from(list_obligations(0));
    let (network, client) = Network::start(move |request| match request.uri.path() {
        "/v1/openings/stream" => Response::IdleStream,
        "/v1/load" => encode_response(&LoadTable {
            queue_delays: Vec::new(),
            round: Round(1),
            period_deadline_round: Round(36_000),
            receipt_delay: QueueDelay(0),
        }),
        _ => answer_query(request, Round(1), &counted),
    })
    .await;
    let session = start_idle_session(&client, 0);
    wait_until(async || session.get_progress().is_some()).await;
    let poll_interval = Duration::from_millis(1500);
    tokio::time::sleep(2 * poll_interval).await;
    let (first_count, started_at) = (network.count_requests(), Instant::now());
    tokio::time::sleep(4 * poll_interval).await;
    let request_count = network.count_requests() - first_count;
    let rate = request_count as f64 / started_at.elapsed().div_duration_f64(poll_interval);
    assert!(rate <= 30.0, "{rate} requests per poll interval");
}
