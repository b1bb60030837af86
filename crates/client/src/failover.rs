//! Runs one query against several validators.

use futures::stream::{FuturesUnordered, StreamExt};
use proofledger_types::{Committee, Stake, StakeTally};

use crate::endpoint::Endpoint;
use crate::local_delay::await_answer;
use crate::{Client, ClientError};

impl Client {
    /// Returns the first success of `fetch`, and tries each validator at most once. A failure
    /// starts two more attempts, and each hedge delay one more. A refusal, such as
    /// `not_found`, is final once more than 1/3 of stake has refused.
    pub(crate) async fn fetch_from_any<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        fetch: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, ClientError> {
        self.fetch_series_from_any(1, fetch).await
    }

    /// Like [`Self::fetch_from_any`], for a `fetch` that makes `request_count` requests in turn.
    pub(crate) async fn fetch_series_from_any<'a, T, F>(
        &'a self,
        request_count: u32,
        fetch: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let committee = self.chain().latest_epoch().committee();
        let mut candidates = self.list_candidates().into_iter();
        let mut attempts = FuturesUnordered::new();
        let mut refusers = StakeTally::new(committee);
        let (mut reported_error, mut start_count) = (None, 1);
        loop {
            for validator in candidates.by_ref().take(start_count) {
                let attempt = fetch(self.get_endpoint(validator));
                attempts.push(async move { (validator, attempt.await) });
            }
            let hedge_delay = self.shared.view.load().get_series_hedge_delay(request_count);
            let (validator, error) = match await_answer(hedge_delay, attempts.next()).await {
                Some(Some((_, Ok(value)))) => return Ok(value),
                Some(Some((validator, Err(error)))) => (validator, error),
                Some(None) => return Err(reported_error.expect("at least one attempt failed")),
                None => {
                    start_count = 1;
                    continue;
                }
            };
            self.shared.record_error(validator, &error);
            if error.is_refusal() {
                refusers.insert(committee, validator);
            }
            if committee.exceeds_one_third(refusers.stake()) {
                return Err(error);
            }
            if error.is_refusal() || reported_error.is_none() {
                reported_error = Some(error);
            }
            start_count = 2;
        }
    }

    /// Asks every validator, and returns the first value whose stake satisfies `is_enough`.
    pub(crate) async fn fetch_agreed<'a, T: PartialEq, F>(
        &'a self,
        is_enough: fn(&Committee, Stake) -> bool,
        fetch: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let committee = self.chain().latest_epoch().committee();
        let mut attempts = FuturesUnordered::new();
        for validator in self.list_candidates() {
            let attempt = fetch(self.get_endpoint(validator));
            attempts.push(async move { Ok((attempt.await?, committee.get_stake(validator))) });
        }
        let timeout = self.shared.config.request_timeout;
        let mut last_error = ClientError::Timeout { subject: "agreement of validators", timeout };
        let mut answers: Vec<(T, Stake)> = Vec::new();
        while let Some(result) = attempts.next().await {
            let Ok((value, stake)) = result.map_err(|error| last_error = error) else { continue };
            let equal = answers.iter().filter(|answer| answer.0 == value).map(|answer| answer.1);
            if self.is_pinned || is_enough(committee, stake + equal.sum::<Stake>()) {
                return Ok(value);
            }
            answers.push((value, stake));
        }
        Err(last_error)
    }
}
