//! `proofledger slashes`.

mod certified;

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use proofledger_client::Client;
use proofledger_types::{ProviderId, Slash};

use self::certified::CertifiedSlashReader;
use crate::listing::ListOptions;
use crate::network::NetworkOptions;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// List, export or follow slashes
///
/// The challenge column is empty if the cause is a missing proof. Sequence numbers have no gaps and
/// are the same at every honest validator, so a billing job resumes with --cursor set to the last
/// sequence that it processed, plus 1.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger slashes --provider 2
  proofledger slashes --verify --csv > slashes.csv
  proofledger slashes --follow --json --cursor 1500")]
pub struct SlashesArguments {
    /// Only the slashes of this provider
    #[arg(long)]
    provider: Option<ProviderId>,
    /// Keep running, and print new slashes as they are certified
    #[arg(long, conflicts_with = "limit")]
    follow: bool,
    /// Print only slashes that a certificate proves, and fail on an omitted or altered one
    #[arg(long, conflicts_with = "limit")]
    verify: bool,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

impl SlashesArguments {
    pub async fn run(self) -> Result<()> {
        let client = self.network.create_client()?;
        match (self.verify, self.follow) {
            (true, _) => self.print_certified_slashes(&client).await,
            (false, true) => self.print_stream(&client).await,
            (false, false) => self.list.print_list(client.list_slashes(self.provider)).await,
        }
    }

    fn is_selected(&self, slash: &Slash) -> bool {
        self.provider.is_none_or(|provider| provider == slash.provider)
    }

    async fn print_stream(&self, client: &Client) -> Result<()> {
        let mut stream = client.stream_slashes(self.list.cursor);
        let mut writer = self.list.start_list::<Slash>()?;
        loop {
            match stream.receive_event().await {
                Ok(slash) if self.is_selected(&slash) => writer.write_items(&[slash])?,
                Ok(_) => {}
                Err(error) => print_diagnostic!("warning: {error}; retrying"),
            }
        }
    }

    async fn print_certified_slashes(&self, client: &Client) -> Result<()> {
        let mut reader = CertifiedSlashReader::open(client, self.list.cursor).await?;
        let mut writer = self.list.start_list::<Slash>()?;
        loop {
            match reader.read_slashes().await {
                Ok(Some(mut slashes)) => {
                    slashes.retain(|slash| self.is_selected(slash));
                    writer.write_items(&slashes)?;
                    continue;
                }
                result if !self.follow => {
                    return result
                        .map(drop)
                        .context("the list is incomplete; try another --validator");
                }
                Ok(None) => {}
                Err(error) => print_diagnostic!("warning: {error:#}; retrying"),
            }
            reader.choose_random_validator();
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
