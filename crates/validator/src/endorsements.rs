//! Collects the endorsements of the openings that each commit seeds. None of it is replicated state.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_types::api::ChallengeInfo;
use proofledger_types::merkle::{MerkleTree, hash_leaves};
use proofledger_types::{
    Digest, EndorsedBatch, Endorsement, Epoch, OpeningBatch, ProviderId, Signature, Stake,
    StakeTally, ValidatorIndex, encode,
};

/// The most own batches that await endorsements, and the most endorsements kept of each validator.
/// A checkpoint has long shown the openings of an older batch.
const MAX_PENDING_BATCHES: usize = 32;

/// The openings of one commit, with all that a stream needs to prove them.
pub struct EndorsedOpenings {
    pub endorsed: EndorsedBatch,
    /// The provider of each opening, by `sequence`.
    pub providers: Vec<ProviderId>,
    tree: MerkleTree,
}

impl EndorsedOpenings {
    /// Returns the path of the opening with `sequence`, if the batch has it.
    pub fn find_path(&self, sequence: u64) -> Option<Vec<Digest>> {
        let index = sequence.checked_sub(self.endorsed.batch.first_sequence)?;
        (index < self.providers.len() as u64).then(|| self.tree.get_path(index as usize))
    }
}

struct PendingBatch {
    batch: OpeningBatch,
    providers: Vec<ProviderId>,
    tree: MerkleTree,
    has_new_endorsements: bool,
}

#[derive(Clone, Copy)]
struct Share {
    signature: Signature,
    is_verified: bool,
}

pub struct EndorsementCollector {
    epoch: Arc<Epoch>,
    /// By validator, then by `first_sequence`. A validator can displace only its own.
    shares: Vec<BTreeMap<u64, Share>>,
    /// By `first_sequence`.
    batches: BTreeMap<u64, PendingBatch>,
}

fn insert_bounded<T>(map: &mut BTreeMap<u64, T>, first_sequence: u64, value: T) {
    map.entry(first_sequence).or_insert(value);
    if map.len() > MAX_PENDING_BATCHES {
        map.pop_first();
    }
}

impl EndorsementCollector {
    pub fn new(epoch: Arc<Epoch>) -> Self {
        let shares = vec![BTreeMap::new(); epoch.committee().size()];
        Self { epoch, shares, batches: BTreeMap::new() }
    }

    /// Adds the `new_challenges` of one commit. Returns the batch to endorse, if there is one.
    pub fn add_openings(&mut self, challenges: &[ChallengeInfo]) -> Option<OpeningBatch> {
        let identity = self.epoch.get_stated_identity()?;
        let first_sequence = challenges.first()?.to_seeded_opening().get_sequence();
        let leaves =
            challenges.iter().map(|info| encode(&info.to_seeded_opening())).collect::<Vec<_>>();
        let tree = MerkleTree::new(hash_leaves(&leaves));
        let batch = OpeningBatch { identity, first_sequence, openings_root: tree.root() };
        let providers = challenges.iter().map(|info| info.provider).collect();
        let pending = PendingBatch { batch, providers, tree, has_new_endorsements: true };
        insert_bounded(&mut self.batches, first_sequence, pending);
        Some(batch)
    }

    /// Adds an unverified `endorsement` from a block of `author`. It may precede the own batch.
    pub fn add_endorsement(&mut self, author: ValidatorIndex, endorsement: Endorsement) {
        let Endorsement { first_sequence, signature } = endorsement;
        let Some(shares) = self.shares.get_mut(author.to_usize()) else { return };
        insert_bounded(shares, first_sequence, Share { signature, is_verified: false });
        if let Some(pending) = self.batches.get_mut(&first_sequence) {
            pending.has_new_endorsements = true;
        }
    }

    /// Returns the next own batch that more than 1/3 of stake has endorsed.
    pub fn poll_endorsed(&mut self) -> Option<EndorsedOpenings> {
        loop {
            let pending = self.batches.values_mut().find(|it| it.has_new_endorsements)?;
            pending.has_new_endorsements = false;
            let batch = pending.batch;
            if let Some(endorsed) = self.build_endorsed_batch(batch) {
                let PendingBatch { providers, tree, .. } =
                    self.batches.remove(&batch.first_sequence)?;
                return Some(EndorsedOpenings { endorsed, providers, tree });
            }
        }
    }

    fn build_endorsed_batch(&mut self, batch: OpeningBatch) -> Option<EndorsedBatch> {
        let (epoch, first_sequence) = (&self.epoch, batch.first_sequence);
        // Each iteration but the last verifies or evicts a share.
        loop {
            let selected = self.select_shares(first_sequence)?;
            let unverified = selected.iter().filter(|(_, share)| !share.is_verified);
            let unverified = unverified.map(|&(signer, share)| (signer, share.signature));
            if epoch.verify_endorsements(&batch, unverified.clone()) {
                let signers = selected.iter().map(|&(signer, _)| signer);
                return Some(EndorsedBatch {
                    batch,
                    signers: StakeTally::from_validators(epoch.committee(), signers).into_bitmap(),
                    signatures: selected.iter().map(|(_, share)| share.signature).collect(),
                });
            }
            for (signer, signature) in unverified {
                let shares = &mut self.shares[signer.to_usize()];
                match epoch.verify_endorsements(&batch, [(signer, signature)]) {
                    true => shares.insert(first_sequence, Share { signature, is_verified: true }),
                    false => shares.remove(&first_sequence),
                };
            }
        }
    }

    /// Returns the fewest shares with more than 1/3 of stake, in ascending order of their signers.
    fn select_shares(&self, first_sequence: u64) -> Option<Vec<(ValidatorIndex, Share)>> {
        let (committee, mut stake) = (self.epoch.committee(), Stake(0));
        let mut selected = (committee.iter_validators().zip(&self.shares))
            .filter_map(|(signer, shares)| Some((signer, *shares.get(&first_sequence)?)))
            .collect::<Vec<_>>();
        selected.sort_by_key(|&(signer, _)| Reverse(committee.get_stake(signer)));
        let last_index = selected.iter().position(|&(signer, _)| {
            stake += committee.get_stake(signer);
            committee.exceeds_one_third(stake)
        })?;
        selected.truncate(last_index + 1);
        selected.sort_by_key(|&(signer, _)| signer);
        Some(selected)
    }
}
