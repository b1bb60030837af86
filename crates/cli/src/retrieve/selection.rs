//! The options with which a customer names its files, for `retrieve` and `permit`.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use clap::{ArgGroup, Args};
use proofledger_client::{Client, RetrievalError};
use proofledger_types::{Account, CustomerId, Digest, SigningKey, SlotId, files};

use super::manifest::{ManifestEntry, ManifestRow, get_salt, read_manifest};
use crate::error::ErrorCode;
use crate::rows::parse_hex;
use crate::table::Table;

#[derive(Args)]
#[command(group = ArgGroup::new("files").required(true).args(["manifest", "slot"]))]
#[command(group = ArgGroup::new("mask").args(["mask_key", "mask_key_file"]).conflicts_with("manifest"))]
pub struct Selection {
    /// The customer for whom the slots are stored
    #[arg(long)]
    pub customer: CustomerId,
    /// The customer's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The output of `proofledger commitment`, or any CSV file with the columns mask_key, and slot or
    /// commitment. The column file names the outputs
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Only the row of --manifest that has this value in the column file; may be repeated
    #[arg(long = "file", value_name = "NAME", conflicts_with = "slot")]
    names: Vec<String>,
    /// One slot, instead of a manifest
    #[arg(long, requires = "mask")]
    slot: Option<SlotId>,
    /// A file with the slot's mask key in hexadecimal, or a manifest with the slot's row
    #[arg(long, value_name = "FILE")]
    mask_key_file: Option<PathBuf>,
    /// The slot's mask key. Other users of the machine can see a command's arguments
    #[arg(long, value_name = "HEX")]
    mask_key: Option<Digest>,
    /// The commitment that you have computed from the file. A part of a file needs it, unless
    /// --mask-key-file is a manifest
    #[arg(long, value_name = "HEX", conflicts_with = "manifest")]
    commitment: Option<Digest>,
    /// The size of the file, likewise for a part that reaches its end
    #[arg(long, value_name = "BYTES", conflicts_with = "manifest")]
    size_bytes: Option<u64>,
}

pub struct SelectedFile {
    pub row: Option<u64>,
    pub name: Option<String>,
    pub file: Result<StoredFile>,
}

pub struct StoredFile {
    /// Not empty. Those that a provider owes come first.
    pub slots: Vec<SlotId>,
    pub mask_key: Digest,
    pub commitment: Option<Digest>,
    pub keyed_commitment: Option<Digest>,
    pub size_bytes: Option<u64>,
}

/// Returns the slots of `customer` by [`get_salt`]. Those that a provider owes come first.
pub async fn fetch_slots_by_salt(
    client: &Client,
    customer: CustomerId,
) -> Result<HashMap<[u8; 16], Vec<SlotId>>> {
    let mut slots = client.list_customer_slots(customer).await?;
    slots.sort_by_key(|terms| terms.provider.is_none());
    let mut slots_by_salt = HashMap::<_, Vec<_>>::new();
    for terms in slots {
        slots_by_salt.entry(get_salt(terms.content.commitment)).or_default().push(terms.slot);
    }
    Ok(slots_by_salt)
}

impl Selection {
    /// Returns the customer's key, and the slots of each selected file.
    pub async fn resolve_files(&self, client: &Client) -> Result<(SigningKey, Vec<SelectedFile>)> {
        let (account, key) =
            (Account::Customer(self.customer), files::read_key_file(&self.key)?.to_signing_key());
        let (expected, actual) = (client.get_account_key(account).await?, key.public_key());
        if expected != actual {
            let error = anyhow!(RetrievalError::WrongKey { account, expected, actual });
            return Err(
                ErrorCode::InvalidInput.attach_to(error.context(self.key.display().to_string()))
            );
        }
        let files = match (&self.manifest, self.slot) {
            (Some(path), _) => self.resolve_manifest(client, path).await?,
            (None, slot) => {
                let file =
                    self.resolve_slot(client, slot.expect("clap requires one of them")).await?;
                vec![SelectedFile { row: None, name: None, file: Ok(file) }]
            }
        };
        Ok((key, files))
    }

    async fn resolve_slot(&self, client: &Client, slot: SlotId) -> Result<StoredFile> {
        let build_file = |mask_key, commitment| StoredFile {
            slots: vec![slot],
            mask_key,
            commitment: self.commitment.or(commitment),
            keyed_commitment: None,
            size_bytes: self.size_bytes,
        };
        let Some(path) = &self.mask_key_file else {
            return Ok(build_file(self.mask_key.expect("clap requires one of them"), None));
        };
        if let Ok(bytes) = parse_hex(Table::read_file(path)?.get_text().trim()) {
            return Ok(build_file(Digest(bytes), None));
        }
        let rows = read_manifest(path)
            .context("--mask-key-file has neither 64 hexadecimal digits nor a manifest")?;
        let actual = client.get_slot_terms(slot).await?.content.commitment;
        let is_match =
            |it: &ManifestEntry| it.slot == Some(slot) || it.salt == Some(get_salt(actual));
        let entry = rows.into_iter().flat_map(|row| row.entry).find(is_match).ok_or_else(|| {
            let message = anyhow!(
                "{} has no valid row for slot {slot}, whose commitment is {actual}",
                path.display()
            );
            ErrorCode::InvalidInput.attach_to(message)
        })?;
        let keyed_commitment = entry.keyed_commitment.filter(|_| self.commitment.is_none());
        let size_bytes = self.size_bytes.or(entry.size_bytes);
        Ok(StoredFile {
            keyed_commitment,
            size_bytes,
            ..build_file(entry.mask_key, entry.commitment)
        })
    }

    async fn resolve_manifest(&self, client: &Client, path: &Path) -> Result<Vec<SelectedFile>> {
        let (customer, mut rows) = (self.customer, read_manifest(path)?);
        for name in &self.names {
            let is_listed = rows.iter().any(|row| row.name.as_ref() == Some(name));
            ensure_coded!(
                is_listed,
                InvalidInput,
                "{} has no row with the file {name:?}",
                path.display()
            );
        }
        rows.retain(|row| {
            self.names.is_empty() || row.name.as_ref().is_some_and(|it| self.names.contains(it))
        });
        let mut slots_by_salt = HashMap::new();
        if rows.iter().flat_map(|row| &row.entry).any(|entry| entry.slot.is_none()) {
            slots_by_salt = fetch_slots_by_salt(client, customer).await?;
        }
        let find_slots = |entry: ManifestEntry| {
            let matches = entry.salt.iter().flat_map(|salt| slots_by_salt.get(salt));
            let slots =
                entry.slot.map_or_else(|| matches.flatten().copied().collect(), |slot| vec![slot]);
            ensure_coded!(
                !slots.is_empty(),
                NotFound,
                "no slot of customer {customer} has this commitment; a new slot counts once its \
                 provider has accepted it and the next period has opened"
            );
            let ManifestEntry { mask_key, commitment, keyed_commitment, size_bytes, .. } = entry;
            Ok(StoredFile { slots, mask_key, commitment, keyed_commitment, size_bytes })
        };
        let resolve_row = |ManifestRow { number, name, entry }| SelectedFile {
            row: Some(number),
            name,
            file: entry.and_then(find_slots),
        };
        Ok(rows.into_iter().map(resolve_row).collect())
    }
}
