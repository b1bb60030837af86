//! What the commands that talk to validators share.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Args;
use proofledger_client::{Client, ClientConfig};
use proofledger_types::{Chain, ValidatorId, files};
use tokio::signal::unix::{SignalKind, signal};

/// The option that names the genesis file.
#[derive(Args, Clone)]
pub struct GenesisOption {
    /// The network's genesis file
    #[arg(long, value_name = "FILE", env = "PROOFLEDGER_GENESIS", default_value = "genesis.json")]
    #[arg(global = true)]
    genesis: PathBuf,
}

impl GenesisOption {
    pub fn path(&self) -> &Path {
        &self.genesis
    }

    pub fn read_chain(&self) -> Result<Chain> {
        files::read_chain(&self.genesis)
            .context("cannot read the genesis file (set --genesis or PROOFLEDGER_GENESIS)")
    }
}

#[derive(Args)]
#[command(next_help_heading = "Network options")]
pub struct NetworkOptions {
    #[command(flatten)]
    pub genesis: GenesisOption,
    /// The validator to ask first; others are tried if it fails [default: a random one]
    #[arg(long, value_name = "ID", global = true)]
    pub validator: Option<ValidatorId>,
    /// An additional root certificate (PEM) for validators with https URLs
    #[arg(long, value_name = "FILE", env = "PROOFLEDGER_ROOT_CERTIFICATE", global = true)]
    root_certificate: Option<PathBuf>,
    /// Print an answer, with a warning, even if the validators do not confirm that it is current, as during
    /// a halt. It can be outdated, false or abandoned by a recovery. Commands that sign or delete ignore this
    #[arg(long, global = true)]
    pub allow_stale: bool,
}

impl NetworkOptions {
    pub fn create_client(&self) -> Result<Client> {
        let chain = self.genesis.read_chain()?;
        if let Some(validator) = self.validator {
            let last_id =
                chain.latest_epoch().get_next_validator_id(&chain.list_retired_members()).0 - 1;
            ensure_coded!(
                chain.find_member(validator).is_some(),
                InvalidInput,
                "--validator is {validator}, but must be from 0 to {last_id}; `proofledger update-genesis` adds the validators that have joined"
            );
        }
        let root_certificate_pem = self.root_certificate.as_ref().map(|path| {
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        });
        let config = ClientConfig {
            first_choice: self.validator,
            root_certificate_pem: root_certificate_pem.transpose()?,
            ..Default::default()
        };
        let client = Client::new(Arc::new(chain), config);
        match &self.root_certificate {
            Some(path) => {
                client.with_context(|| format!("cannot use --root-certificate {}", path.display()))
            }
            None => Ok(client?),
        }
    }
}

pub fn run_async(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    // A read from a failed disk must not delay the exit.
    runtime.shutdown_background();
    result
}

/// Handles SIGINT and SIGTERM from now on. The future completes at the first of them.
pub fn listen_for_shutdown() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
