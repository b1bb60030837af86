//! `proofledger provider fetch`.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use proofledger_client::{Client, FileRequest};
use proofledger_provider::get_slot_path;
use proofledger_types::{ProviderId, Requester, SlotId, files};

use crate::connection::open_current_connection;
use crate::output::format_count;
use crate::permit::{PermissionFile, PermittedSlot};
use crate::retrieve::{Download, DownloadOptions};

/// Download moved slots from their current provider, with their customer's permission
///
/// Each file is verified, and stored under its slot's identifier. A running daemon then accepts the
/// offer. After an interruption or a failure, the same command continues where it stopped.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger provider fetch --provider 3 --key provider.key --permission permission.json --slot-directory /srv/slots")]
pub struct FetchArguments {
    /// The provider's identifier
    #[arg(long)]
    provider: ProviderId,
    /// The provider's current key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The customer's output of `proofledger permit`
    #[arg(long, value_name = "FILE")]
    permission: PathBuf,
    /// Only this slot of the permission; may be repeated [default: those that are offered to the provider]
    #[arg(long = "slot", value_name = "SLOT")]
    slots: Vec<SlotId>,
    /// Where to store the files
    #[arg(long, value_name = "DIRECTORY")]
    slot_directory: PathBuf,
    #[command(flatten)]
    options: DownloadOptions,
}

impl FetchArguments {
    pub async fn run(self) -> Result<()> {
        let (provider, path) = (self.provider, self.permission.display());
        let key = files::read_key_file(&self.key)?.to_signing_key();
        let mut permitted = PermissionFile::read_file(&self.permission)?.slots;
        for grantee in permitted.iter().map(|it| it.permission.grantee) {
            ensure_coded!(
                grantee == provider,
                InvalidInput,
                "{path} is for provider {grantee}, not {provider}"
            );
        }
        for &slot in &self.slots {
            let is_listed = permitted.iter().any(|it| it.permission.slot == slot);
            ensure_coded!(is_listed, InvalidInput, "{path} has no permission for slot {slot}");
        }
        let client = self.options.network.create_checked_client().await?;
        // A customer must not fill the disk with files that the market has not offered.
        let mut selected = HashSet::<_>::from_iter(self.slots.iter().copied());
        if selected.is_empty() {
            let connection =
                open_current_connection(&client, self.options.network.validator).await?;
            let fetch_slots = async |client: Client| {
                let offers = client.list_offers(Some(provider)).fetch_all().await?;
                let owed = client.list_owed_slots(provider, false).fetch_all().await?;
                Ok(offers.iter().map(|it| it.slot).chain(owed.iter().map(|it| it.slot)).collect())
            };
            selected = connection.fetch_agreed(fetch_slots).await?;
        }
        let listed_count = permitted.len();
        permitted.retain(|it| selected.contains(&it.permission.slot));
        ensure_coded!(
            !permitted.is_empty(),
            NotFound,
            "no slot of {path} is offered to provider {provider}; wait for `market move`, or name the slots with --slot"
        );
        if self.slots.is_empty() && permitted.len() < listed_count {
            let skipped_count = listed_count - permitted.len();
            print_diagnostic!(
                "Skipping {} not offered to provider {provider}.",
                format_count(skipped_count, "slot that is", "slots that are")
            );
        }
        let plan_download = |PermittedSlot { permission, mask_key }| {
            let output = get_slot_path(&self.slot_directory, permission.slot);
            let request = FileRequest::new(permission.slot, mask_key, &output);
            Download {
                row: None,
                output: Some(output),
                sources: Ok(vec![(Requester::Grantee(permission), request)]),
            }
        };
        self.options
            .run_downloads(&client, key, None, permitted.into_iter().map(plan_download).collect())
            .await
    }
}
