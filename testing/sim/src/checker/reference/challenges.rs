//! The reference ledger's rules for challenges and responses.

use proofledger_types::*;

use super::ReferenceLedger;
use crate::violation::Checked;

pub struct Challenge {
    pub miss: MissedChallenge,
    customer: CustomerId,
    commit_round: Round,
    /// `None` under the rules of protocol version 1.
    interval_end: Option<Round>,
    /// The number of reveals after the commit that ended the interval.
    reveal_count: Option<u64>,
    seed: Option<Digest>,
    /// The first checkpoint that covers the seeds of its commit's and all earlier challenges, or
    /// `CheckpointIndex::MAX` while one is lacking.
    pub covering_index: CheckpointIndex,
    pub is_answered: bool,
    /// The latest expiry that its commit allowed, or its deadline once that has passed, if later.
    pub last_round: Round,
}

impl Challenge {
    fn get_first(&self) -> ChallengeId {
        self.miss.first_challenge.unwrap_or(self.miss.challenge)
    }
}

impl ReferenceLedger {
    pub(super) fn file_challenge(
        &mut self,
        customer: CustomerId,
        slot: SlotId,
        nonce: u64,
        expiry_round: Round,
    ) {
        let (_, commit_digest, leader_round) = self.last_commit;
        let max_expiry_round = leader_round + self.epoch.parameters().challenge_lifetime_rounds;
        if let Some(provider) = self.slots[slot.to_usize()].owner
            && (leader_round..=max_expiry_round).contains(&expiry_round)
            && self.has_challenge_capacity(customer, provider)
            && self.filed_nonces.insert((customer, nonce))
        {
            let challenge = ChallengeId(self.challenges.len() as u64);
            let (config, slot_number) = (self.epoch.config(), u64::from(slot.0));
            let length = config.opening_interval_rounds;
            let is_end = |round: &Round| round % length == slot_number % length;
            let interval_end =
                Round::iter(leader_round + 1..).find(is_end).filter(|_| config.shares_openings);
            let first = self.challenges[self.closed_challenge_count..].iter().find(|other| {
                let key = (other.miss.slot, other.miss.period, other.interval_end);
                interval_end.is_some() && key == (slot, self.period, interval_end)
            });
            let miss = MissedChallenge {
                challenge,
                slot,
                period: self.period,
                provider,
                first_challenge: first.map(Challenge::get_first),
            };
            self.challenges.push(Challenge {
                miss,
                customer,
                commit_round: leader_round,
                interval_end,
                reveal_count: None,
                seed: interval_end.is_none().then_some(commit_digest),
                covering_index: CheckpointIndex::MAX,
                is_answered: false,
                last_round: self.last_commit.2 + self.epoch.parameters().challenge_lifetime_rounds,
            });
        }
    }

    /// Ends a commit that checkpoint `covering_index` covers.
    pub(super) fn seed_challenges(&mut self, covering_index: CheckpointIndex) {
        let (leader_round, reveal_count) = (self.last_commit.2, self.seeds.reveal_count);
        let delay_reveals = self.epoch.config().seed_delay_reveals;
        let unclosed = &mut self.challenges[self.closed_challenge_count..];
        for challenge in unclosed.iter_mut() {
            if challenge.interval_end.is_some_and(|end| end <= leader_round)
                && reveal_count
                    >= *challenge.reveal_count.get_or_insert(reveal_count) + delay_reveals
            {
                challenge.seed.get_or_insert(self.seeds.seed);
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
        Evidence::Token(
            terms
                .to_statement(self.slots[terms.slot.to_usize()].content, ProofScheme::Token)
                .compute_token(),
        )
    }

    pub(super) fn apply_response(&mut self, challenge: ChallengeId, evidence: Evidence) {
        let named @ &Challenge { miss, seed, interval_end, .. } =
            &self.challenges[challenge.to_usize()];
        let Some(seed) = seed.filter(|_| challenge.to_usize() >= self.closed_challenge_count)
        else {
            return;
        };
        let (first, content) = (named.get_first(), self.slots[miss.slot.to_usize()].content);
        let mut statement =
            Statement::new(Obligation::Response { challenge }, seed, content, ProofScheme::Token);
        statement.shared_slot = interval_end.map(|_| miss.slot);
        if evidence == Evidence::Token(statement.compute_token()) {
            for other in &mut self.challenges[self.closed_challenge_count..] {
                other.is_answered |= other.get_first() == first;
            }
        }
    }

    fn has_challenge_capacity(&self, customer: CustomerId, provider: ProviderId) -> bool {
        let (limits, unclosed) =
            (self.epoch.limits(), &self.challenges[self.closed_challenge_count..]);
        if self.epoch.config().shares_openings {
            let (retained, limit) =
                (&self.challenges[self.pruned_challenge_count..], limits.retained_challenges);
            let is_held =
                |each: &&Challenge| each.customer == customer && each.interval_end.is_some();
            let held_count = retained.iter().filter(is_held).count();
            return retained.len() < limit
                && (held_count < (limit / 4 / self.customer_keys.len()).max(1)
                    || held_count + retained.len() < limit - limit / 4);
        }
        let open = unclosed.iter().filter(|challenge| !challenge.is_answered);
        self.challenges.len() - self.pruned_challenge_count < limits.retained_challenges
            && open.clone().count() < limits.open_challenges
            && open.filter(|challenge| challenge.miss.provider == provider).count()
                < limits.open_challenges_per_provider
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
    ) -> Checked<Vec<MissedChallenge>> {
        let &Checkpoint { index, round, .. } = checkpoint;
        let (start, end) =
            (self.closed_challenge_count, checkpoint.closed_challenge_end.to_usize());

        let [min_end, max_end] = self.announcements.bound_due_index(round).map(|announced| {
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
}
