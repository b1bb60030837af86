//! The provider, customer and slot rows that `genesis` and `market` read.

use anyhow::{Result, ensure};
use proofledger_types::compact::KEYED_COMMITMENT_VERSION;
use proofledger_types::{
    CustomerRecord, Digest, ProofScheme, ProtocolVersion, ProviderId, ProviderRecord, PublicKey,
    SlotContent, SlotRecord,
};

use crate::genesis::{COMPACT_COLUMN, KEYED_COLUMN};
use crate::table::Row;

/// If it is 1, `market assign` also applies a row whose file has a slot with another commitment.
pub const REPLACEMENT_COLUMN: &str = "replaces_slot";

/// A registry record with a CSV form.
pub trait CsvRecord: Sized {
    /// The first column holds the identifier.
    const COLUMNS: &[&str];

    fn parse_row(row: &Row) -> Result<Self>;
}

impl CsvRecord for ProviderRecord {
    const COLUMNS: &[&str] = &["provider", "public_key", "collateral"];

    fn parse_row(row: &Row) -> Result<Self> {
        Ok(Self {
            public_key: row.parse_field("public_key", parse_public_key)?,
            collateral: row.parse_integer("collateral")?,
        })
    }
}

impl CsvRecord for CustomerRecord {
    const COLUMNS: &[&str] = &["customer", "public_key", "challenge_quota"];

    fn parse_row(row: &Row) -> Result<Self> {
        Ok(Self {
            public_key: row.parse_field("public_key", parse_public_key)?,
            challenge_quota: row.parse_integer("challenge_quota")?,
        })
    }
}

impl CsvRecord for SlotRecord {
    const COLUMNS: &[&str] = &["slot", "provider", "commitment", "size_bytes"];

    fn parse_row(row: &Row) -> Result<Self> {
        Ok(Self {
            provider: ProviderId(row.parse_integer("provider")?),
            content: SlotContent {
                commitment: Digest(row.parse_field("commitment", parse_hex)?),
                size_bytes: row.parse_integer("size_bytes")?,
            },
        })
    }
}

/// Returns the columns that replace `commitment` for a new slot under `scheme`, the preferred one first.
pub fn list_commitment_columns(
    scheme: ProofScheme,
    version: ProtocolVersion,
) -> &'static [&'static str] {
    match scheme {
        ProofScheme::Compact if version >= KEYED_COMMITMENT_VERSION => {
            &[KEYED_COLUMN, COMPACT_COLUMN]
        }
        ProofScheme::Compact => &[COMPACT_COLUMN, KEYED_COLUMN],
        _ => &[],
    }
}

pub fn parse_slot_row(row: &Row, commitment_columns: &[&str]) -> Result<SlotRecord> {
    let mut record = SlotRecord::parse_row(row)?;
    if let Some(column) = commitment_columns.iter().find(|column| row.has_value(column)) {
        record.content.commitment = Digest(row.parse_field(column, parse_hex)?);
    }
    Ok(record)
}

/// The slots that the file of a row may have, beside the one that the row would assign.
#[derive(Default)]
pub struct OtherRecords {
    /// With the `compact` commitment of the other protocol versions.
    pub compact: Option<SlotRecord>,
    /// With the commitment from before the adoption of `compact`.
    pub earlier_scheme: Option<SlotRecord>,
}

/// Returns none if `row` is meant to replace such slots.
pub fn parse_other_records(row: &Row, commitment_columns: &[&str]) -> Result<OtherRecords> {
    let is_replacement =
        row.has_value(REPLACEMENT_COLUMN) && row.parse_integer::<u64>(REPLACEMENT_COLUMN)? != 0;
    if is_replacement || !commitment_columns.iter().any(|column| row.has_value(column)) {
        return Ok(OtherRecords::default());
    }
    let has_both = commitment_columns.iter().all(|column| row.has_value(column));
    Ok(OtherRecords {
        compact: parse_slot_row(row, &commitment_columns[1..]).ok().filter(|_| has_both),
        earlier_scheme: parse_slot_row(row, &[]).ok(),
    })
}

pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let public_key = PublicKey(parse_hex(text)?);
    ensure!(
        public_key.is_valid(),
        "not an Ed25519 point, or a small-order point for which anyone can sign; \
         use the public key that `proofledger keygen` prints"
    );
    Ok(public_key)
}

pub fn parse_hex(text: &str) -> Result<[u8; 32]> {
    let mut bytes = [0; 32];
    let result = hex::decode_to_slice(text, &mut bytes);
    ensure!(result.is_ok(), "expected 64 hexadecimal digits");
    Ok(bytes)
}
