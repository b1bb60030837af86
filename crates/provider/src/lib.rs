//! The storage provider's daemon.
//!
//! The SDK's confirming session decides what to send and to whom. This crate supplies evidence from
//! real files, stores receipts and reports to the operator. What is owed and what has counted comes
//! from certificates, never from local state or the wall clock, so a restart needs no recovery.

mod account;
mod batch;
mod catalog;
mod cleanup;
mod directory;
mod file_index;
mod indexer;
mod log_limit;
mod metrics;
mod metrics_server;
mod observer;
mod offers;
mod probe;
mod prover;
mod receipts;
mod risk;
mod scheduler;
mod scrub;
mod slashes;
mod slot_files;
mod state_disk;
mod state_lock;
mod summary_cache;
mod tree_excerpt;
mod tree_summary;
mod trees;
mod upgrade_warning;

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use proofledger_client::{Client, SessionConfig};
use proofledger_types::{ProviderId, SigningKey};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::account::AccountMonitor;
pub use crate::batch::FoundFile;
pub use crate::directory::get_slot_path;
pub use crate::indexer::{IndexReport, index_directories, link_slot_trees};
use crate::metrics::Metrics;
use crate::metrics_server::serve_metrics;
use crate::observer::Observer;
use crate::offers::OfferMonitor;
pub use crate::offers::OfferReasons;
use crate::probe::ProbeLauncher;
pub use crate::probe::serve_probe;
use crate::prover::Prover;
use crate::receipts::ReceiptLog;
pub use crate::receipts::find_receipts;
pub use crate::risk::{describe_collateral_risk, is_challenge_at_risk};
pub use crate::scrub::{FaultKind, ScrubReport, SlotFault, scrub_slots};
pub use crate::slashes::{SlashHistory, format_slots};
use crate::slot_files::SlotFiles;
use crate::state_lock::lock_state_directory;
pub use crate::upgrade_warning::describe_unsupported_version;

/// A hung disk delays the start or the exit by at most this long.
const START_TIMEOUT: Duration = Duration::from_millis(500);
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// Receipts that may wait for the disk. Further ones are dropped, so that proving continues.
const MAX_QUEUED_RECEIPTS: usize = 16_384;

pub struct AgentConfig {
    pub provider: ProviderId,
    pub key: SigningKey,
    /// Searched recursively for the files of the slots.
    pub slot_directories: Vec<PathBuf>,
    /// Holds receipts, cached Merkle trees and the catalog of files.
    pub state_directory: PathBuf,
    /// The oldest receipts are deleted above this size.
    pub max_receipt_bytes: u64,
    /// Where to serve `GET /metrics`.
    pub metrics_address: Option<SocketAddr>,
    /// Returns the command of a process that calls [`serve_probe`] and exits.
    pub build_probe_command: fn() -> Command,
}

/// Proves and answers challenges until `shutdown` completes.
pub async fn run_agent(
    client: &Client,
    config: AgentConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let AgentConfig { provider, key, slot_directories, state_directory, .. } = config;
    check_slot_directories(slot_directories.clone()).await?;
    let (parameters, metrics) = (client.chain().latest_epoch().parameters(), Metrics::default());
    let lock_failure = lock_state_directory(&state_directory, &metrics).await?;
    let files = SlotFiles::new(parameters, &state_directory, metrics.clone());
    let roots = slot_directories.iter().map(std::path::absolute).collect::<Result<_, _>>()?;
    let launcher = ProbeLauncher::new(config.build_probe_command);
    let prover = Prover::new(files, roots, raise_descriptor_limit()?, launcher)?;

    let receipt_log = ReceiptLog::new(&state_directory, config.max_receipt_bytes);
    let (receipt_sender, receipt_receiver) = mpsc::channel(MAX_QUEUED_RECEIPTS);
    let receipt_metrics = metrics.clone();
    let receipt_writer =
        spawn_blocking(move || receipt_log.write_receipts(receipt_receiver, &receipt_metrics));

    let observer = Arc::new(Observer::new(prover.clone(), receipt_sender, metrics.clone()));
    let account = AccountMonitor::new(client, provider, &state_directory, &observer, &metrics);
    let offers = OfferMonitor::new(client.chain().id(), &state_directory, &metrics);
    let public_key = key.public_key();
    let session =
        client.start_session(SessionConfig::new(provider, key, prover.clone(), observer.clone()));
    tracing::info!(%provider, chain_id = %client.chain().id(), "started");
    let result = tokio::select! {
        () = shutdown => Ok(()),
        error = lock_failure => Err(error),
        () = observer.wait_for_key_rejection() => Err(anyhow!(
            "the validators reject the signatures of key {public_key}; \
             check that the key file belongs to provider {provider}"
        )),
        never = risk::monitor_session(&session, parameters, &metrics) => match never {},
        never = risk::monitor_chain(client, &metrics) => match never {},
        never = account.monitor_account(&session) => match never {},
        never = offers.monitor_offers(&session) => match never {},
        never = upgrade_warning::monitor_versions(client, &metrics) => match never {},
        never = prover.run_timers() => match never {},
        result = serve_metrics(metrics.build_registry(), config.metrics_address) => result,
    };
    observer.close_receipt_queue();
    timeout(EXIT_TIMEOUT, receipt_writer).await.context("the last receipts are not stored")??;
    result
}

/// Fails only if no directory is readable, because one lost disk must not stop the others.
async fn check_slot_directories(directories: Vec<PathBuf>) -> Result<()> {
    let check = spawn_blocking(move || {
        let results = directories.iter().map(|path| {
            let message = format!("cannot read the slot directory {}", path.display());
            fs::read_dir(path).map(drop).context(message)
        });
        results.reduce(Result::or).unwrap_or(Ok(()))
    });
    timeout(START_TIMEOUT, check).await.unwrap_or(Ok(Ok(())))?
}

fn raise_descriptor_limit() -> Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}
