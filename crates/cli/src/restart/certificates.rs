//! Finds the certificates in the files that providers and customers hold.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_migrate::HeldEvidence;
use proofledger_types::{Certificate, CertifiedCheckpoint, Handover, files};
use serde::Deserialize;
use serde_json::Value;

/// What the files of `--certificate` show, at any depth.
#[derive(Default)]
pub struct HeldCertificates {
    pub paths: Vec<PathBuf>,
    pub evidence: HeldEvidence,
}

impl HeldCertificates {
    pub fn read_files(paths: &[PathBuf]) -> Result<Self> {
        let mut held = Self { paths: paths.to_vec(), ..Self::default() };
        paths.iter().try_for_each(|path| held.add_file(path))?;
        Ok(held)
    }

    fn add_file(&mut self, path: &Path) -> Result<()> {
        let document: Value = files::read_json(path)
            .context("--certificate takes every following file, and expects JSON")?;
        let HeldEvidence { certificates, checkpoints, handovers } = &mut self.evidence;
        let (mut values, previous_count) = (vec![&document], certificates.len());
        while let Some(value) = values.pop() {
            if ["index", "signers"].iter().all(|&name| value.get(name).is_some()) {
                let certificate = Certificate::deserialize(value)
                    .with_context(|| format!("{} holds a malformed certificate", path.display()))?;
                certificates.push(certificate);
                continue;
            }
            checkpoints.extend(CertifiedCheckpoint::deserialize(value));
            handovers.extend(Vec::<Handover>::deserialize(value));
            values.extend(value.as_object().into_iter().flat_map(|fields| fields.values()));
            values.extend(value.as_array().into_iter().flatten());
        }
        ensure!(certificates.len() > previous_count, "{} holds no certificate", path.display());
        Ok(())
    }
}
