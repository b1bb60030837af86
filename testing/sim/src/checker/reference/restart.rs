//! The reference ledger's rules for the checkpoint of a restart manifest.

use std::sync::Arc;

use proofledger_consensus::CommitState;
use proofledger_migrate::hash_operation;
use proofledger_types::*;

use super::ReferenceLedger;
use crate::violation::Checked;

/// What the operator has given to `prepare`.
#[derive(Clone)]
pub struct RestartInputs {
    pub restart: Restart,
    pub grace_rounds: u64,
    /// A quorum states that it has not left the base's period.
    pub has_voted_periods: bool,
    /// Everything in the exports, including what the bundle leaves out.
    pub submissions: Vec<OrderedSubmission>,
    pub selected_operations: Vec<Digest>,
}

impl ReferenceLedger {
    pub fn get_commit_index(&self) -> CommitIndex {
        self.last_commit.0
    }

    /// Returns the state of the commit rule after the last known commit.
    pub fn compute_commit_state(&self) -> CommitState {
        let mut state = self.seeds.commit_state.clone();
        for (commit, _) in &self.unapplied_commits {
            state.apply_commit(&self.epoch, commit);
        }
        state
    }

    pub(super) fn is_in_grace(&self) -> bool {
        self.last_commit.2 < self.grace_end_round
    }

    pub(super) fn is_waived(&self, slot: SlotId) -> bool {
        self.waived_slots.as_ref().is_some_and(|slots| slots.contains(&slot))
    }

    /// Returns whether valid evidence for `obligation` can exist.
    pub fn is_seeded(&self, obligation: Obligation) -> bool {
        match obligation {
            Obligation::Proof { period, .. } => period <= self.period,
            Obligation::Response { challenge } => {
                self.challenges.get(challenge.to_usize()).is_some_and(|each| each.seed.is_some())
            }
        }
    }

    /// Applies the remaining commits and `inputs`, and compares the result with the closing `record`.
    /// `chain` is that of the new incarnation.
    pub fn check_restart_record(
        &mut self,
        chain: Arc<Chain>,
        record: &CheckpointRecord,
        inputs: &RestartInputs,
    ) -> Checked {
        let (checkpoint, index) = (&record.checkpoint, record.checkpoint.index);
        self.chain = chain;
        while let Some((commit, payload)) = self.unapplied_commits.pop_front() {
            self.apply_commit(&commit, &payload, index);
        }
        self.apply_unordered(inputs);
        if inputs.restart.kind == RestartKind::Recovery {
            self.market_sequence = u64::from(inputs.restart.incarnation.generation) << 32;
            self.lifecycle.raise_sequences(self.market_sequence);
            for challenge in &mut self.challenges[self.closed_challenge_count..] {
                let MissedChallenge { slot, provider, .. } = challenge.miss;
                challenge.is_waived |= self.slots[slot.to_usize()].owner != Some(provider);
            }
        }
        if inputs.restart.kind == RestartKind::Recovery && !inputs.has_voted_periods {
            let accepted = self.iter_offers().filter(|offer| offer.is_accepted);
            let slots = (0..).map(SlotId).zip(&self.slots);
            let leaving = slots.filter_map(|(id, slot)| slot.next_owner.map(|_| id));
            let mut waived = self.list_due_releases();
            waived.extend(accepted.map(|offer| offer.slot).chain(leaving));
            self.waived_slots.get_or_insert_default().extend(waived);
        }
        let round = self.last_commit.2;
        self.grace_end_round = self.grace_end_round.max(round + inputs.grace_rounds);
        self.reopen_windows();
        self.apply_slashes(&record.slashes)?;
        self.check_details(record)?;
        self.check_schedule(checkpoint)?;

        let next_epoch = EpochDescriptor {
            index: EpochIndex(self.epoch.index().0 + 1),
            first_round: round + 1,
            first_checkpoint: index + 1,
            incarnation: Some(inputs.restart.incarnation),
            ..self.epoch.descriptor().clone()
        };
        let closed_count = ChallengeId(self.closed_challenge_count as u64);
        let actual = (
            (checkpoint.round, checkpoint.get_closed_round()),
            (checkpoint.commit_index, checkpoint.commit_digest, checkpoint.commit_round),
            (checkpoint.period, checkpoint.period_seed, checkpoint.closed_period),
            checkpoint.get_deadline_round(self.epoch.parameters()),
            (checkpoint.closed_challenge_start, checkpoint.closed_challenge_end),
            (checkpoint.challenge_count, &record.missing),
            (checkpoint.get_restart(), checkpoint.get_next_epoch_digest()),
        );
        let expected = (
            (round, self.closed_round),
            self.last_commit,
            (self.period, self.period_seed, None),
            self.deadline_round,
            (closed_count, closed_count),
            (self.challenges.len() as u64, &MissingSet::default()),
            (Some(inputs.restart), Some(next_epoch.compute_digest())),
        );
        ensure!(Verdict, actual == expected, "the manifest has {actual:?}, expected {expected:?}");
        ensure!(Verdict, record.verify_contents().is_ok(), "the manifest has wrong roots");
        self.check_events(record)?;
        (self.checkpoint_round, self.upgrades.next_epoch) = (round, Some(next_epoch));
        Ok(())
    }

    fn apply_if_authentic(&mut self, submission: &OrderedSubmission) {
        if self.is_authentic(submission) {
            self.apply_submission(submission, false);
        }
    }

    /// Applies the market's `operations` up to the first rotation that could count, and returns that.
    fn apply_until_rotation<'a>(
        &mut self,
        operations: &[&'a OrderedSubmission],
    ) -> Option<&'a OrderedSubmission> {
        operations.iter().copied().find(|submission| match submission.body {
            SubmissionBody::Market { sequence, operation: MarketOperation::RotateKey(_) } => {
                sequence == self.market_sequence
                    && self.is_authentic(submission)
                    && self.is_authorized(submission)
            }
            _ => {
                self.apply_if_authentic(submission);
                false
            }
        })
    }

    fn apply_unordered(&mut self, inputs: &RestartInputs) {
        let is_selected = |body| inputs.selected_operations.contains(&hash_operation(body));
        let (mut market, mut authority, mut others) = (Vec::new(), Vec::new(), Vec::new());
        let mut selected_sequences = Vec::new();
        for submission @ OrderedSubmission { body, .. } in &inputs.submissions {
            match *body {
                SubmissionBody::Market { sequence, .. } => {
                    market.push((sequence, submission));
                    selected_sequences.extend(is_selected(body).then_some(sequence));
                }
                SubmissionBody::Authority(_) => authority.push(submission),
                SubmissionBody::Provider(ref signed) => others.push((signed.sequence, submission)),
                _ if body.get_customer().is_some() => {}
                _ => others.push((u64::MAX, submission)),
            }
        }
        market.retain(|(sequence, each)| {
            !selected_sequences.contains(sequence) || is_selected(&each.body)
        });
        let [market, others] = [market, others].map(|mut entries| {
            entries.sort_by_key(|entry| entry.0);
            Vec::from_iter(entries.into_iter().map(|entry| entry.1))
        });
        loop {
            let rotation = self.apply_until_rotation(&market);
            others.iter().for_each(|submission| self.apply_if_authentic(submission));
            let sequences = (self.market_sequence, self.lifecycle.authority_sequence);
            let has_counted = rotation.iter().chain(&authority).any(|submission| {
                self.apply_if_authentic(submission);
                sequences != (self.market_sequence, self.lifecycle.authority_sequence)
            });
            if !has_counted {
                break;
            }
        }
        let proof_count = std::mem::take(&mut self.overload.counted_proofs).len();
        self.counted_proof_count += proof_count as u64;
    }

    fn reopen_windows(&mut self) {
        self.announcement_round = None;
        self.postpone_unannounced_period();
        self.overload.reset_period();
        (self.seeds.next_period_terms, self.seeds.next_period_seed) = (None, None);
        for challenge in &mut self.challenges[self.closed_challenge_count..] {
            challenge.announcement = None;
            challenge.window_rounds = self.epoch.parameters().response_window_rounds;
        }
    }
}
