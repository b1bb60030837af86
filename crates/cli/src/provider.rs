//! `proofledger provider`.

mod drain;
mod fetch;
mod index;
mod maintenance;
mod offers;
mod operations;
mod retrieval;
mod run;
mod scrub;
mod status;

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use proofledger_client::Client;
use proofledger_provider::DirectoryEntry;
use proofledger_types::ProviderId;
use proofledger_types::api::SlotInfo;

use crate::listing::ListOptions;
use crate::network::{NetworkOptions, run_async};
use crate::rows::read_unkeyed_contents;

/// Worker processes do the hashing, so a few threads suffice for the rest.
const RUNTIME_THREADS: usize = 4;
/// For name resolution.
const BLOCKING_THREADS: usize = 3;

/// Serve slot files as a storage provider, and query providers
#[derive(Subcommand)]
pub enum ProviderCommand {
    Run(run::RunArguments),
    Status(status::StatusArguments),
    Index(index::IndexArguments),
    Scrub(scrub::ScrubCommand),
    Drain(drain::DrainArguments),
    Fetch(fetch::FetchArguments),
    SetUrl(retrieval::SetUrlArguments),
    Release(operations::ReleaseArguments),
    Withdraw(operations::WithdrawArguments),
    Exit(operations::ExitArguments),
    Maintenance(maintenance::MaintenanceArguments),
    /// Start the disk workers of another `provider` command
    #[command(hide = true)]
    Workers,
    /// List the slots that a provider owes in the open period
    #[command(after_help = "Example:\n  proofledger provider slots --provider 2 --due")]
    Slots {
        /// The provider's identifier
        #[arg(long)]
        provider: ProviderId,
        /// Only the slots without a counted proof
        #[arg(long)]
        due: bool,
        /// Only the slots that need replacing, because they have an unkeyed commitment of this table,
        /// which `commitment` or `provider index --all` has printed
        #[arg(long, value_name = "FILE")]
        unkeyed: Option<PathBuf>,
        #[command(flatten)]
        list: ListOptions,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// List every provider with its proofs and collateral
    #[command(after_help = "Example:\n  proofledger provider list --csv > balances.csv")]
    List {
        #[command(flatten)]
        list: ListOptions,
        #[command(flatten)]
        network: NetworkOptions,
    },
}

impl ProviderCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Run(arguments) => run_disk_command(arguments.run()),
            Self::Status(arguments) => run_async(arguments.run()),
            Self::Index(arguments) => run_disk_command(arguments.run()),
            Self::Scrub(arguments) => run_disk_command(arguments.run()),
            Self::Drain(arguments) => run_disk_command(arguments.run()),
            Self::Fetch(arguments) => crate::retrieve::run_download_command(arguments.run()),
            Self::SetUrl(arguments) => run_async(arguments.run()),
            Self::Release(arguments) => run_async(arguments.run()),
            Self::Withdraw(arguments) => run_async(arguments.run()),
            Self::Exit(arguments) => run_async(arguments.run()),
            Self::Maintenance(arguments) => run_async(arguments.run()),
            Self::Workers => Ok(proofledger_provider::serve_workers()?),
            Self::Slots { provider, due, unkeyed, list, network } => run_async(async {
                let contents = unkeyed.as_deref().map(read_unkeyed_contents).transpose()?;
                let is_selected = |info: &SlotInfo| {
                    contents.as_ref().is_none_or(|contents| contents.contains(&info.content))
                };
                let list_slots = |client: &Client| client.list_owed_slots(provider, due);
                list.print_selected(&network.connect().await?, list_slots, list.cursor, is_selected)
                    .await
            }),
            Self::List { list, network } => {
                run_async(async { list.print_providers(&network.connect().await?).await })
            }
        }
    }
}

/// Starts every thread at once, because the disk workers may later take all of a task limit.
fn run_disk_command(command: impl Future<Output = Result<()>>) -> Result<()> {
    // Workers inherit this. With huge pages, each would keep 2 MiB instead of 0.5 MiB.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(RUNTIME_THREADS).thread_keep_alive(Duration::from_secs(u32::MAX.into()));
    builder.max_blocking_threads(BLOCKING_THREADS);
    let (runtime, barrier) =
        (builder.enable_all().build()?, Arc::new(Barrier::new(BLOCKING_THREADS)));
    for barrier in std::iter::repeat_n(barrier, BLOCKING_THREADS) {
        runtime.spawn_blocking(move || barrier.wait());
    }
    let result = runtime.block_on(command);
    // A name resolution must not delay the exit.
    runtime.shutdown_background();
    result
}

fn build_launcher_command() -> Command {
    // Unlike the path of the executable, this link survives an upgrade.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("proofledger").args(["provider", "workers"]);
    command
}

fn print_failures(failures: &[(DirectoryEntry, anyhow::Error)]) {
    for (entry, error) in failures {
        print_diagnostic!("warning: skipped {}: {error:#}", entry.name.display());
    }
}
