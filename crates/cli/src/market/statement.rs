//! `proofledger market statement`.

mod totals;

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::{PeriodGroups, SlotGroup};
use proofledger_types::{Checkpoint, CheckpointIndex, Event, Period, SlotId};

use self::totals::{Grouping, Statement};
use crate::certified_log::{LogReader, ProofReader};
use crate::connection::Connection;
use crate::listing::ListFormat;
use crate::network::NetworkOptions;
use crate::periods::{PeriodOptions, fetch_closing_checkpoint, fetch_opening_checkpoint};
use crate::slashes::{CertifiedSlashReader, find_last_miss_index, settle_misses};

/// Their requests overlap the round trips and the validator's reads.
const CONCURRENT_PERIOD_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Sum what each provider or customer owed, proved and lost in some periods; needs no key
///
/// Certificates prove every verdict, slash and event that it uses. A slot that is owed for one period is
/// one slot period, and proved_byte_periods adds its size for each period in which it was proved. A slash
/// counts in the period of its obligation, and a refund or a withdrawal in the period of its event.
///
/// The periods must be closed. The command waits until the challenges of the last one are slashed.
/// Accounts with nothing to report have no row, and the slots without a customer share one.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger market statement --first-period 0 --last-period 719 --by provider --csv > january.csv")]
pub struct StatementArguments {
    /// Whose totals to list
    #[arg(long, value_enum, default_value_t = Grouping::Provider)]
    by: Grouping,
    #[command(flatten)]
    periods: PeriodOptions,
    #[command(flatten)]
    format: ListFormat,
}

impl StatementArguments {
    pub async fn run(&self, network: &NetworkOptions) -> Result<()> {
        let mut connection = network.connect().await?;
        let periods = self.periods.get_closed_range(&connection.fetch_head().await?)?;
        let first_closing = fetch_closing_checkpoint(&connection, periods.start).await?;
        ensure_coded!(
            first_closing.get_logs().is_some(),
            InvalidInput,
            "period {} closed before protocol version 5, so no record names who proved its slots; \
             choose a later --first-period",
            periods.start
        );
        let (head, last_miss_index) = wait_for_misses(&mut connection, periods.end - 1).await?;
        let opening = fetch_opening_checkpoint(&connection, periods.start).await?;
        let mut statement = Statement::new(self.by, periods.clone());
        add_periods(&connection, &mut statement, periods, &opening).await?;

        let mut reader =
            CertifiedSlashReader::new(&connection, opening.slash_count).with_hint(&opening);
        while let Some(batch) = reader.read_entries(&head).await? {
            statement.add_slashes(&batch.entries);
            if batch.entries.last().is_some_and(|slash| slash.checkpoint > last_miss_index) {
                break;
            }
        }
        statement.write_rows(self.format.start_list())
    }
}

/// Returns a certified checkpoint that covers all slashes of the closed `period`, and the index of one
/// after which none of its obligations closes.
async fn wait_for_misses(
    connection: &mut Connection,
    period: Period,
) -> Result<(Checkpoint, CheckpointIndex)> {
    let (mut head, mut has_reported) = (connection.fetch_head().await?, false);
    loop {
        if let Some(index) = find_last_miss_index(connection, period, &head).await? {
            return Ok((settle_misses(connection, index, &head).await?, index));
        }
        ensure_coded!(
            connection.stale_reason.is_none(),
            Unavailable,
            "challenges of period {period} are still open, and the network is not current"
        );
        if !std::mem::replace(&mut has_reported, true) {
            print_diagnostic!("Waiting for the verdicts on the challenges of period {period}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        *connection = connection.reopen().await?;
        head = connection.fetch_head().await?;
    }
}

/// Iterates over the verified pages of the groups of `period`.
fn stream_groups(
    connection: &Connection,
    period: Period,
    needs_states: bool,
) -> impl Stream<Item = Result<PeriodGroups>> {
    stream::try_unfold(Some(0), move |cursor| async move {
        let Some(cursor) = cursor else { return Ok(None) };
        let fetch =
            async |client: Client| Ok(client.get_slot_groups(period, cursor, needs_states).await?);
        let page = connection.fetch_verified(fetch).await;
        let page = page.with_context(|| format!("cannot read the verdicts of period {period}"))?;
        let end = cursor + page.groups.len() as u32;
        let next_cursor =
            (end < SlotGroup::count_groups(&page.certified.checkpoint)).then_some(end);
        Ok(Some((page, next_cursor)))
    })
}

/// Adds the verdicts and events of `periods`. The first period's slot states give the owners, and the
/// events give their changes.
async fn add_periods(
    connection: &Connection,
    statement: &mut Statement,
    periods: Range<Period>,
    opening: &Checkpoint,
) -> Result<()> {
    let mut state_pages = pin!(stream_groups(connection, periods.start, true));
    while let Some(page) = state_pages.try_next().await? {
        page.groups.iter().for_each(|group| statement.add_slots(&group.states));
    }
    // A migration logs only the latest operations, so its period's new slots can lack their events.
    let has_migration =
        opening.get_logs().is_none() && connection.client.chain().genesis().version < 5;
    if has_migration && periods.len() > 1 {
        let mut state_pages = pin!(stream_groups(connection, periods.start + 1, true));
        let mut slots = 0..;
        while let Some(page) = state_pages.try_next().await? {
            let states = page.groups.iter().flat_map(|group| &group.states);
            states
                .zip(&mut slots)
                .for_each(|(state, slot)| statement.add_new_slot(SlotId(slot), state.size_bytes));
        }
    }
    let last_closing = fetch_closing_checkpoint(connection, periods.end - 1).await?;
    let mut reader = ProofReader::<Event>::new(connection, opening.get_event_range().start);
    let mut events = Vec::new().into_iter().peekable();
    let fetch_period = async |period| {
        anyhow::Ok((
            period,
            stream_groups(connection, period, false).try_collect::<Vec<_>>().await?,
        ))
    };
    let mut verdicts = stream::iter(periods).map(fetch_period).buffered(CONCURRENT_PERIOD_COUNT);
    while let Some((period, pages)) = verdicts.try_next().await? {
        loop {
            while let Some(event) = events.next_if(|event: &Event| event.period <= period) {
                statement.add_event(&event)?;
            }
            if events.peek().is_some() {
                break;
            }
            let Some(batch) = reader.read_entries(&last_closing).await? else { break };
            events = batch.entries.into_iter().peekable();
        }
        let slot_count =
            pages[0].certified.checkpoint.closed_period.map_or(0, |closed| closed.slot_count);
        statement.add_period(
            &Vec::from_iter(pages.into_iter().flat_map(|page| page.groups)),
            slot_count,
        );
    }
    Ok(())
}
