//! The bytes of a tree that one statement needs, read without touching the slot's file.

use std::fs::File;
use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::path::Path;

use proofledger_types::{Parameters, Statement};

/// Opening the same chunks again makes the same reads, so their positions do not matter.
pub struct IgnoreSeek<R>(R);

impl<R: Read> Read for IgnoreSeek<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl<R> Seek for IgnoreSeek<R> {
    fn seek(&mut self, _: SeekFrom) -> io::Result<u64> {
        Ok(0)
    }
}

struct RecordingReader {
    file: File,
    bytes: Vec<u8>,
}

impl Read for RecordingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect(|&length| self.bytes.extend(&buffer[..length]))
    }
}

impl Seek for RecordingReader {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}

pub type TreeExcerpt = IgnoreSeek<Cursor<Vec<u8>>>;

/// The result replaces the tree at `path` in one call of `statement.open_chunks`.
pub fn read_excerpt(
    path: &Path,
    statement: &Statement,
    parameters: &Parameters,
) -> io::Result<TreeExcerpt> {
    let mut reader = RecordingReader { file: File::open(path)?, bytes: Vec::new() };
    statement.open_chunks(parameters, IgnoreSeek(io::repeat(0)), &mut reader)?;
    Ok(IgnoreSeek(Cursor::new(reader.bytes)))
}
