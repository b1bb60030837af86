//! `proofledger history export`, `verify` and `import`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use proofledger_client::Client;
use proofledger_node::{HistoryArchive, NodeConfig};
use proofledger_types::{Certificate, Checkpoint, CheckpointIndex};

use crate::connection::{Connection, warn_stale};
use crate::network::{NetworkOptions, listen_for_shutdown};

/// Each poll asks every validator, and syncs the archive.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Subcommand)]
pub enum ArchiveSubcommand {
    /// Copy every certified verdict, slash and event to a directory, or update that copy
    ///
    /// Each record is verified before it is stored. An interrupted export continues where it stopped.
    #[command(after_help = "Example:\n  proofledger history export --output archive --follow")]
    Export {
        /// The directory of the archive
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
        /// Keep running, and add new checkpoints every 5 s
        #[arg(long)]
        follow: bool,
        /// Start a new archive at this checkpoint, because the validators have lost an earlier one
        #[arg(long, value_name = "INDEX", value_parser = clap::value_parser!(u64).range(1..))]
        first_checkpoint: Option<u64>,
    },
    /// Check every record of an archive against genesis, offline
    #[command(after_help = "Example:\n  proofledger history verify archive")]
    Verify {
        /// The output of `history export`
        directory: PathBuf,
    },
    /// Add the verdicts that a stopped validator lacks from an archive
    ///
    /// It accepts only the records below a checkpoint that the validator trusts. So start a node with an
    /// empty directory until it has installed a snapshot, and export through that snapshot.
    #[command(after_help = "Example:\n  proofledger history import archive --config node.toml")]
    Import {
        /// The output of `history export`
        directory: PathBuf,
        /// The node configuration file
        #[arg(long, value_name = "FILE", default_value = "node.toml")]
        config: PathBuf,
    },
}

impl ArchiveSubcommand {
    pub async fn run(self, network: &NetworkOptions) -> Result<()> {
        match self {
            Self::Export { output, follow, first_checkpoint } => {
                let shutdown = listen_for_shutdown()?;
                tokio::select! {
                    result = export_records(network, &output, follow, first_checkpoint) => result,
                    () = shutdown => {
                        ensure!(follow, "the export was interrupted; run it again to continue");
                        Ok(())
                    }
                }
            }
            Self::Verify { directory } => {
                let chain = network.genesis.read_chain()?;
                let archive = HistoryArchive::open(&directory)?;
                let (first_index, last) =
                    (archive.read_first_index()?, archive.verify_records(&chain)?);
                print_diagnostic!("Verified the checkpoints {first_index} to {}.", last.index);
                Ok(())
            }
            Self::Import { directory, config } => {
                let config = NodeConfig::read_file(&config)?;
                let (archive, is_damaged) =
                    HistoryArchive::open_intact_records(&directory, &config.data_directory)?;
                if is_damaged {
                    print_diagnostic!(
                        "warning: {} is damaged or incomplete, so only its intact records are used",
                        directory.display()
                    );
                }
                let (count, errors) = archive.import_records(&config)?;
                print_diagnostic!("Imported {count} checkpoints.");
                let context = format!("gaps that remain: {}; the first", errors.len());
                errors.into_iter().next().map_or(Ok(()), |error| Err(error.context(context)))
            }
        }
    }
}

/// The network has not supplied the next records, so a later attempt can succeed.
#[derive(Debug, thiserror::Error)]
#[error("cannot fetch the history")]
struct FetchFailure;

async fn export_records(
    network: &NetworkOptions,
    directory: &Path,
    follow: bool,
    first_index: Option<u64>,
) -> Result<()> {
    let client = network.create_checked_client().await?;
    let (archive, damaged_path) = HistoryArchive::create(directory)?;
    first_index.map(|index| archive.set_first_index(CheckpointIndex(index))).transpose()?;
    let (mut last, mut was_stale) = (archive.find_last_checkpoint()?, false);
    if let Some(path) = damaged_path {
        print_diagnostic!(
            "warning: the archive was damaged, so the checkpoints after {} are fetched again. The \
             damaged file is kept as {}",
            get_index(&last),
            path.display()
        );
    }
    loop {
        let result = async {
            let connection = network.open_connection(&client);
            let connection = connection.await.context(FetchFailure)?;
            append_new_records(&connection, &archive, &mut last).await?;
            anyhow::Ok(connection.stale_reason)
        };
        let stale_reason = match result.await {
            Err(error) if follow && error.is::<FetchFailure>() => Some(format!("{error:#}")),
            result => result?,
        };
        stale_reason.iter().filter(|_| !was_stale).for_each(|reason| warn_stale(reason));
        was_stale = stale_reason.is_some();
        if !follow {
            print_diagnostic!("The archive has the checkpoints through {}.", get_index(&last));
            return Ok(());
        }
        tokio::time::sleep(FOLLOW_INTERVAL).await;
    }
}

fn get_index(checkpoint: &Option<Checkpoint>) -> CheckpointIndex {
    checkpoint.as_ref().map(|checkpoint| checkpoint.index).unwrap_or_default()
}

/// Continues after `last`, which it updates, through the newest certified checkpoint.
async fn append_new_records(
    connection: &Connection,
    archive: &HistoryArchive,
    last: &mut Option<Checkpoint>,
) -> Result<()> {
    let describe_fork = |index: CheckpointIndex| {
        format!(
            "checkpoint {index} of the archive is of another chain, or a recovery has abandoned it. \
             Keep this archive as evidence, and export to a new directory"
        )
    };
    let head = connection.fetch_head().await.context(FetchFailure)?;
    let stored_head = archive.read_checkpoint(head.index)?;
    ensure!(stored_head.is_none_or(|stored| stored == head), describe_fork(head.index));
    let max_distance =
        connection.client.chain().latest_epoch().limits().backfill_checkpoints as u64;
    // The archive must end with a certificate, which can be that of a later checkpoint than `head`.
    let first_index = archive.read_first_index()?;
    ensure!(
        first_index <= head.index + 1,
        "--first-checkpoint is {first_index}, but the newest certified checkpoint is {}",
        head.index
    );
    let get_index = |last: &Option<Checkpoint>| get_index(last).max(first_index - 1);
    let (mut end_index, mut certified_index) = (head.index, get_index(last));
    let mut covering: Option<Certificate> = None;
    while get_index(last) < end_index {
        let first = get_index(last) + 1;
        let fetch = async |client: Client| Ok(client.get_records(first).await?);
        let entries = connection.fetch_verified(fetch).await.with_context(|| {
            format!("checkpoint {first} is unavailable; if it is lost, start a new archive with --first-checkpoint")
        });
        let mut entries = entries.context(FetchFailure)?;
        let previous_digest = entries[0].0.checkpoint.previous_digest;
        let is_linked = last.as_ref().is_none_or(|last| last.compute_digest() == previous_digest);
        ensure!(is_linked, describe_fork(first - 1));
        // A validator can omit any certificate from its records.
        for (record, certificate) in &mut entries {
            let (checkpoint, index) = (&record.checkpoint, record.checkpoint.index);
            let is_needed = index == head.index
                || index - certified_index > max_distance
                || checkpoint.closed_period.is_some()
                || checkpoint.get_next_epoch_digest().is_some();
            if is_needed && index <= end_index && certificate.is_none() && covering.is_none() {
                let fetch = async |client: Client| Ok(client.get_certificate(index).await?);
                let certified = connection.fetch_verified(fetch).await.context(FetchFailure)?;
                end_index = end_index.max(certified.certificate.index);
                covering = Some(certified.certificate);
            }
            if let Some(fetched) = covering.take_if(|fetched| fetched.index == index) {
                ensure!(fetched.digest == checkpoint.compute_digest(), describe_fork(index));
                *certificate = Some(fetched);
            }
            if certificate.is_some() {
                certified_index = index;
            }
        }
        entries.retain(|(record, _)| record.checkpoint.index <= end_index.max(certified_index));
        archive.append_records(connection.client.chain(), &entries)?;
        *last = entries.pop().map(|(record, _)| record.checkpoint);
    }
    Ok(())
}
