//! Decides whether the API is saturated: whether its answers fail to reach the providers in time.
//!
//! No mempool shows a full uplink, or requests that the API refuses. A single client cannot show
//! them either, because it can delay its own acknowledgements or sit behind a slow link. So only
//! providers count. Either probes of the other validators confirm what they show, or the late ones are
//! numerous, owe a large part of all slots, and are not contradicted by the other providers.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_types::api::Account;
use proofledger_types::{MAX_POSTPONED_WINDOWS, ProtocolConfig, ProviderId, Round};

use super::Resource;
use super::client::{Client, ClientId};

/// A client is active for this long after a sample. An idle event stream gives one every 4 s.
const ACTIVE_DURATION: Duration = Duration::from_secs(5);
/// A client's slots count for this long after a late sample. Its retries are further apart than
/// [`ACTIVE_DURATION`].
const LATE_SLOTS_DURATION: Duration = Duration::from_secs(60);
/// A timely sample this soon after a failure is that of the failed or the reporting request.
const FAILURE_DURATION: Duration = Duration::from_secs(1);
/// One client's slow link looks the same as a full uplink.
const MIN_LATE_CLIENTS: usize = 2;
/// A saturation without any samples can last this long even if the round jumps, as in a catch-up.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(600);

/// What became of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Timely,
    Late,
    /// The client reports a timeout.
    Failed,
    /// A total limit has refused or displaced the request.
    Refused,
}

struct ClientRecord {
    /// The accounts are read from it, because they can move between gateways.
    client: Arc<Client>,
    /// The last sample that counts.
    sample: (Delivery, Instant),
    /// The last one that was not timely.
    late_at: Option<Instant>,
}

impl ClientRecord {
    fn was_late_within(&self, duration: Duration, now: Instant) -> bool {
        self.late_at.is_some_and(|late_at| now < late_at + duration)
    }

    /// An idle connection has only the sample of its last keep-alive ping. A provider that lacks its
    /// answers asks every validator, so it does not stay idle.
    fn is_healthy(&self, now: Instant) -> bool {
        self.sample.0 == Delivery::Timely
            && !self.was_late_within(ACTIVE_DURATION, now)
            && self.client.get_usage(Resource::Connections) > 0
    }
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now < time + ACTIVE_DURATION)
}

#[derive(Clone, Copy)]
struct Timestamp {
    time: Instant,
    round: Round,
}

/// Limits a saturation during which no provider gets an answer. An uplink that delivers nothing ends
/// all connections, and with them the samples. But so does the end of all providers.
#[derive(Clone, Copy, Default)]
struct SilenceTimeout {
    current_round: Round,
    round_count: u64,
}

impl SilenceTimeout {
    fn create_timestamp(self, time: Instant) -> Timestamp {
        Timestamp { time, round: self.current_round }
    }

    fn has_expired(self, start: Timestamp, now: Instant) -> bool {
        now >= start.time + MIN_SILENCE_TIMEOUT
            && self.current_round.saturating_sub(start.round) >= self.round_count
    }
}

#[derive(Default)]
struct State {
    records: HashMap<ClientId, ClientRecord>,
    /// When any client last acknowledged an answer in time.
    timely_at: Option<Instant>,
    /// When the samples last showed a saturation that has not ended.
    saturated_at: Option<Timestamp>,
    /// The same for samples that show it only together with late probes.
    suspected_at: Option<Timestamp>,
    /// When the probes of the other validators were last late.
    late_probes_at: Option<Instant>,
    /// The first late probes since the last timely ones.
    late_probes_since: Option<Timestamp>,
    /// The providers that had a record at `late_probes_since`, until their samples have refuted the probes.
    awaited_providers: Option<Vec<ProviderId>>,
    /// When the probes were last timely. Behind a firewall that drops them, they never are.
    timely_probes_at: Option<Instant>,
    /// When a total limit last refused a provider.
    refused_at: Option<Instant>,
    silence_timeout: SilenceTimeout,
}

#[derive(Default)]
pub struct DeliveryMeter(Mutex<State>);

impl DeliveryMeter {
    /// Ignores all clients but providers.
    pub fn record_sample(&self, client: &Arc<Client>, delivery: Delivery, now: Instant) {
        if !client.id.is_provider() {
            return;
        }
        let (state, sample) = (&mut *self.0.lock(), (delivery, now));
        let create = || ClientRecord { client: client.clone(), sample, late_at: None };
        let record = state.records.entry(client.id).or_insert_with(create);
        if delivery == Delivery::Refused {
            state.refused_at = Some(now);
        }
        if delivery != Delivery::Timely {
            (record.sample, record.late_at) = (sample, Some(now));
            return;
        }
        state.timely_at = Some(now);
        let has_failed = matches!(record.sample.0, Delivery::Failed | Delivery::Refused);
        if !has_failed || now >= record.sample.1 + FAILURE_DURATION {
            record.sample = sample;
        }
    }

    /// Records that most other validators have not answered a probe in time.
    pub fn record_late_probes(&self, now: Instant) {
        let providers = self.list_providers(|_| true);
        let state = &mut *self.0.lock();
        state.late_probes_at = Some(now);
        if state.late_probes_since.is_none() {
            state.late_probes_since = Some(state.silence_timeout.create_timestamp(now));
            state.awaited_providers = Some(providers);
        }
    }

    pub fn record_timely_probes(&self, now: Instant) {
        let state = &mut *self.0.lock();
        (state.late_probes_since, state.timely_probes_at) = (None, Some(now));
    }

    /// Records the validator's round. A saturation without samples lasts while the ledger can postpone
    /// the first deadline that an outage endangers: if all proofs have counted, that of the next period.
    pub fn record_round(&self, config: &ProtocolConfig, current_round: Round) {
        let parameters = &config.parameters;
        let period_rounds = parameters.period_rounds.saturating_add(config.postponement_rounds);
        let round_count = (parameters.response_window_rounds)
            .saturating_mul(MAX_POSTPONED_WINDOWS + 1)
            .saturating_add(period_rounds.saturating_mul(2));
        self.0.lock().silence_timeout = SilenceTimeout { current_round, round_count };
    }

    /// Returns whether the result of probes would decide the saturation.
    pub fn needs_probes(&self) -> bool {
        let state = self.0.lock();
        state.suspected_at.is_some() && state.saturated_at.is_none()
    }

    /// Returns whether to probe whatever the samples show. An outage gives none to a validator that has
    /// restarted. If it also stops the requests, an idle connection has none until its next ping.
    pub fn are_probes_due(&self, is_peer_saturated: bool, now: Instant) -> bool {
        let state = self.0.lock();
        state.timely_probes_at.is_none()
            || state.late_probes_since.is_some()
            || is_peer_saturated && !is_recent(state.timely_probes_at, now)
    }

    /// Returns whether any provider has got an answer in time since the start.
    pub fn has_timely_sample(&self) -> bool {
        self.0.lock().timely_at.is_some()
    }

    /// Returns the numbers of active clients whose last sample was late and timely.
    fn count_active_clients(&self, now: Instant) -> (usize, usize) {
        let records = &mut self.0.lock().records;
        records.retain(|_, record| {
            now < record.sample.1 + LATE_SLOTS_DURATION || record.is_healthy(now)
        });
        let samples = records.values().map(|record| record.sample);
        let active = samples.filter(|&(_, time)| now < time + ACTIVE_DURATION);
        let timely_count = active.clone().filter(|sample| sample.0 == Delivery::Timely).count();
        (active.count() - timely_count, timely_count)
    }

    fn list_providers(&self, predicate: impl Fn(&ClientRecord) -> bool) -> Vec<ProviderId> {
        let mut providers = Vec::new();
        for record in self.0.lock().records.values().filter(|record| predicate(record)) {
            providers.extend(record.client.accounts.lock().iter().filter_map(
                |account| match account {
                    Account::Provider(provider) => Some(provider),
                    Account::Customer(_) => None,
                },
            ));
        }
        providers
    }

    /// Returns whether the late probes count without late samples. They do until the providers with a timely
    /// sample since their start owe 2/3 as many slots as the awaited ones. Absent providers are no evidence.
    fn are_late_probes_unrefuted(
        &self,
        count_slots: impl Fn(ProviderId) -> u32,
        now: Instant,
    ) -> bool {
        let State { timely_at, late_probes_since, timely_probes_at, silence_timeout, .. } =
            *self.0.lock();
        let start = late_probes_since.filter(|&start| !silence_timeout.has_expired(start, now));
        let Some(Timestamp { time: started_at, .. }) = start else { return false };
        if timely_probes_at.is_none() {
            // A firewall may drop all probes, so one timely sample refutes them.
            return timely_at.is_none();
        }
        let Some(awaited) = self.0.lock().awaited_providers.clone() else { return false };
        let served =
            self.list_providers(|record| record.is_healthy(now) && record.sample.1 >= started_at);
        let [awaited_slots, served_slots] = [&awaited, &served]
            .map(|providers| providers.iter().map(|&id| u64::from(count_slots(id))).sum::<u64>());
        let is_refuted = !served.is_empty() && 3 * served_slots >= 2 * awaited_slots;
        if is_refuted {
            self.0.lock().awaited_providers = None;
        }
        !is_refuted
    }

    /// Returns whether the API is saturated. All providers together owe `total_slot_count` slots now,
    /// and `count_slots` gives those of one.
    pub fn update_saturation(
        &self,
        total_slot_count: u32,
        count_slots: impl Fn(ProviderId) -> u32,
        now: Instant,
    ) -> bool {
        let sum_slots = |predicate: &dyn Fn(&ClientRecord) -> bool| -> u64 {
            self.list_providers(predicate).into_iter().map(&count_slots).map(u64::from).sum()
        };
        let (late_count, timely_count) = self.count_active_clients(now);
        let has_refused = is_recent(self.0.lock().refused_at, now);
        let late_slots = sum_slots(&|record| record.was_late_within(LATE_SLOTS_DURATION, now));
        let has_late_third = 3 * late_slots > u64::from(total_slot_count);
        let is_shown = has_late_third
            && late_count >= MIN_LATE_CLIENTS.max(timely_count + 1)
            && (has_refused || late_slots > 2 * sum_slots(&|record| record.is_healthy(now)));
        let is_unrefuted = self.are_late_probes_unrefuted(&count_slots, now);
        let State {
            timely_at, saturated_at, suspected_at, late_probes_at, silence_timeout, ..
        } = &mut *self.0.lock();
        // A link that loses most packets still delivers some of the few answers to a large provider.
        let is_suspected = has_late_third || late_count >= timely_count.max(1);
        for (shown_at, is_shown) in
            [(&mut *saturated_at, is_shown), (&mut *suspected_at, is_suspected)]
        {
            if is_shown {
                *shown_at = Some(silence_timeout.create_timestamp(now));
            }
            shown_at.take_if(|&mut start| {
                match timely_at.is_none_or(|timely_at| timely_at + ACTIVE_DURATION < start.time) {
                    true => silence_timeout.has_expired(start, now),
                    false => now >= start.time + ACTIVE_DURATION,
                }
            });
        }
        saturated_at.is_some()
            || (suspected_at.is_some() || is_unrefuted) && is_recent(*late_probes_at, now)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::atomic::Ordering::Relaxed;

    use itertools::Itertools;
    use proofledger_expected_failure::expect_failure;
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Chain, CustomerId, Parameters, Registry, Stake};

    use super::Delivery::{Failed, Late, Refused, Timely};
    use super::*;

    const SLOT_COUNT: u32 = 900;

    fn create_client(id: ClientId, provider: usize) -> Arc<Client> {
        let client = Client::new(id);
        client.accounts.lock().insert(Account::Provider(ProviderId(provider as u32)));
        client.usage[Resource::Connections as usize].store(1, Relaxed);
        client.into()
    }

    fn create_provider(index: usize) -> Arc<Client> {
        create_client(ClientId::Account(Account::Provider(ProviderId(index as u32))), index)
    }

    /// The clients' weights are 0, because they are those of the last credential.
    #[test]
    fn late_providers_must_be_a_majority_that_owes_a_third_of_the_slots_now() {
        for (late_slot_counts, timely_count, expected) in [
            (&[150, 151][..], 1, true),
            (&[150, 150], 0, false),
            (&[150, 151], 2, false),
            (&[1; 300], 0, false),
        ] {
            let slot_counts = [late_slot_counts, &vec![1; timely_count]].concat();
            let actual = is_saturated(&slot_counts, late_slot_counts.len());
            assert_eq!(actual, expected, "{late_slot_counts:?} and {timely_count} timely");
        }
    }

    /// Provider `i` owes `slot_counts[i]` slots. The first `late_count` are late.
    fn is_saturated(slot_counts: &[u32], late_count: usize) -> bool {
        let (meter, now) = (DeliveryMeter::default(), Instant::now());
        for index in 0..slot_counts.len() {
            let delivery = if index < late_count { Late } else { Timely };
            meter.record_sample(&create_provider(index), delivery, now);
        }
        meter.update_saturation(SLOT_COUNT, |provider| slot_counts[provider.to_usize()], now)
    }

    #[test]
    fn one_large_provider_cannot_claim_saturation() {
        assert!(!is_saturated(&[800], 1));
    }

    /// The gateway of the second case has shown the credentials of only a few of its providers.
    #[test]
    fn late_probes_confirm_the_full_uplink_of_a_sole_provider_until_they_end() {
        for slot_count in [SLOT_COUNT, 1] {
            let (meter, start) = (DeliveryMeter::default(), Instant::now());
            let get_time = |seconds| start + Duration::from_secs(seconds);
            let update =
                |seconds| meter.update_saturation(SLOT_COUNT, |_| slot_count, get_time(seconds));
            meter.record_sample(&create_provider(0), Timely, start);
            meter.record_late_probes(start);
            assert!(!update(0) && !meter.needs_probes());
            meter.record_sample(&create_provider(0), Late, get_time(10));
            assert!(!update(10) && meter.needs_probes());
            for seconds in [12, 100] {
                meter.record_late_probes(get_time(seconds));
                assert!(update(seconds + 4) && !update(seconds + 5));
            }
            meter.record_sample(&create_provider(0), Timely, get_time(110));
            assert!(!update(110) && !meter.needs_probes());
        }
    }

    #[test]
    fn one_timely_answer_to_a_sole_provider_does_not_refute_late_probes() {
        let (meter, provider, start) =
            (DeliveryMeter::default(), create_provider(0), Instant::now());
        meter.record_sample(&provider, Late, start);
        for (seconds, expected) in [(1, true), (59, true), (70, false)] {
            let now = start + Duration::from_secs(seconds);
            meter.record_sample(&provider, Timely, now);
            meter.record_late_probes(now);
            assert_eq!(meter.update_saturation(SLOT_COUNT, |_| SLOT_COUNT, now), expected);
        }
    }

    /// Two providers delay their own acknowledgements. The third shows that the uplink works.
    #[test]
    fn providers_cannot_claim_saturation_beside_healthy_ones_with_half_as_many_slots() {
        assert!(!is_saturated(&[160, 160, 580], 2));
        assert!(!is_saturated(&[300, 300, 300], 2));
        assert!(is_saturated(&[300, 301, 299], 2));
    }

    /// Validators cannot tell that from a failure of the only path to these providers.
    #[test]
    fn known_issue_providers_with_two_thirds_of_the_slots_can_claim_saturation() {
        expect_failure("the claim moves deadlines", || {
            assert!(!is_saturated(&[310, 310, 280], 2), "the claim moves deadlines");
        });
    }

    /// Two providers have lost power, so their keep-alive pings stay unacknowledged. Two others are idle.
    #[test]
    fn idle_providers_refute_an_outage_of_others_unless_the_validator_has_evidence_of_its_own() {
        for (delivery, are_probes_late, connection_count, expected) in [
            (Late, false, 1, false),
            (Failed, false, 1, false),
            (Late, false, 0, true),
            (Late, true, 1, true),
            (Refused, false, 1, true),
        ] {
            let (meter, start) = (DeliveryMeter::default(), Instant::now());
            let now = start + 2 * LATE_SLOTS_DURATION;
            for index in 0..2 {
                let idle = create_provider(index);
                idle.usage[Resource::Connections as usize].store(connection_count, Relaxed);
                meter.record_sample(&idle, Timely, start);
                meter.record_sample(&create_provider(2 + index), delivery, now);
            }
            if are_probes_late {
                meter.record_late_probes(now);
            }
            let actual = meter.update_saturation(SLOT_COUNT, |_| SLOT_COUNT / 4, now);
            assert_eq!(actual, expected, "{delivery:?}, {are_probes_late}, {connection_count}");
        }
    }

    #[test]
    fn addresses_and_customers_do_not_count() {
        let (meter, now) = (DeliveryMeter::default(), Instant::now());
        for index in 0..100 {
            let address = ClientId::Address(Ipv4Addr::from_bits(index).into());
            for id in [address, ClientId::Account(Account::Customer(CustomerId(index)))] {
                meter.record_sample(&create_client(id, 0), Late, now);
            }
        }
        assert!(!meter.update_saturation(SLOT_COUNT, |_| SLOT_COUNT, now));
    }

    #[test]
    fn saturation_lasts_until_an_answer_arrives_or_the_silence_exceeds_its_limit() {
        let (providers, start) = ([0, 1].map(create_provider), Instant::now());
        for (delivery, timely_at_ms, expected_seconds) in [
            (Late, None, 4 + MIN_SILENCE_TIMEOUT.as_secs()),
            (Late, Some(500), 5),
            (Failed, Some(500), 9),
            (Failed, Some(1000), 5),
            (Late, Some(100_000), 100),
        ] {
            let meter = DeliveryMeter::default();
            providers.iter().for_each(|provider| meter.record_sample(provider, delivery, start));
            let mut timely_at = timely_at_ms.map(|ms| start + Duration::from_millis(ms));
            let end_seconds = (0..).find(|&seconds| {
                let now = start + Duration::from_secs(seconds);
                if let Some(time) = timely_at.take_if(|time| *time <= now) {
                    meter.record_sample(&providers[0], Timely, time);
                }
                !meter.update_saturation(SLOT_COUNT, |_| SLOT_COUNT / 2, now)
            });
            assert_eq!(end_seconds, Some(expected_seconds), "{delivery:?}, {timely_at_ms:?}");
        }
    }

    /// Runs one step of the server's loops, in which every probe is late. Returns the saturation.
    fn update_with_late_probes(
        meter: &DeliveryMeter,
        is_peer_saturated: bool,
        now: Instant,
    ) -> bool {
        if meter.are_probes_due(is_peer_saturated, now) || meter.needs_probes() {
            meter.record_late_probes(now);
        }
        meter.update_saturation(SLOT_COUNT, |_| SLOT_COUNT / 2, now)
    }

    /// Without a provider, the validator has restarted, or a firewall drops its probes.
    #[test]
    fn outage_saturates_for_two_periods_and_33_windows_however_slow_the_rounds_are() {
        const EXPECTED_ROUNDS: u64 = 2 * (36_000 + 96) + 33 * 600;
        let genesis =
            TestnetSeed(1).build_genesis(Parameters::default(), &[Stake(1)], &Registry::default());
        let chain = Chain::new(genesis).unwrap();
        for (provider_count, rounds_per_second) in [(0, 10), (1, 10), (2, 10), (0, 4), (2, 4)] {
            let (meter, start) = (DeliveryMeter::default(), Instant::now());
            for index in 0..provider_count {
                meter.record_sample(&create_provider(index), Late, start);
            }
            let is_saturated_after = |seconds: u64| {
                let round = Round(1_000_000 + seconds * rounds_per_second);
                meter.record_round(chain.latest_epoch().config(), round);
                update_with_late_probes(&meter, true, start + Duration::from_secs(seconds))
            };
            // The last late sample counts for 60 s.
            let min_seconds = EXPECTED_ROUNDS / rounds_per_second;
            for seconds in 0..min_seconds + 1000 {
                let actual = is_saturated_after(seconds);
                assert!(
                    actual == (seconds <= min_seconds)
                        || (min_seconds..min_seconds + 70).contains(&seconds),
                    "provider_count={provider_count}: is_saturated={actual} after {seconds} s"
                );
            }
        }
    }

    /// Provider `i` owes `slot_counts[i]` slots. The outage spares provider 0. It stops the requests of the
    /// others, so their idle connections have no late sample. Returns whether it saturates.
    fn run_outage_beside_served_provider(slot_counts: [u32; 2], is_restarted: bool) -> bool {
        let (meter, providers) = (DeliveryMeter::default(), [0, 1].map(create_provider));
        let start = Instant::now();
        if !is_restarted {
            meter.record_sample(&providers[1], Timely, start);
            meter.record_timely_probes(start);
        }
        let mut saturations = (10..600).map(|seconds| {
            let now = start + Duration::from_secs(seconds);
            meter.record_sample(&providers[0], Timely, now);
            assert!(meter.are_probes_due(true, now));
            meter.record_late_probes(now);
            meter.update_saturation(SLOT_COUNT, |provider| slot_counts[provider.to_usize()], now)
        });
        saturations.all_equal_value().expect("the saturation does not change")
    }

    #[test]
    fn only_providers_with_two_thirds_of_the_slots_refute_probes_that_have_become_late() {
        assert!(run_outage_beside_served_provider([1, 899], false));
        assert!(run_outage_beside_served_provider([599, 301], false));
        assert!(!run_outage_beside_served_provider([600, 300], false));
    }

    /// Provider 0 owes 40% of the slots and never connects. Provider 1 later disconnects.
    /// The validator cannot tell that from an outage that spares the other provider.
    #[test]
    fn known_issue_provider_that_stops_with_the_probes_does_not_keep_them_unrefuted() {
        let (meter, providers) = (DeliveryMeter::default(), [0, 1].map(create_provider));
        let start = Instant::now();
        providers.iter().for_each(|provider| meter.record_sample(provider, Timely, start));
        meter.record_timely_probes(start);
        providers[0].usage[Resource::Connections as usize].store(0, Relaxed);
        let saturations = (10..200).map(|seconds| {
            let now = start + Duration::from_secs(seconds);
            meter.record_sample(&providers[1], Timely, now);
            update_with_late_probes(&meter, true, now)
        });
        let is_saturated = saturations.last().unwrap();
        expect_failure("stays saturated", || assert!(!is_saturated, "the API stays saturated"));
    }

    #[test]
    fn absent_providers_do_not_keep_late_probes_unrefuted() {
        let (meter, providers) = (DeliveryMeter::default(), [1, 2].map(create_provider));
        let start = Instant::now();
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let update = |seconds| {
            meter.record_late_probes(get_time(seconds));
            meter.update_saturation(SLOT_COUNT, |_| SLOT_COUNT * 3 / 10, get_time(seconds))
        };
        providers.iter().for_each(|provider| meter.record_sample(provider, Timely, start));
        meter.record_timely_probes(start);
        assert!(update(10));
        meter.record_sample(&providers[0], Timely, get_time(11));
        assert!(update(11));
        meter.record_sample(&providers[1], Timely, get_time(12));
        assert!(!update(12));
        providers[0].usage[Resource::Connections as usize].store(0, Relaxed);
        assert!(!update(100));
    }

    /// The validator cannot tell that from a firewall that drops its probes, and a dead provider.
    #[test]
    fn known_issue_restarted_validator_detects_an_outage_that_spares_one_provider() {
        let is_saturated = run_outage_beside_served_provider([1, 899], true);
        expect_failure("is not detected", || assert!(is_saturated, "the outage is not detected"));
    }

    #[test]
    fn late_probes_outweigh_an_idle_provider_in_each_outage_that_a_peer_reports() {
        let (meter, provider) = (DeliveryMeter::default(), create_provider(0));
        let first_start = Instant::now();
        for start in [first_start, first_start + Duration::from_secs(40)] {
            let get_time = |seconds| start + Duration::from_secs(seconds);
            meter.record_sample(&provider, Timely, start);
            meter.record_timely_probes(start);
            assert!(!update_with_late_probes(&meter, true, get_time(4)));
            assert!(!update_with_late_probes(&meter, false, get_time(8)));
            assert!(update_with_late_probes(&meter, true, get_time(10)));
            assert!(update_with_late_probes(&meter, false, get_time(30)));
        }
    }

    #[test]
    fn one_timely_answer_ends_the_saturation_behind_a_firewall_for_good() {
        let (meter, provider, start) =
            (DeliveryMeter::default(), create_provider(0), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        assert!(update_with_late_probes(&meter, false, start));
        meter.record_sample(&provider, Timely, get_time(10));
        for (seconds, connection_count) in [(10, 1), (20, 1), (30, 0), (1000, 0)] {
            provider.usage[Resource::Connections as usize].store(connection_count, Relaxed);
            assert!(!update_with_late_probes(&meter, true, get_time(seconds)), "{seconds} s");
        }
    }
}
