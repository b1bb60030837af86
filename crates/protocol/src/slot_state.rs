//! Who stored which file for whom in a period.

use macro_rules_attribute::apply;

use crate::merkle::{MerkleTree, compute_root, hash_leaf, hash_leaf_bytes};
use crate::{CustomerId, Digest, ProviderId, SlotId, VERDICT_CHUNK_SPAN};

/// The slots under one `states_root`.
pub const SLOTS_PER_CHUNK: usize = VERDICT_CHUNK_SPAN as usize;

/// One slot in one period.
#[apply(wire_type)]
#[derive(Copy)]
pub struct SlotState {
    pub provider: Option<ProviderId>,
    pub customer: Option<CustomerId>,
    pub commitment: Digest,
    pub size_bytes: u64,
}

/// Builds the tree whose root is the `states_root` of the chunk with `states`.
pub fn build_state_tree(states: &[SlotState]) -> MerkleTree {
    let mut bytes = Vec::new();
    let hash_state = |state| {
        bytes.clear();
        borsh::to_writer(&mut bytes, state).expect("a Vec accepts every write");
        hash_leaf_bytes(&bytes)
    };
    MerkleTree::new(states.iter().map(hash_state).collect())
}

/// A leaf of a state tree.
#[apply(wire_type)]
pub struct SlotStateProof {
    pub state: SlotState,
    pub path: Vec<Digest>,
}

impl SlotStateProof {
    /// Returns whether `slot` has the state in the chunk with `states_root`.
    pub fn matches_root(&self, states_root: Digest, slot: SlotId) -> bool {
        let leaf_index = slot.to_usize() % SLOTS_PER_CHUNK;
        compute_root(hash_leaf(&self.state), leaf_index, &self.path) == Some(states_root)
    }
}
