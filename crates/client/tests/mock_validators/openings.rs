//! A session whose first validator streams a forged opening. No status shows the true one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_client::*;
use proofledger_types::api::OpeningEvent;
use proofledger_types::merkle::hash_leaf;
use proofledger_types::*;

use crate::network::*;
use crate::session::*;

/// It follows the challenges that the statuses cover.
const CHALLENGE: ChallengeId = ChallengeId(PROVIDER_COUNT as u64);

fn build_opening(seed_byte: u8) -> SeededOpening {
    let timing = Some(ChallengeTiming { seeded_round: Some(Round(99)), announcement: None });
    let template = build_status(0, &BTreeSet::new()).open_challenges[0];
    let terms =
        OpenChallenge { challenge: CHALLENGE, seed: Digest([seed_byte; 32]), timing, ..template };
    SeededOpening::new(ProviderId(0), SEED.derive_slot_content(terms.slot), terms)
}

/// Returns a stream with one opening, which `signers` endorse.
fn stream_opening(request: &Request, opening: SeededOpening, signers: &[u16]) -> Response {
    let epoch = request.chain.latest_epoch();
    let (identity, openings_root) = (epoch.epoch_identity(), hash_leaf(&opening));
    let batch = OpeningBatch { identity, first_sequence: CHALLENGE.0, openings_root };
    let endorse = |&signer: &u16| {
        epoch.sign_endorsement(&derive_keys(ValidatorId(signer)).signing_key, &batch).signature
    };
    let bitmap = Bitmap(vec![signers.iter().map(|signer| 1 << signer).sum()]);
    let endorsed =
        EndorsedBatch { batch, signers: bitmap, signatures: signers.iter().map(endorse).collect() };
    let event = OpeningEvent { opening, path: Some(Vec::new()), endorsed: Some(endorsed) };
    let mut body = format!("data: {}\n\n", serde_json::to_string(&event).unwrap()).into_bytes();
    // The rest is one comment that keeps the stream open.
    let chunk_bytes = body.len();
    body.resize(20 * chunk_bytes, b':');
    Response::Chunks { body, chunk_bytes, interval: Duration::from_millis(500) }
}

#[tokio::test]
async fn session_leaves_a_forging_stream_and_confirms_the_endorsed_response_by_its_receipt() {
    let counted = BTreeSet::from(list_obligations(0));
    let (network, client) = Network::start(move |request| match request.uri.path() {
        "/v1/openings/stream" if request.validator == FIRST => {
            stream_opening(request, build_opening(1), &[FIRST.0])
        }
        "/v1/openings/stream" => stream_opening(request, build_opening(2), &[1, 2]),
        "/v1/submissions" => encode_response(&certify_submissions(request, 0)),
        _ => answer_query(request, Round(1), &counted),
    })
    .await;
    let events = Arc::<Mutex<Vec<_>>>::default();
    let log = events.clone();
    let observer = Arc::new(move |_, event| log.lock().push(event));
    let config =
        SessionConfig::new(ProviderId(0), derive_client_key(), Arc::new(TokenEvidence), observer);
    let _session = client.start_session(config);
    let is_confirmation = |event: &SessionEvent| {
        matches!(event, SessionEvent::Confirmed { obligation: Obligation::Response { .. } })
    };
    wait_until(async || events.lock().iter().any(is_confirmation)).await;

    let SeededOpening { content, terms, .. } = build_opening(2);
    let expected = Evidence::Token(terms.to_statement(content, ProofScheme::Token).compute_token());
    for request in network.list_requests("/v1/submissions") {
        assert_eq!(request.submissions[0].body.get_evidence(0), Some(&expected));
    }
    assert_eq!(network.list_requests("/v1/openings/stream")[0].validator, FIRST);
}
