//! The storage provider's daemon.
//!
//! The SDK's confirming session decides what to send and to whom. This crate supplies evidence from
//! real files, stores receipts and reports to the operator. What is owed and what has counted comes
//! from certificates, never from local state or the wall clock, so a restart needs no recovery.

mod metrics;
mod observer;
mod receipts;
mod risk;
mod slot_files;
mod trees;

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use proofledger_client::{Client, SessionConfig};
use proofledger_types::{ProviderId, SigningKey};
use tokio::sync::mpsc;

use crate::metrics::Metrics;
use crate::observer::Observer;
use crate::receipts::ReceiptLog;
pub use crate::receipts::find_receipts;
use crate::slot_files::SlotFiles;
pub use crate::slot_files::get_slot_path;
pub use crate::trees::TreeCache;

/// Receipts that may wait for the disk. Further ones are dropped, so that proving continues.
const MAX_QUEUED_RECEIPTS: usize = 16_384;

pub struct AgentConfig {
    pub provider: ProviderId,
    pub key: SigningKey,
    /// Holds one file per slot, named by the slot's identifier.
    pub slot_directory: PathBuf,
    /// Holds receipts and cached Merkle trees.
    pub state_directory: PathBuf,
    /// The oldest receipts are deleted above this size.
    pub max_receipt_bytes: u64,
    /// Where to serve `GET /metrics`.
    pub metrics_address: Option<SocketAddr>,
}

/// Proves and answers challenges until `shutdown` completes.
pub async fn run_agent(
    client: &Client,
    config: AgentConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let AgentConfig { provider, key, slot_directory, state_directory, .. } = config;
    fs::read_dir(&slot_directory)
        .with_context(|| format!("cannot read the slot directory {}", slot_directory.display()))?;
    let _lock = lock_state_directory(&state_directory)
        .with_context(|| format!("cannot use the state directory {}", state_directory.display()))?;
    let parameters = client.chain().parameters();
    let trees = TreeCache::open(&state_directory)?;
    let files = Arc::new(SlotFiles::new(parameters, slot_directory, trees));
    let metrics = Metrics::default();

    let receipt_log = ReceiptLog::open(&state_directory, config.max_receipt_bytes)?;
    let (receipt_sender, receipt_receiver) = mpsc::channel(MAX_QUEUED_RECEIPTS);
    let lost_receipts = metrics.lost_receipts.clone();
    let receipt_writer = tokio::task::spawn_blocking(move || {
        receipt_log.write_receipts(receipt_receiver, &lost_receipts);
    });

    let observer = Arc::new(Observer::new(files.clone(), receipt_sender, metrics.clone()));
    let public_key = key.public_key();
    let session = client.start_session(SessionConfig::new(provider, key, files, observer.clone()));
    tracing::info!(%provider, chain_id = %client.chain().id(), "started");
    let result = tokio::select! {
        () = shutdown => Ok(()),
        () = observer.wait_for_key_rejection() => Err(anyhow!(
            "the validators reject the signatures of key {public_key}; \
             check that the key file belongs to provider {provider}"
        )),
        never = risk::monitor_session(&session, parameters, &metrics) => match never {},
        result = metrics.serve_requests(config.metrics_address) => result,
    };
    observer.close_receipt_queue();
    receipt_writer.await?;
    result
}

fn lock_state_directory(state_directory: &Path) -> Result<File> {
    fs::create_dir_all(state_directory)?;
    let file = File::create(state_directory.join("lock"))?;
    file.try_lock().context("another `provider run` is using it")?;
    Ok(file)
}
