//! From release 0.1.0 to this binary, and on to protocol version 2.

use std::collections::BTreeSet;

use rustix::process::Signal;

use super::stored_network::StoredNetwork;
use super::{run_under_load, wait_for_slash, wait_for_version};
use crate::harness::{BINARY, Process, assert_contains, wait_until};

const CHALLENGED_SLOTS: [u32; 3] = [0, 6, 9];

impl StoredNetwork {
    fn start_daemons(&self, binary: &str) -> [Process; 2] {
        [0, 2].map(|provider| {
            let arguments = format!(
                "provider run --provider {provider} --key provider-{provider}.key \
                 --slot-directory slots-{provider} --state-directory state-{provider}"
            );
            self.directory.spawn_program(binary, &arguments, |_| {})
        })
    }

    /// Checks that exactly the slots of provider 1 are slashed, in every period of both versions.
    fn upgrade_under_load(&self) {
        let directory = &self.directory;
        let support = "version 2 is not scheduled, and stake 400 of 400 supports it";
        wait_until(|| directory.run_command("status").contains(support));
        directory.run_command("market schedule-upgrade --protocol-version 2 --first-period 9000");
        let output = directory.build_command("market move --slot 0 --provider 0").output().unwrap();
        assert_contains(&String::from_utf8_lossy(&output.stderr), "becomes an offer");
        let (last_period, slashes) = run_under_load(directory, &CHALLENGED_SLOTS, || {
            directory.run_command("market schedule-upgrade --protocol-version 2 --first-period 0");
            let period = wait_for_version(directory, 0, 2);
            (period, wait_for_slash(directory, 4, period))
        });
        let history = directory.run_command("history --slot 0");
        assert_contains(&history, "not_missing");
        let find_time = |line: &str| line.find("time").or_else(|| Some(line.find('-')? - 4));
        let time_offsets: BTreeSet<_> = history.lines().map(find_time).collect();
        assert_eq!(time_offsets.len(), 1, "the columns are misaligned:\n{history}");
        // From some cursor, a page of checkpoints spans both epochs.
        for cursor in 0..slashes.len() {
            directory.run_command(&format!("slashes --cursor {cursor}"));
        }
        let slashes = slashes.iter().filter(|slash| slash.period <= last_period);
        let actual: BTreeSet<_> = slashes.map(|slash| (slash.period, slash.slot.0)).collect();
        let expected = (0..=last_period).flat_map(|period| [(period, 3), (period, 4)]);
        assert_eq!(actual, expected.chain([(0, 5)]).collect());
        self.assert_old_receipts_hold();
        self.assert_old_history_is_intact();
    }
}

#[test]
fn stored_network_continues_and_moves_to_version_2() {
    let network = StoredNetwork::extract();
    for validator in 0..4 {
        let _process = network.start_validator(BINARY, validator);
        let proved_count = network.query_ledger(validator, "proved_count");
        assert_eq!(proved_count, 5, "the proofs of provider 2 must be uncommitted");
    }
    let _validators = network.start_validators(BINARY);
    // Until then, a daemon would send the receipted proofs again.
    network.wait_for_ledger("period", 3);
    let _daemons = network.start_daemons(BINARY);
    network.assert_old_history_is_intact();
    network.upgrade_under_load();
    assert_eq!(network.directory.query_json("provider status --provider 3")["collateral"], 777);
}

#[test]
#[ignore = "needs PROOFLEDGER_V1_BINARY, the absolute path of `proofledger` built from b134e3c"]
fn running_network_keeps_its_old_clients_until_version_2() {
    let old_binary = &std::env::var("PROOFLEDGER_V1_BINARY").expect("PROOFLEDGER_V1_BINARY");
    let network = StoredNetwork::extract();
    let directory = &network.directory;
    let old_validators = network.start_validators(old_binary);
    network.wait_for_ledger("commit_round", 3 * 160 + 20);

    let old_daemons = network.start_daemons(old_binary);
    let has_receipt = || {
        let files = std::fs::read_dir(directory.get_path("state-2/receipts-v1")).unwrap();
        let mut logs = files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap());
        logs.any(|log| log.contains(r#""period":3"#))
    };
    // A commit follows a receipt within three rounds, so this polls without a pause.
    while !has_receipt() {
        assert_eq!(network.query_ledger(0, "period"), 3);
    }
    old_validators.iter().for_each(|validator| validator.send_signal(Signal::KILL));
    drop(old_validators);

    let _validators = network.start_validators(BINARY);
    run_under_load(directory, &CHALLENGED_SLOTS, || {
        for (command, expected) in [
            ("challenge --customer 0 --key customer.key --slot 7", "is not missing"),
            ("market add-collateral --provider 0 --amount 1", "Added 1"),
            ("explain --slot 3 --period 3 --wait", "is missing"),
            ("provider status --provider 0", "collateral"),
            ("explain --slot 6 --period 4 --wait", "is not missing"),
        ] {
            directory.spawn_program(old_binary, command, |_| {}).wait_for_output(expected);
        }
    });
    drop(old_daemons);
    let _daemons = network.start_daemons(BINARY);
    network.upgrade_under_load();
}
