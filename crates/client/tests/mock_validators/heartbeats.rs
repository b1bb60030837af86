//! A gateway whose even providers are in the heartbeat sample.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use parking_lot::Mutex;
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;
use crate::session::*;

#[tokio::test]
async fn gateway_authenticates_its_sampled_providers_everywhere_and_announces_a_stop() {
    let counted = BTreeSet::from_iter((0..PROVIDER_COUNT).flat_map(list_obligations));
    let statuses = Vec::from_iter((0..PROVIDER_COUNT).map(|index| ProviderStatus {
        is_heartbeat_required: index % 2 == 0,
        ..build_status(index, &counted)
    }));
    // For each validator and provider, whether the last authenticated heartbeat was that of a stop.
    let heartbeats = Arc::new(Mutex::new(BTreeMap::new()));
    let (recorded, shown, started_at) =
        (heartbeats.clone(), Mutex::new(Vec::new()), Instant::now());
    let parameters = Parameters { min_round_interval_ms: 20, ..Parameters::default() };
    let network = Network::start_with_parameters(parameters, None, move |request| {
        let round = Round(started_at.elapsed().as_millis() as u64 / 20);
        match request.uri.path() {
            HEARTBEAT_PATH => {}
            "/v1/openings/stream" => return Response::IdleStream,
            _ => return answer_with_statuses(request, round, &statuses),
        }
        let (validator, mut shown) = (request.validator, shown.lock());
        for header in request.headers.get_all(CREDENTIAL_HEADER) {
            shown.push((validator, Credential::from_header(header.as_bytes()).unwrap().account));
        }
        let HeartbeatRequest { providers, is_stopping } = decode(&request.body).unwrap();
        let (known, unauthenticated_providers): (Vec<_>, _) = (providers.into_iter())
            .partition(|&provider| shown.contains(&(validator, Account::Provider(provider))));
        recorded
            .lock()
            .extend(known.iter().map(|provider| ((validator.0, provider.0), is_stopping)));
        encode_response(&HeartbeatResponse { unauthenticated_providers })
    })
    .await;
    let client = network.create_client(Default::default());
    let sessions =
        Vec::from_iter((0..PROVIDER_COUNT).map(|index| start_idle_session(&client, index)));
    let build_expected = |stopped_index| {
        let keys = (0..4).flat_map(|validator| {
            (0..PROVIDER_COUNT).step_by(2).map(move |index| (validator, index))
        });
        BTreeMap::from_iter(keys.map(|key| (key, Some(key.1) == stopped_index)))
    };
    wait_until(async || *heartbeats.lock() == build_expected(None)).await;

    // The last heartbeat has a timeout, which a busy machine can exceed.
    wait_until(async || sessions[2].close().await && *heartbeats.lock() == build_expected(Some(2)))
        .await;
    let request_count = network.list_requests(HEARTBEAT_PATH).len();
    wait_until(async || network.list_requests(HEARTBEAT_PATH).len() > request_count + 8).await;
    assert_eq!(*heartbeats.lock(), build_expected(Some(2)));
}

/// The commit time is a day ahead, and stands still once a credential has followed it.
#[tokio::test]
async fn credentials_return_to_the_local_clock_while_the_commit_time_stands_still() {
    const DAY_MS: u64 = 86_400_000;
    let read_clock_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let (started_at, commit_time_ms) = (Instant::now(), Arc::new(Mutex::new(read_clock_ms())));
    let (served_time_ms, counted) = (commit_time_ms.clone(), BTreeSet::from(list_obligations(0)));
    let statuses = Vec::from_iter((0..PROVIDER_COUNT).map(|index| build_status(index, &counted)));
    let (network, client) = Network::start(move |request| {
        let round = Round(started_at.elapsed().as_millis() as u64 / 10);
        match request.uri.path() {
            "/v1/openings/stream" => Response::IdleStream,
            _ => answer_with_commit_time(request, (round, *served_time_ms.lock()), &statuses),
        }
    })
    .await;
    let _session = start_idle_session(&client, 0);
    let is_credential_ahead = || {
        let request = network.list_requests("/v1/certified-status").pop()?;
        let credential = Credential::from_header(request.headers[CREDENTIAL_HEADER].as_bytes())?;
        Some(1000 * credential.unix_time_seconds > read_clock_ms() + DAY_MS / 2)
    };
    wait_until(async || {
        *commit_time_ms.lock() = read_clock_ms() + DAY_MS;
        is_credential_ahead() == Some(true)
    })
    .await;
    wait_until(async || is_credential_ahead() == Some(false)).await;
}
