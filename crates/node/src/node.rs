//! Assembles a node and runs it.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use prometheus_client::metrics::counter::Counter;
use proofledger_api::{ApiContext, EmulatedOutage, Feeds};
use proofledger_migrate::VotedPeriodWriter;
use proofledger_storage::Storage;
use proofledger_transport::{Transport, TransportConfig};
use proofledger_types::{Chain, Registry, SecretSeed, ValidatorId, ValidatorKeys, files};
use proofledger_validator::{
    ArchiveCommand, Batching, Config, Evaluator, FatalError, MAX_PEER_MESSAGE_BYTES,
    PEER_PROTOCOL_VERSION, Sequencer, restore,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;
use tracing::{info, warn};

use crate::api_monitor::monitor_apis;
use crate::archive_queue::{ArchiveQueue, count_bytes};
use crate::committee_watch::{CommitteeWatch, load_own_address, load_side_files};
use crate::control::read_control;
use crate::handle::{Completion, SequencerHandle, Ticket};
use crate::initialization::{KeyMarker, get_validator_files};
use crate::kept_history::serve_kept_histories;
use crate::metrics::{build_registry, track_disk_usage};
use crate::peer_metrics::PeerMetrics;
use crate::sequencer_loop::SequencerLoop;
use crate::stale_disk::{DiskRecorder, correct_migration_advice};
use crate::supervisor::Supervisor;
use crate::watchdog::run_watchdog;
use crate::workers::{RoutedEffects, WorkerContext, record_vote};
use crate::{Extension, NodeArguments, NodeConfig};

/// The replay at start-up writes to the archive in groups of this many commands or bytes.
const REPLAY_ARCHIVE_GROUP_SIZE: usize = 64;
const REPLAY_ARCHIVE_GROUP_BYTES: usize = 8 << 20;
/// A hung disk must not prevent the exit.
const EXIT_SYNC_TIMEOUT: Duration = Duration::from_secs(10);

/// How a node has ended without an error.
pub(crate) enum Outcome {
    Stopped,
    /// A restart has abandoned its data, which the next process moves aside.
    Abandoned,
}

pub(crate) fn run<E: Extension>(
    config: &NodeConfig,
    &NodeArguments { control_stdin, observer: is_observer, .. }: &NodeArguments,
) -> anyhow::Result<Outcome> {
    let runtime = build_runtime(config)?;
    // The signal handlers precede the restore, which can take minutes.
    let supervisor = Supervisor::new()?;
    let mut hangups = runtime.block_on(async { signal(SignalKind::hangup()) })?;
    // Each provider may hold a connection.
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    rayon::ThreadPoolBuilder::new()
        .num_threads(config.verifier_thread_count.get())
        .thread_name(|_| "verifier".into())
        .build_global()?;

    let mut identity =
        Config { max_protocol_version: E::MAX_PROTOCOL_VERSION, ..load_identity(config)? };
    if is_observer {
        identity.keys = derive_observer_keys(config, &identity)?;
    } else {
        config.check_key_record_access()?;
    }
    let (chain, public_key) = (identity.chain.clone(), identity.keys.signing_key.public_key());
    let mut owner = find_directory_owner(config, &identity)?;
    let extension = Arc::new(E::new(&identity));
    let api_outage = EmulatedOutage::default();
    let first_links = control_stdin.then(|| read_control(&*extension, &api_outage)).transpose()?;
    let (storage, log_writer) =
        Storage::open(&config.data_directory, &chain, owner, config.max_log_bytes).or_else(
            |error| {
                correct_migration_advice(error, &chain, get_validator_files(config, &chain, owner))
            },
        )?;
    let feeds = Arc::new(Feeds::default());
    let (mut sequencer, evaluator) =
        restore_state(identity.clone(), load_registry(config, &chain)?, &storage, &feeds)?;
    let own_id = chain.find_validator_id(&public_key).unwrap_or(ValidatorId::NONE);
    // Only a handover names a validator that has joined. A crash can precede its sync, and a restart can
    // abandon it. The validator signs nothing without it, so the directory is again that of a candidate.
    if owner != ValidatorId::NONE && chain.find_member(owner).is_none() {
        owner = ValidatorId::NONE;
        storage.assign_owner(owner)?;
    }
    ensure!(
        owner == own_id || owner == ValidatorId::NONE,
        "{} belongs to validator {owner}, but the key in {} is not that validator's",
        config.data_directory.display(),
        config.key_file.display()
    );
    if is_observer {
        sequencer.mark_as_observer();
    }
    load_side_files(&storage, &chain, &feeds);
    load_own_address(config, &chain, &identity.keys)?;
    let files = get_validator_files(config, &chain, own_id);
    let applied_generation = files.read_generation()?;
    if let Err(error) = sequencer.require_generation(applied_generation) {
        storage.archive(vec![ArchiveCommand::Sync])?;
        storage.mark_abandoned(&[])?;
        warn!("{error}");
        return Ok(Outcome::Abandoned);
    }
    let disk = (&storage, evaluator.ledger().read().get_status().period);
    let recorder =
        DiskRecorder::check_directory(&mut sequencer, disk, (&chain, public_key), &files);
    let mut voted_period =
        VotedPeriodWriter::new(files.get_period_file(), identity.keys.signing_key.clone());
    // The replay has queued votes, whose record a crash may have prevented. Opening the log has synced it.
    let last_index = evaluator.ledger().read().get_status().checkpoint_index;
    if let Some((checkpoint, _)) = storage.history().read_checkpoint(last_index)? {
        record_vote(&mut voted_period, &evaluator, &checkpoint, false);
    }
    let lost_ranges = config.lost_history_ranges.iter().map(|&[first, last]| first..=last);
    sequencer.set_lost_history_ranges(lost_ranges.collect());
    sequencer.add_handovers(Duration::ZERO, &chain.genesis().handovers);
    extension.start_epoch(sequencer.epoch());
    let mut transport = bind_transport(config, &identity)?;
    let (handle, inbox) = SequencerHandle::new(transport.get_waker());

    if let Some(links) = first_links {
        transport.set_links(&links.unwrap_or_default());
        let (extension, handle, api_outage) =
            (extension.clone(), handle.clone(), api_outage.clone());
        supervisor.spawn_thread("control", move || {
            while let Some(links) = read_control(&*extension, &api_outage)? {
                handle.send_completion(Completion::Links(links));
            }
            Ok(())
        })?;
    }

    let api_context = ApiContext {
        chain: chain.clone(),
        public_key,
        admission: sequencer.admission().expect("a validator has keys").clone(),
        ledger: evaluator.ledger().clone(),
        history: storage.history().clone(),
        sequencing: extension.clone().wrap_sequencing(handle.clone()),
        feeds: feeds.clone(),
    };
    let sent_bytes = Counter::default();
    let mut metrics = build_registry(sent_bytes.clone(), storage.clone());
    let peer_metrics = PeerMetrics::register(&mut metrics);
    track_disk_usage(&mut metrics, &supervisor, storage.clone())?;
    let mut api =
        runtime.block_on(async { proofledger_api::Api::new(api_context, &config.api, metrics) });
    api.router = extension.clone().wrap_router(api.router);
    api.routes_submissions = E::WRAPS_SUBMISSIONS;
    api.emulated_outage = api_outage;
    let tls_reload_requests = api.tls_reload_requests.clone();
    let reload_requests = Arc::new(Notify::new());
    let watch = CommitteeWatch {
        config: config.clone(),
        chain: chain.clone(),
        keys: identity.keys.clone(),
        storage: storage.clone(),
        owner,
        feeds: feeds.clone(),
        sequencer: handle.clone(),
        reload_requests: reload_requests.clone(),
    };
    supervisor.spawn_thread("committee", move || watch.run())?;
    runtime.spawn(async move {
        while hangups.recv().await.is_some() {
            reload_requests.notify_one();
            tls_reload_requests.notify_one();
        }
    });
    supervisor.spawn_thread("watchdog", {
        let (handle, feeds) = (handle.clone(), feeds.clone());
        move || run_watchdog(&handle.heartbeats, &feeds)
    })?;

    // It has a thread of its own, so that a busy API neither delays nor fails its probes.
    supervisor.spawn_thread("api-monitor", {
        let (chain, handle) = (chain.clone(), handle.clone());
        let refusals = api.get_refused_provider_handshakes();
        move || {
            let report = |observation| handle.send_completion(Completion::Api(observation));
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(monitor_apis(chain.clone(), public_key, refusals.clone(), report));
            Ok(())
        }
    })?;

    if !is_observer {
        supervisor.spawn_thread("stamp", recorder.build_stamp_writer())?;
    }

    if storage.has_kept_history()? {
        let (storage, chain) = (storage.clone(), chain.clone());
        supervisor.spawn_thread("kept-history", move || serve_kept_histories(&storage, &chain))?;
    }

    supervisor.mark_started();
    let archive = Arc::new(ArchiveQueue::default());
    let context = WorkerContext {
        marker: KeyMarker::new(config, &chain, public_key),
        storage: storage.clone(),
        archive: archive.clone(),
        feeds: feeds.clone(),
        sequencer: handle.clone(),
    };
    let mut sequencer_loop = SequencerLoop {
        workers: context.spawn_workers(
            &supervisor,
            (log_writer, recorder),
            evaluator,
            voted_period,
            extension.clone(),
        )?,
        log_commands: Vec::new(),
        peer_metrics,
        serving_bytes: BTreeMap::new(),
        chain: chain.clone(),
        public_key,
        feeds,
        peers: Vec::new(),
        observer_keys: config.observer_keys.clone(),
        epoch: sequencer.epoch().clone(),
        sequencer,
        transport,
        inbox,
        handle,
        extension,
        sent_bytes,
    };
    supervisor.spawn_thread("sequencer", move || sequencer_loop.run())?;
    let result = runtime.block_on(serve_api(config, api, supervisor));
    if let Err(error) = &result
        && let Some(error @ FatalError::MissedRestart { handovers, .. }) = error.downcast_ref()
    {
        // The records of the replay may be their only copy.
        archive.sync_commands(EXIT_SYNC_TIMEOUT);
        let continued = chain.clone_at_genesis();
        continued.add_handovers(handovers)?;
        if continued.find_validator_id(&public_key).is_none() {
            storage.keep_signing_floor()?;
        }
        storage.mark_abandoned(handovers)?;
        // A controlling process must send the first line again, so it also starts the next process.
        if !control_stdin {
            warn!("{error}");
            return Ok(Outcome::Abandoned);
        }
    }
    // After a fork in the history, the next start must continue from the snapshot that revealed it.
    let deadline = Instant::now() + EXIT_SYNC_TIMEOUT;
    while storage.has_unsaved_snapshot() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    result?;
    if !archive.sync_commands(EXIT_SYNC_TIMEOUT) {
        warn!(timeout = ?EXIT_SYNC_TIMEOUT, "exiting before the history has been synced");
    }
    Ok(Outcome::Stopped)
}

pub(crate) fn load_identity(config: &NodeConfig) -> anyhow::Result<Config> {
    let chain = files::read_chain(&config.genesis_file).context("cannot use genesis_file")?;
    // The sequencer must store each handover of the file, and check it against the stored ones.
    let chain = Arc::new(chain.clone_at_genesis());
    let seed = files::read_key_file(&config.key_file).context("cannot use key_file")?;
    let keys = ValidatorKeys::from_seed(&seed);
    Ok(Config {
        chain,
        keys,
        leader_timeout: Duration::from_millis(config.leader_timeout_ms.get()),
        batching: Batching {
            receipt_target: Duration::from_millis(config.receipt_target_ms.into()),
            ..Batching::default()
        },
        snapshot_threshold_commits: config.snapshot_threshold_commits,
        max_protocol_version: proofledger_types::LATEST_PROTOCOL_VERSION,
    })
}

/// Returns the transport key of `identity` with signing keys that nobody can propose, so that the process
/// signs nothing even if a later committee lists its key file.
pub(crate) fn derive_observer_keys(
    config: &NodeConfig,
    identity: &Config,
) -> anyhow::Result<ValidatorKeys> {
    let (genesis, public_key) = (identity.chain.genesis(), identity.keys.signing_key.public_key());
    let joined = genesis.handovers.iter().flat_map(|handover| &handover.next_epoch.validators);
    let mut entries = genesis.validators.iter().chain(joined.map(|member| &member.entry));
    ensure!(
        entries.all(|entry| entry.public_key != public_key)
            && Storage::read_owner(&config.data_directory)? == ValidatorId::NONE,
        "--observer needs a key_file and a data_directory that are no validator's; create a key with `proofledger keygen`"
    );
    let transport_seed = identity.keys.transport_seed.clone();
    Ok(ValidatorKeys { transport_seed, ..ValidatorKeys::from_seed(&SecretSeed::generate()) })
}

/// Returns the owner that the data directory must have. A validator that is not in genesis learns its
/// identifier only from the handovers in that directory, so the caller checks the owner afterwards.
pub(crate) fn find_directory_owner(
    config: &NodeConfig,
    identity: &Config,
) -> anyhow::Result<ValidatorId> {
    let epoch = identity.chain.genesis_epoch();
    if let Some(index) = epoch.find_validator(&identity.keys.signing_key.public_key()) {
        return Ok(epoch.get_id(index));
    }
    let stored = Storage::read_owner(&config.data_directory)?;
    Ok(if epoch.roster().contains(stored) { ValidatorId::NONE } else { stored })
}

pub(crate) fn load_registry(config: &NodeConfig, chain: &Chain) -> anyhow::Result<Arc<Registry>> {
    let registry = files::read_registry(&config.registry_file, chain);
    Ok(Arc::new(registry.context("cannot use registry_file")?))
}

pub(crate) fn restore_state(
    identity: Config,
    registry: Arc<Registry>,
    storage: &Storage,
    feeds: &Feeds,
) -> anyhow::Result<(Sequencer<Ticket>, Evaluator)> {
    let started_at = Instant::now();
    info!(chain_id = %identity.chain.id(), "restoring the state from disk");
    let mut routed = RoutedEffects::default();
    let (sequencer, evaluator) = restore(identity, registry, storage, Duration::ZERO, |effect| {
        routed.route_effect(feeds, effect);
        if routed.archive_commands.len() >= REPLAY_ARCHIVE_GROUP_SIZE
            || count_bytes(&routed.archive_commands) >= REPLAY_ARCHIVE_GROUP_BYTES
        {
            storage.archive(take(&mut routed.archive_commands))?;
        }
        Ok(())
    })?;
    storage.archive(routed.archive_commands)?;
    storage.history().hide_records_after(evaluator.ledger().read().get_status().checkpoint_index);
    let (epoch, protocol_version) = (sequencer.epoch().index(), sequencer.epoch().config().version);
    let (commit_index, elapsed) = (evaluator.commit_state().index(), started_at.elapsed());
    info!(commit_index = commit_index.0, %epoch, protocol_version, ?elapsed, "restored the state");
    Ok((sequencer, evaluator))
}

fn bind_transport(config: &NodeConfig, identity: &Config) -> anyhow::Result<Transport> {
    let listen_address = config.peer_listen_address;
    Transport::bind(TransportConfig {
        chain: identity.chain.clone(),
        transport_seed: identity.keys.transport_seed.clone(),
        listen_address,
        protocol_version: PEER_PROTOCOL_VERSION,
        max_message_bytes: MAX_PEER_MESSAGE_BYTES,
    })
    .with_context(|| format!("cannot listen on peer_listen_address {listen_address}"))
}

fn build_runtime(config: &NodeConfig) -> std::io::Result<tokio::runtime::Runtime> {
    let thread_count = config.api_thread_count.get();
    let mut builder = match thread_count {
        1 => tokio::runtime::Builder::new_current_thread(),
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    // Connections and outcomes arrive from other threads. By default, a busy runtime would take only
    // one of those tasks for every 30 of its own.
    builder.global_queue_interval(2);
    builder.worker_threads(thread_count).thread_name("api").enable_all().build()
}

/// Serves until the supervisor ends the node. Consensus keeps running while open requests finish.
async fn serve_api(
    config: &NodeConfig,
    api: proofledger_api::Api,
    mut supervisor: Supervisor,
) -> anyhow::Result<()> {
    let address = config.api_listen_address;
    let listener = tokio::net::TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on api_listen_address {address}"))?;
    info!(%address, "serving the client API");
    let mut exit_result = Ok(());
    let shutdown = async {
        exit_result = supervisor.wait_for_exit().await;
        info!("shutting down");
    };
    proofledger_api::serve(listener, api, &config.api, shutdown).await?;
    exit_result
}
