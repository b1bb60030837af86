//! A file that counts its reads, and the time that a hard disk would need for them.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;

const HARD_DISK_BYTES_PER_SECOND: f64 = 150e6;
const HARD_DISK_SEEKS_PER_SECOND: f64 = 100.0;
/// The alignment that `O_DIRECT` requires of offsets, lengths and buffers.
const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy, Default)]
pub struct ReadCounts {
    pub byte_count: u64,
    /// The reads that did not start where the previous one ended.
    pub seek_count: u64,
}

impl ReadCounts {
    pub fn model_hard_disk_seconds(&self) -> f64 {
        self.byte_count as f64 / HARD_DISK_BYTES_PER_SECOND
            + self.seek_count as f64 / HARD_DISK_SEEKS_PER_SECOND
    }
}

pub struct MeteredFile {
    file: File,
    pub size_bytes: usize,
    pub counts: ReadCounts,
    /// The bytes below this offset read as zeros, as if they were deleted.
    pub lost_bytes: usize,
    previous_end: usize,
    position: usize,
    buffer: Vec<u8>,
}

impl MeteredFile {
    /// With `is_direct`, reads bypass the page cache.
    pub fn open(path: &Path, is_direct: bool) -> io::Result<Self> {
        let flags = if is_direct { OFlags::DIRECT } else { OFlags::empty() };
        let file = File::options().read(true).custom_flags(flags.bits() as i32).open(path)?;
        let size_bytes = file.metadata()?.len() as usize;
        let (counts, buffer) = Default::default();
        Ok(Self { file, size_bytes, counts, lost_bytes: 0, previous_end: 0, position: 0, buffer })
    }

    /// Fills `output` with the bytes at `offset`, and with zeros after the file's end.
    pub fn read_padded(&mut self, offset: usize, output: &mut [u8]) {
        let length = self.size_bytes.saturating_sub(offset).min(output.len());
        output[length..].fill(0);
        if length == 0 {
            return;
        }
        self.counts.byte_count += length as u64;
        self.counts.seek_count += u64::from(offset != self.previous_end);
        self.previous_end = offset + length;

        let skipped_bytes = offset % BLOCK_BYTES;
        let aligned_length = (skipped_bytes + length).next_multiple_of(BLOCK_BYTES);
        self.buffer.resize(self.buffer.len().max(aligned_length + BLOCK_BYTES), 0);
        let buffer_start = self.buffer.as_ptr().align_offset(BLOCK_BYTES);
        let blocks = &mut self.buffer[buffer_start..][..aligned_length];
        let read_bytes = self.file.read_at(blocks, (offset - skipped_bytes) as u64);
        assert!(read_bytes.expect("cannot read the file") >= skipped_bytes + length);
        output[..length].copy_from_slice(&blocks[skipped_bytes..][..length]);
        output[..self.lost_bytes.saturating_sub(offset).min(length)].fill(0);
    }
}

impl Read for MeteredFile {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let length = output.len().min(self.size_bytes - self.position);
        self.read_padded(self.position, &mut output[..length]);
        self.position += length;
        Ok(length)
    }
}

impl Seek for MeteredFile {
    fn seek(&mut self, target: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Start(offset) = target else { return Err(io::ErrorKind::Unsupported.into()) };
        self.position = offset as usize;
        Ok(offset)
    }
}
