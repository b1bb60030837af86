//! Merges the heartbeats of a client's sessions into one request per validator.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use proofledger_types::api::{
    Account, HEARTBEAT_PATH, HeartbeatRequest, HeartbeatResponse, MAX_CREDENTIALS_PER_REQUEST,
    MAX_HEARTBEAT_PROVIDERS,
};
use proofledger_types::{ProviderId, ValidatorId, encode};
use tokio::time::{sleep, timeout};

use super::Driver;
use crate::client::Shared;
use crate::policy::HeartbeatSchedule;

/// The most time that a stopping session spends on its last heartbeat.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    /// By address. A session that has left the sample stays until the next round.
    drivers: BTreeMap<usize, Weak<Driver>>,
    is_running: bool,
    schedule: HeartbeatSchedule,
}

#[derive(Default)]
pub(crate) struct Heartbeats {
    state: Mutex<State>,
}

impl Driver {
    /// Sends heartbeats for as long as the session's status requires them.
    pub(super) fn start_heartbeats(self: &Arc<Self>) {
        let shared = &self.client.shared;
        if let Some(key) = &self.config.next_key {
            shared.credentials.add_next_key(Account::Provider(self.config.provider), key);
        }
        let mut state = shared.heartbeats.state.lock();
        state.drivers.insert(Arc::as_ptr(self).addr(), Arc::downgrade(self));
        if !std::mem::replace(&mut state.is_running, true) {
            shared.spawn_task(shared.clone().run_heartbeats());
        }
    }

    /// Tells the validators that the following silence is no outage.
    pub(super) async fn stop_heartbeats(&self) {
        self.is_closed.store(true, Relaxed);
        if self.read_session(|session, _| session.is_heartbeat_required()) {
            let shared = &self.client.shared;
            let request =
                HeartbeatRequest { providers: vec![self.config.provider], is_stopping: true };
            let validators = shared.chain.latest_epoch().roster().iter_validators();
            let requests = validators.map(|validator| shared.send_heartbeat(validator, &request));
            _ = timeout(STOP_TIMEOUT, join_all(requests)).await;
        }
    }
}

impl Shared {
    async fn run_heartbeats(self: Arc<Self>) {
        while let Some(due_at) = self.start_heartbeat_round() {
            sleep(due_at.saturating_sub(self.get_time())).await;
        }
    }

    /// Returns the time of the next round, or `None` if no session is in a sample.
    fn start_heartbeat_round(self: &Arc<Self>) -> Option<Duration> {
        let (State { drivers, is_running, schedule }, mut providers) =
            (&mut *self.heartbeats.state.lock(), Vec::new());
        drivers.retain(|_, driver| {
            let Some(driver) = driver.upgrade().filter(|it| !it.is_closed.load(Relaxed)) else {
                return false;
            };
            driver.read_session(|session, context| {
                providers
                    .extend(session.needs_heartbeat(context).then_some(driver.config.provider));
                session.is_heartbeat_required()
            })
        });
        providers.sort_unstable();
        providers.dedup();
        providers.truncate(MAX_HEARTBEAT_PROVIDERS);
        let validators =
            self.with_context(|context| schedule.start_round(context, providers.len()));
        let request = Arc::new(HeartbeatRequest { providers, is_stopping: false });
        for validator in validators {
            let (shared, request) = (self.clone(), request.clone());
            self.spawn_task(async move {
                shared.send_heartbeat(validator, &request).await;
                shared.heartbeats.state.lock().schedule.handle_answer(validator);
            });
        }
        *is_running = !drivers.is_empty();
        is_running.then(|| schedule.due_at())
    }

    /// Repeats `request` with the credentials that `validator` says it lacks, and then with their other
    /// keys, because a validator revokes a rotated key before the session's status shows that.
    async fn send_heartbeat(&self, validator: ValidatorId, request: &HeartbeatRequest) {
        let _guard = self.get_link(validator).heartbeat_lock.lock().await;
        let (endpoint, provider_count) =
            (&self.get_link(validator).endpoint, request.providers.len());
        let max_bytes = 1024 + provider_count * size_of::<ProviderId>();
        let mut shown = Vec::new();
        for _ in 0..=2 * provider_count.div_ceil(MAX_CREDENTIALS_PER_REQUEST - 1) {
            let answer = endpoint.post_binary(HEARTBEAT_PATH, encode(request).into(), max_bytes);
            let mut providers = match self.measure_request(validator, answer).await {
                Ok(HeartbeatResponse { unauthenticated_providers }) => unauthenticated_providers,
                Err(error) => return tracing::debug!(%error, "a heartbeat has failed"),
            };
            providers.retain(|provider| request.providers.binary_search(provider).is_ok());
            if providers.is_empty() {
                return;
            }
            shown = self.credentials.request_credentials(validator, &providers, &shown);
        }
    }
}
