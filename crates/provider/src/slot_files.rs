//! Reads evidence from one file. Every function here blocks.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_types::{Digest, Evidence, Parameters, ProofScheme, SlotId, Statement};
use tokio::sync::Semaphore;

use crate::catalog::{Catalog, FileRecord, FileVersion};
use crate::file_index::FileIndex;
use crate::metrics::Metrics;
use crate::scheduler::{IoTimer, TaskClass};
use crate::state_disk::StateDisk;
use crate::summary_cache::SummaryCache;
use crate::tree_excerpt::{TreeExcerpt, read_excerpt};
use crate::tree_summary::TreeSummary;
use crate::trees::{Tree, TreeCache, TreeName};

/// Reading all of a file up to this size takes no longer than sampling it.
pub const MAX_SHORT_READ_BYTES: u64 = 1 << 20;
/// How long a task waits for the state directory if it can do without it at little cost.
const SHORT_STATE_TIMEOUT: Duration = Duration::from_millis(100);
/// The records and small trees that wait for the state directory. Further ones are not stored.
const MAX_QUEUED_WRITE_BYTES: usize = 128 << 20;
const QUEUED_RECORD_BYTES: u64 = 1024;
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

fn check_size(version: FileVersion, statement: &Statement) -> Result<(), SampleError> {
    let (expected, actual) = (statement.content.size_bytes, version.size_bytes);
    (expected == actual).then_some(()).ok_or(SampleError::WrongSize { expected, actual })
}

/// Makes a hung file block a short task instead of one of the few long ones.
pub fn read_first_byte(file: &File, timer: &IoTimer) -> io::Result<()> {
    timer.wrap_reader(file).read_exact(&mut [0])
}

/// What hashing a file yields.
pub enum FileTree {
    /// For a file of up to `MAX_SHORT_READ_BYTES`.
    Outboard(Vec<u8>),
    Summary(Arc<TreeSummary>),
}

pub struct SlotFiles {
    pub trees: TreeCache,
    pub catalog: Catalog,
    pub state_disk: StateDisk,
    /// How long a task waits for the state directory if the alternative is to hash large files.
    pub state_timeout: Duration,
    pub summaries: Arc<SummaryCache>,
    pub index: Mutex<FileIndex>,
    pub metrics: Metrics,
    parameters: Parameters,
    /// The digest of each file that recently had the wrong one, and when to hash it again.
    wrong_digests: Mutex<HashMap<FileVersion, (Digest, Instant)>>,
    write_permits: Arc<Semaphore>,
}

impl SlotFiles {
    pub fn new(parameters: &Parameters, state_directory: &Path, metrics: Metrics) -> Self {
        let shortest_window = parameters.period_rounds.min(parameters.response_window_rounds);
        Self {
            state_disk: StateDisk::new(),
            state_timeout: parameters.compute_min_duration(shortest_window / 4),
            summaries: SummaryCache::new(TreeCache::new(state_directory), metrics.clone()),
            write_permits: Semaphore::new(MAX_QUEUED_WRITE_BYTES).into(),
            trees: TreeCache::new(state_directory),
            catalog: Catalog::new(state_directory),
            index: Mutex::default(),
            metrics,
            parameters: parameters.clone(),
            wrong_digests: Mutex::default(),
        }
    }

    pub fn list_sample_offsets(&self, statement: &Statement) -> Vec<u64> {
        statement.iter_sample_offsets(&self.parameters).collect()
    }

    /// Like [`Self::sample_file`], but the whole file must have been hashed since its last change.
    /// A stored tree also opens the intact chunks of a truncated or damaged file.
    pub fn sample_intact_file(
        &self,
        path: &Arc<Path>,
        slot: SlotId,
        statement: &Statement,
        class: TaskClass,
        timer: &IoTimer,
    ) -> Result<Option<Evidence>, SampleError> {
        let (file, version) = open_file(path, timer)?;
        check_size(version, statement)?;
        let record = self.index.lock().get_record(path).cloned();
        let Some(record) = record.filter(|record| record.version == version) else {
            return self.hash_and_sample(path, (file, version), statement, class, timer);
        };
        drop(file);
        // An offer has no deadline, so hashing an unchanged file again would never end.
        let (expected, actual) = (statement.content.commitment, record.commitment);
        if actual != expected {
            return Err(SampleError::WrongDigest { expected, actual });
        }
        self.sample_file(path, slot, statement, class, timer)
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
        let summary = self.summaries.get_summary(expected);
        let needs_summary = summary.is_none() && size_bytes > MAX_SHORT_READ_BYTES;
        let timeout = if needs_summary { self.state_timeout } else { SHORT_STATE_TIMEOUT };
        let stored_tree = self.read_tree(slot, *statement, timeout);
        let is_state_hung = stored_tree.is_err();
        let stored_tree = stored_tree.map_err(|error| self.metrics.report_state_result(Err(error)));
        if let Ok(Some((name, tree))) = stored_tree
            && let Some(evidence) = self.open_verified_chunks(&file, tree, statement, timer)?
        {
            if needs_summary {
                self.summaries.load_summary(statement.content, name);
            }
            return Ok(Some(evidence));
        }
        check_size(version, statement)?;
        if let Some(summary) = summary
            && let Some(evidence) =
                self.open_summarized_chunks(&file, &summary, statement, timer)?
        {
            if !is_state_hung {
                self.summaries.rebuild_tree(statement.content, path.clone());
            }
            return Ok(Some(evidence));
        }
        self.hash_and_sample(path, (file, version), statement, class, timer)
    }

    fn hash_and_sample(
        &self,
        path: &Arc<Path>,
        (file, version): (File, FileVersion),
        statement: &Statement,
        class: TaskClass,
        timer: &IoTimer,
    ) -> Result<Option<Evidence>, SampleError> {
        let (expected, start_time) = (statement.content.commitment, Instant::now());
        if let Some(&(actual, retry_time)) = self.wrong_digests.lock().get(&version)
            && actual != expected
            && start_time < retry_time
        {
            return Err(SampleError::WrongDigest { expected, actual });
        }
        (&file).rewind()?;
        if !may_hash_file(class, version.size_bytes) {
            read_first_byte(&file, timer)?;
            return Ok(None);
        }
        let (actual, tree) = self.hash_file(path, &file, version, timer)?;
        if actual != expected {
            self.delay_rehash(version, actual, start_time);
            return Err(SampleError::WrongDigest { expected, actual });
        }
        let evidence = match tree {
            FileTree::Outboard(bytes) => {
                self.open_verified_chunks(&file, io::Cursor::new(bytes), statement, timer)
            }
            FileTree::Summary(summary) => {
                self.open_summarized_chunks(&file, &summary, statement, timer)
            }
        };
        evidence?.ok_or(SampleError::Modified).map(Some)
    }

    fn delay_rehash(&self, version: FileVersion, digest: Digest, start_time: Instant) {
        // A disk can return wrong bytes once, so every period has several attempts.
        let parameters = &self.parameters;
        let max_delay = parameters.compute_min_duration(parameters.period_rounds / 8);
        let delay = (start_time.elapsed() * REHASH_DELAY_FACTOR).min(max_delay);
        let (now, mut wrong_digests) = (Instant::now(), self.wrong_digests.lock());
        wrong_digests.retain(|_, (_, retry_time)| *retry_time > now);
        wrong_digests.insert(version, (digest, now + delay));
    }

    pub fn has_slot_named_trees(&self) -> bool {
        let trees = self.trees.clone();
        let list_trees = move || Ok(trees.list_trees()?);
        let names = self.state_disk.run_task(&self.trees.directory, self.state_timeout, list_trees);
        names.iter().flatten().any(|name| matches!(name, TreeName::Slot(_)))
    }

    /// Fails if the tree hangs.
    fn read_tree(
        &self,
        slot: SlotId,
        statement: Statement,
        timeout: Duration,
    ) -> anyhow::Result<Option<(TreeName, TreeExcerpt)>> {
        let (trees, parameters) = (self.trees.clone(), self.parameters.clone());
        let names = [TreeName::Commitment(statement.content.commitment), TreeName::Slot(slot)];
        self.state_disk.run_task(&self.trees.get_path(names[0]), timeout, move || {
            let read = |name| read_excerpt(&trees.get_path(name), &statement, &parameters).ok();
            Ok(names.into_iter().find_map(|name| Some((name, read(name)?))))
        })
    }

    /// Reads all of `file`, records it, and has its tree stored. Returns its commitment.
    pub fn hash_file(
        &self,
        path: &Arc<Path>,
        file: &File,
        version: FileVersion,
        timer: &IoTimer,
    ) -> io::Result<(Digest, FileTree)> {
        let (size_bytes, mut reader) = (version.size_bytes, timer.wrap_reader(file));
        let build_record = |commitment| FileRecord { path: path.clone(), commitment, version };
        if size_bytes <= MAX_SHORT_READ_BYTES {
            let mut bytes = vec![0; size_bytes as usize];
            reader.read_exact(&mut bytes)?;
            self.metrics.hashed_bytes.inc_by(size_bytes);
            let (mut tree, mut outboard) = (self.trees.build_tree(&bytes[..])?, Vec::new());
            tree.outboard.rewind()?;
            tree.outboard.read_to_end(&mut outboard)?;
            let commitment = tree.content.commitment;
            self.store_record(build_record(commitment), Some(tree));
            return Ok((commitment, FileTree::Outboard(outboard)));
        }
        let group_bytes = self.summaries.choose_group_bytes(size_bytes);
        let summary = Arc::new(TreeSummary::hash_file(reader, size_bytes, group_bytes)?);
        self.metrics.hashed_bytes.inc_by(size_bytes);
        let content = summary.compute_content();
        self.summaries.insert_summary(content.commitment, summary.clone());
        self.store_record(build_record(content.commitment), None);
        self.summaries.rebuild_tree(content, path.clone());
        Ok((content.commitment, FileTree::Summary(summary)))
    }

    /// A failure is reported, and costs no proof.
    pub fn store_record(&self, record: FileRecord, tree: Option<Tree>) {
        let is_new = self.index.lock().get_record(&record.path) != Some(&record);
        self.index.lock().extend([record.clone()]);
        if !is_new && tree.is_none() {
            return;
        }
        let byte_count =
            QUEUED_RECORD_BYTES + tree.as_ref().map_or(0, |tree| tree.content.size_bytes / 16);
        let Ok(permit) = self.write_permits.clone().try_acquire_many_owned(byte_count as u32)
        else {
            return;
        };
        let (trees, catalog, metrics) =
            (self.trees.clone(), self.catalog.clone(), self.metrics.clone());
        let tree_path = trees.get_path(TreeName::Commitment(record.commitment));
        self.metrics.report_state_result(self.state_disk.run_task(
            &tree_path,
            SHORT_STATE_TIMEOUT,
            move || {
                let _permit = permit;
                if is_new {
                    metrics.report_state_result(catalog.append_record(&record));
                }
                tree.map_or(Ok(()), |mut tree| trees.store_tree(&mut tree))
            },
        ));
    }

    /// Returns `None` if the tree or a sampled chunk is damaged, and an error if `file` is unreadable.
    fn open_verified_chunks(
        &self,
        file: &File,
        tree: impl Read + Seek,
        statement: &Statement,
        timer: &IoTimer,
    ) -> io::Result<Option<Evidence>> {
        let (parameters, mut file) = (&self.parameters, timer.wrap_reader(file));
        match statement.open_chunks(parameters, &mut file, timer.wrap_reader(tree)) {
            Err(error) if file.has_read_error => Err(error),
            result => Ok(result.ok().and_then(|chunks| self.build_evidence(statement, chunks))),
        }
    }

    /// Returns `None` if a sampled group is damaged, or if the slot has another size than its content.
    fn open_summarized_chunks(
        &self,
        file: &File,
        summary: &TreeSummary,
        statement: &Statement,
        timer: &IoTimer,
    ) -> io::Result<Option<Evidence>> {
        if summary.size_bytes != statement.content.size_bytes {
            return Ok(None);
        }
        let offsets = statement.iter_sample_offsets(&self.parameters);
        let openings = offsets.map(|offset| summary.open_chunk(timer.wrap_reader(file), offset));
        Ok(self.build_evidence(statement, Evidence::Merkle(openings.collect::<io::Result<_>>()?)))
    }

    /// Returns `None` if `chunks` are invalid. They are checked under `token` too, so that no token
    /// is sent for lost data.
    fn build_evidence(&self, statement: &Statement, chunks: Evidence) -> Option<Evidence> {
        let sampled = Statement { scheme: ProofScheme::Merkle, ..*statement };
        sampled.verify_evidence(&self.parameters, &chunks).then(|| match statement.scheme {
            ProofScheme::Merkle | ProofScheme::Compact => chunks,
            ProofScheme::Token => Evidence::Token(statement.compute_token()),
        })
    }
}

#[cfg(test)]
mod tests;
