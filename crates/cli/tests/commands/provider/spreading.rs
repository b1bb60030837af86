//! A daemon that defers its proofs.

use proofledger_types::ProofScheme;
use rustix::process::Signal;

use crate::harness::wait_until;
use crate::network::Network;

/// A period takes at least 40 s, so provider 1 defers its proofs by about 6 s.
#[test]
fn daemon_that_is_stopped_before_its_offset_proves_the_period_first() {
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 800);
    let mut agent = network.start_agent(1, "");
    agent.wait_for_output("period opened period=1");
    assert!(agent.stop_with_signal(Signal::TERM).success());
    wait_until(|| {
        let slot = network.directory.query_json("slot 3");
        assert_eq!(slot["period"], 1, "the period has closed without the proof");
        slot["is_proved"] == true
    });
}
