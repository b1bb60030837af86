//! Aggregation of votes into certificates.
//!
//! A pairing costs 1.5 ms, so shares are summed unverified and only the sum is checked. A failed sum
//! exposes at least one offender, whose shares are not summed unverified for a number of checkpoints.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_types::{
    BlsSignature, Certificate, CheckpointIndex, Digest, Epoch, Round, Stake, StakeTally,
    ValidatorIndex, Vote, hash_vote,
};

use crate::Divergence;

/// The pairings per checkpoint that are spent on offenders' shares while certification progresses.
const OFFENDER_PAIRING_BUDGET: usize = 3;
/// The checkpoints for which a first offender is distrusted. Each relapse doubles that number, so a
/// repaired validator is trusted again, and a faulty one rarely causes a failed sum.
const MIN_DISTRUST_CHECKPOINTS: u64 = 32;

/// One validator's collection of votes. It is not part of the replicated state.
pub struct Certifier {
    epoch: Arc<Epoch>,
    voters: Vec<Voter>,
    checkpoints: BTreeMap<CheckpointIndex, OwnCheckpoint>,
    discarded_index: CheckpointIndex,
    pairing_count: u64,
}

#[derive(Clone, Default)]
struct Voter {
    shares: BTreeMap<CheckpointIndex, Share>,
    /// Its shares below this index are suspect.
    trusted_index: CheckpointIndex,
    /// The length of its last distrust, or 0.
    distrust_checkpoints: u64,
}

impl Voter {
    fn record_offense(&mut self, index: CheckpointIndex) {
        if index >= self.trusted_index {
            self.distrust_checkpoints = MIN_DISTRUST_CHECKPOINTS.max(2 * self.distrust_checkpoints);
        }
        self.trusted_index = index + self.distrust_checkpoints;
    }
}

#[derive(Clone, Copy)]
struct Share {
    author: ValidatorIndex,
    vote: Vote,
    /// The lowest round of a block that carried the vote.
    block_round: Round,
    is_verified: bool,
}

struct OwnCheckpoint {
    digest: Digest,
    has_new_votes: bool,
    offender_pairing_count: usize,
}

impl Certifier {
    pub fn new(epoch: Arc<Epoch>) -> Self {
        let voters = vec![Voter::default(); epoch.committee().size()];
        Self {
            epoch,
            voters,
            checkpoints: BTreeMap::new(),
            discarded_index: CheckpointIndex(0),
            pairing_count: 0,
        }
    }

    /// The number of BLS verifications so far.
    pub fn pairing_count(&self) -> u64 {
        self.pairing_count
    }

    /// Adds a checkpoint that this validator computed.
    pub fn add_checkpoint(&mut self, index: CheckpointIndex, digest: Digest) {
        if index > self.discarded_index {
            let checkpoint =
                OwnCheckpoint { digest, has_new_votes: true, offender_pairing_count: 0 };
            insert_bounded(&self.epoch, &mut self.checkpoints, index, checkpoint);
        }
    }

    /// Adds a vote from the block of `author` at `block_round`. It may precede the own checkpoint.
    /// A different vote of the same author for the same index replaces the earlier one.
    pub fn add_vote(&mut self, author: ValidatorIndex, block_round: Round, vote: Vote) {
        let voter = self.voters.get_mut(author.to_usize());
        let Some(voter) = voter.filter(|_| vote.index > self.discarded_index) else { return };
        if let Some(share) = voter.shares.get_mut(&vote.index).filter(|share| share.vote == vote) {
            share.block_round = share.block_round.min(block_round);
            return;
        }
        let share = Share { author, vote, block_round, is_verified: false };
        insert_bounded(&self.epoch, &mut voter.shares, vote.index, share);
        if let Some(checkpoint) = self.checkpoints.get_mut(&vote.index) {
            checkpoint.has_new_votes = true;
        }
    }

    /// Forgets the checkpoints and votes up to `index`, and refuses them from now on.
    pub fn discard_through(&mut self, index: CheckpointIndex) {
        if index > self.discarded_index {
            self.discarded_index = index;
            self.checkpoints.retain(|&pending_index, _| pending_index > index);
            for voter in &mut self.voters {
                voter.shares.retain(|&pending_index, _| pending_index > index);
            }
        }
    }

    /// Returns the next certificate of an own checkpoint, with the lowest round by which blocks
    /// carried its votes. Successive certificates have ascending indexes.
    pub fn poll_certificate(&mut self) -> Result<Option<(Certificate, Round)>, Divergence> {
        while let Some((&index, checkpoint)) =
            self.checkpoints.iter_mut().find(|(_, checkpoint)| checkpoint.has_new_votes)
        {
            checkpoint.has_new_votes = false;
            let own_digest = checkpoint.digest;
            let Some((certificate, round)) = self.build_certificate(index) else { continue };
            if certificate.digest != own_digest {
                let (own_digest, certified_digest) = (Some(own_digest), certificate.digest);
                return Err(Divergence { index, own_digest, certified_digest });
            }
            self.discard_through(index);
            return Ok(Some((certificate, round)));
        }
        Ok(None)
    }

    fn build_certificate(&mut self, index: CheckpointIndex) -> Option<(Certificate, Round)> {
        // Each iteration verifies or evicts a share, or spends offender budget.
        loop {
            let shares = self.find_agreeing_shares(index)?;
            let (trusted, suspect): (Vec<Share>, Vec<Share>) = shares.iter().partition(|share| {
                share.is_verified || index >= self.voters[share.author.to_usize()].trusted_index
            });
            if let Some(quorum) = self.find_quorum_prefix(&trusted) {
                if let Some(certified) = self.certify_shares(quorum) {
                    return Some(certified);
                }
                // No bisection: invalid shares can cancel, so a valid sum clears none of its parts.
                let unverified = trusted.iter().filter(|share| !share.is_verified);
                unverified.for_each(|&share| self.verify_share(share));
            } else if self.spend_offender_pairing(index)? > 1 || suspect.len() == 1 {
                self.verify_share(suspect[0]);
            } else if let Some(certified) = self.certify_shares(self.find_quorum_prefix(&shares)?) {
                return Some(certified);
            }
        }
    }

    /// Returns the shares, valid or not, for the digest that a quorum names at `index`, in
    /// ascending order of `block_round`.
    fn find_agreeing_shares(&self, index: CheckpointIndex) -> Option<Vec<Share>> {
        let committee = self.epoch.committee();
        let shares = self.voters.iter().filter_map(|voter| voter.shares.get(&index));
        let mut stakes = BTreeMap::new();
        for share in shares.clone() {
            *stakes.entry(share.vote.digest).or_default() += committee.get_stake(share.author);
        }
        let (digest, _) = stakes.into_iter().find(|&(_, stake)| committee.is_quorum(stake))?;
        let mut agreeing: Vec<_> =
            shares.filter(|share| share.vote.digest == digest).copied().collect();
        agreeing.sort_by_key(|share| share.block_round);
        Some(agreeing)
    }

    fn find_quorum_prefix<'a>(&self, shares: &'a [Share]) -> Option<&'a [Share]> {
        let (committee, mut stake) = (self.epoch.committee(), Stake(0));
        let last_index = shares.iter().position(|share| {
            stake += committee.get_stake(share.author);
            committee.is_quorum(stake)
        })?;
        Some(&shares[..=last_index])
    }

    /// Counts one pairing on offenders' shares at `index` and returns the new count, or `None` if
    /// the budget is exhausted.
    ///
    /// Honest votes alone form a quorum, so these shares matter only if an offender was repaired and
    /// another validator is down. The budget is lifted once that has blocked an earlier checkpoint.
    fn spend_offender_pairing(&mut self, index: CheckpointIndex) -> Option<usize> {
        let is_stalled = self.find_agreeing_shares(index - 1).is_some();
        let count = &mut self.checkpoints.get_mut(&index)?.offender_pairing_count;
        *count += 1;
        (*count <= OFFENDER_PAIRING_BUDGET || is_stalled).then_some(*count)
    }

    /// Marks `share` as verified, or evicts it and marks its author as an offender.
    fn verify_share(&mut self, share: Share) {
        let is_valid = self.verify_signature(&[share.author], &share.vote, &share.vote.share);
        let voter = &mut self.voters[share.author.to_usize()];
        if is_valid {
            voter.shares.insert(share.vote.index, Share { is_verified: true, ..share });
        } else {
            voter.shares.remove(&share.vote.index);
            voter.record_offense(share.vote.index);
        }
    }

    /// Returns the certificate of `quorum` and its last block round, if the sum is valid.
    fn certify_shares(&mut self, quorum: &[Share]) -> Option<(Certificate, Round)> {
        let (authors, signatures): (Vec<_>, Vec<_>) =
            quorum.iter().map(|share| (share.author, share.vote.share)).unzip();
        let signature = self.epoch.aggregate_shares(&signatures)?;
        let &Share { vote, block_round, .. } = quorum.last()?;
        self.verify_signature(&authors, &vote, &signature).then(|| {
            let signers =
                StakeTally::from_validators(self.epoch.committee(), authors).into_bitmap();
            (
                Certificate { index: vote.index, digest: vote.digest, signers, signature },
                block_round,
            )
        })
    }

    fn verify_signature(
        &mut self,
        authors: &[ValidatorIndex],
        vote: &Vote,
        signature: &BlsSignature,
    ) -> bool {
        self.pairing_count += 1;
        let message = hash_vote(&self.epoch, vote.index, vote.digest);
        self.epoch.verify_aggregate(authors, &message, signature)
    }
}

fn insert_bounded<T>(
    epoch: &Epoch,
    map: &mut BTreeMap<CheckpointIndex, T>,
    index: CheckpointIndex,
    value: T,
) {
    map.insert(index, value);
    if map.len() > epoch.limits().pending_checkpoints {
        map.pop_first();
    }
}
