//! How the node's threads tell the API that something changed.
//!
//! A feed carries wake-ups and no events. A stream that wakes reads the ledger or the history from
//! its own cursor, so a slow consumer needs no queue and loses nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, RwLock};
use proofledger_types::api::ChallengeInfo;
use proofledger_types::{Digest, EquivocationEvidence, ValidatorId};
use proofledger_validator::{CertifiedView, EndorsedOpenings};
use tokio::sync::watch;

use crate::subscriptions::Subscriptions;

/// About 6 s of commits, so that a session that changes its validator can still verify its backlog.
const MAX_ENDORSED_BATCHES: usize = 64;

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
    certified_view: watch::Sender<Option<Arc<CertifiedView>>>,
    /// By `first_sequence`.
    endorsed_batches: Mutex<BTreeMap<u64, Arc<EndorsedOpenings>>>,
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

    /// Lets the streams of the providers of `openings` prove them.
    pub fn publish_endorsed(&self, openings: Arc<EndorsedOpenings>) {
        let mut batches = self.endorsed_batches.lock();
        batches.insert(openings.endorsed.batch.first_sequence, openings.clone());
        let _oldest = (batches.len() > MAX_ENDORSED_BATCHES).then(|| batches.pop_first());
        drop(batches);
        self.subscriptions.mark_changed(openings.providers.iter().copied());
    }

    /// Replaces the view from which certified statuses are served.
    pub fn publish_certified_view(&self, view: Arc<CertifiedView>) {
        let previous_view = self.certified_view.send_replace(Some(view));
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
        self.certified_view.borrow().clone()
    }

    pub(crate) fn watch_certified_view(&self) -> watch::Receiver<Option<Arc<CertifiedView>>> {
        self.certified_view.subscribe()
    }

    /// Returns the endorsed batch with the opening `sequence`, and the path of that opening.
    pub(crate) fn find_endorsed(
        &self,
        sequence: u64,
    ) -> Option<(Arc<EndorsedOpenings>, Vec<Digest>)> {
        let openings = self.endorsed_batches.lock().range(..=sequence).next_back()?.1.clone();
        let path = openings.find_path(sequence)?;
        Some((openings, path))
    }

    pub(crate) fn get_stall(&self) -> Option<Arc<Stall>> {
        self.stall.read().clone()
    }

    pub(crate) fn watch_history(&self) -> watch::Receiver<()> {
        self.history_changes.subscribe()
    }
}
