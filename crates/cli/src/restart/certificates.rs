//! Finds the certificates in the files that providers and customers hold.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use proofledger_types::{Certificate, files};
use serde_json::Value;

/// Returns every certificate of a checkpoint in the file, at any depth.
pub fn read_certificates(path: &Path) -> Result<Vec<Certificate>> {
    let document: Value = files::read_json(path)
        .context("--certificate takes every following file, and expects JSON")?;
    let (mut values, mut certificates) = (vec![document], Vec::new());
    while let Some(value) = values.pop() {
        match value {
            Value::Object(ref fields)
                if ["index", "signers"].iter().all(|&name| fields.contains_key(name)) =>
            {
                let certificate = serde_json::from_value(value);
                let describe_failure =
                    || format!("{} holds a malformed certificate", path.display());
                certificates.push(certificate.with_context(describe_failure)?);
            }
            Value::Object(fields) => values.extend(fields.into_values()),
            Value::Array(items) => values.extend(items),
            _ => {}
        }
    }
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    Ok(certificates)
}
