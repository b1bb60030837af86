//! Reads the participants' files, separate or concatenated.

use std::collections::HashMap;
use std::fs::File;
use std::io::read_to_string;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use encoding_rs_io::DecodeReaderBytes;
use proofledger_types::ValidatorEntry;

use crate::keygen::{parse_api_url, parse_peer_address};
use crate::rows::{CsvRecord, list_required_columns};
use crate::table::{BYTE_ORDER_MARK, Row, Table};

#[derive(Clone, Copy, PartialEq)]
pub enum Identifiers {
    Required,
    /// Rows without an identifier get the lowest unused ones, in row order.
    Optional,
}

pub fn read_validators(paths: &[PathBuf]) -> Result<Vec<ValidatorEntry>> {
    let mut entries = Vec::new();
    for path in paths {
        entries.extend(read_validator_file(path).with_context(|| path.display().to_string())?);
    }
    // Clients would count one server's answer with the stake of both.
    let mut owners = HashMap::new();
    for entry in &entries {
        for address in [&entry.peer_address, entry.api_url.trim_end_matches('/')] {
            if let Some(other) = owners.insert(address, entry).filter(|other| *other != entry) {
                bail!(
                    "validators {:?} and {:?} both have the address {address}",
                    other.name,
                    entry.name
                );
            }
        }
    }
    Ok(entries)
}

fn read_validator_file(path: &Path) -> Result<Vec<ValidatorEntry>> {
    const EXPECTED: &str = "expected a .public.json file from `proofledger keygen --validator`";
    let text =
        read_to_string(DecodeReaderBytes::new(File::open(path)?))?.replace(BYTE_ORDER_MARK, "");
    let documents = serde_json::Deserializer::from_str(&text).into_iter();
    let entries: Vec<ValidatorEntry> = documents.collect::<Result<_, _>>().context(EXPECTED)?;
    ensure!(!entries.is_empty(), "the file is empty; {EXPECTED}");
    for entry in &entries {
        parse_peer_address(&entry.peer_address)
            .and(parse_api_url(&entry.api_url))
            .with_context(|| format!("validator {:?}", entry.name))?;
    }
    Ok(entries)
}

/// Returns the records of the CSV files at `paths`, ordered by identifier.
pub fn read_records<T: CsvRecord>(
    paths: &[PathBuf],
    identifiers: Identifiers,
    commitment_columns: &[&str],
    mut parse_row: impl FnMut(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    let (column, is_required) = (T::COLUMNS[0], identifiers == Identifiers::Required);
    let columns = if is_required { T::COLUMNS } else { &T::COLUMNS[1..] };
    let required_columns = list_required_columns(columns, commitment_columns);
    let (mut numbered, mut unnumbered) = (Vec::new(), Vec::new());
    for path in paths {
        Table::read_file(path)?.parse_rows(&required_columns, |row| {
            let is_numbered = is_required || row.has_value(column);
            let identifier = is_numbered.then(|| row.parse_integer::<u32>(column)).transpose()?;
            let record = parse_row(row)?;
            match identifier {
                Some(identifier) => numbered.push((identifier as usize, path, row.number, record)),
                None => unnumbered.push(record),
            }
            Ok(())
        })?;
    }
    numbered.sort_by_key(|&(identifier, ..)| identifier);

    let hint = match identifiers {
        Identifiers::Required => String::new(),
        Identifiers::Optional => format!("; without a {column} column, rows are numbered in order"),
    };
    let mut records = Vec::with_capacity(numbered.len() + unnumbered.len());
    let (mut unnumbered, mut previous_row) = (unnumbered.into_iter(), None);
    for (identifier, path, row_number, record) in numbered {
        let path = path.display();
        records.extend(unnumbered.by_ref().take(identifier.saturating_sub(records.len())));
        let expected = records.len();
        if identifier < expected
            && let Some((previous_path, previous_number)) = previous_row
        {
            bail!(
                "{path}: row {row_number}: {column} {identifier} is already in row \
                 {previous_number} of {previous_path}{hint}"
            );
        }
        ensure!(
            identifier == expected,
            "{path}: row {row_number}: found {column} {identifier}, but no row has {column} \
             {expected}; identifiers count from 0 without gaps{hint}"
        );
        records.push(record);
        previous_row = Some((path, row_number));
    }
    records.extend(unnumbered);
    Ok(records)
}
