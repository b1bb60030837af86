//! `proofledger provider`.

mod account;
mod index;
mod offers;
mod run;
mod scrub;
mod status;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use proofledger_types::ProviderId;

use crate::listing::ListOptions;
use crate::network::NetworkOptions;

/// Serve slot files as a storage provider, and query providers
#[derive(Subcommand)]
pub enum ProviderCommand {
    Run(run::RunArguments),
    Status(status::StatusArguments),
    Index(index::IndexArguments),
    Scrub(scrub::ScrubArguments),
    /// Find out for `run` which files hang
    #[command(hide = true)]
    Probe,
    /// List the slots that a provider owes in the open period
    #[command(after_help = "Example:\n  proofledger provider slots --provider 2 --due")]
    Slots {
        /// The provider's identifier
        #[arg(long)]
        provider: ProviderId,
        /// Only the slots without a counted proof
        #[arg(long)]
        due: bool,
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
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Run(arguments) => arguments.run().await,
            Self::Status(arguments) => arguments.run().await,
            Self::Index(arguments) => arguments.run().await,
            Self::Scrub(arguments) => arguments.run().await,
            Self::Probe => proofledger_provider::serve_probe(),
            Self::Slots { provider, due, list, network } => {
                list.print_list(
                    network.connect().await?.current_client.list_owed_slots(provider, due),
                )
                .await
            }
            Self::List { list, network } => {
                list.print_list(network.connect().await?.current_client.list_providers()).await
            }
        }
    }
}

fn print_failures(failures: &[(PathBuf, anyhow::Error)]) {
    for (path, error) in failures {
        print_diagnostic!("warning: skipped {}: {error:#}", path.display());
    }
}
