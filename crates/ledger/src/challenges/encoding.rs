//! The challenges in a snapshot. The format of protocol version 1 is kept while it can hold them.

use std::collections::BTreeSet;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    ChallengeId, CheckpointIndex, CustomerId, Digest, Period, ProviderId, Round, SlotId,
};

use super::openings::{Openings, Target};
use super::replay_set::ReplaySet;
use super::{ChallengeBatch, ChallengeQueue, Member};
use crate::packing::{append_queue, read_queue};
use crate::segment_writer::SegmentWriter;

/// Starts the format of protocol version 2. Version 1 has the number of challenges there, which is far lower.
const FORMAT_MARKER: u32 = u32::MAX;
/// Starts the format of protocol version 3, which packs the same fields.
const PACKED_MARKER: u32 = u32::MAX - 1;
/// Starts the format of protocol version 5, which packs them in parts.
const SEGMENTED_MARKER: u32 = u32::MAX - 2;

#[derive(BorshSerialize, BorshDeserialize)]
struct ChallengeV1 {
    slot: SlotId,
    provider: ProviderId,
    is_answered: bool,
    batch_number: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BatchV1 {
    seed: Digest,
    period: Period,
    covering_index: CheckpointIndex,
    earliest_deadline_round: Round,
    deadline_round: Option<Round>,
    max_expiry_round: Round,
    end: ChallengeId,
}

impl BorshDeserialize for ChallengeQueue {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut queue = Self { needs_current_format: true, ..Self::default() };
        let Self { members, first_id, closed_end, batches, openings, requests, .. } = &mut queue;
        match u32::deserialize_reader(reader)? {
            marker @ (PACKED_MARKER | SEGMENTED_MARKER) => {
                *members = read_queue(reader, marker == SEGMENTED_MARKER, Member::from_fields)?;
                (*first_id, *closed_end, *batches) = BorshDeserialize::deserialize_reader(reader)?;
                *openings = Openings::read_packed(reader, marker == SEGMENTED_MARKER)?;
                *requests = ReplaySet::read_packed(reader)?;
            }
            FORMAT_MARKER => {
                (*members, *first_id, *closed_end, *batches, *openings, *requests) =
                    BorshDeserialize::deserialize_reader(reader)?;
            }
            prefix => return Self::read_version_1(&mut prefix.to_le_bytes().chain(reader)),
        }
        Ok(queue)
    }
}

impl Member {
    fn to_fields(&self) -> [u64; 2] {
        [self.opening.into(), self.customer.map_or(0, |customer| u64::from(customer.0) + 1)]
    }

    fn from_fields([opening, customer]: [u64; 2]) -> Self {
        let customer = customer.checked_sub(1).map(|id| CustomerId(id as u32));
        Self { opening: opening as u32, customer }
    }
}

/// What snapshot format 3 adds to the challenges.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ChallengeTimes {
    /// One for each retained commit that seeded openings.
    seeded_rounds: Vec<Round>,
    /// One for each batch.
    saturated_rounds: Vec<u64>,
}

impl ChallengeQueue {
    pub fn append_encoding(&self, writer: &mut SegmentWriter) -> io::Result<()> {
        let Self { members, first_id, closed_end, batches, openings, requests, .. } = self;
        if self.has_timing {
            if writer.is_segmented() { SEGMENTED_MARKER } else { PACKED_MARKER }
                .serialize(writer)?;
            let keys = (first_id.0, members.len());
            append_queue(writer, &self.member_parts, keys, |index| members[index].to_fields());
            (first_id, closed_end, batches).serialize(writer)?;
            openings.append_packed(writer)?;
            requests.append_packed(writer);
            Ok(())
        } else if self.needs_current_format {
            (FORMAT_MARKER, members, first_id, closed_end, batches, openings, requests)
                .serialize(writer)
        } else {
            self.write_version_1(&mut writer.pending)?;
            requests.serialize(writer)
        }
    }

    pub fn export_times(&self) -> ChallengeTimes {
        ChallengeTimes {
            seeded_rounds: self.openings.list_seeded_rounds(),
            saturated_rounds: self.batches.iter().map(|batch| batch.saturated_rounds).collect(),
        }
    }

    pub fn import_times(&mut self, times: ChallengeTimes) {
        self.has_timing = true;
        self.openings.set_seeded_rounds(times.seeded_rounds);
        for (batch, saturated_rounds) in self.batches.iter_mut().zip(times.saturated_rounds) {
            batch.saturated_rounds = saturated_rounds;
        }
    }

    /// Writes everything before the replay set.
    fn write_version_1(&self, writer: &mut Vec<u8>) -> io::Result<()> {
        (self.members.len() as u32).serialize(writer)?;
        let (mut batches, mut start) = (Vec::with_capacity(self.batches.len()), self.first_id);
        for (batch, batch_index) in self.batches.iter().zip(0..) {
            let batch_number = self.first_batch_number.wrapping_add(batch_index);
            for id in (start.0..batch.end.0).map(ChallengeId) {
                let opening = self.get_opening(id);
                let (Target { slot, provider, .. }, is_answered) =
                    (opening.target, opening.is_answered(id));
                ChallengeV1 { slot, provider, is_answered, batch_number }.serialize(writer)?;
            }
            batches.push(BatchV1 {
                seed: self.openings.get_seed(start.0).0,
                period: self.get_opening(start).target.period,
                covering_index: batch.covering_index.expect("its own commit seeded the batch"),
                earliest_deadline_round: batch.earliest_deadline_round,
                deadline_round: batch.deadline_round,
                max_expiry_round: batch.max_expiry_round,
                end: batch.end,
            });
            start = batch.end;
        }
        let Self { first_id, closed_end, first_batch_number, .. } = self;
        let open = Vec::from_iter(self.openings.open().iter_keys());
        (first_id, closed_end, batches, first_batch_number, open).serialize(writer)
    }

    fn read_version_1(reader: &mut impl Read) -> io::Result<Self> {
        let challenges = Vec::<ChallengeV1>::deserialize_reader(reader)?;
        let (first_id, closed_end) = <(ChallengeId, ChallengeId)>::deserialize_reader(reader)?;
        let (batches, first_batch_number) = <(Vec<BatchV1>, u32)>::deserialize_reader(reader)?;
        // `restore_indexes` derives the set of open challenges.
        BTreeSet::<(ProviderId, ChallengeId)>::deserialize_reader(reader)?;
        let mut queue = Self {
            first_id,
            closed_end,
            first_batch_number,
            openings: Openings::new(first_id.0),
            requests: BorshDeserialize::deserialize_reader(reader)?,
            ..Self::default()
        };
        for batch in batches {
            for id in (queue.get_next_id().0..batch.end.0).map(ChallengeId) {
                let ChallengeV1 { slot, provider, is_answered, .. } =
                    challenges[queue.members.len()];
                let opening = queue.openings.add_due_opening(
                    id,
                    Target { slot, period: batch.period, provider },
                    false,
                );
                if is_answered {
                    queue.openings.mark_answered(opening, id);
                }
                queue.members.push_back(Member { opening, customer: None });
            }
            queue.openings.seed_due_openings(batch.seed, Round(0), batch.end);
            queue.batches.push_back(ChallengeBatch {
                covering_index: Some(batch.covering_index),
                earliest_deadline_round: batch.earliest_deadline_round,
                deadline_round: batch.deadline_round,
                saturated_rounds: 0,
                remaining_rounds: None,
                max_expiry_round: batch.max_expiry_round,
                end: batch.end,
            });
        }
        Ok(queue)
    }
}
