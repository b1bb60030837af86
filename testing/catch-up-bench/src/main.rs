//! Generates a history with real proofs, then times a node process that catches up on it over sockets.

mod authors;
mod generator;
mod measurement;
mod peers;
mod scenario;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use proofledger_client::{Client, ClientConfig};
use proofledger_devnet::{Devnet, DevnetConfig};
use proofledger_node::{NodeArguments, NodeConfig};
use proofledger_types::{Stake, ValidatorId};

use crate::generator::open_history;
use crate::measurement::{Limits, Observer};
use crate::peers::Peers;
use crate::scenario::{ABSENT_VALIDATOR, SEED, Scenario};

/// The allocator of the `proofledger` binary, since it affects the node's speed and memory.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The limit of the node's log, and of the peers' log with `--prune-log`.
const MAX_LOG_BYTES: u64 = 1 << 30;

/// Times a node that catches up on generated history by replay, then by snapshot, and restarts.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    scenario: Scenario,
    #[command(flatten)]
    limits: Limits,
    /// Keep the generated history here, or reuse the one that an earlier run kept
    #[arg(long, value_name = "DIRECTORY")]
    history_dir: Option<PathBuf>,
    /// Emulated round trip between the node and its peers
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    /// Skip the replay of the whole history
    #[arg(long)]
    snapshot_only: bool,
    /// Keep only the last GiB of the peers' log
    #[arg(long, requires = "snapshot_only")]
    prune_log: bool,
    /// The `proofledger` binary to measure [default: the node code in this binary]
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    #[command(subcommand)]
    node_command: Option<NodeCommand>,
}

/// The commands with which this binary runs itself as the node.
#[derive(clap::Subcommand)]
enum NodeCommand {
    #[command(hide = true)]
    Init(NodeArguments),
    #[command(hide = true)]
    Node(NodeArguments),
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match arguments.node_command {
        Some(NodeCommand::Init(node)) => {
            proofledger_node::initialize(&NodeConfig::read_file(&node.config)?).map(drop)
        }
        Some(NodeCommand::Node(node)) => node.run(),
        None => run_benchmark(arguments),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let Arguments {
        scenario,
        limits,
        history_dir,
        round_trip_ms,
        snapshot_only,
        prune_log,
        executable,
        ..
    } = arguments;
    let started_at = Instant::now();
    let directory = tempfile::TempDir::with_prefix("proofledger-catch-up-")?;
    let files = scenario.build_files();
    let (registry, stakes) =
        (scenario.build_registry(&files), vec![Stake(1); scenario.validators.into()]);
    let mut config = DevnetConfig::new(
        directory.path(),
        executable.map_or_else(std::env::current_exe, Ok)?,
        SEED,
        scenario.build_parameters(),
        stakes,
    );
    config.node_settings.insert("snapshot_threshold_commits".into(), 1.into());
    config.node_settings.insert("max_log_bytes".into(), (MAX_LOG_BYTES as i64).into());
    let mut devnet = Devnet::create(config, &registry)?;
    let chain = devnet.chain().clone();

    let max_log_bytes = if prune_log { MAX_LOG_BYTES } else { u64::MAX };
    let history_directory = history_dir.unwrap_or(directory.path().join("history"));
    eprintln!("preparing {} rounds in {}", scenario.get_last_round(), history_directory.display());
    let (storage, history) =
        open_history(&history_directory, scenario, &chain, registry, files, max_log_bytes)?;
    println!(
        "history: {} blocks, {} submissions, {} challenges filed, {} slashes, {} MB, ready in {:.0?}",
        scenario.get_last_round().0 * history.last_blocks.len() as u64,
        history.submission_count,
        history.ledger.challenge_count,
        history.ledger.slash_count,
        storage.measure_used_bytes()? / 1_000_000,
        started_at.elapsed(),
    );

    let delay = Duration::from_millis(round_trip_ms);
    let peers =
        Arc::new(Peers { chain: chain.clone(), storage, delay, offers_snapshot: false.into() });
    let (outcome_sender, mut peer_outcomes) = tokio::sync::mpsc::unbounded_channel();
    for block in history
        .last_blocks
        .iter()
        .filter(|block| scenario.get_servers().contains(&block.author().0))
    {
        let (peers, block, sender) = (peers.clone(), block.clone(), outcome_sender.clone());
        std::thread::spawn(move || sender.send(peers.run_peer(block)));
    }
    let client = Client::new(chain, ClientConfig::default())?
        .with_validator(ValidatorId(ABSENT_VALIDATOR.0));
    let observer = Observer { client, expected: history, limits };
    tokio::select! {
        outcome = measure_catch_up(&observer, &peers, &mut devnet, snapshot_only) => outcome,
        Some(peer_failure) = peer_outcomes.recv() => peer_failure,
    }
}

async fn measure_catch_up(
    observer: &Observer,
    peers: &Peers,
    devnet: &mut Devnet,
    snapshot_only: bool,
) -> Result<()> {
    let node = devnet.get_validator(ValidatorId(ABSENT_VALIDATOR.0));
    if !snapshot_only {
        observer.measure_start("replay", node).await?;
        node.wipe_data()?;
    }
    peers.offers_snapshot.store(true, Ordering::Relaxed);
    observer.measure_start("snapshot", node).await?;
    let install_count =
        std::fs::read_to_string(node.get_log_file())?.matches("installing a snapshot").count();
    ensure!(install_count == 1, "the node installed {install_count} snapshots, expected 1");
    // An idle node syncs its log within a second, so the restart needs nothing from the peers.
    tokio::time::sleep(Duration::from_secs(1)).await;
    node.kill()?;
    observer.measure_start("restart", node).await
}
