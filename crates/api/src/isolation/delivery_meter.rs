//! Decides whether the API is saturated: whether its answers fail to reach the providers in time.
//!
//! No mempool shows a full uplink, or requests that the API refuses. A single client cannot show
//! them either, because it can delay its own acknowledgements or sit behind a slow link. So only
//! providers count, and the late ones must be both numerous and owe a large part of all slots.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_types::ProviderId;
use proofledger_types::api::Account;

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
const MAX_SILENT_DURATION: Duration = Duration::from_secs(600);

/// What became of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Timely,
    Late,
    /// A total limit has refused or displaced the request, or the client reports a timeout.
    Failed,
}

struct ClientRecord {
    /// The accounts are read from it, because they can move between gateways.
    client: Arc<Client>,
    /// The last sample that counts.
    sample: (Delivery, Instant),
    /// The last one that was not timely.
    late_at: Option<Instant>,
}

#[derive(Default)]
struct State {
    records: HashMap<ClientId, ClientRecord>,
    /// When any client last acknowledged an answer in time.
    timely_at: Option<Instant>,
    /// When the samples last showed a saturation that has not ended.
    saturated_at: Option<Instant>,
}

#[derive(Default)]
pub struct DeliveryMeter(Mutex<State>);

impl DeliveryMeter {
    /// Ignores all clients but providers.
    pub fn record_sample(&self, client: &Arc<Client>, delivery: Delivery, now: Instant) {
        if !client.id.is_provider() {
            return;
        }
        let (State { records, timely_at, .. }, sample) = (&mut *self.0.lock(), (delivery, now));
        let create = || ClientRecord { client: client.clone(), sample, late_at: None };
        let record = records.entry(client.id).or_insert_with(create);
        if delivery != Delivery::Timely {
            (record.sample, record.late_at) = (sample, Some(now));
            return;
        }
        *timely_at = Some(now);
        if record.sample.0 != Delivery::Failed || now >= record.sample.1 + FAILURE_DURATION {
            record.sample = sample;
        }
    }

    /// Returns the providers that were late recently, if most of the active clients are late.
    fn list_late_providers(&self, now: Instant) -> Vec<ProviderId> {
        let records = &mut self.0.lock().records;
        records.retain(|_, record| now < record.sample.1 + LATE_SLOTS_DURATION);
        let samples = records.values().map(|record| record.sample);
        let active = samples.filter(|&(_, time)| now < time + ACTIVE_DURATION);
        let timely_count = active.clone().filter(|sample| sample.0 == Delivery::Timely).count();
        let mut providers = Vec::new();
        if active.count() - timely_count < MIN_LATE_CLIENTS.max(timely_count + 1) {
            return providers;
        }
        for ClientRecord { client, late_at, .. } in records.values() {
            if late_at.is_some_and(|late_at| now < late_at + LATE_SLOTS_DURATION) {
                providers.extend(client.accounts.lock().iter().filter_map(
                    |account| match account {
                        Account::Provider(provider) => Some(provider),
                        Account::Customer(_) => None,
                    },
                ));
            }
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
        let slot_counts = self.list_late_providers(now).into_iter().map(count_slots);
        let late_slot_count: u64 = slot_counts.map(u64::from).sum();
        let State { timely_at, saturated_at, .. } = &mut *self.0.lock();
        if 3 * late_slot_count > u64::from(total_slot_count) {
            *saturated_at = Some(now);
        }
        saturated_at.take_if(|&mut time| {
            let is_silent = timely_at.is_none_or(|timely_at| timely_at + ACTIVE_DURATION < time);
            now >= time + if is_silent { MAX_SILENT_DURATION } else { ACTIVE_DURATION }
        });
        saturated_at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use proofledger_expected_failure::expect_failure;
    use proofledger_types::CustomerId;

    use super::Delivery::{Failed, Late, Timely};
    use super::*;

    const SLOT_COUNT: u32 = 900;

    fn create_client(id: ClientId, provider: usize) -> Arc<Client> {
        let client = Client::new(id);
        client.accounts.lock().insert(Account::Provider(ProviderId(provider as u32)));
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

    #[test]
    fn known_issue_full_uplink_is_not_detected_with_a_sole_provider() {
        expect_failure("no saturation is reported", || {
            assert!(is_saturated(&[SLOT_COUNT], 1), "no saturation is reported");
        });
    }

    /// Two providers delay their own acknowledgements. The third shows that the uplink works.
    #[test]
    fn known_issue_providers_with_a_third_of_the_slots_can_claim_saturation() {
        expect_failure("the claim moves deadlines", || {
            assert!(!is_saturated(&[160, 160, 580], 2), "the claim moves deadlines");
        });
    }

    /// Two providers have lost power, so their keep-alive pings stay unacknowledged. Two others are idle.
    #[test]
    fn known_issue_outage_of_providers_counts_as_saturation() {
        let (meter, start) = (DeliveryMeter::default(), Instant::now());
        let now = start + Duration::from_secs(30);
        for (index, delivery, time) in
            [(0, Timely, start), (1, Timely, start), (2, Late, now), (3, Late, now)]
        {
            meter.record_sample(&create_provider(index), delivery, time);
        }
        let is_saturated = meter.update_saturation(SLOT_COUNT, |_| SLOT_COUNT / 4, now);
        expect_failure("the outage moves deadlines", || {
            assert!(!is_saturated, "the outage moves deadlines");
        });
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
