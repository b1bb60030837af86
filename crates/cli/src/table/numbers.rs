//! Whole numbers with thousands separators or a zero fraction, such as `1.000.000,00`.

use anyhow::{Result, bail};

#[derive(Clone, Copy, PartialEq)]
struct Notation {
    decimal_mark: char,
    group_marks: &'static [char],
}

const SPACES: &[char] = &[' ', '\u{a0}', '\u{202f}'];
const APOSTROPHES: &[char] = &['\'', '\u{2019}'];
const COMMA_GROUPS: Notation = Notation { decimal_mark: '.', group_marks: &[','] };
const NOTATIONS: [Notation; 6] = [
    COMMA_GROUPS,
    Notation { decimal_mark: '.', group_marks: SPACES },
    Notation { decimal_mark: '.', group_marks: APOSTROPHES },
    Notation { decimal_mark: ',', group_marks: &['.'] },
    Notation { decimal_mark: ',', group_marks: SPACES },
    Notation { decimal_mark: ',', group_marks: APOSTROPHES },
];

impl Notation {
    /// Returns the whole part of `text` and whether it has a non-zero fraction.
    fn parse_number(self, text: &str) -> Option<(u128, bool)> {
        let (whole, fraction) = text.split_once(self.decimal_mark).unwrap_or((text, "0"));
        let groups: Vec<_> = whole.split(self.group_marks).collect();
        let is_grouped = (1..=3).contains(&groups[0].len())
            && !groups[0].starts_with('0')
            && groups[1..].iter().all(|group| group.len() == 3);
        (groups.len() == 1 || is_grouped).then_some(())?;
        Some((groups.concat().parse().ok()?, fraction.parse::<u128>().ok()? != 0))
    }
}

pub fn is_plain_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

pub fn is_number(text: &str) -> bool {
    !text.bytes().any(|byte| byte.is_ascii_alphabetic())
        && NOTATIONS.iter().any(|notation| notation.parse_number(text).is_some())
}

/// What the numbers under one header show about their notation.
pub struct NumberFormat {
    /// The notations in which every number so far is valid.
    notations: Vec<Notation>,
    /// The row and the text of the last number that excluded a notation.
    witness: (u64, String),
    /// Spreadsheets separate fields with commas where the decimal mark is a point. So a comma
    /// marks thousands in such a file, unless any of its cells contradicts that.
    prefers_comma_groups: bool,
}

impl NumberFormat {
    pub fn new(delimiter: u8) -> Self {
        let (notations, witness) = (NOTATIONS.into(), Default::default());
        Self { notations, witness, prefers_comma_groups: delimiter == b',' }
    }

    pub fn add_number(&mut self, text: &str, row_number: u64) -> Result<()> {
        if is_plain_number(text) || !is_number(text) {
            return Ok(());
        }
        // Spaces or apostrophes cast doubt on a comma, but do not show what it marks.
        if !text.contains(['.', ',']) {
            self.prefers_comma_groups = false;
            return Ok(());
        }
        let previous_count = self.notations.len();
        self.notations.retain(|notation| notation.parse_number(text).is_some());
        if self.notations.is_empty() {
            let (other_row, other_text) = &self.witness;
            bail!(
                "{text:?} has other separators than {other_text:?} in row {other_row}; use one \
                 number format in the whole file"
            );
        } else if self.notations.len() < previous_count {
            self.witness = (row_number, text.into());
        }
        Ok(())
    }

    pub fn add_ignored_field(&mut self, text: &str) {
        if text.contains(',') && is_number(text) && COMMA_GROUPS.parse_number(text).is_none() {
            self.prefers_comma_groups = false;
        }
    }

    pub fn parse_integer(&self, text: &str) -> Result<u64, &'static str> {
        if text.to_uppercase().contains("E+") {
            return Err("scientific notation loses digits; format the column as a plain number");
        }
        let is_preferred = self.prefers_comma_groups
            && text.contains(',')
            && self.notations.contains(&COMMA_GROUPS);
        let notations = match text.contains(['.', ',']) {
            true if is_preferred => &[COMMA_GROUPS],
            true => &self.notations[..],
            false => &NOTATIONS,
        };
        let mut values: Vec<_> =
            notations.iter().filter_map(|notation| notation.parse_number(text)).collect();
        values.dedup();
        match values[..] {
            [(whole, false)] => u64::try_from(whole).map_err(|_| "the number is too large"),
            [] | [_] => Err("expected a whole number that is not negative"),
            _ => Err("the separator may mark thousands or decimals; save the number without it"),
        }
    }
}
