//! `proofledger slots`.

use anyhow::Result;
use clap::Args;
use proofledger_client::Client;
use proofledger_types::api::UnownedSlot;

use crate::listing::{ListOptions, list_fields};
use crate::network::NetworkOptions;

/// List the slots that need a provider
///
/// More than 1/3 of stake confirms the list. `proofledger market move --from-csv` offers its slots again
/// once the file has a column `provider`.
#[derive(Args)]
#[command(after_help = "Example:\n  proofledger slots --unowned --csv > unowned.csv")]
pub struct SlotsArguments {
    /// The slots that nobody owes in the open period, with the last provider, the reason and any offer
    #[arg(long, required = true)]
    unowned: bool,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

list_fields!(UnownedSlot: slot, customer, last_provider, since_period, reason;
    offered_provider = |row: &Self| row.offer.map(|offer| offer.provider);
    is_accepted = |row: &Self| row.offer.map(|offer| offer.is_accepted);
    size_bytes = |row: &Self| row.content.size_bytes;
    commitment = |row: &Self| row.content.commitment);

impl SlotsArguments {
    pub async fn run(self) -> Result<()> {
        self.list.print_list(&self.network.connect().await?, Client::list_unowned_slots).await
    }
}
