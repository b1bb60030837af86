//! Fetches the verdict history that a snapshot install skipped.
//!
//! It walks the hash chain backward from a trusted digest. Checkpoints come first, because they
//! bound the size of their records.

use proofledger_types::{
    Certificate, Chain, Checkpoint, CheckpointIndex, CheckpointRecord, Limits,
    MAX_CHECKPOINT_BYTES, MissedChallenge, Slash, SlotId, VerdictDetails,
};
use tracing::info;

use super::{BlobRequest, decode_items, measure_blob};
use crate::{ArchiveCommand, BlobId, HistoryGap};

/// An authenticated checkpoint whose record is still to be fetched.
struct Header {
    checkpoint: Checkpoint,
    certificate: Option<Certificate>,
    max_record_bytes: u64,
}

pub(super) struct Backfill {
    limits: Limits,
    /// The first gap is being filled, from its end. There is one per snapshot install.
    gaps: Vec<HistoryGap>,
    /// The last checkpoints of the first gap, in ascending order.
    headers: Vec<Header>,
    commands: Vec<ArchiveCommand>,
}

impl Backfill {
    pub fn new(limits: Limits) -> Self {
        Self { limits, gaps: Vec::new(), headers: Vec::new(), commands: Vec::new() }
    }

    pub fn add_gap(&mut self, gap: HistoryGap) {
        self.gaps.push(gap);
    }

    pub fn count_missing_records(&self) -> u64 {
        self.gaps.iter().map(|gap| gap.last_index + 1 - gap.first_index).sum()
    }

    pub fn take_commands(&mut self) -> Vec<ArchiveCommand> {
        std::mem::take(&mut self.commands)
    }

    pub fn plan_blob(&self) -> Option<BlobRequest> {
        let gap = self.gaps.first().filter(|_| self.commands.is_empty())?;
        if self.headers.is_empty() {
            // The checkpoint before the batch gives the slash count of the batch's first record.
            let start = gap
                .last_index
                .saturating_sub(self.limits.backfill_checkpoints as u64)
                .max(gap.first_index - 1)
                .max(CheckpointIndex(1));
            let count = gap.last_index + 1 - start;
            return Some((
                BlobId::Checkpoints { start, count: count as u32 },
                count * MAX_CHECKPOINT_BYTES as u64,
            ));
        }
        let (count, max_bytes) = measure_blob(
            &self.limits,
            self.headers.iter().rev().map(|header| header.max_record_bytes),
        );
        Some((BlobId::Records { start: gap.last_index + 1 - u64::from(count), count }, max_bytes))
    }

    /// Returns `None` if `bytes` do not belong to the hash chain.
    pub fn handle_blob(&mut self, chain: &Chain, blob: BlobId, bytes: &[u8]) -> Option<()> {
        match self.plan_blob().map(|(planned, _)| planned).filter(|&planned| planned == blob) {
            Some(BlobId::Checkpoints { count, .. }) => {
                self.add_headers(chain, decode_items(bytes, count as usize)?)
            }
            Some(BlobId::Records { count, .. }) => {
                self.add_records(decode_items(bytes, count as usize)?)
            }
            _ => Some(()),
        }
    }

    fn add_headers(
        &mut self,
        chain: &Chain,
        entries: Vec<(Checkpoint, Option<Certificate>)>,
    ) -> Option<()> {
        let gap = self.gaps[0];
        entries.iter().try_rfold(gap.last_digest, |expected, (checkpoint, _)| {
            (checkpoint.compute_digest() == expected).then_some(checkpoint.previous_digest)
        })?;
        let last_certified = entries.iter().rposition(|(_, certificate)| certificate.is_some());
        let mut previous_slash_count =
            (entries[0].0.index == 1 && gap.first_index == 1).then_some(0);
        let mut headers = Vec::new();
        for (position, (checkpoint, certificate)) in entries.into_iter().enumerate() {
            let Some(earlier_slashes) = previous_slash_count.replace(checkpoint.slash_count) else {
                continue;
            };
            // No certificate of a later epoch proves a closing checkpoint, so a peer cannot omit its own.
            let handover = chain.iter_handovers().nth(checkpoint.get_epoch().to_usize());
            let certificate =
                match handover.filter(|_| checkpoint.get_next_epoch_digest().is_some()) {
                    Some(handover) => Some(handover.certified.certificate.clone()),
                    None => certificate.filter(|_| {
                        Some(position) == last_certified || checkpoint.closed_period.is_some()
                    }),
                };
            if let Some(certificate) = &certificate {
                let is_for_checkpoint = certificate.digest == checkpoint.compute_digest();
                let epoch = chain.find_certifying_epoch(checkpoint.index);
                epoch.verify_certificate(certificate).ok().filter(|()| is_for_checkpoint)?;
            }
            // No item's encoding is longer than its size in memory.
            let max_record_bytes = MAX_CHECKPOINT_BYTES as u64
                + u64::from(checkpoint.missing_proof_count) * size_of::<SlotId>() as u64
                + u64::from(checkpoint.missed_challenge_count)
                    * size_of::<MissedChallenge>() as u64
                + VerdictDetails::compute_max_bytes(&checkpoint)
                + (checkpoint.slash_count - earlier_slashes) * size_of::<Slash>() as u64;
            headers.push(Header { checkpoint, certificate, max_record_bytes });
        }
        self.headers = headers;
        Some(())
    }

    fn add_records(&mut self, records: Vec<CheckpointRecord>) -> Option<()> {
        let start = self.headers.len() - records.len();
        let is_authentic = |(record, header): (&CheckpointRecord, &Header)| {
            record.checkpoint == header.checkpoint && record.verify_contents().is_ok()
        };
        records.iter().zip(&self.headers[start..]).all(is_authentic).then_some(())?;
        // Newest first, so that a crash leaves a single gap that ends at a trusted digest.
        for (record, header) in records.into_iter().zip(self.headers.drain(start..)).rev() {
            let gap = &mut self.gaps[0];
            (gap.last_index, gap.last_digest) =
                (gap.last_index - 1, record.checkpoint.previous_digest);
            self.commands.push(ArchiveCommand::AddRecord(record.into()));
            let add_certificate =
                |certificate| ArchiveCommand::AddCertificate { certificate, timing: None };
            self.commands.extend(header.certificate.map(add_certificate));
        }
        if self.gaps[0].last_index < self.gaps[0].first_index {
            let first_index = self.gaps.remove(0).first_index;
            info!(first_index = first_index.0, "backfilled the verdict history");
        }
        Some(())
    }
}
