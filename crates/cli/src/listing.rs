//! Prints lists as text, CSV or JSON, one page at a time, so that memory stays constant.

use std::io::{BufWriter, Write};

use anyhow::{Result, ensure};
use clap::Args;
use proofledger_client::{Client, Pager};
use proofledger_types::api::{
    ClosedChallenge, MAX_PAGE_ITEMS, ProviderAccount, SlotHistoryEntry, SlotInfo, format_time,
};
use proofledger_types::{MissedChallenge, Offer, Slash, SlotId};
use serde::Serialize;

use crate::connection::Connection;
use crate::output::Stdout;

const DEFAULT_TEXT_ROW_COUNT: usize = 100;
/// A scan of all retained challenges has 32 pages, and any of them may be empty.
const MAX_EMPTY_PAGES: usize = 1024;
const MIN_COLUMN_WIDTH: usize = 8;

#[derive(Args)]
pub struct ListOptions {
    /// Print one JSON object per line
    #[arg(long)]
    json: bool,
    /// Print CSV with a header row
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Start at this value of the first column
    #[arg(long, default_value_t = 0)]
    pub cursor: u64,
    /// The most rows to print [default: 100, or all with --json or --csv]
    #[arg(long)]
    limit: Option<std::num::NonZeroUsize>,
}

/// An item of a list. Cells are numbers, times or fixed words, so they need no CSV quoting.
pub trait ListItem:
    PartialEq + Serialize + borsh::BorshDeserialize + serde::de::DeserializeOwned
{
    const COLUMNS: &[&str];

    fn format_cells(&self) -> Vec<String>;
}

pub struct ListWriter<'a> {
    options: &'a ListOptions,
    output: BufWriter<Stdout>,
}

pub fn report_next_cursor(cursor: u64) {
    print_diagnostic!("More rows follow: continue with --cursor {cursor}");
}

impl ListOptions {
    /// Returns `--limit`, or else no limit for an export.
    pub fn get_row_limit(&self, is_export: bool) -> usize {
        let is_export = is_export || self.json || self.csv;
        self.limit.map_or(if is_export { usize::MAX } else { DEFAULT_TEXT_ROW_COUNT }, Into::into)
    }

    pub async fn print_list<T: ListItem>(
        &self,
        connection: &Connection,
        create_pager: impl Fn(&Client) -> Pager<T>,
    ) -> Result<()> {
        self.print_selected(connection, create_pager, self.cursor, |_| true).await
    }

    pub async fn print_selected<T: ListItem>(
        &self,
        connection: &Connection,
        create_pager: impl Fn(&Client) -> Pager<T>,
        first_cursor: u64,
        is_selected: impl Fn(&T) -> bool,
    ) -> Result<()> {
        let mut empty_page_count = 0;
        let mut remaining_count = self.get_row_limit(false);
        let (mut next_cursor, mut writer) = (Some(first_cursor), None);
        while let Some(cursor) = next_cursor {
            if remaining_count == 0 {
                print_diagnostic!("More rows follow: continue with --cursor {cursor}");
                break;
            }
            let limit = remaining_count.min(MAX_PAGE_ITEMS);
            let fetch_page = async |client| {
                Ok(create_pager(&client).with_cursor(cursor).with_limit(limit).fetch_page().await?)
            };
            let mut page = connection.fetch_confirmed(fetch_page).await?;
            empty_page_count += usize::from(page.items.is_empty());
            ensure!(
                empty_page_count <= MAX_EMPTY_PAGES,
                "the list has more than {MAX_EMPTY_PAGES} empty pages"
            );
            page.items.retain(&is_selected);
            // No header precedes an error, so that a failed export does not look like an empty one.
            let writer = match &mut writer {
                Some(writer) => writer,
                None => writer.insert(self.start_list::<T>()?),
            };
            writer.write_items(&page.items)?;
            remaining_count = remaining_count.saturating_sub(page.items.len());
            next_cursor = page.next_cursor;
        }
        Ok(())
    }

    pub fn start_list<T: ListItem>(&self) -> Result<ListWriter<'_>> {
        let mut writer = ListWriter { options: self, output: BufWriter::new(Stdout) };
        if !self.json {
            writer.write_cells(T::COLUMNS, T::COLUMNS.iter().map(ToString::to_string).collect())?;
            writer.output.flush()?;
        }
        Ok(writer)
    }
}

impl ListWriter<'_> {
    pub fn write_items<T: ListItem>(&mut self, items: &[T]) -> Result<()> {
        for item in items {
            if self.options.json {
                writeln!(self.output, "{}", serde_json::to_string(item)?)?;
            } else {
                self.write_cells(T::COLUMNS, item.format_cells())?;
            }
        }
        Ok(self.output.flush()?)
    }

    fn write_cells(&mut self, columns: &[&str], mut cells: Vec<String>) -> Result<()> {
        if self.options.csv {
            return Ok(writeln!(self.output, "{}", cells.join(","))?);
        }
        for (cell, column) in cells.iter_mut().zip(columns) {
            let longest_text = match *column {
                "verdict" => "not_missing",
                "time" => "2000-01-01T00:00:00Z",
                _ => column,
            };
            *cell = format!("{cell:width$}", width = longest_text.len().max(MIN_COLUMN_WIDTH));
        }
        Ok(writeln!(self.output, "{}", cells.join("  ").trim_end())?)
    }
}

/// `None` gives the empty cell.
pub fn format_cell(value: impl Serialize) -> String {
    let text = serde_json::to_string(&value).expect("numbers, Booleans and names serialize");
    if text == "null" { String::new() } else { text.replace('"', "") }
}

macro_rules! list_fields {
    ($item:ty: $($field:ident),* $(; $column:ident = $get_value:expr)*) => {
        impl ListItem for $item {
            const COLUMNS: &[&str] = &[$(stringify!($field)),* $(, stringify!($column))*];

            fn format_cells(&self) -> Vec<String> {
                vec![$(format_cell(self.$field)),* $(, format_cell($get_value(self)))*]
            }
        }
    };
}

list_fields!(Slash: sequence, period, slot, provider, amount, checkpoint, challenge;
    time = |slash: &Self| slash.time_ms.map(format_time));
list_fields!(SlotHistoryEntry: period, verdict;
    slash = |entry: &Self| entry.slash.map(|slash| slash.sequence);
    amount = |entry: &Self| entry.slash.map(|slash| slash.amount);
    challenge = |entry: &Self| entry.slash.map(|slash| slash.challenge);
    time = |entry: &Self| format_time(entry.time_ms);
    provider = |entry: &Self| entry.provider);
list_fields!(ClosedChallenge: challenge, slot, customer, verdict, checkpoint;
    time = |entry: &Self| format_time(entry.time_ms));
list_fields!(MissedChallenge: challenge, period, slot, provider);
list_fields!(SlotInfo: slot, period, is_proved, provider, next_provider);
list_fields!(ProviderAccount: provider, owed_count, proved_count, open_challenge_count, collateral,
    pending_deposit, debt);

impl ListItem for SlotId {
    const COLUMNS: &[&str] = &["slot"];

    fn format_cells(&self) -> Vec<String> {
        vec![self.to_string()]
    }
}

impl ListItem for Offer {
    const COLUMNS: &[&str] =
        &["slot", "provider", "is_accepted", "size_bytes", "commitment", "origin"];

    fn format_cells(&self) -> Vec<String> {
        vec![
            self.slot.to_string(),
            self.provider.to_string(),
            self.is_accepted.to_string(),
            self.content.size_bytes.to_string(),
            self.content.commitment.to_string(),
            format_cell(self.origin).replace('"', ""),
        ]
    }
}
