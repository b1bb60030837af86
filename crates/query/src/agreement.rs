//! Answers that no certificate proves. More than 1/3 of stake includes an honest validator, so what
//! that much stake answers after the read barrier is true and current.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::stream::{FuturesUnordered, StreamExt};
use proofledger_client::{Client, ClientError};
use proofledger_types::api::Page;
use proofledger_types::{StakeTally, ValidatorId};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::answers::Answers;
use super::survey::{Report, compute_poll_delay};
use super::transfers::Transfers;
use super::{Connection, Unavailable};

/// Validators whose answers differ are asked again for this long.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for an answer that is printed with a warning otherwise.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);
const HEDGE_DELAY: Duration = Duration::from_millis(500);

enum Agreement<T> {
    Reached(T),
    /// The answer of the first validator that gave one, or else an error.
    Failed(Result<T>),
}

impl Connection {
    /// Returns what more than 1/3 of stake answers. `fetch` gets a client for one validator.
    pub async fn fetch_agreed<T: PartialEq>(
        &self,
        fetch: impl AsyncFn(Client) -> Result<T>,
    ) -> Result<T> {
        self.fetch_agreed_by(T::eq, fetch).await
    }

    /// Is [`Self::fetch_agreed`] for the parts of an answer that `is_equal` compares.
    pub async fn fetch_agreed_by<T>(
        &self,
        is_equal: impl Fn(&T, &T) -> bool,
        fetch: impl AsyncFn(Client) -> Result<T>,
    ) -> Result<T> {
        self.require_agreement(|answers, validator| answers.take_equal(validator, &is_equal), fetch)
            .await
    }

    async fn require_agreement<T>(
        &self,
        confirm: impl Fn(&mut Answers<T>, ValidatorId) -> Option<T>,
        fetch: impl AsyncFn(Client) -> Result<T>,
    ) -> Result<T> {
        let agreement = self.seek_agreement(AGREEMENT_TIMEOUT, confirm, fetch).await;
        self.check_generation()?;
        match agreement {
            Agreement::Reached(answer) => Ok(answer),
            Agreement::Failed(answer) => answer.and(Err(anyhow!(Unavailable(
                "validators with more than 1/3 of stake do not give the same answer".into()
            )))),
        }
    }

    /// Is [`Self::fetch_agreed`], unless the connection allows stale answers. It then falls back to one
    /// validator's answer, with a warning.
    pub async fn fetch_confirmed<T: PartialEq>(
        &self,
        fetch: impl AsyncFn(Client) -> Result<T>,
    ) -> Result<T> {
        self.fetch_confirmed_by(T::eq, fetch).await
    }

    pub async fn fetch_confirmed_by<T>(
        &self,
        is_equal: impl Fn(&T, &T) -> bool,
        fetch: impl AsyncFn(Client) -> Result<T>,
    ) -> Result<T> {
        self.confirm_answer(|answers, validator| answers.take_equal(validator, &is_equal), fetch)
            .await
    }

    /// Is [`Self::fetch_confirmed`] for a document whose counts can change with every commit. A validator
    /// also confirms a count that lies between two of its own answers.
    pub async fn fetch_counts<T: Serialize>(
        &self,
        fetch: impl AsyncFn(Client) -> Result<T>,
    ) -> Result<T> {
        self.fetch_counts_by(|answer| json!(answer), fetch).await
    }

    pub(crate) async fn fetch_counts_by<T>(
        &self,
        select_fields: impl Fn(&T) -> Value,
        fetch: impl AsyncFn(Client) -> Result<T>,
    ) -> Result<T> {
        let fetch =
            async |client| fetch(client).await.map(|answer| (select_fields(&answer), answer));
        Ok(self.confirm_answer(|answers, _| answers.take_bracketed(), fetch).await?.1)
    }

    /// Is [`Self::fetch_confirmed`] for a page with one row per identifier, of which some change with every
    /// commit. Each row is confirmed by itself.
    pub async fn fetch_dense_page<T: Clone + PartialEq>(
        &self,
        fetch: impl AsyncFn(Client) -> Result<Page<T>>,
    ) -> Result<Page<T>> {
        self.confirm_answer(|answers, validator| answers.merge_rows(validator), fetch).await
    }

    async fn confirm_answer<T>(
        &self,
        confirm: impl Fn(&mut Answers<T>, ValidatorId) -> Option<T>,
        fetch: impl AsyncFn(Client) -> Result<T>,
    ) -> Result<T> {
        let Some(report_warning) = self.report_warning else {
            return self.require_agreement(confirm, fetch).await;
        };
        let retry_timeout =
            if self.has_warned.load(Relaxed) { Duration::ZERO } else { CONFIRMATION_TIMEOUT };
        match self.seek_agreement(retry_timeout, confirm, fetch).await {
            Agreement::Reached(answer) => Ok(answer),
            Agreement::Failed(answer) => answer.inspect(|_| {
                if !self.has_warned.swap(true, Relaxed) {
                    report_warning(
                        "the answer is one validator's claim, because validators with \
                         more than 1/3 of stake did not give the same one",
                    );
                }
            }),
        }
    }

    /// Asks validators with just enough stake, and one more after each dissent, and after each
    /// `HEDGE_DELAY` unless the answers are filling the link. It calls `confirm` after each answer.
    async fn seek_agreement<T>(
        &self,
        retry_timeout: Duration,
        confirm: impl Fn(&mut Answers<T>, ValidatorId) -> Option<T>,
        fetch: impl AsyncFn(Client) -> Result<T>,
    ) -> Agreement<T> {
        let (committee, started_at) = (self.client.chain().latest_epoch().roster(), Instant::now());
        let sum_stake =
            |validators: BTreeSet<_>| StakeTally::from_validators(committee, validators).stake();
        let ask_validator = async |validator, due_at| {
            let attempt = async {
                if let Some(due_at) = due_at {
                    sleep_until(due_at).await;
                }
                self.wait_for_barrier(validator).await?;
                fetch(self.client.with_validator(validator)).await
            };
            (validator, attempt.await)
        };
        let (mut unasked, mut attempts) =
            (VecDeque::from_iter(self.validators.iter().copied()), FuturesUnordered::new());
        let mut answers = Answers::new(committee);
        let (mut asked, mut refusers, mut starved) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let (mut answer_count, mut initial_count, mut last_error) = (0, None, None);
        let (mut needs_another, mut transfers) = (true, Transfers::new(&self.client));
        let mut next_poll_at = started_at;
        loop {
            while (needs_another || !committee.exceeds_one_third(sum_stake(asked.clone())))
                && let Some(validator) = unasked.pop_front()
            {
                attempts.push(ask_validator(validator, None));
                asked.insert(validator);
                transfers.record_request(validator);
                needs_another = false;
            }
            let initial_count = *initial_count.get_or_insert(asked.len());
            let (validator, result) = match timeout(HEDGE_DELAY, attempts.next()).await {
                Ok(Some(attempt)) => attempt,
                Ok(None) if unasked.is_empty() => break,
                result => {
                    needs_another = result.is_ok() || !transfers.is_link_busy();
                    continue;
                }
            };
            answer_count += 1;
            needs_another = answer_count >= initial_count || result.is_err();
            match result {
                Ok(answer) => {
                    transfers.record_answer(validator);
                    answers.add_answer(validator, answer);
                    if let Some(answer) = confirm(&mut answers, validator) {
                        return Agreement::Reached(answer);
                    }
                }
                Err(error) => {
                    // A transfer that the others have starved is repeated once, after them.
                    if started_at.elapsed() >= AGREEMENT_TIMEOUT && transfers.is_link_busy() {
                        needs_another = false;
                        unasked.extend(starved.insert(validator).then_some(validator));
                    }
                    if matches!(
                        error.downcast_ref(),
                        Some(ClientError::Api { status: 400..429, .. })
                    ) {
                        refusers.insert(validator);
                    }
                    if committee.exceeds_one_third(sum_stake(refusers.clone())) {
                        return Agreement::Failed(Err(error));
                    }
                    last_error = Some(error);
                }
            }
            // The answers of a halted network do not converge.
            if started_at.elapsed() < retry_timeout && self.stale_reason.is_none() {
                // An answer can change with every commit, so the validators are asked at the same time.
                if next_poll_at <= Instant::now() {
                    next_poll_at = Instant::now() + compute_poll_delay(&self.client, started_at);
                }
                attempts.push(ask_validator(validator, Some(next_poll_at)));
            }
        }
        let answer = self.validators.iter().find_map(|&validator| answers.take_newest(validator));
        // Too little stake has given any refusal, so its code would be one validator's claim.
        Agreement::Failed(answer.ok_or_else(|| {
            let error = last_error.expect("each attempt has failed");
            match error.downcast_ref().is_some_and(ClientError::is_not_found) {
                true if self.stale_reason.is_none() => anyhow!(Unavailable(format!("{error:#}"))),
                _ => error,
            }
        }))
    }

    async fn wait_for_barrier(&self, validator: ValidatorId) -> Result<()> {
        let started_at = Instant::now();
        while !self.lock_statuses().get(&validator).is_some_and(|last| self.barrier.is_passed(last))
        {
            ensure!(
                started_at.elapsed() < AGREEMENT_TIMEOUT,
                Unavailable(format!("validator {validator} is behind the others"))
            );
            let previous = self.lock_statuses().get(&validator).cloned();
            let report = Report::fetch(&self.client, validator, previous.as_ref()).await?;
            let is_passed = self.barrier.is_passed(&report);
            self.lock_statuses().insert(validator, report);
            if !is_passed {
                sleep(compute_poll_delay(&self.client, started_at)).await;
            }
        }
        Ok(())
    }

    /// Repeats `fetch`, which verifies its answer, with each first choice until it succeeds. For
    /// what must exist: a failover takes the refusals of a liar and of a lagging validator as final.
    pub async fn fetch_verified<T>(
        &self,
        mut fetch: impl AsyncFnMut(Client) -> Result<T>,
    ) -> Result<T> {
        let mut result = Err(anyhow!("no validator answers"));
        for &validator in &self.validators {
            result = fetch(self.client.with_first_choice(validator)).await;
            let error = result.as_ref().err().map(anyhow::Error::downcast_ref::<ClientError>);
            // Any other `ClientError` follows a failover to every validator.
            if error.is_none_or(|error| error.is_some_and(|error| !error.is_not_found())) {
                break;
            }
        }
        self.check_generation().and(result)
    }
}
