//! A naive implementation of docs/reference/protocol.md, in the latest protocol version.
//! It keeps all history and has no index.

mod challenges;
mod lifecycle;
mod offers;
mod pause;
mod proposals;

use std::collections::{BTreeMap, BTreeSet};

use proofledger_types::*;

use self::challenges::ModelChallenge;
use self::lifecycle::ModelLifecycle;
use self::pause::ModelPause;
use crate::harness::{SEED, StreamState, derive_commit_digest};

struct ModelPeriod {
    parameters: Parameters,
    seed: Digest,
    owners: Vec<Option<ProviderId>>,
    quotas: Vec<u32>,
    opening_index: CheckpointIndex,
    /// The seed round, and the number of reveals, at the announcement.
    announcement: Option<(Round, u64)>,
    next_seed: Option<Digest>,
    proved: BTreeSet<usize>,
    heartbeat_sample: Vec<ProviderId>,
}

/// One commit, without its ignored blocks.
pub struct ModelCommit<'a> {
    pub round: Round,
    /// Each with the index of the key that has signed it.
    pub bodies: &'a [(SubmissionBody, KeyIndex)],
    pub certified_index: CheckpointIndex,
    pub reveal: Option<BlsSignature>,
    pub streams: StreamState,
}

/// What the model predicts for one checkpoint.
#[derive(Debug, PartialEq)]
pub struct ModelRecord {
    pub round: Round,
    pub closed_round: Round,
    pub saturated_rounds: u64,
    pub closed_period: Option<ClosedPeriod>,
    pub deadline_round: Round,
    pub challenge_count: u64,
    pub closed_challenges: Vec<u64>,
    pub missing: MissingSet,
    pub details: VerdictDetails,
    pub slashes: Vec<Slash>,
    pub provider_root: Digest,
}

#[derive(Default)]
pub struct Model {
    parameters: Parameters,
    /// The pending parameters, and their first period.
    proposal: Option<(Parameters, Period)>,
    /// What must cover a slot. While a period opens, it is the greater amount of that and the closed one.
    covering_amount: Amount,
    /// The last checkpoint that has ended an epoch.
    closing_index: CheckpointIndex,
    round: Round,
    deadline_round: Round,
    settled_round: Round,
    /// The leader round of each commit.
    commit_rounds: Vec<Round>,
    seed_chain: Digest,
    reveal_count: u64,
    pub pause: ModelPause,
    collateral: Vec<Amount>,
    quotas: Vec<u32>,
    slot_count: usize,
    pending_owners: BTreeMap<usize, Option<ProviderId>>,
    pending_deposits: Vec<(ProviderId, Amount)>,
    sequence: u64,
    periods: Vec<ModelPeriod>,
    challenges: Vec<ModelChallenge>,
    closed_challenge_count: usize,
    opening_count: u64,
    /// Every miss, as the slash that it would cause.
    misses: Vec<Slash>,
    slashes: Vec<Slash>,
    pub records: Vec<ModelRecord>,
    pub eviction_count: usize,
    chain_id: Digest,
    /// Every offer, by sequence.
    offers: Vec<offers::ModelOffer>,
    pub lifecycle: ModelLifecycle,
    pub acceptance_count: usize,
    pub release_count: usize,
}

fn is_valid_token(obligation: Obligation, seed: Digest, slot: SlotId, evidence: &Evidence) -> bool {
    let statement =
        Statement::new(obligation, seed, SEED.derive_slot_content(slot), ProofScheme::Token);
    *evidence == Evidence::Token(statement.compute_token())
}

impl Model {
    pub fn new(chain: &Chain, registry: &Registry) -> Self {
        let mut model = Self {
            parameters: chain.genesis_epoch().parameters().clone(),
            collateral: registry.providers.iter().map(|record| record.collateral).collect(),
            quotas: registry.customers.iter().map(|record| record.challenge_quota).collect(),
            slot_count: registry.slots.len(),
            chain_id: chain.id(),
            lifecycle: ModelLifecycle::new(chain.genesis().market_public_key, registry),
            pending_owners: registry
                .slots
                .iter()
                .map(|slot| Some(slot.provider))
                .enumerate()
                .collect(),
            ..Self::default()
        };
        model.open_period(chain.id(), CheckpointIndex(1));
        model
    }

    pub fn apply_commit(&mut self, commit: ModelCommit) {
        let ModelCommit { round, bodies, certified_index, reveal, streams } = commit;
        let previous_round = std::mem::replace(&mut self.round, round);
        self.commit_rounds.push(round);
        self.settled_round = round.min(streams.max_settled_round.unwrap_or(Round::MAX));
        self.advance_seed_chain(reveal);
        self.start_pause_commit(previous_round, streams);
        self.postpone_deadline();
        for (body, key_index) in bodies {
            match self.is_authorized(body, *key_index) {
                true => _ = self.apply_body(body),
                false => self.lifecycle.count_effect("replaced key"),
            }
        }
        self.finish_pause_commit();
        self.seed_challenges();
        self.apply_certificate(certified_index.max(self.closing_index));
        self.take_next_seed();
        let last_round = self.records.last().map_or(Round(0), |record| record.round);
        for crossed_round in Round::iter(last_round + 1..=round) {
            if self.is_checkpoint_round(crossed_round) || crossed_round == self.deadline_round {
                self.emit_checkpoint(crossed_round);
                if self.closing_index == self.records.len() as u64 {
                    self.start_epoch();
                    break;
                }
            }
        }
    }

    fn advance_seed_chain(&mut self, reveal: Option<BlsSignature>) {
        if let Some(reveal) = reveal {
            self.seed_chain = Digest::hash_value("proofledger/v2/seed", &(self.seed_chain, reveal));
            self.reveal_count += 1;
        }
        let commit_index = self.commit_rounds.len();
        if commit_index > 64 && commit_index.is_multiple_of(64) {
            let digest = derive_commit_digest(self.commit_rounds[commit_index - 65]);
            self.seed_chain = Digest::hash_value("proofledger/v3/seed", &(self.seed_chain, digest));
        }
    }

    fn compute_seed(&self, purpose: &str) -> Digest {
        Digest::hash_value(&format!("proofledger/v4/{purpose}-seed"), &self.seed_chain)
    }

    fn take_next_seed(&mut self) {
        let (seed, open) = (self.compute_seed("period"), self.periods.last_mut().unwrap());
        let is_due = |(round, count)| self.round >= round && self.reveal_count > count;
        if open.announcement.is_some_and(is_due) {
            open.next_seed.get_or_insert(seed);
        }
    }

    fn is_checkpoint_round(&self, round: Round) -> bool {
        round.is_multiple_of(self.parameters.checkpoint_interval_rounds)
            || round.is_multiple_of(self.parameters.period_rounds)
    }

    fn apply_body(&mut self, body: &SubmissionBody) -> Option<()> {
        let open_period = self.periods.len() as Period - 1;
        let open = self.periods.last_mut()?;
        match *body {
            SubmissionBody::Proofs { provider, period, ref proofs } => {
                for &SlotProof { slot, ref evidence } in proofs {
                    if period == open_period
                        && open.owners.get(slot.to_usize()) == Some(&Some(provider))
                        && is_valid_token(
                            Obligation::Proof { slot, period },
                            open.seed,
                            slot,
                            evidence,
                        )
                        && open.proved.insert(slot.to_usize())
                    {
                        self.pause.new_proof_count += 1;
                    }
                }
            }
            SubmissionBody::Response { provider, challenge, ref evidence } => {
                self.apply_response(provider, challenge, evidence)?;
            }
            SubmissionBody::Challenges { customer, ref slots, first_nonce, expiry_round } => {
                for (&slot, nonce) in slots.iter().zip(first_nonce..) {
                    self.apply_body(&SubmissionBody::Challenge {
                        customer,
                        slot,
                        nonce,
                        expiry_round,
                    });
                }
            }
            SubmissionBody::Challenge { customer, slot, expiry_round, .. } => {
                let provider = (*open.owners.get(slot.to_usize())?)?;
                let quota = open.quotas.get(customer.to_usize())?.checked_sub(1)?;
                let lifetime = self.round..=self.round + self.parameters.challenge_lifetime_rounds;
                if !lifetime.contains(&expiry_round)
                    || self.challenges.iter().any(|entry| entry.body == *body)
                {
                    return None;
                }
                if self.lifecycle.is_in_maintenance(provider, self.round) {
                    self.lifecycle.count_effect("maintenance");
                    return None;
                }
                self.add_challenge(body, customer, (slot, open_period, provider))?;
                self.periods.last_mut()?.quotas[customer.to_usize()] = quota;
            }
            // Every slot of the model has the scheme `token`.
            SubmissionBody::ExtentChallenge { .. } => {}
            SubmissionBody::Acceptances { provider, period, ref acceptances } => {
                acceptances.iter().for_each(|entry| self.apply_acceptance(provider, period, entry));
            }
            SubmissionBody::Market { sequence, ref operation } => {
                self.sequence +=
                    u64::from(sequence == self.sequence && self.apply_operation(operation));
            }
            SubmissionBody::Provider(ref signed) => self.apply_provider_operation(signed),
            SubmissionBody::Authority(ref signed) => self.apply_authority_operation(signed),
        }
        Some(())
    }

    fn apply_operation(&mut self, operation: &MarketOperation) -> bool {
        use MarketOperation::*;
        let next_provider = ProviderId(self.collateral.len() as u32);
        let next_slot = SlotId(self.slot_count as u32);
        match *operation {
            RegisterProvider { record, .. } if self.lifecycle.has_key(record.public_key) => {
                return false;
            }
            RegisterProvider { provider, record } if provider == next_provider => {
                self.lifecycle.register_key(Account::Provider(provider), record.public_key);
                self.collateral.push(record.collateral);
            }
            RegisterCustomer { customer, record } if customer.to_usize() == self.quotas.len() => {
                self.lifecycle.register_key(Account::Customer(customer), record.public_key);
                self.quotas.push(record.challenge_quota);
            }
            AddCollateral { provider, amount } if provider < next_provider => {
                self.pending_deposits.push((provider, amount));
            }
            AssignSlot { slot, record } if slot == next_slot && record.provider < next_provider => {
                self.slot_count += 1;
                self.assign_slot(slot, record.provider);
            }
            MoveSlot { slot, provider } if slot < next_slot && provider < next_provider => {
                self.assign_slot(slot, provider);
            }
            ReleaseSlot { slot } if slot < next_slot => {
                self.remove_offer(slot);
                self.pending_owners.insert(slot.to_usize(), None);
            }
            RotateKey(ref rotation) => return self.rotate_key(rotation),
            _ => return false,
        }
        true
    }

    fn apply_certificate(&mut self, index: CheckpointIndex) {
        self.announce_challenges(index);
        let step = self.parameters.period_rounds.div_ceil(4).min(1024);
        let announcement = (Round(self.deadline_round.0 / step * step), self.reveal_count);
        for period in self.periods.iter_mut().filter(|period| period.opening_index <= index) {
            period.announcement.get_or_insert(announcement);
        }
        for miss in self.misses.extract_if(.., |miss| miss.checkpoint <= index) {
            if self
                .slashes
                .iter()
                .all(|slash| (slash.slot, slash.period) != (miss.slot, miss.period))
            {
                let collateral = &mut self.collateral[miss.provider.to_usize()];
                let amount =
                    self.periods[miss.period as usize].parameters.slash_amount.min(*collateral);
                *collateral -= amount;
                self.slashes.push(Slash {
                    sequence: self.slashes.len() as u64,
                    amount,
                    time_ms: Some(self.round.0 * 100),
                    ..miss
                });
            }
        }
    }

    fn postpone_deadline(&mut self) {
        let period_rounds = self.parameters.period_rounds;
        let is_short = |left: u64| 4 * left < period_rounds || left + 32 < period_rounds;
        while self.periods.last().unwrap().announcement.is_none()
            && is_short(self.deadline_round.saturating_sub(self.round))
        {
            self.deadline_round += 1;
        }
    }

    fn emit_checkpoint(&mut self, round: Round) {
        let (checkpoint, period) = (self.records.len() as u64 + 1, self.periods.len() - 1);
        let &ModelPeriod { ref owners, ref proved, next_seed, .. } = &self.periods[period];
        let seed_limit = if next_seed.is_some() { Round::MAX } else { self.deadline_round - 1 };
        let closed_round = round.min(self.settled_round).min(seed_limit);
        let due_challenges = self.list_due_challenges(closed_round);
        let mut missing_providers = Vec::new();
        let closed_period = (closed_round >= self.deadline_round).then_some(ClosedPeriod {
            period: period as Period,
            is_void: false,
            slot_count: owners.len() as u32,
        });
        let (mut missing, mut closed_challenges) = (MissingSet::default(), Vec::new());
        let mut unowed_slots = Bitmap::default();
        if closed_period.is_some() {
            unowed_slots = Bitmap::new(owners.len());
            for slot in (0..owners.len()).filter(|slot| !proved.contains(slot)) {
                if owners[slot].is_none() {
                    unowed_slots.insert(slot);
                }
            }
        }
        let mut add_miss = |slot, period, provider, challenge| {
            self.misses.push(Slash {
                sequence: 0,
                slot,
                period,
                provider,
                amount: Amount(0),
                challenge,
                checkpoint: CheckpointIndex(checkpoint),
                time_ms: None,
            });
        };
        if let Some(ClosedPeriod { period, .. }) = closed_period {
            for (slot, owner) in (0..).map(SlotId).zip(owners) {
                if let Some(provider) = owner.filter(|_| !proved.contains(&slot.to_usize())) {
                    missing.slots.push(slot);
                    missing_providers.push((slot, provider));
                    add_miss(slot, period, provider, None);
                }
            }
        }
        for entry in &mut self.challenges[due_challenges] {
            let MissedChallenge { challenge, slot, period, provider, .. } = entry.miss;
            closed_challenges.push(challenge.0);
            if std::mem::take(&mut entry.is_open) {
                missing.challenges.push(entry.miss);
                add_miss(slot, period, provider, Some(challenge));
            }
        }
        self.closed_challenge_count += closed_challenges.len();
        if let Some(seed) = next_seed.filter(|_| closed_period.is_some()) {
            self.deadline_round = round;
            self.open_period(seed, CheckpointIndex(checkpoint));
            self.close_epoch(CheckpointIndex(checkpoint), closed_round);
        }
        let reported_count: usize = self.records.iter().map(|record| record.slashes.len()).sum();
        let leaves = self.list_statuses().iter().map(merkle::hash_leaf).collect();
        let challenged_slots =
            closed_challenges.iter().map(|&id| self.challenges[id as usize].miss.slot);
        let mut details = VerdictDetails::new(&unowed_slots, challenged_slots.collect());
        details.add_missing_providers(missing_providers.into_iter());
        if let Some(ClosedPeriod { period, .. }) = closed_period {
            let owners = (0..).map(SlotId).zip(&self.periods[period as usize].owners);
            let leaves = Vec::from_iter(owners.map(|(slot, owner)| {
                merkle::hash_leaf(&(owner, None::<CustomerId>, SEED.derive_slot_content(slot)))
            }));
            let trees = leaves.chunks(1024).map(|leaves| merkle::MerkleTree::new(leaves.to_vec()));
            details.add_states_roots(trees.map(|tree| tree.root()));
        }
        self.records.push(ModelRecord {
            details,
            round,
            closed_round,
            saturated_rounds: self.pause.saturated_rounds,
            closed_period,
            deadline_round: self.deadline_round,
            challenge_count: self.challenges.len() as u64,
            closed_challenges,
            missing,
            slashes: self.slashes[reported_count..].to_vec(),
            provider_root: merkle::MerkleTree::new(leaves).root(),
        });
    }

    fn open_period(&mut self, seed: Digest, opening_index: CheckpointIndex) {
        let due = self.find_due_parameters(self.periods.len() as Period);
        let parameters = due.unwrap_or(&self.parameters).clone();
        self.covering_amount = parameters.slash_amount.max(self.parameters.slash_amount);
        self.schedule_accepted_offers();
        self.schedule_due_releases();
        for (provider, amount) in self.pending_deposits.drain(..) {
            self.collateral[provider.to_usize()] += amount;
        }
        let owners = (0..self.slot_count).map(|slot| self.take_next_owner(slot)).collect();
        let (quotas, proved) = (self.quotas.clone(), BTreeSet::new());
        self.periods.push(ModelPeriod {
            parameters,
            seed,
            owners,
            quotas,
            opening_index,
            announcement: None,
            next_seed: None,
            proved,
            heartbeat_sample: Vec::new(),
        });
        self.deadline_round += self.parameters.period_rounds;
        self.postpone_deadline();
        self.raise_withdrawn_totals();
        self.release_uncovered_slots();
        self.remove_ended_notices();
        self.pay_withdrawals();
        self.open_pause_period();
    }

    fn take_next_owner(&mut self, slot: usize) -> Option<ProviderId> {
        if let Some(owner) = self.pending_owners.remove(&slot) {
            return owner;
        }
        let owner = (*self.periods.last()?.owners.get(slot)?)?;
        let misses = self
            .periods
            .iter()
            .rev()
            .take_while(|period| period.owners.get(slot) == Some(&Some(owner)))
            .take_while(|period| period.parameters.eviction_miss_count > 0)
            .take_while(|period| !period.proved.contains(&slot));
        let is_evicted = (1..=misses.count() as u32).contains(&self.parameters.eviction_miss_count);
        self.eviction_count += usize::from(is_evicted);
        (!is_evicted).then_some(owner)
    }

    pub fn list_statuses(&self) -> Vec<ProviderStatus> {
        let open = self.periods.last().unwrap();
        let build_status = |(provider, &collateral)| {
            let owed: Vec<_> = (0..open.owners.len() as u32)
                .map(SlotId)
                .filter(|slot| open.owners[slot.to_usize()] == Some(provider))
                .map(|slot| OwedSlot { slot, content: SEED.derive_slot_content(slot) })
                .collect();
            let mut proved = Bitmap::new(owed.len());
            for (index, OwedSlot { slot, .. }) in owed.iter().enumerate() {
                if open.proved.contains(&slot.to_usize()) {
                    proved.insert(index);
                }
            }
            let open_challenges = self.list_open_challenges(provider);
            let (owed_count, owed_digest) = (owed.len() as u32, hash_owed_slots(&owed));
            ProviderStatus {
                provider,
                collateral,
                owed_count,
                owed_digest,
                proved,
                open_challenges,
                offers: self.summarize_offers(provider),
                registered_key: self.lifecycle.get_registered_key(provider),
                is_heartbeat_required: self.is_heartbeat_required(provider),
                lifecycle: self.lifecycle.summarize_provider(provider),
            }
        };
        (0..).map(ProviderId).zip(&self.collateral).map(build_status).collect()
    }
}
