//! The provider, customer and slot rows that `genesis` and `market` read.

use anyhow::{Result, ensure};
use proofledger_types::{
    CustomerRecord, Digest, ProofScheme, ProviderId, ProviderRecord, PublicKey, SlotContent,
    SlotRecord,
};

use crate::genesis::{COMPACT_COLUMN, KEYED_COLUMN};
use crate::table::Row;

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

/// Under `compact`, a value in [`KEYED_COLUMN`], or else in [`COMPACT_COLUMN`], replaces `commitment`.
pub fn parse_slot_row(row: &Row, scheme: ProofScheme) -> Result<SlotRecord> {
    let mut record = SlotRecord::parse_row(row)?;
    let column = [KEYED_COLUMN, COMPACT_COLUMN].into_iter().find(|column| row.has_value(column));
    if let Some(column) = column.filter(|_| scheme == ProofScheme::Compact) {
        record.content.commitment = Digest(row.parse_field(column, parse_hex)?);
    }
    Ok(record)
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
