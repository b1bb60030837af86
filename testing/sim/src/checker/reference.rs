//! A naive ledger that shares no evaluation code with the product. It derives the verdicts from
//! the agreed order, and compares each checkpoint record with them.

mod challenges;
mod committees;
mod details;
mod events;
mod extents;
mod lifecycle;
mod market;
mod offers;
mod overload;
mod periods;
mod restart;
mod seeds;
mod submissions;
mod upgrades;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use proofledger_consensus::{Block, Commit};
use proofledger_ledger::split_payload;
use proofledger_types::*;

use self::challenges::Challenge;
use self::committees::Committees;
use self::lifecycle::Lifecycle;
use self::market::Slot;
use self::overload::Overload;
pub use self::restart::RestartInputs;
use self::upgrades::Upgrades;
use super::ReferencePayload;
use super::announcements::Announcements;
use crate::violation::Checked;
use seeds::Seeds;

use super::finality::ItemKey;

/// The obligations that closed at one checkpoint without valid evidence in the agreed order.
pub struct Uncounted {
    pub proofs: Vec<(SlotId, Period, ProviderId)>,
    pub challenges: Vec<MissedChallenge>,
    /// Those of `challenges` that are not slashed.
    pub waived_challenges: Vec<ChallengeId>,
}

#[derive(Clone)]
pub struct ReferenceLedger {
    chain: Arc<Chain>,
    /// The epoch whose rules apply to the next commit.
    pub epoch: Arc<Epoch>,
    provider_keys: Vec<PublicKey>,
    customer_keys: Vec<PublicKey>,
    slots: Vec<Slot>,
    market: offers::Market,
    pub lifecycle: Lifecycle,
    challenges: Vec<Challenge>,
    extent_quotas: BTreeMap<CustomerId, u32>,
    next_extent_quotas: BTreeMap<CustomerId, u32>,
    pub filed_nonces: BTreeSet<(CustomerId, u64)>,
    /// The customer of each ordered challenge that the limit under overload rejected.
    pub limited_customers: Vec<CustomerId>,
    /// The challenges that customers other than the first have filed since the checker last took it.
    pub filed_other_count: u64,
    closed_challenge_count: usize,
    pruned_challenge_count: usize,
    /// Commits are applied when a record names them, so the state is that of the last checkpoint.
    pub unapplied_commits: VecDeque<(Arc<Commit>, ReferencePayload)>,
    pub announcements: Announcements,
    pub seeds: Seeds,
    last_commit: (CommitIndex, Digest, Round),
    checkpoint_round: Round,
    /// The round up to which deadlines have passed.
    closed_round: Round,
    /// No commit below this leader round announces an obligation or files a challenge.
    pub grace_end_round: Round,
    /// Present while `period` is one that a recovery has reopened.
    waived_slots: Option<BTreeSet<SlotId>>,
    /// The checkpoint that opened `period`.
    opening_index: CheckpointIndex,
    /// The leader round of the commit that opened `period`.
    opening_round: Round,
    /// The leader round of the commit that announced `period`.
    announcement_round: Option<Round>,
    /// The deadline of `period`.
    pub deadline_round: Round,
    settled_round: Round,
    overload: Overload,
    /// The rounds that overload has added to all deadlines of periods.
    pub overload_rounds: u64,
    pub counted_proof_count: u64,
    pub period: Period,
    pub period_seed: Digest,
    pub market_sequence: u64,
    /// The applied operations, and the acceptances that have given a slot a new owner.
    pub effective_items: std::collections::BTreeSet<ItemKey>,
    /// The signed copies by which items have taken effect.
    pub effective_copies: BTreeSet<(ItemKey, Digest)>,
    /// The operation that has used each sequence number.
    pub used_operations: BTreeMap<u64, MarketOperation>,
    pub upgrades: Upgrades,
    event_log: events::EventLog,
    pub committees: Committees,
}

impl ReferenceLedger {
    pub fn new(chain: Arc<Chain>, registry: &Registry) -> Self {
        let slots = registry.slots.iter().map(|slot| Slot::new(slot.content, Some(slot.provider)));
        let mut ledger = Self {
            market: offers::Market::new(registry),
            lifecycle: Lifecycle::new(chain.genesis().market_public_key),
            provider_keys: registry.providers.iter().map(|record| record.public_key).collect(),
            customer_keys: registry.customers.iter().map(|record| record.public_key).collect(),
            slots: slots.collect(),
            challenges: Vec::new(),
            extent_quotas: BTreeMap::new(),
            next_extent_quotas: BTreeMap::new(),
            filed_nonces: BTreeSet::new(),
            limited_customers: Vec::new(),
            filed_other_count: 0,
            closed_challenge_count: 0,
            pruned_challenge_count: 0,
            unapplied_commits: VecDeque::new(),
            announcements: Announcements::default(),
            seeds: Seeds::new(chain.genesis_epoch()),
            last_commit: (CommitIndex(0), chain.id(), Round(0)),
            checkpoint_round: Round(0),
            closed_round: Round(0),
            grace_end_round: Round(0),
            waived_slots: None,
            used_operations: BTreeMap::new(),
            opening_index: CheckpointIndex(1),
            opening_round: Round(0),
            announcement_round: None,
            deadline_round: chain.genesis_epoch().parameters().get_deadline_round(0),
            settled_round: Round(0),
            overload: Overload::default(),
            overload_rounds: 0,
            counted_proof_count: 0,
            period: 0,
            period_seed: chain.id(),
            market_sequence: 0,
            effective_items: Default::default(),
            effective_copies: BTreeSet::new(),
            upgrades: Upgrades::default(),
            event_log: events::EventLog::new(registry),
            committees: Committees::default(),
            epoch: chain.genesis_epoch().clone(),
            chain,
        };
        ledger.release_uncovered_slots(&BTreeSet::new());
        ledger
    }

    pub fn count_providers(&self) -> u32 {
        self.provider_keys.len() as u32
    }

    pub fn count_slots(&self) -> u32 {
        self.slots.len() as u32
    }

    /// Returns the deadline of `period` once only overload can move it, within its limit.
    pub fn get_announced_deadline(&self) -> Option<Round> {
        self.announcement_round.map(|_| self.deadline_round)
    }

    /// Returns whether `obligation` is open and has no valid evidence.
    pub fn is_outstanding(&self, obligation: Obligation) -> bool {
        match obligation {
            Obligation::Proof { slot, period } => {
                (self.slots.get(slot.to_usize())).is_some_and(|slot| {
                    period == self.period && slot.owner.is_some() && !slot.is_proved
                })
            }
            Obligation::Response { challenge } => {
                challenge.to_usize() >= self.closed_challenge_count
                    && self
                        .challenges
                        .get(challenge.to_usize())
                        .is_some_and(|each| !each.is_answered)
            }
        }
    }

    pub fn iter_owed_slots(&self) -> impl Iterator<Item = (SlotId, ProviderId)> {
        self.slots.iter().zip(0..).filter_map(|(slot, index)| Some((SlotId(index), slot.owner?)))
    }

    pub fn build_evidence(&self, obligation: Obligation, slot: SlotId, seed: Digest) -> Evidence {
        let content = self.slots[slot.to_usize()].content;
        let parameters = self.epoch.parameters();
        let statement = Statement::new(obligation, seed, content, parameters.proof_scheme);
        crate::slots::build_evidence(parameters, &statement)
    }

    /// Applies the commits up to the next checkpoint, which `record` must describe.
    pub fn check_record(&mut self, record: &CheckpointRecord) -> Checked<Uncounted> {
        let CheckpointRecord { checkpoint, missing, .. } = record;
        let index = checkpoint.index;
        while (std::mem::take(&mut self.upgrades.awaits_first_commit)
            || self.last_commit.2 < self.get_next_checkpoint_round())
            && let Some((commit, payload)) = self.unapplied_commits.pop_front()
        {
            self.apply_commit(&commit, &payload, index);
        }
        self.checkpoint_round = self.get_next_checkpoint_round();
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

        let (closed_round, deadline_round) = (self.compute_closed_round(), self.deadline_round);
        self.closed_round = closed_round;
        self.check_details(record)?;
        self.apply_slashes(&record.slashes)?;
        let challenges = self.close_challenges(checkpoint, closed_round)?;
        let mut waived_challenges = Vec::new();
        for miss in &challenges {
            if self.is_waived(miss.slot) || self.challenges[miss.challenge.to_usize()].is_waived {
                waived_challenges.push(miss.challenge);
            } else {
                self.market.add_miss((miss.slot, miss.period, miss.provider));
            }
        }
        let proofs = self.close_period(checkpoint, closed_round)?;
        let uncounted = Uncounted { challenges, proofs, waived_challenges };
        self.close_epoch(checkpoint, closed_round)?;
        let timing = Some(CheckpointTiming {
            closed_round,
            saturated_rounds: self.overload.saturated_rounds,
            period_opened_round: self.opening_round,
            closed_period_deadline: (deadline_round <= closed_round).then_some(deadline_round),
        });
        let actual =
            (checkpoint.get_deadline_round(self.epoch.parameters()), checkpoint.get_timing());
        let expected = (self.deadline_round, timing);
        ensure!(
            Verdict,
            actual == expected,
            "checkpoint {index} has the deadline and timing {actual:?}, expected {expected:?}"
        );
        let slots = uncounted.proofs.iter().map(|&(slot, ..)| slot).collect();
        let expected = MissingSet { slots, challenges: uncounted.challenges.clone() };
        ensure!(
            Verdict,
            *missing == expected,
            "checkpoint {index} has {missing:?}, expected {expected:?}"
        );
        ensure!(Verdict, record.verify_contents().is_ok(), "checkpoint {index} has wrong roots");
        self.check_events(record)?;
        Ok(uncounted)
    }

    fn get_next_checkpoint_round(&self) -> Round {
        let regular_round =
            self.epoch.parameters().round_up_to_checkpoint(self.checkpoint_round + 1);
        let is_between = (self.checkpoint_round + 1..regular_round).contains(&self.deadline_round);
        if is_between { self.deadline_round } else { regular_round }
    }

    /// Returns the round up to which deadlines pass at the current checkpoint.
    fn compute_closed_round(&self) -> Round {
        let lacks_seed = self.seeds.next_period_seed.is_none();
        let seed_limit = if lacks_seed { self.deadline_round - 1 } else { Round::MAX };
        self.checkpoint_round.min(self.settled_round).min(seed_limit)
    }

    fn apply_commit(
        &mut self,
        commit: &Commit,
        payload: &ReferencePayload,
        covering_index: CheckpointIndex,
    ) {
        self.prune_challenges(self.last_commit.2);
        let leader_round = commit.leader().round();
        let previous_round = self.last_commit.2;
        self.market.period_amounts.insert(self.period, self.epoch.parameters().slash_amount);
        let previous_saturated_rounds = self.overload.saturated_rounds;
        self.overload.start_commit(&self.epoch, payload, previous_round, leader_round);
        if self.overload.is_witnessed {
            self.renew_pause_limit(previous_saturated_rounds);
        }
        self.last_commit = (commit.index, commit.compute_digest(), leader_round);
        self.settled_round = payload.settled_round;
        self.postpone_unannounced_period();

        let mut groups = Vec::new();
        for block in &commit.blocks {
            if self.apply_block(commit, block).is_none() {
                self.announcements.record_offense(self.epoch.get_id(block.author()), leader_round);
            }
        }
        for fragment in &payload.fragments {
            let submissions = self.authenticate_fragment(fragment);
            if submissions.is_none() {
                self.announcements.record_offense(self.epoch.get_id(fragment.author), leader_round);
            }
            groups.push((submissions, fragment.is_delayed));
        }
        self.seeds.finish_commit(&self.epoch, commit);
        for (submissions, is_delayed) in groups {
            submissions.iter().flatten().for_each(|each| self.apply_submission(each, is_delayed));
        }
        self.apply_overload(previous_round);
        self.seed_challenges(covering_index);
        if !self.is_in_grace() {
            self.announce_challenges(covering_index - 1);
            self.announce_period();
        }
    }

    /// Applies the header of `block`. Returns `None` if the block is ignored.
    fn apply_block(&mut self, commit: &Commit, block: &Block) -> Option<()> {
        let (epoch, author) = (self.epoch.clone(), block.author());
        let (header, _) = split_payload(block.payload(), epoch.config())?;
        let reveal = (block.reference() == commit.leader().reference())
            .then(|| self.seeds.find_reveal(&epoch, block, &header))
            .flatten();
        if reveal.is_some_and(|vote| !epoch.verify_aggregate(&[author], &vote.digest, &vote.share))
            || header.certificate.is_some_and(|certificate| {
                !self.announcements.add_certificate(
                    &epoch,
                    &certificate,
                    epoch.get_id(author),
                    self.last_commit.2,
                )
            })
        {
            return None;
        }
        if let Some(vote) = reveal {
            self.seeds.add_reveal(vote.share);
        }
        self.committees
            .reports
            .insert(epoch.get_id(author), (self.last_commit.2, header.ready_candidates));
        self.record_support(
            epoch.get_id(author),
            header.supported_version.filter(|_| !header.is_support_withheld),
        );
        Some(())
    }
}
