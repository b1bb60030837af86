//! When a batch that has no answer is copied to another validator.
//!
//! Every validator receives each copy, and all authors wait for the same quorum. So a timeout only starts
//! *checks*, which read load tables. A batch is copied to a validator whose table has just arrived, if
//! its own validator is silent, or if that table promises a receipt in less time than the batch has
//! waited. Tables can be false, so a budget limits the latter copies. Every copy also needs room in the
//! [uplink](super::uplink). The [fallback](super::fallback) bounds the time that any answers can cost.

use std::time::Duration;

use proofledger_types::api::{ItemResult, LoadTable};
use proofledger_types::{QueueDelay, ValidatorId};

use super::{BatchId, SendLimit, Sender, Step, Transfer};
use crate::policy::view::MIN_TIMEOUT;
use crate::policy::{Action, Context, Targets};

/// A working validator answers a request for its table within this time plus its ping.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(60);
/// A validator that has answered any session of the client within this time is not silent.
const MIN_SILENCE: Duration = Duration::from_millis(250);
/// Silence must also last this many times the delay of another validator's table.
const SILENCE_FACTOR: u32 = 4;
/// An unanswered request for a table is repeated after this time.
const PROBE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after the first check of other validators. It doubles five times.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// All of this many validators, drawn by stake, are faulty with a probability below 1/27.
pub(super) const RETRY_TARGET_COUNT: usize = 3;
/// The second check asks one validator at each of this many distances.
const NEAREST_TARGET_COUNT: usize = 2;
/// A copy takes the credit of this many first sends.
const COPY_COST: u32 = 10;
const MAX_CREDIT: u32 = 2 * COPY_COST;
/// From this check on, after about 3 s, a batch needs no credit.
const FREE_CHECK_COUNT: u32 = 7;

#[derive(Debug, Default)]
pub(super) struct CopyBudget {
    used_credit: u32,
}

impl CopyBudget {
    pub fn record_first_send(&mut self) {
        self.used_credit = self.used_credit.saturating_sub(1);
    }

    fn try_take_copy(&mut self) -> bool {
        let has_credit = self.used_credit + COPY_COST <= MAX_CREDIT;
        self.used_credit += if has_credit { COPY_COST } else { 0 };
        has_credit
    }
}

/// A send that has timed out, and whose batch awaits load tables.
#[derive(Clone, Copy, Debug)]
pub(super) struct Check {
    validator: ValidatorId,
    sent_at: Duration,
    remaining_copy_count: usize,
}

impl Sender {
    /// The first check asks only the batch's validator, which needs no new connection.
    pub(super) fn start_check(&mut self, context: Context, id: BatchId, transfer: &mut Transfer) {
        let (Context { now, view }, validator) = (context, transfer.validator);
        let transferred_at = transfer.sent_at + self.uplink.get_transfer_time(&transfer.batch);
        if now < transferred_at || !self.can_resend(context, transfer) {
            // Tables and their connections would only load the link further.
            transfer.check_count = transfer.check_count.max(1);
            return self.set_step(id, transfer, Step::Sent, now + MIN_TIMEOUT);
        }
        self.request_table(context, validator);
        transfer.check_count += 1;
        if transfer.check_count == 1 && !self.is_silent(context, validator, Duration::ZERO) {
            let timeout = PROBE_TIMEOUT + get_bounded_ping(context, validator);
            return self.set_step(id, transfer, Step::Sent, now + timeout);
        }
        transfer.check_count = transfer.check_count.max(2);
        let is_retry = !transfer.late_validators.is_empty();
        let is_target = |&other: &_| transfer.delivery.can_send(other);
        let is_wide = is_retry || self.is_silent(context, validator, Duration::ZERO);
        // A whole region can fail, or be slow.
        let list_nearest = || {
            Targets::from_iter(
                self.route.iter_by_distance(view, 0, is_target).take(NEAREST_TARGET_COUNT),
            )
        };
        let (mut targets, already_asked) = match transfer.check_count {
            2 if !is_retry => (list_nearest(), Targets::new()),
            3 if !is_wide => (Targets::new(), list_nearest()),
            _ => (Targets::new(), Targets::new()),
        };
        // Batches that time out together draw the same validators.
        let nonce = u64::from(transfer.check_count) << 32 | transfer.late_validators.len() as u64;
        let count: usize = if is_wide { RETRY_TARGET_COUNT } else { 1 };
        let drawn = (self.route.iter_by_stake(view, nonce).filter(is_target))
            .filter(|other| !targets.contains(other) && !already_asked.contains(other))
            .take(count.saturating_sub(targets.len()));
        targets.extend(Targets::from_iter(drawn));
        targets.into_iter().for_each(|target| self.request_table(context, target));
        let remaining_copy_count = if is_retry { RETRY_TARGET_COUNT } else { 1 };
        let interval = CHECK_INTERVAL * (1 << (transfer.check_count - 2).min(5));
        self.set_step(id, transfer, Step::Sent, now + interval);
        self.checks
            .insert(id, Check { validator, sent_at: transfer.sent_at, remaining_copy_count });
    }

    fn request_table(&mut self, Context { now, view }: Context, source: ValidatorId) {
        let window = self.load.get_window(source);
        if window.probed_since.is_none() || now >= window.probed_at + PROBE_RETRY_INTERVAL {
            let answered_at = view.download_rates.get_answer_time(source);
            let unanswered_since = window.probed_since.filter(|&time| time > answered_at);
            (window.probed_at, window.probed_since) = (now, unanswered_since.or(Some(now)));
            self.actions.push(Action::QueryLoad(source));
        }
    }

    fn is_silent(
        &mut self,
        context @ Context { now, view }: Context,
        validator: ValidatorId,
        min_timeout: Duration,
    ) -> bool {
        let timeout = (PROBE_TIMEOUT + get_bounded_ping(context, validator)).max(min_timeout);
        let answered_at = view.download_rates.get_answer_time(validator);
        let is_unanswered = |probed_since| {
            probed_since > answered_at
                && view.get_input_time(now)
                    >= (answered_at + MIN_SILENCE).max(probed_since + timeout)
        };
        view.is_failing(validator)
            || self.load.get_window(validator).probed_since.is_some_and(is_unanswered)
    }

    /// Sends `source` the batches that its `table` justifies.
    pub(super) fn copy_late_batches(
        &mut self,
        context: Context,
        source: ValidatorId,
        (table, requested_at): (&LoadTable, Duration),
    ) {
        // In a saturated network, honest validators are silent too.
        if table.receipt_delay == QueueDelay::MAX
            || self.load.get_queue_delay(context, source) >= Some(QueueDelay::SATURATED)
        {
            return;
        }
        let expected = table.receipt_delay.to_duration() + get_bounded_ping(context, source);
        let input_time = context.view.get_input_time(context.now);
        // A new connection takes three round trips. What the table took beyond those shows how slowly
        // the validators, or the client itself, answer at present.
        let table_delay =
            (context.now - requested_at).saturating_sub(3 * get_bounded_ping(context, source));
        for (id, check) in Vec::from_iter(self.checks.iter().map(|(&id, &check)| (id, check))) {
            let is_silent = self.is_silent(context, check.validator, table_delay * SILENCE_FACTOR);
            let transfer = &self.transfers[&id];
            let is_free = transfer.check_count >= FREE_CHECK_COUNT
                || !transfer.late_validators.is_empty()
                || self.load.get_window(check.validator).is_overtaken;
            let is_slow = input_time >= check.sent_at + expected * 3 / 2;
            if source == check.validator
                || !transfer.delivery.can_send(source)
                || !self.can_resend(context, transfer)
                || !(is_silent || is_slow && (is_free || self.copy_budget.try_take_copy()))
            {
                continue;
            }
            if is_silent && !context.view.is_failing(check.validator) {
                self.actions.push(Action::Avoid(check.validator));
            }
            self.update_transfer(context, id, |sender, transfer| {
                sender.send_copy(context, id, transfer, (check.validator, source));
            });
            if let remaining_copy_count @ 1.. = check.remaining_copy_count - 1 {
                self.checks.insert(id, Check { remaining_copy_count, ..check });
            }
        }
    }

    /// Follows a plain receipt in place of a certified one with a copy, and returns whether it did.
    /// That is no sign of a slow network, and a validator answers evidence that has counted by itself.
    pub(super) fn copy_after_plain_receipt(
        &mut self,
        context: Context,
        id: BatchId,
        transfer: &mut Transfer,
    ) -> bool {
        let Context { view, .. } = context;
        let signer_count = transfer.delivery.iter_supporters(ItemResult::Receipted).count();
        let is_target = |&other: &_| transfer.delivery.can_send(other);
        let nearest =
            self.route.iter_by_distance(view, 0, is_target).take(usize::from(signer_count == 1));
        let target = nearest.chain(self.route.iter_by_stake(view, id).filter(is_target)).next();
        let Some(target) = target.filter(|_| signer_count <= RETRY_TARGET_COUNT) else {
            return false;
        };
        self.send_copy(context, id, transfer, (transfer.validator, target));
        true
    }

    fn send_copy(
        &mut self,
        context: Context,
        id: BatchId,
        transfer: &mut Transfer,
        (late_validator, target): (ValidatorId, ValidatorId),
    ) {
        if !transfer.late_validators.contains(&late_validator) {
            transfer.late_validators.push(late_validator);
        }
        self.send_batch(context, id, transfer, (&[target], SendLimit::CopyBudget));
    }

    /// Blames the validators that made copies of the batch necessary, once `winner` has receipted it.
    /// It may be one of them, because a validator could otherwise stay just faster than a copy.
    pub(super) fn blame_late_validators(
        &mut self,
        context: Context,
        id: BatchId,
        winner: ValidatorId,
    ) {
        let Some(transfer) = self.transfers.get(&id) else { return };
        let mut has_free_copies = false;
        for &validator in &transfer.late_validators {
            self.route.add_suspect(context, validator);
            let is_overtaken = &mut self.load.get_window(validator).is_overtaken;
            has_free_copies |= !*is_overtaken && validator != winner;
            *is_overtaken = validator != winner;
        }
        if has_free_copies && self.checks.keys().any(|&other| other != id) {
            self.request_table(context, winner);
        }
    }
}

/// A faulty validator chooses its ping.
pub(super) fn get_bounded_ping(context: Context, validator: ValidatorId) -> Duration {
    context.view.get_ping(validator).unwrap_or_default().min(MIN_TIMEOUT)
}
