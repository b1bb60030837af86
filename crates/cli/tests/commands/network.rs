//! Four validators and a market of two providers with real files.

use proofledger_devnet::{Devnet, DevnetConfig, ValidatorProcess};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

use crate::harness::{BINARY, Process, WorkingDirectory, wait_until};

/// Provider 0 has slots 0 to 2, and provider 1 has slots 3 to 5.
const SLOT_PROVIDERS: [u32; 6] = [0, 0, 0, 1, 1, 1];

pub const RECOVER_COMMAND: &str = "recover --config validator-0/node.toml validator-1/node.toml \
                                   validator-2/node.toml validator-3/node.toml";

pub struct Network {
    pub devnet: Devnet,
    pub directory: WorkingDirectory,
    pub seed: TestnetSeed,
}

pub fn generate_contents(slot: u32) -> Vec<u8> {
    (0..20_000 + slot * 1000).map(|index| (index % 251 + slot) as u8).collect()
}

impl Network {
    pub fn start(proof_scheme: ProofScheme) -> Self {
        Self::start_with(proof_scheme, |_| {})
    }

    pub fn start_with(
        proof_scheme: ProofScheme,
        configure: impl FnOnce(&mut DevnetConfig),
    ) -> Self {
        let files = SLOT_PROVIDERS.iter().zip(0..).map(|(&provider, slot)| {
            (ProviderId(provider), format!("slots-{provider}/{slot}"), generate_contents(slot))
        });
        Self::start_with_files(proof_scheme, files, configure)
    }

    /// `slot_files` has the provider, file name and contents of each slot.
    pub fn start_with_files(
        proof_scheme: ProofScheme,
        slot_files: impl Iterator<Item = (ProviderId, String, Vec<u8>)>,
        configure: impl FnOnce(&mut DevnetConfig),
    ) -> Self {
        let compute_content =
            |_, bytes: &[u8]| proof_scheme.compute_content(std::io::Cursor::new(bytes)).unwrap();
        Self::start_with_contents(proof_scheme, slot_files, compute_content, configure)
    }

    /// `compute_content` gets the index of each slot, and the bytes of its file.
    pub fn start_with_contents(
        proof_scheme: ProofScheme,
        slot_files: impl Iterator<Item = (ProviderId, String, Vec<u8>)>,
        compute_content: impl Fn(usize, &[u8]) -> SlotContent,
        configure: impl FnOnce(&mut DevnetConfig),
    ) -> Self {
        Self::start_with_providers(2, proof_scheme, slot_files, compute_content, configure)
    }

    /// Only providers 0 and 1 have key files.
    pub fn start_with_providers(
        provider_count: u32,
        proof_scheme: ProofScheme,
        slot_files: impl Iterator<Item = (ProviderId, String, Vec<u8>)>,
        compute_content: impl Fn(usize, &[u8]) -> SlotContent,
        configure: impl FnOnce(&mut DevnetConfig),
    ) -> Self {
        let (directory, seed) = (WorkingDirectory::new(), TestnetSeed(rand::random()));
        let mut registry = seed.build_registry(provider_count, 1, []);
        for (provider, name, contents) in slot_files {
            let content = compute_content(registry.slots.len(), &contents);
            registry.slots.push(SlotRecord { provider, content });
            directory.write_file(&name, contents);
        }
        for (name, secret_seed) in [
            ("provider-0.key", seed.derive_provider_seed(ProviderId(0))),
            ("provider-1.key", seed.derive_provider_seed(ProviderId(1))),
            ("customer.key", seed.derive_customer_seed(CustomerId(0))),
        ] {
            files::write_key_file(&directory.get_path(name), &secret_seed).unwrap();
        }
        Self::start_with_registry(proof_scheme, (directory, seed), &registry, configure)
    }

    pub fn start_without_accounts() -> Self {
        let (directory, seed) = (WorkingDirectory::new(), TestnetSeed(rand::random()));
        Self::start_with_registry(
            ProofScheme::Token,
            (directory, seed),
            &Registry::default(),
            |_| {},
        )
    }

    fn start_with_registry(
        proof_scheme: ProofScheme,
        (directory, seed): (WorkingDirectory, TestnetSeed),
        registry: &Registry,
        configure: impl FnOnce(&mut DevnetConfig),
    ) -> Self {
        let parameters = Parameters {
            min_round_interval_ms: 50,
            period_rounds: 160,
            response_window_rounds: 60,
            checkpoint_interval_rounds: 5,
            slash_amount: Amount(100),
            // Tests kill or block the only daemon, which would pause deadlines.
            heartbeat_sample_size: Some(0),
            ..Parameters::default().with_scheme(proof_scheme)
        };
        let mut config =
            DevnetConfig::new(directory.get_path(""), BINARY, seed, parameters, vec![Stake(1); 4]);
        configure(&mut config);
        let mut devnet = Devnet::create(config, registry).unwrap();
        devnet.start_all().unwrap();
        wait_until(|| directory.try_command("certificate").is_ok());
        Self { devnet, directory, seed }
    }

    /// Kills every validator, calls `edit` with each, and starts them again.
    pub fn restart_all(&mut self, edit: impl Fn(&mut ValidatorProcess) -> anyhow::Result<()>) {
        let validators = self.devnet.validators_mut();
        validators.iter_mut().for_each(|validator| validator.kill().unwrap());
        for validator in validators {
            edit(validator).and_then(|()| validator.start()).unwrap();
        }
        (0..4).for_each(|validator| self.wait_for_readiness(validator, "200 OK"));
    }

    /// Starts every validator on `backup_name`, without the files that would reveal it, as an image of
    /// its whole machine would.
    pub fn fork_from_backup(&mut self, backup_name: &str) {
        for index in 0..4 {
            self.devnet.validators_mut()[usize::from(index)].kill().unwrap();
            self.remove_key_records(index, "period");
            self.remove_key_records(index, "position");
        }
        self.restart_all(|validator| {
            validator.roll_back_data(backup_name)?;
            Ok(std::fs::remove_file(validator.get_data_directory().join("creation.stamp"))?)
        });
    }

    /// Restores `backup_name` on every validator, and continues the chain from it with `recover`.
    pub fn recover_from_backup(&mut self, backup_name: &str) {
        self.recover_with(|validator| validator.roll_back_data(backup_name));
    }

    /// Calls `stop` with every validator, and continues the chain from their data with `recover`.
    pub fn recover_with(&mut self, stop: impl Fn(&mut ValidatorProcess) -> anyhow::Result<()>) {
        self.devnet.validators_mut().iter_mut().for_each(|validator| stop(validator).unwrap());
        self.recover_stopped("--grace-rounds 60");
    }

    /// Runs `recover` with `options` for the stopped validators, and starts them.
    pub fn recover_stopped(&mut self, options: &str) {
        let command = format!("{RECOVER_COMMAND} {options}");
        let report = self.directory.try_command(&command).unwrap_err();
        let (_, index) = report.rsplit_once("confirm with --checkpoint ").expect(&report);
        self.directory.run_command(&format!("{command} --checkpoint {index}"));
        self.restart_all(|_| Ok(()));
    }

    pub fn start_agent(&self, provider: u32, options: &str) -> Process {
        self.directory.spawn_command(&format!(
            "provider run --provider {provider} --key provider-{provider}.key \
             --slot-directory slots-{provider} --state-directory state-{provider} {options}"
        ))
    }

    /// Waits until validator 0 serves a certificate for `round`.
    pub fn wait_for_round(&self, round: Round) {
        let get_round = || {
            self.directory.query_json("certificate --validator 0")["checkpoint"]["round"].as_u64()
        };
        wait_until(|| get_round().unwrap() >= round.0);
    }

    pub fn wait_for_deadline(&self, period: Period) {
        let get_period = || {
            self.directory.query_json("certificate --validator 0")["checkpoint"]["period"].as_u64()
        };
        wait_until(|| get_period().unwrap() > period.into());
    }

    /// Returns `(period, slot, provider)` of every slash for the checkpoints up to the end of `period`.
    pub fn collect_slashes(&self, period: Period) -> Vec<(Period, u32, u32)> {
        self.wait_for_deadline(period);
        let get_status = || -> api::NodeStatus {
            serde_json::from_value(self.directory.query_json("status --validator 0")).unwrap()
        };
        let closing_index = get_status().certified_checkpoint_index;
        wait_until(|| get_status().ledger.settled_checkpoint_index >= closing_index);
        let settling_index = get_status().ledger.checkpoint_index;
        wait_until(|| get_status().certified_checkpoint_index > settling_index);
        let lines = self.directory.run_command("slashes --json --validator 0");
        let slashes = lines.lines().map(|line| serde_json::from_str::<Slash>(line).unwrap());
        let mut slashes: Vec<_> = slashes
            .filter(|slash| slash.period <= period)
            .map(|slash| (slash.period, slash.slot.0, slash.provider.0))
            .collect();
        slashes.sort();
        slashes
    }
}
