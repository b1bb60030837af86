//! The storage provider's daemon.
//!
//! The SDK's confirming session decides what to send and to whom. This crate supplies evidence from
//! real files, stores receipts and reports to the operator. What is owed and what has counted comes
//! from certificates, never from local state or the wall clock, so a restart needs no recovery.

mod acceptance;
mod account;
mod catalog;
mod cleanup;
mod committee_file;
mod content_key;
mod directory;
mod disk;
mod drain;
mod file_index;
mod fingerprint;
mod indexer;
mod jobs;
mod log_limit;
mod metrics;
mod metrics_server;
mod needs;
mod observer;
mod offers;
mod outboard;
mod poll_timer;
mod protection;
mod prover;
mod receipts;
mod retrieval;
mod risk;
mod scrub;
mod slashes;
mod state_directory;
mod state_file;
mod summary;
#[cfg(test)]
mod test_support;
mod trees;
mod tuple_budget;
mod upgrade_warning;
mod walk;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{PathBuf, absolute};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::{join_all, maybe_done, try_join};
use proofledger_client::{Client, ProviderSession, SessionConfig};
use proofledger_query::Connection;
use proofledger_types::{ListedKey, OwedSlot, ProviderId, PublicKey, Round, SigningKey};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::time::timeout;

use crate::acceptance::AcceptanceGate;
pub use crate::acceptance::SlotLimits;
use crate::account::{ACCOUNT_FILE_NAME, AccountMonitor};
use crate::cleanup::Cleanup;
use crate::committee_file::{COMMITTEE_FILE_NAME, keep_committee};
pub use crate::directory::{DirectoryEntry, get_slot_path};
pub use crate::disk::serve_workers;
use crate::disk::{Class, Demand, Scheduler};
pub use crate::indexer::{
    FileSource, IndexReport, compute_tuple_contents, index_directories, link_slot_trees,
};
use crate::jobs::OpenDirectory;
use crate::metrics::Metrics;
use crate::metrics_server::serve_metrics;
pub use crate::needs::ProviderNeeds;
use crate::observer::{Observer, ReceiptQueues};
pub use crate::offers::OfferReasons;
use crate::offers::{OFFERS_FILE_NAME, OfferMonitor};
use crate::poll_timer::create_report_backoff;
use crate::prover::Prover;
pub use crate::receipts::find_receipts;
use crate::receipts::{CERTIFIED_RECEIPT_DIRECTORY, RECEIPT_DIRECTORY, start_receipt_writer};
use crate::retrieval::serve_retrievals;
pub use crate::retrieval::{DEFAULT_RETRIEVAL_BYTES_PER_SECOND, RetrievalConfig};
pub use crate::risk::{Funds, describe_collateral_risk, is_challenge_at_risk};
pub use crate::scrub::{FaultKind, ScrubReport, SlotFault, scrub_slots};
pub use crate::slashes::{SlashHistory, format_slots};
use crate::state_directory::{StateDirectory, StateLock};
use crate::state_file::StateFile;
pub use crate::tuple_budget::read_cache_budget_bytes;
pub use crate::upgrade_warning::describe_unsupported_version;

/// A hung disk delays the start or the exit by at most this long.
const START_TIMEOUT: Duration = Duration::from_millis(500);
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const PREPARATION_DELAY: Duration = Duration::from_secs(2);
const KEY_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The advice for a thread or process that cannot start.
pub const TASK_LIMIT_HINT: &str = "check the task limit (TasksMax, pids.max or RLIMIT_NPROC)";

pub struct AgentConfig {
    pub provider: ProviderId,
    pub key: SigningKey,
    /// See [`SessionConfig::next_key`].
    pub next_key: Option<SigningKey>,
    /// Searched recursively for the files of the slots.
    pub slot_directories: Vec<PathBuf>,
    /// Holds receipts, cached trees and the catalog of files.
    pub state_directory: PathBuf,
    /// They apply to offers only.
    pub slot_limits: SlotLimits,
    /// The oldest receipts are deleted above this size.
    pub max_receipt_bytes: u64,
    /// The same for certified receipts.
    pub max_certified_receipt_bytes: u64,
    /// See [`SessionConfig::spread_proofs`].
    pub spread_proofs: bool,
    /// Where to serve `GET /metrics`.
    pub metrics_address: Option<SocketAddr>,
    /// Where and how to serve downloads.
    pub retrieval: Option<RetrievalConfig>,
    /// Returns the command of a process that calls [`serve_workers`].
    pub build_launcher_command: fn() -> Command,
}

/// Proves and answers challenges until `shutdown` completes.
pub async fn run_agent(
    client: &Client,
    config: AgentConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let AgentConfig { provider, key, next_key, slot_directories, state_directory, .. } = config;
    let (parameters, metrics) = (client.chain().latest_epoch().parameters(), Metrics::default());
    let roots: Vec<_> = slot_directories.iter().map(absolute).collect::<Result<_, _>>()?;
    let scheduler = Scheduler::start(config.build_launcher_command, &roots)?;
    let state_directory = StateDirectory::new(&scheduler, &absolute(state_directory)?);
    let chain = client.chain().clone();
    let get_parameters = Box::new(move || chain.latest_epoch().parameters().clone());
    // Its thread starts before any worker, because the workers may take all of a task limit.
    let prover = Prover::start(
        scheduler.clone(),
        roots.clone(),
        state_directory.clone(),
        get_parameters,
        metrics.clone(),
    )
    .with_context(|| format!("cannot start a thread; {TASK_LIMIT_HINT}"))?;

    let lock = StateLock::new(&state_directory, &metrics);
    let mut checks = Box::pin(maybe_done(async {
        let check = check_slot_directories(&scheduler, &roots);
        try_join(check, lock.acquire_lock()).await.map(|((), holder)| holder)
    }));
    // A check that hangs continues beside the proofs.
    while timeout(START_TIMEOUT, checks.as_mut()).await.is_err() && lock.take_contention() {}
    let early_holder = checks.as_mut().take_output().transpose()?;
    let hold_lock = async {
        let holder = match early_holder {
            Some(holder) => holder,
            None => {
                checks.as_mut().await;
                checks.as_mut().take_output().expect("the checks are done")?
            }
        };
        lock.hold_lock(holder).await
    };

    let (plain, plain_writer) = start_receipt_writer(
        &scheduler,
        (&state_directory, RECEIPT_DIRECTORY),
        &roots,
        config.max_receipt_bytes,
        &metrics,
    );
    let (certified, certified_writer) = start_receipt_writer(
        &scheduler,
        (&state_directory, CERTIFIED_RECEIPT_DIRECTORY),
        &roots,
        config.max_certified_receipt_bytes,
        &metrics,
    );
    let queues = ReceiptQueues { plain, certified };

    let observer = Arc::new(Observer::new(prover.clone(), queues, metrics.clone()));
    let open_file = |name| StateFile::new(&state_directory, name, &metrics);
    let account =
        AccountMonitor::new(client, provider, open_file(ACCOUNT_FILE_NAME), &observer, &metrics);
    let offers = OfferMonitor::new(client.chain().id(), open_file(OFFERS_FILE_NAME), &metrics);
    let cleanup = Cleanup {
        scheduler: &scheduler,
        state_directory: &state_directory,
        slot_directories: &roots,
    };
    let (public_key, periods) = (key.public_key(), observer.watch_periods());
    let next_public_key = next_key.as_ref().map(SigningKey::public_key);
    let signer =
        (client, provider, Vec::from_iter([key.clone()].into_iter().chain(next_key.clone())));
    let (gate, acceptances) = AcceptanceGate::new(config.slot_limits, prover.clone());
    let session = client.start_session(SessionConfig {
        next_key,
        spread_proofs: config.spread_proofs,
        ..SessionConfig::new(provider, key, gate.clone(), observer.clone())
    });
    tracing::info!(%provider, chain_id = %client.chain().id(), "started");
    let prepare_slots = async {
        let mut periods = observer.watch_periods();
        // The session also learns its offers meanwhile, and the first proofs go first.
        let _ = periods.wait_for(|period| period.is_some()).await;
        tokio::time::sleep(PREPARATION_DELAY).await;
        let mut slots = Vec::from_iter(periods.borrow().iter().flat_map(|(_, owed)| owed.to_vec()));
        let accepted =
            session.list_offers().into_iter().map(|it| it.offer).filter(|it| it.is_accepted);
        slots.extend(accepted.map(|offer| OwedSlot { slot: offer.slot, content: offer.content }));
        prover.prepare_slots(client.chain().latest_epoch(), slots).await;
        std::future::pending().await
    };
    let result = tokio::select! {
        () = prepare_slots => Ok(()),
        () = close_session(&session, shutdown) => Ok(()),
        result = hold_lock => result,
        registered_key = wait_for_other_key(client, &observer, provider, public_key, next_public_key) => Err(anyhow!(
            "provider {provider} has key {registered_key}, not {public_key}; \
             check that the key file belongs to provider {provider}, and has not been rotated"
        )),
        never = cleanup.run_each_period(periods, (client, provider, &session), &prover, &metrics) => {
            match never {}
        }
        never = risk::monitor_session(&session, parameters, &metrics) => match never {},
        never = keep_committee(client, open_file(COMMITTEE_FILE_NAME)) => match never {},
        never = risk::monitor_chain(client, &metrics) => match never {},
        never = risk::monitor_validators(client, &metrics) => match never {},
        never = account.monitor_account(&session) => match never {},
        never = gate.review_offers(acceptances, observer.watch_periods(), &session, client.chain()) => {
            match never {}
        }
        never = offers.monitor_offers(&session, &gate) => match never {},
        never = upgrade_warning::monitor_migration(client) => match never {},
        never = upgrade_warning::monitor_versions(client, &metrics) => match never {},
        never = prover.monitor_disks() => match never {},
        result = serve_retrievals(config.retrieval, signer, &prover, observer.watch_periods(), &metrics) => result,
        result = serve_metrics(metrics.build_registry(), config.metrics_address) => result,
    };
    observer.close_receipt_queues();
    let writers = timeout(EXIT_TIMEOUT, try_join(plain_writer, certified_writer)).await;
    result?;
    Ok(writers.context("the last receipts are not stored")?.map(drop)?)
}

/// Completes once `shutdown` has, and the proofs that the session has deferred are sent.
async fn close_session(session: &ProviderSession, shutdown: impl Future<Output = ()>) {
    shutdown.await;
    tracing::info!("stopping, after any proofs that were deferred");
    if !session.close().await {
        tracing::warn!(
            "proofs of the open period are unconfirmed; restart the daemon before its deadline"
        );
    }
}

/// Fails only if every directory fails, because one lost or hung disk must not stop the others.
async fn check_slot_directories(scheduler: &Arc<Scheduler>, directories: &[PathBuf]) -> Result<()> {
    let check_directory = async |path: &PathBuf| {
        let demand = Demand::new(Class::Background, Round(0)).with_min_timeout(START_TIMEOUT);
        let root = path.as_path().into();
        match scheduler.acquire_worker(&root, demand).await.call(&root, &OpenDirectory).await {
            Err(error) if error.kind() == ErrorKind::TimedOut => Ok(()),
            result => result.context(format!("cannot read the slot directory {}", path.display())),
        }
    };
    let results = join_all(directories.iter().map(check_directory)).await;
    results.into_iter().reduce(Result::or).unwrap_or(Ok(()))
}

/// Completes if, after a read barrier, more than 1/3 of stake reports a key for `provider` that is neither `own_key` nor,
/// after a rotation, `next_key`. A status can predate a rotation, so a mismatch there only repeats this check.
async fn wait_for_other_key(
    client: &Client,
    observer: &Observer,
    provider: ProviderId,
    own_key: PublicKey,
    next_key: Option<PublicKey>,
) -> PublicKey {
    let mut backoff = create_report_backoff(KEY_RETRY_DELAY);
    let is_own = |key: ListedKey| {
        key.public_key == own_key || Some(key.public_key) == next_key && key.key_index > 0
    };
    loop {
        let fetch_key =
            async |client: Client| Ok(client.get_provider(provider).await?.get_current_key());
        // Only a difference needs the confirmation, which takes a connection to every validator.
        let result = match fetch_key(client.with_limited_failover()).await {
            Ok(key) if !is_own(key) => match Connection::try_open_current(client, None).await {
                Ok(connection) => connection.fetch_agreed(fetch_key).await,
                Err(error) => Err(error),
            },
            result => result,
        };
        match result {
            Ok(key) if is_own(key) => observer.wait_for_key_mismatch().await,
            Ok(key) => return key.public_key,
            Err(_) => tokio::time::sleep(backoff.take_delay()).await,
        }
    }
}

/// Returns the limit that is then in effect.
fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}
