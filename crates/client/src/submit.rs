//! Submits signed submissions, with retries, hedging and failover.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::{self, StreamExt, TryStreamExt};
use proofledger_types::api::{ItemResult, Rejection, SubmitResponse};
use proofledger_types::{Submission, SubmissionBody, ValidatorIndex};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::policy::{Context, Delivery, Fanout, Route, Targets};
use crate::submit_outcomes::{GroupOutcomes, ItemOutcome, Trust, is_final, is_undecided};
use crate::submit_queue::{Group, Lane, Outgoing, Recipient, Reply, to_rejection};
use crate::{Client, ClientError};

/// The most groups of one call that are in flight together.
const MAX_CONCURRENT_GROUPS: usize = 8;
/// Validators shed challenges first, so a challenge is given up after this many `overloaded`, or
/// after one while the network is overloaded.
const MAX_CHALLENGE_OVERLOADS: usize = 3;

/// The delivery of one group outside a session.
struct Call<'a> {
    client: &'a Client,
    trust: Trust,
    route: Route,
    delivery: Delivery,
    fanout: Fanout,
    outcomes: GroupOutcomes,
    last_error: ClientError,
    remaining_overloads: usize,
    /// The sends that no validator has refused. Each may still be committed.
    open_send_count: usize,
}

impl Call<'_> {
    fn start_fanout(&mut self, context: Context) -> Targets {
        let mut targets = match self.client.is_pinned {
            true if self.delivery.is_started() => Targets::new(),
            true => Targets::from_slice(&[self.client.first_choice]),
            false => self.delivery.select_targets(context.view, &self.route, self.fanout),
        };
        if self.delivery.is_awaiting_answer(context.view) {
            targets.truncate(context.budget.withdraw_sends(targets.len(), false));
        }
        self.delivery.record_fanout(context, &targets);
        self.open_send_count += targets.len();
        // The hedge delay is for receipts, and a commit takes up to twice as long.
        self.delivery.due_at += context.view.hedge_delay / 2;
        targets
    }

    /// Returns whether the call is complete.
    fn handle_reply(&mut self, context: Context, (validator, answer): Reply) -> bool {
        let is_refused = match &answer {
            Ok(answer) => !answer.results.iter().any(|result| is_undecided(*result)),
            Err(error) => matches!(error, ClientError::Rejected(_)),
        };
        self.open_send_count -= usize::from(is_refused);
        let result = match answer {
            Ok(answer) => self.outcomes.add_answer(
                context.view.chain.latest_epoch().committee(),
                self.trust,
                validator,
                answer,
            ),
            Err(error) => {
                self.last_error = error;
                to_rejection(&self.last_error)
            }
        };
        self.delivery.record_result(context, validator, result);
        if result == (ItemResult::Rejected { reason: Rejection::Overloaded }) {
            self.remaining_overloads = match context.view.is_overloaded {
                true => 0,
                false => self.remaining_overloads.saturating_sub(1),
            };
        }
        let is_audited = self.trust == Trust::OneThirdOfStake
            && is_final(result)
            && self.audit_result(context, validator, result);
        let is_complete = self.outcomes.is_settled()
            || (is_audited && matches!(result, ItemResult::Filed { .. }));
        let is_shed = self.remaining_overloads == 0
            && self.fanout == Fanout::Gradual
            && !self.delivery.is_awaiting_answer(context.view);
        is_complete || is_shed || self.client.is_pinned
    }

    fn into_result(self) -> Result<Vec<ItemOutcome>, ClientError> {
        let has_open_send = self.open_send_count > 0;
        let outcomes = self.outcomes.into_outcomes(self.client.is_pinned, has_open_send);
        outcomes.ok_or(match self.last_error {
            ClientError::Rejected(_) if has_open_send => ClientError::Timeout {
                subject: "final result",
                timeout: self.client.shared.config.retry_timeout,
            },
            error => error,
        })
    }

    /// Returns whether `result` can be believed. If not, the next fanout asks for support.
    fn audit_result(
        &mut self,
        context: Context,
        validator: ValidatorIndex,
        result: ItemResult,
    ) -> bool {
        let shared = &self.client.shared;
        let is_filed = matches!(result, ItemResult::Filed { .. });
        if self.delivery.is_agreed(context.view, result) {
            for dissenter in self.delivery.iter_dissenters(result) {
                shared.get_link(dissenter).checks.lock().audited_at = None;
                shared.mark_failing(dissenter, &"more than 1/3 of stake contradicts its result");
            }
            for supporter in self.delivery.iter_supporters(result).filter(|_| is_filed) {
                shared.get_link(supporter).checks.lock().audited_at = Some(context.now);
            }
            return true;
        }
        let is_first = std::mem::replace(&mut self.fanout, Fanout::Wide(result)) == Fanout::Gradual;
        is_first
            && is_filed
            && shared
                .get_link(validator)
                .checks
                .lock()
                .skip_audit(context.now, shared.config.challenge_audit_interval)
    }
}

impl Client {
    /// Returns one outcome per item, in order. Concurrent calls share requests, and a large call
    /// is split. An item is retried until a validator accepts it, more than 1/3 of stake gives the
    /// same final rejection (more than 2/3 for `unknown_signer` and `unknown_slot`), or
    /// `retry_timeout` passes. The call fails only if a submission got no result at all. After a
    /// failure or `undecided`, the submission may still be committed.
    ///
    /// Up to 2,048 consecutive market operations stay in order in one request, and their result
    /// needs more than 1/3 of stake. Any other acceptance may come from a Byzantine validator, so a
    /// provider should use [`Self::start_session`].
    pub async fn submit(
        &self,
        submissions: Vec<Submission>,
    ) -> Result<Vec<ItemOutcome>, ClientError> {
        self.deliver_all(submissions, false).await
    }

    /// Like [`Self::submit`], but validators answer only after the commit.
    pub async fn submit_and_wait_for_commit(
        &self,
        submissions: Vec<Submission>,
    ) -> Result<Vec<ItemOutcome>, ClientError> {
        self.deliver_all(submissions, true).await
    }

    /// Posts `body` as an encoded `SubmitRequest`. The response is not verified.
    pub async fn submit_encoded(&self, body: Vec<u8>) -> Result<SubmitResponse, ClientError> {
        let body = bytes::Bytes::from(body);
        self.fetch_from_any(|endpoint| endpoint.post_submissions(body.clone())).await
    }

    async fn deliver_all(
        &self,
        submissions: Vec<Submission>,
        wait_for_commit: bool,
    ) -> Result<Vec<ItemOutcome>, ClientError> {
        let deliver = |group: Group| {
            let is_market = matches!(group.submissions[0].body, SubmissionBody::Market { .. });
            self.deliver_group(
                group,
                if is_market { Trust::OneThirdOfStake } else { Trust::AnyValidator },
            )
        };
        let groups = stream::iter(Group::split_batch(submissions, wait_for_commit)?);
        groups.map(deliver).buffered(MAX_CONCURRENT_GROUPS).try_concat().await
    }

    pub(crate) async fn deliver_group(
        &self,
        group: Group,
        trust: Trust,
    ) -> Result<Vec<ItemOutcome>, ClientError> {
        let (shared, retry_timeout) = (&self.shared, self.shared.config.retry_timeout);
        let is_challenge = matches!(group.submissions[0].body, SubmissionBody::Challenge { .. });
        shared.submission_count.fetch_add(group.submissions.len() as u64, Relaxed);
        let is_trial_source = group.lane != Lane::Receipt && !self.is_pinned;
        let _trial_guard = is_trial_source.then(|| shared.offer_trial(&group.submissions[0]));
        let (sender, mut replies) = mpsc::unbounded_channel();
        let outgoing = Arc::new(Outgoing { group, recipient: Recipient::Channel(sender) });
        let timeout_error =
            ClientError::Timeout { subject: "final result", timeout: retry_timeout };
        let mut call = Call {
            client: self,
            trust,
            route: self.create_route(),
            delivery: Delivery::default(),
            fanout: Fanout::Gradual,
            outcomes: GroupOutcomes::default(),
            last_error: timeout_error.clone(),
            remaining_overloads: if is_challenge { MAX_CHALLENGE_OVERLOADS } else { usize::MAX },
            open_send_count: 0,
        };
        let deadline = shared.get_time() + retry_timeout;
        while shared.get_time() < deadline {
            if shared.get_time() >= call.delivery.due_at {
                for validator in shared.with_context(|context| call.start_fanout(context)) {
                    shared.enqueue_submission(validator, outgoing.clone());
                }
            }
            let delay = call.delivery.due_at.min(deadline).saturating_sub(shared.get_time());
            if let Ok(Some(reply)) = timeout(delay, replies.recv()).await
                && shared.with_context(|context| call.handle_reply(context, reply))
            {
                return call.into_result();
            }
        }
        if call.fanout == Fanout::Gradual { call.into_result() } else { Err(timeout_error) }
    }
}
