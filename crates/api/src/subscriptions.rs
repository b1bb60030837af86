//! Wakes the challenge streams of the providers that have new challenges.
//!
//! The evaluator only names the providers, so its work does not depend on the number of streams.
//! A task on the server's threads wakes the streams, and removes each registration that it uses.
//! A stream registers again in its own task, within its client's share of CPU time. So clients pay
//! for all of the notifier's work in advance, and a stream that is not read costs nothing.
//!
//! A closing connection drops thousands of subscriptions at once, outside its client's share, so the
//! notifier removes their registrations in steps.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use proofledger_types::ProviderId;
use tokio::sync::Notify;

/// The memory of one registration in a half-full B-tree, and of the subscription's two lists.
pub const SUBSCRIPTION_BYTES_PER_PROVIDER: usize = 72;
/// The notifier yields after this many registrations, which take about one scheduler time slice.
const REGISTRATIONS_PER_STEP: usize = 16 << 10;

type SubscriptionId = u64;

#[derive(Default)]
struct Changes {
    providers: BTreeSet<ProviderId>,
    includes_all: bool,
}

#[derive(Default)]
struct Subscriber {
    /// The providers whose registration the notifier has removed.
    changed_providers: Mutex<Vec<ProviderId>>,
    wakeup: Notify,
}

#[derive(Default)]
pub struct Subscriptions {
    /// The only lock that the evaluator takes. The notifier holds it for one swap.
    changes: Mutex<Changes>,
    has_changes: Notify,
    registrations: Mutex<BTreeMap<(ProviderId, SubscriptionId), Arc<Subscriber>>>,
    /// The dropped subscriptions that may still have registrations.
    dropped: Mutex<Vec<(SubscriptionId, Vec<ProviderId>)>>,
    next_id: AtomicU64,
}

impl Subscriptions {
    pub fn mark_changed(&self, providers: impl IntoIterator<Item = ProviderId>) {
        let mut changes = self.changes.lock();
        changes.providers.extend(providers);
        if !changes.providers.is_empty() {
            self.has_changes.notify_one();
        }
    }

    pub fn mark_all_changed(&self) {
        self.changes.lock().includes_all = true;
        self.has_changes.notify_one();
    }

    pub async fn run_notifier(self: Arc<Self>) {
        loop {
            self.has_changes.notified().await;
            self.notify_subscribers().await;
            if self.remove_dropped(REGISTRATIONS_PER_STEP) {
                self.has_changes.notify_one();
                tokio::task::yield_now().await;
            }
        }
    }

    /// Removes dropped subscriptions with `provider_count` providers or more. Returns false if
    /// there were fewer.
    fn remove_dropped(&self, mut provider_count: usize) -> bool {
        while provider_count > 0 {
            let Some((id, providers)) = self.dropped.lock().pop() else { return false };
            provider_count = provider_count.saturating_sub(providers.len());
            let mut registrations = self.registrations.lock();
            for provider in providers {
                registrations.remove(&(provider, id));
            }
        }
        true
    }

    async fn notify_subscribers(&self) {
        let Changes { providers, includes_all } = take(&mut *self.changes.lock());
        let ranges: Vec<RangeInclusive<ProviderId>> = match includes_all {
            true => vec![ProviderId(0)..=ProviderId(u32::MAX)],
            false => providers.into_iter().map(|provider| provider..=provider).collect(),
        };
        let mut remaining_count = REGISTRATIONS_PER_STEP;
        for range in ranges {
            let (mut first_key, last_key) = ((*range.start(), 0), (*range.end(), u64::MAX));
            loop {
                for (key, subscriber) in self
                    .registrations
                    .lock()
                    .extract_if(first_key..=last_key, |_, _| true)
                    .take(remaining_count)
                {
                    subscriber.changed_providers.lock().push(key.0);
                    subscriber.wakeup.notify_one();
                    (first_key, remaining_count) = ((key.0, key.1 + 1), remaining_count - 1);
                }
                if remaining_count > 0 {
                    break;
                }
                remaining_count = REGISTRATIONS_PER_STEP;
                tokio::task::yield_now().await;
            }
        }
    }

    pub fn subscribe_providers(self: &Arc<Self>, providers: Vec<ProviderId>) -> Subscription {
        // So the table never outgrows the open subscriptions' peak, even if the notifier is behind.
        self.remove_dropped(providers.len());
        let (id, subscriber) = (self.next_id.fetch_add(1, Relaxed), Arc::default());
        let subscription = Subscription { table: self.clone(), id, subscriber, providers };
        subscription.register_providers(&subscription.providers);
        subscription
    }
}

/// The registrations of one challenge stream.
pub struct Subscription {
    table: Arc<Subscriptions>,
    id: SubscriptionId,
    subscriber: Arc<Subscriber>,
    pub providers: Vec<ProviderId>,
}

impl Subscription {
    /// Completes when one of the providers has changed. A read of the ledger after it sees every
    /// change that the next call will not report. It is cancel safe.
    pub async fn wait_for_change(&self) {
        self.subscriber.wakeup.notified().await;
        let changed_providers = take(&mut *self.subscriber.changed_providers.lock());
        self.register_providers(&changed_providers);
    }

    fn register_providers(&self, providers: &[ProviderId]) {
        let entries =
            providers.iter().map(|&provider| ((provider, self.id), self.subscriber.clone()));
        self.table.registrations.lock().extend(entries);
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.table.dropped.lock().push((self.id, take(&mut self.providers)));
        self.table.has_changes.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn has_changed(subscription: &Subscription) -> bool {
        subscription.wait_for_change().now_or_never().is_some()
    }

    #[tokio::test]
    async fn each_change_wakes_only_the_subscribers_of_its_provider() {
        let table = Arc::new(Subscriptions::default());
        let challenged = table.subscribe_providers(vec![ProviderId(1), ProviderId(2)]);
        let other = table.subscribe_providers(vec![ProviderId(2)]);
        for _ in 0..2 {
            table.mark_changed([ProviderId(1), ProviderId(3)]);
            table.notify_subscribers().await;
            assert_eq!([&challenged, &challenged, &other].map(has_changed), [true, false, false]);
        }
    }

    #[tokio::test]
    async fn new_subscriptions_and_the_notifier_remove_the_dropped_ones() {
        let table = Arc::new(Subscriptions::default());
        let subscribe = |_| table.subscribe_providers((0..1024).map(ProviderId).collect());
        let count_subscriptions = || table.registrations.lock().len().div_ceil(1024);
        drop(Vec::from_iter((0..40).map(subscribe)));
        assert_eq!(count_subscriptions(), 40);
        let _open = Vec::from_iter((0..10).map(subscribe));
        assert_eq!(count_subscriptions(), 40);
        let mut notifier = Box::pin(table.clone().run_notifier());
        let counts = [(); 3].map(|()| {
            (&mut notifier).now_or_never();
            count_subscriptions()
        });
        assert_eq!(counts, [24, 10, 10]);
    }

    #[tokio::test]
    async fn unread_streams_cost_the_publisher_nothing_and_the_notifier_one_visit() {
        let table = Arc::new(Subscriptions::default());
        let providers: Vec<_> = (0..1024).map(ProviderId).collect();
        let unread: Vec<_> =
            (0..100).map(|_| table.subscribe_providers(providers.clone())).collect();
        {
            // The publisher would deadlock if it read the registrations.
            let _registrations = table.registrations.lock();
            table.mark_changed(providers);
        }
        table.notify_subscribers().await;
        assert!(table.registrations.lock().is_empty());
        assert!(unread.iter().all(has_changed));
        assert_eq!(table.registrations.lock().len(), 100 * 1024);
    }
}
