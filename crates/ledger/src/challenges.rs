//! Retrieval challenges, from their commit until shortly after their deadline.

mod capacity;
mod deadlines;
mod encoding;
mod extents;
mod filing_times;
mod openings;
mod provider_index;
mod replay_set;

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Announcement, ChallengeId, ChallengeRequest, ChallengeTiming, CheckpointIndex, CustomerId,
    OpenChallenge, Parameters, Period, ProtocolConfig, ProviderId, Round, SlotId,
};

pub use self::capacity::Filer;
use self::capacity::{CustomerUsage, UnclosedOpenings};
pub use self::deadlines::ChallengeClock;
pub use self::encoding::ChallengeTimes;
use self::extents::ExtentChallenges;
pub use self::filing_times::FilingTimes;
pub use self::openings::Target;
use self::openings::{OpeningNumber, OpeningState, Openings, compute_interval_end};
use self::replay_set::ReplaySet;
use crate::accounts::Accounts;
use crate::ledger::CommitSummary;
use crate::seed_chain::SeedChain;
use crate::segment_writer::PartCache;

/// What all challenges of one commit share.
#[derive(BorshSerialize, BorshDeserialize)]
struct ChallengeBatch {
    /// The first checkpoint after the challenges below `end` were all seeded. Its certificate
    /// announces the batch.
    covering_index: Option<CheckpointIndex>,
    earliest_deadline_round: Round,
    /// The announced deadline, and from the close on the round of the closing checkpoint.
    deadline_round: Option<Round>,
    /// The ledger's `saturated_rounds` at the announcement.
    #[borsh(skip)]
    saturated_rounds: u64,
    /// What was left of the response window when an epoch ended.
    remaining_rounds: Option<u64>,
    /// An upper bound on the `expiry_round` of the requests.
    max_expiry_round: Round,
    /// One past the last challenge of the batch.
    end: ChallengeId,
}

/// One challenge of an opening.
#[derive(BorshSerialize, BorshDeserialize)]
struct Member {
    opening: OpeningNumber,
    /// Whose share of the memory it uses. Protocol version 1 has no shares.
    customer: Option<CustomerId>,
}

/// The state of one challenge.
pub struct Challenge {
    pub terms: OpenChallenge,
    pub provider: ProviderId,
    pub period: Period,
    pub is_answered: bool,
    announcement: Option<Announcement>,
    is_closed: bool,
    remaining_rounds: Option<u64>,
}

/// Challenges are announced and closed in committed order, so each stage of their life is a
/// contiguous range of one queue.
#[derive(Default)]
pub struct ChallengeQueue {
    members: VecDeque<Member>,
    /// By identifier. A member never changes.
    member_parts: PartCache,
    first_id: ChallengeId,
    /// Every challenge below it has passed its deadline.
    closed_end: ChallengeId,
    batches: VecDeque<ChallengeBatch>,
    /// The count of forgotten batches modulo 2^32, which a snapshot of protocol version 1 holds.
    first_batch_number: u32,
    openings: Openings,
    requests: ReplaySet,
    usage: CustomerUsage,
    /// The unanswered openings that each customer has created.
    created_openings: CustomerUsage,
    unclosed_openings: UnclosedOpenings<ProviderId>,
    /// Snapshot format 5 appends them.
    pub extents: ExtentChallenges,
    /// Terms have a `timing`, as from protocol version 3.
    has_timing: bool,
    /// The snapshot format of protocol version 1 no longer suffices.
    needs_current_format: bool,
}

impl ChallengeQueue {
    /// Starts protocol version 3 after the commit at `leader_round`.
    pub fn start_timing(&mut self, leader_round: Round) {
        (self.has_timing, self.needs_current_format) = (true, true);
        self.openings.set_seeded_rounds(std::iter::repeat(leader_round));
    }

    /// Returns the number of openings that are neither answered nor closed.
    pub fn count_open_openings(&self) -> u64 {
        self.openings.open().entry_count() as u64
    }

    /// Returns how many of [`Self::count_open_openings`] start with a challenge of `customer`.
    pub fn count_created_openings(&self, customer: CustomerId) -> u64 {
        self.created_openings.get_count(customer) as u64
    }

    /// Returns whether a challenge for `target` would join an opening, under the rules of version 3.
    pub fn has_joinable_opening(
        &self,
        config: &ProtocolConfig,
        seeds: &SeedChain,
        target: Target,
    ) -> bool {
        self.find_joinable_interval(config, seeds, target).is_some()
    }

    /// Returns the end of the interval of the latest opening of `target`, if no reveal has followed it.
    fn find_joinable_interval(
        &self,
        config: &ProtocolConfig,
        seeds: &SeedChain,
        target: Target,
    ) -> Option<Round> {
        let due_count = seeds.reveal_count() + config.seed_delay_reveals;
        self.openings.find_latest_interval(target, due_count).filter(|_| config.waits_for_reveals)
    }

    pub fn closed_end(&self) -> ChallengeId {
        self.closed_end
    }

    pub fn get_next_id(&self) -> ChallengeId {
        ChallengeId(self.first_id.0 + self.members.len() as u64)
    }

    pub fn count_seeded_openings(&self) -> u64 {
        self.openings.seeded_count()
    }

    pub fn get_challenge(&self, id: ChallengeId) -> Option<Challenge> {
        let batch_index = self.batches.partition_point(|batch| batch.end <= id);
        let batch = self.batches.get(batch_index).filter(|_| id >= self.first_id)?;
        let opening @ &OpeningState { target, summary, is_shared, .. } = self.get_opening(id);
        let seed = summary.sequence.map(|sequence| self.openings.get_seed(sequence));
        let announcement = batch.get_announcement();
        let timing = ChallengeTiming { seeded_round: seed.map(|(_, round)| round), announcement };
        Some(Challenge {
            terms: OpenChallenge {
                challenge: id,
                slot: target.slot,
                seed: seed.unwrap_or_default().0,
                earliest_deadline_round: batch.earliest_deadline_round,
                opening: is_shared.then_some(summary),
                timing: self.has_timing.then_some(timing),
                extent_index: self.extents.get_extent_index(id),
            },
            provider: target.provider,
            period: target.period,
            is_answered: opening.is_answered(id),
            announcement,
            is_closed: id < self.closed_end,
            remaining_rounds: batch.remaining_rounds,
        })
    }

    /// Loads the opening of `id` into the cache and returns its target, if `id` is retained.
    pub fn prefetch_opening(&self, id: ChallengeId) -> Option<Target> {
        let member = self.members.get(id.0.checked_sub(self.first_id.0)? as usize)?;
        Some(black_box(*self.openings.get_state(member.opening)).target)
    }

    /// `id` must be retained.
    pub fn is_answered(&self, id: ChallengeId) -> bool {
        self.get_opening(id).is_answered(id)
    }

    /// `id` must be retained.
    pub fn get_slot(&self, id: ChallengeId) -> SlotId {
        self.get_opening(id).target.slot
    }

    /// Returns the first of `ids` that is retained and has a customer, and the customers from there on.
    /// Only the challenges of protocol version 1 have none.
    pub fn list_customers(
        &self,
        ids: Range<ChallengeId>,
    ) -> Option<(ChallengeId, Vec<CustomerId>)> {
        let members = (ids.start.0.max(self.first_id.0)..ids.end.0)
            .map(|id| self.get_member(ChallengeId(id)));
        let customers: Vec<_> = members.filter_map(|member| member.customer).collect();
        let first = ChallengeId(ids.end.0 - customers.len() as u64);
        (!customers.is_empty()).then_some((first, customers))
    }

    pub fn find_request(&self, request: ChallengeRequest) -> Option<ChallengeId> {
        match request.extent_index {
            Some(_) => self.extents.find_request(request),
            None => self.requests.find_request(request),
        }
    }

    /// Iterates in ascending order over the first challenges of the openings that `provider` owes.
    pub fn iter_open(
        &self,
        provider: ProviderId,
        from: ChallengeId,
    ) -> impl Iterator<Item = ChallengeId> {
        self.openings.open().iter_provider(provider, from).map(|(id, ())| id)
    }

    /// Iterates over the slot, period and provider of each challenge that is neither answered nor closed.
    pub fn iter_unanswered(&self) -> impl Iterator<Item = (SlotId, Period, ProviderId)> {
        (self.closed_end.0..self.get_next_id().0).map(ChallengeId).filter_map(|id| {
            let opening = self.get_opening(id);
            let Target { slot, period, provider } = opening.target;
            (!opening.is_answered(id)).then_some((slot, period, provider))
        })
    }

    /// Iterates from `from` over the slot and customer of each challenge that is not closed.
    pub fn iter_unclosed(
        &self,
        from: ChallengeId,
    ) -> impl Iterator<Item = (ChallengeId, SlotId, Option<CustomerId>)> {
        let ids = (from.max(self.closed_end).0..self.get_next_id().0).map(ChallengeId);
        ids.map(|id| (id, self.get_slot(id), self.get_member(id).customer))
    }

    /// Loads the index of the openings that `provider` owes into the cache.
    pub fn prefetch_provider(&self, provider: ProviderId) {
        self.openings.prefetch_provider(provider);
    }

    /// Iterates over those of [`Self::iter_open`] that are seeded, by `sequence`.
    pub fn iter_seeded(
        &self,
        provider: ProviderId,
        from_sequence: u64,
    ) -> impl Iterator<Item = ChallengeId> {
        self.openings.iter_seeded(provider, from_sequence)
    }

    /// Returns whether `customer`, one of `customer_count`, can file a challenge against `provider`.
    pub fn has_capacity(
        &self,
        config: &ProtocolConfig,
        accounts: &Accounts,
        (customer, customer_count): (CustomerId, u32),
        provider: ProviderId,
    ) -> bool {
        let (limits, retained_count) = (&config.limits, self.members.len());
        if config.shares_openings {
            let limit = limits.retained_challenges;
            return self.usage.has_capacity(customer, customer_count, retained_count, limit);
        }
        retained_count < limits.retained_challenges
            && self.openings.open().entry_count() < limits.open_challenges
            && accounts.get_account(provider).is_some_and(|account| {
                account.open_challenge_count < limits.open_challenges_per_provider as u32
            })
    }

    /// Returns whether a challenge of `customer` for `target` joins an opening, or may start one
    /// within the limit of its provider.
    pub fn has_provider_capacity(
        &self,
        config: &ProtocolConfig,
        (accounts, seeds, filing_times): (&Accounts, &SeedChain, &FilingTimes),
        (customer, customer_count): (CustomerId, u32),
        target: Target,
        leader_round: Round,
    ) -> bool {
        let account = accounts.get_account(target.provider).expect("an owner is registered");
        let limit = config.compute_opening_limit(account.owed_slots.len());
        let window_index = leader_round.0 / config.parameters.response_window_rounds;
        let mut count = self.unclosed_openings.count_openings(target.provider);
        if count >= limit {
            // Only answered openings may exceed the limit, so a provider's backlog never does.
            count = (filing_times.scale_to_window(&config.parameters, self.closed_end, count))
                .max(self.openings.open().count_provider_entries(target.provider));
        }
        self.unclosed_openings.has_capacity(
            target.provider,
            Filer { customer, index: customer.0, customer_count },
            (count, limit),
            window_index,
        ) || self.has_joinable_opening(config, seeds, target)
    }

    /// Returns the provider and the customer of `id`, if it is the first of a shared opening.
    fn find_creator(&self, id: ChallengeId) -> Option<(ProviderId, CustomerId)> {
        let OpeningState { target, summary, .. } = self.get_opening(id);
        let customer = self.get_member(id).customer.filter(|_| summary.first_challenge == id)?;
        Some((target.provider, customer))
    }

    /// Rebuilds what a snapshot omits, including `open_challenge_count` in `accounts`.
    pub fn restore_indexes(&mut self, accounts: &mut Accounts) {
        self.openings.restore_indexes(accounts, self.closed_end);
        self.extents.close_challenges(self.first_id..self.closed_end);
        let customers = self.members.iter().filter_map(|member| member.customer);
        customers.for_each(|customer| self.usage.add_challenge(customer));
        for (_, id) in self.openings.open().iter_keys() {
            if let Some(customer) = self.get_member(id).customer {
                self.created_openings.add_challenge(customer);
            }
        }
        for id in (self.closed_end.0..self.get_next_id().0).map(ChallengeId) {
            if let Some((provider, customer)) = self.find_creator(id) {
                self.unclosed_openings.add_opening(provider, customer);
            }
        }
    }

    /// Files `request` against the owner of its slot, whom `target` names. [`Self::finish_batch`]
    /// and [`Self::seed_openings`] must follow in the same commit.
    pub fn file_challenge(
        &mut self,
        config: &ProtocolConfig,
        accounts: &mut Accounts,
        seeds: &SeedChain,
        request: ChallengeRequest,
        target: Target,
        leader_round: Round,
    ) {
        let id = self.get_next_id();
        let member = if config.shares_openings {
            self.usage.add_challenge(request.customer);
            self.needs_current_format = true;
            let opening = if request.extent_index.is_some() {
                self.openings.add_due_opening(id, target, true)
            } else {
                let end_round =
                    self.find_joinable_interval(config, seeds, target).unwrap_or_else(|| {
                        compute_interval_end(
                            request.slot,
                            leader_round,
                            config.opening_interval_rounds,
                        )
                    });
                self.openings.add_member(id, target, end_round)
            };
            Member { opening, customer: Some(request.customer) }
        } else {
            Member { opening: self.openings.add_due_opening(id, target, false), customer: None }
        };
        if self.openings.get_state(member.opening).summary.first_challenge == id {
            self.openings.insert_open(accounts, member.opening);
            if let Some(customer) = member.customer {
                self.created_openings.add_challenge(customer);
                self.unclosed_openings.add_opening(target.provider, customer);
            }
        } else {
            // The provider's status counts the members.
            accounts.edit_account(target.provider);
        }
        self.members.push_back(member);
        match request.extent_index {
            Some(_) => self.extents.add_challenge(id, request, target.provider, leader_round),
            None => self.requests.insert_request(request, id),
        }
    }

    /// Ends the challenges of the commit at `leader_round`. An empty batch is dropped.
    pub fn finish_batch(&mut self, parameters: &Parameters, leader_round: Round) {
        let end = self.get_next_id();
        if end > self.batches.back().map_or(self.first_id, |last| last.end) {
            let interval_end = self.openings.get_last_interval_end().unwrap_or_default();
            let window_end = leader_round.max(interval_end) + parameters.response_window_rounds;
            self.batches.push_back(ChallengeBatch {
                covering_index: None,
                earliest_deadline_round: parameters.round_up_to_checkpoint(window_end),
                deadline_round: None,
                saturated_rounds: 0,
                remaining_rounds: None,
                max_expiry_round: leader_round + parameters.challenge_lifetime_rounds,
                end,
            });
        }
    }

    /// Seeds the openings that are due at `commit`, which checkpoint `covering_index` covers.
    /// Returns their first challenges, by `sequence`.
    pub fn seed_openings(
        &mut self,
        config: &ProtocolConfig,
        accounts: &mut Accounts,
        commit: &CommitSummary,
        seeds: &SeedChain,
        covering_index: CheckpointIndex,
    ) -> Vec<ChallengeId> {
        let seed =
            if config.shares_openings { seeds.derive_opening_seed(config) } else { commit.digest };
        self.openings.advance_intervals(
            commit.leader_round,
            seeds.reveal_count(),
            config.seed_delay_reveals,
        );
        let next_id = self.get_next_id();
        let seeded = self.openings.seed_due_openings(seed, commit.leader_round, next_id);
        for &id in &seeded {
            // The provider's status holds the seed.
            accounts.edit_account(self.get_opening(id).target.provider);
        }
        let seeded_end = self.openings.find_first_unseeded().unwrap_or(next_id);
        let uncovered =
            self.batches.iter_mut().rev().take_while(|batch| batch.covering_index.is_none());
        for batch in uncovered.filter(|batch| batch.end <= seeded_end) {
            batch.covering_index = Some(covering_index);
        }
        seeded
    }

    /// Counts a valid response to `id`, which must not be closed, for every challenge of its opening
    /// that is not closed.
    pub fn mark_answered(&mut self, accounts: &mut Accounts, id: ChallengeId) {
        let number = self.get_member(id).opening;
        self.openings.mark_answered(number, self.closed_end);
        self.remove_open(accounts, number);
    }

    /// Removes the opening, which is seeded, from its provider's status if it is there.
    fn remove_open(&mut self, accounts: &mut Accounts, number: OpeningNumber) {
        if let Some(first_challenge) = self.openings.remove_open(accounts, number)
            && let Some(customer) = self.get_member(first_challenge).customer
        {
            self.created_openings.remove_challenge(customer);
        }
    }

    /// Forgets what closed and expired `retention_rounds` before `round`. A challenge outlives its
    /// request, so `Limits::retained_challenges` also bounds the replay set.
    pub fn prune_history(&mut self, round: Round, retention_rounds: u64) {
        let cutoff_round = round.saturating_sub(retention_rounds);
        self.requests.start_commit(cutoff_round);
        let is_obsolete = |batch: &mut ChallengeBatch| {
            batch.end <= self.closed_end
                && batch.deadline_round <= Some(cutoff_round)
                && batch.max_expiry_round <= cutoff_round
        };
        while let Some(batch) = self.batches.pop_front_if(is_obsolete) {
            let members = self.members.drain(..(batch.end.0 - self.first_id.0) as usize);
            let customers = members.filter_map(|member| member.customer);
            customers.for_each(|customer| self.usage.remove_challenge(customer));
            self.first_id = batch.end;
            self.first_batch_number = self.first_batch_number.wrapping_add(1);
        }
        self.openings.prune_history(self.first_id);
        self.extents.prune_history(self.first_id);
    }

    /// `id` must be retained.
    fn get_member(&self, id: ChallengeId) -> &Member {
        &self.members[(id.0 - self.first_id.0) as usize]
    }

    fn get_opening(&self, id: ChallengeId) -> &OpeningState {
        self.openings.get_state(self.get_member(id).opening)
    }
}
