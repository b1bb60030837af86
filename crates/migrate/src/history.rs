//! The verdict history in the bundle of a recovery, for the validators that have lost theirs.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_storage::{History, Storage};
use proofledger_types::{Certificate, Chain, CheckpointIndex, CheckpointRecord, CustomerId};
use proofledger_validator::{ArchiveCommand, HistoryGap};
use rayon::prelude::*;

use crate::RestartError;
use crate::record_stream::{RecordReader, RecordWriter};

/// A group of entries ends at this count or size. It is verified in parallel and stored at once.
const GROUP_ENTRY_COUNT: usize = 4096;
const GROUP_BYTES: usize = 8 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    record: CheckpointRecord,
    certificate: Option<Certificate>,
    /// Those of the closed challenges. No checkpoint covers them.
    customers: Option<Vec<CustomerId>>,
}

/// Appends the records of `history` from `last_index` down, in groups. An empty group ends them.
pub fn write_history(
    writer: &mut RecordWriter,
    history: &History,
    last_index: CheckpointIndex,
) -> Result<()> {
    let (mut group, mut byte_count) = (Vec::new(), 0);
    for index in (1..=last_index.0).rev().map(CheckpointIndex) {
        let Some(record) = history.read_record(index)? else { continue };
        let checkpoint = &record.checkpoint;
        let challenges = checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0;
        let certificate = history.read_checkpoint(index)?.and_then(|(_, certificate)| certificate);
        let entry = Entry { record, certificate, customers: history.read_customers(challenges)? };
        byte_count += borsh::object_length(&entry)?;
        group.push(entry);
        if group.len() == GROUP_ENTRY_COUNT || byte_count >= GROUP_BYTES {
            writer.append_record(&std::mem::take(&mut group))?;
            byte_count = 0;
        }
    }
    if !group.is_empty() {
        writer.append_record(&group)?;
    }
    writer.append_record(&Vec::<Entry>::new())
}

/// Returns the checkpoints, up to that of its snapshot, whose records `history` lacks or cannot prove.
pub fn list_gaps(history: &History) -> Result<Vec<RangeInclusive<CheckpointIndex>>> {
    let widen_gap = |gap: HistoryGap| {
        // The certificate that covered such a record was in the gap.
        let mut first_index = gap.first_index;
        while let Some((_, None)) = history.read_checkpoint(first_index - 1)? {
            first_index -= 1;
        }
        Ok(first_index..=gap.last_index)
    };
    history.read_gaps()?.into_iter().map(widen_gap).collect()
}

/// Fills the gaps in the history of `storage` with the records that `reader` holds.
pub fn import_history(reader: &mut RecordReader, storage: &Storage, chain: &Chain) -> Result<()> {
    let history = storage.history();
    loop {
        let gaps = history.read_gaps()?;
        let mut group: Vec<Entry> =
            if gaps.is_empty() { Vec::new() } else { reader.read_record()? };
        if group.is_empty() {
            return Ok(());
        }
        group.retain(|Entry { record, .. }| {
            let index = record.checkpoint.index;
            gaps.iter().any(|gap| (gap.first_index..=gap.last_index).contains(&index))
        });
        verify_entries(&group, |entry| verify_certificate(entry, chain))?;
        // The index and the digest to which the authentic records above lead.
        let mut link = None;
        let mut authentic = Vec::new();
        for entry in group {
            let checkpoint = &entry.record.checkpoint;
            let gap_link = gaps.iter().map(|gap| (gap.last_index, gap.last_digest));
            match gap_link.chain(link).find(|&(index, _)| index == checkpoint.index) {
                Some((_, digest)) => {
                    ensure!(digest == checkpoint.compute_digest(), RestartError::ConflictingHistory)
                }
                // Below a lost range, only a certificate authenticates a record.
                None if entry.certificate.is_some() && chain.check_history(checkpoint).is_ok() => {}
                None => continue,
            }
            link = Some((checkpoint.index - 1, checkpoint.previous_digest));
            authentic.push(entry);
        }
        // That takes memory in proportion to the ranges that a checkpoint states, so it comes last.
        verify_entries(&authentic, verify_contents)?;
        let mut commands = Vec::new();
        for Entry { record, certificate, customers } in authentic {
            let first = record.checkpoint.closed_challenge_start;
            commands.push(ArchiveCommand::AddRecord(record.into()));
            commands.extend(
                certificate.map(|certificate| ArchiveCommand::AddCertificate {
                    certificate,
                    timing: None,
                }),
            );
            commands.extend(
                customers
                    .map(|customers| ArchiveCommand::AddChallengeCustomers { first, customers }),
            );
        }
        storage.archive(commands)?;
    }
}

fn verify_entries(entries: &[Entry], verify: impl Fn(&Entry) -> Result<()> + Sync) -> Result<()> {
    entries.par_iter().try_for_each(|entry| {
        let index = entry.record.checkpoint.index;
        verify(entry)
            .with_context(|| format!("the bundle's record of checkpoint {index} is invalid"))
    })
}

/// The caller must have authenticated the checkpoint.
fn verify_contents(Entry { record, customers, .. }: &Entry) -> Result<()> {
    let checkpoint = &record.checkpoint;
    record.verify_contents()?;
    let closed_count =
        checkpoint.closed_challenge_end.0.checked_sub(checkpoint.closed_challenge_start.0);
    ensure!(
        customers.as_ref().is_none_or(|customers| Some(customers.len() as u64) == closed_count),
        "the number of customers differs from that of the closed challenges"
    );
    Ok(())
}

fn verify_certificate(Entry { record, certificate, .. }: &Entry, chain: &Chain) -> Result<()> {
    let (checkpoint, Some(certificate)) = (&record.checkpoint, certificate) else { return Ok(()) };
    ensure!(
        (certificate.index, certificate.digest) == (checkpoint.index, checkpoint.compute_digest()),
        "its certificate signs another checkpoint"
    );
    Ok(certificate.verify(chain)?)
}
