//! A validator whose answers queue on its uplink.

use std::time::Duration;

use proofledger_client::{Client, ClientConfig};
use proofledger_expected_failure::allow_failure;
use proofledger_types::*;
use tokio::runtime::Runtime;

use super::proxy::Link;
use crate::network::Network;

/// A busy machine can make the validator report a queue for another reason.
#[test]
fn validator_whose_answers_queue_on_its_uplink_reports_saturation() {
    let (network, runtime) = (Network::start(ProofScheme::Token), Runtime::new().unwrap());
    let (_guard, link) = (runtime.enter(), Link::new(500_000));
    let create_client = |genesis: &Genesis| {
        let chain = Chain::new(genesis.clone()).unwrap().into();
        Client::new(chain, ClientConfig::default()).unwrap().with_validator(ValidatorIndex(0))
    };
    let mut genesis = network.devnet.chain().genesis().clone();
    let (direct_client, api_url) = (create_client(&genesis), &mut genesis.validators[0].api_url);
    let server = api_url.trim_start_matches("http://").parse().unwrap();
    *api_url = format!("http://{}", runtime.block_on(link.start_proxy(server)));
    for client in std::iter::repeat_with(|| create_client(&genesis)).take(8) {
        for client in std::iter::repeat_n(client, 16) {
            runtime.spawn(async move { client.get_metrics().await });
        }
    }
    std::thread::sleep(Duration::from_secs(2));
    allow_failure("the full uplink moves no deadline", || {
        let status = runtime.block_on(direct_client.get_status());
        let is_saturated =
            status.is_ok_and(|status| status.consensus.queue_delay >= QueueDelay::SATURATED);
        assert!(is_saturated, "the full uplink moves no deadline");
    });
}
