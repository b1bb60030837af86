//! The head of the checkpoint hash chain, and the choice of the certificates that count.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{Certificate, CheckpointIndex, Digest, Epoch, Round, ValidatorIndex};

/// A quorum certified a checkpoint that this validator did not compute. The validator must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a quorum certified digest {certified_digest} for checkpoint {index}, but this validator \
     computed {}; its ledger state has diverged",
    own_digest.map_or("no such checkpoint".to_owned(), |digest| digest.to_string())
)]
pub struct Divergence {
    pub index: CheckpointIndex,
    pub own_digest: Option<Digest>,
    pub certified_digest: Digest,
}

/// Replicated state that only the executor reads, and that therefore needs no lock.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CheckpointLog {
    /// The last checkpoint that an ordered certificate covers.
    certified_index: CheckpointIndex,
    /// The digests of the checkpoints from `certified_index` on. Genesis has the chain id.
    digests: VecDeque<Digest>,
    /// The leader round at which each offender last had a block ignored.
    offense_rounds: BTreeMap<ValidatorIndex, Round>,
}

impl CheckpointLog {
    pub fn new(epoch: &Epoch) -> Self {
        Self {
            certified_index: CheckpointIndex(0),
            digests: [epoch.chain_id()].into(),
            offense_rounds: BTreeMap::new(),
        }
    }

    pub fn certified_index(&self) -> CheckpointIndex {
        self.certified_index
    }

    pub fn get_last_digest(&self) -> Digest {
        *self.digests.back().expect("the digest at certified_index is retained")
    }

    pub fn append_digest(&mut self, digest: Digest) {
        self.digests.push_back(digest);
    }

    pub fn is_offender(&self, author: ValidatorIndex) -> bool {
        self.offense_rounds.contains_key(&author)
    }

    /// Returns whether the certificates of `author` are skipped at `leader_round`.
    pub fn is_suspended(&self, epoch: &Epoch, author: ValidatorIndex, leader_round: Round) -> bool {
        self.offense_rounds
            .get(&author)
            .is_some_and(|round| leader_round < round + epoch.config().offender_rounds)
    }

    pub fn record_offense(&mut self, author: ValidatorIndex, leader_round: Round) {
        self.offense_rounds.insert(author, leader_round);
    }

    /// Returns whether `certificate`, whose index is above `certified_index`, is valid.
    ///
    /// A replay skips the pairing, because a block with an invalid certificate is among its known
    /// ignored blocks.
    ///
    /// A certificate of another checkpoint can be from a history that `recover` abandoned, so it is
    /// only invalid. It shows a divergence in a replay, where an honest validator has accepted it.
    pub fn verify_certificate(
        &self,
        epoch: &Epoch,
        certificate: &Certificate,
        is_replay: bool,
    ) -> Result<bool, Divergence> {
        let &Certificate { index, digest: certified_digest, .. } = certificate;
        let own_digest = self.digests.get((index - self.certified_index) as usize).copied();
        if own_digest == Some(certified_digest) {
            return Ok(is_replay || epoch.verify_certificate(certificate).is_ok());
        }
        match is_replay && epoch.verify_certificate(certificate).is_ok() {
            true => Err(Divergence { index, own_digest, certified_digest }),
            false => Ok(false),
        }
    }

    /// Counts the certificate of the previous epoch's last checkpoint as ordered, because no block of
    /// `epoch` precedes it. Offenses are forgotten with the validator indexes that they name.
    pub fn start_epoch(&mut self, epoch: &Epoch) {
        self.mark_certified(epoch.descriptor().first_checkpoint - 1);
        self.offense_rounds.clear();
    }

    pub fn mark_certified(&mut self, index: CheckpointIndex) {
        self.digests.drain(..(index - self.certified_index) as usize);
        self.certified_index = index;
    }
}
