//! A leader's contribution to the seed chain: the only valid BLS signature of its round.

use crate::{BlsSecretKey, CheckpointIndex, Digest, Epoch, ProtocolConfig, Round, Vote};

/// Returns the message of a reveal. It binds the epoch, because the rounds after an epoch's close
/// exist in two epochs.
pub fn hash_reveal(epoch: &Epoch, round: Round) -> Digest {
    match epoch.get_stated_identity() {
        Some(identity) => {
            Digest::hash_value("proofledger/v5/reveal", &(epoch.chain_id(), identity, round))
        }
        None => {
            Digest::hash_value("proofledger/v2/reveal", &(epoch.chain_id(), epoch.index(), round))
        }
    }
}

/// Returns the reveal for `round` as a vote for the index 0, which no checkpoint has. Blocks carry
/// that vote before protocol version 5, and then only its `share`.
pub fn sign_reveal(epoch: &Epoch, key: &BlsSecretKey, round: Round) -> Vote {
    let digest = hash_reveal(epoch, round);
    Vote { index: CheckpointIndex(0), digest, share: epoch.sign_share(key, &digest) }
}

impl ProtocolConfig {
    pub fn is_reveal_round(&self, round: Round) -> bool {
        round.is_multiple_of(self.reveal_interval_rounds)
    }
}
