//! Splits text into records, and numbers them as a spreadsheet does.

use anyhow::{Result, ensure};
use csv::{ReaderBuilder, StringRecord, Terminator};

pub struct RecordReader<'a> {
    reader: csv::Reader<&'a [u8]>,
    input: &'a str,
    delimiter: u8,
    /// The fields of the current record.
    pub fields: StringRecord,
    /// The current record as it is in the file, with its line feed.
    pub text: &'a str,
    /// The offset in `input` after the current record.
    pub end_offset: usize,
    /// An empty line is a row, and a line break in a cell starts none.
    pub row_number: u64,
}

impl<'a> RecordReader<'a> {
    /// `input` starts after row `row_number`.
    pub fn new(input: &'a str, delimiter: u8, row_number: u64) -> Self {
        let reader = ReaderBuilder::new()
            .delimiter(delimiter)
            .terminator(Terminator::Any(b'\n'))
            .has_headers(false)
            .flexible(true)
            .from_reader(input.as_bytes());
        let fields = StringRecord::new();
        Self { reader, input, delimiter, fields, text: "", end_offset: 0, row_number }
    }

    /// Returns false at the end of the input.
    pub fn read_record(&mut self) -> Result<bool> {
        if !self.reader.read_record(&mut self.fields)? {
            return Ok(false);
        }
        let consumed = &self.input[self.end_offset..self.reader.position().byte() as usize];
        self.text = consumed.trim_start_matches('\n');
        self.row_number += (consumed.len() - self.text.len()) as u64 + 1;
        self.end_offset += consumed.len();
        Ok(true)
    }

    /// Returns the trimmed field, which is empty beyond the end of the record.
    pub fn get_field(&self, index: usize) -> &str {
        self.fields.get(index).unwrap_or_default().trim()
    }

    pub fn has_value_from(&self, index: usize) -> bool {
        (index..self.fields.len()).any(|index| !self.get_field(index).is_empty())
    }

    /// The `csv` crate lets a stray quote absorb the following fields and rows.
    pub fn check_quotes(&self) -> Result<()> {
        if !self.text.contains('"') {
            return Ok(());
        }
        let is_enclosed =
            |field: &str| self.text.contains(&format!("\"{}\"", field.replace('"', "\"\"")));
        for field in
            self.fields.iter().filter(|field| field.contains(['\n', self.delimiter.into()]))
        {
            ensure!(
                is_enclosed(field) || is_enclosed(field.trim_end_matches(' ')),
                "a cell starts with a quote that does not end it; close the quote, or write a \
                 cell that is one quote as \"\"\"\""
            );
        }
        Ok(())
    }
}
