//! How many connections a client has, and to which addresses.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_client::{Client, ClientConfig, NameService};
use proofledger_types::api::LoadTable;
use proofledger_types::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::network::*;
use crate::session::{answer_query, list_obligations, start_idle_session};

const VALIDATOR_COUNT: usize = 40;
const SAMPLE_SIZE: usize = 4;

fn answer_idle_provider(request: &Request, round: Round) -> Response {
    match request.uri.path() {
        "/v1/openings/stream" => Response::IdleStream,
        "/v1/load" => encode_response(&LoadTable {
            queue_delays: Vec::new(),
            round,
            period_deadline_round: Round(36_000),
            receipt_delay: QueueDelay(0),
        }),
        _ => answer_query(request, round, &BTreeSet::from(list_obligations(0))),
    }
}

async fn start_large_committee(
    min_round_interval_ms: u64,
    script: impl Fn(&Request) -> Response + Send + Sync + 'static,
) -> (Arc<Network>, Client) {
    let parameters = Parameters { min_round_interval_ms, ..Parameters::default() };
    let stakes = [Stake(1); VALIDATOR_COUNT];
    let network = Network::start_with_stakes(&stakes, parameters, None, script).await;
    let config = ClientConfig { idle_timeout: Duration::from_millis(200), ..Default::default() };
    (network.clone(), Client::new(network.chain.clone(), config).unwrap())
}

fn list_contacted(network: &Network) -> BTreeSet<ValidatorId> {
    network.connections.lock().iter().map(|connection| connection.0).collect()
}

/// Returns the address of a server that closes each connection at its first bytes, and their number.
async fn start_refusing_server() -> (SocketAddr, Arc<Mutex<u32>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, dial_count) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(0)));
    let listener_count = dial_count.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            *listener_count.lock() += 1;
            socket.readable().await.unwrap();
        }
    });
    (address, dial_count)
}

/// The rounds are so long that no second wave of pings is due.
#[tokio::test]
async fn session_starts_with_two_samples_and_keeps_one_connection() {
    let (network, client) =
        start_large_committee(10_000, |request| answer_idle_provider(request, Round(1))).await;
    let _session = start_idle_session(&client, 0);
    wait_until(async || !network.list_requests("/v1/openings/stream").is_empty()).await;
    wait_until(async || network.count_open_connections() == 1).await;
    // Pings and the walk have a sample each. The first validator refuses the list of owed slots,
    // which two others then get.
    let contacted = list_contacted(&network);
    assert!(contacted.len() <= 2 * SAMPLE_SIZE + 3, "{contacted:?}");
}

#[tokio::test]
async fn session_finds_the_only_nearby_validator() {
    const NEARBY: ValidatorId = ValidatorId(17);
    let (_, client) = start_large_committee(1, |request| {
        match (answer_idle_provider(request, Round(1)), request.uri.path()) {
            (Response::Document { binary, .. }, "/v1/load") if request.validator != NEARBY => {
                Response::Delayed(Duration::from_secs(1), binary)
            }
            (response, _) => response,
        }
    })
    .await;
    // Three accounts make the waves fewer.
    let sessions = [0, 1, 2].map(|index| start_idle_session(&client, index));
    wait_until(async || sessions[0].get_validator() == NEARBY).await;
}

/// All validators but one serve an old checkpoint as their newest.
#[tokio::test]
async fn session_reaches_the_only_validator_with_a_current_status() {
    let (_, client) = start_large_committee(2, |request| {
        answer_idle_provider(request, Round(if request.validator.0 == 17 { 1000 } else { 1 }))
    })
    .await;
    let session = start_idle_session(&client, 0);
    wait_until(async || session.get_progress().is_some_and(|it| it.certified_round == 1000)).await;
}

/// The bound grows with the elapsed time, so a slow machine cannot break it.
#[tokio::test]
async fn session_dials_few_validators_per_poll_interval_while_all_refuse_handshakes() {
    let ((address, dial_count), poll_interval) =
        (start_refusing_server().await, Duration::from_millis(1500));
    let parameters = Parameters { min_round_interval_ms: 10, ..Parameters::default() };
    let mut genesis = SEED.build_genesis(parameters, &[Stake(1); 100], &Registry::default());
    genesis.validators.iter_mut().for_each(|entry| entry.api_url = format!("https://{address}"));
    let client = Client::new(Chain::new(genesis).unwrap().into(), ClientConfig::default()).unwrap();
    let _session = start_idle_session(&client, 0);
    // One sweep comes first.
    wait_until(async || client.list_failures().len() == 100).await;
    let (started_at, first_count) = (Instant::now(), *dial_count.lock());
    tokio::time::sleep(2 * poll_interval).await;
    let dial_count = f64::from(*dial_count.lock() - first_count);
    let rate = dial_count / started_at.elapsed().div_duration_f64(poll_interval);
    // The walk dials a third of the committee, and 15% more through its jitter. Probes add four.
    assert!(rate <= 50.0, "{rate} dials per poll interval");
}

/// No validator serves its status, so a probe cannot be what ends a failure.
#[tokio::test]
async fn first_connection_after_an_outage_ends_all_failures_without_probes() {
    let network = start_large_committee(10, |request| match request.uri.path() {
        "/v1/status" => Response::Hang,
        _ => answer_idle_provider(request, Round(1)),
    });
    let mut genesis = network.await.0.chain.genesis().clone();
    let mut addresses = Vec::new();
    for (entry, index) in genesis.validators.iter_mut().zip(0..) {
        addresses.push(entry.api_url.trim_start_matches("http://").parse::<SocketAddr>().unwrap());
        entry.api_url = format!("http://validator.test:{}", addresses[index].port());
    }
    // A socket that is bound, and does not listen, refuses connections.
    let closed_socket = TcpSocket::new_v4().unwrap();
    closed_socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let (closed_address, is_down) =
        (closed_socket.local_addr().unwrap(), Arc::new(Mutex::new(true)));
    let flag = is_down.clone();
    let name_service = NameService::new(move |name| {
        let is_named = |address: &&SocketAddr| name.ends_with(&format!(":{}", address.port()));
        let address = *addresses.iter().find(is_named).unwrap();
        Ok(vec![if *flag.lock() { closed_address } else { address }])
    });
    let request_timeout = Duration::from_secs(3600);
    let config = ClientConfig { name_service, request_timeout, ..Default::default() };
    let client = Client::new(Chain::new(genesis).unwrap().into(), config).unwrap();
    let _session = start_idle_session(&client, 0);
    wait_until(async || client.list_failures().len() == VALIDATOR_COUNT).await;
    *is_down.lock() = false;
    wait_until(async || client.list_failures().len() < VALIDATOR_COUNT / 2).await;
}

#[tokio::test]
async fn connections_come_from_the_source_address() {
    let network = Network::start_with_tls(None, |request| request.answer_status(0)).await;
    let source_address = Some(Ipv4Addr::new(127, 0, 0, 9).into());
    let client = network.create_client(ClientConfig { source_address, ..Default::default() });
    client.get_status().await.unwrap();
    assert_eq!(Some(network.connections.lock()[0].1.ip()), source_address);
}

fn get_address(network: &Network, validator: u16) -> SocketAddr {
    let url = &network.chain.get_addresses(ValidatorId(validator)).api_url;
    url.trim_start_matches("http://").parse().unwrap()
}

fn replace_first_url(network: &Network, api_url: String) -> Chain {
    let mut genesis = network.chain.genesis().clone();
    genesis.validators[0].api_url = api_url;
    Chain::new(genesis).unwrap()
}

/// Returns a client that asks only the first validator, whose name resolves to `addresses`.
fn create_named_client(network: &Network, addresses: &Arc<Mutex<Vec<SocketAddr>>>) -> Client {
    let addresses = addresses.clone();
    let name_service = NameService::new(move |_| Ok(addresses.lock().clone()));
    let request_timeout = Duration::from_secs(3600);
    let config = ClientConfig { name_service, request_timeout, ..Default::default() };
    let chain = replace_first_url(network, "http://validator.invalid".into());
    Client::new(chain.into(), config).unwrap().with_validator(FIRST)
}

/// The mock validators stand for the addresses of one name.
async fn wait_for_server(client: &Client, expected: u16) {
    wait_until(async || client.get_status().await.is_ok_and(|it| it.validator.0 == expected)).await;
}

#[tokio::test]
async fn client_leaves_a_working_connection_whose_name_has_moved() {
    let network = Network::start_with_tls(None, |request| request.answer_status(0)).await;
    let addresses = Arc::new(Mutex::new(vec![get_address(&network, 1)]));
    let client = create_named_client(&network, &addresses);
    wait_for_server(&client, 1).await;
    *addresses.lock() = vec![get_address(&network, 2)];
    wait_for_server(&client, 2).await;
}

/// The rounds are so long that no periodic lookup is due.
#[tokio::test]
async fn error_of_a_proxy_makes_the_client_use_another_address() {
    let parameters = Parameters { min_round_interval_ms: 10_000, ..Parameters::default() };
    let network = Network::start_with_parameters(parameters, None, |request| {
        if request.validator.0 == 1 { Response::ProxyError } else { request.answer_status(0) }
    })
    .await;
    for later_validators in [&[2][..], &[1, 2]] {
        let addresses = Arc::new(Mutex::new(vec![get_address(&network, 1)]));
        let client = create_named_client(&network, &addresses);
        client.get_status().await.unwrap_err();
        *addresses.lock() = later_validators.iter().map(|&it| get_address(&network, it)).collect();
        wait_for_server(&client, 2).await;
    }
}

/// The request's timeout exceeds the test's, so only an attempt beside the silent one can connect.
#[tokio::test]
async fn silent_address_does_not_delay_the_next_one_by_a_timeout() {
    let network = Network::start_with_tls(None, |request| request.answer_status(0)).await;
    // The kernel drops the SYNs for a listener whose queue is full.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let silent_address = listener.local_addr().unwrap();
    let _queued = TcpStream::connect(silent_address).await.unwrap();
    let addresses = Arc::new(Mutex::new(vec![silent_address, get_address(&network, 2)]));
    let client = create_named_client(&network, &addresses);
    let status = tokio::time::timeout(Duration::from_secs(60), client.get_status()).await;
    assert_eq!(status.expect("the second address is dialed").unwrap().validator.0, 2);
}

#[tokio::test]
async fn client_takes_new_addresses_only_from_its_own_chain() {
    let (network, client) = Network::start(|request| request.answer_status(0)).await;
    let (client, url) =
        (client.with_validator(FIRST), format!("http://{}", get_address(&network, 3)));
    wait_for_server(&client, 0).await;

    let mut other_genesis = replace_first_url(&network, url.clone()).genesis().clone();
    other_genesis.parameters.period_rounds += 1;
    let error = client.update_addresses(&Chain::new(other_genesis).unwrap()).unwrap_err();
    assert!(error.to_string().contains(&network.chain.id().to_string()), "{error}");
    assert_eq!(client.get_status().await.unwrap().validator, FIRST);

    let changes = client.update_addresses(&replace_first_url(&network, url.clone())).unwrap();
    assert_eq!(changes, [(FIRST, url)]);
    assert_eq!(client.get_status().await.unwrap().validator.0, 3);
}

#[tokio::test]
async fn error_names_a_cleartext_server_without_http2() {
    let network = Network::start_with_tls(None, |request| request.answer_status(0)).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = Arc::new(Mutex::new(vec![listener.local_addr().unwrap()]));
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            _ = socket.write_all(b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n").await;
            _ = socket.read_to_end(&mut Vec::new()).await;
        }
    });
    let error = create_named_client(&network, &addresses).get_status().await.unwrap_err();
    assert!(error.to_string().contains("does not speak HTTP/2"), "{error}");
}

/// Each answer pauses for longer than `request_timeout`, as it does when 40 share a slow link.
#[tokio::test]
async fn answers_of_many_validators_at_once_get_more_time_than_one() {
    let request_timeout = Duration::from_secs(2);
    let (network, _) = start_large_committee(10, move |_| Response::Chunks {
        body: b"metrics".to_vec(),
        chunk_bytes: 100,
        interval: request_timeout * 3 / 2,
    })
    .await;
    let client = &network.create_client(ClientConfig { request_timeout, ..Default::default() });
    let fetch_metrics = async |validator| client.with_validator(validator).get_metrics().await;
    let validators = network.chain.genesis_epoch().roster().iter_validators();
    for result in futures::future::join_all(validators.map(fetch_metrics)).await {
        result.unwrap();
    }
    fetch_metrics(FIRST).await.unwrap_err();
}

/// Other probes begin after 200 ms.
#[tokio::test]
async fn validator_that_resets_handshakes_is_not_probed_while_another_works() {
    let (network, _) =
        start_large_committee(10_000, |request| answer_idle_provider(request, Round(1))).await;
    let (address, dial_count) = start_refusing_server().await;
    let chain = replace_first_url(&network, format!("https://{address}"));
    let client = Client::new(chain.into(), ClientConfig::default()).unwrap();
    client.with_validator(FIRST).get_status().await.unwrap_err();
    assert_eq!(client.list_failures().len(), 1);
    let first_count = *dial_count.lock();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(*dial_count.lock(), first_count);
}

#[tokio::test]
async fn connection_is_reused_and_closed_when_idle_by_default() {
    let network = Network::start_with_tls(None, |request| request.answer_status(0)).await;
    let client = network.create_client(ClientConfig::default()).with_validator(FIRST);
    for _ in 0..2 {
        client.get_status().await.unwrap();
    }
    assert_eq!(network.connections.lock().len(), 1);
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(21)).await;
    tokio::time::resume();
    wait_until(async || network.count_open_connections() == 0).await;
    client.get_status().await.unwrap();
}

/// The bound grows with the elapsed time, so a slow machine cannot break it.
#[tokio::test]
async fn session_without_a_validator_dials_busy_ones_eight_times_per_poll_interval() {
    let (address, dial_count) = start_refusing_server().await;
    let parameters = Parameters { min_round_interval_ms: 10, ..Parameters::default() };
    let mut genesis = SEED.build_genesis(parameters, &[Stake(1); 8], &Registry::default());
    genesis.validators.iter_mut().for_each(|entry| entry.api_url = format!("https://{address}"));
    let client = Client::new(Chain::new(genesis).unwrap().into(), ClientConfig::default()).unwrap();
    let (_session, poll_interval) = (start_idle_session(&client, 0), Duration::from_millis(1500));
    wait_until(async || client.list_failures().len() == 8).await;
    let (started_at, first_count) = (Instant::now(), *dial_count.lock());
    wait_until(async || *dial_count.lock() >= first_count + 26).await;
    // The walk has four dials, and pings and probes have four. Jitter shortens each pause by up to a
    // quarter, and the first dials need none.
    assert!(started_at.elapsed() >= 10 * poll_interval / 4 * 3 / 4, "{:?}", started_at.elapsed());
}
