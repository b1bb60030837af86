//! The blocking work that runs in worker processes.

mod hash;
mod leaves;
mod sample;

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::compact::IndexHeader;
use proofledger_types::{Digest, ProofScheme, SlotContent, SlotId, Statement, encode};
use rustix::fs::{Mode, OFlags};

pub use self::hash::{HashFile, HashedFile, IndexFile, IndexedFile, RebuildTree};
pub use self::leaves::ReadLeaves;
pub use self::sample::{FindTree, SampleFile, TreeSource};
use crate::catalog::{Catalog, CatalogCursor, FileRecord, FileVersion};
use crate::cleanup::{CheckExistence, ListState, RemoveState};
use crate::content_key::ContentKey;
use crate::directory::{DirectoryEntry, list_directory};
use crate::disk::{Job, ProgressReader, WirePath, report_progress};
use crate::drain::{CheckAncestry, ListEntry, ReadIdentity};
use crate::fingerprint::FingerprintBuilder;
use crate::protection::{
    FindNearbyCopies, ReadDevice, RemoveNearbySummary, StoreNearbySummary, StoreSyncedSummary,
};
use crate::prover::{ListSummaryCopies, RemoveSummaryCopies, StoreSummaryCopy};
use crate::receipts::AppendReceipts;
use crate::state_directory::{InDirectory, LockStateDirectory};
use crate::state_file::{ReadStateFile, WriteStateFile};
use crate::summary::Summary;
use crate::trees::{TreeName, TreeStore};

/// Runs the encoded `job`, whose type has the name `name`, and returns its encoded result.
pub fn run_named_job(name: &str, path: &Arc<Path>, job: &[u8]) -> io::Result<Vec<u8>> {
    macro_rules! try_jobs {
        ($($job:ty),*) => {
            $(if name == std::any::type_name::<$job>() {
                let result = borsh::from_slice::<$job>(job)?.run(path);
                return Ok(encode(&result.map_err(|error| format!("{error:#}"))));
            })*
        };
    }
    macro_rules! try_state_jobs {
        ($($job:ty),*) => { try_jobs!($(InDirectory<$job>),*) };
    }
    try_jobs!(SampleFile, HashFile, IndexFile, ReadPath, ReadFingerprint, OpenDirectory);
    try_jobs!(ReadLeaves, CheckExistence, CheckAncestry, LockStateDirectory, AppendReceipts);
    try_jobs!(ReadCatalog, AppendRecord, CreateDirectory, LinkTrees, ListEntry, ReadIdentity);
    try_jobs!(ReadHeaders, ReadDevice, StoreNearbySummary, FindNearbyCopies, RemoveNearbySummary);
    try_state_jobs!(FindTree, RebuildTree, LoadSummary, StoreSummary, FindSlotTrees);
    try_state_jobs!(ReadCatalog, AppendRecord, AppendReceipts, ReadStateFile, WriteStateFile);
    try_state_jobs!(ListState, RemoveState, StoreSyncedSummary);
    try_state_jobs!(ListSummaryCopies, StoreSummaryCopy, RemoveSummaryCopies);
    #[cfg(test)]
    try_jobs!(crate::test_support::WaitForRemoval, crate::test_support::UseProcessor);
    Err(io::Error::other(format!("unknown job {name}")))
}

fn open_file(path: &Path) -> Result<(File, FileVersion)> {
    // Opening a named pipe would block forever.
    let metadata = fs::metadata(path)?;
    ensure!(metadata.is_file(), "not a regular file");
    report_progress();
    Ok((File::open(path).inspect(|_| report_progress())?, FileVersion::from(&metadata)))
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum PathKind {
    File(FileVersion),
    /// Its canonical path, and its entries.
    Directory(WirePath, Vec<DirectoryEntry>),
    /// A pipe, a socket or a device.
    Other,
}

/// Follows links, and lists a directory.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadPath;

impl Job for ReadPath {
    type Output = PathKind;

    fn run(self, path: &Arc<Path>) -> Result<PathKind> {
        Ok(match fs::metadata(path)? {
            metadata if metadata.is_file() => PathKind::File(FileVersion::from(&metadata)),
            metadata if metadata.is_dir() => {
                // `fs::canonicalize` takes time that is quadratic in the depth of `path`.
                let handle = rustix::fs::open(&**path, OFlags::PATH, Mode::empty())?;
                let directory = fs::read_link(format!("/proc/self/fd/{}", handle.as_raw_fd()))?;
                PathKind::Directory(
                    WirePath(directory.as_path().into()),
                    list_directory(&directory)?,
                )
            }
            _ => PathKind::Other,
        })
    }
}

/// Fails unless the directory can be listed.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct OpenDirectory;

impl Job for OpenDirectory {
    type Output = ();

    fn run(self, path: &Arc<Path>) -> Result<()> {
        Ok(fs::read_dir(path).map(drop)?)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadFingerprint;

impl Job for ReadFingerprint {
    type Output = Digest;

    fn run(self, path: &Arc<Path>) -> Result<Digest> {
        let (file, version) = open_file(path)?;
        Ok(FingerprintBuilder::new(version.size_bytes).read_file(ProgressReader(file))?)
    }
}

/// Returns the stored summary of a large file. Without one, it derives one from the tree. The path
/// of this and the following jobs is the state directory.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LoadSummary(pub SlotId, pub Statement);

impl Job for LoadSummary {
    type Output = Option<Arc<Summary>>;

    fn run(self, directory: &Arc<Path>) -> Result<Self::Output> {
        let (Self(slot, Statement { scheme, content, .. }), store) =
            (self, TreeStore::new(directory));
        let keys = ContentKey::list_tree_names(scheme, content.commitment);
        let is_expected = |summary: &Summary| summary.has_commitment(content.commitment);
        let stored = keys.iter().flat_map(|&key| store.read_summary(key)).find(is_expected);
        let summary = stored.or_else(|| {
            let names = keys.into_iter().map(TreeName::Content).chain([TreeName::Slot(slot)]);
            let mut summaries = names.flat_map(|name| store.summarize_tree(scheme, name, content));
            let summary = summaries.find(is_expected)?;
            // A read-only state directory still serves proofs.
            let _ = store.store_summary(scheme, &summary);
            Some(summary)
        });
        Ok(summary.map(Arc::new))
    }
}

/// Returns the header of each `compact` content that has an intact summary or tree. It writes nothing.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadHeaders(pub Vec<SlotContent>);

impl Job for ReadHeaders {
    type Output = Vec<IndexHeader>;

    fn run(self, directory: &Arc<Path>) -> Result<Self::Output> {
        let store = TreeStore::new(directory);
        let find_header = |content: SlotContent| {
            report_progress();
            let keys = ContentKey::list_tree_names(ProofScheme::Compact, content.commitment);
            let summarized =
                keys.iter().flat_map(|&key| store.read_summary(key).ok()?.find_header());
            let mut headers = summarized.chain(keys.iter().flat_map(|&key| store.read_header(key)));
            headers.find(|header| header.has_content(content))
        };
        Ok(self.0.into_iter().filter_map(find_header).collect())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoreSummary(pub ProofScheme, pub Arc<Summary>);

impl Job for StoreSummary {
    type Output = ();

    fn run(self, directory: &Arc<Path>) -> Result<()> {
        TreeStore::new(directory).store_summary(self.0, &self.1)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct CreateDirectory;

impl Job for CreateDirectory {
    type Output = ();

    fn run(self, directory: &Arc<Path>) -> Result<()> {
        Ok(fs::create_dir_all(directory)?)
    }
}

/// Links the tree of each commitment under its slot.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LinkTrees(pub Vec<(SlotId, Digest)>);

impl Job for LinkTrees {
    type Output = ();

    fn run(self, directory: &Arc<Path>) -> Result<()> {
        let store = TreeStore::new(directory);
        for (slot, commitment) in self.0 {
            store.link_tree(slot, commitment)?;
            report_progress();
        }
        Ok(())
    }
}

/// Returns whether any tree is named by its slot.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FindSlotTrees;

impl Job for FindSlotTrees {
    type Output = bool;

    fn run(self, directory: &Arc<Path>) -> Result<bool> {
        let files = TreeStore::new(directory).list_files()?;
        Ok(files.iter().any(|(name, _)| matches!(name, TreeName::Slot(_))))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadCatalog(pub CatalogCursor);

impl Job for ReadCatalog {
    type Output = (Vec<FileRecord>, CatalogCursor);

    fn run(mut self, directory: &Arc<Path>) -> Result<Self::Output> {
        Ok((Catalog::new(directory).read_records(&mut self.0)?, self.0))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct AppendRecord(pub FileRecord);

impl Job for AppendRecord {
    type Output = ();

    fn run(self, directory: &Arc<Path>) -> Result<()> {
        Catalog::new(directory).append_record(&self.0)
    }
}
