//! The files that operators exchange: a header line, and then checksummed records.
//!
//! A record can be as large as a log, so its encoding is never held in memory.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;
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

/// The length and the digest before each record.
const RECORD_HEADER_BYTES: usize = size_of::<(u64, Digest)>();
const BUFFER_BYTES: usize = 1 << 16;

/// Hashes the bytes that are read from or written to `inner`.
struct HashingStream<T> {
    inner: T,
    hasher: blake3::Hasher,
}

impl<T> HashingStream<T> {
    fn new(inner: T) -> Self {
        Self { inner, hasher: blake3::Hasher::new() }
    }

    fn compute_header(&self) -> (u64, Digest) {
        (self.hasher.count(), self.hasher.finalize().into())
    }
}

impl<T: Read> Read for HashingStream<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read(buffer).inspect(|&count| _ = self.hasher.update(&buffer[..count]))
    }
}

impl<T: Write> Write for HashingStream<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.inner.write(bytes).inspect(|&count| _ = self.hasher.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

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
        let mut write_record = || {
            let offset = self.writer.stream_position()?;
            self.writer.write_all(&[0; RECORD_HEADER_BYTES])?;
            let mut body =
                BufWriter::with_capacity(BUFFER_BYTES, HashingStream::new(&mut self.writer));
            value.serialize(&mut body).and_then(|()| body.flush())?;
            let header = encode(&body.get_ref().compute_header());
            drop(body);
            self.writer.get_ref().as_file().write_all_at(&header, offset)
        };
        write_record().with_context(|| format!("cannot write {}", self.path.display()))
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
        let header = self.read_bytes(RECORD_HEADER_BYTES as u64)?;
        let value = match decode::<(u64, Digest)>(&header) {
            Ok((byte_count, digest)) => {
                let stream = HashingStream::new(self.reader.by_ref().take(byte_count));
                let mut body = BufReader::with_capacity(BUFFER_BYTES, stream);
                match borsh::from_reader(&mut body) {
                    Err(error) if error.raw_os_error().is_some() => {
                        return Err(error).context(format!("cannot read {}", self.path.display()));
                    }
                    value => value
                        .ok()
                        .filter(|_| body.get_ref().compute_header() == (byte_count, digest)),
                }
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
