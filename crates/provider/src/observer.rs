//! Turns session events into stored receipts, log lines and counters.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_client::{SessionEvent, SessionObserver};
use proofledger_types::api::Rejection;
use proofledger_types::{Obligation, ProviderId, Receipt, Signature};
use tokio::sync::{Notify, mpsc::Sender};
use tracing::{debug, error, info, warn};

use crate::metrics::Metrics;
use crate::slot_files::SlotFiles;

/// A receipt is reported once per obligation, interleaved with those on other threads.
const RECENT_RECEIPT_COUNT: usize = 256;
/// An unmounted disk fails every slot at every retry, so failures are logged up to this rate.
const MAX_FAILURE_LINES_PER_WINDOW: u32 = 20;
const FAILURE_LOG_WINDOW: Duration = Duration::from_secs(10);

pub struct Observer {
    files: Arc<SlotFiles>,
    metrics: Metrics,
    receipt_sender: Mutex<Option<Sender<Arc<Receipt>>>>,
    recent_receipts: Mutex<VecDeque<Signature>>,
    evidence_log_limit: LogLimit,
    verdict_log_limit: LogLimit,
    key_rejected: Notify,
}

/// The start of the current window and the number of lines in it.
#[derive(Default)]
struct LogLimit(Mutex<Option<(Instant, u32)>>);

impl LogLimit {
    fn admit_line(&self) -> bool {
        let mut window = self.0.lock();
        window.take_if(|(start_time, _)| start_time.elapsed() > FAILURE_LOG_WINDOW);
        let (_, line_count) = window.get_or_insert((Instant::now(), 0));
        *line_count += 1;
        if *line_count == MAX_FAILURE_LINES_PER_WINDOW + 1 {
            warn!("omitting similar lines for up to {FAILURE_LOG_WINDOW:?}; the metrics count all");
        }
        *line_count <= MAX_FAILURE_LINES_PER_WINDOW
    }
}

impl Observer {
    pub fn new(files: Arc<SlotFiles>, sender: Sender<Arc<Receipt>>, metrics: Metrics) -> Self {
        Self {
            files,
            metrics,
            receipt_sender: Mutex::new(Some(sender)),
            recent_receipts: Mutex::default(),
            evidence_log_limit: LogLimit::default(),
            verdict_log_limit: LogLimit::default(),
            key_rejected: Notify::new(),
        }
    }

    /// Completes when more than 1/3 of stake has refused a signature.
    pub async fn wait_for_key_rejection(&self) {
        self.key_rejected.notified().await;
    }

    pub fn close_receipt_queue(&self) {
        self.receipt_sender.lock().take();
    }

    fn store_receipt(&self, receipt: Arc<Receipt>) {
        let mut recent_receipts = self.recent_receipts.lock();
        if recent_receipts.contains(&receipt.signature) {
            return;
        }
        recent_receipts.push_front(receipt.signature);
        recent_receipts.truncate(RECENT_RECEIPT_COUNT);
        self.metrics.receipts.inc();
        if self
            .receipt_sender
            .lock()
            .as_ref()
            .is_none_or(|sender| sender.try_send(receipt).is_err())
        {
            self.metrics.lost_receipts.inc();
        }
    }
}

impl SessionObserver for Observer {
    fn handle_event(&self, _provider: ProviderId, event: SessionEvent) {
        match event {
            SessionEvent::PeriodOpened { period, deadline_round, owed_slots } => {
                info!(period, deadline_round, owed_count = owed_slots.len(), "period opened");
                let files = self.files.clone();
                tokio::task::spawn_blocking(move || {
                    if let Err(error) = files.remove_obsolete_trees(&owed_slots) {
                        warn!(%error, "cannot remove obsolete trees from the state directory");
                    }
                });
            }
            SessionEvent::ChallengeLearned { challenge, slot } => {
                debug!(%challenge, %slot, "challenge received");
            }
            SessionEvent::Receipted { receipt, .. } => self.store_receipt(receipt),
            SessionEvent::Confirmed { obligation: Obligation::Proof { .. } } => {
                self.metrics.confirmed_proofs.inc();
            }
            SessionEvent::Confirmed { obligation: Obligation::Response { challenge } } => {
                self.metrics.confirmed_responses.inc();
                debug!(%challenge, "response confirmed");
            }
            SessionEvent::TooLate { obligation } => {
                self.metrics.missed_obligations.inc();
                if self.verdict_log_limit.admit_line() {
                    error!("{obligation} is certified as missing; see `proofledger explain`");
                }
            }
            SessionEvent::Rejected { reason: Rejection::InvalidSignature, .. } => {
                self.key_rejected.notify_one();
            }
            SessionEvent::Rejected { obligation, reason } => {
                self.metrics.rejected_obligations.inc();
                if self.verdict_log_limit.admit_line() {
                    error!("{obligation} was rejected: {reason}");
                }
            }
            SessionEvent::EvidenceFailed { obligation, message, .. } => {
                self.metrics.evidence_failures.inc();
                if self.evidence_log_limit.admit_line() {
                    warn!(cause = message, "cannot build {obligation}; restore the file");
                }
            }
        }
    }
}
