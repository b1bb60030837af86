//! From this binary to one with the test-only protocol version, one validator at a time.

use std::path::Path;

use proofledger_devnet::Devnet;
use proofledger_types::{Amount, ProofScheme, ValidatorId};

use super::{run_under_load, wait_for_slash, wait_for_version};
use crate::harness::{BINARY, assert_contains, wait_until};
use crate::network::Network;
use crate::provider::fetch_metric;

fn replace_binary(devnet: &mut Devnet, validator: u16) {
    let process = devnet.get_validator(ValidatorId(validator));
    process.kill().unwrap();
    process.set_binary(Path::new(BINARY).with_file_name("proofledger-next-version"));
    process.start().expect("run `cargo build --workspace --bins` first");
}

#[test]
fn rolling_upgrade_slashes_nobody_and_warns_providers_first() {
    let mut network = Network::start(ProofScheme::Merkle);
    let [mut daemon, other_daemon] =
        [0, 1].map(|provider| network.start_agent(provider, "--metrics-address 127.0.0.1:0"));
    let Network { devnet, directory, .. } = &mut network;
    let schedule = "market schedule-upgrade --protocol-version";
    directory.assert_error(&format!("{schedule} 8 --first-period 90"), "not the successor");
    directory.assert_error(&format!("{schedule} 7 --first-period 90"), "stake 0 of 4 supports");
    directory.assert_output(
        &format!("{schedule} 7 --first-period 90 --allow-bare-quorum"),
        "version 7 for period 90",
    );
    let warning = "protocol version 7 is scheduled for period 90, but this release supports only";
    daemon.wait_for_output(warning);
    directory.assert_output("provider status --provider 0", warning);
    assert_eq!(fetch_metric(&daemon, "unsupported_version"), 7);
    directory.assert_output("market cancel-upgrade", "No upgrade is scheduled");
    daemon.wait_for_output("the scheduled upgrade was cancelled");
    assert_eq!(fetch_metric(&daemon, "unsupported_version"), 0);

    let period = run_under_load(directory, &[0, 1, 3], || {
        directory.run_command(&format!("{schedule} 7 --first-period 0 --allow-bare-quorum"));
        for validator in 0..3 {
            // The version cannot start before the third validator supports it.
            (0..4).for_each(|peer| _ = wait_for_version(directory, peer, 6));
            replace_binary(devnet, validator);
        }
        wait_for_version(directory, 0, 7);
        let outdated = devnet.get_validator(ValidatorId(3));
        wait_until(|| outdated.check_exit().is_err());
        assert_contains(&outdated.read_log_tail(), "protocol version 7");
        replace_binary(devnet, 3);
        wait_for_version(directory, 3, 7)
    });
    daemon.wait_for_output("protocol version 7 is active");
    assert_eq!(network.collect_slashes(period), []);

    drop(other_daemon);
    let unproved_period = wait_for_version(&network.directory, 3, 7) + 1;
    assert_eq!(wait_for_slash(&network.directory, 3, unproved_period)[0].amount, Amount(200));
}
