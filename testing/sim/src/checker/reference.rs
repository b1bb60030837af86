//! A naive ledger that shares no evaluation code with the product. It derives the verdicts from
//! the agreed order, and compares each checkpoint record with them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::BorshDeserialize;
use proofledger_consensus::Commit;
use proofledger_ledger::split_payload;
use proofledger_types::*;

use super::announcements::Announcements;
use crate::violation::Checked;

struct Slot {
    content: SlotContent,
    owner: Option<ProviderId>,
    /// The owner that a market operation has set for the next period.
    next_owner: Option<Option<ProviderId>>,
    is_proved: bool,
    consecutive_miss_count: u32,
}

impl Slot {
    fn new(content: SlotContent, owner: Option<ProviderId>) -> Self {
        Self { content, owner, next_owner: None, is_proved: false, consecutive_miss_count: 0 }
    }
}

struct Challenge {
    miss: MissedChallenge,
    seed: Digest,
    /// The first checkpoint that covers its creation.
    covering_index: CheckpointIndex,
    is_answered: bool,
    /// The latest expiry that its commit allowed, or its deadline once that has passed, if later.
    last_round: Round,
}

/// The obligations that closed at one checkpoint without valid evidence in the agreed order.
pub struct Uncounted {
    /// Those of a void period are included.
    pub proofs: Vec<(SlotId, Period, ProviderId)>,
    pub challenges: Vec<MissedChallenge>,
}

pub struct ReferenceLedger {
    chain: Arc<Chain>,
    provider_keys: Vec<PublicKey>,
    customer_keys: Vec<PublicKey>,
    slots: Vec<Slot>,
    challenges: Vec<Challenge>,
    filed_nonces: BTreeSet<(CustomerId, u64)>,
    closed_challenge_count: usize,
    pruned_challenge_count: usize,
    /// Commits are applied when a record names them, because a record settles two choices that
    /// are only bounded here: whether a period is void, and which challenges close.
    pub unapplied_commits: VecDeque<Arc<Commit>>,
    pub announcements: Announcements,
    last_commit: (CommitIndex, Digest, Round),
    checkpoint_round: Round,
    /// The checkpoint that opened `period`.
    opening_index: CheckpointIndex,
    pub period: Period,
    pub period_seed: Digest,
    pub market_sequence: u64,
}

impl ReferenceLedger {
    pub fn new(chain: Arc<Chain>, registry: &Registry, is_honest: Vec<bool>) -> Self {
        let slots = registry.slots.iter().map(|slot| Slot::new(slot.content, Some(slot.provider)));
        Self {
            provider_keys: registry.providers.iter().map(|record| record.public_key).collect(),
            customer_keys: registry.customers.iter().map(|record| record.public_key).collect(),
            slots: slots.collect(),
            challenges: Vec::new(),
            filed_nonces: BTreeSet::new(),
            closed_challenge_count: 0,
            pruned_challenge_count: 0,
            unapplied_commits: VecDeque::new(),
            announcements: Announcements::new(is_honest),
            last_commit: (CommitIndex(0), chain.id(), Round(0)),
            checkpoint_round: Round(0),
            opening_index: CheckpointIndex(0),
            period: 0,
            period_seed: chain.id(),
            market_sequence: 0,
            chain,
        }
    }

    pub fn count_slots(&self) -> u32 {
        self.slots.len() as u32
    }

    pub fn iter_owed_slots(&self) -> impl Iterator<Item = (SlotId, ProviderId)> {
        self.slots.iter().zip(0..).filter_map(|(slot, index)| Some((SlotId(index), slot.owner?)))
    }

    pub fn build_evidence(&self, obligation: Obligation, slot: SlotId, seed: Digest) -> Evidence {
        let content = self.slots[slot.to_usize()].content;
        Evidence::Token(Statement { obligation, seed, content }.compute_token())
    }

    /// Applies the commits up to the next checkpoint, which `record` must describe.
    pub fn check_record(&mut self, record: &CheckpointRecord) -> Checked<Uncounted> {
        let CheckpointRecord { checkpoint, missing, .. } = record;
        let index = checkpoint.index;
        self.checkpoint_round = self
            .chain
            .genesis_epoch()
            .parameters()
            .round_up_to_checkpoint(self.checkpoint_round + 1);
        while self.last_commit.2 < self.checkpoint_round
            && let Some(commit) = self.unapplied_commits.pop_front()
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

        let uncounted = Uncounted {
            challenges: self.close_challenges(checkpoint)?,
            proofs: self.close_period(checkpoint)?,
        };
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
        self.last_commit = (commit.index, commit.compute_digest(), leader_round);
        for block in &commit.blocks {
            let Some((header, bytes)) =
                split_payload(block.payload(), self.chain.genesis_epoch().limits())
            else {
                continue;
            };
            let Some(bodies) = self.authenticate_submissions(bytes) else { continue };
            if let Some(certificate) = header.certificate {
                self.announcements.add_certificate(
                    &self.chain,
                    &certificate,
                    block.author(),
                    leader_round,
                );
            }
            for body in bodies {
                self.apply_submission(body, covering_index);
            }
        }
    }

    /// Returns `None` if any submission is malformed or has an invalid signature, or if there are
    /// too many items.
    fn authenticate_submissions(&self, mut bytes: &[u8]) -> Option<Vec<SubmissionBody>> {
        let mut bodies = Vec::new();
        while !bytes.is_empty() {
            let Submission { body, signature } = Submission::deserialize(&mut bytes).ok()?;
            let public_key = *match body {
                SubmissionBody::Proofs { provider, .. }
                | SubmissionBody::Response { provider, .. } => {
                    self.provider_keys.get(provider.to_usize())?
                }
                SubmissionBody::Challenge { customer, .. } => {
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
        (item_count <= self.chain.genesis_epoch().limits().block_items).then_some(bodies)
    }

    /// The clients sign only for their own obligations, so ownership needs no check.
    fn apply_submission(&mut self, body: SubmissionBody, covering_index: CheckpointIndex) {
        let (_, seed, leader_round) = self.last_commit;
        match body {
            SubmissionBody::Proofs { period, proofs, .. } if period == self.period => {
                for SlotProof { slot, evidence } in proofs {
                    let valid = self.build_evidence(
                        Obligation::Proof { slot, period },
                        slot,
                        self.period_seed,
                    );
                    self.slots[slot.to_usize()].is_proved |= evidence == valid;
                }
            }
            SubmissionBody::Response { challenge, evidence, .. } => {
                let Challenge { miss, seed, .. } = self.challenges[challenge.to_usize()];
                let valid =
                    self.build_evidence(Obligation::Response { challenge }, miss.slot, seed);
                self.challenges[challenge.to_usize()].is_answered |= evidence == valid;
            }
            SubmissionBody::Challenge { customer, slot, nonce, expiry_round } => {
                let max_expiry_round = leader_round
                    + self.chain.genesis_epoch().parameters().challenge_lifetime_rounds;
                if let Some(provider) = self.slots[slot.to_usize()].owner
                    && (leader_round..=max_expiry_round).contains(&expiry_round)
                    && self.has_challenge_capacity(provider)
                    && self.filed_nonces.insert((customer, nonce))
                {
                    let challenge = ChallengeId(self.challenges.len() as u64);
                    let miss = MissedChallenge { challenge, slot, period: self.period, provider };
                    self.challenges.push(Challenge {
                        miss,
                        seed,
                        covering_index,
                        is_answered: false,
                        last_round: self.last_commit.2
                            + self.chain.genesis_epoch().parameters().challenge_lifetime_rounds,
                    });
                }
            }
            SubmissionBody::Market { sequence, operation } if sequence == self.market_sequence => {
                self.market_sequence += 1;
                self.apply_operation(operation);
            }
            SubmissionBody::Proofs { .. } | SubmissionBody::Market { .. } => {}
        }
    }

    fn has_challenge_capacity(&self, provider: ProviderId) -> bool {
        let (limits, unclosed) =
            (self.chain.genesis_epoch().limits(), &self.challenges[self.closed_challenge_count..]);
        let open = unclosed.iter().filter(|challenge| !challenge.is_answered);
        self.challenges.len() - self.pruned_challenge_count < limits.retained_challenges
            && open.clone().count() < limits.open_challenges
            && open.filter(|challenge| challenge.miss.provider == provider).count()
                < limits.open_challenges_per_provider
    }

    /// The challenges of one commit, which share a seed, are forgotten together.
    fn prune_challenges(&mut self, round: Round) {
        let closed = &self.challenges[self.pruned_challenge_count..self.closed_challenge_count];
        let is_obsolete = |challenge: &Challenge| {
            challenge.last_round + self.chain.latest_epoch().config().challenge_retention_rounds
                <= round
        };
        let batches = closed.chunk_by(|first, second| first.seed == second.seed);
        self.pruned_challenge_count +=
            batches.take_while(|batch| batch.iter().all(is_obsolete)).flatten().count();
    }

    fn apply_operation(&mut self, operation: MarketOperation) {
        let (slot, next_owner) = match operation {
            MarketOperation::RegisterProvider { record, .. } => {
                return self.provider_keys.push(record.public_key);
            }
            MarketOperation::RegisterCustomer { record, .. } => {
                return self.customer_keys.push(record.public_key);
            }
            MarketOperation::AddCollateral { .. } => return,
            MarketOperation::AssignSlot { slot, record } => {
                self.slots.push(Slot::new(record.content, None));
                (slot, Some(record.provider))
            }
            MarketOperation::MoveSlot { slot, provider } => (slot, Some(provider)),
            MarketOperation::ReleaseSlot { slot } => (slot, None),
        };
        self.slots[slot.to_usize()].next_owner = Some(next_owner);
    }

    fn close_challenges(&mut self, checkpoint: &Checkpoint) -> Checked<Vec<MissedChallenge>> {
        let &Checkpoint { index, round, .. } = checkpoint;
        let (start, end) =
            (self.closed_challenge_count, checkpoint.closed_challenge_end.to_usize());
        let announcement_round =
            round.saturating_sub(self.chain.genesis_epoch().parameters().response_window_rounds);
        let [min_end, max_end] =
            self.announcements.bound_announced_index(announcement_round).map(|announced| {
                self.challenges.partition_point(|challenge| challenge.covering_index <= announced)
            });
        ensure!(
            Verdict,
            checkpoint.closed_challenge_start.to_usize() == start
                && (min_end..=max_end).contains(&end),
            "checkpoint {index} closes challenges below {end}, expected from {min_end} to {max_end}"
        );
        self.closed_challenge_count = end;
        for challenge in &mut self.challenges[start..end] {
            challenge.last_round = round.max(challenge.last_round);
        }
        let unanswered =
            self.challenges[start..end].iter().filter(|challenge| !challenge.is_answered);
        Ok(unanswered.map(|challenge| challenge.miss).collect())
    }

    fn close_period(
        &mut self,
        checkpoint: &Checkpoint,
    ) -> Checked<Vec<(SlotId, Period, ProviderId)>> {
        let (parameters, period) = (self.chain.genesis_epoch().parameters(), self.period);
        if checkpoint.round != parameters.get_deadline_round(period) {
            return Ok(Vec::new());
        }
        let announcement_round = checkpoint.round - parameters.period_rounds.div_ceil(4);
        let announced_bounds = self.announcements.bound_announced_index(announcement_round);
        let expected = announced_bounds.map(|announced| Some(announced < self.opening_index));
        let is_void = checkpoint.closed_period.map(|closed| closed.is_void);
        ensure!(
            Verdict,
            expected.contains(&is_void),
            "period {period} has is_void {is_void:?}, expected one of {expected:?}"
        );

        let unproved =
            self.iter_owed_slots().filter(|(slot, _)| !self.slots[slot.to_usize()].is_proved);
        let unproved = unproved.map(|(slot, provider)| (slot, period, provider)).collect();
        for slot in &mut self.slots {
            let is_proved = std::mem::take(&mut slot.is_proved);
            if is_void == Some(false) {
                slot.consecutive_miss_count =
                    if is_proved { 0 } else { slot.consecutive_miss_count + 1 };
            }
            let is_evicted =
                (1..=slot.consecutive_miss_count).contains(&parameters.eviction_miss_count);
            let owner = slot.next_owner.take().unwrap_or(slot.owner.filter(|_| !is_evicted));
            if owner != slot.owner {
                *slot = Slot::new(slot.content, owner);
            }
        }
        (self.period, self.period_seed, self.opening_index) =
            (period + 1, self.last_commit.1, checkpoint.index);
        Ok(unproved)
    }
}
