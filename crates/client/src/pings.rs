//! Finds the nearby validators, without ever being connected to many.
//!
//! Each *wave* pings one sample of the validators that have no ping yet, and the pause between waves
//! doubles. So a client begins with the nearest of a few, and knows the whole committee later. Waves follow
//! sooner for a client that has found no nearby validator, or that sends enough to need several.
//! Such a client also pings the other validators again, because a busy start can have delayed every ping.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::ValidatorId;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::ClientError;
use crate::client::Shared;
use crate::policy::{Backoff, NetworkView, add_jitter};

/// The pause before each ping. The first opens the connection, and a busy start can delay the second.
const PING_DELAYS_MS: [u64; 4] = [0, 0, 1000, 1500];
/// The longest pause between two waves, in poll intervals.
const MAX_WAVE_POLLS: u32 = 32;
/// This many waves follow each other quickly while the lowest ping can be bettered. They all miss a region
/// with a fifth of the validators with a probability below 1%.
const SEARCH_WAVE_COUNT: usize = 6;
/// Each so many bytes of evidence request a wave.
const BYTES_PER_WAVE: usize = 64 << 10;
/// The shortest pause before a wave that evidence has requested.
const MIN_WAVE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct PingQueue {
    validators: Mutex<VecDeque<ValidatorId>>,
    wave_request: Notify,
    /// The evidence since the last wave that it has requested.
    sent_bytes: AtomicUsize,
}

impl PingQueue {
    pub fn new(order: Vec<ValidatorId>) -> Self {
        Self {
            validators: VecDeque::from(order).into(),
            wave_request: Notify::new(),
            sent_bytes: 0.into(),
        }
    }

    pub fn record_sent_bytes(&self, byte_count: usize) {
        let previous = self.sent_bytes.fetch_add(byte_count, Relaxed);
        if previous < BYTES_PER_WAVE && previous + byte_count >= BYTES_PER_WAVE {
            self.request_wave();
        }
    }

    pub fn add_validator(&self, validator: ValidatorId) {
        let mut validators = self.validators.lock();
        if !validators.contains(&validator) {
            validators.push_back(validator);
        }
    }

    /// Starts the next wave now.
    pub fn request_wave(&self) {
        self.wave_request.notify_waiters();
    }

    fn take_validators(&self, view: &NetworkView) -> Vec<ValidatorId> {
        let mut validators = self.validators.lock();
        validators.retain(|&validator| view.committee().contains(validator));
        std::iter::from_fn(|| validators.pop_front()).take(view.get_sample_size()).collect()
    }
}

impl Shared {
    pub fn start_pings(self: &Arc<Self>) {
        self.pings_started.call_once(|| {
            self.spawn_task(self.clone().watch_rounds());
            self.spawn_task(self.clone().run_time_queries());
            self.spawn_task(self.clone().run_waves());
        });
    }

    async fn run_waves(self: Arc<Self>) {
        let poll_interval = self.timing.poll_interval;
        let mut backoff = Backoff::new(poll_interval / 2, poll_interval * MAX_WAVE_POLLS);
        let mut repeat_backoff = Backoff::new(poll_interval / 8, poll_interval * MAX_WAVE_POLLS);
        let mut repeat_at = Duration::ZERO;
        for wave_count in 1.. {
            while self.connection_settings.dial_budget.is_awaiting_first_connection() {
                sleep(poll_interval / 16).await;
            }
            let request = self.ping_queue.wave_request.notified();
            for validator in self.ping_queue.take_validators(&self.view.load()) {
                self.spawn_task(self.clone().ping_validator(validator));
            }
            let pause = async {
                sleep(add_jitter(poll_interval / 8)).await;
                if wave_count >= SEARCH_WAVE_COUNT || self.view.load().has_nearest_validator() {
                    sleep(backoff.take_delay()).await;
                }
            };
            tokio::select! {
                () = request => {}
                () = pause => {}
            }
            if self.ping_queue.sent_bytes.load(Relaxed) >= BYTES_PER_WAVE {
                sleep(MIN_WAVE_INTERVAL).await;
                self.ping_queue.sent_bytes.store(0, Relaxed);
                if self.get_time() >= repeat_at {
                    repeat_at = self.get_time() + repeat_backoff.take_delay();
                    self.view
                        .load()
                        .iter_distant()
                        .for_each(|it| self.ping_queue.add_validator(it));
                }
            }
        }
    }

    async fn ping_validator(self: Arc<Self>, validator: ValidatorId) {
        let endpoint = self.get_link(validator).endpoint.for_background();
        for delay_ms in PING_DELAYS_MS {
            sleep(Duration::from_millis(delay_ms)).await;
            let sent_at = self.get_time();
            match endpoint.fetch_load_table().await {
                Err(ClientError::Transport { .. } | ClientError::InvalidResponse { .. }) => {
                    return self.ping_queue.add_validator(validator);
                }
                _ => self.record_ping(validator, sent_at),
            }
        }
    }

    /// Runs a small `request` to `validator`, and records its latency unless it has to dial.
    pub async fn measure_request<T>(
        &self,
        validator: ValidatorId,
        request: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let is_connected = self.get_link(validator).endpoint.pool.has_connection();
        let sent_at = self.get_time();
        let answer = request.await?;
        if is_connected {
            let now = self.get_time();
            self.view.load().record_query_latency(now, validator, now - sent_at);
        }
        Ok(answer)
    }

    pub fn record_ping(&self, validator: ValidatorId, sent_at: Duration) {
        let round_trip_time = self.get_time() - sent_at;
        self.update_view(|view| view.record_ping(validator, round_trip_time));
    }
}

#[tokio::test(start_paused = true)]
async fn evidence_makes_the_client_ping_distant_validators_again() {
    use proofledger_types::{Chain, Parameters, Registry, Stake, testnet::TestnetSeed};

    let mut genesis =
        TestnetSeed(0).build_genesis(Parameters::default(), &[Stake(1); 4], &Registry::default());
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let api_url = format!("http://{}", listener.local_addr().unwrap());
    genesis.validators.iter_mut().for_each(|entry| entry.api_url = api_url.clone());
    let shared =
        crate::Client::new(Chain::new(genesis).unwrap().into(), Default::default()).unwrap();
    let shared = &shared.shared;
    for (validator, ping_ms) in
        shared.ping_queue.take_validators(&shared.view.load()).into_iter().zip([1, 9, 10, 300])
    {
        shared.update_view(|view| view.record_ping(validator, Duration::from_millis(ping_ms)));
    }
    shared.spawn_task(shared.clone().run_waves());
    sleep(Duration::from_secs(600)).await;
    assert_eq!(shared.ping_queue.validators.lock().len(), 0);
    shared.ping_queue.record_sent_bytes(BYTES_PER_WAVE);
    // The listener answers nothing, so each validator that is pinged returns to the queue.
    let mut pinged = std::collections::BTreeSet::new();
    for _ in 0..600 {
        sleep(Duration::from_millis(100)).await;
        pinged.extend(
            shared.ping_queue.validators.lock().iter().map(|&it| shared.view.load().get_ping(it)),
        );
    }
    assert_eq!(pinged, [10, 300].map(|ping_ms| Some(Duration::from_millis(ping_ms))).into());
}
