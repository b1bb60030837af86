//! Verification of many openings together, level by level.

use std::cmp::Reverse;

use super::{
    KeyProof, KeySignature, LANE_COUNT, LEAF_BYTES, Node, Salt, build_block, compute_opening_bytes,
    hash_nodes, write_position,
};
use crate::{Digest, Statement, decode};

/// One opening that awaits verification.
struct Lane<'a> {
    claim_index: usize,
    leaf_index: u64,
    salt: Salt,
    root: Node,
    leaf: &'a [u8; LEAF_BYTES],
    siblings: &'a [Node],
}

/// Collects one result per claim, in the order of the calls.
#[derive(Default)]
pub struct OpeningVerifier<'a> {
    lanes: Vec<Lane<'a>>,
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

    /// Adds the claim that `evidence` holds exactly the openings of `leaf_indexes` for `statement`,
    /// which has `token`.
    /// If `allows_key_proof`, one can follow them, which shows that the commitment is keyed.
    pub fn push_openings(
        &mut self,
        statement: &Statement,
        token: Digest,
        leaf_indexes: impl ExactSizeIterator<Item = u64>,
        evidence: &'a [u8],
        allows_key_proof: bool,
    ) {
        let (content, claim_index) = (statement.content, self.results.len());
        let opening_bytes = compute_opening_bytes(content.size_bytes);
        let Some((openings @ [_, ..], suffix)) =
            evidence.split_at_checked(leaf_indexes.len() * opening_bytes)
        else {
            return self.push_result(false);
        };
        let halves = content.commitment.0.as_chunks().0;
        let (salt, mut root) = (halves[0], halves[1]);
        if !suffix.is_empty() {
            let is_valid =
                |proof: &KeyProof| allows_key_proof && proof.matches_commitment(content.commitment);
            let Some(proof) = decode(suffix).ok().filter(is_valid) else {
                return self.push_result(false);
            };
            root = proof.root;
            self.key_signatures.push((claim_index, proof.to_signature(token)));
        }
        self.push_result(true);
        for (leaf_index, opening) in leaf_indexes.zip(openings.chunks_exact(opening_bytes)) {
            let (leaf, siblings) = opening.split_first_chunk().expect("an opening has a leaf");
            let siblings = siblings.as_chunks().0;
            self.lanes.push(Lane { claim_index, leaf_index, salt, root, leaf, siblings });
            if self.lanes.len() == LANE_COUNT {
                self.verify_lanes();
            }
        }
    }

    pub fn finish(mut self) -> OpenedClaims {
        if !self.lanes.is_empty() {
            self.verify_lanes();
        }
        let Self { results, mut key_signatures, .. } = self;
        key_signatures.retain(|&(claim_index, _)| results[claim_index]);
        OpenedClaims { results, key_signatures }
    }

    fn verify_lanes(&mut self) {
        // The deepest trees come first, so the unfinished lanes are always a prefix.
        self.lanes.sort_unstable_by_key(|lane| Reverse(lane.siblings.len()));
        let mut blocks = [[0; 64]; LANE_COUNT];
        for (block, lane) in blocks.iter_mut().zip(&self.lanes) {
            *block = build_block(&lane.salt, 0, lane.leaf_index, lane.leaf);
        }
        let (mut level, mut digests) = (0, [[0; 32]; LANE_COUNT]);
        while !self.lanes.is_empty() {
            let nodes = hash_nodes(&blocks[..self.lanes.len()], &mut digests);
            for ((node, block), lane) in nodes.zip(&mut blocks).zip(&self.lanes) {
                let Some(&sibling) = lane.siblings.get(level as usize) else {
                    self.results[lane.claim_index] &= node == lane.root;
                    continue;
                };
                // The side is an array index, because a branch on it would be unpredictable.
                let index = lane.leaf_index >> level;
                // The children go straight into the block: reading them back would stall the CPU.
                let children = write_position(block, level + 1, index / 2);
                children[index as usize % 2] = node;
                children[1 - index as usize % 2] = sibling;
            }
            level += 1;
            while self.lanes.pop_if(|lane| lane.siblings.len() < level as usize).is_some() {}
        }
    }
}
