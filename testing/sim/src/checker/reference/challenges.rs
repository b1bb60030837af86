//! The reference ledger's rules for challenges and responses.

use proofledger_types::*;

use super::ReferenceLedger;
use crate::violation::Checked;

pub struct Challenge {
    pub miss: MissedChallenge,
    pub seed: Digest,
    /// The first checkpoint that covers its creation.
    pub covering_index: CheckpointIndex,
    pub is_answered: bool,
    /// The latest expiry that its commit allowed, or its deadline once that has passed, if later.
    pub last_round: Round,
}

impl ReferenceLedger {
    pub(super) fn file_challenge(
        &mut self,
        customer: CustomerId,
        slot: SlotId,
        nonce: u64,
        expiry_round: Round,
        covering_index: CheckpointIndex,
    ) {
        let (_, seed, leader_round) = self.last_commit;
        let max_expiry_round = leader_round + self.epoch.parameters().challenge_lifetime_rounds;
        if let Some(provider) = self.slots[slot.to_usize()].owner
            && (leader_round..=max_expiry_round).contains(&expiry_round)
            && self.has_challenge_capacity(provider)
            && self.filed_nonces.insert((customer, nonce))
        {
            let challenge = ChallengeId(self.challenges.len() as u64);
            let miss = MissedChallenge {
                challenge,
                slot,
                period: self.period,
                provider,
                first_challenge: None,
            };
            self.challenges.push(Challenge {
                miss,
                seed,
                covering_index,
                is_answered: false,
                last_round: self.last_commit.2 + self.epoch.parameters().challenge_lifetime_rounds,
            });
        }
    }

    pub(super) fn apply_response(&mut self, challenge: ChallengeId, evidence: Evidence) {
        let Challenge { miss, seed, .. } = self.challenges[challenge.to_usize()];
        let valid = self.build_evidence(Obligation::Response { challenge }, miss.slot, seed);
        self.challenges[challenge.to_usize()].is_answered |= evidence == valid;
    }

    fn has_challenge_capacity(&self, provider: ProviderId) -> bool {
        let (limits, unclosed) =
            (self.epoch.limits(), &self.challenges[self.closed_challenge_count..]);
        let open = unclosed.iter().filter(|challenge| !challenge.is_answered);
        self.challenges.len() - self.pruned_challenge_count < limits.retained_challenges
            && open.clone().count() < limits.open_challenges
            && open.filter(|challenge| challenge.miss.provider == provider).count()
                < limits.open_challenges_per_provider
    }

    /// The challenges of one commit, which share a seed, are forgotten together.
    pub(super) fn prune_challenges(&mut self, round: Round) {
        let closed = &self.challenges[self.pruned_challenge_count..self.closed_challenge_count];
        let is_obsolete = |challenge: &Challenge| {
            challenge.last_round + self.epoch.config().challenge_retention_rounds <= round
        };
        let batches = closed.chunk_by(|first, second| first.seed == second.seed);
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
        let announcement_round =
            round.saturating_sub(self.epoch.parameters().response_window_rounds);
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
}
