//! A network with one daemon tells an outage of its APIs from a planned stop of that daemon.

use proofledger_devnet::Control;
use proofledger_types::api::NodeStatus;
use proofledger_types::{ProofScheme, ProviderId};
use rustix::process::Signal;

use crate::harness::{Process, wait_until};
use crate::network::{Network, generate_contents};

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

/// Without a pause, period 1 would open and close during the outage.
#[test]
fn api_outage_through_a_whole_period_causes_no_slash_of_the_only_provider() {
    let (mut network, mut agent) = start_sole_provider();
    agent.wait_for_output("confirms every proof period=0");
    set_api_outage(&mut network, true);
    let parameters = network.devnet.chain().latest_epoch().parameters().clone();
    std::thread::sleep(
        parameters.min_round_interval() * (2 * parameters.period_rounds as u32 + 20),
    );
    set_api_outage(&mut network, false);
    assert_eq!(network.collect_slashes(1), []);
    assert_ne!(get_status(&network, 0).ledger.saturated_rounds, 0);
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
