//! `proofledger provider run`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use proofledger_node::LogFormat;
use proofledger_provider::{AgentConfig, TASK_LIMIT_HINT, run_agent};
use proofledger_types::{ProviderId, files};
use tokio::signal::unix::{SignalKind, signal};
use tracing_appender::non_blocking::NonBlockingBuilder;

use crate::network::{NetworkOptions, listen_for_shutdown};

/// Further lines are dropped, so that a blocked standard error stops no proof.
const MAX_QUEUED_LOG_LINES: usize = 16_384;
/// A blocked standard error or output delays the exit by at most this long.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Prove slots and answer challenges until stopped
///
/// The daemon learns from certificates what the provider owes, proves as soon as a period opens,
/// and sends each proof and response until it has a certified receipt or has counted. It can be restarted at any
/// time. A file that cannot be read is logged and retried until the deadline.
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
    /// Holds the files or symbolic links, under any names and in any subdirectories; may be repeated
    #[arg(long = "slot-directory", value_name = "DIRECTORY", required = true)]
    slot_directories: Vec<PathBuf>,
    /// Holds receipts, and trees: 1/16 of the size of the slot files, or 1/1,000 under `compact`
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: PathBuf,
    /// The oldest receipts are deleted above this size
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_receipt_mib: u32,
    /// The same for certified receipts, which include their proofs and responses
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_certified_receipt_mib: u32,
    /// Serve Prometheus metrics at http://IP:PORT/metrics
    #[arg(long, value_name = "IP:PORT")]
    metrics_address: Option<SocketAddr>,
    /// Log one JSON object per line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    network: NetworkOptions,
}

impl RunArguments {
    pub async fn run(self) -> Result<()> {
        // Log rotation and a closed terminal send SIGHUP, whose default action would end the daemon.
        let _hangups = signal(SignalKind::hangup())?;
        // This thread starts first, because the disk workers may later take all of a task limit.
        let (exit_sender, exit_receiver) = std::sync::mpsc::channel();
        let exit_thread = std::thread::Builder::new().spawn(move || {
            let exit_code = exit_receiver.recv().unwrap_or(1);
            std::thread::sleep(EXIT_TIMEOUT);
            std::process::exit(exit_code)
        });
        exit_thread.with_context(|| format!("cannot start a thread; {TASK_LIMIT_HINT}"))?;
        let log_format = if self.json { LogFormat::Json } else { LogFormat::Text };
        let (log_writer, _flush_guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(MAX_QUEUED_LOG_LINES)
            .finish(std::io::stderr());
        log_format.install_subscriber(log_writer)?;
        let result = self.run_daemon().await;
        exit_sender.send(result.is_err().into())?;
        result
    }

    async fn run_daemon(self) -> Result<()> {
        let config = AgentConfig {
            provider: self.provider,
            key: files::read_key_file(&self.key)?.to_signing_key(),
            slot_directories: self.slot_directories,
            state_directory: self.state_directory,
            max_receipt_bytes: u64::from(self.max_receipt_mib) << 20,
            max_certified_receipt_bytes: u64::from(self.max_certified_receipt_mib) << 20,
            metrics_address: self.metrics_address,
            build_launcher_command: super::build_launcher_command,
        };
        run_agent(&self.network.create_client()?, config, listen_for_shutdown()?).await
    }
}
