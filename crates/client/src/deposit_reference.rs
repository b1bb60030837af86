//! The text that identifies a payment.
//!
//! A reference that changes is paid again, and a spreadsheet rewrites cells when it saves a file.
//! So spellings that a spreadsheet can turn into each other are one reference, and a text from which
//! the original cannot be restored is refused.

use proofledger_types::Digest;

const MAX_REFERENCE_BYTES: usize = 256;
/// A spreadsheet replaces the later digits of a number with zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;
const PLACEHOLDERS: [&str; 9] = ["n/a", "na", "nan", "nil", "none", "null", "tbd", "true", "false"];
/// In English, German, French, Spanish, Italian, Portuguese and Dutch, in ASCII.
const MONTH_NAMES: &str = "\
    january february march april may june july august september october november december \
    januar februar mrz mai juni juli oktober dezember \
    janvier fevrier mars avril juin juillet aout septembre octobre novembre decembre \
    enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre \
    gennaio febbraio aprile maggio giugno luglio settembre ottobre dicembre \
    janeiro fevereiro marco maio junho julho setembro outubro novembro dezembro \
    januari februari maart mrt mei augustus";

/// Why a text cannot be the reference of a payment.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidReference(String);

macro_rules! ensure {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(InvalidReference(format!($($message)*)));
        }
    };
}

/// Returns the `reference` of the `deposit` for the payment that `text` identifies, such as an invoice
/// number. `proofledger market add-collateral` derives the same one.
pub fn compute_deposit_reference(text: &str) -> Result<Digest, InvalidReference> {
    Ok(Digest::hash_value("proofledger/v5/payment", &normalize_reference(text)?))
}

fn normalize_reference(text: &str) -> Result<String, InvalidReference> {
    let text = String::from_iter(text.split_whitespace()).to_ascii_lowercase();
    // Both forms make a spreadsheet keep a cell as text.
    let unquoted = text.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
    let text = unquoted.or(text.strip_prefix('\'')).unwrap_or(&text);
    ensure!(
        (1..=MAX_REFERENCE_BYTES).contains(&text.len()),
        "it has {} bytes, expected 1 to {MAX_REFERENCE_BYTES}",
        text.len()
    );
    ensure!(
        text.bytes().all(|byte| byte.is_ascii_graphic()),
        "it has a character that is not printable ASCII, which another encoding would change"
    );
    ensure!(!PLACEHOLDERS.contains(&text), "it is a placeholder, which identifies no payment");
    if is_digits(text) {
        let number = &text[text.find(|digit| digit != '0').unwrap_or(text.len() - 1)..];
        let last_digits = number.get(SPREADSHEET_DIGIT_COUNT..).unwrap_or_default();
        ensure!(
            last_digits.is_empty() || last_digits.contains(|digit| digit != '0'),
            "a spreadsheet may have replaced its digits after the {SPREADSHEET_DIGIT_COUNT}th with \
             zeros; restore them, or if it is right, put a letter in front of it"
        );
        return Ok(number.into());
    }
    ensure!(
        !is_converted_by_spreadsheets(text),
        "a spreadsheet takes it for a number, a date or a formula, and rewrites it; restore the \
         original text, or if this payment is new, put letters in front of it"
    );
    Ok(text.into())
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// `text` is in lower case, and not a plain integer.
fn is_converted_by_spreadsheets(text: &str) -> bool {
    if let Some(number) = text.strip_prefix('#') {
        // `#1234` is an order number, and `#REF!` the result of a formula.
        return !number.starts_with(|first: char| first.is_ascii_digit());
    }
    let is_decimal = |text: &str| text.split(['.', ',']).all(is_digits);
    let is_scientific = text.split_once('e').is_some_and(|(mantissa, exponent)| {
        // A hexadecimal identifier can have one `e` between many digits.
        let exponent = exponent.trim_start_matches(['+', '-']);
        is_decimal(mantissa) && is_digits(exponent) && exponent.len() <= 4
    });
    let words = text.split(|character: char| !character.is_ascii_alphabetic());
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let numbers = text.split(|character: char| !character.is_ascii_digit());
    let numbers = Vec::from_iter(numbers.filter(|number| !number.is_empty()));
    let fits_date = numbers.iter().all(|number| number.len() <= 4)
        && numbers.iter().filter(|number| number.len() > 2).count() <= 1;
    let is_month = |word| MONTH_NAMES.split(' ').any(|name| name.starts_with(word));
    let is_date_or_number = match words[..] {
        // `2027-001` is an invoice number.
        [] => {
            let has_code_separators = text.split(['-', '/', '_']).all(is_digits);
            !has_code_separators || fits_date && numbers.len() <= 3
        }
        ["am" | "pm" | "t"] | ["t", "z"] => text.contains(':'),
        [word] => word.len() >= 3 && is_month(word) && fits_date && matches!(numbers.len(), 1 | 2),
        _ => false,
    };
    !text.starts_with(|first: char| first.is_ascii_alphanumeric())
        || is_scientific
        || is_date_or_number
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn spellings_that_a_spreadsheet_produces_are_one_reference() {
        let groups: [&[&str]; _] = [
            &["000123", "123", " 123\u{a0}", "'000123", "=\"000123\""],
            &["1234567", "1 234 567", "1\u{202f}234\u{202f}567"],
            &["INV-0042", "inv-0042", "Inv-0042\t", "INV - 0042"],
            &["INV-42"],
            &["0", "000"],
            &["1200000000000001"],
            &["120000000000000"],
            &["2027-001"],
            &["4711-0815-42"],
            &["#1234"],
            &["may"],
            &["payout-2027-01-10"],
            &["1234567e12345678"],
            &["550e8400-e29b-41d4-a716-446655440000"],
        ];
        let mut digests = HashSet::new();
        for group in groups {
            let parse_text = |text: &&str| compute_deposit_reference(text).expect(text);
            let group_digests = HashSet::<Digest>::from_iter(group.iter().map(parse_text));
            assert_eq!(group_digests.len(), 1, "{group:?}");
            digests.extend(group_digests);
        }
        assert_eq!(digests.len(), groups.len());
    }

    #[test]
    fn text_that_a_spreadsheet_changes_irreversibly_is_refused() {
        let cases: [(&str, &[&str]); _] = [
            ("rewrites it", &["1.2E+15", "1,2E+15", "12E3", "1E-05", "123.0", "1,234", "1'234"]),
            ("rewrites it", &["+123", "-", "$123", "12%", "(123)", "=A1", "@x", "#REF!", "#N/A"]),
            ("rewrites it", &["2027-01", "2027-01-10", "1/10/27", "10.01.2027", "1-2", "12:30"]),
            ("rewrites it", &["Jan-27", "10-Jan", "MAR1", "January 10, 2027", "1:30 PM"]),
            ("rewrites it", &["Mai-27", "Mai 27", "OKT1", "01. Okt", "janv-27", "dic-27", "1-mrt"]),
            ("with zeros", &["1234567890123450", "001234567890123450000"]),
            ("placeholder", &["N/A", "NULL"]),
            ("ASCII", &["Müller-1", "M\u{fffd}ller-1", "a\u{200b}1", "a\u{1b}1"]),
            ("expected 1 to 256", &["", " ", "'", &"x".repeat(257)]),
        ];
        for (expected, texts) in cases {
            for text in texts {
                let error = compute_deposit_reference(text).expect_err(text).to_string();
                assert!(error.contains(expected), "{text}: {error}");
            }
        }
    }

    /// Ledgers keep references for ever, so another derivation would pay every row again.
    #[test]
    fn digest_is_stable() {
        assert_eq!(
            compute_deposit_reference("INV 7").unwrap().to_string(),
            "fba55e53d186e09226d14104eda2aa54b053b0896996095d661b240006f5b6c9"
        );
    }
}
