//! The proof schemes: how evidence for an obligation is built and checked.

use std::io::{self, Read, Seek};

use macro_rules_attribute::apply;

use crate::compact::{
    self, CommitmentKind, ExtentProof, IndexHeader, KeySigner, OpeningVerifier, SAMPLES_PER_TUPLE,
    TUPLE_FILE_BYTES, TupleLayout, add_tuple_tree, index_file,
};
use crate::{
    Digest, LATEST_PROTOCOL_VERSION, Obligation, Parameters, ProofScheme, ProtocolConfig,
    ProtocolVersion, SlotContent, SlotId, encode,
};

/// The size of a BLAKE3 chunk, which is the unit that `merkle` evidence samples.
pub const CHUNK_BYTES: u64 = 1024;
/// Differs from the first byte of every encoded [`Obligation`].
const SHARED_OPENING_TAG: u8 = 2;

/// One chunk with its path to the BLAKE3 root, in the Bao slice format.
#[apply(wire_type)]
#[schema(value_type = String)]
pub struct ChunkOpening(#[serde(with = "hex::serde::no_prefix")] pub Vec<u8>);

/// The `compact` openings of all samples, concatenated, and the key proof of a keyed commitment.
#[apply(wire_type)]
#[schema(value_type = String)]
pub struct LeafOpenings(#[serde(with = "hex::serde::no_prefix")] pub Vec<u8>);

/// The content of a proof or of a response. `extent` answers exactly the extent challenges.
#[apply(wire_type)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Token(Digest),
    Merkle(Vec<ChunkOpening>),
    Compact(LeafOpenings),
    Extent(ExtentProof),
}

impl Evidence {
    pub fn get_scheme(&self) -> ProofScheme {
        match self {
            Self::Token(_) => ProofScheme::Token,
            Self::Merkle(_) => ProofScheme::Merkle,
            Self::Compact(_) | Self::Extent(_) => ProofScheme::Compact,
        }
    }
}

impl ProofScheme {
    /// Returns the commitment and the size of `file`. `compact` gives the default [`CommitmentKind`].
    pub fn compute_content(self, file: impl Read + Seek) -> io::Result<SlotContent> {
        Ok(self.compute_content_and_header(CommitmentKind::default(), file)?.0)
    }

    /// Under `compact`, gives the commitment of `kind`, and also returns the header, which has the mask
    /// key and the earlier kinds. That reads `file` twice, and 21 more times for a tuple tree.
    pub fn compute_content_and_header(
        self,
        kind: CommitmentKind,
        mut file: impl Read + Seek,
    ) -> io::Result<(SlotContent, Option<IndexHeader>)> {
        file.rewind()?;
        if self == Self::Compact {
            let size_bytes = file.seek(io::SeekFrom::End(0))?;
            file.rewind()?;
            let header = if kind == CommitmentKind::Tuple && TUPLE_FILE_BYTES.contains(&size_bytes)
            {
                let mut index = io::Cursor::new(Vec::new());
                index_file(&mut file, &mut index)?;
                let extended = add_tuple_tree(file, index.get_ref())?;
                IndexHeader::read(&extended.unwrap_or(index.into_inner())[..])?
            } else {
                index_file(file, io::empty())?.1
            };
            return Ok((header.compute_newest_content(), Some(header)));
        }
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(file)?;
        Ok((SlotContent { commitment: hasher.finalize().into(), size_bytes: hasher.count() }, None))
    }
}

/// Returns whether each evidence is valid for its statement under `config`. The `compact` evidence
/// of all `claims` is verified together, which is several times faster than one claim at a time.
pub fn verify_evidence_batch<'a>(
    config: &ProtocolConfig,
    claims: impl IntoIterator<Item = (Statement, &'a Evidence)>,
) -> Vec<bool> {
    open_claims(config, claims).into_results()
}

/// Is [`verify_evidence_batch`], but leaves the signatures of key proofs to the caller.
pub fn open_claims<'a>(
    config: &ProtocolConfig,
    claims: impl IntoIterator<Item = (Statement, &'a Evidence)>,
) -> compact::OpenedClaims {
    verify_claims(&config.parameters, config.version, claims)
}

fn verify_claims<'a>(
    parameters: &Parameters,
    version: ProtocolVersion,
    claims: impl IntoIterator<Item = (Statement, &'a Evidence)>,
) -> compact::OpenedClaims {
    let mut verifier = OpeningVerifier::default();
    for (statement, evidence) in claims {
        if let Some(extent_index) = statement.extent_index {
            verifier.push_result(matches!(
                evidence,
                Evidence::Extent(proof) if proof.verify(statement.content, extent_index).is_some()
            ));
            continue;
        }
        match (statement.scheme, evidence) {
            (ProofScheme::Compact, Evidence::Compact(openings)) => {
                verifier.push_openings(&statement, parameters, version, &openings.0);
            }
            (ProofScheme::Token, Evidence::Token(token)) => {
                verifier.push_result(*token == statement.compute_token());
            }
            (ProofScheme::Merkle, Evidence::Merkle(openings)) => {
                verifier.push_result(statement.verify_chunks(parameters, openings));
            }
            _ => verifier.push_result(false),
        }
    }
    verifier.finish()
}

/// Everything that determines the valid evidence. It is fixed when the obligation is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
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
    /// The extent that answers an extent challenge, whatever the seed.
    pub extent_index: Option<u64>,
    /// A proof of tuples needs no leaf, and is built without one, as protocol version 5 requires.
    pub omits_tuple_leaf: bool,
}

impl Statement {
    /// Returns the statement of a proof. [`crate::OpenChallenge::to_statement`] gives a response's.
    pub fn new(
        obligation: Obligation,
        seed: Digest,
        content: SlotContent,
        scheme: ProofScheme,
    ) -> Self {
        Self {
            obligation,
            seed,
            content,
            scheme,
            shared_slot: None,
            extent_index: None,
            omits_tuple_leaf: false,
        }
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

    /// Returns the evidence with `openings` of the file that has `keys` and the commitment `unkeyed`.
    /// If the statement has another commitment, that is the keyed one, which needs a key proof.
    pub fn finish_openings(
        &self,
        keys: impl Into<KeySigner>,
        unkeyed: Digest,
        mut openings: Vec<u8>,
    ) -> Evidence {
        if self.content.commitment != unkeyed {
            openings.extend(encode(&keys.into().build_key_proof(unkeyed, self.compute_token())));
        }
        Evidence::Compact(LeafOpenings(openings))
    }

    /// Applies the rules of the latest protocol version. For another version, or for many
    /// statements, use [`verify_evidence_batch`].
    #[must_use]
    pub fn verify_evidence(&self, parameters: &Parameters, evidence: &Evidence) -> bool {
        verify_claims(parameters, LATEST_PROTOCOL_VERSION, [(*self, evidence)]).into_results()
            == [true]
    }

    /// Returns the offsets of the chunks that `merkle` evidence opens.
    pub fn iter_sample_offsets(
        &self,
        parameters: &Parameters,
    ) -> impl Iterator<Item = u64> + use<> {
        let chunk_count = self.content.size_bytes.div_ceil(CHUNK_BYTES).max(1);
        Self::iter_samples(self.compute_token(), parameters.merkle_sample_count, chunk_count)
            .map(|chunk_index| chunk_index * CHUNK_BYTES)
    }

    /// Returns the indexes of the leaves that `compact` evidence opens. There is none if
    /// `parameters` lack that scheme's sample counts, and then no evidence is valid.
    pub fn iter_sample_leaves(
        &self,
        parameters: &Parameters,
    ) -> impl ExactSizeIterator<Item = u64> + use<> {
        self.draw_leaves(parameters, self.compute_token())
    }

    /// Returns the indexes of the tuples that the proof of a tuple commitment opens.
    pub fn iter_sample_tuples(
        &self,
        parameters: &Parameters,
        layout: &TupleLayout,
    ) -> impl ExactSizeIterator<Item = u64> + use<> {
        let tuple_count = self.count_samples(parameters).div_ceil(SAMPLES_PER_TUPLE);
        Self::iter_samples(self.compute_token(), tuple_count, layout.count_nodes(0))
    }

    /// Returns the index of the leaf that follows those tuples. It is the sample after theirs.
    pub fn draw_tuple_leaf(&self, parameters: &Parameters) -> u64 {
        let tuple_count = self.count_samples(parameters).div_ceil(SAMPLES_PER_TUPLE);
        let leaf_count = compact::count_nodes(self.content.size_bytes, 0);
        let samples = Self::iter_samples(self.compute_token(), tuple_count + 1, leaf_count);
        samples.last().expect("there is at least one sample")
    }

    /// Returns the number of leaves that `compact` evidence opens, unless it opens tuples.
    pub(crate) fn count_samples(&self, parameters: &Parameters) -> u32 {
        let sample_count = match self.obligation {
            Obligation::Proof { .. } => parameters.proof_sample_count,
            Obligation::Response { .. } => parameters.response_sample_count,
        };
        sample_count.unwrap_or(0)
    }

    pub(crate) fn draw_leaves(
        &self,
        parameters: &Parameters,
        token: Digest,
    ) -> impl ExactSizeIterator<Item = u64> + use<> {
        let leaf_count = compact::count_nodes(self.content.size_bytes, 0);
        Self::iter_samples(token, self.count_samples(parameters), leaf_count)
    }

    /// Draws `sample_count` indexes below `unit_count`, with replacement.
    fn iter_samples(
        token: Digest,
        sample_count: u32,
        unit_count: u64,
    ) -> impl ExactSizeIterator<Item = u64> + use<> {
        let mut stream = blake3::Hasher::new_keyed(&token.0).finalize_xof();
        let mut words = [[0; 8]; 8];
        (0..sample_count as usize).map(move |sample_index| {
            // One compression yields 8 words.
            if sample_index.is_multiple_of(words.len()) {
                stream.fill(words.as_flattened_mut());
            }
            u64::from_le_bytes(words[sample_index % words.len()]) % unit_count
        })
    }

    fn verify_chunks(&self, parameters: &Parameters, openings: &[ChunkOpening]) -> bool {
        openings.len() == parameters.merkle_sample_count as usize
            && self
                .iter_sample_offsets(parameters)
                .zip(openings)
                .all(|(offset, opening)| self.verify_opening(offset, opening))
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
