//! The name under which the tree and the files of some content are found.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::compact::compute_salt;
use proofledger_types::{Digest, ProofScheme, SlotContent};

/// Under `merkle` and `token` it is the commitment, which is the file's digest. Under `compact` it is
/// the commitment's salt, padded with zeros. The salt follows from the digest, so one catalog of
/// digests serves every scheme.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    derive_more::Display,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct ContentKey(pub Digest);

impl ContentKey {
    pub fn from_commitment(scheme: ProofScheme, mut commitment: Digest) -> Self {
        if scheme == ProofScheme::Compact {
            commitment.0[16..].fill(0);
        }
        Self(commitment)
    }

    /// `file.commitment` is the digest of the file.
    pub fn from_file(scheme: ProofScheme, file: SlotContent) -> Self {
        let mut commitment = file.commitment;
        if scheme == ProofScheme::Compact {
            commitment.0[..16].copy_from_slice(&compute_salt(file.commitment, file.size_bytes));
        }
        Self::from_commitment(scheme, commitment)
    }

    /// Returns the names to try for the tree of `commitment`. A salt has 128 bits, so a customer can
    /// build two files with the same one. The tree of the second is named by its whole commitments.
    pub fn list_tree_names(scheme: ProofScheme, commitment: Digest) -> Vec<Self> {
        let mut names = vec![Self(commitment), Self::from_commitment(scheme, commitment)];
        names.dedup();
        names
    }

    /// Returns whether it is a padded salt.
    pub fn is_compact(self) -> bool {
        self == Self::from_commitment(ProofScheme::Compact, self.0)
    }

    /// Returns the keys that `commitment` has under any scheme.
    pub fn list_for_commitment(commitment: Digest) -> [Self; 2] {
        TREE_SCHEMES.map(|scheme| Self::from_commitment(scheme, commitment))
    }

    /// Returns the keys that `file` has under any scheme.
    pub fn list_for_file(file: SlotContent) -> [Self; 2] {
        TREE_SCHEMES.map(|scheme| Self::from_file(scheme, file))
    }
}

/// `token` slots are sampled as `merkle` ones are.
pub const TREE_SCHEMES: [ProofScheme; 2] = [ProofScheme::Merkle, ProofScheme::Compact];
