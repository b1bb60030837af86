//! Runs one query against several validators.
//!
//! A slow answer can mean a faulty validator or a slow link, which a second copy would make slower.
//! So silence starts another attempt soon, and an answer that is arriving only rarely. At most two
//! then receive at once: the one that has received the most, and a copy that is replaced at growing
//! intervals. A slow link so delivers at half its rate, and a faulty validator holds one of the two.
//! Each copy is drawn by stake, because faulty validators can be the first and the most numerous.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, abortable};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use proofledger_types::{StakeTally, ValidatorId};
use tokio::time::Instant;

use crate::downloads::{PROGRESS, Progress};
use crate::endpoint::Endpoint;
use crate::local_delay::await_answer;
use crate::policy::NetworkView;
use crate::response_limits::compute_transfer_time;
use crate::{Client, ClientError};

/// An attempt with all its requests gets this many times `request_timeout`, plus its transfer time.
const ATTEMPT_TIMEOUT_FACTOR: u32 = 3;
/// The failure of an attempt that has received more starts one other attempt instead of two.
const MAX_SMALL_ANSWER_BYTES: usize = 16 << 10;
/// Two of three copies are honest, so a factor below 3 keeps the expected delay finite.
const COPY_INTERVAL_FACTOR: f64 = 1.5;
/// A validator is not asked again after this many of its answers have begun and then failed.
const MAX_BROKEN_ANSWERS: u32 = 3;

/// The failures after which a query with limited failover ends, unless an answer is arriving. Failing
/// validators come last in the next query.
pub(crate) const MAX_LIMITED_FAILURES: usize = 8;
/// A silent validator delays the queries of a client by one hedge delay in this time.
const SILENCE_LIFETIME: Duration = Duration::from_secs(20);

/// When each validator last left a query to others. Unlike a failure, that causes no probe, and
/// moves no session.
#[derive(Default)]
pub(crate) struct SilentValidators(Mutex<BTreeMap<ValidatorId, Instant>>);

impl SilentValidators {
    pub fn record_silence(&self, validators: impl Iterator<Item = ValidatorId>) {
        validators.for_each(|validator| _ = self.0.lock().insert(validator, Instant::now()));
    }

    pub fn move_to_end(&self, candidates: &mut [ValidatorId]) {
        let mut silent = self.0.lock();
        silent.retain(|_, recorded_at| recorded_at.elapsed() < SILENCE_LIFETIME);
        candidates.sort_by_key(|validator| silent.get(validator).copied());
    }
}

struct Attempt {
    validator: ValidatorId,
    progress: Arc<Progress>,
    started_at: Instant,
    is_retry: bool,
    abort: AbortHandle,
}

/// The attempts of one query.
struct Race {
    untried: VecDeque<ValidatorId>,
    /// The validators whose attempt has failed or was cancelled, oldest first.
    failed: VecDeque<ValidatorId>,
    broken_counts: BTreeMap<ValidatorId, u32>,
    open: Vec<Attempt>,
    max_receiving_count: usize,
    copy_interval: Duration,
    next_copy_at: Instant,
    /// The greatest that the client has had during the query.
    sharing_factor: u32,
}

impl Race {
    /// Takes at most `count` validators, each with whether it is a retry. Retries go only beside a first
    /// attempt or an answer that is arriving. Both are limited in number, so the query ends.
    fn take_validators(
        &mut self,
        view: &NetworkView,
        count: usize,
        may_retry: bool,
    ) -> Vec<(ValidatorId, bool)> {
        if self.open.iter().any(|attempt| attempt.progress.is_receiving()) {
            // A draw among the untried validators alone could have only faulty ones.
            let mut order =
                view.get_stake_order(rand::random()).iter().filter(|_| may_retry && count > 0);
            return Vec::from_iter(order.find_map(|&validator| self.take_validator(validator)));
        }
        let may_retry = may_retry && self.open.iter().any(|attempt| !attempt.is_retry);
        let take_validator = || match self.untried.pop_front() {
            Some(validator) => Some((validator, false)),
            None => Some((self.failed.pop_front_if(|_| may_retry)?, true)),
        };
        std::iter::from_fn(take_validator).take(count).collect()
    }

    fn take_validator(&mut self, validator: ValidatorId) -> Option<(ValidatorId, bool)> {
        let is_retry = self.failed.contains(&validator);
        let queue = if is_retry { &mut self.failed } else { &mut self.untried };
        let index = queue.iter().position(|&other| other == validator)?;
        Some((queue.remove(index)?, is_retry))
    }

    /// Returns the bytes that the failed attempt at `validator` has received.
    fn record_failure(&mut self, validator: ValidatorId) -> usize {
        let byte_count = self.end_attempt(validator);
        let broken_count = self.broken_counts.entry(validator).or_default();
        *broken_count += u32::from(byte_count > 0);
        if *broken_count >= MAX_BROKEN_ANSWERS {
            self.failed.retain(|&other| other != validator);
        }
        byte_count
    }

    /// Returns the bytes that the attempt at `validator` has received.
    fn end_attempt(&mut self, validator: ValidatorId) -> usize {
        self.failed.push_back(validator);
        let ended = self.open.extract_if(.., |attempt| attempt.validator == validator).next();
        ended.inspect(|attempt| attempt.abort.abort()).map_or(0, |it| it.progress.get_byte_count())
    }

    fn find_expired(&mut self, timeout: Duration, sharing_factor: u32) -> Option<ValidatorId> {
        self.sharing_factor = self.sharing_factor.max(sharing_factor);
        let is_expired = |attempt: &&Attempt| {
            let transfer_time = compute_transfer_time(attempt.progress.get_byte_count());
            attempt.started_at.elapsed() > (timeout + transfer_time) * self.sharing_factor
        };
        self.open.iter().find(is_expired).map(|attempt| attempt.validator)
    }

    /// Iterates over the validators that were asked before `winner`, and have sent nothing for `delay`.
    fn iter_overtaken(
        &self,
        winner: ValidatorId,
        delay: Duration,
    ) -> impl Iterator<Item = ValidatorId> {
        let earlier = self.open.iter().take_while(move |attempt| attempt.validator != winner);
        earlier
            .filter(move |it| it.progress.get_byte_count() == 0 && it.started_at.elapsed() > delay)
            .map(|attempt| attempt.validator)
    }

    /// Cancels surplus copies, and returns whether another attempt may start.
    fn limit_copies(&mut self) -> bool {
        let receiving = self.open.iter().filter(|attempt| attempt.progress.is_receiving());
        let mut receiving = Vec::from_iter(
            receiving
                .map(|attempt| (Reverse(attempt.progress.get_byte_count()), attempt.validator)),
        );
        receiving.sort_unstable();
        let mut kept_count = self.max_receiving_count;
        if !receiving.is_empty() && Instant::now() >= self.next_copy_at {
            (kept_count, self.max_receiving_count) = (1, 2);
            self.copy_interval = self.copy_interval.mul_f64(COPY_INTERVAL_FACTOR);
            self.next_copy_at = Instant::now() + self.copy_interval;
        }
        for &(_, validator) in receiving.iter().skip(kept_count) {
            self.end_attempt(validator);
        }
        receiving.len().min(kept_count) < self.max_receiving_count
    }
}

impl Client {
    /// Returns the first success of `fetch`, which may make several requests in turn. A failure
    /// starts two more attempts, and each hedge delay without progress one more. A refusal, such as
    /// `not_found`, is final once more than 1/3 of stake has refused.
    pub(crate) async fn fetch_from_any<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        fetch: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, ClientError> {
        self.repeat_until_current(|result| self.is_final(result), || self.race_validators(&fetch))
            .await
    }

    /// Returns whether no other committee could improve `result`.
    fn is_final<T>(&self, result: &Result<T, ClientError>) -> bool {
        self.is_pinned || result.is_ok()
    }

    async fn race_validators<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        fetch: &impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, ClientError> {
        let committee = self.chain().latest_epoch().roster();
        let timeout = self.shared.config.request_timeout * ATTEMPT_TIMEOUT_FACTOR;
        let copy_interval = self.shared.timing.poll_interval.min(timeout) / 8;
        let mut race = Race {
            untried: self.list_candidates().into(),
            failed: VecDeque::new(),
            broken_counts: BTreeMap::new(),
            open: Vec::new(),
            max_receiving_count: 1,
            copy_interval,
            sharing_factor: 1,
            next_copy_at: Instant::now() + copy_interval,
        };
        let (mut results, mut failure_count) = (FuturesUnordered::new(), 0);
        let mut refusers = StakeTally::new(committee);
        let (mut reported_error, mut starts) =
            (None, race.take_validators(&self.shared.view.load(), 1, false));
        loop {
            for (validator, is_retry) in starts.drain(..) {
                let (progress, started_at) = (Arc::<Progress>::default(), Instant::now());
                let attempt = PROGRESS.scope(progress.clone(), fetch(self.get_endpoint(validator)));
                let (result, abort) = abortable(async move { (validator, attempt.await) });
                results.push(result);
                race.open.push(Attempt { validator, progress, started_at, is_retry, abort });
            }
            if race.open.is_empty() {
                return Err(reported_error.expect("at least one attempt failed"));
            }
            let hedge_delay = self.shared.view.load().get_hedge_delay();
            let next_result = async {
                loop {
                    if let Ok(result) = results.next().await.expect("an attempt is open") {
                        return result;
                    }
                }
            };
            let (validator, error) = match await_answer(hedge_delay, next_result).await {
                Some((validator, Ok(value))) => {
                    let silent = race.iter_overtaken(validator, hedge_delay);
                    self.shared.silent_validators.record_silence(silent);
                    return Ok(value);
                }
                Some((validator, Err(error))) => (validator, error),
                None => {
                    let sharing_factor = self.shared.downloads.get_sharing_factor();
                    let Some(validator) = race.find_expired(timeout, sharing_factor) else {
                        let start_count = usize::from(race.limit_copies());
                        starts = race.take_validators(&self.shared.view.load(), start_count, true);
                        continue;
                    };
                    let error = ClientError::Timeout { subject: "complete answer", timeout };
                    (validator, self.get_endpoint(validator).to_transport_error(&error))
                }
            };
            self.shared.record_error(validator, &error);
            let is_small = race.record_failure(validator) <= MAX_SMALL_ANSWER_BYTES;
            if error.is_refusal() {
                refusers.insert(committee, validator);
            }
            if committee.exceeds_one_third(refusers.stake()) {
                return Err(error);
            }
            if error.is_refusal() || reported_error.is_none() {
                reported_error = Some(error);
            }
            failure_count += 1;
            if self.has_limited_failover && failure_count >= MAX_LIMITED_FAILURES {
                if race.open.iter().any(|attempt| attempt.progress.is_receiving()) {
                    continue;
                }
                return Err(reported_error.expect("an attempt has just failed"));
            }
            let start_count = if race.limit_copies() { 1 + usize::from(is_small) } else { 0 };
            starts = race.take_validators(&self.shared.view.load(), start_count, false);
        }
    }
}
