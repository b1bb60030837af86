//! The provider, customer and slot rows that `genesis` and `market` read.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, ensure};
use proofledger_types::{
    CustomerRecord, Digest, ProofScheme, ProviderId, ProviderRecord, PublicKey, SlotContent,
    SlotId, SlotRecord,
};

use crate::error::ErrorCode;
use crate::genesis::{COMPACT_COLUMN, KEYED_COLUMN, TUPLE_COLUMN};
use crate::table::{Row, Table};

/// If it is 1, `market assign` also applies a row whose file has a slot with another commitment.
pub const REPLACEMENT_COLUMN: &str = "replaces_slot";
/// With n in it, `market assign` applies a row unless its provider has n slots with that content.
pub const COPY_NUMBER_COLUMN: &str = "copy_number";
pub const UNKEYED_COLUMN: &str = "unkeyed_commitment";
/// The columns for the kinds of `compact` commitment, the newest first.
pub const COMPACT_COLUMNS: [&str; 3] = [TUPLE_COLUMN, KEYED_COLUMN, COMPACT_COLUMN];
/// No provider could hash a larger file in order to accept its slot.
const MAX_SLOT_BYTES: u64 = 1 << 50;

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
        parse_slot_row(row, &[])
    }
}

/// Returns the columns that replace `commitment` for a new slot under `scheme`, the preferred one first.
pub fn list_commitment_columns(scheme: ProofScheme) -> &'static [&'static str] {
    if scheme == ProofScheme::Compact { &COMPACT_COLUMNS } else { &[] }
}

/// Returns those of `columns` that a header must have. `commitment_columns` can replace `commitment`.
pub fn list_required_columns<'a>(columns: &[&'a str], commitment_columns: &[&str]) -> Vec<&'a str> {
    let is_required = |column: &&str| *column != "commitment" || commitment_columns.is_empty();
    columns.iter().copied().filter(is_required).collect()
}

pub fn parse_slot_row(row: &Row, commitment_columns: &[&str]) -> Result<SlotRecord> {
    let provider = ProviderId(row.parse_integer("provider")?);
    // A replaced value still identifies a slot of an earlier scheme, so it must be valid.
    if row.has_value("commitment") {
        row.parse_field("commitment", parse_hex)?;
    }
    let column = commitment_columns.iter().find(|column| row.has_value(column));
    let commitment = Digest(row.parse_field(column.unwrap_or(&"commitment"), parse_hex)?);
    let size_bytes = check_slot_size(row.parse_integer("size_bytes")?)?;
    Ok(SlotRecord { provider, content: SlotContent { commitment, size_bytes } })
}

pub fn check_slot_size(size_bytes: u64) -> Result<u64> {
    ensure!(
        size_bytes <= MAX_SLOT_BYTES,
        "size_bytes is {size_bytes}, but a slot has at most {MAX_SLOT_BYTES} bytes (1 PiB)"
    );
    Ok(size_bytes)
}

/// What decides whether the file of a row has a slot already.
pub struct SlotDetails {
    /// Counted from 1.
    pub copy_number: usize,
    /// The row replaces a slot with another commitment, whose identifier it may have.
    pub is_replacement: bool,
    /// The slots with the row's earlier kinds of `compact` commitment.
    pub other_compact: Vec<SlotRecord>,
    /// The slot with the commitment from before the adoption of `compact`.
    pub earlier_scheme: Option<SlotRecord>,
}

impl SlotDetails {
    pub fn compute_digest(&self) -> Digest {
        let Self { copy_number, is_replacement, other_compact, earlier_scheme } = self;
        let fields = (*copy_number as u64, is_replacement, other_compact, earlier_scheme);
        Digest::hash_value("proofledger/v6/slot-details", &fields)
    }
}

pub fn parse_slot_details(row: &Row, commitment_columns: &[&str]) -> Result<SlotDetails> {
    let parse_number = |column| row.has_value(column).then(|| row.parse_integer::<u32>(column));
    let copy_number = parse_number(COPY_NUMBER_COLUMN).unwrap_or(Ok(1))? as usize;
    ensure!(copy_number > 0, "{COPY_NUMBER_COLUMN} is 0, but counts from 1");
    let is_replacement = parse_number(REPLACEMENT_COLUMN).unwrap_or(Ok(0))? != 0;
    let mut details = SlotDetails {
        copy_number,
        is_replacement,
        other_compact: Vec::new(),
        earlier_scheme: None,
    };
    if !is_replacement && commitment_columns.iter().any(|column| row.has_value(column)) {
        let columns = commitment_columns.iter().filter(|column| row.has_value(column)).skip(1);
        details.other_compact = columns.flat_map(|column| parse_slot_row(row, &[column])).collect();
        details.earlier_scheme = parse_slot_row(row, &[]).ok();
    }
    Ok(details)
}

/// Reads the unkeyed commitments in the output of `commitment` or `provider index --all`.
pub fn read_unkeyed_contents(path: &Path) -> Result<HashSet<SlotContent>> {
    let contents = Table::read_file(path)?.parse_rows(&["size_bytes"], |row| {
        let column = if row.has_value(COMPACT_COLUMN) { COMPACT_COLUMN } else { UNKEYED_COLUMN };
        let commitment = Digest(row.parse_field(column, parse_hex)?);
        Ok(SlotContent { commitment, size_bytes: row.parse_integer("size_bytes")? })
    });
    Ok(contents.map_err(|error| ErrorCode::InvalidInput.attach_to(error))?.into_iter().collect())
}

/// Reads the distinct values of the column `slot`, in the order of the file.
pub fn read_slots(path: &Path) -> Result<Vec<SlotId>> {
    let read_rows = || {
        Table::read_file(path)?.parse_rows(&["slot"], |row| row.parse_integer("slot").map(SlotId))
    };
    let mut slots = read_rows().map_err(|error| ErrorCode::InvalidInput.attach_to(error))?;
    let mut seen = HashSet::new();
    slots.retain(|&slot| seen.insert(slot));
    Ok(slots)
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
