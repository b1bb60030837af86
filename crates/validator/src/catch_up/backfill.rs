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

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use proofledger_types::{
    Certificate, Chain, ChallengeId, Checkpoint, CheckpointIndex, CheckpointRecord, Committee,
    Digest, Limits, MAX_CHECKPOINT_BYTES, MissedChallenge, Slash, SlotId, ValidatorIndex,
    VerdictDetails,
};
use tracing::info;

use super::backfill_probe::Probe;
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
    /// The customers of the first are fetched, concurrently with the next records.
    pending_groups: VecDeque<PendingGroup>,
    /// The first gap is being filled, from its end. There is one per snapshot install.
    gaps: Vec<HistoryGap>,
    /// The last checkpoints of the first gap, in ascending order.
    headers: Vec<Header>,
    /// The lowest certificate that the backfill of the first gap has kept.
    certified_index: Option<CheckpointIndex>,
    /// How many checkpoints below the last of the gap a request names. It shrinks while no peer
    /// answers, because peers refuse a range that they hold only in part.
    batch_size: u64,
    probe: Probe,
    /// The peers that have been asked for the planned blob.
    asked_peers: BTreeSet<ValidatorIndex>,
    /// Those of them whose answer, or refusal, has arrived.
    answered_peers: BTreeSet<ValidatorIndex>,
    fallback: Option<Fallback>,
    /// Honest peers have deleted the slots of earlier challenges.
    first_retained_challenge: u64,
    commands: Vec<ArchiveCommand>,
    unsynced_groups: VecDeque<UnsyncedGroup>,
}

impl Backfill {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            pending_groups: VecDeque::new(),
            gaps: Vec::new(),
            headers: Vec::new(),
            certified_index: None,
            batch_size: limits.backfill_checkpoints as u64,
            probe: Probe::default(),
            asked_peers: BTreeSet::new(),
            answered_peers: BTreeSet::new(),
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
                (self.headers, self.certified_index) = (Vec::new(), None);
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

    /// Returns how many records of `ranges`, which must be disjoint, are still to be fetched.
    pub fn count_unfetched_records(&self, ranges: &[RangeInclusive<CheckpointIndex>]) -> u64 {
        let overlaps = self.gaps.iter().flat_map(|gap| {
            ranges.iter().map(|range| {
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

    pub fn plan_blob(&self) -> Option<BlobRequest> {
        let pending_sizes = self.pending_groups.iter().map(|group| group.byte_count);
        let unsynced_sizes = self.unsynced_groups.iter().map(|group| group.byte_count);
        let unsynced_bytes: usize = pending_sizes.chain(unsynced_sizes).sum();
        let max_bytes = MAX_UNSYNCED_CHUNKS * self.limits.blob_chunk_bytes;
        let gap = self.gaps.first().filter(|_| unsynced_bytes < max_bytes)?;
        if let Some(start) = self.probe.get_index() {
            return Some((BlobId::Checkpoints { start, count: 1 }, MAX_CHECKPOINT_BYTES as u64));
        }
        if self.headers.is_empty() {
            // The checkpoint before the batch gives the slash count of the batch's first record.
            let start = gap
                .last_index
                .saturating_sub(self.batch_size)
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

    pub fn asked_peers(&self) -> &BTreeSet<ValidatorIndex> {
        &self.asked_peers
    }

    /// Notes a request to `peer` for the planned blob.
    pub fn record_request(&mut self, peer: ValidatorIndex) {
        self.asked_peers.insert(peer);
    }

    pub fn answered_peers(&self) -> &BTreeSet<ValidatorIndex> {
        &self.answered_peers
    }

    /// Notes that `peer` has sent or refused `blob`.
    pub fn record_answer(&mut self, peer: ValidatorIndex, blob: BlobId) {
        if self.asked_peers.contains(&peer) && self.plan_blob().is_some_and(|plan| plan.0 == blob) {
            self.answered_peers.insert(peer);
        }
    }

    fn forget_peers(&mut self) {
        (self.asked_peers, self.answered_peers) = Default::default();
    }

    /// Ends a search in which no peer gave a complete answer. The best answer is used only if
    /// `has_quorum_answered`, and otherwise the silent peers are asked again. Without any,
    /// a shorter range is next, and after the shortest a probe and then another gap.
    pub fn finish_search(&mut self, has_quorum_answered: bool) {
        if self.fallback.is_some() {
            return match has_quorum_answered {
                true => self.accept_fallback(),
                false => self.asked_peers.clone_from(&self.answered_peers),
            };
        }
        self.forget_peers();
        if !self.headers.is_empty() {
            (self.headers, self.certified_index) = (Vec::new(), None);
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
        self.gaps[0].first_index = last_index + 1;
        self.gaps.insert(0, lower_gap);
        self.batch_size = self.limits.backfill_checkpoints as u64;
        // No later certificate covers these records, so an answer without one is only a fallback.
        self.certified_index = Some(last_index + self.batch_size + 1);
        self.cancel_search();
    }

    fn accept_fallback(&mut self) {
        self.forget_peers();
        match self.fallback.take() {
            Some(Fallback::Headers { headers, .. }) => {
                let certified = headers.iter().find(|header| header.certificate.is_some());
                let next_index = self.get_next_certified_index();
                self.certified_index =
                    Some(certified.map_or(next_index, |header| header.checkpoint.index));
                self.headers = headers;
            }
            Some(Fallback::Records(records)) => self.add_records(records),
            None => {}
        }
    }

    /// Forgets the search, whose peers belong to an earlier committee.
    pub fn cancel_search(&mut self) {
        self.forget_peers();
        self.fallback = None;
        if let Some(fetch) = self.get_customer_fetch() {
            fetch.clear_answers();
        }
        self.probe.cancel();
    }

    /// The checkpoint after a gap counts as certified.
    fn get_next_certified_index(&self) -> CheckpointIndex {
        self.certified_index.unwrap_or(self.gaps[0].last_index + 1)
    }

    /// Uses `headers` unless the evidence for one of them would have too many successors.
    fn offer_headers(&mut self, headers: Vec<Header>) {
        let (mut certified_index, mut successor_count) = (self.get_next_certified_index(), 0);
        for Header { checkpoint, certificate, .. } in headers.iter().rev() {
            certified_index = certificate.as_ref().map_or(certified_index, |_| checkpoint.index);
            successor_count = successor_count.max(certified_index - checkpoint.index);
        }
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
        bytes: &[u8],
    ) -> Option<()> {
        match self.plan_blob().map(|(planned, _)| planned).filter(|&planned| planned == blob) {
            Some(BlobId::Checkpoints { start, .. }) if self.probe.get_index().is_some() => {
                let entries: Vec<(Checkpoint, Option<Certificate>)> = decode_items(bytes, 1)?;
                let digest = entries[0].0.compute_digest();
                if self.probe.add_answer(committee, peer, digest) {
                    self.split_gap(start, digest);
                }
                Some(())
            }
            Some(BlobId::Checkpoints { count, .. }) => {
                let headers = self.verify_headers(chain, decode_items(bytes, count as usize)?)?;
                self.offer_headers(headers);
                Some(())
            }
            Some(BlobId::Records { count, .. }) => {
                let records: Vec<CheckpointRecord> = decode_items(bytes, count as usize)?;
                let is_authentic = |(record, header): (&CheckpointRecord, &Header)| {
                    record.checkpoint == header.checkpoint && record.verify_contents().is_ok()
                };
                let mut pairs = records.iter().rev().zip(self.headers.iter().rev());
                pairs.all(is_authentic).then(|| self.offer_records(records))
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
        let mut previous_slash_count = match &entries[..] {
            [(first, _), ..] if first.index == 1 && gap.first_index == 1 => Some(0),
            [(only, _)] => Some(only.slash_count.saturating_sub(MAX_UNKNOWN_SLASH_COUNT)),
            _ => None,
        };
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
                + checkpoint.get_logs().map_or(0, |logs| logs.event_bytes)
                + (checkpoint.slash_count - earlier_slashes) * size_of::<Slash>() as u64;
            headers.push(Header { checkpoint, certificate, max_record_bytes });
        }
        Some(headers)
    }

    pub fn get_customer_fetch(&mut self) -> Option<&mut CustomerFetch> {
        self.pending_groups.front_mut().map(|group| &mut group.customers)
    }

    /// Archives the first pending records if the fetch of their customers has ended, and returns whether it has.
    pub fn release_records(&mut self) -> bool {
        let Some(mut commands) = self.get_customer_fetch().and_then(CustomerFetch::take_commands)
        else {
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
        let (start, record_count) = (self.headers.len() - records.len(), records.len() as u64);
        let ranges = records.iter().map(|CheckpointRecord { checkpoint, .. }| {
            checkpoint.closed_challenge_start.0.max(self.first_retained_challenge)
                ..checkpoint.closed_challenge_end.0
        });
        let customers = CustomerFetch::new(ranges);
        let mut commands = Vec::new();
        // Newest first, so that a crash leaves a single gap that ends at a trusted digest.
        for (record, header) in records.into_iter().zip(self.headers.drain(start..)).rev() {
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
        self.release_records();
        self.batch_size = (2 * self.batch_size).clamp(1, self.limits.backfill_checkpoints as u64);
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
