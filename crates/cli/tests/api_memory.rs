//! One address without a credential sends requests to a real node, whose resident memory is measured.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use procfs::process::Process;
use proofledger_client::{Client, ClientConfig};
use proofledger_devnet::{Devnet, DevnetConfig};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use rustix::process::{Pid, Signal, kill_process};

const SEED: TestnetSeed = TestnetSeed(1);
const VALIDATOR: ValidatorId = ValidatorId(0);
/// `max_buffered_bytes_per_client`.
const MAX_GROWTH_MIB: u64 = 96;
/// The default on 32 cores. Each thread has a heap of its own, so fewer threads take less memory.
const API_THREAD_COUNT: i64 = 8;
/// The client preface, with `SETTINGS_INITIAL_WINDOW_SIZE = 0`, so that no response can be sent.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\0";
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
/// A connection has 32 pages in production or unsent, so its further requests for one wait.
const PAGE_PATH: &str = "/v1/providers?limit=1";

fn build_frame(frame_type: u8, flags: u8, request_index: u32, payload: &[u8]) -> Vec<u8> {
    let (length, stream_id) = (payload.len() as u32, 2 * request_index + 1);
    [&length.to_be_bytes()[1..], &[frame_type, flags], &stream_id.to_be_bytes(), payload].concat()
}

fn encode_string(text: &str) -> Vec<u8> {
    let length = match text.len() {
        length @ ..127 => vec![length as u8],
        length => vec![127, (length - 127) as u8 | 128, ((length - 127) >> 7) as u8],
    };
    [&length, text.as_bytes()].concat()
}

fn build_get_request(index: u32, path: &str, flags: u8, extra_headers: &[u8]) -> Vec<u8> {
    let block = [b"\x82\x86\x04", &encode_string(path)[..], b"\x01\x04test", extra_headers];
    build_frame(HEADERS, END_HEADERS | flags, index, &block.concat())
}

/// Returns a submission whose body has not ended.
fn build_post_request(index: u32, content_type: &str, body: &[u8]) -> Vec<u8> {
    let prefix = b"\x83\x86\x04\x0f/v1/submissions\x01\x04test\x00\x0ccontent-type";
    let block = [prefix, &encode_string(content_type)[..]].concat();
    let body_frames = body.chunks(16_384).flat_map(|chunk| build_frame(DATA, 0, index, chunk));
    build_frame(HEADERS, END_HEADERS, index, &block).into_iter().chain(body_frames).collect()
}

/// Returns 400 headers of one byte each. The first use adds `a: b` to the compression table.
fn build_repeated_headers(is_first_use: bool) -> Vec<u8> {
    [if is_first_use { &b"\x40\x01a\x01b"[..] } else { b"" }, &[0xbe; 400]].concat()
}

fn build_requests(count: u32, build_request: impl Fn(u32) -> Vec<u8>) -> Vec<u8> {
    (0..count).flat_map(build_request).collect()
}

/// Sends `frames` on each of `connection_count` connections.
fn assert_memory_is_bounded(connection_count: usize, frames: &[u8]) {
    assert_growth_is_bounded(|_, address| {
        let open_connection = |_| {
            let mut stream = TcpStream::connect(address).unwrap();
            // The node may close the connection first.
            _ = stream.write_all(&[PREFACE, frames].concat());
            stream
        };
        (0..connection_count).map(open_connection).collect()
    });
}

/// Posts the result of `build_body` 4 times on each of 64 connections, and waits for each answer.
fn assert_submissions_are_bounded(
    content_type: &str,
    expected_status: u16,
    build_body: impl FnOnce(&Chain) -> Vec<u8>,
) {
    assert_growth_is_bounded(|chain, address| {
        let body = build_body(chain);
        let header = format!(
            "POST /v1/submissions HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\
             Content-Type: {content_type}\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        let request = [header.as_bytes(), &body].concat();
        let post_request = |_: &u32| {
            let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), Vec::new());
            // The node may refuse the request before it has read the body.
            _ = stream.write_all(&request);
            _ = stream.read_to_end(&mut response);
            response.starts_with(format!("HTTP/1.1 {expected_status}").as_bytes())
        };
        let answered_count: usize = std::thread::scope(|scope| {
            let threads = [(); 64].map(|()| scope.spawn(|| (0..4).filter(post_request).count()));
            threads.into_iter().map(|thread| thread.join().unwrap()).sum()
        });
        assert!(answered_count > 0, "every request was refused");
        Vec::new()
    });
}

fn assert_binary_submissions_are_bounded(build: impl FnOnce(&Chain) -> Vec<Submission>) {
    let content_type = "application/vnd.proofledger.v1+borsh";
    assert_submissions_are_bounded(content_type, 200, |chain| encode(&(build(chain), false)));
}

fn sign_proofs(chain: &Chain, evidence: Evidence, proof_count: usize) -> Submission {
    let (provider, proofs) =
        (ProviderId(0), vec![SlotProof { slot: SlotId(0), evidence }; proof_count]);
    let key = SEED.derive_provider_seed(provider).to_signing_key();
    SubmissionBody::Proofs { provider, period: 0, proofs }.sign(chain, &key)
}

fn start_node() -> (tempfile::TempDir, Devnet, tokio::runtime::Runtime) {
    let directory = tempfile::tempdir().unwrap();
    let parameters = Parameters { response_window_rounds: 3000, ..Parameters::default() };
    let binary = env!("CARGO_BIN_EXE_proofledger");
    let mut config = DevnetConfig::new(directory.path(), binary, SEED, parameters, vec![Stake(1)]);
    config.node_settings.insert("api_thread_count".into(), API_THREAD_COUNT.into());
    let registry = SEED.build_registry(1024, 1, [ProviderId(0); 1000]);
    let mut devnet = Devnet::create(config, &registry).unwrap();
    devnet.start_all().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(devnet.wait_until_ready(Duration::from_secs(60))).unwrap();
    (directory, devnet, runtime)
}

fn get_api_address(devnet: &Devnet) -> &str {
    devnet.chain().genesis().validators[0].api_url.trim_start_matches("http://")
}

/// `send_input` gets the node's address, and returns the connections that stay open. Provider 0 has
/// 1,000 open challenges.
fn assert_growth_is_bounded(send_input: impl FnOnce(&Chain, &str) -> Vec<TcpStream>) {
    let (_directory, mut devnet, runtime) = start_node();
    let client = runtime.block_on(async {
        let client = Client::new(devnet.chain().clone(), ClientConfig::default()).unwrap();
        let key = SEED.derive_customer_seed(CustomerId(0)).to_signing_key();
        let filings =
            (0..1000).map(|slot| client.file_challenge(CustomerId(0), &key, SlotId(slot)));
        futures::future::try_join_all(filings).await.unwrap();
        client.stream_challenges(&[ProviderId(0)], 999).receive_event().await.unwrap();
        client
    });

    let pid = devnet.get_validator(VALIDATOR).get_pid().unwrap();
    let read_status = || Process::new(pid as i32).unwrap().status().unwrap();
    let initial_kib = read_status().vmrss.unwrap();
    let _connections = send_input(devnet.chain(), get_api_address(&devnet));
    // The node has handled all the input when its memory stops growing.
    let mut peak_kib = 0;
    while std::mem::replace(&mut peak_kib, read_status().vmhwm.unwrap()) + 1024 < peak_kib {
        std::thread::sleep(Duration::from_secs(3));
    }
    let growth_mib = (peak_kib - initial_kib) >> 10;
    println!("{} grew by {growth_mib} MiB", std::thread::current().name().unwrap_or_default());
    assert!(growth_mib <= MAX_GROWTH_MIB, "the resident memory grew by {growth_mib} MiB");
    runtime.block_on(client.get_status()).unwrap();
}

#[test]
fn compressed_headers_of_waiting_requests() {
    let build_request = |index| {
        build_get_request(index, PAGE_PATH, END_STREAM, &build_repeated_headers(index == 0))
    };
    assert_memory_is_bounded(25, &build_requests(2000, build_request));
}

#[test]
fn compressed_trailers_of_answered_requests() {
    let requests = build_requests(2000, |index| build_get_request(index, "/v1/status", 0, &[]));
    let trailers = build_requests(2000, |index| {
        build_frame(HEADERS, END_HEADERS | END_STREAM, index, &build_repeated_headers(index == 0))
    });
    assert_memory_is_bounded(25, &[requests, trailers].concat());
}

#[test]
fn shortest_requests_on_many_connections() {
    // `GET /` takes 12 bytes, so one read opens the most streams.
    let build_request =
        |index| build_frame(HEADERS, END_HEADERS | END_STREAM, index, b"\x82\x86\x84");
    assert_memory_is_bounded(100, &build_requests(8000, build_request));
}

#[test]
fn bodies_of_waiting_requests() {
    let frames = build_requests(40, |index| {
        let body =
            build_frame(DATA, 0, index, &[0; 16_384]).repeat(if index < 32 { 0 } else { 63 });
        [build_get_request(index, PAGE_PATH, 0, &[]), body].concat()
    });
    assert_memory_is_bounded(100, &frames);
}

#[test]
fn backlogs_of_challenge_streams() {
    let path = "/v1/challenges/stream?providers=0";
    let frames = build_requests(2000, |index| build_get_request(index, path, END_STREAM, &[]));
    assert_memory_is_bounded(25, &frames);
}

#[test]
fn subscriptions_and_statuses_of_many_providers() {
    let providers: Vec<_> = (0..1024).map(|provider| provider.to_string()).collect();
    for prefix in ["/v1/challenges/stream?cursor=1000000&", "/v1/certified-status?"] {
        let path = format!("{prefix}providers={}", providers.join(","));
        let frames = build_requests(2000, |index| build_get_request(index, &path, END_STREAM, &[]));
        assert_memory_is_bounded(8, &frames);
    }
}

#[test]
fn refusals_that_quote_a_header() {
    let content_type = "\"".repeat(15_000);
    let frames = build_requests(2000, |index| build_post_request(index, &content_type, &[]));
    assert_memory_is_bounded(5, &frames);
}

#[test]
fn incomplete_header_blocks() {
    // The last header declares 98,431 bytes.
    let block = [&build_repeated_headers(true)[..], b"\x00\x01c\x7f\x80\x80\x06"].concat();
    let continuations = build_frame(CONTINUATION, 0, 0, &[b'c'; 16_384]).repeat(5);
    assert_memory_is_bounded(900, &[build_frame(HEADERS, 0, 0, &block), continuations].concat());
}

#[test]
fn streams_that_the_library_refuses() {
    let large_header = [b"\x40\x01a", &encode_string(&"b".repeat(4000))[..]].concat();
    let frames = build_requests(1000, |index| {
        let headers = if index == 0 { &large_header[..] } else { &[0xbe; 5] };
        build_get_request(index, "/", END_STREAM, headers)
    });
    assert_memory_is_bounded(500, &frames);
}

#[test]
fn trailers_of_connect_requests() {
    let requests = build_requests(800, |index| {
        build_frame(HEADERS, END_HEADERS, index, b"\x02\x07CONNECT\x01\x03a:1")
    });
    let trailers = build_requests(800, |index| {
        build_frame(HEADERS, END_HEADERS | END_STREAM, index, &build_repeated_headers(index == 0))
    });
    assert_memory_is_bounded(25, &[requests, trailers].concat());
}

/// Returns the unread input of the sockets whose local address is `address`, accepted or not.
fn count_unread_bytes(address: &str) -> u64 {
    let (address, sockets) = (address.parse().unwrap(), procfs::net::tcp().unwrap());
    // The kernel can list a socket twice while other tests open theirs.
    let sizes: HashMap<_, _> = (sockets.iter().filter(|socket| socket.local_address == address))
        .map(|socket| (socket.remote_address, u64::from(socket.rx_queue)))
        .collect();
    sizes.values().sum()
}

#[test]
fn unread_input_of_idle_and_unaccepted_sockets() {
    let (_directory, mut devnet, _runtime) = start_node();
    let pid = devnet.get_validator(VALIDATOR).get_pid().unwrap();
    let address = get_api_address(&devnet);
    let open_connections = || (0..900).map(|_| TcpStream::connect(address).unwrap());
    let mut streams = Vec::from_iter(open_connections());
    let request = format!("GET /health/live HTTP/1.1\r\npadding: {:08000}\r\n\r\n", 0);
    for mut stream in &streams {
        // The node may have displaced the connection.
        _ = stream.write_all(request.as_bytes()).and_then(|()| stream.read(&mut [0; 1024]));
    }
    // A stopped node neither reads nor accepts, so only the sizes of the buffers limit the input.
    let send_signal = |signal| kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    send_signal(Signal::STOP);
    let backlog_limit = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap();
    streams.extend(open_connections().take(backlog_limit.trim().parse().unwrap()));
    for mut stream in &streams {
        stream.set_nonblocking(true).unwrap();
        _ = stream.write(&[b'a'; 128 << 10]);
    }
    let unread_mib = count_unread_bytes(address) >> 20;
    send_signal(Signal::CONT);
    assert!((1..=32).contains(&unread_mib), "the sockets hold {unread_mib} MiB of input");
}

#[test]
fn copies_of_a_challenge() {
    assert_binary_submissions_are_bounded(|chain| {
        let (customer, slot) = (CustomerId(0), SlotId(0));
        let body = SubmissionBody::Challenge { customer, slot, nonce: 0, expiry_round: Round(200) };
        vec![body.sign(chain, &SEED.derive_customer_seed(customer).to_signing_key()); 4096]
    });
}

#[test]
fn market_operations_with_invalid_signatures() {
    assert_binary_submissions_are_bounded(|chain| {
        let (slot, key) = (SlotId(1000), TestnetSeed(2).derive_market_seed().to_signing_key());
        let operation = MarketOperation::ReleaseSlot { slot };
        vec![SubmissionBody::Market { sequence: 0, operation }.sign(chain, &key); 4096]
    });
}

#[test]
fn submissions_of_empty_proofs() {
    assert_binary_submissions_are_bounded(|chain| {
        vec![sign_proofs(chain, Evidence::Merkle(Vec::new()), 1); 4096]
    });
}

#[test]
fn proofs_of_empty_openings() {
    let evidence = Evidence::Merkle(vec![ChunkOpening(Vec::new()); 130_000]);
    assert_binary_submissions_are_bounded(|chain| vec![sign_proofs(chain, evidence, 1)]);
}

#[test]
fn padded_json_proofs_of_short_openings() {
    let evidence = Evidence::Merkle(vec![ChunkOpening(vec![0]); 100_000]);
    assert_submissions_are_bounded("application/json", 200, |chain| {
        let request = serde_json::json!({"submissions": [sign_proofs(chain, evidence, 1)]});
        let mut body = request.to_string().into_bytes();
        body.resize(1 << 20, b' ');
        body
    });
}

#[test]
fn json_strings_that_an_error_would_quote() {
    for (byte, length) in [(0x7f, 4_000_000), (b'a', 1 << 20)] {
        let body = [&br#"{"submissions": ""#[..], &vec![byte; length], br#""}"#].concat();
        assert_submissions_are_bounded("application/json", 400, |_| body);
    }
}
