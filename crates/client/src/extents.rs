//! Gets an extent through the ledger, when its provider does not deliver it.

use std::time::Duration;

use proofledger_types::api::{ItemResult, PublishedExtent, Rejection};
use proofledger_types::compact::ExtentProof;
use proofledger_types::{
    ChallengeId, ChallengeRequest, CustomerId, Obligation, SigningKey, SlotContent, SlotId,
    StakeTally, Verdict,
};
use tokio::time::{Instant, sleep};

use crate::waits::VerdictWatch;
use crate::{Client, ClientError};

impl Client {
    /// Files a challenge that only extent `extent_index` of `slot` answers, like
    /// [`Self::file_challenge`]. `customer` must be the slot's, and have an `extent_quota`.
    ///
    /// While the provider or the network is at its limit of extents, it waits for room, which opens as
    /// earlier ones close. After two response windows and `retry_timeout`, the result is
    /// [`ClientError::UnknownResult`].
    pub async fn file_extent_challenge(
        &self,
        customer: CustomerId,
        key: &SigningKey,
        slot: SlotId,
        extent_index: u64,
    ) -> Result<ChallengeId, ClientError> {
        let window_rounds = self.chain().latest_epoch().parameters().response_window_rounds;
        let max_wait = self.shared.timing.get_min_duration(2 * window_rounds);
        self.file_extent(customer, key, (slot, extent_index), max_wait).await
    }

    /// Like [`Self::file_extent_challenge`], but does not wait for room.
    pub async fn try_file_extent_challenge(
        &self,
        customer: CustomerId,
        key: &SigningKey,
        slot: SlotId,
        extent_index: u64,
    ) -> Result<ChallengeId, ClientError> {
        self.file_extent(customer, key, (slot, extent_index), Duration::ZERO).await
    }

    async fn file_extent(
        &self,
        customer: CustomerId,
        key: &SigningKey,
        (slot, extent_index): (SlotId, u64),
        max_wait: Duration,
    ) -> Result<ChallengeId, ClientError> {
        let timing = self.shared.timing;
        let deadline = Instant::now() + max_wait + self.shared.config.retry_timeout;
        let deliver = |expiry_round| async move {
            let (nonce, extent_index) = (rand::random(), Some(extent_index));
            let request = ChallengeRequest { customer, slot, nonce, expiry_round, extent_index };
            // The same request is sent until it expires, because a validator may be holding it.
            loop {
                let outcomes = self.deliver_agreed(request.into(), key).await;
                let result = outcomes.map(|outcomes| outcomes[0].result);
                let is_temporary = matches!(
                    result,
                    Ok(ItemResult::Rejected {
                        reason: Rejection::Overloaded | Rejection::Undecided | Rejection::NotReady
                    })
                );
                if !is_temporary || max_wait.is_zero() || Instant::now() >= deadline {
                    return (result, expiry_round);
                }
                sleep((timing.poll_interval / 8).mul_f64(rand::random_range(0.5..1.5))).await;
            }
        };
        let result = self.file_until_final(customer, key, (deadline, true), deliver).await;
        result.inspect(|&challenge| self.record_challenge(challenge, slot, true))
    }

    /// Returns the extent that has answered `challenge`, verified as extent `extent_index` of `content`.
    /// A validator that lacks it answers `not_found`.
    pub async fn get_extent(
        &self,
        challenge: ChallengeId,
        content: SlotContent,
        extent_index: u64,
    ) -> Result<ExtentProof, ClientError> {
        let path = &format!("/v1/challenges/{challenge}/extent");
        self.fetch_from_any(|endpoint| async move {
            let PublishedExtent { proof, .. } = endpoint.fetch_binary(path).await?;
            match proof.verify(content, extent_index) {
                Some(_) => Ok(proof),
                None => Err(endpoint.to_invalid_response(format!(
                    "the answer to challenge {challenge} is not extent {extent_index} of {}",
                    content.commitment
                ))),
            }
        })
        .await
    }

    /// Waits for the verified answer to the extent challenge `challenge`, however long that takes.
    /// Returns `None` once a certificate shows that it was missed.
    ///
    /// # Errors
    /// If no validator gives a valid answer for `retry_timeout`, or the challenge is not for
    /// `extent_index`. If it was answered, but no validator still has the extent, the error
    /// [`ClientError::is_not_found`], and a new challenge gets the extent again. A recovery ends it
    /// like [`Self::wait_for_verdict`].
    pub async fn wait_for_extent(
        &self,
        challenge: ChallengeId,
        content: SlotContent,
        extent_index: u64,
    ) -> Result<Option<ExtentProof>, ClientError> {
        let (started_at, timing) = (Instant::now(), self.shared.timing);
        let (mut answered_at, mut validators) = (started_at, Vec::new().into_iter());
        let mut watch = VerdictWatch::new(self, Obligation::Response { challenge });
        loop {
            // Each poll asks the next validator, so that a faulty one costs one interval.
            let Some(validator) = validators.next() else {
                validators = self.list_candidates().into_iter();
                continue;
            };
            let pinned = self.with_validator(validator);
            let verdict = match pinned.get_extent(challenge, content, extent_index).await {
                Ok(proof) => return Ok(Some(proof)),
                Err(error @ ClientError::Transport { .. }) => Err(error),
                Err(_) => pinned.fetch_verdict(Obligation::Response { challenge }).await,
            };
            let error = match verdict {
                Ok(info) if !watch.confirm_proof(&info.proof).await? => None,
                Ok(info) => {
                    let actual = info.proof.find_challenged_extent().map(|it| it.extent_index);
                    if actual != Some(extent_index) {
                        let message =
                            format!("challenge {challenge} is not for extent {extent_index}");
                        return Err(ClientError::InvalidArgument(message));
                    } else if info.verdict == Verdict::Missing {
                        return Ok(None);
                    }
                    match self.search_extent(challenge, content, extent_index).await {
                        Err(error) if !error.is_not_found() => Some(error),
                        result => return result.map(Some),
                    }
                }
                Err(error) => Some(error).filter(|error| !error.is_not_found()),
            };
            watch.check_subject().await?;
            match error {
                None => answered_at = Instant::now(),
                Some(error) if answered_at.elapsed() >= self.shared.config.retry_timeout => {
                    return Err(error);
                }
                Some(_) => {}
            }
            let max_interval = timing.checkpoint_interval.max(timing.query_interval) * 2;
            sleep((started_at.elapsed() / 8).clamp(timing.query_interval, max_interval)).await;
        }
    }

    /// Asks every validator, because honest ones can have skipped the extent's commit. The error is
    /// `not_found` only if a quorum has answered so.
    async fn search_extent(
        &self,
        challenge: ChallengeId,
        content: SlotContent,
        extent_index: u64,
    ) -> Result<ExtentProof, ClientError> {
        let roster = self.chain().latest_epoch().roster();
        let (mut lacking, mut absence, mut failure) = (StakeTally::new(roster), None, None);
        for validator in self.list_candidates() {
            match self.with_validator(validator).get_extent(challenge, content, extent_index).await
            {
                Ok(proof) => return Ok(proof),
                Err(error) if error.is_not_found() => {
                    lacking.insert(roster, validator);
                    absence = Some(error);
                }
                Err(error) => failure = Some(error),
            }
        }
        let failure = failure.filter(|_| !roster.is_quorum(lacking.stake()));
        Err(failure.or(absence).expect("a query has a candidate"))
    }
}
