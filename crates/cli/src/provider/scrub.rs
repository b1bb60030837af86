//! `proofledger provider scrub`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use proofledger_provider::{FileSource, ProviderNeeds, ScrubReport, SlotFault, scrub_slots};
use proofledger_types::ProviderId;
use serde_json::json;

use super::account::Account;
use crate::output::print_json;
use crate::query::QueryOptions;

/// Read the file of every owed, accepted or challenged slot in full, and check its commitment
///
/// Prints each slot that has no intact file, and then exits with code 1. Only files below the
/// given directories count. It writes nothing, and may run beside the daemon.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger provider scrub --provider 2 --slot-directory /srv/slots --state-directory provider-state")]
pub struct ScrubArguments {
    /// The provider's identifier
    #[arg(long)]
    provider: ProviderId,
    /// As for `provider run`; may be repeated
    #[arg(long = "slot-directory", value_name = "DIRECTORY", required = true)]
    slot_directories: Vec<PathBuf>,
    /// As for `provider run`. Its catalog tells which slot a damaged file belongs to
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
    /// Give up on a file when a read has not returned for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    read_timeout_seconds: u64,
    #[command(flatten)]
    options: QueryOptions,
}

impl ScrubArguments {
    pub async fn run(self) -> Result<()> {
        let client = self.options.network.connect().await?.current_client;
        // Its error names a provider that is not registered.
        Account::fetch(&client, self.provider).await?;
        let slots = ProviderNeeds::fetch(&client, self.provider).await?.list_needed_slots();
        let source = FileSource {
            directories: &self.slot_directories,
            state_directory: self.state_directory.as_deref(),
            timeout: Duration::from_secs(self.read_timeout_seconds),
            build_launcher_command: super::build_launcher_command,
        };
        let ScrubReport { read_bytes, faults, failures } =
            scrub_slots(source, client.chain().latest_epoch(), &slots).await?;
        super::print_failures(&failures);
        let (slot_count, intact_count) = (slots.len(), slots.len() - faults.len());
        if self.options.json {
            print_json(&json!({
                "slot_count": slot_count,
                "intact_count": intact_count,
                "read_bytes": read_bytes,
                "faults": faults,
            }))?;
        } else {
            for SlotFault { slot, kind, file, cause } in &faults {
                let file = file.as_ref().map(|file| format!("{file}: ")).unwrap_or_default();
                print_line!("slot {slot} is {kind}: {file}{cause}")?;
            }
            print_line!(
                "{intact_count} of {slot_count} slots are intact; read {read_bytes} bytes."
            )?;
        }
        ensure!(faults.is_empty(), "{} slots have no intact file", faults.len());
        Ok(())
    }
}
