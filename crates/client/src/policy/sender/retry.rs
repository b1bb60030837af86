//! What follows an answer that confirms nothing, a status that lacks the batch, or a timeout.

use std::time::Duration;

use proofledger_types::api::{ItemResult, Rejection};

use super::copies::RETRY_TARGET_COUNT;
use super::{BatchId, Deadline, SendLimit, Sender, Step, Transfer};
use crate::policy::{Attempt, Context, Targets};

/// The least backoff while the network is not ready. Queued batches take turns, so their own backoffs grow slowly.
const MIN_REFUSAL_ROUNDS: u64 = 6;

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
            match result {
                ItemResult::Receipted => {
                    transfer.receipted_at = Some(now);
                    let is_worthless = attempt.expects_certified_receipt
                        && attempt.validator == transfer.validator;
                    if !(is_worthless && sender.copy_after_plain_receipt(context, id, transfer)) {
                        sender.set_step(id, transfer, Step::Receipted, Duration::MAX);
                    }
                }
                _ if transfer.step == Step::Receipted => {}
                _ if transfer.delivery.is_awaiting_answer(view) => {}
                ItemResult::Rejected { reason } if reason.is_retryable() => {
                    let mut retry_at = now + transfer.delivery.take_backoff(view, result);
                    if is_refused && transfer.delivery.is_network_failing(view) {
                        sender.uplink.record_refusal();
                        if reason == Rejection::NotReady && !sender.queue.is_empty() {
                            retry_at = retry_at
                                .max(now + view.timing.get_min_duration(MIN_REFUSAL_ROUNDS));
                        }
                    }
                    sender.uplink.defer_probe(retry_at);
                    sender.set_step(id, transfer, Step::Backoff, retry_at);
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
                let step = Step::Queued((deadline.priority_round, queued_at));
                sender.set_step(id, transfer, step, Duration::MAX);
            }
            if transfer.receipted_at.take_if(|time| *time < included_until).is_some() {
                for signer in transfer.delivery.iter_supporters(ItemResult::Receipted) {
                    sender.route.add_suspect(context, signer);
                }
                sender.send_by_stake(context, id, transfer, usize::MAX, ItemResult::Receipted);
            }
        });
    }

    pub fn handle_timeout(&mut self, context: Context) {
        let input_time = context.view.get_input_time(context.now);
        let expired = self.timers.range(..=(input_time, BatchId::MAX)).map(|timer| timer.1);
        for id in Vec::from_iter(expired) {
            self.update_transfer(context, id, |sender, transfer| {
                sender.advance_fallback(context, id, transfer);
                if input_time >= sender.get_step_end(context, transfer) {
                    sender.end_step(context, id, transfer);
                }
            });
        }
    }

    pub(super) fn get_timer(&self, context: Context, transfer: &Transfer) -> Duration {
        self.get_step_end(context, transfer).min(self.get_fallback_time(context, transfer))
    }

    /// A send may be waiting for the client's link until a later one has a receipt.
    fn get_step_end(&self, Context { now, view }: Context, transfer: &Transfer) -> Duration {
        let is_timed_out = (transfer.step, transfer.check_count) == (Step::Sent, 0)
            && view.get_input_time(now) >= transfer.step_end;
        match self.uplink.get_progress_time(transfer.sent_at).filter(|_| is_timed_out) {
            Some(progress_at) => {
                let restarted = progress_at + (transfer.step_end - transfer.sent_at);
                restarted.max(transfer.step_end + transfer.link_delay)
            }
            None => transfer.step_end,
        }
    }

    fn end_step(&mut self, context: Context, id: BatchId, transfer: &mut Transfer) {
        if transfer.step != Step::Backoff {
            return self.start_check(context, id, transfer);
        }
        self.set_in_flight(transfer, false);
        let step = Step::Queued((transfer.deadline.priority_round, context.now));
        self.set_step(id, transfer, step, Duration::MAX);
    }

    /// Returns the validators for a batch that was refused, or `None` if it has to wait for a window.
    pub(super) fn select_retry_targets(&self, context: Context, id: BatchId) -> Option<Targets> {
        let (Transfer { batch, delivery, .. }, view) = (&*self.transfers[&id], context.view);
        let mut targets =
            delivery.iter_targets(view, self.route.iter_by_stake(view, id)).peekable();
        if targets.peek().is_none() {
            return Some(Targets::new());
        }
        let target =
            targets.find(|&validator| self.load.has_room(view, validator, batch.byte_count));
        Some(Targets::from_slice(&[target?]))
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
        self.send_batch(context, id, transfer, (&targets, SendLimit::CopyBudget));
    }
}
