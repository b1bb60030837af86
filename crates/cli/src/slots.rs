//! `proofledger slots`.

use anyhow::Result;
use clap::{ArgGroup, Args};
use proofledger_client::Client;
use proofledger_types::api::{SlotInfo, UnownedSlot};
use serde::Serialize;

use crate::listing::{ListOptions, list_fields, report_next_cursor};
use crate::network::NetworkOptions;

/// List the slots that need a provider, now or soon
///
/// More than 1/3 of stake confirms the list. `proofledger market move --from-csv` offers its slots again
/// once the file has a column `provider`.
#[derive(Args)]
#[command(after_help = "Example:\n  proofledger slots --unowned --csv > unowned.csv")]
#[command(group = ArgGroup::new("selection").required(true).args(["unowned", "releasing"]))]
pub struct SlotsArguments {
    /// The slots that nobody owes in the open period, with the last provider, the reason and any offer
    #[arg(long)]
    unowned: bool,
    /// The slots whose provider has given notice, with the first period in which it no longer owes them
    #[arg(long)]
    releasing: bool,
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

#[derive(Serialize, derive_more::Deref)]
struct ReleasingSlot(SlotInfo);

list_fields!(ReleasingSlot: slot, customer;
    last_provider = |row: &Self| row.provider;
    release_period = |row: &Self| row.release_period;
    offered_provider = |row: &Self| row.offer.map(|offer| offer.provider);
    is_accepted = |row: &Self| row.offer.map(|offer| offer.is_accepted);
    size_bytes = |row: &Self| row.content.size_bytes;
    commitment = |row: &Self| row.content.commitment);

impl SlotsArguments {
    pub async fn run(self) -> Result<()> {
        let connection = self.network.connect().await?;
        if self.unowned {
            return self.list.print_list(&connection, Client::list_unowned_slots).await;
        }
        let build_rows = async |slots: Vec<_>| Ok(slots.into_iter().map(ReleasingSlot).collect());
        let (mut writer, create_pager) =
            (self.list.start_list(false), |client: &Client| client.list_releases(None));
        let next_cursor =
            writer.write_pages(&connection, create_pager, self.list.cursor, build_rows).await?;
        next_cursor.into_iter().for_each(report_next_cursor);
        Ok(())
    }
}
