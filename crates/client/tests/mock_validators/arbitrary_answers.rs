//! The first validator gives a seeded arbitrary answer to every request, while the others are
//! unavailable twice and send their answers slowly.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_client::*;
use proofledger_types::api::*;
use proofledger_types::*;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::network::*;
use crate::session::{answer_query, list_obligations};

const SESSION_COUNT: u32 = 4;
const CONCURRENT_RUN_COUNT: usize = 8;
/// Each client's limit on its unfinished answers. It also has to cover the mock validators.
const MAX_RESIDENT_MIB: u64 = 128 * CONCURRENT_RUN_COUNT as u64;
/// Each is the start and the end of an outage of the honest validators.
const OUTAGES_MS: [(u128, u128); 2] = [(0, 700), (1500, 2200)];

fn answer_honestly(request: &Request, round: Round, counted: &BTreeSet<Obligation>) -> Response {
    match request.uri.path() {
        "/v1/openings/stream" => Response::IdleStream,
        "/v1/submissions" => encode_response(&request.receipt_items()),
        "/v1/periods/0/missing" => {
            encode_response(&Page { items: vec![SlotId(0)], next_cursor: None })
        }
        "/v1/load" => encode_response(&LoadTable {
            queue_delays: vec![Some(QueueDelay(0)); 4],
            round,
            period_deadline_round: Round(36_000),
            receipt_delay: QueueDelay(0),
        }),
        _ => answer_query(request, round, counted),
    }
}

fn format_invented_events(first_sequence: u64, rng: &mut ChaCha8Rng) -> String {
    let format_event = |sequence: u64| {
        let (slot, challenge) = (rng.random_range(0..SESSION_COUNT), sequence + 1000);
        let event = serde_json::json!({
            "challenge": challenge, "slot": slot, "provider": slot, "seed": Digest(rng.random()),
            "content": SEED.derive_slot_content(SlotId(slot)), "earliest_deadline_round": 1,
            "period": 0, "deadline_round": null, "is_answered": false,
        });
        serde_json::from_value::<ChallengeInfo>(event.clone()).expect("the event is well-formed");
        format!("data: {event}\n\n")
    };
    (first_sequence..first_sequence + 2000).map(format_event).collect()
}

fn answer_arbitrarily(request: &Request, round: Round, rng: &mut ChaCha8Rng) -> Response {
    let old_round = Round(rng.random_range(0..=round.0));
    let mut body = match answer_honestly(request, old_round, &BTreeSet::new()) {
        Response::Document { binary, .. } => binary,
        _ => format_invented_events(request.get_parameter("cursor").parse().unwrap(), rng).into(),
    };
    match rng.random_range(0..8) {
        0 => Response::Hang,
        1 => Response::Error(404, "not_found"),
        2 => Response::Endless(vec![0; 1 << 16]),
        3 => Response::Chunks { body, chunk_bytes: 1, interval: Duration::from_millis(500) },
        4 => {
            body.resize(1 << 22, 0xff);
            Response::Chunks { body, chunk_bytes: 4096, interval: Duration::from_millis(100) }
        }
        5 => {
            let index = rng.random_range(0..body.len());
            body[index] ^= 1 << rng.random_range(0..8);
            Response::Body(body)
        }
        _ => Response::Body(body),
    }
}

async fn run_seed(seed: u64) {
    let (counted, started_at) = (Arc::new(Mutex::new(BTreeSet::new())), Instant::now());
    let (rng, script_counted) = (Mutex::new(ChaCha8Rng::seed_from_u64(seed)), counted.clone());
    let (_, client) = Network::start(move |request| {
        let elapsed_ms = started_at.elapsed().as_millis();
        let round = Round(elapsed_ms as u64 / 10);
        if request.validator == FIRST {
            return answer_arbitrarily(request, round, &mut rng.lock());
        } else if OUTAGES_MS.iter().any(|&(start, end)| (start..end).contains(&elapsed_ms)) {
            return Response::Error(503, "not_ready");
        }
        let mut counted = script_counted.lock();
        let obligations = request.receipt_items().receipt.unwrap().obligations;
        if obligations.iter().any(|obligation| !list_expected().contains(obligation)) {
            return request.reject_items(Rejection::UnknownChallenge);
        }
        counted.extend(obligations);
        match answer_honestly(request, round, &counted) {
            Response::Document { binary: body, .. } => {
                Response::Chunks { body, chunk_bytes: 512, interval: Duration::from_millis(10) }
            }
            response => response,
        }
    })
    .await;
    let start_session = |index| {
        let (key, observer) = (derive_client_key(), Arc::new(|_, _| ()));
        client.start_session(SessionConfig::new(
            ProviderId(index),
            key,
            Arc::new(TokenEvidence),
            observer,
        ))
    };
    let _sessions = Vec::from_iter((0..SESSION_COUNT).map(start_session));
    // Each call may fail during an outage, but it ends.
    wait_until(async || client.list_missing_slots(0).fetch_all().await.is_ok()).await;
    wait_until(async || client.get_certified_status(&[ProviderId(0)]).await.is_ok()).await;
    wait_until(async || *counted.lock() == list_expected()).await;
}

fn list_expected() -> BTreeSet<Obligation> {
    (0..SESSION_COUNT).flat_map(list_obligations).collect()
}

/// `ANSWER_SEED_COUNT` sets the number of runs. They take a process of their own, so that its peak
/// memory includes no other test.
#[tokio::test]
async fn arbitrary_answers_of_one_validator_cause_no_miss_no_endless_call_and_bounded_memory() {
    const CHILD_VARIABLE: &str = "IS_ARBITRARY_ANSWERS_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let output = command.arg("arbitrary_answers::").env(CHILD_VARIABLE, "1").output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        return assert!(output.status.success() && text.contains(" 1 passed"), "{text}");
    }
    let seed_count = std::env::var("ANSWER_SEED_COUNT").map_or(8, |text| text.parse().unwrap());
    for first_seed in (0..seed_count).step_by(CONCURRENT_RUN_COUNT) {
        let seeds = (first_seed..seed_count).take(CONCURRENT_RUN_COUNT);
        futures::future::join_all(seeds.map(run_seed)).await;
        // The mock validators of later runs would add their logs of requests.
        if first_seed == 0 {
            let status = procfs::process::Process::myself().unwrap().status().unwrap();
            let peak_mib = status.vmhwm.unwrap() >> 10;
            assert!(peak_mib <= MAX_RESIDENT_MIB, "the resident memory reached {peak_mib} MiB");
        }
    }
}
