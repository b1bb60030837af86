//! `proofledger devnet`.

use std::fs;
use std::io::Cursor;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use proofledger_devnet::{Devnet, DevnetConfig};
use proofledger_provider::get_slot_path;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    CustomerId, MAX_VALIDATORS, Parameters, ProofScheme, ProviderId, Registry, SlotId, SlotRecord,
    Stake, files,
};

use crate::genesis::ProofSchemeArgument;
use crate::network::listen_for_shutdown;
use crate::output::format_duration;
use crate::parameters;

const SLOT_FILE_BYTES: usize = 16 * 1024;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const PROCESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Run a local network with a small market until Ctrl-C
///
/// The network directory gets genesis.json, key files for the market, a customer and each provider,
/// and real slot files. Periods last 30 seconds. The keys are for testing only.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger devnet
  proofledger devnet --validators 7 --directory my-network --set period_rounds=1200")]
pub struct DevnetArguments {
    /// The number of validators; each is a process
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    #[arg(value_parser = value_parser!(u16).range(1..=MAX_VALIDATORS as i64))]
    validators: u16,
    /// The number of providers
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    #[arg(value_parser = value_parser!(u32).range(1..=1000))]
    providers: u32,
    /// The number of 16 KiB slot files of each provider
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    #[arg(value_parser = value_parser!(u32).range(1..=100_000))]
    slots_per_provider: u32,
    /// The evidence that proofs and responses carry
    #[arg(long, default_value = "compact")]
    proof_scheme: ProofSchemeArgument,
    /// Set a genesis parameter; --help lists them
    #[arg(long = "set", value_name = "NAME=VALUE")]
    #[arg(long_help = parameters::format_help(&build_default_parameters()))]
    assignments: Vec<String>,
    /// A new or empty network directory, which is kept [default: a temporary one]
    #[arg(long)]
    directory: Option<PathBuf>,
}

fn build_default_parameters() -> Parameters {
    Parameters {
        min_round_interval_ms: 100,
        period_rounds: 300,
        response_window_rounds: 60,
        checkpoint_interval_rounds: 10,
        ..Default::default()
    }
}

impl DevnetArguments {
    pub async fn run(self) -> Result<()> {
        let shutdown = listen_for_shutdown()?;
        let temporary_directory;
        let directory = match &self.directory {
            Some(directory) => directory,
            None => {
                temporary_directory = tempfile::TempDir::with_prefix("proofledger-devnet-")?;
                temporary_directory.path()
            }
        };
        let mut devnet = self
            .create_devnet(directory)
            .with_context(|| format!("cannot create a network in {}", directory.display()))?;
        tokio::select! {
            () = shutdown => Ok(()),
            result = run_validators(&mut devnet) => result,
        }
    }

    fn create_devnet(&self, directory: &Path) -> Result<Devnet> {
        let defaults = build_default_parameters().with_scheme(self.proof_scheme.into());
        let parameters = parameters::apply_assignments(defaults, &self.assignments)?;
        fs::create_dir_all(directory)?;
        let is_empty = fs::read_dir(directory)?.next().is_none();
        ensure!(is_empty, "the directory is not empty; remove it or choose another --directory");
        let seed = TestnetSeed(rand::random());
        let registry = self.write_market(directory, seed)?;
        let (binary, stakes) = (std::env::current_exe()?, vec![Stake(100); self.validators.into()]);
        Devnet::create(DevnetConfig::new(directory, binary, seed, parameters, stakes), &registry)
    }

    /// Writes the key files and slot files of the market.
    fn write_market(&self, directory: &Path, seed: TestnetSeed) -> Result<Registry> {
        let mut registry = seed.build_registry(self.providers, 1, []);
        let customer_seed = seed.derive_customer_seed(CustomerId(0));
        files::write_key_file(&directory.join("customer-0.key"), &customer_seed)?;
        for provider in (0..self.providers).map(ProviderId) {
            let key_file = directory.join(format!("provider-{provider}.key"));
            files::write_key_file(&key_file, &seed.derive_provider_seed(provider))?;
            let slot_directory = directory.join(format!("provider-{provider}/slots"));
            fs::create_dir_all(&slot_directory)?;
            for _ in 0..self.slots_per_provider {
                let mut bytes = [0; SLOT_FILE_BYTES];
                rand::fill(&mut bytes[..]);
                let slot = SlotId(registry.slots.len() as u32);
                fs::write(get_slot_path(&slot_directory, slot), bytes)?;
                let content =
                    ProofScheme::from(self.proof_scheme).compute_content(Cursor::new(bytes))?;
                registry.slots.push(SlotRecord { provider, content });
            }
        }
        Ok(registry)
    }
}

/// Completes only with an error.
async fn run_validators(devnet: &mut Devnet) -> Result<()> {
    devnet.start_all()?;
    devnet.wait_until_ready(STARTUP_TIMEOUT).await?;
    print_instructions(devnet)?;
    loop {
        tokio::time::sleep(PROCESS_CHECK_INTERVAL).await;
        // Killing a validator is an experiment worth making, so the others keep running.
        if let Err(error) = devnet.check_processes() {
            print_diagnostic!("warning: {error:#}");
        }
        let is_running = devnet.validators_mut().iter().any(|process| process.get_pid().is_some());
        ensure!(is_running, "every validator has exited");
    }
}

fn print_instructions(devnet: &mut Devnet) -> Result<()> {
    let chain = devnet.chain().clone();
    for (process, entry) in devnet.validators_mut().iter().zip(&chain.genesis().validators) {
        let (index, pid) = (process.index(), process.get_pid().unwrap_or_default());
        print_line!("validator {index}: process {pid}, API and explorer at {}", entry.api_url)?;
    }
    let parameters = chain.latest_epoch().parameters();
    let period = format_duration(parameters.compute_min_duration(parameters.period_rounds));
    let directory = devnet.directory().to_string_lossy();
    let directory = shlex::try_quote(&directory)?;
    Ok(print_line!(
        "
Each slot owes a proof every {period}, and is slashed unless its provider runs.
In a second terminal, run provider 0:

  cd {directory}
  proofledger provider run --provider 0 --key provider-0.key \\
      --slot-directory provider-0/slots --state-directory provider-0/state

In a third, try:

  cd {directory}
  proofledger status
  proofledger provider status --provider 0
  proofledger challenge --customer 0 --key customer-0.key --slot 0
  proofledger market add-collateral --provider 0 --amount 500
  proofledger explain --slot 0 --period 0 --wait
  proofledger verify evidence-slot-0-period-0.json
  proofledger slashes

The network is ready. Ctrl-C stops it."
    )?)
}
