//! One unconfirmed obligation, and when it is sent again.

use std::time::Duration;

use indexmap::IndexMap;
use proofledger_types::api::ItemResult;
use proofledger_types::{
    Digest, Obligation, OpenChallenge, Round, SlotContent, SlotId, Statement, ValidatorIndex,
};

use super::{Action, Job};
use crate::policy::{Context, Delivery, Fanout};

/// The entries are contiguous, because each scan and each status visits all of them.
pub(super) type PendingMap = IndexMap<Obligation, Pending, foldhash::fast::RandomState>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// The host is building the evidence or fetching the slot's content.
    Building,
    Delivering,
    /// A streamed challenge whose response was rejected.
    AwaitingTerms,
    /// A streamed challenge that certificates should show by now. It is not resent, but its commit
    /// may only be late, so it can still get its final event.
    Suspended,
    /// The deadline passed before any status showed it as counted.
    AwaitingVerdict,
    /// A challenge that was declined or has had its final event.
    Finished,
}

#[derive(Debug)]
pub(super) struct Pending {
    pub slot: SlotId,
    pub seed: Digest,
    /// It is the response to a shared opening.
    pub is_shared: bool,
    pub content: Option<SlotContent>,
    /// A lower bound on the deadline. `None` until a certificate shows that the obligation exists.
    pub deadline_round: Option<Round>,
    /// For a proof, its bit in `ProviderStatus::proved`.
    pub owed_index: usize,
    pub version: u32,
    pub learned_at: Duration,
    /// The certified round at which an overdue streamed challenge is forgotten.
    pub expiry_round: Option<Round>,
    pub stage: Stage,
    pub delivery: Delivery,
    /// The time of the last receipt that no certified status has contradicted.
    pub receipted_at: Option<Duration>,
    /// A validator dropped or hid it, so further sends are not speculative.
    pub is_censored: bool,
    /// A certificate rules out a slash, so further sends only obtain a receipt.
    pub is_counted: bool,
    /// Consecutive failures to build the evidence.
    pub failure_count: u32,
    postponed_until: Duration,
}

/// Summarizes the receipts that a new checkpoint could confirm.
#[derive(Debug, Default)]
pub(super) struct UnconfirmedReceipts {
    pub oldest_time: Option<Duration>,
    pub earliest_deadline_round: Option<Round>,
}

impl UnconfirmedReceipts {
    pub fn add_obligation(&mut self, pending: &Pending) {
        if pending.receipted_at.is_some() {
            self.oldest_time = self.oldest_time.into_iter().chain(pending.receipted_at).min();
            self.earliest_deadline_round =
                self.earliest_deadline_round.into_iter().chain(pending.deadline_round).min();
        }
    }
}

/// Returns when it becomes too late to wait for a certified status.
pub(super) fn get_urgent_time(context: Context, deadline_round: Option<Round>) -> Duration {
    deadline_round.map_or_else(
        || context.view.get_certificate_stall_time(),
        |round| {
            let earliest_deadline = context.view.clock.get_earliest_time(round);
            earliest_deadline.saturating_sub(context.view.timing.urgent_margin)
        },
    )
}

impl Pending {
    pub fn new(context: Context, slot: SlotId, seed: Digest) -> Self {
        Self {
            slot,
            seed,
            is_shared: false,
            content: None,
            deadline_round: None,
            owed_index: 0,
            version: 0,
            learned_at: context.now,
            expiry_round: None,
            stage: Stage::Delivering,
            delivery: Delivery::default(),
            receipted_at: None,
            is_censored: false,
            is_counted: false,
            failure_count: 0,
            postponed_until: Duration::ZERO,
        }
    }

    pub fn has_terms(&self, terms: &OpenChallenge) -> bool {
        (self.slot, self.seed, self.is_shared) == (terms.slot, terms.seed, terms.opening.is_some())
    }

    pub fn is_certified(&self) -> bool {
        self.deadline_round.is_some()
    }

    /// The provider is owed a receipt, also if its validator ordered the submission and then failed.
    pub fn lacks_receipt(&self) -> bool {
        let has_receipt = self.receipted_at.is_some() || self.is_censored;
        !has_receipt && self.delivery.is_started() && self.failure_count == 0
    }

    /// Continues the delivery of an obligation that has counted.
    pub fn request_receipt(&mut self) {
        self.is_counted = true;
        if !self.is_active() {
            self.restart_delivery();
        }
    }

    /// Returns whether it is being sent. In any other stage, results are ignored.
    pub fn is_active(&self) -> bool {
        matches!(self.stage, Stage::Building | Stage::Delivering)
    }

    pub fn restart_delivery(&mut self) {
        (self.stage, self.delivery, self.receipted_at) =
            (Stage::Delivering, Delivery::default(), None);
    }

    pub fn choose_fanout(&self, context: Context) -> Fanout {
        if context.now >= get_urgent_time(context, self.deadline_round) {
            Fanout::Wide(ItemResult::Receipted)
        } else {
            Fanout::Gradual
        }
    }

    /// Returns when the next fanout is due.
    pub fn get_due_time(&self, context: Context) -> Duration {
        if self.stage != Stage::Delivering {
            return Duration::MAX;
        }
        let mut urgent_at = get_urgent_time(context, self.deadline_round);
        if self.delivery.sent_at >= urgent_at {
            urgent_at = self.delivery.sent_at + context.view.timing.urgent_margin * 3 / 8;
        }
        let retry_at = self.receipted_at.map_or(self.delivery.due_at, |_| Duration::MAX);
        retry_at.min(urgent_at).max(self.postponed_until)
    }

    /// Returns whether another send draws on the hedge budget, because an earlier one may count.
    ///
    /// Byzantine validators can empty the budget, and their receipts are worthless. So an urgent
    /// send is exempt whatever the answers so far, unless the network is congested.
    pub fn is_speculative(&self, context: Context) -> bool {
        let is_at_risk =
            self.is_censored || context.now >= get_urgent_time(context, self.deadline_round);
        (self.receipted_at.is_some() || self.delivery.is_awaiting_answer(context.view))
            && (!is_at_risk || context.view.is_congested)
    }

    /// Returns whether the first send of the due fanout is allowed, and postpones the fanout if not.
    pub fn try_reserve_fanout(&mut self, context: Context) -> bool {
        let is_urgent = self.choose_fanout(context) != Fanout::Gradual;
        let is_allowed = !self.delivery.is_exhausted(context.view)
            && (!self.is_speculative(context) || context.budget.withdraw_sends(1, is_urgent) == 1);
        if !is_allowed {
            self.postponed_until = context.now + 2 * context.view.timing.round_interval;
        }
        is_allowed
    }

    pub fn start_build(
        &mut self,
        context: Context,
        obligation: Obligation,
        jobs: &mut Vec<Job>,
        actions: &mut Vec<Action>,
    ) {
        self.stage = Stage::Building;
        let Self { slot, seed, version, .. } = *self;
        match self.content {
            Some(content) => {
                let shared_slot = self.is_shared.then_some(slot);
                let scheme = context.view.chain.latest_epoch().get_slot_scheme(slot);
                let statement = Statement { obligation, seed, content, scheme, shared_slot };
                jobs.push(Job { slot, statement, version, is_resend: self.delivery.is_started() });
            }
            None => actions.push(Action::FetchContent(obligation, slot)),
        }
    }

    pub fn record_fanout(&mut self, context: Context, targets: &[ValidatorIndex]) {
        (self.stage, self.failure_count) = (Stage::Delivering, 0);
        self.delivery.record_fanout(context, targets);
    }

    pub fn record_failure(&mut self, context: Context) {
        self.stage = Stage::Delivering;
        self.failure_count += 1;
        self.postponed_until =
            context.now + context.view.timing.get_backoff(self.failure_count + 2);
    }

    pub fn record_result(
        &mut self,
        context: Context,
        validator: ValidatorIndex,
        result: ItemResult,
    ) {
        self.delivery.record_result(context, validator, result);
        if result == ItemResult::Receipted {
            self.receipted_at = Some(context.now);
        }
    }
}
