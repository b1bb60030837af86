//! Compares the pending obligations with what certificates show.

use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::ItemResult;
use proofledger_types::{
    Checkpoint, Digest, Obligation, OwedSlot, ProviderStatus, Round, SlotContent, ValidatorIndex,
    Verdict,
};

use super::pending::{Pending, Stage};
use super::{CertifiedState, Session};
use crate::policy::{Context, SessionEvent, SessionProgress};

/// An overdue streamed challenge is forgotten after this many response windows.
const OVERDUE_WINDOWS: u64 = 4;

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
            status.open_challenges.binary_search_by_key(&challenge, |open| open.challenge).is_ok()
        }
    };
    if is_open { ObligationState::Open } else { ObligationState::Counted }
}

fn get_period_deadline(context: Context, checkpoint: &Checkpoint) -> Round {
    checkpoint.get_deadline_round(context.view.chain.latest_epoch().parameters())
}

impl Session {
    /// Handles the verified answer to `Action::QueryStatus`, or `None` if there is none. It has no
    /// status if the provider is not registered at the checkpoint.
    pub fn handle_status(
        &mut self,
        context: Context,
        validator: ValidatorIndex,
        answer: Option<(&Checkpoint, Option<&ProviderStatus>)>,
    ) {
        let position = answer.as_ref().map(|&(checkpoint, _)| checkpoint.into());
        let is_newest = self.poller.record_answer(context, &mut self.route, validator, position);
        let Some((checkpoint, Some(status))) = answer.filter(|_| is_newest) else { return };
        self.learn_open_challenges(context, status);
        self.review_pending(context, checkpoint, status);
        let progress = SessionProgress {
            period: checkpoint.period,
            deadline_round: get_period_deadline(context, checkpoint),
            certified_round: checkpoint.commit_round,
            collateral: status.collateral,
            owed_count: status.owed_count,
            proved_count: status.proved.0.iter().map(|byte| byte.count_ones()).sum(),
            open_challenge_count: status.open_challenges.len() as u32,
            pending_count: 0,
            status_age: Duration::ZERO,
        };
        let unseeded = status.open_challenges.iter().filter(|terms| !terms.is_seeded());
        self.certified = Some(CertifiedState {
            position: checkpoint.into(),
            progress,
            period_seed: checkpoint.period_seed,
            challenge_count: checkpoint.challenge_count,
            unseeded_challenges: unseeded.map(|terms| terms.challenge).collect(),
            owed_digest: status.owed_digest,
            proved: status.proved.clone(),
        });
    }

    fn learn_open_challenges(&mut self, context: Context, status: &ProviderStatus) {
        for terms in status.open_challenges.iter().filter(|terms| terms.is_seeded()) {
            let obligation = Obligation::Response { challenge: terms.challenge };
            match self.pending.get_mut(&obligation) {
                Some(pending) if pending.has_terms(terms) => {
                    pending.deadline_round = Some(terms.earliest_deadline_round);
                    if matches!(pending.stage, Stage::AwaitingTerms | Stage::Suspended) {
                        pending.restart_delivery();
                    }
                }
                _ => {
                    let is_censored = self.suspect_stream(context);
                    self.start_response(context, terms, true);
                    self.pending.entry(obligation).and_modify(|new| new.is_censored = is_censored);
                }
            }
        }
    }

    /// Blames the streaming validator, unless the delay has another cause. Returns whether it did.
    fn suspect_stream(&mut self, context: Context) -> bool {
        if context.view.is_congested {
            return false;
        }
        let blamed =
            self.subscription.zip(self.certified.as_ref()).filter(|((_, since), previous)| {
                *since + context.view.hedge_delay
                    < context.view.clock.get_creation_time(previous.position)
            });
        if let Some(((validator, _), _)) = blamed {
            self.route.add_suspect(context, validator);
        }
        blamed.is_some()
    }

    fn review_pending(
        &mut self,
        context: Context,
        checkpoint: &Checkpoint,
        status: &ProviderStatus,
    ) {
        let included_until = context.view.clock.get_inclusion_time(checkpoint.into());
        (self.receipts, self.uncertified_count) = Default::default();
        let mut entries = std::mem::take(&mut self.pending);
        let period_deadline = get_period_deadline(context, checkpoint);
        entries.retain(|&obligation, pending| {
            if matches!(obligation, Obligation::Proof { period, .. } if period == checkpoint.period)
            {
                pending.deadline_round = Some(period_deadline);
            }
            let obligation_state = find_obligation_state(obligation, pending, checkpoint, status);
            let is_kept = self.apply_obligation_state(
                context,
                obligation,
                pending,
                obligation_state,
                included_until,
            );
            if is_kept {
                self.uncertified_count += usize::from(!pending.is_certified());
                self.next_scan_at = self.next_scan_at.min(pending.get_due_time(context));
            }
            if is_kept && pending.is_active() {
                self.receipts.add_obligation(pending);
            }
            is_kept
        });
        if entries.capacity() > 4 * entries.len() {
            entries.shrink_to_fit();
        }
        self.pending = entries;
    }

    /// Returns whether the entry is still needed. The status includes whatever an honest validator
    /// receipted or streamed before `included_until`.
    fn apply_obligation_state(
        &mut self,
        context: Context,
        obligation: Obligation,
        pending: &mut Pending,
        obligation_state: ObligationState,
        included_until: Duration,
    ) -> bool {
        match obligation_state {
            ObligationState::NotCommitted if pending.learned_at < included_until => {
                return self.review_overdue_challenge(context, pending, included_until);
            }
            ObligationState::Open
                if pending.receipted_at.is_some_and(|time| time < included_until) =>
            {
                for signer in pending.delivery.iter_supporters(ItemResult::Receipted) {
                    self.route.add_suspect(context, signer);
                }
                (pending.receipted_at, pending.is_censored) = (None, true);
                pending.delivery.due_at = context.now;
            }
            ObligationState::NotCommitted | ObligationState::Open => {}
            _ if matches!(pending.stage, Stage::Finished | Stage::AwaitingTerms) => return false,
            ObligationState::Closed if !pending.is_counted => {
                pending.stage = Stage::AwaitingVerdict;
                self.next_scan_at = context.now;
            }
            ObligationState::Counted | ObligationState::Closed if pending.lacks_receipt() => {
                pending.request_receipt();
            }
            ObligationState::Counted | ObligationState::Closed => {
                self.report_event(SessionEvent::Confirmed { obligation });
                return false;
            }
        }
        true
    }

    /// Returns whether a streamed challenge that no certificate shows still needs its entry.
    fn review_overdue_challenge(
        &mut self,
        context: Context,
        pending: &mut Pending,
        included_until: Duration,
    ) -> bool {
        let certified_round = context.view.clock.head.commit_round;
        if let Some(expiry_round) = pending.expiry_round {
            return certified_round < expiry_round;
        }
        // A receipt suggests that the challenge is real and its commit is late.
        let overdue_at = pending.learned_at + 4 * context.view.timing.poll_interval;
        if pending.receipted_at.is_some() && included_until <= overdue_at {
            return true;
        }
        self.suspect_stream(context);
        let window_rounds = context.view.chain.latest_epoch().parameters().response_window_rounds;
        pending.expiry_round = Some(certified_round + OVERDUE_WINDOWS * window_rounds);
        if pending.is_active() {
            pending.stage = Stage::Suspended;
        }
        pending.delivery.is_started()
    }

    /// Handles the verified answer to `Action::FetchOwedSlots`, or `None` if there is none.
    pub fn handle_owed_slots(
        &mut self,
        context: Context,
        digest: Digest,
        owed_slots: Option<Arc<[OwedSlot]>>,
    ) {
        self.owed_fetch_at = context.now + context.view.timing.query_interval;
        let Some(owed_slots) = owed_slots else { return };
        for pending in self.pending.values_mut().filter(|pending| pending.content.is_none()) {
            let index = owed_slots.binary_search_by_key(&pending.slot, |owed| owed.slot);
            pending.content = index.ok().map(|index| owed_slots[index].content);
        }
        self.owed_slot_ids = owed_slots.iter().map(|owed| owed.slot).collect();
        (self.owed_slots, self.owed_digest) = (owed_slots, digest);
    }

    /// Handles the answer to `Action::FetchContent`, or `None` if there is none.
    pub fn handle_content(
        &mut self,
        context: Context,
        obligation: Obligation,
        content: Option<SlotContent>,
    ) {
        let entry = self.pending.get_mut(&obligation);
        let Some(pending) = entry.filter(|pending| pending.stage == Stage::Building) else {
            return;
        };
        pending.content = pending.content.or(content);
        if pending.content.is_some() {
            pending.start_build(context, obligation, &mut self.jobs, &mut self.actions);
        } else {
            pending.record_failure(context);
            self.next_scan_at = self.next_scan_at.min(pending.get_due_time(context));
        }
    }

    /// Handles the verified answers to `Action::FetchVerdicts`. Absent ones are fetched again.
    pub fn handle_verdicts(&mut self, context: Context, verdicts: Vec<(Obligation, Verdict)>) {
        self.verdict_fetch_at = context.now + context.view.timing.checkpoint_interval;
        self.next_scan_at = self.next_scan_at.min(self.verdict_fetch_at);
        for (obligation, verdict) in verdicts {
            self.inactive_count = self.inactive_count.saturating_sub(1);
            if let Some(pending) = self.pending.get_mut(&obligation)
                && verdict != Verdict::Missing
                && pending.lacks_receipt()
            {
                pending.request_receipt();
                self.next_scan_at = context.now;
                continue;
            }
            self.pending.swap_remove(&obligation);
            self.report_event(match verdict {
                Verdict::Missing => SessionEvent::TooLate { obligation },
                _ => SessionEvent::Confirmed { obligation },
            });
        }
    }
}
