//! A checksummed database file that never changes: redb's writes stay in memory.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use super::checksummed_file::{ChecksummedFile, PAGE_BYTES};

#[derive(Debug)]
pub struct ReadOnlyFile {
    file: ChecksummedFile,
    byte_count: AtomicU64,
    /// The pages that redb has written, by offset.
    pages: Mutex<BTreeMap<u64, Vec<u8>>>,
}

impl ReadOnlyFile {
    pub fn open(path: &Path, checksum_path: &Path) -> io::Result<Self> {
        let file = ChecksummedFile::open_read_only(path, checksum_path)?;
        // redb panics if the file ends before an allocated page, so truncated pages become read errors.
        let byte_count = file.measure_original_bytes()?.into();
        Ok(Self { file, byte_count, pages: Mutex::default() })
    }

    /// Fails if the first page is damaged, after which redb could silently open an earlier commit.
    pub fn check_header(&self) -> io::Result<()> {
        self.file.read_pages(0, &mut [0; PAGE_BYTES])
    }

    /// Calls `access` with each part of a page that the range covers, and its position in the range.
    fn access_pages(
        &self,
        (offset, length): (u64, usize),
        is_write: bool,
        mut access: impl FnMut(&mut [u8], usize),
    ) -> io::Result<()> {
        let (mut pages, mut position) = (self.pages.lock(), 0);
        while position < length {
            let padding = (offset as usize + position) % PAGE_BYTES;
            let page_offset = offset + position as u64 - padding as u64;
            let part_length = (PAGE_BYTES - padding).min(length - position);
            let mut page = pages.get(&page_offset).cloned().unwrap_or_default();
            if page.is_empty() {
                page.resize(PAGE_BYTES, 0);
                if !is_write || part_length < PAGE_BYTES {
                    self.file.read_original_page(page_offset, &mut page)?;
                }
            }
            access(&mut page[padding..][..part_length], position);
            pages.extend(is_write.then_some((page_offset, page)));
            position += part_length;
        }
        Ok(())
    }
}

impl StorageBackend for ReadOnlyFile {
    fn len(&self) -> std::result::Result<u64, BackendError> {
        Ok(self.byte_count.load(Relaxed))
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> std::result::Result<(), BackendError> {
        Ok(self.access_pages((offset, output.len()), false, |part, position| {
            output[position..][..part.len()].copy_from_slice(part)
        })?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> std::result::Result<(), BackendError> {
        Ok(self.access_pages((offset, bytes.len()), true, |part, position| {
            part.copy_from_slice(&bytes[position..][..part.len()])
        })?)
    }

    fn set_len(&self, length: u64) -> std::result::Result<(), BackendError> {
        self.byte_count.store(length, Relaxed);
        Ok(())
    }

    fn sync_data(&self) -> std::result::Result<(), BackendError> {
        Ok(())
    }
}
