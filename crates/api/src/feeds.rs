//! How the node's threads tell the API that something changed.
//!
//! A feed carries wake-ups and no events. A stream that wakes reads the ledger or the history from
//! its own cursor, so a slow consumer needs no queue and loses nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, RwLock};
use proofledger_types::api::ChallengeInfo;
use proofledger_types::{EquivocationEvidence, ValidatorId};
use proofledger_validator::CertifiedView;
use tokio::sync::watch;

use crate::subscriptions::Subscriptions;

/// Threads of the node that make no progress.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stall {
    pub cause: String,
    pub blocks_submissions: bool,
}

/// The changes that the API waits for. Every method can be called from any thread.
#[derive(Default)]
pub struct Feeds {
    pub(crate) subscriptions: Arc<Subscriptions>,
    certified_view: Mutex<Option<Arc<CertifiedView>>>,
    history_changes: watch::Sender<()>,
    stall: RwLock<Option<Arc<Stall>>>,
    /// The latest result of `Chain::compute_committee_tag`.
    pub committee_tag: AtomicU64,
    /// The first proof of equivocation against each validator.
    pub equivocations: RwLock<BTreeMap<ValidatorId, EquivocationEvidence>>,
}

impl Feeds {
    /// Wakes the streams of the providers of `challenges`, which must be in the ledger already.
    pub fn publish_challenges(&self, challenges: &[ChallengeInfo]) {
        self.subscriptions.mark_changed(challenges.iter().map(|challenge| challenge.provider));
    }

    /// Replaces the view from which certified statuses are served.
    pub fn publish_certified_view(&self, view: Arc<CertifiedView>) {
        let previous_view = self.certified_view.lock().replace(view);
        // Freeing a tree takes long enough to keep it outside the lock.
        drop(previous_view);
    }

    /// Updates the status and the slash streams. Call it after the history changed.
    pub fn notify_history(&self) {
        self.history_changes.send_replace(());
    }

    /// Makes the validator report that it is not ready, until this is called with `None`.
    pub fn publish_stall(&self, stall: Option<Arc<Stall>>) {
        *self.stall.write() = stall;
    }

    /// Makes every stream read its source again. Call it after a snapshot is installed.
    pub fn reset_streams(&self) {
        self.subscriptions.mark_all_changed();
        self.notify_history();
    }

    pub(crate) fn get_certified_view(&self) -> Option<Arc<CertifiedView>> {
        self.certified_view.lock().clone()
    }

    pub(crate) fn get_stall(&self) -> Option<Arc<Stall>> {
        self.stall.read().clone()
    }

    pub(crate) fn watch_history(&self) -> watch::Receiver<()> {
        self.history_changes.subscribe()
    }
}
