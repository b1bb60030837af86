//! Evidence from a directory of slot files.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Seek};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use proofledger_client::{EvidenceError, EvidenceSource};
use proofledger_types::{
    Evidence, OwedSlot, Parameters, ProofScheme, ProviderId, SlotId, Statement,
};

use crate::TreeCache;

/// The most trees under construction at once, which bounds their memory.
const MAX_CONCURRENT_BUILDS: usize = 8;
/// A failed build is not repeated for this multiple of its duration, so that challenges to a
/// damaged file cannot keep the disk busy.
const REBUILD_DELAY_FACTOR: u32 = 20;

pub fn get_slot_path(directory: &Path, slot: SlotId) -> PathBuf {
    directory.join(slot.to_string())
}

struct FailedBuild {
    retry_time: Instant,
    message: String,
}

pub struct SlotFiles {
    directory: PathBuf,
    trees: TreeCache,
    proof_scheme: ProofScheme,
    /// Chunks are sampled under `token` too, so that no token is sent for lost data.
    merkle_parameters: Parameters,
    /// Sharded by slot. A build holds its shard's lock.
    failed_builds: [Mutex<HashMap<SlotId, FailedBuild>>; MAX_CONCURRENT_BUILDS],
}

impl SlotFiles {
    pub fn new(parameters: &Parameters, directory: PathBuf, trees: TreeCache) -> Self {
        Self {
            directory,
            trees,
            proof_scheme: parameters.proof_scheme,
            merkle_parameters: Parameters {
                proof_scheme: ProofScheme::Merkle,
                ..parameters.clone()
            },
            failed_builds: Default::default(),
        }
    }

    /// Removes the tree of each slot that is not in `owed_slots` and whose file is gone.
    pub fn remove_obsolete_trees(&self, owed_slots: &[OwedSlot]) -> io::Result<()> {
        self.trees.remove_trees(|slot| {
            owed_slots.binary_search_by_key(&slot, |owed| owed.slot).is_err()
                && !get_slot_path(&self.directory, slot).exists()
        })
    }

    fn sample_file(&self, path: &Path, slot: SlotId, statement: &Statement) -> Result<Evidence> {
        // Opening a named pipe would block forever.
        let metadata = fs::metadata(path)?;
        ensure!(metadata.is_file(), "not a regular file");
        let mut file = &File::open(path)?;
        if let Some(evidence) = self.open_verified_chunks(file, slot, statement) {
            return Ok(evidence);
        }
        let (expected, actual) = (statement.content.size_bytes, metadata.len());
        ensure!(actual == expected, "the file has {actual} bytes, expected {expected}");

        let mut failed_builds = self.failed_builds[slot.to_usize() % MAX_CONCURRENT_BUILDS].lock();
        // Another thread may have built the tree meanwhile.
        if let Some(evidence) = self.open_verified_chunks(file, slot, statement) {
            return Ok(evidence);
        }
        let start_time = Instant::now();
        failed_builds.retain(|_, failed| failed.retry_time > start_time);
        if let Some(failed) = failed_builds.get(&slot) {
            bail!("{}", failed.message);
        }
        file.rewind()?;
        self.trees.build_tree(slot, file, Some(statement.content.commitment)).inspect_err(
            |error| {
                let retry_time = start_time + start_time.elapsed() * REBUILD_DELAY_FACTOR;
                failed_builds
                    .insert(slot, FailedBuild { retry_time, message: format!("{error:#}") });
            },
        )?;
        self.open_verified_chunks(file, slot, statement).context("the file is being modified")
    }

    /// Returns `None` if the tree is absent, or if the tree or a sampled chunk is damaged.
    fn open_verified_chunks(
        &self,
        file: &File,
        slot: SlotId,
        statement: &Statement,
    ) -> Option<Evidence> {
        let tree = self.trees.open_tree(slot).ok()?;
        let evidence = statement.open_chunks(&self.merkle_parameters, file, tree).ok()?;
        statement.verify_evidence(&self.merkle_parameters, &evidence).then_some(evidence)
    }
}

impl EvidenceSource for SlotFiles {
    fn build_evidence(
        &self,
        _provider: ProviderId,
        slot: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        let path = get_slot_path(&self.directory, slot);
        let chunks = self
            .sample_file(&path, slot, statement)
            .map_err(|error| EvidenceError::Failed(format!("{}: {error:#}", path.display())))?;
        Ok(match self.proof_scheme {
            ProofScheme::Merkle => chunks,
            ProofScheme::Token => Evidence::Token(statement.compute_token()),
        })
    }
}

#[cfg(test)]
mod tests;
