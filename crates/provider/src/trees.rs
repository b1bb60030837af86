//! The stored trees and summaries. Every function here blocks.
//!
//! Only [`crate::protection`] syncs, and the directories may be deleted at any time: a Bao tree is
//! verified against its commitment, and every other file ends with a checksum.

use std::fs::{self, File, Permissions};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::compact::IndexHeader;
use proofledger_types::{Digest, ProofScheme, SlotContent, SlotId, encode};
use tempfile::NamedTempFile;

use crate::content_key::ContentKey;
use crate::disk::{ProgressReader, WirePath, report_progress};
use crate::fingerprint::FingerprintBuilder;
use crate::outboard::{SEGMENT_BYTES, visit_outboard};
use crate::summary::{GroupHashes, Summary, SummaryNodes};

pub const TREE_DIRECTORY: &str = "trees-v1";
pub const SUMMARY_DIRECTORY: &str = "summaries-v1";
/// Reading all of a file up to this size takes no longer than sampling it, so it has no summary.
pub const MAX_SMALL_FILE_BYTES: u64 = 256 << 10;
/// A `compact` index or summary holds the key that masks the file in proofs.
pub const SECRET_FILE_MODE: u32 = 0o600;
/// A partial tree of this age was left by a process that was killed.
const MAX_PARTIAL_TREE_AGE: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, derive_more::Display, BorshSerialize, BorshDeserialize)]
pub enum TreeName {
    Content(ContentKey),
    /// Version 0.1 named trees by slot. `provider index` still creates these names, as links.
    Slot(SlotId),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct TreeStore {
    pub state_directory: WirePath,
}

impl TreeStore {
    pub fn new(state_directory: &Path) -> Self {
        Self { state_directory: WirePath(state_directory.into()) }
    }

    pub fn get_tree_path(&self, name: TreeName) -> Arc<Path> {
        self.state_directory.join(TREE_DIRECTORY).join(name.to_string()).into()
    }

    pub fn get_summary_path(&self, key: ContentKey) -> Arc<Path> {
        self.state_directory.join(SUMMARY_DIRECTORY).join(key.to_string()).into()
    }

    /// Returns the names under which to store `summary`, without replacing another file's.
    pub fn choose_names(&self, scheme: ProofScheme, summary: &Summary) -> Vec<ContentKey> {
        let key = ContentKey::from_commitment(scheme, summary.content.commitment);
        let is_taken =
            || self.read_summary(key).is_ok_and(|other| other.content != summary.content);
        if scheme == ProofScheme::Compact && is_taken() {
            return summary.list_commitments(scheme).into_iter().map(ContentKey).collect();
        }
        vec![key]
    }

    /// Stores `summary`, and the tree if `summary` has all of it.
    pub fn store_summary(&self, scheme: ProofScheme, summary: &Summary) -> Result<()> {
        if summary.content.size_bytes > MAX_SMALL_FILE_BYTES {
            self.write_summary(scheme, summary)?;
        }
        let SummaryNodes::Tree(tree) = &summary.nodes else { return Ok(()) };
        self.choose_names(scheme, summary).into_iter().try_for_each(|key| {
            let path = self.get_tree_path(TreeName::Content(key));
            match scheme {
                ProofScheme::Compact if summary.is_outdated_by(self.read_header(key).ok()) => {
                    Ok(())
                }
                // Unlike a Bao tree, an index does not yield the fingerprint.
                ProofScheme::Compact => {
                    write_file(&path, scheme, &[tree, &summary.fingerprint.0[..]].concat(), true)
                }
                _ => write_file(&path, scheme, tree, false),
            }
        })
    }

    pub fn write_summary(&self, scheme: ProofScheme, summary: &Summary) -> Result<()> {
        let bytes = encode(summary.shrink_nodes().as_ref().unwrap_or(summary));
        let write = |key| match self.read_summary(key) {
            Ok(stored) if summary.is_outdated_by(stored.find_header()) => Ok(()),
            // The replacement of a synced file would not be synced.
            Ok(stored) if encode(&stored) == bytes => Ok(()),
            _ => write_file(&self.get_summary_path(key), scheme, &bytes, true),
        };
        self.choose_names(scheme, summary).into_iter().try_for_each(write)
    }

    pub fn read_summary(&self, key: ContentKey) -> io::Result<Summary> {
        borsh::from_slice(&read_checked_file(&self.get_summary_path(key))?)
    }

    /// Reads the whole `compact` tree of `key`, and returns its header if it is intact.
    pub fn read_header(&self, key: ContentKey) -> io::Result<IndexHeader> {
        IndexHeader::read(&read_checked_file(&self.get_tree_path(TreeName::Content(key)))?[..])
    }

    /// Derives a summary from the tree `name`. Of a Bao tree it reads only the upper nodes.
    pub fn summarize_tree(
        &self,
        scheme: ProofScheme,
        name: TreeName,
        content: SlotContent,
    ) -> io::Result<Summary> {
        if scheme == ProofScheme::Compact {
            let mut index = read_checked_file(&self.get_tree_path(name))?;
            let content = IndexHeader::read(&index[..])?.get_content();
            let fingerprint =
                borsh::from_slice(&index.split_off(index.len() - size_of::<Digest>()))?;
            return Ok(Summary { content, fingerprint, nodes: SummaryNodes::Tree(index) });
        }
        let mut groups = GroupHashes::new(content.size_bytes);
        let mut fingerprint = FingerprintBuilder::new(content.size_bytes);
        let outboard = ProgressReader(File::open(self.get_tree_path(name))?);
        visit_outboard(BufReader::with_capacity(64, outboard), content, |subtree, hash| {
            groups.visit_subtree(subtree, hash) | fingerprint.visit_subtree(subtree, hash)
        })?;
        let (fingerprint, nodes) = (fingerprint.finish(), SummaryNodes::Groups(groups));
        Ok(Summary { content, fingerprint, nodes })
    }

    /// Reads the whole tree of `key`, and returns its content under `scheme` if it is intact, with
    /// the header of a `compact` tree.
    pub fn verify_tree(
        &self,
        scheme: ProofScheme,
        key: ContentKey,
        size_bytes: u64,
    ) -> io::Result<(SlotContent, Option<IndexHeader>)> {
        let path = self.get_tree_path(TreeName::Content(key));
        if scheme == ProofScheme::Compact {
            let header = self.read_header(key)?;
            let content = header.get_content();
            let is_expected =
                ContentKey::list_tree_names(scheme, content.commitment).contains(&key);
            return is_expected
                .then_some((content, Some(header)))
                .ok_or(io::ErrorKind::InvalidData.into());
        }
        let content = SlotContent { commitment: key.0, size_bytes };
        let capacity = SEGMENT_BYTES.min(size_bytes / 16) as usize;
        let outboard = BufReader::with_capacity(capacity, ProgressReader(File::open(path)?));
        visit_outboard(outboard, content, |_, _| true).map(|()| (content, None))
    }

    /// Replaces an earlier link, but no stored tree, which an owed slot may need. It does nothing
    /// unless `commitment` has a Bao tree.
    pub fn link_tree(&self, slot: SlotId, commitment: Digest) -> io::Result<()> {
        let (path, target) = (self.get_tree_path(TreeName::Slot(slot)), commitment.to_string());
        if !self.get_tree_path(TreeName::Content(ContentKey(commitment))).exists() {
            return Ok(());
        }
        match fs::read_link(&path) {
            Ok(current) if current == target => return Ok(()),
            Ok(_) => fs::remove_file(&path)?,
            Err(_) if path.exists() => return Ok(()),
            Err(_) => {}
        }
        symlink(target, path)
    }

    /// Returns the name and the path of each tree and summary, and deletes abandoned partial ones.
    pub fn list_files(&self) -> io::Result<Vec<(TreeName, PathBuf)>> {
        let mut files = Vec::new();
        for directory in [TREE_DIRECTORY, SUMMARY_DIRECTORY] {
            let directory = self.state_directory.join(directory);
            fs::create_dir_all(&directory)?;
            for entry in fs::read_dir(directory)? {
                report_progress();
                let entry = entry?;
                let name = entry.file_name().into_string().unwrap_or_default();
                let key = name.parse().map(|digest| TreeName::Content(ContentKey(digest))).ok();
                let tree_name = key.or(name.parse().map(TreeName::Slot).ok());
                files.extend(tree_name.map(|tree_name| (tree_name, entry.path())));
                if name.ends_with(".partial")
                    && let Ok(modified_at) = entry.metadata().and_then(|data| data.modified())
                    && modified_at.elapsed().is_ok_and(|age| age > MAX_PARTIAL_TREE_AGE)
                {
                    fs::remove_file(entry.path())?;
                }
            }
        }
        Ok(files)
    }
}

/// The file is deleted when it is dropped, unless it gets its final name.
pub fn create_partial_file(directory: &Path, scheme: ProofScheme) -> io::Result<NamedTempFile> {
    let mode = if scheme == ProofScheme::Compact { SECRET_FILE_MODE } else { 0o666 };
    let mut builder = tempfile::Builder::new();
    builder.suffix(".partial").permissions(Permissions::from_mode(mode));
    builder.tempfile_in(directory).or_else(|_| {
        fs::create_dir_all(directory)?;
        builder.tempfile_in(directory)
    })
}

fn write_file(path: &Path, scheme: ProofScheme, bytes: &[u8], has_checksum: bool) -> Result<()> {
    let directory = path.parent().expect("the file is in a state directory");
    let write = || -> io::Result<()> {
        let mut file = create_partial_file(directory, scheme)?;
        file.as_file_mut().write_all(bytes)?;
        if has_checksum {
            file.as_file_mut().write_all(&Digest::hash_bytes(bytes).0)?;
        }
        report_progress();
        Ok(file.persist(path).map(drop)?)
    };
    write().with_context(|| format!("cannot write to {}", directory.display()))
}

/// Returns the bytes before the checksum.
fn read_checked_file(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    BufReader::with_capacity(1 << 16, ProgressReader(File::open(path)?)).read_to_end(&mut bytes)?;
    let checksum = bytes.split_off(bytes.len().saturating_sub(size_of::<Digest>()));
    (checksum == Digest::hash_bytes(&bytes).0)
        .then_some(bytes)
        .ok_or(io::ErrorKind::InvalidData.into())
}
