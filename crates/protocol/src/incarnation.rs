//! Restarts, and the identity that tells the epochs of their histories apart.

use macro_rules_attribute::apply;

use crate::{Digest, EpochIndex};

/// The history from genesis or from one restart, up to the next restart.
#[apply(wire_type)]
#[derive(Copy, Hash, PartialOrd, Ord)]
pub struct Incarnation {
    /// It is 0 for a new chain, and each restart raises it.
    pub generation: u32,
    /// The chain id in generation 0. A restart draws it at random, because two can share a base.
    pub incarnation_id: Digest,
}

impl Incarnation {
    pub fn from_chain_id(chain_id: Digest) -> Self {
        Self { generation: 0, incarnation_id: chain_id }
    }
}

/// What the signatures of protocol version 5 name. A recovery can abandon an epoch, so its index
/// alone does not identify it.
#[apply(wire_type)]
#[derive(Copy, Hash)]
pub struct EpochIdentity {
    pub epoch: EpochIndex,
    pub generation: u32,
    pub incarnation_id: Digest,
    /// Covers the identifier, the stake and the keys of each validator.
    pub committee_digest: Digest,
}

impl EpochIdentity {
    pub fn get_incarnation(&self) -> Incarnation {
        Incarnation { generation: self.generation, incarnation_id: self.incarnation_id }
    }
}

/// The command that prepared a restart.
#[apply(wire_type)]
#[derive(Copy, derive_more::Display)]
#[serde(rename_all = "snake_case")]
pub enum RestartKind {
    /// `migrate`, which discards nothing that was confirmed.
    #[display("migration")]
    Migration,
    /// `recover`, which abandons whatever followed its base.
    #[display("recovery")]
    Recovery,
}

/// What the closing checkpoint of a restart manifest states.
#[apply(wire_type)]
#[derive(Copy)]
pub struct Restart {
    pub kind: RestartKind,
    /// The incarnation that starts with that checkpoint.
    pub incarnation: Incarnation,
}
