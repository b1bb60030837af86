//! Missing sets, and the proof of a single verdict.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::merkle::{MerkleTree, compute_root, hash_leaf};
use crate::{
    CertifiedCheckpoint, Chain, ChallengedExtent, Checkpoint, CheckpointLogs, DetailChunk,
    DetailProof, Digest, Event, MissedChallenge, Obligation, ProviderId, Slash, SlotId, SlotState,
    VerdictDetails, VerificationError,
};

/// The number of consecutive slot or challenge identifiers that one verdict chunk decides.
pub const VERDICT_CHUNK_SPAN: u64 = 1024;

/// The obligations that closed unfulfilled at one checkpoint, in ascending order.
#[apply(wire_type)]
#[derive(Default)]
pub struct MissingSet {
    pub slots: Vec<SlotId>,
    pub challenges: Vec<MissedChallenge>,
}

/// A leaf of the missing tree: all misses among [`VERDICT_CHUNK_SPAN`] identifiers. The chunks
/// of the closed period come first, then those of the closed challenges.
#[apply(wire_type)]
#[serde(rename_all = "snake_case")]
pub enum VerdictChunk {
    Slots(Vec<SlotId>),
    Challenges(Vec<MissedChallenge>),
}

impl VerdictChunk {
    /// Returns whether the chunk lists `obligation`, which it must decide, as missing.
    pub fn contains(&self, obligation: Obligation) -> bool {
        match (self, obligation) {
            (Self::Slots(slots), Obligation::Proof { slot, .. }) => slots.contains(&slot),
            (Self::Challenges(misses), Obligation::Response { challenge }) => {
                misses.iter().any(|miss| miss.challenge == challenge)
            }
            _ => false,
        }
    }
}

impl Checkpoint {
    /// Returns the number of chunks of the closed period, which precede those of challenges.
    pub fn count_slot_chunks(&self) -> u64 {
        let slot_count = self.closed_period.map_or(0, |closed| closed.slot_count);
        u64::from(slot_count).div_ceil(VERDICT_CHUNK_SPAN)
    }

    /// Returns the index of the chunk that decides `obligation`, if it closes at this checkpoint.
    pub fn find_chunk_index(&self, obligation: Obligation) -> Option<usize> {
        let index = match obligation {
            Obligation::Proof { slot, period } => self
                .closed_period
                .filter(|closed| closed.period == period && slot.0 < closed.slot_count)
                .map(|_| u64::from(slot.0) / VERDICT_CHUNK_SPAN),
            Obligation::Response { challenge } => {
                let start = self.closed_challenge_start;
                (start..self.closed_challenge_end).contains(&challenge).then(|| {
                    self.count_slot_chunks() + (challenge.0 - start.0) / VERDICT_CHUNK_SPAN
                })
            }
        };
        index.map(|index| index as usize)
    }
}

impl MissingSet {
    /// Iterates over the leaves of the missing tree for the ranges that `checkpoint` closes.
    pub fn iter_chunks(&self, checkpoint: &Checkpoint) -> impl Iterator<Item = VerdictChunk> {
        let start = checkpoint.closed_challenge_start.0;
        let challenge_count = checkpoint.closed_challenge_end.0.saturating_sub(start);
        let slot_chunks = (0..checkpoint.count_slot_chunks())
            .map(|index| VerdictChunk::Slots(copy_chunk(&self.slots, index, |slot| slot.0.into())));
        let challenge_chunks =
            (0..challenge_count.div_ceil(VERDICT_CHUNK_SPAN)).map(move |index| {
                let get_offset = |miss: &MissedChallenge| miss.challenge.0.wrapping_sub(start);
                VerdictChunk::Challenges(copy_chunk(&self.challenges, index, get_offset))
            });
        slot_chunks.chain(challenge_chunks)
    }

    /// Builds the tree whose root is `Checkpoint::missing_root`.
    pub fn build_tree(&self, checkpoint: &Checkpoint) -> MerkleTree {
        MerkleTree::new(self.iter_chunks(checkpoint).map(|chunk| hash_leaf(&chunk)).collect())
    }
}

fn copy_chunk<T: Clone>(sorted: &[T], index: u64, get_offset: impl Fn(&T) -> u64) -> Vec<T> {
    let get_index = |item: &T| get_offset(item) / VERDICT_CHUNK_SPAN;
    let start = sorted.partition_point(|item| get_index(item) < index);
    sorted[start..].iter().take_while(|item| get_index(item) == index).cloned().collect()
}

/// The permanent history of one checkpoint. It is identical at every honest validator, except that
/// `details.challenged_slots` expires.
#[apply(json_type)]
#[derive(Default)]
pub struct CheckpointRecord {
    pub checkpoint: Checkpoint,
    pub missing: MissingSet,
    pub details: VerdictDetails,
    /// The slashes since the previous checkpoint. They punish misses of earlier checkpoints.
    pub slashes: Vec<Slash>,
    /// The events since the previous checkpoint. The encoding has them if the checkpoint has `logs`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<Event>,
}

impl BorshSerialize for CheckpointRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { checkpoint, missing, details, slashes, events } = self;
        (checkpoint, missing, details, slashes).serialize(writer)?;
        checkpoint.get_logs().map_or(Ok(()), |_| events.serialize(writer))
    }
}

impl BorshDeserialize for CheckpointRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (checkpoint, missing, details, slashes) = BorshDeserialize::deserialize_reader(reader)?;
        let mut record = Self { checkpoint, missing, details, slashes, events: Vec::new() };
        if record.checkpoint.get_logs().is_some() {
            record.events = Vec::deserialize_reader(reader)?;
        }
        Ok(record)
    }
}

impl CheckpointRecord {
    /// Checks the other fields against `checkpoint`, which the caller has authenticated.
    pub fn verify_contents(&self) -> Result<(), VerificationError> {
        self.verify_misses_and_slashes()?;
        let is_consistent = self.details.matches_checkpoint(&self.checkpoint)
            && self.checkpoint.get_logs().map_or(self.events.is_empty(), |logs| {
                *logs == CheckpointLogs::new(&self.events, logs.event_count, logs.earlier)
            });
        is_consistent.then_some(()).ok_or(VerificationError::RecordMismatch(self.checkpoint.index))
    }

    /// Like [`Self::verify_contents`], but ignores `details` and `events`.
    pub fn verify_misses_and_slashes(&self) -> Result<(), VerificationError> {
        let Self { checkpoint, missing, slashes, .. } = self;
        let is_consistent = missing.slots.len() == checkpoint.missing_proof_count as usize
            && missing.challenges.len() == checkpoint.missed_challenge_count as usize
            && missing.slots.is_sorted()
            && missing.challenges.is_sorted_by_key(|miss| miss.challenge)
            && missing.build_tree(checkpoint).root() == checkpoint.missing_root
            && checkpoint.hash_slashes(slashes) == checkpoint.slashes_digest;
        is_consistent.then_some(()).ok_or(VerificationError::RecordMismatch(checkpoint.index))
    }
}

/// The certified outcome of an obligation.
#[apply(wire_type)]
#[derive(Copy)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Missing,
    /// The obligation was fulfilled, or was not owed. Protocol version 1 certifies no more.
    NotMissing,
    /// A valid proof was counted.
    Proved,
    /// A valid response was counted.
    Answered,
    /// Nobody owed the proof, and none was counted.
    NotOwed,
}

/// Shows the verdict on one obligation offline.
#[apply(json_type)]
pub struct VerdictProof {
    pub obligation: Obligation,
    pub certified: CertifiedCheckpoint,
    pub chunk: VerdictChunk,
    pub path: Vec<Digest>,
    /// Present exactly if the checkpoint has a `details_root`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<DetailProof>,
}

impl BorshSerialize for VerdictProof {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { obligation, certified, chunk, path, details } = self;
        (obligation, certified, chunk, path).serialize(writer)?;
        details.iter().try_for_each(|details| details.serialize(writer))
    }
}

impl BorshDeserialize for VerdictProof {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (obligation, certified, chunk, path) = BorshDeserialize::deserialize_reader(reader)?;
        let mut proof = Self { obligation, certified, chunk, path, details: None };
        if proof.certified.checkpoint.get_details_root().is_some() {
            proof.details = Some(DetailProof::deserialize_reader(reader)?);
        }
        Ok(proof)
    }
}

impl VerdictProof {
    pub fn verify(&self, chain: &Chain) -> Result<Verdict, VerificationError> {
        self.certified.verify(chain)?;
        self.verify_path()
    }

    /// Checks the chunks against `certified`, which the caller has authenticated.
    pub fn verify_path(&self) -> Result<Verdict, VerificationError> {
        let (checkpoint, obligation) = (&self.certified.checkpoint, self.obligation);
        let chunk_index = checkpoint
            .find_chunk_index(obligation)
            .ok_or(VerificationError::NotDecided { index: checkpoint.index, obligation })?;
        let root = compute_root(hash_leaf(&self.chunk), chunk_index, &self.path);
        let has_valid_details = match (checkpoint.get_details_root(), &self.details) {
            (Some(root), Some(details)) => details.matches_root(root, chunk_index, obligation),
            (root, details) => root.is_none() && details.is_none(),
        };
        if root != Some(checkpoint.missing_root) || !has_valid_details {
            return Err(VerificationError::InvalidMerklePath(checkpoint.index));
        }
        Ok(self.get_verdict(obligation))
    }

    /// Returns the verdict on any `obligation` that the chunks cover. It verifies nothing.
    pub fn get_verdict(&self, obligation: Obligation) -> Verdict {
        match &self.details {
            _ if self.chunk.contains(obligation) => Verdict::Missing,
            Some(details) => details.chunk.get_verdict(obligation),
            None => Verdict::NotMissing,
        }
    }

    pub fn find_missed_challenge(&self) -> Option<&MissedChallenge> {
        match (&self.chunk, self.obligation) {
            (VerdictChunk::Challenges(misses), Obligation::Response { challenge }) => {
                misses.iter().find(|miss| miss.challenge == challenge)
            }
            _ => None,
        }
    }

    /// Returns who owed `obligation`, which the chunks cover, if it is missing. A checkpoint before
    /// protocol version 3 shows that only for a response. It verifies nothing.
    pub fn find_missing_provider(&self, obligation: Obligation) -> Option<ProviderId> {
        match (&self.chunk, obligation) {
            (VerdictChunk::Slots(slots), Obligation::Proof { slot, .. }) => {
                let DetailChunk::Slots { missing_providers, .. } = &self.details.as_ref()?.chunk
                else {
                    return None;
                };
                missing_providers.get(slots.binary_search(&slot).ok()?).copied()
            }
            (VerdictChunk::Challenges(misses), Obligation::Response { challenge }) => {
                Some(misses.iter().find(|miss| miss.challenge == challenge)?.provider)
            }
            _ => None,
        }
    }

    /// Returns the state of the slot in the period of a proof, if the proof shows it. It verifies nothing.
    pub fn find_slot_state(&self) -> Option<SlotState> {
        Some(self.details.as_ref()?.slot_state.as_ref()?.state)
    }

    /// Returns whether the checkpoint certifies the slot's state, but the proof omits it.
    pub fn lacks_slot_state(&self) -> bool {
        self.details.as_ref().is_some_and(|details| {
            details.chunk.get_states_root().is_some() && details.slot_state.is_none()
        })
    }

    /// Returns what the challenge has demanded, if it is an extent challenge. It verifies nothing.
    pub fn find_challenged_extent(&self) -> Option<ChallengedExtent> {
        let Obligation::Response { challenge } = self.obligation else { return None };
        let extents = self.details.as_ref()?.chunk.get_extents();
        extents.iter().find(|extent| extent.challenge == challenge).copied()
    }

    /// Returns the slot of the challenge, if the proof shows it. It verifies nothing.
    pub fn find_challenged_slot(&self) -> Option<SlotId> {
        let Obligation::Response { challenge } = self.obligation else { return None };
        let extent_slot = self.find_challenged_extent().map(|extent| extent.slot);
        self.find_missed_challenge().map(|miss| miss.slot).or(extent_slot).or_else(|| {
            let offset =
                challenge.0.checked_sub(self.certified.checkpoint.closed_challenge_start.0)?;
            self.details
                .as_ref()?
                .challenged_slots
                .get((offset % VERDICT_CHUNK_SPAN) as usize)
                .copied()
        })
    }
}
