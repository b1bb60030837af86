//! Opens each period and starts its proofs.

use std::time::Duration;

use proofledger_types::api::Rejection;
use proofledger_types::{Obligation, Period, ProofScheme, SlotId};

use super::pending::{Pending, Stage};
use super::{Action, Session};
use crate::policy::{Context, SessionEvent, SessionProgress};

/// The most unconfirmed `token` obligations. Further proofs wait in the backlog.
const MAX_PENDING_TOKENS: usize = 1 << 20;
/// The same for the chunk openings of `merkle` evidence, which take about 2 KB each.
const MAX_PENDING_OPENINGS: usize = 1 << 15;

impl Session {
    /// Fetches the owed slots of a new period, then reports it. Returns when to call again.
    pub(super) fn open_period(&mut self, context: Context) -> Duration {
        let Some(certified) = &self.certified else { return Duration::MAX };
        let SessionProgress { period, deadline_round, owed_count: count, .. } = certified.progress;
        if self.owed_digest != certified.owed_digest {
            if context.now >= self.owed_fetch_at {
                self.owed_fetch_at = Duration::MAX;
                self.actions.push(Action::FetchOwedSlots { count, digest: certified.owed_digest });
            }
            return self.owed_fetch_at;
        }
        if self.opened_period.replace(period) != Some(period) {
            let owed_slots = self.owed_slots.clone();
            if self.prove_automatically {
                let slots = owed_slots.iter().map(|owed| owed.slot);
                self.backlog.entry(period).or_default().extend(slots);
            }
            self.report_event(SessionEvent::PeriodOpened { period, deadline_round, owed_slots });
        }
        Duration::MAX
    }

    pub fn handle_proof_request(&mut self, context: Context, period: Period, slots: &[SlotId]) {
        for &slot in slots {
            if self.backlog.is_empty()
                && Some(period) <= self.opened_period
                && self.has_capacity(context)
            {
                self.start_proof(context, period, slot);
            } else {
                self.backlog.entry(period).or_default().push_back(slot);
            }
        }
    }

    fn has_capacity(&self, context: Context) -> bool {
        let parameters = context.view.chain.latest_epoch().parameters();
        let capacity = match context.view.chain.latest_epoch().get_largest_scheme() {
            ProofScheme::Token | ProofScheme::Compact => MAX_PENDING_TOKENS,
            ProofScheme::Merkle if self.admits_all_proofs => MAX_PENDING_TOKENS,
            ProofScheme::Merkle => MAX_PENDING_OPENINGS / parameters.merkle_sample_count as usize,
        };
        self.pending.len() < capacity + self.inactive_count + self.uncertified_count
    }

    pub(super) fn admit_backlog(&mut self, context: Context) {
        while self.has_capacity(context)
            && let Some(mut entry) = self.backlog.first_entry()
            && Some(*entry.key()) <= self.opened_period
        {
            let period = *entry.key();
            match entry.get_mut().pop_front() {
                Some(slot) => self.start_proof(context, period, slot),
                None => drop(entry.remove()),
            }
        }
    }

    fn start_proof(&mut self, context: Context, period: Period, slot: SlotId) {
        let obligation = Obligation::Proof { slot, period };
        if self.pending.contains_key(&obligation) {
            return;
        }
        let certified = self.certified.as_ref().expect("a period was opened");
        let mut pending = Pending::new(context, slot, certified.period_seed);
        pending.deadline_round = Some(certified.progress.deadline_round);
        match self.find_owed_index(slot) {
            _ if period < certified.progress.period => {
                pending.stage = Stage::AwaitingVerdict;
                self.inactive_count += 1;
                self.next_scan_at = context.now;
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
                pending.start_build(context, obligation, &mut self.jobs, &mut self.actions);
            }
        }
        self.pending.insert(obligation, pending);
    }
}
