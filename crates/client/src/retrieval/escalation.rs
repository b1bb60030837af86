//! Demands the extents that a provider withholds through the validators.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use proofledger_types::compact::ExtentRun;
use proofledger_types::{ChallengeId, CustomerId, Rejection, encode};
use serde::Serialize;

use super::transfer::{Transfer, store_body};
use super::{RetrievalError, RetrievalEvent, run_blocking};
use crate::{Client, ClientError};

/// Each takes a buffer of 64 KiB, and polls the validators.
const MAX_OPEN_CHALLENGES: usize = 128;

/// Further challenges to one provider would only wait for room, and might time out.
pub(super) fn count_challenge_permits(client: &Client) -> usize {
    let limit = client.chain().latest_epoch().parameters().get_provider_extent_limit();
    (limit as usize).clamp(1, MAX_OPEN_CHALLENGES)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ExtentChallenge {
    pub challenge: ChallengeId,
    pub extent_index: u64,
    pub result: ChallengeResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChallengeResult {
    Open,
    /// The extent has arrived, and is verified.
    Answered,
    /// A certificate shows the miss. [`crate::Client::get_verdict`] has its slash.
    Missing,
}

/// What became of one extent.
enum Outcome {
    NotFiled,
    /// With the number of bytes that were stored.
    Filed(ExtentChallenge, u64),
}

impl Transfer<'_> {
    /// Challenges the pending extents, and returns why any is still pending. After a miss it files no
    /// further challenge: the file cannot be completed, and the slot is slashed only once per period.
    pub(super) async fn challenge_extents(
        &mut self,
        customer: CustomerId,
    ) -> Result<String, RetrievalError> {
        let (cause, mut challenges, mut stored_bytes) = (OnceLock::new(), Vec::new(), 0);
        let mut extents = self.pending.clone().into_ranges().flatten();
        let mut running = FuturesUnordered::new();
        loop {
            while cause.get().is_none()
                && running.len() < MAX_OPEN_CHALLENGES
                && let Some(extent_index) = extents.next()
            {
                running.push(self.challenge_extent(customer, extent_index, &cause));
            }
            let Some(outcome) = running.next().await else { break };
            if let Outcome::Filed(challenge, byte_count) = outcome? {
                challenges.push(challenge);
                stored_bytes += byte_count;
            }
        }
        drop(running);
        challenges.sort_by_key(|it| it.extent_index);
        for it in challenges.iter().filter(|it| it.result == ChallengeResult::Answered) {
            self.pending.remove(it.extent_index..it.extent_index + 1);
        }
        (self.report.challenges, self.report.escalated_bytes) = (challenges, stored_bytes);
        Ok(cause.into_inner().unwrap_or_default())
    }

    /// Files nothing once there is a `cause` to stop, and sets that if the extent does not arrive.
    async fn challenge_extent(
        &self,
        customer: CustomerId,
        extent_index: u64,
        cause: &OnceLock<String>,
    ) -> Result<Outcome, RetrievalError> {
        let &Self { retriever, slot, content, handle_event, .. } = self;
        let (client, _permit) = (&retriever.client, retriever.challenge_permits.acquire().await);
        if cause.get().is_some() {
            return Ok(Outcome::NotFiled);
        }
        let challenge = loop {
            let filed_count = retriever.filed_challenge_count.load(Relaxed);
            match client.file_extent_challenge(customer, &retriever.key, slot, extent_index).await {
                Ok(challenge) => break challenge,
                // Other customers share the provider's limit, so a filing can wait for many windows.
                Err(
                    ClientError::UnknownResult { .. } | ClientError::Rejected(Rejection::TooLate),
                ) if cause.get().is_none()
                    && retriever.filed_challenge_count.load(Relaxed) > filed_count => {}
                Err(error) => {
                    let _ = cause.set(describe_refusal(customer, error));
                    return Ok(Outcome::NotFiled);
                }
            }
        };
        retriever.filed_challenge_count.fetch_add(1, Relaxed);
        let report_result = |result| {
            let challenge = ExtentChallenge { challenge, extent_index, result };
            handle_event(RetrievalEvent::Challenge(challenge));
            challenge
        };
        let open = report_result(ChallengeResult::Open);
        let proof = match client.wait_for_extent(challenge, content, extent_index).await {
            Ok(Some(proof)) => proof,
            Ok(None) => {
                let _ = cause.set(format!("the provider has missed challenge {challenge}"));
                return Ok(Outcome::Filed(report_result(ChallengeResult::Missing), 0));
            }
            Err(error) => {
                let _ =
                    cause.set(format!("the result of challenge {challenge} is unknown: {error}"));
                return Ok(Outcome::Filed(open, 0));
            }
        };
        let (file, run) =
            (self.file.clone(), ExtentRun { first_extent: extent_index, extent_count: 1 });
        let (runs, byte_count) =
            run_blocking(move || store_body(&file, content, run, &mut encode(&proof))).await?;
        assert_eq!(runs, [run], "wait_for_extent has verified the proof");
        handle_event(RetrievalEvent::Verified { byte_count });
        Ok(Outcome::Filed(report_result(ChallengeResult::Answered), byte_count))
    }
}

fn describe_refusal(customer: CustomerId, error: ClientError) -> String {
    match error {
        ClientError::Rejected(Rejection::QuotaExceeded) => format!(
            "customer {customer} has no extent_quota left in this period, as `proofledger quota \
             --customer {customer}` shows"
        ),
        error => format!("a challenge was not filed: {error}"),
    }
}
