//! Decides whether the API is saturated: whether its answers fail to reach the providers in time.
//!
//! No mempool shows a full uplink, or requests that the API refuses. A single client cannot show
//! them either, because it can delay its own acknowledgements or sit behind a slow link. So only
//! providers count, and the late ones must be both numerous and owe a large part of all slots.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::client::{Client, ClientId};

/// A client is active for this long after a sample. An idle event stream gives one every 4 s.
const ACTIVE_DURATION: Duration = Duration::from_secs(5);
/// A client's slots count for this long after a late sample. Its retries are further apart than
/// [`ACTIVE_DURATION`].
const LATE_SLOTS_DURATION: Duration = Duration::from_secs(60);
/// A timely sample this soon after a late one is ignored. It may be that of a refusal.
const MIN_LATE_DURATION: Duration = Duration::from_secs(1);
/// One client's slow link looks the same as a full uplink.
const MIN_LATE_CLIENTS: usize = 2;
/// The longest saturation without a timely sample after the last one that the samples have shown.
/// An uplink that delivers nothing ends all connections, and with them the samples.
const MAX_SILENT_DURATION: Duration = Duration::from_secs(600);

struct ClientRecord {
    /// The weight is read from it, because an account can move between gateways.
    client: Arc<Client>,
    sampled_at: Instant,
    late_at: Option<Instant>,
}

#[derive(Default)]
struct State {
    records: HashMap<ClientId, ClientRecord>,
    /// When the samples last showed a saturation that has not ended.
    saturated_at: Option<Instant>,
}

#[derive(Default)]
pub struct DeliveryMeter(Mutex<State>);

impl DeliveryMeter {
    /// Records whether an answer to `client` was late or refused. It ignores all but providers.
    pub fn record_sample(&self, client: &Arc<Client>, is_late: bool, now: Instant) {
        if !client.id.is_provider() {
            return;
        }
        let mut state = self.0.lock();
        let create = || ClientRecord { client: client.clone(), sampled_at: now, late_at: None };
        let record = state.records.entry(client.id).or_insert_with(create);
        if is_late {
            (record.sampled_at, record.late_at) = (now, Some(now));
        } else if record.late_at.is_none_or(|late_at| now >= late_at + MIN_LATE_DURATION) {
            record.sampled_at = now;
        }
    }

    /// Returns whether the API is saturated. All providers together owe `owed_count` slots.
    pub fn update_saturation(&self, owed_count: u32, now: Instant) -> bool {
        let State { records, saturated_at } = &mut *self.0.lock();
        records.retain(|_, record| now < record.sampled_at + LATE_SLOTS_DURATION);
        let (mut late_slot_count, mut late_count, mut timely_count) = (0, 0, 0);
        for &ClientRecord { ref client, sampled_at, late_at } in records.values() {
            if late_at.is_some_and(|late_at| now < late_at + LATE_SLOTS_DURATION) {
                late_slot_count += client.weight.load(Relaxed);
            }
            if now < sampled_at + ACTIVE_DURATION {
                let is_late = late_at == Some(sampled_at);
                late_count += usize::from(is_late);
                timely_count += usize::from(!is_late);
            }
        }
        if late_count >= MIN_LATE_CLIENTS.max(timely_count + 1)
            && 3 * late_slot_count > u64::from(owed_count)
        {
            *saturated_at = Some(now);
        }
        let duration = if timely_count == 0 { MAX_SILENT_DURATION } else { ACTIVE_DURATION };
        saturated_at.take_if(|&mut time| now >= time + duration);
        saturated_at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use proofledger_types::api::Account;
    use proofledger_types::{CustomerId, ProviderId};

    use super::*;

    const OWED_COUNT: u32 = 900;

    fn create_client(id: ClientId, weight: u64) -> Arc<Client> {
        let client = Client::new(id);
        client.weight.store(weight, Relaxed);
        client.into()
    }

    fn create_provider(index: usize, slot_count: u64) -> Arc<Client> {
        create_client(ClientId::Account(Account::Provider(ProviderId(index as u32))), slot_count)
    }

    #[test]
    fn late_providers_must_be_a_majority_that_owes_a_third_of_the_slots() {
        for (late_slot_counts, timely_count, expected) in [
            (&[150, 151][..], 1, true),
            (&[150, 150], 0, false),
            (&[150, 151], 2, false),
            (&[900], 0, false),
            (&[1; 300], 0, false),
        ] {
            let (meter, now) = (DeliveryMeter::default(), Instant::now());
            let timely = std::iter::repeat_n((1, false), timely_count);
            let samples = late_slot_counts.iter().map(|&count| (count, true)).chain(timely);
            for (index, (slot_count, is_late)) in samples.enumerate() {
                meter.record_sample(&create_provider(index, slot_count), is_late, now);
            }
            let actual = meter.update_saturation(OWED_COUNT, now);
            assert_eq!(actual, expected, "{late_slot_counts:?} and {timely_count} timely");
        }
    }

    #[test]
    fn addresses_and_customers_do_not_count() {
        let (meter, now) = (DeliveryMeter::default(), Instant::now());
        for index in 0..100 {
            let address = ClientId::Address(Ipv4Addr::from_bits(index).into());
            for id in [address, ClientId::Account(Account::Customer(CustomerId(index)))] {
                meter.record_sample(&create_client(id, OWED_COUNT.into()), true, now);
            }
        }
        assert!(!meter.update_saturation(OWED_COUNT, now));
    }

    #[test]
    fn saturation_lasts_until_answers_arrive_or_the_silence_exceeds_its_limit() {
        let providers = [0, 1].map(|index| create_provider(index, 450));
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        for (timely_after, checked_after, expected) in [
            (None, MAX_SILENT_DURATION - second, true),
            (None, MAX_SILENT_DURATION, false),
            (Some(MIN_LATE_DURATION / 2), ACTIVE_DURATION, true),
            (Some(MIN_LATE_DURATION), ACTIVE_DURATION, false),
            (Some(100 * second), 101 * second, false),
        ] {
            let meter = DeliveryMeter::default();
            providers.iter().for_each(|provider| meter.record_sample(provider, true, start));
            assert!(meter.update_saturation(OWED_COUNT, start));
            if let Some(delay) = timely_after {
                meter.record_sample(&providers[0], false, start + delay);
            }
            let actual = meter.update_saturation(OWED_COUNT, start + checked_after);
            assert_eq!(actual, expected, "{timely_after:?}, {checked_after:?}");
        }
    }
}
