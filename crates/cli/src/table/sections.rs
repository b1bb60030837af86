//! Finds the headers of a file, and checks that no data row is taken for something else.

use anyhow::{Context, Result, bail, ensure};

use super::numbers::{NumberFormat, is_number, is_plain_number};
use super::records::RecordReader;

/// The first header must start within this many bytes.
const HEADER_SEARCH_BYTES: usize = 16 * 1024;
const DELIMITERS: [u8; 4] = *b",;\t|";

/// A header, and the rows up to the next one.
pub struct Section<'a> {
    pub delimiter: u8,
    /// The header's fields, normalized.
    pub column_names: Vec<String>,
    pub required_indexes: Vec<usize>,
    pub number_format: NumberFormat,
    /// Some row omits its last fields, so a row's length does not reveal a split field.
    pub has_short_row: bool,
    header_row_number: u64,
    /// The text after the header.
    body: &'a str,
}

pub fn find_sections<'a>(text: &'a str, required_columns: &[&str]) -> Result<Vec<Section<'a>>> {
    let mut sections = Vec::new();
    let mut next_section = Some(skip_titles(text, required_columns)?);
    while let Some(mut section) = next_section {
        next_section = section.scan_rows(required_columns)?;
        sections.push(section);
    }
    Ok(sections)
}

/// Returns the first section, whose body is the rest of `text`.
fn skip_titles<'a>(text: &'a str, required_columns: &[&str]) -> Result<Section<'a>> {
    let (mut rest, mut row_number) = (text, 0);
    let (mut fewest_absent, mut first_error) = (required_columns.to_vec(), Ok(()));
    while text.len() - rest.len() < HEADER_SEARCH_BYTES {
        if let Some(section) = parse_header(rest, row_number, required_columns)? {
            return first_error.map(|()| section);
        }
        let records = read_first_record(rest, row_number)?;
        let Some(title) = records.into_iter().rev().max_by_key(|record| record.fields.len()) else {
            break;
        };
        let absent = list_absent_columns(&normalize_column_names(&title), required_columns);
        fewest_absent = std::cmp::min_by_key(fewest_absent, absent, Vec::len);
        first_error = first_error.and_then(|()| {
            check_title(&title, required_columns)
                .with_context(|| format!("row {}", title.row_number))
        });
        (rest, row_number) = (&rest[title.end_offset..], title.row_number);
    }
    bail!(
        "found no column named {}; expected a CSV file with the header {}",
        fewest_absent.join(" or "),
        required_columns.join(",")
    )
}

fn check_title(title: &RecordReader, required_columns: &[&str]) -> Result<()> {
    title.check_quotes()?;
    let is_data = |line: &str| {
        DELIMITERS.into_iter().any(|delimiter| {
            let values = line.split(char::from(delimiter)).filter(|field| is_value(field));
            values.count() >= required_columns.len().min(2)
        })
    };
    ensure!(
        !title.text.lines().any(is_data),
        "the row has data, but precedes the header {}; put a header above it, or delete it if it \
         is a title",
        required_columns.join(",")
    );
    Ok(())
}

/// Returns the first record of `text` under each delimiter.
fn read_first_record(text: &str, row_number: u64) -> Result<Vec<RecordReader<'_>>> {
    let mut records = Vec::new();
    for delimiter in DELIMITERS {
        let mut record = RecordReader::new(text, delimiter, row_number);
        if record.read_record()? {
            records.push(record);
        }
    }
    Ok(records)
}

/// Returns a section if the first record of `text`, which follows `row_number`, names every
/// required column. The section's body is the rest of `text`.
fn parse_header<'a>(
    text: &'a str,
    row_number: u64,
    required_columns: &[&str],
) -> Result<Option<Section<'a>>> {
    for (record, delimiter) in read_first_record(text, row_number)?.into_iter().zip(DELIMITERS) {
        let column_names = normalize_column_names(&record);
        if !list_absent_columns(&column_names, required_columns).is_empty() {
            continue;
        }
        let (header_row_number, body) = (record.row_number, &text[record.end_offset..]);
        let is_required = |index: &usize| required_columns.contains(&&*column_names[*index]);
        let section = Section {
            delimiter,
            required_indexes: (0..column_names.len()).filter(is_required).collect(),
            column_names,
            number_format: NumberFormat::new(delimiter),
            has_short_row: false,
            header_row_number,
            body,
        };
        let checked = section.check_header(&record, required_columns);
        return checked.map(|()| Some(section)).with_context(|| format!("row {header_row_number}"));
    }
    Ok(None)
}

fn list_absent_columns<'a>(column_names: &[String], required_columns: &[&'a str]) -> Vec<&'a str> {
    let is_absent = |name: &&str| column_names.iter().all(|other| other != name);
    required_columns.iter().copied().filter(is_absent).collect()
}

/// Converts `Size (bytes)` to `size_bytes`.
fn normalize_column_names(record: &RecordReader) -> Vec<String> {
    let normalize_name = |field: &str| {
        let name = field.to_lowercase();
        let words = name.split(|character: char| !character.is_alphanumeric());
        words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join("_")
    };
    record.fields.iter().map(normalize_name).collect()
}

/// Returns whether `field` is a number, a key or a digest, apart from quotes and currency signs.
pub fn is_value(field: &str) -> bool {
    let text = field.trim_matches(|character: char| !character.is_alphanumeric());
    is_number(text) || text.len() == 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

impl<'a> Section<'a> {
    pub fn create_reader(&self) -> RecordReader<'a> {
        RecordReader::new(self.body, self.delimiter, self.header_row_number)
    }

    fn check_header(&self, header: &RecordReader, required_columns: &[&str]) -> Result<()> {
        for name in required_columns {
            let count = self.column_names.iter().filter(|other| other == name).count();
            ensure!(count == 1, "the header has more than one column named {name}");
        }
        header.check_quotes()?;
        self.check_line_breaks(header, 0)
    }

    /// Checks the rows up to the next header, ends `body` there, and returns the next section.
    fn scan_rows(&mut self, required_columns: &[&str]) -> Result<Option<Self>> {
        let first_word = required_columns[0].split('_').next().unwrap_or_default();
        let mut record = self.create_reader();
        while record.read_record()? {
            // A data row nearly always has a plain number, which saves parsing it as a header.
            if !record.fields.iter().any(is_plain_number)
                && record.text.to_lowercase().contains(first_word)
                && let (rows, rest) = self.body.split_at(record.end_offset - record.text.len())
                && let Some(next) = parse_header(rest, record.row_number - 1, required_columns)?
            {
                self.body = rows;
                return Ok(Some(next));
            }
            self.scan_row(&record).with_context(|| format!("row {}", record.row_number))?;
        }
        Ok(None)
    }

    fn scan_row(&mut self, record: &RecordReader) -> Result<()> {
        record.check_quotes()?;
        self.check_line_breaks(record, 1)?;
        let (expected, actual) = (self.column_names.len(), record.fields.len());
        ensure!(
            !record.has_value_from(expected),
            "found {actual} fields, but the header has {expected}; quote values that contain {:?}",
            char::from(self.delimiter)
        );
        self.has_short_row |= actual < expected && record.has_value_from(0);
        for (index, field) in record.fields.iter().enumerate() {
            let name = self.column_names.get(index).map_or("", String::as_str);
            match self.required_indexes.contains(&index) || super::is_quantity_column(name) {
                true => self.number_format.add_number(field.trim(), record.row_number)?,
                false => self.number_format.add_ignored_field(field.trim()),
            }
        }
        Ok(())
    }

    /// Two ditto marks are a valid quoted cell, which holds the rows between them.
    fn check_line_breaks(&self, record: &RecordReader, max_row_count: usize) -> Result<()> {
        let is_row = |line: &&str| {
            let fields: Vec<_> = line.split(char::from(self.delimiter)).collect();
            let has_value = |&index: &usize| fields.get(index).is_some_and(|field| is_value(field));
            self.required_indexes.iter().all(has_value)
        };
        ensure!(
            !record.text.trim_end().contains('\n')
                || record.text.lines().filter(is_row).count() <= max_row_count,
            "a quoted cell contains a line that looks like another row; remove the line break, or \
             write a cell that is one quote as \"\"\"\""
        );
        Ok(())
    }
}
