//! Offers and collateral, with real daemons.

use std::sync::Arc;

use proofledger_client::{
    Client, ClientConfig, OfferState, ProviderSession, SessionConfig, TokenEvidence,
};
use proofledger_types::{Digest, ProofScheme, ProviderId, files};
use rustix::process::Signal;
use serde_json::Value;

use super::fetch_metric;
use crate::harness::{WAIT_TIMEOUT, assert_contains, wait_until};
use crate::network::{Network, generate_contents};
use crate::rewriting_proxy::RewritingProxy;

const METRICS_OPTION: &str = "--metrics-address 127.0.0.1:0";

fn get_provider(network: &Network, slot: u32) -> Value {
    network.directory.query_json(&format!("slot {slot}"))["provider"].take()
}

/// Returns the command that offers the contents of `slot` with a size that is off by `size_error`.
fn format_assignment(slot: u32, provider: u32, size_error: usize) -> String {
    let contents = generate_contents(slot);
    let (commitment, size_bytes) = (Digest::hash_bytes(&contents), contents.len() + size_error);
    format!(
        "market assign --provider {provider} --commitment {commitment} --size-bytes {size_bytes}"
    )
}

fn check_offers_without_the_right_file(proof_scheme: ProofScheme) {
    let network = Network::start(proof_scheme);
    let directory = &network.directory;
    // The stored tree of slot 7 still opens every chunk except the last.
    directory.write_file("slots-1/damaged", generate_contents(7));
    directory.write_file("slots-1/new", generate_contents(6));
    directory.run_command("provider index slots-1 --provider 1 --state-directory state-1");
    let mut damaged = generate_contents(7);
    *damaged.last_mut().unwrap() ^= 1;
    directory.write_file("slots-1/damaged", damaged);
    let mut agents = [0, 1].map(|provider| network.start_agent(provider, METRICS_OPTION));

    directory.assert_output(&format_assignment(6, 1, 1), "pending acceptance");
    directory.run_command(&format_assignment(7, 1, 0));
    directory.assert_output("market move --slot 0 --provider 1", "until then provider 0 owes it");
    for reason in [
        "has 26000 bytes, expected 26001",
        "damaged: the file has digest",
        "no file of 20000 bytes",
    ] {
        agents[1].wait_for_output(reason);
        let command = "provider status --provider 1 --state-directory state-1";
        wait_until(|| directory.run_command(command).contains(reason));
    }
    let names = ["pending_offers", "offers_without_file", "unavailable_files"];
    assert_eq!(names.map(|name| fetch_metric(&agents[1], name)), [3, 3, 0]);
    directory.assert_output("market offers --provider 1 --csv", "\n6,1,false,26001,");
    let get_period = || directory.query_json("status")["ledger"]["period"].as_u64().unwrap() as u32;
    network.wait_for_deadline(get_period());
    assert_eq!(get_provider(&network, 0), 0);

    directory.write_file("slots-1/moved", generate_contents(0));
    agents[1].wait_for_output("accepted, and owed from the next period: slots 0");
    agents[1].wait_for_output("proved_count=4");
    assert_eq!(
        [0, 6, 7].map(|slot| get_provider(&network, slot)),
        [1.into(), Value::Null, Value::Null]
    );
    assert_eq!(directory.run_command("market offers --json").lines().count(), 2);
    assert_eq!(network.collect_slashes(get_period() - 1), []);
}

#[test]
fn merkle_offer_is_accepted_only_with_the_right_file() {
    check_offers_without_the_right_file(ProofScheme::Merkle);
}

#[test]
fn token_offer_is_accepted_only_with_the_right_file() {
    check_offers_without_the_right_file(ProofScheme::Token);
}

#[test]
fn slot_needs_collateral_and_returns_after_a_deposit() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 80);
    let directory = &network.directory;
    let public_key = directory.run_command("keygen provider-2.key");
    directory
        .run_command(&format!("market register-provider --public-key {public_key} --collateral 0"));
    directory.write_file("slots-2/new", generate_contents(6));
    directory.run_command(&format_assignment(6, 2, 0));
    let mut agent = network.start_agent(2, METRICS_OPTION);
    agent.wait_for_output("slot 6 is pending: the collateral covers no further slot");
    assert_eq!(fetch_metric(&agent, "offers_without_collateral"), 1);
    directory.run_command("market add-collateral --provider 2 --amount 150");
    agent.wait_for_output("collateral is low: 150");
    agent.wait_for_output("the next slash releases a slot");
    agent.stop_with_signal(Signal::TERM);

    let command = "provider status --provider 2";
    wait_until(|| directory.run_command(command).contains("6, for lack of collateral"));
    directory.assert_output("slot 6", "released for lack of collateral");
    let mut agent = network.start_agent(2, METRICS_OPTION);
    agent.wait_for_output("released for lack of collateral: slots 6");
    assert_eq!(fetch_metric(&agent, "released_slots"), 1);
    directory.run_command("market add-collateral --provider 2 --amount 50");
    agent.wait_for_output("proved_count=1");
    let status = directory.query_json(command);
    assert_eq!([&status["slash_count"], &status["collateral"]], [1, 100]);
}

#[test]
fn wrong_key_ends_the_daemon_of_a_provider_that_owes_nothing() {
    let network = Network::start(ProofScheme::Merkle);
    let directory = &network.directory;
    let public_key = directory.run_command("keygen provider-2.key");
    directory
        .run_command(&format!("market register-provider --public-key {public_key} --collateral 0"));
    let mut agent = directory.spawn_command(
        "provider run --provider 2 --key provider-0.key --slot-directory slots-0 \
         --state-directory state-2",
    );
    assert_eq!(agent.stop_with_signal(Signal::CONT).code(), Some(1));
    assert_contains(&agent.read_output(), "check that the key file belongs to provider 2");
}

#[test]
fn sdk_session_accepts_through_its_evidence_source() {
    let network = Network::start(ProofScheme::Token);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let chain = files::read_chain(&network.directory.get_path("genesis.json")).unwrap();
    let client = Client::new(chain.into(), ClientConfig::default()).unwrap();
    let key = network.seed.derive_provider_seed(ProviderId(1)).to_signing_key();
    let config =
        SessionConfig::new(ProviderId(1), key, Arc::new(TokenEvidence), Arc::new(|_, _| {}));
    let session = client.start_session(config);
    network.directory.run_command("market move --slot 0 --provider 1");
    wait_until(|| session.get_progress().is_some_and(|progress| progress.proved_count == 4));
}

/// Its calls outlast the test, unless they get a final result.
fn start_session(network: &Network, genesis_name: &str, provider: u32) -> ProviderSession {
    let directory = &network.directory;
    let chain = files::read_chain(&directory.get_path(genesis_name)).unwrap();
    let config = ClientConfig { retry_timeout: 2 * WAIT_TIMEOUT, ..ClientConfig::default() };
    let client = Client::new(chain.into(), config).unwrap();
    let seed = files::read_key_file(&directory.get_path(&format!("provider-{provider}.key")));
    let (provider, key) = (ProviderId(provider), seed.unwrap().to_signing_key());
    client.start_session(SessionConfig::new(
        provider,
        key,
        Arc::new(TokenEvidence),
        Arc::new(|_, _| {}),
    ))
}

/// Validators give an acceptance without collateral no final result, because a deposit may follow.
#[test]
fn acceptance_without_collateral_does_not_block_the_offers_of_a_session() {
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 72_000);
    let directory = &network.directory;
    let public_key = directory.run_command("keygen provider-2.key");
    let command = format!("market register-provider --public-key {public_key} --collateral 100");
    directory.run_command(&command);
    (6..8).for_each(|slot| drop(directory.run_command(&format_assignment(slot, 2, 0))));
    wait_until(|| directory.query_json("provider status --provider 2")["offers"][1].is_object());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let session = start_session(&network, "genesis.json", 2);
    let list_states = || Vec::from_iter(session.list_offers().into_iter().map(|offer| offer.state));
    wait_until(|| list_states() == [OfferState::Accepted, OfferState::InsufficientCollateral]);
    directory.run_command("market add-collateral --provider 2 --amount 100");
    wait_until(|| list_states() == [OfferState::Accepted, OfferState::Accepted]);
}

#[test]
fn acceptance_without_a_result_blocks_no_offer_of_a_later_period() {
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 40);
    let (directory, proxy) = (&network.directory, RewritingProxy::start(&network, &[0, 1, 2, 3]));
    let (sender, submissions) = std::sync::mpsc::channel();
    proxy.set_rewrite(move |request| match &*request.path {
        _ if request.method == "POST" => (sender.send(()), (503, Vec::new())).1,
        path if path.contains("stream") => (404, Vec::new()),
        _ => request.forward(),
    });
    let public_key = directory.run_command("keygen provider-2.key");
    let command = format!("market register-provider --public-key {public_key} --collateral 200");
    directory.run_command(&command);
    directory.run_command(&format_assignment(6, 2, 0));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let session = start_session(&network, "proxied.json", 2);
    submissions.recv_timeout(WAIT_TIMEOUT).unwrap();
    directory.run_command(&format_assignment(7, 2, 0));
    wait_until(|| session.list_offers().len() == 2);
}
