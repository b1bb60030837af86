//! `proofledger slashes`.

mod certified;
mod settlement;

use std::future::ready;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{FutureExt, StreamExt, stream};
use proofledger_client::Client;
use proofledger_types::{CertifiedCheckpoint, Checkpoint, Period, ProviderId, Slash};
use rand::seq::SliceRandom;

pub use self::certified::CertifiedSlashReader;
pub use self::settlement::wait_for_slashes;
use crate::connection::{Connection, SurveyTimeouts, warn_stale};
use crate::customer::fetch_closing_checkpoint;
use crate::listing::{ListOptions, ListWriter, report_next_cursor};
use crate::network::NetworkOptions;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Without a sign of new slashes, `--follow` asks all validators only this often.
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);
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
    /// Only the slashes for obligations of this period. It waits for those of the certified misses,
    /// and warns if the period or one of its challenges is still open
    #[arg(long)]
    period: Option<Period>,
    /// Keep running, and print new slashes as they are certified
    #[arg(long, conflicts_with = "limit")]
    follow: bool,
    /// Verify, as by default, and print every row also as text
    #[arg(long)]
    verify: bool,
    /// Check no certificate. With --provider, this avoids downloading the other providers' slashes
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
            (false, false) => self.print_certified_slashes(connect().await?).await,
            (false, true) => self.follow_certified_slashes().await,
            (true, true) => {
                self.print_stream(
                    &self.network.create_checked_client().await?.refuse_stale_answers(),
                )
                .await
            }
            (true, false) => {
                let mut connection = connect().await?;
                if let Some(period) = self.period {
                    wait_for_period(&mut connection, period).await?;
                }
                let cursor = self.find_cursor(&connection.client).await;
                let list_slashes = |client: &Client| client.list_slashes(self.provider);
                let is_selected = |slash: &Slash| self.is_selected(slash);
                self.list.print_selected(&connection, list_slashes, cursor, is_selected).await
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

    async fn print_certified_slashes(&self, mut connection: Connection) -> Result<()> {
        let head = match self.period {
            Some(period) => wait_for_period(&mut connection, period).await?,
            None => connection.fetch_head().await?,
        };
        let cursor = self.find_cursor(&connection.client).await;
        let slash_count = head.slash_count.saturating_sub(cursor);
        if self.provider.is_some() && slash_count >= LARGE_DOWNLOAD_SLASH_COUNT {
            print_diagnostic!(
                "Verifying up to {slash_count} slashes of all providers; --cursor or --no-verify is faster."
            );
        }
        let mut reader = CertifiedSlashReader::new(&connection, cursor);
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
        let cursor = self.find_cursor(&client).await;
        let mut position = FollowPosition { cursor, checkpoint: Checkpoint::default() };
        let mut writer = self.list.start_list::<Slash>()?;
        let mut was_stale = false;
        loop {
            let stale_reason =
                match self.print_new_slashes(&client, &mut position, &mut writer).await {
                    Err(error) if error.is::<std::io::Error>() || error.is::<Fork>() => {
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
            let is_expected = |head: &Checkpoint| was_stale || head.slash_count > position.cursor;
            let _ =
                tokio::time::timeout(SURVEY_INTERVAL, wait_for_head(&client, is_expected)).await;
        }
    }

    /// Returns why the slashes that it printed may not be the last.
    async fn print_new_slashes(
        &self,
        client: &Client,
        position: &mut FollowPosition,
        writer: &mut ListWriter<'_>,
    ) -> Result<Option<String>> {
        let connection =
            Connection::open(client, self.network.validator, SurveyTimeouts::QUERY).await?;
        let head = connection.fetch_head().await?;
        position.check_history(&connection, &head).await?;
        let mut reader =
            CertifiedSlashReader::new(&connection, position.cursor).with_hint(&position.checkpoint);
        while let Some(mut slashes) = reader.read_slashes(&head).await? {
            let checkpoint = reader.get_listing_checkpoint().expect("slashes were read").clone();
            *position = FollowPosition { cursor: checkpoint.slash_count, checkpoint };
            slashes.retain(|slash| self.is_selected(slash));
            writer.write_items(&slashes)?;
        }
        Ok(connection.stale_reason)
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
    /// It lists the last slash that was read. The default stands for none.
    checkpoint: Checkpoint,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "FORK: the chain no longer contains checkpoint {0}, as after `recover`, so some of the printed \
     slashes may not exist; export the list again from the start"
)]
pub struct Fork(proofledger_types::CheckpointIndex);

impl FollowPosition {
    /// Fails with [`Fork`] if the slashes that were read are not a prefix of those of `head`.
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

/// Returns a certified checkpoint that covers the slashes of `period`. It warns if more may follow.
pub async fn wait_for_period(connection: &mut Connection, period: Period) -> Result<Checkpoint> {
    let head = connection.fetch_head().await?;
    if head.period <= period {
        print_diagnostic!("warning: period {period} has not closed, so more slashes may follow");
        return Ok(head);
    }
    let challenge_count = fetch_closing_checkpoint(connection, period).await?.challenge_count;
    if head.closed_challenge_end.0 < challenge_count {
        print_diagnostic!(
            "warning: challenges of period {period} are still open, so more slashes may follow"
        );
    }
    Ok(match wait_for_slashes(connection, head.index).await {
        Ok(later) => std::cmp::max_by_key(head, later, |checkpoint| checkpoint.index),
        Err(error) => {
            print_diagnostic!("warning: {error:#}");
            head
        }
    })
}
