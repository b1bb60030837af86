//! The references of the latest deposits that protocol version 4 credited. Later versions keep them
//! unchanged, so a migration has nothing to convert.

use std::collections::{HashSet, VecDeque};

use proofledger_types::Digest;

/// A truncated hash of a reference, whose signer may vary any of its bytes.
pub type ReferenceHash = [u8; 16];

#[derive(Default)]
pub struct DepositReferences {
    /// From the oldest to the newest.
    queue: VecDeque<ReferenceHash>,
    index: HashSet<ReferenceHash>,
}

pub fn hash_reference(reference: Digest) -> ReferenceHash {
    let digest = Digest::hash_value("proofledger/v4/deposit-reference", &reference);
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

impl DepositReferences {
    pub fn import_hashes(hashes: Vec<ReferenceHash>) -> Self {
        Self { index: hashes.iter().copied().collect(), queue: hashes.into() }
    }

    pub fn export_hashes(&self) -> Vec<ReferenceHash> {
        self.queue.iter().copied().collect()
    }

    pub fn contains(&self, hash: ReferenceHash) -> bool {
        self.index.contains(&hash)
    }

    /// Adds a new `reference`, and forgets the oldest one if there are `max_count`.
    pub fn insert(&mut self, reference: Digest, max_count: usize) {
        if self.queue.len() == max_count {
            self.index.remove(&self.queue.pop_front().expect("max_count is not 0"));
        }
        let hash = hash_reference(reference);
        self.queue.push_back(hash);
        self.index.insert(hash);
    }
}
