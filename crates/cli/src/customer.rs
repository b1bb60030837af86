//! `proofledger history`, `proofledger challenges` and `proofledger quota`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::{SlotHistoryEntry, VerdictInfo};
use proofledger_types::{Checkpoint, CustomerId, Obligation, Period, Slash, SlotId};

use crate::connection::Connection;
use crate::explain::verify_slash;
use crate::listing::{ListOptions, report_next_cursor};
use crate::network::NetworkOptions;
use crate::output::print_json;
use crate::query::{QueryOptions, StateDocument, describe_deadline, print_state};
use crate::slashes::wait_for_period;

const CONCURRENT_REQUEST_COUNT: usize = 32;
/// The most periods in a page of `GET /v1/slots/{slot}/history`.
const PAGE_PERIOD_COUNT: Period = 256;

#[derive(Subcommand)]
pub enum CustomerCommand {
    /// List a slot's verdict and slash in each period
    ///
    /// Certificates prove each verdict and slash, and that no period is omitted. More than 1/3 of
    /// stake confirms that a period has no slash. The time is that of the deadline, and the
    /// provider is the one that missed the proof or was slashed.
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
    /// `proofledger explain --challenge ID` verifies a row against a certificate.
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
                let connection = network.connect().await?;
                list.print_list(&connection, |client| client.list_challenges(slot, customer)).await
            }
            Self::Quota { customer, options } => print_quota(customer, options).await,
        }
    }
}

async fn print_history(slot: SlotId, list: ListOptions, network: NetworkOptions) -> Result<()> {
    let mut connection = network.connect().await?;
    let open_period = connection.fetch_head().await?.period;
    let cursor = list.cursor.min(open_period.into()) as Period;
    let start = find_first_period(&connection, slot, cursor, open_period).await?;
    let end = start + list.get_row_limit(false).min((open_period - start) as usize) as Period;
    if start == open_period {
        // Fails for a slot that does not exist.
        connection.fetch_confirmed(async |client| Ok(client.get_slot(slot).await?.slot)).await?;
    } else {
        wait_for_period(&mut connection, end - 1).await?;
    }
    let connection = &connection;
    let pages = stream::iter((start..end).step_by(PAGE_PERIOD_COUNT as usize)).then(|first| {
        fetch_slashes(connection, slot, first..end.min(first.saturating_add(PAGE_PERIOD_COUNT)))
    });
    let entries = pages
        .map_ok(|page| stream::iter(page).map(anyhow::Ok))
        .try_flatten()
        .map_ok(|(period, slash)| fetch_entry(connection, slot, period, slash))
        .try_buffered(CONCURRENT_REQUEST_COUNT);
    let mut entries = std::pin::pin!(entries);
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
    connection: &Connection,
    slot: SlotId,
    mut start: Period,
    mut end: Period,
) -> Result<Period> {
    while start < end {
        let period = start.midpoint(end);
        let checkpoint = fetch_closing_checkpoint(connection, period).await?;
        match checkpoint.find_chunk_index(Obligation::Proof { slot, period }) {
            Some(_) => end = period,
            None => start = period + 1,
        }
    }
    Ok(start)
}

/// `period` must be closed.
pub async fn fetch_closing_checkpoint(
    connection: &Connection,
    period: Period,
) -> Result<Checkpoint> {
    let fetch = async |client: Client| Ok(client.get_period_certificate(period).await?.checkpoint);
    connection.fetch_verified(fetch).await
}

/// Returns each of `periods` with the slash of `slot`. No certificate proves that there is none.
async fn fetch_slashes(
    connection: &Connection,
    slot: SlotId,
    periods: std::ops::Range<Period>,
) -> Result<Vec<(Period, Option<Slash>)>> {
    let fetch = async |client: Client| {
        let pager = client.list_slot_history(slot).with_cursor(periods.start.into());
        let entries = pager.with_limit(periods.len()).fetch_page().await?.items;
        let is_complete = entries.iter().map(|entry| entry.period).eq(periods.clone());
        ensure!(is_complete, "a validator's history of slot {slot} omits periods of {periods:?}");
        Ok(entries.into_iter().map(|entry| (entry.period, entry.slash)).collect())
    };
    connection.fetch_confirmed(fetch).await
}

async fn fetch_entry(
    connection: &Connection,
    slot: SlotId,
    period: Period,
    slash: Option<Slash>,
) -> Result<SlotHistoryEntry> {
    // Verifying the certificate takes most of the time, and a task can use another core for that.
    let fetch = async |client: Client| {
        let obligation = Obligation::Proof { slot, period };
        Ok(tokio::spawn(async move { client.get_verdict(obligation).await }).await??)
    };
    let VerdictInfo { proof, .. } = connection.fetch_verified(fetch).await?;
    if let Some(slash) = &slash {
        verify_slash(connection, &proof, slash).await?;
    }
    Ok(SlotHistoryEntry::new(period, &proof, slash))
}

async fn print_quota(customer: CustomerId, options: QueryOptions) -> Result<()> {
    let connection = options.network.connect().await?;
    let fetch = async |client: Client| Ok(client.get_customer(customer).await?);
    let account = connection.fetch_confirmed(fetch).await?;
    let stale_reason = connection.stale_reason.clone();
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
            ("renewal", describe_deadline(&connection.fetch_status().await?)),
        ],
    )
}
