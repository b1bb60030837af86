//! A migration, and then changes, backups, lost disks and recoveries in a random order, with a crash of
//! all validators after each. `RESTART_SEED` selects another order.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use proofledger_types::Slash;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use super::stored_network::{StoredNetwork, fetch_body};
use super::wait_for_slash;
use crate::harness::{BINARY, Process, wait_until};
use crate::network::RECOVER_COMMAND;

#[derive(Clone, Copy, Debug)]
enum Step {
    ChangeCommittee,
    ProposeParameter,
    TakeBackups,
    LoseDisk,
    RestoreBackup,
    Recover,
}

struct Run {
    validators: Vec<Process>,
    network: StoredNetwork,
    random: StdRng,
    /// A change of a parameter waits for the unbonding time, which outlasts the run.
    has_parameter_proposal: bool,
    /// The checkpoints that every validator has served, and logged commits beyond.
    checkpoints: Vec<Value>,
    /// That of provider 3, which has no slot.
    collateral: u64,
}

impl Run {
    fn get_data_path(&self, index: usize, name: &str) -> PathBuf {
        self.network.directory.get_path(&format!("validator-{index}/{name}"))
    }

    /// Replaces the directory `target` of validator `index` with the files of `source`, if any.
    fn replace_directory(&self, index: usize, source: Option<&str>, target: &str) {
        let target = self.get_data_path(index, target);
        _ = fs::remove_dir_all(&target);
        fs::create_dir(&target).unwrap();
        let entries = source.map(|name| self.get_data_path(index, name).read_dir().unwrap());
        for entry in entries.into_iter().flatten().map(Result::unwrap) {
            if entry.path().is_file() {
                fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
            }
        }
    }

    /// Returns null if the answer is no JSON.
    fn fetch_json(&self, index: usize, path: &str) -> Value {
        let body = fetch_body(self.network.get_api_address(index), path, "application/json");
        serde_json::from_slice(&body).unwrap_or_default()
    }

    fn start_validators(&mut self) {
        self.validators = self.network.start_validators(BINARY).into();
        for index in 0..4 {
            wait_until(|| {
                let command = format!("status --json --validator {index}");
                let status = self.network.directory.try_command(&command).unwrap_or("null".into());
                let status = &serde_json::from_str::<Value>(&status).unwrap()["consensus"];
                status["phase"] == "ready" && status["backfill_checkpoint_count"] == 0
            });
        }
    }

    fn run_step(&mut self, step: Step, number: u64) {
        let index = self.random.random_range(0..4);
        let keys = (0..4).map(|id| format!(" --cosign-key validator-{id}/validator.key"));
        let propose = |arguments: String| {
            let command = format!("market {arguments}{}", String::from_iter(keys));
            self.network.directory.run_command(&command);
        };
        match step {
            Step::ChangeCommittee => {
                let stakes = (0..4).map(|id| format!(" --set-stake {id}={}", 100 + number + id));
                propose(format!("propose-committee{}", String::from_iter(stakes)));
            }
            Step::ProposeParameter => {
                propose(format!("propose-parameters --set slash_amount={}", 99 - number));
            }
            _ => {}
        }
        self.validators.clear();
        match step {
            Step::TakeBackups => {
                (0..4).for_each(|it| self.replace_directory(it, Some("data"), "backup"))
            }
            Step::LoseDisk => self.replace_directory(index, None, "data"),
            Step::RestoreBackup => self.replace_directory(index, Some("backup"), "data"),
            Step::Recover => self.recover_from(index),
            _ => {}
        }
        self.start_validators();
        self.network.directory.run_command("market end-grace");
        self.has_parameter_proposal |= matches!(step, Step::ProposeParameter);
        let query_proposals = || self.network.directory.query_json("proposals");
        wait_until(|| query_proposals()["committee"].is_null());
        assert_eq!(query_proposals()["parameters"].is_object(), self.has_parameter_proposal);
    }

    fn recover_from(&mut self, survivor: usize) {
        for index in (0..4).filter(|&index| index != survivor) {
            let source = self.random.random_bool(0.5).then_some("backup");
            self.replace_directory(index, source, "data");
        }
        // The crash can lose the commits of the survivor's last certificate.
        let (directory, command) =
            (&self.network.directory, format!("{RECOVER_COMMAND} --abandon-checkpoint 1000000"));
        let report = directory.try_command(&command).unwrap_err();
        let (_, index) = report.rsplit_once("confirm with --checkpoint ").expect(&report);
        directory.run_command(&format!("{command} --checkpoint {index}"));
    }

    /// Checks that nothing earlier is lost, and adds a deposit and a checkpoint that must last.
    fn check_and_extend_history(&mut self, number: u64) {
        for expected in &self.checkpoints {
            let path = format!("/v1/certificates/{}", expected["index"]);
            for index in 0..4 {
                assert_eq!(
                    self.fetch_json(index, &path)["checkpoint"],
                    *expected,
                    "validator {index}"
                );
            }
        }
        let directory = &self.network.directory;
        assert_eq!(
            directory.query_json("provider status --provider 3")["collateral"],
            self.collateral
        );
        directory.run_command(&format!(
            "market add-collateral --provider 3 --amount 5 --reference {number}"
        ));
        self.collateral += 5;
        wait_until(|| {
            directory.query_json("provider status --provider 3")["collateral"] == self.collateral
        });
        if self.random.random_bool(0.5) {
            directory.run_command("update-genesis");
        }
        let checkpoint = directory.query_json("certificate")["checkpoint"].take();
        self.network
            .wait_for_ledger("settled_checkpoint_index", checkpoint["index"].as_u64().unwrap() + 2);
        self.checkpoints.push(checkpoint);
    }
}

#[test]
fn random_restarts_lose_nothing_that_a_survivor_holds_and_slash_no_honest_provider() {
    let seed = std::env::var("RESTART_SEED").map_or(1, |text| text.parse().unwrap());
    let (network, mut random) = (StoredNetwork::extract(4), StdRng::seed_from_u64(seed));
    let mut steps = [
        Step::ChangeCommittee,
        Step::ProposeParameter,
        Step::TakeBackups,
        Step::LoseDisk,
        Step::RestoreBackup,
        Step::Recover,
        Step::Recover,
    ];
    steps.shuffle(&mut random);
    println!("seed {seed}: {steps:?}");
    network.migrate();
    let _daemons = [0, 2].map(|provider| network.start_daemon(BINARY, provider));
    let mut run = Run {
        network,
        random,
        validators: Vec::new(),
        checkpoints: Vec::new(),
        collateral: 777,
        has_parameter_proposal: false,
    };
    (0..4).for_each(|index| run.replace_directory(index, Some("data"), "backup"));
    run.start_validators();
    // Later, a validator can serve another's certificate of the same checkpoint.
    run.network.assert_old_history_is_intact();
    for period in 0..2 {
        let mut certified = run.fetch_json(0, &format!("/v1/periods/{period}/certificate"));
        run.checkpoints.push(certified["checkpoint"].take());
    }
    run.network.directory.run_command("market end-grace");
    run.network.wait_for_ledger("period", 3);
    wait_until(|| {
        run.network.directory.query_json("provider status --provider 3")["collateral"] == 777
    });
    for (step, number) in steps.into_iter().zip(1..) {
        run.check_and_extend_history(number);
        run.run_step(step, number);
    }
    run.check_and_extend_history(0);

    // Provider 1 runs no daemon.
    let period = run.network.query_ledger(0, "period") as u32;
    let slashes = wait_for_slash(&run.network.directory, 4, period);
    let is_honest = |slash: &&Slash| slash.provider.0 != 1;
    assert_eq!(slashes.iter().find(is_honest), None);
    let actual = BTreeSet::from_iter(slashes.iter().map(|slash| (slash.period, slash.slot.0)));
    assert!((0..=period).all(|period| actual.contains(&(period, 4))), "{actual:?}");
}
