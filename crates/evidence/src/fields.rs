//! Finds the fields of a JSON document that no signature can cover.

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{decode, encode};
use serde::Serialize;
use serde_json::{Value, to_value};

/// Returns the paths of the fields of `original` that `document`, its parsed form, lacks, and of those
/// that its binary encoding lacks. Signatures cover only that encoding.
pub fn list_uncovered_fields<T>(original: &Value, document: &T) -> Result<Vec<String>>
where
    T: Serialize + BorshSerialize + BorshDeserialize,
{
    let encoded: T = decode(&encode(document)).context("the fields have no binary encoding")?;
    let (parsed, mut paths) = (to_value(document)?, Vec::new());
    // The parser accepts several spellings of one value, such as upper-case hexadecimal digits.
    collect_differences(original, &parsed, false, "", &mut paths);
    collect_differences(&parsed, &to_value(encoded)?, true, "", &mut paths);
    Ok(paths)
}

fn collect_differences(
    actual: &Value,
    expected: &Value,
    compares_values: bool,
    path: &str,
    paths: &mut Vec<String>,
) {
    let mut compare_child = |name: &dyn std::fmt::Display, actual, expected| {
        let path = if path.is_empty() { name.to_string() } else { format!("{path}.{name}") };
        collect_differences(actual, expected, compares_values, &path, paths);
    };
    match actual {
        _ if actual == expected || actual.is_null() => {}
        _ if expected.is_null() => paths.push(path.into()),
        Value::Object(fields) => {
            fields.iter().for_each(|(name, field)| compare_child(name, field, &expected[name]));
        }
        Value::Array(items) => {
            items
                .iter()
                .zip(0..)
                .for_each(|(item, index)| compare_child(&index, item, &expected[index]));
        }
        _ => paths.extend(compares_values.then(|| path.into())),
    }
}
