//! Turns session events into stored receipts, log lines and counters.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use proofledger_client::{SessionEvent, SessionObserver};
use proofledger_types::{
    CertifiedSubmission, Obligation, OwedSlot, Period, ProviderId, Receipt, Signature,
};
use tokio::sync::{Notify, watch};
use tracing::{debug, error, info, warn};

use crate::log_limit::LogLimit;
use crate::metrics::Metrics;
use crate::prover::Prover;
use crate::receipts::ReceiptQueue;
use crate::slashes::format_slots;

/// A receipt is reported once per obligation, interleaved with those on other threads.
const RECENT_RECEIPT_COUNT: usize = 256;
const RECENT_PERIOD_COUNT: usize = 64;

/// A period, and the slots that are owed in it.
pub type OpenPeriod = (Period, Arc<[OwedSlot]>);

pub struct ReceiptQueues {
    pub plain: ReceiptQueue<Receipt>,
    pub certified: ReceiptQueue<CertifiedSubmission>,
}

pub struct Observer {
    prover: Arc<Prover>,
    /// The last periods that the session opened, newest first, and the slots owed in the newest.
    periods: Mutex<(VecDeque<Period>, Arc<[OwedSlot]>)>,
    /// The newest of them.
    opened_period: watch::Sender<Option<OpenPeriod>>,
    metrics: Metrics,
    receipt_queues: Mutex<Option<ReceiptQueues>>,
    recent_receipts: Mutex<VecDeque<Signature>>,
    evidence_log_limit: LogLimit,
    verdict_log_limit: LogLimit,
    key_mismatch: Notify,
}

impl Observer {
    pub fn new(prover: Arc<Prover>, queues: ReceiptQueues, metrics: Metrics) -> Self {
        Self {
            prover,
            periods: Mutex::default(),
            opened_period: watch::Sender::default(),
            metrics,
            receipt_queues: Mutex::new(Some(queues)),
            recent_receipts: Mutex::default(),
            evidence_log_limit: LogLimit::default(),
            verdict_log_limit: LogLimit::default(),
            key_mismatch: Notify::new(),
        }
    }

    /// Completes when a certified status has shown a key that the session lacks.
    pub async fn wait_for_key_mismatch(&self) {
        self.key_mismatch.notified().await;
    }

    pub fn close_receipt_queues(&self) {
        self.receipt_queues.lock().take();
    }

    pub fn watch_periods(&self) -> watch::Receiver<Option<OpenPeriod>> {
        self.opened_period.subscribe()
    }

    pub fn has_opened_period(&self, period: Period) -> bool {
        self.periods.lock().0.contains(&period)
    }

    /// Returns `None` unless `period` is the last that the session opened.
    pub fn get_owed_slots(&self, period: Period) -> Option<Arc<[OwedSlot]>> {
        let (periods, owed_slots) = &*self.periods.lock();
        (periods.front() == Some(&period)).then(|| owed_slots.clone())
    }

    fn open_period(&self, period: Period, owed_slots: Arc<[OwedSlot]>) {
        let (periods, previous_slots) = &mut *self.periods.lock();
        let mut ended: Vec<_> = previous_slots.iter().map(|owed| owed.slot).collect();
        ended.retain(|slot| owed_slots.binary_search_by_key(slot, |owed| owed.slot).is_err());
        if !ended.is_empty() {
            info!(period, "no longer owed: slots {}", format_slots(ended.iter()));
        }
        periods.push_front(period);
        periods.truncate(RECENT_PERIOD_COUNT);
        *previous_slots = owed_slots.clone();
        self.prover.open_period(owed_slots.clone());
        self.opened_period.send_replace(Some((period, owed_slots)));
    }

    fn store_receipt(&self, receipt: Arc<Receipt>) {
        let mut recent_receipts = self.recent_receipts.lock();
        if recent_receipts.contains(&receipt.signature) {
            return;
        }
        recent_receipts.push_front(receipt.signature);
        recent_receipts.truncate(RECENT_RECEIPT_COUNT);
        self.metrics.receipts.inc();
        let obligations = receipt.obligations.clone();
        self.queue_receipt(|queues| queues.plain.push_receipt(receipt, obligations));
    }

    /// `push` returns the number of receipts that were dropped.
    fn queue_receipt(&self, push: impl FnOnce(&ReceiptQueues) -> usize) {
        let dropped_count = self.receipt_queues.lock().as_ref().map_or(1, push);
        self.metrics.lost_receipts.inc_by(dropped_count as u64);
    }
}

impl SessionObserver for Observer {
    fn handle_certified_receipt(&self, _provider: ProviderId, certified: &CertifiedSubmission) {
        self.metrics.certified_receipts.inc();
        let (body, receipt) = (&certified.submission.body, certified.clone().into());
        let obligations = (0..body.count_items()).filter_map(|index| body.get_obligation(index));
        self.queue_receipt(|queues| queues.certified.push_receipt(receipt, obligations.collect()));
    }

    fn handle_event(&self, _provider: ProviderId, event: SessionEvent) {
        if let SessionEvent::Confirmed { obligation } = event
            && let Some(queues) = &*self.receipt_queues.lock()
        {
            queues.plain.confirm_obligation(obligation);
            queues.certified.confirm_obligation(obligation);
        }
        match event {
            SessionEvent::PeriodOpened { period, deadline_round, owed_slots } => {
                info!(
                    period,
                    deadline_round = deadline_round.0,
                    owed_count = owed_slots.len(),
                    "period opened"
                );
                self.open_period(period, owed_slots);
            }
            SessionEvent::ChallengeLearned { challenge, slot, opening } => {
                debug!(%challenge, %slot, opening.challenge_count, "challenge received");
            }
            SessionEvent::Receipted { obligation, receipt } => {
                match obligation {
                    Obligation::Proof { slot, period } => debug!(%slot, period, "proof receipted"),
                    Obligation::Response { challenge } => debug!(%challenge, "response receipted"),
                }
                self.store_receipt(receipt);
            }
            SessionEvent::Confirmed { obligation: Obligation::Proof { slot, period } } => {
                self.metrics.confirmed_proofs.inc();
                debug!(%slot, period, "proof confirmed");
            }
            SessionEvent::Confirmed { obligation: Obligation::Response { challenge } } => {
                self.metrics.confirmed_responses.inc();
                debug!(%challenge, "response confirmed");
            }
            SessionEvent::TooLate { obligation } => {
                self.metrics.missed_obligations.inc();
                if self.verdict_log_limit.admit_line(&obligation.to_string()) {
                    error!("{obligation} is certified as missing; see `proofledger explain`");
                }
            }
            SessionEvent::KeyMismatch { .. } => self.key_mismatch.notify_one(),
            SessionEvent::Rejected { obligation, reason } => {
                self.metrics.rejected_obligations.inc();
                if self.verdict_log_limit.admit_line(&obligation.to_string()) {
                    error!("{obligation} was rejected: {reason}");
                }
            }
            SessionEvent::EvidenceFailed { obligation, message, .. } => {
                self.metrics.evidence_failures.inc();
                if self.evidence_log_limit.admit_line(&message) {
                    warn!(cause = message, "cannot build {obligation}; restore the file");
                }
            }
        }
    }
}
