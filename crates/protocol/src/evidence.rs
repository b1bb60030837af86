//! The proof schemes: how evidence for an obligation is built and checked.

use std::io::{self, Read, Seek};

use macro_rules_attribute::apply;

use crate::{Digest, Obligation, Parameters, ProofScheme, SlotContent, SlotId, encode};

/// The size of a BLAKE3 chunk, which is the unit that `merkle` evidence samples.
pub const CHUNK_BYTES: u64 = 1024;
/// Differs from the first byte of every encoded [`Obligation`].
const SHARED_OPENING_TAG: u8 = 2;

/// One chunk with its path to the BLAKE3 root, in the Bao slice format.
#[apply(wire_type)]
#[schema(value_type = String)]
pub struct ChunkOpening(#[serde(with = "hex::serde::no_prefix")] pub Vec<u8>);

/// The content of a proof or of a response.
#[apply(wire_type)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Token(Digest),
    Merkle(Vec<ChunkOpening>),
}

/// Everything that determines the valid evidence. It is fixed when the obligation is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statement {
    pub obligation: Obligation,
    /// The seed of the period or of the challenge.
    pub seed: Digest,
    pub content: SlotContent,
    /// The slot's scheme, from [`crate::Epoch::get_slot_scheme`].
    pub scheme: ProofScheme,
    /// The slot of a shared opening. The evidence then depends on it instead of on the challenge's
    /// identifier, which a validator can vary.
    pub shared_slot: Option<SlotId>,
}

impl Statement {
    /// Returns the statement of a proof. [`crate::OpenChallenge::to_statement`] gives a response's.
    pub fn new(
        obligation: Obligation,
        seed: Digest,
        content: SlotContent,
        scheme: ProofScheme,
    ) -> Self {
        Self { obligation, seed, content, scheme, shared_slot: None }
    }

    /// Returns BLAKE3, keyed by the seed, of the obligation or shared slot and the commitment.
    pub fn compute_token(&self) -> Digest {
        let message = match self.shared_slot {
            Some(slot) => encode(&(SHARED_OPENING_TAG, slot, self.content.commitment)),
            None => encode(&(self.obligation, self.content.commitment)),
        };
        blake3::keyed_hash(&self.seed.0, &message).into()
    }

    /// Builds `merkle` evidence from the slot's `file` and its Bao `outboard` tree.
    pub fn open_chunks(
        &self,
        parameters: &Parameters,
        mut file: impl Read + Seek,
        mut outboard: impl Read + Seek,
    ) -> io::Result<Evidence> {
        let openings = self.iter_sample_offsets(parameters).map(|offset| {
            file.rewind()?;
            outboard.rewind()?;
            let mut slice = Vec::new();
            bao::encode::SliceExtractor::new_outboard(
                &mut file,
                &mut outboard,
                offset,
                CHUNK_BYTES,
            )
            .read_to_end(&mut slice)?;
            Ok(ChunkOpening(slice))
        });
        openings.collect::<io::Result<_>>().map(Evidence::Merkle)
    }

    #[must_use]
    pub fn verify_evidence(&self, parameters: &Parameters, evidence: &Evidence) -> bool {
        match (self.scheme, evidence) {
            (ProofScheme::Token, Evidence::Token(token)) => *token == self.compute_token(),
            (ProofScheme::Merkle, Evidence::Merkle(openings)) => {
                openings.len() == parameters.merkle_sample_count as usize
                    && self
                        .iter_sample_offsets(parameters)
                        .zip(openings)
                        .all(|(offset, opening)| self.verify_opening(offset, opening))
            }
            _ => false,
        }
    }

    /// Returns the offsets of the chunks that `merkle` evidence opens.
    pub fn iter_sample_offsets(
        &self,
        parameters: &Parameters,
    ) -> impl Iterator<Item = u64> + use<> {
        let chunk_count = self.content.size_bytes.div_ceil(CHUNK_BYTES).max(1);
        let mut stream = blake3::Hasher::new_keyed(&self.compute_token().0).finalize_xof();
        (0..parameters.merkle_sample_count).map(move |_| {
            let mut word = [0; 8];
            stream.fill(&mut word);
            u64::from_le_bytes(word) % chunk_count * CHUNK_BYTES
        })
    }

    fn verify_opening(&self, offset: u64, opening: &ChunkOpening) -> bool {
        // Bao authenticates its length header only in a slice that includes the last chunk.
        let mut unread = opening.0.as_slice();
        if !unread.starts_with(&self.content.size_bytes.to_le_bytes()) {
            return false;
        }
        let root = self.content.commitment.0.into();
        let mut decoder = bao::decode::SliceDecoder::new(&mut unread, &root, offset, CHUNK_BYTES);
        io::copy(&mut decoder, &mut io::sink()).is_ok() && unread.is_empty()
    }
}
