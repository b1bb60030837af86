//! Opens each period and starts its proofs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::Rejection;
use proofledger_types::{Digest, Obligation, OwedSlot, Period, SlotId};

use super::pending::Stage;
use super::{Action, Session};
use crate::policy::{Context, SessionEvent, SessionProgress};

/// The most samples of the proofs that are being built. Each takes up to about 2 KB.
const MAX_BUILDING_SAMPLES: usize = 1 << 15;
/// The memory of the requested proofs that wait for their period or for room.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
const BACKLOG_BYTES_PER_PERIOD: usize = 1024;

impl Session {
    /// Returns the certified period, once its owed slots are known.
    pub(super) fn get_open_period(&self) -> Option<Period> {
        Some(self.certified.as_ref().filter(|_| self.is_period_open)?.progress.period)
    }

    /// Fetches the owed slots of a new period, then reports it. Returns when to call again.
    pub(super) fn open_period(&mut self, context: Context) -> Duration {
        let Some(certified) = &self.certified else { return Duration::MAX };
        let SessionProgress { period, deadline_round, owed_count: count, .. } = certified.progress;
        if self.owed_digest != certified.owed_digest {
            if context.now >= self.owed_fetch_at {
                self.owed_fetch_at = Duration::MAX;
                self.push_action(Action::FetchOwedSlots { count, digest: certified.owed_digest });
            }
            return self.owed_fetch_at;
        }
        if !std::mem::replace(&mut self.is_period_open, true) {
            let owed_slots = self.owed_slots.clone();
            if self.prove_automatically {
                // No status has the market's number of slots, but identifiers are consecutive.
                let min_slot_count = owed_slots.last().map_or(0, |owed| owed.slot.0);
                self.proof_schedule.open_period(context.view, certified, min_slot_count);
                if !owed_slots.is_empty() {
                    self.backlog.entry(period).or_default().extend(&self.owed_slot_ids);
                }
            }
            self.report_event(SessionEvent::PeriodOpened { period, deadline_round, owed_slots });
        }
        self.release_held_proofs(context)
    }

    /// Handles the verified answer to `Action::FetchOwedSlots`, or `None` if there is none.
    pub fn handle_owed_slots(
        &mut self,
        context: Context,
        digest: Digest,
        owed_slots: Option<Arc<[OwedSlot]>>,
    ) {
        let timing = &context.view.timing;
        self.owed_failure_count =
            if owed_slots.is_some() { 0 } else { self.owed_failure_count + 1 };
        let backoff = timing.get_query_backoff().limit_delay(timing.checkpoint_interval);
        let delay = context.view.get_delay(backoff, self.owed_failure_count / 2, context.now);
        self.owed_fetch_at = context.now + delay;
        let Some(owed_slots) = owed_slots else { return };
        for pending in self.pending.values_mut().filter(|pending| pending.content.is_none()) {
            let index = owed_slots.binary_search_by_key(&pending.slot, |owed| owed.slot);
            pending.content = index.ok().map(|index| owed_slots[index].content);
        }
        self.owed_slot_ids = owed_slots.iter().map(|owed| owed.slot).collect();
        (self.owed_slots, self.owed_digest) = (owed_slots, digest);
        self.review_content_queue(context);
    }

    /// Makes the session open `period`, unless it is that of the previous status.
    pub(super) fn notice_new_period(&mut self, period: Period) {
        let Some(previous) = self.certified.as_ref().map(|it| it.progress.period) else { return };
        self.is_period_open &= period == previous;
        if period != previous {
            self.proof_schedule.clear_period();
        }
    }

    pub fn handle_proof_request(&mut self, context: Context, period: Period, slots: &[SlotId]) {
        let measure =
            |queue: &VecDeque<_>| BACKLOG_BYTES_PER_PERIOD + queue.len() * size_of::<SlotId>();
        let mut backlog_bytes: usize = self.backlog.values().map(measure).sum();
        for &slot in slots {
            if self.backlog.is_empty() && self.can_start_proof(context, period) {
                self.start_proof(context, period, slot);
            } else if backlog_bytes < MAX_BACKLOG_BYTES {
                backlog_bytes += size_of::<SlotId>();
                self.backlog.entry(period).or_default().push_back(slot);
            } else {
                let (obligation, reason) =
                    (Obligation::Proof { slot, period }, Rejection::Overloaded);
                self.report_event(SessionEvent::Rejected { obligation, reason });
            }
        }
    }

    fn can_start_proof(&self, context: Context, period: Period) -> bool {
        let parameters = &context.view.config().parameters;
        let sample_count =
            parameters.merkle_sample_count.max(parameters.proof_sample_count.unwrap_or(1));
        Some(period) <= self.get_open_period()
            && (self.admits_all_proofs
                || self.has_room()
                    && self.building_count * (sample_count as usize) < MAX_BUILDING_SAMPLES)
    }

    pub(super) fn can_admit_backlog(&self, context: Context) -> bool {
        self.backlog.keys().next().is_some_and(|&period| self.can_start_proof(context, period))
    }

    pub(super) fn admit_backlog(&mut self, context: Context) {
        while self.can_admit_backlog(context)
            && let Some(mut entry) = self.backlog.first_entry()
        {
            let (period, slot) = (*entry.key(), entry.get_mut().pop_front());
            if entry.get().is_empty() {
                entry.remove();
            }
            self.start_proof(context, period, slot.expect("an empty entry is removed"));
        }
    }

    fn start_proof(&mut self, context: Context, period: Period, slot: SlotId) {
        let obligation = Obligation::Proof { slot, period };
        match self.pending.get(&obligation) {
            Some(known) if known.is_confirmed => {
                return self.report_event(SessionEvent::Confirmed { obligation });
            }
            Some(_) => return,
            None => {}
        }
        let mut pending = self.create_pending(context, slot, Digest::default());
        let certified = self.certified.as_ref().expect("a period is open");
        (pending.is_proof, pending.seed) = (true, certified.period_seed);
        pending.seeded_round = Some(certified.period_opened_round);
        pending.deadline_round = certified.progress.deadline_round;
        match self.find_owed_index(slot) {
            _ if period < certified.progress.period => {
                self.set_stage(&mut pending, Stage::AwaitingVerdict);
            }
            None => {
                let reason = Rejection::WrongProvider;
                return self.report_event(SessionEvent::Rejected { obligation, reason });
            }
            Some(index) if certified.proved.contains(index) => {
                return self.report_event(SessionEvent::Confirmed { obligation });
            }
            Some(index) => {
                pending.content = Some(self.owed_slots[index].content);
                pending.owed_index = index;
                self.start_build(context, obligation, &mut pending);
            }
        }
        self.pending.insert(obligation, pending);
    }
}
