//! Files of checksummed records, which hold the log, the snapshots and the directory's identity.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::decode;

use crate::StorageError;
use crate::error::{Result, access_path, report_corruption};

/// The length of the body and its checksum, as little-endian `u32` values.
pub const HEADER_BYTES: usize = 8;
/// The unit in which the kernel writes a file, and which a power loss can damage.
pub const SECTOR_BYTES: u64 = 4096;

/// A record's checksum also covers its offset and the `seed` of its file, so a misplaced record is
/// invalid. Peers do not know the seed, so no part of a block can pass for a record.
pub struct RecordFile {
    path: PathBuf,
    file: File,
    seed: u64,
}

impl RecordFile {
    pub fn open(path: PathBuf, seed: u64) -> Result<Self> {
        Ok(Self { file: access_path(&path, || File::open(&path))?, path, seed })
    }

    /// Runs `access` and attributes its error to this file.
    pub fn access_file<T>(&self, access: impl FnOnce(&File) -> io::Result<T>) -> Result<T> {
        access_path(&self.path, || access(&self.file))
    }

    pub fn report_corruption(&self, offset: u64) -> StorageError {
        report_corruption(&self.path, format!("the record at offset {offset} is damaged"))
    }

    pub fn read_contents(&self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.access_file(|mut file| file.read_to_end(&mut bytes))?;
        Ok(bytes)
    }

    /// Reads bytes that are known to have been synced.
    pub fn read_range(&self, offset: u64, byte_count: usize) -> Result<Vec<u8>> {
        if offset + byte_count as u64 > self.access_file(File::metadata)?.len() {
            return Err(self.report_corruption(offset));
        }
        let mut bytes = vec![0; byte_count];
        self.access_file(|file| file.read_exact_at(&mut bytes, offset))?;
        Ok(bytes)
    }

    /// Reads a synced record. Returns it and the offset of its end.
    pub fn read_record<T: BorshDeserialize>(&self, offset: u64) -> Result<(T, u64)> {
        let length: u32 = self.decode_body(offset, &self.read_range(offset, size_of::<u32>())?)?;
        let bytes = self.read_range(offset, HEADER_BYTES + length as usize)?;
        let value = self.decode_body(offset, self.get_body(offset, &bytes)?)?;
        Ok((value, offset + bytes.len() as u64))
    }

    /// Returns the body of the record at the start of `bytes`, which were read at `offset`, unless
    /// there is no valid record.
    pub fn find_body<'a>(&self, offset: u64, mut bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (length, checksum) = <(u32, u32)>::deserialize(&mut bytes).ok()?;
        let body = bytes.get(..length as usize).filter(|body| !body.is_empty())?;
        (compute_checksum(self.seed, offset, body) == checksum).then_some(body)
    }

    /// Is [`Self::find_body`] for a synced record.
    pub fn get_body<'a>(&self, offset: u64, bytes: &'a [u8]) -> Result<&'a [u8]> {
        self.find_body(offset, bytes).ok_or_else(|| self.report_corruption(offset))
    }

    pub fn decode_body<T: BorshDeserialize>(&self, offset: u64, body: &[u8]) -> Result<T> {
        decode(body).map_err(|_| self.report_corruption(offset))
    }
}

fn compute_checksum(seed: u64, offset: u64, body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update([seed.to_le_bytes(), offset.to_le_bytes()].as_flattened());
    hasher.update(body);
    hasher.finalize()
}

/// Appends records through a buffer.
pub struct RecordWriter {
    pub file: RecordFile,
    buffer: Vec<u8>,
    /// The file offset of the start of `buffer`.
    buffer_offset: u64,
    /// The end of the records that are durable.
    synced_offset: u64,
    /// Each write is padded with zeros to a multiple of this.
    write_alignment: u64,
}

impl RecordWriter {
    const MAX_BUFFER_BYTES: usize = 512 << 10;

    /// Opens or creates the file at `path`, and discards its contents from `offset` on.
    pub fn open(path: PathBuf, seed: u64, offset: u64) -> Result<Self> {
        let file = access_path(&path, || {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.set_len(offset).map(|()| file)
        })?;
        let file = RecordFile { path, file, seed };
        Ok(Self {
            file,
            buffer: Vec::new(),
            buffer_offset: offset,
            synced_offset: offset,
            write_alignment: 1,
        })
    }

    /// Moves the file at `old_path` to `path`, and overwrites it from its start. Its old records
    /// must have another `seed`. Whole sectors are written, which spares the kernel from reading
    /// their old contents.
    pub fn reuse(old_path: &Path, path: PathBuf, seed: u64) -> Result<Self> {
        let file = access_path(old_path, || {
            std::fs::rename(old_path, &path)?;
            File::options().write(true).open(&path)
        })?;
        let file = RecordFile { path, file, seed };
        Ok(Self {
            file,
            buffer: Vec::new(),
            buffer_offset: 0,
            synced_offset: 0,
            write_alignment: SECTOR_BYTES,
        })
    }

    /// Returns the offset of the next record.
    pub fn get_offset(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    pub fn append_record(&mut self, value: &(impl BorshSerialize + ?Sized)) -> Result<()> {
        let (offset, start) = (self.get_offset(), self.buffer.len());
        self.buffer.extend([0; HEADER_BYTES]);
        value.serialize(&mut self.buffer).expect("collection lengths fit in 32 bits");
        let (header, body) = self.buffer[start..].split_at_mut(HEADER_BYTES);
        let length = u32::try_from(body.len()).expect("a record is shorter than 4 GiB");
        let checksum = compute_checksum(self.file.seed, offset, body);
        header.copy_from_slice([length.to_le_bytes(), checksum.to_le_bytes()].as_flattened());
        if self.buffer.len() >= Self::MAX_BUFFER_BYTES { self.flush_buffer() } else { Ok(()) }
    }

    pub fn flush_buffer(&mut self) -> Result<()> {
        let end = self.get_offset();
        self.buffer
            .resize((end.next_multiple_of(self.write_alignment) - self.buffer_offset) as usize, 0);
        self.file.access_file(|file| file.write_all_at(&self.buffer, self.buffer_offset))?;
        self.buffer_offset = end;
        self.buffer.clear();
        Ok(())
    }

    /// After a failure it discards the records since the last sync. Until the next mount, ext4 reports
    /// an I/O error for their blocks.
    pub fn sync_records(&mut self) -> Result<()> {
        crate::emulated_delay::delay_sync();
        let result = self.flush_buffer().and_then(|()| self.file.access_file(File::sync_data));
        match result {
            Ok(()) => self.synced_offset = self.buffer_offset,
            Err(_) => drop(self.file.file.set_len(self.synced_offset)),
        }
        result
    }

    /// Makes the next record overwrite the first. The buffer must have been flushed.
    pub fn reset_offset(&mut self) {
        assert!(self.buffer.is_empty(), "buffered records have fixed offsets");
        self.buffer_offset = 0;
    }

    /// Moves the next record to a new sector, so that a torn write cannot damage a synced one. The
    /// buffer must have been flushed.
    pub fn align_offset(&mut self) {
        assert!(self.buffer.is_empty(), "buffered records have fixed offsets");
        self.buffer_offset = self.buffer_offset.next_multiple_of(SECTOR_BYTES);
    }
}

#[test]
fn failed_sync_truncates_the_file_to_its_durable_records() {
    let directory = tempfile::TempDir::new().unwrap();
    let path = directory.path().join("records");
    std::fs::write(&path, [1; 100]).unwrap();
    for (synced_count, expected) in [(0, 100), (2, 100 + 2 * (HEADER_BYTES as u64 + 1))] {
        let mut writer = RecordWriter::open(path.clone(), 0, 100).unwrap();
        for _ in 0..synced_count {
            writer.append_record(&1u8).and_then(|()| writer.sync_records()).unwrap();
        }
        writer.append_record(&2u8).and_then(|()| writer.flush_buffer()).unwrap();
        // No file has this offset, so the write within the sync fails.
        writer.buffer_offset = i64::MAX as u64;
        writer.append_record(&3u8).and_then(|()| writer.sync_records()).unwrap_err();
        assert_eq!(path.metadata().unwrap().len(), expected);
    }
}
