//! Fetches the verdict history that a snapshot install skipped.
//!
//! It walks the hash chain backward from a trusted digest. Checkpoints come first, because they
//! bound the size of their records.
//!
//! A peer can omit two things undetected: certificates, which lengthens the evidence for a verdict,
//! and the slots of challenges. Honest peers can lack them too. So an answer with such an omission
//! is used only after every other peer has been asked for a better one.
//!
//! No hash chain leads below a range that no peer holds. A [`Probe`] finds a trusted digest there.

mod prefetch;
mod probe;
mod search;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use proofledger_types::{
    Certificate, Chain, ChallengeId, Checkpoint, CheckpointIndex, CheckpointRecord, Committee,
    Digest, Limits, MAX_CHECKPOINT_BYTES, MissedChallenge, Slash, SlotId, ValidatorIndex,
    VerdictDetails,
};
use tracing::info;

use self::prefetch::Prefetched;
use self::probe::{Probe, is_provable};
use self::search::Search;
use super::customers::CustomerFetch;
use super::{BlobRequest, decode_items, measure_blob};
use crate::{ArchiveCommand, BlobId, HistoryGap, RETAINED_CHALLENGE_COUNT};

/// Fetching pauses while the records that await their sync take this many chunks of memory.
const MAX_UNSYNCED_CHUNKS: usize = 4;
/// The most slashes that are fetched for a record whose predecessor no peer holds.
const MAX_UNKNOWN_SLASH_COUNT: u64 = 1 << 21;

/// An authenticated checkpoint whose record is still to be fetched.
struct Header {
    checkpoint: Checkpoint,
    certificate: Option<Certificate>,
    max_record_bytes: u64,
}

/// The best answer so far to the planned request, if every answer omitted something.
enum Fallback {
    Headers { headers: Vec<Header>, successor_count: u64 },
    Records(Vec<CheckpointRecord>),
}

/// The records that one [`ArchiveCommand::Sync`] covers.
struct UnsyncedGroup {
    record_count: u64,
    byte_count: usize,
}

/// Records that are archived together with the customers of their challenges.
struct PendingGroup {
    record_count: u64,
    byte_count: usize,
    commands: Vec<ArchiveCommand>,
    customers: CustomerFetch,
}

pub(super) struct Backfill {
    limits: Limits,
    /// Their customers are fetched concurrently with the next records.
    pending_groups: VecDeque<PendingGroup>,
    /// The first gap is being filled, from its end. There is one per snapshot install.
    gaps: Vec<HistoryGap>,
    /// The last checkpoints of the first gap: the newest batch first, and each in ascending order.
    batches: VecDeque<Vec<Header>>,
    prefetched: BTreeMap<BlobId, Prefetched>,
    /// The lowest certificate that the backfill of the first gap has kept.
    certified_index: Option<CheckpointIndex>,
    /// How many checkpoints below the last of the gap a request names. It shrinks while no peer
    /// answers, because peers refuse a range that they hold only in part.
    batch_size: u64,
    probe: Probe,
    /// The search for [`Self::plan_blob`].
    pub search: Search,
    fallback: Option<Fallback>,
    /// Honest peers have deleted the slots of earlier challenges.
    first_retained_challenge: u64,
    commands: Vec<ArchiveCommand>,
    unsynced_groups: VecDeque<UnsyncedGroup>,
}

/// Returns how many checkpoints fit in one blob, beside their predecessor.
fn get_max_batch_size(limits: &Limits) -> u64 {
    limits.catch_up_items.min(limits.blob_chunk_bytes / MAX_CHECKPOINT_BYTES) as u64 - 1
}

impl Backfill {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            pending_groups: VecDeque::new(),
            gaps: Vec::new(),
            batches: VecDeque::new(),
            prefetched: BTreeMap::new(),
            certified_index: None,
            batch_size: get_max_batch_size(&limits),
            probe: Probe::default(),
            search: Search::default(),
            fallback: None,
            first_retained_challenge: 0,
            commands: Vec::new(),
            unsynced_groups: VecDeque::new(),
        }
    }

    /// `closed_challenge_end` is that of the latest snapshot.
    pub fn add_gap(&mut self, gap: HistoryGap, closed_challenge_end: ChallengeId) {
        self.first_retained_challenge =
            closed_challenge_end.0.saturating_sub(RETAINED_CHALLENGE_COUNT);
        // No record joins two adjacent gaps, so only the newer digest can be trusted.
        match self.gaps.iter().position(|other| other.last_index + 1 >= gap.first_index) {
            Some(position) => {
                let first_index = self.gaps[position].first_index.min(gap.first_index);
                self.gaps[position] = HistoryGap { first_index, ..gap };
                (self.batches, self.certified_index) = Default::default();
                self.cancel_search();
            }
            None => self.gaps.push(gap),
        }
    }

    /// Returns the number of records that are not yet durable.
    pub fn count_missing_records(&self) -> u64 {
        let unfetched = self.gaps.iter().map(|gap| gap.last_index + 1 - gap.first_index);
        let pending = self.pending_groups.iter().map(|group| group.record_count);
        unfetched
            .chain(pending)
            .chain(self.unsynced_groups.iter().map(|group| group.record_count))
            .sum()
    }

    /// `ranges` must be disjoint.
    pub fn set_lost_ranges(&mut self, ranges: Vec<RangeInclusive<CheckpointIndex>>) {
        self.probe.lost_ranges = ranges;
    }

    /// Returns how many records of the lost ranges are still to be fetched.
    pub fn count_lost_records(&self) -> u64 {
        let overlaps = self.gaps.iter().flat_map(|gap| {
            self.probe.lost_ranges.iter().map(|range| {
                (gap.last_index.min(*range.end()) + 1)
                    .saturating_sub(gap.first_index.max(*range.start()))
            })
        });
        overlaps.sum()
    }

    pub fn take_commands(&mut self) -> Vec<ArchiveCommand> {
        std::mem::take(&mut self.commands)
    }

    /// Counts `record_count` records that the archive has been given as missing, until a sync.
    pub fn request_sync(&mut self, record_count: u64) {
        self.unsynced_groups.push_back(UnsyncedGroup { record_count, byte_count: 0 });
        self.commands.push(ArchiveCommand::Sync);
    }

    pub fn handle_synced(&mut self) {
        let group = self.unsynced_groups.pop_front().expect("the host reports each sync once");
        if group.byte_count > 0 && self.count_missing_records() == 0 {
            info!("backfilled the verdict history");
        }
    }

    /// Returns the blob that the backfill waits for.
    pub fn plan_blob(&self) -> Option<BlobRequest> {
        let pending_sizes = self.pending_groups.iter().map(|group| group.byte_count);
        let unsynced_sizes = self.unsynced_groups.iter().map(|group| group.byte_count);
        let unsynced_bytes: usize = pending_sizes.chain(unsynced_sizes).sum();
        let max_bytes = MAX_UNSYNCED_CHUNKS * self.limits.blob_chunk_bytes;
        let gap = self.gaps.first().filter(|_| unsynced_bytes < max_bytes)?;
        if let Some(start) = self.probe.get_index() {
            return Some((BlobId::Checkpoints { start, count: 1 }, MAX_CHECKPOINT_BYTES as u64));
        }
        match self.batches.front() {
            Some(headers) => self.iter_record_blobs(headers).next(),
            None => Some(self.plan_checkpoints(gap.last_index)),
        }
    }

    /// Returns the index and the digest of the highest checkpoint of the first gap that no batch has.
    fn get_header_cursor(&self) -> (CheckpointIndex, Digest) {
        match self.batches.back().map(|headers| &headers[0].checkpoint) {
            Some(lowest) => (lowest.index - 1, lowest.previous_digest),
            None => (self.gaps[0].last_index, self.gaps[0].last_digest),
        }
    }

    /// The checkpoint before the batch gives the slash count of the batch's first record.
    fn plan_checkpoints(&self, last_index: CheckpointIndex) -> BlobRequest {
        let min_index = (self.gaps[0].first_index - 1).max(CheckpointIndex(1));
        let start = last_index.saturating_sub(self.batch_size).max(min_index);
        let count = last_index + 1 - start;
        (BlobId::Checkpoints { start, count: count as u32 }, count * MAX_CHECKPOINT_BYTES as u64)
    }

    /// Iterates over the blobs with the records of `headers`, newest first.
    fn iter_record_blobs(&self, mut headers: &[Header]) -> impl Iterator<Item = BlobRequest> {
        std::iter::from_fn(move || {
            let sizes = headers.iter().rev().map(|header| header.max_record_bytes);
            let (count, max_bytes) = measure_blob(&self.limits, sizes);
            let start =
                headers.split_off(headers.len() - count as usize..)?.first()?.checkpoint.index;
            Some((BlobId::Records { start, count }, max_bytes))
        })
    }

    pub fn is_awaited(&self, blob: BlobId) -> bool {
        self.plan_blob().is_some_and(|(awaited, _)| awaited == blob)
    }

    /// Ends a search in which no peer gave a complete answer. The best answer is used only if
    /// `has_quorum_answered`, and otherwise the silent peers are asked again. Without any,
    /// a shorter range is next, and after the shortest a probe and then another gap.
    pub fn finish_search(&mut self, has_quorum_answered: bool) {
        if self.fallback.is_some() {
            return match has_quorum_answered {
                true => self.accept_fallback(),
                false => self.search.repeat_unanswered_requests(),
            };
        }
        self.search.restart();
        if !self.batches.is_empty() {
            (self.batches, self.certified_index) = Default::default();
        }
        if self.batch_size > 0 {
            self.batch_size /= 4;
        } else if !self.probe.advance(&self.gaps[0], self.limits.backfill_checkpoints) {
            self.gaps.rotate_left(1);
            self.certified_index = None;
        }
    }

    /// Continues below the range that no peer holds, from the probed checkpoint with `last_digest`.
    fn split_gap(&mut self, last_index: CheckpointIndex, last_digest: Digest) {
        let lower_gap = HistoryGap { last_index, last_digest, ..self.gaps[0] };
        self.probe.forget_gap(&lower_gap);
        self.gaps[0].first_index = last_index + 1;
        self.gaps.insert(0, lower_gap);
        self.batch_size = get_max_batch_size(&self.limits);
        // No later certificate covers these records, so an answer without one is only a fallback.
        self.certified_index = Some(last_index + self.limits.backfill_checkpoints as u64 + 1);
        self.cancel_search();
    }

    fn accept_fallback(&mut self) {
        self.search.restart();
        match self.fallback.take() {
            Some(Fallback::Headers { headers, .. }) => self.push_batch(headers),
            Some(Fallback::Records(records)) => self.add_records(records),
            None => {}
        }
    }

    fn push_batch(&mut self, headers: Vec<Header>) {
        let certified = headers.iter().find(|header| header.certificate.is_some());
        let next_index = self.get_next_certified_index();
        self.certified_index = Some(certified.map_or(next_index, |header| header.checkpoint.index));
        self.batches.push_back(headers);
    }

    /// Forgets the search, whose peers belong to an earlier committee.
    pub fn cancel_search(&mut self) {
        (self.search, self.fallback, self.prefetched) = Default::default();
        self.iter_customer_fetches().for_each(CustomerFetch::clear_answers);
        self.probe.cancel();
    }

    /// The checkpoint after a gap counts as certified.
    fn get_next_certified_index(&self) -> CheckpointIndex {
        self.certified_index.unwrap_or(self.gaps[0].last_index + 1)
    }

    /// Returns the most successors that the evidence for one of `headers` would have. The close of a
    /// period carries most verdicts, so any successor of it counts as too many.
    fn count_successors(&self, headers: &[Header]) -> u64 {
        let (mut certified_index, mut successor_count) = (self.get_next_certified_index(), 0);
        for Header { checkpoint, certificate, .. } in headers.iter().rev() {
            certified_index = certificate.as_ref().map_or(certified_index, |_| checkpoint.index);
            let is_unsigned_close = checkpoint.closed_period.is_some() && certificate.is_none();
            let penalty =
                if is_unsigned_close { self.limits.backfill_checkpoints as u64 } else { 0 };
            successor_count = successor_count.max(certified_index - checkpoint.index + penalty);
        }
        successor_count
    }

    /// Uses `headers` unless the evidence for one of them would have too many successors.
    fn offer_headers(&mut self, headers: Vec<Header>) {
        let successor_count = self.count_successors(&headers);
        match self.fallback {
            Some(Fallback::Headers { successor_count: best, .. }) if best <= successor_count => {}
            _ => self.fallback = Some(Fallback::Headers { headers, successor_count }),
        }
        if successor_count <= self.limits.backfill_checkpoints as u64 {
            self.accept_fallback();
        }
    }

    /// Uses `records` once they have the slots of all retained challenges, from any of the answers.
    fn offer_records(&mut self, mut records: Vec<CheckpointRecord>) {
        if let Some(Fallback::Records(earlier_records)) = self.fallback.take() {
            for (record, earlier) in records.iter_mut().zip(earlier_records) {
                if record.details.challenged_slots.is_empty() {
                    *record = earlier;
                }
            }
        }
        let lacks_slots = records.iter().any(|CheckpointRecord { checkpoint, details, .. }| {
            let closed = checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0;
            details.challenged_slots.is_empty()
                && checkpoint.get_details_root().is_some()
                && closed.end > closed.start.max(self.first_retained_challenge)
        });
        self.fallback = Some(Fallback::Records(records));
        if !lacks_slots {
            self.accept_fallback();
        }
    }

    /// Returns `None` if `bytes` do not belong to the hash chain.
    pub fn handle_blob(
        &mut self,
        chain: &Chain,
        (committee, peer): (&Committee, ValidatorIndex),
        blob: BlobId,
        bytes: Vec<u8>,
    ) -> Option<()> {
        match self.is_awaited(blob).then_some(blob) {
            Some(BlobId::Checkpoints { start, .. }) if self.probe.get_index().is_some() => {
                let entries: Vec<(Checkpoint, Option<Certificate>)> = decode_items(&bytes, 1)?;
                let (checkpoint, certificate) = &entries[0];
                let digest = checkpoint.compute_digest();
                let is_certified = checkpoint.index == start
                    && certificate.as_ref().is_some_and(|it| is_provable(chain, checkpoint, it));
                if self.probe.add_answer(committee, peer, digest) || is_certified {
                    self.split_gap(start, digest);
                }
                Some(())
            }
            Some(BlobId::Checkpoints { count, .. }) => {
                let headers = self.verify_headers(chain, decode_items(&bytes, count as usize)?)?;
                self.offer_headers(headers);
                Some(())
            }
            Some(BlobId::Records { count, .. }) => {
                let records: Vec<CheckpointRecord> = decode_items(&bytes, count as usize)?;
                let is_authentic = |(record, header): (&CheckpointRecord, &Header)| {
                    record.checkpoint == header.checkpoint && record.verify_contents().is_ok()
                };
                let mut pairs = records.iter().rev().zip(self.batches[0].iter().rev());
                pairs.all(is_authentic).then(|| self.offer_records(records))
            }
            _ => {
                self.add_prefetched(peer, blob, bytes);
                Some(())
            }
        }
    }

    /// Each certificate costs a pairing. So it keeps only those that close a period, the lowest, and the
    /// fewest others that leave no evidence with more than `backfill_checkpoints` successors.
    fn select_certificates(&self, entries: &mut [(Checkpoint, Option<Certificate>)]) {
        let mut kept_index = self.get_next_certified_index();
        let mut certified = entries.iter_mut().rev().filter(|entry| entry.1.is_some()).peekable();
        while let Some((checkpoint, certificate)) = certified.next() {
            let max_distance = self.limits.backfill_checkpoints as u64 + 1;
            match certified
                .peek()
                .is_some_and(|(lower, _)| kept_index - lower.index <= max_distance)
                && checkpoint.closed_period.is_none()
            {
                true => *certificate = None,
                false => kept_index = checkpoint.index,
            }
        }
    }

    fn verify_headers(
        &self,
        chain: &Chain,
        mut entries: Vec<(Checkpoint, Option<Certificate>)>,
    ) -> Option<Vec<Header>> {
        let (gap, (_, last_digest)) = (self.gaps[0], self.get_header_cursor());
        entries.iter().try_rfold(last_digest, |expected, (checkpoint, _)| {
            (checkpoint.compute_digest() == expected).then_some(checkpoint.previous_digest)
        })?;
        let mut previous_slash_count = match &entries[..] {
            [(first, _), ..] if first.index == 1 && gap.first_index == 1 => Some(0),
            [(only, _)] => Some(only.slash_count.saturating_sub(MAX_UNKNOWN_SLASH_COUNT)),
            _ => None,
        };
        self.select_certificates(&mut entries[usize::from(previous_slash_count.is_none())..]);
        let mut headers = Vec::new();
        for (checkpoint, certificate) in entries {
            let Some(earlier_slashes) = previous_slash_count.replace(checkpoint.slash_count) else {
                continue;
            };
            // No certificate of a later epoch proves a closing checkpoint, so a peer cannot omit its own.
            let handover = chain.iter_handovers().nth(checkpoint.get_epoch().to_usize());
            let certificate =
                match handover.filter(|_| checkpoint.get_next_epoch_digest().is_some()) {
                    Some(handover) => Some(handover.certified.certificate.clone()),
                    None => certificate,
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
                + checkpoint.get_logs().map_or(0, |logs| logs.event_bytes)
                + (checkpoint.slash_count - earlier_slashes) * size_of::<Slash>() as u64;
            headers.push(Header { checkpoint, certificate, max_record_bytes });
        }
        Some(headers)
    }

    pub fn iter_customer_fetches(&mut self) -> impl Iterator<Item = &mut CustomerFetch> {
        self.pending_groups.iter_mut().map(|group| &mut group.customers)
    }

    /// Archives the first pending records if the fetch of their customers has ended, and returns whether it has.
    pub fn release_records(&mut self) -> bool {
        let first_fetch = self.iter_customer_fetches().next();
        let Some(mut commands) = first_fetch.and_then(CustomerFetch::take_commands) else {
            return false;
        };
        let group = self.pending_groups.pop_front().expect("the fetch belongs to the group");
        commands.extend(group.commands);
        let byte_count = commands.iter().map(ArchiveCommand::count_history_bytes).sum();
        self.unsynced_groups
            .push_back(UnsyncedGroup { record_count: group.record_count, byte_count });
        self.commands.extend(commands.into_iter().chain([ArchiveCommand::Sync]));
        true
    }

    fn add_records(&mut self, records: Vec<CheckpointRecord>) {
        let (start, record_count) = (self.batches[0].len() - records.len(), records.len() as u64);
        let ranges = records.iter().map(|CheckpointRecord { checkpoint, .. }| {
            checkpoint.closed_challenge_start.0.max(self.first_retained_challenge)
                ..checkpoint.closed_challenge_end.0
        });
        let customers = CustomerFetch::new(ranges);
        let mut commands = Vec::new();
        // Newest first, so that a crash leaves a single gap that ends at a trusted digest.
        for (record, header) in records.into_iter().zip(self.batches[0].drain(start..)).rev() {
            let gap = &mut self.gaps[0];
            (gap.last_index, gap.last_digest) =
                (gap.last_index - 1, record.checkpoint.previous_digest);
            commands.push(ArchiveCommand::AddRecord(record.into()));
            let add_certificate =
                |certificate| ArchiveCommand::AddCertificate { certificate, timing: None };
            commands.extend(header.certificate.map(add_certificate));
        }
        let byte_count = commands.iter().map(ArchiveCommand::count_history_bytes).sum();
        self.pending_groups.push_back(PendingGroup {
            record_count,
            byte_count,
            commands,
            customers,
        });
        self.batches.pop_front_if(|headers| headers.is_empty());
        self.release_records();
        self.batch_size = (2 * self.batch_size).clamp(1, get_max_batch_size(&self.limits));
        if self.gaps[0].last_index < self.gaps[0].first_index {
            self.probe.forget_gap(&self.gaps.remove(0));
            self.certified_index = None;
        }
    }
}

#[test]
fn adjacent_gaps_are_fetched_from_the_digest_of_the_newer_snapshot() {
    let build_gap = |first, last| HistoryGap {
        first_index: CheckpointIndex(first),
        last_index: CheckpointIndex(last),
        last_digest: proofledger_types::Digest([last as u8; 32]),
    };
    let mut backfill = Backfill::new(Limits::default());
    for gap in [build_gap(1, 40), build_gap(41, 80), build_gap(82, 100)] {
        backfill.add_gap(gap, ChallengeId(0));
    }
    assert_eq!(backfill.gaps, [build_gap(1, 80), build_gap(82, 100)]);
}
