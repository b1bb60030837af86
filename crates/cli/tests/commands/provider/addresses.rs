//! A daemon whose validators have moved.

use proofledger_types::{Genesis, ProofScheme};
use rustix::process::Signal;
use tokio::net::TcpSocket;

use crate::network::Network;

#[test]
fn sighup_reloads_the_addresses_and_an_invalid_file_changes_nothing() {
    let network = Network::start(ProofScheme::Token);
    let (directory, current) = (&network.directory, network.devnet.chain().genesis());
    let write_genesis = |genesis: &Genesis| {
        directory.write_file("moved.json", serde_json::to_vec(genesis).unwrap());
    };
    // A socket that does not listen refuses every connection.
    let closed_socket = TcpSocket::new_v4().unwrap();
    closed_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut outdated = current.clone();
    for (index, entry) in outdated.validators.iter_mut().enumerate() {
        entry.api_url = format!("http://{}/{index}", closed_socket.local_addr().unwrap());
    }
    write_genesis(&outdated);
    let mut agent = network.start_agent(0, "--genesis moved.json");
    agent.wait_for_output("Connection refused");

    directory.write_file("moved.json", "{");
    agent.send_signal(Signal::HUP);
    agent.wait_for_output("cannot reload the genesis file, so the addresses are unchanged");

    write_genesis(current);
    agent.send_signal(Signal::HUP);
    agent.wait_for_output(&format!("validator 3 has moved to {}", current.validators[3].api_url));
    agent.wait_for_output("confirms every proof");

    outdated.parameters.period_rounds += 1;
    write_genesis(&outdated);
    agent.send_signal(Signal::HUP);
    agent.wait_for_output(&format!("not chain {}", network.devnet.chain().id()));
    assert!(agent.stop_with_signal(Signal::TERM).success());
}
