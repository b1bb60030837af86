//! Merges the challenge subscriptions of many sessions into streams from one validator.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::api::MAX_PROVIDERS_PER_REQUEST;
use proofledger_types::{ProviderId, ValidatorIndex};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Driver;
use crate::Client;
use crate::client::Shared;

/// A change of subscribers reopens the streams, at most this often.
const REOPEN_INTERVAL: Duration = Duration::from_millis(250);
/// How often the feed checks whether any subscriber is left.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

type Subscriber = (ProviderId, Weak<Driver>);

#[derive(Default)]
pub(super) struct ChallengeFeed {
    /// Includes former subscribers until the streams are reopened. The feed's task runs while the
    /// list is not empty.
    subscribers: Mutex<Vec<Subscriber>>,
    changed: Notify,
}

fn find_driver((_, driver): &Subscriber, validator: ValidatorIndex) -> Option<Arc<Driver>> {
    driver.upgrade().filter(|driver| driver.is_subscribed(validator))
}

impl Shared {
    /// Lets the sessions that stream from a failing `validator` move to another one.
    pub fn wake_subscribers(&self, validator: ValidatorIndex) {
        let subscribers =
            self.get_link(validator).sessions.challenge_feed.subscribers.lock().clone();
        for driver in subscribers.iter().filter_map(|entry| find_driver(entry, validator)) {
            driver.update_session(|_, _| ());
        }
    }
}

impl Client {
    pub(super) fn add_subscriber(&self, validator: ValidatorIndex, subscriber: Subscriber) {
        let feed = &self.shared.get_link(validator).sessions.challenge_feed;
        let mut subscribers = feed.subscribers.lock();
        subscribers.push(subscriber);
        match subscribers.len() {
            1 => {
                self.shared.spawn_task(self.with_validator(validator).run_challenge_feed(validator))
            }
            _ => feed.changed.notify_one(),
        }
    }

    async fn run_challenge_feed(self, validator: ValidatorIndex) {
        let feed = &self.shared.get_link(validator).sessions.challenge_feed;
        let is_active = |entry: &Subscriber| find_driver(entry, validator).is_some();
        loop {
            let current = {
                let mut subscribers = feed.subscribers.lock();
                subscribers.retain(is_active);
                subscribers.sort_by_key(|(provider, driver)| (*provider, driver.as_ptr()));
                subscribers.dedup_by_key(|(_, driver)| driver.as_ptr());
                subscribers.clone()
            };
            if current.is_empty() {
                return;
            }
            let chunks = current.chunks(MAX_PROVIDERS_PER_REQUEST);
            let _streams: JoinSet<_> = chunks
                .map(|chunk| self.clone().forward_challenges(validator, chunk.to_vec()))
                .collect();
            sleep(REOPEN_INTERVAL).await;
            while timeout(IDLE_CHECK_INTERVAL, feed.changed.notified()).await.is_err()
                && current.iter().any(is_active)
            {}
        }
    }

    /// `subscribers` is sorted by provider.
    async fn forward_challenges(self, validator: ValidatorIndex, subscribers: Vec<Subscriber>) {
        let mut providers: Vec<_> = subscribers.iter().map(|entry| entry.0).collect();
        providers.dedup();
        let mut stream = self.stream_challenges(&providers, 0);
        loop {
            let Ok(info) = stream.receive_event().await else { continue };
            let start = subscribers.partition_point(|entry| entry.0 < info.provider);
            let entries = subscribers[start..].iter().take_while(|entry| entry.0 == info.provider);
            for driver in entries.filter_map(|entry| find_driver(entry, validator)) {
                driver.update_session(|session, context| {
                    session.handle_streamed_challenge(context, &info.terms);
                });
            }
        }
    }
}
