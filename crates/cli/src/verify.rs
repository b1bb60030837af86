//! `proofledger verify`, and the evidence file that it checks.

mod document;
mod finding;
mod fork;
mod slash;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use proofledger_client::escape_foreign_text;
use proofledger_types::{
    CertifiedCheckpoint, Chain, ProtocolVersion, Receipt, SignatureMode, VerdictProof, files,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, from_value};

pub use self::document::Verifier;

pub use self::finding::{Finding, find_broken_receipts};
use self::fork::find_fork;
pub use self::slash::check_slash;
use crate::network::GenesisOption;
use crate::output::print_json;

/// A certified verdict, with any receipts for the same obligation.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvidenceFile {
    /// The protocol version of `proof`, so that a release that lacks it says so. Release 0.2
    /// always wrote 1.
    pub version: ProtocolVersion,
    pub proof: VerdictProof,
    pub receipts: Vec<Receipt>,
}

/// Check certificates, verdicts, receipts and evidence files offline
///
/// Only the genesis file is trusted. A receipt for an obligation that one of the files certifies
/// as missing is reported as proof against its signer. A field that no signature covers is reported
/// as NOT VERIFIED. The exit code is 1 if a file is not authentic or if the files certify conflicting
/// histories, and otherwise 0, whatever the verdicts.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger verify evidence-slot-7-period-3.json
  proofledger certificate --period 3 --json > certificate.json
  proofledger verify certificate.json
  proofledger verify verdict.json receipt.json --genesis network/genesis.json")]
pub struct VerifyArguments {
    /// JSON files from `explain`, `certificate --json` or the HTTP API
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    genesis: GenesisOption,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl VerifyArguments {
    pub fn run(self) -> Result<()> {
        let chain = self.genesis.read_chain()?;
        if chain.latest_epoch().parameters().signatures == SignatureMode::Simulated {
            print_diagnostic!("warning: genesis has signatures=simulated, which anyone can forge");
        }
        let verify_file = |path: &PathBuf| Verifier::new(&chain).verify_file(path);
        let (mut findings, mut segments, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        for result in self.files.par_iter().map(verify_file).collect::<Vec<_>>() {
            match result {
                Ok(verifier) => {
                    findings.extend(verifier.findings);
                    segments.extend(verifier.segments);
                }
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        match find_fork(&segments) {
            // A receipt may hold in one history and not in the other, so it accuses nobody.
            Some(fork) => {
                findings.push(fork);
                errors.push("the files prove a fork, so none of their verdicts is final".into());
            }
            None if errors.is_empty() => {
                findings.extend(find_broken_receipts(&findings, &segments))
            }
            None => bail!(errors.join("\nerror: ")),
        }
        if self.json {
            print_json(&findings)?;
        } else {
            findings.iter().try_for_each(|finding| print_line!("{}", finding.describe(&chain)))?;
        }
        ensure!(errors.is_empty(), errors.join("\nerror: "));
        Ok(())
    }
}

pub fn verify_checkpoint(chain: &Chain, certified: CertifiedCheckpoint) -> Result<Vec<Finding>> {
    let mut verifier = Verifier::new(chain);
    verifier.verify_checkpoint(&certified)?;
    Ok(verifier.findings)
}

/// Reads a receipt, or the response of `POST /v1/submissions` that contains one.
pub fn read_receipt(path: &Path) -> Result<Receipt> {
    let receipt = parse_receipt(files::read_json(path)?);
    let receipt = receipt.map_err(|error| anyhow!(escape_foreign_text(format!("{error:#}"))));
    receipt.with_context(|| path.display().to_string())
}

fn parse_receipt(mut document: Value) -> Result<Receipt> {
    let receipt = document.get_mut("receipt").map(Value::take).unwrap_or(document);
    from_value(receipt).context("expected a receipt")
}
