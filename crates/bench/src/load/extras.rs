//! Traffic beside the sessions: duplicates, invalid submissions and the commit latency sample.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use proofledger_client::{Client, ClientError, ItemOutcome};
use proofledger_types::api::{ItemResult, SubmitRequest};
use proofledger_types::{
    Chain, ChallengeId, Evidence, Period, ProviderId, SlotId, SlotProof, Submission,
    SubmissionBody, ValidatorId, encode,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Shard;
use super::worker::{ClientRole, Worker, apply_first_choice};
use crate::random::SeededRng;
use crate::scenario::Scenario;

const COMMIT_SAMPLES_PER_SECOND: f64 = 100.0;
const MAX_COMMIT_SAMPLE_FRACTION: f64 = 0.05;

pub(super) struct ExtraTraffic {
    /// Separate from the sessions' client, whose statistics and health estimates it would distort.
    client: Client,
    /// The chance that a submission is sampled, per item in it.
    commit_sample_fraction: f64,
    rng: Mutex<SeededRng>,
}

#[derive(Clone, Copy)]
enum Defect {
    BadSignature,
    /// Signed by a provider that does not hold the slot.
    WrongSlot,
    StalePeriod,
    MalformedBody,
}

impl ExtraTraffic {
    pub fn new(scenario: &Scenario, chain: &Arc<Chain>, shard: Shard) -> Result<Self> {
        let commit_sample_fraction = COMMIT_SAMPLES_PER_SECOND / scenario.workload.get_peak_rate();
        Ok(Self {
            client: Client::new(chain.clone(), scenario.build_client_config())?,
            commit_sample_fraction,
            rng: Mutex::new(
                scenario.get_random_source("extras").create_rng(shard.get_stream_index()),
            ),
        })
    }
}

impl Worker {
    pub(super) fn send_proof_extras(
        self: &Arc<Self>,
        provider: ProviderId,
        period: Period,
        slots: &[SlotId],
        due: Instant,
    ) {
        let build_body = || {
            let seed = self.context.monitor.get_period_seed(period)?;
            let proofs = slots.iter().map(|&slot| {
                let statement = self.scenario().build_proof_statement(slot, period, seed);
                SlotProof { slot, evidence: self.build_evidence(slot, &statement) }
            });
            Some(SubmissionBody::Proofs { provider, period, proofs: proofs.collect() })
        };
        if !self.context.monitor.faults.is_hostile(provider) {
            self.send_extras(provider, slots.len(), due, build_body);
        } else if let Some(body) = build_body() {
            self.send_padded_copies(provider, body);
        }
    }

    pub(super) fn send_response_extras(
        self: &Arc<Self>,
        provider: ProviderId,
        challenge: ChallengeId,
        evidence: &Evidence,
        due: Instant,
    ) {
        self.send_extras(provider, 1, due, || {
            Some(SubmissionBody::Response { provider, challenge, evidence: evidence.clone() })
        });
    }

    fn send_extras(
        self: &Arc<Self>,
        provider: ProviderId,
        item_count: usize,
        due: Instant,
        build_body: impl FnOnce() -> Option<SubmissionBody>,
    ) {
        let load = &self.scenario().workload.load;
        let sample_fraction = (self.extras.commit_sample_fraction * item_count as f64)
            .min(MAX_COMMIT_SAMPLE_FRACTION);
        let [is_sampled, is_duplicated, is_corrupted] = {
            let mut rng = self.extras.rng.lock();
            [sample_fraction, load.duplicate_fraction, load.invalid_fraction]
                .map(|fraction| rng.random_bool(fraction))
        };
        let Some(body) = (is_sampled || is_duplicated || is_corrupted).then(build_body).flatten()
        else {
            return;
        };
        let submission = self.sign_as_provider(provider, body);
        let first_choice = self.get_first_choice(ClientRole::Provider, provider.0);
        if is_sampled {
            tokio::spawn(self.clone().sample_commit_latency(first_choice, submission.clone(), due));
        }
        if is_corrupted {
            tokio::spawn(self.clone().send_invalid_copy(first_choice, submission.clone()));
        }
        if is_duplicated {
            let worker = self.clone();
            tokio::spawn(async move { worker.send_duplicates(first_choice, submission).await });
        }
    }

    pub(super) fn sign_as_provider(
        &self,
        provider: ProviderId,
        body: SubmissionBody,
    ) -> Submission {
        body.sign(
            self.client.chain(),
            &self.scenario().seed.derive_provider_seed(provider).to_signing_key(),
        )
    }

    async fn sample_commit_latency(
        self: Arc<Self>,
        first_choice: Option<ValidatorId>,
        submission: Submission,
        due: Instant,
    ) {
        let client = apply_first_choice(&self.extras.client, first_choice);
        let outcomes = client.submit_and_wait_for_commit(vec![submission.clone()]).await;
        let outcomes = outcomes.unwrap_or_default();
        self.record_extra_receipts(&submission.body, &outcomes);
        let has_honest_receipt = |outcome: &ItemOutcome| {
            outcome.receipt.is_some() && self.context.monitor.faults.is_honest(outcome.validator)
        };
        let is_unanswered = |outcome: &ItemOutcome| matches!(outcome.result, ItemResult::Rejected { reason } if reason.is_retryable());
        let latency = outcomes.iter().any(has_honest_receipt).then(|| due.elapsed());
        // Forged and late submissions are not in the order, and a censor's receipt shows nothing.
        if latency.is_none() && !outcomes.iter().all(is_unanswered) {
            return;
        }
        self.recorder.lock().measurements.commit.record_latency(latency);
    }

    /// Sends `submission` to two validators other than `first_choice`, and returns their answers.
    pub(super) async fn send_duplicates(
        &self,
        first_choice: Option<ValidatorId>,
        submission: Submission,
    ) -> Vec<ItemOutcome> {
        let others = self
            .client
            .chain()
            .latest_epoch()
            .roster()
            .iter_validators()
            .filter(|&validator| Some(validator) != first_choice);
        let validators = others.sample(&mut *self.extras.rng.lock(), 2);
        self.recorder.lock().measurements.counts.duplicates_sent += validators.len() as u64;
        let submission = &submission;
        let requests = validators.into_iter().map(|validator| async move {
            let client = self.extras.client.with_validator(validator);
            let outcomes = client.submit(vec![submission.clone()]).await.unwrap_or_default();
            self.record_extra_receipts(&submission.body, &outcomes);
            outcomes
        });
        join_all(requests).await.into_iter().flatten().collect()
    }

    async fn send_invalid_copy(
        self: Arc<Self>,
        first_choice: Option<ValidatorId>,
        submission: Submission,
    ) {
        use Defect::*;
        let members = self.client.chain().latest_epoch().roster().members();
        let validator = first_choice.unwrap_or_else(|| {
            members[usize::from(self.extras.rng.lock().random_range(0..members.len() as u16))]
        });
        let defect = *[BadSignature, WrongSlot, StalePeriod, MalformedBody]
            .choose(&mut *self.extras.rng.lock())
            .expect("the list is not empty");
        let request = SubmitRequest {
            submissions: vec![self.corrupt_submission(submission, defect)],
            wait_for_commit: false,
        };
        let mut bytes = encode(&request);
        if matches!(defect, MalformedBody) {
            bytes.truncate(bytes.len() / 2);
        }
        self.recorder.lock().measurements.counts.invalid_sent += 1;
        let result = self.extras.client.with_validator(validator).submit_encoded(bytes).await;
        let counts = &mut self.recorder.lock().measurements.counts;
        match result.map(|response| response.receipt) {
            Ok(Some(_)) => {
                let is_honest = self.context.monitor.faults.is_honest(validator);
                counts.invalid_receipted += u64::from(is_honest);
            }
            Ok(None) | Err(ClientError::Api { .. } | ClientError::Rejected(_)) => {
                counts.invalid_refused += 1;
            }
            Err(_) => {}
        }
    }

    fn corrupt_submission(&self, mut submission: Submission, defect: Defect) -> Submission {
        use SubmissionBody::{Proofs, Response};
        let signer = match (defect, &mut submission.body) {
            (Defect::WrongSlot, Proofs { provider, .. } | Response { provider, .. }) => {
                provider.0 += 1;
                *provider
            }
            (Defect::StalePeriod, Proofs { provider, period, .. }) => {
                *period = period.wrapping_sub(1);
                *provider
            }
            _ => {
                submission.signature.0[0] ^= 1;
                return submission;
            }
        };
        self.sign_as_provider(signer, submission.body)
    }

    fn record_extra_receipts(&self, body: &SubmissionBody, outcomes: &[ItemOutcome]) {
        for (item_index, outcome) in outcomes.iter().enumerate() {
            if let (Some(obligation), Some(_)) = (body.get_obligation(item_index), &outcome.receipt)
            {
                self.recorder.lock().record_extra_receipt(obligation, outcome.validator);
            }
        }
    }
}
