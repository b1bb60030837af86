//! `proofledger slashes`.

use anyhow::Result;
use clap::Args;
use proofledger_types::{ProviderId, Slash};

use crate::listing::ListOptions;
use crate::network::NetworkOptions;

/// List, export or follow slashes
///
/// The challenge column is empty if the cause is a missing proof. Sequence numbers have no gaps and
/// are the same at every honest validator, so a billing job resumes with --cursor set to the last
/// sequence that it processed, plus 1.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger slashes --provider 2
  proofledger slashes --csv > slashes.csv
  proofledger slashes --follow --json --cursor 1500")]
pub struct SlashesArguments {
    /// Only the slashes of this provider
    #[arg(long)]
    provider: Option<ProviderId>,
    /// Keep running, and print new slashes as they are certified
    #[arg(long, conflicts_with = "limit")]
    follow: bool,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

impl SlashesArguments {
    pub async fn run(self) -> Result<()> {
        let client = self.network.create_client()?;
        if !self.follow {
            return self.list.print_list(client.list_slashes(self.provider)).await;
        }
        let mut stream = client.stream_slashes(self.list.cursor);
        let mut writer = self.list.start_list::<Slash>()?;
        loop {
            match stream.receive_event().await {
                Ok(slash) if self.provider.is_some_and(|provider| provider != slash.provider) => {}
                Ok(slash) => writer.write_items(&[slash])?,
                Err(error) => {
                    print_diagnostic!("warning: {error}; retrying at cursor {}", stream.cursor());
                }
            }
        }
    }
}
