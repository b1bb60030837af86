//! `history export`, `verify` and `import`.

use proofledger_types::{ProofScheme, ValidatorId};
use rustix::process::Signal;

use crate::harness::{assert_contains, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::RewritingProxy;

fn start_network() -> Network {
    Network::start_with(ProofScheme::Token, |config| {
        config.parameters.snapshot_interval_checkpoints = 4;
    })
}

fn fetch_first_slashes(network: &Network, validator: usize) -> String {
    let response = network.fetch_response(validator, "/v1/slashes?limit=5");
    response.split_once("\r\n\r\n").unwrap_or_default().1.to_owned()
}

#[test]
fn archive_restores_a_history_that_every_validator_has_lost() {
    let mut network = start_network();
    network.directory.assert_error("history verify archive", "has no archive.redb");
    network.directory.run_command("history export --output archive");
    let mut follower = network.directory.spawn_command("history export --output archive --follow");
    network.collect_slashes(0);
    let expected = fetch_first_slashes(&network, 0);
    assert_contains(&expected, "\"sequence\":0");
    network.wait_for_deadline(1);
    assert_eq!(follower.stop_with_signal(Signal::TERM).code(), Some(0));

    // Validator 3 stops first, so the archive reaches its snapshot.
    let import = "history import archive --config validator-3/node.toml";
    network.directory.assert_error(import, "is in use by another process");
    network.devnet.get_validator(ValidatorId(3)).kill().unwrap();
    network.directory.run_command("history export --output archive");
    for validator in network.devnet.validators_mut() {
        validator.kill().unwrap();
        std::fs::remove_file(validator.get_data_directory().join("history.redb")).unwrap();
    }
    network.directory.run_command("history verify archive");
    network.directory.run_command(import);
    network.devnet.validators_mut().iter_mut().for_each(|validator| validator.start().unwrap());
    network.wait_for_readiness(3, "200 OK");
    for validator in [3, 0] {
        wait_until(|| fetch_first_slashes(&network, validator) == expected);
    }
}

#[test]
fn archive_of_an_abandoned_history_is_neither_extended_nor_imported() {
    let mut network = start_network();
    network.restart_all(|validator| validator.back_up_data("backup"));
    network.wait_for_deadline(1);
    network.directory.run_command("history export --output archive");
    network.recover_from_backup("backup");
    network.directory.assert_error("history export --output archive", "has abandoned it");

    let validator = network.devnet.get_validator(ValidatorId(3));
    validator.kill().unwrap();
    std::fs::remove_file(validator.get_data_directory().join("history.redb")).unwrap();
    let import = "history import archive --config validator-3/node.toml";
    network.directory.assert_error(import, "Imported 0 checkpoints");
}

#[test]
fn export_stores_no_altered_record() {
    let network = start_network();
    network.collect_slashes(0);
    let proxy = RewritingProxy::start(&network, &[0]);
    for percent in (1..100).step_by(7) {
        proxy.set_rewrite(move |request| {
            let (status, mut body) = request.forward();
            if request.path.starts_with("/v1/records") {
                let index = body.len() * percent / 100;
                body[index] ^= 1;
            }
            (status, body)
        });
        let options = "--genesis proxied.json --validator 0";
        network.directory.run_command(&format!("history export --output {percent} {options}"));
        network.directory.run_command(&format!("history verify {percent}"));
    }
}
