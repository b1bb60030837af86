//! `proofledger slashes`.

mod certified;

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use proofledger_client::{Client, ClientError};
use proofledger_types::{Checkpoint, Period, ProviderId, Slash};

pub use self::certified::{CertifiedSlashReader, retry_false_answers};
use crate::connection::{Connection, find_latest_certificate, warn_stale};
use crate::listing::{ListOptions, report_next_cursor};
use crate::network::NetworkOptions;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Verifying this many slashes takes seconds.
const LARGE_DOWNLOAD_SLASH_COUNT: u64 = 5_000_000;

/// List, export or follow slashes
///
/// Certificates prove that no slash is altered or omitted.
/// The challenge column is empty if the cause is a missing proof. Sequence numbers have no gaps and
/// are the same at every honest validator, so a billing job resumes with --cursor set to the last
/// sequence that it processed, plus 1.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger slashes --provider 2
  proofledger slashes --period 12 --csv > slashes.csv
  proofledger slashes --follow --json --cursor 1500")]
pub struct SlashesArguments {
    /// Only the slashes of this provider
    #[arg(long)]
    provider: Option<ProviderId>,
    /// Only the slashes for obligations of this period. A missed challenge can add one until the
    /// period's last challenge has closed
    #[arg(long)]
    period: Option<Period>,
    /// Keep running, and print new slashes as they are certified
    #[arg(long, conflicts_with = "limit")]
    follow: bool,
    /// Verify, as by default, and print every row also as text
    #[arg(long)]
    verify: bool,
    /// Trust one validator. With --provider, this avoids downloading the other providers' slashes
    #[arg(long, conflicts_with = "verify")]
    no_verify: bool,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

impl SlashesArguments {
    pub async fn run(self) -> Result<()> {
        let connect = || self.network.connect();
        match (self.no_verify, self.follow) {
            (false, false) => self.print_certified_slashes(&connect().await?).await,
            (false, true) => self.follow_certified_slashes().await,
            (true, true) => {
                self.print_stream(
                    &self.network.create_checked_client().await?.refuse_stale_answers(),
                )
                .await
            }
            (true, false) => {
                let client = connect().await?.current_client;
                let (pager, cursor) =
                    (client.list_slashes(self.provider), self.find_cursor(&client).await);
                self.list.print_selected(pager, cursor, |slash| self.is_selected(slash)).await
            }
        }
    }

    fn is_selected(&self, slash: &Slash) -> bool {
        self.provider.is_none_or(|provider| provider == slash.provider)
            && self.period.is_none_or(|period| period == slash.period)
    }

    /// Returns `--cursor`, or skips the slashes that precede `--period` if a certificate shows them.
    async fn find_cursor(&self, client: &Client) -> u64 {
        let Some(previous_period) = self.period.and_then(|period| period.checked_sub(1)) else {
            return self.list.cursor;
        };
        let certified = client.get_period_certificate(previous_period).await;
        certified.map_or(0, |certified| certified.checkpoint.slash_count).max(self.list.cursor)
    }

    async fn print_stream(&self, client: &Client) -> Result<()> {
        let mut stream = client.stream_slashes(self.find_cursor(client).await);
        let mut writer = self.list.start_list::<Slash>()?;
        loop {
            match stream.receive_event().await {
                Ok(slash) if self.is_selected(&slash) => writer.write_items(&[slash])?,
                Ok(_) => {}
                Err(error) => print_diagnostic!("warning: {error}; retrying"),
            }
        }
    }

    async fn print_certified_slashes(&self, connection: &Connection) -> Result<()> {
        let head = match connection.get_latest_certificate().await {
            Err(error) if is_before_first_certificate(&error) => Checkpoint::default(),
            result => result?.checkpoint,
        };
        let cursor = self.find_cursor(&connection.client).await;
        let slash_count = head.slash_count.saturating_sub(cursor);
        if self.provider.is_some() && slash_count >= LARGE_DOWNLOAD_SLASH_COUNT {
            print_diagnostic!(
                "Verifying up to {slash_count} slashes of all providers; --cursor or --no-verify is faster."
            );
        }
        let mut reader = CertifiedSlashReader::new(&connection.client, cursor);
        let mut remaining_count = self.list.get_row_limit(self.verify);
        // No header precedes an error, so that a failed export does not look like an empty one.
        let mut batch = reader.read_slashes(&head).await?;
        let mut writer = self.list.start_list::<Slash>()?;
        while let Some(mut slashes) = batch {
            slashes.retain(|slash| self.is_selected(slash));
            let (printed, rest) = slashes.split_at(remaining_count.min(slashes.len()));
            writer.write_items(printed)?;
            remaining_count -= printed.len();
            let has_more =
                |last: &&Slash| remaining_count == 0 && last.sequence + 1 < head.slash_count;
            if let Some(last) = printed.last().filter(has_more) {
                report_next_cursor(rest.first().map_or(last.sequence + 1, |next| next.sequence));
                break;
            }
            drop(slashes);
            batch = reader.read_slashes(&head).await.context("the list is incomplete")?;
        }
        Ok(())
    }

    async fn follow_certified_slashes(&self) -> Result<()> {
        let client = self.network.create_checked_client().await?;
        let current_client = client.refuse_stale_answers();
        let mut reader = CertifiedSlashReader::new(&client, self.find_cursor(&client).await);
        let mut writer = self.list.start_list::<Slash>()?;
        // Returns why the slashes that it printed may not be the last.
        let mut print_new_slashes = async || {
            let (head, stale_reason) = match find_latest_certificate(&current_client).await {
                Ok(latest) => latest,
                Err(error) if is_before_first_certificate(&error) => return Ok(None),
                Err(error) => (client.get_latest_certificate().await?, Some(error.to_string())),
            };
            while let Some(mut slashes) = reader.read_slashes(&head.checkpoint).await? {
                slashes.retain(|slash| self.is_selected(slash));
                writer.write_items(&slashes)?;
            }
            anyhow::Ok(stale_reason)
        };
        let mut was_stale = false;
        loop {
            let stale_reason = match print_new_slashes().await {
                Err(error) if error.is::<std::io::Error>() => return Err(error),
                result => result.unwrap_or_else(|error| Some(format!("{error:#}"))),
            };
            match &stale_reason {
                Some(reason) if !was_stale => warn_stale(&format!("{reason}; retrying")),
                None if was_stale => print_diagnostic!("The list is current again."),
                _ => {}
            }
            was_stale = stale_reason.is_some();
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn is_before_first_certificate(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(ClientError::is_not_found)
}
