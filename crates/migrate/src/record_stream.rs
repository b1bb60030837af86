//! The files that operators exchange: a header line, and then checksummed records.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_directory::sync_parent_directory;
use proofledger_types::{Digest, decode, encode};
use tempfile::NamedTempFile;

/// The kind of a file, and its format version.
#[derive(Clone, Copy)]
pub struct FileKind {
    name: &'static str,
    header: &'static [u8; 22],
}

pub const EXPORT: FileKind = FileKind { name: "an export", header: b"proofledger export v1\n" };
pub const BUNDLE: FileKind = FileKind { name: "a bundle", header: b"proofledger bundle v1\n" };

/// Writes a temporary file, which gets its name only when it is complete.
pub struct RecordWriter {
    writer: BufWriter<NamedTempFile>,
    path: PathBuf,
}

impl RecordWriter {
    pub fn create(path: &Path, kind: FileKind) -> Result<Self> {
        let file = NamedTempFile::new_in(path.with_file_name("."))
            .with_context(|| format!("cannot create {}", path.display()))?;
        let mut writer = Self { writer: BufWriter::new(file), path: path.to_owned() };
        writer.write_bytes(kind.header).map(|()| writer)
    }

    pub fn append_record(&mut self, value: &impl BorshSerialize) -> Result<()> {
        let bytes = encode(value);
        self.write_bytes(&encode(&(bytes.len() as u64, Digest::hash_bytes(&bytes))))?;
        self.write_bytes(&bytes)
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let result = self.writer.write_all(bytes);
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Makes the file durable, and replaces any other at its path.
    pub fn finish(self) -> Result<()> {
        let Self { writer, path } = self;
        let persist_file = || {
            let file = writer.into_inner().map_err(|error| error.into_error())?;
            file.as_file().sync_all()?;
            // It holds no secret, and the next command may run as another user.
            file.as_file().set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
            file.persist(&path)?;
            sync_parent_directory(&path)
        };
        persist_file().with_context(|| format!("cannot write {}", path.display()))
    }
}

pub struct RecordReader {
    reader: BufReader<File>,
    path: PathBuf,
}

impl RecordReader {
    pub fn open(path: &Path, kind: FileKind) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let mut reader = Self { reader: BufReader::new(file), path: path.to_owned() };
        let header = reader.read_bytes(kind.header.len() as u64)?;
        ensure!(header == kind.header, "{} is not {} of this release", path.display(), kind.name);
        Ok(reader)
    }

    pub fn read_record<T: BorshDeserialize>(&mut self) -> Result<T> {
        let header = self.read_bytes(size_of::<(u64, Digest)>() as u64)?;
        let value = match decode::<(u64, Digest)>(&header) {
            Ok((byte_count, digest)) => {
                let bytes = self.read_bytes(byte_count)?;
                decode(&bytes).ok().filter(|_| Digest::hash_bytes(&bytes) == digest)
            }
            Err(_) => None,
        };
        value.with_context(|| {
            format!("{} is damaged or incomplete; copy it again", self.path.display())
        })
    }

    /// Returns fewer than `byte_count` bytes at the end of the file.
    fn read_bytes(&mut self, byte_count: u64) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let result = self.reader.by_ref().take(byte_count).read_to_end(&mut bytes);
        result.with_context(|| format!("cannot read {}", self.path.display())).map(|_| bytes)
    }
}
