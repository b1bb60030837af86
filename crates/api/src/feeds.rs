//! How the node's threads tell the API that something changed.
//!
//! A feed carries wake-ups and no events. A stream that wakes reads the ledger or the history from
//! its own cursor, so a slow consumer needs no queue and loses nothing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use proofledger_types::ProviderId;
use proofledger_types::api::ChallengeInfo;
use proofledger_validator::CertifiedView;
use tokio::sync::{Notify, watch};

/// Threads of the node that make no progress.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stall {
    pub cause: String,
    pub blocks_submissions: bool,
}

/// The changes that the API waits for. Every method can be called from any thread.
#[derive(Default)]
pub struct Feeds {
    subscribers: Mutex<Subscribers>,
    certified_view: Mutex<Option<Arc<CertifiedView>>>,
    history_changes: watch::Sender<()>,
    stall: RwLock<Option<Arc<Stall>>>,
}

type SubscriberSet = HashMap<u64, Arc<Notify>>;

#[derive(Default)]
struct Subscribers {
    by_provider: HashMap<ProviderId, SubscriberSet>,
    next_key: u64,
}

impl Feeds {
    /// Wakes the streams of the providers of `challenges`, which must be in the ledger already.
    pub fn publish_challenges(&self, challenges: &[ChallengeInfo]) {
        self.wake_providers(challenges.iter().map(|challenge| challenge.provider));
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
        let providers: Vec<_> = self.subscribers.lock().by_provider.keys().copied().collect();
        self.wake_providers(providers.into_iter());
        self.notify_history();
    }

    /// Wakes each subscriber once, since its first read finds all the challenges.
    fn wake_providers(&self, providers: impl Iterator<Item = ProviderId>) {
        let subscribers = self.subscribers.lock();
        let entries =
            providers.filter_map(|provider| subscribers.by_provider.get(&provider)).flatten();
        let wakeups: SubscriberSet = entries.map(|(&key, wakeup)| (key, wakeup.clone())).collect();
        drop(subscribers);
        wakeups.values().for_each(|wakeup| wakeup.notify_one());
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

    pub(crate) fn subscribe_providers(
        self: &Arc<Self>,
        providers: Vec<ProviderId>,
    ) -> Subscription {
        let wakeup = Arc::new(Notify::new());
        let mut subscribers = self.subscribers.lock();
        let key = subscribers.next_key;
        subscribers.next_key += 1;
        for &provider in &providers {
            subscribers.by_provider.entry(provider).or_default().insert(key, wakeup.clone());
        }
        Subscription { feeds: self.clone(), key, providers, wakeup }
    }
}

/// The registration of one challenge stream. Dropping it unsubscribes.
pub(crate) struct Subscription {
    feeds: Arc<Feeds>,
    key: u64,
    pub providers: Vec<ProviderId>,
    pub wakeup: Arc<Notify>,
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut subscribers = self.feeds.subscribers.lock();
        for &provider in &self.providers {
            if let Entry::Occupied(mut entry) = subscribers.by_provider.entry(provider) {
                entry.get_mut().remove(&self.key);
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_challenge_wakes_only_the_subscribers_of_its_provider() {
        let feeds = Arc::new(Feeds::default());
        let challenged = feeds.subscribe_providers(vec![ProviderId(1), ProviderId(2)]);
        let other = feeds.subscribe_providers(vec![ProviderId(2)]);

        feeds.wake_providers([ProviderId(1), ProviderId(3)].into_iter());
        assert_eq!(challenged.wakeup.notified().now_or_never(), Some(()));
        assert_eq!(other.wakeup.notified().now_or_never(), None);

        drop((challenged, other));
        assert!(feeds.subscribers.lock().by_provider.is_empty());
    }
}
