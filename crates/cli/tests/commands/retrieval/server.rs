//! What the daemon's retrieval server refuses, and its TLS.

use std::io::{Read, Write};
use std::net::TcpStream;

use proofledger_types::compact::ExtentRun;
use rustix::process::Signal;

use super::*;
use crate::harness::WAIT_TIMEOUT;

pub fn format_request(signed: &SignedRetrievalRequest) -> String {
    let (path, header) = (signed.request.format_path(), signed.format_header());
    format!(
        "GET {path} HTTP/1.1\r\nhost: a\r\nauthorization: {header}\r\nconnection: close\r\n\r\n"
    )
}

/// Returns the status, and the code of an error.
fn send_request(address: &str, request: impl AsRef<[u8]>) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), Vec::new());
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    // The server may close the connection before it has read all of the request.
    let _ = stream.write_all(request.as_ref());
    let _ = stream.read_to_end(&mut response);
    let response = String::from_utf8_lossy(&response);
    let code = response
        .split_once("\r\n\r\n{\"code\":\"")
        .map_or("", |(_, rest)| rest.split('"').next().unwrap());
    format!("{} {code}", response.split(' ').nth(1).unwrap_or("closed")).trim().into()
}

fn fetch_round(market: &Market) -> Round {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { market.create_client().get_recent_round(Round(0)).await }).unwrap()
}

#[test]
fn other_customer_cannot_retrieve() {
    let market = Market::start(&[100 * EXTENT, 10], 0, |_| {});
    let (directory, chain) = (market.get_directory(), market.network.devnet.chain());
    let other_seed = market.network.seed.derive_customer_seed(CustomerId(1));
    proofledger_types::files::write_key_file(&directory.get_path("other.key"), &other_seed)
        .unwrap();
    let other_key = other_seed.to_signing_key();
    directory.run_command(&format!(
        "market register-customer --public-key {} --challenge-quota 9",
        other_key.public_key()
    ));
    let (mut daemon, address) = market.start_server(FAST_SERVER);
    assert_eq!(market.retrieve_slot(1, "small", "")["result"], "retrieved");
    let command = "retrieve --customer 1 --key other.key --slot 0 --mask-key-file commitments.csv --output file";
    directory.assert_error(command, "slot 0 is not stored for customer 1");

    let key = market.network.seed.derive_customer_seed(CustomerId(0)).to_signing_key();
    let grantee_key = market.network.seed.derive_provider_seed(ProviderId(1)).to_signing_key();
    let lifetime_rounds =
        RetrievalRequest::compute_lifetime_rounds(chain.latest_epoch().parameters());
    let round = fetch_round(&market);
    let valid = RetrievalRequest {
        requester: Requester::Customer(CustomerId(0)),
        provider: ProviderId(0),
        slot: SlotId(0),
        run: ExtentRun { first_extent: 0, extent_count: 2 },
        expiry_round: round + lifetime_rounds,
        nonce: 0,
    };
    let with_permission = |key, slot, expiry_round| {
        let permission = RetrievalPermission::sign(
            chain.identity(),
            key,
            (CustomerId(0), SlotId(slot)),
            ProviderId(1),
            expiry_round,
        );
        RetrievalRequest { requester: Requester::Grantee(permission), ..valid }
    };
    let with_run = |first_extent, extent_count| RetrievalRequest {
        run: ExtentRun { first_extent, extent_count },
        ..valid
    };
    let cases = [
        (valid, &other_key, "403 forbidden"),
        (
            RetrievalRequest { requester: Requester::Customer(CustomerId(1)), ..valid },
            &other_key,
            "403 forbidden",
        ),
        (RetrievalRequest { provider: ProviderId(1), ..valid }, &key, "403 forbidden"),
        (RetrievalRequest { slot: SlotId(2), ..valid }, &key, "404 not_found"),
        (RetrievalRequest { expiry_round: Round(1), ..valid }, &key, "403 expired"),
        (RetrievalRequest { expiry_round: Round::MAX, ..valid }, &key, "400 invalid_request"),
        (with_run(0, 64), &key, "400 invalid_request"),
        (with_run(0, u64::MAX), &key, "400 invalid_request"),
        (with_run(u64::MAX, 1), &key, "400 invalid_request"),
        (with_run(100, 1), &key, "400 invalid_request"),
        (with_permission(&other_key, 0, Round::MAX), &grantee_key, "403 forbidden"),
        (with_permission(&key, 1, Round::MAX), &grantee_key, "403 forbidden"),
        (with_permission(&key, 0, Round(1)), &grantee_key, "403 forbidden"),
        (with_permission(&key, 0, Round::MAX), &other_key, "403 forbidden"),
        (with_permission(&key, 0, Round::MAX), &grantee_key, "200"),
        (valid, &key, "200"),
        (valid, &key, "403 replayed"),
    ];
    for (request, key, expected) in cases {
        let actual = send_request(&address, format_request(&request.sign(chain.identity(), key)));
        assert_eq!(actual, expected, "{request:?}");
    }
    let text = format_request(&RetrievalRequest { nonce: 1, ..valid }.sign(chain.identity(), &key));
    for (request, expected) in [
        (text.replace("first_extent=0", "first_extent=2"), "400 invalid_request"),
        (text.replace("GET", "POST"), "400 invalid_request"),
        (text.replace("host: a", "content-length: 99999999999"), "400 invalid_request"),
        (text.replace("authorization", "other"), "403 unsigned"),
        (text.replace("Retrieval ", "Retrieval 0"), "403 unsigned"),
        ("\u{16}\u{3}\u{1}".into(), "400"),
    ] {
        assert_eq!(send_request(&address, &request), expected, "{request}");
    }
    assert_ne!(
        send_request(&address, text.replace("host: a", &format!("host: {}", "a".repeat(1 << 20)))),
        "200"
    );

    // Idle and unfinished requests neither lock the customer out nor stay open.
    let idle = Vec::from_iter((0..200).map(|_| TcpStream::connect(&address).unwrap()));
    idle.iter().for_each(|mut stream| drop(stream.write(b"GET /")));
    assert_eq!(send_request(&address, &text), "200");
    for mut stream in idle {
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        let error = stream.read_to_end(&mut Vec::new()).err();
        assert!(error.is_none_or(|error| error.kind() == std::io::ErrorKind::ConnectionReset));
    }

    daemon.stop_with_signal(Signal::KILL);
    let (mut daemon, address) = market.start_server(FAST_SERVER);
    daemon.wait_for_output("period opened");
    assert_eq!(send_request(&address, &text), "403 expired", "a restart forgets the nonces");
}

#[test]
fn certificate_is_verified_and_reloaded_and_the_url_can_change() {
    let market = Market::start(&[1_000_000], 0, |_| {});
    let directory = market.get_directory();
    let write_certificate = |name: &str| {
        let issued = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        directory.write_file("tls.key", issued.signing_key.serialize_pem());
        ["tls.pem", name]
            .into_iter()
            .for_each(|name| directory.write_file(name, issued.cert.pem()));
    };
    let options = format!(
        "{FAST_SERVER} --retrieval-certificate-file tls.pem --retrieval-key-file tls.key --max-retrieval-connections 1"
    );
    market
        .network
        .start_agent(0, &options)
        .wait_for_output("cannot use --retrieval-certificate-file tls.pem");
    write_certificate("first.pem");
    let (mut daemon, address) = market.start_server(&options);
    // No retry can cure this failure, so the command does not wait for its timeout.
    let untrusted = market.retrieve_slot(0, "a", "--timeout 24h");
    crate::harness::assert_contains(untrusted["error"]["message"].as_str().unwrap(), "certificate");
    let trusted = market.retrieve_slot(0, "a", "--root-certificate first.pem");
    assert_eq!(trusted["result"], "retrieved", "{trusted}");

    write_certificate("second.pem");
    daemon.send_signal(Signal::HUP);
    daemon.wait_for_output("reloaded the TLS certificate");
    directory.assert_output(
        "provider set-url --provider 0 --key provider-0.key --remove",
        "no published URL",
    );
    let unpublished = market.retrieve_slot(0, "b", "--root-certificate second.pem");
    crate::harness::assert_contains(
        unpublished["error"]["message"].as_str().unwrap(),
        "provider 0 has published no URL",
    );
    let options = format!("--root-certificate second.pem --url https://{address}");
    assert_eq!(market.retrieve_slot(0, "b", &options)["result"], "retrieved");
}

#[test]
fn request_that_is_dated_ahead_is_not_served_again_after_a_restart() {
    let market = Market::start(&[10], 0, |_| {});
    let ((mut daemon, address), chain) =
        (market.start_server(FAST_SERVER), market.network.devnet.chain());
    let lifetime_rounds =
        RetrievalRequest::compute_lifetime_rounds(chain.latest_epoch().parameters());
    let request = RetrievalRequest {
        requester: Requester::Customer(CustomerId(0)),
        provider: ProviderId(0),
        slot: SlotId(0),
        run: ExtentRun { first_extent: 0, extent_count: 1 },
        expiry_round: fetch_round(&market) + lifetime_rounds + lifetime_rounds / 2,
        nonce: 0,
    };
    let key = market.network.seed.derive_customer_seed(CustomerId(0)).to_signing_key();
    let text = format_request(&request.sign(chain.identity(), &key));
    wait_until(|| send_request(&address, &text) == "200");
    daemon.stop_with_signal(Signal::KILL);
    // A lagging validator can report an earlier checkpoint than the daemon had.
    let round = fetch_round(&market);
    wait_until(|| fetch_round(&market) >= round + 20);
    let (mut daemon, address) = market.start_server(FAST_SERVER);
    daemon.wait_for_output("period opened");
    assert_eq!(send_request(&address, &text), "403 expired");
}

#[test]
fn running_daemon_serves_downloads_after_a_recovery_has_set_the_rounds_back() {
    let mut market = Market::start(&[10], 0, |_| {});
    market.wait_for_customer();
    market.network.restart_all(|validator| validator.back_up_data("backup"));
    let backup_round = fetch_round(&market);
    wait_until(|| fetch_round(&market) > backup_round + 400);
    let (_daemon, _) = market.start_server(FAST_SERVER);
    assert_eq!(market.retrieve_slot(0, "before", "")["result"], "retrieved");
    let abandoned_round = fetch_round(&market);
    market.network.recover_from_backup("backup");
    wait_until(|| market.retrieve_slot(0, "after", "--timeout 5s")["result"] == "retrieved");
    assert!(fetch_round(&market) + 50 < abandoned_round, "the chain has repeated the lost rounds");
}
