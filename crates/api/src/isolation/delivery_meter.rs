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
use proofledger_types::ProviderId;
use proofledger_types::api::Account;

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
/// The longest saturation without a timely sample after the last one that the samples have shown.
/// An uplink that delivers nothing ends all connections, and with them the samples.
pub const MAX_SILENT_DURATION: Duration = Duration::from_secs(600);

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

#[derive(Default)]
struct State {
    records: HashMap<ClientId, ClientRecord>,
    /// When any client last acknowledged an answer in time.
    timely_at: Option<Instant>,
    /// When the samples last showed a saturation that has not ended.
    saturated_at: Option<Instant>,
    /// The same for samples that show it only together with late probes.
    suspected_at: Option<Instant>,
    /// When the probes of the other validators were last late.
    late_probes_at: Option<Instant>,
    /// When a total limit last refused a provider.
    refused_at: Option<Instant>,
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
        self.0.lock().late_probes_at = Some(now);
    }

    /// Returns whether the result of probes would decide the saturation.
    pub fn needs_probes(&self) -> bool {
        let state = self.0.lock();
        state.suspected_at.is_some() && state.saturated_at.is_none()
    }

    /// Without one, as after a restart, a full uplink may give no sample at all.
    pub fn has_healthy_provider(&self, now: Instant) -> bool {
        self.0.lock().records.values().any(|record| record.is_healthy(now))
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
        let is_recent =
            |time: Option<Instant>| time.is_some_and(|time| now < time + ACTIVE_DURATION);
        let (late_count, timely_count) = self.count_active_clients(now);
        let has_refused = is_recent(self.0.lock().refused_at);
        let late_slots = sum_slots(&|record| record.was_late_within(LATE_SLOTS_DURATION, now));
        let has_late_third = 3 * late_slots > u64::from(total_slot_count);
        let is_shown = has_late_third
            && late_count >= MIN_LATE_CLIENTS.max(timely_count + 1)
            && (has_refused || late_slots > 2 * sum_slots(&|record| record.is_healthy(now)));
        let has_healthy_provider = self.has_healthy_provider(now);
        let State { timely_at, saturated_at, suspected_at, late_probes_at, .. } =
            &mut *self.0.lock();
        // A link that loses most packets still delivers some of the few answers to a large provider.
        let is_suspected = has_late_third || late_count >= timely_count.max(1);
        for (shown_at, is_shown) in
            [(&mut *saturated_at, is_shown), (&mut *suspected_at, is_suspected)]
        {
            if is_shown {
                *shown_at = Some(now);
            }
            shown_at.take_if(|&mut time| {
                let is_silent =
                    timely_at.is_none_or(|timely_at| timely_at + ACTIVE_DURATION < time);
                now >= time + if is_silent { MAX_SILENT_DURATION } else { ACTIVE_DURATION }
            });
        }
        saturated_at.is_some()
            || (suspected_at.is_some() || !has_healthy_provider) && is_recent(*late_probes_at)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::atomic::Ordering::Relaxed;

    use proofledger_expected_failure::expect_failure;
    use proofledger_types::CustomerId;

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
            (Late, None, 4 + MAX_SILENT_DURATION.as_secs()),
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
}
