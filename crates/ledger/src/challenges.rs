//! Retrieval challenges, from their commit until shortly after their deadline.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    ChallengeId, CheckpointIndex, CustomerId, Digest, Limits, MissedChallenge, OpenChallenge,
    Period, ProviderId, Round, SlotId,
};

use crate::accounts::Accounts;

/// What a customer signs. Two requests are the same challenge if all their fields are equal.
#[derive(Clone, Copy)]
pub struct ChallengeRequest {
    pub customer: CustomerId,
    pub slot: SlotId,
    pub nonce: u64,
    pub expiry_round: Round,
}

type RequestKey = (CustomerId, SlotId, u64);

impl ChallengeRequest {
    fn to_key(self) -> RequestKey {
        (self.customer, self.slot, self.nonce)
    }
}

/// What all challenges of one commit share.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ChallengeBatch {
    pub seed: Digest,
    pub period: Period,
    /// The first checkpoint after the commit. Its certificate announces the batch.
    pub covering_index: CheckpointIndex,
    pub earliest_deadline_round: Round,
    pub deadline_round: Option<Round>,
    /// An upper bound on the `expiry_round` of the requests.
    pub max_expiry_round: Round,
    /// One past the last challenge of the batch.
    pub end: ChallengeId,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    pub slot: SlotId,
    pub provider: ProviderId,
    pub is_answered: bool,
    /// The count of earlier batches, modulo 2^32.
    batch_number: u32,
}

/// Challenges are announced in committed order, so deadlines never decrease with the identifier and
/// each stage of their life is a contiguous range of one queue.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct ChallengeQueue {
    challenges: VecDeque<Challenge>,
    first_id: ChallengeId,
    /// Every challenge below it has passed its deadline.
    closed_end: ChallengeId,
    batches: VecDeque<ChallengeBatch>,
    first_batch_number: u32,
    /// The challenges that are neither answered nor closed.
    open: BTreeSet<(ProviderId, ChallengeId)>,
    /// The replay set, by `expiry_round`. Borsh sorts each map, so the encoding is canonical.
    requests: BTreeMap<Round, HashMap<RequestKey, ChallengeId>>,
}

impl ChallengeBatch {
    pub fn build_terms(&self, challenge: ChallengeId, slot: SlotId) -> OpenChallenge {
        let Self { seed, earliest_deadline_round, .. } = *self;
        OpenChallenge { challenge, slot, seed, earliest_deadline_round }
    }

    fn is_due(&self, round: Round) -> bool {
        self.deadline_round.is_some_and(|deadline_round| deadline_round <= round)
    }
}

impl ChallengeQueue {
    pub fn closed_end(&self) -> ChallengeId {
        self.closed_end
    }

    pub fn get_next_id(&self) -> ChallengeId {
        ChallengeId(self.first_id.0 + self.challenges.len() as u64)
    }

    pub fn get_challenge(&self, id: ChallengeId) -> Option<(Challenge, &ChallengeBatch)> {
        let challenge = *self.challenges.get(id.0.checked_sub(self.first_id.0)? as usize)?;
        let batch_index = challenge.batch_number.wrapping_sub(self.first_batch_number);
        Some((challenge, &self.batches[batch_index as usize]))
    }

    pub fn find_request(&self, request: ChallengeRequest) -> Option<ChallengeId> {
        self.requests.get(&request.expiry_round)?.get(&request.to_key()).copied()
    }

    pub fn iter_open(
        &self,
        provider: ProviderId,
        from: ChallengeId,
    ) -> impl Iterator<Item = ChallengeId> {
        let entries = self.open.range((provider, from)..);
        entries.map_while(move |&(owner, id)| (owner == provider).then_some(id))
    }

    pub fn has_capacity(&self, limits: &Limits, accounts: &Accounts, provider: ProviderId) -> bool {
        self.challenges.len() < limits.retained_challenges
            && self.open.len() < limits.open_challenges
            && accounts.get_account(provider).is_some_and(|account| {
                account.open_challenge_count < limits.open_challenges_per_provider as u32
            })
    }

    /// Sets `open_challenge_count` in `accounts` that were rebuilt from a snapshot.
    pub fn restore_open_counts(&self, accounts: &mut Accounts) {
        for &(provider, _) in &self.open {
            accounts.edit_account(provider).open_challenge_count += 1;
        }
    }

    /// Adds a challenge to the batch that the next [`Self::finish_batch`] describes.
    pub fn file_challenge(
        &mut self,
        accounts: &mut Accounts,
        request: ChallengeRequest,
        provider: ProviderId,
    ) {
        let (id, slot) = (self.get_next_id(), request.slot);
        let batch_number = self.first_batch_number.wrapping_add(self.batches.len() as u32);
        self.challenges.push_back(Challenge { slot, provider, is_answered: false, batch_number });
        self.requests.entry(request.expiry_round).or_default().insert(request.to_key(), id);
        self.open.insert((provider, id));
        accounts.edit_account(provider).open_challenge_count += 1;
    }

    /// Ends the challenges of one commit. An empty batch is dropped.
    pub fn finish_batch(&mut self, batch: ChallengeBatch) {
        if batch.end > self.batches.back().map_or(self.first_id, |last| last.end) {
            self.batches.push_back(batch);
        }
    }

    /// Counts a valid response to `id`, which must not be closed.
    pub fn mark_answered(&mut self, accounts: &mut Accounts, id: ChallengeId) {
        let challenge = &mut self.challenges[(id.0 - self.first_id.0) as usize];
        challenge.is_answered = true;
        let provider = challenge.provider;
        self.remove_open(accounts, provider, id);
    }

    /// Gives `deadline_round` to the unannounced challenges that `certified_index` covers.
    pub fn announce_batches(&mut self, certified_index: CheckpointIndex, deadline_round: Round) {
        let announced_count = self.batches.partition_point(|batch| batch.deadline_round.is_some());
        let unannounced = self.batches.range_mut(announced_count..);
        for batch in unannounced.take_while(|batch| batch.covering_index <= certified_index) {
            batch.deadline_round = Some(deadline_round);
        }
    }

    /// Closes the challenges whose deadline is the checkpoint `round`, and returns the misses.
    pub fn close_batches(&mut self, accounts: &mut Accounts, round: Round) -> Vec<MissedChallenge> {
        let due_count = self.batches.partition_point(|batch| batch.is_due(round));
        let end = due_count.checked_sub(1).map_or(self.first_id, |last| self.batches[last].end);
        let misses: Vec<_> = (self.closed_end.0..end.0)
            .map(ChallengeId)
            .filter_map(|id| {
                let (Challenge { slot, provider, is_answered, .. }, batch) =
                    self.get_challenge(id)?;
                let miss = MissedChallenge { challenge: id, slot, period: batch.period, provider };
                (!is_answered).then_some(miss)
            })
            .collect();
        for miss in &misses {
            self.remove_open(accounts, miss.provider, miss.challenge);
        }
        self.closed_end = end;
        misses
    }

    /// Forgets what closed and expired `retention_rounds` before `round`. A challenge
    /// outlives its request, so [`Limits::retained_challenges`] also bounds the replay set.
    pub fn prune_history(&mut self, round: Round, retention_rounds: u64) {
        let cutoff_round = round.saturating_sub(retention_rounds);
        while let Some(entry) = self.requests.first_entry()
            && *entry.key() <= cutoff_round
        {
            entry.remove();
        }
        let is_obsolete = |batch: &mut ChallengeBatch| {
            batch.is_due(cutoff_round) && batch.max_expiry_round <= cutoff_round
        };
        while let Some(batch) = self.batches.pop_front_if(is_obsolete) {
            self.challenges.drain(..(batch.end.0 - self.first_id.0) as usize);
            self.first_id = batch.end;
            self.first_batch_number = self.first_batch_number.wrapping_add(1);
        }
    }

    fn remove_open(&mut self, accounts: &mut Accounts, provider: ProviderId, id: ChallengeId) {
        if self.open.remove(&(provider, id)) {
            accounts.edit_account(provider).open_challenge_count -= 1;
        }
    }
}
