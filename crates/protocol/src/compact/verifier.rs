//! Verification of many openings together, level by level.

use std::cmp::Reverse;
use std::slice::ChunksExact;

use super::root_link::replace_root;
use super::{
    KEYED_COMMITMENT_VERSION, KeyProof, KeySignature, LANE_COUNT, LEAF_BYTES, NODE_KEY, Node,
    RootLink, SAMPLES_PER_TUPLE, Salt, TUPLE_COMMITMENT_VERSION, TUPLE_INPUT_BYTES,
    TUPLE_LEAF_VERSION, TUPLE_LEVEL, TupleLayout, build_block, compute_opening_bytes,
    truncate_digest, write_position,
};
use crate::merkle::hash_blocks;
use crate::{
    Digest, Evidence, Obligation, Parameters, ProtocolConfig, ProtocolVersion, SlotContent,
    Statement, decode,
};

/// What `compact` evidence consists of. Its length decides that.
enum Shape<'a> {
    /// A proof of a tuple commitment: the openings of its tuples, and that of a leaf with its link.
    Tuples(TupleLayout, &'a [u8], Option<(&'a [u8], RootLink)>),
    /// Openings of leaves, and what follows them.
    Leaves(&'a [u8], Suffix),
}

#[derive(Clone, Copy)]
enum Suffix {
    Empty,
    KeyProof(KeyProof),
    /// That of a response for a tuple commitment.
    TupleLink(RootLink),
}

impl<'a> Shape<'a> {
    /// Returns `None` if `evidence` has no length that `statement` allows in protocol `version`.
    fn parse(
        statement: &Statement,
        parameters: &Parameters,
        version: ProtocolVersion,
        evidence: &'a [u8],
    ) -> Option<Self> {
        let (size_bytes, sample_count) =
            (statement.content.size_bytes, statement.count_samples(parameters));
        (sample_count > 0).then_some(())?;
        let is_proof = matches!(statement.obligation, Obligation::Proof { .. });
        let layout = TupleLayout::new(size_bytes).filter(|_| version >= TUPLE_COMMITMENT_VERSION);
        let tuple_count = sample_count.div_ceil(SAMPLES_PER_TUPLE) as usize;
        if let Some(layout) = layout
            && is_proof
            && let Some((tuples, rest)) =
                evidence.split_at_checked(tuple_count * layout.compute_opening_bytes())
        {
            let (has_leaves, leaf_bytes) =
                (version >= TUPLE_LEAF_VERSION, compute_opening_bytes(size_bytes));
            if rest.is_empty() && (statement.omits_tuple_leaf || !has_leaves) {
                return Some(Self::Tuples(layout, tuples, None));
            }
            if has_leaves && rest.len() == leaf_bytes + RootLink::MAX_BYTES {
                let (leaf, link) = rest.split_at(leaf_bytes);
                return Some(Self::Tuples(
                    layout,
                    tuples,
                    Some((leaf, RootLink::from_bytes(link)?)),
                ));
            }
        }
        let (openings, suffix) =
            evidence.split_at_checked(sample_count as usize * compute_opening_bytes(size_bytes))?;
        let suffix = match suffix.len() {
            0 => Suffix::Empty,
            // A provider that could choose between leaves and tuples would fail only if both do.
            RootLink::MAX_BYTES if layout.is_some() && !is_proof => {
                Suffix::TupleLink(RootLink::from_bytes(suffix)?)
            }
            _ if version >= KEYED_COMMITMENT_VERSION => Suffix::KeyProof(decode(suffix).ok()?),
            _ => return None,
        };
        Some(Self::Leaves(openings, suffix))
    }
}

/// The kind of commitment that valid evidence opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenedCommitment {
    Unkeyed,
    Keyed { unkeyed: Digest },
    Tuple,
}

impl Statement {
    /// Returns the kind of the slot's commitment, if `evidence` is valid `compact` evidence.
    pub fn identify_commitment(
        &self,
        parameters: &Parameters,
        evidence: &Evidence,
    ) -> Option<OpenedCommitment> {
        let Evidence::Compact(openings) = evidence else { return None };
        Some(match Shape::parse(self, parameters, crate::LATEST_PROTOCOL_VERSION, &openings.0)? {
            Shape::Leaves(_, Suffix::Empty) => OpenedCommitment::Unkeyed,
            Shape::Leaves(_, Suffix::KeyProof(KeyProof { root, .. })) => {
                OpenedCommitment::Keyed { unkeyed: replace_root(self.content.commitment, &root) }
            }
            Shape::Leaves(_, Suffix::TupleLink(_)) | Shape::Tuples(..) => OpenedCommitment::Tuple,
        })
    }
}

/// What the last node of an opening must be.
#[derive(Clone, Copy)]
enum Target {
    Node(Node),
    /// A root that the link connects to the content.
    Linked(RootLink, SlotContent),
}

/// One opening that awaits verification.
struct Lane<'a> {
    claim_index: usize,
    leaf_index: u64,
    salt: Salt,
    target: Target,
    leaf: &'a [u8],
    siblings: &'a [Node],
}

/// Openings of the tree whose lowest level is `FIRST_LEVEL`, where a hash has `INPUT_BYTES` of input.
#[derive(Default)]
struct Lanes<'a, const FIRST_LEVEL: u32, const INPUT_BYTES: usize>(Vec<Lane<'a>>);

/// Collects one result per claim, in the order of the calls.
#[derive(Default)]
pub struct OpeningVerifier<'a> {
    leaf_lanes: Lanes<'a, 0, { 32 + LEAF_BYTES }>,
    tuple_lanes: Lanes<'a, TUPLE_LEVEL, TUPLE_INPUT_BYTES>,
    results: Vec<bool>,
    key_signatures: Vec<(usize, KeySignature)>,
}

/// Claims whose evidence is verified, except for the signatures of key proofs.
pub struct OpenedClaims {
    /// One per claim.
    pub results: Vec<bool>,
    /// The signature that each true result still needs, if any, by ascending index of its claim.
    pub key_signatures: Vec<(usize, KeySignature)>,
}

impl OpenedClaims {
    /// Verifies the signatures, and returns the indexes of the claims that they make false.
    pub fn verify_key_signatures(&mut self) -> Vec<usize> {
        let mut invalid = std::mem::take(&mut self.key_signatures);
        if KeySignature::verify_batch(invalid.iter().map(|(_, signature)| signature)) {
            return Vec::new();
        }
        if invalid.len() > 1 {
            invalid.retain(|(_, signature)| !KeySignature::verify_batch([signature]));
        }
        invalid.iter().for_each(|&(index, _)| self.results[index] = false);
        invalid.into_iter().map(|(index, _)| index).collect()
    }

    /// Returns whether each claim is valid.
    pub fn into_results(mut self) -> Vec<bool> {
        self.verify_key_signatures();
        self.results
    }
}

impl<'a> OpeningVerifier<'a> {
    /// Adds a claim that the caller has decided.
    pub fn push_result(&mut self, is_valid: bool) {
        self.results.push(is_valid);
    }

    /// Adds the claim that `evidence` is valid for `statement` in protocol `version`.
    pub fn push_openings(
        &mut self,
        statement: &Statement,
        parameters: &Parameters,
        version: ProtocolVersion,
        evidence: &'a [u8],
    ) {
        let content = statement.content;
        let mut target = Target::Node(content.commitment.0.as_chunks().0[1]);
        match Shape::parse(statement, parameters, version, evidence) {
            None => self.push_result(false),
            Some(Shape::Tuples(layout, tuples, leaf)) => {
                let indexes = statement.iter_sample_tuples(parameters, &layout);
                let openings = tuples.chunks_exact(layout.compute_opening_bytes());
                self.push_result(true);
                self.tuple_lanes.push_openings(
                    (content, target),
                    indexes,
                    openings,
                    &mut self.results,
                );
                if let Some((opening, link)) = leaf {
                    self.leaf_lanes.push_openings(
                        (content, Target::Linked(link, content)),
                        std::iter::once(statement.draw_tuple_leaf(parameters)),
                        opening.chunks_exact(opening.len()),
                        &mut self.results,
                    );
                }
            }
            Some(Shape::Leaves(openings, suffix)) => {
                let token = statement.compute_token();
                match suffix {
                    Suffix::Empty => {}
                    Suffix::TupleLink(link) => target = Target::Linked(link, content),
                    Suffix::KeyProof(proof) if proof.matches_commitment(content.commitment) => {
                        target = Target::Node(proof.root);
                        self.key_signatures.push((self.results.len(), proof.to_signature(token)));
                    }
                    Suffix::KeyProof(_) => return self.push_result(false),
                }
                let indexes = statement.draw_leaves(parameters, token);
                let openings = openings.chunks_exact(compute_opening_bytes(content.size_bytes));
                self.push_result(true);
                self.leaf_lanes.push_openings(
                    (content, target),
                    indexes,
                    openings,
                    &mut self.results,
                );
            }
        }
    }

    pub fn finish(mut self) -> OpenedClaims {
        self.leaf_lanes.verify_lanes(&mut self.results);
        self.tuple_lanes.verify_lanes(&mut self.results);
        let Self { results, mut key_signatures, .. } = self;
        key_signatures.retain(|&(claim_index, _)| results[claim_index]);
        OpenedClaims { results, key_signatures }
    }
}

impl Statement {
    /// Returns the signature of the key proof in `evidence`, if it has one. Nothing is verified.
    pub fn find_key_signature(
        &self,
        config: &ProtocolConfig,
        evidence: &Evidence,
    ) -> Option<KeySignature> {
        let Evidence::Compact(bytes) = evidence else { return None };
        match Shape::parse(self, &config.parameters, config.version, &bytes.0)? {
            Shape::Leaves(_, Suffix::KeyProof(proof)) => {
                Some(proof.to_signature(self.compute_token()))
            }
            _ => None,
        }
    }
}

impl<'a, const FIRST_LEVEL: u32, const INPUT_BYTES: usize> Lanes<'a, FIRST_LEVEL, INPUT_BYTES> {
    /// Makes the last of `results` depend on `openings`, which are those of `leaf_indexes`.
    /// The result is final after [`Self::verify_lanes`].
    fn push_openings(
        &mut self,
        (content, target): (SlotContent, Target),
        leaf_indexes: impl Iterator<Item = u64>,
        openings: ChunksExact<'a, u8>,
        results: &mut [bool],
    ) {
        let (claim_index, salt) = (results.len() - 1, content.commitment.0.as_chunks().0[0]);
        for (leaf_index, opening) in leaf_indexes.zip(openings) {
            let (leaf, siblings) = opening.split_at(INPUT_BYTES - 32);
            let siblings = siblings.as_chunks().0;
            self.0.push(Lane { claim_index, leaf_index, salt, target, leaf, siblings });
            if self.0.len() == LANE_COUNT {
                self.verify_lanes(results);
            }
        }
    }

    fn verify_lanes(&mut self, results: &mut [bool]) {
        let lanes = &mut self.0;
        if lanes.is_empty() {
            return;
        }
        // The deepest trees come first, so the unfinished lanes are always a prefix.
        lanes.sort_unstable_by_key(|lane| Reverse(lane.siblings.len()));
        let build_input = |lane: &Lane| {
            build_block::<INPUT_BYTES>(&lane.salt, FIRST_LEVEL, lane.leaf_index, lane.leaf)
        };
        let (mut blocks, mut digests) = ([[0; 64]; LANE_COUNT], [[0; 32]; LANE_COUNT]);
        hash_blocks(NODE_KEY, &Vec::from_iter(lanes.iter().map(build_input)), &mut digests);
        for (block, lane) in blocks.iter_mut().zip(&*lanes) {
            block[..size_of::<Salt>()].copy_from_slice(&lane.salt);
        }
        for height in 0.. {
            for ((digest, block), lane) in digests.iter().zip(&mut blocks).zip(&*lanes) {
                let node = truncate_digest(digest);
                let Some(&sibling) = lane.siblings.get(height as usize) else {
                    results[lane.claim_index] &= match lane.target {
                        Target::Node(expected) => node == expected,
                        Target::Linked(link, content) => link.verify(content, node).is_some(),
                    };
                    continue;
                };
                // The side is an array index, because a branch on it would be unpredictable.
                let index = lane.leaf_index >> height;
                // The children go straight into the block: reading them back would stall the CPU.
                let children = write_position(block, FIRST_LEVEL + height + 1, index / 2);
                children[index as usize % 2] = node;
                children[1 - index as usize % 2] = sibling;
            }
            while lanes.pop_if(|lane| lane.siblings.len() == height as usize).is_some() {}
            if lanes.is_empty() {
                return;
            }
            hash_blocks(NODE_KEY, &blocks[..lanes.len()], &mut digests);
        }
    }
}
