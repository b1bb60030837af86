//! `proofledger provider run`.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use proofledger_api::ServerCertificate;
use proofledger_client::{Client, escape_foreign_text};
use proofledger_node::LogFormat;
use proofledger_provider::{AgentConfig, SlotLimits, TASK_LIMIT_HINT, run_agent};
use proofledger_types::{ProviderId, files};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::spawn_blocking;
use tracing::{error, info};

use super::retrieval::{RetrievalOptions, reload_certificate};
use crate::network::{GenesisOption, NetworkOptions, listen_for_shutdown};

/// Prove slots and answer challenges until stopped
///
/// The daemon learns from certificates what the provider owes, proves in the first half of each period,
/// and sends each proof and response until it has a certified receipt or has counted. It can be restarted at any
/// time. A file that cannot be read is logged and retried until the deadline. SIGHUP makes it read the
/// validators' addresses from the genesis file again.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger provider run --provider 2 --key provider.key --slot-directory /srv/slots \\
      --state-directory /var/lib/proofledger-provider --metrics-address 127.0.0.1:9464")]
pub struct RunArguments {
    /// The provider's identifier
    #[arg(long)]
    provider: ProviderId,
    /// The provider's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The key file of a coming rotation. The daemon switches to it when the ledger does
    #[arg(long, value_name = "FILE")]
    next_key: Option<PathBuf>,
    /// Holds the files or symbolic links, under any names and in any subdirectories; may be repeated
    #[arg(long = "slot-directory", value_name = "DIRECTORY", required = true)]
    slot_directories: Vec<PathBuf>,
    /// Holds receipts, and trees: 1/16 of the size of the slot files, or 1/1,000 under `compact`
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: PathBuf,
    /// Decline offers once this many slots are owed or accepted. Owed slots are proved in any case
    #[arg(long, value_name = "COUNT")]
    max_slots: Option<u32>,
    /// Decline an offer if each stored copy of its file has this many slots already
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_slots_per_file: u32,
    /// The oldest receipts are deleted above this size
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_receipt_mib: u32,
    /// The same for certified receipts, which include their proofs and responses
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_certified_receipt_mib: u32,
    /// Send the proofs as soon as a period opens, instead of at this provider's offset in its first twelfth
    #[arg(long)]
    prove_at_once: bool,
    /// Serve Prometheus metrics at http://IP:PORT/metrics
    #[arg(long, value_name = "IP:PORT")]
    metrics_address: Option<SocketAddr>,
    /// Log one JSON object per line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    retrieval: RetrievalOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

impl RunArguments {
    pub async fn run(self) -> Result<()> {
        // Log rotation and a closed terminal send SIGHUP, whose default action would end the daemon.
        let hangups = signal(SignalKind::hangup())?;
        let log_format = if self.json { LogFormat::Json } else { LogFormat::Text };
        let log_guard =
            log_format.start_logging().map_err(|error| match error.is::<io::Error>() {
                true => error.context(format!("cannot start a thread; {TASK_LIMIT_HINT}")),
                false => error,
            })?;
        log_guard.finish_logging(self.run_daemon(hangups).await)
    }

    async fn run_daemon(self, hangups: Signal) -> Result<()> {
        let next_seed = self.next_key.as_deref().map(files::read_key_file).transpose()?;
        let certificate = self.retrieval.load_certificate()?;
        let config = AgentConfig {
            provider: self.provider,
            key: files::read_key_file(&self.key)?.to_signing_key(),
            next_key: next_seed.map(|seed| seed.to_signing_key()),
            slot_directories: self.slot_directories,
            state_directory: self.state_directory,
            slot_limits: SlotLimits {
                max_slots: self.max_slots,
                max_slots_per_file: self.max_slots_per_file,
            },
            max_receipt_bytes: u64::from(self.max_receipt_mib) << 20,
            max_certified_receipt_bytes: u64::from(self.max_certified_receipt_mib) << 20,
            spread_proofs: !self.prove_at_once,
            metrics_address: self.metrics_address,
            retrieval: self.retrieval.build_config(certificate.clone()),
            build_launcher_command: super::build_launcher_command,
        };
        let client = self.network.create_client()?;
        tokio::select! {
            result = run_agent(&client, config, listen_for_shutdown()?) => result,
            () = reload_files(&client, self.network.genesis, certificate, hangups) => Ok(()),
        }
    }
}

/// Reads the genesis file and the certificate again at each SIGHUP. After an error the previous ones stay in use.
async fn reload_files(
    client: &Client,
    genesis: GenesisOption,
    certificate: Option<Arc<ServerCertificate>>,
    mut hangups: Signal,
) {
    while hangups.recv().await.is_some() {
        if let Some(certificate) = &certificate {
            reload_certificate(certificate.clone()).await;
        }
        let genesis = genesis.clone();
        let reload = async {
            let chain = spawn_blocking(move || genesis.read_chain()).await??;
            anyhow::Ok(client.update_addresses(&chain)?)
        };
        match reload.await {
            Ok(changes) => {
                for (validator, api_url) in &changes {
                    info!("validator {validator} has moved to {}", escape_foreign_text(api_url));
                }
                info!(changed_count = changes.len(), "reloaded the addresses of the genesis file");
            }
            Err(error) => {
                error!("cannot reload the genesis file, so the addresses are unchanged: {error:#}");
            }
        }
    }
    std::future::pending().await
}
