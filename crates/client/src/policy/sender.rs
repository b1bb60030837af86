//! Delivers the batches of one session: each is kept, and sent again, until the session releases
//! all its items.

mod copies;
mod fallback;
mod load;
mod report;
mod retry;
mod uplink;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::{ItemResult, LoadTable, Rejection};
use proofledger_types::{Obligation, QueueDelay, Round, ValidatorId};
use smallvec::SmallVec;

use self::copies::{Check, CopyBudget, PROBE_TIMEOUT};
use self::fallback::{Fallback, Lateness};
use self::load::LoadView;
use self::uplink::Uplink;
use super::batch::{BatchId, DELAYED_AFTER};
use super::chain_clock::RoundEstimate;
use super::{Action, Answer, Attempt, Batch, Context, Delivery, Route, Targets, is_conclusive};

/// What the session knows of a batch's deadline.
#[derive(Clone, Copy, Debug)]
pub(super) struct Deadline {
    /// A lower bound.
    pub round: Round,
    /// Queued batches are sent in the order of this round.
    pub priority_round: Round,
    /// Until this time, an honest validator gives a certified receipt.
    pub certifiable_until: Duration,
}

impl Deadline {
    /// For evidence that has counted and only lacks a receipt. It is sent after all other evidence.
    pub const NONE: Self =
        Self { round: Round::MAX, priority_round: Round::MAX, certifiable_until: Duration::ZERO };
}

/// `Deadline::priority_round`, and the time at which the batch was queued. So a retry goes behind first sends.
type QueueKey = (Round, Duration);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// It waits for a window, with this key in `Sender::queue`.
    Queued(QueueKey),
    /// It is queued again at `step_end`.
    Backoff,
    /// Its next [check](copies) starts at `step_end`.
    Sent,
    /// A plain receipt has stopped the timer, and a status has to confirm it.
    Receipted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SendLimit {
    /// The windows have admitted the send, or it is the fallback's.
    None,
    /// A send beside an open request needs [room](uplink) for a copy.
    CopyBudget,
}

/// A batch on its way.
#[derive(Debug)]
struct Transfer {
    batch: Arc<Batch>,
    unreleased_count: usize,
    deadline: Deadline,
    ready_at: Duration,
    /// A lower bound on the round at `ready_at`.
    ready_round: Round,
    sent_at: Duration,
    /// How long the bytes that were then in flight may have delayed that send.
    link_delay: Duration,
    step: Step,
    step_end: Duration,
    /// The key in `Sender::timers`.
    timer_at: Duration,
    delivery: Delivery,
    /// The results of each validator that has answered.
    answers: Vec<(ValidatorId, SmallVec<[ItemResult; 1]>)>,
    /// The first target of the last send.
    validator: ValidatorId,
    /// The validators whose delay or plain receipt has caused a copy.
    late_validators: Targets,
    /// The time of the last plain receipt that no status has contradicted.
    receipted_at: Option<Duration>,
    lateness: Lateness,
    /// The checks since the last send.
    check_count: u32,
    is_in_flight: bool,
}

#[derive(Debug)]
pub(super) struct Sender {
    pub route: Route,
    /// From the session's newest status. So only a checkpoint that confirms or contradicts a plain
    /// receipt can postpone the fallback.
    pub rounds: RoundEstimate,
    pub actions: Vec<Action>,
    pub retained_bytes: usize,
    transfers: BTreeMap<BatchId, Box<Transfer>>,
    next_id: BatchId,
    queue: BTreeSet<(QueueKey, BatchId)>,
    timers: BTreeSet<(Duration, BatchId)>,
    checks: BTreeMap<BatchId, Check>,
    load: LoadView,
    uplink: Uplink,
    copy_budget: CopyBudget,
    fallback: Fallback,
}

impl Sender {
    pub fn new(route: Route) -> Self {
        Self {
            route,
            rounds: RoundEstimate::default(),
            actions: Vec::new(),
            retained_bytes: 0,
            transfers: BTreeMap::new(),
            next_id: 0,
            queue: BTreeSet::new(),
            timers: BTreeSet::new(),
            checks: BTreeMap::new(),
            load: LoadView::default(),
            uplink: Uplink::default(),
            copy_budget: CopyBudget::default(),
            fallback: Fallback::default(),
        }
    }

    /// Queues `batch`, of which `item_count` items are needed. Call [`Self::release_item`] for each.
    pub fn add_batch(
        &mut self,
        Context { now, view }: Context,
        batch: Arc<Batch>,
        item_count: usize,
        deadline: Deadline,
    ) -> BatchId {
        self.next_id += 1;
        self.retained_bytes += batch.byte_count;
        self.queue.insert(((deadline.priority_round, now), self.next_id));
        let transfer = Transfer {
            batch,
            unreleased_count: item_count,
            deadline,
            ready_at: now,
            ready_round: view.clock.head.commit_round,
            sent_at: now,
            link_delay: Duration::ZERO,
            step: Step::Queued((deadline.priority_round, now)),
            step_end: Duration::MAX,
            timer_at: Duration::MAX,
            delivery: Delivery::default(),
            answers: Vec::new(),
            validator: ValidatorId(0),
            late_validators: Targets::new(),
            receipted_at: None,
            lateness: Lateness::default(),
            check_count: 0,
            is_in_flight: false,
        };
        self.transfers.insert(self.next_id, transfer.into());
        self.next_id
    }

    #[cfg(test)]
    pub fn set_uplink_limit(&mut self, limit_bytes: usize) {
        self.uplink.set_limit(limit_bytes);
    }

    pub fn release_item(&mut self, id: BatchId) {
        let transfer = self.transfers.get_mut(&id).expect("a batch outlives its items");
        transfer.unreleased_count -= 1;
        if transfer.unreleased_count == 0 {
            let mut transfer = self.transfers.remove(&id).expect("it was just found");
            self.retained_bytes -= transfer.batch.byte_count;
            self.timers.remove(&(transfer.timer_at, id));
            self.fallback.remove_batch(id);
            self.set_step(id, &mut transfer, Step::Receipted, Duration::MAX);
            self.set_in_flight(&mut transfer, false);
        }
    }

    /// Applies `update` if the batch is still needed, and sets its timer.
    fn update_transfer(
        &mut self,
        context: Context,
        id: BatchId,
        update: impl FnOnce(&mut Self, &mut Transfer),
    ) {
        let Some(mut transfer) = self.transfers.remove(&id) else { return };
        update(self, &mut transfer);
        self.timers.remove(&(transfer.timer_at, id));
        transfer.timer_at = self.get_timer(context, &transfer);
        self.timers.insert((transfer.timer_at, id));
        self.transfers.insert(id, transfer);
    }

    fn set_step(&mut self, id: BatchId, transfer: &mut Transfer, step: Step, end: Duration) {
        if let Step::Queued(key) = std::mem::replace(&mut transfer.step, step) {
            self.queue.remove(&(key, id));
        }
        if let Step::Queued(key) = step {
            self.queue.insert((key, id));
        }
        self.checks.remove(&id);
        transfer.step_end = end;
    }

    fn set_in_flight(&mut self, transfer: &mut Transfer, is_in_flight: bool) {
        if std::mem::replace(&mut transfer.is_in_flight, is_in_flight) != is_in_flight {
            self.uplink.set_in_flight(&transfer.batch, is_in_flight);
        }
    }

    /// Returns whether the batch has no open request, or may have another.
    fn can_resend(&self, context: Context, transfer: &Transfer) -> bool {
        !transfer.delivery.has_open_request()
            || self.uplink.has_copy_room(context.now, &transfer.batch)
            || self.is_stalled_copy_allowed(context, transfer)
    }

    /// Sends to as many of `targets` as `limit` allows, and restarts the timer.
    fn send_batch(
        &mut self,
        context @ Context { now, view }: Context,
        id: BatchId,
        transfer: &mut Transfer,
        (targets, limit): (&[ValidatorId], SendLimit),
    ) {
        let expects_certified_receipt = now < transfer.deadline.certifiable_until;
        let doubling_count = transfer.late_validators.len().saturating_sub(1).min(3);
        let timeout = view.get_timeout(expects_certified_receipt) * (1 << doubling_count);
        self.set_step(id, transfer, Step::Sent, now + timeout - PROBE_TIMEOUT);
        for (index, &validator) in targets.iter().enumerate() {
            if limit == SendLimit::CopyBudget && !self.can_resend(context, transfer) {
                break;
            }
            let is_budgeted_copy =
                limit == SendLimit::CopyBudget && transfer.delivery.has_open_request();
            if is_budgeted_copy {
                self.uplink.record_copy(now, &transfer.batch);
            }
            if index == 0 {
                (transfer.validator, transfer.link_delay) =
                    (validator, self.uplink.get_queue_time());
                (transfer.sent_at, transfer.check_count) = (now, 0);
                self.set_in_flight(transfer, true);
            }
            transfer.delivery.record_send(validator);
            self.load.get_window(validator).flight_bytes += transfer.batch.byte_count;
            self.actions.push(Action::Send(Attempt {
                validator,
                batch: transfer.batch.clone(),
                is_delayed: now >= transfer.ready_at + DELAYED_AFTER,
                expects_certified_receipt,
                id,
                sent_at: now,
                flight_bytes: self.uplink.count_flight_bytes(),
                is_budgeted_copy,
            }));
        }
    }

    /// Sends what the windows allow, in deadline order. Returns when to call `handle_timeout`.
    pub fn send_queued(&mut self, context: Context) -> Duration {
        while let Some(&(_, id)) = self.queue.first()
            && self.uplink.has_room(context.now, &self.transfers[&id].batch)
        {
            let Transfer { batch, delivery, .. } = &*self.transfers[&id];
            let targets = if delivery.count_validators() > 0 {
                self.select_retry_targets(context, id)
            } else {
                let byte_counts = (batch.byte_count, self.uplink.count_flight_bytes());
                let is_response = batch.is_response();
                let choice =
                    self.load.choose_validator(context, &self.route, byte_counts, is_response);
                // A false table can exclude every validator that has room.
                let is_urgent = context.now >= self.get_urgent_time(context, &self.transfers[&id]);
                let choice = choice.or_else(|| {
                    let find_any =
                        || self.load.find_unsaturated(context, &self.route, byte_counts.0);
                    is_urgent.then(find_any).flatten()
                });
                if choice.is_some() {
                    self.copy_budget.record_first_send();
                }
                choice.map(|validator| Targets::from_slice(&[validator]))
            };
            let Some(targets) = targets else { break };
            self.uplink.defer_probe(context.now);
            self.update_transfer(context, id, |sender, transfer| {
                sender.send_batch(context, id, transfer, (&targets, SendLimit::None));
            });
        }
        if self.load.take_refresh_request(context.now) {
            // Drawn by stake, so that the preferred validator cannot keep the others looking busy.
            let source = self.route.iter_by_stake(context.view, context.now.as_secs()).next();
            self.actions.extend(source.map(Action::QueryLoad));
        }
        let poll_at = self.poll_validators(context);
        let retry_at = self.queue.first().map(|_| context.now + context.view.timing.round_interval);
        let timer_at = self.timers.first().map(|timer| timer.0);
        [poll_at, retry_at, timer_at].into_iter().flatten().min().unwrap_or(Duration::MAX)
    }

    pub fn retain_attempt(&mut self, attempt: &Attempt) -> bool {
        let is_needed = self.transfers.contains_key(&attempt.id);
        if !is_needed {
            self.load.get_window(attempt.validator).flight_bytes -= attempt.batch.byte_count;
        }
        is_needed
    }

    /// Updates the windows, and stores the results for [`Self::is_agreed`].
    pub fn record_answer(&mut self, context: Context, attempt: &Attempt, answer: &Answer) {
        let Context { now, view } = context;
        let has_result = |result| answer.results.contains(&result);
        let is_refused = |reason| has_result(ItemResult::Rejected { reason });
        let (window, byte_count) =
            (self.load.get_window(attempt.validator), attempt.batch.byte_count);
        if is_refused(Rejection::Overloaded) || is_refused(Rejection::NotReady) {
            window.record_refusal(now);
        } else if is_refused(Rejection::Undecided) {
            window.record_report(now, byte_count, QueueDelay::SATURATED);
        } else if has_result(ItemResult::Receipted) {
            window.record_report(now, byte_count, answer.queue_delay);
            window.record_stall(answer.stall_delay);
            let latency = now - attempt.sent_at;
            view.record_latency(now, latency, answer.certified.is_some());
            let link_latency = latency.saturating_sub(answer.get_evidence_delay().to_duration());
            let lowest_ping = view.pings.first().map_or(Duration::ZERO, |lowest| lowest.0);
            self.uplink.record_receipt(now, attempt, (link_latency, lowest_ping));
            if answer.certified.is_some() {
                let latency = link_latency
                    .saturating_sub(copies::get_bounded_ping(context, attempt.validator));
                let has_queue = answer.queue_delay >= load::AVOIDED_DELAY;
                view.slow_validators.record_receipt(now, attempt.validator, latency, has_queue);
            }
        }
        window.flight_bytes -= byte_count;
        if attempt.is_budgeted_copy {
            self.uplink.record_copy_answer(&attempt.batch, now - attempt.sent_at);
        }
        if !is_refused(Rejection::NotReady) {
            view.download_rates.record_answer(now, attempt.validator);
        }
        if answer.certified.is_some() {
            window.is_overtaken &= now > attempt.sent_at + view.get_timeout(true);
        }
        if answer.certified.is_some()
            || has_result(ItemResult::Receipted) && !attempt.expects_certified_receipt
        {
            self.blame_late_validators(context, attempt.id, attempt.validator);
        }
        let Some(transfer) = self.transfers.get_mut(&attempt.id) else { return };
        transfer.answers.retain(|entry| entry.0 != attempt.validator);
        transfer.answers.push((attempt.validator, answer.results.clone()));
        if has_result(ItemResult::Receipted) {
            for dissenter in transfer.delivery.iter_dissenters(ItemResult::Receipted) {
                self.route.add_suspect(context, dissenter);
            }
        }
    }

    /// Returns whether enough stake gave the final `result` for an item to make it conclusive.
    pub fn is_agreed(
        &self,
        context: Context,
        (id, item_index): (BatchId, usize),
        result: ItemResult,
    ) -> bool {
        let answers = self.transfers[&id].answers.iter();
        let supporters = answers.filter(|entry| entry.1[item_index] == result);
        let stake = context.view.sum_stake(supporters.map(|entry| entry.0));
        !matches!(result, ItemResult::Rejected { reason } if reason.is_retryable())
            && is_conclusive(context.view.committee(), result, stake)
    }

    /// Returns since when the oldest evidence that has not counted waits for a receipt. The wait of a
    /// proof begins at `proofs_due_at` at the earliest.
    pub fn get_oldest_wait(&self, proofs_due_at: Duration) -> Option<Duration> {
        let get_wait =
            |Transfer { batch, deadline, ready_at, receipted_at, .. }: &Transfer| match batch.jobs
                [0]
            .statement
            .obligation
            {
                _ if receipted_at.is_some() || deadline.round == Round::MAX => None,
                Obligation::Proof { .. } => Some(proofs_due_at.max(*ready_at)),
                Obligation::Response { .. } => Some(*ready_at),
            };
        self.transfers.values().filter_map(|transfer| get_wait(transfer)).min()
    }

    /// Returns the time of the batch's last plain receipt that no status has contradicted.
    pub fn get_receipt_time(&self, id: BatchId) -> Option<Duration> {
        self.transfers.get(&id)?.receipted_at
    }

    pub fn handle_load_table(
        &mut self,
        context: Context,
        source: ValidatorId,
        table: Arc<LoadTable>,
    ) {
        context.view.download_rates.record_answer(context.now, source);
        let requested_at = self.load.take_probe(source);
        self.load.record_table(context.now, table.clone());
        self.handle_report(context, source, &table);
        if let Some(requested_at) = requested_at {
            self.copy_late_batches(context, source, (&table, requested_at));
        }
    }
}
