//! Compares the pending obligations with what certificates show.
//!
//! The newest status replaces whatever the session believed: anything that it shows as open is sent
//! again, even if a receipt or an earlier status had confirmed it.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_types::{
    Checkpoint, EpochIndex, MAX_STATUS_OPENINGS, Obligation, ProviderStatus, Round, ValidatorId,
    Verdict,
};

use super::pending::{Pending, Stage};
use super::{CertifiedState, Session};
use crate::policy::sender::Deadline;
use crate::policy::{Context, SessionEvent, SessionProgress};

/// A status can overtake the stream's event for an opening that was seeded within this many rounds.
const ENDORSEMENT_ROUNDS: u64 = 4;
/// Witnesses have forwarded a promised fragment's evidence after this many rounds.
const PROMISE_ROUNDS: u32 = 48;

/// What a certified status says about an obligation.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ObligationState {
    NotCommitted,
    Open,
    Counted,
    /// The deadline has passed, so only the verdict tells whether it counted.
    Closed,
}

fn find_obligation_state(
    obligation: Obligation,
    pending: &Pending,
    checkpoint: &Checkpoint,
    status: &ProviderStatus,
) -> ObligationState {
    let is_open = match obligation {
        Obligation::Proof { period, .. } if period < checkpoint.period => {
            return ObligationState::Closed;
        }
        Obligation::Proof { .. } => !status.proved.contains(pending.owed_index),
        Obligation::Response { challenge } if challenge < checkpoint.closed_challenge_end => {
            return ObligationState::Closed;
        }
        Obligation::Response { challenge } if !status.covers_challenge(checkpoint, challenge) => {
            return ObligationState::NotCommitted;
        }
        Obligation::Response { challenge } => {
            match status.open_challenges.binary_search_by_key(&challenge, |open| open.challenge) {
                Ok(index) if !status.open_challenges[index].is_seeded() => {
                    return ObligationState::NotCommitted;
                }
                found => found.is_ok(),
            }
        }
    };
    if is_open { ObligationState::Open } else { ObligationState::Counted }
}

impl Session {
    /// Handles the verified answer to `Action::QueryStatus`, or `None` if there is none. It has no
    /// status if the provider is not registered at the checkpoint.
    pub fn handle_status(
        &mut self,
        context: Context,
        validator: ValidatorId,
        answer: Option<(&Checkpoint, Option<&ProviderStatus>)>,
    ) {
        self.follow_restart(context);
        // It was verified before the client learned of a restart.
        let answer = answer.filter(|(it, _)| it.get_incarnation().generation == self.generation);
        let position = answer.as_ref().map(|&(checkpoint, _)| checkpoint.into());
        let is_newest =
            self.poller.record_answer(context, &mut self.sender.route, validator, position);
        let Some((checkpoint, Some(status))) = answer.filter(|_| is_newest) else { return };
        self.sender.rounds = context.view.clock.estimate_rounds(checkpoint.into());
        self.poller.record_size(context, status);
        let deadline_round = checkpoint.get_deadline_round(&context.view.config().parameters);
        let previous = self.certified.as_mut().filter(|it| it.progress.period == checkpoint.period);
        let is_postponed = previous.is_some_and(|previous| {
            previous.is_postponed |= deadline_round > previous.progress.deadline_round;
            previous.is_postponed
        });
        self.notice_new_period(checkpoint.period);
        self.learn_open_challenges(context, checkpoint, status);
        self.review_pending(context, checkpoint, status);
        (self.streamed_count, self.unused_byte_count, self.useless_byte_count) = (0, 0, 0);
        (self.unendorsed_event_count, self.status_needed_at) = (0, None);
        let progress = SessionProgress {
            generation: self.generation,
            period: checkpoint.period,
            deadline_round,
            certified_round: checkpoint.commit_round,
            collateral: status.collateral,
            owed_count: status.owed_count,
            proved_count: status.proved.0.iter().map(|byte| byte.count_ones()).sum(),
            open_challenge_count: status.open_challenges.len() as u32,
            pending_count: 0,
            proof_start_round: None,
            status_age: Duration::ZERO,
        };
        let is_last_of_epoch = checkpoint.get_next_epoch_digest().is_some();
        self.certified = Some(CertifiedState {
            position: checkpoint.into(),
            epoch: EpochIndex(checkpoint.get_epoch().0 + u32::from(is_last_of_epoch)),
            progress,
            period_seed: checkpoint.period_seed,
            period_opened_round: checkpoint.get_period_opened_round(),
            opening_count: checkpoint.get_opening_count(),
            owed_digest: status.owed_digest,
            proved: status.proved.clone(),
            is_postponed,
            provider: status.provider,
            provider_count: checkpoint.provider_count,
            is_heartbeat_required: status.is_heartbeat_required,
        });
    }

    fn learn_open_challenges(
        &mut self,
        context: Context,
        checkpoint: &Checkpoint,
        status: &ProviderStatus,
    ) {
        for terms in status.open_challenges.iter().filter(|terms| terms.is_seeded()) {
            let obligation = Obligation::Response { challenge: terms.challenge };
            let pending = match self.pending.get_mut(&obligation) {
                Some(pending) if pending.has_terms(terms) => pending,
                _ => {
                    let is_recent =
                        |round: Round| round + ENDORSEMENT_ROUNDS > checkpoint.commit_round;
                    if !terms.get_seeded_round().is_some_and(is_recent) {
                        self.suspect_stream(context);
                    }
                    self.start_response(context, terms, None);
                    &mut self.pending[&obligation]
                }
            };
            pending.seeded_round = terms.get_seeded_round();
            pending.deadline_round =
                terms.get_deadline_round(checkpoint, &context.view.config().parameters);
        }
    }

    /// Blames the streaming validator, if it has been the source since the previous status, and the
    /// session has had room for its events.
    fn suspect_stream(&mut self, context: Context) {
        if let (Some((validator, since)), Some(previous)) = (self.subscription, &self.certified)
            && self.streamed_count < MAX_STATUS_OPENINGS
            && since + context.view.get_hedge_delay()
                < context.view.clock.get_date(previous.position)
        {
            self.sender.route.add_suspect(context, validator);
        }
    }

    fn review_pending(
        &mut self,
        context: Context,
        checkpoint: &Checkpoint,
        status: &ProviderStatus,
    ) {
        let included_until = context.view.clock.get_inclusion_time(checkpoint.into());
        let period_deadline = checkpoint.get_deadline_round(&context.view.config().parameters);
        let (mut entries, mut batches) = (std::mem::take(&mut self.pending), BTreeMap::new());
        entries.retain(|&obligation, pending| {
            let state = find_obligation_state(obligation, pending, checkpoint, status);
            if let (Obligation::Proof { .. }, ObligationState::Open) = (obligation, state) {
                pending.deadline_round = period_deadline;
            }
            if !self.apply_obligation_state(context, obligation, pending, state, included_until) {
                self.set_stage(pending, Stage::Finished);
                return false;
            }
            if let Stage::Sending((id, _)) = pending.stage {
                let entry = batches.entry(id).or_insert((Deadline::NONE, false));
                if !pending.is_counted {
                    entry.0 = self.get_deadline(context, pending);
                }
                entry.1 |= state == ObligationState::Open && !pending.lacks_receipt;
            }
            true
        });
        if entries.capacity() > 4 * entries.len() {
            entries.shrink_to_fit();
        }
        self.pending = entries;
        self.prune_admission_queue();
        for (&id, &(deadline, is_receipt_unconfirmed)) in &batches {
            let included_until = is_receipt_unconfirmed.then_some(included_until);
            self.sender.review_batch(context, id, deadline, included_until.unwrap_or_default());
        }
        self.oldest_receipt_at =
            batches.keys().filter_map(|&id| self.sender.get_receipt_time(id)).min();
    }

    /// Returns whether the entry is still needed. The status includes whatever an honest validator
    /// receipted before `included_until`.
    fn apply_obligation_state(
        &mut self,
        context: Context,
        obligation: Obligation,
        pending: &mut Pending,
        state: ObligationState,
        included_until: Duration,
    ) -> bool {
        match (state, pending.stage) {
            (ObligationState::NotCommitted, _) => {}
            (ObligationState::Open, stage) => {
                let is_stopped = match stage {
                    Stage::Confirmed(promise, time) => {
                        promise.is_some_and(|promise| !pending.is_covered_by(promise))
                            || time + context.view.clock.round_duration * PROMISE_ROUNDS
                                < included_until
                    }
                    Stage::AwaitingVerdict => true,
                    _ => false,
                };
                pending.is_counted = false;
                if is_stopped {
                    self.set_stage(pending, Stage::Idle(context.now));
                }
            }
            (_, Stage::Finished | Stage::Confirmed(..)) => return false,
            (ObligationState::Closed, _) if !pending.is_counted => {
                self.set_stage(pending, Stage::AwaitingVerdict);
            }
            _ => return self.confirm_counted(context, obligation, pending),
        }
        true
    }

    /// Returns whether the entry is still needed, because the provider is owed a receipt. Its
    /// validator may have ordered the submission and then failed.
    fn confirm_counted(
        &mut self,
        context: Context,
        obligation: Obligation,
        pending: &mut Pending,
    ) -> bool {
        pending.is_counted = true;
        if !pending.lacks_receipt || pending.failure_count > 0 {
            self.report_confirmed(obligation, pending, Stage::Finished);
            return false;
        }
        if !pending.is_active() {
            self.set_stage(pending, Stage::Idle(context.now));
        }
        true
    }

    /// Handles the verified answers to `Action::FetchVerdicts`. Absent ones are fetched again.
    pub fn handle_verdicts(&mut self, context: Context, verdicts: Vec<(Obligation, Verdict)>) {
        self.verdict_fetch_at = context.now + context.view.timing.checkpoint_interval;
        self.schedule_scan(self.verdict_fetch_at);
        for (obligation, verdict) in verdicts {
            self.update_pending(obligation, |session, pending| match verdict {
                _ if pending.stage != Stage::AwaitingVerdict => {}
                Verdict::Missing => {
                    session.set_stage(pending, Stage::Finished);
                    session.report_event(SessionEvent::TooLate { obligation });
                }
                _ => _ = session.confirm_counted(context, obligation, pending),
            });
        }
    }
}
