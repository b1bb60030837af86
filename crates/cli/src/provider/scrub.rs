//! `proofledger provider scrub`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::Args;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use proofledger_client::Client;
use proofledger_provider::{FileSource, ProviderNeeds, SlotFault, scrub_slots};
use proofledger_types::{OwedSlot, ProviderId};
use serde_json::json;

use crate::connection::open_current_connection;
use crate::output::{format_count, print_json};
use crate::query::QueryOptions;

const MAX_PASS_COUNT: usize = 8;

/// Read the file of every owed, accepted or challenged slot in full, and check its commitment
///
/// Prints each slot that has no intact file, and then exits with code 1. Only files below the
/// given directories count. It writes nothing but --metrics-file, and may run beside the daemon.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger provider scrub --provider 2 --slot-directory /srv/slots --state-directory provider-state")]
pub struct ScrubCommand {
    /// After a complete check, replace this file with the result in Prometheus's text format, for
    /// the textfile collector of node_exporter
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
    #[command(flatten)]
    scrub: ScrubArguments,
}

impl ScrubCommand {
    pub async fn run(self) -> Result<()> {
        let fault_count = self.scrub.check_slots(None).await?;
        if let Some(path) = &self.metrics_file {
            write_metrics(path, self.scrub.provider, fault_count)
                .with_context(|| format!("cannot write --metrics-file {}", path.display()))?;
        }
        ensure!(
            fault_count == 0,
            "{} no intact file",
            format_count(fault_count, "slot has", "slots have")
        );
        Ok(())
    }
}

fn write_metrics(path: &Path, provider: ProviderId, fault_count: usize) -> Result<()> {
    let is_metrics_file =
        |text: Vec<u8>| text.is_empty() || text.starts_with(b"# HELP proofledger_");
    ensure!(
        std::fs::read(path).map_or(true, is_metrics_file),
        "the file exists and has no metrics of a scrub"
    );
    let labels = [("provider".into(), provider.to_string().into())].into_iter();
    let mut registry = Registry::with_prefix_and_labels("proofledger_provider_scrub", labels);
    for (name, help, value) in [
        ("faulty_slots", "Slots for which the last scrub found no intact file", fault_count as u64),
        ("timestamp_seconds", "Unix time at which it ended", UNIX_EPOCH.elapsed()?.as_secs()),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)?;
    Ok(proofledger_directory::replace_file(path, text.as_bytes())?)
}

// The options that `scrub` and `drain` share.
#[derive(Args)]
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
    fn build_source<'a>(&'a self, directories: &'a [PathBuf]) -> FileSource<'a> {
        FileSource {
            directories,
            state_directory: self.state_directory.as_deref(),
            timeout: Duration::from_secs(self.read_timeout_seconds),
            build_launcher_command: super::build_launcher_command,
        }
    }

    /// Prints the slots that have no intact file outside the `drained_directory`, and counts them.
    pub(super) async fn check_slots(&self, drained_directory: Option<&Path>) -> Result<usize> {
        let (mut slots, mut faults, mut read_bytes) = (HashSet::new(), Vec::new(), 0);
        let (mut fetch_result, mut checked_offers) = (Ok(()), HashSet::new());
        // The daemon may accept further offers while the files are read.
        for pass in 0..MAX_PASS_COUNT {
            let (client, needs) = match self.fetch_needs(drained_directory.is_some()).await {
                Err(error) if pass > 0 => {
                    fetch_result = Err(error.context("cannot check for newly accepted offers"));
                    break;
                }
                result => result?,
            };
            let (epoch, mut new_slots) = (client.chain().latest_epoch(), needs.list_needed_slots());
            let pending = needs.offers.iter().filter(|it| !it.is_accepted);
            let pending = pending.filter(|offer| checked_offers.insert(offer.sequence));
            let mut pending =
                Vec::from_iter(pending.map(|it| OwedSlot { slot: it.slot, content: it.content }));
            // Until the directory is deleted, the daemon can accept an offer for any of its files.
            if let Some(directory) = drained_directory.filter(|_| !pending.is_empty()) {
                let directories = [directory.into()];
                let report =
                    scrub_slots(self.build_source(&directories), epoch, &pending, None).await?;
                let absent: HashSet<_> = report.faults.iter().map(|fault| fault.slot).collect();
                pending.retain(|offered| !absent.contains(&offered.slot));
                new_slots.extend(pending);
            }
            new_slots.retain(|owed| slots.insert(owed.slot));
            if pass > 0 && new_slots.is_empty() {
                break;
            }
            let source = self.build_source(&self.slot_directories);
            let report = scrub_slots(source, epoch, &new_slots, drained_directory).await?;
            if pass == 0 {
                super::print_failures(&report.failures);
            }
            faults.extend(report.faults);
            read_bytes += report.read_bytes;
        }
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
        if faults.is_empty() { fetch_result.map(|()| 0) } else { Ok(faults.len()) }
    }

    async fn fetch_needs(&self, decides_deletion: bool) -> Result<(Client, ProviderNeeds)> {
        let (network, provider) = (&self.options.network, self.provider);
        let connection = match decides_deletion {
            true => open_current_connection(&network.create_client()?, network.validator).await?,
            false => network.connect().await?,
        };
        let fetch_count =
            async |client: Client| Ok(client.get_status().await?.ledger.provider_count);
        let count = connection.fetch_confirmed(fetch_count).await?;
        ensure!(
            provider.0 < count,
            "provider {provider} is not registered; the network has {count} providers"
        );
        let min_round = connection.get_min_round();
        let needs =
            ProviderNeeds::fetch_since(&connection.current_client, provider, min_round).await?;
        Ok((connection.current_client, needs))
    }
}
