//! Runs a test network as one child process per validator, and injects faults into it.
//!
//! A network directory holds `genesis.json`, `registry.bin`, `market.key` and one `validator-N`
//! directory per local validator, with `validator.key`, `node.toml`, `node.log` and `data`.
//! The directory of a candidate also holds `address.json` and `validator.public.json`.
//! With TLS it also holds `certificate.pem` and `tls.key`.
//! Dropping a [`Devnet`] kills its processes and keeps the directory.

mod placement;
mod process;
mod throttle;
mod tls;

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use proofledger_client::{Client, ClientConfig};
use proofledger_types::api::NodePhase;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Chain, Parameters, Registry, Stake, ValidatorId, files};
use rayon::prelude::*;

pub use placement::{HostLayout, Placement};
pub use process::ValidatorProcess;
pub use proofledger_node::{Control, LinkConditions, OUTAGE_BYPASS_TTL};
pub use tls::{CERTIFICATE_FILE_NAME, TlsIdentity, require_tls};

pub const GENESIS_FILE_NAME: &str = "genesis.json";
pub const REGISTRY_FILE_NAME: &str = "registry.bin";
pub const MARKET_KEY_FILE_NAME: &str = "market.key";
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Describes a new network.
#[derive(Clone, Debug)]
pub struct DevnetConfig {
    /// Created if absent. It must not hold another network.
    pub directory: PathBuf,
    /// The `proofledger` executable.
    pub binary: PathBuf,
    /// Gives the keys of the validators and of the market.
    pub seed: TestnetSeed,
    /// The protocol version of genesis.
    pub version: proofledger_types::ProtocolVersion,
    pub parameters: Parameters,
    /// One entry per validator.
    pub stakes: Vec<Stake>,
    /// Further validators that are not in genesis. Their identifiers follow those of the founders, if
    /// proposals add them in this order.
    pub candidate_count: usize,
    /// Keys that replace the defaults in every `node.toml`.
    pub node_settings: toml::Table,
    pub placement: Placement,
    /// Confines all local validators together to this many cores.
    pub core_limit: Option<NonZeroUsize>,
    /// Without it, the APIs are plain HTTP.
    pub api_tls: Option<TlsIdentity>,
}

impl DevnetConfig {
    /// Describes a network on loopback with default node settings.
    pub fn new(
        directory: impl Into<PathBuf>,
        binary: impl Into<PathBuf>,
        seed: TestnetSeed,
        parameters: Parameters,
        stakes: Vec<Stake>,
    ) -> Self {
        Self {
            directory: directory.into(),
            binary: binary.into(),
            seed,
            version: proofledger_types::LATEST_PROTOCOL_VERSION,
            parameters,
            stakes,
            candidate_count: 0,
            node_settings: toml::Table::new(),
            placement: Placement::Loopback,
            core_limit: None,
            api_tls: None,
        }
    }
}

/// A network directory and the processes of its local validators.
pub struct Devnet {
    directory: PathBuf,
    chain: Arc<Chain>,
    root_certificate_pem: Option<Vec<u8>>,
    validators: Vec<ValidatorProcess>,
}

impl Devnet {
    /// Writes the network directory and initializes the data directories. No validator runs yet.
    pub fn create(mut config: DevnetConfig, registry: &Registry) -> Result<Self> {
        config.directory = std::path::absolute(&config.directory)?;
        let directory = &config.directory;
        let genesis_file = directory.join(GENESIS_FILE_NAME);
        ensure!(!genesis_file.exists(), "{} already holds a network", directory.display());
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;

        let stakes = [config.stakes.clone(), vec![Stake(1); config.candidate_count]].concat();
        let mut genesis = config.seed.build_genesis(config.parameters.clone(), &stakes, registry);
        genesis.version = config.version;
        let local_listeners = config.placement.assign_addresses(&mut genesis)?;
        if let Some(identity) = &config.api_tls {
            require_tls(&mut genesis);
            let api = config.node_settings.entry("api").or_insert(toml::Table::new().into());
            let api = api.as_table_mut().context("the node setting api is not a table")?;
            api.insert("tls".into(), identity.write_files(directory)?.into());
        }
        let candidates = genesis.validators.split_off(config.stakes.len());
        let chain = Arc::new(Chain::new(genesis)?);
        files::write_json(&genesis_file, chain.genesis())?;
        files::write_registry(&directory.join(REGISTRY_FILE_NAME), registry)?;
        let market_seed = config.seed.derive_market_seed();
        files::write_key_file(&directory.join(MARKET_KEY_FILE_NAME), &market_seed)?;

        let local_count = local_listeners.len();
        let validators: Vec<_> = local_listeners
            .into_par_iter()
            .map(|listeners| ValidatorProcess::create(&config, listeners, local_count))
            .collect::<Result<_>>()?;
        for process in &validators {
            let index = process.index().to_usize().checked_sub(config.stakes.len());
            if let Some(entry) = index.map(|index| &candidates[index]) {
                process.publish_addresses(&entry.peer_address, &entry.api_url)?;
                files::write_json(&process.get_public_file(), entry)?;
            }
        }
        let root_certificate_pem = config.api_tls.map(|identity| identity.certificate_pem.into());
        Ok(Self { directory: config.directory, chain, root_certificate_pem, validators })
    }

    /// The chain, whose genesis has the address of every validator.
    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_genesis_file(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE_NAME)
    }

    /// The local validators, in ascending order of index.
    pub fn validators_mut(&mut self) -> &mut [ValidatorProcess] {
        &mut self.validators
    }

    /// Returns `validator`, which must be local.
    pub fn get_validator(&mut self, validator: ValidatorId) -> &mut ValidatorProcess {
        let process = self.validators.iter_mut().find(|process| process.index() == validator);
        process.unwrap_or_else(|| panic!("validator {validator} is not local"))
    }

    /// Starts every local founder that is not running.
    pub fn start_all(&mut self) -> Result<()> {
        let founders = self.chain.genesis_epoch().roster();
        let processes = self.validators.par_iter_mut();
        processes
            .filter(|process| founders.contains(process.index()))
            .try_for_each(ValidatorProcess::start)
    }

    /// Waits until every local member that runs accepts submissions and has a certificate.
    pub async fn wait_until_ready(&mut self, timeout: Duration) -> Result<()> {
        let root_certificate_pem = self.root_certificate_pem.clone();
        let config = ClientConfig { root_certificate_pem, ..ClientConfig::default() };
        let client = Client::new(self.chain.clone(), config)?;
        let deadline = Instant::now() + timeout;
        for local_index in 0..self.validators.len() {
            let validator = self.validators[local_index].index();
            let is_member = self.chain.latest_epoch().roster().contains(validator);
            while is_member && self.validators[local_index].get_pid().is_some() {
                let state = match client.with_validator(validator).get_status().await {
                    Ok(status)
                        if status.consensus.phase == NodePhase::Ready
                            && status.certified_checkpoint_index > 0 =>
                    {
                        break;
                    }
                    Ok(status) => format!("{:?}", status.consensus),
                    Err(error) => error.to_string(),
                };
                self.check_processes()?;
                ensure!(
                    Instant::now() < deadline,
                    "validator {validator} is not ready after {timeout:?} ({state}); its log ends:\n{}",
                    self.validators[local_index].read_log_tail()
                );
                tokio::time::sleep(READINESS_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Fails, with the end of its log, if a validator has exited without being killed.
    pub fn check_processes(&mut self) -> Result<()> {
        self.validators.iter_mut().try_for_each(ValidatorProcess::check_exit)
    }
}
