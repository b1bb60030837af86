//! Merges the challenge subscriptions of many sessions into streams from one validator.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::api::MAX_PROVIDERS_PER_REQUEST;
use proofledger_types::{ProviderId, ValidatorId};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Driver;
use crate::Client;
use crate::client::Shared;
use crate::endpoint::Endpoint;

/// New subscribers get their streams at most this often.
const REOPEN_INTERVAL: Duration = Duration::from_millis(250);
/// Each group has more than this many times the subscribers of the next, which bounds their number.
const GROUP_SIZE_RATIO: usize = 4;
/// A group keeps its former subscribers for this long, unless it is merged.
const MIN_GROUP_LIFETIME: Duration = Duration::from_secs(10);
/// How often the feed checks whether any subscriber is left.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

type Subscriber = (ProviderId, Weak<Driver>);

#[derive(Default)]
pub(super) struct ChallengeFeed {
    /// Includes former subscribers until the feed's next check. The feed's task runs while the
    /// list is not empty.
    subscribers: Mutex<Vec<Subscriber>>,
    /// The subscribers that have no stream yet. It is locked after `subscribers`.
    added: Mutex<Vec<Subscriber>>,
    changed: Notify,
}

/// Subscribers whose streams were opened together.
///
/// A stream starts with the challenges that the oldest status of its sessions lacks. So new subscribers
/// get a group of their own, which is merged only with groups of a similar size. Reopening every stream
/// for each of them would fill the validator's uplink with repeats.
struct StreamGroup {
    subscribers: Vec<Subscriber>,
    opened_at: Instant,
    _streams: JoinSet<()>,
}

fn find_driver((_, driver): &Subscriber, validator: ValidatorId) -> Option<Arc<Driver>> {
    driver.upgrade().filter(|driver| driver.is_subscribed(validator))
}

/// Sorts `subscribers` by provider, and removes repeated and former ones.
fn normalize_subscribers(subscribers: &mut Vec<Subscriber>, validator: ValidatorId) {
    subscribers.retain(|entry| find_driver(entry, validator).is_some());
    subscribers.sort_by_key(|(provider, driver)| (*provider, driver.as_ptr()));
    subscribers.dedup_by_key(|(_, driver)| driver.as_ptr());
}

impl Shared {
    /// Returns the endpoint for a query of sessions. Only the connection to a validator that streams their
    /// challenges stays open afterwards, because a fault makes them ask many others once.
    pub(super) fn get_query_endpoint(&self, validator: ValidatorId) -> Endpoint {
        let link = self.get_link(validator);
        match link.sessions.challenge_feed.subscribers.lock().is_empty() {
            true => link.endpoint.for_single_request(),
            false => link.endpoint.clone(),
        }
    }

    /// Lets the sessions that stream from a failing `validator` move to another one.
    pub fn wake_subscribers(&self, validator: ValidatorId) {
        let subscribers =
            self.get_link(validator).sessions.challenge_feed.subscribers.lock().clone();
        for driver in subscribers.iter().filter_map(|entry| find_driver(entry, validator)) {
            driver.update_session(|_, _| ());
        }
    }
}

impl Client {
    pub(super) fn add_subscriber(&self, validator: ValidatorId, subscriber: Subscriber) {
        let feed = &self.shared.get_link(validator).sessions.challenge_feed;
        let mut subscribers = feed.subscribers.lock();
        subscribers.push(subscriber.clone());
        feed.added.lock().push(subscriber);
        match subscribers.len() {
            1 => {
                self.shared.spawn_task(self.with_validator(validator).run_challenge_feed(validator))
            }
            _ => feed.changed.notify_one(),
        }
    }

    async fn run_challenge_feed(self, validator: ValidatorId) {
        let feed = &self.shared.get_link(validator).sessions.challenge_feed;
        let is_active = |entry: &Subscriber| find_driver(entry, validator).is_some();
        let mut groups = Vec::<StreamGroup>::new();
        loop {
            let mut unserved = {
                let mut subscribers = feed.subscribers.lock();
                normalize_subscribers(&mut subscribers, validator);
                let added = std::mem::take(&mut *feed.added.lock());
                if subscribers.is_empty() {
                    return;
                }
                added
            };
            let is_outdated = |group: &mut StreamGroup| {
                group.opened_at.elapsed() >= MIN_GROUP_LIFETIME
                    && !group.subscribers.iter().all(is_active)
            };
            unserved.extend(groups.extract_if(.., is_outdated).flat_map(|group| group.subscribers));
            normalize_subscribers(&mut unserved, validator);
            while let Some(group) =
                groups.pop_if(|group| group.subscribers.len() <= GROUP_SIZE_RATIO * unserved.len())
            {
                unserved.extend(group.subscribers);
                normalize_subscribers(&mut unserved, validator);
            }
            if !unserved.is_empty() {
                let chunks = unserved.chunks(MAX_PROVIDERS_PER_REQUEST);
                let _streams = chunks
                    .map(|chunk| self.clone().forward_challenges(validator, chunk.to_vec()))
                    .collect();
                groups.push(StreamGroup {
                    subscribers: unserved,
                    opened_at: Instant::now(),
                    _streams,
                });
            }
            sleep(REOPEN_INTERVAL).await;
            _ = timeout(IDLE_CHECK_INTERVAL, feed.changed.notified()).await;
        }
    }

    /// `subscribers` is sorted by provider.
    async fn forward_challenges(self, validator: ValidatorId, subscribers: Vec<Subscriber>) {
        let mut providers: Vec<_> = subscribers.iter().map(|entry| entry.0).collect();
        providers.dedup();
        let drivers = subscribers.iter().filter_map(|entry| find_driver(entry, validator));
        let cursors =
            drivers.map(|driver| driver.read_session(|session, _| session.get_stream_cursor()));
        let mut stream = self.stream_openings(&providers, cursors.min().unwrap_or(0));
        let (aborted, blamed) = (CancellationToken::new(), subscribers.clone());
        let cancel = aborted.clone();
        stream.on_abort = Some(Box::new(move || {
            // A probe would soon find the validator ready again, so each session has to remember it.
            for driver in blamed.iter().filter_map(|entry| entry.1.upgrade()) {
                driver
                    .update_session(|session, context| session.suspect_source(context, validator));
            }
            if blamed.iter().all(|entry| find_driver(entry, validator).is_none()) {
                cancel.cancel();
            }
        }));
        while let Some(result) = aborted.run_until_cancelled(stream.receive_event()).await {
            // Buffered events are ready at once, and each can build and sign a response.
            tokio::task::coop::consume_budget().await;
            let Ok(streamed) = result else { continue };
            let provider = streamed.opening.provider;
            if providers.binary_search(&provider).is_err() {
                let cause = format!("it streams provider {provider}, which was not requested");
                stream.abort_connection(&cause);
                continue;
            }
            let start = subscribers.partition_point(|entry| entry.0 < provider);
            let entries = subscribers[start..].iter().take_while(|entry| entry.0 == provider);
            let mut is_useless = false;
            for driver in entries.filter_map(|entry| find_driver(entry, validator)) {
                is_useless |= driver.update_session(|session, context| {
                    session.handle_streamed_opening(context, &streamed);
                    session.has_useless_stream()
                });
            }
            if is_useless && subscribers.iter().all(|entry| find_driver(entry, validator).is_none())
            {
                return stream.abort_connection(&"its stream has too many useless events");
            }
        }
    }
}
