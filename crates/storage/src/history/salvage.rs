//! Copies the intact records of a damaged database, which may be the last that any validator has.

use std::io;
use std::path::Path;

use proofledger_types::api::CertificateTiming;
use proofledger_types::{Certificate, ChallengeId, CheckpointIndex, CheckpointRecord, CustomerId};
use proofledger_validator::ArchiveCommand;
use redb::{Database, ReadableDatabase};

use super::read_only_file::ReadOnlyFile;
use super::repair::CACHE_BYTES;
use super::schema::*;
use super::{History, Result};

/// The memory of the records that one transaction copies.
const TRANSACTION_BYTES: usize = 8 << 20;

/// Everything that is stored about one checkpoint.
struct SalvagedRecord {
    record: CheckpointRecord,
    certificate: Option<Certificate>,
    timing: Option<CertificateTiming>,
    customers: Vec<(u64, Vec<CustomerId>)>,
}

/// Returns `None` if the contents, or missing checksums, keep the database from opening.
fn open_damaged(path: &Path, checksum_path: &Path) -> Result<Option<History>> {
    let backend = match ReadOnlyFile::open(path, checksum_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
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
