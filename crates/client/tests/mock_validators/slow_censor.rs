//! The first of four validators receipts and drops proofs, and serves no checkpoint of the last 80
//! rounds of the period. The chain has the default parameters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_client::*;
use proofledger_types::api::*;
use proofledger_types::merkle::hash_leaf;
use proofledger_types::*;

use crate::network::*;

const DEADLINE_ROUND: Round = Round(36_000);
/// The censor orders these early proofs, one request each.
const EARLY_SLOT_COUNT: u32 = 4;
const EARLY_PROOF_INTERVAL_ROUNDS: u64 = 30;

fn answer_query(
    request: &Request,
    current_round: Round,
    owed_slots: &[OwedSlot],
    counted_rounds: &BTreeMap<SlotId, Round>,
) -> Response {
    let last_round = DEADLINE_ROUND - if request.validator == FIRST { 80 } else { 10 };
    let round = ((current_round - 3) / 10 * 10).min(last_round.0);
    let mut proved = Bitmap::new(owed_slots.len());
    for (slot, _) in counted_rounds.iter().filter(|(_, counted)| **counted <= round) {
        proved.insert(slot.to_usize());
    }
    let status = ProviderStatus {
        offers: None,
        registered_key: Some(derive_client_key().public_key()),
        is_heartbeat_required: false,
        lifecycle: Default::default(),
        provider: ProviderId(0),
        collateral: Amount(0),
        owed_count: owed_slots.len() as u32,
        owed_digest: hash_owed_slots(owed_slots),
        proved,
        open_challenges: Vec::new(),
    };
    let certified = request.certify_checkpoint(Checkpoint {
        index: CheckpointIndex(round / 10),
        round: Round(round),
        commit_round: Round(round),
        commit_time_ms: round * 100,
        provider_count: 1,
        provider_root: hash_leaf(&status),
        ..Checkpoint::default()
    });
    match request.uri.path().split('/').collect::<Vec<_>>()[2..] {
        ["certificates", "latest"] => encode_response(&certified),
        ["certified-status"] => {
            let statuses = vec![StatusProof { status, path: Vec::new() }];
            encode_response(&CertifiedStatus { certified, statuses })
        }
        ["providers", _, "slots"] => {
            let start: usize = request.get_parameter("cursor").parse().unwrap();
            let end = (start + MAX_PAGE_ITEMS).min(owed_slots.len());
            let items = owed_slots[start..end].iter().map(|owed| build_slot_info(owed.slot));
            let next_cursor = (end < owed_slots.len()).then_some(end as u64);
            encode_response(&Page { items: items.collect(), next_cursor })
        }
        ["status"] => request.answer_status(0),
        ["challenges", "stream"] => Response::IdleStream,
        _ => Response::Hang,
    }
}

/// Returns the number of proofs that are missing at the deadline.
async fn count_missing_proofs(slot_count: u32, margin_rounds: u64, is_slow: bool) -> usize {
    let start_round =
        DEADLINE_ROUND - margin_rounds - EARLY_PROOF_INTERVAL_ROUNDS * u64::from(EARLY_SLOT_COUNT);
    let started_at = Instant::now();
    let get_round = move || start_round + started_at.elapsed().as_millis() as u64 / 100;
    let slots: Vec<_> = (0..slot_count).map(SlotId).collect();
    let describe_slot = |&slot| OwedSlot { slot, content: SEED.derive_slot_content(slot) };
    let owed_slots: Vec<_> = slots.iter().map(describe_slot).collect();
    let counted_rounds = Arc::new(Mutex::new(BTreeMap::new()));
    let (script_rounds, request_count) = (counted_rounds.clone(), AtomicUsize::new(0));
    let network = Network::start_with_parameters(Parameters::default(), None, move |request| {
        let (round, mut counted_rounds) = (get_round(), script_rounds.lock());
        if request.submissions.is_empty() {
            return answer_query(request, round, &owed_slots, &counted_rounds);
        }
        let response = request.receipt_items();
        for obligation in &response.receipt.as_ref().unwrap().obligations {
            if let &Obligation::Proof { slot, .. } = obligation
                && (request.validator != FIRST || slot.0 < EARLY_SLOT_COUNT)
            {
                counted_rounds.entry(slot).or_insert(round + 2);
            }
        }
        // The rising delays raise the client's timeout.
        let delay_ms = match request.validator == FIRST && is_slow {
            true => [600, 1600, 2000, 2400][request_count.fetch_add(1, Relaxed).min(3)],
            false => 100,
        };
        Response::Delayed(Duration::from_millis(delay_ms), encode(&response))
    })
    .await;
    let client = network.create_client(ClientConfig::default());
    let (evidence, observer) = (Arc::new(TokenEvidence), Arc::new(|_, _| {}));
    let config = SessionConfig::new(ProviderId(0), derive_client_key(), evidence, observer);
    let session = client.start_session(SessionConfig { prove_automatically: false, ..config });
    let (early_slots, other_slots) = slots.split_at(EARLY_SLOT_COUNT as usize);
    for (&slot, number) in early_slots.iter().zip(1..) {
        session.submit_proofs(0, &[slot]);
        wait_until(async || get_round() >= start_round + number * EARLY_PROOF_INTERVAL_ROUNDS)
            .await;
    }
    session.submit_proofs(0, other_slots);
    wait_until(async || get_round() >= DEADLINE_ROUND).await;
    slots.len() - counted_rounds.lock().len()
}

#[tokio::test(flavor = "multi_thread")]
async fn censor_with_slow_or_fast_receipts_causes_no_missing_proof() {
    let missing_counts = tokio::join!(
        count_missing_proofs(20_000, 100, true),
        count_missing_proofs(20_000, 100, false),
        count_missing_proofs(50, 100, true),
    );
    assert_eq!(missing_counts, (0, 0, 0));
}
