//! Reads evidence from one file. Every function here blocks.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use proofledger_types::{Digest, Evidence, Parameters, ProofScheme, SlotId, Statement};

use crate::catalog::{Catalog, FileRecord, FileVersion};
use crate::file_index::FileIndex;
use crate::metrics::Metrics;
use crate::scheduler::{IoTimer, TaskClass};
use crate::trees::{Tree, TreeCache, TreeName};

/// Reading all of a file up to this size takes no longer than sampling it.
const MAX_SHORT_READ_BYTES: u64 = 1 << 20;
/// An unchanged file with the wrong digest is not hashed again for this multiple of the time that
/// hashing took, so that challenges to a damaged file cannot keep the disk busy.
const REHASH_DELAY_FACTOR: u32 = 20;

#[derive(Debug, thiserror::Error)]
pub enum SampleError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("not a regular file")]
    NotRegular,
    #[error("the file has {actual} bytes, expected {expected}")]
    WrongSize { expected: u64, actual: u64 },
    #[error("the file has digest {actual}, expected {expected}")]
    WrongDigest { expected: Digest, actual: Digest },
    #[error("the file is being modified")]
    Modified,
}

/// Returns whether a task of `class` may read all of a file of `size_bytes`.
pub fn may_hash_file(class: TaskClass, size_bytes: u64) -> bool {
    class == TaskClass::Long || size_bytes <= MAX_SHORT_READ_BYTES
}

pub fn open_file(path: &Path, timer: &IoTimer) -> Result<(File, FileVersion), SampleError> {
    // Opening a named pipe would block forever.
    let metadata = timer.time_call(|| fs::metadata(path))?;
    if !metadata.is_file() {
        return Err(SampleError::NotRegular);
    }
    Ok((timer.time_call(|| File::open(path))?, FileVersion::from(&metadata)))
}

/// Makes a hung file block a short task instead of one of the few long ones.
pub fn read_first_byte(file: &File, timer: &IoTimer) -> io::Result<()> {
    timer.wrap_reader(file).read_exact(&mut [0])
}

pub struct SlotFiles {
    pub trees: TreeCache,
    pub catalog: Catalog,
    pub index: Mutex<FileIndex>,
    pub metrics: Metrics,
    proof_scheme: ProofScheme,
    /// Chunks are sampled under `token` too, so that no token is sent for lost data.
    merkle_parameters: Parameters,
    /// The digest of each file that recently had the wrong one, and when to hash it again.
    wrong_digests: Mutex<HashMap<FileVersion, (Digest, Instant)>>,
}

impl SlotFiles {
    pub fn new(parameters: &Parameters, state_directory: &Path, metrics: Metrics) -> Self {
        Self {
            trees: TreeCache::new(state_directory),
            catalog: Catalog::new(state_directory),
            index: Mutex::default(),
            metrics,
            proof_scheme: parameters.proof_scheme,
            merkle_parameters: Parameters {
                proof_scheme: ProofScheme::Merkle,
                ..parameters.clone()
            },
            wrong_digests: Mutex::default(),
        }
    }

    /// Returns `None` if the file needs a new tree, and is too large for a task of `class`.
    pub fn sample_file(
        &self,
        path: &Arc<Path>,
        slot: SlotId,
        statement: &Statement,
        class: TaskClass,
        timer: &IoTimer,
    ) -> Result<Option<Evidence>, SampleError> {
        let (file, version) = open_file(path, timer)?;
        let (expected, size_bytes) = (statement.content.commitment, statement.content.size_bytes);
        for name in [TreeName::Commitment(expected), TreeName::Slot(slot)] {
            if let Ok(tree) = timer.time_call(|| File::open(self.trees.get_path(name)))
                && let Some(evidence) = self.open_verified_chunks(&file, tree, statement, timer)?
            {
                return Ok(Some(evidence));
            }
        }
        if version.size_bytes != size_bytes {
            return Err(SampleError::WrongSize {
                expected: size_bytes,
                actual: version.size_bytes,
            });
        }
        let start_time = Instant::now();
        if let Some(&(actual, retry_time)) = self.wrong_digests.lock().get(&version)
            && actual != expected
            && start_time < retry_time
        {
            return Err(SampleError::WrongDigest { expected, actual });
        }
        (&file).rewind()?;
        if !may_hash_file(class, size_bytes) {
            read_first_byte(&file, timer)?;
            return Ok(None);
        }
        let Tree { content, outboard } = self.hash_file(path, &file, version, timer)?;
        if content.commitment != expected {
            self.delay_rehash(version, content.commitment, start_time);
            return Err(SampleError::WrongDigest { expected, actual: content.commitment });
        }
        let evidence = self.open_verified_chunks(&file, outboard, statement, timer)?;
        evidence.ok_or(SampleError::Modified).map(Some)
    }

    fn delay_rehash(&self, version: FileVersion, digest: Digest, start_time: Instant) {
        // A disk can return wrong bytes once, so every period has several attempts.
        let parameters = &self.merkle_parameters;
        let max_delay = parameters.compute_min_duration(parameters.period_rounds / 8);
        let delay = (start_time.elapsed() * REHASH_DELAY_FACTOR).min(max_delay);
        let (now, mut wrong_digests) = (Instant::now(), self.wrong_digests.lock());
        wrong_digests.retain(|_, (_, retry_time)| *retry_time > now);
        wrong_digests.insert(version, (digest, now + delay));
    }

    /// Builds, catalogs and stores the tree of `file`. It is returned even if it cannot be stored.
    pub fn hash_file(
        &self,
        path: &Arc<Path>,
        file: &File,
        version: FileVersion,
        timer: &IoTimer,
    ) -> io::Result<Tree> {
        let mut tree = self.trees.build_tree(timer.wrap_reader(file))?;
        self.metrics.hashed_bytes.inc_by(tree.content.size_bytes);
        let record =
            FileRecord { path: path.clone(), commitment: tree.content.commitment, version };
        // Not timed, because more threads do not help while the state disk is slow.
        self.insert_record(record);
        self.metrics.report_state_result(self.trees.store_tree(&mut tree));
        Ok(tree)
    }

    pub fn insert_record(&self, record: FileRecord) {
        if self.index.lock().get_record(&record.path) != Some(&record) {
            self.metrics.report_state_result(self.catalog.append_record(&record));
        }
        self.index.lock().extend([record]);
    }

    /// Returns `None` if the tree or a sampled chunk is damaged, and an error if `file` is unreadable.
    fn open_verified_chunks(
        &self,
        file: &File,
        tree: impl Read + Seek,
        statement: &Statement,
        timer: &IoTimer,
    ) -> io::Result<Option<Evidence>> {
        let (parameters, mut file) = (&self.merkle_parameters, timer.wrap_reader(file));
        let chunks = match statement.open_chunks(parameters, &mut file, timer.wrap_reader(tree)) {
            Ok(chunks) if statement.verify_evidence(parameters, &chunks) => chunks,
            Err(error) if file.has_read_error => return Err(error),
            _ => return Ok(None),
        };
        Ok(Some(match self.proof_scheme {
            ProofScheme::Merkle => chunks,
            ProofScheme::Token => Evidence::Token(statement.compute_token()),
        }))
    }
}

#[cfg(test)]
mod tests;
