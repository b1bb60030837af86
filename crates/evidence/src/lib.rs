//! Evidence files, and their offline verification against a genesis file.

mod commitment;
mod continuity;
mod document;
mod fields;
mod finding;
mod fork;
mod receipts;
mod report;
mod slash;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_client::escape_foreign_text;
use proofledger_types::{
    CertifiedCheckpoint, Chain, CheckpointIndex, Digest, EquivocationEvidence, Handover,
    ProtocolVersion, Receipt, SignatureMode, VerdictProof, files,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, from_value};

use self::commitment::check_commitment;
use self::continuity::{find_missing_manifests, find_unlinked_checkpoints};
use self::document::Document;
pub use self::document::Verifier;
pub use self::finding::Finding;
use self::fork::{find_fork, truncate_successors};
pub use self::receipts::find_broken_receipts;
pub use self::report::{ReportHeader, SlotSummary};
pub use self::slash::check_slash;

/// A certified verdict, with any receipts for the same obligation.
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct EvidenceFile {
    /// The protocol version of `proof`, so that a release that lacks it says so. Release 0.2
    /// always wrote 1.
    pub version: ProtocolVersion,
    pub proof: VerdictProof,
    pub receipts: Vec<Receipt>,
    /// The handovers from genesis to the committee that has signed `proof`, and the later restart
    /// manifests that precede it. Those join it with the evidence of earlier generations.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
    /// A verdict with the state of the same slot, if `proof` has none. It shows the slot's file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub content_proof: Option<VerdictProof>,
}

impl EvidenceFile {
    /// Fails if `path` has a file that is no evidence file, such as a key.
    pub fn check_output(path: &Path) -> Result<(), files::FileError> {
        files::check_output::<Self>(path, "an evidence file")
    }

    pub fn write_file(&self, path: &Path) -> Result<(), files::FileError> {
        Self::check_output(path)?;
        files::write_json(path, self)
    }

    pub fn new(
        chain: &Chain,
        (proof, content_proof): (VerdictProof, Option<VerdictProof>),
        receipts: Vec<Receipt>,
    ) -> Self {
        let checkpoint = &proof.certified.checkpoint;
        let content_index = content_proof.as_ref().map(|proof| proof.certified.checkpoint.index);
        let handovers =
            list_needed_handovers(chain, checkpoint.index.max(content_index.unwrap_or_default()));
        Self {
            version: checkpoint.get_protocol_version(),
            proof,
            receipts,
            handovers,
            content_proof,
        }
    }
}

/// Returns the handovers that evidence up to checkpoint `index` needs beside genesis.
pub fn list_needed_handovers(chain: &Chain, index: CheckpointIndex) -> Vec<Handover> {
    let earlier =
        Vec::from_iter(chain.iter_handovers().filter(|it| it.certified.checkpoint.index < index));
    let epochs = Vec::from_iter(chain.iter_epochs().take(earlier.len() + 1));
    let last_change = epochs.windows(2).rposition(|pair| !pair[0].has_committee_of(pair[1]));
    let is_needed = |&(index, handover): &(usize, &Handover)| {
        Some(index) <= last_change || handover.get_restart().is_some()
    };
    let needed = earlier.into_iter().enumerate().filter(is_needed);
    needed.map(|(_, handover)| handover.clone_signed()).collect()
}

/// The proof that a validator has signed two blocks for one round.
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct EquivocationFile {
    pub equivocation: EquivocationEvidence,
    /// Those from genesis to the epoch of `equivocation`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
}

impl EquivocationFile {
    /// Returns `None` unless `equivocation` is valid in an epoch of `chain`.
    pub fn new(chain: &Chain, equivocation: EquivocationEvidence) -> Option<Self> {
        let epoch = chain.find_epoch(&equivocation.identity)?;
        let handovers = chain.iter_handovers().take(epoch.index().to_usize());
        proofledger_consensus::verify_evidence(epoch, &equivocation).then(|| Self {
            equivocation,
            handovers: handovers.map(Handover::clone_signed).collect(),
        })
    }
}

pub const SIMULATION_WARNING: &str = "genesis has signatures=simulated, which anyone can forge";

#[derive(Clone, Copy, Default)]
pub struct VerifyOptions {
    /// That of the slot of every verdict.
    pub commitment: Option<Digest>,
    /// That of the same slots. Without it, `commitment` can be that of a slot with only a part of the file.
    pub size_bytes: Option<u64>,
    /// Also counts as unproved: a field that no signature covers, a replaced committee, simulated signatures, and
    /// checkpoints that are not shown to be of one history.
    pub strict: bool,
}

pub struct Verification {
    pub findings: Vec<Finding>,
    /// Not empty if the files certify conflicting histories.
    pub errors: Vec<String>,
    /// Nothing in the files is false, but they do not prove all that they state.
    pub is_unproved: bool,
}

pub fn is_simulated(chain: &Chain) -> bool {
    chain.identity().signature_mode() == SignatureMode::Simulated
}

/// Fails if a file is not authentic, unless the others show a conflict. It adds the files' handovers to `chain`.
pub fn verify_files(
    chain: &Chain,
    paths: &[PathBuf],
    options: VerifyOptions,
) -> Result<Verification> {
    let (mut verifier, mut errors) = verify_documents(chain, paths);
    let Verifier { findings, segments, .. } = &verifier;
    let conclusions = match find_fork(&[&segments[..], &verifier.handover_segments].concat()) {
        // A receipt may hold in one history and not in the other, so it accuses nobody.
        Some(conflict) => {
            errors.push(match conflict {
                    Finding::Fork { .. } => "the files prove a fork, so none of their verdicts is final",
                    _ => "a restart has abandoned a checkpoint in the files, so its verdicts are void",
                }.into());
            vec![conflict]
        }
        None if errors.is_empty() => {
            let mut causes = find_missing_manifests(segments);
            causes.extend(findings.is_empty().then(|| "the files contain no signature".into()));
            if let Some(commitment) = options.commitment {
                causes.extend(check_commitment(findings, commitment, options.size_bytes)?);
            }
            if options.strict {
                causes.extend(find_unlinked_checkpoints(&truncate_successors(segments)));
                causes.extend(is_simulated(chain).then(|| SIMULATION_WARNING.into()));
            }
            let unproved = causes.into_iter().map(|cause| Finding::Unproved { cause });
            find_broken_receipts(findings, segments).into_iter().chain(unproved).collect()
        }
        None => bail!(errors.join("\nerror: ")),
    };
    verifier.findings.extend(conclusions);
    let findings = verifier.findings;
    let is_unproved = findings.iter().any(|finding| {
        matches!(finding, Finding::Unproved { .. }) || options.strict && finding.limits_proof()
    });
    Ok(Verification { findings, errors, is_unproved })
}

/// Returns the findings of the authentic files, and an error for each other one. It first adds the
/// handovers in the files to `chain`, so that their order does not matter.
fn verify_documents<'a>(chain: &'a Chain, paths: &[PathBuf]) -> (Verifier<'a>, Vec<String>) {
    let documents: Vec<_> = paths.par_iter().map(|path| Document::read_file(path)).collect();
    let trusted = Vec::from_iter(chain.iter_handovers().cloned());
    let mut handovers =
        Vec::from_iter(documents.iter().flatten().flat_map(Document::list_handovers));
    handovers.sort_by_key(|handover| (handover.next_epoch.incarnation, handover.next_epoch.index));
    for handover in handovers {
        // One that lacks its predecessors adds no committee. Its file is still verified below.
        _ = chain.add_handover(&handover);
    }
    let (mut merged, mut errors) = (Verifier::new(chain), Vec::new());
    for document in documents.iter().flatten() {
        merged.record_handovers(&document.file, &document.list_handovers());
    }
    let results: Vec<_> = documents
        .into_par_iter()
        .map(|document| Verifier::new(chain).verify_document(&document?))
        .collect();
    for result in results {
        match result {
            Ok(verifier) => {
                merged.findings.extend(verifier.findings);
                merged.segments.extend(verifier.segments);
            }
            Err(error) => errors.push(format!("{error:#}")),
        }
    }
    merged.record_trusted_handovers(&trusted);
    (merged, errors)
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
