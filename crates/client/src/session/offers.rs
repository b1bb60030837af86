//! Accepts the offers of one session. `policy::OfferTracker` decides, and this module does the I/O.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use proofledger_types::api::ItemResult;
use proofledger_types::{
    Checkpoint, Evidence, Offer, OfferSummary, Period, ProviderStatus, SlotAcceptance, Statement,
    Submission, SubmissionBody, verify_evidence_batch,
};
use rand::seq::IndexedRandom;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::keys::SessionKeys;
use super::{Driver, EvidenceError, EvidenceRequest, SessionConfig, catch_panic};
use crate::Client;
use crate::client::Shared;
use crate::policy::{CheckpointPosition, OfferState, OfferTracker, PendingOffer};
use crate::submit_queue::{MAX_SUBMISSION_BYTES, to_rejection};

/// Leaves room for the other fields of a submission.
const MAX_LIST_BYTES: usize = MAX_SUBMISSION_BYTES - 128;
/// Limits the downloads of a list that keeps changing to about 1 MB/s.
const FETCH_INTERVAL_PER_OFFER: Duration = Duration::from_micros(50);
/// The most blocking threads on which one client builds acceptances.
pub(crate) const MAX_ACCEPTANCE_THREADS: usize = 8;

/// What a certified status says about the offers.
#[derive(Clone, Copy)]
struct OfferStatus {
    position: CheckpointPosition,
    period: Period,
    summary: Option<OfferSummary>,
    free_slot_count: u64,
}

impl OfferStatus {
    fn new(client: &Client, checkpoint: &Checkpoint, status: &ProviderStatus) -> Self {
        let config = client.chain().latest_epoch().config();
        Self {
            position: checkpoint.into(),
            period: checkpoint.period,
            summary: status.offers,
            free_slot_count: status.count_acceptable_offers(config),
        }
    }
}

/// A session's link to its [`Acceptor`], which stops when this is dropped.
pub(super) struct AcceptorHandle {
    status: watch::Sender<OfferStatus>,
    tracker: Arc<Mutex<OfferTracker>>,
}

impl Driver {
    /// Handles a verified status. The first one with an offer starts the session's acceptor.
    pub(super) fn review_offers(&self, checkpoint: &Checkpoint, status: &ProviderStatus) {
        let generation = checkpoint.get_incarnation().generation;
        let mut acceptor = self.acceptor.lock();
        // A restart can have abandoned the acceptances that were sent.
        acceptor.take_if(|handle| handle.status.borrow().position.generation < generation);
        if status.offers.is_none() && acceptor.is_none() {
            return;
        }
        let status = OfferStatus::new(&self.client, checkpoint, status);
        let handle = acceptor.get_or_insert_with(|| {
            let (sender, tracker) = (watch::Sender::new(status), Arc::<Mutex<_>>::default());
            let acceptor = Acceptor {
                client: self.client.clone(),
                config: self.config.clone(),
                keys: self.keys.clone(),
                tracker: tracker.clone(),
                max_item_count: self.get_max_proof_count(),
                status,
                listed: None,
                next_fetch_at: Duration::ZERO,
            };
            self.client.shared.spawn_task(acceptor.accept_offers(sender.subscribe()));
            AcceptorHandle { status: sender, tracker }
        });
        handle.status.send_if_modified(|known| {
            let is_newer = status.position > known.position;
            if is_newer {
                *known = status;
            }
            is_newer
        });
    }

    pub(super) fn list_offers(&self) -> Vec<PendingOffer> {
        let tracker = self.acceptor.lock().as_ref().map(|handle| handle.tracker.clone());
        tracker.map_or(Vec::new(), |tracker| tracker.lock().list_offers())
    }
}

struct Acceptor {
    client: Client,
    config: SessionConfig,
    keys: Arc<SessionKeys>,
    tracker: Arc<Mutex<OfferTracker>>,
    /// The most acceptances under one signature.
    max_item_count: usize,
    /// The newest status, from the session or from the answer with a list.
    status: OfferStatus,
    /// The summary of the list that `tracker` has.
    listed: Option<OfferSummary>,
    next_fetch_at: Duration,
}

impl Acceptor {
    async fn accept_offers(mut self, mut statuses: watch::Receiver<OfferStatus>) {
        loop {
            let status = *statuses.borrow_and_update();
            if status.position > self.status.position {
                self.status = status;
            }
            self.update_tracker().await;
            let acceptances = self.tracker.lock().take_unsent();
            self.start_builds();
            let pause = if !acceptances.is_empty() {
                self.send_acceptances(acceptances, statuses.clone()).await;
                Duration::ZERO
            } else if self.status.summary.is_some() {
                self.client.shared.timing.query_interval
            } else {
                Duration::MAX
            };
            if let Ok(Err(_)) = timeout(pause, statuses.changed()).await {
                return;
            }
        }
    }

    fn get_fetch_interval(&self) -> Duration {
        FETCH_INTERVAL_PER_OFFER * self.status.summary.map_or(0, |summary| summary.count)
    }

    async fn update_tracker(&mut self) {
        let offers = match self.status.summary {
            None => Some(Vec::new()),
            Some(summary) if Some(summary.digest) == self.listed.map(|listed| listed.digest) => {
                None
            }
            Some(_) => self.fetch_offers().await,
        };
        let mut tracker = self.tracker.lock();
        tracker.handle_status(self.status.period, self.status.free_slot_count);
        if let Some(offers) = offers {
            tracker.handle_offers(&offers);
            self.listed = self.status.summary;
        }
    }

    async fn fetch_offers(&mut self) -> Option<Vec<Offer>> {
        let (client, provider) = (&self.client, self.config.provider);
        if client.shared.get_time() < self.next_fetch_at {
            return None;
        }
        let _permit = client.shared.fetch_permits.acquire().await;
        let result = client.fetch_certified_offers(provider, self.status.position).await;
        self.next_fetch_at = client.shared.get_time() + self.get_fetch_interval();
        let answer = result.inspect_err(|error| tracing::debug!(%error, "fetch failed")).ok()?;
        self.status = OfferStatus::new(client, &answer.certified.checkpoint, &answer.proof.status);
        Some(answer.offers)
    }

    fn start_builds(&self) {
        let (shared, period) = (&self.client.shared, self.status.period);
        let offers = self.tracker.lock().start_builds(shared.get_time());
        if offers.is_empty() {
            return;
        }
        let jobs = offers.into_iter().map(|offer| AcceptanceJob {
            shared: shared.clone(),
            tracker: Arc::downgrade(&self.tracker),
            statement: offer.to_statement(shared.chain.latest_epoch(), period),
            offer,
            period,
        });
        let (source, provider) = (self.config.evidence.clone(), self.config.provider);
        if let Some(scheduler) = source.as_scheduler() {
            return scheduler
                .schedule_requests(jobs.map(EvidenceRequest::for_acceptance).collect());
        }
        let is_blocking = source.is_blocking();
        let build = move |mut job: AcceptanceJob| {
            if !job.is_cancelled() {
                let build = || source.build_acceptance(provider, job.offer.slot, &job.statement);
                job.complete(catch_panic(build));
            }
        };
        if !is_blocking {
            return jobs.for_each(build);
        }
        let build_on_thread = move |job: AcceptanceJob| {
            let (shared, build) = (job.shared.clone(), build.clone());
            async move {
                let _permit = shared.acceptance_permits.acquire().await;
                drop(spawn_blocking(move || build(job)).await);
            }
        };
        let jobs = stream::iter(jobs.collect::<Vec<_>>());
        shared.spawn_task(jobs.for_each_concurrent(MAX_ACCEPTANCE_THREADS, build_on_thread));
    }

    /// Validators leave an acceptance without collateral undecided for the rest of its period. So this
    /// stops waiting once one of `statuses` shows that no further acceptance of the batch can count.
    async fn send_acceptances(
        &mut self,
        acceptances: Vec<SlotAcceptance>,
        mut statuses: watch::Receiver<OfferStatus>,
    ) {
        if self.tracker.lock().take_overdue_flag() {
            let candidates = self.client.list_candidates();
            if let Some(&validator) = candidates[1..].choose(&mut rand::rng()) {
                self.client = self.client.with_first_choice(validator);
            }
        }
        let slots: Vec<_> = acceptances.iter().map(|acceptance| acceptance.slot).collect();
        let sent_at = self.client.shared.get_time();
        let is_obsolete = |status: &OfferStatus| {
            status.position > self.status.position
                && (status.period != self.status.period || status.free_slot_count == 0)
        };
        let outcomes = tokio::select! {
            biased;
            outcomes = self.client.submit(self.sign_acceptances(acceptances)) => Some(outcomes),
            _ = statuses.wait_for(is_obsolete) => None,
        };
        let (shared, mut tracker) = (&self.client.shared, self.tracker.lock());
        if outcomes.is_some() {
            let round_duration = shared.view.load().clock.round_duration;
            tracker.record_batch_duration(shared.get_time() - sent_at, round_duration);
        }
        let results = match outcomes {
            Some(Ok(outcomes)) => outcomes.iter().map(|outcome| outcome.result).collect(),
            Some(Err(error)) => {
                vec![ItemResult::Rejected { reason: to_rejection(&error) }; slots.len()]
            }
            // The certified list shows which of them have counted, and the others are built again.
            None => vec![ItemResult::Applied; slots.len()],
        };
        let Shared { timing, .. } = &**shared;
        let confirmation_timeout =
            2 * timing.poll_interval + timing.max_lag + self.get_fetch_interval();
        for (slot, result) in slots.into_iter().zip(results) {
            tracker.handle_result((shared.get_time(), timing), slot, result, confirmation_timeout);
        }
    }

    fn sign_acceptances(&self, acceptances: Vec<SlotAcceptance>) -> Vec<Submission> {
        let (mut groups, mut byte_count) = (Vec::<Vec<_>>::new(), 0);
        for acceptance in acceptances {
            let length = borsh::object_length(&acceptance).expect("lengths fit in 32 bits");
            byte_count += length;
            let has_room = |group: &&mut Vec<_>| {
                group.len() < self.max_item_count && byte_count <= MAX_LIST_BYTES
            };
            if let Some(group) = groups.last_mut().filter(has_room) {
                group.push(acceptance);
            } else {
                groups.push(vec![acceptance]);
                byte_count = length;
            }
        }
        let (provider, period) = (self.config.provider, self.status.period);
        let sign = |acceptances| {
            SubmissionBody::Acceptances { provider, period, acceptances }
                .sign(self.client.chain(), self.keys.get_signing_key())
        };
        groups.into_iter().map(sign).collect()
    }
}

/// The evidence that accepts one offer in one period. Dropping it early counts as a failure.
pub(super) struct AcceptanceJob {
    shared: Arc<Shared>,
    tracker: Weak<Mutex<OfferTracker>>,
    pub offer: Offer,
    period: Period,
    pub statement: Statement,
}

impl AcceptanceJob {
    pub fn is_cancelled(&self) -> bool {
        let tracker = self.tracker.upgrade();
        tracker.is_none_or(|tracker| !tracker.lock().is_building(&self.offer, self.period))
    }

    pub fn complete(&mut self, result: Result<Evidence, EvidenceError>) {
        let Some(tracker) = std::mem::take(&mut self.tracker).upgrade() else { return };
        let (shared, content) = (&self.shared, self.offer.content);
        let config = shared.chain.latest_epoch().config();
        let is_valid = |evidence| verify_evidence_batch(config, [(self.statement, evidence)])[0];
        let result = match result {
            Ok(ref evidence) if is_valid(evidence) => Ok(evidence.clone()),
            Ok(evidence) if self.statement.verify_evidence(&config.parameters, &evidence) => {
                Err(OfferState::EvidenceFailed(format!(
                    "commitment {} is of a kind that protocol version {} does not support",
                    content.commitment, config.version
                )))
            }
            Ok(_) => Err(OfferState::EvidenceFailed(format!(
                "the evidence does not match commitment {} and size_bytes {}",
                content.commitment, content.size_bytes
            ))),
            Err(EvidenceError::Declined) => Err(OfferState::Declined),
            Err(EvidenceError::Failed(message)) => Err(OfferState::EvidenceFailed(message)),
        };
        let clock = (shared.get_time(), &shared.timing);
        tracker.lock().handle_evidence(clock, &self.offer, self.period, result);
    }
}

impl Drop for AcceptanceJob {
    fn drop(&mut self) {
        self.complete(Err(EvidenceError::Failed("the evidence source dropped the request".into())));
    }
}
