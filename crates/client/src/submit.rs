//! Submits signed submissions, with retries, hedging and failover.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use proofledger_types::api::{ItemResult, Rejection, SubmitOptions, SubmitResponse};
use proofledger_types::{Round, Submission, ValidatorId};
use tokio::sync::mpsc;

use crate::local_delay::await_answer;
use crate::policy::{Context, Delivery, Route, Targets};
use crate::response_limits::MAX_DOCUMENT_BYTES;
use crate::submit_outcomes::{
    GroupOutcomes, ItemOutcome, Trust, is_accepted, is_decisive, is_final, is_undecided,
};
use crate::submit_queue::{Group, Outgoing, Reply, to_rejection};
use crate::{Client, ClientError};

/// The most groups of one call that are in flight together.
const MAX_CONCURRENT_GROUPS: usize = 8;
/// Validators shed challenges first, so a challenge is given up after this many `overloaded`, or
/// once more than 1/3 of stake has given that answer within `REFUSAL_LIFETIME`.
const MAX_CHALLENGE_OVERLOADS: usize = 3;
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

/// The delivery of one group outside a session.
struct Call<'a> {
    client: &'a Client,
    trust: Trust,
    route: Route,
    /// Selects the order of the retries.
    nonce: u64,
    delivery: Delivery,
    /// When the next fanout is due, unless a result makes it unnecessary.
    due_at: Duration,
    /// The validators that had not answered by the last fanout.
    timed_out: Targets,
    /// A final result that needs the support of more stake.
    doubted_result: Option<ItemResult>,
    rejection_count: usize,
    outcomes: GroupOutcomes,
    last_error: ClientError,
    /// The limits on extents say nothing about overload, and a false identifier would cost their bytes.
    is_sampled_challenge: bool,
    /// That of a challenge, or 0.
    expiry_round: Round,
    remaining_overloads: usize,
    /// The sends that no validator has refused. Each may still be committed.
    open_send_count: usize,
}

impl Call<'_> {
    fn start_fanout(&mut self, context: Context) -> Targets {
        let Context { now, view } = context;
        // Whatever made the last send fail, a copy would add to the overload. `submit` needs a result.
        let is_filing = self.is_sampled_challenge && self.trust == Trust::OneThirdOfStake;
        if is_filing && self.delivery.count_validators() > 0 && self.is_refusing(context) {
            self.remaining_overloads = 0;
        }
        self.timed_out = self.delivery.iter_in_flight().collect();
        let (limit, result) = match self.doubted_result {
            Some(result) => (usize::MAX, result),
            None => (self.rejection_count.max(1), ItemResult::Receipted),
        };
        let targets = match self.client.is_pinned {
            _ if self.is_shed() => Targets::new(),
            true if self.delivery.count_validators() > 0 => Targets::new(),
            true => self.client.first_choice.into_iter().collect(),
            false if self.delivery.count_validators() == 0 => {
                Targets::from_slice(&[self.route.get_preferred(view)])
            }
            false => {
                let order = self.route.iter_by_stake(view, self.nonce);
                self.delivery.select_targets(view, order, limit, result)
            }
        };
        targets.iter().for_each(|&validator| self.delivery.record_send(validator));
        self.open_send_count += targets.len();
        self.due_at = now + view.get_timeout(false) * (1 + self.timed_out.len().min(3) as u32);
        targets
    }

    /// Brings the next fanout forward, once no validator may still answer.
    fn schedule_retry(&mut self, Context { now, view }: Context, result: ItemResult) {
        if !self.delivery.is_awaiting_answer(view) {
            self.due_at = now + self.delivery.take_backoff(view, result);
        }
    }

    /// Returns whether validators with more than 1/3 of stake are refusing challenges.
    fn record_overload(&self, context: Context, validator: ValidatorId) -> bool {
        let shared = &self.client.shared;
        shared.get_link(validator).checks.lock().refusing_until = context.now + REFUSAL_LIFETIME;
        self.is_refusing(context)
    }

    fn is_refusing(&self, context: Context) -> bool {
        let shared = &self.client.shared;
        let is_refusing =
            |&other: &_| context.now < shared.get_link(other).checks.lock().refusing_until;
        context
            .view
            .exceeds_one_third(context.view.committee().iter_validators().filter(is_refusing))
    }

    /// Returns whether the call is complete.
    fn handle_reply(&mut self, context: Context, (validator, answer): Reply) -> bool {
        let is_refused = match &answer {
            Ok(answer) => !answer.results.iter().any(|result| is_undecided(*result)),
            Err(error) => matches!(error, ClientError::Rejected(_)),
        };
        self.open_send_count -= usize::from(is_refused);
        // The client's own requests in flight cause this refusal, so it ends when they complete.
        let is_client_limit =
            matches!(&answer, Err(ClientError::Api { code, .. }) if code == "client_limit");
        // A commit has judged a partly filed batch. The rest met a limit, which may have ended since.
        // If it outlasts the period, the rest can instead await the next one for a final rejection.
        let is_partly_filed = self.is_sampled_challenge
            && self.expiry_round <= context.view.period_deadline
            && answer.as_ref().is_ok_and(|answer| answer.results.iter().copied().any(is_accepted));
        let result = match answer {
            Ok(answer) => self.outcomes.add_answer(
                context.view.chain.latest_epoch().roster(),
                self.trust,
                validator,
                answer,
            ),
            Err(error) => {
                self.last_error = error;
                ItemResult::Rejected { reason: to_rejection(&self.last_error) }
            }
        };
        self.delivery.record_result(validator, result);
        self.schedule_retry(context, result);
        self.rejection_count += usize::from(is_decisive(result));
        if is_accepted(result) && !self.timed_out.contains(&validator) {
            // One that still reports `ready` may order nothing, such as an equivocator.
            for silent in
                self.delivery.iter_in_flight().filter(|other| self.timed_out.contains(other))
            {
                self.client.shared.mark_failing_if_silent(silent);
            }
        }
        if result == (ItemResult::Rejected { reason: Rejection::Overloaded }) && !is_client_limit {
            self.remaining_overloads =
                match self.is_sampled_challenge && self.record_overload(context, validator) {
                    true => 0,
                    false => self.remaining_overloads.saturating_sub(1),
                };
        } else if is_partly_filed && is_undecided(result) {
            self.remaining_overloads = self.remaining_overloads.saturating_sub(1);
        }
        let is_audited = self.trust == Trust::OneThirdOfStake
            && is_final(result)
            && self.audit_result(context, validator, result);
        let is_complete = self.outcomes.is_settled()
            || (is_audited && matches!(result, ItemResult::Filed { .. }));
        is_complete || self.is_abandoned() || self.client.is_pinned
    }

    fn is_abandoned(&self) -> bool {
        self.is_shed() && self.delivery.iter_in_flight().next().is_none()
    }

    /// A shed call sends no further copy. It awaits those in flight, even at a failing validator,
    /// because each may still be committed. Only an acceptance is worth further requests: validators
    /// answer `overloaded` in place of `limit_exceeded`, so that rejection would find no support.
    fn is_shed(&self) -> bool {
        self.remaining_overloads == 0 && !self.outcomes.has_unsettled_acceptance()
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
        validator: ValidatorId,
        result: ItemResult,
    ) -> bool {
        let shared = &self.client.shared;
        let is_filed = matches!(result, ItemResult::Filed { .. });
        if self.delivery.is_agreed(context.view, result) {
            // A limit can end between two honest answers.
            let limited = ItemResult::Rejected { reason: Rejection::LimitExceeded };
            let is_false = |&dissenter: &_| {
                self.delivery.iter_supporters(limited).all(|other| other != dissenter)
            };
            for dissenter in self.delivery.iter_dissenters(result).filter(is_false) {
                shared.get_link(dissenter).checks.lock().audited_at = None;
                shared.mark_failing(dissenter, &"more than 1/3 of stake contradicts its result");
            }
            for supporter in self.delivery.iter_supporters(result).filter(|_| is_filed) {
                shared.get_link(supporter).checks.lock().audited_at = Some(context.now);
            }
            // Another item of the group may still lack support.
            self.doubted_result = None;
            return true;
        }
        let is_first = self.doubted_result.replace(result).is_none();
        is_first
            && is_filed
            && self.is_sampled_challenge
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
    /// same final rejection (more than 2/3 for `unknown_signer` and `unknown_slot`), more than
    /// 2/3 answers `unknown_key`, which is not final, or `retry_timeout` passes. The call fails only if a submission got no result at all. After a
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
        let options = SubmitOptions::default();
        Ok(self
            .fetch_from_any(|endpoint| {
                endpoint.post_submissions(body.clone(), options, MAX_DOCUMENT_BYTES)
            })
            .await?
            .response)
    }

    async fn deliver_all(
        &self,
        submissions: Vec<Submission>,
        wait_for_commit: bool,
    ) -> Result<Vec<ItemOutcome>, ClientError> {
        let deliver = |group: Group| {
            let is_operation = group.submissions[0].body.is_operation();
            self.deliver_group(
                group,
                if is_operation { Trust::OneThirdOfStake } else { Trust::AnyValidator },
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
        let customer = group.submissions[0].body.get_customer();
        let challenge = group.submissions[0].body.get_challenge(0);
        shared.submission_count.fetch_add(group.submissions.len() as u64, Relaxed);
        let (sender, mut replies) = mpsc::unbounded_channel();
        let group = Arc::new(group);
        let timeout_error =
            ClientError::Timeout { subject: "final result", timeout: retry_timeout };
        let mut call = Call {
            client: self,
            trust,
            route: Route::new(self.first_choice, self.salt ^ customer.unwrap_or_default().0),
            nonce: rand::random(),
            delivery: Delivery::default(),
            due_at: Duration::ZERO,
            timed_out: Targets::new(),
            doubted_result: None,
            rejection_count: 0,
            is_sampled_challenge: challenge.is_some_and(|it| it.extent_index.is_none()),
            expiry_round: challenge.map(|it| it.expiry_round).unwrap_or_default(),
            outcomes: GroupOutcomes::default(),
            last_error: timeout_error.clone(),
            remaining_overloads: if customer.is_some() {
                MAX_CHALLENGE_OVERLOADS
            } else {
                usize::MAX
            },
            open_send_count: 0,
        };
        let deadline = shared.get_time() + retry_timeout;
        while shared.get_time() < deadline {
            if shared.get_time() >= call.due_at {
                for validator in shared.with_context(|context| call.start_fanout(context)) {
                    shared.enqueue_submission(
                        validator,
                        Outgoing::Call(sender.clone(), group.clone()),
                    );
                }
                if call.is_abandoned() {
                    return call.into_result();
                }
            }
            let delay = call.due_at.min(deadline).saturating_sub(shared.get_time());
            if let Some(Some(reply)) = await_answer(delay, replies.recv()).await
                && shared.with_context(|context| call.handle_reply(context, reply))
            {
                return call.into_result();
            }
        }
        if call.doubted_result.is_none() { call.into_result() } else { Err(timeout_error) }
    }
}
