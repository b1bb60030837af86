//! Fetches the verdict history that a snapshot install skipped.
//!
//! It walks the hash chain backward from a trusted digest. Checkpoints come first, because they
//! bound the size of their records.
//!
//! The evidence for a checkpoint is the hash chain up to the next certificate, and a peer can omit
//! certificates undetected. Honest peers can lack them too. So an answer that leaves a long chain
//! is used only after every other peer has been asked for a better one.

use std::collections::BTreeSet;

use proofledger_types::{
    Certificate, Chain, Checkpoint, CheckpointIndex, CheckpointRecord, Limits,
    MAX_CHECKPOINT_BYTES, MissedChallenge, Slash, SlotId, ValidatorIndex, VerdictDetails,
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

/// The best answer so far to a request whose answers had too few certificates.
struct Fallback {
    headers: Vec<Header>,
    successor_count: u64,
    asked_peers: BTreeSet<ValidatorIndex>,
}

pub(super) struct Backfill {
    limits: Limits,
    /// The first gap is being filled, from its end. There is one per snapshot install.
    gaps: Vec<HistoryGap>,
    /// The last checkpoints of the first gap, in ascending order.
    headers: Vec<Header>,
    /// The lowest certificate that the backfill of the first gap has kept.
    certified_index: Option<CheckpointIndex>,
    fallback: Option<Fallback>,
    commands: Vec<ArchiveCommand>,
}

impl Backfill {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            gaps: Vec::new(),
            headers: Vec::new(),
            certified_index: None,
            fallback: None,
            commands: Vec::new(),
        }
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

    /// Returns the peers that have been asked for more certificates, while a search is in progress.
    pub fn asked_peers(&self) -> Option<&BTreeSet<ValidatorIndex>> {
        self.fallback.as_ref().map(|fallback| &fallback.asked_peers)
    }

    /// Notes a request to `peer` for the planned checkpoints.
    pub fn record_request(&mut self, peer: ValidatorIndex) {
        self.fallback.iter_mut().for_each(|fallback| _ = fallback.asked_peers.insert(peer));
    }

    /// Ends the search for more certificates with its best answer.
    pub fn accept_fallback(&mut self) {
        if let Some(Fallback { headers, .. }) = self.fallback.take() {
            let certified = headers.iter().find(|header| header.certificate.is_some());
            let next_index = self.get_next_certified_index();
            self.certified_index =
                Some(certified.map_or(next_index, |header| header.checkpoint.index));
            self.headers = headers;
        }
    }

    /// Forgets the search, whose peers belong to an earlier committee.
    pub fn cancel_search(&mut self) {
        self.fallback = None;
    }

    /// The checkpoint after a gap counts as certified.
    fn get_next_certified_index(&self) -> CheckpointIndex {
        self.certified_index.unwrap_or(self.gaps[0].last_index + 1)
    }

    /// Uses `headers` unless the evidence for one of them would have too many successors.
    fn offer_headers(&mut self, peer: ValidatorIndex, headers: Vec<Header>) {
        let (mut certified_index, mut successor_count) = (self.get_next_certified_index(), 0);
        for Header { checkpoint, certificate, .. } in headers.iter().rev() {
            certified_index = certificate.as_ref().map_or(certified_index, |_| checkpoint.index);
            successor_count = successor_count.max(certified_index - checkpoint.index);
        }
        let fallback = self.fallback.get_or_insert_with(|| Fallback {
            headers: Vec::new(),
            successor_count: u64::MAX,
            asked_peers: BTreeSet::from([peer]),
        });
        if successor_count < fallback.successor_count {
            (fallback.headers, fallback.successor_count) = (headers, successor_count);
        }
        if successor_count <= self.limits.backfill_checkpoints as u64 {
            self.accept_fallback();
        }
    }

    /// Returns `None` if `bytes` do not belong to the hash chain.
    pub fn handle_blob(
        &mut self,
        chain: &Chain,
        peer: ValidatorIndex,
        blob: BlobId,
        bytes: &[u8],
    ) -> Option<()> {
        match self.plan_blob().map(|(planned, _)| planned).filter(|&planned| planned == blob) {
            Some(BlobId::Checkpoints { count, .. }) => {
                let headers = self.verify_headers(chain, decode_items(bytes, count as usize)?)?;
                self.offer_headers(peer, headers);
                Some(())
            }
            Some(BlobId::Records { count, .. }) => {
                self.add_records(decode_items(bytes, count as usize)?)
            }
            _ => Some(()),
        }
    }

    /// Each certificate costs a pairing, so only the first, the last and those that close a period
    /// are kept.
    fn verify_headers(
        &self,
        chain: &Chain,
        entries: Vec<(Checkpoint, Option<Certificate>)>,
    ) -> Option<Vec<Header>> {
        let gap = self.gaps[0];
        entries.iter().try_rfold(gap.last_digest, |expected, (checkpoint, _)| {
            (checkpoint.compute_digest() == expected).then_some(checkpoint.previous_digest)
        })?;
        let last_certified = entries.iter().rposition(|(_, certificate)| certificate.is_some());
        let mut previous_slash_count =
            (entries[0].0.index == 1 && gap.first_index == 1).then_some(0);
        let (mut headers, mut has_certificate) = (Vec::new(), false);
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
                        !has_certificate
                            || Some(position) == last_certified
                            || checkpoint.closed_period.is_some()
                    }),
                };
            if let Some(certificate) = &certificate {
                has_certificate = true;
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
        Some(headers)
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
            self.certified_index = None;
            info!(first_index = first_index.0, "backfilled the verdict history");
        }
        Some(())
    }
}
