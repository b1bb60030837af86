//! `proofledger permit`, and the file that it writes for `provider fetch`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use proofledger_client::RetrievalError;
use proofledger_types::{Digest, ProviderId, RetrievalPermission, Round};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::error::ErrorCode;
use crate::network::NetworkOptions;
use crate::output::format_count;
use crate::retrieve::{SelectedFile, Selection};
use crate::table::Table;

/// Let another provider download your slots from their current one
///
/// Send the output to that provider, who runs `proofledger provider fetch`. It has the mask keys, so it
/// is as secret as the files, but only that provider's key can use it. It ends when it expires, or when
/// you replace your key.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger permit --customer 1 --key customer.key --manifest commitments.csv --provider 3 --output permission.json")]
pub struct PermitArguments {
    #[command(flatten)]
    selection: Selection,
    /// The provider that may download
    #[arg(long)]
    provider: ProviderId,
    /// The least time for which it may do so
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// The file to create. It must not exist
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Serialize, Deserialize)]
pub struct PermissionFile {
    pub slots: Vec<PermittedSlot>,
}

#[derive(Serialize, Deserialize)]
pub struct PermittedSlot {
    pub permission: RetrievalPermission,
    pub mask_key: Digest,
}

impl PermissionFile {
    pub fn read_file(path: &Path) -> Result<Self> {
        serde_json::from_str(Table::read_file(path)?.get_text()).map_err(|error| {
            let message = format!("{} is not an output of `proofledger permit`", path.display());
            ErrorCode::InvalidInput.attach_to(anyhow::Error::new(error).context(message))
        })
    }
}

impl PermitArguments {
    pub async fn run(self) -> Result<()> {
        let Self { selection, provider, valid_for, output, network } = &self;
        let (client, customer) = (network.create_checked_client().await?, selection.customer);
        client.get_provider(*provider).await?;
        let (key, files) = selection.resolve_files(&client).await?;
        let interval_ms = client.chain().latest_epoch().parameters().min_round_interval_ms;
        let round_count = valid_for.as_millis().div_ceil(interval_ms.max(1).into());
        let round = client.get_recent_round(Round(0)).await?;
        let expiry_round = round.saturating_add(round_count.try_into().unwrap_or(u64::MAX));
        let mut slots = Vec::new();
        for SelectedFile { row, file, .. } in files {
            let file = file.with_context(|| format!("row {}", row.unwrap_or_default()))?;
            for slot in file.slots {
                if client.get_slot_terms(slot).await?.customer != Some(customer) {
                    let error = RetrievalError::WrongCustomer { slot, customer };
                    return Err(ErrorCode::InvalidInput.attach_to(error.into()));
                }
                let identity = client.chain().identity();
                let permission = RetrievalPermission::sign(
                    identity,
                    &key,
                    (customer, slot),
                    *provider,
                    expiry_round,
                );
                slots.push(PermittedSlot { permission, mask_key: file.mask_key });
            }
        }
        let slot_count = slots.len();
        let write_file = || -> Result<()> {
            // Only its owner can read a temporary file.
            let mut file = NamedTempFile::new_in(output.parent().unwrap_or(Path::new("")))?;
            writeln!(file, "{}", serde_json::to_string_pretty(&PermissionFile { slots })?)?;
            Ok(proofledger_directory::persist_file(file.as_file(), file.path(), output, false)?)
        };
        write_file().with_context(|| format!("cannot create {}", output.display()))?;
        Ok(print_line!(
            "Provider {provider} may download {} until round {expiry_round}. Send it {}.",
            format_count(slot_count, "slot", "slots"),
            output.display()
        )?)
    }
}
