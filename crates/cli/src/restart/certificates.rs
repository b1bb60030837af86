//! Finds the certificates in the files that providers and customers hold.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_migrate::PeriodPosition;
use proofledger_types::{Certificate, CertifiedCheckpoint, Chain, files};
use serde::Deserialize;
use serde_json::Value;

/// What the files of `--certificate` show, at any depth.
#[derive(Default)]
pub struct HeldCertificates {
    pub paths: Vec<PathBuf>,
    pub certificates: Vec<Certificate>,
    checkpoints: Vec<CertifiedCheckpoint>,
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
        let (mut values, previous_count) = (vec![&document], self.certificates.len());
        while let Some(value) = values.pop() {
            if ["index", "signers"].iter().all(|&name| value.get(name).is_some()) {
                let certificate = Certificate::deserialize(value)
                    .with_context(|| format!("{} holds a malformed certificate", path.display()))?;
                self.certificates.push(certificate);
                continue;
            }
            self.checkpoints.extend(CertifiedCheckpoint::deserialize(value));
            values.extend(value.as_object().into_iter().flat_map(|fields| fields.values()));
            values.extend(value.as_array().into_iter().flatten());
        }
        ensure!(
            self.certificates.len() > previous_count,
            "{} holds no certificate",
            path.display()
        );
        Ok(())
    }

    /// Returns the last period that a quorum has signed in.
    pub fn find_period(&self, chain: &Chain) -> PeriodPosition {
        let authentic = self.checkpoints.iter().filter(|entry| entry.authenticate(chain).is_ok());
        let signed = authentic.map(|entry| entry.successors.last().unwrap_or(&entry.checkpoint));
        signed.map(PeriodPosition::from_checkpoint).max().unwrap_or_default()
    }

    /// Returns the highest generation that a quorum has signed in. Clients that know it follow only a
    /// higher one, even if every directory and record of it is lost.
    pub fn find_generation(&self, chain: &Chain) -> u32 {
        let authentic = self.checkpoints.iter().filter(|entry| entry.authenticate(chain).is_ok());
        authentic.map(|entry| entry.checkpoint.get_incarnation().generation).max().unwrap_or(0)
    }
}
