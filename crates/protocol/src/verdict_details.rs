//! What a checkpoint certifies about the obligations that are not missing.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::merkle::{MerkleTree, compute_root, hash_leaf};
use crate::{
    Bitmap, ChallengeId, Checkpoint, Digest, Obligation, ProviderId, SlotId, SlotStateProof,
    VERDICT_CHUNK_SPAN, Verdict,
};

/// A leaf of the detail tree. It covers the identifiers of the `VerdictChunk` with the same index.
#[apply(json_type)]
#[serde(rename_all = "snake_case")]
pub enum DetailChunk {
    /// One bit per slot, set if nobody owed its proof. Trailing zero bytes are omitted.
    UnowedSlots(Bitmap),
    /// The digest of the list that has the slot of each challenge.
    ChallengedSlots(Digest),
    /// Replaces `unowed_slots` from protocol version 3.
    Slots {
        unowed_slots: Bitmap,
        /// Who owed each missing proof, in the order of the `VerdictChunk`.
        missing_providers: Vec<ProviderId>,
        /// The Merkle root of the slots' states in the period, from protocol version 5.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        states_root: Option<Digest>,
    },
    /// Replaces `challenged_slots` if one of the challenges is an extent challenge.
    ChallengedExtents {
        slots_digest: Digest,
        /// In ascending order of `challenge`.
        extents: Vec<ChallengedExtent>,
    },
}

/// What an extent challenge has demanded.
#[apply(wire_type)]
#[derive(Copy)]
pub struct ChallengedExtent {
    pub challenge: ChallengeId,
    pub slot: SlotId,
    pub extent_index: u64,
}

/// `slots` has the tag 2 without `states_root`, and 3 with it.
impl BorshSerialize for DetailChunk {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::UnowedSlots(unowed_slots) => (0_u8, unowed_slots).serialize(writer),
            Self::ChallengedSlots(digest) => (1_u8, digest).serialize(writer),
            Self::Slots { unowed_slots, missing_providers, states_root } => {
                let tag = 2 + u8::from(states_root.is_some());
                (tag, unowed_slots, missing_providers).serialize(writer)?;
                states_root.iter().try_for_each(|root| root.serialize(writer))
            }
            Self::ChallengedExtents { slots_digest, extents } => {
                (4_u8, slots_digest, extents).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for DetailChunk {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            0 => Bitmap::deserialize_reader(reader).map(Self::UnowedSlots),
            1 => Digest::deserialize_reader(reader).map(Self::ChallengedSlots),
            tag @ (2 | 3) => Ok(Self::Slots {
                unowed_slots: Bitmap::deserialize_reader(reader)?,
                missing_providers: Vec::deserialize_reader(reader)?,
                states_root: (tag == 3).then(|| Digest::deserialize_reader(reader)).transpose()?,
            }),
            4 => BorshDeserialize::deserialize_reader(reader)
                .map(|(slots_digest, extents)| Self::ChallengedExtents { slots_digest, extents }),
            _ => Err(io::Error::other("the tag of a detail chunk exceeds 4")),
        }
    }
}

fn hash_challenged_slots(slots: &[SlotId]) -> Digest {
    Digest::hash_value("proofledger/v2/challenged-slots", slots)
}

impl DetailChunk {
    /// Returns the bit of each slot that nobody owed, if the chunk is one of slots.
    pub fn get_unowed_slots(&self) -> Option<&Bitmap> {
        match self {
            Self::UnowedSlots(unowed_slots) | Self::Slots { unowed_slots, .. } => {
                Some(unowed_slots)
            }
            Self::ChallengedSlots(_) | Self::ChallengedExtents { .. } => None,
        }
    }

    pub fn get_states_root(&self) -> Option<Digest> {
        match *self {
            Self::Slots { states_root, .. } => states_root,
            _ => None,
        }
    }

    fn get_slots_digest(&self) -> Option<Digest> {
        match *self {
            Self::ChallengedSlots(slots_digest) | Self::ChallengedExtents { slots_digest, .. } => {
                Some(slots_digest)
            }
            _ => None,
        }
    }

    /// Returns the extent challenges among those that the chunk covers.
    pub fn get_extents(&self) -> &[ChallengedExtent] {
        match self {
            Self::ChallengedExtents { extents, .. } => extents,
            _ => &[],
        }
    }

    /// Returns the verdict on `obligation`, which the chunk covers and which is not missing.
    pub fn get_verdict(&self, obligation: Obligation) -> Verdict {
        let Obligation::Proof { slot, .. } = obligation else { return Verdict::Answered };
        let offset = slot.to_usize() % VERDICT_CHUNK_SPAN as usize;
        match self {
            Self::UnowedSlots(unowed_slots) | Self::Slots { unowed_slots, .. }
                if !unowed_slots.contains(offset) =>
            {
                Verdict::Proved
            }
            _ => Verdict::NotOwed,
        }
    }
}

/// The details of one checkpoint. They are empty in protocol version 1.
#[apply(wire_type)]
#[derive(Default)]
pub struct VerdictDetails {
    pub chunks: Vec<DetailChunk>,
    /// The slot of each closed challenge, or nothing once the validator has discarded them.
    pub challenged_slots: Vec<SlotId>,
}

impl VerdictDetails {
    /// `unowed_slots` has one bit for each slot of the closed period, if any.
    pub fn new(unowed_slots: &Bitmap, challenged_slots: Vec<SlotId>) -> Self {
        let span = VERDICT_CHUNK_SPAN as usize;
        let slot_chunks = unowed_slots.0.chunks(span / 8).map(|bytes| {
            let length = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            DetailChunk::UnowedSlots(Bitmap(bytes[..length].to_vec()))
        });
        let challenge_chunks = challenged_slots
            .chunks(span)
            .map(hash_challenged_slots)
            .map(DetailChunk::ChallengedSlots);
        Self { chunks: slot_chunks.chain(challenge_chunks).collect(), challenged_slots }
    }

    /// Names the provider of each missing proof. `misses` are in ascending order of slot.
    pub fn add_missing_providers(&mut self, misses: impl Iterator<Item = (SlotId, ProviderId)>) {
        let mut misses = misses.peekable();
        for (chunk, chunk_index) in self.chunks.iter_mut().zip(0..) {
            let DetailChunk::UnowedSlots(unowed_slots) = chunk else { break };
            let is_covered =
                |(slot, _): &(SlotId, _)| u64::from(slot.0) / VERDICT_CHUNK_SPAN == chunk_index;
            let covered = std::iter::from_fn(|| misses.next_if(is_covered));
            let missing_providers = covered.map(|(_, provider)| provider).collect();
            *chunk = DetailChunk::Slots {
                unowed_slots: std::mem::take(unowed_slots),
                missing_providers,
                states_root: None,
            };
        }
    }

    /// Names an extent of a challenge that `checkpoint` closes. Calls must be in order of challenge.
    pub fn add_extent(&mut self, checkpoint: &Checkpoint, extent: ChallengedExtent) {
        let index =
            checkpoint.find_chunk_index(Obligation::Response { challenge: extent.challenge });
        match &mut self.chunks[index.expect("the checkpoint closes the challenge")] {
            DetailChunk::ChallengedExtents { extents, .. } => extents.push(extent),
            chunk => {
                let slots_digest = chunk.get_slots_digest().expect("it is a chunk of challenges");
                *chunk = DetailChunk::ChallengedExtents { slots_digest, extents: vec![extent] };
            }
        }
    }

    /// Gives each chunk of slots, which has its missing providers, the next of `roots`.
    pub fn add_states_roots(&mut self, roots: impl IntoIterator<Item = Digest>) {
        for (chunk, root) in self.chunks.iter_mut().zip(roots) {
            if let DetailChunk::Slots { states_root, .. } = chunk {
                *states_root = Some(root);
            }
        }
    }

    /// Returns an upper bound on the encoded length of the details of `checkpoint`.
    pub fn compute_max_bytes(checkpoint: &Checkpoint) -> u64 {
        const LIST_LENGTH_BYTES: u64 = 4;
        /// The network's limit on unclosed extent challenges, with both reserves.
        const MAX_EXTENT_COUNT: u64 = 24 * crate::MAX_PROVIDER_EXTENT_LIMIT as u64;
        const MAX_CHUNK_BYTES: u64 = 1 + 2 * LIST_LENGTH_BYTES + VERDICT_CHUNK_SPAN / 8 + 32;
        let challenge_count =
            checkpoint.closed_challenge_end.0 - checkpoint.closed_challenge_start.0;
        let chunk_count =
            checkpoint.count_slot_chunks() + challenge_count.div_ceil(VERDICT_CHUNK_SPAN);
        2 * LIST_LENGTH_BYTES
            + chunk_count * MAX_CHUNK_BYTES
            + challenge_count * size_of::<SlotId>() as u64
            + challenge_count.min(MAX_EXTENT_COUNT) * size_of::<ChallengedExtent>() as u64
            + u64::from(checkpoint.missing_proof_count) * size_of::<ProviderId>() as u64
    }

    /// Builds the tree whose root is `CheckpointExtension::details_root`.
    pub fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(self.chunks.iter().map(hash_leaf).collect())
    }

    pub(crate) fn matches_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        let Some(root) = checkpoint.get_details_root() else { return *self == Self::default() };
        let challenge_chunks = self.chunks.iter().skip(checkpoint.count_slot_chunks() as usize);
        let lists = self.challenged_slots.chunks(VERDICT_CHUNK_SPAN as usize);
        self.build_tree().root() == root
            && (self.challenged_slots.is_empty()
                || lists
                    .map(hash_challenged_slots)
                    .map(Some)
                    .eq(challenge_chunks.map(DetailChunk::get_slots_digest)))
    }
}

/// The part of a `VerdictProof` that tells why its obligation is not missing.
#[apply(json_type)]
pub struct DetailProof {
    pub chunk: DetailChunk,
    pub path: Vec<Digest>,
    /// The list behind a `challenged_slots` chunk, or nothing once the validator has discarded it.
    pub challenged_slots: Vec<SlotId>,
    /// The slot's leaf under the `states_root` of `chunk`. The encoding has the option only if that
    /// root exists. A validator omits it while its history lacks the events since the period.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slot_state: Option<SlotStateProof>,
}

impl BorshSerialize for DetailProof {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { chunk, path, challenged_slots, slot_state } = self;
        (chunk, path, challenged_slots).serialize(writer)?;
        chunk.get_states_root().map_or(Ok(()), |_| slot_state.serialize(writer))
    }
}

impl BorshDeserialize for DetailProof {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (chunk, path, challenged_slots) = BorshDeserialize::deserialize_reader(reader)?;
        let mut proof = Self { chunk, path, challenged_slots, slot_state: None };
        if proof.chunk.get_states_root().is_some() {
            proof.slot_state = Option::deserialize_reader(reader)?;
        }
        Ok(proof)
    }
}

impl DetailProof {
    /// Chunk `chunk_index` decides `obligation`.
    pub(crate) fn matches_root(
        &self,
        root: Digest,
        chunk_index: usize,
        obligation: Obligation,
    ) -> bool {
        let is_valid_state =
            |proof: &SlotStateProof| match (obligation, self.chunk.get_states_root()) {
                (Obligation::Proof { slot, .. }, Some(root)) => proof.matches_root(root, slot),
                _ => false,
            };
        compute_root(hash_leaf(&self.chunk), chunk_index, &self.path) == Some(root)
            && (self.challenged_slots.is_empty()
                || Some(hash_challenged_slots(&self.challenged_slots))
                    == self.chunk.get_slots_digest())
            && self.slot_state.as_ref().is_none_or(is_valid_state)
    }
}

impl Checkpoint {
    pub fn get_details_root(&self) -> Option<Digest> {
        self.extension.as_ref()?.details_root
    }
}
