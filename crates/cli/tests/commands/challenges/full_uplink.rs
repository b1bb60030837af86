//! Validators whose answers do not reach the providers.

use std::io::Write;
use std::net::TcpStream;
use std::time::SystemTime;

use proofledger_types::api::{Account, CREDENTIAL_HEADER, Credential, NodeStatus};
use proofledger_types::*;
use socket2::{SockFilter, SockRef};

use crate::harness::wait_until;
use crate::network::Network;

/// The BPF instruction `ret #0`.
const DROP_PACKET: SockFilter = SockFilter::new(6, 0, 0, 0);

/// Sends a request whose answer is lost, as on a full uplink.
fn lose_answer(network: &Network, validator: ValidatorIndex, provider: ProviderId) -> TcpStream {
    let (chain, key) = (network.devnet.chain(), network.seed.derive_provider_seed(provider));
    let (id, account) =
        (chain.latest_epoch().get_member(validator).id, Account::Provider(provider));
    let credential = Credential::sign(chain, id, account, &key.to_signing_key(), SystemTime::now());
    let address = chain.get_addresses(validator).api_url.trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).unwrap();
    SockRef::from(&stream).attach_filter(&[DROP_PACKET]).unwrap();
    let header = credential.to_header();
    let request = format!("GET /v1/status HTTP/1.1\r\n{CREDENTIAL_HEADER}: {header}\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

#[test]
fn validators_whose_answers_are_lost_on_their_uplinks_postpone_a_response_window() {
    let network = Network::start(ProofScheme::Token);
    let _streams = [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(validator, provider)| {
        lose_answer(&network, ValidatorIndex(validator), ProviderId(provider))
    });
    // A busy machine can saturate a few rounds for another reason.
    let window_rounds = network.devnet.chain().latest_epoch().parameters().response_window_rounds;
    wait_until(|| {
        let status = network.directory.query_json("status --validator 3");
        serde_json::from_value::<NodeStatus>(status).unwrap().ledger.saturated_rounds
            > window_rounds
    });
}
