//! When a batch without a covering receipt is sent again, and to whom.
//!
//! A timeout alone cannot tell a censor from an overload, in which copies make things worse. So it
//! only starts the reading of load tables, and nothing is sent until one arrives. The fallback bounds
//! the time that false tables, and any other answers, can cost.

use std::time::Duration;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{QueueDelay, Roster, ValidatorId};

use super::{BatchId, Deadline, Sender, Step, Transfer};
use crate::policy::view::MIN_TIMEOUT;
use crate::policy::{Action, Attempt, Context, Targets};

/// The time between the first two load tables. It doubles four times.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// All of this many validators, drawn by stake, are faulty with a probability below 1/27.
const RETRY_TARGET_COUNT: usize = 3;
/// This close to its deadline, evidence does not wait for a status or for gradual retries.
const URGENT_MARGIN_ROUNDS: u64 = 16;

impl Sender {
    /// Handles the worst result of an answer, among the items that it has not confirmed.
    pub fn handle_result(&mut self, context: Context, attempt: &Attempt, result: ItemResult) {
        let (Context { now, view }, id) = (context, attempt.id);
        self.update_transfer(context, id, |sender, transfer| {
            transfer.delivery.record_result(attempt.validator, result);
            // A refused batch keeps its room, so that the backlog does not follow it into the retries.
            let is_refused = matches!(
                result,
                ItemResult::Rejected { reason: Rejection::Overloaded | Rejection::NotReady }
            );
            if !is_refused {
                sender.set_in_flight(transfer, false);
            }
            let is_first_send = transfer.delivery.count_validators() == 1;
            match result {
                ItemResult::Receipted => {
                    transfer.receipted_at = Some(now);
                    // Copies of evidence that has counted get only plain receipts.
                    match attempt.expects_certified_receipt && is_first_send {
                        true => sender.check_load(context, id, transfer),
                        false => sender.set_step(id, transfer, Step::Receipted, Duration::MAX),
                    }
                }
                _ if transfer.step == Step::Receipted => {}
                // An honest validator still has the batch in its queue.
                ItemResult::Rejected { reason: Rejection::Undecided } if is_first_send => {
                    sender.check_load(context, id, transfer);
                }
                _ if transfer.delivery.is_awaiting_answer(view) => {}
                ItemResult::Rejected { reason } if reason.is_retryable() => {
                    let retry_at = now + transfer.delivery.take_backoff(view, result);
                    if is_refused && transfer.delivery.is_network_failing(view) {
                        sender.uplink.record_refusal();
                    }
                    sender.copies.remove_batch(id);
                    let retry_at = sender.limit_timeout(context, transfer, retry_at);
                    let retry_at = sender.limit_backoff(context, id, transfer, retry_at);
                    sender.uplink.defer_probe(retry_at);
                    sender.set_step(id, transfer, Step::Backoff, retry_at);
                }
                _ if sender.is_wide_send_due(context, transfer) => {
                    sender.send_by_stake(context, id, transfer, usize::MAX, result);
                }
                _ => {
                    let limit = transfer.delivery.count_validators().max(RETRY_TARGET_COUNT);
                    sender.send_by_stake(context, id, transfer, limit, result);
                }
            }
        });
    }

    /// Applies a new status that still lacks an item of the batch. It includes whatever had an
    /// honest plain receipt before `included_until`.
    pub fn review_batch(
        &mut self,
        context: Context,
        id: BatchId,
        deadline: Deadline,
        included_until: Duration,
    ) {
        self.update_transfer(context, id, |sender, transfer| {
            transfer.deadline = deadline;
            sender.fallback.update_deadline(id, transfer);
            if let Step::Queued((_, queued_at)) = transfer.step {
                sender.set_step(
                    id,
                    transfer,
                    Step::Queued((deadline.priority_round, queued_at)),
                    Duration::MAX,
                );
            }
            if transfer.receipted_at.take_if(|time| *time < included_until).is_some() {
                for signer in transfer.delivery.iter_supporters(ItemResult::Receipted) {
                    sender.route.add_suspect(context, signer);
                }
                sender.send_wide(context, id, transfer);
            }
        });
    }

    pub fn handle_timeout(&mut self, context: Context) {
        let input_time = context.view.get_input_time(context.now);
        let expired = self.timers.range(..=(input_time, BatchId::MAX)).map(|timer| timer.1);
        for id in Vec::from_iter(expired) {
            self.update_transfer(context, id, |sender, transfer| {
                if input_time >= sender.get_fallback_time(context, transfer) {
                    sender.start_fallback(context, id, transfer);
                } else if input_time >= sender.get_step_end(context, transfer) {
                    sender.end_step(context, id, transfer);
                }
            });
        }
    }

    pub(super) fn get_timer(&self, context: Context, transfer: &Transfer) -> Duration {
        self.get_step_end(context, transfer).min(self.get_fallback_time(context, transfer))
    }

    /// Returns when it becomes too late to wait for a timeout or a status, and to retry gradually.
    pub(super) fn get_urgent_time(&self, context: Context, transfer: &Transfer) -> Duration {
        self.get_time_before(context, transfer, URGENT_MARGIN_ROUNDS)
    }

    /// Returns false if the last load table shows that the deadline is further away than the session
    /// has to assume. Under overload that is the rule, because its status is old.
    ///
    /// It is false too if the table's source is busy. Its other entries and its deadline come from
    /// blocks, so at the start of an overload they still show an idle network and no postponement.
    pub(super) fn is_reported_urgent(&self, context: Context, transfer: &Transfer) -> bool {
        if self.load.is_source_busy(context) {
            return false;
        }
        self.load.get_report().is_none_or(|(report, received_at)| {
            let remaining_rounds = report.count_remaining_rounds(transfer.into());
            let slack_rounds = remaining_rounds.saturating_sub(2 * URGENT_MARGIN_ROUNDS);
            context.now >= received_at + context.view.timing.get_min_duration(slack_rounds)
        })
    }

    /// Returns whether the last load table lets an urgent batch go to more than 1/3 of stake at once.
    fn allows_wide_send(&self, context: Context, transfer: &Transfer) -> bool {
        self.is_reported_urgent(context, transfer) && self.load.is_network_idle(context)
    }

    fn is_wide_send_due(&self, context: Context, transfer: &Transfer) -> bool {
        context.now >= self.get_urgent_time(context, transfer)
            && self.allows_wide_send(context, transfer)
    }

    /// Returns the end of a backoff until `retry_at`. While all validators that were tried can be faulty,
    /// their refusals delay the wide send no longer than their silence would.
    fn limit_backoff(
        &mut self,
        context: Context,
        id: BatchId,
        transfer: &Transfer,
        retry_at: Duration,
    ) -> Duration {
        let urgent_at = self.get_urgent_time(context, transfer);
        if retry_at < urgent_at || context.view.exceeds_one_third(transfer.delivery.iter_tried()) {
            return retry_at;
        }
        if self.allows_wide_send(context, transfer) {
            return retry_at.min(transfer.step_end.max(urgent_at));
        }
        // The last table can be false.
        self.start_urgent_check(id);
        retry_at
    }

    fn start_urgent_check(&mut self, id: BatchId) {
        self.urgent_checks.insert(id);
        self.needs_wide_query = true;
    }

    pub(super) fn get_time_before(
        &self,
        context: Context,
        transfer: &Transfer,
        margin_rounds: u64,
    ) -> Duration {
        let rounds = context.view.clock.refine_estimate(self.rounds);
        rounds.get_time_before(&context.view.timing, transfer.deadline.round, margin_rounds)
    }

    /// Shortens a wait until `time` that would end after the urgent time.
    pub(super) fn limit_timeout(
        &self,
        context: Context,
        transfer: &Transfer,
        time: Duration,
    ) -> Duration {
        let earliest = context.now + MIN_TIMEOUT + self.uplink.get_queue_time();
        time.min(self.get_urgent_time(context, transfer).max(earliest))
    }

    fn get_step_end(&self, context: Context, transfer: &Transfer) -> Duration {
        match transfer.step {
            Step::Receipted if self.queue.is_empty() => self.get_urgent_time(context, transfer),
            Step::Receipted => self.defer_copies(context, self.get_urgent_time(context, transfer)),
            Step::Sent if transfer.check_count == 0 => {
                let progress_at =
                    self.uplink.get_progress_time(transfer.sent_at).unwrap_or_default();
                let restarted = progress_at + context.view.get_timeout(true);
                restarted.min(self.get_urgent_time(context, transfer)).max(transfer.step_end)
            }
            _ => transfer.step_end,
        }
    }

    /// Copies of receipted evidence must not displace first sends from a slow link.
    fn defer_copies(&self, context: Context, time: Duration) -> Duration {
        time.max(context.now + context.view.timing.round_interval)
    }

    fn end_step(&mut self, context: Context, id: BatchId, transfer: &mut Transfer) {
        match transfer.step {
            Step::Backoff => {
                self.set_in_flight(transfer, false);
                return self.set_step(
                    id,
                    transfer,
                    Step::Queued((transfer.deadline.priority_round, context.now)),
                    Duration::MAX,
                );
            }
            Step::Checking(source) => self.load.get_window(source).is_silent = true,
            _ => {}
        }
        self.check_load(context, id, transfer);
    }

    /// Returns the validators for a batch that was refused, or `None` if it has to wait for a window.
    pub(super) fn select_retry_targets(&self, context: Context, id: BatchId) -> Option<Targets> {
        let (Transfer { batch, delivery, .. }, view) = (&*self.transfers[&id], context.view);
        let order = self.route.iter_by_stake(view, id);
        if self.is_wide_send_due(context, &self.transfers[&id]) {
            return Some(delivery.select_targets(view, order, usize::MAX, ItemResult::Receipted));
        }
        let mut targets = delivery.iter_targets(view, order).peekable();
        if targets.peek().is_none() {
            return Some(Targets::new());
        }
        let target =
            targets.find(|&validator| self.load.has_room(view, validator, batch.byte_count));
        Some(Targets::from_slice(&[target?]))
    }

    /// Returns a validator drawn by stake. The batches that time out together share it.
    pub(super) fn draw_table_source(&self, context: Context) -> ValidatorId {
        let nonce = (context.now.as_millis() / CHECK_INTERVAL.as_millis()) as u64;
        self.route.iter_by_stake(context.view, nonce).next().expect("a committee is not empty")
    }

    /// Requests a load table: from the batch's validator if that responds, but the 2nd, 4th, 8th and
    /// so on from one drawn by stake.
    fn check_load(&mut self, context: Context, id: BatchId, transfer: &mut Transfer) {
        let Context { now, view } = context;
        transfer.check_count += 1;
        let is_drawn = transfer.check_count > 1 && transfer.check_count.is_power_of_two()
            || self.is_unresponsive(context, transfer.validator);
        let source = if is_drawn { self.draw_table_source(context) } else { transfer.validator };
        if self.iter_checks(source).next().is_none() {
            self.actions.push(Action::QueryLoad(source));
        }
        let timeout = view.get_timeout(true) / 2
            + view.get_ping(source).unwrap_or_default().min(MIN_TIMEOUT)
            + self.uplink.get_queue_time();
        let timeout = timeout * transfer.check_count.div_ceil(2).min(16);
        // `source` may never answer, so a wait that ends after the urgent time needs other sources.
        if now + timeout >= self.get_urgent_time(context, transfer) {
            self.start_urgent_check(id);
        }
        self.set_step(id, transfer, Step::Checking(source), now + timeout);
    }

    fn is_unresponsive(&mut self, context: Context, validator: ValidatorId) -> bool {
        self.load.get_window(validator).is_silent || context.view.is_failing(validator)
    }

    /// One of them is honest, so false tables cannot make urgent evidence wait. The rate limit
    /// defers the query instead of dropping it, because the previous one may be answered already.
    pub(super) fn query_third_of_stake(&mut self, Context { now, view }: Context) {
        if self.needs_wide_query && view.get_input_time(now) >= self.next_wide_query_at {
            (self.needs_wide_query, self.next_wide_query_at) = (false, now + CHECK_INTERVAL);
            let order = self.route.iter_by_stake(view, self.next_id);
            let sources = view.select_targets(order, usize::MAX, Roster::exceeds_one_third);
            self.actions.extend(sources.into_iter().map(Action::QueryLoad));
        }
    }

    pub(super) fn decide_retry(&mut self, context: Context, id: BatchId, transfer: &mut Transfer) {
        let (Context { now, view }, validator) = (context, transfer.validator);
        // In a saturated network, honest validators are silent too.
        let is_busy = self.load.get_queue_delay(context, validator) >= Some(QueueDelay::BUSY)
            && (!self.is_unresponsive(context, validator)
                || self.load.is_network_saturated(context));
        let is_network_idle = self.load.is_network_idle(context);
        let is_reported_urgent = self.is_reported_urgent(context, transfer);
        if is_network_idle && is_reported_urgent {
            self.urgent_checks.remove(&id);
        }
        // A busy validator that has answered may have dropped the batch.
        let is_holding = transfer.receipted_at.is_some()
            || transfer.delivery.iter_in_flight().next().is_some()
            || transfer.check_count < 4;
        let urgent_at = self.get_urgent_time(context, transfer);
        if is_busy && !is_network_idle && is_holding {
            let interval = CHECK_INTERVAL * (1 << (transfer.check_count.clamp(1, 5) - 1));
            // The table can be false, and only a check from the urgent time on asks wide.
            let check_at =
                if now < urgent_at { urgent_at.min(now + interval) } else { now + interval };
            return self.set_step(id, transfer, Step::Sent, check_at);
        }
        let is_urgent = now >= urgent_at && is_reported_urgent;
        if !(is_urgent && is_network_idle || self.copies.try_enter(id)) {
            let check_at = urgent_at.max(now + CHECK_INTERVAL * transfer.check_count.min(16));
            return self.set_step(id, transfer, Step::Sent, check_at);
        }
        transfer.timeout_count += 1;
        let limit = match (is_network_idle, is_urgent) {
            (false, _) => 1,
            (true, true) => usize::MAX,
            (true, false) => RETRY_TARGET_COUNT,
        };
        if is_network_idle && !is_urgent && is_busy && transfer.timeout_count == 1 {
            let is_candidate = |&other: &_| {
                self.route.is_usable(view, other) && transfer.delivery.is_untried(other)
            };
            let idle = Vec::from_iter(self.load.iter_idle(context).filter(is_candidate));
            let nearby = self.route.iter_nearby(view).filter(|other| idle.contains(other));
            let target = (self.route.draw_uniformly(id, nearby))
                .or_else(|| self.route.draw_uniformly(id, idle.iter().copied()));
            // Only once, because faulty validators can be the most numerous.
            if let Some(target) = target {
                return self.send_batch(context, id, transfer, &[target]);
            }
        }
        self.send_by_stake(context, id, transfer, limit, ItemResult::Receipted);
    }

    /// Sends to at most `limit` validators, and no more than it takes to make `result` conclusive.
    fn send_by_stake(
        &mut self,
        context: Context,
        id: BatchId,
        transfer: &mut Transfer,
        limit: usize,
        result: ItemResult,
    ) {
        let order = self.route.iter_by_stake(context.view, id);
        let targets = transfer.delivery.select_targets(context.view, order, limit, result);
        self.send_batch(context, id, transfer, &targets);
    }

    /// Sends to more than 1/3 of stake.
    fn send_wide(&mut self, context: Context, id: BatchId, transfer: &mut Transfer) {
        self.send_by_stake(context, id, transfer, usize::MAX, ItemResult::Receipted);
    }

    /// Returns `time`, unless the batch has a reason to wait longer for its fallback.
    pub(super) fn defer_fallback(
        &self,
        context: Context,
        transfer: &Transfer,
        time: Duration,
    ) -> Duration {
        let is_first_wait = transfer.delivery.count_validators() == 1
            && (transfer.step, transfer.check_count) == (Step::Sent, 0);
        match transfer.step {
            // Evidence that has waited long for a window gets its first timeout.
            _ if is_first_wait => time.max(transfer.step_end),
            Step::Receipted if !self.queue.is_empty() => self.defer_copies(context, time),
            _ => time,
        }
    }
}
