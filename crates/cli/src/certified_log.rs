//! Lists, exports and follows the log of slashes or of events.

use std::cell::Cell;
use std::future::ready;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{FutureExt, StreamExt, stream};
use proofledger_client::{CertifiedEntries, Client, Pager};
pub use proofledger_query::{LogReader, ProofReader};
use proofledger_query::{find_replaced_entries, iter_recoveries};
use proofledger_types::{CertifiedCheckpoint, Chain, Checkpoint, LogEntry};
use rand::seq::SliceRandom;

use crate::connection::{Connection, warn_stale};
use crate::listing::{ListItem, ListOptions, ListWriter, PageItem, report_next_cursor};
use crate::network::NetworkOptions;
use crate::periods::PeriodOptions;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Without a sign of new entries, `--follow` asks all validators only this often.
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);
/// Verifying this many entries takes seconds.
const LARGE_DOWNLOAD_COUNT: u64 = 5_000_000;

#[derive(Args)]
pub struct LogOptions {
    #[command(flatten)]
    pub periods: PeriodOptions,
    /// Keep running, and print new rows as they are certified
    #[arg(long, conflicts_with = "limit")]
    pub follow: bool,
    /// Verify, as by default, and print every row also as text
    #[arg(long)]
    verify: bool,
    /// Check no certificate. With a filter, this avoids downloading the rows that it excludes
    #[arg(long, conflicts_with = "verify")]
    pub no_verify: bool,
    /// The generation of the history that --cursor is from. It is needed after `recover`, which gives
    /// the sequence numbers of lost rows to new ones
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    generation: u32,
    #[command(flatten)]
    pub list: ListOptions,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "--cursor {cursor} may skip rows, because the recovery to generation {generation} has given the \
     sequence numbers from {first_sequence} on to new ones. If the cursor is from before it, discard \
     the rows from {first_sequence} on, and resume with --cursor {first_sequence} --generation \
     {generation}. Otherwise add --generation {generation}"
)]
pub struct AmbiguousCursor {
    cursor: u64,
    generation: u32,
    first_sequence: u64,
}

/// The part of a log that can hold selected entries.
pub struct LogBounds<T> {
    /// An authenticated checkpoint that covers them.
    pub head: Checkpoint,
    /// Holds for an entry if neither it nor a later one is selected.
    pub is_past_end: Box<dyn Fn(&T) -> bool>,
}

/// What differs between the commands that list a log.
pub trait LogListing {
    type Entry: LogEntry + PageItem;
    type Row: ListItem;

    fn has_filter(&self) -> bool;

    fn is_selected(&self, entry: &Self::Entry) -> bool;

    /// Returns the sequence number from which entries can have the period that `opening` has opened.
    fn find_first_sequence(opening: &Checkpoint) -> u64;

    /// Warns if selected entries may still follow.
    async fn find_bounds(&self, connection: &mut Connection) -> Result<LogBounds<Self::Entry>>;

    /// `hint` is an authenticated checkpoint at or before the one that lists entry `cursor`.
    fn create_reader(
        connection: &Connection,
        cursor: u64,
        hint: &Checkpoint,
    ) -> impl LogReader<Entry = Self::Entry>;

    /// Returns an unverified list with at least the selected entries.
    fn create_pager(&self, client: &Client) -> Pager<Self::Entry>;

    /// Returns the function that makes a row of each entry. It gets them in ascending order.
    fn create_row_builder(
        connection: &Connection,
    ) -> impl AsyncFnMut(Vec<Self::Entry>) -> Result<Vec<Self::Row>>;
}

impl LogOptions {
    pub async fn print_log(
        &self,
        listing: &impl LogListing,
        network: &NetworkOptions,
    ) -> Result<()> {
        self.periods.get_range()?;
        match (self.follow, self.no_verify) {
            (true, _) => self.follow_entries(listing, network).await,
            (false, true) => self.print_unverified(listing, network.connect().await?).await,
            (false, false) => self.print_verified(listing, network.connect().await?).await,
        }
    }

    /// Returns `--cursor`, or skips the entries that precede the first period if a certificate shows them.
    pub async fn find_cursor<L: LogListing>(&self, client: &Client) -> u64 {
        let Some(previous_period) = self.periods.get_first().checked_sub(1) else {
            return self.list.cursor;
        };
        let certified = client.get_period_certificate(previous_period).await;
        certified
            .map_or(0, |certified| L::find_first_sequence(&certified.checkpoint))
            .max(self.list.cursor)
    }

    /// Fails if a recovery after `--generation` may have replaced a row before `--cursor`. `chain` must
    /// know the epoch of the newest certificate.
    pub fn check_cursor<L: LogListing>(&self, chain: &Chain) -> Result<(), AmbiguousCursor> {
        let cursor = self.list.cursor;
        let replaced =
            find_replaced_entries(chain, (cursor, self.generation), L::find_first_sequence);
        replaced.map_or(Ok(()), |(generation, first_sequence)| {
            Err(AmbiguousCursor { cursor, generation, first_sequence })
        })
    }

    async fn print_unverified<L: LogListing>(
        &self,
        listing: &L,
        mut connection: Connection,
    ) -> Result<()> {
        if self.periods.get_last().is_some() {
            listing.find_bounds(&mut connection).await?;
        }
        self.check_cursor::<L>(connection.client.chain())?;
        let cursor = self.find_cursor::<L>(&connection.client).await;
        let mut build_rows = L::create_row_builder(&connection);
        let build_selected = async |mut entries: Vec<_>| {
            entries.retain(|entry| listing.is_selected(entry));
            build_rows(entries).await
        };
        let (mut writer, create_pager) =
            (self.list.start_list(false), |client: &Client| listing.create_pager(client));
        let next_cursor =
            writer.write_pages(&connection, create_pager, cursor, build_selected).await?;
        next_cursor.into_iter().for_each(report_next_cursor);
        Ok(())
    }

    async fn print_verified<L: LogListing>(
        &self,
        listing: &L,
        mut connection: Connection,
    ) -> Result<()> {
        let LogBounds { head, is_past_end } = listing.find_bounds(&mut connection).await?;
        self.check_cursor::<L>(connection.client.chain())?;
        let (cursor, end) =
            (self.find_cursor::<L>(&connection.client).await, L::Entry::count_entries(&head));
        let count = end.saturating_sub(cursor);
        if listing.has_filter() && count >= LARGE_DOWNLOAD_COUNT {
            print_diagnostic!(
                "Verifying up to {count} rows before the filter; --cursor or --no-verify is faster."
            );
        }
        let genesis = Checkpoint::default();
        let mut reader = L::create_reader(&connection, cursor, &genesis);
        let (mut writer, mut build_rows) =
            (self.list.start_list(self.verify), L::create_row_builder(&connection));
        let mut batch = reader.read_entries(&head).await?;
        writer.write_items::<L::Row>(&[])?;
        while let Some(CertifiedEntries { mut entries, .. }) = batch {
            let is_last = entries.last().is_some_and(&is_past_end);
            entries.retain(|entry| listing.is_selected(entry));
            let rest = entries.split_off(writer.remaining_count.min(entries.len()));
            let next_sequence = entries.last().map(|last| last.get_sequence() + 1);
            writer.write_items(&build_rows(entries).await?)?;
            if writer.remaining_count == 0 {
                let unread = next_sequence.filter(|&next| next < end && !is_last);
                rest.first()
                    .map(LogEntry::get_sequence)
                    .or(unread)
                    .into_iter()
                    .for_each(report_next_cursor);
            }
            if is_last || writer.remaining_count == 0 {
                break;
            }
            batch = reader.read_entries(&head).await.context("the list is incomplete")?;
        }
        Ok(())
    }

    async fn follow_entries<L: LogListing>(
        &self,
        listing: &L,
        network: &NetworkOptions,
    ) -> Result<()> {
        let client = network.create_checked_client().await?;
        let mut position =
            FollowPosition { cursor: self.list.cursor, checkpoint: Checkpoint::default() };
        let mut writer = self.list.format.start_list();
        writer.write_items::<L::Row>(&[])?;
        let mut was_stale = false;
        loop {
            let print_rows = async {
                let connection = network.open_connection(&client).await?;
                let head = connection.fetch_head().await?;
                // Once an entry has been read, its checkpoint shows whether it is lost. Until then, a
                // recovery can move the start of the first period.
                if position.checkpoint.index == 0 {
                    self.check_cursor::<L>(client.chain())?;
                    position.cursor = self.find_cursor::<L>(&connection.client).await;
                }
                position.print_new_entries(listing, &connection, &head, &mut writer).await?;
                anyhow::Ok(connection.stale_reason)
            };
            let stale_reason = match print_rows.await {
                Err(error)
                    if error.is::<std::io::Error>()
                        || error.is::<Fork>()
                        || error.is::<AmbiguousCursor>() =>
                {
                    return Err(error);
                }
                result => result.unwrap_or_else(|error| Some(format!("{error:#}"))),
            };
            match &stale_reason {
                Some(reason) if !was_stale => warn_stale(&format!("{reason}; retrying")),
                None if was_stale => print_diagnostic!("The list is current again."),
                _ => {}
            }
            was_stale = stale_reason.is_some();
            let is_expected =
                |head: &Checkpoint| was_stale || L::Entry::count_entries(head) > position.cursor;
            let _ =
                tokio::time::timeout(SURVEY_INTERVAL, wait_for_head(&client, is_expected)).await;
        }
    }
}

/// Completes once a recovery after `generation` has replaced an entry before `cursor`.
pub async fn wait_for_fork<L: LogListing>(
    client: &Client,
    cursor: &Cell<u64>,
    generation: u32,
) -> Fork {
    loop {
        tokio::time::sleep(SURVEY_INTERVAL).await;
        // A failure is reported by the stream of the entries.
        _ = client.confirm_generation().await;
        let has_replaced = |&(later, closing): &(u32, &Checkpoint)| {
            later > generation && cursor.get() > L::find_first_sequence(closing)
        };
        if let Some((_, closing)) = iter_recoveries(client.chain()).find(has_replaced) {
            return Fork(closing.index);
        }
    }
}

/// Asks one ready validator per `POLL_INTERVAL`, in turn, until its newest checkpoint `is_expected`.
async fn wait_for_head(client: &Client, is_expected: impl Fn(&Checkpoint) -> bool) {
    let mut validators = Vec::from_iter(client.chain().latest_epoch().roster().iter_validators());
    validators.shuffle(&mut rand::rng());
    let delay = |validator| tokio::time::sleep(POLL_INTERVAL).map(move |()| validator);
    let answers = stream::iter(validators.into_iter().cycle()).then(delay).map(async |validator| {
        client.with_validator(validator).refuse_stale_answers().get_latest_certificate().await
    });
    let is_found = |answer: Result<CertifiedCheckpoint, _>| {
        ready(answer.is_ok_and(|certified| is_expected(&certified.checkpoint)))
    };
    answers.buffer_unordered(usize::MAX).any(is_found).await;
}

/// How far `--follow` has printed.
struct FollowPosition {
    cursor: u64,
    /// It lists the last entry that was read. The default stands for none.
    checkpoint: Checkpoint,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "FORK: the chain no longer contains checkpoint {0}, as after `recover`, so some of the printed \
     rows may not exist; export the list again from the start"
)]
pub struct Fork(proofledger_types::CheckpointIndex);

impl FollowPosition {
    async fn print_new_entries<L: LogListing>(
        &mut self,
        listing: &L,
        connection: &Connection,
        head: &Checkpoint,
        writer: &mut ListWriter,
    ) -> Result<()> {
        let hint = self.checkpoint.clone();
        self.check_history(connection, head).await?;
        let mut reader = L::create_reader(connection, self.cursor, &hint);
        let mut build_rows = L::create_row_builder(connection);
        while let Some(CertifiedEntries { mut entries, checkpoint }) =
            reader.read_entries(head).await?
        {
            let cursor = self.cursor + entries.len() as u64;
            entries.retain(|entry| listing.is_selected(entry));
            writer.write_items(&build_rows(entries).await?)?;
            *self = Self { cursor, checkpoint };
        }
        Ok(())
    }

    /// Fails with [`Fork`] if the entries that were read are not a prefix of those of `head`.
    async fn check_history(&self, connection: &Connection, head: &Checkpoint) -> Result<()> {
        let index = self.checkpoint.index;
        let is_contained = match head.index >= index {
            _ if index == 0 => true,
            // The reachable validators may be behind.
            false => connection.stale_reason.is_some(),
            // A certificate of the abandoned history is still authentic.
            true => {
                let fetch =
                    async |client: Client| Ok(client.get_certificate(index).await?.checkpoint);
                connection.fetch_agreed(fetch).await? == self.checkpoint
            }
        };
        if !is_contained {
            bail!(Fork(index));
        }
        Ok(())
    }
}
