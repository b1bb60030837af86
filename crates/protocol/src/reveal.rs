//! A leader's contribution to the seed chain: the only valid BLS signature of its round.

use crate::{BlsSecretKey, CheckpointIndex, Digest, Epoch, ProtocolConfig, Round, Vote};

/// Returns the message of a reveal. It binds the epoch, because the rounds after an epoch's close
/// exist in two epochs.
pub fn hash_reveal(epoch: &Epoch, round: Round) -> Digest {
    Digest::hash_value("proofledger/v2/reveal", &(epoch.chain_id(), epoch.index(), round))
}

/// Returns the reveal for `round`. It is encoded as a vote for the index 0, which no checkpoint has,
/// so that the blocks of protocol version 1 can carry it too.
pub fn sign_reveal(epoch: &Epoch, key: &BlsSecretKey, round: Round) -> Vote {
    let digest = hash_reveal(epoch, round);
    Vote { index: CheckpointIndex(0), digest, share: epoch.sign_share(key, &digest) }
}

impl ProtocolConfig {
    pub fn is_reveal_round(&self, round: Round) -> bool {
        round.is_multiple_of(self.reveal_interval_rounds)
    }
}
