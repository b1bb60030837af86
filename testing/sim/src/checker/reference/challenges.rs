//! The reference ledger's rules for challenges and responses.

use proofledger_types::*;

use super::ReferenceLedger;
use crate::slots::build_evidence;
use crate::violation::Checked;

#[derive(Clone)]
pub struct Challenge {
    pub miss: MissedChallenge,
    pub customer: CustomerId,
    pub extent_index: Option<u64>,
    pub commit_round: Round,
    commit_time_ms: u64,
    interval_end: Round,
    /// The number of reveals after the commit that ended the interval.
    reveal_count: Option<u64>,
    pub seed: Option<Digest>,
    /// The first checkpoint that covers the seeds of its commit's and all earlier challenges, or
    /// `CheckpointIndex::MAX` while one is lacking.
    pub covering_index: CheckpointIndex,
    /// The announced deadline, and the saturated rounds at that time.
    pub announcement: Option<(Round, u64)>,
    /// The rounds from the announcement to the deadline.
    pub window_rounds: u64,
    pub is_answered: bool,
    /// Its slot had left its provider at a recovery, or was waived when a period closed.
    pub is_waived: bool,
    /// The latest expiry that its commit allowed, or the round of its close, if that is later.
    pub last_round: Round,
}

impl Challenge {
    fn get_first(&self) -> ChallengeId {
        self.miss.first_challenge.unwrap_or(self.miss.challenge)
    }

    fn get_deadline(&self, epoch: &Epoch, saturated_rounds: u64) -> Option<Round> {
        let (deadline_round, earlier_rounds) = self.announcement?;
        let max_rounds = super::overload::get_max_pause_rounds(epoch);
        Some(deadline_round + (saturated_rounds - earlier_rounds).min(max_rounds))
    }
}

impl ReferenceLedger {
    pub(super) fn file_challenge(&mut self, request: ChallengeRequest) {
        let ChallengeRequest { customer, slot, nonce, expiry_round, extent_index } = request;
        let (.., leader_round) = self.last_commit;
        let max_expiry_round = leader_round + self.epoch.parameters().challenge_lifetime_rounds;
        let Some(provider) = self.slots.get(slot.to_usize()).and_then(|slot| slot.owner) else {
            return;
        };
        let config = self.epoch.config();
        let length = config.opening_interval_rounds;
        let is_end = |round: &Round| round % length == u64::from(slot.0) % length;
        let interval_end =
            Round::iter(leader_round + 1..).find(is_end).expect("the range is unbounded");
        let earlier = self.challenges[self.closed_challenge_count..].iter();
        let mut earlier = earlier.filter(|other| other.extent_index.or(extent_index).is_none());
        let latest =
            earlier.rfind(|other| (other.miss.slot, other.miss.period) == (slot, self.period));
        let joined = latest.filter(|other| {
            other.reveal_count.is_none_or(|count| count == self.seeds.reveal_count)
        });
        if self.is_in_grace()
            || self.is_waived(slot)
            || self.lifecycle.is_in_maintenance(provider, leader_round)
            || !(leader_round..=max_expiry_round).contains(&expiry_round)
            || !self.has_challenge_capacity(customer)
            || match extent_index {
                Some(_) => !self.allows_extent(request, provider),
                None => joined.is_none() && !self.has_provider_capacity(customer, provider),
            }
            || self.filed_nonces.contains(&(customer, nonce))
        {
            return;
        }
        if joined.is_none() && !self.may_create_opening(customer) {
            return self.limited_customers.push(customer);
        }
        self.filed_nonces.insert((customer, nonce));
        self.filed_other_count += u64::from(customer != CustomerId(0));
        let miss = MissedChallenge {
            challenge: ChallengeId(self.challenges.len() as u64),
            slot,
            period: self.period,
            provider,
            first_challenge: joined.map(Challenge::get_first),
        };
        self.challenges.push(Challenge {
            miss,
            customer,
            extent_index,
            commit_round: leader_round,
            commit_time_ms: self.seeds.commit_state.time_ms(),
            interval_end: joined.map_or(interval_end, |other| other.interval_end),
            reveal_count: joined.and_then(|other| other.reveal_count),
            seed: None,
            covering_index: CheckpointIndex::MAX,
            announcement: None,
            window_rounds: config.parameters.response_window_rounds,
            is_answered: false,
            is_waived: false,
            last_round: max_expiry_round,
        });
    }

    /// Iterates over the customer that created each unanswered opening.
    pub(super) fn iter_opening_creators(&self) -> impl Iterator<Item = CustomerId> {
        let unclosed = self.challenges[self.closed_challenge_count..].iter();
        let open = unclosed.filter(|each| each.miss.first_challenge.is_none() && !each.is_answered);
        open.map(|each| each.customer)
    }

    /// Ends a commit after which `newest_index` is the last checkpoint.
    pub(super) fn announce_challenges(&mut self, newest_index: CheckpointIndex) {
        let (parameters, certified_index) = (self.epoch.parameters(), self.announcements.index);
        let age = newest_index - certified_index;
        let is_recent = age < 8 || age * parameters.checkpoint_interval_rounds < 80;
        if !is_recent {
            return;
        }
        let mut previous_deadline = Round(0);
        for challenge in &mut self.challenges[self.closed_challenge_count..] {
            if challenge.covering_index > certified_index {
                break;
            }
            let window_end =
                parameters.round_up_to_checkpoint(self.last_commit.2 + challenge.window_rounds);
            let announcement = (window_end.max(previous_deadline), self.overload.saturated_rounds);
            previous_deadline = challenge.announcement.get_or_insert(announcement).0;
        }
    }

    /// Announces the running windows anew in a witnessed outage, if one has used half of its limit.
    pub(super) fn renew_pause_limit(&mut self, previous_saturated_rounds: u64) {
        let (epoch, saturated_rounds) = (&self.epoch, self.overload.saturated_rounds);
        let open = &mut self.challenges[self.closed_challenge_count..];
        let mut used_rounds =
            open.iter().filter_map(|it| Some(saturated_rounds - it.announcement?.1));
        if used_rounds.any(|rounds| 2 * rounds > super::overload::get_max_pause_rounds(epoch)) {
            for challenge in open {
                let added_rounds = saturated_rounds - previous_saturated_rounds;
                let deadline_round = challenge.get_deadline(epoch, previous_saturated_rounds);
                challenge.announcement =
                    deadline_round.map(|round| (round + added_rounds, saturated_rounds));
            }
        }
    }

    /// Gives each running window its remaining rounds, from the next announcement of `closing_index`.
    pub(super) fn suspend_challenges(
        &mut self,
        closing_index: CheckpointIndex,
        closed_round: Round,
    ) {
        for challenge in &mut self.challenges[self.closed_challenge_count..] {
            if let Some(round) = challenge.get_deadline(&self.epoch, self.overload.saturated_rounds)
            {
                challenge.window_rounds = round.saturating_sub(closed_round);
                (challenge.announcement, challenge.covering_index) = (None, closing_index);
            }
        }
    }

    /// Ends a commit that checkpoint `covering_index` covers.
    pub(super) fn seed_challenges(&mut self, covering_index: CheckpointIndex) {
        let (leader_round, reveal_count) = (self.last_commit.2, self.seeds.reveal_count);
        let delay_reveals = self.epoch.config().seed_delay_reveals;
        let unclosed = &mut self.challenges[self.closed_challenge_count..];
        for challenge in unclosed.iter_mut() {
            if challenge.extent_index.is_some()
                || challenge.interval_end <= leader_round
                    && reveal_count
                        >= *challenge.reveal_count.get_or_insert(reveal_count) + delay_reveals
            {
                challenge.seed.get_or_insert_with(|| self.seeds.derive_seed("opening"));
            }
        }
        let commits =
            unclosed.chunk_by_mut(|first, second| first.commit_round == second.commit_round);
        let seeded = commits.take_while(|commit| commit.iter().all(|each| each.seed.is_some()));
        for challenge in seeded.flatten() {
            challenge.covering_index = covering_index.min(challenge.covering_index);
        }
    }

    pub fn build_response_evidence(&self, terms: &OpenChallenge) -> Evidence {
        let (parameters, content) =
            (self.epoch.parameters(), self.slots[terms.slot.to_usize()].content);
        build_evidence(parameters, &terms.to_statement(content, parameters.proof_scheme))
    }

    /// Returns the statement of `challenge`, if it is seeded and not closed.
    pub(super) fn find_open_statement(&self, challenge: ChallengeId) -> Option<Statement> {
        let &Challenge { miss, seed, extent_index, .. } =
            self.challenges.get(challenge.to_usize())?;
        let seed = seed.filter(|_| challenge.to_usize() >= self.closed_challenge_count)?;
        let (obligation, content) =
            (Obligation::Response { challenge }, self.slots[miss.slot.to_usize()].content);
        let statement =
            Statement::new(obligation, seed, content, self.epoch.parameters().proof_scheme);
        Some(Statement { shared_slot: Some(miss.slot), extent_index, ..statement })
    }

    pub(super) fn apply_response(
        &mut self,
        challenge: ChallengeId,
        evidence: Evidence,
        is_delayed: bool,
    ) {
        let Some(statement) = self.find_open_statement(challenge) else { return };
        let named @ &Challenge { is_answered, .. } = &self.challenges[challenge.to_usize()];
        let first = named.get_first();
        if evidence == build_evidence(self.epoch.parameters(), &statement) {
            if is_delayed && !is_answered {
                self.overload.delayed_response_count += 1;
                let window_rounds = self.epoch.parameters().response_window_rounds;
                let deadline = named.get_deadline(&self.epoch, self.overload.saturated_rounds);
                if deadline.is_some_and(|round| round <= self.last_commit.2 + window_rounds / 2) {
                    self.overload.urgent_response_count += 1;
                }
            }
            for other in &mut self.challenges[self.closed_challenge_count..] {
                other.is_answered |= other.get_first() == first;
            }
        }
    }

    fn has_provider_capacity(&self, customer: CustomerId, provider: ProviderId) -> bool {
        let slot_count = self.iter_owed_slots().filter(|&(_, owner)| owner == provider).count();
        let parameters = self.epoch.parameters();
        let window_ms =
            (parameters.response_window_rounds * parameters.min_round_interval_ms) as usize;
        let limit = self.epoch.limits().base_provider_openings
            + (slot_count * window_ms / 64_000)
                .min(512 * window_ms / 1000)
                .max(slot_count * window_ms / 256_000);
        let is_counted = |each: &&Challenge| {
            each.miss.provider == provider && each.miss.first_challenge.is_none()
        };
        let unclosed = self.challenges[self.closed_challenge_count..].iter().filter(is_counted);
        let own_count = unclosed.clone().filter(|each| each.customer == customer).count();
        let has_share = own_count < (limit / 4 / self.customer_keys.len()).max(1);
        let group_count = self.customer_keys.len().div_ceil((limit / 8).max(1));
        let window_index = (self.last_commit.2.0 / parameters.response_window_rounds) as usize;
        let is_in_group = customer.to_usize() % group_count == window_index % group_count;
        let reserve_count = usize::from(has_share) + usize::from(is_in_group && own_count == 0);
        let oldest = self.challenges.get(self.closed_challenge_count);
        let now_ms = self.seeds.commit_state.time_ms();
        let elapsed_ms =
            oldest.map_or(0, |each| now_ms.saturating_sub(each.commit_time_ms)) as usize;
        let unanswered_count = unclosed.clone().filter(|each| !each.is_answered).count();
        let scaled_count =
            unclosed.count() * window_ms / elapsed_ms.clamp(window_ms, 2 * window_ms);
        scaled_count.max(unanswered_count) < limit + reserve_count * (limit / 4)
    }

    fn has_challenge_capacity(&self, customer: CustomerId) -> bool {
        let limits = self.epoch.limits();
        let (retained, limit) =
            (&self.challenges[self.pruned_challenge_count..], limits.retained_challenges);
        let is_held = |each: &&Challenge| each.customer == customer;
        let held_count = retained.iter().filter(is_held).count();
        retained.len() < limit
            && (held_count < (limit / 4 / self.customer_keys.len()).max(1)
                || held_count + retained.len() < limit - limit / 4)
    }

    /// The challenges of one commit are forgotten together.
    pub(super) fn prune_challenges(&mut self, round: Round) {
        let closed = &self.challenges[self.pruned_challenge_count..self.closed_challenge_count];
        let is_obsolete = |challenge: &Challenge| {
            challenge.last_round + self.epoch.config().challenge_retention_rounds <= round
        };
        let batches = closed.chunk_by(|first, second| first.commit_round == second.commit_round);
        self.pruned_challenge_count +=
            batches.take_while(|batch| batch.iter().all(is_obsolete)).flatten().count();
    }

    pub(super) fn close_challenges(
        &mut self,
        checkpoint: &Checkpoint,
        closed_round: Round,
    ) -> Checked<Vec<MissedChallenge>> {
        let &Checkpoint { index, round, .. } = checkpoint;
        let is_due = |challenge: &&Challenge| {
            let deadline_round =
                challenge.get_deadline(&self.epoch, self.overload.saturated_rounds);
            deadline_round.is_some_and(|deadline_round| deadline_round <= closed_round)
        };
        let start = self.closed_challenge_count;
        let end = start + self.challenges[start..].iter().take_while(is_due).count();
        let actual = checkpoint.closed_challenge_start.to_usize()
            ..checkpoint.closed_challenge_end.to_usize();
        ensure!(
            Verdict,
            actual == (start..end),
            "checkpoint {index} closes the challenges {actual:?}, expected {start}..{end}"
        );
        self.closed_challenge_count = end;
        for challenge in &mut self.challenges[start..end] {
            challenge.last_round = round.max(challenge.last_round);
        }
        let unanswered =
            self.challenges[start..end].iter().filter(|challenge| !challenge.is_answered);
        Ok(unanswered.map(|challenge| challenge.miss).collect())
    }

    /// Gives each open challenge at least a whole window from its next announcement.
    pub(super) fn restore_challenge_windows(&mut self) {
        for challenge in &mut self.challenges[self.closed_challenge_count..] {
            challenge.window_rounds =
                challenge.window_rounds.max(self.epoch.parameters().response_window_rounds);
        }
    }
}
