//! The output of consensus.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_protocol::{CommitIndex, Digest};

use crate::Block;

/// A committed leader and its newly ordered ancestors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub index: CommitIndex,
    /// The digest of the previous commit, or the chain id if `index` is 1.
    pub previous_digest: Digest,
    /// Sorted by reference, so the leader is last. Decoding rejects an empty list.
    #[borsh(deserialize_with = "deserialize_blocks")]
    pub blocks: Vec<Arc<Block>>,
}

impl Commit {
    /// Returns a digest that covers every byte of this commit and of all earlier ones.
    pub fn compute_digest(&self) -> Digest {
        let digests: Vec<_> = self.blocks.iter().map(|block| block.digest()).collect();
        Digest::hash_value("proofledger/v1/commit", &(self.index, self.previous_digest, digests))
    }

    pub fn leader(&self) -> &Arc<Block> {
        self.blocks.last().expect("a commit contains its leader")
    }
}

fn deserialize_blocks<R: Read>(reader: &mut R) -> io::Result<Vec<Arc<Block>>> {
    let blocks = Vec::deserialize_reader(reader)?;
    if blocks.is_empty() {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the commit has no blocks"));
    }
    Ok(blocks)
}
