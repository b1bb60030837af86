//! A naive ledger that shares no evaluation code with the product. It derives the verdicts from
//! the agreed order, and compares each checkpoint record with them.

mod challenges;
mod details;
mod market;
mod offers;
mod periods;
mod seeds;
mod upgrades;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::BorshDeserialize;
use proofledger_consensus::Commit;
use proofledger_ledger::split_payload;
use proofledger_types::*;

use self::challenges::Challenge;
use self::market::Slot;
use self::upgrades::Upgrades;
use super::ReferencePayload;
use super::announcements::Announcements;
use crate::violation::Checked;
use seeds::Seeds;

/// The obligations that closed at one checkpoint without valid evidence in the agreed order.
pub struct Uncounted {
    /// Those of a void period are included.
    pub proofs: Vec<(SlotId, Period, ProviderId)>,
    pub challenges: Vec<MissedChallenge>,
}

pub struct ReferenceLedger {
    chain: Arc<Chain>,
    /// The epoch whose rules apply to the next commit.
    pub epoch: Arc<Epoch>,
    provider_keys: Vec<PublicKey>,
    customer_keys: Vec<PublicKey>,
    slots: Vec<Slot>,
    market: offers::Market,
    challenges: Vec<Challenge>,
    filed_nonces: BTreeSet<(CustomerId, u64)>,
    closed_challenge_count: usize,
    pruned_challenge_count: usize,
    /// Commits are applied when a record names them, because a record settles two choices that
    /// are only bounded here: when a period is announced, and which challenges close.
    pub unapplied_commits: VecDeque<(Arc<Commit>, ReferencePayload)>,
    pub announcements: Announcements,
    pub seeds: Seeds,
    last_commit: (CommitIndex, Digest, Round),
    checkpoint_round: Round,
    /// The checkpoint that opened `period`.
    opening_index: CheckpointIndex,
    /// A lower and an upper bound on the deadline of `period`.
    pub deadline_bounds: [Round; 2],
    pub period: Period,
    pub period_seed: Digest,
    pub market_sequence: u64,
    pub upgrades: Upgrades,
}

impl ReferenceLedger {
    pub fn new(chain: Arc<Chain>, registry: &Registry, is_honest: Vec<bool>) -> Self {
        let slots = registry.slots.iter().map(|slot| Slot::new(slot.content, Some(slot.provider)));
        let mut ledger = Self {
            market: offers::Market::new(registry),
            provider_keys: registry.providers.iter().map(|record| record.public_key).collect(),
            customer_keys: registry.customers.iter().map(|record| record.public_key).collect(),
            slots: slots.collect(),
            challenges: Vec::new(),
            filed_nonces: BTreeSet::new(),
            closed_challenge_count: 0,
            pruned_challenge_count: 0,
            unapplied_commits: VecDeque::new(),
            announcements: Announcements::new(is_honest),
            seeds: Seeds::new(chain.genesis_epoch()),
            last_commit: (CommitIndex(0), chain.id(), Round(0)),
            checkpoint_round: Round(0),
            opening_index: CheckpointIndex((chain.genesis().version >= 2).into()),
            deadline_bounds: [chain.genesis_epoch().parameters().get_deadline_round(0); 2],
            period: 0,
            period_seed: chain.id(),
            market_sequence: 0,
            upgrades: Upgrades::default(),
            epoch: chain.genesis_epoch().clone(),
            chain,
        };
        ledger.enforce_collateral(&[]);
        ledger
    }

    pub fn count_providers(&self) -> u32 {
        self.provider_keys.len() as u32
    }

    pub fn count_slots(&self) -> u32 {
        self.slots.len() as u32
    }

    pub fn iter_owed_slots(&self) -> impl Iterator<Item = (SlotId, ProviderId)> {
        self.slots.iter().zip(0..).filter_map(|(slot, index)| Some((SlotId(index), slot.owner?)))
    }

    pub fn build_evidence(&self, obligation: Obligation, slot: SlotId, seed: Digest) -> Evidence {
        let content = self.slots[slot.to_usize()].content;
        Evidence::Token(
            Statement::new(obligation, seed, content, ProofScheme::Token).compute_token(),
        )
    }

    /// Applies the commits up to the next checkpoint, which `record` must describe.
    pub fn check_record(&mut self, record: &CheckpointRecord) -> Checked<Uncounted> {
        let CheckpointRecord { checkpoint, missing, .. } = record;
        let index = checkpoint.index;
        let regular_round =
            self.epoch.parameters().round_up_to_checkpoint(self.checkpoint_round + 1);
        self.checkpoint_round = regular_round.min(self.get_claimed_deadline(checkpoint));
        while self.last_commit.2 < self.checkpoint_round
            && let Some((commit, _payload)) = self.unapplied_commits.pop_front()
        {
            self.apply_commit(&commit, index);
        }
        let actual = (
            checkpoint.round,
            (checkpoint.commit_index, checkpoint.commit_digest, checkpoint.commit_round),
        );
        let expected = (self.checkpoint_round, self.last_commit);
        ensure!(
            Verdict,
            actual == expected,
            "checkpoint {index} is at {actual:?}, expected {expected:?}"
        );

        self.check_details(record)?;
        self.apply_slashes(&record.slashes)?;
        let challenges = self.close_challenges(checkpoint)?;
        challenges
            .iter()
            .for_each(|miss| self.market.add_miss((miss.slot, miss.period, miss.provider)));
        let uncounted = Uncounted { challenges, proofs: self.close_period(checkpoint)? };
        self.close_epoch(checkpoint)?;
        let is_owed = checkpoint.closed_period.is_some_and(|closed| !closed.is_void);
        let slots = uncounted.proofs.iter().filter(|_| is_owed).map(|&(slot, ..)| slot).collect();
        let expected = MissingSet { slots, challenges: uncounted.challenges.clone() };
        ensure!(
            Verdict,
            *missing == expected,
            "checkpoint {index} has {missing:?}, expected {expected:?}"
        );
        ensure!(Verdict, record.verify_contents().is_ok(), "checkpoint {index} has wrong roots");
        Ok(uncounted)
    }

    fn apply_commit(&mut self, commit: &Commit, covering_index: CheckpointIndex) {
        self.prune_challenges(self.last_commit.2);
        let leader_round = commit.leader().round();
        let &EpochDescriptor { first_round, first_checkpoint, .. } = self.epoch.descriptor();
        if self.last_commit.2 < first_round {
            let closing = (first_checkpoint - 1, self.upgrades.previous_closing_round);
            self.announcements.start_epoch(self.epoch.parameters(), closing, leader_round);
        }
        self.postpone_deadline(leader_round);
        self.seeds.is_upgrade_scheduled = self.upgrades.schedule.is_some();
        self.last_commit = (commit.index, commit.compute_digest(), leader_round);
        for block in &commit.blocks {
            let Some((header, bytes)) = split_payload(block.payload(), self.epoch.limits()) else {
                continue;
            };
            let Some(bodies) = self.authenticate_submissions(bytes) else { continue };
            if block.reference() == commit.leader().reference()
                && !self.seeds.apply_leader(&self.epoch, commit, &header)
            {
                continue;
            }
            self.record_support(block.author(), &header.votes);
            if let Some(certificate) = header.certificate {
                self.announcements.add_certificate(
                    &self.chain,
                    &certificate,
                    block.author(),
                    leader_round,
                    covering_index - 1,
                );
            }
            for body in bodies {
                self.apply_submission(body);
            }
        }
        self.seeds.finish_commit(&self.epoch, commit);
        self.seed_challenges(covering_index);
    }

    /// Returns `None` if any submission is malformed or has an invalid signature, or if there are
    /// too many items.
    fn authenticate_submissions(&self, mut bytes: &[u8]) -> Option<Vec<SubmissionBody>> {
        let mut bodies = Vec::new();
        while !bytes.is_empty() {
            let Submission { body, signature } = Submission::deserialize(&mut bytes).ok()?;
            let public_key = *match body {
                SubmissionBody::Proofs { provider, .. }
                | SubmissionBody::Acceptances { provider, .. }
                | SubmissionBody::Response { provider, .. } => {
                    self.provider_keys.get(provider.to_usize())?
                }
                SubmissionBody::Challenge { customer, .. }
                | SubmissionBody::Challenges { customer, .. } => {
                    self.customer_keys.get(customer.to_usize())?
                }
                SubmissionBody::Market { .. } => &self.chain.genesis().market_public_key,
            };
            let signed = SignedMessage { public_key, message: &encode(&body), signature };
            bodies.push(
                self.chain
                    .identity()
                    .verify_signature(Domain::Submission, &signed)
                    .then_some(body)?,
            );
        }
        let item_count: usize = bodies.iter().map(SubmissionBody::count_items).sum();
        (item_count <= self.epoch.limits().block_items).then_some(bodies)
    }

    /// The clients sign only for their own obligations, so ownership needs no check.
    fn apply_submission(&mut self, body: SubmissionBody) {
        match body {
            SubmissionBody::Proofs { period, proofs, .. } if period == self.period => {
                self.apply_proofs(period, proofs)
            }
            SubmissionBody::Response { challenge, evidence, .. } => {
                self.apply_response(challenge, evidence)
            }
            SubmissionBody::Challenge { customer, slot, nonce, expiry_round } => {
                self.file_challenge(customer, slot, nonce, expiry_round)
            }
            SubmissionBody::Challenges { customer, slots, first_nonce, expiry_round } => {
                for (slot, index) in slots.into_iter().zip(0..) {
                    self.file_challenge(
                        customer,
                        slot,
                        first_nonce.wrapping_add(index),
                        expiry_round,
                    );
                }
            }
            SubmissionBody::Market { sequence, operation } if sequence == self.market_sequence => {
                self.market_sequence += u64::from(self.apply_operation(operation));
            }
            SubmissionBody::Acceptances { acceptances, .. } => {
                acceptances.iter().for_each(|acceptance| self.apply_acceptance(acceptance));
            }
            SubmissionBody::Proofs { .. } | SubmissionBody::Market { .. } => {}
        }
    }
}
