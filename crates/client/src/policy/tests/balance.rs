//! The bytes that 100 validators in five regions get from 40,000 providers of Zipf size.
//!
//! Each validator is a queue with the rate of its uplink, divided by its 99 peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::LoadTable;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use super::chain_model::{build_batch, build_receipt_answer};
use crate::policy::sender::{Deadline, Sender};
use crate::policy::*;

const VALIDATOR_COUNT: usize = 100;
const PROVIDER_COUNT: usize = 40_000;
/// These providers send enough to have pinged every validator within a minute.
const LARGE_COUNT: usize = 50;
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 13, 91, 123, 233],
    [13, 0, 75, 113, 243],
    [91, 75, 0, 31, 164],
    [123, 113, 31, 0, 143],
    [233, 243, 164, 143, 0],
];
const BYTES_PER_SECOND: f64 = 115e6 / 99.0;
const PROMISE_DELAY: Duration = Duration::from_millis(250);
const WARM_UP: Duration = Duration::from_secs(2);
const DURATION: Duration = Duration::from_secs(8);

/// The size and the rate per second of proofs, and of responses.
type Load = [(usize, f64); 2];
const THREE_PEAKS: Load = [(3723, 20_100.0), (583, 15_000.0)];

enum Event {
    Arrival(Attempt),
    Answer(Attempt),
    Table(ValidatorId),
    Timeout,
}

struct Provider {
    sender: Sender,
    timeout_at: Duration,
    /// By batch identifier, less 1.
    ready_times: Vec<Option<Duration>>,
}

struct Model {
    now: Duration,
    views: Vec<NetworkView>,
    providers: Vec<Provider>,
    /// By time and `event_count`, each with the index of its provider.
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    event_count: u64,
    busy_until: [Duration; VALIDATOR_COUNT],
    byte_counts: [usize; VALIDATOR_COUNT],
    latencies: Vec<Duration>,
}

fn get_round_trip(client: usize, validator: ValidatorId) -> Duration {
    Duration::from_millis(2 + ROUND_TRIPS_MS[client % 5][validator.to_usize() % 5])
}

/// Returns the views of `count` clients. A small one has pinged 16 validators.
fn build_views(count: usize, rng: &mut ChaCha8Rng) -> Vec<NetworkView> {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let get_stake = |rank| Stake((1e6 / (rank as f64).powf(0.7)) as u64);
    let stakes = Vec::from_iter((1..=VALIDATOR_COUNT).map(get_stake));
    let genesis = TestnetSeed(0).build_genesis(parameters, &stakes, &Registry::default());
    let chain = Arc::new(Chain::new(genesis).unwrap());
    let build_view = |client| {
        let mut view = NetworkView::new(chain.clone(), rng);
        let ping_count = if client < LARGE_COUNT { VALIDATOR_COUNT } else { 16 };
        for validator in view.list_ping_order().into_iter().take(ping_count) {
            let jitter = Duration::from_micros(rng.random_range(0..4000));
            view.record_ping(validator, get_round_trip(client, validator) + jitter);
        }
        view
    };
    (0..count).map(build_view).collect()
}

fn build_sized_batch(obligation: Obligation, byte_count: usize) -> Arc<Batch> {
    let (slot, content) = (SlotId(0), TestnetSeed(0).derive_slot_content(SlotId(0)));
    let statement = Statement::new(obligation, Digest::default(), content, ProofScheme::Token);
    let batch = Arc::into_inner(build_batch(Job { slot, statement, version: 0 })).unwrap();
    Batch { byte_count, ..batch }.into()
}

impl Model {
    fn schedule_event(&mut self, time: Duration, provider: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (provider, event));
    }

    fn get_queue_delay(&self, validator: usize) -> QueueDelay {
        QueueDelay::from_duration(self.busy_until[validator].saturating_sub(self.now))
    }

    fn update_provider(&mut self, index: usize, update: impl FnOnce(&mut Provider, Context)) {
        // Beyond the large providers, several share the view of one in their region.
        let first_shared = if self.views.len() > LARGE_COUNT { LARGE_COUNT.min(index) } else { 0 };
        let view_index = first_shared + (index - first_shared) % (self.views.len() - first_shared);
        let context = Context { now: self.now, view: &self.views[view_index] };
        let provider = &mut self.providers[index];
        update(provider, context);
        let timeout_at = provider.sender.send_queued(context);
        let actions = std::mem::take(&mut provider.sender.actions);
        if timeout_at < provider.timeout_at {
            provider.timeout_at = timeout_at;
            self.schedule_event(timeout_at, index, Event::Timeout);
        }
        for action in actions {
            let (delay, event) = match action {
                Action::Send(it) => (get_round_trip(index, it.validator) / 2, Event::Arrival(it)),
                Action::QueryLoad(source) => (get_round_trip(index, source), Event::Table(source)),
                _ => continue,
            };
            self.schedule_event(self.now + delay, index, event);
        }
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        match event {
            Event::Arrival(attempt) => {
                let (validator, byte_count) = (attempt.validator, attempt.batch.byte_count);
                let busy_until = &mut self.busy_until[validator.to_usize()];
                *busy_until = self.now.max(*busy_until)
                    + Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND);
                let time = *busy_until + PROMISE_DELAY + get_round_trip(index, validator) / 2;
                if self.now >= START_TIME + WARM_UP {
                    self.byte_counts[validator.to_usize()] += byte_count;
                }
                self.schedule_event(time, index, Event::Answer(attempt));
            }
            Event::Answer(attempt) => {
                let queue_delay = self.get_queue_delay(attempt.validator.to_usize());
                let answer = build_receipt_answer(&attempt.batch, Some(Default::default()));
                let mut ready_at = None;
                self.update_provider(index, |provider, context| {
                    provider.sender.record_answer(
                        context,
                        &attempt,
                        &Answer { queue_delay, ..answer },
                    );
                    ready_at = provider.ready_times[attempt.id as usize - 1].take();
                    ready_at.inspect(|_| provider.sender.release_item(attempt.id));
                });
                let ready_at = ready_at.filter(|&time| time >= START_TIME + WARM_UP);
                self.latencies.extend(ready_at.map(|time| self.now - time));
            }
            Event::Table(source) => {
                let delays = (0..VALIDATOR_COUNT).map(|other| Some(self.get_queue_delay(other)));
                let delay = self.get_queue_delay(source.to_usize()).to_duration() + PROMISE_DELAY;
                let receipt_delay = QueueDelay::from_duration(delay);
                let table = LoadTable {
                    queue_delays: delays.collect(),
                    receipt_delay,
                    ..Default::default()
                };
                self.update_provider(index, |provider, context| {
                    provider.sender.handle_load_table(context, source, table.into());
                });
            }
            Event::Timeout if self.providers[index].timeout_at == self.now => {
                self.update_provider(index, |provider, context| {
                    provider.timeout_at = Duration::MAX;
                    provider.sender.handle_timeout(context);
                });
            }
            Event::Timeout => {}
        }
    }
}

/// Returns the bytes of the busiest validator as a multiple of the mean, and the receipt p99.
fn run_load(load: Load, client_count: usize) -> (f64, Duration) {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let create_provider = |salt| Provider {
        sender: Sender::new(Route::new(None, salt)),
        timeout_at: Duration::MAX,
        ready_times: Vec::new(),
    };
    let mut model = Model {
        now: START_TIME,
        views: build_views(client_count, &mut rng),
        providers: (0..PROVIDER_COUNT as u32).map(create_provider).collect(),
        events: BTreeMap::new(),
        event_count: 0,
        busy_until: [Duration::ZERO; _],
        byte_counts: [0; _],
        latencies: Vec::new(),
    };
    let sizes =
        WeightedIndex::new((1..=PROVIDER_COUNT).map(|rank| (rank as f64).powf(-0.9))).unwrap();
    let [(proof_bytes, proof_rate), (response_bytes, response_rate)] = load;
    let proof = build_sized_batch(Obligation::Proof { slot: SlotId(0), period: 0 }, proof_bytes);
    let response =
        build_sized_batch(Obligation::Response { challenge: ChallengeId(0) }, response_bytes);
    let deadline = Deadline { certifiable_until: Duration::MAX, ..Deadline::NONE };
    let (rate, mut ready_at) = (proof_rate + response_rate, START_TIME);
    while ready_at < START_TIME + DURATION {
        while let Some(entry) = model.events.first_entry().filter(|next| next.key().0 <= ready_at) {
            let ((time, _), (index, event)) = entry.remove_entry();
            model.now = model.now.max(time);
            model.handle_event(index, event);
        }
        let batch = if rng.random_bool(proof_rate / rate) { &proof } else { &response };
        model.now = ready_at;
        model.update_provider(rng.sample(&sizes), |provider, context| {
            provider.sender.add_batch(context, batch.clone(), 1, deadline);
            provider.ready_times.push(Some(ready_at));
        });
        ready_at += Duration::from_secs_f64(1.0 / rate);
    }
    let mean_bytes = model.byte_counts.iter().sum::<usize>() as f64 / VALIDATOR_COUNT as f64;
    let [min_factor, max_factor] = [model.byte_counts.iter().min(), model.byte_counts.iter().max()]
        .map(|byte_count| *byte_count.unwrap() as f64 / mean_bytes);
    let p99 = super::compute_percentile(&mut model.latencies, 99);
    let upload = mean_bytes * 99e-6 / (DURATION - WARM_UP).as_secs_f64();
    println!(
        "{client_count} clients: {upload:.0} MB/s times {min_factor:.2} to {max_factor:.2}, p99 {p99:?}"
    );
    (max_factor, p99)
}

/// At 1.38 times the mean, an uplink is full.
fn assert_balance(client_count: usize) {
    let (max_factor, p99) = run_load(THREE_PEAKS, client_count);
    assert!(max_factor <= 1.35 && p99 <= PROMISE_DELAY * 13 / 10, "{max_factor}, {p99:?}");
}

#[test]
fn shared_clients_fill_no_uplink_at_three_times_the_peak() {
    assert_balance(15);
}

#[test]
fn separate_daemons_fill_no_uplink_at_three_times_the_peak() {
    assert_balance(1000);
}
