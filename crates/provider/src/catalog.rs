//! The catalog: one JSON line for each version of a file that was hashed, or that gave
//! evidence without a hash.
//!
//! `provider index` and the daemon append to it concurrently. It is a cache, so appends are not
//! synced and damaged lines are skipped.

use std::collections::HashSet;
use std::ffi::{CString, OsStr};
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{Digest, SlotContent};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::content_key::ContentKey;
use crate::disk::{ProgressReader, WirePath, report_progress};
use crate::trees::MAX_SMALL_FILE_BYTES;

pub const CATALOG_NAME: &str = "files-v1.jsonl";

/// The metadata that changes when a file is written or replaced.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct FileVersion {
    pub size_bytes: u64,
    pub inode: u64,
    mtime: (i64, i64),
    ctime: (i64, i64),
}

impl From<&Metadata> for FileVersion {
    fn from(metadata: &Metadata) -> Self {
        Self {
            size_bytes: metadata.len(),
            inode: metadata.ino(),
            mtime: (metadata.mtime(), metadata.mtime_nsec()),
            ctime: (metadata.ctime(), metadata.ctime_nsec()),
        }
    }
}

impl FileVersion {
    pub fn is_large(self) -> bool {
        self.size_bytes > MAX_SMALL_FILE_BYTES
    }

    /// Returns the part that a rename does not change.
    pub fn without_ctime(self) -> Self {
        Self { ctime: (0, 0), ..self }
    }

    /// Returns the part that a union file system does not change.
    pub fn without_inode(self) -> Self {
        Self { inode: 0, ..self }
    }

    /// Returns this version as a [location record](FileRecord::new_location) stores it.
    pub fn to_location(self) -> Self {
        Self { mtime: (self.mtime.0, -1), ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct FileRecord {
    #[serde(serialize_with = "serialize_path", deserialize_with = "deserialize_path")]
    pub path: WirePath,
    /// The file's BLAKE3 digest, which is its commitment under `merkle` and `token`. A location record
    /// may have the `compact` [`ContentKey`] instead.
    pub commitment: Digest,
    pub version: FileVersion,
    /// Whether `commitment` is known to come from a read of this version. Earlier releases lack this
    /// field, and also copied the commitment of another file with the same inode, size and mtime.
    #[serde(default)]
    pub is_hashed: bool,
}

/// A path that is not UTF-8 is an array of bytes.
fn serialize_path<S: Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
    match path.to_str() {
        Some(text) => serializer.serialize_str(text),
        None => serializer.serialize_bytes(path.as_os_str().as_bytes()),
    }
}

fn deserialize_path<'a, D: Deserializer<'a>>(deserializer: D) -> Result<WirePath, D::Error> {
    let bytes = CString::deserialize(deserializer)?;
    Ok(WirePath(Path::new(OsStr::from_bytes(bytes.as_bytes())).into()))
}

impl FileRecord {
    /// `commitment` is the result of hashing `version` of the file.
    pub fn new(path: WirePath, commitment: Digest, version: FileVersion) -> Self {
        Self { path, commitment, version, is_hashed: true }
    }

    /// Returns a *location record*: the file has given evidence for `commitment`, which shows only some
    /// of its chunks. No file has its negative nanoseconds, so no release takes it for a hash.
    pub fn new_location(path: WirePath, commitment: Digest, version: FileVersion) -> Self {
        Self { path, commitment, version: version.to_location(), is_hashed: false }
    }

    pub fn is_location(&self) -> bool {
        self.version.mtime.1 < 0
    }

    /// Returns the digest and the size of the file.
    pub fn get_content(&self) -> SlotContent {
        SlotContent { commitment: self.commitment, size_bytes: self.version.size_bytes }
    }

    pub fn list_keys(&self) -> [ContentKey; 2] {
        ContentKey::list_for_file(self.get_content())
    }
}

/// How much of the catalog a reader has seen.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct CatalogCursor {
    inode: u64,
    offset: u64,
}

#[derive(Clone)]
pub struct Catalog {
    pub path: Arc<Path>,
}

impl Catalog {
    pub fn new(state_directory: &Path) -> Self {
        Self { path: state_directory.join(CATALOG_NAME).into() }
    }

    /// The lock excludes appends during a compaction. It is released when the file is dropped.
    /// NFS grants a shared lock only on a readable descriptor, and an exclusive one on a writable one.
    pub fn open_lock_file(&self) -> io::Result<File> {
        File::options().read(true).append(true).create(true).open(self.path.with_extension("lock"))
    }

    pub fn append_record(&self, record: &FileRecord) -> Result<()> {
        let append_line = || -> io::Result<()> {
            let lock_file = self.open_lock_file()?;
            lock_file.lock_shared()?;
            let line = serde_json::to_string(record)? + "\n";
            File::options().append(true).create(true).open(&self.path)?.write_all(line.as_bytes())
        };
        append_line().with_context(|| format!("cannot write to {}", self.path.display()))
    }

    /// Returns the records after `cursor`, oldest first. After a compaction it returns all.
    pub fn read_records(&self, cursor: &mut CatalogCursor) -> Result<Vec<FileRecord>> {
        let mut read_lines = || -> io::Result<Vec<FileRecord>> {
            let mut file = match File::open(&self.path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
                result => result?,
            };
            let metadata = file.metadata()?;
            if metadata.ino() != cursor.inode || metadata.len() < cursor.offset {
                *cursor = CatalogCursor { inode: metadata.ino(), offset: 0 };
            }
            file.seek(SeekFrom::Start(cursor.offset))?;
            let (mut reader, mut line, mut records) =
                (BufReader::new(ProgressReader(file)), Vec::new(), Vec::new());
            while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
                cursor.offset += line.len() as u64;
                records.extend(serde_json::from_slice::<FileRecord>(&line));
                line.clear();
            }
            Ok(records)
        };
        read_lines().with_context(|| format!("cannot read {}", self.path.display()))
    }

    /// Rewrites the catalog without `obsolete` content and superseded records.
    pub fn compact_records(&self, obsolete: &HashSet<ContentKey>) -> Result<()> {
        let lock_file = self.open_lock_file()?;
        lock_file.lock()?;
        let records = self.read_records(&mut CatalogCursor::default())?;
        let mut seen = HashSet::new();
        let mut newest_first: Vec<_> = records.iter().rev().collect();
        newest_first.retain(|&record| {
            !obsolete.contains(&ContentKey(record.commitment))
                && seen.insert((&record.path.0, record.commitment, record.is_location()))
        });
        let partial_path = self.path.with_extension("partial");
        let mut writer = BufWriter::new(File::create(&partial_path)?);
        for record in newest_first.iter().rev() {
            report_progress();
            writeln!(writer, "{}", serde_json::to_string(record)?)?;
        }
        writer.into_inner()?.sync_all()?;
        Ok(fs::rename(partial_path, &*self.path)?)
    }
}
