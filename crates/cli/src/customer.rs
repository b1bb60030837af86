//! `proofledger history`, `proofledger challenges` and `proofledger quota`.

use anyhow::Result;
use clap::Subcommand;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::SlotHistoryEntry;
use proofledger_types::{CustomerId, Obligation, Period, SlotId};

use crate::connection::Connection;
use crate::explain::verify_slash;
use crate::listing::{ListOptions, report_next_cursor};
use crate::network::NetworkOptions;
use crate::output::print_json;
use crate::query::{QueryOptions, StateDocument, describe_deadline, print_state};

const CONCURRENT_REQUEST_COUNT: usize = 8;

#[derive(Subcommand)]
pub enum CustomerCommand {
    /// List a slot's verdict and slash in each period
    ///
    /// Certificates prove each verdict and slash, and that no period is omitted. The time is that
    /// of the deadline, and the provider is the one that missed the proof or was slashed.
    /// `proofledger explain` writes the offline evidence of one row.
    #[command(after_help = "Example:\n  proofledger history --slot 7 --csv > slot-7.csv")]
    History {
        /// The slot's identifier
        #[arg(long)]
        slot: SlotId,
        #[command(flatten)]
        list: ListOptions,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// List the challenges of a slot or a customer, with their verdicts
    ///
    /// Validators keep the last 67 million challenges; `missing --challenges` has every miss.
    /// The list is one validator's claim. `proofledger explain --challenge ID` verifies a row.
    #[command(
        after_help = "Example:\n  proofledger challenges --customer 0 --csv > challenges.csv"
    )]
    Challenges {
        /// Only the challenges against this slot
        #[arg(long)]
        slot: Option<SlotId>,
        /// Only the challenges of this customer
        #[arg(long)]
        customer: Option<CustomerId>,
        #[command(flatten)]
        list: ListOptions,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Show how many challenges a customer can still file in the open period
    #[command(after_help = "Example:\n  proofledger quota --customer 0")]
    Quota {
        /// The customer's identifier
        #[arg(long)]
        customer: CustomerId,
        #[command(flatten)]
        options: QueryOptions,
    },
}

impl CustomerCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::History { slot, list, network } => print_history(slot, list, network).await,
            Self::Challenges { slot, customer, list, network } => {
                let client = network.connect().await?.current_client;
                list.print_list(client.list_challenges(slot, customer)).await
            }
            Self::Quota { customer, options } => print_quota(customer, options).await,
        }
    }
}

async fn print_history(slot: SlotId, list: ListOptions, network: NetworkOptions) -> Result<()> {
    let connection = network.connect().await?;
    let client = &connection.client;
    let open_period = connection.get_latest_certificate().await?.checkpoint.period;
    let cursor = list.cursor.min(open_period.into()) as Period;
    let start = find_first_period(client, slot, cursor, open_period).await?;
    if start == open_period {
        // Fails for a slot that does not exist.
        connection.current_client.get_slot(slot).await?;
    }
    let end = start + list.get_row_limit(false).min((open_period - start) as usize) as Period;
    let mut entries = stream::iter(start..end)
        .map(|period| fetch_entry(client, slot, period))
        .buffered(CONCURRENT_REQUEST_COUNT);
    // No header precedes an error, so that a failed export does not look like an empty one.
    let mut next_entry = entries.try_next().await?;
    let mut writer = list.start_list::<SlotHistoryEntry>()?;
    while let Some(entry) = next_entry {
        writer.write_items(&[entry])?;
        next_entry = entries.try_next().await?;
    }
    if end < open_period {
        report_next_cursor(end.into());
    }
    Ok(())
}

/// Returns the first of the closed periods `start..end` in which `slot` existed, or else `end`.
async fn find_first_period(
    client: &Client,
    slot: SlotId,
    mut start: Period,
    mut end: Period,
) -> Result<Period> {
    while start < end {
        let period = start.midpoint(end);
        let checkpoint = client.get_period_certificate(period).await?.checkpoint;
        match checkpoint.find_chunk_index(Obligation::Proof { slot, period }) {
            Some(_) => end = period,
            None => start = period + 1,
        }
    }
    Ok(start)
}

async fn fetch_entry(client: &Client, slot: SlotId, period: Period) -> Result<SlotHistoryEntry> {
    let mut info = client.get_verdict(Obligation::Proof { slot, period }).await?;
    verify_slash(client, &mut info).await?;
    Ok(SlotHistoryEntry::new(period, &info.proof, info.slash))
}

async fn print_quota(customer: CustomerId, options: QueryOptions) -> Result<()> {
    let Connection { current_client, status, stale_reason, .. } = options.network.connect().await?;
    let account = current_client.get_customer(customer).await?;
    if options.json {
        return print_json(&StateDocument { state: &account, stale_reason });
    }
    print_state(
        stale_reason,
        &[
            ("customer", customer.to_string()),
            ("period", account.period.to_string()),
            ("quota per period", account.challenge_quota.to_string()),
            ("challenges filed", account.filed_count.to_string()),
            ("challenges left", account.remaining_count.to_string()),
            ("renewal", describe_deadline(&status)),
        ],
    )
}
