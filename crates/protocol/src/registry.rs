//! The providers, customers and slots that a chain starts with.

use std::io::{BufWriter, Write};

use macro_rules_attribute::apply;

use crate::{Amount, Digest, ProviderId, PublicKey};

#[apply(wire_type)]
#[derive(Copy)]
pub struct ProviderRecord {
    pub public_key: PublicKey,
    pub collateral: Amount,
}

#[apply(wire_type)]
#[derive(Copy)]
pub struct CustomerRecord {
    pub public_key: PublicKey,
    /// The maximum number of challenges per period.
    pub challenge_quota: u32,
}

/// What a slot stores. It never changes.
#[apply(wire_type)]
#[derive(Copy, Hash)]
pub struct SlotContent {
    /// The file's `compact` commitment, or under the other schemes its BLAKE3 digest.
    pub commitment: Digest,
    pub size_bytes: u64,
}

#[apply(wire_type)]
#[derive(Copy, Hash)]
pub struct SlotRecord {
    pub provider: ProviderId,
    pub content: SlotContent,
}

/// The initial market. The position of a record is its identifier.
#[apply(wire_type)]
#[derive(Default)]
pub struct Registry {
    pub providers: Vec<ProviderRecord>,
    pub customers: Vec<CustomerRecord>,
    pub slots: Vec<SlotRecord>,
}

impl Registry {
    /// Returns the value of `Genesis::registry_digest`.
    pub fn compute_digest(&self) -> Digest {
        // Streamed, because the encoding of 20 million slots is 880 MB.
        let mut writer = BufWriter::with_capacity(1 << 16, blake3::Hasher::new());
        borsh::to_writer(&mut writer, &("proofledger/v1/registry", self))
            .and_then(|()| writer.flush())
            .expect("a hasher accepts every write");
        writer.get_ref().finalize().into()
    }
}
