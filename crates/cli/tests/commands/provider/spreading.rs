//! A daemon that defers its proofs.

use proofledger_types::{ProofScheme, ProviderId};
use rustix::process::Signal;

use crate::harness::wait_until;
use crate::network::{Network, generate_contents};

/// 10,000 providers need 75 s, so provider 1 sends its proofs after 927 rounds.
#[test]
fn daemon_that_is_stopped_before_its_offset_proves_the_period_first() {
    let files = [(ProviderId(1), "slots-1/0".into(), generate_contents(0))].into_iter();
    let scheme = ProofScheme::Token;
    let compute_content =
        |_, bytes: &[u8]| scheme.compute_content(std::io::Cursor::new(bytes)).unwrap();
    let network = Network::start_with_providers(10_000, scheme, files, compute_content, |config| {
        config.parameters.period_rounds = 36_000;
    });
    let is_proved = || network.directory.query_json("slot 0")["is_proved"] == true;
    let get_round =
        || network.directory.query_json("certificate")["checkpoint"]["round"].as_u64().unwrap();
    let mut agent = network.start_agent(1, "");
    agent.wait_for_output("period opened period=0");
    let opened_round = get_round();
    wait_until(|| get_round() > opened_round + 40);
    assert!(!is_proved());
    assert!(agent.stop_with_signal(Signal::TERM).success());
    wait_until(is_proved);
    assert!(get_round() < 900);
}
