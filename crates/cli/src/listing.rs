//! Prints lists as text, CSV or JSON, one page at a time, so that memory stays constant.

use std::io::{BufWriter, Write};

use anyhow::{Result, ensure};
use clap::Args;
use proofledger_client::{Client, Pager};
use proofledger_types::api::{
    ClosedChallenge, MAX_PAGE_ITEMS, ProviderAccount, SlotInfo, format_time,
};
use proofledger_types::{MissedChallenge, Offer, SlotId};
use serde::Serialize;

use crate::connection::Connection;
use crate::output::Stdout;

const DEFAULT_TEXT_ROW_COUNT: usize = 100;
/// A scan of all retained challenges has 32 pages, and any of them may be empty.
const MAX_EMPTY_PAGES: usize = 1024;
const MIN_COLUMN_WIDTH: usize = 8;

#[derive(Args, Clone, Copy)]
pub struct ListFormat {
    /// Print one JSON object per line
    #[arg(long)]
    pub json: bool,
    /// Print CSV with a header row
    #[arg(long, conflicts_with = "json")]
    pub csv: bool,
}

#[derive(Args)]
pub struct ListOptions {
    #[command(flatten)]
    pub format: ListFormat,
    /// Start at this value of the first column
    #[arg(long, default_value_t = 0)]
    pub cursor: u64,
    /// The most rows to print [default: 100, or all with --json or --csv]
    #[arg(long)]
    limit: Option<std::num::NonZeroUsize>,
}

/// An item of a list. No cell starts with foreign text, or holds a control character.
pub trait ListItem: Serialize {
    const COLUMNS: &[&str];

    fn format_cells(&self) -> Vec<String>;
}

/// An item that a validator serves in pages.
pub trait PageItem:
    Clone + PartialEq + borsh::BorshDeserialize + serde::de::DeserializeOwned
{
}

impl<T: Clone + PartialEq + borsh::BorshDeserialize + serde::de::DeserializeOwned> PageItem for T {}

/// The header waits for the first items, even if they are none, so that a failed export does not look
/// like an empty one.
pub struct ListWriter {
    /// The pages have one row per identifier.
    is_dense: bool,
    format: ListFormat,
    output: BufWriter<Stdout>,
    has_header: bool,
    /// The rows that the limit still allows.
    pub remaining_count: usize,
}

pub fn report_next_cursor(cursor: u64) {
    print_diagnostic!("More rows follow: continue with --cursor {cursor}");
}

impl ListFormat {
    /// Starts a list without a limit.
    pub fn start_list(self) -> ListWriter {
        let output = BufWriter::new(Stdout);
        ListWriter {
            is_dense: false,
            format: self,
            output,
            has_header: self.json,
            remaining_count: usize::MAX,
        }
    }
}

impl ListOptions {
    /// Starts a list whose limit is `--limit`, or else none for an export.
    pub fn start_list(&self, is_export: bool) -> ListWriter {
        let is_export = is_export || self.format.json || self.format.csv;
        let default_count = if is_export { usize::MAX } else { DEFAULT_TEXT_ROW_COUNT };
        let remaining_count = self.limit.map_or(default_count, Into::into);
        ListWriter { remaining_count, ..self.format.start_list() }
    }

    pub async fn print_list<T: ListItem + PageItem>(
        &self,
        connection: &Connection,
        create_pager: impl Fn(&Client) -> Pager<T>,
    ) -> Result<()> {
        self.print_selected(connection, create_pager, self.cursor, |_| true).await
    }

    /// On a busy network, every commit changes some account.
    pub async fn print_providers(&self, connection: &Connection) -> Result<()> {
        let mut writer = ListWriter { is_dense: true, ..self.start_list(false) };
        let next_cursor =
            writer.write_pages(connection, Client::list_providers, self.cursor, async |rows| {
                Ok(rows)
            });
        next_cursor.await?.into_iter().for_each(report_next_cursor);
        Ok(())
    }

    pub async fn print_selected<T: ListItem + PageItem>(
        &self,
        connection: &Connection,
        create_pager: impl Fn(&Client) -> Pager<T>,
        first_cursor: u64,
        is_selected: impl Fn(&T) -> bool,
    ) -> Result<()> {
        let select_items =
            async |items: Vec<T>| Ok(items.into_iter().filter(&is_selected).collect());
        let mut writer = self.start_list(false);
        let next_cursor = writer.write_pages(connection, create_pager, first_cursor, select_items);
        next_cursor.await?.into_iter().for_each(report_next_cursor);
        Ok(())
    }
}

impl ListWriter {
    /// Writes what `build_rows` makes of each page from `first_cursor` on, which is at most one row per
    /// item. Returns the cursor at which the limit has ended the list, if it has.
    pub async fn write_pages<T: PageItem, Row: ListItem>(
        &mut self,
        connection: &Connection,
        create_pager: impl Fn(&Client) -> Pager<T>,
        first_cursor: u64,
        mut build_rows: impl AsyncFnMut(Vec<T>) -> Result<Vec<Row>>,
    ) -> Result<Option<u64>> {
        let (mut next_cursor, mut empty_page_count) = (Some(first_cursor), 0);
        while let Some(cursor) = next_cursor.filter(|_| self.remaining_count > 0) {
            let limit = self.remaining_count.min(MAX_PAGE_ITEMS);
            let fetch_page = async |client| {
                Ok(create_pager(&client).with_cursor(cursor).with_limit(limit).fetch_page().await?)
            };
            let page = match self.is_dense {
                true => connection.fetch_dense_page(fetch_page).await?,
                false => connection.fetch_confirmed(fetch_page).await?,
            };
            empty_page_count += usize::from(page.items.is_empty());
            ensure!(
                empty_page_count <= MAX_EMPTY_PAGES,
                "the list has more than {MAX_EMPTY_PAGES} empty pages"
            );
            self.write_items(&build_rows(page.items).await?)?;
            next_cursor = page.next_cursor;
        }
        Ok(next_cursor)
    }

    pub fn write_items<T: ListItem>(&mut self, items: &[T]) -> Result<()> {
        if !std::mem::replace(&mut self.has_header, true) {
            self.write_cells(T::COLUMNS, T::COLUMNS.iter().map(ToString::to_string).collect())?;
        }
        for item in items {
            if self.format.json {
                writeln!(self.output, "{}", serde_json::to_string(item)?)?;
            } else {
                self.write_cells(T::COLUMNS, item.format_cells())?;
            }
        }
        self.remaining_count = self.remaining_count.saturating_sub(items.len());
        Ok(self.output.flush()?)
    }

    fn write_cells(&mut self, columns: &[&str], mut cells: Vec<String>) -> Result<()> {
        if self.format.csv {
            for cell in cells.iter_mut().filter(|cell| cell.contains([',', '"'])) {
                *cell = format!("\"{}\"", cell.replace('"', "\"\""));
            }
            return Ok(writeln!(self.output, "{}", cells.join(","))?);
        }
        for (cell, column) in cells.iter_mut().zip(columns) {
            let longest_text = match *column {
                "verdict" => "not_missing",
                "time" => "2000-01-01T00:00:00Z",
                "kind" | "reason" | "result" => "insufficient_collateral",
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

/// Implements [`ListItem`] with a column for each field, and then one for each computed value.
macro_rules! list_fields {
    ($item:ty: $($field:ident),* $(; $column:ident = $get_value:expr)*) => {
        impl $crate::listing::ListItem for $item {
            const COLUMNS: &[&str] = &[$(stringify!($field)),* $(, stringify!($column))*];

            fn format_cells(&self) -> Vec<String> {
                use $crate::listing::format_cell;
                vec![$(format_cell(self.$field)),* $(, format_cell($get_value(self)))*]
            }
        }
    };
}

pub(crate) use list_fields;

list_fields!(ClosedChallenge: challenge, slot, customer, verdict, checkpoint;
    time = |entry: &Self| format_time(entry.time_ms));
list_fields!(proofledger_evidence::SlotSummary: slot, proved_count, missing_count, not_owed_count, not_missing_count,
    size_bytes, commitment);
list_fields!(MissedChallenge: challenge, period, slot, provider);
list_fields!(SlotInfo: slot, period, is_proved, provider, next_provider, customer,
    next_customer);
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
