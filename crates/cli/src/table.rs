//! Reads CSV files as spreadsheets save them. A file that has two plausible meanings is refused.
//!
//! Columns may come in any order, and other columns are ignored. In concatenated files, each
//! further header starts a section with its own delimiter, columns and number format.

mod numbers;
mod records;
mod sections;
mod totals;

use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use encoding_rs_io::DecodeReaderBytes;
use proofledger_types::Digest;

use self::numbers::is_plain_number;
use self::records::RecordReader;
use self::sections::{Section, find_sections, is_value};
use self::totals::TotalDetector;

pub const BYTE_ORDER_MARK: char = '\u{feff}';
/// The columns that people write with thousands separators, unlike identifiers.
const AMOUNT_COLUMNS: [&str; 3] = ["amount", "collateral", "withdrawn_total"];
const COUNT_COLUMNS: [&str; 3] = ["size_bytes", "challenge_quota", "extent_quota"];

/// The text of a CSV file, without byte order marks. Each line ends with a line feed.
pub struct Table {
    path: PathBuf,
    text: String,
}

/// One data row.
pub struct Row<'a> {
    /// Counted from 1, as a spreadsheet shows it.
    pub number: u64,
    record: &'a RecordReader<'a>,
    section: &'a Section<'a>,
}

fn is_quantity_column(column: &str) -> bool {
    AMOUNT_COLUMNS.contains(&column) || COUNT_COLUMNS.contains(&column)
}

impl Table {
    pub fn read_file(path: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| DecodeReaderBytes::new(file).read_to_end(&mut bytes))
            .with_context(|| path.display().to_string())?;
        let mut text = String::from_utf8(bytes)
            .unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into_owned());
        for (pattern, replacement) in [("\u{feff}", ""), ("\r\n", "\n"), ("\r", "\n")] {
            if text.contains(pattern) {
                text = text.replace(pattern, replacement);
            }
        }
        if !text.ends_with('\n') {
            text.push('\n');
        }
        Ok(Self { path: path.to_owned(), text })
    }

    pub fn get_text(&self) -> &str {
        &self.text
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::hash_bytes(self.text.as_bytes())
    }

    /// Converts each non-empty data row with `parse_row`.
    pub fn parse_rows<T>(
        &self,
        required_columns: &[&str],
        mut parse_row: impl FnMut(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut parse_sections = || -> Result<Vec<T>> {
            let mut items = Vec::new();
            for section in &find_sections(&self.text, required_columns)? {
                let (mut record, mut totals) = (section.create_reader(), TotalDetector::default());
                while record.read_record()? {
                    let row = Row { number: record.row_number, record: &record, section };
                    if record.has_value_from(0) {
                        let item = totals.check_row(&row).and_then(|()| parse_row(&row));
                        items.push(item.with_context(|| format!("row {}", row.number))?);
                    }
                }
            }
            Ok(items)
        };
        parse_sections().with_context(|| self.path.display().to_string())
    }
}

impl Row<'_> {
    /// Returns whether the header has `column` and this row has a value in it.
    pub fn has_value(&self, column: &str) -> bool {
        self.iter_indexes(column).any(|index| !self.record.get_field(index).is_empty())
    }

    pub fn has_column(&self, column: &str) -> bool {
        self.iter_indexes(column).next().is_some()
    }

    fn iter_indexes(&self, column: &str) -> impl Iterator<Item = usize> {
        let columns = self.section.column_names.iter().enumerate();
        columns.filter(move |(_, name)| *name == column).map(|(index, _)| index)
    }

    /// Converts the trimmed text of `column` with `parse`, and names both in an error.
    pub fn parse_field<T, E: Display>(
        &self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T> {
        let mut indexes = self.iter_indexes(column);
        let index = indexes.next().with_context(|| format!("the header has no column {column}"))?;
        let text = self.record.get_field(index);
        ensure!(indexes.next().is_none(), "the header has more than one column named {column}");
        ensure!(!text.is_empty(), "{column} is empty");
        parse(text).map_err(|cause| {
            anyhow!("{column} is {:?}: {cause}", text.chars().take(80).collect::<String>())
        })
    }

    pub fn parse_integer<T: TryFrom<u64>>(&self, column: &str) -> Result<T> {
        self.iter_indexes(column).try_for_each(|index| self.check_unsplit(column, index))?;
        self.parse_field(column, |text| {
            let value = text.parse().or_else(|_| self.section.number_format.parse_integer(text))?;
            T::try_from(value).map_err(|_| "the number is too large")
        })
    }

    /// An unquoted `1,500` is two fields, and has the length of a row that omits its last column.
    fn check_unsplit(&self, column: &str, index: usize) -> Result<()> {
        let Self { record, section, .. } = self;
        let (text, next) = (record.get_field(index), record.get_field(index + 1));
        let (digits, fraction) = next.split_once('.').unwrap_or((next, "0"));
        if section.delimiter != b',' || !is_plain_number(digits) || !is_plain_number(fraction) {
            return Ok(());
        }
        let is_group = digits.len() == 3 && (1..=3).contains(&text.len());
        let is_amount = AMOUNT_COLUMNS.contains(&column);
        let is_quantity = is_quantity_column(column) && !text.starts_with('0');
        let is_suspect = if section.required_indexes.contains(&(index + 1)) {
            // With the number joined, each later column has the field after its own.
            let mut later_indexes = section.required_indexes.iter().filter(|&&other| other > index);
            is_group
                && is_quantity
                && is_amount
                && later_indexes.all(|other| is_value(record.get_field(other + 1)))
        } else {
            record.fields.len() > section.column_names.len()
                || is_group && (is_quantity || digits == "000" || section.has_short_row)
        };
        ensure!(
            !(is_suspect && record.text.contains(&format!("{text},{next}"))),
            "{column} is {text}, but {text},{next} may be one number; quote it if so, and \
             otherwise quote {next}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests;
