//! Pins protocol version 5 to the files of a network that release 0.5.0 ran until it was killed in
//! period 7. The script `generate-version-5` wrote them, with d998935a.
//!
//! | Period | What happened |
//! | --- | --- |
//! | 0, 1 | Provider 1 missed its proofs. Extents were challenged, and provider 2 missed two challenges |
//! | 2 | The stakes changed, `slash_amount` rose to 200 and `eviction_miss_count` fell to 0. Provider 0 withdrew collateral, and a slash was refunded |
//! | 4 | `slash_amount` fell to 150, `eviction_miss_count` rose to 2, and provider 2 withdrew all that it could |
//! | 5 | Providers 1 and 2 had lost their slots. A recovery waived slot 1, which was released and challenged |
//!
//! So the history has the slashes and evictions in which version 6 differs. `recovery/` holds the
//! bundle, and the files of validator 0 from before it.

use std::fs;

use proofledger_types::{CertifiedCheckpoint, LATEST_PROTOCOL_VERSION};
use rustix::process::Signal;

use super::stored_network::{StoredNetwork, fetch_body};
use super::{run_under_load, wait_for_version};
use crate::harness::{BINARY, assert_contains, wait_until};

/// The digests of the last checkpoint of each epoch. Each covers all earlier checkpoints.
const DIGESTS: [(u64, &str); 4] = [
    (24, "1bcdb86cd5ca60c9a6e05f8c4416298c9127ecc078cc923186e866e1dd41c3a4"),
    (48, "aff29620d73df960414e76a3c9cf7decc7cceeecda360d4e767a336bcfa072e7"),
    (63, "79231c5c8556872dff8d8922b7e06b9acdc3616a2d869f2de0b4336dce65e255"),
    (90, "0edec2ea6bcbd65e56ae2a3b2c607103e4d737fb899f54bc956fcf5d9f8accd8"),
];

/// Makes every reader of the node's directory `name` evaluate its whole log.
fn remove_snapshots(network: &StoredNetwork, name: &str) {
    for entry in fs::read_dir(network.directory.get_path(&format!("{name}/data"))).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "snapshot") {
            fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn stored_logs_of_version_5_replay_to_their_certified_checkpoints() {
    let network = StoredNetwork::extract(5);
    let directory = &network.directory;
    // A checkpoint counts as certified only if its replayed digest is the one that was signed.
    for (name, index) in [("recovery/validator-0", 62), ("validator-0", 90)] {
        remove_snapshots(&network, name);
        let command = format!("recover export --config {name}/node.toml --output {index}.export");
        directory.assert_output(&command, &format!("certified  checkpoint {index}\n"));
    }
    let report = directory.run_command(
        "recover apply recovery/bundle --config recovery/validator-0/node.toml --checkpoint 62",
    );
    assert_contains(&report, "recovery from protocol version 5 to 5");
    assert_contains(&report, DIGESTS[2].1);
}

#[test]
fn stored_network_of_version_5_continues_and_upgrades_without_a_slash() {
    let network = StoredNetwork::extract(5);
    let directory = &network.directory;
    remove_snapshots(&network, "validator-0");
    let _validators = network.start_validators(BINARY);
    let _daemon = network.start_daemon(BINARY, 0);
    (0..4).for_each(|validator| _ = wait_for_version(directory, validator, 5));
    let old_slashes = directory.run_command("slashes --json");

    run_under_load(directory, &[0], || {
        directory.run_command(
            "market schedule-upgrade --protocol-version 6 --first-period 0 --allow-bare-quorum",
        );
        let period = wait_for_version(directory, 0, LATEST_PROTOCOL_VERSION);
        // The challenges of version 5 outlast a period.
        network.wait_for_ledger("period", u64::from(period) + 2);
    });
    assert_eq!(directory.run_command("slashes --json"), old_slashes);
    network.assert_old_history_is_intact();
    for (index, expected) in DIGESTS {
        let path = format!("/v1/certificates/{index}");
        let body = fetch_body(network.get_api_address(0), &path, "application/json");
        let certified: CertifiedCheckpoint = serde_json::from_slice(&body).unwrap();
        assert_eq!(
            certified.checkpoint.compute_digest().to_string(),
            expected,
            "checkpoint {index}"
        );
    }
}

#[test]
#[ignore = "needs PROOFLEDGER_V5_BINARY, the absolute path of `proofledger` built from d998935a"]
fn running_network_of_version_5_upgrades_one_validator_at_a_time() {
    let old_binary = &std::env::var("PROOFLEDGER_V5_BINARY").expect("PROOFLEDGER_V5_BINARY");
    let network = StoredNetwork::extract(5);
    let directory = &network.directory;
    let mut validators = network.start_validators(old_binary);
    // Provider 2 accepts its slots again. Its daemon is replaced first, and that of provider 0 last.
    let mut daemons = [0, 2].map(|provider| network.start_daemon(old_binary, provider));
    wait_until(|| directory.query_json("slot 5")["provider"] == 2);
    let old_slashes = directory.run_command("slashes --json");
    let wait_for_periods = |period_count| {
        network.wait_for_ledger("period", network.query_ledger(0, "period") + period_count);
    };

    run_under_load(directory, &[0, 4, 5], || {
        daemons[1].stop_with_signal(Signal::TERM);
        daemons[1] = network.start_daemon(BINARY, 2);
        for (index, signal) in (0..4).zip([Signal::TERM, Signal::KILL].into_iter().cycle()) {
            wait_for_periods(1);
            validators[index].stop_with_signal(signal);
            validators[index] = network.start_validator(BINARY, index);
            wait_for_version(directory, index as u16, 5);
        }
        daemons[0].stop_with_signal(Signal::TERM);
        daemons[0] = network.start_daemon(BINARY, 0);
        let schedule = "market schedule-upgrade --protocol-version 6 --first-period 0";
        wait_until(|| directory.try_command(schedule).is_ok());
        (0..4).for_each(|validator| _ = wait_for_version(directory, validator, 6));
        wait_for_periods(2);
    });
    wait_for_periods(2);
    assert!(network.query_ledger(0, "closed_challenge_count") > 100);
    assert_eq!(directory.run_command("slashes --json"), old_slashes);
    network.assert_old_history_is_intact();
    directory.run_command("history export --output archive");
    directory.run_command("history verify archive");
}
