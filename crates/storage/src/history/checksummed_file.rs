//! The database file, with a second file that holds a CRC-32 of each of its pages.
//!
//! redb trusts the pages that it reads: a damaged one makes it panic or omit rows. It never
//! overwrites a page of its last durable commit, and both files are synced together, so a crash
//! leaves those pages' checksums valid. Only the header is rewritten in place.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use redb::{BackendError, StorageBackend};
use rustix::io::Errno;

pub const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: u64 = 4;
/// Fewer failures of one read are a transient fault, and no bad sector.
const MAX_READ_ATTEMPTS: usize = 3;
const ZERO_PAGE_CRC: u32 = 0xc71c_0011;

pub fn get_checksum_path(database_path: &Path) -> PathBuf {
    database_path.with_extension(crate::directory::CHECKSUM_EXTENSION)
}

/// Returns where the checksums are kept while the database awaits its check and repair.
pub fn get_suspect_path(database_path: &Path) -> PathBuf {
    get_checksum_path(database_path).with_added_extension(crate::directory::SUSPECT_EXTENSION)
}

/// Makes the next start check the database.
pub fn distrust_checksums(database_path: &Path) -> io::Result<()> {
    match fs::rename(get_checksum_path(database_path), get_suspect_path(database_path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// A page of zeros has checksum 0, so growing both files keeps them consistent.
fn compute_checksum(page: &[u8]) -> [u8; CHECKSUM_BYTES as usize] {
    (crc32fast::hash(page) ^ ZERO_PAGE_CRC).to_le_bytes()
}

fn to_checksum_offset(database_offset: u64) -> u64 {
    database_offset / PAGE_BYTES as u64 * CHECKSUM_BYTES
}

/// Writes the checksum of every whole page of the file at `database_path` to `output`.
pub fn write_checksums(database_path: &Path, output: impl Write) -> io::Result<()> {
    let file = File::open(database_path)?;
    let page_count = file.metadata()?.len() / PAGE_BYTES as u64;
    let (mut input, mut output) = (BufReader::with_capacity(1 << 20, file), BufWriter::new(output));
    let mut page = [0; PAGE_BYTES];
    for _ in 0..page_count {
        input.read_exact(&mut page)?;
        output.write_all(&compute_checksum(&page))?;
    }
    output.flush()
}

/// Returns whether `error` shows wrong or unreadable contents, and not, for example, a full disk.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
}

/// Repeats `read` after an I/O error of the device. One that persists is reported as damage.
pub fn retry_read<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..MAX_READ_ATTEMPTS {
        match read() {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {}
            result => return result,
        }
    }
    Err(io::Error::new(ErrorKind::InvalidData, io::Error::from(Errno::IO)))
}

#[derive(Debug)]
pub struct ChecksummedFile {
    path: PathBuf,
    pages: File,
    checksums: File,
}

impl ChecksummedFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let open_file = |path: &Path| File::options().read(true).write(true).open(path);
        let (pages, checksums) = (open_file(path)?, open_file(&get_checksum_path(path))?);
        Ok(Self { path: path.to_owned(), pages, checksums })
    }

    pub fn open_read_only(path: &Path, checksum_path: &Path) -> io::Result<Self> {
        let (pages, checksums) = (File::open(path)?, File::open(checksum_path)?);
        // A directory can be opened for reading, and its read errors would then look like damage.
        if checksums.metadata()?.is_dir() {
            return Err(ErrorKind::IsADirectory.into());
        }
        Ok(Self { path: path.to_owned(), pages, checksums })
    }

    /// Returns the length that the database had before any truncation, as its checksums show it.
    pub fn measure_original_bytes(&self) -> io::Result<u64> {
        let page_count = self.checksums.metadata()?.len() / CHECKSUM_BYTES;
        Ok(self.pages.metadata()?.len().max(page_count * PAGE_BYTES as u64))
    }

    /// Reads one page of a damaged file. A failed check can have rewritten the header, which has
    /// redb's own checksums.
    pub fn read_original_page(&self, offset: u64, page: &mut [u8]) -> io::Result<()> {
        match offset {
            0 => retry_read(|| self.pages.read_exact_at(page, 0)),
            _ => self.read_pages(offset, page),
        }
    }

    pub fn read_pages(&self, offset: u64, pages: &mut [u8]) -> io::Result<()> {
        retry_read(|| self.pages.read_exact_at(pages, offset))?;
        let mut expected = vec![0; to_checksum_offset(pages.len() as u64) as usize];
        retry_read(|| self.checksums.read_exact_at(&mut expected, to_checksum_offset(offset)))?;
        match pages.chunks(PAGE_BYTES).flat_map(compute_checksum).eq(expected) {
            true => Ok(()),
            false => Err(io::Error::new(ErrorKind::InvalidData, "checksum mismatch")),
        }
    }

    /// Renames the checksum file after damage, which makes the next start check the database.
    fn report_read_error(&self, offset: u64, cause: io::Error) -> io::Error {
        if !is_damage(&cause) {
            return cause;
        }
        // If this fails, the next read of the page fails in the same way.
        let _ = distrust_checksums(&self.path);
        let message = format!(
            "{} is damaged at offset {offset} ({cause}); the node repairs it at its next start",
            proofledger_directory::resolve_display_path(&self.path).display()
        );
        tracing::error!("{message}");
        io::Error::new(ErrorKind::InvalidData, message)
    }
}

/// Returns the offset of the pages around an unaligned range, and a buffer of their length.
fn allocate_enclosing_pages(offset: u64, length: usize) -> Option<(u64, Vec<u8>)> {
    let padding = offset as usize % PAGE_BYTES;
    let padded_length = (padding + length).next_multiple_of(PAGE_BYTES);
    (padded_length != length).then(|| (offset - padding as u64, vec![0; padded_length]))
}

impl StorageBackend for ChecksummedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.pages.metadata()?.len())
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        let Some((start, mut pages)) = allocate_enclosing_pages(offset, output.len()) else {
            let result = self.read_pages(offset, output);
            return Ok(result.map_err(|cause| self.report_read_error(offset, cause))?);
        };
        self.read(start, &mut pages)?;
        output.copy_from_slice(&pages[(offset - start) as usize..][..output.len()]);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        let Some((start, mut pages)) = allocate_enclosing_pages(offset, bytes.len()) else {
            let checksums: Vec<_> = bytes.chunks(PAGE_BYTES).flat_map(compute_checksum).collect();
            self.pages.write_all_at(bytes, offset)?;
            return Ok(self.checksums.write_all_at(&checksums, to_checksum_offset(offset))?);
        };
        self.read(start, &mut pages)?;
        pages[(offset - start) as usize..][..bytes.len()].copy_from_slice(bytes);
        self.write(start, &pages)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.pages.set_len(length)?;
        Ok(self.checksums.set_len(to_checksum_offset(length))?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        crate::emulated_delay::delay_sync();
        self.pages.sync_data()?;
        crate::emulated_delay::delay_sync();
        Ok(self.checksums.sync_data()?)
    }
}

#[test]
fn zero_page_has_checksum_zero() {
    assert_eq!(compute_checksum(&[0; PAGE_BYTES]), [0; 4]);
}

#[test]
fn only_a_persistent_read_error_is_damage() {
    let classify_errors = |errors: &[Errno]| {
        let mut errors = errors.iter();
        let result = retry_read(|| errors.next().map_or(Ok(()), |&error| Err(error.into())));
        result.map_err(|error| is_damage(&error))
    };
    assert_eq!(classify_errors(&[Errno::IO; 2]), Ok(()));
    assert_eq!(classify_errors(&[Errno::IO; 3]), Err(true));
    assert_eq!(classify_errors(&[Errno::NOMEM]), Err(false));
}
