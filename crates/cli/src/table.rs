//! Reads CSV files as spreadsheets save them.
//!
//! The header is the first row that names every required column, which also settles the delimiter
//! and skips title rows. Columns may come in any order, and other columns are ignored.
//! In concatenated files, each further header applies to the rows after it.

use std::fmt::Display;
use std::fs::File;
use std::io::{Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ByteRecord, ReaderBuilder, Terminator};
use encoding_rs_io::DecodeReaderBytes;

/// The header must end within this many bytes.
const HEADER_SEARCH_BYTES: u64 = 16 * 1024;
pub const BYTE_ORDER_MARK: char = '\u{feff}';
const DELIMITERS: [u8; 4] = *b",;\t|";

struct Layout {
    delimiter: u8,
    terminator: u8,
    /// The number of records up to and including the header.
    header_record_count: usize,
    /// The header's fields, normalized.
    column_names: Vec<String>,
}

/// One data row.
pub struct Row<'a> {
    /// Counted from 1, as a spreadsheet shows it.
    pub number: u64,
    record: &'a ByteRecord,
    layout: &'a Layout,
}

/// Converts each non-empty row after the header with `parse_row`.
pub fn read_table<T>(
    path: &Path,
    required_columns: &[&str],
    mut parse_row: impl FnMut(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    let mut read_rows = || -> Result<Vec<T>> {
        let mut input = DecodeReaderBytes::new(File::open(path)?);
        let mut prefix = Vec::new();
        input.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut prefix)?;
        let mut layout = find_layout(&prefix, required_columns)?;
        let input = Cursor::new(prefix).chain(input).chain(Cursor::new([layout.terminator]));
        let mut reader = build_reader(layout.delimiter, layout.terminator, input);
        let (mut record, mut record_count, mut items) = (ByteRecord::new(), 0, Vec::new());
        while reader.read_byte_record(&mut record)? {
            record_count += 1;
            // The reader skips empty lines, and counts only those that end with a line feed.
            let number = (reader.position().line() - 1).max(record_count as u64);
            if record_count <= layout.header_record_count {
                continue;
            }
            // A data row nearly always has a plain number, which saves normalizing its fields.
            if !record.iter().any(is_plain_number) {
                let column_names: Vec<_> = record.iter().map(normalize_column_name).collect();
                let absent = find_absent_columns(&column_names, required_columns);
                if absent.with_context(|| format!("row {number}"))?.is_empty() {
                    layout.column_names = column_names;
                    continue;
                }
            }
            let row = Row { number, record: &record, layout: &layout };
            if row.has_value_from(0) {
                let item = row.check_field_count().and_then(|()| parse_row(&row));
                items.push(item.with_context(|| format!("row {number}"))?);
            }
        }
        Ok(items)
    };
    read_rows().with_context(|| path.display().to_string())
}

fn build_reader<R: Read>(delimiter: u8, terminator: u8, input: R) -> csv::Reader<R> {
    ReaderBuilder::new()
        .delimiter(delimiter)
        .terminator(Terminator::Any(terminator))
        .has_headers(false)
        .flexible(true)
        .buffer_capacity(1 << 18)
        .from_reader(input)
}

fn find_layout(prefix: &[u8], required_columns: &[&str]) -> Result<Layout> {
    let terminator = if prefix.contains(&b'\n') { b'\n' } else { b'\r' };
    let mut fewest_absent = required_columns.to_vec();
    for delimiter in DELIMITERS {
        let records = build_reader(delimiter, terminator, prefix).into_byte_records();
        for (record, header_record_count) in records.zip(1..) {
            let column_names: Vec<_> = record?.iter().map(normalize_column_name).collect();
            let absent = find_absent_columns(&column_names, required_columns)?;
            if absent.is_empty() {
                return Ok(Layout { delimiter, terminator, header_record_count, column_names });
            } else if absent.len() < fewest_absent.len() {
                fewest_absent = absent;
            }
        }
    }
    bail!(
        "found no column named {}; expected a CSV file with the header {}",
        fewest_absent.join(" or "),
        required_columns.join(",")
    )
}

/// Returns the required columns that `column_names` lacks. A complete header must be unambiguous.
fn find_absent_columns<'a>(
    column_names: &[String],
    required_columns: &[&'a str],
) -> Result<Vec<&'a str>> {
    let count_columns = |name| column_names.iter().filter(|other| *other == name).count();
    let mut columns = required_columns.iter().copied();
    let absent: Vec<_> = columns.clone().filter(|name| count_columns(*name) == 0).collect();
    if absent.is_empty()
        && let Some(name) = columns.find(|name| count_columns(*name) > 1)
    {
        bail!("the header has more than one column named {name}");
    }
    Ok(absent)
}

fn is_plain_number(field: &[u8]) -> bool {
    !field.is_empty() && field.iter().all(u8::is_ascii_digit)
}

/// Removes whitespace, and the byte order mark that a concatenated file leaves in its first field.
fn trim_text(text: &str) -> &str {
    text.trim_matches(|character: char| character.is_whitespace() || character == BYTE_ORDER_MARK)
}

/// Converts `Size (bytes)` to `size_bytes`.
fn normalize_column_name(field: &[u8]) -> String {
    let name = String::from_utf8_lossy(field).to_lowercase();
    let words = name.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join("_")
}

fn is_blank(field: &[u8]) -> bool {
    str::from_utf8(field).is_ok_and(|text| trim_text(text).is_empty())
}

impl Row<'_> {
    fn has_value_from(&self, field_index: usize) -> bool {
        !self.record.iter().skip(field_index).all(is_blank)
    }

    /// Returns whether the header has `column` and this row has a value in it.
    pub fn has_value(&self, column: &str) -> bool {
        !self.iter_fields(column).all(is_blank)
    }

    fn iter_fields(&self, column: &str) -> impl Iterator<Item = &[u8]> {
        let columns = self.layout.column_names.iter().enumerate();
        columns
            .filter(move |(_, name)| *name == column)
            .map(|(index, _)| self.record.get(index).unwrap_or_default())
    }

    /// An unquoted `1,000` would otherwise be read as 1.
    fn check_field_count(&self) -> Result<()> {
        let (expected, actual) = (self.layout.column_names.len(), self.record.len());
        ensure!(
            actual <= expected || !self.has_value_from(expected),
            "found {actual} fields, but the header has {expected}; quote values that contain {:?}",
            char::from(self.layout.delimiter)
        );
        Ok(())
    }

    /// Converts the trimmed text of `column` with `parse`, and names both in an error.
    pub fn parse_field<T, E: Display>(
        &self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T> {
        let mut fields = self.iter_fields(column);
        let field = fields.next().unwrap_or_default();
        ensure!(fields.next().is_none(), "the header has more than one column named {column}");
        let text =
            trim_text(str::from_utf8(field).with_context(|| format!("{column} is not text"))?);
        ensure!(!text.is_empty(), "{column} is empty");
        parse(text).map_err(|cause| {
            anyhow!("{column} is {:?}: {cause}", text.chars().take(80).collect::<String>())
        })
    }

    pub fn parse_integer<T: TryFrom<u64>>(&self, column: &str) -> Result<T> {
        self.parse_field(column, |text| {
            let value =
                text.parse().or_else(|_| parse_formatted_integer(text, self.layout.delimiter))?;
            T::try_from(value).map_err(|_| "the number is too large")
        })
    }
}

/// Parses a whole number with thousands separators or a zero fraction, such as `1.000.000,00`.
fn parse_formatted_integer(text: &str, delimiter: u8) -> Result<u64, &'static str> {
    if text.to_uppercase().contains("E+") {
        return Err("scientific notation loses digits; format the column as a plain number");
    }
    let marks = [('.', ','), (',', '.')].into_iter();
    let mut values: Vec<_> =
        marks.filter_map(|(decimal, group)| parse_with_marks(text, decimal, group)).collect();
    values.dedup();
    // Spreadsheets separate fields with commas where the decimal mark is a point.
    if delimiter == b',' && text.contains(',') {
        values.truncate(1);
    }
    match values[..] {
        [(whole, false)] => u64::try_from(whole).map_err(|_| "the number is too large"),
        [_, _] => Err("the separator may mark thousands or decimals; save the number without it"),
        _ => Err("expected a whole number that is not negative"),
    }
}

/// Returns the whole part of `text` and whether it has a non-zero fraction.
fn parse_with_marks(text: &str, decimal_mark: char, group_mark: char) -> Option<(u128, bool)> {
    let (whole, fraction) = text.split_once(decimal_mark).unwrap_or((text, "0"));
    let groups: Vec<_> =
        whole.split([group_mark, ' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}']).collect();
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    (groups.len() == 1 || is_grouped).then_some(())?;
    Some((groups.concat().parse().ok()?, fraction.parse::<u128>().ok()? != 0))
}

#[cfg(test)]
mod tests;
