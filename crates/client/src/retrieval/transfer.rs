//! Fetches the extents of one file from its provider, and verifies them.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use proofledger_types::compact::ExtentRun;
use proofledger_types::{Account, Requester, RetrievalRequest, Round, SlotContent, SlotId};
use tokio::time::sleep;

use super::error::PermissionFault;
use super::extent_set::ExtentSet;
use super::partial_file::PartialFile;
use super::progress::compute_min_rate;
use super::source::{Failure, FailureKind, ProviderSource, SHRINK_DIVISOR, Stall};
use super::{
    ChallengeResult, EventHandler, MAX_REQUESTS, RetrievalError, RetrievalEvent, RetrievalReport,
    Retriever, SlotTerms, run_blocking,
};
use crate::Backoff;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A slot that moves, or a URL that changes, restarts the download at most this often.
const MAX_SOURCES: usize = 3;

pub(super) struct Transfer<'a> {
    pub retriever: &'a Retriever,
    pub requester: Requester,
    pub slot: SlotId,
    pub content: SlotContent,
    pub file: Arc<PartialFile>,
    pub pending: ExtentSet,
    pub report: RetrievalReport,
    pub handle_event: EventHandler<'a>,
    /// Whether the last direct download was given up for its low rate.
    pub is_slow: bool,
}

/// The result of one request.
struct Attempt {
    run: ExtentRun,
    /// By the clock of [`ProviderSource::get_waited_duration`].
    duration: Duration,
    stored_runs: Vec<ExtentRun>,
    stored_bytes: u64,
    /// Present if nothing was stored.
    failure: Option<Failure>,
}

impl Transfer<'_> {
    /// Stores every pending extent.
    pub async fn fill_file(
        &mut self,
        terms: SlotTerms,
        escalate: bool,
    ) -> Result<(), RetrievalError> {
        let Self { retriever, slot, .. } = *self;
        // Without `escalate`, the caller goes on to another slot with the same file.
        let can_escalate =
            retriever.config.escalate && matches!(self.requester, Requester::Customer(_));
        let min_rate = compute_min_rate(retriever.client.chain().latest_epoch().parameters());
        let mut cause =
            self.download_directly(terms, if can_escalate { min_rate } else { 0.0 }).await?;
        if let Requester::Customer(customer) = self.requester
            && escalate
            && !self.pending.is_empty()
        {
            let extent_count = self.pending.count_extents();
            (self.handle_event)(RetrievalEvent::Escalating { extent_count, cause });
            cause = self.challenge_extents(customer).await?;
            // Without further quota, a slow provider is still better than none.
            let is_missed =
                self.report.challenges.iter().any(|it| it.result == ChallengeResult::Missing);
            if self.is_slow && !is_missed && !self.pending.is_empty() {
                let terms = retriever.client.get_slot_terms(slot).await?;
                self.download_directly(terms, 0.0).await?;
            }
        }
        if self.pending.is_empty() {
            return Ok(());
        }
        let missing_ranges =
            self.pending.iter().map(|it| self.file.clip_extents(it.clone())).collect();
        let challenges = std::mem::take(&mut self.report.challenges);
        Err(RetrievalError::Incomplete { slot, missing_ranges, cause, challenges })
    }

    /// Returns why any extent is still pending. It gives up on a provider that delivers fewer bytes per
    /// second than `min_rate`.
    async fn download_directly(
        &mut self,
        mut terms: SlotTerms,
        min_rate: f64,
    ) -> Result<String, RetrievalError> {
        let (retriever, slot, mut failed) = (self.retriever, self.slot, None);
        let mut cause = String::new();
        for _ in 0..MAX_SOURCES {
            if self.pending.is_empty() {
                break;
            }
            if failed.is_some() {
                terms = retriever.client.get_slot_terms(slot).await?;
            }
            self.check_permission(&terms).await?;
            let provider = terms.provider.ok_or(RetrievalError::NoProvider { slot })?;
            let source = retriever.get_source(provider, failed.as_ref()).await?;
            if failed.is_some_and(|failed| Arc::ptr_eq(&failed, &source)) {
                break;
            }
            self.is_slow = false;
            cause = match source.find_obstacle().await {
                Some(obstacle) => obstacle,
                None => self.download_extents(&source, min_rate).await?,
            };
            failed = Some(source);
        }
        Ok(cause)
    }

    /// Fails if an honest provider would refuse every request.
    async fn check_permission(&self, terms: &SlotTerms) -> Result<(), RetrievalError> {
        let (client, slot) = (&self.retriever.client, self.slot);
        let customer = self.requester.get_customer();
        if terms.customer != Some(customer) {
            return Err(RetrievalError::WrongCustomer { slot, customer });
        }
        let Requester::Grantee(permission) = self.requester else { return Ok(()) };
        let key = client.get_account_key(Account::Customer(customer)).await?;
        let cause = if permission.slot != slot {
            PermissionFault::OtherSlot
        } else if !permission.verify_signature(client.chain().identity(), key) {
            PermissionFault::InvalidSignature
        } else if client.get_recent_round(Round(0)).await? >= permission.expiry_round {
            PermissionFault::Expired(permission.expiry_round)
        } else {
            return Ok(());
        };
        Err(RetrievalError::InvalidPermission { slot, cause })
    }

    /// Requests the pending extents until the provider has delivered or refused each, has stalled, or has
    /// failed every request of this file for the timeout. Returns its last failure.
    async fn download_extents(
        &mut self,
        source: &ProviderSource,
        min_rate: f64,
    ) -> Result<String, RetrievalError> {
        let timeout = self.retriever.config.timeout;
        let initial_backoff = Backoff::new(MIN_RETRY_DELAY.min(timeout / 8), timeout / 8);
        let (mut unsent, mut attempts) = (self.pending.clone(), FuturesUnordered::new());
        let (mut backoff, mut delay) = (initial_backoff, Duration::ZERO);
        // The first failure since the last delivery or `Busy`, and the newest failure.
        let (mut failing_since, mut last_failure) = (None::<Duration>, None::<Failure>);
        // A file gets further requests only once one is answered quickly. So they do not divide a slow
        // link, and a file that hangs at the provider leaves the permits to the other files.
        let (mut max_attempts, mut stall) = (1, None);
        loop {
            while attempts.len() < max_attempts && stall.is_none() {
                // Random extents keep a damaged part of the file from using up the timeout.
                let position = match failing_since {
                    Some(_) => rand::random_range(0..unsent.count_extents().max(1)),
                    None => 0,
                };
                let max_count = source.get_max_run_extents();
                let Some(run) = unsent.take_run(position, self.content.size_bytes, max_count)
                else {
                    break;
                };
                attempts.push(self.attempt_run(source, run, delay, min_rate));
            }
            let Attempt { run, duration, stored_runs, stored_bytes, failure } =
                match attempts.next().await {
                    Some(result) => match result? {
                        Ok(attempt) => attempt,
                        Err(new_stall) => {
                            stall = Some(new_stall);
                            continue;
                        }
                    },
                    None => break,
                };
            unsent.insert(run.get_extents());
            for stored in stored_runs {
                unsent.remove(stored.get_extents());
                self.pending.remove(stored.get_extents());
            }
            let Some(failure) = failure else {
                self.report.downloaded_bytes += stored_bytes;
                (self.handle_event)(RetrievalEvent::Verified { byte_count: stored_bytes });
                (backoff, delay, failing_since) = (initial_backoff, Duration::ZERO, None);
                max_attempts = if duration < timeout / SHRINK_DIVISOR { MAX_REQUESTS } else { 1 };
                continue;
            };
            match failure.kind {
                FailureKind::Withheld => {
                    unsent.remove(run.first_extent..run.first_extent + 1);
                    max_attempts = MAX_REQUESTS;
                }
                FailureKind::Untrusted => unsent.clear(),
                _ => (delay, max_attempts) = (backoff.take_delay(), 1),
            }
            // A busy provider may be delivering other files, so only its stall ends the wait.
            let now = source.get_waited_duration();
            if failure.kind == FailureKind::Busy {
                failing_since = None;
            } else if now - *failing_since.get_or_insert(now) >= timeout {
                max_attempts = 0;
            }
            last_failure = Some(failure);
        }
        let cause;
        (cause, self.is_slow) = match (stall, last_failure) {
            (Some(stall), _) => source.describe_stall(stall),
            (None, Some(failure)) => (source.describe_failure(&failure.message), false),
            (None, None) => Default::default(),
        };
        Ok(cause)
    }
}

impl<'a> Transfer<'a> {
    /// Requests `run` after `delay`, and stores the valid parts of the answer.
    fn attempt_run<'b>(
        &self,
        source: &'b ProviderSource,
        run: ExtentRun,
        delay: Duration,
        min_rate: f64,
    ) -> impl Future<Output = Result<Result<Attempt, Stall>, RetrievalError>> + use<'a, 'b> {
        let (&Self { retriever, requester, slot, content, .. }, file) = (self, self.file.clone());
        async move {
            if !delay.is_zero()
                && let Err(stall) =
                    source.wait_for(sleep(delay), || 1.0, || source.check_progress(min_rate)).await
            {
                return Ok(Err(stall));
            }
            let (client, _permit) = (&retriever.client, retriever.request_permits.acquire().await);
            let round = client.get_recent_round(Round(0)).await?;
            let lifetime_rounds = RetrievalRequest::compute_lifetime_rounds(
                client.chain().latest_epoch().parameters(),
            );
            let (provider, expiry_round) = (source.provider, round.saturating_add(lifetime_rounds));
            let request = RetrievalRequest {
                requester,
                provider,
                slot,
                run,
                expiry_round,
                nonce: rand::random(),
            };
            let signed = request.sign(client.chain().identity(), &retriever.key);
            let mut body = retriever.take_buffer();
            let (max_bytes, started_at) =
                (run.compute_max_body_bytes(content.size_bytes), source.get_waited_duration());
            let count_requests = || MAX_REQUESTS - retriever.request_permits.available_permits();
            let fetched =
                source.fetch_run(&signed, max_bytes, min_rate, count_requests, &mut body).await;
            let (duration, body_bytes) = (source.get_waited_duration() - started_at, body.len());
            if matches!(&fetched, Ok(Err(failure)) if failure.kind == FailureKind::Expired) {
                client.shared.request_sync();
            }
            let (result, mut body) =
                run_blocking(move || (store_body(&file, content, run, &mut body), body)).await;
            body.clear();
            retriever.idle_buffers.lock().push(body);
            let (stored_runs, stored_bytes) = result?;
            let failure = match fetched {
                _ if !stored_runs.is_empty() => None,
                Err(stall) => return Ok(Err(stall)),
                Ok(Err(failure)) => Some(failure),
                Ok(Ok(())) => {
                    let message =
                        format!("extent {} does not match the commitment", run.first_extent);
                    Some(Failure::new(FailureKind::Withheld, message))
                }
            };
            source.record_result(body_bytes, failure.as_ref());
            Ok(Ok(Attempt { run, duration, stored_runs, stored_bytes, failure }))
        }
    }
}

/// Stores the valid parts of `body`, and returns them with their number of output bytes.
pub(super) fn store_body(
    file: &PartialFile,
    content: SlotContent,
    run: ExtentRun,
    body: &mut [u8],
) -> Result<(Vec<ExtentRun>, u64), RetrievalError> {
    let Some(verified) = run.verify_body(content, body) else { return Ok(Default::default()) };
    file.check_roots(verified.roots)?;
    let mut byte_count = 0;
    for &(part, offset) in &verified.parts {
        byte_count += file.store_run(part, &mut body[offset..])?;
    }
    Ok((verified.parts.into_iter().map(|(part, _)| part).collect(), byte_count))
}
