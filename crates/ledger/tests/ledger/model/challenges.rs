//! The model's challenges. An opening is the set of those with one `first_challenge`.

use std::ops::Range;

use proofledger_types::*;

use super::Model;
use crate::harness::SEED;

pub struct ModelChallenge {
    pub body: SubmissionBody,
    pub miss: MissedChallenge,
    customer: CustomerId,
    commit_round: Round,
    interval_end: Round,
    /// The number of reveals after the commit that ended the interval.
    reveal_count: Option<u64>,
    /// With the `sequence` of the opening, and the leader round of the seeding commit.
    seed: Option<(Digest, u64, Round)>,
    earliest_deadline_round: Option<Round>,
    covering_index: Option<CheckpointIndex>,
    announcement: Option<Announcement>,
    /// The rounds from the next announcement to the deadline.
    window_rounds: u64,
    pub is_open: bool,
}

impl ModelChallenge {
    fn get_first(&self) -> ChallengeId {
        self.miss.first_challenge.unwrap_or(self.miss.challenge)
    }
}

impl Model {
    pub(super) fn add_challenge(
        &mut self,
        body: &SubmissionBody,
        customer: CustomerId,
        (slot, period, provider): (SlotId, Period, ProviderId),
    ) -> Option<()> {
        let Parameters { min_round_interval_ms, response_window_rounds, .. } = self.parameters;
        let length = 1000_u64.div_ceil(min_round_interval_ms).min(response_window_rounds);
        let is_end = |round: &Round| round % length == u64::from(slot.0) % length;
        let is_joinable = |entry: &&ModelChallenge| {
            (entry.miss.slot, entry.miss.period) == (slot, period)
                && entry.reveal_count.is_none_or(|count| count == self.reveal_count)
        };
        let first = self.challenges.iter().find(is_joinable);
        if first.is_none() && !self.may_create_opening(customer) {
            self.pause.limited_count += 1;
            return None;
        }
        let own_interval_end = Round::iter(self.round + 1..).find(is_end)?;
        let challenge = ChallengeId(self.challenges.len() as u64);
        let first_challenge = first.map(|entry| entry.miss.challenge);
        self.challenges.push(ModelChallenge {
            body: body.clone(),
            miss: MissedChallenge { challenge, slot, period, provider, first_challenge },
            customer,
            commit_round: self.round,
            interval_end: first.map_or(own_interval_end, |entry| entry.interval_end),
            reveal_count: first.and_then(|entry| entry.reveal_count),
            seed: None,
            earliest_deadline_round: None,
            covering_index: None,
            announcement: None,
            window_rounds: response_window_rounds,
            is_open: true,
        });
        Some(())
    }

    /// Returns the customer that created each unanswered opening.
    pub(super) fn list_opening_creators(&self) -> Vec<CustomerId> {
        let open = self.challenges.iter().filter(|entry| entry.is_open);
        let firsts = open.filter(|entry| entry.miss.first_challenge.is_none());
        firsts.map(|entry| entry.customer).collect()
    }

    fn get_deadline(&self, entry: &ModelChallenge) -> Option<Round> {
        let Announcement { deadline_round, saturated_rounds } = entry.announcement?;
        let paused_rounds = self.pause.saturated_rounds - saturated_rounds;
        Some(deadline_round + paused_rounds.min(self.get_max_pause_rounds()))
    }

    pub(super) fn list_due_challenges(&self, closed_round: Round) -> Range<usize> {
        let start = self.closed_challenge_count;
        let is_due =
            |entry: &&_| self.get_deadline(entry).is_some_and(|round| round <= closed_round);
        start..start + self.challenges[start..].iter().take_while(is_due).count()
    }

    pub(super) fn apply_response(
        &mut self,
        provider: ProviderId,
        challenge: ChallengeId,
        evidence: &Evidence,
    ) -> Option<()> {
        let named = self.challenges.get(challenge.to_usize())?;
        let (slot, first) = (named.miss.slot, named.get_first());
        let message = encode(&(2_u8, slot, SEED.derive_slot_content(slot).commitment));
        let token = blake3::keyed_hash(&named.seed?.0.0, &message).into();
        if named.is_open && named.miss.provider == provider && *evidence == Evidence::Token(token) {
            let urgent_round = self.round + self.parameters.response_window_rounds / 2;
            let is_urgent = self.get_deadline(named).is_some_and(|round| round <= urgent_round);
            self.pause.new_response_count += 1;
            self.pause.urgent_response_count += u64::from(is_urgent);
            self.challenges
                .iter_mut()
                .for_each(|entry| entry.is_open &= entry.get_first() != first);
        }
        Some(())
    }

    pub(super) fn seed_challenges(&mut self) {
        let unseeded = self.challenges.iter().filter(|entry| entry.seed.is_none());
        let last_end = unseeded.map(|entry| entry.interval_end).fold(self.round, Round::max);
        let (earliest_deadline, seed) = (
            self.find_checkpoint_round(last_end + self.parameters.response_window_rounds),
            self.compute_seed("opening"),
        );
        for index in 0..self.challenges.len() {
            let first_seed = self.challenges[self.challenges[index].get_first().to_usize()].seed;
            let entry = &mut self.challenges[index];
            entry.earliest_deadline_round.get_or_insert(earliest_deadline);
            if entry.seed.is_none()
                && entry.interval_end <= self.round
                && self.reveal_count >= *entry.reveal_count.get_or_insert(self.reveal_count) + 2
            {
                entry.seed = first_seed.or(Some((seed, self.opening_count, self.round)));
                self.opening_count += u64::from(first_seed.is_none());
            }
        }
        let first_unseeded = self.challenges.iter().find(|entry| entry.seed.is_none());
        let unseeded_round = first_unseeded.map_or(Round::MAX, |entry| entry.commit_round);
        for entry in self.challenges.iter_mut().filter(|entry| entry.commit_round < unseeded_round)
        {
            entry.covering_index.get_or_insert(CheckpointIndex(self.records.len() as u64 + 1));
        }
    }

    pub(super) fn announce_challenges(&mut self, index: CheckpointIndex) {
        let age = self.records.len() as u64 - index.0;
        if age >= 8 && age * self.parameters.checkpoint_interval_rounds >= 80 {
            return;
        }
        let (mut previous_deadline, saturated_rounds) = (Round(0), self.pause.saturated_rounds);
        for position in self.closed_challenge_count..self.challenges.len() {
            let window_end = self.round + self.challenges[position].window_rounds;
            let deadline_round = self.find_checkpoint_round(window_end).max(previous_deadline);
            let entry = &mut self.challenges[position];
            if entry.covering_index.is_some_and(|covering_index| covering_index <= index) {
                let announcement = Announcement { deadline_round, saturated_rounds };
                previous_deadline = entry.announcement.get_or_insert(announcement).deadline_round;
            }
        }
    }

    /// Lets the certificate of the epoch's last checkpoint `index` announce the rest of each window.
    pub(super) fn suspend_challenges(&mut self, index: CheckpointIndex, closed_round: Round) {
        for position in self.closed_challenge_count..self.challenges.len() {
            if let Some(deadline_round) = self.get_deadline(&self.challenges[position]) {
                let entry = &mut self.challenges[position];
                entry.window_rounds = deadline_round.saturating_sub(closed_round);
                (entry.announcement, entry.covering_index) = (None, Some(index));
            }
        }
    }

    /// Returns the first regular checkpoint round from `min_round` on.
    fn find_checkpoint_round(&self, min_round: Round) -> Round {
        let lengths = [self.parameters.checkpoint_interval_rounds, self.parameters.period_rounds];
        Round::iter(min_round..)
            .find(|round| lengths.iter().any(|&length| round.is_multiple_of(length)))
            .unwrap()
    }

    pub(super) fn list_open_challenges(&self, provider: ProviderId) -> Vec<OpenChallenge> {
        let is_listed = |entry: &&ModelChallenge| {
            entry.is_open && entry.miss.provider == provider && entry.miss.first_challenge.is_none()
        };
        let build_terms = |entry: &ModelChallenge| {
            let MissedChallenge { challenge, slot, .. } = entry.miss;
            let mut members = self.challenges.iter().filter(|other| other.get_first() == challenge);
            OpenChallenge {
                challenge,
                slot,
                seed: entry.seed.unwrap_or_default().0,
                earliest_deadline_round: entry.earliest_deadline_round.unwrap(),
                timing: Some(ChallengeTiming {
                    seeded_round: entry.seed.map(|(.., round)| round),
                    announcement: entry.announcement,
                }),
                opening: Some(Opening {
                    first_challenge: challenge,
                    challenge_count: members.clone().count() as u32,
                    last_challenge: members.next_back().unwrap().miss.challenge,
                    sequence: entry.seed.map(|(_, sequence, _)| sequence),
                }),
                extent_index: None,
            }
        };
        self.challenges.iter().filter(is_listed).map(build_terms).collect()
    }
}
