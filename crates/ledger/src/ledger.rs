//! The replicated state and its transitions.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use proofledger_types::api::Quota;
use proofledger_types::{
    ChallengeId, ChallengeRequest, Checkpoint, CheckpointIndex, CheckpointRecord, ClosedPeriod,
    CommitIndex, Digest, Epoch, KeyOwner, MarketOperation, MissingSet, ProviderId, RecoveryPoint,
    Registry, Round, SlotChangeReason, SlotId,
};

use crate::OrderedCommit;
use crate::accounts::Accounts;
use crate::challenges::{ChallengeClock, ChallengeQueue, Target};
use crate::deadlines::Closure;
use crate::events::describe_operation;
use crate::market::{Market, OwnerList};
use crate::overload::{CountedEvidence, Overload};
use crate::payload::{Item, ParsedPayload};
use crate::period::PeriodState;
use crate::prefetch::PREFETCH_GROUP_SIZE;
use crate::seed_chain::{SeedChain, SeedSchedule};
use crate::segment_writer::SegmentWriter;
use crate::slashing::{PendingMisses, Slasher};
use crate::snapshot_extension::{Version5State, Version6State};
use crate::upgrades::Upgrades;

pub type SharedLedger = Arc<RwLock<Ledger>>;

/// The evaluated state of the market.
pub struct Ledger {
    pub(crate) epoch: Arc<Epoch>,
    pub(crate) state: State,
    pub(crate) accounts: Accounts,
}

/// The part of a [`Ledger`] that a snapshot holds.
#[derive(BorshDeserialize)]
pub struct State {
    pub commit: CommitSummary,
    pub checkpoint_index: CheckpointIndex,
    /// The next regular one. A postponed deadline can precede it.
    pub next_checkpoint_round: Round,
    pub open_period: PeriodState,
    /// Kept to answer the resubmission of a proof that was counted just before the deadline.
    pub previous_period: Option<PeriodState>,
    pub market: Market,
    pub challenges: ChallengeQueue,
    pub slasher: Slasher,
    #[borsh(skip)]
    pub seeds: SeedChain,
    #[borsh(skip)]
    pub postponed_rounds: u64,
    #[borsh(skip)]
    pub upgrades: Upgrades,
    #[borsh(skip)]
    pub closure: Closure,
    #[borsh(skip)]
    pub overload: Overload,
    #[borsh(skip)]
    pub seed_schedule: SeedSchedule,
    #[borsh(skip)]
    pub recovery_points: Vec<RecoveryPoint>,
    #[borsh(skip)]
    pub version5: Version5State,
    #[borsh(skip)]
    pub version6: Version6State,
}

impl State {
    /// Appends the fields that `BorshDeserialize` reads.
    pub fn append_encoding(
        &self,
        accounts: &Accounts,
        writer: &mut SegmentWriter,
    ) -> std::io::Result<()> {
        (&self.commit, self.checkpoint_index, self.next_checkpoint_round).serialize(writer)?;
        (&self.open_period, &self.previous_period).serialize(writer)?;
        self.market.append_encoding(accounts, writer)?;
        self.challenges.append_encoding(writer)?;
        self.slasher.serialize(writer)
    }
}

/// The last commit whose items have been applied.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct CommitSummary {
    pub index: CommitIndex,
    pub digest: Digest,
    pub leader_round: Round,
    pub time_ms: u64,
}

impl Ledger {
    pub(crate) fn new(epoch: Arc<Epoch>, registry: Arc<Registry>) -> Self {
        let mut market = Market::new(registry);
        let owners = market.take_owners();
        // A provider learns what it owes from a certified status, and genesis has none.
        let opening_index = CheckpointIndex(epoch.config().postpones_deadlines.into());
        let state = State {
            commit: CommitSummary { digest: epoch.chain_id(), ..CommitSummary::default() },
            checkpoint_index: CheckpointIndex(0),
            next_checkpoint_round: epoch.parameters().round_up_to_checkpoint(Round(1)),
            open_period: PeriodState::new(0, epoch.chain_id(), opening_index, &market),
            previous_period: None,
            market,
            challenges: ChallengeQueue::default(),
            slasher: Slasher::default(),
            seeds: SeedChain::default(),
            postponed_rounds: 0,
            upgrades: Upgrades::default(),
            closure: Closure::default(),
            overload: Overload::default(),
            seed_schedule: SeedSchedule::default(),
            recovery_points: Vec::new(),
            version5: Version5State::default(),
            version6: Version6State::default(),
        };
        let mut ledger = Self::from_state(epoch, state, owners);
        if ledger.epoch.config().uses_streams {
            ledger.start_streams();
        }
        ledger.enforce_collateral();
        ledger.emit_slot_changes();
        ledger.start_heartbeat_samples();
        ledger
    }

    /// Rebuilds the indexes over `state`. Every provider has its registered collateral.
    pub(crate) fn from_state(epoch: Arc<Epoch>, mut state: State, owners: OwnerList) -> Self {
        let mut accounts = Accounts::new(&state.market, owners);
        for index in state.open_period.proved.iter_ones() {
            let placement = accounts.get_placement(SlotId(index as u32));
            accounts.mark_proved(placement.expect("a proved slot has an owner"));
        }
        state.challenges.restore_indexes(&mut accounts);
        for (owner, public_key) in state.version5.keys.iter_keys() {
            accounts.keys.insert_rotated(owner, public_key);
        }
        Self { epoch, state, accounts }
    }

    /// Applies the items in the `payloads` of `commit`, then the announcements and slashes that follow from the
    /// ordered certificates up to `certified_index`. Deadlines pass afterwards, in
    /// [`Self::close_checkpoint`], so the closing commit still counts.
    ///
    /// Returns the first challenges of the openings that it seeds.
    pub(crate) fn apply_commit<'a>(
        &mut self,
        commit: &OrderedCommit,
        payloads: impl Iterator<Item = &'a ParsedPayload<'a>>,
        certified_index: CheckpointIndex,
    ) -> Vec<ChallengeId> {
        self.state.challenges.prune_history(
            self.state.commit.leader_round,
            self.epoch.config().challenge_retention_rounds,
        );
        let &OrderedCommit { index, digest, leader_round, time_ms, .. } = commit;
        let round_count = leader_round - self.state.commit.leader_round;
        self.state.commit = CommitSummary { index, digest, leader_round, time_ms };
        if self.epoch.config().uses_streams {
            self.state.closure.settled_round = commit.settled_round;
            self.start_overload_commit(commit, round_count);
        }
        if self.epoch.config().limits_openings_by_time {
            let State { challenges, version5, .. } = &mut self.state;
            version5.filing_times.start_commit(
                challenges.closed_end(),
                challenges.get_next_id(),
                time_ms,
            );
        }
        self.add_delayed_digest();
        self.postpone_unannounced_period();
        let mut evidence = CountedEvidence::default();
        for payload in payloads {
            let previous_count = self.accounts.proved_count();
            for group in payload.items.chunks(PREFETCH_GROUP_SIZE) {
                self.prefetch_changes(group);
                for item in group {
                    if let Item::Response(id, _) = *item
                        && payload.is_delayed
                        && !self.state.challenges.is_answered(id)
                    {
                        evidence.delayed_response_count += 1;
                        evidence.urgent_response_count += u64::from(self.is_challenge_urgent(id));
                    }
                    self.apply_item(item);
                }
            }
            let proof_count = u64::from(self.accounts.proved_count() - previous_count);
            evidence.proof_count += proof_count;
            if payload.is_delayed {
                evidence.delayed_proof_count += proof_count;
            }
        }
        self.apply_overload(commit, round_count, &evidence);

        let (clock, is_in_grace) = (self.get_challenge_clock(), self.is_in_grace(leader_round));
        let (config, state) = (self.epoch.config(), &mut self.state);
        state.challenges.finish_batch(&config.parameters, leader_round);
        let covering_index = state.checkpoint_index + 1;
        let seeded = state.challenges.seed_openings(
            config,
            &mut self.accounts,
            &state.commit,
            &state.seeds,
            covering_index,
        );
        let is_recent = certified_index + config.recent_checkpoint_count >= covering_index;
        if !is_in_grace {
            if is_recent || !config.postpones_deadlines {
                let accounts = &mut self.accounts;
                state.challenges.announce_batches(config, accounts, &clock, certified_index);
            }
            state.open_period.record_announcement(certified_index, leader_round);
        }
        state.slasher.slash_misses(&mut self.accounts, certified_index, &self.epoch, time_ms);
        self.advance_next_seed();
        seeded
    }

    pub(crate) fn get_challenge_clock(&self) -> ChallengeClock {
        ChallengeClock {
            leader_round: self.state.commit.leader_round,
            saturated_rounds: self.state.overload.saturated_rounds,
        }
    }

    pub(crate) fn apply_item(&mut self, item: &Item) {
        if item.get_signer().is_some_and(|(owner, index)| !self.is_current_key(owner, index)) {
            return;
        }
        match *item {
            Item::Proof(slot, placement) => {
                if self.state.open_period.proved.insert(slot.to_usize()) {
                    self.accounts.mark_proved(placement);
                }
            }
            Item::Response(id, _) => self.state.challenges.mark_answered(&mut self.accounts, id),
            Item::Challenge(request, _) => self.apply_request(request),
            Item::Acceptance { slot, sequence, .. } => self.apply_acceptance(slot, sequence),
            Item::Market { sequence, ref operation, .. } => {
                self.apply_operation(sequence, operation)
            }
            Item::Provider(ref operation, _) => self.apply_provider_operation(operation),
            Item::Authority(ref operation) => self.apply_authority_operation(operation),
        }
    }

    fn apply_operation(&mut self, sequence: u64, operation: &MarketOperation) {
        let result = self.check_new_operation(sequence, operation);
        let (config, market) = (self.epoch.config(), &mut self.state.market);
        match result {
            Ok(()) => {
                let deposits = &mut self.state.version5.deposits;
                market.apply_operation(config, &mut self.accounts, deposits, operation);
                self.update_schedule(operation);
                self.update_grace(operation);
                self.update_waivers(operation);
                self.update_records(operation);
                if let MarketOperation::RotateKey(rotation) = operation {
                    self.append_key(KeyOwner::Account(rotation.account), rotation.public_key);
                }
            }
            Err(reason) if reason.uses_sequence() && config.records_rejections => {
                market.record_operation(config, operation, Some(reason));
            }
            Err(_) => return,
        }
        let signer = (sequence, self.get_current_key_index(KeyOwner::Market));
        self.emit_event(describe_operation(signer, operation, result.err()));
    }

    /// Applies `operation` if it sets a customer or a quota, or refunds a slash.
    fn update_records(&mut self, operation: &MarketOperation) {
        let state = &mut self.state.version5;
        match *operation {
            MarketOperation::SetSlotCustomer { customer, ref slots } => slots
                .iter()
                .for_each(|&slot| state.slot_customers.schedule_customer(slot, customer)),
            MarketOperation::SetQuota { customer, challenge_quota, extent_quota } => {
                state.quotas.schedule_quota(customer, Quota { challenge_quota, extent_quota })
            }
            MarketOperation::RefundSlash { slash_sequence, .. } => {
                state.refunded_slashes.insert(slash_sequence);
            }
            _ => {}
        }
    }

    fn apply_request(&mut self, request: ChallengeRequest) {
        let leader_round = self.state.commit.leader_round;
        if self.state.challenges.find_request(request).is_none()
            && let Ok(provider) = self.check_request(request, leader_round)
        {
            let State { open_period, challenges, seeds, version5, .. } = &mut self.state;
            match request.extent_index {
                Some(_) => version5.quotas.add_filed_extent(request.customer),
                None => open_period.challenge_counts[request.customer.to_usize()] += 1,
            }
            let (config, accounts) = (self.epoch.config(), &mut self.accounts);
            let target = Target { slot: request.slot, period: open_period.period, provider };
            challenges.file_challenge(config, accounts, seeds, request, target, leader_round);
        }
    }

    pub(crate) fn is_checkpoint_due(&self) -> bool {
        self.get_next_checkpoint_round() <= self.state.commit.leader_round
    }

    /// Passes the deadlines that the next checkpoint closes. The returned record lacks its roots and
    /// digests, which the caller computes outside the write lock.
    pub(crate) fn close_checkpoint(&mut self) -> CheckpointRecord {
        let (round, deadline_round) =
            (self.get_next_checkpoint_round(), self.get_period_deadline());
        let (closed_round, clock) = (self.advance_closure(round), self.get_challenge_clock());
        let (parameters, state) = (self.epoch.parameters(), &mut self.state);
        let index = state.checkpoint_index + 1;
        state.checkpoint_index = index;
        state.next_checkpoint_round = parameters.round_up_to_checkpoint(round + 1);

        let closed_challenge_start = state.challenges.closed_end();
        let mut challenges = state.challenges.close_batches(
            parameters,
            &mut self.accounts,
            &clock,
            closed_round,
            round,
        );
        let period = state.open_period.period;
        let closed_period = (closed_round >= deadline_round)
            .then(|| state.open_period.summarize_close(parameters, deadline_round));
        let proofs = closed_period.map_or(Vec::new(), |closed| self.find_missing_proofs(closed));
        let slots = proofs.iter().map(|&(slot, _)| slot).collect();
        let missing = MissingSet { slots, challenges: challenges.clone() };
        self.apply_waivers(&mut challenges);
        let (proofs, challenges) = (proofs.into(), challenges.into());
        self.state.slasher.add_misses(PendingMisses { index, period, proofs, challenges });
        if let Some(closed) = closed_period {
            self.state.postponed_rounds += round - deadline_round;
            self.open_next_period(closed, &missing.slots);
        }
        self.start_record(round, closed_period, closed_challenge_start, missing)
    }

    /// Returns the record of the checkpoint that has just closed, without its roots and digests.
    pub(crate) fn start_record(
        &mut self,
        round: Round,
        closed_period: Option<ClosedPeriod>,
        closed_challenge_start: ChallengeId,
        missing: MissingSet,
    ) -> CheckpointRecord {
        let state = &mut self.state;
        let checkpoint = Checkpoint {
            chain_id: self.epoch.chain_id(),
            index: state.checkpoint_index,
            round,
            commit_index: state.commit.index,
            commit_digest: state.commit.digest,
            commit_round: state.commit.leader_round,
            commit_time_ms: state.commit.time_ms,
            period: state.open_period.period,
            period_seed: state.open_period.seed,
            closed_period,
            challenge_count: state.challenges.get_next_id().0,
            closed_challenge_start,
            closed_challenge_end: state.challenges.closed_end(),
            missing_proof_count: missing.slots.len() as u32,
            missed_challenge_count: missing.challenges.len() as u32,
            slash_count: state.slasher.slash_count(),
            provider_count: state.market.count_providers(),
            ..Checkpoint::default()
        };
        CheckpointRecord {
            checkpoint,
            missing,
            details: Default::default(),
            slashes: state.slasher.take_slashes(),
            events: state.version5.events.take_events(),
        }
    }

    fn find_missing_proofs(&self, closed: ClosedPeriod) -> Vec<(SlotId, ProviderId)> {
        if closed.is_void {
            return Vec::new();
        }
        let unproved_slots = self.state.open_period.iter_unproved_slots();
        let owed_slots = unproved_slots.filter(|&slot| !self.is_waived(slot));
        owed_slots.filter_map(|slot| Some((slot, self.accounts.get_owner(slot)?))).collect()
    }

    /// Runs under the rules of the closing epoch. "Opening a period" in `docs/reference/protocol.md`
    /// gives the reason for the position of each step.
    fn open_next_period(&mut self, closed: ClosedPeriod, missing_slots: &[SlotId]) {
        self.end_waivers();
        self.schedule_accepted_offers();
        self.schedule_due_releases();
        let seed = self.take_opening_seed();
        let restores_releases = self.must_restore_releases();
        let State { market, challenges, slasher, checkpoint_index, .. } = &mut self.state;
        let evicted_slots = match closed.is_void {
            true => Vec::new(),
            false => market
                .schedule_evictions(missing_slots, self.epoch.parameters().eviction_miss_count),
        };
        if restores_releases {
            market.restore_releases(self.epoch.config(), &mut self.accounts, &evicted_slots);
        }
        self.accounts.clear_proofs();
        market.apply_pending_changes(&mut self.accounts);
        let period = closed.period + 1;
        let oldest_challenge = challenges.get_challenge(challenges.closed_end());
        slasher.prune_periods(oldest_challenge.map_or(period, |challenge| challenge.period));
        let opened = PeriodState::new(period, seed, *checkpoint_index, market);
        self.state.previous_period = Some(std::mem::replace(&mut self.state.open_period, opened));
        if self.epoch.config().uses_streams {
            self.state.closure.period_opened_round = self.state.commit.leader_round;
            self.reset_period_extension();
        }
        self.postpone_unannounced_period();
        self.set_release_reason(evicted_slots, SlotChangeReason::Evicted);
        self.raise_withdrawn_totals();
        self.enforce_collateral();
        self.remove_ended_releases();
        self.pay_withdrawals();
        self.state.version5.slot_customers.apply_schedule();
        self.state.version5.quotas.apply_schedule();
        self.emit_slot_changes();
        self.rotate_heartbeat_samples();
    }
}
