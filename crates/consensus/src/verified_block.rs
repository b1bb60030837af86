//! Blocks that are known to be valid. Only those enter the DAG or the waiting set.

use std::ops::Deref;
use std::sync::Arc;

use proofledger_protocol::Epoch;

use crate::{Block, BlockEnvelope, BlockError};

/// A block that satisfies every validity rule, including its signature.
#[derive(Clone)]
pub(crate) struct VerifiedBlock(Arc<Block>);

/// Any `parent_digests` match the block's header.
pub(crate) type VerifiedEnvelope = BlockEnvelope<VerifiedBlock>;

impl VerifiedBlock {
    pub fn verify(epoch: &Epoch, block: &Arc<Block>) -> Result<Self, BlockError> {
        block.verify(epoch).map(|()| Self(block.clone()))
    }

    /// Returns `None` if any signature is invalid. `blocks` must pass [`Block::check_structure`].
    pub fn verify_batch<'a>(
        epoch: &Epoch,
        blocks: impl Iterator<Item = &'a Arc<Block>> + Clone,
    ) -> Option<Vec<Self>> {
        Block::verify_signatures(epoch, blocks.clone().map(Arc::as_ref))
            .then(|| blocks.cloned().map(Self).collect())
    }

    /// For a block that this validator has signed or logged, or that an attested commit holds.
    pub fn from_trusted(block: Arc<Block>) -> Self {
        Self(block)
    }

    pub fn as_arc(&self) -> &Arc<Block> {
        &self.0
    }
}

impl Deref for VerifiedBlock {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.0
    }
}

impl VerifiedEnvelope {
    /// Returns the form that is sent and logged.
    pub fn to_unverified(&self) -> BlockEnvelope {
        self.clone().map_block(|block| block.0)
    }
}
