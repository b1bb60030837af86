//! `proofledger verify`, and the evidence file that it checks.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use proofledger_types::api::VerdictInfo;
use proofledger_types::{
    Certificate, CertifiedCheckpoint, Chain, Checkpoint, CheckpointIndex, Obligation, Receipt,
    SignatureMode, Stake, ValidatorIndex, Verdict, VerdictProof, files,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, from_value};

use crate::network::GenesisOption;
use crate::output::print_json;

pub const EVIDENCE_FILE_VERSION: u32 = 1;

/// A certified verdict, with any receipts for the same obligation.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvidenceFile {
    pub version: u32,
    pub proof: VerdictProof,
    pub receipts: Vec<Receipt>,
}

/// Check certificates, verdicts, receipts and evidence files offline
///
/// Only the genesis file is trusted. A receipt for an obligation that one of the files certifies
/// as missing is reported as proof against its signer. The exit code is 0 if every file is
/// authentic, whatever its verdict, and 1 otherwise.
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

/// A fact that a signature check has established.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Finding {
    Certificate { checkpoint: CheckpointIndex, signer_count: usize, signed_stake: Stake },
    Checkpoint(Box<Checkpoint>),
    Verdict { obligation: Obligation, verdict: Verdict },
    Receipt { validator: ValidatorIndex, obligations: Vec<Obligation> },
    BrokenReceipt { validator: ValidatorIndex, obligation: Obligation },
}

impl VerifyArguments {
    pub fn run(self) -> Result<()> {
        let chain = self.genesis.read_chain()?;
        if chain.parameters().signatures == SignatureMode::Simulated {
            print_diagnostic!("warning: genesis has signatures=simulated, which anyone can forge");
        }
        let mut findings = Vec::new();
        for path in &self.files {
            let result = verify_document(&chain, files::read_json(path)?);
            findings.extend(result.with_context(|| format!("{} is NOT valid", path.display()))?);
        }
        findings.extend(find_broken_receipts(&findings));
        if self.json {
            return print_json(&findings);
        }
        Ok(findings.iter().try_for_each(|finding| print_line!("{}", finding.describe(&chain)))?)
    }
}

fn verify_document(chain: &Chain, document: Value) -> Result<Vec<Finding>> {
    let has_field = |name| document.get(name).is_some();
    if has_field("receipts") {
        from_value::<EvidenceFile>(document)?.verify(chain)
    } else if has_field("proof") {
        let VerdictInfo { verdict: stated, proof, .. } = from_value(document)?;
        let certified = proof.verify(chain)?;
        ensure!(stated == certified, "verdict is {stated:?}, but the proof shows {certified:?}");
        verify_verdict(chain, &proof)
    } else if has_field("chunk") {
        verify_verdict(chain, &from_value(document)?)
    } else if has_field("successors") {
        verify_checkpoint(chain, from_value(document)?)
    } else if has_field("signers") {
        let certificate: Certificate = from_value(document)?;
        certificate.verify(chain)?;
        Ok(vec![summarize_certificate(chain, &certificate)])
    } else if has_field("obligations") || has_field("receipt") {
        Ok(vec![verify_receipt(chain, &parse_receipt(document)?)?])
    } else {
        bail!("expected a certificate, a verdict, a receipt or an evidence file")
    }
}

/// Reads a receipt, or the response of `POST /v1/submissions` that contains one.
pub fn read_receipt(path: &Path) -> Result<Receipt> {
    parse_receipt(files::read_json(path)?).with_context(|| path.display().to_string())
}

fn parse_receipt(mut document: Value) -> Result<Receipt> {
    let receipt = document.get_mut("receipt").map(Value::take).unwrap_or(document);
    from_value(receipt).context("expected a receipt")
}

impl EvidenceFile {
    pub fn verify(&self, chain: &Chain) -> Result<Vec<Finding>> {
        ensure!(
            self.version == EVIDENCE_FILE_VERSION,
            "the evidence file has format version {}, expected {EVIDENCE_FILE_VERSION}",
            self.version
        );
        let receipts = self.receipts.iter().map(|receipt| verify_receipt(chain, receipt));
        verify_verdict(chain, &self.proof)?.into_iter().map(Ok).chain(receipts).collect()
    }
}

pub fn verify_checkpoint(chain: &Chain, certified: CertifiedCheckpoint) -> Result<Vec<Finding>> {
    certified.verify(chain)?;
    let certificate = summarize_certificate(chain, &certified.certificate);
    Ok(vec![certificate, Finding::Checkpoint(Box::new(certified.checkpoint))])
}

fn verify_verdict(chain: &Chain, proof: &VerdictProof) -> Result<Vec<Finding>> {
    let verdict = Finding::Verdict { obligation: proof.obligation, verdict: proof.verify(chain)? };
    Ok(vec![summarize_certificate(chain, &proof.certified.certificate), verdict])
}

fn verify_receipt(chain: &Chain, receipt: &Receipt) -> Result<Finding> {
    receipt.verify(chain)?;
    Ok(Finding::Receipt { validator: receipt.validator, obligations: receipt.obligations.clone() })
}

/// `certificate` must have been verified.
fn summarize_certificate(chain: &Chain, certificate: &Certificate) -> Finding {
    let validators = &chain.genesis().validators;
    Finding::Certificate {
        checkpoint: certificate.index,
        signer_count: certificate.signers.iter_ones().count(),
        signed_stake: certificate.signers.iter_ones().map(|index| validators[index].stake).sum(),
    }
}

/// Returns a finding for each receipt that lists an obligation with the verdict `Missing`.
pub fn find_broken_receipts(findings: &[Finding]) -> Vec<Finding> {
    let mut broken = Vec::new();
    for finding in findings {
        let &Finding::Verdict { obligation, verdict: Verdict::Missing } = finding else { continue };
        broken.extend(findings.iter().filter_map(|other| match other {
            Finding::Receipt { validator, obligations } if obligations.contains(&obligation) => {
                Some(Finding::BrokenReceipt { validator: *validator, obligation })
            }
            _ => None,
        }));
    }
    broken
}

impl Finding {
    pub fn describe(&self, chain: &Chain) -> String {
        let format_validator = |validator: &ValidatorIndex| {
            let name = &chain.genesis().validators[validator.to_usize()].name;
            format!("validator {validator} ({name:?})")
        };
        match self {
            Self::Certificate { checkpoint, signer_count, signed_stake } => format!(
                "Valid certificate: {signer_count} of {} validators, with stake {signed_stake} of {}, \
                 signed checkpoint {checkpoint}.",
                chain.committee().size(),
                chain.committee().total_stake()
            ),
            Self::Checkpoint(checkpoint) => describe_checkpoint(checkpoint),
            Self::Verdict { obligation, verdict: Verdict::Missing } => {
                format!("Valid verdict: {obligation} is MISSING.")
            }
            Self::Verdict { obligation, verdict: Verdict::NotMissing } => {
                format!("Valid verdict: {obligation} is not missing.")
            }
            Self::Receipt { validator, obligations } => {
                let subject = match &obligations[..] {
                    [obligation] => obligation.to_string(),
                    _ => format!("{} obligations", obligations.len()),
                };
                format!("Valid receipt: {} signed for {subject}.", format_validator(validator))
            }
            Self::BrokenReceipt { validator, obligation } => format!(
                "PROOF AGAINST {}: it signed a receipt for {obligation}, which is certified as \
                 missing. An honest validator never does that.",
                format_validator(validator)
            ),
        }
    }
}

fn describe_checkpoint(checkpoint: &Checkpoint) -> String {
    let Checkpoint { index, round, missing_proof_count, missed_challenge_count, .. } = checkpoint;
    let period = match checkpoint.closed_period {
        Some(closed) if closed.is_void => format!("closes period {} as void", closed.period),
        Some(closed) => format!("closes period {}", closed.period),
        None => format!("is in period {}", checkpoint.period),
    };
    format!(
        "Checkpoint {index} (round {round}) {period}. Missing proofs: {missing_proof_count}. \
         Missed challenges: {missed_challenge_count}."
    )
}
