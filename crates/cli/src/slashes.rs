//! `proofledger slashes`.

mod settlement;

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use proofledger_client::{Client, Pager};
use proofledger_types::api::{Refund, format_time};
use proofledger_types::{Checkpoint, ProviderId, Slash};
use serde::Serialize;

pub use self::settlement::{
    find_last_miss_index, settle_misses, wait_for_period, wait_for_slashes,
};
use crate::certified_log::{LogBounds, LogListing, LogOptions, LogReader, wait_for_fork};
use crate::connection::Connection;
use crate::listing::list_fields;
use crate::network::NetworkOptions;
use crate::refunds::RefundFinder;
pub use proofledger_query::{CertifiedSlashReader, fetch_slashes};

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// List, export or follow slashes
///
/// Certificates prove that no slash is altered or omitted, and more than 1/3 of stake confirms the
/// refunds. The challenge column is empty if the cause is a missing proof. Sequence numbers have no
/// gaps and are the same at every honest validator, so a billing job resumes with --cursor set to the
/// last sequence that it processed, plus 1.
///
/// A slash has the period of its obligation. With a last period, the command waits for the slashes of
/// the certified misses, and warns if that period or one of its challenges is still open.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger slashes --provider 2
  proofledger slashes --first-period 0 --last-period 719 --csv > slashes.csv
  proofledger slashes --follow --json --cursor 1500")]
pub struct SlashesArguments {
    /// Only the slashes of this provider
    #[arg(long)]
    provider: Option<ProviderId>,
    #[command(flatten)]
    log: LogOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Serialize, derive_more::Deref)]
pub struct SlashRow {
    #[deref]
    #[serde(flatten)]
    slash: Slash,
    #[serde(skip_serializing_if = "Option::is_none")]
    refund: Option<Refund>,
}

list_fields!(SlashRow: sequence, period, slot, provider, amount, checkpoint, challenge;
    time = |row: &Self| row.time_ms.map(format_time);
    refund_period = |row: &Self| row.refund.as_ref().map(|refund| refund.period));

impl SlashesArguments {
    pub async fn run(self) -> Result<()> {
        if !(self.log.follow && self.log.no_verify) {
            return self.log.print_log(&self, &self.network).await;
        }
        self.log.periods.get_range()?;
        let client = self.network.create_checked_client().await?.refuse_stale_answers();
        let generation = loop {
            match client.confirm_generation().await {
                Ok(generation) => break generation,
                Err(error) => print_diagnostic!("warning: {error}; retrying"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        self.log.check_cursor::<Self>(client.chain())?;
        let cursor = Cell::new(self.log.find_cursor::<Self>(&client).await);
        tokio::select! {
            result = self.print_stream(&client, &cursor) => result,
            fork = wait_for_fork::<Self>(&client, &cursor, generation) => Err(fork.into()),
        }
    }

    /// Prints one validator's stream from `cursor` on, which it advances.
    async fn print_stream(&self, client: &Client, cursor: &Cell<u64>) -> Result<()> {
        let mut stream = client.stream_slashes(cursor.get());
        let mut writer = self.log.list.format.start_list();
        writer.write_items::<SlashRow>(&[])?;
        loop {
            match stream.receive_event().await {
                Ok(slash) if self.is_selected(&slash) => {
                    writer.write_items(&[SlashRow { slash, refund: None }])?
                }
                Ok(_) => {}
                Err(error) => print_diagnostic!("warning: {error}; retrying"),
            }
            cursor.set(stream.cursor());
        }
    }
}

impl LogListing for SlashesArguments {
    type Entry = Slash;
    type Row = SlashRow;

    fn has_filter(&self) -> bool {
        self.provider.is_some()
    }

    fn is_selected(&self, slash: &Slash) -> bool {
        self.provider.is_none_or(|provider| provider == slash.provider)
            && self.log.periods.contains(slash.period)
    }

    fn find_first_sequence(opening: &Checkpoint) -> u64 {
        opening.slash_count
    }

    async fn find_bounds(&self, connection: &mut Connection) -> Result<LogBounds<Slash>> {
        let Some(period) = self.log.periods.get_last() else {
            return Ok(LogBounds {
                head: connection.fetch_head().await?,
                is_past_end: Box::new(|_| false),
            });
        };
        let (head, last_index) = wait_for_period(connection, period).await?;
        Ok(LogBounds { head, is_past_end: Box::new(move |slash| slash.checkpoint > last_index) })
    }

    fn create_reader(
        connection: &Connection,
        cursor: u64,
        hint: &Checkpoint,
    ) -> impl LogReader<Entry = Slash> {
        CertifiedSlashReader::new(connection, cursor).with_hint(hint)
    }

    fn create_pager(&self, client: &Client) -> Pager<Slash> {
        client.list_slashes(self.provider)
    }

    fn create_row_builder(
        connection: &Connection,
    ) -> impl AsyncFnMut(Vec<Slash>) -> Result<Vec<SlashRow>> {
        let mut refunds = RefundFinder::new(connection);
        async move |slashes| {
            let mut rows = Vec::with_capacity(slashes.len());
            for slash in slashes {
                rows.push(SlashRow { refund: refunds.find_matching_refund(&slash).await?, slash });
            }
            Ok(rows)
        }
    }
}
