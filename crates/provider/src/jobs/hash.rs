//! Jobs that read all of a file.

use std::fs::File;
use std::io::{self, Cursor, Read, Seek, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::compact::{
    CommitmentKind, IndexHeader, TUPLE_FILE_BYTES, add_tuple_tree, index_file,
};
use proofledger_types::{Digest, ProofScheme, SlotContent};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::open_file;
use crate::catalog::{Catalog, FileRecord, FileVersion};
use crate::content_key::ContentKey;
use crate::disk::{Job, ProgressReader, WirePath};
use crate::fingerprint::FingerprintBuilder;
use crate::outboard::write_outboard;
use crate::protection::protect_summary;
use crate::summary::{GroupHashes, Summary, SummaryNodes};
use crate::trees::{
    MAX_SMALL_FILE_BYTES, TREE_DIRECTORY, TreeName, TreeStore, create_partial_file,
};

const MODIFIED_MESSAGE: &str = "the file changed while it was read";
/// A sample may wait behind one read of each hash on its disk. Readahead keeps the throughput.
const MAX_READ_BYTES: usize = 64 << 10;

/// Reads one version of a file. It fails at the first read after a change, so a file that is still
/// being written costs little.
struct VersionReader {
    file: ProgressReader<File>,
    version: FileVersion,
}

impl VersionReader {
    fn open(path: &Path) -> Result<Self> {
        open_file(path).map(|(file, version)| Self { file: ProgressReader(file), version })
    }

    /// Returns the digest of the file, and its summary under `scheme` and for `kind`. The Bao tree of a large file
    /// goes to `outboard`.
    fn summarize_file(
        &mut self,
        (scheme, kind): (ProofScheme, CommitmentKind),
        outboard: impl Write + Seek,
    ) -> io::Result<(Digest, Summary)> {
        let (size_bytes, mut tree) = (self.version.size_bytes, Cursor::new(Vec::new()));
        let (digest, commitment, nodes) = if scheme == ProofScheme::Compact {
            let (digest, header) = index_file(&mut *self, &mut tree)?;
            let mut index = tree.into_inner();
            if kind == CommitmentKind::Tuple {
                index = add_tuple_tree(&mut *self, &index)?.unwrap_or(index);
            }
            (digest, header.get_content().commitment, SummaryNodes::Tree(index))
        } else if size_bytes <= MAX_SMALL_FILE_BYTES {
            let digest = write_outboard(&mut *self, size_bytes, &mut tree, |_, _| {})?;
            (digest, digest, SummaryNodes::Tree(tree.into_inner()))
        } else {
            let mut groups = GroupHashes::new(size_bytes);
            let digest = write_outboard(&mut *self, size_bytes, outboard, |subtree, hash| {
                groups.visit_subtree(subtree, hash);
            })?;
            (digest, digest, SummaryNodes::Groups(groups))
        };
        let fingerprint = match size_bytes {
            ..=MAX_SMALL_FILE_BYTES => Digest::default(),
            _ => FingerprintBuilder::new(size_bytes).read_file(&mut self.file)?,
        };
        Ok((
            digest,
            Summary { content: SlotContent { commitment, size_bytes }, fingerprint, nodes },
        ))
    }
}

impl Read for VersionReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let max_count = buffer.len().min(MAX_READ_BYTES);
        let byte_count = self.file.read(&mut buffer[..max_count])?;
        let is_unchanged = FileVersion::from(&self.file.0.metadata()?) == self.version;
        is_unchanged.then_some(byte_count).ok_or_else(|| io::Error::other(MODIFIED_MESSAGE))
    }
}

impl Seek for VersionReader {
    fn seek(&mut self, position: io::SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct HashedFile {
    pub record: FileRecord,
    pub summary: Arc<Summary>,
}

/// Builds the summary of a file, without touching the state directory.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct HashFile(pub ProofScheme, pub CommitmentKind);

impl Job for HashFile {
    type Output = HashedFile;

    fn run(self, path: &Arc<Path>) -> Result<HashedFile> {
        let mut reader = VersionReader::open(path)?;
        let (commitment, summary) = reader.summarize_file((self.0, self.1), io::empty())?;
        let record = FileRecord::new(WirePath(path.clone()), commitment, reader.version);
        Ok(HashedFile { record, summary: summary.into() })
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct IndexedFile {
    /// The content under `merkle` and `token`.
    pub plain: SlotContent,
    /// The content under the job's scheme. That of `compact` has the unkeyed commitment.
    pub content: SlotContent,
    /// Present under `compact`.
    pub header: Option<IndexHeader>,
    /// Whether the stored tree and summary were intact, so that the file was not read.
    pub was_stored: bool,
}

impl IndexedFile {
    /// Returns `content`, with the keyed commitment under `compact`.
    pub fn compute_keyed_content(&self) -> SlotContent {
        self.header.map_or(self.content, |header| header.compute_keyed_content())
    }
}

/// Computes the content of `file` under `scheme`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct IndexFile {
    pub file: WirePath,
    pub scheme: ProofScheme,
    /// Under `compact`, the newest commitment that the result must have.
    pub kind: CommitmentKind,
    /// Receives the record, the tree and the summary, unless it has intact ones.
    pub store: Option<TreeStore>,
    /// The catalog's record of the file as it is now.
    pub known: Option<FileRecord>,
    /// Reads from the disk, because the page cache would hide damage there.
    pub bypasses_cache: bool,
    /// With these slot directories, the job fails unless it can protect the summary of a tuple tree.
    pub protecting_directories: Option<Vec<WirePath>>,
}

impl IndexFile {
    /// Returns a job that stores nothing.
    pub fn new(file: &Path, scheme: ProofScheme) -> Self {
        let file = WirePath(file.into());
        let kind = CommitmentKind::Keyed;
        Self {
            file,
            scheme,
            kind,
            store: None,
            known: None,
            bypasses_cache: false,
            protecting_directories: None,
        }
    }

    /// Returns whether the job needs a tuple tree for a file of `size_bytes`.
    pub fn needs_tuple_tree(&self, size_bytes: u64) -> bool {
        (self.scheme, self.kind) == (ProofScheme::Compact, CommitmentKind::Tuple)
            && TUPLE_FILE_BYTES.contains(&size_bytes)
    }

    /// Returns whether a stored tree or summary with `header` has all that the job needs.
    fn is_sufficient(&self, header: Option<IndexHeader>) -> bool {
        header
            .is_none_or(|it| it.has_tuple_tree() || !self.needs_tuple_tree(it.keys().size_bytes()))
    }

    fn protect_summary(&self, get_summary: impl FnOnce() -> Result<Summary>) -> Result<()> {
        let Some(directories) = &self.protecting_directories else { return Ok(()) };
        protect_summary(&self.file, get_summary()?.into(), self.store.as_ref(), directories)
    }

    /// Returns whether a short read agrees with the record `plain`: all of a small file, or the
    /// fingerprint of a large one.
    fn confirm_record(&self, store: &TreeStore, plain: SlotContent) -> Result<bool> {
        let reader = VersionReader::open(&self.file)?;
        if plain.size_bytes <= MAX_SMALL_FILE_BYTES {
            let digest = blake3::Hasher::new().update_reader(reader)?.finalize();
            return Ok(Digest::from(digest) == plain.commitment);
        }
        let summary = store.read_summary(ContentKey::from_file(self.scheme, plain))?;
        Ok(FingerprintBuilder::new(plain.size_bytes).read_file(reader.file)? == summary.fingerprint)
    }

    /// Restores a lost tree or summary from the other one, if that is possible without the file.
    fn repair_stored_files(&self, store: &TreeStore, plain: SlotContent) -> Option<IndexedFile> {
        let (scheme, key) = (self.scheme, ContentKey::from_file(self.scheme, plain));
        let content = store.verify_tree(scheme, key, plain.size_bytes);
        let summary = (plain.size_bytes > MAX_SMALL_FILE_BYTES).then(|| store.read_summary(key));
        let summary = match (content, summary) {
            (Ok((content, header)), None | Some(Ok(_))) => {
                return Some(IndexedFile { plain, content, header, was_stored: true });
            }
            (Ok((content, _)), _) => {
                store.summarize_tree(scheme, TreeName::Content(key), content).ok()?
            }
            (Err(_), Some(Ok(summary @ Summary { nodes: SummaryNodes::Tree(_), .. }))) => summary,
            (Err(_), _) => return None,
        };
        store.store_summary(scheme, &summary).ok()?;
        Some(IndexedFile {
            plain,
            content: summary.content,
            header: summary.find_header(),
            was_stored: false,
        })
    }

    /// Fails and stores nothing if the file does not have the content `expected`.
    fn store_file(
        &self,
        store: &TreeStore,
        mut reader: VersionReader,
        expected: Option<SlotContent>,
    ) -> Result<IndexedFile> {
        let (version, directory) = (reader.version, store.state_directory.join(TREE_DIRECTORY));
        let describe_failure = || format!("cannot write to {}", directory.display());
        let mut outboard = None;
        if self.scheme != ProofScheme::Compact && version.size_bytes > MAX_SMALL_FILE_BYTES {
            let file =
                create_partial_file(&directory, self.scheme).with_context(describe_failure)?;
            // A full disk shows before the file is read.
            let flags = FallocateFlags::KEEP_SIZE;
            if let Err(error @ (Errno::NOSPC | Errno::DQUOT)) =
                fallocate(&file, flags, 0, version.size_bytes / 16)
            {
                return Err(error).with_context(describe_failure);
            }
            outboard = Some(file);
        }
        let (commitment, summary) = match &outboard {
            Some(outboard) => {
                reader.summarize_file((self.scheme, self.kind), outboard.as_file())?
            }
            None => reader.summarize_file((self.scheme, self.kind), io::empty())?,
        };
        let (content, path) = (summary.content, self.file.clone());
        ensure!(expected.is_none_or(|expected| expected == content), "the file is damaged");
        // The daemon deletes a tree that has no record.
        let record = FileRecord::new(path, commitment, version);
        if self.known.as_ref() != Some(&record) {
            Catalog::new(&store.state_directory).append_record(&record)?;
        }
        store.store_summary(self.scheme, &summary)?;
        if let Some(outboard) = outboard {
            let path = store.get_tree_path(TreeName::Content(ContentKey(commitment)));
            outboard.persist(&path).with_context(describe_failure)?;
        }
        let header = summary.find_header();
        self.protect_summary(|| Ok(summary))?;
        Ok(IndexedFile { plain: record.get_content(), content, header, was_stored: false })
    }
}

impl Job for IndexFile {
    type Output = IndexedFile;

    fn run(self, _: &Arc<Path>) -> Result<IndexedFile> {
        if let Some(store) = &self.store
            && let Some(plain) = self.known.as_ref().map(FileRecord::get_content)
            && let Some(indexed) = self.repair_stored_files(store, plain)
            && self.is_sufficient(indexed.header)
            && self.confirm_record(store, plain).unwrap_or(false)
        {
            // The tree has the tuples, which a summary that was stored beside it may lack.
            let name = TreeName::Content(ContentKey::from_file(self.scheme, plain));
            self.protect_summary(|| {
                Ok(store.summarize_tree(self.scheme, name, indexed.content)?)
            })?;
            return Ok(indexed);
        }
        let mut reader = VersionReader::open(&self.file)?;
        if self.bypasses_cache {
            // If the sync fails, the read shows what the disk has.
            let _ = proofledger_directory::sync_and_drop_cache(&reader.file.0);
        }
        if let Some(store) = &self.store {
            return self.store_file(store, reader, None);
        }
        let size_bytes = reader.version.size_bytes;
        let (digest, commitment, header) = if self.needs_tuple_tree(size_bytes) {
            let (digest, summary) = reader.summarize_file((self.scheme, self.kind), io::empty())?;
            let output = (digest, summary.content.commitment, summary.find_header());
            self.protect_summary(|| Ok(summary))?;
            output
        } else if self.scheme == ProofScheme::Compact {
            let (digest, header) = index_file(reader, io::empty())?;
            (digest, header.get_content().commitment, Some(header))
        } else {
            let digest = blake3::Hasher::new().update_reader(reader)?.finalize().into();
            (digest, digest, None)
        };
        let [plain, content] =
            [digest, commitment].map(|commitment| SlotContent { commitment, size_bytes });
        Ok(IndexedFile { plain, content, header, was_stored: false })
    }
}

/// Stores the tree of `content` unless it is intact. Returns whether the file was read for that.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RebuildTree(pub SlotContent, pub IndexFile);

impl Job for RebuildTree {
    type Output = bool;

    fn run(self, state_directory: &Arc<Path>) -> Result<bool> {
        let (Self(content, job), store) = (self, TreeStore::new(state_directory));
        let is_intact = |key| {
            store
                .verify_tree(job.scheme, key, content.size_bytes)
                .is_ok_and(|(actual, header)| actual == content && job.is_sufficient(header))
        };
        if ContentKey::list_tree_names(job.scheme, content.commitment).into_iter().any(is_intact) {
            return Ok(false);
        }
        VersionReader::open(&job.file)
            .and_then(|reader| job.store_file(&store, reader, Some(content)))
            .with_context(|| format!("cannot rebuild a tree: {}", job.file.display()))
            .map(|_| true)
    }
}

#[test]
fn hash_reads_little_at_a_time() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(1 << 20).unwrap();
    let mut reader = VersionReader::open(file.path()).unwrap();
    assert_eq!(reader.read(&mut vec![0; 1 << 20]).unwrap(), MAX_READ_BYTES);
}
