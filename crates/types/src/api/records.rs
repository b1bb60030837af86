//! What bills and audits need: refunds, unowned slots, and the verdicts of many slots at once.

use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use crate::merkle::{MerkleTree, compute_root, hash_leaf};
use crate::*;

/// The most slots in one request for evidence, whose URL then fits the 8 KiB that common proxies allow.
pub const MAX_SLOTS_PER_REQUEST: usize = 512;
/// The most items in one request for the slots with some contents, for the same reason.
pub const MAX_CONTENTS_PER_REQUEST: usize = 384;
/// The chunks of one [`SlotGroup`].
pub const CHUNKS_PER_GROUP: usize = 16;

/// `GET /v1/refunds` gives a page of these, by `slash_sequence`.
#[apply(wire_type)]
pub struct Refund {
    pub slash_sequence: u64,
    pub provider: ProviderId,
    pub amount: Amount,
    /// The market's text.
    pub reason: String,
    /// The `sequence` of the refund's event.
    pub event_sequence: u64,
    /// The period of that event. The amount is credited when the next one opens.
    pub period: Period,
    pub time_ms: Option<u64>,
}

impl Refund {
    /// Returns the refund that `event` shows as applied.
    pub fn from_event(event: &Event) -> Option<Self> {
        let &MarketOperation::RefundSlash { slash_sequence, provider, amount, ref reason } =
            event.get_applied_operation()?
        else {
            return None;
        };
        let (&Event { sequence: event_sequence, period, time_ms, .. }, reason) =
            (event, reason.clone());
        Some(Self { slash_sequence, provider, amount, reason, event_sequence, period, time_ms })
    }

    /// Returns whether it gives the amount of `slash` back to its provider. The ledger cannot check that.
    pub fn matches_slash(&self, slash: &Slash) -> bool {
        (self.slash_sequence, self.provider, self.amount)
            == (slash.sequence, slash.provider, slash.amount)
    }
}

/// `GET /v1/unowned-slots` gives a page of these, by slot.
#[apply(wire_type)]
#[derive(Copy)]
pub struct UnownedSlot {
    pub slot: SlotId,
    pub content: SlotContent,
    pub customer: Option<CustomerId>,
    /// Who lost the slot. Null if no event names one.
    pub last_provider: Option<ProviderId>,
    /// The first period without that provider.
    pub since_period: Option<Period>,
    pub reason: Option<SlotChangeReason>,
    pub offer: Option<Offer>,
}

/// A provider and the first 4 bytes of a commitment, as a big-endian number. `GET /v1/slot-matches`
/// takes a list of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ContentQuery {
    pub provider: ProviderId,
    pub commitment_prefix: u32,
}

impl ContentQuery {
    pub fn new(provider: ProviderId, content: &SlotContent) -> Self {
        let [first, second, third, fourth, ..] = content.commitment.0;
        Self { provider, commitment_prefix: u32::from_be_bytes([first, second, third, fourth]) }
    }
}

/// `GET /v1/periods/{period}/groups`: the verdicts on consecutive slots of one period.
#[apply(wire_type)]
pub struct PeriodGroups {
    /// It closes the period.
    pub certified: CertifiedCheckpoint,
    /// Consecutive ones, from the requested cursor.
    pub groups: Vec<SlotGroup>,
}

/// The subtrees of 16 leaves with one index in the missing tree and in the detail tree. The last group
/// of a period can also have chunks of challenges.
#[apply(wire_type)]
pub struct SlotGroup {
    pub index: u32,
    pub chunks: Vec<VerdictChunk>,
    /// The siblings from the subtree's root upwards, including any that pad a short subtree.
    pub path: Vec<Digest>,
    pub detail_chunks: Vec<DetailChunk>,
    pub detail_path: Vec<Digest>,
    /// The state of each slot, if the request asked for them.
    pub states: Vec<SlotState>,
}

impl SlotGroup {
    pub fn count_groups(checkpoint: &Checkpoint) -> u32 {
        checkpoint.count_slot_chunks().div_ceil(CHUNKS_PER_GROUP as u64) as u32
    }

    pub fn get_first_slot(&self) -> SlotId {
        SlotId(self.index * (CHUNKS_PER_GROUP * SLOTS_PER_CHUNK) as u32)
    }

    /// Checks that it has all chunks of slots with its index in `checkpoint`, which the caller must
    /// authenticate, and all their states or none.
    pub fn verify_contents(&self, checkpoint: &Checkpoint) -> Result<(), VerificationError> {
        let is_valid =
            self.index < Self::count_groups(checkpoint) && self.matches_roots(checkpoint);
        is_valid.then_some(()).ok_or(VerificationError::InvalidMerklePath(checkpoint.index))
    }

    fn matches_roots(&self, checkpoint: &Checkpoint) -> bool {
        let first_chunk = self.index as usize * CHUNKS_PER_GROUP;
        let slot_chunk_count =
            CHUNKS_PER_GROUP.min(checkpoint.count_slot_chunks() as usize - first_chunk);
        let compute_tree_root = |leaves: Vec<Digest>, path| {
            let is_complete = (slot_chunk_count..=CHUNKS_PER_GROUP).contains(&leaves.len());
            let index = first_chunk / leaves.len().next_power_of_two();
            compute_root(MerkleTree::new(leaves).root(), index, path).filter(|_| is_complete)
        };
        let states_roots =
            self.states.chunks(SLOTS_PER_CHUNK).map(|states| build_state_tree(states).root());
        compute_tree_root(self.chunks.iter().map(hash_leaf).collect(), &self.path)
            == Some(checkpoint.missing_root)
            && compute_tree_root(
                self.detail_chunks.iter().map(hash_leaf).collect(),
                &self.detail_path,
            )
            .is_some_and(|root| Some(root) == checkpoint.get_details_root())
            && (self.states.is_empty()
                || (self.detail_chunks[..slot_chunk_count]
                    .iter()
                    .map(DetailChunk::get_states_root))
                .eq(states_roots.map(Some)))
    }

    /// Iterates over the slots whose proof is missing.
    pub fn iter_missing_slots(&self) -> impl Iterator<Item = SlotId> {
        self.chunks.iter().flat_map(|chunk| match chunk {
            VerdictChunk::Slots(slots) => slots.iter().copied(),
            VerdictChunk::Challenges(_) => [].iter().copied(),
        })
    }

    /// Iterates over the slots that are neither proved nor missing.
    pub fn iter_unowed_slots(&self) -> impl Iterator<Item = SlotId> {
        let starts = (self.get_first_slot().to_usize()..).step_by(SLOTS_PER_CHUNK);
        let bitmaps = self.detail_chunks.iter().map_while(DetailChunk::get_unowed_slots);
        bitmaps.zip(starts).flat_map(|(bitmap, start)| {
            bitmap.iter_ones().map(move |offset| SlotId((start + offset) as u32))
        })
    }
}

/// `GET /v1/periods/{period}/evidence`: the verdicts on chosen slots of one period.
#[apply(wire_type)]
pub struct PeriodEvidence {
    /// It closes the period.
    pub certified: CertifiedCheckpoint,
    /// In ascending order. The slots that did not exist in the period are in none.
    pub chunks: Vec<ChunkEvidence>,
}

/// What the `VerdictProof`s of some slots of one chunk share, and the state of each.
#[apply(wire_type)]
pub struct ChunkEvidence {
    /// In ascending order.
    pub slots: Vec<SlotId>,
    pub chunk: VerdictChunk,
    pub path: Vec<Digest>,
    /// Null in protocol version 1. It has no `slot_state`.
    pub details: Option<DetailProof>,
    /// One for each of `slots`, or none if the period or the validator lacks them.
    pub states: Vec<SlotStateProof>,
}

/// What a certificate shows about one slot in one period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotVerdict {
    pub slot: SlotId,
    pub verdict: Verdict,
    pub state: Option<SlotState>,
}

impl PeriodEvidence {
    /// Checks the chunks against `certified`, which the caller must authenticate. Returns the period,
    /// and the verdicts in ascending order of slot.
    pub fn verify_contents(&self) -> Result<(Period, Vec<SlotVerdict>), VerificationError> {
        let checkpoint = &self.certified.checkpoint;
        let report_mismatch = || VerificationError::InvalidMerklePath(checkpoint.index);
        let period = checkpoint.closed_period.ok_or_else(report_mismatch)?.period;
        let mut verdicts = Vec::<SlotVerdict>::new();
        for ChunkEvidence { slots, chunk, path, details, states } in &self.chunks {
            let get_obligation = |slot| Obligation::Proof { slot, period };
            let proof = VerdictProof {
                obligation: get_obligation(*slots.first().ok_or_else(report_mismatch)?),
                certified: self.certified.clone(),
                chunk: chunk.clone(),
                path: path.clone(),
                details: details.clone(),
            };
            proof.verify_path()?;
            let states_root = details.as_ref().and_then(|details| details.chunk.get_states_root());
            for (index, &slot) in slots.iter().enumerate() {
                let state = states.get(index);
                let is_valid = verdicts.last().is_none_or(|previous| previous.slot < slot)
                    && checkpoint.find_chunk_index(get_obligation(slot))
                        == checkpoint.find_chunk_index(proof.obligation)
                    && [0, slots.len()].contains(&states.len())
                    && state.is_none_or(|state| {
                        states_root.is_some_and(|root| state.matches_root(root, slot))
                    });
                is_valid.then_some(()).ok_or_else(report_mismatch)?;
                let verdict = proof.get_verdict(get_obligation(slot));
                verdicts.push(SlotVerdict { slot, verdict, state: state.map(|proof| proof.state) });
            }
        }
        Ok((period, verdicts))
    }
}
