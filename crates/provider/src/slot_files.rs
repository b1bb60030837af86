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
use crate::state_disk::StateDisk;
use crate::tree_excerpt::{TreeExcerpt, read_excerpt};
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
    pub state_disk: StateDisk,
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
        let shortest_window = parameters.period_rounds.min(parameters.response_window_rounds);
        Self {
            state_disk: StateDisk::new(parameters.compute_min_duration(shortest_window / 4)),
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
        if let Some(tree) = self.read_tree(slot, *statement)
            && let Some(evidence) = self.open_verified_chunks(&file, tree, statement, timer)?
        {
            return Ok(Some(evidence));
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
        let mut tree = self.build_tree(&file, timer)?;
        let evidence = self.open_verified_chunks(&file, &mut tree.outboard, statement, timer);
        let content = tree.content;
        self.store_tree(path, version, tree);
        if content.commitment != expected {
            self.delay_rehash(version, content.commitment, start_time);
            return Err(SampleError::WrongDigest { expected, actual: content.commitment });
        }
        evidence?.ok_or(SampleError::Modified).map(Some)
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

    /// A tree that hangs counts as lost.
    fn read_tree(&self, slot: SlotId, statement: Statement) -> Option<TreeExcerpt> {
        let (trees, parameters) = (self.trees.clone(), self.merkle_parameters.clone());
        let names = [TreeName::Commitment(statement.content.commitment), TreeName::Slot(slot)];
        let result = self.state_disk.run_task(&self.trees.get_path(names[0]), move || {
            let read = |name| read_excerpt(&trees.get_path(name), &statement, &parameters).ok();
            let excerpt = names.into_iter().find_map(read);
            if excerpt.is_none() {
                trees.create_directory();
            }
            Ok(excerpt)
        });
        result.map_err(|error| self.metrics.report_state_result(Err(error))).unwrap_or_default()
    }

    pub fn build_tree(&self, file: &File, timer: &IoTimer) -> io::Result<Tree> {
        let tree = self.trees.build_tree(timer.wrap_reader(file))?;
        self.metrics.hashed_bytes.inc_by(tree.content.size_bytes);
        Ok(tree)
    }

    pub fn store_tree(&self, path: &Arc<Path>, version: FileVersion, tree: Tree) {
        let commitment = tree.content.commitment;
        self.store_record(FileRecord { path: path.clone(), commitment, version }, Some(tree));
    }

    /// A failure is reported, and costs no proof.
    pub fn store_record(&self, record: FileRecord, tree: Option<Tree>) {
        let is_new = self.index.lock().get_record(&record.path) != Some(&record);
        self.index.lock().extend([record.clone()]);
        // Trees that wait for a hung disk would fill the memory.
        if (!is_new && tree.is_none()) || self.state_disk.is_hung() {
            return;
        }
        let (trees, catalog, metrics) =
            (self.trees.clone(), self.catalog.clone(), self.metrics.clone());
        let tree_path = trees.get_path(TreeName::Commitment(record.commitment));
        self.metrics.report_state_result(self.state_disk.run_task(&tree_path, move || {
            if is_new {
                metrics.report_state_result(catalog.append_record(&record));
            }
            tree.map_or(Ok(()), |mut tree| trees.store_tree(&mut tree))
        }));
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
