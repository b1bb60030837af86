//! Answers that no certificate proves.
//!
//! More than 1/3 of stake includes an honest validator. That one can be cut off, or have missed a
//! recovery, and then marks its answers as stale. So a marked answer never counts.

use std::collections::BTreeSet;

use futures::stream::{FuturesUnordered, StreamExt};
use proofledger_types::{Roster, Stake, StakeTally};
use tokio::time::{Instant, sleep};

use crate::endpoint::Endpoint;
use crate::failover::MAX_LIMITED_FAILURES;
use crate::local_delay::await_answer;
use crate::{Client, ClientError};

impl Client {
    /// Returns the first unmarked value whose stake satisfies `is_enough`. While validators are not
    /// ready, it asks again for `request_timeout`, unless the failover is limited.
    pub(crate) async fn fetch_agreed<'a, T: PartialEq, F>(
        &'a self,
        is_enough: fn(&Roster, Stake) -> bool,
        fetch: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        // The caller has chosen the validator, and tallies the answers itself.
        if let Some(validator) = self.first_choice.filter(|_| self.is_pinned) {
            return fetch(self.get_endpoint(validator)).await;
        }
        let deadline = Instant::now() + self.shared.config.request_timeout;
        let mut backoff = self.shared.timing.get_query_backoff();
        loop {
            let tally = || self.tally_answers(is_enough, &fetch);
            let result = self.repeat_until_current(Result::is_ok, tally).await;
            let delay = backoff.take_delay();
            if !result.as_ref().is_err_and(ClientError::is_not_ready)
                || self.has_limited_failover
                || Instant::now() + delay >= deadline
            {
                return result;
            }
            sleep(delay).await;
        }
    }

    /// Asks no more validators than can give enough stake, and others after a failure, a disagreement
    /// or a hedge delay. It returns a refusal, such as `not_found`, only of more than 1/3 of stake.
    async fn tally_answers<'a, T: PartialEq, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        is_enough: fn(&Roster, Stake) -> bool,
        fetch: &impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, ClientError> {
        let committee = self.chain().latest_epoch().roster();
        let (mut candidates, mut attempts) =
            (self.list_candidates().into_iter(), FuturesUnordered::new());
        let (mut answers, mut best_stake) = (Vec::<(T, Stake)>::new(), Stake(0));
        let (mut refusers, mut errors) = (StakeTally::new(committee), Vec::new());
        // The validators that have not answered: those asked since the last hedge delay, and the others.
        let (mut awaited, mut overdue) = (Vec::new(), BTreeSet::new());
        loop {
            let may_ask = !self.has_limited_failover || errors.len() < MAX_LIMITED_FAILURES;
            while may_ask
                && !is_enough(
                    committee,
                    best_stake + self.shared.view.load().sum_stake(awaited.iter().copied()),
                )
                && let Some(validator) = candidates.next()
            {
                let attempt = fetch(self.get_current_endpoint(validator));
                attempts.push(async move { (validator, attempt.await) });
                awaited.push(validator);
            }
            let hedge_delay = self.shared.view.load().get_hedge_delay();
            let Some(next) = await_answer(hedge_delay, attempts.next()).await else {
                overdue.extend(awaited.drain(..));
                continue;
            };
            let Some((validator, result)) = next else { break };
            awaited.retain(|&other| other != validator);
            overdue.remove(&validator);
            let value = match result {
                Ok(value) => value,
                Err(error) => {
                    if error.is_refusal() {
                        refusers.insert(committee, validator);
                    } else {
                        self.shared.silent_validators.record_silence([validator].into_iter());
                    }
                    errors.push(error);
                    continue;
                }
            };
            let stake = committee.get_stake(validator);
            let equal = answers.iter().filter(|answer| answer.0 == value).map(|answer| answer.1);
            best_stake = best_stake.max(stake + equal.sum::<Stake>());
            if is_enough(committee, best_stake) {
                self.shared.silent_validators.record_silence(overdue.into_iter());
                return Ok(value);
            }
            answers.push((value, stake));
        }
        let is_refused = committee.exceeds_one_third(refusers.stake());
        let errors = errors.into_iter().filter(|error| error.is_refusal() == is_refused);
        let timeout = self.shared.config.request_timeout;
        Err(errors
            .max_by_key(ClientError::is_not_ready)
            .unwrap_or(ClientError::Timeout { subject: "agreement of validators", timeout }))
    }
}
