//! Each command queries a random validator, and validators apply a commit at different times. Without
//! a barrier, a command could read an older state than the previous command or a daemon has read.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use proofledger_types::Genesis;
use proofledger_types::api::{NodePhase, NodeStatus};

use crate::harness::{WAIT_TIMEOUT, poll_condition};

const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub fn list_api_addresses(genesis: &Genesis) -> Vec<SocketAddr> {
    let urls = genesis.validators.iter().map(|entry| &entry.api_url);
    urls.map(|url| url.trim_start_matches("http://").parse().unwrap()).collect()
}

/// Waits until every ready validator has the newest commit and certificate that any of them has now.
pub fn wait_for_lagging_validators(addresses: &[SocketAddr]) {
    let fetch_statuses = || Vec::from_iter(addresses.iter().filter_map(fetch_ready_status));
    let initial_statuses = fetch_statuses();
    let is_lagging = |status: &NodeStatus| {
        initial_statuses.iter().any(|initial| {
            status.ledger.commit_index < initial.ledger.commit_index
                || status.certified_checkpoint_index < initial.certified_checkpoint_index
        })
    };
    poll_condition(POLL_INTERVAL, || !fetch_statuses().iter().any(is_lagging));
}

/// Returns `None` if the validator is down or not ready. Commands avoid such validators.
fn fetch_ready_status(address: &SocketAddr) -> Option<NodeStatus> {
    let (mut stream, mut response) = (TcpStream::connect(address).ok()?, String::new());
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).ok()?;
    stream.write_all(b"GET /v1/status HTTP/1.0\r\n\r\n").ok()?;
    stream.read_to_string(&mut response).ok()?;
    let status: NodeStatus = serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
    (status.consensus.phase == NodePhase::Ready).then_some(status)
}
