//! Which ordered certificates count, and so announce their checkpoints.

use std::collections::BTreeMap;

use proofledger_types::{Certificate, CheckpointIndex, Epoch, Round, ValidatorId};

#[derive(Clone, Default)]
pub struct Announcements {
    /// The last checkpoint that an ordered certificate covers.
    pub index: CheckpointIndex,
    /// The leader round at which each author last had a block or a fragment ignored.
    offense_rounds: BTreeMap<ValidatorId, Round>,
}

impl Announcements {
    /// The first commit of `epoch` announces the previous epoch's last checkpoint.
    pub fn new(epoch: &Epoch) -> Self {
        Self { index: epoch.descriptor().first_checkpoint - 1, ..Self::default() }
    }

    pub fn record_offense(&mut self, author: ValidatorId, leader_round: Round) {
        self.offense_rounds.insert(author, leader_round);
    }

    /// Returns false if `certificate` has its block ignored.
    pub fn add_certificate(
        &mut self,
        epoch: &Epoch,
        certificate: &Certificate,
        author: ValidatorId,
        leader_round: Round,
    ) -> bool {
        let is_recent = |round: &Round| leader_round < round + epoch.config().offender_rounds;
        if certificate.index <= self.index
            || self.offense_rounds.get(&author).is_some_and(is_recent)
        {
            return true;
        }
        let is_valid = epoch.verify_certificate(certificate).is_ok();
        if is_valid {
            self.index = certificate.index;
        }
        is_valid
    }
}
