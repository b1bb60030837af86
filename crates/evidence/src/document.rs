//! Checks one file. Every field is either authenticated or reported as unverified.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_client::escape_foreign_text;
use proofledger_types::api::{CertifiedStatus, ItemResult, SlashProof, VerdictInfo};
use proofledger_types::{
    Certificate, CertifiedCheckpoint, CertifiedReceipt, CertifiedSubmission, Chain, Checkpoint,
    EpochIdentity, EquivocationEvidence, Handover, LATEST_PROTOCOL_VERSION, Obligation, Receipt,
    Slash, ValidatorIndex, Verdict, VerdictProof, VerificationError,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::continuity::list_generation_gaps;
use super::fields::list_uncovered_fields;
use super::fork::CertifiedSegment;
use super::report::REPORT_FIELD;
use super::slash::check_slash_amount;
use super::{EquivocationFile, EvidenceFile, Finding, check_slash};

/// The body of the verdict and explanation endpoints.
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
struct VerdictFile {
    verdict: Verdict,
    proof: VerdictProof,
    slash: Option<Slash>,
    slash_proof: Option<SlashProof>,
    sentences: Option<Vec<String>>,
}

/// The response to a submission.
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
struct ResponseFile {
    #[serde(default)]
    results: Vec<ItemResult>,
    receipt: Receipt,
    #[serde(default)]
    certified_receipts: Vec<CertifiedReceipt>,
}

/// The body of `GET /v1/handovers`.
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
struct HandoverPage {
    items: Vec<Handover>,
}

/// A JSON file of any kind.
pub struct Document {
    pub file: String,
    path: PathBuf,
    /// Of a report, only the first line.
    text: String,
    value: Value,
}

fn read_first_document(path: &Path) -> std::io::Result<String> {
    let (mut reader, mut text) = (BufReader::new(File::open(path)?), String::new());
    reader.read_line(&mut text)?;
    if !text.trim_start_matches('\u{feff}').starts_with(&format!("{{\"{REPORT_FIELD}\"")) {
        reader.read_to_string(&mut text)?;
    }
    Ok(text)
}

impl Document {
    /// Also fails for an evidence file of a later release, whose other fields may have another form.
    pub fn read_file(path: &Path) -> Result<Self> {
        let file = escape_foreign_text(path.display());
        let text = read_first_document(path).with_context(|| file.clone())?;
        let text = text.trim_start_matches('\u{feff}').to_owned();
        let value: Value =
            serde_json::from_str(&text).with_context(|| format!("{file} is NOT valid"))?;
        if let Some(version) = value.get("receipts").and(value["version"].as_u64()) {
            ensure!(
                (1..=LATEST_PROTOCOL_VERSION.into()).contains(&version),
                "cannot check {file}: it has format version {version}, but this release reads \
                 versions 1 to {LATEST_PROTOCOL_VERSION}"
            );
        }
        Ok(Self { file, path: path.into(), text, value })
    }

    /// Returns the unverified handovers in the file.
    pub fn list_handovers(&self) -> Vec<Handover> {
        let lists =
            ["handovers", "items"].into_iter().filter_map(|name| self.value[name].as_array());
        let values = lists.flatten().chain([&self.value]);
        values.filter_map(|value| Deserialize::deserialize(value).ok()).collect()
    }
}

pub struct Verifier<'a> {
    chain: &'a Chain,
    file: String,
    pub findings: Vec<Finding>,
    pub segments: Vec<CertifiedSegment>,
    /// Further closing checkpoints, which only the search for a fork uses.
    pub handover_segments: Vec<CertifiedSegment>,
}

impl<'a> Verifier<'a> {
    pub fn new(chain: &'a Chain) -> Self {
        Self {
            chain,
            file: String::new(),
            findings: Vec::new(),
            segments: Vec::new(),
            handover_segments: Vec::new(),
        }
    }

    /// Records the authentic closing checkpoints of `handovers`, even if the rest of `file` is not
    /// proved. Of two conflicting handovers, the chain follows only one.
    pub fn record_handovers(&mut self, file: &str, handovers: &[Handover]) {
        let mut verifier = Self { file: file.into(), ..Self::new(self.chain) };
        for handover in handovers {
            _ = verifier.authenticate_checkpoints(&handover.certified);
        }
        self.handover_segments.append(&mut verifier.segments);
    }

    /// Records the `handovers` of the genesis file, after all other files. That file states no verdict,
    /// so a handover that a later generation may have abandoned only makes it outdated, and is left out.
    pub fn record_trusted_handovers(&mut self, handovers: &[Handover]) {
        let known = self.chain.latest_epoch().epoch_identity().generation;
        let gaps = list_generation_gaps(
            &[&self.segments[..], &self.handover_segments].concat(),
            Some(known),
        );
        let has_unknown_restart = gaps.iter().any(|&(_, later)| later > known);
        // No restart by a replaced committee counts, so even an unknown one follows this handover.
        let last_change = self.chain.find_last_committee_change();
        let last_index = last_change.map(|handover| handover.certified.checkpoint.index);
        let is_kept = |handover: &&Handover| {
            let checkpoint = &handover.certified.checkpoint;
            self.chain.check_history(checkpoint).is_ok()
                && (!has_unknown_restart || Some(checkpoint.index) <= last_index)
        };
        let kept = Vec::from_iter(handovers.iter().filter(is_kept).cloned());
        self.record_handovers("the genesis file", &kept);
    }

    pub fn verify_document(
        mut self,
        document @ Document { file, path, text, value }: &Document,
    ) -> Result<Self> {
        self.file.clone_from(file);
        // The manifests come first, because a refused one makes the committee of the rest unknown.
        let handovers = document.list_handovers();
        let result = handovers
            .iter()
            .try_for_each(|it| self.check_restart_committee(&it.certified.checkpoint));
        let Err(error) = result.and_then(|()| self.verify_text(path, text, value)) else {
            return Ok(self);
        };
        let Some(VerificationError::UnknownCommittee(epoch)) = error.downcast_ref() else {
            // A parser's error quotes the file, which could otherwise print a line of its choice.
            let error = anyhow!(escape_foreign_text(format!("{error:#}")));
            return Err(error.context(format!("{file} is NOT valid")));
        };
        let cause = format!(
            "{file} names a committee for epoch {epoch} that no known handover leads to; add the \
             answer of GET /v1/handovers, or run `proofledger update-genesis`"
        );
        Ok(Self { findings: vec![Finding::Unproved { cause }], ..Self::new(self.chain) })
    }

    fn verify_text(&mut self, path: &Path, text: &str, value: &Value) -> Result<()> {
        let has_field = |name| value.get(name).is_some();
        if has_field(REPORT_FIELD) {
            self.verify_as(text, value, |this, header| this.verify_report(header, path))
        } else if has_field("receipts") {
            self.verify_as(text, value, Self::verify_evidence)
        } else if has_field("equivocation") {
            self.verify_as(text, value, Self::verify_equivocation)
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
        } else if has_field("next_epoch") {
            self.verify_as(text, value, Self::verify_handover)
        } else if value["items"][0].get("next_epoch").is_some() || value["items"] == json!([]) {
            self.verify_as(text, value, |this, page: &HandoverPage| {
                page.items.iter().try_for_each(|handover| this.verify_handover(handover))
            })
        } else {
            bail!(
                "expected a certificate, a verdict, a certified status, a receipt, a handover or an \
                 evidence file"
            )
        }
    }

    pub(super) fn verify_as<T: Serialize + DeserializeOwned + BorshSerialize + BorshDeserialize>(
        &mut self,
        text: &str,
        value: &Value,
        verify: impl FnOnce(&mut Self, &T) -> Result<()>,
    ) -> Result<()> {
        // Unlike `value`, `text` still has duplicate keys, which this refuses.
        let document: T = serde_json::from_str(text)?;
        verify(self, &document)?;
        list_uncovered_fields(value, &document)?
            .into_iter()
            .for_each(|path| self.report_unverified(path));
        Ok(())
    }

    fn report_unverified(&mut self, field: impl Into<String>) {
        self.findings.push(Finding::Unverified { file: self.file.clone(), field: field.into() });
    }

    pub fn verify_evidence(&mut self, evidence: &EvidenceFile) -> Result<()> {
        let EvidenceFile { version, proof, receipts, handovers, content_proof } = evidence;
        self.verify_proof(proof)?;
        if let Some(proof) = content_proof {
            self.authenticate_checkpoints(&proof.certified).context("content_proof")?;
            proof.verify_path().context("content_proof")?;
            self.record_slot_state(proof);
        }
        match proof.certified.checkpoint.get_protocol_version() {
            expected if expected == *version => {}
            // Release 0.2 wrote 1 for every protocol version.
            _ if *version == 1 => self.report_unverified("version"),
            expected => {
                bail!("version is {version}, but the proof has protocol version {expected}")
            }
        }
        receipts.iter().try_for_each(|receipt| self.verify_receipt(receipt))?;
        handovers.iter().try_for_each(|handover| self.verify_handover(handover))
    }

    fn verify_equivocation(&mut self, file: &EquivocationFile) -> Result<()> {
        let evidence @ &EquivocationEvidence { identity, validator, round, .. } =
            &file.equivocation;
        file.handovers.iter().try_for_each(|handover| self.verify_handover(handover))?;
        let epoch = self
            .chain
            .find_epoch(&identity)
            .ok_or(VerificationError::UnknownCommittee(identity.epoch))?;
        ensure!(
            proofledger_consensus::verify_evidence(epoch, evidence),
            "signed_headers does not hold two blocks that validator {validator} has signed for round {round}"
        );
        self.findings.push(Finding::Equivocation { validator, round, identity });
        Ok(())
    }

    pub(super) fn verify_handover(
        &mut self,
        handover @ Handover { certified, next_epoch }: &Handover,
    ) -> Result<()> {
        let earlier_count = self.findings.len();
        self.authenticate_checkpoints(certified)?;
        // The handovers that lead to the latest committee are no statement of a replaced one to doubt.
        let known = self.chain.get_epoch(next_epoch.index);
        if known
            .is_some_and(|epoch| epoch.descriptor().compute_digest() == next_epoch.compute_digest())
        {
            let is_replaced =
                |finding: &mut Finding| matches!(finding, Finding::ReplacedCommittee { .. });
            self.findings.extract_if(earlier_count.., is_replaced).for_each(drop);
        }
        ensure!(
            certified.checkpoint.get_next_epoch_digest() == Some(next_epoch.compute_digest()),
            VerificationError::InvalidHandover(certified.checkpoint.index)
        );
        self.findings.push(Finding::Handover {
            epoch: next_epoch.index,
            protocol_version: next_epoch.protocol_version,
            restart: handover.get_restart(),
        });
        Ok(())
    }

    fn verify_verdict(&mut self, file: &VerdictFile) -> Result<()> {
        let (stated, verdict) = (file.verdict, self.verify_proof(&file.proof)?);
        ensure!(stated == verdict, "verdict is {stated:?}, but the proof shows {verdict:?}");
        file.slash.iter().try_for_each(|slash| check_slash(&file.proof, slash))?;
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
                check_slash_amount(self.chain, &file.proof, &slash)?;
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
                let cause = format!(
                    "{} states slash {} without its proof; check it with `proofledger slashes`",
                    self.file, slash.sequence
                );
                self.findings.push(Finding::Unproved { cause });
                if file.sentences.is_some() {
                    self.report_unverified("sentences");
                }
            }
            (Some(slash), Some(proof)) => {
                self.authenticate_checkpoints(&proof.certified).context("slash_proof")?;
                proof.verify_path().context("slash_proof")?;
                ensure!(proof.slashes.contains(&slash), "slash is not among the certified slashes");
                self.findings.push(Finding::Slash(slash));
            }
        }
        Ok(())
    }

    fn verify_proof(&mut self, proof: &VerdictProof) -> Result<Verdict> {
        self.authenticate_checkpoints(&proof.certified)?;
        let verdict = proof.verify_path()?;
        let identity = proof.certified.checkpoint.get_stated_identity();
        self.findings.push(Finding::Verdict {
            obligation: proof.obligation,
            verdict,
            slot: proof.find_challenged_slot(),
            extent_index: proof.find_challenged_extent().map(|extent| extent.extent_index),
            provider: proof.find_missing_provider(proof.obligation),
            identity,
        });
        self.findings.extend(proof.find_missed_challenge().and_then(|miss| {
            let (challenge, first_challenge) = (miss.challenge, miss.first_challenge?);
            Some(Finding::SharedOpening { challenge, first_challenge, identity })
        }));
        self.record_slot_state(proof);
        Ok(verdict)
    }

    fn record_slot_state(&mut self, proof: &VerdictProof) {
        if let (Obligation::Proof { slot, period }, Some(state)) =
            (proof.obligation, proof.find_slot_state())
        {
            self.findings.push(Finding::SlotState { slot, period, state });
        }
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
        self.authenticate_checkpoints(certified)?;
        self.findings.push(Finding::Checkpoint(certified.checkpoint.clone().into()));
        Ok(())
    }

    fn verify_certificate(&mut self, certificate: &Certificate) -> Result<()> {
        certificate.verify(self.chain).with_context(|| self.describe_mismatch("certificate"))?;
        let identity = self.chain.find_certifying_epoch(certificate.index).epoch_identity();
        self.record_certificate(&identity, certificate, Vec::new())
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
        self.report_replaced_committee(&header.epoch.get_identity(self.chain.genesis_epoch()));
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
        if !results.is_empty() && stated_count < results.len().max(signed_count) {
            self.report_unverified("results");
        }
        Ok(())
    }

    fn verify_receipt(&mut self, receipt: &Receipt) -> Result<()> {
        receipt.verify(self.chain).with_context(|| self.describe_mismatch("receipt"))?;
        let Receipt { validator, obligations, identity, .. } = receipt.clone();
        self.findings.push(Finding::Receipt { validator, obligations, identity });
        self.report_replaced_committee(
            &identity.unwrap_or(self.chain.genesis_epoch().epoch_identity()),
        );
        Ok(())
    }

    /// For a document that signs the chain id but does not contain it.
    fn describe_mismatch(&self, kind: &str) -> String {
        format!(
            "the {kind} is altered, or is not from chain {} of the genesis file",
            self.chain.id()
        )
    }

    /// Checks the certificate of `certified`, and records it. Whether a restart has abandoned it
    /// is decided later, from all files.
    pub(super) fn authenticate_checkpoints(
        &mut self,
        certified: &CertifiedCheckpoint,
    ) -> Result<()> {
        certified.authenticate(self.chain)?;
        let CertifiedCheckpoint { checkpoint, successors, certificate } = certified.clone();
        let identity = self.chain.genesis_epoch().identify_checkpoint(&checkpoint);
        successors
            .iter()
            .chain([&checkpoint])
            .try_for_each(|it| self.check_restart_committee(it))?;
        self.record_certificate(
            &identity,
            &certificate,
            [checkpoint].into_iter().chain(successors).collect(),
        )
    }

    /// Fails if `checkpoint` is the manifest of a replaced committee, and no later restart is known.
    /// Retired keys could otherwise make the history of the latest committee pass for abandoned.
    fn check_restart_committee(&self, checkpoint: &Checkpoint) -> Result<()> {
        let Some(restart) = checkpoint.get_restart() else { return Ok(()) };
        let (latest, generation) = (self.chain.latest_epoch(), restart.incarnation.generation);
        let signing = self
            .chain
            .find_signing_epoch(&self.chain.genesis_epoch().identify_checkpoint(checkpoint))?;
        ensure!(
            generation <= latest.epoch_identity().generation || signing.has_committee_of(latest),
            VerificationError::RetiredCommittee(generation)
        );
        Ok(())
    }

    fn record_certificate(
        &mut self,
        identity: &EpochIdentity,
        certificate: &Certificate,
        checkpoints: Vec<Checkpoint>,
    ) -> Result<()> {
        let epoch = self.chain.find_signing_epoch(identity)?;
        let members = certificate
            .signers
            .iter_ones()
            .map(|index| epoch.get_member(ValidatorIndex(index as u16)));
        let (signers, stakes): (Vec<_>, Vec<_>) =
            members.map(|member| (member.id, member.entry.stake)).unzip();
        let segment = CertifiedSegment {
            file: self.file.clone(),
            last_index: certificate.index,
            last_digest: certificate.digest,
            signers,
            checkpoints,
        };
        self.findings.push(Finding::Certificate {
            checkpoint: segment.last_index,
            signer_count: stakes.len(),
            signed_stake: stakes.iter().sum(),
            validator_count: epoch.committee().size(),
            total_stake: epoch.committee().total_stake(),
            generation: segment.get_generation(),
        });
        self.segments.push(segment);
        self.report_replaced_committee(identity);
        Ok(())
    }

    fn report_replaced_committee(&mut self, identity: &EpochIdentity) {
        if identity.committee_digest != self.chain.latest_epoch().epoch_identity().committee_digest
        {
            self.findings.push(Finding::ReplacedCommittee {
                file: self.file.clone(),
                epoch: identity.epoch,
            });
        }
    }
}
