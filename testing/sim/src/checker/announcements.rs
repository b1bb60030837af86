//! Bounds on the rounds at which ordered certificates announced checkpoints.
//!
//! The ledger may skip a Byzantine author's certificate unverified, so a valid certificate gives
//! the earliest announcement, and one in an honest author's block the latest.

use std::collections::BTreeMap;

use proofledger_types::{Certificate, Chain, CheckpointIndex, Round, ValidatorIndex};

pub struct Announcements {
    is_honest: Vec<bool>,
    /// The value of [`Self::bound_announced_index`] from each leader round on.
    bounds: BTreeMap<Round, [CheckpointIndex; 2]>,
}

impl Announcements {
    pub fn new(is_honest: Vec<bool>) -> Self {
        Self { is_honest, bounds: BTreeMap::new() }
    }

    pub fn add_certificate(
        &mut self,
        chain: &Chain,
        certificate: &Certificate,
        author: ValidatorIndex,
        leader_round: Round,
    ) {
        let [lower, upper] = self.bound_announced_index(leader_round);
        if certificate.index > lower && certificate.verify(chain).is_ok() {
            let lower = if self.is_honest[author.to_usize()] { certificate.index } else { lower };
            self.bounds.insert(leader_round, [lower, upper.max(certificate.index)]);
        }
    }

    /// Returns a lower and an upper bound on the last checkpoint announced by `leader_round`.
    pub fn bound_announced_index(&self, leader_round: Round) -> [CheckpointIndex; 2] {
        self.bounds
            .range(..=leader_round)
            .next_back()
            .map_or([CheckpointIndex(0), CheckpointIndex(0)], |(_, &bounds)| bounds)
    }
}
