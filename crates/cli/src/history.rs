//! `proofledger history`.

mod archive;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Once;

use anyhow::{Result, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::{MAX_PAGE_ITEMS, SlotHistoryEntry, format_time};
use proofledger_types::{Obligation, Period, Slash, SlotId};
use serde::Serialize;

use crate::connection::Connection;
use crate::explain::verify_slash;
use crate::listing::{ListItem, ListOptions, ListWriter, list_fields, report_next_cursor};
use crate::network::NetworkOptions;
use crate::periods::{PeriodOptions, fetch_closing_checkpoint};
use crate::rows::read_slots;
use crate::slashes::wait_for_period;

const CONCURRENT_PAGE_COUNT: usize = 4;
const CONCURRENT_SLASH_COUNT: usize = 8;
/// The most periods in a page of `GET /v1/slots/{slot}/verdicts`.
const PAGE_PERIOD_COUNT: usize = 256;

/// List a slot's verdict, provider, customer and slash in each period
///
/// Certificates prove each row, and that no period is omitted. More than 1/3 of stake confirms that a
/// period has no slash. The time is that of the deadline. Before protocol version 5, only a miss names
/// its provider. `proofledger explain` writes the offline evidence of one row, and `proofledger report`
/// that of many.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger history --slot 7 --csv > slot-7.csv
  proofledger history --from-csv slots.csv --first-period 700 --json
  proofledger history export --output archive --follow")]
#[command(subcommand_negates_reqs = true)]
pub struct HistoryArguments {
    #[command(subcommand)]
    archive: Option<archive::ArchiveSubcommand>,
    /// The slot's identifier
    #[arg(long, required_unless_present = "from_csv")]
    slot: Option<SlotId>,
    /// List each slot in the column `slot` of this file, with that column first
    #[arg(long, value_name = "FILE", conflicts_with_all = ["slot", "cursor", "limit"])]
    from_csv: Option<PathBuf>,
    #[command(flatten)]
    periods: PeriodOptions,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

list_fields!(SlotHistoryEntry: period, verdict;
    slash = |entry: &Self| entry.slash.map(|slash| slash.sequence);
    amount = |entry: &Self| entry.slash.map(|slash| slash.amount);
    challenge = |entry: &Self| entry.slash.map(|slash| slash.challenge);
    time = |entry: &Self| format_time(entry.time_ms);
    provider = |entry: &Self| entry.provider;
    customer = |entry: &Self| entry.customer);

#[derive(Serialize)]
struct SlotRow {
    slot: SlotId,
    #[serde(flatten)]
    entry: SlotHistoryEntry,
}

impl ListItem for SlotRow {
    const COLUMNS: &[&str] = &[
        "slot",
        "period",
        "verdict",
        "slash",
        "amount",
        "challenge",
        "time",
        "provider",
        "customer",
    ];

    fn format_cells(&self) -> Vec<String> {
        [vec![self.slot.to_string()], self.entry.format_cells()].concat()
    }
}

impl HistoryArguments {
    pub async fn run(self) -> Result<()> {
        if let Some(command) = self.archive {
            ensure!(
                self.slot.is_none() && self.from_csv.is_none(),
                "an archive has every slot, so --slot and --from-csv do not apply to it"
            );
            return command.run(&self.network).await;
        }
        let selected = self.periods.get_range()?;
        let slots = self.from_csv.as_deref().map(read_slots).transpose()?;
        let mut connection = self.network.connect().await?;
        let end = connection.fetch_head().await?.period.min(selected.end().saturating_add(1));
        let first = self.list.cursor.max((*selected.start()).into()).min(end.into()) as Period;
        let mut writer = self.list.start_list(slots.is_some());
        let Some(slots) = slots else {
            let slot = self.slot.expect("clap requires the slot or the file");
            let start = find_first_period(&connection, slot, first..end).await?;
            let periods =
                start..start + writer.remaining_count.min((end - start) as usize) as Period;
            wait_for_periods(&mut connection, &periods).await?;
            print_history(&connection, slot, periods.clone(), &mut writer, |entry| entry).await?;
            (periods.end < end).then(|| report_next_cursor(periods.end.into()));
            return Ok(());
        };
        wait_for_periods(&mut connection, &(first..end)).await?;
        if let Some(&slot) = slots.iter().max() {
            check_slot(&connection, slot).await?;
        }
        for slot in slots {
            let periods = find_first_period(&connection, slot, first..end).await?..end;
            print_history(&connection, slot, periods, &mut writer, |entry| SlotRow { slot, entry })
                .await?;
        }
        writer.write_items::<SlotRow>(&[])
    }
}

async fn wait_for_periods(connection: &mut Connection, periods: &Range<Period>) -> Result<()> {
    if let Some(last) = periods.clone().next_back() {
        wait_for_period(connection, last).await?;
    }
    Ok(())
}

/// Fails for a slot that does not exist.
async fn check_slot(connection: &Connection, slot: SlotId) -> Result<()> {
    connection.fetch_confirmed(async |client| Ok(client.get_slot(slot).await?.slot)).await.map(drop)
}

async fn print_history<Row: ListItem>(
    connection: &Connection,
    slot: SlotId,
    periods: Range<Period>,
    writer: &mut ListWriter,
    build_row: impl Fn(SlotHistoryEntry) -> Row,
) -> Result<()> {
    if periods.is_empty() {
        check_slot(connection, slot).await?;
    }
    for periods in split_range(periods, MAX_PAGE_ITEMS) {
        let slashes = fetch_slashes(connection, slot, periods.clone()).await?;
        let pages = stream::iter(split_range(periods, PAGE_PERIOD_COUNT))
            .map(|periods| fetch_entries(connection, slot, periods, &slashes));
        let mut pages = pin!(pages.buffered(CONCURRENT_PAGE_COUNT));
        while let Some(entries) = pages.try_next().await? {
            writer.write_items(&Vec::from_iter(entries.into_iter().map(&build_row)))?;
        }
    }
    writer.write_items::<Row>(&[])
}

fn split_range(
    Range { start, end }: Range<Period>,
    length: usize,
) -> impl Iterator<Item = Range<Period>> {
    (start..end)
        .step_by(length)
        .map(move |first| first..end.min(first.saturating_add(length as Period)))
}

/// Returns the first of the closed `periods` in which `slot` existed, or else their end.
async fn find_first_period(
    connection: &Connection,
    slot: SlotId,
    mut periods: Range<Period>,
) -> Result<Period> {
    // Most slots exist in the first.
    let mut period = periods.start;
    while !periods.is_empty() {
        let checkpoint = fetch_closing_checkpoint(connection, period).await?;
        match checkpoint.find_chunk_index(Obligation::Proof { slot, period }) {
            Some(_) => periods.end = period,
            None => periods.start = period + 1,
        }
        period = periods.start.midpoint(periods.end);
    }
    Ok(periods.start)
}

/// Returns the slashes of `slot` by period. No certificate proves that a period has none.
async fn fetch_slashes(
    connection: &Connection,
    slot: SlotId,
    periods: Range<Period>,
) -> Result<BTreeMap<Period, Slash>> {
    let fetch = async |client: Client| {
        let pager = client.list_slot_slashes(slot).with_cursor(periods.start.into());
        let page = pager.with_limit(periods.len()).fetch_page().await?;
        ensure!(
            page.next_cursor.is_none_or(|cursor| cursor >= periods.end.into()),
            "a validator's history of slot {slot} omits periods of {periods:?}"
        );
        Ok(page.items.into_iter().map(|slash| (slash.period, slash)).collect())
    };
    connection.fetch_confirmed(fetch).await
}

async fn fetch_entries(
    connection: &Connection,
    slot: SlotId,
    periods: Range<Period>,
    slashes: &BTreeMap<Period, Slash>,
) -> Result<Vec<SlotHistoryEntry>> {
    let fetch = async |client: Client, needs_states| {
        // A task can decode and hash on another core.
        let periods = periods.clone();
        Ok(tokio::spawn(async move { client.get_slot_verdicts(slot, periods, needs_states).await })
            .await??)
    };
    let proofs = fetch_with_states(connection, fetch).await?;
    let entries = periods.zip(&proofs).map(async |(period, proof)| {
        let slash = slashes.get(&period).copied();
        if let Some(slash) = &slash {
            verify_slash(connection, proof, slash).await?;
        }
        Ok(SlotHistoryEntry::new(period, proof, slash))
    });
    stream::iter(entries).buffered(CONCURRENT_SLASH_COUNT).try_collect().await
}

/// Calls `fetch` with `needs_states`, and if no validator has them, again without and with a warning.
pub async fn fetch_with_states<T>(
    connection: &Connection,
    fetch: impl AsyncFn(Client, bool) -> Result<T>,
) -> Result<T> {
    static WARNING: Once = Once::new();
    let error = match connection.fetch_verified(async |client| fetch(client, true).await).await {
        Ok(answer) => return Ok(answer),
        Err(error) => error,
    };
    let answer = connection.fetch_verified(async |client| fetch(client, false).await).await?;
    WARNING.call_once(|| {
        print_diagnostic!(
            "warning: some periods may lack the slot's provider, customer and file: {error:#}"
        )
    });
    Ok(answer)
}
