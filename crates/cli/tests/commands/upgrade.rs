//! Upgrades of the binary and of the protocol version.

mod stored_network;

use crate::harness::BINARY;
use stored_network::StoredNetwork;

#[test]
fn network_of_the_first_release_continues_from_its_files() {
    let network = StoredNetwork::extract();
    for validator in 0..4 {
        let _process = network.start_validator(BINARY, validator);
        let proved_count = network.query_ledger(validator, "proved_count");
        assert_eq!(proved_count, 5, "the proofs of provider 2 must be uncommitted");
    }
    let _validators = network.start_validators(BINARY);
    network.wait_for_ledger("period", 3);
    network.assert_old_receipts_hold();
    network.assert_old_history_is_intact();
    assert_eq!(network.directory.query_json("provider status --provider 3")["collateral"], 777);
}
