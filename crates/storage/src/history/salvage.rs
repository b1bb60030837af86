//! Copies the intact records of a damaged database, which may be the last that any validator has.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use proofledger_types::api::CertificateTiming;
use proofledger_types::{Certificate, ChallengeId, CheckpointIndex, CheckpointRecord, CustomerId};
use proofledger_validator::ArchiveCommand;
use redb::{BackendError, Database, ReadableDatabase, StorageBackend};

use super::checksummed_file::{ChecksummedFile, PAGE_BYTES};
use super::repair::CACHE_BYTES;
use super::schema::*;
use super::{History, Result};

/// The memory of the records that one transaction copies.
const TRANSACTION_BYTES: usize = 8 << 20;

/// A checksummed file that never changes: redb's writes stay in memory.
#[derive(Debug)]
struct ReadOnlyFile {
    file: ChecksummedFile,
    byte_count: AtomicU64,
    /// The pages that redb has written, by offset.
    pages: Mutex<BTreeMap<u64, Vec<u8>>>,
}

impl ReadOnlyFile {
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

/// Everything that is stored about one checkpoint.
struct SalvagedRecord {
    record: CheckpointRecord,
    certificate: Option<Certificate>,
    timing: Option<CertificateTiming>,
    customers: Vec<(u64, Vec<CustomerId>)>,
}

/// Returns `None` if the contents, or missing checksums, keep the database from opening.
fn open_damaged(path: &Path, checksum_path: &Path) -> Result<Option<History>> {
    let file = match ChecksummedFile::open_pair(path, checksum_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    // redb panics if the file ends before an allocated page, so truncated pages become read errors.
    let byte_count = file.measure_original_bytes()?.into();
    let backend = ReadOnlyFile { file, byte_count, pages: Mutex::default() };
    let result = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(backend);
    let Ok(database) = result else { return Ok(None) };
    let history = History::from_database(database, path);
    // Without this, every read would need the last certificate of every run.
    history.hide_records_after(CheckpointIndex(0));
    Ok(Some(history))
}

fn read_salvaged(damaged: &History, index: CheckpointIndex) -> Result<Option<SalvagedRecord>> {
    let Some(record) = damaged.read_record(index)? else { return Ok(None) };
    let (transaction, checkpoint) = (damaged.database.begin_read()?, &record.checkpoint);
    let challenges = checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0;
    let customers = CHALLENGE_CUSTOMERS.open(&transaction)?;
    let salvaged = SalvagedRecord {
        certificate: CERTIFICATES.open(&transaction)?.find_value(index)?,
        timing: TIMINGS.open(&transaction)?.find_value(index)?,
        customers: customers.iter_rows(challenges)?.collect::<Result<_>>()?,
        record,
    };
    Ok(salvaged.record.verify_contents().is_ok().then_some(salvaged))
}

/// Copies each record of the database at `path` from `first_index` on whose pages match
/// `checksum_path` to `target`. Returns their number. Damage to the source is no error.
pub fn salvage_records(
    path: &Path,
    checksum_path: &Path,
    first_index: CheckpointIndex,
    target: &History,
) -> Result<u64> {
    let read_runs = |damaged: History| -> Result<Vec<_>> {
        RUNS.open(&damaged.database.begin_read()?)?.iter_rows(..)?.collect()
    };
    let runs = open_damaged(path, checksum_path)?.and_then(|damaged| read_runs(damaged).ok());
    let (mut writer, mut byte_count, mut record_count) = (target.begin_write()?, 0, 0);
    let mut damaged = None;
    for index in runs
        .into_iter()
        .flatten()
        .flat_map(|(first, last)| CheckpointIndex::iter(first.max(first_index)..=last))
    {
        // redb refuses every read after a failed one, so the file is then opened again.
        if damaged.is_none() {
            damaged = open_damaged(path, checksum_path)?;
        }
        let Some(source) = damaged.take() else { break };
        let Ok(salvaged) = read_salvaged(&source, index) else { continue };
        damaged = Some(source);
        let Some(SalvagedRecord { record, certificate, timing, customers }) = salvaged else {
            continue;
        };
        writer.insert_record(&record)?;
        certificate.map(|certificate| writer.insert_certificate(&certificate)).transpose()?;
        timing.map(|timing| writer.insert_timing(index, timing)).transpose()?;
        for (first, customers) in customers {
            writer.insert_challenge_customers(ChallengeId(first), &customers)?;
        }
        record_count += 1;
        byte_count += ArchiveCommand::AddRecord(record.into()).count_history_bytes();
        if byte_count >= TRANSACTION_BYTES {
            writer.commit_durably()?;
            (writer, byte_count) = (target.begin_write()?, 0);
        }
    }
    writer.commit_durably().map(|()| record_count)
}
