//! Recognizes the row in which a spreadsheet sums the rows above it.

use anyhow::{Result, ensure};

use super::Row;

/// In English, German, French, Spanish, Italian, Portuguese and Dutch.
const TOTAL_WORDS: &str = "total totals subtotal sum summe gesamt gesamtsumme gesamtergebnis \
    zwischensumme ergebnis somme totaux suma totale somma soma totaal subtotaal";
const QUALIFIERS: [&str; 6] = ["grand", "sub", "sous", "général", "general", "generale"];

/// What the rows of a section have shown so far.
#[derive(Default)]
pub struct TotalDetector {
    row_count: u128,
    /// For each required column.
    sums: Vec<u128>,
    /// The columns that have had a value in every row.
    filled_indexes: Vec<usize>,
}

/// Returns whether `field` has a word for a total, and whether it has no other word.
fn classify_label(field: &str) -> (bool, bool) {
    let field = field.to_lowercase();
    let words = field.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    let is_total = |word: &str| TOTAL_WORDS.split(' ').any(|total| total == word);
    let has_total = words.clone().any(is_total);
    (has_total, has_total && words.clone().all(|word| is_total(word) || QUALIFIERS.contains(&word)))
}

impl TotalDetector {
    /// Fails if the label of `row` says that it is a total, or its label and its numbers suggest that.
    pub fn check_row(&mut self, row: &Row) -> Result<()> {
        let Row { record, section, .. } = row;
        let parse_number = |&index: &usize| {
            let text = record.get_field(index);
            let number = text.parse().or_else(|_| section.number_format.parse_integer(text));
            number.ok().map(u128::from)
        };
        // A total has no valid key or commitment, so its row fails anyway.
        if record.fields.iter().any(|field| field.len() == 64 && hex::decode(field).is_ok()) {
            return Ok(());
        }
        let numbers = section.required_indexes.iter().map(parse_number);
        let Some(numbers) = numbers.collect::<Option<Vec<_>>>() else { return Ok(()) };
        if self.row_count == 0 {
            self.sums = vec![0; numbers.len()];
            self.filled_indexes = Vec::from_iter(0..record.fields.len());
        }
        let filled_count = self.filled_indexes.len();
        self.filled_indexes.retain(|&index| !record.get_field(index).is_empty());
        let mut columns = numbers.iter().zip(&self.sums);
        let has_sum = columns.clone().any(|(number, sum)| number == sum && *sum > 0);
        let is_unlabeled_total = has_sum
            && self.row_count >= 2
            && numbers.len() >= 2
            && self.filled_indexes.len() < filled_count
            && columns.all(|(number, sum)| number == sum || *number == self.row_count);
        let texts = record.fields.iter().filter(|field| field.contains(char::is_alphabetic));
        let has_label =
            texts.map(classify_label).any(|(has_word, is_label)| is_label || has_word && has_sum);
        ensure!(
            !has_label && !is_unlabeled_total,
            "the row looks like a total of other rows; delete it if so, and otherwise give it a label \
             of its own that does not name a total"
        );
        self.row_count += 1;
        self.sums.iter_mut().zip(numbers).for_each(|(sum, number)| *sum += number);
        Ok(())
    }
}
