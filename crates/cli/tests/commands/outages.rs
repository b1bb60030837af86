//! A network tells an outage of its APIs from a planned stop of a daemon.

use proofledger_devnet::Control;
use proofledger_types::api::NodeStatus;
use proofledger_types::{ProofScheme, ProviderId, files};
use rustix::process::Signal;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Runtime;

use crate::harness::{Process, wait_until};
use crate::network::{Network, generate_contents};
use crate::rewriting_proxy::get_api_address;

fn get_status(network: &Network, validator: usize) -> NodeStatus {
    let status = network.directory.query_json(&format!("status --validator {validator}"));
    serde_json::from_value(status).unwrap()
}

/// Returns once every validator has had a heartbeat of the only provider, which owes two slots.
fn start_sole_provider() -> (Network, Process) {
    let files =
        (0..2).map(|slot| (ProviderId(0), format!("slots-0/{slot}"), generate_contents(slot)));
    let network = Network::start_with_files(ProofScheme::Token, files, |config| {
        config.parameters.heartbeat_sample_size = None;
    });
    let agent = network.start_agent(0, "");
    wait_until(|| {
        (0..4).all(|index| get_status(&network, index).consensus.heartbeats.weight == 128)
    });
    (network, agent)
}

fn set_api_outage(network: &mut Network, has_api_outage: bool) {
    for validator in network.devnet.validators_mut() {
        validator.set_control(Control { has_api_outage, ..Control::default() }).unwrap();
    }
}

/// Without a pause, the next period would open and close during the outage.
fn assert_outage_causes_no_slash(network: &mut Network) {
    let parameters = network.devnet.chain().latest_epoch().parameters().clone();
    std::thread::sleep(
        parameters.min_round_interval() * (2 * parameters.period_rounds as u32 + 20),
    );
    set_api_outage(network, false);
    let period = get_status(network, 0).ledger.period;
    assert_eq!(network.collect_slashes(period.max(1)), []);
    assert_ne!(get_status(network, 0).ledger.saturated_rounds, 0);
}

#[test]
fn api_outage_through_a_whole_period_causes_no_slash_of_the_only_provider() {
    let (mut network, mut agent) = start_sole_provider();
    agent.wait_for_output("confirms every proof period=0");
    set_api_outage(&mut network, true);
    assert_outage_causes_no_slash(&mut network);
}

#[test]
fn api_outage_after_a_clean_stop_of_all_daemons_causes_no_slash() {
    let (mut network, mut agent) = start_sole_provider();
    agent.wait_for_output("confirms every proof period=0");
    assert!(agent.stop_with_signal(Signal::TERM).success());
    set_api_outage(&mut network, true);
    let _agent = network.start_agent(0, "");
    assert_outage_causes_no_slash(&mut network);
}

/// Writes `spared.json`, a genesis file with proxies that an outage spares.
fn start_spared_proxies(network: &Network) -> Runtime {
    let (runtime, mut genesis) =
        (Runtime::new().unwrap(), network.devnet.chain().genesis().clone());
    for validator in 0..4 {
        let server_address = get_api_address(&genesis, validator);
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        genesis.validators[validator].api_url =
            format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let socket = TcpSocket::new_v4().unwrap();
                rustix::net::sockopt::set_ip_ttl(&socket, proofledger_node::OUTAGE_BYPASS_TTL)
                    .unwrap();
                tokio::spawn(async move {
                    let mut server = socket.connect(server_address).await?;
                    tokio::io::copy_bidirectional(&mut client, &mut server).await
                });
            }
        });
    }
    files::write_json(&network.directory.get_path("spared.json"), &genesis).unwrap();
    runtime
}

#[test]
fn api_outage_that_spares_95_percent_of_the_slots_causes_no_slash() {
    let files = (0..20).map(|slot| {
        let provider = u32::from(slot == 0);
        (ProviderId(provider), format!("slots-{provider}/{slot}"), generate_contents(slot))
    });
    let mut network = Network::start_with_files(ProofScheme::Token, files, |config| {
        config.parameters.heartbeat_sample_size = None;
    });
    let _runtime = start_spared_proxies(&network);
    let mut agents = [network.start_agent(0, "--genesis spared.json"), network.start_agent(1, "")];
    agents.iter_mut().for_each(|agent| _ = agent.wait_for_output("confirms every proof period=0"));
    set_api_outage(&mut network, true);
    assert_outage_causes_no_slash(&mut network);
}

#[test]
fn only_provider_that_is_stopped_cleanly_is_slashed_without_a_pause() {
    let (network, mut agent) = start_sole_provider();
    agent.wait_for_output("confirms every proof period=0");
    assert!(agent.stop_with_signal(Signal::TERM).success());
    let period = get_status(&network, 0).ledger.period + 1;
    assert!(network.collect_slashes(period).ends_with(&[(period, 0, 0), (period, 1, 0)]));
    let status = get_status(&network, 0);
    assert!(status.consensus.heartbeats.expected_weight == 0 && !status.ledger.is_paused);
}
