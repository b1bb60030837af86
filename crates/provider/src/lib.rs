//! The storage provider's daemon.
//!
//! The SDK's confirming session decides what to send and to whom. This crate supplies evidence from
//! real files, stores receipts and reports to the operator. What is owed and what has counted comes
//! from certificates, never from local state or the wall clock, so a restart needs no recovery.

mod account;
mod catalog;
mod cleanup;
mod content_key;
mod directory;
mod disk;
mod file_index;
mod fingerprint;
mod indexer;
mod jobs;
mod log_limit;
mod metrics;
mod metrics_server;
mod observer;
mod offers;
mod outboard;
mod poll_timer;
mod prover;
mod receipts;
mod risk;
mod scrub;
mod slashes;
mod state_lock;
mod summary;
#[cfg(test)]
mod test_support;
mod trees;
mod upgrade_warning;
mod walk;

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
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::account::AccountMonitor;
pub use crate::directory::{DirectoryEntry, get_slot_path};
use crate::disk::Scheduler;
pub use crate::disk::serve_workers;
pub use crate::indexer::{FileSource, IndexReport, index_directories, link_slot_trees};
use crate::metrics::Metrics;
use crate::metrics_server::serve_metrics;
use crate::observer::{Observer, ReceiptQueues};
use crate::offers::OfferMonitor;
pub use crate::offers::OfferReasons;
use crate::prover::Prover;
pub use crate::receipts::find_receipts;
use crate::receipts::{CERTIFIED_RECEIPT_DIRECTORY, RECEIPT_DIRECTORY, ReceiptLog};
pub use crate::risk::{Funds, describe_collateral_risk, is_challenge_at_risk};
pub use crate::scrub::{FaultKind, ScrubReport, SlotFault, scrub_slots};
pub use crate::slashes::{SlashHistory, format_slots};
use crate::state_lock::lock_state_directory;
pub use crate::upgrade_warning::describe_unsupported_version;

/// A hung disk delays the start or the exit by at most this long.
const START_TIMEOUT: Duration = Duration::from_millis(500);
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// The advice for a thread or process that cannot start.
pub const TASK_LIMIT_HINT: &str = "check the task limit (TasksMax, pids.max or RLIMIT_NPROC)";

pub struct AgentConfig {
    pub provider: ProviderId,
    pub key: SigningKey,
    /// Searched recursively for the files of the slots.
    pub slot_directories: Vec<PathBuf>,
    /// Holds receipts, cached trees and the catalog of files.
    pub state_directory: PathBuf,
    /// The oldest receipts are deleted above this size.
    pub max_receipt_bytes: u64,
    /// The same for certified receipts.
    pub max_certified_receipt_bytes: u64,
    /// Where to serve `GET /metrics`.
    pub metrics_address: Option<SocketAddr>,
    /// Returns the command of a process that calls [`serve_workers`].
    pub build_launcher_command: fn() -> Command,
}

/// Proves and answers challenges until `shutdown` completes.
pub async fn run_agent(
    client: &Client,
    config: AgentConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let AgentConfig { provider, key, slot_directories, state_directory, .. } = config;
    let scheduler = Scheduler::start(config.build_launcher_command)?;
    check_slot_directories(slot_directories.clone()).await?;
    let (parameters, metrics) = (client.chain().latest_epoch().parameters(), Metrics::default());
    let (lock_directory, lock_metrics) = (state_directory.clone(), metrics.clone());
    let mut attempt = spawn_blocking(move || lock_state_directory(&lock_directory, &lock_metrics));
    let early_lock = timeout(START_TIMEOUT, &mut attempt).await.ok().transpose()?.transpose()?;
    let hold_lock = async {
        let _lock = if let Some(lock) = early_lock { lock } else { attempt.await?? };
        std::future::pending().await
    };
    let roots = slot_directories.iter().map(std::path::absolute).collect::<Result<_, _>>()?;
    let chain = client.chain().clone();
    let get_parameters = Box::new(move || chain.latest_epoch().parameters().clone());
    let prover = Prover::start(scheduler, roots, &state_directory, get_parameters, metrics.clone())
        .with_context(|| format!("cannot start a thread; {TASK_LIMIT_HINT}"))?;

    let open_log = |name, max_bytes| ReceiptLog::new(state_directory.join(name), max_bytes);
    let (plain, plain_writer) =
        open_log(RECEIPT_DIRECTORY, config.max_receipt_bytes).start_writer(&metrics);
    let (certified, certified_writer) =
        open_log(CERTIFIED_RECEIPT_DIRECTORY, config.max_certified_receipt_bytes)
            .start_writer(&metrics);
    let queues = ReceiptQueues { plain, certified };

    let observer = Arc::new(Observer::new(prover.clone(), queues, metrics.clone()));
    let account = AccountMonitor::new(client, provider, &state_directory, &observer, &metrics);
    let offers = OfferMonitor::new(client.chain().id(), &state_directory, &metrics);
    let public_key = key.public_key();
    let session =
        client.start_session(SessionConfig::new(provider, key, prover.clone(), observer.clone()));
    tracing::info!(%provider, chain_id = %client.chain().id(), "started");
    let result = tokio::select! {
        () = shutdown => Ok(()),
        result = hold_lock => result,
        () = observer.wait_for_key_rejection() => Err(anyhow!(
            "the validators reject the signatures of key {public_key}; \
             check that the key file belongs to provider {provider}"
        )),
        never = risk::monitor_session(&session, parameters, &metrics) => match never {},
        never = risk::monitor_chain(client, &metrics) => match never {},
        never = risk::monitor_validators(client, &metrics) => match never {},
        never = account.monitor_account(&session) => match never {},
        never = offers.monitor_offers(&session) => match never {},
        never = upgrade_warning::monitor_versions(client, &metrics) => match never {},
        never = prover.monitor_disks() => match never {},
        result = serve_metrics(metrics.build_registry(), config.metrics_address) => result,
    };
    observer.close_receipt_queues();
    let writers = futures::future::try_join(plain_writer, certified_writer);
    timeout(EXIT_TIMEOUT, writers).await.context("the last receipts are not stored")??;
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

/// Returns the limit that is then in effect.
fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}
