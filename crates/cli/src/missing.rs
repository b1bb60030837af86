//! `proofledger missing`.

use anyhow::Result;
use clap::{ArgGroup, Args};
use proofledger_client::Client;
use proofledger_types::{MissedChallenge, Period, SlotId};
use serde::Serialize;

use crate::listing::{ListOptions, list_fields};
use crate::network::NetworkOptions;
use crate::periods::{PeriodOptions, fetch_opening_checkpoint};

/// List the missing proofs of some periods, or the missed challenges
///
/// With --period, the only column is the slot.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger missing --period 3 --csv > missing.csv
  proofledger missing --first-period 3 --last-period 9
  proofledger missing --challenges")]
#[command(group = ArgGroup::new("selection").required(true).multiple(true).args(["period", "first_period", "last_period", "challenges"]))]
pub struct MissingArguments {
    #[command(flatten)]
    periods: PeriodOptions,
    /// List the challenges whose response is certified as missing, instead of the proofs
    #[arg(long)]
    challenges: bool,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Serialize)]
struct MissingProof {
    slot: SlotId,
    period: Period,
}

list_fields!(MissingProof: slot, period);

impl MissingArguments {
    pub async fn run(self) -> Result<()> {
        let Self { periods, list, .. } = &self;
        let first_period = *periods.get_range()?.start();
        let (connection, mut writer) = (self.network.connect().await?, list.start_list(false));
        if self.challenges {
            let opening = fetch_opening_checkpoint(&connection, first_period).await;
            let cursor = opening.map_or(0, |opening| opening.challenge_count).max(list.cursor);
            let is_selected = |miss: &MissedChallenge| periods.contains(miss.period);
            return list
                .print_selected(&connection, Client::list_missed_challenges, cursor, is_selected)
                .await;
        }
        if let Some(period) = periods.get_single() {
            return list.print_list(&connection, |client| client.list_missing_slots(period)).await;
        }
        for period in periods.get_closed_range(&connection.fetch_head().await?)? {
            let cursor = if period == first_period { list.cursor } else { 0 };
            let add_period = async |slots: Vec<_>| {
                Ok(slots.into_iter().map(|slot| MissingProof { slot, period }).collect())
            };
            let create_pager = |client: &Client| client.list_missing_slots(period);
            if let Some(cursor) =
                writer.write_pages(&connection, create_pager, cursor, add_period).await?
            {
                print_diagnostic!(
                    "More rows follow: continue with --first-period {period} --cursor {cursor}"
                );
                break;
            }
        }
        Ok(())
    }
}
