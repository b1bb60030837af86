//! BLAKE3 digests.

use borsh::BorshSerialize;

byte_array_type!(
    /// A 32-byte BLAKE3 digest.
    #[derive(Default)]
    Digest,
    32
);

impl Digest {
    /// Returns `BLAKE3(bytes)`.
    pub fn hash_bytes(bytes: &[u8]) -> Self {
        blake3::hash(bytes).into()
    }

    /// Returns the digest of the encoding of `(tag, value)`. Each format has its own `tag`.
    pub fn hash_value<T: BorshSerialize + ?Sized>(tag: &str, value: &T) -> Self {
        Self::hash_bytes(&crate::encode(&(tag, value)))
    }
}

impl From<blake3::Hash> for Digest {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}
