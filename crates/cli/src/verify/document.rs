//! Checks one file. Every field is either authenticated or reported as unverified.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use proofledger_client::escape_foreign_text;
use proofledger_types::api::{CertifiedStatus, ItemResult, SlashProof, VerdictInfo};
use proofledger_types::{
    Certificate, CertifiedCheckpoint, CertifiedReceipt, CertifiedSubmission, Chain, Checkpoint,
    LATEST_PROTOCOL_VERSION, Obligation, Receipt, Slash, Verdict, VerdictProof,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::fork::CertifiedSegment;
use super::{EvidenceFile, Finding, check_slash};

/// The body of the verdict and explanation endpoints.
#[derive(Serialize, Deserialize)]
struct VerdictFile {
    verdict: Verdict,
    proof: VerdictProof,
    slash: Option<Slash>,
    slash_proof: Option<SlashProof>,
    sentences: Option<Vec<String>>,
}

/// The response to a submission.
#[derive(Serialize, Deserialize)]
struct ResponseFile {
    #[serde(default)]
    results: Vec<ItemResult>,
    receipt: Receipt,
    #[serde(default)]
    certified_receipts: Vec<CertifiedReceipt>,
}

/// Fails for an evidence file of a later release, whose other fields may have another form.
fn check_format_version(text: &str) -> Result<()> {
    let value: Value = serde_json::from_str(text).unwrap_or_default();
    if let Some(version) = value.get("receipts").and(value["version"].as_u64()) {
        ensure!(
            (1..=LATEST_PROTOCOL_VERSION.into()).contains(&version),
            "it has format version {version}, but this release reads versions 1 to \
             {LATEST_PROTOCOL_VERSION}"
        );
    }
    Ok(())
}

pub struct Verifier<'a> {
    chain: &'a Chain,
    file: String,
    pub findings: Vec<Finding>,
    pub segments: Vec<CertifiedSegment>,
}

impl<'a> Verifier<'a> {
    pub fn new(chain: &'a Chain) -> Self {
        Self { chain, file: String::new(), findings: Vec::new(), segments: Vec::new() }
    }

    pub fn verify_file(mut self, path: &Path) -> Result<Self> {
        self.file = escape_foreign_text(path.display());
        let text = std::fs::read_to_string(path).with_context(|| self.file.clone())?;
        let text = text.trim_start_matches('\u{feff}');
        check_format_version(text).with_context(|| format!("cannot check {}", self.file))?;
        let result = self.verify_text(text);
        // A parser's error quotes the file, which could otherwise print a line of its choice.
        let result = result.map_err(|error| anyhow!(escape_foreign_text(format!("{error:#}"))));
        result.with_context(|| format!("{} is NOT valid", self.file))?;
        Ok(self)
    }

    fn verify_text(&mut self, text: &str) -> Result<()> {
        let value: &Value = &serde_json::from_str(text)?;
        let has_field = |name| value.get(name).is_some();
        if has_field("receipts") {
            self.verify_as(text, value, Self::verify_evidence)
        } else if has_field("proof") {
            self.verify_as(text, value, Self::verify_verdict)
        } else if has_field("chunk") {
            self.verify_as(text, value, |this, proof| this.verify_proof(proof).map(drop))
        } else if has_field("statuses") {
            self.verify_as(text, value, Self::verify_statuses)
        } else if has_field("successors") {
            self.verify_as(text, value, Self::verify_checkpoint)
        } else if has_field("certified_receipt") {
            self.verify_as(text, value, Self::verify_certified_submission)
        } else if has_field("submission_paths") {
            self.verify_as(text, value, |this, receipt| this.verify_certified_receipt(receipt, ""))
        } else if has_field("signers") {
            self.verify_as(text, value, Self::verify_certificate)
        } else if has_field("receipt") {
            self.verify_as(text, value, Self::verify_response)
        } else if has_field("obligations") {
            self.verify_as(text, value, Self::verify_receipt)
        } else {
            bail!(
                "expected a certificate, a verdict, a certified status, a receipt or an evidence file"
            )
        }
    }

    fn verify_as<T: Serialize + DeserializeOwned>(
        &mut self,
        text: &str,
        value: &Value,
        verify: impl FnOnce(&mut Self, &T) -> Result<()>,
    ) -> Result<()> {
        // Unlike `value`, `text` still has duplicate keys, which this refuses.
        let document: T = serde_json::from_str(text)?;
        verify(self, &document)?;
        self.report_unknown_fields(value, &serde_json::to_value(document)?, "");
        Ok(())
    }

    fn report_unknown_fields(&mut self, actual: &Value, parsed: &Value, prefix: &str) {
        match actual {
            _ if actual == parsed => {}
            Value::Object(fields) => {
                for (name, field) in fields {
                    let path = format!("{prefix}{name}");
                    match parsed.get(name) {
                        Some(parsed) => self.report_unknown_fields(field, parsed, &(path + ".")),
                        None if field.is_null() => {}
                        None => self.report_unverified(path),
                    }
                }
            }
            Value::Array(items) => {
                for (index, item) in items.iter().enumerate() {
                    self.report_unknown_fields(item, &parsed[index], &format!("{prefix}{index}."));
                }
            }
            _ => {}
        }
    }

    fn report_unverified(&mut self, field: impl Into<String>) {
        self.findings.push(Finding::Unverified { file: self.file.clone(), field: field.into() });
    }

    pub fn verify_evidence(&mut self, evidence: &EvidenceFile) -> Result<()> {
        let EvidenceFile { version, proof, receipts } = evidence;
        self.verify_proof(proof)?;
        match proof.certified.checkpoint.get_protocol_version() {
            expected if expected == *version => {}
            // Release 0.2 wrote 1 for every protocol version.
            _ if *version == 1 => self.report_unverified("version"),
            expected => {
                bail!("version is {version}, but the proof has protocol version {expected}")
            }
        }
        receipts.iter().try_for_each(|receipt| self.verify_receipt(receipt))
    }

    fn verify_verdict(&mut self, file: &VerdictFile) -> Result<()> {
        let (stated, verdict) = (file.verdict, self.verify_proof(&file.proof)?);
        ensure!(stated == verdict, "verdict is {stated:?}, but the proof shows {verdict:?}");
        file.slash.iter().try_for_each(|slash| check_slash(self.chain, &file.proof, slash))?;
        if let Some(sentences) = &file.sentences {
            let info = VerdictInfo { verdict, proof: file.proof.clone(), slash: file.slash };
            let expected = info.explain_verdict(self.chain);
            if *sentences != expected {
                // Release 0.3 called the checkpoint's round the deadline, even after a late close.
                let Checkpoint { round, commit_index, .. } = file.proof.certified.checkpoint;
                let (clause, released_clause) = (
                    info.describe_deadline(),
                    format!("deadline round {round} passed at commit {commit_index}"),
                );
                let released = expected.iter().map(|text| text.replace(&clause, &released_clause));
                ensure!(
                    released.eq(sentences.iter().cloned()),
                    "sentences do not follow from the proof, expected {expected:?}"
                );
                self.report_unverified("sentences");
            }
        }
        match (file.slash, &file.slash_proof) {
            (None, None) => {}
            (None, Some(_)) => bail!("slash_proof is set, but slash is null"),
            (Some(slash), None) => {
                // Only validators of protocol version 1 serve a slash without its proof.
                ensure!(
                    file.proof.details.is_none() && slash.time_ms.is_none(),
                    "slash is set, but slash_proof is null"
                );
                ensure!(
                    verdict == Verdict::Missing,
                    "slash is set, but the file proves no miss; verify the verdict of the challenge \
                     that slash names, or set slash to null"
                );
                self.report_unverified("slash");
                if file.sentences.is_some() {
                    self.report_unverified("sentences");
                }
            }
            (Some(slash), Some(proof)) => {
                proof.verify(self.chain).context("slash_proof")?;
                ensure!(proof.slashes.contains(&slash), "slash is not among the certified slashes");
                self.record_checkpoints(&proof.certified);
                self.findings.push(Finding::Slash(slash));
            }
        }
        Ok(())
    }

    fn verify_proof(&mut self, proof: &VerdictProof) -> Result<Verdict> {
        let verdict = proof.verify(self.chain)?;
        self.record_checkpoints(&proof.certified);
        self.findings.push(Finding::Verdict {
            obligation: proof.obligation,
            verdict,
            slot: proof.find_challenged_slot(),
            provider: proof.find_missing_provider(proof.obligation),
        });
        self.findings.extend(proof.find_missed_challenge().and_then(|miss| {
            let (challenge, first_challenge) = (miss.challenge, miss.first_challenge?);
            Some(Finding::SharedOpening { challenge, first_challenge })
        }));
        Ok(verdict)
    }

    fn verify_statuses(&mut self, answer: &CertifiedStatus) -> Result<()> {
        self.verify_checkpoint(&answer.certified)?;
        let checkpoint = &answer.certified.checkpoint;
        for proof in &answer.statuses {
            proof.verify(checkpoint)?;
            let (provider, checkpoint) = (proof.status.provider, checkpoint.index);
            self.findings.push(Finding::Status { provider, checkpoint });
        }
        Ok(())
    }

    pub fn verify_checkpoint(&mut self, certified: &CertifiedCheckpoint) -> Result<()> {
        certified.verify(self.chain)?;
        self.record_checkpoints(certified);
        self.findings.push(Finding::Checkpoint(certified.checkpoint.clone().into()));
        Ok(())
    }

    fn verify_certificate(&mut self, certificate: &Certificate) -> Result<()> {
        certificate.verify(self.chain).with_context(|| self.describe_mismatch("certificate"))?;
        self.record_certificate(certificate.clone(), Vec::new());
        Ok(())
    }

    fn verify_certified_submission(&mut self, certified: &CertifiedSubmission) -> Result<()> {
        certified
            .verify(self.chain)
            .with_context(|| self.describe_mismatch("certified receipt"))?;
        let body = &certified.submission.body;
        let obligations = (0..body.count_items()).filter_map(|index| body.get_obligation(index));
        self.record_promises(&certified.certified_receipt, obligations.collect());
        Ok(())
    }

    /// For a receipt without its submissions. `prefix` is its path in the file.
    fn verify_certified_receipt(&mut self, receipt: &CertifiedReceipt, prefix: &str) -> Result<()> {
        receipt.verify(self.chain).with_context(|| self.describe_mismatch("certified receipt"))?;
        self.record_promises(receipt, Vec::new());
        self.report_unverified(format!("{prefix}submission_paths"));
        Ok(())
    }

    fn record_promises(&mut self, receipt: &CertifiedReceipt, obligations: Vec<Obligation>) {
        let (header, signer_count) = (receipt.header, receipt.signatures.len());
        self.findings.push(Finding::CertifiedReceipt { header, signer_count, obligations });
    }

    fn verify_response(&mut self, file: &ResponseFile) -> Result<()> {
        let ResponseFile { results, receipt, certified_receipts } = file;
        self.verify_receipt(receipt)?;
        for (index, certified) in certified_receipts.iter().enumerate() {
            self.verify_certified_receipt(certified, &format!("certified_receipts.{index}."))?;
        }
        let stated_count =
            results.iter().filter(|&&result| result == ItemResult::Receipted).count();
        let signed_count = receipt.obligations.len();
        ensure!(
            stated_count <= signed_count,
            "results has {stated_count} receipted items, but the receipt lists {signed_count}"
        );
        if stated_count < results.len() {
            self.report_unverified("results");
        }
        Ok(())
    }

    fn verify_receipt(&mut self, receipt: &Receipt) -> Result<()> {
        receipt.verify(self.chain).with_context(|| self.describe_mismatch("receipt"))?;
        let Receipt { validator, obligations, .. } = receipt.clone();
        self.findings.push(Finding::Receipt { validator, obligations });
        Ok(())
    }

    /// For a document that signs the chain id but does not contain it.
    fn describe_mismatch(&self, kind: &str) -> String {
        format!(
            "the {kind} is altered, or is not from chain {} of the genesis file",
            self.chain.id()
        )
    }

    /// `certified` must have been verified.
    fn record_checkpoints(&mut self, certified: &CertifiedCheckpoint) {
        let CertifiedCheckpoint { checkpoint, successors, certificate } = certified.clone();
        self.record_certificate(certificate, [checkpoint].into_iter().chain(successors).collect());
    }

    fn record_certificate(&mut self, certificate: Certificate, checkpoints: Vec<Checkpoint>) {
        let (validators, signers) = (&self.chain.genesis().validators, &certificate.signers);
        self.findings.push(Finding::Certificate {
            checkpoint: certificate.index,
            signer_count: signers.iter_ones().count(),
            signed_stake: signers.iter_ones().map(|index| validators[index].stake).sum(),
        });
        self.segments.push(CertifiedSegment { file: self.file.clone(), certificate, checkpoints });
    }
}
